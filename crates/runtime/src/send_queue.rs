//! What the kernel still holds of a TCP connection's output.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

/// How much of what a socket has taken has yet to be sent or acknowledged. That stays as it was if the connection breaks.
#[allow(unsafe_code)]
pub fn unacknowledged_bytes(socket: BorrowedFd<'_>) -> io::Result<u64> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: this request writes one `int`, and `bytes` outlives the call.
    match unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) } {
        0 => Ok(bytes as u64),
        _ => Err(io::Error::last_os_error()),
    }
}
