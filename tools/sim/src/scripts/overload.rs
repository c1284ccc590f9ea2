//! A crowd that sends one node more than its CPU or its link can take.
//!
//! Every client counts with a transaction and reads its counter back. So a refused request that was
//! applied, or a transaction that was refused in part, shows as a wrong count.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::timeouts::SHORTEST_CLIENT_TIMEOUT;

use super::cluster;
use crate::actor::{ActorId, PortKind};
use crate::direct_client::DirectClient;
use crate::network::{MachineState, SocketId};
use crate::time::{TrueTime, millis};
use crate::world::World;

const CLIENTS: usize = 48;
/// If there is a hot slot, only one in this many pipelines is for its client's own slot.
const PIPELINES_PER_COLD_ONE: usize = 7;
const OWN_SLOT: usize = 0;
const HOT_SLOT: usize = 1;
const VALUE_BYTES: usize = 1000;
/// About how many pipelines a second either shortage leaves room for.
const CAPACITY: u64 = 200;

#[derive(Clone, Copy, Debug)]
enum Shortage {
    Cpu,
    Bandwidth,
}

struct Client {
    socket: SocketId,
    /// What the client's keys begin with, and how far it has counted, in its own slot and in the hot one.
    prefixes: [String; 2],
    counts: [u64; 2],
    /// When each unanswered pipeline was sent, and for which of those slots.
    unanswered: VecDeque<(TrueTime, usize)>,
    unsent: Vec<u8>,
    input: Vec<u8>,
}

/// What became of the pipelines that were answered in some period.
#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    good: u64,
    refused: u64,
    refused_in_own_slots: u64,
    late: u64,
}

impl Client {
    fn send(&mut self, slot: usize, now: TrueTime) {
        let tag = &self.prefixes[slot];
        let pipeline =
            format!("MULTI\r\nINCR {tag}a\r\nINCR {tag}b\r\nEXEC\r\nGET {tag}value\r\nPING\r\n");
        self.unsent.extend(pipeline.bytes());
        self.unanswered.push_back((now, slot));
    }

    fn exchange(&mut self, world: &mut World, tally: &mut Tally) {
        self.unsent.drain(..world.network.write(self.socket, &self.unsent));
        assert!(world.network.read(self.socket, &mut self.input).is_none(), "it was closed");
        let input = String::from_utf8(std::mem::take(&mut self.input)).unwrap();
        let mut rest = input.as_str();
        while let Some((replies, after)) = rest.split_once("+PONG\r\n") {
            rest = after;
            let (sent_at, slot) = self.unanswered.pop_front().unwrap();
            let is_served = self.check(slot, replies);
            tally.refused_in_own_slots += u64::from(!is_served && slot == OWN_SLOT);
            match world.network.now - sent_at {
                waited if waited > SHORTEST_CLIENT_TIMEOUT => tally.late += 1,
                _ if is_served => tally.good += 1,
                _ => tally.refused += 1,
            }
        }
        self.input = rest.into();
    }

    /// Checks the replies to one pipeline, and returns whether none was a refusal.
    fn check(&mut self, slot: usize, replies: &str) -> bool {
        const REFUSAL: &str = "-OVERLOADED nothing was changed\r\n";
        let replies = replies.strip_prefix("+OK\r\n+QUEUED\r\n+QUEUED\r\n").expect(replies);
        let value = replies.strip_prefix(REFUSAL).unwrap_or_else(|| {
            self.counts[slot] += 1;
            replies
                .strip_prefix(&format!("*2\r\n:{0}\r\n:{0}\r\n", self.counts[slot]))
                .expect(replies)
        });
        assert!(value == REFUSAL || value.starts_with(&format!("${VALUE_BYTES}\r\n")), "{value}");
        !replies.contains(REFUSAL)
    }
}

struct Crowd {
    world: World,
    node: ActorId,
    clients: Vec<Client>,
    has_hot_slot: bool,
    sent: usize,
}

impl Crowd {
    fn new(shortage: Shortage, has_hot_slot: bool) -> Self {
        let mut world = cluster("3+2", 6, |scenario| scenario.clients = 1);
        let (node, map) = (world.holder(0), world.map());
        let lane_of = |key: &str| map.lane_of(commands::slot_of(key.as_bytes()));
        let lane = lane_of(&world.key_at(0));
        let tags = (0..).map(|it| format!("{{{it}}}")).filter(|tag| lane_of(tag) == lane);
        let tags = Vec::from_iter(tags.take(CLIENTS + 1));
        let loader = DirectClient::connect_to(&mut world, node);
        let connect = |index: usize| {
            let prefixes = [index, CLIENTS].map(|tag| format!("{}{index}", tags[tag]));
            let key = |slot: usize| format!("{}value", prefixes[slot]);
            loader.fill(&mut world, 2, key, &"v".repeat(VALUE_BYTES));
            let socket = world.network.dial(ActorId::Nemesis, node, PortKind::Client);
            let (counts, unanswered, unsent, input) = Default::default();
            Client { socket, prefixes, counts, unanswered, unsent, input }
        };
        let clients = (0..CLIENTS).map(connect).collect();
        let ActorId::Node(address) = node else { unreachable!("a holder is a node") };
        let process = world.processes.nodes.get_mut(&address).unwrap();
        let stopwatch = process.stopwatch.as_mut().unwrap();
        stopwatch.stop_stalling();
        match shortage {
            Shortage::Cpu => {
                // A slice then ends after a pipeline or two, which take about 5 ms each.
                stopwatch.usual_step_us = 70;
                process.time_per_sent_byte = Duration::from_nanos(3300);
            }
            Shortage::Bandwidth => world.network.limit_uplink(node, 300_000),
        }
        let mut crowd = Self { world, node, clients, has_hot_slot, sent: 0 };
        crowd.assert_serves_all(CAPACITY / 2, 3000);
        crowd
    }

    /// Sends `rate` pipelines a second, whatever comes back.
    fn offer(&mut self, rate: u64, ms: u64) -> Tally {
        let mut tally = Tally::default();
        for elapsed_ms in 0..ms {
            for _ in rate * elapsed_ms / 1000..rate * (elapsed_ms + 1) / 1000 {
                let is_hot = self.has_hot_slot && !self.sent.is_multiple_of(PIPELINES_PER_COLD_ONE);
                let slot = if is_hot { HOT_SLOT } else { OWN_SLOT };
                self.clients[self.sent % CLIENTS].send(slot, self.world.network.now);
                self.sent += 1;
            }
            self.clients.iter_mut().for_each(|it| it.exchange(&mut self.world, &mut tally));
            self.world.wait(1);
        }
        tally
    }

    #[track_caller]
    fn assert_serves_all(&mut self, rate: u64, ms: u64) {
        let tally = self.offer(rate, ms);
        assert!(tally.refused == 0 && tally.good >= rate * ms / 1000 * 9 / 10, "{tally:?}");
    }

    #[track_caller]
    fn assert_status_warns(&mut self, words: &str) {
        let warnings = self.world.ask_status().warnings;
        assert!(warnings.iter().any(|it| it.contains(words)), "{warnings:?}");
    }
}

#[test]
fn an_overloaded_node_serves_what_it_can_in_time_and_applies_nothing_that_it_refuses() {
    for (shortage, words) in [(Shortage::Cpu, "CPU is"), (Shortage::Bandwidth, "bandwidth is")] {
        let mut crowd = Crowd::new(shortage, false);
        let version = crowd.world.map().version();
        crowd.offer(2 * CAPACITY, 5000);
        let surge = crowd.offer(2 * CAPACITY, 10_000);
        assert!(surge.good >= 8 * CAPACITY && surge.late == 0, "{shortage:?}: {surge:?}");
        assert!(surge.refused >= 5 * CAPACITY, "{shortage:?} is no shortage: {surge:?}");
        crowd.assert_status_warns(words);

        crowd.offer(CAPACITY / 2, 3000);
        crowd.assert_serves_all(CAPACITY / 2, 3000);
        assert_eq!(crowd.world.map().version(), version, "{shortage:?} has changed the map");
        crowd.world.assert_has_healed();
    }
}

#[test]
fn a_rebuild_passes_over_a_source_that_is_overloaded_throughout() {
    for shortage in [Shortage::Cpu, Shortage::Bandwidth] {
        let mut crowd = Crowd::new(shortage, false);
        let key = crowd.world.key_at(0);
        let loader = DirectClient::connect_to(&mut crowd.world, crowd.node);
        let tag = &crowd.clients[0].prefixes[OWN_SLOT];
        loader.fill(&mut crowd.world, 400, |index| format!("{tag}{key}{index}"), &"v".repeat(500));
        crowd.offer(2 * CAPACITY, 5000);
        crowd.world.kill(&[3]);
        let (mut seconds, mut good) = (0, 0);
        while (seconds == 0) || crowd.world.map().stripes[0].is_repairing() {
            let surge = crowd.offer(2 * CAPACITY, 1000);
            assert!((surge.refused > 0) && (seconds < 20), "{shortage:?}, {seconds} s: {surge:?}");
            (seconds, good) = (seconds + 1, good + surge.good);
        }
        let sent = super::busy_rebuilds::sent_bytes(&mut crowd.world, crowd.node);
        // The pacer keeps the queue at a full link so short that its node is hardly slower than the others.
        let is_passed_over = matches!(shortage, Shortage::Bandwidth) || (sent < 200_000);
        assert!(is_passed_over, "{shortage:?}: the busy source has sent {sent} bytes");
        assert!(good >= seconds * CAPACITY / 2, "{shortage:?}: {good} in {seconds} s");
    }
}

#[test]
fn a_node_is_not_called_slow_for_the_replies_that_a_surge_has_left_in_its_sockets() {
    for (factor, ms) in [(2, 2000), (2, 5000), (3, 1500), (4, 800), (4, 6000)] {
        let mut crowd = Crowd::new(Shortage::Bandwidth, false);
        let version = crowd.world.map().version();
        crowd.offer(factor * CAPACITY, ms);
        crowd.offer(CAPACITY / 20, 8000);
        assert_eq!(crowd.world.map().version(), version, "after {ms} ms at {factor}x");
    }
}

#[test]
fn a_burst_a_pause_and_a_failover_are_not_refused() {
    for shortage in [Shortage::Cpu, Shortage::Bandwidth] {
        let mut crowd = Crowd::new(shortage, false);
        assert_eq!(crowd.offer(4 * CAPACITY, 400).refused, 0);
        crowd.assert_serves_all(CAPACITY / 4, 8000);

        // The crowd follows no redirect. A node that has had a watch keeps its lanes through so short a pause.
        let (watcher, key) =
            (DirectClient::connect_to(&mut crowd.world, crowd.node), crowd.world.key_at(0));
        assert_eq!(watcher.ask(&mut crowd.world, &["WATCH", &key]), "+OK\r\n");
        for (actor, ms) in [(crowd.node, 400), (crowd.world.holder(3), 5000)] {
            crowd.world.network.scheduler.pause(actor, crowd.world.network.now + millis(ms));
            crowd.assert_serves_all(CAPACITY / 2, 8000);
        }
    }
}

/// With no controller, nothing ends the wait but the network's return.
#[test]
fn a_node_that_is_cut_off_from_its_peers_does_not_call_itself_overloaded() {
    const CONNS: usize = 40;
    let mut crowd = Crowd::new(Shortage::Cpu, false);
    let sockets = crowd.connect(CONNS);
    let tags = Vec::from_iter(crowd.clients.iter().map(|it| it.prefixes[OWN_SLOT].clone()));
    let offer = |crowd: &mut Crowd, ms| {
        let (replies, _) = exchange(&mut crowd.world, &sockets, ms, |elapsed_ms| {
            let (nth, command) = (elapsed_ms / 5 % CONNS, ["GET", "INCR", "GET"][elapsed_ms % 3]);
            Vec::from_iter(
                elapsed_ms
                    .is_multiple_of(5)
                    .then(|| (nth, format!("{command} {}n\r\n", tags[nth]))),
            )
        });
        replies.concat()
    };
    offer(&mut crowd, 4000);
    crowd.world.end_all(&super::CONTROLLERS, MachineState::Stopped);
    crowd.world.cut(&[crowd.node], &crowd.world.nodes_except(&[crowd.node]), 7000);
    let replies = offer(&mut crowd, 9000);
    assert!(replies.matches("\n-").count() > 500, "the cut has had no effect: {replies}");
    assert_eq!(replies.matches("-OVERLOADED").count(), 0);
}

#[test]
fn the_slot_that_causes_an_overload_is_refused_first() {
    for shortage in [Shortage::Cpu, Shortage::Bandwidth] {
        let mut crowd = Crowd::new(shortage, true);
        crowd.offer(2 * CAPACITY, 5000);
        let surge = crowd.offer(2 * CAPACITY, 3000);
        assert!(surge.refused > CAPACITY && surge.good >= 2 * CAPACITY, "{shortage:?}: {surge:?}");
        assert!(surge.refused_in_own_slots <= surge.refused / 100, "{shortage:?}: {surge:?}");
        let slot = commands::slot_of(crowd.clients[0].prefixes[HOT_SLOT].as_bytes());
        crowd.assert_status_warns(&format!("Slot {} gets", slot.0));
    }
}

/// Sends each `(socket, request)` that `due` gives for a millisecond. Returns what has come back on each of `sockets`,
/// and the longest time in which the last of them had a request unanswered.
fn exchange(
    world: &mut World,
    sockets: &[SocketId],
    ms: usize,
    mut due: impl FnMut(usize) -> Vec<(usize, String)>,
) -> (Vec<String>, Duration) {
    let (mut unsent, mut input) =
        (vec![Vec::new(); sockets.len()], vec![Vec::new(); sockets.len()]);
    let (last, mut asked_at, mut longest) = (sockets.len() - 1, None, Duration::ZERO);
    for elapsed_ms in 0..ms {
        for (nth, request) in due(elapsed_ms) {
            unsent[nth].extend(request.bytes());
            asked_at = asked_at.or((nth == last).then_some(world.network.now));
        }
        let answered_bytes = input[last].len();
        for ((&socket, unsent), input) in sockets.iter().zip(&mut unsent).zip(&mut input) {
            unsent.drain(..world.network.write(socket, unsent));
            assert!(world.network.read(socket, input).is_none(), "it was closed");
        }
        longest = longest.max(asked_at.map_or(Duration::ZERO, |at| world.network.now - at));
        asked_at.take_if(|_| input[last].len() > answered_bytes);
        world.wait(1);
    }
    (input.into_iter().map(|it| String::from_utf8(it).unwrap()).collect(), longest)
}

impl Crowd {
    fn connect(&mut self, count: usize) -> Vec<SocketId> {
        let dial = |_| self.world.network.dial(ActorId::Nemesis, self.node, PortKind::Client);
        let sockets = (0..count).map(dial).collect();
        self.world.wait(100);
        sockets
    }
}

#[test]
fn a_hot_key_does_not_delay_the_other_keys_of_its_slot() {
    const FANS: usize = 200;
    let mut crowd = Crowd::new(Shortage::Cpu, false);
    let (sockets, tag) = (crowd.connect(FANS + 1), crowd.clients[0].prefixes[OWN_SLOT].clone());
    let mut sent = 0;
    let mut offer = |crowd: &mut Crowd, ms, counter: &str| {
        exchange(&mut crowd.world, &sockets, ms, |elapsed_ms| {
            sent += 1;
            let mut due = vec![(sent % FANS, format!("GET {tag}value\r\n"))];
            let is_due = elapsed_ms.is_multiple_of(100);
            due.extend(is_due.then(|| (FANS, format!("INCR {tag}{counter}\r\n"))));
            due
        })
    };
    offer(&mut crowd, 3000, "early");
    let (replies, longest) = offer(&mut crowd, 3000, "late");
    assert_eq!(replies[FANS], String::from_iter((1..=30).map(|count| format!(":{count}\r\n"))));
    assert!(longest < millis(60), "the bystander waited {longest:?}");
    let count = |start| replies.iter().map(|it| it.matches(start).count()).sum::<usize>();
    let (served, refused) = (count("$1000"), count("-OVERLOADED"));
    assert!(served >= 600 && refused >= 1000, "{served} served, {refused} refused");
}

#[test]
fn the_first_requests_for_other_keys_do_not_wait_behind_a_hot_key() {
    const FANS: usize = 200;
    let mut crowd = Crowd::new(Shortage::Cpu, false);
    let (sockets, tag) = (crowd.connect(FANS + 1), crowd.clients[0].prefixes[OWN_SLOT].clone());
    let (_, longest) = exchange(&mut crowd.world, &sockets, 6000, |elapsed_ms| {
        let mut due = vec![(elapsed_ms % FANS, format!("GET {tag}value\r\n"))];
        let is_due = elapsed_ms >= 3000 && elapsed_ms.is_multiple_of(100);
        due.extend(is_due.then(|| (FANS, format!("INCR {tag}late\r\n"))));
        due
    });
    assert!(longest < millis(60), "the bystander waited {longest:?}");
}

/// The refusals here take the short way, and each counter shows which of its writes have run.
#[test]
fn writers_in_batches_are_refused_in_time_and_a_loader_beside_them_is_not() {
    const WRITERS: usize = 20;
    const LOADED: usize = 600;
    let mut crowd = Crowd::new(Shortage::Cpu, false);
    let sockets = crowd.connect(WRITERS + 1);
    let key = |nth: usize| format!("{}{}", crowd.clients[nth].prefixes[OWN_SLOT], "n".repeat(100));
    let increments = Vec::from_iter((0..=WRITERS).map(|nth| format!("INCR {}\r\n", key(nth))));
    let mut sent = [0; WRITERS + 1];
    let (replies, _) = exchange(&mut crowd.world, &sockets, 9000, |elapsed_ms| {
        let (nth, count) = match elapsed_ms {
            2001 => (WRITERS, LOADED),
            ..8000 if elapsed_ms.is_multiple_of(5) => (elapsed_ms / 5 % WRITERS, 40),
            _ => return Vec::new(),
        };
        sent[nth] += count;
        vec![(nth, increments[nth].repeat(count))]
    });
    for (nth, replies) in replies.iter().enumerate() {
        let counts = Vec::from_iter(replies.lines().filter(|it| !it.starts_with("-OVERLOADED ")));
        assert!(counts.iter().zip(1..).all(|(reply, count)| *reply == format!(":{count}")));
        assert_eq!(replies.lines().count(), sent[nth], "client {nth} still waits after a second");
        assert_eq!(counts.len() == sent[nth], nth == WRITERS, "client {nth} has {}", counts.len());
        assert!(counts.len() >= 40, "client {nth} has {}", counts.len());
    }
}

#[test]
fn a_pipeline_that_is_overdue_stays_so_when_one_of_its_requests_yields() {
    assert_eq!(crate::run(1_000_080_018_538, None).violation, None);
}

impl Crowd {
    /// Connections to a new gateway, and for each a counter of its own in the crowded lane.
    fn connect_through_gateway(&mut self, count: usize) -> (Vec<SocketId>, Vec<String>) {
        self.world.add_gateway();
        self.world.stop_clients().unwrap();
        let stopwatches = self.world.processes.nodes.values_mut().flat_map(|it| &mut it.stopwatch);
        stopwatches.for_each(|it| it.stop_stalling());
        let dial =
            |_| self.world.network.dial(ActorId::Nemesis, ActorId::GATEWAY, PortKind::Client);
        let sockets = (0..count).map(dial).collect();
        self.world.wait(100);
        (sockets, self.clients[..count].iter().map(|it| it.prefixes[OWN_SLOT].clone()).collect())
    }
}

/// Each connection sends a write and a read every `gap_ms`, for `ms`. All must have been answered 1.5 s later, and each
/// counter must show just the writes that were not refused. Returns how many were served, and how many refused.
fn count_through_gateway(
    world: &mut World,
    (sockets, tags): &(Vec<SocketId>, Vec<String>),
    counter: &str,
    (gap_ms, ms): (usize, usize),
) -> (usize, usize) {
    let (replies, _) = exchange(world, sockets, ms + 1500, |elapsed_ms| {
        let due = tags
            .iter()
            .enumerate()
            .filter(|(nth, _)| elapsed_ms < ms && (elapsed_ms + nth) % gap_ms == 0);
        due.map(|(nth, tag)| (nth, format!("INCR {tag}{counter}\r\nGET {tag}value\r\n"))).collect()
    });
    let (mut served, mut refused) = (0, 0);
    for replies in replies {
        let counts = Vec::from_iter(replies.lines().filter(|it| it.starts_with(':')));
        assert!(counts.iter().zip(1..).all(|(reply, count)| *reply == format!(":{count}")));
        let answers = counts.len() + replies.matches("$1000").count();
        let refusals = replies.matches("-OVERLOADED").count();
        assert_eq!(answers + refusals, 2 * ms / gap_ms, "some still wait, or have failed");
        (served, refused) = (served + answers, refused + refusals);
    }
    (served, refused)
}

#[test]
fn a_gateway_refuses_what_outruns_a_node_and_applies_none_of_that() {
    let mut crowd = Crowd::new(Shortage::Cpu, false);
    let conns = crowd.connect_through_gateway(8);
    assert_eq!(count_through_gateway(&mut crowd.world, &conns, "calm", (320, 3200)).1, 0);
    // A burst is not refused, and shows how much the node serves in a second.
    let (sockets, tags) = &conns;
    let burst = |tag| format!("INCR {tag}burst\r\nGET {tag}value\r\n").repeat(100);
    let mut bursts = Some(Vec::from_iter(tags.iter().map(burst).enumerate()));
    let (replies, _) =
        exchange(&mut crowd.world, sockets, 4000, |_| bursts.take().unwrap_or_default());
    let capacity = 2 * replies.concat().matches("$1000").count() / 4;
    let (rest, _) = exchange(&mut crowd.world, sockets, 15_000, |_| Vec::new());
    assert_eq!([replies, rest].concat().concat().matches("$1000").count(), 800);
    let (served, refused) = count_through_gateway(&mut crowd.world, &conns, "surge", (8, 8000));
    assert!(
        served >= 6 * capacity && refused > served,
        "{served} served, {refused} refused, {capacity} a second"
    );
    crowd.world.wait(2000);
    assert_eq!(count_through_gateway(&mut crowd.world, &conns, "later", (320, 3200)).1, 0);
}

#[test]
fn a_gateway_refuses_every_kind_of_request_that_outruns_a_node() {
    for (library, write) in [
        ("none", "MULTI\r\nINCR @\r\nEXEC\r\n"),
        ("none", "ONCE TICKET INCR @\r\n"),
        ("redis-py", "INCR @\r\n"),
    ] {
        let mut crowd = Crowd::new(Shortage::Cpu, false);
        let (sockets, tags) = crowd.connect_through_gateway(8);
        let first_number = crate::time::unix_us(crowd.world.network.now);
        let (replies, _) = exchange(&mut crowd.world, &sockets, 6500, |ms| {
            let round = |(nth, tag): (usize, &String)| {
                let ticket = format!("{:x}.{:x}.0.0", nth + 1, first_number + 1000 * ms as u64);
                let write = write.replace('@', &format!("{tag}count")).replace("TICKET", &ticket);
                let name =
                    format!("CLIENT SETINFO LIB-NAME {library}\r\n").repeat((ms == 0).into());
                (nth, format!("{name}{write}GET {tag}value\r\n"))
            };
            tags.iter().enumerate().filter(|_| (ms < 4000) && (ms % 8 == 0)).map(round).collect()
        });
        for replies in replies {
            let counts = Vec::from_iter(replies.lines().filter(|it| it.starts_with(':')));
            assert!(counts.iter().zip(1..).all(|(reply, count)| *reply == format!(":{count}")));
            let answers = counts.len() + replies.matches("$1000").count();
            assert_eq!(answers + replies.matches("-OVERLOADED").count(), 1000, "{write:?} waits");
        }
    }
}

#[test]
fn a_gateway_refuses_nothing_that_has_queued_behind_a_failover() {
    for (power, pause_ms) in [(Some(MachineState::PoweredOff), 0), (None, 400), (None, 2500)] {
        let mut crowd = Crowd::new(Shortage::Cpu, false);
        let conns = crowd.connect_through_gateway(8);
        count_through_gateway(&mut crowd.world, &conns, "calm", (320, 3200));
        let until = crowd.world.network.now + millis(pause_ms);
        crowd.world.network.scheduler.pause(crowd.node, until);
        power.into_iter().for_each(|power| crowd.world.end_all(&[crowd.node], power));
        assert_eq!(count_through_gateway(&mut crowd.world, &conns, "fault", (320, 4800)).1, 0);
    }
}
