//! Reproduces every published figure, on one Linux machine.
//!
//! A *suite* is one table of the documents. Each of its *experiments* is *run* several times for
//! each *contender*, in turn and on a fresh cluster, and yields *figures*. Every run is kept.

mod binaries;
mod drill;
mod environment;
mod experiment;
mod figure;
mod load;
mod machine;
mod real_records;
mod rebuild_floor;
mod redis_cluster;
mod render;
mod results;
mod schedule;
mod servers;
mod suites;
mod thin_network;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::ensure;
use clap::Parser;

use crate::environment::TestEnvironment;
use crate::experiment::Contender;
use crate::results::SuiteResults;

/// The commit whose costs journal/050 takes apart, and against which the goals are set.
const BASELINE_COMMIT: &str = "bcef162";
const RESULTS_DIR: &str = "journal/results";

/// Measures Stripewell beside Redis and Valkey, saves every run, and draws tables and charts.
#[derive(Parser)]
#[command(bin_name = "cargo xtask measure", after_help = suites::listing())]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
struct Args {
    #[command(subcommand)]
    drill: Option<drill::DrillCommand>,
    /// `all`, suites or single experiments; or `render`, to draw the saved results again
    #[arg(required = true)]
    what: Vec<String>,
    /// One short run on a tenth of the data, to see that all works; saved under target/
    #[arg(long)]
    quick: bool,
    /// Runs of each experiment for each contender [default: 3]
    #[arg(long)]
    runs: Option<usize>,
    /// Measure only these contenders
    #[arg(long, value_delimiter = ',')]
    only: Vec<Contender>,
    /// The `stripewell` to measure [default: this checkout's release build]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Also measure a profile-guided `stripewell` [default: one that `cargo xtask release` makes now]
    #[arg(long, value_name = "FILE")]
    profile_guided: Option<Option<PathBuf>>,
    /// Also measure an earlier `stripewell`: a commit to build, or a built program [default: bcef162]
    #[arg(long, value_name = "COMMIT|FILE", num_args = 0..=1, default_missing_value = BASELINE_COMMIT)]
    baseline: Option<String>,
    /// The `valkey-server` to measure. Experiments with TLS need one that has it, such as conda-forge's [default: the pinned one, which has none]
    #[arg(long, value_name = "FILE")]
    valkey: Option<PathBuf>,
    /// How many cores the servers get, while the load gets the others [default: half]
    #[arg(long, value_name = "N")]
    server_cores: Option<usize>,
    /// How much each node holds in the `return`, `slow` and `recovery` suites, parity included
    #[arg(long, value_name = "GIB", default_value_t = 4.0)]
    node_gib: f64,
    /// Where the results are kept [default: journal/results]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

fn main() -> ExitCode {
    let Err(error) = run(Args::parse()) else { return ExitCode::SUCCESS };
    eprintln!("error: {error:#}");
    ExitCode::FAILURE
}

fn run(args: Args) -> anyhow::Result<()> {
    if let Some(command) = args.drill {
        return command.run();
    }
    let usual = Path::new(if args.quick { "target/quick-results" } else { RESULTS_DIR });
    let out = args.out.as_deref().unwrap_or(usual);
    if args.what == ["render"] {
        suites::all().iter().try_for_each(|suite| render::files(suite, out))?;
        return publish(out);
    }

    let chosen = suites::choose(&args.what)?;
    let environment = TestEnvironment::prepare(&args)?;
    let runs = args.runs.unwrap_or(if args.quick { 1 } else { 3 });
    let mut measured = Vec::new();
    for suite in &chosen {
        let results =
            schedule::measure(&environment, suite, runs, |so_far| so_far.save(out, suite.name))?;
        measured.push(results);
    }
    for suite in suites::all().iter().filter(|it| chosen.iter().any(|suite| suite.name == it.name))
    {
        render::files(suite, out)?;
    }

    println!("\nEvery run, with tables and charts, is in {}", out.display());
    for (suite, results) in chosen.iter().zip(&measured) {
        print!("\n{}", render::summary(suite, results));
    }
    let failures = measured.iter().flat_map(SuiteResults::failures).count();
    ensure!(failures == 0, "{failures} runs failed");
    publish(out)
}

/// Brings the documents up to date, if the runs in `out` are the ones that they quote.
fn publish(out: &Path) -> anyhow::Result<()> {
    if out != Path::new(RESULTS_DIR) {
        return Ok(());
    }
    render::machine_charts(&out.join("machines"))?;
    render::published::write(Path::new("."), out)
}
