//! What passes between a node and whatever runs it: connections, as plain streams of bytes.

/// Names a connection. No name is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnId(pub u64);

/// Who is at the other end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Party {
    /// A Redis client. These only connect to the node.
    Client,
    /// Another node, which has shown the cluster's credential.
    Peer,
    /// A controller, likewise. The node only connects to these.
    Controller,
}

/// How a connection ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The machine answered a dial, and said that nothing listens there.
    Refused,
    /// The other end has sent all that it will. It may still read, until [`Action::Close`].
    Finished,
    /// Any other way.
    Broken,
}

/// What a node wants done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Connect, and send the output once connected.
    Dial {
        /// The name of the new connection.
        conn: ConnId,
        /// Who should be there.
        party: Party,
        /// Where, as `host:port`.
        address: String,
    },
    /// There is output. Send it, as the connection allows, until there is none.
    Write(ConnId),
    /// The node wants input again, after a time when it did not.
    Read(ConnId),
    /// Close the connection. The node has forgotten it already.
    Close(ConnId),
}
