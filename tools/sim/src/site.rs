//! The places where things run.

use std::fmt;

use cluster::{Map, NodeId};

/// The place of one node: an address, on a host. Each process that starts there is a new node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Seat(pub usize);

/// Anything that takes turns.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Site {
    Node(Seat),
    Controller(usize),
    Client(usize),
    Store,
    Nemesis,
}

/// Which of a site's listening sockets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Port {
    Client = 7000,
    Peer = 17000,
    Control = 7100,
}

impl Site {
    pub fn address(self, port: Port) -> String {
        format!("{self:?}:{}", port as u16)
    }

    /// The reverse of [`Self::address`].
    pub fn at(address: &str) -> (Self, Port) {
        let parse = || {
            let (name, port) = address.split_once(':')?;
            let ports = [Port::Client, Port::Peer, Port::Control];
            let port = ports.into_iter().find(|known| port.parse() == Ok(*known as u16))?;
            let actor = match port {
                Port::Control => Self::Controller(name.strip_prefix("controller")?.parse().ok()?),
                _ => Self::Node(Seat(name.strip_prefix("node")?.parse().ok()?)),
            };
            Some((actor, port))
        };
        parse().unwrap_or_else(|| panic!("nobody was given the address {address:?}"))
    }
}

impl Seat {
    /// Where a member of `map` runs, or ran.
    pub fn of(node: NodeId, map: &Map) -> Self {
        Self::at(&map.members[&node].profile.client_address)
    }

    /// The seat that has this client or peer address.
    pub fn at(address: &str) -> Self {
        match Site::at(address) {
            (Site::Node(node_address), _) => node_address,
            _ => panic!("{address:?} is no node's address"),
        }
    }
}

impl fmt::Debug for Seat {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "node{}", self.0)
    }
}

impl fmt::Debug for Site {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node_address) => node_address.fmt(out),
            Self::Controller(index) => write!(out, "controller{index}"),
            Self::Client(index) => write!(out, "client{index}"),
            Self::Store => out.write_str("store"),
            Self::Nemesis => out.write_str("nemesis"),
        }
    }
}
