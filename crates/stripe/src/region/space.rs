//! What the files of one state directory share: room in the file system, and open files.
//!
//! A full tmpfs must still let logs grow, or nothing could be deleted. So the directory holds a
//! **reserve**: a file of zeros, which gives up as much as a log needs and takes it back afterwards.
//! Another program may take that room in between. Nothing that is saved depends on getting it.

use std::fs::File;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use probes::{RarePath, reach};
use rustix::fs::FallocateFlags;

use super::HugePageRequest;
use super::descriptors::Descriptors;

/// Each cached chunk can split a mapping in three, and a process may have only about 65,000.
const MAX_CACHED_CHUNKS: usize = 16 << 10;

/// What the lanes of one directory can keep cached from one tick to the next, with chunks of the least size.
pub const LASTING_CACHE_BYTES: u64 = (MAX_CACHED_CHUNKS as u64 / 2) << 12;

/// How far an allocation may draw on the reserve.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// Growth and rebuilds take only what is free beside a full reserve.
    Growth,
    /// A change that can be refused or put off leaves a quarter of the reserve.
    Change,
    /// The lane spills if this fails.
    Vital,
}

/// A handle on the room that a state directory takes.
#[derive(Clone, Default)]
pub struct DirSpace(Arc<Shared>);

struct Shared {
    used_bytes: AtomicU64,
    quota_bytes: AtomicU64,
    reserve: Mutex<Reserve>,
    cached_chunks: AtomicUsize,
    descriptors: Descriptors,
    collapser: OnceLock<Box<dyn Fn(HugePageRequest) + Send + Sync>>,
}

#[derive(Default)]
struct Reserve {
    file: Option<File>,
    held_bytes: u64,
    full_bytes: u64,
}

impl Default for Shared {
    fn default() -> Self {
        let (used_bytes, reserve, cached_chunks, collapser) = Default::default();
        let (quota_bytes, descriptors) = (u64::MAX.into(), Descriptors::new(usize::MAX));
        Self { used_bytes, quota_bytes, reserve, cached_chunks, descriptors, collapser }
    }
}

impl DirSpace {
    /// The space of a directory whose lanes may keep at most `descriptors` files open. They open the
    /// others only to grow or shrink them.
    pub fn with_descriptors(descriptors: usize) -> Self {
        Self(Arc::new(Shared { descriptors: Descriptors::new(descriptors), ..Shared::default() }))
    }

    pub(crate) fn descriptors(&self) -> &Descriptors {
        &self.0.descriptors
    }

    /// For tests: acts as if no file could be opened, even with the descriptors that are held back.
    pub fn refuse_to_open_files(&self, is_refused: bool) {
        self.0.descriptors.set_refused(is_refused);
    }

    /// Has the directory's lanes ask for huge pages. `send` must not wait. Only speed depends on this.
    pub fn send_huge_page_requests_to(
        &self,
        send: impl Fn(HugePageRequest) + Send + Sync + 'static,
    ) {
        assert!(self.0.collapser.set(Box::new(send)).is_ok(), "a directory has one collapser");
    }

    pub(super) fn has_collapser(&self) -> bool {
        self.0.collapser.get().is_some()
    }

    pub(super) fn request_huge_pages(&self, request: impl FnOnce() -> Option<HugePageRequest>) {
        if let Some(send) = self.0.collapser.get() {
            request().into_iter().for_each(send);
        }
    }

    /// The bytes that the mapped files take in the file system, whether or not this process has
    /// touched them. A file that has been removed counts until it is unmapped.
    pub fn used_bytes(&self) -> u64 {
        self.0.used_bytes.load(Relaxed)
    }

    /// The bytes that are in the reserve now.
    pub fn reserve_bytes(&self) -> u64 {
        self.reserve().held_bytes
    }

    /// For tests: acts as if the file system were full once the files and the reserve take this much.
    pub fn set_quota(&self, bytes: u64) {
        self.0.quota_bytes.store(bytes, Relaxed);
    }

    /// What is left under the quota.
    pub fn quota_left(&self) -> u64 {
        self.left_beside(&self.reserve())
    }

    pub(crate) fn hold_reserve(&self, file: File, full_bytes: u64) -> io::Result<()> {
        let held_bytes = file.metadata()?.len().min(full_bytes);
        file.set_len(held_bytes)?;
        *self.reserve() = Reserve { file: Some(file), held_bytes, full_bytes };
        self.refill_reserve();
        Ok(())
    }

    /// Takes back as much as possible of what the reserve has given up. Returns whether it is full.
    pub(crate) fn refill_reserve(&self) -> bool {
        let reserve = &mut *self.reserve();
        let (Some(file), chunk_bytes) = (&reserve.file, rustix::param::page_size() as u64) else {
            return true;
        };
        let mut step = reserve.full_bytes - reserve.held_bytes;
        while step > 0 {
            if step <= self.left_beside(reserve) && fallocate(file, reserve.held_bytes, step) {
                reserve.held_bytes += step;
                step = step.min(reserve.full_bytes - reserve.held_bytes);
            } else {
                step = step / 2 / chunk_bytes * chunk_bytes;
            }
        }
        reserve.held_bytes == reserve.full_bytes
    }

    /// Runs `allocate`, which takes `bytes` more of the file system, and returns whether it could.
    pub(crate) fn allocate(&self, bytes: u64, need: Need, allocate: impl Fn() -> bool) -> bool {
        let allocate = || bytes <= self.quota_left() && allocate();
        if (need != Need::Growth || self.refill_reserve()) && allocate() {
            return true;
        }
        let is_allocated = self.release_reserve(bytes, need) && allocate();
        if is_allocated {
            reach(RarePath::ReserveUsed);
        } else {
            self.refill_reserve();
        }
        is_allocated
    }

    fn release_reserve(&self, bytes: u64, need: Need) -> bool {
        let reserve = &mut *self.reserve();
        let kept_bytes = match need {
            Need::Growth => return false,
            Need::Change => reserve.full_bytes / 4,
            Need::Vital => 0,
        };
        let left_bytes = reserve.held_bytes.saturating_sub(bytes).max(kept_bytes);
        let is_released = left_bytes < reserve.held_bytes
            && reserve.file.as_ref().is_some_and(|file| file.set_len(left_bytes).is_ok());
        if is_released {
            reserve.held_bytes = left_bytes;
        }
        is_released
    }

    pub(super) fn recount(&self, old_bytes: u64, new_bytes: u64) {
        self.0.used_bytes.fetch_add(new_bytes.wrapping_sub(old_bytes), Relaxed);
    }

    /// Counts one more chunk as cached, unless there are too many.
    pub(super) fn take_cached_chunk(&self) -> bool {
        let add = |count| (count < MAX_CACHED_CHUNKS).then_some(count + 1);
        self.0.cached_chunks.fetch_update(Relaxed, Relaxed, add).is_ok()
    }

    pub(super) fn return_cached_chunks(&self, count: u32) {
        self.0.cached_chunks.fetch_sub(count as usize, Relaxed);
    }

    pub(super) fn is_cache_crowded(&self) -> bool {
        self.0.cached_chunks.load(Relaxed) > MAX_CACHED_CHUNKS / 2
    }

    fn left_beside(&self, reserve: &Reserve) -> u64 {
        self.0.quota_bytes.load(Relaxed).saturating_sub(self.used_bytes() + reserve.held_bytes)
    }

    fn reserve(&self) -> MutexGuard<'_, Reserve> {
        self.0.reserve.lock().expect("a panic ends the node")
    }
}

pub fn fallocate(file: &File, offset: u64, bytes: u64) -> bool {
    let allocate = || rustix::fs::fallocate(file, FallocateFlags::empty(), offset, bytes);
    rustix::io::retry_on_intr(allocate).is_ok()
}
