//! One connection's requests that wait to run, and which of them an overloaded node refuses.
//!
//! A request's age is known from the *marks* of the surveys that saw it. How long it may wait is a
//! trade-off (journal/910). A connection's requests are read and answered together, so a long queue makes
//! large batches, which cost far less. But a queue that outgrows its socket goes on in the client, where it
//! cannot be dated. So a connection may keep one batch for long, and anything more only briefly.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::timeouts::REQUEST_HOLD_TIMEOUT;

use crate::ConnId;

/// A backlog of this size makes an efficient batch.
pub const BATCH_BYTES: usize = 8 << 10;
/// A backlog of this size may have filled its socket, whose default buffer holds little more.
const FULL_BYTES: usize = 32 << 10;
/// A loader that is fed through a pipe sends pieces of twice this size or more, however slowly.
const MAX_SINGLE_WRITE_BYTES: usize = 2 << 10;
/// A connection can count as interactive once its input has run out this often.
const MIN_INTERACTIVE_DRAINS: u64 = 16;

/// The ages at which a request that has yet to run is judged differently.
#[derive(Clone, Copy)]
pub struct AgeLimits {
    /// A request for a hot slot is refused. Connections are served in turn, so the other slots wait about
    /// this long times the factor of the overload.
    hot: Duration,
    /// A request with a whole batch behind it is refused.
    surplus: Duration,
    /// The request counts as evidence of an overload. One that waits for the links is refused, since there
    /// a larger batch saves nothing.
    late: Duration,
    /// Any request is refused.
    overdue: Duration,
}

impl AgeLimits {
    pub fn new(calm_round_trip: Duration) -> Self {
        // A request may wait for a probe and for a lease, however little the node has to do.
        let limit = |ms| Duration::from_millis(ms) + 4 * calm_round_trip;
        Self {
            hot: Duration::from_millis(50),
            surplus: limit(100),
            late: limit(250),
            overdue: limit(500),
        }
    }
}

/// One connection's backlog, as a survey finds it.
#[derive(Clone, Copy)]
pub struct BacklogSample {
    pub conn: ConnId,
    /// Where its first request begins, counting from the connection's first byte.
    pub offset: u64,
    pub bytes: usize,
    pub cause: BacklogCause,
    /// How often the connection's input has run out, and its offset when it last did.
    pub drains: u64,
    pub drained_offset: u64,
}

impl BacklogSample {
    /// Whether the client has been sending requests as they arose, in pieces of under `bytes`, as one that
    /// multiplexes an application's requests does. A bulk job or a deep benchmark sends much from its start.
    fn is_interactive(&self, bytes: usize) -> bool {
        self.drains >= MIN_INTERACTIVE_DRAINS && self.drained_offset / self.drains < bytes as u64
    }
}

/// What the first request of a backlog waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BacklogCause {
    Cpu,
    Links,
    /// A failover, or pages that are being decoded. To refuse others would not shorten that wait.
    Recovery,
}

/// What a backlog says about its node.
#[derive(Clone, Copy)]
pub struct BacklogSigns {
    /// It is long enough for its requests to be looked at one by one.
    pub is_long: bool,
    /// In an overload, refusals keep it from growing.
    pub needs_refusals: bool,
    /// It is late, and its client asks for more than it gets.
    pub is_pressing: bool,
    /// An interactive client's backlog is late and growing, or has filled its socket and grows unseen.
    pub is_flooded: bool,
    /// Its first request has waited for the thread for longer than a request may be held.
    pub is_starved: bool,
    pub round: RoundLength,
}

/// How long a connection waits between two visits of the node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RoundLength {
    Short,
    FillsSockets,
    Late,
    Overdue,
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
pub struct Backlog {
    /// Oldest first. At most one is older than the overdue limit.
    marks: VecDeque<Mark>,
    /// An overloaded node refuses the requests that begin before the first offset, or before the second if
    /// their slot is hot.
    refused_until: u64,
    hot_until: u64,
    late_since: Option<Duration>,
    full_since: Option<Duration>,
    /// The offset of the first request, and since when that has waited for the thread.
    unserved: Option<(u64, Duration)>,
    /// Whether an overloaded node refuses all its input. The requests that have queued in the client look
    /// new when they arrive, however old they are.
    is_flushed: bool,
    /// Whether it has been large, and its client has not been sending one request at a time.
    looks_bulky: bool,
    has_read: bool,
}

impl Backlog {
    pub fn is_bulk_load(&self) -> bool {
        self.looks_bulky && !self.has_read
    }

    pub fn late_since(&self) -> Option<Duration> {
        self.late_since
    }

    /// The requests that begin before this offset are too old.
    #[inline]
    pub fn too_old_until(&self, is_hot: bool) -> u64 {
        match is_hot {
            _ if self.is_flushed => u64::MAX,
            true => self.hot_until,
            false => self.refused_until,
        }
    }

    pub fn handle_read(&mut self) {
        self.has_read = true;
    }

    /// The input has ended with a whole request, as it seldom does while the client has more to send.
    pub fn handle_drained(&mut self) {
        self.full_since = None;
        self.is_flushed = false;
    }

    pub fn handle_survey(
        &mut self,
        sample: BacklogSample,
        limits: AgeLimits,
        has_hot_slot: bool,
        clock: Duration,
    ) -> BacklogSigns {
        let end = sample.offset + sample.bytes as u64;
        self.marks.retain(|mark| mark.end > sample.offset);
        self.marks.push_back(Mark { end, backlog_bytes: sample.bytes, at: clock });
        while self.marks.get(1).is_some_and(|mark| clock - mark.at >= limits.overdue) {
            self.marks.pop_front();
        }
        let [hot, surplus, late, overdue] =
            [limits.hot, limits.surplus, limits.late, limits.overdue]
                .map(|age| self.marks.iter().rfind(|mark| clock - mark.at >= age).copied());
        let end_of = |mark: Option<Mark>| mark.map_or(0, |mark| mark.end);
        self.hot_until = end_of(hot);
        self.refused_until = match sample.cause {
            BacklogCause::Links => end_of(late),
            // To refuse the hot slot may be enough, and then the others lose nothing.
            BacklogCause::Cpu if !has_hot_slot => {
                end_of(surplus).min(end.saturating_sub(BATCH_BYTES as u64)).max(end_of(overdue))
            }
            BacklogCause::Cpu | BacklogCause::Recovery => end_of(overdue),
        };

        let is_refusable = sample.cause != BacklogCause::Recovery;
        let since = |since: Option<Duration>, holds: bool| {
            (holds && is_refusable).then(|| since.unwrap_or(clock))
        };
        // A flush empties the socket faster than the client's queue can refill it.
        let full_bytes = if self.is_flushed { BATCH_BYTES } else { FULL_BYTES };
        self.full_since = since(self.full_since, sample.bytes >= full_bytes);
        self.late_since = since(self.late_since, late.is_some());
        self.is_flushed = self.full_since.is_some_and(|since| clock - since >= limits.late);
        self.looks_bulky |=
            sample.bytes >= BATCH_BYTES && !sample.is_interactive(MAX_SINGLE_WRITE_BYTES);

        let unserved = self.unserved.filter(|&(offset, _)| offset == sample.offset);
        self.unserved =
            (sample.cause == BacklogCause::Cpu).then(|| unserved.unwrap_or((sample.offset, clock)));

        let is_delayed = if has_hot_slot { hot.is_some() } else { surplus.is_some() };
        // A pooled connection has one request at a time, so its backlog never grows. Its queue is in the
        // client, and a refusal lets the next request through. That gains nothing unless the links are full.
        let may_be_pooled = sample.cause == BacklogCause::Links && sample.bytes < BATCH_BYTES;
        let has_grown = late.is_some_and(|mark| sample.bytes > mark.backlog_bytes / 8 * 9);
        BacklogSigns {
            is_long: is_delayed || self.full_since.is_some(),
            needs_refusals: is_refusable && (is_delayed || self.is_flushed),
            is_pressing: self.late_since.is_some() && (may_be_pooled || has_grown),
            is_flooded: sample.is_interactive(BATCH_BYTES)
                && (self.is_flushed || (is_refusable && has_grown)),
            is_starved: self
                .unserved
                .is_some_and(|(_, since)| clock - since >= REQUEST_HOLD_TIMEOUT),
            round: if is_refusable && overdue.is_some() {
                RoundLength::Overdue
            } else if self.late_since.is_some() {
                RoundLength::Late
            } else if self.full_since.is_some() {
                RoundLength::FillsSockets
            } else {
                RoundLength::Short
            },
        }
    }
}
