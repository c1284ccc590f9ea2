//! A data lane as a backup holds it: spans of pages, and a log of deltas.
//!
//! ```text
//! span    | position: u64 | lane length: u32 | first page: u32 | pages: u32 | bytes | checksums |
//! batch   | label: u64 | first position: u64 | size: u32 | delta | delta | ...
//! delta   | lane length after it: u32 | size: u32 | extents |
//! ```
//!
//! Writes go on while a lane is copied, so each span is of its own position. Applying a delta twice
//! would undo it. So a replay adds each part of a delta only to the spans that were copied before
//! that delta [backup-replay-once]. From the last span's position on, the image is the whole lane as
//! of one position.
//!
//! Checksums have no key, so anybody who can write a backup can make them match. No length, offset or
//! position is used before it has been checked.

use probes::{Rule, follows_rule};

use crate::delta::{self, Extent, Plane};
use crate::geometry::PageSpan;
use crate::page_set::PageSet;
use crate::pages::{self, LanePages, PageSlice};
use crate::pieces::PieceBuffer;
use crate::{Geometry, Position};

const BATCH_HEADER_BYTES: usize = 20;
const DELTA_HEADER_BYTES: usize = 8;
/// An image may take this much memory for each byte that it is given, which leaves room for a lane's holes.
const GROWTH_PER_BYTE: u64 = 2;

/// Why a lane cannot be put together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImageError {
    /// The bytes are not what an owner wrote, or some are missing or out of order.
    Malformed,
    /// The log writes to more pages than the reader can spare. A sound log can do that, so this is no damage.
    TooLarge,
}

/// Encodes saved deltas in batches, each with a label that the node chooses.
#[derive(Default)]
pub(crate) struct DeltaLog {
    bytes: PieceBuffer,
    /// Where the batch that has no label yet begins, or the length of `bytes` if there is none.
    open_batch: usize,
}

impl DeltaLog {
    #[inline]
    pub fn push(&mut self, position: Position, delta: &[u8], length_after: u32) {
        if self.open_batch == self.bytes.len() {
            let mut header = [0; BATCH_HEADER_BYTES];
            header[8..16].copy_from_slice(&position.0.to_le_bytes());
            self.bytes.append(&header);
        }
        self.bytes.append([length_after, delta.len() as u32].map(u32::to_le_bytes).as_flattened());
        self.bytes.append(delta);
    }

    /// Labels the open batch, and returns its size.
    #[inline]
    pub fn end_batch(&mut self, label: u64) -> usize {
        let start = std::mem::replace(&mut self.open_batch, self.bytes.len());
        let batch_bytes = self.bytes.len() - start;
        if let Some(delta_bytes) = batch_bytes.checked_sub(BATCH_HEADER_BYTES) {
            self.bytes.overwrite(start, &label.to_le_bytes());
            self.bytes.overwrite(start + 16, &(delta_bytes as u32).to_le_bytes());
        }
        batch_bytes
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn take(&mut self, label: u64, buffer: Vec<u8>) -> Vec<Vec<u8>> {
        self.end_batch(label);
        let next = Self { bytes: PieceBuffer::starting_in(buffer), open_batch: 0 };
        std::mem::replace(self, next).bytes.into_pieces()
    }
}

pub(crate) fn write_span(out: &mut Vec<u8>, position: Position, length: u32, pages: PageSlice<'_>) {
    out.extend_from_slice(&position.0.to_le_bytes());
    for field in [length, pages.first, pages.span().count] {
        out.extend_from_slice(&field.to_le_bytes());
    }
    out.extend_from_slice(pages.bytes);
    out.extend_from_slice(pages.checksums);
}

/// A data lane that is being put together from a backup: first all its spans, then its log.
pub struct LaneImage {
    pages: LanePages,
    /// The position of each span. The last also stands for the zeros beyond it.
    span_positions: Vec<Position>,
    /// The position of the last delta that was replayed, once there is one.
    replayed: Option<Position>,
    length: u32,
    /// How much more memory the log's new pages may take. A page that nothing writes to takes none.
    spare_bytes: u64,
    /// The pages that the spans have brought.
    copied_pages: u32,
    /// The later pages that the log has written to.
    written_pages: PageSet,
    /// How much of the present part of the log is yet to be replayed.
    log_bytes: usize,
    batch: OpenBatch,
}

/// What is yet to be replayed of a batch.
#[derive(Clone, Copy, Default)]
struct OpenBatch {
    label: u64,
    position: Position,
    size_bytes: usize,
}

impl LaneImage {
    /// An image with no spans. It may take `spare_bytes` more than its spans and log account for, since
    /// a log need not hold a value's zeros.
    pub fn new(geometry: Geometry, spare_bytes: u32) -> Self {
        Self {
            pages: LanePages::new(geometry),
            span_positions: Vec::new(),
            replayed: None,
            length: 0,
            spare_bytes: spare_bytes.into(),
            copied_pages: 0,
            written_pages: PageSet::default(),
            log_bytes: 0,
            batch: OpenBatch::default(),
        }
    }

    /// Adds the next spans from [`Owner::copy_saved_pages`](crate::Owner).
    pub fn add_spans(&mut self, mut spans: &[u8]) -> Result<(), ImageError> {
        let geometry = *self.pages.geometry();
        self.spare_bytes += (GROWTH_PER_BYTE - 1) * spans.len() as u64;
        while !spans.is_empty() {
            let position = take_position(&mut spans)?;
            require(self.span_positions.last().is_none_or(|&last| last <= position))?;
            self.length = take_length(&mut spans, &geometry)?;
            let span = PageSpan { first: take_u32(&mut spans)?, count: take_u32(&mut spans)? };
            let span_pages = geometry.background_span_pages;
            require(span.first as usize == self.span_positions.len() * span_pages as usize)?;
            require(span.count <= span_pages && span.first == self.pages.count())?;
            require(geometry.bytes_of(span.end()) <= geometry.capacity_bytes.into())?;
            let bytes = take(&mut spans, geometry.bytes_of(span.count) as usize)?;
            let checksums = take(&mut spans, span.count as usize * pages::CHECKSUM_BYTES)?;
            self.pages.grow_to(geometry.bytes_of(span.end()) as u32);
            self.pages.populate(span);
            for extent in (PageSlice { first: span.first, bytes, checksums }).extents(&geometry) {
                self.pages.add(1, extent);
            }
            self.span_positions.push(position);
            self.copied_pages = span.end();
        }
        Ok(())
    }

    /// Applies the next part of the log. Once the image is of one position, it stops at the first
    /// label above `last_label`. Returns whether it has stopped there.
    pub fn replay(&mut self, mut log: &[u8], last_label: u64) -> Result<bool, ImageError> {
        self.begin_log(log.len() as u32);
        self.replay_piece(&mut log, last_label)
    }

    /// Begins a part of the log that comes in pieces.
    pub fn begin_log(&mut self, size_bytes: u32) {
        self.spare_bytes += GROWTH_PER_BYTE * u64::from(size_bytes);
        (self.log_bytes, self.batch) = (size_bytes as usize, OpenBatch::default());
    }

    /// Does as [`Self::replay`] for the whole deltas at the start of `piece`. What it leaves must begin the
    /// next piece, and is less than one delta.
    pub fn replay_piece(&mut self, piece: &mut &[u8], last_label: u64) -> Result<bool, ImageError> {
        let (first_span, last_span) = self.span_position_range()?;
        let geometry = *self.pages.geometry();
        while self.log_bytes > 0 {
            let (mut log, OpenBatch { label, position, size_bytes }) = (*piece, self.batch);
            let header_bytes =
                if size_bytes == 0 { BATCH_HEADER_BYTES } else { DELTA_HEADER_BYTES };
            require(header_bytes <= self.log_bytes)?;
            if log.len() < header_bytes {
                break;
            } else if size_bytes == 0 {
                let (label, position) = (take_u64(&mut log)?, take_position(&mut log)?);
                self.batch =
                    OpenBatch { label, position, size_bytes: take_u32(&mut log)? as usize };
                require((1..=self.log_bytes - header_bytes).contains(&self.batch.size_bytes))?;
                require(
                    self.replayed
                        .map_or(position.0 <= first_span.0 + 1, |it| it.0 + 1 == position.0),
                )?;
            } else {
                let (length, size) =
                    (take_length(&mut log, &geometry)?, take_u32(&mut log)? as usize);
                // A transaction's limit leaves out its checksums and the headers of its last extents.
                require(size <= 2 * geometry.delta_bytes && header_bytes + size <= size_bytes)?;
                let Some(delta) = log.split_off(..size) else { break };
                if position <= last_span || label <= last_label {
                    require(lies_within_lane(delta, &geometry))?;
                    self.charge_new_pages(delta)?;
                }
                if position <= last_span && follows_rule(Rule::BackupReplayOnce) {
                    delta::extents(delta).for_each(|it| self.add_to_earlier_spans(position, it));
                } else if label <= last_label {
                    self.pages.xor_delta(delta);
                    self.length = length;
                } else {
                    return Ok(true);
                }
                self.replayed = Some(position);
                self.batch.position.0 += 1;
                self.batch.size_bytes -= header_bytes + size;
            }
            self.log_bytes -= piece.len() - log.len();
            *piece = log;
        }
        Ok(false)
    }

    /// The lane's bytes, once every page has been checked against the checksum that its owner, at
    /// `place` in its stripe, gave it.
    pub fn verified_bytes(&mut self, place: u8) -> Result<&[u8], ImageError> {
        let (first_span, last_span) = self.span_position_range()?;
        require(self.replayed.unwrap_or(first_span).max(first_span) >= last_span)?;
        self.pages.grow_to(self.length);
        let pages = &self.pages;
        let is_valid = |page| pages.checksum_matches(place, pages.slice(PageSpan::page(page)));
        require((0..pages.count()).all(is_valid))?;
        Ok(&pages.bytes()[..self.length as usize])
    }

    /// Takes the pages that `delta` is the first to write to off the spare memory.
    fn charge_new_pages(&mut self, delta: &[u8]) -> Result<(), ImageError> {
        let geometry = *self.pages.geometry();
        for Extent { plane, offset, bytes } in delta::extents(delta) {
            let unit = pages::bytes_per_page(&geometry, plane);
            let first = (offset as usize / unit) as u32;
            let end = (offset as usize + bytes.len().max(1)).div_ceil(unit) as u32;
            for page in first.max(self.copied_pages)..end {
                if !self.written_pages.contains(page) {
                    self.written_pages.insert(page);
                    let left = self.spare_bytes.checked_sub(geometry.bytes_of(1));
                    self.spare_bytes = left.ok_or(ImageError::TooLarge)?;
                }
            }
        }
        Ok(())
    }

    fn span_position_range(&self) -> Result<(Position, Position), ImageError> {
        let positions = &self.span_positions;
        positions.first().copied().zip(positions.last().copied()).ok_or(ImageError::Malformed)
    }

    /// Adds the parts of an extent that lie in spans which were copied before `position`.
    fn add_to_earlier_spans(&mut self, position: Position, extent: Extent<'_>) {
        let geometry = self.pages.geometry();
        let span_bytes =
            pages::bytes_per_page(geometry, extent.plane) * geometry.background_span_pages as usize;
        let end = self.span_positions.partition_point(|&copied| copied < position) * span_bytes;
        let size = end.saturating_sub(extent.offset as usize).min(extent.bytes.len());
        self.pages.add(1, Extent { bytes: &extent.bytes[..size], ..extent });
    }
}

fn require(is_well_formed: bool) -> Result<(), ImageError> {
    is_well_formed.then_some(()).ok_or(ImageError::Malformed)
}

/// Whether `delta` is made of whole extents, each of which lies within the longest lane.
fn lies_within_lane(delta: &[u8], geometry: &Geometry) -> bool {
    let max_pages = geometry.page_count(geometry.capacity_bytes) as usize;
    let fits = |Extent { plane, offset, bytes }: Extent<'_>| {
        let (unit, end) = (pages::bytes_per_page(geometry, plane), offset as usize + bytes.len());
        let is_aligned = (offset as usize).is_multiple_of(unit) && end.is_multiple_of(unit);
        end <= max_pages * unit && (plane == Plane::Bytes || is_aligned)
    };
    delta::is_whole(delta) && delta::extents(delta).all(fits)
}

fn take_length(input: &mut &[u8], geometry: &Geometry) -> Result<u32, ImageError> {
    take_u32(input).and_then(|it| require(it <= geometry.capacity_bytes).map(|()| it))
}

/// No lane gets near the end of the positions, so counting on from one cannot overflow.
fn take_position(input: &mut &[u8]) -> Result<Position, ImageError> {
    take_u64(input).and_then(|it| require(it < u64::MAX / 2).map(|()| Position(it)))
}

fn take<'a>(input: &mut &'a [u8], size: usize) -> Result<&'a [u8], ImageError> {
    input.split_off(..size).ok_or(ImageError::Malformed)
}

fn take_u32(input: &mut &[u8]) -> Result<u32, ImageError> {
    take(input, 4)?.try_into().map(u32::from_le_bytes).map_err(|_| ImageError::Malformed)
}

fn take_u64(input: &mut &[u8]) -> Result<u64, ImageError> {
    take(input, 8)?.try_into().map(u64::from_le_bytes).map_err(|_| ImageError::Malformed)
}
