//! What operators do to a living cluster: add a node, drain one, and scrub.

use std::thread;

use anyhow::{Context, Result, ensure};
use redis::cmd;

use super::stage::Stage;
use crate::rig::Part;
use crate::timeline::Family;

impl Stage<'_> {
    /// A node joins, and one of its rack is drained and stopped. Another may fail in mid-move.
    pub fn replace_node(&mut self) -> Result<()> {
        let newcomer = self.join()?;
        let plan = self.cluster.plan();
        let mut neighbours = self.cluster.running_nodes();
        neighbours.retain(|&node| node != newcomer && plan.rack_of(node) == plan.rack_of(newcomer));
        let leaver = self.rng.choice(neighbours).context("the rack has another node")?;
        let bystander = self
            .victims(3)
            .into_iter()
            .find(|part| ![Some(leaver), Some(newcomer)].contains(&part.node()));
        let (leaving, at) = (
            self.cluster.address(leaver),
            self.address(bystander.context("there is a third node")?),
        );

        self.mark(Family::Membership, format!("drain node{leaver}"));
        let operator = self.cluster.operator();
        thread::scope(|scope| {
            let drain = scope.spawn(|| operator.run(&["drain", &leaving], &at));
            if self.rng.bool() {
                self.let_run(100..400);
                self.kill(&[Part::Node(newcomer)]);
                self.cluster.restart(Part::Node(newcomer))?;
            }
            drain.join().expect("the drain panicked")
        })?;

        let left = self.cluster.survey()?.living_at(&leaving).map_or(0, |member| member.lanes());
        ensure!(left == 0, "node{leaver} was drained, and still has {left} lanes");
        self.cluster.kill(Part::Node(leaver));
        self.spare = Some(leaver);
        Ok(())
    }

    fn join(&mut self) -> Result<usize> {
        let newcomer = match self.spare.take() {
            Some(node) => self.cluster.restart(Part::Node(node)).map(|()| node)?,
            None => self.cluster.add_node(&[])?,
        };
        self.mark(Family::Membership, format!("join node{newcomer}"));
        let what = format!("node{newcomer} to take a lane");
        let taken = self.cluster.watch(&what, self.load.workload().stall_limit, |cluster| {
            let lanes =
                cluster.survey()?.living_at(&cluster.address(newcomer)).map(|it| it.lanes());
            ensure!(lanes > Some(0), "it has none");
            Ok(newcomer)
        });
        taken.context("stall")
    }

    /// A bit flips, and a scrub repairs it: until then it counts as a failure.
    pub fn bit_flip(&mut self) -> Result<()> {
        // A node that does not verify its reads is allowed to return a flipped bit.
        let verifies = self.cluster.plan().node_flags.iter().any(|flag| flag == "--verify-reads");
        let (victim, lane) =
            (self.victim(), if verifies && self.rng.bool() { "data" } else { "parity" });
        let flip = cmd("DEBUG").arg("FLIP").arg(lane).clone();
        if self
            .client
            .send_to(&self.address(victim), &[flip])
            .is_ok_and(|reply| reply.extract_error().is_err())
        {
            return Ok(());
        }
        self.mark(Family::Flip, format!("flip a {lane} bit of {victim}"));
        self.let_run(0..300);
        self.cluster.run(&["scrub"])?;
        self.excused_damage.excuse(&self.cluster.survey()?);
        Ok(())
    }
}
