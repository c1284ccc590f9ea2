//! The backup's requests to the store that are under way.
//!
//! An object is sent again, with the same name and bytes, until it is stored. So an attempt that
//! failed and lands later does no harm.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use backup::{CheckpointName, StoreOutcome, StoreTask};
use cluster::MonoTime;

use crate::lanes::store_queue::StoreQueue;

/// What a request is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RequestPurpose {
    Segment,
    /// A look for an earlier segment, which shows whether the latest went to the same store.
    Predecessor,
    Part(CheckpointName),
    Manifest(CheckpointName),
    /// A check that a checkpoint is all there, once its manifest is stored.
    Confirmation(CheckpointName),
    /// A listing, and a check that the node's objects still exist, made when this round was the latest.
    Survey(u64),
    /// A look for one object and at the beacon, between surveys.
    Probe,
    Doubt,
    Prune,
}

struct PendingRequest {
    purpose: RequestPurpose,
    task: StoreTask,
    /// Why the last attempt failed, if it did.
    error: Option<String>,
    /// When to try again, unless an attempt is under way.
    retry_at: Option<MonoTime>,
}

pub struct BackupRequests {
    url: Arc<str>,
    retry_delay: Duration,
    pending: BTreeMap<u64, PendingRequest>,
    /// Why the last pruning failed. It is not repeated until it is next due.
    prune_error: Option<String>,
    pub stored_bytes: u64,
    pub stored_objects: u64,
}

impl BackupRequests {
    pub fn new(url: &str, retry_delay: Duration) -> Self {
        Self {
            url: url.into(),
            retry_delay,
            pending: BTreeMap::new(),
            prune_error: None,
            stored_bytes: 0,
            stored_objects: 0,
        }
    }

    pub fn send(&mut self, purpose: RequestPurpose, task: StoreTask, queue: &mut StoreQueue) {
        let id = queue.push(&self.url, task.clone());
        self.pending.insert(id, PendingRequest { purpose, task, error: None, retry_at: None });
    }

    /// How many requests for some purposes are under way.
    pub fn count(&self, is_counted: impl Fn(RequestPurpose) -> bool) -> usize {
        self.pending.values().filter(|it| is_counted(it.purpose)).count()
    }

    /// Returns the request's purpose, if it is one of these and is now over.
    pub fn handle_outcome(
        &mut self,
        id: u64,
        outcome: &StoreOutcome,
        now: MonoTime,
    ) -> Option<RequestPurpose> {
        let was_failing = self.is_failing();
        let mut request = self.pending.remove(&id)?;
        match (outcome, &request.task) {
            (StoreOutcome::Failed(error), StoreTask::Prune { .. }) => {
                tracing::warn!("cannot remove old backups: {error}");
                self.prune_error = Some(format!("old objects cannot be removed: {error}"));
            }
            (StoreOutcome::Failed(error), _) => {
                if !was_failing {
                    tracing::warn!("the backup's store fails, and will be tried again: {error}");
                }
                (request.error, request.retry_at) =
                    (Some(error.clone()), Some(now + self.retry_delay));
                self.pending.insert(id, request);
                return None;
            }
            (_, StoreTask::Put(object)) => {
                self.stored_bytes += object.size_bytes() as u64;
                self.stored_objects += 1;
            }
            (_, StoreTask::Prune { .. }) => self.prune_error = None,
            _ => {}
        }
        if was_failing && !self.is_failing() {
            tracing::info!("the backup's store works again");
        }
        Some(request.purpose)
    }

    pub fn retry_due(&mut self, queue: &mut StoreQueue, now: MonoTime) {
        let due = self.pending.extract_if(.., |_, it| it.retry_at.is_some_and(|at| at <= now));
        for (_, request) in due.collect::<Vec<_>>() {
            let id = queue.push(&self.url, request.task.clone());
            self.pending.insert(id, PendingRequest { retry_at: None, ..request });
        }
    }

    pub fn is_failing(&self) -> bool {
        self.pending.values().any(|it| it.error.is_some())
    }

    pub fn error(&self) -> Option<String> {
        self.pending
            .values()
            .find_map(|it| it.error.as_ref())
            .or(self.prune_error.as_ref())
            .cloned()
    }

    /// The size of the objects for some purposes that are yet to be stored.
    pub fn size_bytes(&self, is_counted: impl Fn(RequestPurpose) -> bool) -> usize {
        let size = |request: &PendingRequest| match &request.task {
            StoreTask::Put(object) if is_counted(request.purpose) => object.size_bytes(),
            _ => 0,
        };
        self.pending.values().map(size).sum()
    }
}
