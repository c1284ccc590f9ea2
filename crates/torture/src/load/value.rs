//! Values that prove which write they came from, and that no byte of them has changed.

use crate::history::Stamp;

const SMALLEST_BYTES: f64 = 100.0;
const LARGEST_BYTES: f64 = 4096.0;
/// One value in this many is larger by [`GIANT_FACTOR`], to span many pages.
const GIANT_RARITY: u32 = 500;
const GIANT_FACTOR: usize = 32;

/// The stamp, then noise whose length and bytes follow from it.
pub fn encode(stamp: Stamp) -> Vec<u8> {
    let mut noise = fastrand::Rng::with_seed(stamp.0);
    let length = (SMALLEST_BYTES * (LARGEST_BYTES / SMALLEST_BYTES).powf(noise.f64())) as usize;
    let factor = if noise.u32(..GIANT_RARITY) == 0 { GIANT_FACTOR } else { 1 };
    let mut bytes = vec![0; length * factor];
    noise.fill(&mut bytes);
    bytes[..8].copy_from_slice(&stamp.0.to_le_bytes());
    bytes
}

/// The stamp of a value, unless it is corrupt.
pub fn decode(bytes: &[u8]) -> Option<Stamp> {
    let stamp = Stamp(u64::from_le_bytes(*bytes.first_chunk()?));
    (encode(stamp) == bytes).then_some(stamp)
}
