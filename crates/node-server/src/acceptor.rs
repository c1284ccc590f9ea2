//! Accepts connections at a listening port, and backs off after errors.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use auth::ACCEPT_RETRY;
use cluster::MonoTime;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use runtime::clock;
use runtime::logging::LogThrottle;

/// Above the length of any listen queue, which the kernel's `somaxconn` bounds.
const MAX_QUEUED_CONNECTIONS: usize = 1 << 16;

/// A listening port. It gives each connection the last `Stamp` that is known to be no younger.
pub struct Acceptor<Stamp> {
    listener: TcpListener,
    /// When to accept next. The poller gives one event, however many connections are waiting.
    due: Option<MonoTime>,
    /// No connection in the queue is older than this.
    stamp: Stamp,
    /// A later stamp, and how many more connections may be older than it. A queue that is never found
    /// empty would otherwise keep its stamp for ever.
    next_stamp: Option<(Stamp, usize)>,
    log_throttle: LogThrottle,
}

impl<Stamp: Copy + Default + PartialEq> Acceptor<Stamp> {
    /// Starts to watch a port.
    pub fn new(listener: std::net::TcpListener, poll: &Registry, token: Token) -> io::Result<Self> {
        let mut listener = TcpListener::from_std(listener);
        poll.register(&mut listener, token, Interest::READABLE)?;
        let (stamp, log_throttle) = Default::default();
        Ok(Self { listener, due: None, stamp, next_stamp: None, log_throttle })
    }

    /// Records that connections are waiting.
    pub fn handle_event(&mut self) {
        self.due.get_or_insert_default();
    }

    /// Takes the node's latest stamp. It holds only for connections that are yet to be made, so the
    /// queue is emptied at once.
    pub fn handle_stamp(&mut self, stamp: Stamp) {
        if stamp != self.stamp && self.next_stamp.is_none() {
            self.next_stamp = Some((stamp, MAX_QUEUED_CONNECTIONS));
            self.handle_event();
        }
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
    ) -> Option<(TcpStream, SocketAddr, Stamp)> {
        let (due, now) = (self.due?, clock::instant());
        if now < due {
            return None;
        }
        let outcome = match self.listener.accept() {
            Err(error) if recover(&error) => self.listener.accept(),
            outcome => outcome,
        };
        match outcome {
            Ok((socket, from)) => {
                match &mut self.next_stamp {
                    Some((_, 0)) => self.take_next_stamp(),
                    Some((_, older)) => *older -= 1,
                    None => {}
                }
                return Some((socket, from, self.stamp));
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.due = None;
                self.take_next_stamp();
            }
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

    fn take_next_stamp(&mut self) {
        self.stamp = self.next_stamp.take().map_or(self.stamp, |(stamp, _)| stamp);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_in_the_listen_queue_keeps_the_stamp_from_before_it() -> io::Result<()> {
        let (mut poll, listener) = (mio::Poll::new()?, std::net::TcpListener::bind("127.0.0.1:0")?);
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let mut acceptor = Acceptor::new(listener, poll.registry(), Token(0))?;
        let mut stamp_of_next_client = |acceptor: &mut Acceptor<u8>, stamp_meanwhile| {
            let _client = std::net::TcpStream::connect(address)?;
            poll.poll(&mut mio::Events::with_capacity(1), None)?;
            acceptor.handle_stamp(stamp_meanwhile);
            acceptor.handle_event();
            let arrivals = std::iter::from_fn(|| acceptor.accept(|_| false));
            io::Result::Ok(Vec::from_iter(arrivals.map(|(_, _, stamp)| stamp)))
        };
        assert_eq!(stamp_of_next_client(&mut acceptor, 1)?, [0]);
        assert_eq!(stamp_of_next_client(&mut acceptor, 1)?, [1]);

        // An empty queue is seen to be so before the next client comes.
        acceptor.handle_stamp(2);
        assert!(acceptor.deadline().is_some() && acceptor.accept(|_| false).is_none());
        assert_eq!(stamp_of_next_client(&mut acceptor, 2)?, [2]);
        Ok(())
    }
}
