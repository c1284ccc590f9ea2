//! Lets a node that has come too late for the failover, such as one that was restarted empty, take
//! part in the rebuild.
//!
//! It is given parities that are still waiting their turn at busier nodes. Nodes fold the lowest
//! stripe first, so a node's last parity has hardly begun, and little is lost by starting it again
//! elsewhere. The lane would have been moved there for balance anyway. Data lanes stay, since their
//! clients would see a second takeover.

use std::collections::BTreeMap;

use cluster::{Holder, LaneId, NodeId};
use probes::RarePath;

use super::placement::LaneKind;
use super::{MapBuilder, Placement, PlanInput};

/// A node takes a parity only while it would have at most half the giver's load. So each
/// reassignment lowers the sum of the squares of the parity loads, so none is ever undone.
pub(crate) fn share_rebuilds(builder: &mut MapBuilder, input: &PlanInput) {
    let mut queued = BTreeMap::<NodeId, usize>::new();
    let mut parities = Vec::new();
    for (id, stripe) in builder.map.stripes_with_ids() {
        for (place, holder) in stripe.placed().filter(|(_, holder)| !holder.whole) {
            if place >= builder.map.code.k {
                *queued.entry(holder.node).or_default() += 1;
                parities.push((LaneId { stripe: id, place }, holder.node));
            }
        }
    }
    if queued.values().all(|&count| count < 2) {
        return;
    }

    let mut placement = Placement::of(&builder.map, input);
    for (lane, from) in parities.into_iter().rev() {
        let stripe = builder.map.stripe(lane.stripe);
        // A stripe that has lost more is rebuilt first, wherever it is in the order.
        let is_sound = |(place, it): (u8, Holder)| {
            input.is_living(it.node) && (it.whole || place == lane.place)
        };
        let is_settled = stripe.incoming.is_none() && !stripe.halted;
        if !is_settled || stripe.places.contains(&None) || !stripe.placed().all(is_sound) {
            continue;
        }
        let Some(to) = placement.destination(lane, stripe) else { continue };
        let load = |node| placement.member_load(node).load(LaneKind::Parity);
        let count = |node| queued.get(&node).copied().unwrap_or(0);
        let is_returning = input.reports.get(&to.node).is_some_and(|it| !it.kept.is_empty());
        if count(from) > count(to.node) + 1
            && load(from) >= 2 * (load(to.node) + placement.weight(lane.stripe))
            && !is_returning
        {
            probes::reach(RarePath::UnfinishedLaneReassigned);
            let to = to.node;
            placement.record_move(from, to, lane, stripe);
            queued.entry(from).and_modify(|count| *count -= 1);
            *queued.entry(to).or_default() += 1;
            builder.assign(lane, Some(builder.new_holder(to)));
        }
    }
}
