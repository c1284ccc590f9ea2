//! Finds a host that loses packets (`journal/882`).
//!
//! Most of such a host's answers are prompt, so it is not slow. But now and then one waits for TCP's timer,
//! and all the writes of that link wait with it. Nodes report each such *dropout*. A pause causes a few at one
//! moment, and congestion causes them all over. A host is *lossy* if they keep coming, on its links to several
//! others, and hardly anywhere else.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::timeouts::SLOWNESS_WINDOW;
use cluster::{ClusterMap, MonoTime, NodeId, PodId};

/// A lossy host has had dropouts at this many moments, each at least [`MOMENT`] after the last.
const MIN_MOMENTS: usize = 4;
/// Nodes report one event at their own ticks, so reports that are closer than this may be of the same.
const MOMENT: Duration = Duration::from_millis(150);
/// They are on its links to this many other hosts, so that none of those can be the cause.
const MIN_PARTNERS: usize = 3;
/// At most one in this many of its pod's dropouts is on another link.
const DROPOUTS_PER_STRAY: usize = 8;
/// A congested pod reports thousands, and a few hundred tell as much.
const MAX_DROPOUTS_PER_POD: usize = 512;

/// The recent dropouts on the links of each pod, or any other long waits.
#[derive(Debug, Default)]
pub(crate) struct LinkIncidents {
    /// Each pod's dropouts of the last [`SLOWNESS_WINDOW`], oldest first, with the ends of their links.
    by_pod: BTreeMap<PodId, Vec<(MonoTime, [NodeId; 2])>>,
}

impl LinkIncidents {
    pub fn record(&mut self, pod: PodId, ends: [NodeId; 2], now: MonoTime) {
        let dropouts = self.by_pod.entry(pod).or_default();
        if dropouts.len() < MAX_DROPOUTS_PER_POD {
            dropouts.push((now, ends));
        }
    }

    /// Forgets what is old, or is about nodes that the map has dropped. Call it before the queries.
    pub fn update(&mut self, map: &ClusterMap, now: MonoTime) {
        self.by_pod.retain(|_, dropouts| {
            dropouts.retain(|(at, ends)| {
                now - *at < SLOWNESS_WINDOW && ends.iter().all(|it| map.members.contains_key(it))
            });
            !dropouts.is_empty()
        });
    }

    pub fn pods(&self) -> impl Iterator<Item = PodId> {
        self.by_pod.keys().copied()
    }

    /// At how many moments this member's host has had a dropout.
    pub fn moment_count(&self, node: NodeId, map: &ClusterMap) -> usize {
        let mut times = Vec::from_iter(self.of_host(node, map).map(|(at, _)| at));
        times.dedup_by(|later, earlier| *later - *earlier < MOMENT);
        times.len()
    }

    /// How many other hosts have had a dropout with this member's host.
    pub fn partner_count(&self, node: NodeId, map: &ClusterMap) -> usize {
        BTreeSet::from_iter(self.of_host(node, map).map(|(_, partner)| partner)).len()
    }

    /// One member of each lossy host, of which a pod has at most one.
    pub fn lossy_hosts(&self, map: &ClusterMap) -> impl Iterator<Item = NodeId> {
        // A lossy host is at one end of nearly every dropout, and so almost always of the latest.
        let latest_ends = self.by_pod.values().filter_map(|it| it.last()).flat_map(|it| it.1);
        latest_ends.filter(|&node| self.is_lossy(node, map))
    }

    fn is_lossy(&self, node: NodeId, map: &ClusterMap) -> bool {
        let pod_count = self.by_pod.get(&map.members[&node].pod).map_or(0, Vec::len);
        let stray_count = pod_count - self.of_host(node, map).count();
        self.moment_count(node, map) >= MIN_MOMENTS
            && stray_count * DROPOUTS_PER_STRAY <= pod_count
            && self.partner_count(node, map) >= MIN_PARTNERS
    }

    /// The dropouts on the links of this member's host, each with the host at the other end.
    fn of_host<'a>(
        &'a self,
        node: NodeId,
        map: &'a ClusterMap,
    ) -> impl Iterator<Item = (MonoTime, &'a str)> {
        let host = |node: NodeId| map.members[&node].profile.host.as_str();
        let dropouts = self.by_pod.get(&map.members[&node].pod).into_iter().flatten();
        dropouts.filter_map(move |&(at, ends)| match ends.map(host) {
            [one, other] | [other, one] if one == host(node) => Some((at, other)),
            _ => None,
        })
    }
}
