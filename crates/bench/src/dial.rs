//! How to reach a node: its address, TLS and the password.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::sync::Arc;

use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, StreamOwned};

use crate::args::ClientArgs;

pub(crate) trait BenchStream: Read + Write + Send {}

impl<S: Read + Write + Send> BenchStream for S {}

/// A node's `host:port`, as the cluster spells it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct NodeAddress(pub String);

impl NodeAddress {
    pub fn host(&self) -> &str {
        self.0.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']))
    }

    /// IPv4 comes first, since `localhost` has both kinds and servers seldom do.
    pub fn resolve(&self) -> io::Result<SocketAddr> {
        let found = self.0.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
        found.ok_or_else(|| io::Error::other("the name has no address"))
    }
}

pub(crate) struct Dialer {
    tls: Option<Arc<ClientConfig>>,
    /// The first request on every connection. Its answer shows that the node is awake.
    pub greeting: Vec<u8>,
}

impl Dialer {
    pub fn new(args: &ClientArgs) -> anyhow::Result<Self> {
        let file = args.password_file.as_deref();
        let passwords = auth::read_secrets(file, "--password-file", auth::PASSWORD_VAR)?;
        let mut greeting = Vec::new();
        match passwords.first() {
            Some(password) => resp::encode_request(&mut greeting, &["AUTH", password]),
            None => resp::encode_request(&mut greeting, &["PING"]),
        }
        Ok(Self { tls: args.tls_ca.as_deref().map(trusting).transpose()?, greeting })
    }

    pub fn wrap(
        &self,
        socket: impl BenchStream + 'static,
        address: &NodeAddress,
    ) -> io::Result<Box<dyn BenchStream>> {
        let Some(config) = &self.tls else { return Ok(Box::new(socket)) };
        let name = ServerName::try_from(address.host().to_owned()).map_err(io::Error::other)?;
        let session = ClientConnection::new(config.clone(), name).map_err(io::Error::other)?;
        Ok(Box::new(StreamOwned::new(session, socket)))
    }
}

fn trusting(path: &Path) -> anyhow::Result<Arc<ClientConfig>> {
    let roots = auth::authorities(path, "--tls-ca")?;
    let builder = ClientConfig::builder_with_provider(auth::provider());
    let builder = builder.with_safe_default_protocol_versions()?;
    Ok(Arc::new(builder.with_root_certificates(roots).with_no_client_auth()))
}
