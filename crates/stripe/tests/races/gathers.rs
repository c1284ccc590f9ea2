//! Gathers, and all that can happen between a source's copy of its pages and the use of their sum.

use probes::{RarePath, Rule, take_reached};

use crate::fixture::{K, LENGTH, P, Q, TestStripe};
use crate::{NODE_P, NODE_Q};

/// A stripe with bulk connections, in which `place` has just been lost.
fn degraded(place: u8) -> TestStripe {
    let mut stripe = TestStripe::new();
    stripe.enable_bulk();
    stripe.replace(&[place]);
    take_reached();
    stripe
}

/// Has the heir ask for its first two spans, and the sources copy them. The copies stay on their way.
fn copy_first_spans(stripe: &mut TestStripe) {
    stripe.repair_a_little();
    stripe.answer_rebuild_requests();
    assert!(!stripe.bulk().records_mut().is_empty());
}

fn finish(stripe: &mut TestStripe) {
    stripe.heal();
    for _ in 0..10 {
        stripe.deliver_bulk();
        stripe.repair();
    }
}

fn visits(path: RarePath) -> u64 {
    take_reached()[path as usize]
}

/// Checks that `script` passes, and that it fails without `rule`.
fn assert_needs(rule: Rule, script: fn()) {
    script();
    probes::plant_bug(Some(rule));
    let outcome = std::panic::catch_unwind(script);
    probes::plant_bug(None);
    assert!(outcome.is_err(), "the script passes without {}", rule.name());
}

#[test]
fn writes_after_the_copies_spoil_no_gather() {
    for lost in [0, P] {
        let mut stripe = degraded(lost);
        copy_first_spans(&mut stripe);
        [1, 2].into_iter().for_each(|owner| _ = stripe.write(owner, 10, &[9]).unwrap());
        stripe.deliver();
        stripe.deliver_bulk();
        assert_eq!(visits(RarePath::GatheredSpanSpoilt), 0);
        finish(&mut stripe);
        stripe.assert_coded();
    }
}

#[test]
fn a_late_sum_does_not_undo_a_write_of_the_heir() {
    let mut stripe = degraded(0);
    copy_first_spans(&mut stripe);
    assert_eq!(stripe.read(0, 10), 1);
    stripe.write(stripe.at(0), 10, &[9]).unwrap();
    finish(&mut stripe);
    assert_eq!(stripe.read(0, 10), 9);
    stripe.assert_coded();
}

#[test]
fn a_source_may_shrink_to_nothing_while_its_copy_is_on_its_way() {
    for lost in [0, P] {
        let mut stripe = degraded(lost);
        copy_first_spans(&mut stripe);
        stripe.empty(1);
        finish(&mut stripe);
        assert_eq!(stripe.read(0, 10), 1);
        stripe.assert_coded();
    }
}

#[test]
fn sums_of_an_earlier_epoch_are_not_used() {
    for lost in [0, P] {
        let mut stripe = degraded(lost);
        // The copies include a write that only the doomed owner has.
        (0..8).for_each(|node| stripe.stall(1, node));
        stripe.write(1, 10, &[9]).unwrap();
        copy_first_spans(&mut stripe);
        stripe.replace(&[1]);
        stripe.repair();
        stripe.deliver_bulk();
        stripe.repair();
        stripe.mark_whole(1);
        finish(&mut stripe);
        assert!(visits(RarePath::SumsOutlivedGather) > 0);
        assert_eq!([stripe.read(0, 10), stripe.read(1, 10)], [1, 2]);
        stripe.assert_coded();
    }
}

#[test]
fn a_decode_does_not_use_copies_from_either_side_of_a_write() {
    let mut stripe = degraded(0);
    for owner in [1, 2] {
        [NODE_P, NODE_Q].into_iter().for_each(|parity| stripe.stall(owner, parity));
        stripe.write(owner, 10, &[9]).unwrap();
    }
    copy_first_spans(&mut stripe);
    finish(&mut stripe);
    let reached = take_reached();
    assert!(reached[RarePath::GatheredSpanSpoilt as usize] > 0);
    assert_eq!(reached[RarePath::DecodedPageCorrupt as usize], 0);
    stripe.assert_coded();
}

#[test]
fn a_fill_does_not_use_a_copy_that_lacks_a_write_of_its_own_pages() {
    assert_needs(Rule::FillAgrees, || {
        let mut stripe = degraded(P);
        stripe.stall(2, stripe.at(P));
        copy_first_spans(&mut stripe);
        stripe.write(0, 10, &[9]).unwrap();
        stripe.deliver();
        finish(&mut stripe);
        stripe.assert_coded();
    });
}

#[test]
fn a_fill_reads_from_the_other_parity_in_place_of_an_owner() {
    let mut stripe = degraded(P);
    stripe.bulk().cut_off.push(0);
    finish(&mut stripe);
    assert!(visits(RarePath::FilledFromParity) > 0);
    stripe.assert_coded();
}

#[test]
fn a_fill_does_not_inherit_the_damage_of_the_other_parity() {
    assert_needs(Rule::CheckSources, || {
        let mut stripe = degraded(P);
        stripe.bulk().cut_off.push(0);
        stripe.parity(NODE_Q).flip_bit(80);
        finish(&mut stripe);
        stripe.parity(NODE_Q).flip_bit(80);
        stripe.assert_coded();
    });
}

#[test]
fn a_fill_does_not_inherit_the_damage_of_an_owner() {
    assert_needs(Rule::CheckSources, || {
        let mut stripe = degraded(P);
        stripe.owner(1).flip_bit(80);
        finish(&mut stripe);
        assert_eq!(stripe.read(1, 10), 2);
        stripe.assert_coded();
    });
}

#[test]
fn a_page_that_is_damaged_on_its_way_is_asked_for_again() {
    for lost in [0, P] {
        let mut stripe = degraded(lost);
        copy_first_spans(&mut stripe);
        *stripe.bulk().records_mut().last_mut().unwrap() ^= 1;
        finish(&mut stripe);
        stripe.assert_coded();
    }
}

#[test]
fn a_gathered_scrub_finds_a_flipped_bit_in_any_page() {
    for page in 0..u64::from(LENGTH) / 64 {
        let mut stripe = TestStripe::new();
        stripe.enable_bulk();
        stripe.parity(NODE_Q).flip_bit(8 * 64 * page);
        stripe.owner(u64::from(K) - 1).flip_bit(8 * (u64::from(LENGTH) - 1 - 64 * page));
        assert_eq!([stripe.scrub(Q), stripe.scrub(P)], [1, 0]);
        assert_eq!(stripe.owner(u64::from(K) - 1).take_damaged_pages(), 1);
        stripe.assert_coded();
    }
}

/// Has the first of two heirs gather its first spans, and offer the second heir those of its lane.
fn offer_first_spans(stripe: &mut TestStripe) {
    stripe.gather_next_spans(stripe.at(0));
    stripe.answer_rebuild_requests();
    stripe.deliver_bulk();
}

#[test]
fn two_lost_lanes_are_rebuilt_from_one_read() {
    let mut stripe = TestStripe::new();
    stripe.enable_bulk();
    stripe.replace(&[0, 1]);
    for _ in 0..2 {
        offer_first_spans(&mut stripe);
        stripe.answer_rebuild_requests();
        stripe.deliver_bulk();
    }
    assert!([0, 1].into_iter().all(|place| stripe.owner(stripe.at(place)).is_whole()));
    stripe.assert_coded();
}

#[test]
fn an_offer_does_not_bring_back_a_page_that_has_been_written_and_then_damaged() {
    assert_needs(Rule::FillAgrees, || {
        let mut stripe = TestStripe::new();
        stripe.enable_bulk();
        stripe.replace(&[0, 1]);
        let (giver, taker) = (stripe.at(0), stripe.at(1));
        stripe.stall(giver, taker);
        offer_first_spans(&mut stripe);
        stripe.request(taker, &[(0, LENGTH)]);
        stripe.deliver();
        stripe.write(taker, 10, &[9]).unwrap();
        stripe.deliver();

        // The page's own decode is held up, so the offer comes first.
        assert!(stripe.owner(taker).flip_bit(80));
        stripe.heal();
        stripe.stall(taker, NODE_P);
        assert!(stripe.try_read(taker, 10).is_err());
        stripe.answer_rebuild_requests();
        stripe.deliver_bulk();
        assert!(visits(RarePath::OfferTaken) > 0);
        stripe.heal();
        assert_eq!(stripe.read(1, 10), 9);
    });
}

#[test]
fn a_source_that_is_busy_or_slow_is_passed_over() {
    for (source, is_busy) in [1, 2, NODE_P].into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut stripe = degraded(0);
        let (heir, bulk) = (stripe.at(0), stripe.bulk());
        if is_busy {
            bulk.busy.push(source)
        } else {
            bulk.slow.push(source)
        }
        stripe.stall(heir, source);
        stripe.gather_next_spans(heir);
        assert!(stripe.in_flight(heir, NODE_Q) > 0, "nothing was asked for");
        assert_eq!(stripe.in_flight(heir, source), 0, "{source} was asked");
        finish(&mut stripe);
        stripe.assert_coded();
    }
}
