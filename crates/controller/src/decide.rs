//! When a controller may change the map, and the order in which it considers what to change.

use std::sync::Arc;
use std::time::Duration;

use cluster::{Instant, Map, NodeId, Now};
use probes::Rare;
use tracing::error;

use crate::detector::Detector;
use crate::evidence::Evidence;
use crate::plan::{self, Draft, Outlook, Report, Standing, lot};
use crate::roster::{Contact, Roster};
use crate::{Controller, Mandate, Output, Reply};

/// The map is looked over this often even if nothing seems to call for it: room may have come free.
const IDLE_PLAN_GAP: Duration = Duration::from_secs(1);
/// Routine changes are gathered for this long, and longer by [`PACE_PER_NODE`], since every node
/// hears of each.
const PACE: Duration = Duration::from_millis(20);
const PACE_PER_NODE: Duration = Duration::from_micros(100);
/// A controller that did not write the last version waits one to two times this for the one that
/// did.
const HANG_BACK: Duration = Duration::from_millis(40);
/// Formation waits this long, in which a node with the map of an emptied store has time to call.
const LAST_CALL: Duration = Duration::from_millis(400);
/// Keeps a crowd of new nodes from stalling the controller.
const JOINS_PER_CHANGE: usize = 64;

/// When to plan next.
#[derive(Debug, Default)]
pub(crate) struct Agenda {
    due_at: Instant,
    planned_at: Instant,
    /// Since when this controller has had a change to make to the map as it is.
    wanting_since: Option<Instant>,
}

impl Agenda {
    pub fn deadline(&self) -> Instant {
        self.due_at
    }

    pub fn plan_at(&mut self, at: Instant) {
        self.due_at = self.due_at.min(at);
    }

    pub fn plan_soon(&mut self, pace: Duration) {
        self.plan_at(self.planned_at + pace);
    }

    pub fn note_new_map(&mut self, now: Instant, pace: Duration) {
        self.plan_at(now + pace);
        (self.planned_at, self.wanting_since) = (now, None);
    }
}

impl Controller {
    pub(crate) fn pace(&self) -> Duration {
        PACE + PACE_PER_NODE * self.map().map_or(0, |map| map.members.len() as u32)
    }

    /// An operator who accepts a loss vouches for the map in place of the nodes that are gone.
    pub(crate) fn may_plan(&self) -> bool {
        let has_mandate = self.mandate == Mandate::Given;
        self.ledger.can_swap()
            && self.timeline.is_unchallenged()
            && !self.timeline.is_reconciling(self.now)
            && !self.detector.is_overruled()
            && (has_mandate || self.map().is_none() || self.orders.any_accepts_loss())
    }

    pub(crate) fn decide(&mut self, now: Now) {
        if !self.may_plan() || self.agenda.due_at > self.now {
            return;
        }
        (self.agenda.planned_at, self.agenda.due_at) = (self.now, self.now + IDLE_PLAN_GAP);
        match self.map().cloned() {
            Some(map) => self.amend(&map, now),
            None => self.form(now),
        }
    }

    fn form(&mut self, now: Now) {
        let nodes = self.applicants();
        let is_quorate = nodes.len() >= self.founding.nodes.max(1) && !self.may_know_a_map();
        let verdict = is_quorate.then(|| self.founding.check(&nodes));
        let unfit = verdict.and_then(Result::err);
        if let Some(unfit) = unfit.filter(|&unfit| self.unfit != Some(unfit)) {
            error!("cannot form a cluster yet: {unfit}");
        }
        self.unfit = unfit;
        if verdict == Some(Ok(()))
            && self.now - *self.agenda.wanting_since.get_or_insert(self.now) >= LAST_CALL
        {
            let map = self.founding.form(&nodes, lot(self.seed), self.ledger.next_version(now));
            let map = map.expect("the nodes have been checked");
            self.outputs.push_back(Output::Store(self.ledger.swap(map, None, self.now)));
        }
    }

    fn amend(&mut self, map: &Arc<Map>, now: Now) {
        let draft = self.draft(map, now);
        let wake_at = self.timers.take_wake();
        let Some((next, change)) = draft.finish(map) else {
            self.agenda.wanting_since = None;
            wake_at.into_iter().for_each(|at| self.agenda.plan_at(at));
            return self.answer_orders();
        };
        let turn_at = *self.agenda.wanting_since.get_or_insert(self.now) + self.hang_back();
        if turn_at > self.now {
            self.agenda.plan_at(turn_at);
        } else {
            self.outputs.push_back(Output::Store(self.ledger.swap(next, Some(change), self.now)));
        }
    }

    fn hang_back(&self) -> Duration {
        if self.ledger.wrote_latest() || self.orders.any_ready() {
            return Duration::ZERO;
        }
        self.pace() + HANG_BACK + HANG_BACK * (lot(self.seed) % 64) as u32 / 64
    }

    fn draft(&mut self, map: &Map, now: Now) -> Draft {
        let version = self.ledger.next_version(now);
        let applicants = self.applicants();
        let evidence = Evidence::gather(map, &self.roster, self.awake_since, self.now);
        let mut outlook = outlook(&evidence, &self.detector, &self.roster);
        let mut draft = Draft::new(map.clone(), version);

        plan::mark_presence(&mut draft, &outlook);
        for (node, profile) in applicants.into_iter().take(JOINS_PER_CHANGE) {
            outlook.reports.insert(node, report(Standing::Living, self.roster.contacts.get(&node)));
            plan::admit(&mut draft, node, profile);
        }
        if self.mandate == Mandate::Sought {
            let is_accepted = self.orders.accept_loss_alone(&mut draft, &outlook);
            return if is_accepted { draft } else { Draft::new(map.clone(), version) };
        }
        plan::repair(&mut draft, &outlook, &mut self.timers);
        self.orders.carry_out(&mut draft, &outlook);
        plan::drop_departed(&mut draft, &outlook);
        plan::regroup(&mut draft.map, self.founding.pod_hosts);
        plan::migrate(&mut draft, &outlook);
        plan::start_moves(&mut draft, &outlook);
        draft
    }

    pub(crate) fn answer_orders(&mut self) {
        let done = self.orders.take_done().into_iter();
        self.outputs.extend(done.map(|(ticket, reply)| Output::Reply(ticket, reply)));
    }

    pub(crate) fn refuse_overdue_orders(&mut self) {
        for (ticket, was_tried) in self.orders.take_overdue(self.now) {
            let reason = match self.hindrance() {
                _ if was_tried => {
                    "the store did not confirm it, so it may or may not be done".into()
                }
                Some(hindrance) => hindrance,
                None => "the cluster has not formed yet".to_owned(),
            };
            self.outputs.push_back(Output::Reply(ticket, Reply::Refused(reason)));
        }
    }
}

fn outlook<'a>(evidence: &Evidence, detector: &Detector, roster: &'a Roster) -> Outlook<'a> {
    let braked = detector.census().is_minority();
    if braked {
        probes::reach(Rare::BrakeApplied);
    }
    let describe = |&node: &NodeId| {
        let report = report(detector.standing(node), roster.contacts.get(&node));
        (node, Report { heard: evidence.heard.contains_key(&node), ..report })
    };
    let reports = evidence.map.members.keys().map(describe).collect();
    let (congested, unwitnessed) =
        (detector.congestion.pods().collect(), detector.unwitnessed(evidence));
    Outlook { now: evidence.now, braked, congested, reports, unwitnessed }
}

fn report(standing: Standing, contact: Option<&Contact>) -> Report<'_> {
    Report {
        standing,
        heard: true,
        whole: contact.map_or(&[], |contact| &contact.whole),
        vitals: contact.and_then(|contact| contact.pulse.as_ref()).map(|pulse| &pulse.vitals),
    }
}
