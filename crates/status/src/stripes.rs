//! The health of each stripe.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use cluster::{
    ClusterMap, ErasureCode, HashSlot, Holder, LaneId, Layer, NodeId, SlotRange, Stripe,
};
use serde::{Deserialize, Serialize};

use crate::{Health, NodeStatus};

/// The state of one stripe.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeStatus {
    /// The stripe's health, which is never [`Health::Forming`].
    pub health: Health,
    /// How many more hosts the stripe is sure to survive the loss of. Below zero, it may have lost too many.
    pub slack: i8,
    /// Whether one of its lanes is being moved.
    pub moving: bool,
    /// Whether its holders, stand-ins apart, have two lanes on one host or over m in one rack.
    pub crowded: bool,
    /// If it is halted, and will have k whole lanes once some nodes have caught up, their client addresses.
    pub resumes_after: Vec<String>,
    /// The k data places, then the m parity places, which may be vacant.
    pub places: Vec<Option<LaneStatus>>,
}

impl StripeStatus {
    /// Stands for a stripe that has no slots, and so nothing to lose.
    const UNUSED: Self = Self {
        health: Health::Protected,
        slack: ErasureCode::MAX_M as i8,
        moving: false,
        crowded: false,
        resumes_after: Vec::new(),
        places: Vec::new(),
    };

    /// Whether the stripe has slots. If not, a reshape has retired it or is filling it, and it shows no places.
    pub fn is_in_use(&self) -> bool {
        !self.places.is_empty()
    }
}

/// The state of one lane.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneStatus {
    /// The holder's client address.
    pub address: String,
    /// Whether the holder has all its bytes.
    pub whole: bool,
    /// Whether the holder is a stand-in.
    pub stand_in: bool,
    /// The lane's slots, as first and last, if it is a data lane.
    pub slots: Vec<(HashSlot, HashSlot)>,
}

/// How many stripes are in each state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeCounts {
    /// The count of [`Health::Protected`] stripes.
    pub protected: usize,
    /// The count of [`Health::Repairing`] stripes.
    pub repairing: usize,
    /// The count of [`Health::Degraded`] stripes.
    pub degraded: usize,
    /// The count of [`Health::Unknown`] stripes.
    pub unknown: usize,
    /// The count of [`Health::Unavailable`] stripes.
    pub unavailable: usize,
    /// Entry `i`, from 0 to m, counts the stripes that survive exactly `i` more failures.
    pub by_slack: Vec<usize>,
}

impl StripeCounts {
    pub(crate) fn of(stripes: &[StripeStatus], code: ErasureCode) -> Self {
        let in_use = || stripes.iter().filter(|stripe| stripe.is_in_use());
        let with = |health| in_use().filter(|it| it.health == health).count();
        let with_slack = |slack| in_use().filter(|it| it.slack == slack).count();
        Self {
            protected: with(Health::Protected),
            repairing: with(Health::Repairing),
            degraded: with(Health::Degraded),
            unknown: with(Health::Unknown),
            unavailable: with(Health::Unavailable),
            by_slack: (0..=code.m as i8).map(with_slack).collect(),
        }
    }

    /// Each count with its health, from best to worst.
    pub fn by_health(&self) -> [(Health, usize); 5] {
        [
            (Health::Protected, self.protected),
            (Health::Repairing, self.repairing),
            (Health::Degraded, self.degraded),
            (Health::Unknown, self.unknown),
            (Health::Unavailable, self.unavailable),
        ]
    }
}

pub(crate) struct StripeSummary {
    pub stripes: Vec<StripeStatus>,
    pub lost_slots: Vec<SlotRange>,
    pub damaged_slots: Vec<SlotRange>,
    pub doubtful_slots: Vec<SlotRange>,
    /// The lanes of halted stripes whose layers are all on living nodes, and wait to be put together.
    pub layered_lanes: Vec<LaneId>,
}

pub(crate) fn summarize_stripes(
    map: &ClusterMap,
    nodes: &BTreeMap<NodeId, NodeStatus>,
    undecodable: &[LaneId],
    is_heard: impl Fn(NodeId) -> bool,
) -> StripeSummary {
    let mut stripes: Vec<_> = map.stripes.iter().map(|it| stripe_status(it, map, nodes)).collect();
    for &SlotRange { first, last, lane } in &map.slots {
        if let Some(it) = &mut stripes[usize::from(lane.stripe.0)].places[usize::from(lane.place)] {
            it.slots.push((first, last));
        }
    }
    let undecodable: BTreeSet<_> = undecodable.iter().collect();
    let (mut lost_slots, mut damaged_slots, mut doubtful_slots, mut layered_lanes) =
        (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for &range in &map.slots {
        let (stripe, owner) = (map.stripe(range.lane.stripe), map.owner(range.lane));
        match stripes[usize::from(range.lane.stripe.0)].health {
            _ if undecodable.contains(&range.lane) => damaged_slots.push(range),
            _ if owner.whole && nodes[&owner.node].living => {}
            // An owner with some bad links may hold its lease, and is sent clients until the map has a halt.
            Health::Unavailable if owner.whole && !stripe.halted && is_heard(owner.node) => {}
            Health::Unavailable if !is_at_hand(stripe, range.lane.place, |it| !nodes[&it].away) => {
                lost_slots.push(range)
            }
            _ if stripe.halted && is_at_hand(stripe, range.lane.place, |it| nodes[&it].living) => {
                layered_lanes.push(range.lane)
            }
            Health::Unavailable | Health::Unknown => doubtful_slots.push(range),
            _ => {}
        }
    }
    for range in lost_slots.iter().chain(&damaged_slots) {
        stripes[usize::from(range.lane.stripe.0)].health = Health::Unavailable;
    }
    StripeSummary { stripes, lost_slots, damaged_slots, doubtful_slots, layered_lanes }
}

/// Whether a place is whole, or can be made so from its layers, on nodes that are `present`.
fn is_at_hand(stripe: &Stripe, place: u8, present: impl Fn(NodeId) -> bool) -> bool {
    let layers = stripe.stack(place);
    !layers.is_empty() && layers.iter().all(|layer| layer.copies().any(|it| present(it.node)))
}

/// How often each of the `names` occurs, most first.
fn tally<'a>(names: impl Iterator<Item = &'a String>) -> Vec<usize> {
    let mut names = Vec::from_iter(names);
    names.sort_unstable();
    let mut counts = Vec::from_iter(names.chunk_by(|one, next| one == next).map(<[_]>::len));
    counts.sort_unstable_by_key(|&count| Reverse(count));
    counts
}

fn stripe_status(
    stripe: &Stripe,
    map: &ClusterMap,
    nodes: &BTreeMap<NodeId, NodeStatus>,
) -> StripeStatus {
    if !stripe.has_slots() {
        return StripeStatus::UNUSED;
    }
    let living = |node| nodes[&node].living;
    let placed = || stripe.places.iter().flatten();
    let places = || 0..stripe.places.len() as u8;
    let sound = || places().filter(|&place| is_at_hand(stripe, place, living));
    let spare = sound().count() as i8 - stripe.code.k as i8;
    // A stand-in fails together with another lane, so it adds no slack.
    let stand_ins = sound().filter(|&place| stripe.stack(place)[0].stand_in).count();
    let spare_places = (spare - stand_ins as i8).max(spare.min(0));
    // A node keeps its lanes when it is restarted with other labels, so one host may have several.
    let stacks = sound().map(|place| stripe.stack(place)).filter(|stack| !stack[0].stand_in);
    let hosts = stacks.flat_map(|stack| {
        // No one host takes a recording with it while both copies are at hand.
        let only_copy = |layer: &Layer| {
            let mut at_hand = layer.copies().filter(|it| living(it.node));
            at_hand.next().filter(|_| at_hand.next().is_none())
        };
        BTreeSet::from_iter(stack.iter().filter_map(only_copy).map(|it| &nodes[&it.node].host))
    });
    let places_left = tally(hosts).into_iter().scan(spare_places, |left, places| {
        *left -= places as i8;
        Some(*left)
    });
    let slack = spare_places.min(places_left.take_while(|&left| left >= 0).count() as i8);
    let holders = || placed().filter(|it| !it.stand_in).map(|it| &nodes[&it.node]);
    let crowded = tally(holders().map(|it| &it.host)).first() > Some(&1)
        || tally(holders().filter_map(|it| it.rack.as_ref())).first() > Some(&stripe.code.m.into());

    let has_own_living_node =
        |place: &Option<Holder>| place.is_some_and(|it| living(it.node) && !it.stand_in);
    let maybe_sound = places().filter(|&place| is_at_hand(stripe, place, |it| !nodes[&it].away));
    let health = if slack < 0 && maybe_sound.count() >= usize::from(stripe.code.k) {
        Health::Unknown
    } else if slack < 0 || stripe.halted {
        Health::Unavailable
    } else if crowded || !stripe.places.iter().all(has_own_living_node) {
        Health::Degraded
    } else if !placed().all(|holder| holder.whole) {
        Health::Repairing
    } else {
        Health::Protected
    };
    let describe = |holder: Holder| LaneStatus {
        address: map.members[&holder.node].profile.client_address.clone(),
        whole: holder.whole,
        stand_in: holder.stand_in,
        slots: Vec::new(),
    };
    let places = stripe.places.iter().map(|place| place.map(describe)).collect();
    let resumes_after = awaited_returns(stripe, stripe.code, nodes);
    StripeStatus {
        health,
        slack,
        moving: stripe.incoming.is_some(),
        crowded,
        resumes_after,
        places,
    }
}

/// Layers count only once the controller has given their place back, since it may find them of no use.
fn awaited_returns(
    stripe: &Stripe,
    code: ErasureCode,
    nodes: &BTreeMap<NodeId, NodeStatus>,
) -> Vec<String> {
    let sound =
        stripe.placed().filter(|&(place, _)| is_at_hand(stripe, place, |it| nodes[&it].living));
    let holders = sound.map(|(_, holder)| holder).filter(|it| it.whole || it.is_returning());
    let holders = Vec::from_iter(holders);
    if !stripe.halted || holders.len() < code.k.into() {
        return Vec::new();
    }
    holders.iter().filter(|it| !it.whole).map(|it| nodes[&it.node].address.clone()).collect()
}
