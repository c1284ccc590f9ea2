//! `XGROUP`: making and removing groups and consumers.

use keyspace::{GroupChanges, GroupPosition};
use resp::RequestArgs;

use super::{
    announce_consumer, parse_bound, parse_id, seen_consumer, subcommand_group, wrong_subcommand,
};
use crate::arg::ArgExt;
use crate::failure::{CommandResult, fail};
use crate::groups::introspection::help;
use crate::request::CommandFlag::{Grows, Write};
use crate::request::{CommandSpec, CommandTxn, KeySpec, container, data, node};
use crate::typed_keyspace::Stream;

pub const COMMANDS: &[CommandSpec] =
    &[container("xgroup", SUBCOMMANDS, "Manages a stream's consumer groups.")];

#[rustfmt::skip]
const SUBCOMMANDS: &[CommandSpec] = &[
    data("xgroup|create", -5, &[Write, Grows], create, "Adds a group.").keys(KeySpec::At(2)),
    data("xgroup|setid", -5, &[Write], set_id, "Sets how far a group has read.").keys(KeySpec::At(2)),
    data("xgroup|destroy", 4, &[Write], destroy, "Removes a group.").keys(KeySpec::At(2)),
    data("xgroup|createconsumer", 5, &[Write, Grows], create_consumer, "Adds a consumer.").keys(KeySpec::At(2)),
    data("xgroup|delconsumer", 5, &[Write], delete_consumer, "Removes a consumer, and what is pending for it.").keys(KeySpec::At(2)),
    node("xgroup|help", 2, &[], help, "Lists the subcommands."),
];

fn require_stream(stream: &Stream) -> CommandResult {
    if stream.exists() {
        return Ok(());
    }
    fail(
        "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use \
         the MKSTREAM option to create an empty stream automatically.",
    )
}

/// Returns what `ENTRIESREAD` says, and whether `MKSTREAM` was given.
fn parse_options(args: RequestArgs, may_make_stream: bool) -> CommandResult<(Option<u64>, bool)> {
    let (mut entries_read, mut makes_stream, mut words) = (None, false, args.skip(5).iter());
    while let Some(option) = words.next() {
        if may_make_stream && option.is_keyword("mkstream") {
            makes_stream = true;
        } else if let Some(count) = words.next().filter(|_| option.is_keyword("entriesread")) {
            entries_read = match count.integer()? {
                ..-1 => return fail("ERR value for ENTRIESREAD must be positive or -1"),
                count => count.try_into().ok(),
            };
        } else {
            return wrong_subcommand(args);
        }
    }
    Ok((entries_read, makes_stream))
}

fn create(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (entries_read, makes_stream) = parse_options(args, true)?;
    txn.keys.edit_stream(&args[2], |stream| {
        if !makes_stream {
            require_stream(stream)?;
        }
        if args.len() > 8 {
            return wrong_subcommand(args);
        }
        let last_id = if &args[4] == b"$" { stream.state().last_id } else { parse_id(&args[4])? };
        if stream.group(&args[3])?.is_some() {
            return fail("BUSYGROUP Consumer Group name already exists");
        }
        stream.create_group(&args[3], GroupPosition { last_id, entries_read })
    })?;
    txn.name_event("xgroup-create", &args[2]);
    txn.reply.ok();
    Ok(())
}

fn set_id(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (entries_read, _) = parse_options(args, false)?;
    txn.keys.edit_stream(&args[2], |stream| {
        require_stream(stream)?;
        let mut group = subcommand_group(stream, args)?;
        if args.len() > 7 {
            return wrong_subcommand(args);
        }
        let last_id =
            if &args[4] == b"$" { stream.state().last_id } else { parse_bound(&args[4], 0)? };
        group.position = GroupPosition { last_id, entries_read };
        let mut changes = GroupChanges::new(&group);
        changes.update_group(&group);
        stream.apply(changes)
    })?;
    txn.name_event("xgroup-setid", &args[2]);
    txn.reply.ok();
    Ok(())
}

fn destroy(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let existed = txn.keys.edit_stream(&args[2], |stream| {
        require_stream(stream)?;
        let Some(group) = stream.group(&args[3])? else { return Ok(false) };
        stream.remove_group(&group).map(|()| true)
    })?;
    if existed {
        txn.name_event("xgroup-destroy", &args[2]);
    }
    txn.reply.integer(existed.into());
    Ok(())
}

fn create_consumer(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let now_ms = txn.now_us / 1000;
    let (_, is_new) = txn.keys.edit_stream(&args[2], |stream| {
        require_stream(stream)?;
        seen_consumer(stream, &subcommand_group(stream, args)?, &args[4], now_ms)
    })?;
    announce_consumer(txn, &args[2], is_new);
    txn.reply.integer(is_new.into());
    Ok(())
}

fn delete_consumer(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let pending = txn.keys.edit_stream(&args[2], |stream| {
        require_stream(stream)?;
        let group = subcommand_group(stream, args)?;
        let consumer = stream.consumer(&group, &args[4])?;
        consumer.map(|consumer| stream.remove_consumer(&group, &consumer)).transpose()
    })?;
    if pending.is_some() {
        txn.name_event("xgroup-delconsumer", &args[2]);
    }
    txn.reply.count(pending.unwrap_or(0));
    Ok(())
}
