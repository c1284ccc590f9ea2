//! The doors: who may connect, and how they prove it. The passive crates see only what got through.
//!
//! | door | opens to | with |
//! |---|---|---|
//! | a node's client port | Redis clients | `AUTH` and the client password |
//! | a node's peer port | nodes | the [`Handshake`] and the cluster secret |
//! | a controller's port | nodes and operators | likewise |
//!
//! With a certificate, every one of them speaks TLS first.

mod handshake;
mod keys;
mod stream;
mod tls;

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use anyhow::anyhow;
use socket2::{Domain, Socket, TcpKeepalive, Type};

pub use handshake::{Handshake, Pass, Refusal, Role};
pub use keys::{Args, Keys, PASSWORD, SECRET};
pub use stream::{Admitted, Listener, Stream, connect, connect_as_client};
pub use tls::{binding, explain};

/// How long the other end has to finish TLS and the handshake.
pub const PATIENCE: Duration = Duration::from_secs(5);
/// The most handshakes under way at one port. A newcomer displaces the oldest: if it were refused
/// instead, a few silent connections would lock the door against everyone.
pub const MAX_UNFINISHED: usize = 1024;

/// A listening socket that does not block. Accepted sockets inherit its options.
pub fn listen(address: SocketAddr, flag: &str) -> anyhow::Result<TcpListener> {
    let socket = reserve(address, flag)?;
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    // Without this, a client whose machine has vanished would hold its place for ever.
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(Duration::from_secs(120)))?;
    socket.listen(i32::MAX).map_err(|error| cannot_listen(address, flag, &error))?;
    Ok(socket.into())
}

/// A socket that has the address but does not listen. While it lasts, the system gives the port
/// only to those who ask for it by number.
pub fn reserve(address: SocketAddr, flag: &str) -> anyhow::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into()).map_err(|error| cannot_listen(address, flag, &error))?;
    Ok(socket)
}

fn cannot_listen(address: SocketAddr, flag: &str, error: &io::Error) -> anyhow::Error {
    match error.kind() {
        ErrorKind::AddrInUse => {
            anyhow!("{address} is in use: stop what listens there, or choose another {flag}")
        }
        ErrorKind::AddrNotAvailable => {
            anyhow!("{} is not an address of this machine: change {flag}", address.ip())
        }
        _ => anyhow!("cannot listen on {address} ({flag}): {error}"),
    }
}
