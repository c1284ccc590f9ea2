//! A whole zone goes away and comes back.

use std::time::Duration;

use super::Fault;
use super::script::FaultScript;
use crate::actor::{ActorId, NodeAddress};
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::scenario::Scenario;
use crate::time::millis;

/// How a zone is away. In each case it keeps its memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ZoneAbsence {
    /// Its nodes run, and may have a controller and clients, but reach no other node.
    CutOff,
    Paused,
    /// Its processes end, and are started again on their state directories.
    Stopped,
}

impl ZoneAbsence {
    pub fn draw(scenario: &Scenario, rng: &mut SimRng) -> Self {
        let choices = [Self::CutOff, Self::Paused, Self::Stopped];
        rng.pick(if scenario.keeps_lanes { &choices } else { &choices[..2] })
    }

    /// The faults that take a `zone` away for `span`. One that is stopped must be started again.
    pub fn faults(
        self,
        zone: &[NodeAddress],
        scenario: &Scenario,
        span: Duration,
        rng: &mut SimRng,
    ) -> Vec<Fault> {
        let mut inside = Vec::from_iter(zone.iter().copied().map(ActorId::Node));
        match self {
            Self::CutOff => {
                let nodes = scenario.layout.node_addresses().map(ActorId::Node);
                let controllers = (0..scenario.controllers).map(ActorId::Controller);
                if scenario.controllers > 1 && rng.chance(0.5) {
                    inside.push(ActorId::Controller(0));
                }
                let outside =
                    Vec::from_iter(nodes.chain(controllers).filter(|it| !inside.contains(it)));
                vec![
                    Fault::Stall(inside.clone(), outside.clone(), span),
                    Fault::Stall(outside, inside, span),
                ]
            }
            Self::Paused => vec![Fault::Pause(inside, span)],
            Self::Stopped => zone.iter().copied().map(Fault::StopForRestart).collect(),
        }
    }
}

impl FaultScript<'_> {
    /// The nodes of a rack, which stands for a zone.
    fn zone(&self, rack: Option<usize>) -> Vec<NodeAddress> {
        let layout = self.scenario.layout;
        layout.node_addresses().filter(|&it| layout.rack(it) == rack).collect()
    }

    /// Has the zone of `victim` go away and come back, perhaps several times. A second zone may do so meanwhile, or be
    /// destroyed just as the first takes its lanes back.
    pub fn lose_zone(&mut self, victim: NodeAddress, span: Duration) {
        let first = self.scenario.layout.rack(victim);
        let mut begins = Duration::ZERO;
        let mut ends = begins;
        for _ in 0..self.rng.pick(&[1, 1, 2, 3]) {
            let span = millis(500) + self.rng.within(span);
            self.take_zone_away(first, begins, span);
            ends = begins + span;
            self.load_burst(ends, 30);
            begins = ends + self.rng.millis(1, 1000);
        }
        let second = first.map(|rack| (rack + self.rng.between(1, 2)) % 3);
        match self.rng.between(1, 4) {
            1 => {
                let begins = self.rng.within(ends);
                self.take_zone_away(second, begins, span);
            }
            2 => {
                let delay = ends + self.trips(0, 200);
                for node in self.zone(second).into_iter().map(ActorId::Node) {
                    self.at(delay, Fault::End(node, MachineState::PoweredOff));
                }
            }
            _ => {}
        }
    }

    /// Takes a zone away after `delay`, and brings it back after `span`.
    fn take_zone_away(&mut self, rack: Option<usize>, delay: Duration, span: Duration) {
        let (zone, absence) = (self.zone(rack), ZoneAbsence::draw(self.scenario, self.rng));
        self.load_burst(delay, 20);
        let delay = delay + self.trips(0, 10);
        for fault in absence.faults(&zone, self.scenario, span, self.rng) {
            self.at(delay, fault);
        }
        let spread = self.rng.pick(&[millis(1), millis(500)]);
        for address in zone.into_iter().filter(|_| absence == ZoneAbsence::Stopped) {
            let started = delay + span + self.rng.within(spread);
            self.at(started, Fault::Start(ActorId::Node(address)));
        }
    }
}
