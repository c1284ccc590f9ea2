//! The primitive faults, and how each is injected.

use std::time::Duration;

use cluster::{LaneId, MapVersion};
use controller::AdminRequest;
use tracing::info;

use crate::actor::{ActorId, NodeAddress};
use crate::network::MachineState;
use crate::state_dirs::{Filler, Tampering};
use crate::world::World;

#[derive(Clone, Debug)]
pub enum Fault {
    /// Ends a process, and leaves its machine running or powered off.
    End(ActorId, MachineState),
    Start(ActorId),
    /// Kills a node between two stores to its state directory, if it makes any before it is ended.
    KillMidTurn(NodeAddress),
    /// Ends a node's process, provided that its lanes will outlive it.
    StopForRestart(NodeAddress),
    /// Tells such a node to stop. Its process ends by itself, once it needs the cluster no longer.
    Terminate(NodeAddress),
    CopyStateDir(NodeAddress),
    Tamper(NodeAddress, Tampering),
    /// Another program fills a node's tmpfs, or with `None` gives its room back.
    FillTmpfs(NodeAddress, Option<Filler>),
    Pause(Vec<ActorId>, Duration),
    /// Delays everything that any actor in the first list sends to any in the second.
    Stall(Vec<ActorId>, Vec<ActorId>, Duration),
    /// A firewall between the two lists resets their connections, and refuses new ones.
    Reject(Vec<ActorId>, Vec<ActorId>, Duration),
    /// Adds the first duration to the latency from any actor in the first list to any in the second.
    Delay(Vec<ActorId>, Vec<ActorId>, Duration, Duration),
    /// This share of the packets to and from these actors is lost, and sent again as TCP would.
    Lose(Vec<ActorId>, f64, Duration),
    /// Has every controller take a node for unreachable, whatever the evidence.
    Suspect(NodeAddress, Duration),
    Reset(ActorId, ActorId),
    StepClock(ActorId),
    FlakyStore(Duration),
    /// The store answers reads, and fails every swap.
    FreezeStore(Duration),
    /// Sets the store back to this version of the map, or with `None` to a random earlier one.
    SetStoreBack(Option<MapVersion>),
    EmptyStore,
    /// Flips a bit somewhere in a lane.
    Flip(LaneId),
    /// Goes to any running controller.
    AdminRequest(AdminRequest),
    /// Goes to the controller with this index, if it runs.
    AskController(usize, AdminRequest),
    /// Has the clients send as fast as they can, so that the next fault hits work in flight.
    LoadBurst(Duration),
    /// Concentrates the load on a few keys of this lane.
    FocusLoad(LaneId),
}

impl World {
    pub fn inject(&mut self, fault: Fault) {
        if self.is_spared(&fault) {
            return;
        }
        info!("{fault:?}");
        if matches!(fault, Fault::Stall(..) | Fault::Reject(..)) && !self.scenario.has_relays {
            probes::withhold_relays(true);
        }
        let now = self.network.now;
        let ends = |span: Duration| (now + span).min(self.nemesis.all_clear());
        match fault {
            Fault::End(actor, power) => self.processes.end(actor, power, &mut self.network),
            Fault::KillMidTurn(node_address) => self.processes.kill_mid_turn(node_address),
            Fault::StopForRestart(node_address) => {
                self.processes.end(
                    ActorId::Node(node_address),
                    MachineState::Stopped,
                    &mut self.network,
                );
            }
            Fault::Terminate(node_address) => {
                if let Some(process) = self.processes.nodes.get_mut(&node_address) {
                    process.is_told_to_stop = true;
                    self.network.wake(ActorId::Node(node_address), now);
                }
            }
            Fault::CopyStateDir(node_address) => self.processes.state_dirs.copy(node_address),
            Fault::Tamper(node_address, tampering) => {
                self.rolled_back |= tampering == Tampering::ForgeOldLanes;
                self.flipped |= self.processes.tamper(node_address, tampering)
                    && tampering == Tampering::ScribbleOnPages;
            }
            Fault::FillTmpfs(node_address, filler) => {
                self.processes.state_dirs.fill(node_address, filler)
            }
            Fault::Start(actor) => self.processes.start(actor, &mut self.network),
            Fault::Pause(actors, span) => {
                actors
                    .into_iter()
                    .for_each(|actor| self.network.scheduler.pause(actor, ends(span)));
            }
            Fault::Stall(senders, receivers, span) => {
                for from in senders {
                    receivers.iter().for_each(|&to| self.network.stall(from, to, ends(span)));
                }
            }
            Fault::Reject(ones, others, span) => {
                for one in ones {
                    let others = others.iter().filter(|&&other| other != one);
                    others.for_each(|&other| self.network.reject(one, other, ends(span)));
                }
            }
            Fault::Delay(senders, receivers, delay, span) => {
                for from in senders {
                    receivers
                        .iter()
                        .for_each(|&to| self.network.delay(from, to, delay, ends(span)));
                }
            }
            Fault::Lose(actors, share, span) => {
                actors.into_iter().for_each(|it| self.network.lose_packets(it, share, ends(span)));
            }
            Fault::Suspect(node_address, span) => self.suspects.push((node_address, ends(span))),
            Fault::Reset(one, other) => self.network.reset(one, other),
            Fault::StepClock(actor) => self.processes.step_clock(actor),
            Fault::FlakyStore(span) => self.store.flaky_until = ends(span),
            Fault::FreezeStore(span) => self.store.frozen_until = ends(span),
            Fault::SetStoreBack(version) => self.store.set_back(version),
            Fault::EmptyStore => self.store.empty(),
            Fault::Flip(lane) => self.flip(lane),
            Fault::AdminRequest(order) => drop(self.admin_request(order)),
            Fault::AskController(index, request) => {
                if let Some(process) = self.processes.controllers.get_mut(&index) {
                    process.admin_request(request, &mut self.network);
                }
            }
            Fault::FocusLoad(lane) => self.workload.focus_on(lane, &self.map()),
            Fault::LoadBurst(span) => {
                self.workload.burst_until = self.workload.burst_until.max(now + span);
                self.clients.iter_mut().for_each(|client| client.wake(&mut self.network));
                self.wake_gateway_clients();
            }
        }
    }

    fn is_spared(&self, fault: &Fault) -> bool {
        let is_needed = |node_address| {
            !self.scenario.merciless && !self.loss_oracle.can_spare(node_address, &self.processes)
        };
        match *fault {
            Fault::Start(actor) => self.network.machine_state(actor) == MachineState::Running,
            Fault::End(ActorId::Node(node_address), power) => {
                self.processes.loses_memory(power) && is_needed(node_address)
            }
            Fault::Tamper(node_address, _) => is_needed(node_address),
            Fault::FillTmpfs(node_address, Some(_)) => {
                !self.processes.nodes.contains_key(&node_address)
            }
            Fault::KillMidTurn(_)
            | Fault::StopForRestart(_)
            | Fault::Terminate(_)
            | Fault::CopyStateDir(_) => !self.scenario.keeps_lanes,
            _ => false,
        }
    }

    fn flip(&mut self, lane: LaneId) {
        let holder = self.map().holder(lane);
        let Some(node_address) = holder.and_then(|holder| self.processes.address_of(holder.node))
        else {
            return;
        };
        let node = &mut self.processes.nodes.get_mut(&node_address).expect("it lives").node;
        let view = node.lanes().into_iter().find(|view| view.lane == lane);
        let Some(length) = view.map(|view| view.length).filter(|length| *length > 0) else {
            return;
        };
        // The bits beyond the lane's stand for those of its checksums.
        let skipped = if self.rng.chance(0.3) { length * 8 } else { 0 };
        let bit = (skipped + self.rng.between(0, length * 8 - 1)) as u64;
        info!("bit {bit} flips at {node_address:?}");
        self.flipped = true;
        self.processes.failures.note_flip(lane);
        #[cfg(debug_assertions)]
        node.flip_bit(lane, bit);
    }
}
