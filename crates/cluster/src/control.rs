//! What nodes and controllers say to each other. A node talks to every controller alike.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ClusterId, ClusterMap, LaneId, MapUpdate, MapVersion, NodeId, NodeProfile, NodeStats};

/// From a node to a controller.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromNode {
    /// The first message of every connection. It also asks to join.
    Hello {
        /// The node.
        node: NodeId,
        /// What it says of itself.
        profile: NodeProfile,
    },
    /// Sent every [`HEARTBEAT_INTERVAL`](crate::timeouts::HEARTBEAT_INTERVAL), and at once when there is news.
    Heartbeat(Heartbeat),
    /// Sent about once a second.
    Stats(Box<NodeStats>),
    /// The answer to [`ToNode::RequestMap`].
    Map(Arc<ClusterMap>),
}

/// A node's standing report. Each one replaces the last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The node's map, if it has one.
    pub map: Option<(ClusterId, MapVersion)>,
    /// Its lanes, with their incarnations, that are whole although its map does not say so yet.
    pub whole: Vec<(LaneId, MapVersion)>,
    /// The peers that it cannot reach.
    pub suspects: Vec<(NodeId, PeerFailure)>,
}

/// What is wrong with a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerFailure {
    /// It has left something unacknowledged for this long, which is at least 250 ms.
    Stalled(Duration),
    /// Its port is closed, or another node answers there.
    Gone,
}

/// From a controller to a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToNode {
    /// A newer map. With no changes in it, it only shows that the controller is there.
    Update(MapUpdate),
    /// Send this peer something, so that it becomes a suspect if it does not answer.
    Probe(NodeId),
    /// The store lacks the node's version of the map: send it.
    RequestMap,
    /// The node cannot join, for this reason.
    Rejected(String),
}
