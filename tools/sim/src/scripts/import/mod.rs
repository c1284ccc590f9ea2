//! Live imports under random faults: of nodes, of the workers that feed them, and of the source.
//!
//! The nodes, the controller and the `import` crate are real. The source is a model, and so is the loop that
//! `mover` runs on sockets.

mod source;
mod worker;

use std::collections::{BTreeMap, BTreeSet};

use cluster::{HashSlot, ImportJob, ImportPhase, ImportSource, MapVersion, SourceShard};
use commands::slot_of;
use controller::AdminRequest;
use import::{Inspection, PartTable};
use probes::{Rule, plant_bug};
use resp::RespReply;

use self::source::{KeyState, ModelSource};
use self::worker::{LaneConns, ModelWorker};
use super::cluster;
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::time::millis;
use crate::world::World;

const SEEDS: u64 = 40;
/// The shards meet inside a lane, so that one lane has two parts.
const SHARD_SLOTS: [(u16, u16); 2] = [(0, 5999), (6000, HashSlot::COUNT - 1)];

fn start(seed: u64) -> World {
    let mut world = cluster("4+2", 7, |it| {
        it.keeps_lanes = seed.is_multiple_of(2);
        it.controllers = 1;
        it.network.latency = millis(1);
    });
    world.stop_clients().unwrap();
    let shard = |(first, last)| SourceShard::new(vec![first..=last], vec!["source:1".into()]);
    let shards = SHARD_SLOTS.map(shard).into();
    let source = ImportSource {
        address: "source:1".into(),
        is_cluster: true,
        shards,
        sealed_login: Vec::new(),
    };
    let (began, phase) = (MapVersion::default(), ImportPhase::Checking);
    let job = ImportJob {
        id: 7,
        began,
        revision: 0,
        phase,
        retries: 0,
        source,
        switch: Default::default(),
    };
    world.repeat_admin_request(&AdminRequest::SetImport(job.into())).unwrap();
    advance(&mut world, ImportPhase::Following);
    world
}

fn job(world: &World) -> ImportJob {
    world.map().settings.import.clone().unwrap()
}

fn advance(world: &mut World, phase: ImportPhase) {
    let next = ImportJob { phase, revision: job(world).revision + 1, ..job(world) };
    world.repeat_admin_request(&AdminRequest::SetImport(next.into())).unwrap();
    world.wait(20);
}

/// Strikes the stripe, if it has got over the last fault.
fn strike(world: &mut World, rng: &mut SimRng) {
    let map = world.map();
    // The map does not show a death at once, least of all while the controller is being restarted.
    let is_sound =
        |(_, it): &(u8, cluster::Holder)| it.whole && world.processes.address_of(it.node).is_some();
    let is_calm = map.stripes[0].placed().filter(is_sound).count() == 6;
    if !is_calm {
        return;
    }
    let victim = world.holder(rng.between(0, 5) as u8);
    match rng.between(0, 3) {
        0 => world.restart_all(&[victim]),
        1 => world.inject(Fault::Pause(vec![victim], rng.millis(5, 1500))),
        2 => {
            world.inject(Fault::End(victim, MachineState::PoweredOff));
            world.wait(rng.between(0, 900) as u64);
            world.inject(Fault::Start(victim));
        }
        _ => world.restart_all(&[ActorId::Controller(0)]),
    }
}

/// What ordinary commands show of the keys, once the lanes are open.
fn contents(world: &mut World, keys: impl Iterator<Item = String>) -> BTreeMap<String, KeyState> {
    let read = |key: String| {
        let client = DirectClient::connect(world, &key);
        let mut number = |words: &[&str]| {
            let reply = client.ask_briefly(world, words, millis(30));
            assert!(!reply.starts_with('-') && !reply.is_empty(), "{words:?} got {reply:?}");
            reply.lines().last()?.trim_start_matches(':').parse::<u64>().ok()
        };
        let state = KeyState {
            count: number(&["HGET", &key, "count"])?,
            expires_at_ms: number(&["PEXPIRETIME", &key]),
        };
        Some((key, state))
    };
    keys.filter_map(read).collect()
}

/// Imports both shards through faults, cuts over, and returns whether the lanes hold just what the source does.
fn imports_exactly(seed: u64) -> bool {
    imports_exactly_from(seed, |source| source)
}

/// The same, from sources that have been through `adapt`.
fn imports_exactly_from(seed: u64, adapt: fn(ModelSource) -> ModelSource) -> bool {
    let (mut world, mut rng) = (start(seed), SimRng::new(seed));
    let mut sources =
        SHARD_SLOTS.map(|(first, last)| adapt(ModelSource::new(first..=last, rng.fork())));
    // Each shard has two workers, as when one has been replaced and does not know it.
    let mut workers = [0, 1, 0, 1].map(|shard| ModelWorker::new(shard, rng.fork()));
    for _ in 0..150 {
        let index = rng.weighted(&[(0, 8), (1, 8), (2, 1), (3, 1)]);
        let (worker, source) = (&mut workers[index], &mut sources[index % 2]);
        source.write_some();
        match rng.between(0, 39) {
            0..=2 => strike(&mut world, &mut rng),
            3..=4 => worker.restart(),
            5 => source.fail_over(),
            _ => {}
        }
        worker.step(&mut world, source, rng.chance(0.15));
    }

    world.wait(3000);
    for (worker, source) in workers.iter_mut().zip(&mut sources) {
        // A fault on a detour has the shard copied anew, which would hide what the detours had got wrong.
        for _ in 0..if source.has_odd_writes { 60 } else { 0 } {
            (0..rng.between(0, 4)).for_each(|_| source.write_some());
            worker.step(&mut world, source, false);
        }
        source.extend_every_key();
        // Only a planted bug keeps a worker from catching up.
        if !(0..500).any(|_| worker.step(&mut world, source, false)) {
            return false;
        }
    }
    advance(&mut world, ImportPhase::CuttingOver);
    let refusal = DirectClient::connect(&mut world, "key").ask_briefly(
        &mut world,
        &["GET", "key"],
        2 * cluster::timeouts::REQUEST_HOLD_TIMEOUT,
    );
    assert!(refusal.starts_with("-LOADING"), "{refusal}");
    advance(&mut world, ImportPhase::WayBack);
    let expected = BTreeMap::from_iter(sources.iter().flat_map(ModelSource::contents));
    assert!(!expected.is_empty());
    contents(&mut world, sources.iter().flat_map(|source| source.keys().to_vec())) == expected
}

#[test]
fn an_import_is_exact_whatever_fails_on_either_side() {
    super::play_seeds(0..SEEDS, |seed| assert!(imports_exactly(seed)));
}

#[test]
fn an_import_is_exact_though_commands_cannot_be_replayed() {
    super::play_seeds(0..SEEDS, |seed| {
        assert!(imports_exactly_from(seed, ModelSource::with_odd_writes));
    });
}

#[test]
fn each_rule_of_an_import_is_needed() {
    for rule in [Rule::ImportChecksMark, Rule::ImportChecksLineage, Rule::ImportHoldsExpiry] {
        plant_bug(Some(rule));
        assert!(!(0..5 * SEEDS).all(imports_exactly), "no seed misses {}", rule.name());
    }
}

/// Clients write through faults after the cut-over. Each part must then either list every key that was
/// written, or admit that it has no log. Returns whether all do.
fn logs_miss_no_change(seed: u64) -> bool {
    let (mut world, mut rng) = (start(seed), SimRng::new(seed));
    advance(&mut world, ImportPhase::CuttingOver);
    let tables = [0, 1].map(|shard| PartTable::new(&world.map(), &job(&world), shard));
    let (parts, mut conns) =
        (Vec::from_iter(tables.iter().flat_map(PartTable::parts).copied()), LaneConns::default());
    for &part in &parts {
        conns.ask(&mut world, part, &part.request("TRACK", &["basis"]), |_| ());
    }
    advance(&mut world, ImportPhase::WayBack);
    // The lane leaves, is written to elsewhere, and comes back to a process that still has its log.
    if seed.is_multiple_of(3) {
        world.inject(Fault::Pause(vec![world.holder(0)], millis(2500)));
    }
    let mut written = BTreeSet::new();
    for number in 0..40 {
        if rng.chance(0.08) {
            strike(&mut world, &mut rng);
        }
        let key = format!("key:{number}");
        let reply = DirectClient::connect(&mut world, &key).ask_briefly(
            &mut world,
            &["SET", &key, "new"],
            millis(100),
        );
        written.extend((reply == "+OK\r\n").then_some(key.into_bytes()));
    }
    world.wait(3000);
    let part_of =
        |key: &[u8]| tables.iter().find_map(|it| Some(it.parts()[it.index_of(slot_of(key))?]));
    parts.iter().all(|&part| {
        let inspection = conns.ask(&mut world, part, &part.inspect(), Inspection::parse).unwrap();
        let listed = |reply: &RespReply<'_>| {
            let keys =
                reply.as_array()?[1].as_array()?.iter().map(|key| key.as_bytes().unwrap().to_vec());
            Some(BTreeSet::from_iter(keys))
        };
        let listed = conns.ask(&mut world, part, &part.request("CHANGES", &["basis", "0"]), listed);
        assert_eq!(listed.is_some(), inspection.basis == b"basis");
        listed.is_none_or(|listed| {
            written.iter().all(|key| part_of(key) != Some(part) || listed.contains(key))
        })
    })
}

#[test]
fn a_log_for_the_way_back_lists_every_change_or_is_dropped() {
    super::play_seeds(0..SEEDS, |seed| assert!(logs_miss_no_change(seed)));
    plant_bug(Some(Rule::ChangeLogKeepsGeneration));
    assert!(!(0..5 * SEEDS).all(logs_miss_no_change));
}
