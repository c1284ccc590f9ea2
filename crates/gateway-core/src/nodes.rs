//! What one thread knows of the cluster: who owns each slot, and the links to those nodes.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cluster::{HashSlot, MonoTime};
use futures_util::future::select_ok;
use rustc_hash::FxHashMap;

use crate::Gateway;
use crate::clock::Clock;
use crate::deliveries::Deliveries;
use crate::frames;
use crate::link::{Identity, Link, LinkFailure, LinkFile, LinkPlan, LinkUse, Replies};
use crate::overload::{BUSY_QUESTION_INTERVAL, Overload};
use crate::process::{Pauses, Stop};
use crate::random::RandomNumbers;
use crate::shared_question::SharedQuestion;
use crate::shared_reads::SharedReads;
use crate::silent_nodes::{QUESTION_INTERVAL, SilentNodes, Verdict};
use crate::socket::SocketTable;
use crate::tasks::Spawner;
use crate::tickets::{Corrections, TicketClock};

pub const NO_NODE: &str = "CLUSTERDOWN the gateway cannot reach the cluster; nothing was changed";

/// A node holds a request in a failover, or for a lock, and so all that follow it on its link. After this long,
/// other clients' requests take another link.
pub const HELD_LINK_TIME: Duration = Duration::from_millis(10);
const MAX_LINKS_PER_NODE: usize = 32;
const SPARE_REVIEW_INTERVAL: Duration = Duration::from_secs(10);
/// A node that is silent for this long may have been replaced, so the map is read again.
const SUSPICIOUS_SILENCE: Duration = Duration::from_millis(100);
/// A node that has given its slots away answers what it was sent well within this.
const FORMER_OWNERS_SILENCE: Duration = Duration::from_millis(300);
/// The least time between two readings of the map, and that for a mere suspicion.
const REFRESH_INTERVAL: Duration = Duration::from_millis(20);
const SUSPICIOUS_REFRESH_INTERVAL: Duration = Duration::from_millis(250);
/// A node that takes longer over a question that any could answer is passed over. It delays its answer to a wrong
/// password by half a second.
const ANY_NODE_TIMEOUT: Duration = Duration::from_secs(1);
/// How many nodes are asked such a question, besides those that the gateway was started with.
const ASKED_NODES: usize = 3;
/// A login counts as checked for this long, so a password that is withdrawn works for that much longer.
const LOGIN_LIFETIME: Duration = Duration::from_secs(1);

/// How often a gateway that writes asks for the time.
const CLOCK_INTERVAL: Duration = Duration::from_secs(60);

pub const ASK_VERSION: &[&str] = &["STRIPEWELL", "GATEWAY", "VERSION"];
const ASK_BUSY: &[&str] = &["STRIPEWELL", "GATEWAY", "BUSY"];
const ASK_TIME: &[&str] = &["STRIPEWELL", "GATEWAY", "TICKETS"];

/// A node's address for clients.
pub type Address = Rc<str>;

pub struct Nodes {
    pub gateway: Arc<Gateway>,
    pub clock: Clock,
    pub spawner: Spawner,
    pub sockets: Rc<SocketTable>,
    pub random: RandomNumbers,
    pub pauses: Rc<Pauses>,
    pub stop: Stop,
    pub overload: Overload,
    pub roster: crate::roster::Roster,
    pub ticket_clock: TicketClock,
    pub shared_reads: SharedReads,
    owners: RefCell<Vec<Option<Address>>>,
    /// The nodes that had slots when the map was last read.
    masters: RefCell<Vec<Address>>,
    /// Rises whenever a slot is seen to have another owner.
    moves: Cell<u64>,
    /// When the last reading of the map began that has ended.
    refreshed_at: Cell<Option<MonoTime>>,
    /// When a node was last asked whether the map has changed.
    checked_at: Cell<Option<MonoTime>>,
    /// The version of the map that `owners` shows, if a node has named it.
    map_version: Cell<Option<i64>>,
    reading: SharedQuestion,
    silent_nodes: SilentNodes,
    deliveries: RefCell<FxHashMap<Address, Weak<Deliveries>>>,
    pools: RefCell<BTreeMap<Identity, Rc<LinkPool>>>,
    /// The login with which the gateway's last question was answered.
    asking_pool: RefCell<Weak<LinkPool>>,
    /// When a node last refused a link that had no password.
    needed_password_at: Cell<Option<MonoTime>>,
    turn: Cell<usize>,
}

/// The shared links of one identity.
pub struct LinkPool {
    pub identity: Identity,
    links: RefCell<FxHashMap<Address, Vec<Rc<Link>>>>,
    /// For some nodes, idle links that are not shared.
    spares: RefCell<FxHashMap<Address, Vec<Rc<Link>>>>,
    /// The links for the gateway's own questions. Their answers hold for all users, so they carry no client's request.
    question_links: RefCell<FxHashMap<Address, Rc<Link>>>,
    /// Whether the identity's user takes any password, as of the last check that could tell.
    is_open_user: Cell<Option<bool>>,
    /// When the identity was last tried on a new link, and with what outcome.
    last_check: RefCell<Option<(MonoTime, Result<(), LinkFailure>)>>,
    check: SharedQuestion,
    corrections: Corrections,
}

impl LinkPool {
    /// The outcome for a client that began to log in at `since`, if the last check will do for it.
    fn login_outcome(&self, since: MonoTime) -> Option<Result<(), LinkFailure>> {
        let (at, outcome) = self.last_check.borrow().clone()?;
        let lifetime = if outcome.is_ok() { LOGIN_LIFETIME } else { Duration::ZERO };
        (since < at + lifetime).then_some(outcome)
    }

    /// Whether the identity's user takes any password, or no node has said.
    pub fn may_be_open_user(&self) -> bool {
        self.is_open_user.get().unwrap_or(true)
    }

    /// Takes back what [`Nodes::unshared_link`] has given, once all its requests have been answered.
    pub fn keep_spare(&self, address: &Address, link: Rc<Link>) {
        if link.is_usable() {
            self.spares.borrow_mut().entry(address.clone()).or_default().push(link);
        }
    }
}

impl Nodes {
    pub fn start(gateway: Arc<Gateway>, seed: [u8; 16], now: MonoTime) -> Rc<Self> {
        let random = RandomNumbers::new(seed);
        let nodes = Rc::new(Self {
            roster: crate::roster::Roster::new(gateway.surveys.clone()),
            gateway,
            clock: Clock::new(now),
            spawner: Spawner::default(),
            sockets: Rc::default(),
            pauses: Pauses::new(now).into(),
            stop: Stop::default(),
            overload: Overload::default(),
            ticket_clock: TicketClock::default(),
            shared_reads: SharedReads::default(),
            checked_at: Cell::new(None),
            map_version: Cell::new(None),
            owners: RefCell::new(vec![None; HashSlot::COUNT.into()]),
            masters: RefCell::default(),
            moves: Cell::default(),
            refreshed_at: Cell::default(),
            reading: SharedQuestion::default(),
            silent_nodes: SilentNodes::default(),
            deliveries: RefCell::default(),
            pools: RefCell::default(),
            asking_pool: RefCell::default(),
            needed_password_at: Cell::default(),
            turn: Cell::new(random.draw() as u32 as usize),
            random,
        });
        let own = nodes.clone();
        nodes.spawner.spawn(async move {
            let surveys =
                own.overload.watch(&own.sockets, &own.gateway.outrunning_clients, &own.clock);
            let (pauses, reads) = (own.pauses.watch(&own.clock), own.shared_reads.run(&own));
            tokio::join!(biased; pauses, own.close_idle_spares(), reads, surveys);
        });
        nodes
    }

    pub fn owner(&self, slot: HashSlot) -> Option<Address> {
        self.owners.borrow()[usize::from(slot.0)].clone()
    }

    pub fn handle_move(&self, slot: HashSlot, owner: Address) {
        // A script that names no key is redirected though nothing has moved.
        if self.owners.borrow_mut()[usize::from(slot.0)].replace(owner.clone()) != Some(owner) {
            self.map_version.set(None);
            self.moves.update(|moves| moves + 1);
        }
    }

    /// Whether the map has shown `node` as an owner.
    pub fn is_known(&self, node: &Address) -> bool {
        self.masters.borrow().binary_search(node).is_ok()
    }

    /// Whether a node's reply to [`ASK_VERSION`] names the map that this thread has.
    pub fn has_map_of(&self, version: &[u8]) -> bool {
        self.map_version.get().is_some_and(|it| frames::parse(version).as_integer() == Some(it))
    }

    pub fn moves(&self) -> u64 {
        self.moves.get()
    }

    pub fn masters(&self) -> Vec<Address> {
        self.masters.borrow().clone()
    }

    /// The record of the messages that this `process` of `node` has answered.
    pub fn deliveries_of(&self, node: &Address, process: Bytes) -> Rc<Deliveries> {
        let mut all = self.deliveries.borrow_mut();
        let known = all.get(node).and_then(Weak::upgrade).filter(|it| it.process == process);
        known.unwrap_or_else(|| {
            let deliveries = Rc::new(Deliveries::new(node.clone(), process));
            all.retain(|_, it| it.strong_count() > 0);
            all.insert(node.clone(), Rc::downgrade(&deliveries));
            deliveries
        })
    }

    /// Another node at each call, for a request that any can answer.
    pub fn any_node(&self) -> Address {
        let (masters, turn) = (self.masters.borrow(), self.turn.replace(self.turn.get() + 1));
        let seeds = &self.gateway.settings.seeds;
        if masters.is_empty() {
            seeds[turn % seeds.len()].as_str().into()
        } else {
            masters[turn % masters.len()].clone()
        }
    }

    /// The links of `identity`, once a node has accepted it. Otherwise, the error for the client.
    pub async fn log_in(self: &Rc<Self>, identity: Identity) -> Result<Rc<LinkPool>, LinkFailure> {
        let pool = self.pool_of(identity);
        let since = self.clock.now();
        loop {
            if let Some(outcome) = pool.login_outcome(since) {
                break outcome?;
            }
            if let Some(_asking) = pool.check.ask_or_wait().await {
                let outcome = self.check_login(&pool).await;
                pool.last_check.replace(Some((self.clock.now(), outcome)));
            }
        }
        if self.masters.borrow().is_empty() {
            self.refresh(&pool).await;
        }
        Ok(pool)
    }

    /// An open link stays logged in whatever becomes of its password, so this takes a new one.
    async fn check_login(self: &Rc<Self>, pool: &Rc<LinkPool>) -> Result<(), LinkFailure> {
        let open = |address: &Address| self.open_link(address, pool, LinkUse::Own);
        let replies = self.ask_any(&[&["STRIPEWELL", "GATEWAY", "NOPASS"]], open).await?;
        let answer = frames::parse(&replies[0]).as_integer().map(|it| it == 1);
        pool.is_open_user.update(|known| answer.or(known));
        Ok(())
    }

    /// Whether the nodes need no password.
    pub async fn admits_anyone(self: &Rc<Self>) -> Result<bool, LinkFailure> {
        if self.needed_password_at.get().is_some_and(|at| self.clock.now() - at < LOGIN_LIFETIME) {
            return Ok(false);
        }
        match self.log_in(Identity::default()).await {
            Err(LinkFailure::LoginRefused(_)) => {
                self.needed_password_at.set(Some(self.clock.now()))
            }
            outcome => return outcome.map(|_| true),
        }
        Ok(false)
    }

    fn pool_of(&self, identity: Identity) -> Rc<LinkPool> {
        let mut pools = self.pools.borrow_mut();
        if !pools.contains_key(&identity) {
            let is_recent = |pool: &LinkPool| pool.login_outcome(self.clock.now()).is_some();
            pools.retain(|_, pool| Rc::strong_count(pool) > 1 || is_recent(pool));
        }
        let pool = pools.entry(identity).or_insert_with_key(|identity| {
            Rc::new(LinkPool {
                identity: identity.clone(),
                links: RefCell::default(),
                spares: RefCell::default(),
                question_links: RefCell::default(),
                is_open_user: Cell::default(),
                last_check: RefCell::default(),
                check: SharedQuestion::default(),
                corrections: Corrections::default(),
            })
        });
        pool.clone()
    }

    /// The first link to `address` that is not held up. Keeping to one lets more requests share each write.
    pub fn shared_link(self: &Rc<Self>, address: &Address, pool: &Rc<LinkPool>) -> Rc<Link> {
        let now = self.clock.now();
        let mut all_links = pool.links.borrow_mut();
        let links = all_links.entry(address.clone()).or_default();
        links.retain(|link| link.is_usable());
        let free = links.iter().find(|link| link.silence(now) < HELD_LINK_TIME);
        let least_held = || {
            links
                .iter()
                .min_by_key(|link| link.silence(now))
                .filter(|_| links.len() >= MAX_LINKS_PER_NODE)
        };
        match free.or_else(least_held).cloned() {
            Some(link) => link,
            None => links.push_mut(self.open_link(address, pool, LinkUse::Shared)).clone(),
        }
    }

    /// The link on which the gateway asks `address` what holds for all its clients.
    pub fn question_link(self: &Rc<Self>, address: &Address, pool: &Rc<LinkPool>) -> Rc<Link> {
        let (mut links, now) = (pool.question_links.borrow_mut(), self.clock.now());
        // After a cut, the kernel would send again on an old link only much later.
        let is_sound =
            |link: &&Rc<Link>| link.is_usable() && link.silence(now) < SUSPICIOUS_SILENCE;
        links.get(address).filter(is_sound).cloned().unwrap_or_else(|| {
            let link = self.open_link(address, pool, LinkUse::Own);
            links.insert(address.clone(), link.clone());
            link
        })
    }

    /// A link for a request that may take long. Give it back with [`LinkPool::keep_spare`].
    pub fn unshared_link(self: &Rc<Self>, address: &Address, pool: &Rc<LinkPool>) -> Rc<Link> {
        let spare = pool
            .spares
            .borrow_mut()
            .get_mut(address)
            .and_then(Vec::pop)
            .filter(|link| link.is_usable());
        spare.unwrap_or_else(|| self.open_clients_link(address, pool, LinkUse::Own))
    }

    /// Closes the links that a crowd has left behind. It never returns. If that were done at once, the crowd's next
    /// requests would wait for new connections, in a queue that their node cannot see.
    async fn close_idle_spares(&self) {
        loop {
            self.clock.sleep(SPARE_REVIEW_INTERVAL).await;
            for pool in self.pools.borrow().values() {
                pool.question_links.borrow_mut().retain(|_, link| link.is_usable());
                pool.spares
                    .borrow_mut()
                    .values_mut()
                    .for_each(|links| links.truncate(MAX_LINKS_PER_NODE));
            }
        }
    }

    /// A link that one client has asked for.
    pub fn open_clients_link(
        self: &Rc<Self>,
        address: &Address,
        pool: &Rc<LinkPool>,
        purpose: LinkUse,
    ) -> Rc<Link> {
        self.open_link_on(
            LinkFile::Clients(self.gateway.client_files.take_for_link()),
            address,
            pool,
            purpose,
        )
    }

    /// A link that is shared, or that the gateway needs for itself.
    pub fn open_link(
        self: &Rc<Self>,
        address: &Address,
        pool: &Rc<LinkPool>,
        purpose: LinkUse,
    ) -> Rc<Link> {
        self.open_link_on(LinkFile::Gateways, address, pool, purpose)
    }

    /// A request may rightly take any time. So the link gives up on a silent node only once the cluster has, or the node
    /// answers nothing else either.
    fn open_link_on(
        self: &Rc<Self>,
        file: LinkFile,
        address: &Address,
        pool: &Rc<LinkPool>,
        purpose: LinkUse,
    ) -> Rc<Link> {
        let (nodes, own_pool, node) = (Rc::downgrade(self), Rc::downgrade(pool), address.clone());
        // A node may go by another address in the map than the one that the gateway was started with.
        let is_seed = self.gateway.settings.seeds.iter().any(|seed| **seed == **address);
        let patience = if is_seed { ANY_NODE_TIMEOUT } else { FORMER_OWNERS_SILENCE };
        let (missed_at, is_shared) = (Cell::new(None), matches!(purpose, LinkUse::Shared));
        let on_silence = move |silence: Duration| {
            let (Some(nodes), Some(pool)) = (Weak::upgrade(&nodes), own_pool.upgrade()) else {
                return true;
            };
            if nodes.masters.borrow().is_empty() || silence < SUSPICIOUS_SILENCE {
                missed_at.set(None);
                return false;
            }
            if nodes.has_frozen(&node, &pool, silence) {
                return true;
            }
            if is_shared && nodes.overload.handle_silence(&node, silence, nodes.clock.now()) {
                nodes.ask_if_busy(&node, &pool);
            }
            // A blocked client's node is silent for as long as it waits, so the suspicion fades.
            nodes.check_in_background(&pool, SUSPICIOUS_REFRESH_INTERVAL.max(silence / 4));
            // Nor does that wait count against a node that has only just given its slots away.
            let since = missed_at.get().unwrap_or(nodes.clock.now());
            missed_at.set(Some(since).filter(|_| !nodes.is_known(&node)));
            missed_at.get().is_some_and(|since| nodes.clock.now() - since > FORMER_OWNERS_SILENCE)
                && silence > patience
        };
        Rc::new(Link::open(
            self,
            LinkPlan {
                address: address.clone(),
                identity: pool.identity.clone(),
                purpose,
                pauses: self.pauses.clone(),
                file,
                on_silence: Box::new(on_silence),
            },
        ))
    }

    /// A busy node can keep a shared link waiting for as long as a failover does. One of release 0.4.0 does not say which.
    fn ask_if_busy(self: &Rc<Self>, node: &Address, pool: &Rc<LinkPool>) {
        let (nodes, node, pool) = (self.clone(), node.clone(), pool.clone());
        self.spawner.spawn(async move {
            let link = nodes.question_link(&node, &pool);
            let outcome = nodes.clock.within(BUSY_QUESTION_INTERVAL, link.ask(ASK_BUSY)).await;
            if let Some(Replies { replies, failure: None }) = outcome {
                let is_busy = replies[0] == frames::integer(1);
                nodes.overload.handle_answer(&node, is_busy, nodes.clock.now());
            }
        });
    }

    fn has_frozen(self: &Rc<Self>, node: &Address, pool: &Rc<LinkPool>, silence: Duration) -> bool {
        let verdict = self.silent_nodes.judge(node, silence, self.clock.now());
        if verdict == Verdict::Ask {
            let (nodes, node, pool) = (self.clone(), node.clone(), pool.clone());
            self.spawner.spawn(async move {
                let link = nodes.question_link(&node, &pool);
                let outcome = nodes.clock.within(QUESTION_INTERVAL, link.ask(ASK_VERSION)).await;
                // A node that is full or stopping turns a new link away, and still serves its old ones.
                if outcome.is_some_and(|it| !matches!(it.failure, Some(LinkFailure::NotSent))) {
                    nodes.silent_nodes.handle_answer(&node);
                }
            });
        }
        verdict == Verdict::GiveUp
    }

    /// What to add to the time for a ticket at `node`. There is none until a node has told the time.
    pub fn ticket_offset_at(self: &Rc<Self>, node: &Address, pool: &Rc<LinkPool>) -> Option<u64> {
        self.check_in_background(pool, CLOCK_INTERVAL);
        self.ticket_clock.offset_at(node, &pool.corrections)
    }

    /// `node` has refused the number in a ticket of the `pool`'s user, and named one that it would take.
    pub fn handle_refused_number(&self, node: &Address, pool: &LinkPool, accepted: u64) {
        self.ticket_clock.handle_refusal(node, &pool.corrections, accepted, self.clock.now());
    }

    /// Reads the map, unless that is being done, or has been within `interval`.
    pub fn refresh_in_background(self: &Rc<Self>, pool: &Rc<LinkPool>, interval: Duration) {
        if !self.reading.is_open()
            && self.refreshed_at.get().is_none_or(|at| self.clock.now() - at >= interval)
        {
            let (nodes, pool, asked_at) = (self.clone(), pool.clone(), self.clock.now());
            self.spawner.spawn(async move { nodes.refresh_since(&pool, asked_at).await });
        }
    }

    /// The same, but first asks whether the map has changed at all. A large cluster's is hundreds of kilobytes, and a
    /// blocked client's node looks silent again and again.
    fn check_in_background(self: &Rc<Self>, pool: &Rc<LinkPool>, interval: Duration) {
        let (now, last_at) = (self.clock.now(), self.refreshed_at.get().max(self.checked_at.get()));
        if self.reading.is_open() || last_at.is_some_and(|at| now - at < interval) {
            return;
        }
        self.checked_at.set(Some(now));
        let (nodes, pool) = (self.clone(), pool.clone());
        self.spawner.spawn(async move {
            if !nodes.has_current_map(&pool).await {
                nodes.refresh_since(&pool, now).await;
            }
        });
    }

    async fn has_current_map(self: &Rc<Self>, pool: &Rc<LinkPool>) -> bool {
        if self.map_version.get().is_none() {
            return false;
        }
        let questions = [ASK_VERSION, ASK_TIME];
        let replies = self.ask_for_all(&questions, pool).await;
        let Ok([version, time]) = replies.as_deref() else { return false };
        let is_current = self.has_map_of(version);
        if is_current {
            self.handle_time(time);
        }
        is_current
    }

    fn handle_time(&self, reply: &[u8]) {
        let unix_us = frames::parse(reply).as_integer().and_then(|it| u64::try_from(it).ok());
        if let Some(unix_us) = unix_us {
            let now = self.clock.now();
            self.ticket_clock.handle_answer(unix_us, now);
            self.pools.borrow().values().for_each(|pool| pool.corrections.forget_old(now));
        }
    }

    /// Returns once a reading of the map has ended that began after this call. Many callers share one.
    pub async fn refresh(self: &Rc<Self>, pool: &Rc<LinkPool>) {
        self.refresh_since(pool, self.clock.now()).await;
    }

    async fn refresh_since(self: &Rc<Self>, pool: &Rc<LinkPool>, asked_at: MonoTime) {
        while self.refreshed_at.get() < Some(asked_at) {
            if let Some(_asking) = self.reading.ask_or_wait().await {
                self.read_map(pool).await;
            }
        }
    }

    async fn read_map(self: &Rc<Self>, pool: &Rc<LinkPool>) {
        if let Some(earliest) = self
            .refreshed_at
            .get()
            .map(|at| at + REFRESH_INTERVAL)
            .filter(|at| *at > self.clock.now())
        {
            self.clock.sleep_until(earliest).await;
        }
        let began = self.clock.now();
        // The version comes first, so that the slots are no older.
        let questions = [ASK_VERSION, &["CLUSTER", "SLOTS"], ASK_TIME];
        let replies = self.ask_for_all(&questions, pool).await;
        self.refreshed_at.set(Some(began));
        let Ok([version, slots, time]) = replies.as_deref() else { return };
        let Some(owners) = parse_owners(slots) else { return };
        self.handle_time(time);
        self.map_version.set(frames::parse(version).as_integer());
        let mut runs = owners.clone();
        runs.dedup();
        self.masters.replace(BTreeSet::from_iter(runs.into_iter().flatten()).into_iter().collect());
        if self.owners.replace(owners) != *self.owners.borrow() {
            self.moves.update(|moves| moves + 1);
        }
    }

    /// Asks what holds for all clients, with the login that last did that, or else the `asker`'s. A client outlives its
    /// password, and a refusal is slow. So if that login is refused, all the others are tried at once (journal/5056).
    async fn ask_for_all(
        self: &Rc<Self>,
        questions: &[&[&str]],
        asker: &Rc<LinkPool>,
    ) -> Result<Vec<Bytes>, LinkFailure> {
        let ask_as = async |pool: Rc<LinkPool>| {
            let replies = self.ask_any(questions, |it| self.question_link(it, &pool)).await?;
            self.asking_pool.replace(Rc::downgrade(&pool));
            Ok(replies)
        };
        let first = self.asking_pool.borrow().upgrade().unwrap_or_else(|| asker.clone());
        let outcome = ask_as(first.clone()).await;
        if !matches!(outcome, Err(LinkFailure::LoginRefused(_))) {
            return outcome;
        }
        let is_other = |pool: &&Rc<LinkPool>| {
            let was_accepted = matches!(*pool.last_check.borrow(), Some((_, Ok(()))));
            !Rc::ptr_eq(pool, &first) && (was_accepted || Rc::ptr_eq(pool, asker))
        };
        let others = Vec::from_iter(self.pools.borrow().values().filter(is_other).cloned());
        if others.is_empty() {
            return outcome;
        }
        Ok(select_ok(others.into_iter().map(|pool| Box::pin(ask_as(pool)))).await?.0)
    }

    /// Asks one node after another, until one answers or refuses the login. Nodes that are silent come last.
    async fn ask_any(
        &self,
        requests: &[&[&str]],
        link_to: impl Fn(&Address) -> Rc<Link>,
    ) -> Result<Vec<Bytes>, LinkFailure> {
        let known = self.masters.borrow().len().min(ASKED_NODES);
        let seeds = self.gateway.settings.seeds.iter().map(|seed| Address::from(seed.as_str()));
        let mut candidates = Vec::from_iter((0..known).map(|_| self.any_node()).chain(seeds));
        candidates.sort_by_cached_key(|address| self.is_silent(address));
        for address in candidates {
            let link = link_to(&address);
            match self.clock.within(ANY_NODE_TIMEOUT, link.ask_all(requests)).await {
                Some(Replies { replies, failure: None }) => return Ok(replies.into_vec()),
                Some(Replies { failure: Some(LinkFailure::LoginRefused(error)), .. })
                    if is_about_login(&error) =>
                {
                    return Err(LinkFailure::LoginRefused(error));
                }
                _ => {}
            }
        }
        Err(LinkFailure::NotSent)
    }

    fn is_silent(&self, address: &Address) -> bool {
        let (pools, now) = (self.pools.borrow(), self.clock.now());
        pools.values().any(|pool| {
            let (shared, for_questions) = (pool.links.borrow(), pool.question_links.borrow());
            let mut links =
                shared.get(address).into_iter().flatten().chain(for_questions.get(address));
            links.any(|link| link.silence(now) >= SUSPICIOUS_SILENCE)
        })
    }
}

/// Whether a node's refusal of a new link is one that every node would give. It may only be full.
pub fn is_about_login(error: &[u8]) -> bool {
    [&b"-NOAUTH"[..], b"-WRONGPASS", b"-ERR AUTH"].iter().any(|code| error.starts_with(code))
}

/// A node's address, from the parts that Redis gives. It writes IPv6 addresses without their brackets.
pub fn join_address(host: &str, port: impl std::fmt::Display) -> Address {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }.into()
}

/// The owner of each slot, from a reply to `CLUSTER SLOTS` that has some.
fn parse_owners(reply: &[u8]) -> Option<Vec<Option<Address>>> {
    let (reply, mut owners) = (frames::parse(reply), vec![None; HashSlot::COUNT.into()]);
    for range in reply.as_array().filter(|ranges| !ranges.is_empty())? {
        let [first, last, owner, ..] = range.as_array()? else { return None };
        let [host, port, ..] = owner.as_array()? else { return None };
        let owner = join_address(str::from_utf8(host.as_bytes()?).ok()?, port.as_integer()?);
        let [first, last] = [first, last].map(|slot| usize::try_from(slot.as_integer()?).ok());
        owners.get_mut(first?..=last?)?.fill(Some(owner));
    }
    Some(owners)
}

#[cfg(test)]
mod tests;
