//! The framing on a controller's port: a 32-bit little-endian length, then one message of that length.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{MalformedMessage, NotInVersion, ProtocolVersion};

/// The map of the largest cluster is a tenth of this.
const MAX_MESSAGE_BYTES: usize = 16 << 20;

/// Appends one message with its length.
pub fn encode_frame(
    message: &impl Serialize,
    version: ProtocolVersion,
    out: &mut Vec<u8>,
) -> Result<(), NotInVersion> {
    let start = out.len();
    out.extend([0; 4]);
    crate::encode(message, version, out).inspect_err(|_| out.truncate(start))?;
    let length = (out.len() - start - 4) as u32;
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
    Ok(())
}

/// The first message in `input` and the length of its frame, if the whole frame has arrived.
pub fn decode_frame<T: DeserializeOwned>(
    input: &[u8],
    version: ProtocolVersion,
) -> Result<Option<(T, usize)>, MalformedMessage> {
    let Some((length, rest)) = input.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*length) as usize;
    if length > MAX_MESSAGE_BYTES {
        return Err(MalformedMessage);
    }
    let Some(body) = rest.get(..length) else { return Ok(None) };
    Ok(Some((crate::decode(body, version)?, 4 + length)))
}
