//! How long TCP's handshake has taken. A connection's first request may be as old as that.

use std::os::fd::AsRawFd;
use std::time::Duration;

use crate::tcp_info::tcp_info;

/// By default the kernel gives up on a handshake after it has answered its SYN again five times.
pub const MAX_RESENDS: u32 = 6;
/// A handshake that has taken this long has lost a packet.
pub const MIN_DELAYED_HANDSHAKE: Duration = Duration::from_secs(1);

/// The most that the handshake of a connection that has just been accepted can have taken.
pub fn handshake_time_of(socket: &impl AsRawFd) -> Duration {
    tcp_info(socket).map_or(Duration::ZERO, |it| {
        handshake_time(it.tcpi_total_retrans, it.tcpi_rtt, it.tcpi_rttvar)
    })
}

/// The most that a handshake can have taken, by the kernel's figures for the new connection.
pub fn handshake_time(resends: u32, rtt_us: u32, rtt_variance_us: u32) -> Duration {
    match resends {
        // A variance with no sample is Linux's sign of a SYN cookie that came back with no timestamp. Those
        // are good for two minutes.
        0 if rtt_us == 0 && rtt_variance_us > 0 => longest_handshake(MAX_RESENDS),
        // The handshake is the only sample so far.
        0 => Duration::from_micros(rtt_us.into()),
        _ => longest_handshake(resends.min(MAX_RESENDS)),
    }
}

/// The kernel waits a second before it answers again, and twice as long each time after that.
pub fn longest_handshake(resends: u32) -> Duration {
    Duration::from_secs(3 << resends)
}
