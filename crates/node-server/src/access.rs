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
        let mut users = UserTable::new(credentials.acl_text(), credentials.passwords())
            .context("--acl-file cannot be used")?;
        if credentials.admits_import_at(clients) {
            users = users.with_import_user(&credentials.import_passwords());
        }
        credentials.require_password(clients, users.has_open_user())?;
        credentials.require_secret(peers)?;
        Ok(Self { credentials, users })
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use auth::CallerArgs;

    use super::*;

    #[test]
    fn with_no_secret_the_import_s_user_exists_only_on_loopback() -> anyhow::Result<()> {
        let mut password = tempfile::NamedTempFile::new()?;
        password.write_all(b"a password of the clients")?;
        let args =
            CallerArgs { password_file: Some(password.path().into()), ..CallerArgs::default() };
        for (clients, is_admitted) in [("127.0.0.1:7000", true), ("0.0.0.0:7000", false)] {
            let access =
                NodeAccess::new(args.load()?, clients.parse()?, "127.0.0.1:7100".parse()?)?;
            assert_eq!(access.users.has_import_user(), is_admitted);
        }
        Ok(())
    }
}
