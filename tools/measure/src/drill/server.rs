//! A server's part in a drill: it runs its nodes, and inflicts its own faults on them.

use std::{io, thread};

use anyhow::{Context, ensure};
use procfs::process::Process;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use testkit::{ChildProcess, TEST_TIMEOUT, wait_for};

use super::cues::CueTaker;
use super::link_test::LinkTest;
use super::node_metrics::HTTP_PORT;
use super::plan::{ABSENCE, CLIENT_PORT, DrillPlan, FaultKind};
use super::record::{LOG_NAME, MachineRecord};
use super::sickness::Sickness;
use super::{echoes, valkey};

pub const PEER_PORT: u16 = 7100;

pub fn play(plan: &DrillPlan, index: usize, record: &mut MachineRecord) -> anyhow::Result<()> {
    let link_test = LinkTest::listen(plan)?;
    echoes::serve(plan)?;
    let mut cues = CueTaker::join(plan)?;

    cues.take()?.sleep_until_due();
    record.link = Some(link_test.run(&plan.servers, index)?);

    cues.take()?.sleep_until_due();
    let state_dir = new_state_dir()?;
    let process = spawn_server(plan, index, &state_dir)?;
    let mut server = DrillServer { plan, index, process, state_dir, sickness: None };

    let _formed = cues.take()?;
    let _load = cues.take()?;
    let _traffic = cues.take()?;
    for kind in plan.strikes() {
        let cue = cues.take()?;
        if cue.victims.contains(&index) {
            cue.sleep_until_due();
            server.suffer(kind)?;
        }
    }
    let _end_of_traffic = cues.take()?;
    let _read_back = cues.take()?;
    let _end_of_cluster = cues.take()?;
    Ok(())
}

fn new_state_dir() -> io::Result<TempDir> {
    TempDir::with_prefix_in("stripewell-drill-", "/dev/shm")
}

fn spawn_server(plan: &DrillPlan, index: usize, state: &TempDir) -> anyhow::Result<ChildProcess> {
    let log = plan.record_dir().join(LOG_NAME);
    if let Some(program) = &plan.valkey {
        return ChildProcess::spawn(valkey::server_command(plan, program, state.path()), &log);
    }
    let DrillPlan { me, nodes, memory, .. } = plan;
    let ip = plan.listen_ip();
    let words = format!(
        "server --nodes {nodes} --total-memory {memory} --listen {ip}:{CLIENT_PORT} \
         --peer-listen {ip}:{PEER_PORT} --http {}:{HTTP_PORT} --advertise-host {me} --state-dir {} \
         -- {} --host {me} --rack rack{}",
        plan.metrics_ip(),
        state.path().display(),
        plan.controller_flag(),
        index % usize::from(plan.racks),
    );
    ChildProcess::spawn(plan.stripewell(&words), &log)
}

struct DrillServer<'a> {
    plan: &'a DrillPlan,
    index: usize,
    process: ChildProcess,
    state_dir: TempDir,
    sickness: Option<Sickness>,
}

impl DrillServer<'_> {
    fn suffer(&mut self, kind: FaultKind) -> anyhow::Result<()> {
        match kind {
            FaultKind::Kill => signal_all(&self.nodes()?, Signal::KILL),
            FaultKind::Death => signal_all(&self.nodes()?, Signal::STOP),
            FaultKind::Pause => {
                let nodes = self.nodes()?;
                signal_all(&nodes, Signal::STOP);
                thread::sleep(ABSENCE);
                signal_all(&nodes, Signal::CONT);
            }
            FaultKind::Crash => {
                self.kill()?;
                thread::sleep(ABSENCE);
                self.start_again()?;
            }
            FaultKind::Replace => {
                self.kill()?;
                self.state_dir = new_state_dir()?;
                self.start_again()?;
            }
            FaultKind::Stutter => {
                self.sickness = Some(Sickness::stutter(self.nodes()?, self.plan.stop_length));
            }
            FaultKind::Lossy => self.sickness = Some(Sickness::lossy(self.plan.loss_percent)?),
            FaultKind::StillSick => {}
            FaultKind::Cure => self.sickness = None,
            FaultKind::Restart | FaultKind::Roll => {
                self.process.signal(Signal::TERM);
                let has_ended = || self.process.ended().context("it still runs");
                wait_for("the server to stop", TEST_TIMEOUT, has_ended)?;
                self.start_again()?;
            }
        }
        Ok(())
    }

    fn start_again(&mut self) -> anyhow::Result<()> {
        self.process = spawn_server(self.plan, self.index, &self.state_dir)?;
        Ok(())
    }

    /// Returns once the nodes have let go of their ports and files.
    fn kill(&mut self) -> anyhow::Result<()> {
        let nodes = self.nodes()?;
        // A running server would restart its nodes, and the nodes of a dead one would stop in good order.
        self.process.pause();
        signal_all(&nodes, Signal::KILL);
        self.process.kill();
        wait_for("the nodes to end", TEST_TIMEOUT, || {
            let is_running = |node: &Process| node.stat().is_ok_and(|it| it.state != 'Z');
            ensure!(!nodes.iter().any(is_running), "some still run");
            Ok(())
        })
    }

    fn nodes(&self) -> anyhow::Result<Vec<Process>> {
        let threads = Process::new(self.process.id().cast_signed())?.tasks()?.flatten();
        let children = threads.flat_map(|thread| thread.children().unwrap_or_default());
        Ok(children.flat_map(|pid| Process::new(pid.cast_signed())).collect())
    }
}

impl Drop for DrillServer<'_> {
    /// Frozen nodes would not notice that their server has gone.
    fn drop(&mut self) {
        _ = self.kill();
    }
}

pub fn signal_all(processes: &[Process], signal: Signal) {
    for pid in processes.iter().filter_map(|process| Pid::from_raw(process.pid)) {
        // A process may have ended since it was listed.
        _ = kill_process(pid, signal);
    }
}
