//! Lends channels to other threads, and deals with what they bring back.
//!
//! A TLS handshake costs as much as a hundred requests, and after a restart thousands of clients want one at
//! once. So every step of a client's handshake is lent (journal/870).

use std::sync::Arc;
use std::time::Duration;

use mio::{Token, Waker};
use node::Node;

use super::SocketTable;
use crate::crew::{Batch, Crew, CrewPlan, Doorbell, Job, Work};

/// A node of `stripewell server` has four cores, and the event loop needs one.
const MAX_HANDSHAKE_THREADS: usize = 3;
/// Enough to keep a thread busy for a long turn of the loop, and too few for a client to give up meanwhile.
const HANDSHAKES_PER_THREAD: usize = 32;

/// The threads that work on this node's sockets.
pub struct Crews {
    doorbell: Arc<Doorbell>,
    handshakes: Crew,
}

impl Crews {
    pub fn new(waker: Arc<Waker>) -> Self {
        let doorbell = Doorbell::new(waker);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let handshakes = CrewPlan {
            name: "handshake",
            threads: (cores - 1).clamp(1, MAX_HANDSHAKE_THREADS),
            jobs_per_batch: 1,
            spin: Duration::ZERO,
        };
        Self { handshakes: Crew::new(handshakes, doorbell.clone()), doorbell }
    }

    pub fn shrink(&mut self) {
        self.handshakes.shrink();
    }

    pub fn buffer_bytes(&self) -> usize {
        self.handshakes.buffer_bytes()
    }

    fn has_handshakes_enough(&self) -> bool {
        self.handshakes.batches_out() >= HANDSHAKES_PER_THREAD * self.handshakes.threads().max(1)
    }
}

impl SocketTable {
    /// Asks the other threads to wake the event loop. Returns false if they have something for it already.
    #[inline]
    pub fn prepare_to_sleep(&self) -> bool {
        let Crews { doorbell, handshakes } = &self.crews;
        if handshakes.batches_out() == 0 {
            return true;
        }
        doorbell.set_asleep(true);
        !handshakes.has_finished()
    }

    #[inline]
    pub fn handle_wakeup(&self) {
        self.crews.doorbell.set_asleep(false);
    }

    pub(super) fn lend_for_handshake(&mut self, token: Token, limit: usize) {
        let channel = self.connections.get_mut(token).expect("it was just found").channel.lend();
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

    fn take_back(&mut self, batch: &mut Batch, node: &mut Node) {
        for Job { token, channel, work, error } in batch.jobs.drain(..) {
            // The connection may have been removed meanwhile. Dropping its channel then closes the socket.
            let Some(connection) = self.connections.get_mut(token) else { continue };
            let may_write = connection.channel.take_back(channel);
            let outcome = match (error, work) {
                (Some(error), _) => Err(error),
                (None, Work::Read { start, length, .. }) => {
                    self.handle_unopened_input(token, &batch.bytes[start..][..length], node)
                }
                (None, Work::Write { .. }) => Ok(()),
            };
            match outcome {
                Ok(()) => self.schedule(token, may_write),
                Err(error) => self.fail(token, error, node),
            }
        }
    }
}
