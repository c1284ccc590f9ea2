//! Shares the background bandwidth among the lanes that are being repaired.
//!
//! Pages that a client waits for bypass this scheduler, and so do those of lanes with much dead data
//! (`hurry.rs`). The rest go in this order:
//!
//! 1. Answers to other nodes' decodes and fills, since a rebuild is waiting for each.
//! 2. In a stripe with no slack, the one lane that will regain some. While a node has a part in
//!    such a repair, it starts no other.
//! 3. The indexes of lanes that are being decoded. The node starts no other decode meanwhile.
//! 4. Other rebuilds, a few at a time. Every node takes the lowest stripes first, so that all work on
//!    the same few, and each is whole again as early as it can be.
//! 5. Scrubs, and the answers to them.
//!
//! What a node asks for is bounded by its one window (`window.rs`), and what it sends by the operator's
//! rate limit (`rate_limiter.rs`). Both yield to clients, down to a floor (`floor.rs`).

mod floor;
mod hurry;
mod index_first;
mod postponed;
mod window;

use std::time::Duration;

use cluster::timeouts::HEARTBEAT_INTERVAL;
use cluster::{ClusterMap, LaneId, MonoTime, NodeId, Stripe};
use stripe::{Geometry, RepairScope, SpanAllowance};

use self::floor::RepairFloor;
use self::hurry::RebuildHurrier;
use self::index_first::decode_indexes;
use self::postponed::PostponedRepairs;
use self::window::{BackgroundWindow, Conditions, LANES_AT_ONCE};
use super::scrub::ScrubScheduler;
use crate::jobs::JobTable;
use crate::lanes::held::LaneRole;
use crate::lanes::io::NodeLaneIo;
use crate::lanes::table::LaneTable;
use crate::lanes::txn::TxnOptions;
use crate::transport::PathDelay;

/// Other repairs wait this long after the last pages for a stripe with no slack. The wait is short
/// so that an urgent repair that is stuck holds up nothing.
const URGENT_REPAIR_PRIORITY_WINDOW: Duration = Duration::from_millis(20);
/// The largest window, in full spans, if the ledger has room for it.
const MAX_WINDOW_SPANS: u32 = 128;
/// An answer waits for a core at both ends.
const CORE_WAITS_PER_ANSWER: u32 = 2;

pub struct RepairScheduler {
    /// The lanes with pages to decode, fill or send, as (slack, lane): the most urgent first.
    lanes: Vec<(u8, LaneId)>,
    /// Until this time, only stripes with no slack are repaired.
    urgent_until: MonoTime,
    window: BackgroundWindow,
    /// As of the last tick.
    conditions: Conditions,
    floor: RepairFloor,
    hurrier: RebuildHurrier,
    postponed: PostponedRepairs,
    /// Whether another node of this host is taking in a lane, over the link that they share.
    is_neighbour_filling: bool,
}

impl RepairScheduler {
    pub fn new(geometry: &Geometry) -> Self {
        Self {
            lanes: Vec::new(),
            urgent_until: MonoTime(0),
            window: BackgroundWindow::new(geometry),
            conditions: Conditions::default(),
            floor: RepairFloor::default(),
            hurrier: RebuildHurrier::default(),
            postponed: PostponedRepairs::default(),
            is_neighbour_filling: false,
        }
    }

    pub fn tick(&mut self, table: &mut JobTable<'_>, scrub: &ScrubScheduler) {
        // A stripe with no slack is repaired whatever that costs clients.
        let has_slack = self.lanes.first().is_none_or(|&(slack, _)| slack > 0);
        let is_urgent = !has_slack || table.options.now - self.urgent_until < HEARTBEAT_INTERVAL;
        let clients_need_room = table.outbox_mut().take_clients_need_room();
        let Geometry { page_shift, background_span_pages, .. } = table.limits().geometry;
        let demand = table.take_demand();
        self.floor
            .tick(demand, page_shift, |id| table.get(id).map_or(0, |lane| lane.reserved_bytes()));
        let span_bytes = u64::from(background_span_pages) << page_shift;
        let RepairFloor { heirs, sources } = &self.floor;
        let least_sent =
            sources.least_bytes_per_s(is_urgent).max(sources.aim_bytes_per_s(true, span_bytes));
        table.rate_limiter_mut().tick(clients_need_room && !is_urgent, least_sent);
        // A fill may take two buffers for each span.
        let memory_pages = (table.budget().backlog_bytes / 2) >> page_shift;
        self.conditions = Conditions {
            floor_pages_per_s: heirs.least_bytes_per_s(is_urgent) >> page_shift,
            aim_pages_per_s: heirs.aim_bytes_per_s(clients_need_room, span_bytes) >> page_shift,
            most_pages: (MAX_WINDOW_SPANS * background_span_pages).min(memory_pages as u32),
            is_urgent,
            clients_need_room,
        };
        self.window.tick(!self.is_idle(scrub));
        self.hurrier.tick();
        let cold_lanes = table.data_lanes().filter(|(_, data)| data.lacks_pages()).count();
        table.outbox_mut().set_cold_lanes(cold_lanes);
        // A node that took its neighbour's queue for calm would later allow itself twice that queue.
        if self.is_neighbour_filling {
            table.outbox_mut().record_queue();
        }
    }

    pub fn enqueue(&mut self, lane: LaneId, slack: u8) {
        if let Err(place) = self.lanes.binary_search(&(slack, lane)) {
            self.lanes.insert(place, (slack, lane));
        }
    }

    /// Every lane is now dirty, so the next flush queues the repairs again by their new slack.
    pub fn handle_map(&mut self, map: &ClusterMap, node: NodeId, now: MonoTime) {
        self.lanes.clear();
        self.floor.handle_map(map, node);
        self.postponed.handle_map(map, node, now);
        self.is_neighbour_filling = is_neighbour_filling(map, node);
    }

    /// When a repair that is resting, or waiting for tokens or for a more urgent repair can go on.
    pub fn deadline(&self, table: &LaneTable, now: MonoTime) -> Option<MonoTime> {
        let rest_ends = self.window.rest_ends().filter(|&until| now < until);
        if self.lanes.is_empty() {
            return rest_ends;
        }
        let urgent_until = Some(self.urgent_until).filter(|&until| now < until);
        let throttled_until = table.rate_limiter().throttled_until();
        [throttled_until, urgent_until, rest_ends, self.postponed.deadline(now)]
            .into_iter()
            .flatten()
            .min()
    }

    /// Does one turn's repair work, in the order that the module's header gives.
    pub fn run(
        &mut self,
        table: &mut JobTable<'_>,
        scrub: &mut ScrubScheduler,
        core_wait: Duration,
    ) {
        let options = table.options;
        let now = options.now;
        if self.is_idle(scrub) {
            return;
        }
        let turn_bytes = table.limits().repair_turn_bytes;
        table.rate_limiter_mut().begin_turn(turn_bytes, now);

        self.hurrier.run(table, options);
        let in_flight = self.answer_rebuilds(table, now) + scrub.pages_in_flight(table);
        let (mut batches, batch) = (self.window.begin_turn(in_flight, now), self.window.batch());
        let mut requested = self.request_repairs(table, &mut batches, options);
        requested += scrub.run(table, batches, batch);
        self.for_each_lane(table, |role, _, io| {
            if let LaneRole::Data(data) = role {
                data.owner_mut().answer_scrub_requests(io);
            }
        });
        let has_work = |id| table.get(id).is_some_and(|lane| lane.has_background_work());
        self.lanes.retain(|&(_, id)| has_work(id));

        let outbox = table.outbox_mut();
        if !self.is_idle(scrub) {
            outbox.record_queue();
        }
        if requested > 0 {
            outbox.ping_urgent_frames();
        } else if !self.lanes.is_empty() {
            // Clients' decodes pass over a source that is late, so it must be timed while the rebuild rests.
            outbox.ping_untimed_urgent_frames();
        }
        if (requested > 0) && self.window.record_request(requested, now) {
            let core_waits = CORE_WAITS_PER_ANSWER * core_wait;
            let delays =
                outbox.take_delays().map(|it| PathDelay { target: it.target + core_waits, ..it });
            let is_urgent = self.conditions.is_urgent || (now < self.urgent_until);
            self.window.end_round(delays, Conditions { is_urgent, ..self.conditions }, now);
        }
    }

    /// Sends the pages that other nodes' rebuilds wait for. Returns how many this node's own wait for.
    fn answer_rebuilds(&mut self, table: &mut JobTable<'_>, now: MonoTime) -> u32 {
        let (mut in_flight, mut urgent_until) = (0, self.urgent_until);
        self.for_each_lane(table, |role, slack, io| {
            let has_sent = match role {
                LaneRole::Data(data) => data.owner_mut().answer_rebuild_requests(io),
                LaneRole::Parity(parity) => parity.answer_rebuild_requests(io),
            };
            if has_sent && slack == 0 {
                urgent_until = now + URGENT_REPAIR_PRIORITY_WINDOW;
            }
            in_flight += pages_in_flight(role, io);
        });
        self.urgent_until = urgent_until;
        in_flight
    }

    /// Starts decodes and fills, in at most so many `batches`. Returns how many pages they ask for.
    fn request_repairs(
        &mut self,
        table: &mut JobTable<'_>,
        batches: &mut u32,
        options: TxnOptions,
    ) -> u32 {
        if *batches == 0 {
            return 0;
        }
        let (window, batch) = (self.window.pages(), self.window.batch());
        let (room_pages, mut requested) = (*batches * batch.pages, 0);
        // Starts batches until the node's window is full, or the lane has its `share` of that.
        let mut advance = |role: &mut LaneRole, scope, share: u32, io: &mut NodeLaneIo<'_>| {
            let before = requested;
            while (*batches > 0)
                && (pages_in_flight(role, io) + batch.pages <= share)
                && let pages @ 1.. = start_batch(role, scope, batch, io)
            {
                requested += pages;
                *batches -= 1;
            }
            requested > before
        };
        let mut is_urgent = false;
        self.for_each_repair(table, options.now, |role, slack, io| {
            is_urgent |= slack == 0 && advance(role, RepairScope::NextToBeWhole, window, io);
        });
        if is_urgent {
            self.urgent_until = options.now + URGENT_REPAIR_PRIORITY_WINDOW;
        } else if self.urgent_until <= options.now {
            let lanes = self.repairs(options.now).map(|(_, id)| id);
            if let Some(pages) = decode_indexes(table, lanes, room_pages, options) {
                *batches = batches.saturating_sub(pages.div_ceil(batch.pages));
                return pages;
            }
            // If there are too few lanes, the first takes what is left.
            for share in [batch.pages.max(window / LANES_AT_ONCE), window] {
                self.for_each_repair(table, options.now, |role, _, io| {
                    advance(role, RepairScope::All, share, io);
                });
            }
        }
        requested
    }

    fn is_idle(&self, scrub: &ScrubScheduler) -> bool {
        self.lanes.is_empty() && scrub.is_idle()
    }

    /// Visits the queued lanes with their slack, the most urgent first.
    fn for_each_lane(
        &self,
        table: &mut JobTable<'_>,
        visit: impl FnMut(&mut LaneRole, u8, &mut NodeLaneIo<'_>),
    ) {
        visit_lanes(self.lanes.iter().copied(), table, visit);
    }

    /// The same, for the lanes that may ask for pages.
    fn for_each_repair(
        &self,
        table: &mut JobTable<'_>,
        now: MonoTime,
        visit: impl FnMut(&mut LaneRole, u8, &mut NodeLaneIo<'_>),
    ) {
        visit_lanes(self.repairs(now), table, visit);
    }

    fn repairs(&self, now: MonoTime) -> impl Iterator<Item = (u8, LaneId)> {
        self.lanes.iter().copied().filter(move |&(_, id)| !self.postponed.contains(id, now))
    }
}

fn is_neighbour_filling(map: &ClusterMap, node: NodeId) -> bool {
    let host = |node: NodeId| map.members.get(&node).map(|member| &member.profile.host);
    let mut holders = map.stripes.iter().flat_map(Stripe::holders).map(|(_, holder)| holder);
    // A stand-in is never whole, however long it stays.
    holders
        .any(|it| !it.whole && !it.stand_in && (it.node != node) && (host(it.node) == host(node)))
}

fn visit_lanes(
    lanes: impl Iterator<Item = (u8, LaneId)>,
    table: &mut JobTable<'_>,
    mut visit: impl FnMut(&mut LaneRole, u8, &mut NodeLaneIo<'_>),
) {
    for (slack, id) in lanes {
        if let Some((role, mut io)) = table.role_mut(id) {
            visit(role, slack, &mut io);
        }
    }
}

/// Returns how many pages the lane has asked for.
fn start_batch(
    role: &mut LaneRole,
    scope: RepairScope,
    batch: SpanAllowance,
    io: &mut NodeLaneIo<'_>,
) -> u32 {
    match role {
        LaneRole::Data(data) => data.owner_mut().start_rebuild_decodes(scope, batch, io),
        LaneRole::Parity(parity) => parity.start_fills(scope, batch, io),
    }
}

/// How many background pages a lane has asked for, and can expect soon.
fn pages_in_flight(role: &LaneRole, io: &NodeLaneIo<'_>) -> u32 {
    match role {
        LaneRole::Data(data) => data.owner().background_pages_in_flight(),
        LaneRole::Parity(parity) => parity.fill_pages_in_flight(io),
    }
}
