//! More failures than m: the keys of lost lanes are refused, and all others stay readable.

use anyhow::{Context, Result, bail, ensure};
use testkit::{ClusterClient, LaneJson, MoveWatch, ProcessId, RequestError, SlotSet};

use super::injector::FaultInjector;
use crate::{ColdBatch, ColdData};

const SAMPLED_BATCHES: usize = 200;

impl FaultInjector<'_> {
    /// m+1 nodes of a stripe freeze or are cut off. All their data must return with them.
    pub fn too_many_away(&mut self) -> Result<()> {
        let victims = self.stripe_peers(self.m() + 1);
        let strike = if self.rng.bool() { Self::pause } else { Self::isolate };
        // Nodes that are cut off together keep a lease, and so rightly serve reads to any client that follows their
        // old map. The status speaks of the clients that follow the new one (`journal/1967`).
        let addresses = victims.iter().map(|&victim| self.address(victim)).collect();
        self.client.take_no_routes_from(addresses);
        self.beyond_repair(&victims, strike).map(drop)
    }

    /// Every node freezes.
    pub fn all_away(&mut self) -> Result<()> {
        self.pause(&self.running());
        self.let_run(300..2500);
        Ok(())
    }

    /// m+1 nodes of a stripe die. Their slots stay refused, even when empty nodes take their
    /// addresses, until the operator accepts the loss.
    pub fn too_many_dead(&mut self) -> Result<()> {
        let victims = self.stripe_peers(self.m() + 1);
        let (theirs, moves) = self.beyond_repair(&victims, Self::kill_machines)?;
        self.heal()?;
        self.let_run(200..500);
        let lost = self.await_refusals(&victims, &theirs, &moves)?;
        // This only lists the loss, and exits with an error to say so.
        self.cluster.run(&["accept-loss"]).ok();
        self.load.record().excuse_loss(&lost, || {
            self.cluster.run(&["accept-loss", "--yes"])?;
            self.load.cold_data().fill(&lost).context("stall")
        })
    }

    /// Applies `strike` to the victims, and checks that only their slots are lost. Returns the
    /// slots that they owned, and the watch on moves.
    fn beyond_repair(
        &mut self,
        victims: &[ProcessId],
        strike: fn(&mut Self, &[ProcessId]),
    ) -> Result<(SlotSet, MoveWatch)> {
        let moves = MoveWatch::begin(self.cluster)?;
        // A move that has just ended still counts, until the stripe's holders have all heard of that.
        self.let_run(250..500);
        // A planned move may bring them a lane at any moment, so ask both before and after.
        let before = self.slots_of(victims)?;
        strike(self, victims);
        let theirs = SlotSet([before.0, self.slots_of(victims)?.0].concat());
        self.await_refusals(victims, &theirs, &moves)?;
        Ok((theirs, moves))
    }

    fn slots_of(&mut self, victims: &[ProcessId]) -> Result<SlotSet> {
        let addresses: Vec<_> = victims.iter().map(|&victim| self.address(victim)).collect();
        let routes = self.routes_at(self.witness(victims)?)?;
        Ok(SlotSet(addresses.iter().flat_map(|address| routes.slots_of(address).0).collect()))
    }

    fn witness(&self, victims: &[ProcessId]) -> Result<ProcessId> {
        self.running()
            .into_iter()
            .find(|process| !victims.contains(process))
            .context("no node is left")
    }

    /// Waits until the slots that `status` names are refused, and a sample of the rest are read.
    fn await_refusals(
        &mut self,
        victims: &[ProcessId],
        theirs: &SlotSet,
        moves: &MoveWatch,
    ) -> Result<SlotSet> {
        let cold_data = self.load.cold_data();
        let mut unread: Vec<_> = cold_data.batches().take(SAMPLED_BATCHES).collect();
        // A holder that was being moved may count as away too. That strands its own lane, and the
        // rest of its stripe only if it makes k.
        let makes_k = self.cluster.plan().k <= self.m() + 2;
        let mut unexcused = None;
        let status = self.cluster.watch("the right refusals", self.stall_limit(), |cluster| {
            let status = cluster.statuses()?;
            let (lost, stranded) = (status.lost_slots(), status.stranded_slots());
            if !stranded.0.is_empty() {
                let excused = moves.slots(cluster, &status, makes_k);
                unexcused = unexcused.or(stranded.iter().find(|&slot| !excused.contains(slot)));
            }
            // A planned move may have taken a lane from a victim just before the fault.
            let is_decided = !lost.0.is_empty() || status.health == "protected";
            ensure!(is_decided, "it is {}. {}", status.health, status.summary);
            while let Some(&batch) = unread.last() {
                let is_refused = lost.contains(batch.slot()) || stranded.contains(batch.slot());
                sample(cold_data, &mut self.client, batch, is_refused)?;
                unread.pop();
            }
            Ok(status)
        })?;
        let lost = status.lost_slots();
        if let Some(slot) = unexcused {
            bail!("slot {} is refused, although its owner did not fail", slot.0);
        }
        // A move to a victim may be switched over just after the fault, on its last report.
        let addresses = Vec::from_iter(victims.iter().map(|&victim| self.address(victim)));
        let lanes = status.stripes.iter().flat_map(|stripe| stripe.places.iter().flatten());
        let owned = lanes.filter(|lane| lane.whole && addresses.contains(&lane.address));
        let owned = SlotSet(owned.flat_map(LaneJson::slot_ranges).collect());
        // One just before it may have been passed on to an heir before any node was asked again.
        let brought = moves.slots_left_with(self.cluster, &addresses);
        let is_theirs = |slot| [theirs, &owned, &brought].iter().any(|it| it.contains(slot));
        if let Some(slot) = lost.iter().find(|&slot| !is_theirs(slot)) {
            bail!("slot {} is lost, although its owner did not fail", slot.0);
        }
        Ok(lost)
    }
}

fn sample(
    cold_data: ColdData<'_>,
    client: &mut ClusterClient,
    batch: ColdBatch,
    is_lost: bool,
) -> Result<()> {
    match cold_data.inspect(client, batch) {
        Ok(()) if !is_lost => Ok(()),
        Err(RequestError::Refused(why)) if is_lost && !why.starts_with("MOVED") => Ok(()),
        outcome => {
            client.refresh();
            bail!("slot {} (lost: {is_lost}) gives {outcome:?}", batch.slot().0)
        }
    }
}
