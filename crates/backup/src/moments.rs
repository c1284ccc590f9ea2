//! The moments that a backup can be restored to: every recent one, and a few earlier *restore points*.
//!
//! ```text
//!      |<---------------------- retention ---------------------->|
//!    o         o         o         o         o     ==============|  now
//!    restore points                                log retention
//! ```
//!
//! A log takes several times the data in an hour of heavy writes. For a restore point, only the
//! checkpoints just before it are kept, with the log from there up to the point. So a restore to a
//! point is like any other, and brings every slot to one moment.
//!
//! The moments are recorded in the name of an empty object, before anything is removed on their account.

use std::time::Duration;

use cluster::{BackupSettings, ClusterId};

use crate::{BackupError, ObjectStore, StoreError, names};

/// Restore points are this many to a retention.
pub const POINTS_PER_RETENTION: u32 = 4;
/// Every lane is copied in this last part of the time between two points, so that a point needs little log.
const LEAD_DIVISOR: u32 = 16;
/// A file's name has room for this many. There are over six only after the retention has been raised.
const MAX_POINTS: usize = 16;

/// How far back a backup reaches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retention {
    /// Some moment that is at least this old can be restored.
    pub whole: Duration,
    /// Every moment within this time can be.
    pub log: Duration,
}

impl Retention {
    /// What a cluster has unless it is given another.
    pub const DEFAULT: Self = Self {
        whole: BackupSettings::DEFAULT_RETENTION,
        log: BackupSettings::DEFAULT_LOG_RETENTION,
    };

    /// How long before a restore point its checkpoints are begun.
    pub fn lead(self) -> Duration {
        self.whole / POINTS_PER_RETENTION / LEAD_DIVISOR
    }

    /// The latest Unix time, up to `now_us`, at which the checkpoints for a restore point fell due.
    pub fn checkpoints_due_us(self, now_us: u64) -> u64 {
        let lead_us = self.lead().as_micros() as u64;
        now_us.saturating_sub((now_us + lead_us) % self.spacing_us())
    }

    fn spacing_us(self) -> u64 {
        (self.whole / POINTS_PER_RETENTION).as_millis().max(1) as u64 * 1000
    }
}

/// Unix times in microseconds, each a whole millisecond. The default keeps every moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeptMoments {
    /// Every moment from this one on is kept.
    pub from_us: u64,
    /// The earlier moments that are kept, in order.
    pub points_us: Vec<u64>,
}

impl KeptMoments {
    /// The latest moments that have been recorded, and the names of all the records.
    pub(crate) fn read(
        store: &dyn ObjectStore,
        cluster: ClusterId,
    ) -> Result<(Self, Vec<String>), StoreError> {
        let objects = store.list_all(names::moments_folder(cluster))?;
        let names: Vec<_> = objects.into_iter().map(|it| it.name).collect();
        Ok((names.iter().filter_map(|it| Self::parse(it)).max().unwrap_or_default(), names))
    }

    pub(crate) fn name(&self, cluster: ClusterId) -> String {
        let times = [&self.from_us].into_iter().chain(&self.points_us);
        let times: Vec<_> = times.map(|time_us| (time_us / 1000).to_string()).collect();
        format!("{}/{}", names::moments_folder(cluster), times.join("-"))
    }

    pub(crate) fn parse(name: &str) -> Option<Self> {
        let mut times = names::last_part(name).split('-');
        let to_us = |text: &str| text.parse::<u64>().ok()?.checked_mul(1000);
        Some(Self {
            from_us: to_us(times.next()?)?,
            points_us: times.map(to_us).collect::<Option<_>>()?,
        })
    }

    /// Fails if `until_us` lies between two moments that are kept.
    pub(crate) fn check(&self, until_us: Option<u64>) -> Result<(), BackupError> {
        let Some(until_us) = until_us.filter(|&it| it < self.from_us) else { return Ok(()) };
        let (earlier, later) =
            self.points_us.split_at(self.points_us.partition_point(|&it| it <= until_us));
        match earlier.last() {
            Some(&before_us) if before_us < until_us => Err(BackupError::NotKept {
                before_us,
                after_us: later.first().copied().unwrap_or(self.from_us),
            }),
            _ => Ok(()),
        }
    }

    /// The moments to keep at `now_us`, in a backup that has had every slot since `complete_us`. That
    /// is its first point, and the others are multiples of their spacing, so that all pruners agree.
    pub(crate) fn advance(
        &self,
        now_us: u64,
        retention: Retention,
        complete_us: Option<u64>,
    ) -> Self {
        let ago = |span: Duration| now_us.saturating_sub(span.as_micros() as u64) / 1000 * 1000;
        let (oldest_us, wanted_us) =
            (ago(retention.whole), ago(retention.log.min(retention.whole)));
        // A clock that was far ahead must not deny every restore until its time has come.
        let former_us = if self.from_us > now_us { wanted_us } else { self.from_us };
        let from_us = wanted_us.max(former_us);

        let mut points_us = self.points_us.clone();
        if let Some(complete_us) = complete_us.map(|it| it.next_multiple_of(1000)) {
            let spacing_us = retention.spacing_us();
            let start_us = former_us.max(oldest_us.saturating_sub(spacing_us)).max(complete_us + 1);
            if points_us.is_empty() {
                // The manifest may have been late, or its clock behind. What was given up stays so.
                points_us.push(complete_us.max(former_us));
            }
            let first_us = start_us.next_multiple_of(spacing_us);
            points_us.extend((first_us..from_us).step_by(spacing_us as usize));
        }
        points_us.retain(|&it| it < from_us && oldest_us < from_us);
        points_us.drain(..points_us.partition_point(|&it| it <= oldest_us).saturating_sub(1));
        while points_us.len() > MAX_POINTS {
            points_us.remove(1);
        }
        Self { from_us, points_us }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE_US: u64 = 60_000_000;
    const HOUR_US: u64 = 60 * MINUTE_US;
    const DAY: Retention = Retention::DEFAULT;

    /// The moments of a backup that was complete at 00:20, and has been pruned every 15 minutes.
    fn after(hours: u64, retention: Retention) -> KeptMoments {
        (2..=4 * hours).fold(KeptMoments::default(), |kept, quarter| {
            kept.advance(quarter * 15 * MINUTE_US, retention, Some(20 * MINUTE_US))
        })
    }

    #[test]
    fn points_reach_back_to_the_start_and_then_to_just_beyond_the_retention() {
        assert!(after(1, DAY).points_us.is_empty());
        assert_eq!(after(8, DAY).points_us, [20 * MINUTE_US, 6 * HOUR_US]);
        let kept = after(50, DAY);
        assert_eq!(kept.from_us, 49 * HOUR_US);
        assert_eq!(kept.points_us, [24, 30, 36, 42, 48].map(|hour| hour * HOUR_US));
        assert_eq!(KeptMoments::parse(&kept.name(ClusterId(1))), Some(kept));
    }

    #[test]
    fn a_backup_whose_first_manifests_come_late_gets_a_first_point_all_the_same() {
        let incomplete = KeptMoments::default().advance(2 * HOUR_US, DAY, None);
        assert_eq!(incomplete.advance(3 * HOUR_US, DAY, Some(MINUTE_US)).points_us, [HOUR_US]);
    }

    #[test]
    fn a_log_that_is_kept_for_the_whole_retention_needs_no_points() {
        let kept = after(50, Retention { log: Duration::from_hours(100), ..DAY });
        assert_eq!(kept, KeptMoments { from_us: 26 * HOUR_US, points_us: Vec::new() });
    }

    #[test]
    fn a_moment_between_points_is_refused_with_its_neighbours() {
        let check = |hour| after(50, DAY).check(Some(hour * HOUR_US));
        assert!([30, 49, 50].into_iter().all(|hour| check(hour).is_ok()));
        let (before_us, after_us) = (30 * HOUR_US, 36 * HOUR_US);
        assert_eq!(check(31), Err(BackupError::NotKept { before_us, after_us }));
    }

    #[test]
    fn a_clock_that_is_behind_changes_nothing_and_one_that_was_ahead_is_forgotten() {
        let kept = after(50, DAY);
        assert_eq!(kept.advance(49 * HOUR_US, DAY, Some(0)), kept);
        let righted =
            kept.advance(9000 * HOUR_US, DAY, Some(0)).advance(51 * HOUR_US, DAY, Some(0));
        assert_eq!(righted, KeptMoments { from_us: 50 * HOUR_US, points_us: Vec::new() });
    }
}
