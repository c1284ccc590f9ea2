//! The requests to a backup's store that the driver has yet to take.

use std::collections::VecDeque;
use std::sync::Arc;

use backup::{StoreRequest, StoreTask};

#[derive(Default)]
pub struct StoreQueue {
    requests: VecDeque<StoreRequest>,
    last_id: u64,
}

impl StoreQueue {
    /// Queues a task, and returns the id that its outcome will have.
    pub fn push(&mut self, url: &Arc<str>, task: StoreTask) -> u64 {
        self.last_id += 1;
        self.requests.push_back(StoreRequest { id: self.last_id, url: Arc::clone(url), task });
        self.last_id
    }

    #[inline]
    pub fn pop(&mut self) -> Option<StoreRequest> {
        self.requests.pop_front()
    }
}
