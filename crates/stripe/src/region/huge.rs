//! Huge pages for the lanes in a state directory.
//!
//! The kernel gives a tmpfs none unless it was mounted for them, and then even a small file takes one. But it
//! collapses any aligned range of a file on request. That copies the range, and may wait for the kernel to compact
//! its memory, so it is left to another thread (`journal/853`).
//!
//! To collapse a hole gives it memory that no ledger counts, which is right only just ahead of a rebuild. So a request must not outlive the bytes that it
//! is for: the lane may shrink, or end, and a sparse lane may then be mapped at the same addresses.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use super::{HUGE_PAGE_BYTES, huge_prefix_bytes};

/// Some of a lane's memory that may be collapsed into huge pages.
pub struct HugePageRequest {
    base: usize,
    offsets: Range<usize>,
    dense_bytes: Arc<Mutex<usize>>,
    is_fresh: bool,
}

impl HugePageRequest {
    /// Whether a rebuild is about to write this memory for the first time.
    pub fn is_fresh(&self) -> bool {
        self.is_fresh
    }

    /// Passes the addresses of each huge page to `collapse`, unless the lane has given them up since the request.
    /// It cannot do that during the call.
    pub fn serve(self, mut collapse: impl FnMut(Range<usize>)) {
        for start in self.offsets.step_by(HUGE_PAGE_BYTES) {
            let dense_bytes = lock(&self.dense_bytes);
            if start + HUGE_PAGE_BYTES > *dense_bytes {
                return;
            }
            collapse(self.base + start..self.base + start + HUGE_PAGE_BYTES);
        }
    }
}

/// The prefix of one file that has been offered for huge pages.
#[derive(Default)]
pub struct HugePrefix {
    offered_bytes: usize,
    /// The same number, for the requests. It is locked while one of them is being served.
    shared: Option<Arc<Mutex<usize>>>,
}

impl HugePrefix {
    /// A request for whatever has become fit for huge pages, in a mapping at `base` whose first `dense_bytes`
    /// all have their room in the file.
    pub fn extend(&mut self, base: usize, dense_bytes: usize) -> Option<HugePageRequest> {
        self.offer(base, huge_prefix_bytes(dense_bytes), false)
    }

    /// A request for the memory up to `end`, which a rebuild is about to fill.
    pub fn extend_ahead(&mut self, base: usize, end: usize) -> Option<HugePageRequest> {
        self.offer(base, end, true)
    }

    fn offer(&mut self, base: usize, end: usize, is_fresh: bool) -> Option<HugePageRequest> {
        let offsets = self.offered_bytes..end;
        if offsets.is_empty() || !base.is_multiple_of(HUGE_PAGE_BYTES) {
            return None;
        }
        let shared = self.shared.get_or_insert_default();
        // The last request is still being served. Growth can wait for the next tick, and the node must not.
        *shared.try_lock().ok()? = offsets.end;
        self.offered_bytes = offsets.end;
        Some(HugePageRequest { base, offsets, dense_bytes: shared.clone(), is_fresh })
    }

    /// Call this before the file's room from `offset` on is freed, or unmapped. It waits for at most one collapse.
    #[inline]
    pub fn withdraw_from(&mut self, offset: usize) {
        if let Some(shared) = self.shared.as_ref().filter(|_| offset < self.offered_bytes) {
            self.offered_bytes = offset / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
            *lock(shared) = self.offered_bytes;
        }
    }
}

fn lock(bytes: &Mutex<usize>) -> MutexGuard<'_, usize> {
    bytes.lock().expect("a panic ends the node")
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::super::{DirSpace, FileRegion, Need};
    use super::*;

    /// A region that has so many huge pages' worth of room and a little more, and the requests that it makes.
    fn region_of(pages: usize) -> (FileRegion, mpsc::Receiver<HugePageRequest>) {
        let (space, (sender, requests)) = (DirSpace::default(), mpsc::channel());
        space.send_huge_page_requests_to(move |request| sender.send(request).unwrap());
        let file = tempfile::tempfile_in("/dev/shm").unwrap();
        let mut region = FileRegion::open(file, None, 64 * HUGE_PAGE_BYTES, space).unwrap();
        region.align_for_huge_pages().unwrap();
        let length = pages * HUGE_PAGE_BYTES + HUGE_PAGE_BYTES / 2;
        region.resize(2 * length);
        assert!(region.try_allocate(0..length, Need::Growth));
        (region, requests)
    }

    fn served_pages(request: HugePageRequest) -> usize {
        let mut count = 0;
        request.serve(|_| count += 1);
        count
    }

    #[test]
    fn a_request_is_served_only_for_what_its_lane_still_has() {
        type Change = fn(FileRegion) -> Option<FileRegion>;
        let shrink: Change = |mut region| {
            region.resize(2 * HUGE_PAGE_BYTES - 1);
            region.resize(9 * HUGE_PAGE_BYTES);
            Some(region)
        };
        let cases: [(Change, usize); 3] = [(Some, 3), (shrink, 2), (|_| None, 0)];
        for (change, expected_pages) in cases {
            let (mut region, requests) = region_of(3);
            if !region.bytes().as_ptr().addr().is_multiple_of(HUGE_PAGE_BYTES) {
                return eprintln!("skipped: a kernel before 6.7 aligns no mapping");
            }
            region.use_huge_pages();
            region.use_huge_pages();
            let _region = change(region);
            assert_eq!(Vec::from_iter(requests.try_iter().map(served_pages)), [expected_pages]);
        }
    }
}
