//! An heir that is restarted or paused in its rebuild goes on with the pages that it has.

use std::time::Duration;

use cluster::{Holder, LaneId, StripeId};
use controller::AdminRequest;
use probes::Rule;

use crate::actor::{ActorId, NodeAddress};
use crate::clients::LoadLevel;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::returns::filled_cluster;
use crate::rng::SimRng;
use crate::state_dirs::Filler;
use crate::time::millis;
use crate::world::World;

/// A data place and a parity place of 4+2.
const PLACES: [u8; 2] = [0, 4];

/// A place whose holder has stopped, and whose heir is the stripe's only spare. Its rebuild takes a minute.
struct Inheritance {
    world: World,
    place: u8,
    former: ActorId,
    heir: NodeAddress,
}

impl Inheritance {
    fn begin(place: u8) -> Self {
        let mut world = filled_cluster(0, 7, true);
        let former = world.holder(place);
        world.kill(&[place]);
        world.wait(1000);
        let ActorId::Node(heir) = world.holder(place) else { unreachable!("a holder is a node") };
        Self { world, place, former, heir }
    }

    fn holder(&self) -> Option<Holder> {
        self.world.map().stripes[0].places[usize::from(self.place)]
    }

    fn layer_count(&self) -> usize {
        self.world.map().stripes[0].layers_of(self.place).count()
    }

    fn restart_heir(&mut self, absence_ms: u64) {
        self.world.inject(Fault::End(ActorId::Node(self.heir), MachineState::Stopped));
        self.world.wait(absence_ms);
        self.world.inject(Fault::Start(ActorId::Node(self.heir)));
        self.world.wait(1000);
    }

    fn set_repair_rate(&mut self, bytes_per_s: u64) {
        self.world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s }).unwrap();
    }

    fn is_rebuilt(&mut self) -> bool {
        self.set_repair_rate(1 << 30);
        self.world.wait(10_000);
        self.holder().is_some_and(|it| it.whole && !it.stand_in)
    }

    fn is_taken_back(&mut self) -> bool {
        self.world.inject(Fault::Start(self.former));
        self.world.wait(4000);
        self.holder().is_some_and(|it| it.whole && it.has_returned())
    }

    /// Starts the former holder, and stops it again so long after it has been given its place back.
    fn break_off_a_return(&mut self, return_ms: u64) {
        self.world.inject(Fault::Start(self.former));
        let has_begun = (0..30_000).any(|_| {
            self.world.run_until(self.world.network.now + Duration::from_micros(100)).unwrap();
            self.holder().is_some_and(|it| it.is_returning())
        });
        assert!(has_begun, "the lane was not given back");
        // The map must not learn that the return has ended.
        self.world.store.frozen_until = self.world.network.now + millis(2000);
        self.world.wait(return_ms);
        self.world.inject(Fault::End(self.former, MachineState::Stopped));
        self.world.wait(6000);
    }

    /// A wrong page would be mended by its checksum or by the scrub, and clients would never see it.
    fn assert_intact(&mut self) {
        self.set_repair_rate(1 << 30);
        self.world.audit().unwrap();
        self.world.scrub().unwrap();
        for process in self.world.processes.nodes.values_mut() {
            let stats = process.node.stats();
            assert_eq!((stats.damaged_data_pages, stats.damaged_parity_pages), (0, 0));
        }
    }
}

#[test]
fn the_only_spare_ends_its_rebuild_in_the_room_of_one_lane_though_it_keeps_crashing() {
    for place in PLACES {
        let mut it = Inheritance::begin(place);
        it.world.inject(Fault::FillTmpfs(it.heir, Some(Filler::Leaving(256 << 10))));
        for crash in 0..12 {
            it.world.wait(2000);
            it.restart_heir(crash % 2 * 1000);
        }
        assert!(it.holder().is_none_or(|it| !it.whole), "the crashes outlasted the rebuild");
        assert!(it.is_rebuilt(), "its own layers leave the heir no room");
        it.assert_intact();
    }
}

#[test]
fn an_heir_that_is_killed_between_any_two_stores_goes_on_and_can_give_its_lane_back() {
    for (place, gives_back) in PLACES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut it = Inheritance::begin(place);
        for kill in 0..30 {
            // With no writes, a kill falls in the rebuild itself.
            it.world.set_load_level(if kill % 3 == 0 {
                LoadLevel::Trickle
            } else {
                LoadLevel::Idle
            });
            it.world.inject(Fault::KillMidTurn(it.heir));
            it.world.wait(400);
            it.restart_heir(0);
        }
        assert_eq!(it.layer_count(), 1);
        assert!(if gives_back { it.is_taken_back() } else { it.is_rebuilt() });
        it.assert_intact();
    }
}

#[test]
fn an_heir_that_was_replaced_in_a_pause_goes_on_with_its_lane() {
    for place in PLACES {
        let mut it = Inheritance::begin(place);
        let origin = it.holder().unwrap().origin;
        it.world.set_load_level(LoadLevel::Trickle);
        it.world.inject(Fault::Pause(vec![ActorId::Node(it.heir)], millis(3000)));
        it.world.wait(6000);
        assert!(it.holder().is_some_and(|it| it.has_resumed && it.origin == origin));
        assert!(it.is_rebuilt());
        it.assert_intact();
    }
}

/// The returning holder asks for the layer while the heir still saves its last writes.
#[test]
fn an_heir_that_has_resumed_hands_its_lane_back_under_load() {
    for delay_ms in 0..5 {
        let mut it = Inheritance::begin(0);
        it.restart_heir(0);
        it.world.set_load_level(LoadLevel::Trickle);
        it.world.wait(100 * delay_ms);
        let (parity, heir) = (it.world.holder(4), ActorId::Node(it.heir));
        it.world.inject(Fault::Delay(vec![parity], vec![heir], millis(30), millis(1000)));
        it.world.inject(Fault::FocusLoad(LaneId { stripe: StripeId(0), place: 0 }));
        it.world.inject(Fault::LoadBurst(millis(500)));
        assert!(it.is_taken_back());
        it.assert_intact();
    }
}

/// The former holder stops again, some time into its return. The heir's node then saves more writes.
fn come_back_after_a_broken_return(place: u8, return_ms: u64) {
    let mut it = Inheritance::begin(place);
    it.world.set_load_level(LoadLevel::Trickle);
    it.world.wait(2000);
    it.break_off_a_return(return_ms);
    assert!(it.is_taken_back());
    it.assert_intact();
}

#[test]
fn an_heir_begins_a_new_layer_once_a_return_may_have_read_its_last() {
    for place in PLACES {
        for return_ms in [2, 5, 10, 20, 50] {
            come_back_after_a_broken_return(place, return_ms);
        }
    }
}

#[test]
#[should_panic(expected = "NeedlessRebuild")]
fn a_layer_that_changes_after_a_return_has_read_it_costs_the_way_back() {
    probes::plant_bug(Some(Rule::SealLayers));
    an_heir_begins_a_new_layer_once_a_return_may_have_read_its_last();
}

/// Each return seals a layer that is as long as the lane, but has few of its pages.
#[test]
fn a_node_that_keeps_crashing_as_it_returns_leaves_the_only_spare_its_room() {
    for place in PLACES {
        let mut it = Inheritance::begin(place);
        it.set_repair_rate(1);
        it.world.inject(Fault::FillTmpfs(it.heir, Some(Filler::Leaving(256 << 10))));
        for _ in 0..5 {
            it.break_off_a_return(2);
        }
        assert!(it.is_rebuilt(), "its sealed layers leave the heir no room");
        it.assert_intact();
    }
}

#[test]
#[should_panic(expected = "its sealed layer leaves the heir no room")]
fn known_bug_a_return_that_is_broken_off_can_leave_the_only_spare_no_room() {
    let is_rebuilt = |has_broken_return| {
        let mut it = Inheritance::begin(0);
        it.world.wait(30_000);
        it.world.inject(Fault::FillTmpfs(it.heir, Some(Filler::Leaving(48 << 10))));
        if has_broken_return {
            it.break_off_a_return(2);
        }
        it.is_rebuilt()
    };
    assert!(is_rebuilt(false), "the tmpfs is too small for one lane");
    assert!(is_rebuilt(true), "its sealed layer leaves the heir no room");
}

/// The former holder, its heir and the stripe's other holders come and go. Only one of them loses its memory.
fn play_random_absences(seed: u64) {
    let mut rng = SimRng::new(seed);
    let mut it = Inheritance::begin(rng.pick(&PLACES));
    let heir = ActorId::Node(it.heir);
    let mut others = it.world.nodes_except(&[it.former, heir]);
    let doomed = others.swap_remove(rng.between(0, others.len() - 1));
    it.world.set_load_level(LoadLevel::Trickle);
    for _ in 0..25 {
        let (world, other) = (&mut it.world, rng.pick(&others));
        world.inject(Fault::LoadBurst(millis(3)));
        world.wait(rng.between(0, 2) as u64);
        match rng.between(0, 11) {
            0..=2 => world.restart_all(&[heir]),
            3 => {
                world.inject(Fault::KillMidTurn(it.heir));
                world.wait(50);
                world.restart_all(&[heir]);
            }
            4 => world.inject(Fault::Pause(vec![heir], rng.millis(400, 1500))),
            5 => world.inject(Fault::Stall(vec![heir], vec![other], rng.millis(50, 900))),
            6 => world.inject(Fault::Stall(vec![other], vec![heir], rng.millis(50, 900))),
            7 => world.restart_all(&[rng.pick(&[other, doomed])]),
            8 => world.restart_all(&world.nodes_except(&[it.former])),
            9 => {
                world.end_all(&[doomed], MachineState::PoweredOff);
                world.start_all(&[doomed]);
            }
            10 if rng.chance(0.4) => {
                world.start_all(&[it.former]);
                world.wait(rng.between(1, 60) as u64);
                world.end_all(&[it.former], MachineState::Stopped);
            }
            _ => world.restart_all(&[heir, doomed]),
        }
        world.wait(rng.pick(&[1, 5, 25, 60, 150, 400, 1000]));
    }
    if rng.chance(0.5) {
        it.world.start_all(&[it.former]);
    }
    it.world.wait(3000);
    it.world.assert_heals();
    it.assert_intact();
}

#[test]
fn an_heir_keeps_every_write_through_random_absences() {
    super::play_seeds(0..20, play_random_absences);
}
