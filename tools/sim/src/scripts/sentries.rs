//! Nodes that rest while their hosts' sentries speak for them, as in a cluster of thousands.

use std::time::Duration;

use cluster::{MemberState, NodeId};
use probes::RarePath;

use super::{CONTROLLERS, unstarted_cluster};
use crate::actor::{ActorId, NodeAddress};
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::time::millis;
use crate::world::World;

/// Ten hosts of three nodes at 4+2, with no clients.
fn idle_pod(rests: bool) -> World {
    let mut world = unstarted_cluster("4+2", 10, |it| {
        it.layout.nodes_per_host = 3;
        it.layout.stripes = 8;
        it.keys = 100;
        it.has_watches = false;
        it.drift = false;
    });
    probes::rest_at_any_size(rests);
    world.bootstrap().unwrap();
    world.audit().unwrap();
    world.wait(3000);
    world
}

impl World {
    /// The nodes of the first parity's host, its sentry first.
    fn sentry_and_resting_nodes(&self) -> Vec<ActorId> {
        let map = self.map();
        let host = &map.members[&map.stripes[0].places[4].unwrap().node].profile.host;
        let nodes = map.members.iter().filter(|(_, member)| member.profile.host == *host);
        nodes.map(|(&node, _)| ActorId::Node(NodeAddress::of(node, &map))).collect()
    }

    fn away_nodes(&self) -> Vec<ActorId> {
        let map = self.map();
        let away = map.members.iter().filter(|(_, member)| member.state != MemberState::Up);
        let actor = |(&node, _): (&NodeId, _)| ActorId::Node(NodeAddress::of(node, &map));
        away.map(actor).collect()
    }

    /// Pauses these nodes, and returns how long it takes until the map calls them away, and no others.
    fn time_to_miss(&mut self, nodes: &[ActorId]) -> Duration {
        let began = self.network.now;
        self.inject(Fault::Pause(nodes.to_vec(), millis(3000)));
        while self.away_nodes().len() < nodes.len() && self.network.now - began < millis(3000) {
            self.wait(5);
        }
        assert_eq!(self.away_nodes(), nodes);
        self.network.now - began
    }

    fn visits(&self, path: RarePath) -> u64 {
        self.reached[path as usize]
    }
}

/// The longest time to miss some nodes of a host, whenever in the span of a rest they fall silent.
fn longest_time_to_miss(rests: bool, choose: fn(&[ActorId]) -> &[ActorId]) -> Duration {
    let times = (0..8).map(|phase| {
        let mut world = idle_pod(rests);
        world.wait(phase * 67);
        let time = world.time_to_miss(choose(&world.sentry_and_resting_nodes()));
        world.assert_heals();
        time
    });
    times.max().unwrap()
}

#[test]
fn in_calm_two_of_a_hosts_three_nodes_leave_out_four_heartbeats_in_five() {
    let mut world = idle_pod(true);
    let paths = [RarePath::HeartbeatLeftToSentry, RarePath::RestingNodeWoken];
    let (before, version) = (paths.map(|it| world.visits(it)), world.map().version());
    world.wait(10_000);
    let left_out = world.visits(paths[0]) - before[0];
    assert!((1580..=1600).contains(&left_out), "{left_out}");
    assert_eq!((world.visits(paths[1]), world.map().version()), (before[1], version));
}

#[test]
fn an_idle_host_is_missed_as_soon_as_without_rests() {
    let [with, without] = [true, false].map(|rests| longest_time_to_miss(rests, |host| host));
    assert!(with <= without + millis(10), "{with:?} against {without:?}");
}

#[test]
fn a_sentry_that_hangs_is_missed_as_soon_and_takes_no_other_node_with_it() {
    let [with, without] = [true, false].map(|rests| longest_time_to_miss(rests, |host| &host[..1]));
    assert!(with <= without + millis(10), "{with:?} against {without:?}");
}

#[test]
fn a_resting_node_that_hangs_alone_in_an_idle_pod_is_missed_as_soon() {
    let times = [true, false].map(|rests| longest_time_to_miss(rests, |host| &host[1..2]));
    assert!(times[0] <= times[1] + millis(10), "{times:?}");
}

/// The first pause leaves the pod without roll calls, so only its peers' stalled links show the second.
#[test]
fn a_resting_node_that_hangs_under_load_in_a_pod_that_is_not_whole_is_missed_within_600_ms() {
    for phase in 0..8 {
        let mut world = idle_pod(true);
        world.workload.has_scans = false;
        world.set_load_level(LoadLevel::Steady);
        let (map, host) = (world.map(), world.sentry_and_resting_nodes());
        let rests =
            |place: &u8| map.sentry_of(map.stripes[0].places[*place as usize].unwrap().node);
        let resting = world.holder((0..6).rev().find(|place| rests(place).is_some()).unwrap());
        let other = world.holders(0..4).into_iter().find(|it| !host.contains(it) && *it != resting);
        world.wait(phase * 67);
        world.inject(Fault::Pause(vec![other.unwrap()], millis(5000)));
        world.wait_until(|it| !it.away_nodes().is_empty());
        world.inject(Fault::LoadBurst(millis(40)));
        let began = world.network.now;
        world.inject(Fault::Pause(vec![resting], millis(3000)));
        world.wait_until(|it| it.away_nodes().contains(&resting));
        assert!(world.network.now - began < millis(600), "{:?}", world.network.now - began);
        world.assert_heals();
    }
}

#[test]
fn a_sentry_that_the_controllers_cannot_hear_costs_its_host_nothing() {
    let mut world = idle_pod(true);
    let (host, version) = (world.sentry_and_resting_nodes(), world.map().version());
    world.cut(&host[..1], &CONTROLLERS, 8000);
    world.wait(10_000);
    assert_eq!(world.map().version(), version);
    world.assert_has_healed();
}

/// A node that has paused serves again once a controller has the number of its last heartbeat.
#[test]
fn a_resting_node_serves_at_once_after_a_pause() {
    let mut world = idle_pod(true);
    let map = world.map();
    let is_resting = |it: &(u8, cluster::Holder)| map.sentry_of(it.1.node).is_some();
    let (place, _) = map.stripes[0].placed().take(4).find(is_resting).unwrap();
    let (owner, key) = (world.holder(place), world.key_at(place));
    for _ in 0..5 {
        world.inject(Fault::Pause(vec![owner], millis(320)));
        world.wait(330);
        let client = DirectClient::connect(&mut world, &key);
        assert_eq!(client.ask_briefly(&mut world, &["SET", &key, "1"], millis(150)), "+OK\r\n");
        world.wait(3100);
    }
}
