//! Networks that are broken in part, and for good. Every key must be served again, and the map must come
//! to rest.

use std::collections::BTreeSet;

use cluster::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use status::*;
use stripewell_controller::AdminReply;

use crate::congestion::congested;
use crate::rig::ProcessState::{Killed, Paused, Running};
use crate::rig::*;

impl TestCluster {
    pub fn cut_between(
        &mut self,
        some: impl IntoIterator<Item = usize>,
        others: impl IntoIterator<Item = usize> + Clone,
    ) {
        for one in some {
            others.clone().into_iter().for_each(|other| self.cut(one, other));
        }
    }

    #[track_caller]
    fn assert_at_rest(&mut self) {
        let before = self.map();
        self.run(ms(70_000));
        assert_eq!(self.map().version(), before.version(), "the map goes on changing");
    }

    fn has_halted(&self) -> bool {
        self.map().stripes.iter().any(|stripe| stripe.halted)
    }
}

#[test]
fn nodes_that_only_the_controller_misses_block_no_takeover_and_finish_their_rebuilds() {
    for (unheard, dead) in [(0..2, 2..3), (0..1, 2..4), (0..4, 4..6)] {
        let mut cluster = TestCluster::of(10);
        cluster.has_relays = true;
        cluster.controllers[0].deaf_to.extend(unheard.clone());
        cluster.run(ms(2000));
        cluster.set(dead.clone(), Killed);
        let took = cluster.until("all are replaced", |it| dead.clone().all(|n| it.lanes(n) == 0));
        assert!(took < ms(1000), "{took:?}");
        cluster.settle();
        assert!(cluster.ever_away().iter().all(|&node| dead.contains(&(node as usize))));
        assert!(cluster.status().warnings.iter().any(|it| it.contains("only through other nodes")));
    }
}

#[test]
fn so_it_is_if_each_controller_misses_another_node_and_never_heard_it() {
    let mut cluster = TestCluster::of(10);
    cluster.has_relays = true;
    cluster.controllers.clear();
    for seat in 0..3 {
        cluster.add_controller();
        cluster.controllers[seat].deaf_to.insert(seat);
    }
    cluster.set([8, 9], Killed);
    assert!(cluster.until("both are replaced", |it| it.lanes(8) + it.lanes(9) == 0) < ms(2000));
    cluster.settle();
}

#[test]
fn a_node_that_is_heard_through_its_peers_is_replaced_once_it_fails() {
    for state in [Paused, Killed] {
        let mut cluster = TestCluster::of(8);
        cluster.has_relays = true;
        cluster.controllers[0].deaf_to.insert(4);
        cluster.settle();
        cluster.set([4], state);
        assert!(cluster.until("it is replaced", |it| it.lanes(4) == 0) < ms(800));
    }
}

#[test]
fn a_heartbeat_that_another_has_overtaken_is_ignored() {
    let mut cluster = TestCluster::of(8);
    cluster.has_relays = true;
    cluster.controllers[0].deaf_to.insert(4);
    cluster.settle();
    let latest = cluster.nodes[4].heartbeat(|_| SendOutcome::Answer, cluster.now.instant);
    let heartbeat = Heartbeat { sequence: 1, map: None, ..latest };
    let stale = FromNode::Relayed(NodeId(4), Box::new(RelayedReport { heartbeat, stats: None }));
    let session = stripewell_controller::SessionId(5);
    cluster.controllers[0].controller.handle_message(session, stale, cluster.now);
    assert_eq!(cluster.status().health, Health::Protected);
}

#[test]
fn two_racks_with_a_controller_each_that_lose_each_other_do_not_take_turns() {
    for (racks, has_third) in [([0..2, 2..4], true), ([0..2, 2..4], false), ([0..4, 4..8], false)] {
        let per_host = racks[0].len() / 2;
        let profiles = (0..12 * per_host).map(|n| profile(n, per_host, None));
        let mut cluster = TestCluster::formed(SIX_TWO, profiles);
        cluster.has_relays = true;
        (0..1 + usize::from(has_third)).for_each(|_| cluster.add_controller());
        cluster.run(ms(1000));
        cluster.controllers[0].deaf_to.extend(racks[1].clone());
        cluster.controllers[1].deaf_to.extend(racks[0].clone());
        cluster.cut_between(racks[0].clone(), racks[1].clone());
        cluster.run(ms(5000));
        cluster.settle();
        cluster.assert_at_rest();
        assert_eq!(cluster.map().members.len(), 12 * per_host, "a node was dropped");
    }
}

/// Two of eight hosts and one of three controllers lose all the others, but not the store.
fn with_a_controller_on_the_lesser_side(cuts_refuse: bool) -> TestCluster {
    let mut cluster = TestCluster::of(8);
    (cluster.has_relays, cluster.cuts_refuse) = (true, cuts_refuse);
    (0..2).for_each(|_| cluster.add_controller());
    cluster.run(ms(1000));
    for (seat, unheard) in [0..2, 0..2, 2..8].into_iter().enumerate() {
        cluster.controllers[seat].deaf_to.extend(unheard);
    }
    cluster.cut_between(0..2, 2..8);
    cluster.run(ms(2000));
    cluster
}

fn halts_within(cluster: &mut TestCluster, seconds: u64) -> usize {
    let first = cluster.stored.len() - 1;
    cluster.run(ms(seconds * 1000));
    cluster.stored[first..].iter().filter(|(_, map)| map.stripes.iter().any(|it| it.halted)).count()
}

#[test]
fn controllers_on_both_sides_of_a_firewall_that_refuses_do_not_take_turns() {
    let mut cluster = with_a_controller_on_the_lesser_side(true);
    assert_eq!(halts_within(&mut cluster, 20), 0);
    assert_eq!(cluster.status().health, Health::Protected);
    assert_eq!(cluster.controllers[2].controller.status().health, Health::Unknown);

    // Once it has heard them again, their closed ports mean what they did.
    cluster.heal();
    cluster.controllers.iter_mut().for_each(|it| it.deaf_to.clear());
    cluster.settle();
    cluster.controllers.drain(..2);
    cluster.set([5], Killed);
    assert!(cluster.until("it is replaced", |it| it.lanes(5) == 0) < ms(300));
}

#[test]
fn a_controller_on_the_lesser_side_halts_no_stripe_while_another_runs() {
    for cuts_refuse in [false, true] {
        let mut cluster = with_a_controller_on_the_lesser_side(cuts_refuse);
        assert_eq!(halts_within(&mut cluster, 130), 0, "the stripes were halted again");

        cluster.heal();
        cluster.controllers.iter_mut().for_each(|it| it.deaf_to.clear());
        cluster.settle();
        cluster.assert_at_rest();
    }
}

#[test]
fn it_stops_deferring_within_half_a_minute_once_the_other_side_is_gone() {
    let is_deferring =
        |it: &TestCluster| it.status().suspended_reason.is_some_and(|it| it.contains("defers"));
    for seconds in [0, 20, 24, 26, 65] {
        let mut cluster = with_a_controller_on_the_lesser_side(false);
        cluster.run(ms(seconds * 1000));
        cluster.controllers.drain(..2);
        assert_eq!(is_deferring(&cluster), seconds < 30);
        cluster.set(2..8, Paused);
        let took = cluster.until("it decides alone", |it| !is_deferring(it));
        assert!(took < ms(31_000), "{took:?}");
    }
}

/// It has lost sight of the store for a while, so it is unsure of its map, and may call no roll.
#[test]
fn a_controller_that_defers_and_cannot_ask_still_accepts_a_loss_once_the_other_side_is_gone() {
    let mut cluster = with_a_controller_on_the_lesser_side(false);
    cluster.store_is_down = true;
    cluster.controllers.drain(..2);
    cluster.set(2..8, Paused);
    cluster.run(ms(10_000));
    cluster.store_is_down = false;
    cluster.run(ms(21_000));
    let reply = cluster.accept_loss();
    assert!(!matches!(reply, AdminReply::Refused(_)), "{reply:?}");
}

#[test]
fn nodes_that_were_away_take_over_soon_though_all_that_were_up_have_died() {
    for restarts_controller in [false, true] {
        let mut cluster = TestCluster::of(6);
        cluster.set(0..2, Paused);
        cluster.until("two are away", |it| it.ever_away().len() == 2);
        cluster.set(2..4, Paused);
        cluster.until("the stripes halt", |it| it.halted_at(5) > 0);
        cluster.set(4..6, Killed);
        cluster.set(0..4, Running);
        if restarts_controller {
            cluster.restart_controllers();
        }
        let have_taken_over = |it: &TestCluster| {
            (0..6).all(|node| (it.member_state(node) == Some(MemberState::Up)) == (node < 4))
        };
        let took = cluster.until("they resume", |it| have_taken_over(it) && !it.has_halted());
        assert!(took < ms(1500), "{took:?}");
    }
}

#[test]
fn newcomers_that_reach_no_member_are_blamed_however_many_they_are() {
    let mut cluster = TestCluster::of(8);
    (0..12).for_each(|_| cluster.join());
    cluster.hold_rebuilds(true);
    cluster.cut_between(0..8, 8..20);
    cluster.run(ms(10_000));
    assert_eq!(cluster.ever_away(), Vec::from_iter(8..20));
    cluster.settle();
    cluster.assert_at_rest();
}

#[test]
fn newcomers_do_not_keep_the_holders_of_a_halted_stripe_away() {
    let mut cluster = TestCluster::of(7);
    cluster.set(0..3, Paused);
    cluster.until("the stripes halt", TestCluster::has_halted);
    cluster.join();
    cluster.hold_rebuilds(true);
    cluster.run(ms(1000));
    cluster.cut_between(0..3, [7]);
    cluster.run(ms(1000));
    cluster.set(0..3, Running);
    assert!(cluster.until("they resume", |it| !it.has_halted()) < ms(2000));
    cluster.hold_rebuilds(false);
    cluster.run(ms(3000));
    cluster.settle();
}

#[test]
fn a_host_that_loses_its_links_one_by_one_is_blamed_in_place_of_its_peers() {
    let mut cluster = TestCluster::of(8);
    cluster.hold_rebuilds(true);
    for peer in 4..8 {
        cluster.cut(0, peer);
        cluster.run(ms(3000));
    }
    assert!(!cluster.has_halted());
    let away = (0..8).filter(|&node| cluster.member_state(node) != Some(MemberState::Up));
    assert_eq!(Vec::from_iter(away), [0]);
}

#[test]
fn any_links_that_two_hosts_lose_cost_no_more_than_two_hosts() {
    for seed in 0..40 {
        let (mut rng, per_host) = (SmallRng::seed_from_u64(seed), [1, 3][seed as usize % 2]);
        let nodes = 9 * per_host;
        let mut cluster =
            TestCluster::formed(SIX_TWO, (0..nodes).map(|n| profile(n, per_host, None)));
        cluster.hold_rebuilds(true);
        for _ in 0..rng.random_range(2..6 * per_host) {
            cluster.cut(rng.random_range(0..2 * per_host), rng.random_range(2 * per_host..nodes));
        }
        cluster.run(ms(6000));
        let away = (0..nodes).filter(|&node| cluster.member_state(node) != Some(MemberState::Up));
        let hosts = BTreeSet::from_iter(away.map(|node| node / per_host));
        assert!(hosts.len() <= 2 && !cluster.has_halted(), "seed {seed}: {hosts:?} are away");
    }
}

/// The rig's nodes take no detours, as is so beside nodes of the last release.
#[test]
fn links_that_no_two_hosts_explain_halt_no_stripe() {
    let three_links = vec![(1, 2), (4, 5), (7, 8)];
    let three_from_three = (1..4).flat_map(|one| (6..9).map(move |other| (one, other))).collect();
    for links in [three_links, three_from_three] {
        let mut cluster = TestCluster::of(10);
        cluster.hold_rebuilds(true);
        links.into_iter().for_each(|(one, other)| cluster.cut(one, other));
        assert_eq!(halts_within(&mut cluster, 20), 0);
        assert!(cluster.ever_away().len() >= 3);
        assert_eq!(cluster.status().lost_slots, []);

        cluster.hold_rebuilds(false);
        cluster.heal();
        let is_up = |it: &TestCluster, node| it.member_state(node) == Some(MemberState::Up);
        cluster.until("their probations are over", |it| (0..10).all(|node| is_up(it, node)));
        cluster.settle();
    }
}

#[test]
fn hosts_that_are_cut_off_together_in_a_congestion_are_replaced_and_status_tells_meanwhile() {
    for (cut_off, most) in [(0..2, ms(14_000)), (0..4, ms(32_000))] {
        let (mut cluster, mut jam, _) = congested();
        cluster.cut_between(cut_off.clone(), cut_off.end..24);
        jam.last(&mut cluster, ms(3000), |_| false);
        assert_eq!(cluster.status().health, Health::Degraded);
        let are_away = |it: &TestCluster| {
            cut_off.clone().all(|node| it.member_state(node) == Some(MemberState::Silent))
        };
        let took = ms(3000) + jam.last(&mut cluster, ms(60_000), are_away);
        assert!(took < most, "{took:?}");
    }
}

#[test]
fn status_is_not_protected_while_a_link_is_stalled_and_nobody_can_be_replaced() {
    let mut cluster = TestCluster::of(8);
    cluster.store_is_full = true;
    cluster.cut(2, 6);
    cluster.run(ms(2500));
    let status = cluster.status();
    assert_eq!(status.health, Health::Degraded);
    assert!(status.summary.contains("stalled for seconds"), "{}", status.summary);
    assert!(status.stripe_counts.protected > 0 && status.stripe_counts.degraded > 0);

    cluster.heal();
    cluster.run(ms(200));
    assert_eq!(cluster.status().health, Health::Protected);
}

#[test]
fn a_controller_behind_a_firewall_that_rejects_soon_stops_calling_the_others_dead() {
    let mut cluster = TestCluster::of(8);
    cluster.add_controller();
    cluster.run(ms(500));
    cluster.cuts_refuse = true;
    (1..8).for_each(|peer| cluster.cut(0, peer));
    cluster.controllers[0].deaf_to.extend(1..8);
    cluster.controllers[1].deaf_to.insert(0);
    cluster.run(ms(5000));
    let versions = cluster.stored.len();
    for _ in 0..600 {
        cluster.run(ms(100));
        assert_eq!(cluster.status().lost_slots, []);
    }
    let has_halt = |map: &ClusterMap| map.stripes.iter().any(|stripe| stripe.halted);
    assert!(!cluster.stored[versions..].iter().any(|(_, map)| has_halt(map)));

    cluster.heal();
    cluster.controllers.iter_mut().for_each(|it| it.deaf_to.clear());
    cluster.run(ms(5000));
    cluster.set([1], ProcessState::Killed);
    cluster.controllers[1].paused = true;
    let took = cluster.until("it is dead", |it| it.member_state(1) == Some(MemberState::Dead));
    assert!(took < ms(200), "{took:?}");
}

/// Node 0 of six is behind a firewall that rejects, and the map calls it dead. It finds every port closed.
fn with_a_node_behind_a_firewall(code: ErasureCode) -> TestCluster {
    let mut cluster = TestCluster::formed(code, (0..6).map(|n| profile(n, 1, None)));
    cluster.hold_rebuilds(true);
    cluster.cuts_refuse = true;
    cluster.cut_between([0], 1..6);
    cluster.controllers[0].deaf_to.insert(0);
    cluster.run(ms(1000));
    assert_eq!(cluster.member_state(0), Some(MemberState::Dead));
    cluster
}

/// The history of seed 310915. The controller writes no verdict, so no other can refute one.
#[test]
fn a_controller_that_is_unsure_of_its_map_calls_no_key_refused_on_a_dead_nodes_word() {
    let mut cluster = with_a_node_behind_a_firewall(THREE_TWO);
    cluster.add_controller();
    cluster.controllers[1].deaf_to.extend(1..6);
    cluster.run(ms(3000));
    assert_eq!(cluster.status().lost_slots, []);
    let status = cluster.controllers[1].controller.status();
    assert_eq!(status.health, Health::Unknown, "{}", status.summary);
    assert!(status.lost_slots.is_empty() && !status.summary.contains("accept-loss"));
}

/// No controller has written since the firewall went up, so the map still calls the witness up.
#[test]
fn a_controller_that_is_unsure_of_its_map_takes_closed_ports_for_no_proof_against_a_quorum() {
    let code = THREE_TWO;
    let mut cluster = TestCluster::formed(code, (0..6).map(|n| profile(n, 1, None)));
    cluster.controllers[0].paused = true;
    cluster.cuts_refuse = true;
    cluster.cut_between([0], 1..6);
    cluster.add_controller();
    cluster.controllers[1].deaf_to.extend(1..6);
    for _ in 0..50 {
        cluster.run(ms(100));
        let status = cluster.controllers[1].controller.status();
        assert!(status.lost_slots.is_empty(), "served keys are called refused: {}", status.summary);
        assert!(!status.summary.contains("accept-loss"), "{}", status.summary);
    }
    assert!((0..6).all(|node| cluster.member_state(node) == Some(MemberState::Up)));
    assert_eq!(cluster.controllers[1].controller.status().health, Health::Unknown);
}

/// The store is down before the firewall is up, so the map goes on calling the witness up.
#[test]
fn with_no_store_a_witness_behind_a_firewall_that_rejects_gets_no_served_key_called_refused() {
    let mut cluster = TestCluster::of(6);
    cluster.store_is_down = true;
    cluster.cuts_refuse = true;
    cluster.cut_between([0], 1..6);
    cluster.controllers[0].deaf_to = (1..6).collect();
    cluster.run(ms(3000));
    assert!(cluster.map().stripes.iter().all(|stripe| !stripe.halted));
    assert!(cluster.status().lost_slots.is_empty(), "served keys are called refused");
}

#[test]
fn a_controller_that_starts_behind_the_firewall_halts_no_stripe_on_a_dead_nodes_word() {
    let mut cluster = with_a_node_behind_a_firewall(FOUR_TWO);
    cluster.add_controller();
    cluster.controllers[1].deaf_to.extend(1..6);
    assert_eq!(halts_within(&mut cluster, 40), 0);
}

/// The survivor could as well be behind a firewall that rejects, with the others serving. So the keys are named
/// as doubtful, and the operator must vouch for the loss.
#[test]
fn a_disaster_that_only_a_node_which_was_away_survives_is_still_told() {
    let mut cluster = TestCluster::of(6);
    cluster.set([0], Paused);
    cluster.run(ms(1000));
    cluster.set(1..6, Killed);
    cluster.set([0], Running);
    cluster.run(ms(5000));
    let status = cluster.status();
    assert!(status.health >= Health::Unknown && !status.voters.has_quorum);
    assert_eq!(status.voters.missing, ["n1:7000", "n2:7000", "n3:7000", "n4:7000", "n5:7000"]);
    let list = cluster.list_loss();
    let mut listed = [list.slots, list.unverified_slots].concat();
    listed.sort_by_key(|range| range.first);
    assert_eq!(status.slots_at_stake(), listed);

    (1..6).for_each(|_| cluster.join());
    cluster.run(ms(1000));
    let mut list = cluster.list_loss();
    list.unverified_keys = Some(stripewell_controller::UnverifiedKeys::Keep);
    let reply = cluster.admin_request(stripewell_controller::AdminRequest::AcceptLoss(list));
    assert!(matches!(reply, AdminReply::LossAccepted(_)));
    cluster.settle();
}

/// The history of seed 315098.
#[test]
fn a_controller_that_has_lost_the_store_calls_no_key_refused_on_a_dead_nodes_word() {
    let mut cluster = with_a_node_behind_a_firewall(FOUR_TWO);
    cluster.store_is_down = true;
    cluster.controllers[0].deaf_to = (1..6).collect();
    cluster.run(ms(3000));
    let status = cluster.status();
    assert_eq!(status.health, Health::Unknown, "{}", status.summary);
    assert!(status.summary.contains("Ask another controller"), "{}", status.summary);
}

/// The history of seed 404459. The map cannot call the witness away, since nobody can write it.
#[test]
fn with_no_store_closed_ports_are_no_proof_against_holders_that_could_serve_by_themselves() {
    let cases = [(1, Health::Unknown), (4, Health::Unknown), (5, Health::Unavailable)];
    for ((heard, health), is_down) in cases.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut cluster = TestCluster::of(8);
        (cluster.store_is_down, cluster.store_is_full) = (is_down, !is_down);
        cluster.controllers[0].controller.set_store_writable(false);
        cluster.cuts_refuse = true;
        cluster.cut_between(0..heard, heard..8);
        cluster.controllers[0].deaf_to = (heard..8).collect();
        cluster.run(ms(3000));
        let status = cluster.status();
        assert_eq!(status.health, health, "{heard}, {is_down}: {}", status.summary);
        assert!(status.lost_slots.is_empty() && !status.summary.contains("accept-loss"));
    }
}

/// An owner with a few bad links still has its lease. Only a halt refuses its keys, and none can be written.
#[test]
fn with_no_store_the_keys_of_a_blamed_node_that_is_heard_are_not_called_refused() {
    let mut cluster = TestCluster::of(7);
    let is_halted = |it: &TestCluster| it.map().stripes.iter().any(|stripe| stripe.halted);
    cluster.set(0..3, Paused);
    cluster.until("the stripes halt", is_halted);
    cluster.cut(0, 3);
    cluster.set(0..3, Running);
    cluster.until("they resume", |it| !is_halted(it));
    cluster.store_is_full = true;
    cluster.set([4, 5], Killed);
    cluster.run(ms(3000));
    assert!(cluster.member_state(0) == Some(MemberState::Silent) && !is_halted(&cluster));
    let (map, status) = (cluster.map(), cluster.status());
    let is_blamed = |lane| map.members[&map.owner(lane).node].state == MemberState::Silent;
    assert!(map.slots.iter().any(|it| is_blamed(it.lane)), "it has lost its lanes");
    assert!(!status.lost_slots.iter().any(|it| is_blamed(it.lane)), "{}", status.summary);
    assert!(status.health == Health::Unavailable && !status.lost_slots.is_empty());
}
