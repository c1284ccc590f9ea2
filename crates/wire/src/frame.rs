//! The framing on a controller's port: a 32-bit little-endian length, then one message of that length.
//!
//! A long message is compressed, and the length's top bit then says so. Maps are very repetitive, and one
//! controller sends each change to every node (`journal/1071`).

use serde::Serialize;
use serde::de::DeserializeOwned;
use std::borrow::Cow;

use crate::{MalformedMessage, NotInVersion, ProtocolVersion};

/// The map of the largest cluster is a tenth of this.
const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// A shorter message takes a few packets either way.
const MIN_COMPRESSED_BYTES: usize = 4 << 10;
const COMPRESSED_FLAG: u32 = 1 << 31;
const ZSTD_LEVEL: i32 = 1;

/// Appends one message with its length.
pub fn encode_frame(
    message: &impl Serialize,
    version: ProtocolVersion,
    out: &mut Vec<u8>,
) -> Result<(), NotInVersion> {
    let start = out.len();
    out.extend([0; 4]);
    crate::encode(message, version, out).inspect_err(|_| out.truncate(start))?;
    let mut length = (out.len() - start - 4) as u32;
    if let Some(compressed) = compress(&out[start + 4..]) {
        length = compressed.len() as u32 | COMPRESSED_FLAG;
        out.truncate(start + 4);
        out.extend(compressed);
    }
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
    Ok(())
}

/// The first message in `input` and the length of its frame, if the whole frame has arrived.
pub fn decode_frame<T: DeserializeOwned>(
    input: &[u8],
    version: ProtocolVersion,
) -> Result<Option<(T, usize)>, MalformedMessage> {
    let Some((body, length)) = split_frame(input)? else { return Ok(None) };
    Ok(Some((crate::decode(&body, version)?, length)))
}

/// The bytes of a message, and the length of the frame that they came in.
pub type FrameBody<'a> = (Cow<'a, [u8]>, usize);

/// The same as [`decode_frame`], but leaves the message for [`decode`](crate::decode).
pub fn split_frame(input: &[u8]) -> Result<Option<FrameBody<'_>>, MalformedMessage> {
    let Some((length, rest)) = input.split_first_chunk() else { return Ok(None) };
    let is_compressed = u32::from_le_bytes(*length) & COMPRESSED_FLAG != 0;
    let length = (u32::from_le_bytes(*length) & !COMPRESSED_FLAG) as usize;
    if length > MAX_MESSAGE_BYTES {
        return Err(MalformedMessage);
    }
    let Some(body) = rest.get(..length) else { return Ok(None) };
    let body = if is_compressed { decompress(body)?.into() } else { body.into() };
    Ok(Some((body, 4 + length)))
}

/// The compressed form of a long message, unless that would be no shorter.
fn compress(body: &[u8]) -> Option<Vec<u8>> {
    if body.len() < MIN_COMPRESSED_BYTES {
        return None;
    }
    let mut compressed = Vec::with_capacity(body.len());
    zstd_safe::compress(&mut compressed, body, ZSTD_LEVEL).ok()?;
    Some(compressed)
}

fn decompress(compressed: &[u8]) -> Result<Vec<u8>, MalformedMessage> {
    let length = zstd_safe::get_frame_content_size(compressed).ok().flatten();
    let length = length.filter(|&it| it <= MAX_MESSAGE_BYTES as u64).ok_or(MalformedMessage)?;
    let mut body = Vec::with_capacity(length as usize);
    zstd_safe::decompress(&mut body, compressed).map_err(|_| MalformedMessage)?;
    Ok(body)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame_of(text: &str) -> Vec<u8> {
        let mut frame = Vec::new();
        encode_frame(&text, ProtocolVersion::NEWEST, &mut frame).unwrap();
        frame
    }

    fn text_of(frame: &[u8]) -> Result<Option<(String, usize)>, MalformedMessage> {
        decode_frame(frame, ProtocolVersion::NEWEST)
    }

    #[test]
    fn a_long_message_is_compressed_and_read_back() {
        let text = "stripe ".repeat(10_000);
        let frame = frame_of(&text);
        assert!(frame.len() < 1000);
        assert_eq!(text_of(&frame[..frame.len() - 1]), Ok(None));
        assert_eq!(text_of(&frame.repeat(2)), Ok(Some((text, frame.len()))));
    }

    #[test]
    fn a_damaged_frame_or_one_that_would_expand_too_far_is_malformed() {
        assert_eq!(text_of(&frame_of(&"x".repeat(MAX_MESSAGE_BYTES))), Err(MalformedMessage));
        let mut frame = frame_of(&"x".repeat(MIN_COMPRESSED_BYTES));
        frame[4] ^= 1;
        assert_eq!(text_of(&frame), Err(MalformedMessage));
    }
}
