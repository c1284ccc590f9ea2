//! Marks for the fields and variants that a later version added.
//!
//! Serde's derived code cannot pass an argument down to a field. So the version travels in a
//! thread-local, which is set for the length of one synchronous call of a codec.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use crate::ProtocolVersion;

thread_local! {
    /// Outside a codec, as when a status is written as JSON, every addition is present.
    static VERSION: Cell<u16> = const { Cell::new(u16::MAX) };
}

/// Runs a serializer or a deserializer with only the additions that `version` has.
#[inline]
pub fn with_version<T>(version: ProtocolVersion, codec: impl FnOnce() -> T) -> T {
    let outer = VERSION.replace(version.0);
    let result = codec();
    VERSION.set(outer);
    result
}

/// Marks a field that exists from version `SINCE` on: `#[serde(with = "AddedField::<3>")]`.
///
/// In an earlier version the field takes no bytes, and reads as its default.
pub struct AddedField<const SINCE: u16>;

#[allow(missing_docs, reason = "serde prescribes these functions")]
impl<const SINCE: u16> AddedField<SINCE> {
    pub fn serialize<T: Serialize, S: Serializer>(field: &T, out: S) -> Result<S::Ok, S::Error> {
        if VERSION.get() >= SINCE { field.serialize(out) } else { out.serialize_unit() }
    }

    pub fn deserialize<'de, T, D>(input: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de> + Default,
        D: Deserializer<'de>,
    {
        if VERSION.get() >= SINCE { T::deserialize(input) } else { Ok(T::default()) }
    }
}

/// Marks a variant that exists from version `SINCE` on: `#[serde(with = "AddedVariant::<3>")]`. The
/// variant must wrap one value, and come after all older variants.
///
/// In an earlier version, a message that contains the variant can be neither encoded nor decoded.
pub struct AddedVariant<const SINCE: u16>;

#[allow(missing_docs, reason = "serde prescribes these functions")]
impl<const SINCE: u16> AddedVariant<SINCE> {
    /// The text of serde's error in an earlier version.
    pub const TOO_NEW: &str = "a variant of a later version";

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, out: S) -> Result<S::Ok, S::Error> {
        if VERSION.get() < SINCE {
            return Err(ser::Error::custom(Self::TOO_NEW));
        }
        value.serialize(out)
    }

    pub fn deserialize<'de, T, D>(input: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de>,
        D: Deserializer<'de>,
    {
        if VERSION.get() < SINCE {
            return Err(de::Error::custom(Self::TOO_NEW));
        }
        T::deserialize(input)
    }
}
