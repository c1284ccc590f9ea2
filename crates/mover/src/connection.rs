//! A blocking connection that speaks RESP, to a node or to a server of the source.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use resp::{RespReply, encode_request};
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, StreamOwned};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A node holds a request for less than this, even in a failover.
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(3);
/// How long one system call may block, and so how soon a stop is noticed.
const SLICE: Duration = Duration::from_millis(100);
pub const READ_BYTES: usize = 64 << 10;

/// Ends the waits of another thread, at once or at a deadline.
#[derive(Clone, Default)]
pub struct StopFlag(Arc<(AtomicBool, Mutex<Option<Instant>>)>);

impl StopFlag {
    pub fn raise(&self) {
        self.0.0.store(true, Ordering::Relaxed);
    }

    pub fn set_deadline(&self, deadline: Option<Instant>) {
        *self.0.1.lock().expect("nothing panics under this lock") = deadline;
    }

    fn time_left(&self) -> Duration {
        let deadline = *self.0.1.lock().expect("nothing panics under this lock");
        deadline.map_or(Duration::MAX, |at| at.saturating_duration_since(Instant::now()))
    }

    pub fn check(&self) -> io::Result<()> {
        if self.0.0.load(Ordering::Relaxed) {
            return Err(io::Error::other("the work has ended on this node"));
        }
        if self.time_left().is_zero() {
            return Err(io::Error::other("the pause has run out of time"));
        }
        Ok(())
    }

    pub fn sleep(&self, time: Duration) -> io::Result<()> {
        let end = Instant::now() + time;
        while let Some(left) = end.checked_duration_since(Instant::now()) {
            self.check()?;
            std::thread::sleep(left.min(SLICE));
        }
        self.check()
    }
}

trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

/// After an error the connection is of no use, since replies may be outstanding.
pub struct Connection {
    pub address: String,
    /// How long the other side may be silent while something is awaited.
    pub timeout: Duration,
    socket: TcpStream,
    stream: Box<dyn Stream>,
    /// The socket's timeout for reads.
    read_wait: Duration,
    /// Its bytes from `start` to `end` have been received, and not yet consumed.
    input: Vec<u8>,
    start: usize,
    end: usize,
    stop: StopFlag,
    has_hung_up: bool,
}

impl Connection {
    pub fn open(
        address: &str,
        tls: Option<(Arc<ClientConfig>, ServerName<'static>)>,
        stop: &StopFlag,
    ) -> anyhow::Result<Self> {
        let connect = || {
            let mut outcome = Err(io::Error::other("its name has no address"));
            for candidate in address.to_socket_addrs()? {
                stop.check()?;
                let timeout = CONNECT_TIMEOUT.min(stop.time_left());
                outcome = outcome.or_else(|_| TcpStream::connect_timeout(&candidate, timeout));
            }
            outcome
        };
        let socket = connect().with_context(|| format!("cannot connect to {address}"))?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(SLICE))?;
        socket.set_write_timeout(Some(SLICE))?;
        let stream: Box<dyn Stream> = match tls {
            Some((config, name)) => Box::new(StreamOwned::new(
                ClientConnection::new(config, name)?,
                socket.try_clone()?,
            )),
            None => Box::new(socket.try_clone()?),
        };
        Ok(Self {
            address: address.to_owned(),
            timeout: REPLY_TIMEOUT,
            socket,
            stream,
            read_wait: SLICE,
            input: Vec::new(),
            start: 0,
            end: 0,
            stop: stop.clone(),
            has_hung_up: false,
        })
    }

    /// Sends `bytes`. If they do not fit it takes replies in, since a node stops reading a client that does not.
    pub fn send(&mut self, mut bytes: &[u8]) -> anyhow::Result<()> {
        let mut moved_at = Instant::now();
        loop {
            let outcome = match bytes {
                [] => self.stream.flush().map(|()| None),
                _ => self.stream.write(bytes).map(Some),
            };
            match outcome {
                Ok(None) => return Ok(()),
                Ok(Some(count)) => {
                    bytes = &bytes[count..];
                    moved_at = Instant::now();
                }
                Err(error) if is_timeout(&error) && moved_at.elapsed() < self.timeout => {
                    while self.read_within(Duration::from_millis(1))? {}
                }
                Err(error) => {
                    self.has_hung_up = !is_timeout(&error);
                    return Err(error).context(format!("cannot send to {}", self.address));
                }
            }
        }
    }

    /// Sends many requests in few system calls, with no copy of them all.
    pub fn send_all(&mut self, requests: &[&[u8]]) -> anyhow::Result<()> {
        let mut joined = Vec::new();
        for request in requests {
            joined.extend(*request);
            if joined.len() >= READ_BYTES {
                self.send(&joined)?;
                joined.clear();
            }
        }
        self.send(&joined)
    }

    pub fn send_command<W: AsRef<[u8]>>(&mut self, words: &[W]) -> anyhow::Result<()> {
        let mut request = Vec::new();
        encode_request(&mut request, words);
        self.send(&request)
    }

    /// Shows the next reply to `read`, even if it is an error.
    pub fn receive<T>(&mut self, read: impl FnOnce(&RespReply<'_>) -> T) -> anyhow::Result<T> {
        loop {
            if let Some((reply, length)) = RespReply::parse(&self.input[self.start..self.end])? {
                self.start += length;
                return Ok(read(&reply));
            }
            self.await_input().with_context(|| format!("no reply from {}", self.address))?;
        }
    }

    /// The same, but fails if the reply is an error, or if `read` cannot make sense of it.
    pub fn expect<T>(
        &mut self,
        read: impl FnOnce(&RespReply<'_>) -> Option<T>,
    ) -> anyhow::Result<T> {
        let outcome = self.receive(|reply| match reply {
            RespReply::Error(error) => Err(format!("said {:?}", String::from_utf8_lossy(error))),
            reply => read(reply).ok_or("gave a reply that Redis would not".to_owned()),
        })?;
        outcome.or_else(|failure| bail!("{} {failure}", self.address))
    }

    /// Runs a command for its effect.
    pub fn run<W: AsRef<[u8]>>(&mut self, words: &[W]) -> anyhow::Result<()> {
        self.send_command(words)?;
        self.expect(|_| Some(()))
    }

    /// Runs a command whose reply is a string.
    pub fn ask(&mut self, words: &[&str]) -> anyhow::Result<String> {
        self.send_command(words)?;
        self.expect(text)
    }

    /// Runs a command whose reply is an array of strings.
    pub fn ask_lines(&mut self, words: &[&str]) -> anyhow::Result<Vec<String>> {
        self.send_command(words)?;
        self.expect(|reply| reply.as_array()?.iter().map(text).collect())
    }

    /// Whether the last error was the end of the connection, rather than silence or a refusal.
    pub fn has_hung_up(&self) -> bool {
        self.has_hung_up
    }

    /// What has been received and not consumed.
    pub fn unread(&self) -> &[u8] {
        &self.input[self.start..self.end]
    }

    /// Waits so long for more input, and returns whether any came.
    pub fn read_within(&mut self, wait: Duration) -> io::Result<bool> {
        self.stop.check()?;
        if std::mem::replace(&mut self.read_wait, wait) != wait {
            self.socket.set_read_timeout(Some(wait))?;
        }
        self.make_room();
        let outcome = self.stream.read(&mut self.input[self.end..]);
        self.has_hung_up =
            outcome.as_ref().map_or_else(|error| !is_timeout(error), |&count| count == 0);
        match outcome {
            Ok(0) => Err(io::Error::new(ErrorKind::ConnectionAborted, "it hung up")),
            Ok(count) => {
                self.end += count;
                Ok(true)
            }
            Err(error) if is_timeout(&error) => Ok(false),
            Err(error) => Err(error),
        }
    }

    fn await_input(&mut self) -> io::Result<()> {
        let start = Instant::now();
        while !self.read_within(SLICE)? {
            if start.elapsed() > self.timeout {
                return Err(io::Error::other(format!("it was silent for {:?}", self.timeout)));
            }
        }
        Ok(())
    }

    /// Most connections carry only short replies, so the buffer grows only while reads fill it.
    fn make_room(&mut self) {
        let was_filled = self.end == self.input.len();
        if self.start > 0 {
            self.input.copy_within(self.start..self.end, 0);
            self.end -= self.start;
            self.start = 0;
        }
        if was_filled && (self.end > self.input.len() / 2 || self.input.len() < READ_BYTES) {
            self.input.resize((2 * self.input.len()).max(4 << 10), 0);
        } else if self.end == 0 && self.input.len() > READ_BYTES {
            self.input = vec![0; READ_BYTES];
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.input.capacity()
    }
}

impl Read for Connection {
    #[inline]
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.fill_buf()?.read(buffer)?;
        self.consume(count);
        Ok(count)
    }
}

impl BufRead for Connection {
    #[inline]
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.start == self.end {
            self.await_input()?;
        }
        Ok(self.unread())
    }

    #[inline]
    fn consume(&mut self, count: usize) {
        self.start += count;
    }
}

fn is_timeout(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut | ErrorKind::Interrupted)
}

pub fn text(reply: &RespReply<'_>) -> Option<String> {
    Some(String::from_utf8_lossy(reply.as_bytes()?).into_owned())
}

pub fn strings(reply: &RespReply<'_>) -> Option<Vec<Vec<u8>>> {
    reply.as_array()?.iter().map(|item| Some(item.as_bytes()?.to_vec())).collect()
}
