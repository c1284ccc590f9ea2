//! One connection's requests that wait to run: how old they are, and whether their client outruns the node.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::HashSlot;
use cluster::timeouts::REQUEST_HOLD_TIMEOUT;

use crate::habit::SendingHabit;

/// A backlog of this size may have filled its socket, so that the rest of the queue is in the client.
pub const FULL_BYTES: usize = 48 << 10;
/// A client that has this many of its usual pipelines unanswered is not waiting for its replies.
const MAX_PIPELINES: u64 = 4;
/// A request that has waited this long is a sign of overload.
const LATE: Duration = Duration::from_millis(250);
/// An overloaded node refuses a request that has waited this long. Surveys find it up to one of their intervals late.
const OVERDUE: Duration = Duration::from_millis(800);

/// One connection's backlog, as a survey finds it.
#[derive(Clone, Copy)]
pub struct BacklogSample<C> {
    /// The connection.
    pub conn: C,
    /// Where its first request begins, counting from the connection's first byte.
    pub offset: u64,
    /// How much input waits.
    pub bytes: usize,
    /// What that waits for.
    pub cause: BacklogCause,
    /// How the client has sent its requests so far.
    pub habit: SendingHabit,
    /// Whether there was a read among the latest requests that the node has looked at.
    pub has_read: bool,
    /// How much the client has sent, on average, between two moments at which its input had run out.
    pub usual_pipeline_bytes: u64,
}

/// What the first request of a backlog waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BacklogCause {
    /// A thread.
    Cpu,
    /// Room in the network.
    Links,
    /// A failover, or pages that are being decoded. To refuse others would not shorten that wait.
    Recovery,
}

/// What a backlog says about its client.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Pressure {
    /// It is served in time, or waits for its replies.
    None,
    /// It may have more requests than it gets answers. So may a benchmark or a job, so it takes a crowd of these.
    Likely,
    /// It has a pace of its own, which is faster than it is served.
    Certain,
    /// Its first request has waited for the thread for as long as a request may be held.
    Starved,
}

/// The requests of a connection that are to be refused.
#[derive(Clone, Copy)]
pub struct Surplus {
    /// They begin in this much of its input.
    pub bytes: usize,
    /// Set if they are only this slot's.
    pub slot: Option<HashSlot>,
}

/// How far a connection's input reached at one survey.
#[derive(Clone, Copy)]
struct Mark {
    end: u64,
    backlog_bytes: usize,
    at: Duration,
}

/// A connection that has had a backlog at each of the last surveys.
#[derive(Default)]
pub struct Backlog {
    /// The marks that the node has yet to pass, oldest first. At most one is overdue.
    marks: VecDeque<Mark>,
    /// The requests that begin before this offset are overdue.
    overdue_until: u64,
    /// Those before this offset are late for the links. A larger batch saves nothing there, so they wait no longer.
    late_for_links_until: u64,
    /// The offset of the first request, and since when that has waited for the thread.
    unserved: Option<(u64, Duration)>,
    /// Where the input ended at the first survey since it last ran out.
    first_end: Option<u64>,
    /// How many requests have run since that survey, and how many may.
    served: u32,
    share: Option<u32>,
    /// Whether the client has sent more while earlier requests waited.
    sends_ahead: bool,
    /// Whether it only writes, in large pieces.
    looks_like_loader: bool,
    /// Whether it has been under pressure.
    has_pressed: bool,
    /// Whether it has grown while it was late and its socket had room, since the input last ran out.
    has_grown_slowly: bool,
    is_late: bool,
}

impl Backlog {
    pub(crate) fn looks_like_loader(&self) -> bool {
        self.looks_like_loader
    }

    pub(crate) fn has_pressed(&self) -> bool {
        self.has_pressed
    }

    /// So many clients have given up that this one, if it is late, is unlikely to be a loader.
    pub(crate) fn handle_crowd_leaving(&mut self) {
        self.has_pressed |= self.is_late;
    }

    pub(crate) fn is_late(&self) -> bool {
        self.is_late
    }

    /// Whether it has waited from one survey to the next.
    pub(crate) fn is_long(&self) -> bool {
        self.marks.len() > 1
    }

    pub(crate) fn has_overdue_requests(&self) -> bool {
        self.marks.front().is_some_and(|first| first.end <= self.overdue_until)
    }

    /// What an overloaded node refuses of the input from `offset` on. To refuse a `hot` slot may be enough, and then the
    /// others lose nothing.
    #[inline]
    pub fn surplus(&self, offset: u64, hot: Option<HashSlot>) -> Option<Surplus> {
        let (until, slot) = if offset < self.overdue_until {
            (self.overdue_until, None)
        } else if self.share.is_some_and(|share| self.served >= share) {
            (u64::MAX, hot)
        } else {
            (self.late_for_links_until, hot)
        };
        (offset < until).then(|| Surplus { bytes: (until - offset) as usize, slot })
    }

    /// Limits how many requests run until the input next runs out, unless that is settled or the client waits for its
    /// replies. An overdue backlog gets none, since its round has taken too long already.
    pub(crate) fn limit(&mut self, cause: BacklogCause, take_share: impl FnOnce() -> u32) {
        match cause {
            _ if !self.sends_ahead => {}
            BacklogCause::Cpu if self.has_overdue_requests() => self.share = Some(0),
            BacklogCause::Cpu | BacklogCause::Links => {
                _ = self.share.get_or_insert_with(take_share)
            }
            BacklogCause::Recovery => {}
        }
    }

    pub(crate) fn handle_served(&mut self) {
        self.served = self.served.saturating_add(1);
    }

    /// The input has run out, in the socket too. Returns how much of its share the connection has left unused.
    pub(crate) fn handle_drained(&mut self) -> u32 {
        self.first_end = None;
        self.has_grown_slowly = false;
        // With TLS, the marks are ahead of the requests that they stand for.
        self.marks.clear();
        self.overdue_until = 0;
        self.late_for_links_until = 0;
        self.share.take().unwrap_or(0).saturating_sub(self.served)
    }

    /// Dates the backlog by the surveys' `clock`. A request may wait `allowance` for probes and leases, however little
    /// the node has to do.
    pub(crate) fn handle_survey<C>(
        &mut self,
        sample: BacklogSample<C>,
        allowance: Duration,
        clock: Duration,
    ) -> Pressure {
        let end = sample.offset + sample.bytes as u64;
        if self.first_end.is_none() {
            self.served = 0;
        }
        self.sends_ahead |= end > *self.first_end.get_or_insert(end);
        self.looks_like_loader = sample.habit.sends_large_pieces() && !sample.has_read;

        let overdue = OVERDUE + allowance;
        self.marks.retain(|mark| mark.end > sample.offset);
        self.marks.push_back(Mark { end, backlog_bytes: sample.bytes, at: clock });
        while self.marks.get(1).is_some_and(|mark| clock - mark.at >= overdue) {
            self.marks.pop_front();
        }
        let newest_at_age = |age| self.marks.iter().rfind(|mark| clock - mark.at >= age);
        self.overdue_until = newest_at_age(overdue).map_or(0, |mark| mark.end);
        let late = newest_at_age(LATE + allowance).copied();
        self.late_for_links_until =
            late.filter(|_| sample.cause == BacklogCause::Links).map_or(0, |mark| mark.end);
        self.is_late = late.is_some() && (sample.cause != BacklogCause::Recovery);

        let unserved = self.unserved.filter(|&(offset, _)| offset == sample.offset);
        self.unserved =
            (sample.cause == BacklogCause::Cpu).then(|| unserved.unwrap_or((sample.offset, clock)));
        let pressure = match self.unserved {
            _ if sample.cause == BacklogCause::Recovery => Pressure::None,
            Some((_, since))
                if clock - since >= REQUEST_HOLD_TIMEOUT && !self.looks_like_loader =>
            {
                Pressure::Starved
            }
            _ => self.pressure_of(sample, late),
        };
        self.has_pressed |= pressure != Pressure::None;
        pressure
    }

    /// `late` is the newest mark that is late.
    fn pressure_of<C>(&mut self, sample: BacklogSample<C>, late: Option<Mark>) -> Pressure {
        let BacklogSample { bytes, habit, .. } = sample;
        let is_full = bytes >= FULL_BYTES;
        // A loader fills its socket long before it is late, and its backlog then grows only with the socket's buffer.
        let grown_from = late.map(|mark| mark.backlog_bytes).filter(|&from| bytes > from / 8 * 9);
        let has_grown =
            grown_from.is_some_and(|from| (from < FULL_BYTES) || !self.looks_like_loader);
        self.has_grown_slowly |= grown_from.is_some() && !is_full;
        let is_many_pipelines = bytes as u64 > MAX_PIPELINES * sample.usual_pipeline_bytes;
        let has_own_pace = habit.is_interactive()
            || (habit.has_sent_batches() && is_many_pipelines)
            || (self.has_grown_slowly && late.is_some());
        let hides_queue = is_full && self.sends_ahead && self.is_long() && has_own_pace;
        // A pooled connection has one request at a time, so its backlog never grows. Its queue is in the client, and a
        // refusal lets the next request through. That gains nothing unless the links are full.
        let may_be_pooled = (sample.cause == BacklogCause::Links) && !is_full;
        if has_grown || hides_queue {
            if habit.sends_large_pieces() { Pressure::Likely } else { Pressure::Certain }
        } else if late.is_some() && may_be_pooled && !self.looks_like_loader {
            Pressure::Likely
        } else {
            Pressure::None
        }
    }
}
