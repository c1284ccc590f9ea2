//! Which members have this node's patterns, so that no member is told or asked twice (journal/4900).
//!
//! A pattern concerns every node that keeps a list. So it outlasts its last subscriber by a few seconds, and a client
//! that comes back, or that joins others, costs no message.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::{MonoTime, NodeId};
use commands::TopicName;

use super::peers::Peers;

const LINGER_TIME: Duration = Duration::from_secs(5);
/// Further patterns and longer ones do not linger, and each subscription to them is confirmed anew.
const MAX_PATTERNS: usize = 1024;
const MAX_PATTERN_BYTES: usize = 128;

struct Pattern {
    /// The number of the change that has announced it.
    change: u64,
    unwanted_since: Option<MonoTime>,
}

#[derive(Default)]
pub struct AnnouncedPatterns {
    patterns: BTreeMap<TopicName, Pattern>,
    latest_change: u64,
    /// The members that are known to have a map with this node, and the last change that each has.
    acquaintances: BTreeMap<NodeId, u64>,
    /// The members of the last map, in order.
    members: Option<Vec<NodeId>>,
}

impl AnnouncedPatterns {
    /// A pattern has gained its first subscriber, or lost its last. Returns whether that must be announced now.
    pub fn handle_change(&mut self, name: &TopicName, is_wanted: bool, now: MonoTime) -> bool {
        if let Some(pattern) = self.patterns.get_mut(name) {
            pattern.unwanted_since = (!is_wanted).then_some(now);
            return false;
        }
        if is_wanted && self.patterns.len() < MAX_PATTERNS && name.len() <= MAX_PATTERN_BYTES {
            let change = self.next_change();
            self.patterns.insert(name.clone(), Pattern { change, unwanted_since: None });
        }
        true
    }

    /// Some of these have no subscriber, but a census must have them too.
    pub fn announced(&self) -> impl Iterator<Item = &TopicName> {
        self.patterns.keys()
    }

    /// The patterns whose end must be announced now.
    pub fn take_expired(&mut self, now: MonoTime) -> Vec<TopicName> {
        let is_expired = |it: &Pattern| it.unwanted_since.is_some_and(|at| now - at >= LINGER_TIME);
        self.patterns.extract_if(.., |_, it| is_expired(it)).map(|(name, _)| name).collect()
    }

    pub fn latest_change(&self) -> u64 {
        self.latest_change
    }

    /// A number that no member has yet.
    pub fn next_change(&mut self) -> u64 {
        self.latest_change += 1;
        self.latest_change
    }

    /// A member that has the change of this number has the pattern.
    pub fn change_of(&mut self, name: &TopicName) -> u64 {
        self.patterns.get(name).map(|it| it.change).unwrap_or_else(|| self.next_change())
    }

    /// The last change that a member has, unless it may not know of this node.
    pub fn change_at(&self, node: NodeId) -> Option<u64> {
        self.acquaintances.get(&node).copied()
    }

    /// A member has shown that it has a map with this node, and the changes up to this one.
    pub fn handle_proof(&mut self, node: NodeId, change: u64) {
        let known = self.acquaintances.entry(node).or_default();
        *known = change.max(*known);
    }

    /// A member that joins later than this node never has a map without it.
    pub fn handle_map(&mut self, peers: &Peers<'_>) {
        let members = peers.others();
        if let Some(former) = &self.members {
            let newcomers = members.iter().filter(|node| former.binary_search(node).is_err());
            newcomers.for_each(|&node| _ = self.acquaintances.entry(node).or_default());
        }
        self.members = Some(members);
        self.acquaintances.retain(|node, _| peers.map.members.contains_key(node));
    }
}
