//! One socket, and the requests that are in flight on it.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use resp::RespReply;

use crate::dial::{BenchStream, Dialer, NodeAddress};
use crate::verifier::{BenchRequest, ReplyVerifier, SentRequest};

const READ_BUFFER_BYTES: usize = 8 << 10;

/// The `WAIT` that follows a batch's writes.
pub(crate) struct WaitCommand {
    replicas: i64,
    request: Vec<u8>,
}

impl WaitCommand {
    pub fn new(replicas: u32, timeout: Duration) -> Self {
        let mut request = Vec::new();
        let words = ["WAIT".to_owned(), replicas.to_string(), timeout.as_millis().to_string()];
        resp::encode_request(&mut request, &words);
        Self { replicas: replicas.into(), request }
    }
}

/// What the next reply answers.
enum AwaitedReply {
    Greeting,
    Asking,
    Attempt(SentRequest),
    /// A write that counts only after the `WAIT` behind it.
    Unconfirmed(SentRequest),
    Wait {
        replicas: i64,
    },
}

pub(crate) struct BenchConn {
    stream: Box<dyn BenchStream>,
    output: Vec<u8>,
    written: usize,
    input: Vec<u8>,
    filled: usize,
    awaited: VecDeque<AwaitedReply>,
    /// Writes that were applied, with their replies, until `WAIT` answers.
    unconfirmed: Vec<(SentRequest, RespReply<'static>)>,
    /// Since when the connection has awaited a reply and had none.
    pub silent_since: Instant,
}

impl BenchConn {
    pub fn open(
        address: &NodeAddress,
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
            awaited: VecDeque::from([AwaitedReply::Greeting]),
            unconfirmed: Vec::new(),
            silent_since: Instant::now(),
        })
    }

    pub fn is_idle(&self) -> bool {
        self.awaited.is_empty()
    }

    pub fn is_greeted(&self) -> bool {
        !matches!(self.awaited.front(), Some(AwaitedReply::Greeting))
    }

    /// How many replies the connection awaits.
    pub fn load(&self) -> usize {
        self.awaited.len()
    }

    pub fn send(
        &mut self,
        batch: impl Iterator<Item = BenchRequest>,
        wait: Option<&WaitCommand>,
        verifier: &mut ReplyVerifier,
        now: Instant,
    ) -> io::Result<()> {
        if self.is_idle() {
            self.silent_since = now;
        }
        let mut owed_wait = None;
        for request in batch {
            if request.needs_asking {
                resp::encode_request(&mut self.output, &["ASKING"]);
                self.awaited.push_back(AwaitedReply::Asking);
            }
            let attempt = verifier.encode(request, now, &mut self.output);
            if wait.is_some() && matches!(attempt, SentRequest::Write(..)) {
                owed_wait = wait;
                self.awaited.push_back(AwaitedReply::Unconfirmed(attempt));
            } else {
                self.awaited.push_back(AwaitedReply::Attempt(attempt));
            }
        }
        if let Some(WaitCommand { replicas, request }) = owed_wait {
            self.output.extend_from_slice(request);
            self.awaited.push_back(AwaitedReply::Wait { replicas: *replicas });
        }
        until_blocked(self.write())
    }

    pub fn handle_ready(&mut self, verifier: &mut ReplyVerifier) -> io::Result<()> {
        until_blocked(self.write())?;
        until_blocked(self.read(verifier))?;
        // Reading may have finished a TLS handshake that held the output up.
        until_blocked(self.write())
    }

    pub fn abandon(self, cause: &str, verifier: &mut ReplyVerifier) {
        let sent = self.awaited.into_iter().filter_map(|awaited| match awaited {
            AwaitedReply::Attempt(attempt) | AwaitedReply::Unconfirmed(attempt) => Some(attempt),
            AwaitedReply::Greeting | AwaitedReply::Asking | AwaitedReply::Wait { .. } => None,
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
    fn read(&mut self, verifier: &mut ReplyVerifier) -> io::Result<()> {
        loop {
            let wanted =
                self.filled + READ_BUFFER_BYTES.max(self.filled).max(self.awaited.len() << 11);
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

    fn take_replies(&mut self, verifier: &mut ReplyVerifier) -> io::Result<()> {
        let now = Instant::now();
        let mut rest = &self.input[..self.filled];
        while let Some((reply, length)) = RespReply::parse(rest).map_err(io::Error::other)? {
            rest = &rest[length..];
            self.silent_since = now;
            match (self.awaited.pop_front(), reply) {
                (Some(AwaitedReply::Greeting), RespReply::Simple(_)) => {}
                (Some(AwaitedReply::Asking), _) => {}
                (Some(AwaitedReply::Greeting) | None, _) => {
                    return Err(ErrorKind::InvalidData.into());
                }
                (Some(AwaitedReply::Unconfirmed(write)), RespReply::Simple(b"OK")) => {
                    self.unconfirmed.push((write, RespReply::Simple(b"OK")));
                }
                (Some(AwaitedReply::Unconfirmed(write)), RespReply::Integer(deleted)) => {
                    self.unconfirmed.push((write, RespReply::Integer(deleted)));
                }
                (
                    Some(AwaitedReply::Attempt(attempt) | AwaitedReply::Unconfirmed(attempt)),
                    reply,
                ) => {
                    verifier.handle_reply(attempt, &reply, now);
                }
                (Some(AwaitedReply::Wait { replicas }), reply) => {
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
