//! A lane's bytes as they were at one moment, while transactions go on changing them.
//!
//! Only the bytes that have since been overwritten are kept, so a snapshot of a quiet lane takes no memory.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::rc::{Rc, Weak};

use probes::{Rule, follows_rule};

use super::TxnAbort;
use crate::superblock::Superblock;

/// Former bytes are kept in aligned chunks of this length. No page is shorter, so keeping a chunk needs no page
/// that the write does not need anyway.
const CHUNK_BYTES: u32 = 64;
/// What a chunk takes in a tree whose nodes may be half empty.
const HELD_CHUNK_BYTES: usize = 2 * CHUNK_BYTES as usize;
/// A snapshot that is filling gives up the inside of a write of this length. That is another slot's value, which its
/// taker is unlikely to read. It keeps this much of each end, where keys and other records lie.
const LONG_WRITE_BYTES: usize = 16 << 10;
const KEPT_END_BYTES: u32 = 2 << 10;
/// What it has given up is listed in aligned blocks of this length.
const LOST_BLOCK_BYTES: u32 = 4 << 10;
/// Maintenance rests once the snapshot has this part of its memory, so that the rest is left for clients' writes.
const MAINTENANCE_DIVISOR: usize = 4;
/// A firm snapshot that is full still takes this part of its lane's length for the steps that make room for a write.
const ROOM_MAKING_DIVISOR: usize = 4;

/// It is true for as long as only transactions change the lane, which its taker must check.
///
/// While it lasts, a key expires only when a request names it. So the keys that its taker has locked stay in the
/// lane as they are in the snapshot.
#[derive(Debug)]
pub struct Snapshot {
    pub(crate) length: u32,
    pub(crate) superblock: Superblock,
    pub(crate) now_ms: u64,
    /// It ends once the writes of all but its taker have made it keep this much, unless it `is_firm`.
    most_bytes: usize,
    others_bytes: Cell<usize>,
    has_ended: Cell<bool>,
    is_firm: Cell<bool>,
    /// A bit for each block whose former bytes it has given up.
    lost_blocks: RefCell<Vec<u64>>,
    former_chunks: RefCell<BTreeMap<u32, [u8; CHUNK_BYTES as usize]>>,
    is_taker_writing: Cell<bool>,
    is_making_room: Cell<bool>,
}

impl Snapshot {
    /// Replaces what has changed in `bytes`, which are the lane's present ones from `offset` on.
    pub(crate) fn restore(&self, offset: u32, bytes: &mut [u8]) {
        let end = offset + bytes.len() as u32;
        for (&start, chunk) in self.former_chunks.borrow().range(offset - offset % CHUNK_BYTES..end)
        {
            let (from, to) = (start.max(offset), (start + CHUNK_BYTES).min(end));
            bytes[(from - offset) as usize..(to - offset) as usize]
                .copy_from_slice(&chunk[(from - start) as usize..(to - start) as usize]);
        }
    }

    /// The memory that it takes.
    pub fn held_bytes(&self) -> usize {
        self.former_chunks.borrow().len() * HELD_CHUNK_BYTES
    }

    /// Says whether the writes that follow are the taker's own, which do not end the snapshot.
    pub fn set_taker_writing(&self, is_writing: bool) {
        self.is_taker_writing.set(is_writing);
    }

    /// Frees the lane of the snapshot, which can no longer be read.
    pub fn end(&self) {
        self.has_ended.set(true);
    }

    /// Makes it give nothing up, so that others' writes wait once it is full. This is for a taker that has lost one
    /// snapshot already, and might otherwise never end.
    pub fn make_firm(&self) {
        self.is_firm.set(true);
    }

    /// Ends the snapshot if it has given up any of `range`.
    pub fn require(&self, range: Range<u32>) {
        let lost = self.lost_blocks.borrow();
        let is_lost = |block: u32| {
            lost.get(block as usize / 64).is_some_and(|it| it >> (block % 64) & 1 == 1)
        };
        if (range.start / LOST_BLOCK_BYTES..range.end.div_ceil(LOST_BLOCK_BYTES)).any(is_lost) {
            self.end();
        }
    }

    fn is_full(&self) -> bool {
        let has_reserve = self.is_firm.get() && self.is_making_room.get();
        let reserve_bytes =
            if has_reserve { self.length as usize / ROOM_MAKING_DIVISOR } else { 0 };
        self.others_bytes.get() >= self.most_bytes + reserve_bytes
    }

    fn is_filling(&self) -> bool {
        self.others_bytes.get() > self.most_bytes / MAINTENANCE_DIVISOR
    }

    /// Gives up the inside of a long write, if it should. Returns the bytes that need not be kept.
    fn give_up_inside(&self, range: &Range<u32>) -> Range<u32> {
        let is_spared = self.is_firm.get() || self.is_taker_writing.get() || !self.is_filling();
        if is_spared || range.len() < LONG_WRITE_BYTES {
            return 0..0;
        }
        let first = (range.start + KEPT_END_BYTES).div_ceil(LOST_BLOCK_BYTES);
        let end = (range.end - KEPT_END_BYTES) / LOST_BLOCK_BYTES;
        let mut lost = self.lost_blocks.borrow_mut();
        lost.resize(self.length.div_ceil(64 * LOST_BLOCK_BYTES) as usize, 0);
        (first..end).for_each(|block| lost[block as usize / 64] |= 1 << (block % 64));
        first * LOST_BLOCK_BYTES..end * LOST_BLOCK_BYTES
    }

    /// Whether its taker must start again.
    pub fn has_ended(&self) -> bool {
        self.has_ended.get()
    }
}

/// A lane's side of its snapshot, if it has one. The snapshot ends at the latest when its taker drops it.
#[derive(Clone, Debug, Default)]
pub struct SnapshotLink(Option<Weak<Snapshot>>);

impl SnapshotLink {
    /// Whether [`Self::preserve`] may have anything to do.
    #[inline]
    pub fn is_set(&self) -> bool {
        self.0.is_some()
    }

    /// Takes a snapshot of a lane that has these properties, in place of any other.
    pub(crate) fn begin(
        &mut self,
        length: u32,
        superblock: Superblock,
        now_ms: u64,
        most_bytes: usize,
    ) -> Rc<Snapshot> {
        let snapshot = Rc::new(Snapshot {
            length,
            superblock,
            now_ms,
            most_bytes,
            others_bytes: Cell::new(0),
            has_ended: Cell::new(false),
            is_firm: Cell::new(false),
            lost_blocks: RefCell::default(),
            former_chunks: RefCell::default(),
            is_taker_writing: Cell::new(false),
            is_making_room: Cell::new(false),
        });
        self.0 = Some(Rc::downgrade(&snapshot));
        snapshot
    }

    pub(crate) fn end(&mut self) {
        self.0 = None;
    }

    pub(crate) fn get(&self) -> Option<Rc<Snapshot>> {
        self.0.as_ref()?.upgrade().filter(|snapshot| !snapshot.has_ended())
    }

    /// The latest time of day by which background work may judge expiries.
    pub fn latest_background_ms(&self) -> u64 {
        self.get()
            .filter(|_| follows_rule(Rule::SnapshotHoldsExpiry))
            .map_or(u64::MAX, |it| it.now_ms)
    }

    /// Whether work that nobody waits for should leave the lane alone.
    pub fn is_short_of_room(&self) -> bool {
        self.get().is_some_and(|it| it.is_filling())
    }

    /// Says whether the writes that follow make room for one that waits, which may be the taker's.
    pub fn set_making_room(&self, is_making: bool) {
        self.get().inspect(|it| it.is_making_room.set(is_making));
    }

    /// Call this before a transaction overwrites or truncates `range`, in a lane of `length` bytes.
    ///
    /// The first write to a chunk finds it as the snapshot has it, so nothing is undone if that write is rolled back.
    #[cold]
    pub fn preserve<'m>(
        &mut self,
        range: Range<u32>,
        length: u32,
        read: impl Fn(u32, u32) -> Result<&'m [u8], TxnAbort>,
    ) -> Result<(), TxnAbort> {
        let Some(snapshot) = self.get() else {
            self.0 = None;
            return Ok(());
        };
        let mut chunks = snapshot.former_chunks.borrow_mut();
        let range = range.start..range.end.min(snapshot.length);
        let lost = snapshot.give_up_inside(&range);
        for start in chunk_starts(range).filter(|start| !lost.contains(start)) {
            let Entry::Vacant(entry) = chunks.entry(start) else { continue };
            if !snapshot.is_taker_writing.get() {
                if snapshot.is_full() {
                    if snapshot.is_firm.get() {
                        return Err(TxnAbort::Busy);
                    }
                    snapshot.end();
                    break;
                }
                snapshot.others_bytes.update(|bytes| bytes + HELD_CHUNK_BYTES);
            }
            let (bytes, mut chunk) = (read(start, CHUNK_BYTES.min(length - start))?, [0; _]);
            chunk[..bytes.len()].copy_from_slice(bytes);
            entry.insert(chunk);
        }
        Ok(())
    }
}

fn chunk_starts(range: Range<u32>) -> impl Iterator<Item = u32> {
    let first = if range.is_empty() { range.end } else { range.start - range.start % CHUNK_BYTES };
    (first..range.end).step_by(CHUNK_BYTES as usize)
}
