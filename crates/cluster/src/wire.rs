//! Control messages as bytes: a 32-bit little-endian length, then that many bytes of postcard.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The longest message. The map of the largest cluster is a tenth of this.
const MAX_MESSAGE_BYTES: usize = 16 << 20;

/// The bytes are no message. Close the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed message")]
pub struct MalformedMessage;

/// Appends one message.
pub fn encode(message: &impl Serialize, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend([0; 4]);
    postcard::to_io(message, &mut *out).expect("a vector takes any message");
    let length = (out.len() - start - 4) as u32;
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// The first message in `input` and the bytes that it took, if all of it is there.
pub fn decode<T: DeserializeOwned>(input: &[u8]) -> Result<Option<(T, usize)>, MalformedMessage> {
    let Some((length, rest)) = input.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*length) as usize;
    if length > MAX_MESSAGE_BYTES {
        return Err(MalformedMessage);
    }
    let Some(body) = rest.get(..length) else { return Ok(None) };
    Ok(Some((postcard::from_bytes(body).map_err(|_| MalformedMessage)?, 4 + length)))
}
