//! A set of holes, found by where they lie or by their size.

use smallvec::SmallVec;

use super::sorted_set::SortedSet;
use crate::block::ByteRange;

/// The lane is divided into chunks of this size. A chunk holds a few dozen records, so the edges of
/// its holes fill about one cache line.
const CHUNK_BYTES: u32 = 1 << 15;
/// A chunk's list of edges grows by this many at a time, since doubling would waste memory.
const EDGE_LIST_GROWTH: usize = 16;
/// Smaller holes are never listed, since hardly any record would fit one.
pub const MIN_LISTED_BYTES: u32 = 18;

/// Holes that neither overlap nor touch. Most are too small to be listed by size, and those cost
/// only four bytes each.
#[derive(Clone, Debug, Default)]
pub struct HoleSet {
    chunks: Vec<ChunkEdges>,
    /// The listed holes, each as its size in the high half and its start in the low half.
    by_size: SortedSet,
    bytes: u32,
}

/// The edges in one chunk of the lane, in ascending order. Those that fit lie in this one cache line, whose
/// address is known without a load, so that it can be prefetched.
#[derive(Clone, Debug, Default)]
#[repr(align(64))]
struct ChunkEdges(SmallVec<[HoleEdge; 28]>);

const _: () = assert!(size_of::<ChunkEdges>() == 64);

impl ChunkEdges {
    /// Adds edges that will be next to each other.
    #[inline]
    fn insert<const N: usize>(&mut self, added: [HoleEdge; N]) {
        let edges = &mut self.0;
        if edges.len() + N > edges.capacity() {
            edges.reserve_exact(EDGE_LIST_GROWTH);
        }
        edges.insert_from_slice(edges.partition_point(|&other| other < added[0]), &added);
    }

    /// Removes edges that are next to each other.
    #[inline]
    fn remove<const N: usize>(&mut self, removed: [HoleEdge; N]) {
        let edges = &mut self.0[..];
        let rank = edges.partition_point(|&other| other < removed[0]);
        assert!(edges[rank..].first_chunk() == Some(&removed), "the hole is in the set");
        edges.copy_within(rank + N.., rank);
        let length = edges.len() - N;
        self.0.truncate(length);
        if self.0.capacity() > length + 3 * EDGE_LIST_GROWTH {
            self.0.grow(length + EDGE_LIST_GROWTH);
        }
    }
}

/// The start or the end of a hole: an offset within a chunk, followed by a bit that is set for a
/// start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct HoleEdge(u16);

impl HoleEdge {
    /// The chunk that contains `at`, and the edge at that offset.
    fn at(at: u32, is_start: bool) -> (usize, Self) {
        let offset = (at % CHUNK_BYTES) as u16;
        ((at / CHUNK_BYTES) as usize, Self(offset << 1 | u16::from(is_start)))
    }

    fn both_of(hole: ByteRange) -> [(usize, Self); 2] {
        [Self::at(hole.start, true), Self::at(hole.end, false)]
    }

    fn is_start(self) -> bool {
        self.0 & 1 == 1
    }

    fn position(self, chunk: usize) -> u32 {
        chunk as u32 * CHUNK_BYTES + u32::from(self.0 >> 1)
    }
}

fn size_key(hole: ByteRange) -> u64 {
    u64::from(hole.size()) << 32 | u64::from(hole.start)
}

fn hole_of(size_key: u64) -> ByteRange {
    ByteRange::starting_at(size_key as u32, (size_key >> 32) as u32)
}

impl HoleSet {
    /// The total size of the holes.
    pub fn bytes(&self) -> u32 {
        self.bytes
    }

    /// A block together with the holes on either side of it.
    #[inline]
    pub fn widen(&self, block: ByteRange) -> ByteRange {
        let [(first, end_below), (last, start_above)] =
            [HoleEdge::at(block.start, false), HoleEdge::at(block.end, true)];
        let (lower, upper) = (self.edges_of(first), self.edges_of(last));
        let rank = lower.partition_point(|&edge| edge < end_below);
        let has_hole_below = lower.get(rank) == Some(&end_below);
        // No edge lies within the block, so the next one needs no search.
        let next_rank = if first == last { rank + usize::from(has_hole_below) } else { 0 };
        let mut free = block;
        if has_hole_below {
            free.start = self.edge_below(first, rank);
        }
        if upper.get(next_rank) == Some(&start_above) {
            free.end = self.edge_above(last, next_rank);
        }
        free
    }

    #[inline(always)]
    fn edges_of(&self, chunk: usize) -> &[HoleEdge] {
        self.chunks.get(chunk).map_or(&[], |edges| &edges.0)
    }

    /// The start of the hole whose end is at `rank` in `chunk`.
    #[inline(always)]
    fn edge_below(&self, mut chunk: usize, mut rank: usize) -> u32 {
        while rank == 0 {
            chunk -= 1;
            rank = self.chunks[chunk].0.len();
        }
        self.chunks[chunk].0[rank - 1].position(chunk)
    }

    /// The end of the hole whose start is at `rank` in `chunk`.
    #[inline(always)]
    fn edge_above(&self, mut chunk: usize, rank: usize) -> u32 {
        let mut next_rank = rank + 1;
        while next_rank == self.chunks[chunk].0.len() {
            chunk += 1;
            next_rank = 0;
        }
        self.chunks[chunk].0[next_rank].position(chunk)
    }

    pub fn starting_at(&self, start: u32) -> Option<ByteRange> {
        let (chunk, rank) = self.find(start, true)?;
        Some(ByteRange { start, end: self.edge_above(chunk, rank) })
    }

    pub fn ending_at(&self, end: u32) -> Option<ByteRange> {
        let (chunk, rank) = self.find(end, false)?;
        Some(ByteRange { start: self.edge_below(chunk, rank), end })
    }

    /// The memory that a search for a hole near `at` reads.
    #[inline]
    pub fn edges_near(&self, at: u32) -> Option<&impl Sized> {
        self.chunks.get((at / CHUNK_BYTES) as usize)
    }

    /// The highest hole that ends at or below `ceiling`.
    pub fn below(&self, ceiling: u32) -> Option<ByteRange> {
        let (chunk, edge) = HoleEdge::at(ceiling, true);
        let rank = self.chunks.get(chunk).map_or(0, |it| it.0.partition_point(|&it| it < edge));
        let mut edges = self.down_from(chunk, rank).skip_while(|(_, edge)| edge.is_start());
        Some(ByteRange { end: edges.next()?.0, start: edges.next()?.0 })
    }

    /// The listed holes of at least `size`, ordered by size and then by offset.
    pub fn fitting(&self, size: u32) -> impl Iterator<Item = ByteRange> {
        self.by_size.from(u64::from(size) << 32).map(hole_of)
    }

    /// The first of those.
    #[inline]
    pub fn best_fit(&self, size: u32) -> Option<ByteRange> {
        self.by_size.first_from(u64::from(size) << 32).map(hole_of)
    }

    pub fn insert(&mut self, hole: ByteRange, is_listed: bool) {
        let [(first, start), (last, end)] = HoleEdge::both_of(hole);
        if self.chunks.len() <= last {
            self.chunks.resize_with(last + 1, ChunkEdges::default);
        }
        if first == last {
            self.chunks[first].insert([start, end]);
        } else {
            self.chunks[first].insert([start]);
            self.chunks[last].insert([end]);
        }
        if is_listed {
            self.by_size.insert(size_key(hole));
        }
        self.bytes += hole.size();
    }

    /// Returns whether the hole was listed.
    pub fn remove(&mut self, hole: ByteRange) -> bool {
        let [(first, start), (last, end)] = HoleEdge::both_of(hole);
        if first == last {
            self.chunks[first].remove([start, end]);
        } else {
            self.chunks[first].remove([start]);
            self.chunks[last].remove([end]);
        }
        self.bytes -= hole.size();
        hole.size() >= MIN_LISTED_BYTES && self.by_size.remove(size_key(hole))
    }

    /// Every hole, from the top down.
    pub fn iter(&self) -> impl Iterator<Item = ByteRange> {
        std::iter::successors(self.below(u32::MAX), |hole| self.below(hole.start))
    }

    /// The chunk of an edge and its index in that chunk, if the edge exists.
    fn find(&self, at: u32, is_start: bool) -> Option<(usize, usize)> {
        let (chunk, edge) = HoleEdge::at(at, is_start);
        Some((chunk, self.chunks.get(chunk)?.0.binary_search(&edge).ok()?))
    }

    /// The edges below the one at `rank` in `chunk`, going down, with their positions.
    fn down_from(&self, chunk: usize, rank: usize) -> impl Iterator<Item = (u32, HoleEdge)> {
        let chunks = self.chunks.iter().enumerate().take(chunk + 1).rev();
        chunks.flat_map(move |(number, ChunkEdges(edges))| {
            let below = if number == chunk { &edges[..rank] } else { edges };
            below.iter().rev().map(move |&edge| (edge.position(number), edge))
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn holes_are_found_as_a_plain_search_finds_them(
            mut edges in prop::collection::vec((0..6u32, -2..3i32), 0..24),
            removed: u16,
        ) {
            let position = |(chunk, offset): (u32, i32)| ((chunk + 1) * CHUNK_BYTES).wrapping_add_signed(offset);
            edges.sort_unstable();
            edges.dedup();
            let all = edges.chunks_exact(2).map(|pair| ByteRange { start: position(pair[0]), end: position(pair[1]) });
            let (mut holes, mut plain) = (HoleSet::default(), Vec::new());
            all.clone().rev().for_each(|hole| holes.insert(hole, false));
            for (rank, hole) in all.enumerate() {
                if removed >> rank & 1 == 1 { _ = holes.remove(hole) } else { plain.push(hole) }
            }
            for at in (0..7).flat_map(|chunk| (-3..4).map(move |offset| position((chunk, offset)))) {
                let find = |test: &dyn Fn(ByteRange) -> bool| plain.iter().copied().rfind(|&it| test(it));
                prop_assert_eq!(holes.starting_at(at), find(&|hole| hole.start == at));
                for end in [1, 2, CHUNK_BYTES - 1, CHUNK_BYTES].map(|size| at + size) {
                    if find(&|hole| hole.start < end && at < hole.end).is_none() {
                        let start = find(&|hole| hole.end == at).map_or(at, |hole| hole.start);
                        let widened = ByteRange { start, end: find(&|hole| hole.start == end).map_or(end, |hole| hole.end) };
                        prop_assert_eq!(holes.widen(ByteRange { start: at, end }), widened);
                    }
                }
                prop_assert_eq!(holes.ending_at(at), find(&|hole| hole.end == at));
                prop_assert_eq!(holes.below(at), find(&|hole| hole.end <= at));
            }
        }
    }
}
