//! One connection to a node. Many clients may share it, and then their requests go out in one write.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::ErrorKind;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use auth::{BoxedStream, Credentials};
use bytes::{Buf, Bytes, BytesMut};
use commands::GatewayLinkId;
use resp::RespVersion;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::AbortHandle;
use tokio::time::Instant;

use crate::budget::{Account, Holding};
use crate::frames::{self, OwnPing, ReplyFramer};
use crate::process::Pauses;

const READ_BYTES: usize = 16 << 10;
/// A larger buffer for requests is not kept once it is empty.
const KEPT_OUTPUT_BYTES: usize = 64 << 10;
/// How often a link looks at how long its node has been silent.
const WATCH_INTERVAL: Duration = Duration::from_millis(50);
const SUBSCRIBER_PING_INTERVAL: Duration = Duration::from_secs(1);
/// A link ends if the node's kernel acknowledges nothing for this long.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(5);

/// Whom a link logs in as. Only clients with the same identity share a link, so each has exactly its own rights.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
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

/// Whether a link's node keeps to `commands/src/gateway_link.rs`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum NodeRelease {
    #[default]
    Current,
    /// It is of 0.2.0, as during an upgrade.
    Old,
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

/// The replies to some requests, or to the first of them.
pub struct Replies {
    pub replies: Vec<Bytes>,
    pub failure: Option<LinkFailure>,
}

/// Dropping a link closes it.
pub struct Link {
    state: Rc<LinkState>,
    task: AbortHandle,
}

/// What a link is opened with.
pub struct LinkPlan {
    pub address: Rc<str>,
    pub identity: Identity,
    pub credentials: Credentials,
    pub purpose: LinkUse,
    pub pauses: Rc<Pauses>,
    /// Is told for how long the node has left requests unanswered, and returns whether to give up on it.
    pub on_silence: Box<dyn Fn(Duration) -> bool>,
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

#[derive(Default)]
struct LinkState {
    id: GatewayLinkId,
    unsent: RefCell<Vec<u8>>,
    waiting: RefCell<VecDeque<Waiter>>,
    /// How many of the last of those are in `unsent`.
    unsent_waiters: Cell<usize>,
    has_unsent: Notify,
    /// Since when somebody has waited without the node sending a byte.
    silent_since: Cell<Option<Instant>>,
    has_waiters: Notify,
    phase: Cell<Phase>,
    /// Whether it shuts down its sending side, once its requests have left.
    is_shut_down: Cell<bool>,
    must_close: Notify,
    node_release: Cell<NodeRelease>,
    process: std::cell::OnceCell<Bytes>,
    /// Whether a subscriber's link is not being read, since its client is behind.
    is_backed_up: Cell<bool>,
}

struct Waiter {
    missing: usize,
    replies: Vec<Bytes>,
    account: Option<Rc<Account>>,
    done: oneshot::Sender<Replies>,
}

impl Link {
    /// It connects in the background, and takes requests at once.
    pub fn open(plan: LinkPlan) -> Self {
        let id = GatewayLinkId(i64::from_le_bytes(runtime::process::random()) & i64::MAX);
        let state = Rc::new(LinkState { id, ..LinkState::default() });
        let task = tokio::task::spawn_local(state.clone().run(plan)).abort_handle();
        Self { state, task }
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
        if self.state.phase.get() != Phase::Closed && !self.state.is_shut_down.replace(true) {
            self.retire();
            self.state.has_unsent.notify_one();
        }
    }

    pub fn is_shut_down(&self) -> bool {
        self.state.is_shut_down.get()
    }

    /// It is known once the link has brought a reply.
    pub fn node_release(&self) -> NodeRelease {
        self.state.node_release.get()
    }

    /// What tells the node's process from any other at its address. It is known once the link has brought a reply.
    pub fn process(&self) -> Option<Bytes> {
        self.state.process.get().cloned()
    }

    /// For how long the node has left requests unanswered.
    pub fn silence(&self, now: Instant) -> Duration {
        self.state
            .silent_since
            .get()
            .map_or(Duration::ZERO, |since| now.saturating_duration_since(since))
    }

    /// Sends `requests`, with nobody else's among them, and waits for so many replies. Those count as the `account`'s.
    pub fn send<'r, R: Iterator<Item = &'r [u8]>>(
        &self,
        requests: R,
        reply_count: usize,
        account: Option<&Rc<Account>>,
    ) -> PendingReplies {
        let ((done, replies), state) = (oneshot::channel(), &self.state);
        let pending = PendingReplies {
            replies,
            link: state.clone(),
            sent_at: Instant::now(),
            unwanted: 0,
            closes_if_dropped: false,
        };
        if !self.is_usable() {
            _ = done.send(Replies { replies: Vec::new(), failure: Some(LinkFailure::NotSent) });
            return pending;
        }
        self.send_unawaited(requests);
        let waiter = Waiter {
            missing: reply_count,
            replies: Vec::with_capacity(reply_count),
            account: account.cloned(),
            done,
        };
        state.waiting.borrow_mut().push_back(waiter);
        state.unsent_waiters.update(|count| count + 1);
        state.expect_reply();
        pending
    }

    /// Sends one request of the gateway's own.
    pub async fn ask(&self, words: &[&str]) -> Replies {
        self.send([&frames::request(words)[..]].into_iter(), 1, None).receive().await
    }

    /// Sends a subscriber's requests.
    pub fn send_unawaited<'r>(&self, requests: impl Iterator<Item = &'r [u8]>) {
        self.state.queue(requests);
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Replies that are on their way.
pub struct PendingReplies {
    replies: oneshot::Receiver<Replies>,
    link: Rc<LinkState>,
    sent_at: Instant,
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

    pub fn sent_at(&self) -> Instant {
        self.sent_at
    }

    /// Resets the link now, if that would be done for dropping these replies.
    pub fn give_up(&self) {
        if self.closes_if_dropped && self.replies.is_empty() && !self.replies.is_terminated() {
            self.link.reset();
        }
    }

    pub fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<Replies> {
        let lost = Replies { replies: Vec::new(), failure: Some(LinkFailure::Lost) };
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
    fn reset(&self) {
        self.advance_to(Phase::Retired);
        self.must_close.notify_one();
    }

    fn advance_to(&self, phase: Phase) {
        self.phase.update(|present| present.max(phase));
    }

    fn queue<'r>(&self, requests: impl Iterator<Item = &'r [u8]>) {
        let mut unsent = self.unsent.borrow_mut();
        requests.for_each(|request| unsent.extend_from_slice(request));
        self.has_unsent.notify_one();
    }

    fn expect_reply(&self) {
        if self.silent_since.get().is_none() {
            self.silent_since.set(Some(Instant::now()));
            self.has_waiters.notify_one();
        }
    }

    async fn run(self: Rc<Self>, plan: LinkPlan) {
        let refusal = tokio::select! {
            biased;
            () = self.must_close.notified() => None,
            refusal = self.converse(&plan) => refusal,
            () = self.watch_silence(&plan) => None,
        };
        self.advance_to(Phase::Closed);
        let waiting = self.waiting.take();
        let sent_waiters = waiting.len() - self.unsent_waiters.get();
        for (index, Waiter { replies, done, .. }) in waiting.into_iter().enumerate() {
            let failure = if index < sent_waiters {
                LinkFailure::Lost
            } else {
                refusal.clone().unwrap_or(LinkFailure::NotSent)
            };
            _ = done.send(Replies { replies, failure: Some(failure) });
        }
    }

    /// Runs until the connection fails. Returns why, if the node has refused it or its login.
    async fn converse(&self, plan: &LinkPlan) -> Option<LinkFailure> {
        let socket = tokio::net::TcpStream::connect(&*plan.address);
        let socket = match tokio::time::timeout(auth::HANDSHAKE_TIMEOUT, socket).await.ok()? {
            Ok(socket) => socket,
            Err(error) => {
                return (error.kind() == ErrorKind::ConnectionRefused)
                    .then_some(LinkFailure::NodeGone);
            }
        };
        let options = socket2::SockRef::from(&socket);
        // With a reset, the kernel stops sending what the gateway has given up on.
        options.set_linger(Some(Duration::ZERO)).ok()?;
        options.set_tcp_user_timeout(Some(UNREACHABLE_TIMEOUT)).ok()?;
        let keepalive = socket2::TcpKeepalive::new()
            .with_time(UNREACHABLE_TIMEOUT)
            .with_interval(Duration::from_secs(1));
        options.set_tcp_keepalive(&keepalive).ok()?;
        let stream = auth::secure_as_client(socket, &plan.address, &plan.credentials).await;
        let stream = stream.inspect_err(|error| tracing::debug!("{error:#}")).ok()?;

        let (reader, mut writer) = tokio::io::split(stream);
        let mut reader =
            ReplyReader { stream: reader, input: BytesMut::new(), framer: ReplyFramer::default() };
        // The link is declared once it is logged in, and before it has a name.
        let mut greeting = plan.identity.login_requests();
        let declaration_index = greeting.len() - 1;
        let sharing = if let LinkUse::Shared = plan.purpose { "SHARED" } else { "OWN" };
        greeting.insert(declaration_index, frames::gateway_request(sharing, &[self.id.0]));
        write(&mut writer, &greeting.concat()).await?;
        for index in 0..greeting.len() {
            let reply = reader.next(|_| true).await?;
            if frames::is_error(&reply) {
                if index != declaration_index || !reply.starts_with(b"-ERR unknown subcommand") {
                    return Some(LinkFailure::LoginRefused(reply));
                }
                self.node_release.set(NodeRelease::Old);
            }
            if index == declaration_index {
                _ = self.process.set(reply);
            }
        }
        let read = async {
            match &plan.purpose {
                LinkUse::Subscriber(subscription) => self.serve(subscription, reader).await,
                LinkUse::Shared | LinkUse::Own => self.read_replies(reader).await,
            }
        };
        tokio::select! {
            biased;
            _ = self.write_requests(writer, &plan.pauses) => None,
            _ = read => None,
        }
    }

    async fn write_requests(
        &self,
        mut writer: WriteHalf<BoxedStream>,
        pauses: &Pauses,
    ) -> Option<()> {
        let mut output = Vec::new();
        loop {
            self.has_unsent.notified().await;
            // A write costs more than all the rest of a request. So while the node has others to answer, the clients
            // whose requests have arrived meanwhile get to add theirs.
            if self.waiting.borrow().len() > self.unsent_waiters.get() {
                tokio::task::yield_now().await;
            }
            // The clients of these requests may have given up meanwhile, and their sessions then close this link.
            while let Some(until) = pauses.aftermath(Instant::now()) {
                tokio::time::sleep_until(until).await;
            }
            std::mem::swap(&mut output, &mut *self.unsent.borrow_mut());
            self.unsent_waiters.set(0);
            write(&mut writer, &output).await?;
            output.clear();
            output.shrink_to(KEPT_OUTPUT_BYTES);
            if self.is_shut_down.get() && self.unsent.borrow().is_empty() {
                writer.shutdown().await.ok()?;
                return std::future::pending().await;
            }
        }
    }

    async fn read_replies(&self, mut reader: ReplyReader) -> Option<()> {
        loop {
            let reply = reader.next(|partial_bytes| self.handle_progress(partial_bytes)).await?;
            self.handle_reply(reply)?;
        }
    }

    /// Passes on all that a subscriber's node sends. A node that hangs says nothing, like one with no messages, so
    /// it is pinged.
    async fn serve(&self, subscription: &Subscription, mut reader: ReplyReader) -> Option<()> {
        let (Subscription { frames, account }, ping) = (subscription, OwnPing::new(self.id));
        let on_read = |partial_bytes| {
            self.silent_since.set(None);
            account.set(Holding::PartialMessage, partial_bytes);
            !account.is_evicted()
        };
        let read = async {
            loop {
                let frame = reader.next(on_read).await?;
                account.set(Holding::PartialMessage, reader.input.len());
                if ping.is_answered_by(&frame) {
                    continue;
                }
                // A long message must have been taken before another is read.
                let awaited_room = if frame.len() < READ_BYTES { 1 } else { frames.max_capacity() };
                account.add(Holding::Messages, frame.len());
                frames.try_send(frame).ok()?;
                self.is_backed_up.set(true);
                drop(frames.reserve_many(awaited_room).await.ok()?);
                self.is_backed_up.set(false);
            }
        };
        let keep_pinging = async {
            loop {
                tokio::time::sleep(SUBSCRIBER_PING_INTERVAL).await;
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
        self.silent_since.update(|since| since.map(|_| Instant::now()));
        let waiting = self.waiting.borrow();
        let Some(account) = waiting
            .front()
            .and_then(|it| it.account.as_ref())
            .filter(|_| partial_bytes > 2 * READ_BYTES)
        else {
            return true;
        };
        account.set(Holding::PartialReply, partial_bytes);
        !account.is_evicted() || partial_bytes <= commands::MAX_REQUEST_BYTES
    }

    /// A reply to a request that was never sent ends the link.
    fn handle_reply(&self, reply: Bytes) -> Option<()> {
        let mut waiting = self.waiting.borrow_mut();
        let is_any_sent = waiting.len() > self.unsent_waiters.get();
        let waiter = waiting.front_mut().filter(|_| is_any_sent)?;
        if let Some(account) = &waiter.account {
            account.set(Holding::PartialReply, 0);
            account.add(Holding::Replies, if account.is_evicted() { 0 } else { reply.len() });
        }
        let is_wanted = waiter.account.as_ref().is_none_or(|account| !account.is_evicted());
        waiter.replies.extend(is_wanted.then_some(reply));
        waiter.missing -= 1;
        if let Some(Waiter { replies, done, .. }) =
            waiting.pop_front_if(|waiter| waiter.missing == 0)
        {
            _ = done.send(Replies { replies, failure: (!is_wanted).then_some(LinkFailure::Lost) });
        }
        if waiting.is_empty() {
            self.silent_since.set(None);
        }
        Some(())
    }

    async fn watch_silence(&self, plan: &LinkPlan) {
        loop {
            match self.silent_since.get() {
                Some(since) if (plan.on_silence)(since.elapsed()) => return,
                Some(_) => {}
                None => self.has_waiters.notified().await,
            }
            tokio::time::sleep(WATCH_INTERVAL).await;
        }
    }
}

struct ReplyReader {
    stream: ReadHalf<BoxedStream>,
    input: BytesMut,
    framer: ReplyFramer,
}

impl ReplyReader {
    /// The next reply. After each read, `on_read` is told how much is buffered, and may end the link.
    async fn next(&mut self, on_read: impl Fn(usize) -> bool) -> Option<Bytes> {
        loop {
            match self.framer.next(&self.input).ok()? {
                // A short reply that a slow client holds must not keep the whole buffer alive.
                Some(length @ ..READ_BYTES) => {
                    let reply = Bytes::copy_from_slice(&self.input[..length]);
                    self.input.advance(length);
                    return Some(reply);
                }
                // Nor must the link keep a buffer that a long reply has grown.
                Some(length) => {
                    let reply = self.input.split_to(length).freeze();
                    self.input = BytesMut::from(&self.input[..]);
                    return Some(reply);
                }
                None => self.input.reserve(READ_BYTES),
            }
            let count = self.stream.read_buf(&mut self.input).await.ok()?;
            if count == 0 || !on_read(self.input.len()) {
                return None;
            }
        }
    }
}

async fn write(writer: &mut WriteHalf<BoxedStream>, bytes: &[u8]) -> Option<()> {
    writer.write_all(bytes).await.ok()?;
    writer.flush().await.ok()
}
