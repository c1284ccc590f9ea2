//! The single faults that episodes are made of. Each is marked on the timeline, and lasts until
//! everything is healed.

use std::ops::Range;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use testkit::{
    ClusterClient, LinkMode, ProcessId, ProcessState, SlotRoutes, StatusJson, TestCluster,
};

use super::ExcusedDamage;
use super::audit::ReturnAudit;
use crate::RunningLoad;
use crate::history::NEVER;
use crate::timeline::{FaultCategory, FaultMark};

/// The timeout of the injector's own requests.
pub const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

/// A cluster under load, and the methods that inject faults into it.
pub struct FaultInjector<'a> {
    pub cluster: &'a mut TestCluster,
    pub load: &'a RunningLoad,
    pub rng: Rng,
    pub client: ClusterClient,
    /// The status from just before this episode: protected, with every node living.
    pub healthy_status: StatusJson,
    /// The node that has been drained and stopped, and is the next to join.
    pub spare: Option<usize>,
    /// The repair rate to restore, while an episode has lowered it.
    pub usual_repair_rate: Option<u64>,
    pub excused_damage: ExcusedDamage,
    pub audit: ReturnAudit,
}

impl FaultInjector<'_> {
    /// How many failures a stripe survives.
    pub fn m(&self) -> usize {
        self.cluster.plan().m
    }

    pub fn stall_limit(&self) -> Duration {
        self.load.workload().stall_limit
    }

    pub fn running(&self) -> Vec<ProcessId> {
        self.cluster.running_nodes().into_iter().map(ProcessId::Node).collect()
    }

    /// Picks `count` running nodes, preferring owners of data lanes.
    pub fn victims(&mut self, count: usize) -> Vec<ProcessId> {
        let mut nodes = self.cluster.running_nodes();
        self.rng.shuffle(&mut nodes);
        let data_lanes = |node| {
            self.healthy_status.living_at(&self.cluster.address(node)).map_or(0, |it| it.data_lanes)
        };
        nodes.sort_by_key(|&node| data_lanes(node) == 0);
        nodes.into_iter().take(count).map(ProcessId::Node).collect()
    }

    pub fn victim(&mut self) -> ProcessId {
        self.victims(1)[0]
    }

    /// The holders of any one stripe: k owners, then m parities.
    pub fn any_stripe(&mut self) -> Vec<ProcessId> {
        let stripe = self.rng.choice(&self.healthy_status.stripes).expect("a cluster has stripes");
        let holders =
            stripe.places.iter().flatten().filter_map(|lane| self.cluster.node_at(&lane.address));
        holders.map(ProcessId::Node).collect()
    }

    /// `count` holders of one stripe.
    pub fn stripe_peers(&mut self, count: usize) -> Vec<ProcessId> {
        let holders = self.any_stripe();
        let mut stripe_peers = self.rng.choose_multiple(holders, count);
        self.rng.shuffle(&mut stripe_peers);
        stripe_peers
    }

    /// Every node except `these`.
    pub fn nodes_but(&self, these: &[ProcessId]) -> Vec<ProcessId> {
        self.cluster
            .nodes()
            .map(ProcessId::Node)
            .filter(|process| !these.contains(process))
            .collect()
    }

    pub fn controllers(&self) -> Vec<ProcessId> {
        (0..self.cluster.plan().controllers()).map(ProcessId::Controller).collect()
    }

    pub fn address(&self, process: ProcessId) -> String {
        self.cluster.supervised(process).client.to_string()
    }

    /// The owner of each slot, according to `witness`.
    pub fn routes_at(&mut self, witness: ProcessId) -> Result<SlotRoutes> {
        let (address, what) = (self.address(witness), format!("{witness} to tell its routes"));
        self.cluster.watch(&what, self.stall_limit(), |_| self.client.routes_at(&address))
    }

    /// Lets the load run for some number of milliseconds.
    pub fn let_run(&mut self, millis: Range<u64>) {
        thread::sleep(Duration::from_millis(self.rng.u64(millis)));
    }

    /// Kills processes. If nodes have state directories, half the time those are lost too.
    pub fn kill(&mut self, processes: &[ProcessId]) {
        if self.cluster.plan().keeps_lanes && self.rng.bool() {
            self.kill_processes(processes);
        } else {
            self.kill_machines(processes);
        }
    }

    /// Kills processes, and removes any state directories that they have.
    pub fn kill_machines(&mut self, processes: &[ProcessId]) {
        self.kill_processes(processes);
        processes.iter().for_each(|&process| self.remove_state_dir(process));
    }

    /// Takes a dead node's memory away, as the death of its machine would.
    pub fn remove_state_dir(&mut self, process: ProcessId) {
        if let Some(node) = process.node().filter(|_| self.cluster.plan().keeps_lanes) {
            self.cluster.kill_machine(node).expect("a dead node's directory can be removed");
            self.mark(FaultCategory::StateDir, format!("remove the directory of {process}"));
        }
    }

    /// Kills processes, and leaves their state directories as they are.
    pub fn kill_processes(&mut self, processes: &[ProcessId]) {
        // Freeze them all first, so that they fail at the same moment.
        processes.iter().for_each(|&process| self.cluster.pause(process));
        self.mark(
            self.category_of(processes, FaultCategory::Kill),
            format!("kill {}", list(processes)),
        );
        processes.iter().for_each(|&process| self.cluster.kill(process));
    }

    pub fn pause(&mut self, processes: &[ProcessId]) {
        processes.iter().for_each(|&process| self.cluster.pause(process));
        self.mark(
            self.category_of(processes, FaultCategory::Pause),
            format!("pause {}", list(processes)),
        );
    }

    /// Has the controllers take healthy nodes for unreachable. Those of a release build pay no heed.
    pub fn suspect(&mut self, nodes: &[ProcessId]) -> Result<()> {
        self.mark(FaultCategory::Control, format!("suspect {}", list(nodes)));
        self.cluster.suspect(nodes)
    }

    /// Sets the mode of every link from `senders` to `receivers`.
    pub fn set_links(&mut self, senders: &[ProcessId], receivers: &[ProcessId], mode: LinkMode) {
        for (from, to) in pairs(senders, receivers) {
            self.cluster.network().set(from, to, mode);
        }
        self.mark(
            FaultCategory::Link,
            format!("{mode:?} from {} to {}", list(senders), list(receivers)),
        );
    }

    /// Cuts every link between two sides, both ways.
    pub fn cut_between(&mut self, these: &[ProcessId], those: &[ProcessId]) {
        for (from, to) in pairs(these, those).chain(pairs(those, these)) {
            self.cluster.network().set(from, to, LinkMode::Cut);
        }
        self.mark(
            self.category_of(these, FaultCategory::Link),
            format!("part {} from {}", list(these), list(those)),
        );
    }

    /// Cuts `these` off from everything except the clients.
    pub fn isolate(&mut self, these: &[ProcessId]) {
        self.cut_between(these, &[self.nodes_but(these), self.controllers()].concat());
    }

    /// Breaks the connections between two sides.
    pub fn reset(&mut self, these: &[ProcessId], those: &[ProcessId]) {
        pairs(these, those).for_each(|(one, other)| self.cluster.network().reset(one, other));
        self.mark(FaultCategory::Link, format!("reset {} to {}", list(these), list(those)));
    }

    /// Undoes every fault: clears the links, resumes frozen processes, and restarts killed ones.
    pub fn heal(&mut self) -> Result<()> {
        self.cluster.network().heal();
        self.cluster.suspect(&[])?;
        for process in self.cluster.parts() {
            match self.cluster.supervised(process).state() {
                ProcessState::Paused => self.cluster.resume(process),
                ProcessState::Killed if Some(process) != self.spare.map(ProcessId::Node) => {
                    self.cluster.restart(process)?
                }
                ProcessState::Killed | ProcessState::Running => {}
            }
        }
        self.end_marks();
        Ok(())
    }

    pub fn mark(&self, category: FaultCategory, label: String) {
        let record = self.load.record();
        record.timeline().marks.push(FaultMark { span: record.now()..NEVER, category, label });
    }

    pub fn end_marks(&self) {
        let (now, mut timeline) = (self.load.record().now(), self.load.record().timeline());
        let open = timeline.marks.iter_mut().rev().take_while(|mark| mark.span.end == NEVER);
        open.for_each(|mark| mark.span.end = now);
    }

    fn category_of(&self, processes: &[ProcessId], usual: FaultCategory) -> FaultCategory {
        let racks =
            || processes.iter().filter_map(|process| self.cluster.plan().rack_of(process.node()?));
        let is_one_rack = racks().min().is_some() && racks().min() == racks().max();
        match processes[0] {
            ProcessId::Node(_) if processes.len() > self.m() && !is_one_rack => {
                FaultCategory::BeyondParity
            }
            ProcessId::Node(_) => usual,
            ProcessId::Controller(_) | ProcessId::Etcd(_) => FaultCategory::Control,
        }
    }
}

fn pairs<'a>(
    these: &'a [ProcessId],
    those: &'a [ProcessId],
) -> impl Iterator<Item = (ProcessId, ProcessId)> + 'a {
    these.iter().flat_map(|&one| those.iter().map(move |&other| (one, other)))
}

fn list(processes: &[ProcessId]) -> String {
    processes.iter().map(ProcessId::to_string).collect::<Vec<_>>().join(",")
}
