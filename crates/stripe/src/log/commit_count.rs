//! How often each lane has been committed, kept a second time outside the lane's own files.
//!
//! Old files that are written back in place keep their inodes, and agree with each other. Only
//! something outside them can tell that they lack later commits. So a commit is counted in the log, and
//! then in a slot of the directory's clock file, before anything is acknowledged. [count-commits]

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use memmap2::{MmapOptions, MmapRaw};

use crate::region::{DirSpace, Need, fallocate};

const SLOT_BYTES: usize = size_of::<u64>();
/// Several layers of every stripe that a cluster can have.
const MAX_SLOTS: usize = 1 << 17;

/// The counts of one directory.
#[derive(Clone)]
pub struct CommitCounts(Arc<Table>);

struct Table {
    file: File,
    map: MmapRaw,
    taken: Mutex<BTreeSet<u32>>,
    /// What the slots of recovered lanes held when the directory was opened.
    found: Mutex<BTreeMap<u32, u64>>,
}

/// One lane's slot.
pub struct CommitCount {
    counts: CommitCounts,
    slot: u32,
}

impl CommitCounts {
    pub fn open(file: File) -> io::Result<Self> {
        let map = MmapOptions::new().len(MAX_SLOTS * SLOT_BYTES).map_raw(&file)?;
        Ok(Self(Arc::new(Table { file, map, taken: Mutex::default(), found: Mutex::default() })))
    }

    /// A slot that no lane has.
    pub fn take_free(&self, space: &DirSpace) -> Option<CommitCount> {
        let taken = self.taken();
        let slot = (0..).zip(taken.iter()).take_while(|&(free, &it)| free == it).count();
        drop(taken);
        self.take(slot as u32, space)
    }

    /// The slot that a recovered lane names, if the file has it, and the count that the last process left there.
    ///
    /// No checksum covers that name. So if two lanes name one slot, either may be right, and the second gets another.
    pub fn take_recovered(&self, slot: u32, space: &DirSpace) -> Option<(CommitCount, u64)> {
        let slots =
            u32::try_from(self.0.file.metadata().ok()?.len().div_ceil(SLOT_BYTES as u64)).ok()?;
        (slot < slots).then_some(())?;
        // Any slot within the file may be that of a lane which has yet to be recovered.
        let count = self.take(slot, space).or_else(|| self.take(slots, space))?;
        let mut found = self.0.found.lock().expect("a panic ends the node");
        found.entry(count.slot).or_insert(count.get());
        Some((count, *found.get(&slot)?))
    }

    fn take(&self, slot: u32, space: &DirSpace) -> Option<CommitCount> {
        let chunk_bytes = rustix::param::page_size() as u64;
        let start = u64::from(slot) * SLOT_BYTES as u64 / chunk_bytes * chunk_bytes;
        let allocate = || fallocate(&self.0.file, start, chunk_bytes);
        let is_taken = (slot as usize) < MAX_SLOTS
            && (allocate() || space.allocate(chunk_bytes, Need::Vital, allocate))
            && self.taken().insert(slot);
        is_taken.then(|| CommitCount { counts: self.clone(), slot })
    }

    fn taken(&self) -> MutexGuard<'_, BTreeSet<u32>> {
        self.0.taken.lock().expect("a panic ends the node")
    }
}

impl CommitCount {
    pub fn slot(&self) -> u32 {
        self.slot
    }

    #[inline]
    pub fn get(&self) -> u64 {
        self.word().load(Ordering::Relaxed)
    }

    #[inline]
    pub fn list_line(&self, lines: &mut crate::LineList) {
        lines.push_value(self.word());
    }

    /// The store is ordered after every earlier one.
    #[inline]
    pub fn set(&self, count: u64) {
        self.word().store(count, Ordering::Release);
    }

    #[inline]
    #[allow(unsafe_code)]
    fn word(&self) -> &AtomicU64 {
        // SAFETY: the slot is aligned, lies within the mapping that `counts` keeps, and has been
        // allocated in the file. It is only ever reached through this atomic.
        unsafe { &*self.counts.0.map.as_ptr().cast::<AtomicU64>().add(self.slot as usize) }
    }
}

impl Drop for CommitCount {
    fn drop(&mut self) {
        self.counts.taken().remove(&self.slot);
    }
}
