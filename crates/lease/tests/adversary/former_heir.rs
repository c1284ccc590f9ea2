//! A history that only one seed in some tens of thousands finds.

use cluster::{ErasureCode, Holder, LaneId, MapVersion, MonoTime, NodeId, StripeId};
use stripewell_lease::{LeaseMessage, LeaseMode, LeaseTable};

use crate::controller::first_map;

/// An owner last confirmed an epoch in which an heir had the parity. The parity's holder has returned
/// since, and needed no recognition. On another fork of the map it may be helping to establish a rival.
#[test]
fn a_former_heir_with_another_place_does_not_vote_for_its_old_one() {
    let (lane, heir, now) = (LaneId { stripe: StripeId(0), place: 0 }, NodeId(4), MonoTime(1));
    let heir_at = |version| {
        let (incarnation, origin) = (MapVersion(version), MapVersion(version));
        Some(Holder { node: heir, incarnation, origin, whole: false, stand_in: false })
    };
    let first = first_map(ErasureCode { k: 3, m: 1 }, 5);
    let (mut confirmed, mut forked) = (first.clone(), first.clone());
    (confirmed.stripes[0].epoch, confirmed.stripes[0].places[3]) = (MapVersion(1), heir_at(1));
    let stripe = &mut forked.stripes[0];
    stripe.places[3].as_mut().unwrap().incarnation = MapVersion(2);
    (stripe.epoch, stripe.places[1]) = (MapVersion(4), heir_at(4));

    let mut leases = LeaseTable::new(NodeId(0), LeaseMode::Timed);
    leases.handle_map(&first, now);
    leases.handle_map(&confirmed, now);
    for by_place in 0..3 {
        let revoked =
            LeaseMessage::Revoked { lane, epoch: MapVersion(1), remaining_us: 0, by_place };
        leases.handle_message(NodeId(by_place.into()), revoked, &confirmed, now);
    }
    assert!(leases.is_epoch_confirmed(lane));
    leases.handle_map(&forked, now);

    let mut is_covered_with = |granter| {
        leases.covers(lane, now, now);
        leases.handle_turn(now);
        leases.handle_message(granter, LeaseMessage::Grant, &forked, now);
        leases.covers(lane, now, now)
    };
    assert!(!is_covered_with(heir));
    assert!(is_covered_with(NodeId(2)));
}
