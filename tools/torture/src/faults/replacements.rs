//! Deaths beside nodes that are only away. Those cost a stripe nothing, with one exception: a node
//! that is replaced while it is away counts as failed until it has caught up.

use anyhow::{Context, Result, ensure};
use testkit::{LaneJson, ProcessId, SlotSet, StripeJson};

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
        if dies { self.excuse_loss_by_replacement(upgraded, others) } else { Ok(()) }
    }

    /// The controllers give up on healthy holders of a stripe, and then others die.
    pub fn false_alarm(&mut self) -> Result<()> {
        self.perhaps_slow_repair()?;
        let count = self.rng.usize(1..=self.m());
        let deaths = self.rng.usize(..=self.deaths_bearable_beside(count));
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

    fn deaths_bearable_beside(&self, replaced: usize) -> usize {
        self.m() - replaced
    }

    /// On a busy machine a restart can take so long that the node is replaced. This accepts the loss
    /// of the stripes in which that has happened, and m others are `dead`.
    fn excuse_loss_by_replacement(&mut self, away: ProcessId, dead: &[ProcessId]) -> Result<()> {
        let (away, dead) =
            (self.address(away), Vec::from_iter(dead.iter().map(|&it| self.address(it))));
        // Once the deaths are known, nobody is replaced in a stripe that cannot spare it.
        let status =
            self.cluster.watch("the deaths to be seen", self.stall_limit(), |cluster| {
                let status = cluster.statuses()?;
                ensure!(dead.iter().all(|it| status.living_at(it).is_none()), "{}", status.summary);
                Ok(status)
            })?;
        let is_beyond_repair = |(was, is): &(&StripeJson, &StripeJson)| {
            let has_failed = |(was, is): &(&Option<LaneJson>, &Option<LaneJson>)| match is {
                Some(lane) if lane.whole => dead.contains(&lane.address),
                _ => was.iter().any(|it| it.address == away || dead.contains(&it.address)),
            };
            was.places.iter().zip(&is.places).filter(has_failed).count() > self.m()
        };
        let stripes = self.healthy_status.stripes.iter().zip(&status.stripes);
        let lanes = stripes.filter(is_beyond_repair).flat_map(|(_, is)| is.places.iter().flatten());
        let lost = SlotSet(lanes.flat_map(LaneJson::slot_ranges).collect());
        if lost.0.is_empty() {
            return Ok(());
        }
        println!("{away} was replaced before it was back, so the deaths were one failure too many");
        self.heal()?;
        self.load.record().excuse_loss(&lost, || {
            let accept = |cluster: &testkit::TestCluster| cluster.run(&["accept-loss", "--yes"]);
            self.cluster.watch("the loss to be accepted", self.stall_limit(), accept)?;
            self.load.cold_data().fill(&lost).context("stall")
        })
    }
}
