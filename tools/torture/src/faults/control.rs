//! Faults of the control plane, alone and in the middle of a failover.

use anyhow::{Context, Result};
use testkit::ProcessId;

use super::injector::FaultInjector;

impl FaultInjector<'_> {
    /// A controller dies or freezes, perhaps just as it is replacing a node.
    pub fn controller_loss(&mut self) -> Result<()> {
        let controller = self.rng.choice(self.controllers()).context("there is a controller")?;
        self.amid_a_failover(&[controller]);
        Ok(())
    }

    /// Every controller dies or freezes.
    pub fn control_plane_loss(&mut self) -> Result<()> {
        self.amid_a_failover(&self.controllers());
        Ok(())
    }

    /// The leader of etcd dies or freezes, or occasionally all of etcd does.
    pub fn etcd_loss(&mut self) -> Result<()> {
        let leader =
            self.cluster.watch("etcd to have a leader", self.stall_limit(), |cluster| {
                cluster.etcd_leader().context("it has none")
            })?;
        let all = self.rng.u8(..4) == 0;
        let members = self
            .cluster
            .parts()
            .into_iter()
            .filter(|process| matches!(process, ProcessId::Etcd(_)));
        self.amid_a_failover(
            &members.filter(|&member| all || member == leader).collect::<Vec<_>>(),
        );
        Ok(())
    }

    fn amid_a_failover(&mut self, processes: &[ProcessId]) {
        let (node, order) = (self.victim(), self.rng.u8(..3));
        if order == 0 {
            self.fail_somehow(node);
            self.let_run(0..40);
        }
        if self.rng.bool() {
            self.kill(processes);
        } else {
            self.pause(processes);
        }
        if order == 1 {
            self.let_run(0..500);
            self.fail_somehow(node);
        }
        self.let_run(300..1300);
    }
}
