//! One zone of three is lost, and the other two have hosts to spare.

use std::collections::{BTreeMap, BTreeSet};

use cluster::*;
use status::Health;
use stripewell_controller::*;

use crate::rig::ProcessState::{Killed, Paused, Running};
use crate::rig::*;

fn in_three_zones(hosts: usize, rebuilds_lost_racks: bool) -> TestCluster {
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..hosts).map(|n| profile(n, 1, Some(3))));
    let reply = cluster.admin_request(AdminRequest::RebuildLostRacks(rebuilds_lost_racks));
    assert_eq!(reply, AdminReply::Done);
    cluster
}

fn takes_all_writes(map: &ClusterMap) -> bool {
    map.stripes.iter().all(|stripe| (0..4).all(|place| stripe.takes_writes(place)))
}

/// The rig fails any script in which a rack gets more than m lanes of a stripe.
#[test]
fn no_zone_is_crowded_by_default_or_for_a_zone_that_is_soon_back() {
    for (rebuilds_lost_racks, away_ms) in [(false, 60_000), (true, 8000)] {
        let mut cluster = in_three_zones(15, rebuilds_lost_racks);
        cluster.set((0..15).step_by(3), Paused);
        cluster.run(ms(away_ms));
        assert!(!takes_all_writes(&cluster.map()));
        cluster.set((0..15).step_by(3), Running);
        cluster.settle();
    }
}

/// Checks from the map alone that any m hosts, or any rack, could be lost beside the absent holders.
fn assert_recorders_are_half_places(map: &ClusterMap) {
    let profile = |node: NodeId| &map.members[&node].profile;
    for stripe in &map.stripes {
        let whole = Vec::from_iter(
            stripe.placed().filter(|it| it.1.whole).map(|it| &profile(it.1.node).host),
        );
        let halves = Vec::from_iter(stripe.recorders().map(|(_, it)| &profile(it.node).host));
        let count = |host| halves.iter().filter(|&it| it == host).count();
        assert!(halves.iter().all(|host| !whole.contains(host) && count(host) <= 2), "{stripe:?}");
        for recording in &stripe.recordings {
            let [one, other] = recording.recorders[..] else { panic!("{recording:?} is no pair") };
            assert_ne!(profile(one.node).rack, profile(other.node).rack);
        }
    }
}

#[test]
fn a_lost_zone_is_recorded_evenly_by_default_and_its_first_host_back_takes_only_its_own_lanes() {
    for (hosts, per_host) in [(9, 1), (9, 2), (24, 4)] {
        let nodes = 0..hosts * per_host;
        let keeping = |n| NodeProfile { keeps_lanes: true, ..profile(n, per_host, Some(3)) };
        let mut cluster = TestCluster::formed(FOUR_TWO, nodes.clone().map(keeping));
        let zone = Vec::from_iter(nodes.filter(|n| (n / per_host).is_multiple_of(3)));
        cluster.set(zone.iter().copied(), Paused);
        let took = cluster.until("every place has its recorders", |it| {
            it.map().stripes.iter().all(|stripe| stripe.recorders().count() == 4)
        });
        let map = cluster.map();
        assert!(took < ms(1500) && takes_all_writes(&map), "{took:?}");
        assert_recorders_are_half_places(&map);
        let mut loads = BTreeMap::<NodeId, usize>::new();
        for (place, recorder) in map.stripes.iter().flat_map(Stripe::recorders) {
            *loads.entry(recorder.node).or_default() += if place < 4 { 1 } else { 2 };
        }
        let mean = loads.values().sum::<usize>() as f64 / (2 * zone.len()) as f64;
        // With three hosts in a zone, a stripe has only one that is free.
        assert!(hosts == 9 || loads.values().all(|&it| it as f64 <= 1.15 * mean), "{loads:?}");

        cluster.hold_rebuilds(true);
        cluster.set(zone[..per_host].iter().copied(), Running);
        cluster.run(ms(2000));
        let is_heir = |it: Holder| !it.whole && !it.stand_in && !it.has_returned();
        assert_eq!(holders_where(&cluster.map(), is_heir), 0);
        cluster.hold_rebuilds(false);
        cluster.set(zone, Running);
        cluster.settle();
    }
}

#[test]
fn zones_with_no_free_host_are_only_waited_for() {
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..6).map(|n| profile(n, 1, Some(3))));
    cluster.set([0, 3], Paused);
    cluster.run(ms(5000));
    assert!(cluster.map().stripes.iter().all(|it| it.recordings.is_empty() && !it.halted));
    cluster.set([0, 3], Running);
    cluster.settle();
}

#[test]
fn the_living_zones_take_a_lost_zones_lanes_if_asked_and_give_them_back() {
    for hosts in [15, 24] {
        let mut cluster = in_three_zones(hosts, true);
        cluster.is_relabelled = true;
        cluster.set((0..hosts).step_by(3), Killed);
        let took = cluster.until("all is rebuilt", |it| {
            let map = it.map();
            let is_rebuilt = |it: Holder| it.whole && !it.stand_in && !it.node.0.is_multiple_of(3);
            holders_where(&map, is_rebuilt) == 6 * map.stripes.len()
        });
        assert!(ms(10_000) <= took && took < ms(15_000), "{took:?}");
        let map = cluster.map();
        let has_six_hosts = |it: &Stripe| BTreeSet::from_iter(it.nodes()).len() == 6;
        assert!(takes_all_writes(&map) && map.stripes.iter().all(has_six_hosts));
        assert_eq!(cluster.status().health, Health::Degraded);

        (0..hosts).step_by(3).for_each(|node| _ = cluster.restart(node));
        cluster.settle();
        assert_spread(&cluster.map(), 2);
    }
}

#[test]
fn a_zone_with_one_host_left_counts_for_one_lane_of_each_stripe() {
    let mut cluster = in_three_zones(15, true);
    cluster.is_relabelled = true;
    cluster.set((3..15).step_by(3), Killed);
    cluster.run(ms(20_000));
    assert!(takes_all_writes(&cluster.map()));
    assert_spread(&cluster.map(), 3);
}

/// Two hosts of the first zone are away, and then one of each other zone for a while. The recorders' hosts are the only
/// ones that are free for those two hosts' heirs.
fn pause_hosts_beside_recorders(cluster: &mut TestCluster) {
    cluster.set([3, 6], Paused);
    cluster.run(ms(3000));
    for host in [1, 2] {
        cluster.set([host], Paused);
        cluster.run(ms(5000));
        cluster.set([host], Running);
        cluster.run(ms(3000));
    }
}

/// Whether the two hosts of some recording hold two places of its stripe as well. Each host has one node.
fn has_heirs_on_both_recorders(map: &ClusterMap) -> bool {
    map.stripes.iter().any(|stripe| {
        let has_place = |node| stripe.placed().any(|(_, it)| it.node == node && !it.stand_in);
        let mut layers = (0..6).flat_map(|place| stripe.stack(place));
        layers.any(|it| it.keepers().count() == 2 && it.keepers().all(|it| has_place(it.node)))
    })
}

fn nine_hosts_in_three_zones() -> TestCluster {
    TestCluster::formed(FOUR_TWO, (0..9).map(|n| profile(n, 1, Some(3))))
}

#[test]
fn only_one_of_two_recorders_hosts_is_given_a_place() {
    let mut cluster = nine_hosts_in_three_zones();
    pause_hosts_beside_recorders(&mut cluster);
    assert!(!cluster.stored.iter().any(|(_, map)| has_heirs_on_both_recorders(map)));
    assert!(takes_all_writes(&cluster.map()));
    cluster.set([3, 6], Running);
    cluster.settle();
}

#[test]
fn a_controller_drops_a_plan_that_breaks_the_maps_rule_and_repairs_the_other_stripes() {
    let mut cluster = nine_hosts_in_three_zones();
    cluster.expects_bad_plans = true;
    probes::plant_bug(Some(probes::Rule::RecordingsBarHosts));
    pause_hosts_beside_recorders(&mut cluster);
    assert!(cluster.controllers[0].controller.bad_plan_count() > 0);
    assert!(!cluster.stored.iter().any(|(_, map)| has_heirs_on_both_recorders(map)));
    assert!(cluster.ever_away().contains(&2), "the plans were not made again");
    cluster.set([3, 6], Running);
    cluster.settle();
}

#[test]
fn a_slow_or_draining_host_records_if_its_zone_has_no_other() {
    let mut cluster = nine_hosts_in_three_zones();
    cluster.hold_rebuilds(true);
    let address = cluster.nodes[1].profile.client_address.clone();
    let reply = cluster.admin_request(AdminRequest::Drain { address });
    assert!(matches!(reply, AdminReply::Draining { .. }), "{reply:?}");
    cluster.set([0, 3, 6], Paused);
    cluster.run(ms(3000));
    assert!(takes_all_writes(&cluster.map()));
}

/// Damage to a recorder's pages passes into the place that takes them in.
#[test]
fn no_host_gives_a_returning_zone_the_pages_of_two_places() {
    let outages: [fn(&mut TestCluster); 2] =
        [pause_hosts_beside_recorders, |it| it.set([0, 3, 6], Paused)];
    for outage in outages {
        let mut cluster = nine_hosts_in_three_zones();
        outage(&mut cluster);
        cluster.run(ms(3000));
        cluster.set([0, 3, 6], Running);
        cluster.settle();
        let mut places = BTreeMap::<_, BTreeSet<_>>::new();
        for (id, stripe) in cluster.stored.iter().flat_map(|(_, map)| map.stripes_with_ids()) {
            let is_taken_in = |layer: &&Layer| {
                let holder = stripe.places[usize::from(layer.place)];
                layer.recorded.is_some()
                    && [0, 3, 6].contains(&stripe.stack(layer.place)[0].node.0)
                    && holder.is_some_and(|it| it.is_returning())
            };
            for layer in stripe.layers.iter().filter(is_taken_in) {
                let held = stripe.placed().filter(|(_, it)| it.node == layer.node && !it.stand_in);
                let places = places.entry((id, layer.node)).or_default();
                places.extend(held.map(|(place, _)| place).chain([layer.place]));
            }
        }
        assert!(!places.is_empty() && places.values().all(|it| it.len() == 1), "{places:?}");
    }
}

#[test]
fn a_host_whose_drain_has_ended_records_nothing() {
    let mut cluster = nine_hosts_in_three_zones();
    let address = cluster.nodes[1].profile.client_address.clone();
    cluster.admin_request(AdminRequest::Drain { address });
    cluster.until("the drain ends", |it| it.lanes(1) == 0);
    cluster.set([0, 3, 6], Paused);
    cluster.run(ms(3000));
    assert!(cluster.map().stripes.iter().flat_map(Stripe::recorders).all(|it| it.1.node.0 != 1));
}

#[test]
fn no_host_becomes_the_source_of_two_places_through_restarts_in_an_outage() {
    let keeping = |n| NodeProfile { keeps_lanes: true, ..profile(n, 1, Some(3)) };
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..12).map(keeping));
    cluster.set((0..12).step_by(3), Paused);
    for node in (0..12_usize).filter(|it| !it.is_multiple_of(3)) {
        cluster.run(ms(2000));
        cluster.set([node], Killed);
        cluster.run(ms(100));
        cluster.restart(node);
    }
    cluster.run(ms(2000));
    let map = cluster.map();
    for stripe in &map.stripes {
        let recordings = (0..6).flat_map(|it| stripe.stack(it)).filter(|it| it.recorded.is_some());
        let sources = BTreeSet::from_iter(
            recordings.map(|it| (&map.members[&it.node].profile.host, it.place)),
        );
        assert_eq!(BTreeSet::from_iter(sources.iter().map(|it| it.0)).len(), sources.len());
    }
}

/// The first two hosts never come back, so their recordings protect nothing.
#[test]
fn recordings_for_a_host_that_is_gone_keep_no_other_hosts_lanes_from_being_rebuilt() {
    let mut cluster = nine_hosts_in_three_zones();
    for host in [3, 6, 1, 2] {
        cluster.set([host], Killed);
        cluster.run(ms(8000));
    }
    let map = cluster.map();
    let mut layers = map.stripes.iter().flat_map(|it| &it.layers);
    assert!(
        !layers.any(|it| it.recorded.is_none() && it.node.0 == 2),
        "some lanes are not rebuilt"
    );
    let is_wide = |it: &&Stripe| it.recorders().count() == 3;
    let wide = Vec::from_iter(map.stripes.iter().filter(is_wide));
    assert!(!wide.is_empty() && wide.iter().all(|it| (0..4).all(|place| it.takes_writes(place))));
}

/// The cluster cannot go to version 5 while hosts of that release are away, so no recording can be copied.
#[test]
fn lanes_that_release_0_4_0_has_put_on_both_recorders_hosts_are_moved() {
    let old = |n| NodeProfile { versions: VersionRange::new(3, 4), ..profile(n, 1, Some(3)) };
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..9).map(old));
    cluster.set([3, 6], Paused);
    cluster.run(ms(3000));
    let mut map = ClusterMap::clone(&cluster.map());
    assert!(map.settings.cluster_version < Recording::COPIED_SINCE);
    let version = MapVersion(map.version().0 + 1);
    map.history = map.history.continued(&[], version).unwrap();
    for stripe in &mut map.stripes {
        stripe.epoch = version;
        for (_, recorder) in Vec::from_iter(stripe.recorders()) {
            let in_rack = |it: &&mut Holder| it.whole && it.node.0 % 3 == recorder.node.0 % 3;
            let holder = stripe.places.iter_mut().flatten().find(in_rack).unwrap();
            *holder = Holder { whole: true, incarnation: version, origin: version, ..recorder };
        }
    }
    assert!(has_heirs_on_both_recorders(&map));
    cluster.store = Some(map.into());
    cluster.restart_controllers();
    cluster.run(ms(10_000));
    let map = cluster.map();
    assert!(
        map.version() > version && !has_heirs_on_both_recorders(&map) && takes_all_writes(&map)
    );
}

/// A recording then has three copies on two hosts. The rig fails any script in which a plan breaks a rule of the map.
#[test]
fn a_host_fails_over_after_a_recorders_host_was_replaced() {
    for (replaced, paused) in [(8, 2), (2, 5), (5, 8), (4, 7), (8, 4), (4, 8)] {
        let keeping = |n| NodeProfile { keeps_lanes: true, ..profile(n, 1, Some(3)) };
        let config = BootstrapConfig { stripes: Some(48), ..bootstrap_config(FOUR_TWO, 9) };
        let mut cluster = TestCluster::new(config);
        (0..9).for_each(|node| cluster.start(keeping(node)));
        cluster.settle();
        cluster.set([3, 6], Paused);
        cluster.run(ms(4000));
        cluster.set([1], Killed);
        cluster.run(ms(7000));
        cluster.set([replaced], Killed);
        cluster.run(ms(100));
        cluster.start(keeping(replaced));
        cluster.run(ms(4500));
        cluster.set([paused], Paused);
        cluster.run(ms(6000));
        assert_eq!(holders_where(&cluster.map(), |it| it.node.0 == paused as u64), 0);
    }
}

/// A copy has its source's damage. So if both recorders' pages gave way to copies, one host could damage two places.
#[test]
fn a_recorder_that_comes_back_still_has_its_copy_in_the_map() {
    for (absence, node) in [Paused, Killed].into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        let keeping = |n| NodeProfile { keeps_lanes: true, ..profile(n, 1, Some(3)) };
        let mut cluster = TestCluster::formed(FOUR_TWO, (0..12).map(keeping));
        cluster.set((0..12).step_by(3), Paused);
        cluster.run(ms(3000));
        let before = cluster.map();
        cluster.set([node], absence);
        cluster.run(ms(9000));
        let away = cluster.map();
        match absence {
            Killed => _ = cluster.restart(node),
            _ => cluster.set([node], Running),
        }
        cluster.run(ms(3000));
        let (after, mut copied_count) = (cluster.map(), 0);
        for (id, stripe) in before.stripes_with_ids() {
            for Recording { place, recorders, .. } in &stripe.recordings {
                let origins = |map: &ClusterMap| {
                    let layer =
                        map.stripe(id).stack(*place).into_iter().find(|it| it.recorded.is_some());
                    Vec::from_iter(layer.unwrap().keepers().map(|it| it.origin))
                };
                let originals = Vec::from_iter(recorders.iter().map(|it| it.origin));
                assert!(origins(&after).starts_with(&originals), "{:?}", after.stripe(id));
                copied_count += usize::from(origins(&away) != originals);
            }
        }
        assert!(copied_count > 0);
    }
}
