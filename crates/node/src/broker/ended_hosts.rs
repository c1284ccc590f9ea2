//! Notices that a sender may have ended together with all its [witnesses](super::witnesses) (journal/1341).
//!
//! Nobody would then tell this node of its gap. So whenever a member ends, this node puts a barrier to all others. The
//! answer of a sender follows its messages, and that of a witness follows its word of a gap. Until all have answered,
//! this node counts the hosts on which members have ended. If those could be a sender's and all of its witnesses', it
//! assumes a gap.
//!
//! A host that has lost its power is never called dead, and in a lost zone it stays in the map. So a long silence counts
//! as an end too (journal/3402). The map may be unable to change, so the silence of this node's own link will do.
//! Such a host counts only while it is silent, since it has forgotten nothing if it comes back. So no silence that the map shows needs a barrier,
//! which in a large cluster would only meet the next stalled link (journal/4900).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::timeouts::MAX_REPLACEMENT_TIMEOUT;
use cluster::{MemberState, MonoTime, NodeId};

use super::peers::Peers;
use super::questions::{PROBE, Questioner};
use super::timers::{DOUBT_TIMEOUT, SENDER_PROBE_INTERVAL};
use super::witnesses::needed_hosts;

/// How long the barrier after an end may wait for further ends.
const BARRIER_DELAY: Duration = Duration::from_millis(500);

/// The one name by which all drained hosts are counted.
const DRAINED_HOSTS: &str = "";

#[derive(Default)]
pub struct EndedHosts {
    /// The host and the state of each other member, in the last map.
    members: BTreeMap<NodeId, (String, MemberState)>,
    /// Those that it calls silent.
    called_silent: Vec<NodeId>,
    probed_at: Option<MonoTime>,
    /// Since when each silent member has been so, until it has been part of a gap.
    silent: BTreeMap<NodeId, Option<MonoTime>>,
    /// The hosts on which members have ended, since all last answered.
    hosts: BTreeSet<String>,
    /// The members that have yet to answer the latest barrier.
    awaited: BTreeSet<NodeId>,
    latest_serial: u64,
    /// When the first member has ended that no barrier has followed.
    unasked_since: Option<MonoTime>,
    /// Whether the map calls a member up whose silence counts as an end.
    hides_ends: bool,
    /// The fewest hosts of witnesses that any map has asked of a sender.
    fewest_witnesses: Option<usize>,
}

impl EndedHosts {
    /// Returns whether this node's subscribers may have missed a message that nobody will tell of.
    pub fn handle_map(&mut self, has_subscribers: bool, peers: &mut Peers<'_>) -> bool {
        let witnesses = needed_hosts(peers.map).min(self.fewest_witnesses.unwrap_or(usize::MAX));
        self.fewest_witnesses = Some(witnesses);
        // A member that is called dead may only be cut off. So it counts once more when it leaves the map.
        let dropped = self.members.extract_if(.., |&node, _| peers.state_of(node).is_none());
        let mut ended = Vec::from_iter(dropped.map(|(_, (host, _))| host));
        // Nobody has waited for a member while it was called dead, though it may have served as a home.
        let mut has_revival = false;
        for (&node, member) in peers.map.members.iter().filter(|(node, _)| **node != peers.local) {
            let (host, state) =
                self.members.entry(node).or_insert_with(|| (String::new(), member.state));
            // A drained node is no witness. So only one of them can matter, as the sender.
            let name = if member.draining { DRAINED_HOSTS } else { &member.profile.host };
            name.clone_into(host);
            match (std::mem::replace(state, member.state), member.state) {
                (MemberState::Dead, now) => has_revival |= now == MemberState::Up,
                (_, MemberState::Dead) => ended.push(host.clone()),
                _ => {}
            }
        }
        let silent = self.members.iter().filter(|(_, (_, state))| *state == MemberState::Silent);
        self.called_silent = silent.map(|(node, _)| *node).collect();
        self.list_silent(peers);
        self.handle_ends(ended, has_revival, has_subscribers, peers)
    }

    fn list_silent(&mut self, peers: &Peers<'_>) {
        let is_up =
            |node: &NodeId| self.members.get(node).is_some_and(|it| it.1 == MemberState::Up);
        let unreachable = peers.lanes.outbox().unreachable_peers().filter(is_up);
        let since = |node| self.silent.get(&node).copied().unwrap_or(Some(peers.now));
        let silent = self.called_silent.iter().copied().chain(unreachable);
        self.silent = silent.map(|node| (node, since(node))).collect();
    }

    /// An idle link never shows that it is broken, and with no controller nothing else would. A zone has hosts in every pod.
    fn probe_own_pod(&mut self, peers: &mut Peers<'_>) {
        if self.probed_at.is_some_and(|at| peers.now - at < SENDER_PROBE_INTERVAL) {
            return;
        }
        self.probed_at = Some(peers.now);
        let pod_of = |node| peers.map.members.get(&node).map(|it| it.pod);
        let mut members = peers.others();
        members.retain(|&node| (pod_of(node) == pod_of(peers.local)) && peers.is_responsive(node));
        members.into_iter().for_each(|node| peers.send_barrier(node, PROBE));
    }

    /// The same, for the time that has passed. Call this at each tick.
    pub fn review(&mut self, has_subscribers: bool, peers: &mut Peers<'_>) -> bool {
        if has_subscribers && !peers.has_controller {
            self.probe_own_pod(peers);
        }
        self.list_silent(peers);
        self.handle_ends(Vec::new(), false, has_subscribers, peers)
    }

    /// The members whose silence counts as an end. A controller is given the time to say so itself.
    fn long_silent(&self, peers: &Peers<'_>) -> Vec<NodeId> {
        let is_long = |node, since| {
            let is_vouched_for =
                peers.has_controller && peers.state_of(node) == Some(MemberState::Up);
            peers.now - since
                >= if is_vouched_for { MAX_REPLACEMENT_TIMEOUT } else { DOUBT_TIMEOUT }
        };
        let long =
            self.silent.iter().filter(|&(&node, since)| since.is_some_and(|it| is_long(node, it)));
        long.map(|(&node, _)| node).collect()
    }

    fn handle_ends(
        &mut self,
        ended: Vec<String>,
        has_revival: bool,
        has_subscribers: bool,
        peers: &mut Peers<'_>,
    ) -> bool {
        let long_silent = self.long_silent(peers);
        // A map that cannot change hides the other members that have ended too, and only a barrier shows them.
        let is_up = |node: &NodeId| peers.state_of(*node) == Some(MemberState::Up);
        let hides_ends = long_silent.iter().any(is_up);
        let has_ends = !ended.is_empty() || (hides_ends && !self.hides_ends);
        self.hides_ends = hides_ends;
        self.hosts.extend(ended);
        let silent_hosts = long_silent.iter().map(|node| &self.members[node].0);
        let count = BTreeSet::from_iter(silent_hosts.chain(&self.hosts)).len();
        let has_gap = has_revival || self.fewest_witnesses.is_some_and(|it| count > it);
        // Later subscribers are owed no earlier message.
        if has_gap || !has_subscribers {
            self.silent.extend(long_silent.into_iter().map(|node| (node, None)));
            self.hosts.clear();
            self.awaited.clear();
            self.unasked_since = None;
            return has_gap;
        }
        if has_ends {
            self.awaited.clear();
            self.unasked_since.get_or_insert(peers.now);
        }
        // A host's nodes end one by one, and one barrier will do for them all, unless the next host would be one too many.
        let is_urgent = hides_ends || Some(count) >= self.fewest_witnesses;
        if self.unasked_since.take_if(|at| is_urgent || peers.now - *at >= BARRIER_DELAY).is_some()
        {
            self.ask_all(peers);
        }
        false
    }

    fn ask_all(&mut self, peers: &mut Peers<'_>) {
        self.latest_serial += 1;
        self.awaited =
            self.members.keys().copied().filter(|&node| !peers.has_ended(node)).collect();
        for &node in &self.awaited {
            peers.send_barrier(node, Questioner::EndedHosts.number(self.latest_serial));
        }
    }

    pub fn handle_answer(&mut self, node: NodeId, question: u64) {
        let is_latest = question == Questioner::EndedHosts.number(self.latest_serial);
        if is_latest && self.awaited.remove(&node) && self.awaited.is_empty() {
            self.hosts.clear();
        }
    }
}
