//! A standby is a second world, whose store is kept up to date from the first one's.

use std::collections::BTreeMap;

use backup::{BackupKeys, KeyPiece, KeySource, SlotSpan};
use cluster::RestoreSource;
use controller::{AdminRequest, RestoreFindings, RestoreScope};
use probes::Rule;
use stripe::Geometry;

use super::{KEY, backed_up_cluster_with};
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::time::{TrueTime, millis, unix_ms};
use crate::world::World;

const JOB: u64 = 7;

struct Regions {
    primary: World,
    standby: World,
}

impl Regions {
    fn new(seed: u64) -> Self {
        // A short retention has the primary prune its log under the standby.
        let primary =
            backed_up_cluster_with(7, |it| it.backup.as_mut().unwrap().retention = millis(3000));
        let mut standby = World::new((*primary.scenario).clone(), SimRng::new(seed + 1));
        standby.backup_checked_at = TrueTime::MAX;
        standby.bootstrap().unwrap();
        standby.stop_clients().unwrap();
        standby.run_until(primary.network.now).unwrap();
        assert_ne!(standby.map().seed, primary.map().seed);
        let mut regions = Self { primary, standby };
        regions.share_store();
        regions.request(true, RestoreScope::Everything).unwrap();
        regions.pass(1500);
        regions
    }

    fn request(&mut self, follows: bool, scope: RestoreScope) -> Result<(), String> {
        let source = RestoreSource { follows, ..self.primary.restore_source(None) };
        let primary_lane_ends = self.primary.map().slots.iter().map(|range| range.last).collect();
        let (loss, findings) =
            (Default::default(), RestoreFindings { primary_lane_ends, ..Default::default() });
        let request =
            AdminRequest::Restore { id: JOB, replaces: None, source, scope, loss, findings };
        self.standby.repeat_admin_request(&request).map(drop).map_err(|it| format!("{it:?}"))
    }

    fn share_store(&mut self) {
        let folder = self.primary.map().cluster.to_string();
        let mut objects = self.standby.backup_store.objects.objects.borrow_mut();
        objects.retain(|name, _| !name.starts_with(&folder));
        objects.extend(self.primary.backup_store.objects.objects.borrow().clone());
    }

    fn pass(&mut self, time_ms: u64) {
        for _ in 0..time_ms / 50 {
            self.primary.wait(50);
            self.share_store();
            self.standby.wait(50);
        }
    }

    /// How far the standby says that it is behind the primary's clock.
    fn lag_ms(&self) -> Option<u64> {
        let status = self.standby.processes.controllers[&0].controller.status();
        Some(
            (unix_ms(self.primary.network.now) as u64)
                .saturating_sub(status.restore?.standby?.moment_us? / 1000),
        )
    }

    /// The primary stops for good. The standby must then have just what a restore would give.
    fn promote(mut self) -> World {
        self.share_store();
        self.request(false, RestoreScope::Unfinished).unwrap();
        self.standby.run_to(millis(20_000), |world| world.restore_is_over()).unwrap();
        self.standby.finish_backup_round().unwrap();
        let expected = lasting_keys(&self.primary);
        assert!(!expected.is_empty());
        assert!(lasting_keys(&self.standby) == expected, "the standby has other keys");
        self.standby
    }
}

/// The keys in a world's own backup, but for those that expire in whole or in part.
fn lasting_keys(world: &World) -> BTreeMap<Vec<u8>, Vec<String>> {
    let mut keys = BTreeMap::<_, Vec<String>>::new();
    let visit = &mut |KeyPiece { key, value, expires_at_ms, .. }: KeyPiece<'_>| {
        let members: Vec<_> = match value {
            _ if expires_at_ms.is_some() => Vec::new(),
            rdb::Value::Hash(fields) => fields
                .iter()
                .filter(|it| it.expires_at_ms.is_none())
                .map(|it| format!("{it:?}"))
                .collect(),
            rdb::Value::Set(members) => members.iter().map(|it| format!("{it:?}")).collect(),
            rdb::Value::SortedSet(members) => members.iter().map(|it| format!("{it:?}")).collect(),
            rdb::Value::List(elements) => elements.iter().map(|it| format!("{it:?}")).collect(),
            rdb::Value::String(bytes) => vec![format!("{bytes:?}")],
            _ => Vec::new(),
        };
        keys.entry(key.to_vec()).or_default().extend(members);
        Ok(())
    };
    let source = BackupKeys::new(world.restore_source(None), Geometry::MINIATURE);
    source.read(&world.backup_store.objects, SlotSpan::ALL, visit).unwrap();
    keys.retain(|_, members| !members.is_empty());
    keys.values_mut().for_each(|members| members.sort());
    keys
}

#[test]
fn a_standby_keeps_up_refuses_clients_and_opens_with_the_last_write() {
    let mut regions = Regions::new(0);
    regions.primary.set_load_level(LoadLevel::Steady);
    regions.pass(2000);
    for _ in 0..20 {
        regions.pass(200);
        assert!(regions.lag_ms().is_some_and(|lag_ms| lag_ms < 2000), "{:?}", regions.lag_ms());
    }
    let client = DirectClient::connect(&mut regions.standby, KEY);
    assert!(client.ask(&mut regions.standby, &["SET", KEY, "x"]).starts_with("-READONLY"));
    assert_eq!(regions.standby.map().key_seed(), regions.primary.map().seed);

    regions.primary.set("last");
    regions.primary.finish_backup_round().unwrap();
    let mut promoted = regions.promote();
    let client = DirectClient::connect(&mut promoted, KEY);
    assert_eq!(client.ask(&mut promoted, &["APPEND", KEY, "!"]), ":5\r\n");
    promoted.kill_key_owner();
    promoted.wait(3000);
    assert_eq!(
        DirectClient::connect(&mut promoted, KEY).ask(&mut promoted, &["GET", KEY]),
        "$5\r\nlast!\r\n"
    );
}

#[test]
#[should_panic(expected = "the standby has other keys")]
fn a_lane_must_not_open_on_a_look_from_before_the_promotion() {
    probes::plant_bug(Some(Rule::StandbyLooksLast));
    a_standby_keeps_up_refuses_clients_and_opens_with_the_last_write();
}

fn play_deaths(seed: u64) {
    let (mut regions, mut rng) = (Regions::new(seed), SimRng::new(seed));
    regions.primary.set_load_level(LoadLevel::Steady);
    for round in 0..6 {
        let world = if round % 2 == 0 { &mut regions.primary } else { &mut regions.standby };
        let node = world.holder(rng.between(0, 4) as u8);
        let is_pause = rng.chance(0.3);
        world.inject(match is_pause {
            true => Fault::Pause(vec![node], rng.millis(300, 2000)),
            false => Fault::End(node, MachineState::Stopped),
        });
        if round == 5 && rng.chance(0.5) {
            break;
        }
        regions.pass(rng.between(2500, 4000) as u64);
        let world = if round % 2 == 0 { &mut regions.primary } else { &mut regions.standby };
        world.start_all(&Vec::from_iter((!is_pause).then_some(node)));
        regions.pass(rng.between(500, 1500) as u64);
    }
    regions.promote();
}

#[test]
fn a_standby_is_exact_after_deaths_in_both_regions() {
    (0..12).for_each(play_deaths);
}

#[test]
#[should_panic(expected = "the standby has other keys")]
fn a_standby_must_leave_the_chain_of_a_replaced_owner() {
    probes::plant_bug(Some(Rule::StandbyFollowsRank));
    (0..12).for_each(play_deaths);
}

#[test]
fn a_standby_that_was_cut_off_for_longer_than_the_log_is_kept_catches_up() {
    let mut regions = Regions::new(0);
    regions.primary.set_load_level(LoadLevel::Steady);
    regions.primary.wait(9000);
    regions.standby.wait(9000);
    regions.pass(3000);
    assert!(regions.lag_ms().is_some_and(|lag_ms| lag_ms < 2000), "{:?}", regions.lag_ms());
    regions.promote();
}

#[test]
fn a_standby_follows_a_flush_and_a_restore_of_its_primary() {
    let mut regions = Regions::new(0);
    regions.primary.backup_checked_at = TrueTime::MAX;
    regions.primary.inject(Fault::AdminRequest(AdminRequest::Flush { id: 1 }));
    regions.pass(1500);
    regions.primary.set("kept");
    let until_us = Some(regions.primary.quiet_moment_us());
    regions.primary.set("undone");
    regions.pass(500);
    let (source, (loss, findings)) = (regions.primary.restore_source(until_us), Default::default());
    let scope = RestoreScope::Everything;
    let request = AdminRequest::Restore { id: 2, replaces: Some(1), source, scope, loss, findings };
    regions.primary.repeat_admin_request(&request).unwrap();
    regions.pass(2000);
    regions.promote().assert_store_has("kept", None);
}

#[test]
fn a_standby_says_that_it_has_stopped_at_a_reshape_and_is_still_promoted_exactly() {
    let mut regions = Regions::new(0);
    regions.primary.begin_reshape("4+2", 7);
    regions.pass(6000);
    regions.primary.set("after");
    regions.primary.finish_backup_round().unwrap();
    regions.pass(2000);
    let status = regions.standby.processes.controllers[&0].controller.status();
    assert!(status.warnings.concat().contains("divides its slots"), "{:?}", status.warnings);
    regions.promote().assert_store_has("after", None);
}

#[test]
#[should_panic(expected = "it has stopped following")]
fn known_bug_a_standby_stops_following_at_a_reshape_of_its_primary() {
    let mut regions = Regions::new(0);
    regions.primary.begin_reshape("4+2", 7);
    regions.pass(10_000);
    assert!(regions.lag_ms().is_some_and(|lag_ms| lag_ms < 5000), "it has stopped following");
}
