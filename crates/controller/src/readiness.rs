//! Tells a node that has just started whether the next server may be stopped.
//!
//! The controller answers, because a node's own map may not yet show that its predecessor has gone. All the
//! nodes that ask share one status, so a whole cluster that is restarted costs no more than one node.

use std::collections::BTreeSet;
use std::time::Duration;

use cluster::timeouts::STOP_CONFIRMATION_PERIOD;
use cluster::{MonoTime, NodeId, Readiness};
use status::ClusterStatus;

use crate::{Controller, Formation};

/// One status serves for at least this long.
const MIN_SURVEY_INTERVAL: Duration = Duration::from_millis(100);
/// A status takes longer to compose in a large cluster, so it serves this long for each node.
const SURVEY_INTERVAL_PER_NODE: Duration = Duration::from_millis(1);
/// How long the controller believes that `init` is still waiting, which repeats itself far more often.
const EXPECTATION_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub(crate) struct ReadinessWatch {
    latest: Option<Survey>,
    /// Until when an operator is taken to be waiting for the nodes of a new cluster.
    expects_new_cluster_until: MonoTime,
}

/// What one status showed.
#[derive(Clone)]
struct Survey {
    at: MonoTime,
    /// Since when no survey has found an obstacle, or else the obstacle.
    clear_since: Result<MonoTime, String>,
    /// The ids of the living members, as a status writes them.
    living: BTreeSet<String>,
}

impl ReadinessWatch {
    pub fn expect_new_cluster(&mut self, now: MonoTime) {
        self.expects_new_cluster_until = now + EXPECTATION_LIFETIME;
    }

    fn is_survey_due(&self, node_count: usize, now: MonoTime) -> bool {
        let interval = MIN_SURVEY_INTERVAL.max(SURVEY_INTERVAL_PER_NODE * node_count as u32);
        self.latest.as_ref().is_none_or(|survey| now - survey.at >= interval)
    }

    fn record_survey(&mut self, status: ClusterStatus, now: MonoTime) {
        let was_clear_since = self.latest.take().and_then(|survey| survey.clear_since.ok());
        let clear_since = status.check_may_lose_a_host().map(|()| was_clear_since.unwrap_or(now));
        let living = status.nodes.into_iter().filter(|node| node.living).map(|node| node.id);
        self.latest = Some(Survey { at: now, clear_since, living: living.collect() });
    }

    fn check_ready(&self, node: NodeId, heard_since: MonoTime) -> Result<(), String> {
        let survey = self.latest.as_ref().expect("the first survey is due at once");
        let clear_since = survey.clear_since.clone()?;
        if !survey.living.contains(&node.to_string()) {
            return Err("this node has yet to join the cluster".to_owned());
        }
        // The node's predecessor ended before the node was first heard. A status that was composed soon
        // after that may still count on the predecessor, however long the cluster had been well.
        if survey.at < clear_since.max(heard_since) + STOP_CONFIRMATION_PERIOD {
            return Err("the controller is making sure that no node has just stopped".to_owned());
        }
        Ok(())
    }
}

impl Controller {
    pub(crate) fn readiness_of(&mut self, node: NodeId) -> Readiness {
        let heard_since = self.nodes.records[&node].steady_since;
        // The wait lets the nodes of a cluster whose store was lost call first.
        if self.awaits_new_cluster() && self.now - heard_since >= STOP_CONFIRMATION_PERIOD {
            return Readiness::Forming;
        }
        if self.readiness.is_survey_due(self.nodes.records.len(), self.now) {
            let status = self.status();
            self.readiness.record_survey(status, self.now);
        }
        match self.readiness.check_ready(node, heard_since) {
            Ok(()) => Readiness::Ready,
            Err(reason) => Readiness::NotReady(reason),
        }
    }

    /// Whether a new cluster lacks nothing but nodes. An empty store does not show that: it may have lost
    /// the map of nodes that cannot reach this controller. So it takes the operator's word, as forming does.
    fn awaits_new_cluster(&self) -> bool {
        if self.map().is_some() {
            return false;
        }
        let is_asked_for = match self.formation {
            Formation::Unasked => true,
            Formation::OnRequest => self.now < self.readiness.expects_new_cluster_until,
            Formation::Formed(_) => false,
        };
        is_asked_for
            && self.store.is_in_sync()
            && self.formation_obstacle().is_none()
            && !self.nodes.records.values().any(|record| record.has_trace_of_cluster())
    }
}
