//! What an owner shows while it can save nothing, every later owner shows too.

use probes::Rule;

use crate::fixture::{P, Q, TestStripe};
use crate::{NODE_P, NODE_Q};

/// The node of the first heir.
const HEIR: u64 = 5;

/// Checks that `holds` does, and only thanks to `rule`.
fn needs(rule: Rule, holds: fn() -> bool) {
    assert!(holds());
    probes::plant_bug(Some(rule));
    assert!(!holds(), "{rule:?} is not missed");
}

/// Lane 0's owner has written a 9, which has reached only P. Q is away.
fn with_a_torn_write() -> TestStripe {
    let mut stripe = TestStripe::new();
    stripe.stall(0, NODE_Q);
    stripe.write(0, 10, &[9]).unwrap();
    stripe.deliver();
    stripe.vacate(Q);
    stripe
}

#[test]
fn a_cut_that_was_shown_outlives_the_heir_and_the_only_parity_that_had_it() {
    needs(Rule::AskWitnesses, || {
        let mut stripe = with_a_torn_write();
        stripe.replace(&[0]);
        stripe.repair();
        assert_eq!(stripe.read(0, 10), 9);
        assert!(stripe.retract(HEIR));
        assert_eq!((stripe.read(0, 10), stripe.look_back(HEIR, 10)), (9, 9));

        stripe.end_vacancy(NODE_Q);
        stripe.replace(&[0, P]);
        stripe.read(0, 10) == 9
    });
}

#[test]
fn a_cut_is_not_shown_while_only_the_parity_that_it_came_from_has_it() {
    needs(Rule::CutConfirmed, || {
        let mut stripe = TestStripe::new();
        stripe.stall(0, NODE_Q);
        stripe.write(0, 10, &[9]).unwrap();
        stripe.deliver();
        stripe.stall(HEIR, NODE_Q);
        stripe.replace(&[0]);
        assert!(stripe.deliver_one(HEIR, NODE_Q), "the fence");
        stripe.deliver();
        let is_shown = stripe.owner(HEIR).is_serving() && stripe.owner(HEIR).shown().0 > 1;

        stripe.replace(&[0, P]);
        !is_shown || stripe.read(0, 10) == 9
    });
}

#[test]
fn a_cut_is_not_shown_while_k_places_lack_it() {
    needs(Rule::WitnessQuorum, || {
        let mut stripe = with_a_torn_write();
        stripe.stall(HEIR, 1);
        stripe.add_stand_in(0);
        assert!(stripe.deliver_one(HEIR, 1), "the fence");
        stripe.deliver();
        let has_waited = !stripe.owner(HEIR).is_serving();
        stripe.heal();
        stripe.deliver();
        has_waited && stripe.read(0, 10) == 9
    });
}

#[test]
fn an_heir_is_not_whole_until_every_owner_has_told_it_what_to_witness() {
    needs(Rule::WholeWhenTold, || {
        let mut stripe = TestStripe::new();
        stripe.raise_floor(0, 77);
        stripe.stall(0, HEIR);
        stripe.replace(&[1]);
        let has_waited = !stripe.owner(HEIR).is_told();
        stripe.heal();
        stripe.deliver();
        has_waited && stripe.owner(HEIR).is_told() && stripe.owner(HEIR).witnessed_floor_ms(0) == 77
    });
}

#[test]
fn an_owner_that_has_retracted_a_write_takes_it_back_once_a_stand_in_has_shown_it() {
    let mut stripe = TestStripe::new();
    stripe.write(0, 10, &[9]).unwrap();
    stripe.deliver_one_hop();
    [NODE_P, NODE_Q].into_iter().for_each(|parity| stripe.stall(0, parity));
    assert!(stripe.retract(0));
    stripe.add_stand_in(0);
    assert_eq!(stripe.read(0, 10), 9);

    stripe.give_back(0, &[]);
    stripe.heal();
    stripe.replace(&[P, Q]);
    assert_eq!(stripe.read(0, 10), 9);
    stripe.repair();
    stripe.assert_coded();
}

/// The write may have been a `PERSIST` of the key that was then called expired.
#[test]
fn a_write_that_was_retracted_below_a_floor_never_comes_back() {
    needs(Rule::AskWitnesses, || {
        let mut stripe = TestStripe::new();
        stripe.stall(NODE_Q, 0);
        stripe.write(0, 10, &[9]).unwrap();
        stripe.deliver();
        stripe.vacate(Q);
        stripe.announce();
        assert!(stripe.retract(0));
        assert_eq!(stripe.raise_floor(0, 77), Some(77));

        stripe.end_vacancy(NODE_Q);
        stripe.replace(&[0, P]);
        assert_eq!(stripe.owner(HEIR).floor_ms(), 77);
        stripe.read(0, 10) == 1
    });
}

#[test]
fn a_lane_that_was_emptied_is_shown_so_beside_an_absent_parity() {
    let mut stripe = TestStripe::new();
    stripe.stall(0, NODE_Q);
    stripe.empty(0);
    stripe.deliver();
    stripe.vacate(Q);
    stripe.replace(&[0]);
    assert!(stripe.owner(HEIR).is_serving() && stripe.owner(HEIR).length() == 0);
}

#[test]
fn a_witness_that_does_not_answer_is_sent_one_request() {
    let mut stripe = TestStripe::new();
    stripe.stall(0, NODE_Q);
    for floor_ms in 1..10 {
        assert_eq!(stripe.raise_floor(0, floor_ms), Some(floor_ms));
    }
    assert!(stripe.deliver_one(0, NODE_Q) && !stripe.deliver_one(0, NODE_Q));
}

#[test]
fn a_holder_that_comes_back_takes_in_what_its_heir_has_witnessed() {
    let mut stripe = TestStripe::new();
    stripe.replace(&[1]);
    stripe.raise_floor(0, 77);
    stripe.give_back(1, &[HEIR]);
    stripe.stall(0, 1);
    [2, NODE_P, NODE_Q].into_iter().for_each(|holder| stripe.stall(holder, 1));
    stripe.announce();
    assert_eq!(stripe.owner(1).witnessed_floor_ms(0), 77);
}

#[test]
fn a_floor_binds_no_other_lane() {
    let mut stripe = TestStripe::new();
    stripe.raise_floor(0, 77);
    stripe.replace(&[1]);
    assert_eq!(stripe.owner(HEIR).floor_ms(), 0);
}

#[test]
fn a_floor_that_was_released_does_not_come_back_from_a_witness_that_missed_it() {
    let mut stripe = TestStripe::new();
    stripe.raise_floor(0, 77);
    stripe.stall(0, NODE_Q);
    assert!(stripe.release_floor(0));
    stripe.replace(&[0]);
    assert_eq!(stripe.owner(HEIR).floor_ms(), 0);
}

#[test]
fn a_lower_floor_can_be_raised_after_a_release() {
    let mut stripe = TestStripe::new();
    stripe.raise_floor(0, 77);
    assert!(stripe.release_floor(0));
    assert_eq!(stripe.raise_floor(0, 33), Some(33));
    stripe.replace(&[0]);
    assert_eq!(stripe.owner(HEIR).floor_ms(), 33);
}
