//! Tests the lease rules in isolation, under far more changes of holder than the simulator's
//! clusters see.

mod controller;
mod scripts;
mod world;

use probes::Rule;
use stripewell_lease::LeaseMode;
use world::{Comebacks, StaleRead, World};

const SEEDS: u64 = 4000;
const STEPS: usize = 1000;

const NONE: Comebacks = Comebacks { restarts: false, returns: false };
const RESTARTS: Comebacks = Comebacks { restarts: true, returns: false };
const RETURNS: Comebacks = Comebacks { restarts: false, returns: true };
const BOTH: Comebacks = Comebacks { restarts: true, returns: true };

fn run(seed: u64, mode: LeaseMode, comebacks: Comebacks) -> Result<World, StaleRead> {
    let mut world = World::new(seed, mode, comebacks);
    (0..STEPS).try_for_each(|_| world.step()).map(|()| world)
}

fn assert_no_stale_read(mode: LeaseMode, comebacks: Comebacks) {
    let (mut served, mut by_successors, mut after_comebacks) = (0, 0, 0);
    for seed in 0..SEEDS {
        let world = run(seed, mode, comebacks);
        let world = world.unwrap_or_else(|_| panic!("seed {seed} gave a stale read"));
        served += world.served;
        by_successors += world.served_by_successors;
        after_comebacks += world.served_after_comebacks;
    }
    println!("{served} served, {by_successors} by successors, {after_comebacks} after comebacks");
    assert!(by_successors > served / 4);
    assert!(after_comebacks > served / 10 || !comebacks.any());
}

fn assert_stale_read_without(rule: Rule, comebacks: Comebacks) {
    probes::plant_bug(Some(rule));
    let caught_by = (0..SEEDS).find(|&seed| run(seed, LeaseMode::Timed, comebacks).is_err());
    println!("{rule:?} is caught by seed {caught_by:?}");
    assert!(caught_by.is_some(), "nothing came of dropping {rule:?}");
}

#[test]
fn no_owner_serves_after_its_successor_while_clocks_keep_within_a_sixth() {
    assert_no_stale_read(LeaseMode::Timed, NONE);
}

#[test]
fn no_owner_serves_after_its_successor_on_any_clocks_if_each_request_is_confirmed() {
    assert_no_stale_read(LeaseMode::ConfirmEachRequest, NONE);
}

#[test]
fn returns_give_no_stale_read() {
    assert_no_stale_read(LeaseMode::Timed, RETURNS);
}

#[test]
fn returns_and_restarts_give_no_stale_read() {
    assert_no_stale_read(LeaseMode::Timed, BOTH);
}

#[test]
fn returns_and_restarts_give_no_stale_read_on_any_clocks_if_each_request_is_confirmed() {
    assert_no_stale_read(LeaseMode::ConfirmEachRequest, BOTH);
}

#[test]
fn heirs_that_take_their_predecessors_word_give_no_stale_read() {
    for seed in 0..SEEDS {
        let mut world = World::new(seed, LeaseMode::Timed, BOTH);
        world.hands_over = true;
        let outcome = (0..STEPS).try_for_each(|_| world.step());
        assert!(outcome.is_ok(), "seed {seed} gave a stale read");
    }
}

/// In this seed an heir misses the map with a stand-in, and then sees its place given back.
#[test]
fn a_handover_past_a_stand_in_gives_no_stale_read() {
    assert!(run(186_772, LeaseMode::Timed, BOTH).is_ok());
}

#[test]
fn dropping_any_rule_of_the_leases_gives_a_stale_read() {
    for &rule in Rule::OF_LEASES {
        let is_of_layers = matches!(rule, Rule::OutwaitLayers | Rule::StandInGrantsNothing);
        assert_stale_read_without(rule, if is_of_layers { RETURNS } else { NONE });
    }
}

#[test]
fn a_restarted_holder_that_does_not_outwait_its_predecessors_grants_gives_a_stale_read() {
    assert_stale_read_without(Rule::OutwaitLayers, RESTARTS);
}
