//! A client that sends a pipeline, and checks that it gets one well-formed reply to each request.

use std::rc::Rc;

use anyhow::{Context, bail, ensure};

use crate::requests::Request;
use crate::socket::Socket;

/// Requests as they go on the wire.
#[derive(Clone, Default)]
pub struct Pipeline {
    pub bytes: Rc<Vec<u8>>,
    requests: usize,
    is_uncounted: bool,
}

impl Pipeline {
    pub fn push(&mut self, request: &Request, times: usize) {
        let mut encoded = Vec::new();
        resp::encode_request(&mut encoded, &request.0);
        let bytes = Rc::make_mut(&mut self.bytes);
        (0..times).for_each(|_| bytes.extend(&encoded));
        self.requests += times;
    }

    /// Adds a request as one line of quoted words, as a person at a terminal would type it.
    pub fn push_inline(&mut self, request: &Request) {
        let words = request.0.iter().map(|word| format!("\"{}\"", word.escape_ascii()));
        let line = words.collect::<Vec<_>>().join(" ") + "\r\n";
        Rc::make_mut(&mut self.bytes).extend(line.as_bytes());
        self.requests += 1;
    }

    /// Lets any number of replies come, or none. Those that do must still be well formed.
    pub fn stop_counting(&mut self) {
        self.is_uncounted = true;
    }

    /// Leaves the last request unfinished for ever.
    pub fn cut_short(&mut self) {
        Rc::make_mut(&mut self.bytes).pop();
        self.requests -= 1;
    }
}

impl<'a> FromIterator<&'a Request> for Pipeline {
    fn from_iter<I: IntoIterator<Item = &'a Request>>(requests: I) -> Self {
        let mut pipeline = Self::default();
        requests.into_iter().for_each(|request| pipeline.push(request, 1));
        pipeline
    }
}

/// What a client does with its replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadPolicy {
    Keeps,
    Discards,
    Never,
}

pub struct PipelineClient {
    socket: Socket,
    pipeline: Pipeline,
    sent_bytes: usize,
    /// How much of the pipeline's end is not to be sent yet.
    pub withheld_bytes: usize,
    reading: ReadPolicy,
    counter: ReplyCounter,
    pub kept: Vec<u8>,
}

impl PipelineClient {
    pub fn new(socket: Socket, pipeline: &Pipeline, reading: ReadPolicy) -> Self {
        let (sent_bytes, withheld_bytes, counter, kept) = Default::default();
        Self {
            socket,
            pipeline: pipeline.clone(),
            sent_bytes,
            withheld_bytes,
            reading,
            counter,
            kept,
        }
    }

    /// Sends and reads what it can. Returns whether any bytes moved.
    pub fn exchange(&mut self) -> anyhow::Result<bool> {
        let end = self.pipeline.bytes.len() - self.withheld_bytes;
        let sent = self.socket.write(&self.pipeline.bytes[self.sent_bytes..end]);
        self.sent_bytes += sent;
        if self.reading == ReadPolicy::Never || !self.socket.is_readable() {
            return Ok(sent > 0);
        }
        self.socket.read(|bytes| {
            if self.reading == ReadPolicy::Keeps {
                self.kept.extend(bytes);
            }
            self.counter.feed(bytes)
        })?;
        // A request that is too large is answered before all of it has arrived.
        let is_in_bounds = self.counter.replies <= self.pipeline.requests + 1;
        ensure!(is_in_bounds || self.pipeline.is_uncounted, "too many replies came");
        Ok(true)
    }

    /// Takes any number of replies from now on, as a subscriber must.
    pub fn stop_counting(&mut self) {
        self.pipeline.stop_counting();
    }

    pub fn hang_up(self) {
        self.socket.reset();
    }

    pub fn is_answered(&self) -> bool {
        self.pipeline.is_uncounted || (self.counter.replies >= self.pipeline.requests)
    }

    pub fn is_done(&self) -> bool {
        let has_sent = self.sent_bytes == self.pipeline.bytes.len();
        self.socket.has_hung_up() || has_sent && self.is_answered()
    }

    pub fn is_hoarding(&self) -> bool {
        self.reading == ReadPolicy::Never
    }
}

/// Counts complete replies without keeping them, since they may total gigabytes.
#[derive(Default)]
struct ReplyCounter {
    replies: usize,
    line: Vec<u8>,
    /// What is left of a bulk string.
    bulk_bytes: usize,
    /// How many values the present reply has announced and not yet begun.
    owed_values: usize,
    /// Whether the present value is a push, which answers no request.
    is_push: bool,
}

impl ReplyCounter {
    fn feed(&mut self, mut bytes: &[u8]) -> anyhow::Result<()> {
        while !bytes.is_empty() {
            if self.bulk_bytes > 0 {
                let skipped = self.bulk_bytes.min(bytes.len());
                (self.bulk_bytes, bytes) = (self.bulk_bytes - skipped, &bytes[skipped..]);
            } else {
                let end = bytes.iter().position(|&byte| byte == b'\n');
                let (part, rest) = bytes.split_at(end.map_or(bytes.len(), |end| end + 1));
                self.line.extend(part);
                bytes = rest;
                if end.is_none() {
                    break;
                }
                self.take_line()?;
            }
            if self.bulk_bytes == 0 && self.owed_values == 0 {
                self.replies += usize::from(!std::mem::take(&mut self.is_push));
            }
        }
        Ok(())
    }

    fn take_line(&mut self) -> anyhow::Result<()> {
        let complaint =
            || format!("a reply is not RESP: {:.60}", self.line.escape_ascii().to_string());
        let line = self.line.strip_suffix(b"\r\n").and_then(<[u8]>::split_first);
        let (marker, text) = line.with_context(complaint)?;
        let length = resp::parse_integer(text).and_then(|it| usize::try_from(it).ok());
        self.owed_values = self.owed_values.saturating_sub(1);
        match (marker, length) {
            (b'$' | b'=', Some(length)) => self.bulk_bytes = length + 2,
            (b'*' | b'~', Some(length)) => self.owed_values += length,
            (b'>', Some(length)) => (self.owed_values, self.is_push) = (length, true),
            (b'%', Some(length)) => self.owed_values += 2 * length,
            (b'$' | b'*', None) if text == b"-1" => {}
            (b'+' | b'-' | b':' | b',' | b'#' | b'_' | b'(', _) => {}
            _ => bail!(complaint()),
        }
        self.line.clear();
        Ok(())
    }
}
