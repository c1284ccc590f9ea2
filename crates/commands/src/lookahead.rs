//! Parses requests ahead of their turn, so that the node can prefetch their keys, and keeps the
//! results so that running them parses and hashes nothing again.
//!
//! One buffer serves all clients, so an idle connection holds no memory here. The buffer is only a
//! cache: a request that is not in it, or no longer is, is parsed when it runs.

use std::ops::{ControlFlow, Range};

use cluster::HashSlot;
use keyspace::{KeyUse, LookupKey, MAX_KEY_BYTES, ReceiptHint, ReceiptId, SeededHash};
use resp::{ArgPositions, ParseLimits, ParseProgress, RequestArgs, RequestParser};

use crate::groups::COMMAND_TABLE;
use crate::request::{CommandSpec, KeySpec};
use crate::settings::MAX_REQUEST_BYTES;
use crate::slot::slot_of;
use crate::ticket::Ticket;

pub const AUTHENTICATED_LIMITS: ParseLimits =
    ParseLimits { bytes: MAX_REQUEST_BYTES as u32, words: 1 << 20 };

/// Bounds the look-ahead. The visitor cannot, since it never sees requests that have no keys.
pub const MAX_LOOKAHEAD_REQUESTS: usize = 512;
/// The buffer is emptied once it has this many words, even if their requests have yet to run.
const MAX_KEPT_WORDS: usize = 4096;

/// A key of a request that has yet to run.
#[derive(Clone, Copy)]
pub struct PeekedKey {
    /// The key's Redis Cluster slot.
    pub slot: HashSlot,
    /// The key's hash in a lane's index.
    pub hash: SeededHash,
    /// Whether the key's command may write.
    pub is_write: bool,
    /// What the command is likely to do with the key.
    pub key_use: KeyUse,
    /// Where in the input the key's request begins.
    pub request_offset: u32,
    /// Where the request's receipt goes, if it has a ticket.
    pub receipt: Option<ReceiptHint>,
}

/// Kept requests are numbered from 0 for the life of the process. A client's are consecutive, so
/// its session remembers them as a range, whose start is the request that it runs next.
#[derive(Default)]
pub struct Lookahead {
    /// The number of the first of `requests`.
    first_number: u64,
    requests: Vec<KeptRequest>,
    words: ArgPositions,
    /// How many of `requests` have yet to be answered.
    unanswered: usize,
}

struct KeptRequest {
    command: &'static CommandSpec,
    words: Range<usize>,
    length: usize,
    /// Whether `words` begin with `ONCE` and a ticket. Those are left out if the command ignores tickets.
    has_ticket: bool,
    /// The slot and hash of a command's only key, and that key's index among the words.
    only_key: Option<(HashSlot, SeededHash, u8)>,
}

/// A request that is ready to run, with whatever was worked out ahead of its turn.
pub struct PreparedRequest<'a> {
    pub args: RequestArgs<'a>,
    pub ticket: Option<&'a [u8]>,
    pub length: usize,
    pub command: Option<&'static CommandSpec>,
    pub only_key: Option<(HashSlot, LookupKey<'a>)>,
}

#[inline(never)]
fn receipt_hint(ticket: &[u8], user: &str, seed: u64) -> Option<ReceiptHint> {
    Some(ReceiptId::new(user, Ticket::client_in(ticket)?, 0, seed).into())
}

impl Lookahead {
    /// Shows `visit` the keys of the requests in `input`, until it breaks. Returns the length of
    /// those requests, and the numbers of the ones that were kept, which are the first in `input`.
    #[inline]
    pub fn peek(
        &mut self,
        parser: &mut RequestParser,
        input: &[u8],
        (seed, user): (u64, &str),
        mut visit: impl FnMut(PeekedKey) -> ControlFlow<()>,
    ) -> (usize, Range<u64>) {
        if self.unanswered == 0 || self.words.len() >= MAX_KEPT_WORDS {
            self.clear();
        }
        let (start, mut examined_bytes, mut is_keeping) = (self.next_number(), 0, true);
        for _ in 0..MAX_LOOKAHEAD_REQUESTS {
            let rest = &input[examined_bytes..];
            let parsed = parser.parse(rest, &mut ParseProgress::default(), AUTHENTICATED_LIMITS);
            let Ok(Some(resp::ParsedRequest { args: all_args, length })) = parsed else { break };
            let request_offset = examined_bytes as u32;
            examined_bytes += length;
            let (ticket, args) = all_args.split_ticket();
            let command = (!args.is_empty()).then(|| COMMAND_TABLE.resolve(args));
            let Some(Ok(command)) = command else {
                is_keeping = false;
                continue;
            };
            let is_write = command.is_write_with(args.len());
            let has_ticket =
                ticket.is_some() && (command.heeds_ticket() || command.is_read_of_keys());
            let receipt = ticket.filter(|_| has_ticket).and_then(|it| receipt_hint(it, user, seed));
            let peek = |key| PeekedKey {
                receipt,
                slot: slot_of(key),
                hash: SeededHash::of(key, seed),
                is_write,
                key_use: command.key_use,
                request_offset,
            };
            let only_key = match command.keys {
                KeySpec::At(index) if args[index.into()].len() <= MAX_KEY_BYTES => {
                    Some((peek(&args[index.into()]), index))
                }
                _ => None,
            };
            // The words of an inline request are unquoted into the parser, and are not in `input`.
            is_keeping &= rest[0] == b'*' && args.len() <= MAX_KEPT_WORDS;
            is_keeping &= has_ticket || ticket.is_none_or(|word| Ticket::parse(word).is_some());
            if is_keeping {
                let words = self.words.push(if has_ticket { all_args } else { args });
                let only_key = only_key.map(|(key, index)| (key.slot, key.hash, index));
                self.requests.push(KeptRequest { command, words, length, has_ticket, only_key });
                self.unanswered += 1;
            }
            let flow = match only_key {
                Some((key, _)) => visit(key),
                None => command.keys_in(args).try_for_each(|key| visit(peek(key))),
            };
            if flow.is_break() {
                break;
            }
        }
        (examined_bytes, start..self.next_number())
    }

    /// The first of the `kept` requests, if it is still here. `input` must start with its bytes.
    #[inline]
    pub fn first<'a>(&'a self, kept: &Range<u64>, input: &'a [u8]) -> Option<PreparedRequest<'a>> {
        let request = &self.requests[self.index_of_first(kept)?];
        let args = self.words.get(request.words.clone(), input);
        let (ticket, args) =
            if request.has_ticket { (args.get(1), args.skip(2)) } else { (None, args) };
        let only_key = request.only_key.and_then(|(slot, hash, index)| {
            Some((slot, LookupKey::with_hash(args.get(index.into())?, hash)))
        });
        let (length, command) = (request.length, Some(request.command));
        Some(PreparedRequest { args, ticket, length, command, only_key })
    }

    /// Notes that a client's next request has been answered, whether or not it was kept.
    #[inline]
    pub fn advance(&mut self, kept: &mut Range<u64>) {
        self.unanswered -= usize::from(self.index_of_first(kept).is_some());
        kept.next();
    }

    #[inline]
    fn index_of_first(&self, kept: &Range<u64>) -> Option<usize> {
        let index = kept.start.checked_sub(self.first_number).filter(|_| !kept.is_empty())?;
        Some(index as usize)
    }

    fn next_number(&self) -> u64 {
        self.first_number + self.requests.len() as u64
    }

    fn clear(&mut self) {
        (self.first_number, self.unanswered) = (self.next_number(), 0);
        self.requests.clear();
        self.words.clear();
    }
}
