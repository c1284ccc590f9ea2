//! Clients that wait in blocking commands, while their lane moves, their node fails, or they go.

use super::cluster;
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

/// A quiet cluster, and a key of its first lane.
fn quiet_cluster() -> (World, String) {
    let mut world = cluster("3+2", 7, |it| {
        it.keeps_lanes = true;
        it.network.latency = millis(1);
    });
    world.stop_clients().unwrap();
    let key = world.key_at(0);
    (world, key)
}

/// Sends a request, and returns what has come well before a waiter would look at its keys of its own accord.
fn ask(world: &mut World, client: DirectClient, line: &str) -> String {
    client.ask_briefly(world, &Vec::from_iter(line.split(' ')), millis(40))
}

fn blocked_in(world: &mut World, key: &str, line: &str) -> DirectClient {
    let client = DirectClient::connect(world, key);
    assert_eq!(ask(world, client, line), "");
    client
}

fn ask_owner(world: &mut World, key: &str, line: &str) -> String {
    let client = DirectClient::connect(world, key);
    ask(world, client, line)
}

#[test]
fn waiters_are_served_at_once_and_in_order_however_long_they_have_waited() {
    let (mut world, key) = quiet_cluster();
    let waiters = [(); 4].map(|()| blocked_in(&mut world, &key, &format!("BLPOP {key} 0")));
    world.wait(7300);
    // The pusher's own pop is right behind its push, and must not get ahead of those who waited.
    let pusher = DirectClient::connect(&mut world, &key);
    let pipeline = [format!("RPUSH {key} job0 job1 job2"), format!("BLPOP {key} 0")];
    let pipeline = pipeline.iter().map(|line| line.split(' ').map(String::from).collect());
    pusher.exchange(&mut world, pipeline, ":3", 1);
    world.wait(10);
    for (job, waiter) in waiters[..3].iter().enumerate() {
        assert!(waiter.take_replies(&mut world).ends_with(&format!("job{job}\r\n")));
    }
    ask_owner(&mut world, &key, &format!("RPUSH {key} job3 job4"));
    assert!(waiters[3].take_replies(&mut world).ends_with("job3\r\n"));
    assert!(pusher.take_replies(&mut world).ends_with("job4\r\n"));
}

#[test]
fn a_wait_ends_on_time_and_the_requests_behind_it_then_run() {
    let (mut world, key) = quiet_cluster();
    let waiter = blocked_in(&mut world, &key, &format!("BZPOPMIN {key} 0.4"));
    assert_eq!(waiter.ask_briefly(&mut world, &["PING"], millis(250)), "");
    world.wait(200);
    assert_eq!(waiter.take_replies(&mut world), "*-1\r\n+PONG\r\n");
}

#[test]
fn every_reader_of_a_stream_gets_an_entry_and_one_consumer_of_each_group() {
    let (mut world, key) = quiet_cluster();
    for group in ["g", "h"] {
        ask_owner(&mut world, &key, &format!("XGROUP CREATE {key} {group} $ MKSTREAM"));
    }
    let readers =
        [(); 2].map(|()| blocked_in(&mut world, &key, &format!("XREAD BLOCK 0 STREAMS {key} $")));
    let [first, second, other] = ["g a", "g b", "h a"].map(|it| {
        blocked_in(&mut world, &key, &format!("XREADGROUP GROUP {it} BLOCK 0 STREAMS {key} >"))
    });
    ask_owner(&mut world, &key, &format!("XADD {key} * winner ada"));
    for client in readers.into_iter().chain([first, other]) {
        assert!(client.take_replies(&mut world).ends_with("ada\r\n"));
    }
    assert_eq!(second.take_replies(&mut world), "");
    ask_owner(&mut world, &key, &format!("DEL {key}"));
    assert!(second.take_replies(&mut world).starts_with("-NOGROUP"));
}

#[test]
fn a_pop_is_answered_only_once_it_is_saved() {
    let (mut world, key) = quiet_cluster();
    let waiter = blocked_in(&mut world, &key, &format!("BLPOP {key} 0"));
    let pusher = DirectClient::connect(&mut world, &key);
    world.cut(&[world.holder(0)], &[world.holder(4)], 60);
    assert_eq!(ask(&mut world, pusher, &format!("RPUSH {key} job")), "");
    assert_eq!(waiter.take_replies(&mut world), "");
    world.wait(400);
    assert!(waiter.take_replies(&mut world).ends_with("job\r\n"));
}

#[test]
fn nothing_is_taken_for_a_client_that_has_gone() {
    let (mut world, key) = quiet_cluster();
    let [gone, present] = [(); 2].map(|()| blocked_in(&mut world, &key, &format!("BLPOP {key} 0")));
    // The node finds the hangup and the push in one turn.
    let pusher = DirectClient::connect(&mut world, &key);
    world.inject(Fault::Pause(vec![world.holder(0)], millis(20)));
    pusher.send_and_forget(&mut world, &["RPUSH", &key, "job0", "job1"]);
    gone.hang_up(&mut world);
    world.wait(100);
    assert!(present.take_replies(&mut world).ends_with("job0\r\n"));
    assert_eq!(ask_owner(&mut world, &key, &format!("LLEN {key}")), ":1\r\n");
}

#[test]
fn a_waiter_is_sent_after_its_lane_in_a_move_and_in_a_planned_stop() {
    for is_stop in [false, true] {
        let (mut world, key) = quiet_cluster();
        let waiter = blocked_in(&mut world, &key, &format!("BRPOP {key} 0"));
        match waiter.owner {
            ActorId::Node(address) if is_stop => world.inject(Fault::Terminate(address)),
            node => world.begin_drain(node),
        }
        world.wait_until(|it| it.holder(0) != waiter.owner);
        world.wait(100);
        let heir = world.holder(0).address(crate::actor::PortKind::Client);
        let reply = waiter.take_replies(&mut world);
        assert!(reply.starts_with("-MOVED") && reply.contains(&heir), "{reply}");
    }
}

#[test]
fn a_waiter_at_a_node_that_is_cut_off_is_told_to_look_elsewhere() {
    let (mut world, key) = quiet_cluster();
    let waiter = blocked_in(&mut world, &key, &format!("BLPOP {key} 0"));
    let others = [&world.nodes_except(&[waiter.owner])[..], &super::CONTROLLERS].concat();
    world.cut(&[waiter.owner], &others, 8000);
    world.wait(4500);
    let reply = waiter.take_replies(&mut world);
    assert!(reply.starts_with("-CLUSTERDOWN"), "{reply}");
}

#[test]
fn a_waiter_notices_nothing_of_the_death_of_a_parity() {
    let (mut world, key) = quiet_cluster();
    let waiter = blocked_in(&mut world, &key, &format!("BLPOP {key} 0"));
    world.kill(&[4]);
    world.await_recovery().unwrap();
    ask_owner(&mut world, &key, &format!("RPUSH {key} job"));
    assert!(waiter.take_replies(&mut world).ends_with("job\r\n"));
}

#[test]
fn a_crowd_of_waiters_with_requests_behind_them_is_no_overload() {
    let (mut world, key) = quiet_cluster();
    let waiters = Vec::from_iter((0..100).map(|_| DirectClient::connect(&mut world, &key)));
    for waiter in &waiters {
        (0..20).for_each(|_| waiter.send_and_forget(&mut world, &["BLPOP", &key, "0"]));
    }
    let reader = DirectClient::connect(&mut world, &key);
    for _ in 0..100 {
        reader.exchange(&mut world, (0..50).map(|_| vec!["LLEN".into(), key.clone()]), ":0", 50);
        world.wait(30);
    }
    assert!(waiters.iter().all(|waiter| waiter.take_replies(&mut world).is_empty()));
    assert!(ask(&mut world, reader, "INFO clients").contains("blocked_clients:100\r"));
}

/// With no controller, the owner retracts the write that a dead parity keeps from being saved.
#[test]
fn a_reader_keeps_no_place_that_it_took_from_a_write_which_was_never_saved() {
    for unsaved in ["XADD s 9-0 lost write", "DEL s"] {
        let mut world = cluster("4+2", 8, |it| it.controllers = 1);
        world.stop_clients().unwrap();
        ask_owner(&mut world, "s", "XADD s 1-0 old entry");
        world.inject(Fault::End(ActorId::Controller(0), MachineState::Stopped));
        world.inject(Fault::End(world.holder(5), MachineState::PoweredOff));
        assert_eq!(ask_owner(&mut world, "s", unsaved), "");
        let reader = blocked_in(&mut world, "s", "XREAD BLOCK 0 STREAMS s $");
        world.wait(5000);
        world.inject(Fault::Start(ActorId::Controller(0)));
        world.await_recovery().unwrap();

        assert_eq!(reader.take_replies(&mut world), "");
        assert_eq!(ask_owner(&mut world, "s", "XADD s 2-0 winner ada"), "$3\r\n2-0\r\n");
        assert!(reader.take_replies(&mut world).ends_with("ada\r\n"));
    }
}
