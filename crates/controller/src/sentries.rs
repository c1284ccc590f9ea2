//! A controller's side of [resting](cluster::Rest): it takes a sentry's heartbeats for those of the nodes that rest
//! beside it, and wakes any of those of which it has a doubt. So nothing else in the controller knows of rests.
//!
//! ```text
//!    0 ms  The sentry's last heartbeat arrives, and counts for its host's resting nodes too.
//!  150 ms  They are woken. Any that runs answers at once, and never seems silent.
//!  200 ms  Those that have not answered are probed, as if they had never rested.
//! ```

use cluster::timeouts::{HEARTBEAT_INTERVAL, PAUSE_THRESHOLD, REST_INTERVAL, WAKE_DELAY};
use cluster::{MonoTime, NodeId, ToNode};
use probes::{RarePath, reach};
use rustc_hash::FxHashMap;

use crate::sessions::NodeRecord;
use crate::{Controller, ControllerOutput, MapQuorum};

/// For each sentry, the nodes that have named it. Some may have stopped resting since.
#[derive(Clone, Debug, Default)]
pub(crate) struct Sentries(FxHashMap<NodeId, Vec<NodeId>>);

impl Controller {
    /// Follows a heartbeat that has come over the node's own connection, and has been recorded.
    pub(crate) fn follow_rests(&mut self, node: NodeId, sentry: Option<NodeId>) {
        if let Some(sentry) = sentry {
            let resting = self.sentries.0.entry(sentry).or_default();
            if !resting.contains(&node) {
                resting.push(node);
            }
        }
        let Some(resting) = self.sentries.0.get_mut(&node) else { return };
        resting.retain(|other| {
            let record = self.nodes.records.get_mut(other).filter(|it| it.sentry == Some(node));
            record.map(|it| it.vouch_for(self.now)).is_some()
        });
    }

    /// Wakes the resting nodes whose own word is needed.
    pub(crate) fn review_rests(&mut self) {
        self.sentries
            .0
            .retain(|sentry, it| !it.is_empty() && self.nodes.records.contains_key(sentry));
        let accused = Vec::from_iter(self.nodes.suspects());
        for node in accused {
            self.wake_accused(node);
        }
        // No plan is made until each node has confirmed the map by a heartbeat of its own.
        let awaited_since = (self.map_quorum == MapQuorum::Awaited).then_some(self.resynced_at);
        let is_due = |it: &NodeRecord| {
            self.now - it.last_heard_at >= WAKE_DELAY || it.heartbeat_at < awaited_since
        };
        let due = self.nodes.records.iter().filter(|(_, it)| it.sentry.is_some() && is_due(it));
        for node in Vec::from_iter(due.map(|(&node, _)| node)) {
            self.wake(node);
        }
    }

    /// Wakes a node that a peer cannot reach, if it rests. It may have hung while its sentry spoke for it, so that
    /// time counts as silence, as far as the node can still answer before it counts as unheard.
    pub(crate) fn wake_accused(&mut self, node: NodeId) {
        let Some(record) = self.nodes.records.get_mut(&node).filter(|it| it.sentry.is_some())
        else {
            return;
        };
        let earliest = MonoTime(self.now.0.saturating_sub(PAUSE_THRESHOLD.as_micros() as u64));
        let silent_since = record.heartbeat_at.map_or(earliest, |at| at.max(earliest));
        record.last_heard_at = record.last_heard_at.min(silent_since);
        self.wake(node);
    }

    fn wake(&mut self, node: NodeId) {
        reach(RarePath::RestingNodeWoken);
        self.nodes.records.entry(node).and_modify(|record| record.sentry = None);
        let session = self.nodes.session(node);
        self.outputs.extend(session.map(|it| ControllerOutput::Send(it, ToNode::Wake(()))));
    }
}

impl NodeRecord {
    /// Counts a heartbeat of the sentry as this resting node's, unless the node's own is overdue.
    fn vouch_for(&mut self, now: MonoTime) {
        let is_due =
            self.heartbeat_at.is_none_or(|at| now - at > REST_INTERVAL + HEARTBEAT_INTERVAL);
        if self.is_heard_directly(now) && !is_due {
            self.last_heard_at = now;
        }
    }
}
