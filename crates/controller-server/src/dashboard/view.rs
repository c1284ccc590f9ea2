//! The JSON that the page fetches each second: a trimmed [`ClusterStatus`], and its recent history.

use std::collections::VecDeque;

use cluster::ClockReading;
use serde::Serialize;
use serde_json::{Value, json};
use status::format::{self, NodeCondition, RepairProgress};
use status::{ClusterStatus, DepartedNode, Health, NodeStatus};

/// One point of the charts.
#[derive(Clone, Copy, Serialize)]
pub struct TrendSample {
    unix_s: u64,
    health: Health,
    reads_per_s: u64,
    writes_per_s: u64,
    refusals_per_s: u64,
    read_p99_us: Option<u64>,
    write_p99_us: Option<u64>,
    repair_bytes_per_s: u64,
}

impl TrendSample {
    pub fn of(
        ClusterStatus { health, traffic, repair, .. }: &ClusterStatus,
        now: ClockReading,
    ) -> Self {
        Self {
            unix_s: now.unix_us / 1_000_000,
            health: *health,
            reads_per_s: traffic.reads_per_s,
            writes_per_s: traffic.writes_per_s,
            refusals_per_s: traffic.refusals_per_s,
            read_p99_us: traffic.read_latency.map(|it| it.p99_us),
            write_p99_us: traffic.write_latency.map(|it| it.p99_us),
            repair_bytes_per_s: repair.bytes_per_s,
        }
    }
}

pub fn render(status: &ClusterStatus, trend: &VecDeque<TrendSample>) -> String {
    let lost = (!status.lost_slots.is_empty())
        .then(|| format!("Refused slots: {}", format::slots(&status.lost_slots, 24)));
    let voters = status.describe_missing_voters();
    let view = json!({
        "health": status.health,
        "verdict": format::headline(status),
        "summary": status.summary,
        "warnings": lost.iter().chain(&status.suspended_reason).chain(&voters).chain(&status.public_warnings()).collect::<Vec<_>>(),
        "cluster": status.cluster,
        "code": status.code,
        "slack": status.slack,
        "terms": format::explain_terms(status),
        "nodes": status.nodes.iter().map(tile).collect::<Vec<_>>(),
        "departed": status.departed.iter().map(departed_tile).collect::<Vec<_>>(),
        "stripes": status.stripes.iter().filter(|it| it.is_in_use()).map(|it| (it.health, it.slack, it.moving)).collect::<Vec<_>>(),
        "repair": RepairProgress::of(status),
        "catch_up": format::catch_up_facts(status),
        "backup": status.backup.as_ref().map(|backup| json!({
            "url": backup.url,
            "lag": backup.describe_lag(),
            "is_in_trouble": backup.is_in_trouble(),
        })),
        "memory": status.memory,
        "fullest": format::fullest_node(status).zip(format::fill_percent(status)),
        "compression": status.compression.describe(),
        "traffic": status.traffic,
        "trend": trend,
    });
    view.to_string()
}

fn departed_tile(node: &DepartedNode) -> Value {
    json!({
        "address": node.address,
        "location": format::location(&node.host, node.rack.as_deref()),
        "condition": NodeCondition::Dead.name(),
        "away": format::seconds(node.away_s),
    })
}

fn tile(node: &NodeStatus) -> Value {
    json!({
        "address": node.address,
        "location": format::location(&node.host, node.rack.as_deref()),
        "pod": node.pod,
        "condition": NodeCondition::of(node).name(),
        "lanes": node.lanes(),
        "unfinished_lanes": node.unfinished_lanes,
        "catching_up_lanes": node.catching_up_lanes,
        "keeps_lanes": node.keeps_lanes,
        "unkept_lanes": node.unkept_lanes(),
        "resident": node.stats.as_ref().filter(|_| node.living).map(|it| it.memory.resident),
        "fill_percent": node.fill_percent(),
        "requests_per_s": node.traffic.reads_per_s + node.traffic.writes_per_s,
    })
}
