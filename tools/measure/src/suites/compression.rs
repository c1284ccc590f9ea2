//! What compression saves and costs, and what wider codes do.

use super::failover::kill_and_rebuild;
use super::memory::{over_raw, settled};
use crate::environment::Trial;
use crate::experiment::{Contender, CorePinning, Experiment, Goal, Suite};
use crate::figure::Figure;
use crate::load::KEYS_PER_GB;
use crate::real_records;
use crate::results::RunResult;
use crate::servers::{ClusterShape, RunningCluster};

const OURS: &[Contender] = &[Contender::Stripewell];
const SHAPE: ClusterShape = ClusterShape { code: "6+2", ..ClusterShape::USUAL };
/// Enough for a stripe of the widest code, and two spares.
const CODE_NODES: usize = 14;
const CPU_KEYS: u64 = 500_000;
/// Two clusters that are compared take this many turns each.
const CPU_TURNS: usize = 4;

#[derive(Clone, Copy)]
enum Values {
    Json,
    Mixed,
    Real,
    Noise,
}

impl Values {
    fn flags(self) -> anyhow::Result<String> {
        Ok(match self {
            Self::Json => "--values json".into(),
            Self::Mixed => "--values mixed".into(),
            Self::Real => format!("--values-from {}", real_records::file()?.display()),
            Self::Noise => "--values noise".into(),
        })
    }

    /// How many surely make a gigabyte.
    fn keys_per_gb(self) -> u64 {
        match self {
            Self::Json => 1_000_000,
            Self::Mixed => 1_500_000,
            Self::Real => 850_000,
            Self::Noise => KEYS_PER_GB,
        }
    }

    /// The name of their experiments, and what a table calls them.
    fn names(self) -> (&'static str, &'static str) {
        match self {
            Self::Json => ("json", "JSON inventories and sessions"),
            Self::Mixed => ("mixed", "JSON, MessagePack, protobuf and tokens"),
            Self::Real => ("real", "real records of three games"),
            Self::Noise => ("noise", "incompressible"),
        }
    }
}

pub fn suite() -> Suite {
    let memory =
        |values: Values, codec: &'static str, goals: &[Goal]| {
            let (name, case) = values.names();
            Experiment::new(format!("{name}-{codec}"), OURS, move |it| churn(it, values, codec))
                .row(Figure::MemoryRatio, &format!("{case}, {codec}"), goals)
        };
    let cpu = |values: Values, codec: &'static str, limits: Option<[f64; 2]>| {
        let (name, case) = values.names();
        let mut experiment =
            Experiment::new(format!("cpu-{name}-{codec}"), OURS, move |it| cpu(it, values, codec));
        for (index, depth) in DEPTHS.into_iter().enumerate() {
            let goal = limits.map(|limits| Goal::under(limits[index]));
            experiment = experiment.row(
                Figure::CpuOverNone,
                &depth_case(case, codec, depth),
                goal.as_slice(),
            );
        }
        experiment
    };
    let mut experiments = vec![
        memory(Values::Json, "fast", &[Goal::under(0.65)]),
        memory(Values::Json, "tight", &[]),
        memory(Values::Mixed, "fast", &[Goal::under(0.9)]),
        memory(Values::Mixed, "tight", &[]),
        memory(Values::Real, "fast", &[]),
        memory(Values::Real, "tight", &[]),
        memory(Values::Noise, "fast", &[]),
        memory(Values::Noise, "none", &[]),
        Experiment::new("rename", OURS, rename).row(
            Figure::MemoryOverBest,
            "every field is renamed, and every key rewritten once",
            &[Goal::under(1.1)],
        ),
        cpu(Values::Json, "fast", Some([1.1, 1.25])),
        cpu(Values::Mixed, "fast", Some([1.1, 1.25])),
        cpu(Values::Json, "tight", None),
        cpu(Values::Noise, "fast", Some([1.03, 1.03])),
    ];
    experiments.extend(["6+2", "8+2", "10+2"].map(|code| {
        let case = |values: Values| code_case(code, values);
        Experiment::new(code, OURS, move |trial| wide_code(trial, code))
            .row(Figure::MemoryRatio, &case(Values::Noise), &[])
            .row(Figure::MemoryRatio, &case(Values::Json), &[])
            .row(Figure::ProtectionSeconds, &case(Values::Noise), &[])
            .row(Figure::ProtectionSeconds, &case(Values::Json), &[])
    }));
    Suite {
        name: "compression",
        title: "Compression, and wider codes",
        note: "Eight nodes at 6+2 hold 2 GB raw with 24 B keys, each written three times with a new \
               value. Every process counts. Generated records have random ids and tokens. The real \
               ones are 13,000 distinct records, which repeat. CPU is for 77% reads of 500,000 Zipf \
               keys, beside a cluster with `--compress none` that takes turns with it. For the \
               codes, 14 nodes hold 4 GB raw, freshly loaded, and one is killed with no other load.",
        pinning: CorePinning::Pinned,
        experiments,
    }
}

const DEPTHS: [usize; 2] = [1, 16];

fn depth_case(values: &str, codec: &str, depth: usize) -> String {
    let depth = if depth == 1 { "no pipelining".to_owned() } else { format!("{depth} deep") };
    format!("{values}, {codec}, {depth}")
}

fn code_case(code: &str, values: Values) -> String {
    format!("{CODE_NODES} nodes at {code}, {}", values.names().1)
}

/// The flags of `bench` for this many gigabytes of values.
fn data_flags(trial: &Trial, values: Values, gb: u64) -> anyhow::Result<String> {
    Ok(format!("--keys {} {}", trial.keys(gb * values.keys_per_gb()), values.flags()?))
}

fn churn(trial: &Trial, values: Values, codec: &'static str) -> anyhow::Result<RunResult> {
    let data = data_flags(trial, values, 2)?;
    let servers = RunningCluster::start(trial, ClusterShape { compress: Some(codec), ..SHAPE })?;
    servers.bench(&format!("--phases load,load,load {data}"))?;
    over_raw(&servers, settled(&servers), &format!("{data} --loaded"))
}

/// The best ratio is that of the same cluster before, since the new names are as long as the old.
fn rename(trial: &Trial) -> anyhow::Result<RunResult> {
    let (servers, data) =
        (RunningCluster::start(trial, SHAPE)?, data_flags(trial, Values::Json, 2)?);
    servers.bench(&format!("--phases load,load {data}"))?;
    let best_bytes = settled(&servers);
    servers.bench(&format!("--phases load --schema 1 {data}"))?;
    let bytes = settled(&servers);
    let run = over_raw(&servers, bytes, &format!("{data} --loaded"))?;
    Ok(run.with(Figure::MemoryOverBest, bytes as f64 / best_bytes as f64))
}

fn cpu(trial: &Trial, values: Values, codec: &'static str) -> anyhow::Result<RunResult> {
    let data = format!("--keys {} {}", trial.keys(CPU_KEYS), values.flags()?);
    let start =
        |codec| RunningCluster::start(trial, ClusterShape { compress: Some(codec), ..SHAPE });
    let clusters = [start(codec)?, start("none")?];
    for servers in &clusters {
        servers.bench(&format!("--phases load,run --duration 3s --pipeline 4 {data}"))?;
    }
    let mut result = RunResult::default();
    for depth in DEPTHS {
        let duration_ms = trial.seconds(3).as_millis() / 2;
        let flags =
            format!("--phases run --loaded --duration {duration_ms}ms --pipeline {depth} {data}");
        let mut costs = [0.0; 2];
        for turn in 0..2 * CPU_TURNS {
            // The order is ABBA, so that a steady drift in the machine's speed favours neither.
            let side = turn.div_ceil(2) % 2;
            let before = clusters[side].process_group.cpu_seconds();
            let answered = clusters[side].bench(&flags)?.total.answered() as f64;
            costs[side] += (clusters[side].process_group.cpu_seconds() - before) / answered;
        }
        let ratio = RunResult::default().with(Figure::CpuOverNone, costs[0] / costs[1]);
        result = result.with_case(&depth_case(values.names().1, codec, depth), ratio);
    }
    Ok(result)
}

fn wide_code(trial: &Trial, code: &'static str) -> anyhow::Result<RunResult> {
    let mut result = RunResult::default();
    for values in [Values::Noise, Values::Json] {
        let servers =
            RunningCluster::start(trial, ClusterShape { nodes: CODE_NODES, code, ..SHAPE })?;
        let data = data_flags(trial, values, 4)?;
        servers.bench(&format!("--phases load {data}"))?;
        let resident_bytes = settled(&servers) as f64;
        let run = kill_and_rebuild(&servers, &data)?;
        let ratio = resident_bytes / run.figures[&Figure::RawBytes];
        result = result.with_case(&code_case(code, values), run.with(Figure::MemoryRatio, ratio));
    }
    Ok(result)
}
