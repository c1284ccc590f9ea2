//! When each of a node's keys was last used. That is kept outside the lanes, so a read makes no delta.
//!
//! Time is cut into *periods*, and a use writes the present period's number into three one-byte *cells*, which the key's
//! hash chooses within one cache line. Other keys may write those cells later, so the key was last used no later than the
//! earliest of the three. A key can therefore look more recently used than it is, but never less (journal/3351).
//!
//! There are few numbers, so neighbouring periods are merged as they age. A sweep then rewrites their cells, after which
//! the numbers are used again.

use std::time::Duration;

use cluster::MonoTime;

const LINE_CELLS: usize = 64;
const SEGMENT_LINES: usize = 1024;
/// The table grows, shrinks and is swept by segments, so that none of that makes a long turn.
const SEGMENT_BYTES: usize = SEGMENT_LINES * LINE_CELLS;
const MAX_SEGMENTS: usize = 1 << 16;
const RESIZED_SEGMENTS_PER_TICK: usize = 4;
/// A sweep takes at most about this many ticks. It does one segment in each, unless that would take longer.
const MAX_SWEEP_TICKS: usize = 1024;
/// How many numbers one sweep frees.
const PERIODS_PER_SWEEP: usize = 32;

/// The number of a period. Zero stands for all the time before the table was made.
type Period = u8;

#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Line([Period; LINE_CELLS]);

type Segment = Box<[Line; SEGMENT_LINES]>;

/// Invariant: each number but zero is the present period's, or is in exactly one of `past`, `merged` and `free`.
pub struct UseMarks {
    /// Addressed by linear hashing: a segment that is missing is stood in for by the one that it would be split from.
    segments: Vec<Segment>,
    /// One less than the least power of two that is not below the number of segments.
    segment_mask: usize,
    present: Period,
    ticks_of_present: usize,
    /// When each period ended. The present one ends at the latest tick.
    ends: [MonoTime; 256],
    /// Oldest first.
    past: Vec<Period>,
    /// The periods that the sweep under way replaces, and what it replaces each number with.
    merged: Vec<Period>,
    successors: [Period; 256],
    swept_segments: usize,
    free: Vec<Period>,
}

impl Default for UseMarks {
    fn default() -> Self {
        Self {
            segments: vec![copy_of(&[Line([0; LINE_CELLS]); SEGMENT_LINES])],
            segment_mask: 0,
            present: 1,
            ticks_of_present: 0,
            ends: [MonoTime(0); 256],
            past: Vec::new(),
            merged: Vec::new(),
            successors: std::array::from_fn(|period| period as Period),
            swept_segments: 0,
            free: (2..=Period::MAX).collect(),
        }
    }
}

impl UseMarks {
    /// Notes that the key with this hash is used now.
    #[inline(always)]
    pub fn mark(&mut self, hash: u64) {
        let segment = self.segment_of(hash);
        let line = &mut self.segments[segment][line_of(hash)];
        for cell in cells_of(hash) {
            line.0[cell] = self.present;
        }
    }

    /// The memory to prefetch for [`Self::mark`].
    #[inline(always)]
    pub fn line(&self, hash: u64) -> &Line {
        &self.segments[self.segment_of(hash)][line_of(hash)]
    }

    /// For at least this long, as of the latest tick, the key with this hash has not been used. Only the uses `since` some
    /// time are known to have been marked.
    pub fn idle(&self, hash: u64, since: MonoTime) -> Duration {
        let ends = cells_of(hash).map(|cell| self.end_of(self.line(hash).0[cell]));
        self.end_of(self.present) - ends.into_iter().min().expect("a key has cells").max(since)
    }

    pub fn size_bytes(&self) -> usize {
        self.segments.len() * SEGMENT_BYTES
    }

    /// Moves time on, and takes the table a step towards `wanted_bytes`.
    pub fn tick(&mut self, now: MonoTime, wanted_bytes: usize) {
        self.ends[usize::from(self.present)] = now;
        self.resize((wanted_bytes / SEGMENT_BYTES).clamp(1, MAX_SEGMENTS));
        let segments_per_tick = self.segments.len().div_ceil(MAX_SWEEP_TICKS);
        self.sweep(segments_per_tick);

        // Periods begin no faster than sweeps free their numbers.
        self.ticks_of_present += 1;
        let sweep_ticks = self.segments.len().div_ceil(segments_per_tick);
        if self.ticks_of_present * PERIODS_PER_SWEEP >= sweep_ticks
            && let Some(next) = self.free.pop()
        {
            self.past.push(std::mem::replace(&mut self.present, next));
            self.ends[usize::from(next)] = now;
            self.ticks_of_present = 0;
        }
        if self.merged.is_empty() && self.free.len() <= PERIODS_PER_SWEEP {
            (0..PERIODS_PER_SWEEP).for_each(|_| self.merge_one_period(now));
        }
    }

    #[inline(always)]
    fn segment_of(&self, hash: u64) -> usize {
        let segment = (hash >> 40) as usize & self.segment_mask;
        if segment < self.segments.len() { segment } else { segment & (self.segment_mask >> 1) }
    }

    fn end_of(&self, period: Period) -> MonoTime {
        self.ends[usize::from(self.successors[usize::from(period)])]
    }

    /// Merges a period into the next, where that shortens idle times by the smallest share.
    fn merge_one_period(&mut self, now: MonoTime) {
        let loss = |index: usize| {
            let [start, end] = [index - 1, index + 1].map(|it| self.end_of(self.past[it]));
            (end - start).as_secs_f64() / (now - start).as_secs_f64().max(f64::MIN_POSITIVE)
        };
        let losses = (1..self.past.len() - 1).map(|index| (index, loss(index)));
        let (index, _) = losses.min_by(|a, b| a.1.total_cmp(&b.1)).expect("most periods are past");
        let (period, next) = (self.past.remove(index), self.past[index]);
        self.successors.iter_mut().filter(|it| **it == period).for_each(|it| *it = next);
        self.merged.push(period);
    }

    fn sweep(&mut self, segments: usize) {
        if self.merged.is_empty() {
            return;
        }
        for segment in self.segments.iter_mut().skip(self.swept_segments).take(segments) {
            for line in segment.iter_mut() {
                line.0 = line.0.map(|cell| self.successors[usize::from(cell)]);
            }
        }
        self.swept_segments += segments;
        if self.swept_segments >= self.segments.len() {
            self.merged.iter().for_each(|&period| self.successors[usize::from(period)] = period);
            self.free.append(&mut self.merged);
            self.swept_segments = 0;
        }
    }

    /// The table shrinks only once it is a quarter too large, since each change blurs it.
    fn resize(&mut self, wanted: usize) {
        for _ in 0..RESIZED_SEGMENTS_PER_TICK {
            let count = self.segments.len();
            if count < wanted {
                self.segments.push(copy_of(&self.segments[parent_of(count)]));
            } else if count > wanted + wanted / 4 {
                self.fold_last_segment();
            }
        }
        self.segment_mask = self.segments.len().next_power_of_two() - 1;
    }

    /// Each cell of the last segment's parent keeps the later of the two periods.
    fn fold_last_segment(&mut self) {
        let last = self.segments.pop().expect("one segment stays");
        let ends: [_; 256] = std::array::from_fn(|period| {
            (self.end_of(period as Period), period as Period == self.present)
        });
        let parent = parent_of(self.segments.len());
        let cells = self.segments[parent].iter_mut().flat_map(|line| &mut line.0);
        for (cell, other) in cells.zip(last.iter().flat_map(|line| line.0)) {
            if ends[usize::from(other)] > ends[usize::from(*cell)] {
                // The sweep may have passed the parent.
                *cell = self.successors[usize::from(other)];
            }
        }
    }
}

fn copy_of(lines: &[Line; SEGMENT_LINES]) -> Segment {
    Box::<[Line]>::from(&lines[..]).try_into().ok().expect("the length is the same")
}

/// The segment that `segment` is split from.
fn parent_of(segment: usize) -> usize {
    segment - (1 << segment.ilog2())
}

#[inline(always)]
fn line_of(hash: u64) -> usize {
    usize::from(hash as u16) / LINE_CELLS
}

#[inline(always)]
fn cells_of(hash: u64) -> [usize; 3] {
    [hash, hash >> 16, hash >> 24].map(|bits| bits as usize % LINE_CELLS)
}

#[cfg(test)]
mod tests {
    use keyspace::SeededHash;

    use super::*;

    const TICK: Duration = Duration::from_millis(100);

    fn hash_of(key: usize) -> u64 {
        SeededHash::of(&key.to_le_bytes(), 7).value()
    }

    /// Uses `per_tick` random keys in each tick, and returns each key's true and reported idle time.
    fn idle_times(
        keys: usize,
        (ticks, per_tick): (usize, usize),
        bytes_at: impl Fn(usize) -> usize,
    ) -> Vec<(Duration, Duration)> {
        let (mut marks, mut now) = (UseMarks::default(), MonoTime(0));
        let mut used_at = vec![now; keys];
        for tick in 0..ticks {
            for nth in 0..per_tick {
                let key = hash_of(!(tick * per_tick + nth)) as usize % keys;
                marks.mark(hash_of(key));
                used_at[key] = now;
            }
            now = now + TICK;
            marks.tick(now, bytes_at(tick));
        }
        (0..keys).map(|key| (now - used_at[key], marks.idle(hash_of(key), MonoTime(0)))).collect()
    }

    #[test]
    fn no_key_looks_less_recently_used_than_it_is_however_the_table_is_resized() {
        let bytes_at = |tick: usize| (1 + hash_of(tick / 7) as usize % 11) * SEGMENT_BYTES;
        for ticks in [1, 230, 250, 700] {
            let times = idle_times(30_000, (ticks, 100), bytes_at);
            assert!(times.iter().all(|(truth, shown)| shown <= truth));
        }
    }

    #[test]
    fn with_eight_cells_for_each_key_most_times_are_right_to_a_tenth() {
        let times = idle_times(SEGMENT_BYTES / 8, (6000, 5), |_| SEGMENT_BYTES);
        let is_close = |(truth, shown): &&(Duration, Duration)| *shown + TICK >= truth.mul_f64(0.9);
        assert!(times.iter().filter(is_close).count() > times.len() * 95 / 100);
    }
}
