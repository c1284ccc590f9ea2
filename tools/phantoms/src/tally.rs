//! What the phantoms have seen since they were last asked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::{MapVersion, NodeId};
use serde_json::{Value, json};
use tokio::time::Instant;

#[derive(Default)]
pub struct Tally {
    pub received_bytes: usize,
    pub sent_bytes: usize,
    pub sent_messages: usize,
    pub versions: usize,
    pub snapshots: usize,
    pub proposals: usize,
    pub wakes: usize,
    pub hangups: usize,
    /// The longest wait for a controller's answer, which shows its longest turn.
    pub longest_answer: Duration,
    pub own_lag: Duration,
    /// The running nodes that some version has called away or slow.
    pub misjudged: BTreeSet<NodeId>,
    /// When each version was first proposed.
    pub proposed: BTreeMap<MapVersion, Instant>,
    /// When each version reached the first phantom, and the last.
    pub received: BTreeMap<MapVersion, (Instant, Instant)>,
    /// How long after a failure the first version came in which no failed node holds a lane.
    pub replaced_after: Option<Duration>,
}

impl Tally {
    pub fn report(&self) -> Value {
        let votes = self.proposed.iter();
        let votes = votes.filter_map(|(version, &at)| Some(self.received.get(version)?.0 - at));
        let spreads = self.received.values().map(|&(first, last)| last - first);
        json!({
            "to_nodes_bytes": self.received_bytes,
            "from_nodes_bytes": self.sent_bytes,
            "from_nodes_messages": self.sent_messages,
            "versions": self.versions,
            "snapshots": self.snapshots,
            "proposals": self.proposals,
            "wakes": self.wakes,
            "hangups": self.hangups,
            "misjudged": self.misjudged.len(),
            "longest_answer_ms": milliseconds(self.longest_answer),
            "own_lag_ms": milliseconds(self.own_lag),
            "replaced_after_ms": self.replaced_after.map(milliseconds),
            "vote_and_store_ms": median_and_most(votes.collect()),
            "spread_ms": median_and_most(spreads.collect()),
        })
    }
}

/// To a tenth.
pub fn milliseconds(time: Duration) -> f64 {
    (time.as_secs_f64() * 1e4).round() / 10.0
}

fn median_and_most(mut times: Vec<Duration>) -> Option<[f64; 2]> {
    times.sort();
    Some([*times.get(times.len() / 2)?, *times.last()?].map(milliseconds))
}
