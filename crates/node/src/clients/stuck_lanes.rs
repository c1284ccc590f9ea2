//! Gives the requests that wait for a stuck lane one deadline between them (journal/2154).
//!
//! A request is held in the hope that a failover ends first, and it holds up all that is behind it on its connection.
//! Once a lane has been stuck for as long as one request may wait, that hope is vain. To hold each new request as long
//! again would only stall the reads of healthy keys.

use std::collections::{BTreeMap, VecDeque};

use cluster::timeouts::REQUEST_HOLD_TIMEOUT;
use cluster::{LaneId, MemberState, MonoTime, NodeId};

use super::{ClientConns, NodeContext};
use crate::lanes::{LookBack, ReplyGate};

#[derive(Default)]
pub struct StuckLanes {
    /// The peers that were out of reach at the last tick, each with the first tick at which it was.
    unreachable_since: BTreeMap<NodeId, MonoTime>,
    /// Whether the map still called one of them up, so that lanes may be waiting for it.
    pub awaits_verdict: bool,
}

impl StuckLanes {
    #[inline]
    pub fn may_have_any(&self) -> bool {
        !self.unreachable_since.is_empty()
    }

    /// Whether it is no use to hold a write for `lane`.
    #[inline]
    pub fn is_overdue(&self, lane: LaneId, node: &mut NodeContext<'_>) -> bool {
        self.may_have_any() && self.has_long_lacked_a_holder(lane, node) && is_stuck(lane, node)
    }

    /// Whether the lane's owner has long been out of reach, or if that is this node, any parity of its stripe.
    #[cold]
    fn has_long_lacked_a_holder(&self, lane: LaneId, node: &NodeContext<'_>) -> bool {
        let Some((map, owner)) = node.map.and_then(|map| Some((map, map.holder(lane)?))) else {
            return false;
        };
        let is_long_gone = |peer: NodeId| {
            let since = self.unreachable_since.get(&peer);
            since.is_some_and(|&since| node.txn_options.now - since >= REQUEST_HOLD_TIMEOUT)
        };
        if owner.node != node.id {
            return is_long_gone(owner.node);
        }
        let stripe = map.stripe(lane.stripe);
        stripe.placed().any(|(place, holder)| (place >= stripe.code.k) && is_long_gone(holder.node))
    }
}

/// How a read of `lane` may look back, on a connection with held replies that have these `gates`. If none of them is of
/// that lane, then neither are its unsaved writes the connection's own, nor has the connection read them.
#[cold]
pub fn look_back_behind(
    gates: &VecDeque<ReplyGate>,
    lane: LaneId,
    node: &mut NodeContext<'_>,
) -> LookBack {
    let is_apart = is_stuck(lane, node) && gates.iter().all(|gate| gate.lane != lane);
    if is_apart { LookBack::IfStalled } else { LookBack::Never }
}

/// Whether the lane can save no write here, or is on a node that is out of reach. A lane that is only busy is not stuck.
fn is_stuck(lane: LaneId, node: &mut NodeContext<'_>) -> bool {
    let Some(owner) = node.map.and_then(|map| map.holder(lane)) else { return false };
    if owner.node == node.id {
        node.lanes.lane(lane).is_some_and(|handle| handle.is_stalled())
    } else {
        !node.lanes.outbox().is_reachable(owner.node)
    }
}

impl ClientConns {
    /// Call this at every tick.
    pub fn review_stuck_lanes(&mut self, node: &NodeContext<'_>) {
        let known = &mut self.runner.stuck_lanes.unreachable_since;
        let since = |peer| known.get(&peer).copied().unwrap_or(node.txn_options.now);
        *known = node.lanes.outbox().unreachable_peers().map(|peer| (peer, since(peer))).collect();
        let state_of = |peer| Some(node.map?.members.get(peer)?.state);
        self.runner.stuck_lanes.awaits_verdict =
            known.keys().any(|peer| state_of(peer) == Some(MemberState::Up));
    }
}
