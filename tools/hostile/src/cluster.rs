//! A few nodes and their controller, in one thread.
//!
//! The cluster's clock advances by the CPU time of the nodes' turns, as if each had a core of its
//! own, and skips idle periods. So load on the machine does not affect it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use cluster::{ClockReading, ClusterMap, ErasureCode, FromNode, MonoTime, ProtocolVersion, wire};
use controller::{
    AdminRequest, AdminRequestId, BootstrapConfig, Controller, ControllerOutput, SessionId,
    StoreReply, StoreRequest,
};
use node::{ConnKind, Node};

use crate::client::{Pipeline, PipelineClient, ReadPolicy};
use crate::node_process::{CLIENT_READ_BYTES, CONTROLLER_ADDRESS, NodeProcess, PEER_READ_BYTES};
use crate::requests::Request;
use crate::socket::Socket;

/// One more than a stripe needs, so that a dead node's lanes have somewhere to go.
const NODES: usize = 4;
const CODE: ErasureCode = ErasureCode { k: 2, m: 1 };
const SHORTEST_ROUND: Duration = Duration::from_micros(20);
/// Several times the longest that a request and its reply may wait.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(20);

/// The parameters that vary between clusters.
#[derive(Clone, Copy, Debug)]
pub struct ClusterShape {
    /// Each node's `--memory`.
    pub memory_bytes: u64,
    /// How many stripes there are.
    pub stripes: u16,
    /// Whether the nodes run with `--state-dir`.
    pub has_state_dirs: bool,
    /// Whether a script is taken for endless after 100 ms, and not after seconds. Such a script holds its slot until it is
    /// stopped, and the fuzzer's attacks have hundreds.
    pub stops_scripts_early: bool,
}

/// A cluster whose nodes' turns are all checked for time and memory.
pub struct InProcessCluster {
    now: ClockReading,
    nodes: Vec<NodeProcess>,
    controller: Controller,
    /// The controller's connections, each with the start of its next message.
    sessions: BTreeMap<SessionId, (Socket, Vec<u8>)>,
    sessions_made: u64,
    stored: Option<Arc<ClusterMap>>,
    /// The CPU time of all turns so far.
    pub cpu_time: Duration,
    /// A turn that takes more CPU time than this is a failure.
    pub max_turn: Duration,
}

impl InProcessCluster {
    /// Forms a cluster, and lets it settle.
    pub fn form(shape: ClusterShape) -> anyhow::Result<Self> {
        let now = ClockReading { instant: MonoTime(1), unix_us: 1_800_000_000_000_000 };
        let bootstrap = BootstrapConfig {
            repair_bytes_per_s: None,
            compression: cluster::CompressionMode::Fast,
            code: CODE,
            nodes: NODES,
            stripes: Some(shape.stripes),
            pod_hosts: 24,
            hash_key: 1,
        };
        let mut cluster = Self {
            now,
            nodes: (0..NODES)
                .map(|index| NodeProcess::new(index, shape, now))
                .collect::<Result<_, _>>()?,
            controller: Controller::new(bootstrap, 1, now),
            sessions: BTreeMap::new(),
            sessions_made: 0,
            stored: None,
            cpu_time: Duration::ZERO,
            max_turn: Duration::MAX,
        };
        cluster.run_for(Duration::from_secs(3))?;
        ensure!(cluster.nodes.iter().all(|it| it.node.map().is_some()), "no cluster has formed");
        Ok(cluster)
    }

    /// The cluster's steady clock.
    pub fn now(&self) -> MonoTime {
        self.now.instant
    }

    /// The cluster's wall clock.
    pub fn unix_ms(&self) -> u64 {
        self.now.unix_us / 1000
    }

    /// The latest map.
    pub fn map(&self) -> &ClusterMap {
        self.stored.as_ref().expect("the cluster has formed")
    }

    /// The longest turn that any living node has taken.
    pub fn longest_turn(&self) -> Duration {
        self.nodes.iter().map(|process| process.longest_turn).max().unwrap_or_default()
    }

    /// The living node that owns a key.
    pub fn owner(&mut self, key: &[u8]) -> Option<&mut Node> {
        self.owner_index(key).map(|index| &mut self.nodes[index].node)
    }

    /// Whether one node owns both keys.
    pub fn share_owner(&self, one: &[u8], other: &[u8]) -> bool {
        self.owner_index(one) == self.owner_index(other)
    }

    /// Kills a key's owner, and waits for its successor. The rebuild is slowed, so that requests
    /// meet absent pages.
    pub fn crash_owner(&mut self, key: &[u8]) -> anyhow::Result<()> {
        let order = AdminRequest::SetRepairRate { bytes_per_s: 1 << 20 };
        self.controller.handle_admin_request(AdminRequestId(0), order, self.now);
        self.run_for(Duration::from_millis(200))?;
        self.nodes.remove(self.owner_index(key).context("the key has no owner")?);
        let deadline = self.now() + ANSWER_TIMEOUT;
        while self.owner_index(key).is_none() {
            ensure!(self.now() < deadline, "a dead node's lane has found no new owner");
            self.round(false)?;
        }
        Ok(())
    }

    /// Sends requests to a key's owner on a new connection, and returns the bytes of the replies.
    pub fn call(&mut self, key: &[u8], requests: &[Request]) -> anyhow::Result<Vec<u8>> {
        Ok(self.call_at_once(key, &[requests])?.remove(0))
    }

    /// Like [`Self::call`], on several connections.
    pub fn call_at_once(
        &mut self,
        key: &[u8],
        connections: &[impl AsRef<[Request]>],
    ) -> anyhow::Result<Vec<Vec<u8>>> {
        let mut clients = Vec::new();
        for requests in connections {
            let pipeline = requests.as_ref().iter().collect::<Pipeline>();
            clients.push(PipelineClient::new(self.connect(key)?, &pipeline, ReadPolicy::Keeps));
        }
        self.serve(&mut clients, Duration::MAX)?;
        ensure!(
            clients.iter().all(PipelineClient::is_answered),
            "a harmless client was disconnected"
        );
        Ok(clients.into_iter().map(|client| client.kept).collect())
    }

    /// Has a crowd of clients send a key's owner the same requests, and reset their connections once the nodes have used
    /// `cpu_time`, or that much time has passed.
    pub fn send_and_leave(
        &mut self,
        key: &[u8],
        (count, requests): (usize, &[Request]),
        cpu_time: Duration,
    ) -> anyhow::Result<()> {
        let mut pipeline = requests.iter().collect::<Pipeline>();
        pipeline.stop_counting();
        let connect =
            |_| Ok(PipelineClient::new(self.connect(key)?, &pipeline, ReadPolicy::Discards));
        let mut clients = (0..count).map(connect).collect::<anyhow::Result<Vec<_>>>()?;
        let (began_at, used) = (self.now(), self.cpu_time);
        while (self.cpu_time - used < cpu_time) && (self.now() - began_at < cpu_time) {
            clients.iter_mut().try_for_each(|client| client.exchange().map(drop))?;
            self.round(false)?;
        }
        clients.into_iter().for_each(PipelineClient::hang_up);
        Ok(())
    }

    /// Has a crowd of clients subscribe at a key's owner and read all that comes, while another client sends `messages`.
    pub fn publish_to_crowd(
        &mut self,
        key: &[u8],
        (count, subscriptions): (usize, &[Request]),
        messages: &[Request],
    ) -> anyhow::Result<()> {
        let mut clients = Vec::new();
        for (count, requests) in [(count, subscriptions), (1, messages)] {
            let pipeline = requests.iter().collect::<Pipeline>();
            for _ in 0..count {
                clients.push(PipelineClient::new(
                    self.connect(key)?,
                    &pipeline,
                    ReadPolicy::Discards,
                ));
            }
            self.serve(&mut clients, Duration::MAX)?;
            clients.iter_mut().for_each(PipelineClient::stop_counting);
        }
        Ok(())
    }

    pub(crate) fn connect(&mut self, key: &[u8]) -> anyhow::Result<Socket> {
        let index = self.owner_index(key).context("the key has no owner")?;
        let (near, far) = Socket::pair(CLIENT_READ_BYTES);
        self.nodes[index].arrivals.push((ConnKind::Client, far));
        Ok(near)
    }

    /// Runs until the clients have all that they wait for, or the nodes have used `cpu_time`.
    pub(crate) fn serve(
        &mut self,
        clients: &mut [PipelineClient],
        cpu_time: Duration,
    ) -> anyhow::Result<()> {
        let (began, mut moved_at) = (self.cpu_time, self.now());
        while self.cpu_time - began < cpu_time {
            let mut has_moved = false;
            for client in &mut *clients {
                has_moved |= client.exchange()?;
            }
            if has_moved {
                moved_at = self.now();
            } else if clients.iter().all(PipelineClient::is_done) {
                break;
            } else if self.now() - moved_at > ANSWER_TIMEOUT {
                // A node need not serve anyone while clients that do not read hold its buffers.
                if clients.iter().any(PipelineClient::is_hoarding) {
                    break;
                }
                bail!("a request got no whole reply in {ANSWER_TIMEOUT:?}");
            }
            self.round(has_moved)?;
        }
        Ok(())
    }

    /// Runs this many rounds, whatever the clients still wait for.
    pub(crate) fn serve_for_rounds(
        &mut self,
        clients: &mut [PipelineClient],
        rounds: usize,
    ) -> anyhow::Result<()> {
        for _ in 0..rounds {
            clients.iter_mut().try_for_each(|client| client.exchange().map(drop))?;
            self.round(true)?;
        }
        Ok(())
    }

    /// Lets time pass.
    pub fn run_for(&mut self, span: Duration) -> anyhow::Result<()> {
        let until = self.now() + span;
        while self.now() < until {
            self.round(false)?;
        }
        Ok(())
    }

    /// Lets the nodes train dictionaries on what they hold, and compress it. They train at no other time.
    pub fn compress(&mut self) -> anyhow::Result<()> {
        for _ in 0..8 {
            self.run_for(Duration::from_millis(500))?;
            self.nodes.iter_mut().for_each(NodeProcess::train);
        }
        Ok(())
    }

    fn owner_index(&self, key: &[u8]) -> Option<usize> {
        let owner = self.map().owner(self.map().lane_of(commands::slot_of(key))).node;
        self.nodes.iter().position(|process| process.node.id() == owner)
    }

    /// Gives a turn to every process that has work. If none has, and `is_more` is false, the clock
    /// skips ahead.
    fn round(&mut self, mut is_more: bool) -> anyhow::Result<()> {
        let mut took = SHORTEST_ROUND;
        for index in 0..self.nodes.len() {
            if self.nodes[index].has_work(self.now) {
                let turn = self.nodes[index].turn(self.now, self.max_turn)?;
                (self.cpu_time, took, is_more) = (self.cpu_time + turn, took.max(turn), true);
                self.answer_dials(index);
            }
        }
        is_more |= self.controller_turn();
        if !is_more {
            let deadlines = self.nodes.iter().map(|process| process.node.deadline());
            took = took.max(deadlines.fold(self.controller.deadline(), MonoTime::min) - self.now());
        }
        self.now.instant = self.now.instant + took;
        self.now.unix_us += took.as_micros() as u64;
        Ok(())
    }

    fn answer_dials(&mut self, index: usize) {
        for (conn, address) in std::mem::take(&mut self.nodes[index].dials) {
            let (near, far) = Socket::pair(PEER_READ_BYTES);
            if address == CONTROLLER_ADDRESS {
                self.sessions_made += 1;
                self.sessions.insert(SessionId(self.sessions_made), (far, Vec::new()));
            } else if let Some(peer) =
                self.nodes.iter_mut().find(|it| it.profile.peer_address == address)
            {
                peer.arrivals.push((ConnKind::Peer, far));
            } else {
                drop(far);
            }
            let socket = Some(near).filter(|it| !it.has_hung_up());
            self.nodes[index].handle_dialled(conn, socket, self.now);
        }
    }

    /// Gives the controller a turn if it has work. Returns whether it did.
    fn controller_turn(&mut self) -> bool {
        let mut is_due = self.controller.deadline() <= self.now.instant;
        self.sessions.retain(|&session, (socket, input)| {
            is_due |= socket.is_readable() || socket.has_hung_up();
            socket.read(|bytes| input.extend(bytes));
            while let Some((message, length)) =
                wire::decode_frame::<FromNode>(input, ProtocolVersion::NEWEST)
                    .expect("a node sends only messages")
            {
                input.drain(..length);
                self.controller.handle_message(session, message, self.now);
            }
            if socket.has_hung_up() {
                self.controller.handle_close(session, self.now);
            }
            !socket.has_hung_up()
        });
        if is_due {
            self.controller.handle_turn(self.now);
        }
        while let Some(output) = self.controller.poll_output() {
            match output {
                ControllerOutput::Send(session, message) => {
                    let Some((socket, _)) = self.sessions.get(&session) else { continue };
                    let mut bytes = Vec::new();
                    wire::encode_frame(&message, ProtocolVersion::NEWEST, &mut bytes)
                        .expect("the newest version has every message");
                    assert_eq!(socket.write(&bytes), bytes.len(), "a node reads every round");
                }
                ControllerOutput::Close(session) => _ = self.sessions.remove(&session),
                ControllerOutput::Store(request) => {
                    let reply = self.answer_as_store(request);
                    self.controller.handle_store(reply, self.now);
                    self.controller.handle_turn(self.now);
                }
                ControllerOutput::Reply(..) => {}
            }
        }
        is_due
    }

    /// There is one controller, so no swap can conflict.
    fn answer_as_store(&mut self, request: StoreRequest) -> StoreReply {
        match (request, &self.stored) {
            (StoreRequest::Read { .. }, None) => StoreReply::Empty,
            (StoreRequest::Read { .. }, Some(map)) => StoreReply::Found(map.clone()),
            (StoreRequest::Swap { map, .. }, _) => {
                self.stored = Some(map);
                StoreReply::Swapped
            }
        }
    }
}
