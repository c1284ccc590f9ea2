//! Links that are broken while a third node reaches both their ends.

use std::time::Duration;

use probes::{RarePath, Rule};
use status::Health;

use super::{CONTROLLERS, cluster};
use crate::actor::{ActorId, NodeAddress};
use crate::checks::{CallOutcome, Op, RecordedCall};
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::sick_hosts::Sickness;
use crate::time::millis;
use crate::world::World;

/// Longer than any script here runs.
const FOR_GOOD_MS: u64 = 600_000;

/// A pod of two nodes to a host, under load. With `racks`, host i is in rack i mod `racks`.
fn busy_pod(code: &str, hosts: usize, racks: Option<usize>) -> World {
    let mut world = cluster(code, hosts, |it| {
        it.layout.nodes_per_host = 2;
        it.layout.stripes = 6;
        it.layout.racks = racks;
        it.has_relays = true;
        it.keys = 100;
        it.has_watches = false;
        it.drift = false;
    });
    world.workload.has_scans = false;
    world.set_load_level(LoadLevel::Steady);
    world.wait(3000);
    world
}

/// One stripe at 4+2 on one node to a host, with no load.
fn idle_stripe() -> World {
    cluster("4+2", 8, |it| {
        it.has_relays = true;
        it.drift = false;
    })
}

impl World {
    fn nodes_on(&self, hosts: impl IntoIterator<Item = usize>) -> Vec<ActorId> {
        let (layout, hosts) = (self.scenario.layout, Vec::from_iter(hosts));
        let nodes = layout.initial_nodes().filter(|&it| hosts.contains(&layout.host(it)));
        nodes.map(ActorId::Node).collect()
    }

    /// The share of the writes of the next `ms` that are answered within a second. Redirections are left out,
    /// and so are the requests that the simulated stopwatch makes too slow.
    fn share_of_good_writes(&mut self, ms: u64) -> f64 {
        self.share_of_good_writes_unless(ms, |_, _| false)
    }

    fn share_of_good_writes_unless(
        &mut self,
        ms: u64,
        is_left_out: fn(&Self, &RecordedCall) -> bool,
    ) -> f64 {
        let span = self.network.now..self.network.now + millis(ms);
        self.wait(ms + 1000);
        let calls = self.workload.keys.iter().flat_map(|key| &key.calls);
        let writes = calls.filter(|it| it.op != Op::Get && span.contains(&it.made));
        let writes = writes.filter(|it| !is_left_out(self, it));
        // A client that has yet to hear of a death waits for the dead node, cut or no cut.
        let is_running = |node| self.network.machine_state(node) == MachineState::Running;
        let writes =
            writes.filter(|it| self.network.acceptor(it.connection).is_some_and(is_running));
        let is_unrelated =
            |error: &str| ["MOVED ", "ASK ", "ERR "].iter().any(|it| error.starts_with(it));
        let are_good = Vec::from_iter(writes.filter_map(|call| match &call.outcome {
            CallOutcome::Answered(_, at) => Some(*at - call.made < millis(1000)),
            CallOutcome::Refused(error) if is_unrelated(error) => None,
            _ => {
                tracing::info!("not served: {call:?}");
                Some(false)
            }
        }));
        assert!(are_good.len() > 50, "there were only {} writes", are_good.len());
        are_good.iter().filter(|&&it| it).count() as f64 / are_good.len() as f64
    }

    fn broken_hosts(&mut self) -> Vec<[String; 2]> {
        self.ask_status().broken_links.into_iter().map(|link| link.hosts).collect()
    }

    /// The node through which `node` has long reached some peer.
    fn relay_of(&mut self, node: ActorId) -> ActorId {
        let ActorId::Node(address) = node else { panic!("{node:?} is no node") };
        let stats = self.processes.nodes.get_mut(&address).unwrap().node.stats();
        ActorId::Node(NodeAddress::of(stats.broken_links[0].1, &self.map()))
    }

    /// How long the first lane's owner takes to save a value.
    fn time_to_save(&mut self, value: &str) -> Duration {
        let key = self.key_at(0);
        let set = vec!["SET".to_owned(), key.clone(), value.to_owned()];
        DirectClient::connect(self, &key).exchange(self, [set].into_iter(), "+OK", 1)
    }
}

fn cut_three_links(world: &mut World, ms: u64) {
    for (one, other) in [(1, 2), (4, 5), (7, 8)] {
        world.cut(&world.nodes_on([one]), &world.nodes_on([other]), ms);
    }
}

fn cut_three_from_three(world: &mut World, ms: u64) {
    world.cut(&world.nodes_on(1..4), &world.nodes_on(6..9), ms);
}

#[test]
fn broken_links_cost_no_node_its_lanes_and_no_request_its_answer() {
    let cut_one_way = |world: &mut World, ms| {
        world.inject(Fault::Stall(world.nodes_on(1..4), world.nodes_on(6..9), millis(ms)));
    };
    let refuse = |world: &mut World, ms| {
        world.reject(&world.nodes_on(1..4), &world.nodes_on(6..9), ms);
    };
    for cut in [cut_three_links, cut_three_from_three, cut_one_way, refuse] {
        let mut world = busy_pod("6+2", 10, None);
        let version = world.map().version();
        cut(&mut world, 6000);
        assert_eq!(world.share_of_good_writes(4000), 1.0);
        let status = world.ask_status();
        assert_eq!(status.health, Health::Protected);
        assert!(status.warnings.iter().any(|it| it.starts_with("The network is broken between")));

        world.wait(4000);
        assert_eq!(world.broken_hosts(), [[""; 2]; 0]);
        assert_eq!(world.map().version(), version);
        world.assert_has_healed();
    }
}

#[test]
fn with_no_detours_such_links_refuse_writes_but_halt_no_stripe() {
    let mut world = busy_pod("6+2", 10, None);
    probes::plant_bug(Some(Rule::TakeDetour));
    cut_three_from_three(&mut world, 12_000);
    world.wait(2000);
    assert!(world.share_of_good_writes(8000) < 0.95);
    assert_eq!(world.count_of(RarePath::StripeHalted), 0);
    world.assert_linearizable();
    probes::plant_bug(None);
}

#[test]
fn two_zones_that_lose_each_other_serve_every_key_through_the_third() {
    let mut world = busy_pod("4+2", 9, Some(3));
    let version = world.map().version();
    let [one, other] = [0, 1]
        .map(|zone| [world.nodes_on([zone, zone + 3, zone + 6]), vec![CONTROLLERS[zone]]].concat());
    world.cut(&one, &other, FOR_GOOD_MS);
    assert_eq!(world.share_of_good_writes(4000), 1.0);
    assert_eq!(world.map().version(), version);
    let links = world.ask_status().broken_links;
    assert!(!links.is_empty());
    for relay in links.iter().flat_map(|link| &link.relays) {
        assert!(["host02", "host05", "host08"].contains(&relay.as_str()), "{links:?}");
    }

    // A host of each zone in turn, so that ends of broken links die, and so do relays.
    for host in 0..3 {
        let nodes = world.nodes_on([host]);
        world.end_all(&nodes, MachineState::PoweredOff);
        world.wait(2000);
        assert_eq!(world.share_of_good_writes(2000), 1.0, "host {host}");
        world.start_all(&nodes);
        world.await_recovery().unwrap();
    }
    world.assert_heals();
}

#[test]
fn a_link_needs_no_controller_and_outlives_each_of_its_relays() {
    for power in [MachineState::Stopped, MachineState::PoweredOff] {
        let mut world = idle_stripe();
        world.end_all(&CONTROLLERS, MachineState::Stopped);
        let (owner, parity) = (world.holder(0), world.holder(4));
        // Every write needs the other parity, so that must not be the relay that dies.
        world.cut(&[world.holder(5), owner], &[parity], FOR_GOOD_MS);
        assert!(world.time_to_save("first") < millis(200));
        assert!(world.time_to_save("second") < millis(2));
        for _ in 0..2 {
            world.wait(2500);
            let relay = world.relay_of(owner);
            world.end_all(&[relay], power);
            assert!(world.time_to_save("later") < millis(200));
        }
    }
}

#[test]
fn a_node_that_shares_no_stripe_with_either_end_is_found_as_a_relay() {
    let mut world = idle_stripe();
    world.end_all(&CONTROLLERS, MachineState::Stopped);
    world.cut(&world.holders(0..3), &world.holders(3..6), FOR_GOOD_MS);
    assert!(world.time_to_save("value") < millis(1000));
}

#[test]
fn a_value_of_many_windows_passes_a_relay_and_is_decoded_through_one() {
    let mut world = idle_stripe();
    let (key, value) = (world.key_at(0), "v".repeat(20_000));
    let ones = [world.holders([0]), world.spares()].concat();
    world.cut(&ones, &world.holders([2, 4, 5]), FOR_GOOD_MS);
    assert!(world.time_to_save(&value) < millis(300));
    let owner = world.holder(0);
    world.kill(&[0]);
    world.wait_until(|it| it.holder(0) != owner);
    world.wait(1000);
    let reply = DirectClient::connect(&mut world, &key).ask(&mut world, &["GET", &key]);
    assert!(reply == format!("$20000\r\n{value}\r\n"), "{:.80}", reply);
}

#[test]
fn the_status_names_the_hosts_of_a_broken_link() {
    let mut world = idle_stripe();
    let ends = world.holders([0, 4]);
    world.cut(&ends[..1], &ends[1..], FOR_GOOD_MS);
    world.time_to_save("value");
    assert_eq!(world.broken_hosts().len(), 0, "a moment's silence is not worth a warning");
    world.wait(4000);
    let map = world.map();
    let host =
        |place: usize| &map.members[&map.stripes[0].places[place].unwrap().node].profile.host;
    let mut hosts = [0, 4].map(|place| host(place).clone());
    hosts.sort();
    assert_eq!(world.broken_hosts(), [hosts]);
}

#[test]
fn a_node_that_only_pauses_causes_no_detour() {
    let mut world = busy_pod("4+2", 6, None);
    for ms in [160, 190, 240, 400] {
        world.inject(Fault::Pause(world.nodes_on([1]), millis(ms)));
        world.wait(ms + 500);
    }
    assert_eq!(world.count_of(RarePath::DetourTaken), 0);
}

#[test]
fn a_sick_relay_is_put_aside_and_left_and_the_hosts_that_it_joined_are_not() {
    for choice in 0..4 {
        let mut world = busy_pod("4+2", 9, None);
        for cut_off in [0, 1] {
            world.cut(&world.nodes_on([cut_off]), &world.nodes_on(2..6), 20_000);
        }
        world.write_beside(&mut [], millis(4000)).unwrap();
        let relays = |world: &mut World| {
            let (map, layout) = (world.map(), world.scenario.layout);
            let nodes = world.processes.nodes.values_mut();
            let links = nodes.flat_map(|it| it.node.stats().broken_links);
            let relays = links.map(|(_, relay)| NodeAddress::of(relay, &map));
            Vec::from_iter(relays.map(|relay| (layout.host(relay), relay)))
        };
        let (host, relay) = relays(&mut world)[choice];
        let mut sick = [world.sick_host(relay, Sickness::Stops(0.4, millis(50)))];
        for _ in 0..16 {
            world.write_beside(&mut sick, millis(500)).unwrap();
            let map = world.map();
            let mut slow = map.members.iter().filter(|(_, it)| it.slowness.is_some());
            let host_of = |&node| world.scenario.layout.host(NodeAddress::of(node, &map));
            assert!(slow.all(|(node, _)| host_of(node) == host), "a sound host is put aside");
        }
        assert!(relays(&mut world).iter().all(|&(it, _)| it != host));
        assert!(world.write_beside(&mut sick, millis(2000)).unwrap().is_prompt());
    }
}

/// Fills every node's link for two seconds. Returns the share of good writes from ten seconds after that, and the
/// nodes' writes to each other in a second then, over those in calm.
fn recovery_from_a_full_network(planted_bug: Option<Rule>) -> (f64, f64) {
    let mut world = busy_pod("6+2", 20, None);
    probes::plant_bug(planted_bug);
    let nodes = world.nodes_on(0..20);
    // This tells the check of `status` that the network is faulty.
    let everyone = [nodes.clone(), CONTROLLERS.to_vec()].concat();
    world.inject(Fault::Delay(nodes.clone(), everyone, millis(1), millis(30_000)));
    let mut peer_writes_at = |bytes_per_s, ms| {
        nodes.iter().for_each(|&node| world.network.limit_uplink(node, bytes_per_s));
        let before = world.network.peer_writes;
        world.wait(ms);
        (world.network.peer_writes - before) as f64 / ms as f64
    };
    let [calm, _, _, later] = [(100_000, 2000), (8000, 2000), (100_000, 9000), (100_000, 1000)]
        .map(|(bytes_per_s, ms)| peer_writes_at(bytes_per_s, ms));
    let has_new_owner = !world.workload.former_owners.is_empty();
    assert!(planted_bug.is_some() || !has_new_owner, "a living node has lost its keys");
    // A client may send the bytes of a write that it gave up in the overload, which the node must refuse (`journal/1031`).
    let good_share = world.share_of_good_writes_unless(4000, |world, call| {
        call.outcome == CallOutcome::Unknown
            && world.workload.refused_repeats.contains(&(
                call.connection,
                call.made,
                call.op.clone(),
            ))
    });
    world.assert_linearizable();
    probes::plant_bug(None);
    (good_share, later / calm)
}

#[test]
fn searches_for_relays_do_not_keep_a_network_full() {
    let (good_share, traffic) = recovery_from_a_full_network(None);
    assert!(good_share == 1.0 && traffic < 1.5, "{good_share}, {traffic}");
    let (good_share, traffic) = recovery_from_a_full_network(Some(Rule::TimeRelays));
    assert!(good_share < 0.5 && traffic > 4.0, "{good_share}, {traffic}");
}
