//! A script with a ticket has published, and its node has ended between saving it and sending its message.

use probes::Rule;

use super::long_requests::await_reply;
use super::subscriptions::quiet_cluster;
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::time::{millis, unix_us};
use crate::world::World;

const SCRIPT: &str = "redis.call('publish','news','sold') return redis.call('incr',KEYS[1])";

/// Has `call` run the script on a key of the first lane, while that lane's owner hears nothing from its parities.
fn check_subscribers_after(call: impl FnOnce(&mut World, &str) -> String) {
    let mut world = quiet_cluster();
    world.add_gateway();
    let (key, spare) = (world.key_at(0), world.spares()[0]);
    let [subscriber, bystander] = ["news", "weather"].map(|channel| {
        let client = DirectClient::connect_to(&mut world, spare);
        assert!(client.ask(&mut world, &["SUBSCRIBE", channel]).contains("subscribe"));
        client
    });
    assert_eq!(call(&mut world, &key), ":1");
    world.wait(100);
    let heard = subscriber.take_replies_if_open(&mut world);
    assert_ne!(heard.as_deref(), Some(""), "the subscriber is open with a gap");
    assert_eq!(heard, None, "the first try has not been saved, or its message has left");
    assert_eq!(bystander.take_replies_if_open(&mut world).as_deref(), Some(""));
}

fn end_owner_after(world: &mut World, client: DirectClient, request: &[&str]) {
    // This renews the lane's lease.
    client.ask_briefly(world, &["GET", request[request.len() - 1]], millis(10));
    world.inject(Fault::Stall(world.holders(3..5), world.holders([0]), millis(60)));
    assert_eq!(client.ask_briefly(world, request, millis(20)), "");
    world.kill(&[0]);
}

#[test]
fn a_repeat_that_is_answered_closes_the_subscribers_who_may_have_missed_its_message() {
    check_subscribers_after(|world, key| {
        let number = unix_us(world.network.now);
        let ticket = format!("1.{number:x}.{number:x}.0");
        let request = ["ONCE", &ticket, "EVAL", SCRIPT, "1", key];
        let first = DirectClient::connect(world, key);
        // The lane needs its parities' answers to make room for its first receipt.
        let earlier = format!("2.{number:x}.{number:x}.0");
        assert_eq!(first.ask(world, &["ONCE", &earlier, "SET", key, "0"]), "+OK\r\n");
        end_owner_after(world, first, &request);
        world.await_recovery().unwrap();
        let second = DirectClient::connect(world, key);
        second.send_and_forget(world, &request);
        await_reply(world, second)
    });
}

#[test]
#[should_panic(expected = "the subscriber is open with a gap")]
fn the_gap_of_a_repeat_is_needed() {
    probes::plant_bug(Some(Rule::RepeatTellsOfGap));
    a_repeat_that_is_answered_closes_the_subscribers_who_may_have_missed_its_message();
}

#[test]
fn a_gateway_s_client_gets_the_reply_of_a_publishing_script_whose_node_has_ended() {
    check_subscribers_after(|world, key| {
        let client = DirectClient::connect_to(world, ActorId::GATEWAY);
        assert_eq!(client.ask(world, &["SET", key, "0"]), "+OK\r\n");
        end_owner_after(world, client, &["EVAL", SCRIPT, "1", key]);
        await_reply(world, client)
    });
}
