//! One zone of three is away, and the other two record what it misses (`journal/2550`).

use cluster::{ClusterMap, Recorder, RecordingLimit};
use controller::AdminRequest;
use itertools::Itertools;

use super::{CONTROLLERS, cluster, play_seeds};
use crate::actor::{ActorId, NodeAddress};
use crate::checks::{CallOutcome, Op};
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::scenario::Scenario;
use crate::state_dirs::Filler;
use crate::time::millis;
use crate::world::World;
use crate::zone_outage::FurtherLoss;

fn in_three_zones(adjust: impl FnOnce(&mut Scenario)) -> World {
    cluster("4+2", 9, |it| {
        it.layout.racks = Some(3);
        it.layout.stripes = 3;
        it.keeps_lanes = true;
        adjust(it);
    })
}

fn zone(world: &World, rack: usize) -> Vec<ActorId> {
    let layout = world.scenario.layout;
    layout.initial_nodes().filter(|&it| layout.rack(it) == Some(rack)).map(ActorId::Node).collect()
}

fn is_recorded(map: &ClusterMap) -> bool {
    map.stripes.iter().all(|it| it.recordings.iter().filter(|it| it.is_complete()).count() == 2)
}

/// Stops the first zone under load, and returns it once its places are recorded.
fn stop_a_zone(world: &mut World) -> Vec<ActorId> {
    let zone = zone(world, 0);
    world.set_load_level(LoadLevel::Steady);
    world.end_all(&zone, MachineState::Stopped);
    world.wait_until(|it| is_recorded(&it.map()));
    world.wait(500);
    zone
}

fn ask(world: &mut World, words: &[&str]) -> String {
    DirectClient::connect(world, words[1]).ask(world, words)
}

/// Sets a key in each data lane of the first stripe.
#[track_caller]
fn write_all_lanes(world: &mut World, value: &str) {
    for place in 0..4 {
        assert_eq!(ask(world, &["SET", &world.key_at(place), value]), "+OK\r\n", "lane {place}");
    }
}

#[track_caller]
fn assert_all_lanes_have(world: &mut World, value: &str) {
    for place in 0..4 {
        let reply = ask(world, &["GET", &world.key_at(place)]);
        assert_eq!(reply, format!("${}\r\n{value}\r\n", value.len()), "lane {place}");
    }
}

#[test]
fn two_zones_serve_every_key_and_the_third_makes_up_for_a_second_zone_or_two_hosts() {
    use FurtherLoss::*;

    play_seeds(0..15, |seed| {
        let mut world = in_three_zones(|it| it.layout.nodes_per_host = 1 + seed as usize % 2);
        world.rng = SimRng::new(seed);
        let loss = [Nothing, TheZone, Hosts, SecondZone, SecondZoneInTheReturn][seed as usize % 5];
        world.lose_a_zone_and(loss, millis(1500)).unwrap();
        assert!(world.reached[probes::RarePath::RecorderChosen as usize] > 0);
        world.assert_heals();
    });
}

#[test]
fn recordings_are_renewed_after_each_of_several_failures_in_an_outage() {
    play_seeds(0..9, |seed| {
        let (code, hosts) = [("4+2", 9), ("4+2", 18), ("6+3", 18)][seed as usize % 3];
        let mut world = cluster(code, hosts, |it| {
            (it.layout.racks, it.layout.stripes, it.keeps_lanes) = (Some(3), 6, seed % 2 == 0);
        });
        world.rng = SimRng::new(seed);
        world.lose_a_zone_and(FurtherLoss::HostsOneByOne, millis(1500)).unwrap();
    });
}

#[test]
fn five_hosts_in_each_zone_do_the_same_at_six_and_three() {
    for loss in [FurtherLoss::Hosts, FurtherLoss::SecondZoneInTheReturn] {
        let mut world = cluster("6+3", 15, |it| it.layout.racks = Some(3));
        world.lose_a_zone_and(loss, millis(1500)).unwrap();
        assert!(world.reached[probes::RarePath::RecorderChosen as usize] > 0);
    }
}

/// Plays a `history`, which returns the hosts that are away. Then destroys two others, and has the absent ones return.
/// It does so for every pair.
fn try_every_pair_of_hosts(history: impl Fn(&mut World) -> Vec<ActorId>) {
    let others = [1, 2, 4, 5, 7, 8].map(|it| ActorId::Node(NodeAddress(it)));
    for (index, &one) in others.iter().enumerate() {
        for &other in &others[..index] {
            let mut world = in_three_zones(|_| ());
            let absent = history(&mut world);
            write_all_lanes(&mut world, "outage");
            world.end_all(&[one, other], MachineState::PoweredOff);
            world.start_all(&absent);
            world.assert_heals();
            assert_all_lanes_have(&mut world, "outage");
        }
    }
}

/// A host of nine has a place in two stripes of three, and both halves of the absent zone's places in the third.
#[test]
fn no_pair_of_hosts_takes_an_outages_writes_with_it() {
    try_every_pair_of_hosts(stop_a_zone);
}

/// In each living zone, the only host that is free for an heir is the recorder's.
#[test]
fn no_pair_of_hosts_does_after_a_long_pause_in_each_living_zone() {
    try_every_pair_of_hosts(|world| {
        let holders = world.holders(0..6);
        let holder_in = |world: &World, rack| {
            zone(world, rack).into_iter().find(|it| holders.contains(it)).unwrap()
        };
        let (mut absent, staying) = (zone(world, 0), holder_in(world, 0));
        absent.retain(|&it| it != staying);
        world.end_all(&absent, MachineState::Stopped);
        world.wait_until(|it| it.map().stripes[0].recorders().count() == 2);
        for rack in [1, 2] {
            world.inject(Fault::Pause(vec![holder_in(world, rack)], millis(3000)));
            world.wait(2500);
            assert!(world.saves_a_write(), "the pause stops writes");
            world.wait(2500);
        }
        absent
    });
}

/// The stripes whose parities are both in the absent zone have only whole holders, and so may move lanes.
#[test]
fn no_pair_of_hosts_does_after_a_drain_in_the_outage() {
    for drained in [1, 4, 7] {
        try_every_pair_of_hosts(|world| {
            world.begin_drain(ActorId::Node(NodeAddress(drained)));
            world.wait_until(|it| it.map().stripes.iter().any(|it| it.incoming.is_some()));
            let absent = stop_a_zone(world);
            world.wait(2000);
            absent
        });
    }
}

#[test]
fn a_zone_takes_its_lanes_back_under_load_with_no_uncertain_write() {
    let mut world = in_three_zones(|_| ());
    let zone = stop_a_zone(&mut world);
    let counts = Vec::from_iter(world.workload.keys.iter().map(|key| key.calls.len()));
    world.start_all(&zone);
    world.inject(Fault::LoadBurst(millis(300)));
    world.wait(2000);
    let calls = world.workload.keys.iter().zip(counts).flat_map(|(key, count)| &key.calls[count..]);
    let uncertain = Vec::from_iter(
        calls.filter(|it| it.op != Op::Get && matches!(it.outcome, CallOutcome::Unknown)),
    );
    assert!(uncertain.is_empty(), "{uncertain:#?}");
    assert_eq!(world.reached[probes::RarePath::VacancyFilled as usize], 0, "a lane was rebuilt");
    world.assert_has_healed();
}

/// Its report that the watches have ended lapses meanwhile. To open it again would only begin the same round.
#[test]
fn a_closed_stand_in_gives_its_lane_back_even_if_the_map_changes_slowly() {
    let mut world = in_three_zones(|_| ());
    let zone = stop_a_zone(&mut world);
    world.stop_clients().unwrap();
    for tag in DirectClient::tag_of_every_lane(&world) {
        let client = DirectClient::connect(&mut world, &tag);
        assert_eq!(client.ask(&mut world, &["WATCH", &tag]), "+OK\r\n");
        assert_eq!(client.ask(&mut world, &["UNWATCH"]), "+OK\r\n");
    }
    world.start_all(&zone);
    let closed_place = |world: &World| {
        let map = world.map();
        let mut recordings = map.stripes[0].recordings.iter();
        recordings.find(|it| it.is_closing && it.place < 4).map(|it| it.place)
    };
    world.wait_until(|it| closed_place(it).is_some());
    let place = closed_place(&world).unwrap();
    world.inject(Fault::Pause(CONTROLLERS.to_vec(), millis(600)));
    world.wait_until(|it| closed_place(it) != Some(place));
    assert!(zone.contains(&world.holder(place)), "the stand-in was opened again");
}

#[test]
fn writes_go_on_after_the_restart_of_every_living_host_and_none_is_lost_with_a_second_zone() {
    let mut world = in_three_zones(|_| ());
    let absent = stop_a_zone(&mut world);
    for node in world.nodes_except(&absent) {
        write_all_lanes(&mut world, &format!("{node:?}"));
        world.restart_all(&[node]);
        world.wait(2000);
        assert_all_lanes_have(&mut world, &format!("{node:?}"));
    }
    write_all_lanes(&mut world, "last");
    world.end_all(&zone(&world, 1), MachineState::PoweredOff);
    world.start_all(&absent);
    world.assert_heals();
    assert_all_lanes_have(&mut world, "last");
}

#[test]
fn writes_are_refused_once_the_recorders_have_spent_their_budget() {
    let mut world = in_three_zones(|it| it.has_small_allowances = true);
    let absent = stop_a_zone(&mut world);
    world.stop_clients().unwrap();
    let (tag, value) = (world.key_at(0), "x".repeat(500));
    let key = |index: usize| format!("{{{tag}}}{index}");
    let mut replies = (0..200).map(|index| ask(&mut world, &["SET", &key(index), &value]));
    let saved_count = replies.position(|reply| reply != "+OK\r\n").expect("24 KiB are soon spent");
    assert!(ask(&mut world, &["SET", &key(saved_count), &value]).starts_with("-OOM"));
    world.wait(2000);
    let status = world.ask_status();
    assert!(status.warnings.iter().any(|it| it.contains("record-all")), "{:?}", status.warnings);

    world.repeat_admin_request(&AdminRequest::RecordLostRacks(RecordingLimit::Room)).unwrap();
    world.wait(500);
    assert_eq!(ask(&mut world, &["SET", &key(saved_count), &value]), "+OK\r\n");
    world.end_all(&zone(&world, 2), MachineState::PoweredOff);
    world.start_all(&absent);
    world.assert_heals();
    for index in 0..=saved_count {
        assert!(ask(&mut world, &["GET", &key(index)]).contains(&value), "key {index}");
    }
}

#[test]
fn an_operator_can_stop_the_recording_or_have_the_zone_rebuilt() {
    let mut world = in_three_zones(|_| ());
    stop_a_zone(&mut world);
    write_all_lanes(&mut world, "recorded");
    world.repeat_admin_request(&AdminRequest::RebuildLostRacks(false)).unwrap();
    world.wait(500);
    assert!(world.map().stripes.iter().all(|it| it.recordings.is_empty()));
    assert_all_lanes_have(&mut world, "recorded");

    world.repeat_admin_request(&AdminRequest::RecordLostRacks(RecordingLimit::Promise)).unwrap();
    world.wait(500);
    world.repeat_admin_request(&AdminRequest::RebuildLostRacks(true)).unwrap();
    write_all_lanes(&mut world, "again");
    world.wait(15_000);
    assert!(world.map().stripes.iter().all(|it| it.layers.is_empty()), "all is rebuilt");
    assert_all_lanes_have(&mut world, "again");
    world.assert_heals();
}

/// The first host is free for the others' places, but would only rebuild what they are about to bring.
#[test]
fn a_zone_whose_hosts_rejoin_in_different_versions_has_nothing_rebuilt() {
    for first in 0..3 {
        let mut world = in_three_zones(|_| ());
        let zone = stop_a_zone(&mut world);
        let version = world.map().version();
        world.start_all(&zone[first..=first]);
        world.wait_until(|it| it.map().version() != version);
        world.start_all(&zone);
        let is_heir = |it: cluster::Holder| !it.whole && !it.stand_in && !it.has_returned();
        world.wait_until(|it| {
            let map = it.map();
            assert!(!map.stripes.iter().flat_map(|it| it.placed()).any(|it| is_heir(it.1)));
            map.stripes.iter().all(|it| it.layers.is_empty())
        });
        world.assert_heals();
    }
}

#[test]
fn restarts_and_pauses_in_an_outage_add_no_layer_and_lose_no_write() {
    let mut world = in_three_zones(|_| ());
    let absent = stop_a_zone(&mut world);
    let living = world.nodes_except(&absent);
    for (turn, &node) in living.iter().cycle().take(18).enumerate() {
        match turn / living.len() {
            0 => world.restart_all(&[node]),
            1 => world.inject(Fault::Pause(vec![node], millis(1200))),
            _ => world.restart_all(&living),
        }
        world.inject(Fault::LoadBurst(millis(20)));
        world.wait(2500);
        write_all_lanes(&mut world, &turn.to_string());
        let map = world.map();
        assert!(is_recorded(&map) && map.stripes.iter().all(|it| it.layers.len() == 2), "{turn}");
    }
    world.end_all(&zone(&world, 1), MachineState::PoweredOff);
    world.start_all(&absent);
    world.assert_heals();
    assert_all_lanes_have(&mut world, "17");
}

#[test]
fn the_status_tells_of_the_outage_while_other_nodes_keep_an_ended_recording() {
    let mut world = in_three_zones(|_| ());
    stop_a_zone(&mut world);
    world.repeat_admin_request(&AdminRequest::RecordLostRacks(RecordingLimit::Nothing)).unwrap();
    world.wait(3000);
    assert!(world.map().stripes.iter().flat_map(|it| &it.layers).any(|it| it.recorded.is_some()));
    let status = world.ask_status();
    assert_eq!(status.repair.catching_up_lanes, 0);
    assert!(status.summary.contains("writes are refused"), "{}", status.summary);
}

#[test]
fn every_lane_takes_writes_whichever_version_of_a_zones_return_is_the_last() {
    for versions in 1..=8 {
        let mut world = in_three_zones(|_| ());
        let zone = stop_a_zone(&mut world);
        write_all_lanes(&mut world, "outage");
        world.start_all(&zone);
        for _ in 0..versions {
            let version = world.map().version();
            let is_over = |map: &ClusterMap| map.stripes.iter().all(|it| it.layers.is_empty());
            world.wait_until(|it| it.map().version() != version || is_over(&it.map()));
        }
        world.wait(2);
        world.end_all(&CONTROLLERS, MachineState::Stopped);
        world.wait(3000);
        // The store may have a version that no node has been sent, so any node may be the owner.
        for key in [0, 1, 2, 3].map(|place| world.key_at(place)) {
            let is_saved = world.nodes_except(&[]).into_iter().any(|node| {
                let client = DirectClient::connect_to(&mut world, node);
                client.ask(&mut world, &["SET", &key, "return"]) == "+OK\r\n"
            });
            assert!(is_saved, "{key} after {versions} versions");
        }
        world.start_all(&CONTROLLERS);
        world.assert_heals();
        assert_all_lanes_have(&mut world, "return");
    }
}

/// Destroys a host, has an empty one take its address if it `is_replaced`, and leaves time for all repairs.
fn destroy(world: &mut World, host: ActorId, is_replaced: bool) {
    world.end_all(&[host], MachineState::PoweredOff);
    if is_replaced {
        world.start_all(&[host]);
    }
    world.wait(6000);
}

/// The hosts that record the first stripe's absent places.
fn recorders(world: &World) -> [ActorId; 2] {
    let map = world.map();
    let address = |it: &Recorder| ActorId::Node(NodeAddress::of(it.node, &map));
    [0, 1].map(|index| address(&map.stripes[0].recordings[0].recorders[index]))
}

/// An outage of one stripe, so that its recorders' hosts hold nothing else.
fn outage_of_one_stripe() -> (World, Vec<ActorId>) {
    let mut world = in_three_zones(|it| it.layout.stripes = 1);
    let absent = stop_a_zone(&mut world);
    write_all_lanes(&mut world, "outage");
    (world, absent)
}

/// Any two hosts of the living zones, and either zone.
fn further_losses() -> Vec<Vec<ActorId>> {
    let pairs = [1, 2, 4, 5, 7, 8].into_iter().combinations(2);
    let losses = pairs.chain([vec![1, 4, 7], vec![2, 5, 8]]);
    losses.map(|it| it.into_iter().map(|it| ActorId::Node(NodeAddress(it))).collect()).collect()
}

fn assert_outlasts(mut world: World, absent: &[ActorId], loss: &[ActorId], value: &str) {
    world.end_all(loss, MachineState::PoweredOff);
    world.start_all(absent);
    world.assert_heals();
    assert_all_lanes_have(&mut world, value);
}

#[test]
fn recorders_that_fail_one_after_another_leave_the_protection_whole() {
    for loss in further_losses() {
        let (mut world, absent) = outage_of_one_stripe();
        for host in recorders(&world).into_iter().cycle().take(3) {
            destroy(&mut world, host, true);
            assert_eq!(ask(&mut world, &["SET", "{a}later", "x"]), "+OK\r\n");
        }
        let map = world.map();
        assert!(map.stripes[0].layers.iter().all(|it| it.keepers().count() <= 2), "no surplus");
        assert_outlasts(world, &absent, &loss, "outage");
    }
}

/// Only hosts that have places are left for the copies.
#[test]
fn recorders_that_fail_and_are_not_replaced_leave_the_protection_whole() {
    for (count, loss) in [1, 2].into_iter().cartesian_product(further_losses()) {
        let (mut world, absent) = outage_of_one_stripe();
        for host in recorders(&world).into_iter().take(count) {
            destroy(&mut world, host, false);
        }
        assert_outlasts(world, &absent, &loss, "outage");
    }
}

/// The holder's failure counts until the zone is back, so its stripe can bear only one more. The other stripes' nodes
/// make up the quorum.
#[test]
fn a_halted_stripes_recordings_are_copied_too() {
    let mut world = cluster("4+2", 18, |it| {
        (it.layout.racks, it.layout.stripes, it.keeps_lanes) = (Some(3), 9, true);
    });
    let absent = stop_a_zone(&mut world);
    write_all_lanes(&mut world, "outage");
    let (recorders, map) = (recorders(&world), world.map());
    let (place, _) = map.stripes[0].placed().find(|(_, it)| it.whole).unwrap();
    for host in [world.holder(place)].into_iter().chain(recorders) {
        destroy(&mut world, host, true);
        assert!(world.map().stripes[0].halted);
    }
    world.start_all(&absent);
    world.wait(3000);
    assert_all_lanes_have(&mut world, "outage");
    let returned = world.map().stripes[0].placed().filter(|(_, it)| it.has_returned()).count();
    assert_eq!(returned, 2, "a place of the zone had to be rebuilt");
}

#[test]
fn a_copy_of_a_recording_outlasts_restarts_and_pauses() {
    play_seeds(0..24, |seed| {
        let (mut world, absent) = outage_of_one_stripe();
        world.rng = SimRng::new(seed);
        let [lost, left] = recorders(&world);
        world.inject(Fault::LoadBurst(millis(300)));
        world.wait(200);
        world.end_all(&[lost], MachineState::PoweredOff);
        world.start_all(&[lost]);
        world.wait_until(|it| it.map().stripes[0].planned_copies().next().is_some());
        for _ in 0..3 {
            let (delay_ms, victim) = (world.rng.between(0, 120), world.rng.pick(&[lost, left]));
            world.wait(delay_ms as u64);
            match seed % 2 {
                0 => world.restart_all(&[victim]),
                _ => world.inject(Fault::Pause(vec![victim], millis(700))),
            }
        }
        world.wait(8000);
        assert!(world.reached[probes::RarePath::RecordingCopied as usize] > 0);
        let second = (1..3).map(|rack| zone(&world, rack)).find(|it| it.contains(&left)).unwrap();
        assert_outlasts(world, &absent, &second, "outage");
    });
}

#[test]
fn the_status_warns_of_a_recording_with_one_copy_until_that_is_copied() {
    let (mut world, _) = outage_of_one_stripe();
    let is_warned =
        |it: &mut World| it.ask_status().warnings.iter().any(|it| it.contains("only one node"));
    assert!(!is_warned(&mut world));
    world.end_all(&recorders(&world)[..1], MachineState::PoweredOff);
    world.wait(2000);
    assert!(is_warned(&mut world));
    world.wait(4000);
    assert!(!is_warned(&mut world));
}

/// Hosts stop until the first zone is one short of a stripe, and the others have none to spare. Then any m fail.
#[test]
fn hosts_that_stop_one_by_one_beside_recordings_are_rebuilt_under_load() {
    play_seeds(0..6, |seed| {
        let (code, hosts, m) = [("4+2", 9, 2), ("6+3", 15, 3)][seed as usize % 2];
        let mut world = cluster(code, hosts, |it| {
            (it.layout.racks, it.layout.stripes, it.keeps_lanes) = (Some(3), 4, true);
        });
        world.rng = SimRng::new(seed);
        write_all_lanes(&mut world, "before");
        let mut zones = [0, 1, 2].map(|rack| zone(&world, rack));
        zones.iter_mut().for_each(|it| world.rng.shuffle(it));
        let mut absent = zones[0].split_off(m - 1);
        world.set_load_level(LoadLevel::Steady);
        world.end_all(&absent, MachineState::Stopped);
        world.wait(2000);
        for rack in [1, 2].repeat(m - 1) {
            absent.extend(zones[rack].pop());
            world.end_all(&absent[absent.len() - 1..], MachineState::Stopped);
            world.wait(7000);
        }
        let map = world.map();
        let is_rebuilt =
            |it: &cluster::Stripe| it.placed().filter(|it| it.1.whole).count() == 3 * m - 1;
        assert!(map.stripes.iter().all(is_rebuilt), "a recording has barred an heir");
        let mut living = world.nodes_except(&absent);
        world.rng.shuffle(&mut living);
        assert_outlasts(world, &absent, &living[..m], "before");
    });
}

#[test]
fn a_copy_whose_node_runs_out_of_room_is_made_elsewhere() {
    let (mut world, absent) = outage_of_one_stripe();
    let [lost, left] = recorders(&world);
    let target = |it: &World| {
        let map = it.map();
        map.stripes[0].planned_copies().next().map(|(copy, _)| NodeAddress::of(copy.node, &map))
    };
    world.end_all(&[lost], MachineState::PoweredOff);
    world.wait_until(|it| target(it).is_some());
    let full = target(&world).unwrap();
    world.inject(Fault::FillTmpfs(full, Some(Filler::Leaving(0))));
    world.wait(6000);
    assert_eq!(target(&world), None, "the copy still waits");
    let map = world.map();
    assert!(map.stripes[0].layer_copies().all(|it| NodeAddress::of(it.node, &map) != full));
    world.inject(Fault::FillTmpfs(full, None));
    let second = (1..3).map(|rack| zone(&world, rack)).find(|it| it.contains(&left)).unwrap();
    assert_outlasts(world, &absent, &second, "outage");
}

/// The copies that are made meanwhile are dropped again.
#[test]
fn a_long_pause_of_a_recorder_adds_no_layer() {
    let (mut world, absent) = outage_of_one_stripe();
    let [paused, other] = recorders(&world);
    world.inject(Fault::Pause(vec![paused], millis(6000)));
    world.wait(8000);
    assert!(world.reached[probes::RarePath::RecordingCopied as usize] > 0);
    assert!(is_recorded(&world.map()) && world.map().stripes[0].layers.len() == 2);
    write_all_lanes(&mut world, "later");
    assert_outlasts(world, &absent, &[other], "later");
}

/// Two hosts of one zone are away, and then a holder of each other zone. The recorders' hosts inherit from both.
fn heirs_on_both_recorders(world: &mut World, state: MachineState) -> Vec<ActorId> {
    let holders = world.holders(0..6);
    let holder_in = |world: &World, rack| {
        zone(world, rack).into_iter().find(|it| holders.contains(it)).unwrap()
    };
    let (mut absent, staying) = (zone(world, 0), holder_in(world, 0));
    absent.retain(|&it| it != staying);
    world.set_load_level(LoadLevel::Steady);
    world.end_all(&absent, state);
    world.wait_until(|it| it.map().stripes[0].recorders().count() == 2);
    for rack in [1, 2] {
        write_all_lanes(world, "early");
        absent.push(holder_in(world, rack));
        world.end_all(&absent[absent.len() - 1..], state);
        world.wait(8000);
    }
    assert_eq!(world.map().stripes[0].placed().filter(|(_, it)| it.whole).count(), 5);
    assert_all_lanes_have(world, "early");
    write_all_lanes(world, "outage");
    absent
}

#[test]
fn hosts_that_are_destroyed_one_by_one_are_rebuilt_beside_recordings() {
    for last in 0..5 {
        let mut world = in_three_zones(|_| ());
        let absent = heirs_on_both_recorders(&mut world, MachineState::PoweredOff);
        let last = world.nodes_except(&absent)[last];
        destroy(&mut world, last, false);
        assert_all_lanes_have(&mut world, "outage");
    }
}

#[test]
fn no_pair_of_hosts_takes_keys_with_it_after_heirs_on_both_recorders() {
    for pair in (0..5).combinations(2) {
        let mut world = in_three_zones(|_| ());
        let absent = heirs_on_both_recorders(&mut world, MachineState::Stopped);
        let living = world.nodes_except(&absent);
        assert_outlasts(world, &absent, &[living[pair[0]], living[pair[1]]], "outage");
    }
}

/// The first failure leaves the stripe under k places, so nothing can be decoded until the zone is back.
#[test]
#[should_panic(expected = "a stripe stays halted")]
fn known_bug_holders_that_fail_one_by_one_in_an_outage_are_not_rebuilt() {
    let (mut world, absent) = outage_of_one_stripe();
    let map = world.map();
    let places = map.stripes[0].placed().filter(|(_, it)| it.whole).map(|(place, _)| place);
    for holder in world.holders(places.take(3)) {
        destroy(&mut world, holder, true);
    }
    world.start_all(&absent);
    world.assert_heals();
}
