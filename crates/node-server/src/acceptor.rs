//! Accepts connections at a listening port, and backs off after errors.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use auth::ACCEPT_RETRY;
use cluster::MonoTime;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use runtime::clock;
use runtime::handshake::{MAX_RESENDS, handshake_time_of, longest_handshake};
use runtime::logging::LogThrottle;

/// Above the length of any listen queue, which the kernel's `somaxconn` bounds.
const MAX_QUEUED_CONNECTIONS: usize = 1 << 16;
/// No client gives up on a request, and has another saved elsewhere, within this time. Counting shorter
/// handshakes would make the first client after each change connect twice.
const PROMPT_HANDSHAKE: Duration = Duration::from_millis(10);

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
    /// Every connection in the queue has ended its handshake since this time.
    emptied_at: MonoTime,
    /// The stamps before `stamp` that a handshake may have outlasted, each with the time at which it ended.
    earlier_stamps: VecDeque<(Stamp, MonoTime)>,
    log_throttle: LogThrottle,
}

impl<Stamp: Copy + Default + PartialEq> Acceptor<Stamp> {
    /// Starts to watch a port.
    pub fn new(listener: std::net::TcpListener, poll: &Registry, token: Token) -> io::Result<Self> {
        let mut listener = TcpListener::from_std(listener);
        poll.register(&mut listener, token, Interest::READABLE)?;
        let (stamp, next_stamp, emptied_at, earlier_stamps, log_throttle) = Default::default();
        Ok(Self {
            listener,
            due: None,
            stamp,
            next_stamp,
            emptied_at,
            earlier_stamps,
            log_throttle,
        })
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
                    Some((_, 0)) => self.take_next_stamp(now),
                    Some((_, older)) => *older -= 1,
                    None => {}
                }
                let handshake = handshake_time_of(&socket);
                return Some((socket, from, self.stamp_after(handshake)));
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                (self.due, self.emptied_at) = (None, now);
                self.take_next_stamp(now);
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

    fn take_next_stamp(&mut self, now: MonoTime) {
        let Some((stamp, _)) = self.next_stamp.take() else { return };
        let is_needed = |ended| self.emptied_at - ended <= longest_handshake(MAX_RESENDS);
        while self.earlier_stamps.front().is_some_and(|&(_, ended)| !is_needed(ended)) {
            self.earlier_stamps.pop_front();
        }
        self.earlier_stamps.push_back((std::mem::replace(&mut self.stamp, stamp), now));
    }

    /// The stamp of a connection whose handshake took this long. Its client may have taken it for open since
    /// the first answer to its SYN, and sent a request that was held up with the last ACK.
    fn stamp_after(&self, handshake: Duration) -> Stamp {
        if handshake < PROMPT_HANDSHAKE {
            return self.stamp;
        }
        let rank = self.earlier_stamps.partition_point(|it| self.emptied_at - it.1 > handshake);
        self.earlier_stamps.get(rank).map_or(self.stamp, |&(stamp, _)| stamp)
    }
}

#[cfg(test)]
mod tests {
    use runtime::handshake::handshake_time;
    use runtime::tcp_info::tcp_info;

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

    /// The stamp of a client that connects under stamp 0, and is first heard from under stamp 1, after `delay`.
    fn accept_late(
        delay: impl FnOnce(&std::net::TcpStream) -> io::Result<()>,
    ) -> io::Result<(Acceptor<u8>, Option<u8>)> {
        let (mut poll, listener) = (mio::Poll::new()?, std::net::TcpListener::bind("127.0.0.1:0")?);
        listener.set_nonblocking(true)?;
        // Loads the segment's flags, and drops it unless it has SYN or PSH. So a bare ACK is lost.
        let filter = [(0x30, 0, 13), (0x45, 1, 0x0a), (0x06, 0, u32::MAX), (0x06, 0, 0)];
        let filter = filter.map(|(code, skip, word)| socket2::SockFilter::new(code, 0, skip, word));
        socket2::SockRef::from(&listener).attach_filter(&filter)?;
        let mut client = std::net::TcpStream::connect(listener.local_addr()?)?;
        let mut acceptor = Acceptor::new(listener, poll.registry(), Token(0))?;
        acceptor.handle_stamp(1);
        assert!(acceptor.accept(|_| false).is_none());

        delay(&client)?;
        io::Write::write_all(&mut client, b"a late request")?;
        poll.poll(&mut mio::Events::with_capacity(1), None)?;
        acceptor.handle_event();
        let stamp = acceptor.accept(|_| false).map(|(_, _, stamp)| stamp);
        Ok((acceptor, stamp))
    }

    #[test]
    fn a_connection_whose_handshake_was_held_up_keeps_the_stamp_from_before_it() -> io::Result<()> {
        // The kernel answers the SYN again after a second, and the client counts that answer.
        let (mut acceptor, stamp) = accept_late(|client| {
            while tcp_info(client)?.tcpi_segs_in < 2 {
                std::thread::sleep(Duration::from_millis(20));
            }
            Ok(())
        })?;
        assert_eq!(stamp, Some(0));

        // On a slow path every handshake is like that, so an old stamp must not last.
        acceptor.emptied_at = acceptor.emptied_at + Duration::from_secs(10);
        let stamps = [0, 1, 5].map(|resends| acceptor.stamp_after(handshake_time(resends, 50, 25)));
        assert_eq!(stamps, [1, 1, 0]);

        // A SYN cookie is never sent again. It comes back with a timestamp, or with no sign of its age.
        let cookies = [(2_000, 1_000), (60_000_000, 30_000_000), (0, 250_000)];
        let stamps =
            cookies.map(|(rtt, spread)| acceptor.stamp_after(handshake_time(0, rtt, spread)));
        assert_eq!(stamps, [1, 0, 0]);
        Ok(())
    }

    #[test]
    fn so_does_one_whose_syn_was_answered_only_once() -> io::Result<()> {
        let (_, stamp) = accept_late(|_| {
            std::thread::sleep(Duration::from_millis(100));
            Ok(())
        })?;
        assert_eq!(stamp, Some(0));
        Ok(())
    }
}
