//! What the owners of a reshape's lanes say to each other. `jobs/reshape` has the protocol.

use cluster::{LaneId, ReshapeBatchId};
use keyspace::KeyCopy;
use serde::{Deserialize, Serialize};

/// The two lanes that a message is between.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopyFlow {
    pub batch: ReshapeBatchId,
    pub source: LaneId,
    pub target: LaneId,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ReshapeMessage {
    /// Asks the target to apply these, in order.
    Keys(Vec<KeyCopy>),
    /// The target has saved a message of this size, and has so many more keys for it.
    Saved { bytes: u64, added_keys: i64 },
    /// The target will save no more.
    Failed { lacks_room: bool },
}
