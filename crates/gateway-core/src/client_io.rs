//! A client's socket, with what has been read from it and what waits to be written.

use std::cell::Ref;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use cluster::MonoTime;
use cluster::timeouts::{ACKNOWLEDGE_SLACK, MAX_PROBE_TIME};

use crate::budget::{Account, Holding};
use crate::client_path::{ClientPath, ClientSocket, HangupTimes, PeerState};
use crate::clock::{Clock, Sleep};
use crate::hangup::{ClientStatus, Hangup, MIN_WAIT, Presence};
use crate::left_writes::{Claims, Leaver, LongWaiters, SLOW_TIME, WaiterListing};
use crate::nodes::Nodes;
use crate::process::Pauses;
use crate::resends::ForwardedWrites;
use crate::short_way::{Loan, LoanOutcome};
use crate::socket::{InputEnd, KEPT_BUFFER_BYTES, Socket, SocketHandle, UNREPORTED_OUTPUT_BYTES};
use crate::watch_reports::ReplyPosition;

/// The most that one turn reads from a client.
const READ_BYTES: usize = 64 << 10;
/// The most input, and the most output, that a client has waiting before it has logged in.
const STRANGER_BYTES: usize = UNREPORTED_OUTPUT_BYTES;
/// No request runs while this much waits to be written.
const MAX_OUTPUT_BYTES: usize = 256 << 10;
/// How far the input is read ahead of the running requests, to see a hangup.
const READ_AHEAD_BYTES: usize = 256 << 10;
/// Some clients send a whole pipeline before they read, and would wait for ever if it were not taken.
const MAX_PIPELINE_BYTES: usize = 64 << 20;
/// How long a client that is still sending gets to read its last replies.
const LINGER_TIME: Duration = Duration::from_secs(2);
/// How long a client that has hung up gets to acknowledge its replies, and how often the kernel is asked.
const LAST_ACKNOWLEDGEMENT_TIME: Duration = Duration::from_secs(2);
const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_millis(1);
/// TCP doubles what it sends in each round trip, so a few of them bring a long pipeline.
const MAX_PROBE_ROUNDS: usize = 8;
/// A round that brings this much is part of a long pipeline, and is not counted.
const BULK_INPUT_BYTES: usize = 1 << 10;

/// The client has gone after a wait, or holds too much. Nothing more of it may run.
pub struct Dropped;

pub struct ClientIo {
    socket: Socket,
    path: Box<dyn ClientPath>,
    clock: Clock,
    /// How much of the socket's input has been judged, and so may run.
    input_bytes: usize,
    /// The most that the input has held since it was last allocated.
    peak_input_bytes: usize,
    /// How much had been written when the last transfer ended.
    written_bytes: u64,
    shared_socket: Option<Arc<dyn ClientSocket>>,
    is_logged_in: bool,
    account: Rc<Account>,
    status: Rc<ClientStatus>,
    hangup: Hangup,
    /// When to look at the path to the client.
    next_look: Option<Sleep>,
    has_input_ended: bool,
    has_left_in_calm: bool,
    /// Whether a request or a reply has been held up, and the client had hung up by the end of that wait.
    has_left_a_wait: bool,
    /// Whether the client reads no more. What it has sent still runs, unless it has given up on that.
    is_reset: bool,
    pauses: Rc<Pauses>,
    forwarded: Rc<ForwardedWrites>,
    waiters: Arc<LongWaiters>,
    /// Its entry there, while its requests are slow and have no claims.
    listing: Option<WaiterListing>,
    leaver: Option<Leaver>,
    /// When the kernel was last asked for a hangup behind a slow pipeline.
    asked_at: MonoTime,
}

/// Why more input is read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reading {
    /// The next request is not complete. Its parser bounds it.
    ForRequest,
    Ahead,
    /// A request is blocked. An element would be lost if a hangup stayed unseen behind a long pipeline.
    BehindWait,
    /// The client may have given up on the input, and its hangup would be behind that.
    InDoubt,
}

impl ClientIo {
    pub fn new(
        socket: Socket,
        account: Rc<Account>,
        status: Rc<ClientStatus>,
        forwarded: Rc<ForwardedWrites>,
        nodes: &Nodes,
    ) -> Self {
        let path = socket.take_path().expect("an open connection of a client has a path");
        let (mut hangup, now) = (Hangup::new(nodes.clock.now()), nodes.clock.now());
        if let Some(span) = path.delay_of_handshake() {
            hangup.handle_broken_path(now + span, now);
        }
        Self {
            socket,
            next_look: Some(nodes.clock.sleep(path.first_look_in())),
            path,
            clock: nodes.clock.clone(),
            input_bytes: 0,
            peak_input_bytes: 0,
            written_bytes: 0,
            shared_socket: None,
            is_logged_in: false,
            account,
            status,
            hangup,
            has_input_ended: false,
            has_left_in_calm: false,
            has_left_a_wait: false,
            is_reset: false,
            pauses: nodes.pauses.clone(),
            forwarded,
            waiters: nodes.gateway.long_waiters.clone(),
            listing: None,
            leaver: None,
            asked_at: now,
        }
    }

    /// Until then the client can make the gateway hold next to nothing.
    pub fn handle_login(&mut self) {
        self.is_logged_in = true;
    }

    pub fn input(&self) -> Ref<'_, [u8]> {
        Ref::map(self.socket.input(), |input| &input[..self.input_bytes])
    }

    pub fn activity(&self) -> &crate::socket::Activity {
        &self.socket.state().activity
    }

    pub fn socket(&self) -> &Socket {
        &self.socket
    }

    pub fn has_input(&self) -> bool {
        self.input_bytes > 0
    }

    pub fn consume(&mut self, bytes: usize) {
        let mut input = self.socket.input_mut();
        input.advance(bytes);
        self.input_bytes -= bytes;
        if input.is_empty() && std::mem::take(&mut self.peak_input_bytes) > KEPT_BUFFER_BYTES {
            *input = BytesMut::new();
        }
    }

    pub fn has_hung_up(&self) -> bool {
        self.has_input_ended
    }

    /// Whether the client has ended the connection itself, and with no sign of a fault.
    pub fn has_left_in_calm(&self) -> bool {
        self.has_left_in_calm
    }

    pub fn is_output_full(&self) -> bool {
        let most_bytes = if self.is_logged_in { MAX_OUTPUT_BYTES } else { STRANGER_BYTES };
        self.socket.output_bytes() > most_bytes
    }

    /// There is none if the process is out of files.
    pub fn shared_socket(&mut self) -> Option<Arc<dyn ClientSocket>> {
        if self.shared_socket.is_none() {
            self.shared_socket = self.path.share();
        }
        self.shared_socket.clone()
    }

    /// There is none if the replies so far cannot be seen to arrive.
    pub fn reply_position(&mut self) -> Option<ReplyPosition> {
        let socket = self.shared_socket().filter(|_| !self.is_reset)?;
        let (output, end_bytes) = (self.socket.state().clone(), self.socket.end_bytes());
        Some(ReplyPosition { socket, output, end_bytes })
    }

    pub fn push(&mut self, reply: Bytes) {
        self.socket.push(reply);
    }

    /// Says whether requests are waiting for the cluster.
    pub fn set_working(&mut self, is_working: bool) {
        let now = self.clock.now();
        if self.hangup.has_long_wait(now) {
            self.has_left_a_wait |= self.has_hung_up();
            if self.hangup.is_held_up(&self.status, now) {
                self.hangup.handle_held_up_answer();
            }
        }
        self.update_listing();
        self.hangup.set_working_since(is_working.then_some(now));
    }

    /// Every request that has arrived has been answered.
    pub fn handle_input_drained(&mut self) {
        self.hangup.handle_input_drained();
        self.status.sent_at.set(None);
        self.update_listing();
    }

    #[inline]
    fn is_slow(&self) -> bool {
        self.status.slow_at().is_some_and(|at| at <= self.clock.now())
    }

    fn update_listing(&mut self) {
        let awaits_long_request = self.status.awaits_long_request.get();
        if !(awaits_long_request || self.is_slow()) || !self.status.may_claim() {
            self.listing = None;
        } else if self.listing.is_none()
            && (awaits_long_request || (self.has_input() && self.waiters.has_room()))
        {
            self.listing = self.shared_socket().map(|socket| self.waiters.list(socket));
        }
    }

    /// Whether the client has hung up on a slow pipeline that has yet to make claims. The hangup may be behind unread input.
    #[inline]
    pub fn has_left_slow_pipeline(&mut self) -> bool {
        if !self.is_slow() || !self.has_input() || !self.status.may_claim() {
            return false;
        }
        if self.status.presence.get() != Presence::Present {
            return true;
        }
        let now = self.clock.now();
        if now - self.asked_at < ACKNOWLEDGEMENT_INTERVAL {
            return false;
        }
        self.asked_at = now;
        self.path.hangup().is_some()
    }

    /// Reads the rest of what a client that has hung up has sent. Returns whether all of it fits.
    pub async fn read_to_end(&mut self) -> Result<bool, Dropped> {
        while !self.has_input_ended && (self.input_bytes < MAX_PIPELINE_BYTES) {
            self.transfer(Reading::InDoubt).await?;
        }
        Ok(self.has_input_ended)
    }

    /// The client is about to be closed, so its blocking commands end as after a hangup.
    pub fn end_waits(&self) {
        self.status.presence.update(|presence| presence.max(Presence::HungUp));
    }

    /// Whether the next reply may reach nobody. A client that has closed, and not only half-closed, answers the earlier
    /// replies with a reset. A load balancer hides that, so a hangup during a wait counts too, as at a node (journal/1932).
    pub async fn may_be_gone(&mut self) -> Result<bool, Dropped> {
        // The hangup may have arrived together with the last reply of a node.
        _ = poll_fn(|context| Poll::Ready(self.poll_transfer(context, Reading::Ahead))).await?;
        if self.status.presence.get() == Presence::Present {
            return Ok(false);
        }
        let Some(position) = self.reply_position() else { return Ok(true) };
        let deadline = self.clock.now() + LAST_ACKNOWLEDGEMENT_TIME;
        while !self.has_left_a_wait && !matches!(position.socket.peer_state(), PeerState::Reset) {
            if position.has_arrived() {
                return Ok(false);
            }
            let until = self.clock.now() + ACKNOWLEDGEMENT_INTERVAL;
            self.transfer_until(until, Reading::Ahead).await?;
            self.has_left_a_wait = self.clock.now() > deadline;
        }
        Ok(true)
    }

    /// Writes and reads what it can, and returns once it has done some of either, or the client's [`Presence`] may have
    /// changed. It fails if the client has gone after a wait or holds too much, and then nothing more of it may run.
    pub async fn transfer(&mut self, reading: Reading) -> Result<(), Dropped> {
        let (presence, is_backed_up) =
            (self.status.presence.get(), self.input_bytes >= READ_AHEAD_BYTES);
        let deadline = match presence {
            Presence::Present if is_backed_up && !self.must_read_on() => self.hangup.read_on_at(),
            Presence::HungUpLate => self.hangup.held_up_at(&self.status),
            // Once its input has ended, a reset wakes nobody.
            Presence::HungUp if self.may_be_unheard() && self.hangup.is_working() => {
                Some(self.clock.now() + SLOW_TIME)
            }
            _ => None,
        };
        let mut alarm = deadline.map(|deadline| self.clock.sleep_until(deadline));
        let transfer =
            poll_fn(|context| match (self.poll_transfer(context, reading), &mut alarm) {
                (Poll::Pending, Some(alarm)) => Pin::new(alarm).poll(context).map(|()| None),
                (outcome, _) => outcome.map(Some),
            });
        if let Some(outcome) = transfer.await {
            return outcome;
        }
        if (presence == Presence::HungUpLate)
            && self.hangup.is_held_up(&self.status, self.clock.now())
        {
            self.give_up();
        }
        Ok(())
    }

    /// Whether the client has claims or may make them, and may have answered some reply with a reset.
    #[inline]
    fn may_be_unheard(&self) -> bool {
        (self.status.has_claims() || self.status.may_claim())
            && !self.status.is_unheard.get()
            && (self.socket.end_bytes() > 0)
    }

    /// The client has hung up on requests that a fault has held up.
    fn give_up(&mut self) {
        self.status.presence.set(Presence::GivenUp);
        self.has_left_in_calm = false;
        self.forwarded.abandon();
    }

    /// The output is full. A client that has closed answers it with a reset, so one that leaves it unread is still
    /// there. Its writes then need no claims, and must not hold up others'. Returns whether there has been a transfer.
    pub async fn review_claims(&mut self) -> Result<bool, Dropped> {
        let deadline = self.clock.now() + LAST_ACKNOWLEDGEMENT_TIME;
        if self.status.has_claims() && self.transfer_until(deadline, Reading::Ahead).await? {
            return Ok(true);
        }
        if self.status.has_claims() {
            self.drop_claims();
        }
        Ok(false)
    }

    pub fn drop_claims(&mut self) {
        self.status.claims.replace(Claims::Forgone);
        self.leaver = None;
        self.update_listing();
    }

    /// Returns whether the transfer has ended by `deadline`.
    async fn transfer_until(
        &mut self,
        deadline: MonoTime,
        reading: Reading,
    ) -> Result<bool, Dropped> {
        let outcome = self.clock.clone().until(deadline, self.transfer(reading)).await;
        outcome.transpose().map(|it| it.is_some())
    }

    fn must_read_on(&self) -> bool {
        self.is_output_full()
            || self.is_reset
            || self.status.awaits_long_request.get()
            || self.hangup.read_on_at().is_some_and(|at| at <= self.clock.now())
    }

    /// Returns once the input may run. After a pause, every session first gets time to find that its client has gone.
    #[inline]
    pub async fn settle_doubt(&mut self) -> Result<(), Dropped> {
        if self.account.is_evicted() {
            return Err(Dropped);
        }
        if let Some(until) = self.hangup.stale_until() {
            self.read_until(until).await?;
            self.hangup.handle_aftermath_end();
        }
        self.pauses.aftermath(self.clock.now());
        let pause = Some(self.pauses.woke_at());
        if self.has_input() && (self.socket.state().reviewed_pause.replace(pause) != pause) {
            self.review_unseen_wait();
        }
        Ok(())
    }

    /// A connection's first input may have waited in the listen queue, and any input through a pause. No timer here can
    /// tell for how long, and a hangup is read only behind that input. So the kernel is asked (journal/4010).
    #[cold]
    fn review_unseen_wait(&mut self) {
        let Some(HangupTimes { input_age, wait }) = self.path.hangup() else { return };
        let was_held_up = ((wait >= MIN_WAIT) && !self.status.has_claims())
            || self.pauses.has_failed_within(input_age, self.clock.now());
        if was_held_up {
            self.give_up();
        }
    }

    /// The socket, if the client is between requests and there is nothing unusual about it.
    pub fn idle_socket(&mut self) -> Option<SocketHandle> {
        let is_idle = self.socket.input().is_empty()
            && (self.socket.output_bytes() <= UNREPORTED_OUTPUT_BYTES)
            && (self.status.presence.get() == Presence::Present);
        if !is_idle || !self.is_calm() {
            return None;
        }
        self.socket.flush();
        self.socket.set_room(READ_BYTES);
        self.update_account();
        Some(self.socket.clone())
    }

    fn is_calm(&self) -> bool {
        self.socket.is_open_both_ways()
            && self.hangup.is_calm(self.clock.now())
            && !self.account.is_evicted()
    }

    /// Goes on watching the client, and returns once the short way can serve it no longer.
    pub async fn await_return(&mut self, loan: &Loan) {
        poll_fn(|context| {
            self.watch_path(context, Reading::ForRequest);
            loan.set_next_look(self.next_look.as_ref().map_or(MonoTime(u64::MAX), Sleep::deadline));
            if loan.has_ended() || !self.is_calm() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    /// A request that the short way has sent counts as judged, and as running since then.
    pub fn handle_return(&mut self, outcome: &LoanOutcome) {
        outcome.heard_at.into_iter().for_each(|at| self.hangup.handle_calm_input(at));
        if let Some(first_try) = &outcome.first_try {
            self.input_bytes = first_try.request_bytes;
            self.hangup.set_working_since(Some(first_try.pending.sent_at()));
        }
    }

    fn update_account(&self) {
        self.account.set(Holding::Input, self.peak_input_bytes + self.forwarded.held_bytes());
        self.account.set(Holding::Output, self.socket.output_bytes());
    }

    /// Whether a write must wait for [`Self::probe`].
    #[inline]
    pub fn is_suspect(&self) -> bool {
        self.hangup.is_suspect()
    }

    /// Has the input acknowledged at once, and waits for a hangup that the client's kernel may have kept back.
    pub async fn probe(&mut self) -> Result<(), Dropped> {
        let ends_at = self.clock.now() + MAX_PROBE_TIME;
        let mut rounds_left = MAX_PROBE_ROUNDS;
        while (rounds_left > 0) && !self.has_hung_up() && (self.clock.now() < ends_at) {
            let round_trip = self.path.acknowledge();
            let until = ends_at.min(self.clock.now() + 2 * round_trip + ACKNOWLEDGE_SLACK);
            let input_bytes = self.input_bytes;
            self.read_until(until).await?;
            // The driver reads a little in each turn, so a round can end while the socket is full. Such a round
            // has timed the gateway and not the network, and does not count.
            if (self.input_bytes < MAX_PIPELINE_BYTES) && self.path.has_unread_input() {
                continue;
            }
            // A hangup would be behind any further input.
            match self.input_bytes.saturating_sub(input_bytes) {
                0 => break,
                count => rounds_left -= usize::from(count < BULK_INPUT_BYTES),
            }
        }
        self.hangup.handle_probe_end();
        Ok(())
    }

    async fn read_until(&mut self, until: MonoTime) -> Result<(), Dropped> {
        while self.transfer_until(until, Reading::InDoubt).await? {}
        Ok(())
    }

    fn watch_path(&mut self, context: &mut Context<'_>, reading: Reading) {
        while self.next_look.as_mut().is_some_and(|it| Pin::new(it).poll(context).is_ready()) {
            let (report, now) = (self.path.look(), self.clock.now());
            // The start of a late pipeline shows the path to work, and the hangup behind it must still count.
            let is_between_pipelines =
                reading == Reading::ForRequest && self.socket.input().is_empty();
            match report.suspect_for {
                Some(span) => self.hangup.handle_broken_path(now + span, now),
                None if report.is_sound && is_between_pipelines => self.hangup.handle_sound_path(),
                None => {}
            }
            self.next_look =
                Some(self.clock.sleep(report.next_look_in.max(ACKNOWLEDGEMENT_INTERVAL)));
        }
    }

    /// The client has sent a ticket. Its own tickets shut its late writes out, so its path need not be watched.
    pub fn handle_ticket(&mut self) {
        if self.next_look.take().is_some() {
            self.path.end_looks();
        }
    }

    /// Writes nothing, and returns whether more input or a hangup has come within `time`.
    pub async fn read_within(&mut self, time: Duration) -> Result<bool, Dropped> {
        let clock = self.clock.clone();
        let read = poll_fn(|_| match self.take_input(Reading::ForRequest) {
            Ok(false) => Poll::Pending,
            outcome => Poll::Ready(outcome),
        });
        clock.within(time, read).await.unwrap_or(Ok(false))
    }

    /// Writes the last replies. To close on unread input would reset the connection, and could take them back.
    pub async fn close(&mut self) -> Result<(), Dropped> {
        while !self.socket.check_is_flushed() {
            poll_fn(|context| match self.poll_transfer(context, Reading::Ahead) {
                Poll::Pending if self.socket.check_is_flushed() => Poll::Ready(Ok(())),
                outcome => outcome,
            })
            .await?;
        }
        let may_be_sending =
            !self.socket.input().is_empty() || self.hangup.is_talking(self.clock.now());
        if self.is_logged_in && may_be_sending && !self.has_hung_up() {
            self.socket.end_output();
            self.input_bytes = 0;
            let discard = poll_fn(|_| {
                self.socket.input_mut().clear();
                self.socket.set_room(READ_BYTES);
                self.socket.input_end().map_or(Poll::Pending, Poll::Ready)
            });
            self.clock.within(LINGER_TIME, discard).await;
        }
        Ok(())
    }

    /// The socket wakes the session's task.
    fn poll_transfer(
        &mut self,
        context: &mut Context<'_>,
        reading: Reading,
    ) -> Poll<Result<(), Dropped>> {
        self.watch_path(context, reading);
        self.update_listing();
        if self.status.has_claims() && self.may_be_unheard() && self.path.is_reset() {
            self.status.is_unheard.set(true);
            // The running call tells the nodes.
            context.waker().wake_by_ref();
        }
        self.socket.flush();
        let written_bytes = self.socket.written_bytes();
        let has_written = std::mem::replace(&mut self.written_bytes, written_bytes) < written_bytes;
        let is_newly_reset = self.socket.has_write_failed() && !self.is_reset;
        if is_newly_reset {
            self.handle_reset()?;
        }
        let has_read = self.take_input(reading)?;
        self.update_account();
        self.account.wake_at_eviction(context.waker());
        if self.account.is_evicted() {
            return Poll::Ready(Err(Dropped));
        }
        if has_written || has_read || is_newly_reset { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    fn handle_hangup(&mut self) {
        let now = self.clock.now();
        let follows_pause = self.pauses.aftermath(now).is_some();
        if self.status.presence.get() == Presence::Present {
            if self.hangup.is_path_in_doubt(now) && self.path.has_closed_unasked() {
                self.hangup.handle_unasked_close();
            }
            // The counts of packets mean something only from one look to the next.
            let follows_delay =
                follows_pause || (self.next_look.is_some() && self.path.has_repeated_input());
            let presence = self.hangup.judge(&self.status, follows_delay, now);
            self.status.presence.set(presence);
            self.status.has_waited.set(self.is_slow());
            self.leaver = Some(self.waiters.add_leaver());
            self.has_left_in_calm =
                presence != Presence::GivenUp && !self.hangup.is_path_in_doubt(now);
        }
        if self.status.presence.get() >= Presence::HungUpLate {
            if self.path.has_unacknowledged_output() {
                self.forwarded.handle_lost_replies();
            }
            self.forwarded.abandon();
        }
        // The hangup is older than the replies that have been sent since the pause.
        if follows_pause {
            self.forwarded.handle_reset();
        }
    }

    /// A client may write and close without reading, and its first reply then brings a reset.
    fn handle_reset(&mut self) -> Result<(), Dropped> {
        self.handle_hangup();
        self.forwarded.handle_reset();
        if self.status.presence.get() >= Presence::HungUpLate {
            self.status.presence.set(Presence::GivenUp);
            return Err(Dropped);
        }
        self.is_reset = true;
        self.socket.abandon_output();
        Ok(())
    }

    /// Judges what has arrived, and says how much more may. Returns whether there was input, or its end.
    fn take_input(&mut self, reading: Reading) -> Result<bool, Dropped> {
        let (arrived_bytes, now) = (self.socket.input().len(), self.clock.now());
        let count = arrived_bytes - std::mem::replace(&mut self.input_bytes, arrived_bytes);
        let most_bytes = match reading {
            Reading::ForRequest => usize::MAX,
            _ if !self.is_logged_in => STRANGER_BYTES,
            // The client's account bounds this.
            Reading::BehindWait => usize::MAX,
            Reading::InDoubt => MAX_PIPELINE_BYTES,
            Reading::Ahead if arrived_bytes >= READ_AHEAD_BYTES && self.must_read_on() => {
                MAX_PIPELINE_BYTES
            }
            Reading::Ahead => READ_AHEAD_BYTES,
        };
        let turn_bytes = if self.is_logged_in { READ_BYTES } else { STRANGER_BYTES };
        self.socket.set_room(if arrived_bytes < most_bytes { turn_bytes } else { 0 });
        if count > 0 {
            self.peak_input_bytes = self.peak_input_bytes.max(arrived_bytes);
            self.forwarded.handle_input(count);
            self.hangup.handle_input(now, self.pauses.aftermath(now));
            return Ok(true);
        }
        let Some(end) = self.socket.input_end().filter(|_| !self.has_input_ended) else {
            return Ok(false);
        };
        self.has_input_ended = true;
        match end {
            InputEnd::Finished => self.handle_hangup(),
            InputEnd::Broken | InputEnd::Refused => self.handle_reset()?,
        }
        Ok(true)
    }
}
