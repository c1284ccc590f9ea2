//! Everything outside a lane that follows what transactions do to its keys.

use crate::blocked::BlockedClients;
use crate::change_log::ChangeLogs;
use crate::failure::{CommandFailure, CommandResult};
use crate::long_plan::LongRequestState;
use crate::monitor::MonitorFeed;
use crate::pubsub::PubSubState;
use crate::statistics::RequestStats;
use crate::tracking::InvalidationTracker;
use crate::watch::WatchTable;

/// A transaction may be rolled back and run again, so each of these holds what it is told until the
/// commit.
pub struct TxnObservers {
    pub watches: WatchTable,
    pub blocked: BlockedClients,
    pub tracker: InvalidationTracker,
    pub pubsub: PubSubState,
    pub stats: RequestStats,
    pub monitor: MonitorFeed,
    pub changes: ChangeLogs,
    pub long: LongRequestState,
}

impl TxnObservers {
    /// Observers for a long script's coroutine. They only take notes, for these to act on if the script commits.
    pub fn for_fork(&self) -> Self {
        Self {
            watches: WatchTable::new(0),
            blocked: BlockedClients::default(),
            tracker: self.tracker.for_fork(),
            pubsub: self.pubsub.for_fork(),
            stats: RequestStats::new(self.stats.commands.len()),
            monitor: self.monitor.for_fork(),
            changes: ChangeLogs::default(),
            long: LongRequestState::default(),
        }
    }

    /// The running transaction wrote `key`. It must be rolled back if a long request has locked that.
    #[inline]
    pub fn record_write(&mut self, key: &[u8]) -> CommandResult {
        if self.watches.record_write(key).is_some_and(|hash| !self.long.locks.admit_write(hash)) {
            return Err(CommandFailure::Yield);
        }
        self.tracker.record_write(key);
        self.changes.record_write(key);
        self.pubsub.record_write(key);
        Ok(())
    }

    #[inline]
    pub fn roll_back(&mut self) {
        self.watches.roll_back();
        self.tracker.roll_back();
        self.pubsub.roll_back();
        self.stats.roll_back();
        self.monitor.roll_back();
    }

    /// The transaction has committed, in this slot and lane if it had keys.
    #[inline]
    pub fn commit(&mut self, place: Option<(cluster::HashSlot, cluster::LaneId)>) {
        self.watches.commit();
        self.tracker.commit();
        if self.pubsub.has_uncommitted() {
            self.pubsub.commit(place);
        }
        self.stats.commit();
        self.monitor.commit();
    }
}
