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
    Sought,
    Given,
}

/// One controller. All that it must not lose is in the store.
pub struct Controller {
    founding: Founding,
    seed: u64,
    /// Why the nodes at hand cannot form a cluster.
    unfit: Option<Unfit>,
    now: Instant,
    /// Only beats from this moment on count.
    awake_since: Instant,
    reviewed_at: Instant,
    review_at: Instant,
    mandate: Mandate,
    /// The latest version that may have dropped a member.
    last_drop: Version,
    ledger: Ledger,
    timeline: Timeline,
    roster: Roster,
    is_map_unannounced: bool,
    detector: Detector,
    inquiry: Inquiry,
    timers: Timers,
    agenda: Agenda,
    orders: Orders,
    story: Story,
    is_store_writable: bool,
    outputs: VecDeque<Output>,
}

impl Controller {
    /// A controller that has read nothing yet. `seed` must be random.
    pub fn new(founding: Founding, seed: u64, now: Now) -> Self {
        Self {
            founding,
            seed,
            unfit: None,
            now: now.instant,
            awake_since: now.instant,
            reviewed_at: now.instant,
            review_at: now.instant,
            mandate: Mandate::Sought,
            last_drop: Version(0),
            ledger: Ledger::new(seed),
            timeline: Timeline::default(),
            roster: Roster::default(),
            is_map_unannounced: false,
            detector: Detector::default(),
            inquiry: Inquiry::default(),
            timers: Timers::default(),
            agenda: Agenda::default(),
            orders: Orders::default(),
            story: Story::default(),
            is_store_writable: true,
            outputs: VecDeque::new(),
        }
    }

    /// A node has said something. A session begins with its first message.
    pub fn handle_message(&mut self, session: Session, message: FromNode, now: Now) {
        self.advance(now);
        match (message, self.roster.caller(session)) {
            (FromNode::Hello { node, profile }, _) => self.handle_hello(session, node, profile),
            (_, None) => self.outputs.push_back(Output::Close(session)),
            (FromNode::Beat(beat), Some(_)) => self.handle_beat(session, beat),
            (FromNode::Map(map), Some((node, _))) => self.handle_shown(node, map),
            (FromNode::Vitals(vitals), Some((node, contact))) => {
                contact.note_vitals(*vitals, self.now);
                contact.forget_past_tenures(node, self.ledger.map().map(Arc::as_ref));
            }
        }
    }

    /// A node's connection has ended.
    pub fn handle_close(&mut self, session: Session, now: Now) {
        self.advance(now);
        self.roster.close(session);
        self.review_at = self.now;
    }

    /// The store has replied.
    pub fn handle_store(&mut self, reply: StoreReply, now: Now) {
        self.advance(now);
        let (before, doubts) = (self.map().cloned(), self.ledger.doubts());
        let finding = self.ledger.handle_reply(reply, self.now);
        self.follow(before.as_deref(), doubts);

        let (Finding::Agreed(round) | Finding::Committed(round)) = finding else {
            return self.agenda.plan_at(self.now);
        };
        self.timeline.check(round, self.ledger.map().map(Arc::as_ref), &mut self.roster, self.now);
        self.orders.check(round);
        if finding == Finding::Committed(round) {
            self.answer_orders();
        }
        if self.orders.any_ready() {
            self.agenda.plan_at(self.now);
        }
        self.announce_map();
    }

    /// An operator has asked for something. One [`Output::Reply`] will bear the ticket.
    pub fn handle_order(&mut self, ticket: Ticket, order: Order, now: Now) {
        self.advance(now);
        if order == Order::Status {
            self.outputs.push_back(Output::Reply(ticket, Reply::Status(Box::new(self.status()))));
        } else {
            self.orders.add(ticket, order, self.ledger.request_round(), self.now);
        }
    }

    /// Decides. Call it after each batch of events, and at the deadline.
    pub fn handle_turn(&mut self, now: Now) {
        self.advance(now);
        if self.review_at <= self.now {
            (self.reviewed_at, self.review_at) = (self.now, self.now + TICK);
            self.review_members();
            self.review_callers();

            self.refuse_overdue_orders();
        }
        self.ask_for_maps();
        self.review_timeline(now);
        self.decide(now);
        self.outputs.extend(self.ledger.poll(self.now).map(Output::Store));
    }

    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// When to call [`Self::handle_turn`] if nothing happens.
    pub fn deadline(&self) -> Instant {
        let planning = self.may_plan().then(|| self.agenda.deadline());
        [self.ledger.deadline(), planning].into_iter().flatten().fold(self.review_at, Instant::min)
    }

    /// Its map, once it has one.
    pub fn map(&self) -> Option<&Arc<Map>> {
        self.ledger.map()
    }

    fn advance(&mut self, now: Now) {
        let gap = now.instant - self.now;
        self.now = now.instant;
        if gap >= STALL {
            probes::reach(Rare::ControllerStalled);
            warn!("this controller was stalled for {gap:.2?}: restarting its timers");
            self.listen_afresh();
        }
    }

    fn review_soon(&mut self) {
        let gap = REVIEW_GAP_PER_NODE * self.roster.contacts.len() as u32;
        self.review_at = self.review_at.min(self.reviewed_at + gap);
    }

    fn listen_afresh(&mut self) {
        (self.awake_since, self.review_at) = (self.now, self.now);
        self.detector.restart();
        self.timers.restart();
    }

    fn handle_hello(&mut self, session: Session, node: NodeId, profile: Profile) {
        if let Err(reason) = profile.validate() {
            return self.reject(session, reason);
        }
        let former = self.roster.greet(session, node, profile, self.now);
        self.outputs.extend(former.map(Output::Close));
    }

    fn handle_beat(&mut self, session: Session, beat: Beat) {
        let Some((node, contact)) = self.roster.caller(session) else { return };
        let round = self.ledger.request_round();
        let news = contact.note(beat, self.awake_since, self.now);
        if let Footing::Ahead(version) = contact.footing(self.ledger.map().map(Arc::as_ref)) {
            self.timeline.note_claim(node, version, round);
        }
        self.answer_beat(node);
        self.note_recoveries(node, &news.withdrawn);
        if news.of_death {
            self.review_at = self.now;
        } else if news.of_health {
            self.review_soon();
        }
        if news.of_lanes {
            self.agenda.plan_soon(self.pace());
        }
    }

    /// A stall that has ended speaks of the network if neither end has missed a beat since it began.
    /// Once a pod is congested its beats are late too, and any recovery will do.
    fn note_recoveries(&mut self, reporter: NodeId, withdrawn: &[Suspicion]) {
        let Some(map) = self.ledger.map() else { return };
        for stall in withdrawn {
            let witness = |node| {
                let (member, contact) = (map.members.get(&node)?, self.roster.contacts.get(&node)?);
                let is_steady = contact.is_heard(self.awake_since, self.now)
                    && stall.since - contact.steady_since >= EARSHOT;
                (is_steady || self.detector.congestion.affects(member.pod)).then_some(member)
            };
            if let (Some(one), Some(other)) = (witness(reporter), witness(stall.peer)) {
                self.detector.congestion.note_recovery([one, other], self.now);
            }
        }
    }

    /// A node has shown the map that the store lacks.
    fn handle_shown(&mut self, node: NodeId, shown: Arc<Map>) {
        let (before, doubts) = (self.map().cloned(), self.ledger.doubts());
        if self.ledger.adopt(shown.clone()).is_err() {
            self.roster.contacts.entry(node).and_modify(|contact| contact.is_forked = true);
            self.review_at = self.now;
            if shown.validate().is_ok() {
                self.timeline.note_rival(shown, self.now);
            }
        }
        self.follow(before.as_deref(), doubts);
    }

    /// Catches up with whatever the ledger has done since it had the map `before`, and `doubts`.
    fn follow(&mut self, before: Option<&Map>, doubts: u64) {
        if self.ledger.doubts() != doubts {
            self.mandate = Mandate::Sought;
            self.listen_afresh();
        }
        let Some(map) = self.ledger.map().cloned() else { return };
        if before.is_some_and(|before| before.version() == map.version()) {
            return;
        }
        let before = before.filter(|before| map.descends_from(before));
        let is_own = self.ledger.wrote_latest();
        match before {
            Some(before) => self.follow_step(before, &map),
            None => self.begin_timeline(&map, is_own),
        }
        self.detector.follow(before, &map, is_own, self.now);
        self.is_map_unannounced = true;
        self.agenda.note_new_map(self.now, self.pace());
        self.review_at = self.now;
    }

    fn begin_timeline(&mut self, map: &Map, is_own: bool) {
        self.story.begin(map, is_own, self.now);
        self.timers = Timers::new(map);
        self.last_drop = map.version();
        self.roster.contacts.values_mut().for_each(roster::Contact::forget_timeline);
        if is_own {
            self.mandate = Mandate::Given;
        }
    }

    fn follow_step(&mut self, old: &Map, new: &Map) {
        self.story.tell(old, new, |node| self.detector.standing(node), self.now);
        for (&node, contact) in &mut self.roster.contacts {
            contact.forget_past_tenures(node, Some(new));
        }
        let skipped = !new.history.between(old.version()).is_empty();
        if skipped || old.members.keys().any(|node| !new.members.contains_key(node)) {
            self.last_drop = new.version();
        }
    }

    fn review_members(&mut self) {
        let Some(map) = self.ledger.map() else { return self.agenda.plan_at(self.now) };
        let evidence = Evidence::gather(map, &self.roster, self.awake_since, self.now);
        match self.detector.assess(&evidence) {
            Shift::Grave => self.agenda.plan_at(self.now),
            Shift::Slight => self.agenda.plan_soon(self.pace()),
            Shift::None => {}
        }
        if self.detector.census().has_majority(map.code)
            && self.ledger.is_agreed()
            && self.timeline.is_unchallenged()
        {
            self.mandate = Mandate::Given;
        }
        for Probe { prober, peer } in self.inquiry.probes(&evidence, &self.detector) {
            let session = self.roster.session(prober);
            self.outputs.extend(session.map(|it| Output::Send(it, ToNode::Probe(peer))));
        }
    }

    /// Brings back the nodes that have gone a way which the store has lost.
    fn review_timeline(&mut self, now: Now) {
        let Some(map) = self.ledger.map().filter(|_| self.ledger.can_swap()) else { return };
        let version_after = |latest| self.ledger.jump_from(latest, now);
        if let Some(next) = self.timeline.reconcile(map, &self.roster, version_after, self.now) {
            self.outputs.push_back(Output::Store(self.ledger.overwrite(next, self.now)));
        }
    }

    fn reject(&mut self, session: Session, reason: String) {
        warn!("turned a node away: {reason}");
        self.roster.close(session);
        self.outputs.push_back(Output::Send(session, ToNode::Rejected(reason)));
        self.outputs.push_back(Output::Close(session));
    }
}
