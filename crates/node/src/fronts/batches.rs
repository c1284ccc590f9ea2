//! The reads that a front has forwarded, or is about to.
//!
//! A *batch* is some reads of one connection, for one slot. A connection has one batch at a time, which keeps its
//! order. Connections whose batches are the same reads share one, but only while it has yet to leave: the owner then
//! runs it between the arrival and the answer of each. [ride-only-unsent]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use client_guard::Fingerprint;
use cluster::{MonoTime, NodeId};
use commands::ForwardedLogin;
use probes::{RarePath, Rule, follows_rule, reach};
use rustc_hash::FxHashMap;

use crate::ConnId;
use crate::transport::{BatchEnd, RelayMessage};

/// A read waits this long for an equal one that is under way, so that a slow owner is asked less often.
const MAX_WAIT_FOR_FLIGHT: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchId(u64);

pub struct NewBatch<'a> {
    pub owner: NodeId,
    pub login: ForwardedLogin,
    pub requests: &'a [u8],
    pub is_shareable: bool,
}

/// What has become of a batch.
pub struct BatchAnswer {
    /// The replies to its first requests.
    pub replies: Vec<u8>,
    /// Whether the client must take the others to the owner itself. If not, they may be forwarded again.
    pub is_declined: bool,
}

struct Batch {
    owner: NodeId,
    login: ForwardedLogin,
    requests: Vec<u8>,
    /// Set if others may share it.
    share_key: Option<Fingerprint>,
    sent_at: Option<MonoTime>,
    riders: Vec<ConnId>,
}

#[derive(Default)]
pub struct Batches {
    batches: BTreeMap<BatchId, Batch>,
    unsent: Vec<BatchId>,
    /// The batches of reads that others may join, and the last of each kind to have left.
    boarding: FxHashMap<Fingerprint, BatchId>,
    flying: FxHashMap<Fingerprint, BatchId>,
    count: u64,
    next_send_at: MonoTime,
    /// The batches whose connections have yet to be told.
    ended: Vec<(BatchId, Vec<ConnId>, Arc<BatchAnswer>)>,
}

impl Batches {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty() && self.ended.is_empty()
    }

    /// Takes a connection's requests, and returns the batch that will answer them.
    pub fn board(&mut self, conn: ConnId, new: NewBatch<'_>) -> BatchId {
        let NewBatch { owner, login, requests, is_shareable } = new;
        let parts = [requests, login.user.as_bytes(), &[login.is_resp3.into()]];
        let share_key = is_shareable.then(|| Fingerprint::of(parts));
        let flying =
            || self.flying.get(&share_key?).filter(|_| !follows_rule(Rule::RideOnlyUnsent));
        if let Some(&id) = flying().or_else(|| self.boarding.get(&share_key?))
            && let Some(batch) = self.batches.get_mut(&id)
            && (batch.owner, &batch.login, &batch.requests[..]) == (owner, &login, requests)
        {
            reach(RarePath::FrontSharedRead);
            batch.riders.push(conn);
            return id;
        }
        self.count += 1;
        let id = BatchId(self.count);
        let batch = Batch {
            owner,
            login,
            requests: requests.to_vec(),
            share_key,
            sent_at: None,
            riders: vec![conn],
        };
        self.batches.insert(id, batch);
        self.boarding.extend(share_key.map(|key| (key, id)));
        self.unsent.push(id);
        id
    }

    /// Until when an unsent batch waits for the flight of an equal one.
    fn held_until(&self, id: BatchId) -> Option<MonoTime> {
        let flying = self.flying.get(&self.batches[&id].share_key?)?;
        Some(self.batches[flying].sent_at? + MAX_WAIT_FOR_FLIGHT)
    }

    pub fn deadline(&self) -> Option<MonoTime> {
        let ready_at = self.unsent.iter().map(|&id| self.held_until(id).unwrap_or_default());
        ready_at.min().map(|at| at.max(self.next_send_at))
    }

    /// Gives `send` the batches that are due, unless some have left within the last `interval`.
    pub fn flush(
        &mut self,
        interval: Duration,
        now: MonoTime,
        mut send: impl FnMut(NodeId, RelayMessage),
    ) {
        if now < self.next_send_at {
            return;
        }
        for id in std::mem::take(&mut self.unsent) {
            if self.held_until(id).is_some_and(|until| now < until) {
                self.unsent.push(id);
                continue;
            }
            let batch = self.batches.get_mut(&id).expect("an ended batch is not unsent");
            batch.sent_at = Some(now);
            if let Some(key) = batch.share_key {
                self.boarding.remove(&key);
                self.flying.insert(key, id);
            }
            let forwarded = crate::transport::ForwardedBatch {
                id: id.0,
                login: batch.login.clone(),
                requests: batch.requests.clone(),
                has_write: false,
                stamp: None,
            };
            send(batch.owner, RelayMessage::Forward(forwarded));
            self.next_send_at = now + interval;
        }
    }

    /// The owner has answered a batch.
    pub fn handle_replies(&mut self, owner: NodeId, id: u64, replies: Vec<u8>, end: BatchEnd) {
        let id = BatchId(id);
        if self.batches.get(&id).is_some_and(|it| (it.owner == owner) && it.sent_at.is_some()) {
            self.end(id, BatchAnswer { replies, is_declined: end == BatchEnd::Declined });
        }
    }

    /// Ends the batches of each owner that `has_failed`.
    pub fn give_up(&mut self, has_failed: impl Fn(NodeId) -> bool) {
        let stranded = self.batches.iter().filter(|(_, batch)| has_failed(batch.owner));
        for id in Vec::from_iter(stranded.map(|(&id, _)| id)) {
            self.unsent.retain(|it| *it != id);
            self.end(id, BatchAnswer { replies: Vec::new(), is_declined: false });
        }
    }

    fn end(&mut self, id: BatchId, answer: BatchAnswer) {
        let batch = self.batches.remove(&id).expect("a batch ends once");
        for table in [&mut self.boarding, &mut self.flying] {
            if let Some(key) = batch.share_key.filter(|key| table.get(key) == Some(&id)) {
                table.remove(&key);
            }
        }
        self.ended.push((id, batch.riders, answer.into()));
    }

    /// The next batch that has ended, with the connections that have boarded it.
    pub fn poll_ended(&mut self) -> Option<(BatchId, Vec<ConnId>, Arc<BatchAnswer>)> {
        self.ended.pop()
    }
}
