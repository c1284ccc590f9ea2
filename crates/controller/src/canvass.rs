//! Tells a host that has failed from one that only stalls, in a pod whose trouble has lengthened its timeout (`journal/4951`).
//!
//! Queues and lost packets silence some of a host's links, and its heartbeats too, for seconds. But they do not silence
//! all at once. So once a node's heartbeats have been missing for a while, the controller *canvasses* its pod: it asks
//! every node when it last heard the quiet ones, and how its other links are doing.
//!
//! ```text
//!    0 ms  Host H loses power.
//!  200 ms  The controller has H's nodes probed.
//!  900 ms  It canvasses the pod.
//! 1000 ms  Two thirds have answered. Twenty links wait for H, and have brought nothing for 750 ms. Of the pod's other
//!          links, one in ten is stalled. That does not explain twenty, so H is silent.
//! ```
//!
//! A pause looks the same. So the silence must also be far longer than those that the pod's hosts have lately come back
//! from. A wrong finding is one of those, and so makes the next less likely. No finding may halt a stripe.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::timeouts::{
    CANVASS_DELAY, HEARTBEAT_INTERVAL, HOST_HICCUP_MEMORY, MAX_REPLACEMENT_TIMEOUT,
    REPLACEMENT_TIMEOUT, TOTAL_SILENCE,
};
use cluster::{Canvass, MemberState, MonoTime, NodeId, PeerSilence, PodId, Testimony};
use itertools::Itertools;
use probes::{RarePath, reach};

use crate::evidence::{Evidence, MIN_WITNESSES};

/// A pod is canvassed no more often than this, however many of its nodes are quiet.
const CANVASS_INTERVAL: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
/// An answer to an older question says too little of the present.
const MAX_TESTIMONY_AGE: Duration = Duration::from_secs(1);
/// The chance that the pod's stalls explain a finding must be less than this.
const MAX_CHANCE: f64 = 1e-6;
/// This share of a pod's links counts as stalled in any case, so that a finding takes four.
const MIN_STALLED_SHARE: f64 = 0.02;
/// A failed host's last packets reach a few peers late. So one link in this many may have brought something.
const LINKS_PER_STRAGGLER: usize = 8;
/// A silence must be this many times as long as the pauses that [`PAUSING_HOSTS`] of its pod have lately had.
const PAUSE_FACTOR: u32 = 6;
const PAUSING_HOSTS: usize = 3;

#[derive(Clone, Debug, Default)]
pub(crate) struct Canvasses {
    inquiries: BTreeMap<PodId, Inquiry>,
    /// The nodes that nobody hears, each with its silence at the last review.
    found: BTreeMap<NodeId, Duration>,
    /// The hosts that have come back from a finding, each with its longest such silence, and when the last ended.
    returns: BTreeMap<(PodId, String), (Duration, MonoTime)>,
    outbox: Vec<(NodeId, Canvass)>,
}

#[derive(Clone, Debug, Default)]
struct Inquiry {
    asked_at: MonoTime,
    /// Each node's latest answer.
    testimonies: BTreeMap<NodeId, Testimony>,
}

/// The members of one pod that have not died.
struct PodView<'a> {
    id: PodId,
    /// Those that the controller does not hear, by their hosts.
    quiet: BTreeMap<&'a str, Vec<NodeId>>,
    /// Those that the map calls up, each with its host.
    up: Vec<(NodeId, &'a str)>,
}

/// What the answers say of one host.
enum Outcome {
    Silent,
    /// No finding is possible until this long after the last question.
    HeardFor(Duration),
}

impl Canvasses {
    pub fn has_found(&self, node: NodeId) -> bool {
        self.found.contains_key(&node)
    }

    pub fn handle_testimony(&mut self, witness: NodeId, pod: PodId, testimony: Testimony) {
        if let Some(inquiry) = self.inquiries.get_mut(&pod) {
            inquiry.testimonies.insert(witness, testimony);
        }
    }

    /// The questions to send, each with its receiver.
    pub fn take_questions(&mut self) -> Vec<(NodeId, Canvass)> {
        std::mem::take(&mut self.outbox)
    }

    /// Weighs the answers, and asks again where that is due. A node that `is_waited_for` has no verdict yet.
    pub fn review(&mut self, evidence: &Evidence, is_waited_for: impl Fn(NodeId) -> bool) {
        self.follow_returns(evidence);
        let is_quiet = |node| {
            !evidence.heard.contains_key(&node)
                && evidence.map.members[&node].state != MemberState::Dead
        };
        let quiet = evidence.in_doubt(is_quiet);
        let is_due = |&node: &NodeId| {
            evidence.silence(node) >= CANVASS_DELAY && !self.has_found(node) && is_waited_for(node)
        };
        let due = BTreeSet::from_iter(quiet.iter().copied().filter(is_due));
        let pods = BTreeSet::from_iter(due.iter().map(|&node| evidence.pod(node)));
        self.inquiries
            .retain(|pod, it| pods.contains(pod) || evidence.now - it.asked_at < CANVASS_INTERVAL);
        for id in pods {
            let pod = PodView::of(id, &quiet, evidence);
            let mut inquiry = self.inquiries.remove(&id).unwrap_or_default();
            inquiry.testimonies.retain(|&witness, it| {
                evidence.heard.contains_key(&witness)
                    && evidence.now - it.asked_at < MAX_TESTIMONY_AGE.min(evidence.awake_for)
            });
            let mut waits = Vec::new();
            for (&host, nodes) in
                pod.quiet.iter().filter(|it| it.1.iter().any(|it| due.contains(it)))
            {
                match inquiry.weigh(host, &pod, self.longest_return(id, host), evidence) {
                    Outcome::Silent if self.would_halt_a_stripe(nodes, evidence) => {
                        waits.push(MAX_TESTIMONY_AGE)
                    }
                    Outcome::Silent => {
                        reach(RarePath::SilenceFoundByCanvass);
                        self.found.extend(nodes.iter().map(|&it| (it, evidence.silence(it))));
                    }
                    Outcome::HeardFor(wait) => waits.push(wait.max(CANVASS_INTERVAL)),
                }
            }
            if waits.into_iter().min().is_some_and(|wait| evidence.now - inquiry.asked_at >= wait) {
                inquiry.asked_at = evidence.now;
                self.ask(&pod, evidence);
            }
            self.inquiries.insert(id, inquiry);
        }
    }

    /// Whether some stripe of these nodes would have fewer than k places, without them and the others that are silent.
    /// Their early replacement would then serve no key, and more than m hosts are likelier to stall than to die.
    fn would_halt_a_stripe(&self, nodes: &[NodeId], evidence: &Evidence) -> bool {
        let is_there = |node: NodeId| {
            evidence.map.members.get(&node).is_some_and(|it| it.state == MemberState::Up)
                && evidence.silence(node) < TOTAL_SILENCE
                && !self.has_found(node)
        };
        let stripes = evidence.map.stripes.iter();
        stripes.filter(|it| it.placed().any(|(_, it)| nodes.contains(&it.node))).any(|stripe| {
            let stacks = (0..stripe.places.len() as u8).map(|place| stripe.stack(place));
            let sound = stacks.filter(|it| !it.is_empty() && it.iter().all(|it| is_there(it.node)));
            sound.count() < stripe.code.k.into()
        })
    }

    fn ask(&mut self, pod: &PodView, evidence: &Evidence) {
        let is_reached = |node: &NodeId| evidence.heard.get(node).is_some_and(|it| !it.is_relayed);
        let witnesses = Vec::from_iter(pod.up.iter().map(|it| it.0).filter(is_reached));
        // Fewer could make no finding, and the question would name much of the pod.
        if 2 * witnesses.len() > pod.up.len() {
            let quiet = pod.quiet.values().flatten().copied().collect();
            let canvass = Canvass { asked_at: evidence.now, quiet };
            self.outbox.extend(witnesses.into_iter().map(|node| (node, canvass.clone())));
        }
    }

    fn follow_returns(&mut self, evidence: &Evidence) {
        self.returns.retain(|_, (_, at)| evidence.now - *at < HOST_HICCUP_MEMORY);
        self.found.retain(|node, silence| {
            let Some(member) = evidence.map.members.get(node) else { return false };
            if !evidence.heard.contains_key(node) {
                *silence = evidence.silence(*node);
                return true;
            }
            // No wait would have outlasted a longer one.
            if *silence < MAX_REPLACEMENT_TIMEOUT {
                let known = self.returns.entry((member.pod, member.profile.host.clone()));
                let (longest, at) = known.or_default();
                *longest = (*silence).max(*longest);
                *at = evidence.now;
            }
            false
        });
    }

    /// The longest silence that this host has come back from, or that two hosts of its pod have.
    fn longest_return(&self, pod: PodId, host: &str) -> Duration {
        let of_pod = || self.returns.iter().filter(|((it, _), _)| *it == pod);
        let own = of_pod().find(|((_, it), _)| it == host).map(|(_, it)| it.0);
        own.max(of_pod().map(|(_, it)| it.0).k_largest(2).nth(1)).unwrap_or_default()
    }
}

impl<'a> PodView<'a> {
    fn of(id: PodId, quiet_nodes: &[NodeId], evidence: &Evidence<'a>) -> Self {
        let (mut quiet, mut up) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (&node, member) in evidence.map.members.iter().filter(|(_, it)| it.pod == id) {
            let host = member.profile.host.as_str();
            up.extend((member.state == MemberState::Up).then_some((node, host)));
            if quiet_nodes.binary_search(&node).is_ok() {
                quiet.entry(host).or_default().push(node);
            }
        }
        Self { id, quiet, up }
    }
}

impl Inquiry {
    fn weigh(
        &self,
        host: &str,
        pod: &PodView,
        longest_return: Duration,
        evidence: &Evidence,
    ) -> Outcome {
        let accused = &pod.quiet[host];
        let silence = accused.iter().map(|&it| evidence.silence(it)).min().unwrap_or_default();
        let mut answers = Vec::new();
        let (mut asked_count, mut lacks_sibling) = (0, false);
        for &(witness, its_host) in pod.up.iter().filter(|(it, _)| !accused.contains(it)) {
            let answer = self.testimonies.get(&witness).filter(|it| {
                evidence.now - it.asked_at < silence
                    && accused.iter().all(|node| it.quiet.iter().any(|it| it.peer == *node))
            });
            answers.extend(answer.map(|it| (its_host, it)));
            asked_count += 1;
            lacks_sibling |= its_host == host && answer.is_none();
        }
        let needed =
            TOTAL_SILENCE.max(2 * longest_return).max(PAUSE_FACTOR * usual_pause(&answers));
        if 3 * answers.len() < 2 * asked_count || silence < needed {
            return Outcome::HeardFor(needed.saturating_sub(silence));
        }

        let links = answers.iter().flat_map(|&(its_host, testimony)| {
            let to_accused = testimony.quiet.iter().filter(|it| accused.contains(&it.peer));
            to_accused.map(move |link| (its_host, link))
        });
        let (heard, mut silent): (Vec<(_, &PeerSilence)>, _) =
            links.partition(|(_, it)| it.unheard_for < needed);
        silent.retain(|(_, it)| it.owed_for >= REPLACEMENT_TIMEOUT);
        // The nodes of one host reach each other over no network.
        let may_run = lacks_sibling || heard.iter().any(|&(its_host, _)| its_host == host);
        let is_silent = !may_run
            && heard.len() * LINKS_PER_STRAGGLER <= heard.len() + silent.len()
            && silent.iter().map(|it| it.0).unique().count() >= MIN_WITNESSES
            && chance_of(silent.len(), heard.len(), stalled_share(&answers)) < MAX_CHANCE;
        tracing::debug!(pod = %pod.id, host, heard = heard.len(), silent = silent.len(), may_run, ?needed, "canvassed");
        if is_silent {
            return Outcome::Silent;
        }
        // Most of those that have heard the host must first have stopped.
        let waits = heard.iter().map(|(_, it)| needed - it.unheard_for).sorted_unstable();
        let is_mostly_heard = heard.len() > silent.len();
        Outcome::HeardFor(
            waits.rev().nth(heard.len() / 2).filter(|_| is_mostly_heard).unwrap_or_default(),
        )
    }
}

/// The length that the recent pauses of [`PAUSING_HOSTS`] have reached.
fn usual_pause(answers: &[(&str, &Testimony)]) -> Duration {
    let by_host = answers.iter().map(|&(host, it)| (it.longest_pause, host)).sorted_unstable();
    by_host.rev().unique_by(|it| it.1).nth(PAUSING_HOSTS - 1).map_or(Duration::ZERO, |it| it.0)
}

/// The share of the witnesses' other links in use that are stalled.
fn stalled_share(answers: &[(&str, &Testimony)]) -> f64 {
    let stalled: f64 = answers.iter().map(|(_, it)| f64::from(it.stalled_links)).sum();
    let working: f64 = answers.iter().map(|(_, it)| f64::from(it.working_links)).sum();
    (stalled / (stalled + working).max(1.0)).max(MIN_STALLED_SHARE)
}

/// At most the chance that so many links are `silent`, and only so many `heard`, if each is stalled by chance.
fn chance_of(silent: usize, heard: usize, stalled_share: f64) -> f64 {
    let choices: f64 = (1..=heard).map(|it| (silent + it) as f64 / it as f64).product();
    choices * stalled_share.powi(silent as i32)
}
