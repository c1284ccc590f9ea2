//! Certificates: sound ones for a cluster, and a server that shows some which take seconds to search.

use std::io::Write;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::sync::Arc;
use std::thread;

use anyhow::Result;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use rustls::pki_types::PrivateKeyDer;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ServerConfig, ServerConnection};

/// What a verifier says when it refuses a chain without searching it.
pub const CHAIN_REFUSED: &str = "only two with the same subject";

/// Writes the files `CA`, `CERT` and `KEY` for 127.0.0.1, and returns the environment with which a node uses them.
pub fn write_tls_files(dir: &Path) -> Result<Vec<(String, String)>> {
    let (mut root, root_key, key) =
        (CertificateParams::default(), KeyPair::generate()?, KeyPair::generate()?);
    root.distinguished_name.push(DnType::CommonName, "root");
    root.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = root.self_signed(&root_key)?.pem();
    let leaf = CertificateParams::new(["127.0.0.1".into()])?
        .signed_by(&key, &Issuer::new(root, root_key))?;
    let write = |(name, pem): (&str, String)| {
        std::fs::write(dir.join(name), pem)?;
        Ok((format!("STRIPEWELL_TLS_{name}"), dir.join(name).display().to_string()))
    };
    [("CA", authority), ("CERT", leaf.pem()), ("KEY", key.serialize_pem())]
        .into_iter()
        .map(write)
        .collect()
}

/// A chain for 127.0.0.1, and the authority that it leads to.
pub struct LayeredChain {
    /// The chain and its key.
    pub identity: Arc<SingleCertAndKey>,
    /// The authority, in PEM.
    pub authority: String,
}

impl LayeredChain {
    /// Each layer has so many intermediates with one name, which the next layer has issued.
    pub fn new(widths: &[usize]) -> Result<Self> {
        let authority_named = |name: String| {
            let mut params = CertificateParams::default();
            params.distinguished_name.push(DnType::CommonName, name);
            params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            params
        };
        let (root, key) = (authority_named("root".into()), KeyPair::generate()?);
        let authority = root.self_signed(&key)?.pem();
        let (mut issuer, mut chain) = (Issuer::new(root, key), Vec::new());
        for (layer, &width) in widths.iter().enumerate() {
            let (params, mut key) = (authority_named(layer.to_string()), KeyPair::generate()?);
            for _ in 0..width {
                key = KeyPair::generate()?;
                chain.push(params.signed_by(&key, &issuer)?.der().clone());
            }
            issuer = Issuer::new(params, key);
        }
        let (leaf, key) = (CertificateParams::new(["127.0.0.1".into()])?, KeyPair::generate()?);
        chain.insert(0, leaf.signed_by(&key, &issuer)?.der().clone());
        let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
        let identity = CertifiedKey::from_der(chain, key, &provider())?;
        Ok(Self { identity: Arc::new(identity.into()), authority })
    }

    /// Shows the chain to whoever dials the address that this returns, until the process ends.
    pub fn serve(&self) -> Result<SocketAddr> {
        let config = ServerConfig::builder_with_provider(provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(self.identity.clone());
        let (config, listener) = (Arc::new(config), TcpListener::bind("127.0.0.1:0")?);
        let address = listener.local_addr()?;
        thread::spawn(move || {
            for mut socket in listener.incoming().flatten() {
                let mut session = ServerConnection::new(config.clone()).expect("a valid config");
                let _ = session.complete_io(&mut socket).and_then(|_| socket.flush());
            }
        });
        Ok(address)
    }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but is small")]
fn provider() -> rustls::crypto::CryptoProvider {
    rustls::crypto::ring::default_provider()
}
