//! Which receipts are forgotten, and when: as they age, in a full table, and in a flush.

use std::cmp::Reverse;

use probes::{RarePath, Rule, follows_rule, reach};

use super::table::{Bucket, PlacedSlot};
use super::{RECEIPT_RETENTION_US, ReceiptTable};
use crate::memory::TxnAbort;
use crate::receipt_budget::{LaneReport, ReceiptBudget, ReceiptBytes};
use crate::receipt_layout::{
    BUCKET_BYTES, ClientMarks, HashRange, ReceiptId, ReceiptRoot, SLOTS_PER_BUCKET, Slot,
    StoredReply,
};
use crate::used_numbers::UsedNumbers;

/// A flush reads all of a lane's buckets, so they never take more than this. That holds about 45,000 receipts.
const MAX_BUCKET_BYTES: u64 = 4 << 20;
/// A node that is short of room drops the long replies that are this old. Their repeats would have come by then.
const REPLY_PATIENCE_US: u64 = 10_000_000;
/// One search for long replies to drop looks at this many buckets at most.
const BUCKETS_SEARCHED_FOR_ROOM: u32 = 64;
/// It drops at least one part in this many of what it finds, so that few requests have to search.
const DROPPED_SHARE: u64 = 8;
/// A request that raises the floor raises it this much further, so that few requests write the lane's first page.
const FLOOR_STEP_US: u64 = 1_000_000;
/// A client with so many slots in a full bucket loses one of them before any other client does.
const HOARDED_SLOTS: usize = 3;
/// Two buckets are merged if they have at most this many slots in use between them.
const MERGED_SLOTS: usize = SLOTS_PER_BUCKET / 4;

impl ReceiptTable<'_, '_> {
    #[inline]
    fn is_pinned(&self, slot: &Slot) -> bool {
        u64::from(slot.pinned_until_s()) * 1_000_000 > self.now_us
    }

    /// Whether the lane or the client, which has these marks, has no use for `slot`.
    #[inline]
    pub fn is_needless(&self, slot: &Slot, marks: ClientMarks) -> bool {
        let (number, is_pinned) = (slot.id().number, self.is_pinned(slot));
        (number <= self.root.floors.common && !is_pinned)
            || (number < marks.kept_from && slot.is_earlier() && !(marks.is_forced && is_pinned))
    }

    /// Covers a receipt that is about to be forgotten. [forgetting-raises-floor]
    pub(super) fn raise_floor(&mut self, id: ReceiptId) {
        if follows_rule(Rule::ForgettingRaisesFloor) {
            self.root.floors.cover(id, self.now_us);
        }
    }

    /// The same for a receipt that is not its client's latest, at no cost to other clients.
    pub(super) fn force_mark(&mut self, id: ReceiptId) -> Result<(), TxnAbort> {
        let latest = self.find_latest(id)?.filter(|it| it.slot.id().number > id.number);
        let Some(PlacedSlot { offset, slot }) = latest else {
            self.raise_floor(id);
            return Ok(());
        };
        if !follows_rule(Rule::ForgettingRaisesFloor) {
            return Ok(());
        }
        let forced = ClientMarks { kept_from: id.number + 1, is_forced: true, fence: 0 };
        self.write_slot(offset, Slot::latest(slot.id(), slot.marks().merged(forced), slot.reply()))
    }

    /// Finds a free slot for `id` in the bucket of `hash`, or makes one. Returns where it is, unless `id` is the one
    /// that is best forgotten. `marks` are those of its client.
    #[inline]
    pub(super) fn take_slot(
        &mut self,
        hash: u32,
        id: ReceiptId,
        marks: ClientMarks,
    ) -> Result<Option<u32>, TxnAbort> {
        // Either clock may be fast, so a receipt has aged only if both say so.
        let aged_to = self.now_us.min(id.number).saturating_sub(RECEIPT_RETENTION_US);
        loop {
            let bucket = self.bucket_of(hash)?;
            let slots = self.slots(bucket)?;
            let is_free = |slot: &Slot| {
                let marks = if slot.id().client == id.client { marks } else { Default::default() };
                (slot.id().number < aged_to && !self.is_pinned(slot))
                    || self.is_needless(slot, marks)
            };
            if let Some(rank) = slots.iter().position(is_free) {
                let slot = slots[rank];
                if slot.id().number > self.root.floors.common && slot.id().number < aged_to {
                    self.raise_floor(ReceiptId { number: aged_to + FLOOR_STEP_US, ..id });
                }
                self.free_reply(slot.reply());
                return Ok(Some(bucket.offset_of(rank)));
            }
            if !self.make_room_in(bucket, id)? {
                return Ok(None);
            }
        }
    }

    #[cold]
    fn make_room_in(&mut self, bucket: Bucket, id: ReceiptId) -> Result<bool, TxnAbort> {
        let (slots, needless) = self.sort_out(bucket)?;
        if !needless.is_empty() {
            return needless.into_iter().try_for_each(|it| self.free_slot(it)).map(|()| true);
        }
        let allowed = self.allowance().buckets.min(MAX_BUCKET_BYTES);
        if u64::from((self.root.buckets + 1) * BUCKET_BYTES) <= allowed && self.split(bucket)? {
            reach(RarePath::ReceiptBucketSplit);
            return Ok(true);
        }
        reach(RarePath::ReceiptEvicted);
        let is_hoarded = |slot: &Slot| {
            let own = slots.iter().filter(|it| it.slot.id().client == slot.id().client);
            slot.is_earlier() && own.count() >= HOARDED_SLOTS
        };
        let by_worth = |it: &&PlacedSlot| {
            let still_waits = it.slot.reply() == StoredReply::Waiting && self.is_pinned(&it.slot);
            (still_waits, !is_hoarded(&it.slot), saved_at_us(&it.slot))
        };
        let victim = *slots.iter().min_by_key(by_worth).expect("the bucket is full");
        let forgotten = victim.slot.id();
        if victim.slot.is_earlier() {
            self.force_mark(forgotten)?;
        } else if forgotten.number <= id.number.min(self.now_us.max(self.root.floors.fast)) {
            self.raise_floor(forgotten);
        } else {
            return Ok(false);
        }
        self.free_slot(victim).map(|()| true)
    }

    /// The slots of a bucket that are of use, and those that are needless. This looks up their clients' marks.
    fn sort_out(&self, bucket: Bucket) -> Result<(Vec<PlacedSlot>, Vec<PlacedSlot>), TxnAbort> {
        let (mut useful, mut needless) = (Vec::new(), Vec::new());
        let mut known = None;
        for placed in self.used_slots(bucket)? {
            let id = placed.slot.id();
            let marks = match known {
                _ if !placed.slot.is_earlier() => ClientMarks::default(),
                Some((client, marks)) if client == id.client => marks,
                _ => {
                    let marks = self.find_latest(id)?.map(|it| it.slot.marks()).unwrap_or_default();
                    known.insert((id.client, marks)).1
                }
            };
            let list =
                if self.is_needless(&placed.slot, marks) { &mut needless } else { &mut useful };
            list.push(placed);
        }
        Ok((useful, needless))
    }

    /// Tells the node what the lane takes, and returns what it may take.
    pub(super) fn allowance(&mut self) -> ReceiptBytes {
        let (slots, record_bytes) =
            (self.heap.slots().into_inner(), self.heap.header.record_bytes.into());
        let report = LaneReport { taken: self.root.taken(), record_bytes };
        match self.heap.memory.receipt_budget() {
            Some(budget) => budget.report(slots, report),
            None => ReceiptBudget::default().report(slots, report),
        }
    }

    /// Returns whether the lane may keep one more long reply, if need be in place of its oldest ones.
    pub(super) fn make_room_for_reply(
        &mut self,
        id: ReceiptId,
        size: u32,
    ) -> Result<bool, TxnAbort> {
        let (allowed, size) = (self.allowance().replies, u64::from(size));
        let (taken, mut hash) = (self.root.taken().replies, id.earlier_hash());
        if taken + size <= allowed || size > allowed {
            return Ok(size <= allowed);
        }
        let mut replies = self.find_long_replies(&mut hash)?;
        replies.sort_by_key(|it| Reverse(saved_at_us(&it.slot)));
        let found: u64 = replies.iter().map(|it| it.slot.reply().block_bytes()).sum();
        // A lane that is far over its share comes down a step at a time, and still keeps its newest replies.
        let goal =
            (allowed - size).max(taken.saturating_sub(2 * size)).min(taken - found / DROPPED_SHARE);
        while self.root.taken().replies > goal
            && let Some(oldest) = replies.pop()
        {
            self.drop_reply(oldest)?;
        }
        Ok(self.root.taken().replies + size <= allowed.max(taken))
    }

    /// The slots with long replies that are still of use, in some buckets from that of `hash` on.
    fn find_long_replies(&mut self, hash: &mut u32) -> Result<Vec<PlacedSlot>, TxnAbort> {
        let mut replies = Vec::new();
        for _ in 0..self.root.buckets.min(BUCKETS_SEARCHED_FOR_ROOM) {
            let (bucket, next) = self.walk(*hash)?;
            if self.slots(bucket)?.iter().any(has_long_reply) {
                let useful = self.free_needless_replies(bucket)?;
                replies.extend(useful.into_iter().filter(|it| has_long_reply(&it.slot)));
            }
            *hash = next.unwrap_or(0);
        }
        Ok(replies)
    }

    fn drop_reply(&mut self, PlacedSlot { offset, slot }: PlacedSlot) -> Result<(), TxnAbort> {
        self.free_reply(slot.reply());
        self.write_slot(offset, slot.with(StoredReply::Dropped))
    }

    /// Reports to the node, and drops some old long replies from `cursor` on if the node is short of room for them.
    pub fn give_way(&mut self, cursor: &mut u32) -> Result<(), TxnAbort> {
        self.allowance();
        let budget = self.heap.memory.receipt_budget();
        if self.root.reply_bytes == 0 || !budget.is_some_and(|it| it.is_short_of_room_for_replies())
        {
            return Ok(());
        }
        let (replies, stale_to) =
            (self.find_long_replies(cursor)?, self.now_us.saturating_sub(REPLY_PATIENCE_US));
        let mut stale = replies.into_iter().filter(|it| saved_at_us(&it.slot) < stale_to);
        stale.try_for_each(|it| self.drop_reply(it))
    }

    /// Returns the slots of the bucket that are still of use. The other slots are left as they are unless they hold
    /// memory, since any request may take them.
    fn free_needless_replies(&mut self, bucket: Bucket) -> Result<Vec<PlacedSlot>, TxnAbort> {
        let (useful, needless) = self.sort_out(bucket)?;
        let mut long = needless.into_iter().filter(|it| has_long_reply(&it.slot));
        long.try_for_each(|it| self.free_slot(it)).map(|()| useful)
    }

    /// Forgets what has aged in the bucket at `cursor`, merges it if it is sparse, and advances the cursor. An empty
    /// table is freed. Returns whether the table is shrinking, so that the next bucket is worth a look at once.
    pub fn sweep(&mut self, cursor: &mut u32) -> Result<bool, TxnAbort> {
        let (bucket, next) = self.walk(*cursor)?;
        let aged_to = self.now_us.saturating_sub(RECEIPT_RETENTION_US);
        // The floor goes no higher than a number that has arrived, so a fast clock here refuses no new request.
        let numbers = self.slots(bucket)?.iter().map(Slot::id).filter(|id| id.number < aged_to);
        if let Some(id) = numbers.max_by_key(|id| id.number) {
            self.raise_floor(id);
        }
        let mut useful = self.free_needless_replies(bucket)?;
        let range = self.range_of(bucket)?;
        if range == HashRange::ALL && useful.is_empty() {
            return self.remove().map(|()| false);
        }
        if let Some(parent) = range.parent_if_upper().filter(|_| useful.len() <= MERGED_SLOTS)
            && let lower = self.bucket_of(parent.first)?
            && self.range_of(lower)?.depth == range.depth
        {
            useful.extend(self.free_needless_replies(lower)?);
            if useful.len() <= MERGED_SLOTS {
                let slots = Vec::from_iter(useful.iter().map(|it| it.slot));
                return self.merge([lower, bucket], parent, &slots).map(|()| true);
            }
        }
        *cursor = next.unwrap_or(0);
        Ok(useful.is_empty() && next.is_some())
    }

    /// This reads the whole table.
    pub fn used_numbers(&self) -> Result<UsedNumbers, TxnAbort> {
        let mut used = UsedNumbers::under(self.root.floors);
        for bucket in self.all_buckets()? {
            self.slots(bucket)?.iter().for_each(|slot| used.add(slot.id()));
        }
        Ok(used)
    }

    /// Raises the floors above every receipt and to the present, and leaves the table to be freed with the heap.
    /// [flush-shuts-out-tickets]
    pub fn shut_out_all(&mut self) -> Result<(), TxnAbort> {
        let mut floors = self.root.floors;
        if follows_rule(Rule::FlushShutsOutTickets) {
            floors = self.used_numbers()?.floors(self.now_us);
            floors.common = floors.common.max(self.now_us);
        }
        self.root = ReceiptRoot { floors, ..ReceiptRoot::default() };
        Ok(())
    }
}

fn has_long_reply(slot: &Slot) -> bool {
    matches!(slot.reply(), StoredReply::Block { .. })
}

/// About when the receipt was saved.
fn saved_at_us(slot: &Slot) -> u64 {
    let pinned_at_us =
        (u64::from(slot.pinned_until_s()) * 1_000_000).saturating_sub(RECEIPT_RETENTION_US);
    slot.id().number.max(pinned_at_us)
}
