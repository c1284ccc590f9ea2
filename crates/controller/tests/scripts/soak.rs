//! Whatever has happened, the controllers restore protection once it stops, and then change
//! nothing.

use cluster::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use status::*;
use stripewell_controller::*;

use crate::rig::ProcessState::{Killed, Paused, Running};
use crate::rig::*;

/// Nodes and controllers are numbered modulo how many there are.
#[derive(Clone, Copy, Debug)]
enum SoakEvent {
    Pause(usize),
    Resume(usize),
    Replace(usize),
    Join,
    Cut(usize, usize),
    Deafen(usize, usize),
    Heal,
    Drain(usize),
    HoldRebuilds(bool),
    PauseController(usize),
    RestartControllers,
    StoreDown(bool),
    SetStoreBack(usize),
}

fn event() -> impl Strategy<Value = SoakEvent> {
    (0..13, 0..1000usize, 0..1000usize, any::<bool>()).prop_map(|(kind, a, b, on)| match kind {
        0 => SoakEvent::Pause(a),
        1 => SoakEvent::Resume(a),
        2 => SoakEvent::Replace(a),
        3 => SoakEvent::Join,
        4 => SoakEvent::Cut(a, b),
        5 => SoakEvent::Deafen(a, b),
        6 => SoakEvent::Heal,
        7 => SoakEvent::Drain(a),
        8 => SoakEvent::HoldRebuilds(on),
        9 => SoakEvent::PauseController(a),
        10 => SoakEvent::RestartControllers,
        11 => SoakEvent::StoreDown(on),
        _ => SoakEvent::SetStoreBack(a),
    })
}

fn apply_event(event: SoakEvent, cluster: &mut TestCluster) {
    let alive: Vec<_> =
        (0..cluster.nodes.len()).filter(|&n| cluster.nodes[n].state != Killed).collect();
    let (node, seats) = (|n: usize| alive[n % alive.len()], cluster.controllers.len());
    match event {
        SoakEvent::Pause(n) => cluster.set([node(n)], Paused),
        SoakEvent::Resume(n) => cluster.set([node(n)], Running),
        SoakEvent::Replace(n) => {
            cluster.set([node(n)], Killed);
            cluster.restart(node(n));
        }
        SoakEvent::Join => cluster.join(),
        SoakEvent::Cut(a, b) => cluster.cut(node(a), node(b)),
        SoakEvent::Deafen(controller, n) => {
            cluster.controllers[controller % seats].deaf_to.insert(node(n));
        }
        SoakEvent::Heal => {
            cluster.heal();
            cluster.set(alive.iter().copied(), Running);
            for controller in &mut cluster.controllers {
                (controller.paused, controller.deaf_to) = Default::default();
            }
        }
        SoakEvent::Drain(n) => {
            let request = AdminRequest::Drain {
                address: cluster.nodes[node(n)].profile.client_address.clone(),
            };
            cluster.controllers[0].paused = false;
            cluster.admin_request(request);
        }
        SoakEvent::HoldRebuilds(held) => cluster.hold_rebuilds(held),
        SoakEvent::PauseController(controller) => {
            cluster.controllers[controller % seats].paused = true
        }
        SoakEvent::RestartControllers => {
            cluster.restart_controllers();
            cluster.add_controller();
        }
        SoakEvent::StoreDown(down) => cluster.store_is_down = down,
        SoakEvent::SetStoreBack(n) => {
            cluster.store = Some(cluster.stored[n % cluster.stored.len()].1.clone())
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn protection_returns_after_any_faults(
        (surplus, m, spare) in (1..4u8, 1..4u8, 0..12usize),
        events in prop::collection::vec((event(), prop_oneof![0..100u64, 0..2000u64, 0..12_000u64]), 1..24),
    ) {
        assert_protection_returns(ErasureCode { k: m + surplus, m }, spare, &events);
    }
}

/// Two of three votes go at once, so nothing can vouch for the third node's keys.
#[test]
fn protection_returns_after_most_nodes_are_replaced_at_once() {
    let events =
        [(SoakEvent::Pause(21), 0), (SoakEvent::Replace(43), 0), (SoakEvent::Replace(45), 0)];
    assert_protection_returns(ErasureCode { k: 2, m: 1 }, 0, &events);
}

/// Each event comes with the milliseconds that pass after it.
fn assert_protection_returns(code: ErasureCode, spare: usize, events: &[(SoakEvent, u64)]) {
    let nodes = code.width() + spare;
    let mut rig = TestCluster::new(BootstrapConfig {
        stripes: Some(24),
        pod_hosts: 7,
        ..crate::rig::bootstrap_config(code, nodes)
    });
    (0..nodes).for_each(|_| rig.join());
    rig.add_controller();
    rig.settle();
    for &(event, pause) in events {
        apply_event(event, &mut rig);
        rig.run(ms(pause));
    }

    for event in [SoakEvent::Heal, SoakEvent::HoldRebuilds(false), SoakEvent::StoreDown(false)] {
        apply_event(event, &mut rig);
    }
    rig.run(ms(12_000));
    let crashes = rig.nodes.iter().filter(|node| node.state == Killed).count();
    if rig.status().health == Health::Unavailable {
        assert!(crashes > 0, "data is lost though no node crashed");
        // Promise 4 lets a controller ask for this word only after such a loss.
        let may_be_unverified = 2 * crashes > nodes && crashes >= code.k.into();
        let unverified_keys = may_be_unverified.then_some(UnverifiedKeys::Keep);
        let list = LossList { unverified_keys, ..rig.list_loss() };
        rig.admin_request(AdminRequest::AcceptLoss(list));
    }
    rig.settle();
}
