//! A gateway's client reads and writes one slot by turns, in long pipelines whose replies are often lost.

use probes::Rule;
use resp::RespReply;

use super::{cluster, play_seeds};
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::time::millis;
use crate::world::World;

const TURNS: usize = 12;
/// No lane keeps a read's reply of this length.
const LONG_BYTES: usize = 1500;

/// Sends one pipeline, with `fault` on its way, and checks that each read sees just the write before it.
fn play_pipeline(world: &mut World, client: DirectClient, rng: &mut SimRng, fault: Option<Fault>) {
    let key = world.key_at(0);
    let long_share = rng.pick(&[0.0, 0.0, 0.1]);
    let values = Vec::from_iter((0..TURNS).map(|_| {
        format!("{:01$}", rng.seed(), if rng.chance(long_share) { LONG_BYTES } else { 1 })
    }));
    let turns = values.iter().flat_map(|value| [vec!["SET", &key, value], vec!["GET", &key]]);
    client.send_pipeline(world, turns);
    world.run_until(world.network.now + rng.micros(1000, 12_000)).unwrap();
    fault.into_iter().for_each(|fault| world.inject(fault));
    let (mut input, deadline) = (String::new(), world.network.now + millis(20_000));
    let expected = values.iter().flat_map(|value| ["OK", value]);
    for expected in expected {
        while RespReply::parse(input.as_bytes()).unwrap().is_none() {
            assert!(world.network.now < deadline, "a request is never answered");
            world.wait(1);
            input += &client.take_replies(world);
        }
        let (reply, length) = RespReply::parse(input.as_bytes()).unwrap().unwrap();
        assert!(!input.starts_with('-'), "an error: {input}");
        assert!(reply.as_bytes() == Some(expected.as_bytes()), "a read has seen another write");
        input.drain(..length);
    }
}

#[test]
fn reads_and_writes_by_turns_get_exact_answers_through_lost_replies_and_a_death() {
    play_seeds(0..8, |seed| {
        let mut world = cluster("3+2", 7, |it| it.network.latency = millis(1));
        world.stop_clients().unwrap();
        world.add_gateway();
        let client = DirectClient::connect_to(&mut world, ActorId::GATEWAY);
        let mut rng = SimRng::new(seed);
        for round in 0..60 {
            let fault = match round {
                0 => None,
                30 => Some(Fault::End(world.holder(0), MachineState::Stopped)),
                _ => rng.chance(0.7).then(|| Fault::Reset(ActorId::GATEWAY, world.holder(0))),
            };
            play_pipeline(&mut world, client, &mut rng, fault);
        }
    });
}

#[test]
#[should_panic(expected = "a read has seen another write")]
fn the_receipts_of_reads_are_needed() {
    probes::plant_bug(Some(Rule::KeepReads));
    reads_and_writes_by_turns_get_exact_answers_through_lost_replies_and_a_death();
}

#[test]
fn the_reads_between_writes_are_answered_while_their_stripe_takes_no_writes() {
    let mut world = cluster("3+2", 5, |_| {});
    world.stop_clients().unwrap();
    world.add_gateway();
    let (client, key) = (DirectClient::connect_to(&mut world, ActorId::GATEWAY), world.key_at(0));
    assert_eq!(client.ask(&mut world, &["SET", &key, "saved"]), "+OK\r\n");
    world.kill(&[4]);
    world.wait(3000);
    client.send_pipeline(&mut world, (0..4).flat_map(|_| [vec!["GET", &key], vec!["DEL", &key]]));
    world.wait(15_000);
    let replies = client.take_replies(&mut world);
    assert_eq!(
        (replies.matches("saved").count(), replies.matches("\n-").count()),
        (4, 4),
        "{replies}"
    );
}
