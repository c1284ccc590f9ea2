//! Shares the thread among connections by CPU time, with weighted fair queueing.
//!
//! While every request runs in the turn in which it arrives, connections go first come, first served,
//! and nothing here is used. Once requests are left over, the node is *contended*. Each connection is
//! then charged for the time that it uses, on a virtual clock that advances as if all the queued
//! connections were running side by side. A connection that is little ahead of that clock, and whose
//! next request looks cheap, still runs at once. Any other waits here, and the one whose request would
//! finish first in virtual time goes first. Journal 040 has the measurements.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use cluster::WorkClocks;

use crate::ConnId;

/// How far ahead of the virtual clock a connection may get without queueing.
const QUANTUM_US: u64 = 500;

/// Times a connection's runs, leaving out the pauses in which the process was preempted. Behind 300
/// busy connections, each millisecond that is charged wrongly would cost a client 300 ms.
pub struct RunTimer {
    stopwatch_us: fn() -> u64,
    cpu_time_us: fn() -> u64,
    /// The CPU clock is a system call, so one reading serves all the runs that start within a quantum.
    cpu_reading_us: u64,
    cpu_read_at_us: u64,
    began_us: u64,
}

impl RunTimer {
    pub fn new(WorkClocks { stopwatch_us, cpu_time_us }: WorkClocks) -> Self {
        Self { stopwatch_us, cpu_time_us, cpu_reading_us: 0, cpu_read_at_us: 0, began_us: 0 }
    }

    pub fn start(&mut self) {
        self.began_us = (self.stopwatch_us)();
        if self.began_us > self.cpu_read_at_us + QUANTUM_US {
            (self.cpu_reading_us, self.cpu_read_at_us) = ((self.cpu_time_us)(), self.began_us);
        }
    }

    pub fn elapsed_us(&self) -> u64 {
        match (self.stopwatch_us)() - self.began_us {
            short_us @ ..QUANTUM_US => short_us,
            long_us => long_us.min((self.cpu_time_us)().saturating_sub(self.cpu_reading_us)),
        }
    }
}

/// A reading of the virtual clock, in microseconds.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct VirtualTime(u64);

#[derive(Default)]
pub struct FairQueue {
    now: VirtualTime,
    /// The time that has yet to advance the clock. Beside thousands of connections, a run is worth under a microsecond.
    remainder_us: u64,
    queue: BinaryHeap<Reverse<QueuedConn>>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct QueuedConn {
    finish: VirtualTime,
    start: VirtualTime,
    conn: ConnId,
}

impl FairQueue {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn len(&self) -> usize {
        self.queue.len()
    }

    /// How long a connection that has been charged until `charged` may run without queueing.
    pub fn allowance_us(&self, charged: VirtualTime) -> u64 {
        QUANTUM_US.saturating_sub(charged.0.saturating_sub(self.now.0))
    }

    /// Charges a connection for a run. A connection earns no credit for having been idle.
    pub fn charge(&mut self, charged: &mut VirtualTime, took_us: u64) {
        charged.0 = self.now.max(*charged).0 + took_us;
        let (total_us, sharers) = (self.remainder_us + took_us, self.queue.len() as u64 + 1);
        self.now.0 += total_us / sharers;
        self.remainder_us = total_us % sharers;
    }

    pub fn push(&mut self, conn: ConnId, charged: VirtualTime, expected_us: u64) {
        let start = self.now.max(charged);
        let finish = VirtualTime(start.0 + expected_us);
        self.queue.push(Reverse(QueuedConn { finish, start, conn }));
    }

    /// How long the next connection's request is expected to take.
    pub fn next_cost_us(&self) -> Option<u64> {
        self.queue.peek().map(|Reverse(next)| next.finish.0 - next.start.0)
    }

    pub fn pop(&mut self) -> Option<ConnId> {
        let Reverse(next) = self.queue.pop()?;
        self.now = self.now.max(next.start);
        Some(next.conn)
    }

    /// Forgets the connections that have closed.
    pub fn retain(&mut self, is_open: impl Fn(ConnId) -> bool) {
        self.queue.retain(|Reverse(queued)| is_open(queued.conn));
        self.queue.shrink_to(2 * self.queue.len());
    }
}
