//! A connection to one of the servers that are sampled.

use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use auth::{BoxedStream, Credentials};
use resp::RespReply;
use runtime::resp_stream::{Command, RespStream, command};

const REPLY_TIMEOUT: Duration = Duration::from_secs(30);

pub struct ServerConnection {
    pub address: String,
    stream: RespStream<BoxedStream>,
}

impl ServerConnection {
    pub async fn open(
        address: &str,
        user: &str,
        credentials: &Credentials,
    ) -> anyhow::Result<Self> {
        let stream = RespStream::new(auth::connect_as_client(address, credentials).await?);
        let mut server = Self { address: address.to_owned(), stream };
        let greeting = match credentials.password() {
            Some(password) => ["AUTH", user, password].map(Vec::from).into(),
            None => command("PING"),
        };
        // The second keeps our reads from delaying any key's eviction. Redis has had it since 7.2.
        let replies = server.exchange(&[greeting, command("CLIENT NO-TOUCH ON")]).await?;
        if let RespReply::Error(error) = replies[0] {
            let error = String::from_utf8_lossy(error);
            bail!("{address} said {error:?}: see --password-file and --user");
        }
        Ok(server)
    }

    /// Sends the commands at once, and returns their replies, which may be errors.
    pub async fn exchange(&mut self, commands: &[Command]) -> anyhow::Result<Vec<RespReply<'_>>> {
        let replies = tokio::time::timeout(REPLY_TIMEOUT, self.stream.exchange(commands)).await;
        let replies = replies.unwrap_or_else(|_| Err(anyhow!("no answer in {REPLY_TIMEOUT:?}")));
        replies.with_context(|| format!("cannot talk to {} (does it need --tls-ca?)", self.address))
    }
}
