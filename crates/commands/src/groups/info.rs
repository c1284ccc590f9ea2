//! `INFO`.

use std::fmt::{Display, Write};

use cluster::{CpuTimes, NodeStats};
use resp::RequestArgs;

use super::server::max_memory;
use crate::arg::ArgExt;
use crate::blocked::Awaited;
use crate::failure::CommandResult;
use crate::observers::TxnObservers;
use crate::pubsub::TopicKind;
use crate::request::{CommandSpec, RequestContext, node};
use crate::settings::REDIS_VERSION;
use crate::statistics::CommandStats;
use crate::topology::{node_name, split_address};

pub const COMMANDS: &[CommandSpec] = &[node("info", -1, &[], info, "Describes the node.")
    .dangerous()
    .tips(&["request_policy:all_shards", "response_policy:special"])
    .with_difference("Has fewer fields. See [what is timed](../diagnosing.md#latency) for `commandstats` and `latencystats`. `INFO memory` adds the node's records, index, holes, parity and buffers, and `mem_warning` if its data cannot stay under 1.7x.")];

type SectionFn = fn(&mut InfoWriter, &RequestContext, &NodeStats);

/// These are left out unless they are asked for.
const LONG_SECTIONS: [&str; 2] = ["Commandstats", "Latencystats"];
const SECTIONS: &[(&str, SectionFn)] = &[
    ("Server", server),
    ("Clients", clients),
    ("Memory", memory),
    ("Persistence", persistence),
    ("Stats", stats),
    ("Replication", replication),
    ("CPU", cpu),
    ("Commandstats", commandstats),
    ("Errorstats", errorstats),
    ("Latencystats", latencystats),
    ("Cluster", cluster),
    ("Keyspace", keyspace),
];

#[derive(Default)]
struct InfoWriter(String);

impl InfoWriter {
    fn heading(&mut self, title: &str) {
        let gap = if self.0.is_empty() { "" } else { "\r\n" };
        let _ = write!(self.0, "{gap}# {title}\r\n");
    }

    fn field(&mut self, name: &str, value: impl Display) {
        let _ = write!(self.0, "{name}:{value}\r\n");
    }
}

fn info(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let asked = |name: &str| args.skip(1).iter().any(|word| word.is_keyword(name));
    let (everything, usual) =
        (asked("all") || asked("everything"), args.len() == 1 || asked("default"));
    let is_wanted =
        |title| everything || (usual && !LONG_SECTIONS.contains(&title)) || asked(title);
    let (stats, mut report) = (context.host.stats(), InfoWriter::default());
    for (title, fill) in SECTIONS.iter().filter(|(title, _)| is_wanted(title)) {
        report.heading(title);
        fill(&mut report, context, &stats);
    }
    context.reply.verbatim(&report.0);
    Ok(())
}

fn server(report: &mut InfoWriter, context: &RequestContext, stats: &NodeStats) {
    report.field("redis_version", REDIS_VERSION);
    report.field("stripewell_version", &stats.build);
    report.field("redis_mode", "cluster");
    report.field("arch_bits", usize::BITS);
    report.field("process_id", context.shared.settings.process_id);
    report.field("run_id", node_name(context.host.id()));
    if let Some(member) = context.host.map().and_then(|map| map.members.get(&context.host.id())) {
        report.field("tcp_port", split_address(&member.profile.client_address).1);
    }
    report.field("server_time_usec", context.now_us);
    report.field("uptime_in_seconds", stats.uptime_s);
    report.field("uptime_in_days", stats.uptime_s / 86_400);
}

fn clients(report: &mut InfoWriter, context: &RequestContext, _: &NodeStats) {
    report.field("connected_clients", context.shared.sessions.len());
    report.field("maxclients", context.host.counters().max_clients);
    let [input_bytes, output_bytes] = context.host.counters().largest_buffer_bytes;
    report.field("client_recent_max_input_buffer", input_bytes);
    report.field("client_recent_max_output_buffer", output_bytes);
    report.field("monitor_clients", context.shared.observers.monitor.monitors().len());
    let blocked = &context.shared.observers.blocked;
    report.field("blocked_clients", blocked.len());
    report.field("total_blocking_keys", blocked.key_count(|_| true));
    report.field(
        "total_blocking_keys_on_nokey",
        blocked.key_count(|it| matches!(it, Awaited::GroupEntries(_))),
    );
    report
        .field("pubsub_clients", context.shared.observers.pubsub.subscriptions.subscribers().len());
    report.field("tracking_clients", context.shared.observers.tracker.counts()[0]);
}

fn memory(
    report: &mut InfoWriter,
    context: &RequestContext,
    NodeStats { memory, compression, lane_bytes, .. }: &NodeStats,
) {
    let used = memory.records + memory.index + memory.holes + memory.parity + memory.buffers;
    report.field("used_memory", used);
    report.field("used_memory_human", format_args!("{:.2}M", used as f64 / f64::from(1 << 20)));
    report.field("used_memory_rss", memory.resident);
    report.field("used_memory_dataset", memory.records);
    report.field(
        "mem_fragmentation_ratio",
        format_args!("{:.2}", memory.resident as f64 / used.max(1) as f64),
    );
    report.field("maxmemory", max_memory(context));
    let policy = context.host.map().map(|map| map.settings.config.eviction.policy);
    report.field("maxmemory_policy", policy.unwrap_or_default().name());
    report.field("mem_raw", memory.raw);
    report.field("mem_compression_saved", compression.saved_bytes);
    report.field("mem_dictionaries", compression.dictionary_bytes);
    report.field("mem_records", memory.records);
    report.field("mem_index", memory.index);
    report.field("mem_holes", memory.holes);
    report.field("mem_parity", memory.parity);
    report.field("mem_buffers", memory.buffers);
    report.field("mem_tracking", context.shared.observers.tracker.held_bytes());
    report.field("mem_dormant", memory.dormant);
    report.field("mem_state_files", memory.state_files);
    if let Some(room) = memory.room {
        report.field("mem_room", room);
    }
    if memory.raw > 0 {
        report.field(
            "mem_rss_over_raw",
            format_args!("{:.3}", memory.resident as f64 / memory.raw as f64),
        );
    }
    let Some(code) = context.host.map().map(|map| map.code) else { return };
    let data_lanes = lane_bytes.iter().filter(|(lane, _)| lane.place < code.k).count();
    if let Some(warning) = status::memory_warning(memory, code, data_lanes as u64) {
        report.field("mem_warning", warning);
    }
}

fn persistence(report: &mut InfoWriter, _: &RequestContext, _: &NodeStats) {
    report.field("loading", 0);
    report.field("aof_enabled", 0);
}

fn stats(report: &mut InfoWriter, context: &RequestContext, stats: &NodeStats) {
    let (counters, TxnObservers { stats: requests, tracker, .. }) =
        (context.host.counters(), &context.shared.observers);
    let [_, tracked_reads, tracked_prefixes] = tracker.counts();
    let (before, [calls_per_s, input_per_s, output_per_s]) =
        (&context.shared.baseline, context.shared.rates.per_second);
    report.field("total_connections_received", context.shared.connections - before.connections);
    report.field("total_commands_processed", requests.calls());
    report.field("instantaneous_ops_per_sec", calls_per_s.round());
    report.field("total_net_input_bytes", counters.input_bytes - before.host.input_bytes);
    report.field("total_net_output_bytes", counters.output_bytes - before.host.output_bytes);
    report.field("instantaneous_input_kbps", format_args!("{:.2}", input_per_s / 1024.0));
    report.field("instantaneous_output_kbps", format_args!("{:.2}", output_per_s / 1024.0));
    report.field(
        "rejected_connections",
        counters.rejected_connections - before.host.rejected_connections,
    );
    report.field("expired_keys", counters.expired_keys.saturating_sub(before.host.expired_keys));
    report.field("evicted_keys", counters.evicted_keys.saturating_sub(before.host.evicted_keys));
    report.field("keyspace_hits", requests.lookups.keys - requests.lookups.misses);
    report.field("keyspace_misses", requests.lookups.misses);
    let topics = context.shared.observers.pubsub.subscriptions.table();
    report.field("pubsub_channels", topics.count(TopicKind::Channel));
    report.field("pubsub_patterns", topics.count(TopicKind::Pattern));
    report.field("pubsubshard_channels", topics.count(TopicKind::ShardChannel));
    report.field("tracking_total_items", tracked_reads);
    report.field("tracking_total_prefixes", tracked_prefixes);
    report.field("tracking_evictions", tracker.evictions);
    report.field("total_error_replies", context.shared.errors);
    for (reason, count) in
        ["auth", "cmd", "key", "channel"].iter().zip(context.shared.access.denials.borrow().totals)
    {
        report.field(&format!("acl_access_denied_{reason}"), count);
    }
    report.field("monitor_dropped_lines", context.shared.observers.monitor.dropped_lines);
    report.field("key_reads", stats.reads.count());
    report.field("key_writes", stats.writes.count());
    report.field("key_refusals", stats.refusals);
    report.field("repair_pending_bytes", stats.repair_pending_bytes);
    report.field("repair_done_bytes", stats.repair_done_bytes);
    report.field("unkept_lanes", stats.unkept_lanes);
    report.field("damaged_data_pages", stats.damaged_data_pages);
    report.field("damaged_parity_pages", stats.damaged_parity_pages);
}

fn replication(report: &mut InfoWriter, _: &RequestContext, _: &NodeStats) {
    report.field("role", "master");
    report.field("connected_slaves", 0);
    report.field("master_repl_offset", 0);
}

fn cpu(report: &mut InfoWriter, context: &RequestContext, _: &NodeStats) {
    let CpuTimes { system, user } = context.host.counters().cpu;
    report.field("used_cpu_sys", format_args!("{:.6}", system.as_secs_f64()));
    report.field("used_cpu_user", format_args!("{:.6}", user.as_secs_f64()));
}

fn commandstats(report: &mut InfoWriter, context: &RequestContext, _: &NodeStats) {
    let all =
        context.shared.table.all_with_subcommands().zip(&context.shared.observers.stats.commands);
    for (command, stats) in all.filter(|(_, stats)| stats.calls + stats.rejected_calls > 0) {
        let CommandStats { calls, rejected_calls, failed_calls, total_us, .. } = stats;
        let mean_us = *total_us as f64 / (*calls).max(1) as f64;
        report.field(
            &format!("cmdstat_{}", command.name),
            format_args!(
                "calls={calls},usec={total_us},usec_per_call={mean_us:.2},\
                 rejected_calls={rejected_calls},failed_calls={failed_calls}"
            ),
        );
    }
}

fn latencystats(report: &mut InfoWriter, context: &RequestContext, _: &NodeStats) {
    let latencies = &context.shared.observers.stats.latencies;
    for (command, times) in context.shared.table.all_with_subcommands().zip(latencies) {
        if let [Some(p50), Some(p99), Some(p999)] =
            [50.0, 99.0, 99.9].map(|it| times.percentile_us(it))
        {
            report.field(
                &format!("latency_percentiles_usec_{}", command.name),
                format_args!("p50={p50}.000,p99={p99}.000,p99.9={p999}.000"),
            );
        }
    }
}

fn errorstats(report: &mut InfoWriter, context: &RequestContext, _: &NodeStats) {
    for (code, count) in &context.shared.observers.stats.errors_by_code {
        report.field(&format!("errorstat_{code}"), format_args!("count={count}"));
    }
}

fn cluster(report: &mut InfoWriter, context: &RequestContext, stats: &NodeStats) {
    report.field("cluster_enabled", 1);
    if let Some(map) = context.host.map() {
        report.field("code", format_args!("{}+{}", map.code.k, map.code.m));
        report.field("map_version", map.version());
    }
    report.field("lanes", stats.lane_bytes.len());
    report.field("controllers_heard", stats.controllers_heard);
}

fn keyspace(
    report: &mut InfoWriter,
    _: &RequestContext,
    NodeStats { keys, expiring_keys, .. }: &NodeStats,
) {
    if *keys > 0 {
        report.field("db0", format_args!("keys={keys},expires={expiring_keys},avg_ttl=0"));
    }
}
