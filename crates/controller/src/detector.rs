//! The failure detector: from evidence to each member's standing. No answer depends on it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::{ClusterMap, ErasureCode, MemberState, MonoTime, NodeId};
use probes::RarePath;
use rustc_hash::FxHashSet;

use crate::congestion::CongestionDetector;
use crate::evidence::Evidence;
use crate::plan::{AbsenceCause, EVICTION_TIMEOUT, Liveness};

/// Under overload patience grows with each node that was merely late, up to this many times.
const MAX_TIMEOUT_FACTOR: usize = 6;
/// How long silence or a stall lasts before it counts, in a pod whose network is congested.
const CONGESTED_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the links of a node that lost its lanes must hold before it is given more.
const PROBATION_PERIOD: Duration = Duration::from_secs(1);
/// Probation doubles with each relapse, up to this many times.
const MAX_PROBATION_DOUBLINGS: u32 = 3;
/// A node that stays up this long has its relapses forgiven.
const FLAP_RESET_AFTER: Duration = Duration::from_secs(60);
/// How long a controller that hears few defers to one that contradicted it.
const OVERRULED_TIMEOUT: Duration = Duration::from_secs(30);
/// With no peer left to ask, an operator may give up a node after this much silence.
const UNWITNESSED_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
struct MemberHealth {
    liveness: Liveness,
    /// When it was first found absent or dead, if it has not been living since.
    down_since: Option<MonoTime>,
    /// Since when it has beaten with no link stalled, while the map says that it is away.
    healthy_since: Option<MonoTime>,
    /// When the map last said that it had gone, and how often it did shortly before.
    flaps: Option<(MonoTime, u32)>,
    /// When another controller last brought it back. It may have yet to call this one.
    vouched_at: Option<MonoTime>,
}

impl Default for MemberHealth {
    fn default() -> Self {
        Self {
            liveness: Liveness::Unknown,
            down_since: None,
            healthy_since: None,
            flaps: None,
            vouched_at: None,
        }
    }
}

/// How many members the controller hears, of how many that it should.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct QuorumCount {
    pub heard: usize,
    /// Those heard, and those that the map calls up and are not proven dead.
    pub expected: usize,
    /// Those, and the silent ones that hold lanes.
    pub needed: usize,
    /// The members that are proven dead.
    pub dead: usize,
}

impl QuorumCount {
    /// Whether any later map would probably be known to one of those heard.
    ///
    /// The dead may have known of one. With a code that does not bear forks this is the only guard, so
    /// there they count against the majority, unless nobody at all is unaccounted for.
    pub fn has_majority(self, code: ErasureCode) -> bool {
        let doubters = if code.bears_forks() { 0 } else { self.dead };
        2 * self.heard > self.expected + doubters
            || self.heard == self.expected && (self.heard == self.needed || code.bears_forks())
    }

    /// Whether it is likelier that the controller is cut off than that so many are.
    pub fn is_minority(self) -> bool {
        2 * self.heard < self.needed
    }
}

/// How much an assessment differs from the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Severity {
    None,
    Minor,
    /// A member is newly absent or dead, so clients may be waiting.
    Major,
}

/// Where the evidence of one moment points, before any timer has had its say.
struct FailureFindings {
    dead: BTreeSet<NodeId>,
    silent: BTreeSet<NodeId>,
    blamed: BTreeSet<NodeId>,
    /// See [`Evidence::lingering_stalls`].
    lingering: BTreeMap<NodeId, Duration>,
}

#[derive(Debug, Default)]
pub(crate) struct FailureDetector {
    pub congestion: CongestionDetector,
    members: BTreeMap<NodeId, MemberHealth>,
    /// How many lanes each member holds, if any.
    lanes: BTreeMap<NodeId, usize>,
    quorum: QuorumCount,
    overruled_at: Option<MonoTime>,
}

impl FailureDetector {
    pub fn liveness(&self, node: NodeId) -> Liveness {
        self.members.get(&node).map_or(Liveness::Unknown, |health| health.liveness)
    }

    pub fn quorum(&self) -> QuorumCount {
        self.quorum
    }

    pub fn holds_lanes(&self, node: NodeId) -> bool {
        self.lanes.contains_key(&node)
    }

    /// Whether another controller, which hears more, is to be left to decide.
    pub fn is_overruled(&self) -> bool {
        self.overruled_at.is_some()
    }

    /// Forgets how long members have been out, since the controller was not watching.
    pub fn restart(&mut self) {
        for health in self.members.values_mut() {
            (health.down_since, health.healthy_since) = (None, None);
        }
    }

    /// Notes a new map, which another controller wrote unless it `is_own`.
    pub fn handle_new_map(
        &mut self,
        old: Option<&ClusterMap>,
        new: &ClusterMap,
        is_own: bool,
        now: MonoTime,
    ) {
        self.lanes = new.lane_counts();
        self.members.retain(|node, _| new.members.contains_key(node));
        for (node, member) in &new.members {
            let health = self.members.entry(*node).or_default();
            let Some(was) = old.and_then(|old| old.members.get(node)) else { continue };
            let is_contradicted = match (was.state, member.state) {
                (MemberState::Up, MemberState::Silent) => {
                    let recent = health.flaps.filter(|&(at, _)| now - at < FLAP_RESET_AFTER);
                    health.flaps = Some((now, recent.map_or(0, |(_, count)| count + 1)));
                    health.liveness == Liveness::Living
                }
                (MemberState::Silent, MemberState::Up) => {
                    health.vouched_at = (!is_own).then_some(now);
                    matches!(health.liveness, Liveness::Absent { cause: AbsenceCause::Silent, .. })
                }
                _ => false,
            };
            if is_contradicted && !is_own {
                self.overruled_at = Some(now);
            }
        }
    }

    /// Judges every member afresh, and tells what has changed.
    pub fn assess(&mut self, evidence: &Evidence) -> Severity {
        self.congestion.expire(evidence.now);
        let dead = evidence.proven_dead();
        let quorum = self.count_quorum(evidence, &dead);
        let was = (std::mem::replace(&mut self.quorum, quorum), self.overruled_at);
        let hears_most = 2 * quorum.heard > quorum.needed;
        self.overruled_at.take_if(|at| hears_most || evidence.now - *at > OVERRULED_TIMEOUT);

        let findings = self.find_failures(evidence, dead);
        let mut severity =
            if was == (quorum, self.overruled_at) { Severity::None } else { Severity::Minor };
        for (&node, health) in &mut self.members {
            let liveness = health.update(node, evidence, &findings, self.lanes.contains_key(&node));
            severity = severity.max(match liveness {
                _ if liveness == health.liveness => Severity::None,
                Liveness::Living | Liveness::Unknown => Severity::Minor,
                Liveness::Absent { .. } | Liveness::Dead { .. } => Severity::Major,
            });
            health.liveness = liveness;
        }
        severity
    }

    /// The members that only an operator can give up: none is heard who could speak for them.
    pub fn unwitnessed(&self, evidence: &Evidence) -> Vec<NodeId> {
        if !evidence.heard.is_empty() {
            return Vec::new();
        }
        let members = self.members.keys().copied();
        members.filter(|&node| evidence.silence(node) >= UNWITNESSED_SILENCE_TIMEOUT).collect()
    }

    fn count_quorum(&self, evidence: &Evidence, dead: &BTreeSet<NodeId>) -> QuorumCount {
        let mut quorum = QuorumCount { dead: dead.len(), ..QuorumCount::default() };
        for &node in evidence.map.members.keys().filter(|node| !dead.contains(node)) {
            let is_heard = evidence.heard.contains_key(&node);
            let is_expected = is_heard || evidence.is_up(node);
            quorum.heard += usize::from(is_heard);
            quorum.expected += usize::from(is_expected);
            quorum.needed += usize::from(is_expected || self.holds_lanes(node));
        }
        quorum
    }

    fn find_failures(&self, evidence: &Evidence, dead: BTreeSet<NodeId>) -> FailureFindings {
        // Evicting a node that is merely slow adds a rebuild to the load that slowed it.
        let (late, is_minority) = (evidence.late_neighbours(), self.quorum.is_minority());
        let is_congested = |node| self.congestion.affects(evidence.pod(node));
        let timeout = |node| match is_congested(node) {
            true => CONGESTED_TIMEOUT,
            false => scaled_timeout(late(node) + 2 * usize::from(is_minority)),
        };

        let is_unreachable = evidence.peers_confirm_silence();
        let is_silent =
            |&node: &NodeId| evidence.silence(node) >= timeout(node) && is_unreachable(node);
        let unheard = evidence.map.members.keys().filter(|it| !evidence.heard.contains_key(it));
        let silent: BTreeSet<NodeId> = unheard.copied().filter(is_silent).collect();

        let members = evidence.map.members.iter().filter(|(_, it)| it.state == MemberState::Up);
        let is_out = |node| [&dead, &silent, &evidence.forked].iter().any(|it| it.contains(node));
        let in_play: FxHashSet<NodeId> =
            members.map(|(node, _)| node).filter(|it| !is_out(it)).copied().collect();

        let culprits = evidence.culprits(|node| in_play.contains(&node), &self.lanes);
        let ages = evidence.ages_by_host(&culprits);
        let tolerance = |node| {
            let ages = ages.get(&evidence.pod(node)).map_or(&[][..], Vec::as_slice);
            timeout(node).max(stall_threshold(ages, is_congested(node)))
        };
        let blamed = culprits.iter().filter(|&(&node, &age)| age >= tolerance(node));
        let blamed = blamed.map(|(&node, _)| node).collect();

        // Under congestion some link is always stalled, and a node that is away would never return.
        let mut lingering = evidence.lingering_stalls(|node| in_play.contains(&node));
        lingering.retain(|&node, age| !is_congested(node) || *age >= CONGESTED_TIMEOUT);
        FailureFindings { dead, silent, blamed, lingering }
    }
}

/// The patience that is due with this many signs that the trouble is not one node's.
fn scaled_timeout(failures: usize) -> Duration {
    EVICTION_TIMEOUT * failures.clamp(1, MAX_TIMEOUT_FACTOR) as u32
}

/// How old a stall must be to count, beside the `ages` of the oldest at each host of its pod.
///
/// Stalls that take many hosts to explain are more likely congestion than broken links. Where that
/// is known, only those count that stand out, and two hosts' at most can.
fn stall_threshold(ages: &[Duration], is_congested: bool) -> Duration {
    match ages.get(2) {
        Some(&usual) if is_congested => 2 * usual,
        _ => scaled_timeout(ages.len()),
    }
}

impl MemberHealth {
    fn update(
        &mut self,
        node: NodeId,
        evidence: &Evidence,
        findings: &FailureFindings,
        holds_lanes: bool,
    ) -> Liveness {
        let (now, is_heard) = (evidence.now, evidence.heard.contains_key(&node));
        let lingering = findings.lingering.get(&node);
        let is_clean = is_heard && !evidence.is_up(node) && lingering.is_none();
        self.healthy_since = is_clean.then(|| self.healthy_since.unwrap_or(now));

        if findings.dead.contains(&node) {
            Liveness::Dead { since: *self.down_since.get_or_insert(now) }
        } else if evidence.forked.contains(&node) {
            self.absent(AbsenceCause::Forked, now)
        } else if !is_heard && self.vouched_at.is_some_and(|at| now - at < EVICTION_TIMEOUT) {
            Liveness::Unknown
        } else if findings.silent.contains(&node) {
            self.absent(AbsenceCause::Silent, now)
        } else if findings.blamed.contains(&node)
            || is_heard && lingering >= Some(&EVICTION_TIMEOUT)
        {
            probes::reach(RarePath::NodeBlamed);
            self.absent(AbsenceCause::Blamed, now)
        } else if is_heard && evidence.is_up(node)
            || is_clean && (holds_lanes || self.has_passed_probation(now))
        {
            self.down_since = None;
            Liveness::Living
        } else {
            Liveness::Unknown
        }
    }

    fn absent(&mut self, cause: AbsenceCause, now: MonoTime) -> Liveness {
        Liveness::Absent { since: *self.down_since.get_or_insert(now), cause }
    }

    fn has_passed_probation(&self, now: MonoTime) -> bool {
        let doublings = self.flaps.map_or(0, |(_, count)| count.min(MAX_PROBATION_DOUBLINGS));
        self.healthy_since.is_some_and(|since| now - since >= PROBATION_PERIOD * (1 << doublings))
    }
}
