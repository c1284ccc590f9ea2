//! The faults that are aimed at the vote on a change of the map.
//!
//! While the store keeps its memory, its compare-and-swap hides any flaw of the vote. So most of these faults also
//! make the store forget a change, just after it has won.

use std::time::Duration;

use controller::AdminRequest;

use super::Fault;
use super::script::FaultScript;
use crate::actor::{ActorId, NodeAddress};
use crate::network::MachineState;
use crate::state_dirs::Tampering;
use crate::time::millis;

impl FaultScript<'_> {
    /// Strikes a proposal that is on its way from the `proposer` to the `voters`.
    pub(super) fn strike_vote(&mut self, proposer: ActorId, voters: &[NodeAddress]) {
        let share = self.rng.pick(&[0.3, 0.6, 1.0]);
        let struck = self.rng.some(voters.iter().copied(), share);
        let actors = Vec::from_iter(struck.iter().copied().map(ActorId::Node));
        let (delay, span) = (self.trips(0, 2), self.rng.millis(20, 2500));
        match self.rng.between(1, 6) {
            // Some proposals are lost, or their answers.
            1 => actors.into_iter().for_each(|it| self.at(delay, Fault::Reset(proposer, it))),
            2 => self.now(Fault::Stall(vec![proposer], actors, span)),
            3 => self.now(Fault::Stall(actors, vec![proposer], span)),
            // The change is left with only some of the voters.
            4 => {
                actors.into_iter().for_each(|it| self.now(Fault::Reset(proposer, it)));
                self.restart_controller(proposer, delay, span);
            }
            5 => self.now(Fault::Pause(vec![proposer], span)),
            _ => struck.into_iter().for_each(|it| self.restart_voter(it)),
        }
        if self.rng.chance(0.4) {
            self.duel();
        }
        if self.rng.chance(0.4) {
            self.forget_next_change();
        }
    }

    /// Gives every controller a change of its own to make, a few times over.
    pub(super) fn duel(&mut self) {
        for round in 0..self.rng.between(1, 3) as u32 {
            for index in 0..self.scenario.controllers {
                let bytes_per_s = self.rng.magnitude(1 << 20, 1 << 30) as u64;
                let delay = self.trips(4 * round, 4 * round + 4);
                self.at(
                    delay,
                    Fault::AskController(index, AdminRequest::SetRepairRate { bytes_per_s }),
                );
            }
        }
    }

    /// Lets the next map reach only a few nodes, which are then cut off. The store and the controllers forget that
    /// map, so its voters alone must keep it from getting a rival. They may be restarted meanwhile.
    pub(super) fn forget_next_change(&mut self) {
        let (first, controllers) = (self.faults.len(), self.controllers());
        let share = self.rng.pick(&[0.0, 0.15, 0.4]);
        let (few, many): (Vec<_>, Vec<_>) =
            self.nodes().into_iter().partition(|_| self.rng.chance(share));
        let forget_at = self.scenario.store_latency + self.trips(0, 20);
        let apart = forget_at + self.rng.millis(200, 2500);
        self.partition(few.clone(), many.clone(), apart);
        self.now(Fault::Stall(controllers.clone(), many.clone(), forget_at));
        for &controller in &controllers {
            many.iter().for_each(|&node| self.at(forget_at, Fault::Reset(controller, node)));
        }
        self.at(forget_at, Fault::Stall(few, controllers, apart));
        self.forget_later_maps(forget_at);
        if self.rng.chance(0.3) {
            for node in self.scenario.layout.initial_nodes() {
                self.at(forget_at, Fault::StopForRestart(node));
                self.at(forget_at + millis(5), Fault::Start(ActorId::Node(node)));
            }
        }
        self.at(forget_at + millis(300), Fault::AdminRequest(AdminRequest::Scrub));
        self.defer_to_next_version(first);
    }

    /// Holds up the first controller's proposal until the second has won with another. The second controller ends
    /// before it can tell any node, and the store forgets its change.
    pub(super) fn overtake_proposal(&mut self) {
        let [slow, quick] = [0, 1].map(ActorId::Controller);
        // The promises may or may not have been gathered by then.
        let (held_from, held_for) = (self.trips(0, 3), self.rng.millis(300, 1200));
        self.now(Fault::AskController(0, AdminRequest::Scrub));
        self.at(held_from, Fault::Stall(vec![slow], self.nodes(), held_for));
        self.at(
            millis(30),
            Fault::AskController(1, AdminRequest::SetRepairRate { bytes_per_s: 1 << 24 }),
        );
        let first = self.faults.len();
        self.now(Fault::SetStoreBack(Some(self.map.version())));
        self.restart_controller(quick, Duration::ZERO, millis(2000));
        self.defer_to_next_version(first);
    }

    /// Splits nodes and controllers in two. After `alone`, the first side's controllers end, the store forgets what
    /// either side has done, and the `crosser` goes over to the second side, perhaps restarted.
    pub(super) fn split_and_forget(&mut self, crosser: NodeAddress, alone: Duration) {
        let crossers = vec![ActorId::Node(crosser)];
        let others = self.nodes().into_iter().filter(|it| !crossers.contains(it));
        let (near, far): (Vec<_>, Vec<_>) = others.partition(|_| self.rng.chance(0.5));
        let (controllers, later) = (self.controllers(), self.rng.millis(500, 3000));
        let (near_controllers, far_controllers) = controllers.split_at(1);
        let rejects = self.rng.chance(0.6);
        let mut part = |at, one: Vec<ActorId>, other: Vec<ActorId>, span| {
            if rejects {
                self.at(at, Fault::Reject(one, other, span));
            } else {
                self.at(at, Fault::Stall(one.clone(), other.clone(), span));
                self.at(at, Fault::Stall(other, one, span));
            }
        };
        part(
            Duration::ZERO,
            [&near, &crossers, near_controllers].concat(),
            [&far, far_controllers].concat(),
            alone,
        );
        part(alone, near, [&far[..], &crossers, &controllers].concat(), later);
        self.at(alone, Fault::SetStoreBack(Some(self.map.version())));
        self.restart_controller(near_controllers[0], alone, millis(10));
        if self.rng.chance(0.4) {
            self.at(alone, Fault::End(crossers[0], MachineState::Stopped));
            self.at(alone + millis(5), Fault::Start(crossers[0]));
        }
    }

    /// After `delay`, sets the store back to its present map and restarts the controllers, so that none
    /// remembers a later one.
    pub(super) fn forget_later_maps(&mut self, delay: Duration) {
        self.at(delay, Fault::SetStoreBack(Some(self.map.version())));
        for controller in self.controllers() {
            self.restart_controller(controller, delay, millis(10));
        }
    }

    fn restart_controller(&mut self, controller: ActorId, at: Duration, downtime: Duration) {
        self.at(at, Fault::End(controller, MachineState::Stopped));
        self.at(at + downtime, Fault::Start(controller));
    }

    /// Ends a voter at about the time that it votes. It comes back as it was, empty, or on files from before its vote.
    fn restart_voter(&mut self, voter: NodeAddress) {
        let ended = self.trips(0, 3);
        let tampering = self.rng.pick(&[
            None,
            None,
            Some(Tampering::Remove),
            Some(Tampering::OverwriteWithCopy),
            Some(Tampering::OverwriteVoteWithCopy),
        ]);
        if self.rng.chance(0.3) {
            self.now(Fault::KillMidTurn(voter));
        }
        self.at(ended, Fault::End(ActorId::Node(voter), MachineState::Stopped));
        if let Some(tampering) = tampering {
            self.now(Fault::CopyStateDir(voter));
            self.at(ended, Fault::Tamper(voter, tampering));
        }
        let started = ended + self.rng.millis(1, 600);
        self.at(started, Fault::Start(ActorId::Node(voter)));
    }
}
