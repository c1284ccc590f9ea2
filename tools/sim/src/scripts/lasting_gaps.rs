//! A subscriber that has missed a message is closed within seconds, though the fault lasts. It gets no later one.

use probes::Rule;

use super::subscriptions::{assert_has_message_or_is_closed, quiet_cluster};
use super::{CONTROLLERS, cluster};
use crate::actor::ActorId;
use crate::checks::Violation;
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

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
fn a_node_that_is_cut_off_closes_its_subscribers() {
    let mut world = quiet_cluster();
    let (channel, node) = (world.key_at(0), world.holder(1));
    let publisher = DirectClient::connect(&mut world, &channel);
    let subscriber = DirectClient::connect_to(&mut world, node);
    assert!(subscriber.ask(&mut world, &["SUBSCRIBE", &channel]).contains("subscribe"));
    world.cut(&[node], &[&CONTROLLERS[..], &world.nodes_except(&[node])].concat(), 60_000);
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", &channel, "news"]), ":0\r\n");
    world.wait(6000);
    assert_eq!(subscriber.take_replies_if_open(&mut world), None);
}

/// The sender's witnesses are in its own zone, since it reaches no other.
#[test]
fn a_subscriber_is_closed_if_a_zone_dies_with_its_message_and_the_controllers() {
    let mut world = cluster("4+2", 9, |it| it.layout.racks = Some(3));
    world.stop_clients().unwrap();
    let (channel, layout) = (world.key_at(0), world.scenario.layout);
    let ActorId::Node(home) = world.holder(0) else { unreachable!() };
    let zone = layout.initial_nodes().filter(|&it| layout.rack(it) == layout.rack(home));
    let zone = Vec::from_iter(zone.map(ActorId::Node).chain(CONTROLLERS));
    let others = world.nodes_except(&zone);
    let publisher = DirectClient::connect(&mut world, &channel);
    let subscriber = DirectClient::connect_to(&mut world, others[0]);
    assert!(subscriber.ask(&mut world, &["SUBSCRIBE", &channel]).contains("subscribe"));
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", &channel, "first"]), ":0\r\n");
    world.cut(&zone, &others, 60_000);
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", &channel, "second"]), ":0\r\n");
    world.end_all(&zone, MachineState::PoweredOff);
    world.wait(8000);
    assert_has_message_or_is_closed(subscriber, &mut world, "second");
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
    assert_eq!(reply, "", "the subscription is answered, though the home leaves it out");
    assert_eq!(subscriber.take_replies_if_open(&mut world), None);
}

/// Subscribes by `request`, and has one connection publish to `channels` in
/// turn from the answer on. Fails if the subscriber gets a message past a gap, or stays open with one.
fn subscribe_and_publish(world: &mut World, request: &[&str], channels: &[String]) {
    let spares = world.spares();
    let [publisher, subscriber] = [0, 1].map(|it| DirectClient::connect_to(world, spares[it]));
    subscriber.send_and_forget(world, request);
    let mut heard = String::new();
    while !heard.contains("subscribe") {
        world.wait(1);
        let Some(more) = subscriber.take_replies_if_open(world) else { return };
        heard += &more;
    }
    let payloads = Vec::from_iter((0..40).map(|number| format!("<{number}>")));
    for (payload, channel) in payloads.iter().zip(channels.iter().cycle()) {
        publisher.send_and_forget(world, &["PUBLISH", channel, payload]);
        world.wait(100);
        heard += &subscriber.take_replies(world);
    }
    world.wait(2000);
    heard += &subscriber.take_replies(world);
    let has_each = Vec::from_iter(payloads.iter().map(|it| heard.contains(it)));
    assert!(has_each.is_sorted_by(|earlier, later| earlier >= later), "it has {has_each:?}");
    let is_closed = subscriber.take_replies_if_open(world).is_none();
    assert!(is_closed || !has_each.contains(&false), "it is open, and has {has_each:?}");
}

/// A cluster whose first two lanes' homes keep lists, and a channel of each.
fn cluster_with_lists() -> (World, [String; 2]) {
    let mut world = quiet_cluster();
    let channels = [0, 1].map(|lane| world.key_at(lane));
    let spare = world.spares()[0];
    let publisher = DirectClient::connect_to(&mut world, spare);
    for channel in &channels {
        assert_eq!(publisher.ask(&mut world, &["PUBLISH", channel, "census"]), ":0\r\n");
    }
    (world, channels)
}

#[test]
fn a_new_subscriber_gets_nothing_past_the_messages_of_a_home_that_it_cannot_reach() {
    for is_pattern in [true, false] {
        let (mut world, channels) = cluster_with_lists();
        world.end_all(&CONTROLLERS, MachineState::Stopped);
        world.cut(&[world.holder(0)], &world.spares()[1..2], 60_000);
        let request: &[&str] = if is_pattern {
            &["PSUBSCRIBE", "*"]
        } else {
            &["SUBSCRIBE", &channels[0], &channels[1]]
        };
        subscribe_and_publish(&mut world, request, &channels);
    }
}

#[test]
fn a_new_subscriber_misses_nothing_if_a_home_that_it_cannot_reach_is_then_replaced() {
    let (mut world, channels) = cluster_with_lists();
    let home = world.holder(0);
    world.cut(&[home], &world.spares()[1..2], 60_000);
    world.cut(&[home], &[&CONTROLLERS[..], &world.holders([3, 4])].concat(), 60_000);
    subscribe_and_publish(&mut world, &["PSUBSCRIBE", "*"], &channels[..1]);
    assert_ne!(world.holder(0), home);
}

#[test]
fn a_pattern_is_served_while_a_dark_host_is_still_a_member() {
    let (mut world, channels) = cluster_with_lists();
    world.end_all(&[world.holder(0)], MachineState::PoweredOff);
    world.wait(3000);
    let [publisher, subscriber] =
        [1, 2].map(|it| world.holder(it)).map(|it| DirectClient::connect_to(&mut world, it));
    assert!(subscriber.ask(&mut world, &["PSUBSCRIBE", "*"]).contains("psubscribe"));
    world.wait(5000);
    for channel in &channels {
        assert_eq!(publisher.ask(&mut world, &["PUBLISH", channel, "news"]), ":0\r\n");
        assert!(subscriber.take_replies(&mut world).contains("news"));
    }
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

/// The messaging client subscribes at all nodes, while one link after another is broken.
fn subscribe_while_links_break() -> Result<(), Violation> {
    let mut world = cluster("3+2", 8, |_| {});
    world.add_messaging_client();
    world.set_load_level(LoadLevel::Steady);
    world.run_until(world.network.now + millis(1000))?;
    world.end_all(&CONTROLLERS, MachineState::Stopped);
    for home in world.holders(0..3).into_iter().cycle().take(9) {
        world.cut(&[home], &world.spares(), 4000);
        world.run_until(world.network.now + millis(5000))?;
    }
    Ok(())
}

#[test]
fn the_simulator_catches_a_message_from_beyond_a_gap() {
    subscribe_while_links_break().unwrap();
    probes::plant_bug(Some(Rule::SubscribeOnceListed));
    let outcome = subscribe_while_links_break();
    probes::plant_bug(None);
    let is_gap = matches!(&outcome, Err(Violation::BadMessage(_, why)) if why.contains("without"));
    assert!(is_gap, "{outcome:?}");
}
