//! Unions, intersections and differences, of sets and of sorted sets.
//!
//! A set counts as a sorted set in which every score is 1. An intersection or a difference goes over
//! one source, a batch at a time, and looks those members up in the others. So its time follows the
//! size of the smallest source, or of the first, however large the others are.

use std::collections::BTreeMap;

use keyspace::Direction::Ascending;
use keyspace::Member;
use keyspace::ValueKind::{self, Set, SortedSet};
use resp::RequestArgs;

use super::{MemberFormat, OwnedMember, parse_at_least, parse_key_count, store, store_in, work_ns};
use crate::arg::ArgExt;
use crate::coroutine;
use crate::failure::{CommandResult, SYNTAX, WRONG_TYPE, fail};
use crate::long_plan::Operation::{self, Difference, Intersection, Union};
use crate::long_plan::{
    Combination, LongPlan, MemberInput, MemberOutput, ReplyShape, STORE_MEMBER_NS, Source,
    nan_to_zero, sum,
};
use crate::request::CommandFlag::{Grows, Read, Write};
use crate::request::{CommandSpec, CommandTxn, KeySpec, data};
use crate::score::parse_score;
use crate::scratch_bytes::ScratchBytes;

#[rustfmt::skip]
pub const SET_COMMANDS: &[CommandSpec] = &[
    data("sunion", -2, &[Read], |txn, args| list_sets(txn, args, Union),
        "Returns the members of any of several sets.").keys(KeySpec::From(1)),
    data("sinter", -2, &[Read], |txn, args| list_sets(txn, args, Intersection),
        "Returns the members of all of several sets.").keys(KeySpec::From(1)),
    data("sdiff", -2, &[Read], |txn, args| list_sets(txn, args, Difference),
        "Returns the members of a set that the others lack.").keys(KeySpec::From(1)),
    data("sunionstore", -3, &[Write, Grows], |txn, args| store_sets(txn, args, Union),
        "Stores what `SUNION` would return.").keys(KeySpec::From(1)).destination(0),
    data("sinterstore", -3, &[Write, Grows], |txn, args| store_sets(txn, args, Intersection),
        "Stores what `SINTER` would return.").keys(KeySpec::From(1)).destination(0),
    data("sdiffstore", -3, &[Write, Grows], |txn, args| store_sets(txn, args, Difference),
        "Stores what `SDIFF` would return.").keys(KeySpec::From(1)).destination(0),
    data("sintercard", -3, &[Read], sintercard,
        "Counts what `SINTER` would return.").keys(KeySpec::Counted(1)),
];

#[rustfmt::skip]
pub const SORTED_SET_COMMANDS: &[CommandSpec] = &[
    data("zunion", -3, &[Read], |txn, args| list_sorted(txn, args, Union),
        "Returns the members of any of several sorted sets.").keys(KeySpec::Counted(1)),
    data("zinter", -3, &[Read], |txn, args| list_sorted(txn, args, Intersection),
        "Returns the members of all of several sorted sets.").keys(KeySpec::Counted(1)),
    data("zdiff", -3, &[Read], |txn, args| list_sorted(txn, args, Difference),
        "Returns the members of a sorted set that the others lack.").keys(KeySpec::Counted(1)),
    data("zunionstore", -4, &[Write, Grows], |txn, args| store_sorted(txn, args, Union),
        "Stores what `ZUNION` would return.").keys(KeySpec::OneAndCounted).destination(0),
    data("zinterstore", -4, &[Write, Grows], |txn, args| store_sorted(txn, args, Intersection),
        "Stores what `ZINTER` would return.").keys(KeySpec::OneAndCounted).destination(0),
    data("zdiffstore", -4, &[Write, Grows], |txn, args| store_sorted(txn, args, Difference),
        "Stores what `ZDIFF` would return.").keys(KeySpec::OneAndCounted).destination(0),
    data("zintercard", -3, &[Read], zintercard,
        "Counts what `ZINTER` would return.").keys(KeySpec::Counted(1)),
];

const BATCH_MEMBERS: usize = 256;
/// About what it takes to place a member among the others, besides comparing its bytes.
const INSERT_NS: usize = 500;
const NEGATIVE_LIMIT: &str = "ERR LIMIT can't be negative";

/// What a command does with the result, which decides the options that it takes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    List,
    Store,
    Count,
}

/// A combination, as a command has asked for it.
struct Query {
    combination: Combination,
    with_scores: bool,
    /// About how long it takes to go over each source in one turn.
    work_ns: Vec<usize>,
}

impl Query {
    /// Looks the sources up. Each must be a set, or of `kind`.
    fn new(
        txn: &mut CommandTxn,
        operation: Operation,
        keys: RequestArgs,
        kind: ValueKind,
    ) -> CommandResult<Self> {
        let (mut sources, mut work) = (Vec::new(), Vec::new());
        for key in keys.iter() {
            let kind = match txn.keys.get(key)?.map_or(Set, |entry| entry.kind) {
                found if found == Set || found == kind => found,
                _ => return fail(WRONG_TYPE),
            };
            let collection = txn.keys.collection(key, kind)?;
            let length = collection.len();
            work.push(work_ns(&collection, length, STORE_MEMBER_NS));
            sources.push(Source::new(key, kind, length));
        }
        Ok(Self {
            combination: Combination::new(operation, sources),
            with_scores: false,
            work_ns: work,
        })
    }

    /// Parses `numkeys key... option...` of a command on sorted sets.
    fn parse(
        txn: &mut CommandTxn,
        args: RequestArgs,
        operation: Operation,
        purpose: Purpose,
    ) -> CommandResult<Self> {
        let first = if purpose == Purpose::Store { 3 } else { 2 };
        let count = match args[first - 1].integer()? {
            ..1 => {
                let name = args[0].excerpt().to_lowercase();
                return fail(format!("ERR at least 1 input key is needed for '{name}' command"));
            }
            count if count as usize > args.len() - first => return fail(SYNTAX),
            count => count as usize,
        };
        let mut query = Self::new(txn, operation, args.slice(first..first + count), SortedSet)?;
        let combination = &mut query.combination;
        let combines_scores = operation != Difference && purpose != Purpose::Count;
        let mut options = args.skip(first + count);
        while let Some(word) = options.get(0) {
            let values = options.skip(1);
            let taken = match &word.to_ascii_lowercase()[..] {
                b"weights" if combines_scores && values.len() >= count => {
                    for (source, weight) in combination.sources.iter_mut().zip(values.iter()) {
                        let weight = parse_score(weight, txn.meter)?;
                        source.weight = weight.ok_or("ERR weight value is not a float")?;
                    }
                    count
                }
                b"aggregate" if combines_scores && !values.is_empty() => {
                    combination.aggregate = match &values[0].to_ascii_lowercase()[..] {
                        b"sum" => sum,
                        b"min" => |old, new| if new < old { new } else { old },
                        b"max" => |old, new| if new > old { new } else { old },
                        _ => return fail(SYNTAX),
                    };
                    1
                }
                b"withscores" if purpose == Purpose::List => {
                    query.with_scores = true;
                    0
                }
                b"limit" if purpose == Purpose::Count && !values.is_empty() => {
                    combination.limit = parse_limit(&values[0])?;
                    1
                }
                _ => return fail(SYNTAX),
            };
            options = values.skip(taken);
        }
        Ok(query)
    }

    /// The members, unless they are too many for one turn. The request then goes on in slices, with this `output`.
    fn compute(
        self,
        txn: &mut CommandTxn,
        output: impl FnOnce() -> MemberOutput,
    ) -> CommandResult<Vec<OwnedMember>> {
        let Self { mut combination, work_ns, .. } = self;
        let work_ns = match combination.operation {
            Union => work_ns.iter().sum(),
            Intersection => {
                work_ns.iter().min().map_or(0, |least| least * work_ns.len().div_ceil(2))
            }
            Difference => work_ns[0] * work_ns.len().div_ceil(2),
        };
        if combination.operation != Difference {
            // Redis adds scores up in this order too, which decides how they are rounded.
            combination.sources.sort_by_key(|source| source.length);
        }
        if txn.meter.calls_for_slices(work_ns) {
            let key = combination.sources[0].key.clone();
            return txn.keys.go_on_in_slices(
                &key,
                LongPlan::Members(MemberInput::Combination(combination), output()),
            );
        }
        if combination.operation == Union {
            combination.unite(txn)
        } else {
            combination.filter_first(txn)
        }
    }
}

impl Combination {
    fn unite(&self, txn: &mut CommandTxn) -> CommandResult<Vec<OwnedMember>> {
        let mut scores: BTreeMap<ScratchBytes, f64> = BTreeMap::new();
        for source in &self.sources {
            txn.keys.collection(&source.key, source.kind)?.for_each(|member| {
                txn.meter.charge(INSERT_NS + member.name.len())?;
                let score = nan_to_zero(source.weigh(member.score));
                match scores.get_mut(member.name) {
                    Some(total) => *total = (self.aggregate)(*total, score),
                    None => _ = scores.insert(OwnedMember::copy(member, txn.meter)?.name, score),
                }
                Ok(())
            })?;
        }
        let members = scores.into_iter().map(|(name, score)| OwnedMember { name, score });
        Ok(members.inspect(|_| coroutine::count_small_step()).collect())
    }

    /// The members of the first source that are in all the others, or in none of them.
    fn filter_first(&self, txn: &mut CommandTxn) -> CommandResult<Vec<OwnedMember>> {
        let (first, others) = self.sources.split_first().expect("a combination has a source");
        let mut result = Vec::new();
        for start in (0..first.length).step_by(BATCH_MEMBERS) {
            let (set, mut batch) = (txn.keys.collection(&first.key, first.kind)?, Vec::new());
            set.for_each_in(start..start + BATCH_MEMBERS, Ascending, |member| {
                let member = Member { score: nan_to_zero(first.weigh(member.score)), ..member };
                OwnedMember::copy(member, txn.meter).map(|copy| batch.push(copy))
            })?;
            for other in others {
                self.filter_by(txn, other, &mut batch)?;
            }
            result.append(&mut batch);
            if result.len() >= self.limit {
                result.truncate(self.limit);
                break;
            }
        }
        Ok(result)
    }

    fn filter_by(
        &self,
        txn: &mut CommandTxn,
        source: &Source,
        batch: &mut Vec<OwnedMember>,
    ) -> CommandResult {
        let (set, mut scores) = (txn.keys.collection(&source.key, source.kind)?, Vec::new());
        set.get_many(batch.iter().map(|member| &*member.name), |found| {
            scores.push(found.map(|member| source.weigh(member.score)));
            Ok(())
        })?;
        let mut scores = scores.into_iter();
        batch.retain_mut(|member| match scores.next().flatten() {
            Some(score) => {
                member.score = (self.aggregate)(member.score, score);
                self.operation == Intersection
            }
            None => self.operation == Difference,
        });
        Ok(())
    }
}

/// No limit is given as 0.
fn parse_limit(word: &[u8]) -> CommandResult<usize> {
    parse_at_least(word, 0, NEGATIVE_LIMIT).map(|limit| if limit == 0 { usize::MAX } else { limit })
}

fn list_sets(txn: &mut CommandTxn, args: RequestArgs, operation: Operation) -> CommandResult {
    let members = Query::new(txn, operation, args.skip(1), Set)?
        .compute(txn, || MemberOutput::Reply(ReplyShape::Set))?;
    txn.reply.set(members.len());
    let mut members = members.iter().map(OwnedMember::borrowed);
    members.try_for_each(|member| MemberFormat::Name.write(&mut txn.reply, member, txn.meter))
}

fn store_sets(txn: &mut CommandTxn, args: RequestArgs, operation: Operation) -> CommandResult {
    let members =
        Query::new(txn, operation, args.skip(2), Set)?.compute(txn, || store_in(&args[1], Set))?;
    store(txn, &args[1], Set, &members)
}

fn sintercard(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (end, mut limit) = (parse_key_count(args)?.saturating_add(2), usize::MAX);
    if end > args.len() {
        return fail("ERR Number of keys can't be greater than number of args");
    }
    for (name, value) in args.skip(end).pairs() {
        limit = if name.is_keyword("limit") { parse_limit(value) } else { fail(SYNTAX) }?;
    }
    if !(args.len() - end).is_multiple_of(2) {
        return fail(SYNTAX);
    }
    let mut query = Query::new(txn, Intersection, args.slice(2..end), Set)?;
    query.combination.limit = limit;
    let count = query.compute(txn, || MemberOutput::Count)?.len();
    txn.reply.count(count);
    Ok(())
}

fn list_sorted(txn: &mut CommandTxn, args: RequestArgs, operation: Operation) -> CommandResult {
    let query = Query::parse(txn, args, operation, Purpose::List)?;
    let with_scores = query.with_scores;
    let format = MemberFormat::with_scores_if(with_scores);
    let members = query.compute(txn, || MemberOutput::Reply(ReplyShape::Ranked { with_scores }))?;
    // A sort could not be interrupted, so the members are put in order one by one.
    let mut sorted = BTreeMap::new();
    for member in members.iter().map(OwnedMember::borrowed) {
        txn.meter.charge(INSERT_NS + member.name.len())?;
        sorted.insert(member.sort_key(), member);
    }
    format.begin(&mut txn.reply, sorted.len());
    sorted.into_values().try_for_each(|member| format.write(&mut txn.reply, member, txn.meter))
}

fn store_sorted(txn: &mut CommandTxn, args: RequestArgs, operation: Operation) -> CommandResult {
    let members = Query::parse(txn, args, operation, Purpose::Store)?
        .compute(txn, || store_in(&args[1], SortedSet))?;
    store(txn, &args[1], SortedSet, &members)
}

fn zintercard(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let count = Query::parse(txn, args, Intersection, Purpose::Count)?
        .compute(txn, || MemberOutput::Count)?
        .len();
    txn.reply.count(count);
    Ok(())
}
