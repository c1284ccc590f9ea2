//! What redis_exporter makes of a node's `INFO`.

use std::io::Write;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use testkit::program::CapturedRun;
use testkit::raw_client::{RawClient, connect, read_until_closed};
use testkit::{ClusterPlan, ProcessId, ReservedPort, TEST_TIMEOUT, TestCluster, wait_for};

use crate::program::small_plan;
use crate::stock_clients::installed;

/// What the exporter's own dashboard and its alerts draw.
const DRAWN: &str = "up uptime_in_seconds connected_clients blocked_clients max_clients \
    memory_used_bytes memory_max_bytes memory_used_rss_bytes mem_fragmentation_ratio \
    commands_processed_total keyspace_hits_total keyspace_misses_total net_input_bytes_total \
    net_output_bytes_total expired_keys_total evicted_keys_total rejected_connections_total \
    cpu_sys_seconds_total cpu_user_seconds_total db_keys{ db_keys_expiring{ commands_total{ \
    commands_duration_seconds_total{ cluster_state cluster_slots_ok slowlog_length";

fn scrape(port: &ReservedPort) -> Result<String> {
    let mut socket = connect(port.address())?;
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
    Ok(String::from_utf8(read_until_closed(socket)?)?)
}

fn metric(page: &str, name: &str) -> Result<f64> {
    let value = page.lines().find_map(|line| line.strip_prefix(&format!("redis_{name} ")));
    Ok(value.with_context(|| format!("there is no {name}"))?.parse()?)
}

#[test]
fn the_usual_dashboard_has_its_figures_before_and_after_a_death() -> Result<()> {
    // The exporter has the rights that docs/security.md gives it.
    let document = include_str!("../../../../docs/security.md");
    let rules = document.lines().find(|line| line.starts_with("user exporter")).context("gone")?;
    let users = tempfile::NamedTempFile::new()?;
    std::fs::write(&users, format!("user default on nopass ~* +@all\n{rules}"))?;
    let node_flags = vec!["--acl-file".into(), users.path().display().to_string()];
    let mut cluster = TestCluster::start(ClusterPlan { node_flags, ..small_plan() })?;

    let mut client = RawClient::connect(cluster.address(0))?;
    let key = client.own_key()?;
    let [brief, absent] = ["brief", "absent"].map(|name| format!("{{{key}}}{name}"));
    client.require(&["SET", &key, &"x".repeat(1000), "EX", "1000"])?;
    client.require(&["SET", &brief, "1", "PX", "1"])?;
    client.send(&["GET", &key], 5000)?;
    client.require_replies(5000)?;
    client.require(&["MGET", &key, &absent, &absent])?;
    client.require(&["EVAL", "return redis.call('STRLEN', KEYS[1])", "1", &key])?;
    ensure!(client.call(&["INCR", &key])?.starts_with("-ERR value is not an integer"));

    let port = ReservedPort::reserve()?;
    let mut command = Command::new(installed("redis_exporter")?.join("redis_exporter"));
    command.args(["--redis.addr", &cluster.address(0), "--web.listen-address", &port.to_string()]);
    command.args(["--redis.user", "exporter", "--redis.password", "PASSWORD"]);
    let _exporter = CapturedRun::start(command)?;
    let page = wait_for("a key to have expired", TEST_TIMEOUT, || {
        let page = scrape(&port)?;
        ensure!(metric(&page, "expired_keys_total")? == 1.0);
        Ok(page)
    })?;
    for name in DRAWN.split(' ') {
        let end = if name.ends_with('{') { "" } else { " " };
        assert!(page.contains(&format!("\nredis_{name}{end}")), "there is no {name}");
    }
    for (name, expected) in [
        ("keyspace_hits_total", 5002.0),
        // One of these is from the search for a key of this node.
        ("keyspace_misses_total", 3.0),
        (r#"commands_total{cmd="get"}"#, 5000.0),
        (r#"commands_total{cmd="strlen"}"#, 1.0),
        (r#"commands_failed_calls_total{cmd="incr"}"#, 1.0),
        (r#"db_keys_expiring{db="db0"}"#, 1.0),
    ] {
        assert_eq!(metric(&page, name)?, expected, "{name}");
    }
    for (name, above) in [
        ("net_input_bytes_total", 100_000.0),
        ("net_output_bytes_total", 5_000_000.0),
        (r#"commands_duration_seconds_total{cmd="get"}"#, 0.0),
    ] {
        assert!(metric(&page, name)? > above, "{name}");
    }

    // The kernel samples CPU time, and may have put all of so little down to the system.
    let mut busy = RawClient::connect(cluster.address(0))?;
    wait_for("CPU time to be counted", TEST_TIMEOUT, || {
        busy.require(&["EVAL", "for i = 1, 1000000 do end", "0"])?;
        ensure!(metric(&scrape(&port)?, "cpu_user_seconds_total")? > 0.0, "none is");
        Ok(())
    })?;

    cluster.kill(ProcessId::Node(1));
    cluster.wait_until("protected")?;
    assert_eq!(metric(&scrape(&port)?, "cluster_slots_ok")?, 16384.0);
    cluster.kill(ProcessId::Node(0));
    assert_eq!(metric(&scrape(&port)?, "up")?, 0.0);
    Ok(())
}
