//! The nodes that talk to this controller, and the latest that each has said.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::{Beat, ClusterId, Instant, LaneId, Map, NodeId, Profile, Sign, Version, Vitals};
use status::Pulse;

use crate::Session;

/// A node that has not beaten for this long is no longer heard.
pub(crate) const EARSHOT: Duration = Duration::from_millis(300);
/// A node that is not in the map is forgotten this long after its last word.
const MEMORY: Duration = Duration::from_secs(10);

/// One node's complaint of a peer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Suspicion {
    pub peer: NodeId,
    pub is_gone: bool,
    /// When this controller first heard it. The node's own count may include its own pause.
    pub since: Instant,
}

/// How a node's map stands to the controller's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Footing {
    /// It has none.
    NoMap,
    /// It is this map, or of its past.
    Ours(Version),
    /// It may be of this map's future.
    Ahead(Version),
    /// It is known to be neither, or is of another cluster.
    Forked,
}

/// One connection to a node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Line {
    pub session: Session,
    /// When it last carried a beat.
    pub heartbeat_at: Option<Instant>,
    /// The version that the node has, or will have once it has read what was sent.
    pub sent: Option<Version>,
    /// When the node was last given a sign of life.
    pub answered_at: Instant,
    /// The version from which the node was last sent everything again.
    resent_from: Option<Version>,
}

#[derive(Debug)]
pub(crate) struct Contact {
    pub profile: Profile,
    pub session: Option<Line>,
    /// Its last beat, or else its hello.
    pub last_heard_at: Instant,
    /// Since when it has beaten without a break.
    pub steady_since: Instant,
    /// When it last ended a break that was of its own making.
    pub late_at: Option<Instant>,
    pub claim: Option<(ClusterId, Version)>,
    pub is_forked: bool,
    pub whole: Vec<(LaneId, Version)>,
    pub suspicions: Vec<Suspicion>,
    pub stats: Option<Pulse>,
    /// A version that it had reached when it took its pulse.
    stats_version: Option<Version>,
}

/// What in a beat calls for a fresh look.
#[derive(Debug)]
pub(crate) struct News {
    pub death: bool,
    pub health: bool,
    pub lanes: bool,
    /// The complaints of the last beat that this one no longer makes.
    pub withdrawn: Vec<Suspicion>,
}

impl Contact {
    fn new(profile: Profile, now: Instant) -> Self {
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
    pub fn is_heard(&self, since: Instant, now: Instant) -> bool {
        let beat_at = self.session.and_then(|node_session| node_session.heartbeat_at);
        beat_at.is_some_and(|at| at >= since && now - at < EARSHOT)
    }

    pub fn map_relation(&self, map: Option<&Map>) -> Footing {
        let Some((cluster, version)) = self.claim else { return Footing::NoMap };
        match map {
            Some(map) if map.cluster != cluster => Footing::Forked,
            Some(map) if map.history.includes(version) => Footing::Ours(version),
            _ if self.is_forked => Footing::Forked,
            _ => Footing::Ahead(version),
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
        heartbeat: Beat,
        awake_since: Instant,
        now: Instant,
    ) -> News {
        let was_heard = self.is_heard(awake_since, now);
        let suspicions = self.suspicions_of(&heartbeat, now);
        let gist = |it: &Suspicion| (it.peer, it.is_gone);
        let gone = |all: &[Suspicion]| all.iter().filter(|it| it.is_gone).count();
        let is_withdrawn =
            |old: &Suspicion| suspicions.binary_search_by_key(&old.peer, |it| it.peer).is_err();
        let news = News {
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

    pub fn record_stats(&mut self, stats: Vitals, now: Instant) {
        self.stats = Some(Pulse::after(self.stats.as_ref(), stats, now));
        self.stats_version = self.claim.map(|(_, version)| version);
    }

    /// Drops word of damage in lanes that have since begun anew, or a loss could be accepted twice.
    pub fn forget_past_incarnations(&mut self, node: NodeId, map: Option<&Map>) {
        let Some(sample) = &mut self.stats else { return };
        sample.stats.undecodable_lanes.retain(|&lane| {
            let holder = map.and_then(|map| map.holder(lane));
            holder.is_some_and(|it| it.node == node && Some(it.incarnation) <= self.stats_version)
        });
    }

    fn suspicions_of(&self, heartbeat: &Beat, now: Instant) -> Vec<Suspicion> {
        let failures: BTreeMap<NodeId, Sign> = heartbeat.suspects.iter().copied().collect();
        let suspicion = |(peer, failure)| {
            let known = self.suspicions.binary_search_by_key(&peer, |it| it.peer);
            let since = known.map_or(now, |at| self.suspicions[at].since);
            Suspicion { peer, is_gone: failure == Sign::Gone, since }
        };
        failures.into_iter().map(suspicion).collect()
    }
}

impl Line {
    /// Another controller may have left the node between the two ends of a step that this one
    /// sent, where the step is of no use. So a node that stands still is sent what it lacks again.
    fn record_heartbeat(&mut self, version: Option<Version>, stands_still: bool, now: Instant) {
        let is_due = self.heartbeat_at.is_some_and(|at| now - at >= cluster::BEAT / 2);
        if self.heartbeat_at.is_none() || version > self.sent {
            self.sent = version;
        } else if version < self.sent && stands_still && is_due && self.resent_from != version {
            (self.sent, self.resent_from) = (version, version);
        }
        self.heartbeat_at = Some(now);
    }
}

#[derive(Debug, Default)]
pub(crate) struct Roster {
    pub records: BTreeMap<NodeId, Contact>,
    sessions: BTreeMap<Session, NodeId>,
}

impl Roster {
    /// Takes a hello, and returns the node's former session if that is still open.
    pub fn register(
        &mut self,
        session: Session,
        node: NodeId,
        profile: Profile,
        now: Instant,
    ) -> Option<Session> {
        self.close(session);
        self.sessions.insert(session, node);
        let record = self.records.entry(node).or_insert_with(|| Contact::new(profile, now));
        let node_session =
            Line { session, heartbeat_at: None, sent: None, answered_at: now, resent_from: None };
        let former = record.session.replace(node_session)?.session;
        self.sessions.remove(&former);
        Some(former)
    }

    pub fn close(&mut self, session: Session) {
        if let Some((_, record)) = self.node_of(session) {
            record.session = None;
        }
        self.sessions.remove(&session);
    }

    pub fn node_of(&mut self, session: Session) -> Option<(NodeId, &mut Contact)> {
        let node = *self.sessions.get(&session)?;
        Some((node, self.records.get_mut(&node)?))
    }

    pub fn session(&self, node: NodeId) -> Option<Session> {
        Some(self.records.get(&node)?.session?.session)
    }

    /// The nodes that have beaten in the last moments, and not before `since`.
    pub fn heard(&self, since: Instant, now: Instant) -> impl Iterator<Item = (NodeId, &Contact)> {
        let records = self.records.iter().map(|(&node, record)| (node, record));
        records.filter(move |(_, record)| record.is_heard(since, now))
    }

    pub fn forget_departed(&mut self, map: Option<&Map>, now: Instant) {
        self.records.retain(|node, record| {
            record.session.is_some()
                || now - record.last_heard_at < MEMORY
                || map.is_some_and(|map| map.members.contains_key(node))
        });
    }
}
