//! Histories that are played by hand, and what they have in common.
//!
//! Most are bugs that seeds have found. The seed itself would stop showing its bug at the next change to
//! the code. The world's checks judge every turn of a script, as they do a seed's.

mod checkpoints;
mod damage;
mod expiry;
mod fewest_holders;
mod forgetful_store;
mod halts;
mod repair;
mod restarts;
mod slowness;

use crate::actor::{ActorId, NodeAddress};
use crate::faults::Fault;
use crate::layout::ClusterLayout;
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::scenario::Scenario;
use crate::time::millis;
use crate::world::World;

/// A cluster of so many `hosts`, with one stripe that has keys in it. The `code` is written like `4+2`.
pub fn cluster(code: &str, hosts: usize, adjust: impl FnOnce(&mut Scenario)) -> World {
    let mut world = unstarted_cluster(code, hosts, adjust);
    world.bootstrap().unwrap();
    world.audit().unwrap();
    world
}

pub fn unstarted_cluster(code: &str, hosts: usize, adjust: impl FnOnce(&mut Scenario)) -> World {
    let mut scenario = Scenario::plain(ClusterLayout::of_one_stripe(code.parse().unwrap(), hosts));
    adjust(&mut scenario);
    World::new(scenario, SimRng::new(0))
}

impl World {
    pub fn holder(&self, place: u8) -> ActorId {
        let map = self.map();
        let holder = map.stripes[0].places[usize::from(place)].expect("it is not vacant");
        ActorId::Node(NodeAddress::of(holder.node, &map))
    }

    pub fn wait(&mut self, ms: u64) {
        self.run_until(self.network.now + millis(ms)).unwrap();
    }

    pub fn kill(&mut self, places: &[u8]) {
        for actor in places.iter().map(|&place| self.holder(place)).collect::<Vec<_>>() {
            self.inject(Fault::End(actor, MachineState::Stopped));
        }
    }
}
