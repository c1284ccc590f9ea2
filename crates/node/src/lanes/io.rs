//! What a node's lanes share, and each lane's way out.

use std::time::Duration;

use cluster::{LaneId, MonoTime, NodeId};
use stripe::{HolderId, LaneIo, LaneMessage, SharedBuffers};

use crate::limits::GrowthLimits;
use crate::peers::{Envelope, LaneAddress, PeerLinks, PeerMessage};

/// How much unused bandwidth is saved up.
const TOKEN_BUCKET_BURST: Duration = Duration::from_millis(4);

/// The memory and the background bandwidth that are left.
pub struct LaneResources {
    pub growth: GrowthLimits,
    pub shared_buffers: SharedBuffers,
    /// At least what the lanes have set aside. It is counted afresh at each tick.
    pub reserved_bytes: u64,
    /// The parity lanes' part of that.
    pub reserved_parity_bytes: u64,
    pub limit_bytes_per_s: u64,
    /// The share of that which is used at present.
    bytes_per_s: u64,
    /// What may be sent in the background. It goes below zero by the last message.
    token_bytes: i64,
    refilled_at: MonoTime,
    /// What may still be sent in this turn, so that clients get theirs.
    turn_bytes: i64,
}

impl LaneResources {
    pub fn new(now: MonoTime) -> Self {
        Self {
            growth: GrowthLimits::UNBOUNDED,
            shared_buffers: SharedBuffers::default(),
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

    pub fn begin_turn(&mut self, effort: f32, turn_bytes: usize, now: MonoTime) {
        self.bytes_per_s = (self.limit_bytes_per_s as f64 * f64::from(effort)).ceil() as u64;
        let earned = |span: Duration| (span.as_secs_f64() * self.bytes_per_s as f64) as i64;
        if earned(now - self.refilled_at) > 0 {
            let allowance = self.token_bytes.saturating_add(earned(now - self.refilled_at));
            (self.token_bytes, self.refilled_at) =
                (allowance.min(earned(TOKEN_BUCKET_BURST).max(1)), now);
        }
        self.turn_bytes = (turn_bytes as f32 * effort) as i64;
    }

    /// When there will be bandwidth again, if there is none now.
    pub fn throttled_until(&self) -> Option<MonoTime> {
        let debt = (1 - self.token_bytes).max(0) as f64 / self.bytes_per_s.max(1) as f64;
        let wait = Duration::from_micros((debt * 1e6).ceil() as u64);
        self.is_throttled().then(|| self.refilled_at + wait)
    }

    fn is_throttled(&self) -> bool {
        self.token_bytes <= 0 || self.turn_bytes <= 0
    }
}

pub struct NodeLaneIo<'a> {
    /// For every message but for its `to`.
    pub envelope: Envelope,
    pub peers: &'a mut PeerLinks,
    pub resources: &'a mut LaneResources,
}

impl NodeLaneIo<'_> {
    fn send_message(&mut self, to: HolderId, message: &LaneMessage<'_>) -> usize {
        let envelope = Envelope { to: LaneAddress::of(to), ..self.envelope };
        self.peers.send(NodeId(to.node), &PeerMessage::Lane(envelope, message.clone()))
    }
}

impl LaneIo for NodeLaneIo<'_> {
    fn send(&mut self, to: HolderId, message: &LaneMessage<'_>) {
        self.send_message(to, message);
    }

    fn has_bandwidth(&self, to: HolderId) -> bool {
        !self.resources.is_throttled() && self.peers.has_window(NodeId(to.node))
    }

    fn send_bulk(&mut self, to: HolderId, message: &LaneMessage<'_>) {
        let bytes = self.send_message(to, message) as i64;
        self.resources.token_bytes -= bytes;
        self.resources.turn_bytes -= bytes;
    }

    fn is_reachable(&self, to: HolderId) -> bool {
        self.peers.is_reachable(NodeId(to.node))
    }

    fn shared_buffers(&mut self) -> &mut SharedBuffers {
        &mut self.resources.shared_buffers
    }

    fn reserve(&mut self, held: u32, wanted: u32) -> u32 {
        let LaneResources { growth, reserved_bytes, reserved_parity_bytes, .. } = self.resources;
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
