//! The barrier that keeps a drill's machines in step.
//!
//! Each machine knows its steps from its own command line. A cue only says when the next one begins.
//! In order, the cues are for: the test of the links, the start of the cluster, the loaders' dialling,
//! the writing of every key, the traffic, each round of each fault, the end of the traffic, the reading
//! back, and the end of the cluster.

use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bench::{unix_ms, until};
use serde::{Deserialize, Serialize};
use testkit::wait_for;

use super::plan::{DrillPlan, INTERVAL_MS};

const CUE_PORT: u16 = 6990;
/// Hundreds of machines may be started minutes apart.
const GATHERING_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The cues before the first fault's, and those after the last fault's.
const CUES_BESIDE_FAULTS: usize = 8;
/// The last of these says that the cluster has formed.
const CUES_UNTIL_FORMED: usize = 3;

#[derive(Serialize, Deserialize)]
pub struct Cue {
    /// When the step begins. That is always at the start of an interval of the timeline.
    pub unix_ms: u64,
    /// The servers whose turn it is, if the step is a fault.
    pub victims: Vec<usize>,
}

impl Cue {
    pub fn sleep_until_due(&self) {
        thread::sleep(until(self.unix_ms));
    }
}

/// The conductor's end. Unless the plan has a limit on its patience, the next cue fails if any machine
/// has left, and so all the others leave too.
pub struct CueGiver {
    machines: Vec<CuedMachine>,
    cues_given: usize,
    patience: Option<Duration>,
}

struct CuedMachine {
    stream: TcpStream,
    address: SocketAddr,
    /// How many cues the machine has asked for.
    cues_asked: usize,
    /// Some steps keep only the loaders busy, so their stragglers are counted apart.
    is_loader: bool,
    /// Whether the drill has gone on without it. It still gets every cue.
    is_left_behind: bool,
}

impl CueGiver {
    pub fn gather(plan: &DrillPlan) -> anyhow::Result<Self> {
        let DrillPlan { controllers, servers, loaders, gateways, fans, .. } = plan;
        let others =
            [controllers, servers, loaders, gateways, fans].map(Vec::len).iter().sum::<usize>() - 1;
        let listener = TcpListener::bind((plan.listen_ip(), CUE_PORT))?;
        listener.set_nonblocking(true)?;
        let mut machines = Vec::new();
        wait_for("the other machines", GATHERING_TIMEOUT, || {
            while let Ok((stream, address)) = listener.accept() {
                stream.set_nonblocking(true)?;
                machines.push(CuedMachine {
                    stream,
                    address,
                    cues_asked: 0,
                    is_loader: false,
                    is_left_behind: false,
                });
            }
            ensure!(machines.len() == others, "{} of {others} have called", machines.len());
            Ok(())
        })?;
        Ok(Self { machines, cues_given: 0, patience: plan.patience })
    }

    /// Waits until every machine has finished its last step.
    pub fn wait_for_all(&mut self) -> anyhow::Result<()> {
        let mut most_ready_at = None;
        loop {
            for machine in &mut self.machines {
                let mut asks = [0; 64];
                match machine.stream.read(&mut asks) {
                    Ok(asked @ 1..) => {
                        machine.cues_asked += asked;
                        machine.is_loader = asks[0] == 1;
                    }
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                    _ if self.patience.is_some() => machine.leave_behind(),
                    _ => bail!("{} has left the drill", machine.address),
                }
            }
            let loaders = self.machines.iter().filter(|it| it.is_loader).count();
            let others = self.machines.len() - loaders;
            let is_awaited =
                |it: &&mut CuedMachine| it.cues_asked <= self.cues_given && !it.is_left_behind;
            let awaited = Vec::from_iter(self.machines.iter_mut().filter(is_awaited));
            if awaited.is_empty() {
                return Ok(());
            }
            let awaited_loaders = awaited.iter().filter(|it| it.is_loader).count();
            if let Some(patience) = self.patience
                && awaited_loaders * 10 <= loaders
                && (awaited.len() - awaited_loaders) * 10 <= others
                && most_ready_at.get_or_insert_with(Instant::now).elapsed() > patience
            {
                awaited.into_iter().for_each(CuedMachine::leave_behind);
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Waits for every machine, and cues the next step for at least `lead` later.
    pub fn give(&mut self, lead: Duration, victims: &[usize]) -> anyhow::Result<Cue> {
        self.wait_for_all()?;
        self.cues_given += 1;
        let unix_ms = (unix_ms() + lead.as_millis() as u64).next_multiple_of(INTERVAL_MS);
        let cue = Cue { unix_ms, victims: victims.to_vec() };
        let line = serde_json::to_string(&cue)? + "\n";
        for machine in &mut self.machines {
            // The next wait tells of a machine that has left.
            _ = machine.stream.write_all(line.as_bytes());
        }
        Ok(cue)
    }
}

impl CuedMachine {
    fn leave_behind(&mut self) {
        if !std::mem::replace(&mut self.is_left_behind, true) {
            eprintln!("the drill goes on without {}", self.address);
        }
    }
}

/// Every other machine's end.
pub struct CueTaker {
    stream: BufReader<TcpStream>,
    cues_taken: usize,
    is_loader: bool,
}

impl CueTaker {
    pub fn join(plan: &DrillPlan) -> anyhow::Result<Self> {
        let dial = || Ok(TcpStream::connect((plan.controllers[0].as_str(), CUE_PORT))?);
        let stream = BufReader::new(wait_for("the conductor", GATHERING_TIMEOUT, dial)?);
        Ok(Self { stream, cues_taken: 0, is_loader: plan.loaders.contains(&plan.me) })
    }

    pub fn take_until_formed(&mut self) -> anyhow::Result<()> {
        self.take_until(CUES_UNTIL_FORMED)
    }

    /// Returns at the end of the cluster.
    pub fn take_the_rest(&mut self, plan: &DrillPlan) -> anyhow::Result<()> {
        self.take_until(CUES_BESIDE_FAULTS + plan.strikes().count())
    }

    fn take_until(&mut self, count: usize) -> anyhow::Result<()> {
        (self.cues_taken..count).try_for_each(|_| self.take().map(drop))
    }

    /// Says that this machine is ready, and returns the next cue as soon as it is given.
    pub fn take(&mut self) -> anyhow::Result<Cue> {
        self.stream.get_mut().write_all(&[self.is_loader.into()])?;
        self.cues_taken += 1;
        let mut line = String::new();
        self.stream.read_line(&mut line)?;
        serde_json::from_str(&line).ok().context("the conductor has left the drill")
    }
}
