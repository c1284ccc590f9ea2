//! What a lane needs of the node that it lives on.

use crate::{Message, Prefetches, Seat, Spares};

/// What makes a node's lanes quicker for being shared. Nothing is lost with it.
#[derive(Default)]
pub struct Supplies {
    /// What they will soon read. Issue these before flushing the lanes.
    pub prefetch_queue: Prefetches,
    /// Room for their tails.
    pub pool: Spares,
}

/// A lane's way out. All that is sent to one seat arrives once and in order, or from some point
/// on not at all.
pub trait Port {
    /// Sends a message at once.
    fn send(&mut self, to: Seat, message: &Message<'_>);

    /// Whether background pages may go to `to` now, with no write left queueing behind them.
    fn has_bandwidth(&self, to: Seat) -> bool;

    /// Sends background pages, which use up bandwidth.
    fn send_bulk(&mut self, to: Seat, message: &Message<'_>);

    /// Whether `to` seems to be listening. Only a hint.
    fn is_reachable(&self, to: Seat) -> bool;

    /// What the node's lanes share.
    fn shared_buffers(&mut self) -> &mut Supplies;

    /// Sets memory aside for a lane that has room for `held` bytes to grow to `wanted`. Tells the
    /// length that it then has room for, which lies between the two.
    fn reserve(&mut self, held: u32, wanted: u32) -> u32;
}
