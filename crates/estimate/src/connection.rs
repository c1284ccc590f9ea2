//! A connection to one of the servers that are sampled.

use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use auth::{BoxedStream, Credentials};
use resp::RespReply;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const REPLY_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_BUFFERED_BYTES: usize = 1 << 30;

/// The words of one command.
pub type Command = Vec<Vec<u8>>;

pub fn command(line: &str) -> Command {
    line.split(' ').map(Vec::from).collect()
}

pub struct ServerConnection {
    pub address: String,
    stream: BoxedStream,
    input: Vec<u8>,
}

impl ServerConnection {
    pub async fn open(
        address: &str,
        user: &str,
        credentials: &Credentials,
    ) -> anyhow::Result<Self> {
        let stream = auth::connect_as_client(address, credentials).await?;
        let mut server = Self { address: address.to_owned(), stream, input: Vec::new() };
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
        let received = tokio::time::timeout(REPLY_TIMEOUT, self.send_and_receive(commands)).await;
        let received = received.unwrap_or_else(|_| Err(anyhow!("no answer in {REPLY_TIMEOUT:?}")));
        received
            .with_context(|| format!("cannot talk to {} (does it need --tls-ca?)", self.address))?;
        let mut rest = &self.input[..];
        let mut next_reply = || {
            let (reply, length) = RespReply::parse(rest).ok()??;
            rest = &rest[length..];
            Some(reply)
        };
        Ok(commands.iter().map(|_| next_reply().expect("it has been parsed once")).collect())
    }

    async fn send_and_receive(&mut self, commands: &[Command]) -> anyhow::Result<()> {
        let mut requests = Vec::new();
        commands.iter().for_each(|words| resp::encode_request(&mut requests, words));
        self.stream.write_all(&requests).await?;
        self.stream.flush().await?;
        self.input.clear();
        let (mut parsed_bytes, mut missing) = (0, commands.len());
        while missing > 0 {
            if let Some((_, length)) = RespReply::parse(&self.input[parsed_bytes..])? {
                (parsed_bytes, missing) = (parsed_bytes + length, missing - 1);
                continue;
            }
            ensure!(self.input.len() < MAX_BUFFERED_BYTES, "its replies are too long");
            self.input.reserve(256 << 10);
            ensure!(self.stream.read_buf(&mut self.input).await? > 0, "it hung up");
        }
        Ok(())
    }
}
