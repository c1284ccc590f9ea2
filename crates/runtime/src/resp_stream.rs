//! Requests to a node's client port, or to a Redis, on a tokio stream.

use anyhow::ensure;
use resp::RespReply;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const MAX_BUFFERED_BYTES: usize = 1 << 30;
const READ_BYTES: usize = 256 << 10;

/// The words of one command.
pub type Command = Vec<Vec<u8>>;

/// A command whose words have no spaces in them.
pub fn command(line: &str) -> Command {
    line.split(' ').map(Vec::from).collect()
}

/// A connection that speaks RESP, and follows no redirection. The caller sets any timeout.
pub struct RespStream<S> {
    stream: S,
    input: Vec<u8>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> RespStream<S> {
    /// Wraps a stream on which no reply is outstanding.
    pub fn new(stream: S) -> Self {
        Self { stream, input: Vec::new() }
    }

    /// Sends the commands at once, and returns their replies, which may be errors.
    pub async fn exchange(&mut self, commands: &[Command]) -> anyhow::Result<Vec<RespReply<'_>>> {
        let mut requests = Vec::new();
        commands.iter().for_each(|words| resp::encode_request(&mut requests, words));
        self.stream.write_all(&requests).await?;
        self.stream.flush().await?;
        self.input.clear();
        let (mut starts, mut parsed_bytes) = (Vec::new(), 0);
        while starts.len() < commands.len() {
            if let Some((_, length)) = RespReply::parse(&self.input[parsed_bytes..])? {
                starts.push(parsed_bytes);
                parsed_bytes += length;
                continue;
            }
            ensure!(self.input.len() < MAX_BUFFERED_BYTES, "its replies are too long");
            self.input.reserve(READ_BYTES);
            ensure!(self.stream.read_buf(&mut self.input).await? > 0, "it hung up");
        }
        let reply_at = |start| RespReply::parse(&self.input[start..]).ok()?.map(|it| it.0);
        Ok(starts.into_iter().map(|it| reply_at(it).expect("it has been parsed once")).collect())
    }
}
