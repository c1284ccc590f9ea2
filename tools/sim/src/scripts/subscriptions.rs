//! Subscriptions that are made while nodes fail.

use super::cluster;
use crate::direct_client::DirectClient;
use crate::time::millis;

#[test]
fn a_shard_subscription_that_has_taken_effect_is_not_refused_when_its_lane_fails() {
    let mut world = cluster("3+2", 6, |_| {});
    world.stop_clients().unwrap();
    let channel = world.key_at(0);
    let client = DirectClient::connect(&mut world, &channel);
    // An idle owner has no lease.
    assert_eq!(client.ask_briefly(&mut world, &["GET", &channel], millis(10)), "$-1\r\n");
    world.cut(&[client.owner], &world.nodes_except(&[client.owner]), 1500);
    // Even a transaction that reads no key waits for an unsaved flush, or a retraction.
    let requests = [vec!["FLUSHALL"], vec!["SSUBSCRIBE", &channel]];
    client.send_pipeline(&mut world, requests.into_iter());
    world.wait(5000);
    let reply = client.take_replies(&mut world);
    assert!(reply.starts_with("-UNCERTAIN") && reply.contains("ssubscribe"), "{reply}");
}
