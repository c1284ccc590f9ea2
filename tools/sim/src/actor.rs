//! The identities and addresses of the simulation's participants.

use std::fmt;

use cluster::{ClusterMap, NodeId};

/// The address at which a node runs. Each process that starts there is a new node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeAddress(pub usize);

/// A participant that the scheduler gives turns to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ActorId {
    Node(NodeAddress),
    Controller(usize),
    Client(usize),
    Store,
    BackupStore,
    Nemesis,
}

/// Which of an actor's listening ports a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PortKind {
    Client = 7000,
    Peer = 17000,
    Control = 7100,
}

impl ActorId {
    /// A client whose sockets a test works by hand. Its paths can be held without stopping any other.
    pub const SCRIPTED_CLIENT: Self = Self::Client(1000);
    pub const MESSAGING_CLIENT: Self = Self::Client(1001);
    pub const QUEUE_CLIENT: Self = Self::Client(1002);
    /// To the nodes, a gateway is one more client.
    pub const GATEWAY: Self = Self::Client(1100);
    pub const GATEWAY_CLIENTS: Self = Self::Client(1101);

    pub fn address(self, port: PortKind) -> String {
        format!("{self:?}:{}", port as u16)
    }

    /// Parses an address that [`Self::address`] made.
    pub fn at(address: &str) -> (Self, PortKind) {
        let parse = || {
            let (name, port) = address.split_once(':')?;
            let ports = [PortKind::Client, PortKind::Peer, PortKind::Control];
            let port = ports.into_iter().find(|known| port.parse() == Ok(*known as u16))?;
            let actor = match port {
                PortKind::Control => {
                    Self::Controller(name.strip_prefix("controller")?.parse().ok()?)
                }
                _ => Self::Node(NodeAddress(name.strip_prefix("node")?.parse().ok()?)),
            };
            Some((actor, port))
        };
        parse().unwrap_or_else(|| panic!("nobody was given the address {address:?}"))
    }
}

impl NodeAddress {
    /// Where a member of `map` runs, or ran.
    pub fn of(node: NodeId, map: &ClusterMap) -> Self {
        Self::at(&map.members[&node].profile.client_address)
    }

    /// The node address that has this client or peer address.
    pub fn at(address: &str) -> Self {
        match ActorId::at(address) {
            (ActorId::Node(node_address), _) => node_address,
            _ => panic!("{address:?} is no node's address"),
        }
    }
}

impl fmt::Debug for NodeAddress {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "node{}", self.0)
    }
}

impl fmt::Debug for ActorId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node_address) => node_address.fmt(out),
            Self::Controller(index) => write!(out, "controller{index}"),
            Self::Client(index) => write!(out, "client{index}"),
            Self::Store => out.write_str("store"),
            Self::BackupStore => out.write_str("backup-store"),
            Self::Nemesis => out.write_str("nemesis"),
        }
    }
}
