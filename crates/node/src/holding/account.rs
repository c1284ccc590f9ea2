//! The lanes' side of the [ledger](crate::memory::ledger): what they hold, and the room that is left.

use cluster::ClusterMap;

use super::Holding;
use crate::lanes::LaneTable;
use crate::lanes::held::LaneRole;
use crate::memory::ledger::MemoryAccount;

impl Holding {
    /// The lanes' part of the node's account.
    pub fn account(&self, lanes: &LaneTable, map: Option<&ClusterMap>) -> MemoryAccount {
        let dormant_bytes: u64 = self.dormant.iter().map(|(.., it)| it.lane.size_bytes()).sum();
        let mut account = MemoryAccount {
            held_bytes: dormant_bytes + lanes.deferred_free().size_bytes(),
            lanes: self.lane_count(lanes),
            link_bytes: lanes.txn_buffer_bytes(),
            ..MemoryAccount::default()
        };
        let (mut caused_bytes, mut hosted_bytes) = (0, 0);
        let parity_of = |lane: cluster::LaneId, bytes: u64| {
            let stripe = map.and_then(|map| map.stripes.get(usize::from(lane.stripe.0)));
            stripe.map_or(0, |it| bytes * u64::from(it.code.m) / u64::from(it.code.k.max(1)))
        };
        let receipt_bytes = lanes.receipt_budget().taken_bytes();
        let any_lane = lanes.data_lanes().next();
        account.charged_receipt_bytes =
            receipt_bytes + any_lane.map_or(0, |(id, _)| parity_of(id, receipt_bytes));
        for (id, lane) in lanes.iter() {
            match lane.role() {
                LaneRole::Data(data) => {
                    let owner = data.owner();
                    account.held_bytes += owner.page_bytes();
                    account.backup_bytes += owner.backup_log_bytes();
                    account.link_bytes += owner.buffer_bytes() - owner.backup_log_bytes();
                    if !lane.is_retiring() {
                        account.raw_bytes += data.progress().usage.raw_bytes;
                        let hole_bytes = data.progress().usage.hole_bytes;
                        account.charged_hole_bytes += hole_bytes + parity_of(id, hole_bytes);
                        caused_bytes += parity_of(id, owner.length().into());
                    }
                }
                LaneRole::Parity(parity) => {
                    account.held_bytes += parity.page_bytes();
                    account.link_bytes += parity.buffer_bytes();
                    // The copy for a planned move is charged to nobody else.
                    let holder = map.and_then(|map| map.holder(id));
                    if holder.is_some_and(|it| it.incarnation == lane.incarnation()) {
                        hosted_bytes += parity.mean_data_length();
                    }
                }
            }
        }

        account.charged_bytes = account.held_bytes.saturating_sub(hosted_bytes) + caused_bytes;
        account
    }

    pub fn state_file_bytes(&self) -> u64 {
        self.state_dir.as_ref().map_or(0, |dir| dir.used_bytes())
    }

    /// Forgets the memory of lanes that have shrunk or gone.
    pub fn recount_reservations(&self, lanes: &mut LaneTable) {
        let held = Vec::from_iter(lanes.iter().map(|(id, lane)| (id, lane.reserved_bytes())));
        let dormant = || self.dormant.iter().map(|(id, _, kept)| (id, kept));
        let layers = dormant().filter(|(_, it)| it.dropped_in.is_none() && !it.lane.is_recorder());
        let dropped = dormant().filter(|(_, it)| it.dropped_in.is_some());
        let layers = layers.map(|(id, kept)| (id, kept.reserved_bytes()));
        let recorded_bytes = self.recorded_bytes(lanes);
        lanes.reservations_mut().recount(held.into_iter().chain(layers));
        lanes.reservations_mut().add_dropped(dropped.map(|(_, kept)| kept.reserved_bytes()).sum());
        lanes.reservations_mut().add_recorded(recorded_bytes);
        let mut room_bytes = lanes.limits().lane_bytes.unwrap_or(u64::MAX);
        if let Some(dir) = self.state_dir.as_ref().filter(|_| lanes.limits().counts_state_files) {
            let (used_bytes, free_bytes) = (dir.used_bytes(), (self.free_bytes)(dir));
            let transient_bytes =
                lanes.deferred_free().size_bytes() + lanes.spare_log_bytes() as u64;
            lanes.reservations_mut().count_at_least(used_bytes, transient_bytes);
            let limit_bytes = self.tmpfs_share.limit_bytes(used_bytes, free_bytes);
            lanes.reservations_mut().set_file_limit(limit_bytes);
            room_bytes = room_bytes.min(self.tmpfs_share.room_bytes(used_bytes, free_bytes));
            // The total lacks some of what the heirs' files will take (journal/518).
            let unstored_bytes: u64 = lanes.values().map(|lane| lane.unstored_bytes()).sum();
            let total_bytes = lanes.reservations().total_bytes();
            let uncounted_bytes = (used_bytes + unstored_bytes).saturating_sub(total_bytes);
            room_bytes = room_bytes.saturating_sub(uncounted_bytes);
        }
        lanes.reservations_mut().set_room(room_bytes);
        self.set_room_to_record(lanes);
    }

    /// The room for more lanes, if memory or the state directory bounds it.
    pub fn room_bytes(&self, lanes: &LaneTable) -> Option<u64> {
        self.rooms(lanes).into_iter().flatten().min()
    }

    /// The room for more lanes in memory, and in the state directory.
    pub fn rooms(&self, lanes: &LaneTable) -> [Option<u64>; 2] {
        let mut reserved_bytes = lanes.reservations().total_bytes();
        // An heir's file takes its room only as it is rebuilt, and then on top of all the other files.
        if let Some(dir) = self.state_dir.as_ref().filter(|_| lanes.limits().counts_state_files) {
            let unstored_bytes: u64 = lanes.values().map(|it| it.unstored_bytes()).sum();
            reserved_bytes = reserved_bytes.max(dir.used_bytes() + unstored_bytes);
        }
        let in_memory = lanes.limits().lane_bytes.map(|all| all.saturating_sub(reserved_bytes));
        let in_files = self.state_dir.as_ref().map(|dir| {
            (self.free_bytes)(dir).saturating_sub(reserved_bytes.saturating_sub(dir.used_bytes()))
        });
        [in_memory, in_files]
    }
}
