//! Notices when this node can no longer vouch for what its clients have cached.
//!
//! A node invalidates the keys that it changes itself. That is all the changes only while it serves
//! the same lanes, and so its clients must drop their caches in two cases.
//!
//! - **It gains or loses a lane,** or a lane retracts writes. [move-invalidates] A gain counts because
//!   the former owner may be paused and unable to say anything, and many clients keep one cache for
//!   all nodes. A lane counts as lost once a reshape has closed it, since no lease ends when its slots
//!   switch (`journal/1961`). For the same reason, nothing that is read from a closed lane may stay cached.
//! - **It cannot renew a lease.** It may then be cut off, and may not hear that it has been replaced.
//!   [lapse-invalidates] Cached reads send no requests, so the leases are renewed at every tick for
//!   as long as any client tracks keys.

use cluster::timeouts::CACHE_LAPSE_TIMEOUT;
use cluster::{LaneId, MonoTime};
use lease::LeaseTable;
use probes::{Rule, follows_rule};

use crate::lanes::LaneTable;
use crate::lanes::held::HeldLane;

#[derive(Default)]
pub struct CacheGuard {
    /// The lanes that were serving at the last look, in order.
    served: Vec<ServedLane>,
    /// The table's last generation then. It shows a lane that has come and gone since.
    last_generation: u64,
    /// How many data lanes the node owned then. It shows a lane that was still being taken over, and has
    /// served and gone since.
    owned_count: usize,
    /// Whether any lane had lapsed at the last tick.
    has_lapses: bool,
    /// Whether a closed lane has served a read since the last look.
    has_read_closed_lane: bool,
}

struct ServedLane {
    id: LaneId,
    generation: u64,
    /// The lease has yet to be seen to hold at or after this time.
    unconfirmed_since: MonoTime,
    /// Whether the clients have been told of that, and no request has run on the lane since.
    has_lapsed: bool,
}

impl CacheGuard {
    /// Returns whether the lanes that the node serves have changed since the last call.
    pub fn check_lanes(&mut self, table: &LaneTable, leases: &LeaseTable, now: MonoTime) -> bool {
        let serving = || {
            let all = table.data_lanes();
            all.filter(|(id, data)| {
                data.owner().is_serving() && data.keeps_its_slots() && leases.is_established(*id)
            })
        };
        let has_new_generation =
            std::mem::replace(&mut self.last_generation, table.latest_generation())
                != table.latest_generation();
        let is_owned =
            |it: &&HeldLane| it.data().is_some_and(|data| data.has_clients()) && !it.is_retiring();
        let owned_count = table.values().filter(is_owned).count();
        let has_new_count = std::mem::replace(&mut self.owned_count, owned_count) != owned_count;
        let is_known = |id, generation| {
            let index = self.served.binary_search_by_key(&id, |lane| lane.id);
            index.is_ok_and(|index| self.served[index].generation == generation)
        };
        if !std::mem::take(&mut self.has_read_closed_lane)
            && !has_new_generation
            && !has_new_count
            && serving().count() == self.served.len()
            && serving().all(|(id, data)| is_known(id, data.generation()))
        {
            return false;
        }
        let served = serving().map(|(id, data)| ServedLane {
            id,
            generation: data.generation(),
            unconfirmed_since: now,
            has_lapsed: false,
        });
        self.served = served.collect();
        self.served.sort_unstable_by_key(|lane| lane.id);
        follows_rule(Rule::MoveInvalidates)
    }

    /// Renews the leases, and returns whether one has newly lapsed.
    pub fn renew_leases(&mut self, leases: &mut LeaseTable, now: MonoTime) -> bool {
        let mut has_new_lapse = false;
        for lane in &mut self.served {
            if now - lane.unconfirmed_since > CACHE_LAPSE_TIMEOUT {
                has_new_lapse |= !std::mem::replace(&mut lane.has_lapsed, true);
            }
            if leases.covers(lane.id, lane.unconfirmed_since, now) {
                (lane.unconfirmed_since, lane.has_lapsed) = (now, false);
                leases.covers(lane.id, now, now);
            }
        }
        self.has_lapses = self.served.iter().any(|lane| lane.has_lapsed);
        has_new_lapse && follows_rule(Rule::LapseInvalidates)
    }

    /// A request may run long after it arrived, under the lease that held then. If the lease has lapsed
    /// since, its reply may be cached after the clients were told, so they must be told again.
    #[inline]
    pub fn handle_request(&mut self, id: LaneId) {
        if self.has_lapses
            && let Ok(index) = self.served.binary_search_by_key(&id, |lane| lane.id)
        {
            self.served[index].has_lapsed = false;
        }
    }

    pub fn handle_read_of_closed_lane(&mut self) {
        self.has_read_closed_lane = true;
    }

    /// No client has anything cached now, so no lease need have held until now.
    pub fn forget_lapses(&mut self, now: MonoTime) {
        for lane in &mut self.served {
            (lane.unconfirmed_since, lane.has_lapsed) = (now, false);
        }
    }
}

#[cfg(test)]
mod tests {
    use cluster::{Holder, MapVersion};
    use lease::LeaseMode;
    use testkit::samples;

    use super::*;
    use crate::holding::Holding;
    use crate::memory::limits::NodeLimits;
    use crate::{NodeSettings, SizeProfile};

    fn limits() -> NodeLimits {
        NodeLimits::of(&NodeSettings {
            profile: samples::member(0).profile,
            controllers: Vec::new(),
            seed: 0,
            confirm_reads: false,
            hot_key_reads_per_s: 0,
            max_clients: 1,
            commands: commands::CommandSettings {
                limits: commands::RequestLimits::MAX,
                scripts_enabled: false,
                process_id: 0,
                seed: 0,
            },
            clocks: cluster::WorkClocks { stopwatch_us: || 0, cpu_time_us: || 0 },
            resident_bytes: || 0,
            cpu_times: Default::default,
            size_profile: SizeProfile::Real,
            build: "",
        })
    }

    /// Between two looks, the takeover may have ended and a client may have cached a value.
    #[test]
    fn the_loss_of_a_lane_that_was_never_seen_to_serve_drops_the_caches() {
        let (node, now, mut map) = (samples::node_id(6), MonoTime(0), samples::map(8, 1));
        let mut table = LaneTable::new(node, limits(), now);
        let (mut guard, leases) = (CacheGuard::default(), LeaseTable::new(node, LeaseMode::Timed));
        let mut holding = Holding::new(node, LeaseMode::Timed);
        for owner in [node, samples::node_id(7)] {
            let stripe = &mut map.stripes[0];
            stripe.epoch = MapVersion(stripe.epoch.0 + 1);
            stripe.places[0] = stripe.places[0].map(|it| Holder {
                node: owner,
                incarnation: stripe.epoch,
                origin: stripe.epoch,
                whole: false,
                ..it
            });
            holding.handle_map(&mut table, &map, None, now);
            assert_eq!([(); 2].map(|()| guard.check_lanes(&table, &leases, now)), [true, false]);
        }
    }
}
