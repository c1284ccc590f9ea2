//! Gives up the lanes that cannot be rebuilt, when an operator accepts the loss.

use std::collections::{BTreeMap, BTreeSet};

use cluster::{Holder, LaneId, MemberState, NodeId, SlotRange, Stripe, StripeId};
use probes::RarePath;

use super::repair::successor;
use super::returns::KeptLanes;
use super::{AbsenceCause, Liveness, MapBuilder, Placement, PlanInput};

/// Reopens every lost lane, empty, and returns their slots. A lane in the state directory of a restarted
/// node is not lost. After an error, `builder` must be discarded.
pub(crate) fn accept_loss(
    builder: &mut MapBuilder,
    input: &PlanInput,
) -> Result<Vec<SlotRange>, String> {
    mark_dead(input.unwitnessed.iter().copied(), builder, input);
    let reporting = input.reports.values().filter(|report| report.heard);
    let stats = reporting.filter_map(|report| report.stats);
    let undecodable: BTreeSet<LaneId> =
        stats.flat_map(|it| &it.undecodable_lanes).copied().collect();

    let mut placement = Placement::of(&builder.map, input).without_data();
    let kept = KeptLanes::of(input);
    let (mut lost, mut given_up) = (BTreeSet::new(), BTreeSet::new());
    for id in builder.stripe_ids() {
        let stripe = builder.map.stripe(id).clone();
        let lane = |place| LaneId { stripe: id, place };
        let away = || stripe.placed().filter(|(_, it)| it.whole && builder.is_away(it.node));
        let restarted = away()
            .filter_map(|(place, _)| Some((place, kept.reopened_holder(lane(place), builder)?)));
        let restarted: BTreeMap<u8, Holder> = restarted.collect();
        let is_intact = |&(place, holder): &(u8, Holder)| {
            restarted.contains_key(&place)
                || holder.whole
                    && !builder.is_away(holder.node)
                    && !undecodable.contains(&lane(place))
        };
        let intact: Vec<u8> = stripe.placed().filter(is_intact).map(|(place, _)| place).collect();
        let k = builder.map.code.k;
        let is_damaged = (0..k).any(|place| undecodable.contains(&lane(place)));
        if intact.len() < usize::from(k) || is_damaged {
            away().try_for_each(|(_, holder)| check_not_running(holder.node, builder, input))?;
            check_kept_lanes_are_known(id, builder, input)?;
            let emptied: Vec<u8> = (0..k).filter(|place| !intact.contains(place)).collect();
            given_up
                .extend(stripe.placed().map(|(_, it)| it.node).filter(|&it| builder.is_away(it)));
            for (&place, &holder) in restarted.range(..k) {
                builder.assign(lane(place), Some(holder));
            }
            reopen(id, &stripe, &emptied, builder, &mut placement)
                .ok_or("no node is up to take the lost lanes: start some")?;
            lost.extend(emptied.into_iter().map(lane));
        }
    }
    mark_dead(given_up, builder, input);
    Ok(builder.map.slots.iter().filter(|range| lost.contains(&range.lane)).copied().collect())
}

/// A node that only its peers cannot reach still has its lanes, and its links may be about to recover.
fn check_not_running(node: NodeId, builder: &MapBuilder, input: &PlanInput) -> Result<(), String> {
    match input.liveness(node) {
        Liveness::Absent { cause: AbsenceCause::Blamed, .. } => Err(format!(
            "{} is running and has lanes that would be given up, but its peers cannot reach it: \
             mend its network, or stop it",
            builder.map.members[&node].profile.client_address
        )),
        _ => Ok(()),
    }
}

/// A node that this controller has yet to hear, or to count as living, may have kept a lost lane.
fn check_kept_lanes_are_known(
    id: StripeId,
    builder: &MapBuilder,
    input: &PlanInput,
) -> Result<(), String> {
    if input.has_unadmitted_lanes {
        return Err("a restarted node has kept lanes, and has yet to join: try again".to_owned());
    }
    let may_have_lanes = |node: NodeId| match input.reports.get(&node).filter(|it| it.heard) {
        Some(report) => report.kept.iter().any(|(lane, _)| lane.stripe == id),
        None => !builder.is_away(node),
    };
    let mut members = builder.map.members.iter().filter(|(_, it)| it.profile.keeps_lanes);
    match members.find(|&(&node, _)| !input.is_living(node) && may_have_lanes(node)) {
        Some((_, member)) => Err(format!(
            "{} may have kept lanes that would be given up, and is not in service yet: try again",
            member.profile.client_address
        )),
        None => Ok(()),
    }
}

/// Starts the `emptied` data lanes from nothing, and every parity afresh from the data.
fn reopen(
    id: StripeId,
    was: &Stripe,
    emptied: &[u8],
    builder: &mut MapBuilder,
    placement: &mut Placement,
) -> Option<()> {
    probes::reach(RarePath::LossAccepted);
    let code = builder.map.code;
    let renewed = || emptied.iter().copied().chain(code.k..code.width() as u8);
    for place in renewed() {
        let kept = was.places[usize::from(place)].filter(|holder| !builder.is_away(holder.node));
        let kept = kept.map(|it| Holder { stand_in: it.stand_in, ..builder.new_holder(it.node) });
        builder.stripe_mut(id).places[usize::from(place)] = kept;
    }
    for place in renewed() {
        let lane = LaneId { stripe: id, place };
        let holder = builder.map.stripe(id).places[usize::from(place)];
        let holder = holder.or_else(|| successor(lane, placement, builder));
        let holder = if place < code.k { Some(Holder { whole: true, ..holder? }) } else { holder };
        builder.assign(lane, holder);
    }
    builder.stripe_mut(id).halted = false;
    Some(())
}

/// Marks the unheard `nodes` dead. The operator's decision counts as proof, so no other stripe need
/// wait for them.
fn mark_dead(nodes: impl IntoIterator<Item = NodeId>, builder: &mut MapBuilder, input: &PlanInput) {
    let is_heard = |node: &NodeId| input.reports.get(node).is_some_and(|report| report.heard);
    for node in nodes.into_iter().filter(|node| !is_heard(node)) {
        builder.map.members.entry(node).and_modify(|member| member.state = MemberState::Dead);
    }
}
