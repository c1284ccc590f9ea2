//! Commands that report on the node: its time, role, configuration, memory and slow log.

use resp::RequestArgs;

use super::introspection::help;
use crate::arg::ArgExt;
use crate::failure::{CommandResult, SYNTAX, fail};
use crate::glob::GlobPattern;
use crate::request::CommandFlag::{Fast, Read};
use crate::request::{CommandSpec, CommandTxn, KeySpec, RequestContext, container, data, node};
use crate::slowlog;

pub const COMMANDS: &[CommandSpec] = &[
    data("time", 1, &[Fast], time, "Returns the node's clock.").keyless(),
    node("role", 1, &[Fast], role, "Says that the node is a master without replicas.").admin(),
    container("config", CONFIG, "Reads settings."),
    container("memory", MEMORY, "Measures memory."),
    container("slowlog", SLOWLOG, "Lists slow commands."),
];

const CONFIG: &[CommandSpec] = &[
    node("config|get", -3, &[], config_get, "Returns the settings that match.")
        .admin()
        .with_difference("Has only the few that stock tools ask for. None can be set."),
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
    txn.reply.bulks(&[txn.now_us / 1_000_000, txn.now_us % 1_000_000].map(|part| part.to_string()));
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
    let mut unmatched = vec![
        ("appendonly", "no".to_owned()),
        ("cluster-enabled", "yes".to_owned()),
        ("cluster-require-full-coverage", "no".to_owned()),
        ("databases", "1".to_owned()),
        ("maxclients", context.host.counters().max_clients.to_string()),
        ("maxmemory", max_memory(context).to_string()),
        ("maxmemory-policy", "noeviction".to_owned()),
        ("notify-keyspace-events", String::new()),
        ("proto-max-bulk-len", keyspace::MAX_VALUE_BYTES.to_string()),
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
