//! How many round trips a client waits for keys whose pages have yet to be decoded.

use std::time::Duration;

use controller::AdminRequest;
use probes::RarePath;

use crate::actor::{ActorId, NodeAddress};
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::{MachineState, NetworkProfile};
use crate::scripts::unstarted_cluster;
use crate::time::millis;
use crate::world::World;

/// The longest that one hop takes.
const HOP: Duration = millis(2);
const PAGE_BYTES: usize = 64;
const KEYS: usize = 2000;
const VALUE: &str = "a value that fills most of a page, with its key";
const LONG_KEY: &str = "{cold}long";

struct ColdLane {
    world: World,
    client: DirectClient,
}

fn key(index: usize) -> String {
    format!("{{cold}}{index}")
}

impl ColdLane {
    /// A lane whose owner has died, and whose rebuild has been stopped after its first quarter.
    fn new() -> Self {
        Self::after(|_, _| {})
    }

    /// The same, with the keys that `write_more` adds after the others.
    fn after(write_more: impl FnOnce(&mut World, DirectClient)) -> Self {
        let mut world = unstarted_cluster("3+2", 6, |it| {
            it.keys = 64;
            it.has_small_allowances = true;
            it.skew = Duration::ZERO;
            it.network = NetworkProfile {
                latency: HOP,
                reaction: Duration::from_micros(10),
                buffer_bytes: 1 << 20,
                fragmentation: 0.0,
            };
        });
        world.bootstrap().unwrap();
        world.set_load_level(LoadLevel::Idle);
        let stopwatches = world.processes.nodes.values_mut().flat_map(|it| &mut it.stopwatch);
        stopwatches.for_each(|it| it.stop_stalling());
        let client = DirectClient::connect(&mut world, &key(0));
        client.fill(&mut world, KEYS, key, VALUE);
        client.fill(&mut world, 1, |_| LONG_KEY.into(), &VALUE.repeat(40));
        write_more(&mut world, client);
        let mut lane = Self { world, client };

        lane.set_repair_rate(50_000);
        lane.world.inject(Fault::End(client.owner, MachineState::Stopped));
        lane.wait(millis(1200));
        lane.set_repair_rate(1);
        lane.client = DirectClient::connect(&mut lane.world, &key(0));
        lane.get(0..1);
        lane
    }

    fn set_repair_rate(&mut self, bytes_per_s: u64) {
        self.world.inject(Fault::AdminRequest(AdminRequest::SetRepairRate { bytes_per_s }));
        self.wait(millis(200));
    }

    fn wait(&mut self, time: Duration) {
        self.world.run_until(self.world.network.now + time).unwrap();
    }

    /// The rebuild must crawl for some seconds more, and end soon after `change` and the expiries.
    #[track_caller]
    fn assert_is_hurried_after(&mut self, change: impl FnOnce(&mut Self)) {
        let place = self.world.map().lane_of(commands::slot_of(key(0).as_bytes())).place;
        let is_whole = |lane: &Self| {
            lane.world.map().stripes[0].places[usize::from(place)].is_some_and(|it| it.whole)
        };
        self.wait(millis(3000));
        assert!(!is_whole(self), "the rebuild has ended early");
        change(self);
        self.wait(millis(15_000));
        assert!(is_whole(self), "the rebuild was not hurried");
    }

    /// Sends a pipeline, and returns how many hops' time it took for `count` of `reply` to come.
    fn exchange(
        &mut self,
        requests: impl Iterator<Item = Vec<String>>,
        reply: &str,
        count: usize,
    ) -> f64 {
        self.client.exchange(&mut self.world, requests, reply, count).div_duration_f64(HOP)
    }

    /// How much the cluster decodes in the course of `requests`, and of the decodes that they leave behind.
    fn decoded_bytes(&mut self, requests: impl FnOnce(&mut Self)) -> usize {
        let total = |lane: &mut Self| {
            lane.wait(millis(300));
            let nodes = lane.world.processes.nodes.values_mut();
            nodes.map(|it| it.node.stats().repair_done_bytes as usize).sum::<usize>()
        };
        let before = total(self);
        requests(self);
        total(self) - before
    }

    fn get(&mut self, keys: impl ExactSizeIterator<Item = usize>) -> f64 {
        let count = keys.len();
        self.exchange(keys.map(|it| vec!["GET".into(), key(it)]), VALUE, count)
    }
}

/// Keys in the half of the lane that the rebuild has not reached, on pages far apart.
fn cold_keys() -> impl ExactSizeIterator<Item = usize> {
    (KEYS / 2..KEYS).step_by(10)
}

/// About one key in 200 lies in an overflow block behind another with its tag, and so takes two decodes.
fn assert_within(hops: &[f64], most: f64) {
    assert!(hops.iter().filter(|&&it| it > most).count() <= 3, "{hops:.1?}");
}

#[test]
fn a_cold_read_waits_for_one_round_trip_of_the_stripe() {
    let mut lane = ColdLane::new();
    let hops = Vec::from_iter(cold_keys().map(|it| lane.get(it..it + 1)));
    assert!(hops.iter().filter(|&&it| it > 2.2).count() > 70, "the keys are not cold: {hops:.1?}");
    assert_within(&hops, 4.2);
}

#[test]
fn a_cold_write_waits_for_one_more_and_an_insert_for_no_split() {
    let mut lane = ColdLane::new();
    let mut set =
        |it| lane.exchange([vec!["SET".into(), key(it), "v".into()]].into_iter(), "OK", 1);
    // The first insert decodes the end of the lane.
    set(KEYS);
    let hops = Vec::from_iter(cold_keys().chain(KEYS + 1..KEYS + 60).map(set));
    assert_within(&hops, 6.2);
}

/// A miniature lane has up to four decodes in flight, so a key takes half a hop or less.
#[test]
fn the_cold_keys_of_a_pipeline_or_of_one_request_are_decoded_together() {
    let mut lane = ColdLane::new();
    let hops = lane.get(cold_keys());
    assert!(hops < 100.0, "{hops:.1}");

    // Many keys that are not cold come first.
    let keys = std::iter::repeat_n(0, 400).chain(cold_keys().map(|it| it + 5));
    let mget = ["MGET".to_owned()].into_iter().chain(keys.map(key)).collect();
    let hops = lane.exchange([mget].into_iter(), VALUE, 500);
    assert!(hops < 100.0, "{hops:.1}");
}

/// A lone read takes a packet to each of three sources and one back, and meets its absent pages twice: in its own
/// run and in its dry run.
#[test]
fn a_crowd_of_cold_reads_shares_packets_and_is_not_run_again_while_it_waits() {
    let mut lane = ColdLane::new();
    let clients =
        Vec::from_iter(cold_keys().map(|_| DirectClient::connect(&mut lane.world, &key(0))));
    let counts =
        |world: &World| [world.network.peer_writes, world.reached[RarePath::PagesMissed as usize]];
    let before = counts(&lane.world);
    for (client, index) in clients.iter().zip(cold_keys()) {
        client.send_and_forget(&mut lane.world, &["GET", &key(index)]);
        lane.wait(HOP / 4);
    }
    lane.wait(40 * HOP);
    assert!(clients.iter().all(|it| it.take_replies(&mut lane.world).contains(VALUE)));
    let after = counts(&lane.world);
    let [packets, misses] = [0, 1].map(|it| (after[it] - before[it]) as f64 / clients.len() as f64);
    assert!((packets < 4.0) && (1.0..3.0).contains(&misses), "{packets} packets, {misses} misses");
}

/// A split takes the tails of one bucket's records, which is one tail for each insert.
#[test]
fn an_insert_decodes_no_record_to_look_for_expired_keys() {
    const INSERTS: usize = 30;
    let mut lane = ColdLane::new();
    let bytes = lane.decoded_bytes(|lane| {
        for index in KEYS..KEYS + INSERTS {
            let set = ["SET", &key(index), "v", "PX", if index == KEYS { "1" } else { "99000" }];
            lane.exchange([set.map(String::from).into()].into_iter(), "OK", 1);
        }
    });
    assert!(bytes / INSERTS < 4 * PAGE_BYTES, "{bytes} bytes");
}

/// No dry run can foresee which hole a write will take, so such waits would come one after another.
#[test]
fn a_write_does_not_wait_for_a_hole_to_be_decoded() {
    let mut lane = ColdLane::new();
    let mut run = |words: &[&str], reply| {
        lane.exchange([words.iter().map(|&it| it.into()).collect()].into_iter(), reply, 1)
    };
    run(&["SET", &key(KEYS), VALUE], "OK");
    run(&["DEL", LONG_KEY], ":1");
    let hops = Vec::from_iter((1..=20).map(|it| run(&["SET", &key(KEYS + it), VALUE], "OK")));
    assert_within(&hops, 4.2);
}

/// One of the four other holders is spare. It is timed once in a tick, so it matters when in a tick it becomes late.
#[test]
fn cold_reads_pass_over_a_holder_that_answers_late() {
    (0..100).step_by(10).map(millis).for_each(pass_over_a_holder_that_is_late_after);
}

fn pass_over_a_holder_that_is_late_after(time: Duration) {
    let mut lane = ColdLane::new();
    lane.wait(time);
    lane.get(KEYS - 1..KEYS);
    let map = lane.world.map();
    let place = (map.lane_of(commands::slot_of(key(0).as_bytes())).place + 1) % map.code.k;
    let holder = map.stripes[0].places[usize::from(place)].unwrap();
    let late = vec![ActorId::Node(NodeAddress::of(holder.node, &map))];
    lane.world.inject(Fault::Delay(late, vec![lane.client.owner], 20 * HOP, millis(10_000)));
    let hops = Vec::from_iter(cold_keys().map(|it| lane.get(it..it + 1)));
    assert!(hops.iter().filter(|&&it| it > 10.0).count() < 8, "{hops:.1?}");
    assert!(hops[..5].iter().any(|&it| it > 10.0), "the holder was not late: {hops:.1?}");
}

/// The rebuild has reached only the older keys, of which none expires.
#[test]
fn a_rebuild_is_hurried_once_its_newest_keys_have_expired_and_not_before() {
    let mut lane = ColdLane::after(|world, client| {
        let set = |it| ["SET", &key(it), VALUE, "EX", "10"].map(String::from).into();
        for first in (KEYS..2 * KEYS).step_by(20) {
            client.exchange(world, (first..first + 20).map(set), "+OK", 20);
        }
    });
    lane.assert_is_hurried_after(|_| {});
}

/// Runs a command on each of `count` new keys. `words` lacks the key.
fn write_each(world: &mut World, client: DirectClient, count: usize, words: &[&str], reply: &str) {
    for number in KEYS..KEYS + count {
        let mut words = Vec::from_iter(words.iter().map(|&it| it.to_owned()));
        words.insert(1, key(number));
        client.exchange(world, [words].into_iter(), reply, 1);
    }
}

#[test]
fn a_rebuild_is_hurried_once_a_large_collection_is_deleted() {
    let mut lane = ColdLane::after(|world, client| {
        for field in 0..60 {
            let words = ["HSET", &field.to_string(), &VALUE.repeat(40)];
            write_each(world, client, 1, &words, ":1");
        }
    });
    lane.assert_is_hurried_after(|lane| {
        lane.exchange([vec!["DEL".into(), key(KEYS)]].into_iter(), ":1", 1);
    });
}

#[test]
fn a_rebuild_does_not_fetch_the_pages_that_clients_have_had_decoded() {
    let mut lane = ColdLane::new();
    (0..KEYS).step_by(5).for_each(|index| _ = lane.get(index..index + 1));
    lane.wait(millis(1500));
    let total = |lane: &mut ColdLane, bytes: fn(cluster::NodeStats) -> u64| {
        lane.world.processes.nodes.values_mut().map(|it| bytes(it.node.stats())).sum::<u64>()
    };
    let lacking = total(&mut lane, |it| it.repair_pending_bytes);
    let before = total(&mut lane, |it| it.repair_sent_bytes);
    lane.set_repair_rate(1 << 30);
    lane.world.wait_until(|world| !world.map().stripes[0].is_repairing());
    let sent = total(&mut lane, |it| it.repair_sent_bytes) - before;
    // The other data lanes are short, so only one or two parities send each page, with checksums and headers.
    assert!(sent <= 9 * lacking / 4, "{sent} bytes were sent for {lacking}");
}

#[test]
fn a_rebuild_is_hurried_once_a_few_bulky_keys_have_expired() {
    let words = ["SET", &VALUE.repeat(400), "EX", "10"];
    let mut lane = ColdLane::after(|world, client| write_each(world, client, 6, &words, "+OK"));
    lane.assert_is_hurried_after(|_| {});
}

#[test]
fn a_rebuild_is_hurried_once_one_key_in_fifty_has_expired_if_those_hold_much() {
    let words = ["SET", &VALUE.repeat(60), "EX", "10"];
    let mut lane = ColdLane::after(|world, client| write_each(world, client, 40, &words, "+OK"));
    lane.assert_is_hurried_after(|_| {});
}

#[test]
fn a_rebuild_is_hurried_once_the_fields_of_its_hashes_have_expired() {
    let words = ["HSETEX", "EX", "10", "FIELDS", "1", "field", &VALUE.repeat(8)];
    let mut lane = ColdLane::after(|world, client| write_each(world, client, 300, &words, ":1"));
    lane.assert_is_hurried_after(|_| {});
}
