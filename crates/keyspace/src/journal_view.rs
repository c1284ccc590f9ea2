//! A lane as it will be once its [journal](crate::journal) has been applied, for when that cannot be done yet.
//!
//! The *view* is the pages that applying the journal would change, kept outside the lane. All other bytes are read from
//! the lane itself, so a view is true only for as long as the lane does not change.

use elsa::FrozenVec;
use rustc_hash::FxHashMap;

use crate::compressor::CompressorHandle;
use crate::free_map::FreeMap;
use crate::memory::{KeyAccess, SnapshotLink, TransactionSize, TxnAbort, TxnMemory};
use crate::operations::Keyspace;

const PAGE_BYTES: u32 = 256;

/// Some pages of a lane. They share one allocation, so that dropping a million takes no long turn.
#[derive(Default)]
struct Pages {
    starts: FxHashMap<u32, usize>,
    bytes: Vec<u8>,
}

impl Pages {
    fn get(&self, number: u32) -> Option<&[u8]> {
        Some(&self.bytes[*self.starts.get(&number)?..][..PAGE_BYTES as usize])
    }

    /// A page that is new is all zeros.
    fn get_or_add(&mut self, number: u32) -> &mut [u8] {
        let start = *self.starts.entry(number).or_insert(self.bytes.len());
        self.bytes.resize(self.bytes.len().max(start + PAGE_BYTES as usize), 0);
        &mut self.bytes[start..][..PAGE_BYTES as usize]
    }
}

/// The changes of the batches that have been applied to it so far.
#[derive(Default)]
pub struct JournalView {
    pages: Pages,
    /// The length that those changes give the lane, or 0 before the first.
    length: u32,
    /// It knows only of the blocks that the journal has freed.
    free_map: FreeMap,
    is_complete: bool,
    /// A complete view never changes, so a long script's snapshot of it keeps nothing, and ends with it.
    snapshot: SnapshotLink,
}

impl JournalView {
    /// Whether it has all of the journal.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }
}

/// One transaction on a view. What it writes goes no further than `written`.
struct ViewMemory<'v> {
    lane: &'v mut dyn TxnMemory,
    view: &'v Pages,
    written: Pages,
    /// Copies of the ranges that have been read, and lie in no one place.
    spans: FrozenVec<Box<[u8]>>,
    length: u32,
    free_map: &'v mut FreeMap,
    snapshot: &'v mut SnapshotLink,
    has_changed_key: bool,
}

impl ViewMemory<'_> {
    fn page(&self, number: u32) -> Option<&[u8]> {
        self.written.get(number).or_else(|| self.view.get(number))
    }

    /// How much of a range lies within the lane's own length.
    fn length_in_lane(&self, offset: u32, length: u32) -> u32 {
        length.min(self.lane.length().saturating_sub(offset))
    }

    fn copy_of(&self, offset: u32, length: u32) -> Result<Vec<u8>, TxnAbort> {
        let mut copy = match self.length_in_lane(offset, length) {
            0 => Vec::new(),
            in_lane => self.lane.read(offset, in_lane)?.to_vec(),
        };
        copy.resize(length as usize, 0);
        for number in pages_of(offset, length) {
            let Some(page) = self.page(number) else { continue };
            let start = number * PAGE_BYTES;
            let (from, to) = (start.max(offset), (start + PAGE_BYTES).min(offset + length));
            copy[(from - offset) as usize..(to - offset) as usize]
                .copy_from_slice(&page[(from - start) as usize..(to - start) as usize]);
        }
        Ok(copy)
    }
}

fn pages_of(offset: u32, length: u32) -> std::ops::Range<u32> {
    offset / PAGE_BYTES..(offset + length).div_ceil(PAGE_BYTES)
}

impl TxnMemory for ViewMemory<'_> {
    fn length(&self) -> u32 {
        self.length
    }

    fn read(&self, offset: u32, length: u32) -> Result<&[u8], TxnAbort> {
        assert!(offset.strict_add(length) <= self.length, "the keyspace stays within its lane");
        let mut pages = pages_of(offset, length);
        if let Some(page) = self.page(pages.start).filter(|_| pages.len() == 1) {
            return Ok(&page[(offset % PAGE_BYTES) as usize..][..length as usize]);
        }
        if (offset + length <= self.lane.length()) && pages.all(|it| self.page(it).is_none()) {
            return self.lane.read(offset, length);
        }
        Ok(self.spans.push_get(self.copy_of(offset, length)?.into()))
    }

    fn is_present(&self, offset: u32, length: u32) -> bool {
        let in_lane = self.length_in_lane(offset, length);
        (in_lane == 0) || self.lane.is_present(offset, in_lane)
    }

    fn request(&self, offset: u32, length: u32) -> bool {
        let in_lane = self.length_in_lane(offset, length);
        (in_lane == 0) || self.lane.request(offset, in_lane)
    }

    fn write(&mut self, offset: u32, bytes: &[u8]) -> Result<(), TxnAbort> {
        let length = bytes.len() as u32;
        assert!(offset.strict_add(length) <= self.length, "the keyspace stays within its lane");
        let pages = pages_of(offset, length);
        let start = pages.start * PAGE_BYTES;
        let mut copy = self.copy_of(start, pages.len() as u32 * PAGE_BYTES)?;
        copy[(offset - start) as usize..][..bytes.len()].copy_from_slice(bytes);
        for (number, page) in pages.zip(copy.chunks(PAGE_BYTES as usize)) {
            self.written.get_or_add(number).copy_from_slice(page);
        }
        self.spans.as_mut().clear();
        Ok(())
    }

    fn resize(&mut self, length: u32) -> Result<(), TxnAbort> {
        if length < self.length {
            return Err(TxnAbort::Busy);
        }
        self.length = length;
        Ok(())
    }

    fn verify(&mut self) -> Result<(), TxnAbort> {
        self.lane.verify()
    }

    fn free_map(&mut self) -> &mut FreeMap {
        self.free_map
    }

    fn snapshot_link(&mut self) -> Option<&mut SnapshotLink> {
        Some(self.snapshot)
    }

    fn record_access(&mut self, access: KeyAccess) {
        self.has_changed_key |= matches!(access, KeyAccess::Changed(_) | KeyAccess::ChangedAll);
    }

    fn record_passed_deadline(&mut self, _: u64) {
        self.has_changed_key = true;
    }

    fn transaction_size(&self) -> TransactionSize {
        TransactionSize { changed_bytes: self.written.bytes.len(), ..self.lane.transaction_size() }
    }
}

/// What a transaction on a view has done, none of which lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViewUse {
    /// It has only read.
    Read,
    /// It has also removed what had expired.
    Expired,
    /// It is a write.
    Wrote,
}

impl Keyspace<'_> {
    /// Applies the next batch of the lane's journal to `view`. The lane stays as it is.
    pub fn advance_view(&mut self, view: &mut JournalView) -> Result<(), TxnAbort> {
        assert!(!view.is_complete, "there is more to apply");
        let (has_more, memory) = self.run_on(view, |it| it.advance_journal())?;
        let ViewMemory { lane, written, length, .. } = memory;
        lane.verify()?;
        for (&number, &start) in &written.starts {
            let page = &written.bytes[start..][..PAGE_BYTES as usize];
            view.pages.get_or_add(number).copy_from_slice(page);
        }
        view.free_map.commit();
        (view.length, view.is_complete) = (length, !has_more);
        Ok(())
    }

    /// Runs `work` on a complete `view`, and changes nothing. The result depends on every write of the lane.
    pub fn read_view(
        &mut self,
        view: &mut JournalView,
        work: &mut dyn FnMut(&mut Keyspace<'_>) -> Result<(), TxnAbort>,
    ) -> Result<ViewUse, TxnAbort> {
        assert!(view.is_complete, "half of a journal is never shown");
        self.depend_on_all();
        let ((), memory) = self.run_on(view, work)?;
        Ok(match (memory.has_changed_key, memory.written.bytes.is_empty()) {
            (true, _) => ViewUse::Wrote,
            (false, false) => ViewUse::Expired,
            (false, true) => ViewUse::Read,
        })
    }

    fn run_on<'v, T>(
        &'v mut self,
        view: &'v mut JournalView,
        work: impl FnOnce(&mut Keyspace<'_>) -> Result<T, TxnAbort>,
    ) -> Result<(T, ViewMemory<'v>), TxnAbort> {
        view.free_map.roll_back();
        let mut memory = ViewMemory {
            length: view.length.max(self.memory.length()),
            lane: &mut *self.memory,
            view: &view.pages,
            written: Pages::default(),
            spans: FrozenVec::new(),
            free_map: &mut view.free_map,
            snapshot: &mut view.snapshot,
            has_changed_key: false,
        };
        let mut keys = Keyspace::new(&mut memory, self.superblock, self.now_ms);
        if let CompressorHandle::Shared(compressor) = &mut self.compressor {
            keys = keys.with_compressor(compressor);
        }
        let result = work(&mut keys)?;
        drop(keys);
        Ok((result, memory))
    }
}
