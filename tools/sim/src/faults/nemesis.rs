//! The nemesis, as Jepsen calls it: it chooses when faults happen, and to which processes.
//!
//! Random timing seldom hits a takeover that lasts two round trips. So besides random faults, the
//! nemesis watches the map and the rare paths, and injects targeted faults just after something has
//! happened.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use cluster::{ClusterMap, ErasureCode, LaneId, Stripe};
use controller::{AdminRequest, StripeCount};
use lease::MIN_LEASE;
use probes::RarePath;

use super::pattern::PatternWriter;
use super::script::{DeferredFaults, FaultScript};
use super::scripted::ScenarioRoles;
use super::{Fault, FaultPattern};
use crate::actor::{ActorId, NodeAddress};
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::scenario::{FaultPhase, Scenario};
use crate::state_dirs::Tampering;
use crate::time::{EventQueue, TrueTime, millis};

/// The limit on targeted faults in a storm. Each may cause the change of map that triggers the
/// next.
const MAX_TARGETED_FAULTS: usize = 10;
/// The same for faults that are aimed at votes.
const MAX_STRUCK_VOTES: usize = 5;

pub struct Nemesis {
    scenario: Rc<Scenario>,
    rng: SimRng,
    agenda: EventQueue<PlannedFault>,
    deferred: Vec<DeferredFaults>,
    at_next_version: Vec<(Duration, Fault)>,
    storm: FaultPhase,
    /// No fault starts after this time.
    storm_ends: TrueTime,
    /// Every fault has ended by this time.
    all_clear: TrueTime,
    strikes_left: usize,
    vote_strikes_left: usize,
    /// The roles of the scripted scenario whose second stage is yet to come.
    roles: Option<ScenarioRoles>,
}

#[allow(clippy::large_enum_variant, reason = "a run has few steps, and most are faults")]
enum PlannedFault {
    /// A pattern and its victim. With `None`, the victim is a random holder.
    Pattern(FaultPattern, Option<NodeAddress>),
    Fault(Fault),
}

impl Nemesis {
    pub fn new(scenario: Rc<Scenario>, rng: SimRng) -> Self {
        Self {
            scenario,
            rng,
            agenda: EventQueue::default(),
            deferred: Vec::new(),
            at_next_version: Vec::new(),
            storm: FaultPhase::Decay,
            storm_ends: TrueTime::ZERO,
            all_clear: TrueTime::MAX,
            strikes_left: 0,
            vote_strikes_left: 0,
            roles: None,
        }
    }

    pub fn storm_ends(&self) -> TrueTime {
        self.storm_ends
    }

    pub fn all_clear(&self) -> TrueTime {
        self.all_clear
    }

    /// Lets a fault outside any storm last until then.
    pub fn postpone_all_clear(&mut self, until: TrueTime) {
        self.all_clear = self.all_clear.max(until);
    }

    pub fn deadline(&self) -> Option<TrueTime> {
        self.agenda.next_due()
    }

    /// Starts a storm. A scripted scenario is aimed at `busy_lane`.
    pub fn begin(&mut self, storm: FaultPhase, busy_lane: LaneId, map: &ClusterMap, now: TrueTime) {
        let (length, longest) = match storm {
            FaultPhase::Brief(length) => (length, length + self.rng.millis(200, 2000)),
            FaultPhase::Long => (millis(4000), millis(14_000)),
            FaultPhase::Decay => (millis(1000), millis(1100)),
            FaultPhase::Scripted(scripted) => scripted.lengths(),
        };
        (self.storm, self.storm_ends, self.all_clear) = (storm, now + length, now + longest);
        self.strikes_left = 0;
        self.vote_strikes_left = 0;
        self.roles = None;
        self.deferred.clear();
        self.at_next_version.clear();
        match storm {
            FaultPhase::Brief(_) | FaultPhase::Long => {
                self.plan_patterns(now);
                self.plan_reshapes(map, now);
            }
            FaultPhase::Decay => self.plan_decay(map, now),
            FaultPhase::Scripted(scripted) => {
                let roles = ScenarioRoles::new(busy_lane, map, &mut self.rng);
                self.stage(map, now, |script| scripted.first_stage(&roles, script));
                self.roles = Some(roles);
                if self.rng.chance(0.2) && !scripted.tampers() {
                    self.plan_patterns(now);
                }
            }
        }
    }

    /// The next fault that is due.
    pub fn poll_fault(&mut self, map: &ClusterMap, now: TrueTime) -> Option<Fault> {
        loop {
            match self.agenda.take_due(now)?.1 {
                PlannedFault::Fault(fault) => return Some(fault),
                PlannedFault::Pattern(pattern, victim) => {
                    self.expand_pattern(pattern, victim, map, now)
                }
            }
        }
    }

    /// Observes a change of the map, before any node learns of it.
    pub fn handle_change(&mut self, before: &ClusterMap, after: &ClusterMap, now: TrueTime) {
        let due = std::mem::take(&mut self.at_next_version);
        if now < self.storm_ends {
            self.schedule(due, now);
        }
        if before.stripes != after.stripes && now < self.storm_ends {
            self.deferred.iter_mut().for_each(|it| it.changes -= 1);
            for due in Vec::from_iter(self.deferred.extract_if(.., |it| it.changes == 0)) {
                self.schedule(due.faults, now);
            }
        }
        let incarnation = |map: &ClusterMap, lane| map.serving_owner(lane).map(|it| it.incarnation);
        let has_new_owner = |lane| incarnation(before, lane) != incarnation(after, lane);
        if let FaultPhase::Scripted(scripted) = self.storm {
            if let Some(roles) =
                self.roles.take_if(|roles| now < self.all_clear && has_new_owner(roles.lane))
            {
                self.stage(after, now, |script| scripted.next_stage(&roles, script));
            }
            return;
        }
        let lanes = after.slots.iter().map(|range| range.lane);
        if let Some(lane) = self.rng.any(lanes.filter(|lane| has_new_owner(*lane))) {
            self.agenda.add(now, PlannedFault::Fault(Fault::FocusLoad(lane)));
        }
        let unborn = Stripe::retired(before.version());
        for (old, new) in
            before.stripes.iter().chain(std::iter::repeat(&unborn)).zip(&after.stripes)
        {
            if old != new && !new.is_retired() && self.should_target(self.scenario.targeting, now) {
                self.strike_stripe((old, before), (new, after), now);
            }
        }
    }

    /// Observes a proposal, before any of its `voters` has it.
    pub fn handle_proposal(
        &mut self,
        proposer: ActorId,
        voters: &[NodeAddress],
        map: &ClusterMap,
        now: TrueTime,
    ) {
        let may_strike = self.vote_strikes_left > 0 && now < self.storm_ends;
        if may_strike && self.rng.chance(self.scenario.vote_targeting) {
            self.vote_strikes_left -= 1;
            self.stage(map, now, |script| script.strike_vote(proposer, voters));
        }
    }

    /// Observes a node taking a rare path.
    pub fn handle_rare(&mut self, path: RarePath, node_address: NodeAddress, now: TrueTime) {
        if self.scenario.triggers.contains(&path) && self.should_target(0.3, now) {
            let (delay, pattern) = (self.trips(2), self.rng.pick(FaultPattern::TARGETED));
            self.plan(now + delay, pattern, Some(node_address));
        }
    }

    fn should_target(&mut self, probability: f64, now: TrueTime) -> bool {
        let aims = self.strikes_left > 0 && now < self.storm_ends && self.rng.chance(probability);
        self.strikes_left -= usize::from(aims);
        aims
    }

    fn strike_stripe(
        &mut self,
        old: (&Stripe, &ClusterMap),
        new: (&Stripe, &ClusterMap),
        now: TrueTime,
    ) {
        let [old, new] = [old, new].map(|(stripe, map)| -> Vec<_> {
            stripe.holders().map(|(_, h)| (NodeAddress::of(h.node, map), h.incarnation)).collect()
        });
        let leavers = old.iter().filter(|holder| !new.contains(holder));
        for &(node_address, _) in self.rng.some(leavers, 0.6) {
            self.hide_replacement(node_address, now);
        }
        let newcomers = new.iter().filter(|holder| !old.contains(holder));
        for _ in 0..self.rng.between(1, 3) {
            let newcomer = self.rng.any(newcomers.clone()).filter(|_| self.rng.chance(0.6));
            let (node_address, _) = *newcomer.unwrap_or(&self.rng.pick(&new));
            let delay = match self.rng.between(1, 4) {
                1 => Duration::ZERO,
                2 => self.scenario.store_latency + self.trips(10),
                3 => self.first_writes(),
                _ => self.rng.millis(1, 600),
            };
            let pattern = self.rng.pick(FaultPattern::TARGETED);
            self.plan(now + delay, pattern, Some(node_address));
        }
    }

    /// Keeps a replaced holder from learning of its replacement, while clients try both it and its
    /// successor.
    fn hide_replacement(&mut self, node_address: NodeAddress, now: TrueTime) {
        let controllers = (0..self.scenario.controllers).map(ActorId::Controller);
        let peers = self.rng.some(self.scenario.layout.node_addresses().map(ActorId::Node), 0.9);
        let span = self.rng.millis(100, 1500);
        let stall = Fault::Stall(
            controllers.chain(peers).collect(),
            vec![ActorId::Node(node_address)],
            span,
        );
        self.agenda.add(now, PlannedFault::Fault(stall));
        let takeover = now + self.scenario.store_latency + self.trips(6);
        self.plan_load_burst(takeover);
    }

    fn first_writes(&mut self) -> Duration {
        // A new owner waits for its predecessor only if the predecessor had a lease recently.
        let wait = self.rng.pick(&[Duration::ZERO, MIN_LEASE * 7 / 6]);
        let drift = if self.scenario.drift { self.rng.pick(&[0.928, 1.082]) } else { 1.0 };
        wait.mul_f64(drift) + self.rng.within(self.scenario.store_latency) + self.trips(10)
    }

    fn plan(&mut self, due: TrueTime, pattern: FaultPattern, victim: Option<NodeAddress>) {
        if self.rng.chance(0.6) {
            let lead = self.trips(4);
            self.plan_load_burst(due.saturating_sub(lead));
        }
        self.agenda.add(due, PlannedFault::Pattern(pattern, victim));
    }

    fn plan_load_burst(&mut self, due: TrueTime) {
        let span = self.scenario.network.latency * 5 + self.trips(15);
        self.agenda.add(due, PlannedFault::Fault(Fault::LoadBurst(span)));
    }

    fn expand_pattern(
        &mut self,
        pattern: FaultPattern,
        victim: Option<NodeAddress>,
        map: &ClusterMap,
        now: TrueTime,
    ) {
        if now > self.storm_ends {
            return;
        }
        let victim = victim.unwrap_or_else(|| self.any_holder(map));
        let long = self.storm == FaultPhase::Long;
        self.stage(map, now, |script| PatternWriter { script, victim, long }.write(pattern));
    }

    fn stage(&mut self, map: &ClusterMap, now: TrueTime, write: impl FnOnce(&mut FaultScript<'_>)) {
        let (scenario, rng) = (&*self.scenario, &mut self.rng);
        let mut script = FaultScript {
            scenario,
            map,
            rng,
            faults: Vec::new(),
            deferred: Vec::new(),
            at_next_version: Vec::new(),
        };
        write(&mut script);
        let FaultScript { faults, deferred, at_next_version, .. } = script;
        self.at_next_version.extend(at_next_version);
        self.deferred.extend(deferred);
        self.schedule(faults, now);
    }

    fn schedule(&mut self, faults: Vec<(Duration, Fault)>, now: TrueTime) {
        for (delay, fault) in faults {
            self.agenda.add((now + delay).min(self.all_clear), PlannedFault::Fault(fault));
        }
    }

    fn plan_patterns(&mut self, now: TrueTime) {
        self.strikes_left = MAX_TARGETED_FAULTS;
        self.vote_strikes_left = MAX_STRUCK_VOTES;
        let mut due = now;
        while due < self.storm_ends {
            let pattern = self.rng.pick(&self.scenario.fault_patterns);
            self.plan(due, pattern, None);
            due += self.rng.within(self.scenario.fault_interval);
        }
    }

    /// Each request takes the place of the last, so some reshapes are turned back half way.
    fn plan_reshapes(&mut self, map: &ClusterMap, now: TrueTime) {
        if !self.scenario.has_reshapes {
            return;
        }
        let hosts = BTreeSet::from_iter(map.members.values().map(|it| &it.profile.host)).len();
        let mut due = now;
        while due < self.storm_ends {
            let m = self.rng.pick(&[map.code.m, 2, 2, 3]);
            let other = ErasureCode { k: self.rng.between(3, 7) as u8, m };
            let code = Some(other).filter(|it| it.k > it.m && it.width() < hosts);
            let stripes = Some(StripeCount::About(self.rng.between(1, 8) as u16));
            self.agenda.add(
                due,
                PlannedFault::Fault(Fault::AdminRequest(AdminRequest::Reshape { code, stripes })),
            );
            self.plan_load_burst(due + self.scenario.store_latency);
            due += self.rng.millis(5, 1200);
        }
    }

    /// Plans bit flips, crashes and a false alarm. A damaged lane counts as one failure, which leaves room
    /// for m - 1 others, those of a stripe that is already short included.
    fn plan_decay(&mut self, map: &ClusterMap, now: TrueTime) {
        let codes = map.stripes_with_ids().map(|(_, it)| it.code);
        let (mut faults, m) =
            (Vec::new(), usize::from(codes.fold(map.code.m, |m, it| m.min(it.m))));
        let failed = |stripe: &Stripe| {
            stripe.places.iter().filter(|it| it.is_none_or(|it| it.stand_in)).count()
        };
        let bears_more = |it: &Stripe| failed(it) < m && !it.halted;
        for (stripe, it) in map.stripes_with_ids().filter(|(_, it)| bears_more(it)) {
            let place = self.rng.between(0, it.code.width() - 1) as u8;
            faults.extend(vec![Fault::Flip(LaneId { stripe, place }); self.rng.between(1, 6)]);
        }
        let is_any_short = map.stripes.iter().any(|stripe| failed(stripe) > 0);
        for _ in 0..self.rng.between(0, if is_any_short { 0 } else { m - 1 }) {
            faults.push(Fault::End(ActorId::Node(self.any_holder(map)), MachineState::Stopped));
        }
        if self.rng.chance(0.5) {
            faults.push(Fault::Suspect(self.any_holder(map), self.rng.millis(100, 1000)));
        }
        let spread = self.rng.millis(10, 1000);
        for fault in faults {
            let at = now + self.rng.within(spread);
            self.agenda.add(at, PlannedFault::Fault(fault.clone()));
            // Otherwise a damaged parity could come back after the one scrub that these calms have.
            if let Fault::End(ActorId::Node(node), _) = fault {
                self.agenda.add(at, PlannedFault::Fault(Fault::Tamper(node, Tampering::Remove)));
            }
        }
    }

    fn any_holder(&mut self, map: &ClusterMap) -> NodeAddress {
        let holders = map.stripes.iter().flat_map(Stripe::holders);
        let (_, holder) = self.rng.any(holders).expect("data places are never vacant");
        NodeAddress::of(holder.node, map)
    }

    /// A random duration of up to `count` network latencies.
    fn trips(&mut self, count: u32) -> Duration {
        self.rng.within(self.scenario.network.latency * count)
    }
}
