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

    /// Fails in an earlier version.
    pub fn check() -> Result<(), &'static str> {
        if VERSION.get() < SINCE { Err(Self::TOO_NEW) } else { Ok(()) }
    }

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, out: S) -> Result<S::Ok, S::Error> {
        Self::check().map_err(ser::Error::custom)?;
        value.serialize(out)
    }

    pub fn deserialize<'de, T, D>(input: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de>,
        D: Deserializer<'de>,
    {
        Self::check().map_err(de::Error::custom)?;
        T::deserialize(input)
    }
}

/// Marks the variants of an enum that wrap no value, and exist from some version on:
/// `added_unit_variants!(Phase, 3, Self::New | Self::Newer)`. Unlike an [`AddedVariant`], each stays a plain name in
/// JSON. The enum derives its codecs with `#[serde(remote = "Self")]`.
#[macro_export]
macro_rules! added_unit_variants {
    ($name:ty, $since:literal, $added:pat) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
                if matches!(self, $added) {
                    $crate::AddedVariant::<$since>::check().map_err(serde::ser::Error::custom)?;
                }
                Self::serialize(self, out)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                let value = Self::deserialize(input)?;
                if matches!(value, $added) {
                    $crate::AddedVariant::<$since>::check().map_err(serde::de::Error::custom)?;
                }
                Ok(value)
            }
        }
    };
}
