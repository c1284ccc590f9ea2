//! Keys that expire while their lane can save nothing, or while clocks are wrong.

use super::{CONTROLLERS, cluster};
use crate::actor::{ActorId, NodeAddress};
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::{millis, unix_ms};
use crate::world::World;

/// With a parity away and no spare host, a key is called expired while all clocks are a minute fast. Returns
/// whether it is still gone at a stand-in, and after every node has been restarted.
fn an_expired_key_stays_gone() -> bool {
    let mut world = cluster("4+2", 6, |it| {
        it.keeps_lanes = true;
        it.skew = millis(0);
        it.keys = 1;
    });
    let is_gone = |world: &mut World| {
        DirectClient::connect(world, "session").ask(world, &["EXISTS", "session"]) == ":0\r\n"
    };
    let client = DirectClient::connect(&mut world, "session");
    assert_eq!(client.ask(&mut world, &["SET", "session", "x", "EX", "50"]), "+OK\r\n");
    let ActorId::Node(owner) = client.owner else { unreachable!() };
    let parity = world.holder(5);
    world.inject(Fault::End(parity, MachineState::Stopped));
    world.wait(2000);
    assert!(world.map().stripes[0].is_provisional(5));
    world.processes.nodes.get_mut(&owner).unwrap().clock.skew_us = 3_600_000_000;
    assert!(!is_gone(&mut world), "one wrong clock raises no floor");
    world.processes.nodes.values_mut().for_each(|it| it.clock.skew_us = 60_000_000);
    assert!(is_gone(&mut world));
    world.processes.nodes.values_mut().for_each(|it| it.clock.skew_us = 0);

    world.inject(Fault::End(ActorId::Node(owner), MachineState::Stopped));
    world.wait(2000);
    let is_gone_at_stand_in = is_gone(&mut world);
    let nodes = Vec::from_iter((0..6).map(|it| ActorId::Node(NodeAddress(it))));
    nodes.iter().for_each(|&it| world.inject(Fault::End(it, MachineState::Stopped)));
    nodes.iter().for_each(|&it| world.inject(Fault::Start(it)));
    world.wait(4000);
    is_gone_at_stand_in && is_gone(&mut world)
}

#[test]
fn a_key_that_expired_with_no_write_stays_gone_under_slower_clocks() {
    assert!(an_expired_key_stays_gone());
    probes::plant_bug(Some(probes::Rule::ObeyFloor));
    assert!(!an_expired_key_stays_gone());
}

/// Every clock is an hour fast for a moment, while a lane can save nothing. Its floor is then in the future.
/// That hides the keys that were there, and must expire none that is written later (journal/309).
#[test]
fn a_floor_from_fast_clocks_expires_no_key_that_is_written_once_they_are_right() {
    for wait_ms in [0, 10_000] {
        let mut world = cluster("4+2", 6, |it| {
            it.keeps_lanes = true;
            it.skew = millis(0);
            it.keys = 1;
        });
        let ask = |world: &mut World, request: &str| {
            DirectClient::connect(world, "s").ask(world, &Vec::from_iter(request.split(' ')))
        };
        let old_keys = Vec::from_iter((0..20).map(|it| format!("{{s}}{it}")));
        for key in &old_keys {
            assert_eq!(ask(&mut world, &format!("SET {key} x EX 600")), "+OK\r\n");
        }
        let count_old = format!("EXISTS {}", old_keys.join(" "));
        let in_ten_minutes = ask(&mut world, "PEXPIRETIME {s}0");
        let in_ten_minutes = in_ten_minutes.trim_matches([':', '\r', '\n']);
        let (owner, parity) = (DirectClient::connect(&mut world, "s").owner, world.holder(5));
        world.inject(Fault::End(parity, MachineState::Stopped));
        world.wait(2000);
        world.processes.nodes.values_mut().for_each(|it| it.clock.skew_us = 3_600_000_000);
        assert_eq!(ask(&mut world, &count_old), ":0\r\n");
        world.processes.nodes.values_mut().for_each(|it| it.clock.skew_us = 0);
        world.inject(Fault::Start(parity));
        world.wait(wait_ms);

        let writes = [
            format!("SET {{s}}absolute y PXAT {in_ten_minutes}"),
            "SET {s}relative y EX 600".into(),
            "HSETEX {s}fields EX 600 FIELDS 1 name y".into(),
        ];
        for write in writes {
            let is_saved = (0..50).any(|_| {
                world.wait(100);
                ask(&mut world, &write).starts_with(['+', ':'])
            });
            assert!(is_saved, "{write} is refused for good");
        }
        for fault in [Fault::End(owner, MachineState::Stopped), Fault::Start(owner)] {
            let reply = ask(&mut world, "EXISTS {s}absolute {s}relative {s}fields");
            assert_eq!(reply, ":3\r\n", "a saved key expired an hour early");
            assert_eq!(ask(&mut world, &count_old), ":0\r\n", "an expired key came back");
            world.inject(fault);
            world.wait(2000);
        }
    }
}

/// The clocks are right again well before the lane can save a deletion.
#[test]
fn a_floor_is_released_only_once_the_last_key_that_it_hides_is_deleted() {
    let mut world = cluster("4+2", 6, |it| {
        it.keeps_lanes = true;
        it.skew = millis(0);
        it.keys = 1;
    });
    world.stop_clients().unwrap();
    // A stall of the node has a request rolled back, which shows nothing of the keys.
    let ask = |world: &mut World, request: &str| {
        let words = Vec::from_iter(request.split(' '));
        let mut replies = (0..5).map(|_| DirectClient::connect(world, "s").ask(world, &words));
        replies.find(|it| !it.contains("ms of CPU time")).expect("every try is rolled back")
    };
    assert_eq!(ask(&mut world, "SET {s}:0 x"), "+OK\r\n");
    let hidden = Vec::from_iter((0..10).map(|it| format!("{{s}}{it}")));
    for key in &hidden {
        assert_eq!(ask(&mut world, &format!("SET {key} x EX 600")), "+OK\r\n");
    }
    let count_hidden = format!("EXISTS {}", hidden.join(" "));
    let parity = world.holder(5);
    world.inject(Fault::End(parity, MachineState::Stopped));
    world.wait(2000);
    world.processes.nodes.values_mut().for_each(|it| it.clock.skew_us = 3_600_000_000);
    assert_eq!(ask(&mut world, &count_hidden), ":0\r\n");
    world.processes.nodes.values_mut().for_each(|it| it.clock.skew_us = 0);
    world.wait(2000);
    assert_eq!(ask(&mut world, &count_hidden), ":0\r\n", "an expired key came back");
    world.inject(Fault::Start(parity));

    // Such a write is saved only after the release.
    let is_released = (0..50).any(|_| {
        world.wait(100);
        ask(&mut world, "EXPIRE {s}:0 600") == ":1\r\n"
    });
    assert!(is_released);
    assert_eq!(ask(&mut world, &count_hidden), ":0\r\n", "an expired key came back");
    assert_eq!(ask(&mut world, "EXISTS {s}:0"), ":1\r\n");
}

/// The controller and a parity have died. Returns the answers to `reads`, made `wait_ms` after a field of a
/// hash and a string have expired, and just after the `last` request that the lane can run.
fn reads_with_no_controller(last: &[&str], wait_ms: u64, reads: &[&[&str]]) -> Vec<String> {
    let mut world = cluster("4+2", 8, |it| {
        it.controllers = 1;
        it.skew = millis(0);
        it.keys = 1;
    });
    let client = DirectClient::connect(&mut world, "{a}");
    client.ask(&mut world, &["HSET", "{a}hash", "brief", "x", "lasting", "y"]);
    client.ask(&mut world, &["HPEXPIRE", "{a}hash", "3000", "FIELDS", "1", "brief"]);
    client.ask(&mut world, &["SET", "{a}string", "z", "PX", "2500"]);
    world.inject(Fault::End(ActorId::Controller(0), MachineState::Stopped));
    world.inject(Fault::End(world.holder(5), MachineState::PoweredOff));
    DirectClient::connect(&mut world, "{a}").send_and_forget(&mut world, last);
    world.wait(2100 + wait_ms);
    reads.iter().map(|read| client.ask(&mut world, read)).collect()
}

#[test]
fn expired_keys_and_fields_are_read_with_no_controller_beside_a_dead_parity() {
    let reads: [&[&str]; 3] =
        [&["HGET", "{a}hash", "lasting"], &["HLEN", "{a}hash"], &["EXISTS", "{a}string"]];
    let answers = reads_with_no_controller(&["SET", "{a}other", "1"], 0, &reads);
    assert_eq!(answers, ["$1\r\ny\r\n", ":1\r\n", ":0\r\n"]);
}

#[test]
fn a_key_with_an_unsaved_write_is_called_expired_only_once_that_is_retracted() {
    let (last, read) = (["PERSIST", "{a}string"], ["EXISTS", "{a}string"]);
    assert_eq!(reads_with_no_controller(&last, 0, &[&read]), [""]);
    assert_eq!(reads_with_no_controller(&last, 1500, &[&read]), [":0\r\n"]);
}

/// By then such a write has nothing to store, so no parity can fence it (`journal/1608`).
#[test]
fn a_write_whose_expiry_passes_while_it_waits_is_confirmed_only_by_the_lanes_owner() {
    for (is_restore, is_replaced) in [(false, true), (true, true), (false, false), (true, false)] {
        let mut world = cluster("4+2", 8, |it| it.skew = millis(0));
        world.stop_clients().unwrap();
        let client = DirectClient::connect(&mut world, "k");
        assert_eq!(client.ask(&mut world, &["SET", "{k}model", "v"]), "+OK\r\n");
        // This also renews the lease.
        client.send_and_forget(&mut world, &["DUMP", "{k}model"]);
        world.wait(5);
        let mut dump = Vec::new();
        world.network.read(client.socket, &mut dump);
        let payload = &dump[dump.iter().position(|&it| it == b'\n').unwrap() + 1..dump.len() - 2];

        let others = [&world.nodes_except(&[client.owner])[..], &CONTROLLERS].concat();
        if !is_replaced {
            world.end_all(&CONTROLLERS, MachineState::Stopped);
        }
        let outage = millis(if is_replaced { 5000 } else { 600 });
        world.inject(Fault::Reject(vec![client.owner], others, outage));
        world.wait(10);
        let expiry = unix_ms(world.network.now + millis(300)).to_string();
        let request: Vec<&[u8]> = match is_restore {
            true => vec![b"RESTORE", b"k", expiry.as_bytes(), payload, b"REPLACE", b"ABSTTL"],
            false => vec![b"HSETEX", b"k", b"PXAT", expiry.as_bytes(), b"FIELDS", b"1", b"f", b"v"],
        };
        client.send_pipeline(&mut world, [request].into_iter());
        world.wait(2000);
        let reply = client.take_replies(&mut world);
        let success = if is_restore { "+OK" } else { ":1" };
        assert!(reply.starts_with(if is_replaced { "-CLUSTERDOWN" } else { success }), "{reply}");
    }
}
