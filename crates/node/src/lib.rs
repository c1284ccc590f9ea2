//! One Stripewell node, as a state machine. It has no clock, socket or thread.
//!
//! Whatever runs it goes round this loop:
//!
//! 1. Wait for the sockets, or until [`Node::deadline`].
//! 2. Pass on what happened, by `handle_accept`, `handle_bytes` and `handle_close`.
//! 3. Call [`Node::handle_turn`].
//! 4. Carry out each [`Node::poll_action`].
#![allow(unused_variables, dead_code)]

mod io;
mod settings;

use cluster::{Instant, LaneId, Map, NodeId, Now, Version, Vitals};
pub use io::{Action, ConnId, Ending, Party};
pub use settings::{Scale, Settings};

/// One lane's bytes, for a checker to look at.
pub struct LaneView<'a> {
    /// The lane.
    pub lane: LaneId,
    /// Its incarnation.
    pub incarnation: Version,
    /// Its bytes. All beyond them are zero.
    pub bytes: &'a [u8],
    /// Whether it has every page, and no unsaved delta.
    pub at_rest: bool,
}

/// One node.
pub struct Node {}

impl Node {
    /// An empty node, which will ask its controllers to let it join.
    pub fn new(settings: Settings, now: Now) -> Self {
        todo!()
    }

    /// A client or a peer has connected from `address`.
    pub fn handle_accept(&mut self, party: Party, address: &str, now: Now) -> ConnId {
        todo!()
    }

    /// Bytes have arrived. Leases rely on `now` being read after they did.
    pub fn handle_bytes(&mut self, conn: ConnId, bytes: &[u8], now: Now) {
        todo!()
    }

    /// A connection has ended, or could not be made.
    pub fn handle_close(&mut self, conn: ConnId, ending: Ending, now: Now) {
        todo!()
    }

    /// The first `bytes` of the connection's output have been sent.
    pub fn handle_written(&mut self, conn: ConnId, bytes: usize) {
        todo!()
    }

    /// Ends a turn of the loop: runs timers and background work, and gathers the output.
    pub fn handle_turn(&mut self, now: Now) {
        todo!()
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        todo!()
    }

    /// What to send next on a connection. More may follow once that is written.
    pub fn output(&self, conn: ConnId) -> &[u8] {
        todo!()
    }

    /// Whether to read from a connection. If not, wait for [`Action::Read`].
    pub fn wants_input(&self, conn: ConnId) -> bool {
        todo!()
    }

    /// When to call [`Self::handle_turn`] if nothing happens. It may have passed already.
    pub fn deadline(&self) -> Instant {
        todo!()
    }

    /// Its name.
    pub fn id(&self) -> NodeId {
        todo!()
    }

    /// Its map, once it has one.
    pub fn map(&self) -> Option<&Map> {
        todo!()
    }

    /// Why a controller would not let it join, if one said so. The process should end.
    pub fn rejection(&self) -> Option<&str> {
        todo!()
    }

    /// Its figures.
    pub fn vitals(&mut self) -> Vitals {
        todo!()
    }

    /// The lanes that it holds.
    pub fn lanes(&self) -> Vec<LaneView<'_>> {
        todo!()
    }

    /// Flips one bit of a lane behind the protocol's back, as failing memory would.
    #[cfg(debug_assertions)]
    pub fn flip_bit(&mut self, lane: LaneId, bit: u64) {
        todo!()
    }
}
