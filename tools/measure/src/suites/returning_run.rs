//! A cluster whose nodes are paused and restarted under a steady load.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bench::{BenchReport, unix_ms};
use rustix::process::{Pid, Signal, kill_process};
use status::{ClusterStatus, Health};
use testkit::{ClusterPlan, ProcessId, TestCluster};

use crate::environment::Trial;
use crate::load::{MEAN_PAIR_BYTES, RunningBench};
use crate::machine::ProcessGroup;

/// Kestrel's 5.2M requests a second, over its 240 nodes.
const NODE_RATE: usize = 21_667;
/// The calm before and after an event. Nodes report their counters at least once in this time.
const CALM: Duration = Duration::from_millis(1500);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(300);
const STATUS_INTERVAL: Duration = Duration::from_millis(20);

pub struct LoadedCluster<'a> {
    trial: &'a Trial<'a>,
    pub cluster: TestCluster,
    keys: u64,
}

/// What followed one fault. Its times count from the waking, or from the signal to a process.
#[derive(Debug, Default)]
pub struct Event {
    pub until_started: Duration,
    pub until_protected: Duration,
    pub until_lanes_back: Duration,
    pub repair_bytes: u64,
    /// The most of those that one node has sent.
    pub busiest_repair_bytes: u64,
    pub catch_up_bytes: u64,
    began_unix_ms: u64,
    ended_unix_ms: u64,
}

impl Event {
    /// The longest that a read or a write waited.
    pub fn outage_ms(&self, report: &BenchReport) -> f64 {
        let requests = report.phases[0].between(self.began_unix_ms, self.ended_unix_ms);
        requests.read_outage_ms.max(requests.write_outage_ms)
    }
}

impl<'a> LoadedCluster<'a> {
    /// Starts a cluster, with state directories if it `keeps_lanes`, and fills it.
    pub fn start(trial: &'a Trial, nodes: usize, keeps_lanes: bool) -> anyhow::Result<Self> {
        let plan = ClusterPlan {
            nodes,
            keeps_lanes,
            ..ClusterPlan::with_default_stripes(trial.stripewell)
        };
        Self::fill(trial, plan, trial.node_gib)
    }

    /// Starts a cluster, and fills it until each node holds `node_gib`, parity included.
    pub fn fill(trial: &'a Trial, plan: ClusterPlan, node_gib: f64) -> anyhow::Result<Self> {
        let data_share = plan.k as f64 / (plan.k + plan.m) as f64;
        let raw_bytes = plan.nodes as f64 * node_gib * f64::from(1 << 30) * data_share;
        let keys = trial.keys(raw_bytes as u64 / MEAN_PAIR_BYTES);
        let loaded = Self { trial, cluster: TestCluster::start(plan)?, keys };
        loaded.bench("--phases load")?.finish()?;
        Ok(loaded)
    }

    /// Starts a load that goes on until it is stopped, and then reads every key back.
    pub fn start_traffic(&self) -> anyhow::Result<RunningBench> {
        self.start_traffic_at(NODE_RATE)
    }

    /// The same, with so many requests a second for each node.
    pub fn start_traffic_at(&self, node_rate: usize) -> anyhow::Result<RunningBench> {
        let rate = node_rate * self.cluster.nodes().len();
        let load = self.bench(&format!(
            "--phases run,verify --loaded --rate {rate} --interval 100ms --duration 1h \
             --give-up-after 60s"
        ))?;
        thread::sleep(2 * CALM);
        Ok(load)
    }

    pub fn pause(&mut self, node: usize, length: Duration) -> anyhow::Result<Event> {
        self.observe("pause", |it, before| {
            it.cluster.pause(ProcessId::Node(node));
            thread::sleep(length);
            it.cluster.resume(ProcessId::Node(node));
            it.await_return(before, &[], Instant::now())
        })
    }

    pub fn kill_and_restart(&mut self, nodes: &[usize]) -> anyhow::Result<Event> {
        self.observe("kill and restart", |it, _| it.restart(nodes, Signal::KILL))
    }

    /// Stops and starts each node, once the last has its lanes back. The times are the slowest node's.
    pub fn restart_in_turn(&mut self) -> anyhow::Result<Event> {
        self.observe("rolling restart", |it, _| {
            let restarts = it.cluster.nodes().map(|node| it.restart(&[node], Signal::TERM));
            let restarts = restarts.collect::<anyhow::Result<Vec<_>>>()?;
            restarts.into_iter().max_by_key(|it| it.until_lanes_back).context("there is no node")
        })
    }

    pub fn kill_for_good(&mut self, node: usize) -> anyhow::Result<Event> {
        self.observe("death", |it, before| {
            let (dead, killed) = (it.ids(before, &[node]), Instant::now());
            it.cluster.kill(ProcessId::Node(node));
            it.await_status("protection", |status| is_protected_without(status, &dead))?;
            Ok(Event { until_protected: killed.elapsed(), ..Event::default() })
        })
    }

    pub fn processes(&self) -> anyhow::Result<ProcessGroup> {
        ProcessGroup::of(&Vec::from_iter(self.cluster.nodes().map(|node| self.pid(node))))
    }

    pub fn processes_but(&self, victim: usize) -> anyhow::Result<ProcessGroup> {
        let others = self.cluster.nodes().filter(|&node| node != victim);
        ProcessGroup::of(&Vec::from_iter(others.map(|node| self.pid(node))))
    }

    pub fn test_cluster(&self) -> &TestCluster {
        &self.cluster
    }

    /// The length of a node's lanes, once it has had time to report them.
    pub fn lane_bytes(&self, node: usize) -> anyhow::Result<u64> {
        thread::sleep(CALM);
        let (status, address) = (self.status()?, self.cluster.address(node));
        let stats = status.nodes.iter().filter(|it| it.address == address).flat_map(|it| &it.stats);
        Ok(stats.map(|it| it.memory).map(|it| it.records + it.index + it.holes + it.parity).sum())
    }

    pub fn raw_bytes(&self) -> anyhow::Result<u64> {
        Ok(self.status()?.nodes.iter().flat_map(|it| &it.stats).map(|it| it.memory.raw).sum())
    }

    /// Runs `fault` between two spells of calm, and adds the traffic that it caused.
    fn observe(
        &mut self,
        name: &str,
        fault: impl FnOnce(&mut Self, &ClusterStatus) -> anyhow::Result<Event>,
    ) -> anyhow::Result<Event> {
        let (before, began_unix_ms) = (self.status()?, unix_ms());
        let mut sent_before = sent_bytes(&before);
        let pids = Vec::from_iter(self.cluster.nodes().map(|node| self.pid(node)));
        let event = fault(self, &before).with_context(|| format!("after a {name}"))?;
        thread::sleep(CALM);

        // A new process counts from zero.
        for node in self.cluster.nodes().filter(|&node| self.pid(node) != pids[node]) {
            sent_before.remove(&self.cluster.address(node));
        }
        let mut event = Event { began_unix_ms, ended_unix_ms: unix_ms(), ..event };
        for (address, [repair, caught_up]) in sent_bytes(&self.status()?) {
            let [repair_before, caught_up_before] =
                sent_before.remove(&address).unwrap_or_default();
            event.repair_bytes += repair - repair_before;
            event.busiest_repair_bytes = event.busiest_repair_bytes.max(repair - repair_before);
            event.catch_up_bytes += caught_up - caught_up_before;
        }
        eprintln!("  {name}: {event:.2?}");
        Ok(event)
    }

    /// Signals all the `nodes` at once, and starts each again as soon as it has ended.
    fn restart(&mut self, nodes: &[usize], signal: Signal) -> anyhow::Result<Event> {
        let before = self.status()?;
        let signalled = Instant::now();
        for &node in nodes.iter().filter(|_| signal == Signal::KILL) {
            kill_process(Pid::from_raw(self.pid(node) as i32).context("no process")?, signal)?;
        }
        for &node in nodes {
            if signal == Signal::TERM {
                self.cluster.terminate(ProcessId::Node(node))?;
            }
            self.cluster.restart(ProcessId::Node(node))?;
        }
        let until_started = signalled.elapsed();
        let event = self.await_return(&before, &self.ids(&before, nodes), signalled)?;
        Ok(Event { until_started, ..event })
    }

    /// Waits for protection, and then until every node has as many lanes as it had `before`.
    fn await_return(
        &mut self,
        before: &ClusterStatus,
        dead: &[String],
        since: Instant,
    ) -> anyhow::Result<Event> {
        self.await_status("protection", |status| is_protected_without(status, dead))?;
        let until_protected = since.elapsed();
        self.await_status("the lanes to go back", |status| {
            is_protected_without(status, dead) && lane_counts(status) == lane_counts(before)
        })?;
        Ok(Event { until_protected, until_lanes_back: since.elapsed(), ..Event::default() })
    }

    fn await_status(
        &mut self,
        what: &str,
        is_reached: impl Fn(&ClusterStatus) -> bool,
    ) -> anyhow::Result<()> {
        let start = Instant::now();
        loop {
            self.cluster.check_alive()?;
            let status = self.status();
            if status.as_ref().is_ok_and(&is_reached) {
                return Ok(());
            }
            ensure!(start.elapsed() < RECOVERY_TIMEOUT, "waited for {what}: {}", status?.summary);
            thread::sleep(STATUS_INTERVAL);
        }
    }

    fn bench(&self, flags: &str) -> anyhow::Result<RunningBench> {
        let addresses = self.cluster.addresses().join(",");
        RunningBench::start_at(self.trial, &addresses, &format!("{flags} --keys {}", self.keys))
    }

    pub fn status(&self) -> anyhow::Result<ClusterStatus> {
        Ok(serde_json::from_value(self.cluster.status()?)?)
    }

    fn pid(&self, node: usize) -> u32 {
        self.cluster.supervised(ProcessId::Node(node)).process().id()
    }

    fn ids(&self, status: &ClusterStatus, nodes: &[usize]) -> Vec<String> {
        let is_chosen =
            |address| self.cluster.node_at(address).is_some_and(|it| nodes.contains(&it));
        status.nodes.iter().filter(|it| is_chosen(&it.address)).map(|it| it.id.clone()).collect()
    }
}

/// A status that still counts on a process that has ended is out of date.
fn is_protected_without(status: &ClusterStatus, dead: &[String]) -> bool {
    status.health == Health::Protected
        && !status.nodes.iter().any(|node| node.lanes() > 0 && dead.contains(&node.id))
}

/// The lanes that are held at each address, and those that are being moved there.
fn lane_counts(status: &ClusterStatus) -> BTreeMap<&str, (usize, usize)> {
    let living = status.nodes.iter().filter(|node| node.living);
    living.map(|it| (it.address.as_str(), (it.lanes(), it.incoming_lanes))).collect()
}

/// The bytes that the process at each address has sent for repairs, and for returns.
fn sent_bytes(status: &ClusterStatus) -> BTreeMap<String, [u64; 2]> {
    let living = status.nodes.iter().filter(|node| node.living);
    let counted = living.filter_map(|node| Some((node.address.clone(), node.stats.as_ref()?)));
    counted.map(|(address, it)| (address, [it.repair_sent_bytes, it.catch_up_sent_bytes])).collect()
}
