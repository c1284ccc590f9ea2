//! A 2+2 stripe whose owners are cut off from its parities, while the store forgets what their side has done.

use controller::{AdminReply, AdminRequest};

use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::scripts::cluster;
use crate::time::millis;
use crate::world::World;

const CONTROLLERS: [ActorId; 2] = [ActorId::Controller(0), ActorId::Controller(1)];

fn key_of_first_lane(world: &World) -> String {
    let map = world.map();
    let is_first = |key: &String| map.lane_of(commands::slot_of(key.as_bytes())).place == 0;
    (0..).map(|it| format!("key{it}")).find(is_first).unwrap()
}

fn spares(world: &World) -> Vec<ActorId> {
    let holders = [0, 1, 2, 3].map(|place| world.holder(place));
    let nodes = world.scenario.layout.initial_nodes().map(ActorId::Node);
    nodes.filter(|it| !holders.contains(it)).collect()
}

fn drain(world: &mut World, nodes: &[ActorId]) {
    for address in nodes.iter().map(|it| it.address(PortKind::Client)) {
        world.repeat_admin_request(&AdminRequest::Drain { address }).unwrap();
    }
}

fn status_of(world: &mut World) -> status::ClusterStatus {
    match world.repeat_admin_request(&AdminRequest::Status) {
        Ok(AdminReply::Status(status)) => *status,
        other => panic!("{other:?}"),
    }
}

/// Puts a rejecting firewall between the owners, with the first controller and `near_spares`, and the others.
/// After `alone_ms` the store is set back, and the second controller may `resume`. Returns a key and a client of
/// it on each side, the owners' first.
fn fork(
    world: &mut World,
    [near_spares, far_spares]: [&[ActorId]; 2],
    alone_ms: u64,
    resume: impl FnOnce(&mut World),
) -> (String, [DirectClient; 2]) {
    let (before, key, owner) = (world.map(), key_of_first_lane(world), world.holder(0));
    let near = [&[owner, world.holder(1), CONTROLLERS[0]], near_spares].concat();
    let far = [&[world.holder(2), world.holder(3), CONTROLLERS[1]], far_spares].concat();
    let near_client = DirectClient::connect(world, &key);
    world.inject(Fault::Reject(near, far, millis(alone_ms + 8000)));
    world.wait(alone_ms);
    assert!(world.map().stripes[0].epoch > before.version(), "the owners' side has done nothing");

    world.inject(Fault::End(CONTROLLERS[0], MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(before.version())));
    resume(world);
    world.wait(5000);
    assert_ne!(world.holder(0), owner);
    let far_client = DirectClient::connect(world, &key);
    (key, [near_client, far_client])
}

/// Sends a write to each side of a [`fork`]. Only the side that the store has kept may save it.
fn assert_one_side_serves(
    mut world: World,
    spares: [&[ActorId]; 2],
    alone_ms: u64,
    resume: impl FnOnce(&mut World),
) {
    let (key, [near_client, far_client]) = fork(&mut world, spares, alone_ms, resume);
    assert_eq!(far_client.ask(&mut world, &["SET", &key, "far"]), "+OK\r\n");
    assert_ne!(near_client.ask(&mut world, &["SET", &key, "near"]), "+OK\r\n", "both sides save");
    world.wait(8000);
    world.await_recovery().unwrap();
    let client = DirectClient::connect(&mut world, &key);
    assert_eq!(client.ask(&mut world, &["GET", &key]), "$3\r\nfar\r\n");
    assert!(world.map().stripes.iter().all(|it| !it.halted && !it.is_repairing()));
}

fn two_controllers(nodes: usize) -> World {
    let mut world = cluster("3+2", nodes, |it| {
        it.controllers = 2;
        it.store_latency = millis(5);
    });
    world.wait(2000);
    world
}

/// In the longer wait, the owners' side also drops the other side's spares from its map.
#[test]
fn the_lesser_side_of_a_rejecting_firewall_saves_nothing_under_a_narrow_code() {
    for alone_ms in [1000, 12_000] {
        let mut world = two_controllers(9);
        world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
        world.wait(2000);
        let (spares, start) = (spares(&world), Fault::Start(CONTROLLERS[1]));
        assert_one_side_serves(world, spares.split_at(2).into(), alone_ms, |it| it.inject(start));
    }
}

/// The other side has five nodes of nine, and so its controller acts, though one of them is drained.
#[test]
fn a_drained_node_on_the_greater_side_counts_against_the_lesser() {
    for alone_ms in [1000, 12_000] {
        let mut world = two_controllers(9);
        let spares = spares(&world);
        drain(&mut world, &spares[4..]);
        world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
        world.wait(2000);
        let start = Fault::Start(CONTROLLERS[1]);
        assert_one_side_serves(world, spares.split_at(2).into(), alone_ms, |it| it.inject(start));
    }
}

/// The second controller reads the store only before and after, and so has no reason to doubt it.
#[test]
fn only_one_half_runs_a_narrow_code_though_no_controller_sees_the_store_go_back() {
    let mut world = two_controllers(8);
    world.inject(Fault::Pause(vec![CONTROLLERS[1]], millis(705)));
    let spares = spares(&world);
    assert_one_side_serves(world, spares.split_at(2).into(), 700, |_| {});
}

/// The same with a ninth node, which settles the owners' change, is restarted empty, and joins the others.
#[test]
fn a_node_that_is_restarted_does_not_vote_on_both_sides() {
    // It must be a spare that gets no lane.
    (0..5).for_each(restart_the_deciding_spare);
}

fn restart_the_deciding_spare(index: usize) {
    let mut world = two_controllers(9);
    world.inject(Fault::Pause(vec![CONTROLLERS[1]], millis(705)));
    let mut spares = spares(&world);
    let decider = spares.remove(index);
    let (near, far) = spares.split_at(2);
    let far_side = [far, &[world.holder(2), world.holder(3)]].concat();
    let near_side = [near, &[world.holder(0), world.holder(1)]].concat();
    world.inject(Fault::Reject(vec![decider], far_side, millis(700)));
    world.inject(Fault::Reject(vec![decider], vec![CONTROLLERS[1]], millis(700)));
    let (key, clients) = fork(&mut world, [near, far], 700, |world| {
        world.inject(Fault::End(decider, MachineState::Stopped));
        world.inject(Fault::Reject(vec![decider], near_side, millis(8000)));
        world.inject(Fault::Start(decider));
    });
    assert_no_write_is_lost(world, &key, clients);
}

/// Sends a write to each side of a partition that heals within 10 s.
fn assert_no_write_is_lost(mut world: World, key: &str, clients: [DirectClient; 2]) {
    let is_saved = |(client, value): &(DirectClient, &str)| {
        client.ask_briefly(&mut world, &["SET", key, value], millis(1000)) == "+OK\r\n"
    };
    let saved = Vec::from_iter(clients.into_iter().zip(["a", "b"]).filter(is_saved));
    assert!(saved.len() < 2 || clients[0].owner == clients[1].owner, "both sides save");
    world.wait(20_000);
    let status = status_of(&mut world);
    assert_eq!(status.health, status::Health::Protected, "{}", status.summary);
    if let Some((_, value)) = saved.last() {
        let client = DirectClient::connect(&mut world, key);
        assert_eq!(client.ask(&mut world, &["GET", key]), format!("$1\r\n{value}\r\n"));
    }
}

/// The ninth node settles the owners' change, but misses the map that says so, and then meets the other side.
#[test]
fn a_merge_does_not_undo_a_change_that_may_have_been_settled() {
    (0..5).for_each(cut_off_the_deciding_spare);
}

fn cut_off_the_deciding_spare(index: usize) {
    let mut world = two_controllers(9);
    let (before, key, mut spares) = (world.map(), key_of_first_lane(&world), spares(&world));
    let decider = spares.remove(index);
    let near = [&[world.holder(0), world.holder(1), CONTROLLERS[0]], &spares[..2]].concat();
    let far = [&[world.holder(2), world.holder(3), CONTROLLERS[1]], &spares[2..]].concat();
    let near_client = DirectClient::connect(&mut world, &key);
    let began = world.network.now;
    world.inject(Fault::Pause(vec![CONTROLLERS[1]], millis(705)));
    world.inject(Fault::Reject(vec![decider], far.clone(), millis(2000)));
    world.inject(Fault::Reject(near.clone(), far, millis(8000)));
    while world.map().version() <= before.version() {
        world.wait(1);
    }
    world.inject(Fault::Stall(near, vec![decider], millis(8000)));
    world.run_until(began + millis(700)).unwrap();
    world.inject(Fault::End(CONTROLLERS[0], MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(before.version())));
    world.wait(5000);
    let is_saved = |world: &mut World, client: DirectClient| {
        client.ask(world, &["SET", &key, "v"]) == "+OK\r\n"
    };
    let far_client = DirectClient::connect(&mut world, &key);
    let saved = [far_client, near_client].map(|it| is_saved(&mut world, it));
    assert!(far_client.owner == near_client.owner || saved != [true; 2], "both sides save");
    world.wait(15_000);
    let status = status_of(&mut world);
    assert_eq!(status.health, status::Health::Protected, "{}", status.summary);
}

/// A node that has left the greater side has the lesser side merged with an early map of it. When the partition
/// heals, the first node to call shows a later map, before the other holders can tell that only theirs has run.
#[test]
fn a_narrow_merge_waits_for_the_holders_that_are_about_to_call() {
    // The order in which the nodes call depends on when it heals.
    (7074..9000).step_by(200).for_each(heal_after_an_early_merge);
}

fn heal_after_an_early_merge(split_ms: u64) {
    let mut world = cluster("3+2", 8, |it| {
        it.controllers = 2;
        it.store_latency = millis(5);
        it.layout.stripes = 4;
    });
    world.wait(2000);
    let tags = DirectClient::tag_of_every_lane(&world);
    let clients = Vec::from_iter(tags.iter().map(|it| DirectClient::connect(&mut world, it)));
    let node = |it| ActorId::Node(NodeAddress(it));
    let near = [&[6, 5, 1, 3, 7].map(node)[..], &CONTROLLERS[..1]].concat();
    let far = vec![node(0), node(2), CONTROLLERS[1]];
    let before = world.map().version();
    world.set_load_level(LoadLevel::Trickle);
    world.inject(Fault::Pause(vec![CONTROLLERS[1]], millis(479)));
    world.inject(Fault::Reject(near.clone(), far.clone(), millis(split_ms)));
    world.inject(Fault::Reject(vec![node(4)], far, millis(1632)));
    world.wait(299);
    world.inject(Fault::Reject(vec![node(4)], near, millis(split_ms - 299)));
    world.wait(175);
    world.inject(Fault::End(CONTROLLERS[0], MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(before)));
    world.wait(5000);
    for (tag, client) in tags.iter().zip(clients) {
        client.ask_briefly(&mut world, &["SET", tag, "v"], millis(30));
    }
    world.wait(15_000);
    let status = status_of(&mut world);
    assert_eq!(status.health, status::Health::Protected, "{}", status.summary);
    world.audit().unwrap();
    world.workload.keys.iter().for_each(|key| world.check_history(key).unwrap());
}

/// Kills both parities and so many spares, and returns those nodes.
fn kill_parities_and_spares(world: &mut World, count: usize) -> Vec<ActorId> {
    let dead = [&[world.holder(2), world.holder(3)], &spares(world)[..count]].concat();
    dead.iter().for_each(|&it| world.inject(Fault::End(it, MachineState::Stopped)));
    dead
}

fn is_written(world: &mut World) -> bool {
    let key = key_of_first_lane(world);
    DirectClient::connect(world, &key).ask(world, &["SET", &key, "v"]) == "+OK\r\n"
}

#[test]
fn half_of_the_nodes_take_a_narrow_stripe_over() {
    let mut world = two_controllers(8);
    kill_parities_and_spares(&mut world, 2);
    world.wait(3500);
    assert!(is_written(&mut world));
}

#[test]
#[should_panic(expected = "the stripe waits")]
fn known_bug_a_narrow_stripe_waits_if_more_than_half_of_the_nodes_die_at_once() {
    let mut world = two_controllers(9);
    assert!(is_written(&mut world));
    kill_parities_and_spares(&mut world, 3);
    world.wait(20_000);
    assert!(is_written(&mut world), "the stripe waits");
}

/// Four nodes of seven die while the store does not answer, and two of those are restarted. Returns the other two.
fn restart_some_in_a_gap() -> (World, Vec<ActorId>) {
    let mut world = two_controllers(7);
    world.inject(Fault::Stall(CONTROLLERS.to_vec(), vec![ActorId::Store], millis(600)));
    let mut dead = kill_parities_and_spares(&mut world, 2);
    dead.split_off(2).into_iter().for_each(|it| world.inject(Fault::Start(it)));
    world.wait(20_000);
    (world, dead)
}

/// The four may have voted on a timeline that the store has lost (journal/594).
#[test]
#[should_panic(expected = "the stripe waits")]
fn known_bug_nodes_that_are_restarted_while_the_store_is_slow_do_not_end_a_narrow_stripes_wait() {
    assert!(is_written(&mut restart_some_in_a_gap().0), "the stripe waits");
}

#[test]
fn a_drain_ends_the_wait_that_doubted_nodes_cannot() {
    let (mut world, dead) = restart_some_in_a_gap();
    let summary = status_of(&mut world).summary;
    assert!(dead.iter().all(|it| summary.contains(&it.address(PortKind::Client))), "{summary}");
    drain(&mut world, &dead);
    world.wait(3500);
    assert!(is_written(&mut world));
}

#[test]
fn fewer_than_half_do_once_a_node_is_restarted_or_drained() {
    for (is_drained, wait_ms) in [(false, 1000), (false, 12_000), (true, 1000), (true, 12_000)] {
        let mut world = two_controllers(9);
        let spare = *kill_parities_and_spares(&mut world, 3).last().unwrap();
        let address = spare.address(PortKind::Client);
        world.wait(wait_ms);
        assert!(!is_written(&mut world));
        let status = status_of(&mut world);
        assert!(status.summary.contains(&address), "{}", status.summary);
        assert_eq!(status.stranded_slots, world.map().slots);
        if is_drained {
            // An operator who got no answer repeats the request.
            drain(&mut world, &[spare, spare]);
        } else {
            world.inject(Fault::Start(spare));
        }
        world.wait(3500);
        assert!(is_written(&mut world), "{is_drained} {wait_ms}");
    }
}

/// An owner answers reads while its stripe waits for a vote. Then the store stops, and a fault that is given
/// a holder and the owner ends the lease (journal/660).
fn assert_lapse_in_a_vote_is_named(fault: impl FnOnce(ActorId, ActorId) -> Fault) {
    let mut world = two_controllers(7);
    let end = |world: &mut World, node| world.inject(Fault::End(node, MachineState::Stopped));
    let ([owner, second, third, fourth], spares) =
        ([0, 1, 2, 3].map(|it| world.holder(it)), spares(&world));
    end(&mut world, second);
    world.wait(30);
    let heir = world.holder(1);
    spares.into_iter().filter(|&it| it != heir).chain([fourth]).for_each(|it| end(&mut world, it));
    world.wait(6000);
    let (key, slots) = (key_of_first_lane(&world), world.map().slots[0]);
    let is_read = |world: &mut World| {
        DirectClient::connect(world, &key).ask(world, &["GET", &key]).starts_with('$')
    };
    let is_named = |world: &mut World| status_of(world).stranded_slots.contains(&slots);
    assert!(is_read(&mut world) && !is_named(&mut world) && !is_written(&mut world));

    world.inject(Fault::FreezeStore(millis(60_000)));
    world.inject(fault(third, owner));
    world.wait(2000);
    assert!(!is_read(&mut world));
    assert!(is_named(&mut world), "refused keys are not named");
}

#[test]
fn status_names_keys_that_a_death_stops_while_a_vote_and_the_store_are_awaited() {
    assert_lapse_in_a_vote_is_named(|holder, _| Fault::End(holder, MachineState::Stopped));
}

#[test]
fn status_names_keys_that_a_cut_link_stops_while_a_vote_and_the_store_are_awaited() {
    assert_lapse_in_a_vote_is_named(|holder, owner| {
        Fault::Reject(vec![holder], vec![owner], millis(60_000))
    });
}

/// The map still lists those that lost their power less than 30 s ago.
#[test]
fn nodes_that_have_been_replaced_have_no_vote_on_later_failures() {
    let mut world = two_controllers(10);
    for _ in 0..3 {
        for parity in [world.holder(2), world.holder(3)] {
            world.inject(Fault::End(parity, MachineState::PoweredOff));
        }
        world.wait(3000);
        assert!(is_written(&mut world));
    }
}

/// Two owners and two parities are on opposite sides in some stripes, and one side has three holders in others.
#[test]
fn every_narrow_stripe_is_merged_once_an_uneven_partition_heals() {
    let mut world = cluster("3+2", 10, |it| {
        it.controllers = 2;
        it.layout.stripes = 36;
    });
    world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
    world.wait(2000);
    let nodes = Vec::from_iter(world.scenario.layout.initial_nodes().map(ActorId::Node));
    let (near, far) =
        ([&nodes[..4], &CONTROLLERS[..1]].concat(), [&nodes[4..], &CONTROLLERS[1..]].concat());
    let before = world.map();
    world.inject(Fault::Reject(near, far, millis(6000)));
    world.wait(2000);
    world.inject(Fault::End(CONTROLLERS[0], MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(before.version())));
    world.inject(Fault::Start(CONTROLLERS[1]));
    world.wait(20_000);
    let status = status_of(&mut world);
    assert_eq!(status.health, status::Health::Protected, "{}", status.summary);
    world.audit().unwrap();
    world.workload.keys.iter().for_each(|key| world.check_history(key).unwrap());
}

#[test]
fn most_nodes_may_be_stopped_once_they_are_drained() {
    let mut world = two_controllers(13);
    let spares = spares(&world);
    drain(&mut world, &spares[2..]);
    spares[2..].iter().for_each(|&it| world.inject(Fault::End(it, MachineState::Stopped)));
    world.wait(500);
    world.kill(&[2, 3]);
    world.wait(1000);
    assert!(is_written(&mut world));
    world.wait(10_000);
}

#[test]
fn status_warns_while_the_votes_of_departed_nodes_could_stop_a_stripe() {
    let mut world = two_controllers(9);
    let spares = spares(&world);
    spares.iter().for_each(|&it| world.inject(Fault::End(it, MachineState::Stopped)));
    world.wait(12_000);
    let address = spares[0].address(PortKind::Client);
    let is_warned = |it: &mut World| status_of(it).warnings.iter().any(|it| it.contains(&address));
    assert!(is_written(&mut world) && is_warned(&mut world));
    drain(&mut world, &spares[4..]);
    world.wait(4000);
    assert!(!is_warned(&mut world));
}

/// Each old address falls silent, and gives no sign that its node has stopped.
#[test]
fn nodes_that_take_their_lanes_to_new_addresses_leave_no_vote_behind() {
    let mut world = cluster("3+2", 6, |it| {
        it.keeps_lanes = true;
        it.layout.late_hosts = 5;
    });
    world.wait(2000);
    for (old, new) in (0..5).map(|it| (NodeAddress(it), NodeAddress(it + 5))) {
        let node = ActorId::Node(old);
        let others = Vec::from_iter((0..10).map(NodeAddress).map(ActorId::Node));
        let others = [&others[..], &CONTROLLERS].concat();
        world.inject(Fault::Stall(vec![node], others.clone(), millis(60_000)));
        world.inject(Fault::Stall(others, vec![node], millis(60_000)));
        world.inject(Fault::End(node, MachineState::Stopped));
        world.processes.state_dirs.hand_over(old, new);
        world.inject(Fault::Start(ActorId::Node(new)));
        world.wait(2000);
    }
    world.wait(3000);
}

fn assert_all_recover(mut world: World) {
    world.wait(15_000);
    assert!(world.map().members.values().all(|it| it.state == cluster::MemberState::Up));
    world.audit().unwrap();
    world.workload.keys.iter().for_each(|key| world.check_history(key).unwrap());
}

/// The greater side drops the lesser side's nodes, and forgets its streams to them. The merge lists one of them
/// again, which has forgotten nothing.
#[test]
fn a_node_that_a_merge_lists_again_reaches_its_peers() {
    let mut world = cluster("3+2", 11, |it| {
        it.controllers = 2;
        it.layout.stripes = 4;
    });
    world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
    world.wait(2000);
    let nodes = |list: &[_]| Vec::from_iter(list.iter().map(|&it| ActorId::Node(NodeAddress(it))));
    let near = [nodes(&[0, 4, 7, 8]), vec![CONTROLLERS[0]]].concat();
    let far = [nodes(&[1, 2, 3, 5, 6, 9]), vec![CONTROLLERS[1]]].concat();
    let before = world.map().version();
    world.inject(Fault::Reject(near, far, millis(9700)));
    world.wait(2700);
    world.inject(Fault::End(CONTROLLERS[0], MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(before)));
    world.inject(Fault::Start(CONTROLLERS[1]));
    assert_all_recover(world);
}

/// The node inherits a lane of one stripe on its own side, while the other side replaces it in another and drops it.
/// Both parities then die, so that lane cannot be rebuilt.
#[test]
fn a_node_of_a_wide_code_that_a_merge_lists_again_keeps_its_pages_under_a_new_id() {
    let code = cluster::ErasureCode { k: 4, m: 2 };
    let mut world = cluster("4+2", 12, |it| {
        it.controllers = 2;
        it.layout.stripes = 4;
        it.layout.code = code;
    });
    world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
    world.wait(2000);
    let before = world.map();
    let node_at =
        |(stripe, place): (usize, usize)| before.stripes[stripe].places[place].unwrap().node;
    let actor_at = |at| ActorId::Node(NodeAddress::of(node_at(at), &before));
    let far = [(0, 3), (1, 0), (1, 1), (1, 2), (1, 5)].map(actor_at);
    let near = [(0, 0), (0, 1), (0, 2), (0, 4), (0, 5), (1, 3), (1, 4)].map(actor_at);
    let [near, far] = [[&near, &CONTROLLERS[..1]].concat(), [&far, &CONTROLLERS[1..]].concat()];
    world.inject(Fault::Reject(near, far, millis(9500)));
    world.wait(1000);
    let holder_in = |world: &World, stripe: usize| world.map().stripes[stripe].places[3].unwrap();
    let stripe = [0, 2].into_iter().find(|&it| holder_in(&world, it).node == node_at((1, 3)));
    let holder = |world: &World| holder_in(world, stripe.unwrap());
    let heir = holder(&world);
    assert!(heir.whole);
    world.inject(Fault::End(CONTROLLERS[0], MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(before.version())));
    world.inject(Fault::Start(CONTROLLERS[1]));
    world.wait(8400);
    assert!(!world.map().members.contains_key(&heir.node));

    let parities = [(0, 4), (0, 5)].map(actor_at);
    parities.iter().for_each(|&it| world.inject(Fault::End(it, MachineState::Stopped)));
    let has_returned = (0..2000).any(|_| {
        world.wait(1);
        let now = holder(&world);
        now.whole && now.origin == heir.origin && now.node != heir.node
    });
    assert!(has_returned);
    parities.iter().for_each(|&it| world.inject(Fault::Start(it)));
    assert_all_recover(world);
}

/// Drops all packets between the two lists.
fn cut(world: &mut World, one: &[ActorId], other: &[ActorId], ms: u64) {
    world.inject(Fault::Stall(one.to_vec(), other.to_vec(), millis(ms)));
    world.inject(Fault::Stall(other.to_vec(), one.to_vec(), millis(ms)));
}

fn ask_controller(world: &mut World, index: usize, request: AdminRequest) {
    let controller = world.processes.controllers.get_mut(&index).unwrap();
    controller.admin_request(request, &mut world.network);
}

/// The owners' side replaces the parities, by the vote of a node that then meets the other side. Another node
/// may have left before it, with only the start of a move. The `index` varies the nodes and the timing.
fn lose_the_decider(index: usize, has_early_leaver: bool) {
    let mut world = two_controllers(if has_early_leaver { 12 } else { 11 });
    world.wait(index as u64 / 8 * 13);
    let (before, key, mut spares) = (world.map(), key_of_first_lane(&world), spares(&world));
    let turn = index % spares.len();
    spares.rotate_left(turn);
    let (far_spares, rest) = spares.split_at(if has_early_leaver { 2 } else { 3 });
    let (leavers, near_spares) = rest.split_at(1 + usize::from(has_early_leaver));
    let (decider, early) = leavers.split_at(1);
    let near = [&[world.holder(0), world.holder(1), CONTROLLERS[0]], near_spares].concat();
    let far = [&[world.holder(2), world.holder(3), CONTROLLERS[1]], far_spares].concat();
    let near_client = DirectClient::connect(&mut world, &key);
    let set_back_at = world.network.now + millis(900);
    world.inject(Fault::Pause(vec![CONTROLLERS[1]], millis(905)));
    cut(&mut world, &near, &far, 30_000);
    cut(&mut world, decider, &far, if has_early_leaver { 1200 } else { 2200 });
    if has_early_leaver {
        cut(&mut world, early, &far, 1050);
        let address = world.holder(1).address(PortKind::Client);
        ask_controller(&mut world, 0, AdminRequest::Drain { address });
        while world.map().stripes[0].incoming.is_none() {
            world.wait(1);
        }
        world.wait(20);
        cut(&mut world, early, &near, 30_000);
        cut(&mut world, early, decider, 1200);
    }
    let replaced = |world: &World| {
        let ActorId::Node(address) = decider[0] else { unreachable!() };
        let places = &world.processes.nodes[&address].node.map().unwrap().stripes[0].places;
        (2..4).filter(|&it| places[it] != before.stripes[0].places[it]).count()
    };
    while world.map().version() <= before.version() {
        if world.network.now >= set_back_at {
            return;
        }
        if !has_early_leaver && replaced(&world) == 1 {
            world.inject(Fault::Stall(near.clone(), decider.to_vec(), millis(30_000)));
        }
        world.wait(1);
    }
    // Each of the two bugs needs its own order of the replacements.
    if has_early_leaver != (replaced(&world) == 2) {
        return;
    }
    cut(&mut world, decider, &near, 30_000);
    world.run_until(set_back_at).unwrap();

    world.inject(Fault::End(CONTROLLERS[0], MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(before.version())));
    if has_early_leaver {
        // Any change makes the lesser side a fork, which the early map cannot simply replace.
        world.wait(10);
        ask_controller(&mut world, 1, AdminRequest::Scrub);
    }
    world.wait(15_000);
    let far_client = DirectClient::connect(&mut world, &key);
    let saved = [far_client, near_client]
        .map(|it| it.ask_briefly(&mut world, &["SET", &key, "v"], millis(1000)) == "+OK\r\n");
    assert!(far_client.owner == near_client.owner || saved != [true; 2], "both sides save");
}

/// The decider's map has replaced only one parity. The other is silent in it, and goes next, with no vote.
#[test]
fn a_merge_undoes_no_settled_change_of_one_parity_of_a_narrow_stripe() {
    (0..42).for_each(|it| lose_the_decider(it, false));
}

#[test]
fn a_merge_passes_for_no_vote_in_the_next_merge_of_a_narrow_fork() {
    (0..40).for_each(|it| lose_the_decider(it, true));
}

/// A controller on the lesser side hears only nodes of the timeline that the store has lost.
#[test]
fn the_lesser_sides_map_does_not_displace_one_that_has_won_a_vote() {
    let mut world = cluster("3+2", 10, |it| {
        it.controllers = 2;
        it.layout.stripes = 36;
    });
    world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
    world.wait(2000);
    let nodes = Vec::from_iter(world.scenario.layout.initial_nodes().map(ActorId::Node));
    let near = [&nodes[..4], &CONTROLLERS[..1]].concat();
    let far = [&nodes[4..], &CONTROLLERS[1..]].concat();
    let before = world.map();
    world.inject(Fault::Reject(near, far, millis(20_000)));
    world.wait(2000);
    world.inject(Fault::End(CONTROLLERS[0], MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(before.version())));
    world.inject(Fault::Start(CONTROLLERS[1]));
    world.wait(7000);
    let settled = world.map();
    world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
    world.inject(Fault::Start(CONTROLLERS[0]));
    world.wait(6000);
    assert!(world.map().descends_from(&settled), "the lesser side's map is back in the store");
}

/// The ninth node settles the owners' change, and meets the other side. That also hears one of the owners. Both
/// have missed the map that says so, but the other owner has it.
#[test]
fn a_node_that_follows_a_merge_does_not_vote_on_both_sides() {
    (0..5).for_each(hear_an_owner_that_is_behind);
}

fn hear_an_owner_that_is_behind(index: usize) {
    let mut world = two_controllers(9);
    let (before, key, mut spares) = (world.map(), key_of_first_lane(&world), spares(&world));
    let (decider, owner) = ([spares.remove(index)], [world.holder(1)]);
    let near = [&[world.holder(0), CONTROLLERS[0]], &spares[..2]].concat();
    let far_nodes = [&[world.holder(2), world.holder(3)], &spares[2..]].concat();
    let far = [&far_nodes, &CONTROLLERS[1..]].concat();
    let near_client = DirectClient::connect(&mut world, &key);
    let began = world.network.now;
    world.inject(Fault::Pause(vec![CONTROLLERS[1]], millis(705)));
    world.inject(Fault::Reject(near.clone(), far.clone(), millis(12_000)));
    world.inject(Fault::Reject(owner.to_vec(), far_nodes, millis(12_000)));
    world.inject(Fault::Stall(owner.to_vec(), CONTROLLERS[1..].to_vec(), millis(2000)));
    world.inject(Fault::Stall(CONTROLLERS[1..].to_vec(), owner.to_vec(), millis(12_000)));
    world.inject(Fault::Reject(decider.to_vec(), far, millis(2000)));
    while world.map().version() <= before.version() {
        world.wait(1);
    }
    cut(&mut world, &decider, &[&near[..], &owner].concat(), 12_000);
    world.inject(Fault::Stall(CONTROLLERS[..1].to_vec(), owner.to_vec(), millis(4000)));
    world.run_until(began + millis(700)).unwrap();
    world.inject(Fault::End(CONTROLLERS[0], MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(before.version())));
    world.wait(3000);
    world.inject(Fault::Stall(owner.to_vec(), CONTROLLERS[1..].to_vec(), millis(8000)));
    world.wait(5000);
    let far_client = DirectClient::connect(&mut world, &key);
    assert_no_write_is_lost(world, &key, [near_client, far_client]);
}

/// The owners' side settles its change. One owner is then restarted empty, so only its peers know its side.
#[test]
fn a_narrow_fork_is_merged_though_a_holder_has_died_unheard() {
    let mut world = two_controllers(11);
    world.inject(Fault::Pause(vec![CONTROLLERS[1]], millis(705)));
    let (spares, owner) = (spares(&world), world.holder(1));
    let (key, clients) = fork(&mut world, spares.split_at(4).into(), 700, |world| {
        world.inject(Fault::End(owner, MachineState::Stopped));
    });
    assert_no_write_is_lost(world, &key, clients);
}

/// Splits a cluster. The `crosser` leaves the `near` side after `stay_ms`, and meets the other after `meet_ms`.
/// The store is set back after `alone_ms`, and the `far` side's controller is started if it does not run.
fn split_with_a_crosser(
    world: &mut World,
    [near, far, crosser]: [&[usize]; 3],
    [stay_ms, alone_ms, meet_ms]: [u64; 3],
) {
    let nodes = |list: &[_]| Vec::from_iter(list.iter().map(|&it| ActorId::Node(NodeAddress(it))));
    let near = [nodes(near), vec![CONTROLLERS[0]]].concat();
    let far = [nodes(far), vec![CONTROLLERS[1]]].concat();
    let before = world.map().version();
    world.set_load_level(LoadLevel::Trickle);
    world.inject(Fault::Reject(near.clone(), far.clone(), millis(alone_ms + 7000)));
    world.inject(Fault::Reject(nodes(crosser), far, millis(meet_ms)));
    world.wait(stay_ms);
    world.inject(Fault::Reject(nodes(crosser), near, millis(alone_ms + 7000 - stay_ms)));
    world.wait(alone_ms - stay_ms);
    world.inject(Fault::End(CONTROLLERS[0], MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(before)));
    world.inject(Fault::Start(CONTROLLERS[1]));
}

/// The second controller adopts an early map of the other side, in which one of its own holders is dead. Two more
/// seem to be, behind the firewall. The simulator judges each status.
#[test]
fn status_calls_no_keys_refused_that_the_unheard_nodes_may_have_voted_to_serve() {
    let mut world = cluster("3+2", 9, |it| {
        it.controllers = 2;
        it.store_latency = millis(5);
        it.keeps_lanes = true;
    });
    world.wait(2000);
    world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
    world.wait(1000);
    split_with_a_crosser(&mut world, [&[1, 4, 0, 7], &[6, 5, 3], &[2]], [241, 2654, 2000]);
    world.wait(1257);
    world.inject(Fault::StopForRestart(NodeAddress(3)));
    world.inject(Fault::Start(ActorId::Node(NodeAddress(3))));
    world.wait(5000);
}

/// The second controller has written the deaths of all but one of the holders behind the firewall when the store is
/// set back. They have a lease, and know of no such map. The simulator judges each status (journal/665).
#[test]
fn status_calls_no_keys_refused_that_holders_which_the_map_calls_dead_may_serve() {
    for alone_ms in [20, 30, 40] {
        let mut world = cluster("3+2", 7, |it| {
            it.controllers = 2;
            it.store_latency = millis(5);
            it.layout.stripes = 4;
        });
        world.wait(2000);
        world.inject(Fault::Pause(vec![CONTROLLERS[1]], millis(alone_ms + 5)));
        world.wait(20);
        split_with_a_crosser(&mut world, [&[0, 1, 5], &[2, 4, 3], &[]], [0, alone_ms, 0]);
        world.wait(5000);
    }
}

/// The node's heartbeats come in bursts, and no read of the store fits between two gaps (journal/666).
#[test]
fn a_far_node_is_admitted_though_the_store_is_slow() {
    for store_ms in [700, 1100] {
        let mut world = cluster("3+2", 6, |it| {
            it.controllers = 2;
            it.store_latency = millis(5);
            it.layout.late_hosts = 1;
        });
        world.stop_clients().unwrap();
        world.wait(1000);
        world.store.latency = millis(store_ms);
        let late = ActorId::Node(NodeAddress(5));
        world.inject(Fault::Delay(vec![late], CONTROLLERS.to_vec(), millis(300), millis(40_000)));
        world.wait(1000);
        world.inject(Fault::Start(late));
        world.wait(10_000);
        assert_eq!(world.map().members.len(), 6, "{store_ms} ms");
    }
}

/// The lesser side is merged with an early map of the greater, which goes on to win no vote either.
#[test]
fn a_merge_of_two_sides_that_have_won_no_vote_keeps_neither_from_yielding() {
    // Which map the crosser has depends on the phase of the heartbeats.
    (2000..2100).step_by(20).for_each(merge_early_with_no_vote);
}

fn merge_early_with_no_vote(calm_ms: u64) {
    let mut world = cluster("3+2", 9, |it| {
        it.controllers = 2;
        it.store_latency = millis(5);
        it.keeps_lanes = true;
        it.layout.stripes = 9;
    });
    world.wait(calm_ms);
    world.inject(Fault::Pause(vec![CONTROLLERS[1]], millis(462)));
    split_with_a_crosser(&mut world, [&[1, 6, 3, 2, 4], &[0, 5], &[7]], [89, 457, 2000]);
    world.wait(1543);
    world.inject(Fault::StopForRestart(NodeAddress(0)));
    world.inject(Fault::Start(ActorId::Node(NodeAddress(0))));
    world.wait(18_000);
    let status = status_of(&mut world);
    assert_eq!(status.health, status::Health::Protected, "{}", status.summary);
}

/// An early merge puts the lesser side's heirs into both histories. They must not pass for holders that it has run on.
#[test]
fn a_narrow_fork_that_was_merged_early_is_merged_again() {
    for calm_ms in (2000..2100).step_by(20) {
        let mut world = cluster("4+3", 13, |it| {
            it.controllers = 2;
            it.store_latency = millis(5);
            it.layout.stripes = 9;
        });
        world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
        world.wait(calm_ms);
        let sides: [&[_]; 3] = [&[10, 1, 2, 3], &[0, 6, 9, 5, 4, 8], &[7]];
        split_with_a_crosser(&mut world, sides, [142, 1935, 3824]);
        world.wait(20_000);
        assert_eq!(status_of(&mut world).health, status::Health::Protected, "never merged");
        assert_all_recover(world);
    }
}

/// The decider votes, is restarted and calls the second controller, all while that waits for one reply of the store.
/// The swap that would admit it arrives once the store is set back, and is that controller's last.
#[test]
fn a_node_that_is_restarted_before_a_gap_does_not_vote_on_both_sides() {
    for (index, calm_ms) in (0..5).flat_map(|it| [(it, 100), (it, 150)]) {
        admit_the_decider_just_before_a_gap(index, calm_ms);
    }
}

fn admit_the_decider_just_before_a_gap(index: usize, calm_ms: u64) {
    let mut world = two_controllers(9);
    // The controller that wrote the last version is the first to act.
    ask_controller(&mut world, 0, AdminRequest::Scrub);
    world.wait(calm_ms);
    let (before, key, mut spares) = (world.map(), key_of_first_lane(&world), spares(&world));
    let (decider, second) = (spares.remove(index), vec![CONTROLLERS[1]]);
    let near = [&[world.holder(0), world.holder(1), CONTROLLERS[0]], &spares[..2]].concat();
    let far = [&[world.holder(2), world.holder(3), CONTROLLERS[1]], &spares[2..]].concat();
    let near_client = DirectClient::connect(&mut world, &key);
    // Each request has the store read, and the next version proposed at once.
    let bytes_per_s = before.settings.repair_bytes_per_s;
    ask_controller(&mut world, 1, AdminRequest::SetRepairRate { bytes_per_s });
    world.wait(20);
    world.inject(Fault::Stall(vec![ActorId::Store], second.clone(), millis(140)));
    ask_controller(&mut world, 1, AdminRequest::SetRepairRate { bytes_per_s });
    world.wait(10);
    world.inject(Fault::Reject(near.clone(), far.clone(), millis(10_000)));
    world.inject(Fault::Reject(vec![decider], far, millis(90)));
    world.wait(90);
    cut(&mut world, &[decider], &near, 9000);
    world.inject(Fault::End(decider, MachineState::Stopped));
    world.inject(Fault::Start(decider));
    world.inject(Fault::Stall(second, vec![ActorId::Store], millis(510)));
    world.wait(500);
    world.inject(Fault::End(CONTROLLERS[0], MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(before.version())));
    world.wait(5);
    world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
    world.wait(100);
    world.inject(Fault::Start(CONTROLLERS[1]));
    world.wait(5000);
    let far_client = DirectClient::connect(&mut world, &key);
    assert_no_write_is_lost(world, &key, [near_client, far_client]);
}

/// Half of the nodes settle that three spares have left, so three of the other five can replace two holders. One of the
/// half then brings the unsettled map to the other side, where the spares are back.
#[test]
fn nodes_whose_leaving_may_have_been_settled_do_not_vote_as_soon_as_they_are_back() {
    let mut world = cluster("3+2", 9, |it| {
        it.controllers = 2;
        it.store_latency = millis(5);
        it.keeps_lanes = true;
    });
    world.wait(2000);
    let key = key_of_first_lane(&world);
    let near_client = DirectClient::connect(&mut world, &key);
    world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
    world.wait(1000);
    split_with_a_crosser(&mut world, [&[6, 2, 0], &[1, 4, 5, 7], &[3]], [254, 3987, 5068]);
    world.wait(5000);
    let far_client = DirectClient::connect(&mut world, &key);
    assert_no_write_is_lost(world, &key, [near_client, far_client]);
}

/// Two nodes were replaced long ago, and are started on their old lanes beside the owners. Those are two of five.
#[test]
fn nodes_that_return_with_needless_lanes_do_not_make_the_lesser_side_the_greater() {
    let mut world = cluster("3+2", 8, |it| {
        it.controllers = 2;
        it.store_latency = millis(5);
        it.keeps_lanes = true;
    });
    world.wait(2000);
    let replaced = kill_parities_and_spares(&mut world, 0);
    world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
    world.wait(12_000);
    let mut far_spares = spares(&world);
    far_spares.retain(|it| !replaced.contains(it));
    replaced.iter().for_each(|&it| world.inject(Fault::Start(it)));
    let start = Fault::Start(CONTROLLERS[1]);
    let (key, clients) = fork(&mut world, [&replaced, &far_spares], 1500, |it| it.inject(start));
    assert_no_write_is_lost(world, &key, clients);
}

/// An heir on the side that yields could send a delta to a parity, whose place is vacant on the other side. The parity
/// is given back before the owner has taken its lane over again, and would then be ahead of it.
#[test]
fn an_owner_keeps_its_lanes_though_a_parity_has_a_delta_of_the_side_that_yielded() {
    for calm_ms in (2000..2100).step_by(20) {
        let mut world = cluster("4+2", 11, |it| {
            it.controllers = 2;
            it.store_latency = millis(5);
            it.keeps_lanes = true;
            it.layout.code = cluster::ErasureCode { k: 3, m: 3 };
        });
        world.wait(calm_ms);
        world.inject(Fault::Pause(vec![CONTROLLERS[1]], millis(678)));
        let sides: [&[_]; 3] = [&[8, 1, 3, 10, 9], &[5, 7, 4, 0], &[6, 2]];
        split_with_a_crosser(&mut world, sides, [62, 673, 2129]);
        world.wait(954);
        world.inject(Fault::StopForRestart(NodeAddress(10)));
        world.inject(Fault::Start(ActorId::Node(NodeAddress(10))));
        assert_all_recover(world);
    }
}

/// The same, but the owner was restarted meanwhile, and sees no merge in the map that admits it.
#[test]
fn an_owner_that_was_restarted_in_a_fork_keeps_its_lanes() {
    for calm_ms in (2000..2100).step_by(10) {
        let mut world = cluster("4+3", 11, |it| {
            it.controllers = 2;
            it.store_latency = millis(5);
            it.keeps_lanes = true;
        });
        world.wait(calm_ms);
        world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
        world.wait(1000);
        split_with_a_crosser(&mut world, [&[8, 5, 1, 7], &[6, 2, 0], &[3, 4]], [199, 3509, 5477]);
        world.wait(2888);
        world.inject(Fault::StopForRestart(NodeAddress(8)));
        world.inject(Fault::Start(ActorId::Node(NodeAddress(8))));
        assert_all_recover(world);
    }
}

/// A merge gives a parity back above the layer of the other side's heir, which it never takes in.
#[test]
fn repair_ends_though_two_nodes_have_crossed_a_split() {
    for calm_ms in (2000..2100).step_by(10) {
        let mut world = cluster("4+2", 11, |it| {
            it.controllers = 2;
            it.store_latency = millis(5);
            it.keeps_lanes = true;
            it.layout.code = cluster::ErasureCode { k: 3, m: 3 };
            it.layout.stripes = 3;
        });
        world.wait(calm_ms);
        world.inject(Fault::Pause(vec![CONTROLLERS[1]], millis(514)));
        let sides: [&[_]; 3] = [&[8, 2, 10, 6, 4], &[0, 5, 1, 9], &[3, 7]];
        split_with_a_crosser(&mut world, sides, [290, 509, 2411]);
        world.wait(20_000);
        assert_ne!(status_of(&mut world).health, status::Health::Repairing, "it never ends");
    }
}

/// The greater side has repaired every stripe by the time that the lesser side's last map is shown.
#[test]
fn no_node_stays_out_though_one_has_crossed_a_split() {
    for calm_ms in (2000..2100).step_by(10) {
        let mut world = cluster("3+2", 7, |it| {
            it.controllers = 2;
            it.store_latency = millis(5);
            it.keeps_lanes = true;
            it.layout.stripes = 4;
        });
        world.wait(calm_ms);
        world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
        world.wait(1000);
        split_with_a_crosser(&mut world, [&[2, 0], &[1, 5, 3], &[4]], [282, 1307, 2455]);
        world.wait(1395);
        world.inject(Fault::StopForRestart(NodeAddress(4)));
        world.inject(Fault::Start(ActorId::Node(NodeAddress(4))));
        assert_all_recover(world);
    }
}

/// The store's side concedes, but one of its holders can never report that it has (journal/667).
fn kill_a_holder_on_the_stores_side(place: u8) -> World {
    let mut world = cluster("4+2", 8, |it| {
        it.controllers = 2;
        it.store_latency = millis(5);
        it.layout.code = cluster::ErasureCode { k: 3, m: 3 };
    });
    world.wait(2000);
    let holder = world.holder(place);
    world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
    world.wait(1000);
    split_with_a_crosser(&mut world, [&[2, 0, 6], &[4, 7, 1, 5], &[3]], [176, 3810, 4781]);
    world.wait(6600);
    world.inject(Fault::End(holder, MachineState::Stopped));
    world.wait(20_000);
    assert_eq!(status_of(&mut world).lost_slots, [], "the stripe stays out");
    world
}

#[test]
fn a_narrow_fork_is_merged_though_a_parity_on_the_stores_side_has_died() {
    let mut world = kill_a_holder_on_the_stores_side(5);
    assert_eq!(status_of(&mut world).health, status::Health::Protected);
    world.audit().unwrap();
    world.workload.keys.iter().for_each(|key| world.check_history(key).unwrap());
}

#[test]
fn a_split_heals_though_an_owner_on_the_stores_side_has_died() {
    kill_a_holder_on_the_stores_side(0);
}

/// The other side's map still lists the owner's pages under the id that it had before (journal/668).
#[test]
fn a_narrow_fork_is_merged_though_an_owner_on_the_stores_side_was_restarted_with_its_lanes() {
    let mut world = cluster("4+2", 8, |it| {
        it.controllers = 2;
        it.store_latency = millis(5);
        it.keeps_lanes = true;
        it.layout.code = cluster::ErasureCode { k: 3, m: 3 };
    });
    world.wait(2000);
    let ActorId::Node(owner) = world.holder(0) else { unreachable!() };
    world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
    world.wait(1000);
    split_with_a_crosser(&mut world, [&[2, 0, 6], &[4, 7, 1, 5], &[3]], [176, 3810, 4781]);
    world.wait(5000);
    world.inject(Fault::StopForRestart(owner));
    world.inject(Fault::Start(ActorId::Node(owner)));
    world.wait(20_000);
    let status = status_of(&mut world);
    assert_eq!(status.health, status::Health::Protected, "{}", status.summary);
    world.audit().unwrap();
    world.workload.keys.iter().for_each(|key| world.check_history(key).unwrap());
}

/// A parity's move switches as the cluster is split, and only the lesser side learns of it.
#[test]
fn a_split_heals_though_only_one_side_has_ended_a_move() {
    let mut world = cluster("3+2", 8, |it| {
        it.controllers = 2;
        it.store_latency = millis(5);
        it.keeps_lanes = true;
        it.layout.stripes = 20;
    });
    world.wait(2000);
    world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
    world.wait(1000);
    let (holders, spares) = ([0, 1, 2, 3].map(|it| world.holder(it)), spares(&world));
    let address = holders[3].address(PortKind::Client);
    world.inject(Fault::AdminRequest(AdminRequest::Drain { address }));
    while world.map().stripes[0].incoming.is_none() {
        world.wait(1);
    }
    let before = world.map();
    let target = &before.members[&before.stripes[0].incoming.unwrap().holder.node].profile;
    let (mut near, mut far): (Vec<_>, Vec<_>) =
        spares.into_iter().partition(|it| it.address(PortKind::Client) == target.client_address);
    near.extend([holders[0], holders[2], CONTROLLERS[0]]);
    far.extend([holders[1], holders[3], CONTROLLERS[1]]);
    world.inject(Fault::Stall(vec![CONTROLLERS[0]], far.clone(), millis(9000)));
    while world.map().stripes[0].incoming.is_some() {
        world.wait(1);
    }
    world.inject(Fault::Stall(near.clone(), far.clone(), millis(9000)));
    world.inject(Fault::Stall(far, near, millis(9000)));
    world.wait(50);
    world.inject(Fault::End(CONTROLLERS[0], MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(before.version())));
    world.inject(Fault::Start(CONTROLLERS[1]));
    world.wait(25_000);
    assert_eq!(status_of(&mut world).lost_slots, [], "the stripe stays out");
}
