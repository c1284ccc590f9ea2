//! Keeps stand-ins within the node's memory.
//!
//! The controllers give a lane a stand-in even if no node has room for it, so that its keys can be read. So
//! each begins as a cache of the pages that clients ask for, and is rebuilt only once the whole lane fits
//! (`journal/246`).
//!
//! A read needs all its pages at once. So while reads fill the caches, they may also take the room that the node has.
//! Scrubs fill them too, but never end, and so must not prolong that (`journal/581`).

use std::cmp::Reverse;

use cluster::LaneId;

use crate::lanes::table::LaneTable;

/// The caches give the node's room back once no read has added to them for this long. That is longer than a request is held.
const IDLE_TICKS: u32 = 20;

#[derive(Default)]
pub struct StandInCaches {
    /// The lanes that were caches at the last tick.
    lanes: Vec<LaneId>,
    /// How many pages they had for reads at the last trim, and for how many ticks that has not grown.
    read_pages: u64,
    idle_ticks: u32,
}

impl StandInCaches {
    /// Lets the stand-ins be rebuilt that the node has room for.
    pub fn tick(&mut self, table: &mut LaneTable) {
        let caches = table.data_lanes().filter(|(_, data)| data.owner.is_on_demand());
        self.lanes = caches.map(|(id, _)| id).collect();
        if self.lanes.is_empty() {
            return;
        }
        self.idle_ticks = self.idle_ticks.saturating_add(1);
        self.lanes.sort_unstable();
        let mut room_bytes =
            table.room_bytes().unwrap_or(u64::MAX).saturating_sub(owed_bytes(table));
        self.lanes.retain(|&id| {
            let (data, _) = table.data_mut(id).expect("it has just been found");
            let bytes = u64::from(data.owner.length());
            let fits = data.owner.is_serving() && bytes <= room_bytes;
            if fits {
                room_bytes -= bytes;
                data.owner.allow_rebuild();
            }
            !fits
        });
        table.recount_reservations();
    }

    /// Drops the largest caches once all together take too much, until they take half of that.
    #[inline]
    pub fn trim(&mut self, table: &mut LaneTable) {
        let cached =
            |table: &LaneTable, id| table.data(id).map_or(0, |it| it.owner.on_demand_bytes());
        let mut bytes: u64 = self.lanes.iter().map(|&id| cached(table, id)).sum();
        let read_pages = self.count_read_pages(table);
        if std::mem::replace(&mut self.read_pages, read_pages) < read_pages {
            self.idle_ticks = 0;
        }
        let Some(excess_bytes @ 1..) = bytes.checked_sub(table.limits.stand_in_cache_bytes) else {
            return;
        };
        // The room in a tmpfs already lacks what they have taken. They leave a fifth of it for other lanes.
        let [in_memory, in_files] = table.rooms();
        let has_room = in_memory.is_none_or(|room| excess_bytes <= room)
            && in_files.is_none_or(|room| excess_bytes / 4 <= room);
        if self.idle_ticks < IDLE_TICKS && has_room {
            return;
        }
        self.lanes.sort_by_key(|&id| Reverse(cached(table, id)));
        for &id in &self.lanes {
            if bytes > table.limits.stand_in_cache_bytes / 2
                && let Some((data, _)) = table.data_mut(id)
            {
                bytes -= data.owner.on_demand_bytes();
                data.owner.drop_on_demand_pages();
                bytes += data.owner.on_demand_bytes();
            }
        }
        self.read_pages = self.count_read_pages(table);
    }

    fn count_read_pages(&self, table: &LaneTable) -> u64 {
        let caches = self.lanes.iter().filter_map(|&id| table.data(id));
        caches.map(|it| it.owner.on_demand_read_pages()).sum()
    }
}

/// The room that the controllers have given to heirs which do not know their lengths yet. Each is taken to
/// be as long as a lane may grow, or as the node's longest if that is more or there is no such limit.
fn owed_bytes(table: &LaneTable) -> u64 {
    let awaiting = table.held.values().filter(|lane| lane.awaits_its_length()).count() as u64;
    let lengths = table.held.values().map(|lane| lane.reserved_bytes());
    awaiting * lengths.chain(table.resources.reservations.lane_limit_bytes()).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use cluster::{MonoTime, StripeId};
    use testkit::samples;

    use super::*;
    use crate::lanes::reconcile::apply_map;
    use crate::memory::limits::NodeLimits;

    const HEIR: LaneId = LaneId { stripe: StripeId(0), place: 5 };
    const WHOLE: LaneId = LaneId { stripe: StripeId(1), place: 4 };

    /// A node with two parities, of which [`HEIR`] is new and has heard from no owner.
    fn table_with_an_heir(memory_bytes: Option<u64>) -> LaneTable {
        let (node, now, mut map) = (samples::node_id(5), MonoTime(0), samples::map(8, 2));
        map.stripes[0].places[5].as_mut().unwrap().whole = false;
        let mut table = LaneTable::new(node, NodeLimits::real(memory_bytes), now);
        apply_map(&mut table, node, &map, None, now);
        table.parity_mut(WHOLE).unwrap().0.pad_claim_to(3000);
        table
    }

    #[test]
    fn an_heir_of_unknown_length_is_owed_all_that_a_lane_may_grow_to() {
        let table = table_with_an_heir(Some(1 << 30));
        let limit_bytes = table.resources.reservations.lane_limit_bytes().unwrap();
        assert!(limit_bytes > 3000);
        assert_eq!(owed_bytes(&table), limit_bytes);
    }

    /// Any of the other data lanes may be longer. With no limit, the node's longest lane is the estimate.
    #[test]
    fn a_new_parity_is_still_owed_room_once_one_data_lane_has_claimed_some() {
        let mut table = table_with_an_heir(None);
        table.parity_mut(HEIR).unwrap().0.pad_claim_to(1000);
        assert_eq!(owed_bytes(&table), 3000);
    }
}
