//! Puts off a planned change of a lane's owner until its clients' watches have ended (`journal/733`).

use std::collections::BTreeMap;

use cluster::timeouts::LEAVING_LANE_REPORT_TIMEOUT;
use cluster::{LaneId, MonoTime, NodeId};

/// The lanes that wait for their owners' reports, and since when.
#[derive(Clone, Debug, Default)]
pub(crate) struct WatchNotices {
    of_last_plan: BTreeMap<(NodeId, LaneId), MonoTime>,
    of_this_plan: BTreeMap<(NodeId, LaneId), MonoTime>,
}

impl WatchNotices {
    /// Gives `owner` notice, and returns when to go ahead even without its report.
    pub(super) fn give(&mut self, owner: NodeId, lane: LaneId, now: MonoTime) -> MonoTime {
        let since = self.of_last_plan.get(&(owner, lane)).copied().unwrap_or(now);
        self.of_this_plan.insert((owner, lane), since);
        since + LEAVING_LANE_REPORT_TIMEOUT
    }

    pub(super) fn is_given(&self, owner: NodeId, lane: LaneId) -> bool {
        self.of_this_plan.contains_key(&(owner, lane))
    }

    /// Ends a plan, and returns the notices to send for it.
    pub fn end_plan(&mut self) -> Vec<(NodeId, LaneId)> {
        self.of_last_plan = std::mem::take(&mut self.of_this_plan);
        self.of_last_plan.keys().copied().collect()
    }
}
