//! Connects the clients to [admission](crate::overload): what their backlogs wait for, and who to wake.

use std::time::Duration;

use cluster::{HashSlot, MonoTime};

use super::ClientConns;
use super::WaitReason;
use super::conn::{ClientConn, READ_BYTES};
use super::pipeline::ClientState;
use crate::io::ActionQueue;
use crate::overload::{
    AnsweredRequest, BacklogCause, BacklogSample, Decision, LinkReading, OverloadControl,
};
use crate::transport::Outbox;
use crate::{ConnId, IoAction, SocketBacklog};

/// A lease or a save can take this long if the peers are short of CPU too. A failover that is over by then is too
/// brief to begin an overload.
const MAX_BUSY_WAIT: Duration = Duration::from_millis(600);

/// Admission's decision on one attempt at a request.
pub struct AdmissionCheck {
    conn: ConnId,
    /// A request that has waited for a lane has had its turn at the links, and must keep its deadline.
    has_waited: bool,
    decided: Option<Decision>,
}

impl AdmissionCheck {
    pub fn new(conn: ConnId, has_waited: bool) -> Self {
        Self { conn, has_waited, decided: None }
    }

    /// Decides on the request that begins at `offset`. A request with several steps is decided on once.
    #[cold]
    pub fn decide(&mut self, admission: &OverloadControl, offset: u64, slot: HashSlot) -> Decision {
        *self.decided.get_or_insert_with(|| match admission.decide(self.conn, offset, slot) {
            Decision::Hold if self.has_waited => Decision::Run,
            decision => decision,
        })
    }

    pub fn is_held(&self) -> bool {
        self.decided == Some(Decision::Hold)
    }

    /// Reports that the request has been answered.
    #[cold]
    pub fn report(
        &self,
        admission: &mut OverloadControl,
        request_bytes: usize,
        reply_bytes: usize,
    ) {
        let Some(decision) = self.decided else { return };
        let is_refused = decision == Decision::Refuse;
        let request = AnsweredRequest { is_refused, request_bytes, reply_bytes };
        admission.handle_answered(self.conn, request);
    }
}

impl ClientConn {
    /// What the connection's requests wait for, unless that is their own client or their own scan.
    fn backlog_cause(
        &self,
        unread_bytes: usize,
        may_blame_client: bool,
        max_busy_wait: Duration,
        now: MonoTime,
    ) -> Option<BacklogCause> {
        // Short waits for leases and parities are part of being busy. A long one is for a node that has failed.
        let cause_of_wait = |since| {
            if now - since < max_busy_wait { BacklogCause::Cpu } else { BacklogCause::Recovery }
        };
        match self.pipeline.state {
            _ if self.pipeline.is_scanning => None,
            ClientState::Stopping | ClientState::Closing => None,
            // A long request that is still arriving is no queue.
            ClientState::Idle if self.input_bytes() > READ_BYTES => None,
            ClientState::Idle => (unread_bytes > 0).then_some(BacklogCause::Cpu),
            ClientState::Yielded
            | ClientState::Deferred
            | ClientState::InHotLine
            | ClientState::Called => Some(BacklogCause::Cpu),
            ClientState::Waiting { wait, .. } if wait.reason == WaitReason::Keys => None,
            ClientState::Paced => Some(BacklogCause::Links),
            ClientState::Waiting { wait, .. }
                if matches!(
                    wait.reason,
                    WaitReason::Memory | WaitReason::Pause | WaitReason::Lock
                ) =>
            {
                Some(BacklogCause::Recovery)
            }
            ClientState::Waiting { since, .. } => Some(cause_of_wait(since)),
            ClientState::OutputFull => match self.pipeline.replies.held_since() {
                Some(since) => Some(cause_of_wait(since)),
                // The client has yet to take its replies, and neither the links nor the driver are the cause.
                None if may_blame_client && !self.pipeline.replies.output().is_empty() => None,
                None => Some(BacklogCause::Cpu),
            },
        }
    }
}

impl ClientConns {
    #[inline]
    pub fn wants_survey(&mut self, has_unread_input: bool, now: MonoTime) -> bool {
        let is_behind =
            has_unread_input || self.runner.slice.is_contended || !self.runner.hot_line.is_empty();
        self.runner.admission.wants_survey(is_behind, now)
    }

    pub fn handle_survey(&mut self, unread: impl Iterator<Item = SocketBacklog>, now: MonoTime) {
        let are_links_full = self.runner.admission.are_links_full();
        // While a peer is out of reach, each new request of its lanes begins a wait that no load explains.
        let awaits_verdict = self.runner.stuck_lanes.awaits_verdict;
        let max_busy_wait = if awaits_verdict { Duration::ZERO } else { MAX_BUSY_WAIT };
        let samples = unread.filter_map(|SocketBacklog { conn, unread_bytes, awaits_driver }| {
            let may_blame_client = !are_links_full && !awaits_driver;
            let client_conn = self.conns.get(&conn)?;
            let (drains, drained_offset) = client_conn.pipeline.drains();
            Some(BacklogSample {
                conn,
                offset: client_conn.pipeline.consumed_bytes(),
                bytes: client_conn.input_bytes() + unread_bytes,
                cause: client_conn.backlog_cause(
                    unread_bytes,
                    may_blame_client,
                    max_busy_wait,
                    now,
                )?,
                habit: client_conn.habit,
                has_read: client_conn.pipeline.prefetched.has_read,
                usual_pipeline_bytes: drained_offset / drains.max(1),
            })
        });
        for conn in self.runner.admission.handle_survey(samples, now) {
            self.wake_if_paced(conn);
        }
    }

    /// Tells admission how the links are, and has background work yield if clients need the room.
    pub fn tick_admission(&mut self, outbox: &mut Outbox, is_strained: bool, now: MonoTime) {
        let (admission, stats) = (&mut self.runner.admission, &mut self.runner.stats);
        let reading = LinkReading {
            standing_delay: outbox.take_standing_delay(),
            is_strained,
            cold_lanes: outbox.cold_lanes(),
            urgent_repair_path: outbox.is_repair_urgent.then(|| outbox.shortest_round_trip()),
            input_bytes: stats.input_bytes,
            output_bytes: stats.output_bytes,
        };
        admission.tick(reading, now);
        stats.overload = admission.stats();
        if let Some(mut hot_keys) = self.runner.engine.hot_keys_mut().poll_report(now) {
            self.runner.fronts.add_to_report(&mut hot_keys);
            stats.hot_keys = hot_keys;
        }
        if admission.are_links_full() {
            outbox.record_queue();
        }
        if admission.needs_room() {
            outbox.yield_to_clients();
        }
    }

    /// The driver says whether a client's socket has input that it has left there.
    pub fn handle_unread_input(&mut self, conn: ConnId, has_unread_input: bool) {
        let Some(client_conn) = self.conns.get_mut(&conn) else { return };
        client_conn.pipeline.has_unread_input = has_unread_input;
        if client_conn.pipeline.state == ClientState::Called {
            client_conn.pipeline.state = ClientState::Yielded;
            client_conn.wake(conn, &mut self.woken);
        }
    }

    /// Lets this turn's part of the line for the hot key run. What a connection has sent meanwhile is read first, so
    /// that one write answers all of it.
    #[cold]
    pub(super) fn call_hot_line(&mut self, now: MonoTime, actions: &mut ActionQueue) {
        if self.runner.are_called_crowding {
            return self.runner.hot_line.skip_turn();
        }
        for conn in self.runner.hot_line.begin_turn(now) {
            let Some(client_conn) = self.conns.get_mut(&conn) else { continue };
            self.runner.called.push((conn, client_conn.pipeline.consumed_bytes()));
            assert!(
                client_conn.pipeline.state == ClientState::InHotLine,
                "only its turn ends that"
            );
            if client_conn.pipeline.has_unread_input {
                client_conn.pipeline.state = ClientState::Called;
                client_conn.is_reading = true;
                actions.push(IoAction::Read(conn));
            } else {
                client_conn.pipeline.state = ClientState::Yielded;
                client_conn.wake(conn, &mut self.woken);
            }
        }
    }

    /// Looks at what a slice has left of the connections that the line has called. To call more would only move the line
    /// into the queues in which the other keys wait. It may fill half of those, so that it does not starve beside them.
    #[cold]
    pub(super) fn count_called(&mut self) {
        let mut left_over = 0;
        self.runner.called.retain(|(conn, offset)| {
            let Some(pipeline) = self.conns.get(conn).map(|it| &it.pipeline) else { return false };
            // An endless pipeline must not hold up the line.
            let is_left_over = (pipeline.consumed_bytes() < offset + READ_BYTES as u64)
                && matches!(pipeline.state, ClientState::Yielded | ClientState::Deferred);
            left_over += usize::from(is_left_over);
            is_left_over || (pipeline.state == ClientState::Called)
        });
        let has_yielded =
            |conn: &&ConnId| self.conns.get(conn).is_some_and(|it| it.pipeline.has_yielded());
        let yielded = self.woken.iter().filter(has_yielded).take(2 * left_over).count();
        self.runner.are_called_crowding = 2 * left_over > yielded + self.runner.fair_queue.len();
    }

    /// Wakes the connections whose turn at the links has come.
    #[cold]
    pub(super) fn release_paced(&mut self, now: MonoTime) {
        while let Some(conn) = self.runner.admission.poll_released(now) {
            self.wake_if_paced(conn);
        }
    }

    fn wake_if_paced(&mut self, conn: ConnId) {
        if let Some(client_conn) = self.conns.get_mut(&conn)
            && client_conn.pipeline.state == ClientState::Paced
        {
            client_conn.wake(conn, &mut self.woken);
        }
    }
}
