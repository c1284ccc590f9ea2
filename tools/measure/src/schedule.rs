//! The order of runs. Contenders and experiments take turns, so that a machine whose speed drifts
//! favours none of them.

use std::collections::BTreeMap;
use std::thread;
use std::time::Instant;

use crate::environment::TestEnvironment;
use crate::experiment::{Contender, CorePinning, Experiment, Suite};
use crate::machine;
use crate::results::{ExperimentResults, RunResult, SuiteResults};

/// Calls `keep` after each experiment, so that an interrupted suite loses little.
pub fn measure(
    environment: &TestEnvironment,
    suite: &Suite,
    runs: usize,
    keep: impl Fn(&SuiteResults) -> anyhow::Result<()>,
) -> anyhow::Result<SuiteResults> {
    let mut results = SuiteResults::default();
    for round in 0..runs {
        for experiment in &suite.experiments {
            if !experiment.contenders.iter().any(|&contender| environment.admits(contender)) {
                continue;
            }
            eprintln!("{}/{}, run {} of {runs}", suite.name, experiment.name, round + 1);
            let fresh = || ExperimentResults {
                setting: environment.setting.clone(),
                runs: BTreeMap::new(),
            };
            let record = results.0.entry(experiment.name.clone()).or_insert_with(fresh);
            for (contender, run) in take_turns(environment, suite.pinning, experiment, round)? {
                record.runs.entry(contender).or_default().push(run);
            }
            keep(&results)?;
        }
    }
    Ok(results)
}

fn take_turns(
    environment: &TestEnvironment,
    pinning: CorePinning,
    experiment: &Experiment,
    round: usize,
) -> anyhow::Result<Vec<(Contender, RunResult)>> {
    let mut contenders = experiment.contenders.to_vec();
    contenders.retain(|&contender| environment.admits(contender));
    if round % 2 == 1 {
        contenders.reverse();
    }
    let at_once = match pinning {
        CorePinning::SideBySide { bytes } => ((machine::available_bytes()? / bytes) as usize)
            .min(environment.cores.count() / 8)
            .max(1),
        CorePinning::Pinned | CorePinning::WholeMachine => 1,
    };
    let run_together = |group: &[Contender]| {
        thread::scope(|scope| {
            let start =
                |&who| scope.spawn(move || (who, run(environment, pinning, experiment, who)));
            let threads: Vec<_> = group.iter().map(start).collect();
            threads.into_iter().map(|it| it.join().expect("a run panicked")).collect::<Vec<_>>()
        })
    };
    Ok(contenders.chunks(at_once).flat_map(run_together).collect())
}

fn run(
    environment: &TestEnvironment,
    pinning: CorePinning,
    experiment: &Experiment,
    contender: Contender,
) -> RunResult {
    let start = Instant::now();
    let run =
        (experiment.procedure)(&environment.trial(contender, pinning)).unwrap_or_else(|error| {
            RunResult { failure: Some(format!("{error:#}")), ..RunResult::default() }
        });

    let shown = run.figures.iter().map(|(it, &value)| format!("{it:?} {}", it.show(value)));
    let told = match &run.failure {
        Some(reason) => format!("FAILED: {reason}"),
        None => shown.collect::<Vec<_>>().join(", "),
    };
    eprintln!("  {:<17}{:>4} s  {told}", contender.name(), start.elapsed().as_secs());
    run
}
