//! The check that a partial cut leaves every key available.

use std::time::Duration;

use tracing::info;

use crate::actor::ActorId;
use crate::checks::{Op, Violation, is_short};
use crate::clients::{KeyId, LoadLevel};
use crate::faults::{Fault, partial_cut};
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

/// What docs/promises.md allows a cut, and then each request.
const TIME_TO_ADAPT: Duration = millis(2000);
const REQUEST_TIMEOUT: Duration = millis(1000);
/// A pod that has had hiccups waits 3 s for a silent node, by a clock that may be slow. The vote comes after that.
const TIME_TO_REPLACE: Duration = millis(3500);

/// The nodes that have died since the links were cut.
#[derive(Clone, Copy, PartialEq)]
enum Deaths {
    None,
    One,
}

impl World {
    /// Cuts some links of a recovered cluster, and has every key read and written meanwhile. Half the time a node
    /// then dies, which may be a relay or an end of a broken link, and every key must be served again.
    pub fn audit_availability(&mut self) -> Result<(), Violation> {
        let map = self.map();
        if map.stripes.iter().any(|stripe| stripe.halted || is_short(stripe)) {
            return Ok(());
        }
        let spared = self.processes.living().map(|(node_address, _)| node_address);
        let spared = spared.filter(|&it| self.loss_oracle.can_spare(it, &self.processes));
        let victim = self.rng.any(spared).filter(|_| self.rng.chance(0.5));
        let death_span = victim.map_or(Duration::ZERO, |_| TIME_TO_REPLACE + REQUEST_TIMEOUT);
        let span = TIME_TO_ADAPT + REQUEST_TIMEOUT + death_span;
        let ends = self.network.now + span;

        info!("the audit of a partial cut begins");
        self.set_load_level(LoadLevel::Steady);
        self.nemesis.postpone_all_clear(ends);
        for fault in partial_cut(&self.scenario, &map, span, &mut self.rng) {
            self.inject(fault);
        }
        self.serve_every_key_after(TIME_TO_ADAPT, Deaths::None)?;
        if let Some(victim) = victim {
            let power = self.rng.pick(&[MachineState::Stopped, MachineState::PoweredOff]);
            self.inject(Fault::End(ActorId::Node(victim), power));
            self.serve_every_key_after(TIME_TO_REPLACE, Deaths::One)?;
        }
        self.set_load_level(LoadLevel::Trickle);
        self.run_until(ends)?;

        self.start_nodes(1.0);
        self.await_recovery()?;
        self.audit()?;
        self.audit_messages()?;
        self.audit_queues()
    }

    fn serve_every_key_after(&mut self, wait: Duration, deaths: Deaths) -> Result<(), Violation> {
        self.run_until(self.network.now + wait)?;
        let mut requests =
            Vec::from_iter((0..self.workload.keys.len()).map(|i| (KeyId(i), Op::Get)));
        let map = self.map();
        for key in self.workload.current().to_vec() {
            // After a death with no spare host a write is refused, cut or no cut, and may be held for longer first.
            let lane = map.lane_of(self.workload.keys[key.0].slot);
            let is_excused =
                deaths == Deaths::One && !map.stripe(lane.stripe).takes_writes(lane.place);
            if self.workload.takes_writes(key) && !is_excused {
                requests.push((key, self.workload.pick_write(key, self.network.now)));
            }
        }
        self.run_requests_within(requests, false, REQUEST_TIMEOUT).map_err(|it| match it {
            Violation::Stuck(complaint) => Violation::Unavailable(complaint),
            other => other,
        })
    }
}
