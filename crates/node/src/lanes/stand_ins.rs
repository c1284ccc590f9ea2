//! Keeps stand-ins within the node's memory.
//!
//! The controllers give a lane a stand-in even if no node has room for it, so that its keys can be read. So
//! each begins as a cache of the pages that clients ask for, and is rebuilt only once the whole lane fits
//! (`journal/246`).

use std::cmp::Reverse;

use cluster::LaneId;

use super::table::LaneTable;

#[derive(Default)]
pub struct StandInCaches {
    /// The lanes that were caches at the last tick.
    lanes: Vec<LaneId>,
}

impl StandInCaches {
    /// Lets the stand-ins be rebuilt that the node has room for.
    pub fn tick(&mut self, table: &mut LaneTable) {
        let caches = table.data_lanes().filter(|(_, data)| data.owner.is_on_demand());
        self.lanes = caches.map(|(id, _)| id).collect();
        if self.lanes.is_empty() {
            return;
        }
        self.lanes.sort_unstable();
        let mut room_bytes = table.room_bytes().unwrap_or(u64::MAX);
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
        if bytes <= table.limits.stand_in_cache_bytes {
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
    }
}
