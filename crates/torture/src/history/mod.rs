//! One key's history, and whether it is linearizable. Porcupine decides.

mod model;
#[cfg(test)]
mod tests;

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use porcupine_rs::{CheckResult, Operation};

use crate::Miss;
use model::State;
pub use model::{Answer, Item, Means, Op, Stamp};

/// How long Porcupine may search one history. Most take under a millisecond.
const SEARCH_LIMIT: Duration = Duration::from_secs(60);
/// The end of an operation that may take effect at any later time.
pub const NEVER: Duration = Duration::from_secs(1 << 30);

/// One request and what came of it.
#[derive(Clone, Debug)]
pub struct Entry {
    /// From before it was sent until after the reply came, in the time of the run.
    pub span: Range<Duration>,
    /// The address that it was sent to.
    pub node: String,
    pub op: Op,
    pub outcome: Result<Answer, Miss>,
}

impl Entry {
    /// Whether it is a write that may take effect at any time after it was sent, or never.
    pub fn is_open(&self) -> bool {
        !self.op.is_read() && self.outcome.as_ref().is_err_and(Miss::is_open)
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (start, end) = (self.span.start.as_secs_f64(), self.span.end.as_secs_f64());
        write!(out, "{start:11.6} {end:11.6}  {}  {:?} -> ", self.node, self.op)?;
        match &self.outcome {
            Ok(answer) => write!(out, "{answer:?}"),
            Err(miss) => write!(out, "{miss}"),
        }
    }
}

/// All that happened to one key.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// In order of their ends.
    pub entries: Vec<Entry>,
    /// The spans in which the loss of its slot was accepted.
    pub wipes: Vec<Range<Duration>>,
    /// How far the nodes' clocks may be from each other.
    pub clock_error: Duration,
}

/// What the check found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Linearizable,
    /// No order of the requests explains the answers, up to that of the entry with this index.
    Wrong(usize),
    /// The search ran out of time. That is no pass.
    Undecided,
}

impl History {
    pub fn check(&self) -> Verdict {
        match self.search(NEVER) {
            CheckResult::Ok => Verdict::Linearizable,
            CheckResult::Unknown => Verdict::Undecided,
            CheckResult::Illegal => {
                let explicable =
                    |entry: &Entry| self.search(entry.span.end) != CheckResult::Illegal;
                Verdict::Wrong(self.entries.partition_point(explicable).min(self.entries.len() - 1))
            }
        }
    }

    /// Searches the history as it was known at `now`.
    fn search(&self, now: Duration) -> CheckResult {
        let mut steps: Vec<_> =
            self.wipes.iter().map(|span| step(span.clone(), Op::Wipe, None)).collect();
        for entry in self.entries.iter().filter(|entry| entry.span.start <= now) {
            let (span, answer) = match &entry.outcome {
                // A write that was not applied is left out, so any sign of it is illegal.
                Ok(Answer::Interrupted) | Err(Miss::Unsent(_) | Miss::Refused(_)) => continue,
                Ok(answer) if entry.span.end <= now => (entry.span.clone(), Some(answer.clone())),
                _ if entry.op.is_read() => continue,
                _ => (entry.span.start..NEVER, None),
            };
            if let Op::LogIn(stamp, life) | Op::Renew(stamp, life) = entry.op
                && answer != Some(Answer::Done(false))
            {
                let earliest = (span.start + life).saturating_sub(self.clock_error);
                steps.push(step(
                    earliest..span.end + life + self.clock_error,
                    Op::Expire(stamp),
                    None,
                ));
            }
            steps.push(step(span, entry.op, answer));
        }
        porcupine_rs::check_operations_timeout(&steps, SEARCH_LIMIT)
    }
}

fn step(span: Range<Duration>, op: Op, answer: Option<Answer>) -> Operation<State> {
    Operation {
        client_id: None,
        call_time: span.start.as_nanos() as i64,
        return_time: span.end.as_nanos() as i64,
        op: (op, answer),
        metadata: None,
    }
}

impl porcupine_rs::Model for State {
    type State = Self;
    /// Without an answer, any will do.
    type Op = (Op, Option<Answer>);
    type Metadata = ();

    fn init() -> Self {
        Self::default()
    }

    fn step(state: &Self, (op, answer): &Self::Op) -> (bool, Self) {
        let (due, next) = state.apply(*op);
        (answer.as_ref().is_none_or(|answer| *answer == due), next)
    }
}
