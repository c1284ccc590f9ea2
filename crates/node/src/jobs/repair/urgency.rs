//! Leaves the links that a stripe with no slack needs to that stripe.
//!
//! Its repair has exactly k sources, and shares their hosts' links with every other repair of the pod. The map tells all
//! nodes which hosts those are, so the other repairs pass over them, or wait (`journal/4801`).

use std::collections::BTreeSet;
use std::time::Duration;

use cluster::{ClusterMap, MonoTime, NodeId, Stripe, StripeId};
use rustc_hash::FxHashSet;

/// An urgent repair may be stuck, as for a page that cannot be decoded, or wait for one sick host. So the others use those hosts in one tick of so
/// many, and freely once no stripe has lost or regained its slack for so long.
const TICKS_PER_FREE_TICK: u32 = 4;
const LONGEST_RESERVATION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct UrgentRepairs {
    /// The stripes of this node's pod that are being repaired with no slack. One with a stand-in is left out, since the
    /// former holder is usually alive, and on probation.
    stripes: BTreeSet<StripeId>,
    reserved_until: MonoTime,
    /// The nodes on their sources' hosts. If this node's own host has a place in one, all nodes count, since pages from any
    /// take from its link.
    pub reserved: FxHashSet<NodeId>,
    /// Whether this node has a place in one of them.
    has_part: bool,
    ticks: u32,
}

impl UrgentRepairs {
    pub fn handle_map(&mut self, map: &ClusterMap, node: NodeId, now: MonoTime) {
        let pod = map.members.get(&node).map(|member| member.pod);
        let is_urgent = |&(id, stripe): &(StripeId, &Stripe)| {
            let whole_count = stripe.placed().filter(|(_, holder)| holder.whole).count();
            (Some(stripe.pod) == pod)
                && (whole_count == usize::from(stripe.code.k))
                && stripe.is_repairing()
                && stripe.placed().all(|(_, holder)| !holder.stand_in)
                && !stripe.halted
                && !map.awaits_return(id)
        };
        let stripes = BTreeSet::from_iter(map.stripes_with_ids().filter(is_urgent).map(|it| it.0));
        if stripes != self.stripes {
            self.stripes = stripes;
            self.reserved_until = now + LONGEST_RESERVATION;
        }

        let host_of = |node: NodeId| map.members.get(&node).map(|member| &member.profile.host);
        let holders = || self.stripes.iter().flat_map(|&id| map.stripe(id).placed()).map(|it| it.1);
        let source_hosts =
            BTreeSet::from_iter(holders().filter(|it| it.whole).map(|it| host_of(it.node)));
        let is_needed = holders().any(|it| host_of(it.node) == host_of(node));
        let is_reserved = |&peer: &NodeId| is_needed || source_hosts.contains(&host_of(peer));
        self.reserved = map.members.keys().copied().filter(is_reserved).collect();
        self.has_part = holders().any(|it| it.node == node);
    }

    pub fn tick(&mut self, now: MonoTime) {
        self.ticks = self.ticks.wrapping_add(1);
        if self.reserved_until <= now {
            self.reserved.clear();
            self.has_part = false;
        }
    }

    /// Whether the other repairs must keep off the reserved nodes for now.
    pub fn is_reserving(&self) -> bool {
        !self.ticks.is_multiple_of(TICKS_PER_FREE_TICK)
    }

    pub fn has_part(&self) -> bool {
        self.has_part
    }
}
