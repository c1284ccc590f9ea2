//! The least rates of a repair, which no load takes away (`journal/1403`).
//!
//! A repair yields to clients, but while it lasts a further failure can lose keys. So it yields only down to the
//! rate at which it still ends in time. Planned moves and scrubs have no floor, since they restore no protection.
//!
//! Above its floor a repair has an *aim*, which it gives up only to a queue that is long or that most of its paths
//! have (`journal/3152`). Clients that meet absent pages raise the aim. Each page that comes in bulk spares a dearer decode
//! for one of them, so a repair that yielded to their traffic would only make it last.

use std::time::Duration;

use cluster::timeouts::HEARTBEAT_INTERVAL;
use cluster::{ClusterMap, LaneId, NodeId};
use stripe::PageDemand;

/// A repair at its floor takes this long, or the shorter time while a stripe has no slack.
const LONGEST_REPAIR: Duration = Duration::from_secs(300);
const LONGEST_URGENT_REPAIR: Duration = Duration::from_secs(60);
/// A repair aims to take no longer than this.
const AIMED_REPAIR: Duration = Duration::from_secs(30);
/// A node whose clients need room aims for this instead. A hot key can keep it so for good, and every heir that reads from
/// it goes at its pace, so the floor would be too little (`journal/3650`).
const AIMED_YIELDING_REPAIR: Duration = Duration::from_secs(60);
/// A small one aims to move at least this many full spans a second.
const LEAST_AIMED_SPANS_PER_S: u64 = 50;
/// It also aims to move this many pages for each that a client has waited for.
const PAGES_PER_DEMANDED_PAGE: f32 = 3.0;
/// That demand is averaged over about this many ticks.
const DEMAND_TICKS: f32 = 10.0;

/// One node's part in the present repair.
#[derive(Default)]
pub struct RepairFloor {
    /// The lanes that the node is rebuilding.
    pub heirs: LaneSet,
    /// Its whole lanes in the stripes that are being repaired.
    pub sources: LaneSet,
}

#[derive(Default)]
pub struct LaneSet {
    lanes: Vec<LaneId>,
    /// The most that they have added up to in this repair. A floor that fell with the work would never end it.
    peak_bytes: u64,
    /// How fast their pages have lately been moved for clients.
    demand_bytes_per_s: f32,
}

impl RepairFloor {
    pub fn handle_map(&mut self, map: &ClusterMap, node: NodeId) {
        self.heirs.lanes.clear();
        self.sources.lanes.clear();
        for (id, stripe) in map.stripes_with_ids() {
            let holders = || stripe.placed().filter(|(_, holder)| !holder.stand_in);
            if let Some((place, own)) = holders().find(|(_, holder)| holder.node == node)
                && holders().any(|(_, holder)| !holder.whole)
            {
                let set = if own.whole { &mut self.sources } else { &mut self.heirs };
                set.lanes.push(LaneId { stripe: id, place });
            }
        }
    }

    /// An heir learns its lane's length only some time after the map.
    pub fn tick(
        &mut self,
        demand: PageDemand,
        page_shift: u32,
        lane_bytes: impl Fn(LaneId) -> u64,
    ) {
        for (set, pages) in [(&mut self.heirs, demand.asked), (&mut self.sources, demand.sent)] {
            let latest = (u64::from(pages) << page_shift) as f32 / HEARTBEAT_INTERVAL.as_secs_f32();
            set.demand_bytes_per_s += (latest - set.demand_bytes_per_s) / DEMAND_TICKS;
            let bytes = set.lanes.iter().copied().map(&lane_bytes).sum();
            set.peak_bytes = if set.lanes.is_empty() { 0 } else { set.peak_bytes.max(bytes) };
        }
    }
}

impl LaneSet {
    pub fn least_bytes_per_s(&self, is_urgent: bool) -> u64 {
        let time = if is_urgent { LONGEST_URGENT_REPAIR } else { LONGEST_REPAIR };
        self.peak_bytes / time.as_secs()
    }

    pub fn aim_bytes_per_s(&self, clients_need_room: bool, span_bytes: u64) -> u64 {
        if self.lanes.is_empty() {
            return 0;
        }
        let in_time = match clients_need_room {
            true => self.peak_bytes / AIMED_YIELDING_REPAIR.as_secs(),
            false => {
                (self.peak_bytes / AIMED_REPAIR.as_secs()).max(LEAST_AIMED_SPANS_PER_S * span_bytes)
            }
        };
        in_time.max((PAGES_PER_DEMANDED_PAGE * self.demand_bytes_per_s) as u64)
    }
}

#[cfg(test)]
mod tests {
    use cluster::StripeId;

    use super::*;

    #[test]
    fn while_clients_need_room_a_repair_aims_at_half_its_pace_or_a_multiple_of_their_decodes() {
        let mut floor = RepairFloor::default();
        floor.heirs.lanes.push(LaneId { stripe: StripeId(0), place: 0 });
        let mut aims_in_mb_after = |asked| {
            (0..100).for_each(|_| floor.tick(PageDemand { asked, sent: 9 }, 10, |_| 300 << 20));
            assert_eq!(
                floor.sources.aim_bytes_per_s(false, 64 << 10),
                0,
                "it has no part as a source"
            );
            [false, true].map(|it| (floor.heirs.aim_bytes_per_s(it, 64 << 10) + (1 << 19)) >> 20)
        };
        assert_eq!(
            [0, 102, 1024, 0].map(&mut aims_in_mb_after),
            [[10, 5], [10, 5], [30, 30], [10, 5]]
        );
    }
}
