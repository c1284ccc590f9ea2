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
/// A node that is short of room drops the long replies that are this old. Their repeats would have come within
/// 10 s, and an age may be overstated by a second.
const REPLY_PATIENCE_US: u64 = 11_000_000;
/// One search for long replies to drop looks at this many buckets at most.
const BUCKETS_SEARCHED_FOR_ROOM: u32 = 64;
/// It drops at least one part in this many of what it finds, so that few requests have to search.
const DROPPED_SHARE: u64 = 8;
/// It drops no more than this many, which keeps its transaction small.
const MAX_DROPPED_REPLIES: usize = 1024;
/// Fewer replies than this say too little of the buckets that were not searched.
const FAIR_SAMPLE_REPLIES: usize = 32;
/// A request that raises the floor raises it this much further, so that few requests write the lane's first page.
const FLOOR_STEP_US: u64 = 1_000_000;
/// A client with so many slots in a full bucket loses one of them before any other client does.
const HOARDED_SLOTS: usize = 3;
/// A bucket has at most so many clients whose numbers are still to come, since it cannot forget those.
const MAX_CLIENTS_AHEAD: usize = SLOTS_PER_BUCKET / 2;
/// Two buckets are merged if they have at most this many slots in use between them.
const MERGED_SLOTS: usize = SLOTS_PER_BUCKET / 4;

impl ReceiptTable<'_, '_> {
    #[inline]
    pub(super) fn is_pinned(&self, slot: &Slot) -> bool {
        u64::from(slot.pinned_until_s()) * 1_000_000 > self.now_us
    }

    /// Whether a floor makes it safe to forget `slot`.
    #[inline]
    fn is_covered(&self, slot: &Slot) -> bool {
        slot.id().number <= self.root.floors.common && !self.is_pinned(slot)
    }

    /// Whether the lane or the client, which has these marks, has no use for `slot`. A young receipt is of use even
    /// under the floor, which another user's flood may have raised.
    #[inline]
    pub fn is_needless(&self, slot: &Slot, marks: ClientMarks) -> bool {
        let (number, is_pinned) = (slot.id().number, self.is_pinned(slot));
        let is_old = number < (self.now_us + FLOOR_STEP_US).saturating_sub(RECEIPT_RETENTION_US);
        (is_old && self.is_covered(slot))
            || (number < marks.kept_from && slot.is_earlier() && !(marks.is_forced && is_pinned))
    }

    /// Whether `slot` has the marks of a client that still waits, with its latest request or with its oldest.
    #[inline]
    pub fn guards_note(&self, slot: &Slot) -> Result<bool, TxnAbort> {
        if !slot.is_latest() {
            return Ok(false);
        }
        let (id, ClientMarks { kept_from, fence, .. }) = (slot.id(), slot.marks());
        let waits = |number| {
            let note = self.find_note(ReceiptId { number, ..id })?;
            Ok::<_, TxnAbort>(note.is_some_and(|it| self.is_pinned(&it.slot)))
        };
        Ok((slot.reply() == StoredReply::Absent && waits(id.number)?)
            || (fence < kept_from && kept_from < id.number && waits(kept_from)?))
    }

    /// Covers a receipt that is about to be forgotten. [forgetting-raises-floor]
    pub(super) fn raise_floor(&mut self, id: ReceiptId) {
        if follows_rule(Rule::ForgettingRaisesFloor) {
            self.root.floors.cover(id, self.now_us);
        }
    }

    /// The same for a receipt of `user` that has no slot. Returns whether that has cost other users nothing.
    pub(super) fn raise_floor_of(&mut self, user: u8, id: ReceiptId) -> Result<bool, TxnAbort> {
        let is_own = self.may_floor(user)
            && follows_rule(Rule::ForgettingRaisesFloor)
            && self.raise_user_floor(user, id.number)?;
        if !is_own {
            self.raise_floor(id);
        }
        Ok(is_own)
    }

    /// The same for any slot that has been freed. One that is not its client's latest costs other clients nothing.
    pub(super) fn cover(&mut self, forgotten: &Slot) -> Result<(), TxnAbort> {
        if forgotten.is_note() || !follows_rule(Rule::ForgettingRaisesFloor) {
            return Ok(());
        }
        let id = forgotten.id();
        let latest = self.find_latest(id)?.filter(|it| it.slot.id().number > id.number);
        let Some(PlacedSlot { offset, slot }) = latest else {
            return self.raise_floor_of(forgotten.user(), id).map(drop);
        };
        let forced = ClientMarks { kept_from: id.number + 1, is_forced: true, fence: 0 };
        let origin = slot.origin().joined_by(forgotten.origin());
        self.write_slot(
            offset,
            Slot::latest(slot.id(), slot.marks().merged(forced), slot.reply(), origin),
        )
    }

    /// Whether the table may keep the receipt of `id`. One whose number is still to come cannot be forgotten, so
    /// such receipts must leave room for others.
    #[inline]
    pub fn has_room_for_lead_of(&mut self, id: ReceiptId, user: u8) -> Result<bool, TxnAbort> {
        // A user whose own floor has sent it ahead must not be sent back.
        while id.number > self.tolerated_number()
            && self.root.has_table()
            && self.user_floor(user)? <= self.horizon()
        {
            let (bucket, horizon) = (self.bucket_of(id.latest_hash())?, self.horizon());
            let is_ahead = |slot: &&Slot| {
                slot.id().number > horizon && slot.is_latest() && slot.id().client != id.client
            };
            if self.slots(bucket)?.iter().filter(is_ahead).count() < MAX_CLIENTS_AHEAD {
                break;
            }
            if !self.grow(bucket)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Finds a free slot for `id` in the bucket of `hash`, or makes one. Returns where it is, unless no other receipt
    /// may be forgotten for it. `marks` are those of its client, whose latest slot stays.
    #[inline]
    pub(super) fn take_slot(
        &mut self,
        hash: u32,
        id: ReceiptId,
        marks: ClientMarks,
        user: u8,
    ) -> Result<Option<u32>, TxnAbort> {
        // Either clock may be fast, so a receipt has aged only if both say so.
        let aged_to = self.now_us.min(id.number).saturating_sub(RECEIPT_RETENTION_US);
        loop {
            let bucket = self.bucket_of(hash)?;
            let slots = self.slots(bucket)?;
            let is_free = |slot: &Slot| {
                let marks = if slot.id().client == id.client { marks } else { Default::default() };
                !slot.is_used()
                    || (slot.id().number < aged_to && !self.is_pinned(slot))
                    || self.is_needless(slot, marks)
            };
            let mut spare = self.find_spare(slots, id, is_free)?;
            // A full table takes what a floor covers, which spares most requests the search for a victim.
            if spare.is_none() && slots.iter().all(|slot| slot.user() == user) && !self.may_grow() {
                let floor = self.root.floors.common.max(self.user_floor(user)?);
                let is_covered = |slot: &Slot| {
                    slot.id().number <= floor && !self.is_pinned(slot) && !slot.is_user_floor()
                };
                spare = self.find_spare(self.slots(bucket)?, id, is_covered)?;
            }
            if let Some((rank, slot)) = spare {
                if slot.id().number > self.root.floors.common && slot.id().number < aged_to {
                    self.raise_floor(ReceiptId { number: aged_to + FLOOR_STEP_US, ..id });
                }
                self.free_reply(slot.reply());
                return Ok(Some(bucket.offset_of(rank)));
            }
            if !self.make_room_in(bucket, id, user)? {
                return Ok(None);
            }
        }
    }

    /// The first of `slots` that `is_free`, and whose marks neither `id` nor a note needs, with its rank.
    #[inline]
    fn find_spare(
        &self,
        slots: &[Slot],
        id: ReceiptId,
        is_free: impl Fn(&Slot) -> bool,
    ) -> Result<Option<(usize, Slot)>, TxnAbort> {
        for (rank, slot) in slots.iter().enumerate() {
            if is_free(slot) && !slot.is_latest_of(id.client) && !self.guards_note(slot)? {
                return Ok(Some((rank, *slot)));
            }
        }
        Ok(None)
    }

    fn may_grow(&mut self) -> bool {
        let allowed = self.allowance().buckets.min(MAX_BUCKET_BYTES);
        u64::from((self.root.buckets + 1) * BUCKET_BYTES) <= allowed
    }

    /// Splits a bucket, and returns whether the budget has had room for that.
    #[cold]
    fn grow(&mut self, bucket: Bucket) -> Result<bool, TxnAbort> {
        let has_grown = self.may_grow() && self.split(bucket)?;
        if has_grown {
            reach(RarePath::ReceiptBucketSplit);
        }
        Ok(has_grown)
    }

    /// A user takes only its own slots, and those of users that have more of the bucket.
    #[cold]
    fn make_room_in(&mut self, bucket: Bucket, id: ReceiptId, user: u8) -> Result<bool, TxnAbort> {
        let (slots, mut needless) = self.sort_out(bucket)?;
        needless.retain(|it| !it.slot.is_latest_of(id.client));
        if !needless.is_empty() {
            return needless.into_iter().try_for_each(|it| self.free_slot(it)).map(|()| true);
        }
        if self.grow(bucket)? {
            return Ok(true);
        }
        reach(RarePath::ReceiptEvicted);
        let shares = UserShares::of(&slots, |_| 1);
        let is_hoarded = |slot: &Slot| {
            let own = slots.iter().filter(|it| it.slot.id().client == slot.id().client);
            slot.is_earlier() && own.count() >= HOARDED_SLOTS
        };
        let mut candidates = Vec::new();
        for placed @ PlacedSlot { slot, .. } in &slots {
            let can_be_covered = slot.id().number <= self.horizon()
                || (slot.is_earlier() && slot.pinned_until_s() == 0)
                || self.may_floor(slot.user());
            let stays = slot.is_latest_of(id.client) || slot.is_user_floor();
            if can_be_covered && shares.may_take(user, slot) && !stays {
                let still_waits =
                    (slot.is_note() && self.is_pinned(slot)) || self.guards_note(slot)?;
                let share = Reverse(shares.of_owner(slot));
                candidates
                    .push(((share, still_waits, !is_hoarded(slot), saved_at_us(slot)), placed));
            }
        }
        let Some((_, &victim)) = candidates.into_iter().min_by_key(|(worth, _)| *worth) else {
            return Ok(false);
        };
        self.free_slot(victim)?;
        self.cover(&victim.slot).map(|()| true)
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
            let is_needless =
                self.is_needless(&placed.slot, marks) && !self.guards_note(&placed.slot)?;
            let list = if is_needless { &mut needless } else { &mut useful };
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

    /// Returns whether the lane may keep one more long reply of `user`, if need be in place of old ones.
    pub(super) fn make_room_for_reply(
        &mut self,
        id: ReceiptId,
        user: u8,
        size: u32,
    ) -> Result<bool, TxnAbort> {
        let (allowed, size) = (self.allowance().replies, u64::from(size));
        let (taken, mut hash) = (self.root.taken().replies, id.earlier_hash());
        if taken + size <= allowed || size > allowed {
            return Ok(size <= allowed);
        }
        let mut replies = self.find_long_replies(&mut hash)?;
        if !self.is_fair_sample(&replies, user) {
            if self.root.taken().replies + size <= allowed {
                return Ok(true);
            }
            replies = self.all_long_replies()?;
        }
        let shares = UserShares::of(&replies, |slot| slot.reply().block_bytes());
        replies.retain(|it| shares.may_take(user, &it.slot));
        // The user that has most goes first, and only that one, since another is not over its share.
        let most = replies.iter().map(|it| shares.of_owner(&it.slot)).max();
        replies.retain(|it| Some(shares.of_owner(&it.slot)) == most);
        replies.sort_by_key(|it| Reverse(saved_at_us(&it.slot)));
        replies.drain(..replies.len().saturating_sub(MAX_DROPPED_REPLIES));
        let found = most.unwrap_or(0);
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

    /// Whether the `sample` that a search has found shows who has most of the lane's long replies. A few very long ones
    /// of another user could lie in the buckets that it has left out.
    fn is_fair_sample(&self, sample: &[PlacedSlot], user: u8) -> bool {
        let bytes: u64 = sample.iter().map(|it| it.slot.reply().block_bytes()).sum();
        let in_all = bytes * u64::from(self.root.buckets) / u64::from(BUCKETS_SEARCHED_FOR_ROOM);
        self.root.buckets <= BUCKETS_SEARCHED_FOR_ROOM
            || (sample.len() >= FAIR_SAMPLE_REPLIES
                && sample.iter().all(|it| it.slot.user() == user)
                && in_all >= self.root.taken().replies / 2)
    }

    /// This reads the whole table.
    fn all_long_replies(&self) -> Result<Vec<PlacedSlot>, TxnAbort> {
        let mut replies = Vec::new();
        for bucket in self.all_buckets()? {
            let slots = self.slots(bucket)?.iter().enumerate().filter(|(_, it)| has_long_reply(it));
            replies.extend(
                slots.map(|(rank, &slot)| PlacedSlot { offset: bucket.offset_of(rank), slot }),
            );
        }
        Ok(replies)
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
            for slot in self.slots(bucket)? {
                if slot.is_user_floor() {
                    used.add_for_all(slot.id().number)
                } else {
                    used.add(slot.id())
                }
            }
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

/// How much each user has of some slots.
struct UserShares([u64; 1 << u8::BITS]);

impl UserShares {
    fn of(slots: &[PlacedSlot], weight: impl Fn(&Slot) -> u64) -> Self {
        let mut shares = [0; _];
        slots.iter().for_each(|it| shares[usize::from(it.slot.user())] += weight(&it.slot));
        Self(shares)
    }

    fn of_owner(&self, slot: &Slot) -> u64 {
        self.0[usize::from(slot.user())]
    }

    /// Whether `slot` may give way to a receipt of `user`.
    fn may_take(&self, user: u8, slot: &Slot) -> bool {
        slot.user() == user || self.of_owner(slot) > self.0[usize::from(user)]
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
