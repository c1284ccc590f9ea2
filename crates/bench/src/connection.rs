//! One socket, with at most one batch of requests in flight.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use resp::Reply;

use crate::dial::{Address, Dialer, Stream};
use crate::examiner::{Attempt, Examiner, Request};

const READ_ROOM: usize = 8 << 10;

/// The `WAIT` that follows a batch's writes.
pub(crate) struct Wait {
    replicas: i64,
    request: Vec<u8>,
}

impl Wait {
    pub fn new(replicas: u32, timeout: Duration) -> Self {
        let mut request = Vec::new();
        let words = ["WAIT".to_owned(), replicas.to_string(), timeout.as_millis().to_string()];
        resp::encode_request(&mut request, &words);
        Self { replicas: replicas.into(), request }
    }
}

/// What the next reply answers.
enum Awaited {
    Greeting,
    Attempt(Attempt),
    /// A write that counts only after the `WAIT` behind it.
    Unconfirmed(Attempt),
    Wait {
        replicas: i64,
    },
}

pub(crate) struct Connection {
    stream: Box<dyn Stream>,
    output: Vec<u8>,
    written: usize,
    input: Vec<u8>,
    filled: usize,
    awaited: VecDeque<Awaited>,
    /// Writes that were applied, with their replies, until `WAIT` answers.
    unconfirmed: Vec<(Attempt, Reply<'static>)>,
    /// Since when it has awaited a reply and had none.
    pub silent_since: Instant,
}

impl Connection {
    pub fn open(
        address: &Address,
        dialer: &Dialer,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let mut socket = TcpStream::connect(address.resolve()?)?;
        socket.set_nodelay(true)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self {
            stream: dialer.wrap(socket, address)?,
            output: dialer.greeting.clone(),
            written: 0,
            input: Vec::new(),
            filled: 0,
            awaited: VecDeque::from([Awaited::Greeting]),
            unconfirmed: Vec::new(),
            silent_since: Instant::now(),
        })
    }

    pub fn is_idle(&self) -> bool {
        self.awaited.is_empty()
    }

    pub fn is_greeted(&self) -> bool {
        !matches!(self.awaited.front(), Some(Awaited::Greeting))
    }

    /// How many replies it awaits.
    pub fn load(&self) -> usize {
        self.awaited.len()
    }

    pub fn send(
        &mut self,
        batch: impl Iterator<Item = Request>,
        wait: Option<&Wait>,
        verifier: &mut Examiner,
        now: Instant,
    ) -> io::Result<()> {
        let mut owed_wait = None;
        for request in batch {
            let attempt = verifier.encode(request, now, &mut self.output);
            if wait.is_some() && matches!(attempt, Attempt::Write(..)) {
                owed_wait = wait;
                self.awaited.push_back(Awaited::Unconfirmed(attempt));
            } else {
                self.awaited.push_back(Awaited::Attempt(attempt));
            }
        }
        if let Some(Wait { replicas, request }) = owed_wait {
            self.output.extend_from_slice(request);
            self.awaited.push_back(Awaited::Wait { replicas: *replicas });
        }
        self.silent_since = now;
        until_blocked(self.write())
    }

    pub fn handle_ready(&mut self, verifier: &mut Examiner) -> io::Result<()> {
        until_blocked(self.write())?;
        until_blocked(self.read(verifier))?;
        // Reading may have finished a TLS handshake that held the output up.
        until_blocked(self.write())
    }

    pub fn abandon(self, cause: &str, verifier: &mut Examiner) {
        let sent = self.awaited.into_iter().filter_map(|awaited| match awaited {
            Awaited::Attempt(attempt) | Awaited::Unconfirmed(attempt) => Some(attempt),
            Awaited::Greeting | Awaited::Wait { .. } => None,
        });
        let applied = self.unconfirmed.into_iter().map(|(attempt, _)| attempt);
        applied.chain(sent).for_each(|attempt| verifier.handle_timeout(attempt, cause));
    }

    fn write(&mut self) -> io::Result<()> {
        while self.written < self.output.len() {
            match self.stream.write(&self.output[self.written..])? {
                0 => return Err(ErrorKind::WriteZero.into()),
                length => self.written += length,
            }
        }
        self.output.clear();
        self.written = 0;
        self.stream.flush()
    }

    /// Stops at the last awaited reply, which spares a system call that would find nothing.
    fn read(&mut self, verifier: &mut Examiner) -> io::Result<()> {
        loop {
            let wanted = self.filled + READ_ROOM.max(self.filled).max(self.awaited.len() << 11);
            if self.input.len() < wanted {
                self.input.resize(wanted, 0);
            }
            match self.stream.read(&mut self.input[self.filled..])? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                length => self.filled += length,
            }
            self.take_replies(verifier)?;
            if self.is_idle() {
                return Ok(());
            }
        }
    }

    fn take_replies(&mut self, verifier: &mut Examiner) -> io::Result<()> {
        let now = Instant::now();
        let mut rest = &self.input[..self.filled];
        while let Some((reply, length)) = Reply::parse(rest).map_err(io::Error::other)? {
            rest = &rest[length..];
            self.silent_since = now;
            match (self.awaited.pop_front(), reply) {
                (Some(Awaited::Greeting), Reply::Simple(_)) => {}
                (Some(Awaited::Greeting) | None, _) => return Err(ErrorKind::InvalidData.into()),
                (Some(Awaited::Unconfirmed(write)), Reply::Simple(b"OK")) => {
                    self.unconfirmed.push((write, Reply::Simple(b"OK")));
                }
                (Some(Awaited::Unconfirmed(write)), Reply::Integer(deleted)) => {
                    self.unconfirmed.push((write, Reply::Integer(deleted)));
                }
                (Some(Awaited::Attempt(attempt) | Awaited::Unconfirmed(attempt)), reply) => {
                    verifier.handle_reply(attempt, &reply, now);
                }
                (Some(Awaited::Wait { replicas }), reply) => {
                    for (write, applied) in self.unconfirmed.drain(..) {
                        if reply.as_integer() >= Some(replicas) {
                            verifier.handle_reply(write, &applied, now);
                        } else {
                            verifier.handle_timeout(write, "too few replicas");
                        }
                    }
                }
            }
        }
        let taken = self.filled - rest.len();
        self.input.copy_within(taken..self.filled, 0);
        self.filled -= taken;
        Ok(())
    }
}

fn until_blocked(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::WouldBlock { Ok(()) } else { Err(error) })
}
