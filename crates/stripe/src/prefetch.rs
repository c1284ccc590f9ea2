//! Asking for memory before it is needed.

const CACHE_LINE_BYTES: usize = 64;
/// Of a longer run only this much is asked for. The processor's own prefetcher takes up the rest.
const MAX_RUN_BYTES: usize = 4096;
/// More runs than this would overlap no further.
const MAX_RUNS: usize = 32;

/// Runs of bytes that will soon be wanted in the processor's cache.
///
/// A prefetch holds its place in the processor until its address is translated, and in a large
/// memory that is most of the wait. So prefetches overlap only if they are issued back to back.
#[derive(Default)]
pub struct PrefetchQueue {
    /// Addresses, of the first line and of the end. Nothing is ever read through them.
    runs: Vec<(usize, usize)>,
}

impl PrefetchQueue {
    /// Notes some bytes. They are asked for once enough has been noted, or by [`Self::issue`].
    #[inline]
    pub fn push(&mut self, bytes: &[u8]) {
        let start = bytes.as_ptr().addr();
        if !bytes.is_empty() {
            self.runs
                .push((start - start % CACHE_LINE_BYTES, start + bytes.len().min(MAX_RUN_BYTES)));
        }
        if self.runs.len() == MAX_RUNS {
            self.issue();
        }
    }

    /// Asks for all that has been noted.
    #[inline]
    pub fn issue(&mut self) {
        for (start, end) in self.runs.drain(..) {
            (start..end).step_by(CACHE_LINE_BYTES).for_each(prefetch);
        }
    }
}

#[inline]
#[allow(unsafe_code)]
fn prefetch(address: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch of any address does nothing wrong.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address));
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: a prefetch of any address does nothing wrong.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, preserves_flags));
    }
    let _ = address;
}
