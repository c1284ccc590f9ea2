//! Runs a request with a ticket at most once, however often and wherever it is sent (`journal/2201`).
//!
//! There is one rule: such a request gets either a refusal, which says only that this try did nothing, or the reply
//! that its lane's receipt has. A request that changes keys saves its receipt in the same transaction, by
//! [`RequestContext::transact_once`]. Any other answer is saved afterwards, by [`RequestContext::settle_ticket`].

use cluster::HashSlot;
use keyspace::{LaneTicket, RECEIPT_RETENTION_US, Receipt, ReceiptId, TicketStatus};
use probes::{RarePath, Rule, follows_rule, reach};
use resp::ReplyWriter;

use super::receipt_channels::{take_gaps, with_channels};
use super::{CommandTxn, RequestContext};
use crate::failure::{CommandFailure, CommandResult, exceed, fail};
use crate::gateway_link::{MAX_KEPT_READ_BYTES, UNKEPT};
use crate::script_source::NO_SCRIPT;
use crate::ticket::{
    AHEAD_PREFIX, DONE, FORGOTTEN_PREFIX, SUPERSEDED, TICKET_VERSION, TICKETS_NEED_UPGRADE, Ticket,
};

/// A blocked request notes in its lane that it has not run, once its ticket or its last such note is this old.
const WAITING_NOTE_INTERVAL_US: u64 = RECEIPT_RETENTION_US / 8;
/// A receipt changes at most this many bytes besides its reply's, if its table has to grow.
const TABLE_CHANGE_BYTES: usize = 96 << 10;

/// Spreads the shares of a divided request over the clients' numbers.
const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// The errors that say nothing of a request's earlier tries, and leave no receipt.
const REFUSALS: &[&str] = &[
    "MOVED ",
    "ASK ",
    "TRYAGAIN ",
    "CLUSTERDOWN ",
    "NOREPLICAS ",
    "LOADING ",
    "OVERLOADED ",
    "OOM ",
    "NOSCRIPT ",
    "NOPERM ",
    "EXECABORT ",
    "UNCERTAIN ",
    "SKIPPED ",
    "LONGREQUEST ",
    "LEAVING ",
    crate::gateway_link::UNDECLARED,
    crate::gateway_link::WATCH_IN_DOUBT,
];

/// The ticket of the running request.
#[derive(Clone, Copy)]
pub struct RequestTicket<'a> {
    pub ticket: Ticket<'a>,
    /// Whether the request may wait for long after its ticket was made.
    pub is_blocking: bool,
    /// Whether it only reads, so that its reply is worth keeping only if that is short.
    pub is_read: bool,
    /// The slot in which the request has looked for its receipt.
    pub slot: Option<HashSlot>,
    /// Whether the request's answer agrees with its receipt, or needs none.
    pub is_settled: bool,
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
    shut_out_to: u64,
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
        let RequestTicket { ticket, is_blocking, is_read, .. } = *own;
        self.lane_of(slot)?;
        let map = self.host.map().expect("a slot has a lane only in a map");
        if map.settings.cluster_version < TICKET_VERSION {
            self.mark_ticket_settled();
            return fail(TICKETS_NEED_UPGRADE);
        }
        let session = &self.shared.sessions[&self.client];
        let ticket_of = |client| LaneTicket {
            id: ReceiptId::new(session.user_name(), client, ticket.number, map.seed),
            oldest: ticket.oldest,
            fence: ticket.fence,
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
            shut_out_to: map.settings.ticket_floor_us,
            start,
        };
        // A repeat must see the receipt of a first try that has yet to be saved, and wait for it.
        self.host.forbid_look_back();
        let mut is_settled = false;
        let outcome = self.transact(Some(slot), |txn| {
            is_settled = false;
            redemption.run(txn, work, &mut is_settled)
        });
        if is_settled && is_answer_or_refusal(&outcome) {
            self.mark_ticket_settled();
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
    fn run(self, txn: &mut CommandTxn, work: Work<'_>, is_settled: &mut bool) -> CommandResult {
        let number = self.ticket.id.number;
        let noted_at_us =
            match txn.keys.drafts().ticket_status(self.ticket.id, self.shut_out_to, txn.now_us)? {
                TicketStatus::Fresh => None,
                TicketStatus::Waiting { until_s } => {
                    Some((u64::from(until_s) * 1_000_000).saturating_sub(RECEIPT_RETENTION_US))
                }
                status => {
                    *is_settled = true;
                    return self.answer_without_running(txn, status);
                }
            };
        if let Some(whole) = self.whole {
            let status = txn.keys.drafts().ticket_status(whole.id, self.shut_out_to, txn.now_us)?;
            if status != TicketStatus::Fresh {
                *is_settled = true;
                return self.answer_without_running(txn, status);
            }
        }
        let mut outcome = work(txn);
        if self.is_read && outcome.is_ok() && (txn.reply.mark() - self.start > MAX_KEPT_READ_BYTES)
        {
            txn.reply.rewind(self.start);
            outcome = fail(UNKEPT);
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
                let age_us = txn.now_us.saturating_sub(noted_at_us.unwrap_or(number));
                if !self.is_blocking || age_us < WAITING_NOTE_INTERVAL_US {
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
        *is_settled = receipt != Receipt::Waiting;
        let kept;
        let receipt = match receipt {
            Receipt::Reply(reply) if txn.keys.observers.pubsub.has_uncommitted() => {
                kept = with_channels(txn.keys.observers.pubsub.uncommitted(), reply);
                Receipt::Reply(&kept)
            }
            receipt => receipt,
        };
        let space = txn.keys.drafts();
        let receipt = match receipt {
            Receipt::Reply(reply)
                if reply.len() > TABLE_CHANGE_BYTES / 8
                    && !txn.meter.may_change(
                        space.transaction_size().changed_bytes + reply.len() + TABLE_CHANGE_BYTES,
                    ) =>
            {
                Receipt::Done
            }
            receipt => receipt,
        };
        let is_pinned = receipt == Receipt::Waiting || noted_at_us.is_some();
        let now_us = txn.now_us.max(self.shut_out_to);
        // [save-receipts]
        if follows_rule(Rule::SaveReceipts)
            && !space.save_receipt(self.ticket, receipt, is_pinned, now_us)?
        {
            return exceed(ahead_error(now_us));
        }
        if let Some(whole) = self.whole
            && !space.save_marks(whole, now_us)?
        {
            return exceed(ahead_error(now_us));
        }
        outcome.map(drop)
    }

    #[cold]
    fn answer_without_running(self, txn: &mut CommandTxn, status: TicketStatus) -> CommandResult {
        match status {
            // As a failure, it has the rest of its batch skipped in this try too.
            TicketStatus::Answered(Some(reply)) if is_unkept(&reply) => fail(UNKEPT),
            TicketStatus::Answered(Some(mut reply)) => {
                reach(RarePath::RepeatAnswered);
                let pubsub = &mut txn.keys.observers.pubsub;
                // [repeat-tells-of-gap]
                for gap in take_gaps(&mut reply) {
                    if pubsub.is_quiet {
                        return exceed(crate::gateway_link::UNDECLARED);
                    } else if follows_rule(Rule::RepeatTellsOfGap) {
                        pubsub.stage(gap);
                    }
                }
                txn.reply.rewind(self.start);
                txn.reply.raw_owned(reply);
                txn.meter.check_reply(&txn.reply)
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
                fail(SUPERSEDED)
            }
            TicketStatus::Ahead { accepted } => fail(ahead_error(accepted)),
            TicketStatus::Fresh | TicketStatus::Waiting { .. } => {
                unreachable!("such a request runs")
            }
        }
    }
}

fn is_unkept(reply: &[u8]) -> bool {
    reply.strip_prefix(b"-").is_some_and(|error| error.trim_ascii_end() == UNKEPT.as_bytes())
}

fn ahead_error(accepted: u64) -> String {
    format!("{AHEAD_PREFIX}{accepted:x} take a ticket's number from TIME; nothing was changed")
}

/// Whether an error of a node's own is one that no receipt backs, and so says nothing of a request's earlier tries.
pub fn leaves_no_receipt(error: &[u8]) -> bool {
    let about_tickets = [AHEAD_PREFIX, SUPERSEDED, TICKETS_NEED_UPGRADE];
    REFUSALS.iter().chain(&about_tickets).any(|code| error.starts_with(code.as_bytes()))
}

fn is_answer(outcome: &CommandResult) -> bool {
    match outcome {
        Ok(()) => true,
        Err(CommandFailure::Reply(error) | CommandFailure::LimitExceeded(error)) => {
            !REFUSALS.iter().chain([&AHEAD_PREFIX]).any(|code| error.starts_with(code))
        }
        Err(CommandFailure::Abort(_) | CommandFailure::Wait | CommandFailure::Yield) => false,
    }
}

/// A transaction that has passed a limit at its commit has been rolled back, with its receipt.
fn is_answer_or_refusal(outcome: &CommandResult) -> bool {
    matches!(outcome, Ok(()) | Err(CommandFailure::Reply(_)))
}
