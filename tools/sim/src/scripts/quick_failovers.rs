//! Hosts that stop, for good or for a moment, while clients keep their leases renewed.

use std::time::Duration;

use cluster::{LaneKind, MemberState, Stripe};

use super::{CONTROLLERS, cluster};
use crate::actor::{ActorId, NodeAddress};
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

/// A pod at 4+2 with parity nodes, whose clients have been busy for long enough to show its jitter.
fn busy_pod(hosts: usize, nodes_per_host: usize, latency: Duration) -> World {
    let mut world = cluster("4+2", hosts, |it| {
        it.layout.nodes_per_host = nodes_per_host;
        it.layout.stripes = 4;
        it.network.latency = latency;
        it.keys = 100;
        it.has_watches = false;
        // A slow clock makes every heartbeat late, which counts as a hiccup.
        it.drift = false;
    });
    world.workload.has_scans = false;
    world.set_load_level(LoadLevel::Steady);
    world.wait(3000);
    world
}

fn usual_pod() -> World {
    busy_pod(9, 2, Duration::from_micros(125))
}

impl World {
    fn host_of(&self, node: ActorId) -> Vec<ActorId> {
        let ActorId::Node(address) = node else { panic!("{node:?} is no node") };
        self.scenario.layout.nodes_of_host(address).map(ActorId::Node).collect()
    }

    /// How many lanes of one kind the map gives these nodes.
    fn lanes_on(&self, nodes: &[ActorId], kind: LaneKind) -> usize {
        let map = self.map();
        let holders = map.stripes.iter().flat_map(|stripe| stripe.placed());
        let of_kind = holders.filter(|&(place, _)| map.code.kind(place) == kind);
        let actors = of_kind.map(|(_, it)| ActorId::Node(NodeAddress::of(it.node, &map)));
        actors.filter(|it| nodes.contains(it)).count()
    }

    /// Stops these nodes just after a burst of requests has renewed every lease.
    fn stop(&mut self, nodes: &[ActorId], ms: u64) {
        self.inject(Fault::LoadBurst(millis(40)));
        self.wait(15);
        self.inject(Fault::Pause(nodes.to_vec(), millis(ms)));
    }

    /// Waits until these nodes hold no lane of one kind, and returns how long that took.
    fn time_to_lose(&mut self, nodes: &[ActorId], kind: LaneKind) -> Duration {
        let began = self.network.now;
        self.wait_until(|it| it.lanes_on(nodes, kind) == 0);
        self.network.now - began
    }

    /// A holder that is returning is listed as the lowest layer too, and does not count.
    fn most_layers_of_a_place(&self) -> usize {
        let map = self.map();
        let places = || 0..map.code.width() as u8;
        let count = |stripe: &Stripe, place: u8| {
            let holder = stripe.places[usize::from(place)].map(|it| it.origin);
            stripe.layers_of(place).filter(|layer| Some(layer.origin) != holder).count()
        };
        let counts = map.stripes.iter().flat_map(|it| places().map(move |place| count(it, place)));
        counts.max().unwrap_or(0)
    }

    fn nodes_on_probation(&self) -> Vec<ActorId> {
        let map = self.map();
        let slow = map.members.iter().filter(|(_, it)| it.slowness.is_some());
        let mut slow = Vec::from_iter(slow.map(|(&it, _)| NodeAddress::of(it, &map)));
        slow.sort_unstable_by_key(|address| address.0);
        slow.into_iter().map(ActorId::Node).collect()
    }

    /// A host that holds lanes of both kinds.
    fn mixed_host(&self) -> Vec<ActorId> {
        let hosts = self.holders([4, 5]).into_iter().map(|it| self.host_of(it));
        hosts.into_iter().find(|host| self.lanes_on(host, LaneKind::Data) > 0).unwrap()
    }
}

#[test]
fn a_silent_host_loses_its_parities_within_50_ms_and_its_data_lanes_80_ms_later() {
    let mut world = usual_pod();
    let host = world.mixed_host();
    world.stop(&host, 5000);
    assert!(world.time_to_lose(&host, LaneKind::Parity) < millis(50));
    assert!(world.map().members.values().all(|it| it.state == MemberState::Up));
    let grace = world.time_to_lose(&host, LaneKind::Data);
    assert!((millis(70)..millis(90)).contains(&grace), "{grace:?}");
    world.end_all(&host, MachineState::PoweredOff);
    world.assert_heals();
}

/// Parities watch only an owner that keeps its lease renewed (journal/1370).
#[test]
fn a_host_of_data_nodes_is_missed_by_their_parities() {
    for phase in 0..8 {
        let mut world = usual_pod();
        let mut hosts = world.holders(0..4).into_iter().map(|it| world.host_of(it));
        let host = hosts.find(|host| world.lanes_on(host, LaneKind::Parity) == 0).unwrap();
        world.wait(phase * 37);
        world.inject(Fault::LoadBurst(millis(60)));
        world.wait(60);
        world.stop(&host, 5000);
        assert!(world.time_to_lose(&host, LaneKind::Data) < millis(180));
        world.assert_heals();
    }
}

#[test]
fn two_hosts_that_stop_together_are_both_found_quickly() {
    let mut world = usual_pod();
    let hosts = [4, 5].map(|place| world.host_of(world.holder(place))).concat();
    world.stop(&hosts, 5000);
    assert!(world.time_to_lose(&hosts, LaneKind::Parity) < millis(90));
    world.assert_heals();
}

#[test]
fn a_short_stop_moves_no_data_lane_and_its_parities_come_back() {
    let mut world = usual_pod();
    let host = world.mixed_host();
    let before = [LaneKind::Data, LaneKind::Parity].map(|kind| world.lanes_on(&host, kind));
    world.stop(&host, 90);
    world.time_to_lose(&host, LaneKind::Parity);
    for _ in 0..300 {
        world.wait(1);
        assert_eq!(world.lanes_on(&host, LaneKind::Data), before[0]);
    }
    assert_eq!(world.lanes_on(&host, LaneKind::Parity), before[1]);
    world.assert_has_healed();
}

#[test]
fn after_two_brief_stops_a_pod_moves_no_key_early_until_it_has_been_calm_for_a_while() {
    let mut world = usual_pod();
    let host = world.mixed_host();
    let data_lanes = world.lanes_on(&host, LaneKind::Data);
    for ms in [90, 90, 300] {
        world.stop(&host, ms);
        world.time_to_lose(&host, LaneKind::Parity);
        for _ in 0..150 {
            world.wait(10);
            assert_eq!(world.lanes_on(&host, LaneKind::Data), data_lanes);
        }
    }
    world.wait(20_000);
    world.stop(&host, 5000);
    assert!(world.time_to_lose(&host, LaneKind::Data) < millis(140));
    world.assert_heals();
}

#[test]
fn an_owner_whose_clients_use_watch_keeps_its_lanes_for_the_usual_timeout() {
    let mut world = usual_pod();
    let (owner, key) = ([world.holder(0)], world.key_at(0));
    assert_eq!(
        DirectClient::connect(&mut world, &key).ask(&mut world, &["WATCH", &key]),
        "+OK\r\n"
    );
    world.stop(&world.host_of(owner[0]), 5000);
    assert!(world.time_to_lose(&owner, LaneKind::Data) > millis(380));
    world.assert_heals();
}

#[test]
fn a_false_alarm_is_no_failure_so_two_other_hosts_may_die() {
    let mut world = usual_pod();
    let stopped = world.host_of(world.holder(4));
    let dying = [0, 5].map(|place| world.host_of(world.holder(place))).concat();
    world.stop(&stopped, 400);
    world.time_to_lose(&stopped, LaneKind::Parity);
    world.end_all(&dying, MachineState::PoweredOff);
    world.assert_heals();
}

#[test]
fn a_node_whose_first_links_are_slow_to_open_still_gives_clients_its_map() {
    let mut world = super::unstarted_cluster("4+2", 6, |_| {});
    let nodes = world.nodes_except(&[]);
    for &node in &nodes {
        let others = world.nodes_except(&[node]);
        others
            .iter()
            .for_each(|&to| world.network.stall(node, to, world.network.now + millis(2500)));
    }
    world.bootstrap().unwrap();
    world.wait(100);
    let client = DirectClient::connect_to(&mut world, nodes[0]);
    let reply = client.ask_briefly(&mut world, &["CLUSTER", "NODES"], millis(10));
    assert!(reply.starts_with('$'), "{reply}");
}

#[test]
fn the_wait_grows_with_the_round_trip() {
    let mut world = busy_pod(9, 2, millis(7));
    let (host, version) = (world.mixed_host(), world.map().version());
    for _ in 0..20 {
        world.stop(&host, 80);
        world.wait(500);
    }
    assert_eq!(world.map().version(), version);
}

#[test]
fn a_node_that_is_silent_alone_is_given_longer_than_any_two_turns() {
    for nodes_per_host in [1, 2] {
        let mut world = busy_pod(9, nodes_per_host, Duration::from_micros(125));
        let (node, version) = ([world.holder(4)], world.map().version());
        world.stop(&node, 5000);
        world.wait(100);
        assert_eq!(world.map().version(), version);
        assert!(world.time_to_lose(&node, LaneKind::Parity) < millis(50));
    }
}

#[test]
fn a_node_is_given_longer_still_after_a_hiccup_of_its_pod() {
    let mut world = busy_pod(9, 1, Duration::from_micros(125));
    let version = world.map().version();
    world.stop(&[world.holder(5)], 90);
    world.wait(1000);
    world.stop(&[world.holder(4)], 300);
    world.wait(1000);
    assert_eq!(world.map().version(), version);
}

#[test]
fn a_host_that_only_the_controllers_or_only_its_peers_miss_is_not_replaced_early() {
    let mut world = usual_pod();
    let (host, version) = (world.mixed_host(), world.map().version());
    for others in [CONTROLLERS.to_vec(), world.nodes_except(&host)] {
        world.inject(Fault::LoadBurst(millis(40)));
        world.cut(&host, &others, 190);
        world.wait(3000);
    }
    // One packet to a peer is late as well, which prompts a roll call.
    world.inject(Fault::LoadBurst(millis(40)));
    world.cut(&host, &CONTROLLERS, 190);
    world.cut(&host, &world.nodes_except(&host), 20);
    world.wait(1000);
    assert_eq!(world.map().version(), version);
}

#[test]
fn more_than_m_hosts_that_stop_together_are_waited_for() {
    let mut world = usual_pod();
    let hosts = [0, 4, 5].map(|place| world.host_of(world.holder(place))).concat();
    let version = world.map().version();
    world.stop(&hosts, 190);
    world.wait(1000);
    assert_eq!(world.map().version(), version);
}

#[test]
fn with_no_spare_host_a_short_stop_changes_nothing() {
    let mut world = busy_pod(6, 2, Duration::from_micros(125));
    let (host, version) = (world.host_of(world.holder(4)), world.map().version());
    world.stop(&host, 290);
    world.wait(1000);
    assert_eq!(world.map().version(), version);
}

#[test]
fn a_pod_that_is_not_whole_waits_for_the_usual_timeout() {
    let mut world = usual_pod();
    world.inject(Fault::AdminRequest(controller::AdminRequest::SetRepairRate { bytes_per_s: 1 }));
    world.wait(100);
    let [first, second] = [4, 5].map(|place| world.host_of(world.holder(place)));
    world.end_all(&first, MachineState::PoweredOff);
    world.wait(1000);
    world.stop(&second, 5000);
    assert!(world.time_to_lose(&second, LaneKind::Parity) > millis(300));
}

#[test]
fn a_starved_host_goes_on_probation_as_a_whole_and_no_layers_pile_up() {
    let mut world = usual_pod();
    let host = world.mixed_host();
    for round in 0..40 {
        world.stop(&host, 80);
        for _ in 0..85 {
            world.wait(1);
            assert!(world.most_layers_of_a_place() <= 2);
        }
        if round >= 10 {
            assert_eq!(world.nodes_on_probation(), host);
            assert_eq!(
                [LaneKind::Data, LaneKind::Parity].map(|it| world.lanes_on(&host, it)),
                [0; 2]
            );
        }
    }
    world.wait(10_000);
    assert_eq!(world.nodes_on_probation(), []);
    world.assert_heals();
}

#[test]
fn hosts_that_keep_stopping_in_turn_never_add_a_second_layer() {
    let mut world = usual_pod();
    for round in 0..60 {
        let host = world.host_of(ActorId::Node(NodeAddress(round * 4 % 18)));
        world.stop(&host, [40, 70, 180][round % 3]);
        for _ in 0..200 {
            world.wait(1);
            assert!(world.most_layers_of_a_place() <= 1);
        }
    }
    assert_eq!(world.nodes_on_probation(), []);
    world.assert_heals();
}

#[test]
fn a_lossy_host_gets_no_other_host_put_on_probation() {
    for place in [0, 4, 5] {
        let mut world = usual_pod();
        let host = world.host_of(world.holder(place));
        world.inject(Fault::Lose(host.clone(), 0.2, millis(8000)));
        for _ in 0..80 {
            world.inject(Fault::LoadBurst(millis(5)));
            world.wait(100);
            assert!(world.nodes_on_probation().iter().all(|it| host.contains(it)));
        }
        world.assert_heals();
    }
}

/// Each of the host's links stalls now and then, as it does when TCP waits 200 ms to send a packet again.
#[test]
fn a_host_that_keeps_dropping_out_loses_all_its_lanes_until_that_ends() {
    let mut world = usual_pod();
    let host = world.host_of(world.holder(4));
    let others = world.nodes_except(&host);
    for round in 0..100 {
        for other in others.iter().skip(round % 5).step_by(5) {
            world.cut(&host, &[*other], 130);
        }
        world.inject(Fault::LoadBurst(millis(5)));
        world.wait(100);
        if round >= 20 {
            assert_eq!(world.nodes_on_probation(), host);
            assert_eq!(
                [LaneKind::Data, LaneKind::Parity].map(|it| world.lanes_on(&host, it)),
                [0; 2]
            );
        }
    }
    world.wait(8000);
    assert_eq!(world.nodes_on_probation(), []);
    world.assert_heals();
}

#[test]
fn a_killed_parity_is_replaced_early_and_not_filled_while_it_may_be_restarted() {
    let mut world = cluster("4+2", 7, |it| it.keeps_lanes = true);
    world.set_load_level(LoadLevel::Steady);
    world.wait(1000);
    let node = [world.holder(4)];
    world.end_all(&node, MachineState::Stopped);
    assert!(world.time_to_lose(&node, LaneKind::Parity) < millis(100));
    world.wait(150);
    assert!(!world.map().stripes[0].places[4].unwrap().whole, "the heir has been filled");
    world.start_all(&node);
    world.wait(150);
    assert!(world.map().stripes[0].places[4].unwrap().has_returned());
    world.assert_has_healed();
}

#[test]
fn the_nodes_of_a_killed_host_join_again_without_waiting_for_a_tick() {
    let mut world = cluster("4+2", 7, |it| {
        it.layout.nodes_per_host = 2;
        it.network.latency = Duration::from_micros(125);
        it.keeps_lanes = true;
    });
    world.wait(1000);
    let host = world.host_of(world.holder(0));
    world.end_all(&host, MachineState::Stopped);
    let up_count = |it: &World| {
        it.map().members.values().filter(|member| member.state == MemberState::Up).count()
    };
    world.wait_until(|it| up_count(it) == 12);
    for &node in &host {
        let (began, up_before) = (world.network.now, up_count(&world));
        world.start_all(&[node]);
        world.wait_until(|it| up_count(it) > up_before);
        assert!(world.network.now - began < millis(20), "{:?}", world.network.now - began);
    }
}
