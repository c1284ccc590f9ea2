//! The bytes of a connection between two nodes: a preamble each way, then frames.
//!
//! ```text
//! preamble  | cluster: u64 | from: u64 | to: u64 | version of the sender's map: u64 | protocol: u16 |
//! frame     | checksum: u32 | length: u32 | offset: u64 | received: u64 | window: u32 | messages ... |
//! ```
//!
//! `offset` is where the frame starts in all that its sender has ever sent to this peer, over any
//! connection. `received` acknowledges how much of the opposite stream the sender has acted on.
//! `window` is how many bytes of deltas it [grants](super::window) beyond that. Numbers are little-endian.

use cluster::wire::MalformedMessage;
use cluster::{ClusterId, MapVersion, NodeId, ProtocolVersion};

pub const PREAMBLE_BYTES: usize = 34;
pub const HEADER_BYTES: usize = 28;
/// Far more than the longest message or part of one, after a frame that is almost full.
const MAX_FRAME_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Preamble {
    pub cluster: ClusterId,
    pub from: NodeId,
    pub to: NodeId,
    /// A version of the map that has the sender as a member.
    pub version: MapVersion,
    /// The version of the link's messages. The receiver's map may not yet list the sender's versions.
    /// `None`, sent as zero, says that the sender has forgotten the link, and that no frame will follow.
    pub protocol: Option<ProtocolVersion>,
}

impl Preamble {
    pub fn encode(self, out: &mut Vec<u8>) {
        let words = [self.cluster.0, self.from.0, self.to.0, self.version.0];
        out.extend(words.into_iter().flat_map(u64::to_le_bytes));
        out.extend(self.protocol.map_or(0, |it| it.0).to_le_bytes());
    }

    pub fn decode(input: &[u8]) -> Option<Self> {
        let [head @ .., low, high] = input.first_chunk::<PREAMBLE_BYTES>()?;
        let [cluster, from, to, version] = words(head);
        let protocol =
            Some(ProtocolVersion(u16::from_le_bytes([*low, *high]))).filter(|it| it.0 != 0);
        let (from, to) = (NodeId(from), NodeId(to));
        Some(Self { cluster: ClusterId(cluster), from, to, version: MapVersion(version), protocol })
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct LinkFrame<'a> {
    pub offset: u64,
    pub received: u64,
    pub window_bytes: u32,
    pub messages: &'a [u8],
}

impl<'a> LinkFrame<'a> {
    /// Fills in the header at the start of `frame`.
    pub fn write_header(frame: &mut [u8], offset: u64, received: u64, window_bytes: u32) {
        let length = frame.len() as u32;
        frame[4..8].copy_from_slice(&length.to_le_bytes());
        frame[8..16].copy_from_slice(&offset.to_le_bytes());
        frame[16..24].copy_from_slice(&received.to_le_bytes());
        frame[24..28].copy_from_slice(&window_bytes.to_le_bytes());
        let checksum = checksum(frame);
        frame[..4].copy_from_slice(&checksum.to_le_bytes());
    }

    /// The first frame in `input`, if all of it is there.
    pub fn decode(input: &'a [u8]) -> Result<Option<Self>, MalformedMessage> {
        let Some(header) = input.get(..HEADER_BYTES) else { return Ok(None) };
        let [first, offset, received] = words(header);
        let length = (first >> 32) as usize;
        if !(HEADER_BYTES..=MAX_FRAME_BYTES).contains(&length) {
            return Err(MalformedMessage);
        }
        let Some(frame) = input.get(..length) else { return Ok(None) };
        if checksum(frame) != first as u32 {
            return Err(MalformedMessage);
        }
        let window_bytes = u32::from_le_bytes(header.as_chunks().0[6]);
        Ok(Some(Self { offset, received, window_bytes, messages: &frame[HEADER_BYTES..] }))
    }

    /// How many more bytes complete the frame that `input` begins, or zero if that is not yet known.
    /// Only speed depends on this.
    #[inline]
    pub fn missing_bytes(input: &[u8]) -> usize {
        let length = input.get(..HEADER_BYTES).map_or(0, |header| words::<1>(header)[0] >> 32);
        (length as usize).saturating_sub(input.len())
    }

    pub fn len(&self) -> usize {
        HEADER_BYTES + self.messages.len()
    }
}

/// Frames have a checksum because TCP's own is weak, and a corrupted delta would corrupt a parity.
fn checksum(frame: &[u8]) -> u32 {
    stripe::xxh3(&frame[4..]) as u32
}

#[inline]
pub fn words<const N: usize>(bytes: &[u8]) -> [u64; N] {
    let (words, _) = bytes.as_chunks();
    std::array::from_fn(|i| u64::from_le_bytes(words[i]))
}
