//! When the map may change and when it must stand still, as nodes die, leave and return.

use cluster::{LaneId, StripeId};
use controller::{AdminReply, AdminRequest, LossList, UnverifiedKeys};

use super::splits::even_cluster;
use super::{CONTROLLERS, cluster};
use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::state_dirs::{Filler, Tampering};
use crate::time::millis;
use crate::world::World;

pub fn list_loss(world: &mut World) -> LossList {
    match world.repeat_admin_request(&AdminRequest::ListLoss).unwrap() {
        AdminReply::LossListed { list, .. } => list,
        reply => panic!("{reply:?}"),
    }
}

/// Sends the request only once. No store has been set back, so the operator keeps all keys that are left.
fn accept_loss_once(world: &mut World, list: LossList) -> AdminReply {
    let list = LossList { unverified_keys: Some(UnverifiedKeys::Keep), ..list };
    let (index, id) = world.admin_request(AdminRequest::AcceptLoss(list)).unwrap();
    world.wait(6000);
    world.processes.controllers[&index].replies[&id].clone()
}

fn one_stripe(hosts: usize) -> World {
    let mut world = cluster("3+2", hosts, |it| it.store_latency = millis(5));
    world.wait(2000);
    world
}

/// Kills both parities and so many spares, and returns those nodes.
fn kill_parities_and_spares(world: &mut World, count: usize) -> Vec<ActorId> {
    let dead = [&world.holders([3, 4]), &world.spares()[..count]].concat();
    world.end_all(&dead, MachineState::Stopped);
    dead
}

/// The stripe has only m failures, so the promises cover this.
#[test]
fn a_stripe_is_repaired_though_half_of_the_nodes_or_more_die_at_once() {
    for (hosts, dead_spares) in [(10, 3), (11, 4)] {
        let mut world = one_stripe(hosts);
        kill_parities_and_spares(&mut world, dead_spares);
        world.wait(3500);
        assert!(world.saves_a_write(), "the stripe waits, of {hosts} hosts");
        world.assert_has_healed();
    }
}

#[test]
fn a_stripe_is_repaired_though_most_nodes_die_or_are_restarted_while_the_store_is_slow() {
    let mut world = one_stripe(7);
    world.inject(Fault::Stall(CONTROLLERS.to_vec(), vec![ActorId::Store], millis(600)));
    let dead = kill_parities_and_spares(&mut world, 2);
    world.start_all(&dead[2..]);
    world.wait(3500);
    assert!(world.saves_a_write(), "the stripe waits");
    world.assert_has_healed();
}

/// The map still lists those that lost their power less than 30 s ago.
#[test]
fn nodes_that_have_been_replaced_have_no_vote_on_later_failures() {
    let mut world = one_stripe(11);
    for _ in 0..3 {
        world.end_all(&world.holders([3, 4]), MachineState::PoweredOff);
        world.wait(3000);
        assert!(world.saves_a_write());
    }
}

#[test]
fn most_nodes_may_be_stopped_once_they_are_drained() {
    let mut world = even_cluster(15, false);
    let leavers = world.spares().split_off(2);
    for address in leavers.iter().map(|it| it.address(PortKind::Client)) {
        world.repeat_admin_request(&AdminRequest::Drain { address }).unwrap();
    }
    world.await_recovery().unwrap();
    world.end_all(&leavers, MachineState::Stopped);
    world.wait(500);
    world.kill(&[3, 4]);
    world.wait(1000);
    assert!(world.saves_a_write());
    world.assert_heals();
}

#[test]
fn spares_that_have_died_have_no_vote_on_later_failures() {
    let mut world = one_stripe(15);
    world.end_all(&world.spares()[2..], MachineState::Stopped);
    world.wait(12_000);
    assert!(world.saves_a_write());
    world.kill(&[3, 4]);
    world.wait(1000);
    assert!(world.saves_a_write());
}

/// Each old address falls silent, and gives no sign that its node has stopped.
#[test]
fn nodes_that_take_their_lanes_to_new_addresses_leave_no_vote_behind() {
    let mut world = cluster("3+2", 6, |it| {
        it.keeps_lanes = true;
        it.layout.late_hosts = 6;
    });
    world.wait(2000);
    let nodes = world.scenario.layout.node_addresses().map(ActorId::Node);
    let everyone = Vec::from_iter(nodes.chain(CONTROLLERS));
    for (old, new) in (0..6).map(|it| (NodeAddress(it), NodeAddress(it + 6))) {
        world.cut(&[ActorId::Node(old)], &everyone, 60_000);
        world.inject(Fault::End(ActorId::Node(old), MachineState::Stopped));
        world.processes.state_dirs.hand_over(old, new);
        world.inject(Fault::Start(ActorId::Node(new)));
        world.wait(2000);
    }
    world.kill(&[0]);
    world.wait(3000);
    assert!(world.saves_a_write());
}

/// Four nodes of seven die, of which two hold places of the first stripe. Its first owner still answers reads, while
/// the map stands still. Then the store stops, and a `fault` between a holder and the owner ends the lease.
fn assert_lapse_with_no_quorum_is_named(fault: impl FnOnce(ActorId, ActorId) -> Fault) {
    let mut world = even_cluster(7, false);
    let (before, key) = (world.map(), world.key_at(0));
    let slots = *before
        .slots
        .iter()
        .find(|it| it.lane == LaneId { stripe: StripeId(0), place: 0 })
        .unwrap();
    world.set_load_level(LoadLevel::Trickle);
    kill_parities_and_spares(&mut world, 2);
    world.wait(6000);
    assert_eq!(world.map().version(), before.version());
    let is_read = |world: &mut World| {
        DirectClient::connect(world, &key).ask(world, &["GET", &key]).starts_with('$')
    };
    let is_named = |world: &mut World| world.ask_status().stranded_slots.contains(&slots);
    assert!(is_read(&mut world) && !is_named(&mut world) && !world.saves_a_write());

    world.inject(Fault::FreezeStore(millis(60_000)));
    world.inject(fault(world.holder(2), world.holder(0)));
    world.wait(2000);
    assert!(!is_read(&mut world));
    assert!(is_named(&mut world), "refused keys are not named");
}

#[test]
fn status_names_keys_that_a_death_stops_while_a_vote_and_the_store_are_awaited() {
    assert_lapse_with_no_quorum_is_named(|holder, _| Fault::End(holder, MachineState::Stopped));
}

#[test]
fn status_names_keys_that_a_cut_link_stops_while_a_vote_and_the_store_are_awaited() {
    assert_lapse_with_no_quorum_is_named(|holder, owner| {
        Fault::Reject(vec![holder], vec![owner], millis(60_000))
    });
}

/// Five nodes of nine have been down for `wait_ms`. The map has stood still, and the status names them.
fn cluster_with_no_quorum(keeps_lanes: bool, wait_ms: u64) -> (World, Vec<ActorId>) {
    let mut world = even_cluster(9, keeps_lanes);
    let before = world.map().version();
    let dead = kill_parities_and_spares(&mut world, 3);
    world.wait(wait_ms);
    assert!(!world.saves_a_write());
    assert_eq!(world.map().version(), before);
    let status = world.ask_status();
    let text = format!("{} {}", status.summary, status.warnings.join(" "));
    assert!(dead.iter().any(|it| text.contains(&it.address(PortKind::Client))), "{text}");
    (world, dead)
}

#[test]
fn the_map_stands_while_most_voters_are_down_and_moves_on_once_they_are_restarted() {
    for wait_ms in [1000, 12_000] {
        let (mut world, dead) = cluster_with_no_quorum(true, wait_ms);
        world.start_all(&dead[2..]);
        world.wait(3500);
        assert!(world.saves_a_write(), "after {wait_ms} ms");
        world.assert_heals();
    }
}

#[test]
fn a_request_ends_the_wait_for_voters_only_with_all_lost_lanes_listed_and_is_then_not_refused() {
    for wait_ms in [1000, 12_000] {
        let (mut world, _) = cluster_with_no_quorum(false, wait_ms);
        let before = world.map().version();
        let list = LossList { slots: Vec::new(), ..list_loss(&mut world) };
        assert!(matches!(accept_loss_once(&mut world, list), AdminReply::Refused(_)));
        assert_eq!(world.map().version(), before, "a refused request has ended the wait");

        let list = list_loss(&mut world);
        let reply = accept_loss_once(&mut world, list.clone());
        let AdminReply::LossAccepted(slots) = reply else { panic!("{reply:?}") };
        assert!(slots.iter().all(|it| list.slots.contains(it)));
        world.start_nodes(1.0);
        world.assert_heals();
    }
}

#[test]
fn only_a_successor_on_its_own_socket_proves_that_a_missing_voter_has_ended() {
    for (socket_id, is_proof) in [(0, true), (1, false)] {
        let (mut world, dead) = cluster_with_no_quorum(false, 1000);
        let before = world.map().version();
        world.processes.socket_id = socket_id;
        world.start_all(&dead);
        world.wait(5000);
        let list = LossList { silent_nodes: Vec::new(), ..list_loss(&mut world) };
        let reply = accept_loss_once(&mut world, list);
        assert_eq!(matches!(reply, AdminReply::LossAccepted(_)), is_proof, "{reply:?}");
        assert_eq!(world.map().version() > before, is_proof);
    }
}

#[test]
fn keys_are_served_after_a_pause_of_most_nodes_though_the_controller_that_saw_it_has_died() {
    let mut world = cluster("4+2", 8, |it| {
        it.controllers = 1;
        it.confirm_reads = true;
    });
    world.wait(2000);
    world.inject(Fault::Pause(world.holders(1..6), millis(2000)));
    world.wait(1900);
    world.end_all(&CONTROLLERS[..1], MachineState::Stopped);
    world.wait(200);
    world.start_all(&CONTROLLERS[..1]);
    world.wait(1000);
    assert!(world.saves_a_write());
}

/// Some of the dead owners are in stripes that have lost only m places.
#[test]
fn status_names_the_slots_of_every_dead_owner_while_the_map_stands() {
    let (mut world, dead) = cluster_with_no_quorum(false, 3000);
    let map = world.map();
    let is_orphan =
        |lane: &LaneId| dead.contains(&ActorId::Node(NodeAddress::of(map.owner(*lane).node, &map)));
    let orphans = map.slots.iter().map(|range| range.lane).filter(is_orphan).collect();
    world.wait(1000);
    assert_eq!(world.check_lanes_are_named(&orphans, &[].into()), Ok(()));
}

/// Release 0.1.0 doubted the votes of such nodes, and so never ended some repairs (`journal/713`).
#[test]
fn repair_ends_though_m_holders_die_and_all_others_restart_while_the_store_is_away() {
    for (code, dead) in [("2+1", &[0][..]), ("3+2", &[0, 4]), ("4+3", &[0, 1, 6]), ("6+2", &[0, 7])]
    {
        let mut world = cluster(code, 10, |it| it.keeps_lanes = true);
        world.wait(2000);
        let (before, dead) = (world.map().version(), world.holders(dead.iter().copied()));
        world.cut(&CONTROLLERS, &[ActorId::Store], 3000);
        world.end_all(&dead, MachineState::PoweredOff);
        for _ in 0..2 {
            world.restart_all(&world.nodes_except(&dead));
            world.wait(1000);
        }
        world.inject(Fault::SetStoreBack(Some(before)));
        world.wait(20_000);
        world.assert_has_healed();
    }
}

/// Neither a full tmpfs nor a restart is a failure, so m holders may die beside them.
#[test]
fn votes_that_are_cast_on_a_full_tmpfs_outlast_a_restart_of_every_node() {
    for dead in [&[][..], &[3, 4]] {
        let mut world = cluster("3+2", 7, |it| it.keeps_lanes = true);
        for address in world.scenario.layout.initial_nodes() {
            world.inject(Fault::FillTmpfs(address, Some(Filler::Greedy)));
        }
        world.repeat_admin_request(&AdminRequest::Scrub).unwrap();
        world.wait(500);
        let dead = world.holders(dead.iter().copied());
        world.end_all(&dead, MachineState::PoweredOff);
        world.restart_all(&world.nodes_except(&dead));
        world.wait(2000);
        world.processes.state_dirs.free_all();
        world.assert_heals();
    }
}

#[test]
fn m_voters_may_come_back_on_old_votes_while_every_node_is_restarted() {
    let mut world = cluster("3+2", 7, |it| it.keeps_lanes = true);
    let (nodes, map) = (world.nodes_except(&[]), world.map());
    let voters = Vec::from_iter(map.stripes[0].nodes().take(2).map(|it| NodeAddress::of(it, &map)));
    world.repeat_admin_request(&AdminRequest::Scrub).unwrap();
    voters.iter().for_each(|&it| world.inject(Fault::CopyStateDir(it)));
    world.repeat_admin_request(&AdminRequest::Scrub).unwrap();
    world.end_all(&nodes, MachineState::Stopped);
    voters.iter().for_each(|&it| world.inject(Fault::Tamper(it, Tampering::OverwriteVoteWithCopy)));
    world.inject(Fault::SetStoreBack(Some(map.version())));
    world.restart_all(&CONTROLLERS);
    world.start_all(&nodes);
    world.wait(3000);
    world.assert_has_healed();
}

#[test]
fn lanes_whose_nodes_have_all_lost_their_votes_are_served_once_the_operator_keeps_them() {
    let mut world = cluster("3+2", 7, |it| it.keeps_lanes = true);
    let (nodes, layout) = (world.nodes_except(&[]), world.scenario.layout);
    world.repeat_admin_request(&AdminRequest::Scrub).unwrap();
    layout.initial_nodes().for_each(|it| world.inject(Fault::CopyStateDir(it)));
    world.repeat_admin_request(&AdminRequest::Scrub).unwrap();
    world.end_all(&nodes, MachineState::Stopped);
    for address in layout.initial_nodes() {
        world.inject(Fault::Tamper(address, Tampering::OverwriteVoteWithCopy));
    }
    world.start_all(&nodes);
    world.wait(2000);
    world.accept_loss().unwrap();
    world.assert_heals();
}

/// The write can never be saved, so a read must not wait for it, any more than in a halt that the map records.
#[test]
fn a_key_with_an_unsaved_write_is_read_while_the_map_stands() {
    for expiry_ms in ["1000", "600000"] {
        let mut world = cluster("6+2", 10, |it| it.skew = millis(0));
        let key = world.key_at(0);
        let client = DirectClient::connect(&mut world, &key);
        assert_eq!(client.ask(&mut world, &["SET", &key, "a", "PX", expiry_ms]), "+OK\r\n");
        world.end_all(&world.holders(4..8), MachineState::PoweredOff);
        client.send_and_forget(&mut world, &["SET", &key, "b"]);
        world.wait(8000);
        let reader = DirectClient::connect(&mut world, &key);
        let reply = reader.ask_briefly(&mut world, &["GET", &key], millis(5000));
        assert!(reply.starts_with('$'), "{reply:?}, with an expiry of {expiry_ms} ms");
    }
}

/// Has the `fault` hide half of the votes from the controller, and returns its status if that is true.
fn assert_no_served_key_is_called_refused(
    fault: fn(&mut World, Vec<ActorId>, Vec<ActorId>),
) -> status::ClusterStatus {
    let mut world = cluster("4+2", 9, |it| it.controllers = 1);
    world.stop_clients().unwrap();
    let near = [world.holders(1..4), world.spares(), vec![ActorId::Controller(0)]].concat();
    let far = world.nodes_except(&near);
    fault(&mut world, far, near);
    world.wait(12_000);

    let key = world.key_at(0);
    let reply = DirectClient::connect(&mut world, &key).ask(&mut world, &["EXISTS", &key]);
    assert!(reply.starts_with(':'), "{reply}");
    let status = world.ask_status();
    println!("{}", status.summary);
    let mut refused = status.lost_slots.iter().chain(&status.stranded_slots);
    assert!(refused.all(|range| range.lane.place != 0), "a served key is called refused");
    status
}

/// The controller cannot tell this from deaths (`journal/1455`).
#[test]
#[should_panic(expected = "a served key is called refused")]
fn known_bug_a_controller_behind_a_firewall_that_rejects_calls_served_keys_refused() {
    assert_no_served_key_is_called_refused(|world, far, near| {
        world.inject(Fault::Reject(far, near, millis(20_000)));
    });
}

/// The controller cannot tell this from a power cut of the other side.
#[test]
fn a_controller_that_is_cut_off_calls_no_served_key_refused() {
    let status =
        assert_no_served_key_is_called_refused(|world, far, near| world.cut(&far, &near, 20_000));
    assert!(status.doubtful_slots.iter().any(|range| range.lane.place == 0));
    assert_eq!(status.health, status::Health::Unavailable);
}
