//! Subscriptions to patterns, which concern every node that publishes, while some of those are out of reach.

use std::collections::BTreeSet;

use cluster::MemberState;
use probes::Rule;

use super::CONTROLLERS;
use super::hubs::large_cluster;
use super::subscriptions::quiet_cluster;
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::{TrueTime, millis};
use crate::world::World;

/// A client that publishes numbers on a channel of its own, and hears them through a pattern. It subscribes at another
/// node whenever it is closed.
struct Loader {
    name: String,
    publisher: DirectClient,
    sent: usize,
    answered: Vec<bool>,
    subscriber: DirectClient,
    /// The first number that was sent after the subscription was answered.
    first_due: Option<usize>,
    heard: BTreeSet<usize>,
    closings: usize,
}

impl Loader {
    fn new(world: &mut World, name: String, [first, second]: [ActorId; 2]) -> Self {
        let [publisher, subscriber] = [first, second].map(|it| DirectClient::connect_to(world, it));
        subscriber.send_and_forget(world, &["PSUBSCRIBE", &format!("{name}:*")]);
        let (answered, heard) = Default::default();
        Self { name, publisher, sent: 0, answered, subscriber, first_due: None, heard, closings: 0 }
    }

    fn publish(&mut self, world: &mut World) {
        if self.answered.len() == self.sent {
            let words = ["PUBLISH".into(), format!("{}:0", self.name), format!("#{}", self.sent)];
            self.publisher.send_pipeline(world, [Vec::from(words)].into_iter());
            self.sent += 1;
        }
    }

    fn read(&mut self, world: &mut World, next_node: ActorId) {
        let answers = self.publisher.take_replies(world);
        self.answered.extend(answers.lines().map(|line| line.starts_with(':')));
        let Some(input) = self.subscriber.take_replies_if_open(world) else {
            self.subscriber = DirectClient::connect_to(world, next_node);
            self.subscriber.send_and_forget(world, &["PSUBSCRIBE", &format!("{}:*", self.name)]);
            (self.first_due, self.heard) = Default::default();
            self.closings += 1;
            return;
        };
        if input.contains("psubscribe") {
            self.first_due = Some(self.sent);
        }
        let numbers = input.lines().filter_map(|line| line.strip_prefix('#'));
        self.heard.extend(numbers.map(|it| it.parse::<usize>().unwrap()));
        self.assert_has_all_before(self.heard.last().copied().unwrap_or(0));
    }

    fn assert_has_all_before(&self, end: usize) {
        let mut due = self.first_due.unwrap_or(end)..end;
        let missed = due.find(|it| self.answered[*it] && !self.heard.contains(it));
        assert_eq!(missed, None, "{}", self.name);
    }
}

/// Plays the clients of a drill for so many seconds. `strike` is called at the start of each. Returns the closings.
fn play_drill(seconds: usize, strike: impl Fn(&mut World, &[ActorId], usize)) -> usize {
    let mut world = large_cluster();
    // A node that has just joined closes its subscribers once for each silent member.
    world.wait(10_000);
    let nodes = world.nodes_except(&[]);
    let entries = Vec::from_iter(nodes.iter().copied().step_by(4));
    let others = Vec::from_iter(nodes.iter().copied().filter(|it| !entries.contains(it)));
    strike(&mut world, &others, 0);
    let entry = |index: usize| entries[index % entries.len()];
    let start = |it| Loader::new(&mut world, format!("drill{it}"), [entry(it), entry(it + 18)]);
    let mut loaders = Vec::from_iter((0..16).map(start));
    let (began, writes_before): (TrueTime, _) = (world.network.now, world.network.peer_writes);
    for step in 1..10 * (seconds + 4) {
        let is_loaded = step < 10 * seconds;
        if is_loaded && step % 10 == 0 {
            strike(&mut world, &others, step / 10);
        }
        for (index, loader) in loaders.iter_mut().enumerate() {
            loader.read(&mut world, entry(index + 19 + loader.closings));
            if is_loaded {
                loader.publish(&mut world);
            }
        }
        world.wait(100);
    }
    for loader in &loaders {
        loader.assert_has_all_before(loader.answered.len());
    }
    let closings = loaders.iter().map(|it| it.closings).sum();
    let (writes, time) = (world.network.peer_writes - writes_before, world.network.now - began);
    let heard: usize = loaders.iter().map(|it| it.heard.len()).sum();
    println!("{closings} closings and {writes} packets in {time:?}, and {heard} messages heard");
    closings
}

/// Each pause is longer than a subscription may wait, and the next has begun before it ends.
#[test]
fn subscribers_to_patterns_stay_open_though_some_node_is_always_stalled() {
    let closings = play_drill(8, |world, nodes, second| {
        // With no verdict, the paused nodes stay homes.
        if second == 0 {
            world.end_all(&CONTROLLERS, MachineState::Stopped);
        }
        world.inject(Fault::Pause(vec![nodes[29 * second % nodes.len()]], millis(1900)));
    });
    assert_eq!(closings, 0);
}

#[test]
fn subscribers_to_patterns_stay_open_though_some_node_is_always_called_silent() {
    let closings = play_drill(8, |world, nodes, second| {
        if second % 2 == 0 {
            world.inject(Fault::Pause(vec![nodes[29 * second % nodes.len()]], millis(4500)));
        }
    });
    assert_eq!(closings, 0);
}

/// Each end has every node with subscribers ask all the others whether they owe it anything.
#[test]
fn the_nodes_of_a_host_that_stop_one_by_one_cost_the_subscribers_one_round_of_questions() {
    let [without, with] = [0, 36].map(|count| {
        let mut world = large_cluster();
        let nodes = world.nodes_except(&[]);
        let (host, others) = nodes.split_at(4);
        for &node in &others[..count] {
            let subscriber = DirectClient::connect_to(&mut world, node);
            subscriber.send_and_forget(&mut world, &["PSUBSCRIBE", "news:*"]);
        }
        world.wait(2000);
        let before = world.network.peer_writes;
        for node in host {
            world.end_all(&[*node], MachineState::Stopped);
            world.wait(100);
        }
        world.wait(2000);
        world.network.peer_writes - before
    });
    // A question, its answer and an acknowledgement take up to two hops each.
    let round = 36 * 140 * 6;
    assert!(with - without < round, "{without} packets have become {with}");
}

/// Subscribes to `news:*` while a node that has published before is out of reach for two seconds. That node then
/// publishes on `channel`. Returns what the subscriber has heard, unless it is closed.
fn subscribe_behind_a_stall(channel: &str) -> Option<String> {
    let mut world = quiet_cluster();
    let spares = world.spares();
    let [publisher, subscriber] = [0, 1].map(|it| DirectClient::connect_to(&mut world, spares[it]));
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", "news:old", "census"]), ":0\r\n");
    world.end_all(&CONTROLLERS, MachineState::Stopped);
    world.wait(1000);
    world.cut(&spares[..1], &spares[1..2], 2000);
    let reply = subscriber.ask_briefly(&mut world, &["PSUBSCRIBE", "news:*"], millis(1400));
    assert!(reply.contains("psubscribe"), "{reply}");
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", channel, "first"]), ":0\r\n");
    world.wait(1000);
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", "news:new", "second"]), ":0\r\n");
    world.wait(5000);
    let heard = subscriber.take_replies(&mut world);
    let is_open = subscriber.take_replies_if_open(&mut world).is_some();
    assert!(is_open || heard.is_empty(), "it has got {heard}");
    is_open.then_some(heard)
}

#[test]
fn a_node_that_hears_of_a_pattern_late_closes_its_subscriber_only_if_it_has_left_that_out() {
    assert!(subscribe_behind_a_stall("chat").is_some_and(|heard| heard.contains("second")));
    assert_eq!(subscribe_behind_a_stall("news:sport"), None);
    probes::plant_bug(Some(Rule::CloseIfMissed));
    let heard = subscribe_behind_a_stall("news:sport");
    probes::plant_bug(None);
    assert!(heard.is_some_and(|it| !it.contains("first")), "nothing was missed");
}

#[test]
fn a_subscriber_is_closed_if_a_node_that_has_left_it_out_ends_or_stays_out_of_reach() {
    for end in [None, Some(MachineState::Stopped), Some(MachineState::PoweredOff)] {
        let mut world = quiet_cluster();
        let spares = world.spares();
        let [publisher, subscriber] =
            [0, 1].map(|it| DirectClient::connect_to(&mut world, spares[it]));
        assert_eq!(publisher.ask(&mut world, &["PUBLISH", "news", "census"]), ":0\r\n");
        world.end_all(&CONTROLLERS, MachineState::Stopped);
        world.cut(&spares[..1], &spares[1..2], 60_000);
        let reply = subscriber.ask_briefly(&mut world, &["PSUBSCRIBE", "n*"], millis(1400));
        assert!(reply.contains("psubscribe"), "{reply}");
        assert_eq!(publisher.ask(&mut world, &["PUBLISH", "news", "first"]), ":0\r\n");
        if let Some(power) = end {
            world.end_all(&spares[..1], power);
            world.start_all(&CONTROLLERS);
        }
        world.wait(3000);
        assert_eq!(subscriber.take_replies_if_open(&mut world), None);
    }
}

/// The first node's message reaches the subscriber's node before its account of the missed one does.
#[test]
fn a_subscriber_gets_no_message_of_a_channel_past_one_of_its_pattern_that_it_has_missed() {
    let mut world = quiet_cluster();
    let spares = world.spares();
    let [publisher, subscriber] = [0, 1].map(|it| DirectClient::connect_to(&mut world, spares[it]));
    assert!(subscriber.ask(&mut world, &["SUBSCRIBE", "chat"]).contains("subscribe"));
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", "news", "census"]), ":0\r\n");
    world.end_all(&CONTROLLERS, MachineState::Stopped);
    world.inject(Fault::Stall(vec![spares[1]], vec![spares[0]], millis(2500)));
    let reply = subscriber.ask_briefly(&mut world, &["PSUBSCRIBE", "n*"], millis(1400));
    assert!(reply.contains("psubscribe"), "{reply}");
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", "news", "first"]), ":0\r\n");
    publisher.send_and_forget(&mut world, &["PUBLISH", "chat", "second"]);
    world.wait(2000);
    assert_eq!(subscriber.take_replies(&mut world), "");
    assert_eq!(subscriber.take_replies_if_open(&mut world), None);
}

#[test]
fn a_subscriber_that_comes_back_waits_for_no_other_node_and_misses_nothing() {
    let mut world = quiet_cluster();
    let (spares, newcomer) = (world.spares(), world.holder(0));
    let [publisher, first] = [0, 1].map(|it| DirectClient::connect_to(&mut world, spares[it]));
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", "news", "census"]), ":0\r\n");
    assert!(first.ask(&mut world, &["PSUBSCRIBE", "n*"]).contains("psubscribe"));
    first.hang_up(&mut world);
    // This node takes its census while the pattern has no subscriber.
    let other_publisher = DirectClient::connect_to(&mut world, newcomer);
    assert_eq!(other_publisher.ask(&mut world, &["PUBLISH", "news", "census"]), ":0\r\n");
    world.cut(&spares[1..2], &world.nodes_except(&spares[1..2]), 100);
    let second = DirectClient::connect_to(&mut world, spares[1]);
    let reply = second.ask_briefly(&mut world, &["PSUBSCRIBE", "n*"], millis(10));
    assert!(reply.contains("psubscribe"), "{reply}");
    world.wait(10_000);
    for client in [publisher, other_publisher] {
        assert_eq!(client.ask(&mut world, &["PUBLISH", "news", "later"]), ":0\r\n");
        assert!(second.take_replies(&mut world).contains("later"));
    }
}

#[test]
#[should_panic(expected = "it has got the later message alone")]
fn known_bug_a_gateway_s_message_passes_one_that_a_silent_node_has_answered() {
    let mut world = quiet_cluster();
    world.add_gateway();
    let (channel, key, spare) = (world.key_at(0), world.key_at(1), world.spares()[2]);
    let (former, publisher) =
        (world.holder(0), DirectClient::connect_to(&mut world, ActorId::GATEWAY));
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", &channel, "census"]), ":0\r\n");
    world.cut(&[former], &[&CONTROLLERS[..], &world.nodes_except(&[former])].concat(), 60_000);
    world.wait_until(|it| it.holder(0) != former);
    world.wait(50);
    let subscriber = DirectClient::connect_to(&mut world, spare);
    let reply = subscriber.ask_briefly(&mut world, &["PSUBSCRIBE", "*"], millis(50));
    assert!(reply.contains("psubscribe"), "{reply}");
    let reply = publisher.ask_briefly(&mut world, &["PUBLISH", &channel, "first"], millis(50));
    assert_eq!(reply, ":0\r\n");
    let script = "redis.call('publish', 'news', 'second')";
    publisher.ask(&mut world, &["EVAL", script, "1", &key]);
    let heard = subscriber.take_replies(&mut world);
    assert!(
        heard.contains("first") || !heard.contains("second"),
        "it has got the later message alone"
    );
}

#[test]
fn a_subscriber_is_closed_if_a_node_that_was_wrongly_called_dead_leaves_the_map() {
    let mut world = quiet_cluster();
    let spares = world.spares();
    let [publisher, subscriber] = [0, 1].map(|it| DirectClient::connect_to(&mut world, spares[it]));
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", "news", "census"]), ":0\r\n");
    let others = [&CONTROLLERS[..], &world.nodes_except(&spares[..1])].concat();
    world.reject(&spares[..1], &others, 60_000);
    world.wait_until(|it| it.map().members.values().any(|it| it.state == MemberState::Dead));
    world.wait(50);
    assert!(subscriber.ask(&mut world, &["PSUBSCRIBE", "n*"]).contains("psubscribe"));
    world.wait_until(|it| it.map().members.len() == 7);
    world.wait(200);
    assert_eq!(subscriber.take_replies_if_open(&mut world), None);
}
