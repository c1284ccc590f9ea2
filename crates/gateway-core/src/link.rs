//! One connection to a node. Many clients may share it, and then their requests go out in one write.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use cluster::MonoTime;
use commands::GatewayLinkId;
use resp::{ReplyFramer, RespVersion};
use smallvec::SmallVec;
use tokio::sync::{Notify, mpsc, oneshot};

use crate::budget::{Account, Holding};
use crate::clock::Clock;
use crate::files::{ClientFile, NO_FILE};
use crate::frames::{self, OwnPing};
use crate::hangup::MIN_WAIT;
use crate::nodes::Nodes;
use crate::process::Pauses;
use crate::socket::{COPIED_BYTES, InputEnd, KEPT_BUFFER_BYTES, Socket};
use crate::tasks::OwnedTask;

/// A longer reply is not copied out of the input.
const LONG_REPLY_BYTES: usize = 16 << 10;
/// The most that one turn reads from a link.
const READ_BYTES: usize = 128 << 10;
const KEPT_SHARED_BYTES: usize = 2 * READ_BYTES;
/// How often a link looks at how long its node has been silent.
const WATCH_INTERVAL: Duration = Duration::from_millis(50);
const SUBSCRIBER_PING_INTERVAL: Duration = Duration::from_secs(1);

/// Whom a link logs in as. Only clients with the same identity share a link, so each has exactly its own rights.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Identity {
    /// The arguments of `AUTH`, if any.
    pub login: Vec<Vec<u8>>,
    pub uses_resp3: bool,
}

impl Identity {
    pub fn protocol(&self) -> RespVersion {
        if self.uses_resp3 { RespVersion::Resp3 } else { RespVersion::Resp2 }
    }

    /// The requests that log a link in. `HELLO` fails unless it is logged in.
    pub fn login_requests(&self) -> Vec<Bytes> {
        let auth = frames::request(&[&[b"AUTH".to_vec()], &self.login[..]].concat());
        let hello = frames::request(&[
            "HELLO",
            if self.uses_resp3 { "3" } else { "2" },
            "SETNAME",
            "gateway",
        ]);
        (!self.login.is_empty()).then_some(auth).into_iter().chain([hello]).collect()
    }
}

/// Why some requests have no replies.
#[derive(Clone)]
pub enum LinkFailure {
    /// No byte of them has left.
    NotSent,
    /// The same, since nothing listens at the node's address.
    NodeGone,
    /// The node may have run them, or may yet.
    Lost,
    /// The node gave this error to the login, and nothing else was sent.
    LoginRefused(Bytes),
}

impl LinkFailure {
    /// What this failure means for a request that was still to be sent.
    pub fn of_next_request(self) -> Self {
        if let Self::Lost = self { Self::NotSent } else { self }
    }
}

/// A pipeline that is spread over many nodes has only a few replies from each.
pub type ReplyList = SmallVec<[Bytes; 3]>;

/// The replies to some requests, or to the first of them.
pub struct Replies {
    pub replies: ReplyList,
    pub failure: Option<LinkFailure>,
}

/// Dropping a link closes it.
pub struct Link {
    state: Rc<LinkState>,
    _task: OwnedTask,
}

/// What a link is opened with.
pub struct LinkPlan {
    pub address: Rc<str>,
    pub identity: Identity,
    pub purpose: LinkUse,
    pub pauses: Rc<Pauses>,
    pub file: LinkFile,
    /// Is told for how long the node has left requests unanswered, and returns whether to give up on it.
    pub on_silence: Box<dyn Fn(Duration) -> bool>,
}

/// Whose file a link takes.
pub enum LinkFile {
    Gateways,
    /// With none, the link fails at once.
    Clients(Option<ClientFile>),
}

pub enum LinkUse {
    Shared,
    /// It serves one client at a time, and so may be held up.
    Own,
    Subscriber(Subscription),
}

/// Takes all that the node sends, in place of those who wait.
pub struct Subscription {
    pub frames: mpsc::Sender<Bytes>,
    pub account: Rc<Account>,
}

/// How far a link is from its end. It only moves down this list.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    #[default]
    Open,
    /// It is given to nobody else, and closes once its present users have let it go.
    Retired,
    Closed,
}

struct LinkState {
    id: GatewayLinkId,
    clock: Clock,
    /// An empty buffer that has held more is freed.
    kept_bytes: usize,
    unsent: RefCell<Vec<u8>>,
    waiting: RefCell<VecDeque<Waiter>>,
    /// How many of the last of those are in `unsent`.
    unsent_waiters: Cell<usize>,
    has_unsent: Notify,
    /// Since when somebody has waited without the node sending a byte.
    silent_since: Cell<Option<MonoTime>>,
    /// When a silence of [`MIN_WAIT`] last ended.
    stalled_until: Cell<Option<MonoTime>>,
    has_waiters: Notify,
    phase: Cell<Phase>,
    /// Whether it shuts down its sending side, once its requests have left.
    is_shut_down: Cell<bool>,
    must_close: Notify,
    process: OnceCell<Bytes>,
    /// Whether a subscriber's link is not being read, since its client is behind.
    is_backed_up: Cell<bool>,
}

/// Waits for one reply, with no task of its own.
pub trait ReplyTaker {
    /// Returns whether it has dealt with the reply. If not, that comes again as an outcome.
    fn take_reply(&self, reply: &[u8]) -> bool;

    fn handle_outcome(&self, outcome: Replies);

    /// Whose the reply is.
    fn account(&self) -> &Account;
}

struct Waiter {
    missing: usize,
    replies: ReplyList,
    /// What its account is charged for the reply that is arriving.
    partial_bytes: usize,
    recipient: Recipient,
}

enum Recipient {
    Task(oneshot::Sender<Replies>, Option<Rc<Account>>),
    Taker(Rc<dyn ReplyTaker>),
}

impl Waiter {
    fn account(&self) -> Option<&Account> {
        match &self.recipient {
            Recipient::Task(_, account) => account.as_deref(),
            Recipient::Taker(taker) => Some(taker.account()),
        }
    }

    #[inline]
    fn charge_partial(&mut self, bytes: usize) {
        let charged_bytes = std::mem::replace(&mut self.partial_bytes, bytes);
        if let Some(account) = self.account().filter(|_| bytes != charged_bytes) {
            account.remove(Holding::PartialReplies, charged_bytes);
            account.add(Holding::PartialReplies, bytes);
        }
    }

    fn finish(mut self, failure: Option<LinkFailure>) {
        self.charge_partial(0);
        let outcome = Replies { replies: self.replies, failure };
        match self.recipient {
            Recipient::Task(done, _) => _ = done.send(outcome),
            Recipient::Taker(taker) => taker.handle_outcome(outcome),
        }
    }
}

impl Link {
    /// It connects in the background, and takes requests at once.
    pub fn open(nodes: &Nodes, plan: LinkPlan) -> Self {
        let id = GatewayLinkId(nodes.random.draw().cast_signed() & i64::MAX);
        // There are few shared links, but every client may have one of its own.
        let is_shared = matches!(plan.purpose, LinkUse::Shared);
        let kept_bytes = if is_shared { KEPT_SHARED_BYTES } else { KEPT_BUFFER_BYTES };
        let state = Rc::new(LinkState::new(id, nodes.clock.clone(), kept_bytes));
        let (socket, ping) =
            (nodes.sockets.dial(plan.address.clone()), OwnPing::new(id, &nodes.random));
        Self { _task: nodes.spawner.spawn_owned(state.clone().run(socket, plan, ping)), state }
    }

    pub fn id(&self) -> GatewayLinkId {
        self.state.id
    }

    /// Whether it may be given further requests.
    pub fn is_usable(&self) -> bool {
        self.state.phase.get() == Phase::Open
    }

    pub fn reset(&self) {
        self.state.reset();
    }

    pub fn is_closed(&self) -> bool {
        self.state.phase.get() == Phase::Closed
    }

    pub fn retire(&self) {
        self.state.advance_to(Phase::Retired);
    }

    /// Tells the node that no more will be sent, which ends a wait for an element.
    pub fn shut_down(&self) {
        self.state.shut_down();
    }

    pub fn is_shut_down(&self) -> bool {
        self.state.is_shut_down.get()
    }

    /// What tells the node's process from any other at its address. It is known once the link has brought a reply.
    pub fn process(&self) -> Option<Bytes> {
        self.state.process.get().cloned()
    }

    /// For how long the node has left requests unanswered.
    pub fn silence(&self, now: MonoTime) -> Duration {
        self.state.silent_since.get().map_or(Duration::ZERO, |since| now - since)
    }

    /// Sends the requests that `write` appends, with nobody else's among them, and waits for so many replies. Those count
    /// as the `account`'s.
    pub fn send(
        &self,
        write: impl FnOnce(&mut Vec<u8>),
        reply_count: usize,
        account: Option<&Rc<Account>>,
    ) -> PendingReplies {
        let (done, pending) = self.relayed_replies(self.state.clock.now());
        let (replies, recipient) =
            (ReplyList::with_capacity(reply_count), Recipient::Task(done, account.cloned()));
        let waiter = Waiter { missing: reply_count, replies, partial_bytes: 0, recipient };
        if self.is_usable() {
            self.state.send(write, waiter);
        } else {
            waiter.finish(Some(LinkFailure::NotSent));
        }
        pending
    }

    /// The same for one request, on a link that is usable.
    #[inline]
    pub fn send_for(&self, write: impl FnOnce(&mut Vec<u8>), taker: Rc<dyn ReplyTaker>) {
        assert!(self.is_usable(), "a taker is told of nothing before it has sent its request");
        let recipient = Recipient::Taker(taker);
        self.state.send(
            write,
            Waiter { missing: 1, replies: ReplyList::new(), partial_bytes: 0, recipient },
        );
    }

    /// Lets a task wait for what was sent on this link at `sent_at`, and is passed to the channel.
    pub fn relayed_replies(&self, sent_at: MonoTime) -> (oneshot::Sender<Replies>, PendingReplies) {
        let ((done, replies), link) = (oneshot::channel(), self.state.clone());
        let pending =
            PendingReplies { replies, link, sent_at, unwanted: 0, closes_if_dropped: false };
        (done, pending)
    }

    /// Sends one request of the gateway's own.
    pub async fn ask(&self, words: &[&str]) -> Replies {
        self.ask_all(&[words]).await
    }

    /// The same for several, which go together.
    pub async fn ask_all(&self, requests: &[&[&str]]) -> Replies {
        let write =
            |out: &mut _| requests.iter().for_each(|words| resp::encode_request(out, words));
        self.send(write, requests.len(), None).receive().await
    }

    /// Sends a subscriber's requests.
    pub fn send_unawaited<'r>(&self, requests: impl Iterator<Item = &'r [u8]>) {
        self.state.queue(requests);
    }
}

/// Replies that are on their way.
pub struct PendingReplies {
    replies: oneshot::Receiver<Replies>,
    link: Rc<LinkState>,
    sent_at: MonoTime,
    unwanted: usize,
    closes_if_dropped: bool,
}

impl PendingReplies {
    /// Leaves out so many of the first replies.
    pub fn without_first(mut self, count: usize) -> Self {
        self.unwanted = count;
        self
    }

    /// Has the link reset if these replies are given up. Only that keeps the kernel from sending a write again, and the
    /// node from running it, long after its client has gone on (journal/1302).
    pub fn closing_if_dropped(mut self, closes: bool) -> Self {
        self.closes_if_dropped = closes;
        self
    }

    pub fn sent_at(&self) -> MonoTime {
        self.sent_at
    }

    /// When the link last advanced. There is no such time if it has come out of a stall since the requests were sent.
    pub fn advanced_at(&self) -> Option<MonoTime> {
        let LinkState { silent_since, stalled_until, clock, .. } = &*self.link;
        (stalled_until.get() <= Some(self.sent_at))
            .then(|| silent_since.get().unwrap_or_else(|| clock.now()))
    }

    /// Resets the link now, if that would be done for dropping these replies.
    pub fn give_up(&self) {
        if self.closes_if_dropped && self.replies.is_empty() && !self.replies.is_terminated() {
            self.link.reset();
        }
    }

    pub fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<Replies> {
        let lost = Replies { replies: ReplyList::new(), failure: Some(LinkFailure::Lost) };
        let mut outcome = ready!(Pin::new(&mut self.replies).poll(context)).unwrap_or(lost);
        outcome.replies.drain(..self.unwanted.min(outcome.replies.len()));
        Poll::Ready(outcome)
    }

    pub async fn receive(mut self) -> Replies {
        poll_fn(|context| self.poll_receive(context)).await
    }
}

impl Drop for PendingReplies {
    fn drop(&mut self) {
        self.give_up();
    }
}

impl LinkState {
    fn new(id: GatewayLinkId, clock: Clock, kept_bytes: usize) -> Self {
        Self {
            id,
            clock,
            kept_bytes,
            unsent: RefCell::default(),
            waiting: RefCell::default(),
            unsent_waiters: Cell::default(),
            has_unsent: Notify::new(),
            silent_since: Cell::default(),
            stalled_until: Cell::default(),
            has_waiters: Notify::new(),
            phase: Cell::default(),
            is_shut_down: Cell::default(),
            must_close: Notify::new(),
            process: OnceCell::new(),
            is_backed_up: Cell::default(),
        }
    }

    fn reset(&self) {
        self.advance_to(Phase::Retired);
        self.must_close.notify_one();
    }

    fn shut_down(&self) {
        if self.phase.get() != Phase::Closed && !self.is_shut_down.replace(true) {
            self.advance_to(Phase::Retired);
            self.has_unsent.notify_one();
        }
    }

    fn advance_to(&self, phase: Phase) {
        self.phase.update(|present| present.max(phase));
    }

    fn queue<'r>(&self, requests: impl Iterator<Item = &'r [u8]>) {
        let mut unsent = self.unsent.borrow_mut();
        requests.for_each(|request| unsent.extend_from_slice(request));
        self.has_unsent.notify_one();
    }

    #[inline]
    fn send(&self, write: impl FnOnce(&mut Vec<u8>), waiter: Waiter) {
        // A panic in `write` ends only its session, and must not leave half a request among those of others.
        let mut unsent = self.unsent.borrow_mut();
        let start = unsent.len();
        let mut unsent = scopeguard::guard_on_unwind(&mut *unsent, |it| it.truncate(start));
        write(&mut unsent);
        self.waiting.borrow_mut().push_back(waiter);
        if self.unsent_waiters.replace(self.unsent_waiters.get() + 1) == 0 {
            self.has_unsent.notify_one();
        }
        self.expect_reply();
    }

    fn expect_reply(&self) {
        if self.silent_since.get().is_none() {
            self.silent_since.set(Some(self.clock.now()));
            self.has_waiters.notify_one();
        }
    }

    async fn run(self: Rc<Self>, socket: Socket, plan: LinkPlan, ping: OwnPing) {
        let refusal = tokio::select! {
            biased;
            () = self.must_close.notified() => None,
            refusal = self.converse(&socket, &plan, &ping) => refusal,
            () = self.watch_silence(&plan) => None,
        };
        drop(socket);
        self.advance_to(Phase::Closed);
        let waiting = self.waiting.take();
        let sent_waiters = waiting.len() - self.unsent_waiters.get();
        for (index, waiter) in waiting.into_iter().enumerate() {
            let failure = if index < sent_waiters {
                LinkFailure::Lost
            } else {
                refusal.clone().unwrap_or(LinkFailure::NotSent)
            };
            waiter.finish(Some(failure));
        }
    }

    /// Runs until the connection fails. Returns why, if the node has refused it or its login.
    async fn converse(
        &self,
        socket: &Socket,
        plan: &LinkPlan,
        ping: &OwnPing,
    ) -> Option<LinkFailure> {
        if let LinkFile::Clients(None) = plan.file {
            return Some(LinkFailure::LoginRefused(NO_FILE.into()));
        }
        if let Err(end) = socket.await_open().await {
            return (end == InputEnd::Refused).then_some(LinkFailure::NodeGone);
        }
        let mut reader = ReplyReader {
            socket,
            seen_bytes: 0,
            kept_bytes: self.kept_bytes,
            is_oversized: false,
            framer: ReplyFramer::default(),
        };
        // The link is declared once it is logged in, and before it has a name.
        let mut greeting = plan.identity.login_requests();
        let declaration_index = greeting.len() - 1;
        let sharing = if let LinkUse::Shared = plan.purpose { "SHARED" } else { "OWN" };
        greeting.insert(declaration_index, frames::gateway_request(sharing, &[self.id.0]));
        socket.push_copy(&greeting.concat());
        socket.flush();
        for index in 0..greeting.len() {
            let reply = reader.next(|_| true, |_| false).await?;
            if frames::is_error(&reply) {
                return Some(LinkFailure::LoginRefused(reply));
            }
            if index == declaration_index {
                _ = self.process.set(reply);
            }
        }
        let read = async {
            match &plan.purpose {
                LinkUse::Subscriber(subscription) => self.serve(subscription, reader, ping).await,
                LinkUse::Shared | LinkUse::Own => self.read_replies(reader).await,
            }
        };
        // A link that is seen to have ended gets no further request, whose fate would then be unknown.
        tokio::select! {
            biased;
            _ = read => None,
            () = self.write_requests(socket, &plan.pauses) => None,
        }
    }

    /// It never returns.
    async fn write_requests(&self, socket: &Socket, pauses: &Pauses) {
        loop {
            self.has_unsent.notified().await;
            // The clients of these requests may have given up meanwhile, and their sessions then close this link.
            while let Some(until) = pauses.aftermath(self.clock.now()) {
                self.clock.sleep_until(until).await;
            }
            self.hand_over_unsent(socket);
            if self.is_shut_down.get() {
                socket.end_output();
                return std::future::pending().await;
            }
        }
    }

    fn hand_over_unsent(&self, socket: &Socket) {
        let mut unsent = self.unsent.borrow_mut();
        if unsent.len() < self.kept_bytes.min(COPIED_BYTES) {
            socket.push_copy(&unsent);
            unsent.clear();
        } else {
            socket.push(std::mem::take(&mut *unsent).into());
        }
        self.unsent_waiters.set(0);
        socket.flush();
    }

    async fn read_replies(&self, mut reader: ReplyReader<'_>) -> Option<()> {
        loop {
            let on_read = |partial_bytes| self.handle_progress(partial_bytes);
            let reply = reader.next(on_read, |reply| self.offer_reply(reply)).await?;
            self.handle_reply(reply)?;
        }
    }

    /// Passes on all that a subscriber's node sends. A node that hangs says nothing, like one with no messages, so
    /// it is pinged.
    async fn serve(
        &self,
        subscription: &Subscription,
        mut reader: ReplyReader<'_>,
        ping: &OwnPing,
    ) -> Option<()> {
        let Subscription { frames, account } = subscription;
        let on_read = |partial_bytes| {
            self.silent_since.set(None);
            account.set(Holding::PartialMessage, partial_bytes);
            !account.is_evicted()
        };
        let read = async {
            loop {
                let frame = reader.next(on_read, |_| false).await?;
                account.set(Holding::PartialMessage, reader.socket.input().len());
                if ping.is_answered_by(&frame) {
                    continue;
                }
                // A long message must have been taken before another is read.
                let awaited_room =
                    if frame.len() < LONG_REPLY_BYTES { 1 } else { frames.max_capacity() };
                account.add(Holding::Messages, frame.len());
                frames.try_send(frame).ok()?;
                self.is_backed_up.set(true);
                drop(frames.reserve_many(awaited_room).await.ok()?);
                self.is_backed_up.set(false);
            }
        };
        let keep_pinging = async {
            loop {
                self.clock.sleep(SUBSCRIBER_PING_INTERVAL).await;
                if self.silent_since.get().is_none() && !self.is_backed_up.get() {
                    self.queue([&ping.request()[..]].into_iter());
                    self.expect_reply();
                }
            }
        };
        tokio::select! {
            biased;
            outcome = read => outcome,
            outcome = keep_pinging => outcome,
        }
    }

    /// Returns whether to read on. A reply that is too large to hold can only be escaped by closing the link.
    fn handle_progress(&self, partial_bytes: usize) -> bool {
        if let (Some(since), now) = (self.silent_since.get(), self.clock.now()) {
            if now - since >= MIN_WAIT {
                self.stalled_until.set(Some(now));
            }
            self.silent_since.set(Some(now));
        }
        let mut waiting = self.waiting.borrow_mut();
        let Some(waiter) = waiting.front_mut().filter(|_| partial_bytes > 2 * LONG_REPLY_BYTES)
        else {
            return true;
        };
        waiter.charge_partial(partial_bytes);
        !waiter.account().is_some_and(Account::is_evicted)
            || partial_bytes <= commands::MAX_REQUEST_BYTES
    }

    /// Returns whether a taker has dealt with the reply.
    #[inline]
    fn offer_reply(&self, reply: &[u8]) -> bool {
        let mut waiting = self.waiting.borrow_mut();
        let is_any_sent = waiting.len() > self.unsent_waiters.get();
        let Some(waiter) = waiting.front_mut() else { return false };
        waiter.charge_partial(0);
        let Recipient::Taker(taker) = &waiter.recipient else { return false };
        let is_taken = is_any_sent && taker.take_reply(reply);
        if is_taken {
            self.pop_waiter(&mut waiting);
        }
        is_taken
    }

    /// A reply to a request that was never sent ends the link.
    fn handle_reply(&self, reply: Bytes) -> Option<()> {
        let mut waiting = self.waiting.borrow_mut();
        let is_any_sent = waiting.len() > self.unsent_waiters.get();
        let waiter = waiting.front_mut().filter(|_| is_any_sent)?;
        if let Some(account) = waiter.account() {
            account.add(Holding::Replies, if account.is_evicted() { 0 } else { reply.len() });
        }
        let is_wanted = waiter.account().is_none_or(|account| !account.is_evicted());
        waiter.replies.extend(is_wanted.then_some(reply));
        waiter.missing -= 1;
        if waiter.missing == 0 {
            let waiter = self.pop_waiter(&mut waiting);
            drop(waiting);
            waiter.finish((!is_wanted).then_some(LinkFailure::Lost));
        }
        Some(())
    }

    fn pop_waiter(&self, waiting: &mut VecDeque<Waiter>) -> Waiter {
        let waiter = waiting.pop_front().expect("it has just been answered");
        if waiting.is_empty() {
            self.silent_since.set(None);
        }
        waiter
    }

    async fn watch_silence(&self, plan: &LinkPlan) {
        loop {
            match self.silent_since.get() {
                Some(since) if (plan.on_silence)(self.clock.now() - since) => return,
                Some(_) => {}
                None => self.has_waiters.notified().await,
            }
            self.clock.sleep(WATCH_INTERVAL).await;
        }
    }
}

struct ReplyReader<'s> {
    socket: &'s Socket,
    /// How much of the input `on_read` has been told of.
    seen_bytes: usize,
    kept_bytes: usize,
    /// Whether the input's buffer has held more than that.
    is_oversized: bool,
    framer: ReplyFramer,
}

impl ReplyReader<'_> {
    /// The next reply that `take` does not deal with. After each read, `on_read` is told how much of a reply is
    /// buffered, and may end the link.
    async fn next(
        &mut self,
        on_read: impl Fn(usize) -> bool,
        take: impl Fn(&[u8]) -> bool,
    ) -> Option<Bytes> {
        poll_fn(|_| self.poll_next(&on_read, &take)).await
    }

    /// The socket wakes the link's task.
    fn poll_next(
        &mut self,
        on_read: impl Fn(usize) -> bool,
        take: impl Fn(&[u8]) -> bool,
    ) -> Poll<Option<Bytes>> {
        let mut input = self.socket.input_mut();
        self.is_oversized |= input.len() > self.kept_bytes;
        let length = loop {
            let Ok(length) = self.framer.next(&input) else { return Poll::Ready(None) };
            let is_new = std::mem::replace(&mut self.seen_bytes, input.len()) < input.len();
            if is_new && !on_read(length.unwrap_or(input.len())) {
                return Poll::Ready(None);
            }
            let Some(taken) = length.filter(|&length| take(&input[..length])) else { break length };
            input.advance(taken);
            self.seen_bytes = input.len();
        };
        let reply = match length {
            // A short reply that a slow client holds must not keep the whole buffer alive.
            Some(length) if length < LONG_REPLY_BYTES.max(input.len() / 2) => {
                let reply = Bytes::copy_from_slice(&input[..length]);
                input.advance(length);
                reply
            }
            // Nor must the link keep a buffer that a long reply has grown.
            Some(length) => {
                let reply = input.split_to(length).freeze();
                *input = BytesMut::from(&input[..]);
                reply
            }
            None if self.socket.input_end().is_some() || self.socket.has_write_failed() => {
                return Poll::Ready(None);
            }
            None => {
                if input.is_empty() && std::mem::take(&mut self.is_oversized) {
                    *input = BytesMut::new();
                }
                self.socket.set_room(READ_BYTES);
                return Poll::Pending;
            }
        };
        self.seen_bytes = input.len();
        Poll::Ready(Some(reply))
    }
}
