//! An operator's settings and monitors, through faults.

use cluster::timeouts::REQUEST_HOLD_TIMEOUT;

use super::{CONTROLLERS, cluster};
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::millis;

#[test]
fn a_timeout_that_was_set_at_a_dead_node_holds_at_its_heir_with_no_controller() {
    let mut world = cluster("3+2", 6, |_| {});
    let key = world.key_at(0);
    let operator = DirectClient::connect(&mut world, &key);
    assert_eq!(operator.ask(&mut world, &["CONFIG", "SET", "timeout", "2"]), "+OK\r\n");
    world.kill(&[0]);
    world.wait(5000);
    world.end_all(&CONTROLLERS, MachineState::Stopped);
    let [idle, talker] = [(); 2].map(|()| DirectClient::connect(&mut world, &key));
    for _ in 0..10 {
        assert_eq!(talker.ask(&mut world, &["PING"]), "+PONG\r\n");
    }
    assert_eq!(idle.take_replies_if_open(&mut world), None);

    talker.send_and_forget(&mut world, &["CONFIG", "SET", "timeout", "0"]);
    world.run_until(world.network.now + REQUEST_HOLD_TIMEOUT + millis(500)).unwrap();
    assert!(talker.take_replies(&mut world).starts_with("-TRYAGAIN no controller"));
}

#[test]
fn a_node_that_has_been_paused_does_not_take_its_clients_for_idle() {
    let mut world = cluster("3+2", 6, |_| {});
    let key = world.key_at(0);
    let client = DirectClient::connect(&mut world, &key);
    assert_eq!(client.ask(&mut world, &["CONFIG", "SET", "timeout", "4"]), "+OK\r\n");
    world.wait(1000);
    world.inject(Fault::Pause(vec![client.owner], millis(6000)));
    world.wait(6500);
    assert_eq!(client.ask(&mut world, &["PING"]), "+PONG\r\n");
}

#[test]
fn a_write_that_waits_through_a_failover_is_shown_once_and_its_client_is_listed_at_its_gateway() {
    let mut world = cluster("3+2", 6, |_| {});
    world.add_gateway();
    let key = format!("{{{}}}count", world.key_at(0));
    let client = DirectClient::connect_to(&mut world, ActorId::GATEWAY);
    assert_eq!(client.ask(&mut world, &["CLIENT", "SETNAME", "shop"]), "+OK\r\n");
    let nodes = world.nodes_except(&[world.holder(0)]);
    let monitors =
        Vec::from_iter(nodes.into_iter().map(|it| DirectClient::connect_to(&mut world, it)));
    monitors.iter().for_each(|monitor| monitor.send_and_forget(&mut world, &["MONITOR"]));
    world.wait(100);
    world.kill(&[0]);
    client.send_and_forget(&mut world, &["INCR", &key]);
    world.wait(3000);
    assert_eq!(client.take_replies(&mut world), ":1\r\n");
    let lines = String::from_iter(monitors.iter().map(|it| it.take_replies(&mut world)));
    assert_eq!(lines.matches(r#""INCR""#).count(), 1, "{lines}");
    let list = client.ask(&mut world, &["CLIENT", "LIST", "NAME", "shop"]);
    assert!(list.contains(" tot-cmds=3\n"), "{list}");
}
