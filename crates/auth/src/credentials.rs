//! Credentials. They come from files or the environment, since anyone can list a process's flags.

use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use ring::hmac;

use crate::tls::TlsConfig;

/// The environment variable that may hold the cluster secret.
pub const SECRET_VAR: &str = "STRIPEWELL_SECRET";
/// The environment variable that may hold the client password.
pub const PASSWORD_VAR: &str = "STRIPEWELL_PASSWORD";
/// An eavesdropper can run an offline guessing attack on a handshake, so the secret must be long.
const MIN_SECRET_BYTES: usize = 16;

/// Where the credentials are.
#[derive(clap::Args, Clone, Debug, Default)]
#[group(id = "auth")]
#[command(next_help_heading = "Security", about = None, long_about = None)]
pub struct AuthArgs {
    /// Holds the secret that nodes, controllers and operators share (or set STRIPEWELL_SECRET)
    #[arg(long, value_name = "FILE")]
    pub secret_file: Option<PathBuf>,
    /// Holds the password that clients give to AUTH (or set STRIPEWELL_PASSWORD)
    #[arg(long, value_name = "FILE")]
    pub password_file: Option<PathBuf>,
    /// Speak TLS on every connection, and trust the certificate authorities in this PEM file
    #[arg(long, value_name = "FILE")]
    pub tls_ca: Option<PathBuf>,
    /// The certificate chain to show, which must name the advertised hosts
    #[arg(long, value_name = "FILE", requires_all = ["tls_key", "tls_ca"])]
    pub tls_cert: Option<PathBuf>,
    /// The certificate's private key
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,
    /// Allow listening beyond loopback without credentials
    #[arg(long)]
    pub insecure: bool,
}

/// The credentials of this process. It has no `Debug`, so that it cannot be logged.
#[derive(Clone)]
pub struct Credentials {
    secret: Option<hmac::Key>,
    password: Option<Arc<str>>,
    tls: Option<TlsConfig>,
    insecure: bool,
}

impl AuthArgs {
    /// Reads and checks the credentials.
    pub fn load(&self) -> anyhow::Result<Credentials> {
        let secret = credential(self.secret_file.as_deref(), "--secret-file", SECRET_VAR)?;
        let password = credential(self.password_file.as_deref(), "--password-file", PASSWORD_VAR)?;
        if let Some(secret) = &secret {
            ensure!(
                secret.len() >= MIN_SECRET_BYTES,
                "the cluster secret needs at least {MIN_SECRET_BYTES} characters: \
                 make one with `openssl rand -hex 32`"
            );
            ensure!(
                password.as_ref() != Some(secret),
                "the client password is also the cluster secret, so any client could join as a \
                 node: change one of them"
            );
        }
        let identity = self.tls_cert.as_deref().zip(self.tls_key.as_deref());
        Ok(Credentials {
            secret: secret.map(|secret| hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes())),
            password: password.map(Arc::from),
            tls: self.tls_ca.as_deref().map(|ca| TlsConfig::load(ca, identity)).transpose()?,
            insecure: self.insecure,
        })
    }

    /// The flags that give another process the same files.
    pub fn flags(&self) -> impl Iterator<Item = (&'static str, &Path)> {
        let files = [
            ("--secret-file", &self.secret_file),
            ("--password-file", &self.password_file),
            ("--tls-ca", &self.tls_ca),
            ("--tls-cert", &self.tls_cert),
            ("--tls-key", &self.tls_key),
        ];
        files.into_iter().filter_map(|(flag, file)| Some((flag, file.as_deref()?)))
    }
}

fn credential(file: Option<&Path>, flag: &str, variable: &str) -> anyhow::Result<Option<String>> {
    let (text, source) = match (file, std::env::var_os(variable)) {
        (Some(file), _) => {
            let source = format!("{flag} {}", file.display());
            warn_if_public(file);
            let text = std::fs::read_to_string(file);
            (text.with_context(|| format!("cannot read {source} as text"))?, source)
        }
        (None, Some(text)) => {
            let text = text.into_string().ok();
            (text.with_context(|| format!("{variable} must be text"))?, variable.to_owned())
        }
        (None, None) => return Ok(None),
    };
    let text = text.trim_end_matches(['\r', '\n']);
    ensure!(!text.is_empty(), "{source} is empty: fill it, or leave it out");
    Ok(Some(text.to_owned()))
}

/// Warns if a file that holds a credential is open to every user of the machine.
pub fn warn_if_public(file: &Path) {
    if file.metadata().is_ok_and(|it| it.is_file() && it.permissions().mode() & 0o006 != 0) {
        let file = file.display();
        tracing::warn!("{file} is open to every user of this machine: run `chmod o-rw {file}`");
    }
}

impl Credentials {
    /// What clients must give to `AUTH`, if anything.
    pub fn password(&self) -> Option<&str> {
        self.password.as_deref()
    }

    /// How to speak TLS, if this process does.
    pub fn tls(&self) -> Option<&TlsConfig> {
        self.tls.as_ref()
    }

    /// With no secret the key is empty, so clusters with and without one share a handshake.
    pub(crate) fn secret(&self) -> hmac::Key {
        self.secret.clone().unwrap_or_else(|| hmac::Key::new(hmac::HMAC_SHA256, b""))
    }

    pub(crate) fn has_secret(&self) -> bool {
        self.secret.is_some()
    }

    /// Checks that a peer or controller port may listen at `address` with these credentials.
    pub fn require_secret(&self, address: SocketAddr) -> anyhow::Result<()> {
        if let Some(tls) = &self.tls {
            ensure!(tls.can_accept(), "to listen with TLS, give --tls-cert and --tls-key too");
        }
        if self.secret.is_none() && self.exposes(address) {
            bail!(
                "anyone who can reach {address} could join the cluster and read its data: \
                 give a cluster secret by --secret-file or {SECRET_VAR}, or pass --insecure"
            );
        }
        Ok(())
    }

    /// Checks that the client port may listen at `address` with these credentials.
    pub fn require_password(&self, address: SocketAddr) -> anyhow::Result<()> {
        if self.password.is_none() && self.exposes(address) {
            bail!(
                "anyone who can reach {address} could read and write every key: \
                 give a client password by --password-file or {PASSWORD_VAR}, or pass --insecure"
            );
        }
        if self.password().is_some_and(|it| it.len() < MIN_SECRET_BYTES) && self.exposes(address) {
            tracing::warn!(
                "the client password is short enough to be guessed: \
                 make one with `openssl rand -hex 32`"
            );
        }
        Ok(())
    }

    fn exposes(&self, address: SocketAddr) -> bool {
        !address.ip().is_loopback() && !self.insecure
    }
}
