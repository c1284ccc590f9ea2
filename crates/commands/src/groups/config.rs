//! `CONFIG`. What it sets is in the map, and so holds for the whole cluster.

use cluster::{ClusterConfig, ConfigChange, KeyEventFlags};
use resp::RequestArgs;

use super::introspection::help;
use super::server::max_memory;
use crate::arg::ArgExt;
use crate::failure::{CommandFailure, CommandResult, NOT_FORMED, SYNTAX, fail};
use crate::glob::GlobPattern;
use crate::host::{Hold, HostError};
use crate::request::CommandFlag::NoMulti;
use crate::request::{CommandSpec, RequestContext, container, node};
use crate::statistics::StatsBaseline;

pub const COMMANDS: &[CommandSpec] = &[container("config", CONFIG, "Reads and changes settings.")];

const KEY_EVENTS: &str = "notify-keyspace-events";
const FOR_ALL_NODES: &[&str] = &["request_policy:all_nodes", "response_policy:all_succeeded"];
const UNCONFIRMED: &str = "TRYAGAIN no controller has confirmed the change, which may yet take effect: see `stripewell status`";

const CONFIG: &[CommandSpec] = &[
    node("config|get", -3, &[], get, "Returns the settings that match.")
        .admin()
        .with_difference("Has only those that can be set, and the few that stock tools ask for."),
    node("config|set", -4, &[NoMulti], set, "Changes settings.")
        .admin()
        .tips(FOR_ALL_NODES)
        .with_difference("Sets only [`notify-keyspace-events`](../messaging.md#events-of-keys), [those of eviction](../eviction.md) and [a few others](../diagnosing.md#settings). A change holds for the whole cluster, and outlasts restarts."),
    node("config|resetstat", 2, &[NoMulti], reset_statistics, "Sets this node's counts in `INFO` back to 0.")
        .admin()
        .tips(FOR_ALL_NODES)
        .with_difference("Leaves Stripewell's own fields alone, and its metrics."),
    node("config|help", 2, &[], help, "Lists the subcommands."),
];

fn get(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let of_cluster = context.host.map().map(|map| &map.settings);
    let mut unmatched = vec![
        ("appendonly", "no".to_owned()),
        ("cluster-enabled", "yes".to_owned()),
        ("cluster-require-full-coverage", "no".to_owned()),
        ("databases", "1".to_owned()),
        ("latency-tracking", "yes".to_owned()),
        ("maxclients", context.host.counters().max_clients.to_string()),
        ("maxmemory", max_memory(context).to_string()),
        (KEY_EVENTS, of_cluster.map(|it| it.key_events.flags).unwrap_or_default().to_string()),
        ("proto-max-bulk-len", keyspace::MAX_STRING_BYTES.to_string()),
        ("save", String::new()),
    ];
    unmatched.extend(of_cluster.map(|it| it.config.clone()).unwrap_or_default().values());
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

fn failed(name: &str, why: &str) -> String {
    format!("ERR CONFIG SET failed (possibly related to argument '{name}') - {why}")
}

/// Each setting that a request names, with its value.
fn parse_values(args: RequestArgs) -> CommandResult<Vec<(String, String)>> {
    if !args.len().is_multiple_of(2) {
        return fail(SYNTAX);
    }
    let known = ClusterConfig::default().values();
    let mut values = Vec::new();
    for (word, value) in args.skip(2).pairs() {
        let mut names = known.iter().map(|(name, _)| *name).chain([KEY_EVENTS]);
        let Some(name) = names.find(|name| word.is_keyword(name)) else {
            return fail(format!(
                "ERR Unknown option or number of arguments for CONFIG SET - '{}'",
                word.excerpt()
            ));
        };
        if values.iter().any(|(earlier, _)| earlier == name) {
            return fail(failed(name, "duplicate parameter"));
        }
        let value = str::from_utf8(value).map_err(|_| failed(name, "the value is not UTF-8"))?;
        values.push((name.to_owned(), value.to_owned()));
    }
    Ok(values)
}

/// The request waits until the map shows its values.
fn set(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let mut values = parse_values(args)?;
    let parse_flags = |(_, text): (String, String)| {
        KeyEventFlags::parse(text.as_bytes()).ok_or_else(|| {
            failed(KEY_EVENTS, "Invalid event class character. Use 'Ag$lshzxeKEtmdn'.")
        })
    };
    let flags =
        values.extract_if(.., |it| it.0 == KEY_EVENTS).next().map(parse_flags).transpose()?;
    context.await_map()?;
    let settings = &context.host.map().ok_or(NOT_FORMED)?.settings;
    let mut wanted = settings.config.clone();
    for (name, value) in &values {
        wanted.set(name, value).map_err(|why| failed(name, &why))?;
    }
    let check = wanted.eviction.check_after(&settings.config.eviction);
    check.map_err(|why| failed("maxmemory-policy", &why))?;
    if wanted != settings.config {
        if !context.host.hold(Hold::Map) {
            return fail(UNCONFIRMED);
        }
        // The values go as they will be shown, so that a padded number cannot make the message long.
        let named =
            wanted.values().into_iter().filter(|it| values.iter().any(|(name, _)| name == it.0));
        let values = named.map(|(name, value)| (name.to_owned(), value)).collect();
        context.shared.wanted_config =
            Some(ConfigChange { values, revision: Some(wanted.revision) });
        return Err(CommandFailure::Wait);
    }
    if let Some(flags) = flags.filter(|flags| *flags != settings.key_events.flags) {
        return Err(match context.host.change_key_event_flags(flags) {
            HostError::Refused(error) => error.into(),
            _ => CommandFailure::Wait,
        });
    }
    context.reply.ok();
    Ok(())
}

fn reset_statistics(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    let shared = &mut *context.shared;
    shared.baseline = StatsBaseline {
        calls: shared.baseline.calls + shared.observers.stats.calls(),
        connections: shared.connections,
        host: context.host.counters(),
    };
    shared.observers.stats.reset();
    shared.observers.monitor.dropped_lines = 0;
    shared.access.denials.get_mut().totals = Default::default();
    shared.errors = 0;
    context.reply.ok();
    Ok(())
}
