//! How long a node that has been unreachable or slow must behave before it is given lanes again.
//!
//! A plain timer would hand lanes back across a link that is still broken. So a probation ends only once the node has
//! been heard for a while, and its peers, which go on probing it, have had no complaint. The stay doubles
//! with each relapse, so that a node that is well only while it has no lanes causes ever rarer moves.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::timeouts::{HOST_HICCUP_MEMORY, PROBATION_PERIOD, RELAPSE_MEMORY, SLOWNESS_WINDOW};
use cluster::{MonoTime, NodeId, PodId};

/// Why a node is on probation. Relapses are counted for each distinct value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ProbationCause {
    /// This node was silent or blamed, and is heard again.
    Unreachable(NodeId),
    /// A host of this pod was slow. Load that follows the lanes makes one host slow after another, so
    /// each of them counts as a relapse.
    Slow(PodId),
}

/// The stay of a node that protection may be waiting for doubles from 1 s to 8 s.
const MAX_UNREACHABLE_DOUBLINGS: u32 = 3;
/// A slow host must be prompt for this long.
const PROMPT_PERIOD: Duration = PROBATION_PERIOD.saturating_mul(4);
/// Its stay doubles from that to 512 s. It is used anyway if protection needs it.
const MAX_SLOW_DOUBLINGS: u32 = 7;
/// A host that is slow again while on parole is probably slow only under load, which no probe can show. Each trial
/// costs its pod some late writes, so such a relapse stays as if it were this many. No later probation pays for that.
const RELAPSES_ON_PAROLE: u32 = 3;

#[derive(Clone, Debug, Default)]
pub(crate) struct Probations {
    /// The last probation that each cause has begun.
    relapses: BTreeMap<ProbationCause, Relapse>,
    /// When each slow host was released, if that was lately.
    released_at: BTreeMap<String, MonoTime>,
    well: Streaks<(NodeId, ProbationCause)>,
}

#[derive(Clone, Copy, Debug)]
struct Relapse {
    began: MonoTime,
    /// How many probations its cause had begun shortly before.
    count: u32,
    /// How often its stay is doubled. That is at least `count`.
    doublings: u32,
}

impl Probations {
    /// Notes that the map has put a node on probation.
    pub fn begin(&mut self, cause: ProbationCause, now: MonoTime) {
        self.count_relapse(cause, 0, now);
    }

    pub fn begin_for_slow_host(&mut self, pod: PodId, host: &str, now: MonoTime) {
        let least = if self.is_on_parole(host, now) { RELAPSES_ON_PAROLE } else { 0 };
        self.count_relapse(ProbationCause::Slow(pod), least, now);
    }

    /// Whether the host has been released so lately that its pod would still remember a hiccup.
    pub fn is_on_parole(&self, host: &str, now: MonoTime) -> bool {
        self.released_at.get(host).is_some_and(|&at| now - at < HOST_HICCUP_MEMORY)
    }

    pub fn release_slow_host(&mut self, host: &str, now: MonoTime) {
        self.released_at.retain(|_, &mut at| now - at < HOST_HICCUP_MEMORY);
        self.released_at.insert(host.to_owned(), now);
    }

    /// Notes that the node is heard and behaves, and returns whether its probation is over.
    pub fn serve(&mut self, node: NodeId, cause: ProbationCause, now: MonoTime) -> bool {
        let (well_for, latest) = (self.well.extend((node, cause), now), self.relapses.get(&cause));
        match cause {
            ProbationCause::Unreachable(_) => {
                let doublings = latest.map_or(0, |it| it.doublings.min(MAX_UNREACHABLE_DOUBLINGS));
                well_for >= PROBATION_PERIOD * (1 << doublings)
            }
            // The stay runs from its beginning. Among noisy machines no host is prompt for minutes on end.
            ProbationCause::Slow(_) => {
                well_for >= PROMPT_PERIOD
                    && latest.is_none_or(|it| {
                        now - it.began
                            >= PROMPT_PERIOD * (1 << it.doublings.min(MAX_SLOW_DOUBLINGS))
                    })
            }
        }
    }

    fn count_relapse(&mut self, cause: ProbationCause, least: u32, now: MonoTime) {
        self.relapses.retain(|_, it| now - it.began < RELAPSE_MEMORY);
        let count = self.relapses.get(&cause).map_or(0, |it| it.count + 1);
        self.relapses.insert(cause, Relapse { began: now, count, doublings: count.max(least) });
    }

    /// Discards the time that the node has served.
    pub fn restart(&mut self, node: NodeId, cause: ProbationCause) {
        self.well.0.remove(&(node, cause));
    }
}

/// When each of some things was first and last seen, with no gap of [`SLOWNESS_WINDOW`]. Shorter gaps
/// are forgiven, since on a crowded machine a node or the controller misses a moment every few seconds.
#[derive(Clone, Debug)]
pub(crate) struct Streaks<K>(BTreeMap<K, (MonoTime, MonoTime)>);

impl<K> Default for Streaks<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord> Streaks<K> {
    /// Notes that `key` is seen, and returns the length of its streak.
    pub fn extend(&mut self, key: K, now: MonoTime) -> Duration {
        if !self.is_running(&key, now) {
            self.0.retain(|_, &mut (_, last)| now - last < SLOWNESS_WINDOW);
        }
        let (first, last) = self.0.entry(key).or_insert((now, now));
        *last = now;
        now - *first
    }

    fn is_running(&self, key: &K, now: MonoTime) -> bool {
        self.0.get(key).is_some_and(|&(_, last)| now - last < SLOWNESS_WINDOW)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Seed 19241.
    #[test]
    fn one_hosts_relapse_on_parole_counts_only_once_against_the_next_host() {
        let (mut probations, mut now, pod) = (Probations::default(), MonoTime(0), PodId(0));
        let stays = [(1, "one"), (1, "one"), (2, "other")].map(|(node, host)| {
            let began = now;
            probations.begin_for_slow_host(pod, host, now);
            probations.restart(NodeId(node), ProbationCause::Slow(pod));
            while !probations.serve(NodeId(node), ProbationCause::Slow(pod), now) {
                now = now + Duration::from_secs(1);
            }
            probations.release_slow_host(host, now);
            (now - began).as_secs()
        });
        assert_eq!(stays, [4, 32, 16]);
    }
}
