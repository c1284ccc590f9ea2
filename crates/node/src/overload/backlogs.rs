//! Dates the requests that wait to run, and decides whether their queue is an overload.
//!
//! As in CoDel, a queue is judged by how long it stands and not by its size. While the node is behind, a
//! *survey* notes how far each connection's input reaches, with what is still in its socket. A connection
//! is *late* if its first request was there a *target* ago, and *delayed* once a part of that has passed.
//!
//! A late connection is not enough, since a refusal is an error that few clients retry. A burst drains by
//! itself, and a bulk loader or a benchmark only sends more when it is served. So an overload begins only
//! on one of two kinds of evidence:
//!
//! - For a second, a crowd of late connections has been *pressing*: sending faster than it is served, or
//!   waiting for the links with a few requests. The queue as a whole is not draining.
//! - Several clients have given up on connections that had long been late.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::{PAUSE_THRESHOLD, SHORTEST_CLIENT_TIMEOUT};
use rustc_hash::FxHashMap;

use crate::ConnId;

const SURVEY_INTERVAL: Duration = Duration::from_millis(50);
/// How long a request may queue in an overload, besides [`TARGET_ROUND_TRIPS`]. A shorter queue makes
/// smaller batches, and a node that is short of CPU then serves less.
const MIN_TARGET: Duration = Duration::from_millis(250);
/// A request may wait for a probe and for a lease, however little the node has to do.
const TARGET_ROUND_TRIPS: u32 = 4;
/// How long a request for a hot slot may queue. Connections are served in turn, so the other slots wait about
/// this long times the factor of the overload.
const HOT_SLOT_TARGET: Duration = SURVEY_INTERVAL;
/// How long a crowd must press. At three times capacity, the queue is then about a second long.
const MAX_BURST: Duration = Duration::from_secs(1);
/// The fewest connections that make a crowd.
const CROWD_CONNS: usize = 16;
/// A reset counts as giving up if the connection had been late for this long.
const MIN_ABANDONED_AFTER: Duration = Duration::from_millis(500);
/// One reset may be a client that was killed.
const MIN_ABANDONED_CONNS: usize = 2;
/// Clients that have given up come back with empty connections, and need time to be late again.
const ABANDONMENT_MEMORY: Duration = SHORTEST_CLIENT_TIMEOUT;
/// An overload ends once no request has been too old for this long.
const CALM_PERIOD: Duration = Duration::from_secs(1);
/// A connection that queues this much, and has read nothing, is taken for a bulk loader.
const MIN_BULK_BYTES: usize = 8 << 10;
/// A late backlog of the first size may have filled its socket. It is flushed until it is under the second.
const MIN_FLUSHED_BYTES: usize = 256 << 10;
const MAX_CAUGHT_UP_BYTES: usize = 64 << 10;

/// One connection's backlog, as a survey finds it.
#[derive(Clone, Copy)]
pub struct BacklogSample {
    pub conn: ConnId,
    /// Where its first request begins, counting from the connection's first byte.
    pub offset: u64,
    pub bytes: usize,
    pub cause: BacklogCause,
}

/// What the first request of a backlog waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BacklogCause {
    Cpu,
    Links,
    /// A failover, or pages that are being decoded. To refuse others would not shorten that wait.
    Recovery,
}

/// How far a connection's input reached at one survey.
#[derive(Clone, Copy)]
struct Mark {
    end: u64,
    backlog_bytes: usize,
    at: Duration,
}

/// A connection that has had a backlog at every survey since the first of its marks.
#[derive(Default)]
struct Backlog {
    /// Oldest first. At most one is older than the target.
    marks: VecDeque<Mark>,
    /// The requests that begin before these offsets are late, and delayed.
    late_until: u64,
    delayed_until: u64,
    late_for: Duration,
    /// Whether all its input is refused. A full socket hides a queue at the client, whose requests look new
    /// when they arrive, however old they are.
    is_flushed: bool,
    is_large: bool,
    has_read: bool,
}

impl Backlog {
    fn is_bulk_load(&self) -> bool {
        self.is_large && !self.has_read
    }

    fn mark(
        &mut self,
        sample: BacklogSample,
        target: Duration,
        has_hot_slot: bool,
        clock: Duration,
    ) {
        self.marks.retain(|mark| mark.end > sample.offset);
        let end = sample.offset + sample.bytes as u64;
        self.marks.push_back(Mark { end, backlog_bytes: sample.bytes, at: clock });
        while self.marks.get(1).is_some_and(|mark| clock - mark.at >= target) {
            self.marks.pop_front();
        }
        let end_aged = |age| self.marks.iter().rfind(|it| clock - it.at >= age).map(|it| it.end);
        self.late_until = end_aged(target).unwrap_or(0);
        self.delayed_until =
            end_aged(if has_hot_slot { HOT_SLOT_TARGET } else { target / 2 }).unwrap_or(0);
        self.is_large |= sample.bytes >= MIN_BULK_BYTES;
    }

    fn needs_flush(&self, is_late: bool, bytes: usize) -> bool {
        if self.is_flushed {
            bytes > MAX_CAUGHT_UP_BYTES
        } else {
            is_late && bytes >= MIN_FLUSHED_BYTES
        }
    }

    /// Whether clearly more has come behind the first request than was ahead of it.
    fn has_grown(&self, bytes: usize) -> bool {
        bytes > self.marks[0].backlog_bytes / 8 * 9
    }
}

#[derive(Default)]
pub struct Backlogs {
    conns: FxHashMap<ConnId, Backlog>,
    /// Whether a turn has been behind since the last survey, or that survey found anything to follow.
    is_survey_due: bool,
    surveyed_at: MonoTime,
    /// The time that surveys have covered. It leaves out the node's pauses, which are no overload.
    clock: Duration,
    has_long_queue: bool,
    /// A moving average of the bytes in all backlogs.
    average_bytes: usize,
    /// The time in which a crowd has pressed, less the time in which none has.
    pressure: Duration,
    /// When connections were lately abandoned, by `clock`. There are at most [`CROWD_CONNS`].
    abandoned_at: VecDeque<Duration>,
    overloaded_until: Option<Duration>,
    /// A crowd that only writes looks like so many bulk loaders, until it times out.
    refuses_bulk_loads: bool,
}

impl Backlogs {
    pub fn is_overloaded(&self) -> bool {
        self.overloaded_until.is_some()
    }

    pub fn is_under_pressure(&self) -> bool {
        self.is_overloaded() || !self.pressure.is_zero()
    }

    pub fn has_long_queue(&self) -> bool {
        self.has_long_queue || self.is_overloaded()
    }

    /// Whether to refuse the request that begins at `offset`. A request for a slot that `is_hot` is refused
    /// much sooner. That keeps the queue under the target if it is enough, and so spares other slots.
    pub fn is_too_old(&self, conn: ConnId, offset: u64, is_hot: bool) -> bool {
        self.is_overloaded()
            && self.conns.get(&conn).is_some_and(|backlog| {
                let until = if is_hot { backlog.delayed_until } else { backlog.late_until };
                let is_spared = backlog.is_bulk_load() && !self.refuses_bulk_loads;
                (offset < until || backlog.is_flushed) && !is_spared
            })
    }

    pub fn handle_read(&mut self, conn: ConnId) {
        if let Some(backlog) = self.conns.get_mut(&conn) {
            backlog.has_read = true;
        }
    }

    pub fn handle_reset(&mut self, conn: ConnId) {
        if self.conns.remove(&conn).is_some_and(|it| it.late_for >= MIN_ABANDONED_AFTER) {
            self.abandoned_at.push_front(self.clock);
            self.abandoned_at.truncate(CROWD_CONNS);
        }
    }

    #[inline]
    pub fn wants_survey(&mut self, is_behind: bool, now: MonoTime) -> bool {
        self.is_survey_due |= is_behind;
        self.is_survey_due && now - self.surveyed_at >= SURVEY_INTERVAL
    }

    /// Returns the connections whose first request may now be too old.
    pub fn handle_survey(
        &mut self,
        samples: impl Iterator<Item = BacklogSample>,
        calm_round_trip: Duration,
        has_hot_slot: bool,
        now: MonoTime,
    ) -> Vec<ConnId> {
        let elapsed = (now - std::mem::replace(&mut self.surveyed_at, now)).min(PAUSE_THRESHOLD);
        self.clock += elapsed;
        self.abandoned_at.retain(|&at| self.clock - at < ABANDONMENT_MEMORY);
        let target = MIN_TARGET + TARGET_ROUND_TRIPS * calm_round_trip;

        let mut earlier = std::mem::take(&mut self.conns);
        let mut findings = Findings::default();
        for sample in samples {
            let mut backlog = earlier.remove(&sample.conn).unwrap_or_default();
            backlog.mark(sample, target, has_hot_slot, self.clock);
            let is_late =
                sample.offset < backlog.late_until && sample.cause != BacklogCause::Recovery;
            backlog.late_for = if is_late { backlog.late_for + elapsed } else { Duration::ZERO };
            backlog.is_flushed = self.is_overloaded() && backlog.needs_flush(is_late, sample.bytes);
            findings.add(sample, &backlog, !self.refuses_bulk_loads);
            self.conns.insert(sample.conn, backlog);
        }
        self.judge(&findings, elapsed);
        self.has_long_queue = !findings.delayed.is_empty();
        self.is_survey_due =
            !self.conns.is_empty() || self.is_under_pressure() || !self.abandoned_at.is_empty();
        if self.is_overloaded() { findings.delayed } else { Vec::new() }
    }

    /// Begins, prolongs or ends an overload.
    fn judge(&mut self, findings: &Findings, elapsed: Duration) {
        let is_crowd_pressing = findings.pressing_conns >= CROWD_CONNS;
        self.pressure = if is_crowd_pressing {
            (self.pressure + elapsed).min(MAX_BURST)
        } else {
            self.pressure.saturating_sub(elapsed)
        };
        let is_draining = findings.bytes < self.average_bytes;
        self.average_bytes = (7 * self.average_bytes + findings.bytes) / 8;

        let begins = (self.pressure == MAX_BURST && !is_draining)
            || self.abandoned_at.len() >= MIN_ABANDONED_CONNS;
        if begins || (self.is_overloaded() && findings.has_refusable) {
            self.overloaded_until = Some(self.clock + CALM_PERIOD);
        }
        self.overloaded_until.take_if(|until| *until <= self.clock);
        self.refuses_bulk_loads |= self.abandoned_at.len() == CROWD_CONNS;
        self.refuses_bulk_loads &= self.is_overloaded();
    }
}

/// What one survey has found.
#[derive(Default)]
struct Findings {
    bytes: usize,
    /// The connections whose first request is delayed.
    delayed: Vec<ConnId>,
    /// Whether refusals would shorten the wait of one of those.
    has_refusable: bool,
    pressing_conns: usize,
}

impl Findings {
    fn add(&mut self, sample: BacklogSample, backlog: &Backlog, spares_bulk_loads: bool) {
        let is_delayed = sample.offset < backlog.delayed_until;
        self.delayed.extend(is_delayed.then_some(sample.conn));
        if backlog.is_bulk_load() && spares_bulk_loads {
            return;
        }
        self.bytes += sample.bytes;
        self.has_refusable |= is_delayed && sample.cause != BacklogCause::Recovery;
        // A pooled connection has one request at a time, so its backlog never grows. Its queue is in the
        // client, and a refusal lets the next request through. That gains nothing unless the links are full.
        let may_be_pooled = sample.cause == BacklogCause::Links && sample.bytes < MIN_BULK_BYTES;
        let presses = may_be_pooled || backlog.has_grown(sample.bytes);
        self.pressing_conns += usize::from(!backlog.late_for.is_zero() && presses);
    }
}
