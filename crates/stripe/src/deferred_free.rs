//! Frees the memory of dropped lanes a little at a time, like Redis's lazy free.
//!
//! The kernel takes a fifth of a second to free a gigabyte. A node that freed a large lane in one
//! turn would keep all its clients waiting for that long.

use crate::pages::LanePages;

/// The pages of dropped lanes that have yet to be returned to the kernel.
#[derive(Default)]
pub struct DeferredFree(Vec<LanePages>);

impl DeferredFree {
    pub(crate) fn add(&mut self, mut pages: LanePages) {
        pages.remove_files();
        self.0.push(pages);
    }

    /// Whether nothing is left to free.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// An upper bound on the memory that is left to free.
    pub fn size_bytes(&self) -> u64 {
        self.0.iter().map(LanePages::size_bytes).sum()
    }

    /// Frees about `bytes` from the end of the most recently dropped lane.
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
    fn every_lane_is_freed_but_only_a_little_at_a_time() {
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
