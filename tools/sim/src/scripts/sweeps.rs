//! `CLUSTERSCAN` and a flush of the cluster, while lanes move and nodes fail.

use cluster::RestoreJob;
use controller::AdminRequest;
use resp::RespReply;

use super::cluster;
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

const KEYS_PER_LANE: usize = 60;

/// What happens to the holder of a place.
#[derive(Clone, Copy, Debug)]
enum Event {
    Death,
    Restart,
    Pause,
    Drain,
    /// Nothing happens to the holder, but the controller is restarted.
    NewController,
}

const EVENTS: [Event; 5] =
    [Event::Death, Event::Restart, Event::Pause, Event::Drain, Event::NewController];

fn filled_cluster(hosts: usize) -> World {
    let mut world = cluster("4+2", hosts, |it| {
        it.keeps_lanes = true;
        it.controllers = 1;
        it.network.latency = millis(1);
    });
    world.stop_clients().unwrap();
    DirectClient::fill_every_lane(&mut world, KEYS_PER_LANE, "old");
    world
}

fn strike(world: &mut World, event: Event, place: u8) {
    let victim = match event {
        Event::NewController => ActorId::Controller(0),
        _ => world.holder(place),
    };
    match event {
        Event::Death => world.inject(Fault::End(victim, MachineState::Stopped)),
        Event::Restart | Event::NewController => {
            world.inject(Fault::End(victim, MachineState::Stopped));
            world.inject(Fault::Start(victim));
        }
        Event::Pause => world.inject(Fault::Pause(vec![victim], millis(2000))),
        Event::Drain => {
            let map = world.map();
            let node = map.stripes[0].places[usize::from(place)].unwrap().node;
            let address = map.members[&node].profile.client_address.clone();
            world.inject(Fault::AdminRequest(AdminRequest::Drain { address }));
        }
    }
}

/// Scans the keys that `filled_cluster` has set, and tries again after any error. Calls `meanwhile` with
/// the number of each request before it is sent.
fn scan(world: &mut World, mut meanwhile: impl FnMut(&mut World, usize)) -> Vec<String> {
    let text = |reply: &RespReply| String::from_utf8(reply.as_bytes().unwrap().into()).unwrap();
    let (mut cursor, mut keys) = ("0".to_owned(), Vec::new());
    for request in 0..500 {
        meanwhile(world, request);
        let words = ["CLUSTERSCAN", &cursor, "MATCH", "{[0-9]*}[0-9]*"];
        let reply = DirectClient::connect(world, &cursor).ask_briefly(world, &words, millis(30));
        let Ok(Some((RespReply::Array(parts), _))) = RespReply::parse(reply.as_bytes()) else {
            continue;
        };
        keys.extend(parts[1].as_array().unwrap().iter().map(text));
        cursor = text(&parts[0]);
        if cursor == "0" {
            keys.sort();
            return keys;
        }
    }
    panic!("the scan never gets past {cursor}");
}

/// On six hosts the dead owner's lane goes to a stand-in, and on seven to an heir.
#[test]
fn clusterscan_returns_every_key_once_whatever_happens_to_the_lane_that_it_is_reading() {
    for (hosts, event) in [6, 7].into_iter().flat_map(|hosts| EVENTS.map(|it| (hosts, it))) {
        for moment in 0..5 {
            let mut world = filled_cluster(hosts);
            let tags = DirectClient::tag_of_every_lane(&world);
            let keys_of = |tag| (0..KEYS_PER_LANE).map(move |number| format!("{tag}{number}"));
            let mut expected = Vec::from_iter(tags.iter().flat_map(keys_of));
            expected.sort();
            let place = world.map().slots[0].lane.place;
            let found = scan(&mut world, |world, request| {
                if request == moment {
                    strike(world, event, place);
                }
            });
            assert_eq!(found, expected, "{event:?} on {hosts} hosts, before request {moment}");
        }
    }
}

fn job(world: &World) -> RestoreJob {
    world.map().settings.restore.clone().unwrap()
}

/// Flushes, with an event so long after the start, and returns the job once it has opened every lane.
fn flush(world: &mut World, (event, place): (Event, u8), delay_ms: u64) -> RestoreJob {
    world.repeat_admin_request(&AdminRequest::Flush { id: 1 }).unwrap();
    world.wait(delay_ms);
    strike(world, event, place);
    let is_over = |world: &mut World| {
        job(world).closed.is_empty().then_some(()).ok_or("lanes stay closed".into())
    };
    world.run_to(millis(10_000), is_over).unwrap();
    job(world)
}

#[test]
fn a_flush_deletes_every_earlier_key_and_no_later_one_whatever_moves_or_dies() {
    for (place, event) in [0, 4].into_iter().flat_map(|place| EVENTS.map(|it| (place, it))) {
        for delay_ms in [0, 2, 4, 6, 8, 12, 50, 110] {
            let mut world = filled_cluster(7);
            let history = format!("{event:?} at place {place}, after {delay_ms} ms");
            assert!(flush(&mut world, (event, place), delay_ms).cancelled.is_empty(), "{history}");
            assert_eq!(scan(&mut world, |_, _| {}), [""; 0], "{history}");
            world.wait(1000);
            DirectClient::fill_every_lane(&mut world, 1, "new");
            world.wait(2000);
            world.await_recovery().unwrap();
            assert_eq!(scan(&mut world, |_, _| {}).len(), 4, "{history}");
        }
    }
}

#[test]
fn a_flush_opens_and_names_the_lanes_that_a_death_keeps_it_from_writing() {
    for (place, unflushed_lanes) in [(0, 1), (4, 4)] {
        let mut world = filled_cluster(6);
        strike(&mut world, Event::Pause, place);
        let job = flush(&mut world, (Event::Death, place), 0);
        assert_eq!(job.cancelled.iter().count(), unflushed_lanes);
        let keys = scan(&mut world, |_, _| {});
        assert_eq!(keys.len(), unflushed_lanes * KEYS_PER_LANE);
        let lane_of = |key: &String| world.map().lane_of(commands::slot_of(key.as_bytes()));
        assert!(keys.iter().all(|key| job.cancelled.contains(lane_of(key))));
    }
}

#[test]
fn a_flush_that_is_held_up_can_be_ended_with_no_help_from_the_owners() {
    let mut world = filled_cluster(6);
    world.inject(Fault::Pause(vec![world.holder(4)], millis(200)));
    world.repeat_admin_request(&AdminRequest::Flush { id: 1 }).unwrap();
    assert_eq!(job(&world).closed.iter().count(), 4);
    world.repeat_admin_request(&AdminRequest::EndRestore { id: 1 }).unwrap();
    assert_eq!(world.map().settings.restore, None);
    world.wait(300);
    DirectClient::fill_every_lane(&mut world, KEYS_PER_LANE, "new");
    world.wait(2000);
    assert_eq!(scan(&mut world, |_, _| {}).len(), 4 * KEYS_PER_LANE);
}

#[test]
fn a_flush_has_a_tracking_client_drop_its_cache() {
    let mut world = filled_cluster(6);
    let client = DirectClient::connect(&mut world, "{0}0");
    client.ask(&mut world, &["HELLO", "3"]);
    client.ask(&mut world, &["CLIENT", "TRACKING", "ON"]);
    assert_eq!(client.ask(&mut world, &["GET", "{0}0"]), "$3\r\nold\r\n");
    world.repeat_admin_request(&AdminRequest::Flush { id: 1 }).unwrap();
    world.wait(500);
    assert_eq!(
        client.ask_briefly(&mut world, &["GET", "{0}0"], millis(100)),
        ">2\r\n$10\r\ninvalidate\r\n_\r\n_\r\n"
    );
}
