//! Rebuilds beside busy sources, and on links that are late or full (`journal/4801`).

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::{ClusterMap, CompressionMode, MemberState, Stripe};

use super::cluster;
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::network::{MachineState, NetworkProfile};
use crate::time::millis;
use crate::world::World;

/// A cluster with no clients, whose data lanes each have `keys` with values of `value_bytes`.
fn filled(code: &str, hosts: usize, stripes: u16, keys: usize, value_bytes: usize) -> World {
    let mut world = cluster(code, hosts, |it| {
        it.layout.stripes = stripes;
        it.compression = CompressionMode::None;
        it.has_small_allowances = false;
        it.skew = Duration::ZERO;
        it.network = NetworkProfile {
            latency: millis(1),
            reaction: Duration::from_micros(10),
            buffer_bytes: 1 << 20,
            fragmentation: 0.0,
        };
    });
    world.stop_clients().unwrap();
    DirectClient::fill_every_lane(&mut world, keys, &"v".repeat(value_bytes));
    world.wait(1000);
    world
}

pub fn sent_bytes(world: &mut World, node: ActorId) -> u64 {
    let ActorId::Node(address) = node else { unreachable!("only nodes send pages") };
    world.processes.nodes.get_mut(&address).unwrap().node.stats().repair_sent_bytes
}

fn unfinished_count(stripe: &Stripe) -> usize {
    stripe.placed().filter(|(_, holder)| !holder.whole).count()
}

/// Ends the `dead`, and returns how long the rebuild takes. `meanwhile` is called every 10 ms.
fn time_rebuild(
    world: &mut World,
    dead: &[ActorId],
    mut meanwhile: impl FnMut(&mut World),
) -> Duration {
    world.end_all(dead, MachineState::Stopped);
    let is_over = |world: &World| world.map().stripes.iter().all(|it| unfinished_count(it) == 0);
    world.wait_until(|world| !is_over(world));
    let began = world.network.now;
    while !is_over(world) {
        assert!(world.network.now - began < millis(120_000), "the rebuild does not end");
        meanwhile(world);
        world.wait(10);
    }
    world.network.now - began
}

/// The values are of a real size. The index comes on the links, before any gather has shown which source is slow.
#[test]
fn a_source_whose_link_is_thin_is_passed_over() {
    let mut world = filled("3+2", 6, 1, 600, 1000);
    let (dead, thin, other) = (world.holder(0), world.holder(1), world.holder(2));
    // An even share of the lane would take 25 s.
    world.network.limit_uplink(thin, 20_000);
    let took = time_rebuild(&mut world, &[dead], |_| {});
    let [thin, other] = [thin, other].map(|it| sent_bytes(&mut world, it));
    assert!((took < millis(7000)) && (thin < other / 15), "{took:?}, {thin}, {other}");
}

/// The stripe has no slack, so no source can be passed over.
#[test]
fn links_that_keep_stalling_for_a_moment_have_no_page_sent_twice() {
    let [steady, stalling] = [0, 320].map(|stall_ms| {
        let mut world = filled("3+2", 7, 1, 8000, 80);
        let (dead, source) = (world.holders([0, 3]), world.holder(1));
        let mut step = 0;
        let took = time_rebuild(&mut world, &dead, |world| {
            step += 1;
            if step % 45 == 20 {
                for heir in world.nodes_except(&[source]) {
                    world.network.stall(source, heir, world.network.now + millis(stall_ms));
                }
            }
        });
        let living = world.nodes_except(&dead);
        (took, living.into_iter().map(|it| sent_bytes(&mut world, it)).sum::<u64>())
    });
    assert!(stalling.1 < steady.1 + steady.1 / 20, "{steady:?}, {stalling:?}");
}

#[test]
fn on_full_links_stripes_with_no_slack_are_repaired_first() {
    let mut world = filled("3+2", 9, 36, 200, 80);
    world.nodes_except(&[]).into_iter().for_each(|it| world.network.limit_uplink(it, 100_000));
    let (dead, mut exposed) = (world.holders([0, 1]), Duration::ZERO);
    let took = time_rebuild(&mut world, &dead, |world| {
        if world.map().stripes.iter().any(|it| unfinished_count(it) == 2) {
            exposed += millis(10);
        }
    });
    assert!(!exposed.is_zero() && (exposed < took / 4), "{exposed:?} of {took:?}");
    world.audit().unwrap();
}

#[test]
fn a_dead_hosts_lanes_are_spread_evenly_over_the_other_hosts() {
    let mut world = cluster("3+2", 9, |it| {
        it.layout.nodes_per_host = 4;
        it.layout.stripes = 144;
    });
    let (before, ActorId::Node(first)) = (world.map(), world.holder(0)) else { unreachable!() };
    let dead = Vec::from_iter(world.scenario.layout.nodes_of_host(first).map(ActorId::Node));
    world.end_all(&dead, MachineState::Stopped);
    let is_dead = |map: &ClusterMap, node| {
        map.members.get(&node).is_none_or(|it| it.state == MemberState::Dead)
    };
    world.wait_until(|world| {
        before.members.keys().filter(|&&it| is_dead(&world.map(), it)).count() == dead.len()
    });
    let (map, mut lanes) = (world.map(), BTreeMap::<_, usize>::new());
    let places = |map: &ClusterMap| {
        Vec::from_iter(map.stripes.iter().flat_map(Stripe::placed).map(|it| it.1.node))
    };
    for (heir, _) in places(&map).into_iter().zip(places(&before)).filter(|(new, old)| new != old) {
        *lanes.entry(&map.members[&heir].profile.host).or_default() += 1;
    }
    let (most, total) = (*lanes.values().max().unwrap(), lanes.values().sum::<usize>());
    assert!((total > 32) && (most <= total.div_ceil(8)), "{lanes:?}");
}
