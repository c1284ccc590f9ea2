//! Which cluster a controller with an empty store takes, and when it forms a new one.

use cluster::*;
use stripewell_controller::*;

use crate::rig::ProcessState::{Killed, Paused, Running};
use crate::rig::*;

#[test]
fn no_cluster_forms_while_one_node_has_a_map() {
    let mut rig = TestCluster::of(6);
    let cluster = rig.map().cluster;
    rig.set(1..6, Killed);
    (0..6).for_each(|_| rig.join());
    rig.store = None;
    rig.restart_controllers();
    rig.run(ms(2000));
    assert_eq!(rig.store, None);
    assert!(rig.status().summary.contains(&format!("--cluster {cluster}")));

    rig.formation = Formation::Formed(cluster);
    rig.restart_controllers();
    rig.run(ms(2000));
    assert_eq!(rig.map().cluster, cluster);
}

/// Restarts the controller with the `--cluster` that its status advises. Until then the store must stay empty.
fn name_cluster_as_advised(rig: &mut TestCluster) {
    rig.run(ms(2000));
    assert_eq!(rig.store, None);
    let summary = rig.status().summary;
    let advised = summary.split("`--cluster ").nth(1).and_then(|it| it.split('`').next());
    rig.formation = Formation::Formed(advised.expect(&summary).parse().unwrap());
    rig.restart_controllers();
    rig.run(ms(2000));
}

/// Six members that are paused, six fresh nodes, and a controller with an empty store.
fn fresh_nodes_beside_paused_members(formation: impl Fn(ClusterId) -> Formation) -> TestCluster {
    let mut rig = TestCluster::of(6);
    rig.set(0..6, Paused);
    rig.formation = formation(rig.map().cluster);
    rig.store = None;
    rig.restart_controllers();
    (0..6).for_each(|_| rig.join());
    rig.run(ms(10_000));
    rig
}

#[test]
fn an_empty_store_waits_for_the_members_however_many_fresh_nodes_call() {
    let mut rig = fresh_nodes_beside_paused_members(|_| Formation::OnRequest);
    assert_eq!(rig.store, None);
    rig.set(0..6, Running);
    name_cluster_as_advised(&mut rig);
    rig.settle();
    assert_eq!((rig.map().cluster, rig.map().members.len()), (rig.stored[0].1.cluster, 12));
}

#[test]
fn a_cluster_forms_on_request_once_and_only_if_none_is_named() {
    let is_refused = |reply| matches!(reply, AdminReply::Refused(_));
    let mut rig = fresh_nodes_beside_paused_members(Formation::Formed);
    assert!(is_refused(rig.admin_request(AdminRequest::Form { nodes: 6 })));

    let mut rig = fresh_nodes_beside_paused_members(|_| Formation::OnRequest);
    assert!(is_refused(rig.admin_request(AdminRequest::Form { nodes: 7 })));
    rig.run(ms(2000));
    assert_eq!(rig.store, None);
    assert_eq!(rig.admin_request(AdminRequest::Form { nodes: 6 }), AdminReply::Done);
    rig.settle();
    assert!(is_refused(rig.admin_request(AdminRequest::Form { nodes: 6 })));
}

#[test]
fn a_cluster_that_has_formed_beside_another_says_so_and_can_give_way() {
    let mut rig = fresh_nodes_beside_paused_members(|_| Formation::Unasked);
    rig.set(0..6, Running);
    rig.run(ms(2000));
    let (status, old) = (rig.status(), rig.stored[0].1.cluster);
    assert_eq!(status.health, status::Health::Unknown);
    assert!(status.summary.contains(&format!("--cluster {old}")), "{}", status.summary);
    assert!(!status.warnings.concat().contains("restart"));

    rig.formation = Formation::Formed(old);
    rig.restart_controllers();
    rig.run(ms(2000));
    assert!(rig.status().suspended_reason.is_some_and(|it| it.contains("not --cluster")));
    rig.store = None;
    rig.settle();
    assert_eq!(rig.map().cluster, old);
}

#[test]
fn a_stray_node_of_an_earlier_cluster_does_not_fill_an_empty_store() {
    let mut rig = fresh_nodes_beside_paused_members(|_| Formation::Unasked);
    let latest = rig.map();
    rig.set([0], Running);
    rig.set(6..12, Paused);
    rig.store = None;
    rig.restart_controllers();
    rig.run(ms(5000));
    assert_eq!(rig.store, None);
    rig.set(6..12, Running);
    name_cluster_as_advised(&mut rig);
    assert_eq!(rig.map(), latest);
    assert_eq!(rig.status().health, status::Health::Protected);
}

#[test]
fn a_stray_node_of_an_earlier_cluster_holds_no_rolling_update_up() {
    let mut rig = fresh_nodes_beside_paused_members(|_| Formation::Unasked);
    rig.set([0], Running);
    rig.run(ms(5000));
    let status = rig.status();
    assert!(status.warnings.concat().contains("n0:7000"), "the stray is not named");
    assert_eq!(status.check_may_lose_a_host(), Ok(()));
}

#[test]
fn no_cluster_forms_beside_a_node_that_has_lanes_and_has_lost_its_map() {
    let keeping = |n| NodeProfile { keeps_lanes: true, ..profile(n, 1, None) };
    for formation in [Formation::Unasked, Formation::OnRequest] {
        let mut rig = TestCluster::formed(FOUR_TWO, (0..6).map(keeping));
        rig.set(1..6, Paused);
        rig.set([0], Killed);
        let restarted = rig.restart(0);
        rig.nodes[restarted].log = MapLog::default();
        (rig.store, rig.formation) = (None, formation);
        rig.restart_controllers();
        (7..13).for_each(|_| rig.join());
        rig.run(ms(2000));
        rig.admin_request(AdminRequest::Form { nodes: 6 });
        assert_eq!(rig.store, None);
        assert!(rig.status().summary.contains("n0:7000 has lanes"), "{}", rig.status().summary);

        rig.set(1..6, Running);
        name_cluster_as_advised(&mut rig);
        rig.settle();
        assert_eq!(rig.map().cluster, rig.stored[0].1.cluster);
    }
}

#[test]
fn no_cluster_forms_on_request_after_a_node_has_shown_a_map() {
    let mut rig = fresh_nodes_beside_paused_members(|_| Formation::OnRequest);
    rig.set([0], Running);
    rig.run(ms(1000));
    rig.set([0], Killed);
    rig.run(ms(20_000));
    let reply = rig.admin_request(AdminRequest::Form { nodes: 6 });
    assert!(
        matches!(&reply, AdminReply::Refused(it) if it.contains("stopped calling")),
        "{reply:?}"
    );
}

/// What still names the cluster when its map is lost.
#[derive(Clone, Copy, PartialEq)]
enum Trace {
    /// Nothing does, and the controller is a deployed one.
    None,
    /// Nothing does, and the controller has `--nodes`, on the machine of its nodes.
    NoneInTrial,
    Store,
    MembersFile,
    Process,
}

/// Six paused members, six nodes that call, and an empty store. The callers are fresh, or are all of an
/// earlier cluster. Returns the cluster that the store should get.
fn paused_members_beside_callers(has_earlier: bool, trace: Trace) -> (TestCluster, ClusterId) {
    let mut rig = if has_earlier {
        fresh_nodes_beside_paused_members(|_| Formation::Unasked)
    } else {
        TestCluster::of(6)
    };
    let map = rig.map();
    if has_earlier {
        rig.set(0..6, Running);
        rig.set(6..12, Paused);
    } else {
        rig.set(0..6, Paused);
        (0..6).for_each(|_| rig.join());
    }
    (rig.store, rig.former_cluster) = (None, (trace == Trace::Store).then_some(map.cluster));
    match trace {
        Trace::None => rig.formation = Formation::OnRequest,
        Trace::MembersFile => rig.members_record = MembersRecord::Trial(FormerMembers::of(&map)),
        Trace::NoneInTrial | Trace::Store | Trace::Process => {}
    }
    if trace != Trace::Process {
        rig.restart_controllers();
    }
    if matches!(trace, Trace::MembersFile | Trace::NoneInTrial) {
        rig.find_running_nodes();
    }
    rig.run(ms(10_000));
    (rig, map.cluster)
}

#[test]
fn a_store_that_has_lost_only_its_map_waits_for_its_own_cluster() {
    for has_earlier in [false, true] {
        let (mut rig, cluster) = paused_members_beside_callers(has_earlier, Trace::Store);
        rig.admin_request(AdminRequest::Form { nodes: 6 });
        assert_eq!(rig.store, None);
        rig.set(0..12, Running);
        rig.run(ms(2000));
        assert_eq!(rig.map().cluster, cluster);
    }
}

#[test]
fn a_controller_that_runs_on_keeps_its_cluster_whoever_calls() {
    for has_earlier in [false, true] {
        let (rig, cluster) = paused_members_beside_callers(has_earlier, Trace::Process);
        assert_eq!(rig.map().cluster, cluster);
    }
}

#[test]
fn a_controller_that_has_lost_its_whole_store_waits_for_the_members_that_it_recorded() {
    for has_earlier in [false, true] {
        let (mut rig, cluster) = paused_members_beside_callers(has_earlier, Trace::MembersFile);
        rig.admin_request(AdminRequest::Form { nodes: 6 });
        assert_eq!(rig.store, None);
        let advice =
            if has_earlier { "correct their --controller" } else { "does not hear 6 nodes" };
        assert!(rig.status().summary.contains(advice), "{}", rig.status().summary);
        rig.set(0..12, Running);
        rig.run(ms(2000));
        assert_eq!(rig.map().cluster, cluster);
    }
}

#[test]
fn recorded_members_that_have_ended_hold_up_no_new_cluster_on_their_ports_or_on_others() {
    for reuses_ports in [false, true] {
        let mut rig = TestCluster::of(8);
        let former = rig.map();
        rig.set(0..2, Paused);
        rig.set(2..8, Killed);
        (2..8).for_each(|node| if reuses_ports { _ = rig.restart(node) } else { rig.join() });
        (0..2).for_each(|_| rig.join());
        rig.store = None;
        rig.members_record = MembersRecord::Trial(FormerMembers::of(&former));
        rig.restart_controllers();
        rig.find_running_nodes();
        rig.settle();
        assert_ne!(rig.map().cluster, former.cluster);
    }
}

/// Their state directories have keys, or their ports only seem closed because a firewall rejects.
#[test]
fn no_cluster_forms_in_the_place_of_recorded_members_until_the_record_is_removed() {
    let mut rig = TestCluster::of(6);
    let former = rig.map();
    rig.set(0..6, Killed);
    (0..6).for_each(|_| rig.join());
    rig.store = None;
    rig.members_record = MembersRecord::Lasting(former.cluster);
    for formation in [Formation::Unasked, Formation::OnRequest] {
        rig.formation = formation;
        rig.restart_controllers();
        rig.run(ms(10_000));
        assert_init_is_refused(&mut rig, "remove each one's --members-file");
    }

    rig.members_record = MembersRecord::Missing;
    rig.restart_controllers();
    rig.admin_request(AdminRequest::Form { nodes: 6 });
    assert_ne!(rig.map().cluster, former.cluster);
}

fn assert_init_is_refused(rig: &mut TestCluster, advice: &str) {
    let reply = rig.admin_request(AdminRequest::Form { nodes: 6 });
    assert!(matches!(&reply, AdminReply::Refused(it) if it.contains(advice)), "{reply:?}");
    assert!(rig.store.is_none(), "a new cluster has formed");
}

#[test]
fn no_cluster_forms_beside_a_record_that_cannot_be_read() {
    let mut rig = fresh_nodes_beside_paused_members(|_| Formation::OnRequest);
    rig.members_record = MembersRecord::Unreadable("cannot use map.members".to_owned());
    rig.restart_controllers();
    assert_init_is_refused(&mut rig, "cannot use map.members");
}

#[test]
fn no_other_cluster_is_taken_in_the_place_of_recorded_members_that_are_stopped() {
    let mut rig = fresh_nodes_beside_paused_members(|_| Formation::Unasked);
    let recorded = rig.map();
    rig.set(0..6, Running);
    rig.set(6..12, Killed);
    rig.store = None;
    rig.members_record = MembersRecord::Lasting(recorded.cluster);
    rig.restart_controllers();
    rig.run(ms(10_000));
    assert!(rig.store.is_none(), "the other cluster has filled the store");
    assert!(rig.status().summary.contains(&format!("names cluster {}", recorded.cluster)));

    let other = rig.stored[0].1.cluster;
    rig.formation = Formation::Formed(other);
    rig.restart_controllers();
    rig.run(ms(2000));
    assert_eq!(rig.map().cluster, other);
}

/// The record of the members is lost too, and no process that the controller hears knows of them.
#[test]
fn a_controller_forms_no_cluster_beside_members_that_it_cannot_hear() {
    for trace in [Trace::None, Trace::NoneInTrial] {
        let (mut rig, cluster) = paused_members_beside_callers(false, trace);
        assert!(rig.store.is_none(), "a new cluster has formed");
        rig.set(0..6, Running);
        name_cluster_as_advised(&mut rig);
        assert_eq!(rig.map().cluster, cluster);
    }
}

#[test]
fn a_controller_that_names_no_cluster_takes_none_that_calls_first() {
    for trace in [Trace::None, Trace::NoneInTrial] {
        let (mut rig, _) = paused_members_beside_callers(true, trace);
        assert!(rig.store.is_none(), "the other cluster has filled the store");
        assert_init_is_refused(&mut rig, "start the controllers with `--cluster ");
    }
}
