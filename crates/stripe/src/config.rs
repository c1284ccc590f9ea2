//! A stripe's configuration: which node holds each of its lanes.

use serde::{Deserialize, Serialize};

/// The version of a stripe's configuration. Every change to the stripe raises it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch(pub u64);

/// Distinguishes the successive holders of one place. A later holder has a higher incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// The address of one holder of one lane. Messages are sent from and to these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HolderId {
    /// The node that the holder runs on, as the [`LaneIo`](crate::LaneIo) numbers it.
    pub node: u64,
    /// The lane's index in the stripe. Data lanes are below k, and parities at k and above.
    pub place: u8,
    /// Which of the place's successive holders this is.
    pub incarnation: Incarnation,
}

/// A holder, as the map lists it.
#[derive(Clone, Copy, Debug)]
pub struct HolderEntry {
    /// The holder's address.
    pub id: HolderId,
    /// Whether the map records that the holder has all of its lane.
    pub whole: bool,
}

/// The holders of one stripe in one epoch.
#[derive(Clone, Debug)]
pub struct StripeConfig {
    /// The version of this configuration.
    pub epoch: Epoch,
    /// How many places the stripe has: k+m.
    pub width: u8,
    /// The owners of the k data lanes, by place.
    pub owners: Vec<HolderEntry>,
    /// The holders of those parity places that are not vacant.
    pub parities: Vec<HolderEntry>,
    /// The copy of a data or parity lane that is being filled for a planned move.
    pub incoming: Option<HolderId>,
    /// Whether `incoming` is a former holder that still has its pages, and so needs only the deltas
    /// that it missed.
    pub incoming_has_pages: bool,
}

impl StripeConfig {
    pub(crate) fn k(&self) -> usize {
        self.owners.len()
    }

    /// The former holder, if any, that is catching up in order to take its place back.
    pub(crate) fn returning(&self) -> Option<HolderId> {
        self.incoming.filter(|_| self.incoming_has_pages)
    }

    /// The parity places that are vacant, or whose holders are not yet whole.
    pub(crate) fn unfinished_parity_places(&self) -> Vec<u8> {
        let is_whole = |place| self.whole_parities().any(|parity| parity.place == place);
        (self.k() as u8..self.width).filter(|&place| !is_whole(place)).collect()
    }

    /// The parities that can be fenced and decoded from.
    pub(crate) fn whole_parities(&self) -> impl Iterator<Item = HolderId> + '_ {
        self.parities.iter().filter(|parity| parity.whole).map(|parity| parity.id)
    }

    /// The holder under repair that should become whole first. Data lanes come before parities,
    /// because a parity is folded from them. Among equals the oldest incarnation has had a head
    /// start.
    pub(crate) fn next_to_be_whole(&self) -> Option<HolderId> {
        let oldest = |members: &[HolderEntry]| {
            members.iter().filter(|it| !it.whole).map(|it| it.id).min_by_key(|it| it.incarnation)
        };
        oldest(&self.owners).or_else(|| oldest(&self.parities))
    }

    /// The holders that receive the deltas of the data lane at `place`.
    pub(crate) fn followers(&self, place: u8) -> impl Iterator<Item = HolderEntry> + '_ {
        let follows = |id: &HolderId| id.place == place || usize::from(id.place) >= self.k();
        let incoming = self.incoming.filter(follows).map(|id| HolderEntry { id, whole: false });
        self.parities.iter().copied().chain(incoming)
    }
}
