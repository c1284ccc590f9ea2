//! Runs a request with a ticket at most once, however often and wherever it is sent (`journal/2201`).
//!
//! There is one rule: such a request gets either a refusal, which says only that this try did nothing, or the reply
//! that its lane's receipt has. A request that changes keys saves its receipt in the same transaction, by
//! [`RequestContext::transact_once`]. Any other answer is saved afterwards, by [`RequestContext::settle_ticket`].

use cluster::HashSlot;
use keyspace::{
    LaneTicket, NumberAhead, RECEIPT_RETENTION_US, Receipt, ReceiptId, ReceiptOrigin, TicketStatus,
};
use probes::{RarePath, Rule, follows_rule, reach};
use resp::{ReplyFramer, ReplyWriter};

use super::receipt_channels::{take_gaps, with_channels};
use super::{CommandTxn, RequestContext};
use crate::error_code::{Fate, SCRIPT_ERROR_PREFIX, ScriptErrorMarks};
use crate::failure::{CommandFailure, CommandResult, exceed, fail};
use crate::gateway_link::{MAX_KEPT_READ_BYTES, UNDECLARED, UNKEPT, UNRUN};
use crate::meter::RequestMeter;
use crate::script_source::NO_SCRIPT;
use crate::ticket::{AHEAD_PREFIX, DONE, FORGOTTEN_PREFIX, REUSED_TICKET, SUPERSEDED, Ticket};
use crate::typed_keyspace::TypedKeyspace;

/// A blocked request renews its note in its lane once that is this old.
const NOTE_RENEWAL_US: u64 = RECEIPT_RETENTION_US / 8;
/// A lane takes a receipt's age from its number. That is too far from the truth once the number is this old.
const LATE_RUN_US: u64 = 1_000_000;
/// A reply of at most so many bytes is never dropped for its age.
const SHORT_REPLY_BYTES: usize = 23;
/// A receipt changes at most this many bytes besides its reply's, if its table has to grow.
const TABLE_CHANGE_BYTES: usize = 96 << 10;

/// Spreads the shares of a divided request over the clients' numbers.
const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// The ticket of the running request.
#[derive(Clone, Copy)]
pub struct RequestTicket<'a> {
    pub ticket: Ticket<'a>,
    /// Whether the request may wait for long after its ticket was made.
    pub is_blocking: bool,
    /// Whether it only reads, so that its reply is worth keeping only if that is short.
    pub is_read: bool,
    pub is_script: bool,
    /// The slot in which the request has looked for its receipt.
    pub slot: Option<HashSlot>,
    /// Whether the request's answer agrees with its receipt, or needs none.
    pub is_settled: bool,
    /// Whether that answer is the reply of an earlier try.
    pub is_repeat: bool,
}

impl<'a> RequestTicket<'a> {
    /// The ticket of a plain write that has yet to run.
    #[inline]
    pub fn new(ticket: Ticket<'a>) -> Self {
        Self {
            ticket,
            is_blocking: false,
            is_read: false,
            is_script: false,
            slot: None,
            is_settled: false,
            is_repeat: false,
        }
    }
}

/// How a transaction has left its request's ticket.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Settlement {
    Open,
    Settled,
    Repeated,
}

/// The work of a request. It returns whether its reply is the request's answer. If not, it has changed no key.
type Work<'w> = &'w mut dyn FnMut(&mut CommandTxn<'_, '_>) -> CommandResult<bool>;

/// What a transaction needs to find and save a receipt.
#[derive(Clone, Copy)]
struct Redemption {
    ticket: LaneTicket,
    /// If the request is one share of a divided one, the ticket of the whole. That has marks, and no receipt.
    whole: Option<LaneTicket>,
    is_blocking: bool,
    is_read: bool,
    is_script: bool,
    /// Whether a request that changes nothing needs no receipt.
    is_optional: bool,
    /// Where the request's reply begins.
    start: usize,
}

impl RequestContext<'_> {
    /// Like [`Self::transact`], for the transaction in which a request takes effect and gets its reply.
    #[inline(always)]
    pub fn transact_once(
        &mut self,
        slot: Option<HashSlot>,
        mut body: impl FnMut(&mut CommandTxn<'_, '_>) -> CommandResult,
    ) -> CommandResult {
        match slot.filter(|_| self.ticket.is_some()) {
            None => self.transact(slot, body),
            Some(slot) => self.redeem(slot, self.reply.mark(), &mut |txn| body(txn).map(|()| true)),
        }
    }

    /// The same, where `work` may find that the request cannot be answered yet. A repeat does not run `work`.
    pub fn try_transact_once(&mut self, slot: Option<HashSlot>, work: Work<'_>) -> CommandResult {
        match slot.filter(|_| self.ticket.is_some()) {
            None => self.transact(slot, |txn| work(txn).map(drop)),
            Some(slot) => self.redeem(slot, self.reply.mark(), work),
        }
    }

    /// Whether `outcome` would answer a request with a ticket, although no receipt backs it.
    #[inline]
    pub fn lacks_receipt(&self, outcome: &CommandResult) -> bool {
        self.ticket.is_some_and(|it| !it.is_settled) && !self.closing && is_answer(outcome)
    }

    /// Saves an answer that has changed nothing, and whose reply begins at `start`. If another try has been answered,
    /// its reply takes the place of this one. Without this, a late try could run after its client had been told
    /// of a timeout, a broken watch or a limit. [receipt-for-every-answer]
    #[cold]
    pub fn settle_ticket(
        &mut self,
        slot: HashSlot,
        start: usize,
        outcome: CommandResult,
    ) -> CommandResult {
        if !follows_rule(Rule::ReceiptForEveryAnswer) {
            return outcome;
        }
        // The request may have used up its time, and this takes hardly any.
        self.meter.start(0);
        self.redeem(slot, start, &mut |_| match &outcome {
            Err(CommandFailure::Reply(error) | CommandFailure::LimitExceeded(error)) => {
                fail(error.clone())
            }
            _ => Ok(true),
        })
    }

    #[inline(never)]
    fn redeem(&mut self, slot: HashSlot, start: usize, work: Work<'_>) -> CommandResult {
        let own = self.ticket.as_mut().expect("the caller has looked");
        own.slot = Some(slot);
        let RequestTicket { ticket, is_blocking, is_read, is_script, .. } = *own;
        self.lane_of(slot)?;
        let map = self.host.map().expect("a slot has a lane only in a map");
        let session = &self.shared.sessions[&self.client];
        let heeds_origins = map.settings.cluster_version >= keyspace::RECEIPT_ORIGIN_VERSION;
        let origin = ReceiptOrigin::new(session.user_name(), map.seed, slot.0, heeds_origins);
        let ticket_of = |client| LaneTicket {
            id: ReceiptId::new(session.user_name(), client, ticket.number, map.seed),
            oldest: ticket.oldest,
            fence: ticket.fence,
            origin,
            shut_out_to: map.settings.ticket_floor_us,
            has_user_floors: heeds_origins,
        };
        let share = session.gateway_link.as_ref().and_then(|link| link.share);
        let (ticket, whole) = if share == Some((ticket.client, ticket.number)) {
            let spread = (u64::from(slot.0) + 1).wrapping_mul(GOLDEN_RATIO);
            (ticket_of(ticket.client ^ spread), Some(ticket_of(ticket.client)))
        } else {
            (ticket_of(ticket.client), None)
        };
        let redemption = Redemption {
            ticket,
            whole,
            is_blocking,
            is_read,
            is_script,
            is_optional: session.gateway_link.as_ref().is_some_and(|it| it.is_receipt_optional),
            start,
        };
        // A repeat must see the receipt of a first try that has yet to be saved, and wait for it.
        self.host.forbid_look_back();
        let mut settlement = Settlement::Open;
        let outcome = self.transact(Some(slot), |txn| {
            settlement = Settlement::Open;
            redemption.run(txn, work, &mut settlement)
        });
        if settlement != Settlement::Open && is_answer_or_refusal(&outcome) {
            let own = self.ticket.as_mut().expect("the caller has looked");
            own.is_settled = true;
            own.is_repeat = settlement == Settlement::Repeated;
        }
        outcome
    }

    pub fn mark_ticket_settled(&mut self) {
        if let Some(ticket) = &mut self.ticket {
            ticket.is_settled = true;
        }
    }
}

impl Redemption {
    #[inline(always)]
    fn run(
        &self,
        txn: &mut CommandTxn,
        work: Work<'_>,
        settlement: &mut Settlement,
    ) -> CommandResult {
        let noted_at_us = match txn.keys.drafts().ticket_status(&self.ticket, txn.now_us)? {
            TicketStatus::Fresh => None,
            TicketStatus::Waiting { until_s } => {
                Some((u64::from(until_s) * 1_000_000).saturating_sub(RECEIPT_RETENTION_US))
            }
            status => return self.answer_without_running(txn, &self.ticket, status, settlement),
        };
        if let Some(whole) = &self.whole {
            let status = txn.keys.drafts().ticket_status(whole, txn.now_us)?;
            if status != TicketStatus::Fresh {
                return self.answer_without_running(txn, whole, status, settlement);
            }
        }
        let mut outcome = work(txn);
        if self.is_read && outcome.is_ok() && (txn.reply.mark() - self.start > MAX_KEPT_READ_BYTES)
        {
            txn.reply.rewind(self.start);
            outcome = fail(UNKEPT);
        }
        if self.is_optional
            && txn.keys.drafts().transaction_size().changed_bytes == 0
            && !txn.keys.observers.pubsub.has_uncommitted()
        {
            *settlement =
                if let Ok(false) = outcome { Settlement::Open } else { Settlement::Settled };
            return outcome.map(drop);
        }
        let mut error = Vec::new();
        let receipt = match &outcome {
            Ok(true) if txn.fork_outcome().is_some_and(|it| it.is_reply_withheld.get()) => {
                Receipt::Done
            }
            Ok(true) => {
                txn.meter.check_reply(&txn.reply)?;
                Receipt::Reply(txn.reply.written_since(self.start))
            }
            Ok(false) => {
                if !self.is_blocking || !self.is_note_due(txn, noted_at_us)? {
                    return Ok(());
                }
                reach(RarePath::WaitingNoted);
                Receipt::Waiting
            }
            // The same request comes again with the script's body. A script that has run may give this error too.
            Err(CommandFailure::Reply(text))
                if text == NO_SCRIPT && txn.keys.drafts().transaction_size().key_accesses == 0 =>
            {
                return outcome.map(drop);
            }
            Err(CommandFailure::Reply(text)) => {
                ReplyWriter::new(&mut error, txn.reply.protocol).error(&**text);
                Receipt::Reply(&error)
            }
            Err(_) => return outcome.map(drop),
        };
        if receipt != Receipt::Waiting {
            *settlement = Settlement::Settled;
        }
        self.save((&mut txn.keys, txn.meter), txn.now_us, receipt, noted_at_us.is_some())?;
        outcome.map(drop)
    }

    fn is_note_due(&self, txn: &mut CommandTxn, noted_at_us: Option<u64>) -> CommandResult<bool> {
        Ok(match noted_at_us {
            Some(noted_at_us) => txn.now_us.saturating_sub(noted_at_us) >= NOTE_RENEWAL_US,
            None => txn.keys.drafts().ticket_calls_for_note(&self.ticket, txn.now_us)?,
        })
    }

    #[inline(always)]
    fn save(
        &self,
        (keys, meter): (&mut TypedKeyspace, &RequestMeter),
        now_us: u64,
        receipt: Receipt<'_>,
        has_note: bool,
    ) -> CommandResult {
        let kept;
        let receipt = match receipt {
            Receipt::Reply(reply) if keys.observers.pubsub.has_uncommitted() => {
                kept = with_channels(keys.observers.pubsub.uncommitted(), reply);
                Receipt::Reply(&kept)
            }
            receipt => receipt,
        };
        let space = keys.drafts();
        let receipt = match receipt {
            Receipt::Reply(reply)
                if reply.len() > TABLE_CHANGE_BYTES / 8
                    && !meter.may_change(
                        space.transaction_size().changed_bytes + reply.len() + TABLE_CHANGE_BYTES,
                    ) =>
            {
                Receipt::Done
            }
            receipt => receipt,
        };
        let is_late = now_us.saturating_sub(self.ticket.id.number) > LATE_RUN_US;
        let is_pinned = match receipt {
            Receipt::Reply(reply) => has_note || (is_late && reply.len() > SHORT_REPLY_BYTES),
            Receipt::Done => has_note,
            Receipt::Waiting => true,
        };
        let refuse = |NumberAhead { accepted }| exceed(ahead_error(accepted));
        // [save-receipts]
        if follows_rule(Rule::SaveReceipts) {
            space.save_receipt(&self.ticket, receipt, is_pinned, now_us)?.or_else(refuse)?;
        }
        match &self.whole {
            Some(whole) => space.save_marks(whole, now_us)?.or_else(refuse),
            None => Ok(()),
        }
    }

    /// Answers with an earlier try's reply. That try may have been any command, on any kind of connection.
    fn repeat(&self, txn: &mut CommandTxn, mut reply: Vec<u8>) -> CommandResult {
        reach(RarePath::RepeatAnswered);
        let pubsub = &mut txn.keys.observers.pubsub;
        // [repeat-tells-of-gap]
        for gap in take_gaps(&mut reply) {
            if pubsub.is_quiet {
                return exceed(UNDECLARED);
            } else if follows_rule(Rule::RepeatTellsOfGap) {
                pubsub.stage(gap);
            }
        }
        // A transaction with `UNSUBSCRIBE` can have several replies. The others would go to this connection's next
        // requests, which may be those of other clients.
        if !ReplyFramer::default().next(&reply).is_ok_and(|length| length == Some(reply.len())) {
            return fail(DONE);
        }
        if let Some(error) = reply.strip_prefix(b"-").and_then(|it| it.strip_suffix(b"\r\n")) {
            // As a failure, it has the rest of its batch skipped in this try too.
            if error == UNKEPT.as_bytes() && !self.is_script {
                return fail(UNKEPT);
            }
            let marks =
                if self.is_script { txn.marks_script_errors } else { ScriptErrorMarks::Ambiguous };
            let is_scripts = self.is_script && error != UNRUN.as_bytes();
            let own = error.strip_prefix(SCRIPT_ERROR_PREFIX.as_bytes());
            if let Some(own) = own.or(is_scripts.then_some(error)) {
                reply = marks.reply_of(own);
            }
        }
        txn.keys.observers.tracker.record_unknown_reads();
        txn.reply.rewind(self.start);
        txn.reply.raw_owned(reply);
        txn.meter.check_reply(&txn.reply)
    }

    /// `ticket` is the one that has this `status`.
    #[cold]
    fn answer_without_running(
        &self,
        txn: &mut CommandTxn,
        ticket: &LaneTicket,
        status: TicketStatus,
        settlement: &mut Settlement,
    ) -> CommandResult {
        *settlement = Settlement::Settled;
        match status {
            TicketStatus::Answered(Some(reply)) => {
                *settlement = Settlement::Repeated;
                self.repeat(txn, reply)
            }
            TicketStatus::Answered(None) => fail(DONE),
            TicketStatus::Forgotten { floor } => {
                reach(RarePath::TicketForgotten);
                let accepted = txn.now_us.max(floor.saturating_add(1));
                fail(format!(
                    "{FORGOTTEN_PREFIX}{accepted:x} this ticket is too old to have a receipt: this try has not run, \
                     but an earlier one may have"
                ))
            }
            TicketStatus::Superseded => {
                reach(RarePath::TicketSuperseded);
                txn.keys.drafts().keep_superseded(ticket, txn.now_us)?;
                fail(SUPERSEDED)
            }
            TicketStatus::Ahead { accepted } => fail(ahead_error(accepted)),
            // The ticket of a divided request has no note of its own.
            TicketStatus::Waiting { .. } => fail(REUSED_TICKET),
            TicketStatus::Fresh => unreachable!("such a request runs"),
        }
    }
}

fn ahead_error(accepted: u64) -> String {
    format!("{AHEAD_PREFIX}{accepted:x} take a ticket's number from TIME; nothing was changed")
}

fn is_answer(outcome: &CommandResult) -> bool {
    match outcome {
        Ok(()) => true,
        Err(CommandFailure::Reply(error) | CommandFailure::LimitExceeded(error)) => {
            !Fate::of(error.as_bytes()).leaves_no_receipt()
        }
        Err(CommandFailure::Abort(_) | CommandFailure::Wait | CommandFailure::Yield) => false,
    }
}

/// A transaction that has passed a limit at its commit has been rolled back, with its receipt.
fn is_answer_or_refusal(outcome: &CommandResult) -> bool {
    matches!(outcome, Ok(()) | Err(CommandFailure::Reply(_)))
}
