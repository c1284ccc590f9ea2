//! Following a bucket's chain of links outside a transaction.

use super::bucket::{BucketLink, home_in_segment};
use super::{KeyHash, bucket_address};
use crate::index_layout::{HOME_ENTRIES, IndexBlockId, OVERFLOW_ENTRIES, link_bytes};
use crate::memory::TxnAbort;

/// Where a link of a bucket is.
#[derive(Clone, Copy, Debug)]
pub struct LinkPlace {
    start: u32,
    size: u32,
}

impl LinkPlace {
    /// The first link of the bucket for `hash`. `word` reads a pointer of the directory.
    #[inline(always)]
    pub fn home(
        buckets: u32,
        hash: KeyHash,
        mut word: impl FnMut(u32) -> Option<u32>,
    ) -> Option<Self> {
        let (bucket, _) = bucket_address(hash.0 as u32, buckets);
        let pointer =
            IndexBlockId::segment_of(bucket).pointer(|at| word(at).ok_or(TxnAbort::Absent));
        let start = home_in_segment(word(pointer.ok()?)?, bucket);
        Some(Self { start, size: link_bytes(HOME_ENTRIES) })
    }

    #[inline]
    pub fn after(link: BucketLink<'_>) -> Option<Self> {
        (link.next != 0).then_some(Self { start: link.next, size: link_bytes(OVERFLOW_ENTRIES) })
    }

    #[inline]
    pub fn start(self) -> u32 {
        self.start
    }

    #[inline]
    pub fn size(self) -> u32 {
        self.size
    }

    /// The link, from its bytes.
    #[inline]
    pub fn decode(self, bytes: &[u8]) -> BucketLink<'_> {
        BucketLink::decode(self.start, bytes)
    }
}
