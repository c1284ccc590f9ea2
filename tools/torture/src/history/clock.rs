//! The model as Porcupine searches it: one key, and the passing of time.
//!
//! A key's expiry is known only to fall within a window. If it were an operation as long as that
//! window, overwritten expiries could be ordered in any way, and the search would try every one. So
//! only the window's two ends are events, which leave no choice, and the answers decide when the
//! key expired.

use std::ops::Range;
use std::time::Duration;

use super::model::{KeyState, ModelAnswer, Op, WriteStamp};

/// The window in which the expiry set by one `LogIn` or `Renew` may take effect.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ExpiryWindow {
    pub stamp: WriteStamp,
    pub window: Range<Duration>,
}

/// One step of a history.
#[derive(Clone, Debug)]
pub enum HistoryEvent {
    /// The clock has reached this time.
    Tick(Duration),
    /// A request. If it has no answer, any result is allowed.
    Request { op: Op, answer: Option<ModelAnswer>, expiry: Option<ExpiryWindow> },
}

/// A key at some time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct TimedState {
    key: KeyState,
    now: Duration,
    /// The latest expiry that was set.
    expiry: Option<ExpiryWindow>,
}

impl TimedState {
    /// The key once it has expired, if the time has reached that `edge` of its window.
    fn expired(&self, edge: fn(&Range<Duration>) -> Duration) -> Option<KeyState> {
        let due = self.expiry.as_ref().filter(|expiry| edge(&expiry.window) <= self.now)?;
        Some(self.key.apply(Op::Expire(due.stamp)).1)
    }

    fn tick(&self, now: Duration) -> Self {
        let later = Self { now, ..self.clone() };
        Self { key: later.expired(|window| window.end).unwrap_or(self.key), ..later }
    }

    /// Applies a request. The key is assumed to have expired only if nothing else explains the
    /// answer. A write with an unknown outcome takes effect if it can, since the search also tries
    /// ordering it last, where it has no effect.
    fn serve(
        &self,
        op: Op,
        answer: Option<&ModelAnswer>,
        expiry: Option<&ExpiryWindow>,
    ) -> Option<Self> {
        let keys = [Some(self.key), self.expired(|window| window.start)];
        let mut outcomes = keys.into_iter().flatten().map(|key| key.apply(op));
        let (due, key) = match answer {
            Some(answer) => outcomes.find(|(due, _)| due == answer)?,
            None => outcomes.min_by_key(|(due, _)| *due == ModelAnswer::Done(false))?,
        };
        let expiry = expiry.filter(|_| due == ModelAnswer::Done(true)).or(self.expiry.as_ref());
        Some(Self { key, now: self.now, expiry: expiry.cloned() })
    }
}

impl porcupine_rs::Model for TimedState {
    type State = Self;
    type Op = HistoryEvent;
    type Metadata = ();

    fn init() -> Self {
        Self::default()
    }

    fn step(moment: &Self, event: &HistoryEvent) -> (bool, Self) {
        let next = match event {
            HistoryEvent::Tick(now) => Some(moment.tick(*now)),
            HistoryEvent::Request { op, answer, expiry } => {
                moment.serve(*op, answer.as_ref(), expiry.as_ref())
            }
        };
        (next.is_some(), next.unwrap_or_default())
    }
}
