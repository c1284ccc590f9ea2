//! A set of pages, as a bitmap.

use crate::geometry::PageSpan;

#[derive(Debug, Default)]
pub struct PageSet {
    words: Vec<u64>,
    count: u32,
}

impl PageSet {
    /// The set of pages `0..count`.
    pub fn below(count: u32) -> Self {
        let mut words = vec![u64::MAX; count as usize / 64];
        words.push((1 << (count % 64)) - 1);
        Self { words, count }
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    #[inline]
    pub fn contains(&self, page: u32) -> bool {
        self.words.get(page as usize / 64).is_some_and(|word| word >> (page % 64) & 1 != 0)
    }

    pub fn insert(&mut self, page: u32) {
        if !self.contains(page) {
            let word = page as usize / 64;
            self.words.resize(self.words.len().max(word + 1), 0);
            self.words[word] |= 1 << (page % 64);
            self.count += 1;
        }
    }

    pub fn remove(&mut self, page: u32) {
        if self.contains(page) {
            self.words[page as usize / 64] &= !(1 << (page % 64));
            self.count -= 1;
            if self.count == 0 {
                self.words = Vec::new();
            }
        }
    }

    /// A mask of the pages of `span` that are in the set.
    pub fn mask(&self, span: PageSpan) -> u64 {
        let word = |index: u32| u128::from(*self.words.get(index as usize).unwrap_or(&0));
        let pair = word(span.first / 64 + 1) << 64 | word(span.first / 64);
        (pair >> (span.first % 64) & ((1 << span.count) - 1)) as u64
    }

    /// The pages with which `span` begins that are all in the set.
    pub fn run_in(&self, span: PageSpan) -> PageSpan {
        PageSpan { count: self.mask(span).trailing_ones(), ..span }
    }

    /// The lowest page in the set at or above `from`.
    pub fn next(&self, from: u32) -> Option<u32> {
        let start = from as usize / 64;
        let rest = self.words.get(start..)?.iter().enumerate();
        rest.map(|(i, &word)| (i, if i == 0 { word & u64::MAX << (from % 64) } else { word }))
            .find(|&(_, word)| word != 0)
            .map(|(i, word)| (start + i) as u32 * 64 + word.trailing_zeros())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn behaves_like_a_set(start in 0..200u32, steps: Vec<(bool, u8)>) {
            let (mut set, mut model) = (PageSet::below(start), BTreeSet::from_iter(0..start));
            for (insert, page) in steps {
                let page = u32::from(page);
                if insert {
                    set.insert(page);
                    model.insert(page);
                } else {
                    set.remove(page);
                    model.remove(&page);
                }
                prop_assert_eq!(set.count() as usize, model.len());
                prop_assert_eq!(set.next(page / 2), model.range(page / 2..).next().copied());
                let span = PageSpan { first: page / 2, count: page % 65 };
                prop_assert!(span.pages_in(set.mask(span)).eq(model.range(span.pages()).copied()));
            }
        }
    }
}
