//! The connections at one port that have yet to show a credential, or at `--http` to be answered.
//!
//! Anyone can open these, so all their resources are bounded: descriptors, memory, lifetime, and
//! their share of the loop. A bound must not become a way to keep others out, so a newcomer is
//! never refused because others came first. Instead the source that has the most connections loses
//! one, and sources are read round robin (fair queuing). This is sans-IO, so every port can use it.
//!
//! ```text
//!  insert --> silent --input--> unread --read--> started --> remove
//!                                          '-- ready <--input--'
//! ```
//!
//! Silent and started connections have separate bounds. A silent connection costs only a file, and a
//! flood of them must not displace a handshake that is under way.

mod fair_queue;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::HANDSHAKE_SLICE;
use runtime::logging::LogThrottle;

use self::fair_queue::{PerSourceQueue, SourceAddress};
use crate::limits::PortLimits;

/// A connection's next few reads after its first go ahead of those of its source's chatterers.
const PRIORITY_READS: std::ops::RangeInclusive<u32> = 1..=5;
/// Once a source's oldest unread connection has waited this long, its newest is read instead (adaptive LIFO).
/// In order of arrival, everyone behind a standing flood would wait until they had given up. Clients
/// commonly allow a second for the whole handshake.
const MAX_WAIT_IN_ORDER: Duration = Duration::from_millis(500);
/// Added to a position in the ready queue, this puts it behind every one of the [`PRIORITY_READS`].
const LOW_PRIORITY_OFFSET: u64 = 1 << 63;

/// One port's pending connections. Each is identified by a number, which must rise with arrival time.
pub struct PendingConnections {
    limits: PortLimits,
    entries: BTreeMap<usize, PendingEntry>,
    /// The connections that have sent nothing, oldest first.
    silent: PerSourceQueue,
    /// The connections that have been read, and so may hold memory, least recently read first.
    started: PerSourceQueue,
    /// The connections that have input, and have never been read.
    unread: PerSourceQueue,
    /// The started connections that have more input. They stay in `started` too.
    ready: PerSourceQueue,
    /// Those two queues take turns, so that a handshake waits in line once, and not for each of its steps.
    is_turn_of_ready: bool,
    /// Whether there is no capacity to begin a handshake.
    holds_newcomers: bool,
    next_position: u64,
    slice_ends: Option<MonoTime>,
    last_slice_ended: MonoTime,
    warnings: LogThrottle,
}

struct PendingEntry {
    source: SourceAddress,
    arrived: MonoTime,
    reads: u32,
    /// The position in `silent` until there is input, and in `started` after the first read.
    position: Option<u64>,
    /// The source under which the connection is in `unread` or `ready`, and its position there.
    in_line: Option<(SourceAddress, u64)>,
}

impl PendingConnections {
    /// A port with no connections yet.
    pub fn new(limits: PortLimits) -> Self {
        Self {
            limits,
            entries: BTreeMap::new(),
            silent: PerSourceQueue::default(),
            started: PerSourceQueue::default(),
            unread: PerSourceQueue::default(),
            ready: PerSourceQueue::default(),
            is_turn_of_ready: false,
            holds_newcomers: false,
            next_position: 0,
            slice_ends: None,
            last_slice_ended: MonoTime::default(),
            warnings: LogThrottle::default(),
        }
    }

    /// Adds a connection. Call [`Self::next_to_close`] before the next is added.
    pub fn insert(&mut self, id: usize, from: IpAddr, now: MonoTime) {
        let source = SourceAddress::of(from);
        self.next_position += 1;
        self.silent.insert(source, self.next_position, id);
        let position = Some(self.next_position);
        self.entries
            .insert(id, PendingEntry { source, arrived: now, reads: 0, position, in_line: None });
    }

    /// Forgets a connection, if it is here.
    pub fn remove(&mut self, id: usize) {
        self.leave_line(id);
        let Some(entry) = self.entries.remove(&id) else { return };
        let queue = if entry.reads == 0 { &mut self.silent } else { &mut self.started };
        queue.remove(entry.source, entry.position);
    }

    /// Puts a connection in line to be read, if it is here and not in line already.
    pub fn mark_ready(&mut self, id: usize) {
        let entry = self.entries.get_mut(&id).filter(|entry| entry.in_line.is_none());
        let Some(entry) = entry else { return };
        let line = if entry.reads == 0 {
            self.silent.remove(entry.source, entry.position.take());
            &mut self.unread
        } else {
            &mut self.ready
        };
        self.next_position += 1;
        let offset = if PRIORITY_READS.contains(&entry.reads) { 0 } else { LOW_PRIORITY_OFFSET };
        let position = self.next_position + offset;
        entry.in_line = Some((entry.source, position));
        line.insert(entry.source, position, id);
    }

    /// Says whether connections that have never been read must wait. Their input then stays in the
    /// kernel, and the choice of who is next is made as late as it can be.
    pub fn hold_newcomers(&mut self, holds: bool) {
        self.holds_newcomers = holds;
    }

    /// The next connection to read. `None` ends the slice: do the loop's other work first.
    ///
    /// A slice lasts half as long as that other work did. So a flood adds little to the latency of
    /// a loop with short turns, and one with long turns still lets many connections in at a time.
    pub fn next_ready(&mut self, now: MonoTime) -> Option<usize> {
        let share =
            ((now - self.last_slice_ended) / 2).min(HANDSHAKE_SLICE).max(self.limits.min_slice);
        let has_time = now < *self.slice_ends.get_or_insert(now + share);
        let Some(id) = has_time.then(|| self.next_in_line(now)).flatten() else {
            self.slice_ends = None;
            self.last_slice_ended = now;
            return None;
        };
        self.leave_line(id);
        let entry = self.entries.get_mut(&id).expect("every queued connection has an entry");
        self.started.remove(entry.source, entry.position);
        self.next_position += 1;
        self.started.insert(entry.source, self.next_position, id);
        entry.position = Some(self.next_position);
        entry.reads = entry.reads.saturating_add(1);
        Some(id)
    }

    fn has_newcomer(&self) -> bool {
        self.unread.len() > 0 && !self.holds_newcomers
    }

    fn next_in_line(&mut self, now: MonoTime) -> Option<usize> {
        let takes_newcomer = match (self.has_newcomer(), self.ready.len() > 0) {
            (true, true) => {
                self.is_turn_of_ready = !self.is_turn_of_ready;
                self.is_turn_of_ready
            }
            (has_newcomer, _) => has_newcomer,
        };
        if takes_newcomer { self.next_newcomer(now) } else { Some(self.ready.next_in_turn()?.0) }
    }

    /// In a crowd of sources, a round of them all may take longer than their clients wait, and every
    /// handshake would begin too late (journal/870). So the sources that are late share one turn.
    fn next_newcomer(&mut self, now: MonoTime) -> Option<usize> {
        loop {
            let (first, last) = self.unread.next_in_turn()?;
            let is_late = |id| now - self.entries[&id].arrived > MAX_WAIT_IN_ORDER;
            if !is_late(first) {
                return Some(first);
            }
            let (source, _) = self.entries[&first].in_line.expect("it is in line");
            if !is_late(last) || source == SourceAddress::LATECOMERS {
                return Some(last);
            }
            for (position, id) in self.unread.take_source(source) {
                self.unread.insert(SourceAddress::LATECOMERS, position, id);
                let entry = self.entries.get_mut(&id).expect("it is in line");
                entry.in_line = Some((SourceAddress::LATECOMERS, position));
            }
        }
    }

    fn leave_line(&mut self, id: usize) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let Some((source, position)) = entry.in_line.take() else { return };
        let line = if entry.reads == 0 { &mut self.unread } else { &mut self.ready };
        line.remove(source, Some(position));
    }

    /// A connection to close, and then remove: it is out of time, or a bound has been passed.
    /// `spare_files` are descriptors that the port may use for now, beyond its own.
    pub fn next_to_close(&mut self, now: MonoTime, spare_files: usize) -> Option<usize> {
        let (&oldest, entry) = self.entries.first_key_value()?;
        if entry.arrived + self.limits.timeout <= now {
            return Some(oldest);
        }
        let PortLimits { port, total, silent, started, .. } = self.limits;
        let id = if self.silent.len() > silent + spare_files {
            self.silent.first_of_largest()
        } else if self.started.len() > started {
            self.started.first_of_largest()
        } else if self.entries.len() > total + spare_files {
            self.most_expendable()
        } else {
            None
        }?;
        if self.warnings.allows(now) {
            let source = self.entries[&id].source;
            tracing::warn!("too many unfinished connections at {port}: closing some from {source}");
        }
        Some(id)
    }

    /// A connection to close because the process is out of files, if there are enough here to be
    /// the cause of that.
    pub fn surplus(&self) -> Option<usize> {
        self.most_expendable().filter(|_| self.entries.len() > fair_queue::USUAL_BURST)
    }

    /// The time of the next timeout, or a time in the past if a connection is ready.
    pub fn deadline(&self) -> Option<MonoTime> {
        let (_, oldest) = self.entries.first_key_value()?;
        Some(if self.ready.len() > 0 || self.has_newcomer() {
            MonoTime::default()
        } else {
            oldest.arrived + self.limits.timeout
        })
    }

    /// The connection to close first, from the queue with the largest source. Among those in line that
    /// is the last, since the first may be a handshake under way.
    fn most_expendable(&self) -> Option<usize> {
        let candidates = [
            (&self.unread, self.unread.last_of_largest()),
            (&self.ready, self.ready.last_of_largest()),
            (&self.started, self.started.first_of_largest()),
            (&self.silent, self.silent.first_of_largest()),
        ];
        candidates.into_iter().max_by_key(|(queue, _)| (queue.largest_bursts(), queue.len()))?.1
    }
}
