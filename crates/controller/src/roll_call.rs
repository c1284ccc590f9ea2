//! Finds out within a few tens of milliseconds whether a host has stopped (`journal/880`).
//!
//! A *witness* is a node that reports a peer's answer as overdue. One lost packet or one long turn is enough
//! for that. So the controller *calls the roll*: it asks every node of the accused host to answer at once, and
//! with them a *control* node on each of a few other hosts.
//!
//! ```text
//!   0 ms  Host H stops.
//!   8 ms  A witness reports one of H's nodes. The controller calls H's nodes and the controls.
//!   9 ms  The controls have answered, so this controller and the pod are running promptly.
//!  26 ms  None of H's nodes has answered. The controller calls the witnesses.
//!  27 ms  One of them still has heard nothing from H. That is a finding.
//! ```
//!
//! The last step shows that the controller is reading its sockets, and that more than its own path to H is down.
//!
//! The wait follows the jitter that the pod has really had: the witness's usual wait, and the controls' answers
//! in this very call. Several nodes that are silent at once are strong evidence. One node may be in a long turn,
//! or kept from its core. So it is given far longer, and longer still after any hiccup in its pod.
//!
//! A finding is no verdict: `stops` decides whether the pod can afford to act on it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use cluster::timeouts::{
    HOST_ROLL_CALL_WAIT, NODE_ROLL_CALL_WAIT, REPLACEMENT_TIMEOUT, SLOWNESS_WINDOW,
};
use cluster::{ClusterMap, MemberState, MonoTime, NodeId, OverdueReport, PodId, RateLimit};

use crate::sessions::NodeSessions;

/// How many other hosts are called beside the accused one.
const CONTROL_HOSTS: usize = 8;
/// A call waits this many times each delay that the pod has shown.
const JITTER_FACTOR: u32 = 4;
/// A node that uses this much of a core may be silent because of its own work.
const BUSY_CPU_PERCENT: u8 = 50;
/// On average, a pod's calls are this far apart for each member of the cluster. On crowded hosts answers are
/// overdue all the time, and a call for each would crowd them further, and swamp the controller (`journal/1070`).
const CALL_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(100);
/// A pod that has been calm may have this many calls at once.
const CALL_BURST: u32 = 16;

/// The nodes of one host that have answered neither the controller nor a peer.
#[derive(Debug)]
pub(crate) struct Finding {
    pub pod: PodId,
    pub nodes: BTreeSet<NodeId>,
}

#[derive(Clone, Debug)]
struct RollCall {
    /// Answers carry this, so that one to an earlier call does not count. The last step has a new number.
    number: u64,
    pod: PodId,
    began: MonoTime,
    step: Step,
    /// The host's nodes that have not been heard since the call began.
    unheard: BTreeSet<NodeId>,
    host_size: usize,
    /// Those of them that witnesses have reported.
    accused: BTreeSet<NodeId>,
    /// Those of them that were busy when they were last heard.
    busy: BTreeSet<NodeId>,
    witnesses: BTreeSet<NodeId>,
    /// How long each control took to answer, or [`Duration::MAX`] if it has not.
    controls: BTreeMap<NodeId, Duration>,
    /// How many controls may be silent. Up to m hosts may have stopped together.
    excused_controls: usize,
    /// See [`OverdueReport::usual_wait`].
    usual_wait: Duration,
    longest_hiccup: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    AwaitingHost,
    AwaitingWitnesses,
}

impl RollCall {
    fn is_whole_host(&self) -> bool {
        self.host_size > 1 && self.unheard.len() == self.host_size
    }

    /// Whether a finding is still possible. No node is replaced early for being busy, so one that is must
    /// be silent along with one that is not.
    fn is_open(&self, now: MonoTime) -> bool {
        !self.accused.is_disjoint(&self.unheard)
            && !self.unheard.is_subset(&self.busy)
            && now - self.began < REPLACEMENT_TIMEOUT
    }

    /// When the host has had long enough, unless too few controls have answered to tell.
    fn due_at(&self) -> Option<MonoTime> {
        let mut answers = Vec::from_iter(self.controls.values().copied());
        answers.sort_unstable();
        let slowest = *answers.iter().nth_back(self.excused_controls)?;
        if self.step != Step::AwaitingHost || slowest == Duration::MAX {
            return None;
        }
        let jitter = JITTER_FACTOR * self.usual_wait.max(slowest);
        let wait = if self.is_whole_host() {
            HOST_ROLL_CALL_WAIT.max(jitter)
        } else {
            NODE_ROLL_CALL_WAIT + JITTER_FACTOR * self.longest_hiccup + jitter
        };
        Some(self.began + wait)
    }

    /// Whether the `report` shows that a node which is still unheard has been as silent towards the witness.
    fn is_confirmed_by(&self, report: &OverdueReport, now: MonoTime) -> bool {
        // The witness's clock may be slower than ours, and its answer was on the way for a while.
        let least_silence = (now - self.began) * 3 / 4;
        let mut peers = report.peers.iter();
        peers.any(|(peer, silence)| self.unheard.contains(peer) && *silence >= least_silence)
    }
}

/// The calls in progress, at most one for each host.
#[derive(Clone, Debug, Default)]
pub(crate) struct RollCalls {
    calls: BTreeMap<String, RollCall>,
    numbers_used: u64,
    limits: BTreeMap<PodId, RateLimit>,
    /// The nodes to call, each with the call's number.
    outbox: VecDeque<(NodeId, u64)>,
}

/// One node's report of one overdue peer.
pub(crate) struct Accusation {
    pub witness: NodeId,
    pub accused: NodeId,
    /// How long the accused node has been silent towards the witness.
    pub silence: Duration,
    pub usual_wait: Duration,
    /// The longest recent hiccup of any host in the accused node's pod.
    pub longest_hiccup: Duration,
}

impl RollCalls {
    /// Adds a witness to the call of the accused node's host, or begins that call. Both must be members.
    pub fn handle_accusation(
        &mut self,
        Accusation { witness, accused, silence, usual_wait, longest_hiccup }: Accusation,
        map: &ClusterMap,
        nodes: &NodeSessions,
        now: MonoTime,
    ) {
        let (host, pod) = (&map.members[&accused].profile.host, map.members[&accused].pod);
        if *host == map.members[&witness].profile.host {
            return;
        }
        if let Some(call) = self.calls.get_mut(host) {
            call.accused.insert(accused);
            call.witnesses.insert(witness);
            return;
        }
        let record = |node: &NodeId| nodes.records.get(node).filter(|it| it.is_heard_directly(now));
        // A node that has just joined or woken has shown too little of its jitter.
        if !record(&accused).is_some_and(|it| it.was_steady_for(SLOWNESS_WINDOW, now)) {
            return;
        }
        let interval = CALL_INTERVAL_PER_MEMBER * map.members.len() as u32;
        if !self.limits.entry(pod).or_default().allows(interval, CALL_BURST, now)
            && silence < HOST_ROLL_CALL_WAIT + 2 * JITTER_FACTOR * usual_wait
        {
            // A host that has really stopped soon stands out, in the reports that its noisy pod keeps sending.
            return;
        }
        let mut unheard = BTreeSet::new();
        let mut other_hosts = BTreeMap::new();
        let is_near = |it: &cluster::Member| it.pod == pod || it.profile.host == *host;
        for (&node, member) in map.members.iter().filter(|(_, it)| is_near(it)) {
            if member.state != MemberState::Up || record(&node).is_none() {
                continue;
            }
            if member.profile.host == *host {
                unheard.insert(node);
            } else if member.pod == pod && other_hosts.len() < CONTROL_HOSTS {
                other_hosts.insert(&member.profile.host, node);
            }
        }
        let is_busy = |node: &&NodeId| nodes.records[node].latency.cpu_percent >= BUSY_CPU_PERCENT;
        let call = RollCall {
            number: self.numbers_used + 1,
            pod,
            began: now,
            step: Step::AwaitingHost,
            host_size: unheard.len(),
            accused: BTreeSet::from([accused]),
            busy: unheard.iter().filter(is_busy).copied().collect(),
            unheard,
            witnesses: BTreeSet::from([witness]),
            controls: other_hosts.into_values().map(|node| (node, Duration::MAX)).collect(),
            excused_controls: usize::from(map.code.m) - 1,
            usual_wait,
            longest_hiccup,
        };
        if call.is_open(now) {
            self.numbers_used = call.number;
            let called = call.unheard.iter().chain(call.controls.keys());
            self.outbox.extend(called.map(|&node| (node, call.number)));
            self.calls.insert(host.clone(), call);
        }
    }

    /// Any word from a node shows that it runs.
    pub fn handle_heard(&mut self, node: NodeId, now: MonoTime) {
        self.calls.retain(|_, call| {
            call.unheard.remove(&node);
            call.is_open(now)
        });
    }

    /// Takes a node's answer to the call with this `number`, and returns the finding that it completes.
    pub fn handle_answer(
        &mut self,
        node: NodeId,
        number: u64,
        report: &OverdueReport,
        now: MonoTime,
    ) -> Option<Finding> {
        let (host, call) = self.calls.iter_mut().find(|(_, call)| call.number == number)?;
        if call.step == Step::AwaitingHost {
            call.controls.entry(node).and_modify(|wait| *wait = now - call.began);
            return None;
        }
        let is_confirmed = call.is_confirmed_by(report, now);
        call.witnesses.remove(&node);
        if !is_confirmed && !call.witnesses.is_empty() {
            return None;
        }
        let host = host.clone();
        let call = self.calls.remove(&host).expect("it has just been found");
        is_confirmed.then_some(Finding { pod: call.pod, nodes: call.unheard })
    }

    /// Calls the witnesses of each host that has had long enough.
    pub fn handle_turn(&mut self, now: MonoTime) {
        self.calls.retain(|_, call| call.is_open(now));
        for call in self.calls.values_mut() {
            if call.due_at().is_some_and(|due| due <= now) {
                self.numbers_used += 1;
                call.number = self.numbers_used;
                call.step = Step::AwaitingWitnesses;
                self.outbox.extend(call.witnesses.iter().map(|&node| (node, call.number)));
            }
        }
    }

    /// Ends every call, since the controller has stalled and may have answers that it has yet to read.
    pub fn cancel(&mut self) {
        self.calls.clear();
    }

    pub fn poll_call(&mut self) -> Option<(NodeId, u64)> {
        self.outbox.pop_front()
    }

    pub fn deadline(&self) -> Option<MonoTime> {
        self.calls.values().filter_map(RollCall::due_at).min()
    }
}
