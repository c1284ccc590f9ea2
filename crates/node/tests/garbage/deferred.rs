//! A peer that is ahead of a node's map, and floods it.

use std::sync::Arc;

use cluster::{ClusterMap, MapUpdate, MapVersion, NodeId, ProtocolVersion, VersionHistory, wire};
use stripewell_node::{ConnId, ConnKind, IoAction};

use crate::fuzz_node::{FuzzNode, InputFraming, frame};

/// A message that needs version 2 of the map.
const NOTICE: [u8; 2] = [1, 2];
/// A request for the map, from a node that has version 1.
const WANT_MAP: [u8; 2] = [2, 1];
const MAP_TAG: u8 = 3;
const PREAMBLE_BYTES: usize = 34;

/// Version 2 of the map, which has the latest peer as a member.
fn next_map(target: &FuzzNode) -> ClusterMap {
    let mut map = target.node.map().unwrap().clone();
    map.history = VersionHistory::try_from(vec![(MapVersion(1), MapVersion(2))]).unwrap();
    let peer = NodeId(u64::from_le_bytes(target.preamble()[8..16].try_into().unwrap()));
    map.members.insert(peer, map.members[&NodeId(1)].clone());
    map
}

fn map_message(map: ClusterMap) -> Vec<u8> {
    let mut update = Vec::new();
    wire::encode(&MapUpdate::Snapshot(Arc::new(map)), ProtocolVersion::NEWEST, &mut update)
        .unwrap();
    [&[MAP_TAG], &update[..]].concat()
}

/// Many frames of messages that are ahead of the map, and then one with the map that they need.
fn flood(target: &FuzzNode) -> (Vec<u8>, Vec<u8>) {
    let mut notices = Vec::new();
    for _ in 0..10_000 {
        notices.extend(frame(notices.len() as u64, &NOTICE.repeat(15)));
    }
    let map = frame(notices.len() as u64, &map_message(next_map(target)));
    (notices, map)
}

fn connect(target: &mut FuzzNode) -> ConnId {
    let (conn, preamble) = (target.accept(ConnKind::Peer), target.preamble());
    target.node.handle_bytes(conn, &preamble, target.now);
    target.node.handle_written(conn, PREAMBLE_BYTES);
    conn
}

/// Sends frames, and returns how much of the stream the node then acknowledges, or `None` if it
/// closes the connection.
fn send(target: &mut FuzzNode, conn: ConnId, frames: &[u8]) -> Option<u64> {
    target.node.handle_bytes(conn, frames, target.now);
    target.now.instant.0 += 100_000;
    target.node.handle_turn(target.now);
    if std::iter::from_fn(|| target.node.poll_action()).any(|it| it == IoAction::Close(conn)) {
        return None;
    }
    let acknowledged = |frame: &[u8]| u64::from_le_bytes(frame[16..24].try_into().unwrap());
    Some(split_frames(target.node.output(conn)).last().map_or(0, acknowledged))
}

fn split_frames(mut output: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = u32::from_le_bytes(output.get(4..8)?.try_into().unwrap());
        output.split_off(..length as usize)
    })
}

#[test]
fn messages_ahead_of_the_map_are_counted_bounded_and_not_acknowledged_until_it_comes() {
    let mut target = FuzzNode::new();
    let (notices, map) = flood(&target);
    let conn = connect(&mut target);
    let before = target.node.stats().memory.buffers;

    assert_eq!(send(&mut target, conn, &notices), Some(0));
    let held = target.node.stats().memory.buffers - before;
    assert!((1 << 10..4 << 10).contains(&held), "{held} bytes, where the bound is 1 KiB");

    assert_eq!(
        send(&mut target, conn, &map),
        None,
        "it closes the connection, to be sent the rest again"
    );
    assert_eq!(target.node.map().unwrap().version(), MapVersion(2));

    let (conn, all) = (connect(&mut target), [notices, map].concat());
    assert_eq!(send(&mut target, conn, &all), Some(all.len() as u64));
}

#[test]
fn each_tick_one_more_peer_that_is_ahead_is_asked_for_its_map() {
    let mut target = FuzzNode::new();
    let conns = [(); 2].map(|()| {
        // Feeding nothing moves the target on to a new peer.
        target.feed(InputFraming::None, &[]);
        connect(&mut target)
    });
    for conn in conns {
        target.node.handle_bytes(conn, &frame(0, &NOTICE), target.now);
    }
    for ticks in 1..=2 {
        target.now.instant.0 += 100_000;
        target.node.handle_turn(target.now);
        let was_asked = |conn: &&ConnId| {
            split_frames(target.node.output(**conn)).any(|frame| frame[28..] == WANT_MAP)
        };
        assert_eq!(conns.iter().filter(was_asked).count(), ticks);
    }
}

#[test]
fn a_census_is_not_done_while_its_interests_wait_for_a_map() {
    const PUBSUB_TAG: u8 = 13;
    /// The peer asks who wants channel `c`, as of epoch 2.
    const LOOKUP: [u8; 9] = [PUBSUB_TAG, 4, 1, 0, 0, 2, 0, 1, b'c'];
    /// It wants that channel itself, as of epoch 3.
    const INTEREST: [u8; 8] = [PUBSUB_TAG, 0, 1, 3, 0, 1, b'c', 1];
    const CENSUS_DONE: [u8; 3] = [PUBSUB_TAG, 3, 1];
    /// The nodes that have not finished the census: 1, 2, 3 and the peer.
    const ANSWER: [u8; 10] = [PUBSUB_TAG, 6, 1, 1, 2, 4, 1, 2, 3, 101];

    let mut target = FuzzNode::new();
    let mut map = next_map(&target);
    let stripe = &mut map.stripes[0];
    stripe.epoch = MapVersion(2);
    let owner = stripe.places[0].as_mut().unwrap();
    (owner.node, owner.incarnation, owner.whole) = (target.node.id(), MapVersion(2), false);
    let conn = connect(&mut target);
    let messages = [&map_message(map)[..], &LOOKUP, &INTEREST, &CENSUS_DONE].concat();
    send(&mut target, conn, &frame(0, &messages));
    for _ in 0..7 {
        send(&mut target, conn, &[]);
    }
    let output = target.node.output(conn);
    assert!(output.windows(ANSWER.len()).any(|it| it == ANSWER), "{output:?}");
}
