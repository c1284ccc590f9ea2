//! What a ticket changes in the fate of a part.
//!
//! A write with a ticket is *in doubt* from its first try of unknown fate until its lane has answered it. Meanwhile it
//! keeps its ticket, and no refusal may be passed on. If it is not to run after all, it is *settled*: its lane gives the
//! earlier try's reply, or notes that it never ran. Only if that fails too does the client get `UNCERTAIN`.

use bytes::Bytes;
use commands::{
    AHEAD_PREFIX, FORGOTTEN_PREFIX, Fate, LOST_WATCH_ERROR, SCRIPT_ERROR_PREFIX, ScriptErrorMarks,
    UNRUN,
};

use super::{Lesson, NextTry, Part, PartKind, UNCERTAIN};
use crate::frames::{self, error_in};

const BAD_NUMBER: &str =
    "TRYAGAIN the key's node keeps refusing the gateway's tickets; nothing was changed";
const EXEC: &[u8] = b"*1\r\n$4\r\nEXEC\r\n";

impl Part {
    /// Whether a further try would get the reply of any that has run.
    pub fn has_receipt(&self) -> bool {
        self.takes_ticket && self.ticket.is_some()
    }

    pub fn has_clients_ticket(&self) -> bool {
        self.ticket.as_ref().is_some_and(|ticket| ticket.is_clients)
    }

    pub fn is_settling(&self) -> bool {
        self.refusal.is_some()
    }

    /// Whether its next try needs no receipt if it changes nothing. No other try may be on its way then.
    pub(super) fn is_receipt_optional(&self) -> bool {
        self.next == NextTry::ReceiptOptional
            && self.has_receipt()
            && !self.is_in_doubt
            && !self.has_clients_ticket()
    }

    /// Makes a script's `error` the reply, as a node would give it to the gateway's client.
    pub(super) fn take_scripts_error(&mut self, error: &[u8]) {
        let has_ticket = self.has_clients_ticket();
        let marks = if has_ticket { ScriptErrorMarks::Ambiguous } else { ScriptErrorMarks::None };
        self.reply = marks.reply_of(error).into();
    }

    /// Appends `request`, which is the part's own or stands for it, with the ticket before its last command.
    pub fn write_request(&self, request: &[u8], out: &mut Vec<u8>) {
        let Some(ticket) = &self.ticket else { return out.extend_from_slice(request) };
        if self.is_settling() {
            let slot = self.slot.expect("only a part with a slot is settled").0.to_string();
            out.extend(b"*5\r\n$10\r\nSTRIPEWELL\r\n$7\r\nGATEWAY\r\n$6\r\nSETTLE\r\n");
            ticket.write(out);
            return out.extend(format!("${}\r\n{slot}\r\n", slot.len()).as_bytes());
        }
        let is_transaction = matches!(self.kind, PartKind::Transaction { .. });
        let (before, last) =
            request.split_at(if is_transaction { request.len() - EXEC.len() } else { 0 });
        out.extend_from_slice(before);
        ticket.write_before(last, out);
    }

    /// Takes the reply to `SETTLE`.
    pub(super) fn handle_settlement(&mut self) -> Option<Lesson> {
        let reply = self.reply.clone();
        let error = error_in(&reply)?;
        if error == UNRUN.as_bytes() {
            self.reply = self.refusal.take().expect("it is being settled");
            self.is_in_doubt = false;
            self.next = NextTry::GivenUp;
        } else if let Some(own) = error.strip_prefix(SCRIPT_ERROR_PREFIX.as_bytes()) {
            self.take_scripts_error(own);
        } else {
            return self.handle_error(&reply);
        }
        None
    }

    /// Takes the `reply` that would have ended a part with no ticket.
    pub(super) fn handle_reply_to_ticket(&mut self, reply: &Bytes) -> Option<Lesson> {
        let Some(error) = error_in(reply).filter(|error| Fate::of(error).leaves_no_receipt())
        else {
            self.is_in_doubt = false;
            return None;
        };
        let is_first_try = !self.is_in_doubt && !self.has_clients_ticket();
        if let Some(accepted) = accepted_number(error) {
            self.next = NextTry::GivenUp;
            if is_first_try {
                self.end(BAD_NUMBER, NextTry::AtOwner);
            }
            return (!self.has_clients_ticket()).then_some(Lesson::AcceptedNumber(accepted));
        }
        if error == LOST_WATCH_ERROR.as_bytes() {
            self.is_in_doubt = false;
        } else if error.starts_with(b"UNCERTAIN") || self.is_settling() {
            self.is_in_doubt = true;
            self.next = NextTry::Later;
        } else {
            self.give_up();
        }
        None
    }

    /// The part is not to run. Its present reply says why.
    pub(super) fn give_up(&mut self) {
        self.next = NextTry::GivenUp;
        // A client may yet send its own ticket again, and that try must be able to run.
        if self.is_in_doubt && self.slot.is_some() && !self.has_clients_ticket() {
            self.refusal.get_or_insert_with(|| self.reply.clone());
            self.kind = PartKind::Plain;
            self.marked_since = None;
            self.wait_limit = None;
            self.next = NextTry::AtOwner;
        }
    }

    /// Call this once it is tried no more.
    pub fn conclude(&mut self) {
        if std::mem::take(&mut self.is_in_doubt) {
            self.reply = frames::error(UNCERTAIN);
            self.next = NextTry::None;
        }
        if self.is_kept_read {
            self.conclude_kept_read();
        }
    }
}

/// The number that a lane would take, if `error` refuses another.
fn accepted_number(error: &[u8]) -> Option<u64> {
    let error = str::from_utf8(error).ok()?;
    let rest = error.strip_prefix(FORGOTTEN_PREFIX).or_else(|| error.strip_prefix(AHEAD_PREFIX))?;
    u64::from_str_radix(rest.split(' ').next()?, 16).ok()
}
