//! The old bytes of the one change that a node has under way, in the file `undo`.
//!
//! A delta needs only a [cursor](super::redo). This is for the other changes: cuts, decodes, fills, and transactions that
//! work in place. An XOR that was half done can be neither finished nor reversed without its old bytes. A node changes one
//! lane at a time, so all its lanes share this file, and its few kilobytes stay in the CPU's cache.
//!
//! ```text
//! | end: u32 | checksum: u32 | batch | batch | ...
//! batch   | size: u32 | the old bytes, as the extents of a delta |
//! ```
//!
//! A batch counts once `end` takes it in, which is a single store. The checksum is chained through the
//! batches from the id of the change, so the log fits only the lane and the moment that it was for.

use super::file::hash;
use super::redo::RedoCursor;
use crate::Geometry;
use crate::delta::{self, Extent, PlaneRange};
use crate::pages::LanePages;
use crate::region::{FileRegion, MemoryRegion, Need, publish_word};

const HEADER_BYTES: usize = 8;
const SIZE_BYTES: usize = 4;

/// A node's undo log. The default is for a node with no state directory, which never uses it.
pub struct UndoLog {
    region: MemoryRegion,
    end: usize,
    checksum: u32,
    /// The file always has this much room, and a tick frees any more.
    kept_bytes: usize,
}

impl Default for UndoLog {
    fn default() -> Self {
        Self { region: MemoryRegion::Heap(Vec::new()), end: 0, checksum: 0, kept_bytes: 0 }
    }
}

impl UndoLog {
    /// Takes over a file whose contents are no longer needed, if it can have room for a span of pages.
    /// Decodes, fills and scrubs then need not ask for any.
    pub(crate) fn in_file(file: FileRegion, geometry: &Geometry) -> Option<Self> {
        let span_bytes = geometry.bytes_of(geometry.background_span_pages) as usize;
        let kept_bytes = (span_bytes + span_bytes / 2).max(RedoCursor::file_bytes(geometry));
        let mut region = MemoryRegion::File(file);
        let is_allocated = region.try_allocate(0..region.bytes().len(), Need::Vital);
        (is_allocated && region.try_extend_to(kept_bytes)).then(|| Self {
            region,
            kept_bytes,
            ..Self::default()
        })
    }

    /// The memory that the log takes.
    pub fn size_bytes(&self) -> usize {
        self.region.bytes().len()
    }

    /// Frees the room that a large change left, and returns to the file if the log has spilled.
    pub fn tick(&mut self) {
        if self.size_bytes() > self.kept_bytes {
            self.region.truncate(self.kept_bytes);
        }
        self.region.write_back();
    }

    /// Puts the node's cursor before a delta. No other change may be under way.
    #[inline(always)]
    pub(crate) fn begin_delta(&mut self, delta_id: u32, geometry: &Geometry) -> RedoCursor<'_> {
        self.region.extend_to(RedoCursor::file_bytes(geometry));
        RedoCursor::begin(self.region.bytes_mut(), delta_id, geometry)
    }

    /// Makes room for a batch of `bytes`, in the change that `is_begun` or in a new one.
    #[inline]
    pub(crate) fn make_room(&mut self, bytes: usize, is_begun: bool) -> bool {
        let start = if is_begun { self.end } else { HEADER_BYTES };
        self.region.try_extend_to(start + SIZE_BYTES + bytes)
    }

    #[inline]
    pub(crate) fn begin(&mut self, change_id: u32) {
        self.region.extend_to(HEADER_BYTES);
        (self.end, self.checksum) = (HEADER_BYTES, change_id);
        self.publish();
    }

    /// Appends the present bytes of some ranges, as one batch.
    #[inline]
    pub(crate) fn save(
        &mut self,
        ranges: impl Iterator<Item = PlaneRange> + Clone,
        pages: &mut LanePages,
    ) {
        let (start, mut size) = (self.end + SIZE_BYTES, 0);
        let planes = pages.planes_under(ranges.clone().inspect(|it| size += it.encoded_bytes()));
        self.region.extend_to(start + size);
        let (file, mut end) = (self.region.bytes_mut(), start);
        for range in ranges.filter(|range| range.length > 0) {
            let bytes = &planes[range.plane as usize][range.indices()];
            end +=
                Extent { plane: range.plane, offset: range.offset, bytes }.encode(&mut file[end..]);
        }
        file[self.end..start].copy_from_slice(&((end - start) as u32).to_le_bytes());
        (self.end, self.checksum) = (end, hash(&file[start..end], self.checksum.into()));
        self.publish();
    }

    /// If the log has spilled, its file lacks what the word refers to, and fails the checksum.
    #[inline]
    fn publish(&mut self) {
        publish_word(self.region.bytes_mut(), u64::from(self.checksum) << 32 | self.end as u64);
    }
}

/// The old bytes in an undo log's file, in the order in which to put them back. Returns `None` if the
/// file is damaged, or is of another change.
pub fn read(file: &[u8], change_id: u32) -> Option<Vec<Extent<'_>>> {
    let word = u64::from_le_bytes(*file.first_chunk()?);
    let mut rest = file.get(HEADER_BYTES..word as u32 as usize)?;
    let (mut batches, mut checksum) = (Vec::new(), change_id);
    while !rest.is_empty() {
        let (size, after) = rest.split_first_chunk::<SIZE_BYTES>()?;
        let (batch, after) = after.split_at_checked(u32::from_le_bytes(*size) as usize)?;
        (rest, checksum) = (after, hash(batch, checksum.into()));
        batches.push(batch);
    }
    let extents = || batches.into_iter().rev().flat_map(delta::extents).collect();
    (checksum == (word >> 32) as u32).then(extents)
}
