//! A connection that fails once the secret that opened it has been withdrawn.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{BoxedStream, Credentials, HandshakeError, Reloaded, SecretId};

pub struct RevocableStream {
    pub stream: BoxedStream,
    pub secret: SecretId,
    pub credentials: Reloaded<Credentials>,
}

impl RevocableStream {
    fn checked(&mut self) -> io::Result<Pin<&mut BoxedStream>> {
        if !self.credentials.borrow().accepts_secret(self.secret) {
            return Err(io::Error::other(HandshakeError::SecretWithdrawn));
        }
        Ok(Pin::new(&mut self.stream))
    }
}

impl AsyncRead for RevocableStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.checked()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for RevocableStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.checked()?.poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
