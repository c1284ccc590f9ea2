//! The blocks of the table of receipts: finding slots, and splitting, merging and moving buckets.

use zerocopy::{FromBytes, IntoBytes};

use crate::block::{ByteRange, ReceiptPart, receipt_trailer};
use crate::heap::Heap;
use crate::memory::{KeyChange, TxnAbort};
use crate::receipt_layout::{
    BUCKET_BYTES, BUCKET_SLOTS_BYTES, HashRange, REPLY_HEAD_BYTES, ReceiptId, ReceiptRoot,
    SLOT_BYTES, SLOTS_PER_BUCKET, Slot, StoredReply, TRAILER_BYTES,
};

/// So much of a table may take memory that a full cluster has only for writes that free some. A `DEL` there then
/// has its receipt too.
const OVERDRAWN_BYTES: u32 = 16 << 10;
/// A directory of this depth takes 64 KiB, and is written in one transaction.
const MAX_DEPTH: u32 = 14;

/// A lane's receipts, for the span of one operation, which must end with [`Self::close`] if it changes any.
pub struct ReceiptTable<'a, 't> {
    pub heap: &'a mut Heap<'t>,
    pub root: ReceiptRoot,
    stored_root: ReceiptRoot,
    /// The node's clock, or the lane's floor if that is later.
    pub now_us: u64,
    pub clock_us: u64,
    /// Whether this operation may make floors for users.
    pub has_user_floors: bool,
}

/// A slot, and where it is.
#[derive(Clone, Copy)]
pub struct PlacedSlot {
    pub offset: u32,
    pub slot: Slot,
}

/// A bucket, by where it starts.
#[derive(Clone, Copy)]
pub struct Bucket(u32);

impl Bucket {
    #[inline]
    pub fn offset_of(self, rank: usize) -> u32 {
        self.0 + rank as u32 * SLOT_BYTES
    }

    fn span(self) -> ByteRange {
        ByteRange::starting_at(self.0, BUCKET_BYTES)
    }
}

impl<'a, 't> ReceiptTable<'a, 't> {
    #[inline]
    pub fn open(heap: &'a mut Heap<'t>, clock_us: u64) -> Result<Self, TxnAbort> {
        let root = heap.receipt_root()?;
        // A former owner's clock may have left the floor in the future. Numbers must then go on from there.
        let now_us = clock_us.max(root.floors.common);
        Ok(Self { heap, root, stored_root: root, now_us, clock_us, has_user_floors: false })
    }

    #[inline]
    pub fn close(self) -> Result<(), TxnAbort> {
        if self.root == self.stored_root { Ok(()) } else { self.heap.set_receipt_root(self.root) }
    }

    /// The lane must have a table.
    #[inline]
    pub fn bucket_of(&self, hash: u32) -> Result<Bucket, TxnAbort> {
        self.heap.word(self.root.pointer_to(hash)).map(Bucket)
    }

    #[inline]
    pub fn slots(&self, bucket: Bucket) -> Result<&[Slot; SLOTS_PER_BUCKET], TxnAbort> {
        let bytes = self.heap.memory.read(bucket.0, BUCKET_SLOTS_BYTES)?;
        Ok(FromBytes::ref_from_bytes(bytes).expect("a read is as long as was asked"))
    }

    pub fn used_slots(&self, bucket: Bucket) -> Result<Vec<PlacedSlot>, TxnAbort> {
        let used = self.slots(bucket)?.iter().enumerate().filter(|(_, slot)| slot.is_used());
        Ok(used.map(|(rank, &slot)| PlacedSlot { offset: bucket.offset_of(rank), slot }).collect())
    }

    pub fn range_of(&self, bucket: Bucket) -> Result<HashRange, TxnAbort> {
        Ok(zerocopy::transmute!(self.heap.array::<8>(bucket.0 + BUCKET_SLOTS_BYTES)?))
    }

    /// The bucket of `hash`, and the first hash of the next one. A walk in this order misses no slot, however the
    /// buckets are split and merged meanwhile.
    pub fn walk(&self, hash: u32) -> Result<(Bucket, Option<u32>), TxnAbort> {
        let bucket = self.bucket_of(hash)?;
        Ok((bucket, self.range_of(bucket)?.last().checked_add(1)))
    }

    /// Those that are absent are all requested at once.
    pub fn all_buckets(&self) -> Result<Vec<Bucket>, TxnAbort> {
        let mut starts = self.pointers()?;
        starts.dedup();
        let absent = starts.iter().filter(|&&start| !self.heap.memory.request(start, BUCKET_BYTES));
        if absent.count() > 0 {
            return Err(TxnAbort::Absent);
        }
        Ok(starts.into_iter().map(Bucket).collect())
    }

    fn pointers(&self) -> Result<Vec<u32>, TxnAbort> {
        if !self.root.has_table() {
            return Ok(Vec::new());
        }
        let bytes =
            self.heap.memory.read(self.root.directory, 4 << self.root.depth.min(MAX_DEPTH))?;
        Ok(bytes.as_chunks().0.iter().map(|&it| u32::from_le_bytes(it)).collect())
    }

    #[inline]
    fn find(
        &self,
        hash: u32,
        is_wanted: impl Fn(&Slot) -> bool,
    ) -> Result<Option<PlacedSlot>, TxnAbort> {
        if !self.root.has_table() {
            return Ok(None);
        }
        let bucket = self.bucket_of(hash)?;
        let slots = self.slots(bucket)?;
        let rank = slots.iter().position(is_wanted);
        Ok(rank.map(|rank| PlacedSlot { offset: bucket.offset_of(rank), slot: slots[rank] }))
    }

    /// The latest slot of the client of `id`.
    #[inline]
    pub fn find_latest(&self, id: ReceiptId) -> Result<Option<PlacedSlot>, TxnAbort> {
        self.find(id.latest_hash(), |slot| slot.is_latest_of(id.client))
    }

    #[inline]
    pub fn find_earlier(&self, id: ReceiptId) -> Result<Option<PlacedSlot>, TxnAbort> {
        self.find(id.earlier_hash(), |slot| slot.id() == id && slot.is_earlier())
    }

    /// The slot that has the reply of `id`, or else its note.
    pub fn find_reply(&self, id: ReceiptId) -> Result<Option<PlacedSlot>, TxnAbort> {
        let has_it = |slot: &Slot| slot.id() == id && slot.reply() != StoredReply::Absent;
        if let Some(latest) = self.find_latest(id)?.filter(|it| has_it(&it.slot)) {
            return Ok(Some(latest));
        }
        // A lane that release 0.4.0 has merged may have both.
        match self.find(id.earlier_hash(), |slot| has_it(slot) && !slot.is_note())? {
            None => self.find_note(id),
            answered => Ok(answered),
        }
    }

    /// The slot which says that `id` has not run.
    pub fn find_note(&self, id: ReceiptId) -> Result<Option<PlacedSlot>, TxnAbort> {
        self.find(id.earlier_hash(), |slot| slot.id() == id && slot.is_note())
    }

    #[inline]
    pub fn log_change(&mut self, id: ReceiptId) {
        if let Some(log) = self.heap.memory.change_log() {
            log.push(KeyChange::Receipt(id));
        }
    }

    #[inline]
    pub fn write_slot(&mut self, offset: u32, slot: Slot) -> Result<(), TxnAbort> {
        self.log_change(slot.id());
        self.heap.memory.write(offset, slot.as_bytes())
    }

    /// Frees a slot that a floor or a mark has made needless, with its reply.
    pub fn free_slot(&mut self, PlacedSlot { offset, slot }: PlacedSlot) -> Result<(), TxnAbort> {
        self.free_reply(slot.reply());
        self.heap.memory.write(offset, Slot::unused().as_bytes())
    }

    #[inline]
    pub fn free_reply(&mut self, reply: StoredReply) {
        if let StoredReply::Block { start, size } = reply {
            self.root.reply_bytes -= size;
            self.release(ByteRange::starting_at(start, size));
        }
    }

    pub fn reply_block_bytes(reply: &[u8]) -> u32 {
        REPLY_HEAD_BYTES + reply.len() as u32 + TRAILER_BYTES
    }

    pub fn add_reply_block(
        &mut self,
        id: ReceiptId,
        reply: &[u8],
    ) -> Result<Option<StoredReply>, TxnAbort> {
        let size = Self::reply_block_bytes(reply);
        let Some(start) = self.allocate(ReceiptPart::Reply, size)? else { return Ok(None) };
        self.heap.memory.write(start, id.as_bytes())?;
        self.heap.memory.write(start + REPLY_HEAD_BYTES, reply)?;
        self.root.reply_bytes += size;
        Ok(Some(StoredReply::Block { start, size }))
    }

    pub fn read_reply_block(&self, start: u32, size: u32) -> Result<&[u8], TxnAbort> {
        self.heap.memory.read(start + REPLY_HEAD_BYTES, size - REPLY_HEAD_BYTES - TRAILER_BYTES)
    }

    fn with_overdraft_if_small<T>(
        &mut self,
        size: u32,
        work: impl FnOnce(&mut Heap<'_>) -> T,
    ) -> T {
        let is_small = self.root.bytes() + size <= OVERDRAWN_BYTES;
        self.heap.memory.allow_overdraft(is_small);
        let outcome = work(self.heap);
        self.heap.memory.allow_overdraft(false);
        outcome
    }

    fn allocate(&mut self, part: ReceiptPart, size: u32) -> Result<Option<u32>, TxnAbort> {
        // A hole that was filled there would count against the request, and could have it refused.
        if self.heap.memory.is_overdrawn() && (self.root.bytes() + size > OVERDRAWN_BYTES) {
            return Ok(None);
        }
        let Some(span) = self.with_overdraft_if_small(size, |heap| heap.allocate(size))? else {
            return Ok(None);
        };
        self.heap.header.index_bytes += size;
        self.heap.memory.write(span.end - TRAILER_BYTES, &receipt_trailer(part, size))?;
        Ok(Some(span.start))
    }

    fn release(&mut self, span: ByteRange) {
        self.heap.header.index_bytes -= span.size();
        self.heap.release(span);
    }

    fn directory_span(&self) -> ByteRange {
        ByteRange::starting_at(self.root.directory, self.root.directory_bytes())
    }

    /// Makes a table of one bucket, and returns whether there was room. Only a lane with an index has blocks.
    #[cold]
    pub fn create(&mut self) -> Result<bool, TxnAbort> {
        match self.with_overdraft_if_small(0, |heap| heap.create_index()) {
            Err(TxnAbort::Full) => return Ok(false),
            outcome => outcome?,
        }
        let Some(bucket) = self.allocate(ReceiptPart::Bucket, BUCKET_BYTES)?.map(Bucket) else {
            return Ok(false);
        };
        if !self.replace_directory(&[bucket.0])? {
            self.release(bucket.span());
            return Ok(false);
        }
        self.root.buckets = 1;
        self.fill(bucket, HashRange::ALL, &[]).map(|()| true)
    }

    /// Frees a table of one bucket, which has no long reply.
    pub fn remove(&mut self) -> Result<(), TxnAbort> {
        assert_eq!((self.root.buckets, self.root.reply_bytes), (1, 0), "the table is empty");
        self.release(self.bucket_of(0)?.span());
        self.release(self.directory_span());
        self.root = ReceiptRoot { floors: self.root.floors, ..ReceiptRoot::default() };
        Ok(())
    }

    fn replace_directory(&mut self, pointers: &[u32]) -> Result<bool, TxnAbort> {
        let size = size_of_val(pointers) as u32 + TRAILER_BYTES;
        let Some(start) = self.allocate(ReceiptPart::Directory, size)? else { return Ok(false) };
        self.heap.memory.write(start, pointers.as_bytes())?;
        if self.root.has_table() {
            self.release(self.directory_span());
        }
        self.root.directory = start;
        self.root.depth = pointers.len().ilog2();
        Ok(true)
    }

    /// Makes `bucket` the one of `range`, with these slots.
    fn fill(&mut self, bucket: Bucket, range: HashRange, slots: &[Slot]) -> Result<(), TxnAbort> {
        let mut bytes = slots.as_bytes().to_vec();
        bytes.resize(BUCKET_SLOTS_BYTES as usize, 0);
        bytes.extend(range.as_bytes());
        self.heap.memory.write(bucket.0, &bytes)?;
        self.point_to(bucket, range)
    }

    fn point_to(&mut self, bucket: Bucket, range: HashRange) -> Result<(), TxnAbort> {
        let pointers = vec![bucket.0; 1 << (self.root.depth - range.depth)];
        self.heap.memory.write(self.root.pointer_to(range.first), pointers.as_bytes())
    }

    /// Gives the upper half of a bucket's hashes to a new one, and returns whether there was room.
    pub fn split(&mut self, bucket: Bucket) -> Result<bool, TxnAbort> {
        let range = self.range_of(bucket)?;
        if range.depth == MAX_DEPTH {
            return Ok(false);
        }
        if range.depth == self.root.depth {
            let twice = self.pointers()?.into_iter().flat_map(|start| [start; 2]);
            if !self.replace_directory(&Vec::from_iter(twice))? {
                return Ok(false);
            }
        }
        let Some(added) = self.allocate(ReceiptPart::Bucket, BUCKET_BYTES)?.map(Bucket) else {
            return Ok(false);
        };
        self.root.buckets += 1;
        let [lower, upper] = range.halves();
        let (leaving, staying): (Vec<Slot>, Vec<Slot>) = (self.slots(bucket)?.iter())
            .filter(|slot| slot.is_used())
            .partition(|slot| slot.hash() >= upper.first);
        self.fill(bucket, lower, &staying)?;
        self.fill(added, upper, &leaving).map(|()| true)
    }

    /// Replaces the two halves of `range` by the lower one, with these slots.
    pub fn merge(
        &mut self,
        [lower, upper]: [Bucket; 2],
        range: HashRange,
        slots: &[Slot],
    ) -> Result<(), TxnAbort> {
        self.fill(lower, range, slots)?;
        self.release(upper.span());
        self.root.buckets -= 1;
        if range == HashRange::ALL {
            self.replace_directory(&[lower.0])?;
        }
        Ok(())
    }

    /// The blocks that belong to `bucket`: its own, those of its replies, and for the first the directory.
    pub fn blocks_of(&self, bucket: Bucket) -> Result<Vec<ByteRange>, TxnAbort> {
        let replies = self.slots(bucket)?.iter().filter_map(|slot| match slot.reply() {
            StoredReply::Block { start, size } => Some(ByteRange::starting_at(start, size)),
            _ => None,
        });
        let directory = (self.range_of(bucket)?.first == 0).then(|| self.directory_span());
        Ok(replies.chain([bucket.span()]).chain(directory).collect())
    }

    /// Updates what points to a block that compaction has moved from `former` to `span`.
    pub fn handle_move(
        &mut self,
        part: ReceiptPart,
        former: ByteRange,
        span: ByteRange,
    ) -> Result<(), TxnAbort> {
        let ByteRange { start, .. } = span;
        match part {
            ReceiptPart::Directory => self.root.directory = start,
            ReceiptPart::Bucket => self.point_to(Bucket(start), self.range_of(Bucket(start))?)?,
            ReceiptPart::Reply => {
                let id: ReceiptId = zerocopy::transmute!(self.heap.array::<16>(start)?);
                let reply = StoredReply::Block { start: former.start, size: former.size() };
                let points_to_it = |slot: &Slot| slot.id() == id && slot.reply() == reply;
                let owner = match self.find(id.latest_hash(), points_to_it)? {
                    None => self.find(id.earlier_hash(), points_to_it)?,
                    latest => latest,
                };
                let owner = owner.expect("every long reply has a slot");
                let slot = owner.slot.with(StoredReply::Block { start, size: span.size() });
                self.heap.memory.write(owner.offset, slot.as_bytes())?;
            }
        }
        Ok(())
    }
}
