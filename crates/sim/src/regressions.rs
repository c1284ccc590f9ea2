//! Bugs that seeds have found, as short scripts. A seed would stop showing its bug at the next
//! change to anything.

use cluster::{Code, Order};

use crate::dice::Dice;
use crate::faults::Fault;
use crate::network::Power;
use crate::scenario::{Layout, Scenario};
use crate::site::{Seat, Site};
use crate::time::millis;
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

    fn wait(&mut self, ms: u64) {
        self.run_until(self.network.now + millis(ms)).unwrap();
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

#[test]
fn the_slow_scrub_does_not_starve_a_slow_rebuild() {
    let mut world = cluster(5, |scenario| scenario.layout.code.m = 3);
    world.suffer(Fault::Start(Site::Node(Seat(5))));
    world.suffer(Fault::Order(Order::SetRepairRate { bytes_per_s: 1000 }));
    world.wait(500);
    world.kill(&[2]);
    world.wait(30_000);
    assert!(world.map().stripes[0].places[2].unwrap().whole);
}

/// The first owner dies. Only the other owner and one parity hear of its heir before the store forgets
/// it, and they are cut off for three seconds.
fn forked(m: u8) -> World {
    let mut world = cluster(8, |scenario| (scenario.controllers, scenario.layout.code.m) = (1, m));
    let (controller, backup) = (Site::Controller(0), world.map().version());
    let few = vec![world.holder(1), world.holder(2)];
    let nodes = world.scenario.layout.founders().map(Site::Node);
    let many: Vec<Site> = nodes.filter(|it| !few.contains(it) && *it != world.holder(0)).collect();
    world.suffer(Fault::Stall(few.clone(), many.clone(), millis(3000)));
    world.suffer(Fault::Stall(vec![controller], many.clone(), millis(200)));
    many.iter().for_each(|&node| world.suffer(Fault::Reset(node, controller)));
    world.kill(&[0]);
    world.wait(200);
    assert!(!world.map().stripes[0].places[0].unwrap().whole);

    world.suffer(Fault::End(controller, Power::Stopped));
    world.suffer(Fault::RestoreStore(Some(backup)));
    world.suffer(Fault::Stall(few, vec![controller], millis(2800)));
    world.suffer(Fault::Start(controller));
    world
}

fn assert_resumes(mut world: World) {
    assert!(world.map().stripes[0].halted);
    world.mend().unwrap();
    assert!(!world.map().stripes[0].halted);
    world.audit().unwrap();
}

#[test]
fn timelines_merge_though_one_has_halted_with_a_dead_owner() {
    let mut world = forked(2);
    world.wait(2700);
    assert_resumes(world);
}

#[test]
fn timelines_merge_though_one_has_halted_with_an_owner_of_its_own() {
    let mut world = forked(3);
    world.wait(1500);
    assert!(!world.map().stripes[0].places[0].unwrap().whole);
    world.kill(&[3]);
    world.wait(1200);
    assert_resumes(world);
}
