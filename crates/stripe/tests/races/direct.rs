//! Direct decodes, and the writes that race with them.

use probes::{RarePath, take_reached};
use stripewell_stripe::{RepairScope, TxnError};

use crate::fixture::{K, LENGTH, TestStripe, spans};
use crate::{NODE_P, NODE_Q};

/// A stripe whose first lane has just been lost, and that lane's new owner. The other holders have
/// begun to record their writes.
fn degraded() -> (TestStripe, u64) {
    let mut stripe = TestStripe::new();
    stripe.replace(&[0]);
    [700, 900].into_iter().for_each(|offset| _ = stripe.read(0, offset));
    let successor = stripe.at(0);
    (stripe, successor)
}

/// A wrong sum would fail its checksum too. But a checksum has only 32 bits, so it must never be all
/// that stands between a race and a wrong page.
fn assert_versions_found_the_race() {
    let reached = take_reached();
    assert!(reached[RarePath::SnapshotsDisagreed as usize] > 0);
    assert_eq!(reached[RarePath::DecodedPageCorrupt as usize], 0);
}

fn read_in_one_round_trip(stripe: &mut TestStripe, node: u64, offset: u32) -> Result<u8, TxnError> {
    assert_eq!(stripe.try_read(node, offset), Err(TxnError::Pending));
    (0..2).for_each(|_| stripe.deliver_one_hop());
    stripe.try_read(node, offset)
}

#[test]
fn a_page_takes_one_round_trip_though_two_lanes_lack_it() {
    let mut stripe = TestStripe::new();
    stripe.replace(&[0, 1]);
    let successors = [0, 1].map(|place| stripe.at(place));
    assert_eq!(successors.map(|it| read_in_one_round_trip(&mut stripe, it, 10)), [Ok(1), Ok(2)]);
}

#[test]
fn writes_to_other_pages_do_not_spoil_a_direct_decode() {
    let (mut stripe, successor) = degraded();
    for owner in [1, 2] {
        [NODE_P, NODE_Q].into_iter().for_each(|parity| stripe.stall(owner, parity));
        stripe.write(owner, 300, &[9]).unwrap();
    }
    assert_eq!(read_in_one_round_trip(&mut stripe, successor, 10), Ok(1));
}

#[test]
fn a_snapshot_with_a_write_that_the_parities_lack_is_not_used() {
    let (mut stripe, successor) = degraded();
    for owner in [1, 2] {
        [NODE_P, NODE_Q].into_iter().for_each(|parity| stripe.stall(owner, parity));
        stripe.write(owner, 10, &[9]).unwrap();
    }
    assert_eq!(read_in_one_round_trip(&mut stripe, successor, 10), Err(TxnError::Pending));
    stripe.heal();
    assert_eq!(stripe.read(0, 10), 1);
    assert_versions_found_the_race();
}

#[test]
fn a_parity_with_a_write_that_came_after_the_owners_snapshot_is_not_used() {
    let (mut stripe, successor) = degraded();
    [NODE_P, NODE_Q].into_iter().for_each(|parity| stripe.stall(successor, parity));
    assert_eq!(stripe.try_read(successor, 10), Err(TxnError::Pending));
    stripe.deliver();
    [1, 2].into_iter().for_each(|owner| _ = stripe.write(owner, 10, &[9]).unwrap());
    stripe.deliver();

    stripe.heal();
    assert_eq!(stripe.read(0, 10), 1);
    assert_versions_found_the_race();
}

#[test]
fn two_parities_that_differ_in_a_lane_that_is_not_asked_are_not_combined() {
    let mut stripe = TestStripe::new();
    stripe.replace(&[0, 1]);
    let successors = [0, 1].map(|place| stripe.at(place));
    stripe.read(1, 10);
    stripe.stall(successors[1], NODE_Q);
    stripe.write(successors[1], 10, &[9]).unwrap();
    stripe.deliver();

    assert_eq!(read_in_one_round_trip(&mut stripe, successors[0], 10), Err(TxnError::Pending));
    stripe.heal();
    assert_eq!(stripe.read(0, 10), 1);
    assert_versions_found_the_race();
}

#[test]
fn a_holder_that_is_slow_to_reply_does_not_set_the_pace_of_a_rebuild() {
    for slow in [1, 2, NODE_P, NODE_Q] {
        let mut stripe = TestStripe::new();
        stripe.replace(&[0]);
        let successor = stripe.at(0);
        stripe.stall(slow, successor);
        for offset in (0..LENGTH).step_by(256) {
            assert!(stripe.start_rebuild(successor, RepairScope::All), "at {offset}");
            stripe.answer_rebuild_requests();
        }
        assert_eq!(stripe.in_flight(slow, successor), 1);
        assert_eq!(stripe.owner(successor).background_pages_in_flight(), spans(1).pages);
    }
}

#[test]
fn pages_beyond_the_limit_on_decodes_are_decoded_without_being_asked_for_again() {
    let mut stripe = TestStripe::new();
    stripe.replace(&[0]);
    let (successor, offsets) = (stripe.at(0), (0..LENGTH).step_by(64));
    offsets.clone().for_each(|offset| _ = stripe.try_read(successor, offset));
    assert!(take_reached()[RarePath::ClientDecodeQueued as usize] > 0);
    stripe.deliver();
    assert!(stripe.owner(successor).is_whole());
}

#[test]
fn a_transaction_has_only_the_pages_that_it_asks_for_decoded_and_each_once() {
    let (mut stripe, successor) = degraded();
    stripe.owner(successor).take_repaired_bytes();
    stripe.request(successor, &[(300, 10), (200, 110)]);
    let requests = [1, 2, NODE_P, NODE_Q].map(|holder| stripe.in_flight(successor, holder));
    assert_eq!(requests.iter().sum::<usize>(), usize::from(K));
    stripe.deliver();
    assert_eq!(stripe.owner(successor).take_repaired_bytes(), 2 * 64);
}
