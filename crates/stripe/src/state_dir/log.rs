//! A lane's write-ahead log, which lets its files be opened after a kill at any instruction.
//!
//! ```text
//! | "swlanlog" | format: u32 | check: u32 | start: u32 | end: u32 | ... | the live records | ...
//! record  | length: u32 | checksum: u32 | a `LogRecord`, in postcard's encoding |
//! ```
//!
//! The first 16 bytes mean the same in every format. The format is also stored four times inverted, so that
//! damage to it is not mistaken for another release's work, which a node refuses to start on.
//!
//! The live records begin with a *checkpoint*: the lane's label, and each stream's position and
//! unsaved deltas. Every later change goes in three steps.
//!
//! 1. Before any byte of the pages is overwritten, an `Undo` record holds its old value. An XOR that
//!    was half done can be neither finished nor reversed without that.
//! 2. The pages change.
//! 3. A `Delta` record, or a new checkpoint, commits the change.
//!
//! A record counts once `start` and `end` take it in, which is a single store. A process that is killed
//! loses no store that it has executed, so nothing is ever flushed: the compiler must only be kept from
//! reordering the steps. To restore a lane is to apply the `Undo` records after the last commit.

use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{Ordering, compiler_fence};

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::LaneLabel;
use super::file_region::FileRegion;
use crate::delta::Plane;
use crate::region::populate;
use crate::{Incarnation, Position};

const MAGIC: [u8; 8] = *b"swlanlog";
/// The format of a lane's three files.
pub const FILE_FORMAT: u32 = 1;
const BOUNDS_OFFSET: usize = 16;
const HEADER_BYTES: usize = 64;
const FRAME_BYTES: usize = 8;
/// The most that a record takes beyond its payload, which is a delta's extents or the old bytes.
const MAX_RECORD_OVERHEAD_BYTES: usize = 128;
/// A checkpoint is due once the log is this long, and twice as long as the last checkpoint. The
/// limit is low so that the logs of all a node's lanes stay in the processor's cache.
const CHECKPOINT_BYTES: usize = 24 << 10;
/// The file is allocated in steps of this size, since each takes two system calls.
const GROWTH_BYTES: usize = 16 << 10;
/// Room for the largest change and all that is unsaved before it, several times over.
pub const LOG_CAPACITY_BYTES: usize = 2 << 30;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum LogRecord<'a> {
    /// Begins a checkpoint. `file_id` identifies the lane's three files, and `sums_digest` is the
    /// XOR of all its page checksums. Together they tie the log to the other two files.
    Lane {
        label: LaneLabel,
        #[serde(with = "postcard::fixint::le")]
        file_id: u64,
        sums_digest: u32,
    },
    /// One data lane's stream at its stable mark. `is_owner` is set if the files hold that data
    /// lane itself, written by its owner.
    Stream {
        lane: u8,
        factor: u8,
        is_owner: bool,
        author: Incarnation,
        stable: Position,
        length: u32,
    },
    /// The stream's next delta, which has already been added to the pages.
    Delta {
        lane: u8,
        author: Incarnation,
        stable: Position,
        length: u32,
        sums_digest: u32,
        #[serde(with = "serde_bytes")]
        extents: &'a [u8],
    },
    /// The stream's stable mark has risen, or a new owner has confirmed it.
    Mark { lane: u8, author: Incarnation, stable: Position },
    /// The bytes at `offset` before a change overwrote them. `plane` says whether they belong to
    /// the pages or to their checksums.
    Undo {
        plane: Plane,
        offset: u32,
        #[serde(with = "serde_bytes")]
        old: &'a [u8],
    },
}

impl LogRecord<'_> {
    fn max_bytes(&self) -> usize {
        let payload = match self {
            Self::Delta { extents: payload, .. } | Self::Undo { old: payload, .. } => payload.len(),
            _ => 0,
        };
        payload + MAX_RECORD_OVERHEAD_BYTES
    }
}

/// Why a log cannot be read.
#[derive(Debug)]
pub enum LogError {
    /// The lane lacked some pages, so its log was not being kept.
    Incomplete,
    Damaged,
    UnknownFormat(u32),
    Io(std::io::Error),
}

pub struct LaneLog {
    region: FileRegion,
    /// The live records. The range is empty while the log is not being kept.
    live: Range<usize>,
    /// Where the last commit ends.
    committed_end: usize,
    checkpoint_bytes: usize,
}

impl LaneLog {
    /// Starts a log with no records, if the file system has room for one.
    pub fn create(mut region: FileRegion) -> Option<Self> {
        region.try_allocate(0..HEADER_BYTES).then_some(())?;
        region.resize(HEADER_BYTES);
        region.bytes_mut()[8..12].copy_from_slice(&FILE_FORMAT.to_le_bytes());
        region.bytes_mut()[12..16].copy_from_slice(&[!FILE_FORMAT as u8; 4]);
        region.bytes_mut()[..8].copy_from_slice(&MAGIC);
        Some(Self { region, live: 0..0, committed_end: 0, checkpoint_bytes: 0 })
    }

    /// Whether the file at `path` is a log of this format with no live records.
    pub fn is_abandoned(path: &Path) -> bool {
        let mut header = [0; BOUNDS_OFFSET + 8];
        File::open(path).and_then(|mut file| file.read_exact(&mut header)).is_ok()
            && header[8..12] == FILE_FORMAT.to_le_bytes()
            && header[BOUNDS_OFFSET..] == [0; 8]
    }

    pub fn open(region: FileRegion) -> Result<Self, LogError> {
        let header = region.bytes().first_chunk::<HEADER_BYTES>().ok_or(LogError::Incomplete)?;
        let word = |offset: usize| u32::from_le_bytes(header.as_chunks().0[offset / 4]);
        let live = word(BOUNDS_OFFSET) as usize..word(BOUNDS_OFFSET + 4) as usize;
        let is_sound = |&format: &u8| header[..8] == MAGIC && header[12..16] == [!format; 4];
        let format = u8::try_from(word(8)).ok().filter(is_sound).map(u32::from);
        match format {
            Some(format) if format != FILE_FORMAT => Err(LogError::UnknownFormat(format)),
            _ if live == (0..0) => Err(LogError::Incomplete),
            Some(_) if region.bytes().get(live.clone()).is_some() => {
                Ok(Self { committed_end: live.end, checkpoint_bytes: 0, live, region })
            }
            _ => Err(LogError::Damaged),
        }
    }

    /// The live records, in order.
    pub fn records(&self) -> Result<Vec<LogRecord<'_>>, LogError> {
        let (mut rest, mut records) = (&self.region.bytes()[self.live.clone()], Vec::new());
        while !rest.is_empty() {
            let (frame, after) =
                rest.split_first_chunk::<FRAME_BYTES>().ok_or(LogError::Damaged)?;
            let frame = u64::from_le_bytes(*frame);
            let (body, after) =
                after.split_at_checked(frame as u32 as usize).ok_or(LogError::Damaged)?;
            let record = postcard::from_bytes(body).map_err(|_| LogError::Damaged)?;
            if (frame >> 32) as u32 != checksum(body) {
                return Err(LogError::Damaged);
            }
            records.push(record);
            rest = after;
        }
        Ok(records)
    }

    /// Whether the log is recording changes, so that the lane could be restored after a kill.
    #[inline]
    pub fn is_kept(&self) -> bool {
        self.live.end != 0
    }

    /// Whether the file system ran out of space, so that part of the log is in private memory.
    pub fn has_spilled(&self) -> bool {
        self.region.has_spilled()
    }

    pub fn write_back(&mut self) {
        self.region.write_back();
    }

    pub fn size_bytes(&self) -> usize {
        self.region.bytes().len()
    }

    /// Whether the log has no checkpoint, has grown long enough for the next, or is far longer than
    /// a lane with `unsaved_bytes` of deltas needs.
    #[inline]
    pub fn wants_checkpoint(&self, unsaved_bytes: usize) -> bool {
        // A checkpoint copies every unsaved delta. Straight after a large one, it would lengthen an
        // already long turn and hardly shorten the log, while once that is saved it costs nothing.
        let due_bytes = CHECKPOINT_BYTES.max(2 * self.checkpoint_bytes).max(3 * unsaved_bytes);
        !self.is_kept() || self.live.len() > due_bytes || self.is_bloated(unsaved_bytes)
    }

    /// Adds a record. Any record but an `Undo` commits the change that is under way.
    #[inline]
    pub fn append(&mut self, record: &LogRecord<'_>) {
        let end = self.write(self.live.end, record);
        self.publish(self.live.start..end);
        if !matches!(record, LogRecord::Undo { .. }) {
            self.committed_end = self.live.end;
        }
    }

    /// Forgets the `Undo` records of a change that has been reversed in the pages.
    #[inline]
    pub fn roll_back(&mut self) {
        self.publish(self.live.start..self.committed_end);
        if self.is_bloated(self.live.len()) {
            self.truncate();
        }
    }

    /// Replaces all the records, which commits the change that is under way. The new ones go before
    /// the old if they fit there, and else after them.
    pub fn checkpoint(&mut self, records: &[LogRecord<'_>]) {
        let most_bytes: usize = records.iter().map(LogRecord::max_bytes).sum();
        let fits_before =
            |log: &Self| !log.is_kept() || HEADER_BYTES + most_bytes <= log.live.start;
        self.write_checkpoint(
            if fits_before(self) { HEADER_BYTES } else { self.live.end },
            records,
        );
        // A node has many logs, so none may keep the length that one large change gave it.
        if self.is_bloated(self.checkpoint_bytes) && fits_before(self) {
            self.write_checkpoint(HEADER_BYTES, records);
        }
        if self.size_bytes() > self.live.end + 3 * CHECKPOINT_BYTES {
            self.truncate();
        }
    }

    /// Frees all that follows the live records. There are none if the log has just spilled.
    fn truncate(&mut self) {
        self.region.resize(self.live.end.max(HEADER_BYTES));
    }

    fn write_checkpoint(&mut self, start: usize, records: &[LogRecord<'_>]) {
        let end = records.iter().fold(start, |end, record| self.write(end, record));
        self.publish(start..end);
        (self.committed_end, self.checkpoint_bytes) = (self.live.end, end - start);
    }

    #[inline]
    fn is_bloated(&self, needed_bytes: usize) -> bool {
        self.size_bytes() > 4 * CHECKPOINT_BYTES + 8 * needed_bytes
    }

    /// Stops keeping the log. The lane cannot be restored until the next checkpoint.
    pub fn abandon(&mut self) {
        self.publish(0..0);
        self.committed_end = 0;
    }

    /// Writes a record outside the live range, and returns the offset of its end.
    #[inline]
    fn write(&mut self, start: usize, record: &LogRecord<'_>) -> usize {
        let limit = start + record.max_bytes();
        if limit > self.size_bytes() {
            self.region.allocate(0..limit.next_multiple_of(GROWTH_BYTES));
            populate(self.region.map(), self.size_bytes()..limit);
            self.region.resize(limit);
        }
        let (frame, space) = self.region.bytes_mut()[start..limit].split_at_mut(FRAME_BYTES);
        let body = postcard::to_slice(record, space).expect("a record keeps within its bound");
        let word = u64::from(checksum(body)) << 32 | body.len() as u64;
        frame.copy_from_slice(&word.to_le_bytes());
        start + FRAME_BYTES + body.len()
    }

    /// Sets the live range with one store, ordered after every earlier store and before every later
    /// one.
    #[inline]
    #[allow(unsafe_code)]
    fn publish(&mut self, live: Range<usize>) {
        self.live = if self.has_spilled() { 0..0 } else { live };
        let bounds = (self.live.end as u64) << 32 | self.live.start as u64;
        let word = self.region.bytes_mut()[BOUNDS_OFFSET..][..8].as_mut_ptr().cast::<u64>();
        probes::crash_point();
        compiler_fence(Ordering::SeqCst);
        // SAFETY: the eight bytes are ours alone, and aligned since a mapping starts on a page.
        unsafe { word.write_volatile(bounds.to_le()) };
        compiler_fence(Ordering::SeqCst);
        probes::crash_point();
    }
}

#[inline]
fn checksum(body: &[u8]) -> u32 {
    XxHash3_64::oneshot(body) as u32
}
