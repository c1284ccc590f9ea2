//! A stand-in whose node has no room for its lane, and so keeps only the pages that were read lately.

use cluster::{CompressionMode, ErasureCode, LaneId, StripeId};
use controller::AdminRequest;

use crate::actor::{ActorId, NodeAddress};
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::scripts::cluster;
use crate::state_dirs::{Filler, Tampering};
use crate::time::millis;
use crate::world::World;

const KEYS: usize = 200;
/// What the caches of a simulated node may take without borrowing.
const CACHE_BYTES: u64 = 8 << 10;

fn key(index: usize) -> String {
    format!("{{a}}{index}")
}

fn value(index: usize) -> String {
    format!("{index:-<1000}")
}

/// Returns the cluster, and the owner that has died. Each other node has room for a third of its lane.
fn cluster_without_room() -> (World, ActorId) {
    let mut world = cluster("3+2", 5, |it| {
        it.keeps_lanes = true;
        it.keys = 1;
        it.skew = millis(0);
        it.network.latency = millis(1);
        it.network.buffer_bytes = 1 << 20;
        it.compression = CompressionMode::None;
    });
    world.set_load_level(LoadLevel::Idle);
    let client = DirectClient::connect(&mut world, "{a}");
    (0..KEYS).for_each(|it| client.fill(&mut world, 1, |_| key(it), &value(it)));
    client.ask(&mut world, &["SET", "{a}brief", "x", "PX", "3000"]);
    for holder in world.holders(0..5) {
        let ActorId::Node(address) = holder else { unreachable!("a holder is a node") };
        if holder != client.owner {
            world.inject(Fault::FillTmpfs(address, Some(Filler::Leaving(64 << 10))));
        }
    }
    world.inject(Fault::End(client.owner, MachineState::Stopped));
    world.wait(5000);
    (world, client.owner)
}

fn read_every_key(world: &mut World) {
    let client = DirectClient::connect(world, "{a}");
    assert_eq!(client.ask(world, &["EXISTS", "{a}brief"]), ":0\r\n");
    for index in 0..KEYS {
        client.exchange(world, [vec!["GET".into(), key(index)]].into_iter(), &value(index), 1);
    }
}

fn decoded_bytes(world: &mut World) -> u64 {
    world.processes.nodes.values_mut().map(|it| it.node.stats().repair_done_bytes).sum()
}

#[test]
fn a_cache_is_emptied_though_keys_have_expired_and_its_lane_can_be_taken_back() {
    let (mut world, owner) = cluster_without_room();
    read_every_key(&mut world);
    let before = decoded_bytes(&mut world);
    read_every_key(&mut world);
    assert!(decoded_bytes(&mut world) - before > 900 * KEYS as u64, "the pages were kept");

    world.inject(Fault::Start(owner));
    world.wait(5000);
    assert_eq!(DirectClient::connect(&mut world, "{a}").owner, owner);
    read_every_key(&mut world);
}

#[test]
fn a_scrub_ends_and_mends_a_parity_beside_a_stand_in_that_is_only_a_cache() {
    let (mut world, _) = cluster_without_room();
    world.inject(Fault::Flip(LaneId { stripe: StripeId(0), place: 3 }));
    world.scrub().unwrap();
    let stats = Vec::from_iter(world.processes.nodes.values_mut().map(|it| it.node.stats()));
    assert_eq!(stats.iter().map(|it| it.damaged_parity_pages).sum::<u64>(), 1);
    let before = decoded_bytes(&mut world);
    read_every_key(&mut world);
    assert!(decoded_bytes(&mut world) - before > 900 * KEYS as u64, "the pages were kept");
}

/// Whether one request for the first `count` keys is answered.
fn reads_at_once(world: &mut World, count: usize) -> bool {
    let keys = Vec::from_iter((0..count).map(key));
    let mget = Vec::from_iter(["MGET"].into_iter().chain(keys.iter().map(String::as_str)));
    let client = DirectClient::connect(world, "{a}");
    (0..3).any(|_| client.ask_briefly(world, &mget, millis(2000)).contains(&value(count - 1)))
}

fn cached_bytes(world: &World) -> u64 {
    world.processes.nodes.values().flat_map(|it| it.node.lanes()).map(|it| it.cache_bytes).sum()
}

/// The slow scrub fills the cache too, and may bring some of the keys back before the second read does.
#[test]
fn a_read_that_is_larger_than_a_stand_ins_cache_borrows_its_nodes_room() {
    let (mut world, _) = cluster_without_room();
    assert!(reads_at_once(&mut world, 16), "the read has not finished");
    let before = decoded_bytes(&mut world);
    world.wait(3000);
    assert!(cached_bytes(&world) <= CACHE_BYTES, "the room was not given back");
    assert!(reads_at_once(&mut world, 16), "the read has not finished");
    assert!(decoded_bytes(&mut world) - before > 16_000, "the pages were kept");
}

/// The slow scrub never ends, so room that it kept would never be given back (journal/581).
#[test]
fn the_slow_scrub_keeps_none_of_the_room_that_a_read_has_borrowed() {
    let (mut world, _) = cluster_without_room();
    assert!(reads_at_once(&mut world, 16), "the read has not finished");
    world.wait(500);
    let before = decoded_bytes(&mut world);
    for _ in 0..400 {
        assert!(cached_bytes(&world) <= CACHE_BYTES, "the room was not given back");
        world.wait(100);
    }
    assert!(decoded_bytes(&mut world) - before > CACHE_BYTES, "no scrub has filled the cache");
}

/// A long read would otherwise meet a stall, and be rolled back for its time.
pub(crate) fn stop_stalling(world: &mut World) {
    let stopwatches = world.processes.nodes.values_mut().flat_map(|it| &mut it.stopwatch);
    stopwatches.for_each(|it| it.stop_stalling());
}

#[test]
fn a_read_that_is_larger_than_a_stand_ins_cache_and_its_tmpfs_finishes() {
    let (mut world, _) = cluster_without_room();
    stop_stalling(&mut world);
    assert!(reads_at_once(&mut world, 1), "no key is served");
    assert!(reads_at_once(&mut world, KEYS / 2), "the read has not finished");
    world.wait(3000);
    assert!(cached_bytes(&world) <= CACHE_BYTES, "the memory was not given back");
}

/// Two repairs use up the reserve of a full cluster, so that the third death's lanes fit in no node's memory.
#[test]
fn a_read_that_cannot_fit_a_stand_ins_memory_is_refused_and_its_keys_are_read_in_parts() {
    const KEYS_PER_LANE: usize = 64;
    let mut world = cluster("3+2", 7, |it| {
        it.memory_bytes = Some(512 << 10);
        it.layout.stripes = 7;
        it.keys = 1;
        it.network.latency = millis(1);
        it.network.buffer_bytes = 1 << 20;
        it.compression = CompressionMode::None;
    });
    world.set_load_level(LoadLevel::Idle);
    stop_stalling(&mut world);
    let tags = DirectClient::tag_of_every_lane(&world);
    for tag in &tags {
        let client = DirectClient::connect(&mut world, tag);
        client.fill(&mut world, KEYS_PER_LANE, |index| format!("{tag}{index}"), &value(0));
    }
    for victim in 0..3 {
        world.inject(Fault::End(ActorId::Node(NodeAddress(victim)), MachineState::Stopped));
        world.wait(15_000);
    }
    let is_cached = |tag: &&String| {
        let owner = world.map().owner(world.map().lane_of(commands::slot_of(tag.as_bytes())));
        owner.stand_in && !owner.whole
    };
    let tag = tags.iter().find(is_cached).expect("every lane has found room");
    let keys = Vec::from_iter((0..KEYS_PER_LANE).map(|index| format!("{tag}{index}")));
    let client = DirectClient::connect(&mut world, tag);
    let mut read = |keys: &[String]| {
        let mget = Vec::from_iter(["MGET"].into_iter().chain(keys.iter().map(String::as_str)));
        let mut replies = (0..5).map(|_| client.ask_briefly(&mut world, &mget, millis(2000)));
        replies.find(|reply| !reply.starts_with("-TRYAGAIN")).expect("the read has not finished")
    };
    let refusal = read(&keys);
    assert!(refusal.starts_with("-OOM") && refusal.contains("ask for less"), "{refusal:.80}");
    for part in keys.chunks(10) {
        assert_eq!(read(part).matches(&value(0)).count(), part.len());
    }
}

/// Writes to every lane in turn, well beyond what a node takes.
fn fill_up(world: &mut World) {
    let tags = DirectClient::tag_of_every_lane(world);
    let clients = Vec::from_iter(tags.iter().map(|tag| DirectClient::connect(world, tag)));
    for index in 0..40 {
        for (client, tag) in clients.iter().zip(&tags) {
            client.send_and_forget(world, &["SET", &format!("{tag}{index}"), &"-".repeat(200)]);
        }
        world.wait(100);
    }
}

/// A third and a fourth death leave too little room for heirs. No node may end with more lanes than it has room for.
/// Returns whether a stand-in was left without room. In some timings only parities are.
#[must_use]
fn check_room_after_four_deaths(latency_ms: u64, delay_ms: u64) -> bool {
    const MEMORY_BYTES: u64 = 192 << 10;
    let mut world = cluster("3+2", 9, |it| {
        it.memory_bytes = Some(MEMORY_BYTES);
        it.layout.stripes = 45;
        it.keys = 1;
        it.network.latency = millis(latency_ms);
        it.network.buffer_bytes = 1 << 20;
        it.compression = CompressionMode::None;
    });
    world.set_load_level(LoadLevel::Idle);
    fill_up(&mut world);
    for victims in [[0, 1], [2, 3]] {
        world.wait(delay_ms);
        for victim in victims.map(|it| ActorId::Node(NodeAddress(it))) {
            world.inject(Fault::End(victim, MachineState::Stopped));
        }
        world.wait(6000);
    }
    let map = world.map();
    let mut places = map.stripes.iter().flat_map(|it| &it.places);
    let has_cache = places.clone().flatten().any(|it| it.stand_in && !it.whole);
    assert!(has_cache || places.any(Option::is_none), "every lane has found room");
    for process in world.processes.nodes.values_mut() {
        let lanes = process.node.stats().lane_bytes;
        let bytes: u64 = lanes.iter().map(|&(_, bytes)| u64::from(bytes)).sum();
        assert!(
            bytes <= MEMORY_BYTES,
            "a node has {bytes} B of lanes, at {latency_ms} and {delay_ms} ms"
        );
    }
    has_cache
}

/// Whenever the nodes' statistics fall in the takeover, neither they nor the controller may give an heir's room
/// to a stand-in as well (journal/519).
#[test]
fn room_that_is_owed_to_an_heir_is_given_to_no_stand_in() {
    let timings = (0..550).step_by(50).flat_map(|it| [(20, it), (40, it)]);
    let with_cache =
        timings.filter(|&(latency, delay)| check_room_after_four_deaths(latency, delay));
    assert!(with_cache.count() >= 20, "too few runs have left a stand-in without room");
    // At these times, the controller plans by a report from the midst of the takeover.
    for (latency_ms, delay_ms) in [(5, 350), (15, 200), (15, 650)] {
        assert!(check_room_after_four_deaths(latency_ms, delay_ms));
    }
}

/// At these times, the node and the controller each find a different stand-in that fits (journal/580).
#[test]
fn a_node_and_the_controller_give_no_room_to_two_stand_ins() {
    assert!(check_room_after_four_deaths(2, 700));
}

/// At these times, a move ends just as the deaths hold up its takeover (journal/582).
#[test]
fn a_moved_lane_takes_its_room_before_its_takeover_ends() {
    for delay_ms in [175, 250, 750, 875] {
        assert!(check_room_after_four_deaths(30, delay_ms));
    }
}

/// A cluster at rest with no spare host, whose first stripe has lanes of about 50 KB, and any other of 5 KB.
fn cluster_without_a_spare(code: ErasureCode, stripes: u16) -> World {
    let mut world = cluster(&code.to_string(), code.width(), |it| {
        it.layout.stripes = stripes;
        it.keeps_lanes = true;
        it.keys = 1;
        it.skew = millis(0);
        it.network.latency = millis(1);
        it.network.buffer_bytes = 1 << 20;
        it.compression = CompressionMode::None;
    });
    world.set_load_level(LoadLevel::Idle);
    for tag in DirectClient::tag_of_every_lane(&world) {
        let is_long = world.map().lane_of(commands::slot_of(tag.as_bytes())).stripe == StripeId(0);
        let (client, count) =
            (DirectClient::connect(&mut world, &tag), if is_long { 50 } else { 5 });
        client.fill(&mut world, count, |index| format!("{tag}{index}"), &value(0));
    }
    set_repair_rate(&mut world, 1);
    world
}

fn set_repair_rate(world: &mut World, bytes_per_s: u64) {
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s }).unwrap();
}

/// Restarts the node of a parity that has no stand-in beside it, with room and with none of its lanes.
fn wipe_a_parity(world: &mut World) {
    let code = world.map().code;
    let mut parities = (code.k..code.k + code.m).map(|place| world.holder(place));
    let parity = parities.find(|&it| it != world.holder(0)).unwrap();
    let ActorId::Node(address) = parity else { unreachable!("a holder is a node") };
    world.inject(Fault::End(parity, MachineState::Stopped));
    world.inject(Fault::Tamper(address, Tampering::Remove));
    world.inject(Fault::FillTmpfs(address, None));
    world.inject(Fault::Start(parity));
    world.wait(2000);
}

fn is_repairing(world: &World, stripe: usize) -> bool {
    world.map().stripes[stripe].is_repairing()
}

/// The rebuild and the fill each need a lane from every source, which takes under 10 s at this rate (journal/592).
#[test]
fn a_new_parity_leaves_the_bandwidth_to_the_stand_in_that_it_waits_for() {
    for (k, m) in [(6, 2), (4, 2), (4, 3)] {
        let mut world = cluster_without_a_spare(ErasureCode { k, m }, 1);
        world.kill(&[0]);
        world.wait(2000);
        wipe_a_parity(&mut world);
        assert!(world.map().stripes[0].is_provisional(0) && is_repairing(&world, 0));
        set_repair_rate(&mut world, 10_000);
        world.wait(40_000);
        assert!(!is_repairing(&world, 0), "the parity is unfinished at {k}+{m}");
        world.scrub().unwrap();
        let mut nodes = world.processes.nodes.values_mut();
        assert!(nodes.all(|it| it.node.stats().damaged_parity_pages == 0));
    }
}

/// Two stripes with a new parity each, after 20 s of repair. The first stripe's stand-in is only a cache.
fn repair_beside_a_cache(has_bulk_connections: bool) -> World {
    let mut world = cluster_without_a_spare(ErasureCode { k: 4, m: 2 }, 2);
    for process in world.processes.nodes.values_mut() {
        process.bulk.refuses_connections = !has_bulk_connections;
    }
    world.kill(&[0]);
    for address in 0..6 {
        world.inject(Fault::FillTmpfs(NodeAddress(address), Some(Filler::Leaving(32 << 10))));
    }
    world.wait(2000);
    wipe_a_parity(&mut world);
    assert!(is_repairing(&world, 0) && is_repairing(&world, 1));
    set_repair_rate(&mut world, 10_000);
    world.wait(20_000);
    world
}

/// On the links a parity is filled only from the owners, so the first stripe's waits for good (journal/592).
#[test]
fn a_new_parity_that_waits_for_a_stand_in_holds_up_no_other_stripe() {
    let world = repair_beside_a_cache(false);
    assert!(!is_repairing(&world, 1), "the other stripe is unfinished");
    assert!(is_repairing(&world, 0), "the stand-in has found room");
}

#[test]
fn a_new_parity_is_filled_from_the_other_in_place_of_a_stand_in() {
    let mut world = repair_beside_a_cache(true);
    assert!(!is_repairing(&world, 0) && !is_repairing(&world, 1));
    world.scrub().unwrap();
    assert!(world.processes.nodes.values_mut().all(|it| it.node.stats().damaged_parity_pages == 0));
}
