//! A minimal RESP client on a bare socket, for tests of how a node handles connections.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};

use anyhow::{Context, Result, bail, ensure};
use resp::RespReply;

use crate::{ReplyText, TEST_TIMEOUT};

/// Opens a connection with timeouts on reads and writes.
pub fn connect(address: impl ToSocketAddrs) -> Result<TcpStream> {
    let socket = TcpStream::connect(address)?;
    socket.set_read_timeout(Some(TEST_TIMEOUT))?;
    socket.set_write_timeout(Some(TEST_TIMEOUT))?;
    Ok(socket)
}

/// Reads until the other end closes the connection, and fails if it does not.
pub fn read_until_closed(mut socket: impl Read) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    match socket.read_to_end(&mut bytes) {
        Err(error) if error.kind() != ErrorKind::ConnectionReset => bail!("still open: {error}"),
        _ => Ok(bytes),
    }
}

/// Speaks RESP on one connection, and follows no redirection.
pub struct RawClient<Stream = TcpStream> {
    /// The connection.
    pub stream: Stream,
    input: Vec<u8>,
}

impl RawClient {
    /// Connects over TCP.
    pub fn connect(address: impl ToSocketAddrs) -> Result<Self> {
        Ok(Self::over(connect(address)?))
    }

    /// Waits until the server has read all that was sent to it. A timeout that a test plays must count from then.
    pub fn await_being_read(&self) -> Result<()> {
        let (from, to) = (self.stream.local_addr()?.port(), self.stream.peer_addr()?.port());
        crate::wait_for("the server to read the requests", TEST_TIMEOUT, || {
            ensure!(crate::socket_owner::is_all_read(from, to), "some bytes are unread");
            Ok(())
        })
    }
}

impl<Stream: Read + Write> RawClient<Stream> {
    /// Uses a connection that is already open.
    pub fn over(stream: Stream) -> Self {
        Self { stream, input: Vec::new() }
    }

    /// Sends one request, and returns its [reply](Self::reply).
    pub fn call(&mut self, words: &[&str]) -> Result<ReplyText> {
        self.send(words, 1)?;
        self.reply()
    }

    /// Sends one request, and fails if its reply is an error.
    pub fn require(&mut self, words: &[&str]) -> Result<()> {
        self.send(words, 1)?;
        self.require_replies(1).with_context(|| format!("`{:.80}` has failed", words.join(" ")))
    }

    /// Reads `count` replies, and fails at the first that is an error.
    pub fn require_replies(&mut self, count: usize) -> Result<()> {
        self.require_replies_or(count, &[])
    }

    /// Like [`Self::require_replies`], but allows the errors that begin with one of `codes`.
    pub fn require_replies_or(&mut self, count: usize, codes: &[&str]) -> Result<()> {
        for _ in 0..count {
            let reply = self.reply()?;
            if !codes.iter().any(|code| reply.starts_with(&format!("-{code}"))) {
                reply.accepted()?;
            }
        }
        Ok(())
    }

    /// Sends a request `times` times in one write, and reads nothing.
    pub fn send(&mut self, words: &[&str], times: usize) -> Result<()> {
        let mut request = Vec::new();
        resp::encode_request(&mut request, words);
        self.stream.write_all(&request.repeat(times))?;
        Ok(self.stream.flush()?)
    }

    /// Sends a request that is already encoded, and returns the bytes of its reply.
    pub fn exchange(&mut self, request: &[u8]) -> Result<Vec<u8>> {
        self.stream.write_all(request)?;
        self.stream.flush()?;
        self.next_reply(|_, bytes| bytes.to_vec())
    }

    /// The next reply, which may be an error.
    pub fn reply(&mut self) -> Result<ReplyText> {
        self.next_reply(|reply, _| ReplyText::of(&reply))
    }

    fn next_reply<T>(&mut self, convert: impl FnOnce(RespReply<'_>, &[u8]) -> T) -> Result<T> {
        let mut chunk = vec![0; 1 << 16];
        loop {
            if let Some((reply, length)) = RespReply::parse(&self.input)? {
                let converted = convert(reply, &self.input[..length]);
                self.input.drain(..length);
                return Ok(converted);
            }
            // A read with a timeout is not restarted after a signal, such as that of a child's end.
            let length = match self.stream.read(&mut chunk) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                outcome => outcome?,
            };
            ensure!(length > 0, "the node hung up");
            self.input.extend(&chunk[..length]);
        }
    }

    /// A key that this node serves, and that does not exist.
    pub fn own_key(&mut self) -> Result<String> {
        // The controller may call a new cluster protected before this node has read the map.
        crate::wait_for("the node to serve a key", crate::TEST_TIMEOUT, || {
            for key in (0..1000).map(|number| format!("own:{number}")) {
                if self.call(&["EXISTS", &key])? == "0" {
                    return Ok(key);
                }
            }
            bail!("the node serves no key")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives its bytes one at a time, with an interruption before each.
    struct InterruptedStream(&'static [u8], bool);

    impl Read for InterruptedStream {
        fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
            self.1 = !self.1;
            if self.1 { Err(ErrorKind::Interrupted.into()) } else { self.0.read(&mut buffer[..1]) }
        }
    }

    impl Write for InterruptedStream {
        fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
            Ok(bytes.len())
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn an_interrupted_read_pairs_no_reply_with_a_later_request() {
        let mut client = RawClient::over(InterruptedStream(b"-MOVED\r\n:0\r\n", false));
        assert_eq!(client.own_key().unwrap(), "own:1");
    }

    #[test]
    fn an_error_fails_a_required_request() {
        let mut client = RawClient::over(InterruptedStream(b":-1\r\n-ASK 7\r\n", false));
        client.require(&["TTL", "key"]).unwrap();
        let error = client.require(&["LPUSH", "key", "job"]).unwrap_err();
        assert_eq!(format!("{error:#}"), "`LPUSH key job` has failed: the reply is -ASK 7");
    }
}
