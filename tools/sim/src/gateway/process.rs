//! A gateway's core, connected to the simulated network.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use gateway_core::{
    ClientOrigin, ClientPath, ClientSocket, ConnId, Dividing, Gateway, GatewayCore,
    GatewaySettings, InputEnd, IoAction, PathReport,
};
use node::CloseReason;

use crate::actor::ActorId;
use crate::network::{Readiness, SimNetwork, SocketId};
use crate::rng::SimRng;
use crate::time::{MachineClock, TrueTime, millis};

/// A real link's keepalives find within this time that its node's machine has gone.
const ORPHAN_TIMEOUT: Duration = millis(5000);

pub struct GatewayProcess {
    core: GatewayCore,
    clock: MachineClock,
    conns: BTreeMap<SocketId, Conn>,
    sockets: BTreeMap<ConnId, SocketId>,
    input: Vec<u8>,
}

struct Conn {
    id: ConnId,
    is_dialling: bool,
    /// When the other end was last known to be there.
    alive_at: TrueTime,
}

impl GatewayProcess {
    pub fn new(seeds: Vec<String>, rng: &mut SimRng, now: TrueTime) -> Self {
        let settings = GatewaySettings {
            seeds,
            buffer_bytes: 1 << 30,
            files: usize::MAX,
            divide: Dividing::Commands,
            announced: None,
        };
        let clock = MachineClock {
            origin_us: rng.seed() >> 24,
            us_per_ms: rng.pick(&[MachineClock::SLOWEST, 1000, MachineClock::FASTEST]),
            skew_us: 0,
        };
        let [own_seed, shared_seed] = [(); 2].map(|()| u128::from(rng.seed()).to_le_bytes());
        let gateway = Arc::new(Gateway::new(settings, shared_seed));
        let core = GatewayCore::new(gateway, own_seed, clock.read(now).instant);
        Self { core, clock, conns: BTreeMap::new(), sockets: BTreeMap::new(), input: Vec::new() }
    }

    pub fn turn(&mut self, network: &mut SimNetwork) {
        for readiness in network.poll(ActorId::GATEWAY) {
            match readiness {
                Readiness::Accepted(socket, _) => {
                    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
                    let origin = ClientOrigin { peer: address, local: address, is_exposed: false };
                    let id = self.core.handle_accept(origin);
                    self.core.handle_client_open(id, Box::new(UnseenPath));
                    self.adopt(socket, Conn { id, is_dialling: false, alive_at: network.now });
                }
                Readiness::Ready(socket) => self.serve(socket, network),
            }
        }
        for (&socket, conn) in &mut self.conns {
            if !network.is_orphan(socket) {
                conn.alive_at = network.now;
            } else if network.now - conn.alive_at > ORPHAN_TIMEOUT {
                self.core.handle_input_end(conn.id, InputEnd::Broken);
                conn.alive_at = network.now;
            }
        }
        self.core.handle_turn(self.clock.read(network.now).instant);
        while let Some(action) = self.core.poll_action() {
            self.act(action, network);
        }
        let next = if self.core.has_work() {
            network.now
        } else {
            self.clock.reaches(self.core.deadline())
        };
        network.wake(ActorId::GATEWAY, next);
    }

    fn adopt(&mut self, socket: SocketId, conn: Conn) {
        self.sockets.insert(conn.id, socket);
        self.conns.insert(socket, conn);
    }

    fn serve(&mut self, socket: SocketId, network: &mut SimNetwork) {
        let Some(conn) = self.conns.get_mut(&socket) else { return };
        let id = conn.id;
        if std::mem::take(&mut conn.is_dialling) {
            match network.is_broken(socket) {
                true if network.was_refused(socket) => {
                    self.core.handle_input_end(id, InputEnd::Refused)
                }
                true => self.core.handle_input_end(id, InputEnd::Broken),
                false => self.core.handle_connected(id),
            }
        }
        if network.is_broken(socket) {
            self.core.handle_write_failure(id);
        } else if self.core.poll_output(id, |bytes| network.write(socket, bytes)) {
            self.core.handle_flushed(id);
        }
        if self.core.input_room(id) == 0 {
            return;
        }
        self.input.clear();
        let ending = network.read(socket, &mut self.input);
        if !self.input.is_empty() {
            self.core.handle_bytes(id, &self.input);
        }
        match ending {
            None => {}
            Some(CloseReason::Finished) => self.core.handle_input_end(id, InputEnd::Finished),
            Some(_) => self.core.handle_input_end(id, InputEnd::Broken),
        }
    }

    fn act(&mut self, action: IoAction, network: &mut SimNetwork) {
        match action {
            IoAction::Dial { conn, address } => {
                let (node, port) = ActorId::at(&address);
                let socket = network.dial(ActorId::GATEWAY, node, port);
                self.adopt(socket, Conn { id: conn, is_dialling: true, alive_at: network.now });
            }
            IoAction::Write(id) | IoAction::Read(id) => {
                if let Some(&socket) = self.sockets.get(&id) {
                    self.serve(socket, network);
                }
            }
            // What has been sent may still arrive, as if the reset were lost. That is the harder case.
            IoAction::Close(id) => {
                if let Some(socket) = self.sockets.remove(&id) {
                    self.conns.remove(&socket);
                    network.close(socket);
                }
            }
        }
    }
}

/// A path of which no kernel tells anything.
struct UnseenPath;

impl ClientPath for UnseenPath {
    fn first_look_in(&self) -> Duration {
        Duration::from_secs(3600)
    }

    fn look(&mut self) -> PathReport {
        PathReport { next_look_in: self.first_look_in(), suspect_for: None, is_sound: true }
    }

    fn has_repeated_input(&self) -> bool {
        false
    }

    fn has_closed_unasked(&self) -> bool {
        false
    }

    fn hangup(&self) -> Option<gateway_core::HangupTimes> {
        None
    }

    /// This is asked only after a hangup and a reply, and no simulated client shuts down only its sending side.
    fn is_reset(&self) -> bool {
        true
    }

    fn end_looks(&mut self) {}

    fn delay_of_handshake(&self) -> Option<Duration> {
        None
    }

    fn acknowledge(&self) -> Duration {
        Duration::ZERO
    }

    fn has_unread_input(&self) -> bool {
        false
    }

    fn has_unacknowledged_output(&self) -> bool {
        false
    }

    fn share(&self) -> Option<Arc<dyn ClientSocket>> {
        None
    }
}
