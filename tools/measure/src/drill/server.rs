//! A server's part in a drill: it runs its nodes, and inflicts its own faults on them.

use std::io::{self, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use procfs::process::Process;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use testkit::{ChildProcess, TEST_TIMEOUT, wait_for};

use super::cues::CueTaker;
use super::echoes;
use super::node_metrics::HTTP_PORT;
use super::plan::{ABSENCE, CLIENT_PORT, DrillPlan, FaultKind};
use super::record::{LOG_NAME, MachineRecord};

const PEER_PORT: u16 = 7100;
const LINK_TEST_PORT: u16 = 6992;
const LINK_TEST_LENGTH: Duration = Duration::from_secs(2);

pub fn play(plan: &DrillPlan, index: usize, record: &mut MachineRecord) -> anyhow::Result<()> {
    let listener = TcpListener::bind((plan.listen_ip(), LINK_TEST_PORT))?;
    echoes::serve(plan)?;
    let mut cues = CueTaker::join(plan)?;

    cues.take()?.sleep_until_due();
    let next = &plan.servers[(index + 1) % plan.servers.len()];
    record.link_bytes_per_s = Some(time_link(&listener, next)?);

    cues.take()?.sleep_until_due();
    let state_dir = new_state_dir()?;
    let process = spawn_server(plan, index, &state_dir)?;
    let mut server = DrillServer { plan, index, process, state_dir };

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

/// Sends to `next` for a while, and returns the bytes a second that arrive meanwhile.
fn time_link(listener: &TcpListener, next: &str) -> anyhow::Result<f64> {
    let mut outgoing = TcpStream::connect((next, LINK_TEST_PORT))?;
    let start = Instant::now();
    thread::spawn(move || {
        let chunk = vec![0; 64 << 10];
        while start.elapsed() < LINK_TEST_LENGTH && outgoing.write_all(&chunk).is_ok() {}
    });
    let mut incoming = io::BufReader::with_capacity(1 << 20, listener.accept()?.0);
    let bytes = io::copy(&mut incoming, &mut io::sink())?;
    Ok(bytes as f64 / start.elapsed().as_secs_f64())
}

fn new_state_dir() -> io::Result<TempDir> {
    TempDir::with_prefix_in("stripewell-drill-", "/dev/shm")
}

fn spawn_server(plan: &DrillPlan, index: usize, state: &TempDir) -> anyhow::Result<ChildProcess> {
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
    ChildProcess::spawn(plan.stripewell(&words), &plan.record_dir().join(LOG_NAME))
}

struct DrillServer<'a> {
    plan: &'a DrillPlan,
    index: usize,
    process: ChildProcess,
    state_dir: TempDir,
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

fn signal_all(processes: &[Process], signal: Signal) {
    for pid in processes.iter().filter_map(|process| Pid::from_raw(process.pid)) {
        // A process may have ended since it was listed.
        _ = kill_process(pid, signal);
    }
}
