//! A controller's part in a drill. The first controller also acts as the operator, and gives the cues.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use bench::{unix_ms, until};
use status::Health;
use tempfile::TempDir;
use testkit::{ChildProcess, TEST_TIMEOUT, wait_for};

use super::cluster_status::DrillStatus;
use super::cues::{CueGiver, CueTaker};
use super::plan::{
    ABSENCE, CALM, CLIENT_PORT, CONTROLLER_PORT, DrillPlan, Fault, FaultKind, INTERVAL_MS, ONSET,
};
use super::record::{Act, DrillSetting, LOG_NAME, MachineRecord};
use super::{loader, valkey};
use crate::machine::ProcessGroup;

/// Time for a cue to reach every machine.
const CUE_LEAD: Duration = Duration::from_millis(100);
/// `status` may be this far behind, so a fault is watched for at least this long after it has ended.
const STATUS_LAG: Duration = Duration::from_secs(3);
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
const HEALING_TIMEOUT: Duration = Duration::from_secs(600);
const FORMATION_TIMEOUT: Duration = Duration::from_secs(90);

pub fn play(plan: &DrillPlan, index: usize, record: &mut MachineRecord) -> anyhow::Result<()> {
    let dir = TempDir::with_prefix("stripewell-drill-")?;
    let start = |command, log| ChildProcess::spawn(command, &plan.record_dir().join(log));
    let (mut _etcd, mut controller) = (None, None);
    if plan.valkey.is_none() {
        _etcd = Some(start(etcd_command(plan, &dir), "etcd.log")?);
        controller = Some(start(controller_command(plan, &dir), LOG_NAME)?);
    }
    if index > 0 {
        return CueTaker::join(plan)?.take_the_rest(plan);
    }
    let cues = CueGiver::gather(plan)?;
    let controller = ProcessGroup::of(controller.as_ref().map(ChildProcess::id).as_slice())?;
    Conductor { plan, cues, controller, record }.conduct()
}

fn etcd_command(plan: &DrillPlan, dir: &TempDir) -> Command {
    let members = plan.controllers.iter().map(|host| format!("{host}=http://{host}:2380"));
    let words = format!(
        "--name {me} --initial-cluster {} \
         --listen-peer-urls http://{ip}:2380 --initial-advertise-peer-urls http://{me}:2380 \
         --listen-client-urls http://{ip}:2379 --advertise-client-urls http://{me}:2379",
        Vec::from_iter(members).join(","),
        me = plan.me,
        ip = plan.listen_ip(),
    );
    let mut command = Command::new("etcd");
    command.args(words.split_whitespace()).arg("--data-dir").arg(dir.path().join("etcd"));
    command
}

fn controller_command(plan: &DrillPlan, dir: &TempDir) -> Command {
    let etcd = plan.controllers.iter().map(|host| format!("http://{host}:2379"));
    let mut command = plan.stripewell(&format!(
        "controller --listen {}:{CONTROLLER_PORT} --etcd {} --nodes {}",
        plan.listen_ip(),
        Vec::from_iter(etcd).join(","),
        usize::from(plan.nodes) * plan.servers.len(),
    ));
    command.arg("--members-file").arg(dir.path().join("members"));
    command
}

struct Conductor<'a> {
    plan: &'a DrillPlan,
    cues: CueGiver,
    controller: ProcessGroup,
    record: &'a mut MachineRecord,
}

impl Conductor<'_> {
    fn conduct(mut self) -> anyhow::Result<()> {
        let _link_test = self.cues.give(CUE_LEAD, &[])?;

        let start = self.cues.give(CUE_LEAD, &[])?;
        start.sleep_until_due();
        let mut forming = Act::named("forming", start.unix_ms);
        if self.plan.valkey.is_some() {
            valkey::form(self.plan)?;
        }
        let is_formed = self.watch(&mut forming, Duration::ZERO, FORMATION_TIMEOUT, |_| true);
        ensure!(is_formed, "the cluster did not form: {:?}", forming.summaries.last());
        self.record.forming = forming.ended();
        self.record.setting = DrillSetting {
            keys: loader::keys_each(self.plan) * self.plan.loaders.len(),
            nodes: self.plan.nodes,
            is_read_back_a_sample: self.plan.read_back_for.is_some(),
            one_law: self.plan.one_law,
            pods: self
                .awaited_status()?
                .nodes
                .into_iter()
                .map(|node| (node.host, node.pod))
                .collect(),
        };

        let _dialling = self.cues.give(Duration::ZERO, &[])?;
        self.record.loading = self.sweep("loading")?;

        let traffic = self.cues.give(CUE_LEAD, &[])?;
        self.follow_steps(traffic.unix_ms)?;
        if self.plan.faults_in.is_none() {
            self.inflict_all()?;
            // The report looks here for the end of what the last fault cost.
            thread::sleep(if self.plan.faults.is_empty() { Duration::ZERO } else { CALM });
        }

        let _end_of_traffic = self.cues.give(CUE_LEAD, &[])?;
        self.record.reading_back = self.sweep("reading back")?;
        let _end_of_cluster = self.cues.give(Duration::ZERO, &[])?;
        Ok(())
    }

    fn sweep(&mut self, name: &str) -> anyhow::Result<Act> {
        let act = Act::named(name, self.cues.give(CUE_LEAD, &[])?.unix_ms);
        self.cues.wait_for_all()?;
        Ok(act.ended())
    }

    /// The loaders keep to the steps by themselves, so these need no cues.
    fn follow_steps(&mut self, mut to_unix_ms: u64) -> anyhow::Result<()> {
        for (index, step) in self.plan.steps.iter().enumerate() {
            let from_unix_ms = to_unix_ms;
            to_unix_ms += step.length.as_millis() as u64;
            thread::sleep(until(from_unix_ms));
            if self.plan.faults_in == Some(index) {
                self.inflict_all()?;
                thread::sleep(until(to_unix_ms));
                continue;
            }
            let cpu_before = self.controller.cpu_seconds();
            thread::sleep(until(to_unix_ms));
            self.record.acts.push(Act {
                name: format!("{}x", step.factor)
                    + &step.zipf.map_or(String::new(), |it| format!(", Zipf {it}")),
                zipf: step.zipf.unwrap_or(self.plan.zipf),
                from_unix_ms,
                to_unix_ms,
                rate: step.factor * self.plain_rate(),
                controller_cpu_seconds: self.controller.cpu_seconds() - cpu_before,
                ..Act::default()
            });
            self.save()?;
        }
        Ok(())
    }

    fn inflict_all(&mut self) -> anyhow::Result<()> {
        self.plan.faults.iter().try_for_each(|fault| self.inflict(fault))
    }

    /// If the conductor is killed, the others end and keep their records, which need its acts.
    fn save(&self) -> anyhow::Result<()> {
        self.record.save(&self.plan.record_dir())
    }

    /// A fault that does not heal is recorded as such, and the drill goes on.
    fn inflict(&mut self, fault: &Fault) -> anyhow::Result<()> {
        thread::sleep(CALM);
        let rounds = match fault.kind {
            FaultKind::Roll => self.rounds_of_roll(fault.rounds)?,
            _ if fault.any_servers > 0 => vec![self.choose_victims(fault.any_servers)?],
            _ => vec![fault.servers.clone()],
        };
        if fault.kind.is_sickness() {
            return self.sicken(fault, &rounds[0]);
        }
        let cpu_before = self.controller.cpu_seconds();
        let mut act = self.act_of_fault(fault.name.clone());
        let is_planned = matches!(fault.kind, FaultKind::Restart | FaultKind::Roll);
        let mut may_go_on = true;
        for (round, victims) in rounds.iter().enumerate() {
            may_go_on = may_go_on && (!is_planned || self.is_safe_to_stop(victims, &mut act)?);
            // The other machines count the cues, so a round that is not safe still has one.
            let cue = self.cues.give(CUE_LEAD, if may_go_on { victims } else { &[] })?;
            act.victims.extend(cue.victims.iter().map(|&it| self.plan.servers[it].clone()));
            if round == 0 {
                act.from_unix_ms = cue.unix_ms;
            }
            cue.sleep_until_due();
            if is_planned && may_go_on {
                self.cues.wait_for_all()?;
                may_go_on = self.is_safe_to_stop(victims, &mut act)?;
            }
        }

        let at_least = match fault.kind {
            FaultKind::Pause | FaultKind::Crash | FaultKind::Replace => ABSENCE + STATUS_LAG,
            _ => STATUS_LAG,
        };
        // A cluster that has not yet noticed a death also calls itself protected.
        let should_live = fault.kind != FaultKind::Death;
        let victims = act.victims.clone();
        self.watch(&mut act, at_least, fault.go_on_after.unwrap_or(HEALING_TIMEOUT), |status| {
            let lives =
                |host: &str| status.nodes.iter().any(|node| node.living && node.host == host);
            victims.iter().all(|host| lives(host) == should_live)
        });
        act.controller_cpu_seconds = self.controller.cpu_seconds() - cpu_before;
        self.record.acts.push(act.ended());
        self.save()
    }

    /// A sickness has three acts: its onset, the rest of it, and the return of the cured servers.
    fn sicken(&mut self, fault: &Fault, victims: &[usize]) -> anyhow::Result<()> {
        let length = fault.go_on_after.expect("a sickness has a length");
        // Each cue is given a little before the end of an interval, so that the next act follows at once.
        let [onset, rest] =
            [ONSET, length - ONSET].map(|it| it.saturating_sub(STATUS_INTERVAL * 3));
        let parts =
            [("its onset", onset, onset), ("the rest", rest, rest), ("cured", ONSET, length)];
        for (part, at_least, at_most) in parts {
            let cue = self.cues.give(CUE_LEAD, victims)?;
            cue.sleep_until_due();
            let cpu_before = self.controller.cpu_seconds();
            let mut act = self.act_of_fault(format!("{}, {part}", fault.name));
            act.from_unix_ms = cue.unix_ms;
            act.victims.extend(victims.iter().map(|&it| self.plan.servers[it].clone()));
            self.watch(&mut act, at_least, at_most, |_| true);
            act.controller_cpu_seconds = self.controller.cpu_seconds() - cpu_before;
            let mut act = act.ended();
            act.to_unix_ms = act.to_unix_ms.next_multiple_of(INTERVAL_MS);
            self.record.acts.push(act);
        }
        self.save()
    }

    fn act_of_fault(&self, name: String) -> Act {
        Act { name, rate: self.plain_rate(), zipf: self.plan.zipf, ..Act::default() }
    }

    /// Notes what `status` says, until the cluster is protected and at rest. Returns whether it is.
    fn watch(
        &self,
        act: &mut Act,
        at_least: Duration,
        at_most: Duration,
        has_noticed: impl Fn(&DrillStatus) -> bool,
    ) -> bool {
        let start = Instant::now();
        while start.elapsed() < at_most {
            let asked_at = Instant::now();
            let status = DrillStatus::fetch(self.plan);
            let now = unix_ms();
            let summary = status.as_ref().map_or_else(ToString::to_string, |it| it.summary.clone());
            if act.summaries.last().is_none_or(|(_, last)| *last != summary) {
                act.summaries.push((now, summary));
            }
            match status {
                Ok(status) if status.health == Health::Protected && has_noticed(&status) => {
                    act.protected_unix_ms.get_or_insert(now);
                    let is_at_rest = status.repair.moves + status.repair.catching_up_lanes == 0;
                    if (is_at_rest || self.plan.ignore_moves) && start.elapsed() >= at_least {
                        return true;
                    }
                }
                _ => act.protected_unix_ms = None,
            }
            // The status of a thousand nodes is costly, and must leave the controller time for its work.
            thread::sleep(STATUS_INTERVAL.max(4 * asked_at.elapsed()).min(STATUS_LAG));
        }
        false
    }

    /// Servers in different racks of the healthiest pod, so that they share stripes. No earlier fault may have
    /// struck that pod, unless the last one has healed. If there is no such pod, there are no victims.
    fn choose_victims(&self, count: usize) -> anyhow::Result<Vec<usize>> {
        let MachineRecord { setting, acts, .. } = &*self.record;
        let is_healed = acts.last().is_some_and(|act| act.protected_unix_ms.is_some());
        let victims = acts.iter().flat_map(|act| &act.victims).filter(|_| !is_healed);
        let struck = BTreeSet::from_iter(victims.filter_map(|host| setting.pods.get(host)));
        let status = self.awaited_status()?;
        let unwell_nodes = |pod: u32| {
            let nodes = status.nodes.iter().filter(|node| node.pod == pod);
            nodes.filter(|node| !node.living || node.unfinished_lanes > 0).count()
        };
        let pods = self.living_servers_by_pod(&status).into_iter();
        let pods = pods.filter(|(pod, _)| !struck.contains(pod));
        let servers = pods.min_by_key(|(pod, _)| unwell_nodes(*pod)).unwrap_or_default().1;
        let mut racks = BTreeSet::new();
        let apart =
            servers.into_iter().filter(|it| racks.insert(it % usize::from(self.plan.racks)));
        Ok(apart.take(count).collect())
    }

    fn living_servers_by_pod(&self, status: &DrillStatus) -> BTreeMap<u32, BTreeSet<usize>> {
        let mut pods = BTreeMap::<u32, BTreeSet<usize>>::new();
        for node in status.nodes.iter().filter(|node| node.living) {
            let server = self.plan.servers.iter().position(|name| *name == node.host);
            pods.entry(node.pod).or_default().extend(server);
        }
        pods
    }

    /// For each round, the next living server of every pod.
    fn rounds_of_roll(&self, rounds: usize) -> anyhow::Result<Vec<Vec<usize>>> {
        let pods = self.living_servers_by_pod(&self.awaited_status()?);
        let victims =
            |round| pods.values().filter_map(|it| it.iter().nth(round)).copied().collect();
        Ok((0..rounds).map(victims).collect())
    }

    /// Waits as `deploy/rolling-restart.sh` does, before and after each restart.
    fn is_safe_to_stop(&self, servers: &[usize], act: &mut Act) -> anyhow::Result<bool> {
        let nodes = servers.iter().flat_map(|&server| {
            let host = &self.plan.servers[server];
            (0..self.plan.nodes).map(move |node| format!("{host}:{}", CLIENT_PORT + node))
        });
        let nodes = Vec::from_iter(nodes).join(",");
        let words = format!("safe-to-stop {} --wait 30 {nodes}", self.plan.controller_flag());
        let output = self.plan.stripewell(&words).output()?;
        if !output.status.success() {
            let reason = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into();
            eprintln!("{} ends early: {reason}", act.name);
            act.summaries.push((unix_ms(), reason));
            act.name += " (cut short)";
        }
        Ok(output.status.success())
    }

    fn awaited_status(&self) -> anyhow::Result<DrillStatus> {
        wait_for("the cluster's status", TEST_TIMEOUT, || DrillStatus::fetch(self.plan))
    }

    fn plain_rate(&self) -> f64 {
        (self.plan.rate * self.plan.servers.len()) as f64
    }
}
