//! Decides whether the requests that wait to run are an overload.
//!
//! As in CoDel, a queue is judged by how long it stands and not by its size. While the node is behind, a
//! *survey* notes how far each connection's input reaches, with what is still in its socket.
//!
//! A late connection is not enough, since a refusal is an error that few clients retry. A burst drains by
//! itself, and a bulk loader or a benchmark only sends more when it is served. So an overload begins only
//! on one of four kinds of evidence:
//!
//! - For a second, a crowd of late connections has been *pressing*: sending faster than it is served, or
//!   waiting for the links with a few requests. The queue as a whole is not draining.
//! - For a second, a few interactive clients have been *flooded*: their backlogs grow, or their sockets stay full.
//! - A crowd is *starved*: none of its requests has run for as long as a request may be held. Costly requests
//!   make such a queue with few bytes (`journal/1406`).
//! - Several clients have given up on connections that had long been late.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::{PAUSE_THRESHOLD, SHORTEST_CLIENT_TIMEOUT};
use rustc_hash::FxHashMap;

use super::backlog::{AgeLimits, Backlog, BacklogSample, RoundLength};
use super::quota::{Quota, Visit};
use crate::ConnId;

const SURVEY_INTERVAL: Duration = Duration::from_millis(50);
/// With this many backlogs, surveys come half as often.
const MANY_BACKLOGS: usize = 128;
/// How long a crowd must press. At three times capacity, the queue is then about a second long.
const MAX_BURST: Duration = Duration::from_secs(1);
/// The fewest connections that make a crowd.
const CROWD_CONNS: usize = 16;
/// One flooded connection may be a job that has borrowed an application's connection.
const MIN_FLOODED_CONNS: usize = 3;
/// A reset counts as giving up if the connection had been late for this long.
const MIN_ABANDONED_AFTER: Duration = Duration::from_millis(500);
/// One reset may be a client that was killed.
const MIN_ABANDONED_CONNS: usize = 2;
/// Clients that have given up come back with empty connections, and need time to be late again.
const ABANDONMENT_MEMORY: Duration = SHORTEST_CLIENT_TIMEOUT;
/// An overload ends once no request has been too old, or been refused, for this long.
const CALM_PERIOD: Duration = Duration::from_secs(1);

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
    quota: Quota,
    /// Whether a request has been refused since the last survey.
    has_refused: bool,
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
        self.refusable(conn).is_some_and(|backlog| offset < backlog.too_old_until(is_hot))
    }

    pub fn begin_visit(&mut self, conn: ConnId, input: Range<u64>) -> Visit {
        let Some(backlog) = self.refusable(conn) else { return Visit::whole(input) };
        let start = backlog.too_old_until(false).clamp(input.start, input.end);
        let taken_bytes = self.quota.take((input.end - start) as usize);
        Visit { runs: start..start + taken_bytes as u64, end: input.end }
    }

    pub fn handle_refusal(&mut self) {
        self.has_refused = true;
    }

    /// A connection's backlog, if any of it may be refused.
    fn refusable(&self, conn: ConnId) -> Option<&Backlog> {
        let backlog = self.overloaded_until.and_then(|_| self.conns.get(&conn))?;
        (self.refuses_bulk_loads || !backlog.is_bulk_load()).then_some(backlog)
    }

    pub fn handle_read(&mut self, conn: ConnId) {
        if let Some(backlog) = self.conns.get_mut(&conn) {
            backlog.handle_read();
        }
    }

    pub fn handle_drained(&mut self, conn: ConnId) {
        if let Some(backlog) = self.conns.get_mut(&conn) {
            backlog.handle_drained();
        }
    }

    pub fn handle_reset(&mut self, conn: ConnId) {
        let late_since = self.conns.remove(&conn).and_then(|backlog| backlog.late_since());
        if late_since.is_some_and(|since| self.clock - since >= MIN_ABANDONED_AFTER) {
            self.abandoned_at.push_front(self.clock);
            self.abandoned_at.truncate(CROWD_CONNS);
        }
    }

    #[inline]
    pub fn wants_survey(&mut self, is_behind: bool, now: MonoTime) -> bool {
        self.is_survey_due |= is_behind;
        self.is_survey_due && now - self.surveyed_at >= self.survey_interval()
    }

    /// A survey makes a system call for each backlog.
    fn survey_interval(&self) -> Duration {
        if self.conns.len() < MANY_BACKLOGS { SURVEY_INTERVAL } else { 2 * SURVEY_INTERVAL }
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
        let limits = AgeLimits::new(calm_round_trip);

        let mut earlier = std::mem::take(&mut self.conns);
        let mut findings = Findings::default();
        for sample in samples {
            let mut backlog = earlier.remove(&sample.conn).unwrap_or_default();
            let signs = backlog.handle_survey(sample, limits, has_hot_slot, self.clock);
            findings.long.extend(signs.is_long.then_some(sample.conn));
            if self.refuses_bulk_loads || !backlog.is_bulk_load() {
                findings.bytes += sample.bytes;
                findings.needs_refusals |= signs.needs_refusals;
                findings.pressing_conns += usize::from(signs.is_pressing);
                findings.flooded_conns += usize::from(signs.is_flooded);
                findings.starved_conns += usize::from(signs.is_starved);
                findings.rounds.push(signs.round);
            }
            self.conns.insert(sample.conn, backlog);
        }
        self.judge(&mut findings, elapsed);
        self.has_long_queue = !findings.long.is_empty();
        self.is_survey_due =
            !self.conns.is_empty() || self.is_under_pressure() || !self.abandoned_at.is_empty();
        if self.is_overloaded() { findings.long } else { Vec::new() }
    }

    /// Begins, prolongs or ends an overload.
    fn judge(&mut self, findings: &mut Findings, elapsed: Duration) {
        let is_crowd_pressing =
            findings.pressing_conns >= CROWD_CONNS || findings.flooded_conns >= MIN_FLOODED_CONNS;
        self.pressure = if is_crowd_pressing {
            (self.pressure + elapsed).min(MAX_BURST)
        } else {
            self.pressure.saturating_sub(elapsed)
        };
        let is_draining = findings.bytes < self.average_bytes;
        self.average_bytes = (7 * self.average_bytes + findings.bytes) / 8;

        let begins = (self.pressure == MAX_BURST && !is_draining)
            || findings.starved_conns >= CROWD_CONNS
            || self.abandoned_at.len() >= MIN_ABANDONED_CONNS;
        let has_refused = std::mem::take(&mut self.has_refused);
        if begins || (self.is_overloaded() && (findings.needs_refusals || has_refused)) {
            self.overloaded_until = Some(self.clock + CALM_PERIOD);
        }
        self.overloaded_until.take_if(|until| *until <= self.clock);
        self.refuses_bulk_loads |= self.abandoned_at.len() == CROWD_CONNS;
        self.refuses_bulk_loads &= self.is_overloaded();
        if self.is_overloaded() {
            self.quota.adapt(findings.round_length(), elapsed);
        } else {
            self.quota = Quota::default();
        }
    }
}

/// What one survey has found.
#[derive(Default)]
struct Findings {
    /// The connections with a long backlog.
    long: Vec<ConnId>,
    /// The rest leaves out the bulk loads that are spared.
    bytes: usize,
    needs_refusals: bool,
    pressing_conns: usize,
    flooded_conns: usize,
    starved_conns: usize,
    rounds: Vec<RoundLength>,
}

impl Findings {
    /// A few connections may be slow for reasons of their own, such as costly requests.
    fn round_length(&mut self) -> RoundLength {
        self.rounds.sort_unstable();
        self.rounds.get(self.rounds.len() * 3 / 4).copied().unwrap_or(RoundLength::Short)
    }
}
