//! The messages that pass between two nodes through a third. See `detour`.

use cluster::{MonoTime, NodeId};
use serde::{Deserialize, Serialize};

/// The relay gets this from the node `from`, and sends the same to the node `to`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DetourMessage<'a> {
    pub from: NodeId,
    pub to: NodeId,
    #[serde(borrow)]
    pub signal: DetourSignal<'a>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum DetourSignal<'a> {
    /// Asks whether this relay joins the two ends. The time is the seeker's own, and nobody else reads it.
    Seek { asked_at: MonoTime },
    /// It does.
    Found { asked_at: MonoTime },
    /// The next bytes of a connection. The opener's first bytes open it.
    Data {
        id: DetourId,
        /// How many bytes the sender has sent on the connection before these.
        offset: u64,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// The sender has received so many bytes of a connection. The relay fills in how many more may be on their way.
    Credit { id: DetourId, received: u64, window_bytes: u32 },
    /// The connection has ended. A relay sends this in the name of an end that it cannot reach.
    Close(DetourId),
}

/// Names a connection at both its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DetourId {
    pub opener: NodeId,
    pub number: u64,
}
