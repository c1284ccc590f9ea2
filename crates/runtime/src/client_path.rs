//! Evidence that the path to a client is broken, so that its requests may be held up (journal/1350).
//!
//! A request that TCP sends again after an outage looks like any other that follows a silence. So nodes and gateways
//! have TCP test each idle client with keepalives, and note when one goes unanswered.
//!
//! If the client's packets were held up and not lost, [all the copies](PacketCounts) of its request arrive (journal/1902).

use std::io;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};

use crate::tcp_info::{dropped_packets, tcp_info};

/// How long after a connection is made its path is first looked at. One that ends sooner costs no system call.
pub const FIRST_LOOK_DELAY: Duration = Duration::from_millis(500);
/// Linux allows no shorter period.
const KEEPALIVE_PERIOD: Duration = Duration::from_secs(1);
/// The kernel drops a client that has been out of reach for this long. One that only listens would not notice.
const MAX_OUTAGE: Duration = Duration::from_secs(3600);
/// How late the kernel may send a keepalive: an eighth of its period, by the grain of its timers.
const KEEPALIVE_SLACK: Duration = Duration::from_millis(125);
/// How often a broken path is looked at, so that its counts of packets seldom have a lost keepalive among them.
const BROKEN_LOOK_PERIOD: Duration = Duration::from_millis(250);
const ANSWER_SLACK: Duration = Duration::from_millis(30);
/// Linux waits no longer than this to send a lost packet again.
const MAX_RESEND_DELAY: Duration = Duration::from_secs(120);

const TCP_CLOSE_WAIT: u8 = 8;
/// Linux sends a lone packet again after 0.2 s, and once more after 0.4 s. No acknowledgement is delayed for that long.
const MIN_REPEATS: u32 = 2;

/// How many packets a connection had brought at the last look at it. The counts wrap.
#[derive(Clone, Copy, Default)]
pub struct PacketCounts {
    all: u32,
    with_data: u32,
    dropped: u32,
    sent: u32,
}

impl PacketCounts {
    fn of(socket: BorrowedFd<'_>, info: &libc::tcp_info) -> Self {
        let dropped = dropped_packets(socket).unwrap_or_default();
        Self {
            all: info.tcpi_segs_in,
            with_data: info.tcpi_data_segs_in,
            dropped,
            sent: info.tcpi_segs_out,
        }
    }

    /// Whether any input has come since the `earlier` counts.
    pub fn has_input_since(self, earlier: Self) -> bool {
        self.with_data != earlier.with_data
    }

    /// Whether the client has since sent one packet of input, and then its close without being asked. That shows the path
    /// to work: after a loss, a kernel sends one packet, and any other only in answer to one of ours (journal/2152).
    pub fn has_closed_unasked(self, info: &libc::tcp_info) -> bool {
        let answers = info.tcpi_segs_in.wrapping_sub(self.all).saturating_sub(1);
        // Before the first look, the handshake's packets would pass for such an answer.
        (self.all > 0)
            && (info.tcpi_state == TCP_CLOSE_WAIT)
            && (info.tcpi_data_segs_in.wrapping_sub(self.with_data) == 1)
            && (answers > info.tcpi_segs_out.wrapping_sub(self.sent))
    }

    /// Whether the only input since then is one packet, which the client's kernel has had to send again and again.
    pub fn has_repeated_input(self, socket: BorrowedFd<'_>, info: &libc::tcp_info) -> bool {
        let with_data = info.tcpi_data_segs_in.wrapping_sub(self.with_data);
        if with_data <= MIN_REPEATS {
            return false;
        }
        let latest = Self::of(socket, info);
        // A client's own keepalives count as dropped, and so may any packet with no data but its close.
        let closes = u32::from(info.tcpi_state == TCP_CLOSE_WAIT);
        let others = latest.all.wrapping_sub(self.all).saturating_sub(with_data + closes);
        latest.dropped.wrapping_sub(self.dropped).saturating_sub(others) >= with_data - 1
    }
}

/// What one look at a client's connection has found. Its times count from the look.
pub struct PathReport {
    /// When to look again.
    pub next_look_in: Duration,
    /// If the path is broken, for how long a request that it has held up may still arrive.
    pub suspect_for: Option<Duration>,
    /// Whether the client's kernel has acknowledged all that was sent to it.
    pub is_all_acknowledged: bool,
    /// The caller must keep these until the next look.
    pub packets: PacketCounts,
}

/// What the looks at a path have shown so far.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum PathStage {
    /// There has been no look yet.
    New,
    /// Nothing is amiss.
    Sound,
    /// The path has been broken, and no input has come since. An answered keepalive proves nothing: the client's kernel
    /// sends a lost request again only on its own timer.
    Suspect,
    /// Input has come since, and some reply has yet to be acknowledged.
    Mending,
}

impl PathStage {
    /// The stage after a look. `earlier` are the counts of the look before.
    pub fn after(self, report: &PathReport, earlier: PacketCounts) -> Self {
        match self {
            _ if report.suspect_for.is_some() => Self::Suspect,
            Self::New | Self::Sound => Self::Sound,
            Self::Suspect if !report.packets.has_input_since(earlier) => Self::Suspect,
            _ if report.is_all_acknowledged => Self::Sound,
            _ => Self::Mending,
        }
    }

    /// Whether the path has been broken, and has not been seen to work since.
    pub fn is_in_doubt(self) -> bool {
        matches!(self, Self::Suspect | Self::Mending)
    }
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
    let next_look_in = match silence {
        _ if silence < overdue_after => overdue_after - silence,
        _ if silence < MAX_RESEND_DELAY => BROKEN_LOOK_PERIOD,
        _ => KEEPALIVE_PERIOD,
    };

    let is_keepalive_lost = (info.tcpi_probes > 0) && (silence >= overdue_after);
    let is_reply_lost = info.tcpi_retransmits > 0;
    // The path may stay broken until the next look. TCP doubles its wait each time, so the request comes at
    // most as long after that as the path was broken.
    let longest_wait = MAX_RESEND_DELAY.min(silence + next_look_in);
    let suspect_for = (is_keepalive_lost || is_reply_lost).then(|| next_look_in + longest_wait);
    let is_all_acknowledged = info.tcpi_unacked == 0;
    Ok(PathReport {
        next_look_in,
        suspect_for,
        is_all_acknowledged,
        packets: PacketCounts::of(socket, &info),
    })
}

/// How long a client that has hung up had waited after its last request. The server may have been too busy to read that
/// request, but the kernel knows when each of the two arrived.
pub fn wait_before_hangup(info: &libc::tcp_info, is_reset: bool) -> Duration {
    // An orderly close counts as an acknowledgement. The time of a reset is not kept.
    let hangup_age_ms = if is_reset { 0 } else { info.tcpi_last_ack_recv };
    Duration::from_millis(info.tcpi_last_data_recv.saturating_sub(hangup_age_ms).into())
}

/// Undoes the first [`look`]. Keepalives then begin only after `idle_time`.
pub fn relax_keepalives(socket: BorrowedFd<'_>, idle_time: Duration) -> io::Result<()> {
    let socket = SockRef::from(&socket);
    socket.set_tcp_user_timeout(None)?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(idle_time).with_interval(idle_time / 8))
}

fn start_keepalives(socket: BorrowedFd<'_>) -> io::Result<()> {
    let socket = SockRef::from(&socket);
    // This takes the place of the count of unanswered keepalives, which cannot pass 127.
    socket.set_tcp_user_timeout(Some(MAX_OUTAGE))?;
    socket.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(KEEPALIVE_PERIOD).with_interval(KEEPALIVE_PERIOD),
    )
}
