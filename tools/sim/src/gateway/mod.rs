//! A real gateway's core, with plain clients behind it (journal/2251).
//!
//! It meets all the faults of the nodes. In a storm it has some of its own too: broken links, lost replies and pauses.

mod client;
mod process;

#[cfg(test)]
pub use self::client::Outcomes;
use self::client::PlainClient;
use self::process::GatewayProcess;
use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::checks::Violation;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::time::TrueTime;
use crate::world::World;

const CLIENTS: usize = 3;

pub struct SimGateway {
    process: GatewayProcess,
    clients: Vec<PlainClient>,
    rng: SimRng,
    next_round: TrueTime,
    next_fault: TrueTime,
}

impl SimGateway {
    pub fn handle_forfeit(&mut self) {
        self.clients.iter_mut().for_each(PlainClient::handle_forfeit);
    }

    /// The outcomes of all its clients together.
    #[cfg(test)]
    pub fn outcomes(&self) -> Outcomes {
        self.clients.iter().fold(Outcomes::default(), |sum, client| Outcomes {
            answered: sum.answered + client.outcomes.answered,
            refused: sum.refused + client.outcomes.refused,
            uncertain: sum.uncertain + client.outcomes.uncertain,
        })
    }

    /// Whether no client waits for a reply.
    pub fn is_idle(&self) -> bool {
        self.clients.iter().all(PlainClient::is_idle)
    }

    fn draw_fault(&mut self, nodes: impl IntoIterator<Item = NodeAddress>) -> Option<Fault> {
        let node = ActorId::Node(self.rng.any(nodes)?);
        let (gateway, span) = (ActorId::GATEWAY, self.rng.millis(5, 900));
        Some(match self.rng.between(0, 9) {
            0..5 => Fault::Reset(gateway, node),
            5..8 => Fault::Stall(vec![node], vec![gateway], span),
            8 => Fault::Stall(vec![gateway], vec![node], span),
            _ => Fault::Pause(vec![gateway], span),
        })
    }
}

impl World {
    pub fn add_gateway(&mut self) {
        let mut rng = self.rng.fork();
        let nodes = self.scenario.layout.initial_nodes();
        let seeds = nodes.map(|it| ActorId::Node(it).address(PortKind::Client)).collect();
        self.network.set_machine_state(ActorId::GATEWAY, MachineState::Running);
        self.gateway = Some(SimGateway {
            process: GatewayProcess::new(seeds, &mut rng, self.network.now),
            clients: (0..CLIENTS).map(PlainClient::new).collect(),
            rng,
            next_round: TrueTime::ZERO,
            next_fault: TrueTime::ZERO,
        });
        self.network.wake(ActorId::GATEWAY, self.network.now);
    }

    /// The load has changed.
    pub fn wake_gateway_clients(&mut self) {
        if let Some(gateway) = &mut self.gateway {
            gateway.next_round = self.network.now;
            self.network.wake(ActorId::GATEWAY_CLIENTS, self.network.now);
        }
    }

    pub fn gateway_turn(&mut self) {
        self.gateway.as_mut().expect("it has been woken").process.turn(&mut self.network);
    }

    pub fn gateway_clients_turn(&mut self) -> Result<(), Violation> {
        let Self { gateway, network, workload, .. } = self;
        let (gateway, now) = (gateway.as_mut().expect("they have been woken"), network.now);
        network.poll(ActorId::GATEWAY_CLIENTS);
        gateway.clients.iter_mut().try_for_each(|client| client.read_replies(network))?;
        if gateway.next_round <= now {
            // A change of the load wakes them again.
            let Some(pause) = workload.pause(now) else { return Ok(()) };
            gateway.next_round = now + pause;
            for client in &mut gateway.clients {
                client.send_pipeline(&mut gateway.rng, network);
            }
        }
        network.wake(ActorId::GATEWAY_CLIENTS, gateway.next_round);
        if gateway.next_fault <= now && now < self.nemesis.storm_ends() {
            gateway.next_fault = now + gateway.rng.millis(10, 600);
            let fault = gateway.draw_fault(self.processes.nodes.keys().copied());
            fault.into_iter().for_each(|fault| self.inject(fault));
        }
        Ok(())
    }
}
