//! Races between controllers in the vote on a version. The rig fails any script in which the map forks.

use std::ops::Range;
use std::sync::Arc;

use cluster::*;
use stripewell_controller::*;

use crate::rig::ProcessState::{Killed, Paused, Running};
use crate::rig::*;

const ODD_RATE: u64 = 123_456;
const SET_ODD_RATE: AdminRequest = AdminRequest::SetRepairRate { bytes_per_s: ODD_RATE };

impl TestCluster {
    /// Gives a controller a request whose reply nobody reads, and holds its proposals from now on.
    fn request_and_hold(&mut self, seat: usize, request: AdminRequest) {
        self.controllers[seat].holds_proposals = true;
        self.controllers[seat].controller.handle_admin_request(UNREAD_REQUEST, request, self.now);
    }

    /// Waits for a controller's next proposal, which reaches only these `voters`.
    fn deliver_only_to(&mut self, seat: usize, voters: Range<usize>) -> Proposal {
        self.until("it proposes", |it| !it.controllers[seat].proposals.is_empty());
        let sent = std::mem::take(&mut self.controllers[seat].proposals);
        for sent in sent.iter().filter(|it| voters.contains(&it.voter)) {
            self.deliver_proposal(seat, sent.clone());
        }
        sent[0].proposal.clone()
    }

    /// Has these `voters` accept the change for a request, whose controller is then replaced by a new one.
    fn leave_unfinished(&mut self, request: AdminRequest, voters: Range<usize>) -> Arc<MapChange> {
        self.request_and_hold(0, request);
        let change = self.deliver_only_to(0, voters).change.expect("an author needs no promises");
        self.restart_controllers();
        change
    }
}

/// Nodes 0 to 4 of eight have chosen a version, which only node 0 has been sent. That node is then cut off
/// with its controller and its store.
fn with_a_version_that_only_one_node_has(keeps_lanes: bool) -> (TestCluster, Arc<ClusterMap>) {
    let profiles = (0..8).map(|n| NodeProfile { keeps_lanes, ..profile(n, 1, None) });
    let mut cluster = TestCluster::formed(FOUR_TWO, profiles);
    let change = cluster.leave_unfinished(SET_ODD_RATE, 0..5);
    cluster.nodes[0].receive(ToNode::Update(MapUpdate::Changes(vec![change])), cluster.now.instant);
    let chosen = cluster.nodes[0].log.map().unwrap().clone();
    cluster.stored.push((cluster.now.instant, chosen.clone()));
    cluster.set([0], Paused);
    (cluster, chosen)
}

#[test]
fn a_version_that_the_store_has_lost_is_finished_by_the_next_controller() {
    let (mut cluster, chosen) = with_a_version_that_only_one_node_has(false);
    assert!(cluster.until("node 0 is replaced", |it| it.lanes(0) == 0) < ms(1500));
    assert!(cluster.map().descends_from(&chosen));
    cluster.set([0], Running);
    cluster.settle();
    assert!(cluster.is_in_step(0));
}

#[test]
fn a_version_that_only_the_members_file_and_the_voters_remember_is_finished() {
    let (mut cluster, chosen) = with_a_version_that_only_one_node_has(false);
    cluster.recorded_version = Some((chosen.cluster, chosen.version()));
    cluster.restart_controllers();
    assert!(cluster.until("node 0 is replaced", |it| it.lanes(0) == 0) < ms(1500));
    assert!(cluster.map().descends_from(&chosen));
}

#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "the map has forked")]
fn a_controller_that_drops_an_accepted_change_is_caught() {
    probes::plant_bug(Some(probes::Rule::FinishAccepted));
    a_version_that_the_store_has_lost_is_finished_by_the_next_controller();
}

#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "the map has forked")]
fn a_controller_that_asks_for_no_promises_is_caught() {
    probes::plant_bug(Some(probes::Rule::AskForPromises));
    a_version_that_the_store_has_lost_is_finished_by_the_next_controller();
}

#[test]
fn a_voter_that_crosses_sides_keeps_its_votes_only_with_its_memory() {
    for keeps_lanes in [false, true] {
        let (mut cluster, chosen) = with_a_version_that_only_one_node_has(keeps_lanes);
        let before = cluster.map();
        cluster.set(1..3, Paused);
        cluster.set(3..5, Killed);
        (3..5).for_each(|node| _ = cluster.restart(node));
        cluster.run(ms(10_000));
        assert_eq!(cluster.map() != before, keeps_lanes);
        assert_eq!(cluster.map().descends_from(&chosen), keeps_lanes);
    }
}

#[test]
fn a_proposal_that_arrives_after_a_higher_promise_does_not_win() {
    let mut cluster = TestCluster::of(8);
    cluster.add_controller();
    cluster.request_and_hold(1, AdminRequest::Scrub);
    assert_eq!(cluster.deliver_only_to(1, 0..5).change, None);
    cluster.controllers[1].paused = true;
    cluster.request_and_hold(0, SET_ODD_RATE);
    let late = cluster.deliver_only_to(0, 0..5).change.unwrap();
    cluster.controllers[0].holds_proposals = false;

    let took =
        cluster.until("it tries again", |it| it.map().settings.repair_bytes_per_s == ODD_RATE);
    assert!(!cluster.map().history.includes(late.to), "a promise was broken");
    assert!(took <= ms(20), "{took:?}");
}

#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "a promise was broken")]
fn a_voter_that_breaks_its_promise_is_caught() {
    probes::plant_bug(Some(probes::Rule::KeepPromise));
    a_proposal_that_arrives_after_a_higher_promise_does_not_win();
}

#[test]
fn of_two_accepted_changes_the_one_with_the_higher_ballot_is_finished() {
    for (first_voters, second_voters) in [(0..3, 3..8), (5..8, 0..5)] {
        let mut cluster = TestCluster::of(8);
        cluster.leave_unfinished(SET_ODD_RATE, first_voters);
        cluster.request_and_hold(0, AdminRequest::Scrub);
        cluster.deliver_only_to(0, second_voters.clone());
        let chosen = cluster.deliver_only_to(0, second_voters).change.unwrap();
        cluster.restart_controllers();
        cluster.run(ms(3000));
        assert_eq!(cluster.map().version(), chosen.to);
    }
}

#[test]
fn a_late_promise_does_not_count_as_an_acceptance() {
    let mut cluster = TestCluster::of(8);
    let before = cluster.map();
    cluster.restart_controllers();
    cluster.request_and_hold(0, AdminRequest::Scrub);
    let proposal = cluster.deliver_only_to(0, 0..8);
    assert!(cluster.deliver_only_to(0, 0..1).change.is_some());
    for voter in 1..8 {
        cluster.deliver_proposal(
            0,
            SentProposal {
                receiver: voter,
                voter,
                proposal: proposal.clone(),
                sent_at: cluster.now.instant,
            },
        );
    }
    cluster.run(ms(500));
    assert_eq!(cluster.map(), before);
}

#[test]
fn voters_whose_proposals_were_lost_are_asked_again() {
    let mut cluster = TestCluster::of(8);
    cluster.request_and_hold(0, SET_ODD_RATE);
    cluster.deliver_only_to(0, 0..2);
    cluster.controllers[0].holds_proposals = false;
    let took = cluster.until("it wins", |it| it.map().settings.repair_bytes_per_s == ODD_RATE);
    assert!(took < ms(200), "{took:?}");
}

#[test]
fn rival_controllers_fail_a_node_over_however_long_a_vote_takes() {
    for round_trip in [ms(20), ms(150), ms(600)] {
        let mut cluster = TestCluster::of(8);
        (0..2).for_each(|_| cluster.add_controller());
        cluster.run(ms(500));
        cluster.controllers.iter_mut().for_each(|it| it.proposal_delay = round_trip);
        cluster.set([0], Killed);
        let took = cluster.until("it is replaced", |it| it.lanes(0) == 0);
        assert!(took < round_trip + ms(50), "the author took {took:?}");
        cluster.settle();

        cluster.restart_controllers();
        (0..2).for_each(|_| cluster.add_controller());
        cluster.controllers.iter_mut().for_each(|it| it.proposal_delay = round_trip);
        cluster.set([1], Killed);
        let took = cluster.until("it is replaced", |it| it.lanes(1) == 0);
        assert!(took < 12 * round_trip + ms(500), "three rivals took {took:?}");
    }
}

#[test]
fn a_change_that_its_controller_has_left_unfinished_does_not_wait_for_the_next_failure() {
    for voters in [0..1, 7..8, 0..5] {
        let mut cluster = TestCluster::of(8);
        cluster.leave_unfinished(SET_ODD_RATE, voters);
        cluster.run(ms(2000));
        let rate = cluster.map().settings.repair_bytes_per_s;
        cluster.set([3], Killed);
        cluster.settle();
        assert_eq!(cluster.map().settings.repair_bytes_per_s, rate);
    }
}

#[test]
fn no_request_is_called_done_because_another_controllers_change_has_won() {
    type IsDone = fn(&ClusterMap) -> bool;
    let tight = AdminRequest::SetCompression(CompressionMode::Tight);
    let drain = AdminRequest::Drain { address: "n0:7000".to_owned() };
    let requests: [(AdminRequest, IsDone); 3] = [
        (AdminRequest::Scrub, |map| map.settings.scrub_round == 1),
        (tight, |map| map.settings.compression == CompressionMode::Tight),
        (drain, |map| map.settings.drains.contains("n0:7000")),
    ];
    for (request, is_done) in requests {
        for has_own_proposal in [false, true] {
            let mut cluster = TestCluster::of(8);
            if has_own_proposal {
                cluster.add_controller();
                cluster.request_and_hold(1, SET_ODD_RATE);
                (0..2).for_each(|_| _ = cluster.deliver_only_to(1, 0..5));
                cluster.controllers.pop();
            } else {
                cluster.leave_unfinished(SET_ODD_RATE, 0..5);
            }
            let reply = cluster.admin_request(request.clone());
            assert!(is_done(&cluster.map()), "{request:?} got {reply:?}");
            assert!(!matches!(reply, AdminReply::Refused(_) | AdminReply::Uncertain), "{reply:?}");
            assert_eq!(cluster.map().settings.repair_bytes_per_s, ODD_RATE);
        }
    }
}

#[test]
fn a_loss_is_not_called_accepted_because_another_controllers_change_has_won() {
    let mut cluster = TestCluster::of(8);
    let unfinished = cluster.leave_unfinished(SET_ODD_RATE, 0..8);
    cluster.set(0..4, Killed);
    cluster.run(ms(5000));
    let lost = cluster.status().lost_slots;
    assert_eq!(cluster.accept_loss(), AdminReply::LossAccepted(lost.clone()));
    let map = cluster.map();
    assert!(map.history.includes(unfinished.to));
    assert!(!lost.is_empty() && lost.iter().all(|range| map.owner(range.lane).node.0 >= 4));
}

#[test]
fn a_drain_whose_outcome_was_uncertain_does_not_begin_after_it_has_been_cancelled() {
    let (mut cluster, address) = (TestCluster::of(8), "n0:7000".to_owned());
    cluster.leave_unfinished(AdminRequest::Drain { address: address.clone() }, 0..2);
    assert_eq!(cluster.admin_request(AdminRequest::CancelDrain { address }), AdminReply::Done);
    cluster.set([3], Killed);
    cluster.settle();
    assert!(cluster.map().settings.drains.is_empty());
}

#[test]
fn a_request_that_a_full_store_has_refused_is_not_carried_out_once_it_has_room() {
    let mut cluster = TestCluster::of(8);
    cluster.store_is_full = true;
    cluster.controllers[0].controller.set_store_writable(false);
    assert!(matches!(cluster.admin_request(SET_ODD_RATE), AdminReply::Refused(_)));
    cluster.store_is_full = false;
    cluster.controllers[0].controller.set_store_writable(true);
    cluster.settle();
    assert_ne!(cluster.map().settings.repair_bytes_per_s, ODD_RATE);
}

/// A replacement that had won during the pause would give the owner's place to a node that has died since.
#[test]
fn a_pause_while_the_store_is_full_costs_no_place_once_it_has_room() {
    pause_while_the_store_is_full(true);
}

#[test]
fn a_replacement_that_wins_as_the_store_fails_costs_no_place_however_late_it_lands() {
    pause_while_the_store_is_full(false);
}

/// The controller knows that the store is full only if a trial write `has_failed`.
fn pause_while_the_store_is_full(has_failed: bool) {
    let mut cluster =
        TestCluster::new(BootstrapConfig { stripes: Some(1), ..bootstrap_config(FOUR_TWO, 7) });
    (0..7).for_each(|_| cluster.join());
    cluster.run(ms(5000));
    let holders = Vec::from_iter(cluster.map().stripes[0].nodes());
    let index_of = |place: usize| cluster.nodes.iter().position(|it| it.id == holders[place]);
    let [owner, first_parity, second_parity] = [0, 4, 5].map(|place| index_of(place).unwrap());
    let spare = (0..7).find(|&node| cluster.lanes(node) == 0).unwrap();

    cluster.store_is_full = true;
    cluster.controllers[0].controller.set_store_writable(!has_failed);
    cluster.set([owner], Paused);
    cluster.run(ms(3000));
    cluster.controllers[0].controller.set_store_writable(false);
    cluster.set([owner], Running);
    cluster.run(ms(3000));
    cluster.set([spare, first_parity, second_parity], Killed);
    cluster.run(ms(3000));

    cluster.store_is_full = false;
    cluster.controllers[0].controller.set_store_writable(true);
    cluster.run(ms(3000));
    assert_ne!(cluster.member_state(spare), Some(MemberState::Up), "the map stands still");
    assert!(!cluster.map().stripes[0].halted, "a living owner has lost its place");
}

#[test]
fn a_refused_loss_changes_nothing_though_its_operator_has_vouched_for_a_quorum() {
    let mut cluster = TestCluster::of(8);
    let before = cluster.map();
    cluster.set(0..4, Paused);
    cluster.run(ms(5000));
    let list = LossList { slots: Vec::new(), ..cluster.list_loss() };
    assert!(matches!(
        cluster.admin_request(AdminRequest::AcceptLoss(list)),
        AdminReply::Refused(_)
    ));
    cluster.run(ms(2000));
    assert_eq!(cluster.map(), before);
}

#[test]
fn an_operators_word_makes_no_quorum_against_nodes_that_their_peers_reach() {
    let mut cluster = TestCluster::of(8);
    let before = cluster.map();
    cluster.controllers[0].deaf_to.extend(0..5);
    cluster.run(ms(5000));
    assert!(matches!(cluster.accept_loss(), AdminReply::Refused(_)));
    assert_eq!(cluster.map(), before);
}

#[test]
fn a_controller_that_hears_most_voters_only_through_their_peers_fails_a_node_over() {
    for is_author in [false, true] {
        let mut cluster = TestCluster::of(10);
        cluster.has_relays = true;
        if !is_author {
            cluster.restart_controllers();
        }
        cluster.controllers[0].deaf_to.extend(0..7);
        cluster.run(ms(2000));
        assert_eq!(cluster.status().voters.missing, [""; 0]);
        cluster.set([9], Killed);
        assert!(cluster.until("it is replaced", |it| it.lanes(9) == 0) < ms(200));
        cluster.settle();
    }
}
