//! Backups and restores under faults that no seed deals: rivals, wrong mounts, wrong clocks and
//! unreadable sources.

mod lost_objects;
mod missing_hosts;
mod second_runs;

use backup::{BackupKeys, BackupSurvey, DateDoubt, KeyPiece, KeySource, SlotSpan};
use backup::{Catalog, CheckpointName, CheckpointRank, LogName, MemoryStore, ObjectStore};
use cluster::{ClusterId, MapVersion, NodeId, RestoreJob, RestorePhase, RestoreSource};
use controller::{AdminReply, AdminRequest, LossList, RestoreScope};
use status::BackupStatus;
use stripe::Geometry;

use crate::actor::{ActorId, NodeAddress};
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::process::BackupProfile;
use crate::scenario::Scenario;
use crate::scripts::cluster;
use crate::time::{TrueTime, millis, unix_ms};
use crate::world::World;

/// A cluster with true clocks and three data lanes, all of which is in its backup.
fn backed_up_cluster(nodes: usize) -> World {
    backed_up_cluster_of(nodes, 3)
}

fn backed_up_cluster_of(nodes: usize, k: u8) -> World {
    backed_up_cluster_with(nodes, |it| it.layout.code.k = k)
}

pub fn backed_up_cluster_with(nodes: usize, adjust: impl FnOnce(&mut Scenario)) -> World {
    let profile =
        BackupProfile { retention: millis(60_000), latency: millis(1), flakiness: 0.0, reach: 1 };
    let mut world = cluster("3+2", nodes, |it| {
        it.backup = Some(profile);
        it.skew = millis(0);
        it.drift = false;
        it.controllers = 1;
        adjust(it);
    });
    world.finish_backup_round().unwrap();
    world
}

impl World {
    fn catalog(&self) -> Catalog {
        Catalog::read(&self.backup_store.objects, self.map().cluster).unwrap()
    }

    fn backup_status(&self) -> BackupStatus {
        self.processes.controllers[&0].controller.status().backup.unwrap()
    }

    /// Adds a manifest for every lane, as from a timeline whose versions are far ahead.
    fn add_rival_checkpoints(&mut self) {
        self.backup_checked_at = TrueTime::MAX;
        for (name, taken_at_us) in self.catalog().choose(None).iter().flat_map(|it| it.checkpoint) {
            let generation = name.rank.generation.max(u64::MAX / 2) + 1;
            let rank = CheckpointRank { generation, version: MapVersion(generation), number: 0 };
            let log = LogName { node: NodeId(0), began: rank.version };
            let name = CheckpointName { rank, log, ..name };
            let manifest = name.manifest(self.map().cluster, taken_at_us);
            self.backup_store.objects.put(&manifest, Vec::new()).unwrap();
        }
    }

    /// A restore to a moment before the latest checkpoints would choose the planted manifests, which are empty.
    fn pass_over_rival_moments(&mut self) {
        let chosen = self.catalog().choose(None);
        let outranked_us = chosen.iter().map(|it| it.checkpoint.unwrap().1).max().unwrap();
        self.backup_oracle.pass_over_moments_before(outranked_us);
    }

    fn assert_owners_rank_highest(&mut self) {
        let map = self.map();
        for (range, chosen) in map.slots.iter().zip(self.catalog().choose(None)) {
            assert_eq!(chosen.checkpoint.unwrap().0.log.node, map.owner(range.lane).node);
        }
        self.verify_backup().unwrap();
    }
}

#[test]
fn a_round_outranks_the_checkpoints_of_another_timeline_and_so_do_later_owners() {
    let mut world = backed_up_cluster(7);
    world.add_rival_checkpoints();
    world.finish_backup_round().unwrap();
    world.pass_over_rival_moments();
    world.assert_owners_rank_highest();
    assert!(world.backup_status().error.unwrap().contains("another cluster"));

    world.kill(&[0]);
    world.await_recovery().unwrap();
    world.audit().unwrap();
    world.finish_backup_round().unwrap();
    world.assert_owners_rank_highest();
}

#[test]
fn the_checkpoints_of_another_timeline_are_outranked_unasked() {
    let mut world = backed_up_cluster(5);
    world.add_rival_checkpoints();
    world.wait(1500);
    world.pass_over_rival_moments();
    world.assert_owners_rank_highest();
}

/// The old owner and its parities renew its lease, and it finds the new owners' checkpoints above its own.
#[test]
fn an_owner_that_has_missed_a_switch_does_not_outrank_the_new_owners() {
    let mut world = backed_up_cluster_of(30, 6);
    let island = world.holders([0, 6, 7]);
    world.hide_a_switch_from(&island, "4+2");
    world.wait(1500);
    for _ in 0..100 {
        world.wait(50);
        let (map, chosen) = (world.map(), world.catalog().choose(None));
        let writer = chosen[0].checkpoint.unwrap().0.log.node;
        assert_eq!(writer, map.owner(map.slots[0].lane).node, "a restore would take old keys");
    }
}

#[test]
fn a_new_lane_outranks_the_checkpoints_of_its_own_nodes_former_lane() {
    let mut world = backed_up_cluster(6);
    world.add_rival_checkpoints();
    world.finish_backup_round().unwrap();
    world.begin_reshape("4+2", 6);
    world.wait(3000);
    assert_eq!(world.map().settings.reshape, None);
    let map = world.map();
    for (name, _) in world.catalog().choose(None).iter().flat_map(|it| it.checkpoint) {
        let owner = map.owner(map.lane_of(cluster::HashSlot(name.slots.first)));
        assert_eq!(name.rank.version, owner.incarnation, "a restore would take old keys");
    }
}

#[test]
fn a_node_that_writes_to_a_store_of_its_own_is_not_counted_as_backed_up() {
    let mut world = backed_up_cluster(5);
    let ActorId::Node(owner) = world.holder(0) else { unreachable!() };
    world.backup_store.unmounted = Some((owner, MemoryStore::default()));
    world.wait(6000);
    let status = world.backup_status();
    assert_eq!(status.uncopied_lanes, 1, "{status:?}");
    assert!(status.error.unwrap().contains("check that it is mounted"));
    assert!(world.finish_backup_round().is_err());

    // No restore can go to a moment at which the node's log went elsewhere.
    (world.backup_store.unmounted, world.backup_oracle) = Default::default();
    world.finish_backup_round().unwrap();
    world.assert_owners_rank_highest();
    assert_eq!(world.backup_status().error, None);
}

/// A key of slot 0, whose owner also prunes the backup.
const KEY: &str = "06S";
const HOUR_US: i64 = 3_600_000_000;

impl World {
    fn key_owner(&self) -> ActorId {
        assert_eq!(commands::slot_of(KEY.as_bytes()).0, 0);
        self.holder(self.map().slots[0].lane.place)
    }

    fn kill_key_owner(&mut self) {
        self.inject(Fault::End(self.key_owner(), MachineState::Stopped));
    }

    fn set(&mut self, value: &str) {
        DirectClient::connect(self, KEY).fill(self, 1, |_| KEY.into(), value);
    }

    fn set_clock(&mut self, node: ActorId, skew_us: i64) {
        let ActorId::Node(node) = node else { unreachable!() };
        self.processes.nodes.get_mut(&node).unwrap().clock.skew_us = skew_us;
    }

    /// The Unix time, with a quiet stretch on either side of it.
    fn quiet_moment_us(&mut self) -> u64 {
        self.wait(300);
        let moment_us = unix_ms(self.network.now) as u64 * 1000;
        self.wait(300);
        moment_us
    }

    fn is_doubted(&self, until_us: u64) -> bool {
        let survey = BackupSurvey::read(&self.backup_store.objects, self.map().cluster).unwrap();
        survey.doubt(until_us).unwrap().is_some()
    }

    fn assert_backup_has(&mut self, value: &str, until_us: u64) {
        self.finish_backup_round().unwrap();
        let wait = self.run_to(DateDoubt::DISMISSAL_WAIT, |world| {
            (!world.is_doubted(until_us)).then_some(()).ok_or_else(String::new)
        });
        assert!(wait.is_ok(), "the restore is refused");
        self.assert_store_has(value, Some(until_us));
    }

    fn assert_store_has(&mut self, value: &str, until_us: Option<u64>) {
        let mut found = None;
        let visit = &mut |piece: KeyPiece<'_>| {
            found =
                if piece.key == KEY.as_bytes() { Some(piece.value.clone()) } else { found.take() };
            Ok(())
        };
        let keys = BackupKeys::new(self.restore_source(until_us), Geometry::MINIATURE);
        keys.read(&self.backup_store.objects, SlotSpan::ALL, visit).unwrap();
        assert_eq!(found, Some(rdb::Value::String(value.into())), "the backup has another value");
    }
}

#[test]
fn a_clock_that_was_ahead_hides_no_later_write_from_a_restore_to_a_moment() {
    let mut world = backed_up_cluster(5);
    world.backup_checked_at = TrueTime::MAX;
    world.set_clock(world.key_owner(), HOUR_US);
    world.set("early");
    world.wait(500);
    world.set_clock(world.key_owner(), 0);
    world.set("last");
    let until_us = world.quiet_moment_us();
    world.set("mistake");
    world.assert_backup_has("last", until_us);
}

#[test]
fn an_heir_whose_clock_has_always_been_behind_dates_no_mistake_before_it_was_made() {
    let mut world = backed_up_cluster(7);
    world.backup_checked_at = TrueTime::MAX;
    world.set("good");
    let until_us = world.quiet_moment_us();
    world.set("mistake");
    let owner = world.key_owner();
    world.inject(Fault::End(owner, MachineState::Stopped));
    world.inject(Fault::Start(owner));
    world.set_clock(owner, -HOUR_US);
    world.await_recovery().unwrap();
    while world.key_owner() != owner {
        world.kill_key_owner();
        world.await_recovery().unwrap();
    }
    world.assert_backup_has("good", until_us);
}

#[test]
fn a_node_that_starts_while_every_clock_is_behind_dates_no_mistake_before_it_was_made() {
    let mut world = backed_up_cluster(7);
    world.backup_checked_at = TrueTime::MAX;
    world.set("good");
    let until_us = world.quiet_moment_us();
    world.set("mistake");
    let owner = world.key_owner();
    world.inject(Fault::End(owner, MachineState::Stopped));
    world.processes.nodes.values_mut().for_each(|it| it.clock.skew_us = -HOUR_US);
    world.wait(1500);
    world.inject(Fault::Start(owner));
    world.set_clock(owner, -HOUR_US);
    world.wait(1500);
    world.processes.nodes.values_mut().for_each(|it| it.clock.skew_us = 0);
    world.await_recovery().unwrap();
    while world.key_owner() != owner {
        world.kill_key_owner();
        world.await_recovery().unwrap();
    }
    world.assert_backup_has("good", until_us);
}

#[test]
fn a_wrong_clock_that_is_first_to_return_from_a_restart_of_every_node_dates_nothing() {
    // A controller forgets the clocks that it has measured after 3 s.
    let histories = [(4000, 500), (4000, 5100), (4000, 5600), (500, 70_000)];
    for ((down_ms, lead_ms), skew_us) in histories.into_iter().zip([HOUR_US, -HOUR_US].repeat(2)) {
        let mut world = backed_up_cluster_with(5, |it| {
            it.keeps_lanes = true;
            it.backup.as_mut().unwrap().retention = millis(600_000);
        });
        world.backup_checked_at = TrueTime::MAX;
        world.set("good");
        let until_us = world.quiet_moment_us();
        world.set("mistake");
        let nodes = [0, 1, 2, 3, 4].map(|place| world.holder(place));
        world.kill(&[0, 1, 2, 3, 4]);
        world.wait(down_ms);
        world.inject(Fault::Start(nodes[0]));
        world.set_clock(nodes[0], skew_us);
        world.wait(lead_ms);
        nodes[1..].iter().for_each(|&node| world.inject(Fault::Start(node)));
        world.await_recovery().unwrap();
        world.wait(5000);
        world.assert_backup_has("good", until_us);
    }
}

#[test]
fn a_lane_whose_heir_has_yet_to_count_its_keys_is_not_called_empty() {
    let mut world = backed_up_cluster(7);
    world.set("value");
    world.wait(2000);
    world.kill_key_owner();
    for _ in 0..200 {
        world.wait(20);
        let survey = BackupSurvey::read(&world.backup_store.objects, world.map().cluster).unwrap();
        assert!(survey.plan(&[SlotSpan { first: 0, last: 0 }], None).unwrap().keys > 0);
    }
}

#[test]
fn clocks_that_are_mostly_wrong_for_over_a_minute_put_the_backups_dates_in_doubt() {
    let mut world = backed_up_cluster(5);
    world.backup_checked_at = TrueTime::MAX;
    world.processes.nodes.values_mut().for_each(|it| it.clock.skew_us = 30_000_000);
    world.set("early");
    world.wait(70_000);
    world.set("last");
    let until_us = world.quiet_moment_us();
    assert!(world.is_doubted(until_us), "the restore would miss a write");
}

#[test]
fn clocks_that_come_back_leave_no_doubt_even_by_a_node_that_died_meanwhile() {
    let mut world = backed_up_cluster(7);
    world.backup_checked_at = TrueTime::MAX;
    world.set("good");
    let until_us = world.quiet_moment_us();
    world.set("mistake");
    world.processes.nodes.values_mut().for_each(|it| it.clock.skew_us = HOUR_US);
    world.wait(5000);
    assert!(world.is_doubted(until_us));
    world.kill_key_owner();
    world.processes.nodes.values_mut().for_each(|it| it.clock.skew_us = 0);
    world.await_recovery().unwrap();
    world.assert_backup_has("good", until_us);
}

/// A cluster of so many data lanes, in which the key's owner has just been given a copy of the store.
fn cluster_with_a_swapped_store(k: u8) -> World {
    let mut world = backed_up_cluster_of(6, k);
    world.backup_checked_at = TrueTime::MAX;
    world.set("old");
    world.finish_backup_round().unwrap();
    let ActorId::Node(owner) = world.key_owner() else { unreachable!() };
    world.backup_store.unmounted = Some((owner, world.backup_store.objects.clone()));
    world.set("new");
    world
}

impl World {
    fn assert_backup_is_in_doubt(&mut self) {
        let status = self.backup_status();
        assert!(status.uncopied_lanes > 0, "{status:?}");
        assert!(status.error.unwrap().contains("check that it is mounted"));
        assert!(self.finish_backup_round().is_err());
    }

    fn assert_backup_recovers(&mut self) {
        self.backup_store.unmounted = None;
        self.finish_backup_round().unwrap();
        let until_us = self.quiet_moment_us();
        self.assert_backup_has("new", until_us);
        let status = self.backup_status();
        assert_eq!((status.uncopied_lanes, status.error), (0, None));
    }
}

#[test]
fn a_store_that_is_swapped_for_a_copy_under_one_node_is_noticed() {
    for k in [3, 4] {
        let mut world = cluster_with_a_swapped_store(k);
        world.wait(6000);
        world.assert_backup_is_in_doubt();
        world.assert_backup_recovers();
    }
}

fn cluster_with_a_bucket() -> World {
    let mut world = backed_up_cluster_with(6, |it| it.backup_url = "s3://simulated");
    world.backup_checked_at = TrueTime::MAX;
    // A survey comes every 14 s here, and four of those would accuse a node.
    for _ in 0..70 {
        world.wait(1000);
        let status = world.backup_status();
        assert_eq!((status.uncopied_lanes, status.error), (0, None));
    }
    world
}

/// One of the three owners keeps the beacon.
#[test]
fn a_bucket_that_is_swapped_under_any_owner_is_noticed_long_before_the_next_listings() {
    for place in 0..3 {
        let mut world = cluster_with_a_bucket();
        let ActorId::Node(owner) = world.holder(place) else { unreachable!() };
        world.backup_store.unmounted = Some((owner, world.backup_store.objects.clone()));
        world.set("new");
        world.wait(7000);
        world.assert_backup_is_in_doubt();
        world.assert_backup_recovers();
    }
}

/// The copy has every checkpoint. A segment is stored every 200 ms here, and a bucket is listed every 14 s.
#[test]
fn a_store_that_is_swapped_for_an_older_copy_is_noticed_with_the_next_write() {
    for (url, calm_ms) in
        ["s3://simulated", "/simulated"].into_iter().flat_map(|it| [0, 300, 600].map(|ms| (it, ms)))
    {
        let mut world = backed_up_cluster_with(6, |it| it.backup_url = url);
        world.backup_checked_at = TrueTime::MAX;
        world.wait(5000 + calm_ms);
        let copy = world.backup_store.objects.clone();
        world.set("old");
        world.wait(1000);
        let ActorId::Node(owner) = world.key_owner() else { unreachable!() };
        world.backup_store.unmounted = Some((owner, copy));
        world.set("new");
        let is_noticed = (0..80).any(|_| {
            world.wait(10);
            world.backup_status().uncopied_lanes > 0
        });
        assert!(is_noticed, "{url} after {calm_ms} ms: {:?}", world.backup_status());
        for _ in 0..80 {
            world.wait(100);
            assert!(world.backup_status().uncopied_lanes > 0, "{url} is called current again");
        }
        world.assert_backup_recovers();
    }
}

/// One of the three owners keeps the beacon.
#[test]
fn no_owner_is_called_backed_up_in_a_copy_of_the_bucket_that_it_has_filled() {
    for place in 0..3 {
        let mut world = cluster_with_a_bucket();
        let ActorId::Node(owner) = world.holder(place) else { unreachable!() };
        let copy = world.backup_store.objects.clone();
        let index = world.map().slots.iter().position(|it| it.lane.place == place).unwrap();
        let (name, taken_at_us) = world.catalog().choose(None)[index].checkpoint.unwrap();
        copy.objects.borrow_mut().remove(&name.manifest(world.map().cluster, taken_at_us)).unwrap();
        world.backup_store.unmounted = Some((owner, copy));
        world.wait(1500);
        for _ in 0..70 {
            assert!(
                world.backup_status().uncopied_lanes > 0,
                "place {place} is called current at {:?}",
                world.network.now
            );
            world.wait(100);
        }
    }
}

#[test]
fn one_owner_that_misses_its_objects_copies_them_again_with_no_alarm() {
    for place in 0..3 {
        let mut world = cluster_with_a_bucket();
        let (cluster, chosen) = (world.map().cluster, world.catalog().choose(None));
        let (name, taken_at_us) = chosen[place].checkpoint.unwrap();
        world
            .backup_store
            .objects
            .objects
            .borrow_mut()
            .remove(&name.manifest(cluster, taken_at_us))
            .unwrap();
        for _ in 0..50 {
            world.wait(100);
            assert_eq!(world.backup_status().error, None);
        }
        assert_eq!(world.backup_status().uncopied_lanes, 0);
        assert!(world.catalog().choose(None)[place].checkpoint.unwrap().1 > taken_at_us);
    }
}

#[test]
fn no_round_ends_in_a_store_that_has_just_been_swapped_for_a_copy() {
    assert!(cluster_with_a_swapped_store(4).finish_backup_round().is_err());
}

#[test]
fn a_copy_that_is_kept_up_to_date_from_the_store_is_noticed_by_the_other_nodes() {
    let mut world = cluster_with_a_swapped_store(4);
    for _ in 0..60 {
        world.wait(100);
        let (_, copy) = world.backup_store.unmounted.as_ref().unwrap();
        copy.objects.borrow_mut().extend(world.backup_store.objects.objects.borrow().clone());
    }
    world.assert_backup_is_in_doubt();
}

#[test]
fn segments_that_went_to_a_copy_for_a_moment_are_missed() {
    let mut world = cluster_with_a_swapped_store(4);
    world.wait(500);
    world.assert_backup_recovers();
}

#[test]
fn a_store_that_is_set_back_under_every_node_is_filled_again() {
    let mut world = backed_up_cluster(5);
    world.backup_checked_at = TrueTime::MAX;
    let copy = world.backup_store.objects.clone();
    world.set("new");
    world.wait(3000);
    world.backup_store.objects = copy;
    world.assert_backup_recovers();
}

impl World {
    /// Call this as the store goes wrong. Until `status` says so, it must not claim to have checked since.
    fn assert_status_dates_what_it_knows(&mut self) {
        let spoilt_at = self.network.now;
        loop {
            let (status, elapsed) = (self.backup_status(), self.network.now - spoilt_at);
            if status.uncopied_lanes > 0 || status.error.is_some() {
                return;
            }
            assert!(elapsed < millis(6000), "it is never noticed");
            // A report's age leaves out its own way to the controller, and the parts of a millisecond.
            let age =
                millis(status.checked_ms_ago.unwrap() + 2) + 2 * self.scenario.network.latency;
            assert!(age >= elapsed, "{elapsed:?} after the store went wrong: {status:?}");
            let confirms_later_writes = status.confirmed_lag_ms.is_some_and(|lag_ms| {
                millis(lag_ms + 2) + 2 * self.scenario.network.latency < elapsed
            });
            assert!(!confirms_later_writes, "{elapsed:?} after the store went wrong: {status:?}");
            self.wait(10);
        }
    }
}

#[test]
fn status_confirms_only_what_the_last_check_has_shown_and_raises_no_alarm_for_that() {
    let mut world = backed_up_cluster(6);
    world.wait(5000);
    for _ in 0..50 {
        world.wait(100);
        let status = world.backup_status();
        let confirmed_ms = status.confirmed_lag_ms.unwrap();
        assert!((status.checked_ms_ago.unwrap()..7000).contains(&confirmed_ms), "{status:?}");
        assert!(status.describe_lag().starts_with("confirmed up to") && !status.is_in_trouble());
    }
    world.add_rival_checkpoints();
    world.assert_status_dates_what_it_knows();
}

#[test]
fn status_says_how_old_its_knowledge_is_until_it_notices_a_rival_or_a_swapped_store() {
    for calm_ms in (5000..6000).step_by(250) {
        let mut world = backed_up_cluster(7);
        world.wait(calm_ms);
        assert!(world.backup_status().checked_ms_ago.unwrap() < 4000, "the age only ever grows");
        world.add_rival_checkpoints();
        world.assert_status_dates_what_it_knows();
    }
    cluster_with_a_swapped_store(4).assert_status_dates_what_it_knows();
}

/// The store is down while the former owners' reports age. It returns at several points of the second
/// between the heirs' regular reports.
#[test]
fn status_shows_a_lanes_lag_as_soon_as_its_new_owner_has_copied_it() {
    for outage_ms in [3000, 3250, 3500, 3750] {
        let mut world = backed_up_cluster(8);
        world.backup_checked_at = TrueTime::MAX;
        world.backup_store.down_until = world.network.now + millis(outage_ms);
        world.kill(&[0, 1]);
        world.wait(1000);
        world.kill(&[2]);
        world.wait(outage_ms - 1000);
        assert!(world.backup_status().lag_ms > Some(1000));
        let deadline = world.network.now + millis(5000);
        let is_copied = |world: &mut World, place| {
            let ActorId::Node(heir) = world.holder(place) else { unreachable!() };
            let stats = world.processes.nodes.get_mut(&heir).unwrap().node.stats();
            stats.backup.unwrap().lanes.iter().any(|it| it.lag_ms < 400)
        };
        while !(0..2).all(|place| is_copied(&mut world, place)) {
            assert!(world.network.now < deadline, "a lane is never copied");
            world.wait(5);
        }
        world.wait(150);
        let lag_ms = world.backup_status().lag_ms.unwrap();
        assert!(lag_ms < 550, "{lag_ms} ms are shown after an outage of {outage_ms} ms");
    }
}

#[test]
fn a_clock_that_is_ahead_prunes_nothing_that_is_within_the_retention() {
    let mut world = backed_up_cluster(5);
    world.backup_checked_at = TrueTime::MAX;
    world.set("good");
    let until_us = world.quiet_moment_us();
    world.set("mistake");
    world.wait(20_000);
    world.set_clock(world.key_owner(), 48 * HOUR_US);
    world.wait(30_000);
    world.assert_backup_has("good", until_us);
}

fn replacement(source: RestoreSource) -> AdminRequest {
    let (scope, loss) = (RestoreScope::Everything, LossList::default());
    AdminRequest::Restore {
        id: 1,
        replaces: None,
        source,
        scope,
        loss,
        findings: Default::default(),
    }
}

impl World {
    fn restore_job(&self) -> RestoreJob {
        self.map().settings.restore.clone().unwrap()
    }

    fn replace_everything(&mut self, source: RestoreSource) {
        let request = replacement(source);
        assert_eq!(self.repeat_admin_request(&request).unwrap(), AdminReply::Done);
    }

    fn cancel_restore(&mut self) {
        self.repeat_admin_request(&AdminRequest::CancelRestore { id: 2 }).unwrap();
        self.await_recovery().unwrap();
    }

    fn assert_reads(&mut self, reply: &str) {
        let get = std::iter::once(vec!["GET".into(), KEY.into()]);
        DirectClient::connect(self, KEY).exchange(self, get, reply, 1);
    }
}

/// redis-py sends a request again after `TRYAGAIN`, but only after the rest of its pipeline, however late that comes.
#[test]
fn redis_py_is_asked_to_repeat_no_request_that_its_pipeline_may_overtake() {
    let mut world = backed_up_cluster(7);
    world.set("kept");
    world.replace_everything(RestoreSource { cluster: ClusterId(0), ..world.restore_source(None) });
    world.wait(1000);
    let client = DirectClient::connect(&mut world, "list");
    client.ask(&mut world, &["CLIENT", "SETINFO", "LIB-NAME", "redis-py"]);
    let mut codes_of = |lengths: &[usize]| {
        let push = |&length: &usize| vec!["RPUSH".into(), "list".into(), "v".repeat(length)];
        client.send_pipeline(&mut world, lengths.iter().map(push));
        world.wait(100);
        let replies = client.take_replies(&mut world);
        Vec::from_iter(replies.lines().map(|it| it.split(' ').next().unwrap().to_owned()))
    };
    assert_eq!(codes_of(&[1]), ["-TRYAGAIN"]);
    assert_eq!(codes_of(&[1, 1]), ["-TRYAGAIN:", "-TRYAGAIN"]);
    // The library ends a piece here, and may send the next after any pause.
    assert_eq!(codes_of(&[1, 6000]), ["-TRYAGAIN:", "-TRYAGAIN:"]);
}

#[test]
fn a_cancelled_restore_keeps_the_keys_of_the_lanes_that_it_has_not_begun_to_write() {
    let mut world = backed_up_cluster(7);
    world.set("kept");
    world.replace_everything(RestoreSource { cluster: ClusterId(0), ..world.restore_source(None) });
    world.wait(1000);
    world.assert_reads("-TRYAGAIN this key's slot is being");
    world.kill_key_owner();
    world.cancel_restore();
    world.assert_reads("kept");
    assert_eq!(world.restore_job().skipped, []);
    world.audit().unwrap();
}

#[test]
fn the_backup_gets_the_last_writes_of_a_lane_that_a_restore_has_closed() {
    let mut world = backed_up_cluster(7);
    world.backup_checked_at = TrueTime::MAX;
    DirectClient::fill_every_lane(&mut world, 100, "a value");
    world.wait(2500);
    world.set("last");
    world.replace_everything(RestoreSource { cluster: ClusterId(0), ..world.restore_source(None) });
    world.wait(3000);
    world.assert_store_has("last", None);
    let survey = BackupSurvey::read(&world.backup_store.objects, world.map().cluster).unwrap();
    assert!(survey.plan(&[SlotSpan::ALL], None).unwrap().keys >= 100);
}

#[test]
fn a_cancelled_restore_tells_the_lanes_that_it_has_replaced_from_those_that_it_has_kept() {
    cancel_at_each_moment(None);
}

#[test]
fn no_lane_is_called_kept_that_a_cancelled_restore_had_replaced_before_its_owner_died() {
    cancel_at_each_moment(Some(World::kill_key_owner));
}

#[test]
fn a_cancel_that_comes_just_after_the_last_lane_has_opened_learns_that_all_were_replaced() {
    let mut world = backed_up_cluster(7);
    world.backup_checked_at = TrueTime::MAX;
    world.replace_everything(world.restore_source(None));
    world.await_recovery().unwrap();
    assert!(world.restore_job().closed.is_empty());
    world.cancel_restore();
    let job = world.restore_job();
    assert_eq!(job.restored.difference(&job.cancelled).iter().count(), world.map().slots.len());
}

/// Some moments are between a lane's last step and its opening. The `fault` comes just before the cancel.
fn cancel_at_each_moment(fault: Option<fn(&mut World)>) {
    let mut outcomes = std::collections::BTreeSet::new();
    for delay in (0..60).map(|it| millis(it * it) / 10) {
        let mut world = backed_up_cluster(7);
        world.backup_checked_at = TrueTime::MAX;
        world.set("old");
        let until_us = world.quiet_moment_us();
        world.set("new");
        world.finish_backup_round().unwrap();
        world.replace_everything(world.restore_source(Some(until_us)));
        world.run_until(world.network.now + delay).unwrap();
        if world.restore_job().closed.is_empty() {
            break;
        }
        fault.inspect(|fault| fault(&mut world));
        world.cancel_restore();
        let (job, range) = (world.restore_job(), world.map().slots[0]);
        let reply = match job.cancelled.contains(range.lane) {
            _ if job.skipped.contains(&range) => "$-1",
            true if job.doubtful.contains(range.lane) => {
                assert!(fault.is_some(), "the lane's owner knows what it has written");
                let client = DirectClient::connect(&mut world, KEY);
                if client.ask(&mut world, &["GET", KEY]).contains("old") { "old" } else { "new" }
            }
            true => "new",
            false => "old",
        };
        world.assert_reads(reply);
        outcomes.insert(reply);
    }
    assert!(outcomes.contains("old"), "{outcomes:?}");
}

/// The owner dies in the middle, so only the lane itself can tell its heir.
#[test]
fn a_cancelled_restore_empties_a_half_written_lane_and_names_it() {
    let mut world = backed_up_cluster(7);
    world.backup_checked_at = TrueTime::MAX;
    world.set("gone");
    DirectClient::fill_every_lane(&mut world, 3000, "a value");
    world.finish_backup_round().unwrap();
    world.replace_everything(world.restore_source(None));
    let ActorId::Node(owner) = world.key_owner() else { unreachable!() };
    let loaded_bytes = |world: &mut World| {
        let stats = world.processes.nodes.get_mut(&owner).unwrap().node.stats();
        stats.restore.map_or(0, |it| it.loaded_bytes)
    };
    while loaded_bytes(&mut world) < 8 << 10 {
        world.run_until(world.network.now + millis(1) / 10).unwrap();
    }
    world.backup_store.down_until = world.network.now + millis(60_000);
    world.kill_key_owner();
    world.cancel_restore();
    world.assert_reads("$-1");
    assert!(world.restore_job().skipped.contains(&world.map().slots[0]));
}

#[test]
fn a_lane_that_has_cost_two_owners_is_not_loaded_by_a_third() {
    let mut world = backed_up_cluster(8);
    world.set("kept");
    world.finish_backup_round().unwrap();
    world.backup_store.down_until = world.network.now + millis(5000);
    world.replace_everything(world.restore_source(None));
    for _ in 0..2 {
        world.kill_key_owner();
        world.wait(2000);
    }
    world.wait(5000);
    world.assert_reads("-TRYAGAIN this key's slot is being");
    world.await_recovery().unwrap();
    world.assert_reads("kept");
}

/// An empty cluster of two stripes, of which one is lost just as a restore of `KEY` begins to
/// check it. `KEY` is in the other.
fn cluster_that_loses_a_stripe_in_a_check() -> World {
    let mut world = backed_up_cluster_with(10, |it| it.layout.stripes = 2);
    world.backup_checked_at = TrueTime::MAX;
    world.set("old");
    let until_us = world.quiet_moment_us();
    for tag in DirectClient::tag_of_every_lane(&world) {
        let reply = DirectClient::connect(&mut world, &tag).ask(&mut world, &["FLUSHALL"]);
        assert_eq!(reply, "+OK\r\n");
    }
    world.finish_backup_round().unwrap();
    let map = world.map();
    let kept = usize::from(map.slots[0].lane.stripe.0);
    let is_shared = |node| map.stripes[kept].nodes().any(|it| it == node);
    let victims =
        Vec::from_iter(map.stripes[1 - kept].nodes().filter(|&it| !is_shared(it)).take(3));
    assert_eq!(victims.len(), 3);
    let (source, scope) = (world.restore_source(Some(until_us)), RestoreScope::EverythingIfEmpty);
    let request = AdminRequest::Restore {
        id: 1,
        replaces: None,
        source,
        scope,
        loss: LossList::default(),
        findings: Default::default(),
    };
    world.inject(Fault::AdminRequest(request));
    world.wait_until(|it| it.map().settings.restore.is_some());
    for node in victims {
        world.inject(Fault::End(ActorId::Node(NodeAddress::of(node, &map)), MachineState::Stopped));
    }
    world.wait(5000);
    assert!(world.map().stripes[1 - kept].halted);
    world
}

#[test]
fn a_stripe_that_is_lost_as_a_restore_begins_keeps_no_slot_closed_and_nothing_is_loaded() {
    let mut world = cluster_that_loses_a_stripe_in_a_check();
    world.assert_reads("$-1");
    world.set("new");
    world.wait(2000);
    world.assert_reads("new");
    let job = world.restore_job();
    assert_eq!(job.phase, RestorePhase::Unchecked);
    assert!(job.closed.is_empty() && job.restored.is_empty());
}

#[test]
fn a_restore_that_cannot_check_a_lost_stripe_can_be_cancelled() {
    let mut world = cluster_that_loses_a_stripe_in_a_check();
    world.repeat_admin_request(&AdminRequest::CancelRestore { id: 2 }).unwrap();
    world.wait(1000);
    assert!(world.restore_job().closed.is_empty());
    world.assert_reads("$-1");
}

/// The old log has a well-formed delta in the place of the write that is about to be saved.
#[test]
fn an_old_log_under_an_unsaved_write_stops_no_owner_that_has_a_backup() {
    for delay_ms in [0, 30, 60] {
        let mut world = backed_up_cluster_with(7, |it| {
            it.keeps_lanes = true;
            it.network.latency = millis(1);
        });
        world.stop_clients().unwrap();
        let client = DirectClient::connect(&mut world, "key");
        let ActorId::Node(address) = client.owner else { unreachable!() };
        for value in ["0", "1"] {
            client.ask(&mut world, &["SET", "key", value]);
        }
        let restorer = world.processes.state_dirs.log_restorer(address, 0);
        client.ask(&mut world, &["SET", "key", "2"]);
        world.wait(delay_ms);
        world.inject(Fault::Stall(vec![client.owner], vec![world.holder(3)], millis(20)));
        client.send_and_forget(&mut world, &["SET", "key", "4"]);
        world.wait(10);
        (world.rolled_back, world.flipped) = (true, true);
        world.processes.failures.note_spoilt_memory(address);
        restorer();
        world.await_recovery().unwrap();
        world.wait(2000);
        world.verify_backup().unwrap();
    }
}

impl World {
    /// Lets the controller reach only the key's owner for a while.
    fn tell_only_key_owner(&mut self) {
        let (owner, nodes) = (self.key_owner(), self.scenario.layout.initial_nodes());
        let others = nodes.map(ActorId::Node).filter(|&it| it != owner).collect();
        self.inject(Fault::Stall(vec![ActorId::Controller(0)], others, millis(3000)));
    }

    fn lose_key_owner_and_maps_since(&mut self, version: MapVersion) {
        self.inject(Fault::End(ActorId::Controller(0), MachineState::Stopped));
        self.kill_key_owner();
        self.wait(1500);
        self.inject(Fault::SetStoreBack(Some(version)));
        self.inject(Fault::Start(ActorId::Controller(0)));
        self.wait(5000);
        self.await_recovery().unwrap();
    }
}

/// See journal/650.
#[test]
fn a_lane_is_not_restored_again_if_its_owner_dies_and_the_store_forgets_that_it_was_opened() {
    let mut world = backed_up_cluster_of(8, 4);
    world.backup_checked_at = TrueTime::MAX;
    world.set("old");
    let until_us = world.quiet_moment_us();
    world.finish_backup_round().unwrap();
    world.backup_store.down_until = world.network.now + millis(100);
    world.replace_everything(world.restore_source(Some(until_us)));
    world.wait(30);
    world.wait_until(|it| !it.restore_job().closed.contains(it.map().slots[0].lane));
    world.tell_only_key_owner();
    world.wait(20);
    world.set("new");
    world.lose_key_owner_and_maps_since(world.restore_job().began);
    world.assert_reads("new");
}

/// See journal/650.
#[test]
fn a_half_written_lane_is_not_served_if_its_owner_dies_and_the_store_forgets_the_restore() {
    let mut world = backed_up_cluster_of(8, 4);
    world.backup_checked_at = TrueTime::MAX;
    world.set("kept");
    DirectClient::fill_every_lane(&mut world, 3000, "a value");
    world.finish_backup_round().unwrap();
    let (version, ActorId::Node(owner)) = (world.map().version(), world.key_owner()) else {
        unreachable!()
    };
    world.inject(Fault::AdminRequest(replacement(world.restore_source(None))));
    world.wait_until(|it| it.map().settings.restore.is_some());
    world.tell_only_key_owner();
    let loaded_bytes = |world: &mut World| {
        let stats = world.processes.nodes.get_mut(&owner).unwrap().node.stats();
        stats.restore.map_or(0, |it| it.loaded_bytes)
    };
    while loaded_bytes(&mut world) < 8 << 10 {
        world.run_until(world.network.now + millis(1) / 10).unwrap();
    }
    world.lose_key_owner_and_maps_since(version);
    world.assert_reads("kept");
}
