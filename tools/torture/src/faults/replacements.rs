//! Up to m deaths beside nodes that are only away. Those cost a stripe nothing, even once replaced.

use anyhow::Result;

use super::injector::FaultInjector;
use crate::timeline::FaultCategory;

impl FaultInjector<'_> {
    /// A node is stopped and started, as in an upgrade. Up to m other holders of a stripe fail just
    /// before that or while it resumes, or it is killed itself.
    pub fn stop_and_start(&mut self) -> Result<()> {
        self.perhaps_slow_repair()?;
        let count = self.rng.usize(..=2 * self.m()).min(self.m());
        let peers = self.stripe_peers(1 + count);
        let (upgraded, others) = (peers[0], &peers[1..]);
        if count > 0 && self.rng.u8(..3) == 0 {
            // A machine that loses power is only silent at first.
            self.pause(others);
            self.let_run(0..300);
        }
        self.mark(FaultCategory::Kill, format!("stop and start {upgraded}"));
        self.cluster.terminate(upgraded)?;
        self.cluster.restart(upgraded)?;
        self.let_run(0..150);
        let dies = count > 0 && self.rng.u8(..4) > 0;
        match others {
            [] if self.rng.bool() => self.kill_processes(&[upgraded]),
            [] => {}
            _ if dies => self.kill_machines(others),
            _ => self.kill_processes(others),
        }
        self.let_run(100..600);
        Ok(())
    }

    /// The controllers give up on healthy holders of a stripe, and then others die.
    pub fn false_alarm(&mut self) -> Result<()> {
        self.perhaps_slow_repair()?;
        let count = self.rng.usize(1..=self.m());
        let deaths = self.rng.usize(..=self.m());
        let peers = self.stripe_peers(count + deaths);
        let (suspects, dead) = peers.split_at(count);
        self.suspect(suspects)?;
        self.let_run(50..800);
        if self.rng.bool() {
            self.cluster.suspect(&[])?;
            self.let_run(0..300);
        }
        if !dead.is_empty() {
            self.kill_machines(dead);
        }
        self.let_run(100..600);
        Ok(())
    }
}
