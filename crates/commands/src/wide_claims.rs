//! [Claims](crate::key_locks) that stand for many keys.
//!
//! A flush or a script that a client has left could write keys that it does not name. A later flush or long script cannot
//! ask key by key either (journal/4020).
//!
//! A claim on all keys holds up every writer, so it soon *gives way*. Later writes then pass it, and the request that
//! it was for is refused if it would undo one of them (journal/5053).

use std::time::Duration;

use cluster::HashSlot;

/// Requests are numbered as they begin to wait, or take their locks.
pub(crate) type Ticket = u64;

/// How long a claim on all keys holds up other writes.
pub const GIVE_WAY_TIME: Duration = Duration::from_millis(500);
/// The error of a request that a client has left, if it would undo a write that has passed it.
pub const OVERTAKEN: &str = "ERR this client hung up long before this request's turn, and it would undo a later \
                             write; nothing was changed";
const PASSED_KEY_GROUPS: usize = 1 << 16;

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
    /// Every key was claimed, and that claim has given way.
    GivenWay,
}

/// For each group of keys, the latest place in line of a write that has passed a claim which has given way. Keys that
/// share a group can only have a request refused needlessly.
pub(crate) struct PassingWrites(Box<[Ticket]>);

impl Default for PassingWrites {
    fn default() -> Self {
        Self(vec![0; PASSED_KEY_GROUPS].into())
    }
}

impl PassingWrites {
    pub fn record(&mut self, key: u64, place: Ticket) {
        let latest = &mut self.0[key as usize % PASSED_KEY_GROUPS];
        *latest = place.max(*latest);
    }

    /// Whether the key with this hash may have been written from a later place than `ticket`.
    pub fn has_passed(&self, key: u64, ticket: Ticket) -> bool {
        self.0[key as usize % PASSED_KEY_GROUPS] > ticket
    }
}

impl WideClaim {
    pub const ALL_KEYS: Self = Self::AllOf(WriteReach::Everything);
    /// No wide claim has a higher hash. A key that happened to have such a low one would only wait more often.
    const MAX_HASH: u64 = (1 << 16) - 1;

    pub fn hash(self) -> u64 {
        let (Self::AllOf(reach) | Self::SomeOf(reach)) = self else { return Self::MAX_HASH };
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
    pub fn overlapping(reach: WriteReach) -> [u64; 3] {
        [Self::SomeOf(reach), Self::ALL_KEYS, Self::GivenWay].map(Self::hash)
    }
}
