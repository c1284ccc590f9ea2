//! A subscriber that has missed a message is closed within seconds, though the fault lasts.

use super::CONTROLLERS;
use super::subscriptions::{assert_has_message_or_is_closed, quiet_cluster};
use crate::direct_client::DirectClient;
use crate::network::MachineState;
use crate::time::millis;

#[test]
fn a_subscriber_is_closed_if_the_host_that_owes_it_a_message_stays_dark() {
    for has_controllers in [true, false] {
        let mut world = quiet_cluster();
        let (channel, spares) = (world.key_at(0), world.spares());
        let [publisher, subscriber] =
            [0, 1].map(|it| DirectClient::connect_to(&mut world, spares[it]));
        assert!(subscriber.ask(&mut world, &["SUBSCRIBE", &channel]).contains("subscribe"));
        assert_eq!(publisher.ask(&mut world, &["PUBLISH", &channel, "first"]), ":0\r\n");
        if !has_controllers {
            world.end_all(&CONTROLLERS, MachineState::Stopped);
        }
        world.cut(&spares[..1], &spares[1..2], 2000);
        assert_eq!(publisher.ask(&mut world, &["PUBLISH", &channel, "second"]), ":0\r\n");
        world.wait(200);
        world.end_all(&spares[..1], MachineState::PoweredOff);
        world.wait(8000);
        assert_has_message_or_is_closed(subscriber, &mut world, "second");
    }
}

#[test]
fn a_subscriber_is_closed_while_its_node_cannot_reach_a_home_that_goes_on() {
    let mut world = quiet_cluster();
    let (channel, home, spares) = (world.key_at(0), world.holder(0), world.spares());
    let [publisher, subscriber] = [0, 1].map(|it| DirectClient::connect_to(&mut world, spares[it]));
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", &channel, "census"]), ":0\r\n");
    // With no controller, the broken link cannot cost the home its lane.
    world.end_all(&CONTROLLERS, MachineState::Stopped);
    world.cut(&[home], &spares[1..2], 60_000);
    let reply = subscriber.ask_briefly(&mut world, &["SUBSCRIBE", &channel], millis(2000));
    assert!(reply.contains("subscribe"), "{reply}");
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", &channel, "missed"]), ":0\r\n");
    world.wait(5000);
    assert_has_message_or_is_closed(subscriber, &mut world, "missed");
}

#[test]
fn a_later_subscriber_is_closed_if_a_sender_that_was_called_silent_goes_dark() {
    let mut world = quiet_cluster();
    let (channel, spares) = (world.key_at(0), world.spares());
    let (sender, senders_channel) = (world.holder(1), world.key_at(1));
    let publisher = DirectClient::connect_to(&mut world, sender);
    world.cut(&[sender], &[&CONTROLLERS, &spares[1..2]].concat(), 60_000);
    // The subscribers' node reports the silence only if it has something to send.
    DirectClient::connect_to(&mut world, spares[1])
        .ask(&mut world, &["PUBLISH", &senders_channel, ""]);
    let [first, second] = ["first", "second"].map(|payload| {
        let subscriber = DirectClient::connect_to(&mut world, spares[1]);
        assert!(subscriber.ask(&mut world, &["SUBSCRIBE", &channel]).contains("subscribe"));
        let reply = publisher.ask(&mut world, &["PUBLISH", &channel, payload]);
        assert_eq!(reply, ":0\r\n");
        world.wait(6000);
        subscriber
    });
    assert_has_message_or_is_closed(first, &mut world, "first");
    world.end_all(&[sender], MachineState::PoweredOff);
    world.wait(6000);
    assert_has_message_or_is_closed(second, &mut world, "second");
}
