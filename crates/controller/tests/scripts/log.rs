//! A map only moves forward, and no update can leave it malformed.

use std::sync::Arc;

use cluster::*;
use proptest::prelude::*;
use status::*;
use stripewell_controller::*;

use crate::rig::ProcessState::Killed;
use crate::rig::*;

/// The versions of a small map, through a crash and a join.
fn versions() -> Vec<Arc<ClusterMap>> {
    let mut cluster = TestCluster::new(BootstrapConfig {
        stripes: Some(2),
        ..bootstrap_config(ErasureCode { k: 2, m: 1 }, 3)
    });
    (0..3).for_each(|_| cluster.join());
    cluster.settle();
    cluster.set([0], Killed);
    cluster.run(ms(6000));
    cluster.join();
    cluster.settle();
    cluster.stored.into_iter().map(|(_, map)| map).collect()
}

fn log_of(maps: &[Arc<ClusterMap>]) -> MapLog {
    let mut log = MapLog::default();
    maps.iter().for_each(|map| assert_eq!(log.apply(MapUpdate::Snapshot(map.clone())), Ok(true)));
    log
}

#[test]
fn changes_bring_any_earlier_version_up_to_date() {
    let maps = versions();
    let ahead = log_of(&maps);
    for map in &maps[..maps.len() - 1] {
        let mut behind = log_of(std::slice::from_ref(map));
        let update = ahead.update_from(Some(map.version())).unwrap();
        assert!(matches!(update, MapUpdate::Changes(_)));
        assert_eq!(behind.apply(update.clone()), Ok(true));
        assert_eq!(behind.apply(update), Ok(false));
        assert_eq!(behind.map(), ahead.map());
    }
}

#[test]
fn a_map_never_goes_back_or_aside() {
    let maps = versions();
    let mut log = log_of(&maps);
    let mut fork = (*maps[0]).clone();
    let to = MapVersion(fork.version().0 + 1000);
    fork.apply(&MapChange { to, ..MapChange::diff(&fork, &fork) }).unwrap();
    let foreign = ClusterMap { cluster: ClusterId(1), ..fork.clone() };

    assert_eq!(log.apply(MapUpdate::Snapshot(maps[0].clone())), Ok(false));
    assert_eq!(log.apply(MapUpdate::Snapshot(fork.into())), Err(UpdateError::Unrelated));
    assert_eq!(log.apply(MapUpdate::Snapshot(foreign.into())), Err(UpdateError::OtherCluster));
    assert_eq!((log.map(), log.update_from(Some(to))), (maps.last(), None));
}

#[test]
fn one_who_is_far_behind_gets_the_whole_map() {
    let maps = versions();
    let mut log = log_of(&maps);
    for _ in 0..200 {
        let map = log.map().unwrap();
        let change = MapChange { to: MapVersion(map.version().0 + 1), ..MapChange::diff(map, map) };
        assert_eq!(log.apply(MapUpdate::Changes(vec![change.into()])), Ok(true));
    }
    assert!(matches!(log.update_from(Some(maps[0].version())), Some(MapUpdate::Snapshot(_))));
}

#[test]
fn a_damaged_update_is_rejected_or_leaves_a_sound_map() {
    let maps = versions();
    let damage = prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..4);
    let config = ProptestConfig { failure_persistence: None, ..ProptestConfig::with_cases(20_000) };
    proptest!(config, |(step in 1..maps.len(), whole: bool, damage in damage)| {
        let change = MapChange::diff(&maps[step - 1], &maps[step]);
        let update = if whole { MapUpdate::Snapshot(maps[step].clone()) } else { MapUpdate::Changes(vec![change.into()]) };
        let mut bytes = Vec::new();
        let version = cluster::ProtocolVersion::NEWEST;
        wire::encode_frame(&update, version, &mut bytes).unwrap();
        damage.into_iter().for_each(|(at, byte)| *at.get_mut(&mut bytes[4..]) = byte);

        let mut log = log_of(&maps[step - 1..step]);
        if let Ok(Some((update, _))) = wire::decode_frame(&bytes, version) && log.apply(update) == Ok(true) {
            let map = log.map().unwrap();
            prop_assert_eq!(map.validate(), Ok(()));
            prop_assert_eq!(ClusterStatus::of_map(map).stripes.len(), 2);
        } else {
            prop_assert_eq!(log.map(), Some(&maps[step - 1]));
        }
    });
}

#[test]
fn a_change_cannot_add_a_serving_stripe_that_no_slot_leads_to() {
    let maps = versions();
    let mut change = MapChange::diff(&maps[0], &maps[1]);
    change.stripes.last_mut().unwrap().0 = StripeId(2);

    let mut log = log_of(&maps[..1]);
    assert_eq!(log.apply(MapUpdate::Changes(vec![change.into()])), Err(UpdateError::Malformed));
    assert_eq!(log.map(), Some(&maps[0]));
}

#[test]
fn a_code_reads_as_it_is_written() {
    assert_eq!("10+3".parse::<ErasureCode>().map(|code| code.to_string()), Ok("10+3".to_owned()));
    assert!(
        ["4", "1+1", "11+2", "4+0", "4+4", "a+b"]
            .iter()
            .all(|it| it.parse::<ErasureCode>().is_err())
    );
}
