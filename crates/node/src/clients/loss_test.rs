//! Tests whether the input that ends a silence is a packet that TCP has sent again (journal/1640).
//!
//! After a timeout, a client's kernel sends one packet, and keeps the rest back until that is acknowledged. A healthy
//! one sends its close unasked. So the node runs nothing for a moment, which leaves the packet unacknowledged, and then
//! acknowledges it. Whatever arrives one round trip after that was kept back, which is evidence for [`super::presence`].
//!
//! Only input that could undo a later write is tested.

use std::ops::Range;
use std::time::Duration;

use cluster::timeouts::{ACKNOWLEDGE_DELAY, MIN_SILENCE_OF_LOSS};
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
    /// The driver has been asked to acknowledge the input.
    Requested,
    /// What arrives between these times has waited for the acknowledgement.
    Acknowledged {
        from: MonoTime,
        until: MonoTime,
    },
}

impl LossTest {
    /// A timer wakes the waiters of every lane, so any lane will do.
    pub fn wake_condition(self) -> WakeCondition {
        let until = match self {
            Self::Unacknowledged { until } | Self::Acknowledged { until, .. } => Some(until),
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
            self.end_loss_test_by_arrival(now);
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
    pub(super) fn end_loss_test_by_arrival(&mut self, now: MonoTime) {
        let ClientState::Tested(test) = self.pipeline.state else { return };
        self.pipeline.state = ClientState::Yielded;
        if matches!(test, LossTest::Acknowledged { from, until } if (from..until).contains(&now)) {
            self.pipeline.presence.handle_kept_back(now);
        }
    }

    #[inline]
    pub(super) fn advance_loss_test(&mut self, runner: &mut RequestRunner, now: MonoTime) {
        let ClientState::Tested(test) = self.pipeline.state else { return };
        match test {
            LossTest::Unacknowledged { until } if until <= now => {
                runner.lone_packets.push((self.pipeline.id, self.input_bytes()));
                self.pipeline.state = ClientState::Tested(LossTest::Requested);
            }
            LossTest::Acknowledged { until, .. } if until <= now => {
                self.pipeline.state = ClientState::Yielded;
            }
            _ => {}
        }
    }
}

impl ClientConns {
    #[inline]
    pub fn poll_lone_packet(&mut self) -> Option<(ConnId, usize)> {
        self.runner.lone_packets.pop()
    }

    pub fn handle_acknowledged(&mut self, conn: ConnId, window: Range<Duration>, now: MonoTime) {
        if let Some(client_conn) = self.conns.get_mut(&conn)
            && (client_conn.pipeline.state == ClientState::Tested(LossTest::Requested))
        {
            let (from, until) = (now + window.start, now + window.end);
            client_conn.pipeline.state =
                ClientState::Tested(LossTest::Acknowledged { from, until });
            client_conn.wake(conn, &mut self.woken);
        }
    }
}
