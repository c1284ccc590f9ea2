//! `EVAL` and `SCRIPT`. See `script_cache` and `script_runner` for the work behind them.

use resp::RequestArgs;

use super::COMMAND_TABLE;
use super::introspection::help;
use crate::arg::ArgExt;
use crate::error_code::{SCRIPT_ERROR_PREFIX, ScriptErrorMarks};
use crate::failure::{CommandFailure, CommandResult, exceed, fail};
use crate::gateway_link::UNDECLARED;
use crate::request::CommandFlag::{NoMulti, NoScript, Read};
use crate::request::{CommandSpec, CommandTxn, KeySpec, RequestContext, container, data, node};
use crate::script_runner::{self, ScriptCall};
use crate::script_source::{ScriptAccess, ScriptDigest};
use crate::ticket::{NOT_RUN, SETTLING_SCRIPT};

pub const COMMANDS: &[CommandSpec] = &[
    data(
        "eval",
        -3,
        &[NoScript],
        |txn, args| eval(txn, args, ScriptAccess::Write),
        "Runs a script, all or nothing.",
    )
    .keys(KeySpec::SCRIPT),
    data(
        "eval_ro",
        -3,
        &[NoScript, Read],
        |txn, args| eval(txn, args, ScriptAccess::Read),
        "Runs a script that may not write.",
    )
    .keys(KeySpec::SCRIPT),
    data(
        "evalsha",
        -3,
        &[NoScript],
        |txn, args| evalsha(txn, args, ScriptAccess::Write),
        "`EVAL`, by a script's SHA-1.",
    )
    .keys(KeySpec::SCRIPT),
    data(
        "evalsha_ro",
        -3,
        &[NoScript, Read],
        |txn, args| evalsha(txn, args, ScriptAccess::Read),
        "`EVAL_RO`, by a script's SHA-1.",
    )
    .keys(KeySpec::SCRIPT),
    container("script", SUBCOMMANDS, "Manages this node's scripts."),
];

const ALL_NODES_TIPS: &[&str] = &["request_policy:all_nodes", "response_policy:all_succeeded"];

const SUBCOMMANDS: &[CommandSpec] = &[
    data("script|load", 3, &[NoScript], load, "Keeps a script, and returns its SHA-1.")
        .keyless()
        .tips(ALL_NODES_TIPS),
    data("script|exists", -3, &[NoScript], exists, "Tells which scripts this node has.")
        .keyless()
        .tips(&["request_policy:all_shards", "response_policy:agg_logical_and"]),
    node("script|flush", -2, &[NoMulti], flush, "Forgets every script.").tips(ALL_NODES_TIPS),
    node("script|kill", 2, &[], kill, "Stops the node's long script or transaction.")
        .with_difference("It also stops one that has written, which is then rolled back."),
    node("script|help", 2, &[], help, "Lists the subcommands."),
];

fn eval(txn: &mut CommandTxn, args: RequestArgs, access: ScriptAccess) -> CommandResult {
    if let Some(outcome) = txn.fork_outcome() {
        return txn.commit_fork(&outcome, None);
    }
    if settled_key(args).is_some() {
        return fail(format!("{}{NOT_RUN}", txn.marks_script_errors.prefix_of(NOT_RUN.as_bytes())));
    }
    let call = parse_call(args, access)?;
    let digest = script_runner::load(&args[1], txn)?;
    run(digest, call, txn)
}

/// The key of an `EVAL` of [`SETTLING_SCRIPT`].
fn settled_key(args: RequestArgs<'_>) -> Option<&[u8]> {
    let is_settling =
        (args.len() == 4) && (&args[1] == SETTLING_SCRIPT.as_bytes()) && (&args[2] == b"1");
    is_settling.then(|| args.get(3)).flatten()
}

/// Whether a request only settles a write that its user may make. It leaves a receipt as that write would, and no more.
pub fn settles_own_write(
    context: &RequestContext<'_>,
    command: &CommandSpec,
    args: RequestArgs<'_>,
) -> CommandResult<bool> {
    let is_eval = context.ticket.is_some() && (command.name == "eval");
    let Some(key) = is_eval.then(|| settled_key(args)).flatten() else { return Ok(false) };
    let Some(user) = &context.shared.sessions[&context.client].user else { return Ok(false) };
    let writes = COMMAND_TABLE.all_with_subcommands().filter(|it| it.may_write());
    user.may_write(key, &Vec::from_iter(writes.map(|it| it.id)), context.meter)
}

fn evalsha(txn: &mut CommandTxn, args: RequestArgs, access: ScriptAccess) -> CommandResult {
    if let Some(outcome) = txn.fork_outcome() {
        return txn.commit_fork(&outcome, None);
    }
    let digest = ScriptDigest::parse(&args[1])?;
    run(digest, parse_call(args, access)?, txn)
}

/// A script can write, and then fail in the very words of a node's refusal. So a gateway, or a client with a ticket,
/// is told whose words they are.
fn run(digest: ScriptDigest, call: ScriptCall<'_>, txn: &mut CommandTxn) -> CommandResult {
    let marks = txn.marks_script_errors;
    if marks == ScriptErrorMarks::None || !txn.scripts.borrow().has(digest) {
        return script_runner::run(digest, call, txn);
    }
    let start = txn.reply.mark();
    match script_runner::run(digest, call, txn) {
        Ok(()) => {
            if let [b'-', error @ ..] = txn.reply.written_since(start) {
                let marked = [b"-", marks.prefix_of(error).as_bytes(), error].concat();
                txn.reply.rewind(start);
                txn.reply.raw(&marked);
            }
            Ok(())
        }
        Err(CommandFailure::Reply(error)) => {
            fail(format!("{}{error}", marks.prefix_of(error.as_bytes())))
        }
        // No script can catch or forge that refusal.
        Err(CommandFailure::LimitExceeded(error))
            if marks == ScriptErrorMarks::All && error != UNDECLARED =>
        {
            exceed(format!("{SCRIPT_ERROR_PREFIX}{error}"))
        }
        Err(failure) => Err(failure),
    }
}

fn parse_call(args: RequestArgs<'_>, access: ScriptAccess) -> CommandResult<ScriptCall<'_>> {
    let words = args.skip(3);
    match usize::try_from(args[2].integer()?) {
        Err(_) => fail("ERR Number of keys can't be negative"),
        Ok(keys) if keys > words.len() => {
            fail("ERR Number of keys can't be greater than number of args")
        }
        Ok(keys) => Ok(ScriptCall { words, keys, access }),
    }
}

fn load(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let digest = script_runner::load(&args[2], txn)?;
    txn.reply.bulk(digest.as_str());
    Ok(())
}

fn exists(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let scripts = txn.scripts.borrow();
    txn.reply.array(args.len() - 2);
    for word in args.skip(2).iter() {
        txn.reply.integer(ScriptDigest::parse(word).is_ok_and(|digest| scripts.has(digest)).into());
    }
    Ok(())
}

fn flush(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    if args.len() > 3
        || args.get(2).is_some_and(|mode| !mode.is_keyword("sync") && !mode.is_keyword("async"))
    {
        return fail("ERR SCRIPT FLUSH only support SYNC|ASYNC option");
    }
    context.shared.scripts.get_mut().flush();
    context.reply.ok();
    Ok(())
}

fn kill(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    let link = context.shared.observers.long.script_link();
    link.ok_or("NOTBUSY No scripts in execution right now.")?
        .stop("ERR Script killed by user with SCRIPT KILL, and rolled back");
    context.reply.ok();
    Ok(())
}
