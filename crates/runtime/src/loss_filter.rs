//! Proof that the packet which a client sends next follows others that never arrived (journal/1900).
//!
//! A close that has waited for an acknowledgement arrives at the same moment as that of a healthy client which happens
//! to close then. Only their headers differ. Over IPv4, Linux numbers each connection's packets, so lost ones leave a
//! gap. Over IPv6, it changes the connection's flow label after a timeout.
//!
//! A process with no privileges can read only the headers of a connection's first packet. But it can have a socket's
//! filter drop any later packet by its headers, and count the drops. TCP sends that packet again.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use socket2::{SockFilter, SockRef};

/// A kernel keeps a close back only once the request has been lost twice. A gap of one can be an answer to a keepalive
/// that is on its way.
const MIN_LOST_PACKETS: u32 = 2;
const FLOW_LABEL_MASK: u32 = 0xf_ffff;
/// A shorter packet is not full, so what follows it is no rest of its request. It may be a healthy client's next, which
/// Nagle's algorithm has kept back, and to drop that would stall the client.
const MIN_FULL_PACKET_BYTES: usize = 1100;
const TCP_FLAG_FIN: u32 = 1;

/// Has the kernel keep the headers of the first packet of each connection to `listener`.
pub fn keep_first_packets(listener: impl AsFd) {
    // If the kernel refuses, every connection counts as one that has lost packets.
    _ = crate::tcp_info::set_tcp_option(&listener.as_fd(), libc::TCP_SAVE_SYN, 1);
}

/// One connection's filter, which is nearly always off.
#[derive(Default)]
pub struct LossFilter {
    /// The kernel gives this only once, and not at all after a SYN cookie.
    first_packet: Option<FirstPacket>,
    /// While the filter is on, how many packets the socket had dropped before.
    earlier_drops: Option<u32>,
}

#[derive(Clone, Copy)]
struct FirstPacket {
    sequence: u32,
    mark: PacketMark,
}

#[derive(Clone, Copy)]
enum PacketMark {
    Number(u16),
    FlowLabel(u32),
}

impl LossFilter {
    /// Has the socket drop what follows its last `bytes` of input, unless the headers of that show that nothing was lost.
    pub fn turn_on(
        &mut self,
        socket: BorrowedFd<'_>,
        info: &libc::tcp_info,
        bytes: usize,
    ) -> io::Result<()> {
        if self.first_packet.is_none() {
            let mut headers = [0; 256];
            let length = read_option(socket, libc::IPPROTO_TCP, libc::TCP_SAVED_SYN, &mut headers)?;
            self.first_packet = FirstPacket::parse(&headers[..length]);
        }
        let earlier_drops = dropped_packets(socket)?;
        SockRef::from(&socket)
            .attach_filter(&self.program(info, bytes >= MIN_FULL_PACKET_BYTES))?;
        self.earlier_drops = Some(earlier_drops);
        Ok(())
    }

    /// Returns whether the filter has dropped anything.
    pub fn turn_off(&mut self, socket: BorrowedFd<'_>) -> io::Result<bool> {
        let Some(earlier_drops) = self.earlier_drops.take() else { return Ok(false) };
        SockRef::from(&socket).detach_filter()?;
        Ok(dropped_packets(socket)? != earlier_drops)
    }
}

impl FirstPacket {
    /// Systems that do not mark their packets leave zeros there.
    fn parse(headers: &[u8]) -> Option<Self> {
        let word = |at: usize| Some(u32::from_be_bytes(*headers.get(at..)?.first_chunk()?));
        let (mark, tcp_start) = match headers.first()? >> 4 {
            4 => (PacketMark::Number((word(4)? >> 16) as u16), 4 * usize::from(headers[0] & 0xf)),
            6 if i32::from(*headers.get(6)?) == libc::IPPROTO_TCP => {
                (PacketMark::FlowLabel(word(0)? & FLOW_LABEL_MASK), 40)
            }
            _ => return None,
        };
        let is_marked = !matches!(mark, PacketMark::Number(0) | PacketMark::FlowLabel(0));
        is_marked.then_some(Self { sequence: word(tcp_start + 4)?, mark })
    }
}

impl LossFilter {
    /// A program in classic BPF. It sees each packet from TCP's header on, and returns how much of it to keep.
    fn program(&self, info: &libc::tcp_info, drops_data: bool) -> Vec<SockFilter> {
        use libc::{
            BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_H, BPF_JEQ, BPF_JGT, BPF_JMP, BPF_JSET, BPF_LD,
            BPF_LEN, BPF_MISC, BPF_RET, BPF_RSH, BPF_SUB, BPF_W, BPF_X,
        };
        let step = |code: u32, operand| SockFilter::new(code as u16, 0, 0, operand);
        let skip = |test: u32, operand, if_true, if_false| {
            SockFilter::new((BPF_JMP | test) as u16, if_true, if_false, operand)
        };
        let (keep, ip_header) = (|| step(BPF_RET, u32::MAX), libc::SKF_NET_OFF as u32);

        let mut program = vec![
            // It must be a close, or be longer than its header, whose length in words is the upper half of byte 12.
            step(BPF_LD | BPF_B | BPF_ABS, 13),
            skip(BPF_JSET, TCP_FLAG_FIN, 6, 0),
            step(BPF_LD | BPF_B | BPF_ABS, 12),
            step(BPF_ALU | BPF_RSH, 2),
            step(BPF_MISC, 0),
            step(BPF_LD | BPF_LEN, 0),
            skip(BPF_JGT | BPF_X, 0, drops_data.into(), 0),
            keep(),
        ];
        if let Some(FirstPacket { sequence, .. }) = self.first_packet {
            // Only the very next packet has a number that is known in advance.
            let next_byte = sequence.wrapping_add(1).wrapping_add(info.tcpi_bytes_received as u32);
            program.extend([
                step(BPF_LD | BPF_W | BPF_ABS, 4),
                skip(BPF_JEQ, next_byte, 1, 0),
                keep(),
            ]);
        }
        match self.first_packet.map(|it| it.mark) {
            None => program.push(step(BPF_RET, 0)),
            Some(PacketMark::Number(first)) => program.extend([
                step(BPF_LD | BPF_H | BPF_ABS, ip_header + 4),
                step(BPF_ALU | BPF_SUB, first.into()),
                step(BPF_ALU | BPF_SUB, info.tcpi_segs_in),
                step(BPF_ALU | BPF_AND, u16::MAX.into()),
                skip(BPF_JGT, MIN_LOST_PACKETS - 1, 1, 0),
            ]),
            Some(PacketMark::FlowLabel(first)) => program.extend([
                step(BPF_LD | BPF_W | BPF_ABS, ip_header),
                step(BPF_ALU | BPF_AND, FLOW_LABEL_MASK),
                skip(BPF_JEQ, first, 0, 1),
            ]),
        }
        program.extend([keep(), step(BPF_RET, 0)]);
        program
    }
}

/// How many packets a socket has dropped, by its filter or as duplicates. The count wraps.
pub fn dropped_packets(socket: BorrowedFd<'_>) -> io::Result<u32> {
    const DROPS: usize = libc::SK_MEMINFO_DROPS as usize;
    let mut counters = [[0; 4]; DROPS + 1];
    read_option(socket, libc::SOL_SOCKET, libc::SO_MEMINFO, counters.as_flattened_mut())?;
    Ok(u32::from_ne_bytes(counters[DROPS]))
}

/// Returns how much of `value` the option has filled.
#[allow(unsafe_code)]
fn read_option(
    socket: BorrowedFd<'_>,
    level: libc::c_int,
    name: libc::c_int,
    value: &mut [u8],
) -> io::Result<usize> {
    let (start, mut bytes) = (value.as_mut_ptr().cast(), value.len() as libc::socklen_t);
    // SAFETY: the kernel writes at most `bytes` to `value`, which outlives the call.
    match unsafe { libc::getsockopt(socket.as_raw_fd(), level, name, start, &raw mut bytes) } {
        0 => Ok(bytes as usize),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;
    use crate::tcp_info::tcp_info;

    #[test]
    fn a_close_passes_only_if_its_header_shows_that_nothing_was_lost() -> io::Result<()> {
        for (has_first_packet, lost_packets) in [(true, 0), (true, 2), (true, 5000), (false, 0)] {
            let listener = TcpListener::bind("127.0.0.1:0")?;
            if has_first_packet {
                keep_first_packets(&listener);
            }
            let client = TcpStream::connect(listener.local_addr()?)?;
            let (server, mut filter) = (listener.accept()?.0, LossFilter::default());
            let mut info = tcp_info(&server)?;
            info.tcpi_segs_in = info.tcpi_segs_in.wrapping_sub(lost_packets);
            filter.turn_on(server.as_fd(), &info, 1)?;
            drop(client);
            while (dropped_packets(server.as_fd())? == 0)
                && (tcp_info(&server)?.tcpi_state == info.tcpi_state)
            {
                std::thread::yield_now();
            }
            assert_eq!(filter.turn_off(server.as_fd())?, !has_first_packet || (lost_packets > 0));
        }
        Ok(())
    }
}
