//! Notices that a sender may have ended together with all its [witnesses](super::witnesses) (journal/1341).
//!
//! Nobody would then tell this node of its gap. So whenever a member ends, this node puts a barrier to all others. The
//! answer of a sender follows its messages, and that of a witness follows its word of a gap. Until all have answered,
//! this node counts the hosts on which members have ended. If those could be a sender's and all of its witnesses', it
//! assumes a gap.

use std::collections::{BTreeMap, BTreeSet};

use cluster::NodeId;

use super::peers::Peers;
use super::questions::Questioner;
use super::witnesses::needed_hosts;

#[derive(Default)]
pub struct EndedHosts {
    /// The host of each other member that had not ended in the last map.
    living: BTreeMap<NodeId, String>,
    /// The hosts on which members have ended, since all last answered.
    hosts: BTreeSet<String>,
    /// The members that have yet to answer the latest barrier.
    awaited: BTreeSet<NodeId>,
    latest_serial: u64,
    /// The fewest hosts of witnesses that any map has asked of a sender.
    fewest_witnesses: Option<usize>,
}

impl EndedHosts {
    /// Returns whether this node's subscribers may have missed a message that nobody will tell of.
    pub fn handle_map(&mut self, has_subscribers: bool, peers: &mut Peers<'_>) -> bool {
        let witnesses = needed_hosts(peers.map).min(self.fewest_witnesses.unwrap_or(usize::MAX));
        self.fewest_witnesses = Some(witnesses);
        let ended = Vec::from_iter(self.living.extract_if(.., |&node, _| peers.has_ended(node)));
        for node in peers.others().into_iter().filter(|&node| !peers.has_ended(node)) {
            self.living
                .entry(node)
                .or_insert_with(|| peers.map.members[&node].profile.host.to_string());
        }
        if ended.is_empty() {
            return false;
        }
        self.hosts.extend(ended.into_iter().map(|(_, host)| host));
        let has_gap = self.hosts.len() > witnesses;
        // Later subscribers are owed no earlier message.
        if has_gap || !has_subscribers {
            self.hosts.clear();
            self.awaited.clear();
            return has_gap;
        }
        self.latest_serial += 1;
        self.awaited = self.living.keys().copied().collect();
        for &node in &self.awaited {
            peers.send_barrier(node, Questioner::EndedHosts.number(self.latest_serial));
        }
        false
    }

    pub fn handle_answer(&mut self, node: NodeId, question: u64) {
        let is_latest = question == Questioner::EndedHosts.number(self.latest_serial);
        if is_latest && self.awaited.remove(&node) && self.awaited.is_empty() {
            self.hosts.clear();
        }
    }
}
