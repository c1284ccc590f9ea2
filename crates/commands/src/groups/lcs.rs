//! The longest common subsequence of two strings.

use keyspace::ValueKind;
use resp::{ReplyWriter, RequestArgs};

use crate::arg::ArgExt;
use crate::failure::{CommandResult, SYNTAX, fail};
use crate::meter::RequestMeter;
use crate::request::CommandFlag::Read;
use crate::request::{CommandSpec, CommandTxn, KeySpec, data};

pub const COMMANDS: &[CommandSpec] =
    &[data("lcs", -3, &[Read], lcs, "Finds what two strings have in common.")
        .keys(KeySpec::Two)
        .with_difference("The limit on a request's time allows two strings of about 2,000 bytes.")];

/// What one cell of the table takes to fill.
const CELL_NS: usize = 4;

#[derive(Default)]
struct LcsOptions {
    length_only: bool,
    positions: bool,
    with_lengths: bool,
    shortest: i64,
}

/// Where one common byte lies in each string.
type LcsMatch = (usize, usize);

fn lcs(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (one, other) = (operand(txn, &args[1])?, operand(txn, &args[2])?);
    let options = parse_options(args.skip(3))?;
    txn.meter.charge_memory((one.len() + 1) * (other.len() + 1) * size_of::<u16>())?;
    let matches = align(&one, &other, txn.meter)?;
    if options.positions {
        write_runs(&matches, &options, &mut txn.reply);
    } else if options.length_only {
        txn.reply.count(matches.len());
    } else {
        txn.reply.bulk(matches.iter().rev().map(|(index, _)| one[*index]).collect::<Vec<_>>());
    }
    Ok(())
}

fn operand(txn: &mut CommandTxn, key: &[u8]) -> CommandResult<Vec<u8>> {
    match txn.keys.get(key)? {
        None => Ok(Vec::new()),
        Some(entry) if entry.kind == ValueKind::String => Ok(entry.value.to_vec()),
        Some(_) => fail("ERR The specified keys must contain string values"),
    }
}

fn parse_options(args: RequestArgs) -> CommandResult<LcsOptions> {
    let mut options = LcsOptions::default();
    let mut words = args.iter();
    while let Some(word) = words.next() {
        match &word.to_ascii_lowercase()[..] {
            b"len" => options.length_only = true,
            b"idx" => options.positions = true,
            b"withmatchlen" => options.with_lengths = true,
            b"minmatchlen" => options.shortest = words.next().ok_or(SYNTAX)?.integer()?,
            _ => return fail(SYNTAX),
        }
    }
    if options.length_only && options.positions {
        return fail("ERR If you want both the length and indexes, please just use IDX.");
    }
    Ok(options)
}

/// The bytes of a longest common subsequence, the last first. The bound on the table keeps the
/// shorter string, and so every length, within 16 bits.
fn align(one: &[u8], other: &[u8], meter: &RequestMeter) -> CommandResult<Vec<LcsMatch>> {
    let at = |i: usize, j: usize| i * (other.len() + 1) + j;
    let mut lengths = vec![0u16; at(one.len(), other.len()) + 1];
    for (i, a) in one.iter().enumerate() {
        meter.charge((other.len() + 1) * CELL_NS)?;
        for (j, b) in other.iter().enumerate() {
            let skipping = lengths[at(i, j + 1)].max(lengths[at(i + 1, j)]);
            lengths[at(i + 1, j + 1)] = if a == b { lengths[at(i, j)] + 1 } else { skipping };
        }
    }
    let (mut i, mut j, mut matches) = (one.len(), other.len(), Vec::new());
    while i > 0 && j > 0 {
        if one[i - 1] == other[j - 1] {
            (i, j) = (i - 1, j - 1);
            matches.push((i, j));
        } else if lengths[at(i - 1, j)] > lengths[at(i, j - 1)] {
            i -= 1;
        } else {
            j -= 1;
        }
    }
    Ok(matches)
}

fn write_runs(matches: &[LcsMatch], options: &LcsOptions, reply: &mut ReplyWriter) {
    let runs = matches.chunk_by(|later, earlier| *later == (earlier.0 + 1, earlier.1 + 1));
    let runs: Vec<_> = runs.filter(|run| run.len() as i64 >= options.shortest).collect();
    reply.map(2);
    reply.key("matches").array(runs.len());
    for run in runs {
        reply.array(2 + usize::from(options.with_lengths));
        for last in [run[0].0, run[0].1] {
            reply.array(2);
            reply.count(last + 1 - run.len());
            reply.count(last);
        }
        if options.with_lengths {
            reply.count(run.len());
        }
    }
    reply.key("len").count(matches.len());
}
