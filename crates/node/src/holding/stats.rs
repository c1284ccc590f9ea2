//! The lanes' statistics, and views of their bytes for tests.

use cluster::{LaneId, MapVersion, NodeStats};

use super::Holding;
use crate::lanes::held::LaneRole;
use crate::lanes::{LaneTable, TxnOptions};

/// One lane's bytes, for a checker to look at.
pub struct LaneView<'a> {
    /// The lane.
    pub lane: LaneId,
    /// The lane's incarnation.
    pub incarnation: MapVersion,
    /// The incarnation in which these pages were begun.
    pub origin: MapVersion,
    /// The lane's length.
    pub length: usize,
    /// The lane's bytes, if it is whole. All beyond them count as zero.
    pub bytes: &'a [u8],
    /// Whether the lane has every page and, if it is a data lane, its owner is established.
    pub whole: bool,
    /// Whether the lane has every page, and no unsaved delta.
    pub quiescent: bool,
    /// Whether the lane would be recovered if the process ended now.
    pub recoverable: bool,
    /// Whether the lane is still empty, and takes no message, because its files have never had room.
    pub awaits_files: bool,
    /// What its pages take, if it is a stand-in that keeps only a cache.
    pub cache_bytes: u64,
}

/// Counts that outlive the lanes that they came from.
#[derive(Default)]
pub struct RepairCounters {
    repaired_bytes: u64,
    damaged_data_pages: u64,
    damaged_parity_pages: u64,
}

impl Holding {
    /// The lanes' part of the node's statistics, and whether they show that its parities need a scrub.
    pub fn stats(&mut self, lanes: &mut LaneTable, options: TxnOptions) -> (NodeStats, bool) {
        lanes.read_usage(options);
        let mut stats = NodeStats::default();
        stats.memory.room = self.room_bytes(lanes);
        stats.recorded_bytes = self.recorded_bytes(lanes);
        let (memory, counts) = (&mut stats.memory, &mut self.counters);
        let mut needs_scrub = false;
        for (id, lane) in lanes.iter_mut() {
            stats.changed_bytes.push((id, lane.changed_bytes()));
            let is_retiring = lane.is_retiring();
            // The controllers set room aside for a lane that is not listed, since `room` lacks nothing for it.
            let has_length = !lane.awaits_its_length();
            match lane.role_mut() {
                LaneRole::Data(data) if is_retiring => {
                    memory.buffers += data.owner().page_bytes();
                }
                LaneRole::Data(data) => {
                    data.progress().report_bugs(id, &mut stats.bugs);
                    let (usage, owner) = (data.progress().usage, data.owner_mut());
                    stats.keys += usage.clients_keys();
                    stats.expiring_keys += usage.expiring_keys.saturating_sub(usage.drafts);
                    memory.raw += usage.raw_bytes;
                    stats.compression.saved_bytes += usage.saved_bytes;
                    stats.compression.dictionary_bytes += usage.dictionary_bytes;
                    // A lane that has just come may not have been read yet.
                    let is_unread = usage.index_bytes == 0;
                    memory.records +=
                        if is_unread { owner.length().into() } else { usage.record_bytes };
                    memory.holes += usage.hole_bytes;
                    memory.index +=
                        usage.index_bytes + owner.page_bytes() - u64::from(owner.length());
                    memory.buffers += owner.buffer_bytes() as u64;
                    let is_listed = has_length && !owner.is_on_demand();
                    // Every stand-in is a cache until its node's next tick.
                    stats.is_recording_full |= owner.is_recorded_cache()
                        && memory.room.is_some_and(|room| room < owner.length().into());
                    stats.lane_bytes.extend(is_listed.then(|| (id, owner.held_length())));
                    stats.repair_pending_bytes += owner.unrepaired_bytes();
                    stats.undecodable_lanes.extend(owner.is_undecodable().then_some(id));
                    stats.lanes_without_parity.extend(owner.awaits_a_parity().then_some(id));
                    counts.repaired_bytes += owner.take_repaired_bytes();
                    counts.damaged_data_pages += owner.take_damaged_pages();
                }
                LaneRole::Parity(parity) => {
                    memory.parity += parity.page_bytes();
                    memory.buffers += parity.buffer_bytes() as u64;
                    let is_listed = has_length && !parity.is_recorder();
                    stats.lane_bytes.extend(is_listed.then(|| (id, parity.length())));
                    stats.is_recording_full |= parity.is_full_recorder();
                    stats.repair_pending_bytes += parity.unrepaired_bytes();
                    needs_scrub |= parity.has_mended_checksums();
                    counts.repaired_bytes += parity.take_repaired_bytes();
                    counts.damaged_parity_pages += parity.take_corrected_pages();
                }
            }
        }
        let layers = self.dormant.iter().map(|(id, _, it)| (id, it.lane.changed_bytes()));
        stats.changed_bytes.extend(layers);
        stats.changed_bytes.retain(|&(_, bytes)| bytes > 0);
        let heirs = self.dormant.iter().filter(|(.., it)| it.lane.is_layer());
        stats.layer_bytes =
            heirs.map(|(id, origin, it)| (id, origin, it.lane.size_bytes())).collect();
        memory.dormant = self.dormant.iter().map(|(.., it)| it.lane.size_bytes()).sum();
        memory.buffers += lanes.txn_buffer_bytes() as u64 + lanes.use_mark_bytes();
        memory.buffers += memory.dormant + lanes.deferred_free().size_bytes();
        // Parity pages cannot be checked locally. Damage to a recovered data page is the only sign
        // that the directory's other files may be damaged too.
        needs_scrub |=
            counts.damaged_data_pages > 0 && std::mem::take(&mut self.has_unscrubbed_files);
        let longest_bytes = stats.lane_bytes.iter().map(|&(_, bytes)| bytes).max().unwrap_or(0);
        memory.fill_percent = lanes.reservations().fill_percent(longest_bytes.into());
        if let Some(dir) = &self.state_dir {
            memory.state_files = dir.used_bytes();
            memory.buffers += self.awaiting_room.size_bytes() as u64;
            stats.unkept_lanes = self.unkept_lanes;
            stats.has_lost_files = self.has_lost_files;
        }
        let written = lanes.compressor().written;
        stats.compression.written_bytes = written.raw_bytes;
        stats.compression.stored_bytes = written.stored_bytes;
        let stats = NodeStats {
            repair_done_bytes: counts.repaired_bytes,
            repair_sent_bytes: lanes.sent().repair_bytes,
            catch_up_sent_bytes: lanes.sent().catch_up_bytes,
            damaged_data_pages: counts.damaged_data_pages,
            damaged_parity_pages: counts.damaged_parity_pages,
            ..stats
        };
        (stats, needs_scrub)
    }

    /// The most that the lanes have taken just before a change of the map, since the last call, or else what
    /// they take now. Lanes can come and go between two statistics.
    pub fn take_peak_bytes(&mut self, lanes: &LaneTable) -> u64 {
        std::mem::take(&mut self.peak_bytes).max(self.lane_bytes(lanes))
    }

    /// What the statistics count as records, index, holes, parity and dormant lanes.
    pub(super) fn lane_bytes(&self, lanes: &LaneTable) -> u64 {
        let held = lanes.values().map(|lane| match lane.role() {
            LaneRole::Data(_) if lane.is_retiring() => 0,
            LaneRole::Data(data) => data.owner().page_bytes(),
            LaneRole::Parity(parity) => parity.page_bytes(),
        });
        held.chain(self.dormant.iter().map(|(.., it)| it.lane.size_bytes())).sum()
    }

    pub fn views<'a>(&self, lanes: &'a LaneTable) -> Vec<LaneView<'a>> {
        let current = lanes.iter().filter(|(_, lane)| !lane.is_retiring());
        let views = current.map(|(id, lane)| {
            let (bytes, quiescent) = match lane.role() {
                LaneRole::Parity(parity) => (parity.bytes(), parity.is_quiescent()),
                LaneRole::Data(data) => (data.owner().bytes(), data.owner().is_quiescent()),
            };
            LaneView {
                lane: id,
                incarnation: lane.incarnation(),
                origin: lane.origin(),
                length: lane.data().map_or(bytes.len(), |data| data.owner().length() as usize),
                bytes: if lane.is_whole() { bytes } else { &[] },
                whole: lane.is_whole()
                    && lane.data().is_none_or(|_| self.leases.is_established(id)),
                quiescent,
                recoverable: lane.is_recoverable(),
                awaits_files: lane.awaits_files(),
                cache_bytes: lane.data().map_or(0, |data| data.owner().on_demand_bytes()),
            }
        });
        views.collect()
    }
}
