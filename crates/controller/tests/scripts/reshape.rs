//! A cluster that has changed its size and its code is as good as one that was formed so.
//!
//! `cargo test -p stripewell-controller reshape:: -- --include-ignored --show-output` prints the figures of
//! `journal/981`. Memory is counted in slots, with each parity as long as its longest data lane.

use std::collections::{BTreeMap, BTreeSet};

use cluster::{ClusterMap, CopyState, ErasureCode, HashSlot, NodeId, Stripe};
use stripewell_controller::{AdminReply, AdminRequest, StripeCount};

use crate::rig::*;

const TEN_TWO: ErasureCode = ErasureCode { k: 10, m: 2 };

#[derive(Clone, Copy, Debug)]
struct Shape {
    /// All memory, over that of the data.
    overhead: f64,
    /// The same, if every node were as full as the fullest.
    fullest: f64,
    /// The slots of the longest lane, which one node must rebuild alone.
    longest_lane: usize,
    most_lanes_on_a_node: usize,
    ranges_per_master: f64,
}

impl Shape {
    fn of(map: &ClusterMap) -> Self {
        let mut lanes = Vec::from_iter(map.stripes.iter().map(|it| vec![0; it.places.len()]));
        for range in map.slots.iter().chain(map.stripes.iter().flat_map(Stripe::future_slots)) {
            lanes[usize::from(range.lane.stripe.0)][usize::from(range.lane.place)] = range.count();
        }
        let mut held = BTreeMap::<NodeId, Vec<usize>>::new();
        for (stripe, lanes) in map.stripes.iter().zip(&mut lanes) {
            let longest = lanes.iter().copied().max().unwrap_or(0);
            lanes[usize::from(stripe.code.k)..].fill(longest);
            for (place, holder) in stripe.placed() {
                held.entry(holder.node).or_default().push(lanes[usize::from(place)]);
            }
        }
        let loads = || held.values().map(|lanes| lanes.iter().sum::<usize>());
        let nodes = map.members.values().filter(|member| member.accepts_lanes()).count();
        let owners = Vec::from_iter(map.slots.iter().map(|range| map.owner(range.lane).node));
        let ranges = owners.chunk_by(|one, next| one == next).count();
        Self {
            overhead: loads().sum::<usize>() as f64 / f64::from(HashSlot::COUNT),
            fullest: (loads().max().unwrap() * nodes) as f64 / f64::from(HashSlot::COUNT),
            longest_lane: lanes.into_iter().flatten().max().unwrap(),
            most_lanes_on_a_node: held.values().map(Vec::len).max().unwrap(),
            ranges_per_master: ranges as f64 / BTreeSet::from_iter(owners).len() as f64,
        }
    }
}

fn form(code: ErasureCode, hosts: usize) -> TestCluster {
    TestCluster::with_many_lanes(code, hosts)
}

/// Runs until the map stands still. Returns the highest `overhead` and `fullest` on the way.
fn come_to_rest(cluster: &mut TestCluster) -> (f64, f64) {
    let (mut calm_steps, mut peak) = (0, (0.0, 0.0));
    for _ in 0..100_000 {
        cluster.run(ms(100));
        let earlier = cluster.stored.drain(..cluster.stored.len().saturating_sub(1));
        calm_steps = if earlier.len() == 0 { calm_steps + 1 } else { 0 };
        drop(earlier);
        let shape = Shape::of(&cluster.map());
        peak = (shape.overhead.max(peak.0), shape.fullest.max(peak.1));
        if calm_steps == 15 {
            return peak;
        }
    }
    panic!("the map never stands still");
}

fn resize(cluster: &mut TestCluster, hosts: usize) {
    let present = cluster.nodes.len();
    (present..hosts).for_each(|it| cluster.start(profile(it, 1, None)));
    for node in (hosts..present).rev() {
        cluster.admin_request(AdminRequest::Drain { address: format!("n{node}:7000") });
    }
    come_to_rest(cluster);
}

#[track_caller]
fn reshape(cluster: &mut TestCluster, code: ErasureCode, stripes: StripeCount) {
    let before = Shape::of(&cluster.map());
    cluster.admin_request(AdminRequest::Reshape { code: Some(code), stripes: Some(stripes) });
    let (peak, map) = (come_to_rest(cluster), cluster.map());
    println!("before {before:.3?}\npeak   {peak:.3?}");
    assert_eq!(map.settings.reshape, None);
    assert!(map.stripes_with_ids().all(|(_, stripe)| stripe.code == code));
    assert!(peak.0 < 1.05 * before.overhead.max(Shape::of(&map).overhead));
}

#[track_caller]
fn assert_as_good_as_new(cluster: &TestCluster, hosts: usize) {
    let map = cluster.map();
    let (after, new) = (Shape::of(&map), Shape::of(&form(map.code, hosts).map()));
    println!("after  {after:.3?}\nnew    {new:.3?}");
    assert!(after.overhead < 1.1 * new.overhead && after.fullest < 1.1 * new.fullest);
    // An old lane is cut into a whole number of new ones, which is too coarse for the step from 10 hosts to 14.
    let tenths = if hosts == 14 { 15 } else { 11 };
    assert!(10 * after.longest_lane <= tenths * new.longest_lane);
    assert!(10 * after.most_lanes_on_a_node <= 11 * new.most_lanes_on_a_node);
}

fn grow_from_ten(old_code: ErasureCode, hosts: usize, code: ErasureCode) -> TestCluster {
    let mut cluster = form(old_code, 10);
    resize(&mut cluster, hosts);
    reshape(&mut cluster, code, StripeCount::About(many_stripes(code, hosts)));
    assert_as_good_as_new(&cluster, hosts);
    cluster
}

#[test]
fn a_cluster_is_even_until_its_status_asks_for_stripes_and_again_once_it_has_them() {
    let mut cluster = TestCluster::formed(SIX_TWO, (0..12).map(|it| profile(it, 1, None)));
    cluster.nodes[0].stats.memory.records = 100 << 30;
    let is_outgrown = |cluster: &mut TestCluster| {
        cluster.status().warnings.iter().any(|it| it.contains("set stripes auto"))
    };
    while !is_outgrown(&mut cluster) {
        assert!(Imbalance::of(&cluster.map()).memory <= 0.1);
        let hosts = cluster.nodes.len() + 1;
        resize(&mut cluster, hosts);
    }
    assert!((25..=32).contains(&cluster.nodes.len()), "{}", cluster.nodes.len());
    reshape(&mut cluster, SIX_TWO, StripeCount::ForPresentSize);
    assert!(!is_outgrown(&mut cluster));
    assert!(Imbalance::of(&cluster.map()).memory <= 0.1);
}

#[test]
fn a_grown_cluster_takes_a_wider_code() {
    grow_from_ten(FOUR_TWO, 240, TEN_TWO);
}

#[test]
fn a_small_cluster_takes_a_wider_code_and_gives_it_up() {
    let mut cluster = grow_from_ten(FOUR_TWO, 14, TEN_TWO);
    reshape(&mut cluster, FOUR_TWO, StripeCount::About(many_stripes(FOUR_TWO, 14)));
    assert_as_good_as_new(&cluster, 14);
}

#[test]
fn a_cluster_grows_and_shrinks_again() {
    let mut cluster = grow_from_ten(SIX_TWO, 120, SIX_TWO);
    reshape(&mut cluster, SIX_TWO, StripeCount::About(130));
    resize(&mut cluster, 10);
    assert_as_good_as_new(&cluster, 10);
}

#[test]
#[should_panic(expected = "the slot map is long")]
fn known_bug_a_reshape_lengthens_the_slot_map() {
    let map = grow_from_ten(FOUR_TWO, 72, TEN_TWO).map();
    assert!(Shape::of(&map).ranges_per_master <= 4.0, "the slot map is long");
}

#[test]
#[ignore = "a measurement"]
fn a_cluster_grows_a_hundredfold_and_shrinks_again() {
    let mut cluster = grow_from_ten(FOUR_TWO, 1000, TEN_TWO);
    reshape(&mut cluster, TEN_TWO, StripeCount::About(117));
    resize(&mut cluster, 14);
    assert_as_good_as_new(&cluster, 14);
}

#[test]
fn a_shape_that_the_cluster_cannot_carry_is_refused_before_anything_moves() {
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..11).map(|it| profile(it, 1, Some(4))));
    cluster.settle();
    let before = cluster.map();
    for (k, stripes, reason) in
        [(10, 9, "12 hosts"), (8, 9, "rack"), (2, 9, "greater"), (4, 0, "1 to"), (4, 4097, "1 to")]
    {
        let (code, stripes) = (Some(ErasureCode { k, m: 2 }), Some(StripeCount::About(stripes)));
        let reply = cluster.admin_request(AdminRequest::Reshape { code, stripes });
        assert!(matches!(&reply, AdminReply::Refused(text) if text.contains(reason)), "{reply:?}");
        assert_eq!(cluster.map(), before);
    }
}

#[test]
fn a_reshape_yields_to_congestion_and_still_advances() {
    let (mut cluster, mut jam, _) = crate::congestion::congested();
    cluster.admin_request(AdminRequest::Reshape { code: Some(SIX_TWO), stripes: None });
    let has_begun = |it: &TestCluster| it.map().stripes.iter().any(|it| it.code == SIX_TWO);
    let took = jam.last(&mut cluster, ms(20_000), has_begun);
    assert!((ms(4000)..ms(6000)).contains(&took), "{took:?}");
}

#[test]
fn only_batches_that_stay_closed_for_too_long_are_given_longer() {
    for (state, is_longer) in [(CopyState::OutOfRoom, false), (CopyState::CaughtUp, true)] {
        let mut cluster = form(FOUR_TWO, 10);
        cluster.nodes.iter_mut().for_each(|node| node.closed_copy_state = state);
        cluster.admin_request(AdminRequest::Reshape { code: Some(SIX_TWO), stripes: None });
        cluster.run(ms(20_000));
        let job = cluster.map().settings.reshape.unwrap();
        assert!(job.setbacks > 4, "{job:?}");
        assert_eq!(job.closed_timeout() > ms(1000), is_longer, "{job:?}");
    }
}

/// A cluster with no groups forms with each node's lanes side by side, and so no stripe's beside another's.
#[test]
#[should_panic(expected = "too many stripes are left")]
fn known_bug_the_stripes_that_a_small_cluster_formed_with_cannot_merge() {
    let mut cluster = form(FOUR_TWO, 8);
    reshape(&mut cluster, FOUR_TWO, StripeCount::About(8));
    assert!(cluster.map().stripe_count() <= 10, "too many stripes are left");
}

/// A parity's new holder is chosen with an eye to the same place of the stripes beside it, which may have no such place.
#[test]
fn a_parity_can_be_moved_beside_a_stripe_of_a_narrower_code() {
    let mut cluster = form(ErasureCode { k: 4, m: 2 }, 40);
    cluster.admin_request(AdminRequest::Reshape { code: Some(TEN_TWO), stripes: None });
    let parity = (0..1000).find_map(|_| {
        cluster.run(ms(10));
        let map = cluster.map();
        let wide = map.stripes.iter().find(|it| it.code == TEN_TWO && it.has_slots())?;
        Some(map.members[&wide.places[11]?.node].profile.client_address.clone())
    });
    cluster.admin_request(AdminRequest::Drain { address: parity.unwrap() });
    assert!(cluster.map().settings.reshape.is_some(), "no narrow stripe was left");
    come_to_rest(&mut cluster);
    let map = cluster.map();
    assert_eq!(map.settings.reshape, None);
    assert!(map.stripes.iter().flat_map(Stripe::nodes).all(|it| !map.members[&it].draining));
}

/// An heir would otherwise copy its lane into targets that already have the former owner's keys (`journal/1600`).
#[test]
fn the_version_that_replaces_a_holder_cancels_its_batch_in_a_cluster_of_several_pods() {
    let mut cluster = form(FOUR_TWO, 60);
    assert!(BTreeSet::from_iter(cluster.map().members.values().map(|it| it.pod)).len() > 1);
    cluster.nodes.iter_mut().for_each(|node| node.closed_copy_state = CopyState::CaughtUp);
    cluster.admin_request(AdminRequest::Reshape { code: Some(SIX_TWO), stripes: None });
    cluster.until("a batch is closed", |it| it.map().stripes.iter().any(Stripe::is_closed));
    let map = cluster.map();
    let (id, source) = map.stripes_with_ids().find(|(_, it)| it.is_closed()).unwrap();
    cluster.set([source.places[0].unwrap().node.0 as usize], ProcessState::Killed);
    cluster.until("the stripe changes", |it| it.map().stripe(id).epoch > source.epoch);
    let mut versions =
        cluster.stored.iter().map(|(_, it)| it).filter(|it| it.version() > map.version());
    let changed = versions.find(|it| it.stripe(id).epoch > source.epoch).unwrap().stripe(id);
    assert_ne!(changed.places, source.places);
    assert_eq!(changed.stage.batch(), None);
}
