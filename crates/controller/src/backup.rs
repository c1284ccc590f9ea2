//! The controller's part in backups: it puts the operator's setting into the map, and keeps track of
//! how far each lane's backup has got. It never touches the store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::{
    BackupSettings, BackupStats, ClusterMap, ClusterSettings, LaneBackupStats, LaneId, MapVersion,
    MemberState, MonoTime, NodeId, StripeId,
};
use status::LaneBackupProgress;

/// Nodes report about this often. A backup is taken to keep up for that long after a report.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const DEFAULT_RETENTIONS_S: (u64, u64) =
    (BackupSettings::DEFAULT_RETENTION.as_secs(), BackupSettings::DEFAULT_LOG_RETENTION.as_secs());

/// What a controller was told about backups when it was started. Whatever it was not told stays as the map has it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BackupConfig {
    /// Where to back up to.
    pub target: Option<BackupTarget>,
    /// How far back a restore must be able to go.
    pub retention_s: Option<u64>,
    /// How far back it must be able to go to any moment.
    pub log_retention_s: Option<u64>,
}

/// Where a cluster is backed up to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BackupTarget {
    /// Nowhere.
    Off,
    /// A directory or a bucket.
    Url(String),
}

impl BackupConfig {
    /// Changes the `settings` of a map that is to get this `version`.
    pub(crate) fn apply(&self, settings: &mut ClusterSettings, version: MapVersion) {
        let current = settings.backup.take();
        let stored = current.as_ref().map(|it| (it.retention_s, it.log_retention_s));
        let stored = stored.or(settings.idle_retentions_s.take()).unwrap_or(DEFAULT_RETENTIONS_S);
        // The log is never kept longer than the rest. So a setting that was left out gives way to one that is given.
        let retention_s =
            self.retention_s.unwrap_or(stored.0.max(self.log_retention_s.unwrap_or(0)));
        let log_retention_s = self.log_retention_s.unwrap_or(stored.1).min(retention_s);
        let url = match &self.target {
            Some(BackupTarget::Off) => None,
            Some(BackupTarget::Url(url)) => Some(url.clone()),
            None => current.as_ref().map(|it| it.url.clone()),
        };
        let Some(url) = url else {
            settings.idle_retentions_s =
                Some((retention_s, log_retention_s)).filter(|&it| it != DEFAULT_RETENTIONS_S);
            return;
        };
        let began = current.as_ref().filter(|it| it.url == url).map_or(version, |it| it.began);
        let round = current.map_or(0, |it| it.round);
        settings.backup = Some(BackupSettings { url, began, retention_s, log_retention_s, round });
    }

    /// Whether `map` has all that the controller was told.
    pub(crate) fn is_in(&self, map: &ClusterMap) -> bool {
        let mut settings = map.settings.clone();
        self.apply(&mut settings, map.version());
        settings == map.settings
    }
}

/// The latest report on each lane. It outlives the lane's owner, so that a backup which is behind is
/// still seen to be so after a failover, and so that the cost of restoring a lost lane is known.
#[derive(Clone, Debug, Default)]
pub(crate) struct BackupLedger {
    /// The [`BackupSettings::began`] of the backup, and when this controller first saw it.
    backup: Option<(MapVersion, MonoTime)>,
    lanes: BTreeMap<LaneId, LaneRecord>,
    /// When some lanes that have no record were found not to be in the backup after all.
    voided_at: BTreeMap<LaneId, MonoTime>,
    /// Each node's [`BackupStats::unseen_owners`], if it has any.
    unseen_by: BTreeMap<NodeId, Vec<NodeId>>,
    /// Since when some stripes are known to have saved no write.
    stopped_at: BTreeMap<StripeId, MonoTime>,
}

#[derive(Clone, Copy, Debug)]
struct LaneRecord {
    lag: Duration,
    /// The owner's [`BackupStats::checked_ms_ago`].
    checked_ago: Duration,
    reported_at: MonoTime,
    round: u64,
    /// Every write that was saved this long before the report was in the store when that was last checked.
    confirmed_lag: Option<Duration>,
    /// The lag was never over `worst_lag` from this time to the report. So a later check confirms all but that much.
    worst_lag_since: MonoTime,
    worst_lag: Duration,
}

impl LaneRecord {
    /// The record of a `report`, which takes the place of any `former` one.
    fn new(
        report: &LaneBackupStats,
        checked_ago: Duration,
        former: Option<&Self>,
        now: MonoTime,
    ) -> Self {
        let lag = Duration::from_millis(report.lag_ms);
        let mut record = Self {
            lag,
            checked_ago,
            reported_at: now,
            round: report.round,
            confirmed_lag: None,
            worst_lag_since: now,
            worst_lag: lag,
        };
        let Some(former) = former else { return record };
        record.round = record.round.max(former.round);
        // Nothing may have been stored until just before this report.
        let elapsed = now - former.reported_at;
        let worst_lag = former.worst_lag.max(former.lag.saturating_add(elapsed)).max(lag);
        if checked_ago <= now - former.worst_lag_since {
            record.confirmed_lag = Some(checked_ago.saturating_add(worst_lag));
        } else {
            record.confirmed_lag = former.confirmed_lag.map(|it| it.saturating_add(elapsed));
            record.worst_lag_since = former.worst_lag_since;
            record.worst_lag = worst_lag;
        }
        record
    }

    fn worse(self, other: Self) -> Self {
        Self {
            lag: self.lag.max(other.lag),
            checked_ago: self.checked_ago.max(other.checked_ago),
            reported_at: self.reported_at.min(other.reported_at),
            round: self.round.min(other.round),
            confirmed_lag: self.confirmed_lag.zip(other.confirmed_lag).map(|(a, b)| a.max(b)),
            worst_lag_since: self.worst_lag_since.max(other.worst_lag_since),
            worst_lag: self.worst_lag.max(other.worst_lag),
        }
    }
}

impl BackupLedger {
    pub fn follow_map(&mut self, map: &ClusterMap, now: MonoTime) {
        let began = map.settings.backup.as_ref().map(|it| it.began);
        if began != self.backup.map(|(began, _)| began) {
            *self = Self { backup: began.map(|began| (began, now)), ..Self::default() };
        }
        self.unseen_by
            .retain(|node, _| map.members.get(node).is_some_and(|it| it.state == MemberState::Up));
        // Holders that are only out of reach may not have heard of a halt, and go on among themselves.
        // A closed port may be a firewall's doing, so only another process on it shows that one has ended.
        let up = map.members.values().filter(|it| it.state == MemberState::Up);
        let heard_ports: BTreeSet<_> = up.map(|it| it.profile.socket()).collect();
        let is_accounted_for = |node| {
            map.members.get(&node).is_none_or(|it| heard_ports.contains(&it.profile.socket()))
        };
        let stripes = map.stripes_with_ids();
        let stopped = stripes.filter(|(_, it)| it.halted && it.nodes().all(is_accounted_for));
        let since = |id| self.stopped_at.get(&id).copied().unwrap_or(now);
        self.stopped_at = stopped.map(|(id, _)| (id, since(id))).collect();
    }

    /// Gives each lane that a reshape has made the worst record of those that had its slots, since a restore takes
    /// their checkpoints until it has its own.
    pub fn follow_slots(&mut self, old: &ClusterMap, new: &ClusterMap) {
        if old.slots == new.slots {
            return;
        }
        let inherit = |range: &cluster::SlotRange| {
            let skipped = old.slots.partition_point(|it| it.last < range.first);
            let overlapped = old.slots[skipped..].iter().take_while(|it| it.first <= range.last);
            let records = overlapped.map(|it| self.lanes.get(&it.lane).copied());
            Some((range.lane, records.reduce(|one, other| Some(one?.worse(other?)))??))
        };
        self.lanes = new.slots.iter().filter_map(inherit).collect();
    }

    /// Records what a node says of the lanes that it owns.
    pub fn record(&mut self, node: NodeId, stats: &BackupStats, map: &ClusterMap, now: MonoTime) {
        if self.backup.map(|(began, _)| began) != stats.began {
            return;
        }
        let is_owned = |lane: LaneId| map.holder(lane).is_some_and(|it| it.node == node);
        match stats.unseen_owners.is_empty() {
            true => self.unseen_by.remove(&node),
            false => self.unseen_by.insert(node, stats.unseen_owners.clone()),
        };
        // What a node stores is of no use if the others cannot see it.
        let is_unseen = self.unseen_by.values().any(|it| it.contains(&node));
        let (false_reports, reports) =
            stats.lanes.split_at(if is_unseen { stats.lanes.len() } else { 0 });
        let void = stats.void_lanes.iter().copied().chain(false_reports.iter().map(|it| it.lane));
        for lane in void.filter(|&lane| is_owned(lane)) {
            if self.lanes.remove(&lane).is_some() {
                self.voided_at.insert(lane, now);
            }
        }
        for report in reports.iter().filter(|it| is_owned(it.lane)) {
            let checked_ago = Duration::from_millis(stats.checked_ms_ago);
            let record = LaneRecord::new(report, checked_ago, self.lanes.get(&report.lane), now);
            self.lanes.insert(report.lane, record);
        }
    }

    pub fn progress(&self, lane: LaneId, now: MonoTime) -> LaneBackupProgress {
        let Some(record) = self.lanes.get(&lane) else {
            let since = self.voided_at.get(&lane).copied().or(self.backup.map(|(_, at)| at));
            let lag = since.map_or(Duration::ZERO, |since| now - since);
            return LaneBackupProgress { lag, ..Default::default() };
        };
        let since_report = |until: MonoTime| until - record.reported_at;
        // An owner that is no longer heard may still take writes, and one that is may hear of a halt late.
        let written_until = self.stopped_at.get(&lane.stripe).copied().unwrap_or(now);
        LaneBackupProgress {
            lag: record.lag.saturating_add(since_report(now).saturating_sub(REPORT_INTERVAL)),
            checked_ago: Some(record.checked_ago.saturating_add(since_report(now))),
            confirmed_lag: record.confirmed_lag.map(|it| it.saturating_add(since_report(now))),
            round: record.round,
            unstored_writes: Some(
                record.lag.saturating_add(since_report(written_until + REPORT_INTERVAL)),
            ),
        }
    }
}
