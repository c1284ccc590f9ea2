//! A planned move answers every write that its former owner has run, whichever other node is held up meanwhile.

use controller::AdminRequest;
use probes::RarePath;

use super::{CONTROLLERS, cluster, play_seeds};
use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::rng::SimRng;
use crate::time::millis;
use crate::world::World;

/// Two clients that increment a key of the first lane at its owner.
struct Writers {
    key: String,
    clients: [DirectClient; 2],
    replies: String,
}

impl Writers {
    fn in_cluster(hosts: usize) -> (World, Self) {
        let mut world = cluster("3+2", hosts, |it| {
            it.network.latency = millis(1);
            it.drift = false;
        });
        world.stop_clients().unwrap();
        let key = world.key_at(0);
        let direct = DirectClient::connect(&mut world, &key);
        let replies = direct.ask(&mut world, &["INCR", &key]);
        let clients = [direct, DirectClient::connect(&mut world, &key)];
        world.wait(300);
        (world, Self { key, clients, replies })
    }

    fn write_for(&mut self, world: &mut World, ms: u64) {
        for _ in 0..ms {
            for client in self.clients {
                client.send_bytes(world, format!("INCR {}\r\n", self.key).as_bytes());
                self.replies += &client.take_replies(world);
            }
            world.wait(1);
        }
    }

    fn write_until(&mut self, world: &mut World, goal: impl Fn(&World) -> bool) {
        let deadline = world.network.now + millis(3000);
        while !goal(world) {
            assert!(world.network.now < deadline, "the script waits in vain");
            self.write_for(world, 1);
        }
    }

    /// Every increment has either been counted or refused.
    #[track_caller]
    fn assert_exact(mut self, world: &mut World, case: &str) {
        world.wait(4000);
        self.clients.into_iter().for_each(|it| self.replies += &it.take_replies(world));
        assert_eq!(self.replies.matches("UNCERTAIN").count(), 0, "{case}");
        let count = self.replies.lines().filter(|it| it.starts_with(':')).count();
        let total = DirectClient::connect(world, &self.key).ask(world, &["INCRBY", &self.key, "0"]);
        assert_eq!(total, format!(":{count}\r\n"), "{case}");
        world.assert_heals();
    }
}

/// The node that the first lane is moving to, or else its owner.
fn successor(world: &World) -> ActorId {
    let map = world.map();
    let incoming = map.stripes[0].incoming.filter(|it| it.place == 0);
    incoming.map_or(world.holder(0), |it| ActorId::Node(NodeAddress::of(it.holder.node, &map)))
}

/// An owner that stays would wait for the parity or its heir, and so must one that leaves.
#[test]
fn no_write_is_uncertain_if_a_follower_stalls_as_its_lane_moves() {
    for (is_successor, pause_ms) in [(false, 700), (false, 1200), (true, 700), (true, 1200)] {
        let (mut world, mut writers) = Writers::in_cluster(8);
        let owner = world.holder(0);
        world.begin_drain(owner);
        writers.write_until(&mut world, |it| it.holder(0) != owner);
        let stalled = world.holder(if is_successor { 0 } else { 3 });
        world.inject(Fault::Pause(vec![stalled], millis(pause_ms)));
        writers.write_for(&mut world, 20);
        writers.assert_exact(&mut world, &format!("{stalled:?} stalls for {pause_ms} ms"));
    }
}

/// The former owner gets the lane's next copy before it has saved its last writes. No node is late by over 20 ms.
#[test]
fn no_write_is_uncertain_if_a_lane_turns_back_as_soon_as_it_has_moved() {
    let (mut world, mut writers) = Writers::in_cluster(6);
    let owner = world.holder(0);
    world.inject(Fault::Delay(vec![world.holder(3)], vec![owner], millis(20), millis(1000)));
    world.begin_drain(owner);
    writers.write_until(&mut world, |it| it.map().stripes[0].incoming.is_some());
    let (next, address) = (successor(&world), owner.address(PortKind::Client));
    world.inject(Fault::AdminRequest(AdminRequest::CancelDrain { address }));
    writers.write_for(&mut world, 1);
    world.begin_drain(next);
    writers.write_until(&mut world, |it| it.holder(0) == next);
    writers.write_until(&mut world, |it| it.holder(0) == owner);
    assert_eq!(world.count_of(RarePath::HandoverMissed), 0, "the lane's requests have waited");
    writers.assert_exact(&mut world, "");
}

/// The writes that reached no follower before the fence are not in the cut, and must not be called saved.
#[test]
fn a_former_owner_confirms_no_write_beyond_the_cut() {
    let cut_off_count = (0..8).filter(|&delay_ms| move_beside_a_stalled_owner(delay_ms)).count();
    assert!(cut_off_count > 0, "no write was cut off");
}

/// Returns whether a write was cut off. None is if the map overtakes the stall.
fn move_beside_a_stalled_owner(delay_ms: u64) -> bool {
    let (mut world, mut writers) = Writers::in_cluster(8);
    let owner = world.holder(0);
    world.wait(delay_ms);
    world.begin_drain(owner);
    writers.write_until(&mut world, |it| it.holder(0) != owner);
    world.inject(Fault::Stall(vec![owner], world.nodes_except(&[owner]), millis(900)));
    // The owner runs some more writes before it hears of the move.
    let others = [&CONTROLLERS[..], &world.nodes_except(&[owner])].concat();
    world.inject(Fault::Stall(others, vec![owner], millis(5)));
    writers.write_for(&mut world, 20);
    world.wait(4000);
    writers.clients.into_iter().for_each(|it| writers.replies += &it.take_replies(&mut world));
    let counts = writers.replies.lines().filter_map(|it| it.strip_prefix(':')?.parse().ok());
    let counts = Vec::<u64>::from_iter(counts);
    let key = &writers.key;
    let total = DirectClient::connect(&mut world, key).ask(&mut world, &["INCRBY", key, "0"]);
    assert!(counts.iter().all(|it| *it <= total[1..].trim().parse().unwrap()), "{total}");
    assert_eq!(std::collections::BTreeSet::from_iter(&counts).len(), counts.len());
    writers.replies.contains("UNCERTAIN")
}

/// A drain that may be cancelled, while any nodes but the lane's owner stall. The owner stalls too, but only briefly.
fn drain_amid_stalls(seed: u64) {
    let mut rng = SimRng::new(seed);
    let (mut world, mut writers) = Writers::in_cluster(rng.between(7, 8));
    let owner = world.holder(0);
    world.begin_drain(owner);
    writers.write_until(&mut world, |it| it.map().stripes[0].incoming.is_some());
    let next = successor(&world);
    if rng.chance(0.3) {
        let address = owner.address(PortKind::Client);
        world.inject(Fault::AdminRequest(AdminRequest::CancelDrain { address }));
    }
    if rng.chance(0.5) {
        writers.write_until(&mut world, |it| it.holder(0) != owner);
    } else {
        writers.write_for(&mut world, rng.between(0, 80) as u64);
    }
    let (stalled, longest_ms) = match rng.between(0, 5) {
        0 => (vec![owner], 90),
        1 => (vec![next], 1200),
        2 => (CONTROLLERS.to_vec(), 1200),
        3 => (world.nodes_except(&[]), 1200),
        _ => (vec![world.holder(rng.between(1, 4) as u8)], 1200),
    };
    let span = millis(rng.between(0, longest_ms) as u64);
    let case = format!("{stalled:?} stall for {span:?}");
    world.inject(Fault::Pause(stalled, span));
    writers.write_for(&mut world, 100);
    writers.assert_exact(&mut world, &case);
}

#[test]
fn no_write_is_uncertain_in_a_drain_amid_stalls() {
    play_seeds(0..40, drain_amid_stalls);
}
