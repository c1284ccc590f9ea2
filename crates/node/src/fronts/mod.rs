//! Spreads the clients of a hot key over other nodes, its slot's *fronts* (journal/3000).
//!
//! ```text
//! client --+
//! client --+--> front --- one batch for all equal reads ---> owner
//! client --+
//! ```
//!
//! A front keeps no value, and forwards only reads. So nothing here decides an answer, but for two rules: a read shares
//! only a batch that has yet to leave ([`batches`]), and it overtakes no request that its connection was redirected for.
//!
//! - This module knows which slots have fronts, and so where a client should be.
//! - [`heat`] is the owner's view of the need, by which it asks the controllers for fronts.
//! - [`direct`] chooses the clients that stay with the owner.
//! - [`batches`] holds what a front has forwarded.
//! - `steering.rs` and `forwarded.rs` of `clients/pipeline` are one connection's part, and `clients/forwarding.rs` carries
//!   the messages.

mod batches;
mod direct;
mod heat;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use client_guard::Fingerprint;
use cluster::{
    ClientHost, ClusterMap, FrontsChange, HashSlot, HotKey, MonoTime, NodeId, SlotFronts,
};
use commands::Forwardable;
use rustc_hash::FxHashSet;

pub use self::batches::{BatchAnswer, BatchId, Batches, NewBatch};
use self::direct::DirectClients;
pub use self::heat::{Heat, SlotLoad};

/// A former front forwards for this long, since a client may refresh its map only now and then.
const LINGER: Duration = Duration::from_secs(90);
/// A front sends no client on until every node can be expected to have its map.
const SETTLING_TIME: Duration = Duration::from_millis(300);
/// A slot's fronts together send its owner one packet in this time. Each costs that node about 15 µs.
const PACKET_INTERVAL: Duration = Duration::from_micros(100);
/// A connection's other requests wait behind its batch, so many fronts send more than that.
const MAX_SEND_INTERVAL: Duration = Duration::from_millis(4);

#[derive(Default)]
pub struct Fronts {
    /// The slots with fronts that this node owns, fronts, or has lately fronted.
    slots: BTreeMap<HashSlot, SlotState>,
    pub heat: Heat,
    pub batches: Batches,
    /// The clients that have been sent from this front to another since the last tick.
    passed_on: FxHashSet<ClientHost>,
    /// Whether there is something to tell before the next tick.
    has_news: bool,
}

struct SlotState {
    owner: NodeId,
    /// `None` once the slot has no fronts.
    view: Option<SlotFronts>,
    role: Role,
    /// When the fronts last changed.
    changed_at: MonoTime,
    /// What this node has answered since its last report.
    load: SlotLoad,
    direct: DirectClients,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Owner,
    Front,
    FormerFront { until: MonoTime },
}

/// What a front tells the owner of a slot in each tick.
pub struct FrontReport {
    pub owner: NodeId,
    pub slot: HashSlot,
    pub load: SlotLoad,
}

impl Fronts {
    /// Whether any request may have to be forwarded or steered.
    #[inline]
    pub fn is_active(&self) -> bool {
        !self.slots.is_empty()
    }

    /// Whether a turn has anything to do.
    #[inline]
    pub fn has_work(&self) -> bool {
        self.has_news || !self.batches.is_empty()
    }

    pub fn handle_map(&mut self, map: &ClusterMap, local: NodeId, now: MonoTime) {
        let mut views = BTreeMap::from_iter(map.fronts().into_iter().map(|it| (it.slot, it)));
        for view in views.values().filter(|it| (it.owner == local) || it.fronts.contains(&local)) {
            self.slots.entry(view.slot).or_insert_with(|| SlotState {
                owner: view.owner,
                view: None,
                role: Role::Owner,
                changed_at: now,
                load: SlotLoad::default(),
                direct: DirectClients::default(),
            });
        }
        self.slots.retain(|slot, state| {
            let view = views.remove(slot);
            if view.as_ref().map(|it| &it.fronts) != state.view.as_ref().map(|it| &it.fronts) {
                state.changed_at = now;
                self.has_news = true;
            }
            state.owner = map.owner(map.lane_of(*slot)).node;
            state
                .direct
                .handle_map(view.as_ref().map_or(&BTreeSet::new(), |it| &it.direct_groups), now);
            state.view = view;
            state.role = match (&state.view, state.role) {
                (Some(view), _) if view.owner == local => Role::Owner,
                (Some(view), _) if view.fronts.contains(&local) => Role::Front,
                (_, Role::Front) => Role::FormerFront { until: now + LINGER },
                (_, former @ Role::FormerFront { .. }) => former,
                (_, Role::Owner) => return false,
            };
            true
        });
        self.heat.handle_map(map, local, now);
    }

    /// This node is no member, and could send no batch. It forwards nothing until a map names it again.
    pub fn reset(&mut self) {
        self.slots.clear();
        self.batches.give_up(|_| true);
    }

    /// Forgets the slots that this node no longer forwards.
    pub fn tick(&mut self, now: MonoTime) {
        self.passed_on.clear();
        self.slots.retain(|_, it| !matches!(it.role, Role::FormerFront { until } if until <= now));
    }

    /// Whether this node owns a slot that has fronts.
    pub fn owns_any(&self) -> bool {
        self.slots.values().any(|it| it.role == Role::Owner)
    }

    /// The slots whose requests this node forwards.
    pub fn forwarded_slots(&self) -> impl Iterator<Item = HashSlot> {
        self.slots.iter().filter(|(_, it)| it.role != Role::Owner).map(|(slot, _)| *slot)
    }

    pub fn forwards(&self, slot: HashSlot) -> bool {
        self.slots.get(&slot).is_some_and(|it| it.role != Role::Owner)
    }

    pub fn has(&self, slot: HashSlot) -> bool {
        self.slots.contains_key(&slot)
    }

    /// The node to which the client of this request should move, if it may be sent there. This node can serve it too,
    /// so the two may disagree without harm.
    pub fn better_node(
        &self,
        request: &Forwardable,
        (host, local): (ClientHost, NodeId),
        now: MonoTime,
    ) -> Option<NodeId> {
        let state = &self.slots[&request.slot];
        let node = state.view.as_ref().map_or(state.owner, |view| view.node_for(host));
        let is_settled = now - state.changed_at >= SETTLING_TIME;
        let may_send = match state.role {
            // A front would send a client that writes straight back.
            Role::Owner => {
                self.heat.has_heard(request.slot, node, now) && !state.direct.has_need(host, now)
            }
            // The owner may see the client under another address, and would send it back.
            Role::Front => is_settled && (node != state.owner),
            Role::FormerFront { .. } => is_settled,
        };
        (may_send && (node != local)).then_some(node)
    }

    /// Whether a client is worth a redirection for this request's sake. If so, it must be redirected.
    pub fn begin_steering(&mut self, request: &Forwardable, host: ClientHost) -> bool {
        match self.slots[&request.slot].role {
            // The clients of the slot's other keys follow when they refresh their maps.
            Role::Owner => self.heat.is_crowded(request.slot, request.key),
            // So may two fronts.
            Role::Front => self.passed_on.insert(host),
            Role::FormerFront { .. } => true,
        }
    }

    /// A client has sent this node what only the owner can run. See [`DirectClients::handle_redirection`].
    pub fn handle_redirection(
        &mut self,
        (slot, host): (HashSlot, ClientHost),
        request: Option<Fingerprint>,
        now: MonoTime,
    ) -> Option<MonoTime> {
        let state =
            self.slots.get_mut(&slot).filter(|it| it.view.is_some() && (it.role != Role::Owner))?;
        let until = state.direct.handle_redirection(host, request, now);
        self.has_news |= until.is_some() && request.is_some();
        until
    }

    /// This node has run a request that no front would forward.
    pub fn handle_direct_request(&mut self, slot: HashSlot, host: ClientHost, now: MonoTime) {
        if let Some(state) = self.slots.get_mut(&slot) {
            state.direct.handle_need(host, now);
        }
    }

    /// This node has answered a client's request for the slot, with so many bytes.
    pub fn record_answer(&mut self, slot: HashSlot, reply_bytes: usize) {
        if let Some(state) = self.slots.get_mut(&slot) {
            state.load.add(SlotLoad { requests: 1, reply_bytes: reply_bytes as u64 });
        }
    }

    /// Adds the fronts to a report of this node's busiest keys. It has seen only the shared requests of a slot's busiest.
    pub fn add_to_report(&self, keys: &mut [HotKey]) {
        for view in self.slots.values().flat_map(|it| &it.view) {
            if let Some(key) = keys.iter_mut().find(|key| key.slot == view.slot) {
                key.requests_per_s = key.requests_per_s.max(self.heat.requests_per_s(view.slot));
                key.fronts = view.fronts.len() as u64;
            }
        }
    }

    /// How long this front waits between two packets to an owner.
    pub fn send_interval(&self) -> Duration {
        let views = self.slots.values().filter(|it| it.role == Role::Front).flat_map(|it| &it.view);
        let most_fronts = views.map(|view| view.fronts.len() as u32).max().unwrap_or(1);
        MAX_SEND_INTERVAL.min(PACKET_INTERVAL * most_fronts)
    }

    /// What to tell the owners and the controllers, if it is a tick or there is news.
    pub fn poll_news(
        &mut self,
        is_tick: bool,
        now: MonoTime,
    ) -> (Vec<FrontReport>, Vec<FrontsChange>) {
        let (mut reports, mut changes) = (Vec::new(), Vec::new());
        if !std::mem::take(&mut self.has_news) && !is_tick {
            return (reports, changes);
        }
        for (&slot, state) in &mut self.slots {
            let load = std::mem::take(&mut state.load);
            match state.role {
                Role::Owner => {
                    self.heat.record_load(slot, load);
                    let groups = state.direct.poll_released(now);
                    changes.extend(
                        (!groups.is_empty()).then_some(FrontsChange::Release(slot, groups)),
                    );
                }
                Role::Front => reports.push(FrontReport { owner: state.owner, slot, load }),
                Role::FormerFront { .. } => {}
            }
            let groups = state.direct.poll_wanted(now);
            changes.extend((!groups.is_empty()).then_some(FrontsChange::KeepDirect(slot, groups)));
        }
        (reports, changes)
    }
}
