//! Accepts connections at a listening port, and backs off after errors.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use auth::ACCEPT_RETRY;
use cluster::MonoTime;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use runtime::clock;
use runtime::logging::LogThrottle;

/// A listening port.
pub struct Acceptor {
    listener: TcpListener,
    /// When to accept next. The poller gives one event, however many connections are waiting.
    due: Option<MonoTime>,
    log_throttle: LogThrottle,
}

impl Acceptor {
    /// Starts to watch a port.
    pub fn new(listener: std::net::TcpListener, poll: &Registry, token: Token) -> io::Result<Self> {
        let mut listener = TcpListener::from_std(listener);
        poll.register(&mut listener, token, Interest::READABLE)?;
        Ok(Self { listener, due: None, log_throttle: LogThrottle::default() })
    }

    /// Records that connections are waiting.
    pub fn handle_event(&mut self) {
        self.due.get_or_insert_default();
    }

    /// When to call [`Self::accept`] if nothing happens.
    pub fn deadline(&self) -> Option<MonoTime> {
        self.due
    }

    /// Accepts the next connection. After an error, `recover` says whether it has freed what was
    /// lacking, so that accepting can be retried at once.
    pub fn accept(
        &mut self,
        mut recover: impl FnMut(&io::Error) -> bool,
    ) -> Option<(TcpStream, SocketAddr)> {
        let (due, now) = (self.due?, clock::instant());
        if now < due {
            return None;
        }
        let outcome = match self.listener.accept() {
            Err(error) if recover(&error) => self.listener.accept(),
            outcome => outcome,
        };
        match outcome {
            Ok(arrival) => return Some(arrival),
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.due = None,
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
            Err(error) => {
                if self.log_throttle.allows(now) {
                    tracing::warn!("cannot accept a connection: {error}");
                }
                self.due = Some(now + ACCEPT_RETRY);
            }
        }
        None
    }
}
