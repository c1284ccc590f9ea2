//! `cargo xtask sim`: runs many seeds, or replays one, or searches every short history.

use std::ops::ControlFlow;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Parser, Subcommand};
use indicatif::{ProgressBar, ProgressStyle};
use probes::{RarePath, Rule};
use stripewell_sim::{Bounds, SeedReport, run, search, sweep, traced};
use tracing::Level;

/// Runs whole clusters from seeds, under faults, and checks every promise.
#[derive(Parser)]
#[command(name = "cargo xtask sim")]
struct SimArgs {
    #[command(subcommand)]
    mode: Option<Mode>,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Replays this one seed, and prints its log.
    #[arg(long, conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    /// Logs more in a replay: each request and rare path, or if given twice, everything.
    #[arg(short, long, action = clap::ArgAction::Count, requires = "seed")]
    verbose: u8,
    /// Breaks this rule of the design, so that seeds should fail. Seeds with no fault that tests it are skipped.
    #[arg(long, global = true, value_name = "RULE", value_parser = rules())]
    plant: Option<Rule>,
    /// Stops once this many seeds or histories have failed.
    #[arg(long, global = true, default_value_t = 10)]
    max_failures: u64,
    /// How many threads to use [default: one for each core].
    #[arg(long, global = true)]
    threads: Option<std::num::NonZeroUsize>,
}

#[derive(Subcommand)]
enum Mode {
    /// Plays every history of one small stripe within some bounds, and logs the shortest that fails.
    Search(Bounds),
}

impl SimArgs {
    fn threads(&self) -> usize {
        self.threads.or(std::thread::available_parallelism().ok()).map_or(1, usize::from)
    }
}

fn rules() -> impl TypedValueParser<Value = Rule> {
    PossibleValuesParser::new(Rule::ALL.iter().map(|rule| rule.name()))
        .map(|name| Rule::named(&name).expect("it is one of the names"))
}

/// The totals of the seeds that have run so far.
#[derive(Default)]
struct SweepTotals {
    seeds: u64,
    failures: u64,
    answers: u64,
    turns: u64,
    simulated: Duration,
    /// For each rare path: how many seeds reached it, and how many times in all.
    reached: Vec<(u64, u64)>,
}

fn main() -> ExitCode {
    let args = SimArgs::parse();
    if !probes::ENABLED {
        eprintln!("the simulator needs debug assertions: build it without --release");
        return ExitCode::FAILURE;
    }
    let passed = match (&args.mode, args.seed) {
        (Some(Mode::Search(bounds)), _) => run_search(bounds, &args),
        (None, Some(seed)) => replay(seed, &args),
        (None, None) => run_seeds(&args),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(seed: u64, args: &SimArgs) -> bool {
    let level = [Level::INFO, Level::DEBUG, Level::TRACE][usize::from(args.verbose.min(2))];
    let report = traced(level, || run(seed, args.plant));
    match &report.violation {
        Some(violation) => println!("seed {seed}: {violation}"),
        None => println!("seed {seed} passed: {} answers, {} turns", report.answers, report.turns),
    }
    report.violation.is_none()
}

fn run_search(bounds: &Bounds, args: &SimArgs) -> bool {
    let (start, threads) = (Instant::now(), args.threads());
    let progress = progress_bar(1, "histories");
    let report =
        search(bounds, args.plant, threads, args.max_failures as usize, |played, known| {
            progress.set_length(known);
            progress.set_position(played);
        });
    progress.finish_and_clear();
    if let Some((history, _)) = report.failures.first() {
        _ = traced(Level::INFO, || history.replay(bounds, args.plant));
    } else {
        println!("{:32} {:>9}", "rare path", "histories");
        for (path, count) in RarePath::ALL.iter().zip(report.reached).filter(|it| it.1 > 0) {
            println!("{:32} {count:9}", path.name());
        }
    }
    report.failures.iter().for_each(|(history, violation)| println!("{history}: {violation}"));
    let (failed, all, elapsed) = (report.failures.len(), report.histories, start.elapsed());
    println!("{failed} of {all} histories failed, in {elapsed:.1?} on {threads} threads.");
    failed == 0
}

fn run_seeds(args: &SimArgs) -> bool {
    let threads = args.threads();
    let progress = progress_bar(args.seeds, "seeds");
    let (start, mut totals) = (Instant::now(), SweepTotals::default());
    sweep(args.from..args.from.saturating_add(args.seeds), args.plant, threads, |report| {
        progress.inc(1);
        totals.add(&report);
        if let Some(violation) = report.violation {
            progress.suspend(|| println!("seed {}: {violation}", report.seed));
        }
        if totals.failures < args.max_failures {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(())
        }
    });
    progress.finish_and_clear();
    if args.plant.is_none() {
        totals.print_rare_paths();
    }
    totals.print_verdict(start.elapsed(), threads);
    if totals.failures > 0 {
        let plant = args.plant.map(|rule| format!(" --plant {}", rule.name())).unwrap_or_default();
        println!("Replay one with: cargo xtask sim{plant} --seed N");
    }
    totals.failures == 0
}

fn progress_bar(length: u64, units: &'static str) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} {msg}, {eta} left");
    ProgressBar::new(length).with_message(units).with_style(style.expect("the template is valid"))
}

impl SweepTotals {
    fn add(&mut self, report: &SeedReport) {
        self.seeds += 1;
        self.failures += u64::from(report.violation.is_some());
        self.answers += report.answers;
        self.turns += report.turns;
        self.simulated += report.simulated;
        self.reached.resize(RarePath::ALL.len(), (0, 0));
        for ((seeds, visits), more) in self.reached.iter_mut().zip(report.reached) {
            *seeds += u64::from(more > 0);
            *visits += more;
        }
    }

    fn print_rare_paths(&self) {
        println!("{:32} {:>9} {:>12}", "rare path", "seeds", "visits");
        for (path, (seeds, visits)) in RarePath::ALL.iter().zip(&self.reached) {
            let note = if *seeds == 0 { "  never reached" } else { "" };
            println!("{:32} {seeds:9} {visits:12}{note}", path.name());
        }
    }

    fn print_verdict(&self, elapsed: Duration, threads: usize) {
        let Self { seeds, failures, answers, turns, .. } = self;
        let hours = self.simulated.as_secs_f64() / 3600.0;
        println!(
            "{failures} of {seeds} seeds failed: {answers} answers, {turns} turns and {hours:.1} \
             simulated hours, in {elapsed:.1?} on {threads} threads."
        );
    }
}
