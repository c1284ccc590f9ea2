//! Restores a dormant lane from its three files.

use probes::{RarePath, Rule, follows_rule, reach};

use super::LaneLabel;
use super::file_region::FileRegion;
use super::log::{LaneLog, LogError, LogRecord};
use crate::delta::Plane;
use crate::page_set::PageSet;
use crate::pages::{LanePages, digest_of};
use crate::parity::DeltaStream;
use crate::{BufferPool, DormantLane, Geometry};

/// The state of a lane as of the last commit in its log.
pub struct LoggedLane {
    pub label: LaneLabel,
    pub file_id: u64,
    pub streams: Vec<DeltaStream>,
    sums_digest: u32,
}

/// Reads the log, and undoes in the pages the change that was under way. [undo-torn-change]
pub fn replay(
    log: &LaneLog,
    [bytes, checksums]: [&mut FileRegion; 2],
) -> Result<LoggedLane, LogError> {
    let records = log.records()?;
    let Some(&LogRecord::Lane { label, file_id, sums_digest }) = records.first() else {
        return Err(LogError::Damaged);
    };
    let mut lane = LoggedLane { label, file_id, streams: Vec::new(), sums_digest };
    let (mut undos, pool) = (Vec::new(), &mut BufferPool::default());
    for record in &records[1..] {
        match *record {
            LogRecord::Undo { plane, offset, old } => {
                undos.push((plane, offset as usize, old));
                continue;
            }
            LogRecord::Delta { sums_digest, .. } => lane.sums_digest = sums_digest,
            _ => {}
        }
        DeltaStream::replay(&mut lane.streams, record, pool).ok_or(LogError::Damaged)?;
        undos.clear();
    }
    for &(plane, offset, old) in undos.iter().rev().filter(|_| follows_rule(Rule::UndoTornChange)) {
        reach(RarePath::TornChangeUndone);
        let region = if plane == Plane::Bytes { &mut *bytes } else { &mut *checksums };
        let target = region.bytes_mut().get_mut(offset..offset + old.len());
        target.ok_or(LogError::Damaged)?.copy_from_slice(old);
    }
    Ok(lane)
}

impl LoggedLane {
    /// Checks that the files are as long as the lane, and have the checksums that the log expects.
    /// Each data page is later verified against its checksum, when it is first used.
    /// [check-restored]
    pub fn check(
        &self,
        geometry: &Geometry,
        [bytes, checksums]: [&FileRegion; 2],
    ) -> Result<(), LogError> {
        let length = self.streams.iter().map(DeltaStream::length).max().unwrap_or(0);
        let pages = geometry.page_count(length);
        let (within, beyond) =
            checksums.bytes().split_at_checked(4 * pages as usize).ok_or(LogError::Damaged)?;
        let is_long_enough = bytes.bytes().len() as u64 >= geometry.bytes_of(pages);
        let is_sound = digest_of(within) == self.sums_digest && digest_of(beyond) == 0
            || !follows_rule(Rule::CheckRestored);
        if is_long_enough && is_sound { Ok(()) } else { Err(LogError::Damaged) }
    }

    pub fn into_dormant(self, pages: LanePages) -> DormantLane {
        let mut lane = DormantLane { pages, streams: self.streams, absent: PageSet::default() };
        lane.pages.mark_restored();
        // The old log may have `Undo` records beyond the lane's length, so a checkpoint must
        // replace it before the files are truncated.
        DeltaStream::checkpoint(&lane.streams, &mut lane.pages);
        lane.pages.resize_to(lane.length());
        lane
    }
}
