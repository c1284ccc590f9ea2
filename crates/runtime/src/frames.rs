//! Control messages on a tokio stream.

use std::io;
use std::sync::Arc;

use cluster::ProtocolVersion;
use cluster::wire::{self, NotInVersion};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// The buffer capacity that a reader keeps between messages. A controller has a thousand readers.
const IDLE_BUFFER_BYTES: usize = 1024;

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
            self.input.reserve(IDLE_BUFFER_BYTES);
            if self.stream.read_buf(&mut self.input).await? == 0 {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "it hung up"));
            }
        }
    }

    /// The next message, if it has been read from the stream already.
    pub fn take_received<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let decoded = wire::decode_frame(&self.input, self.version).map_err(io::Error::other)?;
        let Some((message, length)) = decoded else { return Ok(None) };
        self.input.drain(..length);
        if self.input.is_empty() {
            self.input.shrink_to(IDLE_BUFFER_BYTES);
        }
        Ok(Some(message))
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
