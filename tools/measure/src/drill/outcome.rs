//! The figures of a drill, from all its machines' records.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use bench::{BenchPhase, PROMPT_WITHIN, PhaseReport, RequestStats};

use super::counters::Counter;
use super::digest::Complaint;
use super::plan::{INTERVAL_MS, Role};
use super::record::{Act, DrillSetting, LOG_NAME, MachineRecord};

/// An answer is good if it comes within the timeout that the guide gives clients.
const GOOD_WITHIN: Duration = Duration::from_secs(2);
/// The most hosts in a pod, by default.
const POD_HOSTS: usize = 24;

pub struct DrillOutcome {
    pub conductor: MachineRecord,
    pub machines: Vec<MachineRecord>,
    pub loading: RequestStats,
    pub traffic: PhaseReport,
    /// Under one Zipf law, the traffic of all loaders but the first tenth, which have the hottest keys.
    pub cooler_traffic: Option<PhaseReport>,
    pub read_back: RequestStats,
    /// The traffic of the fans, if there were any.
    pub event: Option<PhaseReport>,
    pub complaints: Vec<Complaint>,
}

impl DrillOutcome {
    pub fn read(records: &Path) -> anyhow::Result<Self> {
        let (mut machines, dirs): (Vec<_>, Vec<_>) =
            MachineRecord::find_all(records)?.into_iter().unzip();
        let names = BTreeSet::from_iter(machines.iter().map(|it| &it.name));
        ensure!(names.len() == machines.len(), "these are the records of several drills");
        let conductor = machines.iter().position(|it| it.role == Role::Controller(0));
        let conductor = machines.remove(conductor.context("the conductor's record is missing")?);

        machines.sort_by_key(|it| it.role);
        let merge = |mut sum: PhaseReport, other| {
            sum.merge(other);
            sum
        };
        let fans = machines.iter_mut().filter(|it| matches!(it.role, Role::Fan(_)));
        let event = fans.flat_map(|it| std::mem::take(&mut it.phases)).reduce(merge);
        let phases =
            Vec::from_iter(machines.iter_mut().flat_map(|it| std::mem::take(&mut it.phases)));
        let total =
            |phase| phases.iter().filter(|it| it.phase == phase).map(|it| &it.total).collect();
        let (loading, read_back) = (total(BenchPhase::Load), total(BenchPhase::Verify));
        let mut runs = Vec::from_iter(phases.into_iter().filter(|it| it.phase == BenchPhase::Run));
        let hot_loaders =
            if conductor.setting.one_law { runs.len().div_ceil(10) } else { runs.len() };
        let cooler_traffic = runs.split_off(hot_loaders).into_iter().reduce(merge);
        let traffic = runs.into_iter().chain(cooler_traffic.clone()).reduce(merge);
        let traffic = traffic.context("there was no traffic")?;

        // The processes are killed in no order at the end, and complain of that.
        let end = conductor.acts.last().map_or(0, |act| act.to_unix_ms);
        let complaints = dirs.iter().flat_map(|dir| Complaint::read_all(&dir.join(LOG_NAME)));
        let complaints = complaints.filter(|it| it.unix_ms < end).collect();
        Ok(Self {
            conductor,
            machines,
            loading,
            traffic,
            cooler_traffic,
            read_back,
            event,
            complaints,
        })
    }

    /// Wrong answers, and keys that were not read back at the end, unless that was a sample.
    pub fn wrong_answers(&self) -> u64 {
        let DrillSetting { keys, is_read_back_a_sample, .. } = self.conductor.setting;
        let due = if is_read_back_a_sample { 1 } else { keys as u64 };
        let unread = due.saturating_sub(self.read_back.answered());
        let of_event = self.event.as_ref().map_or(0, |it| it.total.wrong);
        of_event + self.loading.wrong + self.traffic.total.wrong + self.read_back.wrong + unread
    }

    pub fn servers(&self) -> impl Iterator<Item = &MachineRecord> {
        self.machines.iter().filter(|it| matches!(it.role, Role::Server(_)))
    }

    pub fn loaders(&self) -> impl Iterator<Item = &MachineRecord> {
        self.machines.iter().filter(|it| matches!(it.role, Role::Loader(_)))
    }

    /// Hosts that were called absent or slow, though no fault had struck them yet.
    pub fn misjudged_hosts(&self, from_unix_ms: u64, to_unix_ms: u64) -> BTreeSet<&str> {
        let was_struck = |host: &str, unix_ms| {
            let mut begun = self.conductor.acts.iter().filter(|act| act.from_unix_ms <= unix_ms);
            begun.any(|act| act.victims.iter().any(|victim| victim == host))
        };
        (self.complaints.iter())
            .filter(|it| (from_unix_ms..to_unix_ms).contains(&it.unix_ms))
            .filter_map(|it| it.judged_host().filter(|host| !was_struck(host, it.unix_ms)))
            .collect()
    }

    pub fn spans(&self) -> impl Iterator<Item = Span<'_>> {
        self.conductor.acts.iter().map(|act| {
            let intervals = (act.to_unix_ms - act.from_unix_ms) / INTERVAL_MS;
            let seconds = (intervals * INTERVAL_MS) as f64 / 1e3;
            Span { outcome: self, act, seconds, stats: stats_of_act(&self.traffic, act) }
        })
    }
}

/// The requests that ended in an act's whole intervals.
pub fn stats_of_act(traffic: &PhaseReport, act: &Act) -> RequestStats {
    // The loaders start a moment after their cue, so take the nearest interval.
    let since_start = (act.from_unix_ms + INTERVAL_MS / 2).saturating_sub(traffic.started_unix_ms);
    let intervals = (act.to_unix_ms - act.from_unix_ms) / INTERVAL_MS;
    traffic
        .timeline
        .iter()
        .skip((since_start / INTERVAL_MS) as usize)
        .take(intervals as usize)
        .collect()
}

/// One act, with the requests that ended in it.
pub struct Span<'a> {
    outcome: &'a DrillOutcome,
    pub act: &'a Act,
    pub seconds: f64,
    pub stats: RequestStats,
}

impl Span<'_> {
    pub fn good_reads_per_s(&self) -> f64 {
        self.stats.reads.count_within(GOOD_WITHIN) as f64 / self.seconds
    }

    pub fn good_writes_per_s(&self) -> f64 {
        self.stats.writes.count_within(GOOD_WITHIN) as f64 / self.seconds
    }

    pub fn good_percent(&self) -> f64 {
        100.0 * self.count_within(GOOD_WITHIN) as f64 / self.ended().max(1) as f64
    }

    /// The requests that were not answered promptly, divided by the rate of one pod.
    pub fn pod_time_lost_ms(&self) -> f64 {
        let pods = self.outcome.servers().count().div_ceil(POD_HOSTS);
        let late = self.ended() - self.count_within(PROMPT_WITHIN);
        1e3 * late as f64 / (self.act.rate / pods as f64)
    }

    pub fn longest_wait_ms(&self) -> f64 {
        self.stats.read_outage_ms.max(self.stats.write_outage_ms)
    }

    pub fn protection_seconds(&self) -> Option<f64> {
        Some(self.act.protected_unix_ms?.saturating_sub(self.act.from_unix_ms) as f64 / 1e3)
    }

    /// The greatest ratio of one counter's growth to another's, on any machine of a role.
    pub fn worst_ratio(
        &self,
        has_role: impl Fn(Role) -> bool,
        part: Counter,
        whole: Counter,
    ) -> f64 {
        let machines = self.outcome.machines.iter().filter(|it| has_role(it.role));
        let growths = machines.map(|it| it.growth(self.act.from_unix_ms, self.act.to_unix_ms));
        growths.map(|growth| growth.ratio(part, whole)).fold(0.0, f64::max)
    }

    fn ended(&self) -> u64 {
        self.stats.answered() + self.stats.unanswered + self.stats.dropped
    }

    fn count_within(&self, limit: Duration) -> u64 {
        self.stats.reads.count_within(limit) + self.stats.writes.count_within(limit)
    }
}
