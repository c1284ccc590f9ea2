//! One key's history, and a check of its linearizability with Porcupine.

mod clock;
mod model;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use clock::{ExpiryWindow, HistoryEvent, TimedState};
pub use model::{FLAG_COUNT, Item, ModelAnswer, MoveMethod, Op, WriteStamp};
use porcupine_rs::{CheckResult, Operation};
use testkit::RequestError;

/// How long Porcupine may search one history. Most take under a millisecond.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(60);
/// The end of an operation that may take effect at any later time.
pub const NEVER: Duration = Duration::from_secs(1 << 30);

/// One request and its outcome.
#[derive(Clone, Debug)]
pub struct HistoryEntry {
    /// From before the request was sent until after its reply came, measured from the start of the
    /// run.
    pub span: Range<Duration>,
    /// The address that the request was sent to.
    pub node: String,
    pub op: Op,
    pub outcome: Result<ModelAnswer, RequestError>,
}

impl HistoryEntry {
    /// Whether this is an *open* write: one that may take effect at any time after it was sent, or
    /// never.
    pub fn is_open(&self) -> bool {
        !self.op.is_read() && self.outcome.as_ref().is_err_and(RequestError::is_open)
    }
}

impl fmt::Display for HistoryEntry {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (start, end) = (self.span.start.as_secs_f64(), self.span.end.as_secs_f64());
        write!(out, "{start:11.6} {end:11.6}  {}  {:?} -> ", self.node, self.op)?;
        match &self.outcome {
            Ok(answer) => write!(out, "{answer:?}"),
            Err(miss) => write!(out, "{miss}"),
        }
    }
}

/// Every request to one key.
#[derive(Clone, Debug, Default)]
pub struct KeyHistory {
    /// Sorted by the time at which each ended.
    pub entries: Vec<HistoryEntry>,
    /// The periods in which an operator was accepting the loss of the key's slot.
    pub wipes: Vec<Range<Duration>>,
    /// How far the nodes' clocks may be from each other.
    pub clock_error: Duration,
}

/// What the check found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryVerdict {
    Linearizable,
    /// No order of the requests explains the answers, up to that of the entry with this index.
    Wrong(usize),
    /// The search ran out of time, which counts as a failure.
    Undecided,
}

impl KeyHistory {
    pub fn check(&self) -> HistoryVerdict {
        match self.search(NEVER) {
            CheckResult::Ok => HistoryVerdict::Linearizable,
            CheckResult::Unknown => HistoryVerdict::Undecided,
            CheckResult::Illegal => {
                let explicable =
                    |entry: &HistoryEntry| self.search(entry.span.end) != CheckResult::Illegal;
                HistoryVerdict::Wrong(
                    self.entries.partition_point(explicable).min(self.entries.len() - 1),
                )
            }
        }
    }

    /// Searches the history as it was known at `now`.
    fn search(&self, now: Duration) -> CheckResult {
        let wipe = HistoryEvent::Request { op: Op::Wipe, answer: None, expiry: None };
        let mut steps: Vec<_> =
            self.wipes.iter().map(|span| step(span.clone(), wipe.clone())).collect();
        let mut ticks = BTreeSet::new();
        for entry in self.entries.iter().filter(|entry| entry.span.start <= now) {
            let (span, answer) = match &entry.outcome {
                // A write that was not applied is left out, so any sign of it is illegal.
                Ok(ModelAnswer::Interrupted)
                | Err(RequestError::Unsent(_) | RequestError::Refused(_)) => continue,
                Ok(answer) if entry.span.end <= now => (entry.span.clone(), Some(answer.clone())),
                _ if entry.op.is_read() => continue,
                _ => (entry.span.start..NEVER, None),
            };
            let expiry =
                self.expiry(entry.op, &span).filter(|_| answer != Some(ModelAnswer::Done(false)));
            if let Some(ExpiryWindow { window, .. }) = &expiry {
                ticks.extend([window.start, window.end]);
            }
            steps.push(step(span, HistoryEvent::Request { op: entry.op, answer, expiry }));
        }
        steps.extend(ticks.into_iter().map(|at| step(at..at, HistoryEvent::Tick(at))));
        porcupine_rs::check_operations_timeout(&steps, SEARCH_TIMEOUT)
    }

    /// The expiry that `op` sets, if it takes effect within `span`.
    fn expiry(&self, op: Op, span: &Range<Duration>) -> Option<ExpiryWindow> {
        let (Op::LogIn(stamp, life) | Op::Renew(stamp, life)) = op else { return None };
        let earliest = (span.start + life).saturating_sub(self.clock_error);
        Some(ExpiryWindow { stamp, window: earliest..span.end + life + self.clock_error })
    }
}

fn step(span: Range<Duration>, event: HistoryEvent) -> Operation<TimedState> {
    Operation {
        client_id: None,
        call_time: span.start.as_nanos() as i64,
        return_time: span.end.as_nanos() as i64,
        op: event,
        metadata: None,
    }
}
