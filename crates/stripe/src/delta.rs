//! A delta: the old bytes XOR the new, as extents. Adding it twice undoes it.
//!
//! ```text
//! | offset: u32 | plane: 1 bit, length: 31 bits | length bytes | ... the next extent
//! ```

use std::collections::VecDeque;

use crate::Position;

const HEADER_BYTES: usize = 8;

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

/// A delta that may yet be undone.
pub struct Unsaved {
    pub extents: Box<[u8]>,
    pub length_before: u32,
}

/// A lane's deltas above its stable mark.
#[derive(Default)]
pub struct Tail {
    stable: Position,
    deltas: VecDeque<Unsaved>,
    bytes: usize,
}

impl Tail {
    pub fn starting_at(stable: Position) -> Self {
        Self { stable, ..Self::default() }
    }

    pub fn stable(&self) -> Position {
        self.stable
    }

    pub fn position(&self) -> Position {
        Position(self.stable.0 + self.deltas.len() as u64)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, extents: &[u8], length_before: u32) {
        self.bytes += extents.len();
        self.deltas.push_back(Unsaved { extents: extents.into(), length_before });
    }

    /// Takes the latest delta, if it is above `cut`.
    pub fn pop_above(&mut self, cut: Position) -> Option<Unsaved> {
        let delta = (self.position() > cut).then(|| self.deltas.pop_back())??;
        self.bytes -= delta.extents.len();
        Some(delta)
    }

    /// The deltas above `position`, earliest first.
    pub fn above(&self, position: Position) -> impl Iterator<Item = &Unsaved> {
        self.deltas.iter().skip(position.0.saturating_sub(self.stable.0) as usize)
    }

    /// Forgets the deltas up to `stable`.
    pub fn settle(&mut self, stable: Position) {
        while self.stable < stable
            && let Some(delta) = self.deltas.pop_front()
        {
            self.bytes -= delta.extents.len();
            self.stable.0 += 1;
        }
    }

    /// Gives back what a burst left behind.
    pub fn tidy(&mut self) {
        self.deltas.shrink_to(16);
    }
}
