//! What operators ask of a controller, and what it answers.

use cluster::{CompressionMode, NodeId, ProtocolVersion, RestoreSource, SlotRange};
use serde::{Deserialize, Serialize};
use status::ClusterStatus;

/// Pairs an [`AdminReply`] with its [`AdminRequest`]. The caller chooses the number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AdminRequestId(pub u64);

/// An operator's request. Each gets one reply within seconds, and a request that changes the map is
/// answered once the change is stored. Any request may be repeated without harm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    /// Asks for the cluster's status.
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
        /// The rate, which must be above zero.
        bytes_per_s: u64,
    },
    /// Raises the cluster version, if every member supports the new one.
    SetClusterVersion(ProtocolVersion),
    /// Sets how values are compressed.
    SetCompression(CompressionMode),
    /// Has every node store what it has saved, and report when it has.
    Backup,
    /// Starts a restore, in place of any that is under way.
    Restore {
        /// A random number that names the job.
        id: u64,
        /// Where the keys come from.
        source: RestoreSource,
        /// Which lanes to restore.
        scope: RestoreScope,
    },
    /// Replaces a restore by a job that empties the lanes that it may have left half written.
    CancelRestore {
        /// A random number that names the new job.
        id: u64,
    },
    /// Takes a restore that has opened all its lanes out of the map.
    EndRestore {
        /// The job.
        id: u64,
    },
}

/// Which lanes a restore fills, besides those that an unfinished one has left closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreScope {
    /// All, unless one turns out to have a key.
    EverythingIfEmpty,
    /// All, whatever they hold.
    Everything,
    /// Those that cannot be rebuilt. They are given up as by [`AdminRequest::AcceptLoss`], in the same
    /// version of the map, so that they are never served empty.
    Lost,
    /// No others.
    Unfinished,
}

/// What came of an [`AdminRequest`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdminReply {
    /// The cluster's status.
    Status(Box<ClusterStatus>),
    /// The scrub has begun. It is over when [`finished_round`](status::ScrubStatus) reaches
    /// `round`.
    Scrubbing {
        /// The number of this scrub.
        round: u64,
    },
    /// The drain has begun. It is over when the node [is drained](status::NodeStatus::is_drained).
    Draining {
        /// The node at the requested address.
        node: NodeId,
        /// How many lanes must be moved off the node.
        lanes: usize,
    },
    /// These slots are open again, and empty.
    LossAccepted(Vec<SlotRange>),
    /// The change is in the map.
    Done,
    /// The request was refused or timed out, for this reason.
    Refused(String),
    /// The round has begun. It is over when no lane is [pending](status::BackupStatus).
    BackingUp {
        /// The number of this round.
        round: u64,
    },
}
