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
    slow.slowness = Some(Slowness { wait_ms: 100, part: SlowPart::Network });
    let status = ClusterStatus {
        memory,
        backup: Some(BackupStatus { lag_ms: Some(1500), ..BackupStatus::default() }),
        ..ClusterStatus::of_map(&map)
    };
    of_controller(&status, &StoreStats::default(), MonoTime(0))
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
fn every_series_that_an_alert_names_exists() {
    let memory = MemoryUsage { room: Some(1), ..MemoryUsage::default() };
    let scraped = troubled_cluster()
        + &of_node(
            &NodeStats { memory, backup: Some(BackupStats::default()), ..NodeStats::default() },
            true,
        );
    let rules = deployed("alerts.yml");
    let named = rules.split([' ', '\n', '(', ')', '[']).filter(|it| it.starts_with("stripewell_"));
    assert!(named.clone().count() > 10);
    for series in named {
        let exists = [' ', '{'].iter().any(|next| scraped.contains(&format!("\n{series}{next}")));
        assert!(exists, "there is no {series}");
    }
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
    let scraped = of_node(&stats, true);
    for (bound, count) in [("0.000064", 0), ("0.000128", 3), ("4.194304", 3), ("+Inf", 4)] {
        let line = format!("stripewell_node_read_seconds_bucket{{le=\"{bound}\"}} {count}\n");
        assert!(scraped.contains(&line), "no {line} in {scraped}");
    }
}
