//! Keeps a blocked `XREAD $` at its node when its lane leaves (journal/1373).
//!
//! A library follows a redirection by sending the same words again, and `$` would then mean a later entry. So the
//! reader goes on waiting where it is, and its node *relays* the read to the lane's owner, with the ids that `$` has
//! stood for. A read may run any number of times, so it is simply asked again if no answer comes.

use cluster::{HashSlot, MonoTime};

/// A request to run at the owner of a slot, for a client of this node.
pub struct RelayedRead {
    /// The client and the number to give to [`crate::CommandEngine::handle_relayed_reply`].
    pub id: (u64, u64),
    /// The slot of its streams.
    pub slot: HashSlot,
    /// Whether the client speaks RESP3.
    pub is_resp3: bool,
    /// The request, in RESP.
    pub request: Vec<u8>,
}

/// The reads that the node has yet to send.
#[derive(Default)]
pub struct RelayOutbox {
    pub reads: Vec<RelayedRead>,
    pub last_number: u64,
}

/// The state of a reader whose own node does not serve its lane.
pub struct Relay {
    /// When it last was known that the streams could be read.
    pub served_at: MonoTime,
    pub next_read_at: MonoTime,
    /// The number of the latest read, and whether the client's time was up when that was sent.
    pub number: u64,
    pub is_last: bool,
    pub reply: Option<Vec<u8>>,
}
