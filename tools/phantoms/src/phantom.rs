//! What one phantom says to the controllers.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use cluster::timeouts::{ACK_TIMEOUT, MIN_LATE_WAIT};
use cluster::{
    Canvass, ClusterMap, FromNode, Heartbeat, Holder, LaneId, LatePeer, LatencyReport, MapVersion,
    MemberState, MemoryUsage, NodeId, NodeStats, OverdueReport, PeerFailure, PeerSilence, Rest,
    StripeId, Testimony, ToNode, Vote, lane_share, stable_hash,
};
use tokio::time::Instant;

use crate::fleet::{Fleet, HostState, NODE_MEMORY_BYTES};
use crate::maps::View;

/// The round trip and its jitter, in a datacenter.
const USUAL_WAIT: Duration = Duration::from_millis(1);
/// A node with traffic reports a peer as overdue after this long.
pub const OVERDUE_WAIT: Duration = Duration::from_millis(8);

pub struct Phantom {
    pub id: NodeId,
    view: Option<Rc<View>>,
    vote: Vote,
    sequence: u64,
    /// A node decides once for all its controllers, and a phantom alike for each.
    rests: Vec<Rest>,
    /// The lanes that are not whole, each with its incarnation and when the phantom first saw it.
    unfinished: BTreeMap<(LaneId, MapVersion), Instant>,
    /// The peers that owe an answer, and since when.
    awaited: BTreeMap<NodeId, Instant>,
}

impl Phantom {
    pub fn new(id: NodeId, controllers: usize) -> Self {
        let rests = Vec::from_iter((0..controllers).map(|_| Rest::default()));
        let (unfinished, awaited) = Default::default();
        Self { id, view: None, vote: Vote::default(), sequence: 0, rests, unfinished, awaited }
    }

    /// Returns the answer, if the message of this `controller` has one.
    pub fn handle(
        &mut self,
        controller: usize,
        message: ToNode,
        fleet: &mut Fleet,
    ) -> Option<FromNode> {
        match message {
            ToNode::Update(update) => {
                let view = fleet.follow(update)?;
                if self.map().is_none_or(|map| map.version() < view.map.version()) {
                    self.view = Some(view);
                }
                None
            }
            ToNode::Propose(None, proposal) => {
                fleet.tally.proposals += 1;
                if let Some(change) = &proposal.change {
                    fleet.tally.proposed.entry(change.to).or_insert_with(Instant::now);
                }
                let map = self.view.as_ref().map(|view| &*view.map);
                Some(FromNode::Voted(self.id, self.vote.answer(proposal, map)?))
            }
            ToNode::Probe(peer) if fleet.state_of(peer) != HostState::Running => {
                self.awaited.entry(peer).or_insert_with(Instant::now);
                let is_gone = fleet.state_of(peer) == HostState::Killed;
                is_gone.then(|| self.heartbeat(controller, None, fleet))?
            }
            ToNode::Wake(()) => {
                fleet.tally.wakes += 1;
                self.rests.iter_mut().for_each(|rest| rest.wake(fleet.now()));
                self.heartbeat(controller, None, fleet)
            }
            ToNode::RollCall(number) => Some(FromNode::Present(number, self.overdue())),
            ToNode::Canvass(canvass) => Some(FromNode::Testimony(self.testify(canvass, fleet))),
            ToNode::Time(report) => Some(FromNode::ClockOffset {
                sent_at: report.sent_at,
                ahead_us: (0, 0),
                correction_us: None,
            }),
            ToNode::RequestMap => Some(FromNode::Map(self.view.as_ref()?.map.clone())),
            _ => None,
        }
    }

    /// A peer with which this node exchanges deltas has answered nothing for [`OVERDUE_WAIT`].
    pub fn miss(&mut self, peer: NodeId) {
        self.awaited.entry(peer).or_insert(Instant::now() - OVERDUE_WAIT);
    }

    /// The report of overdue peers, if there are any.
    pub fn alarm(&self) -> Option<FromNode> {
        Some(self.overdue()).filter(|it| !it.peers.is_empty()).map(FromNode::Overdue)
    }

    /// A heartbeat, unless it is that of a `tick` in which the phantom rests.
    pub fn heartbeat(
        &mut self,
        controller: usize,
        tick: Option<u64>,
        fleet: &Fleet,
    ) -> Option<FromNode> {
        let mut heartbeat = self.report(fleet);
        let sentry =
            self.view.as_ref().filter(|_| fleet.may_rest).and_then(|it| it.sentry_of(self.id));
        let is_sent = self.rests[controller].admit(&mut heartbeat, sentry, tick, fleet.now());
        is_sent.then_some(FromNode::Heartbeat(heartbeat))
    }

    fn report(&mut self, fleet: &Fleet) -> Heartbeat {
        let now = Instant::now();
        self.sequence += 1;
        let unfinished = self.lanes().iter().filter(|(_, holder)| !holder.whole);
        let unfinished = unfinished.map(|&(lane, holder)| (lane, holder.incarnation));
        self.unfinished =
            unfinished.map(|it| (it, self.unfinished.get(&it).copied().unwrap_or(now))).collect();
        let whole = self.unfinished.iter().filter(|&(_, &at)| now - at >= fleet.rebuild_time);

        let stalled = self.stalled_in_storm(fleet);
        let longest_wait = stalled
            .first()
            .map(|&peer| (peer, ACK_TIMEOUT + USUAL_WAIT * (self.sequence % 200) as u32));
        let map = self.view.as_ref().map(|view| &*view.map);
        self.awaited.retain(|&peer, _| {
            fleet.state_of(peer) != HostState::Running
                && map.is_some_and(|map| map.members.contains_key(&peer))
        });
        let suspects = self.awaited.iter().filter_map(|(&peer, &at)| match fleet.state_of(peer) {
            HostState::Killed => Some((peer, PeerFailure::Gone)),
            _ => (now - at >= ACK_TIMEOUT).then(|| (peer, PeerFailure::Stalled(now - at))),
        });
        Heartbeat {
            number: self.sequence,
            sequence: self.sequence,
            map: map.map(|map| (map.cluster, map.version())),
            has_open_vote: map.is_some_and(|map| self.vote.is_open(map)),
            whole: whole.map(|(&lane, _)| lane).collect(),
            unheard_heirs: Vec::from_iter((0..fleet.unheard_heirs).map(|stripe| {
                (LaneId { stripe: StripeId(stripe), place: 0 }, MapVersion(stable_hash(stripe)))
            })),
            suspects: suspects
                .chain(stalled.iter().map(|&it| (it, PeerFailure::Stalled(ACK_TIMEOUT))))
                .collect(),
            latency: LatencyReport { longest_wait, ..self.latency(fleet) },
            ..Heartbeat::default()
        }
    }

    pub fn stats(&self, fleet: &Fleet) -> FromNode {
        let lane_bytes = Vec::from_iter(self.lanes().iter().map(|it| (it.0, fleet.lane_bytes)));
        let used_bytes = lane_bytes.len() as u64 * u64::from(fleet.lane_bytes);
        let room = Some(lane_share(NODE_MEMORY_BYTES).saturating_sub(used_bytes));
        let memory = MemoryUsage { room, ..MemoryUsage::default() };
        let controllers_heard = fleet.alarms[self.id.0 as usize].len() as u64;
        let stats = NodeStats { lane_bytes, memory, controllers_heard, ..NodeStats::default() };
        FromNode::Stats(Box::new(stats))
    }

    /// Some of the node's peers, and others in each spell.
    fn stalled_in_storm(&self, fleet: &Fleet) -> Vec<NodeId> {
        let (Some(map), Some(spell), 1..) =
            (self.map(), fleet.storm_spell(self.id), fleet.storm_suspects)
        else {
            return Vec::new();
        };
        let peers = self.lanes().iter().flat_map(|(lane, _)| map.stripe(lane.stripe).placed());
        let mut peers = Vec::from_iter(peers.map(|(_, it)| it.node).filter(|&it| it != self.id));
        peers.sort_by_cached_key(|&peer| stable_hash((self.id, peer, spell)));
        peers.dedup();
        peers.truncate(fleet.storm_suspects);
        peers
    }

    fn latency(&self, fleet: &Fleet) -> LatencyReport {
        if !fleet.has_traffic {
            return LatencyReport::default();
        }
        // Real figures differ from one heartbeat to the next.
        let jitter = stable_hash(self.id.0 ^ (self.sequence << 32)) % 8;
        LatencyReport {
            cpu_percent: 30 + jitter as u8,
            client_bytes_per_s: (100 + jitter) << 16,
            peer_bytes_per_s: (100 + jitter) << 15,
            late_peers: self.late_peer(fleet).into_iter().collect(),
            ..LatencyReport::default()
        }
    }

    fn late_peer(&self, fleet: &Fleet) -> Option<LatePeer> {
        let is_noisy = stable_hash(self.id.0) % 100 < fleet.noise_percent;
        let &(lane, _) = self.lanes().first().filter(|_| is_noisy)?;
        let mut holders = self.map()?.stripe(lane.stripe).placed();
        let peer = holders.find(|(_, holder)| holder.node != self.id)?.1.node;
        let ticks = 1 << (self.sequence % 40);
        Some(LatePeer { peer, ticks, misses: 1, longest_wait: MIN_LATE_WAIT, is_erratic: true })
    }

    /// Only the phantoms that have been asked to probe a host that does not run have waited for it.
    fn testify(&self, Canvass { asked_at, quiet }: Canvass, fleet: &Fleet) -> Testimony {
        let silence = |peer| {
            let is_running = fleet.state_of(peer) == HostState::Running;
            let unheard_for = if is_running { Duration::ZERO } else { Duration::MAX };
            let owed_for = self.awaited.get(&peer).map_or(Duration::ZERO, Instant::elapsed);
            PeerSilence { peer, unheard_for, owed_for }
        };
        Testimony {
            asked_at,
            quiet: quiet.into_iter().map(silence).collect(),
            ..Testimony::default()
        }
    }

    fn overdue(&self) -> OverdueReport {
        let is_up = |peer| {
            let member = self.map().and_then(|map| map.members.get(peer));
            member.is_some_and(|it| it.state == MemberState::Up)
        };
        let peers = self.awaited.iter().filter(|(peer, _)| is_up(peer));
        let peers = peers.map(|(&peer, since)| (peer, since.elapsed())).collect();
        OverdueReport { peers, usual_wait: USUAL_WAIT }
    }

    fn map(&self) -> Option<&ClusterMap> {
        self.view.as_ref().map(|view| &*view.map)
    }

    fn lanes(&self) -> &[(LaneId, Holder)] {
        self.view.as_ref().map_or(&[], |view| view.lanes_of(self.id))
    }
}
