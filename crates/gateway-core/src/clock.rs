//! The time as the driver has last told it, and the tasks that wait for a later one.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use cluster::MonoTime;

/// A deadline, and a number that tells it from others at the same time.
type TimerKey = (MonoTime, u64);

/// It stands still within a turn. All its clones show the same time.
#[derive(Clone)]
pub struct Clock(Rc<ClockState>);

struct ClockState {
    now: Cell<MonoTime>,
    timers: RefCell<BTreeMap<TimerKey, Waker>>,
    timer_count: Cell<u64>,
}

impl Clock {
    pub fn new(now: MonoTime) -> Self {
        let (timers, timer_count) = Default::default();
        Self(Rc::new(ClockState { now: now.into(), timers, timer_count }))
    }

    #[inline]
    pub fn now(&self) -> MonoTime {
        self.0.now.get()
    }

    /// Wakes the tasks whose time has come. No two turns have the same time, so the time also orders events.
    pub fn advance_to(&self, now: MonoTime) {
        self.0.now.update(|before| now.max(MonoTime(before.0 + 1)));
        let mut timers = self.0.timers.borrow_mut();
        while let Some(due) = timers.first_entry().filter(|it| it.key().0 <= self.now()) {
            due.remove().wake();
        }
    }

    pub fn next_deadline(&self) -> Option<MonoTime> {
        self.0.timers.borrow().first_key_value().map(|((deadline, _), _)| *deadline)
    }

    pub fn sleep(&self, time: Duration) -> Sleep {
        self.sleep_until(self.now() + time)
    }

    pub fn sleep_until(&self, deadline: MonoTime) -> Sleep {
        Sleep { clock: self.clone(), deadline, timer: None }
    }

    /// The outcome of `work`, unless that takes longer than `time`.
    pub async fn within<T>(&self, time: Duration, work: impl Future<Output = T>) -> Option<T> {
        self.until(self.now() + time, work).await
    }

    /// The outcome of `work`, unless `deadline` comes first.
    pub async fn until<T>(&self, deadline: MonoTime, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            outcome = work => Some(outcome),
            () = self.sleep_until(deadline) => None,
        }
    }
}

/// A wait for a deadline. Only one task may poll it.
pub struct Sleep {
    clock: Clock,
    deadline: MonoTime,
    timer: Option<TimerKey>,
}

impl Sleep {
    pub fn deadline(&self) -> MonoTime {
        self.deadline
    }
}

impl Future for Sleep {
    type Output = ();

    #[inline]
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.deadline <= self.clock.now() {
            self.timer = None;
            return Poll::Ready(());
        }
        if self.timer.is_none() {
            let ClockState { timers, timer_count, .. } = &*self.clock.0;
            let key = (self.deadline, timer_count.replace(timer_count.get() + 1));
            timers.borrow_mut().insert(key, context.waker().clone());
            self.timer = Some(key);
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if let Some(key) = self.timer {
            self.clock.0.timers.borrow_mut().remove(&key);
        }
    }
}
