//! Decides whether the requests that wait to run are an overload, and shares the node out if they are.
//!
//! As in CoDel, a queue is judged by how long it stands and not by its size. While the node is behind, a *survey* notes
//! how far each connection's input reaches, with what is still in its socket. A late connection is not enough, since a
//! refusal is an error that few clients retry: a burst drains by itself, and a loader or a benchmark only sends more
//! when it is served. So an overload begins once several clients have outrun the node for some time.
//!
//! To read a socket and write to it costs as much as ten requests, and to refuse a lone request costs as much as to run
//! it. So an overloaded node does not keep its queue short. It goes round its connections as slowly as their clients
//! can bear, runs each one's share, and refuses all the rest of its input. The share is what the node has lately served
//! in such a round, divided among the connections that wait (`journal/2650`).

use std::hash::Hash;
use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::{PAUSE_THRESHOLD, SHORTEST_CLIENT_TIMEOUT};
use rustc_hash::FxHashMap;

use crate::backlog::{Backlog, BacklogSample, Pressure};

/// The least time between two surveys. Each takes a system call for each backlog, so that grows with their number.
const SURVEY_INTERVAL: Duration = Duration::from_millis(50);
const SURVEY_INTERVAL_PER_CONN: Duration = Duration::from_micros(200);
/// How long clients must outrun the node. At five times its capacity, the queue is then almost a second long.
const MAX_BURST: Duration = Duration::from_millis(700);
/// The fewest connections that make a crowd.
const CROWD_CONNS: usize = 16;
/// One reset may be a client that was killed.
const MIN_ABANDONED_CONNS: usize = 2;
/// One or two connections that outrun the node may be jobs that have borrowed an application's connections.
const MIN_CERTAIN_CONNS: usize = 3;
/// An overload ends once nothing has been refused for this long.
const CALM_PERIOD: Duration = Duration::from_secs(1);
/// How long an overloaded node takes to go round its connections.
const ROUND: Duration = Duration::from_millis(700);
/// A smaller share is saved up over several connections, since half of a pipeline is of little use to a client.
const MIN_SHARE: f32 = 16.0;
/// A larger share would make requests wait, and save nothing more.
const MAX_SHARE: f32 = 64.0;

/// Whether the connections all wait for the same thing.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Sharing {
    /// They do, and each gets a share of it.
    #[default]
    Equal,
    /// They may not. So one is refused only once its own requests are overdue.
    None,
}

/// The backlogs of the connections, each of which a `C` names.
pub struct Backlogs<C> {
    conns: FxHashMap<C, Backlog>,
    sharing: Sharing,
    /// How many connections were sure to outrun the server at the last survey, and how many of its other threads' are.
    certain: usize,
    certain_elsewhere: usize,
    /// Whether a turn has been behind since the last survey, or that survey found anything to follow.
    is_survey_due: bool,
    surveyed_at: MonoTime,
    /// The time that surveys have covered. It leaves out the node's pauses, which are no overload.
    clock: Duration,
    has_long_queue: bool,
    /// The bytes in the backlogs that may be refused, as a moving average.
    average_bytes: usize,
    /// The time in which clients have outrun the node, less the time in which they have not.
    pressure: Duration,
    /// When late connections were lately reset, by `clock`. A client that gives up has outrun the node.
    abandoned_at: Vec<Duration>,
    overloaded_until: Option<Duration>,
    /// Whether so many writers outrun the node that they cannot all be loaders.
    has_crowd_of_writers: bool,
    /// What has become of the backlogs' requests since the last survey.
    served: u32,
    has_refused: bool,
    shares: Shares,
}

/// Hands out each connection's share of a round, in requests.
#[derive(Default)]
struct Shares {
    each: f32,
    /// What connections have been due and have not run, or with a minus have run in advance.
    credit: f32,
}

impl Shares {
    fn take(&mut self) -> u32 {
        self.credit += self.each;
        let share =
            if self.credit > 0.0 { self.each.clamp(MIN_SHARE, MAX_SHARE) as u32 } else { 0 };
        self.credit = (self.credit - share as f32).min(MAX_SHARE);
        share
    }

    fn give_back(&mut self, requests: u32) {
        self.credit += requests as f32;
    }
}

impl<C: Copy + Eq + Hash> Default for Backlogs<C> {
    fn default() -> Self {
        Self::new(Sharing::default())
    }
}

impl<C: Copy + Eq + Hash> Backlogs<C> {
    /// No connection has a backlog.
    pub fn new(sharing: Sharing) -> Self {
        Self {
            conns: FxHashMap::default(),
            sharing,
            certain: 0,
            certain_elsewhere: 0,
            is_survey_due: false,
            surveyed_at: MonoTime::default(),
            clock: Duration::ZERO,
            has_long_queue: false,
            average_bytes: 0,
            pressure: Duration::ZERO,
            abandoned_at: Vec::new(),
            overloaded_until: None,
            has_crowd_of_writers: false,
            served: 0,
            has_refused: false,
            shares: Shares::default(),
        }
    }

    /// How many connections were sure to outrun the server at the last survey.
    pub fn certain_count(&self) -> usize {
        self.certain
    }

    /// The same for the server's other threads, whose connections count as evidence here too.
    pub fn set_certain_elsewhere(&mut self, count: usize) {
        self.certain_elsewhere = count;
    }

    /// Whether another survey is to follow, in its time.
    pub fn is_survey_due(&self) -> bool {
        self.is_survey_due
    }

    /// Whether requests are being refused.
    #[inline]
    pub fn is_overloaded(&self) -> bool {
        self.overloaded_until.is_some()
    }

    /// Whether clients are outrunning the server, or lately were.
    pub fn is_under_pressure(&self) -> bool {
        self.is_overloaded() || !self.pressure.is_zero()
    }

    /// Whether some backlog has lasted from one survey to the next.
    pub fn has_long_queue(&self) -> bool {
        self.has_long_queue || self.is_overloaded()
    }

    /// A connection's backlog, if any of it may be refused.
    #[inline]
    pub fn refusable(&self, conn: C) -> Option<&Backlog> {
        let backlog = self.overloaded_until.and_then(|_| self.conns.get(&conn))?;
        may_refuse(backlog, self.has_crowd_of_writers).then_some(backlog)
    }

    /// A request has been refused.
    pub fn handle_refusal(&mut self) {
        self.has_refused = true;
    }

    /// A request of the connection has run.
    pub fn handle_served(&mut self, conn: C) {
        if let Some(backlog) = self.conns.get_mut(&conn) {
            backlog.handle_served();
            self.served += u32::from(may_refuse(backlog, self.has_crowd_of_writers));
        }
    }

    /// The connection's input has run out, in its socket too.
    pub fn handle_drained(&mut self, conn: C) {
        if let Some(backlog) = self.conns.get_mut(&conn) {
            let unused = backlog.handle_drained();
            if self.sharing == Sharing::Equal {
                self.shares.give_back(unused);
            }
        }
    }

    /// The connection has been reset.
    pub fn handle_reset(&mut self, conn: C) {
        let was_overdue = |backlog: Backlog| backlog.is_late() && backlog.has_overdue_requests();
        if self.conns.remove(&conn).is_some_and(was_overdue) {
            self.abandoned_at.push(self.clock);
        }
    }

    /// Whether it is time for a survey. The server `is_behind` if it has left requests over.
    #[inline]
    pub fn wants_survey(&mut self, is_behind: bool, now: MonoTime) -> bool {
        self.is_survey_due |= is_behind;
        self.is_survey_due && (now - self.surveyed_at >= self.survey_interval())
    }

    /// An overload must be found soon. After that, one survey in each round is enough.
    fn survey_interval(&self) -> Duration {
        let longest = if self.is_overloaded() { ROUND / 3 } else { ROUND / 7 };
        (SURVEY_INTERVAL_PER_CONN * self.conns.len() as u32).clamp(SURVEY_INTERVAL, longest)
    }

    /// Returns the connections whose first request is now to be refused.
    pub fn handle_survey(
        &mut self,
        samples: impl Iterator<Item = BacklogSample<C>>,
        calm_round_trip: Duration,
        now: MonoTime,
    ) -> Vec<C> {
        let elapsed = now - std::mem::replace(&mut self.surveyed_at, now);
        let counted = elapsed.min(self.survey_interval() + PAUSE_THRESHOLD / 2);
        self.clock += counted;
        self.abandoned_at.retain(|&at| self.clock - at < SHORTEST_CLIENT_TIMEOUT);

        let mut earlier = std::mem::take(&mut self.conns);
        self.conns.reserve(earlier.len());
        let (mut findings, mut to_refuse) = (Findings::default(), Vec::new());
        let is_crowd_leaving = self.abandoned_at.len() >= CROWD_CONNS;
        self.has_crowd_of_writers |= is_crowd_leaving;
        self.has_long_queue = false;
        for sample in samples {
            let mut backlog = earlier.remove(&sample.conn).unwrap_or_default();
            let pressure = backlog.handle_survey(sample, 4 * calm_round_trip, self.clock);
            if is_crowd_leaving {
                backlog.handle_crowd_leaving();
            }
            self.has_long_queue |= backlog.is_long();
            findings.add(&backlog, pressure, sample.bytes, self.has_crowd_of_writers);
            if self.is_overloaded() && may_refuse(&backlog, self.has_crowd_of_writers) {
                backlog.limit(sample.cause, || match self.sharing {
                    Sharing::Equal => self.shares.take(),
                    Sharing::None => u32::MAX,
                });
                let is_refused = backlog.surplus(sample.offset, None).is_some();
                to_refuse.extend(is_refused.then_some(sample.conn));
            }
            self.conns.insert(sample.conn, backlog);
        }

        let served = std::mem::take(&mut self.served) as f32 * ROUND.div_duration_f32(counted);
        self.shares.each = (self.shares.each + served / findings.refusable.max(1) as f32) / 2.0;
        self.judge(&findings, counted);
        self.is_survey_due =
            !self.conns.is_empty() || self.is_under_pressure() || !self.abandoned_at.is_empty();
        to_refuse
    }

    /// Begins, prolongs or ends an overload.
    fn judge(&mut self, findings: &Findings, elapsed: Duration) {
        self.certain = findings.certain;
        let certain = if self.certain > 0 { self.certain + self.certain_elsewhere } else { 0 };
        let is_outrun = (certain >= MIN_CERTAIN_CONNS) || (findings.pressing >= CROWD_CONNS);
        self.pressure = if is_outrun {
            (self.pressure + elapsed).min(MAX_BURST)
        } else {
            self.pressure.saturating_sub(elapsed)
        };
        // The average is three surveys behind. A queue that will outlast its clients' patience does not count as draining.
        let drained_bytes = self.average_bytes.saturating_sub(findings.bytes) as f32;
        let is_draining = drained_bytes * SHORTEST_CLIENT_TIMEOUT.div_duration_f32(3 * elapsed)
            > findings.bytes as f32;
        self.average_bytes = (3 * self.average_bytes + findings.bytes) / 4;

        let begins = ((self.pressure == MAX_BURST) && !is_draining)
            || (findings.starved >= CROWD_CONNS)
            || (self.abandoned_at.len() >= MIN_ABANDONED_CONNS);
        if begins | (std::mem::take(&mut self.has_refused) && self.is_overloaded()) {
            self.overloaded_until = Some(self.clock + CALM_PERIOD);
        }
        self.overloaded_until.take_if(|until| *until <= self.clock);
        self.has_crowd_of_writers |= begins && (findings.pressing_writers >= CROWD_CONNS);
        self.has_crowd_of_writers &= self.is_overloaded();
    }
}

/// What looks like a loader is slowed down and not refused, unless it has outrun the node as one of a crowd.
#[inline]
fn may_refuse(backlog: &Backlog, has_crowd_of_writers: bool) -> bool {
    !backlog.looks_like_loader() || (has_crowd_of_writers && backlog.has_pressed())
}

/// What one survey has found. All but `bytes` are numbers of connections.
#[derive(Default)]
struct Findings {
    bytes: usize,
    refusable: usize,
    pressing: usize,
    pressing_writers: usize,
    certain: usize,
    starved: usize,
}

impl Findings {
    fn add(&mut self, backlog: &Backlog, pressure: Pressure, bytes: usize, has_crowd: bool) {
        let is_pressing = pressure != Pressure::None;
        if is_pressing || !backlog.looks_like_loader() {
            self.bytes += bytes;
        }
        self.refusable += usize::from(may_refuse(backlog, has_crowd));
        self.pressing += usize::from(is_pressing);
        self.pressing_writers += usize::from(is_pressing && backlog.looks_like_loader());
        self.certain += usize::from(pressure == Pressure::Certain);
        self.starved += usize::from(pressure == Pressure::Starved);
    }
}
