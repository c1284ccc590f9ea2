//! Bugs that seeds have found, as short scripts. A seed would stop showing its bug at the next
//! change to anything.

use cluster::Code;

use crate::dice::Dice;
use crate::faults::Fault;
use crate::network::Power;
use crate::scenario::{Layout, Scenario};
use crate::site::{Seat, Site};
use crate::world::World;

/// One 2+2 stripe with keys in it, on so many nodes.
fn cluster(nodes: usize, adjust: impl FnOnce(&mut Scenario)) -> World {
    let mut dice = Dice::new(0);
    let layout = Layout::of_one_stripe(Code { k: 2, m: 2 }, nodes);
    let plain =
        Scenario { keys: 20, memory_bytes: None, merciless: true, ..Scenario::new(&mut dice) };
    let mut scenario = Scenario { layout, confirm_reads: false, ..plain };
    adjust(&mut scenario);
    let mut world = World::new(scenario, dice);
    world.form().unwrap();
    world.audit().unwrap();
    world
}

impl World {
    fn holder(&self, place: u8) -> Site {
        let map = self.map();
        let holder = map.stripes[0].places[usize::from(place)].expect("it is not vacant");
        Site::Node(Seat::of(holder.node, &map))
    }

    fn kill(&mut self, places: &[u8]) {
        for site in places.iter().map(|&place| self.holder(place)).collect::<Vec<_>>() {
            self.suffer(Fault::End(site, Power::Stopped));
        }
    }
}

#[test]
fn a_halted_stripe_is_read_though_every_read_is_confirmed() {
    let mut world = cluster(7, |scenario| scenario.confirm_reads = true);
    world.kill(&[1, 2, 3]);
    world.mend().unwrap();
    assert!(world.map().stripes[0].halted);
    world.audit().unwrap();
}

#[test]
fn a_scrub_ends_though_no_parity_is_left() {
    let mut world = cluster(4, |_| {});
    world.kill(&[2, 3]);
    world.mend().unwrap();
    world.scrub().unwrap();
}
