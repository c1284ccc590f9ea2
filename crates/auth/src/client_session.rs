//! The server's end of a client's TLS session, with no buffer of its own.
//!
//! A node hears from each of thousands of clients so seldom that all their state has left the CPU's cache
//! by the next request. rustls's usual connection has several buffers, and allocates for each record, which
//! then costs several times what the cipher does (journal/872). So rustls runs the handshake through its
//! unbuffered interface, and then hands over the keys through its kernel interface. TLS 1.2 stays with rustls.

mod records;

use std::io;
use std::sync::Arc;

use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus, WriteTraffic};
use rustls::{Error, InvalidMessage, ProtocolVersion, ServerConfig};

use self::records::{HEADER_BYTES, RecordLayer};

/// The most plaintext in a record that we send. The rest of one record is all that a session holds for a
/// client that takes no replies, so it must fit in a connection's share of memory.
const RECORD_BYTES: usize = 8 << 10;
/// The longest body of a record in any version (RFC 5246, 6.2.3).
const MAX_BODY_BYTES: usize = (16 << 10) + 2048;
/// More than any cipher adds to a record.
const MAX_OVERHEAD_BYTES: usize = 256;

/// One client's session.
pub struct ClientSession {
    /// The start of a record whose end has yet to arrive.
    partial: Vec<u8>,
    state: SessionState,
}

#[allow(clippy::large_enum_variant, reason = "the keys are what each request needs")]
enum SessionState {
    Rustls(Box<RustlsSession>),
    Keys(RecordLayer),
    /// There has been an error, and the session is of no more use.
    Failed,
}

/// Whether a client may send more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InputState {
    /// It may.
    Open,
    /// It has sent `close_notify`.
    Closed,
}

struct RustlsSession {
    connection: UnbufferedServerConnection,
    /// The records that rustls has seen and still needs: those of a handshake message that has yet to end.
    incoming: Vec<u8>,
}

impl ClientSession {
    /// A session that waits for the client's hello. The configuration must allow secrets to be extracted.
    pub fn new(config: Arc<ServerConfig>) -> Result<Self, Error> {
        let connection = UnbufferedServerConnection::new(config)?;
        let session = RustlsSession { connection, incoming: Vec::new() };
        Ok(Self { partial: Vec::new(), state: SessionState::Rustls(Box::new(session)) })
    }

    /// Whether the handshake has yet to end.
    pub fn is_handshaking(&self) -> bool {
        matches!(&self.state, SessionState::Rustls(it) if it.connection.is_handshaking())
    }

    /// Takes bytes from the socket, and overwrites them. It appends the plaintext of each complete record
    /// to `plain`, and whatever TLS itself has to say to `unsent`. After an error, that is an alert.
    pub fn receive(
        &mut self,
        mut raw: &mut [u8],
        plain: &mut Vec<u8>,
        unsent: &mut Vec<u8>,
    ) -> Result<InputState, Error> {
        while !raw.is_empty() {
            let outcome = match raw.first_chunk().map(record_bytes) {
                Some(length) if self.partial.is_empty() && length <= raw.len() => {
                    let record = raw.split_off_mut(..length).expect("it is all here");
                    self.handle_record(record, plain, unsent)
                }
                _ => self.extend_partial(&mut raw, plain, unsent),
            };
            if outcome.is_err() {
                self.state = SessionState::Failed;
            }
            if outcome? == InputState::Closed {
                return Ok(InputState::Closed);
            }
        }
        Ok(InputState::Open)
    }

    /// Encrypts `plain` into `scratch`, and offers that once to `write`. Returns how much of `plain` is on
    /// its way: the records that `write` has begun, and at least one. The rest of those goes to `unsent`,
    /// which must be sent before anything else.
    pub fn send(
        &mut self,
        plain: &[u8],
        scratch: &mut Vec<u8>,
        unsent: &mut Vec<u8>,
        write: impl FnOnce(&[u8]) -> io::Result<usize>,
    ) -> io::Result<usize> {
        assert!(unsent.is_empty() && !plain.is_empty(), "records leave in order, and hold data");
        scratch.clear();
        match &mut self.state {
            SessionState::Keys(records) => records.send(plain, scratch, unsent, write),
            SessionState::Rustls(session) => {
                // rustls cannot take a record back, so it gets one at a time.
                let plain = &plain[..plain.len().min(RECORD_BYTES)];
                session.append(plain.len(), scratch, |it, room| it.encrypt(plain, room))?;
                unsent.extend_from_slice(&scratch[write(scratch)?..]);
                Ok(plain.len())
            }
            SessionState::Failed => Err(io::ErrorKind::BrokenPipe.into()),
        }
    }

    /// Appends `close_notify` to `unsent`, if the handshake got far enough for that.
    pub fn close(mut self, unsent: &mut Vec<u8>) {
        match &mut self.state {
            SessionState::Keys(records) => records.seal_close(unsent),
            SessionState::Rustls(session) => {
                _ = session.append(0, unsent, |it, room| it.queue_close_notify(room));
            }
            SessionState::Failed => {}
        }
    }

    /// Moves the next part of a record from `raw` to `partial`: first its header, and then its body.
    #[cold]
    fn extend_partial(
        &mut self,
        raw: &mut &mut [u8],
        plain: &mut Vec<u8>,
        unsent: &mut Vec<u8>,
    ) -> Result<InputState, Error> {
        let wanted = |partial: &[u8]| partial.first_chunk().map_or(HEADER_BYTES, record_bytes);
        let missing = wanted(&self.partial) - self.partial.len();
        self.partial.reserve_exact(missing);
        let part = raw.split_off_mut(..missing.min(raw.len())).expect("it is no longer");
        self.partial.extend_from_slice(part);
        if self.partial.len() < wanted(&self.partial) {
            return Ok(InputState::Open);
        }
        let mut record = std::mem::take(&mut self.partial);
        self.handle_record(&mut record, plain, unsent)
    }

    #[inline]
    fn handle_record(
        &mut self,
        record: &mut [u8],
        plain: &mut Vec<u8>,
        unsent: &mut Vec<u8>,
    ) -> Result<InputState, Error> {
        let session = match &mut self.state {
            SessionState::Keys(records) => return records.open(record, plain, unsent),
            SessionState::Rustls(session) => session,
            SessionState::Failed => return Err(Error::DecryptError),
        };
        let input_state = session.handle_record(record, plain, unsent)?;
        if record.first_chunk().is_some_and(|header| !is_plausible(header)) {
            return Err(InvalidMessage::InvalidContentType.into());
        }
        // rustls gets one record at a time, so it has seen nothing behind the client's `Finished`.
        let is_ready = !session.connection.is_handshaking()
            && session.connection.protocol_version() == Some(ProtocolVersion::TLSv1_3);
        if is_ready
            && let SessionState::Rustls(session) =
                std::mem::replace(&mut self.state, SessionState::Failed)
        {
            let (secrets, schedule) = session.connection.dangerous_into_kernel_connection()?;
            self.state = SessionState::Keys(RecordLayer::new(secrets, schedule)?);
        }
        Ok(input_state)
    }
}

/// The length of a record with its header. A header that is not TLS's counts as a whole record, so that a
/// client that speaks in the clear gets its alert at once.
#[inline]
fn record_bytes(header: &[u8; HEADER_BYTES]) -> usize {
    HEADER_BYTES + if is_plausible(header) { body_bytes(header) } else { 0 }
}

#[inline]
fn is_plausible(header: &[u8; HEADER_BYTES]) -> bool {
    matches!(header, [20..=23, 3, ..]) && body_bytes(header) <= MAX_BODY_BYTES
}

#[inline]
fn body_bytes(&[.., high, low]: &[u8; HEADER_BYTES]) -> usize {
    usize::from(u16::from_be_bytes([high, low]))
}

impl RustlsSession {
    fn handle_record(
        &mut self,
        record: &[u8],
        plain: &mut Vec<u8>,
        unsent: &mut Vec<u8>,
    ) -> Result<InputState, Error> {
        self.incoming.extend_from_slice(record);
        let outcome = loop {
            match self.step(plain, unsent) {
                Ok(None) => {}
                Ok(Some(input_state)) => break Ok(input_state),
                Err(error) => break Err(error),
            }
        };
        // An error leaves its alert inside.
        while outcome.is_err() && self.connection.wants_write() && self.step(plain, unsent).is_ok()
        {
        }
        if self.incoming.is_empty() {
            self.incoming = Vec::new();
        }
        outcome
    }

    /// Does the next thing that rustls asks for. Returns `None` unless it now needs more input.
    fn step(
        &mut self,
        plain: &mut Vec<u8>,
        unsent: &mut Vec<u8>,
    ) -> Result<Option<InputState>, Error> {
        let UnbufferedStatus { mut discard, state } =
            self.connection.process_tls_records(&mut self.incoming);
        let outcome = state.and_then(|state| match state {
            ConnectionState::ReadTraffic(mut traffic) => {
                while let Some(record) = traffic.next_record().transpose()? {
                    discard += record.discard;
                    plain.extend_from_slice(record.payload);
                }
                Ok(None)
            }
            ConnectionState::EncodeTlsData(mut data) => {
                if let Err(EncodeError::InsufficientSize(needed)) = data.encode(&mut []) {
                    let start = unsent.len();
                    unsent.resize(start + needed.required_size, 0);
                    data.encode(&mut unsent[start..]).map_err(|_| Error::EncryptError)?;
                }
                Ok(None)
            }
            ConnectionState::TransmitTlsData(data) => {
                data.done();
                Ok(None)
            }
            ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => {
                Ok(Some(InputState::Open))
            }
            ConnectionState::PeerClosed | ConnectionState::Closed => Ok(Some(InputState::Closed)),
            _ => Err(Error::General("early data is never accepted".into())),
        });
        self.incoming.drain(..discard);
        outcome
    }

    /// Appends the record that `seal` makes of `plain_bytes`.
    fn append<E: std::error::Error + Send + Sync + 'static>(
        &mut self,
        plain_bytes: usize,
        raw: &mut Vec<u8>,
        seal: impl FnOnce(
            &mut WriteTraffic<'_, rustls::server::ServerConnectionData>,
            &mut [u8],
        ) -> Result<usize, E>,
    ) -> io::Result<()> {
        // Every record has been dealt with on arrival, so this discards nothing.
        let Ok(ConnectionState::WriteTraffic(mut traffic)) =
            self.connection.process_tls_records(&mut self.incoming).state
        else {
            return Err(io::ErrorKind::BrokenPipe.into());
        };
        let start = raw.len();
        raw.resize(start + plain_bytes + MAX_OVERHEAD_BYTES, 0);
        let sealed = seal(&mut traffic, &mut raw[start..]);
        raw.truncate(start + sealed.as_ref().map_or(0, |&length| length));
        sealed.map(drop).map_err(io::Error::other)
    }
}
