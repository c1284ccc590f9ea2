//! What the writes that a client has left behind [claim](crate::key_locks), at a node or through a gateway.
//!
//! A request claims all that it could touch. A script may use keys that it has not declared, and a flush names none. For
//! the same reason, a later flush or long script cannot ask key by key. So some claims stand for many keys.

use cluster::HashSlot;
use resp::RequestArgs;
use rustc_hash::FxHashSet;

use crate::acl::AclUser;
use crate::groups::COMMAND_TABLE;
use crate::request::{CommandSpec, KeySpec};
use crate::slot::slot_of;
use crate::watch::WatchTable;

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

/// The hashes to claim for some writes.
#[derive(Default)]
pub(crate) struct LeftKeys {
    hashes: Vec<u64>,
    slots: FxHashSet<HashSlot>,
}

impl WriteReach {
    /// That of a request that may write, unless it names all its keys.
    pub(crate) fn of(command: &CommandSpec, args: RequestArgs<'_>) -> Option<Self> {
        match command.keys_in(args).next() {
            Some(key) => (command.keys == KeySpec::SCRIPT).then(|| Self::Slot(slot_of(key))),
            None => Some(Self::Everything),
        }
    }

    /// A user must not hold up more writers than it could anyway: a slot's by a long script, or all by a flush.
    fn is_open_to(self, user: &AclUser) -> bool {
        let names: [&[u8]; 2] = match self {
            Self::Slot(_) => [b"eval", b"evalsha"],
            Self::Everything => [b"flushall", b"flushdb"],
        };
        names.into_iter().filter_map(|it| COMMAND_TABLE.find(it)).any(|it| user.may_run(it.id))
    }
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

impl LeftKeys {
    pub fn add_key(&mut self, key: &[u8], watches: &WatchTable) {
        self.hashes.push(watches.hash_of(key));
        self.slots.insert(slot_of(key));
    }

    pub fn add_reach(&mut self, reach: WriteReach, user: &AclUser) {
        if reach.is_open_to(user) {
            self.hashes.push(WideClaim::AllOf(reach).hash());
            if let WriteReach::Slot(slot) = reach {
                self.slots.insert(slot);
            }
        }
    }

    pub fn into_hashes(mut self) -> Vec<u64> {
        let everything = (!self.slots.is_empty()).then_some(WriteReach::Everything);
        let touched = self.slots.into_iter().map(WriteReach::Slot).chain(everything);
        self.hashes.extend(touched.map(|reach| WideClaim::SomeOf(reach).hash()));
        self.hashes
    }
}

/// The keys that a request names, and what else it could change, if it may write.
pub fn written_keys<'a>(
    args: RequestArgs<'a>,
) -> Option<(impl Iterator<Item = &'a [u8]>, Option<WriteReach>)> {
    let command = COMMAND_TABLE.resolve(args).ok().filter(|command| command.may_write())?;
    Some((command.keys_in(args), WriteReach::of(command, args)))
}
