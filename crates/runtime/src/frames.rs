//! Control messages on a tokio stream.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use cluster::ProtocolVersion;
use cluster::wire::{self, MalformedMessage, NotInVersion};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// The buffer capacity that a reader keeps between messages. A controller has a thousand readers.
const IDLE_BUFFER_BYTES: usize = 1024;
/// [`FramedStream::receive_all`] looks for no more input once it has this much.
const MAX_BATCH_BYTES: usize = 1 << 20;

/// One encoded message, which many connections may share.
pub type EncodedFrame = Arc<[u8]>;

/// Encodes a message once, to be sent any number of times.
pub fn encode(
    message: &impl Serialize,
    version: ProtocolVersion,
) -> Result<EncodedFrame, NotInVersion> {
    let mut bytes = Vec::new();
    wire::encode_frame(message, version, &mut bytes)?;
    Ok(bytes.into())
}

/// A stream that carries length-prefixed messages.
pub struct FramedStream<S> {
    stream: S,
    version: ProtocolVersion,
    input: Vec<u8>,
}

impl<S: AsyncRead + Unpin> FramedStream<S> {
    /// Wraps a stream on which no message has begun. `version` is the one that its handshake chose.
    pub fn new(stream: S, version: ProtocolVersion) -> Self {
        Self { stream, version, input: Vec::new() }
    }

    /// The next message. The end of the stream is an error like any other.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            if let Some(message) = self.take_received()? {
                return Ok(message);
            }
            self.read().await?;
        }
    }

    /// Reads all that has arrived, until `decode` makes something of it. That returns how many bytes it has used.
    pub async fn receive_all<T>(
        &mut self,
        decode: impl Fn(&[u8]) -> Result<(T, usize), MalformedMessage>,
    ) -> io::Result<T> {
        loop {
            self.read().await?;
            // If the stream has ended, the next read says so again.
            while self.input.len() < MAX_BATCH_BYTES
                && let Poll::Ready(Ok(())) =
                    pin!(self.read()).poll(&mut Context::from_waker(Waker::noop()))
            {}
            let (decoded, length) = decode(&self.input).map_err(io::Error::other)?;
            if length > 0 {
                self.consume(length);
                return Ok(decoded);
            }
        }
    }

    async fn read(&mut self) -> io::Result<()> {
        self.input.reserve(IDLE_BUFFER_BYTES / 2);
        match self.stream.read_buf(&mut self.input).await? {
            0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "it hung up")),
            _ => Ok(()),
        }
    }

    /// The next message, if it has been read from the stream already.
    fn take_received<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let decoded = wire::decode_frame(&self.input, self.version).map_err(io::Error::other)?;
        let Some((message, length)) = decoded else { return Ok(None) };
        self.consume(length);
        Ok(Some(message))
    }

    fn consume(&mut self, length: usize) {
        self.input.drain(..length);
        self.input.shrink_to(IDLE_BUFFER_BYTES.max(2 * self.input.len()));
    }
}

impl<S: AsyncWrite + Unpin> FramedStream<S> {
    /// Sends one message, and flushes it.
    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let frame = encode(message, self.version).map_err(io::Error::other)?;
        self.stream.write_all(&frame).await?;
        self.stream.flush().await
    }
}
