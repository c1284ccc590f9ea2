//! The kernel's counters and timers of a TCP connection.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

/// Asks the kernel for them.
#[allow(unsafe_code)]
pub fn tcp_info(socket: &impl AsRawFd) -> io::Result<libc::tcp_info> {
    let mut info = std::mem::MaybeUninit::<libc::tcp_info>::zeroed();
    let (file, mut bytes) = (socket.as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    let start = info.as_mut_ptr().cast();
    // SAFETY: the kernel writes at most `bytes`, and any bytes are valid for a struct of integers.
    unsafe {
        match libc::getsockopt(file, libc::IPPROTO_TCP, libc::TCP_INFO, start, &raw mut bytes) {
            0 => Ok(info.assume_init()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

/// The shortest round trip that a connection has had.
pub fn shortest_round_trip(info: &libc::tcp_info) -> Duration {
    // The average includes the other end's delayed acknowledgements, and the minimum may have no sample.
    Duration::from_micros(info.tcpi_min_rtt.min(info.tcpi_rtt).into())
}

/// How many packets a socket has dropped, such as duplicates. The count wraps.
#[allow(unsafe_code)]
pub fn dropped_packets(socket: impl AsRawFd) -> io::Result<u32> {
    const DROPS: usize = libc::SK_MEMINFO_DROPS as usize;
    let mut counters = [0_u32; DROPS + 1];
    let (file, mut bytes) = (socket.as_raw_fd(), size_of_val(&counters) as libc::socklen_t);
    let start = counters.as_mut_ptr().cast();
    // SAFETY: the kernel writes at most `bytes` to `counters`, which outlives the call.
    match unsafe {
        libc::getsockopt(file, libc::SOL_SOCKET, libc::SO_MEMINFO, start, &raw mut bytes)
    } {
        0 => Ok(counters[DROPS]),
        _ => Err(io::Error::last_os_error()),
    }
}
