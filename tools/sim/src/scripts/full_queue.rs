//! A worker drains a queue in a cluster that is full, while a producer takes every byte that it can.

use std::collections::BTreeSet;

use cluster::CompressionMode;

use super::long_requests::await_reply;
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::scripts::cluster;
use crate::time::millis;
use crate::world::World;

const JOBS: usize = 2000;
const BATCH: usize = 20;

struct FullQueue {
    world: World,
    client: DirectClient,
}

fn small_cluster(memory_bytes: u64) -> World {
    let mut world = cluster("3+2", 7, |it| {
        it.memory_bytes = Some(memory_bytes);
        it.layout.stripes = 14;
        it.keys = 1;
        it.network.latency = millis(1);
        it.network.buffer_bytes = 1 << 20;
        it.compression = CompressionMode::None;
    });
    world.set_load_level(LoadLevel::Idle);
    world
}

impl FullQueue {
    fn new() -> Self {
        let mut world = small_cluster(1 << 20);
        let client = DirectClient::connect(&mut world, "jobs");
        let mut queue = Self { world, client };
        queue.ask("XGROUP CREATE jobs workers 0 MKSTREAM");
        let jobs = (1..=JOBS).map(|id| words(&format!("XADD jobs {id}-1 job {id}")));
        client.exchange(&mut queue.world, jobs, "-1\r\n", JOBS);
        queue.world.fill_with_ballast().unwrap();
        queue
    }

    fn ask(&mut self, request: &str) -> String {
        self.client.ask(&mut self.world, &Vec::from_iter(request.split(' ')))
    }

    /// Writes short keys to the queue's lane until they are refused. Returns how many were taken.
    fn produce(&mut self, round: usize) -> usize {
        let mut taken = 0;
        for batch in 0..100 {
            let sets = (0..20).map(|it| words(&format!("SET {{jobs}}{round}.{batch}.{it} v")));
            self.client.send_pipeline(&mut self.world, sets);
            self.world.wait(200);
            match self.client.take_replies(&mut self.world).matches("+OK").count() {
                0 => break,
                count => taken += count,
            }
        }
        taken
    }

    /// Takes a batch and acknowledges it. That frees no job, so nothing but the overdraft makes room.
    fn work(&mut self) {
        let jobs =
            self.ask(&format!("XREADGROUP GROUP workers worker COUNT {BATCH} STREAMS jobs >"));
        let ids = Vec::from_iter(jobs.lines().filter(|line| line.ends_with("-1")));
        assert_eq!(ids.len(), BATCH, "{jobs}");
        assert_eq!(
            self.ask(&format!("XACK jobs workers {}", ids.join(" "))),
            format!(":{BATCH}\r\n")
        );
    }
}

pub(super) fn words(request: &str) -> Vec<String> {
    request.split(' ').map(String::from).collect()
}

#[test]
fn a_producer_cannot_take_the_room_that_a_full_cluster_lends_to_a_worker() {
    let mut queue = FullQueue::new();
    for round in 0..JOBS / BATCH {
        queue.produce(round);
        queue.work();
    }
    queue.world.audit().unwrap();
}

#[test]
fn a_lane_with_an_overdraft_grows_again_once_other_lanes_have_shrunk() {
    let mut queue = FullQueue::new();
    queue.produce(0);
    queue.work();
    assert!(queue.produce(1) < 10);
    for tag in (0..200).map(|number| format!("{{ballast{number}}}")) {
        let lane_of = |key: &str| queue.world.map().lane_of(commands::slot_of(key.as_bytes()));
        if lane_of(&tag) != lane_of("jobs") {
            let deletes = (0..100).map(|it| words(&format!("DEL {tag}{it}")));
            DirectClient::connect(&mut queue.world, &tag).exchange(
                &mut queue.world,
                deletes,
                ":",
                100,
            );
        }
    }
    queue.world.wait(5000);
    assert!(queue.produce(2) > 100);
}

#[test]
fn every_key_of_a_full_cluster_can_be_given_an_expiry() {
    const KEYS: usize = 136;
    // A lane may always keep 1 KiB of holes, so its part of the allowance must be more than that.
    let mut world = small_cluster(4 << 20);
    DirectClient::fill_every_lane(&mut world, KEYS, &"v".repeat(1500));
    world.fill_with_ballast().unwrap();
    let mut replies = String::new();
    for tag in DirectClient::tag_of_every_lane(&world) {
        let client = DirectClient::connect(&mut world, &tag);
        let expire = |key| words(&format!("EXPIRE {tag}{key} 9999"));
        client.send_pipeline(&mut world, (0..KEYS).map(expire));
        let mut first_replies = String::new();
        while first_replies.lines().count() < KEYS {
            world.wait(50);
            first_replies += &client.take_replies(&mut world);
        }
        for (key, reply) in first_replies.split_inclusive('\n').enumerate() {
            // The simulated stopwatch jumps at random, so any request can run out of time. Such a one is sent once more.
            if reply.contains("25 ms of CPU time") {
                client.send_pipeline(&mut world, [expire(key)].into_iter());
                replies += &await_reply(&mut world, client);
                replies += "\r\n";
            } else {
                replies += reply;
            }
        }
    }
    let refused = Vec::from_iter(replies.lines().filter(|&line| line != ":1"));
    assert!(refused.is_empty(), "{} keys got {}", refused.len(), refused[0]);
    world.audit().unwrap();
}

/// The ballast's keys are too short for all to get an expiry.
#[test]
fn expiries_that_cannot_fit_do_not_wait_in_every_lane() {
    const KEYS: usize = 300;
    let FullQueue { mut world, .. } = FullQueue::new();
    let (map, mut lanes) = (world.map(), BTreeSet::new());
    let (mut stalls, mut refusals) = (0, 0);
    let tags = (0..200).map(|number| format!("{{ballast{number}}}"));
    let tags = Vec::from_iter(tags.filter(|tag| {
        let lane = map.lane_of(commands::slot_of(tag.as_bytes()));
        map.owner(lane).node == map.owner(map.slots[0].lane).node && lanes.insert(lane)
    }));
    let client = DirectClient::connect(&mut world, &tags[0]);
    for number in 0..KEYS {
        for key in tags.iter().map(|tag| format!("{tag}{number}")) {
            let (began, mut reply) = (world.network.now, String::new());
            client.send_and_forget(&mut world, &["EXPIRE", &key, "9999"]);
            while !reply.ends_with('\n') {
                world.wait(5);
                reply += &client.take_replies(&mut world);
            }
            stalls += usize::from(world.network.now - began > millis(900));
            refusals += usize::from(reply.starts_with("-OOM"));
        }
    }
    assert!(refusals > 50 && stalls <= 1, "{refusals} were refused, and {stalls} stalled");
}
