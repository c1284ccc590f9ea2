//! Joins and drains.

use std::collections::{BTreeMap, BTreeSet};

use cluster::*;
use status::*;
use stripewell_controller::*;

use crate::rig::State::Killed;
use crate::rig::*;

fn drain(node: usize) -> Order {
    Order::Drain { address: format!("n{node}:7000") }
}

fn moves(rig: &Rig) -> usize {
    let stripes = rig.stored.iter().flat_map(|(_, map)| map.stripes_with_ids());
    let moves = stripes.filter_map(|(id, stripe)| Some((id, stripe.incoming?.holder.incarnation)));
    moves.collect::<BTreeSet<_>>().len()
}

fn pods(rig: &Rig) -> usize {
    rig.map().stripes.iter().map(|stripe| stripe.pod).collect::<BTreeSet<_>>().len()
}

fn assert_always_protected(rig: &Rig) {
    assert!(rig.stored.iter().all(|(_, map)| Status::of_map(map).health == Health::Protected));
}

#[test]
fn a_new_node_takes_its_share_and_nothing_else_moves() {
    let mut rig = Rig::of(8);
    rig.join();
    rig.settle();
    assert_even(&rig.map());
    assert_eq!(moves(&rig), rig.lanes(8));
    assert_always_protected(&rig);

    for (_, map) in &rig.stored {
        assert!(map.stripes.iter().filter(|stripe| stripe.incoming.is_some()).count() <= 4);
    }
}

#[test]
fn a_cluster_grows_eightfold_a_node_at_a_time() {
    let mut rig = Rig::of(8);
    for _ in 8..64 {
        rig.join();
        rig.settle();
        assert_even(&rig.map());
        assert_within_a_tenth(&rig.map());
        assert_spread(&rig.map(), 1);
    }
    println!("{} moves for {} lanes", moves(&rig), holders_where(&rig.map(), |_| true));
    assert_eq!(pods(&rig), 2);
    assert_always_protected(&rig);
}

#[test]
fn a_cluster_in_racks_grows_eightfold_at_once() {
    let mut rig = Rig::formed(FOUR_TWO, (0..24).map(|n| profile(n, 1, Some(8))));
    (24..192).for_each(|n| rig.start(profile(n, 1, Some(8))));
    rig.settle();
    println!("{} moves for {} lanes", moves(&rig), holders_where(&rig.map(), |_| true));
    assert_even(&rig.map());
    assert_spread(&rig.map(), 1);
    assert!((6..=10).contains(&pods(&rig)));
    assert!(moves(&rig) < holders_where(&rig.map(), |_| true) * 3 / 2);
}

#[test]
fn a_node_joins_the_pod_of_its_host() {
    let mut rig = Rig::of(48);
    (48..52).for_each(|n| rig.start(Profile { host: "h7".to_owned(), ..profile(n, 1, None) }));
    rig.settle();
    let map = rig.map();
    let pods: BTreeMap<_, _> = map.members.values().map(|it| (&it.profile.host, it.pod)).collect();
    assert!(map.members.values().all(|it| pods[&it.profile.host] == it.pod));
}

#[test]
fn a_drain_empties_a_node_and_protection_never_drops() {
    let mut rig = Rig::of(8);
    let lanes = rig.lanes(2);
    assert_eq!(rig.admin_request(drain(2)), Reply::Draining { node: NodeId(2), lanes });
    rig.settle();
    assert_eq!(rig.lanes(2), 0);
    assert_even(&rig.map());
    assert_always_protected(&rig);

    assert_eq!(
        rig.admin_request(Order::CancelDrain { address: "n2:7000".to_owned() }),
        Reply::Done
    );
    rig.settle();
    assert_even(&rig.map());
}

#[test]
fn a_drain_that_would_cost_protection_is_refused() {
    let mut rig = Rig::of(7);
    rig.hold_rebuilds(true);
    assert!(matches!(rig.admin_request(drain(0)), Reply::Draining { .. }));
    assert!(
        matches!(rig.admin_request(drain(1)), Reply::Refused(why) if why.contains("cost protection"))
    );
    assert!(matches!(rig.admin_request(drain(9)), Reply::Refused(why) if why.contains("no node")));
    assert!(!rig.map().members[&NodeId(1)].draining);
}

#[test]
fn a_move_ends_when_its_stripe_loses_any_node() {
    for victim in [0, 8] {
        let mut rig = Rig::of(8);
        rig.hold_rebuilds(true);
        rig.join();
        rig.until("moves have begun", |rig| rig.lanes(8) > 0);
        let before = rig.map();
        rig.set([victim], Killed);
        rig.until("it is evicted", |rig| rig.lanes(victim) == 0);

        for (was, is) in before.stripes.iter().zip(&rig.map().stripes) {
            if was.holders().any(|(_, holder)| holder.node.0 == victim as u64) {
                assert!(is.incoming.is_none() || is.incoming != was.incoming);
            }
        }
        rig.hold_rebuilds(false);
        rig.settle();
    }
}

#[test]
fn a_pod_that_is_too_small_borrows_and_then_merges() {
    let mut rig = Rig::new(Founding { pod_hosts: 6, ..bootstrap_config(FOUR_TWO, 18) });
    (0..18).for_each(|_| rig.join());
    rig.settle();
    assert_eq!(pods(&rig), 3);

    rig.set([0], Killed);
    rig.settle();
    assert!(rig.stored.iter().all(|(_, map)| holders_where(map, |it| it.stand_in) == 0));
    assert_eq!(pods(&rig), 2);
    assert_even(&rig.map());
    assert_spread(&rig.map(), 1);
}

#[test]
fn a_drained_node_is_used_again_rather_than_leave_stripes_unprotected() {
    let mut rig = Rig::of(7);
    rig.admin_request(drain(0));
    rig.settle();
    rig.set([0], State::Paused);
    rig.run(ms(1000));
    rig.set([1], Killed);
    rig.until("it has stand-ins", |rig| holders_where(&rig.map(), |it| it.stand_in) > 0);

    rig.set([0], State::Running);
    rig.settle();
}
