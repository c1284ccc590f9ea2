//! A first-fit allocator of the space in a lane's log.
//!
//! A log usually holds a few deltas, each for a fraction of a millisecond. Taking the lowest free
//! address keeps reusing the same few kilobytes, which stay in the CPU's cache. A ring would not:
//! one idle stream's last delta would hold its tail back (journal/060).

use std::ops::Range;

/// Space is allocated in whole cache lines.
pub const UNIT_BYTES: usize = 64;

/// A bitmap of the units that are in use. It has no trailing word of zeros.
#[derive(Default)]
pub struct LogSpace {
    words: Vec<u64>,
}

impl LogSpace {
    /// Allocates `size` bytes, and returns their offset.
    #[inline]
    pub fn allocate(&mut self, size: usize) -> usize {
        let offset = self.first_fit(size);
        self.occupy(offset..offset + size);
        offset
    }

    /// The offset that [`Self::allocate`] would return.
    #[inline]
    pub fn first_fit(&self, size: usize) -> usize {
        let units = size.div_ceil(UNIT_BYTES);
        let mut start = self.next(0, false).unwrap_or(64 * self.words.len());
        while let Some(used) = self.next(start, true).filter(|&used| used < start + units) {
            start = self.next(used, false).unwrap_or(64 * self.words.len());
        }
        start * UNIT_BYTES
    }

    /// Marks bytes that start at the edge of a unit as used.
    #[inline]
    pub fn occupy(&mut self, bytes: Range<usize>) {
        let words = bytes.end.div_ceil(64 * UNIT_BYTES);
        if self.words.len() < words {
            self.words.resize(words, 0);
        }
        masks(bytes).for_each(|(word, mask)| self.words[word] |= mask);
    }

    #[inline]
    pub fn free(&mut self, bytes: Range<usize>) {
        masks(bytes).for_each(|(word, mask)| self.words[word] &= !mask);
        while self.words.pop_if(|word| *word == 0).is_some() {}
    }

    /// The offset from which all is free.
    #[inline]
    pub fn end(&self) -> usize {
        let unused = self.words.last().map_or(0, |word| word.leading_zeros() as usize);
        (64 * self.words.len() - unused) * UNIT_BYTES
    }

    pub fn shrink_buffers(&mut self) {
        self.words.shrink_to(8);
    }

    /// The first unit from `unit` on that `is_used`, or is not, within the bitmap.
    #[inline]
    fn next(&self, unit: usize, is_used: bool) -> Option<usize> {
        let mut candidates = u64::MAX << (unit % 64);
        for (index, &word) in self.words.iter().enumerate().skip(unit / 64) {
            let found = candidates & if is_used { word } else { !word };
            if found != 0 {
                return Some(64 * index + found.trailing_zeros() as usize);
            }
            candidates = u64::MAX;
        }
        None
    }
}

/// The words of the bitmap that a range of bytes lies in, each with the mask of its units.
#[inline]
fn masks(bytes: Range<usize>) -> impl Iterator<Item = (usize, u64)> {
    let (first, last) = (bytes.start / UNIT_BYTES, (bytes.end - 1) / UNIT_BYTES);
    (first / 64..last / 64 + 1).map(move |word| {
        let (low, high) = (first.saturating_sub(64 * word), (last - 64 * word).min(63));
        (word, u64::MAX << low & u64::MAX >> (63 - high))
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    proptest! {
        #[test]
        fn every_allocation_takes_the_lowest_gap_that_fits(
            steps in prop::collection::vec((1_usize..9000, any::<Option<Index>>()), 1..60),
        ) {
            let (mut space, mut live) = (LogSpace::default(), Vec::<Range<usize>>::new());
            for (size, freed) in steps {
                let is_free = |&at: &usize| live.iter().all(|it| it.end <= at || at + size <= it.start);
                let lowest = (0..).step_by(UNIT_BYTES).find(is_free).unwrap();
                prop_assert_eq!(space.allocate(size), lowest);
                live.push(lowest..lowest + size);
                if let Some(freed) = freed {
                    space.free(live.swap_remove(freed.index(live.len())));
                }
                let end = live.iter().map(|it| it.end).max().unwrap_or(0);
                prop_assert_eq!(space.end(), end.next_multiple_of(UNIT_BYTES));
            }
        }
    }
}
