//! How soon writes are quick again when a node turns slow, and whether a calm cluster replaces anyone.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bench::unix_ms;
use testkit::{ClusterPlan, LinkMode, ProcessId};

use super::returning_run::LoadedCluster;
use crate::environment::Trial;
use crate::experiment::{Contender, CorePinning, Experiment, Goal, Suite};
use crate::figure::Figure;
use crate::results::RunResult;

const VICTIM: usize = 3;
const DELAY: Duration = Duration::from_millis(100);
const STUTTER_PAUSE: Duration = Duration::from_millis(200);
const STUTTER_GAP: Duration = Duration::from_millis(25);
/// The cluster has this long to act, and its writes are then timed for as long again.
const ALLOWED_MS: u64 = 3000;
const STATUS_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
enum SlowFault {
    Stutter,
    Delay,
}

pub fn suite() -> Suite {
    let slow = |name, fault, case| {
        Experiment::new(name, Contender::OURS, move |trial| slow_down(trial, fault))
            .row(Figure::ProbationSeconds, case, &[])
            .row(Figure::WriteP99Us, case, &[])
            .row(Figure::SlowP99OverCalm, case, &[Goal::under(2.0)])
            .row(Figure::RepairedP99OverCalm, case, &[Goal::under(2.0)])
            .row(Figure::WrongAnswers, case, &[Goal::under(0.0)])
    };
    Suite {
        name: "slow",
        title: "Slow nodes",
        note: "Eight nodes at 4+2 take 21,667 requests a second each in open loop, and every key is \
               read back afterwards. The fault lasts to the end. For the delay, all the nodes' \
               traffic goes through one proxy, in the calm too.",
        pinning: CorePinning::WholeMachine,
        experiments: vec![
            slow("stutter", SlowFault::Stutter, "stopped for 200 ms in every 225"),
            slow("delay", SlowFault::Delay, "100 ms of delay to its peers"),
            Experiment::new("calm", Contender::OURS, stay_calm)
                .row(Figure::FalseReplacements, "five calm minutes", &[Goal::under(0.0)])
                .row(Figure::MaxMs, "five calm minutes", &[]),
        ],
    }
}

fn slow_down(trial: &Trial, fault: SlowFault) -> anyhow::Result<RunResult> {
    let breakable_links = fault == SlowFault::Delay;
    let plan =
        ClusterPlan { breakable_links, ..ClusterPlan::with_default_stripes(trial.stripewell) };
    let mut loaded = LoadedCluster::fill(trial, plan, trial.node_gib)?;
    let load = loaded.start_traffic()?;
    let calm_from = unix_ms();
    thread::sleep(trial.seconds(8));

    let (struck, began) = (unix_ms(), Instant::now());
    let (mut on_probation, mut repaired) = (None, None);
    // A cluster that never acts is timed to the end of this.
    let give_up = struck + 20 * ALLOWED_MS;
    while unix_ms() < repaired.map_or(give_up, |at: u64| at.max(struck + ALLOWED_MS) + ALLOWED_MS) {
        let status = fault.inflict_for_a_moment(&mut loaded)?;
        let address = loaded.cluster.address(VICTIM);
        let victim = status.nodes.iter().find(|it| it.address == address).context("it is gone")?;
        if victim.slowness.is_some() {
            on_probation.get_or_insert(began.elapsed());
            if victim.lanes() == 0 && status.health == status::Health::Protected {
                repaired.get_or_insert(unix_ms());
            }
        }
    }
    let ended = unix_ms();
    let report = load.stop()?;

    let p99 = |from, to| report.phases[0].between(from, to).writes.percentiles().p99_us;
    let (calm, soon) = (p99(calm_from, struck), p99(struck + ALLOWED_MS, struck + 2 * ALLOWED_MS));
    let run = RunResult::default()
        .with(Figure::WriteP99Us, soon)
        .with(Figure::SlowP99OverCalm, soon / calm)
        .with(Figure::RepairedP99OverCalm, p99(ended - ALLOWED_MS, ended) / calm)
        .with(Figure::WrongAnswers, report.total().wrong as f64);
    Ok(match on_probation {
        Some(took) => run.with(Figure::ProbationSeconds, took.as_secs_f64()),
        None => run,
    })
}

impl SlowFault {
    /// Returns the status at the end of that moment.
    fn inflict_for_a_moment(
        self,
        loaded: &mut LoadedCluster,
    ) -> anyhow::Result<status::ClusterStatus> {
        let (cluster, victim) = (&mut loaded.cluster, ProcessId::Node(VICTIM));
        if self == Self::Delay {
            for peer in cluster.nodes().map(ProcessId::Node) {
                cluster.network().set(victim, peer, LinkMode::Lagging(DELAY));
            }
            thread::sleep(STATUS_INTERVAL);
            return loaded.status();
        }
        let resume_at = Instant::now() + STUTTER_PAUSE;
        cluster.pause(victim);
        let status = loaded.status();
        thread::sleep(resume_at.saturating_duration_since(Instant::now()));
        loaded.cluster.resume(victim);
        thread::sleep(STUTTER_GAP);
        status
    }
}

fn stay_calm(trial: &Trial) -> anyhow::Result<RunResult> {
    let loaded = LoadedCluster::fill(
        trial,
        ClusterPlan::with_default_stripes(trial.stripewell),
        trial.node_gib,
    )?;
    let load = loaded.start_traffic()?;
    thread::sleep(trial.seconds(300));
    let report = load.stop()?;

    let log = loaded.cluster.supervised(ProcessId::Controller(0)).process().log();
    ensure!(log.contains("formed the cluster"), "the controller's log is missing");
    let verdicts = ["is silent", "is cut off", "is slow"].map(|words| log.matches(words).count());
    let total = &report.phases[0].total;
    Ok(RunResult::default()
        .with(Figure::FalseReplacements, verdicts.into_iter().sum::<usize>() as f64)
        .with(Figure::MaxMs, total.read_outage_ms.max(total.write_outage_ms)))
}
