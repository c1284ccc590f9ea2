//! Commands that add, list and remove a stream's entries.

use keyspace::{Direction, StreamId, StreamState};
use resp::RequestArgs;

use super::{
    NO_SUCH_KEY, first_of, parse_count, parse_id, parse_ids, parse_part, parse_range,
    reply_work_ns, write_entries_if_short, write_id,
};
use crate::arg::ArgExt;
use crate::failure::{CommandResult, SYNTAX, fail, wrong_arity};
use crate::long_plan::{EntryRanges, LongPlan, Source};
use crate::request::CommandFlag::{Fast, Grows, Read, Write};
use crate::request::{CommandSpec, CommandTxn, data};
use crate::typed_keyspace::Stream;

#[rustfmt::skip]
pub const COMMANDS: &[CommandSpec] = &[
    data("xadd", -5, &[Write, Grows, Fast], xadd, "Adds an entry, and perhaps trims the stream.")
        .with_difference("An entry may take 1 MiB."),
    data("xlen", 2, &[Read, Fast], xlen, "Counts the entries."),
    data("xrange", -4, &[Read], |txn, args| range(txn, args, Direction::Ascending), "Returns the entries in a range of ids."),
    data("xrevrange", -4, &[Read], |txn, args| range(txn, args, Direction::Descending), "`XRANGE`, from the last."),
    data("xdel", -3, &[Write, Fast], xdel, "Removes entries."),
    data("xtrim", -4, &[Write], xtrim, "Removes the oldest entries.")
        .with_difference("With `~`, entries go in batches of 100 or of about 4 KB, as with Redis's default settings."),
    data("xsetid", -3, &[Write, Grows, Fast], xsetid, "Sets the last id, and the counts of past entries."),
];

/// An approximate trim removes whole batches, so that most calls remove nothing.
const BATCH_ENTRIES: usize = 100;
const BATCH_BYTES: usize = 4096;
const DEFAULT_LIMIT: usize = 100 * BATCH_ENTRIES;

#[derive(Clone, Copy)]
enum Threshold {
    MaxLength(usize),
    MinId(StreamId),
}

/// The options of `XADD` and `XTRIM`.
#[derive(Default)]
struct TrimOptions {
    threshold: Option<Threshold>,
    is_approximate: bool,
    limit: Option<usize>,
    needs_stream: bool,
}

impl TrimOptions {
    /// Also returns the words that follow the options.
    fn parse(mut words: RequestArgs<'_>, is_xadd: bool) -> CommandResult<(Self, RequestArgs<'_>)> {
        let mut options = Self::default();
        let parse_amount = |word: &[u8], name| {
            usize::try_from(word.integer()?)
                .or_else(|_| fail(format!("ERR The {name} argument must be >= 0.")))
        };
        while let Some(word) = words.get(0) {
            let is_by_length = word.is_keyword("maxlen");
            if words.len() > 1 && (is_by_length || word.is_keyword("minid")) {
                if options.threshold.is_some() {
                    return fail(
                        "ERR syntax error, MAXLEN and MINID options at the same time are not compatible",
                    );
                }
                if words.len() > 2 && matches!(&words[1], b"~" | b"=") {
                    options.is_approximate = &words[1] == b"~";
                    words = words.skip(1);
                }
                options.threshold = Some(match is_by_length {
                    true => Threshold::MaxLength(parse_amount(&words[1], "MAXLEN")?),
                    false => Threshold::MinId(parse_id(&words[1])?),
                });
                words = words.skip(2);
            } else if words.len() > 1 && word.is_keyword("limit") {
                options.limit = Some(parse_amount(&words[1], "LIMIT")?);
                words = words.skip(2);
            } else if is_xadd && word.is_keyword("nomkstream") {
                options.needs_stream = true;
                words = words.skip(1);
            } else {
                break;
            }
        }
        Ok((options, words))
    }

    fn check(&self, txn: &CommandTxn) -> CommandResult {
        match (self.limit, self.threshold) {
            (Some(1..), None) => fail(
                "ERR syntax error, LIMIT cannot be used without specifying a trimming strategy",
            ),
            // A master passes an approximate trim on as an exact one, and leaves its limit in.
            (Some(_), _) if !self.is_approximate && !txn.is_replaying() => {
                fail("ERR syntax error, LIMIT cannot be used without the special ~ option")
            }
            _ => Ok(()),
        }
    }

    /// Trims the stream, and returns by how many entries.
    fn apply(&self, stream: &mut Stream) -> CommandResult<usize> {
        let mut count = match self.threshold {
            None => 0,
            Some(Threshold::MaxLength(length)) => stream.len().saturating_sub(length),
            Some(Threshold::MinId(id)) => stream.rank_of(id)?,
        };
        if self.is_approximate && count > 0 {
            let fields = stream.entry_at(0)?.into_iter().flat_map(|first| first.fields());
            let value_bytes: usize = fields.map(|(_, value)| value.len() + 2).sum();
            let batch = (BATCH_BYTES / value_bytes.max(1)).clamp(1, BATCH_ENTRIES);
            if self.limit != Some(0) {
                count = count.min(self.limit.unwrap_or(DEFAULT_LIMIT));
            }
            // The last batch may be short.
            if count < stream.len() {
                count -= count % batch;
            }
        }
        if count > 0 {
            stream.trim(count)?;
        }
        Ok(count)
    }
}

/// What `XADD` has been told of its entry's id.
#[derive(Clone, Copy)]
enum NewId {
    Automatic,
    InMillisecond(u64),
    Exact(StreamId),
}

impl NewId {
    fn parse(word: &[u8]) -> CommandResult<Self> {
        match word {
            b"*" => Ok(Self::Automatic),
            [ms @ .., b'-', b'*'] => parse_part(ms).map(Self::InMillisecond),
            _ => parse_id(word).map(Self::Exact),
        }
    }

    /// The last id is stored with the stream, so ids go on rising though a new owner's clock is behind.
    fn after(self, last: StreamId, now_ms: u64) -> CommandResult<StreamId> {
        let next = last
            .next()
            .ok_or("ERR The stream has exhausted the last possible ID, unable to add more items")?;
        let id = match self {
            Self::Automatic => next.max(StreamId { ms: now_ms, seq: 0 }),
            Self::InMillisecond(ms) if ms == next.ms => next,
            Self::InMillisecond(ms) => StreamId { ms, seq: 0 },
            Self::Exact(id) => id,
        };
        if id < next {
            return fail(
                "ERR The ID specified in XADD is equal or smaller than the target stream top item",
            );
        }
        Ok(id)
    }
}

fn xadd(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (options, rest) = TrimOptions::parse(args.skip(2), true)?;
    let new_id = rest.get(0).map(NewId::parse).transpose()?;
    options.check(txn)?;
    let Some(new_id) = new_id.filter(|_| rest.len() >= 3 && rest.len() % 2 == 1) else {
        return wrong_arity("xadd");
    };
    if let NewId::Exact(StreamId::MIN) = new_id {
        return fail("ERR The ID specified in XADD must be greater than 0-0");
    }
    let now_ms = txn.now_us / 1000;
    let added = txn.keys.edit_stream(&args[1], |stream| {
        if options.needs_stream && !stream.exists() {
            return Ok(None);
        }
        let id = new_id.after(stream.state().last_id, now_ms)?;
        stream.append(id, rest.skip(1).pairs())?;
        Ok(Some((id, options.apply(stream)?)))
    })?;
    let Some((id, trimmed)) = added else {
        txn.reply.null();
        return Ok(());
    };
    txn.name_event("xadd", &args[1]);
    if trimmed > 0 {
        txn.name_event("xtrim", &args[1]);
    }
    write_id(&mut txn.reply, id);
    Ok(())
}

fn xtrim(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (options, rest) = TrimOptions::parse(args.skip(2), false)?;
    if !rest.is_empty() {
        return fail(SYNTAX);
    }
    if options.threshold.is_none() && options.limit == Some(0) {
        return fail("ERR syntax error, XTRIM must be called with a trimming strategy");
    }
    options.check(txn)?;
    let trimmed = txn.keys.edit_stream(&args[1], |stream| options.apply(stream))?;
    finish_removal(txn, "xtrim", &args[1], trimmed);
    Ok(())
}

fn xdel(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let deleted = txn.keys.edit_stream(&args[1], |stream| {
        if stream.exists() { stream.delete(&parse_ids(args.skip(2))?) } else { Ok(0) }
    })?;
    finish_removal(txn, "xdel", &args[1], deleted);
    Ok(())
}

fn finish_removal(txn: &mut CommandTxn, event: &'static str, key: &[u8], removed: usize) {
    if removed > 0 {
        txn.name_event(event, key);
    }
    txn.reply.count(removed);
}

fn xlen(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.reply.count(txn.keys.stream(&args[1])?.len());
    Ok(())
}

fn range(txn: &mut CommandTxn, args: RequestArgs, direction: Direction) -> CommandResult {
    let ids = match direction {
        Direction::Ascending => parse_range(&args[2], &args[3])?,
        Direction::Descending => parse_range(&args[3], &args[2])?,
    };
    let (mut count, mut words) = (usize::MAX, args.skip(4).iter());
    while let Some(option) = words.next() {
        count = parse_count(words.next().filter(|_| option.is_keyword("count")).ok_or(SYNTAX)?)?;
    }
    let stream = txn.keys.stream(&args[1])?;
    if count == 0 && stream.exists() {
        txn.reply.null_array();
        return Ok(());
    }
    let ranks = stream.rank_of(*ids.start())?..stream.rank_after(*ids.end())?;
    let ranks = match direction {
        Direction::Ascending => first_of(ranks, count),
        Direction::Descending => ranks.end - count.min(ranks.len())..ranks.end,
    };
    let start = txn.reply.mark();
    if txn.meter.calls_for_slices(reply_work_ns(&stream, &ranks)?)
        || !write_entries_if_short((&mut txn.reply, start), &stream, ranks.clone(), direction)?
    {
        let sources = vec![Source::new(&args[1], keyspace::ValueKind::Stream, stream.len())];
        let plan = EntryRanges { sources, ranks: vec![ranks], direction, names_keys: false };
        return txn.keys.go_on_in_slices(&args[1], LongPlan::Entries(plan));
    }
    Ok(())
}

fn xsetid(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let too_small = |than| fail(format!("ERR The ID specified in XSETID is smaller than {than}"));
    let (last_id, mut max_deleted_id, mut entries_added) = (parse_id(&args[2])?, None, None);
    let mut words = args.skip(3).iter();
    while let Some(option) = words.next() {
        let word = words.next().ok_or(SYNTAX)?;
        if option.is_keyword("entriesadded") {
            let count = u64::try_from(word.integer()?);
            entries_added = Some(count.or(fail("ERR entries_added must be positive"))?);
        } else if option.is_keyword("maxdeletedid") {
            max_deleted_id = Some(parse_id(word)?).filter(|id| *id != StreamId::MIN);
            if max_deleted_id > Some(last_id) {
                return too_small("the provided max_deleted_entry_id");
            }
        } else {
            return fail(SYNTAX);
        }
    }
    txn.keys.edit_stream(&args[1], |stream| {
        let old = stream.state();
        if !stream.exists() {
            fail(NO_SUCH_KEY)
        } else if last_id < old.max_deleted_id {
            too_small("current max_deleted_entry_id")
        } else if stream.last_entry()?.is_some_and(|last| last_id < last.id) {
            too_small("the target stream top item")
        } else if entries_added.is_some_and(|added| added < stream.len() as u64) {
            fail("ERR The entries_added specified in XSETID is smaller than the target stream length")
        } else {
            stream.set_state(StreamState {
                last_id,
                max_deleted_id: max_deleted_id.unwrap_or(old.max_deleted_id),
                entries_added: entries_added.unwrap_or(old.entries_added),
            })
        }
    })?;
    txn.name_event("xsetid", &args[1]);
    txn.reply.ok();
    Ok(())
}
