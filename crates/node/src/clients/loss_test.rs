//! Tests whether the input that ends a silence is a packet that TCP has sent again (journal/1640).
//!
//! After a timeout, a client's kernel sends one packet, and keeps the rest back until that is acknowledged. A healthy
//! one sends its close unasked. So the node runs nothing for a moment, which leaves the packet unacknowledged, and then
//! acknowledges it. A healthy client may happen to close just then, so what follows counts only if its headers show that
//! packets were lost (journal/1900). The driver can learn that only by dropping it, so the node waits for TCP to send
//! it again. That is evidence for [`super::presence`].
//!
//! Only input that could undo a later write is tested.

use cluster::timeouts::{ACKNOWLEDGE_DELAY, MAX_RESEND_WAIT, MIN_SILENCE_OF_LOSS};
use cluster::{LaneId, MonoTime, StripeId};

use super::conn::ClientConn;
use super::pipeline::ClientState;
use super::{ClientConns, MIN_PATIENCE, NodeContext, RequestRunner, WakeCondition};
use crate::ConnId;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LossTest {
    Unacknowledged {
        until: MonoTime,
    },
    /// The driver has been asked for a [`LossTestStep`].
    Requested,
    Acknowledged {
        until: MonoTime,
    },
    /// What arrives next has waited for the acknowledgement.
    AwaitingResend {
        until: MonoTime,
    },
}

/// What the driver does for a test.
#[derive(Clone, Copy)]
pub enum LossTestStep {
    /// It has the input acknowledged at once, and begins to drop a packet that shows a loss.
    Acknowledge {
        /// The length of that input.
        bytes: usize,
    },
    /// It stops dropping packets.
    End,
}

impl LossTest {
    /// A timer wakes the waiters of every lane, so any lane will do.
    pub fn wake_condition(self) -> WakeCondition {
        let until = match self {
            Self::Unacknowledged { until }
            | Self::Acknowledged { until }
            | Self::AwaitingResend { until } => Some(until),
            Self::Requested => None,
        };
        WakeCondition::on(LaneId { stripe: StripeId(0), place: 0 }, until)
    }
}

impl ClientConn {
    /// Call this before `input` is handled in any other way.
    #[inline]
    pub(super) fn test_for_loss(
        &mut self,
        input: &[u8],
        runner: &mut RequestRunner,
        context: &NodeContext<'_>,
    ) {
        let (now, heard_at) = (context.txn_options.now, self.pipeline.presence.heard_at());
        if let ClientState::Tested(_) = self.pipeline.state {
            self.end_loss_test_by_arrival(runner, now);
        } else if (now - heard_at >= MIN_SILENCE_OF_LOSS)
            && context.can_probe
            && (self.pipeline.state == ClientState::Idle)
            && self.pipeline.hung_up_at.is_none()
            && self.relay_origin.is_none()
            && self.has_answered_all()
            && runner.engine.may_undo_write(input, heard_at + MIN_PATIENCE)
        {
            self.pipeline.state =
                ClientState::Tested(LossTest::Unacknowledged { until: now + ACKNOWLEDGE_DELAY });
        }
    }

    /// More input has arrived, or a hangup.
    #[cold]
    pub(super) fn end_loss_test_by_arrival(&mut self, runner: &mut RequestRunner, now: MonoTime) {
        let ClientState::Tested(test) = self.pipeline.state else { return };
        self.pipeline.state = ClientState::Yielded;
        match test {
            LossTest::Unacknowledged { .. } => {}
            LossTest::Requested | LossTest::Acknowledged { .. } => {
                runner.loss_test_steps.push_back((self.pipeline.id, LossTestStep::End));
            }
            LossTest::AwaitingResend { .. } => self.pipeline.presence.handle_kept_back(now),
        }
    }

    #[inline]
    pub(super) fn advance_loss_test(&mut self, runner: &mut RequestRunner, now: MonoTime) {
        let ClientState::Tested(test) = self.pipeline.state else { return };
        let step = match test {
            LossTest::Unacknowledged { until } if until <= now => {
                LossTestStep::Acknowledge { bytes: self.input_bytes() }
            }
            LossTest::Acknowledged { until } if until <= now => LossTestStep::End,
            LossTest::AwaitingResend { until } if until <= now => {
                self.pipeline.state = ClientState::Yielded;
                return;
            }
            _ => return,
        };
        runner.loss_test_steps.push_back((self.pipeline.id, step));
        self.pipeline.state = ClientState::Tested(LossTest::Requested);
    }
}

impl ClientConns {
    #[inline]
    pub fn poll_loss_test(&mut self) -> Option<(ConnId, LossTestStep)> {
        self.runner.loss_test_steps.pop_front()
    }

    pub fn handle_acknowledged(&mut self, conn: ConnId, until: MonoTime) {
        self.end_loss_test_step(conn, ClientState::Tested(LossTest::Acknowledged { until }));
    }

    pub fn handle_loss_test_end(&mut self, conn: ConnId, has_dropped: bool, now: MonoTime) {
        let waiting =
            ClientState::Tested(LossTest::AwaitingResend { until: now + MAX_RESEND_WAIT });
        self.end_loss_test_step(conn, if has_dropped { waiting } else { ClientState::Yielded });
    }

    fn end_loss_test_step(&mut self, conn: ConnId, next: ClientState) {
        if let Some(client_conn) = self.conns.get_mut(&conn)
            && (client_conn.pipeline.state == ClientState::Tested(LossTest::Requested))
        {
            client_conn.pipeline.state = next;
            client_conn.wake(conn, &mut self.woken);
        }
    }
}
