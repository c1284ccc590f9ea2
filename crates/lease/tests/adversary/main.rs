//! Tests the lease rules in isolation, under far more changes of holder than the simulator's
//! clusters see.

mod world;

use probes::Rule;
use stripewell_lease::LeaseMode;
use world::{StaleRead, World};

const SEEDS: u64 = 4000;
const STEPS: usize = 1000;

fn run(seed: u64, mode: LeaseMode) -> Result<World, StaleRead> {
    let mut world = World::new(seed, mode);
    (0..STEPS).try_for_each(|_| world.step()).map(|()| world)
}

fn assert_no_stale_read(mode: LeaseMode) {
    let (mut served, mut served_by_successors) = (0, 0);
    for seed in 0..SEEDS {
        let world = run(seed, mode).unwrap_or_else(|_| panic!("seed {seed} gave a stale read"));
        served += world.served;
        served_by_successors += world.served_by_successors;
    }
    assert!(served_by_successors > served / 4, "{served_by_successors} of {served}");
}

#[test]
fn no_owner_serves_after_its_successor_while_clocks_keep_within_a_sixth() {
    assert_no_stale_read(LeaseMode::Timed);
}

#[test]
fn no_owner_serves_after_its_successor_on_any_clocks_if_each_request_is_confirmed() {
    assert_no_stale_read(LeaseMode::ConfirmEachRequest);
}

#[test]
fn dropping_any_rule_of_the_leases_gives_a_stale_read() {
    for &rule in Rule::OF_LEASES {
        probes::plant_bug(Some(rule));
        let caught_by = (0..SEEDS).find(|&seed| run(seed, LeaseMode::Timed).is_err());
        println!("{rule:?} is caught by seed {caught_by:?}");
        assert!(caught_by.is_some(), "nothing came of dropping {rule:?}");
    }
}
