//! Keeps a client's message from passing an earlier one that another node has yet to deliver (journal/2250).
//!
//! A node answers a message even while a subscriber's node is out of its reach. So the gateway asks it afterwards which
//! nodes it *owes* messages. A node that takes the client's next message first has those close their subscribers. If the
//! earlier node has ended before it could say that it owes nobody, the client may publish nothing more.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;

use crate::frames;
use crate::link::{Link, LinkFailure, Replies};
use crate::nodes::{Address, LinkPool, Nodes};

/// The least and the most time between two questions to one node. A crash closes those who have published within about
/// the first.
const QUESTION_INTERVAL: Duration = Duration::from_millis(5);
const MAX_QUESTION_INTERVAL: Duration = Duration::from_millis(100);
/// A message waits this long for an answer, before its try counts as failed.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(250);

/// The messages that one process of a node has answered to one thread.
pub struct Deliveries {
    node: Address,
    pub process: Bytes,
    answered: Cell<u64>,
    /// So many of those have reached all nodes but the `owed` ones, and so many have reached all.
    accounted: Cell<u64>,
    delivered: Cell<u64>,
    owed: RefCell<Vec<i64>>,
    is_asking: Cell<bool>,
    has_ended: Cell<bool>,
}

/// One client's messages that may not have been delivered. It has the number of the last at each process.
#[derive(Default)]
pub struct AnsweredMessages(Vec<(Rc<Deliveries>, u64)>);

impl AnsweredMessages {
    fn undelivered(&self) -> impl Iterator<Item = &(Rc<Deliveries>, u64)> {
        self.0.iter().filter(|(at, number)| at.delivered.get() < *number)
    }

    pub fn are_delivered(&self) -> bool {
        self.undelivered().next().is_none()
    }

    /// Whether one may have ended with its node.
    pub fn may_be_lost(&self) -> bool {
        self.undelivered().any(|(at, _)| at.has_ended.get())
    }

    /// The process of `deliveries` has answered another message.
    pub fn add(&mut self, deliveries: Rc<Deliveries>, nodes: &Rc<Nodes>, pool: &Rc<LinkPool>) {
        self.0.retain(|(at, number)| at.delivered.get() < *number && !Rc::ptr_eq(at, &deliveries));
        deliveries.answered.update(|count| count + 1);
        deliveries.has_ended.set(false);
        if !deliveries.is_asking.replace(true) {
            nodes.spawner.spawn(deliveries.clone().keep_asking(nodes.clone(), pool.clone()));
        }
        let number = deliveries.answered.get();
        self.0.push((deliveries, number));
    }

    /// The request that must go before a message on `link` to `node`, if any must. It fails if none may go there now.
    pub async fn preface(
        &self,
        (node, link): (&Address, &Link),
        nodes: &Rc<Nodes>,
        pool: &Rc<LinkPool>,
    ) -> Result<Option<Bytes>, LinkFailure> {
        let mut owed = Vec::new();
        for (at, number) in self.undelivered() {
            if at.node == *node {
                if link.process().is_none()
                    && let Some(failure) = link.ask(&["HELLO"]).await.failure
                {
                    return Err(failure.of_next_request());
                }
                // One process keeps its messages in order by itself.
                if link.process().as_ref() == Some(&at.process) {
                    continue;
                }
            }
            if at.accounted.get() < *number {
                nodes.clock.within(ANSWER_TIMEOUT, at.ask(nodes, pool)).await;
            }
            if at.accounted.get() < *number || at.has_ended.get() {
                return Err(LinkFailure::NotSent);
            }
            owed.extend(at.owed.borrow().iter());
        }
        Ok((!owed.is_empty()).then(|| frames::gateway_request("GAP", &owed)))
    }
}

impl Deliveries {
    pub fn new(node: Address, process: Bytes) -> Self {
        let (answered, accounted, delivered, owed, is_asking, has_ended) = Default::default();
        Self { node, process, answered, accounted, delivered, owed, is_asking, has_ended }
    }

    async fn keep_asking(self: Rc<Self>, nodes: Rc<Nodes>, pool: Rc<LinkPool>) {
        let mut interval = QUESTION_INTERVAL;
        // Nobody else refers to this once its publishers have left.
        while self.delivered.get() < self.answered.get()
            && !self.has_ended.get()
            && Rc::strong_count(&self) > 1
        {
            let delivered = self.delivered.get();
            self.ask(&nodes, &pool).await;
            let has_advanced = self.delivered.get() > delivered;
            interval = if has_advanced {
                QUESTION_INTERVAL
            } else {
                MAX_QUESTION_INTERVAL.min(2 * interval)
            };
            nodes.clock.sleep(interval).await;
        }
        self.is_asking.set(false);
    }

    async fn ask(&self, nodes: &Rc<Nodes>, pool: &Rc<LinkPool>) {
        let (answered, link) = (self.answered.get(), nodes.question_link(&self.node, pool));
        let Replies { replies, failure } = link.ask(&["STRIPEWELL", "GATEWAY", "OWED"]).await;
        let is_replaced = link.process().is_some_and(|process| process != self.process);
        if is_replaced || matches!(failure, Some(LinkFailure::NodeGone)) {
            return self.has_ended.set(true);
        }
        if let Some(reply) = replies.first().filter(|reply| !frames::is_error(reply))
            && answered >= self.accounted.get()
        {
            let reply = frames::parse(reply);
            let owed = reply.as_array().into_iter().flatten().filter_map(|it| it.as_integer());
            self.owed.replace(owed.collect());
            self.accounted.set(answered);
            if self.owed.borrow().is_empty() {
                self.delivered.set(answered);
            }
        }
    }
}
