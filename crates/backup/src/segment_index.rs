//! Remembers where each chain's deltas lie in the segments whose headers have been read.
//!
//! A node restores many lanes from each log, and each would otherwise read and decode every header
//! again.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::object::{ObjectHeader, SectionLocation};
use crate::section_cache::SectionCache;
use crate::{ChainEntry, SegmentName, SlotSpan};

/// The cache takes no more indexes once it has this many locations, of 40 bytes each. It evicts none,
/// since every lane reads its log in the same order, and would find the one that it needs just gone.
const MAX_LOCATIONS: usize = 1 << 19;

/// Each chain of one segment, and the location of its deltas.
#[derive(Clone)]
pub(crate) struct SegmentIndex(Arc<[IndexedChain]>);

#[derive(Clone, Copy)]
pub(crate) struct IndexedChain {
    pub chain: u64,
    pub slots: SlotSpan,
    pub location: SectionLocation,
}

/// All that a reader keeps of logs from one lane to the next.
#[derive(Default)]
pub(crate) struct LogCache {
    pub indexes: SegmentIndexCache,
    pub sections: SectionCache,
}

impl LogCache {
    pub fn clear(&self) {
        self.indexes.clear();
        self.sections.clear();
    }
}

/// The indexes of one cluster's segments. A segment never changes once it is stored.
#[derive(Default)]
pub(crate) struct SegmentIndexCache(Mutex<CachedIndexes>);

#[derive(Default)]
struct CachedIndexes {
    by_segment: BTreeMap<SegmentName, SegmentIndex>,
    locations: usize,
}

impl SegmentIndex {
    pub fn new(header: &ObjectHeader<Vec<ChainEntry>>) -> Self {
        let chains = header.description.iter().zip(header.locations());
        Self(
            chains
                .map(|(it, location)| IndexedChain { chain: it.chain, slots: it.slots, location })
                .collect(),
        )
    }

    pub fn chains(&self) -> &[IndexedChain] {
        &self.0
    }

    pub fn find(&self, chain: u64) -> Option<IndexedChain> {
        self.0.iter().find(|it| it.chain == chain).copied()
    }
}

impl SegmentIndexCache {
    pub fn get(&self, segment: SegmentName) -> Option<SegmentIndex> {
        self.lock().by_segment.get(&segment).cloned()
    }

    pub fn insert(&self, segment: SegmentName, index: &SegmentIndex) {
        let mut cached = self.lock();
        if cached.locations < MAX_LOCATIONS
            && cached.by_segment.insert(segment, index.clone()).is_none()
        {
            cached.locations += index.0.len().max(1);
        }
    }

    pub fn clear(&self) {
        *self.lock() = CachedIndexes::default();
    }

    fn lock(&self) -> MutexGuard<'_, CachedIndexes> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
