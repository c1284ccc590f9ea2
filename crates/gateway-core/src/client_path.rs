//! What the core asks its driver about the path to a client. Only a kernel knows it, and only the guards need it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

/// What the driver knows of a client that it has accepted.
#[derive(Clone, Debug)]
pub struct ClientOrigin {
    /// The client's address.
    pub peer: SocketAddr,
    /// The address that it has connected to.
    pub local: SocketAddr,
    /// Whether it could be anybody, so that only a password may let it in.
    pub is_exposed: bool,
}

/// A client's connection, as its own session sees it.
pub trait ClientPath {
    /// When [`Self::look`] is first called, counted from the connection's start.
    fn first_look_in(&self) -> Duration;

    /// Looks whether the path is broken.
    fn look(&mut self) -> PathReport;

    /// Whether the only input since the last look is one packet, which the client has had to send again and again.
    fn has_repeated_input(&self) -> bool;

    /// Whether the client's close has come in a way that shows the path to work.
    fn has_closed_unasked(&self) -> bool;

    /// The client's hangup, if the kernel has it. The driver may have yet to read the input before it.
    fn hangup(&self) -> Option<HangupTimes>;

    /// Whether the connection has been reset, as a closed socket does at a reply, and a half-closed one does not.
    fn is_reset(&self) -> bool;

    /// There will be no further look, so the path need not be tested any more.
    fn end_looks(&mut self);

    /// If the handshake has lost a packet, for how long input may arrive that is as old as it.
    fn delay_of_handshake(&self) -> Option<Duration>;

    /// Acknowledges the input at once, and returns the connection's shortest round trip.
    fn acknowledge(&self) -> Duration;

    /// Whether input, or its end, has arrived that the driver has yet to pass on.
    fn has_unread_input(&self) -> bool;

    /// Whether some bytes that were written may not have arrived.
    fn has_unacknowledged_output(&self) -> bool;

    /// A view that outlasts the session. There is none if the process is out of files.
    fn share(&self) -> Option<Arc<dyn ClientSocket>>;
}

/// When a client that has hung up sent its last byte.
pub struct HangupTimes {
    /// How long ago that arrived.
    pub input_age: Duration,
    /// How long after it the hangup came, at most.
    pub wait: Duration,
}

/// What one look at a path has found. Its times count from the look.
pub struct PathReport {
    /// When to look again.
    pub next_look_in: Duration,
    /// If the path is broken, for how long a request that it has held up may still arrive.
    pub suspect_for: Option<Duration>,
    /// Whether it has been seen to work since it was last broken, if it ever was.
    pub is_sound: bool,
}

/// A client's connection, as any task or thread may see it. The connection stays open for as long as this lives.
pub trait ClientSocket: Send + Sync {
    /// What the other end is doing.
    fn peer_state(&self) -> PeerState;

    /// How many of the bytes that were written may not have arrived.
    fn unacknowledged_bytes(&self) -> u64;
}

/// The other end of a connection.
pub enum PeerState {
    /// It has not closed.
    Connected {
        /// How long ago its last packet came.
        silence: Duration,
        /// Whether TCP is sending a reply again.
        is_reply_lost: bool,
    },
    /// It has sent its last byte.
    Finished {
        /// How long after that byte its close came.
        wait: Duration,
    },
    /// It has reset the connection.
    Reset,
    /// Nothing can be said.
    Unknown,
}
