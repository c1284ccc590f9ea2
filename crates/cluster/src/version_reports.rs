//! What the controllers have told a restarted node of the latest version that each has ever had (`journal/931`).
//!
//! The loss of the node's state directory may have been accepted while it was away. No voter took part in that
//! version, so if the store has been set back, only a controller's or a host's record shows that there was one. Controllers do
//! not know each other, so the node passes the latest record on to whichever asks for its vote.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{ClusterId, MapVersion, MonoTime};

/// How long a restarted node keeps its vote back for controllers that it has yet to hear. It dials each twice in that
/// time. There must be a limit, since a controller may be gone for good.
const REPORT_TIMEOUT: Duration = Duration::from_millis(500);

/// The last [`ToNode::LatestVersion`](crate::ToNode::LatestVersion) of each controller.
#[derive(Debug, Default)]
pub struct VersionReports {
    /// A report outlasts its connection, but not the next one: an operator may have removed the record.
    by_controller: BTreeMap<usize, Option<(ClusterId, MapVersion)>>,
    /// What earlier nodes have recorded on this host, for when no controller has a record.
    of_host: Vec<(ClusterId, MapVersion)>,
    first_asked_at: Option<MonoTime>,
}

impl VersionReports {
    /// Takes the versions in which nodes of this host took the place of lost voters (`journal/1453`).
    pub fn set_host_records(&mut self, records: Vec<(ClusterId, MapVersion)>) {
        self.of_host = records;
    }

    /// Takes the report of the `controller` with this number among the node's.
    pub fn record(&mut self, controller: usize, latest: Option<(ClusterId, MapVersion)>) {
        self.by_controller.insert(controller, latest);
    }

    /// The node has been asked for its vote. Returns whether it has waited long enough for all its controllers.
    pub fn check_may_vote(&mut self, controller_count: usize, now: MonoTime) -> bool {
        let waited = now - *self.first_asked_at.get_or_insert(now);
        self.by_controller.len() >= controller_count || waited >= REPORT_TIMEOUT
    }

    /// The latest reported version of the same cluster, if that is later than this one.
    pub fn later_than(
        &self,
        (cluster, base): (ClusterId, MapVersion),
    ) -> Option<(ClusterId, MapVersion)> {
        let reports = self.by_controller.values().flatten().chain(&self.of_host).copied();
        reports.filter(|it| it.0 == cluster && it.1 > base).max_by_key(|it| it.1)
    }
}
