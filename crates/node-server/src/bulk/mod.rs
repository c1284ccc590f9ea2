//! The two threads that move the pages of rebuilds, fills, moves and scrubs (`journal/2500`).
//!
//! The *sender* encrypts and writes the batches that the node has copied. The *receiver* reads and decrypts those
//! of other nodes, and adds them up. Each has its own poller and its own sockets, shares no memory with the node
//! but what they pass each other, and gives way to the node's thread. Neither starts before it is needed.

mod receiver;
mod sender;
mod thread;

use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender};
use mio::Waker;
use node::{BulkEvent, BulkTask, ConnId, Node};
use rustc_hash::FxHashMap;

use self::receiver::PageReceiver;
use self::sender::PageSender;
use self::thread::{BulkThread, EventSink, Order};
use crate::sockets::SocketTable;

/// What one of the threads holds for itself, and for each of its connections.
const THREAD_BYTES: usize = 512 << 10;
const CONN_BYTES: usize = 32 << 10;

#[derive(Clone, Copy)]
enum Side {
    Sender,
    Receiver,
}

pub struct BulkThreads {
    /// By [`Side`].
    threads: [Option<BulkThread>; 2],
    conns: FxHashMap<ConnId, Side>,
    events: (Sender<BulkEvent>, Receiver<BulkEvent>),
    waker: Arc<Waker>,
}

impl BulkThreads {
    /// The threads wake the event loop through `waker`.
    pub fn new(waker: Arc<Waker>) -> Self {
        let events = crossbeam_channel::unbounded();
        Self { threads: [None, None], conns: FxHashMap::default(), events, waker }
    }

    /// Whether the event loop should take another turn at once.
    #[inline]
    pub fn has_events(&self) -> bool {
        !self.events.1.is_empty()
    }

    /// Passes the threads' news to the node, with the sums of at most one gather, so that the turn stays short.
    #[inline]
    pub fn deliver(&mut self, node: &mut Node) {
        while self.has_events()
            && let Ok(event) = self.events.1.try_recv()
        {
            let has_sums = matches!(event, BulkEvent::Sums(..));
            if let BulkEvent::Closed(conn) = &event {
                self.conns.remove(conn);
            }
            node.handle_bulk_event(event, runtime::clock::now());
            if has_sums {
                return;
            }
        }
    }

    /// Passes the node's tasks to the threads.
    #[inline]
    pub fn run_tasks(&mut self, node: &mut Node, sockets: &mut SocketTable) {
        while let Some(task) = node.poll_bulk_task() {
            self.run(task, node, sockets);
        }
    }

    /// Closes every connection. The node dials again, with the credentials that it has by then.
    pub fn close_all(&mut self) {
        for conn in Vec::from_iter(self.conns.keys().copied()) {
            self.close(conn);
            self.report(BulkEvent::Closed(conn));
        }
    }

    pub fn buffer_bytes(&self) -> usize {
        self.threads.iter().flatten().count() * THREAD_BYTES + self.conns.len() * CONN_BYTES
    }

    #[cold]
    fn run(&mut self, task: BulkTask, node: &Node, sockets: &mut SocketTable) {
        match task {
            BulkTask::SendOn(conn) => self.take(conn, Side::Sender, node, sockets),
            BulkTask::ReceiveOn(conn) => self.take(conn, Side::Receiver, node, sockets),
            BulkTask::Close(conn) => self.close(conn),
            BulkTask::Send(conn, bytes) if !self.conns.contains_key(&conn) => {
                self.report(BulkEvent::Sent(conn, bytes));
            }
            BulkTask::Send(..) => self.order(Side::Sender, Order::Task(task)),
            BulkTask::Start(..) | BulkTask::Cancel(_) => {
                self.order(Side::Receiver, Order::Task(task))
            }
        }
    }

    fn take(&mut self, conn: ConnId, side: Side, node: &Node, sockets: &mut SocketTable) {
        let thread = &mut self.threads[side as usize];
        if thread.is_none() {
            let sink = EventSink { events: self.events.0.clone(), waker: self.waker.clone() };
            let started = match side {
                Side::Sender => BulkThread::spawn("bulk-send", PageSender::default(), sink),
                Side::Receiver => {
                    BulkThread::spawn("bulk-receive", PageReceiver::new(node.page_adder()), sink)
                }
            };
            let warn = |error: &_| tracing::warn!("cannot start a thread for repairs: {error}");
            *thread = started.inspect_err(warn).ok();
        }
        match thread.as_ref().zip(sockets.take_out(conn)) {
            Some((thread, channel)) => {
                thread.order(Order::Take(conn, channel));
                self.conns.insert(conn, side);
            }
            None => self.report(BulkEvent::Closed(conn)),
        }
    }

    fn close(&mut self, conn: ConnId) {
        if let Some(side) = self.conns.remove(&conn) {
            self.order(side, Order::Task(BulkTask::Close(conn)));
        }
    }

    fn order(&self, side: Side, order: Order) {
        if let Some(thread) = &self.threads[side as usize] {
            thread.order(order);
        }
    }

    fn report(&self, event: BulkEvent) {
        self.events.0.send(event).expect("this holds the queue's other end");
    }
}
