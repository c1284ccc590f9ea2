//! Keeps the deltas that a node's other lanes will need from the segments that one lane reads.
//!
//! A segment has a section for each lane of the node that wrote it, and a lightly written lane's is short. To ask for
//! each by itself would take as many requests as there are lanes times segments.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;

use crate::segment_index::{IndexedChain, SegmentIndex};
use crate::{CheckpointName, SegmentName};

/// A request costs about as much time as to transfer this many bytes.
const BYTES_PER_REQUEST: u64 = 128 << 10;
/// What a kept section takes beyond its bytes.
const ENTRY_BYTES: u64 = 128;

/// The sections are as they were read. Whoever uses one checks it.
#[derive(Default)]
pub(crate) struct SectionCache(Mutex<KeptSections>);

#[derive(Default)]
struct KeptSections {
    /// The checkpoints of the lanes that are yet to be built.
    expected: Vec<CheckpointName>,
    by_chain: BTreeMap<(SegmentName, u64), (IndexedChain, Bytes)>,
    bytes: u64,
    most_bytes: u64,
}

impl KeptSections {
    fn is_wanted(expected: &[CheckpointName], segment: SegmentName, chain: &IndexedChain) -> bool {
        expected.iter().any(|it| {
            it.slots == chain.slots && it.log == segment.log && it.first_segment <= segment.number
        })
    }

    /// The sections of other chains that are wanted and not kept, as far as there is room for them.
    fn missing(&self, segment: SegmentName, index: &SegmentIndex, own: u64) -> Vec<IndexedChain> {
        let mut room_bytes = self.most_bytes.saturating_sub(self.bytes);
        let is_missing = |it: &&IndexedChain| {
            it.chain != own
                && !it.location.range().is_empty()
                && !self.by_chain.contains_key(&(segment, it.chain))
                && Self::is_wanted(&self.expected, segment, it)
        };
        let fits = |it: &&IndexedChain| {
            room_bytes.checked_sub(cost_of(it)).map(|left| room_bytes = left).is_some()
        };
        index.chains().iter().filter(is_missing).take_while(fits).copied().collect()
    }
}

fn cost_of(chain: &IndexedChain) -> u64 {
    ENTRY_BYTES + u64::from(chain.location.size_bytes())
}

impl SectionCache {
    /// Keeps sections only for these checkpoints from now on, and takes no more once it has `most_bytes`.
    pub fn expect(&self, expected: Vec<CheckpointName>, most_bytes: u64) {
        let mut kept = self.lock();
        kept.by_chain.retain(|key, (chain, _)| KeptSections::is_wanted(&expected, key.0, chain));
        kept.bytes = kept.by_chain.values().map(|(chain, _)| cost_of(chain)).sum();
        (kept.expected, kept.most_bytes) = (expected, most_bytes);
    }

    pub fn get(&self, segment: SegmentName, chain: u64) -> Option<Bytes> {
        self.lock().by_chain.get(&(segment, chain)).map(|(_, bytes)| bytes.clone())
    }

    /// Widens the read of the section `own`, to take in others wherever that is cheaper than to ask for them later.
    pub fn widen(
        &self,
        (segment, size_bytes): (SegmentName, u64),
        index: &SegmentIndex,
        own: &IndexedChain,
    ) -> Range<u64> {
        let missing = self.lock().missing(segment, index, own.chain);
        let ranges = missing.iter().map(|it| it.location.range());
        let short =
            ranges.filter(|it| it.end <= size_bytes && it.end - it.start <= BYTES_PER_REQUEST);
        let mut range = own.location.range();
        let (before, after): (Vec<_>, Vec<_>) = short.partition(|it| it.start < range.start);
        for other in before.into_iter().rev().chain(after) {
            let gap_bytes = other.start.max(range.start).saturating_sub(other.end.min(range.end));
            if gap_bytes <= BYTES_PER_REQUEST {
                range = range.start.min(other.start)..range.end.max(other.end);
            }
        }
        range
    }

    /// Keeps the wanted sections among the `bytes` that a segment has at `offset`.
    pub fn offer(
        &self,
        segment: SegmentName,
        index: &SegmentIndex,
        own: u64,
        offset: u64,
        bytes: &[u8],
    ) {
        let mut kept = self.lock();
        for chain in kept.missing(segment, index, own) {
            let range = chain.location.range();
            let start = range.start.checked_sub(offset);
            let section =
                start.and_then(|it| bytes.get(it as usize..(range.end - offset) as usize));
            if let Some(section) = section {
                kept.bytes += cost_of(&chain);
                kept.by_chain
                    .insert((segment, chain.chain), (chain, Bytes::copy_from_slice(section)));
            }
        }
    }

    pub fn clear(&self) {
        self.expect(Vec::new(), 0);
    }

    fn lock(&self) -> MutexGuard<'_, KeptSections> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
