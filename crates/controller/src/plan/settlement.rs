//! Keeps the map's list of [`Unsettled`] changes, which only a narrow code has.
//!
//! Half of the members must do, or 2+2 on four hosts would not outlive m failures. But then the other half could
//! settle a change too. So a tie takes so long that any other controller has either read the change, or has lost
//! sight of the store. It breaks no tie from then on, until it has heard a majority.
//!
//! A node that is restarted forgets its vote. So a majority too takes a moment, and a controller that may have missed
//! one lists the nodes that join as [`Standing::Doubted`].

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use cluster::timeouts::HEARTBEAT_TIMEOUT;
use cluster::{
    ClusterMap, Holder, LaneId, MapVersion, Member, MemberState, NodeId, Standing, Stripe,
    Unsettled,
};

use super::{MapBuilder, PlanInput, ReplacementTimers};

/// Takes off the list what the members have settled, and adds what `builder` has changed since `old`.
/// The `restarted` members' lanes have been found by other processes.
pub(crate) fn settle(
    old: &ClusterMap,
    builder: &mut MapBuilder,
    input: &PlanInput,
    restarted: &BTreeSet<NodeId>,
    timers: &mut ReplacementTimers,
) {
    if old.code.bears_forks() {
        return;
    }
    let has = |node: NodeId, version: MapVersion| has_version(old, input, node, version);
    let newcomers = newcomers_since_gap(old, builder, input, timers);
    let is_heard = |node| input.reports.get(&node).is_some_and(|it| it.heard);
    timers.may_break_ties |= Tally::of(old, is_heard).outcome == Ordering::Greater;
    let mut verdicts = BTreeMap::new();
    let mut is_settled = |version| {
        let verdict = || {
            let tally = Tally::of(old, |node| has(node, version) && !newcomers.contains(&node));
            let is_over = timers.is_vote_over(version, input.now);
            match tally.outcome {
                Ordering::Equal => timers.is_tie_over(version, input.now),
                outcome => outcome.is_gt() && (is_over || tally.is_unopposed),
            }
        };
        *verdicts.entry(version).or_insert_with(verdict)
    };
    let may_fork = |lane: &LaneId| {
        let has_entered = |place| {
            let holder = old.holder(LaneId { place, ..*lane });
            holder.is_some_and(|it| has(it.node, old.stripe(lane.stripe).epoch))
        };
        old.may_fork(lane.stripe, has_entered)
    };
    let (version, has_accepted_loss) = (builder.version(), builder.has_accepted_loss);
    let mut unsettled = std::mem::take(&mut builder.map.settings.unsettled);
    unsettled.places.retain(|lane, since| may_fork(lane) && !is_settled(*since));
    unsettled.voters.retain(|_, standing| match *standing {
        Standing::Joined(since) | Standing::Left(since) | Standing::Doubted(since) => {
            !is_settled(since)
        }
        Standing::Stopped => true,
    });
    let won = verdicts.iter().filter(|(_, is_won)| **is_won).map(|(&version, _)| version);
    unsettled.last_vote = won.fold(unsettled.last_vote, MapVersion::max);
    timers.retain_votes(|version| verdicts.contains_key(version));
    unsettled.places.extend(changed_places(old, &builder.map).map(|lane| (lane, version)));
    record_voters(old, &builder.map, &mut unsettled, input, version);
    for address in addresses(&builder.map, |node, _| newcomers.contains(&node)) {
        let has_left =
            matches!(old.settings.unsettled.voters.get(address), Some(Standing::Left(_)));
        if has_left || !matches!(unsettled.voters.get(address), Some(Standing::Joined(_))) {
            unsettled.voters.insert(address.clone(), Standing::Doubted(version));
        }
    }

    // Whoever accepts a loss has vouched that the absent nodes serve nothing.
    if has_accepted_loss {
        unsettled = Unsettled { last_vote: version, ..Unsettled::default() };
    }
    let living = addresses(&builder.map, |node, _| input.is_living(node));
    // A node's lanes may come back before the map calls it away.
    let stopped = addresses(&builder.map, |node, member| {
        has_accepted_loss && member.state != MemberState::Up || restarted.contains(&node)
    });
    for address in stopped {
        let standing = unsettled.voters.entry(address.clone()).or_insert(Standing::Stopped);
        if !(matches!(standing, Standing::Joined(_) | Standing::Doubted(_))
            && living.contains(address))
        {
            *standing = Standing::Stopped;
        }
    }
    let electorate = electorate(&builder.map);
    unsettled.voters.retain(|address, standing| {
        *standing != Standing::Stopped || electorate.contains(address) && !living.contains(address)
    });
    builder.map.settings.unsettled = unsettled;
}

fn has_version(map: &ClusterMap, input: &PlanInput, node: NodeId, version: MapVersion) -> bool {
    let reported = input.reports.get(&node).and_then(|it| it.map_version);
    reported.is_some_and(|it| it >= version && map.history.includes(it))
}

/// The members that have joined since a gap in which the store may have held a vote, and have no standing yet.
/// There are none once half of the earlier members have shown that they took part in no such vote.
fn newcomers_since_gap(
    old: &ClusterMap,
    builder: &MapBuilder,
    input: &PlanInput,
    timers: &mut ReplacementTimers,
) -> BTreeSet<NodeId> {
    let members = || old.members.keys().copied();
    let accounted = timers.accounted.get_or_insert_with(|| members().collect());
    // The first heartbeats after a stall may have been sent before it.
    let denies_vote = |node| {
        let heard_at = input.reports.get(&node).and_then(|it| it.last_heard_at);
        accounted.contains(&node)
            && heard_at >= input.store_gap.map(|it| it + HEARTBEAT_TIMEOUT)
            && has_version(old, input, node, MapVersion::default())
    };
    if input.store_gap == timers.harmless_gap
        || builder.has_accepted_loss
        || Tally::of(old, denies_vote).outcome.is_ge()
    {
        (timers.harmless_gap, *accounted) = (input.store_gap, members().collect());
        return BTreeSet::new();
    }
    let has_standing = |node: &NodeId| {
        let standing = old.settings.unsettled.voters.get(&old.members[node].profile.client_address);
        matches!(standing, Some(Standing::Joined(_) | Standing::Doubted(_)))
    };
    *accounted = members().filter(|it| accounted.contains(it) || has_standing(it)).collect();
    builder.map.members.keys().copied().filter(|it| !accounted.contains(it)).collect()
}

/// Notes the addresses that have gained or lost a vote between two maps.
fn record_voters(
    old: &ClusterMap,
    new: &ClusterMap,
    Unsettled { voters, .. }: &mut Unsettled,
    input: &PlanInput,
    version: MapVersion,
) {
    let (mut before, mut after) = (electorate(old), electorate(new));
    // A doubted address counts against a change whether it has a vote or not.
    for address in &before ^ &after {
        if let Some(Standing::Doubted(since)) = voters.get_mut(address) {
            *since = version;
            before.remove(address);
            after.remove(address);
        }
    }
    // A change that is not settled here may be on a lost timeline. So to undo it is a change like any other.
    for &address in before.difference(&after) {
        if voters.remove(address) != Some(Standing::Stopped) {
            voters.insert(address.clone(), Standing::Left(version));
        }
    }
    // A new node that has kept a member's lanes has its map too, and so takes its vote.
    let is_needed = |&(lane, origin): &(LaneId, MapVersion)| {
        old.stripes.get(usize::from(lane.stripe.0)).is_some_and(|stripe| {
            let holders = stripe.holders().map(|(place, it)| (place, it.origin));
            let layers = stripe.layers.iter().map(|it| (it.place, it.origin));
            holders.chain(layers).any(|it| it == (lane.place, origin))
        })
    };
    let heirs = addresses(new, |node, _| {
        !old.members.contains_key(&node)
            && input.reports.get(&node).is_some_and(|it| it.kept.iter().any(is_needed))
    });
    for &address in after.difference(&before) {
        if voters.remove(address).is_some() || !heirs.contains(address) {
            voters.insert(address.clone(), Standing::Joined(version));
        }
    }
}

/// The vote on one change.
struct Tally<'a> {
    /// The votes for it, compared with those against.
    outcome: Ordering,
    /// Whether too few are absent to run a fork, which needs k nodes for any stripe.
    is_unopposed: bool,
    /// The addresses that are not known to have it.
    absent: BTreeSet<&'a String>,
}

impl<'a> Tally<'a> {
    fn of(map: &'a ClusterMap, has_change: impl Fn(NodeId) -> bool) -> Self {
        let voters = &map.settings.unsettled.voters;
        let (electorate, informed) = (electorate(map), addresses(map, |node, _| has_change(node)));
        let left = voters.iter().filter(|it| matches!(it.1, Standing::Left(_))).map(|it| it.0);
        let doubted =
            voters.iter().filter(|it| matches!(it.1, Standing::Doubted(_))).map(|it| it.0);
        let doubted = BTreeSet::from_iter(doubted);
        let is_absent = |address: &&String| {
            !informed.contains(address) && voters.get(*address) != Some(&Standing::Stopped)
        };
        let all = electorate.union(&doubted).copied().chain(left);
        let absent = BTreeSet::from_iter(all.filter(is_absent));
        let votes = electorate.intersection(&informed).copied();
        let votes = votes.filter(|&address| !voters.contains_key(address)).collect();
        // A drained address only breaks a tie: it may be stopped at any time, or be running on the other side.
        let weigh = |side: &BTreeSet<&String>| {
            let drained = side.iter().filter(|&&it| map.settings.drains.contains(it)).count();
            (side.len() - drained, drained)
        };
        let is_unopposed = absent.len() < map.code.k.into();
        let against = weigh(&(&absent | &doubted));
        let outcome = if is_unopposed { Ordering::Greater } else { weigh(&votes).cmp(&against) };
        Self { outcome, is_unopposed, absent }
    }
}

/// The addresses of the absent, if they keep the members that are `present` from settling anything.
pub(crate) fn lacking_votes<'a>(
    map: &'a ClusterMap,
    present: impl Fn(NodeId) -> bool,
    timers: &ReplacementTimers,
) -> Option<BTreeSet<&'a String>> {
    let Tally { outcome, absent, .. } =
        (!map.code.bears_forks()).then(|| Tally::of(map, present))?;
    (outcome.is_lt() || outcome.is_eq() && !timers.may_break_ties).then_some(absent)
}

/// Whether these `nodes` alone could settle a change, so that the others can have settled none.
pub(super) fn is_majority(map: &ClusterMap, nodes: &BTreeSet<NodeId>) -> bool {
    Tally::of(map, |node| nodes.contains(&node)).outcome.is_gt()
}

/// Takes away every vote, so that no descendant of the map settles anything while k nodes follow another.
pub(super) fn concede(map: &mut ClusterMap, version: MapVersion) {
    for address in Vec::from_iter(electorate(map).into_iter().cloned()) {
        map.settings.unsettled.voters.entry(address).or_insert(Standing::Joined(version));
    }
}

/// Whether nobody can count for a change.
pub(super) fn has_conceded(map: &ClusterMap) -> bool {
    electorate(map).into_iter().all(|it| map.settings.unsettled.voters.contains_key(it))
}

/// What is unsettled in a map of this `version` that is `merged` from two `sides`. No node has it yet.
pub(super) fn after_merge(
    sides: [&ClusterMap; 2],
    merged: &ClusterMap,
    version: MapVersion,
) -> Unsettled {
    let mut unsettled = sides[0].settings.unsettled.clone();
    if merged.code.bears_forks() {
        return unsettled;
    }
    // One version must stand for every vote. A merge of two sides that have won none must not pass for one.
    let [ours, theirs] = sides;
    let have_both_won = ours.has_won_a_vote(theirs) && theirs.has_won_a_vote(ours);
    let latest = unsettled.last_vote.max(theirs.settings.unsettled.last_vote);
    unsettled.last_vote = if have_both_won { version } else { latest };
    for side in sides {
        let places = side.settings.unsettled.places.keys().copied();
        unsettled.places.extend(places.chain(changed_places(side, merged)).map(|it| (it, version)));
    }
    let members = electorate(merged);
    unsettled.voters.retain(|it, standing| *standing == Standing::Stopped && members.contains(it));
    // A side may have gone on with its own voters, unless it is outvoted.
    let is_outvoted = ours.has_won_a_vote(theirs) && !have_both_won;
    for side in [ours].into_iter().chain((!is_outvoted).then_some(theirs)) {
        let voters = &side.settings.unsettled.voters;
        let is_stopped = |address: &&String| voters.get(*address) == Some(&Standing::Stopped);
        let changed = (&electorate(side) ^ &members).into_iter().chain(voters.keys());
        for address in changed.filter(|it| !is_stopped(it)) {
            let standing =
                if members.contains(address) { Standing::Joined } else { Standing::Left };
            unsettled.voters.entry(address.clone()).or_insert(standing(version));
        }
    }
    let voters = sides.iter().flat_map(|it| &it.settings.unsettled.voters);
    let doubted = voters.filter(|it| matches!(it.1, Standing::Doubted(_))).map(|it| it.0);
    unsettled.voters.extend(doubted.map(|it| (it.clone(), Standing::Doubted(version))));
    unsettled
}

/// The places of which `new` has lost a holder. One that is restarted on its pages has not left.
fn changed_places<'a>(
    old: &'a ClusterMap,
    new: &'a ClusterMap,
) -> impl Iterator<Item = LaneId> + 'a {
    old.stripes_with_ids().flat_map(move |(id, stripe)| {
        let has_left = move |&(place, holder): &(u8, Holder)| {
            !new.stripe(id).holders().any(|(at, it)| (at, it.origin) == (place, holder.origin))
        };
        stripe.holders().filter(has_left).map(move |(place, _)| LaneId { stripe: id, place })
    })
}

fn electorate(map: &ClusterMap) -> BTreeSet<&String> {
    let needed = BTreeSet::from_iter(map.stripes.iter().flat_map(Stripe::nodes));
    addresses(map, |node, member| member.state == MemberState::Up || needed.contains(&node))
}

fn addresses(map: &ClusterMap, counts: impl Fn(NodeId, &Member) -> bool) -> BTreeSet<&String> {
    let members = map.members.iter().filter(|(node, member)| counts(**node, member));
    members.map(|(_, member)| &member.profile.client_address).collect()
}
