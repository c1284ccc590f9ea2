//! Divides the workspace's test programs between `cargo xtask test` and `cargo xtask ci`, and runs them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::thread;
use std::time::Instant;

use anyhow::{Context, ensure};
use serde_json::Value;

use crate::shell;

/// What a test program needs of the machine, which decides when it runs and beside what.
#[derive(Clone, Copy, PartialEq)]
pub enum Group {
    /// Needs nothing but a few seconds of CPU. A new test program is in this group until [`GROUPS`] names it.
    Quick,
    /// Runs real clusters, needs no other program, and passes on starved cores.
    Smoke,
    /// Needs minutes of CPU, and reads no real clock.
    Exhaustive,
    /// Needs programs that `cargo xtask install` brings, root, or cores that are not shared with other tests.
    Demanding,
}

/// The test programs that are not [`Group::Quick`], as `FOLDER/TARGET`. A package's unit tests are `lib`.
const GROUPS: &[(&str, Group)] = &[
    ("crates/stripewell/smoke", Group::Smoke),
    ("crates/controller/scripts", Group::Exhaustive),
    ("crates/lease/adversary", Group::Exhaustive),
    ("tools/sim/lib", Group::Exhaustive),
    ("tools/sim/search", Group::Exhaustive),
    ("tools/sim/seeds", Group::Exhaustive),
    ("crates/backup-store/lib", Group::Demanding),
    ("crates/commands/clients", Group::Demanding),
    ("crates/controller-server/lib", Group::Demanding),
    ("crates/node-server/lib", Group::Demanding),
    ("crates/stripewell/metrics", Group::Demanding),
    ("crates/stripewell/real", Group::Demanding),
    ("tools/hostile/costly_requests", Group::Demanding),
    ("tools/hostile/crowds", Group::Demanding),
    ("tools/hostile/page_check", Group::Demanding),
    ("tools/hostile/seeds", Group::Demanding),
];

/// Most real tests run a whole cluster under load. With one test a core, they starve each other's nodes,
/// which adds failures to those that a test has planned (`journal/1110`).
const CORES_PER_TEST: usize = 4;

/// The test program that gets a process for each test. A process that one test is starting holds copies of all the
/// other tests' sockets, and so would delay a close that one of them counts on (`journal/4601`).
const ISOLATED_PROGRAM: &str = "crates/stripewell/real";

/// One program of tests, already built.
struct TestProgram {
    name: String,
    package_folder: PathBuf,
    executable: PathBuf,
}

impl TestProgram {
    /// The program that a message of Cargo tells of, if it is one of tests.
    fn from_message(message: &Value, root: &Path) -> Option<Self> {
        let executable = message["executable"].as_str()?;
        message["profile"]["test"].as_bool().filter(|&is_test| is_test)?;
        let package_folder = Path::new(message["manifest_path"].as_str()?).parent()?;
        let target = &message["target"];
        let kind = target["kind"][0].as_str()?;
        let target = if kind == "lib" { kind } else { target["name"].as_str()? };
        Some(Self {
            name: format!("{}/{target}", package_folder.strip_prefix(root).ok()?.display()),
            package_folder: package_folder.into(),
            executable: executable.into(),
        })
    }

    fn group(&self) -> Group {
        let listed = GROUPS.iter().find(|(name, _)| *name == self.name);
        listed.map_or(Group::Quick, |&(_, group)| group)
    }

    fn command(&self, threads: usize) -> Command {
        let mut command = Command::new(&self.executable);
        command.current_dir(&self.package_folder).arg(format!("--test-threads={threads}"));
        command
    }

    /// Runs the tests, and shows their output only if one fails, since other programs run meanwhile.
    fn run_quietly(&self, threads: usize) -> anyhow::Result<()> {
        let start = Instant::now();
        let printed = passing_output(&mut self.command(threads))?;
        let count = printed.lines().filter(|line| line.ends_with(" ... ok")).count();
        eprintln!("{}: {count} passed in {:.0} s", self.name, start.elapsed().as_secs_f64());
        Ok(())
    }

    /// Runs each test in a process of its own, and shows its output only if it fails.
    fn run_isolated(&self, tests_at_once: usize) -> anyhow::Result<()> {
        let listing = String::from_utf8(self.command(1).arg("--list").output()?.stdout)?;
        let tests = Vec::from_iter(listing.lines().filter_map(|line| line.strip_suffix(": test")));
        ensure!(!tests.is_empty(), "it lists no test");
        eprintln!("\n{}: running {} tests", self.name, tests.len());
        run_all(tests.into_iter().map(|test| (test, test)), tests_at_once, |test| {
            let start = Instant::now();
            passing_output(self.command(1).args(["--exact", test]))?;
            eprintln!("{test}: passed in {:.0} s", start.elapsed().as_secs_f64());
            Ok(())
        })
    }
}

/// What a test program prints. If a test fails, the error has that.
fn passing_output(command: &mut Command) -> anyhow::Result<String> {
    let output = command.output()?;
    let printed = String::from_utf8_lossy(&output.stdout);
    ensure!(output.status.success(), "{printed}{}", String::from_utf8_lossy(&output.stderr));
    Ok(printed.into_owned())
}

/// Runs every job on one of `workers` threads, whichever fail. Each job comes with its name.
fn run_all<'a, Job>(
    jobs: impl Iterator<Item = (&'a str, Job)> + Send,
    workers: usize,
    run: impl Fn(Job) -> anyhow::Result<()> + Sync,
) -> anyhow::Result<()> {
    let waiting = Mutex::new(jobs);
    let next = || waiting.lock().expect("no worker panics").next();
    let work = || {
        let mut failed = Vec::new();
        while let Some((name, job)) = next() {
            if let Err(error) = run(job) {
                eprintln!("{name} FAILED:\n{error:#}");
                failed.push(name);
            }
        }
        failed
    };
    let failed: Vec<_> = thread::scope(|scope| {
        let workers: Vec<_> = (0..workers).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|it| it.join().expect("no worker panics")).collect()
    });
    ensure!(failed.is_empty(), "tests failed in {}", failed.join(", "));
    Ok(())
}

/// Every test program of the workspace.
pub struct Suite(Vec<TestProgram>);

impl Suite {
    /// Builds all the programs in one run of Cargo, so that no crate is built twice with other features.
    pub fn build() -> anyhow::Result<Self> {
        let words =
            "cargo test --workspace --locked --no-run --message-format json-render-diagnostics";
        eprintln!("\n$ {words}");
        let output = shell::command(words).stderr(Stdio::inherit()).output()?;
        ensure!(output.status.success(), "the tests cannot be built");
        let root = std::env::current_dir()?;
        let mut programs = Vec::new();
        for message in serde_json::Deserializer::from_slice(&output.stdout).into_iter() {
            programs.extend(TestProgram::from_message(&message?, &root));
        }
        programs.sort_by(|one, other| one.name.cmp(&other.name));
        let names = BTreeSet::from_iter(programs.iter().map(|program| program.name.as_str()));
        for (name, _) in GROUPS {
            names.get(name).with_context(|| format!("no test program is called {name}"))?;
        }
        Ok(Self(programs))
    }

    /// Runs every program of a group, whichever fail.
    pub fn run(&self, group: Group) -> anyhow::Result<()> {
        let cores = thread::available_parallelism()?.get();
        let share = (cores / CORES_PER_TEST).max(1);
        let (programs_at_once, threads) = match group {
            Group::Quick | Group::Exhaustive => (share, cores),
            Group::Smoke => (1, 1),
            Group::Demanding => (1, share.max(2)),
        };
        let programs = self.0.iter().filter(|program| program.group() == group);
        run_all(
            programs.map(|it| (it.name.as_str(), it)),
            programs_at_once,
            |program| match group {
                _ if program.name == ISOLATED_PROGRAM => program.run_isolated(threads),
                Group::Quick | Group::Exhaustive => program.run_quietly(threads),
                Group::Smoke | Group::Demanding => shell::run(&mut program.command(threads)),
            },
        )
    }
}
