//! Counts the bytes of requests and replies that the gateway holds, and decides who must go when they are too many.

use std::cell::{Cell, OnceCell};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::task::Waker;

/// An account is charged in steps of this much, so that threads seldom touch the total that they share.
pub const STEP_BYTES: usize = 8 << 10;

pub struct Budget {
    pub limit_bytes: usize,
    used_bytes: AtomicUsize,
    clients: AtomicUsize,
    evictions: AtomicU64,
}

impl Budget {
    pub fn new(limit_bytes: usize) -> Self {
        let (used_bytes, clients, evictions) = Default::default();
        Self { limit_bytes, used_bytes, clients, evictions }
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    pub fn clients(&self) -> usize {
        self.clients.load(Relaxed)
    }

    /// What a client may take on without risk of being closed: what is free of a quarter of the limit, or else a quarter of its share.
    pub fn spare_bytes(&self) -> usize {
        let free_bytes = (self.limit_bytes / 4).saturating_sub(self.used_bytes());
        free_bytes.max(self.limit_bytes / 4 / self.clients().max(1))
    }

    /// How many clients have been closed for holding too much.
    pub fn evictions(&self) -> u64 {
        self.evictions.load(Relaxed)
    }
}

/// What a client's bytes are.
#[derive(Clone, Copy)]
pub enum Holding {
    Input,
    Output,
    /// The commands of an open transaction.
    Queue,
    /// The running requests with their parts, and whole replies of nodes that are not yet in the output.
    Replies,
    /// The replies of which a part has arrived.
    PartialReplies,
    /// What a subscriber's link has read, whole and in part.
    Messages,
    PartialMessage,
    /// The bodies that are being sent for some `EVALSHA`s.
    ScriptBodies,
}

/// What one client holds.
pub struct Account {
    budget: Arc<Budget>,
    held_bytes: [Cell<usize>; Holding::ScriptBodies as usize + 1],
    charged_bytes: Cell<usize>,
    is_evicted: Cell<bool>,
    /// The client's session. A link may evict the client while that waits for a socket that takes nothing.
    session: OnceCell<Waker>,
}

impl Account {
    pub fn open(budget: &Arc<Budget>) -> Self {
        budget.clients.fetch_add(1, Relaxed);
        let (held_bytes, charged_bytes, is_evicted, session) = Default::default();
        Self { budget: budget.clone(), held_bytes, charged_bytes, is_evicted, session }
    }

    /// Whether the client must be closed. Its replies are then dropped as they arrive.
    pub fn is_evicted(&self) -> bool {
        self.is_evicted.get()
    }

    /// Has the client closed. Returns whether that is news.
    pub fn evict(&self) -> bool {
        let is_news = !self.is_evicted.replace(true);
        self.session.get().filter(|_| is_news).into_iter().for_each(Waker::wake_by_ref);
        is_news
    }

    pub fn charged_bytes(&self) -> usize {
        self.charged_bytes.get()
    }

    pub fn wake_at_eviction(&self, session: &Waker) {
        self.session.get_or_init(|| session.clone());
    }

    pub fn remove(&self, holding: Holding, bytes: usize) {
        self.set(holding, self.held_bytes[holding as usize].get() - bytes);
    }

    pub fn add(&self, holding: Holding, bytes: usize) {
        self.set(holding, self.held_bytes[holding as usize].get() + bytes);
    }

    /// A client is evicted if it grows beyond an even share while the budget is overdrawn. So the others, who may
    /// all be within their shares, can add at most the limit again.
    pub fn set(&self, holding: Holding, bytes: usize) {
        self.held_bytes[holding as usize].set(bytes);
        let due_bytes = self
            .held_bytes
            .iter()
            .map(Cell::get)
            .sum::<usize>()
            .max(1)
            .next_multiple_of(STEP_BYTES);
        let (budget, charged_bytes) = (&*self.budget, self.charged_bytes.replace(due_bytes));
        if due_bytes < charged_bytes {
            budget.used_bytes.fetch_sub(charged_bytes - due_bytes, Relaxed);
        } else if due_bytes > charged_bytes {
            budget.used_bytes.fetch_add(due_bytes - charged_bytes, Relaxed);
            let share_bytes = (budget.limit_bytes / budget.clients()).max(STEP_BYTES);
            let is_over = budget.used_bytes() > budget.limit_bytes && due_bytes > share_bytes;
            if is_over && self.evict() {
                budget.evictions.fetch_add(1, Relaxed);
                tracing::warn!("closed a client with large buffers, to stay within --buffers");
            }
        }
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.budget.used_bytes.fetch_sub(self.charged_bytes.get(), Relaxed);
        self.budget.clients.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_client_that_is_over_its_share_of_an_overdrawn_budget_is_evicted() {
        let budget = Arc::new(Budget::new(1 << 20));
        let [modest, greedy] = [(); 2].map(|()| Account::open(&budget));
        greedy.set(Holding::Input, 900 << 10);
        modest.set(Holding::Output, 400 << 10);
        assert!(!modest.is_evicted() && !greedy.is_evicted());
        greedy.add(Holding::Replies, 10 << 10);
        assert!(!modest.is_evicted() && greedy.is_evicted());
        drop((modest, greedy));
        assert_eq!((budget.used_bytes(), budget.clients(), budget.evictions()), (0, 0, 1));
    }
}
