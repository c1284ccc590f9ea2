//! What a node's lanes share, and each lane's way out.

use std::time::Duration;

use cluster::{Instant, LaneId, NodeId};
use stripe::{Message, Port, Seat, Supplies};

use crate::limits::Growth;
use crate::peers::{Envelope, Letter, Peers, Tenure};

/// How much unused bandwidth is saved up.
const BURST: Duration = Duration::from_millis(4);

/// The memory and the background bandwidth that are left.
pub struct Budget {
    pub growth: Growth,
    pub shared_buffers: Supplies,
    /// At least what the lanes have set aside. It is counted afresh at each tick.
    pub reserved_bytes: u64,
    /// The parity lanes' part of that.
    pub reserved_parity_bytes: u64,
    pub limit_bytes_per_s: u64,
    /// The share of that which is used at present.
    bytes_per_s: u64,
    /// What may be sent in the background. It goes below zero by the last message.
    token_bytes: i64,
    refilled_at: Instant,
    /// What may still be sent in this turn, so that clients get theirs.
    turn_bytes: i64,
}

impl Budget {
    pub fn new(now: Instant) -> Self {
        Self {
            growth: Growth::UNBOUNDED,
            shared_buffers: Supplies::default(),
            reserved_bytes: 0,
            reserved_parity_bytes: 0,
            limit_bytes_per_s: 1,
            bytes_per_s: 1,
            token_bytes: 0,
            refilled_at: now,
            turn_bytes: 0,
        }
    }

    /// Counts afresh what the lanes have set aside.
    pub fn recount_reservations(&mut self, lanes: impl Iterator<Item = (LaneId, u64)>) {
        (self.reserved_bytes, self.reserved_parity_bytes) = (0, 0);
        for (lane, bytes) in lanes {
            self.reserved_bytes += bytes;
            if lane.place >= self.growth.first_parity {
                self.reserved_parity_bytes += bytes;
            }
        }
    }

    pub fn begin_turn(&mut self, effort: f32, turn_bytes: usize, now: Instant) {
        self.bytes_per_s = (self.limit_bytes_per_s as f64 * f64::from(effort)).ceil() as u64;
        let earned = |span: Duration| (span.as_secs_f64() * self.bytes_per_s as f64) as i64;
        if earned(now - self.refilled_at) > 0 {
            let allowance = self.token_bytes.saturating_add(earned(now - self.refilled_at));
            (self.token_bytes, self.refilled_at) = (allowance.min(earned(BURST).max(1)), now);
        }
        self.turn_bytes = (turn_bytes as f32 * effort) as i64;
    }

    /// When there will be bandwidth again, if there is none now.
    pub fn throttled_until(&self) -> Option<Instant> {
        let debt = (1 - self.token_bytes).max(0) as f64 / self.bytes_per_s.max(1) as f64;
        let wait = Duration::from_micros((debt * 1e6).ceil() as u64);
        self.is_throttled().then(|| self.refilled_at + wait)
    }

    fn is_throttled(&self) -> bool {
        self.token_bytes <= 0 || self.turn_bytes <= 0
    }
}

pub struct LanePort<'a> {
    /// For every message but for its `to`.
    pub envelope: Envelope,
    pub peers: &'a mut Peers,
    pub resources: &'a mut Budget,
}

impl LanePort<'_> {
    fn send_message(&mut self, to: Seat, message: &Message<'_>) -> usize {
        let envelope = Envelope { to: Tenure::of(to), ..self.envelope };
        self.peers.send(NodeId(to.node), &Letter::Lane(envelope, message.clone()))
    }
}

impl Port for LanePort<'_> {
    fn send(&mut self, to: Seat, message: &Message<'_>) {
        self.send_message(to, message);
    }

    fn has_bandwidth(&self, to: Seat) -> bool {
        !self.resources.is_throttled() && self.peers.has_window(NodeId(to.node))
    }

    fn send_bulk(&mut self, to: Seat, message: &Message<'_>) {
        let bytes = self.send_message(to, message) as i64;
        self.resources.token_bytes -= bytes;
        self.resources.turn_bytes -= bytes;
    }

    fn is_reachable(&self, to: Seat) -> bool {
        self.peers.is_reachable(NodeId(to.node))
    }

    fn shared_buffers(&mut self) -> &mut Supplies {
        &mut self.resources.shared_buffers
    }

    fn reserve(&mut self, held: u32, wanted: u32) -> u32 {
        let Budget { growth, reserved_bytes, reserved_parity_bytes, .. } = self.resources;
        let wanted = growth.lane_bytes.min(wanted.into()).saturating_sub(held.into());
        let mut granted = growth.total_bytes.saturating_sub(*reserved_bytes).min(wanted);
        if self.envelope.from.place >= growth.first_parity {
            granted = granted.min(growth.parity_bytes.saturating_sub(*reserved_parity_bytes));
            *reserved_parity_bytes += granted;
        }
        *reserved_bytes += granted;
        held + granted as u32
    }
}
