//! The kernel's counters, timers and options of a TCP connection.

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

/// Sets an option that `socket2` does not name.
#[allow(unsafe_code)]
pub fn set_tcp_option(
    socket: &impl AsRawFd,
    name: libc::c_int,
    value: libc::c_int,
) -> io::Result<()> {
    let (start, bytes) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the kernel reads `bytes` from `value`, which outlives the call.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, name, start, bytes) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
