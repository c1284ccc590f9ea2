//! Links that lag, drop or work one way. Clients still reach every node.

use std::time::Duration;

use anyhow::Result;
use testkit::{LinkMode, ProcessId};

use super::injector::FaultInjector;
use crate::timeline::FaultCategory;

impl FaultInjector<'_> {
    /// Up to m nodes are cut off, and go on taking requests.
    pub fn partition(&mut self) -> Result<()> {
        let count = self.rng.usize(1..=self.m());
        let victims = self.victims(count);
        self.isolate(&victims);
        self.let_run(200..1800);
        // After a few partitions the detector waits up to 3 s, and only a longer one gets a node replaced.
        if self.rng.bool() {
            self.let_run(3000..3500);
        }
        if self.rng.bool() {
            self.reset(&victims, &self.nodes_but(&victims));
        }
        Ok(())
    }

    /// A node cannot send, or cannot receive: with its peers, the controllers, or both.
    pub fn one_way(&mut self) -> Result<()> {
        let victim = [self.victim()];
        let (peers, controllers) = (self.nodes_but(&victim), self.controllers());
        let others = match self.rng.u8(..3) {
            0 => peers,
            1 => controllers,
            _ => [peers, controllers].concat(),
        };
        if self.rng.bool() {
            self.set_links(&victim, &others, LinkMode::Cut);
        } else {
            self.set_links(&others, &victim, LinkMode::Cut);
        }
        self.let_run(200..1500);
        Ok(())
    }

    /// A few links fail one way, while all the rest work.
    pub fn partial_partition(&mut self) -> Result<()> {
        for _ in 0..self.rng.usize(1..=3) {
            let pair = self.stripe_peers(2);
            self.set_links(&pair[..1], &pair[1..], LinkMode::Cut);
            self.let_run(0..200);
        }
        self.let_run(200..1300);
        Ok(())
    }

    /// A node's outgoing or incoming links are slow, and meanwhile another node may die.
    pub fn slow_links(&mut self) -> Result<()> {
        let (victims, lag) = (self.victims(2), Duration::from_millis(2 << self.rng.u8(..9)));
        let (slow, others) =
            (&victims[..1], [self.nodes_but(&victims[..1]), self.controllers()].concat());
        if self.rng.bool() {
            self.set_links(slow, &others, LinkMode::Lagging(lag));
        } else {
            self.set_links(&others, slow, LinkMode::Lagging(lag));
        }
        self.let_run(100..600);
        if self.m() > 1 && self.rng.bool() {
            self.kill(&victims[1..]);
        }
        self.let_run(200..700);
        Ok(())
    }

    /// For long enough to be put on probation, a node runs only now and then, or all its links or
    /// one of them is slow. Then up to m other nodes die.
    pub fn slow_node(&mut self) -> Result<()> {
        let (holders, delay_ms) = (self.stripe_peers(1 + self.m()), self.rng.u64(30..220));
        let (slow, lag) = (&holders[..1], LinkMode::Lagging(Duration::from_millis(delay_ms)));
        match self.rng.u8(..3) {
            0 => self.stutter(slow[0], delay_ms),
            kind => {
                let peers = if kind == 1 { self.nodes_but(slow) } else { vec![holders[1]] };
                self.set_links(slow, &peers, lag);
                self.let_run(1200..2500);
            }
        }
        let dead = &holders[1..=self.rng.usize(..=self.m())];
        if !dead.is_empty() {
            self.kill_machines(dead);
            self.let_run(100..600);
        }
        Ok(())
    }

    /// Stops a node for `pause_ms` at a time, with a moment in between, for about two seconds.
    fn stutter(&mut self, node: ProcessId, pause_ms: u64) {
        self.mark(FaultCategory::Pause, format!("pause {node} for {pause_ms} ms, again and again"));
        for _ in 0..2000 / pause_ms {
            self.cluster.pause(node);
            self.let_run(pause_ms..pause_ms + 1);
            self.cluster.resume(node);
            self.let_run(10..30);
        }
    }

    /// A node's connections break again and again with deltas and acknowledgements in flight.
    pub fn flapping(&mut self) -> Result<()> {
        let victim = [self.victim()];
        let others = [self.nodes_but(&victim), self.controllers()].concat();
        let lag = LinkMode::Lagging(Duration::from_millis(20));
        if self.rng.bool() {
            self.set_links(&victim, &others, lag);
        } else {
            self.set_links(&others, &victim, lag);
        }
        for _ in 0..self.rng.usize(1..=3) {
            self.let_run(60..250);
            self.reset(&victim, &others);
        }
        Ok(())
    }
}
