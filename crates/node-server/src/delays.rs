//! Evidence that a client's request has been held up, in the network or in its socket (journal/1350).
//!
//! A request that TCP sends again after an outage looks like any other that follows a silence. So the node has TCP
//! test each idle client with keepalives, and notes when one goes unanswered.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use cluster::MonoTime;
use mio::Token;
use node::MIN_PATIENCE;
use socket2::{SockRef, TcpKeepalive};

use crate::tcp::tcp_info;

/// A connection that ends sooner costs no system call.
const FIRST_LOOK_DELAY: Duration = Duration::from_millis(500);
/// No outage that outlasts the guide's timeout can fall between two keepalives.
const KEEPALIVE_PERIOD: Duration = Duration::from_secs(1);
/// The kernel drops a client that has been out of reach for this long. One that only listens would not notice.
const MAX_OUTAGE: Duration = Duration::from_secs(3600);
/// How late the kernel may send a keepalive: an eighth of its period, by the grain of its timers.
const KEEPALIVE_SLACK: Duration = Duration::from_millis(125);
const ANSWER_SLACK: Duration = Duration::from_millis(30);
/// Linux waits no longer than this to send a lost packet again.
const MAX_RESEND_DELAY: Duration = Duration::from_secs(120);

/// The next look at one client's connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Look {
    due_at: MonoTime,
    pub token: Token,
    is_first: bool,
}

/// Watches the paths to all clients.
#[derive(Default)]
pub struct PathWatch {
    looks: BinaryHeap<Reverse<Look>>,
}

impl PathWatch {
    pub fn add(&mut self, token: Token, now: MonoTime) {
        self.looks.push(Reverse(Look { due_at: now + FIRST_LOOK_DELAY, token, is_first: true }));
    }

    /// Takes a look that is due. Its connection is watched no further unless it is passed to [`Self::look`].
    #[inline]
    pub fn next_due(&mut self, now: MonoTime) -> Option<Look> {
        let Reverse(look) = *self.looks.peek().filter(|it| it.0.due_at <= now)?;
        self.looks.pop();
        Some(look)
    }

    /// If the path is broken, returns until when a request that it has held up may arrive.
    pub fn look(&mut self, look: Look, socket: BorrowedFd<'_>, now: MonoTime) -> Option<MonoTime> {
        if look.is_first {
            _ = start_keepalives(socket);
            crate::tcp::bound_resend_wait(&socket);
        }
        let info = tcp_info(&socket).ok()?;
        let silence = Duration::from_millis(info.tcpi_last_ack_recv.into());
        let round_trip = Duration::from_micros(info.tcpi_rtt.into());
        let overdue_after = KEEPALIVE_PERIOD + KEEPALIVE_SLACK + 2 * round_trip + ANSWER_SLACK;
        let due_at = now + overdue_after.checked_sub(silence).unwrap_or(KEEPALIVE_PERIOD);
        self.looks.push(Reverse(Look { due_at, is_first: false, ..look }));

        let is_keepalive_lost = (info.tcpi_probes > 0) && (silence >= overdue_after);
        let is_reply_lost = info.tcpi_retransmits > 0;
        // The path may stay broken until the next look. TCP doubles its wait each time, so the request comes at
        // most as long after that as the path was broken.
        let longest_wait = MAX_RESEND_DELAY.min(silence + (due_at - now));
        (is_keepalive_lost || is_reply_lost).then(|| due_at + longest_wait)
    }

    pub fn shrink(&mut self) {
        self.looks.shrink_to(2 * self.looks.len());
    }
}

/// If the kernel refuses them, only lost replies show a broken path.
fn start_keepalives(socket: BorrowedFd<'_>) -> std::io::Result<()> {
    let socket = SockRef::from(&socket);
    // This takes the place of the count of unanswered keepalives, which cannot pass 127.
    socket.set_tcp_user_timeout(Some(MAX_OUTAGE))?;
    socket.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(KEEPALIVE_PERIOD).with_interval(KEEPALIVE_PERIOD),
    )
}

/// Whether a client that has just been seen to hang up had waited after its last request. The node may have been
/// too busy to read that request, but the kernel knows when each of the two arrived.
pub fn has_waited_before_hangup(socket: BorrowedFd<'_>, is_reset: bool) -> bool {
    tcp_info(&socket).is_ok_and(|info| {
        // An orderly close counts as an acknowledgement. The time of a reset is not kept.
        let hangup_age_ms = if is_reset { 0 } else { info.tcpi_last_ack_recv };
        let waited_ms = info.tcpi_last_data_recv.saturating_sub(hangup_age_ms);
        Duration::from_millis(waited_ms.into()) >= MIN_PATIENCE
    })
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsFd;

    use super::*;

    #[test]
    fn a_client_in_a_crowd_is_tested_every_second_and_outlasts_a_long_outage() -> std::io::Result<()>
    {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let stream = TcpStream::connect(listener.local_addr()?)?;
        let (mut paths, now) = (PathWatch::default(), MonoTime::default() + FIRST_LOOK_DELAY);
        (0..10_000).for_each(|number| paths.add(Token(number), MonoTime::default()));
        let look = paths.next_due(now).unwrap();
        assert_eq!(paths.look(look, stream.as_fd(), now), None);

        let socket = SockRef::from(&stream);
        assert_eq!(socket.tcp_keepalive_time()?, Duration::from_secs(1));
        assert!(socket.tcp_user_timeout()? > Some(Duration::from_secs(600)));
        Ok(())
    }
}
