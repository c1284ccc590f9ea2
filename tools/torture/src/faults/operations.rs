//! What operators do to a living cluster: add a node, drain one, pace repair, and scrub.

use std::thread;

use anyhow::{Result, ensure};
use redis::{Value, cmd};
use testkit::{NodeJson, ProcessId};

use super::injector::FaultInjector;
use crate::timeline::FaultCategory;

impl FaultInjector<'_> {
    /// A node joins, and another in its rack is drained and stopped. Either may die during the
    /// move.
    pub fn replace_node(&mut self) -> Result<()> {
        let newcomer = self.join()?;
        let (plan, mut others) = (self.cluster.plan(), self.cluster.running_nodes());
        others.retain(|&node| node != newcomer);
        self.rng.shuffle(&mut others);
        others.sort_by_key(|&node| plan.rack_of(node) != plan.rack_of(newcomer));
        let (leaver, witness) = (others[0], others[1]);
        let (leaving, at) = (self.cluster.address(leaver), self.cluster.address(witness));

        self.mark(FaultCategory::Membership, format!("drain node{leaver}"));
        let operator = self.cluster.operator();
        thread::scope(|scope| {
            let drain = scope.spawn(|| operator.run(&["drain", &leaving], &at));
            self.upset_move(newcomer, leaver)?;
            drain.join().expect("the drain panicked")
        })?;

        let left = self.cluster.statuses()?.living_at(&leaving).map_or(0, NodeJson::lanes);
        ensure!(left == 0, "node{leaver} was drained, and still has {left} lanes");
        self.cluster.kill(ProcessId::Node(leaver));
        self.spare = Some(leaver);
        Ok(())
    }

    fn upset_move(&mut self, newcomer: usize, leaver: usize) -> Result<()> {
        self.cluster.watch("the drain to begin", self.stall_limit(), |cluster| {
            let is_draining =
                cluster.statuses()?.living_at(&cluster.address(leaver)).map(|it| it.draining);
            ensure!(is_draining == Some(true), "it has not");
            Ok(())
        })?;
        self.let_run(0..200);
        match self.rng.u8(..3) {
            0 => self.kill(&[ProcessId::Node(leaver)]),
            1 => {
                self.kill(&[ProcessId::Node(newcomer)]);
                self.cluster.restart(ProcessId::Node(newcomer))?;
            }
            _ => {}
        }
        Ok(())
    }

    fn join(&mut self) -> Result<usize> {
        let newcomer = match self.spare.take() {
            Some(node) => {
                self.cluster.run(&["drain", "--cancel", &self.cluster.address(node)])?;
                self.cluster.restart(ProcessId::Node(node)).map(|()| node)?
            }
            None => self.cluster.add_node(&[])?,
        };
        self.mark(FaultCategory::Membership, format!("join node{newcomer}"));
        let what = format!("node{newcomer} to take a lane");
        self.cluster.watch(&what, self.stall_limit(), |cluster| {
            let lanes =
                cluster.statuses()?.living_at(&cluster.address(newcomer)).map(NodeJson::lanes);
            ensure!(lanes > Some(0), "it has none");
            Ok(newcomer)
        })
    }

    /// Sets the rate of repair, in bytes a second.
    pub fn set_repair_rate(&mut self, rate: u64) -> Result<()> {
        self.cluster.watch("the repair rate to be set", self.stall_limit(), |cluster| {
            cluster.run(&["set", "repair-rate", &rate.to_string()]).map(drop)
        })
    }

    /// A node crashes while every value is being expanded, or compressed again with new dictionaries.
    pub fn recompress(&mut self) -> Result<()> {
        let codec = if self.rng.bool() { "fast" } else { "tight" };
        for mode in ["none", codec] {
            self.mark(FaultCategory::Membership, format!("set compress {mode}"));
            self.cluster.watch("compression to be set", self.stall_limit(), |cluster| {
                cluster.run(&["set", "compress", mode]).map(drop)
            })?;
            self.let_run(0..if mode == "none" { 300 } else { 1500 });
        }
        self.crash()
    }

    /// A bit flips, and a scrub repairs it: until then it counts as a failure.
    pub fn bit_flip(&mut self) -> Result<()> {
        let lane = if self.rng.bool() { "data" } else { "parity" };
        let (victim, flip) = (self.victim(), cmd("DEBUG").arg("FLIP").arg(lane).clone());
        // A release build has no such command.
        if let Ok(Value::ServerError(_)) = self.client.send_to(&self.address(victim), &[flip]) {
            return Ok(());
        }
        self.mark(FaultCategory::Flip, format!("flip a {lane} bit of {victim}"));
        self.let_run(0..300);
        self.cluster.run(&["scrub"])?;
        self.excused_damage.excuse(&self.cluster.statuses()?);
        Ok(())
    }
}
