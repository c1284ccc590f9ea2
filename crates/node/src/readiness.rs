//! Whether the next server may be stopped, now that this node has started. A controller decides that.
//!
//! A node that is ready stays ready for as long as it is a member. Orchestrators send no clients to a node
//! that is not, so otherwise one failure would take every node out of service.

use cluster::timeouts::CONTROLLER_IDLE_TIMEOUT;
use cluster::{ClusterMap, FromNode, MonoTime, NodeId, Readiness};

use crate::Node;

#[derive(Default)]
pub enum ReadinessState {
    #[default]
    Unanswered,
    /// The latest answer of any controller, which holds only while answers keep coming.
    Provisional { answer: Result<(), String>, at: MonoTime },
    /// The node was found ready under this id. If the map drops it, it joins under another and asks again.
    Ready(NodeId),
}

impl ReadinessState {
    pub fn handle_answer(&mut self, answer: Readiness, id: NodeId, now: MonoTime) {
        if self.is_ready(id) {
            return;
        }
        *self = match answer {
            Readiness::Ready => Self::Ready(id),
            Readiness::Forming => Self::Provisional { answer: Ok(()), at: now },
            Readiness::NotReady(reason) => Self::Provisional { answer: Err(reason), at: now },
        };
    }

    /// The node has become a member of `map`. The members of a cluster's first map have replaced nobody.
    pub fn handle_join(&mut self, map: &ClusterMap, id: NodeId) {
        let is_founder = map.version() == map.history.first();
        *self = if is_founder { Self::Ready(id) } else { Self::Unanswered };
    }

    fn is_ready(&self, id: NodeId) -> bool {
        matches!(self, Self::Ready(ready) if *ready == id)
    }
}

impl Node {
    /// Whether the node is ready, or else why not. Until it is, each call asks the controllers again.
    pub fn poll_readiness(&mut self) -> Result<(), String> {
        if self.readiness.is_ready(self.id) {
            return Ok(());
        }
        self.controllers.broadcast(&FromNode::AskReadiness, &mut self.actions);
        match &self.readiness {
            ReadinessState::Provisional { answer, at }
                if self.now.instant - *at < CONTROLLER_IDLE_TIMEOUT =>
            {
                answer.clone()
            }
            _ => Err("no controller has answered".to_owned()),
        }
    }
}
