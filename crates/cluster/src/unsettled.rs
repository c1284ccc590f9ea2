//! The changes that a fork of the map may not know of, under a code that [cannot bear one](crate::ErasureCode::bears_forks).
//!
//! Such a stripe must go on with so few holders that those it has left behind could go on too, once the store
//! has been set back. Only the other members can decide between them. So the map lists each change until it is
//! *settled*: half of the members have a map with it, and can follow no timeline without it (`journal/522`).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, LaneId, MapVersion, StripeId};

/// What is not yet settled. It never changes under a code that bears forks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsettled {
    /// The places that some holder has left, each with the latest version in which one did.
    pub places: BTreeMap<LaneId, MapVersion>,
    /// Each client address has a vote while a member there is up, or some stripe counts on it. These are the exceptions.
    pub voters: BTreeMap<String, Standing>,
    /// The latest version that the members have settled, or that needed no vote of theirs.
    pub last_vote: MapVersion,
}

/// How an address counts when a change is settled. A process inherits the vote of the last one at its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Standing {
    /// It got its vote in this version. It cannot count for a change, or the lesser side of a partition could grow.
    Joined(MapVersion),
    /// It lost its vote in this version. It counts against every change, since a fork may still have it.
    Left(MapVersion),
    /// An operator has given it up, or its lanes run at another address. It does not count while it is away.
    Stopped,
    /// It joined in this version, and the last process there may have voted on a lost timeline. It counts against every change.
    Doubted(MapVersion),
}

impl ClusterMap {
    /// Whether the members have settled a change of this timeline that the `other` lacks.
    pub fn has_won_a_vote(&self, other: &Self) -> bool {
        let last_vote = self.settings.unsettled.last_vote;
        last_vote != MapVersion::default() && !other.history.includes(last_vote)
    }

    /// Whether a timeline that lacks the stripe's unsettled changes could find k of its places. It cannot have
    /// one that has not changed, and whose holder is whole and `has_entered` the stripe's epoch.
    pub fn may_fork(&self, id: StripeId, has_entered: impl Fn(u8) -> bool) -> bool {
        let (stripe, unsettled) = (self.stripe(id), &self.settings.unsettled.places);
        let has_changed = |place| unsettled.contains_key(&LaneId { stripe: id, place });
        let is_open = |&place: &u8| match stripe.places[usize::from(place)] {
            _ if has_changed(place) => true,
            Some(holder) => !(holder.whole && has_entered(place)),
            None => stripe.is_provisional(place),
        };
        let places = 0..stripe.places.len() as u8;
        places.clone().any(has_changed) && places.filter(is_open).count() >= self.code.k.into()
    }
}
