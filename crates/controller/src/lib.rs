//! The controller, as a sans-IO state machine. It knows nothing of keys or pages.
//!
//! Beats fill the `roster`. The `detector` weighs their `evidence`, allowing for
//! `congestion`, and `inquiry` asks for more. `decide` has a plan made and the `ledger`
//! store it, once the `timeline` is sure that the map is the latest. `announce` passes maps
//! to the nodes.

mod admission;
mod announce;
mod blame;
mod congestion;
mod decide;
mod detector;
mod evidence;
mod inquiry;
mod ledger;
mod messages;
mod orders;
mod plan;
mod report;
mod roster;
mod story;
mod timeline;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use cluster::{Beat, FromNode, Instant, Map, NodeId, Now, Profile, ToNode, Version};
use decide::Agenda;
use detector::{Detector, Shift};
use evidence::Evidence;
use inquiry::{Inquiry, Probe};
use ledger::{Finding, Ledger};
use orders::Orders;
use probes::Rare;
use roster::{EARSHOT, Footing, Roster, Suspicion};
use story::Story;
use timeline::Timeline;
use tracing::warn;

use crate::plan::Timers;

pub use messages::{Order, Reply, StoreReply, StoreRequest, Ticket};
pub use plan::{Founding, Unfit};

/// How often the members are looked over when nothing has happened.
const TICK: Duration = Duration::from_millis(50);
/// Lesser news than a crash waits this long for a review, so that under overload, when every beat
/// is news, beats are still answered.
const REVIEW_GAP_PER_NODE: Duration = Duration::from_micros(20);
/// A controller that was not run for this long cannot tell others' silence from its own deafness.
const STALL: Duration = Duration::from_millis(200);

/// Names a node's connection to this controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Session(pub u64);

/// What a controller wants done.
#[derive(Clone, Debug)]
pub enum Output {
    /// Send a message to a node.
    Send(Session, ToNode),
    /// Close a connection, once what was sent has gone.
    Close(Session),
    /// Ask the store, and always come back with a reply.
    Store(StoreRequest),
    /// Answer an operator.
    Reply(Ticket, Reply),
}

/// Whether the nodes have borne out that the map at hand is the latest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mandate {
    /// A majority has yet to be heard.
    Awaited,
    Confirmed,
}

/// One controller. All that it must not lose is in the store.
pub struct Controller {
    bootstrap_config: Founding,
    seed: u64,
    /// Why the nodes at hand cannot form a cluster.
    bootstrap_error: Option<Unfit>,
    now: Instant,
    /// Only beats from this moment on count.
    awake_since: Instant,
    reviewed_at: Instant,
    review_at: Instant,
    map_quorum: Mandate,
    /// The latest version that may have dropped a member.
    last_drop: Version,
    store: Ledger,
    timeline: Timeline,
    nodes: Roster,
    is_map_unannounced: bool,
    detector: Detector,
    prober: Inquiry,
    timers: Timers,
    plan_timer: Agenda,
    admin_requests: Orders,
    change_logger: Story,
    is_store_writable: bool,
    outputs: VecDeque<Output>,
}

impl Controller {
    /// A controller that has read nothing yet. `seed` must be random.
    pub fn new(bootstrap_config: Founding, seed: u64, now: Now) -> Self {
        Self {
            bootstrap_config,
            seed,
            bootstrap_error: None,
            now: now.instant,
            awake_since: now.instant,
            reviewed_at: now.instant,
            review_at: now.instant,
            map_quorum: Mandate::Awaited,
            last_drop: Version(0),
            store: Ledger::new(seed),
            timeline: Timeline::default(),
            nodes: Roster::default(),
            is_map_unannounced: false,
            detector: Detector::default(),
            prober: Inquiry::default(),
            timers: Timers::default(),
            plan_timer: Agenda::default(),
            admin_requests: Orders::default(),
            change_logger: Story::default(),
            is_store_writable: true,
            outputs: VecDeque::new(),
        }
    }

    /// A node has said something. A session begins with its first message.
    pub fn handle_message(&mut self, session: Session, message: FromNode, now: Now) {
        self.advance(now);
        match (message, self.nodes.node_of(session)) {
            (FromNode::Hello { node, profile }, _) => self.handle_hello(session, node, profile),
            (_, None) => self.outputs.push_back(Output::Close(session)),
            (FromNode::Heartbeat(heartbeat), Some(_)) => self.handle_heartbeat(session, heartbeat),
            (FromNode::Map(map), Some((node, _))) => self.handle_node_map(node, map),
            (FromNode::Stats(stats), Some((node, record))) => {
                record.record_stats(*stats, self.now);
                record.forget_past_incarnations(node, self.store.map().map(Arc::as_ref));
            }
        }
    }

    /// A node's connection has ended.
    pub fn handle_close(&mut self, session: Session, now: Now) {
        self.advance(now);
        self.nodes.close(session);
        self.review_at = self.now;
    }

    /// The store has replied.
    pub fn handle_store(&mut self, reply: StoreReply, now: Now) {
        self.advance(now);
        let (before, reasons) = (self.map().cloned(), self.store.resync_count());
        let finding = self.store.handle_reply(reply, self.now);
        self.catch_up_with_store(before.as_deref(), reasons);

        let (Finding::InSync(round) | Finding::Committed(round)) = finding else {
            return self.plan_timer.plan_at(self.now);
        };
        self.timeline.confirm_round(
            round,
            self.store.map().map(Arc::as_ref),
            &mut self.nodes,
            self.now,
        );
        self.admin_requests.confirm_round(round);
        if finding == Finding::Committed(round) {
            self.answer_admin_requests();
        }
        if self.admin_requests.any_ready() {
            self.plan_timer.plan_at(self.now);
        }
        self.announce_map();
    }

    /// An operator has asked for something. One [`Output::Reply`] will bear the ticket.
    pub fn handle_admin_request(&mut self, id: Ticket, request: Order, now: Now) {
        self.advance(now);
        if request == Order::Status {
            self.outputs.push_back(Output::Reply(id, Reply::Status(Box::new(self.status()))));
        } else {
            self.admin_requests.add(id, request, self.store.request_round(), self.now);
        }
    }

    /// Decides. Call it after each batch of events, and at the deadline.
    pub fn handle_turn(&mut self, now: Now) {
        self.advance(now);
        if self.review_at <= self.now {
            (self.reviewed_at, self.review_at) = (self.now, self.now + TICK);
            self.review_members();
            self.review_non_members();

            self.refuse_overdue_admin_requests();
        }
        self.request_maps();
        self.review_timeline(now);
        self.decide(now);
        self.outputs.extend(self.store.poll(self.now).map(Output::Store));
    }

    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// When to call [`Self::handle_turn`] if nothing happens.
    pub fn deadline(&self) -> Instant {
        let planning = self.may_plan().then(|| self.plan_timer.deadline());
        [self.store.deadline(), planning].into_iter().flatten().fold(self.review_at, Instant::min)
    }

    /// Its map, once it has one.
    pub fn map(&self) -> Option<&Arc<Map>> {
        self.store.map()
    }

    fn advance(&mut self, now: Now) {
        let gap = now.instant - self.now;
        self.now = now.instant;
        if gap >= STALL {
            probes::reach(Rare::ControllerResumedFromPause);
            warn!("this controller was stalled for {gap:.2?}: restarting its timers");
            self.reset_silence_timers();
        }
    }

    fn review_soon(&mut self) {
        let gap = REVIEW_GAP_PER_NODE * self.nodes.records.len() as u32;
        self.review_at = self.review_at.min(self.reviewed_at + gap);
    }

    fn reset_silence_timers(&mut self) {
        (self.awake_since, self.review_at) = (self.now, self.now);
        self.detector.restart();
        self.timers.restart();
    }

    fn handle_hello(&mut self, session: Session, node: NodeId, profile: Profile) {
        if let Err(reason) = profile.validate() {
            return self.reject(session, reason);
        }
        let former = self.nodes.register(session, node, profile, self.now);
        self.outputs.extend(former.map(Output::Close));
    }

    fn handle_heartbeat(&mut self, session: Session, heartbeat: Beat) {
        let Some((node, record)) = self.nodes.node_of(session) else { return };
        let round = self.store.request_round();
        let news = record.record_heartbeat(heartbeat, self.awake_since, self.now);
        if let Footing::Ahead(version) = record.map_relation(self.store.map().map(Arc::as_ref)) {
            self.timeline.record_claim(node, version, round);
        }
        self.answer_heartbeat(node);
        self.record_recoveries(node, &news.withdrawn);
        if news.death {
            self.review_at = self.now;
        } else if news.health {
            self.review_soon();
        }
        if news.lanes {
            self.plan_timer.plan_soon(self.batch_delay());
        }
    }

    /// A stall that has ended speaks of the network if neither end has missed a beat since it began.
    /// Once a pod is congested its beats are late too, and any recovery will do.
    fn record_recoveries(&mut self, reporter: NodeId, withdrawn: &[Suspicion]) {
        let Some(map) = self.store.map() else { return };
        for stall in withdrawn {
            let witness = |node| {
                let (member, record) = (map.members.get(&node)?, self.nodes.records.get(&node)?);
                let is_steady = record.is_heard(self.awake_since, self.now)
                    && stall.since - record.steady_since >= EARSHOT;
                (is_steady || self.detector.congestion.affects(member.pod)).then_some(member)
            };
            if let (Some(one), Some(other)) = (witness(reporter), witness(stall.peer)) {
                self.detector.congestion.record_recovery([one, other], self.now);
            }
        }
    }

    /// A node has shown the map that the store lacks.
    fn handle_node_map(&mut self, node: NodeId, shown: Arc<Map>) {
        let (before, reasons) = (self.map().cloned(), self.store.resync_count());
        if self.store.adopt(shown.clone()).is_err() {
            self.nodes.records.entry(node).and_modify(|record| record.is_forked = true);
            self.review_at = self.now;
            if shown.validate().is_ok() {
                self.timeline.record_rival(shown, self.now);
            }
        }
        self.catch_up_with_store(before.as_deref(), reasons);
    }

    /// Catches up with whatever the ledger has done since it had the map `before`, and `reasons`.
    fn catch_up_with_store(&mut self, before: Option<&Map>, reasons: u64) {
        if self.store.resync_count() != reasons {
            self.map_quorum = Mandate::Awaited;
            self.reset_silence_timers();
        }
        let Some(map) = self.store.map().cloned() else { return };
        if before.is_some_and(|before| before.version() == map.version()) {
            return;
        }
        let before = before.filter(|before| map.descends_from(before));
        let is_own = self.store.wrote_latest();
        match before {
            Some(before) => self.handle_map_change(before, &map),
            None => self.begin_timeline(&map, is_own),
        }
        self.detector.handle_new_map(before, &map, is_own, self.now);
        self.is_map_unannounced = true;
        self.plan_timer.note_new_map(self.now, self.batch_delay());
        self.review_at = self.now;
    }

    fn begin_timeline(&mut self, map: &Map, is_own: bool) {
        self.change_logger.begin(map, is_own, self.now);
        self.timers = Timers::new(map);
        self.last_drop = map.version();
        self.nodes.records.values_mut().for_each(roster::Contact::forget_timeline);
        if is_own {
            self.map_quorum = Mandate::Confirmed;
        }
    }

    fn handle_map_change(&mut self, old: &Map, new: &Map) {
        self.change_logger.log(old, new, |node| self.detector.liveness(node), self.now);
        for (&node, record) in &mut self.nodes.records {
            record.forget_past_incarnations(node, Some(new));
        }
        let skipped = !new.history.between(old.version()).is_empty();
        if skipped || old.members.keys().any(|node| !new.members.contains_key(node)) {
            self.last_drop = new.version();
        }
    }

    fn review_members(&mut self) {
        let Some(map) = self.store.map() else { return self.plan_timer.plan_at(self.now) };
        let evidence = Evidence::gather(map, &self.nodes, self.awake_since, self.now);
        match self.detector.assess(&evidence) {
            Shift::Major => self.plan_timer.plan_at(self.now),
            Shift::Minor => self.plan_timer.plan_soon(self.batch_delay()),
            Shift::None => {}
        }
        if self.detector.quorum().has_majority(map.code)
            && self.store.is_in_sync()
            && self.timeline.is_unchallenged()
        {
            self.map_quorum = Mandate::Confirmed;
        }
        for Probe { prober, peer } in self.prober.due_probes(&evidence, &self.detector) {
            let session = self.nodes.session(prober);
            self.outputs.extend(session.map(|it| Output::Send(it, ToNode::Probe(peer))));
        }
    }

    /// Brings back the nodes that have gone a way which the store has lost.
    fn review_timeline(&mut self, now: Now) {
        let Some(map) = self.store.map().filter(|_| self.store.can_swap()) else { return };
        let version_after = |latest| self.store.jump_from(latest, now);
        if let Some(next) = self.timeline.reconcile(map, &self.nodes, version_after, self.now) {
            self.outputs.push_back(Output::Store(self.store.overwrite(next, self.now)));
        }
    }

    fn reject(&mut self, session: Session, reason: String) {
        warn!("turned a node away: {reason}");
        self.nodes.close(session);
        self.outputs.push_back(Output::Send(session, ToNode::Rejected(reason)));
        self.outputs.push_back(Output::Close(session));
    }
}
