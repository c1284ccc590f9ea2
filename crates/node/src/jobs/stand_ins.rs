//! Keeps stand-ins within the node's memory.
//!
//! The controllers give a lane a stand-in even if no node has room for it, so that its keys can be read. So
//! each begins as a cache of the pages that clients ask for, and is rebuilt only once the whole lane fits
//! (`journal/246`).
//!
//! A read needs all its pages at once. So while reads fill the caches, they may also take the room that the node has.
//! Scrubs fill them too, but never end, and so must not prolong that (`journal/581`). A read that needs still more
//! is refused. The cache that a large read waits for is the last to be dropped (`journal/780`).

use std::cmp::Reverse;

use cluster::LaneId;
use stripe::{CacheAllowance, LASTING_CACHE_BYTES};

use crate::jobs::{Job, JobTable, TurnBudget};
use crate::lanes::table::LaneTable;

/// The caches give the node's room back once no read has added to them for this long. That is longer than a request is held.
const IDLE_TICKS: u32 = 20;
/// A read that waits runs again whenever some of its pages have come. After this long with no run, it has ended.
const WAITING_TICKS: u32 = 5;
/// How long it is remembered that a read has lost its pages.
const SETBACK_TICKS: u32 = 100;

/// A large read, and how much memory its pages took so many ticks ago.
#[derive(Clone, Copy)]
struct LargeRead {
    lane: LaneId,
    bytes: u64,
    ticks: u32,
}

impl LargeRead {
    fn aged(self, most_ticks: u32) -> Option<Self> {
        (self.ticks < most_ticks).then_some(Self { ticks: self.ticks + 1, ..self })
    }
}

#[derive(Default)]
pub struct StandInCaches {
    /// The lanes that were caches at the last tick.
    lanes: Vec<LaneId>,
    /// How many pages they had for reads at the last trim, and for how many ticks that has not grown.
    read_pages: u64,
    idle_ticks: u32,
    /// The largest read that waits for pages.
    waiting: Option<LargeRead>,
    /// The last read whose pages were dropped while it waited.
    set_back: Option<LargeRead>,
    /// Whether the one before was of the same lane. That read then had an empty cache, and still did not fit.
    is_set_back_again: bool,
}

impl Job for StandInCaches {
    /// Lets the stand-ins be rebuilt that the node has room for.
    fn tick(&mut self, table: &mut JobTable<'_>) {
        let caches = table.data_lanes().filter(|(_, data)| data.owner().is_on_demand());
        self.lanes = caches.map(|(id, _)| id).collect();
        if self.lanes.is_empty() {
            return;
        }
        self.idle_ticks = self.idle_ticks.saturating_add(1);
        self.waiting = self.waiting.and_then(|read| read.aged(WAITING_TICKS));
        self.set_back = self.set_back.and_then(|read| read.aged(SETBACK_TICKS));
        self.lanes.sort_unstable();
        let mut room_bytes =
            table.holding().room_bytes(table).unwrap_or(u64::MAX).saturating_sub(owed_bytes(table));
        self.lanes.retain(|&id| {
            let (data, _) = table.data_mut(id).expect("it has just been found");
            let bytes = u64::from(data.owner().length());
            let fits = data.owner().is_serving() && bytes <= room_bytes;
            if fits {
                room_bytes -= bytes;
                data.owner_mut().allow_rebuild();
            }
            !fits
        });
        table.recount_reservations();
        self.renew_allowance(table);
    }

    /// Drops the largest caches once all together take too much, until they take half of their usual share.
    #[inline]
    fn step(&mut self, table: &mut JobTable<'_>, _: TurnBudget) {
        if !self.lanes.is_empty() {
            self.trim_caches(table);
        }
    }
}

impl StandInCaches {
    #[cold]
    fn trim_caches(&mut self, table: &mut JobTable<'_>) {
        let mut bytes: u64 = self.lanes.iter().map(|&id| cached_bytes(table, id)).sum();
        let read_pages = self.count_read_pages(table);
        if std::mem::replace(&mut self.read_pages, read_pages) < read_pages {
            self.idle_ticks = 0;
        }
        let share_bytes = usual_share_bytes(table);
        if bytes <= share_bytes {
            return;
        }
        let CacheAllowance { most_bytes, spares_files } = self.renew_allowance(table);
        // Private memory is scarce, so the caches outgrow the files only for a large read.
        let withheld_bytes = table.limits().stand_in_cache_bytes - share_bytes;
        let has_room = match self.waiting {
            Some(_) => bytes <= most_bytes,
            None => !spares_files && (bytes + withheld_bytes <= most_bytes),
        };
        if self.idle_ticks < IDLE_TICKS && has_room {
            return;
        }
        let awaited = self.waiting.map(|read| read.lane);
        self.lanes.sort_by_key(|&id| (Some(id) == awaited, Reverse(cached_bytes(table, id))));
        for &id in &self.lanes {
            let kept_bytes = if Some(id) == awaited { most_bytes } else { share_bytes / 2 };
            if bytes > kept_bytes
                && let Some((data, _)) = table.data_mut(id)
            {
                bytes -= data.owner().on_demand_bytes();
                data.owner_mut().drop_on_demand_pages();
                bytes += data.owner().on_demand_bytes();
                if let Some(read) = self.waiting.take_if(|read| read.lane == id) {
                    self.is_set_back_again = self.set_back.is_some_and(|last| last.lane == id);
                    self.set_back = Some(read);
                }
            }
        }
        self.renew_allowance(table);
        self.read_pages = self.count_read_pages(table);
    }

    /// Tells the caches what they may take, and learns what their reads wait for. It costs a system call.
    fn renew_allowance(&mut self, table: &mut JobTable<'_>) -> CacheAllowance {
        let caches = self.lanes.iter().filter_map(|&id| table.data(id));
        let stored_bytes: u64 = caches.map(|it| it.owner().stored_bytes()).sum();
        let share_bytes = table.limits().stand_in_cache_bytes;
        let [in_memory, in_files] = table.holding().rooms(table);
        // The room in a tmpfs already lacks what the caches have taken. They leave a fifth for other lanes.
        let file_bytes = in_files.map(|room| (stored_bytes + room) / 5 * 4);
        let bounds = [
            in_memory.map(|room| share_bytes + room),
            file_bytes.map(|bytes| bytes + LASTING_CACHE_BYTES),
        ];
        let allowance = CacheAllowance {
            most_bytes: bounds.into_iter().flatten().min().unwrap_or(u64::MAX),
            spares_files: file_bytes.is_some_and(|bytes| stored_bytes >= bytes),
        };
        // Other readers and the scrub fill a cache too, so a read can fit alone and yet never finish.
        let unreached = self.set_back.filter(|_| self.is_set_back_again);
        let read_bytes = unreached.map_or(u64::MAX, |read| read.bytes / 4 * 3);
        let for_reads =
            CacheAllowance { most_bytes: allowance.most_bytes.min(read_bytes), ..allowance };
        let large_bytes = usual_share_bytes(table) / 2;
        for &lane in &self.lanes {
            let Some((data, _)) = table.data_mut(lane) else { continue };
            let bytes = data.owner_mut().renew_cache_allowance(for_reads);
            // A small read finishes between two trims, and would only keep others' pages from being dropped.
            if bytes >= self.waiting.map_or(large_bytes, |read| read.bytes) {
                self.waiting = Some(LargeRead { lane, bytes, ticks: 0 });
            }
        }
        allowance
    }

    fn count_read_pages(&self, table: &LaneTable) -> u64 {
        let caches = self.lanes.iter().filter_map(|&id| table.data(id));
        caches.map(|it| it.owner().on_demand_read_pages()).sum()
    }
}

/// A node that is near its `--memory` keeps half of the caches' share for a large read (`journal/5160`).
fn usual_share_bytes(table: &JobTable<'_>) -> u64 {
    table.limits().stand_in_cache_bytes / if table.budget().is_nearly_full { 2 } else { 1 }
}

fn cached_bytes(table: &LaneTable, id: LaneId) -> u64 {
    table.data(id).map_or(0, |it| it.owner().on_demand_bytes())
}

/// The room that the controllers have given to heirs which do not know their lengths yet. Each is taken to
/// be as long as a lane may grow, or as the node's longest if that is more or there is no such limit.
fn owed_bytes(table: &LaneTable) -> u64 {
    let awaiting = table.values().filter(|lane| lane.awaits_its_length()).count() as u64;
    let lengths = table.values().map(|lane| lane.reserved_bytes());
    awaiting * lengths.chain(table.reservations().lane_limit_bytes()).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use cluster::{MonoTime, StripeId};
    use testkit::samples;

    use super::*;
    use crate::holding::Holding;
    use crate::memory::limits::NodeLimits;

    const HEIR: LaneId = LaneId { stripe: StripeId(0), place: 5 };
    const WHOLE: LaneId = LaneId { stripe: StripeId(1), place: 4 };

    /// A node with two parities, of which [`HEIR`] is new and has heard from no owner.
    fn table_with_an_heir(memory_bytes: Option<u64>) -> LaneTable {
        let (node, now, mut map) = (samples::node_id(5), MonoTime(0), samples::map(8, 2));
        map.stripes[0].places[5].as_mut().unwrap().whole = false;
        let mut table = LaneTable::new(node, NodeLimits::real(memory_bytes), now);
        Holding::new(node, lease::LeaseMode::Timed).handle_map(&mut table, &map, None, now);
        table.parity_mut(WHOLE).unwrap().0.pad_claim_to(3000);
        table
    }

    #[test]
    fn an_heir_of_unknown_length_is_owed_all_that_a_lane_may_grow_to() {
        let table = table_with_an_heir(Some(1 << 30));
        let limit_bytes = table.reservations().lane_limit_bytes().unwrap();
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
