//! Two nodes and a controller, on paths that are long or that stop for a while.

#[allow(dead_code, reason = "only its settings and its map are used")]
#[path = "garbage/fuzz_node.rs"]
mod fuzz_node;

use std::collections::VecDeque;
use std::sync::Arc;

use cluster::{
    ClockReading, ClusterMap, FromNode, MapUpdate, MapVersion, MonoTime, ProtocolVersion, ToNode,
    VersionHistory, wire,
};
use stripewell_node::{CloseReason, ConnId, ConnKind, IoAction, Node, NodeSettings};

const STEP_MS: u64 = 5;
/// Connecting, the two proofs of the secret, and TLS.
const HANDSHAKE_ROUND_TRIPS: u64 = 4;

enum Packet {
    Open,
    Bytes(Vec<u8>),
    Reset,
}

/// A connection between the two nodes. Each array has an entry for each of them.
struct Connection {
    ids: [Option<ConnId>; 2],
    /// What is on its way to each node, and when it is due.
    arriving: [VecDeque<(u64, Packet)>; 2],
}

struct Pair {
    nodes: [Node; 2],
    map: ClusterMap,
    now_ms: u64,
    round_trip_ms: u64,
    controller_round_trip_ms: u64,
    /// Nothing passes between the nodes before this.
    stopped_until_ms: u64,
    connections: Vec<Connection>,
    /// Each node's connection to the controller, and when its handshakes end.
    controller: [Option<(ConnId, u64)>; 2],
    controller_dials: usize,
    /// What each node has told the controller.
    told: [Vec<FromNode>; 2],
}

impl Pair {
    fn new(round_trip_ms: u64, controller_round_trip_ms: u64) -> Self {
        let nodes = [0, 1].map(|seed| {
            Node::new(NodeSettings { seed, ..fuzz_node::settings() }, ClockReading::default())
        });
        let mut map = fuzz_node::map(nodes[0].id());
        map.members.insert(nodes[1].id(), map.members[&nodes[0].id()].clone());
        Self {
            nodes,
            map,
            now_ms: 0,
            round_trip_ms,
            controller_round_trip_ms,
            stopped_until_ms: 0,
            connections: Vec::new(),
            controller: [None; 2],
            controller_dials: 0,
            told: Default::default(),
        }
    }

    fn now(&self) -> ClockReading {
        ClockReading { instant: MonoTime(self.now_ms * 1000), unix_us: 1 }
    }

    /// Runs while the controller has each node ping the other, and returns whether either has
    /// reported a stall.
    fn run(&mut self, span_ms: u64) -> bool {
        self.told = Default::default();
        for _ in 0..span_ms / STEP_MS {
            self.now_ms += STEP_MS;
            for end in 0..2 {
                self.serve_controller(end);
                self.deliver(end);
                let now = self.now();
                self.nodes[end].handle_turn(now);
                self.act(end);
            }
        }
        let has_stall =
            |it: &FromNode| matches!(it, FromNode::Heartbeat(it) if !it.suspects.is_empty());
        self.told.iter().flatten().any(has_stall)
    }

    fn tell(&mut self, end: usize, message: &ToNode) {
        let (mut frame, now) = (Vec::new(), self.now());
        wire::encode_frame(message, ProtocolVersion::NEWEST, &mut frame).unwrap();
        self.nodes[end].handle_bytes(self.controller[end].unwrap().0, &frame, now);
    }

    fn serve_controller(&mut self, end: usize) {
        let Some((conn, open_ms)) = self.controller[end] else { return };
        if self.now_ms == open_ms {
            self.nodes[end].handle_controller_handshake(conn, ProtocolVersion::NEWEST);
        } else if self.now_ms == open_ms + self.controller_round_trip_ms {
            self.tell(end, &ToNode::Update(MapUpdate::Snapshot(Arc::new(self.map.clone()))));
        } else if self.now_ms > open_ms + self.controller_round_trip_ms {
            self.tell(end, &ToNode::Probe(self.nodes[1 - end].id()));
        }
    }

    fn deliver(&mut self, end: usize) {
        let (now, node) = (self.now(), &mut self.nodes[end]);
        for Connection { ids, arriving } in &mut self.connections {
            let is_due = |it: &mut (u64, _)| it.0.max(self.stopped_until_ms) <= self.now_ms;
            while let Some((_, packet)) = arriving[end].pop_front_if(is_due) {
                match (packet, ids[end]) {
                    (Packet::Open, _) => {
                        ids[end] = Some(node.handle_accept(ConnKind::Peer, "peer:1", now))
                    }
                    (Packet::Bytes(bytes), Some(id)) => node.handle_bytes(id, &bytes, now),
                    (Packet::Reset, Some(id)) => node.handle_close(id, CloseReason::Broken, now),
                    (_, None) => {}
                }
            }
        }
    }

    fn act(&mut self, end: usize) {
        let due_ms = self.now_ms + self.round_trip_ms / 2;
        while let Some(action) = self.nodes[end].poll_action() {
            match action {
                IoAction::Dial { conn, kind: ConnKind::Controller, .. } => {
                    let handshake_ms = HANDSHAKE_ROUND_TRIPS * self.controller_round_trip_ms;
                    self.controller[end] = Some((conn, self.now_ms + handshake_ms));
                    self.controller_dials += 1;
                }
                IoAction::Dial { conn, .. } => {
                    let mut connection =
                        Connection { ids: [None; 2], arriving: Default::default() };
                    let open_ms = due_ms + HANDSHAKE_ROUND_TRIPS * self.round_trip_ms;
                    connection.ids[end] = Some(conn);
                    connection.arriving[1 - end].push_back((open_ms, Packet::Open));
                    self.connections.push(connection);
                }
                IoAction::Write(conn) => self.write(end, conn, due_ms),
                IoAction::Close(conn) => {
                    if let Some(queue) = self.queue_from(end, conn) {
                        // A connection that is closed in its handshake never reaches the other node.
                        queue.retain(|&(at_ms, _)| at_ms <= due_ms);
                        if matches!(queue.front(), Some((_, Packet::Bytes(_)))) {
                            queue.clear();
                        }
                        queue.push_back((due_ms, Packet::Reset));
                    }
                }
                IoAction::Read(_) => {}
            }
        }
    }

    fn write(&mut self, end: usize, conn: ConnId, due_ms: u64) {
        while let bytes @ [_, ..] = &self.nodes[end].output(conn).to_vec()[..] {
            self.nodes[end].handle_written(conn, bytes.len());
            if let Some(queue) = self.queue_from(end, conn) {
                queue.push_back((due_ms, Packet::Bytes(bytes.to_vec())));
                continue;
            }
            let mut rest = bytes;
            while let Some((message, length)) =
                wire::decode_frame(rest, ProtocolVersion::NEWEST).unwrap()
            {
                self.told[end].push(message);
                rest = &rest[length..];
            }
        }
    }

    fn queue_from(&mut self, end: usize, conn: ConnId) -> Option<&mut VecDeque<(u64, Packet)>> {
        let connection = self.connections.iter_mut().find(|it| it.ids[end] == Some(conn))?;
        Some(&mut connection.arriving[1 - end])
    }
}

#[test]
fn a_link_settles_after_a_stop_however_long_its_round_trip() {
    for round_trip_ms in [10, 20, 60, 100, 200, 300, 500, 1000, 1500] {
        for stop_ms in [0, 1500, 4000, 20_000] {
            let mut pair = Pair::new(round_trip_ms, 10);
            pair.run(20_000);
            pair.stopped_until_ms = pair.now_ms + stop_ms;
            pair.run(stop_ms + 30_000);
            let dials = pair.connections.len();
            pair.run(10_000);
            let answered =
                |it: &FromNode| matches!(it, FromNode::Heartbeat(it) if it.suspects.is_empty());
            let case = format!("a round trip of {round_trip_ms} ms, and a stop of {stop_ms} ms");
            assert!(pair.told.iter().all(|told| told.iter().any(answered)), "no answer: {case}");
            assert_eq!(pair.connections.len(), dials, "still dialling: {case}");
        }
    }
}

#[test]
fn a_link_that_has_recovered_is_not_stalled_by_its_own_dials() {
    let mut pair = Pair::new(100, 10);
    pair.run(10_000);
    pair.stopped_until_ms = pair.now_ms + 1500;
    assert!(pair.run(1800));
    assert!(!pair.run(20_000));
}

#[test]
fn a_distant_controller_is_reached_with_one_dial() {
    for round_trip_ms in [800, 1500] {
        let mut pair = Pair::new(10, round_trip_ms);
        pair.run(30_000);
        assert!(pair.nodes.iter().all(|node| node.map().is_some()));
        assert_eq!(pair.controller_dials, 2);
    }
}

/// No dial outlasts `DIAL_TIMEOUT`. With TLS, the other end's limit on a handshake is met sooner (`journal/240`).
#[test]
#[should_panic(expected = "it is never reached")]
fn known_bug_a_controller_that_is_seconds_away_is_never_reached() {
    let is_reached = |round_trip_ms| {
        let mut pair = Pair::new(10, round_trip_ms);
        pair.run(60_000);
        pair.nodes.iter().all(|node| node.map().is_some())
    };
    assert!(is_reached(1500));
    assert!(is_reached(3000), "it is never reached");
}

#[test]
fn a_peer_relays_a_nodes_reports_for_a_while_and_the_two_share_the_later_map() {
    for ahead in 0..2 {
        let mut pair = Pair::new(10, 10);
        pair.run(2000);
        let history = VersionHistory::try_from(vec![(MapVersion(1), MapVersion(2))]).unwrap();
        let later = Arc::new(ClusterMap { history, ..pair.map.clone() });
        pair.tell(ahead, &ToNode::Update(MapUpdate::Snapshot(later.clone())));
        pair.tell(0, &ToNode::Relay(pair.nodes[1].id()));
        pair.run(2000);

        let reports = Vec::from_iter(pair.told[0].iter().filter_map(|it| match it {
            FromNode::Relayed(node, report) if *node == pair.nodes[1].id() => Some(report),
            _ => None,
        }));
        assert!((8..=12).contains(&reports.len()), "{} reports", reports.len());
        assert!(reports[0].stats.is_some());
        assert!(reports.is_sorted_by(|one, next| one.heartbeat.sequence < next.heartbeat.sequence));
        assert!(pair.nodes.iter().all(|node| node.map() == Some(&*later)));
    }
}
