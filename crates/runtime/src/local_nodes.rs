//! Lets a controller find the nodes of its own machine that would call it, even while they are paused.
//!
//! Each node holds an abstract Unix socket, whose name has the controller's address and the node's peer
//! address. The kernel lists the name for exactly as long as the process lives, so this record cannot be
//! lost or go stale as a file can. Nothing is ever sent on the socket (`journal/721`).

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixDatagram};
use std::{fs, io};

const NAME_PREFIX: &str = "stripewell-node/";

/// Lists a node until it is dropped, or the process ends.
pub struct LocalNodeMark {
    _sockets: Vec<UnixDatagram>,
}

impl LocalNodeMark {
    /// Lists the node with this `peer_address` for those of its `controllers` that are on loopback.
    pub fn new(controllers: &[String], peer_address: &str) -> io::Result<Self> {
        let bind = |controller: SocketAddr| {
            // The process id keeps the name apart from that of a predecessor which is still exiting.
            let name = format!("{NAME_PREFIX}{controller}/{peer_address}/{}", std::process::id());
            let socket = UnixDatagram::bind_addr(&net::SocketAddr::from_abstract_name(name)?)?;
            socket.shutdown(std::net::Shutdown::Read)?;
            Ok(socket)
        };
        let local = controllers.iter().filter_map(|address| loopback_address(address));
        let local = BTreeSet::from_iter(local);
        Ok(Self { _sockets: local.into_iter().map(bind).collect::<io::Result<_>>()? })
    }
}

/// The peer addresses of the nodes on this machine that call the controller which listens at `listen`.
pub fn list(listen: SocketAddr) -> io::Result<BTreeSet<String>> {
    let is_ours = |called: SocketAddr| {
        called == listen || (listen.ip().is_unspecified() && called.port() == listen.port())
    };
    let peer_address = |line: &str| {
        let name = line.split_once(" @")?.1.strip_prefix(NAME_PREFIX)?;
        let mut parts = name.split('/');
        let called = parts.next()?.parse().ok()?;
        parts.next().filter(|_| is_ours(called)).map(str::to_owned)
    };
    // The names of other programs' sockets need not be text.
    let table = fs::read("/proc/self/net/unix")?;
    Ok(String::from_utf8_lossy(&table).lines().filter_map(peer_address).collect())
}

/// Reads `host:port`, if that is plainly on this machine. No name is looked up.
pub fn loopback_address(address: &str) -> Option<SocketAddr> {
    match address.strip_prefix("localhost:") {
        Some(port) => Some((Ipv4Addr::LOCALHOST, port.parse().ok()?).into()),
        None => address.parse().ok().filter(|it: &SocketAddr| it.ip().is_loopback()),
    }
}
