//! What the damage to one file of a state directory has cost.
//!
//! The answer comes from the bytes before and after, and recovery has no say in it. So the layout of a
//! log, which `stripe::log::file` draws, is spelt out again here. Whatever is not known to be unused
//! counts as needed.

#[cfg(test)]
mod tests;

use std::ops::Range;

use cluster::{LaneId, MapVersion, StripeId};

use crate::state_dirs::DirSnapshot;

const FORMAT: u64 = 4;
const SLOTS_OFFSET: usize = 64;
const SLOT_BYTES: usize = 32;
const RECORD_HEADER_BYTES: usize = 16;
const FIRST_STREAM_PAIR: usize = 2;
const KEPT_FLAG: u64 = 1 << 31;
const CHANGING_FLAG: u64 = 1 << 30;
const REDOING_FLAG: u64 = 1 << 29;

#[derive(Debug, PartialEq, Eq)]
pub enum FileDamage {
    /// No byte that a lane needs has changed.
    Harmless,
    /// The pages of this lane and origin have failed, and no others.
    OneLane(LaneId, MapVersion),
    /// The files had no readable log to say whose they were.
    Unknown,
}

/// What a log's header says.
struct LogLayout {
    lane: LaneId,
    origin: MapVersion,
    /// The start of the file, the slots in use, and the records that those lead to.
    needed: Vec<Range<usize>>,
    /// Whether every stream has the length 0, and no change is under way.
    is_empty: bool,
}

impl FileDamage {
    /// Compares two snapshots that differ in one file at most.
    pub fn between(before: &DirSnapshot, after: &DirSnapshot) -> Self {
        let mut changed = before.paths().filter(|path| before.file(path) != after.file(path));
        let Some(path) = changed.next() else { return Self::Harmless };
        assert_eq!(changed.next(), None, "{path:?} is not the only file that has changed");
        let sibling = |extension| before.file(&path.with_extension(extension));
        let Some(log) = sibling("log").and_then(LogLayout::of) else { return Self::Unknown };
        let is_zero = |bytes: &[u8]| bytes.iter().all(|&byte| byte == 0);
        let is_harmless = before.file(path).zip(after.file(path)).is_some_and(|(old, new)| {
            if path.extension() == Some("log".as_ref()) {
                log.needed.iter().all(|range| old.get(range.clone()) == new.get(range.clone()))
            } else {
                log.is_empty && sibling("sums").is_some_and(is_zero) && is_zero(new)
            }
        });
        if is_harmless { Self::Harmless } else { Self::OneLane(log.lane, log.origin) }
    }

    /// The same for lanes' files that were written over by older ones. A lane fails if any byte of its
    /// files has changed, and so does one of which another set of files has appeared.
    pub fn of_old_lanes(before: &DirSnapshot, after: &DirSnapshot) -> Vec<Self> {
        let changed = after.paths().filter(|path| before.file(path) != after.file(path));
        let logs = changed.flat_map(|path| {
            [before, after].into_iter().filter_map(|it| it.file(&path.with_extension("log")))
        });
        let failure = |log: LogLayout| Self::OneLane(log.lane, log.origin);
        logs.map(|log| LogLayout::of(log).map_or(Self::Unknown, failure)).collect()
    }
}

impl DirSnapshot {
    /// The lanes that have a log here, each with the origin of its pages.
    pub fn lanes(&self) -> Vec<(LaneId, MapVersion)> {
        let logs = self.paths().filter(|path| path.extension() == Some("log".as_ref()));
        let layouts = logs.filter_map(|path| LogLayout::of(self.file(path)?));
        layouts.map(|log| (log.lane, log.origin)).collect()
    }
}

impl LogLayout {
    fn of(file: &[u8]) -> Option<Self> {
        let number = |offset: usize, bytes: usize| {
            let digits = file.get(offset..offset + bytes)?;
            Some(digits.iter().rfold(0, |high, &byte| high << 8 | u64::from(byte)))
        };
        let index = |offset, bytes| number(offset, bytes).map(|it| it as usize);
        let flags = number(20, 4).filter(|flags| flags & KEPT_FLAG != 0)?;
        number(8, 4).filter(|&format| format == FORMAT)?;
        let slot = |pair| SLOTS_OFFSET + SLOT_BYTES * (2 * pair + (flags >> pair & 1) as usize);
        let label = slot(0);
        let (streams, seams) = (index(label + 27, 1)?, index(label + 28, 4)?);
        let first_floors = FIRST_STREAM_PAIR + streams + seams;
        let pairs = Some(first_floors + streams.div_ceil(2)).filter(|&pairs| pairs <= 30)?;

        let mut needed = Vec::from_iter((0..pairs).map(|it| slot(it)..slot(it) + SLOT_BYTES));
        needed.push(0..SLOTS_OFFSET);
        let mut is_empty = flags & (CHANGING_FLAG | REDOING_FLAG) == 0;
        for stream in (FIRST_STREAM_PAIR..first_floors).map(slot) {
            let mut record = index(stream + 20, 4)?;
            for _ in 0..index(stream + 16, 4).filter(|&count| count < file.len())? {
                needed.push(record..record + RECORD_HEADER_BYTES + index(record + 4, 4)?);
                record = index(record + 8, 4)?;
            }
            is_empty &= number(stream + 24, 4)? == 0;
        }
        let stripe = StripeId(number(label + 24, 2)? as u16);
        let lane = LaneId { stripe, place: number(label + 26, 1)? as u8 };
        Some(Self { lane, origin: MapVersion(number(label + 8, 8)?), needed, is_empty })
    }
}
