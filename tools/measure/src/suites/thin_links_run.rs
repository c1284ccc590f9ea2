//! A pod of servers behind thin links, under a steady load.

use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use procfs::process::Process;
use rustix::process::Pid;
use serde::Deserialize;
use serde_json::Value;
use status::Health;
use tempfile::TempDir;
use testkit::ChildProcess;

use crate::environment::Trial;
use crate::load::RunningBench;
use crate::thin_network::{HUB_IP, Namespace, ThinNetwork, with_credentials};

pub const HOSTS: usize = 10;
pub const DATA_LANES: usize = 6;
/// A twentieth of what was measured between virtual machines.
pub const LINK_MBIT_PER_S: usize = 170;
/// A twentieth of Kestrel's requests a second for each server.
const HOST_RATE: usize = 1083;
const KEYS: u64 = 2_000_000;
const CLIENT_PORT: u16 = 7000;
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(300);
const STATUS_INTERVAL: Duration = Duration::from_millis(100);

/// The little of `status --json` that is needed here, and that earlier builds have too.
#[derive(Deserialize)]
pub struct BriefStatus {
    pub health: Health,
    pub nodes: Vec<BriefNode>,
    summary: String,
}

#[derive(Deserialize)]
pub struct BriefNode {
    pub id: String,
    pub incoming_lanes: usize,
    pub slowness: Option<Value>,
    host: String,
    data_lanes: usize,
    parity_lanes: usize,
    stats: Value,
}

impl BriefStatus {
    pub fn node_on(&self, host: usize) -> Option<&BriefNode> {
        self.nodes.iter().find(|node| node.host == host_name(host))
    }
}

impl BriefNode {
    pub fn has_lanes(&self) -> bool {
        self.data_lanes + self.parity_lanes > 0
    }

    pub fn lane_bytes(&self) -> Option<u64> {
        let parts = ["records", "index", "holes", "parity"];
        parts.into_iter().map(|part| self.stats["memory"][part].as_u64()).sum()
    }
}

pub struct ThinCluster<'a> {
    trial: &'a Trial<'a>,
    servers: Vec<ChildProcess>,
    controller: ChildProcess,
    network: ThinNetwork,
    dir: TempDir,
}

impl<'a> ThinCluster<'a> {
    /// Starts the first `hosts` of the [`HOSTS`], fills them at full speed, and then thins the links.
    pub fn fill(trial: &'a Trial, hosts: usize) -> anyhow::Result<Self> {
        let dir = TempDir::new_in("/dev/shm")?;
        let network = ThinNetwork::new(HOSTS, &dir.path().join("network.log"))?;
        let (address, map) = (controller_address(), dir.path().join("map"));
        let words = format!(
            "controller --listen {address} --dir {} --nodes {hosts} --code {DATA_LANES}+2 --stripes 40",
            map.display()
        );
        let command = stripewell(trial, &network.hub, &words);
        let controller = ChildProcess::spawn(command, &dir.path().join("controller.log"))?;
        let mut cluster = Self { trial, servers: Vec::new(), controller, network, dir };
        (0..hosts).try_for_each(|_| cluster.add_server())?;
        cluster.await_status("the cluster", |status| status.health == Health::Protected)?;
        cluster.bench("--phases load")?.finish()?;
        cluster.network.limit_links(LINK_MBIT_PER_S)?;
        Ok(cluster)
    }

    pub fn add_server(&mut self) -> anyhow::Result<()> {
        let host = self.servers.len();
        let (name, dir) = (host_name(host), self.dir.path());
        let words = format!(
            "server --nodes 1 --total-memory 2GiB --listen {} --state-dir {} -- --controller {} --host {name}",
            client_address(host),
            dir.join(&name).display(),
            controller_address(),
        );
        let command = stripewell(self.trial, &self.network.hosts[host], &words);
        self.servers.push(ChildProcess::spawn(command, &dir.join(format!("{name}.log")))?);
        Ok(())
    }

    /// Starts a load that goes on until it is stopped. The keys of the host `apart` are left out of its percentiles.
    pub fn start_traffic(&self, apart: Option<usize>) -> anyhow::Result<RunningBench> {
        let apart = apart.map(|host| format!("--apart {}", client_address(host)));
        self.bench(&format!(
            "--phases run --loaded --rate {} --connections 16 --interval 100ms --duration 1h \
             --give-up-after 60s {}",
            HOST_RATE * HOSTS,
            apart.unwrap_or_default()
        ))
    }

    /// The process of a host's node, and not the server that supervises it.
    pub fn node_pid(&self, host: usize) -> anyhow::Result<Pid> {
        let server = Process::new(self.servers[host].id() as i32)?;
        let children = server.task_main_thread()?.children()?;
        let node = children.first().and_then(|&pid| Pid::from_raw(pid as i32));
        node.context("the server has no node")
    }

    /// How often a host other than `victim` has been called absent or slow.
    pub fn false_verdicts(&self, victim: Option<usize>) -> usize {
        let victim = victim.map(client_address);
        let is_verdict =
            |line: &&str| ["is silent", "is cut off", "is slow"].iter().any(|it| line.contains(it));
        let is_false = |line: &&str| victim.as_ref().is_none_or(|it| !line.contains(it));
        let log = self.controller.log();
        log.lines()
            .filter(is_verdict)
            .filter(is_false)
            .inspect(|line| eprintln!("  {line}"))
            .count()
    }

    pub fn await_status(
        &self,
        what: &str,
        mut is_reached: impl FnMut(&BriefStatus) -> bool,
    ) -> anyhow::Result<BriefStatus> {
        let start = Instant::now();
        loop {
            match self.status() {
                Ok(status) if is_reached(&status) => return Ok(status),
                last => ensure!(start.elapsed() < RECOVERY_TIMEOUT, "no {what}: {}", last?.summary),
            }
            thread::sleep(STATUS_INTERVAL);
        }
    }

    pub fn status(&self) -> anyhow::Result<BriefStatus> {
        let words = format!("status --json --all --controller {}", controller_address());
        let output = stripewell(self.trial, &self.network.hub, &words).output()?;
        serde_json::from_slice(&output.stdout)
            .with_context(|| String::from_utf8_lossy(&output.stderr).into_owned())
    }

    fn bench(&self, flags: &str) -> anyhow::Result<RunningBench> {
        let command = with_credentials(self.network.hub.command(self.trial.bench));
        let flags = format!("{flags} --keys {}", self.trial.keys(KEYS));
        RunningBench::start_with(command, self.trial, &client_address(0), &flags)
    }
}

fn host_name(host: usize) -> String {
    format!("host{host}")
}

fn client_address(host: usize) -> String {
    format!("{}:{CLIENT_PORT}", ThinNetwork::ip(host))
}

fn controller_address() -> String {
    format!("{HUB_IP}:6999")
}

fn stripewell(trial: &Trial, namespace: &Namespace, words: &str) -> Command {
    let mut command = with_credentials(namespace.command(trial.stripewell));
    command.args(words.split_whitespace());
    command
}
