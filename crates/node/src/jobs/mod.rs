//! A node's background work. Each job decides when to do one kind of it, and owns what that takes.
//!
//! Jobs call the lanes, and the lanes never call a job. So a new job is a file here that implements
//! [`Job`], and a field of [`Jobs`].

mod backup;
mod clock_report;
mod duty_cycle;
mod eviction;
mod job;
mod journals;
mod key_survey;
mod maintenance;
mod page_check;
mod repair;
mod reshape;
mod restore;
mod scrub;
mod stand_ins;
mod training;

use ::backup::StoreOutcome;
use cluster::{ClusterMap, LaneId, MonoTime, NodeId, NodeStats};

use self::backup::BackupWriter;
pub use self::backup::backup_bytes;
use self::clock_report::ClockReporter;
use self::eviction::Evictor;
pub use self::job::{Job, JobTable, LentLanes, TurnBudget};
use self::journals::JournalScheduler;
use self::key_survey::KeySurveyor;
use self::maintenance::MaintenanceScheduler;
use self::page_check::PageCheckScheduler;
use self::repair::RepairScheduler;
use self::reshape::Reshaper;
pub use self::reshape::SwitchProof;
use self::restore::RestoreScheduler;
use self::scrub::ScrubScheduler;
use self::stand_ins::StandInCaches;
use self::training::TrainingScheduler;
pub use self::training::{TrainingJob, TrainingOutcome, codec_of};
use crate::holding::Holding;
use crate::lanes::LaneEvent;
use crate::lanes::held::LaneRole;
use crate::lanes::table::LaneTable;
use crate::load::NodeLoad;

pub struct Jobs {
    repairs: Repairs,
    stand_ins: StandInCaches,
    page_check: PageCheckScheduler,
    journals: JournalScheduler,
    maintenance: MaintenanceScheduler,
    key_survey: KeySurveyor,
    evictor: Evictor,
    training: TrainingScheduler,
    backup: Option<BackupWriter>,
    clock_reporter: ClockReporter,
    restore: Option<RestoreScheduler>,
    reshaper: Reshaper,
    /// The driver does a live import's work, as a client of the lanes, and reports this.
    import: Option<cluster::ImportStats>,
    store_reads: u64,
}

impl Jobs {
    pub fn new(table: &mut JobTable<'_>, stopwatch_us: fn() -> u64) -> Self {
        let now = table.clocks.instant;
        let limits = *table.limits();
        Self {
            repairs: Repairs {
                rebuilds: RepairScheduler::new(&limits.geometry),
                scrub: ScrubScheduler::default(),
            },
            stand_ins: StandInCaches::default(),
            page_check: PageCheckScheduler::default(),
            journals: JournalScheduler::new(stopwatch_us),
            maintenance: MaintenanceScheduler::new(stopwatch_us),
            key_survey: KeySurveyor::default(),
            evictor: Evictor::new(stopwatch_us),
            training: TrainingScheduler::new(limits.training, table.compressor_mut(), now),
            backup: None,
            clock_reporter: ClockReporter::default(),
            restore: None,
            reshaper: Reshaper::new(stopwatch_us),
            import: None,
            store_reads: 0,
        }
    }

    /// Takes up the work that an earlier process has noted in the state directory.
    pub fn recover(&mut self, holding: &Holding) {
        self.repairs.scrub.recover(holding);
    }

    /// Ends the jobs that belong to the node's former id.
    pub fn reset(&mut self) {
        self.backup = None;
        self.restore = None;
        self.reshaper.reset();
    }

    /// A lane has returned between two maps. Call this before any request runs, since a restore may have to
    /// close the lane. [restore-closes-lanes]
    pub fn handle_return(&mut self, table: &mut JobTable<'_>, map: &ClusterMap) {
        RestoreScheduler::follow_map(&mut self.restore, map, table);
    }

    /// The backup's part of a tick, which comes before the lanes'.
    pub fn tick_backup(&mut self, table: &mut JobTable<'_>, map: Option<&ClusterMap>) {
        if let (Some(backup), Some(map)) = (&mut self.backup, map) {
            backup.tick(map, table, table.clocks);
        }
    }

    /// Does one turn's share of the backup's work, once the turn's requests have run.
    #[inline]
    pub fn run_backup(&mut self, table: &mut JobTable<'_>) {
        if let Some(backup) = &mut self.backup {
            backup.run(table, table.clocks);
        }
    }

    pub fn handle_store_outcome(
        &mut self,
        table: &mut JobTable<'_>,
        id: u64,
        outcome: StoreOutcome,
    ) {
        let now = table.clocks;
        if let Some(backup) = &mut self.backup {
            backup.handle_outcome(id, &outcome, table, now);
        }
        if let Some(restore) = &mut self.restore {
            restore.handle_outcome(id, outcome, table, now.instant);
        }
    }

    /// A request for the hosts' time, if one is due.
    pub fn poll_time_request(&mut self, now: cluster::ClockReading) -> Option<cluster::FromNode> {
        match &mut self.backup {
            Some(backup) => backup.poll_time_request(now),
            None => self.clock_reporter.poll_request(now.instant),
        }
    }

    /// Returns the answer for the controller that sent `report`.
    pub fn handle_time(
        &mut self,
        table: &mut JobTable<'_>,
        report: cluster::TimeReport,
    ) -> Option<cluster::FromNode> {
        match &mut self.backup {
            Some(backup) => backup.handle_time(report, table, table.clocks),
            None => ClockReporter::answer(report, table.clocks),
        }
    }

    /// Whether the backup has news for the controllers that has not been taken yet.
    pub fn take_backup_news(&mut self, table: &mut JobTable<'_>) -> bool {
        self.backup.as_ref().is_some_and(|backup| backup.take_news(table, table.clocks.instant))
    }

    /// Whether a restore has news for the controllers that has not been taken yet.
    pub fn take_restore_news(&mut self) -> bool {
        self.restore.as_mut().is_some_and(|restore| std::mem::take(&mut restore.has_news))
    }

    #[inline]
    pub fn poll_training(&mut self) -> Option<TrainingJob> {
        self.training.poll_job()
    }

    pub fn handle_training(&mut self, table: &mut JobTable<'_>, outcome: TrainingOutcome) {
        self.training.handle_outcome(table.compressor_mut(), outcome);
    }

    /// The statistics of the lanes and of the work on them.
    pub fn stats(&mut self, table: &mut JobTable<'_>) -> NodeStats {
        let (mut stats, needs_scrub) = table.stats();
        stats.scrub_round = self.repairs.scrub.finished_round();
        stats.memory.buffers += self.buffer_bytes() as u64;
        if needs_scrub {
            tracing::warn!("the state directory had damaged pages; scrubbing this node's parities");
            self.repairs.scrub.handle_damage(table);
        }
        stats.compression.adopted_dictionaries = self.training.adopted;
        let unscrubbed = |id| match table.get(id)?.role() {
            LaneRole::Parity(parity) => Some(parity.unscrubbed_bytes()),
            LaneRole::Data(_) => None,
        };
        NodeStats {
            scrub_pending_bytes: self.repairs.scrub.pending().filter_map(unscrubbed).sum(),
            backup: self.backup.as_ref().map(|it| it.stats(table, table.clocks.instant)),
            restore: self.restore.as_ref().map(|it| it.stats(table, self.store_reads)),
            import: self.import.clone(),
            evicted_keys: self.evictor.evicted_keys,
            key_survey: self.key_survey.report.clone(),
            page_check_passes: self.page_check.passes,
            page_check_bytes: self.page_check.checked_bytes,
            ..stats
        }
    }

    #[inline]
    pub fn reshaper(&mut self) -> &mut Reshaper {
        &mut self.reshaper
    }

    /// See [`Evictor::run`].
    #[inline]
    pub fn evict(&mut self, table: &mut JobTable<'_>, engine: &mut commands::CommandEngine) {
        self.evictor.run(table, engine, &mut self.maintenance);
    }

    pub fn evictor(&mut self) -> &mut Evictor {
        &mut self.evictor
    }

    pub fn has_full_marks(&self) -> bool {
        self.key_survey.has_full_marks
    }

    pub fn evicted_keys(&self) -> u64 {
        self.evictor.evicted_keys
    }

    pub fn set_store_reads(&mut self, reads: u64) {
        self.store_reads = reads;
    }

    pub fn set_import_stats(&mut self, stats: Option<cluster::ImportStats>) {
        self.import = stats;
    }

    pub fn buffer_bytes(&self) -> usize {
        let import_bytes = self.import.as_ref().map_or(0, |it| it.buffer_bytes as usize);
        self.backup.as_ref().map_or(0, BackupWriter::buffer_bytes)
            + import_bytes
            + self.reshaper.buffer_bytes()
    }
}

impl Jobs {
    /// Every job, in the order in which they take their steps.
    #[inline(always)]
    fn each(&mut self, mut visit: impl FnMut(&mut dyn Job)) {
        visit(&mut self.repairs);
        visit(&mut self.page_check);
        visit(&mut self.journals);
        visit(&mut self.key_survey);
        visit(&mut self.evictor);
        visit(&mut self.maintenance);
        visit(&mut self.training);
        visit(&mut self.restore);
        visit(&mut self.stand_ins);
        visit(&mut self.backup);
        // It comes after every job that changes keys, and so finds their changes in the same turn.
        visit(&mut self.reshaper);
    }
}

impl Job for Jobs {
    fn handle_map(&mut self, table: &mut JobTable<'_>, map: &ClusterMap, node: NodeId) {
        self.each(|job| job.handle_map(table, map, node));
        self.key_survey.has_full_marks = self.evictor.needs_marks();
    }

    #[inline]
    fn handle_event(&mut self, table: &mut JobTable<'_>, lane: LaneId, event: LaneEvent) {
        self.each(|job| job.handle_event(table, lane, event));
    }

    fn tick(&mut self, table: &mut JobTable<'_>) {
        self.each(|job| job.tick(table));
    }

    fn step(&mut self, table: &mut JobTable<'_>, budget: TurnBudget) {
        self.each(|job| job.step(table, budget));
    }

    fn deadline(&self, table: &LaneTable, load: NodeLoad, now: MonoTime) -> Option<MonoTime> {
        let deadlines = [
            self.repairs.deadline(table, load, now),
            self.journals.deadline(table, load, now),
            self.maintenance.deadline(table, load, now),
            self.evictor.deadline(table, load, now),
            self.page_check.deadline(table, load, now),
            self.backup.deadline(table, load, now),
            self.restore.deadline(table, load, now),
            self.reshaper.deadline(table, load, now),
        ];
        deadlines.into_iter().flatten().min()
    }
}

/// Rebuilds and scrubs, which share one window of pages.
struct Repairs {
    rebuilds: RepairScheduler,
    scrub: ScrubScheduler,
}

impl Job for Repairs {
    fn handle_map(&mut self, table: &mut JobTable<'_>, map: &ClusterMap, node: NodeId) {
        self.rebuilds.handle_map(map, node, table.options.now);
        self.scrub.follow_rebuilds(map, node);
        self.scrub.begin_round(map.settings.scrub_round, table);
    }

    #[inline]
    fn handle_event(&mut self, _: &mut JobTable<'_>, lane: LaneId, event: LaneEvent) {
        if let LaneEvent::HasRepairs { slack } = event {
            self.rebuilds.enqueue(lane, slack);
        }
    }

    fn tick(&mut self, table: &mut JobTable<'_>) {
        self.rebuilds.tick(table, &self.scrub);
        self.scrub.tick(table);
    }

    fn step(&mut self, table: &mut JobTable<'_>, budget: TurnBudget) {
        // To a repair, a wait for its node's clients is like a wait for a core.
        let core_wait = budget.load.core_wait.max(budget.load.request_turn);
        self.scrub.hurry(table);
        self.rebuilds.run(table, &mut self.scrub, core_wait);
    }

    fn deadline(&self, table: &LaneTable, _: NodeLoad, now: MonoTime) -> Option<MonoTime> {
        self.rebuilds.deadline(table, now).into_iter().chain(self.scrub.deadline()).min()
    }
}
