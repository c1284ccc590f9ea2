//! What it costs when a node comes back with its memory, and what a state directory costs meanwhile.

use std::thread;
use std::time::Duration;

use super::returning_run::{Event, LoadedCluster};
use crate::environment::Trial;
use crate::experiment::{Contender, CorePinning, Experiment, Goal, Suite};
use crate::figure::Figure;
use crate::results::RunResult;

const OURS: &[Contender] = &[Contender::Stripewell];
const NODES: usize = 8;
/// As many nodes as a stripe has lanes.
const NODES_WITH_NO_SPARE: usize = 6;
const GIB: f64 = (1 << 30) as f64;

const PAUSE: &str = "a pause of 5 s";
const RESTART: &str = "kill -9, restart";
const RESTART_ALL: &str = "all killed";
const ROLLING: &str = "rolling restart";
const DEATH: &str = "a death";
const EVENTS: &str = "all events";
const SHORT_PAUSES: [&str; 4] =
    ["no spare, pause 1", "no spare, pause 2", "no spare, pause 3", "no spare, pause 4"];
const STATE_DIR: &str = "--state-dir";

pub fn suite() -> Suite {
    let comes_back = |experiment: Experiment, case| {
        experiment
            .row(Figure::ProtectionSeconds, case, &[Goal::under(5.0)])
            .row(Figure::LanesBackSeconds, case, &[])
            .row(Figure::OutageMs, case, &[])
            .row(Figure::CatchUpPercent, case, &[Goal::under(2.0)])
            .row(Figure::AbandonedRebuildPercent, case, &[])
    };
    let events = [PAUSE, RESTART]
        .into_iter()
        .fold(Experiment::new("events", OURS, events), comes_back)
        .row(Figure::ProtectionSeconds, RESTART_ALL, &[])
        .row(Figure::ServingSeconds, RESTART_ALL, &[Goal::under(2.0)])
        .row(Figure::RestartSecondsPerNode, ROLLING, &[Goal::under(5.0)])
        .row(Figure::OutageMs, ROLLING, &[Goal::under(300.0)])
        .row(Figure::ProtectionSeconds, DEATH, &[])
        .row(Figure::RebuildGib, DEATH, &[])
        .row(Figure::NodeGib, EVENTS, &[])
        .row(Figure::WrongAnswers, EVENTS, &[Goal::under(0.0)]);
    let no_spare = SHORT_PAUSES
        .into_iter()
        .fold(Experiment::new("no-spare", OURS, no_spare), |it, case| {
            it.row(Figure::OutageMs, case, &[])
        })
        .row(Figure::WrongAnswers, "no spare", &[Goal::under(0.0)]);
    let price = Experiment::new("price", OURS, price)
        .row(Figure::ExtraCpuPercent, STATE_DIR, &[Goal::under(5.0)])
        .row(Figure::ExtraMemoryRatio, STATE_DIR, &[Goal::under(0.01)]);
    Suite {
        name: "return",
        title: "Nodes that come back",
        note: "Eight nodes at 4+2, with state directories in /dev/shm, take 21,667 requests a second \
               each in open loop, 23% of them writes, to keys of Zipf popularity. One cluster goes \
               through all the events in turn, and every key is read back afterwards. Times count \
               from the waking, or from the signal that ends the process. With no spare host there \
               are six nodes, and each pause lasts 0.8 s. The price is against a cluster without \
               state directories, which takes the same load at the same time.",
        pinning: CorePinning::WholeMachine,
        experiments: vec![events, no_spare, price],
    }
}

fn events(trial: &Trial) -> anyhow::Result<RunResult> {
    let mut cluster = LoadedCluster::start(trial, NODES, true)?;
    let node_gib = cluster.processes()?.resident_bytes() as f64 / NODES as f64 / GIB;
    let load = cluster.start_traffic()?;
    let pause = cluster.pause(1, Duration::from_secs(5))?;
    let restart = cluster.kill_and_restart(&[2])?;
    let rolling = cluster.restart_in_turn()?;
    let restart_all = cluster.kill_and_restart(&Vec::from_iter(0..NODES))?;
    let death = cluster.kill_for_good(3)?;
    let traffic = load.stop()?;

    let percent_of_rebuild = |bytes: u64| 100.0 * bytes as f64 / death.repair_bytes as f64;
    let figures = |event: &Event| {
        let outage_ms = event.outage_ms(&traffic);
        RunResult::default()
            .with(Figure::ProtectionSeconds, event.until_protected.as_secs_f64())
            .with(Figure::LanesBackSeconds, event.until_lanes_back.as_secs_f64())
            .with(Figure::OutageMs, outage_ms)
            .with(Figure::CatchUpPercent, percent_of_rebuild(event.catch_up_bytes))
            .with(Figure::AbandonedRebuildPercent, percent_of_rebuild(event.repair_bytes))
    };
    // The requests that were made at the kill waited longest, so their answers mark the outage's end.
    let serving_s = restart_all.outage_ms(&traffic) / 1e3 - restart_all.until_started.as_secs_f64();
    let slowest = RunResult::default()
        .with(Figure::OutageMs, rolling.outage_ms(&traffic))
        .with(Figure::RestartSecondsPerNode, rolling.until_lanes_back.as_secs_f64());
    Ok(RunResult::default()
        .with(Figure::NodeGib, node_gib)
        .with(Figure::WrongAnswers, traffic.total().wrong as f64)
        .with_case(PAUSE, figures(&pause))
        .with_case(RESTART, figures(&restart))
        .with_case(RESTART_ALL, figures(&restart_all).with(Figure::ServingSeconds, serving_s))
        .with_case(ROLLING, slowest)
        .with_case(
            DEATH,
            figures(&death).with(Figure::RebuildGib, death.repair_bytes as f64 / GIB),
        ))
}

fn no_spare(trial: &Trial) -> anyhow::Result<RunResult> {
    let mut cluster = LoadedCluster::start(trial, NODES_WITH_NO_SPARE, true)?;
    let load = cluster.start_traffic()?;
    let pauses = SHORT_PAUSES.map(|case| (case, cluster.pause(1, Duration::from_millis(800))));
    let traffic = load.stop()?;
    let run = RunResult::default().with(Figure::WrongAnswers, traffic.total().wrong as f64);
    pauses.into_iter().try_fold(run, |run, (case, pause)| {
        Ok(run.with_case(
            case,
            RunResult::default().with(Figure::OutageMs, pause?.outage_ms(&traffic)),
        ))
    })
}

/// The two clusters run side by side, so that a machine whose speed drifts favours neither.
fn price(trial: &Trial) -> anyhow::Result<RunResult> {
    let start = |keeps_lanes| LoadedCluster::start(trial, NODES, keeps_lanes);
    let (with, without) = thread::scope(|scope| {
        let without = scope.spawn(|| start(false));
        (start(true), without.join().expect("loading panicked"))
    });
    let clusters = [with?, without?];
    let loads = [clusters[0].start_traffic()?, clusters[1].start_traffic()?];
    let processes = [clusters[0].processes()?, clusters[1].processes()?];
    let before = processes.each_ref().map(|it| it.cpu_seconds());
    thread::sleep(trial.seconds(20));
    let [cpu_with, cpu_without] = [0, 1].map(|it| processes[it].cpu_seconds() - before[it]);
    let extra_bytes = processes[0].resident_bytes() as f64 - processes[1].resident_bytes() as f64;
    let raw_bytes = clusters[0].raw_bytes()? as f64;
    for load in loads {
        load.stop()?;
    }
    Ok(RunResult::default()
        .with(Figure::ExtraCpuPercent, 100.0 * (cpu_with / cpu_without - 1.0))
        .with(Figure::ExtraMemoryRatio, extra_bytes / raw_bytes))
}
