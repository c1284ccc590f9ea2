//! What the commands that read a backup share: finding it, and describing it.

use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, anyhow, bail, ensure};
use backup::{BackupError, BackupSurvey, DateDoubt, RestorePlan, SlotSpan, SlotsError};
use backup_store::{BackupStore, StoreUrl};
use cluster::ClusterId;
use status::{ClusterStatus, format};

use crate::{print_line, progress};

/// The most errors that are spelled out.
const MAX_ERRORS: usize = 40;
/// How many lanes are read at once, each of which is held in memory.
const MAX_READERS: usize = 8;
const DOUBT_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// An open store, which may hold the backups of several clusters.
pub struct BackupSource {
    pub url: StoreUrl,
    pub store: BackupStore,
}

impl BackupSource {
    /// Opens a store and runs `work` on it, on a thread that may block.
    pub async fn with<T: Send + 'static>(
        url: StoreUrl,
        work: impl FnOnce(&Self) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || {
            let store =
                BackupStore::open_for_operator(&url).with_context(|| format!("cannot open {url}"));
            let _ =
                sender.send(store.and_then(|store| read_untrusted(|| work(&Self { url, store }))));
        });
        receiver.await?
    }

    /// The clusters that have a backup here, or only `wanted`. There is at least one.
    pub fn clusters(&self, wanted: Option<ClusterId>) -> anyhow::Result<Vec<ClusterId>> {
        let url = &self.url;
        let mut clusters =
            backup::clusters(&self.store).with_context(|| format!("cannot read {url}"))?;
        ensure!(!clusters.is_empty(), "there is no backup in {url}");
        clusters.retain(|&cluster| wanted.is_none_or(|it| it == cluster));
        ensure!(
            !clusters.is_empty(),
            "{url} has no backup of that cluster: see `stripewell backup list`"
        );
        Ok(clusters)
    }

    /// The backup of `wanted`, or else the only one whose cluster was ever written to. A new cluster
    /// is often started with the same `--backup`, and its own empty backup must not be taken for the
    /// old one's.
    pub fn survey(&self, wanted: Option<ClusterId>) -> anyhow::Result<BackupSurvey<'_>> {
        let clusters = self.clusters(wanted)?;
        let read = |&cluster| match BackupSurvey::read(&self.store, cluster) {
            // It may be the very backup that is meant, so no other is chosen in its place.
            Err(error @ BackupError::OtherBuild(_)) if clusters.len() > 1 => {
                bail!("{error}. To read another cluster's backup, name it with --cluster")
            }
            outcome => Ok(outcome?),
        };
        let mut surveys = clusters.iter().map(read).collect::<anyhow::Result<Vec<_>>>()?;
        if surveys.iter().any(BackupSurvey::has_writes) {
            surveys.retain(BackupSurvey::has_writes);
        }
        if let [_, _, ..] = &surveys[..] {
            let ids: Vec<_> = surveys.iter().map(|it| it.catalog.cluster.to_string()).collect();
            bail!(
                "{} has the backups of several clusters ({}): see `stripewell backup list`, and \
                 choose one with --cluster",
                self.url,
                ids.join(", ")
            );
        }
        let survey = surveys.remove(0);
        describe_unknown_names(&survey).into_iter().for_each(print_line);
        Ok(survey)
    }
}

/// Runs `work`, and ends the command with an error if a forged lane breaks an invariant of its reader.
pub fn read_untrusted<T>(work: impl FnOnce() -> T) -> T {
    let fail = |_: &str| {
        eprintln!("error: the backup has a lane that is not valid, though its checksums are right");
        std::process::exit(1)
    };
    runtime::process::contain_panic(fail, work)
}

/// Reads a lane for each of the `items`, several at once, under a progress bar. Returns the results, and the errors.
pub fn read_each<I: Send, T: Send>(
    items: Vec<I>,
    (title, units): (&'static str, &str),
    read: impl Fn(I) -> Result<T, SlotsError> + Sync,
) -> anyhow::Result<(Vec<T>, Vec<SlotsError>)> {
    let bar = progress::bar(title, units)?;
    bar.set_length(items.len() as u64);
    let (items, outcomes) = (Mutex::new(items), Mutex::new((Vec::new(), Vec::new())));
    let next_item = || items.lock().expect("nothing panics under this lock").pop();
    let threads = std::thread::available_parallelism()?.get().min(MAX_READERS);
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(item) = next_item() {
                    let outcome = read_untrusted(|| read(item));
                    let (results, errors) =
                        &mut *outcomes.lock().expect("nothing panics under this lock");
                    match outcome {
                        Ok(result) => results.push(result),
                        Err(error) => errors.push(error),
                    }
                    bar.inc(1);
                }
            });
        }
    });
    Ok(outcomes.into_inner().expect("nothing panics under this lock"))
}

/// What a restore would bring back. If `until_us` is no longer kept, the error names the nearest that are.
pub fn plan(
    survey: &BackupSurvey<'_>,
    slots: &[SlotSpan],
    until_us: Option<u64>,
    trusts_dates: bool,
) -> anyhow::Result<RestorePlan> {
    if let Some(doubt) = until_us.map(|it| lasting_doubt(survey, it)).transpose()?.flatten() {
        let step = format::millis(doubt.step_us.unsigned_abs() / 1000);
        let direction = if doubt.step_us > 0 { "ahead of" } else { "behind" };
        let cause = format!(
            "After {} by the backup's dates, the clocks of most hosts were {step} {direction} them, so \
             --until may be out by that much",
            format_time(doubt.since_us)
        );
        ensure!(
            trusts_dates,
            "nothing was changed, because the backup's dates are in doubt. {cause}. If the clocks were \
             only wrong for some seconds, put them right and try again. Otherwise allow for it, and add \
             --trust-dates"
        );
        print_line(format!("{cause}."));
    }
    let plan = survey.plan(slots, until_us).map_err(|error| match error {
        BackupError::NotKept { before_us, after_us } => anyhow!(
            "nothing was changed, because {error}. The nearest moments for --until are {} and {}",
            format_time(before_us),
            format_time(after_us)
        ),
        error => error.into(),
    })?;
    until_us.and_then(|it| describe_shortfall(&plan, it)).into_iter().for_each(print_line);
    Ok(plan)
}

/// A log whose newest objects are gone looks just like one that ended then, so only the operator can tell.
fn describe_shortfall(plan: &RestorePlan, until_us: u64) -> Option<String> {
    let (earliest_us, _) = plan.moment_range_us()?;
    let short_ms = until_us.saturating_sub(earliest_us) / 1000;
    (short_ms > 0).then(|| {
        format!(
            "Warning: the backup of some slots ends {} before --until, and lacks any later writes.",
            format::millis(short_ms)
        )
    })
}

fn lasting_doubt(survey: &BackupSurvey<'_>, until_us: u64) -> anyhow::Result<Option<DateDoubt>> {
    let start = Instant::now();
    loop {
        match survey.doubt(until_us)? {
            Some(it) if !it.is_final && start.elapsed() < DateDoubt::DISMISSAL_WAIT => {
                std::thread::sleep(DOUBT_POLL_INTERVAL)
            }
            doubt => return Ok(doubt),
        }
    }
}

/// Where a running cluster is backed up to.
pub fn url_of(status: &ClusterStatus) -> anyhow::Result<StoreUrl> {
    let backup =
        status.backup.as_ref().context("this cluster has no backup: name one with --from")?;
    backup.url.parse().map_err(anyhow::Error::msg)
}

pub fn parse_cluster(text: &str) -> Result<ClusterId, String> {
    let advice = |_| "write a cluster's id as `stripewell backup list` shows it".to_owned();
    u64::from_str_radix(text, 16).map(ClusterId).map_err(advice)
}

/// A Unix time in microseconds, from a date with its offset, Unix seconds, or `10m ago`.
pub fn parse_time(text: &str) -> Result<u64, String> {
    let ago = || {
        SystemTime::now().checked_sub(humantime::parse_duration(text.strip_suffix(" ago")?).ok()?)
    };
    let date = || Some(chrono::DateTime::parse_from_rfc3339(text).ok()?.into());
    // A larger number is in milliseconds. As seconds it would be far ahead, and so stand for the latest moment.
    let seconds = text.parse().ok().filter(|&seconds: &f64| seconds < 1e11);
    let unix = || UNIX_EPOCH.checked_add(Duration::try_from_secs_f64(seconds?).ok()?);
    let since_epoch =
        date().or_else(unix).or_else(ago).and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    since_epoch.and_then(|it| it.as_micros().try_into().ok()).ok_or_else(|| {
        "write a time such as 2027-03-01T14:30:00Z, 2027-03-01T15:30:00+01:00 or \"10m ago\", or \
         Unix seconds"
            .to_owned()
    })
}

/// A Unix time in microseconds, as [`parse_time`] reads it.
pub fn format_time(unix_us: u64) -> String {
    let time = chrono::DateTime::from_timestamp_micros(unix_us as i64).unwrap_or_default();
    time.to_rfc3339_opts(chrono::SecondsFormat::Millis, true)
}

/// The moment that every slot reaches, and how much further some get.
pub fn describe_moments(plan: &RestorePlan) -> Option<String> {
    let (earliest_us, latest_us) = plan.moment_range_us()?;
    Some(match (latest_us - earliest_us) / 1000 {
        ..50 => format_time(earliest_us),
        spread => format!(
            "{} (some slots up to {} later)",
            format_time(earliest_us),
            format::millis(spread)
        ),
    })
}

/// Lists the objects that are passed over, if there are any.
pub fn describe_unknown_names(survey: &BackupSurvey<'_>) -> Option<String> {
    let names = Some(&survey.unknown_names).filter(|names| !names.is_empty())?;
    Some(format!(
        "These are ignored, since Stripewell writes no such names. If one was renamed, change it \
         back:{}",
        describe_errors(names)
    ))
}

/// The errors, each on an indented line of its own.
pub fn describe_errors(errors: &[impl ToString]) -> String {
    let listed: String =
        errors.iter().take(MAX_ERRORS).map(|it| format!("\n    {}", it.to_string())).collect();
    match errors.len().saturating_sub(MAX_ERRORS) {
        0 => listed,
        rest => {
            format!("{listed}\n    and {rest} more, which `stripewell backup verify --json` lists")
        }
    }
}

/// What the operator is told of a key that a restore or an export has repaired.
pub fn describe_repair(key: &[u8]) -> String {
    format!(
        "Repaired \"{}\", which is damaged in the backup. It has each member once now, but some may be wrong or missing.",
        key.escape_ascii()
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moment_is_refused_if_the_dates_are_in_doubt_unless_they_are_trusted() {
        let (store, cluster) = (backup::MemoryStore::default(), ClusterId(1));
        let doubt = DateDoubt {
            since_us: 5,
            until_us: 6,
            step_us: -30_000_000,
            is_outvoted: false,
            is_final: true,
        };
        backup::StoreTask::Doubt(cluster, backup::DoubtChange::Raise(doubt)).run(&store);
        let survey = BackupSurvey::read(&store, cluster).unwrap();
        let plan = |until_us, trusts_dates| plan(&survey, &[SlotSpan::ALL], until_us, trusts_dates);
        assert!(plan(Some(1), false).unwrap_err().to_string().contains("--trust-dates"));
        assert!(plan(Some(1), true).is_ok() && plan(None, false).is_ok());
    }

    #[test]
    fn a_time_needs_its_zone_and_reads_back_as_it_is_shown() {
        let time_us = 1_803_911_400_250_000;
        assert_eq!(format_time(time_us), "2027-03-01T14:30:00.250Z");
        for text in ["2027-03-01T14:30:00.250Z", "2027-03-01 15:30:00.25+01:00", "1803911400.25"] {
            assert_eq!(parse_time(text), Ok(time_us), "{text}");
        }
        assert!(parse_time("1h ago").unwrap() < parse_time("10m ago").unwrap());
        for bad in ["", "2027-03-01T14:30:00", "10m", "-5", "1e30"] {
            assert!(parse_time(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn a_backup_that_ends_before_the_wanted_moment_says_so() {
        let plan =
            RestorePlan { moments: vec![(SlotSpan::ALL, 5_000_000)], ..RestorePlan::default() };
        assert_eq!(describe_shortfall(&plan, 5_000_000), None);
        assert!(
            describe_shortfall(&plan, 9_000_000).unwrap().contains("ends 4.0 s before --until")
        );
    }
}
