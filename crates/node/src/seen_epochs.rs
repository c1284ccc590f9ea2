//! Remembers which epochs a node's peers have entered, so that it can speak for those that have died.
//!
//! A holder sends each of the others a notice of an epoch before any other message in it. So no holder
//! that is missing from this record has helped this node to save or show anything. That tells which side
//! of a fork has run (`journal/207`).

use std::collections::BTreeMap;

use cluster::{ClusterMap, MapVersion, NodeId, SeenEpochs, StripeId};

#[derive(Default)]
pub struct EpochRecord {
    /// The first map in which the node has had its present id.
    since: Option<MapVersion>,
    /// See [`SeenEpochs::latest`].
    latest: BTreeMap<(StripeId, Option<NodeId>), MapVersion>,
}

impl EpochRecord {
    pub fn handle_notice(&mut self, stripe: StripeId, peer: Option<NodeId>, epoch: MapVersion) {
        let latest = self.latest.entry((stripe, peer)).or_default();
        *latest = epoch.max(*latest);
    }

    /// Forgets the stripes that `node` has left, and the names of the peers that have left the others.
    pub fn handle_map(&mut self, node: NodeId, map: &ClusterMap) {
        self.since.get_or_insert(map.version());
        let counts_on = |id: StripeId, node| {
            map.stripes.get(usize::from(id.0)).is_some_and(|it| it.nodes().any(|it| it == node))
        };
        self.latest.retain(|&(id, _), _| counts_on(id, node));
        let former =
            self.latest.extract_if(.., |&(id, peer), _| peer.is_some_and(|it| !counts_on(id, it)));
        for ((id, _), epoch) in Vec::from_iter(former) {
            self.handle_notice(id, None, epoch);
        }
    }

    pub fn report(&self, map: &ClusterMap) -> Option<SeenEpochs> {
        let latest = self.latest.iter().map(|(&(id, peer), &epoch)| (id, peer, epoch)).collect();
        Some(SeenEpochs { since: self.since?, until: map.version(), latest })
    }
}
