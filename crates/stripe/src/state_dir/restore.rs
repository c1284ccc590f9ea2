//! Restores a dormant lane from its three files.

use probes::{RarePath, Rule, follows_rule, reach};

use super::file_region::FileRegion;
use super::log_file::{LogError, LogHeader};
use super::undo;
use crate::Geometry;
use crate::delta::{Extent, Plane};
use crate::log::StreamLog;
use crate::pages::{CHECKSUM_BYTES, digest_of};

/// Undoes in the pages the change that was under way, if there was one. [undo-torn-change]
pub fn undo_torn_change(
    header: &LogHeader,
    undo_file: &[u8],
    [bytes, checksums]: [&mut FileRegion; 2],
) -> Result<(), LogError> {
    if !header.is_changing() || !follows_rule(Rule::UndoTornChange) {
        return Ok(());
    }
    let extents = undo::read(undo_file, header.change_id()).ok_or(LogError::Damaged)?;
    for Extent { plane, offset, bytes: old } in extents {
        reach(RarePath::TornChangeUndone);
        let region = if plane == Plane::Bytes { &mut *bytes } else { &mut *checksums };
        let target = region.bytes_mut().get_mut(offset as usize..offset as usize + old.len());
        target.ok_or(LogError::Damaged)?.copy_from_slice(old);
    }
    Ok(())
}

/// Checks that the files are as long as the lane, and have the checksums that the log expects. Each
/// data page is later verified against its checksum, when it is first used. [check-restored]
pub fn check(
    header: &LogHeader,
    streams: &[StreamLog],
    geometry: &Geometry,
    [bytes, checksums]: [&FileRegion; 2],
) -> Result<(), LogError> {
    let pages = geometry.page_count(streams.iter().map(|it| it.length).max().unwrap_or(0));
    let (within, beyond) = (checksums.bytes().split_at_checked(CHECKSUM_BYTES * pages as usize))
        .ok_or(LogError::Damaged)?;
    let is_long_enough = bytes.bytes().len() as u64 >= geometry.bytes_of(pages);
    let is_sound = digest_of(within) == header.sums_digest && digest_of(beyond) == 0
        || !follows_rule(Rule::CheckRestored);
    if is_long_enough && is_sound { Ok(()) } else { Err(LogError::Damaged) }
}
