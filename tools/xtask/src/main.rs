//! The project's development tasks.

mod clients;
mod install;
mod journal;
mod lint;
mod pinned;
mod promises;
mod released;
mod shell;
mod suite;

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::ExitCode;

use anyhow::ensure;
use clap::{Parser, ValueEnum};

use crate::lint::{Formatting, Language};
use crate::shell::cargo;
use crate::suite::{Group, Suite};

/// The project's development tasks.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Run the tests that need no other program, no root, and only minutes on two cores
    Test,
    /// Install what is missing, then run every other test and check
    Ci,
    /// Check the formatting, lint, and check the types
    Lint {
        /// Only the code in these languages
        languages: Vec<Language>,
        /// Format the files, rather than fail on their formatting
        #[arg(long)]
        format: bool,
    },
    /// Rewrite the golden files that pin every message, after a deliberate change of format
    Golden,
    /// Count the instructions, allocations and packets of a request, and compare them with their pins
    #[command(disable_help_flag = true)]
    Counts {
        #[arg(allow_hyphen_values = true)]
        words: Vec<String>,
    },
    /// Rewrite docs/reference, after a change to a command, a flag or a metric
    Reference,
    /// Rewrite the journal's index, after adding an entry
    Journal,
    /// Install and build the programs and the clients that the tests of `ci` need
    Install,
    /// Make a profile-guided build, a Debian package and a tarball, in target/dist
    Release,
    /// Measure memory, speed and failover beside Redis and Valkey, and draw the results
    #[command(disable_help_flag = true)]
    Measure {
        #[arg(allow_hyphen_values = true)]
        words: Vec<String>,
    },
    /// Work out the chance of losing keys, for each code and size of cluster
    #[command(disable_help_flag = true)]
    Odds {
        #[arg(allow_hyphen_values = true)]
        words: Vec<String>,
    },
    /// Run whole simulated clusters from seeds, under faults; or replay one, or search
    #[command(disable_help_flag = true)]
    Sim {
        #[arg(allow_hyphen_values = true)]
        words: Vec<String>,
    },
    /// Inject faults into real processes under load, and check every answer
    #[command(disable_help_flag = true)]
    Torture {
        #[arg(allow_hyphen_values = true)]
        words: Vec<String>,
    },
    /// Record what clients see while real processes fail, and judge it against each promise. Needs root
    #[command(disable_help_flag = true)]
    Promises {
        #[arg(allow_hyphen_values = true)]
        words: Vec<String>,
    },
    /// Check each rule of the six client packages against scripted servers
    Packages {
        /// Only this library, `nodes`, `gateway`, or the scenes whose names have this part
        words: Vec<String>,
    },
    /// Check that six client libraries run each write exactly once while real processes fail
    ExactlyOnce {
        #[arg(long, default_value_t = 200)]
        faults: usize,
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// Attack nodes with well-formed but hostile commands and scripts, or replay one seed
    #[command(disable_help_flag = true)]
    Hostile {
        #[arg(allow_hyphen_values = true)]
        words: Vec<String>,
    },
}

fn main() -> ExitCode {
    let Err(error) = run(Task::parse()) else { return ExitCode::SUCCESS };
    eprintln!("error: {error:#}");
    ExitCode::FAILURE
}

fn run(task: Task) -> anyhow::Result<()> {
    std::env::set_current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."))?;
    match task {
        Task::Test => test(),
        Task::Ci => ci(),
        Task::Lint { languages, format } => {
            lint(&languages, if format { Formatting::Rewrite } else { Formatting::Check })
        }
        Task::Golden => golden(),
        Task::Counts { words } => counts(&words),
        Task::Reference => reference(),
        Task::Journal => journal::write_index(),
        Task::Install => install(),
        Task::Release => release(),
        Task::Measure { words } => measure(&words),
        Task::Odds { words } => run_checker("stripewell-odds", &words),
        Task::Sim { words } => run_checker("stripewell-sim", &words),
        Task::Torture { words } => torture(&words),
        Task::Promises { words } => promises::run(&words),
        Task::Packages { words } => clients::play_scenes(&words),
        Task::ExactlyOnce { faults, seed } => clients::check_exactly_once(faults, seed),
        Task::Hostile { words } => run_checker("stripewell-hostile", &words),
    }
}

fn install() -> anyhow::Result<()> {
    install::programs()?;
    clients::install()?;
    released::build()?;
    build_programs_of_tests()
}

fn test() -> anyhow::Result<()> {
    let suite = Suite::build()?;
    conclude([suite.run(Group::Quick), suite.run(Group::Smoke)])
}

/// Goes on after a failure, so that one long run shows them all.
fn ci() -> anyhow::Result<()> {
    install::programs()?;
    // Downloads and the other languages' compilers leave most cores idle, so Rust is built meanwhile.
    let (installed, built) = std::thread::scope(|scope| {
        let installer = scope.spawn(clients::install);
        let release_builder = scope.spawn(released::build);
        let built = build_programs_of_tests();
        let [installed, released] =
            [installer, release_builder].map(|it| it.join().expect("no step panics"));
        (installed.and(released), built)
    });
    installed.and(built)?;
    let suite = Suite::build()?;
    conclude([
        lint(&[], Formatting::Check),
        counts(&[]),
        promises::test(),
        clients::play_scenes(&[]),
        cargo("test --workspace --locked --doc"),
        suite.run(Group::Exhaustive),
        suite.run(Group::Demanding),
        cargo("run --locked --package stripewell-release -- target/release/stripewell"),
    ])
}

/// Builds the programs that tests start, besides the one that Cargo builds for them.
fn build_programs_of_tests() -> anyhow::Result<()> {
    cargo("build --locked --release --package stripewell")?;
    cargo("build --locked --package stripewell-torture")?;
    cargo("build --locked --package stripewell --example next-release --features next-release")
}

fn conclude(outcomes: impl IntoIterator<Item = anyhow::Result<()>>) -> anyhow::Result<()> {
    let failures = outcomes.into_iter().filter_map(Result::err).map(|error| format!("{error:#}"));
    let failures: Vec<_> = failures.collect();
    ensure!(failures.is_empty(), "{}", failures.join("\nerror: "));
    eprintln!("\nEvery check passed.");
    Ok(())
}

fn golden() -> anyhow::Result<()> {
    let packages = ["auth", "backup", "controller-server", "golden", "lease", "node", "stripe"];
    let mut command = shell::command("cargo");
    command.arg("test").args(packages.map(|name| format!("--package=stripewell-{name}")));
    shell::run(command.args(["--tests", "golden_"]).env("STRIPEWELL_UPDATE_GOLDEN", "1"))
}

/// Runs `counts` in the release profile, which has no probes and is what users run.
fn counts(words: &[String]) -> anyhow::Result<()> {
    install::programs_named(&["valgrind"])?;
    let run = ["run", "--release", "--locked", "--package", "stripewell-counts", "--"];
    shell::run(shell::command("cargo").args(run).args(words))
}

fn reference() -> anyhow::Result<()> {
    let words = "test --package=stripewell --package=stripewell-commands --tests the_reference_of_";
    shell::run(shell::command("cargo").args(words.split(' ')).env("UPDATE_DOCS", "1"))
}

/// Checks every language, if none is named.
fn lint(languages: &[Language], formatting: Formatting) -> anyhow::Result<()> {
    let languages = if languages.is_empty() { Language::value_variants() } else { languages };
    languages.iter().try_for_each(|&language| lint::check(language, formatting))
}

fn release() -> anyhow::Result<()> {
    install::programs_named(&["redis-cli"])?;
    install::llvm_tools()?;
    cargo("run --quiet --package stripewell-release")
}

/// Runs `measure`, which is a separate program so that the other tasks need not wait for it to
/// build.
fn measure(words: &[String]) -> anyhow::Result<()> {
    install::programs_named(&["redis-server", "pip"])?;
    clients::install_named(&["valkey"])?;
    let run = ["run", "--quiet", "--package", "stripewell-measure", "--"];
    ensure!(shell::command("cargo").args(run).args(words).status()?.success(), "measuring failed");
    Ok(())
}

/// Runs the simulator or the fuzzer in the dev profile, which is optimised and has the probes.
fn run_checker(package: &str, words: &[String]) -> anyhow::Result<()> {
    let mut command = shell::command("cargo");
    let status = command.args(["run", "--package", package, "--"]).args(words).status()?;
    ensure!(status.success(), "{package} failed");
    Ok(())
}

/// Runs torture in the dev profile, in which bits can be flipped. It replaces this process, so that
/// after Ctrl-C it can print its verdict before the shell's prompt returns.
fn torture(words: &[String]) -> anyhow::Result<()> {
    cargo("build --package stripewell")?;
    let run = ["run", "--quiet", "--package", "stripewell-torture", "--"];
    Err(shell::command("cargo").args(run).args(words).exec().into())
}
