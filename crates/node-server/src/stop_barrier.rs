//! Lets the nodes of one server leave the cluster at the same moment, when they are stopped together.
//!
//! A node takes from 0.1 s to over a second to finish with its clients, and its server is started again only
//! after the last node has ended. A node that left first would be away for longer than the cluster waits for a
//! restart, and would be replaced (journal/810).
//!
//! The nodes' state directories have one parent. Each node holds a shared lock on that directory from the signal
//! until it has finished. The kernel releases the lock of a node that dies.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::MAX_LINGERING_STOP;

/// The longest that a node stays after the signal for the sake of others. That is enough for their watches and
/// pipelines to end, and its own waiting clients have not timed out yet.
const BARRIER_TIMEOUT: Duration = Duration::from_millis(1400);
/// The same for a node that has handed its lanes over, and so keeps no request waiting. The others may linger after
/// their watches and handovers.
const BARRIER_TIMEOUT_AFTER_HANDOVER: Duration =
    MAX_LINGERING_STOP.saturating_add(Duration::from_millis(200));

/// One stopping node's part in the barrier.
pub struct StopBarrier {
    /// A node with no state directory is not waited for by the cluster, and so waits for no other node.
    parent_dir: Option<File>,
    entered_at: MonoTime,
}

impl StopBarrier {
    /// Makes the other stopping nodes beside `state_dir` wait for this one.
    pub fn enter(state_dir: Option<&Path>, now: MonoTime) -> Self {
        let parent_dir = state_dir.map(lock_parent).transpose().unwrap_or_else(|error| {
            tracing::info!("not waiting for this server's other nodes to stop: {error}");
            None
        });
        Self { parent_dir, entered_at: now }
    }

    /// This node has finished. Returns whether it may leave.
    pub fn try_pass(&self, has_handed_over: bool, now: MonoTime) -> bool {
        let timeout =
            if has_handed_over { BARRIER_TIMEOUT_AFTER_HANDOVER } else { BARRIER_TIMEOUT };
        let is_held_by_others = |dir: &File| {
            _ = dir.unlock();
            let outcome = dir.try_lock();
            _ = dir.unlock();
            matches!(outcome, Err(TryLockError::WouldBlock))
        };
        !self.parent_dir.as_ref().is_some_and(is_held_by_others) || now - self.entered_at >= timeout
    }
}

fn lock_parent(state_dir: &Path) -> io::Result<File> {
    let dir = File::open(state_dir.join(".."))?;
    dir.try_lock_shared()?;
    Ok(dir)
}
