//! Turns a master's replication stream into writes. Whatever Stripewell has a command for is passed on as it is.

use commands::slot_of_write;
use resp::{OwnedArgs, ParseLimits, ParseProgress, RequestArgs, RequestParser, encode_request};

use crate::feed::{FeedError, ShardFeed};
use crate::queue::{Entry, EntryKind};

/// A master takes no longer command, unless its `client-query-buffer-limit` has been raised.
pub(crate) const LIMITS: ParseLimits = ParseLimits { bytes: 1 << 30, words: u32::MAX };

const OTHER_DATABASE: &str = "it writes to a database other than 0";

/// These change no key. A transaction needs no bounds, since no client reads the lanes until all of it is there.
const WITHOUT_EFFECT: [&str; 7] =
    ["ping", "replconf", "multi", "exec", "publish", "spublish", "script"];
/// A single server takes these with keys of any slots. Each key has so many words, and is independent of the rest.
const DIVISIBLE: [(&str, usize); 4] = [("del", 1), ("unlink", 1), ("mset", 2), ("msetnx", 2)];

/// A stream that is being read.
#[derive(Default)]
pub struct StreamReader {
    /// The start of the next command.
    input: Vec<u8>,
    parser: RequestParser,
    progress: ParseProgress,
}

/// What to do after some bytes of the stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamStep {
    /// Read on.
    Continue,
    /// The master has deleted all its keys, so the lanes must be cleared. A new copy does that.
    CopyAgain,
}

impl StreamReader {
    /// Pushes the commands that `bytes` complete. After an error, the feed must be dropped.
    pub fn handle_bytes(
        &mut self,
        bytes: &[u8],
        feed: &mut ShardFeed,
    ) -> Result<StreamStep, FeedError> {
        self.input.extend(bytes);
        let mut rest = &self.input[..];
        while let Some(request) =
            self.parser.parse(rest, &mut self.progress, LIMITS).map_err(|error| {
                FeedError::Inapplicable(format!("cannot read a command of its stream: {error}"))
            })?
        {
            let (command, end) = (&rest[..request.length], feed.position() + request.length as u64);
            if push_command(request.args, command, end, feed)? == StreamStep::CopyAgain {
                return Ok(StreamStep::CopyAgain);
            }
            feed.advance(end);
            rest = &rest[request.length..];
        }
        self.input.drain(..self.input.len() - rest.len());
        // A large command's room is not kept.
        self.input.shrink_to(2 * self.input.len().max(bytes.len()));
        Ok(StreamStep::Continue)
    }

    /// The memory that the reader holds.
    pub fn held_bytes(&self) -> usize {
        self.input.capacity()
    }
}

fn push_command(
    args: RequestArgs<'_>,
    command: &[u8],
    end: u64,
    feed: &mut ShardFeed,
) -> Result<StreamStep, FeedError> {
    let is =
        |name: &str| args.get(0).is_some_and(|word| word.eq_ignore_ascii_case(name.as_bytes()));
    if args.is_empty() || WITHOUT_EFFECT.into_iter().any(is) {
        return Ok(StreamStep::Continue);
    }
    // Valkey waits for every replica to confirm this, and leaves the slot half moved if one does not. The keys that
    // follow stop the import.
    if is("cluster") && args.get(1).is_some_and(|word| word.eq_ignore_ascii_case(b"setslot")) {
        return Ok(StreamStep::Continue);
    }
    if is("flushall") || is("flushdb") {
        return Ok(StreamStep::CopyAgain);
    }
    if is("select") {
        // A master sends this only just before a command. So no mark is ever left in another database.
        return match args.get(1) {
            Some(b"0") => Ok(StreamStep::Continue),
            _ => Err(FeedError::Inapplicable(OTHER_DATABASE.to_owned())),
        };
    }
    // A lane would refuse this too, but the key would then be copied from database 0.
    let names_other_database =
        |index: usize| args[index - 1].eq_ignore_ascii_case(b"db") && (args[index] != *b"0");
    if is("copy") && (4..args.len()).any(names_other_database) {
        return Err(FeedError::Inapplicable(format!("cannot apply COPY: {OTHER_DATABASE}")));
    }
    match (slot_of_write(args), DIVISIBLE.into_iter().find(|(name, _)| is(name))) {
        (Ok(slot), _) => feed.push(slot, entry_of(args, command.to_vec(), end))?,
        (Err(_), Some((_, words))) if args.len() > 1 => push_divided(args, words, end, feed)?,
        (Err(reason), _) => return Err(FeedError::Inapplicable(reason)),
    }
    Ok(StreamStep::Continue)
}

/// Pushes one command for each key.
fn push_divided(
    args: RequestArgs<'_>,
    words: usize,
    end: u64,
    feed: &mut ShardFeed,
) -> Result<(), FeedError> {
    for start in (1..args.len()).step_by(words) {
        let mut single = OwnedArgs::default();
        single.push(&args[0]);
        args.skip(start).iter().take(words).for_each(|word| single.push(word));
        let mut command = Vec::new();
        encode_request(&mut command, &Vec::from_iter(single.as_args().iter()));
        let slot = slot_of_write(single.as_args()).map_err(FeedError::Inapplicable)?;
        feed.push(slot, entry_of(single.as_args(), command, end))?;
    }
    Ok(())
}

fn entry_of(args: RequestArgs<'_>, commands: Vec<u8>, position: u64) -> Entry {
    // A pattern reads keys that the command does not name, which may be stale. It also leaves ties in no set order.
    let has_pattern = || args.skip(2).iter().any(|word| word.contains(&b'*'));
    let kind = match args[0].eq_ignore_ascii_case(b"sort") && has_pattern() {
        true => EntryKind::Unreplayable("SORT with a pattern is not replayed".into()),
        false => EntryKind::Replayed,
    };
    Entry { position, commands, weight: args.len() / 2, kind }
}
