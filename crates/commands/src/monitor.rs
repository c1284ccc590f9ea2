//! The lines of `MONITOR`.
//!
//! A monitor that falls behind must cost the node neither memory nor time. So a line is made only while some monitor
//! has room for it, and is otherwise counted. Long requests are cut short (journal/3301).

use std::collections::BTreeMap;
use std::io::Write;

use resp::RequestArgs;

use crate::arg::ArgExt;
use crate::client_id::ClientId;

/// Each line is copied for each of them.
pub const MAX_MONITORS: usize = 16;
/// Every key fits.
const MAX_WORD_BYTES: usize = keyspace::MAX_KEY_BYTES;
/// A line takes no further word once it is this long.
const MAX_LINE_BYTES: usize = 8 << 10;

/// Who has called a command.
#[derive(Clone, Copy)]
pub enum CallOrigin {
    Client,
    Script,
}

/// The commands that a request has run in turn, as far as they fit.
#[derive(Clone, Default)]
pub struct NestedCalls {
    /// Each with its words in quotes.
    calls: Vec<(CallOrigin, Vec<u8>)>,
    bytes: usize,
    dropped: u64,
}

impl NestedCalls {
    fn append(&mut self, mut later: Self) {
        self.calls.append(&mut later.calls);
        self.bytes += later.bytes;
        self.dropped += later.dropped;
    }
}

/// What the monitors have yet to be given.
#[derive(Default)]
pub struct MonitorFeed {
    /// Whether there is any monitor. In a long script's coroutine, whether there was one when it began.
    is_on: bool,
    /// Each monitor, and how many lines it has missed since it was last told so.
    monitors: BTreeMap<ClientId, u64>,
    /// The most that any monitor could take at the last delivery.
    room_bytes: usize,
    lines: Vec<u8>,
    line_count: u64,
    /// The lines that did not fit.
    unmade_count: u64,
    uncommitted: NestedCalls,
    committed: NestedCalls,
    /// How many lines the monitors have missed in all.
    pub dropped_lines: u64,
}

/// The node's side of a delivery.
pub trait MonitorOutput {
    /// How much more a monitor may have waiting.
    fn room_bytes(&self, monitor: ClientId) -> usize;

    /// Adds whole replies to its output.
    fn send(&mut self, monitor: ClientId, lines: &[u8]);
}

impl MonitorFeed {
    pub fn for_fork(&self) -> Self {
        Self { is_on: self.is_on, room_bytes: self.room_bytes, ..Self::default() }
    }

    #[inline]
    pub fn is_on(&self) -> bool {
        self.is_on
    }

    pub fn monitors(&self) -> impl ExactSizeIterator<Item = ClientId> {
        self.monitors.keys().copied()
    }

    pub fn has(&self, client: ClientId) -> bool {
        self.monitors.contains_key(&client)
    }

    pub fn add(&mut self, client: ClientId) {
        self.monitors.entry(client).or_default();
        self.is_on = true;
        // The next delivery finds the real room. The requests until then should not go missing.
        self.room_bytes = self.room_bytes.max(8 * MAX_LINE_BYTES);
    }

    pub fn remove(&mut self, client: ClientId) {
        if self.monitors.remove(&client).is_some() && self.monitors.is_empty() {
            *self = Self { dropped_lines: self.dropped_lines, ..Self::default() };
        }
    }

    /// The running transaction is about to run a command for `EXEC` or for a script.
    #[cold]
    pub fn record_nested(&mut self, origin: CallOrigin, args: RequestArgs<'_>) {
        let nested = &mut self.uncommitted;
        if self.lines.len() + self.committed.bytes + nested.bytes >= self.room_bytes {
            nested.dropped += 1;
            return;
        }
        let mut words = Vec::new();
        write_words(args, &mut words);
        nested.bytes += words.len() + size_of::<(CallOrigin, Vec<u8>)>();
        nested.calls.push((origin, words));
    }

    #[inline]
    pub fn roll_back(&mut self) {
        if self.is_on {
            self.take_uncommitted();
        }
    }

    #[inline]
    pub fn commit(&mut self) {
        if self.is_on {
            let calls = self.take_uncommitted();
            self.add_committed(calls);
        }
    }

    #[cold]
    pub fn take_uncommitted(&mut self) -> NestedCalls {
        std::mem::take(&mut self.uncommitted)
    }

    #[cold]
    pub fn add_committed(&mut self, calls: NestedCalls) {
        if self.is_on {
            self.committed.append(calls);
        }
    }

    /// An attempt has ended, and is not to be shown.
    pub fn skip_request(&mut self) {
        self.committed = NestedCalls::default();
    }

    /// Shows a request that has run. As in Valkey, a script comes before its commands, and `EXEC` after them.
    pub fn show_request(&mut self, args: RequestArgs<'_>, address: &str, unix_us: u64) {
        let nested = std::mem::take(&mut self.committed);
        let is_exec = args[0].is_keyword("exec");
        if !is_exec {
            self.add_line(unix_us, address, |out| write_words(args, out));
        }
        for (origin, words) in nested.calls {
            let source = if matches!(origin, CallOrigin::Script) { "lua" } else { address };
            self.add_line(unix_us, source, |out| out.extend(words));
        }
        self.unmade_count += nested.dropped;
        if is_exec {
            self.add_line(unix_us, address, |out| write_words(args, out));
        }
    }

    fn add_line(&mut self, unix_us: u64, source: &str, write: impl FnOnce(&mut Vec<u8>)) {
        // The lines that follow a gap wait until that has been told of.
        if (self.unmade_count > 0) || (self.lines.len() >= self.room_bytes) {
            self.unmade_count += 1;
        } else {
            write_line(&mut self.lines, unix_us, source, write);
            self.line_count += 1;
        }
    }

    /// Gives each monitor the new lines, if it has room. It is told of each gap, where that is.
    pub fn deliver(&mut self, output: &mut impl MonitorOutput, unix_us: u64) {
        self.room_bytes = 0;
        for (&monitor, missed) in &mut self.monitors {
            let mut missed_now = self.unmade_count;
            // The last line may pass the room, or a long one would never be shown.
            if output.room_bytes(monitor) == 0 {
                missed_now += self.line_count;
            } else {
                if *missed > 0 {
                    output.send(monitor, &notice_of_gap(std::mem::take(missed), unix_us));
                }
                if !self.lines.is_empty() {
                    output.send(monitor, &self.lines);
                }
            }
            *missed += missed_now;
            self.dropped_lines += missed_now;
            self.room_bytes = self.room_bytes.max(output.room_bytes(monitor));
        }
        self.lines.clear();
        self.line_count = 0;
        self.unmade_count = 0;
    }
}

/// It has the form of any other line, so that a library's parser takes it.
fn notice_of_gap(count: u64, unix_us: u64) -> Vec<u8> {
    let mut line = Vec::new();
    write_line(&mut line, unix_us, "stripewell:0", |out| {
        _ = write!(out, r#" "dropped" "{count}""#)
    });
    line
}

fn write_line(out: &mut Vec<u8>, unix_us: u64, source: &str, write: impl FnOnce(&mut Vec<u8>)) {
    _ = write!(out, "+{}.{:06} [0 {source}]", unix_us / 1_000_000, unix_us % 1_000_000);
    write(out);
    out.extend(b"\r\n");
}

/// Writes each word after a space, in quotes.
fn write_words(args: RequestArgs<'_>, out: &mut Vec<u8>) {
    let (start, is_auth) = (out.len(), args[0].is_keyword("auth"));
    // A `HELLO` that is malformed may have its password anywhere.
    let has_login = args[0].is_keyword("hello") && (args.len() > 2);
    let is_secret = |index: usize, word: &[u8]| match index {
        0 => false,
        1 if has_login => resp::parse_integer(word).is_none(),
        _ if has_login => !word.is_keyword("auth"),
        _ => is_auth,
    };
    for (index, word) in args.iter().enumerate() {
        if out.len() - start >= MAX_LINE_BYTES {
            _ = write!(out, r#" "... ({} more arguments)""#, args.len() - index);
            return;
        }
        let word = if is_secret(index, word) { b"(redacted)" } else { word };
        out.extend(b" \"");
        word.iter().take(MAX_WORD_BYTES).for_each(|&byte| write_escaped(byte, out));
        if word.len() > MAX_WORD_BYTES {
            _ = write!(out, "... ({} more bytes)", word.len() - MAX_WORD_BYTES);
        }
        out.push(b'"');
    }
}

fn write_escaped(byte: u8, out: &mut Vec<u8>) {
    match byte {
        0x07 => out.extend(br"\a"),
        0x08 => out.extend(br"\b"),
        b' ' | b'#'..=b'[' | b']'..=b'~' => out.push(byte),
        _ => out.extend(byte.escape_ascii()),
    }
}
