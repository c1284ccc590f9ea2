//! Each query of the Grafana dashboard, put to a real Prometheus that scrapes a cluster through failures.

use std::collections::BTreeMap;
use std::fs;
use std::ops::RangeBounds;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use testkit::program::CapturedRun;
use testkit::{ChildProcess, ProcessId, ReservedPort, TEST_TIMEOUT, TestCluster, wait_for};

use crate::backups::{backup_dir, plan, start};
use crate::program::stripewell;

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");
const STRIPES: f64 = 6.0;
const DATA: &str = "--keys 30000 --threads 1 --connections 1";

/// The dashboard, as it would be shown for one cluster.
struct Dashboard {
    /// Each query, with the title of its panel and the format of its legend.
    queries: Vec<[String; 3]>,
    unchecked: Vec<String>,
    port: ReservedPort,
    _prometheus: ChildProcess,
}

impl Dashboard {
    fn of(cluster: &TestCluster) -> Result<Self> {
        let job = |name: &str, parts: Vec<ProcessId>| {
            let targets =
                Vec::from_iter(parts.iter().map(|&it| cluster.supervised(it).http.to_string()));
            let targets = json!([{ "targets": targets, "labels": { "cluster": "tested" } }]);
            json!({ "job_name": name, "static_configs": targets })
        };
        let config = json!({
            "global": { "scrape_interval": "1s", "evaluation_interval": "1s" },
            "rule_files": [format!("{DEPLOY}/alerts.yml")],
            "scrape_configs": [
                job("stripewell-controller", vec![ProcessId::Controller(0)]),
                job("stripewell-node", cluster.nodes().map(ProcessId::Node).collect()),
            ],
        });
        fs::write(cluster.dir().join("prometheus.yml"), config.to_string())?;
        let (port, mut command) = (ReservedPort::reserve()?, Command::new("prometheus"));
        command.arg(format!("--web.listen-address={port}"));
        for (flag, name) in [("config.file", "prometheus.yml"), ("storage.tsdb.path", "series")] {
            command.arg(format!("--{flag}={}", cluster.dir().join(name).display()));
        }
        let _prometheus = ChildProcess::spawn(command, &cluster.dir().join("prometheus.log"))?;

        let text = fs::read_to_string(format!("{DEPLOY}/grafana-dashboard.json"))?;
        let text = text.replace("$cluster", "tested").replace("$__rate_interval", "15s");
        let mut queries = Vec::new();
        for panel in
            serde_json::from_str::<Value>(&text)?["panels"].as_array().context("no panels")?
        {
            for target in panel["targets"].as_array().context("a panel has no queries")? {
                let fields = [&target["expr"], &panel["title"], &target["legendFormat"]];
                queries.push(fields.map(|it| it.as_str().expect("it is text").to_owned()));
            }
        }
        let unchecked = queries.iter().map(|[query, ..]| query.clone()).collect();
        Ok(Self { queries, unchecked, port, _prometheus })
    }

    /// What a panel shows now: by the name in its legend, each series' value and its query.
    fn read(&self, title: &str) -> Result<BTreeMap<String, (f64, String)>> {
        let mut shown = BTreeMap::new();
        for [query, _, legend] in self.queries.iter().filter(|[_, it, _]| it == title) {
            let url = format!("http://{}", self.port);
            let mut promtool = Command::new("promtool");
            let output = promtool.args(["query", "-o", "json", "instant", &url, query]).output()?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            for series in serde_json::from_slice::<Vec<Value>>(&output.stdout)? {
                let labels: BTreeMap<String, String> =
                    serde_json::from_value(series["metric"].clone())?;
                let name = labels.iter().fold(legend.clone(), |name, (label, value)| {
                    name.replace(&format!("{{{{{label}}}}}"), value)
                });
                let value = series["value"][1].as_str().context("no value")?.parse()?;
                shown.insert(name, (value, query.clone()));
            }
        }
        Ok(shown)
    }

    /// Waits until a panel has a series whose name starts with `name`, and whose value is in `range`.
    fn expect(&mut self, title: &str, name: &str, range: impl RangeBounds<f64>) -> Result<()> {
        let query = wait_for(&format!("{name} in the panel {title:?}"), TEST_TIMEOUT, || {
            let shown = self.read(title)?;
            let found =
                shown.iter().find(|(it, (value, _))| it.starts_with(name) && range.contains(value));
            Ok(found.with_context(|| format!("it shows {shown:?}"))?.1.1.clone())
        })?;
        self.unchecked.retain(|it| *it != query);
        Ok(())
    }
}

#[test]
fn every_query_of_the_dashboard_follows_a_cluster_through_failures() -> Result<()> {
    let (_dir, url) = backup_dir();
    let mut plan = plan(3, (2, 1), &["--backup", &url, "--repair-rate", "64KiB"]);
    plan.node_flags = ["--memory", "512MiB"].map(String::from).into();
    let mut cluster = start(plan);
    let mut board = Dashboard::of(&cluster)?;
    let at = cluster.address(0);
    cluster.run(&Vec::from_iter("bench --phases load".split(' ').chain(DATA.split(' '))))?;
    let load = format!("bench --at {at} --phases run --duration 1h --rate 400 {DATA}");
    let _load = CapturedRun::start(stripewell(&load))?;

    board.expect("Health", "protected", 1.0..=1.0)?;
    board.expect("Hosts that can fail", "hosts", 1.0..=1.0)?;
    board.expect("Refused slots", "slots", 0.0..=0.0)?;
    board.expect("Controllers that can repair", "controllers", 1.0..=1.0)?;
    board.expect("Backup is behind by", "lag", 0.001..10.0)?;
    board.expect("Memory over raw data", "ratio", 1.5..20.0)?;
    board.expect("Requests", "reads", 150.0..600.0)?;
    board.expect("Requests", "writes", 40.0..150.0)?;
    for name in ["read p99", "write p50", "write p99"] {
        board.expect("Time in the node", name, 1e-6..3.0)?;
    }
    board.expect("Stripes", "protected", STRIPES..=STRIPES)?;
    board.expect("Nodes", env!("CARGO_PKG_VERSION"), 3.0..=3.0)?;
    board.expect("Memory by use", "parity", 10e6..40e6)?;
    board.expect("Fullest nodes", "127.0.0.1:", 0.01..0.5)?;
    board.expect("Busiest nodes", "127.0.0.1:", 100.0..400.0)?;

    cluster.nodes().for_each(|node| cluster.pause(ProcessId::Node(node)));
    board.expect("Health", "unknown", 1.0..=1.0)?;
    cluster.nodes().for_each(|node| cluster.resume(ProcessId::Node(node)));
    board.expect("Health", "protected", 1.0..=1.0)?;

    // There is no spare host, so the dead node's lanes go to stand-ins, and writes are refused.
    cluster.kill(ProcessId::Node(1));
    board.expect("Health", "degraded", 1.0..=1.0)?;
    board.expect("Hosts that can fail", "hosts", 0.0..=0.0)?;
    board.expect("Stripes", "degraded", STRIPES..=STRIPES)?;
    board.expect("Nodes", env!("CARGO_PKG_VERSION"), 2.0..=2.0)?;
    board.expect("Rebuilds and moves", "left", 1e5..40e6)?;
    board.expect("Rebuilds and moves", "done a second", 1.0..40e6)?;
    board.expect("Requests", "refused", 1.0..)?;
    board.expect("Alerts", "StripewellDegraded", 1.0..=1.0)?;

    cluster.run(&["set", "repair-rate", "1GiB"])?;
    cluster.restart(ProcessId::Node(1))?;
    board.expect("Health", "protected", 1.0..=1.0)?;
    board.expect("Rebuilds and moves", "left", 0.0..=0.0)?;

    cluster.kill_at_once(&[ProcessId::Node(1), ProcessId::Node(2)]);
    board.expect("Health", "unavailable", 1.0..=1.0)?;
    board.expect("Refused slots", "slots", 5000.0..16384.0)?;
    board.expect("Nodes", "away", 2.0..=2.0)?;
    board.expect("Backup is behind by", "lag", 5.0..)?;
    board.expect("Alerts", "StripewellKeysRefused", 1.0..=1.0)?;
    ensure!(board.unchecked.is_empty(), "nothing is expected of {:#?}", board.unchecked);
    Ok(())
}
