//! A short encoding for lists of stripes (`journal/971`).
//!
//! A node's id or a version takes nine or ten bytes, and a stripe has dozens of them, but a list of stripes has
//! few distinct ones. So within a [`list`], each [`number`] is spelled out once, after a zero. From then on it
//! is its position among those that were spelled out, counted from 1.
//!
//! Serde's derived code cannot pass an argument down to a field, so the table travels in a thread-local.

use std::cell::RefCell;

use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{MapVersion, NodeId};

thread_local! {
    /// The numbers that have been spelled out in the list that is being encoded or decoded, if one is.
    static TABLE: RefCell<Option<IndexSet<u64, FxBuildHasher>>> = const { RefCell::new(None) };
}

/// A number that many stripes of a list have in common.
pub(crate) trait Repeated: Copy {
    fn to_raw(self) -> u64;
    fn from_raw(raw: u64) -> Self;
}

impl Repeated for NodeId {
    fn to_raw(self) -> u64 {
        self.0
    }

    fn from_raw(raw: u64) -> Self {
        Self(raw)
    }
}

impl Repeated for MapVersion {
    fn to_raw(self) -> u64 {
        self.0
    }

    fn from_raw(raw: u64) -> Self {
        Self(raw)
    }
}

/// Marks a field whose numbers share one table: `#[serde(with = "interned::list")]`.
pub(crate) mod list {
    use super::*;

    pub fn serialize<T: Serialize, S: Serializer>(list: &T, out: S) -> Result<S::Ok, S::Error> {
        with_new_table(|| list.serialize(out))
    }

    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
        input: D,
    ) -> Result<T, D::Error> {
        with_new_table(|| T::deserialize(input))
    }

    fn with_new_table<T>(codec: impl FnOnce() -> T) -> T {
        let outer = TABLE.replace(Some(IndexSet::default()));
        let result = codec();
        TABLE.set(outer);
        result
    }
}

/// Marks one of those numbers: `#[serde(with = "interned::number")]`. Outside a list it is a plain integer, as
/// release 0.1.0 stored it.
pub(crate) mod number {
    use serde::de::{EnumAccess, Error, VariantAccess, Visitor};

    use super::*;

    /// To serde a number is an enum, with one variant for each position after this one.
    const NEW: u32 = 0;

    pub fn serialize<T: Repeated, S: Serializer>(number: &T, out: S) -> Result<S::Ok, S::Error> {
        let raw = number.to_raw();
        match TABLE.with_borrow_mut(|table| Some(table.as_mut()?.insert_full(raw))) {
            None => raw.serialize(out),
            Some((_, true)) => out.serialize_newtype_variant("Interned", NEW, "New", &raw),
            Some((index, false)) => {
                out.serialize_unit_variant("Interned", index as u32 + 1, "Earlier")
            }
        }
    }

    pub fn deserialize<'de, T: Repeated, D: Deserializer<'de>>(input: D) -> Result<T, D::Error> {
        if TABLE.with_borrow(Option::is_none) {
            return u64::deserialize(input).map(T::from_raw);
        }
        input.deserialize_enum("Interned", &["New"], NumberVisitor).map(T::from_raw)
    }

    struct NumberVisitor;

    impl<'de> Visitor<'de> for NumberVisitor {
        type Value = u64;

        fn expecting(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
            out.write_str("a new number, or the position of an earlier one")
        }

        fn visit_enum<A: EnumAccess<'de>>(self, input: A) -> Result<u64, A::Error> {
            let raw = match input.variant::<u32>()? {
                (NEW, rest) => {
                    let raw = rest.newtype_variant()?;
                    // A repeat would take no position, and shift all that follow.
                    TABLE.with_borrow_mut(|table| table.as_mut()?.insert(raw).then_some(raw))
                }
                (position, rest) => {
                    rest.unit_variant()?;
                    let index = position as usize - 1;
                    TABLE.with_borrow(|table| table.as_ref()?.get_index(index).copied())
                }
            };
            raw.ok_or_else(|| Error::custom("a repeated number, or an unknown position"))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ProtocolVersion;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Item(#[serde(with = "number")] NodeId);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Items(#[serde(with = "list")] Vec<Item>);

    #[test]
    fn each_list_spells_a_number_out_once_and_a_lone_number_is_plain() {
        let items = |ids: &[u64]| Items(ids.iter().map(|&id| Item(NodeId(id))).collect());
        let value = (items(&[70, 0, 70, 0]), Item(NodeId(70)), items(&[0, 0]));
        let mut bytes = Vec::new();
        wire::encode(&value, ProtocolVersion::NEWEST, &mut bytes).unwrap();
        assert_eq!(bytes, [4, 0, 70, 0, 0, 1, 2, 70, 2, 0, 0, 1]);
        assert_eq!(wire::decode(&bytes, ProtocolVersion::NEWEST), Ok(value));
    }

    #[test]
    fn an_unknown_position_a_repeat_and_a_cut_are_malformed() {
        for bytes in [&[2, 0, 70, 2][..], &[2, 0, 70, 0, 70], &[1, 0]] {
            assert!(wire::decode::<Items>(bytes, ProtocolVersion::NEWEST).is_err(), "{bytes:?}");
        }
        assert_eq!(wire::decode(&[70], ProtocolVersion::NEWEST), Ok(Item(NodeId(70))));
    }
}
