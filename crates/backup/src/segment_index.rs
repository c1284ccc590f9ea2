//! Remembers where each chain's deltas lie in the segments whose headers have been read.
//!
//! A node restores many lanes from each log, and each would otherwise read and decode every header
//! again. The deltas themselves are not kept: they are as large as the data, and in a large cluster
//! nearly all are for other nodes (journal/068).

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::object::{ObjectHeader, SectionLocation};
use crate::{ChainEntry, SegmentName};

/// The cache takes no more indexes once it has this many locations, of 32 bytes each. It evicts none,
/// since every lane reads its log in the same order, and would find the one that it needs just gone.
const MAX_LOCATIONS: usize = 1 << 19;

/// Each chain of one segment, and the location of its deltas.
#[derive(Clone)]
pub(crate) struct SegmentIndex(Arc<[(u64, SectionLocation)]>);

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
        Self(header.description.iter().map(|it| it.chain).zip(header.locations()).collect())
    }

    pub fn find(&self, chain: u64) -> Option<SectionLocation> {
        self.0.iter().find(|it| it.0 == chain).map(|it| it.1)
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
