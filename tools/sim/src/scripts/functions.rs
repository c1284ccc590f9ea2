//! Libraries of functions, through faults.

use cluster::timeouts::REQUEST_HOLD_TIMEOUT;

use super::{CONTROLLERS, cluster};
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

const LOADED: &str = "$4\r\nshop\r\n";

/// Asks for a library whose function `buy` adds `price` to a key.
fn load(world: &mut World, client: DirectClient, price: u32) {
    let text = format!(
        "#!lua name=shop\nredis.register_function('buy', function(keys) return redis.call('incrby', keys[1], {price}) end)"
    );
    client.send_and_forget(world, &["FUNCTION", "LOAD", "REPLACE", &text]);
}

#[test]
fn a_library_that_a_dead_node_has_loaded_runs_at_its_heir_with_no_controller() {
    let mut world = cluster("3+2", 6, |_| {});
    let key = format!("{{{}}}gold", world.key_at(0));
    let client = DirectClient::connect(&mut world, &key);
    load(&mut world, client, 3);
    world.wait(500);
    assert_eq!(client.take_replies(&mut world), LOADED);
    assert_eq!(client.ask(&mut world, &["FCALL", "buy", "1", &key]), ":3\r\n");
    world.kill(&[0]);
    world.wait(5000);
    world.end_all(&CONTROLLERS, MachineState::Stopped);
    let client = DirectClient::connect(&mut world, &key);
    assert_eq!(client.ask(&mut world, &["FCALL", "buy", "1", &key]), ":6\r\n");

    load(&mut world, client, 100);
    world.run_until(world.network.now + REQUEST_HOLD_TIMEOUT + millis(500)).unwrap();
    assert!(client.take_replies(&mut world).starts_with("-UNCERTAIN no controller"));
    assert_eq!(client.ask(&mut world, &["FCALL", "buy", "1", &key]), ":9\r\n");
}

#[test]
fn no_key_meets_the_old_text_once_a_gateway_has_answered_though_a_master_was_cut_off() {
    let mut world = cluster("3+2", 6, |_| {});
    world.add_gateway();
    let client = DirectClient::connect_to(&mut world, ActorId::GATEWAY);
    let key = format!("{{{}}}gold", world.key_at(0));
    for price in [1, 10] {
        let owner = world.holder(0);
        world.cut(&[owner], &CONTROLLERS, 600);
        load(&mut world, client, price);
        let (mut reply, deadline) = (String::new(), world.network.now + millis(10_000));
        while reply.is_empty() && (world.network.now < deadline) {
            world.wait(1);
            reply = client.take_replies(&mut world);
        }
        assert_eq!(reply, LOADED);
        client.send_and_forget(&mut world, &["FCALL", "buy", "1", &key]);
        world.wait(2000);
        assert_eq!(client.take_replies(&mut world), if price == 1 { ":1\r\n" } else { ":11\r\n" });
    }
}

#[test]
fn rival_texts_leave_every_node_with_the_same_one() {
    let mut world = cluster("3+2", 6, |_| {});
    let nodes = world.nodes_except(&[]);
    let clients =
        Vec::from_iter(nodes.into_iter().map(|it| DirectClient::connect_to(&mut world, it)));
    for (price, &client) in (1..).zip(&clients) {
        load(&mut world, client, price);
    }
    world.wait(3000);
    assert!(clients.iter().all(|it| it.take_replies(&mut world) == LOADED));
    let lists = Vec::from_iter(
        clients.iter().map(|it| it.ask(&mut world, &["FUNCTION", "LIST", "WITHCODE"])),
    );
    assert!(lists.iter().all(|list| list.contains("incrby") && (*list == lists[0])), "{lists:?}");
}
