//! What all phantoms share: which hosts run, the maps, and the conditions that the orders have set.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use cluster::{MapUpdate, MemberState, MonoTime, NodeId, NodeProfile, VersionRange, stable_hash};
use tokio::sync::mpsc::UnboundedSender;
use tokio::time::Instant;

use crate::maps::{SharedMaps, View};
use crate::tally::Tally;

pub const NODES_PER_HOST: usize = 4;
pub const NODE_MEMORY_BYTES: u64 = 14 << 30;
const STORM_SPELL_MS: u64 = 400;
const HOSTS_PER_SUBNET: usize = 250;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HostState {
    Running,
    /// Its connections stay open, and carry nothing.
    Frozen,
    /// Its ports are closed.
    Killed,
}

pub struct Fleet {
    racks: usize,
    began: Instant,
    pub hosts: Vec<HostState>,
    /// For each phantom, a way to tell each of its links of a peer that has stopped answering.
    pub alarms: Vec<Vec<UnboundedSender<NodeId>>>,
    pub maps: SharedMaps,
    pub tally: Tally,
    /// When hosts last failed, until all their lanes have heirs.
    pub failed_at: Option<Instant>,
    pub changed_at: Option<Instant>,
    pub lane_bytes: u32,
    pub rebuild_time: Duration,
    /// Whether clients' requests keep the links busy, so that peers miss a host with no probe.
    pub has_traffic: bool,
    /// This share of the nodes reports one late answer of a peer, as some always do in a large cluster.
    pub noise_percent: u64,
    /// Without rests, a controller has the heartbeats of a cluster in which every node has news.
    pub may_rest: bool,
    /// While this is not zero, all hosts keep pausing, and each node reports so many peers as stalled.
    pub storm_suspects: usize,
    /// How many heartbeats each node sends between two ticks.
    pub early_heartbeats: u32,
    /// How many heirs of halted stripes each heartbeat names.
    pub unheard_heirs: u16,
}

impl Fleet {
    pub fn new(racks: usize) -> Self {
        Self {
            racks,
            began: Instant::now(),
            hosts: Vec::new(),
            alarms: Vec::new(),
            maps: SharedMaps::default(),
            tally: Tally::default(),
            failed_at: None,
            changed_at: None,
            lane_bytes: 0,
            rebuild_time: Duration::ZERO,
            has_traffic: true,
            noise_percent: 0,
            may_rest: true,
            storm_suspects: 0,
            early_heartbeats: 0,
            unheard_heirs: 0,
        }
    }

    pub fn now(&self) -> MonoTime {
        MonoTime(0) + self.began.elapsed()
    }

    /// The number of the present spell of a storm at the node's host, unless the host is paused in it.
    pub fn storm_spell(&self, node: NodeId) -> Option<u64> {
        let host = node.0 / NODES_PER_HOST as u64;
        let spell = (self.began.elapsed().as_millis() as u64 + host) / STORM_SPELL_MS;
        (self.storm_suspects == 0 || !stable_hash((host, spell)).is_multiple_of(3)).then_some(spell)
    }

    /// The state of a phantom's host. A real node has none.
    fn host_state(&self, node: NodeId) -> Option<HostState> {
        self.hosts.get(node.0 as usize / NODES_PER_HOST).copied()
    }

    /// A real node counts as running.
    pub fn state_of(&self, node: NodeId) -> HostState {
        self.host_state(node).unwrap_or(HostState::Running)
    }

    pub fn profile_of(&self, node: NodeId) -> NodeProfile {
        let (host, index) = (node.0 as usize / NODES_PER_HOST, node.0 as usize % NODES_PER_HOST);
        let ip = format!("127.{}.{}.1", 1 + host / HOSTS_PER_SUBNET, host % HOSTS_PER_SUBNET);
        NodeProfile {
            client_address: format!("{ip}:{}", 7000 + index),
            peer_address: format!("{ip}:{}", 7100 + index),
            host: format!("h{host}"),
            rack: host.checked_rem(self.racks).map(|rack| format!("r{rack}")),
            memory_bytes: Some(NODE_MEMORY_BYTES),
            versions: VersionRange::SUPPORTED,
            keeps_lanes: false,
            socket_id: node.0,
            vote_id: node.0,
            lane_format: keyspace::OLDEST_LANE_FORMAT,
        }
    }

    /// Takes an update that one phantom has received, and returns the version that it leads to.
    pub fn follow(&mut self, update: MapUpdate) -> Option<Rc<View>> {
        let version = match &update {
            MapUpdate::Snapshot(map) => map.version(),
            MapUpdate::Changes(changes) => changes.last()?.to,
        };
        let now = Instant::now();
        self.tally.snapshots += usize::from(matches!(update, MapUpdate::Snapshot(_)));
        self.tally.received.entry(version).or_insert((now, now)).1 = now;
        if self.maps.view(version).is_none() {
            for view in self.maps.apply(update) {
                self.note_version(&view, now);
            }
        }
        self.maps.view(version).cloned()
    }

    /// Each node that exchanges deltas with a frozen one, and that peer.
    pub fn links_to_frozen_nodes(&self) -> BTreeSet<(NodeId, NodeId)> {
        let mut links = BTreeSet::new();
        for stripe in self.maps.latest().iter().flat_map(|view| &view.map.stripes) {
            let is_data = |place| place < stripe.code.k;
            for (place, frozen) in stripe.placed() {
                if self.state_of(frozen.node) == HostState::Frozen {
                    let peers = stripe.placed().filter(|it| is_data(it.0) != is_data(place));
                    links.extend(peers.map(|(_, witness)| (witness.node, frozen.node)));
                }
            }
        }
        links
    }

    fn note_version(&mut self, view: &View, now: Instant) {
        self.tally.versions += 1;
        self.changed_at = Some(now);
        for (&node, member) in &view.map.members {
            let is_blamed = member.state != MemberState::Up || member.slowness.is_some();
            if is_blamed && self.host_state(node) == Some(HostState::Running) {
                self.tally.misjudged.insert(node);
            }
        }
        if view.holders().all(|node| self.state_of(node) == HostState::Running)
            && let Some(failed_at) = self.failed_at.take()
        {
            self.tally.replaced_after = Some(now - failed_at);
        }
    }
}
