//! The kinds of key, and the mix of requests that each gets.

use std::time::Duration;

use fastrand::Rng;

use crate::history::{FLAG_COUNT, Item, MoveMethod, Op, WriteStamp};

/// What a key is used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum KeyKind {
    /// A value that is set, swapped and deleted.
    Value,
    /// A value that changes by compare-and-set, which Redis 7 lacks.
    Guarded,
    /// A counter.
    Counter,
    /// Bits in a string.
    Flags,
    /// A value that expires.
    Session,
    /// Two hashes, with items that move between them by script and by transaction.
    Inventory,
    /// A hash's field that expires, which Redis 7 lacks.
    Buff,
    /// A counter, as a member's score in a sorted set.
    Score,
    /// Two sets, with members that move between them.
    Friends,
}

impl KeyKind {
    pub(super) fn is_member(self) -> bool {
        matches!(self, Self::Buff | Self::Score | Self::Friends)
    }

    /// The request that reads the whole state of such a key.
    pub(super) fn read(self) -> Op {
        match self {
            Self::Value | Self::Guarded | Self::Session | Self::Buff => Op::Get,
            Self::Counter | Self::Score => Op::Count,
            Self::Flags => Op::Flags,
            Self::Inventory | Self::Friends => Op::Look,
        }
    }

    /// A random write. `stamp` is unused so far, and `latest` is the value that the key was last
    /// seen to have.
    pub(super) fn write(self, rng: &mut Rng, stamp: WriteStamp, latest: Option<WriteStamp>) -> Op {
        let life = Duration::from_millis(rng.u64(10..200));
        let (item, from) = (Item(rng.u8(..Item::COUNT)), rng.usize(..2));
        match (self, rng.u8(..10), latest) {
            (Self::Value, 0..4, _) => Op::Set(stamp),
            (Self::Value, 4..8, _) => Op::Swap(stamp),
            (Self::Value, 8, _) => Op::Delete,
            (Self::Guarded, 0..8, Some(expected)) => Op::SetIfEqual { expected, value: stamp },
            (Self::Guarded, 8, Some(expected)) => Op::DeleteIfEqual(expected),
            (Self::Value | Self::Guarded, ..) => Op::SetIfAbsent(stamp),
            (Self::Counter | Self::Score, ..) => Op::Add(rng.i64(1..1_000_000)),
            (Self::Flags, ..) => Op::SetFlag(rng.u8(..FLAG_COUNT), rng.bool()),
            (Self::Session | Self::Buff, 0..8, _) => Op::LogIn(stamp, life),
            (Self::Session | Self::Buff, 8, _) if rng.bool() => Op::Persist,
            (Self::Session | Self::Buff, ..) => Op::Renew(stamp, life),
            (Self::Inventory | Self::Friends, 0..2, _) => Op::Mint(item),
            (Self::Friends, ..) => Op::Move { item, from, by: MoveMethod::Command },
            (Self::Inventory, 2..6, _) => Op::Move { item, from, by: MoveMethod::Script },
            (Self::Inventory, ..) => Op::Move { item, from, by: MoveMethod::Transaction },
        }
    }
}
