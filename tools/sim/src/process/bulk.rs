//! A node's bulk threads. They run only now and then, and their news reaches the node later still. So writes,
//! epochs and the ends of lanes fall between a source's copy of its pages and the heir's use of their sum.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cluster::ClockReading;
use node::{BulkEvent, BulkTask, ConnId, Node};
use stripe::{PageAdder, RecordReader};

use crate::network::{SimNetwork, SocketId};
use crate::rng::SimRng;
use crate::time::{TrueTime, millis};

pub struct SimBulkThreads {
    rng: SimRng,
    /// The longest that the threads wait for a core.
    most_lag: Duration,
    /// Whether each connection is closed as soon as it is taken, so that all pages travel on the links.
    pub refuses_connections: bool,
    /// When they next run, if they have anything to do.
    runs_at: Option<TrueTime>,
    tasks: VecDeque<BulkTask>,
    events: Vec<BulkEvent>,
    conns: BTreeMap<ConnId, BulkConn>,
    adder: PageAdder,
}

struct BulkConn {
    socket: SocketId,
    batches: VecDeque<Vec<u8>>,
    written_bytes: usize,
    reader: RecordReader,
}

impl SimBulkThreads {
    pub fn new(seed: u64, node: &Node) -> Self {
        let mut rng = SimRng::new(seed);
        Self {
            most_lag: rng.pick(&[
                Duration::ZERO,
                Duration::from_micros(300),
                millis(2),
                millis(10),
            ]),
            rng,
            refuses_connections: false,
            runs_at: None,
            tasks: VecDeque::new(),
            events: Vec::new(),
            conns: BTreeMap::new(),
            adder: node.page_adder(),
        }
    }

    pub fn runs_at(&self) -> Option<TrueTime> {
        self.runs_at
    }

    /// Takes the node's tasks. `take_socket` removes a connection from the node's own.
    pub fn take_tasks(
        &mut self,
        node: &mut Node,
        now: TrueTime,
        mut take_socket: impl FnMut(ConnId) -> Option<SocketId>,
    ) {
        while let Some(task) = node.poll_bulk_task() {
            match task {
                BulkTask::SendOn(conn) | BulkTask::ReceiveOn(conn) => match take_socket(conn) {
                    Some(socket) => {
                        self.tasks
                            .extend(self.refuses_connections.then_some(BulkTask::Close(conn)));
                        let (batches, reader) = Default::default();
                        self.conns
                            .insert(conn, BulkConn { socket, batches, written_bytes: 0, reader });
                    }
                    None => self.events.push(BulkEvent::Closed(conn)),
                },
                task => self.tasks.push_back(task),
            }
            self.schedule(now);
        }
    }

    pub fn handle_ready(&mut self, socket: SocketId, now: TrueTime) {
        if self.conns.values().any(|conn| conn.socket == socket) {
            self.schedule(now);
        }
    }

    /// Has every connection break, with no word to the other end.
    #[cfg(test)]
    pub fn lose_connections(&mut self, now: TrueTime) {
        Vec::from_iter(self.conns.keys().copied()).into_iter().for_each(|it| _ = self.end(it));
        self.schedule(now);
    }

    /// If it is time, gives the node the news of the last run, and runs again.
    pub fn run(&mut self, node: &mut Node, network: &mut SimNetwork, now: ClockReading) {
        if self.runs_at.take_if(|at| *at <= network.now).is_none() {
            return;
        }
        self.events.drain(..).for_each(|event| node.handle_bulk_event(event, now));
        while let Some(task) = self.tasks.pop_front() {
            match task {
                BulkTask::Send(conn, batch) => match self.conns.get_mut(&conn) {
                    Some(open) => open.batches.push_back(batch),
                    None => self.events.push(BulkEvent::Sent(conn, batch)),
                },
                BulkTask::Close(conn) => {
                    self.end(conn).into_iter().for_each(|it| network.close(it))
                }
                BulkTask::Start(id, plan) => self.adder.start(id, plan),
                BulkTask::Cancel(id) => self.adder.cancel(id),
                BulkTask::SendOn(_) | BulkTask::ReceiveOn(_) => {
                    unreachable!("these are not queued")
                }
            }
        }
        for conn in Vec::from_iter(self.conns.keys().copied()) {
            self.transfer(conn, network);
        }
        while let Some((id, place)) = self.adder.poll_delivery() {
            self.events.push(BulkEvent::Delivered(id, place));
        }
        while let Some((id, sums)) = self.adder.poll_sums() {
            self.events.push(BulkEvent::Sums(id, sums));
        }
        if !self.events.is_empty() {
            self.schedule(network.now);
        }
    }

    fn transfer(&mut self, id: ConnId, network: &mut SimNetwork) {
        let conn = self.conns.get_mut(&id).expect("it has just been listed");
        while let Some(batch) = conn.batches.front() {
            conn.written_bytes += network.write(conn.socket, &batch[conn.written_bytes..]);
            if conn.written_bytes < batch.len() {
                break;
            }
            conn.written_bytes = 0;
            self.events.extend(conn.batches.pop_front().map(|it| BulkEvent::Sent(id, it)));
        }
        let mut input = Vec::new();
        let ending = network.read(conn.socket, &mut input);
        self.adder.handle_bytes(&mut conn.reader, &input).expect("a source sends whole records");
        if ending.is_some() {
            self.end(id).into_iter().for_each(|socket| network.close(socket));
        }
    }

    fn end(&mut self, id: ConnId) -> Option<SocketId> {
        let conn = self.conns.remove(&id)?;
        self.events.extend(conn.batches.into_iter().map(|batch| BulkEvent::Sent(id, batch)));
        self.events.push(BulkEvent::Closed(id));
        Some(conn.socket)
    }

    fn schedule(&mut self, now: TrueTime) {
        self.runs_at.get_or_insert_with(|| now + self.rng.within(self.most_lag));
    }
}
