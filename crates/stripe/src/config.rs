//! Who holds a stripe's lanes.

use serde::{Deserialize, Serialize};

/// Names one roster of a stripe. Later rosters have higher epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch(pub u64);

/// Names one tenure of a lane. Later tenures have higher incarnations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// One tenure of one lane: what messages come from and go to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HolderId {
    /// Where the [`Port`](crate::LaneIo) finds it.
    pub node: u64,
    /// Its place in the stripe: data below k, parity from there.
    pub place: u8,
    /// The tenure.
    pub incarnation: Incarnation,
}

/// A holder of a lane.
#[derive(Clone, Copy, Debug)]
pub struct HolderEntry {
    /// Who it is.
    pub id: HolderId,
    /// Whether the map says that it has all of its lane.
    pub whole: bool,
}

/// The holders of one stripe in one epoch.
#[derive(Clone, Debug)]
pub struct StripeConfig {
    /// The epoch.
    pub epoch: Epoch,
    /// The owners of the k data lanes, by place.
    pub owners: Vec<HolderEntry>,
    /// The holders of those parity places that are not vacant.
    pub parities: Vec<HolderEntry>,
    /// The copy that is being filled for a planned move, of a data or a parity lane.
    pub incoming: Option<HolderId>,
    /// Whether that copy is a former holder with pages of its own, which needs only the deltas since.
    pub incoming_has_pages: bool,
}

impl StripeConfig {
    pub(crate) fn k(&self) -> usize {
        self.owners.len()
    }

    /// The former holder that is catching up, to take its place back.
    pub(crate) fn returning(&self) -> Option<HolderId> {
        self.incoming.filter(|_| self.incoming_has_pages)
    }

    /// The parities that can be fenced and decoded from.
    pub(crate) fn whole_parities(&self) -> impl Iterator<Item = HolderId> + '_ {
        self.parities.iter().filter(|parity| parity.whole).map(|parity| parity.id)
    }

    /// Of the lanes that are not whole, the one that has the least left to do. A parity cannot be
    /// whole before the data lanes are, and of two alike the elder has had a start.
    pub(crate) fn next_to_be_whole(&self) -> Option<HolderId> {
        let eldest = |members: &[HolderEntry]| {
            members.iter().filter(|it| !it.whole).map(|it| it.id).min_by_key(|it| it.incarnation)
        };
        eldest(&self.owners).or_else(|| eldest(&self.parities))
    }

    /// All who get the deltas of the data lane at `place`.
    pub(crate) fn followers(&self, place: u8) -> impl Iterator<Item = HolderEntry> + '_ {
        let follows = |id: &HolderId| id.place == place || usize::from(id.place) >= self.k();
        let incoming = self.incoming.filter(follows).map(|id| HolderEntry { id, whole: false });
        self.parities.iter().copied().chain(incoming)
    }
}
