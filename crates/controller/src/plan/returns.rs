//! Gives lanes back to the nodes that have come back with their pages.
//!
//! A node reports the lanes that it has kept: through a pause in which they were given to others, or
//! through a restart, in its state directory. There are two ways back.
//!
//! - While k other lanes of the stripe are whole, the place has a new holder, and writes have gone on.
//!   The node becomes the place's incoming holder, and the owners replay what it missed. The rebuild
//!   is not cancelled until it has caught up, so nothing is lost if it cannot.
//! - With fewer, nothing could be saved and no holder has changed. Once k whole lanes are at hand
//!   again the stripe is *reopened*: every holder starts a new incarnation on the pages that it has,
//!   and every data lane goes through a fence and a cut.

use std::collections::BTreeMap;

use cluster::{Holder, LaneId, MapVersion, NodeId, PlannedMove, StripeId};
use probes::RarePath;

use super::{EvictionTimers, MapBuilder, Placement, PlanInput};

/// The lanes that living nodes have kept, with the incarnation that each was filled for.
type KeptLanes = BTreeMap<StripeId, Vec<(u8, MapVersion, NodeId)>>;

fn kept_lanes(input: &PlanInput) -> KeptLanes {
    let mut kept = KeptLanes::new();
    for (&node, report) in input.reports.iter().filter(|(node, _)| input.is_living(**node)) {
        for &(lane, origin) in report.kept {
            kept.entry(lane.stripe).or_default().push((lane.place, origin, node));
        }
    }
    kept
}

/// Reopens each stripe that has under k whole lanes on living nodes, and k with those that are kept.
pub(crate) fn reopen_stripes(
    builder: &mut MapBuilder,
    input: &PlanInput,
    timers: &mut EvictionTimers,
) {
    let k = usize::from(builder.map.code.k);
    for (id, kept) in kept_lanes(input) {
        let Some(stripe) = builder.map.stripes.get(usize::from(id.0)) else { continue };
        let successor = |place: u8, holder: Holder| {
            let is_new = |node| stripe.holders().all(|(_, it)| it.node != node);
            let has_it = |&&(at, origin, node): &&_| {
                (at, origin) == (place, holder.origin()) && is_new(node)
            };
            // Pages of a version that the map does not know mean that the store is an old copy, and
            // that this holder has been replaced since.
            let is_later = |&(at, origin, _): &(u8, MapVersion, NodeId)| {
                at == place && origin > holder.origin() && !builder.map.history.includes(origin)
            };
            kept.iter().find(has_it).filter(|_| !kept.iter().any(is_later)).map(|&(.., node)| node)
        };
        let whole = || stripe.placed().filter(|(_, holder)| holder.whole);
        let away = || whole().filter(|(_, holder)| !input.is_living(holder.node));
        let successors: BTreeMap<u8, NodeId> =
            away().filter_map(|(place, it)| Some((place, successor(place, it)?))).collect();
        let living = whole().count() - away().count();
        let is_complete = successors.len() == away().count();
        if living < k
            && living + successors.len() >= k
            && (is_complete || timers.may_reopen(id, stripe.epoch, input.now))
        {
            reopen(id, &successors, builder);
        }
    }
}

/// A holder that is still away is renewed too, since its streams with the restarted ones are broken. If
/// it stays away, it is replaced in the usual way.
fn reopen(id: StripeId, successors: &BTreeMap<u8, NodeId>, builder: &mut MapBuilder) {
    probes::reach(RarePath::StripeReopened);
    for (place, holder) in builder.map.stripe(id).clone().placed() {
        let node = successors.get(&place).copied().unwrap_or(holder.node);
        let Holder { whole, stand_in, .. } = holder;
        let reopened_from = whole.then(|| holder.origin());
        let renewed = Holder { whole, stand_in, reopened_from, ..builder.new_holder(node) };
        builder.stripe_mut(id).places[usize::from(place)] = Some(renewed);
    }
    builder.stripe_mut(id).incoming = None;
}

/// Starts one node catching up in each stripe where one can, and ends the attempts that have failed.
///
/// Parities go first, because the log that a data lane's heir keeps for them goes when it gives the lane back.
pub(crate) fn start_returns(builder: &mut MapBuilder, input: &PlanInput) {
    let (kept, mut placement) = (kept_lanes(input), None);
    for id in builder.stripe_ids() {
        let stripe = builder.map.stripe(id);
        if let Some(PlannedMove { place, holder, has_pages: true }) = stripe.incoming {
            let report = input.reports.get(&holder.node).filter(|report| report.heard);
            let lane = LaneId { stripe: id, place };
            if report.is_none_or(|report| report.kept.iter().any(|&(kept, _)| kept == lane)) {
                continue;
            }
            builder.stripe_mut(id).incoming = None;
        }
        let stripe = builder.map.stripe(id);
        let Some(kept) = kept.get(&id) else { continue };
        if stripe.halted || !stripe.placed().all(|(_, holder)| input.is_living(holder.node)) {
            continue;
        }
        let placement = placement.get_or_insert_with(|| Placement::of(&builder.map, input));
        let may_return = |&&(place, _, node): &&(u8, _, _)| {
            usize::from(place) < stripe.places.len()
                && stripe.placed().all(|(_, holder)| holder.node != node)
                && placement.may_return(node, LaneId { stripe: id, place }, stripe)
        };
        if let Some(&(place, _, node)) = kept.iter().filter(may_return).max() {
            let holder = builder.new_holder(node);
            builder.stripe_mut(id).incoming = Some(PlannedMove { place, holder, has_pages: true });
        }
    }
}
