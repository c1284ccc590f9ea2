//! TLS 1.3's records after the handshake (RFC 8446, sections 4.6.3 and 5). rustls derives every key.
//!
//! Invariant: no two different records that leave this process have the same key and sequence number.

use std::io;

use ring::aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{
    AlertDescription, ConnectionTrafficSecrets, Error, ExtractedSecrets, InvalidMessage,
    PeerMisbehaved,
};

use super::{InputState, RECORD_BYTES};

pub const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
/// A full record of ours: its header, its plaintext, the type of its content, and its tag.
const SEALED_RECORD_BYTES: usize = HEADER_BYTES + RECORD_BYTES + 1 + TAG_BYTES;
/// The most that a record may hold, with the type of its content and its padding.
const MAX_INNER_BYTES: usize = (16 << 10) + 1;
/// How many records are sealed for one write. Those that a full socket leaves are sealed in vain.
const MAX_RECORDS_PER_WRITE: usize = 8;
/// AES-GCM is safe for 2^24.5 records under one key (RFC 8446, 5.5). A far lower limit costs nothing, and a
/// test can reach it.
const MAX_RECORDS_PER_KEY: u64 = 1 << 20;
/// Each update costs a derivation of keys, so a client may send only so many with no data between them.
const MAX_UPDATES_IN_A_ROW: u8 = 32;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
/// A `KeyUpdate`, but for its last byte, which is 1 if it asks for one in return.
const KEY_UPDATE_START: [u8; 4] = [24, 0, 0, 1];
const WARNING: u8 = 1;
const FATAL: u8 = 2;

/// Both directions of one session.
pub struct RecordLayer {
    incoming: TrafficKey,
    outgoing: TrafficKey,
    /// How many bytes of a `KeyUpdate` have arrived. A client may spread one over several records.
    update_bytes: u8,
    updates_in_a_row: u8,
    /// Whether the client has asked for a new key. One update, before our next data, answers all requests.
    owes_update: bool,
    schedule: Box<KernelConnection<ServerConnectionData>>,
}

/// The key of one direction, and the number of its next record.
struct TrafficKey {
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
    sequence: u64,
}

impl RecordLayer {
    pub fn new(
        secrets: ExtractedSecrets,
        schedule: KernelConnection<ServerConnectionData>,
    ) -> Result<Self, Error> {
        Ok(Self {
            incoming: TrafficKey::new(secrets.rx)?,
            outgoing: TrafficKey::new(secrets.tx)?,
            update_bytes: 0,
            updates_in_a_row: 0,
            owes_update: false,
            schedule: Box::new(schedule),
        })
    }

    /// Decrypts one whole record, and appends its data to `plain`. On an error, an alert goes to `unsent`.
    #[inline]
    pub fn open(
        &mut self,
        record: &mut [u8],
        plain: &mut Vec<u8>,
        unsent: &mut Vec<u8>,
    ) -> Result<InputState, Error> {
        let outcome = self.incoming.open(record).and_then(|(kind, content)| {
            if kind == APPLICATION_DATA && self.update_bytes == 0 {
                plain.extend_from_slice(content);
                self.updates_in_a_row = 0;
                return Ok(InputState::Open);
            }
            self.handle_control(kind, content)
        });
        if let Err(error) = &outcome
            && let Some(alert) = alert_for(error)
        {
            self.outgoing.seal(ALERT, &[FATAL, alert.into()], unsent);
        }
        outcome
    }

    /// See [`ClientSession::send`](super::ClientSession::send).
    #[inline]
    pub fn send(
        &mut self,
        plain: &[u8],
        sealed: &mut Vec<u8>,
        unsent: &mut Vec<u8>,
        write: impl FnOnce(&[u8]) -> io::Result<usize>,
    ) -> io::Result<usize> {
        if self.owes_update || self.outgoing.sequence >= MAX_RECORDS_PER_KEY {
            self.update_outgoing(sealed).map_err(io::Error::other)?;
        }
        let data_start = sealed.len();
        let first_sequence = self.outgoing.sequence;
        let plain = &plain[..plain.len().min(MAX_RECORDS_PER_WRITE * RECORD_BYTES)];
        for part in plain.chunks(RECORD_BYTES) {
            self.outgoing.seal(APPLICATION_DATA, part, sealed);
        }
        let written = write(sealed)?;
        if written == sealed.len() {
            return Ok(plain.len());
        }
        // No byte of the later records has left, and none will, so their numbers are still unused. Their
        // plaintext stays with the caller, where the ledger counts it.
        let begun = written.saturating_sub(data_start).div_ceil(SEALED_RECORD_BYTES).max(1);
        self.outgoing.sequence = first_sequence + begun as u64;
        sealed.truncate(data_start + begun * SEALED_RECORD_BYTES);
        unsent.extend_from_slice(&sealed[written..]);
        Ok(plain.len().min(begun * RECORD_BYTES))
    }

    pub fn seal_close(&mut self, unsent: &mut Vec<u8>) {
        self.outgoing.seal(ALERT, &[WARNING, AlertDescription::CloseNotify.into()], unsent);
    }

    #[cold]
    fn update_outgoing(&mut self, sealed: &mut Vec<u8>) -> Result<(), Error> {
        let next_key = TrafficKey::new(self.schedule.update_tx_secret()?)?;
        self.outgoing.seal(HANDSHAKE, &[&KEY_UPDATE_START[..], &[0]].concat(), sealed);
        self.outgoing = next_key;
        self.owes_update = false;
        Ok(())
    }

    /// Deals with any record but one of data, or with one of data in the middle of a `KeyUpdate`.
    #[cold]
    fn handle_control(&mut self, kind: u8, content: &[u8]) -> Result<InputState, Error> {
        match (kind, content) {
            (HANDSHAKE, [_, ..]) => self.handle_key_update(content).map(|()| InputState::Open),
            _ if self.update_bytes > 0 => {
                Err(PeerMisbehaved::MessageInterleavedWithHandshakeMessage.into())
            }
            (ALERT, &[_level, description]) => match AlertDescription::from(description) {
                AlertDescription::CloseNotify => Ok(InputState::Closed),
                // Java sends this ahead of its `close_notify`.
                AlertDescription::UserCanceled => Ok(InputState::Open),
                description => Err(Error::AlertReceived(description)),
            },
            _ => Err(InvalidMessage::InvalidContentType.into()),
        }
    }

    /// A `KeyUpdate` is the only handshake message that a client may send by now.
    fn handle_key_update(&mut self, fragment: &[u8]) -> Result<(), Error> {
        let expected = &KEY_UPDATE_START[usize::from(self.update_bytes)..];
        if expected.starts_with(fragment) {
            self.update_bytes += fragment.len() as u8;
            return Ok(());
        }
        // The message must end its record, since what follows it has another key.
        let Some(&[request @ (0 | 1)]) = fragment.strip_prefix(expected) else {
            return Err(InvalidMessage::InvalidKeyUpdate.into());
        };
        if self.updates_in_a_row == MAX_UPDATES_IN_A_ROW {
            return Err(PeerMisbehaved::TooManyKeyUpdateRequests.into());
        }
        self.incoming = TrafficKey::new(self.schedule.update_rx_secret()?)?;
        self.update_bytes = 0;
        self.updates_in_a_row += 1;
        self.owes_update |= request == 1;
        Ok(())
    }
}

fn alert_for(error: &Error) -> Option<AlertDescription> {
    match error {
        Error::AlertReceived(_) => None,
        Error::DecryptError => Some(AlertDescription::BadRecordMac),
        Error::PeerSentOversizedRecord => Some(AlertDescription::RecordOverflow),
        _ => Some(AlertDescription::UnexpectedMessage),
    }
}

impl TrafficKey {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Self, Error> {
        let unknown = || Error::General("the session's cipher is unknown".into());
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (&aead::AES_256_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => {
                (&aead::CHACHA20_POLY1305, key, iv)
            }
            _ => return Err(unknown()),
        };
        let key = UnboundKey::new(algorithm, key.as_ref()).map_err(|_| unknown())?;
        let iv = iv.as_ref().try_into().map_err(|_| unknown())?;
        Ok(Self { key: LessSafeKey::new(key), iv, sequence })
    }

    /// Appends one record.
    #[inline]
    fn seal(&mut self, kind: u8, content: &[u8], raw: &mut Vec<u8>) {
        let body_bytes = u16::try_from(content.len() + 1 + TAG_BYTES).expect("a record is short");
        let [high, low] = body_bytes.to_be_bytes();
        let header = [APPLICATION_DATA, 3, 3, high, low];
        raw.extend_from_slice(&header);
        let start = raw.len();
        raw.extend_from_slice(content);
        raw.push(kind);
        let nonce = self.next_nonce();
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(header), &mut raw[start..]);
        raw.extend_from_slice(tag.expect("only gigabytes are too long to seal").as_ref());
    }

    /// Decrypts one record in place, and returns the type of its content, and that content.
    #[inline]
    fn open<'a>(&mut self, record: &'a mut [u8]) -> Result<(u8, &'a [u8]), Error> {
        let (&mut header, body) =
            record.split_first_chunk_mut::<HEADER_BYTES>().expect("a record has a header");
        if header[0] != APPLICATION_DATA {
            return Err(InvalidMessage::InvalidContentType.into());
        }
        if body.len() > MAX_INNER_BYTES + TAG_BYTES {
            return Err(Error::PeerSentOversizedRecord);
        }
        let nonce = self.next_nonce();
        let inner = self.key.open_in_place(nonce, Aad::from(header), body);
        let inner = inner.map_err(|_| Error::DecryptError)?;
        // The type is the last byte that is not padding.
        let end = inner.iter().rposition(|&byte| byte != 0);
        let end = end.ok_or(PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        Ok((inner[end], &inner[..end]))
    }

    #[inline]
    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        let counter = &mut nonce[NONCE_LEN - size_of::<u64>()..];
        counter.iter_mut().zip(self.sequence.to_be_bytes()).for_each(|(byte, by)| *byte ^= by);
        self.sequence = self.sequence.checked_add(1).expect("no link carries 2^64 records");
        Nonce::assume_unique_for_key(nonce)
    }
}
