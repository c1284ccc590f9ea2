//! Holds what each controller's status says against what is true, in storm and calm alike.
//!
//! A controller learns of a fault late, so a claim may be false for a moment. One that is false every
//! time that a running controller is asked, for longer than [`GRACE_PERIOD`], fails the run. The truth
//! is the simulator's own: the machines that it has destroyed, the faults that it has injected, and
//! the answers that its clients have had.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::{ClusterMap, LaneId, LaneRoute, MapVersion, MemberState, StripeId};
use status::{ClusterStatus, Health, format};

use super::quiescence::is_spare;
use super::{CallOutcome, Op, Violation};
use crate::actor::{ActorId, NodeAddress};
use crate::clients::KeyId;
use crate::time::{TrueTime, millis};
use crate::world::World;

const ASKING_INTERVAL: Duration = millis(250);
/// Nodes report their lanes once a second, and a controller may have to read its store first.
const GRACE_PERIOD: Duration = millis(2500);

/// Something that a status says.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    /// The stripe has lost nothing, and would not if any so many hosts failed.
    Bears(StripeId, usize),
    /// The keys of the lane are refused.
    Refused(LaneId),
    /// They are refused while their owner reaches no node that is missing.
    Stranded(LaneId),
    /// The node at this address must be brought back, or started.
    Absent(NodeAddress),
    /// Keys may have to be given up.
    BeyondRepair,
    /// Only another node can end the cluster's degradation.
    NeedsNode,
}

/// What each controller has been saying.
#[derive(Default)]
pub struct StatusClaims {
    by_controller: BTreeMap<usize, StandingClaims>,
    /// Changes each status before it is judged.
    #[cfg(test)]
    lie: Option<fn(&mut ClusterStatus)>,
}

#[derive(Default)]
struct StandingClaims {
    asked_at: TrueTime,
    /// The version of its map then.
    version: Option<MapVersion>,
    /// Since when each claim has been made, and been in doubt, without a break.
    since: BTreeMap<Claim, TrueTime>,
}

impl World {
    /// Asks a controller that has just had a turn for its status, if that is due, and judges it.
    pub fn check_status_claims(&mut self, index: usize) -> Result<(), Violation> {
        let now = self.network.now;
        let standing = self.status_claims.by_controller.entry(index).or_default();
        let map = self.processes.controllers.get(&index).and_then(|it| it.controller.map());
        let version = map.map(|map| map.version());
        // A new map may end a claim for less than an interval, after which it is made afresh.
        let may_have_changed = version != standing.version && !standing.since.is_empty();
        if now < standing.asked_at + ASKING_INTERVAL && !may_have_changed {
            return Ok(());
        }
        let mut earlier = std::mem::take(standing);
        standing.asked_at = now;
        if now > earlier.asked_at + 2 * ASKING_INTERVAL {
            // The controller has been paused or down.
            earlier.since.clear();
        }
        let (Some(map), Some(status)) = (self.loss_oracle.map.clone(), self.status_at(index))
        else {
            return Ok(());
        };
        let mut since = BTreeMap::new();
        let is_judged =
            |it: &Claim| self.is_in_doubt(it, &map) && !self.is_unrecorded_halt(it, index);
        for claim in claims_of(&status).into_iter().filter(is_judged) {
            let first_at = earlier.since.get(&claim).copied().unwrap_or(now);
            let is_false = match claim {
                Claim::Refused(lane) | Claim::Stranded(lane) => {
                    self.has_served(lane, first_at + GRACE_PERIOD / 2, &map)
                }
                _ => now > first_at + GRACE_PERIOD,
            };
            if is_false {
                let said = format!("{claim:?} since {first_at:?}: {}", status.summary);
                tracing::info!("{status:?}");
                return Err(Violation::FalseStatus(index, said));
            }
            since.insert(claim, first_at);
        }
        self.status_claims
            .by_controller
            .insert(index, StandingClaims { asked_at: now, version, since });
        Ok(())
    }

    /// The keys whose latest read was refused for want of nodes.
    /// A restore names its own slots.
    pub fn refused_keys(&self) -> Vec<KeyId> {
        let refused = self.workload.keys.iter().enumerate().filter(|(_, key)| {
            let read = key.calls.iter().rfind(|call| call.op == Op::Get);
            read.is_some_and(|it| {
                    matches!(&it.outcome, CallOutcome::Refused(error) if error.starts_with("CLUSTERDOWN"))
                })
        });
        refused.map(|(index, _)| KeyId(index)).collect()
    }

    /// After an audit, succeeds if every controller names the slot of each key that could not be read.
    pub fn check_refusals_are_named(&self, map: &ClusterMap) -> Result<(), String> {
        let lane_of = |key: KeyId| map.lane_of(self.workload.keys[key.0].slot);
        self.check_lanes_are_named(
            &self.refused_keys().into_iter().map(lane_of).collect(),
            &BTreeSet::new(),
        )
    }

    /// Succeeds if every controller says that the `refused` lanes are, and that the `doubtful` ones at least may be.
    pub fn check_lanes_are_named(
        &self,
        refused: &BTreeSet<LaneId>,
        doubtful: &BTreeSet<LaneId>,
    ) -> Result<(), String> {
        for status in self.processes.controllers.keys().filter_map(|&index| self.status_at(index)) {
            let named = [status.lost_slots, status.damaged_slots, status.stranded_slots].concat();
            let doubted = status.doubtful_slots.iter().filter(|it| doubtful.contains(&it.lane));
            let named = BTreeSet::from_iter(named.iter().chain(doubted).map(|it| it.lane));
            if let Some(lane) = refused.union(doubtful).find(|lane| !named.contains(lane)) {
                return Err(format!("the status does not say that lane {lane} is refused"));
            }
        }
        Ok(())
    }

    /// A controller's status, unless it is of no cluster or of a former one.
    fn status_at(&self, index: usize) -> Option<ClusterStatus> {
        #[allow(unused_mut, reason = "tests lie")]
        let mut status = self.processes.controllers.get(&index)?.controller.status();
        #[cfg(test)]
        self.status_claims.lie.inspect(|lie| lie(&mut status));
        let cluster = self.loss_oracle.map.as_ref()?.cluster.to_string();
        Some(status).filter(|it| it.cluster == Some(cluster))
    }

    /// Whether a claim is false just now. For a refusal, only a later answer can show that.
    fn is_in_doubt(&self, claim: &Claim, map: &ClusterMap) -> bool {
        match *claim {
            // A reshape has retired what these speak of.
            Claim::Bears(stripe, _) if map.serving_owner(LaneId { stripe, place: 0 }).is_none() => {
                false
            }
            Claim::Refused(lane) | Claim::Stranded(lane) if map.serving_owner(lane).is_none() => {
                true
            }
            Claim::Bears(stripe, hosts) => {
                !self.processes.failures.is_unsure(stripe) && !self.bears(stripe, hosts, map)
            }
            // A lane that was being rebuilt still serves the pages that it has, and an owner that
            // the map sends no client to may serve those that come all the same.
            Claim::Refused(lane) => map.owner(lane).whole && map.route(lane) != LaneRoute::Lost,
            Claim::Stranded(lane) => {
                let mut views = self.processes.living().flat_map(|(_, node)| node.lanes());
                let is_partly_served =
                    !map.owner(lane).whole || views.any(|it| it.lane == lane && !it.whole);
                !is_partly_served && self.is_undisturbed()
            }
            Claim::Absent(address) => self.is_undisturbed() && self.runs_as_member(address, map),
            Claim::BeyondRepair => {
                let is_running = |&address: &NodeAddress| self.runs_as_member(address, map);
                let is_at_hand = |(stripe, _)| {
                    self.processes.failures.count_undamaged_places_on(stripe, map, is_running)
                        >= map.stripe(stripe).code.k.into()
                };
                self.is_undisturbed() && map.stripes_with_ids().all(is_at_hand)
            }
            Claim::NeedsNode => {
                let running = map.members.iter().filter(|(id, _)| {
                    self.processes
                        .address_of(**id)
                        .is_some_and(|it| !self.processes.state_dirs.is_filled(it))
                });
                let has_spare = |stripe| running.clone().any(|(_, it)| is_spare(it, stripe, map));
                self.scenario.memory_bytes.is_none()
                    && map.stripes.iter().filter(|it| super::is_short(it)).all(has_spare)
            }
        }
    }

    /// Whether a claim only repeats a halt that the controller would have written into the store's map, if it had a
    /// quorum. A running node of the stripe seems to have a closed port, and the controller hears half of the other
    /// members. That cannot be told from deaths (`journal/712`). Mere silence is no excuse.
    fn is_unrecorded_halt(&self, claim: &Claim, index: usize) -> bool {
        let &Claim::Refused(lane) = claim else { return false };
        let standstill = self.processes.controllers[&index].standstill.as_ref();
        let Some(map) = self.store.map() else { return false };
        let Some(view) = standstill.and_then(|it| it.view_of(map)) else { return false };
        let controller = ActorId::Controller(index);
        let actor = |node| ActorId::Node(NodeAddress::of(node, map));
        let is_stalled = |from, to| self.network.stall_ends(from, to).is_some();
        let is_silent =
            |node| is_stalled(actor(node), controller) || is_stalled(controller, actor(node));
        // A port that was closed when the silence began stays so, for all that the controller can tell. It may
        // have that word from a peer that it hears, and which has been cut off from the node since (`journal/922`).
        let was_closed_to = |peer, node| {
            !is_silent(peer)
                && self.network.rejection_ends(actor(peer), actor(node)).is_some()
                && is_stalled(actor(node), actor(peer))
        };
        let is_closed = |node| {
            let closed_until = self.network.rejection_ends(controller, actor(node));
            closed_until.is_some_and(|until| until > self.network.now || is_silent(node))
                || (is_silent(node) && map.members.keys().any(|&peer| was_closed_to(peer, node)))
                || map.members[&node].state == MemberState::Dead
        };
        let open = map.members.keys().copied().filter(|&node| !is_closed(node));
        let is_heard = |&node: &_| !is_stalled(actor(node), controller);
        let hears_half = 2 * open.clone().filter(is_heard).count() >= open.count();
        let is_suspect = |node| self.suspects.iter().any(|it| ActorId::Node(it.0) == actor(node));
        let seems_dead = map
            .stripe(lane.stripe)
            .nodes()
            .any(|it| (is_closed(it) && self.processes.address_of(it).is_some()) || is_suspect(it));
        view.route(lane) == LaneRoute::Lost && seems_dead && hears_half
    }

    /// Whether k places of a stripe would be left after the failure of any so many `hosts`.
    fn bears(&self, stripe: StripeId, hosts: usize, map: &ClusterMap) -> bool {
        let host = |address| self.scenario.layout.host(address);
        let places = self.processes.failures.surviving_places(stripe, map);
        let hosts_of = |choices: Vec<_>| Vec::from_iter(choices.into_iter().map(host));
        let places = Vec::from_iter(places.map(|it| Vec::from_iter(it.into_iter().map(hosts_of))));
        fewest_left(&places, hosts) >= map.stripe(stripe).code.k.into()
    }

    /// Whether the process at `address` is the only member there, and has the newest map.
    fn runs_as_member(&self, address: NodeAddress, map: &ClusterMap) -> bool {
        let Some(process) = self.processes.nodes.get(&address) else { return false };
        let mut there = map.members.keys().filter(|&&id| NodeAddress::of(id, map) == address);
        there.clone().count() == 1
            && there.next() == Some(&process.node.id())
            && process.node.map().is_some_and(|own| map.descends_from(own))
    }

    /// Whether no fault is in force, though processes may have ended.
    fn is_undisturbed(&self) -> bool {
        let now = self.network.now;
        self.network.is_clear()
            && self.store.flaky_until.max(self.store.frozen_until) <= now
            && self.suspects.is_empty()
    }

    /// Whether a request that was made after `time` was answered so long ago that a status must know.
    fn has_served(&self, lane: LaneId, time: TrueTime, map: &ClusterMap) -> bool {
        let keys = self.workload.keys.iter().filter(|key| map.lane_of(key.slot) == lane);
        let mut calls = keys.flat_map(|key| key.calls.iter().rev().take_while(|it| it.made > time));
        let settled = self.network.now.saturating_sub(GRACE_PERIOD / 2);
        calls.any(
            |it| matches!(it.outcome, CallOutcome::Answered(_, returned) if returned < settled),
        )
    }
}

/// What a reader would take from a status: from its figures, and from its sentences.
fn claims_of(status: &ClusterStatus) -> BTreeSet<Claim> {
    let text = [format::headline(status), &status.summary, &status.warnings.join(" ")].join(" ");
    let says = |phrases: &[&str]| phrases.iter().any(|phrase| text.contains(phrase));
    let hosts_said = (2..=8).find(|hosts| says(&[&format!("Any {hosts} hosts can fail")]));
    let hosts_said = hosts_said
        .or(says(&["Any one host can fail", "fails, nothing is lost"]).then_some(1))
        .or(says(&["Your data is safe", "Nothing is lost"]).then_some(0));

    let mut claims =
        BTreeSet::from_iter(status.lost_slots.iter().map(|it| Claim::Refused(it.lane)));
    claims.extend(status.stranded_slots.iter().map(|it| Claim::Stranded(it.lane)));
    for (stripe, it) in (0..).map(StripeId).zip(&status.stripes).filter(|(_, it)| it.is_in_use()) {
        let most = usize::try_from(it.slack.max(status.slack)).ok().max(hosts_said);
        claims
            .extend(most.into_iter().flat_map(|most| 0..=most).map(|it| Claim::Bears(stripe, it)));
    }
    if status.health >= Health::Unknown {
        let words = status.summary.split([' ', ',']).map(|word| word.trim_end_matches('.'));
        let named = words.filter(|word| status.nodes.iter().any(|node| node.address == *word));
        claims.extend(named.map(NodeAddress::at).map(Claim::Absent));
    }
    claims.extend(says(&["accept-loss", "restore --lost"]).then_some(Claim::BeyondRepair));
    claims.extend(says(&["add a node"]).then_some(Claim::NeedsNode));
    claims
}

/// How few of the `places` can be left by so many `failures`. Each needs one host from each of its lists.
fn fewest_left(places: &[Vec<Vec<usize>>], failures: usize) -> usize {
    let without = |host: &usize| {
        let mut left = places.to_vec();
        left.iter_mut().flatten().for_each(|choices| choices.retain(|it| it != host));
        left.retain(|place| place.iter().all(|choices| !choices.is_empty()));
        left
    };
    let hosts = places.iter().flatten().flatten().filter(|_| failures > 0);
    hosts.map(|host| fewest_left(&without(host), failures - 1)).min().unwrap_or(places.len())
}
