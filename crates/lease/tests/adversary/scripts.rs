//! Histories that only one seed in tens of thousands would find.

use cluster::{
    ClusterMap, ErasureCode, Holder, LaneId, Layer, MapVersion, MonoTime, NodeId, StripeId,
    VersionHistory,
};
use stripewell_lease::{LeaseMessage, LeaseMode, LeaseTable};

use crate::controller::first_map;

const LANE: LaneId = LaneId { stripe: StripeId(0), place: 0 };
const NOW: MonoTime = MonoTime(1);

/// The leases of the first owner of [`LANE`], once the data places have confirmed the epoch of `map`.
fn owner_in(map: &ClusterMap) -> LeaseTable {
    let mut leases = LeaseTable::new(NodeId(0), LeaseMode::Timed);
    leases.handle_map(map, NOW);
    for by_place in 0..map.code.k {
        let epoch = map.stripes[0].epoch;
        let revoked = LeaseMessage::Revoked { lane: LANE, epoch, remaining_us: 0, by_place };
        leases.handle_message(NodeId(by_place.into()), revoked, map, NOW);
    }
    assert!(leases.is_epoch_confirmed(LANE));
    leases
}

/// Whether the owner may serve once it has one more grant.
fn is_covered_with(granter: NodeId, leases: &mut LeaseTable, map: &ClusterMap) -> bool {
    leases.covers(LANE, NOW, NOW);
    leases.handle_turn(NOW);
    leases.handle_message(granter, LeaseMessage::Grant, map, NOW);
    leases.covers(LANE, NOW, NOW)
}

/// An owner last confirmed an epoch in which an heir had the parity. The parity's holder has returned
/// since, and needed no recognition. On another fork of the map it may be helping to establish a rival.
#[test]
fn a_former_heir_with_another_place_does_not_vote_for_its_old_one() {
    let heir = NodeId(4);
    let heir_at = |version| {
        let (incarnation, origin) = (MapVersion(version), MapVersion(version));
        Some(Holder {
            node: heir,
            incarnation,
            origin,
            whole: false,
            stand_in: false,
            has_resumed: false,
        })
    };
    let mut confirmed = first_map(ErasureCode { k: 3, m: 1 }, 5);
    let mut forked = confirmed.clone();
    (confirmed.stripes[0].epoch, confirmed.stripes[0].places[3]) = (MapVersion(1), heir_at(1));
    let stripe = &mut forked.stripes[0];
    stripe.places[3].as_mut().unwrap().incarnation = MapVersion(2);
    (stripe.epoch, stripe.places[1]) = (MapVersion(4), heir_at(4));

    let mut leases = owner_in(&confirmed);
    leases.handle_map(&forked, NOW);
    assert!(!is_covered_with(heir, &mut leases, &forked));
    assert!(is_covered_with(NodeId(2), &mut leases, &forked));
}

/// A handover establishes the holder that returns at once, while the stand-in may still have a lease.
#[test]
fn an_heir_that_may_have_missed_a_stand_in_does_not_hand_over() {
    let mut map = first_map(ErasureCode { k: 2, m: 1 }, 4);
    let (heir_since, returned_at) = (MapVersion(1), MapVersion(3));
    map.history = VersionHistory::try_from(vec![(MapVersion(0), returned_at)]).unwrap();
    let stripe = &mut map.stripes[0];
    stripe.layers = stripe.stack(0);
    stripe.layers.push(Layer {
        place: 0,
        node: NodeId(3),
        incarnation: heir_since,
        origin: heir_since,
        stand_in: false,
        may_resume: false,
        recorded: None,
    });
    stripe.places[0] =
        stripe.places[0].map(|it| Holder { incarnation: returned_at, whole: false, ..it });
    assert!(!map.takes_back_directly(LANE, heir_since, heir_since));
    assert!(map.takes_back_directly(LANE, heir_since, MapVersion(returned_at.0 - 1)));
}

/// The two parities could come back with no recognition, and would be enough to establish a rival.
#[test]
fn vacancies_lower_the_quorum_only_once_their_layers_are_given_up() {
    let mut map = first_map(ErasureCode { k: 2, m: 2 }, 4);
    let stripe = &mut map.stripes[0];
    stripe.layers = [stripe.stack(2), stripe.stack(3)].concat();
    stripe.places[2..].fill(None);
    assert!(!is_covered_with(NodeId(1), &mut owner_in(&map), &map));

    map.stripes[0].layers.clear();
    assert!(is_covered_with(NodeId(1), &mut owner_in(&map), &map));
}

#[test]
fn after_an_idle_spell_an_owner_asks_its_parities_and_the_others_only_if_one_is_late() {
    let map = first_map(ErasureCode { k: 4, m: 2 }, 6);
    let mut leases = owner_in(&map);
    let asked_at = |now, leases: &mut LeaseTable| {
        leases.handle_turn(now);
        let messages = std::iter::from_fn(|| leases.poll_message());
        let requests = messages.filter(|(_, it)| matches!(it, LeaseMessage::Request { .. }));
        Vec::from_iter(requests.map(|(node, _)| node.0))
    };
    let grant = |node, now, leases: &mut LeaseTable| {
        leases.handle_message(NodeId(node), LeaseMessage::Grant, &map, now);
    };
    leases.covers(LANE, NOW, NOW);
    asked_at(NOW, &mut leases).into_iter().for_each(|node| grant(node, NOW, &mut leases));

    let arrived = MonoTime(1_000_000);
    assert!(!leases.covers(LANE, arrived, arrived));
    assert_eq!(asked_at(arrived, &mut leases), [4, 5]);
    grant(4, arrived, &mut leases);
    assert!(asked_at(arrived, &mut leases).is_empty());
    while leases.poll_ready().is_some() {}

    let late = leases.deadline(arrived).expect("the request still waits");
    assert_eq!((late - arrived).as_millis(), 4);
    assert_eq!(asked_at(late, &mut leases), [1, 2, 3]);
    grant(2, late, &mut leases);
    assert!(leases.covers(LANE, arrived, late));
}
