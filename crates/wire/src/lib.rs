//! Protocol versions, and the encoding of messages in each.
//!
//! Messages are [postcard](https://postcard.jamesmunns.com/wire-format), which has no field names
//! or tags. So a reader must know the writer's version, and every function here takes one. A type
//! describes all its versions at once, by marking what later ones added with [`AddedField`] and
//! [`AddedVariant`]. `docs/testing.md` says how to change a format, and how each reader and writer
//! learns its version.

mod added;
mod frame;
mod version;

use postcard::ser_flavors::Flavor;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use added::{AddedField, AddedVariant, with_version};
pub use frame::{FrameBody, decode_frame, encode_frame, split_frame};
pub use version::{ProtocolVersion, UnsupportedClusterVersion, VersionRange};

/// The bytes are not a valid message. The connection that brought them must be closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed message")]
pub struct MalformedMessage;

impl MalformedMessage {
    /// What to log when a process that has passed the handshake sends one.
    pub const ADVICE: &str = "sent a message that cannot be decoded. If `stripewell --version` \
                              differs there, the two builds cannot work together";
}

/// The message has an [`AddedVariant`] that this version lacks. Nothing was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the other end speaks protocol version {0}, which lacks this message: upgrade it")]
pub struct NotInVersion(pub ProtocolVersion);

/// Appends a message as `version` lays it out.
#[inline]
pub fn encode(
    message: &impl Serialize,
    version: ProtocolVersion,
    out: &mut Vec<u8>,
) -> Result<(), NotInVersion> {
    let start = out.len();
    if with_version(version, || postcard::serialize_with_flavor(message, VecAppender(out))).is_err()
    {
        out.truncate(start);
        return Err(NotInVersion(version));
    }
    out.extend(pretended_field(version));
    Ok(())
}

/// Decodes the message at the start of `input`, and returns the bytes that follow it too.
#[inline]
pub fn decode_first<'a, T: Deserialize<'a>>(
    input: &'a [u8],
    version: ProtocolVersion,
) -> Result<(T, &'a [u8]), MalformedMessage> {
    let (message, rest) =
        with_version(version, || postcard::take_from_bytes(input)).map_err(|_| MalformedMessage)?;
    let rest = rest.strip_prefix(pretended_field(version).as_slice()).ok_or(MalformedMessage)?;
    Ok((message, rest))
}

/// Decodes a message that fills `input`. Bytes left over mean that the writer used another layout.
pub fn decode<'a, T: Deserialize<'a>>(
    input: &'a [u8],
    version: ProtocolVersion,
) -> Result<T, MalformedMessage> {
    match decode_first(input, version)? {
        (message, []) => Ok(message),
        _ => Err(MalformedMessage),
    }
}

/// What is left of a value after a trip through `version`: later fields return to their defaults.
pub fn restrict<T: Serialize + DeserializeOwned>(
    value: &T,
    version: ProtocolVersion,
) -> Result<T, NotInVersion> {
    let mut bytes = Vec::new();
    encode(value, version, &mut bytes)?;
    Ok(decode(&bytes, version).expect("what was encoded can be decoded"))
}

/// Tests run processes that pretend to be later releases. Each pretended version ends every message
/// with a field of its own, so that two ends which disagree on the version cannot read each other.
/// Release builds have no such versions.
#[inline]
fn pretended_field(version: ProtocolVersion) -> Option<u8> {
    (probes::ENABLED && version > VersionRange::SUPPORTED.newest).then_some(!(version.0 as u8))
}

/// Writes to the end of a vector, at less cost for each byte than `io::Write` has.
struct VecAppender<'v>(&'v mut Vec<u8>);

impl Flavor for VecAppender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
