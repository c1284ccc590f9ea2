//! Changes of the code and of the number of stripes: in the random storms, and with a fault at each step.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::time::Duration;

use cluster::{ClusterMap, StripeStage};
use controller::{AdminRequest, StripeCount};
use probes::Rule;

use super::full_queue::words;
use super::{CONTROLLERS, cluster, play_seeds};
use crate::actor::{ActorId, NodeAddress};
use crate::checks::Violation;
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::time::millis;
use crate::world::World;
use crate::{FIRST_RESHAPE_SEED, run, sweep};

/// What the map shows at each step of the first batch.
const STEPS: [fn(&ClusterMap) -> bool; 3] = [
    |map| map.stripes.iter().any(|it| matches!(it.stage, StripeStage::Target { .. })),
    |map| map.stripes.iter().any(|it| it.is_closed()),
    |map| map.stripes.iter().any(|it| it.has_slots() && it.code == map.code),
];

impl World {
    pub fn begin_reshape(&mut self, code: &str, stripes: u16) {
        let (code, stripes) = (code.parse().ok(), Some(StripeCount::About(stripes)));
        let keeps_code = Some(self.map().code) == code;
        self.inject(Fault::AdminRequest(AdminRequest::Reshape { code, stripes }));
        self.wait_until(|it| {
            Some(it.map().code) == code && (!keeps_code || it.map().settings.reshape.is_some())
        });
    }

    /// Changes the code, and cuts some nodes off for 10 s just as the slots switch.
    pub fn hide_a_switch_from(&mut self, island: &[ActorId], code: &str) {
        self.begin_reshape(code, 1);
        self.wait_until(|it| STEPS[2](&it.map()));
        let others = [self.nodes_except(island), CONTROLLERS.to_vec()].concat();
        self.cut(island, &others, 10_000);
    }

    #[track_caller]
    fn assert_reaches(&mut self, code: &str) {
        self.assert_heals();
        let map = self.map();
        assert_eq!(map.settings.reshape, None);
        assert!(map.stripes_with_ids().all(|(_, it)| it.code.to_string() == code));
    }

    pub fn leave_watch_open(&mut self, place: u8) {
        let key = self.key_at(place);
        let client = DirectClient::connect(self, &key);
        client.ask(self, &["CLIENT", "SETINFO", "LIB-NAME", "ioredis"]);
        assert_eq!(client.ask_briefly(self, &["WATCH", &key], millis(1500)), "+OK\r\n");
    }

    /// Changes the code while a client repeats some requests. Returns how often it had sent them when the slots
    /// closed, and how long those stayed closed.
    fn time_a_closure_beside(&mut self, client: DirectClient, lines: &[&str]) -> (u32, Duration) {
        let is_closed = |world: &World| world.map().stripes.iter().any(|it| it.is_closed());
        self.begin_reshape("4+2", 1);
        let mut rounds = 0;
        while !is_closed(self) {
            client.send_pipeline(self, lines.iter().map(|line| words(line)));
            let until = self.network.now + millis(2);
            self.wait_until(|world| world.network.now >= until || is_closed(world));
            client.take_replies(self);
            rounds += 1;
        }
        let closed_at = self.network.now;
        self.wait_until(|world| !is_closed(world));
        (rounds, self.network.now - closed_at)
    }

    fn ask_owner(&mut self, key: &str, words: &[&str]) -> String {
        DirectClient::connect(self, key).ask_briefly(self, words, millis(10))
    }
}

#[test]
fn reshapes_keep_every_promise_in_random_storms() {
    let failure = sweep(FIRST_RESHAPE_SEED..FIRST_RESHAPE_SEED + 100, None, 4, |report| {
        report
            .violation
            .map_or(ControlFlow::Continue(()), |it| ControlFlow::Break((report.seed, it)))
    });
    assert_eq!(failure, None);
}

/// Six hosts are left for 4+2, but three of them are in one rack.
#[test]
fn a_reshape_that_a_death_leaves_short_of_racks_says_so_and_goes_on_later() {
    let mut world = cluster("3+2", 7, |it| it.layout.racks = Some(3));
    let map = world.map();
    let rack_size = |rack| map.members.values().filter(|it| it.profile.rack == rack).count();
    let in_small_rack = map.members.iter().find(|(_, it)| rack_size(it.profile.rack.clone()) == 2);
    let victim = [ActorId::Node(NodeAddress::of(*in_small_rack.unwrap().0, &map))];
    world.begin_reshape("4+2", 1);
    world.end_all(&victim, MachineState::Stopped);
    world.wait(5000);
    let obstacle = world.ask_status().reshape.unwrap().obstacle.unwrap_or_default();
    assert!(obstacle.contains("the racks cannot hold a stripe"), "{obstacle}");
    world.start_all(&victim);
    world.wait(1000);
    world.assert_reaches("4+2");
}

/// Each owner waits 5 s for its watch, and then calls its lane unwatched for under half a second.
#[test]
fn watches_that_stay_open_on_two_lanes_do_not_take_turns_to_hold_a_reshape_up() {
    let mut world = cluster("3+2", 7, |it| it.controllers = 1);
    world.stop_clients().unwrap();
    world.leave_watch_open(0);
    world.begin_reshape("4+2", 1);
    let began = world.network.now;
    // The second watch gets in between two of its owner's notices.
    world.wait(500);
    world.leave_watch_open(1);
    world.run_until(began + millis(5000)).unwrap();
    assert!(world.map().settings.reshape.is_some(), "the watches were not waited for");
    world.wait(2000);
    assert_eq!(world.map().settings.reshape, None);
    world.assert_reaches("4+2");
}

#[test]
fn one_write_of_many_members_does_not_set_a_reshape_back() {
    let mut world = cluster("3+2", 7, |_| {});
    world.stop_clients().unwrap();
    let (key, fields) = (world.key_at(0), Vec::from_iter((0..200).map(|it| format!("field{it}"))));
    let set_fields = |world: &mut World, value: &str| {
        let pairs = fields.iter().flat_map(|field| [field.as_str(), value]);
        let words = Vec::from_iter(["HSET", &key].into_iter().chain(pairs));
        assert!(DirectClient::connect(world, &key).ask(world, &words).starts_with(':'));
    };
    set_fields(&mut world, &"before".repeat(20));
    // The watch keeps the batch open.
    world.leave_watch_open(1);
    world.begin_reshape("4+2", 1);
    world.wait(1000);
    set_fields(&mut world, "after");
    assert_eq!(world.map().settings.reshape.unwrap().setbacks, 0);
    world.assert_reaches("4+2");
    assert_eq!(world.ask_owner(&key, &["HGET", &key, "field199"]), "$5\r\nafter\r\n");
}

#[test]
fn long_queues_that_keep_changing_are_copied_before_their_slots_close() {
    const LENGTH: usize = 2500;
    let mut world = cluster("3+2", 7, |_| {});
    world.stop_clients().unwrap();
    let client = DirectClient::connect(&mut world, "{q}");
    let value = "v".repeat(100);
    let pushes = [format!("LPUSH {{q}}list {value}"), format!("XADD {{q}}stream * field {value}")];
    for _ in 0..LENGTH / 5 {
        client.exchange(&mut world, pushes.iter().map(|it| words(it)).cycle().take(10), "$", 5);
    }
    assert_eq!(client.ask(&mut world, &["XGROUP", "CREATE", "{q}stream", "g", "0"]), "+OK\r\n");
    let pops = ["RPOP {q}list", "XREADGROUP GROUP g c COUNT 1 STREAMS {q}stream >", "PING"];
    let lines = Vec::from_iter(pushes.iter().map(String::as_str).chain(pops));
    let (rounds, closure) = world.time_a_closure_beside(client, &lines);
    assert!(closure < millis(6) && rounds > 4, "closed for {closure:?} after {rounds} rounds");
    assert_eq!(world.map().settings.reshape, None);
    world.assert_reaches("4+2");
}

/// The bound is that of the test above, whose keys are as large, and are only edited.
#[test]
#[should_panic(expected = "a replaced value keeps its slots closed")]
fn known_bug_a_large_value_that_keeps_being_replaced_is_copied_while_its_slots_are_closed() {
    let mut world = cluster("3+2", 7, |_| {});
    world.stop_clients().unwrap();
    let client = DirectClient::connect(&mut world, "{q}");
    let push = words(&format!("LPUSH {{q}}list {}", "v".repeat(100)));
    for _ in 0..500 {
        client.exchange(&mut world, std::iter::repeat_n(push.clone(), 10), ":", 10);
    }
    let swaps = ["RENAME {q}list {q}spare", "RENAME {q}spare {q}list"];
    let (_, closure) = world.time_a_closure_beside(client, &swaps);
    world.assert_reaches("4+2");
    assert!(closure < millis(6), "a replaced value keeps its slots closed for {closure:?}");
}

/// The old owner and two more holders of its stripe never hear of the switch, and so go on renewing its lease.
#[test]
fn a_cache_does_not_outlast_a_switch_that_its_node_has_missed() {
    let mut world = cluster("6+2", 30, |_| {});
    let (key, island) = (world.key_at(0), world.holders([0, 6, 7]));
    let reader = DirectClient::connect(&mut world, &key);
    for request in [&["HELLO", "3"][..], &["CLIENT", "TRACKING", "ON"], &["GET", &key]] {
        reader.ask(&mut world, request);
    }
    world.hide_a_switch_from(&island, "4+2");
    world.wait(2000);
    let writer = DirectClient::connect(&mut world, &key);
    assert_eq!(writer.ask(&mut world, &["SET", &key, "new"]), "+OK\r\n");
    assert!(reader.take_replies(&mut world).contains("invalidate"), "the cache is stale");
}

#[test]
fn each_rule_of_a_reshape_is_needed() {
    for rule in [
        Rule::ReshapeFollowsWrites,
        Rule::ReshapeClosesSources,
        Rule::ReshapeAwaitsTargets,
        Rule::ReshapeCopiesReceipts,
    ] {
        let catches =
            |seed| run(seed, Some(rule)).violation.is_some() && run(seed, None).violation.is_none();
        assert!((FIRST_RESHAPE_SEED..).take(300).any(catches), "no seed misses {}", rule.name());
    }
}

#[test]
fn a_reshape_survives_two_deaths_or_any_restart_at_each_step() {
    play_seeds(0..36, |seed| {
        let mut rng = SimRng::new(seed);
        let mut world = cluster("4+2", 14, |it| {
            it.keeps_lanes = true;
            it.has_large_collections = true;
        });
        world.set_load_level(LoadLevel::Steady);
        world.begin_reshape("10+2", 3);
        world.wait_until(|it| STEPS[seed as usize % 3](&it.map()));
        world.inject(Fault::LoadBurst(millis(3)));
        world.run_until(world.network.now + rng.micros(1, 2000)).unwrap();

        let (map, nodes) = (world.map(), world.nodes_except(&[]));
        match seed / 3 % 4 {
            kind @ (0 | 1) => {
                let (_, stripe) = rng.any(map.stripes_with_ids()).unwrap();
                let holders = stripe.nodes().map(|it| ActorId::Node(NodeAddress::of(it, &map)));
                let victims = holders.skip(rng.between(0, stripe.code.width() - 2)).take(2);
                let power =
                    if kind == 0 { MachineState::Stopped } else { MachineState::PoweredOff };
                world.end_all(&Vec::from_iter(victims), power);
            }
            2 => world.restart_all(&CONTROLLERS),
            _ => world.restart_all(&[&nodes[..], &CONTROLLERS].concat()),
        }
        world.wait(300);
        world.set_load_level(LoadLevel::Trickle);
        world.assert_reaches("10+2");
    });
}

#[test]
fn a_reshape_can_be_turned_back_at_each_step() {
    for step in STEPS {
        let mut world = cluster("4+2", 13, |it| it.layout.stripes = 10);
        world.set_load_level(LoadLevel::Steady);
        world.begin_reshape("10+2", 4);
        world.wait_until(|it| step(&it.map()));
        world.begin_reshape("4+2", 10);
        world.assert_reaches("4+2");
    }
}

/// The scan stops half way through a lane, which is then split or merged.
#[test]
fn a_scan_whose_lane_has_been_replaced_gets_an_error() {
    for (stripes, start) in [(1, "0"), (9, "0"), (1, "p"), (9, "p")] {
        let mut world = cluster("3+2", 7, |it| it.layout.stripes = 3);
        let tag = DirectClient::tag_of_every_lane(&world).remove(0);
        DirectClient::fill_every_lane(&mut world, 100, "value");
        let scan = |world: &mut World, cursor: &str| {
            world.ask_owner(cursor, &["CLUSTERSCAN", cursor, "COUNT", "20"])
        };
        let reply = scan(&mut world, &format!("{start}-{tag}-0"));
        let cursor = reply.lines().nth(2).expect(&reply);
        assert!(scan(&mut world, cursor).starts_with("*2"));
        world.begin_reshape("3+2", stripes);
        world.assert_reaches("3+2");
        assert!(scan(&mut world, cursor).contains("the stripes have changed"));

        let reply = scan(&mut world, &format!("{start}-{tag}-0"));
        assert!(scan(&mut world, reply.lines().nth(2).expect(&reply)).starts_with("*2"));
    }
}

/// A sealed owner cannot tell whether the switch has won its vote, and so whether another has taken writes.
#[test]
fn slots_that_are_switching_need_no_controller() {
    let mut has_switched = BTreeSet::new();
    for awaits_vote in [false, true] {
        let mut world = cluster("4+2", 8, |it| it.store_latency = millis(20));
        let key = world.key_at(0);
        world.begin_reshape("6+2", 1);
        world.wait_until(|it| {
            it.processes.living().all(|(_, node)| node.map().is_some_and(STEPS[1]))
        });
        if awaits_vote {
            world.wait_until(|it| {
                let mut votes = it.processes.controllers.values().flat_map(|it| &it.votes);
                votes.any(|&(_, version)| version > it.map().version())
            });
        }
        world.end_all(&CONTROLLERS, MachineState::Stopped);
        world.wait(1500);
        assert_eq!(world.ask_owner(&key, &["SET", &key, "1"]), "+OK\r\n");
        assert!(world.processes.living().all(|(_, node)| node.map() == Some(&world.map())));
        has_switched.insert(STEPS[2](&world.map()));
        world.start_all(&CONTROLLERS);
        world.assert_reaches("6+2");
        assert_eq!(world.ask_owner(&key, &["GETDEL", &key]), "$1\r\n1\r\n");
    }
    assert_eq!(has_switched.len(), 2, "the nodes must finish a switch that voters have accepted");
}

/// The nodes' own vote meets deaths, splits, pauses, and controllers that come back in the middle of it.
#[test]
fn closed_slots_are_reopened_on_one_timeline_whatever_fails_meanwhile() {
    play_seeds(0..24, |seed| {
        let mut rng = SimRng::new(seed);
        let latency = rng.micros(100, 20_000);
        let mut world = cluster("4+2", 10, |it| {
            it.keeps_lanes = true;
            it.layout.stripes = 3;
            it.network.latency = latency;
        });
        world.set_load_level(LoadLevel::Trickle);
        world.begin_reshape("6+2", 2);
        world.wait_until(|it| STEPS[1](&it.map()));
        let closed_at = world.network.now;
        world
            .run_until(closed_at + latency * rng.between(1, 9) as u32 + rng.millis(0, 25))
            .unwrap();
        let nodes = world.nodes_except(&[]);
        let others = if rng.chance(0.5) { &nodes[..] } else { &[ActorId::Store] };
        world.cut(&CONTROLLERS, others, rng.between(1200, 2400) as u64);

        world.run_until(closed_at + rng.millis(1200, 1400)).unwrap();
        let map = world.map();
        let closed = map.stripes.iter().find(|it| it.is_closed());
        let first = closed.and_then(|it| it.nodes().next());
        let first = first.map_or(nodes[0], |it| ActorId::Node(NodeAddress::of(it, &map)));
        match seed % 4 {
            0 => world.end_all(&[first], MachineState::PoweredOff),
            1 => world.cut(&[first], &world.nodes_except(&[first]), rng.between(100, 600) as u64),
            2 => world.cut(&nodes[..4], &nodes[4..], rng.between(100, 2000) as u64),
            _ => world.restart_all(&nodes),
        }
        world.wait(3000);
        world.assert_reaches("6+2");
    });
}

#[test]
fn a_wrong_value_in_a_copy_is_caught_though_no_client_reads_it() {
    let mut world = cluster("3+2", 7, |_| {});
    world.stop_clients().unwrap();
    let key = world.key_at(0);
    assert_eq!(world.ask_owner(&key, &["SET", &key, "old"]), "+OK\r\n");
    // The watch keeps the batch open.
    world.leave_watch_open(1);
    world.begin_reshape("4+2", 1);
    world.wait(1000);
    probes::plant_bug(Some(Rule::ReshapeFollowsWrites));
    assert_eq!(world.ask_owner(&key, &["SET", &key, "new"]), "+OK\r\n");
    let outcome = world.run_until(world.network.now + millis(10_000));
    probes::plant_bug(None);
    assert!(matches!(outcome, Err(Violation::BadCopy(..))), "{outcome:?}");
}

/// Members come into each range just after it has been trimmed. The check of copies judges the result.
#[test]
fn a_large_sorted_set_that_keeps_being_trimmed_is_copied_before_its_slots_close() {
    const LENGTH: usize = 8000;
    let mut world = cluster("3+2", 7, |_| {});
    world.stop_clients().unwrap();
    let client = DirectClient::connect(&mut world, "window");
    let add = |member: usize| {
        let (score, name) = ((member % LENGTH).to_string(), format!("{member:x>40}"));
        vec!["ZADD".to_owned(), "window".to_owned(), score, name]
    };
    for first in (0..LENGTH).step_by(10) {
        client.exchange(&mut world, (first..first + 10).map(add), ":", 10);
    }
    world.begin_reshape("4+2", 1);
    for first in (0..LENGTH / 2).step_by(100) {
        let [low, high] = [first, first + 99].map(|it| it.to_string());
        client.send_and_forget(&mut world, &["ZREMRANGEBYSCORE", "window", &low, &high]);
        client.send_and_forget(&mut world, &["ZADD", "window", &high, &low]);
        world.wait(1);
        if STEPS[1](&world.map()) {
            break;
        }
    }
    world.wait_until(|it| STEPS[1](&it.map()));
    let closed_at = world.network.now;
    world.wait_until(|it| STEPS[2](&it.map()));
    let closed_for = world.network.now - closed_at;
    assert!(closed_for < millis(6), "the slots were closed for {closed_for:?}");
    world.assert_reaches("4+2");
    assert_eq!(world.ask_owner("window", &["ZCOUNT", "window", "0", "299"]), ":3\r\n");
}

/// Seed 1000000002205. A small lane counts as caught up at once, so its targets run out of room while it is closed.
#[test]
fn a_reshape_that_lacks_room_holds_no_write_for_a_second() {
    let mut longest = Duration::ZERO;
    for memory_kib in [40, 100] {
        let mut world = cluster("6+2", 8, |it| {
            it.memory_bytes = Some(memory_kib << 10);
            it.largest_value = 64;
        });
        world.fill_with_ballast().unwrap();
        world.begin_reshape("6+2", 4);
        let mut open_at = world.network.now;
        for _ in 0..3000 {
            world.wait(10);
            if !STEPS[1](&world.map()) {
                open_at = world.network.now;
            }
            longest = longest.max(world.network.now - open_at);
        }
    }
    assert!((millis(400)..millis(900)).contains(&longest), "{longest:?}");
}
