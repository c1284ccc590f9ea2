//! A simulated client that caches what it reads, and relies on `CLIENT TRACKING`.
//!
//! It keeps a cache for each connection, and sends `PING` now and then, as real clients do. Every
//! invalidation that the node owed by then comes before the answer. So a value that is still cached
//! at that point must have been current within [`MAX_STALENESS`] before the `PING`. That claim goes
//! into the key's history as a read, for the linearizability checker to judge.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cluster::ClusterMap;
use resp::{RespReply, encode_request};

use super::key::{KeyId, KeyKind};
use super::workload::{LoadLevel, Workload};
use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::checks::{CallOutcome, ModelAnswer, Op, RecordedCall, Value, Violation};
use crate::network::SimNetwork;
use crate::rng::SimRng;
use crate::stream::BufferedSocket;
use crate::time::{TrueTime, millis};

/// A node that is cut off takes half a second to notice, and may be paused for a while as well.
const MAX_STALENESS: Duration = millis(1000);
const PING_INTERVAL: Duration = millis(400);
const MAX_PENDING_REQUESTS: usize = 32;
/// How many keys are picked between two pings. A connection makes no more reads than this in that
/// time, or reading each evicted key again would evict the next for ever.
const READS_PER_ROUND: usize = 24;

pub struct CachingClient {
    pub actor: ActorId,
    rng: SimRng,
    conns: BTreeMap<NodeAddress, CachingConn>,
    next_round: TrueTime,
}

struct CachingConn {
    stream: BufferedSocket,
    is_opt_in: bool,
    reads_since_ping: usize,
    pending: VecDeque<PendingReply>,
    cache: BTreeMap<KeyId, CachedValue>,
}

enum PendingReply {
    Ignored,
    Value(KeyId),
    Pong { sent: TrueTime },
}

struct CachedValue {
    value: Option<Value>,
    /// The value was current at or after this time, or its history has a read that says so.
    vouched_at: TrueTime,
}

impl CachingClient {
    pub fn new(actor: ActorId, rng: SimRng) -> Self {
        Self { actor, rng, conns: BTreeMap::new(), next_round: TrueTime::ZERO }
    }

    pub fn turn(
        &mut self,
        network: &mut SimNetwork,
        workload: &mut Workload,
        map: &ClusterMap,
    ) -> Result<(), Violation> {
        network.poll(self.actor);
        for node in self.conns.keys().copied().collect::<Vec<_>>() {
            let conn = self.conns.get_mut(&node).expect("only this hangs up");
            let is_open = conn.stream.fill(network);
            conn.read_replies(workload, network.now)
                .map_err(|reply| Violation::MalformedReply(node, reply))?;
            if !is_open || network.is_orphan(conn.stream.socket) {
                network.close(conn.stream.socket);
                self.conns.remove(&node);
            }
        }
        if self.next_round <= network.now && workload.load_level != LoadLevel::Idle {
            self.next_round = network.now + PING_INTERVAL;
            self.conns.values_mut().for_each(|conn| conn.ping(network.now));
            for _ in 0..READS_PER_ROUND {
                self.read_some_key(network, workload, map);
            }
        }
        self.conns.values_mut().for_each(|conn| conn.stream.flush(network));
        if workload.load_level != LoadLevel::Idle {
            network.wake(self.actor, self.next_round);
        }
        Ok(())
    }

    fn read_some_key(&mut self, network: &mut SimNetwork, workload: &Workload, map: &ClusterMap) {
        let current = workload.current();
        let id = current[self.rng.between(0, current.len() - 1)];
        let key = &workload.keys[id.0];
        if !matches!(key.kind, KeyKind::Plain | KeyKind::Session | KeyKind::Counter) {
            return;
        }
        let node = NodeAddress::of(map.owner(map.lane_of(key.slot)).node, map);
        let conn = self.conns.entry(node).or_insert_with(|| {
            let socket = network.dial(self.actor, ActorId::Node(node), PortKind::Client);
            CachingConn::new(BufferedSocket::new(socket), self.rng.pick(&["", "OPTIN", "BCAST"]))
        });
        if !conn.cache.contains_key(&id) {
            conn.read(id, workload);
        }
    }
}

impl CachingConn {
    fn new(stream: BufferedSocket, mode: &str) -> Self {
        let (pending, cache) = Default::default();
        let mut conn =
            Self { stream, is_opt_in: mode == "OPTIN", reads_since_ping: 0, pending, cache };
        conn.send("HELLO 3", PendingReply::Ignored);
        conn.send(&format!("CLIENT TRACKING ON {mode}"), PendingReply::Ignored);
        conn
    }

    fn send(&mut self, request: &str, reply: PendingReply) {
        encode_request(&mut self.stream.output, &request.split_whitespace().collect::<Vec<_>>());
        self.pending.push_back(reply);
    }

    fn ping(&mut self, now: TrueTime) {
        self.reads_since_ping = 0;
        if self.pending.len() < MAX_PENDING_REQUESTS {
            self.send("PING", PendingReply::Pong { sent: now });
        }
    }

    fn read(&mut self, id: KeyId, workload: &Workload) {
        if self.pending.len() >= MAX_PENDING_REQUESTS || self.reads_since_ping == READS_PER_ROUND {
            return;
        }
        self.reads_since_ping += 1;
        if self.is_opt_in {
            self.send("CLIENT CACHING YES", PendingReply::Ignored);
        }
        self.send(&format!("GET {}", workload.keys[id.0].name), PendingReply::Value(id));
    }

    /// The error quotes a reply that no request could get.
    fn read_replies(&mut self, workload: &mut Workload, now: TrueTime) -> Result<(), String> {
        let input = std::mem::take(&mut self.stream.input);
        let mut rest = &input[..];
        while let Some((reply, length)) = RespReply::parse(rest).map_err(|it| it.to_string())? {
            self.handle_reply(&reply, workload, now)
                .ok_or_else(|| rest[..length].escape_ascii().to_string())?;
            rest = &rest[length..];
        }
        self.stream.input = rest.to_vec();
        Ok(())
    }

    fn handle_reply(
        &mut self,
        reply: &RespReply<'_>,
        workload: &mut Workload,
        now: TrueTime,
    ) -> Option<()> {
        if let RespReply::Push(items) = reply {
            self.invalidate(items.get(1)?, workload);
            return Some(());
        }
        match (self.pending.pop_front()?, reply) {
            (PendingReply::Value(id), RespReply::Bulk(_) | RespReply::Null) => {
                let value = reply.as_bytes().map(|bytes| bytes.to_vec().into());
                self.cache.insert(id, CachedValue { value, vouched_at: now });
            }
            (PendingReply::Pong { sent }, RespReply::Simple(b"PONG")) => {
                self.record_hits(sent.saturating_sub(MAX_STALENESS), workload, now);
            }
            (PendingReply::Value(_) | PendingReply::Pong { .. }, RespReply::Error(_)) => {}
            (PendingReply::Ignored, RespReply::Map(_) | RespReply::Simple(b"OK")) => {}
            _ => return None,
        }
        Some(())
    }

    /// An invalidated key is read again at once, so that the read races with the saving of the write.
    fn invalidate(&mut self, keys: &RespReply<'_>, workload: &Workload) {
        let Some(keys) = keys.as_array() else { return self.cache.clear() };
        let is_named =
            |id: &KeyId| keys.contains(&RespReply::Bulk(workload.keys[id.0].name.as_bytes()));
        let dropped: Vec<_> = self.cache.extract_if(.., |id, _| is_named(id)).collect();
        dropped.into_iter().for_each(|(id, _)| self.read(id, workload));
    }

    fn record_hits(&mut self, since: TrueTime, workload: &mut Workload, now: TrueTime) {
        for (id, cached) in self.cache.iter_mut().filter(|(_, it)| it.vouched_at < since) {
            cached.vouched_at = since + PING_INTERVAL;
            let hits = &mut workload.keys[id.0].cache_hits;
            hits.push(RecordedCall {
                ticket: None,
                op: Op::Get,
                // No other call has this connection, so the hit need follow none.
                connection: usize::MAX - 1 - hits.len(),
                made: since,
                outcome: CallOutcome::Answered(ModelAnswer::Value(cached.value.clone()), now),
            });
        }
    }
}
