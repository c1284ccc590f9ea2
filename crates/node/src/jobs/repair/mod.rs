//! Shares the background bandwidth among the lanes that are being repaired.
//!
//! Pages that a client waits for bypass this scheduler, and so do those of lanes with much dead data
//! (`hurry.rs`). The rest go in this order:
//!
//! 1. Answers to other nodes' decodes and fills, since a rebuild is waiting for each.
//! 2. In a stripe with no slack, the one lane that will regain some. While a node has a part in
//!    such a repair, it starts no other, and the pod's other repairs keep off its hosts (`urgency.rs`).
//! 3. The indexes of lanes that are being decoded.
//! 4. Other rebuilds, a few at a time. Every node takes the lowest stripes first, so that all work on
//!    the same few, and each is whole again as early as it can be.
//! 5. Scrubs, and the answers to them.
//!
//! What a node asks for is bounded by its one window (`window.rs`), and what it sends by the operator's
//! rate limit (`rate_limiter.rs`). A repair keeps a share of each path and of each source's thread, whatever clients
//! ask for (`share.rs`). Moves and scrubs restore no protection, and so yield to clients that need room.

mod hurry;
mod index_first;
mod postponed;
mod share;
mod urgency;
mod window;

use std::time::Duration;

use cluster::timeouts::HEARTBEAT_INTERVAL;
use cluster::{ClusterMap, LaneId, MonoTime, NodeId, Stripe};
use stripe::{Geometry, RepairScope, SpanAllowance};

use self::hurry::RebuildHurrier;
use self::index_first::decode_indexes;
use self::postponed::PostponedRepairs;
use self::urgency::UrgentRepairs;
use self::window::{BackgroundWindow, Conditions, LANES_AT_ONCE};
use super::scrub::ScrubScheduler;
use crate::jobs::JobTable;
use crate::lanes::held::LaneRole;
use crate::lanes::io::NodeLaneIo;
use crate::lanes::table::LaneTable;
use crate::lanes::txn::TxnOptions;
use crate::transport::{Outbox, PathDelay};

/// Other repairs wait this long, and two round trips, after the last pages for a stripe with no slack. The wait is short
/// so that an urgent repair that is stuck holds up nothing.
const URGENT_REPAIR_PRIORITY_WINDOW: Duration = Duration::from_millis(20);
/// A source copies a further turn's worth of pages for each such time that its clients keep a turn. That takes about an
/// eighth of its thread, however overloaded it is.
const REQUEST_TIME_PER_TURN_BYTES: Duration = Duration::from_micros(500);
/// The largest window, in full spans, if the ledger has room for it.
const MAX_WINDOW_SPANS: u32 = 128;
/// An answer waits for a core at both ends.
const CORE_WAITS_PER_ANSWER: u32 = 2;

pub struct RepairScheduler {
    /// The lanes with pages to decode, fill or send, as (slack, lane): the most urgent first.
    lanes: Vec<(u8, LaneId)>,
    /// Until this time, only stripes with no slack are repaired.
    urgent_until: MonoTime,
    /// See [`URGENT_REPAIR_PRIORITY_WINDOW`].
    priority_window: Duration,
    window: BackgroundWindow,
    /// As of the last tick.
    conditions: Conditions,
    /// How long the node has lately waited for a core, or for its clients.
    core_wait: Duration,
    hurrier: RebuildHurrier,
    postponed: PostponedRepairs,
    /// Whether some stripe in which this node has a place is being repaired.
    is_in_repair: bool,
    urgent: UrgentRepairs,
    /// Whether another node of this host is taking in a lane, over the link that they share.
    is_neighbour_filling: bool,
}

impl RepairScheduler {
    pub fn new(geometry: &Geometry) -> Self {
        Self {
            lanes: Vec::new(),
            urgent_until: MonoTime(0),
            priority_window: URGENT_REPAIR_PRIORITY_WINDOW,
            window: BackgroundWindow::new(geometry),
            conditions: Conditions::default(),
            core_wait: Duration::ZERO,
            hurrier: RebuildHurrier::default(),
            postponed: PostponedRepairs::default(),
            is_in_repair: false,
            urgent: UrgentRepairs::default(),
            is_neighbour_filling: false,
        }
    }

    pub fn tick(&mut self, table: &mut JobTable<'_>, scrub: &ScrubScheduler) {
        // A stripe with no slack is repaired whatever that costs clients.
        let has_slack = self.lanes.first().is_none_or(|&(slack, _)| slack > 0);
        let is_urgent = !has_slack || table.options.now - self.urgent_until < HEARTBEAT_INTERVAL;
        let clients_need_room = table.outbox_mut().take_clients_need_room();
        let must_yield = clients_need_room && !self.is_in_repair && !is_urgent;
        table.rate_limiter_mut().tick(must_yield);
        let Geometry { page_shift, background_span_pages, .. } = table.limits().geometry;
        // A fill may take two buffers for each span.
        let memory_pages = (table.budget().backlog_bytes / 2) >> page_shift;
        let most_pages = (MAX_WINDOW_SPANS * background_span_pages).min(memory_pages as u32);
        self.conditions = Conditions { most_pages, is_urgent, must_yield };
        self.window.tick(!self.is_idle(scrub));
        let (now, outbox) = (table.options.now, table.outbox_mut());
        if !self.is_idle(scrub) {
            self.priority_window = URGENT_REPAIR_PRIORITY_WINDOW + 2 * outbox.present_round_trip();
        }
        self.urgent.tick(now);
        outbox.is_repair_urgent = self.urgent.has_part();
        // A round is long while its sources' allowances are small, and those must still grow.
        if self.window.is_in_use() {
            self.record_delays(outbox, self.conditions, now);
        }
        outbox.bulk.debts.set_allowances(self.window.allowances());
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
        self.is_in_repair = is_in_repair(map, node);
        self.urgent.handle_map(map, node, now);
        self.postponed.handle_map(map, node, now);
        self.is_neighbour_filling = is_neighbour_filling(map, node);
    }

    /// When a repair that is resting, or waiting for tokens or for a more urgent repair can go on.
    pub fn deadline(&self, table: &LaneTable, now: MonoTime) -> Option<MonoTime> {
        let window_due = self.window.deadline(now);
        if self.lanes.is_empty() {
            return window_due;
        }
        let urgent_until = Some(self.urgent_until).filter(|&until| now < until);
        let throttled_until = table.rate_limiter().throttled_until();
        [throttled_until, urgent_until, window_due, self.postponed.deadline(now)]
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
        let (clocks, outbox) = (table.clocks, table.outbox_mut());
        if self.window.review_lulls(clocks, |peer| outbox.probe(peer)) {
            outbox.bulk.debts.set_allowances(self.window.allowances());
        }
        if self.is_idle(scrub) {
            return;
        }
        let turns = 1 + core_wait.div_duration_f32(REQUEST_TIME_PER_TURN_BYTES) as usize;
        let turn_bytes =
            table.limits().repair_turn_bytes * if self.is_in_repair { turns } else { 1 };
        table.rate_limiter_mut().begin_turn(turn_bytes, now);
        self.core_wait = core_wait;

        self.hurrier.run(table, options);
        let on_links = self.answer_rebuilds(table, now) + scrub.pages_in_flight(table);
        let in_flight = on_links + table.outbox().bulk.awaited_pages();
        let (mut batches, batch) = (self.window.begin_turn(in_flight, now), self.window.batch());
        let mut requested = self.request_urgent_repairs(table, &mut batches, now);
        let is_reserving = self.urgent.is_reserving();
        self.lend_reservations(table, is_reserving);
        if self.urgent_until <= now {
            requested += self.request_other_repairs(table, &mut batches, options);
        }
        requested += scrub.run(table, batches, batch);
        self.lend_reservations(table, is_reserving);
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
            let is_urgent = self.conditions.is_urgent || (now < self.urgent_until);
            let conditions = Conditions { is_urgent, ..self.conditions };
            self.record_delays(outbox, conditions, now);
            self.window.end_round(conditions, now);
            outbox.bulk.debts.set_allowances(self.window.allowances());
        }
    }

    /// Sends the pages that other nodes' rebuilds wait for. Returns how many this node's own wait for on the links.
    fn answer_rebuilds(&mut self, table: &mut JobTable<'_>, now: MonoTime) -> u32 {
        let (mut in_flight, mut urgent_until) = (0, self.urgent_until);
        let priority_window = self.priority_window;
        self.for_each_lane(table, |role, slack, io| {
            let has_sent = match role {
                LaneRole::Data(data) => data.owner_mut().answer_rebuild_requests(io),
                LaneRole::Parity(parity) => parity.answer_rebuild_requests(io),
            };
            if has_sent && slack == 0 {
                urgent_until = now + priority_window;
            }
            in_flight += match role {
                LaneRole::Data(data) => data.owner().link_pages_in_flight(),
                LaneRole::Parity(parity) if parity.is_whole() => 0,
                LaneRole::Parity(parity) => parity.link_pages_in_flight(io),
            };
        });
        self.urgent_until = urgent_until;
        in_flight
    }

    /// Starts the decodes and fills that regain slack, in at most so many `batches`. Returns how many pages they ask for.
    fn request_urgent_repairs(
        &mut self,
        table: &mut JobTable<'_>,
        batches: &mut u32,
        now: MonoTime,
    ) -> u32 {
        if self.lanes.first().is_none_or(|&(slack, _)| slack > 0) {
            return 0;
        }
        let requested = self.start_batches(table, RepairScope::NextToBeWhole, batches);
        if requested > 0 {
            self.urgent_until = now + self.priority_window;
        }
        requested
    }

    /// The same for indexes, and then for all other decodes and fills.
    fn request_other_repairs(
        &self,
        table: &mut JobTable<'_>,
        batches: &mut u32,
        options: TxnOptions,
    ) -> u32 {
        if *batches == 0 {
            return 0;
        }
        let (lanes, batch) = (self.repairs(options.now).map(|(_, id)| id), self.window.batch());
        let index_pages = decode_indexes(table, lanes, *batches * batch.pages, options);
        *batches = batches.saturating_sub(index_pages.div_ceil(batch.pages));
        index_pages + self.start_batches(table, RepairScope::All, batches)
    }

    /// Starts batches until the window is full, or each lane has its share of that. If there are too few lanes, the first
    /// takes what is left. Returns how many pages they ask for.
    fn start_batches(
        &self,
        table: &mut JobTable<'_>,
        scope: RepairScope,
        batches: &mut u32,
    ) -> u32 {
        let (window, batch, mut requested) = (self.window.pages(), self.window.batch(), 0);
        for share in [batch.pages.max(window / LANES_AT_ONCE), window] {
            self.for_each_repair(table, table.options.now, |role, slack, io| {
                while (*batches > 0)
                    && ((scope == RepairScope::All) || (slack == 0))
                    && (pages_in_flight(role) + batch.pages <= share)
                    && let pages @ 1.. = start_batch(role, scope, batch, io)
                {
                    requested += pages;
                    *batches -= 1;
                }
            });
        }
        requested
    }

    /// Has the lanes keep off the reserved sources, or at the next call, lets them use those again.
    fn lend_reservations(&mut self, table: &mut JobTable<'_>, is_reserving: bool) {
        if is_reserving {
            std::mem::swap(&mut self.urgent.reserved, &mut table.outbox_mut().bulk.debts.reserved);
        }
    }

    /// Has the window follow the paths that have answered since the last call.
    fn record_delays(&mut self, outbox: &mut Outbox, conditions: Conditions, now: MonoTime) {
        let core_waits = CORE_WAITS_PER_ANSWER * self.core_wait;
        let allow = |it: PathDelay| PathDelay { target: it.target + core_waits, ..it };
        let delays = Vec::from_iter(outbox.take_delays().map(|(peer, delay)| (peer, allow(delay))));
        self.window.record_delays(
            delays.into_iter(),
            |peer| outbox.bulk.debts.owed_by(peer),
            conditions,
            now,
        );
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

fn is_in_repair(map: &ClusterMap, node: NodeId) -> bool {
    map.stripes.iter().any(|stripe| {
        let holders = || stripe.placed().map(|(_, it)| it).filter(|it| !it.stand_in);
        holders().any(|it| it.node == node) && holders().any(|it| !it.whole)
    })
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
fn pages_in_flight(role: &LaneRole) -> u32 {
    match role {
        LaneRole::Data(data) => data.owner().background_pages_in_flight(),
        LaneRole::Parity(parity) => parity.fill_pages_in_flight(),
    }
}
