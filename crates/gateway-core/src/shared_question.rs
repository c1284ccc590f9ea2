//! Lets many clients wait for one question to the cluster (journal/1500).
//!
//! A lock would pass to one waiter in each round of the thread's tasks, which takes long on a busy thread.

use std::cell::Cell;

use tokio::sync::Notify;

#[derive(Default)]
pub struct SharedQuestion {
    is_open: Cell<bool>,
    has_ended: Notify,
}

/// The right to ask. All who wait are woken when it is dropped.
pub struct Asking<'q>(&'q SharedQuestion);

impl SharedQuestion {
    pub fn is_open(&self) -> bool {
        self.is_open.get()
    }

    /// Gives the right to ask at once. If another has that, it waits for that one to end, and gives nothing.
    pub async fn ask_or_wait(&self) -> Option<Asking<'_>> {
        if self.is_open.replace(true) {
            self.has_ended.notified().await;
            return None;
        }
        Some(Asking(self))
    }
}

impl Drop for Asking<'_> {
    fn drop(&mut self) {
        self.0.is_open.set(false);
        self.0.has_ended.notify_waiters();
    }
}
