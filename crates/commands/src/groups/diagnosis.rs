//! `MONITOR`, `SLOWLOG` and `LATENCY`: what the node runs, and how long that takes.

use resp::RequestArgs;

use super::introspection::help;
use crate::failure::{CommandResult, SYNTAX, fail};
use crate::monitor::MAX_MONITORS;
use crate::request::CommandFlag::NoMulti;
use crate::request::{CommandSpec, RequestContext, container, node};
use crate::unusual::Unusual;

pub const COMMANDS: &[CommandSpec] = &[
    node("monitor", 1, &[NoMulti], monitor, "Shows the commands that this node runs.")
        .admin()
        .with_difference("[Drops lines](../diagnosing.md#watching-commands) that its client does not take in time, and cuts long ones short."),
    container("slowlog", SLOWLOG, "Lists slow commands."),
    container("latency", LATENCY, "Tells how long commands take."),
];

const TIMES: &str = "See [what is timed](../diagnosing.md#latency).";

const SLOWLOG: &[CommandSpec] = &[
    node("slowlog|get", -2, &[], slowlog_get, "Returns the latest commands that were slow.")
        .admin()
        .with_difference(TIMES),
    node("slowlog|len", 2, &[], slowlog_len, "Counts them.").admin(),
    node("slowlog|reset", 2, &[], slowlog_reset, "Forgets them.").admin(),
    node("slowlog|help", 2, &[], help, "Lists the subcommands."),
];

const LATENCY: &[CommandSpec] = &[
    node(
        "latency|histogram",
        -2,
        &[],
        histogram,
        "Returns how many calls of each command took how long.",
    )
    .admin()
    .tips(&["nondeterministic_output", "request_policy:all_nodes", "response_policy:special"])
    .with_difference(TIMES),
    node("latency|help", 2, &[], help, "Lists the subcommands."),
];

fn monitor(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    // A gateway would take the lines for replies.
    if context.session().gateway_link.is_some() {
        return fail("ERR MONITOR does not work through a gateway: send it to a node");
    }
    let feed = &mut context.shared.observers.monitor;
    if !feed.has(context.client) && (feed.monitors().len() >= MAX_MONITORS) {
        return fail(format!(
            "ERR this node has {MAX_MONITORS} monitors already: see CLIENT LIST FLAGS O"
        ));
    }
    feed.add(context.client);
    context.shared.unusual.insert(Unusual::MONITORED);
    context.reply.ok();
    Ok(())
}

fn histogram(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let (table, latencies) = (context.shared.table, &context.shared.observers.stats.latencies);
    let mut is_wanted = vec![args.len() == 2; latencies.len()];
    // The name of a container stands for its subcommands.
    for command in args.skip(2).iter().filter_map(|name| table.find_by_full_name(name)) {
        command
            .subcommands
            .iter()
            .chain([command])
            .for_each(|it| is_wanted[usize::from(it.id)] = true);
    }
    let all = table.all_with_subcommands().zip(latencies);
    let shown = Vec::from_iter(
        all.filter(|(it, times)| is_wanted[usize::from(it.id)] && (times.calls() > 0)),
    );
    let reply = &mut context.reply;
    reply.map(shown.len());
    for (command, times) in shown {
        let totals = times.coarse_totals();
        reply.key(command.name).map(2);
        reply.key("calls").integer(times.calls().cast_signed());
        reply.key("histogram_usec").map(totals.len());
        for (micros, calls) in totals {
            reply.integer(micros.cast_signed());
            reply.integer(calls.cast_signed());
        }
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
