//! What the kernel knows of a TCP connection, how soon it resends, and the probes that it can send.

use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, BorrowedFd};

use auth::KEEPALIVE_TIME;
use node::{Probe, ProbeOutcome};
use runtime::tcp_info::{shortest_round_trip, tcp_info};
use socket2::{SockRef, TcpKeepalive};

/// The state in which the other end has acknowledged all that was sent, and the end of it.
const TCP_FIN_WAIT2: u8 = 5;
/// Socket options of Linux 6.15, which `libc` does not name yet.
const TCP_RTO_MIN_US: libc::c_int = 45;
const TCP_DELACK_MAX_US: libc::c_int = 46;
/// The floors to try for a peer's retransmission timeout, best first. The kernel takes no less than two of
/// its ticks, which is 20 ms if it was built with `HZ=100`.
const PEER_TIMEOUT_FLOORS_US: [libc::c_int; 2] = [8_000, 20_000];
/// The state of a connection that has been reset.
const TCP_CLOSE: u8 = 7;
/// Many networks lose some packets all the time. A full link that starves a connection loses far more.
const PACKETS_PER_HARMLESS_LOSS: u32 = 100;

/// Has TCP resend a lost packet within milliseconds. Its own floor of 200 ms outlasts a lease, so each
/// timeout would stall reads as well as writes (journal/790). The timeout still grows with the round trip.
///
/// A kernel before 6.15 refuses the options, and the connection then follows its route's `rto_min`.
pub fn shorten_timeouts(socket: &impl AsRawFd) {
    for floor_us in PEER_TIMEOUT_FLOORS_US {
        // The other end has the same floor, and would take a longer delay of an acknowledgement for a loss.
        if set_option(socket, TCP_DELACK_MAX_US, floor_us).is_ok()
            && set_option(socket, TCP_RTO_MIN_US, floor_us).is_ok()
        {
            return;
        }
    }
}

#[allow(unsafe_code)]
fn set_option(socket: &impl AsRawFd, name: libc::c_int, value: libc::c_int) -> io::Result<()> {
    let (start, bytes) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the kernel reads `bytes` from `value`, which outlives the call.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, name, start, bytes) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Has TCP test an idle connection now and then. That also keeps it known to firewalls on the way.
pub fn keep_alive(socket: BorrowedFd<'_>) {
    let _ =
        SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME));
}

/// Sends a probe, and returns what TCP then knows of the connection.
pub fn send_probe(socket: BorrowedFd<'_>, probe: Probe) -> io::Result<ProbeOutcome> {
    match probe {
        Probe::Acknowledge => SockRef::from(&socket).set_tcp_quickack(true)?,
        Probe::UrgentByte => match SockRef::from(&socket).send_out_of_band(b"\n") {
            // A full socket has replies on their way, which a closed one answers in the same way.
            Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
            _ => {}
        },
        Probe::Receipt => {}
    }
    let info = tcp_info(&socket)?;
    Ok(ProbeOutcome {
        round_trip: shortest_round_trip(&info),
        // This counts the timeouts since the last acknowledgement of anything new.
        is_reply_lost: info.tcpi_retransmits > 0,
        // A reset empties the counts too. A byte that could not leave this host is only unsent.
        is_all_received: (info.tcpi_unacked == 0)
            && (info.tcpi_notsent_bytes == 0)
            && (info.tcpi_state != TCP_CLOSE),
    })
}

/// Tells whether the network is holding a connection back. Its fields are as of the last call.
#[derive(Default)]
pub struct StrainMeter {
    sent_packets: u32,
    lost_packets: u32,
    sent_bytes: u64,
    unsent_bytes: u64,
    receiver_limited_us: u64,
    unacknowledged_packets: u32,
}

impl StrainMeter {
    /// Whether, since the last call, the connection has lost many packets or has been kept from sending.
    /// The kernel is not asked about a connection that has had nothing to send.
    pub fn is_strained(&mut self, socket: &impl AsRawFd, has_written: bool) -> bool {
        let was_busy = has_written || self.unsent_bytes > 0 || self.unacknowledged_packets > 0;
        was_busy && tcp_info(socket).is_ok_and(|info| self.judge(&info))
    }

    fn judge(&mut self, info: &libc::tcp_info) -> bool {
        let latest = Self {
            sent_packets: info.tcpi_segs_out,
            // A busy receiver acknowledges late, so packets are resent that it then reports as duplicates.
            lost_packets: info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups),
            sent_bytes: info.tcpi_bytes_sent,
            unsent_bytes: info.tcpi_notsent_bytes.into(),
            receiver_limited_us: info.tcpi_rwnd_limited,
            unacknowledged_packets: info.tcpi_unacked,
        };
        let earlier = std::mem::replace(self, latest);
        let is_losing = self.lost_packets.saturating_sub(earlier.lost_packets)
            > self.sent_packets.wrapping_sub(earlier.sent_packets) / PACKETS_PER_HARMLESS_LOSS;

        // A full queue on this host loses nothing, and only keeps TCP from sending. So does a receiver that
        // is too busy to read or to acknowledge, but that is no fault of the network's.
        let has_standing_queue = self.sent_bytes < earlier.sent_bytes + earlier.unsent_bytes;
        let awaits_receiver = self.receiver_limited_us > earlier.receiver_limited_us
            || info.tcpi_unacked >= info.tcpi_snd_cwnd;
        is_losing || (has_standing_queue && !awaits_receiver)
    }
}

/// Whether the other end has all that a socket had sent when its sending side was shut down.
pub fn is_delivered(socket: &impl AsRawFd) -> bool {
    tcp_info(socket).is_ok_and(|it| it.tcpi_state == TCP_FIN_WAIT2)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[test]
    fn heavy_loss_and_a_local_queue_are_strains_but_a_busy_receiver_is_not() -> io::Result<()> {
        let mut info = tcp_info(&std::net::TcpListener::bind("127.0.0.1:0")?)?;
        let mut meter = StrainMeter::default();
        for (resent, duplicates, is_strained) in [(50, 50, false), (5, 0, false), (50, 0, true)] {
            info.tcpi_segs_out += 1000;
            info.tcpi_total_retrans += resent;
            info.tcpi_dsack_dups += duplicates;
            assert_eq!(meter.judge(&info), is_strained);
        }
        info.tcpi_notsent_bytes = 1000;
        assert!(!meter.judge(&info), "the bytes may just have been written");
        assert!(meter.judge(&info));
        info.tcpi_rwnd_limited += 4000;
        assert!(!meter.judge(&info));
        info.tcpi_unacked = info.tcpi_snd_cwnd;
        assert!(!meter.judge(&info));
        Ok(())
    }

    #[test]
    fn a_peer_s_lost_packet_is_resent_sooner_than_tcp_s_own_floor() -> io::Result<()> {
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        let mut dialler = std::net::TcpStream::connect(listener.local_addr()?)?;
        let (mut acceptor, _) = listener.accept()?;
        shorten_timeouts(&dialler);
        shorten_timeouts(&acceptor);
        // The timeout comes down to its floor by a quarter in each round trip.
        for _ in 0..100 {
            dialler.write_all(b"x")?;
            acceptor.read_exact(&mut [0])?;
            acceptor.write_all(b"x")?;
            dialler.read_exact(&mut [0])?;
        }
        let kernel_has_option = set_option(&listener, TCP_RTO_MIN_US, 200_000).is_ok();
        assert_eq!(tcp_info(&dialler)?.tcpi_rto < 200_000, kernel_has_option);
        Ok(())
    }

    #[test]
    fn a_probe_sends_the_acknowledgement_that_a_used_connection_delays() -> io::Result<()> {
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        let mut client = std::net::TcpStream::connect(listener.local_addr()?)?;
        let (mut server, _) = listener.accept()?;
        // A prompt reply to an earlier request leaves a socket so.
        SockRef::from(&server).set_tcp_quickack(false)?;
        let packets_sent = tcp_info(&server)?.tcpi_segs_out;
        client.write_all(b"x")?;
        server.read_exact(&mut [0])?;

        send_probe(std::os::fd::AsFd::as_fd(&server), Probe::Acknowledge)?;
        assert!(tcp_info(&server)?.tcpi_segs_out > packets_sent);
        Ok(())
    }
}
