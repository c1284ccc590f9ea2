//! A read that is given a ticket, so that the later writes of its slot need not wait for its reply (journal/2805).
//!
//! Such a *kept* read is handled just as a write is. If its lane cannot keep the reply, it becomes a plain read again.

use commands::UNKEPT;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{NextTry, Part, PartKind, UNSETTLED};
use crate::frames::{self, error_in};

/// One turn from reading a slot to writing it costs a round trip, which is about what a receipt costs.
const MIN_TURNS: usize = 2;
/// A longer request might have no room for a ticket.
const MAX_REQUEST_BYTES: usize = 4 << 10;
const LOST: &str = "TRYAGAIN this read's reply was lost with its node; nothing was changed";

/// Keeps the reads that come before a write, in each slot that is read and written by turns.
pub fn keep_reads(parts: &mut [Part]) {
    let (mut turns, mut writing_slots) = (FxHashMap::<_, usize>::default(), FxHashSet::default());
    for part in parts.iter().rev() {
        if part.takes_ticket {
            writing_slots.insert(part.slot);
        } else if part.is_repeatable && writing_slots.remove(&part.slot) {
            *turns.entry(part.slot).or_default() += 1;
        }
    }
    writing_slots.clear();
    for part in parts.iter_mut().rev() {
        if part.takes_ticket && turns.get(&part.slot).is_some_and(|&count| count >= MIN_TURNS) {
            writing_slots.insert(part.slot);
        } else if part.may_be_kept() && writing_slots.contains(&part.slot) {
            part.is_kept_read = true;
            part.is_repeatable = false;
            part.takes_ticket = true;
        }
    }
}

/// Makes plain reads again of those that have got no receipt, and cannot.
pub fn release_refused_reads(parts: &mut [Part]) {
    let mut skipped_slots = FxHashSet::default();
    for part in parts {
        // That refusal is itself a receipt, so every try has had it, and has skipped the rest of the slot.
        part.is_in_doubt &= !skipped_slots.contains(&part.slot) || part.is_settling();
        let is_unkept = part.is_kept_read && (error_in(&part.reply) == Some(UNKEPT.as_bytes()));
        if is_unkept {
            skipped_slots.insert(part.slot);
            part.reply = frames::error(UNSETTLED);
        }
        let is_refused = matches!(part.next, NextTry::GivenUp | NextTry::ReceiptOptional);
        if is_unkept || is_refused || part.needs_own_link {
            part.release_read();
        }
    }
}

impl Part {
    fn may_be_kept(&self) -> bool {
        self.is_repeatable
            && self.slot.is_some()
            && (self.kind == PartKind::Plain)
            && (self.request.len() <= MAX_REQUEST_BYTES)
    }

    /// Makes a plain read again of a kept one that has yet to be answered, unless its reply may be in its lane.
    pub fn release_read(&mut self) {
        if self.is_kept_read && !self.is_in_doubt && (self.next != NextTry::None) {
            self.end_keeping();
            if matches!(self.next, NextTry::GivenUp | NextTry::ReceiptOptional) {
                self.next = NextTry::AtOwner;
            }
        }
    }

    /// The errors that tell of a write's fate mean nothing to the client of a read.
    pub(super) fn conclude_kept_read(&mut self) {
        if [&b"-UNCERTAIN"[..], b"-DONE", b"-UNKEPT"]
            .iter()
            .any(|code| self.reply.starts_with(code))
        {
            self.reply = frames::error(LOST);
        }
        self.end_keeping();
    }

    fn end_keeping(&mut self) {
        self.is_kept_read = false;
        self.is_repeatable = true;
        self.takes_ticket = false;
        self.ticket = None;
        self.refusal = None;
    }
}
