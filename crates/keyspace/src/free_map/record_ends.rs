//! Where the records of a lane ended when its survey read the index, so that it can read them in the heap's order.

/// Ends are grouped by stretches of this size, so that each takes two bytes and only a few are sorted at once.
const STRETCH_BITS: u32 = 16;
/// One step seldom covers more stretches. After a rollback, it asks for them again.
const KEPT_STRETCHES: usize = 16;

/// It need not be complete, and outlives a rollback. An end is still that of its record while it lies in an unknown range,
/// since a block leaves those before it is moved or freed.
#[derive(Clone, Debug, Default)]
pub struct RecordEnds {
    stretches: Vec<Vec<u16>>,
    freed_stretches: usize,
    /// The stretches up to this one are sorted.
    sorted_stretch: Option<usize>,
}

impl RecordEnds {
    #[inline]
    pub fn add(&mut self, end: u32) {
        let stretch = (end >> STRETCH_BITS) as usize;
        if stretch >= self.stretches.len() {
            self.stretches.resize_with(stretch + 1, Vec::new);
        }
        let ends = &mut self.stretches[stretch];
        // Doubling would waste a third of the memory.
        if ends.len() == ends.capacity() {
            ends.reserve_exact(16 + ends.len() / 4);
        }
        ends.push(end as u16);
        self.sorted_stretch = None;
    }

    /// Up to `most` of the ends from `start` on, in ascending order. Those far before it are forgotten.
    pub fn next_from(&mut self, start: u32, most: usize) -> Vec<u32> {
        let first = ((start >> STRETCH_BITS) as usize).min(self.stretches.len());
        let spent = first.saturating_sub(KEPT_STRETCHES);
        self.stretches[self.freed_stretches.min(spent)..spent].fill(Vec::new());
        self.freed_stretches = spent;
        for (stretch, ends) in self.stretches.iter_mut().enumerate().skip(first) {
            if self.sorted_stretch.is_none_or(|sorted| sorted < stretch) {
                ends.sort_unstable();
                ends.dedup();
                self.sorted_stretch = Some(stretch);
            }
            let whole = |end: &u16| (stretch as u32) << STRETCH_BITS | u32::from(*end);
            let later = &ends[ends.partition_point(|end| whole(end) < start)..];
            if !later.is_empty() {
                return later.iter().take(most).map(whole).collect();
            }
        }
        Vec::new()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ends_come_in_order_and_once_however_they_were_added() {
        let mut ends = RecordEnds::default();
        [300_000, 7, 65_536, 9, 7, 65_535].into_iter().for_each(|end| ends.add(end));
        assert_eq!(ends.next_from(0, 2), [7, 9]);
        assert_eq!(ends.next_from(10, 2), [65_535]);
        assert_eq!(ends.next_from(65_536, 2), [65_536]);
        assert_eq!(ends.next_from(65_537, 2), [300_000]);
        assert_eq!(ends.next_from(300_001, 2), [0; 0]);
    }
}
