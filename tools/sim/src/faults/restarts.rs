//! The patterns in which nodes leave and come back with their pages, while others fail.

use std::time::Duration;

use cluster::{Holder, Stripe};
use controller::AdminRequest;

use super::Fault;
use super::pattern::PatternWriter;
use crate::actor::{ActorId, NodeAddress};
use crate::network::MachineState;
use crate::state_dirs::Tampering;
use crate::time::millis;

/// How a node leaves.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Departure {
    /// The process is stopped or killed, which is all one to the others.
    Crash,
    /// The process crashes, and its state directory is gone.
    Death,
    PowerCut,
}

impl PatternWriter<'_, '_> {
    /// Stops the victim, and starts it at once. Up to m others leave at one step of that:
    /// just before, while it is down, or at one of the changes of the map that bring it back.
    pub(super) fn upgrade(&mut self) {
        let lead = self.script.rng.pick(&[Duration::ZERO, Duration::ZERO, millis(300)]);
        let started = self.leave_and_return(self.victim, lead, Departure::Crash, Duration::ZERO);
        let changes = if lead.is_zero() { self.script.rng.between(0, 4) } else { 0 };
        let first = self.script.faults.len();
        let struck = match changes {
            0 => self.script.rng.within(started + self.script.scenario.store_latency),
            _ => self.script.trips(0, 3),
        };
        if self.script.rng.chance(0.2) {
            let span = self.script.rng.millis(20, 300);
            self.script.at(struck, Fault::Pause(vec![ActorId::Node(self.victim)], span));
        }
        self.strike_partners(struck);
        self.script.defer(first, changes);
    }

    /// Tells the victim to stop, and kills it if it takes too long. Up to m others leave at some step of that.
    pub(super) fn hand_over(&mut self) {
        self.script.now(Fault::Terminate(self.victim));
        let longest = self.script.rng.pick(&[millis(100), millis(400), millis(1600)]);
        let (grace, downtime) =
            (self.script.rng.within(longest), self.script.rng.within(millis(400)));
        let started = self.leave_and_return(self.victim, grace, Departure::Crash, downtime);
        let first = self.script.faults.len();
        let changes = self.script.rng.between(0, 3);
        let struck = match changes {
            0 => self.script.rng.within(started),
            _ => self.script.trips(0, 3),
        };
        self.strike_partners(struck);
        self.script.defer(first, changes);
    }

    /// The victim is away for long enough to be replaced, and again just as it gets its lanes back.
    /// Repair is slow, so that its pages are still needed.
    pub(super) fn relapse(&mut self) {
        let bytes_per_s = self.script.rng.magnitude(1 << 9, 1 << 12) as u64;
        self.script.now(Fault::AdminRequest(AdminRequest::SetRepairRate { bytes_per_s }));
        self.leave_and_return(self.victim, millis(100), Departure::Crash, millis(400));
        let (first, delay) = (self.script.faults.len(), self.script.trips(2, 12));
        self.script.now(Fault::AdminRequest(AdminRequest::SetRepairRate { bytes_per_s: 1 << 7 }));
        self.leave_and_return(self.victim, delay, Departure::Crash, millis(400));
        let changes = self.script.rng.between(3, 5);
        self.script.defer(first, changes);
    }

    /// Restarts the victim's host while the controllers or their store are away. They come back at about the time
    /// that the nodes vote by themselves, or later, and some of the victim's partners may leave then too.
    pub(super) fn restart_unattended(&mut self, span: Duration) {
        let vote_at = millis(1000) + self.script.trips(0, 20);
        let outage = vote_at + self.script.rng.pick(&[Duration::ZERO, span]);
        if self.script.rng.chance(0.4) {
            self.script.partition(self.script.controllers(), vec![ActorId::Store], outage);
        } else {
            for controller in self.script.controllers() {
                self.script.now(Fault::End(controller, MachineState::Stopped));
                self.script.at(outage, Fault::Start(controller));
            }
        }
        for node in self.script.scenario.layout.nodes_of_host(self.victim) {
            self.leave_and_return(node, Duration::ZERO, Departure::Crash, Duration::ZERO);
        }
        if self.script.rng.chance(0.4) {
            self.strike_partners(vote_at);
        }
    }

    /// The controllers give up on healthy nodes, and then up to m of the first one's partners leave.
    pub(super) fn false_alarm(&mut self, span: Duration) {
        self.script.now(Fault::Suspect(self.victim, span));
        for _ in 0..self.script.rng.between(0, self.script.map.code.m.into()) {
            let (other, delay) = (self.any_node(), self.script.rng.within(span));
            self.script.at(delay, Fault::Suspect(other, span));
        }
        let (first, struck) = (self.script.faults.len(), self.script.trips(0, 10));
        self.strike_partners(struck);
        let changes = self.script.rng.between(1, 5);
        self.script.defer(first, changes);
    }

    /// Has up to m other holders of one of the victim's stripes leave, at about one moment.
    fn strike_partners(&mut self, at: Duration) {
        use Departure::{Crash, Death, PowerCut};
        let (map, m) = (self.script.map, usize::from(self.script.map.code.m));
        let address = |(_, holder): (u8, Holder)| NodeAddress::of(holder.node, map);
        let shared =
            map.stripes.iter().filter(|it| it.holders().any(|it| address(it) == self.victim));
        let stripe = self.script.rng.any(shared);
        let mut partners =
            Vec::from_iter(stripe.into_iter().flat_map(Stripe::holders).map(address));
        partners.retain(|&it| it != self.victim);
        self.script.rng.shuffle(&mut partners);
        partners.truncate(self.script.rng.between(0, 2 * m).min(m));
        let kinds: &[_] =
            self.script.rng.pick(&[&[Death, PowerCut][..], &[Crash], &[Crash, Death]]);
        for partner in partners {
            let departure = self.script.rng.pick(kinds);
            let downtime = if departure == PowerCut { millis(1500) } else { Duration::ZERO };
            self.leave_and_return(partner, at, departure, downtime);
        }
    }

    /// Returns when the node is started again, which is a little later than `downtime` says.
    fn leave_and_return(
        &mut self,
        node: NodeAddress,
        at: Duration,
        departure: Departure,
        downtime: Duration,
    ) -> Duration {
        let is_powered = departure != Departure::PowerCut;
        let power = if is_powered { MachineState::Stopped } else { MachineState::PoweredOff };
        self.script.at(at, Fault::End(ActorId::Node(node), power));
        if departure == Departure::Death {
            self.script.at(at, Fault::Tamper(node, Tampering::Remove));
        }
        let started = at + downtime + self.script.rng.millis(1, 40);
        self.script.at(started, Fault::Start(ActorId::Node(node)));
        started
    }

    fn any_node(&mut self) -> NodeAddress {
        self.script.rng.any(self.script.scenario.layout.initial_nodes()).expect("there are nodes")
    }
}
