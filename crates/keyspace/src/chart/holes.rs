//! A set of holes, found by where they lie or by their size.

use std::collections::BTreeSet;

use crate::block::Span;

/// A district is a few dozen records wide, so that its holes fill a cache line or two.
const DISTRICT_BYTES: u32 = 32 * 1024;
/// No record is smaller than this, or none that is worth a search.
pub const LEAST_LISTED_BYTES: u32 = 18;

/// Holes that neither overlap nor touch.
#[derive(Clone, Debug, Default)]
pub struct Holes {
    /// For each district of the lane, the holes that start or end in it, in no order.
    districts: Vec<Vec<Span>>,
    /// The size and then the start of each hole that is offered for use.
    listed: BTreeSet<u64>,
    bytes: u32,
}

fn district(at: u32) -> usize {
    (at / DISTRICT_BYTES) as usize
}

/// Where `hole` is filed: once if it lies within a district, and else twice.
fn districts_of(hole: Span) -> impl Iterator<Item = usize> {
    let (first, last) = (district(hole.start), district(hole.end));
    std::iter::once(first).chain((last != first).then_some(last))
}

fn listing(hole: Span) -> u64 {
    u64::from(hole.size()) << 32 | u64::from(hole.start)
}

impl Holes {
    /// Their total size.
    pub fn bytes(&self) -> u32 {
        self.bytes
    }

    pub fn starting_at(&self, start: u32) -> Option<Span> {
        self.near(start).iter().copied().find(|hole| hole.start == start)
    }

    pub fn ending_at(&self, end: u32) -> Option<Span> {
        self.near(end).iter().copied().find(|hole| hole.end == end)
    }

    /// The highest hole that ends at or below `ceiling`.
    pub fn below(&self, ceiling: u32) -> Option<Span> {
        self.districts.iter().take(district(ceiling) + 1).rev().find_map(|holes| {
            holes.iter().copied().filter(|hole| hole.end <= ceiling).max_by_key(|hole| hole.end)
        })
    }

    /// The listed holes of at least `size`: the smallest first, and of equals the lowest.
    pub fn fitting(&self, size: u32) -> impl Iterator<Item = Span> {
        let listings = self.listed.range(u64::from(size) << 32..);
        listings.map(|&listing| Span::starting(listing as u32, (listing >> 32) as u32))
    }

    pub fn insert(&mut self, hole: Span, is_listed: bool) {
        if self.districts.len() <= district(hole.end) {
            self.districts.resize_with(district(hole.end) + 1, Vec::new);
        }
        districts_of(hole).for_each(|district| self.districts[district].push(hole));
        if is_listed {
            self.listed.insert(listing(hole));
        }
        self.bytes += hole.size();
    }

    /// Tells whether it was listed.
    pub fn remove(&mut self, hole: Span) -> bool {
        for district in districts_of(hole) {
            let holes = &mut self.districts[district];
            holes.swap_remove(holes.iter().position(|&it| it == hole).expect("it is a hole"));
            if holes.capacity() > 4 * holes.len() + 4 {
                holes.shrink_to(2 * holes.len());
            }
        }
        self.bytes -= hole.size();
        hole.size() >= LEAST_LISTED_BYTES && self.listed.remove(&listing(hole))
    }

    /// Every hole, in no order.
    pub fn iter(&self) -> impl Iterator<Item = Span> {
        self.districts.iter().enumerate().flat_map(|(number, holes)| {
            holes.iter().copied().filter(move |hole| district(hole.start) == number)
        })
    }

    fn near(&self, at: u32) -> &[Span] {
        self.districts.get(district(at)).map_or(&[], Vec::as_slice)
    }
}
