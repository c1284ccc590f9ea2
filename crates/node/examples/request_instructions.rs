//! Runs pipelined requests through three nodes in one thread, with a clock that stands still, so
//! that a count of instructions is repeatable. The count includes the parity's work.
//!
//! ```text
//! cargo build --release -p stripewell-node --example request_instructions
//! valgrind --tool=callgrind --toggle-collect='*measured*' \
//!     target/release/examples/request_instructions GET 16
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use cluster::*;
use stripewell_node::{ConnId, ConnKind, IoAction, Node, NodeSettings, SizeProfile};

const REQUESTS: usize = 32_000;
const VERSION: MapVersion = MapVersion(1);

struct ThreeNodes {
    nodes: [Node; 3],
    now: ClockReading,
    /// The other end of each connection between nodes.
    other_end: BTreeMap<(usize, ConnId), (usize, ConnId)>,
    replies: Vec<u8>,
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let [_, command, depth] = &args[..] else { panic!("give GET or SET, and a pipeline's depth") };
    let depth = depth.parse().expect("the depth is a number");
    let mut cluster = ThreeNodes::form();
    let client = cluster.nodes[0].handle_accept(ConnKind::Client, "client:1", cluster.now);
    cluster.run(client, &pipelines("SET", 'a', depth));
    cluster.replies.clear();
    measured(&mut cluster, client, &pipelines(command, 'b', depth));
    let reply =
        if command == "GET" { format!("$100\r\n{}\r\n", value('a')) } else { "+OK\r\n".into() };
    assert!(cluster.replies == reply.repeat(REQUESTS).as_bytes(), "some reply was wrong");
    println!("{REQUESTS} requests");
}

#[inline(never)]
fn measured(cluster: &mut ThreeNodes, client: ConnId, pipelines: &[String]) {
    cluster.run(client, pipelines);
}

fn value(filler: char) -> String {
    filler.to_string().repeat(100)
}

fn pipelines(command: &str, filler: char, depth: usize) -> Vec<String> {
    let request = |key| match command {
        "GET" => format!("*2\r\n$3\r\nGET\r\n$16\r\nkey:{key:012}\r\n"),
        _ => format!("*3\r\n$3\r\nSET\r\n$16\r\nkey:{key:012}\r\n$100\r\n{}\r\n", value(filler)),
    };
    (0..REQUESTS).map(request).collect::<Vec<_>>().chunks(depth).map(<[_]>::concat).collect()
}

impl ThreeNodes {
    fn form() -> Self {
        let now = ClockReading { instant: MonoTime(1), unix_us: 1 };
        let nodes = [0, 1, 2].map(|index| Node::new(settings(index), now));
        let mut cluster = Self { nodes, now, other_end: BTreeMap::new(), replies: Vec::new() };
        for _ in 0..200 {
            cluster.now.instant.0 += 5_000;
            cluster.settle();
        }
        cluster
    }

    fn run(&mut self, client: ConnId, pipelines: &[String]) {
        for pipeline in pipelines {
            self.nodes[0].handle_bytes(client, pipeline.as_bytes(), self.now);
            while self.turn(0) {
                self.turn(1);
                self.turn(2);
            }
        }
    }

    fn settle(&mut self) {
        while self.turn(0) | self.turn(1) | self.turn(2) {}
    }

    /// Runs one node's turn and carries out its actions. Returns whether it sent a peer anything.
    fn turn(&mut self, index: usize) -> bool {
        let (now, mut has_sent) = (self.now, false);
        self.nodes[index].handle_turn(now);
        while let Some(action) = self.nodes[index].poll_action() {
            match action {
                IoAction::Dial { conn, kind: ConnKind::Peer, address } => {
                    let peer: usize = address.parse().expect("an address is an index");
                    let accepted = self.nodes[peer].handle_accept(ConnKind::Peer, "peer:1", now);
                    self.other_end.insert((index, conn), (peer, accepted));
                    self.other_end.insert((peer, accepted), (index, conn));
                }
                IoAction::Dial { conn, .. } => {
                    let (map, mut update) = (Arc::new(self.map()), Vec::new());
                    let message = ToNode::Update(MapUpdate::Snapshot(map));
                    wire::encode_frame(&message, ProtocolVersion::NEWEST, &mut update)
                        .expect("it fits");
                    self.nodes[index].handle_controller_handshake(conn, ProtocolVersion::NEWEST);
                    self.nodes[index].handle_bytes(conn, &update, now);
                }
                IoAction::Write(conn) => has_sent |= self.write(index, conn),
                IoAction::Read(_) | IoAction::Close(_) => {}
            }
        }
        has_sent
    }

    fn write(&mut self, index: usize, conn: ConnId) -> bool {
        let other_end = self.other_end.get(&(index, conn)).copied();
        while let length @ 1.. = self.nodes[index].output(conn).len() {
            if let Some((peer, peer_conn)) = other_end {
                let [from, to] = self.nodes.get_disjoint_mut([index, peer]).expect("two nodes");
                to.handle_bytes(peer_conn, from.output(conn), self.now);
            } else {
                self.replies.extend_from_slice(self.nodes[index].output(conn));
            }
            self.nodes[index].handle_written(conn, length);
        }
        other_end.is_some()
    }

    /// One 2+1 stripe, whose first lane has every slot.
    fn map(&self) -> ClusterMap {
        let ids = self.nodes.each_ref().map(Node::id);
        let holder = |node| {
            Some(Holder {
                node,
                incarnation: VERSION,
                whole: true,
                stand_in: false,
                reopened_from: None,
            })
        };
        let member = |index| {
            let (profile, state) = (settings(index).profile, MemberState::Up);
            (ids[index], Member { profile, pod: PodId(0), state, draining: false, slowness: None })
        };
        let (places, lane) = (ids.map(holder).into(), LaneId { stripe: StripeId(0), place: 0 });
        ClusterMap {
            cluster: ClusterId(1),
            history: VersionHistory::starting_at(VERSION),
            code: ErasureCode { k: 2, m: 1 },
            seed: 0,
            settings: ClusterSettings {
                repair_bytes_per_s: 1 << 20,
                compression: cluster::CompressionMode::Fast,
                scrub_round: 0,
                cluster_version: ProtocolVersion::NEWEST,
                backup: None,
                restore: None,
            },
            members: [0, 1, 2].map(member).into(),
            stripes: vec![Stripe {
                epoch: VERSION,
                pod: PodId(0),
                places,
                incoming: None,
                halted: false,
            }],
            slots: vec![SlotRange {
                first: HashSlot(0),
                last: HashSlot(HashSlot::COUNT - 1),
                lane,
            }],
        }
    }
}

fn settings(index: usize) -> NodeSettings {
    let [client_address, peer_address, host] = [(); 3].map(|()| index.to_string());
    NodeSettings {
        profile: NodeProfile {
            keeps_lanes: false,
            client_address,
            peer_address,
            host,
            rack: None,
            memory_bytes: None,
            versions: VersionRange::SUPPORTED,
        },
        controllers: vec!["controller:1".to_owned()],
        seed: index as u64,
        confirm_reads: false,
        verify_reads: false,
        max_clients: 1,
        commands: commands::CommandSettings {
            limits: commands::RequestLimits::MAX,
            scripts_enabled: true,
            process_id: 0,
            seed: 0,
        },
        clocks: cluster::WorkClocks::STOPPED,
        resident_bytes: || 0,
        cpu_times: Default::default,
        size_profile: SizeProfile::Real,
    }
}
