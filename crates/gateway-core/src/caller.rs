//! Sends one client's requests to their nodes, and follows redirections and failovers for it. `part` and `retries`
//! decide what is sent again, and when.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use cluster::{HashSlot, MonoTime};
use commands::PublisherStamp;
use probes::{Rule, follows_rule};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::{SmallVec, smallvec};

use crate::budget::{Account, Holding};
use crate::deliveries::AnsweredMessages;
use crate::frames;
use crate::hangup::{ClientStatus, MIN_WAIT, Presence};
use crate::left_writes::{Claims, LeftClaims, is_lone_write};
use crate::link::{Link, LinkFailure, LinkUse, PendingReplies, Replies};
use crate::nodes::{Address, LinkPool, Nodes};
use crate::pacing::{Pace, choose_parts};
use crate::part::{
    Lesson, NextTry, Part, PartKind, Publishing, Skipping, plan_next_try, refuse_messages,
    refuse_writes,
};
use crate::resends::ForwardedWrites;
use crate::retries::{Retry, RetrySchedule, TryReport};
use crate::shared_reads::{RidingParts, board_parts};
use crate::short_way::{FirstTry, Terms};
use crate::socket::SocketHandle;
use crate::stray_messages::StrayMessages;
use crate::tickets::TicketIssuer;

const MAP_AGE_AFTER_MOVE: Duration = Duration::from_millis(100);
/// A write whose client has given up is stopped only once it has been unanswered for this long. That resets its link,
/// which must not happen to a sound one that is full of other clients' writes.
const WRITE_PATIENCE: Duration = Duration::from_millis(100);
/// The same for a blocking pop, whose element would be lost if it has been popped already.
const POP_PATIENCE: Duration = Duration::from_secs(1);
/// A try that has ended within this time need not be taken off a blocking command's timeout.
const BRIEF_TRY: Duration = Duration::from_millis(500);
/// One try carries no more bodies of scripts once they take this much. The next try brings others.
const MAX_BODY_BYTES_PER_TRY: usize = 1 << 20;

/// A try has room for so many shipments from the start.
const USUAL_NODES: usize = 16;

/// Which links a call uses.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Via {
    Shared,
    /// The client's own, which a watch needs.
    Own,
    /// The same, for a command that may wait for ever.
    Blocking,
}

/// The cluster, as one client that has logged in calls it.
pub struct Caller {
    pub nodes: Rc<Nodes>,
    pub pool: Rc<LinkPool>,
    pub account: Rc<Account>,
    status: Rc<ClientStatus>,
    forwarded: Rc<ForwardedWrites>,
    connection: i64,
    tickets: TicketIssuer,
    /// The node that takes the requests with no keys.
    home: Option<Address>,
    /// The node that has taken the client's messages. Messages of two nodes have no order, and a node that is silent
    /// or cut off may still deliver some. So this changes only once that node has stopped (journal/1308).
    publishing_node: Option<Address>,
    stray_messages: StrayMessages,
    messages: AnsweredMessages,
    own_link: Option<(Address, Rc<Link>)>,
    /// It is not the link of watches, whose receipts must not wait behind a blocked command.
    blocking_link: Option<(Address, Rc<Link>)>,
    /// The shares of the running transaction, if each goes in a call of its own.
    pub later_shares: Vec<Bytes>,
    /// When the running call was first tried, if it has had to be tried again.
    first_tried_at: Option<MonoTime>,
    /// Whether the running call has been refused, or one of its links has stalled.
    has_met_fault: Cell<bool>,
    has_written: bool,
    must_close: bool,
}

/// The parts that one try sends over one link.
struct Shipment {
    node: Address,
    needs_own_link: bool,
    indexes: SmallVec<[usize; 6]>,
}

impl Caller {
    pub fn new(
        nodes: Rc<Nodes>,
        pool: Rc<LinkPool>,
        account: Rc<Account>,
        status: Rc<ClientStatus>,
        forwarded: Rc<ForwardedWrites>,
        connection: i64,
    ) -> Self {
        let (home, publishing_node, own_link) = Default::default();
        Self {
            tickets: TicketIssuer::new(nodes.random.draw()),
            nodes,
            pool,
            account,
            status,
            forwarded,
            connection,
            home,
            publishing_node,
            own_link,
            stray_messages: StrayMessages::default(),
            messages: AnsweredMessages::default(),
            blocking_link: None,
            later_shares: Vec::new(),
            first_tried_at: None,
            has_met_fault: Cell::default(),
            has_written: false,
            must_close: false,
        }
    }

    /// The client has logged in again, as the identity of `pool`.
    pub fn change_pool(&mut self, pool: Rc<LinkPool>) {
        if !Rc::ptr_eq(&self.pool, &pool) {
            self.own_link = None;
            self.blocking_link = None;
            self.pool = pool;
        }
    }

    /// Whether the client must be closed once it has the replies so far.
    pub fn must_close(&self) -> bool {
        self.must_close || self.stray_messages.is_full()
    }

    /// Ends a wait as a node does, by closing the connection with no reply.
    pub fn abandon_wait(&mut self) -> Bytes {
        self.must_close = true;
        Bytes::new()
    }

    pub fn has_hung_up(&self) -> bool {
        self.status.presence.get() >= Presence::HungUp || self.account.is_evicted()
    }

    /// A client that the gateway has closed gets no claims, so its writes are stopped too.
    pub fn has_given_up(&self) -> bool {
        (self.status.presence.get() == Presence::GivenUp) || self.account.is_evicted()
    }

    /// Whether a blocking command may take only an element that is there already.
    pub fn may_not_wait(&self) -> bool {
        self.has_hung_up() || self.nodes.stop.began().is_some()
    }

    /// The nodes' name for the client.
    fn name(&self) -> i64 {
        self.nodes.gateway.id ^ self.connection
    }

    /// Call this before each try. A left write that has lost its claim could undo later ones.
    pub fn check_claims(&self, parts: &[Part]) {
        let has_lost_claim = matches!(&*self.status.claims.borrow(), Claims::Made(claims)
            if parts.iter().any(|part| part.is_open() && !claims.cover(part)));
        if has_lost_claim {
            self.handle_setback();
        }
    }

    /// A fault or a move has met the writes of a client that has hung up. No claim outlasts that, and the client may have
    /// gone on long ago. But one that has only just written and closed must get through a slot's move.
    fn handle_setback(&self) {
        let (status, now) = (&self.status, self.nodes.clock.now());
        if status.has_waited.get() || status.sent_at.get().is_none_or(|at| now - at >= MIN_WAIT) {
            status.presence.set(Presence::GivenUp);
        } else if status.has_claims() {
            status.claims.replace(Claims::Unmade);
        }
    }

    /// The connection may stand in for one that has just been closed on slow requests, on another thread.
    async fn begin_call(&mut self, parts: &[Part]) {
        let Nodes { gateway, clock, .. } = &*self.nodes;
        if !self.has_written && parts.iter().any(|part| !part.is_repeatable) {
            self.has_written = true;
            let closed = gateway.long_waiters.closed();
            // A client that has claims has its place behind those already.
            if !closed.is_empty() && !self.status.has_claims() {
                // That also takes this client off the list, so that none waits for one that waits.
                self.status.sent_at.set(None);
                let has_hung_up = || self.has_hung_up();
                Box::pin(gateway.long_waiters.await_claims(&closed, has_hung_up, clock)).await;
                self.status.excused_at.set(clock.now());
            }
        }
        self.status.handle_send(clock.now());
    }

    pub fn home(&mut self) -> Address {
        self.home.get_or_insert_with(|| self.nodes.any_node()).clone()
    }

    /// The link that the last call [`Via::Own`] has used. A later call opens another.
    pub fn take_own_link(&mut self) -> Option<(Address, Rc<Link>)> {
        self.own_link.take()
    }

    /// Gives a link back that has no watches.
    pub fn restore_own_link(&mut self, link: (Address, Rc<Link>)) {
        self.own_link = Some(link);
    }

    pub async fn call(&mut self, part: Part, via: Via) -> Bytes {
        let mut parts = [part];
        self.call_all(&mut parts, via).await;
        let [part] = parts;
        part.reply
    }

    /// Sends `part` over one link and no other, once. It stays open if it has not run, and could elsewhere.
    pub async fn call_over(&mut self, (node, link): &(Address, Rc<Link>), part: Part) -> Part {
        let mut parts = [part];
        self.begin_call(&parts).await;
        self.check_claims(&parts);
        if self.has_given_up() && !parts[0].is_repeatable {
            let [part] = parts;
            return part;
        }
        self.stamp(&mut parts);
        let shipment =
            Shipment { node: node.clone(), needs_own_link: false, indexes: smallvec![0] };
        let Ok(preface) = self.preface_of_messages(&parts, &shipment, link).await else {
            // Otherwise its client would begin again from its `WATCH` for ever.
            self.must_close |= self.messages.may_be_lost();
            let [part] = parts;
            return part;
        };
        self.tickets.begin_call();
        self.give_tickets(&mut parts, &shipment);
        let pending = self.send(link, &parts, &shipment, preface, false, &mut 0);
        let replies = self.await_parts(&parts[..], pending, std::iter::empty()).await;
        self.handle_replies(&mut parts, &shipment, link, replies);
        let [part] = parts;
        part
    }

    /// Gives each of `parts` its reply. Those of one slot run in their order.
    pub async fn call_all(&mut self, parts: &mut [Part], via: Via) {
        self.begin_call(parts).await;
        // A worker that has timed out in a wait asks for its next job in the same words.
        if via == Via::Shared
            && !self.has_given_up()
            && parts.iter().all(|part| part.kind != PartKind::Poll)
        {
            self.forwarded.screen(parts);
        }
        self.stamp(parts);
        self.tickets.begin_call();
        let riding = match via {
            Via::Shared => board_parts(parts, &self.pool, &self.account, &self.nodes),
            Via::Own | Via::Blocking => Vec::new(),
        };
        self.finish_call(parts, via).await;
        if !riding.is_empty() {
            Box::pin(self.finish_rides(riding, parts)).await;
        }
    }

    async fn finish_rides(&mut self, riding: Vec<RidingParts>, parts: &mut [Part]) {
        // The other parts have been given up, if they are still open.
        parts.iter_mut().filter(|it| it.is_open()).for_each(|it| it.next = NextTry::GivenUp);
        for ride in riding {
            ride.arrive(parts, &self.account).await;
        }
        self.finish_call(parts, Via::Shared).await;
    }

    /// What the short way needs to go on for this caller.
    pub fn terms(&self, socket: SocketHandle) -> Terms {
        Terms {
            socket,
            pool: self.pool.clone(),
            account: self.account.clone(),
            forwarded: self.forwarded.is_needed().then(|| self.forwarded.clone()),
            tickets: self.has_written.then_some(self.tickets),
        }
    }

    /// Takes back what [`Self::terms`] has lent.
    pub fn restore_tickets(&mut self, tickets: Option<TicketIssuer>) {
        self.tickets = tickets.unwrap_or(self.tickets);
    }

    /// Gives the only one of `parts` its reply. Its first try has been sent already.
    pub async fn take_up(&mut self, parts: &mut [Part], first_try: FirstTry) {
        let (FirstTry { node, link, ticket, pending, .. }, [part]) = (first_try, &mut *parts)
        else {
            unreachable!("the short way sends only requests of one part")
        };
        part.ticket = ticket;
        let sent_at = pending.sent_at();
        let replies = self.await_parts(&parts[..], pending, std::iter::empty()).await;
        let shipment = Shipment { node, needs_own_link: false, indexes: smallvec![0] };
        self.handle_replies(parts, &shipment, &link, replies);
        drop(link);
        self.first_tried_at = Some(sent_at);
        self.finish_call(parts, Via::Shared).await;
    }

    async fn finish_call(&mut self, parts: &mut [Part], via: Via) {
        if parts.iter().any(Part::is_open) && !self.account.is_evicted() {
            self.try_until_answered(parts, via).await;
        }
        self.first_tried_at = None;
        self.has_met_fault.set(false);
        parts.iter_mut().for_each(Part::conclude);
        self.set_awaits_long_request(false);
    }

    fn set_awaits_long_request(&self, awaits: bool) {
        let has_waited = self.status.awaits_long_request.replace(awaits);
        if awaits || has_waited {
            self.forwarded.handle_long_request();
        }
    }

    async fn try_until_answered(&mut self, parts: &mut [Part], via: Via) {
        let mut schedule = RetrySchedule::new(parts.len(), via == Via::Blocking);
        let (mut retry, mut tried_at, mut pace) = (Retry::Now, None, Pace::Batched);
        while retry != Retry::Never {
            if retry == Retry::AfterRefresh {
                self.set_awaits_long_request(false);
                self.note_fault();
                self.nodes.overload.handle_trouble(self.nodes.clock.now());
                self.nodes.refresh(&self.pool).await;
                match self.first_tried_at {
                    _ if !self.has_hung_up() => {}
                    Some(_) => self.handle_setback(),
                    // It is a pop, whose element might reach nobody.
                    None => self.status.presence.set(Presence::GivenUp),
                }
            }
            self.check_claims(parts);
            if self.has_given_up() {
                refuse_writes(parts);
            }
            if self.messages.may_be_lost() {
                self.must_close |= refuse_messages(parts);
            }
            let began = self.nodes.clock.now();
            // A node lets only the same bytes through after its `ASK`.
            if let Some(last_began) = tried_at.replace(began)
                && !(parts[0].is_asking() && began - last_began < BRIEF_TRY)
                && let [Part { request, wait_limit: Some(limit), .. }] = parts
            {
                *request = limit.shorten(request, began);
            }
            if retry == Retry::Unordered {
                pace = Pace::Unordered;
                parts.iter_mut().for_each(Part::release_read);
            }
            let indexes = choose_parts(parts, pace);
            let has_held_back = indexes.len() < parts.iter().filter(|part| part.is_open()).count();
            self.try_once(parts, indexes, via, pace != Pace::Unordered).await;
            let is_pending = |part: &Part| {
                part.is_open() || (part.is_kept_read && part.next == NextTry::GivenUp)
            };
            if !parts.iter().any(is_pending) || self.account.is_evicted() {
                return;
            }
            let scripts = &self.nodes.gateway.scripts;
            let skipping = plan_next_try(parts, |part| scripts.has_body_for(&part.request));
            pace = pace.after(skipping);
            let has_skipped = has_held_back || skipping != Skipping::None;
            let is_stopping = self.nodes.stop.began().is_some();
            let has_hung_up = self.has_hung_up();
            let report = TryReport {
                began,
                ended: self.nodes.clock.now(),
                has_skipped,
                has_hung_up,
                is_stopping,
            };
            retry = schedule.next(parts, &report);
            // A pop may have taken an element that only its reply brings, so its last try keeps all its patience.
            if !parts.iter().any(|part| part.kind == PartKind::Poll) && (via != Via::Blocking) {
                self.first_tried_at.get_or_insert(began);
            }
        }
        // On a new connection the client's messages can go to another node.
        let is_bound = |part: &Part| {
            (part.is_message && self.publishing_node.is_some())
                || (part.has_message && !self.messages.are_delivered())
        };
        self.must_close |= parts.iter().any(|part| part.is_open() && is_bound(part));
    }

    /// The request that must go before the messages of a shipment, if any must. It fails if they may not go now.
    async fn preface_of_messages(
        &self,
        parts: &[Part],
        Shipment { node, indexes, .. }: &Shipment,
        link: &Link,
    ) -> Result<Option<Bytes>, LinkFailure> {
        if self.messages.are_delivered()
            || !indexes.iter().any(|&index| parts[index].sends_message())
        {
            return Ok(None);
        }
        Box::pin(self.messages.preface((node, link), &self.nodes, &self.pool)).await
    }

    /// Gives each part that can publish its place among the client's messages.
    fn stamp(&self, parts: &mut [Part]) {
        let (gateway, connection) = (&self.nodes.gateway, self.connection);
        for part in parts.iter_mut().filter(|part| part.publishing != Publishing::Never) {
            let serial = gateway.stamps.fetch_add(1, Ordering::Relaxed);
            part.stamp = Some(PublisherStamp { gateway: gateway.id, connection, serial }.into());
        }
    }

    /// Gives each write a new ticket, which suits its node's clock, unless it needs the one that it has.
    fn give_tickets(&mut self, parts: &mut [Part], Shipment { node, indexes, .. }: &Shipment) {
        if !indexes.iter().any(|&index| parts[index].takes_ticket) {
            return;
        }
        let (offset_us, clock) = (self.nodes.ticket_offset_at(node, &self.pool), &self.nodes.clock);
        for &index in indexes {
            let part = &mut parts[index];
            // [gateway-keeps-ticket]
            let is_kept = part.is_in_doubt && follows_rule(Rule::GatewayKeepsTicket);
            // A node lets only the same bytes through after its `ASK`.
            let is_kept = is_kept || part.is_asking() || part.has_clients_ticket();
            if part.takes_ticket && !is_kept {
                part.ticket = offset_us.map(|offset_us| self.tickets.issue(offset_us, clock.now()));
            }
        }
    }

    async fn try_once(
        &mut self,
        parts: &mut [Part],
        indexes: Vec<usize>,
        via: Via,
        keeps_order: bool,
    ) {
        let mut body_bytes = 0;
        let shipments = self.plan_shipments(parts, indexes, via);
        let mut sent = Vec::with_capacity(shipments.len());
        for shipment in &shipments {
            let link = self.link_for(shipment, via);
            let preface = match self.preface_of_messages(parts, shipment, &link).await {
                Ok(preface) => preface,
                Err(failure) => {
                    let replies = Replies { replies: SmallVec::new(), failure: Some(failure) };
                    self.handle_replies(parts, shipment, &link, replies);
                    continue;
                }
            };
            self.give_tickets(parts, shipment);
            let pending = self.send(&link, parts, shipment, preface, keeps_order, &mut body_bytes);
            sent.push((shipment, link, pending));
        }
        self.account.set(Holding::ScriptBodies, body_bytes);
        // A poll waits for no element, but a lock or a pause can hold it.
        let may_wait = via == Via::Blocking || parts.iter().any(|part| part.kind == PartKind::Poll);
        if shipments.iter().any(|shipment| shipment.needs_own_link) {
            sent.sort_by_key(|(shipment, ..)| shipment.needs_own_link);
        }
        let mut sent = sent.into_iter();
        while let Some((shipment, link, pending)) = sent.next() {
            if shipment.needs_own_link && !may_wait {
                self.set_awaits_long_request(true);
            }
            let replies = if may_wait {
                self.await_blocked(&link, pending).await
            } else {
                let later = sent.as_slice().iter().map(|it| &it.2);
                self.await_parts(parts, pending, later).await
            };
            // The node has closed the link, as it does for any waiter that hangs up.
            if may_wait && link.is_shut_down() && matches!(replies.failure, Some(LinkFailure::Lost))
            {
                parts[0].reply = self.abandon_wait();
                parts[0].next = NextTry::None;
                parts[0].is_in_doubt = false;
                return;
            }
            self.handle_replies(parts, shipment, &link, replies);
            if shipment.needs_own_link && (via == Via::Shared) {
                self.pool.keep_spare(&shipment.node, link);
            }
        }
        self.account.set(Holding::ScriptBodies, 0);
    }

    /// Whether the client has hung up, and what it has left will run but has yet to make claims.
    #[inline]
    fn needs_claims(&self) -> bool {
        self.has_hung_up() && self.status.may_claim() && self.status.socket.whole_input().is_some()
    }

    fn note_fault(&self) {
        self.has_met_fault.set(true);
        self.status.excused_at.set(MonoTime(0));
    }

    /// Gives the replies, or nothing once `must_stop`. Meanwhile it tells the session for how long the wait has been no
    /// fault. The session always polls this before it judges a hangup, and again after that.
    #[inline]
    fn poll_parts(
        &self,
        pending: &mut PendingReplies,
        context: &mut Context<'_>,
        must_stop: impl FnOnce() -> bool,
    ) -> Poll<Option<Replies>> {
        if self.status.is_unheard.get()
            && let Claims::Made(claims) = &mut *self.status.claims.borrow_mut()
        {
            claims.declare_unheard();
        }
        match pending.advanced_at() {
            _ if self.status.awaits_long_request.get() => {
                self.status.excused_at.set(self.nodes.clock.now())
            }
            Some(at) if !self.has_met_fault.get() => self.status.excused_at.set(at),
            _ => self.note_fault(),
        }
        match pending.poll_receive(context) {
            Poll::Pending if self.has_given_up() || must_stop() => Poll::Ready(None),
            outcome => outcome.map(Some),
        }
    }

    /// Returns the replies to some of `parts`. If they take long and the client hangs up, all that it has left claims its keys.
    /// [gateway-claims-left-keys]
    pub async fn await_parts(
        &self,
        parts: &[Part],
        mut pending: PendingReplies,
        later: impl Iterator<Item = &PendingReplies> + Clone,
    ) -> Replies {
        self.status.handle_send(pending.sent_at());
        match poll_fn(|it| self.poll_parts(&mut pending, it, || self.needs_claims())).await {
            Some(replies) => replies,
            None => Box::pin(self.await_left_parts(parts, pending, later)).await,
        }
    }

    async fn await_left_parts(
        &self,
        parts: &[Part],
        mut pending: PendingReplies,
        later: impl Iterator<Item = &PendingReplies> + Clone,
    ) -> Replies {
        let slow_at = self.status.slow_at().expect("the parts have been sent");
        let while_quick = poll_fn(|it| self.poll_parts(&mut pending, it, || false));
        if let Some(Some(replies)) = self.nodes.clock.until(slow_at, while_quick).await {
            return replies;
        }
        self.claim_left_writes(parts).await;
        self.check_claims(parts);
        match poll_fn(|it| self.poll_parts(&mut pending, it, || false)).await {
            Some(replies) => replies,
            None => self.await_replies(pending, later, WRITE_PATIENCE).await,
        }
    }

    /// The client has hung up. Claims the keys of the open `parts`, and those of all its input.
    pub async fn claim_left_writes(&self, parts: &[Part]) {
        let (has_waited, now) = (self.status.has_waited.get(), self.nodes.clock.now());
        let is_in_line = self.status.awaits_long_request.get()
            && (self.status.socket.unconsumed().1 == 0)
            && is_lone_write(parts);
        if !self.nodes.gateway.long_waiters.has_room_for_claims(has_waited, is_in_line, now)
            || !follows_rule(Rule::GatewayClaimsLeftKeys)
        {
            self.status.claims.replace(Claims::Forgone);
            return;
        }
        let open = parts.iter().filter(|part| part.is_open()).map(|part| &part.request);
        let running = Vec::from_iter(open.chain(&self.later_shares).cloned());
        let mut claims = LeftClaims::new(self.name(), self.nodes.clone(), self.pool.clone());
        // A silent node must not keep the writes from being stopped.
        let given_up =
            poll_fn(|_| if self.has_given_up() { Poll::Ready(()) } else { Poll::Pending });
        tokio::select! {
            biased;
            () = given_up => return,
            () = claims.make(&running, &self.status.socket) => {}
        }
        self.status.claims.replace(Claims::Made(claims.into()));
    }

    /// The request that gives those behind it on an unshared link the place of the client's claims.
    pub fn naming_request(&self) -> Bytes {
        frames::gateway_request("FOR", &[self.name()])
    }

    /// If the client gives up meanwhile, the writes among `pending` and the `later` ones are stopped once they have
    /// been unanswered for `patience`.
    async fn await_replies(
        &self,
        mut pending: PendingReplies,
        later: impl Iterator<Item = &PendingReplies> + Clone,
        patience: Duration,
    ) -> Replies {
        // The session notices a hangup, and then polls this again.
        let unless_given_up = poll_fn(|context| match pending.poll_receive(context) {
            Poll::Pending if self.has_given_up() => Poll::Ready(None),
            outcome => outcome.map(Some),
        });
        if let Some(replies) = unless_given_up.await {
            return replies;
        }
        // A write that keeps being refused always has a young try, which would run once the outage ends.
        let deadline = self.first_tried_at.unwrap_or(pending.sent_at()) + patience;
        if let Some(replies) =
            self.nodes.clock.until(deadline, poll_fn(|context| pending.poll_receive(context))).await
        {
            return replies;
        }
        pending.give_up();
        later.for_each(PendingReplies::give_up);
        pending.receive().await
    }

    /// Only the node knows whether it has popped an element. So a wait is ended by passing the hangup on, and
    /// whatever the node then answers goes to the client.
    async fn await_blocked(&self, link: &Link, mut pending: PendingReplies) -> Replies {
        let mut stop = pin!(self.nodes.stop.wait());
        let while_waiting = poll_fn(|context| {
            if self.may_not_wait() || stop.as_mut().poll(context).is_ready() {
                return Poll::Ready(None);
            }
            pending.poll_receive(context).map(Some)
        });
        if let Some(replies) = while_waiting.await {
            return replies;
        }
        link.shut_down();
        let patience = (self.nodes.clock.now() - pending.sent_at()) + POP_PATIENCE;
        self.await_replies(pending, std::iter::empty(), patience).await
    }

    fn plan_shipments(&mut self, parts: &[Part], indexes: Vec<usize>, via: Via) -> Vec<Shipment> {
        // The parts of a slot must go over one link, even if they were not all sent to the same place.
        let (mut detours, mut unshared_slots) = (FxHashMap::default(), FxHashSet::default());
        for part in parts.iter().filter(|part| part.is_open()) {
            if let NextTry::At(node) | NextTry::Asking(node) = &part.next {
                detours.insert(part.slot, node.clone());
            }
            unshared_slots.extend(part.needs_own_link.then_some(part.slot));
        }
        let mut shipments = Vec::<Shipment>::with_capacity(indexes.len().min(USUAL_NODES));
        for (index, part) in indexes.into_iter().map(|index| (index, &parts[index])) {
            let node = (detours.get(&part.slot).cloned())
                .or_else(|| self.nodes.owner(part.slot?))
                .or_else(|| self.publishing_node.clone().filter(|_| part.is_message))
                .unwrap_or_else(|| self.home());
            // A shared link would be refused for the client's own claims.
            let needs_own_link = unshared_slots.contains(&part.slot)
                || self.status.has_claims()
                || (via == Via::Blocking);
            match shipments
                .iter_mut()
                .find(|it| it.node == node && it.needs_own_link == needs_own_link)
            {
                Some(shipment) => shipment.indexes.push(index),
                None => {
                    shipments.push(Shipment { node, needs_own_link, indexes: smallvec![index] })
                }
            }
        }
        shipments
    }

    fn link_for(&mut self, Shipment { node, needs_own_link, .. }: &Shipment, via: Via) -> Rc<Link> {
        match via {
            Via::Shared if *needs_own_link => self.nodes.unshared_link(node, &self.pool),
            Via::Shared => self.nodes.shared_link(node, &self.pool),
            Via::Own => {
                self.own_link.take_if(|(other, link)| other != node || !link.is_usable());
                let open =
                    || (node.clone(), self.nodes.open_clients_link(node, &self.pool, LinkUse::Own));
                self.own_link.get_or_insert_with(open).1.clone()
            }
            // A worker whose queues are at several nodes must not open a connection for each job.
            Via::Blocking => {
                let former =
                    self.blocking_link.take_if(|(other, link)| other != node || !link.is_usable());
                former.into_iter().for_each(|(other, link)| self.pool.keep_spare(&other, link));
                let take = || (node.clone(), self.nodes.unshared_link(node, &self.pool));
                self.blocking_link.get_or_insert_with(take).1.clone()
            }
        }
    }

    /// Sends the parts of a shipment, and adds the bodies of scripts that go with them to `body_bytes`.
    fn send(
        &self,
        link: &Link,
        parts: &[Part],
        Shipment { indexes, needs_own_link, .. }: &Shipment,
        preface: Option<Bytes>,
        keeps_order: bool,
        body_bytes: &mut usize,
    ) -> PendingReplies {
        let own_parts = || indexes.iter().map(|&index| &parts[index]);
        let has_write = own_parts().any(|part| !part.is_repeatable);
        let reply_count = own_parts().map(Part::reply_count).sum::<usize>();
        let shares_slot = || {
            let mut slots = FxHashSet::default();
            indexes.len() > 1 && own_parts().any(|part| !slots.insert(part.slot))
        };
        let is_batch =
            parts[indexes[0]].kind == PartKind::Poll || (keeps_order && has_write && shares_slot());
        let mut headers = Vec::from_iter(preface);
        if own_parts().any(|part| part.is_message) {
            headers.extend(self.stray_messages.preface());
        }
        if *needs_own_link || self.status.has_claims() {
            headers.push(self.naming_request());
        }
        if is_batch {
            headers.push(frames::gateway_request("BATCH", &[reply_count as i64]));
        }
        let write = |out: &mut Vec<u8>| {
            headers.iter().for_each(|header| out.extend_from_slice(header));
            // A node keeps the script of an `EVAL`, so it needs each body only once.
            let mut sent_digests = FxHashSet::default();
            for part in own_parts() {
                let needs_body = part.kind == (PartKind::EvalSha { needs_body: true })
                    && *body_bytes < MAX_BODY_BYTES_PER_TRY;
                let scripts = Some(&self.nodes.gateway.scripts).filter(|_| needs_body);
                let eval = scripts.and_then(|it| it.eval_for(&part.request, &mut sent_digests));
                *body_bytes += eval.as_ref().map_or(0, Bytes::len);
                part.write_preface(self.nodes.clock.now(), out);
                part.write_request(eval.as_ref().unwrap_or(&part.request), out);
            }
        };
        let pending = link.send(write, reply_count + headers.len(), Some(&self.account));
        pending.without_first(headers.len()).closing_if_dropped(has_write)
    }

    fn handle_replies(
        &mut self,
        parts: &mut [Part],
        Shipment { node, indexes, .. }: &Shipment,
        link: &Link,
        Replies { replies, failure }: Replies,
    ) {
        if let Some(failure) = &failure {
            self.handle_unavailable(node, matches!(failure, LinkFailure::NodeGone));
        }
        let mut replies = &replies[..];
        for &index in indexes {
            let part = &mut parts[index];
            let lesson = match replies.split_off(..part.reply_count()) {
                Some(own) => part.handle_replies(own),
                None => {
                    replies = &[];
                    part.handle_failure(failure.clone().expect("a reply is missing for a reason"))
                }
            };
            if part.is_message && part.next == NextTry::None {
                self.publishing_node = Some(node.clone());
                self.stray_messages.handle_reply(&part.reply, link.id(), link.is_closed());
            }
            let is_answered = part.next == NextTry::None && !frames::is_error(&part.reply);
            if part.has_message
                && is_answered
                && let Some(process) = link.process()
            {
                let deliveries = self.nodes.deliveries_of(node, process);
                self.messages.add(deliveries, &self.nodes, &self.pool);
            }
            match lesson {
                None => {}
                Some(Lesson::ScriptAccepted) => {
                    self.nodes.gateway.scripts.remember_eval(&part.request)
                }
                Some(Lesson::Redirected { slot, node, is_move }) => {
                    if !self.nodes.is_known(&node) {
                        // No address but the map's may be given the client's password.
                        part.next = NextTry::Later;
                    } else if is_move {
                        self.nodes.handle_move(slot, node);
                    }
                    self.nodes.refresh_in_background(&self.pool, MAP_AGE_AFTER_MOVE);
                }
                Some(Lesson::Unavailable { is_leaving }) if part.slot.is_none() => {
                    self.handle_unavailable(node, is_leaving);
                }
                Some(Lesson::Unavailable { .. }) => {}
                Some(Lesson::LinkInDoubt) => link.retire(),
                Some(Lesson::AcceptedNumber(number)) => {
                    self.nodes.handle_refused_number(node, &self.pool, number);
                }
                // A watched transaction cannot be sent again, so its client's next try must be declared.
                Some(Lesson::Publishes) if matches!(part.kind, PartKind::Transaction { .. }) => {
                    frames::for_each_request(&part.request, |args| {
                        self.nodes.gateway.scripts.note_publisher(args)
                    });
                }
                Some(Lesson::Publishes) => {}
                Some(Lesson::LoggedOut) => self.must_close = true,
            }
        }
    }

    fn handle_unavailable(&mut self, node: &Address, has_stopped: bool) {
        self.home.take_if(|home| home == node);
        self.publishing_node.take_if(|publisher| has_stopped && publisher == node);
    }

    /// What the owner of `slot` answers if it is asked whether the user may send a request.
    pub async fn check_rights(&mut self, slot: Option<HashSlot>, words: &[&[u8]]) -> Bytes {
        let check = frames::request(&[&[&b"STRIPEWELL"[..], b"GATEWAY", b"CHECK"], words].concat());
        self.call(Part::new(slot, check, true), Via::Shared).await
    }

    /// The error that the user's rules give a request, if they forbid it. The owner of `slot` is asked.
    pub async fn denial_of(&mut self, slot: Option<HashSlot>, words: &[&[u8]]) -> Option<Bytes> {
        Some(self.check_rights(slot, words).await).filter(frames::is_error)
    }
}
