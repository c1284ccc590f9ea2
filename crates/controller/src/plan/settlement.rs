//! Keeps the map's list of [`Unsettled`] changes, which only a narrow code has.
//!
//! Half of the members must do, or 2+2 on four hosts would not outlive m failures. But then the other half could
//! settle a change too. So a tie takes so long that any other controller has either read the change, or has lost
//! sight of the store. It breaks no tie from then on, until it has heard a majority.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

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
    let has = |node: NodeId, version: MapVersion| {
        let reported = input.reports.get(&node).and_then(|it| it.map_version);
        reported.is_some_and(|it| it >= version && old.history.includes(it))
    };
    let is_heard = |node| input.reports.get(&node).is_some_and(|it| it.heard);
    timers.may_break_ties |= Tally::of(old, is_heard).outcome == Ordering::Greater;
    let mut verdicts = BTreeMap::new();
    let mut is_settled = |version| {
        let verdict = || match Tally::of(old, |node| has(node, version)).outcome {
            Ordering::Equal => timers.is_tie_over(version, input.now),
            outcome => outcome.is_gt(),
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
        Standing::Joined(since) | Standing::Left(since) => !is_settled(since),
        Standing::Stopped => true,
    });
    let won = verdicts.iter().filter(|(_, is_won)| **is_won).map(|(&version, _)| version);
    unsettled.last_vote = won.fold(unsettled.last_vote, MapVersion::max);
    timers.retain_ties(|version| verdicts.contains_key(version));
    unsettled.places.extend(changed_places(old, &builder.map).map(|lane| (lane, version)));
    record_voters(old, &builder.map, &mut unsettled, input, version);

    // Whoever accepts a loss has vouched that the absent nodes serve nothing.
    if has_accepted_loss {
        unsettled = Unsettled { last_vote: version, ..Unsettled::default() };
    }
    let living = addresses(&builder.map, |node, _| input.is_living(node));
    // A node's lanes may come back before the map calls it away.
    let stopped = addresses(&builder.map, |node, member| {
        has_accepted_loss && member.state != MemberState::Up || restarted.contains(&node)
    });
    unsettled.voters.extend(stopped.into_iter().map(|it| (it.clone(), Standing::Stopped)));
    let electorate = electorate(&builder.map);
    unsettled.voters.retain(|address, standing| {
        *standing != Standing::Stopped || electorate.contains(address) && !living.contains(address)
    });
    builder.map.settings.unsettled = unsettled;
}

/// Notes the addresses that have gained or lost a vote between two maps.
fn record_voters(
    old: &ClusterMap,
    new: &ClusterMap,
    Unsettled { voters, .. }: &mut Unsettled,
    input: &PlanInput,
    version: MapVersion,
) {
    let (before, after) = (electorate(old), electorate(new));
    for &address in before.difference(&after) {
        if voters.remove(address).is_none() {
            voters.insert(address.clone(), Standing::Left(version));
        }
    }
    // A new node that has kept lanes has the map of a former member too, and so takes that one's vote.
    let heirs = addresses(new, |node, _| {
        !old.members.contains_key(&node)
            && input.reports.get(&node).is_some_and(|it| !it.kept.is_empty())
    });
    for &address in after.difference(&before) {
        if voters.remove(address).is_none() && !heirs.contains(address) {
            voters.insert(address.clone(), Standing::Joined(version));
        }
    }
}

/// The vote on one change.
struct Tally<'a> {
    /// The votes for it, compared with those against.
    outcome: Ordering,
    /// The addresses that are not known to have it.
    absent: BTreeSet<&'a String>,
}

impl<'a> Tally<'a> {
    fn of(map: &'a ClusterMap, has_change: impl Fn(NodeId) -> bool) -> Self {
        let voters = &map.settings.unsettled.voters;
        let (electorate, informed) = (electorate(map), addresses(map, |node, _| has_change(node)));
        let left = voters.iter().filter(|it| matches!(it.1, Standing::Left(_))).map(|it| it.0);
        let is_absent = |address: &&String| {
            !informed.contains(address) && voters.get(*address) != Some(&Standing::Stopped)
        };
        let absent = BTreeSet::from_iter(electorate.iter().copied().chain(left).filter(is_absent));
        let votes = electorate.intersection(&informed).copied();
        let votes = votes.filter(|&address| !voters.contains_key(address)).collect();
        // A drained address only breaks a tie: it may be stopped at any time, or be running on the other side.
        let weigh = |side: &BTreeSet<&String>| {
            let drained = side.iter().filter(|&&it| map.settings.drains.contains(it)).count();
            (side.len() - drained, drained)
        };
        // A fork needs k nodes for any stripe.
        let is_unopposed = absent.len() < map.code.k.into();
        let outcome =
            if is_unopposed { Ordering::Greater } else { weigh(&votes).cmp(&weigh(&absent)) };
        Self { outcome, absent }
    }
}

/// The addresses of the absent, if they keep the members that are `present` from settling anything.
pub(crate) fn lacking_votes<'a>(
    map: &'a ClusterMap,
    present: impl Fn(NodeId) -> bool,
    timers: &ReplacementTimers,
) -> Option<BTreeSet<&'a String>> {
    let Tally { outcome, absent } = (!map.code.bears_forks()).then(|| Tally::of(map, present))?;
    (outcome.is_lt() || outcome.is_eq() && !timers.may_break_ties).then_some(absent)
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
    unsettled.last_vote = version;
    for side in sides {
        let places = side.settings.unsettled.places.keys().copied();
        unsettled.places.extend(places.chain(changed_places(side, merged)).map(|it| (it, version)));
    }
    let members = electorate(merged);
    unsettled.voters.retain(|address, standing| {
        let has_left = matches!(standing, Standing::Left(_));
        if let Standing::Joined(since) | Standing::Left(since) = standing {
            *since = version;
        }
        has_left != members.contains(address)
    });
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
