//! Bursts of messages that are larger than all the buffers on their way.

use super::CONTROLLERS;
use super::subscriptions::quiet_cluster;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

const MESSAGES: usize = 1000;
const PAYLOAD_BYTES: usize = 16_000;

/// A publisher that sends one long pipeline as fast as its node takes it.
struct Burst {
    publisher: DirectClient,
    unsent: Vec<u8>,
}

impl Burst {
    /// Returns it with so many subscribers, which are all at one other node.
    fn new<const COUNT: usize>(world: &mut World) -> (Self, [DirectClient; COUNT]) {
        let spares = world.spares();
        let subscribers = [(); COUNT].map(|()| DirectClient::connect_to(world, spares[1]));
        for subscriber in subscribers {
            assert!(subscriber.ask(world, &["SUBSCRIBE", "news"]).contains("subscribe"));
        }
        let (publisher, mut unsent) = (DirectClient::connect_to(world, spares[0]), Vec::new());
        let request = ["PUBLISH", "news", &"#".repeat(PAYLOAD_BYTES)];
        (0..MESSAGES).for_each(|_| resp::encode_request(&mut unsent, &request));
        (Self { publisher, unsent }, subscribers)
    }

    fn go_on(&mut self, world: &mut World, ms: u64) {
        for _ in 0..ms {
            let written = world.network.write(self.publisher.socket, &self.unsent);
            self.unsent.drain(..written);
            world.wait(1);
        }
        assert!(!self.publisher.take_replies(world).contains('-'));
    }
}

/// Reads every `interval_ms` until the whole burst has come. Returns how long that has taken.
#[track_caller]
fn hear_all(world: &mut World, burst: &mut Burst, reader: DirectClient, interval_ms: u64) -> u64 {
    let (mut bytes, mut ms) = (0, 0);
    while bytes < MESSAGES * PAYLOAD_BYTES {
        burst.go_on(world, interval_ms);
        ms += interval_ms;
        assert!(ms < 60_000, "it has heard only {bytes} bytes");
        bytes +=
            reader.take_replies_if_open(world).expect("the reader is closed").matches('#').count();
    }
    ms
}

/// The time in which a subscriber reads what its socket holds, at a megabyte a second.
fn slow_interval_ms(world: &World) -> u64 {
    (world.scenario.network.buffer_bytes / 1000) as u64
}

/// Redis would keep 32 MB for it.
#[test]
#[should_panic(expected = "the reader is closed")]
fn known_bug_a_burst_of_messages_closes_a_subscriber_that_is_reading() {
    let mut world = quiet_cluster();
    let ((mut burst, [subscriber]), interval_ms) =
        (Burst::new(&mut world), slow_interval_ms(&world));
    assert!(hear_all(&mut world, &mut burst, subscriber, interval_ms) > 10_000);
}

#[test]
#[should_panic(expected = "the quick one has missed some")]
fn known_bug_a_slow_subscriber_gets_a_quick_one_closed_in_a_burst() {
    let mut world = quiet_cluster();
    let (mut burst, [slow, quick]) = Burst::new(&mut world);
    let mut bytes = 0;
    for ms in 0..4000 {
        burst.go_on(&mut world, 1);
        bytes += quick.take_replies(&mut world).matches('#').count();
        if ms % slow_interval_ms(&world) == 0 {
            slow.take_replies(&mut world);
        }
    }
    assert_eq!(bytes, MESSAGES * PAYLOAD_BYTES, "the quick one has missed some");
}

#[test]
fn a_burst_waits_for_a_subscriber_s_node_that_stalls() {
    let mut world = quiet_cluster();
    let (mut burst, [subscriber]) = Burst::new(&mut world);
    // The node's pod may be too troubled for a verdict.
    world.end_all(&CONTROLLERS, MachineState::Stopped);
    world.inject(Fault::Pause(vec![subscriber.owner], millis(2500)));
    hear_all(&mut world, &mut burst, subscriber, 1);
}

#[test]
fn a_burst_goes_on_without_a_node_that_stays_away() {
    let mut world = quiet_cluster();
    let (mut burst, [subscriber]) = Burst::new(&mut world);
    world.end_all(&CONTROLLERS, MachineState::Stopped);
    world.inject(Fault::Pause(vec![subscriber.owner], millis(6000)));
    burst.go_on(&mut world, 5500);
    assert!(burst.unsent.is_empty());
    for _ in 0..3000 {
        world.wait(1);
        subscriber.take_replies(&mut world);
    }
    assert_eq!(subscriber.take_replies_if_open(&mut world), None);
}
