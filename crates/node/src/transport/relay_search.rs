//! Finds a relay for a link that has fallen silent (`journal/2351`).
//!
//! From its own link, a node cannot tell a broken path from a peer that is dead, paused or behind a long queue.
//! It asks a few other nodes of the peer's pod to pass a question on. The peer answers both ways: through the relay,
//! and directly. If only the first answer comes, the node opens a `detour` through that relay. [take-detour]
//!
//! The answer's round trip tells a cut from a queue. An answer counts only if it took a small part of the silence, and
//! the node's `search_budget` makes searches later and fewer while there are signs of a queue. [time-relays]
//!
//! ```text
//!    0 ms  The peer owes an acknowledgement.
//!  150 ms  An idle peer would have sent one by now. Eight relays are asked.
//!  152 ms  One brings an answer.
//!  157 ms  No direct answer has followed. The detour is opened, and the link resends what is unacknowledged.
//!  250 ms  With no answer, the link is reported as stalled, and the controllers judge it.
//! ```
//!
//! So the controllers hear only of peers that no relay reaches, and a search delays none of their verdicts.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::timeouts::{ACK_TIMEOUT, MIN_OVERDUE_WAIT, RELAY_SEARCH_DELAY};
use cluster::{ClusterMap, MemberState, MonoTime, NodeId, PodId};
use probes::{Rule, follows_rule};

use super::detour_message::DetourSignal;
use super::{Outbox, Transport};
use crate::io::ActionQueue;

/// How many relays are asked in each round. The other holders of a stripe are no more at 8+2.
const RELAYS_PER_ROUND: usize = 8;
/// The time after the first round. It doubles with each, so that a dead peer costs little.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(25);
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(1600);
/// A path counts as broken once it has been silent for this many round trips through a relay. A queue that both
/// paths share delays the relay's answer as much as the direct one, or more.
const ROUND_TRIPS_OF_SILENCE: u32 = 4;
/// A node with fewer possible relays than this, such as a spare, connects to more at once.
const FEW_RELAYS: usize = 3;

/// The search during one silence.
pub struct RelaySearch {
    silent_since: MonoTime,
    /// Whether the silence has lasted long enough for a search, even if the budget has allowed none.
    is_long: bool,
    rounds: usize,
    next_round_at: MonoTime,
    /// The first relay that has brought an answer. The next round opens a detour through it.
    found: Option<NodeId>,
}

impl RelaySearch {
    /// The link has got a connection, perhaps a detour that its peer has opened. It needs no other.
    pub fn forget_relay(&mut self) {
        self.found = None;
    }
}

impl Transport {
    /// Whether the link to `peer` can be a hop of a detour: it has a socket of its own, and is not silent.
    pub(super) fn has_direct_path(&self, peer: NodeId, outbox: &Outbox) -> bool {
        let is_silent = |since| self.now - since >= patience(peer, outbox);
        self.links.get(&peer).is_some_and(|link| link.conn.is_some() && !link.is_on_detour())
            && !outbox.queue(peer).stream.waiting_since().is_some_and(is_silent)
    }

    /// Moves every search on, and returns when the next round is due.
    pub(super) fn review_searches(
        &mut self,
        map: &ClusterMap,
        outbox: &mut Outbox,
        actions: &mut ActionQueue,
    ) -> Option<MonoTime> {
        let (mut searching, now) = (Vec::new(), self.now);
        for (&peer, link) in self.links.iter_mut() {
            let queue = outbox.queue(peer);
            // A firewall that refuses looks like a closed port, and a stripe's link is kept connected even while idle.
            let is_cut = queue.is_gone || (link.is_stripe_peer && link.has_lost_detour());
            let cut_since = is_cut.then(|| link.search.as_ref().map_or(now, |it| it.silent_since));
            let silent_since = queue.stream.waiting_since().or(cut_since);
            let ended = link.search.take_if(|search| Some(search.silent_since) != silent_since);
            let is_direct = link.conn.is_some() && !link.is_on_detour();
            if let Some(search) = ended.filter(|search| search.is_long && is_direct) {
                self.search_budget.handle_sign_of_queue(
                    host_of(peer, map),
                    search.silent_since,
                    now,
                );
            }
            let Some(silent_since) = silent_since else { continue };
            let search = link.search.get_or_insert(RelaySearch {
                silent_since,
                is_long: false,
                rounds: 0,
                next_round_at: now,
                found: None,
            });
            search.is_long |=
                now - silent_since >= patience(peer, outbox) + self.search_budget.caution();
            searching.push((!link.is_stripe_peer, search.rounds, peer));
        }
        // The budget goes to the links that lanes need, and to those whose peers are least likely to be dead.
        searching.sort_unstable();
        let mut relays = None;
        let due_times = searching.into_iter().filter_map(|(_, _, peer)| {
            if self.round_due_at(peer, outbox)? <= now {
                if let Some(relay) = self.search_mut(peer).found.take() {
                    self.search_mut(peer).next_round_at = now + patience(peer, outbox);
                    self.open_detour(peer, relay, map, outbox, actions);
                } else {
                    let relays = relays.get_or_insert_with(|| self.possible_relays(map, outbox));
                    self.ask_relays(peer, relays, map, outbox, actions);
                }
            }
            // An idle peer often owes an acknowledgement until its tick. That is not worth a timer, and ours will do.
            let is_routine = self.search_mut(peer).rounds == 0
                && !outbox.queue(peer).stream.answers.is_waiting();
            self.round_due_at(peer, outbox).filter(|_| !is_routine)
        });
        due_times.min()
    }

    /// `peer` misses this node, and has reached it through `relay`.
    pub(super) fn answer_search(
        &mut self,
        peer: NodeId,
        relay: NodeId,
        asked_at: MonoTime,
        outbox: &mut Outbox,
    ) {
        if self.links.get(&peer).is_some_and(|link| link.conn.is_some()) {
            self.acknowledge(peer, outbox);
        }
        self.send_through(relay, peer, DetourSignal::Found { asked_at }, outbox);
    }

    /// A peer that has only been paused has sent both its answers at once, so the direct one gets a moment to come.
    pub(super) fn handle_found_relay(
        &mut self,
        peer: NodeId,
        relay: NodeId,
        asked_at: MonoTime,
        map: &ClusterMap,
        outbox: &Outbox,
    ) {
        let now = self.now;
        if self.search_budget.next_round_at() > now {
            // Other links may be waiting for what this answer gives back.
            self.review_at = now;
        }
        self.search_budget.handle_answer(peer, host_of(peer, map), asked_at, now);
        let is_evidence = |search: &RelaySearch| {
            let is_quick = (now - asked_at) * ROUND_TRIPS_OF_SILENCE <= now - search.silent_since;
            is_quick || !follows_rule(Rule::TimeRelays)
        };
        let search = self.links.get_mut(&peer).and_then(|link| link.search.as_mut());
        if let Some(search) =
            search.filter(|it| it.rounds > 0 && it.found.is_none() && is_evidence(it))
        {
            search.found = Some(relay);
            search.next_round_at = self.now + MIN_OVERDUE_WAIT + direct_wait(peer, outbox);
            self.review_at = self.now;
        }
    }

    /// Dials a member of this pod that is up, unless there is a link to it that is in use. Nothing is sent on the
    /// link, so it cannot stall.
    pub(super) fn connect_in_pod(
        &mut self,
        node: NodeId,
        map: &ClusterMap,
        outbox: &mut Outbox,
        actions: &mut ActionQueue,
    ) {
        if self.may_connect_in_pod(node, map) && self.ensure_link_to_member(node, map, outbox) {
            self.dial(node, map, outbox, actions);
            self.links.get_mut(&node).expect("it has just been made").is_dial_optional = true;
        }
    }

    fn may_connect_in_pod(&self, node: NodeId, map: &ClusterMap) -> bool {
        let member = map.members.get(&node).filter(|it| it.state == MemberState::Up);
        member.is_some_and(|it| it.pod == map.members[&self.local].pod)
            && node != self.local
            && self.links.get(&node).is_none_or(|link| link.is_idle(self.now))
    }

    fn search_mut(&mut self, peer: NodeId) -> &mut RelaySearch {
        let search = self.links.get_mut(&peer).and_then(|link| link.search.as_mut());
        search.expect("the link is silent")
    }

    /// A link has none if it has yet to be dialled.
    fn round_due_at(&self, peer: NodeId, outbox: &Outbox) -> Option<MonoTime> {
        let may_search = follows_rule(Rule::TakeDetour) && probes::has_relays();
        if !may_search {
            return None;
        }
        let link = &self.links[&peer];
        let search = link.search.as_ref()?;
        let wait = if link.has_lost_detour() { Duration::ZERO } else { patience(peer, outbox) };
        let due = (search.silent_since.max(link.tried_since()?) + wait).max(search.next_round_at);
        let allowed_at = (search.silent_since + wait + self.search_budget.caution())
            .max(self.search_budget.next_round_at());
        let is_free = search.found.is_some() || !follows_rule(Rule::TimeRelays);
        Some(if is_free { due } else { due.max(allowed_at) })
    }

    /// The members of each pod to which this node has a direct path.
    fn possible_relays(&self, map: &ClusterMap, outbox: &Outbox) -> BTreeMap<PodId, Vec<NodeId>> {
        let mut relays = BTreeMap::<_, Vec<_>>::new();
        for &node in self.links.keys().filter(|&&it| self.has_direct_path(it, outbox)) {
            if let Some(member) = map.members.get(&node) {
                relays.entry(member.pod).or_default().push(node);
            }
        }
        relays
    }

    fn ask_relays(
        &mut self,
        peer: NodeId,
        relays: &BTreeMap<PodId, Vec<NodeId>>,
        map: &ClusterMap,
        outbox: &mut Outbox,
        actions: &mut ActionQueue,
    ) {
        let (now, local) = (self.now, self.local);
        self.search_budget.handle_round(peer, now);
        let search = self.search_mut(peer);
        let (round, silence) = (search.rounds, now - search.silent_since);
        search.rounds += 1;
        search.next_round_at =
            now + (MIN_ROUND_INTERVAL * (1 << round.min(16))).min(MAX_ROUND_INTERVAL);
        let Some(member) = map.members.get(&peer) else { return };

        // A node on either end's host probably shares the fault. The others are in an order of this link's own, so
        // that the links of a cut spread over its relays.
        let rank = |node: &NodeId| {
            let host = &map.members[node].profile.host;
            let is_at_end = [local, peer].iter().any(|end| map.members[end].profile.host == *host);
            (is_at_end, stripe::xxh3(&(node.0 ^ local.0 ^ peer.0).to_le_bytes()))
        };
        let mut relays = relays.get(&member.pod).cloned().unwrap_or_default();
        // A relay on probation may well answer first, so it is asked only once the others have had two rounds.
        relays.retain(|&relay| relay != peer && (round > 1 || !is_on_probation(relay, map)));
        relays.sort_by_cached_key(rank);
        tracing::debug!(peer = member.profile.peer_address, round, ?silence, relays = relays.len(), caution = ?self.search_budget.caution(), "a search asks relays");
        let first = (round * RELAYS_PER_ROUND) % relays.len().max(1);
        for &relay in relays.iter().cycle().skip(first).take(RELAYS_PER_ROUND.min(relays.len())) {
            self.send_through(relay, peer, DetourSignal::Seek { asked_at: now }, outbox);
        }

        // Most silences are short, and a peer that is dead is soon called away. Neither makes the whole pod connect.
        let needs_more = (silence >= ACK_TIMEOUT) || (relays.len() < FEW_RELAYS);
        let is_in_own_pod = member.pod == map.members[&local].pod;
        if needs_more && member.state == MemberState::Up && is_in_own_pod {
            let mut others = self.pod.clone();
            others.retain(|&node| self.may_connect_in_pod(node, map));
            others.sort_by_cached_key(rank);
            for node in others.into_iter().take(RELAYS_PER_ROUND) {
                self.connect_in_pod(node, map, outbox, actions);
            }
        }
    }
}

pub(super) fn is_on_probation(node: NodeId, map: &ClusterMap) -> bool {
    map.members.get(&node).is_some_and(|member| member.slowness.is_some())
}

fn host_of(node: NodeId, map: &ClusterMap) -> &str {
    map.members.get(&node).map_or("", |member| &member.profile.host)
}

/// How long `peer` may owe an acknowledgement before its link counts as silent.
fn patience(peer: NodeId, outbox: &Outbox) -> Duration {
    RELAY_SEARCH_DELAY + direct_wait(peer, outbox)
}

/// How long a direct answer may take. A link whose only answers came after stalls takes those for usual, and must
/// still search before the controllers judge it (`journal/3602`).
fn direct_wait(peer: NodeId, outbox: &Outbox) -> Duration {
    let most = (ACK_TIMEOUT - RELAY_SEARCH_DELAY).max(outbox.usual_wait);
    outbox.usual_wait(peer).min(most)
}

#[cfg(test)]
mod tests {
    use cluster::ProtocolVersion;

    use super::*;
    use crate::memory::limits::NodeLimits;

    /// Seed 1000000001381.
    #[test]
    fn a_link_that_has_only_timed_a_stall_searches_before_it_is_reported() {
        let mut outbox = Outbox::new(NodeId(0), NodeLimits::real(None), MonoTime(0));
        for (peer, wait_ms) in [(1, 340), (2, 1), (3, 1)] {
            outbox.add_peer(NodeId(peer), ProtocolVersion::NEWEST);
            outbox.queue_mut(NodeId(peer)).stream.rtt.record(Duration::from_millis(wait_ms));
        }
        outbox.update_round_trips();
        assert!(patience(NodeId(1), &outbox) <= ACK_TIMEOUT);
    }
}
