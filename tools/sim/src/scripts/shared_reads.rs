//! Many clients of a gateway read one key, while another writes it at its node.

use probes::Rule;

use super::{cluster, play_seeds};
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::time::millis;
use crate::world::World;

const READERS: usize = 12;

pub struct Reader {
    client: DirectClient,
    /// While it waits, the highest count that anybody had been told when it asked.
    floor: Option<u64>,
}

impl Reader {
    /// Readers at a gateway or a front.
    pub fn crowd_at(world: &mut World, server: ActorId) -> Vec<Self> {
        let connect = |_| DirectClient::connect_to(world, server);
        (0..READERS).map(connect).map(|client| Self { client, floor: None }).collect()
    }
}

fn cluster_with_readers() -> (World, String, Vec<Reader>) {
    let mut world = cluster("3+2", 7, |it| it.network.latency = millis(1));
    world.stop_clients().unwrap();
    world.add_gateway();
    let key = world.key_at(0);
    assert_eq!(DirectClient::connect(&mut world, &key).ask(&mut world, &["INCR", &key]), ":1\r\n");
    let readers = Reader::crowd_at(&mut world, ActorId::GATEWAY);
    (world, key, readers)
}

fn draw_fault(world: &World, server: ActorId, rng: &mut SimRng) -> Fault {
    let owner = world.holder(0);
    match rng.between(0, 3) {
        0 => Fault::Reset(server, owner),
        1 => Fault::Stall(vec![owner], vec![server], rng.millis(5, 80)),
        2 => Fault::Pause(vec![owner], rng.millis(5, 600)),
        _ => Fault::Pause(vec![server], rng.millis(5, 600)),
    }
}

/// Returns how many reads have been answered.
pub fn play(
    world: &mut World,
    key: &str,
    readers: &mut [Reader],
    seed: u64,
    has_faults: bool,
) -> u64 {
    let (mut rng, mut highest, mut answers) = (SimRng::new(seed), 1, 0);
    let mut writer = DirectClient::connect(world, key);
    for step in 0..6000 {
        world.run_until(world.network.now + rng.micros(100, 900)).unwrap();
        match step % 1000 {
            _ if has_faults && (step == 3100) => {
                world.end_all(&[world.holder(0)], MachineState::Stopped)
            }
            500 if has_faults => world.inject(draw_fault(world, readers[0].client.owner, &mut rng)),
            // The key's owner may have changed.
            0 | 250 | 750 => writer = DirectClient::connect(world, key),
            _ => {}
        }
        let written = writer.take_replies(world);
        let counts = written.lines().filter_map(|line| line.strip_prefix(':')?.parse().ok());
        highest = counts.fold(highest, u64::max);
        if step % 8 == 0 {
            world.network.write(writer.socket, format!("INCR {key}\r\n").as_bytes());
        }
        for reader in &mut *readers {
            let reply = reader.client.take_replies(world);
            // A simulated node stalls now and then, and rolls back the request that it was running.
            if reply.starts_with("-ERR the request needed over 25 ms") {
                reader.client.send_and_forget(world, &["GET", key]);
            } else if let Some(floor) = reader.floor.take_if(|_| !reply.is_empty()) {
                let count = reply.lines().nth(1).and_then(|it| it.parse().ok()).expect(&reply);
                assert!(count >= floor, "a stale read: {count} after {floor}");
                highest = highest.max(count);
                answers += 1;
            } else if reader.floor.is_none() && (step < 5800) && rng.chance(0.5) {
                reader.client.send_and_forget(world, &["GET", key]);
                reader.floor = Some(highest);
            }
        }
    }
    world.wait(2000);
    for reader in readers.iter().filter(|reader| reader.floor.is_some()) {
        assert!(reader.client.take_replies(world).starts_with('$'), "a read is never answered");
    }
    assert!(highest > 100, "the key has hardly been written");
    answers
}

/// How many reads the owner of `key` has run.
pub fn reads_run(world: &mut World, key: &str) -> u64 {
    let info = DirectClient::connect(world, key).ask(world, &["INFO", "commandstats"]);
    let calls = info.split_once("cmdstat_get:calls=").and_then(|(_, rest)| rest.split_once(','));
    calls.expect(&info).0.parse().unwrap()
}

#[test]
fn no_shared_read_is_stale_or_left_unanswered_through_faults() {
    play_seeds(0..6, |seed| {
        let (mut world, key, mut readers) = cluster_with_readers();
        assert!(play(&mut world, &key, &mut readers, seed, true) > 1000);
    });
}

#[test]
fn a_node_runs_far_fewer_reads_of_a_hot_key_than_a_gateway_answers() {
    let (mut world, key, mut readers) = cluster_with_readers();
    let answers = play(&mut world, &key, &mut readers, 0, false);
    let runs = reads_run(&mut world, &key);
    assert!(3 * runs < answers, "{runs} runs for {answers} answers");
}

#[test]
#[should_panic(expected = "a stale read")]
fn a_read_must_not_ride_with_a_request_that_has_left() {
    probes::plant_bug(Some(Rule::RideOnlyUnsent));
    no_shared_read_is_stale_or_left_unanswered_through_faults();
}
