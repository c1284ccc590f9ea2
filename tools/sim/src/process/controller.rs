//! A controller, connected to the simulated network and store.

use std::collections::BTreeMap;
use std::sync::Arc;

use cluster::{
    Ballot, ClockReading, ClusterId, FromNode, MapUpdate, MapVersion, NodeId, Standstill, ToNode,
    VoteOutcome, wire,
};
use controller::{AdminReply, AdminRequest, Controller, ControllerOutput, SessionId};

use super::store::{SimStore, StoreRequestId};
use crate::actor::ActorId;
use crate::network::{Readiness, SimNetwork, SocketId};
use crate::scenario::Scenario;
use crate::stream::BufferedSocket;
use crate::time::MachineClock;

pub struct ControllerProcess {
    pub controller: Controller,
    pub clock: MachineClock,
    actor: ActorId,
    streams: BTreeMap<SessionId, BufferedSocket>,
    /// The node that has said hello on each session.
    greeters: BTreeMap<SessionId, NodeId>,
    asked: Option<StoreRequestId>,
    admin_requests: Vec<(controller::AdminRequestId, AdminRequest)>,
    /// The controller's replies to admin requests.
    pub replies: BTreeMap<controller::AdminRequestId, AdminReply>,
    request_ids: u64,
    /// The version that it has proposed for each base and ballot.
    proposed: BTreeMap<(MapVersion, Ballot), MapVersion>,
    /// The last standstill of which it has told any node.
    pub standstill: Option<Arc<Standstill>>,
    /// The voters to which it has sent a proposal in its last turn.
    pub asked_voters: Vec<NodeId>,
    /// The votes for a version that it has received in its last turn.
    pub votes: Vec<(NodeId, MapVersion)>,
    /// The versions that it has sent to nodes in its last turn.
    pub announced: Vec<(ClusterId, MapVersion)>,
}

impl ControllerProcess {
    pub fn new(
        actor: ActorId,
        scenario: &Scenario,
        seed: u64,
        clock: MachineClock,
        network: &SimNetwork,
    ) -> Self {
        Self {
            controller: Controller::new(
                scenario.bootstrap_config(seed),
                seed,
                clock.read(network.now),
            )
            .with_versions(network.release_at(actor))
            .with_backup(scenario.backup_config()),
            clock,
            actor,
            streams: BTreeMap::new(),
            asked: None,
            admin_requests: Vec::new(),
            replies: BTreeMap::new(),
            request_ids: 0,
            proposed: BTreeMap::new(),
            greeters: BTreeMap::new(),
            asked_voters: Vec::new(),
            votes: Vec::new(),
            announced: Vec::new(),
            standstill: None,
        }
    }

    /// Queues an admin request for the controller's next turn.
    pub fn admin_request(
        &mut self,
        request: AdminRequest,
        network: &mut SimNetwork,
    ) -> controller::AdminRequestId {
        self.request_ids += 1;
        self.admin_requests.push((controller::AdminRequestId(self.request_ids), request));
        network.wake(self.actor, network.now);
        controller::AdminRequestId(self.request_ids)
    }

    pub fn turn(&mut self, network: &mut SimNetwork, store: &mut SimStore) {
        let now = self.clock.read(network.now);
        self.asked_voters.clear();
        self.votes.clear();
        self.announced.clear();
        for readiness in network.poll(self.actor) {
            let (Readiness::Accepted(socket, _) | Readiness::Ready(socket)) = readiness;
            if matches!(readiness, Readiness::Accepted(..)) {
                self.streams.insert(session_of(socket), BufferedSocket::new(socket));
            }
            if !network.release_at(self.actor).contains(network.version(socket)) {
                self.close(session_of(socket), network);
            }
            self.serve(session_of(socket), network, now);
        }
        if let Some(reply) = self.asked.and_then(|id| store.take_reply(id)) {
            self.asked = None;
            self.controller.handle_store(reply, now);
        }
        for (id, request) in self.admin_requests.drain(..) {
            self.controller.handle_admin_request(id, request, now);
        }
        self.controller.handle_turn(now);
        assert_eq!(self.controller.bad_plan_count(), 0, "no controller may plan a malformed map");
        while let Some(output) = self.controller.poll_output() {
            if let ControllerOutput::Send(_, ToNode::Update(update)) = &output {
                self.announced.extend(match update {
                    MapUpdate::Snapshot(map) => Some((map.cluster, map.version())),
                    MapUpdate::Changes(changes) => changes.last().map(|it| (it.cluster, it.to)),
                });
            }
            self.act(output, network, store);
        }
        self.streams.values_mut().for_each(|stream| stream.flush(network));
        network.wake(self.actor, self.clock.reaches(self.controller.deadline()));
    }

    fn serve(&mut self, session: SessionId, network: &mut SimNetwork, now: ClockReading) {
        let Some(stream) = self.streams.get_mut(&session) else { return };
        let open = stream.fill(network);
        while let Some((message, length)) =
            wire::decode_frame::<FromNode>(&stream.input, network.version(stream.socket))
                .expect("a node sends only messages")
        {
            stream.input.drain(..length);
            if let FromNode::Voted(voter, answer) = &message
                && answer.outcome == VoteOutcome::Accepted
                && let Some(&version) = self.proposed.get(&(answer.base.1, answer.ballot))
            {
                self.votes.push((*voter, version));
            }
            if let FromNode::Hello { node, .. } = message {
                self.greeters.insert(session, node);
            }
            self.controller.handle_message(session, message, now);
        }
        if !open {
            self.close(session, network);
            self.controller.handle_close(session, now);
        }
    }

    fn act(&mut self, output: ControllerOutput, network: &mut SimNetwork, store: &mut SimStore) {
        match output {
            ControllerOutput::Send(session, message) => {
                if let ToNode::Standstill(standstill) = &message {
                    self.standstill = Some(standstill.clone());
                }
                if let ToNode::Propose(voter, proposal) = &message {
                    self.asked_voters.push(voter.unwrap_or(self.greeters[&session]));
                    let poll = (proposal.base.1, proposal.ballot);
                    self.proposed.extend(proposal.change.as_ref().map(|change| (poll, change.to)));
                }
                if let Some(stream) = self.streams.get_mut(&session) {
                    _ = wire::encode_frame(
                        &message,
                        network.version(stream.socket),
                        &mut stream.output,
                    );
                }
            }
            ControllerOutput::Close(session) => self.close(session, network),
            ControllerOutput::Reply(id, reply) => drop(self.replies.insert(id, reply)),
            ControllerOutput::Store(request) => {
                assert!(self.asked.is_none(), "a controller asks the store one thing at a time");
                self.asked = Some(store.ask(self.actor, request, network));
            }
        }
    }

    fn close(&mut self, session: SessionId, network: &mut SimNetwork) {
        if let Some(mut stream) = self.streams.remove(&session) {
            stream.flush(network);
            network.close(stream.socket);
        }
    }
}

fn session_of(socket: SocketId) -> SessionId {
    SessionId(socket.0 as u64)
}
