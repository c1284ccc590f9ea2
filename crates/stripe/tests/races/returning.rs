//! Holders that come back with their pages.

use stripewell_stripe::RepairScope;

use crate::fixture::{K, P, Q, TestStripe};
use crate::{NODE_P, NODE_Q};

#[test]
fn a_replaced_parity_is_sent_only_the_deltas_that_it_missed() {
    let mut stripe = TestStripe::new();
    stripe.replace(&[Q]);
    stripe.write(0, 10, &[9]).unwrap();
    stripe.empty(1);
    stripe.deliver();

    stripe.bring_back(NODE_Q);
    assert!(!stripe.parity(NODE_Q).is_whole());
    (0..K).for_each(|owner| stripe.replay(owner.into()));
    stripe.switch();
    assert_eq!(stripe.at(Q), NODE_Q);
    assert!(!stripe.owner(0).has_replay_log());
    stripe.replace(&[0, 2]);
    assert_eq!([stripe.read(0, 10), stripe.read(2, 10)], [9, 3]);
}

#[test]
fn no_write_waits_for_a_learner_until_it_has_caught_up() {
    let mut stripe = TestStripe::new();
    stripe.replace(&[Q]);
    stripe.write(0, 10, &[9]).unwrap();
    stripe.deliver();
    stripe.bring_back(NODE_Q);
    stripe.stall(0, NODE_Q);
    let position = stripe.write(0, 20, &[8]).unwrap();
    stripe.deliver();
    assert_eq!(stripe.owner(0).stable(), position);

    stripe.replay(0);
    let position = stripe.write(0, 30, &[7]).unwrap();
    stripe.deliver();
    assert!(stripe.owner(0).stable() < position);
    stripe.heal();
    stripe.deliver();
    stripe.switch();
    stripe.assert_coded();
}

#[test]
fn a_replaced_owner_undoes_what_the_cut_dropped_and_takes_its_lane_back() {
    let mut stripe = TestStripe::new();
    stripe.write(0, 10, &[9]).unwrap();
    stripe.deliver();
    stripe.stall(0, NODE_Q);
    stripe.write(0, 20, &[8]).unwrap();
    stripe.replace(&[0]);
    let successor = stripe.at(0);
    stripe.read(0, 30);
    while stripe.write(successor, 30, &[7]).is_err() {
        stripe.deliver();
    }
    stripe.deliver();

    stripe.bring_back(0);
    stripe.heal();
    stripe.replay(successor);
    assert!(!stripe.owner(successor).is_whole());
    stripe.switch();
    assert_eq!([10, 20, 30].map(|offset| stripe.try_read(0, offset).unwrap()), [9, 1, 7]);
    stripe.assert_coded();
}

#[test]
fn a_holder_is_told_when_the_deltas_that_it_missed_are_gone() {
    for drops_first in [false, true] {
        let mut stripe = TestStripe::new();
        stripe.replace(&[Q]);
        stripe.write(0, 10, &[9]).unwrap();
        stripe.deliver();
        if drops_first {
            stripe.drop_replay_log(0);
        }
        stripe.bring_back(NODE_Q);
        stripe.drop_replay_log(0);
        assert!(stripe.parity(NODE_Q).is_too_old() && !stripe.parity(NODE_Q).is_whole());
    }
}

#[test]
fn a_parity_cannot_resume_across_deltas_that_died_with_their_owner() {
    let mut stripe = TestStripe::new();
    stripe.replace(&[Q]);
    stripe.write(0, 10, &[9]).unwrap();
    stripe.deliver();
    stripe.replace(&[0]);

    stripe.bring_back(NODE_Q);
    assert!(stripe.parity(NODE_Q).is_too_old());
}

#[test]
fn a_stripe_that_is_reopened_on_its_pages_keeps_what_was_saved_and_mends_a_torn_write() {
    let mut stripe = TestStripe::new();
    stripe.write(0, 10, &[9]).unwrap();
    stripe.deliver();
    stripe.stall(0, NODE_P);
    stripe.write(0, 20, &[8]).unwrap();
    stripe.deliver();

    stripe.restart_all();
    assert_eq!([10, 20].map(|offset| stripe.try_read(0, offset).unwrap()), [9, 1]);
    stripe.assert_coded();
    stripe.replace(&[0, P]);
    assert_eq!(stripe.read(0, 10), 9);
}

#[test]
fn a_learner_keeps_pace_with_new_writes_without_any_bandwidth_for_repairs() {
    let mut stripe = TestStripe::new();
    stripe.replace(&[Q]);
    stripe.write(0, 10, &[9]).unwrap();
    stripe.deliver();
    stripe.bring_back(NODE_Q);
    let before = stripe.parity(NODE_Q).bytes()[20];
    for offset in [20, 30] {
        stripe.write(0, offset, &[8]).unwrap();
        stripe.deliver();
    }
    assert_ne!(stripe.parity(NODE_Q).bytes()[20], before);
}

#[test]
fn a_rebuild_pauses_for_a_returning_holder_only_if_the_replay_is_shorter() {
    for (writes, is_paused) in [(1, true), (2000, false)] {
        let mut stripe = TestStripe::new();
        stripe.replace(&[0]);
        stripe.read(0, 10);
        for count in 0..writes {
            stripe.write(stripe.at(0), 10, &[100 + count as u8 % 2]).unwrap();
            stripe.deliver();
        }
        stripe.bring_back(0);
        assert_eq!(stripe.start_rebuild(stripe.at(0), RepairScope::All), !is_paused);
    }
}
