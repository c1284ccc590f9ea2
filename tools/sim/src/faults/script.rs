//! A builder for a list of faults, each with its delay.

use std::time::Duration;

use cluster::ClusterMap;

use super::Fault;
use crate::actor::ActorId;
use crate::rng::SimRng;
use crate::scenario::Scenario;

pub struct FaultScript<'a> {
    pub scenario: &'a Scenario,
    pub map: &'a ClusterMap,
    pub rng: &'a mut SimRng,
    pub faults: Vec<(Duration, Fault)>,
    pub deferred: Vec<DeferredFaults>,
    /// The faults whose delays count from when the next version of the map is stored.
    pub at_next_version: Vec<(Duration, Fault)>,
}

/// Faults whose delays count from a later change of the map.
pub struct DeferredFaults {
    /// How many more changes of any stripe they wait for.
    pub changes: usize,
    pub faults: Vec<(Duration, Fault)>,
}

impl FaultScript<'_> {
    pub fn now(&mut self, fault: Fault) {
        self.at(Duration::ZERO, fault);
    }

    pub fn at(&mut self, delay: Duration, fault: Fault) {
        self.faults.push((delay, fault));
    }

    /// Has the faults from index `first` on wait until the stripes have changed so many times.
    pub fn defer(&mut self, first: usize, changes: usize) {
        if changes > 0 {
            self.deferred.push(DeferredFaults { changes, faults: self.faults.split_off(first) });
        }
    }

    /// Has the faults from index `first` on wait until the store has the next version of the map.
    pub fn defer_to_next_version(&mut self, first: usize) {
        self.at_next_version.extend(self.faults.drain(first..));
    }

    /// Has the clients send as fast as they can, for `trips` network latencies.
    pub fn load_burst(&mut self, delay: Duration, trips: u32) {
        self.at(delay, Fault::LoadBurst(self.scenario.network.latency * trips));
    }

    /// Cuts two sides off from each other.
    pub fn partition(&mut self, one: Vec<ActorId>, other: Vec<ActorId>, span: Duration) {
        self.now(Fault::Stall(one.clone(), other.clone(), span));
        self.now(Fault::Stall(other, one, span));
    }

    /// A random duration of between `fewest` and `most` network latencies.
    pub fn trips(&mut self, fewest: u32, most: u32) -> Duration {
        let trip = self.scenario.network.latency;
        trip * fewest + self.rng.within(trip * (most - fewest))
    }

    pub fn nodes(&self) -> Vec<ActorId> {
        self.scenario.layout.node_addresses().map(ActorId::Node).collect()
    }

    pub fn controllers(&self) -> Vec<ActorId> {
        (0..self.scenario.controllers).map(ActorId::Controller).collect()
    }
}
