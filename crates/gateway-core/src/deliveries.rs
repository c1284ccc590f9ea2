//! Learns whether a node has delivered the messages that it has answered (journal/2250).
//!
//! A node answers a `PUBLISH` even while a subscriber's node is out of its reach. That message ends with the node's
//! process, and the subscriber is closed only a while later. So until the node has said that it owes nobody a message,
//! the publisher's next one may go to no other process.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;

use crate::frames;
use crate::link::{LinkFailure, Replies};
use crate::nodes::{Address, LinkPool, Nodes};

/// The least time between two questions to one node. A crash closes those who have published within about this long.
const QUESTION_INTERVAL: Duration = Duration::from_millis(5);

/// The messages that one process of a node has answered to one thread.
pub struct Deliveries {
    pub node: Address,
    pub process: Bytes,
    answered: Cell<u64>,
    delivered: Cell<u64>,
    is_asking: Cell<bool>,
    has_ended: Cell<bool>,
}

/// A message that has been answered.
pub struct AnsweredMessage {
    pub at: Rc<Deliveries>,
    number: u64,
}

impl AnsweredMessage {
    pub fn is_delivered(&self) -> bool {
        self.at.delivered.get() >= self.number
    }

    /// Whether it may have ended with its node.
    pub fn may_be_lost(&self) -> bool {
        self.at.has_ended.get() && !self.is_delivered()
    }
}

impl Deliveries {
    pub fn new(node: Address, process: Bytes) -> Self {
        let (answered, delivered, is_asking, has_ended) = Default::default();
        Self { node, process, answered, delivered, is_asking, has_ended }
    }

    /// The process has answered another message.
    pub fn add(self: Rc<Self>, nodes: &Rc<Nodes>, pool: &Rc<LinkPool>) -> AnsweredMessage {
        self.answered.update(|count| count + 1);
        self.has_ended.set(false);
        if !self.is_asking.replace(true) {
            nodes.spawner.spawn(self.clone().keep_asking(nodes.clone(), pool.clone()));
        }
        AnsweredMessage { number: self.answered.get(), at: self }
    }

    async fn keep_asking(self: Rc<Self>, nodes: Rc<Nodes>, pool: Rc<LinkPool>) {
        let mut interval = QUESTION_INTERVAL;
        // Nobody else refers to this once its publishers have left.
        while self.delivered.get() < self.answered.get() && Rc::strong_count(&self) > 1 {
            let answered = self.answered.get();
            let link = nodes.shared_link(&self.node, &pool);
            let Replies { replies, failure } =
                link.ask(&["STRIPEWELL", "GATEWAY", "DELIVERED"]).await;
            let is_replaced = link.process().is_some_and(|process| process != self.process);
            if is_replaced || matches!(failure, Some(LinkFailure::NodeGone)) {
                self.has_ended.set(true);
                break;
            }
            if replies == [frames::integer(1)] {
                self.delivered.set(answered);
                interval = QUESTION_INTERVAL;
            } else {
                interval = (2 * interval).min(20 * QUESTION_INTERVAL);
            }
            nodes.clock.sleep(interval).await;
        }
        self.is_asking.set(false);
    }
}
