//! What the sender and the receiver have in common: a thread, its poller, its sockets and its queue of orders.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, TryRecvError};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use node::{BulkEvent, BulkTask, ConnId};
use rustc_hash::FxHashMap;

use crate::channel::{ConnError, ScratchBuffers, SocketChannel, SocketEvents};
use crate::{exit_helpers, priority};

/// No connection has this id.
const WAKER_TOKEN: Token = Token(0);
/// The most that is read or encrypted at once. It stays in a core's own cache through all its copies.
pub const STEP_BYTES: usize = 128 << 10;

pub enum Order {
    Take(ConnId, SocketChannel),
    Task(BulkTask),
}

/// The way to the event loop.
pub struct EventSink {
    pub events: Sender<BulkEvent>,
    pub waker: Arc<Waker>,
}

impl EventSink {
    pub fn report(&self, event: BulkEvent) {
        self.report_without_waking(event);
        _ = self.waker.wake();
    }

    /// The event loop finds the event in its next turn, unless the loop is gone.
    pub fn report_without_waking(&self, event: BulkEvent) {
        _ = self.events.send(event);
    }
}

/// The work of one thread.
pub trait BulkWork: Send + 'static {
    const INTEREST: Interest;

    /// Takes any task but the closing of a connection.
    fn handle_task(&mut self, task: BulkTask);

    /// Reads or writes once, and returns what was read.
    fn transfer<'a>(
        &mut self,
        conn: ConnId,
        channel: &mut SocketChannel,
        scratch: &'a mut ScratchBuffers,
        sink: &EventSink,
    ) -> Result<&'a [u8], ConnError>;

    fn handle_input(&mut self, conn: ConnId, input: &[u8], sink: &EventSink) -> io::Result<()>;

    /// Whether [`Self::transfer`] could write something.
    fn has_output(&self, conn: ConnId, channel: &SocketChannel) -> bool;

    /// Drops what it has for the connections that are not open.
    fn forget_closed(&mut self, is_open: impl Fn(ConnId) -> bool, sink: &EventSink);
}

/// The event loop's end of a thread, which ends when this is dropped.
pub struct BulkThread {
    orders: Option<Sender<Order>>,
    waker: Waker,
}

impl BulkThread {
    pub fn spawn(name: &str, work: impl BulkWork, sink: EventSink) -> io::Result<Self> {
        // The thread shares the sockets, and would keep a killed node's open while it frees the memory.
        exit_helpers::leave_memory_to_a_child();
        let (poll, (orders, queue)) = (Poll::new()?, crossbeam_channel::unbounded());
        let waker = Waker::new(poll.registry(), WAKER_TOKEN)?;
        let worker = Worker { work, poll, orders: queue, channels: FxHashMap::default(), sink };
        std::thread::Builder::new().name(name.into()).spawn(move || worker.run())?;
        Ok(Self { orders: Some(orders), waker })
    }

    pub fn order(&self, order: Order) {
        // The receiver looks for plans whenever it has read something.
        let can_wait = matches!(order, Order::Task(BulkTask::Start(..)));
        let orders = self.orders.as_ref().expect("it is taken only by the drop");
        assert!(orders.send(order).is_ok(), "a panic ends the node");
        if !can_wait {
            self.waker.wake().expect("an eventfd can be written");
        }
    }
}

impl Drop for BulkThread {
    fn drop(&mut self) {
        self.orders = None;
        _ = self.waker.wake();
    }
}

struct Worker<W> {
    work: W,
    poll: Poll,
    orders: Receiver<Order>,
    channels: FxHashMap<ConnId, SocketChannel>,
    sink: EventSink,
}

impl<W: BulkWork> Worker<W> {
    /// Each pass takes one step on every connection that is ready, so they share the thread evenly.
    fn run(mut self) {
        priority::give_way();
        let (mut events, mut scratch) =
            (Events::with_capacity(256), ScratchBuffers::new(STEP_BYTES));
        let mut ready = Vec::new();
        while self.follow_orders() {
            self.work.forget_closed(|conn| self.channels.contains_key(&conn), &self.sink);
            let is_ready = |&(&conn, it): &(&ConnId, &SocketChannel)| {
                it.is_readable() || it.has_ended() || self.work.has_output(conn, it)
            };
            ready.extend(self.channels.iter().filter(is_ready).map(|(&conn, _)| conn));
            // A step may take the orders whose wakeup this has consumed, so the thread never sleeps after one.
            let timeout = (!ready.is_empty()).then_some(Duration::ZERO);
            for conn in ready.drain(..) {
                if self.step(conn, &mut scratch).is_err() && self.close(conn) {
                    self.sink.report(BulkEvent::Closed(conn));
                }
            }
            match self.poll.poll(&mut events, timeout) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                outcome => outcome.expect("a poller can wait"),
            }
            for event in &events {
                let channel = self.channels.get_mut(&ConnId(event.token().0 as u64));
                channel.map(|channel| channel.handle_events(SocketEvents::of(event)));
            }
        }
    }

    fn step(&mut self, conn: ConnId, scratch: &mut ScratchBuffers) -> Result<(), ConnError> {
        let Some(channel) = self.channels.get_mut(&conn) else { return Ok(()) };
        let input = self.work.transfer(conn, channel, scratch, &self.sink)?;
        let has_ended = channel.has_ended();
        if !input.is_empty() {
            // A gather's plan was queued before its request left, and so before these bytes came.
            self.follow_orders();
            self.work.handle_input(conn, input, &self.sink)?;
        }
        if has_ended { Err(io::Error::from(io::ErrorKind::UnexpectedEof).into()) } else { Ok(()) }
    }

    /// Returns false once the event loop is gone.
    fn follow_orders(&mut self) -> bool {
        loop {
            match self.orders.try_recv() {
                Ok(Order::Take(conn, channel)) => {
                    let socket = &mut SourceFd(&channel.socket().as_raw_fd());
                    match self.poll.registry().register(socket, Token(conn.into()), W::INTEREST) {
                        Ok(()) => _ = self.channels.insert(conn, channel),
                        Err(_) => self.sink.report(BulkEvent::Closed(conn)),
                    }
                }
                Ok(Order::Task(BulkTask::Close(conn))) => _ = self.close(conn),
                Ok(Order::Task(task)) => self.work.handle_task(task),
                Err(error) => return error == TryRecvError::Empty,
            }
        }
    }

    /// Returns whether the connection was open.
    fn close(&mut self, conn: ConnId) -> bool {
        self.channels.remove(&conn).inspect(SocketChannel::abandon_output).is_some()
    }
}
