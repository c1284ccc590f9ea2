//! Faults that leave a server alive, and slow.

use std::process::Command;
use std::sync::mpsc::{Sender, TryRecvError, channel};
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use procfs::process::Process;
use rand::Rng;
use rand_distr::Exp1;
use rustix::process::Signal;

use super::plan::{CLIENT_PORT, CONTROLLER_PORT};
use super::server::signal_all;

/// The worst of 240 virtual machines lost this much of its time (journal/1075).
const STOPPED_SHARE: f64 = 0.4;
/// The ports of clients and peers end here. Echoes and cues use others, and lose nothing.
const LAST_NODE_PORT: u16 = CLIENT_PORT + 149;
const NFT_TABLE: &str = "inet stripewell_drill";

/// A sickness, which is cured when this is dropped.
pub enum Sickness {
    Stutter { _keep_going: Sender<()> },
    Lossy,
}

impl Sickness {
    /// Freezes and thaws all the nodes together, for random times.
    pub fn stutter(nodes: Vec<Process>, mean_stop: Duration) -> Self {
        let (keep_going, dropped) = channel();
        let mean_run = mean_stop.mul_f64(1.0 / STOPPED_SHARE - 1.0);
        thread::spawn(move || {
            while dropped.try_recv() == Err(TryRecvError::Empty) {
                for (signal, mean) in [(Signal::STOP, mean_stop), (Signal::CONT, mean_run)] {
                    signal_all(&nodes, signal);
                    thread::sleep(mean.mul_f64(rand::rng().sample(Exp1)));
                }
            }
        });
        Self::Stutter { _keep_going: keep_going }
    }

    /// Drops packets as they arrive, since TCP would learn at once of one that was dropped on its way out.
    pub fn lossy(percent: u8) -> anyhow::Result<Self> {
        let ports = format!("{CONTROLLER_PORT}-{LAST_NODE_PORT}");
        let rules = ["sport", "dport"].map(|end| {
            format!("iifname != lo tcp {end} {ports} numgen random mod 100 < {percent} drop;")
        });
        let chain = format!("type filter hook input priority 0; {}", rules.join(" "));
        nft(&format!("table {NFT_TABLE} {{ chain loss {{ {chain} }}; }}"))?;
        Ok(Self::Lossy)
    }
}

impl Drop for Sickness {
    fn drop(&mut self) {
        if matches!(self, Self::Lossy) {
            _ = nft(&format!("delete table {NFT_TABLE}")).inspect_err(|it| eprintln!("{it:#}"));
        }
    }
}

fn nft(script: &str) -> anyhow::Result<()> {
    let output = Command::new("nft").arg(script).output().context("cannot run nft")?;
    ensure!(output.status.success(), "nft: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
