//! How two processes agree on a protocol version, and show each other the cluster secret without
//! sending it. The handshake is sans-IO.
//!
//! ```text
//! dialer                                  listener        hello:  8 B  "STRIPEWL"
//!    | ------------- hello -----------------> |                   2 B  oldest version
//!    | <------------ hello ------------------ |                   2 B  newest version
//!    | ---- proof, address dialled ---------> |                   1 B  role
//!    | <--- ADMITTED, proof   or   DENIED --- |                  32 B  nonce
//! ```
//!
//! A proof is an HMAC of the prover's side, the TLS session, both hellos and the SHA-256 of the
//! address that was dialled. The side defeats reflection attacks, and the nonces defeat replays.
//! The address keeps a connection that was meant for one node from being relayed to another, which
//! answers `MISDIRECTED`. The dialer proves itself first, so an attacker who dials gets nothing to run an
//! offline guessing attack against. The layout of a hello never changes: any two releases can read each other's.

use cluster::{ProtocolVersion, VersionRange};
use ring::{digest, hmac};
use runtime::process;

use crate::Credentials;
use crate::credentials::{ClusterSecret, SecretId};
use crate::session_tls::SessionKey;

const MAGIC: &[u8; 8] = b"STRIPEWL";
const HELLO_BYTES: usize = MAGIC.len() + 2 + 2 + 1 + 32;
const PROOF_BYTES: usize = 32;
const ADDRESS_BYTES: usize = 32;
const ADMITTED: u8 = 1;
const DENIED: u8 = 0;
const MISDIRECTED: u8 = 2;
/// Takes the place of a [`HandshakeSide`] in the HMAC that makes the session's key.
const SESSION_KEY: u8 = 3;

/// The kind of process at one end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessRole {
    /// A node, which holds lanes.
    Node = 1,
    /// A controller, which keeps the map and never dials.
    Controller = 2,
    /// A command such as `status`, which dials only controllers.
    Operator = 3,
}

/// Why either end rejected the handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandshakeError {
    /// The other end sent something that is not a handshake.
    #[error("it does not speak Stripewell's cluster protocol: check the port")]
    Garbage,
    /// The other end sent a TLS record.
    #[error("it speaks TLS and this end does not: give both the same --tls-ca")]
    Tls,
    /// No version is common to both.
    #[error(
        "it speaks protocol versions {theirs} and this end {ours}: upgrade the older of the two, \
         one release at a time"
    )]
    Incompatible {
        /// This end's versions.
        ours: VersionRange,
        /// The other end's versions.
        theirs: VersionRange,
    },
    /// This port does not admit the role, or the dial reached the wrong kind of process.
    #[error("it is in the wrong role ({0:?}) for this connection: check the port")]
    WrongRole(ProcessRole),
    /// One end lacks the other's secret.
    #[error("its cluster secret differs: give both the same --secret-file or STRIPEWELL_SECRET")]
    WrongSecret,
    /// The secret that opened the connection is no longer in this end's file.
    #[error("its cluster secret has been withdrawn")]
    SecretWithdrawn,
    /// The connection reached a node other than the one that advertises the address dialled.
    #[error("the call was for another address: check --peer-advertise, and what listens there")]
    Misdirected,
    /// The handshake went well, but what followed did not come from a holder of the secret.
    #[error("something between the two ends tried to take the connection over")]
    Intercepted,
}

/// The other end of a successful handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AuthenticatedPeer {
    /// The role that the other end announced.
    pub role: ProcessRole,
    /// The highest version that both speak.
    pub version: ProtocolVersion,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum HandshakeSide {
    Dialer = 1,
    Listener = 2,
}

#[derive(Clone, Copy)]
enum HandshakeStep {
    Hello,
    /// The listener's one byte: `ADMITTED`, `DENIED` or `MISDIRECTED`.
    Verdict(AuthenticatedPeer),
    Proof(AuthenticatedPeer),
}

/// One end of a handshake.
pub struct Handshake {
    side: HandshakeSide,
    role: ProcessRole,
    accepted_roles: &'static [ProcessRole],
    versions: VersionRange,
    nonce: [u8; 32],
    /// The first is in use. A listener moves the one that the dialer has proved to the front.
    secrets: Vec<ClusterSecret>,
    /// The address that a dialer dialled, or the one that a listener requires dialers to have used.
    address: Option<digest::Digest>,
    /// Whether there is a secret, and no TLS as yet, to protect what follows.
    needs_tls: bool,
    /// The TLS session's binding, each hello in the order sent, and the address dialled.
    transcript: Vec<u8>,
    awaiting: HandshakeStep,
    partial: Vec<u8>,
}

impl Handshake {
    /// Starts as the `role` that dialled a `target` at `address`, by appending to `output`.
    pub fn dial(
        role: ProcessRole,
        target: ProcessRole,
        address: &str,
        credentials: &Credentials,
        binding: &[u8],
        output: &mut Vec<u8>,
    ) -> Self {
        let accepted_roles = if target == ProcessRole::Node {
            &[ProcessRole::Node]
        } else {
            &[ProcessRole::Controller]
        };
        let mut dialer =
            Self::new(HandshakeSide::Dialer, role, accepted_roles, credentials.secrets(), binding);
        (dialer.address, dialer.needs_tls) = (Some(digest_of(address)), needs_tls(credentials));
        dialer.send_hello(output);
        dialer
    }

    /// Starts as the `role` that accepted. A node gives the `address` that it advertises. A
    /// controller advertises none, and may be reached by many.
    pub fn accept(
        role: ProcessRole,
        address: Option<&str>,
        credentials: &Credentials,
        binding: &[u8],
    ) -> Self {
        let accepted_roles: &[ProcessRole] = if role == ProcessRole::Node {
            &[ProcessRole::Node]
        } else {
            &[ProcessRole::Node, ProcessRole::Operator]
        };
        let listener = Self::new(
            HandshakeSide::Listener,
            role,
            accepted_roles,
            credentials.secrets(),
            binding,
        );
        Self { address: address.map(digest_of), needs_tls: needs_tls(credentials), ..listener }
    }

    fn new(
        side: HandshakeSide,
        role: ProcessRole,
        accepted_roles: &'static [ProcessRole],
        secrets: Vec<ClusterSecret>,
        binding: &[u8],
    ) -> Self {
        Self {
            side,
            role,
            accepted_roles,
            versions: process::protocol_versions(),
            nonce: process::random(),
            secrets,
            address: None,
            needs_tls: false,
            transcript: binding.to_vec(),
            awaiting: HandshakeStep::Hello,
            partial: Vec::new(),
        }
    }

    /// The key with which to start TLS once the handshake has passed, if TLS is still needed. No
    /// later input may be trusted before that.
    pub fn session_key(&self) -> Option<SessionKey> {
        self.needs_tls.then(|| SessionKey::from_seed(self.session_seed().as_ref()))
    }

    /// The secrets that the handshake would accept. Once it has passed, the first is the one proved.
    pub fn secret_ids(&self) -> impl Iterator<Item = SecretId> {
        self.secrets.iter().map(|secret| secret.id)
    }

    fn session_seed(&self) -> hmac::Tag {
        hmac::sign(&self.secrets[0].key, &[&[SESSION_KEY], &self.transcript[..]].concat())
    }

    /// How many more bytes complete the message that is awaited.
    pub fn bytes_needed(&self) -> usize {
        let length = match self.awaiting {
            HandshakeStep::Hello => HELLO_BYTES,
            HandshakeStep::Verdict(_) => 1,
            HandshakeStep::Proof(_) if self.side == HandshakeSide::Dialer => PROOF_BYTES,
            HandshakeStep::Proof(_) => PROOF_BYTES + ADDRESS_BYTES,
        };
        length - self.partial.len()
    }

    /// Takes from `input` what belongs to the handshake, and appends any answer to `output`. Send
    /// the output even after an error, since it tells the other end why.
    pub fn handle_bytes(
        &mut self,
        input: &mut &[u8],
        output: &mut Vec<u8>,
    ) -> Result<Option<AuthenticatedPeer>, HandshakeError> {
        loop {
            let (taken, rest) = input.split_at(self.bytes_needed().min(input.len()));
            self.partial.extend(taken);
            *input = rest;
            if let HandshakeStep::Hello = self.awaiting {
                self.check_magic(output)?;
            }
            if self.bytes_needed() > 0 {
                return Ok(None);
            }
            let message = std::mem::take(&mut self.partial);
            self.awaiting = match self.awaiting {
                HandshakeStep::Hello => self.handle_hello(&message, output)?,
                HandshakeStep::Verdict(peer) if message == [ADMITTED] => HandshakeStep::Proof(peer),
                HandshakeStep::Verdict(_) if message == [MISDIRECTED] => {
                    return Err(HandshakeError::Misdirected);
                }
                HandshakeStep::Verdict(_) => return Err(HandshakeError::WrongSecret),
                HandshakeStep::Proof(peer) => {
                    return self.handle_proof(&message, output).map(|()| Some(peer));
                }
            };
        }
    }

    /// Checks as much of the magic as has arrived, so that garbage is rejected at its first byte.
    fn check_magic(&self, output: &mut Vec<u8>) -> Result<(), HandshakeError> {
        match &self.partial[..] {
            [0x15 | 0x16, ..] => {
                // These bytes begin a TLS alert or handshake record. Any answer that is not TLS
                // shows the other end what is wrong.
                output.extend(MAGIC);
                Err(HandshakeError::Tls)
            }
            start if start.iter().zip(MAGIC).all(|(got, due)| got == due) => Ok(()),
            _ => Err(HandshakeError::Garbage),
        }
    }

    fn send_hello(&mut self, output: &mut Vec<u8>) {
        let VersionRange { oldest, newest } = self.versions;
        let (oldest, newest) = (oldest.0.to_le_bytes(), newest.0.to_le_bytes());
        let hello = [&MAGIC[..], &oldest, &newest, &[self.role as u8], &self.nonce].concat();
        self.transcript.extend(&hello);
        output.extend(hello);
    }

    fn handle_hello(
        &mut self,
        hello: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<HandshakeStep, HandshakeError> {
        self.transcript.extend(hello);
        if self.side == HandshakeSide::Listener {
            self.send_hello(output);
        }
        let peer = self.negotiate_version(&hello[MAGIC.len()..])?;
        if self.side == HandshakeSide::Listener {
            return Ok(HandshakeStep::Proof(peer));
        }
        let address = self.address.expect("a dialer knows what it dialled");
        self.transcript.extend(address.as_ref());
        self.prove(output);
        output.extend(address.as_ref());
        Ok(HandshakeStep::Verdict(peer))
    }

    fn negotiate_version(&self, fields: &[u8]) -> Result<AuthenticatedPeer, HandshakeError> {
        let number = |at: usize| u16::from_le_bytes([fields[at], fields[at + 1]]);
        let (ours, theirs) = (self.versions, VersionRange::new(number(0), number(2)));
        let version =
            ours.negotiate(theirs).ok_or(HandshakeError::Incompatible { ours, theirs })?;
        let roles = [ProcessRole::Node, ProcessRole::Controller, ProcessRole::Operator];
        match roles.into_iter().find(|&role| role as u8 == fields[4]) {
            Some(role) if self.accepted_roles.contains(&role) => {
                Ok(AuthenticatedPeer { role, version })
            }
            Some(role) => Err(HandshakeError::WrongRole(role)),
            None => Err(HandshakeError::Garbage),
        }
    }

    fn handle_proof(&mut self, message: &[u8], output: &mut Vec<u8>) -> Result<(), HandshakeError> {
        let (proof, dialled) = message.split_at(PROOF_BYTES);
        if self.side == HandshakeSide::Dialer {
            return self.verify(&self.secrets[0], HandshakeSide::Listener, proof);
        }
        self.transcript.extend(dialled);
        let is_proved = |secret| self.verify(secret, HandshakeSide::Dialer, proof).is_ok();
        let Some(proved) = self.secrets.iter().position(is_proved) else {
            output.push(DENIED);
            return Err(HandshakeError::WrongSecret);
        };
        self.secrets.swap(0, proved);
        if self.address.is_some_and(|ours| ours.as_ref() != dialled) {
            output.push(MISDIRECTED);
            return Err(HandshakeError::Misdirected);
        }
        output.push(ADMITTED);
        self.prove(output);
        Ok(())
    }

    fn verify(
        &self,
        secret: &ClusterSecret,
        prover: HandshakeSide,
        proof: &[u8],
    ) -> Result<(), HandshakeError> {
        hmac::verify(&secret.key, &self.signed_bytes(prover), proof)
            .map_err(|_| HandshakeError::WrongSecret)
    }

    fn prove(&self, output: &mut Vec<u8>) {
        output.extend(hmac::sign(&self.secrets[0].key, &self.signed_bytes(self.side)).as_ref());
    }

    fn signed_bytes(&self, prover: HandshakeSide) -> Vec<u8> {
        [&[prover as u8], &self.transcript[..]].concat()
    }
}

fn digest_of(address: &str) -> digest::Digest {
    digest::digest(&digest::SHA256, address.as_bytes())
}

fn needs_tls(credentials: &Credentials) -> bool {
    credentials.has_secret() && credentials.tls().is_none()
}

#[cfg(test)]
mod tests;
