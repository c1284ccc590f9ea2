//! The resources that unauthenticated connections may take at each port.
//!
//! A node divides its file descriptors: 1/2 for clients, 1/8 for unauthenticated connections at each
//! of its two ports, 1/16 for `--http` and 1/32 for clients that are closing. The rest are for its peers,
//! and of those 1/32 at most are held back, and 1/16 are for bulk connections.

use std::time::Duration;

use runtime::process;

/// How long the other end has to finish TLS and the handshake.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a client has to finish TLS and give the password.
const AUTH_TIMEOUT: Duration = Duration::from_secs(10);
/// How long an HTTP client has to send its request and take the response.
const HTTP_TIMEOUT: Duration = Duration::from_secs(10);
/// The most that a node reads from an unauthenticated connection: a TLS handshake and one whole record.
pub const MAX_UNAUTHENTICATED_BYTES: usize = 24 << 10;
/// The memory of one unauthenticated connection: its input, and the state of TLS.
const UNAUTHENTICATED_MEMORY_BYTES: u64 = 32 << 10;
const MAX_IDLE: usize = 1024;
/// Connections beyond [`MAX_IDLE`] wait to be read. Their input is still in the kernel.
const MAX_TOTAL: usize = 8192;

/// The bounds of one port's [`PendingConnections`](crate::PendingConnections).
#[derive(Clone, Copy)]
pub struct PortLimits {
    /// The port's name in the log.
    pub port: &'static str,
    /// The most pending connections of every kind together.
    pub total: usize,
    /// The most connections that have sent nothing.
    pub silent: usize,
    /// The most connections that have been read, and so may hold memory.
    pub started: usize,
    /// How long a connection may stay pending.
    pub timeout: Duration,
    /// The shortest time slice that pending connections get in each turn of the loop.
    pub min_slice: Duration,
}

impl PortLimits {
    /// The bounds of a node's client port. Its pending connections may also use the descriptors of
    /// absent clients, since real clients can open thousands of connections before they give the password on any.
    pub fn client_port(memory_bytes: Option<u64>) -> Self {
        let started = started_within(memory_bytes);
        Self { started, timeout: AUTH_TIMEOUT, ..Self::within_files("the client port", 8) }
    }

    /// The bounds of a node's peer port, given the bound on the node's memory.
    pub fn peer_port(memory_bytes: Option<u64>) -> Self {
        let limits = Self::within_files("the peer port", 8);
        Self { started: limits.started.min(started_within(memory_bytes)), ..limits }
    }

    /// The bounds of the port at which a controller takes nodes and operators.
    pub fn controller_port() -> Self {
        Self::within_files("the controller's port", 4)
    }

    /// The bounds of the `--http` port, which has a thread of its own and so no other work to make way for.
    pub fn http_port() -> Self {
        let min_slice = Duration::from_millis(10);
        Self { timeout: HTTP_TIMEOUT, min_slice, ..Self::within_files("--http", 16) }
    }

    /// How many of a node's clients may be closing at once.
    pub fn leaving_clients() -> usize {
        MAX_IDLE.min(process::file_limit() / 32)
    }

    /// How many connections a node may keep to peers that it has no use for yet, in each direction.
    pub fn standby_peers() -> usize {
        MAX_IDLE.min(process::file_limit() / 32)
    }

    /// How many bulk connections a node may have, in each direction.
    pub fn bulk_connections() -> usize {
        process::file_limit() / 32
    }

    fn within_files(port: &'static str, divisor: usize) -> Self {
        let total = MAX_TOTAL.min(process::file_limit() / divisor);
        let (idle, min_slice) = (total.min(MAX_IDLE), Duration::from_micros(250));
        Self { port, total, silent: idle, started: idle, timeout: HANDSHAKE_TIMEOUT, min_slice }
    }
}

/// The number of connections that fit into a 64th of a node's memory, but enough to outlast a round
/// trip in a flood.
fn started_within(memory_bytes: Option<u64>) -> usize {
    let fit = memory_bytes.unwrap_or(u64::MAX) / 64 / UNAUTHENTICATED_MEMORY_BYTES;
    fit.clamp(256, MAX_TOTAL as u64) as usize
}
