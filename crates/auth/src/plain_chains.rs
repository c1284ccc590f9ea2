//! Bounds the work of checking a stranger's certificates.
//!
//! The search for a path to an authority tries every intermediate that has the name of the issuer it wants.
//! Where many share names it tries up to 200,000 paths, which takes seconds and needs no valid signature.
//! A chain is *plain* if it is short and at most one name in it is repeated, so that it has two paths at
//! most. Every verifier refuses any other before it searches (journal/237).

use std::collections::HashSet;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, Error, RootCertStore, SignatureScheme};

const MAX_INTERMEDIATES: usize = 8;
/// An authority that is cross-signed, or is changing its key, is in a chain twice.
const MAX_REPEATED_NAMES: usize = 1;

/// A verifier that is shown only plain chains.
#[derive(Debug)]
pub struct PlainChains<V: ?Sized>(pub Arc<V>);

pub(crate) fn check_plain(intermediates: &[CertificateDer<'_>]) -> Result<(), Error> {
    let refuse = || {
        Err(Error::General(format!(
            "a chain may have {MAX_INTERMEDIATES} intermediates, and only two with the same subject"
        )))
    };
    if intermediates.len() > MAX_INTERMEDIATES {
        return refuse();
    }
    // The store only serves to parse them. Nothing is trusted for being in it.
    let mut parsed = RootCertStore::empty();
    intermediates.iter().try_for_each(|certificate| parsed.add(certificate.clone()))?;
    let names: HashSet<&[u8]> = parsed.roots.iter().map(|it| it.subject.as_ref()).collect();
    if names.len() + MAX_REPEATED_NAMES < intermediates.len() { refuse() } else { Ok(()) }
}

/// The methods that rustls's two kinds of verifier have in common.
macro_rules! delegate_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.verify_tls12_signature(message, certificate, signature)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.verify_tls13_signature(message, certificate, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.0.supported_verify_schemes()
        }
    };
}

impl<V: ServerCertVerifier> ServerCertVerifier for PlainChains<V> {
    delegate_signatures!();

    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        check_plain(intermediates)?;
        self.0.verify_server_cert(certificate, intermediates, name, ocsp_response, now)
    }
}

impl ClientCertVerifier for PlainChains<dyn ClientCertVerifier> {
    delegate_signatures!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        check_plain(intermediates)?;
        self.0.verify_client_cert(certificate, intermediates, now)
    }
}
