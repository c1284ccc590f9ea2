//! Sharing the background bandwidth among the lanes that are being repaired.
//!
//! Pages that a client waits for never come here. Of the rest, residuals and answers go first, since
//! a sweep waits for each. Next comes the one lane that will give a stripe with no slack some back, and for as
//! long as a node has a part in that, it starts nothing else. Among equals the lowest stripe goes
//! first: every node keeps to that order, so that they all work on the same few stripes, and each
//! is whole again as early as it can be. Scrubs get what is left.

use std::time::Duration;

use cluster::{LaneId, MonoTime};
use stripe::{Owner, RepairScope};

use super::io::NodeLaneIo;
use super::{LaneRole, LaneTable};
use crate::bdp::BdpEstimator;
use crate::peers::PeerLinks;

/// How many background decodes a node keeps waiting in queues, beside those in transit.
const QUEUED_DECODES: usize = 8;
/// Each takes a scratch at a parity, which has no say in it.
const MAX_DECODES: usize = 128;
/// Other repairs wait this long after the last pages for a stripe with no slack. So one that is
/// stuck holds up nothing.
const URGENT_REPAIR_PRIORITY_WINDOW: Duration = Duration::from_millis(20);
/// Between these shares of a node's time at work, its clients' requests begin to queue. So repairs
/// ease off, unless a stripe has no slack; but however busy it is, they go on.
const LOW_LOAD: f32 = 0.4;
const HIGH_LOAD: f32 = 0.7;
const MIN_RATE_SHARE: f32 = 0.5;
/// The least time over which the pace of the sweeps is taken.
const RATE_SAMPLE_PERIOD: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct RepairScheduler {
    /// The lanes with pages to decode, fold or send, as (slack, lane): the most urgent first.
    lanes: Vec<(u8, LaneId)>,
    /// Until when only stripes with no slack are worked on.
    yields_until: MonoTime,
    decodes: BdpEstimator,
    /// When the present period began, and how many decodes it has started.
    period: (MonoTime, usize),
}

impl RepairScheduler {
    pub fn enqueue(&mut self, lane: LaneId, slack: u8) {
        if let Err(place) = self.lanes.binary_search(&(slack, lane)) {
            self.lanes.insert(place, (slack, lane));
        }
    }

    pub fn clear(&mut self) {
        self.lanes.clear();
    }

    /// When to go on, given when there will be `bandwidth` again.
    pub fn deadline(&self, bandwidth: Option<MonoTime>, now: MonoTime) -> Option<MonoTime> {
        let way = Some(self.yields_until).filter(|&until| now < until);
        bandwidth.into_iter().chain(way).min().filter(|_| !self.lanes.is_empty())
    }

    /// How many decodes may be under way. Each takes two round trips.
    fn window(&mut self, effort: f32, peers: &PeerLinks, now: MonoTime) -> usize {
        let ((since, started), decode) = (self.period, 2 * peers.round_trip());
        if now - since >= decode.max(RATE_SAMPLE_PERIOD) {
            self.decodes.record(started, now - since, decode);
            self.period = (now, 0);
        }
        MAX_DECODES
            .min((QUEUED_DECODES as f32 * effort).ceil() as usize + self.decodes.in_transit())
    }
}

/// The share of its limits that a repair uses, on a node with clients that is this busy.
fn rate_share_at(busy_share: f32) -> f32 {
    let strain = (busy_share - LOW_LOAD) / (HIGH_LOAD - LOW_LOAD);
    1.0 - (1.0 - MIN_RATE_SHARE) * strain.clamp(0.0, 1.0)
}

impl LaneTable {
    pub(super) fn repair(&mut self, now: MonoTime, peers: &mut PeerLinks) {
        if self.repairs.lanes.is_empty() {
            return;
        }
        let defers = self.maintenance.pacer.has_clients(now) && self.repairs.yields_until <= now;
        let effort = if defers { rate_share_at(peers.busy_share()) } else { 1.0 };
        self.resources.begin_turn(effort, self.limits.window_bytes, now);
        let window = self.repairs.window(effort, peers, now);
        let (mut under_way, mut started, mut is_pressed) = (0, 0, false);
        for (slack, id) in &self.repairs.lanes {
            let lane =
                self.table.get_mut(id).map(|lane| lane.role_and_io(peers, &mut self.resources));
            if let Some((LaneRole::Parity(parity), mut io)) = lane {
                is_pressed |= parity.send_residuals(&mut io) && *slack == 0;
            }
        }
        self.each_repair(peers, |owner, slack, io| {
            is_pressed |= owner.answer_rebuild_requests(io) && slack == 0;
            under_way += owner.rebuild_decodes_in_flight();
        });
        let mut advance = |owner: &mut Owner, scope, io: &mut NodeLaneIo<'_>| {
            let decodes =
                owner.start_rebuild_decodes(scope, window.saturating_sub(under_way + started), io);
            started += decodes;
            owner.fold(scope, io) || decodes > 0
        };
        self.each_repair(peers, |owner, slack, io| {
            is_pressed |= slack == 0 && advance(owner, RepairScope::NextToBeWhole, io);
        });
        if is_pressed {
            self.repairs.yields_until = now + URGENT_REPAIR_PRIORITY_WINDOW;
        } else if self.repairs.yields_until <= now {
            self.each_repair(peers, |owner, _, io| _ = advance(owner, RepairScope::All, io));
        }
        self.each_repair(peers, |owner, _, io| owner.answer_scrub_requests(io));

        self.repairs.period.1 += started;
        let has_work = |id| self.table.get(&id).is_some_and(|lane| lane.has_background_work());
        self.repairs.lanes.retain(|&(_, id)| has_work(id));
        if !self.repairs.lanes.is_empty() {
            peers.record_bulk_send();
        }
    }

    fn each_repair(
        &mut self,
        peers: &mut PeerLinks,
        mut visit: impl FnMut(&mut Owner, u8, &mut NodeLaneIo<'_>),
    ) {
        for (slack, id) in &self.repairs.lanes {
            let lane =
                self.table.get_mut(id).map(|lane| lane.role_and_io(peers, &mut self.resources));
            if let Some((LaneRole::Data(data), mut io)) = lane {
                visit(&mut data.owner, *slack, &mut io);
            }
        }
    }
}
