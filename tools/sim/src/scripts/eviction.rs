//! A cache that outgrows its cluster, beside keys that must stay.

use std::collections::{BTreeMap, BTreeSet};

use probes::{Rule, plant_bug};

use super::long_requests::{await_reply, tag_of_first_lane};
use super::{cluster, play_seeds};
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::time::millis;
use crate::world::World;

const NIL: &str = "$-1";

/// No key of the simulated clients begins with `page:`, so their checks allow no eviction.
fn small_cluster(memory_bytes: u64, stripes: u16, keeps_lanes: bool) -> World {
    cluster("3+2", 7, |it| {
        it.network.latency = millis(1);
        it.layout.stripes = stripes;
        it.memory_bytes = Some(memory_bytes);
        it.keeps_lanes = keeps_lanes;
    })
}

fn set_policy(world: &mut World, policy: &str, prefixes: &str) {
    let words = ["CONFIG", "SET", "maxmemory-prefixes", prefixes, "maxmemory-policy", policy];
    assert_eq!(DirectClient::connect(world, "any").ask(world, &words), "+OK\r\n");
}

/// Sends a request to its key's owner, and returns the reply if one comes.
fn try_request(world: &mut World, words: &[&str]) -> Option<String> {
    let client = DirectClient::connect(world, words[1]);
    let mut request = Vec::new();
    resp::encode_request(&mut request, words);
    world.network.write(client.socket, &request);
    let (mut reply, deadline) = (String::new(), world.network.now + millis(2000));
    while !reply.ends_with("\r\n") && (world.network.now < deadline) {
        world.wait(1);
        let Some(more) = client.take_replies_if_open(world) else { break };
        reply += &more;
    }
    client.hang_up(world);
    reply.strip_suffix("\r\n").map(|it| it.rsplit("\r\n").next().unwrap().to_owned())
}

fn request(world: &mut World, words: &[&str]) -> String {
    try_request(world, words).expect("there is no fault")
}

fn letters(rng: &mut SimRng, count: usize) -> String {
    String::from_utf8(rng.letters(count)).unwrap()
}

/// What a read of one key may show. It knows nothing of when or why a key is evicted.
struct KeyOracle {
    latest: String,
    /// Writes with no answer, which may take effect at any later time.
    unanswered: BTreeSet<String>,
}

impl KeyOracle {
    /// A key that has been seen to be gone stays gone until it is written again.
    fn admits(&mut self, shown: String, is_cache: bool) -> bool {
        let is_possible = (shown == self.latest)
            || self.unanswered.remove(&shown)
            || (is_cache && (shown == NIL));
        self.latest = shown;
        is_possible
    }
}

/// Writes several times what the cluster holds, through deaths, restarts and pauses. Fails with the first wrong answer.
fn play_a_cache(seed: u64, bug: Option<Rule>) -> Result<(), String> {
    let mut rng = SimRng::new(seed);
    let mut world = small_cluster(24 << 10, 4, rng.chance(0.5));
    let policy = rng.pick(&["volatile-lru", "volatile-ttl", "volatile-random", "allkeys-lru"]);
    set_policy(&mut world, policy, "page:");
    plant_bug(bug);
    let (mut keys, mut evictions) = (BTreeMap::<_, KeyOracle>::new(), 0);
    for step in 0..1000 {
        if (step > 200) && (step % 150 == 0) {
            let node = rng.any(world.nodes_except(&[])).unwrap();
            if rng.chance(0.3) {
                world.inject(Fault::Pause(vec![node], rng.millis(50, 1500)));
            } else {
                world.end_all(&[node], MachineState::Stopped);
                world.wait(rng.between(0, 1) as u64 * 300);
                world.start_all(&[node]);
            }
        }
        // Sessions have an expiry and the wrong prefix. Pinned pages have the prefix and no expiry.
        let (kind, count) =
            rng.weighted(&[(("page:", 500), 8), (("session:", 12), 1), (("page:pinned", 12), 1)]);
        let key = format!("{kind}{}", rng.between(1, count));
        let is_cache = (kind == "page:") || ((kind == "page:pinned") && (policy == "allkeys-lru"));
        let new = || KeyOracle { latest: NIL.to_owned(), unanswered: BTreeSet::new() };
        let oracle = keys.entry(key.clone()).or_insert_with(new);
        if let Some(shown) =
            try_request(&mut world, &["GET", &key]).filter(|it| !it.starts_with('-'))
        {
            evictions += usize::from((shown == NIL) && (oracle.latest != NIL));
            if !oracle.admits(shown.clone(), is_cache) {
                return Err(format!("at step {step}, {key} is {shown}"));
            }
        }
        let length = rng.between(100, 400);
        let value = letters(&mut rng, length);
        let words = ["SET", &key, &value, "EX", "3600"];
        let reply = try_request(&mut world, &words[..if kind == "page:pinned" { 3 } else { 5 }]);
        match reply.as_deref() {
            Some("+OK") => oracle.latest = value,
            Some(error) if !error.starts_with("-UNCERTAIN") => {}
            _ => _ = oracle.unanswered.insert(value),
        }
    }
    assert!(evictions > 50, "only {evictions} evictions were seen");
    world.assert_heals();
    Ok(())
}

#[test]
fn through_faults_only_covered_keys_are_evicted_and_none_comes_back() {
    play_seeds(0..6, |seed| play_a_cache(seed, None).unwrap());
}

#[test]
fn the_eviction_of_a_key_outside_the_policy_is_caught() {
    assert!(play_a_cache(0, Some(Rule::EvictOnlyCovered)).is_err());
}

/// Writes pages to every lane, and no write may be refused.
fn write_pages(world: &mut World, pages: std::ops::Range<usize>, tag: &str) {
    let mut rng = SimRng::new(pages.start as u64);
    for page in pages {
        let words = ["SET", &format!("page:{tag}{page}"), &letters(&mut rng, 200), "EX", "3600"];
        assert_eq!(request(world, &words), "+OK", "page {page}");
    }
}

#[test]
fn no_page_is_refused_and_those_that_are_read_stay() {
    let mut world = small_cluster(96 << 10, 4, false);
    world.stop_clients().unwrap();
    set_policy(&mut world, "volatile-lru", "page:");
    for first in (0..2400).step_by(100) {
        write_pages(&mut world, first..first + 100, "");
        for page in 0..20 {
            assert_ne!(
                request(&mut world, &["GET", &format!("page:{page}")]),
                NIL,
                "after {first}"
            );
        }
    }
    let mut exists = |page| request(&mut world, &["EXISTS", &format!("page:{page}")]) == ":1";
    assert!((20..120).filter(|it| exists(*it)).count() < 10, "the idlest pages have stayed");
}

/// The lane that grows has no page to evict, and no other lane is written.
#[test]
fn other_lanes_give_their_pages_up_for_keys_that_must_stay() {
    let saved_writes = |policy| {
        let mut world = small_cluster(128 << 10, 14, false);
        world.stop_clients().unwrap();
        let (tag, mut rng) = (tag_of_first_lane(&world), SimRng::new(1));
        let mut tags = DirectClient::tag_of_every_lane(&world);
        let lane_of = |key: &String| world.map().lane_of(commands::slot_of(key.as_bytes()));
        tags.retain(|it| lane_of(it).stripe != lane_of(&tag).stripe);
        let mut set = |world: &mut World, key: String| {
            request(world, &["SET", &key, &letters(&mut rng, 200)]) == "+OK"
        };
        for page in 0.. {
            tags.retain(|tag| set(&mut world, format!("page:{tag}{page}")));
            if tags.is_empty() {
                break;
            }
        }
        set_policy(&mut world, policy, "page:");
        (0..).take_while(|nth| set(&mut world, format!("{tag}{nth}"))).count()
    };
    let (without, with) = (saved_writes("noeviction"), saved_writes("allkeys-lru"));
    assert!(with > without + 20, "{with} writes with eviction, and {without} without");
}

#[test]
fn once_the_cache_is_used_up_writes_are_refused_without_a_wait() {
    let mut world = small_cluster(64 << 10, 8, false);
    world.stop_clients().unwrap();
    set_policy(&mut world, "allkeys-lru", "page:");
    write_pages(&mut world, 0..100, "");
    let (mut rng, mut refusals, mut long_waits) = (SimRng::new(1), 0, 0);
    for nth in 0.. {
        let (key, began) = (format!("session:{nth}"), world.network.now);
        let length = rng.between(50, 400);
        if request(&mut world, &["SET", &key, &letters(&mut rng, length)]) != "+OK" {
            refusals += 1;
            long_waits += usize::from(world.network.now - began > millis(100));
        }
        if refusals == 400 {
            break;
        }
    }
    assert!(
        long_waits <= 7,
        "{long_waits} refusals came late, and not only the first of each node"
    );
}

/// The script changes one member of a large set, so its journal needs all the others to be there still. It also needs room,
/// and that set is all that could be evicted.
fn members_after_a_long_script_in_a_full_lane() -> String {
    let mut world = small_cluster(256 << 10, 4, false);
    world.stop_clients().unwrap();
    let (tag, mut rng) = (tag_of_first_lane(&world), SimRng::new(2));
    let set = format!("page:{tag}set");
    let run = |world: &mut World, script: &str| {
        let client = DirectClient::connect(world, &set);
        client.send_and_forget(world, &["EVAL", script, "1", &set]);
        await_reply(world, client)
    };
    let fill = "for i = 1, 2000 do redis.call('sadd', KEYS[1], 'member' .. i) end return 1";
    assert_eq!(run(&mut world, fill), ":1");
    for nth in 0.. {
        if request(&mut world, &["SET", &format!("{tag}{nth}"), &letters(&mut rng, 400)]) != "+OK" {
            break;
        }
    }
    set_policy(&mut world, "allkeys-lru", "page:");

    let add = "local ballast = ('-'):rep(300000)
        redis.call('sadd', KEYS[1], 'last')
        for i = 1, 80 do redis.call('set', '-' .. KEYS[1] .. i, i) end
        return 1";
    let reply = run(&mut world, add);
    format!("{} {}", &reply[..2], request(&mut world, &["SCARD", &set]))
}

#[test]
fn no_key_is_evicted_under_a_long_script() {
    // The script is refused for lack of room, or finds some. Once it has ended, the set may go whole.
    let members = members_after_a_long_script_in_a_full_lane();
    assert!([":1 :2001", "-O :2000", "-O :0"].contains(&&*members), "{members}");
}

#[test]
fn a_watched_key_is_spared() {
    let is_kept = |bug| {
        let mut world = small_cluster(64 << 10, 4, false);
        world.stop_clients().unwrap();
        set_policy(&mut world, "allkeys-lru", "page:");
        let tag = tag_of_first_lane(&world);
        let (watcher, key) = (DirectClient::connect(&mut world, &tag), format!("page:{tag}0"));
        write_pages(&mut world, 0..1, &tag);
        assert_eq!(watcher.ask(&mut world, &["WATCH", &key]), "+OK\r\n");
        plant_bug(bug);
        write_pages(&mut world, 1..400, &tag);
        request(&mut world, &["EXISTS", &key]) == ":1"
    };
    assert!(is_kept(None));
    assert!(!is_kept(Some(Rule::EvictSparesHeld)));
}

/// The value is several times as long as any lane of the full cache.
#[test]
#[should_panic(expected = "the full cache refuses it")]
fn known_bug_a_full_cache_refuses_a_very_large_value() {
    let mut world = small_cluster(128 << 10, 28, false);
    world.stop_clients().unwrap();
    set_policy(&mut world, "allkeys-lru", "page:");
    super::long_scripts::stop_stalling(&mut world);
    let words = ["SET", "page:large", &letters(&mut SimRng::new(1), 12_000)];
    assert_eq!(request(&mut world, &words), "+OK");
    assert_eq!(request(&mut world, &["DEL", "page:large"]), ":1");
    write_pages(&mut world, 0..3000, "");
    let reply = request(&mut world, &words);
    assert!(!reply.starts_with("-OOM"), "the full cache refuses it");
    assert_eq!(reply, "+OK");
}

#[test]
#[should_panic(expected = "the full cache refuses it")]
fn known_bug_a_long_script_gets_no_room_if_only_its_own_slot_has_pages_to_evict() {
    let mut world = small_cluster(256 << 10, 14, false);
    world.stop_clients().unwrap();
    set_policy(&mut world, "volatile-lru", "page:");
    super::long_scripts::stop_stalling(&mut world);
    let tag = tag_of_first_lane(&world);
    write_pages(&mut world, 0..1000, &tag);
    // It takes more memory than a turn allows.
    let script = "local ballast = ('-'):rep(300000)
        for i = 1, 40 do redis.call('set', KEYS[1] .. i, ARGV[1]) end return 1";
    let (key, value) = (format!("{tag}result"), letters(&mut SimRng::new(1), 200));
    let client = DirectClient::connect(&mut world, &key);
    client.send_and_forget(&mut world, &["EVAL", script, "1", &key, &value]);
    let reply = super::long_requests::await_reply(&mut world, client);
    assert!(!reply.starts_with("-OOM"), "the full cache refuses it");
    assert_eq!(reply, ":1");
}

#[test]
fn a_burst_under_one_tag_evicts_the_idle_pages_of_other_lanes_before_its_own() {
    let mut world = small_cluster(256 << 10, 14, false);
    world.stop_clients().unwrap();
    set_policy(&mut world, "volatile-lru", "page:");
    write_pages(&mut world, 0..4500, "");
    world.wait(20_000);
    let tag = tag_of_first_lane(&world);
    write_pages(&mut world, 0..BURST, &tag);
    let is_gone =
        |page: &usize| request(&mut world, &["EXISTS", &format!("page:{tag}{page}")]) == ":0";
    assert_eq!((0..BURST).filter(is_gone).count(), 0);
}

/// That is more than a lane has in a full cache, and less than it may have.
const BURST: usize = 100;

#[test]
fn a_full_cache_that_has_lost_two_hosts_makes_room_to_rebuild_two_more() {
    let mut world = full_cache(9);
    for _ in 0..2 {
        world.kill(&[0, 1]);
        world.wait(40_000);
        assert!(!world.map().stripes.iter().any(crate::checks::is_short));
    }
}

#[test]
fn a_cache_with_no_spare_host_left_keeps_its_pages() {
    let mut world = small_cluster(128 << 10, 14, false);
    world.stop_clients().unwrap();
    set_policy(&mut world, "volatile-lru", "page:");
    write_pages(&mut world, 0..1000, "");
    let before = count_pages(&mut world, 1000);
    world.kill(&[0, 1]);
    world.wait(40_000);
    assert_eq!(count_pages(&mut world, 1000), before);
}

#[test]
fn a_cache_is_not_emptied_for_room_that_the_other_keys_take_anyway() {
    let mut world = cluster("3+2", 8, |it| {
        it.network.latency = millis(1);
        it.layout.stripes = 16;
        it.memory_bytes = Some(128 << 10);
    });
    world.stop_clients().unwrap();
    let mut rng = SimRng::new(1);
    let mut is_stored = |number: &usize| {
        let words = ["SET", &format!("session:{number}"), &letters(&mut rng, 100)];
        request(&mut world, &words) == "+OK"
    };
    let sessions = (0..).take_while(&mut is_stored).count();
    for number in 0..sessions / 10 {
        assert_eq!(request(&mut world, &["DEL", &format!("session:{number}")]), ":1");
    }
    set_policy(&mut world, "volatile-lru", "page:");
    write_pages(&mut world, 0..50, "");
    world.kill(&[0, 1]);
    world.wait(40_000);
    // A few lanes happen to have enough pages to give the room.
    let kept = count_pages(&mut world, 50);
    assert!(kept > 25, "{kept}");
}

fn count_pages(world: &mut World, pages: usize) -> usize {
    (0..pages).filter(|it| request(world, &["EXISTS", &format!("page:{it}")]) == ":1").count()
}

/// A cache of so many hosts at 3+2, which has been given 3,500 pages and is full.
fn full_cache(hosts: usize) -> World {
    let mut world = cluster("3+2", hosts, |it| {
        it.network.latency = millis(1);
        it.layout.stripes = 18;
        it.memory_bytes = Some(128 << 10);
    });
    world.stop_clients().unwrap();
    set_policy(&mut world, "volatile-lru", "page:");
    write_pages(&mut world, 0..3500, "");
    world
}

#[test]
fn a_cache_with_one_spare_host_makes_room_for_one_rebuild() {
    let mut world = full_cache(8);
    world.kill(&[0, 1]);
    world.wait(40_000);
    world.kill(&[0]);
    world.wait(40_000);
    assert!(!world.map().stripes.iter().any(crate::checks::is_short));
}

#[test]
fn each_lost_host_has_its_own_time_to_be_replaced() {
    let mut world = full_cache(9);
    world.kill(&[0]);
    world.wait(40_000);
    // Reading every page would outlast the 15 s.
    let sample = |world: &mut World| {
        let is_kept = |it: &usize| request(world, &["EXISTS", &format!("page:{it}")]) == ":1";
        (0..3500).step_by(10).filter(is_kept).count()
    };
    let before = sample(&mut world);
    world.kill(&[0]);
    world.wait(12_000);
    assert_eq!(sample(&mut world), before);
    world.wait(30_000);
    assert!(sample(&mut world) < before);
}
