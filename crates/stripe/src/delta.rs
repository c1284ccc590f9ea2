//! Deltas, and the undo log that keeps the unsaved ones.
//!
//! A delta is the old bytes XOR the new, so applying it a second time undoes it. It is encoded as a
//! sequence of extents:
//!
//! ```text
//! | offset: u32 | plane: 1 bit, length: 31 bits | length bytes | ... the next extent
//! ```

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::{BufferPool, Position};

const HEADER_BYTES: usize = 8;
const MAX_COPIED_BYTES: usize = 2 << 20;

/// Which of a lane's two byte ranges an extent applies to: the pages, or the array of their
/// checksums. Parity covers both in the same way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Plane {
    Bytes,
    Checksums,
}

/// A contiguous part of a delta: bytes to be XORed in at one offset.
#[derive(Clone, Copy, Debug)]
pub struct Extent<'a> {
    pub plane: Plane,
    pub offset: u32,
    pub bytes: &'a [u8],
}

/// Encodes a delta, one difference at a time.
#[derive(Default)]
pub struct DeltaBuilder {
    pub bytes: Vec<u8>,
    /// The last extent: the index of its header in `bytes`, its plane, and the offset at which it
    /// ends.
    last: Option<(usize, Plane, u32)>,
}

impl DeltaBuilder {
    /// Appends `old` XOR `new`. A difference that starts where the last extent ends extends that
    /// extent.
    #[inline]
    pub fn push_difference(&mut self, plane: Plane, offset: u32, old: &[u8], new: &[u8]) {
        let header = match self.last {
            Some((header, last_plane, end)) if (last_plane, end) == (plane, offset) => header,
            _ => {
                self.bytes.extend_from_slice(&u64::from(offset).to_le_bytes());
                self.bytes.len() - HEADER_BYTES
            }
        };
        self.bytes.extend(old.iter().zip(new).map(|(old, new)| old ^ new));
        let length = (self.bytes.len() - header - HEADER_BYTES) as u32;
        self.bytes[header + 4..][..4].copy_from_slice(&(length << 1 | plane as u32).to_le_bytes());
        self.last = Some((header, plane, offset + new.len() as u32));
    }

    #[inline]
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.last = None;
    }
}

/// Decodes a delta into its extents.
pub fn extents(mut delta: &[u8]) -> impl Iterator<Item = Extent<'_>> {
    std::iter::from_fn(move || {
        let (header, rest) = delta.split_first_chunk::<HEADER_BYTES>()?;
        let header = u64::from_le_bytes(*header);
        let plane = if header >> 32 & 1 == 0 { Plane::Bytes } else { Plane::Checksums };
        let (bytes, rest) = rest.split_at((header >> 33) as usize);
        delta = rest;
        Some(Extent { plane, offset: header as u32, bytes })
    })
}

/// The undo log of a data lane: its deltas above the stable mark, like `unstable` in etcd's Raft.
///
/// Invariant: `entries[i]` is the delta at position `stable + 1 + i`.
#[derive(Default)]
pub struct UnstableLog {
    stable: Position,
    entries: VecDeque<UnstableDelta>,
    size_bytes: usize,
}

struct UnstableDelta {
    delta: Vec<u8>,
    length_before: u32,
}

impl UnstableLog {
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
        self.size_bytes
    }

    pub fn push(&mut self, delta: &[u8], length_before: u32, pool: &mut BufferPool) {
        self.entries.push_back(UnstableDelta { delta: pool.copy(delta), length_before });
        self.size_bytes += delta.len();
    }

    /// Like [`Self::push`], but takes a large delta out of `buffer`. A copy into fresh memory would
    /// lengthen a commit, which no meter can stop.
    #[inline]
    pub fn push_from(&mut self, buffer: &mut Vec<u8>, length_before: u32, pool: &mut BufferPool) {
        if buffer.len() <= MAX_COPIED_BYTES {
            return self.push(buffer, length_before, pool);
        }
        self.size_bytes += buffer.len();
        self.entries.push_back(UnstableDelta { delta: std::mem::take(buffer), length_before });
    }

    /// The deltas above `position`, oldest first. Their concatenation is also a valid delta.
    pub fn above(&self, position: Position) -> impl Iterator<Item = &[u8]> {
        self.entries.range(self.count_up_to(position)..).map(|entry| &*entry.delta)
    }

    /// The delta at `position` and the lane's length before it, or `None` if that delta is not in
    /// the log.
    pub fn entry(&self, position: Position) -> Option<(&[u8], u32)> {
        let entry = self.entries.get(position.0.checked_sub(self.stable.0 + 1)? as usize)?;
        Some((&entry.delta, entry.length_before))
    }

    /// The deltas above `position`, each with the length that it leaves the lane at. `length` is
    /// that of the last.
    pub fn with_lengths_above(
        &self,
        position: Position,
        length: u32,
    ) -> impl Iterator<Item = (&[u8], u32)> {
        let lengths =
            self.entries.range(self.count_up_to(position)..).skip(1).map(|it| it.length_before);
        self.above(position).zip(lengths.chain([length]))
    }

    /// The lane's length as of `position`, or `None` if the log has no later delta.
    pub fn length_at(&self, position: Position) -> Option<u32> {
        self.entries.get(self.count_up_to(position)).map(|entry| entry.length_before)
    }

    /// Drops the deltas above `cut`. The caller undoes them in the pages.
    pub fn truncate(&mut self, cut: Position) {
        let undone = self.entries.drain(self.count_up_to(cut)..);
        self.size_bytes -= undone.map(|entry| entry.delta.len()).sum::<usize>();
    }

    /// Raises the stable mark to `stable`, and drops the deltas that it passes.
    pub fn advance_stable(&mut self, stable: Position, pool: &mut BufferPool) {
        while self.stable < stable
            && let Some(entry) = self.entries.pop_front()
        {
            self.size_bytes -= entry.delta.len();
            self.stable.0 += 1;
            pool.recycle(entry.delta);
        }
    }

    /// Frees the spare capacity that a burst of writes left.
    pub fn shrink_buffers(&mut self) {
        self.entries.shrink_to(16);
    }

    fn count_up_to(&self, position: Position) -> usize {
        (position.0.saturating_sub(self.stable.0) as usize).min(self.entries.len())
    }
}
