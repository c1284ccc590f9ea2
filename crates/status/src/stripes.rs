//! The health of each stripe.

use std::collections::BTreeSet;

use cluster::{ClusterMap, ErasureCode, HashSlot, Holder, LaneId, NodeId, SlotRange, Stripe};
use serde::{Deserialize, Serialize};

use crate::Health;

/// The state of one stripe.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeStatus {
    /// The stripe's health, which is never [`Health::Forming`].
    pub health: Health,
    /// How many more nodes the stripe can lose. Below zero, it has lost too many.
    pub slack: i8,
    /// Whether one of its lanes is being moved.
    pub moving: bool,
    /// The k data places, then the m parity places, which may be vacant.
    pub places: Vec<Option<LaneStatus>>,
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
    /// The count of [`Health::Unavailable`] stripes.
    pub unavailable: usize,
    /// Entry `i`, from 0 to m, counts the stripes that survive exactly `i` more failures.
    pub by_slack: Vec<usize>,
}

impl StripeCounts {
    pub(crate) fn of(stripes: &[StripeStatus], code: ErasureCode) -> Self {
        let with = |health| stripes.iter().filter(|it| it.health == health).count();
        let with_slack = |slack| stripes.iter().filter(|it| it.slack == slack).count();
        Self {
            protected: with(Health::Protected),
            repairing: with(Health::Repairing),
            degraded: with(Health::Degraded),
            unavailable: with(Health::Unavailable),
            by_slack: (0..=code.m as i8).map(with_slack).collect(),
        }
    }
}

pub(crate) struct StripeSummary {
    pub stripes: Vec<StripeStatus>,
    pub lost_slots: Vec<SlotRange>,
}

pub(crate) fn summarize_stripes(
    map: &ClusterMap,
    living: impl Fn(NodeId) -> bool,
    undecodable: &[LaneId],
) -> StripeSummary {
    let mut stripes: Vec<_> =
        map.stripes.iter().map(|it| stripe_status(it, map, &living)).collect();
    for &SlotRange { first, last, lane } in &map.slots {
        if let Some(it) = &mut stripes[usize::from(lane.stripe.0)].places[usize::from(lane.place)] {
            it.slots.push((first, last));
        }
    }
    let undecodable: BTreeSet<_> = undecodable.iter().collect();
    let is_lost = |range: &&SlotRange| {
        let owner = map.owner(range.lane);
        let beyond_repair = stripes[usize::from(range.lane.stripe.0)].health == Health::Unavailable;
        beyond_repair && !(owner.whole && living(owner.node)) || undecodable.contains(&range.lane)
    };
    let lost_slots: Vec<_> = map.slots.iter().filter(is_lost).copied().collect();
    for range in &lost_slots {
        stripes[usize::from(range.lane.stripe.0)].health = Health::Unavailable;
    }
    StripeSummary { stripes, lost_slots }
}

fn stripe_status(
    stripe: &Stripe,
    map: &ClusterMap,
    living: impl Fn(NodeId) -> bool,
) -> StripeStatus {
    let placed = || stripe.places.iter().flatten();
    let sound = || placed().filter(|holder| holder.whole && living(holder.node));
    let spare = sound().count() as i8 - map.code.k as i8;
    // A stand-in fails together with another lane, so it adds no slack.
    let slack = (spare - sound().filter(|holder| holder.stand_in).count() as i8).max(spare.min(0));

    let has_own_living_node =
        |place: &Option<Holder>| place.is_some_and(|it| living(it.node) && !it.stand_in);
    let health = if slack < 0 || stripe.halted {
        Health::Unavailable
    } else if !stripe.places.iter().all(has_own_living_node) {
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
    StripeStatus { health, slack, moving: stripe.incoming.is_some(), places }
}
