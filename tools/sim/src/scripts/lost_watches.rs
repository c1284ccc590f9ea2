//! ioredis sends its transaction on whichever connection it then has, with or without its watch (`journal/1030`).

use cluster::timeouts::LOST_WATCH_MEMORY;

use super::{cluster, play_seeds};
use crate::actor::{ActorId, PortKind};
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::time::millis;
use crate::world::World;

const RAN: &str = "*1\r\n+OK\r\n";
const CONFLICT: &str = "*-1\r\n";
const REFUSED: &str = "-UNCERTAIN this transaction may have lost its WATCH with another connection, and may have run there: it was not run here\r\n";

/// A connection that calls itself ioredis, to the owner of the first lane.
#[derive(Clone, Copy)]
struct Ioredis(DirectClient);

impl Ioredis {
    fn connect(world: &mut World) -> Self {
        Self::connect_to(world, world.holder(0))
    }

    fn connect_to(world: &mut World, node: ActorId) -> Self {
        let client = Self(DirectClient::connect_to(world, node));
        assert_eq!(client.ask(world, &["CLIENT", "SETINFO", "LIB-NAME", "ioredis"]), "+OK\r\n");
        client
    }

    fn watching(world: &mut World, key: &str) -> Self {
        let client = Self::connect(world);
        assert_eq!(client.ask(world, &["WATCH", key]), "+OK\r\n");
        client
    }

    /// Returns as soon as the reply has come, so that the next fault follows it closely.
    fn ask(self, world: &mut World, words: &[&str]) -> String {
        self.0.send_and_forget(world, words);
        let mut replies = (0..40_000).map(|_| {
            world.run_until(world.network.now + millis(1) / 10).unwrap();
            self.0.take_replies(world)
        });
        replies.find(|it| !it.is_empty()).expect("every request is answered")
    }

    fn transact(self, world: &mut World, key: &str) -> String {
        assert_eq!(self.ask(world, &["MULTI"]), "+OK\r\n");
        assert_eq!(self.ask(world, &["SET", key, "mine"]), "+QUEUED\r\n");
        self.ask(world, &["EXEC"])
    }
}

fn cluster_and_key() -> (World, String) {
    let world = cluster("3+2", 8, |it| it.keeps_lanes = true);
    let key = format!("{{{}}}", world.key_at(0));
    (world, key)
}

/// Makes the owner of the first lane forget its watches, or lose the lane, in one of five ways.
fn disturb_owner(world: &mut World, way: usize) {
    let owner = world.holder(0);
    match way {
        0 => world.end_all(&[owner], MachineState::Stopped),
        1 => world.end_all(&[owner], MachineState::PoweredOff),
        2 => world.restart_all(&[owner]),
        3 => world.inject(Fault::Pause(vec![owner], millis(700))),
        _ => {
            let operator = DirectClient::connect_to(world, owner);
            operator.send_and_forget(world, &["CLIENT", "KILL", "TYPE", "normal"]);
        }
    }
    world.wait(2000);
}

fn lose_a_watch(seed: u64) {
    let mut rng = SimRng::new(seed);
    let (mut world, key) = cluster_and_key();
    world.wait(rng.between(0, 1000) as u64);
    Ioredis::watching(&mut world, &key);
    disturb_owner(&mut world, seed as usize % 5);
    for _ in 0..rng.between(0, 1) {
        // The marks of another client's transaction must not take the place of the lost one.
        let other = Ioredis::connect(&mut world);
        assert_eq!(other.ask(&mut world, &["CLIENT", "SETNAME", "other"]), "+OK\r\n");
        assert_eq!(other.ask(&mut world, &["WATCH", &key]), "+OK\r\n");
        assert_eq!(other.transact(&mut world, &key), RAN);
        disturb_owner(&mut world, rng.between(0, 4));
    }

    let client = Ioredis::connect(&mut world);
    assert_eq!(client.ask(&mut world, &["SET", &key, "rival"]), "+OK\r\n");
    assert_eq!(client.transact(&mut world, &key), REFUSED);
    assert_eq!(client.ask(&mut world, &["GET", &key]), "$5\r\nrival\r\n");
    assert_eq!(client.ask(&mut world, &["WATCH", &key]), "+OK\r\n");
    assert_eq!(client.transact(&mut world, &key), RAN);
}

#[test]
fn a_transaction_that_has_lost_its_watch_is_refused_whatever_became_of_the_node() {
    play_seeds(0..20, lose_a_watch);
}

#[test]
fn a_lost_watch_refuses_only_the_first_transaction_of_a_connection_in_its_slot() {
    let (mut world, key) = cluster_and_key();
    let map = world.map();
    let lane_of = |key: &str| map.lane_of(commands::slot_of(key.as_bytes()));
    let neighbour =
        (0..).map(|it| format!("n{it}")).find(|it| lane_of(it) == lane_of(&key)).unwrap();
    Ioredis::watching(&mut world, &key);
    disturb_owner(&mut world, 0);

    let busy = Ioredis::connect(&mut world);
    assert_eq!(busy.transact(&mut world, &neighbour), RAN);
    assert_eq!(busy.transact(&mut world, &key), RAN);

    // Its first `WATCH` may have gone to the former owner.
    let with_second_watch = Ioredis::watching(&mut world, &format!("{key}second"));
    assert_eq!(with_second_watch.transact(&mut world, &key), CONFLICT);

    world.wait(LOST_WATCH_MEMORY.as_millis() as u64 + 1000);
    assert_eq!(Ioredis::connect(&mut world).transact(&mut world, &key), RAN);
}

#[test]
fn a_watch_on_a_lane_with_no_keys_is_remembered_too() {
    let (mut world, key) = cluster_and_key();
    world.wait(2000);
    assert_eq!(Ioredis::connect(&mut world).ask(&mut world, &["FLUSHALL"]), "+OK\r\n");
    world.wait(1000);
    Ioredis::watching(&mut world, &key);
    world.wait(1000);
    disturb_owner(&mut world, 0);
    assert_eq!(Ioredis::connect(&mut world).transact(&mut world, &key), REFUSED);
}

#[test]
fn a_watch_that_its_program_has_ended_refuses_nothing() {
    for ending in ["EXEC", "UNWATCH", "RESET", "QUIT", "a close"] {
        let (mut world, key) = cluster_and_key();
        world.wait(3000);
        let watcher = Ioredis::watching(&mut world, &key);
        match ending {
            "EXEC" => assert_eq!(watcher.transact(&mut world, &key), RAN),
            "a close" => watcher.0.hang_up(&mut world),
            command => assert!(watcher.ask(&mut world, &[command]).starts_with('+')),
        }
        world.end_a_move(0);
        world.wait(100);
        assert_eq!(Ioredis::connect(&mut world).transact(&mut world, &key), RAN, "after {ending}");
    }
}

#[test]
fn a_watch_that_outlasts_the_wait_of_a_planned_move_is_not_lost_in_silence() {
    let (mut world, key) = cluster_and_key();
    Ioredis::watching(&mut world, &key);
    world.end_a_move(0);
    world.wait(100);
    assert_eq!(Ioredis::connect(&mut world).transact(&mut world, &key), REFUSED);
}

/// ioredis closes its connection to a node that an outdated map leaves out.
#[test]
fn a_watch_whose_connection_is_closed_just_after_its_lane_has_arrived_counts_as_lost() {
    let (mut world, key) = cluster_and_key();
    world.end_a_move(0);
    world.wait(100);
    Ioredis::watching(&mut world, &key).0.hang_up(&mut world);
    assert_eq!(Ioredis::connect(&mut world).transact(&mut world, &key), REFUSED);
}

#[test]
fn a_lost_watch_follows_its_slot_into_the_lane_of_a_new_code() {
    let (mut world, key) = cluster_and_key();
    let slot = commands::slot_of(key.as_bytes());
    let first_lane = world.map().lane_of(slot);
    Ioredis::watching(&mut world, &key);
    world.begin_reshape("4+2", 1);
    world.wait(2000);
    // These have had a transaction since the new lane began to serve, though not since it got the slot.
    let clients = Vec::from_iter(world.nodes_except(&[]).into_iter().map(|node| {
        let client = Ioredis::connect_to(&mut world, node);
        assert_eq!(client.ask(&mut world, &["MULTI"]), "+OK\r\n");
        assert_eq!(client.ask(&mut world, &["EXEC"]), "*0\r\n");
        client
    }));
    world.wait_until(|it| it.map().lane_of(slot) != first_lane);
    world.wait(100);
    let owner = DirectClient::connect(&mut world, &key).owner;
    let client = clients.iter().find(|it| it.0.owner == owner).unwrap();
    assert_eq!(client.transact(&mut world, &key), REFUSED);
}

#[test]
fn a_transaction_that_was_saved_as_its_node_died_is_not_said_to_have_run_nothing() {
    let (mut world, key) = cluster_and_key();
    assert_eq!(Ioredis::watching(&mut world, &key).transact(&mut world, &key), RAN);
    // The node cannot know that the reply has arrived.
    disturb_owner(&mut world, 0);
    assert!(Ioredis::connect(&mut world).transact(&mut world, &key).starts_with("-UNCERTAIN"));
}

#[test]
fn a_watch_that_has_long_been_open_is_not_lost_in_silence() {
    for way in 0..5 {
        let (mut world, key) = cluster_and_key();
        Ioredis::watching(&mut world, &key);
        world.wait(2 * LOST_WATCH_MEMORY.as_millis() as u64);
        disturb_owner(&mut world, way);
        assert_eq!(Ioredis::connect(&mut world).transact(&mut world, &key), REFUSED);
    }
}

/// `lose` parts a watch from its library, which then sends the transaction on a new connection.
fn overwrite_a_rival_after(lose: impl FnOnce(&mut World, Ioredis)) {
    let (mut world, key) = cluster_and_key();
    let watcher = Ioredis::watching(&mut world, &key);
    lose(&mut world, watcher);
    let client = Ioredis::connect(&mut world);
    assert_eq!(client.ask(&mut world, &["SET", &key, "rival"]), "+OK\r\n");
    assert_ne!(client.transact(&mut world, &key), RAN, "it has run without its watch");
}

#[test]
#[should_panic(expected = "it has run without its watch")]
fn limit_a_lost_watch_is_forgotten_after_ten_seconds() {
    overwrite_a_rival_after(|world, _| {
        disturb_owner(world, 0);
        world.wait(2 * LOST_WATCH_MEMORY.as_millis() as u64);
    });
}

#[test]
#[should_panic(expected = "it has run without its watch")]
fn limit_a_watch_is_lost_in_silence_if_only_the_client_sees_its_connection_break() {
    overwrite_a_rival_after(|_, _| {});
}

/// Any program that exits with a reply unread resets its connection too.
#[test]
#[should_panic(expected = "it has run without its watch")]
fn limit_a_watch_is_lost_in_silence_if_its_connection_is_reset_with_no_other_sign() {
    overwrite_a_rival_after(|world, watcher| {
        world.inject(Fault::Reset(ActorId::Nemesis, watcher.0.owner));
        world.wait(2000);
    });
}

#[test]
#[should_panic(expected = "it has run without its watch")]
fn limit_a_watch_is_lost_in_silence_if_a_proxy_closes_its_connection_in_good_order() {
    overwrite_a_rival_after(|world, watcher| watcher.0.hang_up(world));
}

#[test]
#[should_panic(expected = "it has run without its watch")]
fn limit_a_watch_is_lost_in_silence_if_its_client_comes_back_from_another_address() {
    let (mut world, key) = cluster_and_key();
    let owner = world.holder(0);
    let socket = world.network.dial(crate::late_requests::LATE_CLIENT, owner, PortKind::Client);
    world.wait(10);
    let watcher = Ioredis(DirectClient { owner, socket });
    watcher.ask(&mut world, &["CLIENT", "SETINFO", "LIB-NAME", "ioredis"]);
    assert_eq!(watcher.ask(&mut world, &["WATCH", &key]), "+OK\r\n");
    disturb_owner(&mut world, 0);
    assert_ne!(
        Ioredis::connect(&mut world).transact(&mut world, &key),
        RAN,
        "it has run without its watch"
    );
}

/// Lettuce replaces a closed connection in silence too.
#[test]
fn a_watch_of_lettuce_is_marked() {
    let (mut world, key) = cluster_and_key();
    let connect = |world: &mut World| {
        let client = Ioredis::connect(world);
        client.ask(world, &["CLIENT", "SETINFO", "LIB-NAME", "Lettuce"]);
        client
    };
    assert_eq!(connect(&mut world).ask(&mut world, &["WATCH", &key]), "+OK\r\n");
    disturb_owner(&mut world, 0);
    assert_eq!(connect(&mut world).transact(&mut world, &key), REFUSED);
}

#[test]
fn a_watch_of_a_lettuce_that_gives_no_name_is_marked() {
    let (mut world, key) = cluster_and_key();
    let connect = |world: &mut World| {
        let client = Ioredis(DirectClient::connect(world, &key));
        client.ask(world, &["HELLO", "3"]);
        client
    };
    assert_eq!(connect(&mut world).ask(&mut world, &["WATCH", &key]), "+OK\r\n");
    disturb_owner(&mut world, 0);
    assert_eq!(connect(&mut world).transact(&mut world, &key), REFUSED);
}

#[test]
#[should_panic(expected = "it has run without its watch")]
fn limit_a_watch_of_a_lettuce_that_gives_no_name_is_not_marked_over_resp2() {
    let (mut world, key) = cluster_and_key();
    let first = Ioredis(DirectClient::connect(&mut world, &key));
    assert_eq!(first.ask(&mut world, &["WATCH", &key]), "+OK\r\n");
    disturb_owner(&mut world, 0);
    let second = Ioredis(DirectClient::connect(&mut world, &key));
    assert_ne!(second.transact(&mut world, &key), RAN, "it has run without its watch");
}

#[test]
fn a_client_with_no_name_has_its_watch_marked_if_it_spells_as_ioredis_does() {
    for (words, expected) in
        [(["watch", "multi", "exec"], REFUSED), (["WATCH", "MULTI", "EXEC"], RAN)]
    {
        let [watch, multi, exec] = words;
        let (mut world, key) = cluster_and_key();
        let first = Ioredis(DirectClient::connect(&mut world, &key));
        assert_eq!(first.ask(&mut world, &[watch, &key]), "+OK\r\n");
        disturb_owner(&mut world, 0);
        let second = Ioredis(DirectClient::connect(&mut world, &key));
        assert_eq!(second.ask(&mut world, &[multi]), "+OK\r\n");
        assert_eq!(second.ask(&mut world, &["set", &key, "mine"]), "+QUEUED\r\n");
        assert_eq!(second.ask(&mut world, &[exec]), expected);
    }
}

#[test]
fn a_client_that_closes_in_good_order_loses_no_watch_in_a_cluster_that_has_just_formed() {
    let (mut world, key) = cluster_and_key();
    for has_transaction in [false, true] {
        let watcher = Ioredis::watching(&mut world, &key);
        if has_transaction {
            assert_eq!(watcher.transact(&mut world, &key), RAN);
        }
        watcher.0.hang_up(&mut world);
        assert_eq!(Ioredis::connect(&mut world).transact(&mut world, &key), RAN);
    }
}
