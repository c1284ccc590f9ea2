//! The nodes that talk to this controller, and the latest that each has said.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::{
    ClusterId, ClusterMap, Heartbeat, LaneId, MapVersion, MonoTime, NodeId, NodeProfile, NodeStats,
    PeerFailure,
};
use status::StatsSample;

use crate::SessionId;

/// A node that has not beaten for this long is no longer heard.
pub(crate) const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(300);
/// A node that is not in the map is forgotten this long after its last word.
const NON_MEMBER_RETENTION: Duration = Duration::from_secs(10);

/// One node's complaint of a peer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PeerSuspicion {
    pub peer: NodeId,
    pub is_gone: bool,
    /// When this controller first heard it. The node's own count may include its own pause.
    pub since: MonoTime,
}

/// How a node's map stands to the controller's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MapRelation {
    /// It has none.
    NoMap,
    /// It is this map, or of its past.
    Ours(MapVersion),
    /// It may be of this map's future.
    Ahead(MapVersion),
    /// It is known to be neither, or is of another cluster.
    Forked,
}

/// One connection to a node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NodeSession {
    pub session: SessionId,
    /// When it last carried a beat.
    pub heartbeat_at: Option<MonoTime>,
    /// The version that the node has, or will have once it has read what was sent.
    pub sent: Option<MapVersion>,
    /// When the node was last given a sign of life.
    pub answered_at: MonoTime,
    /// The version from which the node was last sent everything again.
    resent_from: Option<MapVersion>,
}

#[derive(Debug)]
pub(crate) struct NodeRecord {
    pub profile: NodeProfile,
    pub session: Option<NodeSession>,
    /// Its last beat, or else its hello.
    pub last_heard_at: MonoTime,
    /// Since when it has beaten without a break.
    pub steady_since: MonoTime,
    /// When it last ended a break that was of its own making.
    pub late_at: Option<MonoTime>,
    pub claim: Option<(ClusterId, MapVersion)>,
    pub is_forked: bool,
    pub whole: Vec<(LaneId, MapVersion)>,
    pub suspicions: Vec<PeerSuspicion>,
    pub stats: Option<StatsSample>,
    /// A version that it had reached when it took its pulse.
    stats_version: Option<MapVersion>,
}

/// What in a beat calls for a fresh look.
#[derive(Debug)]
pub(crate) struct HeartbeatChanges {
    pub death: bool,
    pub health: bool,
    pub lanes: bool,
    /// The complaints of the last beat that this one no longer makes.
    pub withdrawn: Vec<PeerSuspicion>,
}

impl NodeRecord {
    fn new(profile: NodeProfile, now: MonoTime) -> Self {
        Self {
            profile,
            session: None,
            last_heard_at: now,
            steady_since: now,
            late_at: None,
            claim: None,
            is_forked: false,
            whole: Vec::new(),
            suspicions: Vec::new(),
            stats: None,
            stats_version: None,
        }
    }

    /// Whether it has beaten in the last moments, and not before `since`.
    pub fn is_heard(&self, since: MonoTime, now: MonoTime) -> bool {
        let beat_at = self.session.and_then(|node_session| node_session.heartbeat_at);
        beat_at.is_some_and(|at| at >= since && now - at < HEARTBEAT_TIMEOUT)
    }

    pub fn map_relation(&self, map: Option<&ClusterMap>) -> MapRelation {
        let Some((cluster, version)) = self.claim else { return MapRelation::NoMap };
        match map {
            Some(map) if map.cluster != cluster => MapRelation::Forked,
            Some(map) if map.history.includes(version) => MapRelation::Ours(version),
            _ if self.is_forked => MapRelation::Forked,
            _ => MapRelation::Ahead(version),
        }
    }

    /// The controller has changed timelines, so what it made of this node's map no longer holds.
    pub fn forget_timeline(&mut self) {
        self.is_forked = false;
        if let Some(node_session) = &mut self.session {
            node_session.sent = self.claim.map(|(_, version)| version);
        }
    }

    /// Takes a beat. The controller has been listening since `awake_since`.
    pub fn record_heartbeat(
        &mut self,
        heartbeat: Heartbeat,
        awake_since: MonoTime,
        now: MonoTime,
    ) -> HeartbeatChanges {
        let was_heard = self.is_heard(awake_since, now);
        let suspicions = self.suspicions_of(&heartbeat, now);
        let gist = |it: &PeerSuspicion| (it.peer, it.is_gone);
        let gone = |all: &[PeerSuspicion]| all.iter().filter(|it| it.is_gone).count();
        let is_withdrawn =
            |old: &PeerSuspicion| suspicions.binary_search_by_key(&old.peer, |it| it.peer).is_err();
        let news = HeartbeatChanges {
            death: gone(&suspicions) > gone(&self.suspicions),
            health: !was_heard || !suspicions.iter().map(gist).eq(self.suspicions.iter().map(gist)),
            lanes: !heartbeat.whole.is_empty() && heartbeat.whole != self.whole,
            withdrawn: self.suspicions.iter().copied().filter(is_withdrawn).collect(),
        };
        if let Some(node_session) = &mut self.session {
            if !was_heard && node_session.heartbeat_at.is_some_and(|at| at >= awake_since) {
                self.late_at = Some(now);
            }
            node_session.record_heartbeat(
                heartbeat.map.map(|(_, version)| version),
                heartbeat.map == self.claim,
                now,
            );
        }
        if !was_heard {
            self.steady_since = now;
        }
        (self.last_heard_at, self.claim) = (now, heartbeat.map);
        (self.whole, self.suspicions) = (heartbeat.whole, suspicions);
        news
    }

    pub fn record_stats(&mut self, stats: NodeStats, now: MonoTime) {
        self.stats = Some(StatsSample::after(self.stats.as_ref(), stats, now));
        self.stats_version = self.claim.map(|(_, version)| version);
    }

    /// Drops word of damage in lanes that have since begun anew, or a loss could be accepted twice.
    pub fn forget_past_incarnations(&mut self, node: NodeId, map: Option<&ClusterMap>) {
        let Some(sample) = &mut self.stats else { return };
        sample.stats.undecodable_lanes.retain(|&lane| {
            let holder = map.and_then(|map| map.holder(lane));
            holder.is_some_and(|it| it.node == node && Some(it.incarnation) <= self.stats_version)
        });
    }

    fn suspicions_of(&self, heartbeat: &Heartbeat, now: MonoTime) -> Vec<PeerSuspicion> {
        let failures: BTreeMap<NodeId, PeerFailure> = heartbeat.suspects.iter().copied().collect();
        let suspicion = |(peer, failure)| {
            let known = self.suspicions.binary_search_by_key(&peer, |it| it.peer);
            let since = known.map_or(now, |at| self.suspicions[at].since);
            PeerSuspicion { peer, is_gone: failure == PeerFailure::Gone, since }
        };
        failures.into_iter().map(suspicion).collect()
    }
}

impl NodeSession {
    /// Another controller may have left the node between the two ends of a step that this one
    /// sent, where the step is of no use. So a node that stands still is sent what it lacks again.
    fn record_heartbeat(&mut self, version: Option<MapVersion>, stands_still: bool, now: MonoTime) {
        let is_due =
            self.heartbeat_at.is_some_and(|at| now - at >= cluster::HEARTBEAT_INTERVAL / 2);
        if self.heartbeat_at.is_none() || version > self.sent {
            self.sent = version;
        } else if version < self.sent && stands_still && is_due && self.resent_from != version {
            (self.sent, self.resent_from) = (version, version);
        }
        self.heartbeat_at = Some(now);
    }
}

#[derive(Debug, Default)]
pub(crate) struct NodeSessions {
    pub records: BTreeMap<NodeId, NodeRecord>,
    sessions: BTreeMap<SessionId, NodeId>,
}

impl NodeSessions {
    /// Takes a hello, and returns the node's former session if that is still open.
    pub fn register(
        &mut self,
        session: SessionId,
        node: NodeId,
        profile: NodeProfile,
        now: MonoTime,
    ) -> Option<SessionId> {
        self.close(session);
        self.sessions.insert(session, node);
        let record = self.records.entry(node).or_insert_with(|| NodeRecord::new(profile, now));
        let node_session = NodeSession {
            session,
            heartbeat_at: None,
            sent: None,
            answered_at: now,
            resent_from: None,
        };
        let former = record.session.replace(node_session)?.session;
        self.sessions.remove(&former);
        Some(former)
    }

    pub fn close(&mut self, session: SessionId) {
        if let Some((_, record)) = self.node_of(session) {
            record.session = None;
        }
        self.sessions.remove(&session);
    }

    pub fn node_of(&mut self, session: SessionId) -> Option<(NodeId, &mut NodeRecord)> {
        let node = *self.sessions.get(&session)?;
        Some((node, self.records.get_mut(&node)?))
    }

    pub fn session(&self, node: NodeId) -> Option<SessionId> {
        Some(self.records.get(&node)?.session?.session)
    }

    /// The nodes that have beaten in the last moments, and not before `since`.
    pub fn heard(
        &self,
        since: MonoTime,
        now: MonoTime,
    ) -> impl Iterator<Item = (NodeId, &NodeRecord)> {
        let records = self.records.iter().map(|(&node, record)| (node, record));
        records.filter(move |(_, record)| record.is_heard(since, now))
    }

    pub fn forget_departed(&mut self, map: Option<&ClusterMap>, now: MonoTime) {
        self.records.retain(|node, record| {
            record.session.is_some()
                || now - record.last_heard_at < NON_MEMBER_RETENTION
                || map.is_some_and(|map| map.members.contains_key(node))
        });
    }
}
