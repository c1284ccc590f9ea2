//! A [sentry](cluster::Rest) speaks for its host's resting nodes, so it checks that each of them runs (`journal/3603`).
//!
//! It pings them at each tick, which puts no packet on the host's link. One that has not answered by the next tick is
//! reported as overdue. A controller so learns of a hung node no later than it would have missed that node's heartbeat.

use cluster::{ClusterMap, NodeId};

use super::{Outbox, Transport};

/// The nodes of its `pod` that may rest while `local` speaks for them.
pub(super) fn wards_of(local: NodeId, pod: &[NodeId], map: &ClusterMap) -> Vec<NodeId> {
    let host_of = |node| &map.members[node].profile.host;
    let on_host = || pod.iter().filter(|&node| host_of(node) == host_of(&local));
    let members = || on_host().map(|node| (node, &map.members[node]));
    on_host().copied().filter(|&node| map.sentry_among(node, members()) == Some(local)).collect()
}

impl Transport {
    pub fn check_on_wards(&mut self, map: &ClusterMap, outbox: &mut Outbox) {
        for ward in self.wards.clone() {
            self.silences.report_again(ward);
            self.probe(ward, map, outbox);
        }
    }
}
