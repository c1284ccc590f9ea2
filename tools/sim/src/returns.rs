//! A holder that was replaced and comes back must win the race against its own rebuild. On real
//! processes that race would be judged by the load of the machine.

use std::time::Duration;

use cluster::{ErasureCode, Holder, MemberState};
use controller::AdminRequest;

use crate::actor::{ActorId, NodeAddress};
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::layout::ClusterLayout;
use crate::network::{MachineState, NetworkProfile};
use crate::rng::SimRng;
use crate::scenario::Scenario;
use crate::state_dirs::{Filler, Tampering};
use crate::time::millis;
use crate::world::World;

const CODE: ErasureCode = ErasureCode { k: 4, m: 2 };
const KEYS_PER_LANE: usize = 1000;
const VALUE: &str = "a value that fills most of a page, with its key";
/// At this rate a lane takes a minute to rebuild, as a real node's would.
const SLOW_REPAIR_BYTES_PER_S: u64 = 1200;
const ABSENCE: Duration = millis(2000);

/// Each `variant` has other controllers, another latency and other draws. Some confirm their reads.
pub fn filled_cluster(variant: u64, hosts: usize, keeps_lanes: bool) -> World {
    let plain = Scenario::plain(ClusterLayout::of_one_stripe(CODE, hosts));
    let latency = plain.network.latency * (1 << variant);
    let scenario = Scenario {
        network: NetworkProfile { latency, buffer_bytes: 1 << 16, ..plain.network },
        controllers: [2, 1, 3][variant as usize % 3],
        confirm_reads: variant == 3,
        skew: millis(300),
        keys: 8,
        largest_value: 16,
        keeps_lanes,
        ..plain
    };
    let mut world = World::new(scenario, SimRng::new(variant));
    // A scan would have the whole lane decoded, at the speed of a client.
    world.workload.has_scans = false;
    world.bootstrap().unwrap();
    world.stop_clients().unwrap();
    world
        .processes
        .nodes
        .values_mut()
        .flat_map(|it| &mut it.stopwatch)
        .for_each(|it| it.stop_stalling());
    DirectClient::fill_every_lane(&mut world, KEYS_PER_LANE, VALUE);
    let bytes_per_s = SLOW_REPAIR_BYTES_PER_S;
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s }).unwrap();
    world
}

/// The machine that has each place whole, if its node runs and is up in the map.
pub fn whole_holders(world: &World) -> Vec<Option<NodeAddress>> {
    let map = world.map();
    let is_sound = |it: &Holder| it.whole && map.members[&it.node].state == MemberState::Up;
    let places = map.stripes[0].places.iter();
    places.map(|it| world.processes.address_of(it.filter(is_sound)?.node)).collect()
}

/// Has the holder of each place leave under load, and be replaced. It must then have its place back
/// within two seconds, before a quarter of the lane has been rebuilt.
fn takes_its_lane_back(hosts: usize, keeps_lanes: bool, leave: fn(NodeAddress) -> Fault) {
    for place in 0..CODE.width() {
        let mut world = filled_cluster(place as u64, hosts, keeps_lanes);
        let holders = whole_holders(&world);
        let holder = holders[place].unwrap();
        world.set_load_level(LoadLevel::Trickle);
        world.inject(leave(holder));
        world.run_until(world.network.now + ABSENCE).unwrap();
        let is_replaced = world.map().stripes[0].places[place].is_none_or(|it| !it.whole);
        let has_no_heir = hosts == CODE.width() && place >= CODE.k.into();
        assert!(is_replaced || has_no_heir, "the holder of place {place} was not replaced");

        world.inject(Fault::Start(ActorId::Node(holder)));
        let is_back = |world: &mut World| {
            let now = whole_holders(world);
            (now == holders).then_some(()).ok_or(format!("place {place}: the holders are {now:?}"))
        };
        world.run_to(millis(2000), is_back).unwrap();
        let nodes = world.processes.nodes.values_mut();
        let rebuilt: u64 = nodes.map(|it| it.node.stats().repair_done_bytes).sum();
        assert!(rebuilt < (KEYS_PER_LANE * VALUE.len() / 4) as u64, "{rebuilt} bytes were rebuilt");
        world.audit().unwrap();
        world.workload.keys.iter().for_each(|key| world.check_history(key).unwrap());
    }
}

fn pause(holder: NodeAddress) -> Fault {
    Fault::Pause(vec![ActorId::Node(holder)], ABSENCE)
}

fn kill(holder: NodeAddress) -> Fault {
    Fault::End(ActorId::Node(holder), MachineState::Stopped)
}

#[test]
fn a_paused_node_takes_its_lanes_back_with_little_rebuilt() {
    takes_its_lane_back(8, false, pause);
    takes_its_lane_back(CODE.width(), false, pause);
}

#[test]
fn a_node_that_is_killed_and_restarted_takes_its_lanes_back_with_little_rebuilt() {
    takes_its_lane_back(8, true, kill);
    takes_its_lane_back(CODE.width(), true, kill);
}

#[test]
#[should_panic(expected = "writes wait for")]
fn known_bug_a_parity_that_has_missed_much_holds_up_writes_while_it_catches_up() {
    let mut world = filled_cluster(7, 8, true);
    let holder = whole_holders(&world)[5].unwrap();
    let is_returning =
        |world: &World| world.map().stripes[0].places[5].is_some_and(|it| it.is_returning());
    world.inject(kill(holder));
    world.run_until(world.network.now + ABSENCE).unwrap();
    DirectClient::fill_every_lane(&mut world, KEYS_PER_LANE, &VALUE.to_uppercase().repeat(4));
    world.inject(Fault::Start(ActorId::Node(holder)));
    world.wait_until(is_returning);
    let began = world.network.now;
    world.wait_until(|it| !is_returning(it));
    let took = world.network.now - began;
    assert!(took < millis(500), "writes wait for {took:?}");
}

#[test]
fn a_healthy_node_that_is_replaced_by_mistake_takes_its_lanes_back_with_little_rebuilt() {
    takes_its_lane_back(8, false, |holder| Fault::Suspect(holder, ABSENCE));
}

#[test]
fn a_lane_whose_node_has_no_room_to_take_it_back_is_left_to_an_heir_and_stays_a_layer() {
    let mut world = filled_cluster(0, 8, true);
    let holder = whole_holders(&world)[0].unwrap();
    let is_first = |tag: &String| world.map().lane_of(commands::slot_of(tag.as_bytes())).place == 0;
    let tag = (0..).map(|it| format!("{{{it}}}")).find(is_first).unwrap();
    world.inject(Fault::FillTmpfs(holder, Some(Filler::Greedy)));
    world.inject(kill(holder));
    world.run_until(world.network.now + ABSENCE).unwrap();
    let key = |index| format!("{tag}new{index}");
    DirectClient::connect(&mut world, &tag).fill(&mut world, 300, key, VALUE);

    let first_heir = world.map().stripes[0].places[0];
    world.inject(Fault::Start(ActorId::Node(holder)));
    world.run_until(world.network.now + ABSENCE).unwrap();
    assert_ne!(world.map().stripes[0].places[0], first_heir, "no return was tried");
    let reply = DirectClient::connect(&mut world, &tag).ask(&mut world, &["GET", &key(0)]);
    assert!(reply.contains(VALUE), "{reply}");

    world.inject(Fault::FillTmpfs(holder, None));
    let is_back = |world: &mut World| {
        (whole_holders(world)[0] == Some(holder)).then_some(()).ok_or("it is not back".to_owned())
    };
    world.run_to(ABSENCE, is_back).unwrap();
}

#[test]
fn a_halted_stripe_that_waits_for_a_lane_to_catch_up_is_not_offered_as_lost() {
    let mut world = filled_cluster(0, 8, true);
    let holders = Vec::from_iter(whole_holders(&world).into_iter().flatten());
    let is_first = |tag: &String| world.map().lane_of(commands::slot_of(tag.as_bytes())).place == 0;
    let tag = (0..).map(|it| format!("{{{it}}}")).find(is_first).unwrap();
    world.inject(Fault::FillTmpfs(holders[0], Some(Filler::Greedy)));
    world.inject(kill(holders[0]));
    world.wait(2000);
    let key = |index| format!("{tag}new{index}");
    DirectClient::connect(&mut world, &tag).fill(&mut world, 300, key, VALUE);
    holders[1..3].iter().for_each(|&it| world.inject(kill(it)));
    world.wait(2000);
    let status_of = |world: &World| world.processes.controllers[&0].controller.status();
    assert!(status_of(&world).summary.contains("accept-loss"));

    world.inject(Fault::Start(ActorId::Node(holders[0])));
    world.wait(3000);
    let status = status_of(&world);
    assert!(world.map().stripes[0].halted && !status.lost_slots.is_empty());
    assert!(!status.summary.contains("accept-loss"), "{}", status.summary);
    assert_eq!(status.slots_at_stake(), []);
    let advice = format!("node{}:7000. If this stays, make room", holders[0].0);
    assert!(status.warnings.iter().any(|it| it.contains(&advice)), "{:?}", status.warnings);

    world.inject(Fault::FillTmpfs(holders[0], None));
    world.wait(3000);
    assert!(!world.map().stripes[0].halted && status_of(&world).lost_slots.is_empty());
    let reply = DirectClient::connect(&mut world, &tag).ask(&mut world, &["GET", &key(0)]);
    assert!(reply.contains(VALUE), "{reply}");
}

/// The node finds that its pages lack a saved write, and discards them. The map still calls it returning (journal/615).
#[test]
fn status_waits_for_no_lane_that_its_node_has_discarded() {
    let mut world = filled_cluster(0, 8, true);
    let holders = Vec::from_iter(whole_holders(&world).into_iter().flatten());
    let tags = DirectClient::tag_of_every_lane(&world);
    let write = |world: &mut World, name: &str| {
        for tag in &tags {
            let key = |index| format!("{tag}{name}{index}");
            DirectClient::connect(world, tag).fill(world, 300, key, VALUE);
        }
    };
    world.inject(Fault::CopyStateDir(holders[0]));
    write(&mut world, "before");
    world.inject(kill(holders[0]));
    world.wait(2000);
    write(&mut world, "after");
    holders[1..3].iter().for_each(|&it| world.inject(kill(it)));
    world.wait(2000);
    world.inject(Fault::Tamper(holders[0], Tampering::ForgeOldLanes));
    world.inject(Fault::Start(ActorId::Node(holders[0])));
    world.wait(60_000);

    let status = world.processes.controllers[&0].controller.status();
    assert!(world.map().stripes[0].halted);
    assert!(status.stripes[0].resumes_after.is_empty(), "it is still awaited: {}", status.summary);
    assert!(status.summary.contains("restart these nodes"), "{}", status.summary);
}

/// The spare inherits a parity, is made a stand-in too, and is restarted before it hears of that. The
/// parity's return then leaves the stand-in a host of its own.
#[test]
fn an_owner_comes_back_past_a_stand_in_that_was_restarted_before_it_knew_of_its_lane() {
    let end = |world: &mut World, it| world.inject(Fault::End(it, MachineState::Stopped));
    let strike = |(variant, place): (u64, u8)| {
        let mut world = filled_cluster(variant, 7, true);
        let (owner, parity) = (world.holder(place), world.holder(CODE.k));
        end(&mut world, parity);
        world.wait(1000);
        let spare = world.holder(CODE.k);
        end(&mut world, owner);
        while world.holder(place) == owner {
            world.run_until(world.network.now + Duration::from_micros(10)).unwrap();
        }
        (world.holder(place) == spare).then_some((world, place, [owner, parity, spare]))
    };
    // Loads and ties settle which node stands in.
    let mut tries = (0..6).flat_map(|variant| (0..CODE.k).map(move |place| (variant, place)));
    let (mut world, place, [owner, parity, spare]) = tries.find_map(strike).unwrap();
    end(&mut world, spare);
    world.inject(Fault::Start(spare));
    world.wait(50);
    world.inject(Fault::Start(parity));
    world.wait(2000);
    let layers = world.map().stripes[0].layers_of(place).count();
    world.inject(Fault::Start(owner));
    world.wait(2000);
    let holder = whole_holders(&world)[usize::from(place)];
    assert_eq!(holder.map(ActorId::Node), Some(owner), "the owner's pages were given up");
    assert_eq!(layers, 1, "a stand-in was promoted after its end");
}

/// Returns a cluster with one spare, the first lane's owner, which has stopped, and its heir.
fn cluster_with_one_heir() -> (World, ActorId, ActorId) {
    let mut world = filled_cluster(0, 7, true);
    let owner = world.holder(0);
    world.inject(Fault::End(owner, MachineState::Stopped));
    world.wait(1000);
    let heir = world.holder(0);
    (world, owner, heir)
}

fn restart(world: &mut World, node: ActorId) {
    world.inject(Fault::End(node, MachineState::Stopped));
    world.inject(Fault::Start(node));
    world.wait(1000);
}

#[test]
fn an_owner_comes_back_through_the_layers_of_an_heir_that_has_crashed_forty_times() {
    let (mut world, owner, heir) = cluster_with_one_heir();
    world.set_load_level(LoadLevel::Trickle);
    (0..40).for_each(|_| restart(&mut world, heir));
    world.inject(Fault::Start(owner));
    world.wait(3000);
    assert_eq!(whole_holders(&world)[0].map(ActorId::Node), Some(owner));
    assert!(world.map().stripes[0].layers.is_empty());
    world.audit().unwrap();
}
