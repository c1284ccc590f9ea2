//! `cargo xtask hostile`: runs many seeds, each in a process of its own, or replays one.

use std::num::NonZeroUsize;
use std::process::{Command, ExitCode};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use stripewell_hostile::{AttackOptions, exit_on_hang, run_seed};

/// Attacks nodes with well-formed but hostile commands and scripts.
#[derive(Parser)]
#[command(name = "cargo xtask hostile")]
struct Args {
    /// How many seeds to run.
    #[arg(long, default_value_t = 100)]
    seeds: u64,
    /// Runs seeds for this long instead.
    #[arg(long, conflicts_with = "seeds")]
    minutes: Option<u64>,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Replays this one seed, and prints each attack.
    #[arg(long, conflicts_with_all = ["seeds", "minutes", "from"])]
    seed: Option<u64>,
    /// How many seeds to run at once. Each may take 2 GiB [default: one for each core, up to 6].
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    #[command(flatten)]
    options: AttackOptions,
}

#[allow(unsafe_code)]
fn main() -> ExitCode {
    // SAFETY: no thread has been started.
    unsafe { runtime::process::purge_freed_pages_at_once() };
    let args = Args::parse();
    let passed = args.seed.map_or_else(|| run_seeds(&args), |seed| replay(seed, args.options));
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(seed: u64, options: AttackOptions) -> bool {
    exit_on_hang();
    let outcome = run_seed(seed, options, &mut |attack| println!("{attack}"));
    match &outcome {
        Ok(longest) => println!("seed {seed} passed: its longest turn took {longest:.1?}"),
        Err(error) => eprintln!("{error:#}"),
    }
    outcome.is_ok()
}

fn run_seeds(args: &Args) -> bool {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let (start, next, failures) = (Instant::now(), AtomicU64::new(0), AtomicU64::new(0));
    let flags = flags(args.options);
    let take_seed = |taken: u64| {
        let is_over = match args.minutes {
            Some(minutes) => start.elapsed() >= Duration::from_secs(60 * minutes),
            None => taken >= args.seeds,
        };
        (!is_over).then_some(taken + 1)
    };
    thread::scope(|scope| {
        for _ in 0..args.jobs.map_or(cores.min(6), usize::from) {
            scope.spawn(|| {
                while let Ok(index) = next.fetch_update(Relaxed, Relaxed, take_seed) {
                    failures.fetch_add(u64::from(!passes(args.from + index, &flags)), Relaxed);
                }
            });
        }
    });
    let (seeds, failures) = (next.into_inner(), failures.into_inner());
    println!("{failures} of {seeds} seeds failed, in {:.0?}.", start.elapsed());
    if failures > 0 {
        println!("Replay one with: cargo xtask hostile {} --seed N", flags.join(" "));
    }
    failures == 0
}

fn flags(AttackOptions { only, max_turn_ms }: AttackOptions) -> Vec<String> {
    let only = only.and_then(|only| only.to_possible_value());
    let only = only.map(|only| format!("--only={}", only.get_name()));
    only.into_iter().chain([format!("--max-turn-ms={max_turn_ms}")]).collect()
}

/// Runs a seed in a child process, which may crash, and prints its last attack if it fails.
fn passes(seed: u64, flags: &[String]) -> bool {
    let program = std::env::current_exe().expect("a process knows its program");
    let output = Command::new(program).args(flags).args(["--seed", &seed.to_string()]).output();
    let output = output.expect("the program can be started again");
    if !output.status.success() {
        let [attacks, complaint] =
            [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        let last = attacks.lines().last().unwrap_or_default();
        println!("seed {seed}: {} ({})\n    after: {last}", complaint.trim(), output.status);
    }
    output.status.success()
}
