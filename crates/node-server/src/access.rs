//! Who may connect to this node, as its files last said.

use std::net::SocketAddr;

use anyhow::Context;
use auth::Credentials;
use commands::UserTable;

#[derive(Clone)]
pub struct NodeAccess {
    pub credentials: Credentials,
    pub users: UserTable,
}

impl NodeAccess {
    /// Reads the users, and checks that the credentials are enough for the node's two ports.
    pub fn new(
        credentials: Credentials,
        clients: SocketAddr,
        peers: SocketAddr,
    ) -> anyhow::Result<Self> {
        let users = UserTable::new(credentials.acl_text(), credentials.passwords())
            .context("--acl-file cannot be used")?
            .with_import_user(&credentials.import_passwords());
        credentials.require_password(clients, users.has_open_user())?;
        credentials.require_secret(peers)?;
        Ok(Self { credentials, users })
    }
}
