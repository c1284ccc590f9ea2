//! Follows a bucket's beacon, which tells an owner cheaply that it must look closer.
//!
//! One owner, the *keeper*, rewrites the beacon every few seconds, and every owner reads it. It stands still for an
//! owner whose bucket has been swapped, and for all others if the keeper's has. Those owners then survey the bucket
//! as often as a directory, and the marks decide who is cut off. The beacon itself accuses nobody.

use std::time::Duration;

use backup::{LogName, Mark};
use cluster::MonoTime;

/// An owner probes the bucket once in this many intervals between segments.
const INTERVALS_PER_PROBE: u32 = 5;
/// The keeper does so more often, so that the beacon changes between any two probes of another's.
const INTERVALS_PER_KEEPERS_PROBE: u32 = 2;
/// The beacon stands still once this many probes in a row have found it unchanged.
const STILL_PROBES: u32 = 2;
const STILL_INTERVALS: u32 = STILL_PROBES * INTERVALS_PER_PROBE + 2;

pub struct BeaconWatcher {
    probes: u64,
    probed_at: MonoTime,
    last_seen: Option<Mark>,
    changed_at: MonoTime,
    /// How many probes have been answered since then.
    unchanged_probes: u32,
}

impl BeaconWatcher {
    pub fn new(now: MonoTime) -> Self {
        Self { probes: 0, probed_at: now, last_seen: None, changed_at: now, unchanged_probes: 0 }
    }

    pub fn is_probe_due(&self, is_eager: bool, interval: Duration, now: MonoTime) -> bool {
        let intervals = if is_eager { INTERVALS_PER_KEEPERS_PROBE } else { INTERVALS_PER_PROBE };
        now - self.probed_at >= interval * intervals
    }

    /// Returns what a keeper with this `log` is to write.
    pub fn begin_probe(&mut self, log: LogName, asks_for_marks: bool, now: MonoTime) -> Mark {
        self.probes += 1;
        self.probed_at = now;
        Mark { log, number: self.probes, round: asks_for_marks.into() }
    }

    /// Returns whether the beacon has another writer than when it was last seen.
    pub fn record(&mut self, beacon: Option<Mark>, now: MonoTime) -> bool {
        let Some(beacon) = beacon.filter(|it| Some(*it) != self.last_seen) else {
            self.unchanged_probes = self.unchanged_probes.saturating_add(1);
            return false;
        };
        self.unchanged_probes = 0;
        self.changed_at = now;
        self.last_seen.replace(beacon).is_some_and(|former| former.log != beacon.log)
    }

    /// A keeper that has missed objects has no other's beacon to go by, and so needs the others' marks soon.
    pub fn asks_for_marks(&self) -> bool {
        self.last_seen.is_some_and(|it| it.round > 0)
    }

    /// A probe that is not answered shows nothing, unless it is the keeper's, which then has not moved the beacon.
    pub fn stands_still(&self, is_keeper: bool, interval: Duration, now: MonoTime) -> bool {
        now - self.changed_at > interval * STILL_INTERVALS
            && (is_keeper || self.unchanged_probes >= STILL_PROBES)
    }
}

#[cfg(test)]
mod tests {
    use cluster::{MapVersion, NodeId};

    use super::*;

    #[test]
    fn only_probes_that_are_answered_show_that_the_beacon_stands_still() {
        let (interval, start) = (Duration::from_secs(1), MonoTime(0));
        let log = LogName { node: NodeId(1), began: MapVersion(1) };
        let (mut watcher, beacon) = (BeaconWatcher::new(start), Mark { log, number: 1, round: 0 });
        watcher.record(Some(beacon), start);
        let later = start + interval * 30;
        assert!(!watcher.stands_still(false, interval, later));
        assert!(watcher.stands_still(true, interval, later));
        (0..STILL_PROBES).for_each(|_| _ = watcher.record(Some(beacon), later));
        assert!(watcher.stands_still(false, interval, later));
    }
}
