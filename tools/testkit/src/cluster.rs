//! A cluster of real processes, with methods to kill, pause and restart them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use serde_json::Value;
use tempfile::TempDir;

use crate::{
    ChildProcess, ClusterPlan, ClusterTarget, FaultProxy, NodeJson, OperatorCli, ProcessId,
    ProcessState, ReservedPort, StatusJson, StoreKind, SupervisedProcess, TEST_TIMEOUT, etcd,
    tmpfs_dir, wait_for,
};

const LOG_LINES_SHOWN: usize = 25;

/// A cluster of real processes on loopback. Dropping it kills them; if the thread is panicking,
/// it also shows the end of each log and keeps them all.
pub struct TestCluster {
    plan: ClusterPlan,
    processes: BTreeMap<ProcessId, SupervisedProcess>,
    network: Option<FaultProxy>,
    dir: TempDir,
    /// The parent of the nodes' state directories. It is declared after the processes, so that it is
    /// removed after they have ended.
    state_root: Option<TempDir>,
}

impl TestCluster {
    /// Starts a cluster, and waits until it is protected.
    pub fn start(plan: ClusterPlan) -> Result<Self> {
        let mut cluster = Self::launch(plan)?;
        cluster.wait_until("protected").inspect_err(|_| cluster.show_logs())?;
        Ok(cluster)
    }

    /// Starts the processes, and waits for nothing.
    pub fn launch(plan: ClusterPlan) -> Result<Self> {
        // Many tests have more clients than the usual limit of 1,024 files allows.
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let members = if plan.store == StoreKind::File { 0 } else { etcd::MEMBERS };
        let processes: Vec<_> = ((0..members).map(ProcessId::Etcd))
            .chain((0..plan.controllers()).map(ProcessId::Controller))
            .chain((0..plan.nodes).map(ProcessId::Node))
            .collect();
        let gated = |process| plan.breakable_links && !matches!(process, ProcessId::Etcd(_));
        let supervised =
            processes.iter().map(|&process| Ok((process, SupervisedProcess::new(gated(process))?)));
        let mut cluster = Self {
            processes: supervised.collect::<Result<_>>()?,
            network: plan.breakable_links.then(FaultProxy::new).transpose()?,
            dir: TempDir::with_prefix("stripewell-")?,
            state_root: plan.keeps_lanes.then(tmpfs_dir).transpose()?,
            plan,
        };
        processes.into_iter().try_for_each(|process| cluster.restart(process))?;
        Ok(cluster)
    }

    /// The plan that the cluster was started from.
    pub fn plan(&self) -> &ClusterPlan {
        &self.plan
    }

    /// Sets an environment variable for the processes and commands that start from now on.
    pub fn set_env(&mut self, name: &str, value: &str) {
        self.plan.env.retain(|(known, _)| known != name);
        self.plan.env.push((name.to_owned(), value.to_owned()));
    }

    /// Gives one process these flags besides the plan's, from its next start on.
    pub fn set_flags(&mut self, process: ProcessId, flags: &[&str]) {
        let supervised = self.processes.get_mut(&process).expect("there is such a process");
        supervised.flags = flags.iter().map(ToString::to_string).collect();
    }

    /// Gives a process that has ended new ports. Returns its old ones, which stay reserved while they are kept.
    pub fn change_ports(&mut self, process: ProcessId) -> Result<[ReservedPort; 2]> {
        let supervised = self.processes.get_mut(&process).expect("there is such a process");
        assert_eq!(supervised.state, ProcessState::Killed);
        let client = std::mem::replace(&mut supervised.client, ReservedPort::reserve()?);
        Ok([client, std::mem::replace(&mut supervised.peer, ReservedPort::reserve()?)])
    }

    /// Sets the program for the processes and commands that start from now on.
    pub fn set_binary(&mut self, binary: impl Into<PathBuf>) {
        self.plan.binary = binary.into();
    }

    /// Where the logs are, with the file store in `map` and etcd's data in `etcd0` and so on.
    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// A node's state directory, if the plan keeps lanes.
    pub fn state_dir(&self, node: usize) -> Option<PathBuf> {
        Some(self.state_root.as_ref()?.path().join(format!("node{node}")))
    }

    /// A node's memory by the kernel's figures: the process's own, and the files of its state directory.
    pub fn resident_bytes(&self, node: usize) -> Result<u64> {
        let process = self.supervised(ProcessId::Node(node)).process();
        let own_bytes = process.status_bytes("RssAnon:")? + process.status_bytes("RssFile:")?;
        Ok(own_bytes + self.state_dir(node).map_or(0, crate::file_bytes))
    }

    /// One process and its addresses.
    pub fn supervised(&self, process: ProcessId) -> &SupervisedProcess {
        &self.processes[&process]
    }

    /// Every process that the cluster has had, including dead ones.
    pub fn parts(&self) -> Vec<ProcessId> {
        self.processes.keys().copied().collect()
    }

    /// The number of every node that the cluster has had, including dead ones.
    pub fn nodes(&self) -> std::ops::Range<usize> {
        0..self.processes.keys().filter(|process| matches!(process, ProcessId::Node(_))).count()
    }

    /// The nodes that are neither killed nor paused.
    pub fn running_nodes(&self) -> Vec<usize> {
        self.nodes()
            .filter(|&node| self.supervised(ProcessId::Node(node)).state == ProcessState::Running)
            .collect()
    }

    /// A node's client address.
    pub fn address(&self, node: usize) -> String {
        self.supervised(ProcessId::Node(node)).client.to_string()
    }

    /// Every node's client address.
    pub fn addresses(&self) -> Vec<String> {
        self.nodes().map(|node| self.address(node)).collect()
    }

    /// The node that has this client address.
    pub fn node_at(&self, address: &str) -> Option<usize> {
        self.nodes().find(|&node| self.address(node) == address)
    }

    /// The addresses and the password that clients need.
    pub fn target(&self) -> ClusterTarget {
        let password = self.plan.env.iter().find(|(name, _)| name == "STRIPEWELL_PASSWORD");
        ClusterTarget {
            addresses: self.addresses(),
            password: password.map(|(_, value)| value.clone()),
        }
    }

    /// The fault proxy. Panics unless the plan has `breakable_links`.
    pub fn network(&self) -> &FaultProxy {
        self.network.as_ref().expect("the plan asks for breakable links")
    }

    /// The leader of etcd, if there is one.
    pub fn etcd_leader(&self) -> Option<ProcessId> {
        let mut members =
            self.processes.iter().filter(|(process, _)| matches!(process, ProcessId::Etcd(_)));
        members
            .find(|(_, supervised)| etcd::leads(supervised).unwrap_or(false))
            .map(|(&process, _)| process)
    }

    /// Kills a process, as `kill -9` does.
    pub fn kill(&mut self, process: ProcessId) {
        self.change(process, ProcessState::Killed, ChildProcess::kill);
        if let Some(network) = &mut self.network {
            network.close_gate(process);
        }
    }

    /// Kills processes at one moment, so that none of them sees another die.
    pub fn kill_at_once(&mut self, processes: &[ProcessId]) {
        processes.iter().for_each(|&process| self.pause(process));
        for &process in processes {
            self.change(process, ProcessState::Killed, |child| child.signal(Signal::KILL));
        }
        processes.iter().for_each(|&process| self.kill(process));
    }

    /// Kills a node and removes its state directory, as the death of its machine would.
    pub fn kill_machine(&mut self, node: usize) -> Result<()> {
        self.kill(ProcessId::Node(node));
        let state_dir = self.state_dir(node).filter(|path| path.exists());
        Ok(state_dir.map_or(Ok(()), fs::remove_dir_all)?)
    }

    /// Stops a process with SIGTERM, as a service manager does, and fails unless it exits with 0.
    pub fn terminate(&mut self, process: ProcessId) -> Result<()> {
        let supervised = self.processes.get_mut(&process).context("there is no such process")?;
        let child = supervised.process.as_mut().context("it was never started")?;
        child.signal(Signal::TERM);
        let ending = wait_for("SIGTERM to work", TEST_TIMEOUT, || child.ended().context("it runs"));
        self.kill(process);
        let ending = ending?;
        ensure!(ending.success(), "{process} ended with {ending}");
        Ok(())
    }

    /// Freezes a process.
    pub fn pause(&mut self, process: ProcessId) {
        self.change(process, ProcessState::Paused, ChildProcess::pause);
    }

    /// Lets a frozen process run.
    pub fn resume(&mut self, process: ProcessId) {
        self.change(process, ProcessState::Running, ChildProcess::resume);
    }

    /// Has every controller of a debug build blame these nodes, however well they are, and no others.
    pub fn suspect(&self, nodes: &[ProcessId]) -> Result<()> {
        let lines = nodes.iter().map(|&node| format!("{}\n", self.supervised(node).client));
        Ok(fs::write(self.suspects_path(), lines.collect::<String>())?)
    }

    pub(crate) fn suspects_path(&self) -> PathBuf {
        self.dir().join("suspects")
    }

    /// Starts a new process at the same addresses and on the same state directory, killing the old
    /// one if it lives.
    pub fn restart(&mut self, part: ProcessId) -> Result<()> {
        self.kill(part);
        let (command, log) = (self.command_for(part), self.log_path(part));
        let supervised = self.processes.get_mut(&part).expect("it was just killed");
        if let (Some(network), Some(gate)) = (&mut self.network, &supervised.gate) {
            network.open_gate(part, gate.address(), supervised.peer.address())?;
        }
        let spawn = || ChildProcess::spawn(command, &log);
        let process = match &self.network {
            Some(network) => network.admit(part, spawn, ChildProcess::id)?,
            None => spawn()?,
        };
        (supervised.process, supervised.state) = (Some(process), ProcessState::Running);
        supervised.starts += 1;
        Ok(())
    }

    /// Starts one more node, with `flags` in addition to the plan's, and returns its number.
    pub fn add_node(&mut self, flags: &[&str]) -> Result<usize> {
        let node = self.nodes().end;
        let mut supervised = SupervisedProcess::new(self.plan.breakable_links)?;
        supervised.flags = flags.iter().map(ToString::to_string).collect();
        self.processes.insert(ProcessId::Node(node), supervised);
        self.restart(ProcessId::Node(node))?;
        Ok(node)
    }

    fn change(&mut self, process: ProcessId, state: ProcessState, act: fn(&mut ChildProcess)) {
        let supervised =
            self.processes.get_mut(&process).unwrap_or_else(|| panic!("there is no {process}"));
        supervised.process.as_mut().map(act);
        supervised.state = state;
    }

    /// Runs commands with the plan's binary and environment.
    pub fn operator(&self) -> OperatorCli {
        OperatorCli { binary: self.plan.binary.clone(), env: self.plan.env.clone() }
    }

    /// Runs `stripewell WORDS --at` a running node. It must succeed; returns what it printed.
    pub fn run(&self, words: &[&str]) -> Result<String> {
        self.operator().run(words, &self.any_address()?)
    }

    /// The output of `status --json` at a running node.
    pub fn status(&self) -> Result<Value> {
        self.operator().status(&self.any_address()?)
    }

    fn any_address(&self) -> Result<String> {
        Ok(self.address(*self.running_nodes().first().context("no node runs")?))
    }

    /// Like [`Self::status`], but parsed into the fields that tests use.
    pub fn statuses(&self) -> Result<StatusJson> {
        Ok(serde_json::from_value(self.status()?)?)
    }

    /// Waits until `status` reports this health. A stale `protected` does not count: no lane may
    /// still be assigned to a process that was killed or paused.
    pub fn wait_until(&mut self, health: &str) -> Result<()> {
        self.watch(&format!("the cluster to be {health}"), TEST_TIMEOUT, |cluster| {
            cluster.check_health(health).map(drop)
        })
    }

    /// Like [`wait_for`], but gives up at once if a process ends by itself.
    pub fn watch<T>(
        &mut self,
        what: &str,
        limit: Duration,
        mut attempt: impl FnMut(&Self) -> Result<T>,
    ) -> Result<T> {
        wait_for(what, limit, || match self.check_alive() {
            Ok(()) => attempt(self).map(Ok),
            Err(crash) => Ok(Err(crash)),
        })
        .context("stall")?
    }

    /// Returns the status if it has this health now, in the sense of [`Self::wait_until`].
    pub fn check_health(&self, health: &str) -> Result<StatusJson> {
        let status = self.statuses()?;
        ensure!(status.health == health, "it is {}. {}", status.health, status.summary);
        if health == "protected" {
            let mut holders = status.nodes.iter().filter(|member| member.lanes() > 0);
            holders.try_for_each(|member| self.check_is_running(member))?;
        }
        Ok(status)
    }

    fn check_is_running(&self, member: &NodeJson) -> Result<()> {
        let Some(node) = self.node_at(&member.address) else { return Ok(()) };
        let supervised = self.supervised(ProcessId::Node(node));
        ensure!(
            supervised.state == ProcessState::Running,
            "node{node} is {:?}, and has lanes",
            supervised.state
        );
        if supervised.starts > 1 {
            let mut connection = self.target().connect(&member.address, Duration::from_secs(1))?;
            let id: String = redis::cmd("CLUSTER").arg("MYID").query(&mut connection)?;
            ensure!(id.contains(&member.id), "the former node{node} has lanes");
        }
        Ok(())
    }

    /// Fails if any process has ended by itself.
    pub fn check_alive(&mut self) -> Result<()> {
        for (process, supervised) in self
            .processes
            .iter_mut()
            .filter(|(_, supervised)| supervised.state != ProcessState::Killed)
        {
            if let Some(ending) = supervised.process.as_mut().and_then(ChildProcess::ended) {
                bail!(
                    "{process} ended by itself ({ending}):\n{}",
                    tail(&supervised.process().log())
                );
            }
        }
        Ok(())
    }

    /// Copies every log into `folder`.
    pub fn save_logs(&self, folder: &Path) -> Result<()> {
        // A process that could not be started has no log.
        for process in self.parts().into_iter().filter(|&it| self.log_path(it).exists()) {
            fs::copy(self.log_path(process), folder.join(format!("{process}.log")))?;
        }
        Ok(())
    }

    fn log_path(&self, process: ProcessId) -> PathBuf {
        self.dir().join(format!("{process}.log"))
    }

    fn show_logs(&mut self) {
        for (process, supervised) in &self.processes {
            let log = supervised.process.as_ref().map(ChildProcess::log).unwrap_or_default();
            eprintln!("---- {process} ({:?}) ----\n{}", supervised.state, tail(&log));
        }
        self.dir.disable_cleanup(true);
        eprintln!("the whole logs are in {}", self.dir().display());
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if thread::panicking() {
            self.show_logs();
        }
    }
}

/// The last lines of a log, without the backtrace that would hide the panic's message.
fn tail(log: &str) -> String {
    let lines: Vec<_> = log.lines().filter(|line| !line.starts_with("  ")).collect();
    lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n")
}
