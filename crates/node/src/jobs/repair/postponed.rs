//! The rebuilds that wait because a former holder is about to bring their pages back.

use std::collections::{BTreeMap, BTreeSet};

use cluster::timeouts::FILL_DELAY;
use cluster::{ClusterMap, LaneId, MemberState, MonoTime, NodeId, Stripe, StripeId};

#[derive(Default)]
pub struct PostponedRepairs {
    /// This node's stripes that [await a former holder](ClusterMap::awaits_return). Their heirs decode only on demand.
    awaiting: BTreeSet<StripeId>,
    /// When each of this node's heirs may begin to fetch pages in the background. A holder is replaced on little evidence,
    /// and most such alarms are over within moments. And a rebuild begins with a handshake for each source, which would
    /// hold up the takeovers that clients are waiting for (`journal/3102`).
    fills_begin_at: BTreeMap<LaneId, MonoTime>,
}

impl PostponedRepairs {
    pub fn handle_map(&mut self, map: &ClusterMap, node: NodeId, now: MonoTime) {
        let is_held = |stripe: &Stripe| stripe.holders().any(|(_, it)| it.node == node);
        let layered = map.stripes_with_ids().filter(|(_, it)| !it.layers.is_empty() && is_held(it));
        let layered = Vec::from_iter(layered);
        self.awaiting =
            layered.iter().map(|&(id, _)| id).filter(|&id| map.awaits_return(id)).collect();

        let earlier = std::mem::take(&mut self.fills_begin_at);
        for (id, stripe) in layered {
            let whole_count = stripe.placed().filter(|(_, holder)| holder.whole).count();
            let has_slack = whole_count > usize::from(stripe.code.k);
            for layer in stripe.layers.iter().filter(|_| has_slack) {
                let (lane, member) =
                    (LaneId { stripe: id, place: layer.place }, &map.members[&layer.node]);
                let may_return = !member.sheds_lanes()
                    && (member.state != MemberState::Dead || member.profile.keeps_lanes);
                if may_return && map.holder(lane).is_some_and(|holder| holder.node == node) {
                    let begins_at = earlier.get(&lane).copied().unwrap_or(now + FILL_DELAY);
                    self.fills_begin_at.insert(lane, begins_at);
                }
            }
        }
    }

    /// When the next fill may begin.
    pub fn deadline(&self, now: MonoTime) -> Option<MonoTime> {
        self.fills_begin_at.values().copied().filter(|&begins_at| now < begins_at).min()
    }

    pub fn contains(&self, lane: LaneId, now: MonoTime) -> bool {
        self.awaiting.contains(&lane.stripe)
            || self.fills_begin_at.get(&lane).is_some_and(|&begins_at| now < begins_at)
    }
}
