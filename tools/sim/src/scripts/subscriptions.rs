//! Subscriptions that are made while nodes fail.

use cluster::KeyEventScope;
use controller::AdminRequest;

use super::{CONTROLLERS, cluster};
use crate::actor::ActorId;
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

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

pub(super) fn quiet_cluster() -> World {
    let mut world = cluster("3+2", 8, |_| {});
    world.stop_clients().unwrap();
    world
}

#[track_caller]
pub(super) fn assert_has_message_or_is_closed(
    subscriber: DirectClient,
    world: &mut World,
    payload: &str,
) {
    let heard = subscriber.take_replies_if_open(world);
    assert!(heard.as_ref().is_none_or(|it| it.contains(payload)), "it is open, with {heard:?}");
}

#[test]
fn a_node_that_has_not_joined_takes_no_subscription() {
    let mut world = quiet_cluster();
    let spare = world.spares()[0];
    world.end_all(&CONTROLLERS, MachineState::Stopped);
    world.restart_all(&[spare]);
    world.wait(100);
    let client = DirectClient::connect_to(&mut world, spare);
    let reply = client.ask_briefly(&mut world, &["SUBSCRIBE", "news"], millis(4000));
    assert!(reply.starts_with("-CLUSTERDOWN"), "{reply}");
}

#[test]
fn a_subscriber_that_a_former_home_could_not_be_told_of_is_closed_when_that_is_back() {
    let mut world = quiet_cluster();
    let (channel, former, spare) = (world.key_at(0), world.holder(0), world.spares()[2]);
    let publisher = DirectClient::connect_to(&mut world, former);
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", &channel, "census"]), ":0\r\n");
    // The home loses its lane, but still reaches enough nodes to take messages.
    let unreached = [&CONTROLLERS[..], &world.holders([3, 4]), &[spare]].concat();
    world.cut(&[former], &unreached, 4000);
    world.wait(100);
    let subscriber = DirectClient::connect_to(&mut world, spare);
    let reply = subscriber.ask_briefly(&mut world, &["SUBSCRIBE", &channel], millis(2000));
    assert!(reply.contains("subscribe"), "{reply}");
    let reply = publisher.ask_briefly(&mut world, &["PUBLISH", &channel, "late"], millis(1700));
    assert_ne!(world.holder(0), former);
    assert_eq!(reply, ":0\r\n");
    world.wait(5000);
    assert_has_message_or_is_closed(subscriber, &mut world, "late");
}

#[test]
fn a_subscriber_is_closed_if_a_node_ends_with_a_message_that_it_could_not_pass_on() {
    let mut world = quiet_cluster();
    let (channel, spares) = (world.key_at(0), world.spares());
    let [publisher, subscriber] = [0, 1].map(|it| DirectClient::connect_to(&mut world, spares[it]));
    assert!(subscriber.ask(&mut world, &["SUBSCRIBE", &channel]).contains("subscribe"));
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", &channel, "first"]), ":0\r\n");
    world.cut(&spares[..1], &spares[1..2], 2000);
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", &channel, "second"]), ":0\r\n");
    world.end_all(&spares[..1], MachineState::PoweredOff);
    world.start_all(&spares[..1]);
    world.wait(8000);
    assert_has_message_or_is_closed(subscriber, &mut world, "second");
}

/// A key of the first lane, a client of its owner, and a subscriber to its events at the third spare.
fn listen_to_a_key(world: &mut World) -> (String, DirectClient, DirectClient) {
    world.repeat_admin_request(&AdminRequest::SetKeyEventScope(KeyEventScope::Cluster)).unwrap();
    let (key, owner, spare) = (world.key_at(0), world.holder(0), world.spares()[2]);
    let [writer, subscriber] = [owner, spare].map(|it| DirectClient::connect_to(world, it));
    assert_eq!(writer.ask(world, &["CONFIG", "SET", "notify-keyspace-events", "KA"]), "+OK\r\n");
    subscriber.ask(world, &["SUBSCRIBE", &format!("__keyspace@0__:{key}")]);
    assert_eq!(writer.ask(world, &["SET", &key, "1"]), "+OK\r\n");
    assert!(subscriber.take_replies(world).contains("set"));
    (key, writer, subscriber)
}

#[test]
fn no_event_of_a_former_owner_is_delivered_behind_a_later_one_of_its_key() {
    let mut world = quiet_cluster();
    let (key, writer, subscriber) = listen_to_a_key(&mut world);
    let (former, spare) = (world.holder(0), world.spares()[2]);
    world.cut(&[former], &[spare], 4000);
    assert_eq!(writer.ask_briefly(&mut world, &["INCR", &key], millis(50)), ":2\r\n");
    world.cut(&[former], &[&CONTROLLERS[..], &world.nodes_except(&[former])].concat(), 3500);
    world.wait(2500);
    let at_heir = DirectClient::connect(&mut world, &key);
    assert_eq!(at_heir.ask(&mut world, &["DEL", &key]), ":1\r\n");
    world.wait(6000);
    let heard = subscriber.take_replies(&mut world);
    assert!(heard.ends_with("del\r\n"), "{heard}");
}

#[test]
fn no_message_of_a_former_owner_s_script_is_delivered_behind_one_of_the_next_owner_s() {
    const SCRIPT: &str = "redis.call('publish', 'news', '#' .. redis.call('incr', KEYS[1]))";
    let mut world = quiet_cluster();
    let (key, spare) = (world.key_at(0), world.spares()[2]);
    let (writer, former) = (DirectClient::connect(&mut world, &key), world.holder(0));
    let (request, subscriber) =
        (["EVAL", SCRIPT, "1", &key], DirectClient::connect_to(&mut world, spare));
    assert!(subscriber.ask(&mut world, &["SUBSCRIBE", "news"]).contains("subscribe"));
    assert_eq!(writer.ask(&mut world, &request), "$-1\r\n");
    world.cut(&[former], &[spare], 2600);
    assert_eq!(writer.ask(&mut world, &request), "$-1\r\n");
    world.cut(&[former], &[&CONTROLLERS[..], &world.nodes_except(&[former])].concat(), 2100);
    world.wait(1400);
    let at_heir = DirectClient::connect(&mut world, &key);
    assert_ne!(at_heir.owner, former);
    assert_eq!(at_heir.ask(&mut world, &request), "$-1\r\n");
    assert!(subscriber.take_replies_if_open(&mut world).is_some_and(|it| it.contains("#3")));
    world.wait(6000);
    assert_eq!(subscriber.take_replies(&mut world), "");
    assert_eq!(subscriber.take_replies_if_open(&mut world), None);
}

#[test]
fn a_message_that_no_other_node_has_heard_of_is_not_answered() {
    let mut world = quiet_cluster();
    let (channel, home, spare) = (world.key_at(0), world.holder(0), world.spares()[0]);
    let [publisher, subscriber] = [home, spare].map(|it| DirectClient::connect_to(&mut world, it));
    assert!(subscriber.ask(&mut world, &["SUBSCRIBE", &channel]).contains("subscribe"));
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", &channel, "first"]), ":0\r\n");
    world.cut(&[home], &world.nodes_except(&[home]), 5000);
    let reply = publisher.ask_briefly(&mut world, &["PUBLISH", &channel, "second"], millis(3500));
    assert!(reply.starts_with("-UNCERTAIN"), "{reply}");
}

#[test]
fn a_subscriber_is_closed_if_the_event_of_a_node_s_last_write_ends_with_that_node() {
    let mut world = quiet_cluster();
    let (key, writer, subscriber) = listen_to_a_key(&mut world);
    let (owner, spare) = (world.holder(0), world.spares()[2]);
    world.cut(&[owner], &[spare], 1000);
    assert_eq!(writer.ask_briefly(&mut world, &["INCR", &key], millis(20)), ":2\r\n");
    world.end_all(&[owner], MachineState::PoweredOff);
    world.start_all(&[owner]);
    world.wait(8000);
    assert_has_message_or_is_closed(subscriber, &mut world, "incrby");
}

#[test]
fn only_subscribers_to_events_are_closed_if_an_owner_falls_silent_for_good() {
    let mut world = quiet_cluster();
    let (key, writer, subscriber) = listen_to_a_key(&mut world);
    let (owner, spare) = (world.holder(0), world.spares()[2]);
    let [to_all, to_chat] = ["*", "chat:*"].map(|pattern| {
        let client = DirectClient::connect_to(&mut world, spare);
        assert!(client.ask(&mut world, &["PSUBSCRIBE", pattern]).contains("psubscribe"));
        client
    });
    world.cut(&[owner], &[spare], 1000);
    assert_eq!(writer.ask_briefly(&mut world, &["INCR", &key], millis(20)), ":2\r\n");
    world.end_all(&[owner], MachineState::PoweredOff);
    world.wait(5000);
    assert_has_message_or_is_closed(subscriber, &mut world, "incrby");
    assert_has_message_or_is_closed(to_all, &mut world, "incrby");
    assert!(to_chat.take_replies_if_open(&mut world).is_some());
}

#[test]
fn an_owner_s_brief_silence_and_its_planned_stop_close_no_subscriber_to_events() {
    let mut world = cluster("3+2", 8, |it| it.keeps_lanes = true);
    world.stop_clients().unwrap();
    let (key, _, subscriber) = listen_to_a_key(&mut world);
    let owner = world.holder(0);
    world.cut(&[owner], &[&CONTROLLERS[..], &world.nodes_except(&[owner])].concat(), 1000);
    world.wait(8000);
    let ActorId::Node(address) = owner else { unreachable!("an owner is a node") };
    world.inject(Fault::Terminate(address));
    world.wait(8000);
    let at_heir = DirectClient::connect(&mut world, &key);
    assert_ne!(at_heir.owner, owner);
    assert_eq!(at_heir.ask(&mut world, &["DEL", &key]), ":1\r\n");
    assert!(subscriber.take_replies_if_open(&mut world).is_some_and(|it| it.ends_with("del\r\n")));
}

#[test]
fn a_subscriber_is_closed_if_an_heir_saves_a_write_whose_owner_has_dropped_its_event() {
    let mut world = quiet_cluster();
    let (key, writer, subscriber) = listen_to_a_key(&mut world);
    let owner = world.holder(0);
    // An idle owner has no lease.
    writer.ask_briefly(&mut world, &["GET", &key], millis(10));
    // The parities get the write, but their answers do not come back in time.
    let others = [&CONTROLLERS[..], &world.nodes_except(&[owner])].concat();
    world.inject(Fault::Stall(others.clone(), vec![owner], millis(1500)));
    writer.ask_briefly(&mut world, &["INCR", &key], millis(5));
    world.cut(&[owner], &others, 1500);
    world.wait(6000);
    let reader = DirectClient::connect(&mut world, &key);
    assert_eq!(reader.ask(&mut world, &["GET", &key]), "$1\r\n2\r\n");
    assert_has_message_or_is_closed(subscriber, &mut world, "incrby");
}

#[test]
fn a_subscriber_is_closed_if_a_sender_ends_together_with_all_its_witnesses() {
    let mut world = cluster("3+2", 9, |_| {});
    world.stop_clients().unwrap();
    let (channel, sender, spares) = (world.key_at(0), world.holder(0), world.spares());
    let [publisher, subscriber] =
        [sender, spares[0]].map(|it| DirectClient::connect_to(&mut world, it));
    assert!(subscriber.ask(&mut world, &["SUBSCRIBE", &channel]).contains("subscribe"));
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", &channel, "first"]), ":0\r\n");
    world.cut(&[sender], &spares[..1], 2000);
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", &channel, "second"]), ":0\r\n");
    world.restart_all(&world.nodes_except(&spares[..1]));
    world.wait(10_000);
    assert_has_message_or_is_closed(subscriber, &mut world, "second");
}

/// No heir can take a lost zone's places, so its members stay in the map.
#[test]
fn a_subscriber_is_closed_if_a_sender_and_its_witnesses_lose_their_power_with_their_zone() {
    let mut world = cluster("4+2", 12, |it| (it.layout.racks, it.layout.stripes) = (Some(3), 6));
    world.stop_clients().unwrap();
    let (channel, sender, layout) = (world.key_at(0), world.holder(0), world.scenario.layout);
    let ActorId::Node(address) = sender else { unreachable!("a holder is a node") };
    let zone = layout.initial_nodes().filter(|&it| layout.rack(it) == layout.rack(address));
    let zone = Vec::from_iter(zone.map(ActorId::Node));
    let others = world.nodes_except(&zone);
    let [publisher, subscriber] =
        [sender, others[0]].map(|it| DirectClient::connect_to(&mut world, it));
    assert!(subscriber.ask(&mut world, &["SUBSCRIBE", &channel]).contains("subscribe"));
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", &channel, "first"]), ":0\r\n");
    world.cut(&zone, &others, 4000);
    assert_eq!(
        publisher.ask_briefly(&mut world, &["PUBLISH", &channel, "second"], millis(2000)),
        ":0\r\n"
    );
    world.end_all(&zone, MachineState::PoweredOff);
    world.wait(15_000);
    assert_has_message_or_is_closed(subscriber, &mut world, "second");
}

#[test]
fn a_few_nodes_that_are_cut_off_together_answer_no_publisher() {
    let mut world = quiet_cluster();
    let (channel, spares) = (world.key_at(0), world.spares());
    let publisher = DirectClient::connect_to(&mut world, spares[0]);
    assert_eq!(publisher.ask(&mut world, &["PUBLISH", &channel, "first"]), ":0\r\n");
    world.reject(&spares, &[&CONTROLLERS[..], &world.nodes_except(&spares)].concat(), 60_000);
    world.wait_until(|it| it.map().members.len() == 5);
    // An idle node finds out that it is cut off only by the first of these.
    for code in ["-UNCERTAIN", "-CLUSTERDOWN"] {
        let reply =
            publisher.ask_briefly(&mut world, &["PUBLISH", &channel, "later"], millis(3500));
        assert!(reply.starts_with(code), "{reply}");
    }
}

#[test]
fn a_newcomer_s_subscriber_is_closed_if_a_message_to_all_members_has_left_it_out() {
    let mut world = quiet_cluster();
    let (channel, home, spares) = (world.key_at(0), world.holder(0), world.spares());
    let publisher = DirectClient::connect_to(&mut world, spares[0]);
    // The controllers do not hear of the cut in time to call anybody silent.
    world.cut(&CONTROLLERS, &world.nodes_except(&[]), 1090);
    world.cut(&spares[..1], &[home], 1550);
    assert_eq!(publisher.ask_briefly(&mut world, &["PUBLISH", &channel, "news"], millis(1100)), "");
    // The publisher's node gives the home up just before it hears of the join.
    world.inject(Fault::Stall(
        [&CONTROLLERS[..], &world.nodes_except(&spares[..1])].concat(),
        vec![spares[0]],
        millis(450),
    ));
    world.restart_all(&spares[1..2]);
    world.wait(10);
    let subscriber = DirectClient::connect_to(&mut world, spares[1]);
    let reply = subscriber.ask_briefly(&mut world, &["SUBSCRIBE", &channel], millis(250));
    assert!(reply.contains("subscribe"), "{reply}");
    world.wait(3000);
    assert_eq!(publisher.take_replies(&mut world), ":0\r\n");
    assert_has_message_or_is_closed(subscriber, &mut world, "news");
}

#[test]
fn subscribers_are_closed_if_a_member_that_was_called_dead_comes_back() {
    let mut world = quiet_cluster();
    let (channel, spares) = (world.key_at(0), world.spares());
    world.reject(
        &spares[..1],
        &[&CONTROLLERS[..], &world.nodes_except(&spares[..1])].concat(),
        1500,
    );
    world.wait(500);
    let subscriber = DirectClient::connect_to(&mut world, spares[1]);
    assert!(subscriber.ask(&mut world, &["SUBSCRIBE", &channel]).contains("subscribe"));
    world.wait(4000);
    assert_eq!(subscriber.take_replies_if_open(&mut world), None);
}

#[test]
fn drained_hosts_that_stop_together_close_no_subscriber() {
    let mut world = quiet_cluster();
    let (channel, spares) = (world.key_at(0), world.spares());
    let subscriber = DirectClient::connect(&mut world, &channel);
    assert!(subscriber.ask(&mut world, &["SUBSCRIBE", &channel]).contains("subscribe"));
    for &spare in &spares {
        world.begin_drain(spare);
        world.wait(1000);
    }
    world.end_all(&spares, MachineState::Stopped);
    world.wait(8000);
    assert!(subscriber.take_replies_if_open(&mut world).is_some());
}

/// The flags of events are in the map, and nothing is left of the version that has set them (journal/1930).
#[test]
fn events_are_owed_again_once_they_are_turned_back_on_after_the_loss_of_their_setting() {
    let mut world = cluster("3+2", 6, |_| {});
    world.add_messaging_client();
    world.set_load_level(LoadLevel::Steady);
    let (nodes, before) = (world.nodes_except(&[]), world.map().version());
    world.share_key_events().unwrap();
    let processes = [&nodes[..], &CONTROLLERS].concat();
    world.end_all(&processes, MachineState::Stopped);
    world.inject(Fault::SetStoreBack(Some(before)));
    world.start_all(&processes);
    world.wait(3000);
    world.accept_loss().unwrap();
    assert!(!world.map().settings.key_events.flags.announce_any());
    world.wait(5000);
    world.audit_messages().unwrap();
    assert!(world.map().settings.key_events.flags.announce_any());
}

#[test]
fn a_subscriber_to_events_is_closed_if_an_owner_ends_while_no_controller_runs() {
    for power in [MachineState::Stopped, MachineState::PoweredOff] {
        let mut world = quiet_cluster();
        let (key, writer, subscriber) = listen_to_a_key(&mut world);
        let (owner, spare) = (world.holder(0), world.spares()[2]);
        world.end_all(&CONTROLLERS, MachineState::Stopped);
        world.cut(&[owner], &[spare], 60_000);
        assert_eq!(writer.ask_briefly(&mut world, &["INCR", &key], millis(20)), ":2\r\n");
        world.end_all(&[owner], power);
        world.wait(8000);
        assert_has_message_or_is_closed(subscriber, &mut world, "incrby");
    }
}

#[test]
fn one_host_s_end_closes_no_subscriber_after_a_reshape() {
    let mut world = quiet_cluster();
    world.begin_reshape("4+2", 1);
    world.wait(5000);
    assert!(world.map().stripes.iter().any(|stripe| stripe.is_retired()));
    let nodes = world.nodes_except(&[]);
    let subscriber = DirectClient::connect_to(&mut world, nodes[0]);
    assert!(subscriber.ask(&mut world, &["SUBSCRIBE", "news"]).contains("subscribe"));
    world.end_all(&nodes[1..2], MachineState::Stopped);
    world.wait(8000);
    assert!(subscriber.take_replies_if_open(&mut world).is_some());
}

/// Every owner is a home of a pattern. The crowd arrives while its node is busy.
#[test]
fn a_crowd_that_subscribes_to_a_pattern_shares_its_questions() {
    let [alone, crowd] = [1, 100].map(|count| {
        let mut world = quiet_cluster();
        let node = world.spares()[0];
        let clients =
            Vec::from_iter((0..count).map(|_| DirectClient::connect_to(&mut world, node)));
        world.wait(1000);
        let before = world.network.peer_bytes;
        world.inject(Fault::Pause(vec![node], millis(10)));
        clients.iter().for_each(|it| it.send_and_forget(&mut world, &["PSUBSCRIBE", "news:*"]));
        world.wait(100);
        assert!(clients.iter().all(|it| it.take_replies(&mut world).contains("psubscribe")));
        world.network.peer_bytes - before
    });
    assert!(crowd < 5 * alone, "one takes {alone} bytes, and a hundred take {crowd}");
}
