//! One connection, from its first packet to its last. The node knows it only while it is open.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use auth::{
    Credentials, Handshake, HandshakeError, MAX_UNAUTHENTICATED_BYTES, ProcessRole, SessionKey,
};
use cluster::MonoTime;
use mio::net::TcpStream;
use node::{ConnId, ConnKind};
use rustls::{ClientConnection, ServerConnection};

use crate::channel::{ConnError, ReadBuffer, SocketChannel};
use crate::login::ClientLogin;
use crate::pending_conns::PendingKey;

/// The most that is read from a client in one turn.
const CLIENT_READ_BYTES: usize = 64 << 10;
/// The most from a peer, which speaks for many clients.
pub const PEER_READ_BYTES: usize = 256 << 10;

/// How far a connection has come. Each stage leads to the next.
pub enum ConnStage {
    /// A dial is under way.
    Connecting,
    /// It has come in, and sent nothing. It is given no TLS session until it does.
    Accepted,
    /// TLS, if any, is being set up.
    TlsHandshake,
    /// The two ends are showing the cluster secret. Clients skip this.
    SecretHandshake(Box<Handshake>),
    /// They are setting up TLS with a key from that handshake, if they had none before it.
    Encrypting,
    /// A client has yet to give the password, if there is one.
    Authenticating(Box<ClientLogin>),
    /// Its bytes are the node's.
    Open,
    /// The node is done with it, but the last reply has yet to leave TLS.
    Closing,
    /// Its input is thrown away until it ends. Closing a socket with input unread sends a reset,
    /// and a client that is still sending would never see the error that explains it.
    Lingering,
}

/// One connection.
pub struct SocketConn {
    /// Its socket.
    pub channel: SocketChannel,
    /// Who is at the other end, or should be.
    pub kind: ConnKind,
    /// Where the other end is.
    pub address: String,
    /// The node's name for it. A dial has one from the start, and the rest once they are open.
    pub id: Option<ConnId>,
    /// How far it has come.
    pub stage: ConnStage,
    /// Its place in the lobby, if it is a dial that is not yet open or a client that has left.
    pub pending: Option<PendingKey>,
    /// Whether it is in line to be read.
    pub queued: bool,
}

impl SocketConn {
    /// One that has just been accepted.
    pub fn accepted(socket: TcpStream, from: SocketAddr, kind: ConnKind) -> Self {
        let (channel, address, stage) =
            (SocketChannel::new(socket), from.to_string(), ConnStage::Accepted);
        Self { channel, kind, address, id: None, stage, pending: None, queued: false }
    }

    /// Starts to connect to `target`, for which `dial.address` stands.
    pub fn dial(
        dial: DialRequest,
        target: SocketAddr,
        credentials: &Credentials,
    ) -> Result<Self, ConnError> {
        let DialRequest { id, kind, address } = dial;
        let tls = credentials.tls().map(|tls| tls.client(&address)).transpose()?;
        let tls = tls.map(|(config, name)| ClientConnection::new(config, name)).transpose()?;
        let socket = TcpStream::connect(target).map_err(ConnError::of_dial)?;
        socket.set_nodelay(true)?;
        let (mut channel, stage) = (SocketChannel::new(socket), ConnStage::Connecting);
        if let Some(session) = tls {
            channel.start_tls(session);
        }
        Ok(Self { channel, kind, address, id: Some(id), stage, pending: None, queued: false })
    }

    /// The node's name for it, if it is open.
    pub fn open(&self) -> Option<ConnId> {
        self.id.filter(|_| matches!(self.stage, ConnStage::Open))
    }

    /// Whether it came in, and has never been open.
    pub fn is_unauthenticated(&self) -> bool {
        self.id.is_none() && self.pending.is_none()
    }

    /// Whether it is waiting for having given a wrong password.
    pub fn is_delayed(&self, now: MonoTime) -> bool {
        matches!(&self.stage, ConnStage::Authenticating(login) if login.is_delayed(now))
    }

    /// Whether it is a stranger from which nothing more will be read.
    pub fn has_sent_too_much(&self) -> bool {
        self.is_unauthenticated()
            && !self.is_closing()
            && self.channel.received_bytes() == MAX_UNAUTHENTICATED_BYTES
    }

    pub fn is_closing(&self) -> bool {
        matches!(self.stage, ConnStage::Closing | ConnStage::Lingering)
    }

    /// Whether it may be read: until a dial has gone through, a read would swallow its error.
    pub fn is_connected(&mut self) -> Result<bool, ConnError> {
        if let ConnStage::Connecting = self.stage {
            if !self.channel.is_connected()? {
                return Ok(false);
            }
            self.stage = ConnStage::TlsHandshake;
        }
        Ok(true)
    }

    /// Reads once.
    pub fn receive<'a>(
        &mut self,
        read_buffer: &'a mut ReadBuffer,
        credentials: &Credentials,
    ) -> Result<&'a [u8], ConnError> {
        if let ConnStage::Accepted = self.stage {
            self.stage = ConnStage::TlsHandshake;
            if let Some(tls) = credentials.tls() {
                self.channel.start_tls(ServerConnection::new(tls.server())?);
            }
        }
        let limit = match self.stage {
            ConnStage::Closing | ConnStage::Lingering => CLIENT_READ_BYTES,
            _ if self.is_unauthenticated() => {
                MAX_UNAUTHENTICATED_BYTES - self.channel.received_bytes()
            }
            _ if self.kind == ConnKind::Client => CLIENT_READ_BYTES,
            _ => PEER_READ_BYTES,
        };
        self.channel.receive(read_buffer, limit).map_err(|error| match (error, &self.stage) {
            (ConnError::Tls(_), ConnStage::Encrypting) => HandshakeError::Intercepted.into(),
            (error, _) => error,
        })
    }

    /// Goes as far as `input` allows, up to being open or to needing the password, and leaves in it
    /// what follows that. `own_address` is where other nodes dial this one.
    pub fn advance(
        &mut self,
        input: &mut &[u8],
        credentials: &Credentials,
        own_address: &str,
    ) -> Result<(), ConnError> {
        let mut output = Vec::new();
        if matches!(self.stage, ConnStage::TlsHandshake) && self.channel.is_secured() {
            self.stage = self.after_tls(credentials, own_address, &mut output)?;
        }
        if let ConnStage::SecretHandshake(handshake) = &mut self.stage {
            let outcome = handshake.handle_bytes(input, &mut output);
            let sent = self.channel.send_all(&output);
            let has_passed = outcome?.is_some();
            sent?;
            if has_passed {
                let key = handshake.session_key();
                self.stage = ConnStage::Encrypting;
                key.map_or(Ok(()), |key| self.encrypt(key, input))?;
            }
        }
        if matches!(self.stage, ConnStage::Encrypting) && self.channel.is_secured() {
            self.stage = ConnStage::Open;
        }
        let is_through = matches!(self.stage, ConnStage::Open | ConnStage::Authenticating(_));
        if self.channel.has_ended() && !is_through {
            return Err(io::Error::from(ErrorKind::UnexpectedEof).into());
        }
        Ok(())
    }

    fn after_tls(
        &self,
        credentials: &Credentials,
        own_address: &str,
        output: &mut Vec<u8>,
    ) -> io::Result<ConnStage> {
        let target = match self.kind {
            ConnKind::Client if credentials.password().is_none() => return Ok(ConnStage::Open),
            ConnKind::Client => return Ok(ConnStage::Authenticating(Box::default())),
            ConnKind::Peer => ProcessRole::Node,
            ConnKind::Controller => ProcessRole::Controller,
        };
        let binding = self.channel.channel_binding()?;
        Ok(ConnStage::SecretHandshake(Box::new(match self.id {
            Some(_) => Handshake::dial(
                ProcessRole::Node,
                target,
                &self.address,
                credentials,
                &binding,
                output,
            ),
            None => Handshake::accept(ProcessRole::Node, Some(own_address), credentials, &binding),
        })))
    }

    /// Neither end sends anything between its proof and TLS, so any `input` left is a relay's own.
    fn encrypt(&mut self, key: SessionKey, input: &[u8]) -> Result<(), ConnError> {
        if !input.is_empty() {
            return Err(HandshakeError::Intercepted.into());
        }
        if self.is_unauthenticated() {
            self.channel.start_tls(ServerConnection::new(key.server())?);
        } else {
            let (config, name) = key.client();
            self.channel.start_tls(ClientConnection::new(config, name)?);
        }
        Ok(self.channel.flush().map(drop)?)
    }

    /// Sees a client out. Returns whether the socket can be closed.
    pub fn close_gracefully(&mut self) -> io::Result<bool> {
        if matches!(self.stage, ConnStage::Closing) && self.channel.finish()? {
            self.stage = ConnStage::Lingering;
        }
        Ok(matches!(self.stage, ConnStage::Lingering) && self.channel.has_ended())
    }
}

/// A connection that the node has asked for.
#[derive(Clone)]
pub struct DialRequest {
    /// Its name.
    pub id: ConnId,
    /// Who should be there.
    pub kind: ConnKind,
    /// Where, as `host:port`.
    pub address: String,
}
