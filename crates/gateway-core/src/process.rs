//! What happens to the gateway's own process, as one thread sees it: it may be paused, or told to stop.

use std::cell::Cell;
use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::{HEARTBEAT_INTERVAL, PAUSE_THRESHOLD, REPLACEMENT_TIMEOUT};
use tokio::sync::Notify;

use crate::clock::Clock;

/// A thread that has not run for this long has failed, as a node would have. Its clients may have given up on it.
const MIN_PAUSE: Duration = REPLACEMENT_TIMEOUT;
/// After a pause, the sessions get this long to find which of their clients have gone.
const AFTERMATH: Duration = Duration::from_millis(150);

/// Notices that the thread has not run for a while. Whatever it reads next may have been sent long ago.
pub struct Pauses {
    ran_at: Cell<MonoTime>,
    /// When the thread last woke from a pause of [`MIN_PAUSE`].
    failed_at: Cell<Option<MonoTime>>,
    /// When the thread last woke from any pause that an impatient client may not have outlasted.
    woke_at: Cell<MonoTime>,
}

impl Pauses {
    pub fn new(now: MonoTime) -> Self {
        Self { ran_at: now.into(), failed_at: None.into(), woke_at: now.into() }
    }

    /// When the aftermath ends, if a pause has just ended.
    pub fn aftermath(&self, now: MonoTime) -> Option<MonoTime> {
        let gap = now - self.ran_at.replace(now);
        if gap >= PAUSE_THRESHOLD {
            self.woke_at.set(now);
            if gap > MIN_PAUSE {
                self.failed_at.set(Some(now));
            }
        }
        self.failed_at.get().map(|at| at + AFTERMATH).filter(|until| now < *until)
    }

    /// When the last pause ended, even a short one, as of the last call of [`Self::aftermath`].
    #[inline]
    pub fn woke_at(&self) -> MonoTime {
        self.woke_at.get()
    }

    /// Whether a long pause has ended within the last `span`.
    pub fn has_failed_within(&self, span: Duration, now: MonoTime) -> bool {
        self.failed_at.get().is_some_and(|at| now - at <= span)
    }

    /// Keeps an idle thread from being taken for a paused one.
    pub async fn watch(&self, clock: &Clock) {
        loop {
            self.aftermath(clock.now());
            clock.sleep(HEARTBEAT_INTERVAL).await;
        }
    }
}

#[derive(Default)]
pub struct Stop {
    began: Cell<Option<MonoTime>>,
    has_begun: Notify,
}

impl Stop {
    pub fn begin(&self, now: MonoTime) {
        self.began.set(Some(now));
        self.has_begun.notify_waiters();
    }

    pub fn began(&self) -> Option<MonoTime> {
        self.began.get()
    }

    pub async fn wait(&self) {
        if self.began().is_none() {
            self.has_begun.notified().await;
        }
    }
}
