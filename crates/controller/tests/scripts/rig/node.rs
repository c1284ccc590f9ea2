//! A node that holds no data, but says all that a real one would.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::{
    Beat, Instant, LaneId, MapLog, NodeId, Profile, Sign, ToNode, Update, Version, Vitals,
};

/// How long a peer leaves something unanswered before it is a suspect.
const STALL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Running,
    Paused,
    Killed,
}

/// What comes of sending a peer something.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Echo {
    Answer,
    Nothing,
    Refusal,
}

pub struct Node {
    pub id: NodeId,
    pub profile: Profile,
    pub state: State,
    pub log: MapLog,
    pub stats: Vitals,
    /// Whether it finishes its rebuilds.
    pub rebuilds: bool,
    pub rejection: Option<String>,
    pub whole_maps_received: usize,
    pub heartbeat_at: Instant,
    unfinished: Vec<(LaneId, Version)>,
    /// The peers that it has sent something, and when.
    awaited: BTreeMap<NodeId, Instant>,
}

impl Node {
    pub fn new(id: NodeId, profile: Profile) -> Self {
        Self {
            id,
            profile,
            state: State::Running,
            log: MapLog::default(),
            stats: Vitals::default(),
            rebuilds: true,
            rejection: None,
            whole_maps_received: 0,
            heartbeat_at: Instant::default(),
            unfinished: Vec::new(),
            awaited: BTreeMap::new(),
        }
    }

    pub fn version(&self) -> Option<Version> {
        self.log.map().map(|map| map.version())
    }

    pub fn receive(&mut self, message: ToNode, now: Instant) {
        match message {
            ToNode::Update(update) => {
                self.whole_maps_received += usize::from(matches!(update, Update::Snapshot(_)));
                if self.log.apply(update) == Ok(true) {
                    self.find_unfinished();
                }
            }
            ToNode::Probe(peer) => self.send_to(peer, now),
            ToNode::Rejected(reason) => self.rejection = Some(reason),
            ToNode::RequestMap => {}
        }
    }

    pub fn send_to(&mut self, peer: NodeId, now: Instant) {
        self.awaited.entry(peer).or_insert(now);
        // A refusal is news, and is reported at once.
        self.heartbeat_at = now;
    }

    pub fn heartbeat(&mut self, echo: impl Fn(NodeId) -> Echo, now: Instant) -> Beat {
        self.awaited.retain(|&peer, _| echo(peer) != Echo::Answer);
        let suspect = |(&peer, &sent_at)| match echo(peer) {
            Echo::Refusal => Some((peer, Sign::Gone)),
            _ => (now - sent_at >= STALL).then(|| (peer, Sign::Stalled(now - sent_at))),
        };
        Beat {
            map: self.log.map().map(|map| (map.cluster, map.version())),
            whole: if self.rebuilds { self.unfinished.clone() } else { Vec::new() },
            suspects: self.awaited.iter().filter_map(suspect).collect(),
        }
    }

    fn find_unfinished(&mut self) {
        self.unfinished.clear();
        for (id, stripe) in self.log.map().iter().flat_map(|map| map.stripes_with_ids()) {
            let own = stripe.holders().filter(|(_, it)| it.node == self.id && !it.whole);
            self.unfinished
                .extend(own.map(|(place, it)| (LaneId { stripe: id, place }, it.incarnation)));
        }
    }
}
