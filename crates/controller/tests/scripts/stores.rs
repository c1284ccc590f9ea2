//! A store that is emptied, or restored from an old copy.

use cluster::*;
use stripewell_controller::*;

use crate::rig::State::{Killed, Paused, Running};
use crate::rig::*;

/// A cluster that has moved on from the copy of its map.
fn after_backup() -> (Rig, std::sync::Arc<Map>) {
    let mut rig = Rig::of(8);
    let backup = rig.map();
    rig.set([0], Paused);
    rig.settle();
    (rig, backup)
}

#[test]
fn a_living_controller_writes_its_map_back() {
    let (mut rig, backup) = after_backup();
    let latest = rig.map();
    for copy in [Some(backup), None] {
        rig.store = copy;
        rig.run(ms(100));
        assert_eq!(rig.map(), latest);
    }
}

#[test]
fn a_new_controller_takes_the_map_from_the_nodes() {
    let (mut rig, backup) = after_backup();
    let latest = rig.map();
    for copy in [Some(backup), None] {
        rig.store = copy;
        rig.restart_controllers();
        rig.run(ms(1000));
        assert_eq!(rig.map(), latest);
        assert!(rig.is_in_step(1));
    }
}

#[test]
fn no_cluster_forms_while_one_node_has_a_map() {
    let mut rig = Rig::of(6);
    let cluster = rig.map().cluster;
    rig.set(1..6, Killed);
    (0..6).for_each(|_| rig.join());
    rig.store = None;
    rig.restart_controllers();
    rig.run(ms(2000));
    assert_eq!(rig.map().cluster, cluster);
}

#[test]
fn an_old_copy_is_not_acted_on_though_an_evicted_owner_agrees_with_it() {
    let (mut rig, backup) = after_backup();
    rig.nodes[0].log = MapLog::default();
    rig.nodes[0].log.apply(Update::Snapshot(backup.clone())).unwrap();
    rig.set([0], Running);
    rig.set(1..8, Paused);
    rig.store = Some(backup.clone());
    rig.restart_controllers();
    rig.run(ms(30_000));
    assert!(!rig.is_in_step(0));
    assert_eq!(rig.map(), backup);
}

/// Six nodes of eleven may know of a later map. Two of them die, which leaves five of nine.
#[test]
fn with_a_narrow_code_the_dead_do_not_make_a_majority_of_those_who_may_be_behind() {
    let mut rig = Rig::formed(Code { k: 2, m: 2 }, (0..11).map(|n| profile(n, 1, None)));
    let before = rig.map();
    rig.set(0..4, Paused);
    rig.set(4..6, Killed);
    rig.restart_controllers();
    rig.run(ms(30_000));
    assert_eq!(rig.map(), before);

    rig.set(0..4, Running);
    rig.settle();
}

#[test]
fn a_controller_that_slept_through_a_restore_asks_the_nodes_first() {
    let mut rig = Rig::of(8);
    let backup = rig.map();
    rig.controllers[0].paused = true;
    rig.add_controller();
    rig.set([0], Killed);
    rig.run(ms(2000));
    let latest = rig.map();

    rig.controllers.pop();
    rig.store = Some(backup);
    rig.controllers[0].paused = false;
    rig.settle();
    assert!(rig.map().descends_from(&latest));
}

/// A stripe, and the places of it that begin anew.
type Renewal = (u16, &'static [usize]);

/// Leaves the `ahead` nodes on a version that the store then loses for another.
fn fork(ahead: std::ops::Range<usize>, lost: Renewal, kept: Renewal) -> Rig {
    let mut rig = Rig::of(8);
    let root = rig.map();
    let branch = |(stripe, places): Renewal, jump: u64| {
        let (mut map, to) = ((*root).clone(), Version(root.version().0 + jump));
        let mut altered = Stripe { epoch: to, ..root.stripe(StripeId(stripe)).clone() };
        for &place in places {
            altered.places[place] =
                altered.places[place].map(|it| Holder { incarnation: to, whole: false, ..it });
        }
        let stripes = vec![(StripeId(stripe), altered)];
        map.apply(&Change { to, stripes, ..Change::diff(&root, &root) }).unwrap();
        std::sync::Arc::new(map)
    };
    for node in ahead {
        rig.nodes[node].receive(ToNode::Update(Update::Snapshot(branch(lost, 1))), rig.now.instant);
    }
    rig.store = Some(branch(kept, 1000));
    rig.restart_controllers();
    rig
}

#[test]
fn the_places_on_which_two_timelines_differ_are_rebuilt() {
    let mut rig = fork(0..4, (0, &[1]), (0, &[5]));
    let lost = rig.nodes[0].log.map().unwrap().clone();
    rig.until("they are merged", |rig| rig.map().descends_from(&lost));

    let merged = rig.map();
    for (place, holder) in merged.stripe(StripeId(0)).placed() {
        let is_afresh = !holder.whole && holder.incarnation == merged.version();
        assert_eq!(is_afresh, [1, 5].contains(&place));
    }
    rig.settle();
    assert!((0..8).all(|node| rig.is_in_step(node)));
}

#[test]
fn timelines_that_altered_different_stripes_are_merged() {
    let mut rig = fork(0..3, (0, &[5]), (1, &[5]));
    let (lost, kept) = (rig.nodes[0].log.map().unwrap().clone(), rig.map());
    rig.settle();

    let parity = |map: &Map, stripe| map.stripe(StripeId(stripe)).places[5].unwrap().incarnation;
    assert_eq!([0, 1].map(|it| parity(&rig.map(), it)), [lost.version(), kept.version()]);
    assert!((0..8).all(|node| rig.is_in_step(node)));
}

#[test]
fn a_merge_keeps_a_round_of_scrubbing_that_only_the_lost_timeline_had() {
    let mut rig = fork(0..3, (0, &[5]), (1, &[5]));
    let mut lost = (**rig.nodes[0].log.map().unwrap()).clone();
    lost.settings.scrub_round = 1;
    for node in &mut rig.nodes[..3] {
        node.log = MapLog::default();
        node.log.apply(Update::Snapshot(lost.clone().into())).unwrap();
    }
    rig.settle();
    assert_eq!(rig.admin_request(Order::Scrub), Reply::Scrubbing { round: 2 });
}

#[test]
fn a_node_on_a_true_fork_is_replaced() {
    let mut rig = fork(0..1, (0, &[4, 5]), (0, &[3]));
    let stranded = rig.nodes[0].version();
    rig.run(ms(11_000));
    rig.settle();
    assert_eq!((rig.lanes(0), rig.nodes[0].version()), (0, stranded));
    assert!(!rig.is_in_step(0) && rig.is_in_step(1));
    assert!(rig.status().warnings[0].starts_with("n0:7000 has the map of another"));
}

#[test]
fn the_store_stays_with_the_larger_of_two_majorities() {
    let mut rig = fork(0..3, (0, &[4, 5]), (0, &[3]));
    let lost = rig.nodes[0].log.map().unwrap().clone();
    let dead = |id| (id, Some(Member { state: Presence::Dead, ..lost.members[&id].clone() }));
    let members = rig.nodes[3..].iter().map(|node| dead(node.id)).collect();
    let to = Version(lost.version().0 + 1);
    let burial = Change { to, members, ..Change::diff(&lost, &lost) };
    for node in &mut rig.nodes[..3] {
        node.receive(ToNode::Update(Update::Changes(vec![burial.clone().into()])), rig.now.instant);
        assert_eq!(node.version(), Some(to));
    }
    rig.run(ms(5000));
    assert!(rig.stored.iter().all(|(_, map)| !map.history.includes(to)));
}

#[test]
fn the_store_follows_a_true_fork_that_most_nodes_are_on() {
    let mut rig = fork(0..8, (0, &[4, 5]), (0, &[3]));
    let lost = rig.nodes[0].log.map().unwrap().clone();
    rig.settle();
    assert!(rig.map().descends_from(&lost));
    assert!((0..8).all(|node| rig.is_in_step(node)));
}

#[test]
fn an_order_is_done_once_though_the_store_never_confirms_it() {
    let mut rig = Rig::of(8);
    rig.store_is_slow = true;
    assert_eq!(rig.admin_request(Order::Scrub), Reply::Scrubbing { round: 1 });
    rig.set([0], Killed);
    assert!(rig.until("it is evicted", |rig| rig.lanes(0) == 0) <= ms(20));
}

#[test]
fn three_timelines_are_merged_one_after_another() {
    let mut rig = fork(0..2, (0, &[1]), (0, &[5]));
    let mut third = (*rig.stored[0].1).clone();
    let to = Version(third.version().0 + 500);
    let mut stripe = Stripe { epoch: to, ..third.stripes[0].clone() };
    stripe.places[1] = stripe.places[1].map(|it| Holder { incarnation: to, whole: false, ..it });
    let stripes = vec![(StripeId(0), stripe)];
    third.apply(&Change { to, stripes, ..Change::diff(&third, &third) }).unwrap();
    rig.nodes[2].receive(ToNode::Update(Update::Snapshot(third.into())), rig.now.instant);

    rig.settle();
    assert!((0..8).all(|node| rig.is_in_step(node)));
}
