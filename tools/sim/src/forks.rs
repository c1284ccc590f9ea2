//! Forks of the map in which both sides have changed a 4+2 stripe, and the two holders that could tell
//! which side has run have died (`journal/207`).

use std::time::Duration;

use controller::{AdminReply, AdminRequest, LossList};

use crate::actor::ActorId;
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::scripts::cluster;
use crate::state_dirs::Tampering;
use crate::time::millis;
use crate::world::World;

/// The places whose holders follow the first timeline, those that follow the second, and those that die.
type Sides = [[u8; 2]; 3];

const LAYOUTS: [Sides; 3] =
    [[[0, 1], [2, 3], [4, 5]], [[2, 4], [3, 5], [0, 1]], [[0, 4], [2, 3], [1, 5]]];
const CONTROLLER: ActorId = ActorId::Controller(0);
/// It makes the first timeline, and is lost.
const FIRST_CONTROLLER: ActorId = ActorId::Controller(1);
const PARTITION_MS: u64 = 7000;

/// Each layout, with each timeline as the one that the store is left with.
fn variants() -> impl Iterator<Item = (Sides, bool)> {
    LAYOUTS.into_iter().flat_map(|sides| [(sides, false), (sides, true)])
}

fn cut(world: &mut World, ones: &[ActorId], others: &[ActorId], ms: u64) {
    world.inject(Fault::Stall(ones.to_vec(), others.to_vec(), millis(ms)));
    world.inject(Fault::Stall(others.to_vec(), ones.to_vec(), millis(ms)));
}

/// Waits until the store has a map that replaces one of some holders. No node has that map yet.
fn await_replacement(world: &mut World, holders: [ActorId; 2]) {
    let deadline = world.network.now + millis(5000);
    while holders.iter().all(|&it| (0..6).any(|place| world.holder(place) == it)) {
        assert!(world.network.now < deadline, "nobody is replaced");
        world.run_until(world.network.now + Duration::from_micros(100)).unwrap();
    }
}

/// Each timeline replaces the other's holders. The doomed follow the second if it `has_run`, and else neither.
/// They end, and the store is left with the first if it `keeps_first`. Then the partition heals. Returns the
/// doomed too, which have only stopped if nodes keep their lanes.
fn fork(
    sides: Sides,
    has_run: bool,
    keeps_first: bool,
    keeps_lanes: bool,
) -> (World, [ActorId; 2]) {
    let mut world = cluster("4+2", 12, |it| {
        it.controllers = 2;
        it.keeps_lanes = keeps_lanes;
        it.network.latency = millis(1);
        it.store_latency = millis(1);
    });
    world.set_load_level(LoadLevel::Idle);
    DirectClient::fill_every_lane(&mut world, 600, &"v".repeat(50));
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 }).unwrap();
    world.wait(1500);
    world.inject(Fault::End(CONTROLLER, MachineState::Stopped));
    let [first, second, doomed] = sides.map(|it| it.map(|place| world.holder(place)));
    let nodes = world.scenario.layout.initial_nodes().map(ActorId::Node);
    let rest = Vec::from_iter(nodes.filter(|it| !first.contains(it)));
    let (root, heals_at) = (world.map().version(), world.network.now + millis(PARTITION_MS));

    cut(&mut world, &first, &rest, PARTITION_MS);
    for holder in second {
        let ActorId::Node(address) = holder else { unreachable!() };
        world.inject(Fault::Suspect(address, millis(200)));
    }
    world.inject(Fault::Stall(vec![FIRST_CONTROLLER], rest.clone(), millis(1_000_000)));
    await_replacement(&mut world, second);
    world.wait(20);
    let first_version = world.map().version();
    world.inject(Fault::End(FIRST_CONTROLLER, MachineState::Stopped));
    // A swap may still be on its way.
    world.wait(200);
    for (address, node) in world.processes.living() {
        let has_map = node.map().unwrap().version() == first_version;
        assert_eq!(has_map, first.contains(&ActorId::Node(address)), "{address:?}");
    }
    world.inject(Fault::SetStoreBack(Some(root)));

    let left_ms = (heals_at - world.network.now).as_millis() as u64;
    cut(&mut world, &first, &[CONTROLLER], left_ms);
    world.inject(Fault::Start(CONTROLLER));
    await_replacement(&mut world, first);
    if !has_run {
        let senders = rest.iter().copied().chain([CONTROLLER]).collect();
        world.inject(Fault::Stall(senders, doomed.to_vec(), millis(1000)));
    }
    assert!(!world.map().history.includes(first_version));
    world.set_load_level(LoadLevel::Steady);
    world.wait(if has_run { 1000 } else { 20 });

    world.inject(Fault::End(CONTROLLER, MachineState::Stopped));
    let is_ahead = |it: &ActorId| match it {
        ActorId::Node(address) => {
            world.processes.nodes[address].node.map().unwrap().stripes[0].epoch > root
        }
        _ => unreachable!(),
    };
    assert_eq!(doomed.each_ref().map(is_ahead), [has_run; 2]);
    let state = if keeps_lanes { MachineState::Stopped } else { MachineState::PoweredOff };
    doomed.into_iter().for_each(|it| world.inject(Fault::End(it, state)));
    world.run_until(heals_at).unwrap();
    if keeps_first {
        world.inject(Fault::SetStoreBack(Some(first_version)));
    }
    world.inject(Fault::Start(CONTROLLER));
    (world, doomed)
}

fn assert_nothing_is_lost(mut world: World) {
    world.wait(8000);
    world.await_recovery().unwrap();
    assert!(!world.map().stripes[0].halted, "the stripe stays halted");
    world.audit().unwrap();
    world.workload.keys.iter().for_each(|key| world.check_history(key).unwrap());
}

#[test]
fn living_holders_tell_which_side_of_a_fork_the_dead_have_run_on() {
    for (sides, keeps_first) in variants() {
        assert_nothing_is_lost(fork(sides, true, keeps_first, false).0);
    }
}

#[test]
fn a_halted_side_of_a_fork_whose_holders_never_saw_the_dead_yields() {
    for (sides, keeps_first) in variants() {
        assert_nothing_is_lost(fork(sides, false, keeps_first, false).0);
    }
}

/// A fork after which every other node is restarted. Their records of whom they have seen are removed, unless
/// they `keep_sightings`.
fn fork_and_restart(
    sides: Sides,
    has_run: bool,
    keeps_first: bool,
    _keep_sightings: bool,
) -> (World, [ActorId; 2]) {
    let (mut world, doomed) = fork(sides, has_run, keeps_first, true);
    let addresses = world.scenario.layout.initial_nodes();
    for address in addresses.filter(|&it| !doomed.contains(&ActorId::Node(it))) {
        world.inject(Fault::End(ActorId::Node(address), MachineState::Stopped));
        world.inject(Fault::Start(ActorId::Node(address)));
    }
    (world, doomed)
}

/// A fork that the second timeline has run in, of which no living node knows.
fn fork_with_no_reporter(sides: Sides, keeps_first: bool) -> (World, [ActorId; 2]) {
    let (mut world, doomed) = fork_and_restart(sides, true, keeps_first, false);
    world.wait(30_000);
    (world, doomed)
}

#[test]
fn restarted_holders_still_tell_which_side_of_a_fork_the_dead_have_run_on() {
    for (sides, keeps_first) in variants() {
        assert_nothing_is_lost(fork_and_restart(sides, true, keeps_first, true).0);
    }
}

#[test]
fn a_fork_that_nobody_can_decide_waits_for_the_absent_however_long() {
    for (sides, keeps_first) in variants() {
        let (mut world, doomed) = fork_with_no_reporter(sides, keeps_first);
        assert!(is_undecided(&world));
        doomed.into_iter().for_each(|it| world.inject(Fault::Start(it)));
        assert_nothing_is_lost(world);
    }
}

#[test]
fn a_fork_that_nobody_can_decide_ends_when_the_absent_are_given_up() {
    for (sides, keeps_first) in variants() {
        let (mut world, doomed) = fork_with_no_reporter(sides, keeps_first);
        for actor in doomed {
            let ActorId::Node(address) = actor else { unreachable!() };
            world.processes.failures.note_lost_memory(address);
        }
        world.accept_loss().unwrap();
        world.await_recovery().unwrap();
        world.audit().unwrap();
        world.workload.keys.iter().for_each(|key| world.check_history(key).unwrap());
    }
}

fn list_loss(world: &mut World) -> LossList {
    match world.repeat_admin_request(&AdminRequest::ListLoss).unwrap() {
        AdminReply::LossListed { list, .. } => list,
        reply => panic!("{reply:?}"),
    }
}

/// Sends the request only once.
fn accept(world: &mut World, list: LossList) -> AdminReply {
    let (index, id) = world.admin_request(AdminRequest::AcceptLoss(list)).unwrap();
    world.wait(6000);
    world.processes.controllers[&index].replies[&id].clone()
}

fn is_undecided(world: &World) -> bool {
    let warnings = world.processes.controllers[&0].controller.status().warnings;
    warnings.iter().any(|it| it.starts_with("The map has forked"))
}

#[test]
fn a_request_ends_the_wait_of_a_fork_only_with_all_its_lanes_listed_and_is_then_not_refused() {
    for (sides, keeps_first) in variants() {
        let (mut world, doomed) = fork_with_no_reporter(sides, keeps_first);
        let list = LossList { slots: Vec::new(), ..list_loss(&mut world) };
        assert!(matches!(accept(&mut world, list), AdminReply::Refused(_)));
        assert!(is_undecided(&world), "a refused request has ended the wait");

        for actor in doomed {
            let ActorId::Node(address) = actor else { unreachable!() };
            world.processes.failures.note_lost_memory(address);
        }
        let list = list_loss(&mut world);
        let reply = accept(&mut world, list.clone());
        let AdminReply::LossAccepted(slots) = reply else { panic!("{sides:?}: {reply:?}") };
        assert!(slots.iter().all(|it| list.slots.contains(it)) && !is_undecided(&world));
    }
}

#[test]
fn only_a_successor_on_its_own_socket_proves_that_a_node_which_a_fork_waits_for_has_ended() {
    for (socket_id, is_proof) in [(0, true), (1, false)] {
        let (mut world, doomed) = fork_with_no_reporter(LAYOUTS[0], false);
        world.processes.socket_id = socket_id;
        for actor in doomed {
            let ActorId::Node(address) = actor else { unreachable!() };
            world.processes.failures.note_lost_memory(address);
            world.processes.state_dirs.tamper(address, Tampering::Remove, &mut world.rng);
            world.inject(Fault::Start(actor));
        }
        world.wait(5000);
        assert!(is_undecided(&world));
        let list = LossList { silent_nodes: Vec::new(), ..list_loss(&mut world) };
        let reply = accept(&mut world, list);
        assert_eq!(matches!(reply, AdminReply::LossAccepted(_)), is_proof, "{reply:?}");
        assert_eq!(is_undecided(&world), !is_proof);
    }
}

/// Neither side has run, but only a holder that was not restarted can vouch that it never saw the dead.
#[test]
#[should_panic(expected = "two failures keep keys out")]
fn known_bug_a_fork_stays_undecided_if_two_holders_die_unseen_and_the_others_restart() {
    let (mut world, _) = fork_and_restart(LAYOUTS[0], false, false, true);
    world.wait(30_000);
    assert!(!is_undecided(&world), "two failures keep keys out");
}

/// Cuts the first lane's owner off, and then every other process loses its memory. If the owner `was_replaced`
/// before that, its heir has saved a later value, and the store is set back. Returns what the controller lists
/// as lost, and what the key reads once that is accepted.
fn outlive_every_other_node(was_replaced: bool) -> (Vec<cluster::SlotRange>, String) {
    let mut world = cluster("4+2", 8, |it| {
        it.controllers = 1;
    });
    world.stop_clients().unwrap();
    let key = DirectClient::tag_of_every_lane(&world)[0].clone();
    let set = |world: &mut World, value| {
        assert_eq!(DirectClient::connect(world, &key).ask(world, &["SET", &key, value]), "+OK\r\n");
    };
    set(&mut world, "old");
    let (owner, before) = (world.holder(0), world.map().version());
    let nodes = world.scenario.layout.initial_nodes().map(ActorId::Node);
    let others = Vec::from_iter(nodes.filter(|&it| it != owner).chain([CONTROLLER]));
    cut(&mut world, &[owner], &others, PARTITION_MS);
    if was_replaced {
        world.wait(3000);
        set(&mut world, "new");
    }
    others.iter().for_each(|&it| world.inject(Fault::End(it, MachineState::Stopped)));
    if was_replaced {
        world.inject(Fault::SetStoreBack(Some(before)));
    }
    others.iter().for_each(|&it| world.inject(Fault::Start(it)));
    world.wait(2 * PARTITION_MS);
    let lost = list_loss(&mut world).slots;
    world.accept_loss().unwrap();
    world.wait(1000);
    (lost, DirectClient::connect(&mut world, &key).ask(&mut world, &["GET", &key]))
}

#[test]
fn the_only_node_that_outlives_a_blackout_keeps_its_keys() {
    let (lost, reply) = outlive_every_other_node(false);
    assert!(lost.len() == 3 && lost.iter().all(|it| it.lane.place != 0), "{lost:?}");
    assert_eq!(reply, "$3\r\nold\r\n");
}

/// Nothing is left that could tell this from the test above (journal/627).
#[test]
#[should_panic(expected = "a stale lane is kept")]
fn known_bug_a_replaced_owner_is_trusted_if_the_store_and_all_other_nodes_forget_its_heir() {
    let (lost, reply) = outlive_every_other_node(true);
    assert!(reply != "$3\r\nold\r\n", "a stale lane is kept, and only these are listed: {lost:?}");
}
