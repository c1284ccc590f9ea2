//! Credentials. They come from files or the environment, since anyone can list a process's flags.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use ring::{digest, hmac};

use crate::files::{read_secrets, read_users};
use crate::tls::TlsConfig;

/// The environment variable that may hold the cluster secret.
pub const SECRET_VAR: &str = "STRIPEWELL_SECRET";
/// The environment variable that may hold the client password.
pub const PASSWORD_VAR: &str = "STRIPEWELL_PASSWORD";
/// An eavesdropper can run an offline guessing attack on a handshake, so the secret must be long.
const MIN_SECRET_BYTES: usize = 16;

/// Where the credentials are, for a command that only calls others.
#[derive(clap::Args, Clone, Debug, Default)]
#[group(id = "caller")]
#[command(next_help_heading = "Security", about = None, long_about = None)]
pub struct CallerArgs {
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
}

/// The same for a process that listens too.
#[derive(clap::Args, Clone, Debug, Default)]
#[group(id = "auth")]
#[command(next_help_heading = "Security", about = None, long_about = None)]
pub struct AuthArgs {
    /// What the process shows to others.
    #[command(flatten)]
    pub caller: CallerArgs,
    /// Holds users and their rights, in the format of Redis's ACL files
    #[arg(long, value_name = "FILE")]
    pub acl_file: Option<PathBuf>,
    /// Admit only clients with a certificate from one of the authorities in this PEM file
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    pub tls_client_ca: Option<PathBuf>,
    /// Allow listening beyond loopback without credentials
    #[arg(long)]
    pub insecure: bool,
}

/// The credentials of this process. It has no `Debug`, so that it cannot be logged.
#[derive(Clone)]
pub struct Credentials {
    /// This process dials with the first, and accepts any.
    secrets: Vec<ClusterSecret>,
    passwords: Vec<String>,
    acl_text: Option<String>,
    tls: Option<TlsConfig>,
    insecure: bool,
}

/// One of the secrets that a process accepts.
#[derive(Clone)]
pub(crate) struct ClusterSecret {
    pub key: hmac::Key,
    pub id: SecretId,
}

/// Tells which secret opened a connection. It never leaves the process.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SecretId([u8; 16]);

impl ClusterSecret {
    pub fn new(secret: &[u8]) -> Self {
        let digest = digest::digest(&digest::SHA256, secret);
        let id = SecretId(*digest.as_ref().first_chunk().expect("a digest is longer"));
        Self { key: hmac::Key::new(hmac::HMAC_SHA256, secret), id }
    }
}

impl CallerArgs {
    /// Reads and checks the credentials.
    pub fn load(&self) -> anyhow::Result<Credentials> {
        AuthArgs { caller: self.clone(), ..AuthArgs::default() }.load()
    }
}

impl AuthArgs {
    /// Whether clients speak TLS.
    pub fn has_tls(&self) -> bool {
        self.caller.tls_cert.is_some()
    }

    /// Reads and checks the credentials.
    pub fn load(&self) -> anyhow::Result<Credentials> {
        let mut credentials = Credentials {
            secrets: Vec::new(),
            passwords: Vec::new(),
            acl_text: None,
            tls: None,
            insecure: self.insecure,
        };
        CredentialPart::ALL
            .into_iter()
            .try_for_each(|part| self.load_part(part, &mut credentials))?;
        credentials.check_apart().map(|()| credentials)
    }

    /// Reads and checks one part of the `credentials` anew.
    pub(crate) fn load_part(
        &self,
        part: CredentialPart,
        credentials: &mut Credentials,
    ) -> anyhow::Result<()> {
        match part {
            CredentialPart::Secrets => {
                let secrets =
                    read_secrets(self.caller.secret_file.as_deref(), "--secret-file", SECRET_VAR)?;
                ensure!(
                    secrets.iter().all(|secret| secret.len() >= MIN_SECRET_BYTES),
                    "the cluster secret needs at least {MIN_SECRET_BYTES} characters: \
                     make one with `openssl rand -hex 32`"
                );
                credentials.secrets =
                    secrets.iter().map(|secret| ClusterSecret::new(secret.as_bytes())).collect();
            }
            CredentialPart::Passwords => {
                let file = self.caller.password_file.as_deref();
                credentials.passwords = read_secrets(file, "--password-file", PASSWORD_VAR)?;
            }
            CredentialPart::Users => {
                credentials.acl_text = self.acl_file.as_deref().map(read_users).transpose()?
            }
            CredentialPart::Tls => {
                let identity = self.caller.tls_cert.as_deref().zip(self.caller.tls_key.as_deref());
                let load_tls = |ca| TlsConfig::load(ca, identity, self.tls_client_ca.as_deref());
                credentials.tls = self.caller.tls_ca.as_deref().map(load_tls).transpose()?;
            }
        }
        Ok(())
    }

    /// The flags that give another process the same files.
    pub fn flags(&self) -> impl Iterator<Item = (&'static str, &Path)> {
        let files = [
            ("--secret-file", &self.caller.secret_file),
            ("--password-file", &self.caller.password_file),
            ("--acl-file", &self.acl_file),
            ("--tls-client-ca", &self.tls_client_ca),
            ("--tls-ca", &self.caller.tls_ca),
            ("--tls-cert", &self.caller.tls_cert),
            ("--tls-key", &self.caller.tls_key),
        ];
        files.into_iter().filter_map(|(flag, file)| Some((flag, file.as_deref()?)))
    }
}

/// The credentials that come from one file, or from the files of TLS.
#[derive(Clone, Copy)]
pub(crate) enum CredentialPart {
    Secrets,
    Passwords,
    Users,
    Tls,
}

impl CredentialPart {
    pub(crate) const ALL: [Self; 4] = [Self::Secrets, Self::Passwords, Self::Users, Self::Tls];
}

impl Credentials {
    /// Fails if a password is a secret too.
    pub(crate) fn check_apart(&self) -> anyhow::Result<()> {
        let mut ids = self.passwords.iter().map(|it| ClusterSecret::new(it.as_bytes()).id);
        ensure!(
            !ids.any(|id| self.secrets.iter().any(|secret| secret.id == id)),
            "the client password is also the cluster secret, so any client could join as a \
             node: change one of them"
        );
        Ok(())
    }

    /// What this process gives to `AUTH` when it is a client, if anything.
    pub fn password(&self) -> Option<&str> {
        self.passwords.first().map(String::as_str)
    }

    /// The passwords of the user `default`.
    pub fn passwords(&self) -> &[String] {
        &self.passwords
    }

    /// The text of the ACL file, if there is one.
    pub fn acl_text(&self) -> Option<&str> {
        self.acl_text.as_deref()
    }

    /// How to speak TLS, if this process does.
    pub fn tls(&self) -> Option<&TlsConfig> {
        self.tls.as_ref()
    }

    /// With no secret the key is empty, so clusters with and without one share a handshake.
    pub(crate) fn secrets(&self) -> Vec<ClusterSecret> {
        if self.has_secret() { self.secrets.clone() } else { vec![ClusterSecret::new(b"")] }
    }

    pub(crate) fn has_secret(&self) -> bool {
        !self.secrets.is_empty()
    }

    /// Whether a connection that this secret opened may stay open.
    pub fn accepts_secret(&self, id: SecretId) -> bool {
        !self.has_secret() || self.secrets.iter().any(|secret| secret.id == id)
    }

    /// Checks that a peer or controller port may listen at `address` with these credentials.
    pub fn require_secret(&self, address: SocketAddr) -> anyhow::Result<()> {
        if let Some(tls) = &self.tls {
            ensure!(tls.can_accept(), "to listen with TLS, give --tls-cert and --tls-key too");
        }
        if !self.has_secret() && self.exposes(address) {
            bail!(
                "anyone who can reach {address} could join the cluster and read its data: \
                 give a cluster secret by --secret-file or {SECRET_VAR}, or pass --insecure"
            );
        }
        Ok(())
    }

    /// Checks that the client port may listen at `address` with these credentials, given whether
    /// they leave a user with no password.
    pub fn require_password(&self, address: SocketAddr, has_open_user: bool) -> anyhow::Result<()> {
        let checks_certificates = self.tls.as_ref().is_some_and(TlsConfig::checks_clients);
        if has_open_user && !checks_certificates && self.exposes(address) {
            ensure!(
                self.acl_text.is_none(),
                "anyone who can reach {address} could act as a user that has `nopass`: \
                 give it a password in --acl-file, or pass --insecure"
            );
            bail!(
                "anyone who can reach {address} could read and write every key: \
                 give a client password by --password-file or {PASSWORD_VAR}, or pass --insecure"
            );
        }
        if self.passwords.iter().any(|it| it.len() < MIN_SECRET_BYTES) && self.exposes(address) {
            tracing::warn!(
                "the client password is short enough to be guessed: \
                 make one with `openssl rand -hex 32`"
            );
        }
        Ok(())
    }

    /// Whether a client port at `address` may admit the user of a live import. With no secret, that user's password is
    /// the same in every cluster.
    pub fn admits_import_at(&self, address: SocketAddr) -> bool {
        self.has_secret() || !self.exposes(address)
    }

    fn exposes(&self, address: SocketAddr) -> bool {
        !address.ip().is_loopback() && !self.insecure
    }
}
