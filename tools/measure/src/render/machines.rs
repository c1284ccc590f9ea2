//! The charts of the runs on separate machines. Those runs were made by hand, as
//! `journal/records/scale.md` describes, and their results are in `journal/results/machines`.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::bars;
use super::row::RowSummary;
use super::svg::{AMBER, BLUE, MARGIN, Svg, WIDTH};
use crate::experiment::{Contender, ResultRow};
use crate::figure::Figure;
use crate::results::{ExperimentResults, RunResult};

/// The series that the throughput chart compares: a commit, a number of machines, and a label.
const SERIES: [(&str, u32, &str); 3] = [
    ("9527ab3", 12, "12 machines"),
    ("9527ab3", 48, "48 machines"),
    ("2b78a88", 96, "96, older commit, less data"),
];
const WORKLOADS: [&str; 2] = ["16 deep", "no pipelining"];

const LEFT: f64 = 72.0;
const RIGHT: f64 = WIDTH - MARGIN - 10.0;
/// The distance between two grid lines of the chart of a death.
const GRID_STEP: f64 = 50.0;
const RATE_BOTTOM: f64 = 230.0;
const LATENCY_BOTTOM: f64 = 430.0;

/// A row of `runs.csv`. Redis's rows follow those of the commit that ran on the same machines.
#[derive(Deserialize)]
struct MachineRun {
    /// A commit of Stripewell, or a version of Redis.
    server: String,
    machines: u32,
    run: String,
    requests_per_s: f64,
}

/// A row of `death.csv`: one interval of a run in which a machine loses power.
#[derive(Deserialize)]
struct DeathInterval {
    from_s: f64,
    reads_per_s: f64,
    writes_per_s: f64,
    read_p99_ms: f64,
    write_p99_ms: f64,
}

/// A row of `death-events.csv`.
#[derive(Deserialize)]
struct DeathEvent {
    at_s: f64,
    event: String,
}

/// Draws the charts from the CSV files in `folder`, and returns each with its file name.
pub fn charts(folder: &Path) -> anyhow::Result<[(&'static str, String); 2]> {
    let throughput = throughput_chart(&read_csv(folder, "runs.csv")?)?;
    let death =
        death_chart(&read_csv(folder, "death.csv")?, &read_csv(folder, "death-events.csv")?)?;
    Ok([("machines-throughput.svg", throughput), ("machines-death.svg", death)])
}

fn read_csv<T: DeserializeOwned>(folder: &Path, name: &str) -> anyhow::Result<Vec<T>> {
    let path = folder.join(name);
    csv::Reader::from_path(&path)
        .and_then(|reader| reader.into_deserialize().collect())
        .with_context(|| path.display().to_string())
}

fn throughput_chart(runs: &[MachineRun]) -> anyhow::Result<String> {
    let mut cases = Vec::new();
    for workload in WORKLOADS {
        for (commit, machines, label) in SERIES {
            let runs = runs_per_machine(runs, commit, machines, &format!("uniform; {workload}"));
            let case = format!("{workload}: {label}");
            ensure!(runs.len() == 2, "runs.csv lacks Stripewell's or Redis's runs for {case}");
            let row = ResultRow { figure: Figure::OperationsPerSecond, case, goals: Vec::new() };
            cases.push((row, ExperimentResults { setting: String::new(), runs }));
        }
    }
    let rows: Vec<_> = cases.iter().map(|(row, results)| RowSummary::new(row, results)).collect();
    Ok(bars::chart("Throughput of each machine, saturated, over tunnels", &rows))
}

/// The throughput per machine of each run of `workload`, for `commit` and for Redis beside it.
fn runs_per_machine(
    runs: &[MachineRun],
    commit: &str,
    machines: u32,
    workload: &str,
) -> BTreeMap<Contender, Vec<RunResult>> {
    let mut results = BTreeMap::<_, Vec<_>>::new();
    let mut latest_commit = "";
    for run in runs {
        let is_redis = run.server.starts_with("Redis");
        if !is_redis {
            latest_commit = &run.server;
        }
        if (latest_commit, run.machines, &*run.run) == (commit, machines, workload) {
            let contender = if is_redis { Contender::Redis } else { Contender::Stripewell };
            let rate = run.requests_per_s / f64::from(machines);
            let result = RunResult::default().with(Figure::OperationsPerSecond, rate);
            results.entry(contender).or_default().push(result);
        }
    }
    results
}

/// Two panels on one time axis: throughput on a linear scale, and p99 on a logarithmic one.
fn death_chart(intervals: &[DeathInterval], events: &[DeathEvent]) -> anyhow::Result<String> {
    ensure!(intervals.len() >= 2, "death.csv needs at least two intervals");
    let interval_s = intervals[1].from_s - intervals[0].from_s;
    let span_s = interval_s * intervals.len() as f64;
    let x = |seconds: f64| LEFT + (RIGHT - LEFT) * seconds / span_s;
    let rate_y = |per_s: f64| RATE_BOTTOM - GRID_STEP * per_s / 500e3;
    let latency_y = |ms: f64| LATENCY_BOTTOM - GRID_STEP * (ms.log10() - 1.0);

    let mut svg =
        Svg::titled("One of 48 machines loses power, in silence, at Kestrel's load a node");
    svg.legend([("reads", BLUE), ("writes", AMBER)]);
    draw_grid(&mut svg, "Answered a second", RATE_BOTTOM, &["0", "500k", "1M"]);
    draw_grid(&mut svg, "p99", LATENCY_BOTTOM, &["10 ms", "100 ms", "1 s", "10 s"]);
    for second in (0..=span_s as usize).step_by(5) {
        svg.text((x(second as f64), LATENCY_BOTTOM + 18.0), "aside middle", &format!("{second} s"));
    }
    for DeathEvent { at_s, event } in events {
        svg.rule((x(*at_s), 92.0), (x(*at_s), LATENCY_BOTTOM), "mark");
        svg.text((x(*at_s), 86.0), "middle", event);
    }
    let mut curve = |y: &dyn Fn(&DeathInterval) -> f64, colour| {
        svg.curve(intervals.iter().map(|it| (x(it.from_s + interval_s / 2.0), y(it))), colour);
    };
    curve(&|it| rate_y(it.writes_per_s), AMBER);
    curve(&|it| rate_y(it.reads_per_s), BLUE);
    curve(&|it| latency_y(it.write_p99_ms), AMBER);
    curve(&|it| latency_y(it.read_p99_ms), BLUE);
    Ok(svg.finish(LATENCY_BOTTOM + 34.0))
}

/// Draws a grid line for each label, from `bottom` upwards, and a heading above the last.
fn draw_grid(svg: &mut Svg, heading: &str, bottom: f64, labels: &[&str]) {
    let y = |line: usize| bottom - GRID_STEP * line as f64;
    for (line, label) in labels.iter().enumerate() {
        svg.rule((LEFT, y(line)), (RIGHT, y(line)), "grid");
        svg.text((LEFT - 8.0, y(line) + 4.0), "aside end", label);
    }
    svg.text((MARGIN, y(labels.len() - 1) - 16.0), "heading", heading);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_published_charts_are_those_of_the_saved_runs() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../journal/results/machines");
        for (name, chart) in charts(&folder).unwrap() {
            let published = std::fs::read_to_string(folder.join(name)).unwrap();
            assert!(published == chart, "{name} is stale: run `cargo xtask measure render`");
        }
    }
}
