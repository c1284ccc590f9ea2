//! What operators ask of a controller, and what it answers.

use cluster::{NodeId, SlotRange};
use serde::{Deserialize, Serialize};
use status::ClusterStatus;

/// Pairs a [`AdminReply`] with its [`AdminRequest`]. The caller chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AdminRequestId(pub u64);

/// An operator's request. Each gets one reply within seconds: if it changes the map, then once the
/// change is in the store. Any may be repeated without harm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    /// Tells how the cluster is.
    Status,
    /// Starts a fast scrub of every stripe.
    Scrub,
    /// Starts to empty a node.
    Drain {
        /// The node's client address.
        address: String,
    },
    /// Lets a draining or drained node hold lanes again.
    CancelDrain {
        /// The node's client address.
        address: String,
    },
    /// Gives up the lanes that cannot be rebuilt, and reopens their slots, empty.
    AcceptLoss,
    /// Sets the most that one node sends for rebuilds, moves and scrubs.
    SetRepairRate {
        /// Above zero.
        bytes_per_s: u64,
    },
}

/// What came of an [`AdminRequest`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdminReply {
    /// How the cluster is.
    Status(Box<ClusterStatus>),
    /// The scrub has begun. It is over when [`Scrub::finished_round`](status::ScrubStatus) reaches this.
    Scrubbing {
        /// Its round.
        round: u64,
    },
    /// The drain has begun. It is over when the node [is drained](status::NodeStatus::is_drained).
    Draining {
        /// The node.
        node: NodeId,
        /// How many lanes it has to give away.
        lanes: usize,
    },
    /// These slots are open again, and empty.
    LossAccepted(Vec<SlotRange>),
    /// The change is in the map.
    Done,
    /// It was not done, or not in time, for this reason.
    Refused(String),
}
