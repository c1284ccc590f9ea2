//! Faults in the making, each with its delay.

use std::time::Duration;

use cluster::Map;

use super::Fault;
use crate::dice::Dice;
use crate::scenario::Scenario;
use crate::site::Site;

pub struct Script<'a> {
    pub scenario: &'a Scenario,
    pub map: &'a Map,
    pub rng: &'a mut Dice,
    pub faults: Vec<(Duration, Fault)>,
}

impl Script<'_> {
    pub fn now(&mut self, fault: Fault) {
        self.at(Duration::ZERO, fault);
    }

    pub fn at(&mut self, delay: Duration, fault: Fault) {
        self.faults.push((delay, fault));
    }

    /// Has the clients send all they can, for the time of so many `trips` across the network.
    pub fn load_burst(&mut self, delay: Duration, trips: u32) {
        self.at(delay, Fault::LoadBurst(self.scenario.network.latency * trips));
    }

    /// Cuts two sides off from each other.
    pub fn partition(&mut self, one: Vec<Site>, other: Vec<Site>, span: Duration) {
        self.now(Fault::Stall(one.clone(), other.clone(), span));
        self.now(Fault::Stall(other, one, span));
    }

    /// The time of between `fewest` and `most` trips across the network.
    pub fn trips(&mut self, fewest: u32, most: u32) -> Duration {
        let trip = self.scenario.network.latency;
        trip * fewest + self.rng.within(trip * (most - fewest))
    }

    pub fn nodes(&self) -> Vec<Site> {
        self.scenario.layout.node_addresses().map(Site::Node).collect()
    }

    pub fn controllers(&self) -> Vec<Site> {
        (0..self.scenario.controllers).map(Site::Controller).collect()
    }
}
