//! [Claims](crate::key_locks) that stand for many keys.
//!
//! A flush or a script that a client has left could write keys that it does not name. A later flush or long script cannot
//! ask key by key either (journal/4020).

use cluster::HashSlot;

/// What a write could change besides the keys that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WriteReach {
    /// Any key of this slot.
    Slot(HashSlot),
    /// Any key at all.
    Everything,
}

/// A claim that is listed as if it were on a key.
#[derive(Clone, Copy)]
pub(crate) enum WideClaim {
    /// Every key within the reach is claimed.
    AllOf(WriteReach),
    /// At least one is.
    SomeOf(WriteReach),
}

impl WideClaim {
    /// No wide claim has a higher hash. A key that happened to have such a low one would only wait more often.
    const MAX_HASH: u64 = (1 << 16) - 1;

    pub fn hash(self) -> u64 {
        let (Self::AllOf(reach) | Self::SomeOf(reach)) = self;
        let number = match reach {
            WriteReach::Slot(HashSlot(slot)) => slot,
            WriteReach::Everything => HashSlot::COUNT,
        };
        2 * u64::from(number) + u64::from(matches!(self, Self::SomeOf(_)))
    }

    pub fn is_hash(hash: u64) -> bool {
        hash <= Self::MAX_HASH
    }

    /// The hashes of the claims that cover every key of `slot`.
    pub fn covering(slot: Option<HashSlot>) -> impl Iterator<Item = u64> {
        let reaches = slot.map(WriteReach::Slot).into_iter().chain([WriteReach::Everything]);
        reaches.map(|reach| Self::AllOf(reach).hash())
    }

    /// The hashes of the claims that have some key in common with `reach`.
    pub fn overlapping(reach: WriteReach) -> [u64; 2] {
        [Self::SomeOf(reach).hash(), Self::AllOf(WriteReach::Everything).hash()]
    }
}
