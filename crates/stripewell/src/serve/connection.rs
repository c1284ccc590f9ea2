//! One connection, from its first packet to its last. The node knows it only while it is open.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use mio::net::TcpStream;
use node::{ConnId, Party};
use rustls::{ClientConnection, ServerConnection};

use super::channel::{Channel, Fault};
use super::lobby::Ticket;
use crate::door::{Handshake, Keys, Role};

/// How far a connection has come. Each stage leads to the next.
pub enum Stage {
    /// A dial is under way.
    Connecting,
    /// TLS, if any, is being set up.
    Securing,
    /// The two ends are showing the cluster secret. Clients skip this.
    Proving(Box<Handshake>),
    /// Its bytes are the node's.
    Open,
    /// The node is done with it, but the last reply has yet to leave TLS.
    Leaving,
    /// Its input is thrown away until it ends. Closing a socket with input unread sends a reset,
    /// and a client that is still sending would never see the error that explains it.
    Lingering,
}

/// One connection.
pub struct Connection {
    /// Its socket.
    pub channel: Channel,
    /// Who is at the other end, or should be.
    pub party: Party,
    /// Where the other end is.
    pub address: String,
    /// The node's name for it. A dial has one from the start, and the rest once they are open.
    pub id: Option<ConnId>,
    /// How far it has come.
    pub stage: Stage,
    /// Its place in the lobby, unless it is open.
    pub ticket: Option<Ticket>,
    /// Whether it is in line to be read.
    pub queued: bool,
}

impl Connection {
    /// One that has just been accepted.
    pub fn accepted(socket: TcpStream, from: SocketAddr, party: Party, keys: &Keys) -> Self {
        let tls = keys.tls().map(|tls| ServerConnection::new(tls.server()));
        let tls = tls.transpose().expect("the configuration is sound");
        let channel = Channel::new(socket, tls.map(Into::into));
        let (address, stage) = (from.to_string(), Stage::Securing);
        Self { channel, party, address, id: None, stage, ticket: None, queued: false }
    }

    /// Starts to connect to `target`, for which `dial.address` stands.
    pub fn dial(dial: Dial, target: SocketAddr, keys: &Keys) -> Result<Self, Fault> {
        let Dial { id, party, address } = dial;
        let tls = keys.tls().map(|tls| tls.client(&address)).transpose()?;
        let tls = tls.map(|(config, name)| ClientConnection::new(config, name)).transpose()?;
        let socket = TcpStream::connect(target).map_err(Fault::of_dial)?;
        socket.set_nodelay(true)?;
        let (channel, stage) = (Channel::new(socket, tls.map(Into::into)), Stage::Connecting);
        Ok(Self { channel, party, address, id: Some(id), stage, ticket: None, queued: false })
    }

    /// The node's name for it, if it is open.
    pub fn open(&self) -> Option<ConnId> {
        self.id.filter(|_| matches!(self.stage, Stage::Open))
    }

    /// Whether it may be read: until a dial has gone through, a read would swallow its error.
    pub fn is_connected(&mut self) -> Result<bool, Fault> {
        if let Stage::Connecting = self.stage {
            if !self.channel.is_connected()? {
                return Ok(false);
            }
            self.stage = Stage::Securing;
        }
        Ok(true)
    }

    /// Comes as near to being open as `input` allows, and leaves in it what is for the node.
    /// Returns whether it is open now.
    pub fn advance(&mut self, input: &mut &[u8], keys: &Keys) -> Result<bool, Fault> {
        let mut output = Vec::new();
        if matches!(self.stage, Stage::Securing) && self.channel.is_secured() {
            self.stage = self.after_securing(keys, &mut output)?;
        }
        if let Stage::Proving(handshake) = &mut self.stage {
            let outcome = handshake.handle_bytes(input, &mut output);
            let sent = self.channel.send(&output);
            if outcome?.is_some() {
                self.stage = Stage::Open;
            }
            // A new socket has room for a hundred bytes.
            if sent? < output.len() {
                return Err(io::Error::from(ErrorKind::WriteZero).into());
            }
        }
        match self.stage {
            Stage::Open => Ok(true),
            _ if self.channel.has_ended() => Err(io::Error::from(ErrorKind::UnexpectedEof).into()),
            _ => Ok(false),
        }
    }

    fn after_securing(&self, keys: &Keys, output: &mut Vec<u8>) -> io::Result<Stage> {
        let target = match self.party {
            Party::Client => return Ok(Stage::Open),
            Party::Peer => Role::Node,
            Party::Controller => Role::Controller,
        };
        let binding = self.channel.binding()?;
        Ok(Stage::Proving(Box::new(match self.id {
            Some(_) => Handshake::dial(Role::Node, target, keys, &binding, output),
            None => Handshake::accept(Role::Node, keys, &binding),
        })))
    }

    /// Sees a client out. Returns whether the socket can be closed.
    pub fn leave(&mut self) -> io::Result<bool> {
        if matches!(self.stage, Stage::Leaving) && self.channel.finish()? {
            self.stage = Stage::Lingering;
        }
        Ok(matches!(self.stage, Stage::Lingering) && self.channel.has_ended())
    }
}

/// A connection that the node has asked for.
#[derive(Clone)]
pub struct Dial {
    /// Its name.
    pub id: ConnId,
    /// Who should be there.
    pub party: Party,
    /// Where, as `host:port`.
    pub address: String,
}
