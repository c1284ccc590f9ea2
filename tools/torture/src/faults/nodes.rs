//! Nodes that die or freeze, never more than m at once.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use testkit::{LinkMode, ProcessId};

use super::injector::FaultInjector;

/// In milliseconds, on both sides of each timeout: a stalled stream at 250, a lease at 60 to 200,
/// silence at 500, and a held request at 1,500.
const PAUSES: [u64; 10] = [60, 200, 270, 330, 420, 550, 750, 1350, 1650, 2200];

impl FaultInjector<'_> {
    /// Up to m nodes die at once.
    pub fn crash(&mut self) -> Result<()> {
        self.perhaps_slow_repair()?;
        let count = self.rng.usize(1..=self.m());
        let victims = self.stripe_peers(count);
        self.kill(&victims);
        self.let_run(100..900);
        Ok(())
    }

    /// A node dies, and is restarted at the same addresses before its death can have been noticed.
    pub fn restart(&mut self) -> Result<()> {
        let victim = self.victim();
        self.kill(&[victim]);
        Ok(())
    }

    /// Up to m nodes freeze, and wake about when some timeout ends.
    pub fn freeze(&mut self) -> Result<()> {
        let (count, millis) =
            (self.rng.usize(1..=self.m()), PAUSES[self.rng.usize(..PAUSES.len())]);
        let victims = self.victims(count);
        self.pause(&victims);
        self.let_run(millis - 30..millis + 30);
        Ok(())
    }

    /// m nodes of a stripe freeze for 5 s, or for about the 10 s of the longest wait for silence.
    pub fn long_freeze(&mut self) -> Result<()> {
        let victims = self.stripe_peers(self.m());
        self.pause(&victims);
        let millis = if self.rng.bool() { 5000..5001 } else { 9500..11_500 };
        self.let_run(millis);
        Ok(())
    }

    /// An owner dies when some of its parities have deltas that others lack. What was in flight is
    /// lost, or arrives after the takeover.
    pub fn torn_stripe(&mut self) -> Result<()> {
        self.perhaps_slow_repair()?;
        let owner = self.victim();
        let mut peers = self.nodes_but(&[owner]);
        self.rng.shuffle(&mut peers);
        peers.truncate(peers.len() / 2);
        self.set_links(&[owner], &peers, LinkMode::Cut);
        self.let_run(60..220);
        self.kill(&[owner]);
        if self.rng.bool() {
            self.reset(&[owner], &peers);
        }
        self.let_run(100..700);
        Ok(())
    }

    /// A parity lags. Then its owner dies, with either that parity or one that is ahead of it.
    pub fn lagging_parity(&mut self) -> Result<()> {
        let (holders, k) = (self.any_stripe(), self.cluster.plan().k);
        let (owner, laggard) =
            (holders[self.rng.usize(..k)], holders[self.rng.usize(k..holders.len())]);
        if self.rng.bool() {
            self.pause(&[laggard]);
            self.let_run(50..400);
            self.kill(&[owner, laggard]);
        } else {
            // The lag is too short to get a node replaced, which would be a third failure.
            self.set_links(&[owner], &[laggard], LinkMode::Lagging(Duration::from_millis(60)));
            self.let_run(60..150);
            let leader = holders[k..].iter().find(|&&parity| parity != laggard);
            self.kill(&[owner, *leader.context("a stripe has two parities")?]);
            self.reset(&[owner], &[laggard]);
        }
        self.let_run(100..700);
        Ok(())
    }

    /// A second node fails during the takeover from the first.
    pub fn second_in_takeover(&mut self) -> Result<()> {
        self.two_in_a_row(0..25)
    }

    /// A second node fails during the rebuild of the first.
    pub fn second_in_rebuild(&mut self) -> Result<()> {
        self.two_in_a_row(25..400)
    }

    fn two_in_a_row(&mut self, gap_millis: Range<u64>) -> Result<()> {
        self.perhaps_slow_repair()?;
        let victims = self.stripe_peers(2);
        self.kill(&victims[..1]);
        self.let_run(gap_millis);
        self.fail_somehow(victims[1]);
        self.let_run(200..1000);
        Ok(())
    }

    /// A node dies, and then the node that took one of its lanes over fails.
    pub fn new_owner_fails(&mut self) -> Result<()> {
        self.perhaps_slow_repair()?;
        let pair = self.victims(2);
        let (former, witness) = (self.address(pair[0]), self.address(pair[1]));
        let slots = self.routes_at(pair[1])?.slots_of(&former);
        let Some(slot) = self.rng.choice(slots.0).map(|range| *range.start()) else {
            return Ok(());
        };
        self.kill(&pair[..1]);

        let heir = self.cluster.watch("a takeover", self.stall_limit(), |cluster| {
            let routes = self.client.routes_at(&witness)?;
            let owner = routes.owner(slot).context("the slot has no owner")?;
            ensure!(owner != former, "the dead node still owns slot {}", slot.0);
            cluster.node_at(owner).context("a stranger owns the slot")
        })?;
        self.let_run(0..60);
        self.fail_somehow(ProcessId::Node(heir));
        self.let_run(200..1000);
        Ok(())
    }

    /// Every node of a rack fails.
    pub fn rack_loss(&mut self) -> Result<()> {
        let plan = self.cluster.plan();
        let rack = Some(self.rng.usize(..plan.racks.context("the plan has no racks")?));
        let inside =
            self.cluster.running_nodes().into_iter().filter(|&node| plan.rack_of(node) == rack);
        let victims: Vec<_> = inside.map(ProcessId::Node).collect();
        if self.rng.bool() {
            self.kill(&victims);
        } else {
            self.isolate(&victims);
        }
        self.let_run(700..2000);
        Ok(())
    }

    /// Kills a node, freezes it or cuts it off.
    pub fn fail_somehow(&mut self, victim: ProcessId) {
        match self.rng.u8(..4) {
            0 => self.pause(&[victim]),
            1 => self.isolate(&[victim]),
            _ => self.kill(&[victim]),
        }
    }
}
