//! An operator's flags and commands change what they name and no more, and leave nothing in the way of the next.

use cluster::*;
use stripewell_controller::*;

use crate::loss::{default_consent, requests};
use crate::rig::ProcessState::Killed;
use crate::rig::*;

#[test]
fn each_setting_of_the_backup_changes_if_it_is_given_and_stays_if_it_is_not() {
    let url = |url: &str| Some(BackupTarget::Url(url.to_owned()));
    let mut cluster = TestCluster::of(8);
    for ((target, retention_s, log_retention_s), expected) in [
        ((url("a"), None, None), ("a", 86_400, 3600)),
        ((None, Some(600_000), None), ("a", 600_000, 3600)),
        ((None, None, Some(90_000)), ("a", 600_000, 90_000)),
        ((url("a"), None, None), ("a", 600_000, 90_000)),
        ((url("b"), None, None), ("b", 600_000, 90_000)),
        ((None, None, Some(700_000)), ("b", 700_000, 700_000)),
        ((Some(BackupTarget::Off), None, None), ("", 0, 0)),
        ((url("b"), None, None), ("b", 700_000, 700_000)),
        ((None, Some(500), None), ("b", 500, 500)),
    ] {
        cluster.backup_config = Some(BackupConfig { target, retention_s, log_retention_s });
        cluster.restart_controllers();
        cluster.run(ms(3000));
        let stored = cluster.map().settings.backup.clone();
        let stored = stored.as_ref().map(|it| (&*it.url, it.retention_s, it.log_retention_s));
        assert_eq!(stored.unwrap_or_default(), expected);
    }
}

fn first_stripes_holders_first(cluster: &TestCluster) -> Vec<usize> {
    let holders = Vec::from_iter(cluster.map().stripes[0].nodes());
    let mut nodes = Vec::from_iter(0..cluster.nodes.len());
    nodes.sort_by_key(|&node| !holders.contains(&NodeId(node as u64)));
    nodes
}

#[test]
fn a_controller_that_a_listing_did_not_reach_agrees_to_no_longer_list() {
    let mut cluster = TestCluster::of(12);
    let victims = first_stripes_holders_first(&cluster);
    cluster.set(victims[..3].iter().copied(), Killed);
    cluster.run(ms(5000));
    let listed = cluster.list_loss().slots;
    cluster.set([victims[3]], Killed);
    cluster.run(ms(5000));
    let agreed = default_consent(&mut cluster).slots;
    assert!(agreed.iter().all(|it| listed.contains(it)), "it agrees to more than was listed");
}

#[test]
fn a_controller_that_may_have_forgotten_a_list_lets_nothing_be_given_up_without_a_new_one() {
    // With seven of twelve gone, the loss cannot even be stored.
    for first_deaths in [3, 7] {
        let mut cluster = TestCluster::of(12);
        let victims = first_stripes_holders_first(&cluster);
        cluster.set(victims[..first_deaths].iter().copied(), Killed);
        cluster.run(ms(5000));
        let first = cluster.list_loss();
        assert!(!first.slots.is_empty());
        cluster.admin_request(AdminRequest::NoteShownLoss(first));
        cluster.restart_controllers();
        cluster.run(ms(2000));
        cluster.set([victims[first_deaths]], Killed);
        cluster.run(ms(5000));

        let unlisted = default_consent(&mut cluster);
        assert_eq!(unlisted.silent_nodes, []);
        let reply = cluster.admin_request(AdminRequest::AcceptLoss(unlisted));
        assert!(matches!(reply, AdminReply::Refused(_)), "{reply:?}");

        let second = cluster.list_loss();
        cluster.admin_request(AdminRequest::NoteShownLoss(second.clone()));
        assert_eq!(default_consent(&mut cluster), second);
    }
}

fn restore_obstacle(cluster: &mut TestCluster) -> Option<String> {
    match cluster.admin_request(AdminRequest::ListLoss) {
        AdminReply::LossListed { restore_obstacle, .. } => restore_obstacle,
        reply => panic!("{reply:?}"),
    }
}

#[test]
fn lost_lanes_are_not_given_up_for_a_restore_until_there_are_hosts_to_write_them() {
    let mut cluster = TestCluster::of(8);
    cluster.set(0..3, Killed);
    cluster.run(ms(5000));
    assert!(restore_obstacle(&mut cluster).unwrap().contains("could not finish"));
    let ([_, restore], before) = (requests(&cluster.list_loss()), cluster.map());
    let reply = cluster.admin_request(restore);
    assert!(matches!(&reply, AdminReply::Refused(it) if it.contains("could not finish")));
    assert_eq!((&cluster.map().stripes, &cluster.map().settings.restore), (&before.stripes, &None));

    cluster.join();
    assert_loss_can_be_restored(&mut cluster);
}

fn assert_loss_can_be_restored(cluster: &mut TestCluster) {
    cluster.run(ms(5000));
    assert_eq!(restore_obstacle(cluster), None);
    let [_, restore] = requests(&cluster.list_loss());
    assert!(matches!(cluster.admin_request(restore), AdminReply::LossAccepted(_)));
}

/// The first death finds no spare host, and the stripes are halted by the time that one joins.
#[test]
fn lost_lanes_that_had_stand_ins_are_restored_on_the_hosts_that_have_joined_since() {
    let mut cluster = TestCluster::of(6);
    cluster.hold_rebuilds(true);
    for victims in [0..1, 1..3] {
        cluster.set(victims, Killed);
        cluster.run(ms(5000));
    }
    (0..3).for_each(|node| _ = cluster.restart(node));
    assert_loss_can_be_restored(&mut cluster);
}

#[test]
fn a_finished_flush_whose_command_has_gone_holds_no_reshape_up() {
    let mut cluster = TestCluster::of(8);
    assert_eq!(cluster.admin_request(AdminRequest::Flush { id: 1 }), AdminReply::Done);
    let map = cluster.map();
    for node in &mut cluster.nodes {
        let owners = map.slots.iter().map(|range| (range.lane, map.owner(range.lane)));
        let own = owners.filter(|(_, owner)| owner.node == node.id);
        let lanes = own.map(|(lane, it)| (lane, it.incarnation, LaneRestoreState::Loaded));
        node.stats.restore =
            Some(RestoreStats { job: 1, lanes: lanes.collect(), ..RestoreStats::default() });
    }
    cluster.run(ms(20_000));
    assert!(cluster.map().settings.restore.as_ref().unwrap().closed.is_empty());

    let request = AdminRequest::Reshape { code: Some(ErasureCode { k: 5, m: 2 }), stripes: None };
    assert_eq!(cluster.admin_request(request), AdminReply::Done);
    cluster.until("the reshape to begin", |it| it.map().stripes.len() > map.stripes.len());
    assert!(cluster.map().settings.restore.is_some(), "a second run of its command must find it");
}

#[test]
fn a_new_node_that_gives_clients_a_members_address_does_not_join() {
    let mut cluster = TestCluster::of(8);
    let client_address = profile(3, 1, None).client_address;
    cluster.start(NodeProfile { client_address, ..profile(8, 1, None) });
    cluster.run(ms(10_000));
    assert_eq!((cluster.member_state(8), cluster.map().members.len()), (None, 8));
}
