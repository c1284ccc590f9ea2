//! One request for one node, and what becomes of it after each try. Nothing here has a socket or a clock.
//!
//! A request is sent again only if that can change no answer:
//!
//! - A node has said that it did not run, or it never left, or it changes nothing, or it [has a ticket](once). Any
//!   other write whose fate is unknown gets `UNCERTAIN`.
//! - No later write of the client has run in its slot meanwhile. A later read that has run is sent again too.
//!
//! `commands/src/gateway_link.rs` tells how a node says so in words that no script can forge.

mod kept_read;
mod once;

use bytes::Bytes;
use cluster::{HashSlot, MonoTime};
use commands::{
    LOST_WATCH_ERROR, MAX_REQUEST_BYTES, PublisherStamp, Refusal, Route, SCRIPT_ERROR_PREFIX,
    SecondRun, refused_exec_error,
};
use probes::{Rule, follows_rule};
use resp::{ParseLimits, RequestArgs};
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::kept_read::keep_reads;
use self::kept_read::release_refused_reads;
use crate::frames::{self, error_in};
use crate::link::LinkFailure;
use crate::nodes::{Address, NO_NODE, is_about_login, join_address};
use crate::scripts::{Mention, ScriptBodies};
use crate::tickets::PartTicket;
use crate::wait_limit::WaitLimit;

pub const UNCERTAIN: &str = "UNCERTAIN the gateway lost its connection to the key's node; the write may or may not be applied";
const OUT_OF_STEP: &str =
    "UNCERTAIN the key's node did not run this as it was sent; the write may or may not be applied";
const OVERTAKEN: &str =
    "TRYAGAIN a later request for this slot ran while its node changed; nothing was changed";
const UNSETTLED: &str = "TRYAGAIN this key's slot keeps moving; nothing was changed";
pub const ABANDONED: &str =
    "TRYAGAIN this client hung up while its requests were held up; nothing was changed";
const AFTER_GAP: &str = "CLUSTERDOWN this connection's last messages may have ended with their node: connect again; \
                         nothing was published";
pub const ABORTED: &str = "EXECABORT Transaction discarded because of previous errors.";
const NO_SCRIPT: &str = "NOSCRIPT No matching script. Please use EVAL.";
/// A node closes a link for a request with more words.
const MAX_WORDS: usize = 1 << 20;
/// These are no more than a node's, so no client can make a node close a link that others share.
pub const LIMITS: ParseLimits =
    ParseLimits { bytes: MAX_REQUEST_BYTES as u32, words: MAX_WORDS as u32 };
/// The most that a ticket of the gateway's adds to a request.
/// What a part takes beyond the bytes of its request: itself in a growing list, its request's header, and its reply's.
pub const PART_BYTES: usize = 2 * size_of::<Part>();
const TICKET_BYTES: usize = 128;
const HELD_BACK: &[u8] =
    b"-TRYAGAIN an earlier request for this slot has had no answer; nothing was changed\r\n";
const ASKING: &[u8] = b"*1\r\n$6\r\nASKING\r\n";

/// One request for one node. A transaction is one part, with many replies.
pub struct Part {
    /// With none, any node will do.
    pub slot: Option<HashSlot>,
    pub request: Bytes,
    pub kind: PartKind,
    /// Whether it changes nothing, and so may run twice.
    pub is_repeatable: bool,
    /// Whether it is a plain read whose reply would do for another client too.
    pub is_plain_read: bool,
    /// Whether a second run would leave the same keys, and give the same reply.
    pub is_harmless_twice: bool,
    /// Whether it publishes with no key, and so must go where its client's earlier messages went.
    pub is_message: bool,
    /// Whether it is expected to publish, with or without a key. If not, its node refuses it rather than let it.
    pub has_message: bool,
    /// Whether it must not go over a shared link, as when a node has found it too long for one.
    pub needs_own_link: bool,
    /// When its client has connected, if it is a `WATCH` that must leave a mark in its lane, or a transaction that
    /// must look for a lost one.
    pub marked_since: Option<MonoTime>,
    /// Whether a node has said so of this transaction. It may then have run on another connection.
    pub may_have_lost_watch: bool,
    pub publishing: Publishing,
    pub stamp: Option<Box<PublisherStamp>>,
    /// Whether its lane would keep a receipt for it, and that would cover all that it does.
    pub takes_ticket: bool,
    /// Whether it is a read that [counts as a write](kept_read) for now.
    pub is_kept_read: bool,
    pub ticket: Option<PartTicket>,
    /// Whether a try with that ticket may have run.
    pub is_in_doubt: bool,
    /// If it is being settled, what its client gets should no try have run.
    pub refusal: Option<Bytes>,
    pub wait_limit: Option<Box<WaitLimit>>,
    pub next: NextTry,
    /// What the client gets if the part is not tried again.
    pub reply: Bytes,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PartKind {
    Plain,
    /// A blocking pop that must not wait.
    Poll,
    Eval,
    EvalSha {
        needs_body: bool,
    },
    /// `MULTI`, so many commands, and `EXEC`.
    Transaction {
        commands: usize,
    },
}

/// Whether a request publishes a message.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Publishing {
    Never,
    /// It is a script that nowhere names that command.
    Unlikely,
    /// It must not run beside another such request in another slot, whose node may be quicker.
    Likely,
}

impl Publishing {
    pub fn of(route: &Route, args: RequestArgs<'_>, scripts: &ScriptBodies) -> Self {
        Self::judge(route, args, scripts).0
    }

    /// The same, and whether the request is expected to publish.
    fn judge(route: &Route, args: RequestArgs<'_>, scripts: &ScriptBodies) -> (Self, bool) {
        let mention = match route.name {
            _ if route.is_plain => return (Self::Never, false),
            "publish" | "spublish" => Mention::Plain,
            "eval" | "eval_ro" => scripts.mention_in(args, false),
            "evalsha" | "evalsha_ro" => scripts.mention_in(args, true),
            _ => return (Self::Never, false),
        };
        let publishing = if mention == Mention::None { Self::Unlikely } else { Self::Likely };
        (publishing, mention == Mention::Plain)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NextTry {
    AtOwner,
    At(Address),
    Asking(Address),
    /// At the owner, once the map has been read again.
    Later,
    /// At the owner, which may save no receipt for it if it changes nothing. A stripe that takes no writes can save
    /// none, but still answers such a script or pop.
    ReceiptOptional,
    /// Wherever the refused part goes that it has been skipped for.
    Behind,
    /// With the script's body, if the gateway has that.
    WithScript,
    /// The part may have run, and has its reply.
    None,
    /// It has not run, and is not to be tried again.
    GivenUp,
}

/// What a part's replies tell beyond its own fate.
#[derive(Debug, PartialEq, Eq)]
pub enum Lesson {
    /// The node has compiled the script of this `EVAL`, or may have.
    ScriptAccepted,
    /// The node has named another for a slot, for good if `is_move`.
    Redirected {
        slot: HashSlot,
        node: Address,
        is_move: bool,
    },
    /// The node serves nobody just now. If it `is_leaving`, all its messages have been sent.
    Unavailable {
        is_leaving: bool,
    },
    /// The link may be inside a transaction, and must carry nothing more.
    LinkInDoubt,
    LoggedOut,
    /// A script of the part has been about to publish.
    Publishes,
    /// The node has refused a ticket's number, and would take this one.
    AcceptedNumber(u64),
}

impl Part {
    pub fn new(slot: Option<HashSlot>, request: Bytes, is_repeatable: bool) -> Self {
        Self {
            slot,
            request,
            kind: PartKind::Plain,
            is_repeatable,
            is_harmless_twice: is_repeatable,
            is_plain_read: false,
            is_message: false,
            has_message: false,
            needs_own_link: false,
            marked_since: None,
            may_have_lost_watch: false,
            publishing: Publishing::Never,
            stamp: None,
            takes_ticket: false,
            is_kept_read: false,
            ticket: None,
            is_in_doubt: false,
            refusal: None,
            wait_limit: None,
            next: NextTry::AtOwner,
            reply: Bytes::new(),
        }
    }

    /// A client's request, as it came.
    pub fn of(
        route: &Route,
        args: RequestArgs<'_>,
        request: Bytes,
        scripts: &ScriptBodies,
    ) -> Self {
        let kind = match route.name {
            "eval" | "eval_ro" => PartKind::Eval,
            "evalsha" | "evalsha_ro" => PartKind::EvalSha { needs_body: false },
            _ => PartKind::Plain,
        };
        let (publishing, has_message) = Publishing::judge(route, args, scripts);
        let is_repeatable = route.is_repeatable || (is_reading_script(route) && !has_message);
        let has_receipt = match kind {
            PartKind::Plain => route.slot.is_some() && !has_message,
            _ => !is_reading_script(route) && (route.slot.is_some() || !has_message),
        };
        Self {
            kind,
            publishing,
            has_message,
            is_message: route.name == "publish",
            is_plain_read: route.is_plain && route.is_shareable() && !route.may_block,
            takes_ticket: !is_repeatable
                && has_receipt
                && has_room_for_ticket(&request, args.len()),
            ..Self::new(route.slot, request, is_repeatable)
        }
    }

    /// Runs `commands` as one transaction.
    pub fn transaction(slot: Option<HashSlot>, commands: &[&Self]) -> Self {
        let mut request = frames::request(&["MULTI"]).to_vec();
        commands.iter().for_each(|command| request.extend(&command.request));
        request.extend(frames::request(&["EXEC"]));
        let is_repeatable = commands.iter().all(|command| command.is_repeatable);
        // One write to a key gives it a receipt, which covers the messages too.
        let has_keyed_write = commands.iter().any(|it| it.takes_ticket && it.slot.is_some());
        let is_covered =
            |it: &&Self| it.is_repeatable || it.takes_ticket || (it.has_message && has_keyed_write);
        Self {
            kind: PartKind::Transaction { commands: commands.len() },
            takes_ticket: !is_repeatable && commands.iter().all(is_covered),
            is_harmless_twice: commands.iter().all(|command| command.is_harmless_twice),
            publishing: commands
                .iter()
                .map(|command| command.publishing)
                .fold(Publishing::Never, Ord::max),
            has_message: commands.iter().any(|command| command.has_message),
            is_message: slot.is_none() && commands.iter().any(|command| command.is_message),
            ..Self::new(slot, request.into(), is_repeatable)
        }
    }

    /// Whether it may be answered by [another client's request](crate::shared_reads).
    pub fn is_shareable(&self) -> bool {
        self.is_plain_read && !self.is_kept_read && self.ticket.is_none() && self.is_open()
    }

    pub fn is_open(&self) -> bool {
        !matches!(self.next, NextTry::None | NextTry::GivenUp)
    }

    /// The next try goes without it, since an earlier part of its slot must be answered first.
    pub fn hold_back(&mut self) {
        if self.reply.is_empty() || self.next == NextTry::Later {
            self.reply = Bytes::from_static(HELD_BACK);
            self.next = NextTry::AtOwner;
        }
    }

    pub fn is_asking(&self) -> bool {
        matches!(self.next, NextTry::Asking(_))
    }

    pub fn is_script(&self) -> bool {
        matches!(self.kind, PartKind::Eval | PartKind::EvalSha { .. })
    }

    /// Whether a later message of its client must not leave before it, since it may write or publish.
    pub fn precedes_messages(&self) -> bool {
        !self.is_repeatable || (self.publishing != Publishing::Never)
    }

    /// Whether its next try may publish a message that is new.
    pub fn sends_message(&self) -> bool {
        self.has_message && !self.is_settling()
    }

    /// Whether it must keep its place among the parts with the same `slot`.
    pub fn is_ordered(&self) -> bool {
        self.slot.is_some() || self.is_message
    }

    /// How many replies its next try gets.
    pub fn reply_count(&self) -> usize {
        let own = if let PartKind::Transaction { commands } = self.kind { commands + 2 } else { 1 };
        own + self.preface_count()
    }

    fn preface_count(&self) -> usize {
        usize::from(self.stamp.is_some())
            + usize::from(self.marked_since.is_some())
            + usize::from(self.ticket.as_ref().is_some_and(|it| it.is_share))
            + usize::from(self.is_asking())
            + usize::from(self.is_receipt_optional())
    }

    /// Appends the requests that go before its own in a try at `now`.
    pub fn write_preface(&self, now: MonoTime, requests: &mut Vec<u8>) {
        if let Some(&PublisherStamp { gateway, connection, serial }) = self.stamp.as_deref() {
            let quiet = (!self.has_message).then_some("QUIET");
            frames::write_gateway_request(requests, "STAMP", &[gateway, connection, serial], quiet);
        }
        if let Some(since) = self.marked_since {
            requests.extend(frames::gateway_request("MARK", &[(now - since).as_millis() as i64]));
        }
        if let Some(ticket) = self.ticket.as_ref().filter(|it| it.is_share) {
            requests.extend(ticket.share_request());
        }
        if self.is_receipt_optional() {
            requests.extend(frames::gateway_request("OPTIONAL", &[]));
        }
        if self.is_asking() {
            requests.extend(ASKING);
        }
    }

    /// Takes all the replies to one try.
    pub fn handle_replies(&mut self, replies: &[Bytes]) -> Option<Lesson> {
        let (preface, replies) = replies.split_at(self.preface_count());
        let was_optional = self.is_receipt_optional();
        self.reply = replies.last().expect("a part has a reply").clone();
        self.next = NextTry::None;
        // Without its `SHARE`, the reply may be the receipt of another share.
        if self.ticket.as_ref().is_some_and(|it| it.is_share)
            && preface.iter().any(frames::is_error)
            && !frames::is_error(&self.reply)
        {
            return self.handle_lost_step();
        }
        let lesson = self.handle_own_replies(replies);
        if was_optional && self.next == NextTry::ReceiptOptional {
            self.next = NextTry::Later;
        }
        if !self.has_receipt() || self.next != NextTry::None {
            return lesson;
        }
        // A script's own error has lost its prefix by now, and could pass for the node's.
        let last =
            replies.last().filter(|last| is_scripts_error(last)).unwrap_or(&self.reply).clone();
        self.handle_reply_to_ticket(&last).or(lesson)
    }

    fn handle_own_replies(&mut self, replies: &[Bytes]) -> Option<Lesson> {
        match self.kind {
            _ if self.is_settling() => self.handle_settlement(),
            PartKind::Transaction { .. } => self.handle_transaction(replies),
            // On a sound link only a script can say this, as its own result.
            _ if self.reply == frames::QUEUED && !self.is_script() => self.handle_lost_step(),
            PartKind::Eval | PartKind::EvalSha { .. } => self.handle_script(),
            PartKind::Plain | PartKind::Poll if frames::is_error(&self.reply) => {
                self.handle_error(&self.reply.clone())
            }
            PartKind::Plain | PartKind::Poll => None,
        }
    }

    /// A try has no reply, or not all of them.
    pub fn handle_failure(&mut self, failure: LinkFailure) -> Option<Lesson> {
        match failure {
            LinkFailure::Lost if !self.is_repeatable => {
                // A script that uses no key has no receipt, and would publish again.
                self.is_in_doubt = self.has_receipt() && (self.slot.is_some() || !self.has_message);
                self.end(UNCERTAIN, if self.is_in_doubt { NextTry::Later } else { NextTry::None });
                // The client's connection lasts, so its library takes the script for loaded.
                return (self.kind == PartKind::Eval).then_some(Lesson::ScriptAccepted);
            }
            LinkFailure::LoginRefused(error) if is_about_login(&error) => {
                self.reply = error;
                self.next = NextTry::GivenUp;
                return Some(Lesson::LoggedOut);
            }
            LinkFailure::LoginRefused(error) if error == crate::files::NO_FILE => {
                self.reply = error;
                self.next = NextTry::GivenUp;
            }
            _ => self.end(NO_NODE, NextTry::Later),
        }
        None
    }

    fn end(&mut self, error: &str, next: NextTry) {
        self.reply = frames::error(error);
        self.next = next;
    }

    /// The node has taken the part for something else than it is, so nothing can be said of what has run.
    fn handle_lost_step(&mut self) -> Option<Lesson> {
        if self.is_repeatable {
            self.end(NO_NODE, NextTry::Later);
        } else {
            self.end(OUT_OF_STEP, NextTry::None);
        }
        Some(Lesson::LinkInDoubt)
    }

    fn handle_transaction(&mut self, replies: &[Bytes]) -> Option<Lesson> {
        if let Some(error) = error_in(&replies[0]) {
            if !error.starts_with(b"NOPERM") {
                return self.handle_lost_step();
            }
            self.end(&refused_exec_error(&String::from_utf8_lossy(error)), NextTry::None);
            return None;
        }
        error_in(&self.reply)?;
        // A transaction is discarded for the first error of a command that was being queued.
        let cause = replies.iter().find(|reply| frames::is_error(reply)).expect("the last is one");
        if *cause != self.reply {
            // The `EXEC` may have been refused in words that are only for the gateway.
            self.reply = frames::error(ABORTED);
        }
        self.handle_error(cause)
    }

    fn handle_script(&mut self) -> Option<Lesson> {
        let (reply, is_eval) = (self.reply.clone(), self.kind == PartKind::Eval);
        let accepted = is_eval.then_some(Lesson::ScriptAccepted);
        let Some(error) = error_in(&reply) else { return accepted };
        if let Some(own) = error.strip_prefix(SCRIPT_ERROR_PREFIX.as_bytes()) {
            self.take_scripts_error(own);
            return accepted;
        }
        // The user may run only the scripts that others have loaded, and the node has lost this one.
        if self.kind == (PartKind::EvalSha { needs_body: true }) && error.starts_with(b"NOPERM") {
            self.reply = frames::error(NO_SCRIPT);
            self.give_up();
            return None;
        }
        self.handle_error(&reply)
    }

    /// Takes an error that is the node's own.
    fn handle_error(&mut self, reply: &[u8]) -> Option<Lesson> {
        let error = error_in(reply)?;
        match Refusal::of(error)? {
            refusal @ (Refusal::Moved | Refusal::Ask) => {
                let ((slot, node), is_move) = (parse_redirect(error)?, refusal == Refusal::Moved);
                let next = if is_move { NextTry::At } else { NextTry::Asking };
                let error = if self.may_have_lost_watch { LOST_WATCH_ERROR } else { UNSETTLED };
                self.end(error, next(node.clone()));
                return Some(Lesson::Redirected { slot, node, is_move });
            }
            Refusal::Unavailable => {
                let is_for_receipt = error.starts_with(b"NOREPLICAS")
                    && self.has_receipt()
                    && !self.is_in_doubt
                    && !self.has_clients_ticket();
                self.next = if is_for_receipt { NextTry::ReceiptOptional } else { NextTry::Later };
                return Some(Lesson::Unavailable { is_leaving: false });
            }
            Refusal::Leaving => {
                self.end(NO_NODE, NextTry::Later);
                return Some(Lesson::Unavailable { is_leaving: true });
            }
            Refusal::NoScript if matches!(self.kind, PartKind::EvalSha { .. }) => {
                self.next = NextTry::WithScript
            }
            Refusal::NoScript => {}
            Refusal::WatchInDoubt => {
                self.may_have_lost_watch = true;
                self.end(LOST_WATCH_ERROR, NextTry::Later);
            }
            Refusal::Undeclared => {
                self.has_message = true;
                self.publishing = Publishing::Likely;
                self.is_repeatable = false;
                // An earlier try that is still on its way might not publish, and so could run.
                self.takes_ticket &= self.is_in_doubt || self.slot.is_some();
                self.ticket.take_if(|ticket| !ticket.is_clients && !self.takes_ticket);
                self.end(UNSETTLED, NextTry::AtOwner);
                return Some(Lesson::Publishes);
            }
            Refusal::Unkept if self.is_kept_read => {
                self.is_in_doubt = false;
                self.next = NextTry::AtOwner;
            }
            Refusal::Unkept => {}
            Refusal::Skipped => self.end(UNSETTLED, NextTry::Behind),
            Refusal::LongRequest => {
                self.needs_own_link = true;
                self.end(UNSETTLED, NextTry::AtOwner);
            }
        }
        None
    }
}

/// Whether a node would still take a request with so many `words`, if it had a ticket.
pub fn has_room_for_ticket(request: &[u8], words: usize) -> bool {
    request.len() + TICKET_BYTES <= MAX_REQUEST_BYTES && words + 2 <= MAX_WORDS
}

/// Whether a second run of a request would leave the same keys, and give the same reply.
pub fn is_harmless_twice(route: &Route, args: RequestArgs<'_>) -> bool {
    route.is_repeatable || (SecondRun::of_write(route.name, args) == SecondRun::Overwrites)
}

fn is_reading_script(route: &Route) -> bool {
    matches!(route.name, "eval_ro" | "evalsha_ro")
}

fn is_scripts_error(reply: &[u8]) -> bool {
    error_in(reply).is_some_and(|error| error.starts_with(SCRIPT_ERROR_PREFIX.as_bytes()))
}

/// The slot and the node of a `MOVED` or an `ASK`.
fn parse_redirect(error: &[u8]) -> Option<(HashSlot, Address)> {
    let mut words = str::from_utf8(error).ok()?.splitn(3, ' ').skip(1);
    let slot = words.next()?.parse().ok().filter(|slot| *slot < HashSlot::COUNT)?;
    let (host, port) = words.next()?.rsplit_once(':')?;
    Some((HashSlot(slot), join_address(host, port)))
}

/// Ends the tries of the writes that have not run, since their client has given up on them.
pub fn refuse_writes(parts: &mut [Part]) {
    parts.iter_mut().for_each(Part::release_read);
    give_up_overtaken(parts);
    for part in parts.iter_mut().filter(|part| part.is_open() && !part.is_repeatable) {
        part.end(ABANDONED, NextTry::GivenUp);
    }
}

/// Ends the tries of the messages that have not been published. Returns whether there were any.
pub fn refuse_messages(parts: &mut [Part]) -> bool {
    let mut has_any = false;
    for part in parts.iter_mut().filter(|part| part.is_open() && part.sends_message()) {
        part.reply = frames::error(AFTER_GAP);
        part.give_up();
        has_any = true;
    }
    has_any
}

/// Why the last try has skipped some parts, if it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Skipping {
    None,
    /// An earlier part of their slot is to be tried again.
    BehindRetry,
    /// An earlier part has been refused for good, as the next ones may be.
    BehindRefusal,
}

/// Decides how the parts that have not run are tried next. `has_body` tells whether the gateway has the script of an
/// `EVALSHA`.
pub fn plan_next_try(parts: &mut [Part], has_body: impl Fn(&Part) -> bool) -> Skipping {
    // An earlier `EVAL` of the same pipeline may yet bring the body.
    let mut follows_open_eval = false;
    for part in parts.iter_mut() {
        follows_open_eval |= part.kind == PartKind::Eval && part.is_open();
        if part.next == NextTry::WithScript {
            part.kind = PartKind::EvalSha { needs_body: true };
            part.next = NextTry::AtOwner;
            if !follows_open_eval && !has_body(part) {
                part.give_up();
            }
        }
    }
    release_refused_reads(parts);
    give_up_overtaken(parts);
    let (mut next_in_slot, mut skipping) = (FxHashMap::default(), Skipping::None);
    for part in parts.iter_mut() {
        // A read that has overtaken another runs again behind it, or it could show an older state.
        let has_overtaken = part.next == NextTry::None
            && part.is_repeatable
            && part.slot.is_some()
            && next_in_slot.contains_key(&part.slot);
        if part.next == NextTry::Behind || has_overtaken {
            let earlier = next_in_slot.get(&part.slot).cloned();
            skipping = skipping.max(if earlier.is_some() {
                Skipping::BehindRetry
            } else {
                Skipping::BehindRefusal
            });
            part.next = earlier.unwrap_or(NextTry::AtOwner);
            if part.next == NextTry::ReceiptOptional {
                part.release_read();
            }
        }
        if part.is_open() {
            next_in_slot.insert(part.slot, part.next.clone());
        }
    }
    skipping
}

/// Ends the tries of each part that would otherwise run after a later write. A batch prevents most of that, but not
/// for a read whose reply is lost or fails once later requests have run.
fn give_up_overtaken(parts: &mut [Part]) {
    let mut written_slots = FxHashSet::default();
    let mut slots_in_doubt = FxHashSet::default();
    for part in parts.iter_mut().rev().filter(|part| part.is_ordered()) {
        if part.is_in_doubt && follows_rule(Rule::GatewayReadsFirst) {
            slots_in_doubt.insert(part.slot);
        }
        if part.is_open() && part.is_repeatable && slots_in_doubt.contains(&part.slot) {
            part.end(OVERTAKEN, NextTry::GivenUp);
        } else if part.next == NextTry::None {
            written_slots.extend((!part.is_repeatable).then_some(part.slot));
        } else if part.is_open() && !part.is_settling() && written_slots.contains(&part.slot) {
            part.reply = frames::error(OVERTAKEN);
            part.give_up();
        }
    }
}

#[cfg(test)]
mod tests;
