//! Kestrel's whole cluster on one machine, with its load and its links scaled down.

use crate::binaries;
use crate::drill::{NamespaceDrill, Span};
use crate::environment::Trial;
use crate::experiment::Goal::AtLeast;
use crate::experiment::GoalBound::Fixed;
use crate::experiment::{Contender, CorePinning, Experiment, Goal, Suite};
use crate::figure::Figure;
use crate::results::RunResult;

/// At the usual exponent of 0.99, a loader's top key alone would fill a link. With many
/// channels, every node would link to every other (`journal/970`).
const DRILL: &str = "--memory 1GiB --keys 2000 --rate 54 --zipf 0.7 --channels 2 \
    --steps 1x8s,8x6s,16x10s,1x5s,1x5s --faults death:3@60s,roll:3@60s";
/// A name for each act of the drill.
const CASES: [&str; 7] = [CALM, FULL, SURGE, "just after the surge", AFTER, DEATH, ROLL];
const CALM: &str = "calm";
const FULL: &str = "8 times the load";
const SURGE: &str = "16 times the load";
const AFTER: &str = "from 5 s after the surge";
const DEATH: &str = "a silent death";
const ROLL: &str = "restarts of three servers in each pod";
const WHOLE: &str = "the whole run";

pub fn suite() -> Suite {
    let nearly_all = [AtLeast(Fixed(99.0))];
    let mut experiment = Experiment::new("960", Contender::OURS, drill)
        .row(Figure::ReadySeconds, WHOLE, &[Goal::under(60.0)])
        .row(Figure::GoodReadsOverCapacity, SURGE, &[AtLeast(Fixed(0.8))])
        .row(Figure::GoodWritesOverCapacity, SURGE, &[AtLeast(Fixed(0.8))])
        .row(Figure::ProtectionSeconds, DEATH, &[Goal::under(60.0)])
        .row(Figure::ProtectionSeconds, ROLL, &[])
        .row(Figure::FalseVerdicts, WHOLE, &[Goal::under(0.0)])
        .row(Figure::WrongAnswers, WHOLE, &[Goal::under(0.0)]);
    for case in [CALM, AFTER, DEATH, ROLL] {
        experiment = experiment.row(Figure::GoodPercent, case, &nearly_all);
        experiment = experiment.row(Figure::OutageMs, case, &[]);
    }
    Suite {
        name: "scale",
        title: "Kestrel's 960 nodes on one machine",
        note: "240 servers of four nodes at 6+2, in 12 racks, with three controllers on etcd. Each \
               server has a network namespace, a link of 8 Mbit/s, 2,000 keys, and a 400th of \
               Kestrel's requests. Capacity is taken to be the rate at 8 times that load. Clients \
               wait 2 s for an answer, and try four times. The restarts take one server of each pod \
               at a time. It needs 32 idle cores; `--quick` runs one pod.",
        pinning: CorePinning::WholeMachine,
        experiments: vec![experiment],
    }
}

fn drill(trial: &Trial) -> anyhow::Result<RunResult> {
    let mut drill_flags = Vec::from_iter(DRILL.split_whitespace().map(str::to_owned));
    drill_flags.push(format!("--binary={}", trial.stripewell.display()));
    let (hosts, loaders) = if trial.quick { (24, 1) } else { (240, 4) };
    let records = binaries::target().join(format!("drills/{}", bench::unix_ms()));
    eprintln!("  The records and logs are in {}", records.display());
    let outcome = NamespaceDrill {
        hosts,
        loaders,
        controller_cores: 3,
        link_mbit: 8,
        packet_bytes: None,
        records,
        drill_flags,
    }
    .run()?;

    let spans = Vec::from_iter(outcome.spans());
    let mut run = RunResult::default()
        .with(Figure::ReadySeconds, outcome.conductor.forming.seconds())
        .with(Figure::FalseVerdicts, outcome.misjudged_hosts(0, u64::MAX).len() as f64)
        .with(Figure::WrongAnswers, outcome.wrong_answers() as f64);
    for (case, span) in CASES.iter().zip(&spans) {
        run = run.with_case(case, figures(span, &spans[1]));
    }
    let restarted = spans.last().map_or(0, |roll| roll.act.victims.len());
    anyhow::ensure!(
        restarted == 3 * usize::from(hosts) / 24,
        "only {restarted} servers were restarted"
    );
    Ok(run)
}

fn figures(span: &Span, full: &Span) -> RunResult {
    let figures = RunResult::default()
        .with(Figure::GoodPercent, span.good_percent())
        .with(Figure::OutageMs, span.longest_wait_ms())
        .with(Figure::GoodReadsOverCapacity, span.good_reads_per_s() / full.good_reads_per_s())
        .with(Figure::GoodWritesOverCapacity, span.good_writes_per_s() / full.good_writes_per_s());
    match span.protection_seconds() {
        Some(seconds) => figures.with(Figure::ProtectionSeconds, seconds),
        None => figures,
    }
}
