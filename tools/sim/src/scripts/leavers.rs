//! Clients that give a pipeline up, close, and write its key again by another path (`journal/4020`).

use probes::Rule;

use super::long_requests::{await_reply, begin_slow_union, call, distant_cluster_with_a_board};
use super::{CONTROLLERS, play_seeds};
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::rng::SimRng;
use crate::time::millis;
use crate::world::World;

/// The ways to set `@key` to `$value`. The long script takes more memory than a turn allows, before it has used any key.
const PLAIN: &str = "SET @key $value";
const TRANSACTION: &str = "MULTI; SET @key $value; EXEC";
const UNDECLARED: &str = "EVAL return(redis.call('set',KEYS[1]..'key','$value')) 1 @";
const KEYLESS: &str = "EVAL return(redis.call('set','@key','$value')) 0";
const LONG_SCRIPT: &str =
    "EVAL return(#('-'):rep(300000)>0)and(redis.call('set',KEYS[1],'$value')) 1 @key";

/// What keeps a pipeline's last write from running.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Obstacle {
    /// Another client's long request has the first key.
    Lock,
    /// The owner has no lease, since its peers are paused.
    Fault,
    /// Each of many requests waits for the one before it. Only a gateway does that.
    Length,
}

#[derive(Clone, Copy, Debug)]
struct Leaver {
    obstacle: Obstacle,
    left: &'static str,
    later: &'static str,
    patience_ms: u64,
    is_reset: bool,
    /// Whether the later request follows the close at once.
    is_hasty: bool,
    /// Whether the left and the later request go through the gateway.
    uses_gateway: [bool; 2],
}

pub fn send(world: &mut World, client: DirectClient, requests: &str, tag: &str, value: &str) {
    let requests = requests.replace('@', tag).replace("$value", value);
    client.send_pipeline(world, requests.split("; ").map(|it| Vec::from_iter(it.split(' '))));
}

/// Sends a pipeline that is longer than the socket's buffer.
pub fn send_all(world: &mut World, client: DirectClient, pipeline: &str) {
    let mut rest = pipeline.as_bytes();
    while !rest.is_empty() {
        rest = &rest[world.network.write(client.socket, rest)..];
        world.wait(1);
    }
}

impl Leaver {
    const AT_NODE: Self = Self {
        obstacle: Obstacle::Lock,
        // A gateway would send a plain write of another slot at once.
        left: TRANSACTION,
        later: PLAIN,
        patience_ms: 30,
        is_reset: false,
        is_hasty: false,
        uses_gateway: [false; 2],
    };

    /// Returns what the key holds in the end, unless the later request has failed.
    fn play(self) -> Option<String> {
        println!("{self:?}");
        let (mut world, boards) = distant_cluster_with_a_board();
        world.add_gateway();
        // Another slot of the board's lane.
        let (map, board) = (world.map(), &boards[0]);
        let slot = commands::slot_of(board.as_bytes());
        let is_beside = |it| (it != slot) && (map.lane_of(it) == map.lane_of(slot));
        let mut tags = (0..).map(|it: u32| format!("{{{it}}}"));
        let tag = tags.find(|it| is_beside(commands::slot_of(it.as_bytes()))).unwrap();
        let [leaver, later] = self.uses_gateway.map(|uses_gateway| {
            let server = if uses_gateway { ActorId::GATEWAY } else { world.holder(0) };
            let client = DirectClient::connect_to(&mut world, server);
            assert_eq!(client.ask(&mut world, &["PING"]), "+PONG\r\n");
            client
        });
        let mut opening = format!("ZADD {board} 1 late");
        match self.obstacle {
            Obstacle::Lock => _ = begin_slow_union(&mut world, &boards),
            Obstacle::Fault => {
                let others = world.nodes_except(&[world.holder(0)]);
                world.inject(Fault::Pause(CONTROLLERS.to_vec(), millis(1000)));
                world.inject(Fault::Pause(others, millis(700)));
            }
            Obstacle::Length => opening = ["MULTI; INCR @steps; EXEC"; 30].join("; "),
        }
        // A client that closes with a reply unread resets its connection.
        if self.is_reset {
            leaver.send_and_forget(&mut world, &["PING"]);
            world.wait(5);
        }
        send(&mut world, leaver, &format!("{opening}; {}; INCR @runs", self.left), &tag, "old");
        world.wait(self.patience_ms);
        leaver.hang_up(&mut world);
        // Nobody can know of a close before it has arrived, and a gateway has yet to pass it on.
        if !self.is_hasty {
            world.wait(if self.uses_gateway[0] { 30 } else { 3 });
        }
        send(&mut world, later, self.later, &tag, "new");
        world.wait(4000);
        let replies = later.take_replies(&mut world);
        if self.obstacle != Obstacle::Fault {
            assert!(replies.ends_with("+OK\r\n"), "the later request has got {replies}");
            let is_flushed = self.later == "FLUSHALL";
            let runs = call(&mut world, &tag, &format!("EXISTS {tag}runs"));
            assert!(is_flushed || (runs == ":1"), "a write was dropped with no fault");
        }
        let value =
            DirectClient::connect(&mut world, &tag).ask(&mut world, &["GET", &format!("{tag}key")]);
        replies.ends_with("+OK\r\n").then(|| value.lines().last().unwrap().to_owned())
    }

    fn assert_undoes_nothing(self) {
        let expected = if self.later == "FLUSHALL" { "$-1" } else { "new" };
        assert_eq!(self.play().as_deref(), Some(expected), "a left write has undone a later one");
    }
}

#[test]
fn no_left_write_undoes_a_later_one_by_any_path() {
    play_seeds(0..24, |seed| {
        let mut rng = SimRng::new(seed);
        let obstacle = rng.pick(&[Obstacle::Lock, Obstacle::Fault, Obstacle::Length]);
        let leaver = Leaver {
            obstacle,
            left: rng.pick(&[PLAIN, TRANSACTION, UNDECLARED, KEYLESS]),
            later: rng.pick(&[PLAIN, TRANSACTION, UNDECLARED, LONG_SCRIPT]),
            patience_ms: rng.pick(&[1, 30, 100, 250]),
            is_reset: rng.chance(0.5),
            is_hasty: false,
            uses_gateway: [rng.chance(0.5) || (obstacle == Obstacle::Length), rng.chance(0.5)],
        };
        if let Some(value) = leaver.play() {
            assert_eq!(value, "new", "a left write has undone a later one");
        }
    });
}

#[test]
#[should_panic(expected = "a left write has undone a later one")]
fn leavers_find_that_claims_are_needed() {
    probes::plant_bug(Some(Rule::WritesInOrder));
    no_left_write_undoes_a_later_one_by_any_path();
}

#[test]
fn a_pipeline_that_is_given_up_early_in_a_fault_undoes_nothing() {
    for (is_reset, is_at_gateway) in [(false, false), (true, false), (false, true), (true, true)] {
        let (obstacle, uses_gateway) = (Obstacle::Fault, [is_at_gateway, false]);
        let leaver = Leaver { obstacle, is_reset, uses_gateway, ..Leaver::AT_NODE };
        leaver.assert_undoes_nothing();
    }
}

/// The simulator loses a gateway's reset, so the node sees only a close.
#[test]
fn a_node_drops_a_held_write_of_a_link_that_has_closed_though_it_has_a_ticket() {
    let (obstacle, uses_gateway) = (Obstacle::Fault, [true, false]);
    let leaver = Leaver { obstacle, uses_gateway, patience_ms: 250, ..Leaver::AT_NODE };
    Leaver { left: UNDECLARED, later: UNDECLARED, ..leaver }.assert_undoes_nothing();
}

#[test]
fn a_slow_pipeline_that_is_left_at_a_gateway_runs_before_later_writes() {
    for is_reset in [false, true] {
        let (obstacle, uses_gateway) = (Obstacle::Length, [true, false]);
        Leaver { obstacle, uses_gateway, is_reset, ..Leaver::AT_NODE }.assert_undoes_nothing();
    }
}

#[test]
fn a_left_flush_or_script_claims_all_that_it_could_touch() {
    for left in [
        "FLUSHALL",
        "MULTI; EVAL return(redis.call('del',KEYS[1]..'key')) 1 @; EXEC",
        UNDECLARED,
        KEYLESS,
    ] {
        for uses_gateway in [[false, false], [true, false]] {
            Leaver { left, uses_gateway, ..Leaver::AT_NODE }.assert_undoes_nothing();
        }
    }
}

#[test]
fn a_later_flush_or_long_script_waits_for_a_left_write() {
    for later in ["FLUSHALL", LONG_SCRIPT] {
        for uses_gateway in [[false, false], [true, false]] {
            Leaver { later, uses_gateway, ..Leaver::AT_NODE }.assert_undoes_nothing();
        }
    }
}

/// Only so many replies may wait for a distant parity at once, so the writes take far over a request's deadline.
#[test]
fn a_closed_client_s_pipeline_runs_however_long_that_takes() {
    let (mut world, [board, _]) = distant_cluster_with_a_board();
    let (count, client) = (format!("{board}:count"), DirectClient::connect(&mut world, &board));
    world.inject(Fault::Delay(
        vec![world.holder(4)],
        vec![world.holder(0)],
        millis(60),
        millis(9000),
    ));
    send_all(&mut world, client, &format!("INCR {count}\r\n").repeat(40_000));
    world.wait(70);
    client.hang_up(&mut world);
    world.wait(5);
    assert_eq!(call(&mut world, &count, &format!("INCR {count}")), ":40001");
}

/// The write waits for a claim on its whole slot, and so is in no key's line at its node.
#[test]
fn a_lone_write_that_is_left_at_a_gateway_behind_a_stranger_s_script_undoes_nothing() {
    (30..38).for_each(leave_lone_write_behind_script);
}

fn leave_lone_write_behind_script(gap_ms: u64) {
    let (mut world, boards) = distant_cluster_with_a_board();
    world.add_gateway();
    let (board, key) = (&boards[0], format!("{}:other", boards[0]));
    let leaver = DirectClient::connect_to(&mut world, ActorId::GATEWAY);
    assert_eq!(leaver.ask(&mut world, &["PING"]), "+PONG\r\n");
    let [stranger, later] = [(); 2].map(|()| DirectClient::connect(&mut world, board));
    let holder = begin_slow_union(&mut world, &boards);
    send(&mut world, stranger, "ZADD @ 1 late; EVAL return(1) 1 @", board, "");
    stranger.hang_up(&mut world);
    world.wait(5);
    leaver.send_and_forget(&mut world, &["SET", &key, "old"]);
    world.wait(80);
    leaver.hang_up(&mut world);
    world.wait(gap_ms);
    assert_eq!(holder.take_replies(&mut world), "", "the lock has ended too soon");
    // Each of the two looks again every few milliseconds, and either may be the first to find the slot free.
    later.send_and_forget(&mut world, &["SET", &key, "new"]);
    assert_eq!(await_reply(&mut world, later), "+OK");
    world.wait(500);
    assert_eq!(call(&mut world, &key, &format!("GET {key}")), "$3\r\nnew");
}

#[test]
fn a_gateway_stops_the_waiting_write_of_a_client_that_it_has_closed() {
    let (mut world, boards) = distant_cluster_with_a_board();
    world.add_gateway();
    let [victim, killer] = [(); 2].map(|()| DirectClient::connect_to(&mut world, ActorId::GATEWAY));
    let id = victim.ask(&mut world, &["CLIENT", "ID"]);
    let (board, key) = (&boards[0], format!("{}:other", boards[0]));
    let holder = begin_slow_union(&mut world, &boards);
    victim.send_pipeline(
        &mut world,
        [vec!["ZADD", board, "1", "x"], vec!["SET", &key, "old"]].into_iter(),
    );
    world.wait(110);
    let kill = ["CLIENT", "KILL", "ID", id.trim_matches([':', '\r', '\n'])];
    assert_eq!(killer.ask_briefly(&mut world, &kill, millis(20)), ":1\r\n");
    assert_eq!(holder.take_replies(&mut world), "", "the lock has ended too soon");
    assert_eq!(call(&mut world, &key, &format!("SET {key} new")), "+OK");
    await_reply(&mut world, holder);
    world.wait(500);
    assert_eq!(call(&mut world, &key, &format!("GET {key}")), "$3\r\nnew");
}

#[test]
fn a_node_runs_nothing_of_a_link_that_its_gateway_has_reset() {
    let (mut world, boards) = distant_cluster_with_a_board();
    let (board, link) = (&boards[0], DirectClient::connect(&mut world, &boards[0]));
    let holder = begin_slow_union(&mut world, &boards);
    // Its unread reply makes the close a reset.
    let greeting = vec!["STRIPEWELL", "GATEWAY", "OWN", "7"];
    link.send_pipeline(&mut world, [greeting, vec!["ZADD", board, "1", "late"]].into_iter());
    world.wait(30);
    link.hang_up(&mut world);
    await_reply(&mut world, holder);
    assert_eq!(call(&mut world, board, &format!("ZREM {board} late")), ":0");
}

#[test]
#[should_panic(expected = "a left write has undone a later one")]
fn known_bug_a_write_that_is_left_at_a_gateway_is_overtaken_just_after_its_close() {
    Leaver { uses_gateway: [true, false], is_hasty: true, ..Leaver::AT_NODE }
        .assert_undoes_nothing();
}

#[test]
#[should_panic(expected = "a left write has undone a later one")]
fn known_bug_a_write_that_a_short_outage_has_held_up_undoes_a_later_one() {
    let (mut world, [_, week]) = distant_cluster_with_a_board();
    let key = format!("{week}:other");
    world.add_gateway();
    let leaver = DirectClient::connect(&mut world, &key);
    let later = DirectClient::connect_to(&mut world, ActorId::GATEWAY);
    world.inject(Fault::Stall(vec![ActorId::Nemesis], vec![world.holder(0)], millis(900)));
    leaver.send_and_forget(&mut world, &["SET", &key, "old"]);
    world.wait(300);
    leaver.hang_up(&mut world);
    later.send_and_forget(&mut world, &["SET", &key, "new"]);
    world.wait(2000);
    let value = later.ask(&mut world, &["GET", &key]);
    assert_eq!(value, "$3\r\nnew\r\n", "a left write has undone a later one");
}
