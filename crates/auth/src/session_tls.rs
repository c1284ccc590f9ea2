//! TLS without certificates, between two processes that have shown each other the cluster secret.
//!
//! The handshake alone proves that the other end's messages came from a holder of the secret, not
//! that the socket leads to one. Whoever passed them along could go on to read and write the
//! stream. So both ends derive one Ed25519 key from the secret and that handshake, and set up
//! TLS 1.3 in which each must sign with it (as a raw public key, RFC 7250). A relay is then left
//! with bytes that it can neither read nor alter.

use std::sync::{Arc, LazyLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};

/// What comes before the 32 bytes of an Ed25519 key in PKCS #8 (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(super::tls::cluster_provider);

/// The key of one connection, which is also the only key that either end trusts.
#[derive(Debug)]
pub struct SessionKey(Arc<CertifiedKey>);

impl SessionKey {
    pub(crate) fn from_seed(seed: &[u8]) -> Self {
        let key = PrivateKeyDer::Pkcs8([PKCS8_PREFIX, seed].concat().into());
        let key = PROVIDER.key_provider.load_private_key(key).expect("any 32 bytes are a key");
        let public = key.public_key().expect("it has a public half").to_vec();
        Self(Arc::new(CertifiedKey::new(vec![public.into()], key)))
    }

    /// The dialer's TLS configuration, and a server name, which nothing checks.
    pub fn client(self) -> (Arc<ClientConfig>, ServerName<'static>) {
        let identity = Arc::new(AlwaysResolvesClientRawPublicKeys::new(self.0.clone()));
        let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("ring has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(self))
            .with_client_cert_resolver(identity);
        config.resumption = Resumption::disabled();
        (Arc::new(config), std::net::Ipv4Addr::UNSPECIFIED.into())
    }

    /// The listener's TLS configuration.
    pub fn server(self) -> Arc<ServerConfig> {
        let identity = Arc::new(AlwaysResolvesServerRawPublicKeys::new(self.0.clone()));
        let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("ring has TLS 1.3")
            .with_client_cert_verifier(Arc::new(self))
            .with_cert_resolver(identity);
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Arc::new(config)
    }

    fn check_key(&self, shown: &CertificateDer<'_>) -> Result<(), Error> {
        if *shown == self.0.cert[0] { Ok(()) } else { Err(CertificateError::UnknownIssuer.into()) }
    }

    fn check_signature(
        &self,
        message: &[u8],
        signature: &DigitallySignedStruct,
    ) -> SignatureResult {
        let algorithms = &PROVIDER.signature_verification_algorithms;
        verify_tls13_signature_with_raw_key(
            message,
            &(*self.0.cert[0]).into(),
            signature,
            algorithms,
        )
    }
}

type SignatureResult = Result<HandshakeSignatureValid, Error>;

/// The methods that rustls's two verifiers have in common.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> SignatureResult {
            Err(CertificateError::BadSignature.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> SignatureResult {
            self.check_signature(message, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for SessionKey {
    verify_signatures!();

    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(shown).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for SessionKey {
    verify_signatures!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(shown).map(|()| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;

    /// Whether the listener, and the dialer, take the other for a holder of their key.
    async fn meet(server: Arc<ServerConfig>, client: ClientConfig) -> (bool, bool) {
        let (near, far) = tokio::io::duplex(1 << 16);
        let name = key(0).client().1;
        let (accepted, connected) = tokio::join!(
            TlsAcceptor::from(server).accept(near),
            TlsConnector::from(Arc::new(client)).connect(name, far)
        );
        (accepted.is_ok(), connected.is_ok())
    }

    fn key(seed: u8) -> SessionKey {
        SessionKey::from_seed(&[seed; 32])
    }

    fn client(seed: u8) -> ClientConfig {
        Arc::unwrap_or_clone(key(seed).client().0)
    }

    #[tokio::test]
    async fn the_keys_are_exchanged_by_x25519_at_the_first_try() {
        let (near, far) = tokio::io::duplex(1 << 16);
        let (config, name) = key(1).client();
        let (_accepted, connected) = tokio::join!(
            TlsAcceptor::from(key(1).server()).accept(near),
            TlsConnector::from(config).connect(name, far)
        );
        let (_, session) = connected.unwrap().into_inner();
        let group = session.negotiated_key_exchange_group().unwrap();
        assert_eq!(group.name(), rustls::NamedGroup::X25519);
        assert_eq!(session.handshake_kind(), Some(rustls::HandshakeKind::Full));
    }

    #[tokio::test]
    async fn each_end_must_sign_with_the_key() {
        assert_eq!(meet(key(1).server(), client(1)).await, (true, true));
        // An impostor may show its own key, or the right public key, which the listener sends to all.
        let forged = Arc::new(CertifiedKey::new(key(1).0.cert.clone(), key(2).0.key.clone()));
        for shown in [key(2).0, forged] {
            let mut dialer = client(1);
            dialer.client_auth_cert_resolver =
                Arc::new(AlwaysResolvesClientRawPublicKeys::new(shown.clone()));
            assert!(!meet(key(1).server(), dialer).await.0);

            let mut listener = Arc::unwrap_or_clone(key(1).server());
            listener.cert_resolver = Arc::new(AlwaysResolvesServerRawPublicKeys::new(shown));
            assert!(!meet(Arc::new(listener), client(1)).await.1);
        }
    }
}
