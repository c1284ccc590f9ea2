//! Faults piled on each other, with no time to recover between them.

use std::time::Duration;

use anyhow::Result;
use testkit::{LinkMode, ProcessId};

use super::injector::FaultInjector;

impl FaultInjector<'_> {
    /// Any number of nodes freeze and lose links, and one may die. No data may be lost in any
    /// combination, because silence this short never spends a stripe's last slack.
    pub fn storm(&mut self) -> Result<()> {
        self.perhaps_slow_repair()?;
        let fault_count = self.rng.usize(4..9);
        let lethal = self.rng.usize(..2 * fault_count);
        for blow in 0..fault_count {
            if self.rng.u8(..3) == 0 || self.running().len() <= self.cluster.plan().k {
                self.heal()?;
            }
            if blow == lethal {
                let victim = self.victim();
                self.kill(&[victim]);
            } else {
                self.harass();
            }
            self.let_run(0..600);
        }
        Ok(())
    }

    fn harass(&mut self) {
        let count = self.rng.usize(1..=2);
        let victims = self.victims(count);
        let mut others = [self.nodes_but(&victims), self.controllers()].concat();
        self.rng.shuffle(&mut others);
        others.truncate(self.rng.usize(1..=others.len()));
        let lag = LinkMode::Lagging(Duration::from_millis(self.rng.u64(5..300)));
        match self.rng.u8(..8) {
            0 | 1 => self.pause(&victims),
            2 => self.isolate(&victims),
            3 => self.set_links(&victims, &others, LinkMode::Cut),
            4 => self.set_links(&others, &victims, LinkMode::Cut),
            5 => self.set_links(&victims, &others, lag),
            6 => self.reset(&victims, &others),
            _ => {
                let controller = self.rng.usize(..self.cluster.plan().controllers());
                self.pause(&[ProcessId::Controller(controller)]);
            }
        }
    }
}
