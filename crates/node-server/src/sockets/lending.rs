//! Lends channels to other threads, and deals with what they bring back.
//!
//! A TLS handshake costs as much as a hundred requests, and after a restart thousands of clients want one at
//! once. So every step of a client's handshake is lent (journal/870).
//!
//! System calls and encryption are most of what a request costs. So a node that is saturated also lends its
//! open clients' reads and writes, to the I/O threads (journal/873). The node counts output as written only
//! once the socket has taken it, and a request that no thread has read is still in the loop's own queue.

use std::sync::Arc;
use std::time::Duration;

use cluster::MonoTime;
use mio::{Token, Waker};
use node::Node;
use runtime::clock;

use super::{SocketTable, pass_on, prefetch_clients};
use crate::crew::{Batch, Crew, CrewPlan, Doorbell, Job, Work};
use crate::saturation::SaturationGauge;

/// A node of `stripewell server` has four cores, and the event loop needs one.
const MAX_HANDSHAKE_THREADS: usize = 3;
/// Enough to keep a thread busy for a long turn of the loop, and too few for a client to give up meanwhile.
const HANDSHAKES_PER_THREAD: usize = 32;

/// Longer batches take fewer handovers, but each request waits for all the others of its batch.
const JOBS_PER_BATCH: usize = 16;
/// Enough for the threads to work through a long turn of the loop.
const MAX_BATCHES: usize = 48;
/// A batch's memory comes out of the shares of this many clients.
const CLIENTS_PER_BATCH: usize = 8;
/// With this many batches waiting, every thread has its next one for some time.
const HELP_FROM_BATCHES: usize = 2;

/// How a node uses I/O threads.
#[derive(Clone, Copy)]
pub struct IoThreads {
    pub count: usize,
    /// Whether a calm node lends too.
    pub are_always_on: bool,
}

/// The threads that work on this node's sockets.
pub struct Crews {
    doorbell: Arc<Doorbell>,
    handshakes: Crew,
    pub(super) io: Crew,
    is_always_lending: bool,
    gauge: SaturationGauge,
    /// Whether the threads have given the loop anything to do in this turn.
    has_collected: bool,
}

impl Crews {
    pub fn new(io_threads: IoThreads, waker: Arc<Waker>) -> Self {
        let doorbell = Doorbell::new(waker);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let handshakes = CrewPlan {
            name: "handshake",
            threads: (cores - 1).clamp(1, MAX_HANDSHAKE_THREADS),
            jobs_per_batch: 1,
            // After an outage every node of a host has a storm of handshakes, and a loop that gets no core looks dead.
            gives_way: true,
        };
        let io = CrewPlan {
            name: "io",
            threads: io_threads.count,
            jobs_per_batch: JOBS_PER_BATCH,
            gives_way: false,
        };
        // A node that is saturated has no time to start them, and operators may want to pin them.
        let mut io = Crew::new(io, doorbell.clone());
        io.start_threads();
        Self {
            handshakes: Crew::new(handshakes, doorbell.clone()),
            io,
            doorbell,
            is_always_lending: io_threads.are_always_on,
            gauge: SaturationGauge::default(),
            has_collected: false,
        }
    }

    pub fn shrink(&mut self) {
        self.handshakes.shrink();
        if !self.gauge.is_saturated() {
            self.io.shrink();
        }
    }

    pub fn buffer_bytes(&self) -> usize {
        self.handshakes.buffer_bytes() + self.io.buffer_bytes()
    }

    #[inline]
    pub fn count_read(&mut self) {
        self.gauge.count_read();
    }

    /// Whether to lend an open client's read or write, on a node with this many `connections`. If the threads
    /// have all that they may, the loop does the work itself.
    #[inline]
    pub fn may_lend(&self, connections: usize) -> bool {
        (self.gauge.is_saturated() || self.is_always_lending)
            && self.io.threads() > 0
            && self.io.batches_out() < MAX_BATCHES.min(4 + connections / CLIENTS_PER_BATCH)
    }

    #[inline]
    pub fn needs_help(&self) -> bool {
        self.io.batches_out() > 0
            && !self.is_always_lending
            && self.io.batches_waiting() >= HELP_FROM_BATCHES
    }

    fn has_handshakes_enough(&self) -> bool {
        self.handshakes.batches_out() >= HANDSHAKES_PER_THREAD * self.handshakes.threads().max(1)
    }
}

impl SocketTable {
    /// Reports how long the loop's last pass took, apart from waiting.
    #[inline]
    pub fn handle_busy(&mut self, busy: Duration, now: MonoTime) {
        let Crews { io, gauge, .. } = &mut self.crews;
        gauge.handle_turn(busy, io.take_busy_time(), now);
    }

    /// Whether another thread has something for the event loop.
    #[inline]
    pub fn has_finished_jobs(&self) -> bool {
        self.crews.handshakes.has_finished() || self.crews.io.has_finished()
    }

    /// Asks the other threads to wake the event loop. Returns false if they have something for it already.
    #[inline]
    pub fn prepare_to_sleep(&self) -> bool {
        let Crews { doorbell, handshakes, io, .. } = &self.crews;
        if handshakes.batches_out() + io.batches_out() == 0 {
            return true;
        }
        doorbell.set_asleep(true);
        !self.has_finished_jobs()
    }

    /// Sends off the jobs that have been added. While the threads have batches waiting, a short one is left to
    /// fill, and the end of one of those brings the loop back here.
    #[inline]
    pub(super) fn post_jobs(&mut self) {
        let io = &mut self.crews.io;
        if io.batches_out() == 0 || io.batches_waiting() == 0 {
            io.post();
        }
    }

    /// Ends a turn. If it has had nothing from the threads, they are the limit and the loop has time to spare,
    /// so it takes a batch of theirs.
    #[inline]
    pub(super) fn help_threads(&mut self) {
        if !std::mem::take(&mut self.crews.has_collected) && self.crews.needs_help() {
            self.crews.io.help(&mut self.scratch);
        }
    }

    #[inline]
    pub fn handle_wakeup(&self) {
        self.crews.doorbell.set_asleep(false);
    }

    pub(super) fn lend_for_handshake(&mut self, token: Token, limit: usize) {
        let channel = self.connections.get_mut(&token).expect("it was just found").channel.lend();
        self.crews.handshakes.read(token, channel, limit, 0);
        self.unauthenticated.hold_new_clients(self.crews.has_handshakes_enough());
    }

    #[inline]
    pub(super) fn collect_handshakes(&mut self, node: &mut Node) {
        for _ in 0..self.crews.handshakes.batches_out() {
            let Some(mut batch) = self.crews.handshakes.poll_finished() else { break };
            self.take_back(&mut batch, node);
            self.crews.handshakes.recycle(batch);
            self.unauthenticated.hold_new_clients(self.crews.has_handshakes_enough());
        }
    }

    #[inline]
    pub(super) fn collect_io(&mut self, node: &mut Node) {
        for _ in 0..self.crews.io.batches_out() {
            let Some(mut batch) = self.crews.io.poll_finished() else { break };
            self.take_back(&mut batch, node);
            self.crews.io.recycle(batch);
            self.crews.has_collected = true;
        }
    }

    fn take_back(&mut self, batch: &mut Batch, node: &mut Node) {
        // Read the clock after the sockets: a lease must be seen to hold after the request arrived.
        let now = clock::now();
        // Another core has written all of this.
        self.prefetches.push_value(&batch.jobs[..]);
        self.prefetches.push(batch.input());
        self.prefetches.issue();
        // The loop has served hundreds of others since it lent these.
        prefetch_clients(
            batch.jobs.iter().map(|job| job.token),
            &self.connections,
            &mut self.prefetches,
            node,
        );
        for Job { token, channel, work, error } in batch.jobs.drain(..) {
            // The connection may have been removed meanwhile. Dropping its channel then closes the socket.
            let Some(connection) = self.connections.get_mut(&token) else { continue };
            let has_more = channel.is_readable();
            let may_write = connection.channel.take_back(channel);
            let outcome = match (error, work, connection.open()) {
                (Some(error), ..) => Err(error),
                (None, Work::Read { start, length, .. }, Some(id)) => {
                    // As on the loop's own thread, a hangup is reported ahead of the input before it.
                    if connection.channel.get().is_ending() {
                        node.handle_hangup(id, now.instant);
                    }
                    pass_on(connection, &batch.bytes[start..][..length], has_more, node, now);
                    connection.handle_read(length > 0, token, &self.registry);
                    Ok(())
                }
                (None, Work::Read { start, length, .. }, None) => {
                    self.handle_unopened_input(token, &batch.bytes[start..][..length], node)
                }
                (None, Work::Write { taken: taken @ 1.., .. }, Some(id)) => {
                    node.handle_written(id, taken);
                    Ok(())
                }
                (None, Work::Write { .. }, _) => Ok(()),
            };
            match outcome {
                Ok(()) => self.schedule(token, may_write),
                Err(error) => self.fail(token, error, node),
            }
        }
    }
}
