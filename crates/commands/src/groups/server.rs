//! Commands that report on the node: its time, role, configuration, memory and slow log.

use cluster::KeyEventFlags;
use resp::RequestArgs;

use super::introspection::help;
use crate::arg::ArgExt;
use crate::failure::{CommandFailure, CommandResult, NOT_FORMED, SYNTAX, fail};
use crate::glob::GlobPattern;
use crate::host::HostError;
use crate::request::CommandFlag::{Fast, NoMulti, Read};
use crate::request::{CommandSpec, CommandTxn, KeySpec, RequestContext, container, data, node};
use crate::slowlog;

pub const COMMANDS: &[CommandSpec] = &[
    data("time", 1, &[Fast], time, "Returns the node's clock.").keyless(),
    node("role", 1, &[Fast], role, "Says that the node is a master without replicas.").admin(),
    container("config", CONFIG, "Reads and changes settings."),
    container("memory", MEMORY, "Measures memory."),
    container("slowlog", SLOWLOG, "Lists slow commands."),
];

const KEY_EVENTS: &str = "notify-keyspace-events";

const CONFIG: &[CommandSpec] = &[
    node("config|get", -3, &[], config_get, "Returns the settings that match.")
        .admin()
        .with_difference("Has only the few that stock tools ask for."),
    node("config|set", -4, &[NoMulti], config_set, "Chooses which events of keys are announced.")
        .admin()
        .tips(&["request_policy:all_nodes", "response_policy:all_succeeded"])
        .with_difference("Sets only `notify-keyspace-events`, and does so [for the whole cluster](../messaging.md#events-of-keys)."),
    node("config|help", 2, &[], help, "Lists the subcommands."),
];

const MEMORY: &[CommandSpec] = &[
    data("memory|usage", -3, &[Read], memory_usage, "Returns the bytes that a key takes.")
        .keys(KeySpec::At(2))
        .with_difference("Counts its record and its share of the index, but not parity."),
    node("memory|help", 2, &[], help, "Lists the subcommands."),
];

const SLOWLOG: &[CommandSpec] = &[
    node("slowlog|get", -2, &[], slowlog_get, "Returns the latest commands that took over 10 ms.")
        .admin()
        .with_difference(
            "Commands flagged `fast` are not timed, and waiting for parities does not count.",
        ),
    node("slowlog|len", 2, &[], slowlog_len, "Counts them.").admin(),
    node("slowlog|reset", 2, &[], slowlog_reset, "Forgets them.").admin(),
    node("slowlog|help", 2, &[], help, "Lists the subcommands."),
];

fn time(txn: &mut CommandTxn, _: RequestArgs) -> CommandResult {
    // A script may wait for the time to pass.
    let now_us = match txn.meter.fork() {
        Some(fork) => fork.now_us(),
        None => txn.keys.observers.long.locked_at_us.unwrap_or(txn.now_us),
    };
    txn.reply.bulks(&[now_us / 1_000_000, now_us % 1_000_000].map(|part| part.to_string()));
    Ok(())
}

fn role(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    context.reply.array(3);
    context.reply.bulk("master");
    context.reply.integer(0);
    context.reply.array(0);
    Ok(())
}

/// The bound on this node's memory, or 0.
pub fn max_memory(context: &RequestContext) -> u64 {
    let member = context.host.map().and_then(|map| map.members.get(&context.host.id()));
    member.and_then(|member| member.profile.memory_bytes).unwrap_or(0)
}

fn config_get(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let key_event_flags = context.host.map().map(|map| map.settings.key_events.flags);
    let mut unmatched = vec![
        ("appendonly", "no".to_owned()),
        ("cluster-enabled", "yes".to_owned()),
        ("cluster-require-full-coverage", "no".to_owned()),
        ("databases", "1".to_owned()),
        ("maxclients", context.host.counters().max_clients.to_string()),
        ("maxmemory", max_memory(context).to_string()),
        ("maxmemory-policy", "noeviction".to_owned()),
        (KEY_EVENTS, key_event_flags.unwrap_or_default().to_string()),
        ("proto-max-bulk-len", keyspace::MAX_STRING_BYTES.to_string()),
        ("save", String::new()),
        ("slowlog-log-slower-than", slowlog::THRESHOLD_US.to_string()),
        ("slowlog-max-len", slowlog::MAX_ENTRIES.to_string()),
        ("timeout", "0".to_owned()),
    ];
    let mut settings = Vec::new();
    for pattern in args.skip(2).iter().map(<[u8]>::to_ascii_lowercase) {
        let pattern = GlobPattern::new(&pattern)?;
        for index in (0..unmatched.len()).rev() {
            if pattern.matches(unmatched[index].0.as_bytes(), context.meter)? {
                settings.push(unmatched.remove(index));
            }
        }
    }
    settings.sort_unstable();
    context.reply.map(settings.len());
    settings.iter().for_each(|(name, value)| context.reply.key(name).bulk(value));
    Ok(())
}

fn config_set(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let failed = |why: &str| {
        format!("ERR CONFIG SET failed (possibly related to argument '{KEY_EVENTS}') - {why}")
    };
    if !args.len().is_multiple_of(2) {
        return fail(SYNTAX);
    }
    if let Some((name, _)) = args.skip(2).pairs().find(|(name, _)| !name.is_keyword(KEY_EVENTS)) {
        return fail(format!(
            "ERR Unknown option or number of arguments for CONFIG SET - '{}'",
            name.excerpt()
        ));
    }
    if args.len() > 4 {
        return fail(failed("duplicate parameter"));
    }
    let flags = KeyEventFlags::parse(&args[3])
        .ok_or_else(|| failed("Invalid event class character. Use 'Ag$lshzxeKEtmdn'."))?;
    context.await_map()?;
    let settings = &context.host.map().ok_or(NOT_FORMED)?.settings;
    if settings.key_events.flags == flags {
        context.reply.ok();
        return Ok(());
    }
    Err(match context.host.change_key_event_flags(flags) {
        HostError::Refused(error) => error.into(),
        _ => CommandFailure::Wait,
    })
}

fn memory_usage(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    for (name, samples) in args.skip(3).pairs() {
        if !name.is_keyword("samples") || samples.integer()? < 0 {
            return fail(SYNTAX);
        }
    }
    if args.len().is_multiple_of(2) {
        return fail(SYNTAX);
    }
    match txn.keys.footprint(&args[2])? {
        Some(bytes) => txn.reply.integer(bytes as i64),
        None => txn.reply.null(),
    }
    Ok(())
}

fn slowlog_get(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let most = match args.get(2).map_or(Some(10), resp::parse_integer) {
        _ if args.len() > 3 => return fail(SYNTAX),
        Some(most @ -1..) => usize::try_from(most).unwrap_or(usize::MAX),
        _ => return fail("ERR count should be greater than or equal to -1"),
    };
    let entries = context.shared.slowlog.entries.iter().take(most);
    context.reply.array(entries.len());
    entries.for_each(|entry| entry.write(&mut context.reply));
    Ok(())
}

fn slowlog_len(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    context.reply.count(context.shared.slowlog.entries.len());
    Ok(())
}

fn slowlog_reset(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    context.shared.slowlog.entries.clear();
    context.reply.ok();
    Ok(())
}
