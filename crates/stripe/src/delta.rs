//! A delta: the old bytes XOR the new, as extents. Adding it twice undoes it.
//!
//! ```text
//! | offset: u32 | plane: 1 bit, length: 31 bits | length bytes | ... the next extent
//! ```

use std::collections::VecDeque;

use crate::Position;

const HEADER_BYTES: usize = 8;
/// The most room that an empty tail keeps.
const IDLE_TAIL_BYTES: usize = 2 << 10;

/// A lane is two ranges of bytes, coded alike: its pages, and a checksum for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plane {
    Bytes,
    Sums,
}

/// Bytes to be added at one place.
#[derive(Clone, Copy, Debug)]
pub struct Extent<'a> {
    pub plane: Plane,
    pub offset: u32,
    pub bytes: &'a [u8],
}

/// Appends the extent that turns `old` into `new`.
pub fn push_difference(delta: &mut Vec<u8>, plane: Plane, offset: u32, old: &[u8], new: &[u8]) {
    delta.extend(offset.to_le_bytes());
    delta.extend(((new.len() as u32) << 1 | plane as u32).to_le_bytes());
    delta.extend(old.iter().zip(new).map(|(old, new)| old ^ new));
}

/// The extents of a delta.
pub fn extents(mut delta: &[u8]) -> impl Iterator<Item = Extent<'_>> {
    std::iter::from_fn(move || {
        let (header, rest) = delta.split_first_chunk::<HEADER_BYTES>()?;
        let header = u64::from_le_bytes(*header);
        let plane = if header >> 32 & 1 == 0 { Plane::Bytes } else { Plane::Sums };
        let (bytes, rest) = rest.split_at((header >> 33) as usize);
        delta = rest;
        Some(Extent { plane, offset: header as u32, bytes })
    })
}

/// Some unsaved deltas, which together are one delta.
pub struct Unsaved<'a> {
    pub extents: &'a [u8],
    pub length_before: u32,
}

/// A lane's deltas above its stable mark, end to end.
#[derive(Default)]
pub struct Tail {
    stable: Position,
    bytes: Vec<u8>,
    entries: VecDeque<Entry>,
}

struct Entry {
    start: usize,
    length_before: u32,
}

impl Tail {
    pub fn starting_at(stable: Position) -> Self {
        Self { stable, ..Self::default() }
    }

    pub fn stable(&self) -> Position {
        self.stable
    }

    pub fn position(&self) -> Position {
        Position(self.stable.0 + self.entries.len() as u64)
    }

    pub fn size_bytes(&self) -> usize {
        self.entries.front().map_or(0, |first| self.bytes.len() - first.start)
    }

    pub fn push(&mut self, extents: &[u8], length_before: u32) {
        self.entries.push_back(Entry { start: self.bytes.len(), length_before });
        self.bytes.extend_from_slice(extents);
    }

    /// The deltas above `position`, if there are any.
    pub fn above(&self, position: Position) -> Option<Unsaved<'_>> {
        let first = self.entries.get(self.count_up_to(position))?;
        Some(Unsaved { extents: &self.bytes[first.start..], length_before: first.length_before })
    }

    /// Forgets the deltas above `cut`.
    pub fn truncate(&mut self, cut: Position) {
        if let Some(first) = self.entries.drain(self.count_up_to(cut)..).next() {
            self.bytes.truncate(first.start);
        }
    }

    /// Forgets the deltas up to `stable`. The rest move down only once that costs less than they did.
    pub fn settle(&mut self, stable: Position) {
        let count = self.count_up_to(stable);
        self.entries.drain(..count);
        self.stable.0 += count as u64;
        let spent = self.bytes.len() - self.size_bytes();
        if spent >= self.size_bytes() {
            self.bytes.drain(..spent);
            self.entries.iter_mut().for_each(|entry| entry.start -= spent);
            // A node has hundreds of tails. Each would keep room for its own busiest moment.
            if self.bytes.is_empty() && self.bytes.capacity() > IDLE_TAIL_BYTES {
                self.bytes = Vec::new();
            }
        }
    }

    /// Gives back what a burst left behind.
    pub fn tidy(&mut self) {
        self.bytes.shrink_to(2 * self.bytes.len());
        self.entries.shrink_to(16);
    }

    fn count_up_to(&self, position: Position) -> usize {
        (position.0.saturating_sub(self.stable.0) as usize).min(self.entries.len())
    }
}
