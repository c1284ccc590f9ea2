//! A next-fit allocator of the space in a lane's log.
//!
//! Each search begins where the last record ended, so it seldom passes a gap, and the next record can be prefetched.
//! Once a sixteenth of the log has been freed, it begins at the start again. A quiet log therefore keeps reusing the same
//! few kilobytes. A ring would not: one idle stream's last delta would hold its tail back (`journal/942`).

use std::ops::Range;

use zerocopy::IntoBytes;

use crate::LineList;

/// Space is allocated in whole cache lines.
pub const UNIT_BYTES: usize = 64;

/// However long the log, no more than this is freed before the search begins again.
const MAX_PASSED_BYTES: usize = 16 << 10;

/// A bitmap of the units that are in use.
///
/// Invariants: it has no trailing word of zeros, and `next_unit` is not beyond [`Self::end`].
#[derive(Default)]
pub struct LogSpace {
    words: Vec<u64>,
    /// The unit from which all is free.
    end_unit: usize,
    /// Where the next search begins.
    next_unit: usize,
    /// How much has been freed since the search last went back to the start.
    freed_bytes: usize,
}

impl LogSpace {
    /// Allocates `size` bytes, and returns their offset.
    #[inline(always)]
    pub fn allocate(&mut self, size: usize) -> usize {
        let offset = self.next_fit(size);
        self.occupy(offset..offset + size);
        self.next_unit = (offset + size).div_ceil(UNIT_BYTES);
        offset
    }

    /// The offset that [`Self::allocate`] would return.
    #[inline]
    pub fn next_fit(&self, size: usize) -> usize {
        let (units, mut start) = (size.div_ceil(UNIT_BYTES), self.next_unit);
        while let Some(used) = self.next(start..start + units, true) {
            start = self.first_free_from(used);
        }
        start * UNIT_BYTES
    }

    /// The same if the first gap is large enough, as it mostly is.
    #[inline]
    pub fn likely_offset(&self) -> usize {
        self.next_unit * UNIT_BYTES
    }

    /// Marks bytes that start at the edge of a unit as used.
    #[inline(always)]
    pub fn occupy(&mut self, bytes: Range<usize>) {
        let words = bytes.end.div_ceil(64 * UNIT_BYTES);
        if self.words.len() < words {
            self.words.resize(words, 0);
        }
        self.end_unit = self.end_unit.max(bytes.end.div_ceil(UNIT_BYTES));
        for_each_mask(bytes, |word, mask| self.words[word] |= mask);
    }

    #[inline]
    pub fn free(&mut self, bytes: Range<usize>) {
        for_each_mask(bytes.clone(), |word, mask| self.words[word] &= !mask);
        if bytes.end.div_ceil(UNIT_BYTES) == self.end_unit {
            while self.words.pop_if(|word| *word == 0).is_some() {}
            let unused = self.words.last().map_or(0, |word| word.leading_zeros() as usize);
            self.end_unit = 64 * self.words.len() - unused;
        }
        self.freed_bytes += bytes.len();
        // The gaps that the search has passed would otherwise make the log grow.
        let has_many_gaps = self.freed_bytes >= (self.end() / 16).min(MAX_PASSED_BYTES);
        if has_many_gaps || self.next_unit > self.end_unit {
            self.freed_bytes = 0;
            self.next_unit = self.first_free_from(0);
        }
    }

    /// The offset from which all is free.
    #[inline]
    pub fn end(&self) -> usize {
        self.end_unit * UNIT_BYTES
    }

    /// Lists the part of the bitmap where the next search begins.
    #[inline(always)]
    pub fn list_lines(&self, lines: &mut LineList) {
        lines.push_byte(self.words.as_bytes(), self.next_unit / 8);
    }

    pub fn shrink_buffers(&mut self) {
        self.words.shrink_to(8);
    }

    #[inline]
    fn first_free_from(&self, unit: usize) -> usize {
        self.next(unit..self.end_unit, false).unwrap_or(self.end_unit)
    }

    /// The first of some units that `is_used`, or is not, within the bitmap.
    #[inline]
    fn next(&self, units: Range<usize>, is_used: bool) -> Option<usize> {
        let mut unit = units.start;
        while unit < units.end {
            let word = *self.words.get(unit / 64)?;
            let found = (if is_used { word } else { !word }) >> (unit % 64);
            if found != 0 {
                return Some(unit + found.trailing_zeros() as usize).filter(|&it| it < units.end);
            }
            unit = (unit | 63) + 1;
        }
        None
    }
}

/// Visits the words of the bitmap that a range of bytes lies in, each with the mask of its units.
#[inline(always)]
fn for_each_mask(bytes: Range<usize>, mut visit: impl FnMut(usize, u64)) {
    let (first, last) = (bytes.start / UNIT_BYTES, (bytes.end - 1) / UNIT_BYTES);
    let mut mask = u64::MAX << (first % 64);
    for word in first / 64..last / 64 {
        visit(word, std::mem::replace(&mut mask, u64::MAX));
    }
    visit(last / 64, mask & (u64::MAX >> (63 - last % 64)));
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    proptest! {
        #[test]
        fn every_allocation_takes_the_next_gap_that_fits(
            steps in prop::collection::vec((1_usize..9000, any::<Option<Index>>()), 1..60),
        ) {
            let (mut space, mut live) = (LogSpace::default(), Vec::<Range<usize>>::new());
            let (mut next, mut freed_bytes) = (0, 0);
            for (size, freed) in steps {
                let is_free = |&at: &usize| live.iter().all(|it| it.end <= at || at + size <= it.start);
                let expected = (next..).step_by(UNIT_BYTES).find(is_free).unwrap();
                prop_assert_eq!(space.allocate(size), expected);
                live.push(expected..expected + size);
                next = (expected + size).next_multiple_of(UNIT_BYTES);
                let freed = freed.map(|it| live.swap_remove(it.index(live.len())));
                let end = live.iter().map(|it| it.end).max().unwrap_or(0).next_multiple_of(UNIT_BYTES);
                if let Some(freed) = freed {
                    freed_bytes += freed.len();
                    space.free(freed);
                    if freed_bytes >= (end / 16).min(MAX_PASSED_BYTES) || next > end {
                        next = 0;
                        freed_bytes = 0;
                    }
                }
                prop_assert_eq!(space.end(), end);
            }
        }
    }

    /// Six streams whose deltas are saved in order, of which one stalls halfway.
    #[test]
    fn a_busy_log_stays_near_the_size_of_its_deltas_though_a_stream_stalls() {
        let (mut space, mut streams) = (LogSpace::default(), vec![VecDeque::new(); 6]);
        let (mut live_bytes, mut most_live_bytes, mut longest) = (0, 0, 0);
        for step in 0..60_000_usize {
            let noise = crate::xxh3(&step.to_le_bytes()) as usize;
            let size = UNIT_BYTES * (2 + noise % (2 << ((noise >> 8) % 6)));
            let stream = &mut streams[(noise >> 32) % if step < 30_000 { 6 } else { 5 }];
            let offset = space.allocate(size);
            stream.push_back(offset..offset + size);
            live_bytes += size;
            most_live_bytes = most_live_bytes.max(live_bytes);
            longest = longest.max(space.end());
            if stream.len() > 20 {
                live_bytes -= stream[0].len();
                space.free(stream.pop_front().unwrap());
            }
        }
        assert!(longest < most_live_bytes * 4 / 3, "{longest} for {most_live_bytes}");
    }
}
