//! A client's socket, with what has been read from it and what waits to be written.

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll};

use auth::BoxedStream;
use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWrite};

use crate::budget::{Account, Holding};

const READ_BYTES: usize = 4 << 10;
/// A shorter reply is copied, so that many go out in one write. No larger buffer is kept once it is empty.
const COPIED_BYTES: usize = 16 << 10;
/// No request runs while this much waits to be written.
const MAX_OUTPUT_BYTES: usize = 256 << 10;
/// How far the input is read ahead of the running requests, to see a hangup.
const READ_AHEAD_BYTES: usize = 256 << 10;
/// Some clients send a whole pipeline before they read, and would wait for ever if it were not taken.
const MAX_PIPELINE_BYTES: usize = 64 << 20;

pub struct ClientIo {
    stream: BoxedStream,
    input: BytesMut,
    /// The most that `input` has held since it was last allocated.
    peak_input_bytes: usize,
    /// The replies to write: first these, and then `tail`.
    output: VecDeque<Bytes>,
    tail: BytesMut,
    output_bytes: usize,
    needs_flush: bool,
    is_logged_in: bool,
    account: Rc<Account>,
    /// Whether the client has closed its sending side. It may still read.
    has_hung_up: Rc<Cell<bool>>,
}

/// Why more input is read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reading {
    /// The next request is not complete. Its parser bounds it.
    ForRequest,
    Ahead,
}

impl ClientIo {
    pub fn new(stream: BoxedStream, account: Rc<Account>, has_hung_up: Rc<Cell<bool>>) -> Self {
        let (input, output, tail) = Default::default();
        Self {
            stream,
            input,
            peak_input_bytes: 0,
            output,
            tail,
            output_bytes: 0,
            needs_flush: false,
            is_logged_in: false,
            account,
            has_hung_up,
        }
    }

    /// Until then the client can make the gateway hold next to nothing.
    pub fn handle_login(&mut self) {
        self.is_logged_in = true;
    }

    pub fn input(&self) -> &[u8] {
        &self.input
    }

    pub fn consume(&mut self, bytes: usize) {
        self.input.advance(bytes);
        if self.input.is_empty() && std::mem::take(&mut self.peak_input_bytes) > COPIED_BYTES {
            self.input = BytesMut::new();
        }
    }

    pub fn has_hung_up(&self) -> bool {
        self.has_hung_up.get()
    }

    pub fn is_output_full(&self) -> bool {
        self.output_bytes > if self.is_logged_in { MAX_OUTPUT_BYTES } else { READ_BYTES }
    }

    pub fn has_output(&self) -> bool {
        self.output_bytes > 0 || self.needs_flush
    }

    pub fn push(&mut self, reply: Bytes) {
        self.output_bytes += reply.len();
        if reply.len() < COPIED_BYTES {
            self.tail.extend_from_slice(&reply);
        }
        if self.tail.len().max(reply.len()) >= COPIED_BYTES {
            let long = Some(reply).filter(|reply| reply.len() >= COPIED_BYTES);
            let tail =
                Some(std::mem::take(&mut self.tail).freeze()).filter(|tail| !tail.is_empty());
            self.output.extend(tail.into_iter().chain(long));
        }
    }

    /// Writes and reads what it can, and returns once it has done some of either. It fails if the client must be closed.
    pub async fn transfer(&mut self, reading: Reading) -> io::Result<()> {
        poll_fn(|context| {
            let has_written = self.poll_write(context)?;
            let has_read = self.poll_read(context, reading)?;
            self.account.set(Holding::Input, self.peak_input_bytes);
            self.account.set(Holding::Output, self.output_bytes);
            if self.account.is_evicted() {
                return Poll::Ready(Err(io::ErrorKind::OutOfMemory.into()));
            }
            if has_written || has_read { Poll::Ready(Ok(())) } else { Poll::Pending }
        })
        .await
    }

    fn poll_write(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let mut has_written = false;
        while self.output_bytes > 0 {
            let next = self.output.front().map_or(&self.tail[..], |first| first);
            let Poll::Ready(count) = Pin::new(&mut self.stream).poll_write(context, next)? else {
                return Ok(has_written);
            };
            match self.output.front_mut() {
                _ if count == 0 => return Err(io::ErrorKind::WriteZero.into()),
                Some(first) => first.advance(count),
                None => self.tail.advance(count),
            }
            self.output.pop_front_if(|first| first.is_empty());
            self.output_bytes -= count;
            self.needs_flush = true;
            has_written = true;
        }
        if self.needs_flush && Pin::new(&mut self.stream).poll_flush(context)?.is_ready() {
            self.needs_flush = false;
            has_written = true;
        }
        Ok(has_written)
    }

    fn poll_read(&mut self, context: &mut Context<'_>, reading: Reading) -> io::Result<bool> {
        let most_bytes = match reading {
            Reading::ForRequest => usize::MAX,
            Reading::Ahead if !self.is_logged_in => READ_BYTES,
            Reading::Ahead if self.is_output_full() => MAX_PIPELINE_BYTES,
            Reading::Ahead => READ_AHEAD_BYTES,
        };
        if self.has_hung_up() || self.input.len() >= most_bytes {
            return Ok(false);
        }
        self.input.reserve(READ_BYTES.max(self.peak_input_bytes.min(COPIED_BYTES)));
        let Poll::Ready(count) = pin!(self.stream.read_buf(&mut self.input)).poll(context)? else {
            return Ok(false);
        };
        self.peak_input_bytes = self.peak_input_bytes.max(self.input.len());
        self.has_hung_up.set(count == 0);
        Ok(true)
    }
}
