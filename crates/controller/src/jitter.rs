//! Remembers how long each pod's nodes and links stall and then recover, so that the failure
//! detector's timeouts fit the pod (`journal/083`).
//!
//! A *hiccup* is a late heartbeat, or a long wait for a peer's answer. A length is *widespread* if three
//! hiccups with no host in common have reached it at about the same time. One or two bad hosts cannot cause
//! that, but a crowded network or hypervisor does, and then stalls several times as long are to be expected.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use cluster::timeouts::REPLACEMENT_TIMEOUT;
use cluster::{Member, MonoTime, PodId};

const HALF_LIFE: Duration = Duration::from_secs(20);
/// Hiccups are compared if they fall in one window of this length.
const WINDOW: Duration = Duration::from_secs(2);
const MIN_DISJOINT_HICCUPS: usize = 3;

#[derive(Debug, Default)]
pub(crate) struct JitterHistory {
    pods: BTreeMap<PodId, PodJitter>,
}

#[derive(Debug, Default)]
struct PodJitter {
    widespread: FadingPeak,
    window_began: MonoTime,
    /// The window's longest hiccups, longest first. No two have a host in common.
    disjoint: Vec<Hiccup>,
}

#[derive(Debug)]
struct Hiccup {
    hosts: [String; 2],
    length: Duration,
}

/// A maximum that halves every [`HALF_LIFE`].
#[derive(Clone, Copy, Debug, Default)]
struct FadingPeak {
    length: Duration,
    at: MonoTime,
}

impl FadingPeak {
    /// Interpolates between the halvings, since a power of a float could differ between machines.
    fn get(self, now: MonoTime) -> Duration {
        let halvings = (now - self.at).div_duration_f64(HALF_LIFE);
        let halved = self.length / (1 << (halvings as u32).min(u32::BITS - 1));
        halved.mul_f64(1.0 - halvings.fract() / 2.0)
    }

    fn record(&mut self, length: Duration, now: MonoTime) {
        if length > self.get(now) {
            *self = Self { length, at: now };
        }
    }
}

impl JitterHistory {
    /// Records a hiccup of the link between two members, or of one member that is given twice.
    pub fn record(&mut self, ends: [&Member; 2], length: Duration, now: MonoTime) {
        let pod = self.pods.entry(ends[0].pod).or_default();
        let hosts = ends.map(|end| &end.profile.host);
        if now - pod.window_began >= WINDOW {
            (pod.window_began, pod.disjoint) = (now, Vec::new());
        }
        let shares_a_host = |other: &Hiccup| other.hosts.iter().any(|host| hosts.contains(&host));
        if pod.disjoint.iter().any(|other| shares_a_host(other) && other.length >= length) {
            return;
        }
        pod.disjoint.retain(|other| !shares_a_host(other));
        pod.disjoint.push(Hiccup { hosts: hosts.map(String::clone), length });
        pod.disjoint.sort_by_key(|hiccup| Reverse(hiccup.length));
        pod.disjoint.truncate(MIN_DISJOINT_HICCUPS);
        if let Some(shortest) = pod.disjoint.get(MIN_DISJOINT_HICCUPS - 1)
            && shortest.length < REPLACEMENT_TIMEOUT
        {
            pod.widespread.record(shortest.length, now);
        }
    }

    pub fn widespread(&self, pod: PodId, now: MonoTime) -> Duration {
        self.pods.get(&pod).map_or(Duration::ZERO, |it| it.widespread.get(now))
    }
}
