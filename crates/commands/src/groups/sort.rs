//! `SORT`, on a list, a set or a sorted set.

use std::ops::ControlFlow;

use keyspace::{Direction, End, ValueKind};
use resp::RequestArgs;

use crate::arg::ArgExt;
use crate::category::Category;
use crate::coroutine;
use crate::failure::{CommandResult, SYNTAX, WRONG_TYPE, fail};
use crate::request::CommandFlag::{Grows, Read, Write};
use crate::request::{CommandSpec, CommandTxn, KeySpec, data};
use crate::score::parse_score;
use crate::scratch_bytes::ScratchBytes;
use crate::slot::{hash_tag, slot_of};

const NOTE: &str = "Outside a script or a transaction, it sorts at most 100,000 elements or 16 MiB. It sorts with `ALPHA` by their bytes. As in Valkey 8, a pattern of `BY` \
                    or `GET` needs the key's hash tag. It also needs a user who may do everything.";

#[rustfmt::skip]
pub const COMMANDS: &[CommandSpec] = &[
    categorized(data("sort", -2, &[Write, Grows], |txn, args| sort(txn, args, true),
        "Sorts a list, a set or a sorted set, and perhaps stores the result as a list."))
        .keys(KeySpec::OneAndStore).destination(1).with_difference(NOTE),
    categorized(data("sort_ro", -2, &[Read], |txn, args| sort(txn, args, false), "`SORT` without `STORE`.")),
];

/// Only a long script can be suspended while it sorts. Anywhere else these bound its time.
const MAX_ELEMENTS: usize = 100_000;
const MAX_BYTES: usize = 16 << 20;
const TOO_LARGE: &str = "ERR SORT takes at most 100,000 elements and 16 MiB";

/// About what the copy of an element takes, besides its bytes.
const ITEM_BYTES: usize = 128;

const fn categorized(command: CommandSpec) -> CommandSpec {
    command.category(Category::Set).category(Category::SortedSet).dangerous()
}

#[derive(Default)]
struct SortOptions<'a> {
    is_descending: bool,
    is_alpha: bool,
    /// Whether `BY` has named no key, which asks for the order in which the elements are stored.
    is_unsorted: bool,
    by: Option<&'a [u8]>,
    gets: Vec<&'a [u8]>,
    limit: Option<(i64, i64)>,
    target: Option<&'a [u8]>,
}

impl<'a> SortOptions<'a> {
    fn parse(txn: &CommandTxn, args: RequestArgs<'a>, may_store: bool) -> CommandResult<Self> {
        let (mut options, mut words) = (Self::default(), args.skip(2).iter());
        while let Some(word) = words.next() {
            let mut operand = || words.next().ok_or(SYNTAX);
            match &word.to_ascii_lowercase()[..] {
                b"asc" => options.is_descending = false,
                b"desc" => options.is_descending = true,
                b"alpha" => options.is_alpha = true,
                b"limit" => {
                    let (offset, count) = (operand()?, operand()?);
                    options.limit = Some((offset.integer()?, count.integer()?));
                }
                b"store" if may_store => options.target = Some(operand()?),
                b"by" => match operand()? {
                    pattern if pattern.contains(&b'*') => {
                        options.by = Some(checked(txn, pattern, "BY")?)
                    }
                    _ => options.is_unsorted = true,
                },
                b"get" => options.gets.push(checked(txn, operand()?, "GET")?),
                _ => return fail(SYNTAX),
            }
        }
        Ok(options)
    }
}

/// A pattern, if every key that it can name is in the request's slot, and may be read by its user.
fn checked<'a>(txn: &CommandTxn, pattern: &'a [u8], option: &str) -> CommandResult<&'a [u8]> {
    let fixed = pattern.split(|byte| *byte == b'*').next().expect("a split has a first part");
    if pattern == b"#" {
        Ok(pattern)
    } else if hash_tag(fixed).is_none() || Some(slot_of(fixed)) != txn.slot {
        fail(format!(
            "ERR {option} option of SORT denied in Cluster mode when keys formed by the pattern may be in \
             different slots."
        ))
    } else if txn.access.restricted_caller.is_some() {
        fail(format!("ERR {option} option of SORT denied due to insufficient ACL permissions."))
    } else {
        Ok(pattern)
    }
}

/// The string or the field that `pattern` names, once `element` has replaced its first `*`.
fn look_up(
    txn: &mut CommandTxn,
    pattern: &[u8],
    element: &[u8],
) -> CommandResult<Option<ScratchBytes>> {
    txn.meter.charge_memory(ITEM_BYTES)?;
    txn.meter.charge(pattern.len())?;
    let Some(star) = pattern.iter().position(|byte| *byte == b'*') else {
        txn.meter.charge_memory(element.len())?;
        return Ok((pattern == b"#").then(|| element.into()));
    };
    let after = &pattern[star + 1..];
    let arrow = after.windows(3).position(|bytes| bytes.starts_with(b"->"));
    let key = [&pattern[..star], element, &after[..arrow.unwrap_or(after.len())]].concat();
    if key.len() > keyspace::MAX_KEY_BYTES {
        return Ok(None);
    }
    let found = match (txn.keys.get(&key)?.map(|entry| entry.kind), arrow) {
        (Some(ValueKind::String), None) => txn.keys.string(&key)?.map(ScratchBytes::from),
        (Some(ValueKind::Hash), Some(arrow)) => {
            let hash = txn.keys.collection(&key, ValueKind::Hash)?;
            hash.get(&after[arrow + 2..])?.map(|field| field.value.into())
        }
        _ => None,
    };
    txn.meter.charge_memory(found.as_ref().map_or(0, |it| it.len())).map(|()| found)
}

/// The elements of `key`, in the order in which they are stored, and whether that order means anything.
fn read_elements(txn: &mut CommandTxn, key: &[u8]) -> CommandResult<(Vec<ScratchBytes>, bool)> {
    let (meter, mut elements) = (txn.meter, Vec::new());
    let mut copy = |element: &[u8]| {
        elements.push(element.into());
        if elements.len() > MAX_ELEMENTS && meter.fork().is_none() {
            Err(meter.outgrow(TOO_LARGE))
        } else {
            meter.charge_memory(ITEM_BYTES + element.len())
        }
    };
    let kind = txn.keys.get(key)?.map_or(ValueKind::List, |entry| entry.kind);
    match kind {
        ValueKind::List => {
            txn.keys.list(key)?.for_each(0..usize::MAX, Direction::Ascending, |_, element| {
                copy(element).map(ControlFlow::Continue)
            })?
        }
        ValueKind::Set | ValueKind::SortedSet => {
            txn.keys.collection(key, kind)?.for_each(|member| copy(member.name))?
        }
        _ => return fail(WRONG_TYPE),
    }
    Ok((elements, kind != ValueKind::Set))
}

/// In ascending order. Elements of equal weight are in the order of their own bytes.
fn sorted(
    txn: &mut CommandTxn,
    elements: Vec<ScratchBytes>,
    options: &SortOptions,
) -> CommandResult<Vec<ScratchBytes>> {
    let (mut weighted, mut bytes) = (Vec::with_capacity(elements.len()), 0);
    for element in elements {
        let mut text = options.by.map(|pattern| look_up(txn, pattern, &element)).transpose()?;
        let mut number = 0.0;
        if !options.is_alpha
            && let Some(digits) = text.take().as_ref().map_or(Some(&element), Option::as_ref)
        {
            let parsed =
                if digits.is_empty() { Some(0.0) } else { parse_score(digits, txn.meter)? };
            number += parsed.ok_or("ERR One or more scores can't be converted into double")?;
        }
        bytes += element.len() + text.iter().flatten().map(|it| it.len()).sum::<usize>();
        coroutine::count_small_step();
        weighted.push((number, text.flatten(), element));
    }
    if bytes > MAX_BYTES && txn.meter.fork().is_none() {
        return Err(txn.meter.outgrow(TOO_LARGE));
    }
    txn.meter.check_time()?;
    weighted.sort_unstable_by(|one, other| {
        // A step stands for each KiB that may have to be compared.
        let bytes = one.2.len() + one.1.as_ref().map_or(0, |text| text.len());
        (0..=bytes / 1024).for_each(|_| coroutine::count_small_step());
        one.partial_cmp(other).expect("no weight is NaN")
    });
    Ok(weighted
        .into_iter()
        .inspect(|_| coroutine::count_small_step())
        .map(|(_, _, element)| element)
        .collect())
}

fn sort(txn: &mut CommandTxn, args: RequestArgs, may_store: bool) -> CommandResult {
    let options = SortOptions::parse(txn, args, may_store)?;
    let mut elements = match read_elements(txn, &args[1])? {
        (elements, _) if !options.is_unsorted => sorted(txn, elements, &options)?,
        (elements, true) => elements,
        // Otherwise a page of a set would depend on how the set is stored.
        (members, false) => {
            sorted(txn, members, &SortOptions { is_alpha: true, ..SortOptions::default() })?
        }
    };
    if options.is_descending {
        elements.reverse();
    }
    let (offset, count) = options.limit.unwrap_or((0, -1));
    let page = elements
        .into_iter()
        .skip(offset.max(0) as usize)
        .take(count.try_into().unwrap_or(usize::MAX));
    let mut results = Vec::new();
    for element in page {
        coroutine::count_small_step();
        for pattern in &options.gets {
            results.push(look_up(txn, pattern, &element)?);
        }
        results.extend(options.gets.is_empty().then_some(Some(element)));
    }
    let Some(target) = options.target else {
        txn.reply.array(results.len());
        results.into_iter().for_each(|result| txn.reply.optional_bulk(result.as_deref()));
        return Ok(());
    };
    let existed = txn.keys.remove(target)?;
    let stored = Vec::from_iter(results.iter().map(|result| result.as_deref().unwrap_or_default()));
    txn.keys.edit_list(target, |list| {
        stored.chunks(MAX_ELEMENTS).try_for_each(|it| list.push(End::Back, it))
    })?;
    if existed || !stored.is_empty() {
        txn.name_event(if stored.is_empty() { "del" } else { "sortstore" }, target);
    }
    txn.reply.count(stored.len());
    Ok(())
}
