//! `EVAL` and `SCRIPT`. The scripts are kept and run by [`crate::lua`].

use resp::Args;

use super::introspection::help;
use crate::context::Context;
use crate::failure::{Outcome, fail};
use crate::lua::{Access, Call, Digest};
use crate::table::Flag::{NoMulti, NoScript, Read};
use crate::table::{Command, KeyWords, container, data, node};
use crate::txn::Txn;
use crate::word::Word;

pub const COMMANDS: &[Command] = &[
    data(
        "eval",
        -3,
        &[NoScript],
        |txn, args| eval(txn, args, Access::Write),
        "Runs a script, all or nothing.",
    )
    .keys(KeyWords::Counted),
    data(
        "eval_ro",
        -3,
        &[NoScript, Read],
        |txn, args| eval(txn, args, Access::Read),
        "Runs a script that may not write.",
    )
    .keys(KeyWords::Counted),
    data(
        "evalsha",
        -3,
        &[NoScript],
        |txn, args| evalsha(txn, args, Access::Write),
        "`EVAL`, by a script's SHA-1.",
    )
    .keys(KeyWords::Counted),
    data(
        "evalsha_ro",
        -3,
        &[NoScript, Read],
        |txn, args| evalsha(txn, args, Access::Read),
        "`EVAL_RO`, by a script's SHA-1.",
    )
    .keys(KeyWords::Counted),
    container("script", SUBCOMMANDS, "Manages this node's scripts."),
];

const EVERYWHERE: &[&str] = &["request_policy:all_nodes", "response_policy:all_succeeded"];

const SUBCOMMANDS: &[Command] = &[
    data("script|load", 3, &[NoScript], load, "Keeps a script, and returns its SHA-1.")
        .keyless()
        .tips(EVERYWHERE),
    data("script|exists", -3, &[NoScript], exists, "Tells which scripts this node has.")
        .keyless()
        .tips(&["request_policy:all_shards", "response_policy:agg_logical_and"]),
    node("script|flush", -2, &[NoMulti], flush, "Forgets every script.").tips(EVERYWHERE),
    node(
        "script|kill",
        2,
        &[],
        |_, _| fail("NOTBUSY No scripts in execution right now."),
        "Always says `NOTBUSY`.",
    ),
    node("script|help", 2, &[], help, "Lists the subcommands."),
];

fn eval(txn: &mut Txn, args: Args, access: Access) -> Outcome {
    let call = parse_call(args, access)?;
    let mut scripts = txn.scripts.borrow_mut();
    let digest = scripts.load(&args[1], txn)?;
    scripts.run(digest, call, txn)
}

fn evalsha(txn: &mut Txn, args: Args, access: Access) -> Outcome {
    let digest = Digest::parse(&args[1])?;
    txn.scripts.borrow_mut().run(digest, parse_call(args, access)?, txn)
}

fn parse_call(args: Args<'_>, access: Access) -> Outcome<Call<'_>> {
    let words = args.skip(3);
    match usize::try_from(args[2].integer()?) {
        Err(_) => fail("ERR Number of keys can't be negative"),
        Ok(keys) if keys > words.len() => {
            fail("ERR Number of keys can't be greater than number of args")
        }
        Ok(keys) => Ok(Call { words, keys, access }),
    }
}

fn load(txn: &mut Txn, args: Args) -> Outcome {
    let digest = txn.scripts.borrow_mut().load(&args[2], txn)?;
    txn.reply.bulk(digest.as_str());
    Ok(())
}

fn exists(txn: &mut Txn, args: Args) -> Outcome {
    let scripts = txn.scripts.borrow();
    txn.reply.array(args.len() - 2);
    for word in args.skip(2).iter() {
        txn.reply.integer(Digest::parse(word).is_ok_and(|digest| scripts.has(digest)).into());
    }
    Ok(())
}

fn flush(context: &mut Context, args: Args) -> Outcome {
    if args.len() > 3
        || args.get(2).is_some_and(|mode| !mode.is_keyword("sync") && !mode.is_keyword("async"))
    {
        return fail("ERR SCRIPT FLUSH only support SYNC|ASYNC option");
    }
    context.shared.scripts.get_mut().flush();
    context.reply.ok();
    Ok(())
}
