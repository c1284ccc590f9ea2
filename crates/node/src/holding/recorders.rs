//! How much a node's recorders may hold.
//!
//! Two zones that take writes cannot outlast the loss of either in less than twice the data (`journal/1605`). So
//! recorders live on a budget, and when that is spent their stripes refuse writes, as if they had no recorders.

use cluster::RecordingLimit;

use super::Holding;
use crate::lanes::LaneTable;

/// A node may record one part in this many of the lanes that it records. An absent parity's memory is free for that,
/// and an absent data lane's goes to its stand-in. At 4+2 in three zones, the living nodes then take 1.63 times the data.
const RECORDED_SHARE_DIVISOR: u64 = 5;
/// Recorders leave one part in this many of the node's room free, for the deltas that are in flight when they stop.
const FREE_ROOM_DIVISOR: u64 = 16;

impl Holding {
    /// The memory of the node's recorders, and of the recordings that it keeps as layers.
    pub(super) fn recorded_bytes(&self, lanes: &LaneTable) -> u64 {
        let running = lanes.values().filter_map(|lane| lane.recorder()).map(|it| it.page_bytes());
        let ended = self.dormant.iter().map(|(.., kept)| kept);
        let ended = ended.filter(|it| it.lane.is_recorder() && it.dropped_in.is_none());
        running.chain(ended.map(|it| it.lane.size_bytes())).sum()
    }

    /// Works out how much more may be recorded. The other reservations must be up to date.
    pub(super) fn set_room_to_record(&self, lanes: &mut LaneTable) {
        let recorders = || lanes.values().filter_map(|lane| lane.recorder());
        if recorders().next().is_none() {
            return;
        }
        let recorded_bytes = self.recorded_bytes(lanes);
        let lengths: u64 = recorders().map(|it| u64::from(it.length())).sum();
        // The absent processes' allowances are free too, which is what lets a small cluster record all of its data.
        // A quarter stays unspent, since the node's own queues and heap grow in an outage (journal/3960).
        let budget_bytes = match self.recording_limit {
            RecordingLimit::Room => u64::MAX,
            RecordingLimit::Promise | RecordingLimit::Nothing => {
                lanes.limits().fixed_costs.allowance_bytes / 4 * 3
                    + lengths / RECORDED_SHARE_DIVISOR
            }
        };
        let room_bytes = self.room_bytes(lanes).map_or(u64::MAX, |room_bytes| {
            let all_bytes = room_bytes + lanes.reservations().total_bytes();
            probes::bound(room_bytes.saturating_sub(all_bytes / FREE_ROOM_DIVISOR))
        });
        let left_bytes = budget_bytes.saturating_sub(recorded_bytes).min(room_bytes);
        lanes.reservations_mut().set_room_to_record(left_bytes);
    }
}
