//! Random histories in which the cluster is split, each side has a controller, and the store is set back.
//!
//! `HISTORIES` says how many to play for each code, and `HISTORY=K,M,SEED` logs one.

use std::collections::BTreeMap;

use cluster::ErasureCode;
use controller::AdminRequest;

use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::clients::LoadLevel;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::scripts::cluster;
use crate::time::millis;
use crate::world::World;

const CONTROLLERS: [ActorId; 2] = [ActorId::Controller(0), ActorId::Controller(1)];

fn cut(world: &mut World, rejects: bool, ones: &[ActorId], others: &[ActorId], ms: u64) {
    if rejects {
        return world.inject(Fault::Reject(ones.to_vec(), others.to_vec(), millis(ms)));
    }
    world.inject(Fault::Stall(ones.to_vec(), others.to_vec(), millis(ms)));
    world.inject(Fault::Stall(others.to_vec(), ones.to_vec(), millis(ms)));
}

/// One node crosses from side to side, one may be drained, one may die, and all the others may be restarted.
/// That is one failure at most, so every key must be served again with no operator.
fn play(code: ErasureCode, seed: u64, has_forked: &mut bool) {
    let mut rng = SimRng::new(seed);
    let (count, keeps_lanes) = (code.width() + rng.between(2, 5), rng.chance(0.5));
    let mut world = cluster("4+2", count, |it| {
        it.controllers = 2;
        it.store_latency = millis(5);
        it.keeps_lanes = keeps_lanes;
        it.layout.code = code;
        it.layout.stripes = rng.between(1, 4) as u16;
    });
    world.set_load_level(LoadLevel::Trickle);
    world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
    world.wait(rng.between(1000, 1100) as u64);
    let mut nodes = Vec::from_iter((0..count).map(|it| ActorId::Node(NodeAddress(it))));
    nodes.sort_by_cached_key(|_| rng.between(0, 1 << 20));
    let (before, rejects, border) = (world.map(), rng.chance(0.6), rng.between(3, count - 2));
    let near = [&nodes[1..border], &CONTROLLERS[..1]].concat();
    let far = [&nodes[border..], &CONTROLLERS[1..]].concat();
    if rng.chance(0.3) {
        let address = rng.pick(&nodes).address(PortKind::Client);
        world.inject(Fault::AdminRequest(AdminRequest::Drain { address }));
        world.wait(rng.between(20, 300) as u64);
    }
    let [stay_ms, alone_ms, meet_ms] = [(); 3].map(|()| rng.between(50, 1500) as u64);
    cut(&mut world, rejects, &near, &far, stay_ms + alone_ms + 7000);
    cut(&mut world, rejects, &nodes[..1], &far, stay_ms + alone_ms + meet_ms);
    world.wait(stay_ms);
    cut(&mut world, rejects, &nodes[..1], &near, alone_ms + 7000);
    world.wait(alone_ms);
    world.inject(Fault::End(CONTROLLERS[0], MachineState::Stopped));
    world.wait(20);
    let lost = world.map();
    world.inject(Fault::SetStoreBack(Some(before.version())));
    world.inject(Fault::Start(CONTROLLERS[1]));
    let crosses_empty = rng.chance(0.3);
    if crosses_empty {
        world.inject(Fault::End(nodes[0], MachineState::PoweredOff));
        world.inject(Fault::Start(nodes[0]));
    }
    for _ in 0..60 {
        world.wait(100);
        *has_forked |= !world.map().descends_from(&lost) && !lost.descends_from(&world.map());
    }
    if !crosses_empty && rng.chance(0.7) {
        let doomed = nodes.swap_remove(rng.between(0, count - 1));
        world.inject(Fault::End(doomed, MachineState::PoweredOff));
    }
    if keeps_lanes && rng.chance(0.4) {
        nodes.iter().for_each(|&it| world.inject(Fault::End(it, MachineState::Stopped)));
        nodes.iter().for_each(|&it| world.inject(Fault::Start(it)));
    }
    world.wait(3000);
    let has_recovered = |it: &mut World| crate::checks::recovered(&it.map(), &it.processes);
    world.run_to(millis(60_000), has_recovered).unwrap();
    assert!(world.map().stripes.iter().all(|it| !it.halted), "a stripe stays halted");
    world.audit().unwrap();
    world.workload.keys.iter().for_each(|key| world.check_history(key).unwrap());
}

#[test]
fn every_split_heals_though_the_store_is_set_back() {
    if let Ok(history) = std::env::var("HISTORY") {
        let numbers = Vec::from_iter(history.split(',').map(|it| it.parse::<u64>().unwrap()));
        let code = ErasureCode { k: numbers[0] as u8, m: numbers[1] as u8 };
        return crate::traced(tracing::Level::INFO, || play(code, numbers[2], &mut false));
    }
    let histories = std::env::var("HISTORIES").map_or(20, |it| it.parse().unwrap());
    let mut failures = BTreeMap::new();
    for (k, m) in [(2, 1), (2, 2), (3, 2), (3, 3), (4, 2), (6, 2)] {
        let (mut forks, earlier) = (0, failures.len());
        for seed in 0..histories {
            let mut has_forked = false;
            let play = || play(ErasureCode { k, m }, seed, &mut has_forked);
            failures.extend(crate::run::catch_panic(play).err().map(|it| ((k, m, seed), it)));
            forks += u64::from(has_forked);
        }
        println!("{k}+{m}: {forks} of {histories} forked, {} failed", failures.len() - earlier);
    }
    failures.iter().for_each(|(history, failure)| println!("{history:?}: {failure:.250}"));
    assert_eq!(failures.len(), 0);
}
