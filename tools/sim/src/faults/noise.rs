//! Hosts that stop for a moment, or lose packets. These raise the alarms that roll calls answer.

use std::time::Duration;

use super::Fault;
use super::script::FaultScript;
use crate::actor::{ActorId, NodeAddress};
use crate::time::millis;

impl FaultScript<'_> {
    /// Stops the `victim`'s host and then random ones, each for about as long as a roll call or a grace lasts.
    pub fn stop_hosts(&mut self, victim: NodeAddress, span: Duration) {
        let (mut delay, mut node) = (Duration::ZERO, victim);
        while delay < span {
            let stop = self.rng.millis(20, 600);
            self.load_burst(delay, 20);
            self.at(delay, Fault::Pause(self.nodes_of_host(node), stop));
            delay += self.rng.millis(1, 600);
            let nodes = Vec::from_iter(self.scenario.layout.initial_nodes());
            node = self.rng.pick(&nodes);
        }
    }

    /// Lets the `victim`'s host run for only a small part of each period.
    pub fn starve_host(&mut self, victim: NodeAddress, span: Duration) {
        let (stop, run) = (self.rng.millis(60, 180), self.rng.millis(5, 40));
        for count in 0..(span + millis(1000)).div_duration_f64(stop + run) as u32 {
            self.load_burst((stop + run) * count, 20);
            self.at((stop + run) * count, Fault::Pause(self.nodes_of_host(victim), stop));
        }
    }

    /// Has the `victim`'s host lose some of its packets, each way.
    pub fn lose_packets(&mut self, victim: NodeAddress, span: Duration) {
        let share = self.rng.pick(&[0.01, 0.05, 0.2]);
        self.now(Fault::Lose(self.nodes_of_host(victim), share, span + millis(1000)));
    }

    fn nodes_of_host(&self, node: NodeAddress) -> Vec<ActorId> {
        self.scenario.layout.nodes_of_host(node).map(ActorId::Node).collect()
    }
}
