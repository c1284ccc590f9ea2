//! Peers whose streams no longer match the node's.

use std::sync::Arc;

use cluster::{MapUpdate, MapVersion, NodeId, ProtocolVersion, ToNode, wire};
use stripewell_node::{ConnId, ConnKind};
use twox_hash::XxHash3_64;

use crate::fuzz_node::{FuzzNode, InputFraming, frame};

const PEER: NodeId = NodeId(50);
const PING: [u8; 1] = [4];
const SPOKEN: u16 = ProtocolVersion::NEWEST.0;
const FORGOTTEN: u16 = 0;

/// Gives the node a map of this version, with or without the peer.
fn advance(target: &mut FuzzNode, version: u64, lists_peer: bool) {
    let mut map = target.node.map().unwrap().clone();
    map.history = map.history.continued(&[], MapVersion(version)).unwrap();
    map.members.remove(&PEER);
    if lists_peer {
        map.members.insert(PEER, map.members[&NodeId(1)].clone());
    }
    let (update, mut bytes) = (ToNode::Update(MapUpdate::Snapshot(Arc::new(map))), Vec::new());
    wire::encode_frame(&update, ProtocolVersion::NEWEST, &mut bytes).unwrap();
    target.feed(InputFraming::Controller, &bytes);
    assert_eq!(target.node.map().unwrap().version(), MapVersion(version));
}

fn take_output(target: &mut FuzzNode, conn: ConnId) -> Vec<u8> {
    target.node.handle_turn(target.now);
    let output = target.node.output(conn).to_vec();
    target.node.handle_written(conn, output.len());
    output
}

/// Calls as the peer, with a map of this version. Returns the protocol that the node answers with, if it
/// does, and whether it sends any frame.
fn call(target: &mut FuzzNode, version: u64, protocol: u16, frames: &[u8]) -> (Option<u16>, bool) {
    let words = [1, PEER.0, target.node.id().0, version].map(u64::to_le_bytes);
    let bytes = [words.as_flattened(), &protocol.to_le_bytes(), frames].concat();
    let conn = target.accept(ConnKind::Peer);
    target.node.handle_bytes(conn, &bytes, target.now);
    let answer = take_output(target, conn).last_chunk().copied().map(u16::from_le_bytes);
    (answer, !take_output(target, conn).is_empty())
}

/// A new stream would deliver the ping twice, and the peer would take the answer for a repeat.
#[test]
fn a_stream_that_was_forgotten_is_never_begun_again() {
    let (target, ping) = (&mut FuzzNode::new(), frame(0, &PING));
    advance(target, 2, true);
    assert_eq!(call(target, 2, SPOKEN, &ping), (Some(SPOKEN), true));
    advance(target, 3, false);
    assert_eq!(call(target, 100, SPOKEN, &ping), (None, false), "from another timeline");
    advance(target, 200, true);
    assert_eq!(call(target, 200, SPOKEN, &ping), (Some(FORGOTTEN), false));
}

#[test]
fn a_node_that_a_peer_has_forgotten_takes_a_new_id_once_it_has_that_peers_map() {
    let target = &mut FuzzNode::new();
    let id = target.node.id();
    assert_eq!(call(target, 2, FORGOTTEN, &frame(0, &PING)), (None, false));
    assert_eq!(target.node.id(), id);
    advance(target, 2, true);
    call(target, 2, FORGOTTEN, &[]);
    assert_ne!(target.node.id(), id);
}

/// The node's snapshot is older than the link. The peer would skip its first frames as repeats.
#[test]
fn an_acknowledgement_of_bytes_never_sent_proves_a_snapshot_on_a_new_link_too() {
    let target = &mut FuzzNode::new();
    let (id, mut frame) = (target.node.id(), frame(0, &PING));
    let vote_id = target.node.profile().vote_id;
    frame[16] = 25;
    let checksum = XxHash3_64::oneshot(&frame[4..]) as u32;
    frame[..4].copy_from_slice(&checksum.to_le_bytes());
    call(target, 2, SPOKEN, &frame);
    assert_ne!(target.node.id(), id);
    assert_ne!(target.node.profile().vote_id, vote_id, "it may have forgotten a promise");
}

/// The peer was paused with a map that listed both, and has been dropped since. No link to it is needed.
#[test]
fn a_node_keeps_its_id_if_the_peer_that_has_forgotten_it_is_no_member() {
    let target = &mut FuzzNode::new();
    let id = target.node.id();
    advance(target, 2, true);
    advance(target, 3, false);
    assert_eq!(call(target, 2, FORGOTTEN, &[]), (None, false));
    assert_eq!(target.node.id(), id);
}

#[test]
fn a_node_keeps_its_id_if_it_is_forgotten_in_a_later_map_or_in_another_cluster() {
    let target = &mut FuzzNode::new();
    let id = target.node.id();
    advance(target, 2, true);
    for (cluster, version) in [(1, 3), (2, 2)] {
        let words = [cluster, PEER.0, id.0, version].map(u64::to_le_bytes);
        let bytes = [words.as_flattened(), &FORGOTTEN.to_le_bytes()].concat();
        let conn = target.accept(ConnKind::Peer);
        target.node.handle_bytes(conn, &bytes, target.now);
        assert_eq!(target.node.id(), id);
    }
}
