//! Gives the same records to a [`ClientSession`] and to rustls's own connection, and requires the same
//! outcome. The records are properly encrypted, so that the fuzzer gets past the cipher.

use std::io::Read;
use std::sync::{Arc, LazyLock, Mutex};

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ring::hkdf::{HKDF_SHA256, KeyType, Prk};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::pki_types::PrivateKeyDer;
use rustls::{
    ClientConfig, ClientConnection, KeyLog, RootCertStore, ServerConfig, ServerConnection,
    SupportedCipherSuite,
};
use stripewell_auth::{ClientSession, InputState, provider};

/// The two differ in how many empty records and warnings they put up with, which takes more records.
const MAX_RECORDS: usize = 24;
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 1];

static IDENTITY: LazyLock<(Arc<ServerConfig>, RootCertStore)> = LazyLock::new(|| {
    let own = rcgen::generate_simple_self_signed(["node".to_owned()]).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(own.cert.der().clone()).unwrap();
    let key = PrivateKeyDer::Pkcs8(own.signing_key.serialize_der().into());
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![own.cert.der().clone()], key)
        .unwrap();
    config.enable_secret_extraction = true;
    config.send_tls13_tickets = 0;
    (Arc::new(config), roots)
});

pub fn server_config() -> Arc<ServerConfig> {
    IDENTITY.0.clone()
}

pub fn client_config(suite: SupportedCipherSuite) -> ClientConfig {
    let provider =
        CryptoProvider { cipher_suites: vec![suite], ..Arc::unwrap_or_clone(provider()) };
    ClientConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[suite.version()])
        .unwrap()
        .with_root_certificates(IDENTITY.1.clone())
        .with_no_client_auth()
}

/// What a client has to send.
pub fn output_of(client: &mut ClientConnection) -> Vec<u8> {
    let mut raw = Vec::new();
    while client.wants_write() {
        client.write_tls(&mut raw).unwrap();
    }
    raw
}

/// A server's end. It takes bytes, appends their plaintext to the first buffer and its answer to the second,
/// and returns `None` for an error.
type Server<'a> = &'a mut dyn FnMut(&mut [u8], &mut Vec<u8>, &mut Vec<u8>) -> Option<InputState>;

pub fn check(script: &[u8]) {
    let mut ours = ClientSession::new(server_config()).unwrap();
    let mut reference = ServerConnection::new(server_config()).unwrap();
    let outcome = play(script, &mut |raw, plain, unsent| ours.receive(raw, plain, unsent).ok());
    let expected = play(script, &mut |raw, plain, unsent| {
        // One byte at a time, so that it reads nothing behind a close or an error.
        for byte in raw.chunks(1) {
            reference.read_tls(&mut &*byte).ok()?;
            let has_closed = reference.process_new_packets().ok()?.peer_has_closed();
            _ = reference.reader().read_to_end(plain);
            if has_closed {
                return Some(InputState::Closed);
            }
        }
        while reference.wants_write() {
            reference.write_tls(unsent).unwrap();
        }
        Some(InputState::Open)
    });
    assert_eq!(outcome.0, expected.0, "the plaintext differs");
    // rustls judges a handshake message only at its end, and ours by its first bytes.
    let is_sooner = outcome.1.is_none() && outcome.2;
    assert!(outcome.1 == expected.1 || is_sooner, "{:?}, and not {:?}", outcome.1, expected.1);

    // Nor may any bytes in place of a handshake do harm.
    let mut fresh = ClientSession::new(server_config()).unwrap();
    let mut plain = Vec::new();
    _ = fresh.receive(&mut script.to_vec(), &mut plain, &mut Vec::new());
    assert!(plain.is_empty());
}

/// Returns the plaintext that the server got, how its input ended, and whether the script had handshake
/// bytes that are no `KeyUpdate`'s.
fn play(script: &[u8], server: Server<'_>) -> (Vec<u8>, Option<InputState>, bool) {
    let secret = Arc::new(ClientSecret::default());
    let mut config = client_config(TLS13_AES_128_GCM_SHA256);
    config.key_log = secret.clone();
    let mut client = ClientConnection::new(config.into(), "node".try_into().unwrap()).unwrap();
    let (mut plain, mut answer) = (Vec::new(), Vec::new());
    server(&mut output_of(&mut client), &mut plain, &mut answer).unwrap();
    client.read_tls(&mut &answer[..]).unwrap();
    client.process_new_packets().unwrap();

    let mut writer = RecordWriter {
        secret: secret.0.lock().unwrap().clone(),
        raw: output_of(&mut client),
        ..RecordWriter::default()
    };
    let Some((&piece, steps)) = script.split_first() else { return Default::default() };
    steps.as_chunks().0.iter().take(MAX_RECORDS).for_each(|&step| writer.play(step));
    let mut states = (writer.raw.chunks_mut(1 + usize::from(piece).pow(2)))
        .map(|piece| server(piece, &mut plain, &mut answer));
    let state = states.find(|&state| state != Some(InputState::Open));
    (plain, state.unwrap_or(Some(InputState::Open)), writer.has_strayed)
}

#[derive(Debug, Default)]
struct ClientSecret(Mutex<Vec<u8>>);

impl KeyLog for ClientSecret {
    fn log(&self, label: &str, _: &[u8], secret: &[u8]) {
        if label == "CLIENT_TRAFFIC_SECRET_0" {
            *self.0.lock().unwrap() = secret.to_vec();
        }
    }
}

/// A client that encrypts whatever it likes.
#[derive(Default)]
struct RecordWriter {
    secret: Vec<u8>,
    sequence: u64,
    raw: Vec<u8>,
    update_bytes: usize,
    cancels: usize,
    has_strayed: bool,
}

impl RecordWriter {
    fn play(&mut self, [kind, first, second]: [u8; 3]) {
        let (small, large) = (usize::from(first), usize::from(u16::from_be_bytes([first, second])));
        match kind % 32 {
            0..12 => self.seal(23, &vec![second; small], usize::from(kind % 4)),
            12 => self.seal(23, &vec![second; large % 16_385], 0),
            13 => self.seal(23, &vec![1; 16_380 + small % 8], 0),
            14..24 => {
                let end = KEY_UPDATE.len().min(self.update_bytes + 1 + small % 16);
                self.seal(22, &KEY_UPDATE[self.update_bytes..end], usize::from(second % 2));
                self.update_bytes = end % KEY_UPDATE.len();
                if self.update_bytes == 0 {
                    self.secret = self.expand("traffic upd", 32);
                    self.sequence = 0;
                }
            }
            24 => self.seal(21, &[1, 0], 0),
            25 if self.cancels < 3 => {
                self.cancels += 1;
                self.seal(21, &[1, 90], 0);
            }
            26 => self.seal(21, &[2, first | 0x80, second][..usize::from(second % 4)], 0),
            27 => {
                self.has_strayed = true;
                self.seal(22, &[24, 0, 0, 1, first, second][..usize::from(second % 7)], 0);
            }
            28 if !(21..=23).contains(&first) => self.seal(first, &[], usize::from(second)),
            29 => {
                let start = self.raw.len();
                self.seal(23, b"flipped", 0);
                self.raw[start + 5 + small % 24] ^= second | 1;
            }
            30 => self.raw.extend([20 + first % 4, 3, 3, 0, 2, 2, second | 0x80]),
            _ => {}
        }
    }

    fn seal(&mut self, kind: u8, content: &[u8], padding: usize) {
        let mut body = [content, &[kind], &vec![0; padding]].concat();
        let [high, low] = (body.len() as u16 + 16).to_be_bytes();
        let header = [23, 3, 3, high, low];
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &self.expand("key", 16)).unwrap());
        let mut nonce = self.expand("iv", 12);
        nonce[4..].iter_mut().zip(self.sequence.to_be_bytes()).for_each(|(byte, by)| *byte ^= by);
        self.sequence += 1;
        let nonce = Nonce::try_assume_unique_for_key(&nonce).unwrap();
        key.seal_in_place_append_tag(nonce, Aad::from(header), &mut body).unwrap();
        self.raw.extend(header);
        self.raw.extend(body);
    }

    /// `HKDF-Expand-Label` (RFC 8446, 7.1).
    fn expand(&self, label: &str, length: u8) -> Vec<u8> {
        struct Length(u8);
        impl KeyType for Length {
            fn len(&self) -> usize {
                self.0.into()
            }
        }
        let info = [&[0, length, 6 + label.len() as u8][..], b"tls13 ", label.as_bytes(), &[0]];
        let mut output = vec![0; length.into()];
        let secret = Prk::new_less_safe(HKDF_SHA256, &self.secret);
        secret.expand(&info, Length(length)).unwrap().fill(&mut output).unwrap();
        output
    }
}
