//! What a live import derives from the cluster secret: the password of its connections to the nodes, and the key
//! that keeps the source's login out of the map.

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac;

use crate::Credentials;
use crate::credentials::ClusterSecret;

// The handshake signs no text that begins like these.
const PASSWORD_LABEL: &[u8] = b"import: the password for the nodes";
const SEALING_LABEL: &[u8] = b"import: the key of the source's login";

impl Credentials {
    /// The passwords that a node accepts from an import. This process gives the first.
    pub fn import_passwords(&self) -> Vec<String> {
        let password = |secret: &ClusterSecret| {
            let tag = hmac::sign(&secret.key, PASSWORD_LABEL);
            tag.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
        };
        self.secrets().iter().map(password).collect()
    }

    /// Whether [`Self::seal`] hides anything. Without a cluster secret, anyone can work its key out.
    pub fn can_hide(&self) -> bool {
        self.has_secret()
    }

    /// Encrypts `text` for the processes that have this one's cluster secret.
    pub fn seal(&self, mut text: Vec<u8>) -> Vec<u8> {
        let nonce: [u8; NONCE_LEN] = runtime::process::random();
        sealing_key(&self.secrets()[0])
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut text)
            .expect("the text is not gigabytes long");
        [&nonce[..], &text].concat()
    }

    /// The text, if it was sealed with any of this process's secrets.
    pub fn unseal(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        let (nonce, rest) = sealed.split_first_chunk()?;
        self.secrets().iter().find_map(|secret| {
            let (nonce, mut text) = (Nonce::assume_unique_for_key(*nonce), rest.to_vec());
            Some(sealing_key(secret).open_in_place(nonce, Aad::empty(), &mut text).ok()?.to_vec())
        })
    }
}

fn sealing_key(secret: &ClusterSecret) -> LessSafeKey {
    let bytes = hmac::sign(&secret.key, SEALING_LABEL);
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, bytes.as_ref()).expect("it has 32 bytes"))
}
