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
use stripe::{RoutineMessage, StreamDelta};

use super::message::Envelope;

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
    /// In place of a version, this marks a [bulk](super::bulk) connection. Only its dialler sends a preamble, and that
    /// has its id for the connection in place of the map's version.
    pub const BULK: ProtocolVersion = ProtocolVersion(u16::MAX);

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
    /// Fills in the header at the start of `frame`. `sum` may have taken in some of its first messages.
    pub fn write_header(
        frame: &mut [u8],
        sum: FrameSum,
        offset: u64,
        received: u64,
        window_bytes: u32,
    ) {
        let length = frame.len() as u32;
        frame[4..8].copy_from_slice(&length.to_le_bytes());
        frame[8..16].copy_from_slice(&offset.to_le_bytes());
        frame[16..24].copy_from_slice(&received.to_le_bytes());
        frame[24..28].copy_from_slice(&window_bytes.to_le_bytes());
        let checksum = sum.finish(frame, |_| ());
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
        let mut are_deltas_intact = true;
        let found =
            FrameSum::default().finish(frame, |delta| are_deltas_intact &= delta.is_intact());
        if found != first as u32 || !are_deltas_intact {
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

/// A frame's checksum, as far as it has got. TCP's own is weak, and a corrupted delta would corrupt a parity.
///
/// A delta has a hash already. So of the routine messages with which a frame begins, only the fields are taken in.
/// A sender does that as it writes them, since they will have left the cache when the frame is sealed. Only a
/// message with a fixed layout can be stepped over, so from the first of any other kind all bytes are hashed.
#[derive(Clone, Copy, Default)]
pub struct FrameSum {
    sum: u64,
    /// The size of the messages that have been taken in.
    message_bytes: usize,
}

impl FrameSum {
    #[inline]
    pub fn message_bytes(&self) -> usize {
        self.message_bytes
    }

    /// Takes in the frame's next message, which has so many `bytes` there.
    #[inline(always)]
    pub fn add_routine(&mut self, envelope: Envelope, message: RoutineMessage<'_>, bytes: usize) {
        self.add_hash(stripe::xxh3_of_words(envelope.routine_words(message)));
        self.message_bytes += bytes;
    }

    /// Takes in the rest of the frame. Each further delta whose extents are left out is passed to `left_out`.
    #[inline]
    fn finish(mut self, frame: &[u8], mut left_out: impl FnMut(StreamDelta<'_>)) -> u32 {
        let mut rest = &frame[HEADER_BYTES + self.message_bytes..];
        while let Some((envelope, message, after)) = Envelope::decode_routine(rest) {
            self.add_routine(envelope, message, rest.len() - after.len());
            if let RoutineMessage::Delta(delta) = message {
                left_out(delta);
            }
            rest = after;
        }
        if self.message_bytes == 0 {
            self.add(&frame[4..]);
        } else {
            self.add(&frame[4..HEADER_BYTES]);
            self.add(rest);
        }
        self.sum as u32
    }

    #[inline(always)]
    fn add(&mut self, bytes: &[u8]) {
        self.add_hash(stripe::xxh3(bytes));
    }

    #[inline(always)]
    fn add_hash(&mut self, hash: u64) {
        self.sum = self.sum.rotate_left(1).wrapping_add(hash);
    }
}

#[inline]
pub fn words<const N: usize>(bytes: &[u8]) -> [u64; N] {
    let (words, _) = bytes.as_chunks();
    std::array::from_fn(|i| u64::from_le_bytes(words[i]))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An empty envelope, position 9, and three bytes of extents with their hash.
    fn delta() -> Vec<u8> {
        let header = [&[0x7E][..], &[0; 28], &9_u64.to_le_bytes(), &[0; 8], &[3, 0, 0, 0]].concat();
        let hash = stripe::xxh3(b"xyz").wrapping_add(9).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        [&header[..], &(hash as u32).to_le_bytes(), b"xyz"].concat()
    }

    #[test]
    fn no_flipped_bit_passes_in_a_frame_of_deltas_and_other_messages() {
        let (held, ping) = ([&[0x7F][..], &[1; 36]].concat(), vec![4]);
        let mut frame = [vec![0; HEADER_BYTES], delta(), held, delta(), ping, delta()].concat();
        LinkFrame::write_header(&mut frame, FrameSum::default(), 1, 2, 3);
        assert!(matches!(LinkFrame::decode(&frame), Ok(Some(_))));
        for bit in 0..8 * frame.len() {
            let mut flipped = frame.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(!matches!(LinkFrame::decode(&flipped), Ok(Some(_))), "bit {bit}");
        }
    }
}
