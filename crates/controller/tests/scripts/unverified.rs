//! Lanes that outlive the memory of most votes, so that nothing can vouch for them.

use std::sync::Arc;

use cluster::*;
use stripewell_controller::*;

use crate::loss::{assert_refused, requests};
use crate::rig::ProcessState::Killed;
use crate::rig::*;

/// A cluster in which some nodes have died and been started again, empty.
fn after_restarts(nodes: usize, restarted: usize) -> TestCluster {
    let mut cluster = TestCluster::of(nodes);
    cluster.set(0..restarted, Killed);
    (0..restarted).for_each(|node| _ = cluster.restart(node));
    cluster.run(ms(5000));
    cluster
}

#[test]
fn without_the_operators_word_on_each_unverified_lane_nothing_changes() {
    let mut cluster = after_restarts(8, 6);
    let list = cluster.list_loss();
    assert_eq!(list.unverified_keys, None);
    assert!(list.unverified_slots.iter().all(|range| !list.slots.contains(range)));
    assert!(cluster.status().warnings.concat().contains("may be out of date"));
    assert_refused(&mut cluster, &list, "--unverified-keys");

    for choice in [UnverifiedKeys::Keep, UnverifiedKeys::Drop] {
        let mut partial = LossList { unverified_keys: Some(choice), ..list.clone() };
        partial.unverified_slots.pop().expect("some lanes have survived");
        assert_refused(&mut cluster, &partial, "--unverified-keys");
    }
}

#[test]
fn unverified_lanes_are_kept_or_dropped_as_the_operator_says() {
    for (choice, request) in
        [UnverifiedKeys::Keep, UnverifiedKeys::Drop].into_iter().flat_map(|it| [(it, 0), (it, 1)])
    {
        let mut cluster = after_restarts(8, 6);
        let before = cluster.map();
        let list = LossList { unverified_keys: Some(choice), ..cluster.list_loss() };
        let reply = cluster.admin_request(requests(&list)[request].clone());
        let AdminReply::LossAccepted(emptied) = reply else { panic!("{reply:?}") };

        let after = cluster.map();
        assert!(!list.unverified_slots.is_empty() && after.settings.unverified_stripes.is_empty());
        for range in &list.unverified_slots {
            let is_dropped = choice == UnverifiedKeys::Drop;
            assert_eq!(emptied.contains(range), is_dropped);
            assert_eq!(
                after.owner(range.lane).origin != before.owner(range.lane).origin,
                is_dropped
            );
            if let Some(job) = &after.settings.restore {
                assert_eq!(job.closed.contains(range.lane), is_dropped);
            }
        }
    }
}

/// The nodes that have lost their memory were too few to have changed the map by themselves.
#[test]
fn nothing_new_is_asked_while_half_of_the_votes_remember() {
    for (nodes, restarted) in [(8, 3), (12, 5), (6, 3)] {
        let mut cluster = after_restarts(nodes, restarted);
        let list = cluster.list_loss();
        assert!(list.unverified_slots.is_empty() && !list.slots.is_empty());
        let reply = cluster.admin_request(AdminRequest::AcceptLoss(list.clone()));
        assert_eq!(reply, AdminReply::LossAccepted(list.slots));
    }
}

/// With no quorum, the survivor cannot even join until the loss is accepted.
#[test]
fn a_survivor_that_waits_to_join_has_its_lanes_listed_as_unverified() {
    let keeping = |n| NodeProfile { keeps_lanes: true, ..profile(n, 1, None) };
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..6).map(keeping));
    let map = cluster.map();
    cluster.set(0..6, Killed);
    cluster.restart(5);
    (0..5).for_each(|_| cluster.join());
    cluster.run(ms(12_000));

    let list = LossList { unverified_keys: Some(UnverifiedKeys::Keep), ..cluster.list_loss() };
    let (survived, lost): (Vec<SlotRange>, _) =
        map.slots.iter().partition(|range| map.owner(range.lane).node == cluster.nodes[5].id);
    assert_eq!((&list.unverified_slots, &list.slots), (&survived, &lost));
    assert_eq!(
        cluster.admin_request(AdminRequest::AcceptLoss(list)),
        AdminReply::LossAccepted(lost)
    );
}

/// Most voters are first started without their state directories. Those could outvote any change of the others.
#[test]
fn the_map_does_not_fork_when_most_state_directories_come_back_to_an_old_store() {
    let keeping = |n| NodeProfile { keeps_lanes: true, ..profile(n, 1, None) };
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..6).map(keeping));
    let before = cluster.map();
    cluster.set(0..5, Killed);
    (0..5).for_each(|node| cluster.start(profile(node, 1, None)));
    cluster.run(ms(5000));
    assert!(cluster.status().warnings.concat().contains("may be out of date"));
    assert_eq!(cluster.map().version(), before.version(), "the last resort was taken unasked");

    cluster.set(6..11, Killed);
    cluster.set([5], ProcessState::Paused);
    cluster.store = Some(before);
    cluster.restart_controllers();
    (0..5).for_each(|node| _ = cluster.restart(node));
    cluster.run(ms(5000));
    cluster.set([5], ProcessState::Running);
    cluster.settle();
    assert!(cluster.is_in_step(5) && cluster.map().settings.unverified_stripes.is_empty());
}

/// The loss of five state directories is accepted. They then come back with an old store, before the sixth node.
/// Returns the old map and the latest too.
fn after_an_accepted_loss_is_undone() -> (TestCluster, Arc<ClusterMap>, Arc<ClusterMap>) {
    let keeping = |n| NodeProfile { keeps_lanes: true, ..profile(n, 1, None) };
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..6).map(keeping));
    let before = cluster.map();
    cluster.set(0..5, Killed);
    (0..5).for_each(|node| cluster.start(keeping(node)));
    cluster.run(ms(5000));
    let list = LossList { unverified_keys: Some(UnverifiedKeys::Keep), ..cluster.list_loss() };
    let reply = cluster.admin_request(AdminRequest::AcceptLoss(list));
    assert!(matches!(reply, AdminReply::LossAccepted(_)), "{reply:?}");
    cluster.settle();
    let latest = cluster.map();

    cluster.set(6..11, Killed);
    cluster.set([5], ProcessState::Paused);
    cluster.store = Some(before.clone());
    (0..5).for_each(|node| _ = cluster.restart(node));
    (cluster, before, latest)
}

#[test]
fn the_map_does_not_fork_when_state_directories_come_back_after_their_loss_was_accepted() {
    let (mut cluster, before, latest) = after_an_accepted_loss_is_undone();
    // The record must outlast a controller that has seen only the old store.
    for _ in 0..2 {
        let recorded = cluster.controllers[0].controller.version_to_record();
        cluster.recorded_version = recorded.map(|version| (before.cluster, version));
        cluster.restart_controllers();
        cluster.run(ms(5000));
        assert_eq!(cluster.map(), before);
        assert!(cluster.status().suspended_reason.is_some_and(|it| it.contains("--members-file")));
    }
    cluster.set([5], ProcessState::Running);
    cluster.run(ms(5000));
    assert!(cluster.map().descends_from(&latest));
}

/// The controller with the record is the last to be reached, and then stops.
#[test]
fn one_controllers_record_of_an_accepted_loss_keeps_all_others_from_forking_the_map() {
    let (mut cluster, before, latest) = after_an_accepted_loss_is_undone();
    cluster.restart_controllers();
    for version in [before.version(), latest.version()] {
        cluster.recorded_version = Some((before.cluster, version));
        cluster.add_controller();
    }
    cluster.controllers[2].paused = true;
    let asked = cluster.proposal_count;
    cluster.until("the voters are asked", |it| it.proposal_count > asked);
    cluster.run(ms(200));
    cluster.controllers[2].paused = false;
    cluster.run(ms(200));
    cluster.controllers[2].paused = true;
    cluster.run(ms(5000));
    assert_eq!(cluster.map(), before);
    assert!(cluster.status().suspended_reason.is_some_and(|it| it.contains("--members-file")));

    cluster.set([5], ProcessState::Running);
    cluster.run(ms(5000));
    assert!(cluster.map().descends_from(&latest));
}

#[test]
fn a_loss_that_is_accepted_with_an_old_store_and_a_slow_clock_passes_the_recorded_version() {
    let mut cluster = TestCluster::of(6);
    let before = cluster.map();
    let recorded = MapVersion((cluster.now.unix_us + 600_000_000) * 1000);
    cluster.set(0..6, Killed);
    cluster.recorded_version = Some((before.cluster, recorded));
    cluster.restart_controllers();
    (0..6).for_each(|node| cluster.start(profile(node, 1, None)));
    cluster.run(ms(5000));
    let list = cluster.list_loss();
    let reply = cluster.admin_request(AdminRequest::AcceptLoss(list));
    assert!(matches!(reply, AdminReply::LossAccepted(_)), "{reply:?}");
    cluster.settle();
    assert!(cluster.map().version() > recorded);
    assert_eq!(cluster.status().suspended_reason, None);
}

/// Every process that runs has the inputs of a restart beside one dead machine, which must be served (`journal/931`).
/// The runbook has this limit.
#[test]
#[should_panic(expected = "the map has forked")]
fn an_accepted_loss_is_undone_if_no_trace_of_it_can_be_reached() {
    let (mut cluster, before, latest) = after_an_accepted_loss_is_undone();
    cluster.restart_controllers();
    cluster.run(ms(5000));
    let map = cluster.map();
    assert!(map == before || map.descends_from(&latest), "the map has forked");
}

/// Three were first started without their state directories, and two never had any.
#[test]
fn the_doubt_ends_by_itself_when_the_holders_are_back_with_their_memory() {
    let keeping = |n| NodeProfile { keeps_lanes: n < 3, ..profile(n, 1, None) };
    let mut cluster = TestCluster::formed(FOUR_TWO, (0..6).map(keeping));
    cluster.set(0..5, Killed);
    (0..5).for_each(|node| cluster.start(profile(node, 1, None)));
    cluster.until("it is in doubt", |it| !it.map().settings.unverified_stripes.is_empty());

    cluster.set(6..11, Killed);
    (0..5).for_each(|node| _ = cluster.restart(node));
    cluster.settle();
    assert!(cluster.map().settings.unverified_stripes.is_empty());
}

/// The stripe has k whole holders left, so it could go on with no operator. But so could the target of its move
/// and the two holders that have lost their memory.
#[test]
fn a_stripe_is_held_back_if_the_target_of_its_move_may_have_gone_on() {
    let code = ErasureCode { k: 3, m: 2 };
    let mut cluster = TestCluster::formed(code, (0..9).map(|n| profile(n, 1, None)));
    cluster.hold_rebuilds(true);
    cluster.join();
    cluster.until("a move begins", |it| !moves(it).is_empty());
    let map = cluster.map();
    let (id, before) = map.stripes_with_ids().find(|(_, it)| it.incoming.is_some()).unwrap();
    let mut holders = Vec::from_iter(before.placed());
    holders.sort_by_key(|&(place, _)| place != before.incoming.unwrap().place);
    let survivors = Vec::from_iter(holders[..3].iter().map(|(_, it)| it.node.0 as usize));
    let forgetful = Vec::from_iter((0..10).filter(|node| !survivors.contains(node)));
    cluster.set(forgetful.clone(), Killed);
    forgetful.into_iter().for_each(|node| _ = cluster.restart(node));
    cluster.run(ms(10_000));
    let after = cluster.map().stripe(id).clone();
    assert!(after.halted && (&after.places, after.incoming) == (&before.places, before.incoming));

    let list = LossList { unverified_keys: Some(UnverifiedKeys::Keep), ..cluster.list_loss() };
    let reply = cluster.admin_request(AdminRequest::AcceptLoss(list));
    let AdminReply::LossAccepted(emptied) = reply else { panic!("{reply:?}") };
    assert!(emptied.iter().all(|range| range.lane.stripe != id));
    cluster.hold_rebuilds(false);
    cluster.settle();
}

/// A command with no `--list` keeps within the last list. So an early list must not pass such lanes off as
/// survivors, or they could not be given up once their nodes are known to be away.
#[test]
fn the_lanes_of_nodes_that_have_yet_to_be_missed_are_not_listed_as_survivors() {
    let mut cluster = TestCluster::of(6);
    cluster.set(0..6, ProcessState::Paused);
    cluster.restart_controllers();
    (0..6).for_each(|_| cluster.join());
    cluster.run(ms(1000));
    let list = cluster.list_loss();
    assert_eq!(list.unverified_slots, []);
    assert_eq!(list.slots, cluster.map().slots);
}
