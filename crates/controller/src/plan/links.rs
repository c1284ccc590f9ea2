//! Which nodes exchange deltas, and over how many lanes.
//!
//! A node sends one packet in each turn to every peer for which it has deltas or acknowledgements,
//! and a packet costs several times what a delta in it does. So of the nodes that are equally due
//! for a lane, the best is the one that already talks most to the lane's counterparts: the parities
//! of a data lane, or the data lanes of a parity. That keeps the few peers that `ring` gives a new
//! cluster through failures, joins and drains, with no move made for their sake (`journal/089`).

use cluster::{ClusterMap, NodeId, Stripe};
use rustc_hash::FxHashMap;

/// The cost of the first lane on a link. The nth costs an nth of it.
const NEW_LINK_COST: i64 = 1 << 16;

/// For each pair of nodes, how many data lanes of one have a parity on the other, once the moves in
/// progress are over.
#[derive(Clone)]
pub(super) struct DeltaLinks {
    k: u8,
    lanes: FxHashMap<(NodeId, NodeId), u32>,
}

impl DeltaLinks {
    pub fn of(map: &ClusterMap) -> Self {
        let mut links = Self { k: map.code.k, lanes: FxHashMap::default() };
        for stripe in &map.stripes {
            for (place, node) in next_holders(stripe).filter(|&(place, _)| place >= map.code.k) {
                links.add(node, place, stripe);
            }
        }
        links
    }

    /// Notes that `node` is to hold this place.
    pub fn add(&mut self, node: NodeId, place: u8, stripe: &Stripe) {
        for link in links_of(self.k, node, place, stripe) {
            *self.lanes.entry(link).or_default() += 1;
        }
    }

    /// Notes that `node` is to give this place up.
    pub fn remove(&mut self, node: NodeId, place: u8, stripe: &Stripe) {
        for link in links_of(self.k, node, place, stripe) {
            self.lanes.entry(link).and_modify(|lanes| *lanes = lanes.saturating_sub(1));
        }
    }

    /// What it would cost to give `node` this place.
    pub fn cost_of_adding(&self, node: NodeId, place: u8, stripe: &Stripe) -> i64 {
        self.lanes_on_links(node, place, stripe).map(|lanes| NEW_LINK_COST / (lanes + 1)).sum()
    }

    /// What it costs that `node` has this place.
    pub fn cost_of_keeping(&self, node: NodeId, place: u8, stripe: &Stripe) -> i64 {
        self.lanes_on_links(node, place, stripe).map(|lanes| NEW_LINK_COST / lanes.max(1)).sum()
    }

    fn lanes_on_links(
        &self,
        node: NodeId,
        place: u8,
        stripe: &Stripe,
    ) -> impl Iterator<Item = i64> {
        let links = links_of(self.k, node, place, stripe);
        links.map(|link| self.lanes.get(&link).map_or(0, |&lanes| lanes.into()))
    }
}

/// The links that `node` needs in order to hold this place.
fn links_of(
    k: u8,
    node: NodeId,
    place: u8,
    stripe: &Stripe,
) -> impl Iterator<Item = (NodeId, NodeId)> {
    let counterparts = next_holders(stripe).filter(move |&(other, _)| (other < k) != (place < k));
    counterparts.map(move |(_, peer)| (node.min(peer), node.max(peer)))
}

fn next_holders(stripe: &Stripe) -> impl Iterator<Item = (u8, NodeId)> {
    stripe.placed().map(|(place, holder)| {
        let incoming = stripe.incoming.filter(|incoming| incoming.place == place);
        (place, incoming.map_or(holder, |incoming| incoming.holder).node)
    })
}
