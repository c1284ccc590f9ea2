//! The commands that return random members.

use keyspace::ValueKind;
use resp::RequestArgs;

use super::MemberFormat;
use crate::arg::ArgExt;
use crate::failure::{CommandFailure, CommandResult, SYNTAX, fail};
use crate::long_plan::{Finding, LongPlan, MemberOutput, Source};
use crate::request::CommandTxn;

/// One turn has time to look up a sample of this many fields.
const MAX_SLICED_SAMPLE: usize = 4096;
/// A sample that is drawn in slices has this many more, since some may expire before it is used.
const SPARE_FIELDS: usize = 1024;

/// `HRANDFIELD`, `SRANDMEMBER` and `ZRANDMEMBER`.
pub fn random_members(txn: &mut CommandTxn, args: RequestArgs, kind: ValueKind) -> CommandResult {
    if kind == ValueKind::Set && args.len() > 3 {
        return fail(SYNTAX);
    }
    let options = args.get(2).map(|count| parse_sample(count, args.skip(3), kind)).transpose()?;
    let drawn_names = match &txn.keys.observers.long.finding {
        Some(Finding::Sample(names)) => Some(names.clone()),
        _ => None,
    };
    let collection = txn.keys.collection(&args[1], kind)?;
    let (wanted, format) = options.unwrap_or((1, MemberFormat::Name));
    let repeats = wanted < 0 && !collection.is_empty();
    let count =
        (wanted.unsigned_abs() as usize).min(if repeats { usize::MAX } else { collection.len() });
    match options {
        Some(_) => format.begin(&mut txn.reply, count),
        None if count == 0 => txn.reply.null(),
        None => {}
    }
    let below = |bound| txn.random.below(bound);
    let write = |member| format.write(&mut txn.reply, member, txn.meter);
    if let Some(names) = drawn_names {
        return collection.sample_among(&names, count, repeats, below, write);
    }
    match collection.sample(count, repeats, below, write) {
        // The living fields may be few among millions that have expired, which a lane that takes no writes keeps.
        Err(CommandFailure::LimitExceeded(_))
            if (kind == ValueKind::Hash)
                && !txn.reply.has_overflowed()
                && (count <= MAX_SLICED_SAMPLE)
                && txn.meter.calls_for_slices(usize::MAX) => {}
        outcome => return outcome,
    }
    let input = Source::new(&args[1], kind, collection.len()).into_input();
    drop(collection);
    txn.keys.go_on_in_slices(
        &args[1],
        LongPlan::Members(input, MemberOutput::Sample(count + SPARE_FIELDS)),
    )
}

/// The count, which is negative if members may repeat, and the format.
fn parse_sample(
    count: &[u8],
    options: RequestArgs,
    kind: ValueKind,
) -> CommandResult<(i64, MemberFormat)> {
    let count = count.integer()?;
    if count == i64::MIN {
        let bounds = format!("{} and {}", -i64::MAX, i64::MAX);
        return fail(format!("ERR value is out of range, value must between {bounds}"));
    }
    let (keyword, format) = match kind {
        ValueKind::Hash => ("withvalues", MemberFormat::WithValue),
        _ => ("withscores", MemberFormat::WithScore),
    };
    match options.len() {
        0 => Ok((count, MemberFormat::Name)),
        1 if !options[0].is_keyword(keyword) => fail(SYNTAX),
        1 if count.abs() > i64::MAX / 2 => fail("ERR value is out of range"),
        1 => Ok((count, format)),
        _ => fail(SYNTAX),
    }
}
