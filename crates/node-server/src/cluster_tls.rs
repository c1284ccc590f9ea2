//! TLS with other nodes and with controllers, on rustls's buffered connection. Only that one gives the
//! channel binding, and these connections are few and busy enough for their buffers to stay warm.

use std::io::{self, BufRead, ErrorKind, Write};
use std::sync::{Arc, Weak};

use auth::InputState;
use mio::net::TcpStream;
use rustls::Connection;

use crate::channel::ConnError;

/// The most that is encrypted for a peer at once: several spans of a rebuild. With TLS's usual 64 KiB,
/// each took two writes (journal/140).
const PEER_WRITE_BYTES: usize = 512 << 10;
/// What TLS has encrypted stays in memory until the socket takes it, where the ledger cannot see it. So only
/// this many peers' channels may hold more than a short write.
const MAX_LONG_WRITES: usize = 4;
const SHORT_WRITE_BYTES: usize = 32 << 10;

/// Counts the channels that hold the rest of a long write, as the references to itself.
#[derive(Default)]
pub struct LongWrites(Arc<()>);

pub struct ClusterSession {
    tls: Connection,
    /// The count that this session's long writes are part of, and its place there while one is unsent.
    long_writes: Weak<()>,
    long_write: Option<Arc<()>>,
}

impl ClusterSession {
    pub fn new(tls: Connection) -> Self {
        Self { tls, long_writes: Weak::new(), long_write: None }
    }

    /// Lets the session take long writes, unless too many of `long_writes` are unsent.
    pub fn allow_long_writes(&mut self, long_writes: &LongWrites) {
        self.tls.set_buffer_limit(Some(PEER_WRITE_BYTES));
        self.long_writes = Arc::downgrade(&long_writes.0);
    }

    pub fn is_handshaking(&self) -> bool {
        self.tls.is_handshaking()
    }

    pub fn has_unsent(&self) -> bool {
        self.tls.wants_write()
    }

    /// The channel binding, which ties a proof of the cluster secret to this session.
    pub fn channel_binding(&self) -> io::Result<[u8; 32]> {
        match &self.tls {
            Connection::Client(session) => auth::channel_binding(session),
            Connection::Server(session) => auth::channel_binding(session),
        }
    }

    /// Appends the plaintext of `raw` to `plain`.
    pub fn receive(&mut self, raw: &[u8], plain: &mut Vec<u8>) -> Result<InputState, ConnError> {
        decrypt(&mut self.tls, raw, plain)
    }

    /// Encrypts some of `bytes`, for the next flush, and returns how much.
    pub fn encrypt(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let is_crowded = self.long_writes.strong_count() > MAX_LONG_WRITES;
        let length = if is_crowded { bytes.len().min(SHORT_WRITE_BYTES) } else { bytes.len() };
        let taken = self.tls.writer().write(&bytes[..length])?;
        if taken > SHORT_WRITE_BYTES {
            self.long_write = self.long_writes.upgrade();
        }
        Ok(taken)
    }

    /// Writes what has been encrypted, and returns whether the socket took it all.
    pub fn flush(&mut self, socket: &mut TcpStream) -> io::Result<bool> {
        while self.tls.wants_write() {
            match self.tls.write_tls(socket) {
                Ok(1..) => {}
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
                _ => return Ok(false),
            }
        }
        self.long_write = None;
        Ok(true)
    }
}

/// Decrypts `raw`, leaving no complete record inside `tls`, where no event would announce it.
fn decrypt(
    tls: &mut Connection,
    mut raw: &[u8],
    decrypted: &mut Vec<u8>,
) -> Result<InputState, ConnError> {
    while !raw.is_empty() {
        tls.read_tls(&mut raw)?;
        let state = tls.process_new_packets()?;
        let end = decrypted.len() + state.plaintext_bytes_to_read();
        while decrypted.len() < end {
            let mut reader = tls.reader();
            let record = reader.fill_buf()?;
            decrypted.extend_from_slice(record);
            let length = record.len();
            reader.consume(length);
        }
        if state.peer_has_closed() {
            return Ok(InputState::Closed);
        }
    }
    Ok(InputState::Open)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use auth::{CallerArgs, Credentials, Handshake, ProcessRole::Node};
    use rustls::{ClientConnection, ServerConnection};
    use socket2::SockRef;

    use super::*;
    use crate::channel::{ScratchBuffers, SocketChannel, SocketEvents};

    /// The dialler's end of a TLS session between two nodes.
    fn session(credentials: &Credentials) -> Connection {
        let mut sent = Vec::new();
        let dialler = Handshake::dial(Node, Node, "node:1", credentials, &[], &mut sent);
        let mut ends = [Handshake::accept(Node, Some("node:1"), credentials, &[]), dialler];
        for turn in 0..4 {
            ends[turn % 2].handle_bytes(&mut &std::mem::take(&mut sent)[..], &mut sent).unwrap();
        }
        let [server_key, client_key] = ends.map(|end| end.session_key().unwrap());
        let (config, name) = client_key.client();
        let mut client = Connection::from(ClientConnection::new(config, name).unwrap());
        let mut server = Connection::from(ServerConnection::new(server_key.server()).unwrap());
        let carry = |from: &mut Connection, to: &mut Connection| {
            while from.wants_write() {
                let mut bytes = Vec::new();
                from.write_tls(&mut bytes).unwrap();
                decrypt(to, &bytes, &mut Vec::new()).unwrap();
            }
        };
        while server.is_handshaking() {
            carry(&mut client, &mut server);
            carry(&mut server, &mut client);
        }
        client
    }

    #[test]
    fn peers_that_take_nothing_more_leave_little_in_tls() {
        let mut secret = tempfile::NamedTempFile::new().unwrap();
        secret.write_all("5e".repeat(32).as_bytes()).unwrap();
        let args = CallerArgs { secret_file: Some(secret.path().into()), ..Default::default() };
        let (credentials, long_writes) = (args.load().unwrap(), LongWrites::default());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let fill = |_| {
            let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            socket.set_nonblocking(true).unwrap();
            SockRef::from(&socket).set_send_buffer_size(16 << 10).unwrap();
            let mut channel = SocketChannel::new(TcpStream::from_std(socket));
            channel.start_cluster_tls(session(&credentials));
            channel.cluster_session().unwrap().allow_long_writes(&long_writes);
            channel.handle_events(SocketEvents::ROOM);
            let scratch = &mut ScratchBuffers::default();
            while channel.send(&vec![0; PEER_WRITE_BYTES], scratch).unwrap() > 0 {}
            channel
        };
        let mut channels = Vec::from_iter((0..64).map(fill));
        let sessions = channels.iter_mut().filter_map(SocketChannel::cluster_session);
        let unsent: usize =
            sessions.map(|it| it.tls.process_new_packets().unwrap().tls_bytes_to_write()).sum();
        assert!((1..4 << 20).contains(&unsent), "{unsent} bytes");

        drop(channels);
        assert_eq!(Arc::strong_count(&long_writes.0), 1);
    }
}
