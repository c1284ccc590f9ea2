//! The memory of lanes that are no longer held.
//!
//! The system takes a fifth of a second to free a gigabyte. A node that let go of a large lane in one
//! turn would keep all its clients waiting for that long.

use crate::pages::LanePages;

/// Pages that nothing will read again, on their way back to the system.
#[derive(Default)]
pub struct DeferredFree(Vec<LanePages>);

impl DeferredFree {
    pub(crate) fn add(&mut self, pages: LanePages) {
        self.0.push(pages);
    }

    /// Whether all has gone back.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The most memory that they take.
    pub fn size_bytes(&self) -> u64 {
        self.0.iter().map(LanePages::size_bytes).sum()
    }

    /// Gives back about `bytes` of one lane.
    pub fn release(&mut self, bytes: usize) {
        let Some(pages) = self.0.last_mut() else { return };
        match pages.bytes().len().saturating_sub(bytes) {
            0 => _ = self.0.pop(),
            left => pages.resize_to(left as u32),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Geometry;

    #[test]
    fn all_goes_back_but_never_much_at_once() {
        let mut deferred_free = DeferredFree::default();
        for length in [10_000, 0, 3_000] {
            let mut pages = LanePages::new(Geometry::MINIATURE);
            pages.resize_to(length);
            deferred_free.add(pages);
        }
        for _ in 0..14 {
            let before = deferred_free.size_bytes();
            deferred_free.release(1024);
            assert!(before - deferred_free.size_bytes() < 1200);
        }
        assert!(deferred_free.is_empty());
    }
}
