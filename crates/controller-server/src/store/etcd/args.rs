//! How to reach etcd.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use tonic::transport::{ClientTlsConfig, Endpoint, Identity};

use super::messages::AuthenticateRequest;

const PASSWORD_VARIABLE: &str = "STRIPEWELL_ETCD_PASSWORD";

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Keeping the map in etcd")]
pub struct EtcdArgs {
    /// The client URLs of etcd's members
    #[arg(long, value_name = "URLS", value_delimiter = ',', value_parser = url)]
    pub etcd: Vec<String>,
    /// Where this cluster's keys lie in etcd
    #[arg(long, value_name = "KEY", default_value = "/stripewell")]
    pub etcd_prefix: String,
    /// The authority that signed etcd's certificates, in PEM
    #[arg(long, value_name = "FILE")]
    pub etcd_ca: Option<PathBuf>,
    /// The certificate to show etcd, in PEM
    #[arg(long, value_name = "FILE", requires_all = ["etcd_key", "etcd_ca"])]
    pub etcd_cert: Option<PathBuf>,
    /// That certificate's key, in PEM
    #[arg(long, value_name = "FILE", requires = "etcd_cert")]
    pub etcd_key: Option<PathBuf>,
    /// The user to log in as
    #[arg(long, value_name = "NAME")]
    pub etcd_user: Option<String>,
    /// That user's password, if it is not in STRIPEWELL_ETCD_PASSWORD
    #[arg(long, value_name = "FILE", requires = "etcd_user")]
    pub etcd_password_file: Option<PathBuf>,
}

/// All that it takes to open a session with any member.
pub(super) struct EtcdAccess {
    /// Each member's URL, and how to dial it.
    pub endpoints: Vec<(String, Endpoint)>,
    pub login: Option<AuthenticateRequest>,
}

impl EtcdArgs {
    /// Reads the credentials now, and again whenever their files change.
    pub(super) fn load_and_watch(&self) -> anyhow::Result<auth::Reloaded<Arc<EtcdAccess>>> {
        let files = [&self.etcd_ca, &self.etcd_cert, &self.etcd_key, &self.etcd_password_file];
        let args = self.clone();
        auth::load_and_watch(files.into_iter().flatten().cloned().collect(), move || {
            Ok(Arc::new(EtcdAccess { endpoints: args.endpoints()?, login: args.login()? }))
        })
    }

    fn login(&self) -> anyhow::Result<Option<AuthenticateRequest>> {
        let Some(user) = self.etcd_user.clone() else { return Ok(None) };
        Ok(Some(AuthenticateRequest { user, password: self.password()? }))
    }

    fn endpoints(&self) -> anyhow::Result<Vec<(String, Endpoint)>> {
        ensure!(
            self.etcd.iter().all(|url| url.starts_with("https://") == self.etcd_ca.is_some()),
            "give --etcd-ca and only https:// URLs to --etcd, or no --etcd-ca and only http:// URLs"
        );
        let verifier = self.etcd_ca.as_deref().map(|ca| auth::server_verifier(ca, "--etcd-ca"));
        let (verifier, mut tls) = (verifier.transpose()?, ClientTlsConfig::new());
        if let (Some(certificate), Some(key)) = (&self.etcd_cert, &self.etcd_key) {
            auth::warn_if_public(key);
            tls = tls.identity(Identity::from_pem(read_pem(certificate)?, read_pem(key)?));
        }
        let endpoint = |url: &String| {
            // Pings find a connection that a partition has left half open. etcd allows one in 5 s.
            let mut endpoint = Endpoint::from_shared(url.clone())?
                .connect_timeout(Duration::from_secs(1))
                .http2_keep_alive_interval(Duration::from_secs(6))
                .keep_alive_timeout(Duration::from_secs(2))
                .keep_alive_while_idle(false);
            if let Some(verifier) = verifier.clone() {
                endpoint = endpoint.tls_config_with_verifier(tls.clone(), verifier)?;
            } else if !is_loopback(endpoint.uri().host().unwrap_or_default()) {
                tracing::warn!(
                    "whoever can write to {url} owns the cluster: use https://, and --etcd-cert or \
                     --etcd-user"
                );
            }
            Ok((url.clone(), endpoint))
        };
        self.etcd.iter().map(endpoint).collect()
    }

    fn password(&self) -> anyhow::Result<String> {
        match &self.etcd_password_file {
            Some(path) => auth::read_login_password(path, "--etcd-password-file"),
            None => std::env::var(PASSWORD_VARIABLE).ok().with_context(|| {
                format!("--etcd-user needs --etcd-password-file or {PASSWORD_VARIABLE}")
            }),
        }
    }
}

fn is_loopback(host: &str) -> bool {
    host == "localhost"
        || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

fn read_pem(path: &Path) -> anyhow::Result<String> {
    auth::read_pem(path).with_context(|| format!("cannot read {}", path.display()))
}

fn url(text: &str) -> Result<String, &'static str> {
    match text.split_once("://") {
        Some(("http" | "https", address)) if !address.is_empty() => Ok(text.to_owned()),
        None if !text.is_empty() => Ok(format!("http://{text}")),
        _ => Err("expected a URL such as https://etcd-1:2379"),
    }
}
