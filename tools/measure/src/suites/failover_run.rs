//! Nodes fail under a steady load, the cluster repairs itself, and every key is read back.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use bench::{BenchReport, LatencyRecorder, PhaseReport, RequestStats, unix_ms, until};
use rustix::process::Signal;
use testkit::{TEST_TIMEOUT, wait_for};

use crate::figure::Figure;
use crate::load::RunningBench;
use crate::results::{LatencyTimeline, RunResult};
use crate::servers::RunningCluster;

/// The time allowed for the benchmark to connect, and again for the load to settle before it counts
/// as calm.
const LEAD_MS: u64 = 1000;
const REPAIR_TIMEOUT: Duration = Duration::from_secs(180);
const SECOND_KILL_DELAY: Duration = Duration::from_millis(750);
/// A slower request is late. *Pod time lost* is the length of a complete outage that would make as many late.
const LATE_AFTER: Duration = Duration::from_millis(20);
const STATUS_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub enum NodeFault {
    Kill,
    Freeze,
    /// Two owners in one stripe are killed at once.
    TwoKills,
    /// Two owners in one stripe are killed, the second while the first one's lanes are being
    /// rebuilt.
    KillInRebuild,
}

pub struct FailoverRun {
    pub fault: NodeFault,
    /// How many keys were loaded.
    pub keys: u64,
    /// Requests a second.
    pub rate: usize,
    pub calm: Duration,
    /// How long the load goes on after the fault.
    pub aftermath: Duration,
}

pub struct RepairTimes {
    ended_unix_ms: u64,
    without_slack: Duration,
}

impl FailoverRun {
    pub fn run(&self, servers: &RunningCluster) -> anyhow::Result<RunResult> {
        let Self { keys, rate, calm, aftermath, .. } = *self;
        let victims = servers.victims()?;
        let (start, before_ms) = (unix_ms() + LEAD_MS, LEAD_MS + calm.as_millis() as u64);
        let duration_ms = before_ms + aftermath.as_millis() as u64;
        // Replicas take over only after a timeout, which by default outlasts the benchmark's own.
        let promotes_replicas = servers.trial.contender.promotes_replicas();
        let patience = if promotes_replicas { "--give-up-after 2m" } else { "" };
        let load = RunningBench::start(
            servers,
            &format!(
                "--phases run,verify --loaded --keys {keys} --rate {rate} --interval 100ms \
                 --start-at {start} --duration {duration_ms}ms {patience}"
            ),
        )?;
        thread::sleep(until(start + before_ms));

        let mut marks = self.inflict(servers, &victims)?;
        let struck = marks[0].1;
        if promotes_replicas {
            return Ok(outages(&load.finish_despite_wrong_answers()?, struck, rate));
        }
        let repair = watch_repair(servers, &victims[..marks.len()])?;
        marks.push(("protected", repair.ended_unix_ms));

        let report = load.finish()?;
        let traffic = &report.phases[0];
        ensure!(traffic.started_unix_ms < struck, "the load started after the fault");
        let run = RunResult {
            timeline: Some(timeline(traffic, &marks)),
            ..outages(&report, struck, rate)
        }
        .with(Figure::ProtectionSeconds, (repair.ended_unix_ms - struck) as f64 / 1e3)
        .with(Figure::NoSlackSeconds, repair.without_slack.as_secs_f64());
        Ok(match rebuild_over_calm(traffic, struck, repair.ended_unix_ms) {
            Some(ratio) => run.with(Figure::RebuildP99OverCalm, ratio),
            None => run,
        })
    }

    /// Returns what was done to each victim, and when.
    fn inflict(
        &self,
        servers: &RunningCluster,
        [first, second]: &[String; 2],
    ) -> anyhow::Result<Vec<(&'static str, u64)>> {
        let strike =
            |name, victim, signal| servers.signal(victim, signal).map(|()| (name, unix_ms()));
        Ok(match self.fault {
            NodeFault::Kill => vec![strike("kill", first, Signal::KILL)?],
            NodeFault::Freeze => vec![strike("freeze", first, Signal::STOP)?],
            NodeFault::TwoKills => {
                vec![strike("kill", first, Signal::KILL)?, strike("kill", second, Signal::KILL)?]
            }
            NodeFault::KillInRebuild => {
                let opening = strike("kill", first, Signal::KILL)?;
                wait_for_mid_rebuild(servers)?;
                vec![opening, strike("second kill", second, Signal::KILL)?]
            }
        })
    }
}

/// What the clients of any contender saw, of a fault that `struck` under this `rate` of requests.
fn outages(report: &BenchReport, struck: u64, rate: usize) -> RunResult {
    let aftermath = report.phases[0].between(struck - 100, unix_ms());
    let late = |it: &LatencyRecorder| it.count() - it.count_within(LATE_AFTER);
    let late_count = late(&aftermath.reads) + late(&aftermath.writes);
    let RequestStats { read_outage_ms, write_outage_ms, .. } = report.phases[0].total;
    RunResult::default()
        .with(Figure::ReadOutageMs, read_outage_ms)
        .with(Figure::WriteOutageMs, write_outage_ms)
        .with(Figure::OutageSeconds, read_outage_ms.max(write_outage_ms) / 1e3)
        .with(Figure::PodTimeLostMs, 1e3 * late_count as f64 / rate as f64)
        .with(Figure::WrongAnswers, report.total().wrong as f64)
}

fn wait_for_mid_rebuild(servers: &RunningCluster) -> anyhow::Result<()> {
    let is_repairing = || {
        let health = servers.status()?.health;
        ensure!(health == "repairing", "the cluster is {health}, not in mid-rebuild");
        Ok(())
    };
    wait_for("the rebuild to start", TEST_TIMEOUT, is_repairing)?;
    if !servers.trial.quick {
        thread::sleep(SECOND_KILL_DELAY);
    }
    is_repairing()
}

/// Returns when the victims hold no lane, and the cluster is protected.
pub fn watch_repair(servers: &RunningCluster, victims: &[String]) -> anyhow::Result<RepairTimes> {
    let start = Instant::now();
    let (mut without_slack, mut sampled) = (Duration::ZERO, start);
    loop {
        let status = servers.status()?;
        let since = std::mem::replace(&mut sampled, Instant::now()).elapsed();
        if status.slack <= 0 {
            without_slack += since;
        }
        let mut lanes = status.stripes.iter().flat_map(|stripe| stripe.places.iter().flatten());
        if status.health == "protected" && !lanes.any(|it| victims.contains(&it.address)) {
            return Ok(RepairTimes { ended_unix_ms: unix_ms(), without_slack });
        }
        ensure!(start.elapsed() < REPAIR_TIMEOUT, "the repair did not end: {}", status.summary);
        thread::sleep(STATUS_INTERVAL);
    }
}

/// Read p99 during the rebuild over its calm value, from a second after reads are back. `None` if
/// the rebuild was over by then.
fn rebuild_over_calm(traffic: &PhaseReport, struck: u64, repaired: u64) -> Option<f64> {
    let taken_over = struck + traffic.between(struck - 100, repaired).read_outage_ms as u64;
    let p99 =
        |stats: RequestStats| (stats.reads.count() > 0).then(|| stats.reads.percentiles().p99_us);
    let calm = p99(traffic.between(traffic.started_unix_ms + LEAD_MS, struck))?;
    Some(p99(traffic.between(taken_over + 1000, repaired))? / calm)
}

fn timeline(traffic: &PhaseReport, marks: &[(&str, u64)]) -> LatencyTimeline {
    let seconds = |moment: u64| (moment - traffic.started_unix_ms) as f64 / 1e3;
    LatencyTimeline {
        interval_s: traffic.interval_ms as f64 / 1e3,
        read_p99_us: traffic.timeline.iter().map(|it| it.reads.percentiles().p99_us).collect(),
        write_p99_us: traffic.timeline.iter().map(|it| it.writes.percentiles().p99_us).collect(),
        marks: marks.iter().map(|&(name, moment)| (name.to_owned(), seconds(moment))).collect(),
    }
}
