//! A client's replies, in order. One that waits for a write to be saved holds back all after it,
//! while the requests after it go ahead and run.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::timeouts::REPLY_TIMEOUT;
use cluster::{LaneId, MonoTime};
use probes::{RarePath, reach};

use super::ClientStats;
use crate::buffer::ByteQueue;
use crate::lanes::{GateState, Lanes, ReplyGate};

/// How long replies wait for the rest of their pipeline.
const PIPELINE_COALESCE_DELAY: Duration = Duration::from_millis(5);

/// Unlike every other error, this one does not mean that nothing happened.
const UNCERTAIN_ERROR: &[u8] =
    b"-UNCERTAIN a node failed while this write was being saved: it may or may not take effect\r\n";
const UNCONFIRMED_ERROR: &[u8] = b"-TRYAGAIN a node failed while this read was being confirmed\r\n";

#[derive(Default)]
pub struct ReplyQueue {
    bytes: ByteQueue,
    /// How many of the bytes may be sent.
    released: usize,
    /// When the request came whose reply is the first of those.
    released_since: MonoTime,
    held: VecDeque<HeldReply>,
    /// The conditions of the holds, in order, and then those of the request under way.
    gates: VecDeque<ReplyGate>,
    current_request_gates: usize,
}

/// A reply that waits, and the replies after it that wait only for it.
struct HeldReply {
    length: usize,
    following_bytes: usize,
    gates: usize,
    since: MonoTime,
}

impl ReplyQueue {
    /// Where the next reply is written.
    #[inline]
    pub fn tail_mut(&mut self) -> &mut Vec<u8> {
        self.bytes.tail_mut()
    }

    /// The bytes that have yet to be sent, released or not.
    #[inline]
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn held_count(&self) -> usize {
        self.held.len()
    }

    pub fn capacity(&self) -> usize {
        self.bytes.capacity()
            + self.held.capacity() * (size_of::<HeldReply>() + size_of::<ReplyGate>())
    }

    /// The request under way has run a transaction that its reply must wait for.
    #[inline]
    pub fn add_gate(&mut self, gate: ReplyGate) {
        self.gates.push_back(gate);
        self.current_request_gates += 1;
    }

    /// The request under way is a sweep, with a condition for every few hundred keys that it has
    /// passed. Those of its reads that are met need not be kept.
    pub fn forget_met_reads(&mut self, lanes: &Lanes) {
        let earlier = self.gates.len() - self.current_request_gates;
        while let Some(gate) = self.gates.get(earlier)
            && !gate.wrote
            && lanes.check_gate(gate) == GateState::Open
        {
            self.gates.remove(earlier);
            self.current_request_gates -= 1;
        }
    }

    /// The request under way has its reply, of `length` bytes. Tells whether that has to wait on
    /// its own account.
    #[inline]
    pub fn finish(&mut self, length: usize, since: MonoTime) -> bool {
        let gates = std::mem::take(&mut self.current_request_gates);
        match self.held.back_mut() {
            _ if gates > 0 => {
                self.held.push_back(HeldReply { length, following_bytes: 0, gates, since });
            }
            Some(last) => last.following_bytes += length,
            None => self.release_bytes(length, since),
        }
        gates > 0
    }

    /// Releases the replies whose wait is over, and names the lane that the next one waits for.
    pub fn release(
        &mut self,
        lanes: &Lanes,
        now: MonoTime,
        stats: &mut ClientStats,
    ) -> Option<LaneId> {
        // Errors take their replies' places all at once, since what follows them may be megabytes.
        let (mut errors, mut offset, mut awaited) = (Vec::new(), self.released, None);
        while let Some(hold) = self.held.front() {
            let gates = || self.gates.range(..hold.gates);
            let wrote = gates().any(|gate| gate.wrote);
            let unmet =
                gates().map(|c| (c.lane, lanes.check_gate(c))).find(|(_, v)| *v != GateState::Open);
            let length = match unmet {
                Some((lane, GateState::Pending)) if now - hold.since < REPLY_TIMEOUT => {
                    awaited = Some(lane);
                    break;
                }
                Some(_) => {
                    reach(if wrote { RarePath::WriteUncertain } else { RarePath::ReadUnconfirmed });
                    let error = if wrote { UNCERTAIN_ERROR } else { UNCONFIRMED_ERROR };
                    errors.push((offset..offset + hold.length, error));
                    stats.refusals += 1;
                    error.len()
                }
                None => {
                    stats.record(wrote, now - hold.since, 1);
                    hold.length
                }
            };
            let HeldReply { following_bytes, gates, since, .. } = *hold;
            offset += hold.length + following_bytes;
            self.release_bytes(length + following_bytes, since);
            self.gates.drain(..gates);
            self.held.pop_front();
        }
        self.bytes.replace(&errors);
        awaited
    }

    /// Until when the released replies had better wait for the next, which came in with them and
    /// will soon be saved: one write for a pipeline costs both ends less than several.
    #[inline]
    pub fn coalesces_until(&self) -> Option<MonoTime> {
        let next = self.held.front().filter(|next| next.since <= self.released_since)?;
        Some(next.since + PIPELINE_COALESCE_DELAY)
    }

    #[inline]
    pub fn output(&self) -> &[u8] {
        &self.bytes.bytes()[..self.released]
    }

    #[inline]
    pub fn handle_written(&mut self, bytes: usize) {
        self.released -= bytes;
        self.bytes.consume(bytes);
    }

    #[inline]
    fn release_bytes(&mut self, bytes: usize, since: MonoTime) {
        if self.released == 0 {
            self.released_since = since;
        }
        self.released += bytes;
    }

    pub fn shrink_buffers(&mut self) {
        self.bytes.shrink();
        self.held.shrink_to(4);
        self.gates.shrink_to(4);
    }
}
