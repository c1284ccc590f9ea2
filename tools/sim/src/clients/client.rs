//! A cluster client. It pipelines, and never resends.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cluster::{Map, Presence, Route, Slot};
use resp::Reply;
use rustc_hash::FxHashMap;
use tracing::debug;

use super::dialect::{self, Commands};
use super::key::{KeyId, Kind};
use super::workload::Workload;
use crate::checks::{Answer, Fate, Op, Purse, Violation, traded};
use crate::dice::Dice;
use crate::network::Network;
use crate::site::{Port, Seat, Site};
use crate::stream::Stream;
use crate::time::{Time, millis};

/// The most requests that wait on one connection.
const PIPELINE: usize = 6;
/// About one read in this many is queued behind a `KEYS`.
const READS_PER_SWEEP: usize = 64;

/// How a client behaves.
#[derive(Clone, Copy, Debug)]
pub struct Temper {
    routing: Routing,
    writes: f64,
    /// The most requests that it sends at once.
    burst: usize,
    /// When it hangs up on a node that does not answer. If never, it must get every answer.
    timeout: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Routing {
    /// Knows the map as soon as the store does.
    KnowsMap,
    /// Follows `MOVED`, and tries any node when one fails it.
    FollowsRedirects,
    /// Stays with a node for as long as it answers, and for a while after it says `MOVED`.
    Sticky,
    /// Tries a lane's former owner as often as its present one.
    FormerOwners,
}

impl Temper {
    /// Sends only what it is told to.
    pub const AUDITOR: Self =
        Self { routing: Routing::KnowsMap, writes: 0.0, burst: 0, timeout: None };

    /// The first two are the pair that shows a stale read: one writes to a new owner at once, and
    /// one reads from the old, and hangs up rather than wait behind a read that is held.
    pub fn new(index: usize, rng: &mut Dice) -> Self {
        let any_routing =
            rng.pick(&[Routing::KnowsMap, Routing::FollowsRedirects, Routing::Sticky]);
        let any_patience = rng.chance(0.5).then(|| rng.millis(200, 3000));
        let (routing, writes, timeout) = match index {
            0 => (Routing::KnowsMap, 0.7, None),
            1 => (Routing::FormerOwners, 0.0, Some(rng.millis(20, 60))),
            _ => (any_routing, rng.pick(&[0.0, 0.3, 0.6, 0.9]), any_patience),
        };
        Self { routing, writes, burst: rng.pick(&[1, 2, 4]), timeout }
    }
}

pub struct Client {
    actor: Site,
    behaviour: Temper,
    rng: Dice,
    conns: BTreeMap<Seat, Line>,
    routes: FxHashMap<Slot, Seat>,
    next_burst: Time,
}

/// A connection to one node.
struct Line {
    stream: Stream,
    waiting: VecDeque<Request>,
}

struct Request {
    key: KeyId,
    call: usize,
    sent: Time,
    replies_to_come: usize,
    watch: Watch,
}

/// A request's part in a transaction. A connection has one under way at most.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Watch {
    None,
    /// It watches a vault and reads it. A trade follows.
    Reading,
}

impl Client {
    pub fn new(actor: Site, behaviour: Temper, rng: Dice) -> Self {
        let (conns, routes) = Default::default();
        Self { actor, behaviour, rng, conns, routes, next_burst: Time::ZERO }
    }

    /// Whether it waits for no answer.
    pub fn is_idle(&self) -> bool {
        self.conns.values().all(|line| line.waiting.is_empty())
    }

    /// The pace has changed: stop waiting.
    pub fn wake(&mut self, network: &mut Network) {
        self.next_burst = network.now;
        network.wake(self.actor, network.now);
    }

    pub fn turn(
        &mut self,
        network: &mut Network,
        workload: &mut Workload,
        map: &Map,
    ) -> Result<(), Violation> {
        network.poll(self.actor);
        for node_address in self.conns.keys().copied().collect::<Vec<_>>() {
            self.listen(node_address, network, workload)?;
        }
        if self.next_burst <= network.now {
            let pause = workload.pause(network.now).filter(|_| self.behaviour.burst > 0);
            if pause.is_some() {
                for _ in 0..self.rng.between(1, self.behaviour.burst) {
                    self.improvise(network, workload, map);
                }
            }
            self.next_burst = network.now + pause.unwrap_or(millis(500));
        }
        self.conns.values_mut().for_each(|line| line.stream.flush(network));
        network.wake(self.actor, self.next_burst);
        Ok(())
    }

    /// Sends one request in its next turn, and gives its place in the key's history.
    pub fn ask(
        &mut self,
        key: KeyId,
        op: Op,
        network: &mut Network,
        workload: &mut Workload,
        map: &Map,
    ) -> usize {
        let node_address = self.route(key, workload, map);
        network.wake(self.actor, network.now);
        self.conn(node_address, network).send(key, op, Watch::None, workload, network.now)
    }

    fn improvise(&mut self, network: &mut Network, workload: &mut Workload, map: &Map) {
        let key = workload.pick_key();
        let node_address = self.route(key, workload, map);
        let writes = self.rng.chance(self.behaviour.writes) && workload.takes_writes(key);
        let transacts = workload.keys[key.0].kind == Kind::Vault && self.rng.chance(0.7);
        let line = self.conn(node_address, network);
        if line.waiting.len() >= PIPELINE {
            return;
        }
        let watching = line.waiting.iter().any(|request| request.watch == Watch::Reading);
        let (op, watch) = match writes {
            true if transacts && !watching => (Op::Get, Watch::Reading),
            true => (workload.pick_write(key, network.now), Watch::None),
            false => (Op::Get, Watch::None),
        };
        line.send(key, op, watch, workload, network.now);
    }

    fn route(&mut self, key: KeyId, workload: &Workload, map: &Map) -> Seat {
        let slot = workload.keys[key.0].slot;
        let former =
            workload.former_owners.get(&map.lane_of(slot)).filter(|_| self.rng.chance(0.5));
        let lane = map.lane_of(slot);
        let owner = || Seat::of(map.owner(lane).node, map);
        let up = map.members.iter().filter(|(_, member)| member.state == Presence::Up);
        let anyone = || self.rng.any(up).map_or_else(owner, |(id, _)| Seat::of(*id, map));
        match self.behaviour.routing {
            Routing::KnowsMap if map.route(lane) == Route::Lost => anyone(),
            Routing::KnowsMap => owner(),
            Routing::FormerOwners => former.copied().unwrap_or_else(owner),
            Routing::FollowsRedirects => *self.routes.entry(slot).or_insert_with(anyone),
            Routing::Sticky => *self.routes.entry(slot).or_insert_with(owner),
        }
    }

    fn conn(&mut self, node_address: Seat, network: &mut Network) -> &mut Line {
        self.conns.entry(node_address).or_insert_with(|| Line {
            stream: Stream::new(network.dial(self.actor, Site::Node(node_address), Port::Client)),
            waiting: VecDeque::new(),
        })
    }

    /// Takes in a node's replies, and hangs up if there will be no more.
    fn listen(
        &mut self,
        node_address: Seat,
        network: &mut Network,
        workload: &mut Workload,
    ) -> Result<(), Violation> {
        let line = self.conns.get_mut(&node_address).expect("only this hangs up");
        let open = line.stream.fill(network);
        while let Some((request, outcome)) =
            self.conns.get_mut(&node_address).map_or(Ok(None), |line| {
                line.next_outcome(workload, network.now)
                    .map_err(|reply| Violation::MalformedReply(node_address, reply))
            })?
        {
            self.conclude(node_address, &request, outcome, workload, network.now);
        }
        let line = &self.conns[&node_address];
        let orphaned = network.is_orphan(line.stream.socket).then_some(millis(1000));
        let waited = line.waiting.front().map(|request| network.now - request.sent);
        if !open || self.behaviour.timeout.or(orphaned).is_some_and(|most| waited > Some(most)) {
            self.hang_up(node_address, network, workload);
        }
        Ok(())
    }

    fn conclude(
        &mut self,
        node_address: Seat,
        request: &Request,
        outcome: Fate,
        workload: &mut Workload,
        now: Time,
    ) {
        let key = &mut workload.keys[request.key.0];
        key.end(request.call, outcome.clone());
        debug!("{} at {node_address:?}: {:?}", key.name, key.calls[request.call]);
        let slot = key.slot;
        match outcome {
            Fate::Answered(Answer::Value(vault), _)
                if request.watch == Watch::Reading && workload.takes_writes(request.key) =>
            {
                let after = traded(vault.as_ref(), self.rng.pick(&[Purse::Left, Purse::Right]));
                let line = self.conns.get_mut(&node_address).expect("it has just answered");
                line.send(request.key, Op::SetIf(vault, after), Watch::None, workload, now);
            }
            Fate::Refused(_)
                if self.behaviour.routing == Routing::Sticky && self.rng.chance(0.7) => {}
            Fate::Refused(error) if error.starts_with("MOVED") => {
                self.routes.insert(slot, Seat::at(error.rsplit(' ').next().unwrap_or_default()));
            }
            Fate::Refused(error) if error.starts_with("CLUSTERDOWN") => {
                self.routes.remove(&slot);
            }
            _ => {}
        }
    }

    fn hang_up(&mut self, node_address: Seat, network: &mut Network, workload: &mut Workload) {
        let Some(line) = self.conns.remove(&node_address) else { return };
        for request in line.waiting {
            let key = &mut workload.keys[request.key.0];
            let unsent = network.was_refused(line.stream.socket);
            let outcome =
                if unsent { Fate::Refused("no connection".into()) } else { Fate::Unknown };
            key.end(request.call, outcome);
            debug!("{} at {node_address:?}: {:?}", key.name, key.calls[request.call]);
        }
        network.close(line.stream.socket);
        self.routes.retain(|_, route| *route != node_address);
    }
}

impl Line {
    fn send(
        &mut self,
        id: KeyId,
        op: Op,
        watch: Watch,
        workload: &mut Workload,
        now: Time,
    ) -> usize {
        let key = &mut workload.keys[id.0];
        let mut commands = Commands { output: &mut self.stream.output, count: 0 };
        if watch == Watch::Reading {
            commands.watch(key);
        }
        if watch == Watch::None
            && key.calls.len() % READS_PER_SWEEP == READS_PER_SWEEP - 1
            && op == Op::Get
        {
            commands.sweep();
        }
        commands.op(key, &op);
        let (replies_to_come, call) = (commands.count, key.begin(op, self.stream.socket.0, now));
        self.waiting.push_back(Request { key: id, call, sent: now, replies_to_come, watch });
        call
    }

    /// The first request and its fate, once all its replies are here. Or else a senseless reply.
    fn next_outcome(
        &mut self,
        workload: &Workload,
        now: Time,
    ) -> Result<Option<(Request, Fate)>, String> {
        loop {
            let input = &self.stream.input;
            let quote = || input.escape_ascii().to_string();
            let Some((reply, length)) = Reply::parse(input).map_err(|_| quote())? else {
                return Ok(None);
            };
            let request = self.waiting.front_mut().ok_or_else(quote)?;
            request.replies_to_come -= 1;
            if request.replies_to_come == 0 {
                let key = &workload.keys[request.key.0];
                let op = &key.calls[request.call].op;
                let outcome = dialect::outcome(key.kind, op, &reply, now)
                    .ok_or_else(|| format!("{} to {op:?} on {}", quote(), key.name))?;
                self.stream.input.drain(..length);
                return Ok(self.waiting.pop_front().map(|request| (request, outcome)));
            }
            if matches!(reply, Reply::Error(_)) {
                request.watch = Watch::None;
            }
            self.stream.input.drain(..length);
        }
    }
}
