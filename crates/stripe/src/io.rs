//! What a lane needs of the node that it lives on.

use crate::{BufferPool, HolderId, LaneMessage, PrefetchQueue};

/// What makes a node's lanes quicker for being shared. Nothing is lost with it.
#[derive(Default)]
pub struct SharedBuffers {
    /// What they will soon read. Issue these before flushing the lanes.
    pub prefetch_queue: PrefetchQueue,
    /// Room for their tails.
    pub pool: BufferPool,
}

/// A lane's way out. All that is sent to one seat arrives once and in order, or from some point
/// on not at all.
pub trait LaneIo {
    /// Sends a message at once.
    fn send(&mut self, to: HolderId, message: &LaneMessage<'_>);

    /// Whether background pages may go to `to` now, with no write left queueing behind them.
    fn has_bandwidth(&self, to: HolderId) -> bool;

    /// Sends background pages, which use up bandwidth.
    fn send_bulk(&mut self, to: HolderId, message: &LaneMessage<'_>);

    /// Whether `to` seems to be listening. Only a hint.
    fn is_reachable(&self, to: HolderId) -> bool;

    /// What the node's lanes share.
    fn shared_buffers(&mut self) -> &mut SharedBuffers;

    /// Sets memory aside for a lane that has room for `held` bytes to grow to `wanted`. Tells the
    /// length that it then has room for, which lies between the two.
    fn reserve(&mut self, held: u32, wanted: u32) -> u32;
}
