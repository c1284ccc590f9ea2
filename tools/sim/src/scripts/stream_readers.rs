//! Clients that wait in `XREAD $` while their stream's lane moves.

use super::{CONTROLLERS, cluster};
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

/// A cluster with a stream of one entry, its key, and a reader that has begun to wait for this long.
fn waiting_reader(protocol: &str, block_ms: &str) -> (World, String, DirectClient) {
    let mut world = cluster("3+2", 8, |_| {});
    world.stop_clients().unwrap();
    let key = world.key_at(0);
    add(&mut world, &key, "1-1");
    let reader = DirectClient::connect(&mut world, &key);
    reader.ask_briefly(&mut world, &["HELLO", protocol], millis(100));
    let request = ["XREAD", "BLOCK", block_ms, "STREAMS", &key, "$"];
    assert_eq!(reader.ask_briefly(&mut world, &request, millis(100)), "");
    (world, key, reader)
}

fn add(world: &mut World, key: &str, id: &str) {
    let writer = DirectClient::connect(world, key);
    assert!(writer.ask(world, &["XADD", key, id, "field", "value"]).contains(id));
}

fn drain_owner(world: &mut World) {
    let former = world.holder(0);
    world.begin_drain(former);
    world.wait_until(|it| it.holder(0) != former);
}

fn cut_off(world: &mut World, node: ActorId, ms: u64) {
    world.cut(&[node], &[&CONTROLLERS[..], &world.nodes_except(&[node])].concat(), ms);
}

#[track_caller]
fn assert_has_second_entry(reply: &str, start: &str) {
    assert!(reply.starts_with(start) && reply.contains("2-1") && !reply.contains("1-1"), "{reply}");
}

#[test]
fn a_blocked_xread_of_new_entries_skips_none_when_its_node_is_replaced() {
    for is_paused in [false, true] {
        let (world, key, reader) = &mut waiting_reader("2", "0");
        if is_paused {
            world.inject(Fault::Pause(vec![reader.owner], millis(2500)));
        } else {
            cut_off(world, reader.owner, 2500);
        }
        world.wait(2400);
        add(world, key, "2-1");
        world.wait(3000);
        assert_has_second_entry(&reader.take_replies(world), "*1");
    }
}

#[test]
fn a_blocked_xread_of_new_entries_follows_its_lane_through_moves_with_no_redirection() {
    for (protocol, start) in [("2", "*1"), ("3", "%1")] {
        let (world, key, reader) = &mut waiting_reader(protocol, "0");
        for _ in 0..2 {
            drain_owner(world);
            world.wait(5000);
        }
        add(world, key, "2-1");
        world.wait(100);
        assert_has_second_entry(&reader.take_replies(world), start);
        assert!(
            reader.ask(world, &["XREAD", "BLOCK", "0", "STREAMS", key, "$"]).starts_with("-MOVED")
        );
    }
}

#[test]
fn a_relayed_xread_keeps_its_timeout() {
    let (world, _, reader) = &mut waiting_reader("2", "30000");
    let began = world.network.now;
    drain_owner(world);
    // A node's clock may run fast or slow.
    world.run_until(began + millis(25_000)).unwrap();
    assert_eq!(reader.take_replies(world), "");
    world.wait(10_000);
    assert_eq!(reader.take_replies(world), "*-1\r\n");
}

#[test]
fn a_relayed_xread_outlasts_the_owner_that_had_it() {
    let (world, key, reader) = &mut waiting_reader("2", "0");
    drain_owner(world);
    world.wait(1500);
    world.end_all(&[world.holder(0)], MachineState::Stopped);
    world.wait(6000);
    add(world, key, "2-1");
    world.wait(100);
    assert_has_second_entry(&reader.take_replies(world), "*1");
}

#[test]
fn a_blocked_xread_of_the_last_entry_is_relayed_too() {
    let (world, key, _) = &mut waiting_reader("2", "0");
    let empty = format!("{{{key}}}:empty");
    let reader = DirectClient::connect(world, &empty);
    let request = ["XREAD", "BLOCK", "0", "STREAMS", &empty, "+"];
    assert_eq!(reader.ask_briefly(world, &request, millis(100)), "");
    world.begin_drain(reader.owner);
    world.wait(2000);
    add(world, &empty, "2-1");
    world.wait(100);
    assert_has_second_entry(&reader.take_replies(world), "*1");
}

/// Its library would follow `CLUSTERDOWN` or `MOVED` with a new `$`.
#[test]
fn a_reader_of_new_entries_at_a_node_that_stays_cut_off_is_told_where_to_read_on() {
    let (world, _, reader) = &mut waiting_reader("2", "0");
    cut_off(world, reader.owner, 20_000);
    world.wait(10_000);
    let reply = reader.take_replies(world);
    assert!(reply.starts_with("-UNCERTAIN") && reply.ends_with("read on from 1-1\r\n"), "{reply}");
}

const READ_FOR_EVER: [&str; 4] = ["XREAD", "BLOCK", "0", "STREAMS"];

fn read_new_entries(world: &mut World, node: ActorId, key: &str, wait_ms: u64) -> String {
    let request = [&READ_FOR_EVER[..], &[key, "$"]].concat();
    DirectClient::connect_to(world, node).ask_briefly(world, &request, millis(wait_ms))
}

#[test]
fn a_blocked_xread_of_new_entries_skips_none_when_its_node_is_stopped() {
    // Five hosts leave none spare, so the node stops with its lane.
    for hosts in [8, 5] {
        let world = &mut cluster("3+2", hosts, |it| it.keeps_lanes = true);
        world.stop_clients().unwrap();
        let key = &world.key_at(0);
        add(world, key, "1-1");
        let reader = DirectClient::connect(world, key);
        reader.ask_briefly(world, &[&READ_FOR_EVER[..], &[key, "$"]].concat(), millis(100));
        world.terminate(reader.owner);
        world.await_end(reader.owner);
        // A node with no heir redirects to the stripe's next holder.
        let next = world.holder(u8::from(hosts == 5));
        world.start_all(&[reader.owner]);
        world.wait(1000);
        assert!(hosts == 5 || reader.take_replies(world).starts_with("-MOVED"));

        add(world, key, "2-1");
        assert_has_second_entry(&read_new_entries(world, next, key, 300), "*1");
        assert!(!read_new_entries(world, next, key, 300).contains("2-1"), "a place is used once");
    }
}

fn readers_at_a_node_that_keeps_its_lanes(count: usize) -> (World, String) {
    let mut world = cluster("3+2", 8, |it| it.keeps_lanes = true);
    world.stop_clients().unwrap();
    let (key, owner) = (world.key_at(0), world.holder(0));
    add(&mut world, &key, "1-1");
    (0..count).for_each(|_| assert_eq!(read_new_entries(&mut world, owner, &key, 100), ""));
    (world, key)
}

#[test]
fn a_readers_place_follows_a_handover_that_its_node_had_given_up_on() {
    let mut late_handovers = 0;
    // The controllers pause at each moment at which they may have decided on the handover.
    for sixteenths in 480..600 {
        let (world, key) = &mut readers_at_a_node_that_keeps_its_lanes(1);
        let former = world.holder(0);
        world.terminate(former);
        world.run_until(world.network.now + millis(sixteenths) / 16).unwrap();
        world.inject(Fault::Pause(CONTROLLERS.to_vec(), millis(550)));
        world.wait(540);
        let is_late = world.holder(0) == former;
        world.wait(160);
        if is_late && world.holder(0) != former {
            late_handovers += 1;
            add(world, key, "2-1");
            assert_has_second_entry(&read_new_entries(world, world.holder(0), key, 100), "*1");
        }
    }
    assert!(late_handovers > 0);
}

#[test]
#[should_panic(expected = "the reader has skipped the entry")]
fn limit_a_reader_skips_an_entry_if_its_next_node_is_stopped_before_it_comes() {
    let (world, key) = &mut readers_at_a_node_that_keeps_its_lanes(1);
    for _ in 0..2 {
        world.terminate(world.holder(0));
        world.wait(200);
    }
    add(world, key, "2-1");
    let reply = read_new_entries(world, world.holder(0), key, 100);
    assert!(reply.contains("2-1"), "the reader has skipped the entry");
}

#[test]
fn a_quick_reader_does_not_take_the_place_of_its_twin_as_well() {
    for does_twin_come in [true, false] {
        let (world, key) = &mut readers_at_a_node_that_keeps_its_lanes(2);
        world.terminate(world.holder(0));
        world.wait(500);
        add(world, key, "2-1");
        let (quick, request) =
            (DirectClient::connect(world, key), [&READ_FOR_EVER[..], &[key, "$"]].concat());
        let mut reply = quick.ask_briefly(world, &request, millis(100));
        if does_twin_come {
            assert_eq!(reply, "");
            assert_has_second_entry(&read_new_entries(world, quick.owner, key, 100), "*1");
        }
        world.wait(500);
        reply += &quick.take_replies(world);
        assert_has_second_entry(&reply, "*1");
        assert_eq!(quick.ask(world, &request), "");
    }
}

#[test]
fn a_reader_that_has_just_blocked_behind_an_unsaved_write_keeps_its_place_in_a_stop() {
    let world = &mut cluster("3+2", 8, |it| it.keeps_lanes = true);
    world.stop_clients().unwrap();
    let key = &world.key_at(0);
    let reader = DirectClient::connect(world, key);
    add(world, key, "0-1");
    world.terminate(reader.owner);
    world.wait(20);
    let requests =
        [vec!["XADD", key, "1-1", "field", "value"], [&READ_FOR_EVER[..], &[key, "$"]].concat()];
    reader.send_pipeline(world, requests.into_iter());
    world.wait(500);
    assert!(reader.take_replies(world).contains("1-1\r\n-MOVED"));
    add(world, key, "2-1");
    assert_has_second_entry(&read_new_entries(world, world.holder(0), key, 100), "*1");
}

#[test]
fn readers_that_have_just_blocked_behind_unsaved_writes_keep_their_places_in_a_drain() {
    let (world, tag, _) = &mut waiting_reader("2", "0");
    let (former, mut readers) = (world.holder(0), Vec::new());
    world.begin_drain(former);
    while world.holder(0) == former {
        let key = format!("{{{tag}}}:{}", readers.len());
        let reader = DirectClient::connect_to(world, former);
        let requests = [
            vec!["XADD", &key, "1-1", "field", "value"],
            [&READ_FOR_EVER[..], &[&key, "$"]].concat(),
        ];
        reader.send_pipeline(world, requests.into_iter());
        world.wait(10);
        readers.push(reader);
    }
    world.wait(500);
    let replies = Vec::from_iter(readers.into_iter().map(|it| it.take_replies(world)));
    assert_eq!(replies[0], "$3\r\n1-1\r\n");
    assert!(!replies.iter().any(|it| it.contains("1-1\r\n-")), "{replies:?}");
}

#[test]
#[should_panic(expected = "the reader has skipped the entry")]
fn limit_a_blocked_xread_of_new_entries_skips_one_when_its_node_dies() {
    let (world, key, reader) = &mut waiting_reader("2", "0");
    world.end_all(&[reader.owner], MachineState::Stopped);
    world.wait(2000);
    add(world, key, "2-1");
    // The reader's library connects again, within the same call of its program.
    let again = DirectClient::connect(world, key);
    let reply =
        again.ask_briefly(world, &["XREAD", "BLOCK", "0", "STREAMS", key, "$"], millis(100));
    assert!(reply.contains("2-1"), "the reader has skipped the entry");
}
