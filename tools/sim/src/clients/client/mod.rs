//! A simulated cluster client. It pipelines. Without tickets, it resends only what a node has refused with `ASK`.

mod ticketed;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cluster::{ClusterMap, HashSlot, LaneRoute, MemberState};
use resp::{RespReply, encode_request};
use rustc_hash::FxHashMap;
use tracing::debug;

use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::checks::{CallOutcome, ModelAnswer, Op, VaultSide, Violation, traded};
use crate::clients::key::{KeyId, KeyKind};
use crate::clients::resp_codec::{self, CommandWriter};
use crate::clients::tickets::{ClientTickets, TicketVerdict, TicketedCall};
use crate::clients::workload::Workload;
use crate::crowds::node_shown_to;
use crate::network::SimNetwork;
use crate::rng::SimRng;
use crate::stream::BufferedSocket;
use crate::time::{TrueTime, millis};

/// The maximum number of requests in flight on one connection.
const PIPELINE: usize = 6;
/// About one read in this many is queued behind a `KEYS`.
const READS_PER_SCAN: usize = 64;

/// The parameters of one client.
#[derive(Clone, Copy, Debug)]
pub struct ClientBehaviour {
    routing: RoutingPolicy,
    writes: f64,
    /// The maximum number of requests that the client sends at once.
    burst: usize,
    /// How long the client waits before it disconnects. With `None`, every request must be
    /// answered.
    timeout: Option<Duration>,
    /// The library that the client claims to be, so that the nodes' guards for it meet every fault.
    library: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum RoutingPolicy {
    /// Sees each map as soon as the store has it.
    KnowsMap,
    /// Follows `MOVED`, and picks any node after a failure.
    FollowsRedirects,
    /// Stays with a node for as long as it answers, and for a while after it says `MOVED`.
    Sticky,
    /// Sends half its requests to a lane's former owner.
    FormerOwners,
}

impl ClientBehaviour {
    /// The auditing client, which sends only the requests that the audit gives it.
    pub const AUDITOR: Self = Self {
        routing: RoutingPolicy::KnowsMap,
        writes: 0.0,
        burst: 0,
        timeout: None,
        library: None,
    };

    /// The first two clients together expose stale reads. One writes to a new owner at once. The
    /// other reads from the old owner, and disconnects rather than wait behind a held read.
    pub fn new(index: usize, rng: &mut SimRng) -> Self {
        let any_routing = rng.pick(&[
            RoutingPolicy::KnowsMap,
            RoutingPolicy::FollowsRedirects,
            RoutingPolicy::Sticky,
        ]);
        let any_timeout = rng.chance(0.5).then(|| rng.millis(200, 3000));
        let (routing, writes, timeout) = match index {
            0 => (RoutingPolicy::KnowsMap, 0.7, None),
            1 => (RoutingPolicy::FormerOwners, 0.0, Some(rng.millis(20, 60))),
            _ => (any_routing, rng.pick(&[0.0, 0.3, 0.6, 0.9]), any_timeout),
        };
        let library =
            (index != 1).then_some(if timeout.is_some() { "redis-py" } else { "ioredis" });
        Self { routing, writes, burst: rng.pick(&[1, 2, 4]), timeout, library }
    }
}

pub struct SimClient {
    actor: ActorId,
    behaviour: ClientBehaviour,
    rng: SimRng,
    conns: BTreeMap<NodeAddress, NodeConn>,
    routes: FxHashMap<HashSlot, NodeAddress>,
    next_burst: TrueTime,
    tickets: Option<ClientTickets>,
    /// The writes on which it has hung up.
    given_up: Vec<(KeyId, Op)>,
}

/// A connection to one node.
struct NodeConn {
    stream: BufferedSocket,
    waiting: VecDeque<PendingRequest>,
    /// The number of the latest `WATCH`'s ticket.
    watch_number: Option<u64>,
}

struct PendingRequest {
    key: KeyId,
    call: usize,
    sent: TrueTime,
    replies_to_come: usize,
    watch: WatchState,
    /// Whether one of its replies was `ASK`.
    is_asked_again: bool,
    /// The call of which this is one try, if it has a ticket, and what the last reply says of that ticket.
    ticketed: Option<TicketedCall>,
    verdict: Option<TicketVerdict>,
}

/// A request's role in a transaction. A connection has at most one transaction under way.
#[derive(Clone, Copy, PartialEq, Eq)]
enum WatchState {
    None,
    /// The request watches a vault and reads it. A trade follows.
    Reading,
}

impl SimClient {
    pub fn new(actor: ActorId, behaviour: ClientBehaviour, rng: SimRng) -> Self {
        let (conns, routes, given_up) = Default::default();
        Self {
            actor,
            behaviour,
            rng,
            conns,
            routes,
            next_burst: TrueTime::ZERO,
            tickets: None,
            given_up,
        }
    }

    /// No wall clock is wrong by more than `skew`.
    pub fn with_tickets(mut self, skew: Duration) -> Self {
        Self { tickets: Some(ClientTickets::new(skew, &mut self.rng)), ..self }
    }

    /// Whether no request is in flight.
    pub fn is_idle(&self) -> bool {
        self.conns.values().all(|conn| conn.waiting.is_empty())
            && self.tickets.as_ref().is_none_or(|tickets| tickets.retries.is_empty())
    }

    /// Gives the client a turn at once, because the load level has changed.
    pub fn wake(&mut self, network: &mut SimNetwork) {
        self.next_burst = network.now;
        network.wake(self.actor, network.now);
    }

    pub fn turn(
        &mut self,
        network: &mut SimNetwork,
        workload: &mut Workload,
        map: &ClusterMap,
    ) -> Result<(), Violation> {
        network.poll(self.actor);
        for node_address in self.conns.keys().copied().collect::<Vec<_>>() {
            self.read_replies(node_address, network, workload, map)?;
        }
        if self.next_burst <= network.now {
            let pause = workload.pause(network.now).filter(|_| self.behaviour.burst > 0);
            if pause.is_some() {
                for _ in 0..self.rng.between(1, self.behaviour.burst) {
                    self.send_random_request(network, workload, map);
                }
            }
            self.send_repeats(network, workload, map);
            self.next_burst = network.now + pause.unwrap_or(millis(500));
        }
        self.conns.values_mut().for_each(|conn| conn.stream.flush(network));
        network.wake(self.actor, self.next_burst);
        Ok(())
    }

    /// Queues one request for the next turn, and returns its index in the key's history.
    pub fn ask(
        &mut self,
        (key, op): (KeyId, Op),
        has_left_front: bool,
        network: &mut SimNetwork,
        workload: &mut Workload,
        map: &ClusterMap,
    ) -> usize {
        let slot = workload.keys[key.0].slot;
        let node_address = match has_left_front && (map.route(map.lane_of(slot)) != LaneRoute::Lost)
        {
            true => NodeAddress::of(map.owner(map.lane_of(slot)).node, map),
            false => self.route(key, workload, map),
        };
        network.wake(self.actor, network.now);
        self.conn(node_address, network).send(key, op, WatchState::None, workload, network.now)
    }

    fn send_random_request(
        &mut self,
        network: &mut SimNetwork,
        workload: &mut Workload,
        map: &ClusterMap,
    ) {
        let key = workload.pick_key();
        let node_address = self.route(key, workload, map);
        let writes = self.rng.chance(self.behaviour.writes) && workload.takes_writes(key);
        let transacts = workload.keys[key.0].kind == KeyKind::Vault && self.rng.chance(0.7);
        let conn = self.conn(node_address, network);
        if conn.waiting.len() >= PIPELINE {
            return;
        }
        let watching = conn.waiting.iter().any(|request| request.watch == WatchState::Reading);
        let (op, watch) = match writes {
            true if transacts && !watching && workload.has_watches => {
                (Op::Get, WatchState::Reading)
            }
            true => (workload.pick_write(key, network.now), WatchState::None),
            false => (Op::Get, WatchState::None),
        };
        if op != Op::Get && self.tickets.is_some() {
            return self.send_ticketed(node_address, (key, op), workload, map, network.now);
        }
        if watch == WatchState::Reading {
            self.conn(node_address, network).watch_number = self.watch_ticket(network.now);
        }
        self.conn(node_address, network).send(key, op, watch, workload, network.now);
    }

    fn route(&mut self, key: KeyId, workload: &Workload, map: &ClusterMap) -> NodeAddress {
        let slot = workload.keys[key.0].slot;
        let former =
            workload.former_owners.get(&map.lane_of(slot)).filter(|_| self.rng.chance(0.5));
        let lane = map.lane_of(slot);
        let owner = || NodeAddress::of(map.owner(lane).node, map);
        let up = map.members.iter().filter(|(_, member)| member.state == MemberState::Up);
        let anyone = || self.rng.any(up).map_or_else(owner, |(id, _)| NodeAddress::of(*id, map));
        match self.behaviour.routing {
            RoutingPolicy::KnowsMap if map.route(lane) == LaneRoute::Lost => anyone(),
            RoutingPolicy::KnowsMap => NodeAddress::of(node_shown_to(self.actor, slot, map), map),
            RoutingPolicy::FormerOwners => former.copied().unwrap_or_else(owner),
            RoutingPolicy::FollowsRedirects => *self.routes.entry(slot).or_insert_with(anyone),
            RoutingPolicy::Sticky => *self.routes.entry(slot).or_insert_with(owner),
        }
    }

    fn conn(&mut self, node_address: NodeAddress, network: &mut SimNetwork) -> &mut NodeConn {
        self.conns.entry(node_address).or_insert_with(|| {
            let socket = network.dial(self.actor, ActorId::Node(node_address), PortKind::Client);
            let mut stream = BufferedSocket::new(socket);
            if let Some(library) = self.behaviour.library {
                encode_request(&mut stream.output, &["CLIENT", "REPLY", "SKIP"]);
                encode_request(&mut stream.output, &["CLIENT", "SETINFO", "LIB-NAME", library]);
            }
            NodeConn { stream, waiting: VecDeque::new(), watch_number: None }
        })
    }

    /// Reads a node's replies, and disconnects if the connection has ended or timed out.
    fn read_replies(
        &mut self,
        node_address: NodeAddress,
        network: &mut SimNetwork,
        workload: &mut Workload,
        map: &ClusterMap,
    ) -> Result<(), Violation> {
        let conn = self.conns.get_mut(&node_address).expect("only this hangs up");
        let open = conn.stream.fill(network);
        while let Some((request, outcome)) =
            self.conns.get_mut(&node_address).map_or(Ok(None), |conn| {
                conn.next_outcome(workload, network.now)
                    .map_err(|reply| Violation::MalformedReply(node_address, reply))
            })?
        {
            self.record_outcome(node_address, request, outcome, workload, map, network.now)?;
        }
        let conn = &self.conns[&node_address];
        let orphaned = network.is_orphan(conn.stream.socket).then_some(millis(1000));
        let waited = conn.waiting.front().map(|request| network.now - request.sent);
        if !open || self.behaviour.timeout.or(orphaned).is_some_and(|most| waited > Some(most)) {
            self.hang_up(node_address, network, workload)?;
        }
        Ok(())
    }

    fn record_outcome(
        &mut self,
        node_address: NodeAddress,
        mut request: PendingRequest,
        outcome: CallOutcome,
        workload: &mut Workload,
        map: &ClusterMap,
        now: TrueTime,
    ) -> Result<(), Violation> {
        match request.ticketed.take() {
            Some(ticketed) => {
                let has_ended =
                    self.handle_try(ticketed, (&outcome, request.verdict), workload, now)?;
                request.is_asked_again &= has_ended;
            }
            None => workload.keys[request.key.0].end(request.call, outcome.clone()),
        }
        let key = &workload.keys[request.key.0];
        debug!("{} at {node_address:?}: {:?}", key.name, key.calls[request.call]);
        let slot = key.slot;
        let op = key.calls[request.call].op.clone();
        let connection = key.calls[request.call].connection;
        let is_transaction = key.kind == KeyKind::Vault && matches!(op, Op::SetIf(..));
        // An outcome that is unknown here came from an `UNCERTAIN` reply, since a timeout ends in `hang_up`.
        if outcome == CallOutcome::Unknown
            && (now - request.sent < millis(1000))
            && self.given_up.contains(&(request.key, op.clone()))
        {
            workload.refused_repeats.push((connection, request.sent, op.clone()));
        }
        if let CallOutcome::Refused(error) = &outcome
            && (error.starts_with("MOVED") || error.starts_with("ASK"))
            && error.ends_with(&ActorId::Node(node_address).address(PortKind::Client))
        {
            workload.self_redirects += 1;
        }
        match outcome {
            CallOutcome::Answered(ModelAnswer::Value(vault), _)
                if request.watch == WatchState::Reading && workload.takes_writes(request.key) =>
            {
                let after =
                    traded(vault.as_ref(), self.rng.pick(&[VaultSide::Left, VaultSide::Right]));
                let op = Op::SetIf(vault, after);
                if self.tickets.is_some() {
                    self.send_ticketed(node_address, (request.key, op), workload, map, now);
                } else {
                    let conn = self.conns.get_mut(&node_address).expect("it has just answered");
                    conn.send(request.key, op, WatchState::None, workload, now);
                }
            }
            // A transaction has lost its watch, which was its condition.
            CallOutcome::Refused(_) if request.is_asked_again && !is_transaction => {
                let conn = self.conns.get_mut(&node_address).expect("it has just answered");
                conn.send_after_asking(request.key, op, workload, now);
            }
            CallOutcome::Refused(_)
                if self.behaviour.routing == RoutingPolicy::Sticky && self.rng.chance(0.7) => {}
            CallOutcome::Refused(error) if error.starts_with("MOVED") => {
                self.routes
                    .insert(slot, NodeAddress::at(error.rsplit(' ').next().unwrap_or_default()));
            }
            CallOutcome::Refused(error) if error.starts_with("CLUSTERDOWN") => {
                self.routes.remove(&slot);
            }
            _ => {}
        }
        Ok(())
    }

    fn hang_up(
        &mut self,
        node_address: NodeAddress,
        network: &mut SimNetwork,
        workload: &mut Workload,
    ) -> Result<(), Violation> {
        let Some(conn) = self.conns.remove(&node_address) else { return Ok(()) };
        for request in conn.waiting {
            let unsent = network.was_refused(conn.stream.socket);
            let outcome = if unsent {
                CallOutcome::Refused("no connection".into())
            } else {
                CallOutcome::Unknown
            };
            if let Some(ticketed) = request.ticketed {
                self.handle_try(ticketed, (&outcome, None), workload, network.now)?;
                continue;
            }
            let key = &mut workload.keys[request.key.0];
            key.end(request.call, outcome);
            let op = &key.calls[request.call].op;
            self.given_up.extend((!unsent && *op != Op::Get).then(|| (request.key, op.clone())));
            debug!("{} at {node_address:?}: {:?}", key.name, key.calls[request.call]);
        }
        network.close(conn.stream.socket);
        self.routes.retain(|_, route| *route != node_address);
        Ok(())
    }
}

impl NodeConn {
    fn send(
        &mut self,
        id: KeyId,
        op: Op,
        watch: WatchState,
        workload: &mut Workload,
        now: TrueTime,
    ) -> usize {
        if watch == WatchState::Reading {
            workload.record_proof(self.stream.socket.0, Some(workload.keys[id.0].slot), now);
        }
        let (has_large_collections, key) =
            (workload.has_large_collections, &mut workload.keys[id.0]);
        let mut commands = CommandWriter::new(&mut self.stream.output, has_large_collections);
        commands.has_long_scripts = workload.has_long_scripts;
        if watch == WatchState::Reading {
            commands.watch(key);
            if let Some(number) = self.watch_number {
                commands.add_ticket(&format!("0.{number:x}.0.0"));
            }
        }
        if watch == WatchState::None
            && workload.has_scans
            && key.calls.len() % READS_PER_SCAN == READS_PER_SCAN - 1
            && op == Op::Get
        {
            commands.scan();
        }
        commands.op(key, &op);
        let (replies_to_come, call) = (commands.count, key.begin(op, self.stream.socket.0, now));
        self.waiting.push_back(PendingRequest {
            key: id,
            call,
            sent: now,
            replies_to_come,
            watch,
            is_asked_again: false,
            ticketed: None,
            verdict: None,
        });
        call
    }

    fn send_after_asking(&mut self, id: KeyId, op: Op, workload: &mut Workload, now: TrueTime) {
        workload.record_proof(self.stream.socket.0, None, now);
        let has_large_collections = workload.has_large_collections;
        let key = &mut workload.keys[id.0];
        let mut commands = CommandWriter::new(&mut self.stream.output, has_large_collections);
        commands.is_asking = true;
        commands.has_long_scripts = workload.has_long_scripts;
        commands.write(&[b"ASKING"]);
        commands.op(key, &op);
        self.waiting.push_back(PendingRequest {
            key: id,
            replies_to_come: commands.count,
            call: key.begin(op, self.stream.socket.0, now),
            sent: now,
            watch: WatchState::None,
            is_asked_again: false,
            ticketed: None,
            verdict: None,
        });
    }

    /// The oldest request and its outcome, once all its replies have arrived. The error quotes a
    /// malformed reply.
    fn next_outcome(
        &mut self,
        workload: &Workload,
        now: TrueTime,
    ) -> Result<Option<(PendingRequest, CallOutcome)>, String> {
        loop {
            let input = &self.stream.input;
            let quote = || input.escape_ascii().to_string();
            let Some((reply, length)) = RespReply::parse(input).map_err(|_| quote())? else {
                return Ok(None);
            };
            let request = self.waiting.front_mut().ok_or_else(quote)?;
            request.replies_to_come -= 1;
            request.is_asked_again |=
                matches!(reply, RespReply::Error(error) if error.starts_with(b"ASK "));
            if request.replies_to_come == 0 {
                let key = &workload.keys[request.key.0];
                let op = &key.calls[request.call].op;
                if let (RespReply::Error(error), Some(_)) = (&reply, &request.ticketed) {
                    request.verdict = TicketVerdict::of(error);
                }
                let outcome = (request.verdict.map(|_| CallOutcome::Unknown))
                    .or_else(|| resp_codec::outcome(key.kind, op, &reply, now))
                    .ok_or_else(|| format!("{} to {op:?} on {}", quote(), key.name))?;
                self.stream.input.drain(..length);
                return Ok(self.waiting.pop_front().map(|request| (request, outcome)));
            }
            if matches!(reply, RespReply::Error(_)) {
                request.watch = WatchState::None;
            }
            self.stream.input.drain(..length);
        }
    }
}
