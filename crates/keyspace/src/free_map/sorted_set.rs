//! A sorted set of numbers in two levels: a vector of blocks.
//!
//! A lane lists about a thousand holes, however large it is, and they have left the cache by the time of its
//! next write. A B-tree then waits for memory at each of its levels. Here a search reads the short vector,
//! and then all the cache lines of one block at once (journal/142).

/// The numbers in a cache line, and also the lines in a block.
const LINE: usize = 8;
const BLOCK: usize = LINE * LINE;
/// Fills the rest of each block, so it cannot be in the set.
const UNUSED: u64 = u64::MAX;

/// Invariants: no block is full, any two neighbours have at least half a block between them, and the last has
/// the highest bound.
#[derive(Clone, Debug, Default)]
pub struct SortedSet {
    blocks: Vec<Block>,
}

#[derive(Clone, Debug)]
struct Block {
    /// No number here is above this one, and every number of a later block is.
    bound: u64,
    length: usize,
    numbers: Box<[u64; BLOCK]>,
}

impl Block {
    fn new(bound: u64, numbers: &[u64]) -> Self {
        let mut block = Self { bound, length: 0, numbers: Box::new([UNUSED; BLOCK]) };
        block.append(numbers);
        block
    }

    fn append(&mut self, numbers: &[u64]) {
        self.numbers[self.length..][..numbers.len()].copy_from_slice(numbers);
        self.length += numbers.len();
    }

    #[inline]
    fn numbers(&self) -> &[u64] {
        &self.numbers[..self.length]
    }

    /// How many numbers are below `number`. Unlike those of a binary search, the loads do not depend
    /// on each other, and so their cache misses overlap.
    #[inline]
    fn rank(&self, number: u64) -> usize {
        let lines = self.numbers.as_chunks::<LINE>().0;
        let line = lines[..LINE - 1].iter().filter(|line| line[LINE - 1] < number).count();
        line * LINE + lines[line].iter().filter(|&&other| other < number).count()
    }
}

impl SortedSet {
    /// The numbers from `least` on, in ascending order.
    #[inline]
    pub fn from(&self, least: u64) -> impl Iterator<Item = u64> {
        let blocks = self.blocks[self.block_of(least)..].iter();
        blocks.flat_map(move |block| &block.numbers()[block.rank(least)..]).copied()
    }

    /// The first of those.
    #[inline]
    pub fn first_from(&self, least: u64) -> Option<u64> {
        let mut blocks = self.blocks[self.block_of(least)..].iter();
        let block = blocks.next()?;
        let first = block.numbers().get(block.rank(least));
        first.or_else(|| blocks.find_map(|later| later.numbers().first())).copied()
    }

    /// Adds a number that is not in the set.
    pub fn insert(&mut self, number: u64) {
        let index = self.block_of(number);
        let Some(block) = self.blocks.get_mut(index) else {
            return self.blocks.push(Block::new(UNUSED, &[number]));
        };
        let rank = block.rank(number);
        block.numbers.copy_within(rank..block.length, rank + 1);
        (block.numbers[rank], block.length) = (number, block.length + 1);
        if block.length == BLOCK {
            let upper = Block::new(block.bound, &block.numbers[BLOCK / 2..]);
            block.numbers[BLOCK / 2..].fill(UNUSED);
            (block.bound, block.length) = (block.numbers[BLOCK / 2 - 1], BLOCK / 2);
            self.blocks.insert(index + 1, upper);
        }
    }

    /// Returns whether the number was in the set.
    pub fn remove(&mut self, number: u64) -> bool {
        let index = self.block_of(number);
        let Some(block) = self.blocks.get_mut(index) else { return false };
        let rank = block.rank(number);
        if block.numbers[rank] != number {
            return false;
        }
        block.numbers.copy_within(rank + 1..=block.length, rank);
        block.length -= 1;
        if block.length < BLOCK / 2 {
            self.merge_if_sparse(index);
            self.merge_if_sparse(index.saturating_sub(1));
        }
        true
    }

    /// Merges a block with the next, if they are then under half full.
    fn merge_if_sparse(&mut self, index: usize) {
        if let Some([lower, upper]) = self.blocks[index..].first_chunk_mut()
            && lower.length + upper.length < BLOCK / 2
        {
            lower.append(upper.numbers());
            lower.bound = upper.bound;
            self.blocks.remove(index + 1);
        }
    }

    #[inline]
    fn block_of(&self, number: u64) -> usize {
        self.blocks.partition_point(|block| block.bound < number)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Each run of changes fills or empties a range, so blocks split and merge.
        #[test]
        fn it_agrees_with_a_b_tree_and_stays_dense(
            runs in prop::collection::vec((any::<bool>(), 0..600_u64, 0..300_usize, 1..4_usize), 0..20),
        ) {
            let (mut set, mut tree) = (SortedSet::default(), BTreeSet::new());
            for (inserts, first, count, step) in runs {
                for number in (first..).step_by(step).take(count) {
                    if !inserts {
                        prop_assert_eq!(set.remove(number), tree.remove(&number));
                    } else if tree.insert(number) {
                        set.insert(number);
                    }
                    prop_assert_eq!(set.first_from(number), set.from(number).next());
                    prop_assert_eq!(set.from(number).next(), tree.range(number..).next().copied());
                }
                prop_assert!(set.from(first / 2).eq(tree.range(first / 2..).copied()));
                prop_assert!(set.blocks.windows(2).all(|it| it[0].length + it[1].length >= BLOCK / 2));
            }
        }
    }
}
