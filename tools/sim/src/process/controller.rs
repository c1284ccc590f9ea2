//! A controller, joined to the simulated network and store.

use std::collections::BTreeMap;

use cluster::{FromNode, Now, wire};
use controller::{Controller, Founding, Order, Output, Reply, Session};

use super::store::{Store, Ticket};
use crate::network::{Network, Readiness, Socket};
use crate::site::Site;
use crate::stream::Stream;
use crate::time::Clock;

pub struct ControllerProcess {
    pub controller: Controller,
    pub clock: Clock,
    actor: Site,
    streams: BTreeMap<Session, Stream>,
    asked: Option<Ticket>,
    admin_requests: Vec<(controller::Ticket, Order)>,
    /// What it has answered operators.
    pub replies: BTreeMap<controller::Ticket, Reply>,
    request_ids: u64,
}

impl ControllerProcess {
    pub fn new(
        actor: Site,
        bootstrap: Founding,
        seed: u64,
        clock: Clock,
        network: &Network,
    ) -> Self {
        Self {
            controller: Controller::new(bootstrap, seed, clock.read(network.now)),
            clock,
            actor,
            streams: BTreeMap::new(),
            asked: None,
            admin_requests: Vec::new(),
            replies: BTreeMap::new(),
            request_ids: 0,
        }
    }

    /// Gives it an operator's order, to read in its next turn.
    pub fn admin_request(&mut self, order: Order, network: &mut Network) -> controller::Ticket {
        self.request_ids += 1;
        self.admin_requests.push((controller::Ticket(self.request_ids), order));
        network.wake(self.actor, network.now);
        controller::Ticket(self.request_ids)
    }

    pub fn turn(&mut self, network: &mut Network, store: &mut Store) {
        let now = self.clock.read(network.now);
        for readiness in network.poll(self.actor) {
            let (Readiness::Accepted(socket, _) | Readiness::Ready(socket)) = readiness;
            if matches!(readiness, Readiness::Accepted(..)) {
                self.streams.insert(session_of(socket), Stream::new(socket));
            }
            self.serve(session_of(socket), network, now);
        }
        if let Some(reply) = self.asked.and_then(|id| store.take_reply(id)) {
            self.asked = None;
            self.controller.handle_store(reply, now);
        }
        for (id, order) in self.admin_requests.drain(..) {
            self.controller.handle_admin_request(id, order, now);
        }
        self.controller.handle_turn(now);
        while let Some(output) = self.controller.poll_output() {
            self.act(output, network, store);
        }
        self.streams.values_mut().for_each(|stream| stream.flush(network));
        network.wake(self.actor, self.clock.reaches(self.controller.deadline()));
    }

    fn serve(&mut self, session: Session, network: &mut Network, now: Now) {
        let Some(stream) = self.streams.get_mut(&session) else { return };
        let open = stream.fill(network);
        while let Some((message, length)) =
            wire::decode::<FromNode>(&stream.input).expect("a node sends only messages")
        {
            stream.input.drain(..length);
            self.controller.handle_message(session, message, now);
        }
        if !open {
            self.close(session, network);
            self.controller.handle_close(session, now);
        }
    }

    fn act(&mut self, output: Output, network: &mut Network, store: &mut Store) {
        match output {
            Output::Send(session, message) => {
                if let Some(stream) = self.streams.get_mut(&session) {
                    wire::encode(&message, &mut stream.output);
                }
            }
            Output::Close(session) => self.close(session, network),
            Output::Reply(id, reply) => drop(self.replies.insert(id, reply)),
            Output::Store(request) => {
                assert!(self.asked.is_none(), "a controller asks the store one thing at a time");
                self.asked = Some(store.ask(self.actor, request, network));
            }
        }
    }

    fn close(&mut self, session: Session, network: &mut Network) {
        if let Some(mut stream) = self.streams.remove(&session) {
            stream.flush(network);
            network.close(stream.socket);
        }
    }
}

fn session_of(socket: Socket) -> Session {
    Session(socket.0 as u64)
}
