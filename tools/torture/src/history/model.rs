//! The sequential specification: what one key must do if requests came one at a time.

use std::time::Duration;

/// The number of bits in a key of flags.
pub const FLAG_COUNT: u8 = 24;

/// Identifies a value or an expiry. Each write has its own, so a read shows which write it saw.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct WriteStamp(pub u64);

/// One of the eight items that move between two bags.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Item(pub u8);

impl Item {
    /// The number of items.
    pub const COUNT: u8 = 8;

    /// The item's bit in a bag's mask.
    pub fn bit(self) -> u8 {
        1 << self.0
    }
}

/// How an item is moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MoveMethod {
    /// `SMOVE`.
    Command,
    /// `EVAL`.
    Script,
    /// `WATCH`, `MULTI` and `EXEC`.
    Transaction,
}

/// A request, or an event that no client asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    Get,
    Set(WriteStamp),
    /// `SET GET`.
    Swap(WriteStamp),
    SetIfAbsent(WriteStamp),
    SetIfEqual {
        expected: WriteStamp,
        value: WriteStamp,
    },
    Delete,
    DeleteIfEqual(WriteStamp),

    /// `SET NX PX`.
    LogIn(WriteStamp, Duration),
    /// `PEXPIRE`.
    Renew(WriteStamp, Duration),
    Persist,

    Add(i64),
    /// `GET`, of a counter.
    Count,

    /// Sets or clears one of [`FLAG_COUNT`] bits, and answers whether it was set.
    SetFlag(u8, bool),
    /// Reads all those bits, as a number.
    Flags,

    /// Puts an item in the first bag, if it is in neither.
    Mint(Item),
    /// Moves an item to the other bag, if it is in bag `from`.
    Move {
        item: Item,
        from: usize,
        by: MoveMethod,
    },
    /// Reads both bags at once.
    Look,

    /// The expiry that this `LogIn` or `Renew` set takes effect.
    Expire(WriteStamp),
    /// The operator has accepted the loss of the key's slot.
    Wipe,
}

impl Op {
    /// Whether the operation never changes the key.
    pub fn is_read(self) -> bool {
        matches!(self, Self::Get | Self::Count | Self::Flags | Self::Look)
    }
}

/// What a reply means.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ModelAnswer {
    /// Whether the operation's condition held.
    Done(bool),
    Value(Option<WriteStamp>),
    Number(i64),
    /// The items in each bag, as bits.
    Bags([u8; 2]),
    /// A watched key changed, so the transaction did nothing.
    Interrupted,
    /// Something that no state explains: a corrupt value, or an error.
    Malformed(String),
}

/// The state of a key in the model. Each kind of key uses only some fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct KeyState {
    value: Option<WriteStamp>,
    expiry: Option<WriteStamp>,
    count: i64,
    bags: [u8; 2],
}

impl KeyState {
    /// The answer that `op` gets here, and the state that it leaves.
    pub fn apply(self, op: Op) -> (ModelAnswer, Self) {
        let holding = |value| Self { value: Some(value), ..Self::default() };
        let only_if =
            |condition, next| (ModelAnswer::Done(condition), if condition { next } else { self });
        let (present, empty) = (self.value.is_some(), Self::default());
        match op {
            Op::Get => (ModelAnswer::Value(self.value), self),
            Op::Set(value) => only_if(true, holding(value)),
            Op::Swap(value) => (ModelAnswer::Value(self.value), holding(value)),
            Op::SetIfAbsent(value) => only_if(!present, holding(value)),
            Op::SetIfEqual { expected, value } => {
                only_if(self.value == Some(expected), holding(value))
            }
            Op::Delete => only_if(present, empty),
            Op::DeleteIfEqual(expected) => only_if(self.value == Some(expected), empty),
            Op::LogIn(stamp, _) => {
                only_if(!present, Self { expiry: Some(stamp), ..holding(stamp) })
            }
            Op::Renew(stamp, _) => only_if(present, Self { expiry: Some(stamp), ..self }),
            Op::Persist => only_if(self.expiry.is_some(), Self { expiry: None, ..self }),
            Op::Add(amount) => (
                ModelAnswer::Number(self.count + amount),
                Self { count: self.count + amount, ..self },
            ),
            Op::SetFlag(index, bit) => (
                ModelAnswer::Done(self.count >> index & 1 == 1),
                Self { count: self.count & !(1 << index) | i64::from(bit) << index, ..self },
            ),
            Op::Count | Op::Flags => (ModelAnswer::Number(self.count), self),
            Op::Mint(item) => {
                only_if(!self.has(0, item) && !self.has(1, item), self.toggle(0, item))
            }
            Op::Move { item, from, .. } => {
                only_if(self.has(from, item), self.toggle(0, item).toggle(1, item))
            }
            Op::Look => (ModelAnswer::Bags(self.bags), self),
            Op::Expire(stamp) => only_if(self.expiry == Some(stamp), empty),
            Op::Wipe => only_if(true, empty),
        }
    }

    fn has(self, bag: usize, item: Item) -> bool {
        self.bags[bag] & item.bit() != 0
    }

    fn toggle(mut self, bag: usize, item: Item) -> Self {
        self.bags[bag] ^= item.bit();
        self
    }
}
