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
/// A wider gap means that the client numbers its packets in some other way.
const MAX_LOST_PACKETS: u32 = 4096;
const FLOW_LABEL_MASK: u32 = 0xf_ffff;
const TCP_FLAG_FIN: u32 = 1;

/// Has the kernel keep the headers of the first packet of each connection to `listener`.
pub fn keep_first_packets(listener: impl AsFd) {
    // If the kernel refuses, no filter is ever set, and only keepalives show an outage.
    _ = crate::tcp_info::set_tcp_option(&listener.as_fd(), libc::TCP_SAVE_SYN, 1);
}

/// One connection's filter, which is nearly always off.
#[derive(Default)]
pub struct LossFilter {
    /// The kernel gives this only once.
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
    /// Has the socket drop its next input or close, if that shows a loss. Returns false if this client's packets cannot.
    pub fn turn_on(&mut self, socket: BorrowedFd<'_>, info: &libc::tcp_info) -> io::Result<bool> {
        if self.first_packet.is_none() {
            let mut headers = [0; 256];
            let length = read_option(socket, libc::IPPROTO_TCP, libc::TCP_SAVED_SYN, &mut headers)?;
            self.first_packet = FirstPacket::parse(&headers[..length]);
        }
        let Some(first_packet) = self.first_packet else { return Ok(false) };
        let earlier_drops = dropped_packets(socket)?;
        SockRef::from(&socket).attach_filter(&first_packet.filter(info))?;
        self.earlier_drops = Some(earlier_drops);
        Ok(true)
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

    /// A program in classic BPF. It sees each packet from TCP's header on, and returns how much of it to keep.
    fn filter(self, info: &libc::tcp_info) -> Vec<SockFilter> {
        use libc::{
            BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_H, BPF_JEQ, BPF_JGT, BPF_JMP, BPF_JSET, BPF_LD,
            BPF_LEN, BPF_MISC, BPF_RET, BPF_RSH, BPF_SUB, BPF_W, BPF_X,
        };
        let step = |code: u32, operand| SockFilter::new(code as u16, 0, 0, operand);
        let skip = |test: u32, operand, if_true, if_false| {
            SockFilter::new((BPF_JMP | test) as u16, if_true, if_false, operand)
        };
        let (keep, ip_header) = (|| step(BPF_RET, u32::MAX), libc::SKF_NET_OFF as u32);
        let next_byte = self.sequence.wrapping_add(1).wrapping_add(info.tcpi_bytes_received as u32);

        let mut program = vec![
            // Only the very next packet has a number that is known in advance.
            step(BPF_LD | BPF_W | BPF_ABS, 4),
            skip(BPF_JEQ, next_byte, 1, 0),
            keep(),
            // It must be a close, or be longer than its header, whose length in words is the upper half of byte 12.
            step(BPF_LD | BPF_B | BPF_ABS, 13),
            skip(BPF_JSET, TCP_FLAG_FIN, 6, 0),
            step(BPF_LD | BPF_B | BPF_ABS, 12),
            step(BPF_ALU | BPF_RSH, 2),
            step(BPF_MISC, 0),
            step(BPF_LD | BPF_LEN, 0),
            skip(BPF_JGT | BPF_X, 0, 1, 0),
            keep(),
        ];
        match self.mark {
            PacketMark::Number(first) => program.extend([
                step(BPF_LD | BPF_H | BPF_ABS, ip_header + 4),
                step(BPF_ALU | BPF_SUB, u32::from(first) + MIN_LOST_PACKETS),
                step(BPF_ALU | BPF_SUB, info.tcpi_segs_in),
                step(BPF_ALU | BPF_AND, u16::MAX.into()),
                skip(BPF_JGT, MAX_LOST_PACKETS - MIN_LOST_PACKETS, 0, 1),
            ]),
            PacketMark::FlowLabel(first) => program.extend([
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
