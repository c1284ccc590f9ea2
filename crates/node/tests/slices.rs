//! However slow its requests are, a node finds time for its peers, and for every client.

use std::cell::Cell;

use cluster::{Instant, Now, Profile};
use stripewell_node::{Action, ConnId, Node, Party, Scale, Settings};

const NOW: Now = Now { instant: Instant(1), unix_us: 1 };
const PONG: &[u8] = b"+PONG\r\n";

/// A third of a second passes between any two readings, so every request is slow.
fn stopwatch_us() -> u64 {
    thread_local!(static READING_US: Cell<u64> = const { Cell::new(0) });
    READING_US.replace(READING_US.get() + 333_000)
}

fn node() -> Node {
    let [client_address, peer_address, host] = ["host:1", "host:2", "host"].map(String::from);
    let settings = Settings {
        profile: Profile { client_address, peer_address, host, rack: None, memory_bytes: None },
        controllers: vec!["controller:1".to_owned()],
        seed: 0,
        confirm_reads: false,
        verify_reads: false,
        max_clients: 10,
        commands: commands::Settings {
            password: None,
            cpu_time_us: || 0,
            limits: commands::RequestLimits::FULL,
            scripts_enabled: true,
            process_id: 0,
            seed: 0,
            stopwatch_us,
        },
        resident_bytes: || 0,
        scale: Scale::Real,
    };
    Node::new(settings, NOW)
}

/// One turn, in which each of `senders` sends a request. Gives a client for each reply.
fn turn(node: &mut Node, senders: &[ConnId]) -> Vec<ConnId> {
    senders.iter().for_each(|&client| node.handle_bytes(client, b"PING\r\n", NOW));
    node.handle_turn(NOW);
    let mut answered = Vec::new();
    while let Some(action) = node.poll_action() {
        if let Action::Write(conn) = action
            && node.output(conn).starts_with(PONG)
        {
            answered.extend(vec![conn; node.output(conn).len() / PONG.len()]);
            node.handle_written(conn, node.output(conn).len());
        }
    }

    answered
}

#[test]
fn a_turn_with_no_request_follows_each_slow_one_and_clients_take_turns() {
    let mut node = node();
    let clients = [(); 3].map(|()| node.handle_accept(Party::Client, "somewhere:1", NOW));
    let mut turns = vec![turn(&mut node, &clients)];
    for last in 0..30 {
        let answered = turn(&mut node, &turns[last]);
        turns.push(answered);
    }
    assert!(turns.windows(2).all(|pair| pair.concat().len() <= 1), "{turns:?}");
    for client in clients {
        assert!(turns.concat().iter().filter(|it| **it == client).count() >= 4, "{turns:?}");
    }
}
