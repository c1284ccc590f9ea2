//! TLS. A certificate proves who listens; the cluster secret or the password proves who dials.

use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::NoServerSessionStorage;
use rustls::{ClientConfig, ConnectionCommon, RootCertStore, ServerConfig};

/// The TLS configuration for dialling, and for accepting if there is a certificate.
#[derive(Clone)]
pub struct TlsConfig {
    client: Arc<ClientConfig>,
    server: Option<Arc<ServerConfig>>,
}

impl TlsConfig {
    /// Reads the authorities, and a certificate with its key.
    pub(crate) fn load(ca: &Path, identity: Option<(&Path, &Path)>) -> anyhow::Result<Self> {
        let provider = provider();
        let mut roots = RootCertStore::empty();
        for authority in certificates(ca, "--tls-ca")? {
            roots.add(authority).context("--tls-ca holds a certificate that cannot be used")?;
        }
        // Clients may speak TLS 1.2, but we never dial with it: only in 1.3 is `channel_binding` sound.
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_no_client_auth();
        client.resumption = Resumption::disabled();

        let server = identity.map(|(certificate, key)| {
            super::warn_if_public(key);
            let key = PrivateKeyDer::from_pem_file(key)
                .with_context(|| format!("--tls-key {} must be a key in PEM", key.display()))?;
            let mut server = ServerConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?
                .with_no_client_auth()
                .with_single_cert(certificates(certificate, "--tls-cert")?, key)
                .context("--tls-key must be the key of the first certificate in --tls-cert")?;
            // Connections are long-lived, so sessions would only take up memory.
            server.session_storage = Arc::new(NoServerSessionStorage {});
            server.send_tls13_tickets = 0;
            anyhow::Ok(Arc::new(server))
        });
        Ok(Self { client: Arc::new(client), server: server.transpose()? })
    }

    pub(crate) fn can_accept(&self) -> bool {
        self.server.is_some()
    }

    /// The configuration for accepting.
    pub fn server(&self) -> Arc<ServerConfig> {
        self.server.clone().expect("checked before listening")
    }

    /// The configuration for dialling `host:port`, and the name that the server's certificate must have.
    pub fn client(&self, address: &str) -> io::Result<(Arc<ClientConfig>, ServerName<'static>)> {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned());
        Ok((self.client.clone(), name.map_err(io::Error::other)?))
    }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but is small")]
pub(crate) fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn certificates(file: &Path, flag: &str) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let advice = || format!("{flag} {} must be certificates in PEM", file.display());
    let all = CertificateDer::pem_file_iter(file).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let all = all.with_context(advice)?;
    ensure!(!all.is_empty(), advice());
    Ok(all)
}

/// A value that only the two ends of this session know (RFC 9266). A proof that covers it is of no use to
/// someone in the middle, even one with a good certificate.
pub fn channel_binding<Side>(session: &ConnectionCommon<Side>) -> io::Result<[u8; 32]> {
    let exported = session.export_keying_material([0; 32], b"EXPORTER-Channel-Binding", None);
    exported.map_err(io::Error::other)
}

/// A TLS error, with advice on its most likely cause.
pub fn explain(error: &rustls::Error) -> String {
    let advice = match error {
        rustls::Error::InvalidMessage(_) => "both ends must speak TLS, or neither",
        rustls::Error::InvalidCertificate(_) => "check --tls-ca here, and --tls-cert there",
        _ => "check --tls-cert here, and --tls-ca there",
    };
    format!("TLS failed ({error}): {advice}")
}
