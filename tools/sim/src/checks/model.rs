//! The sequential specification: what one key would do on a single server with no faults.
//!
//! A *vault* is a pair of keys, its two *purses*, between which items are moved. It is modelled as
//! one value.

use std::fmt;
use std::rc::Rc;

use crate::time::TrueTime;

/// Separates the two purses in a vault's value.
pub const DIVIDER: u8 = b'|';
/// The length of an item in a vault.
pub const ITEM_BYTES: usize = 12;

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Value(pub Rc<[u8]>);

/// A value, and when a perfect clock would expire it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ModelRecord {
    pub value: Value,
    pub expires: Option<TrueTime>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Op {
    Get,
    Set(Value, Option<TrueTime>),
    /// Sets the value, and returns the former one.
    Swap(Value),
    /// Sets the value, and returns whether the key is new.
    Put(Value),
    /// Compare-and-set: sets the second value if the key holds the first.
    SetIf(Option<Value>, Value),
    Delete,
    Append(Value),
    Add(i64),
    /// Sets or clears the bit at an offset, and returns what it was.
    SetBit(usize, bool),
    ExpireAt(TrueTime),
    Persist,
    /// Moves the first item of one purse of a vault to the end of the other, and returns both
    /// purses.
    Trade(VaultSide),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum VaultSide {
    Left,
    Right,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ModelAnswer {
    Value(Option<Value>),
    Number(i64),
    /// Whether a conditional operation took effect.
    Did(bool),
}

impl Op {
    /// Applies the operation to `record`, and returns its answer.
    pub fn apply(&self, record: &mut Option<ModelRecord>) -> ModelAnswer {
        let former = record.as_ref().map(|record| record.value.clone());
        let expires = record.as_ref().and_then(|record| record.expires);
        let mut store = |value: &Value, expires| {
            *record = Some(ModelRecord { value: value.clone(), expires });
            true
        };
        match self {
            Self::Get => ModelAnswer::Value(former),
            Self::Set(value, expires) => ModelAnswer::Did(store(value, *expires)),
            Self::Swap(value) => {
                store(value, None);
                ModelAnswer::Value(former)
            }
            Self::Put(value) => ModelAnswer::Did(store(value, None) && former.is_none()),
            Self::SetIf(expected, value) => {
                ModelAnswer::Did(*expected == former && store(value, None))
            }
            Self::Delete => ModelAnswer::Did(record.take().is_some()),
            Self::Append(suffix) => {
                let value =
                    Value::from([former.as_ref().map_or(&[][..], |v| &v.0), &suffix.0].concat());
                store(&value, expires);
                ModelAnswer::Number(value.0.len() as i64)
            }
            Self::Add(amount) => {
                let sum = former.map_or(0, |value| value.number()) + amount;
                store(&sum.to_string().into_bytes().into(), expires);
                ModelAnswer::Number(sum)
            }
            Self::SetBit(offset, bit) => {
                let mut bytes = former.map_or(Vec::new(), |value| value.0.to_vec());
                bytes.resize(bytes.len().max(offset / 8 + 1), 0);
                let (byte, mask) = (&mut bytes[offset / 8], 0x80 >> (offset % 8));
                let was_set = *byte & mask != 0;
                *byte = if *bit { *byte | mask } else { *byte & !mask };
                store(&bytes.into(), expires);
                ModelAnswer::Number(was_set.into())
            }
            Self::ExpireAt(time) => {
                ModelAnswer::Did(former.is_some_and(|v| store(&v, Some(*time))))
            }
            Self::Persist => ModelAnswer::Did(expires.and(former).is_some_and(|v| store(&v, None))),
            Self::Trade(from) => {
                let value = traded(former.as_ref(), *from);
                store(&value, None);
                ModelAnswer::Value(Some(value))
            }
        }
    }

    /// Whether `answer` shows that the operation changed nothing.
    pub fn only_read(&self, answer: &ModelAnswer) -> bool {
        match self {
            Self::Get => true,
            Self::Put(_) => false,
            _ => *answer == ModelAnswer::Did(false),
        }
    }
}

/// All the items. A vault that does not exist yet counts as having them in its left purse.
pub fn initial_items() -> Vec<u8> {
    (b'A'..=b'H').flat_map(|item| [item; ITEM_BYTES]).collect()
}

/// The vault after the first item of purse `from`, if any, has moved to the other purse.
pub fn traded(vault: Option<&Value>, from: VaultSide) -> Value {
    let (mut left, mut right) = vault.map_or((initial_items(), Vec::new()), |vault| {
        let (left, right) = vault.sides();
        (left.to_vec(), right.to_vec())
    });
    let (source, target) = match from {
        VaultSide::Left => (&mut left, &mut right),
        VaultSide::Right => (&mut right, &mut left),
    };
    target.extend(source.drain(..ITEM_BYTES.min(source.len())));
    Value::vault(&left, &right)
}

impl Value {
    pub fn vault(left: &[u8], right: &[u8]) -> Self {
        [left, &[DIVIDER], right].concat().into()
    }

    pub fn sides(&self) -> (&[u8], &[u8]) {
        let divider = self.0.iter().position(|&byte| byte == DIVIDER).expect("it is a vault");
        (&self.0[..divider], &self.0[divider + 1..])
    }

    fn number(&self) -> i64 {
        String::from_utf8_lossy(&self.0).parse().expect("a counter is only ever added to")
    }
}

impl From<Vec<u8>> for Value {
    fn from(bytes: Vec<u8>) -> Self {
        Self(bytes.into())
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &*self.0 {
            short if short.len() <= 16 => write!(out, "{}", short.escape_ascii()),
            vault if vault.contains(&DIVIDER) => {
                let mut items = vault.to_vec();
                items.dedup();
                write!(out, "{}", items.escape_ascii())
            }
            long => {
                let (head, tail) =
                    (long[..6].escape_ascii(), long[long.len() - 4..].escape_ascii());
                write!(out, "{head}..{tail}[{}]", long.len())
            }
        }
    }
}
