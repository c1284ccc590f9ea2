//! A restore has finished with no command to see it. Whatever happens next, its second run replaces no later write.

use cluster::RestoreSource;
use controller::{AdminReply, AdminRequest, LossList, RestoreScope};
use probes::{Rule, plant_bug};

use super::{KEY, backed_up_cluster};
use crate::actor::{ActorId, NodeAddress};
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::{TrueTime, millis};
use crate::world::World;

/// `KEY` has just been restored from the source that is returned.
fn cluster_with_a_finished_restore() -> (World, RestoreSource) {
    let mut world = backed_up_cluster(10);
    world.stop_clients().unwrap();
    world.backup_checked_at = TrueTime::MAX;
    world.set("good");
    let until_us = world.quiet_moment_us();
    world.set("mistake");
    world.finish_backup_round().unwrap();
    let source = world.restore_source(Some(until_us));
    world.replace_everything(source.clone());
    world.wait_until(|it| it.restore_job().closed.is_empty());
    (world, source)
}

impl World {
    fn write_later(&mut self) {
        self.wait(500);
        self.set("later");
        self.finish_backup_round().unwrap();
    }

    /// Loses the stripe of `KEY`, and begins a restore of it that the store holds up for a while.
    fn begin_restoring_a_loss(&mut self) {
        self.backup_store.down_until = self.network.now + millis(8000);
        let map = self.map();
        for node in map.stripe(map.slots[0].lane.stripe).nodes().take(3) {
            self.inject(Fault::End(
                ActorId::Node(NodeAddress::of(node, &map)),
                MachineState::Stopped,
            ));
        }
        self.wait(3000);
        self.accept_loss().unwrap();
        assert!(self.restore_job().is_loading());
    }

    /// Asks once, as a command that has seen the map's present job.
    fn ask_for_restore(&mut self, source: RestoreSource, scope: RestoreScope) -> AdminReply {
        let (id, replaces) = (self.backup_rng.seed(), Some(self.restore_job().id));
        let (loss, findings) = (LossList::default(), Default::default());
        let request = AdminRequest::Restore { id, replaces, source, scope, loss, findings };
        let (index, request_id) = self.admin_request(request).unwrap();
        self.wait_until(|it| it.processes.controllers[&index].replies.contains_key(&request_id));
        self.processes.controllers[&index].replies[&request_id].clone()
    }

    fn end_present_job(&mut self) {
        let id = self.restore_job().id;
        self.repeat_admin_request(&AdminRequest::EndRestore { id }).unwrap();
    }

    fn has_later_write(&mut self) -> bool {
        self.await_recovery().unwrap();
        self.wait(1000);
        DirectClient::connect(self, KEY).ask(self, &["GET", KEY]).contains("later")
    }
}

/// The command has looked while the lost lanes were loading, and asks when they have opened.
fn survives_second_run_beside_lost_lanes(moved_on_us: u64, scope: RestoreScope) -> bool {
    let (mut world, source) = cluster_with_a_finished_restore();
    world.write_later();
    world.begin_restoring_a_loss();
    assert!(world.has_later_write());
    let until_us = source.until_us.map(|it| it + moved_on_us);
    world.ask_for_restore(RestoreSource { until_us, ..source }, scope);
    world.has_later_write()
}

#[test]
fn a_second_run_beside_restored_lost_lanes_replaces_no_later_write() {
    for moved_on_us in [0, 100_000] {
        for scope in [RestoreScope::Everything, RestoreScope::EverythingAfterTrial] {
            assert!(survives_second_run_beside_lost_lanes(moved_on_us, scope));
        }
    }
    plant_bug(Some(Rule::RestoreRunsOnce));
    assert!(!survives_second_run_beside_lost_lanes(0, RestoreScope::Everything));
}

#[test]
fn a_second_run_beside_the_trial_of_another_restore_is_refused() {
    let (mut world, source) = cluster_with_a_finished_restore();
    world.write_later();
    world.backup_store.down_until = world.network.now + millis(3000);
    let other = RestoreSource { url: "elsewhere".to_owned(), ..source.clone() };
    assert_eq!(world.ask_for_restore(other, RestoreScope::EverythingAfterTrial), AdminReply::Done);
    let reply = world.ask_for_restore(source, RestoreScope::Everything);
    assert!(matches!(reply, AdminReply::Refused(_)), "{reply:?}");
}

#[test]
fn to_go_on_with_a_restore_that_has_just_finished_keeps_its_record() {
    let (mut world, source) = cluster_with_a_finished_restore();
    assert_eq!(world.ask_for_restore(source, RestoreScope::Unfinished), AdminReply::Done);
    let job = world.restore_job();
    assert!(job.replaces_everything() && job.is_complete(), "{job:?}");
}

#[test]
fn a_cancel_of_lost_lanes_leaves_only_those_to_the_restore_that_was_set_aside() {
    let (mut world, source) = cluster_with_a_finished_restore();
    world.write_later();
    world.begin_restoring_a_loss();
    let lost = world.restore_job().closed;
    world.cancel_restore();
    world.end_present_job();
    let job = world.restore_job();
    assert_eq!((job.source, job.given_up), (Some(source), lost));
}

#[test]
fn a_reshape_waits_for_the_backup_of_a_restore_and_keeps_its_record_for_a_loss() {
    let (mut world, source) = cluster_with_a_finished_restore();
    world.backup_store.down_until = world.network.now + millis(5000);
    let slots = world.map().slots.clone();
    world.begin_reshape("4+2", 1);
    world.wait(4000);
    let obstacle = world.ask_status().reshape.and_then(|it| it.obstacle).unwrap_or_default();
    assert!(obstacle.contains("the backup has yet to copy"), "{obstacle}");
    assert_eq!(world.map().slots, slots);

    world.wait_until(|it| it.map().settings.reshape.is_none());
    world.write_later();
    let lanes = world.map().slots.iter().map(|range| range.lane).collect();
    assert_eq!(world.restore_job().restored, lanes);
    world.begin_restoring_a_loss();
    assert!(world.has_later_write());
    world.ask_for_restore(source.clone(), RestoreScope::Everything);
    assert!(world.has_later_write());
    world.end_present_job();
    assert_eq!(world.restore_job().source, Some(source));
}
