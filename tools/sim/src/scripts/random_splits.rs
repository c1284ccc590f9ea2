//! Random histories in which the cluster is split, each side has a controller, and the store is set back.

use cluster::ErasureCode;

use super::contested_key::ContestedKey;
use super::{CONTROLLERS, cluster};
use crate::clients::LoadLevel;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::time::millis;
use crate::world::World;

/// One node crosses from side to side, one may be drained, one may die, and all the others may be restarted.
/// That is one failure at most, so every key must be served again with no operator.
fn play(code: &str, seed: u64) {
    let mut rng = SimRng::new(seed);
    let hosts = code.parse::<ErasureCode>().unwrap().width() + rng.between(2, 5);
    let keeps_lanes = rng.chance(0.5);
    let mut world = cluster(code, hosts, |it| {
        it.layout.stripes = rng.between(1, 4) as u16;
        it.store_latency = millis(5);
        it.keeps_lanes = keeps_lanes;
    });
    let mut key = ContestedKey::new(&mut world, 0);
    world.set_load_level(LoadLevel::Trickle);
    world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
    world.wait(rng.between(1000, 1100) as u64);
    let mut nodes = world.nodes_except(&[]);
    rng.shuffle(&mut nodes);
    let (before, border) = (world.map().version(), rng.between(3, hosts - 2));
    let part = if rng.chance(0.6) { World::reject } else { World::cut };
    let crosser = nodes[0];
    let near = [&nodes[1..border], &CONTROLLERS[..1]].concat();
    let far = [&nodes[border..], &CONTROLLERS[1..]].concat();
    if rng.chance(0.3) {
        world.begin_drain(rng.pick(&nodes));
        world.wait(rng.between(20, 300) as u64);
    }
    let [stay_ms, alone_ms, meet_ms] = [(); 3].map(|()| rng.between(50, 1500) as u64);
    part(&mut world, &near, &far, stay_ms + alone_ms + 7000);
    part(&mut world, &[crosser], &far, stay_ms + alone_ms + meet_ms);
    world.wait(stay_ms);
    part(&mut world, &[crosser], &near, alone_ms + 7000);
    world.wait(alone_ms);
    world.inject(Fault::End(CONTROLLERS[0], MachineState::Stopped));
    world.wait(20);
    world.inject(Fault::SetStoreBack(Some(before)));
    world.inject(Fault::Start(CONTROLLERS[1]));
    let crosses_empty = rng.chance(0.3);
    if crosses_empty {
        world.inject(Fault::End(crosser, MachineState::PoweredOff));
        world.inject(Fault::Start(crosser));
    }
    world.wait(5000);
    key.contest(&mut world);
    if !crosses_empty && rng.chance(0.7) {
        let doomed = nodes.swap_remove(rng.between(0, hosts - 1));
        world.inject(Fault::End(doomed, MachineState::PoweredOff));
    }
    if keeps_lanes && rng.chance(0.4) {
        world.restart_all(&nodes);
    }
    world.wait(3000);
    world.assert_heals();
    key.assert_is_kept(&mut world);
}

#[test]
fn every_split_heals_though_the_store_is_set_back() {
    for code in ["2+1", "3+1", "3+2", "4+3", "4+2", "6+2"] {
        for seed in 0..20 {
            println!("playing seed {seed} at {code}");
            play(code, seed);
        }
    }
}
