//! A cluster of real processes grows from ten hosts and takes a wider code, beside one that is formed so. A stock
//! client writes throughout, and its every answer is checked.
//!
//! `cargo test --release --test real reshape_at_scale -- --ignored --nocapture --test-threads 1` prints the figures of
//! `journal/1081`. `GROWN_HOSTS`, `GROWN_NODES_PER_HOST` and `GROWN_MIB` change the size.

use std::time::Duration;

use anyhow::{Result, ensure};
use status::{ClusterStatus, Health};
use testkit::{ClusterPlan, ProcessId, TestCluster, wait_for};
use torture::{RunningLoad, Workload};

use crate::fixture::await_status;
use crate::loaded::{under_workload, usual_workload};
use crate::program::BINARY;
use crate::returns::fresh_status;

const STEP_TIMEOUT: Duration = Duration::from_secs(600);
/// Moves come in waves, so a cluster is at rest only once it has seemed so for this long.
const CALM_PERIOD: Duration = Duration::from_secs(3);

fn setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |text| text.parse().expect("it is a number"))
}

fn final_hosts() -> usize {
    setting("GROWN_HOSTS", 240)
}

fn on_hosts(hosts: usize, k: usize, scene: impl FnOnce(&mut Trial) -> Result<()>) {
    let nodes_per_host = setting("GROWN_NODES_PER_HOST", 1);
    let plan = ClusterPlan {
        nodes: hosts * nodes_per_host,
        nodes_per_host,
        k,
        ..ClusterPlan::new(BINARY)
    };
    let cold_data_bytes = (setting("GROWN_MIB", 1024) as u64) << 20;
    let workload = Workload { cold_data_bytes, rate: 1000, ..usual_workload() };
    under_workload(plan, workload, |cluster, load| {
        let mut trial = Trial { cluster, load, raw_bytes: 1, peak_ratios: [0.0; 2] };
        trial.measure(&format!("formed on {hosts} hosts at {k}+2"), |_| Ok(()))?;
        scene(&mut trial)
    });
}

#[test]
#[ignore = "a measurement, with 240 nodes"]
fn ten_hosts_grow_to_240_and_take_a_wider_code() {
    on_hosts(10, 4, |trial| {
        trial.measure("growth, with a death", |trial| {
            trial.add_hosts(final_hosts() - 10)?;
            trial.watch("lanes to move", |status| status.repair.moves > 0)?;
            trial.kill_hosts(&[2]);
            trial.add_hosts(1)
        })?;
        trial.measure("10+2, with two deaths", |trial| {
            let began = trial.load.record().now();
            trial.cluster.run(&["set", "code", "10+2", "--no-wait"])?;
            trial.watch("half of the slots to switch", |status| {
                status.reshape.as_ref().is_some_and(|it| it.slots_left < 8192)
            })?;
            println!("10+2, its first half: {:.1?}", trial.load.record().now() - began);
            trial.print_requests_since(began);
            trial.kill_hosts(&[3, 4]);
            trial.add_hosts(2)
        })?;
        trial.measure_rebuilds()
    });
}

#[test]
#[ignore = "a measurement, with 240 nodes"]
fn a_cluster_is_formed_on_240_hosts_with_the_wider_code() {
    on_hosts(final_hosts(), 10, |trial| trial.measure_rebuilds());
}

struct Trial<'a> {
    cluster: &'a mut TestCluster,
    load: &'a RunningLoad,
    raw_bytes: u64,
    /// The highest [`memory_ratios`] in the present step.
    peak_ratios: [f64; 2],
}

/// The memory of all lanes and that of all processes, each over the raw data.
fn memory_ratios(status: &ClusterStatus, raw_bytes: u64) -> [f64; 2] {
    [lane_bytes(status).sum(), status.memory.resident].map(|it| it as f64 / raw_bytes as f64)
}

/// The memory of each living node's lanes.
fn lane_bytes(status: &ClusterStatus) -> impl Iterator<Item = u64> {
    let stats = status.nodes.iter().filter(|node| node.living).filter_map(|it| it.stats.as_ref());
    stats.map(|it| &it.memory).map(|it| it.records + it.index + it.holes + it.parity + it.dormant)
}

impl Trial<'_> {
    fn add_hosts(&mut self, hosts: usize) -> Result<()> {
        let nodes = hosts * self.cluster.plan().nodes_per_host;
        (0..nodes).try_for_each(|_| self.cluster.add_node(&[]).map(drop))
    }

    fn kill_hosts(&mut self, hosts: &[usize]) {
        let nodes =
            self.cluster.nodes().filter(|&it| hosts.contains(&self.cluster.plan().host_of(it)));
        let processes = Vec::from_iter(nodes.map(ProcessId::Node));
        self.cluster.kill_at_once(&processes);
    }

    fn measure_rebuilds(&mut self) -> Result<()> {
        for host in [5, final_hosts() / 2, final_hosts() - 1] {
            let began = self.load.record().now();
            self.kill_hosts(&[host]);
            let running = self.cluster.running_nodes().len();
            self.watch("the rebuild", |status| is_protected_by(status, running))?;
            println!("host {host} is rebuilt after {:.2?}", self.load.record().now() - began);
        }
        Ok(())
    }

    /// Waits for a status that is as `wanted`, and notes the memory in each until then.
    fn watch(&mut self, what: &str, mut wanted: impl FnMut(&ClusterStatus) -> bool) -> Result<()> {
        wait_for(what, STEP_TIMEOUT, || {
            let status = await_status(self.cluster, "a status", |_| true)?;
            // The keys of a lane that is being rebuilt may not be counted.
            self.raw_bytes = self.raw_bytes.max(status.memory.raw);
            for (peak, ratio) in
                self.peak_ratios.iter_mut().zip(memory_ratios(&status, self.raw_bytes))
            {
                *peak = peak.max(ratio);
            }
            ensure!(wanted(&status), "{:?} {}", status.reshape, status.summary);
            Ok(())
        })
    }

    /// Takes a step, waits for rest, and prints what that took.
    fn measure(&mut self, name: &str, step: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let (record, began) = (self.load.record(), self.load.record().now());
        self.peak_ratios = [0.0; 2];
        step(self)?;
        let running = self.cluster.running_nodes().len();
        let mut busy_at = record.now();
        self.watch("rest", |status| {
            let is_busy = status.reshape.is_some() || status.repair.lanes + status.repair.moves > 0;
            if is_busy || !is_protected_by(status, running) {
                busy_at = record.now();
            }
            record.now() - busy_at >= CALM_PERIOD
        })?;
        println!("{name}: {:.1?}", busy_at - began);
        self.print_requests_since(began);
        self.print_shape()
    }

    fn print_requests_since(&self, began: Duration) {
        let span = began..self.load.record().now();
        let (counts, latencies) =
            self.load.record().timeline().during(span, [0.5, 0.99, 0.999, 1.0]);
        println!("  {counts:?}, p50 p99 p99.9 max {latencies:.1?}");
    }

    fn print_shape(&self) -> Result<()> {
        let status = fresh_status(self.cluster)?;
        let living = || status.nodes.iter().filter(|node| node.living);
        let mean_bytes = lane_bytes(&status).sum::<u64>() as f64 / living().count() as f64;
        let client = redis::Client::open(format!("redis://{}", self.cluster.address(0)))?;
        let ranges: Vec<redis::Value> =
            redis::cmd("CLUSTER").arg("SLOTS").query(&mut client.get_connection()?)?;
        println!(
            "  {} stripes, {:.1} ranges a master, fullest node {:.3} of the mean; lanes and resident {:.3?}x, up to {:.3?}x",
            status.stripes.iter().filter(|stripe| stripe.is_in_use()).count(),
            ranges.len() as f64 / living().filter(|node| node.slots > 0).count() as f64,
            lane_bytes(&status).max().unwrap_or(0) as f64 / mean_bytes,
            memory_ratios(&status, self.raw_bytes),
            self.peak_ratios,
        );
        Ok(())
    }
}

fn is_protected_by(status: &ClusterStatus, nodes: usize) -> bool {
    status.health == Health::Protected
        && status.nodes.iter().filter(|it| it.living).count() == nodes
}
