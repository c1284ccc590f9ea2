//! One stripe's leases, against an adversary who runs the controller, the network and the clocks.
//!
//! No lane has any data, so only the lease rules make one holder wait for another. The controller
//! makes any legal change to the map, however healthy the nodes are. If the erasure code is wide
//! enough to tolerate it, the store is also restored from old copies, so that the map forks.

use std::collections::{BTreeMap, VecDeque};

use cluster::{
    ClusterId, ClusterMap, ClusterSettings, ErasureCode, Holder, LaneId, MapVersion, Member,
    MemberState, MonoTime, NodeId, NodeProfile, PlannedMove, PodId, Stripe, StripeId,
    VersionHistory,
};
use fastrand::Rng;
use stripewell_lease::{LeaseMessage, LeaseMode, LeaseTable};

/// How many microseconds a node's clock counts in a true millisecond. The fast rate is a sixth
/// above the slow one.
const CLOCK_RATES: [u64; 2] = [900, 1050];

pub struct World {
    rng: Rng,
    now_ms: u64,
    /// Every version so far. The map at index i has version i.
    maps: Vec<ClusterMap>,
    /// The version that the store holds.
    stored: usize,
    nodes: Vec<Node>,
    links: BTreeMap<(usize, usize), VecDeque<LeaseMessage>>,
    /// For each data place, the versions at which its owners were appointed, and when each of those
    /// first served.
    first_served_ms: Vec<BTreeMap<usize, Option<u64>>>,
    pub served: u64,
    pub served_by_successors: u64,
}

struct Node {
    leases: LeaseTable,
    map: usize,
    clock_rate: u64,
    /// Isolated nodes talk only to each other, and get no maps from the controller.
    is_isolated: bool,
    /// The node receives no messages until this time.
    deaf_until_ms: u64,
}

/// An owner served a request that arrived after its successor, or a rival on another fork, had
/// begun to serve.
#[derive(Debug)]
pub struct StaleRead;

impl World {
    pub fn new(seed: u64, mode: LeaseMode) -> Self {
        let mut rng = Rng::with_seed(seed);
        let code = ErasureCode { k: rng.u8(2..=4), m: rng.u8(1..=3) };
        let node = |index| Node {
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
        let mut world = Self {
            rng,
            now_ms: 1,
            maps: vec![first_map(code, nodes.len())],
            stored: 0,
            nodes,
            links: BTreeMap::new(),
            first_served_ms: vec![[(0, None)].into(); code.k.into()],
            served: 0,
            served_by_successors: 0,
        };
        (0..world.nodes.len()).for_each(|node| _ = world.give_map(node, 0));
        world
    }

    pub fn step(&mut self) -> Result<(), StaleRead> {
        self.now_ms += self.rng.u64(1..8);
        let node = self.rng.usize(..self.nodes.len());
        match self.rng.usize(..100) {
            0..2 => self.nodes.iter_mut().for_each(|it| it.is_isolated = self.rng.usize(..3) == 0),
            2..6 => self.nodes[node].deaf_until_ms = self.now_ms + self.rng.u64(..150),
            6 if self.maps[0].code.bears_forks() => self.restore_store(),
            7..30 => self.change_map(node),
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
                self.links.entry((node, to.0 as usize)).or_default().push_back(message);
            }
            while self.nodes[node].leases.poll_ready().is_some() {}
        }
        Ok(())
    }

    fn clock(&self, node: usize) -> MonoTime {
        MonoTime(self.now_ms * self.nodes[node].clock_rate)
    }

    fn descends(&self, later: usize, earlier: usize) -> bool {
        self.maps[later].history.includes(MapVersion(earlier as u64))
    }

    fn restore_store(&mut self) {
        let steps = self.rng.usize(1..8);
        let past = (0..=self.stored).rev().filter(|&version| self.descends(self.stored, version));
        self.stored = past.take(steps).last().unwrap();
    }

    /// Offers a map to a node, which accepts only descendants of its own. Returns whether it then
    /// has `version`.
    fn give_map(&mut self, index: usize, version: usize) -> bool {
        if self.descends(version, self.nodes[index].map) {
            let (now, node) = (self.clock(index), &mut self.nodes[index]);
            node.map = version;
            node.leases.handle_map(&self.maps[version], now);
        }
        self.descends(self.nodes[index].map, version)
    }

    fn take_messages(&mut self, to: usize) {
        for from in 0..self.nodes.len() {
            let is_open = self.nodes[from].is_isolated == self.nodes[to].is_isolated
                && self.nodes[to].deaf_until_ms <= self.now_ms;
            while is_open
                && let Some(&message) = self.links.entry((from, to)).or_default().front()
                && message.min_map_version().is_none_or(|it| self.give_map(to, it.0 as usize))
            {
                self.links.entry((from, to)).or_default().pop_front();
                let (now, node) = (self.clock(to), &mut self.nodes[to]);
                node.leases.handle_message(NodeId(from as u64), message, &self.maps[node.map], now);
            }
        }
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
        }
        Ok(())
    }

    /// Makes one legal change to the map. If the change needs a new holder, that is `node`.
    fn change_map(&mut self, node: usize) {
        let mut map = self.maps[self.stored].clone();
        let (version, k) = (self.maps.len(), usize::from(map.code.k));
        let (node, incarnation) = (NodeId(node as u64), MapVersion(version as u64));
        let stripe = &mut map.stripes[0];
        let stand_in = stripe.holders().any(|(_, holder)| holder.node == node);
        let newcomer = Holder { node, incarnation, whole: false, stand_in, reopened_from: None };
        let place = self.rng.usize(..stripe.places.len());
        let others_whole = stripe.placed().filter(|&(at, it)| it.whole && usize::from(at) != place);
        let may_replace = others_whole.count() >= k;

        match (self.rng.usize(..6), stripe.incoming) {
            (0 | 1, _) if may_replace => {
                stripe.incoming = None;
                stripe.places[place] = Some(newcomer).filter(|_| place < k || !stand_in);
            }
            (2 | 3, None) if !stand_in && stripe.places[place].is_some() => {
                stripe.incoming =
                    Some(PlannedMove { place: place as u8, holder: newcomer, has_pages: false });
            }
            (_, Some(PlannedMove { place, holder, .. })) if self.reports_whole(place, holder) => {
                stripe.places[usize::from(place)] = Some(Holder { whole: true, ..holder });
                stripe.incoming = None;
            }
            _ => {
                for (place, holder) in (0..).zip(&mut stripe.places) {
                    holder.iter_mut().for_each(|it| it.whole |= self.reports_whole(place, *it));
                }
            }
        }
        let before = &self.maps[self.stored].stripes[0];
        if stripe != before {
            for (place, owners) in self.first_served_ms.iter_mut().enumerate() {
                let incarnation = |stripe: &Stripe| stripe.places[place].map(|it| it.incarnation);
                owners.extend(
                    (incarnation(stripe) != incarnation(before)).then_some((version, None)),
                );
            }
            stripe.epoch = incarnation;
        }
        let runs = [Vec::from(map.history), vec![(incarnation, incarnation)]].concat();
        map.history = VersionHistory::try_from(runs).unwrap();
        self.maps.push(map);
        self.stored = version;
    }

    fn reports_whole(&self, place: u8, holder: Holder) -> bool {
        let node = &self.nodes[holder.node.0 as usize];
        self.descends(node.map, holder.incarnation.0 as usize)
            && self.descends(self.stored, node.map)
            && node.leases.is_recognized(LaneId { stripe: StripeId(0), place })
    }
}

fn first_map(code: ErasureCode, nodes: usize) -> ClusterMap {
    let [client_address, peer_address, host] = [(); 3].map(|()| String::new());
    let profile = NodeProfile {
        keeps_lanes: false,
        client_address,
        peer_address,
        host,
        rack: None,
        memory_bytes: None,
        versions: cluster::VersionRange::SUPPORTED,
    };
    let member =
        Member { profile, pod: PodId(0), state: MemberState::Up, draining: false, slowness: None };
    let holder = |node| Holder {
        node,
        incarnation: MapVersion(0),
        whole: true,
        stand_in: false,
        reopened_from: None,
    };
    let places = (0..code.width() as u64).map(|node| Some(holder(NodeId(node)))).collect();
    ClusterMap {
        cluster: ClusterId(1),
        history: VersionHistory::starting_at(MapVersion(0)),
        code,
        seed: 0,
        settings: ClusterSettings {
            repair_bytes_per_s: 1,
            compression: cluster::CompressionMode::Fast,
            scrub_round: 0,
            cluster_version: cluster::ProtocolVersion::NEWEST,
            backup: None,
            restore: None,
            departures: Default::default(),
        },
        members: (0..nodes as u64).map(|node| (NodeId(node), member.clone())).collect(),
        stripes: vec![Stripe {
            epoch: MapVersion(0),
            pod: PodId(0),
            places,
            incoming: None,
            halted: false,
        }],
        slots: Vec::new(),
    }
}
