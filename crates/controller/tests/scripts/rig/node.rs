//! A fake node, which holds no data but sends the controller all that a real one would.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::timeouts::{
    ACK_TIMEOUT, HEARTBEAT_INTERVAL, HOST_HICCUP_MEMORY, MIN_LATE_WAIT, RELAY_PERIOD,
    REPLACEMENT_TIMEOUT,
};
use cluster::{
    Canvass, CopyState, Heartbeat, LaneId, LatePeer, LatencyReport, Layer, MapLog, MapUpdate,
    MapVersion, MonoTime, NodeId, NodeProfile, NodeStats, PeerFailure, PeerSilence, Proposal,
    Standstill, StopStage, Testimony, ToNode, VersionReports, Vote, VoteAnswer,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessState {
    Running,
    Paused,
    Killed,
}

/// What comes of sending a peer something.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SendOutcome {
    Answer,
    Nothing,
    Refusal,
}

pub struct FakeNode {
    pub id: NodeId,
    pub profile: NodeProfile,
    pub state: ProcessState,
    pub log: MapLog,
    pub vote: Vote,
    pub version_reports: VersionReports,
    /// The last that a controller has sent.
    pub standstill: Option<Standstill>,
    pub joined_in: Option<MapVersion>,
    pub stats: NodeStats,
    /// The length of each lane, by stripe and place. If there are any, the node reports its lanes and its room.
    pub lane_lengths: Vec<Vec<u64>>,
    /// Whether the node finishes its rebuilds.
    pub rebuilds: bool,
    /// The lanes whose pages the node has, each with its origin, for as long as the map names them.
    pub pages: BTreeSet<(LaneId, MapVersion)>,
    pub slow_peers: Vec<(NodeId, Duration)>,
    pub late_peers: Vec<LatePeer>,
    /// A peer that each heartbeat calls newly stalled.
    pub briefly_stalled_peer: Option<NodeId>,
    /// What the node reports as its longest wait, unless a real one has been longer.
    pub usual_wait: Option<(NodeId, Duration)>,
    /// The peers that a controller has had the node probe.
    pub probed: BTreeSet<NodeId>,
    /// The peers whose reports a controller has asked the node to relay, and until when.
    pub relays_for: BTreeMap<NodeId, MonoTime>,
    pub stop_stage: Option<StopStage>,
    pub cpu_percent: u8,
    pub client_bytes_per_s: u64,
    pub peer_bytes_per_s: u64,
    pub mean_bytes_per_s: Option<u64>,
    pub tick_lateness: Duration,
    pub stop_length: Duration,
    pub rejection: Option<String>,
    pub whole_maps_received: usize,
    /// How many changes the node has been sent that it already had.
    pub repeated_changes: usize,
    pub heartbeat_at: MonoTime,
    /// When the node last ran.
    pub ran_at: MonoTime,
    /// The length of its last pause, and when that ended.
    last_pause: (Duration, MonoTime),
    /// Whether it answers a canvass, which a node of release 0.4.0 never gets.
    pub testifies: bool,
    unfinished: Vec<(LaneId, MapVersion)>,
    copies: Vec<(LaneId, MapVersion, CopyState)>,
    /// What the node says of a reshape's source that is closed.
    pub closed_copy_state: CopyState,
    /// The origins of the heirs that have been heard from.
    heard_heirs: BTreeSet<(LaneId, MapVersion)>,
    /// The peers to which the node has sent a message, and when.
    awaited: BTreeMap<NodeId, MonoTime>,
}

impl FakeNode {
    pub fn new(id: NodeId, profile: NodeProfile) -> Self {
        Self {
            id,
            profile: NodeProfile { vote_id: id.0, ..profile },
            state: ProcessState::Running,
            log: MapLog::default(),
            vote: Vote::default(),
            version_reports: VersionReports::default(),
            standstill: None,
            joined_in: None,
            stats: NodeStats::default(),
            lane_lengths: Vec::new(),
            rebuilds: true,
            pages: BTreeSet::new(),
            slow_peers: Vec::new(),
            late_peers: Vec::new(),
            briefly_stalled_peer: None,
            usual_wait: None,
            probed: BTreeSet::new(),
            relays_for: BTreeMap::new(),
            stop_stage: None,
            cpu_percent: 0,
            client_bytes_per_s: 0,
            peer_bytes_per_s: 0,
            mean_bytes_per_s: None,
            tick_lateness: Duration::ZERO,
            stop_length: Duration::ZERO,
            rejection: None,
            whole_maps_received: 0,
            repeated_changes: 0,
            heartbeat_at: MonoTime::default(),
            ran_at: MonoTime(u64::MAX),
            last_pause: Default::default(),
            testifies: true,
            unfinished: Vec::new(),
            copies: Vec::new(),
            closed_copy_state: CopyState::Sealed,
            heard_heirs: BTreeSet::new(),
            awaited: BTreeMap::new(),
        }
    }

    pub fn version(&self) -> Option<MapVersion> {
        self.log.map().map(|map| map.version())
    }

    pub fn receive(&mut self, message: ToNode, now: MonoTime) {
        match message {
            ToNode::Update(update) => {
                self.whole_maps_received += usize::from(matches!(update, MapUpdate::Snapshot(_)));
                if let MapUpdate::Changes(changes) = &update {
                    let known = changes.iter().filter(|it| Some(it.to) <= self.version());
                    self.repeated_changes += known.count();
                }
                if self.log.apply(update) == Ok(true) {
                    self.follow_map();
                }
            }
            ToNode::Probe(peer) => {
                self.probed.insert(peer);
                self.send_to(peer, now);
            }
            ToNode::Relay(peer) => {
                self.relays_for.insert(peer, now + RELAY_PERIOD);
                self.send_to(peer, now);
            }
            ToNode::Rejected(reason) => self.rejection = Some(reason),
            ToNode::Standstill(standstill) => self.standstill = Some((*standstill).clone()),
            ToNode::RequestMap
            | ToNode::Propose(..)
            | ToNode::HighestHeartbeat { .. }
            | ToNode::Time(_)
            | ToNode::EndWatches(_)
            | ToNode::NoHandover
            | ToNode::RollCall(_)
            | ToNode::Canvass(_)
            | ToNode::Wake(())
            | ToNode::LatestVersion(_)
            | ToNode::Readiness(_)
            | ToNode::Confirmed(_) => {}
        }
    }

    pub fn answer(&mut self, proposal: Proposal) -> Option<VoteAnswer> {
        self.vote.answer(proposal, self.log.map().map(AsRef::as_ref))
    }

    pub fn send_to(&mut self, peer: NodeId, now: MonoTime) {
        self.awaited.entry(peer).or_insert(now);
        // A refusal is news, and is reported at once.
        self.heartbeat_at = now;
    }

    /// Call this in each step in which the node runs.
    pub fn run(&mut self, now: MonoTime) {
        let gap = now - std::mem::replace(&mut self.ran_at, now);
        if gap >= MIN_LATE_WAIT {
            self.last_pause = (gap, now);
        }
    }

    /// `stopped_for` says how long a peer has not run, and `is_cut` whether the link to it is broken.
    pub fn testify(
        &mut self,
        Canvass { asked_at, quiet }: Canvass,
        stopped_for: impl Fn(NodeId) -> Duration,
        is_cut: impl Fn(NodeId) -> bool,
        now: MonoTime,
    ) -> Testimony {
        let map = self.log.map().expect("only members are asked").clone();
        let peers = map.stripe_peers(self.id);
        quiet.iter().filter(|it| peers.contains(it)).for_each(|&it| self.send_to(it, now));
        let silence = |peer| {
            let owed_for = self.awaited.get(&peer).map_or(Duration::ZERO, |&since| now - since);
            let unheard_for = if is_cut(peer) { owed_for } else { stopped_for(peer) };
            PeerSilence { peer, unheard_for, owed_for }
        };
        let others = map.members.keys().filter(|it| **it != self.id && !quiet.contains(it));
        let (stalled, working): (Vec<_>, _) =
            others.map(|&it| silence(it)).partition(|it| it.owed_for >= REPLACEMENT_TIMEOUT);
        let (pause, ended_at) = self.last_pause;
        Testimony {
            asked_at,
            quiet: quiet.iter().map(|&it| silence(it)).collect(),
            working_links: working.len() as u32,
            stalled_links: stalled.len() as u32,
            longest_pause: if now - ended_at < HOST_HICCUP_MEMORY { pause } else { Duration::ZERO },
        }
    }

    pub fn heartbeat(&mut self, echo: impl Fn(NodeId) -> SendOutcome, now: MonoTime) -> Heartbeat {
        self.hear_heirs(&echo);
        let answered = self.awaited.extract_if(.., |&peer, _| echo(peer) == SendOutcome::Answer);
        let longest_wait = answered
            .map(|(peer, at)| (peer, now - at))
            .chain(self.usual_wait)
            .max_by_key(|it| it.1);
        let stalls_at = self.awaited.values().map(|&sent_at| sent_at + ACK_TIMEOUT);
        self.heartbeat_at =
            stalls_at.filter(|&at| at > now).fold(now + HEARTBEAT_INTERVAL, MonoTime::min);
        let suspect = |(&peer, &sent_at)| match echo(peer) {
            SendOutcome::Refusal => Some((peer, PeerFailure::Gone)),
            _ => {
                (now - sent_at >= ACK_TIMEOUT).then(|| (peer, PeerFailure::Stalled(now - sent_at)))
            }
        };
        Heartbeat {
            number: 0,
            sentry: None,
            followed: None,
            lacks_room_to_return: false,
            unwatched_lanes: None,
            stop_stage: self.stop_stage,
            has_open_vote: self.log.map().is_some_and(|map| self.vote.is_open(map)),
            is_in_standstill: self.standstill.as_ref().is_some_and(|it| !it.states.is_empty()),
            sequence: now.0,
            map: self.log.map().map(|map| (map.cluster, map.version())),
            whole: if self.rebuilds { self.unfinished.clone() } else { Vec::new() },
            kept: self.kept(),
            unheard_heirs: self.unheard_heirs(),
            dropped: Vec::new(),
            copies: self.copies.clone(),
            suspects: (self.awaited.iter().filter_map(suspect))
                .chain(self.briefly_stalled_peer.map(|it| (it, PeerFailure::Stalled(ACK_TIMEOUT))))
                .collect(),
            latency: LatencyReport {
                slow_peers: Vec::new(),
                longest_wait,
                dropouts: Vec::new(),
                late_peers: if self.late_peers.is_empty() {
                    Vec::from_iter(self.slow_peers.iter().map(|&(it, wait)| always_late(it, wait)))
                } else {
                    self.late_peers.clone()
                },
                stop_length: self.stop_length,
                cpu_percent: self.cpu_percent,
                client_bytes_per_s: self.client_bytes_per_s,
                peer_bytes_per_s: self.peer_bytes_per_s,
                mean_bytes_per_s: self.mean_bytes_per_s,
                tick_lateness: self.tick_lateness,
            },
        }
    }

    /// Every heir of the map, with its lane and whether its stripe is halted.
    fn heirs(&self) -> Vec<(LaneId, Layer, bool)> {
        let mut heirs = Vec::new();
        let stripes = self.log.map().into_iter().flat_map(|map| map.stripes_with_ids());
        for (id, stripe) in stripes.filter(|(_, it)| !it.layers.is_empty()) {
            for place in 0..stripe.places.len() as u8 {
                let layers = stripe.stack(place).into_iter().skip(1);
                heirs.extend(layers.map(|it| (LaneId { stripe: id, place }, it, stripe.halted)));
            }
        }
        heirs
    }

    /// A node hears from each heir that runs, and takes every heir in the first map that it has for heard.
    fn hear_heirs(&mut self, echo: &impl Fn(NodeId) -> SendOutcome) {
        for (lane, heir, is_halted) in self.heirs() {
            let is_running = !is_halted && echo(heir.node) == SendOutcome::Answer;
            if is_running || self.joined_in.is_none_or(|it| heir.origin <= it) {
                self.heard_heirs.insert((lane, heir.origin));
            }
        }
    }

    fn unheard_heirs(&self) -> Vec<(LaneId, MapVersion)> {
        let halted = self.heirs().into_iter().filter(|&(.., is_halted)| is_halted);
        let heirs = halted.map(|(lane, heir, _)| (lane, heir.origin));
        heirs.filter(|heir| !self.heard_heirs.contains(heir)).collect()
    }

    /// The pages that the node has of places that it does not hold, or is returning to.
    fn kept(&self) -> Vec<(LaneId, MapVersion)> {
        let is_in_use = |&(lane, origin): &(LaneId, MapVersion)| {
            let stripe = self.log.map().map(|map| map.stripe(lane.stripe));
            let holders = stripe.iter().flat_map(|it| it.holders_and_recorders());
            let mut holders = holders.filter(|(_, it)| !it.is_returning());
            holders.any(|(place, it)| (place, it.node, it.origin) == (lane.place, self.id, origin))
        };
        self.pages.iter().copied().filter(|it| !is_in_use(it)).collect()
    }

    fn follow_map(&mut self) {
        let Some(map) = self.log.map() else { return };
        self.joined_in.get_or_insert(map.version());
        self.pages.retain(|&(lane, origin)| {
            let stripe = map.stripe(lane.stripe);
            let copies = || stripe.stack(lane.place).into_iter().flat_map(|it| it.copies());
            stripe.born <= origin && copies().any(|it| it.origin == origin)
        });
        self.unfinished.clear();
        self.copies.clear();
        for (id, stripe) in map.stripes_with_ids() {
            for (place, recorder) in stripe.recorders().filter(|(_, it)| it.node == self.id) {
                self.pages.insert((LaneId { stripe: id, place }, recorder.origin));
            }
            for (copy, source) in stripe.planned_copies().filter(|(it, _)| it.node == self.id) {
                self.pages.insert((LaneId { stripe: id, place: source.place }, copy.origin));
            }
            for (place, holder) in stripe.holders().filter(|(_, it)| it.node == self.id) {
                let lane = LaneId { stripe: id, place };
                self.pages.insert((lane, holder.origin));
                let state =
                    if stripe.is_closed() { self.closed_copy_state } else { CopyState::CaughtUp };
                self.copies.extend(stripe.stage.batch().map(|_| (lane, stripe.epoch, state)));
                self.unfinished.extend((!holder.whole).then_some((lane, holder.incarnation)));
            }
        }
        self.count_memory();
    }

    /// Reports the lanes and the room that is left. A stand-in with no room stays an unfinished cache.
    pub fn count_memory(&mut self) {
        let Some(map) = self.log.map().filter(|_| !self.lane_lengths.is_empty()) else { return };
        let held = map.stripes_with_ids().flat_map(|(id, stripe)| {
            stripe.holders().map(move |(place, it)| (LaneId { stripe: id, place }, it))
        });
        let mut held = Vec::from_iter(held.filter(|(_, it)| it.node == self.id));
        held.sort_by_key(|(_, it)| it.stand_in && !it.whole);

        let mut room_bytes = cluster::lane_share(self.profile.memory_bytes.unwrap());
        self.stats.lane_bytes.clear();
        for (lane, holder) in held {
            let bytes = self.lane_lengths[usize::from(lane.stripe.0)][usize::from(lane.place)];
            if let Some(left_bytes) = room_bytes.checked_sub(bytes) {
                room_bytes = left_bytes;
                self.stats.lane_bytes.push((lane, bytes as u32));
            } else {
                assert!(holder.stand_in && !holder.whole, "{} has no room for {lane}", self.id);
                self.unfinished.retain(|it| it.0 != lane);
            }
        }
        self.stats.memory.room = Some(room_bytes);
    }
}

/// The report of a peer that was late in ten of the last twenty ticks, with no prompt answer between.
pub fn always_late(peer: NodeId, wait: Duration) -> LatePeer {
    let ticks = 0b1111_1111_1000_0000_0001;
    let misses = wait.div_duration_f32(MIN_LATE_WAIT) * 10.0;
    LatePeer { peer, ticks, misses: misses as u16, longest_wait: wait, is_erratic: false }
}
