//! One stripe's leases, against an adversary who runs the controller, the network and the clocks.
//!
//! No lane has any data, so only the lease rules make one holder wait for another. If the erasure code
//! is wide enough to tolerate it, the store is also set back to old copies, so that the map forks.

use std::collections::{BTreeMap, VecDeque};

use cluster::{ClusterMap, ErasureCode, LaneId, MapVersion, MonoTime, NodeId, StripeId};
use fastrand::Rng;
use stripewell_lease::{LeaseMessage, LeaseMode, LeaseTable};

use crate::controller::first_map;

/// How many microseconds a node's clock counts in a true millisecond. The fast rate is a sixth
/// above the slow one.
const CLOCK_RATES: [u64; 2] = [900, 1050];

/// The ways in which a holder may come back.
#[derive(Clone, Copy, Debug)]
pub struct Comebacks {
    /// A node is restarted on its state directory. It keeps its pages and its map, has a new id, and
    /// forgets what it has granted.
    pub restarts: bool,
    /// A replaced holder stays in the map as a layer, and may be given its place back.
    pub returns: bool,
}

impl Comebacks {
    pub fn any(self) -> bool {
        self.restarts || self.returns
    }
}

/// The messages in flight, each with its sender and its receiver.
type Link = VecDeque<(NodeId, NodeId, Message)>;

pub struct World {
    pub rng: Rng,
    pub comebacks: Comebacks,
    /// Whether every owner that is replaced counts as stopping, and so vouches for its heir.
    pub hands_over: bool,
    now_ms: u64,
    longest_step_ms: u64,
    /// Every version so far. The map at index i has version i.
    pub maps: Vec<ClusterMap>,
    /// The version that the store holds.
    pub stored: usize,
    /// The process that runs on each machine.
    pub nodes: Vec<Node>,
    /// The messages between two machines, each with its sender and its addressee.
    links: BTreeMap<(usize, usize), Link>,
    /// For each data place, the versions at which its owners were appointed, and when each of those
    /// first served.
    pub first_served_ms: Vec<BTreeMap<usize, Option<u64>>>,
    pub served: u64,
    pub served_by_successors: u64,
    pub served_after_comebacks: u64,
}

#[derive(Clone, Copy)]
enum Message {
    Lease(LeaseMessage),
    /// From a data lane's former owner to the holder of this incarnation, which the sender's map has.
    Handover {
        lane: LaneId,
        incarnation: MapVersion,
        map: MapVersion,
    },
}

pub struct Node {
    pub id: NodeId,
    pub leases: LeaseTable,
    pub map: usize,
    clock_rate: u64,
    /// Isolated nodes talk only to each other, and get no maps from the controller.
    pub is_isolated: bool,
    /// The node receives no messages until this time.
    deaf_until_ms: u64,
}

/// An owner served a request that arrived after its successor, or a rival on another fork, had
/// begun to serve.
#[derive(Debug)]
pub struct StaleRead;

impl World {
    pub fn new(seed: u64, mode: LeaseMode, comebacks: Comebacks) -> Self {
        let mut rng = Rng::with_seed(seed);
        let code = ErasureCode { k: rng.u8(2..=4), m: rng.u8(1..=3) };
        let node = |index| Node {
            id: NodeId(index as u64),
            leases: LeaseTable::new(NodeId(index as u64), mode),
            map: 0,
            clock_rate: match mode {
                LeaseMode::Timed => CLOCK_RATES[rng.usize(..2)],
                LeaseMode::ConfirmEachRequest => rng.u64(1..10_000),
            },
            is_isolated: false,
            deaf_until_ms: 0,
        };
        let nodes: Vec<Node> = (0..code.width() + 3).map(node).collect();
        // A comeback takes several changes of the map, which must fit in one lease to do harm.
        let longest_step_ms = if comebacks.any() { [1, 1, 2, 7][rng.usize(..4)] } else { 7 };
        let mut world = Self {
            rng,
            comebacks,
            hands_over: false,
            now_ms: 1,
            longest_step_ms,
            maps: vec![first_map(code, nodes.len())],
            stored: 0,
            nodes,
            links: BTreeMap::new(),
            first_served_ms: vec![[(0, None)].into(); code.k.into()],
            served: 0,
            served_by_successors: 0,
            served_after_comebacks: 0,
        };
        (0..world.nodes.len()).for_each(|node| _ = world.give_map(node, 0));
        world
    }

    pub fn step(&mut self) -> Result<(), StaleRead> {
        self.now_ms += self.rng.u64(1..=self.longest_step_ms);
        let node = self.rng.usize(..self.nodes.len());
        match self.rng.usize(..100) {
            0..2 => self.nodes.iter_mut().for_each(|it| it.is_isolated = self.rng.usize(..3) == 0),
            2..6 => self.nodes[node].deaf_until_ms = self.now_ms + self.rng.u64(..150),
            6 if self.maps[0].code.k >= self.maps[0].code.m + 2 => self.set_store_back(),
            7..30 => self.change_map(self.nodes[node].id),
            30..32 if self.comebacks.restarts => self.restart(node),
            32..48 if self.comebacks.any() => self.change_layers(),
            48..50 if self.comebacks.any() => self.isolate_only(node),
            50..80 if self.comebacks.any() => self.hurry(self.nodes[node].id),
            _ => {}
        }
        for node in 0..self.nodes.len() {
            if !self.nodes[node].is_isolated && self.rng.bool() {
                self.give_map(node, self.stored);
            }
            self.take_messages(node);
            self.send_request(node)?;
            let now = self.clock(node);
            self.nodes[node].leases.handle_turn(now);
            while let Some((to, message)) = self.nodes[node].leases.poll_message() {
                self.send(node, to, Message::Lease(message));
            }
            while self.nodes[node].leases.poll_ready().is_some() {}
        }
        Ok(())
    }

    fn clock(&self, node: usize) -> MonoTime {
        MonoTime(self.now_ms * self.nodes[node].clock_rate)
    }

    pub fn descends(&self, later: usize, earlier: usize) -> bool {
        self.maps[later].history.includes(MapVersion(earlier as u64))
    }

    pub fn machine_of(&self, node: NodeId) -> usize {
        node.0 as usize % self.nodes.len()
    }

    /// The id of the process that now has what `node` had.
    pub fn present_id(&self, node: NodeId) -> NodeId {
        self.nodes[self.machine_of(node)].id
    }

    fn isolate_only(&mut self, machine: usize) {
        (0..).zip(&mut self.nodes).for_each(|(index, it)| it.is_isolated = index == machine);
    }

    fn restart(&mut self, machine: usize) {
        let id = NodeId(self.nodes[machine].id.0 + self.nodes.len() as u64);
        self.nodes[machine].id = id;
        self.nodes[machine].leases.reset(id);
    }

    fn send(&mut self, from: usize, to: NodeId, message: Message) {
        let link = self.links.entry((from, self.machine_of(to))).or_default();
        link.push_back((self.nodes[from].id, to, message));
    }

    /// Offers a map to a node, which accepts only descendants of its own. Returns whether it then
    /// has `version`.
    fn give_map(&mut self, index: usize, version: usize) -> bool {
        if self.descends(version, self.nodes[index].map) {
            (0..self.maps[0].code.k).for_each(|place| self.hand_over(index, place, version));
            let (now, node) = (self.clock(index), &mut self.nodes[index]);
            node.map = version;
            node.leases.handle_map(&self.maps[version], now);
        }
        self.descends(self.nodes[index].map, version)
    }

    /// Sends a handover if `version` moves the node's lane, or gives it back from this established heir.
    fn hand_over(&mut self, index: usize, place: u8, version: usize) {
        let (node, lane) = (&self.nodes[index], LaneId { stripe: StripeId(0), place });
        let (before, after) = (&self.maps[node.map], &self.maps[version]);
        let (owner, successor) = (before.owner(lane), after.owner(lane));
        let incarnation = successor.incarnation;
        let is_move =
            before.stripes[0].incoming.is_some_and(|it| it.holder.incarnation == incarnation);
        let is_return = node.leases.is_established(lane)
            && after.takes_back_directly(lane, owner.origin, before.version());
        if owner.node == node.id && (is_move || is_return) {
            let map = after.version();
            self.send(index, successor.node, Message::Handover { lane, incarnation, map });
        }
    }

    fn take_messages(&mut self, to: usize) {
        for from in 0..self.nodes.len() {
            let is_open = self.nodes[from].is_isolated == self.nodes[to].is_isolated
                && self.nodes[to].deaf_until_ms <= self.now_ms;
            while is_open
                && let Some(&(sender, addressee, message)) =
                    self.links.entry((from, to)).or_default().front()
                && (addressee != self.nodes[to].id || self.deliver(sender, to, message))
            {
                self.links.entry((from, to)).or_default().pop_front();
            }
        }
    }

    /// Returns false if the message is of a map that the node cannot follow.
    fn deliver(&mut self, from: NodeId, to: usize, message: Message) -> bool {
        let version = match message {
            Message::Lease(message) => message.min_map_version(),
            Message::Handover { map, .. } => Some(map),
        };
        if version.is_some_and(|it| !self.give_map(to, it.0 as usize)) {
            return false;
        }
        let (now, node) = (self.clock(to), &mut self.nodes[to]);
        let map = &self.maps[node.map];
        match message {
            Message::Lease(message) => node.leases.handle_message(from, message, map, now),
            Message::Handover { lane, incarnation, .. } => {
                if map.owner(lane).incarnation == incarnation {
                    node.leases.handle_handover(lane, now);
                }
            }
        }
        true
    }

    /// Offers a request, which may have waited a while, to each lane that the node thinks it owns.
    fn send_request(&mut self, index: usize) -> Result<(), StaleRead> {
        let (now, node) = (self.clock(index), &mut self.nodes[index]);
        let arrived_ms = self.now_ms.saturating_sub([0, 0, 20, 100][self.rng.usize(..4)]);
        for (place, owners) in (0..).zip(&mut self.first_served_ms) {
            let lane = LaneId { stripe: StripeId(0), place };
            if !node.leases.covers(lane, MonoTime(arrived_ms * node.clock_rate), now) {
                continue;
            }
            let is_known =
                |version: usize| self.maps[node.map].history.includes(MapVersion(version as u64));
            let mut rivals = owners.iter().filter(|(appointed, _)| !is_known(**appointed));
            if rivals.any(|(_, served)| served.is_some_and(|served_ms| served_ms < arrived_ms)) {
                return Err(StaleRead);
            }
            let (&appointed, served) = owners.iter_mut().rfind(|(it, _)| is_known(**it)).unwrap();
            served.get_or_insert(self.now_ms);
            self.served += 1;
            self.served_by_successors += u64::from(appointed > 0);
            self.served_after_comebacks +=
                u64::from(self.maps[node.map].owner(lane).has_returned());
        }
        Ok(())
    }
}
