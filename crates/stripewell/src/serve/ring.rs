//! A trial of io_uring as the whole data path, for open connections without TLS.
//!
//! Each has a registered file and one standing receive, into buffers that the kernel picks. A
//! turn's sends and the wait for the next turn are one system call. The poller, which has all
//! else, is itself watched by the ring. Backpressure and the slice for clients are lacking.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use io_uring::{IoUring, cqueue, opcode, squeue, types};
use mio::Token;

const BUFFERS: usize = 128;
const BUFFER_BYTES: usize = 16 << 10;
const FILES: usize = 1000;
const POLLER: u64 = u64::MAX;
const IGNORED: u64 = u64::MAX - 1;
const SEND: u64 = 1 << 62;

#[repr(C, align(4096))]
struct Offers([types::BufRingEntry; BUFFERS]);

/// Something that has completed.
pub enum Done {
    /// The poller has events.
    Poller,
    /// A send.
    Sent(Token, io::Result<usize>),
    /// A receive: the buffer, and how much is in it.
    Received(Token, u16, usize),
    /// The stream has ended.
    Ended(Token),
}

/// The ring and its buffers.
pub struct Ring {
    uring: IoUring,
    offers: Box<Offers>,
    buffers: Box<[u8]>,
    tail: u16,
    sends: usize,
}

impl Ring {
    /// A ring that watches `poller`.
    pub fn new(poller: RawFd) -> io::Result<Self> {
        let uring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(1024)?;
        // SAFETY: an entry is plain integers.
        let offers: Box<Offers> = Box::new(unsafe { std::mem::zeroed() });
        let address = offers.0.as_ptr() as u64;
        // SAFETY: the ring is dropped before the offers are.
        unsafe { uring.submitter().register_buf_ring_with_flags(address, BUFFERS as u16, 0, 0)? };
        uring.submitter().register_files_sparse(FILES as u32)?;
        let buffers = vec![0; BUFFERS * BUFFER_BYTES].into();
        let mut ring = Self { uring, offers, buffers, tail: 0, sends: 0 };
        (0..BUFFERS as u16).for_each(|buffer| ring.offer(buffer));
        let watch = opcode::PollAdd::new(types::Fd(poller), libc::POLLIN as u32).multi(true);
        ring.push(watch.build().user_data(POLLER));
        Ok(ring)
    }

    /// Starts to receive from a socket.
    pub fn adopt(&mut self, token: Token, socket: RawFd) {
        self.uring.submitter().register_files_update(file(token).0, &[socket]).expect("a slot");
        self.receive(token);
    }

    /// Lets go of a socket.
    pub fn release(&mut self, token: Token) {
        self.push(opcode::AsyncCancel::new(token.0 as u64).build().user_data(IGNORED));
        self.uring.submitter().register_files_update(file(token).0, &[-1]).expect("a slot");
    }

    /// Queues a send. The bytes must stay as they are until the next wait.
    pub fn send(&mut self, token: Token, bytes: &[u8]) {
        let send = opcode::Send::new(file(token), bytes.as_ptr(), bytes.len() as u32);
        let send = send.flags(libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL);
        self.push(send.build().user_data(SEND | token.0 as u64));
        self.sends += 1;
    }

    /// Sends, and waits for anything else. The sends come first in what is returned.
    pub fn wait(&mut self, timeout: Duration) -> Vec<Done> {
        let (timeout, wanted) = (timeout.into(), std::mem::take(&mut self.sends) + 1);
        let args = types::SubmitArgs::new().timespec(&timeout);
        let _ = self.uring.submitter().submit_with_args(wanted, &args);
        let entries: Vec<_> = self.uring.completion().collect();
        let mut done: Vec<_> = entries.iter().filter_map(|entry| self.interpret(entry)).collect();
        done.sort_by_key(|done| !matches!(done, Done::Sent(..)));
        done
    }

    /// What a buffer holds.
    pub fn bytes(&self, buffer: u16, length: usize) -> &[u8] {
        &self.buffers[usize::from(buffer) * BUFFER_BYTES..][..length]
    }

    /// Gives a buffer back to the kernel.
    pub fn offer(&mut self, buffer: u16) {
        let entry = &mut self.offers.0[usize::from(self.tail) % BUFFERS];
        entry.set_addr(self.buffers[usize::from(buffer) * BUFFER_BYTES..].as_mut_ptr() as u64);
        entry.set_len(BUFFER_BYTES as u32);
        entry.set_bid(buffer);
        self.tail = self.tail.wrapping_add(1);
        // SAFETY: the tail lies in the first entry, and only the kernel reads it.
        let tail =
            unsafe { &*types::BufRingEntry::tail(self.offers.0.as_ptr()).cast::<AtomicU16>() };
        tail.store(self.tail, Ordering::Release);
    }

    fn interpret(&mut self, entry: &cqueue::Entry) -> Option<Done> {
        let (token, code) = (Token((entry.user_data() & !SEND) as usize), entry.result());
        match entry.user_data() {
            POLLER => Some(Done::Poller),
            IGNORED => None,
            data if data & SEND != 0 => {
                let sent = code.try_into().map_err(|_| io::Error::from_raw_os_error(-code));
                Some(Done::Sent(token, sent))
            }
            _ if code <= 0 && code != -libc::ENOBUFS => Some(Done::Ended(token)),
            _ => {
                if !cqueue::more(entry.flags()) {
                    self.receive(token);
                }
                Some(Done::Received(token, cqueue::buffer_select(entry.flags())?, code as usize))
            }
        }
    }

    fn receive(&mut self, token: Token) {
        self.push(opcode::RecvMulti::new(file(token), 0).build().user_data(token.0 as u64));
    }

    fn push(&mut self, entry: squeue::Entry) {
        // SAFETY: only a send names memory, which its caller keeps.
        unsafe { self.uring.submission().push(&entry) }.expect("a turn fits in the ring");
    }
}

fn file(token: Token) -> types::Fixed {
    types::Fixed((token.0 % FILES) as u32)
}
