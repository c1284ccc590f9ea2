//! Clients that hang up on a gateway while their pipelines wait for a long request.

use probes::Rule;

use super::long_requests::{await_reply, begin_slow_union, call, distant_cluster_with_a_board};
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::time::millis;
use crate::world::World;

/// A client whose pipeline waits for the lock on `board`, and appends `text` to `keys` several waves later.
fn begin_pipeline(world: &mut World, board: &str, keys: &[String], text: &str) -> DirectClient {
    let client = DirectClient::connect_to(world, ActorId::GATEWAY);
    let reads = (0..100).map(|_| vec!["ZCARD", board]);
    let writes = keys.iter().map(|key| vec!["APPEND", key, text]);
    let requests = [vec!["ZADD", board, "1", text]].into_iter().chain(reads).chain(writes);
    client.send_pipeline(world, requests);
    world.wait(30);
    client
}

/// A board that is locked for some tenths of a second, and a key at its node and at another.
fn locked_board() -> (World, DirectClient, String, [String; 2]) {
    let (mut world, keys) = distant_cluster_with_a_board();
    world.add_gateway();
    let client = DirectClient::connect_to(&mut world, ActorId::GATEWAY);
    assert_eq!(client.ask(&mut world, &["PING"]), "+PONG\r\n");
    let holder = begin_slow_union(&mut world, &keys);
    let others = [format!("{}:other", keys[0]), world.key_at(1)];
    (world, holder, keys[0].clone(), others)
}

#[test]
fn writes_that_a_client_has_left_at_a_gateway_run_before_later_ones_at_every_node() {
    let (mut world, holder, board, keys) = locked_board();
    let later = keys.each_ref().map(|key| DirectClient::connect(&mut world, key));
    begin_pipeline(&mut world, &board, &keys, "old").hang_up(&mut world);
    world.wait(15);
    for (client, key) in later.iter().zip(&keys) {
        client.send_and_forget(&mut world, &["APPEND", key, "new"]);
    }
    let unrelated = world.key_at(2);
    assert_eq!(call(&mut world, &unrelated, &format!("INCR {unrelated}")), ":1");
    assert_eq!(holder.take_replies(&mut world), "", "the lock has ended too soon");
    for client in later {
        assert_eq!(await_reply(&mut world, client), ":6", "the left write has not run first");
    }
}

#[test]
#[should_panic(expected = "the left write has not run first")]
fn a_gateway_s_claims_are_needed() {
    probes::plant_bug(Some(Rule::GatewayClaimsLeftKeys));
    writes_that_a_client_has_left_at_a_gateway_run_before_later_ones_at_every_node();
}

#[test]
fn two_clients_whose_claims_cross_on_their_ways_do_not_wait_for_each_other() {
    let (mut world, holder, board, keys) = locked_board();
    let [first, second] = ["1", "2"].map(|text| begin_pipeline(&mut world, &board, &keys, text));
    let far_node = world.holder(1);
    let delay = |ms| Fault::Delay(vec![ActorId::GATEWAY], vec![far_node], millis(ms), millis(50));
    world.inject(delay(30));
    first.hang_up(&mut world);
    world.wait(10);
    world.inject(delay(0));
    second.hang_up(&mut world);
    world.wait(40);
    assert_eq!(holder.take_replies(&mut world), "", "the lock has ended too soon");
    for key in &keys {
        assert_eq!(call(&mut world, key, &format!("APPEND {key} 3")), ":3");
    }
}

#[test]
#[should_panic(expected = "a request is never answered")]
fn one_order_of_agents_is_needed() {
    probes::plant_bug(Some(Rule::AgentsHaveOneOrder));
    two_clients_whose_claims_cross_on_their_ways_do_not_wait_for_each_other();
}
