//! Many reads or writes in one system call, by io_uring, where the kernel allows it.
//!
//! No transfer waits for its socket, so all are over when the call returns. Between calls the ring
//! holds no buffer and no socket: a killed process's ports close at once, and a stopped one does
//! nothing.
#![allow(unsafe_code)]

use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsRawFd;

use io_uring::{IoUring, opcode, squeue, types};
use mio::net::TcpStream;

/// The most transfers in a batch.
pub const BATCH: usize = 16;

/// One read or write.
pub enum Transfer<'a> {
    /// Fill as much of the buffer as there are bytes for.
    Receive(&'a TcpStream, &'a mut [u8]),
    /// Send as many of the bytes as there is room for.
    Send(&'a TcpStream, &'a [u8]),
}

/// What came of each transfer, in their order.
pub type Outcomes = Vec<io::Result<usize>>;

/// Carries out transfers.
pub struct Batcher {
    ring: Option<IoUring>,
}

impl Batcher {
    /// One that makes a system call for each transfer, unless it can have a ring.
    pub fn new() -> Self {
        let wanted = std::env::var("TRIAL_IO").is_ok_and(|io| io != "epoll");
        let mut builder = IoUring::builder();
        builder.setup_single_issuer().setup_defer_taskrun().setup_submit_all();
        Self { ring: wanted.then(|| builder.build(BATCH as u32).ok()).flatten() }
    }

    /// Carries out up to [`BATCH`] transfers, in order.
    pub fn run(&mut self, mut transfers: Vec<Transfer<'_>>) -> Outcomes {
        let Some(ring) = self.ring.as_mut().filter(|_| transfers.len() > 1) else {
            return transfers.into_iter().map(Transfer::run).collect();
        };
        let mut queue = ring.submission();
        for transfer in &mut transfers {
            // SAFETY: `transfers` borrows every socket and buffer until all have completed.
            unsafe { queue.push(&transfer.entry()) }.expect("a batch fits in the ring");
        }
        drop(queue);
        while ring.completion().len() < transfers.len() {
            if let Err(error) = ring.submit_and_wait(transfers.len()) {
                assert_eq!(error.kind(), ErrorKind::Interrupted, "io_uring failed: {error}");
            }
        }
        let outcome = |code: i32| code.try_into().map_err(|_| io::Error::from_raw_os_error(-code));
        ring.completion().map(|done| outcome(done.result())).collect()
    }
}

impl Transfer<'_> {
    fn run(self) -> io::Result<usize> {
        match self {
            Self::Receive(mut socket, buffer) => socket.read(buffer),
            Self::Send(mut socket, bytes) => socket.write(bytes),
        }
    }

    fn entry(&mut self) -> squeue::Entry {
        let fd = |socket: &TcpStream| types::Fd(socket.as_raw_fd());
        match self {
            Self::Receive(socket, buffer) => {
                opcode::Recv::new(fd(socket), buffer.as_mut_ptr(), buffer.len() as u32)
                    .flags(libc::MSG_DONTWAIT)
                    .build()
            }
            Self::Send(socket, bytes) => {
                opcode::Send::new(fd(socket), bytes.as_ptr(), bytes.len() as u32)
                    .flags(libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL)
                    .build()
            }
        }
    }
}
