//! Keeps the writes that a client has left ahead of its later ones (journal/2801 and journal/4020).
//!
//! The gateway still holds most of a slow pipeline when its client hangs up. So it has the nodes claim all the keys that
//! the pipeline writes, as they would for a client of their own, and then goes on with it as usual. Each node's claims
//! belong to one link, the client's *agent*.
//!
//! Claims only keep an order, so a client that makes none in a crowd still has its writes run (journal/5050).

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use cluster::{HashSlot, MonoTime};
use commands::{LOCK_TIMEOUT, WriteReach, slot_of, written_keys};
use futures_util::future::join_all;
use resp::{OwnedArgs, ParseProgress, RequestArgs, RequestParser};
use rustc_hash::FxHashMap;

use crate::client_path::{ClientSocket, PeerState};
use crate::clock::Clock;
use crate::frames;
use crate::link::{Link, Replies};
use crate::nodes::{ASK_VERSION, Address, LinkPool, Nodes};
use crate::part::{LIMITS, NextTry, Part, PartKind};
use crate::socket::SocketState;
use crate::tasks::OwnedTask;

/// Requests that have taken this long claim their keys if their client hangs up. Quicker ones end before they could.
pub const SLOW_TIME: Duration = Duration::from_millis(10);
const RENEWAL_INTERVAL: Duration = LOCK_TIMEOUT.checked_div(6).unwrap();
/// A claim is counted on for this long after it was sent. The rest of its time is for the write's way to the node.
const TRUSTED_TIME: Duration = LOCK_TIMEOUT.saturating_sub(Duration::from_secs(1));
/// So much input takes a few milliseconds to parse.
const BYTES_PER_TURN: usize = 1 << 20;
const KEYS_PER_REQUEST: usize = 256;
const BYTES_PER_REQUEST: usize = 64 << 10;
/// The keys are claimed again if the map turns out to have been old, but only so often.
const MAX_PASSES: usize = 3;
/// Each new connection that writes asks the kernel about every listed client. So beyond this many, a client is listed
/// only if it waits for a long request.
const MAX_LISTED_PIPELINES: usize = 256;
/// Claims take connections at the nodes, and send every other writer of their keys to a link of its own. A larger crowd
/// could run out of those. So a client makes no claims while more than so many have hung up and have requests left.
const MAX_LEAVERS: usize = 512;
/// A crowd on one key would outrun its own line if it took turns. It would have to at a node of release 0.4.0, and so
/// would lone writes, which keep their places in that line anyway. This is the bound for those, if they have not waited.
const MAX_LEAVERS_IN_TURN: usize = 8;
const OLD_NODE_MEMORY: Duration = Duration::from_secs(60);
/// How often a new connection looks whether a closed one has its claims.
const LOOK_INTERVAL: Duration = Duration::from_millis(1);

/// Whether the writes that a client has left have claims.
#[derive(Default)]
pub enum Claims {
    /// They will have, if the client hangs up and they take long.
    #[default]
    Unmade,
    Made(Box<LeftClaims>),
    /// They run with none.
    Forgone,
}

/// One client's claims at all nodes. To drop this ends them.
pub struct LeftClaims {
    name: i64,
    nodes: Rc<Nodes>,
    pool: Rc<LinkPool>,
    /// Where each slot's keys have been claimed.
    owners: FxHashMap<HashSlot, Option<Address>>,
    /// If all keys are claimed, how many moves the thread had seen by then.
    all_keys_since: Option<u64>,
    is_unheard: bool,
    /// Each has a task that renews its claims.
    agents: BTreeMap<Address, (Rc<Agent>, OwnedTask)>,
}

struct Agent {
    name: i64,
    link: Rc<Link>,
    nodes: Rc<Nodes>,
    /// Its place in its node's line, and the highest that its client has at any node.
    ticket: Cell<Option<i64>>,
    rank: Cell<i64>,
    trusted_until: Cell<MonoTime>,
}

type KeysByNode = BTreeMap<Address, NodeKeys>;

/// What to claim at one node.
#[derive(Default)]
struct NodeKeys {
    /// The keys of each request.
    groups: Vec<OwnedArgs>,
    reaches: BTreeSet<WriteReach>,
}

impl LeftClaims {
    pub fn new(name: i64, nodes: Rc<Nodes>, pool: Rc<LinkPool>) -> Self {
        Self {
            name,
            nodes,
            pool,
            owners: FxHashMap::default(),
            all_keys_since: None,
            is_unheard: false,
            agents: BTreeMap::new(),
        }
    }

    /// Claims the keys that `requests` write, and those of the client's whole input.
    pub async fn make(&mut self, requests: &[Bytes], client: &SocketState) {
        for _ in 0..MAX_PASSES {
            self.owners.clear();
            let mut keys = KeysByNode::new();
            for request in requests {
                frames::for_each_request(request, |args| self.add_keys(args, &mut keys));
            }
            let (mut start, mut is_map_current) = (Some(0), true);
            while let Some(offset) = start {
                start = self.add_input(client, offset, &mut keys);
                is_map_current &= self.send(std::mem::take(&mut keys)).await;
            }
            if !is_map_current {
                self.nodes.refresh(&self.pool).await;
            }
            let is_unmoved =
                |(slot, owner): (&HashSlot, &Option<Address>)| self.nodes.owner(*slot) == *owner;
            if self.owners.iter().all(is_unmoved) && !self.has_moved_any_key() {
                break;
            }
        }
        // Otherwise two clients could each wait at one node for the other.
        let agents = || self.agents.values().map(|(agent, _)| agent);
        let rank = agents().filter_map(|agent| agent.ticket.get()).max().unwrap_or(0);
        agents().for_each(|agent| agent.rank.set(rank));
        let outranked = agents().filter(|agent| agent.ticket.get().is_some_and(|it| it < rank));
        join_all(outranked.map(|agent| agent.renew())).await;
    }

    /// Tells the nodes, once, that the client reads no reply. Its writes may then pass a crowd, since none is confirmed.
    pub fn declare_unheard(&mut self) {
        if !std::mem::replace(&mut self.is_unheard, true) {
            let request = frames::gateway_request("UNHEARD", &[]);
            for (agent, _) in self.agents.values() {
                drop(agent.link.send(|out| out.extend(&request), 1, None));
            }
        }
    }

    /// Whether all keys are claimed, and some have moved since. Their new owner does not know which writes have passed.
    fn has_moved_any_key(&self) -> bool {
        self.all_keys_since.is_some_and(|moves| moves != self.nodes.moves())
    }

    /// Whether `part` is no write, or has lost no claim through a fault or a move.
    pub fn cover(&self, part: &Part) -> bool {
        if part.slot.is_none() && !part.is_repeatable && self.all_keys_since.is_some() {
            return !self.has_moved_any_key() && self.agents.values().all(|it| it.0.is_sound());
        }
        let slot = part.slot.filter(|_| !part.is_repeatable);
        let Some((slot, claimed_at)) = slot.and_then(|slot| self.owners.get_key_value(&slot))
        else {
            return true;
        };
        let node = match &part.next {
            NextTry::At(node) | NextTry::Asking(node) => Some(node.clone()),
            _ => self.nodes.owner(*slot),
        };
        let agent = node.as_ref().and_then(|node| self.agents.get(node));
        (node == *claimed_at) && agent.is_some_and(|(agent, _)| agent.is_sound())
    }

    /// Adds the keys of one turn's share of the input from `start` on. Returns where the next share begins.
    fn add_input(
        &mut self,
        client: &SocketState,
        start: usize,
        keys: &mut KeysByNode,
    ) -> Option<usize> {
        let (input, mut parser) = (client.whole_input()?, RequestParser::default());
        let mut end = start;
        while end - start < BYTES_PER_TURN {
            let request =
                parser.parse(&input[end..], &mut ParseProgress::default(), LIMITS).ok()??;
            end += request.length;
            self.add_keys(request.args, keys);
        }
        Some(end)
    }

    fn add_keys(&mut self, request: RequestArgs<'_>, keys: &mut KeysByNode) {
        let (nodes, (_, args)) = (&self.nodes, request.split_ticket());
        let Some((named, reach)) = Some(args).filter(|it| !it.is_empty()).and_then(written_keys)
        else {
            return;
        };
        let reached = match reach {
            None => Vec::new(),
            Some(WriteReach::Slot(slot)) => Vec::from_iter(nodes.owner(slot)),
            Some(WriteReach::Everything) => {
                self.all_keys_since = Some(nodes.moves());
                nodes.masters()
            }
        };
        reached.into_iter().for_each(|node| keys.entry(node).or_default().reaches.extend(reach));
        for key in named {
            let slot = slot_of(key);
            let Some(owner) = self.owners.entry(slot).or_insert_with(|| nodes.owner(slot)) else {
                continue;
            };
            let groups = &mut keys.entry(owner.clone()).or_default().groups;
            let has_room = |group: &OwnedArgs| {
                (group.as_args().len() < KEYS_PER_REQUEST)
                    && (group.held_bytes() + key.len() < BYTES_PER_REQUEST)
            };
            match groups.last_mut().filter(|group| has_room(group)) {
                Some(group) => group.push(key),
                None => groups.push_mut(OwnedArgs::default()).push(key),
            }
        }
    }

    /// Returns whether all those nodes have the gateway's map. It takes at least until the next turn.
    async fn send(&mut self, keys: KeysByNode) -> bool {
        let nodes = &self.nodes;
        let claim = |(node, keys): (Address, NodeKeys)| {
            let (agent, _) = self.agents.entry(node).or_insert_with_key(|node| {
                let link = nodes.unshared_link(node, &self.pool);
                let agent = Rc::new(Agent::new(self.name, link, nodes.clone()));
                (agent.clone(), nodes.spawner.spawn_owned(agent.keep_renewing()))
            });
            let agent = agent.clone();
            async move { agent.claim(keys).await }
        };
        let next_turn = nodes.clock.sleep(Duration::from_micros(1));
        let (outcomes, ()) = tokio::join!(biased; join_all(keys.into_iter().map(claim)), next_turn);
        !outcomes.contains(&false)
    }
}

impl Drop for LeftClaims {
    /// A link costs far more than its claims, so it is kept for the next client. A node of release 0.4.0 refuses
    /// `RELEASE`, and ends the claims with their link.
    fn drop(&mut self) {
        for (node, (agent, _)) in std::mem::take(&mut self.agents) {
            let (nodes, pool) = (self.nodes.clone(), self.pool.clone());
            self.nodes.spawner.spawn(async move {
                let release = agent.link.ask(&["STRIPEWELL", "GATEWAY", "RELEASE"]);
                let outcome = nodes.clock.within(RENEWAL_INTERVAL, release).await;
                match outcome.as_ref().and_then(|it| it.replies.first()) {
                    Some(reply) if *reply == frames::OK => {
                        pool.keep_spare(&node, agent.link.clone())
                    }
                    Some(_) => nodes.gateway.long_waiters.handle_old_node(nodes.clock.now()),
                    None => {}
                }
            });
        }
    }
}

impl Agent {
    fn new(name: i64, link: Rc<Link>, nodes: Rc<Nodes>) -> Self {
        let (ticket, rank, trusted_until) = Default::default();
        Self { name, link, nodes, ticket, rank, trusted_until }
    }

    fn is_sound(&self) -> bool {
        self.link.is_usable() && (self.nodes.clock.now() < self.trusted_until.get())
    }

    async fn keep_renewing(self: Rc<Self>) {
        while self.link.is_usable() {
            self.nodes.clock.sleep(RENEWAL_INTERVAL).await;
            self.renew().await;
        }
    }

    async fn renew(&self) {
        self.claim(NodeKeys::default()).await;
    }

    /// Sends one request for each group of keys. If any fails, the agent ends. Returns whether the node has the
    /// gateway's map.
    async fn claim(&self, NodeKeys { mut groups, reaches }: NodeKeys) -> bool {
        if groups.is_empty() {
            groups.push(OwnedArgs::default());
        }
        let [name, rank] = [self.name, self.rank.get()].map(|number| number.to_string());
        let write = |out: &mut Vec<u8>| {
            for reach in &reaches {
                let word = match reach {
                    WriteReach::Slot(slot) => slot.to_string(),
                    WriteReach::Everything => "ALL".to_owned(),
                };
                resp::encode_request(out, &["STRIPEWELL", "GATEWAY", "WIDEN", &word]);
            }
            for keys in &groups {
                let words = ["STRIPEWELL", "GATEWAY", "CLAIM", &name, &rank].map(str::as_bytes);
                let words = words.into_iter().chain(keys.as_args().iter());
                resp::encode_request(out, &Vec::from_iter(words));
            }
            resp::encode_request(out, ASK_VERSION);
        };
        let clock = &self.nodes.clock;
        let until = clock.now() + TRUSTED_TIME;
        // A node of release 0.4.0 refuses `WIDEN`, and claims only the keys that are named.
        let pending = self.link.send(write, reaches.len() + groups.len() + 1, None);
        // Another ticket would show that the claims have lapsed in between.
        let has_same_ticket = |reply: &Bytes| {
            let ticket = frames::parse(reply).as_integer();
            self.ticket.update(|known| known.or(ticket));
            ticket.is_some() && (ticket == self.ticket.get())
        };
        let outcome = clock.until(until, pending.without_first(reaches.len()).receive()).await;
        if let Some(Replies { replies, failure: None }) = &outcome
            && let [tickets @ .., version] = &replies[..]
            && tickets.iter().all(has_same_ticket)
        {
            self.trusted_until.update(|known| known.max(until));
            return self.nodes.has_map_of(version);
        }
        self.link.reset();
        false
    }
}

/// Whether `parts` are just one plain write of one key.
pub fn is_lone_write(parts: &[Part]) -> bool {
    let has_one_key =
        |args: RequestArgs<'_>| written_keys(args).is_some_and(|(keys, _)| keys.count() == 1);
    matches!(parts, [Part { kind: PartKind::Plain, slot: Some(_), request, .. }]
        if frames::with_args(request, has_one_key))
}

/// The clients, of all threads, that wait for a long request or a slow pipeline, and have no claims.
///
/// A client's next connection may come to another thread, and be read before the close of its last one.
#[derive(Default)]
pub struct LongWaiters {
    list: Mutex<WaiterList>,
    leavers: Arc<()>,
}

/// Counts a client that has hung up, until it is dropped.
pub struct Leaver {
    _reference: Arc<()>,
}

#[derive(Default)]
struct WaiterList {
    sockets: BTreeMap<u64, Arc<dyn ClientSocket>>,
    count: u64,
    old_node_until: MonoTime,
}

/// To drop this takes its client off the list.
pub struct WaiterListing {
    waiters: Arc<LongWaiters>,
    number: u64,
}

impl LongWaiters {
    pub fn list(self: &Arc<Self>, socket: Arc<dyn ClientSocket>) -> WaiterListing {
        let mut list = self.lock();
        list.count += 1;
        let number = list.count;
        list.sockets.insert(number, socket);
        WaiterListing { waiters: self.clone(), number }
    }

    pub fn add_leaver(&self) -> Leaver {
        Leaver { _reference: self.leavers.clone() }
    }

    fn handle_old_node(&self, now: MonoTime) {
        self.lock().old_node_until = now + OLD_NODE_MEMORY;
    }

    /// Whether a client may make claims. It `has_waited` if it stayed until its requests were slow. It `is_in_line` if
    /// all that it has left is a write of one key, which waits at its node.
    pub fn has_room_for_claims(&self, has_waited: bool, is_in_line: bool, now: MonoTime) -> bool {
        let is_strict = !has_waited && (is_in_line || (now < self.lock().old_node_until));
        let most = if is_strict { MAX_LEAVERS_IN_TURN } else { MAX_LEAVERS };
        Arc::strong_count(&self.leavers) <= most
    }

    pub fn has_room(&self) -> bool {
        self.lock().sockets.len() < MAX_LISTED_PIPELINES
    }

    /// The listed clients that the kernel shows as closed.
    pub fn closed(&self) -> Vec<u64> {
        let mut sockets = self.lock().sockets.clone();
        sockets.retain(|_, it| {
            matches!(it.peer_state(), PeerState::Finished { .. } | PeerState::Reset)
        });
        sockets.into_keys().collect()
    }

    /// Returns once the `closed` clients have made their claims, or need none. A silent node can delay that for seconds.
    /// The waiter has no claims meanwhile, so it waits only for a moment if it `has_hung_up` itself.
    pub async fn await_claims(
        &self,
        closed: &[u64],
        has_hung_up: impl Fn() -> bool,
        clock: &Clock,
    ) {
        let began = clock.now();
        let may_wait =
            || clock.now() - began < if has_hung_up() { SLOW_TIME } else { LOCK_TIMEOUT };
        let is_listed = |number| self.lock().sockets.contains_key(number);
        while closed.iter().any(is_listed) && may_wait() {
            clock.sleep(LOOK_INTERVAL).await;
        }
    }

    fn lock(&self) -> MutexGuard<'_, WaiterList> {
        self.list.lock().expect("a panic ends the process")
    }
}

impl Drop for WaiterListing {
    fn drop(&mut self) {
        self.waiters.lock().sockets.remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_that_has_not_waited_makes_no_claims_beside_an_old_node() {
        let (waiters, now) = (LongWaiters::default(), MonoTime(0));
        let _crowd = Vec::from_iter((0..20).map(|_| waiters.add_leaver()));
        assert!(waiters.has_room_for_claims(false, false, now));
        waiters.handle_old_node(now);
        assert!(
            !waiters.has_room_for_claims(false, false, now)
                && waiters.has_room_for_claims(true, false, now)
        );
        assert!(waiters.has_room_for_claims(false, false, now + OLD_NODE_MEMORY));
    }
}
