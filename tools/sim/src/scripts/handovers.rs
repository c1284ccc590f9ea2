//! Planned stops, in which a node hands its places to heirs before it ends.

use cluster::timeouts::{HANDOVER_LINGER, MAX_LINGERING_STOP, RESTART_TIMEOUT};
use probes::RarePath;

use super::{CONTROLLERS, cluster, play_seeds};
use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::time::millis;
use crate::world::World;

/// Its lanes are large enough that heirs would have something to rebuild.
fn loaded_cluster(hosts: usize) -> World {
    let mut world = cluster("3+2", hosts, |it| {
        it.keeps_lanes = true;
        it.controllers = 1;
        it.network.latency = millis(1);
        it.store_latency = millis(1);
    });
    DirectClient::fill_every_lane(&mut world, 100, "a value that nobody reads");
    world.set_load_level(LoadLevel::Steady);
    world
}

fn address(node: ActorId) -> NodeAddress {
    let ActorId::Node(address) = node else { unreachable!("a holder is a node") };
    address
}

impl World {
    pub fn terminate(&mut self, node: ActorId) {
        self.inject(Fault::Terminate(address(node)));
    }

    pub fn await_end(&mut self, node: ActorId) {
        self.wait_until(|it| it.network.machine_state(node) == MachineState::Stopped);
    }

    /// Does the real driver's part of a stop, at the point where a simulated process would simply end.
    fn leave_cluster(&mut self, node: ActorId) {
        self.processes.nodes.get_mut(&address(node)).unwrap().is_told_to_stop = false;
        self.wait_until(|it| {
            let process = &it.processes.nodes[&address(node)];
            process.node.is_ready_to_leave(process.clock.read(it.network.now).instant)
        });
        let process = self.processes.nodes.get_mut(&address(node)).unwrap();
        process.node.leave_cluster(process.clock.read(self.network.now).instant);
    }

    pub(super) fn count_of(&self, path: RarePath) -> u64 {
        self.reached[path as usize]
    }

    fn is_whole(&self, place: u8) -> bool {
        self.map().stripes[0].places[usize::from(place)].is_some_and(|it| it.whole)
    }
}

#[test]
fn each_holder_in_turn_hands_over_and_takes_its_place_back_with_no_rebuild() {
    let mut world = loaded_cluster(7);
    for place in 0..5 {
        let node = world.holder(place);
        let origin =
            |world: &World| world.map().stripes[0].places[usize::from(place)].unwrap().origin;
        let first_origin = origin(&world);
        world.inject(Fault::LoadBurst(millis(200)));
        world.terminate(node);
        world.await_end(node);
        assert_ne!(world.holder(place), node, "the node has ended with its place");
        world.wait(100);
        assert!(!world.is_whole(place), "the heir has rebuilt the lane");
        world.inject(Fault::Start(node));
        world.await_recovery().unwrap();
        assert_eq!((world.holder(place), origin(&world)), (node, first_origin));
    }
    assert_eq!(world.count_of(RarePath::WriteUncertain), 0);
    world.assert_heals();
}

/// The other node of its host is often the best heir, and must not be chosen.
#[test]
fn one_node_of_a_host_hands_over_by_itself() {
    let mut world = cluster("3+2", 7, |it| {
        it.keeps_lanes = true;
        it.layout.nodes_per_host = 2;
        it.layout.stripes = 14;
        it.network.latency = millis(1);
    });
    for place in 0..5 {
        let node = world.holder(place);
        world.terminate(node);
        world.await_end(node);
        assert_eq!(world.count_of(RarePath::HandoverDeclined), 0);
        world.inject(Fault::Start(node));
        world.await_recovery().unwrap();
    }
    world.assert_heals();
}

#[test]
fn a_stopping_owner_sends_clients_to_an_heir_that_serves_without_waiting_for_its_lease() {
    // With several stripes, the heir has its connections already.
    let mut world = cluster("3+2", 7, |it| {
        it.keeps_lanes = true;
        it.layout.stripes = 4;
        it.network.latency = millis(1);
    });
    world.set_load_level(LoadLevel::Steady);
    let (node, key) = (world.holder(0), world.key_at(0));
    let client = DirectClient::connect(&mut world, &key);
    assert_eq!(client.ask(&mut world, &["SET", &key, "kept"]), "+OK\r\n");
    world.terminate(node);
    world.wait_until(|it| it.holder(0) != node);
    let heir = DirectClient::connect(&mut world, &key);
    let get = std::iter::once(vec!["GET".to_owned(), key.clone()]);
    let took = heir.exchange(&mut world, get, "kept", 1);
    assert!(took < millis(35), "the first read took {took:?}");

    world.wait(HANDOVER_LINGER.as_millis() as u64 - 200);
    let reply = client.ask_briefly(&mut world, &["GET", &key], millis(10));
    assert!(reply.ends_with(&format!(" {}\r\n", heir.owner.address(PortKind::Client))), "{reply}");
    world.await_end(node);
    world.assert_heals();
}

/// A client that is short of CPU refreshes its map late, and some never do.
#[test]
fn a_stopping_node_redirects_for_as_long_as_a_client_has_the_old_map_up_to_a_limit() {
    let mut world = loaded_cluster(7);
    let (node, key) = (world.holder(0), world.key_at(0));
    let client = DirectClient::connect(&mut world, &key);
    let began = world.network.now;
    world.terminate(node);
    world.wait_until(|it| it.holder(0) != node);
    for _ in 0..10 {
        let reply = client.ask_briefly(&mut world, &["WATCH", &key], millis(500));
        assert!(reply.starts_with("-MOVED"), "{reply:?} after {:?}", world.network.now - began);
    }
    world.await_end(node);
    assert!(world.network.now - began < MAX_LINGERING_STOP + millis(500));
    world.assert_heals();
}

#[test]
fn a_stopping_node_stays_for_go_redis_though_it_is_idle() {
    let mut world = loaded_cluster(7);
    let (node, key) = (world.holder(0), world.key_at(0));
    let client = super::resends::connect(&mut world, "go-redis");
    world.terminate(node);
    world.wait(5500);
    let reply = client.ask_briefly(&mut world, &["GET", &key], millis(50));
    assert!(reply.starts_with("-MOVED"), "{reply:?}");
    world.await_end(node);
}

#[test]
fn the_heirs_of_a_node_that_stays_away_rebuild_as_soon_as_after_a_crash() {
    let mut world = loaded_cluster(7);
    let node = world.holder(0);
    world.terminate(node);
    world.await_end(node);
    let ended_at = world.network.now;
    world.wait_until(|it| !it.map().awaits_return(cluster::StripeId(0)));
    assert!(world.network.now - ended_at < RESTART_TIMEOUT + millis(100));
    world.wait_until(|it| it.is_whole(0));
    world.assert_heals();
}

#[test]
fn a_failure_beside_a_stopping_node_starts_both_rebuilds_at_once() {
    let mut world = loaded_cluster(7);
    let node = world.holder(0);
    world.terminate(node);
    world.wait_until(|it| it.holder(0) != node);
    let failed = world.holder(1);
    world.end_all(&[failed], MachineState::PoweredOff);
    world.wait_until(|it| it.holder(1) != failed);
    assert!(!world.map().awaits_return(cluster::StripeId(0)));
    assert_eq!(world.network.machine_state(node), MachineState::Running);
    world.assert_heals();
}

#[test]
fn a_node_stops_with_its_place_if_no_host_is_spare_or_no_controller_answers() {
    for (hosts, is_controller_paused) in [(5, false), (7, true)] {
        let mut world = loaded_cluster(hosts);
        let (node, told_at) = (world.holder(0), world.network.now);
        if is_controller_paused {
            world.inject(Fault::Pause(CONTROLLERS[..1].to_vec(), millis(1000)));
        }
        world.terminate(node);
        world.await_end(node);
        assert_eq!(world.holder(0), node);
        assert!(world.network.now - told_at < millis(if is_controller_paused { 700 } else { 200 }));
        world.inject(Fault::Start(node));
        world.wait(1500);
        world.assert_heals();
    }
}

/// The owners of a pipeline's two keys come back one after the other, as after overlapping stops (`journal/932`).
#[test]
fn the_waits_of_a_pipeline_add_up_to_less_than_a_clients_timeout() {
    let mut world = loaded_cluster(5);
    world.inject(Fault::Pause(CONTROLLERS[..1].to_vec(), millis(6000)));
    world.inject(Fault::Pause(vec![world.holder(0)], millis(2200)));
    world.inject(Fault::Pause(vec![world.holder(1)], millis(6000)));
    world.wait(1000);
    let parity = world.holder(4);
    let client = DirectClient::connect_to(&mut world, parity);
    for key in [world.key_at(0), world.key_at(1)] {
        client.send_and_forget(&mut world, &["GET", &key]);
    }
    world.wait(cluster::timeouts::SHORTEST_CLIENT_TIMEOUT.as_millis() as u64);
    assert_eq!(client.take_replies(&mut world).lines().count(), 2);
}

/// What a stopping node answers to a `WATCH`, once it has been given its lane back. Other clients go on at `load`.
fn reply_to_a_watch_at_a_stopping_node(load: LoadLevel) -> String {
    let mut world = loaded_cluster(7);
    let (node, key) = (world.holder(0), world.key_at(0));
    let client = DirectClient::connect(&mut world, &key);
    world.terminate(node);
    world.wait_until(|it| it.holder(0) != node);
    world.wait(30);
    let others = vec![world.holder(1), world.holder(2)];
    world.inject(Fault::Pause(others, millis(700)));
    world.wait_until(|it| it.holder(0) == node);
    world.set_load_level(load);
    world.wait(750);
    assert_eq!(client.ask_briefly(&mut world, &["EXISTS", &key], millis(100)), ":0\r\n");
    client.send_and_forget(&mut world, &["WATCH", &key]);
    world.leave_cluster(node);
    world.wait(100);
    client.take_replies(&mut world)
}

/// The node would end with the watch open, and ioredis would run its transaction elsewhere without it (`journal/932`).
#[test]
fn a_stopping_node_that_is_given_its_lane_back_begins_no_watch() {
    let reply = reply_to_a_watch_at_a_stopping_node(LoadLevel::Idle);
    assert!(reply.starts_with("-MOVED"), "{reply}");

    // Each other client that the node turns away lengthens its stop, and the watch is held only for 1.5 s.
    let reply = reply_to_a_watch_at_a_stopping_node(LoadLevel::Steady);
    let is_refused = reply.starts_with("-CLUSTERDOWN this node is stopping");
    assert!(reply.starts_with("-MOVED") || is_refused, "{reply}");
}

/// A controller that is held up learns at one moment that the move can end, and that the parity is quiet.
#[test]
fn no_write_is_uncertain_if_a_held_up_controller_finds_a_move_and_a_stop_both_due() {
    for (stop_ms, pause_ms) in (10..70).flat_map(|it| [(it, 0), (it, 40)]) {
        let mut world = loaded_cluster(8);
        let (owner, parity, key) = (world.holder(0), world.holder(3), world.key_at(0));
        let client = DirectClient::connect(&mut world, &key);
        world.begin_drain(owner);
        for elapsed_ms in 0..150 {
            if elapsed_ms == stop_ms {
                world.terminate(parity);
                world.inject(Fault::Pause(vec![CONTROLLERS[0]], millis(pause_ms)));
            }
            client.send_and_forget(&mut world, &["INCR", &key]);
            world.wait(1);
        }
        assert_ne!(world.holder(3), parity, "the parity has not handed over");
        world.await_end(parity);
        world.inject(Fault::Start(parity));
        world.wait(1500);
        world.wait_until(|it| it.holder(0) != owner);
        let uncertain = world.count_of(RarePath::WriteUncertain);
        assert_eq!(uncertain, 0, "with a stop at {stop_ms} ms, and a pause of {pause_ms} ms");
        world.assert_linearizable();
    }
}

#[test]
fn a_cluster_that_is_stopped_whole_hands_nothing_over() {
    let mut world = loaded_cluster(7);
    let nodes = world.nodes_except(&[]);
    nodes.iter().for_each(|&node| world.terminate(node));
    nodes.iter().for_each(|&node| world.await_end(node));
    assert_eq!(world.count_of(RarePath::PlaceHandedOver), 0);
    world.start_all(&nodes);
    world.wait(1000);
    world.assert_heals();
}

/// The stopping node is only away, so m other hosts may fail at any moment, its heir among them.
fn stop_beside_failures(seed: u64) {
    let mut rng = SimRng::new(seed);
    let mut world = loaded_cluster(8);
    let place = rng.between(0, 4) as u8;
    let node = world.holder(place);
    world.inject(Fault::LoadBurst(millis(100)));
    world.terminate(node);
    for _ in 0..2 {
        let longest_ms = rng.pick(&[40, 200, 1500]);
        world.wait(rng.between(0, longest_ms) as u64);
        let other = rng.between(0, 4) as u8;
        let victim = world.map().stripes[0].places[usize::from(rng.pick(&[place, other]))];
        let victim = victim.and_then(|it| world.processes.address_of(it.node)).map(ActorId::Node);
        world.end_all(victim.filter(|&it| it != node).as_slice(), MachineState::PoweredOff);
    }
    world.await_end(node);
    world.wait(rng.pick(&[0, 1000]));
    world.inject(Fault::Start(node));
    world.wait(2000);
    world.assert_heals();
}

#[test]
fn a_handover_costs_no_protection() {
    play_seeds(0..20, stop_beside_failures);
}

/// A parity is told to stop about when a data lane of its stripe changes its owner, whose messages are slow.
fn stop_a_parity_as_a_lane_moves(seed: u64) {
    let (mut world, mut rng) = (loaded_cluster(8), SimRng::new(seed));
    let (home, parity) = (world.holder(0), world.holder(3));
    let is_return = !seed.is_multiple_of(2);
    if is_return {
        world.terminate(home);
        world.await_end(home);
    }
    let owner = world.holder(0);
    let (lag, span) = (millis(rng.between(0, 20) as u64), millis(1000));
    match rng.between(0, 2) {
        0 => world.inject(Fault::Delay(vec![owner], vec![parity], lag, span)),
        1 => world.inject(Fault::Delay(CONTROLLERS.to_vec(), vec![owner], lag, span)),
        _ => {}
    }
    let (key, writer) =
        (format!("{{{}}}", world.key_at(0)), DirectClient::connect_to(&mut world, owner));
    // The handover and the change of owner then come within a few milliseconds, in either order.
    let (moves_at, stops_at) = (50, rng.between(0, 16) + if is_return { 8 } else { 62 });
    for now in 0..400 {
        match now == moves_at {
            true if is_return => world.inject(Fault::Start(home)),
            true => world.begin_drain(home),
            false => {}
        }
        if now == stops_at {
            world.terminate(parity);
        }
        writer.send_and_forget(&mut world, &["INCR", &key]);
        world.wait(1);
    }
    world.await_end(parity);
    world.inject(Fault::Start(parity));
    world.wait(4000);
    // An heir may rebuild so small a lane while its return waits.
    assert!(is_return || world.holder(0) != owner);
    assert_eq!(world.count_of(RarePath::WriteUncertain), 0);
}

#[test]
fn no_write_is_uncertain_if_a_parity_stops_as_its_lane_moves() {
    play_seeds(0..40, stop_a_parity_as_a_lane_moves);
}
