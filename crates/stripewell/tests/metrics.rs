//! The metrics of nodes and controllers, and the alerts in deploy/ that are written against them.

use std::process::Command;

use cluster::{BackupStats, MemoryUsage, MonoTime, NodeStats, SlowPart, Slowness};
use controller_server::metrics::{StoreStats, of_controller};
use node_server::metrics::of_node;
use status::{BackupStatus, ClusterStatus, MemoryStatus};
use testkit::samples;

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

fn deployed(name: &str) -> String {
    std::fs::read_to_string(format!("{DEPLOY}/{name}")).unwrap()
}

fn troubled_cluster() -> String {
    let memory =
        MemoryStatus { ratio: Some(1.5), ratio_is_meaningful: true, ..MemoryStatus::default() };
    let mut map = samples::troubled(samples::map(8, 8), 1);
    let slow = map.members.values_mut().last().unwrap();
    slow.slowness =
        Some(Slowness { wait_ms: 100, part: SlowPart::Network, stage: Default::default() });
    let status = ClusterStatus {
        memory,
        backup: Some(BackupStatus {
            lag_ms: Some(1500),
            checked_ms_ago: Some(7000),
            confirmed_lag_ms: Some(8500),
            ..BackupStatus::default()
        }),
        import: Some(status::ImportStatus {
            source: "redis1:6379".into(),
            phase: cluster::ImportPhase::Following,
            shards: vec![cluster::ShardProgress {
                state: cluster::ShardState::Streaming,
                ..Default::default()
            }],
        }),
        broken_links: vec![status::BrokenLink {
            hosts: ["host1".into(), "host2".into()],
            relays: vec!["host3".into()],
        }],
        ..ClusterStatus::of_map(&map)
    };
    of_controller(&status, &StoreStats::default(), MonoTime(0))
}

/// A node that has every optional metric.
fn full_node() -> String {
    let memory = MemoryUsage { room: Some(1), ..MemoryUsage::default() };
    of_node(
        &NodeStats { memory, backup: Some(BackupStats::default()), ..NodeStats::default() },
        0,
        true,
    )
}

#[test]
fn the_alerts_pass_promtool_and_each_has_a_test() {
    for words in [["check", "rules", "alerts.yml"], ["test", "rules", "alerts.test.yml"]] {
        let output = Command::new("promtool").args(words).current_dir(DEPLOY).output();
        let output = output.expect("promtool is installed");
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    let tests = deployed("alerts.test.yml");
    for (_, name) in deployed("alerts.yml").lines().filter_map(|line| line.split_once("- alert: "))
    {
        assert!(tests.contains(&format!("- alertname: {name}\n")), "{name} is never seen to fire");
    }
}

#[test]
fn the_reference_of_metrics_is_current() -> anyhow::Result<()> {
    let mut page =
        "# Metrics\n\n<!-- Generated from the code. To refresh: cargo xtask reference -->\n\n\
                    With `--http`, each process serves these at `/metrics`. Latencies are the time \
                    spent inside a node, rounded up to a power of two.\n"
            .to_owned();
    for (title, scraped) in [("A controller's", troubled_cluster()), ("A node's", full_node())] {
        page += &format!("\n## {title}\n\n|metric|type|meaning|\n|---|---|---|\n");
        for family in scraped.split("# HELP ").skip(1) {
            let mut lines = family.lines();
            let (name, help) = lines.next().unwrap().split_once(' ').unwrap();
            let kind = lines.next().unwrap().rsplit(' ').next().unwrap();
            let label = lines.next().and_then(|it| it.split_once('{')?.1.split_once('='));
            let suffix = match (kind, label) {
                ("counter", _) => "_total".to_owned(),
                (_, Some((label, _))) => format!("{{{label}}}"),
                (_, None) => String::new(),
            };
            page += &format!("|`{name}{suffix}`|{kind}|{help}|\n");
        }
    }
    testkit::documents::expect_reference("metrics.md", &page)
}

/// Prometheus keeps only one of two such series, and newer releases warn at every scrape.
#[test]
fn no_metric_is_given_twice() {
    let scraped = troubled_cluster() + &full_node();
    let mut types = Vec::from_iter(scraped.lines().filter(|line| line.starts_with("# TYPE")));
    types.sort_unstable();
    assert_eq!(types.windows(2).find(|pair| pair[0] == pair[1]), None);
}

#[test]
fn every_series_that_an_alert_names_exists() {
    let scraped = troubled_cluster() + &full_node();
    let rules = deployed("alerts.yml");
    let named = rules.split([' ', '\n', '(', ')', '[']).filter(|it| it.starts_with("stripewell_"));
    assert!(named.clone().count() > 10);
    for series in named {
        let exists = [' ', '{'].iter().any(|next| scraped.contains(&format!("\n{series}{next}")));
        assert!(exists, "there is no {series}");
    }
}

#[test]
fn the_chart_names_the_jobs_that_the_alerts_look_for() {
    assert!(deployed("alerts.yml").contains(r#"up{job=~"stripewell-(node|controller)"}"#));
    let label = r#"targetLabel: job, replacement: stripewell-{{ ternary "node" "controller""#;
    assert!(deployed("helm/stripewell/templates/common.yaml").contains(label));
}

#[test]
fn a_controller_reports_the_cluster_as_it_is() {
    let scraped = troubled_cluster();
    for line in [
        r#"stripewell_health{health="degraded"} 1.0"#,
        r#"stripewell_health{health="protected"} 0.0"#,
        r#"stripewell_nodes{state="away"} 1.0"#,
        "stripewell_slack 0.0",
        "stripewell_backup_lag_seconds 1.5",
        "stripewell_store_up 0.0",
    ] {
        assert!(scraped.lines().any(|it| it == line), "no {line} in {scraped}");
    }
}

#[test]
fn latencies_become_a_cumulative_histogram_in_seconds() {
    let mut stats = NodeStats::default();
    stats.reads.record(100, 3);
    stats.reads.record(60_000_000, 1);
    let scraped = of_node(&stats, 0, true);
    for (bound, count) in [("0.000064", 0), ("0.000128", 3), ("4.194304", 3), ("+Inf", 4)] {
        let line = format!("stripewell_node_read_seconds_bucket{{le=\"{bound}\"}} {count}\n");
        assert!(scraped.contains(&line), "no {line} in {scraped}");
    }
}
