//! Remembers the recent long waits on the links of each pod, to tell a queue from a pause.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::timeouts::SLOWNESS_WINDOW;
use cluster::{ClusterMap, MonoTime, NodeId, PodId};

/// Nodes report one event at their own ticks, so reports that are closer than this may be of the same.
const MOMENT: Duration = Duration::from_millis(150);
/// A congested pod reports thousands, and a few hundred tell as much.
const MAX_WAITS_PER_POD: usize = 512;

#[derive(Clone, Debug, Default)]
pub(super) struct LongWaits {
    /// Each pod's long waits of the last [`SLOWNESS_WINDOW`], oldest first, with the ends of their links.
    by_pod: BTreeMap<PodId, Vec<(MonoTime, [NodeId; 2])>>,
}

impl LongWaits {
    pub fn record(&mut self, pod: PodId, ends: [NodeId; 2], now: MonoTime) {
        let waits = self.by_pod.entry(pod).or_default();
        if waits.len() < MAX_WAITS_PER_POD {
            waits.push((now, ends));
        }
    }

    /// Forgets what is old, or is about nodes that the map has dropped. Call it before the queries.
    pub fn update(&mut self, map: &ClusterMap, now: MonoTime) {
        self.by_pod.retain(|_, waits| {
            waits.retain(|(at, ends)| {
                now - *at < SLOWNESS_WINDOW && ends.iter().all(|it| map.members.contains_key(it))
            });
            !waits.is_empty()
        });
    }

    pub fn pods(&self) -> impl Iterator<Item = PodId> {
        self.by_pod.keys().copied()
    }

    /// At how many moments this member's host has had a long wait.
    pub fn moment_count(&self, node: NodeId, map: &ClusterMap) -> usize {
        let mut times = Vec::from_iter(self.of_host(node, map).map(|(at, _)| at));
        times.dedup_by(|later, earlier| *later - *earlier < MOMENT);
        times.len()
    }

    /// How many other hosts have had a long wait with this member's host.
    pub fn partner_count(&self, node: NodeId, map: &ClusterMap) -> usize {
        BTreeSet::from_iter(self.of_host(node, map).map(|(_, partner)| partner)).len()
    }

    /// The long waits on the links of this member's host, each with the host at the other end.
    fn of_host<'a>(
        &'a self,
        node: NodeId,
        map: &'a ClusterMap,
    ) -> impl Iterator<Item = (MonoTime, &'a str)> {
        let host = |node: NodeId| map.members[&node].profile.host.as_str();
        let waits = self.by_pod.get(&map.members[&node].pod).into_iter().flatten();
        waits.filter_map(move |&(at, ends)| match ends.map(host) {
            [one, other] | [other, one] if one == host(node) => Some((at, other)),
            _ => None,
        })
    }
}
