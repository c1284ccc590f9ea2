//! Which of clients' decodes share packets, and which wait.

use crate::fixture::{P, Q, TestStripe};

const SOURCES: [u64; 4] = [1, 2, P as u64, Q as u64];
const PAGE: u32 = 64;

/// An heir that has asked for one page in its last turn, and the requests that each source has been sent.
fn heir_with_a_round_in_flight() -> (TestStripe, u64, [usize; 4]) {
    let mut stripe = TestStripe::new();
    stripe.replace(&[0]);
    let heir = stripe.at(0);
    stripe.end_turn();
    stripe.request(heir, &[(0, 1)]);
    stripe.end_turn();
    let sent = requests(&stripe, heir);
    assert_eq!(sent.iter().sum::<usize>(), 3, "a lone decode does not wait");
    (stripe, heir, sent)
}

fn requests(stripe: &TestStripe, heir: u64) -> [usize; 4] {
    let mut counts = SOURCES.map(|source| stripe.in_flight(heir, source));
    counts.sort_unstable();
    counts
}

#[test]
fn the_decodes_of_a_turn_ask_the_same_sources() {
    let mut stripe = TestStripe::new();
    stripe.replace(&[0]);
    let heir = stripe.at(0);
    stripe.end_turn();
    (0..3).for_each(|page| stripe.request(heir, &[(2 * page * PAGE, 1)]));
    assert_eq!(requests(&stripe, heir), [0, 3, 3, 3]);
}

#[test]
fn decodes_that_come_during_a_round_go_together_after_it() {
    let (mut stripe, heir, sent) = heir_with_a_round_in_flight();
    for page in [2, 4, 6] {
        stripe.request(heir, &[(page * PAGE, 1)]);
        stripe.end_turn();
    }
    assert_eq!(requests(&stripe, heir), sent);
    (0..2).for_each(|_| stripe.deliver_one_hop());
    assert_eq!(requests(&stripe, heir), [0, 3, 3, 3]);
    (0..2).for_each(|_| stripe.deliver_one_hop());
    assert!([0, 2, 4, 6].iter().all(|page| stripe.try_read(heir, page * PAGE) == Ok(1)));
}

#[test]
fn enough_pages_to_fill_a_packet_do_not_wait() {
    let (mut stripe, heir, _) = heir_with_a_round_in_flight();
    stripe.request(heir, &[(4 * PAGE, 4 * PAGE)]);
    assert_eq!(requests(&stripe, heir).iter().sum::<usize>(), 6);
}

#[test]
fn a_source_that_does_not_answer_holds_up_only_its_own_round() {
    let (mut stripe, heir, _) = heir_with_a_round_in_flight();
    let mute = SOURCES.into_iter().find(|&it| stripe.in_flight(heir, it) > 0).unwrap();
    stripe.stall(mute, heir);
    for page in 1..8 {
        assert_eq!(stripe.read(0, page * PAGE), 1);
        stripe.end_turn();
    }
    assert!(stripe.try_read(heir, 0).is_err());
}

#[test]
fn no_decode_waits_for_a_round_beyond_the_next_tick() {
    let (mut stripe, heir, _) = heir_with_a_round_in_flight();
    stripe.request(heir, &[(2 * PAGE, 1)]);
    let before: usize = requests(&stripe, heir).iter().sum();
    stripe.tick_owner(heir);
    assert_eq!((before, requests(&stripe, heir).iter().sum()), (3, 6));
}
