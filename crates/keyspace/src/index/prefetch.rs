//! Software prefetching for look-ups.
//!
//! A look-up misses the CPU cache four times, and each miss yields the address of the next.
//! Advancing the probes of several keys in turn makes their misses overlap.

use std::ops::Range;

use super::bucket::{BucketLink, home_in_segment};
use super::{KeyHash, bucket_address};
use crate::block::{BlockContent, HeapBlock, TRAILER_BYTES};
use crate::header::{KeyspaceHeader, ROOTS_OFFSET};
use crate::index_layout::{HOME_ENTRIES, IndexBlockId, OVERFLOW_ENTRIES, link_bytes};
use crate::key::SeededHash;
use crate::memory::TxnAbort;

/// How many of a record's last bytes hold its trailer and, most often, its key.
const KEY_AND_TRAILER_BYTES: u32 = 48;

/// Follows the path of one key's look-up. It is only a hint, so the lane may change between its
/// steps.
#[derive(Clone, Copy, Debug)]
pub struct PrefetchProbe {
    hash: KeyHash,
    next: ProbeStage,
    wants_value: bool,
}

#[derive(Clone, Copy, Debug)]
enum ProbeStage {
    Start,
    Header,
    Directory { pointer: u32, bucket: u32 },
    Link { start: u32, entries: u32 },
    Trailer { end: u32 },
}

impl PrefetchProbe {
    /// A probe for `key`. It stops at the record's key unless `wants_value` is set.
    #[inline]
    pub fn new(hash: SeededHash, wants_value: bool) -> Self {
        Self { hash: KeyHash(hash.value), next: ProbeStage::Start, wants_value }
    }

    /// Reads the bytes of `lane` that the previous step prefetched, and calls `fetch` with the
    /// range to prefetch next. Returns whether there is a further step.
    #[inline]
    pub fn step(&mut self, lane: &[u8], fetch: impl FnOnce(Range<u32>)) -> bool {
        let Some((bytes, next)) = self.follow(lane) else { return false };
        fetch(bytes);
        next.map(|next| self.next = next).is_some()
    }

    #[inline]
    fn follow(&self, lane: &[u8]) -> Option<(Range<u32>, Option<ProbeStage>)> {
        let from = |at: u32| lane.get(at as usize..);
        let word = |at| {
            let bytes = from(at).and_then(<[u8]>::first_chunk).ok_or(TxnAbort::Absent)?;
            Ok(u32::from_le_bytes(*bytes))
        };
        let to_link = |start: u32, entries| {
            Some((
                start..start.checked_add(link_bytes(entries))?,
                Some(ProbeStage::Link { start, entries }),
            ))
        };
        match self.next {
            ProbeStage::Start => Some((0..ROOTS_OFFSET, Some(ProbeStage::Header))),
            ProbeStage::Header => {
                let buckets = KeyspaceHeader::peek(lane).filter(KeyspaceHeader::has_index)?.buckets;
                let (bucket, _) = bucket_address(self.hash.0 as u32, buckets);
                let pointer = IndexBlockId::segment_of(bucket).pointer(&word).ok()?;
                Some((
                    pointer..pointer.checked_add(4)?,
                    Some(ProbeStage::Directory { pointer, bucket }),
                ))
            }
            ProbeStage::Directory { pointer, bucket } => {
                to_link(home_in_segment(word(pointer).ok()?, bucket), HOME_ENTRIES)
            }
            ProbeStage::Link { start, entries } => {
                let link =
                    BucketLink::decode(start, from(start)?.get(..link_bytes(entries) as usize)?);
                let Some((_, end)) = link.entries_with_tag(self.hash.tag()).next() else {
                    return (link.next != 0).then(|| to_link(link.next, OVERFLOW_ENTRIES))?;
                };
                let next = self.wants_value.then_some(ProbeStage::Trailer { end });
                Some((end.checked_sub(KEY_AND_TRAILER_BYTES)?..end, next))
            }
            ProbeStage::Trailer { end } => {
                let trailer = from(end - TRAILER_BYTES as u32)?.first_chunk()?;
                let content @ BlockContent::Record(_) = HeapBlock::content(*trailer) else {
                    return None;
                };
                Some((end.checked_sub(content.size())?..end, None))
            }
        }
    }
}
