//! Evidence that the path to a client is broken, so that its requests may be held up (journal/1350).
//!
//! A request that TCP sends again after an outage looks like any other that follows a silence. So nodes and gateways
//! have TCP test each idle client with keepalives, and note when one goes unanswered.

use std::io;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};

use crate::tcp_info::tcp_info;

/// How long after a connection is made its path is first looked at. One that ends sooner costs no system call.
pub const FIRST_LOOK_DELAY: Duration = Duration::from_millis(500);
/// Linux allows no shorter period.
const KEEPALIVE_PERIOD: Duration = Duration::from_secs(1);
/// The kernel drops a client that has been out of reach for this long. One that only listens would not notice.
const MAX_OUTAGE: Duration = Duration::from_secs(3600);
/// How late the kernel may send a keepalive: an eighth of its period, by the grain of its timers.
const KEEPALIVE_SLACK: Duration = Duration::from_millis(125);
const ANSWER_SLACK: Duration = Duration::from_millis(30);
/// Linux waits no longer than this to send a lost packet again.
const MAX_RESEND_DELAY: Duration = Duration::from_secs(120);

/// What one look at a client's connection has found. Its times count from the look.
pub struct PathReport {
    /// When to look again.
    pub next_look_in: Duration,
    /// If the path is broken, for how long a request that it has held up may still arrive.
    pub suspect_for: Option<Duration>,
}

/// Looks at the path to a client. The first look starts its keepalives.
pub fn look(socket: BorrowedFd<'_>, is_first: bool) -> io::Result<PathReport> {
    if is_first {
        // If the kernel refuses them, only lost replies show a broken path.
        _ = start_keepalives(socket);
    }
    let info = tcp_info(&socket)?;
    let silence = Duration::from_millis(info.tcpi_last_ack_recv.into());
    let round_trip = Duration::from_micros(info.tcpi_rtt.into());
    let overdue_after = KEEPALIVE_PERIOD + KEEPALIVE_SLACK + 2 * round_trip + ANSWER_SLACK;
    let next_look_in =
        if silence < overdue_after { overdue_after - silence } else { KEEPALIVE_PERIOD };

    let is_keepalive_lost = (info.tcpi_probes > 0) && (silence >= overdue_after);
    let is_reply_lost = info.tcpi_retransmits > 0;
    // The path may stay broken until the next look. TCP doubles its wait each time, so the request comes at
    // most as long after that as the path was broken.
    let longest_wait = MAX_RESEND_DELAY.min(silence + next_look_in);
    let suspect_for = (is_keepalive_lost || is_reply_lost).then(|| next_look_in + longest_wait);
    Ok(PathReport { next_look_in, suspect_for })
}

fn start_keepalives(socket: BorrowedFd<'_>) -> io::Result<()> {
    let socket = SockRef::from(&socket);
    // This takes the place of the count of unanswered keepalives, which cannot pass 127.
    socket.set_tcp_user_timeout(Some(MAX_OUTAGE))?;
    socket.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(KEEPALIVE_PERIOD).with_interval(KEEPALIVE_PERIOD),
    )
}
