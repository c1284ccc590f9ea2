//! What must follow every episode: service, full protection, and no damage that is unaccounted for.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use redis::{Value, cmd};

use super::stage::Stage;
use crate::Slot;
use crate::rig::{Cluster, Status};

/// How long the cluster must stay protected before the next episode. An eviction that the last
/// one caused may still be on its way, and would count as a failure.
const CALM: Duration = Duration::from_millis(250);
const SLOW_REPAIR_BYTES_PER_S: u64 = 2 << 20;
const PROBED_SLOTS: u16 = 128;

impl Stage<'_> {
    /// Half the time, slows repair for this episode, so that later blows and much of the load
    /// meet lanes that are still being rebuilt.
    pub fn perhaps_slow_repair(&mut self) -> Result<()> {
        if self.rng.bool() {
            return Ok(());
        }
        self.usual_repair_rate = Some(self.calm.repair_rate());
        self.set_repair_rate(SLOW_REPAIR_BYTES_PER_S)
    }

    /// Heals everything, and waits for the cluster to recover. Returns how long that took.
    pub fn recover(&mut self) -> Result<Duration> {
        self.heal()?;
        if let Some(rate) = self.usual_repair_rate.take() {
            self.let_run(300..1000);
            self.set_repair_rate(rate)?;
        }
        let (healed, limit) = (Instant::now(), self.stall_limit());
        let left = || limit.saturating_sub(healed.elapsed());
        self.await_service(left)?;
        loop {
            self.cluster.watch("full protection", left(), at_full_strength)?;
            let took = healed.elapsed();
            thread::sleep(CALM);
            match at_full_strength(self.cluster) {
                Ok(status) => self.calm = status,
                Err(relapse) if left().is_zero() => {
                    return Err(relapse.context("stall: protection does not last"));
                }
                Err(_) => continue,
            }
            return self.excused_damage.check(&self.calm).map(|()| took);
        }
    }

    /// Waits until slots all over the map have each saved a write.
    fn await_service(&mut self, left: impl Fn() -> Duration) -> Result<()> {
        for slot in Slot::spread(PROBED_SLOTS) {
            let write = cmd("INCR").arg(slot.key("torture:probe")).clone();
            self.cluster.watch(&format!("slot {} to take a write", slot.0), left(), |_| {
                let reply = self.client.ask(slot, &write)?;
                ensure!(matches!(reply, Value::Int(_)), "INCR answered {reply:?}");
                Ok(())
            })?;
        }
        Ok(())
    }
}

/// The status, if the cluster is protected and a controller hears every running node.
pub fn at_full_strength(cluster: &Cluster) -> Result<Status> {
    let status = cluster.check_health("protected")?;
    ensure!(status.controller.is_some(), "no controller answers");
    for node in cluster.running_nodes() {
        status
            .living_at(&cluster.address(node))
            .with_context(|| format!("node{node} is not a living member"))?;
    }
    Ok(status)
}
