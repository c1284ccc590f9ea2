//! Receipts: the replies of the requests that have run with a ticket, so that a repeat gets the same reply and does
//! not run again. They are bytes of the lane, and so share the fate of the writes that they are for.
//!
//! # Invariant
//!
//! For every ticket that has run in the lane, one of three things holds: the lane has its receipt, its number is
//! under its client's mark `kept_from`, or its number is at or under a floor of its client or its user. A request with no receipt
//! begins only above both. Clocks and limits only choose which receipts are forgotten, so they can cause a refusal,
//! but never a second run (`journal/2200`).
//!
//! A request that waits may leave a *note* that it has not run, and then begins even under a floor. A ticket has one
//! receipt or one note, and its note lies in one lane. A note counts only while the lane has its client's marks
//! (`journal/4100`).

mod forgetting;
mod table;
mod user_floors;

use std::hash::Hasher;

use probes::{Rule, follows_rule};
use siphasher::sip::SipHasher13;

use self::table::PlacedSlot;
pub use self::table::ReceiptTable;
use crate::memory::TxnAbort;
use crate::receipt_layout::{
    ClientMarks, INLINE_REPLY_BYTES, LINE_END, ReceiptId, ReceiptOrigin, Slot, StoredReply,
};

/// A receipt lasts until its number is this old, unless its client frees it or the table is full. This leaves a
/// minute to a client whose numbers come from a clock that is a minute slow.
pub const RECEIPT_RETENTION_US: u64 = 120_000_000;
/// From this cluster version on, every node keeps a receipt's origin true, and heeds the floors of users.
pub const RECEIPT_ORIGIN_VERSION: wire::ProtocolVersion = wire::ProtocolVersion(5);
/// A number may be this far ahead of the clock. That allows for a client which has read the time from a node that is
/// a minute fast, and writes to one that is a minute slow.
const MAX_LEAD_US: u64 = 150_000_000;
/// A floor that is further ahead of the clock than this has sent clients ahead. A full table then takes numbers that are
/// up to this far beyond the floor.
const TOLERATED_LEAD_US: u64 = 1_000_000;
/// A waiting request leaves a note once its number is this old, or is this near its floor.
const UNNOTED_AGE_US: u64 = 1_000_000;
const UNNOTED_MARGIN_US: u64 = 5_000_000;

/// The identity of a request, and what its client says of its earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneTicket {
    /// Which request it is.
    pub id: ReceiptId,
    /// The client waits for no lower number. This is at most the request's own.
    pub oldest: u64,
    /// The highest number that the client has given up on. This is under the request's own.
    pub fence: u64,
    /// Whose request it is, and for which keys.
    pub origin: ReceiptOrigin,
    /// A further floor, which the lane does not store.
    pub shut_out_to: u64,
    /// Whether every node of the cluster heeds a floor that is for one user.
    pub has_user_floors: bool,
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
    pub origin: ReceiptOrigin,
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

impl ReceiptOrigin {
    /// The origin of a request in `hash_slot`. Unless `may_narrow_marks`, its client's marks go to every target of a
    /// reshape: a node of release 0.4.0 would not note that the client has used a second hash slot.
    #[inline]
    pub fn new(user: &str, seed: u64, hash_slot: u16, may_narrow_marks: bool) -> Self {
        let hash = || ReceiptId::new(user, 0, 0, seed).client % u64::from(u8::MAX);
        let user = if user == "default" { 0 } else { 1 + hash() as u8 };
        Self { user, hash_slot: Some(hash_slot), is_only_hash_slot: may_narrow_marks }
    }
}

impl ReceiptTable<'_, '_> {
    /// Makes the operation one for `ticket`, whose `shut_out_to` counts as a floor in the lane's time.
    #[inline]
    pub fn heed(&mut self, ticket: &LaneTicket) {
        self.now_us = self.now_us.max(ticket.shut_out_to);
        self.has_user_floors = ticket.has_user_floors;
    }

    /// The highest of the floors that are for `ticket`.
    #[inline]
    fn floor_of(&mut self, ticket: &LaneTicket) -> Result<u64, TxnAbort> {
        self.heed(ticket);
        let own = self.user_floor(ticket.origin.user)?;
        Ok(self.root.floors.of(ticket.id.client).max(ticket.shut_out_to).max(own))
    }

    /// The lane's time for tickets. No floor but a user's own is above it, and leads are measured from it. So every client may use the
    /// number that follows it, whatever a clock has done.
    #[inline]
    pub fn horizon(&self) -> u64 {
        self.now_us.max(self.root.floors.fast)
    }

    /// The highest number that even a full table takes. To forget a receipt above the horizon moves the horizon, so
    /// only clients that a floor has sent there may do that.
    #[inline]
    pub fn tolerated_number(&self) -> u64 {
        let is_sent_ahead = self.horizon() > self.clock_us + TOLERATED_LEAD_US;
        self.horizon().saturating_add(if is_sent_ahead { TOLERATED_LEAD_US } else { 1 })
    }

    #[inline]
    pub fn status(&mut self, ticket: &LaneTicket) -> Result<TicketStatus, TxnAbort> {
        let (id, floor) = (ticket.id, self.floor_of(ticket)?);
        let latest = self.find_latest(id)?.map(|it| it.slot);
        if id.number > floor && latest.is_none_or(|it| it.id().number < id.number) {
            // Such a receipt could not be forgotten without shutting out numbers that are still to come.
            let is_ahead = id.number.saturating_sub(self.horizon()) > MAX_LEAD_US + 1;
            return Ok(if is_ahead {
                TicketStatus::Ahead { accepted: self.horizon().max(floor).saturating_add(1) }
            } else {
                TicketStatus::Fresh
            });
        }
        self.status_of_old(id, floor, latest.map(|it| it.marks()))
    }

    fn status_of_old(
        &self,
        id: ReceiptId,
        floor: u64,
        marks: Option<ClientMarks>,
    ) -> Result<TicketStatus, TxnAbort> {
        let slot = self.find_reply(id)?.map(|it| it.slot);
        if let Some(answered) = slot.filter(|it| !it.is_note()) {
            return Ok(TicketStatus::Answered(self.read_reply(answered.reply())?));
        }
        // Marks that have been forgotten may have passed the note. Only a floor covers them.
        let note = slot.filter(|note| marks.is_some() && self.is_pinned(note));
        let marks = marks.unwrap_or_default();
        let is_unkept = id.number < marks.kept_from;
        let is_forgotten = id.number <= floor || (is_unkept && marks.is_forced);
        // A late write must not undo a later one of its client. [ticket-fences]
        let is_superseded = (id.number <= marks.fence || (is_unkept && !marks.is_forced))
            && follows_rule(Rule::TicketFences);
        Ok(match slot {
            _ if is_forgotten && note.is_none() => {
                TicketStatus::Forgotten { floor: floor.max(marks.kept_from).max(marks.fence) }
            }
            _ if is_superseded => TicketStatus::Superseded,
            Some(note) => TicketStatus::Waiting { until_s: note.pinned_until_s() },
            None => TicketStatus::Fresh,
        })
    }

    /// Whether a fresh request that waits should leave a note now, since its floor may pass it soon.
    pub fn calls_for_note(&mut self, ticket: &LaneTicket) -> Result<bool, TxnAbort> {
        let (number, floor) = (ticket.id.number, self.floor_of(ticket)?);
        let is_due = |age_us| age_us >= UNNOTED_AGE_US || number < floor + UNNOTED_MARGIN_US;
        Ok(self.horizon().checked_sub(number).is_some_and(is_due))
    }

    /// The latest slot of the ticket's client, if its marks would not follow the ticket's hash slot in a reshape.
    pub fn find_narrow_marks(&self, ticket: &LaneTicket) -> Result<Option<PlacedSlot>, TxnAbort> {
        let is_narrow = |it: ReceiptOrigin| it.joined_by(ticket.origin) != it;
        Ok(self.find_latest(ticket.id)?.filter(|it| is_narrow(it.slot.origin())))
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
    /// false if that floor would be in the future, where it would shut out clients with good clocks.
    ///
    /// The lane must have no receipt of the ticket. If it has a note, the update must be pinned.
    #[inline]
    pub fn update(&mut self, update: ReceiptUpdate<'_>) -> Result<bool, TxnAbort> {
        let ReceiptUpdate { id, origin, pinned_until_s, .. } = update;
        // A copy must hear that the request no longer waits, even if its receipt gets no slot.
        self.log_change(id);
        if !self.root.has_table() && !self.create()? {
            if !update.frees_memory {
                return Err(TxnAbort::Full);
            }
            return self.cover_unstored(id, origin.user);
        }
        let reply = self.store_reply(update)?;
        let (offset, old) = match self.find_latest(id)? {
            Some(found) => (found.offset, Some(found.slot)),
            None => {
                let Some(offset) =
                    self.take_slot(id.latest_hash(), id, update.marks, origin.user)?
                else {
                    self.free_reply(reply);
                    self.forget_note(id)?;
                    return self.cover_unstored(id, origin.user);
                };
                (offset, None)
            }
        };
        let marks = old.map_or(update.marks, |old| old.marks().merged(update.marks));
        let own = || Slot::earlier(id, pinned_until_s, reply, origin);
        let displaced = || old.map(|old| Slot::earlier(old.id(), 0, old.reply(), old.origin()));
        let joined = old.map_or(origin, |old| origin.joined_by(old.origin()));
        let (latest, earlier) = match old {
            Some(old) if old.id().number >= id.number => {
                let joined = old.origin().joined_by(origin);
                (Slot::latest(old.id(), marks, old.reply(), joined), [None, Some(own())])
            }
            // Only an earlier slot has room to say that it is pinned.
            _ if pinned_until_s != 0 => {
                (Slot::latest(id, marks, StoredReply::Absent, joined), [displaced(), Some(own())])
            }
            _ => (Slot::latest(id, marks, reply, joined), [displaced(), None]),
        };
        self.write_slot(offset, latest)?;
        for slot in earlier.into_iter().flatten() {
            self.add_earlier(slot, latest.marks())?;
        }
        Ok(true)
    }

    /// Raises a floor over an update that has no slot, and returns whether that floor is tolerable.
    #[cold]
    fn cover_unstored(&mut self, id: ReceiptId, user: u8) -> Result<bool, TxnAbort> {
        let is_tolerated = id.number <= self.tolerated_number();
        Ok(self.raise_floor_of(user, id)? || is_tolerated)
    }

    #[inline]
    fn store_reply(&mut self, update: ReceiptUpdate<'_>) -> Result<StoredReply, TxnAbort> {
        let ReceiptUpdate { id, origin, receipt, .. } = update;
        let reply = match receipt {
            None => return Ok(StoredReply::Absent),
            Some(Receipt::Waiting) => return Ok(StoredReply::Waiting),
            Some(Receipt::Done) => return Ok(StoredReply::Dropped),
            Some(Receipt::Reply(reply)) => {
                reply.strip_suffix(LINE_END).expect("a reply ends a line")
            }
        };
        if reply.len() <= origin.inline_reply_bytes() {
            let mut inline = [0; INLINE_REPLY_BYTES];
            inline[..reply.len()].copy_from_slice(reply);
            return Ok(StoredReply::Inline(inline, reply.len() as u8));
        }
        let has_room = self.make_room_for_reply(id, origin.user, Self::reply_block_bytes(reply))?;
        let block = if has_room { self.add_reply_block(id, reply)? } else { None };
        self.allowance();
        Ok(block.unwrap_or(StoredReply::Dropped))
    }

    /// Stores a slot that is not its client's latest, unless it is needless. A pinned one replaces a note.
    #[inline]
    fn add_earlier(&mut self, slot: Slot, marks: ClientMarks) -> Result<(), TxnAbort> {
        let (id, reply) = (slot.id(), slot.reply());
        if reply == StoredReply::Absent {
            return Ok(());
        }
        if slot.pinned_until_s() != 0
            && let Some(former) = self.find_earlier(id)?
        {
            assert!(former.slot.is_note(), "a ticket has one receipt");
            return self.write_slot(former.offset, slot);
        }
        if self.is_needless(&slot, marks) {
            self.free_reply(reply);
            return Ok(());
        }
        match self.take_slot(id.earlier_hash(), id, marks, slot.user())? {
            Some(offset) => self.write_slot(offset, slot),
            None => {
                self.free_reply(reply);
                self.cover(&slot)
            }
        }
    }

    /// Removes the slot which says that `id` has not run, if there is one.
    pub fn forget_note(&mut self, id: ReceiptId) -> Result<(), TxnAbort> {
        self.find_note(id)?.map_or(Ok(()), |it| self.free_slot(it))
    }
}
