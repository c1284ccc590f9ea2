//! Keeps a library from applying a write twice by sending it again after a timeout (journal/1304).
//!
//! The rules are a node's, in [`commands::AbandonedWrites`]. A gateway cannot know whether a write that has no reply
//! yet will be applied, and so counts each as applied once it is forwarded.

use std::cell::{Cell, RefCell};
use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use cluster::{HashSlot, MonoTime};
use commands::{AbandonedWrites, AppliedWrites, Fingerprint, ResendingLibrary};

use crate::frames;
use crate::part::{NextTry, Part};

const RESENT: &str = "UNCERTAIN this client has just sent the same write, and hung up without its reply: it was not run again";

/// The repeats that are expected. All threads share them, since a client's next connection may go to any.
pub struct ExpectedRepeats {
    abandoned: Mutex<AbandonedWrites>,
    has_any: AtomicBool,
    hasher: RandomState,
    started_at: Instant,
}

impl ExpectedRepeats {
    pub fn new() -> Self {
        let (abandoned, has_any, hasher) = Default::default();
        Self { abandoned, has_any, hasher, started_at: Instant::now() }
    }

    /// Forgets each repeat in its time. It never returns.
    pub async fn expire(&self) {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            self.update(AbandonedWrites::handle_second);
        }
    }

    fn update<T>(&self, change: impl FnOnce(&mut AbandonedWrites) -> T) -> T {
        let mut abandoned = self.abandoned.lock().expect("nothing panics under this lock");
        let outcome = change(&mut abandoned);
        self.has_any.store(!abandoned.is_empty(), Release);
        outcome
    }

    fn now(&self) -> MonoTime {
        MonoTime(0) + self.started_at.elapsed()
    }
}

/// The writes of one connection's latest pipeline that have been forwarded.
pub struct ForwardedWrites {
    repeats: Arc<ExpectedRepeats>,
    applied: RefCell<AppliedWrites>,
    is_all_answered: Cell<bool>,
}

impl ForwardedWrites {
    pub fn new(repeats: Arc<ExpectedRepeats>) -> Self {
        Self { repeats, applied: RefCell::default(), is_all_answered: true.into() }
    }

    /// `client` is all that the client's next connection would have in common with this one.
    pub fn handle_library(&self, name: &str, client: impl Hash) {
        if let Some(library) = ResendingLibrary::named(name) {
            let client = self.repeats.hasher.hash_one((name, client));
            self.applied.borrow_mut().handle_resending_client(client, library);
        }
    }

    /// Whether the client's library closes without a reply only when it has given up.
    pub fn reads_every_reply(&self) -> bool {
        self.applied.borrow().is_kept()
    }

    pub fn handle_input(&self, bytes: usize) {
        let (mut applied, begins_piece) = (self.applied.borrow_mut(), self.is_all_answered.take());
        if applied.is_kept() {
            applied.handle_input(bytes, begins_piece, self.repeats.now());
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.applied.borrow().held_bytes()
    }

    /// Notes the writes among `parts`, and ends those that may repeat abandoned ones. Those are noted too, since
    /// this connection may time out in its turn.
    pub fn screen(&self, parts: &mut [Part]) {
        let mut applied = self.applied.borrow_mut();
        if !applied.is_kept() {
            return;
        }
        for part in parts.iter_mut().filter(|part| !part.is_repeatable) {
            let request = Fingerprint::of([&part.request[..]]);
            let is_repeat = self.repeats.has_any.load(Acquire)
                && self.repeats.update(|abandoned| abandoned.take_resend(&applied, request));
            if is_repeat {
                part.reply = frames::error(RESENT);
                part.next = NextTry::None;
            }
            // A message has no slot, and may count towards any.
            let slot = part.slot.unwrap_or(HashSlot(0));
            applied.record(request, slot, is_repeat || !part.is_harmless_twice);
        }
    }

    /// The client has been sent all its replies.
    pub fn handle_pipeline_end(&self) {
        let mut applied = self.applied.borrow_mut();
        if !self.is_all_answered.replace(true) && applied.is_kept() {
            applied.handle_replies_sent(self.repeats.now());
        }
    }

    /// Replies have been sent, but have not reached the client.
    pub fn handle_lost_replies(&self) {
        self.is_all_answered.set(false);
    }

    /// The client has waited, and hung up.
    pub fn abandon(&self) {
        let mut applied = self.applied.borrow_mut();
        if !self.is_all_answered.get() && applied.is_kept() {
            self.repeats.update(|abandoned| abandoned.take_over(&mut applied));
        }
    }

    /// The client may have left its last replies unread.
    pub fn handle_reset(&self) {
        let mut applied = self.applied.borrow_mut();
        self.repeats.update(|abandoned| abandoned.handle_reset(&mut applied, self.repeats.now()));
    }
}
