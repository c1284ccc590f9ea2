//! How many fronts each slot of this node needs (journal/3001).

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::timeouts::HEARTBEAT_INTERVAL;
use cluster::{ClusterMap, FrontsChange, HashSlot, MonoTime, NodeId};
use commands::{Crowd, KeyHash, load_of};
use serde::{Deserialize, Serialize};

/// A saturated owner cannot tell how large its crowd is, so it begins with several fronts.
const FIRST_FRONTS: u16 = 8;
/// Each front waits longer between its packets the more there are.
const MAX_FRONTS: u16 = 128;
/// The load is judged over this long.
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// The fronts go once the load has stayed under one part in so many of a crowd's, for this long.
const COOL_DIVISOR: u64 = 4;
const COOLING_TIME: Duration = Duration::from_secs(10);
/// No client is sent to a front that has been silent for this long.
const FRONT_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(3);
const MAX_CROWDED_KEYS: usize = 8;

#[derive(Default)]
pub struct Heat {
    /// The load of the least crowd, in short reads. It is also what one front is meant to take.
    pub crowd_reads_per_s: u64,
    /// The slots that this node owns, and that have fronts in the map.
    slots: BTreeMap<HashSlot, SlotHeat>,
    /// When each front has last reported. One may do so before this node has the map that names it.
    heard_at: BTreeMap<(HashSlot, NodeId), MonoTime>,
    /// The latest keys that have had crowds here.
    crowds: Vec<Crowd>,
    asked_at: Option<MonoTime>,
}

/// What a node has answered for one slot.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SlotLoad {
    pub requests: u64,
    pub reply_bytes: u64,
}

struct SlotHeat {
    front_count: u16,
    /// What this node and the fronts have answered since the last review.
    load: SlotLoad,
    reviewed_at: MonoTime,
    /// The rate that the review found.
    requests_per_s: u64,
    warm_at: MonoTime,
}

impl Heat {
    pub fn handle_map(&mut self, map: &ClusterMap, local: NodeId, now: MonoTime) {
        let fronted = &map.settings.fronted_slots;
        let is_own = |slot: HashSlot| map.owner(map.lane_of(slot)).node == local;
        self.slots.retain(|slot, _| fronted.contains_key(slot) && is_own(*slot));
        for (&slot, fronted) in fronted.iter().filter(|(slot, _)| is_own(**slot)) {
            let heat = self.slots.entry(slot).or_insert(SlotHeat {
                front_count: 0,
                load: SlotLoad::default(),
                reviewed_at: now,
                requests_per_s: 0,
                warm_at: now,
            });
            heat.front_count = fronted.front_count;
        }
    }

    /// A crowd is reading a key here. Returns what to ask of the controllers.
    pub fn handle_crowd(&mut self, crowd: Crowd, now: MonoTime) -> Option<FrontsChange> {
        if !self.crowds.contains(&crowd) {
            self.crowds.truncate(MAX_CROWDED_KEYS - 1);
            self.crowds.insert(0, crowd);
        }
        if let Some(heat) = self.slots.get_mut(&crowd.slot) {
            heat.warm_at = now;
            return None;
        }
        if self.asked_at.is_some_and(|at| now - at < HEARTBEAT_INTERVAL) {
            return None;
        }
        self.asked_at = Some(now);
        Some(FrontsChange::Raise(crowd.slot, FIRST_FRONTS))
    }

    pub fn is_crowded(&self, slot: HashSlot, key: KeyHash) -> bool {
        self.crowds.contains(&Crowd { key, slot })
    }

    /// This node has answered so much for its own clients.
    pub fn record_load(&mut self, slot: HashSlot, load: SlotLoad) {
        if let Some(heat) = self.slots.get_mut(&slot) {
            heat.load.add(load);
        }
    }

    pub fn handle_report(
        &mut self,
        (slot, front): (HashSlot, NodeId),
        load: SlotLoad,
        now: MonoTime,
    ) {
        self.heard_at.insert((slot, front), now);
        self.record_load(slot, load);
    }

    /// Whether a node is known to forward the slot's requests to this one.
    pub fn has_heard(&self, slot: HashSlot, front: NodeId, now: MonoTime) -> bool {
        self.heard_at.get(&(slot, front)).is_some_and(|at| now - *at < FRONT_TIMEOUT)
    }

    /// The fronts that have lately reported, once for each of their slots.
    pub fn heard_fronts(&self) -> impl Iterator<Item = NodeId> {
        self.heard_at.keys().map(|&(_, front)| front)
    }

    /// Returns what to ask of the controllers.
    pub fn tick(&mut self, now: MonoTime) -> Vec<FrontsChange> {
        self.heard_at.retain(|_, at| now - *at < FRONT_TIMEOUT);
        let due = self.slots.iter_mut().filter(|(_, it)| now - it.reviewed_at >= REVIEW_INTERVAL);
        due.filter_map(|(&slot, heat)| heat.review(slot, self.crowd_reads_per_s, now)).collect()
    }

    /// How many requests a second the slot's clients send, here and to its fronts.
    pub fn requests_per_s(&self, slot: HashSlot) -> u64 {
        self.slots.get(&slot).map_or(0, |it| it.requests_per_s)
    }
}

impl SlotLoad {
    pub fn add(&mut self, other: Self) {
        self.requests = self.requests.saturating_add(other.requests);
        self.reply_bytes = self.reply_bytes.saturating_add(other.reply_bytes);
    }
}

impl SlotHeat {
    fn review(
        &mut self,
        slot: HashSlot,
        crowd_reads_per_s: u64,
        now: MonoTime,
    ) -> Option<FrontsChange> {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        let SlotLoad { requests, reply_bytes } = std::mem::take(&mut self.load);
        let load_per_s = (load_of(requests, reply_bytes) / elapsed.as_secs_f64()) as u64;
        self.requests_per_s = (requests as f64 / elapsed.as_secs_f64()) as u64;
        let Some(needed) = load_per_s.checked_div(crowd_reads_per_s) else {
            return Some(FrontsChange::End(slot));
        };
        if load_per_s.saturating_mul(COOL_DIVISOR) >= crowd_reads_per_s {
            self.warm_at = now;
        }
        if now - self.warm_at >= COOLING_TIME {
            return Some(FrontsChange::End(slot));
        }
        // Each change moves clients, so the number at least doubles, and never falls.
        let needed = (needed.min(u64::from(MAX_FRONTS) - 1) as u16 + 1).next_power_of_two();
        (needed > self.front_count).then_some(FrontsChange::Raise(slot, needed))
    }
}
