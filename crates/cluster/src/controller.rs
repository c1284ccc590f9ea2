//! The controller, as a state machine.
#![allow(unused_variables, dead_code)]

use crate::{
    Code, FromNode, Instant, Now, Order, Reply, Status, StoreReply, StoreRequest, Ticket, ToNode,
};

/// How to form the cluster, if there is none yet.
#[derive(Clone, Debug)]
pub struct Founding {
    /// The shape of the stripes.
    pub code: Code,
    /// How many nodes to wait for.
    pub nodes: usize,
    /// How many stripes to make, if not the default for that many nodes.
    pub stripes: Option<u16>,
    /// About how many hosts make a pod.
    pub pod_hosts: usize,
}

/// Names a node's connection to this controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Session(pub u64);

/// What a controller wants done.
#[derive(Clone, Debug)]
pub enum Output {
    /// Send a message to a node.
    Send(Session, ToNode),
    /// Close a connection, once what was sent has gone.
    Close(Session),
    /// Ask the store, and always come back with a reply.
    Store(StoreRequest),
    /// Answer an operator.
    Reply(Ticket, Reply),
}

/// One controller. All that it must not lose is in the store.
pub struct Controller {}

impl Controller {
    /// A controller that has read nothing yet. `seed` must be random.
    pub fn new(founding: Founding, seed: u64, now: Now) -> Self {
        todo!()
    }

    /// A node has said something. A session begins with its first message.
    pub fn handle_message(&mut self, session: Session, message: FromNode, now: Now) {
        todo!()
    }

    /// A node's connection has ended.
    pub fn handle_close(&mut self, session: Session, now: Now) {
        todo!()
    }

    /// The store has replied.
    pub fn handle_store(&mut self, reply: StoreReply, now: Now) {
        todo!()
    }

    /// An operator has asked for something. One [`Output::Reply`] will bear the ticket.
    pub fn handle_order(&mut self, ticket: Ticket, order: Order, now: Now) {
        todo!()
    }

    /// How the cluster is, as of the latest event.
    pub fn status(&self) -> Status {
        todo!()
    }

    /// Its map, once it has one.
    pub fn map(&self) -> Option<&std::sync::Arc<crate::Map>> {
        todo!()
    }

    /// Decides. Call it after each batch of events, and at the deadline.
    pub fn handle_turn(&mut self, now: Now) {
        todo!()
    }

    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        todo!()
    }

    /// When to call [`Self::handle_turn`] if nothing happens.
    pub fn deadline(&self) -> Instant {
        todo!()
    }
}
