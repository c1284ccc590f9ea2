//! Receipts: the replies of the requests that have run with a ticket, so that a repeat gets the same reply and does
//! not run again. They are bytes of the lane, and so share the fate of the writes that they are for.
//!
//! # Invariant
//!
//! For every ticket that has run in the lane, one of three things holds: the lane has its receipt, its number is
//! under its client's mark `kept_from`, or its number is at or under its client's floor. A request with no receipt
//! begins only above both. Clocks and limits only choose which receipts are forgotten, so they can cause a refusal,
//! but never a second run (`journal/2200`).

mod forgetting;
mod table;

use std::hash::Hasher;

use probes::{Rule, follows_rule};
use siphasher::sip::SipHasher13;

pub use self::table::ReceiptTable;
use crate::memory::TxnAbort;
use crate::receipt_layout::{
    ClientMarks, INLINE_REPLY_BYTES, LINE_END, ReceiptId, Slot, StoredReply,
};

/// A receipt lasts until its number is this old, unless its client frees it or the table is full. This leaves a
/// minute to a client whose numbers come from a clock that is a minute slow.
pub const RECEIPT_RETENTION_US: u64 = 120_000_000;
/// A number may be this far ahead of the clock. That allows for a client which has read the time from a node that is
/// a minute fast, and writes to one that is a minute slow.
const MAX_LEAD_US: u64 = 150_000_000;
/// A number that is further ahead of the clock than this may be refused by a full table.
const TOLERATED_LEAD_US: u64 = 1_000_000;

/// The identity of a request, and what its client says of its earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneTicket {
    /// Which request it is.
    pub id: ReceiptId,
    /// The client waits for no lower number. This is at most the request's own.
    pub oldest: u64,
    /// The highest number that the client has given up on. This is under the request's own.
    pub fence: u64,
}

/// What a lane knows of a ticket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TicketStatus {
    /// The request has not run, and may.
    Fresh,
    /// The same, for a blocking command that stays so until this Unix time in seconds, whatever the floors.
    Waiting {
        /// When the lane may forget that.
        until_s: u32,
    },
    /// The request has run. This is its reply, unless that was too long to keep.
    Answered(Option<Vec<u8>>),
    /// The request may have run. The lane would take this client's numbers above `floor`.
    Forgotten {
        /// The highest number that the lane refuses.
        floor: u64,
    },
    /// The number is too far in the future.
    Ahead {
        /// A number that the lane would take.
        accepted: u64,
    },
    /// Its client has gone on without it, so it must not begin.
    Superseded,
}

/// What is to be remembered of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Receipt<'a> {
    /// It has run, and this is its reply in RESP.
    Reply(&'a [u8]),
    /// It has run, and its reply is too long to keep.
    Done,
    /// It is a blocking command that has found nothing yet.
    Waiting,
}

/// One change to the table.
#[derive(Clone, Copy)]
pub struct ReceiptUpdate<'a> {
    pub id: ReceiptId,
    pub marks: ClientMarks,
    pub receipt: Option<Receipt<'a>>,
    /// Until this Unix time in seconds the receipt outlasts the floors, or 0.
    pub pinned_until_s: u32,
    /// Whether the request must run even in a lane that has no memory for a table, since it makes room.
    pub frees_memory: bool,
}

impl ReceiptId {
    /// The hash is keyed with the lanes' seed, so that no user can name another's receipts.
    #[inline]
    pub fn new(user: &str, client: u64, number: u64, seed: u64) -> Self {
        let mut hasher = SipHasher13::new_with_keys(!seed, seed);
        hasher.write_u64(client);
        hasher.write(user.as_bytes());
        Self { client: hasher.finish(), number }
    }
}

impl ReceiptTable<'_, '_> {
    /// `shut_out_to` is a further floor, which the lane does not store.
    #[inline]
    pub fn status(&self, id: ReceiptId, shut_out_to: u64) -> Result<TicketStatus, TxnAbort> {
        let floor = self.root.floors.of(id.client).max(shut_out_to);
        let latest = self.find_latest(id)?.map(|it| it.slot);
        if id.number > floor && latest.is_none_or(|it| it.id().number < id.number) {
            // Such a receipt could not be forgotten without shutting out numbers that are still to come.
            let accepted = self.now_us.max(shut_out_to).saturating_add(1);
            let is_ahead = id.number.saturating_sub(accepted) > MAX_LEAD_US;
            return Ok(if is_ahead {
                TicketStatus::Ahead { accepted }
            } else {
                TicketStatus::Fresh
            });
        }
        self.status_of_old(id, floor, latest.map(|it| it.marks()).unwrap_or_default())
    }

    fn status_of_old(
        &self,
        id: ReceiptId,
        floor: u64,
        marks: ClientMarks,
    ) -> Result<TicketStatus, TxnAbort> {
        let slot = self.find_reply(id)?.map(|it| it.slot);
        if let Some(reply) = slot.map(|it| it.reply()).filter(|it| *it != StoredReply::Waiting) {
            return Ok(TicketStatus::Answered(self.read_reply(reply)?));
        }
        let is_unkept = id.number < marks.kept_from;
        let is_forgotten = id.number <= floor || (is_unkept && marks.is_forced);
        // A late write must not undo a later one of its client. [ticket-fences]
        let is_superseded = (id.number <= marks.fence || (is_unkept && !marks.is_forced))
            && follows_rule(Rule::TicketFences);
        Ok(match slot {
            None if is_forgotten => {
                TicketStatus::Forgotten { floor: floor.max(marks.kept_from).max(marks.fence) }
            }
            _ if is_superseded => TicketStatus::Superseded,
            Some(waiting) => TicketStatus::Waiting { until_s: waiting.pinned_until_s() },
            None => TicketStatus::Fresh,
        })
    }

    pub fn read_reply(&self, reply: StoredReply) -> Result<Option<Vec<u8>>, TxnAbort> {
        Ok(match reply {
            StoredReply::Inline(bytes, length) => {
                Some([&bytes[..length.into()], LINE_END].concat())
            }
            StoredReply::Block { start, size } => {
                Some([self.read_reply_block(start, size)?, LINE_END].concat())
            }
            StoredReply::Absent | StoredReply::Waiting | StoredReply::Dropped => None,
        })
    }

    /// Stores a receipt and merges its client's marks. If the table has no room, a floor is raised instead. Returns
    /// false if that floor would be far in the future, where it would shut out clients with good clocks.
    #[inline]
    pub fn update(&mut self, update: ReceiptUpdate<'_>) -> Result<bool, TxnAbort> {
        let ReceiptUpdate { id, pinned_until_s, .. } = update;
        // A copy must hear that the request no longer waits, even if its receipt gets no slot.
        self.log_change(id);
        if !self.root.has_table() && !self.create()? {
            if !update.frees_memory {
                return Err(TxnAbort::Full);
            }
            self.raise_floor(id);
            return Ok(true);
        }
        let reply = self.store_reply(id, update.receipt)?;
        let (offset, old) = match self.find_latest(id)? {
            Some(found) => (found.offset, Some(found.slot)),
            None => {
                let Some(offset) = self.take_slot(id.latest_hash(), id, update.marks)? else {
                    self.free_reply(reply);
                    self.forget_waiting(id)?;
                    // A client that a floor has sent ahead of the clock must not be sent back.
                    let tolerated = self.now_us.max(self.root.floors.fast) + TOLERATED_LEAD_US;
                    self.raise_floor(id);
                    return Ok(id.number <= tolerated);
                };
                (offset, None)
            }
        };
        let marks = old.map_or(update.marks, |old| old.marks().merged(update.marks));
        let (latest, earlier) = match old {
            Some(old) if old.id().number >= id.number => {
                (Slot::latest(old.id(), marks, old.reply()), [None, Some((id, reply))])
            }
            // Only an earlier slot has room to say that it is pinned.
            _ if pinned_until_s != 0 => {
                let displaced = old.map(|old| (old.id(), old.reply()));
                (Slot::latest(id, marks, StoredReply::Absent), [displaced, Some((id, reply))])
            }
            _ => (Slot::latest(id, marks, reply), [old.map(|old| (old.id(), old.reply())), None]),
        };
        self.write_slot(offset, latest)?;
        if let [Some((displaced, reply)), _] = earlier {
            self.add_earlier(Slot::earlier(displaced, 0, reply), latest.marks())?;
        }
        if let [_, Some((id, reply))] = earlier {
            self.add_earlier(Slot::earlier(id, pinned_until_s, reply), latest.marks())?;
        }
        Ok(true)
    }

    #[inline]
    fn store_reply(
        &mut self,
        id: ReceiptId,
        receipt: Option<Receipt<'_>>,
    ) -> Result<StoredReply, TxnAbort> {
        let reply = match receipt {
            None => return Ok(StoredReply::Absent),
            Some(Receipt::Waiting) => return Ok(StoredReply::Waiting),
            Some(Receipt::Done) => return Ok(StoredReply::Dropped),
            Some(Receipt::Reply(reply)) => {
                reply.strip_suffix(LINE_END).expect("a reply ends a line")
            }
        };
        let mut inline = [0; INLINE_REPLY_BYTES];
        if let Some(start) = inline.get_mut(..reply.len()) {
            start.copy_from_slice(reply);
            return Ok(StoredReply::Inline(inline, reply.len() as u8));
        }
        let has_room = self.make_room_for_reply(id, Self::reply_block_bytes(reply))?;
        let block = if has_room { self.add_reply_block(id, reply)? } else { None };
        self.allowance();
        Ok(block.unwrap_or(StoredReply::Dropped))
    }

    /// Stores a slot that is not its client's latest, unless it is needless. It replaces a waiting one.
    #[inline]
    fn add_earlier(&mut self, slot: Slot, marks: ClientMarks) -> Result<(), TxnAbort> {
        let (id, reply) = (slot.id(), slot.reply());
        if reply == StoredReply::Absent {
            return Ok(());
        }
        if slot.pinned_until_s() != 0
            && let Some(waiting) = self.find_earlier(id)?
        {
            return self.write_slot(waiting.offset, slot);
        }
        if self.is_needless(&slot, marks) {
            self.free_reply(reply);
            return Ok(());
        }
        match self.take_slot(id.earlier_hash(), id, marks)? {
            Some(offset) => self.write_slot(offset, slot),
            None => {
                self.free_reply(reply);
                self.force_mark(id)
            }
        }
    }

    /// Removes the slot which says that `id` has not run, if there is one.
    pub fn forget_waiting(&mut self, id: ReceiptId) -> Result<(), TxnAbort> {
        let waiting = self.find_earlier(id)?.filter(|it| it.slot.reply() == StoredReply::Waiting);
        waiting.map_or(Ok(()), |it| self.free_slot(it))
    }
}
