//! `MULTI`, `EXEC` and `WATCH`.
//!
//! Commands are queued here, since their node is not known before their keys are. A transaction on one slot then
//! goes to its owner whole. One on several slots cannot be all or nothing, and is refused, unless `--divide` makes it a
//! transaction for each slot. That is for libraries that wrap every pipeline in `MULTI`.
//!
//! ioredis replaces a closed connection in silence, and goes on with its transaction there. So its `WATCH` leaves a
//! mark at the node, which counts as lost if the watch's link ends, and each connection's first transaction looks for
//! that (journal/1331). A watch that ends in good order must therefore end with `UNWATCH` or `EXEC` on its link.
//! `watch_reports` covers a link that outlasts its client.

use std::collections::hash_map::Entry;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use cluster::timeouts::WATCH_UNMARK_DELAY;
use cluster::{HashSlot, MonoTime};
use commands::{LOST_WATCH_ERROR, Route};
use resp::RequestArgs;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::budget::Holding;
use crate::caller::{Caller, Via};
use crate::client_io::ClientIo;
use crate::frames;
use crate::link::Link;
use crate::nodes::{Address, Nodes};
use crate::part::{ABORTED, NextTry, Part, PartKind, Publishing};
use crate::retries::RETRY_TIME;
use crate::split::{Dividing, Effect, Joining, first_error, share_ticket, split};
use crate::tasks::OwnedTask;
use crate::tickets::PartTicket;
use crate::watch_reports::{Receipts, report_presence};

const CROSS_SLOT: &str = "CROSSSLOT a transaction is all or nothing only within one slot: give its keys one hash tag, \
                          send them in a pipeline with no MULTI, or see the gateway's --divide";
const WATCHED_CROSS_SLOT: &str =
    "CROSSSLOT a transaction that uses WATCH must keep to one slot: give its keys one hash tag";
const NOT_SENT: &str =
    "TRYAGAIN an earlier share of this transaction has failed; nothing was changed";
/// About what a queued command takes, besides its bytes.
const COMMAND_OVERHEAD_BYTES: usize = 160;

#[derive(Default)]
pub struct Transaction {
    queue: Option<Queue>,
    watch: Option<Watch>,
    has_executed: bool,
    /// Whether the user may send `EVAL` and `EVAL_RO`, as far as a node has been asked.
    eval_rights: FxHashMap<&'static str, bool>,
    /// The link of the `EXEC` that has just ended a watch with a mark.
    awaits_receipt: Option<Rc<Link>>,
}

/// What keeps a client's transaction from running on a new connection without its watch.
pub struct Guard {
    /// When the client has connected, if it needs marks.
    pub marked_since: Option<MonoTime>,
    /// The ticket that the client has sent with this `WATCH` or `EXEC`.
    pub ticket: Option<PartTicket>,
}

#[derive(Default)]
struct Queue {
    /// Each command, and which of `parts` are its own.
    commands: Vec<(Joining, Range<usize>)>,
    parts: Vec<Part>,
    /// What the commands do together, once there is one.
    effect: Option<Effect>,
    /// Whether a command was refused, so that `EXEC` must run none.
    is_dirty: bool,
}

/// The watches are the node's, on a link that only this client uses.
struct Watch {
    slot: Option<HashSlot>,
    link: (Address, Rc<Link>),
    /// Whether no transaction may run on the link, as when the slot has moved before a later `WATCH`.
    is_broken: bool,
    is_marked: bool,
    /// If the watch has a mark, the task that reports on its client. It ends with the watch.
    reporter: Option<OwnedTask>,
}

impl Transaction {
    pub fn is_open(&self) -> bool {
        self.queue.is_some()
    }

    pub fn begin(&mut self) -> Bytes {
        if self.is_open() {
            return frames::error("ERR MULTI calls can not be nested");
        }
        self.queue = Some(Queue::default());
        frames::OK
    }

    /// Whether a close would cost the client a watch or a queue.
    pub fn is_under_way(&self) -> bool {
        self.queue.is_some() || self.watch.is_some()
    }

    /// The watch's link has the rights and the protocol of the client's former login, so no transaction may run on it.
    pub fn handle_new_login(&mut self) {
        self.watch.iter_mut().for_each(|watch| watch.is_broken = true);
        self.eval_rights.clear();
    }

    /// Call this once the reply to a request has been added to `io`.
    pub fn start_reports(&mut self, io: &mut ClientIo, receipts: &Receipts, nodes: &Nodes) {
        if let Some(link) = self.awaits_receipt.take() {
            receipts.send_at(io.reply_position(), link, nodes);
        }
        if let Some(Watch { link: (_, link), is_marked: true, reporter: reporter @ None, .. }) =
            &mut self.watch
            && let Some(socket) = io.shared_socket()
        {
            let reports = report_presence(socket, link.clone(), nodes.clock.clone());
            *reporter = Some(nodes.spawner.spawn_owned(reports));
        }
    }

    /// The connection has ended. Returns the link of its watch, if that has a mark.
    pub fn leave(self, receipts: &Receipts, nodes: &Nodes) -> Option<Rc<Link>> {
        if let Some(link) = self.awaits_receipt {
            receipts.send_at(None, link, nodes);
        }
        self.watch.filter(|watch| watch.is_marked).map(|watch| watch.link.1)
    }

    pub fn mark_dirty(&mut self) {
        if let Some(queue) = &mut self.queue {
            queue.is_dirty = true;
        }
    }

    /// The request to queue. A missing script would fail after the commands before it have run, when it is too late to
    /// send its body. So `EVALSHA` becomes `EVAL`, if the user may send that.
    async fn with_script_body(
        &mut self,
        caller: &mut Caller,
        route: &Route,
        request: Bytes,
    ) -> Bytes {
        let name = match route.name {
            "evalsha" => "eval",
            "evalsha_ro" => "eval_ro",
            _ => return request,
        };
        let scripts = &caller.nodes.gateway.scripts;
        let Some(eval) = scripts.eval_for(&request, &mut FxHashSet::default()) else {
            return request;
        };
        if let Entry::Vacant(right) = self.eval_rights.entry(name) {
            let denial = caller.denial_of(route.slot, &[name.as_bytes(), b"return", b"0"]).await;
            right.insert(denial.is_none_or(|error| !error.starts_with(b"-NOPERM")));
        }
        if self.eval_rights[name] { eval } else { request }
    }

    pub async fn enqueue(
        &mut self,
        caller: &mut Caller,
        route: &Route,
        args: RequestArgs<'_>,
    ) -> Bytes {
        let request = self.with_script_body(caller, route, frames::request_of(args)).await;
        let queue = self.queue.as_mut().expect("the transaction is open");
        let effect = Effect::of(route, args);
        queue.effect = Some(queue.effect.map_or(effect, |earlier| earlier.and(effect)));
        let (first, length) = (queue.parts.len(), request.len());
        let joining = split(route, args, request, &caller.nodes.gateway, &mut queue.parts);
        queue.commands.push((joining, first..queue.parts.len()));
        caller
            .account
            .add(Holding::Queue, length + (queue.parts.len() - first) * COMMAND_OVERHEAD_BYTES);
        frames::QUEUED
    }

    pub async fn watch(
        &mut self,
        caller: &mut Caller,
        route: &Route,
        args: RequestArgs<'_>,
        Guard { marked_since, ticket }: Guard,
    ) -> Bytes {
        if self.is_open() {
            return self.refuse_inner_watch(caller, route, args).await;
        }
        let part = || Part {
            marked_since,
            ticket: ticket.clone(),
            ..Part::new(route.slot, frames::request_of(args), true)
        };
        let is_unsaved = |reply: &[u8]| reply.starts_with(b"-UNCERTAIN");
        let Some(watch) = &mut self.watch else {
            let mut reply = caller.call(part(), Via::Own).await;
            if is_unsaved(&reply) {
                drop(caller.take_own_link());
                reply = caller.call(part(), Via::Own).await;
            }
            let link = caller.take_own_link().filter(|_| !frames::is_error(&reply));
            let is_marked = marked_since.is_some();
            self.watch = link.map(|link| Watch {
                slot: route.slot,
                link,
                is_broken: false,
                is_marked,
                reporter: None,
            });
            return reply;
        };
        if route.crosses_slots || route.slot != watch.slot {
            watch.is_broken = true;
            let error = if route.crosses_slots { commands::CROSS_SLOT } else { WATCHED_CROSS_SLOT };
            return frames::error(error);
        }
        if !watch.is_broken {
            let part = caller.call_over(&watch.link, part()).await;
            if !part.is_open() && !is_unsaved(&part.reply) {
                return part.reply;
            }
        }
        watch.is_broken = true;
        frames::OK
    }

    /// As at a node, a `WATCH` after `MULTI` spoils the transaction only if it would be refused anywhere.
    async fn refuse_inner_watch(
        &mut self,
        caller: &mut Caller,
        route: &Route,
        args: RequestArgs<'_>,
    ) -> Bytes {
        let denial = caller.check_rights(route.slot, &Vec::from_iter(args.iter())).await;
        let error = if denial.starts_with(b"-NOPERM") {
            denial
        } else if route.crosses_slots {
            frames::error(commands::CROSS_SLOT)
        } else {
            return frames::error("ERR WATCH inside MULTI is not allowed");
        };
        self.mark_dirty();
        error
    }

    pub async fn unwatch(&mut self, caller: &mut Caller) -> Bytes {
        if let Some(Watch { link, is_broken, .. }) = self.watch.take() {
            let unwatch = Part::new(None, frames::request(&["UNWATCH"]), true);
            let reply = caller.call_over(&link, unwatch).await.reply;
            if !frames::is_error(&reply) && !is_broken {
                caller.restore_own_link(link);
            }
        }
        frames::OK
    }

    pub async fn discard(&mut self, caller: &mut Caller) -> Bytes {
        if !self.is_open() {
            return frames::error("ERR DISCARD without MULTI");
        }
        self.end(caller).await
    }

    /// Drops the queue and the watches.
    pub async fn end(&mut self, caller: &mut Caller) -> Bytes {
        self.queue = None;
        caller.account.set(Holding::Queue, 0);
        self.unwatch(caller).await
    }

    pub async fn execute(&mut self, caller: &mut Caller, mut guard: Guard) -> Bytes {
        let Some(mut queue) = self.queue.take() else {
            return frames::error("ERR EXEC without MULTI");
        };
        let is_first = !std::mem::replace(&mut self.has_executed, true);
        let marked_watch = self.watch.as_ref().filter(|watch| watch.is_marked);
        let marked_link = marked_watch.map(|watch| watch.link.1.clone());
        guard.marked_since = guard.marked_since.filter(|_| is_first);
        let reply = queue.execute(caller, &mut self.watch, guard).await;
        self.awaits_receipt = marked_link.filter(|_| self.watch.is_none());
        self.unwatch(caller).await;
        queue.remember_scripts(caller, &reply);
        if frames::is_error(&reply) {
            // The user's rules may have changed.
            self.eval_rights.clear();
        }
        caller.account.set(Holding::Queue, 0);
        reply
    }
}

impl Queue {
    /// It takes `watch` only if it sends the transaction over that link.
    async fn execute(
        &mut self,
        caller: &mut Caller,
        watch: &mut Option<Watch>,
        Guard { marked_since, ticket }: Guard,
    ) -> Bytes {
        if self.is_dirty {
            return frames::error(ABORTED);
        }
        let mut groups = self.group_by_slot();
        self.put_publishers_last(&mut groups);
        if !self.keeps_order_of_messages(&groups) {
            let is_message = |&index: &usize| self.parts[index].is_message;
            groups.iter_mut().for_each(|(_, indexes)| indexes.retain(|index| !is_message(index)));
            self.put_publishers_last(&mut groups);
            groups.push((None, (0..self.parts.len()).filter(is_message).collect()));
            if !self.keeps_order_of_messages(&groups) {
                return frames::error(CROSS_SLOT);
            }
        }
        let transaction_of = |(slot, indexes): &(Option<HashSlot>, Vec<usize>)| {
            let commands = Vec::from_iter(indexes.iter().map(|&index| &self.parts[index]));
            Part { marked_since, ..Part::transaction(*slot, &commands) }
        };
        let mut transactions = Vec::from_iter(groups.iter().map(transaction_of));
        share_ticket(ticket.as_ref(), &mut transactions);
        // A transaction that only reads must still fail if it names a watch that has been lost.
        if let [whole] = &mut transactions[..] {
            whole.ticket.clone_from(&ticket);
        }
        match watch {
            None if groups.len() > 1 && ticket.is_some_and(|it| it.names_watch()) => {
                return frames::error(WATCHED_CROSS_SLOT);
            }
            Some(watch)
                if groups.len() > 1 || groups[0].0.is_some_and(|slot| Some(slot) != watch.slot) =>
            {
                return frames::error(WATCHED_CROSS_SLOT);
            }
            Some(_) => {
                return match watch.take_if(|watch| !watch.is_broken) {
                    Some(watch) => watch.execute(caller, transactions.remove(0)).await,
                    None => fail_without_watch(caller, transactions.remove(0)).await,
                };
            }
            None if groups.len() == 1 => {
                return caller.call(transactions.remove(0), Via::Shared).await;
            }
            None if !self.may_be_divided(caller.nodes.gateway.settings.divide) => {
                return frames::error(CROSS_SLOT);
            }
            None if transactions.iter().any(|it| it.publishing == Publishing::Likely) => {
                // No later message may tell of a write that has failed.
                let mut has_failed = false;
                caller.later_shares = transactions.iter().map(|it| it.request.clone()).collect();
                for transaction in transactions.chunks_mut(1) {
                    if has_failed {
                        transaction[0].reply = frames::error(NOT_SENT);
                        transaction[0].next = NextTry::GivenUp;
                    } else {
                        caller.call_all(transaction, Via::Shared).await;
                        has_failed = frames::is_error(&transaction[0].reply);
                    }
                }
                caller.later_shares.clear();
            }
            None => caller.call_all(&mut transactions, Via::Shared).await,
        }
        if let Some(error) = first_error(&transactions) {
            return error;
        }
        for ((_, indexes), transaction) in groups.iter().zip(&transactions) {
            for (&index, reply) in
                indexes.iter().zip(frames::items(&transaction.reply).unwrap_or_default())
            {
                self.parts[index].reply = reply;
            }
        }
        let replies = self
            .commands
            .iter()
            .map(|(joining, range)| joining.join(&mut self.parts[range.clone()]));
        frames::array(&Vec::from_iter(replies))
    }

    /// Remembers the script of each `EVAL` that has run or may have, by the `reply` to the transaction.
    fn remember_scripts(&self, caller: &Caller, reply: &Bytes) {
        if !self.parts.iter().any(|part| part.kind == PartKind::Eval) {
            return;
        }
        let items = if reply.starts_with(b"-UNCERTAIN") {
            vec![reply.clone(); self.commands.len()]
        } else {
            frames::items(reply).unwrap_or_default()
        };
        for ((_, range), item) in self.commands.iter().zip(items) {
            let part = &self.parts[range.start];
            // Any other error comes from a script that its node has kept.
            if part.kind == PartKind::Eval && !item.starts_with(b"-ERR Error compiling script") {
                caller.nodes.gateway.scripts.remember_eval(&part.request);
            }
        }
    }

    fn is_publisher(&self, index: usize) -> bool {
        self.parts[index].publishing == Publishing::Likely
    }

    fn put_publishers_last(&self, groups: &mut [(Option<HashSlot>, Vec<usize>)]) {
        groups.sort_by_cached_key(|(_, indexes)| {
            indexes.iter().copied().find(|&it| self.is_publisher(it))
        });
    }

    /// Whether each message follows the writes and the messages before it, if `groups` run one after another.
    fn keeps_order_of_messages(&self, groups: &[(Option<HashSlot>, Vec<usize>)]) -> bool {
        let mut latest_publisher = 0;
        groups.iter().flat_map(|(_, indexes)| indexes).all(|&index| {
            if self.is_publisher(index) {
                latest_publisher = latest_publisher.max(index);
            }
            index >= latest_publisher
                || (self.parts[index].is_repeatable && !self.is_publisher(index))
        })
    }

    fn may_be_divided(&self, dividing: Dividing) -> bool {
        match dividing {
            Dividing::Nothing | Dividing::Commands => false,
            Dividing::Cache => self.effect != Some(Effect::Other),
            Dividing::Transactions => true,
        }
    }

    /// The parts of each slot, of which there is at least one. A command with no keys goes with the one before
    /// it, so that a message follows the write that it tells of.
    fn group_by_slot(&self) -> Vec<(Option<HashSlot>, Vec<usize>)> {
        let mut slot = self.parts.iter().find_map(|part| part.slot);
        let (mut groups, mut group_of) =
            (vec![(slot, Vec::new())], FxHashMap::from_iter([(slot, 0)]));
        for (index, part) in self.parts.iter().enumerate() {
            slot = part.slot.or(slot);
            let group = *group_of.entry(slot).or_insert_with(|| {
                groups.push((slot, Vec::new()));
                groups.len() - 1
            });
            groups[group].1.push(index);
        }
        groups
    }
}

impl Watch {
    /// Any other link would lack the watch. So a transaction that cannot run on this one fails as if a watched key
    /// had changed, and its client starts again from `WATCH`.
    async fn execute(self, caller: &mut Caller, transaction: Part) -> Bytes {
        let link = self.link;
        let deadline = caller.nodes.clock.now() + RETRY_TIME;
        let mut transaction = caller.call_over(&link, transaction).await;
        // The node keeps this watch while another is in doubt.
        while transaction.is_open() && transaction.reply == frames::error(LOST_WATCH_ERROR) {
            if caller.nodes.clock.now() > deadline || caller.has_given_up() {
                link.1.ask(&["UNWATCH"]).await;
                break;
            }
            caller.nodes.clock.sleep(WATCH_UNMARK_DELAY).await;
            transaction = caller.call_over(&link, transaction).await;
        }
        // A transaction that was never sent has left its watch on the link.
        if !transaction.is_open() && !frames::is_error(&transaction.reply) {
            caller.restore_own_link(link);
        }
        // A program begins again after null, and would not learn that the stripe takes no writes.
        let is_refused = transaction.reply.starts_with(b"-NOREPLICAS") && !transaction.is_in_doubt;
        if transaction.is_open() && !is_refused {
            return fail_without_watch(caller, transaction).await;
        }
        transaction.reply
    }
}

/// The reply to a transaction that can no longer run. If an earlier try may have, only its lane knows.
async fn fail_without_watch(caller: &mut Caller, mut transaction: Part) -> Bytes {
    let may_have_run = transaction.is_in_doubt || transaction.has_clients_ticket();
    if let Some(ticket) = transaction.ticket.as_mut().filter(|_| may_have_run) {
        ticket.name_lost_watch();
        transaction.marked_since = None;
        transaction.next = NextTry::AtOwner;
        return caller.call(transaction, Via::Shared).await;
    }
    frames::reply(caller.pool.identity.protocol(), |reply| reply.null_array())
}
