//! A connection, as the buffers that lie between a task and the driver.
//!
//! The driver uses them only between turns, and the task only within one.

use std::cell::{Cell, Ref, RefCell, RefMut};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Deref;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use bytes::{Buf, Bytes, BytesMut};
use cluster::MonoTime;
use commands::ConnTraffic;

use crate::client_path::ClientPath;
use crate::overload::ClientQueue;

/// Shorter output is copied, so that many pieces go out in one write.
pub const COPIED_BYTES: usize = 16 << 10;
/// An empty buffer that has held more is freed. So all that an idle client keeps is within the least that it is charged.
pub const KEPT_BUFFER_BYTES: usize = 2 << 10;
/// A task is told that its output has been written only if it has asked, or if more than this was waiting.
pub const UNREPORTED_OUTPUT_BYTES: usize = 4 << 10;

/// One connection of one core. No number is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnId(pub u64);

/// What the driver must do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IoAction {
    /// Connect to a node. The close of this connection must be a reset, so that the kernel stops sending.
    Dial {
        /// The new connection.
        conn: ConnId,
        /// The node's address for clients.
        address: Rc<str>,
    },
    /// Write the connection's output, now and whenever there is room, until it has none.
    Write(ConnId),
    /// Read the connection again, since it has room for input.
    Read(ConnId),
    /// Close the connection at once. The core has forgotten it.
    Close(ConnId),
}

/// How a connection's input has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InputEnd {
    /// The other side has sent its last byte, and may still read.
    Finished,
    /// The connection has been reset, or could not be made.
    Broken,
    /// Nothing listens at the address that was dialled.
    Refused,
}

/// The buffers of every connection, and what the driver has yet to be told.
#[derive(Default)]
pub struct SocketTable {
    pub by_id: RefCell<rustc_hash::FxHashMap<ConnId, Rc<SocketState>>>,
    pub actions: RefCell<VecDeque<IoAction>>,
    count: Cell<u64>,
}

#[derive(Default)]
pub struct SocketState {
    is_open: Cell<bool>,
    path: Cell<Option<Box<dyn ClientPath>>>,
    input: RefCell<BytesMut>,
    /// How many more bytes the driver may add.
    room_bytes: Cell<usize>,
    input_end: Cell<Option<InputEnd>>,
    /// What to write: first these, and then `tail`.
    output: RefCell<VecDeque<Bytes>>,
    tail: RefCell<BytesMut>,
    output_bytes: Cell<usize>,
    /// The most that there has been since `tail` was last empty.
    peak_output_bytes: Cell<usize>,
    /// How many bytes have been written in all, and how many of those have been flushed.
    written_bytes: Cell<u64>,
    flushed_bytes: Cell<u64>,
    /// Whether the driver has been told to write, and has not yet flushed.
    is_writing: Cell<bool>,
    is_output_ended: Cell<bool>,
    has_write_failed: Cell<bool>,
    reports_flush: Cell<bool>,
    task: RefCell<Option<Waker>>,
    taker: RefCell<Option<Rc<dyn InputTaker>>>,
    pub activity: Activity,
    pub queue: ClientQueue,
    /// The end of the last pause for which the kernel has been asked whether the client is still there.
    pub reviewed_pause: Cell<Option<MonoTime>>,
}

/// What `CLIENT LIST` shows of a client's requests. It is kept here, since the short way touches nothing of a session.
#[derive(Default)]
pub struct Activity {
    read_bytes: Cell<u64>,
    pub heard_at: Cell<MonoTime>,
    pub requests: Cell<u64>,
    pub command: Cell<Option<&'static str>>,
}

impl Activity {
    #[inline]
    pub fn count_request(&self) {
        self.requests.update(|count| count + 1);
    }
}

/// Is told of a connection's input, in place of its task.
pub trait InputTaker {
    fn handle_input(self: Rc<Self>);
}

/// The task's side of a connection. To drop it closes the connection.
pub struct Socket(SocketHandle);

/// The same, but it does not close the connection.
#[derive(Clone)]
pub struct SocketHandle {
    pub id: ConnId,
    state: Rc<SocketState>,
    table: Rc<SocketTable>,
}

impl SocketTable {
    pub fn add(self: &Rc<Self>) -> Socket {
        let id = ConnId(self.count.replace(self.count.get() + 1));
        let state = Rc::<SocketState>::default();
        self.by_id.borrow_mut().insert(id, state.clone());
        Socket(SocketHandle { id, state, table: self.clone() })
    }

    pub fn dial(self: &Rc<Self>, address: Rc<str>) -> Socket {
        let socket = self.add();
        socket.request(IoAction::Dial { conn: socket.id, address });
        socket
    }
}

/// The driver's side.
impl SocketState {
    fn wake(&self) {
        self.task.borrow().iter().for_each(Waker::wake_by_ref);
    }

    pub fn handle_open(&self, path: Option<Box<dyn ClientPath>>) {
        self.is_open.set(true);
        self.path.set(path);
        self.wake();
    }

    pub fn room_bytes(&self) -> usize {
        if self.input_end.get().is_some() { 0 } else { self.room_bytes.get() }
    }

    pub fn handle_bytes(&self, bytes: &[u8], now: MonoTime) {
        self.activity.read_bytes.update(|count| count + bytes.len() as u64);
        self.activity.heard_at.set(now);
        self.room_bytes.update(|room| room.saturating_sub(bytes.len()));
        let (is_first, fills_room) = (self.input.borrow().is_empty(), self.room_bytes.get() == 0);
        self.queue.handle_piece(bytes, is_first, fills_room, now);
        self.input.borrow_mut().extend_from_slice(bytes);
        match &*self.taker.borrow() {
            Some(taker) => taker.clone().handle_input(),
            None => self.wake(),
        }
    }

    /// Where the input begins, counting from the connection's first byte, and how much of it there is.
    pub fn unconsumed(&self) -> (u64, usize) {
        let bytes = self.input.borrow().len();
        (self.activity.read_bytes.get() - bytes as u64, bytes)
    }

    pub fn handle_input_end(&self, end: InputEnd) {
        self.input_end.update(|known| known.or(Some(end)));
        self.wake();
    }

    /// Passes the next bytes to `write` until there are none, or until it takes none.
    pub fn write_with(&self, mut write: impl FnMut(&[u8]) -> usize) -> bool {
        let (mut output, mut tail) = (self.output.borrow_mut(), self.tail.borrow_mut());
        let before = self.output_bytes.get();
        while self.output_bytes.get() > 0 {
            let count = write(output.front().map_or(&tail[..], |first| first));
            match output.front_mut() {
                _ if count == 0 => break,
                Some(first) => first.advance(count),
                None => tail.advance(count),
            }
            output.pop_front_if(|first| first.is_empty());
            self.output_bytes.update(|bytes| bytes - count);
            self.written_bytes.update(|bytes| bytes + count as u64);
        }
        self.peak_output_bytes.update(|peak| peak.max(before));
        if tail.is_empty() && self.peak_output_bytes.take() > KEPT_BUFFER_BYTES {
            *tail = BytesMut::new();
        }
        if before > UNREPORTED_OUTPUT_BYTES && self.output_bytes.get() < before {
            self.wake();
        }
        self.output_bytes.get() == 0
    }

    pub fn handle_flushed(&self) {
        self.flushed_bytes.set(self.written_bytes.get());
        self.is_writing.set(false);
        if self.reports_flush.take() {
            self.wake();
        }
    }

    pub fn is_output_ended(&self) -> bool {
        self.is_output_ended.get()
    }

    pub fn handle_write_failure(&self) {
        self.has_write_failed.set(true);
        self.discard_output();
        self.wake();
    }

    fn discard_output(&self) {
        self.output.take();
        self.tail.take();
        self.output_bytes.set(0);
    }

    pub fn traffic(&self) -> ConnTraffic {
        ConnTraffic {
            input_bytes: self.input.borrow().len(),
            output_bytes: self.output_bytes.get(),
            held_bytes: 0,
            read_bytes: self.activity.read_bytes.get(),
            written_bytes: self.written_bytes.get(),
        }
    }

    /// The input, if all of it has arrived.
    pub fn whole_input(&self) -> Option<Ref<'_, BytesMut>> {
        self.input_end.get().map(|_| self.input.borrow())
    }

    /// How many bytes of output the kernel has taken.
    pub fn flushed_bytes(&self) -> u64 {
        self.flushed_bytes.get()
    }
}

impl Deref for Socket {
    type Target = SocketHandle;

    fn deref(&self) -> &SocketHandle {
        &self.0
    }
}

impl SocketHandle {
    /// Has `taker` told of the input from now on. Every other event still wakes the task.
    pub fn divert_input(&self, taker: Option<Rc<dyn InputTaker>>) {
        self.state.taker.replace(taker);
    }

    pub fn wake(&self) {
        self.state.wake();
    }

    #[inline]
    pub fn is_open_both_ways(&self) -> bool {
        self.input_end().is_none() && !self.has_write_failed()
    }

    /// Drops the input, makes room for as much again, and sends the output.
    #[inline]
    pub fn end_exchange(&self) {
        let mut input = self.input_mut();
        self.set_room(self.state.room_bytes.get() + input.len());
        if input.len() > KEPT_BUFFER_BYTES {
            *input = BytesMut::new()
        } else {
            input.clear()
        }
        self.flush();
    }

    fn request(&self, action: IoAction) {
        self.table.actions.borrow_mut().push_back(action);
    }

    /// Has every event wake the calling task. One task uses a socket for all its life.
    #[inline]
    pub fn attach(&self, context: &Context<'_>) {
        self.state.task.borrow_mut().get_or_insert_with(|| context.waker().clone());
    }

    /// Waits until the connection has been made, or has failed.
    pub async fn await_open(&self) -> Result<(), InputEnd> {
        poll_fn(|context| {
            self.attach(context);
            match self.input_end() {
                _ if self.state.is_open.get() => Poll::Ready(Ok(())),
                Some(end) => Poll::Ready(Err(end)),
                None => Poll::Pending,
            }
        })
        .await
    }

    /// A client's connection has one, once it is open.
    pub fn take_path(&self) -> Option<Box<dyn ClientPath>> {
        self.state.path.take()
    }

    pub fn state(&self) -> &Rc<SocketState> {
        &self.state
    }

    #[inline]
    pub fn input(&self) -> Ref<'_, BytesMut> {
        self.state.input.borrow()
    }

    #[inline]
    pub fn input_mut(&self) -> RefMut<'_, BytesMut> {
        self.state.input.borrow_mut()
    }

    pub fn input_end(&self) -> Option<InputEnd> {
        self.state.input_end.get()
    }

    /// Lets the driver add so many bytes to the input.
    #[inline]
    pub fn set_room(&self, bytes: usize) {
        if self.state.room_bytes.replace(bytes) == 0 && bytes > 0 {
            self.request(IoAction::Read(self.id));
        }
    }

    /// Adds to the output, which leaves only after [`Self::flush`].
    pub fn push(&self, bytes: Bytes) {
        if bytes.len() < COPIED_BYTES || self.has_write_failed() {
            return self.push_copy(&bytes);
        }
        self.state.output_bytes.update(|count| count + bytes.len());
        self.end_tail();
        self.state.output.borrow_mut().push_back(bytes);
    }

    pub fn push_copy(&self, bytes: &[u8]) {
        if self.has_write_failed() {
            return;
        }
        self.state.output_bytes.update(|count| count + bytes.len());
        self.state.tail.borrow_mut().extend_from_slice(bytes);
        // No large buffer is kept once it is empty.
        if self.state.tail.borrow().len() >= COPIED_BYTES {
            self.end_tail();
        }
    }

    fn end_tail(&self) {
        if !self.state.tail.borrow().is_empty() {
            self.state.output.borrow_mut().push_back(self.state.tail.take().freeze());
        }
    }

    #[inline]
    pub fn flush(&self) {
        if self.output_bytes() > 0 && !self.state.is_writing.replace(true) {
            self.request(IoAction::Write(self.id));
        }
    }

    /// Whether the kernel has all the output. If not, the task is woken once it has.
    pub fn check_is_flushed(&self) -> bool {
        let is_flushed = self.has_write_failed() || self.flushed_bytes() == self.end_bytes();
        self.state.reports_flush.set(!is_flushed);
        is_flushed
    }

    /// Shuts the sending side down, once the output has left.
    pub fn end_output(&self) {
        self.state.is_output_ended.set(true);
        self.request(IoAction::Write(self.id));
    }

    /// Drops the output, and all that is added later.
    pub fn abandon_output(&self) {
        self.state.has_write_failed.set(true);
        self.state.discard_output();
    }

    #[inline]
    pub fn has_write_failed(&self) -> bool {
        self.state.has_write_failed.get()
    }

    /// How much waits to be written.
    #[inline]
    pub fn output_bytes(&self) -> usize {
        self.state.output_bytes.get()
    }

    pub fn written_bytes(&self) -> u64 {
        self.state.written_bytes.get()
    }

    pub fn flushed_bytes(&self) -> u64 {
        self.state.flushed_bytes()
    }

    /// How much output there has been in all.
    pub fn end_bytes(&self) -> u64 {
        self.written_bytes() + self.output_bytes() as u64
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.state.discard_output();
        self.state.input.take();
        self.state.task.take();
        self.table.by_id.borrow_mut().remove(&self.id);
        self.request(IoAction::Close(self.id));
    }
}
