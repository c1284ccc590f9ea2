//! The barrier that keeps a drill's machines in step.
//!
//! Each machine knows its steps from its own command line. A cue only says when the next one begins.
//! In order, the cues are for: the test of the links, the start of the cluster, the writing of every
//! key, the traffic, each round of each fault, the end of the traffic, and the end of the cluster.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use bench::{unix_ms, until};
use serde::{Deserialize, Serialize};
use testkit::wait_for;

use super::plan::{DrillPlan, INTERVAL_MS};

const CUE_PORT: u16 = 6990;
/// Hundreds of machines may be started minutes apart.
const GATHERING_TIMEOUT: Duration = Duration::from_secs(300);
/// The cues before the first fault's, and those after the last fault's.
pub const CUES_BESIDE_FAULTS: usize = 6;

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

/// The conductor's end. If any machine leaves, the next cue fails, and so all the others leave too.
pub struct CueGiver {
    machines: Vec<TcpStream>,
    are_all_waiting: bool,
}

impl CueGiver {
    pub fn gather(plan: &DrillPlan) -> anyhow::Result<Self> {
        let others = plan.controllers.len() + plan.servers.len() + plan.loaders.len() - 1;
        let listener = TcpListener::bind((plan.listen_ip(), CUE_PORT))?;
        listener.set_nonblocking(true)?;
        let mut machines = Vec::new();
        wait_for("the other machines", GATHERING_TIMEOUT, || {
            machines.extend(listener.incoming().map_while(Result::ok));
            ensure!(machines.len() == others, "{} of {others} have called", machines.len());
            Ok(())
        })?;
        Ok(Self { machines, are_all_waiting: false })
    }

    /// Waits until every machine has finished its last step.
    pub fn wait_for_all(&mut self) -> anyhow::Result<()> {
        if std::mem::replace(&mut self.are_all_waiting, true) {
            return Ok(());
        }
        self.machines.iter_mut().try_for_each(|machine| {
            let address = machine.peer_addr()?;
            machine.read_exact(&mut [0]).with_context(|| format!("{address} has left the drill"))
        })
    }

    /// Waits for every machine, and cues the next step for at least `lead` later.
    pub fn give(&mut self, lead: Duration, victims: &[usize]) -> anyhow::Result<Cue> {
        self.wait_for_all()?;
        self.are_all_waiting = false;
        let unix_ms = (unix_ms() + lead.as_millis() as u64).next_multiple_of(INTERVAL_MS);
        let cue = Cue { unix_ms, victims: victims.to_vec() };
        let line = serde_json::to_string(&cue)? + "\n";
        self.machines.iter_mut().try_for_each(|machine| machine.write_all(line.as_bytes()))?;
        Ok(cue)
    }
}

/// Every other machine's end.
pub struct CueTaker(BufReader<TcpStream>);

impl CueTaker {
    pub fn join(plan: &DrillPlan) -> anyhow::Result<Self> {
        let dial = || Ok(TcpStream::connect((plan.controllers[0].as_str(), CUE_PORT))?);
        Ok(Self(BufReader::new(wait_for("the conductor", GATHERING_TIMEOUT, dial)?)))
    }

    /// Says that this machine is ready, and returns the next cue as soon as it is given.
    pub fn take(&mut self) -> anyhow::Result<Cue> {
        self.0.get_mut().write_all(&[0])?;
        let mut line = String::new();
        self.0.read_line(&mut line)?;
        serde_json::from_str(&line).ok().context("the conductor has left the drill")
    }
}
