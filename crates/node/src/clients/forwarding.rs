//! Carries batches and their replies between a slot's [fronts](crate::fronts) and its owner.
//!
//! The owner runs each batch on a connection with no socket. So it waits for leases, pages and parities as any client's
//! pipeline does.
//!
//! Replies share their links with deltas and leases, and belong to no client's account once they are queued there. So the
//! owner queues no long reply while much is on its way to fronts. It says that the batch has not run (journal/4007).

use cluster::{FromNode, FrontsChange, MemberState, MonoTime, NodeId};
use commands::{Crowd, MAX_FORWARDED_REPLY_BYTES};
use resp::ReplyFramer;

use super::StopPhase;
use super::conn::ClientConn;
use super::pipeline::ClientState;
use super::relayed_reads::RelayOrigin;
use crate::fronts::FrontReport;
use crate::transport::{BatchEnd, BatchReplies, ForwardedBatch, RelayMessage};
use crate::{ConnId, Node};

/// The most that is on its way to all fronts, if the node's memory allows it. A link of 1 Gbit/s carries it in 35 ms.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// Replies of this length are sent whatever is on its way. Each client of a front awaits only one batch.
const SHORT_REPLY_BYTES: usize = 4 << 10;

/// A batch that this node is running for a front.
pub struct RunningBatch {
    conn: ConnId,
    front: NodeId,
    id: u64,
}

impl ClientConn {
    /// Whether this connection has long replies for a front, which can ask again if they are dropped.
    #[cold]
    pub(super) fn holds_long_batch(&self) -> bool {
        matches!(self.relay_origin.as_deref(), Some(RelayOrigin::Front))
            && (self.pipeline.replies.len() > SHORT_REPLY_BYTES)
    }

    /// Whether all of its batch that has run is answered, and the rest may be left.
    fn has_ended_batch(&self) -> bool {
        let is_between_requests = matches!(
            self.pipeline.state,
            ClientState::Idle
                | ClientState::OutputFull
                | ClientState::Stopping
                | ClientState::Closing
        );
        is_between_requests && (self.pipeline.replies.held_count() == 0)
    }
}

/// The length of `replies` without the redirections at their end. Those requests have not run, and the front can
/// follow the slot itself.
fn length_before_redirections(replies: &[u8]) -> usize {
    let (mut offset, mut length) = (0, 0);
    while let Ok(Some(reply_bytes)) = ReplyFramer::default().next(&replies[offset..]) {
        if !replies[offset..].starts_with(b"-MOVED ") {
            length = offset + reply_bytes;
        }
        offset += reply_bytes;
    }
    length
}

impl Node {
    /// Follows a new map, after the [`OwnershipLog`](crate::ownership::OwnershipLog) has.
    pub(crate) fn follow_map_for_fronts(&mut self) {
        let (Some(map), runner) = (self.membership.map(), &mut self.clients.runner) else { return };
        runner.fronts.handle_map(map, self.id, self.now.instant);
        runner.engine.set_has_fronts(runner.fronts.owns_any());
        for slot in runner.fronts.forwarded_slots() {
            self.ownership.handle_fronting(map.lane_of(slot));
        }
        self.give_up_batches();
    }

    /// This node has a new id, and so has lost its streams.
    pub(crate) fn reset_fronts(&mut self) {
        self.clients.runner.fronts.reset();
        self.clients.runner.engine.set_has_fronts(false);
        for batch in std::mem::take(&mut self.clients.running_batches) {
            self.clients.close(batch.conn, &mut self.actions);
        }
    }

    /// Treats a key as if a crowd were reading it, which a simulation has too few clients for.
    #[cfg(debug_assertions)]
    pub fn pretend_crowd(&mut self, key: &[u8]) {
        self.handle_crowd(Crowd { key: commands::KeyHash::of(key), slot: commands::slot_of(key) });
    }

    /// Does a turn's work as a front and as an owner.
    #[inline]
    pub(crate) fn run_fronts(&mut self, is_tick: bool) {
        let runner = &mut self.clients.runner;
        let crowd = runner.engine.hot_keys_mut().poll_crowd();
        if is_tick
            || crowd.is_some()
            || runner.fronts.has_work()
            || !self.clients.running_batches.is_empty()
        {
            self.run_busy_fronts(crowd, is_tick);
        }
    }

    #[inline(never)]
    fn run_busy_fronts(&mut self, crowd: Option<Crowd>, is_tick: bool) {
        let now = self.now.instant;
        if let Some(crowd) = crowd {
            self.handle_crowd(crowd);
        }
        self.answer_batches();
        let (reports, changes) = self.clients.runner.fronts.poll_news(is_tick, now);
        changes.into_iter().for_each(|change| self.ask_for(change));
        for FrontReport { owner, slot, load } in reports {
            if (self.stop_phase() == StopPhase::Serving) && self.lanes.outbox().is_reachable(owner)
            {
                self.send_relay_message(owner, RelayMessage::Fronting((slot, load)));
            }
        }
        if is_tick {
            self.tick_fronts(now);
        }
        let (fronts, mut due) = (&mut self.clients.runner.fronts, Vec::new());
        fronts.batches.flush(fronts.send_interval(), now, |to, message| due.push((to, message)));
        due.into_iter().for_each(|(to, message)| self.send_relay_message(to, message));
        self.clients.wake_riders();
    }

    fn tick_fronts(&mut self, now: MonoTime) {
        for change in self.clients.runner.fronts.heat.tick(now) {
            self.ask_for(change);
        }
        self.clients.runner.fronts.tick(now);
        self.give_up_batches();
    }

    fn handle_crowd(&mut self, crowd: Crowd) {
        let change = self.clients.runner.fronts.heat.handle_crowd(crowd, self.now.instant);
        if let Some(change) = change {
            self.ask_for(change);
        }
    }

    fn ask_for(&mut self, change: FrontsChange) {
        self.controllers.broadcast(&FromNode::ChangeFronts(change), &mut self.actions);
    }

    fn give_up_batches(&mut self) {
        let (Some(map), outbox) = (self.membership.map(), self.lanes.outbox()) else { return };
        let is_up = |node| map.members.get(&node).is_some_and(|it| it.state == MemberState::Up);
        let batches = &mut self.clients.runner.fronts.batches;
        batches.give_up(|owner| !is_up(owner) || !outbox.is_reachable(owner));
    }

    pub(super) fn handle_forwarded_batch(&mut self, front: NodeId, batch: ForwardedBatch) {
        let ForwardedBatch { id, login, requests, has_write, .. } = batch;
        // A front of release 0.4.0 forwards writes too. It redirects the client of a batch that is declined.
        let conn = if has_write { None } else { self.accept_relay(front, RelayOrigin::Front) };
        let Some(conn) = conn else {
            return self.end_batch(front, id, Vec::new(), BatchEnd::Declined);
        };
        let (clients, mut context, actions) = self.split_borrows();
        let client = clients.conns.get(&conn).expect("it has just been accepted").pipeline.client;
        if !clients.runner.engine.admit_forwarded(client, &login) {
            clients.close(conn, actions);
            return self.end_batch(front, id, Vec::new(), BatchEnd::Declined);
        }
        clients.running_batches.push(RunningBatch { conn, front, id });
        clients.handle_bytes(conn, &requests, &mut context, actions);
    }

    fn answer_batches(&mut self) {
        let conns = &self.clients.conns;
        let has_ended =
            |it: &mut RunningBatch| conns.get(&it.conn).is_none_or(|it| it.has_ended_batch());
        let ended = Vec::from_iter(self.clients.running_batches.extract_if(.., has_ended));
        for RunningBatch { conn, front, id } in ended {
            let output = self.clients.output(conn);
            let output = &output[..length_before_redirections(output)];
            let (replies, end) = if output.len() > MAX_FORWARDED_REPLY_BYTES {
                (Vec::new(), BatchEnd::Declined)
            } else if (output.len() > SHORT_REPLY_BYTES) && !self.has_room_for_replies(front) {
                (Vec::new(), BatchEnd::Stopped)
            } else {
                (output.to_vec(), BatchEnd::Stopped)
            };
            self.clients.close(conn, &mut self.actions);
            self.end_batch(front, id, replies, end);
        }
    }

    /// How much is on its way to the nodes that front this one's slots.
    pub fn bytes_queued_for_fronts(&self) -> usize {
        let fronts = self.clients.runner.fronts.heat.heard_fronts();
        fronts.map(|front| self.lanes.outbox().unacknowledged_bytes(front)).sum()
    }

    /// A former front reports nothing, so its own queue is looked at too.
    fn has_room_for_replies(&self, front: NodeId) -> bool {
        let outbox = self.lanes.outbox();
        let queued_bytes = self.bytes_queued_for_fronts().max(outbox.unacknowledged_bytes(front));
        queued_bytes <= MAX_QUEUED_BYTES.min(outbox.budget.backlog_bytes / 2)
    }

    fn end_batch(&mut self, front: NodeId, id: u64, replies: Vec<u8>, end: BatchEnd) {
        let end = Some((end, self.now.instant));
        self.send_relay_message(front, RelayMessage::Replies(BatchReplies { id, replies, end }));
    }
}

impl super::ClientConns {
    /// Gives each batch's answer to the connections that wait for it.
    pub(super) fn wake_riders(&mut self) {
        while let Some((batch, riders, answer)) = self.runner.fronts.batches.poll_ended() {
            for conn in riders {
                if let Some(client_conn) = self.conns.get_mut(&conn) {
                    client_conn.pipeline.handle_batch_answer(batch, &answer);
                    client_conn.wake(conn, &mut self.woken);
                }
            }
        }
    }
}
