//! A node's background work. Each job decides when to do one kind of it, and owns what that takes.
//!
//! Jobs call the lanes, and the lanes never call a job. So a new job is a file here and a field of
//! [`Jobs`].

mod backup;
mod duty_cycle;
mod maintenance;
mod page_check;
mod repair;
mod restore;
mod scrub;
mod stand_ins;
mod training;

use std::time::Duration;

use ::backup::StoreOutcome;
use cluster::{ClockReading, ClusterMap, LaneId, MonoTime, NodeId, NodeStats};

use self::backup::BackupWriter;
pub use self::backup::backup_bytes;
use self::maintenance::MaintenanceScheduler;
use self::page_check::PageCheckScheduler;
use self::repair::RepairScheduler;
use self::restore::RestoreScheduler;
use self::scrub::ScrubScheduler;
use self::stand_ins::StandInCaches;
use self::training::TrainingScheduler;
pub use self::training::{TrainingJob, TrainingOutcome};
use crate::holding::Holding;
use crate::lanes::LaneEvent;
use crate::lanes::held::LaneRole;
use crate::lanes::table::LaneTable;
use crate::lanes::txn::TxnOptions;
use crate::load::NodeLoad;

pub struct Jobs {
    repairs: RepairScheduler,
    stand_ins: StandInCaches,
    scrub: ScrubScheduler,
    page_check: PageCheckScheduler,
    maintenance: MaintenanceScheduler,
    training: TrainingScheduler,
    backup: Option<BackupWriter>,
    restore: Option<RestoreScheduler>,
}

impl Jobs {
    pub fn new(table: &mut LaneTable, stopwatch_us: fn() -> u64, now: MonoTime) -> Self {
        let compressor = &mut table.txn_buffers.compressor;
        Self {
            repairs: RepairScheduler::new(&table.limits.geometry),
            stand_ins: StandInCaches::default(),
            scrub: ScrubScheduler::default(),
            page_check: PageCheckScheduler::default(),
            maintenance: MaintenanceScheduler::new(stopwatch_us),
            training: TrainingScheduler::new(table.limits.training, compressor, now),
            backup: None,
            restore: None,
        }
    }

    /// Takes up the work that an earlier process has noted in the state directory.
    pub fn recover(&mut self, holding: &Holding) {
        self.scrub.recover(holding);
    }

    /// Ends the jobs that belong to the node's former id.
    pub fn reset(&mut self) {
        self.backup = None;
        self.restore = None;
    }

    /// Call this once the lanes have followed `map`.
    pub fn handle_map(
        &mut self,
        table: &mut LaneTable,
        node: NodeId,
        map: &ClusterMap,
        now: MonoTime,
    ) {
        self.training.set_mode(&mut table.txn_buffers.compressor, map.settings.compression);
        // Every lane is now dirty, so the next flush queues the repairs again by their new slack.
        self.repairs.clear();
        self.repairs.follow_restarts(map);
        self.scrub.begin_round(map.settings.scrub_round, table);
        RestoreScheduler::follow_map(&mut self.restore, map, table);
        BackupWriter::follow_map(&mut self.backup, node, map, table, now);
    }

    /// Call this after the lanes have handled messages, and before any request runs: a restore may
    /// have to close a lane that has returned. [restore-closes-lanes]
    #[inline]
    pub fn follow_returns(
        &mut self,
        holding: &mut Holding,
        table: &mut LaneTable,
        map: Option<&ClusterMap>,
    ) {
        if holding.take_new_lane() {
            let map = map.expect("a lane begins only under a map");
            RestoreScheduler::follow_map(&mut self.restore, map, table);
        }
    }

    #[inline]
    pub fn handle_event(
        &mut self,
        table: &mut LaneTable,
        id: LaneId,
        event: LaneEvent,
        now: ClockReading,
    ) {
        match (event, &mut self.backup) {
            (LaneEvent::Saved(_) | LaneEvent::Progressed, Some(backup)) => {
                let unix_us = backup.unix_us(now);
                if let Some((data, _)) = table.data_mut(id) {
                    backup.record_logged(data.owner.label_backup_log(unix_us));
                }
            }
            (LaneEvent::HasRepairs { slack }, _) => self.repairs.enqueue(id, slack),
            _ => {}
        }
    }

    pub fn tick_backup(
        &mut self,
        table: &mut LaneTable,
        map: Option<&ClusterMap>,
        now: ClockReading,
    ) {
        if let (Some(backup), Some(map)) = (&mut self.backup, map) {
            backup.tick(map, table, now);
        }
    }

    pub fn tick(&mut self, holding: &Holding, table: &mut LaneTable, clocks: ClockReading) {
        let now = clocks.instant;
        self.stand_ins.tick(holding, table);
        self.maintenance.tick(table);
        self.repairs.tick(table, &self.scrub);
        self.scrub.tick(holding, table);
        self.page_check.tick(table, now);
        let lane_bytes = typical_lane_bytes(table);
        self.training.tick(&mut table.txn_buffers.compressor, lane_bytes, clocks);
    }

    /// Does one turn's share of each kind of work. The turn has been `busy` so far.
    pub fn run(
        &mut self,
        holding: &Holding,
        table: &mut LaneTable,
        options: TxnOptions,
        load: NodeLoad,
        busy: Duration,
    ) {
        self.repairs.run(table, &mut self.scrub, options);
        self.page_check.run(table, options.now);
        self.maintenance.run(table, options, load.has_clients, busy);
        if let Some(restore) = &mut self.restore {
            restore.run(table, options);
        }
        self.stand_ins.trim(holding, table);
    }

    /// Does one turn's share of the backup's work.
    #[inline]
    pub fn run_backup(&mut self, holding: &mut Holding, table: &mut LaneTable, now: ClockReading) {
        if let Some(backup) = &mut self.backup {
            backup.run(table, holding.leases_mut(), now);
        }
    }

    /// When there is more to do, if no message comes first.
    pub fn deadline(&self, table: &LaneTable, load: NodeLoad, now: MonoTime) -> Option<MonoTime> {
        let deadlines = [
            self.repairs.deadline(table, now),
            self.maintenance.deadline(load.has_clients, now),
            self.page_check.deadline(),
            self.backup.as_ref().map(BackupWriter::deadline),
            self.restore.as_ref().and_then(|restore| restore.deadline(now)),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub fn handle_store_outcome(
        &mut self,
        table: &mut LaneTable,
        id: u64,
        outcome: StoreOutcome,
        now: ClockReading,
    ) {
        if let Some(backup) = &mut self.backup {
            backup.handle_outcome(id, &outcome, table, now);
        }
        if let Some(restore) = &mut self.restore {
            restore.handle_outcome(id, outcome, table, now.instant);
        }
    }

    /// A request for the time by which to date the backup, if one is due.
    pub fn poll_time_request(&mut self, now: ClockReading) -> Option<cluster::FromNode> {
        self.backup.as_mut()?.poll_time_request(now)
    }

    /// Returns the answer for the controller that sent `report`.
    pub fn handle_time(
        &mut self,
        table: &mut LaneTable,
        report: cluster::TimeReport,
        now: ClockReading,
    ) -> Option<cluster::FromNode> {
        self.backup.as_mut()?.handle_time(report, table, now)
    }

    /// Whether the backup has news for the controllers that has not been taken yet.
    pub fn take_backup_news(&mut self, table: &mut LaneTable, now: MonoTime) -> bool {
        self.backup.as_ref().is_some_and(|backup| backup.take_news(table, now))
    }

    /// Whether a restore has news for the controllers that has not been taken yet.
    pub fn take_restore_news(&mut self) -> bool {
        self.restore.as_mut().is_some_and(|restore| std::mem::take(&mut restore.has_news))
    }

    #[inline]
    pub fn poll_training(&mut self) -> Option<TrainingJob> {
        self.training.poll_job()
    }

    pub fn handle_training(&mut self, table: &mut LaneTable, outcome: TrainingOutcome) {
        self.training.handle_outcome(&mut table.txn_buffers.compressor, outcome);
    }

    /// The statistics of the lanes and of the work on them.
    pub fn stats(
        &mut self,
        holding: &mut Holding,
        table: &mut LaneTable,
        options: TxnOptions,
    ) -> NodeStats {
        let (mut stats, needs_scrub) = holding.stats(table, options);
        stats.scrub_round = self.scrub.finished_round();
        stats.memory.buffers += self.buffer_bytes() as u64;
        if needs_scrub {
            tracing::warn!("the state directory had damaged pages; scrubbing this node's parities");
            self.scrub.handle_damage(holding, table);
        }
        stats.compression.adopted_dictionaries = self.training.adopted;
        let unscrubbed = |id| match &table.held.get(&id)?.role {
            LaneRole::Parity(parity) => Some(parity.unscrubbed_bytes()),
            LaneRole::Data(_) => None,
        };
        NodeStats {
            scrub_pending_bytes: self.scrub.pending().filter_map(unscrubbed).sum(),
            backup: self.backup.as_ref().map(|it| it.stats(table, options.now)),
            restore: self.restore.as_ref().map(|it| it.stats(table)),
            page_check_passes: self.page_check.passes,
            page_check_bytes: self.page_check.checked_bytes,
            ..stats
        }
    }

    pub fn buffer_bytes(&self) -> usize {
        self.backup.as_ref().map_or(0, BackupWriter::buffer_bytes)
    }
}

/// The raw data of the lane that the average byte is in, as of the last statistics.
fn typical_lane_bytes(table: &LaneTable) -> u64 {
    let sizes = || table.data_lanes().map(|(_, data)| u128::from(data.usage.raw_bytes));
    (sizes().map(|size| size * size).sum::<u128>() / sizes().sum::<u128>().max(1)) as u64
}
