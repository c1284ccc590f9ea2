//! What must follow every episode: service, full protection, and no damage that is unaccounted for.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use redis::{Value, cmd};
use testkit::{ClusterClient, Slot, StatusJson, TestCluster};

use super::injector::{FaultInjector, PROBE_TIMEOUT};

/// How long the cluster must stay protected before the next episode. A replacement that the last
/// one caused may still be on its way, and would count as a failure.
const STABLE_PERIOD: Duration = Duration::from_millis(250);
const SLOW_REPAIR_BYTES_PER_S: u64 = 2 << 20;
const PROBED_SLOTS: u16 = 128;
const SLOTS_PER_PROBER: usize = 16;

impl FaultInjector<'_> {
    /// Half the time, slows repair for this episode, so that later faults and much of the load meet
    /// lanes that are still being rebuilt.
    pub fn perhaps_slow_repair(&mut self) -> Result<()> {
        if self.rng.bool() {
            return Ok(());
        }
        self.usual_repair_rate = Some(self.healthy_status.repair_rate());
        self.set_repair_rate(SLOW_REPAIR_BYTES_PER_S)
    }

    /// Heals everything, and waits for the cluster to recover. Returns how long that took.
    pub fn recover(&mut self) -> Result<Duration> {
        self.heal()?;
        if let Some(rate) = self.usual_repair_rate.take() {
            // A write may have to wait for a stand-in to be moved. No read waits for repair.
            self.await_service("GET", self.stall_limit())?;
            self.let_run(300..1000);
            self.set_repair_rate(rate)?;
        }
        let (healed, limit) = (Instant::now(), self.stall_limit());
        let left = || limit.saturating_sub(healed.elapsed());
        self.await_service("INCR", limit)?;
        loop {
            self.cluster.watch("full protection", left(), fully_protected)?;
            let took = healed.elapsed();
            thread::sleep(STABLE_PERIOD);
            match fully_protected(self.cluster) {
                Ok(status) => self.healthy_status = status,
                Err(relapse) if left().is_zero() => {
                    return Err(relapse.context("stall: protection does not last"));
                }
                Err(_) => continue,
            }
            self.audit.check_episode(self.cluster)?;
            return self.excused_damage.check(&self.healthy_status).map(|()| took);
        }
    }

    /// Waits until slots all over the map have each served `command`.
    pub fn await_service(&mut self, command: &str, limit: Duration) -> Result<()> {
        let slots: Vec<_> = Slot::spread(PROBED_SLOTS).collect();
        let prober = |slots: &[Slot]| {
            (ClusterClient::new(self.load.target(), PROBE_TIMEOUT), slots.to_vec())
        };
        let mut probers: Vec<_> = slots.chunks(SLOTS_PER_PROBER).map(prober).collect();
        self.cluster.watch(&format!("every slot to serve {command}"), limit, |_| {
            thread::scope(|scope| {
                let running: Vec<_> = (probers.iter_mut())
                    .map(|(client, slots)| scope.spawn(|| probe(client, command, slots)))
                    .collect();
                running.into_iter().try_for_each(|it| it.join().expect("a probe panicked"))
            })
        })
    }
}

/// Removes each slot that serves `command` from `slots`, and stops at the first that does not.
fn probe(client: &mut ClusterClient, command: &str, slots: &mut Vec<Slot>) -> Result<()> {
    while let Some(&slot) = slots.last() {
        let reply = client.ask(slot, cmd(command).arg(slot.key("torture:probe")));
        let is_served = matches!(reply, Ok(Value::Int(_) | Value::BulkString(_) | Value::Nil));
        ensure!(is_served, "slot {} gives {reply:?}", slot.0);
        slots.pop();
    }
    Ok(())
}

/// The status, if the cluster is protected and a controller hears every running node.
pub fn fully_protected(cluster: &TestCluster) -> Result<StatusJson> {
    let status = cluster.check_health("protected")?;
    ensure!(status.controller.is_some(), "no controller answers");
    for node in cluster.running_nodes() {
        status
            .living_at(&cluster.address(node))
            .with_context(|| format!("node{node} is not a living member"))?;
    }
    Ok(status)
}
