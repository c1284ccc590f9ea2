//! A client's socket, with what has been read from it and what waits to be written.

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::os::fd::AsFd;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use auth::ClientStream;
use bytes::{Buf, Bytes, BytesMut};
use cluster::timeouts::{ACKNOWLEDGE_SLACK, MAX_PROBE_TIME};
use runtime::client_path::{self, FIRST_LOOK_DELAY, PacketCounts};
use runtime::send_queue::unacknowledged_bytes;
use runtime::tcp_info::{shortest_round_trip, tcp_info};
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, Sleep, sleep, timeout, timeout_at};

use crate::budget::{Account, Holding};
use crate::client_socket::{ClientSocket, PeerState};
use crate::hangup::{Hangup, Presence};
use crate::process::Pauses;
use crate::resends::ForwardedWrites;
use crate::watch_reports::ReplyPosition;

const READ_BYTES: usize = 4 << 10;
/// A shorter reply is copied, so that many go out in one write. No larger buffer is kept once it is empty.
const COPIED_BYTES: usize = 16 << 10;
/// No request runs while this much waits to be written.
const MAX_OUTPUT_BYTES: usize = 256 << 10;
/// How far the input is read ahead of the running requests, to see a hangup.
const READ_AHEAD_BYTES: usize = 256 << 10;
/// Some clients send a whole pipeline before they read, and would wait for ever if it were not taken.
const MAX_PIPELINE_BYTES: usize = 64 << 20;
/// How long a client that is still sending gets to read its last replies.
const LINGER_TIME: Duration = Duration::from_secs(2);
/// TCP doubles what it sends in each round trip, so a few of them bring a long pipeline.
const MAX_PROBE_ROUNDS: usize = 8;
/// How long a client that has hung up gets to acknowledge its replies, and how often the kernel is asked.
const LAST_ACKNOWLEDGEMENT_TIME: Duration = Duration::from_secs(2);
const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_millis(1);

pub struct ClientIo {
    stream: Box<dyn ClientStream>,
    input: BytesMut,
    /// The most that `input` has held since it was last allocated.
    peak_input_bytes: usize,
    /// The replies to write: first these, and then `tail`.
    output: VecDeque<Bytes>,
    tail: BytesMut,
    output_bytes: usize,
    /// How many bytes have been written in all, and how many of those have been flushed.
    written_bytes: u64,
    flushed_bytes: Rc<Cell<u64>>,
    shared_socket: Option<Arc<ClientSocket>>,
    needs_flush: bool,
    is_logged_in: bool,
    account: Rc<Account>,
    presence: Rc<Cell<Presence>>,
    hangup: Hangup,
    /// When to look at the path to the client, and whether that has been done before.
    next_look: Pin<Box<Sleep>>,
    has_looked: bool,
    packets: PacketCounts,
    has_input_ended: bool,
    /// Whether a request or a reply has been held up, and the client had hung up by the end of that wait.
    has_left_a_wait: bool,
    /// Whether the client reads no more. What it has sent still runs, unless it has given up on that.
    is_reset: bool,
    pauses: Rc<Pauses>,
    forwarded: Rc<ForwardedWrites>,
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
        stream: Box<dyn ClientStream>,
        account: Rc<Account>,
        presence: Rc<Cell<Presence>>,
        pauses: Rc<Pauses>,
        forwarded: Rc<ForwardedWrites>,
    ) -> Self {
        let (input, output, tail) = Default::default();
        Self {
            stream,
            input,
            peak_input_bytes: 0,
            output,
            tail,
            output_bytes: 0,
            written_bytes: 0,
            flushed_bytes: Rc::default(),
            shared_socket: None,
            needs_flush: false,
            is_logged_in: false,
            account,
            presence,
            hangup: Hangup::new(Instant::now()),
            next_look: Box::pin(sleep(FIRST_LOOK_DELAY)),
            has_looked: false,
            packets: PacketCounts::default(),
            has_input_ended: false,
            has_left_a_wait: false,
            is_reset: false,
            pauses,
            forwarded,
        }
    }

    /// Until then the client can make the gateway hold next to nothing.
    pub fn handle_login(&mut self) {
        self.is_logged_in = true;
    }

    pub fn input(&self) -> &[u8] {
        &self.input
    }

    pub fn consume(&mut self, bytes: usize) {
        self.input.advance(bytes);
        if self.input.is_empty() && std::mem::take(&mut self.peak_input_bytes) > COPIED_BYTES {
            self.input = BytesMut::new();
        }
    }

    pub fn has_hung_up(&self) -> bool {
        self.has_input_ended
    }

    pub fn is_output_full(&self) -> bool {
        self.output_bytes > if self.is_logged_in { MAX_OUTPUT_BYTES } else { READ_BYTES }
    }

    pub fn has_output(&self) -> bool {
        self.output_bytes > 0 || self.needs_flush
    }

    /// There is none if the process is out of files.
    pub fn shared_socket(&mut self) -> Option<Arc<ClientSocket>> {
        if self.shared_socket.is_none() {
            let socket = self.stream.socket().as_fd().try_clone_to_owned().ok()?;
            self.shared_socket = Some(ClientSocket(socket).into());
        }
        self.shared_socket.clone()
    }

    /// There is none if the replies so far cannot be seen to arrive.
    pub fn reply_position(&mut self) -> Option<ReplyPosition> {
        let socket = self.shared_socket().filter(|_| !self.is_reset)?;
        let end_bytes = self.written_bytes + self.output_bytes as u64;
        Some(ReplyPosition { socket, flushed_bytes: self.flushed_bytes.clone(), end_bytes })
    }

    pub fn push(&mut self, reply: Bytes) {
        if self.is_reset {
            return;
        }
        self.output_bytes += reply.len();
        if reply.len() < COPIED_BYTES {
            self.tail.extend_from_slice(&reply);
        }
        if self.tail.len().max(reply.len()) >= COPIED_BYTES {
            let long = Some(reply).filter(|reply| reply.len() >= COPIED_BYTES);
            let tail =
                Some(std::mem::take(&mut self.tail).freeze()).filter(|tail| !tail.is_empty());
            self.output.extend(tail.into_iter().chain(long));
        }
    }

    /// Says whether requests are waiting for the cluster.
    pub fn set_working(&mut self, is_working: bool) {
        self.has_left_a_wait |=
            self.has_hung_up() && self.hangup.held_up_at().is_some_and(|at| at <= Instant::now());
        self.hangup.set_working_since(is_working.then(Instant::now));
    }

    /// The client is about to be closed, so its blocking commands end as after a hangup.
    pub fn end_waits(&self) {
        self.presence.update(|presence| presence.max(Presence::HungUp));
    }

    /// Whether the next reply may reach nobody. A client that has closed, and not only half-closed, answers the earlier
    /// replies with a reset. A load balancer hides that, so a hangup during a wait counts too, as at a node (journal/1932).
    pub async fn may_be_gone(&mut self) -> io::Result<bool> {
        // The hangup may have arrived together with the last reply of a node.
        _ = poll_fn(|context| Poll::Ready(self.poll_transfer(context, Reading::Ahead))).await?;
        if self.presence.get() == Presence::Present {
            return Ok(false);
        }
        let Some(position) = self.reply_position() else { return Ok(true) };
        let deadline = Instant::now() + LAST_ACKNOWLEDGEMENT_TIME;
        while !self.has_left_a_wait && !matches!(position.socket.peer_state(), PeerState::Reset) {
            if position.has_arrived() {
                return Ok(false);
            }
            timeout(ACKNOWLEDGEMENT_INTERVAL, self.transfer(Reading::Ahead))
                .await
                .unwrap_or(Ok(()))?;
            self.has_left_a_wait = Instant::now() > deadline;
        }
        Ok(true)
    }

    /// Writes and reads what it can, and returns once it has done some of either, or the client's [`Presence`] may have
    /// changed. It fails if the client has gone after a wait or holds too much, and then nothing more of it may run.
    pub async fn transfer(&mut self, reading: Reading) -> io::Result<()> {
        let (presence, is_backed_up) = (self.presence.get(), self.input.len() >= READ_AHEAD_BYTES);
        let deadline = match presence {
            Presence::Present if is_backed_up && !self.must_read_on() => self.hangup.read_on_at(),
            Presence::HungUpLate => self.hangup.held_up_at(),
            _ => None,
        };
        let transfer = poll_fn(|context| self.poll_transfer(context, reading));
        let Some(deadline) = deadline else { return transfer.await };
        if let Ok(outcome) = timeout_at(deadline, transfer).await {
            return outcome;
        }
        if presence == Presence::HungUpLate {
            self.presence.set(Presence::GivenUp);
            self.forwarded.abandon();
        }
        Ok(())
    }

    fn must_read_on(&self) -> bool {
        self.is_output_full() || self.hangup.read_on_at().is_some_and(|at| at <= Instant::now())
    }

    /// Returns once the input may run. After a pause, every session first gets time to find that its client has gone.
    #[inline]
    pub async fn settle_doubt(&mut self) -> io::Result<()> {
        if self.account.is_evicted() {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        if let Some(until) = self.hangup.stale_until() {
            self.read_until(until).await?;
            self.hangup.handle_aftermath_end();
        }
        Ok(())
    }

    /// Whether a write must wait for [`Self::probe`].
    #[inline]
    pub fn is_suspect(&self) -> bool {
        self.hangup.is_suspect()
    }

    /// Has the input acknowledged at once, and waits for a hangup that the client's kernel may have kept back.
    pub async fn probe(&mut self) -> io::Result<()> {
        let round_trip = shortest_round_trip(&tcp_info(self.stream.socket())?);
        let ends_at = Instant::now() + MAX_PROBE_TIME;
        for _ in 0..MAX_PROBE_ROUNDS {
            SockRef::from(self.stream.socket()).set_tcp_quickack(true)?;
            let until = ends_at.min(Instant::now() + 2 * round_trip + ACKNOWLEDGE_SLACK);
            let input_bytes = self.input.len();
            self.read_until(until).await?;
            // A hangup would be behind any further input.
            if self.has_hung_up() || self.input.len() == input_bytes {
                break;
            }
        }
        self.hangup.handle_probe_end();
        Ok(())
    }

    async fn read_until(&mut self, until: Instant) -> io::Result<()> {
        while let Ok(outcome) = timeout_at(until, self.transfer(Reading::InDoubt)).await {
            outcome?;
        }
        Ok(())
    }

    fn watch_path(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        while self.next_look.as_mut().poll(context).is_ready() {
            let is_first = !std::mem::replace(&mut self.has_looked, true);
            let report = client_path::look(self.stream.socket().as_fd(), is_first)?;
            let now = Instant::now();
            self.packets = report.packets;
            self.hangup.handle_broken_path(now + report.suspect_for.unwrap_or_default());
            self.next_look.as_mut().reset(now + report.next_look_in);
        }
        Ok(())
    }

    /// Writes nothing, and returns whether more input or a hangup has come within `time`.
    pub async fn read_within(&mut self, time: Duration) -> io::Result<bool> {
        let read = poll_fn(|context| match self.poll_read(context, Reading::ForRequest) {
            Ok(false) => Poll::Pending,
            outcome => Poll::Ready(outcome),
        });
        timeout(time, read).await.unwrap_or(Ok(false))
    }

    /// Writes the last replies. To close on unread input would reset the connection, and could take them back.
    pub async fn close(&mut self) -> io::Result<()> {
        while self.has_output() {
            self.transfer(Reading::Ahead).await?;
        }
        let may_be_sending = !self.input.is_empty() || self.hangup.is_talking(Instant::now());
        if self.is_logged_in && may_be_sending && !self.has_hung_up() {
            self.stream.shutdown().await?;
            let mut discarded = tokio::io::sink();
            timeout(LINGER_TIME, tokio::io::copy(&mut self.stream, &mut discarded)).await??;
        }
        Ok(())
    }

    fn poll_transfer(
        &mut self,
        context: &mut Context<'_>,
        reading: Reading,
    ) -> Poll<io::Result<()>> {
        self.watch_path(context)?;
        let has_written = self.poll_write(context).or_else(|error| self.handle_reset(error))?;
        let has_read = self.poll_read(context, reading).or_else(|error| {
            self.has_input_ended = true;
            // TLS reports this for a client that shuts its sending side down without a word.
            if error.kind() == io::ErrorKind::UnexpectedEof {
                self.handle_hangup();
                return Ok(true);
            }
            self.handle_reset(error)
        })?;
        self.account.set(Holding::Input, self.peak_input_bytes + self.forwarded.held_bytes());
        self.account.set(Holding::Output, self.output_bytes);
        self.account.wake_at_eviction(context.waker());
        if self.account.is_evicted() {
            return Poll::Ready(Err(io::ErrorKind::OutOfMemory.into()));
        }
        if has_written || has_read { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    fn handle_hangup(&mut self) {
        let now = Instant::now();
        let follows_pause = self.pauses.aftermath(now).is_some();
        if self.presence.get() == Presence::Present {
            let socket = self.stream.socket().as_fd();
            let was_held_up =
                tcp_info(&socket).is_ok_and(|it| self.packets.has_repeated_input(socket, &it));
            self.presence.set(self.hangup.judge(now, follows_pause || was_held_up));
        }
        if self.presence.get() >= Presence::HungUpLate {
            if unacknowledged_bytes(self.stream.socket().as_fd()).is_ok_and(|bytes| bytes > 0) {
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
    fn handle_reset(&mut self, error: io::Error) -> io::Result<bool> {
        self.handle_hangup();
        self.forwarded.handle_reset();
        if self.presence.get() >= Presence::HungUpLate {
            self.presence.set(Presence::GivenUp);
            return Err(error);
        }
        self.is_reset = true;
        self.output.clear();
        self.tail.clear();
        self.output_bytes = 0;
        self.needs_flush = false;
        Ok(true)
    }

    fn poll_write(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let mut has_written = false;
        while self.output_bytes > 0 {
            let next = self.output.front().map_or(&self.tail[..], |first| first);
            let Poll::Ready(count) = Pin::new(&mut self.stream).poll_write(context, next)? else {
                return Ok(has_written);
            };
            match self.output.front_mut() {
                _ if count == 0 => return Err(io::ErrorKind::WriteZero.into()),
                Some(first) => first.advance(count),
                None => self.tail.advance(count),
            }
            self.output.pop_front_if(|first| first.is_empty());
            self.output_bytes -= count;
            self.written_bytes += count as u64;
            self.needs_flush = true;
            has_written = true;
        }
        if self.needs_flush && Pin::new(&mut self.stream).poll_flush(context)?.is_ready() {
            self.flushed_bytes.set(self.written_bytes);
            self.needs_flush = false;
            has_written = true;
        }
        Ok(has_written)
    }

    fn poll_read(&mut self, context: &mut Context<'_>, reading: Reading) -> io::Result<bool> {
        let most_bytes = match reading {
            Reading::ForRequest => usize::MAX,
            _ if !self.is_logged_in => READ_BYTES,
            // The client's account bounds this.
            Reading::BehindWait => usize::MAX,
            Reading::InDoubt => MAX_PIPELINE_BYTES,
            Reading::Ahead if self.input.len() >= READ_AHEAD_BYTES && self.must_read_on() => {
                MAX_PIPELINE_BYTES
            }
            Reading::Ahead => READ_AHEAD_BYTES,
        };
        if self.has_hung_up() || self.input.len() >= most_bytes {
            return Ok(false);
        }
        self.input.reserve(READ_BYTES.max(self.peak_input_bytes.min(COPIED_BYTES)));
        let Poll::Ready(count) = pin!(self.stream.read_buf(&mut self.input)).poll(context)? else {
            return Ok(false);
        };
        self.peak_input_bytes = self.peak_input_bytes.max(self.input.len());
        if count == 0 {
            self.has_input_ended = true;
            self.handle_hangup();
        } else {
            self.forwarded.handle_input(count);
            let now = Instant::now();
            self.hangup.handle_input(now, self.pauses.aftermath(now));
        }
        Ok(true)
    }
}
