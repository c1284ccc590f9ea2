//! Values that prove which write they came from, and that no byte of them has changed.

use std::ops::Range;

use records::RecordShape;

use crate::history::WriteStamp;

const SMALLEST_BYTES: f64 = 100.0;
const LARGEST_BYTES: f64 = 4096.0;
/// One stamp in this many has a value that spans many pages, and more than one frame between nodes.
const GIANT_RARITY: u64 = 32;
const GIANT_BYTES: Range<usize> = 64 << 10..160 << 10;

/// Records get other names for their fields each time that the stamps have gone up by this much, so
/// that nodes keep changing their dictionaries.
const STAMPS_PER_SCHEMA: u64 = 1 << 14;

/// The `index`th stamp in a series that has no giant values.
pub fn ordinary(index: u64) -> WriteStamp {
    WriteStamp(index * GIANT_RARITY)
}

fn draw_length(stamp: WriteStamp, noise: &mut fastrand::Rng) -> usize {
    match stamp.0 % GIANT_RARITY {
        1 => noise.usize(GIANT_BYTES),
        _ => (SMALLEST_BYTES * (LARGEST_BYTES / SMALLEST_BYTES).powf(noise.f64())) as usize,
    }
}

/// The length of what [`encode`] returns.
pub fn encoded_length(stamp: WriteStamp) -> usize {
    draw_length(stamp, &mut fastrand::Rng::with_seed(stamp.0))
}

/// The value for a stamp: the stamp itself, then noise or records that are seeded by it.
pub fn encode(stamp: WriteStamp) -> Vec<u8> {
    let mut noise = fastrand::Rng::with_seed(stamp.0);
    let length = draw_length(stamp, &mut noise);
    let mut bytes = Vec::new();
    if noise.bool() {
        let schema = (stamp.0 / STAMPS_PER_SCHEMA) as u8;
        while bytes.len() < length {
            RecordShape::ALL[noise.usize(..RecordShape::ALL.len())].write(
                schema,
                noise.u64(..),
                &mut bytes,
            );
        }
        bytes.truncate(length);
    } else {
        bytes.resize(length, 0);
        noise.fill(&mut bytes);
    }
    bytes[..8].copy_from_slice(&stamp.0.to_le_bytes());
    bytes
}

/// The stamp of a value, unless it is corrupt.
pub fn decode(bytes: &[u8]) -> Option<WriteStamp> {
    let stamp = WriteStamp(u64::from_le_bytes(*bytes.first_chunk()?));
    (encode(stamp) == bytes).then_some(stamp)
}
