//! How to log in to the source. The operator's command reads the files, and the map carries their contents to
//! the nodes, sealed with the cluster secret.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use auth::{Credentials, PlainChains};
use rustls::client::WebPkiServerVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore};
use serde::{Deserialize, Serialize};

const PASSWORD_VAR: &str = "STRIPEWELL_SOURCE_PASSWORD";
/// The first byte of a login before it is sealed.
const FORMAT: u8 = 1;
/// Every change of the cluster's settings carries the login.
const MAX_BYTES: usize = 64 << 10;

/// A group of only `--from`, for other flags to require. The parser waives a required flag, but no required group,
/// if another is given that conflicts with it.
pub const NAMED_SOURCE: &str = "named_source";

/// Where the source's credentials are.
#[derive(clap::Args, Clone, Debug, Default)]
#[group(id = "source")]
#[command(next_help_heading = "The source's security", about = None, long_about = None)]
pub struct SourceArgs {
    /// The user to log in to the source as
    #[arg(long, value_name = "NAME", requires = NAMED_SOURCE)]
    source_user: Option<String>,
    /// Holds that user's password (or set STRIPEWELL_SOURCE_PASSWORD)
    #[arg(long, value_name = "FILE", requires = NAMED_SOURCE)]
    source_password_file: Option<PathBuf>,
    /// Speak TLS to the source, and trust the certificate authorities in this PEM file
    #[arg(long, value_name = "FILE", requires = NAMED_SOURCE)]
    source_tls_ca: Option<PathBuf>,
    /// The certificate chain to show to the source
    #[arg(long, value_name = "FILE", requires_all = ["source_tls_key", "source_tls_ca"])]
    source_tls_cert: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, value_name = "FILE", requires = "source_tls_cert")]
    source_tls_key: Option<PathBuf>,
}

/// The source's credentials. It has no `Debug`, so that it cannot be logged.
#[derive(Clone, Serialize, Deserialize)]
pub struct SourceLogin {
    pub(crate) user: Option<String>,
    pub(crate) password: Option<String>,
    authorities_pem: Option<String>,
    /// A certificate chain, and its key.
    identity_pem: Option<(String, String)>,
}

impl SourceArgs {
    /// Reads and checks the credentials.
    pub fn load(&self) -> anyhow::Result<SourceLogin> {
        let flag = "--source-password-file";
        let password = match &self.source_password_file {
            Some(path) => Some(auth::read_login_password(path, flag)?),
            None => auth::read_secrets(None, flag, PASSWORD_VAR)?.into_iter().next(),
        };
        ensure!(password.is_some() || self.source_user.is_none(), "--source-user needs {flag}");
        let read = |path: &Option<PathBuf>| {
            let read = |path: &Path| {
                auth::read_pem(path).context(format!("cannot read {}", path.display()))
            };
            path.as_deref().map(read).transpose()
        };
        self.source_tls_key.iter().for_each(|key| auth::warn_if_public(key));
        let login = SourceLogin {
            user: self.source_user.clone(),
            password,
            authorities_pem: read(&self.source_tls_ca)?,
            identity_pem: read(&self.source_tls_cert)?.zip(read(&self.source_tls_key)?),
        };
        login.tls_config()?;
        Ok(login)
    }
}

impl SourceLogin {
    /// The login as the map may hold it.
    pub fn seal(&self, credentials: &Credentials) -> anyhow::Result<Vec<u8>> {
        ensure!(
            credentials.can_hide() || (self.password.is_none() && self.identity_pem.is_none()),
            "the source's password and key reach the nodes encrypted with the cluster secret, and this \
             cluster has none. Start it, and this command, with --secret-file or {}",
            auth::SECRET_VAR
        );
        let bytes = postcard::to_extend(self, vec![FORMAT])?;
        ensure!(
            bytes.len() <= MAX_BYTES,
            "--source-tls-ca is too long: keep only the authorities of the source's certificates"
        );
        Ok(credentials.seal(bytes))
    }

    /// The login that the map holds.
    pub fn unseal(sealed: &[u8], credentials: &Credentials) -> anyhow::Result<Self> {
        let bytes = credentials.unseal(sealed).context(
            "the source's login was encrypted with another cluster secret: run `stripewell import \
             --from` again, with the source's credentials",
        )?;
        let login = bytes.strip_prefix(&[FORMAT]).and_then(|rest| postcard::from_bytes(rest).ok());
        login.context("another build of Stripewell has stored the source's login")
    }

    /// Unlike the cluster's own connections, these may use TLS 1.2.
    pub(crate) fn tls_config(&self) -> anyhow::Result<Option<Arc<ClientConfig>>> {
        let Some(authorities) = &self.authorities_pem else { return Ok(None) };
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates(authorities, "--source-tls-ca")?);
        let verifier =
            WebPkiServerVerifier::builder_with_provider(roots.into(), auth::provider()).build();
        let verifier = verifier.context("--source-tls-ca has no certificate that can be used")?;
        let builder = ClientConfig::builder_with_provider(auth::provider())
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(PlainChains(verifier)));
        let Some((chain, key)) = &self.identity_pem else {
            return Ok(Some(builder.with_no_client_auth().into()));
        };
        let key = PrivateKeyDer::from_pem_slice(key.as_bytes()).ok();
        let key = key.context("--source-tls-key must be a key in PEM")?;
        let config = builder.with_client_auth_cert(certificates(chain, "--source-tls-cert")?, key);
        Ok(Some(config.context("--source-tls-key must be the key of --source-tls-cert")?.into()))
    }
}

fn certificates(pem: &str, flag: &str) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let all = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<Vec<_>, _>>();
    all.ok().filter(|all| !all.is_empty()).context(format!("{flag} must be certificates in PEM"))
}
