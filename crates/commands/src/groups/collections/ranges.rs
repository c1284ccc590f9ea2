//! Commands on a range of a sorted set. Every kind of range is first turned into one of ranks.

use std::ops::Range;

use keyspace::Direction::{self, Ascending, Descending};
use keyspace::ValueKind::SortedSet;
use resp::RequestArgs;

use self::RangeKind::{Name, Rank, Score};
use super::{MemberFormat, OwnedMember, store, store_in, work_ns};
use crate::arg::ArgExt;
use crate::failure::{CommandFailure, CommandResult, SYNTAX, fail};
use crate::long_plan::{
    Combination, LongPlan, MemberGap, MemberInput, MemberOutput, Operation, READ_MEMBER_NS,
    ReplyShape, STORE_MEMBER_NS, Source, StoreAnswer, StoreTarget,
};
use crate::meter::RequestMeter;
use crate::request::CommandFlag::{Fast, Grows, Read, Write};
use crate::request::{CommandSpec, CommandTxn, KeySpec, data};
use crate::score::parse_bound;
use crate::typed_keyspace::Collection;

#[rustfmt::skip]
pub const COMMANDS: &[CommandSpec] = &[
    data("zrange", -4, &[Read], |txn, args| list(txn, args, None),
        "Returns a range of members, by rank, score or name.")
        .with_difference("If the members' names do not rise with their scores, a range of names may give other members \
                          than in Redis, which leaves that case open."),
    data("zrevrange", -4, &[Read], |txn, args| list(txn, args, Some((Rank, Descending))),
        "`ZRANGE` with `REV`."),
    data("zrangebyscore", -4, &[Read], |txn, args| list(txn, args, Some((Score, Ascending))),
        "`ZRANGE` with `BYSCORE`."),
    data("zrevrangebyscore", -4, &[Read], |txn, args| list(txn, args, Some((Score, Descending))),
        "`ZRANGE` with `BYSCORE` and `REV`."),
    data("zrangebylex", -4, &[Read], |txn, args| list(txn, args, Some((Name, Ascending))),
        "`ZRANGE` with `BYLEX`."),
    data("zrevrangebylex", -4, &[Read], |txn, args| list(txn, args, Some((Name, Descending))),
        "`ZRANGE` with `BYLEX` and `REV`."),
    data("zrangestore", -5, &[Write, Grows], zrangestore, "Stores a range in another key.")
        .keys(KeySpec::Two).destination(0),
    data("zcount", 4, &[Read, Fast], |txn, args| count(txn, args, Score),
        "Counts the members in a range of scores."),
    data("zlexcount", 4, &[Read, Fast], |txn, args| count(txn, args, Name),
        "Counts the members in a range of names."),
    data("zremrangebyrank", 4, &[Write], |txn, args| remove(txn, args, Rank),
        "Removes a range of ranks."),
    data("zremrangebyscore", 4, &[Write], |txn, args| remove(txn, args, Score),
        "Removes a range of scores."),
    data("zremrangebylex", 4, &[Write], |txn, args| remove(txn, args, Name),
        "Removes a range of names."),
];

/// To remove so many members one by one takes a few milliseconds.
const MAX_SINGLE_REMOVALS: usize = 500;
const MIN_TRIMMED_MEMBERS: usize = 64;
/// A trim's share of freeing a leaf. It is set low, since the other way is far slower, and needs room.
const TRIM_MEMBER_NS: usize = 5;
/// A trim may be this many times as long as other work that is not sliced, which is about the limit on a request.
const LONGEST_TRIM_RATIO: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum RangeKind {
    Rank,
    Score,
    Name,
}

/// A place between two members.
enum Boundary {
    Start,
    End,
    BeforeScore(f64),
    /// As in Redis, the names must rise with the ranks, as they do if all scores are the same.
    BeforeName(Vec<u8>),
}

impl Boundary {
    /// `is_upper` says whether `word` ends the range, so that including it means going past it.
    fn of_score(word: &[u8], is_upper: bool, meter: &RequestMeter) -> CommandResult<Self> {
        let excluded = word.strip_prefix(b"(");
        let score =
            parse_bound(excluded.unwrap_or(word), meter)?.ok_or("ERR min or max is not a float")?;
        Ok(match is_upper == excluded.is_none() {
            false => Self::BeforeScore(score),
            true if score == f64::INFINITY => Self::End,
            true => Self::BeforeScore(score.next_up()),
        })
    }

    fn of_name(word: &[u8], is_upper: bool) -> CommandResult<Self> {
        match (word, is_upper) {
            (b"-", _) => Ok(Self::Start),
            (b"+", _) => Ok(Self::End),
            ([b'[', name @ ..], false) | ([b'(', name @ ..], true) => {
                Ok(Self::BeforeName(name.into()))
            }
            // The next possible name has one more zero.
            ([b'[' | b'(', name @ ..], _) => Ok(Self::BeforeName([name, &[0]].concat())),
            _ => fail("ERR min or max not valid string range item"),
        }
    }

    /// The number of members before this place.
    fn rank(&self, set: &Collection<'_>) -> CommandResult<usize> {
        match self {
            Self::Start => Ok(0),
            Self::End => Ok(set.len()),
            Self::BeforeScore(score) => set.rank_of(*score, &[]),
            Self::BeforeName(name) => match common_score(set)? {
                Some(score) => set.rank_of(score, name),
                None => search_by_name(set, name),
            },
        }
    }
}

/// The score of every member of a sorted set, unless they differ.
pub fn common_score(set: &Collection<'_>) -> CommandResult<Option<f64>> {
    let Some(last) = set.len().checked_sub(1) else { return Ok(Some(0.0)) };
    let mut scores = [0.0; 2];
    for (rank, score) in [0, last].into_iter().zip(&mut scores) {
        set.for_each_in(rank..rank + 1, Ascending, |member| {
            *score = member.score;
            Ok(())
        })?;
    }
    Ok((scores[0] == scores[1]).then_some(scores[0]))
}

/// The number of members before `name`, if their names rise with their ranks.
fn search_by_name(set: &Collection<'_>, name: &[u8]) -> CommandResult<usize> {
    let mut candidates = 0..set.len();
    while !candidates.is_empty() {
        let middle = candidates.start.midpoint(candidates.end);
        set.for_each_in(middle..middle + 1, Ascending, |member| {
            match member.name < name {
                true => candidates.start = middle + 1,
                false => candidates.end = middle,
            }
            Ok(())
        })?;
    }
    Ok(candidates.start)
}

enum MemberRange {
    /// The first and last rank in the direction of travel. Negative ranks count from the far end.
    Ranks(i64, i64),
    Between(Boundary, Boundary),
}

impl MemberRange {
    /// `words` starts with the range's ends, in the direction of travel.
    fn parse(
        words: RequestArgs,
        kind: RangeKind,
        direction: Direction,
        meter: &RequestMeter,
    ) -> CommandResult<Self> {
        let (first, last) = (&words[0], &words[1]);
        let (lower, upper) = if direction == Ascending { (first, last) } else { (last, first) };
        Ok(match kind {
            Rank => Self::Ranks(first.integer()?, last.integer()?),
            Score => Self::Between(
                Boundary::of_score(lower, false, meter)?,
                Boundary::of_score(upper, true, meter)?,
            ),
            Name => {
                Self::Between(Boundary::of_name(lower, false)?, Boundary::of_name(upper, true)?)
            }
        })
    }

    /// The ranks in the range, counted from the lowest score.
    fn ranks(&self, set: &Collection<'_>, direction: Direction) -> CommandResult<Range<usize>> {
        match *self {
            Self::Between(ref lower, ref upper) => {
                let start = lower.rank(set)?;
                Ok(start..upper.rank(set)?.max(start))
            }
            Self::Ranks(first, last) => {
                let length = set.len();
                let from_start = |rank: i64| if rank < 0 { rank + length as i64 } else { rank };
                let first = from_start(first).max(0);
                let count = from_start(last).saturating_add(1).saturating_sub(first).max(0);
                Ok(window(0..length, first as usize, count as usize, direction))
            }
        }
    }
}

/// Up to `count` of `ranks`, after skipping `offset` from the end at which `direction` starts.
fn window(ranks: Range<usize>, offset: usize, count: usize, direction: Direction) -> Range<usize> {
    let offset = offset.min(ranks.len());
    let count = count.min(ranks.len() - offset);
    let start =
        if direction == Ascending { ranks.start + offset } else { ranks.end - offset - count };
    start..start + count
}

/// The arguments of `ZRANGE` and its kin, after the key.
struct RangeQuery {
    range: MemberRange,
    direction: Direction,
    offset: usize,
    count: usize,
    with_scores: bool,
}

impl RangeQuery {
    /// `fixed` is what the command's name says, which the options may then not.
    fn parse(
        args: RequestArgs,
        fixed: Option<(RangeKind, Direction)>,
        takes_scores: bool,
        meter: &RequestMeter,
    ) -> CommandResult<Self> {
        let (mut kind, mut direction) = fixed.unzip();
        let (mut offset, mut count, mut with_scores) = (0, -1, false);
        let mut options = args.skip(2);
        while let Some(word) = options.get(0) {
            options = options.skip(1);
            match &word.to_ascii_lowercase()[..] {
                b"withscores" if takes_scores => with_scores = true,
                b"limit" if options.len() >= 2 => {
                    (offset, count) = (options[0].integer()?, options[1].integer()?);
                    options = options.skip(2);
                }
                b"rev" if direction.is_none() => direction = Some(Descending),
                b"bylex" if kind.is_none() => kind = Some(Name),
                b"byscore" if kind.is_none() => kind = Some(Score),
                _ => return fail(SYNTAX),
            }
        }
        let (kind, direction) = (kind.unwrap_or(Rank), direction.unwrap_or(Ascending));
        if kind == Rank && count != -1 {
            return fail(
                "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX",
            );
        }
        if kind == Name && with_scores {
            return fail("ERR syntax error, WITHSCORES not supported in combination with BYLEX");
        }
        // A negative offset skips every member, and a negative count takes them all.
        let [offset, count] = [offset, count].map(|it| usize::try_from(it).unwrap_or(usize::MAX));
        let range = MemberRange::parse(args, kind, direction, meter)?;
        Ok(Self {
            range,
            direction,
            offset: if kind == Rank { 0 } else { offset },
            count,
            with_scores,
        })
    }

    fn ranks(&self, set: &Collection<'_>) -> CommandResult<Range<usize>> {
        Ok(window(self.range.ranks(set, self.direction)?, self.offset, self.count, self.direction))
    }
}

fn list(
    txn: &mut CommandTxn,
    args: RequestArgs,
    fixed: Option<(RangeKind, Direction)>,
) -> CommandResult {
    let query = RangeQuery::parse(args.skip(2), fixed, true, txn.meter)?;
    let set = txn.keys.collection(&args[1], SortedSet)?;
    let (ranks, format) = (query.ranks(&set)?, MemberFormat::with_scores_if(query.with_scores));
    if txn.meter.calls_for_slices(work_ns(&set, ranks.len(), READ_MEMBER_NS)) {
        let input = ranks_of(&args[1], &set, ranks, query.direction);
        let output = MemberOutput::Reply(ReplyShape::Ranked { with_scores: query.with_scores });
        return txn.keys.go_on_in_slices(&args[1], LongPlan::Members(input, output));
    }
    format.begin(&mut txn.reply, ranks.len());
    set.for_each_in(ranks, query.direction, |member| {
        format.write(&mut txn.reply, member, txn.meter)
    })
}

fn zrangestore(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let query = RangeQuery::parse(args.skip(3), None, false, txn.meter)?;
    let (set, mut members) = (txn.keys.collection(&args[2], SortedSet)?, Vec::new());
    let ranks = query.ranks(&set)?;
    if txn.meter.calls_for_slices(work_ns(&set, ranks.len(), STORE_MEMBER_NS)) {
        let input = ranks_of(&args[2], &set, ranks, Ascending);
        return txn
            .keys
            .go_on_in_slices(&args[1], LongPlan::Members(input, store_in(&args[1], SortedSet)));
    }
    set.for_each_in(ranks, Ascending, OwnedMember::collector(&mut members, txn.meter))?;
    store(txn, &args[1], SortedSet, &members)
}

fn count(txn: &mut CommandTxn, args: RequestArgs, kind: RangeKind) -> CommandResult {
    let range = MemberRange::parse(args.skip(2), kind, Ascending, txn.meter)?;
    txn.reply.count(range.ranks(&txn.keys.collection(&args[1], SortedSet)?, Ascending)?.len());
    Ok(())
}

fn remove(txn: &mut CommandTxn, args: RequestArgs, kind: RangeKind) -> CommandResult {
    let (key, range) = (&args[1], MemberRange::parse(args.skip(2), kind, Ascending, txn.meter)?);
    let (set, mut members) = (txn.keys.collection(key, SortedSet)?, Vec::new());
    let ranks = range.ranks(&set, Ascending)?;
    txn.reply.count(ranks.len());
    if ranks.len() == set.len() {
        return txn.keys.remove(key).map(drop);
    }
    if !set.is_packed() && is_worth_a_sweep(ranks.len(), set.len()) {
        if !txn.meter.calls_for_slices(ranks.len() * TRIM_MEMBER_NS) {
            return txn.keys.trim(key, ranks);
        }
        drop(set);
        return trim_or_copy(txn, key, ranks);
    }
    set.for_each_in(ranks, Ascending, OwnedMember::collector(&mut members, txn.meter))?;
    txn.keys.remove_members(key, SortedSet, members.iter().map(|member| &*member.name)).map(drop)
}

/// Removes very many `ranks` for a request that may run in slices. A trim needs no room and no lock, so it is tried
/// first. If even to free the leaves takes too long for one turn, the other members are copied to a new set.
#[cold]
fn trim_or_copy(txn: &mut CommandTxn, key: &[u8], ranks: Range<usize>) -> CommandResult {
    // The plan is made first, since a request that has run out of time can read no more.
    let expires_at_ms = txn.keys.expiry(key)?.flatten();
    let answer = StoreAnswer::Number(ranks.len());
    let target = StoreTarget { key: key.to_vec(), kind: SortedSet, expires_at_ms, answer };
    let input = all_but(key, &txn.keys.collection(key, SortedSet)?, &ranks)?;
    if !txn.meter.calls_for_slices(ranks.len() * TRIM_MEMBER_NS / LONGEST_TRIM_RATIO) {
        match txn.keys.trim(key, ranks) {
            Err(CommandFailure::LimitExceeded(_)) => {}
            outcome => return outcome,
        }
    }
    txn.keys.go_on_in_slices(key, LongPlan::Members(input, MemberOutput::Store(target)))
}

fn all_but(key: &[u8], set: &Collection<'_>, ranks: &Range<usize>) -> CommandResult<MemberInput> {
    let sort_key_at = |rank: usize| {
        let mut sort_key = (0, Vec::new());
        set.for_each_in(rank..rank + 1, Ascending, |member| {
            sort_key = (member.sort_key().0, member.name.to_vec());
            Ok(())
        })
        .map(|()| sort_key)
    };
    let ends = [sort_key_at(ranks.start)?, sort_key_at(ranks.end - 1)?];
    let gap = Some(MemberGap { ends, other_ranks: vec![ranks.end..set.len(), 0..ranks.start] });
    let sources = vec![Source::new(key, SortedSet, set.len())];
    Ok(MemberInput::Combination(Combination { gap, ..Combination::new(Operation::Union, sources) }))
}

/// Whether to remove so many `members` from a large set of this `length` by a trim, after which maintenance goes
/// over the whole set. To remove one by itself takes as long as to sweep about a hundred.
pub fn is_worth_a_sweep(members: usize, length: usize) -> bool {
    members > MAX_SINGLE_REMOVALS || members > (length / 100).max(MIN_TRIMMED_MEMBERS)
}

fn ranks_of(
    key: &[u8],
    set: &Collection<'_>,
    ranks: Range<usize>,
    direction: Direction,
) -> MemberInput {
    MemberInput::Ranks {
        source: Source::new(key, SortedSet, set.len()),
        ranks: vec![ranks],
        direction,
    }
}
