//! A loader's part in a drill: it writes its own keys, offers its traffic, and reads the keys back.
//!
//! One benchmark does all three, so it knows every saved write.

use std::sync::mpsc::channel;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use bench::{BenchArgs, BenchPhase, Benchmark, PhaseReport};
use clap::Parser;

use super::cues::CueTaker;
use super::echoes::{Echo, EchoCaller};
use super::messages::MessageCheck;
use super::plan::{CLIENT_PORT, DrillPlan, INTERVAL_MS};
use super::record::{HostCounts, LoaderWindow, MachineRecord};

/// What all loaders together keep in flight at each master, in a sweep with a time limit.
const SWEEP_REQUESTS_PER_MASTER: usize = 2048;

#[derive(Parser)]
struct BenchCommand {
    #[command(flatten)]
    args: BenchArgs,
}

pub fn play(plan: &DrillPlan, index: usize, record: &mut MachineRecord) -> anyhow::Result<()> {
    let mut cues = CueTaker::join(plan)?;
    cues.take_until_formed()?;

    let benchmark = Benchmark::new(&bench_args(plan, index, "")?)?;
    let echoes = EchoCaller::start(plan, index);
    let mut loader = Loader { plan, index, cues, benchmark, record, borders: Vec::new() };
    // A drill that ends early keeps what it has measured.
    let outcome = loader.run_phases();
    loader.count_windows(&echoes.finish());
    outcome?;
    let _end_of_cluster = loader.cues.take()?;
    Ok(())
}

/// How many keys each loader has.
pub fn keys_each(plan: &DrillPlan) -> usize {
    plan.keys * plan.servers.len() / plan.loaders.len()
}

struct Loader<'a> {
    plan: &'a DrillPlan,
    index: usize,
    cues: CueTaker,
    benchmark: Benchmark,
    record: &'a mut MachineRecord,
    /// When each phase, step and fault began.
    borders: Vec<u64>,
}

impl Loader<'_> {
    fn run_phases(&mut self) -> anyhow::Result<()> {
        self.sweep(BenchPhase::Load, self.plan.load_for, "--timeout 30s --give-up-after 5m")?;
        let given_up = self.record.phases[0].total.unanswered;
        ensure!(given_up == 0 || self.plan.load_for.is_some(), "the keys could not be loaded");
        self.offer_traffic()?;
        self.sweep(BenchPhase::Verify, self.plan.read_back_for, "--timeout 2s --give-up-after 8s")
    }

    fn sweep(
        &mut self,
        phase: BenchPhase,
        limit: Option<Duration>,
        unlimited_flags: &str,
    ) -> anyhow::Result<()> {
        let threads = self.plan.threads;
        let pipeline = SWEEP_REQUESTS_PER_MASTER.div_ceil(self.plan.loaders.len() * threads);
        let flags = limit.map_or(unlimited_flags.to_owned(), |limit| {
            let limit = limit.as_millis();
            format!(
                "--sweep-for {limit}ms --pipeline {pipeline} --connections {threads} --timeout 4s"
            )
        });
        let args = bench_args(self.plan, self.index, &flags)?;
        let mut start = Ok(0);
        let report = self.benchmark.run_phase(phase, &args, || {
            start = self.cues.take().map(|cue| cue.unix_ms);
            *start.as_ref().unwrap_or(&0)
        })?;
        self.borders.push(start?);
        self.record.phases.push(report);
        Ok(())
    }

    /// Like a stock client, the traffic waits 2 s for an answer, and tries four times.
    fn offer_traffic(&mut self) -> anyhow::Result<()> {
        let Self { plan, index, cues, benchmark, record, borders } = self;
        let args = bench_args(plan, *index, "--timeout 2s --give-up-after 8s")?;
        let (say_connected, connected) = channel();
        let (give_start, start) = channel();
        thread::scope(|scope| {
            let ask_start = move || {
                _ = say_connected.send(());
                start.recv().unwrap_or(0)
            };
            let traffic = scope.spawn(|| benchmark.run_phase(BenchPhase::Run, &args, ask_start));
            let follow_cues = || {
                connected.recv().context("the benchmark did not start")?;
                let mut step_start = cues.take()?.unix_ms;
                _ = give_start.send(step_start);
                drop(give_start);
                for step in &plan.steps {
                    borders.push(step_start);
                    step_start += step.length.as_millis() as u64;
                }
                borders.push(step_start);
                let messages = (plan.channels > 0).then(|| MessageCheck::start(plan, *index));
                for _ in plan.strikes() {
                    borders.push(cues.take()?.unix_ms);
                }
                let end = cues.take()?;
                borders.push(end.unix_ms);
                end.sleep_until_due();
                anyhow::Ok(messages)
            };
            let messages = follow_cues();
            benchmark.end_run();
            // Wrong answers belong in the record, which is judged later.
            record.phases.push(traffic.join().expect("the benchmark does not panic")?);
            record.messages = messages?.map(MessageCheck::finish).unwrap_or_default();
            Ok(())
        })
    }

    /// A timeline for every server would be too large to keep, so they are counted between borders.
    fn count_windows(&mut self, echoes: &[Echo]) {
        let servers = &self.plan.servers;
        self.borders.sort_unstable();
        let window = |&from_unix_ms| LoaderWindow {
            from_unix_ms,
            servers: vec![HostCounts::default(); servers.len()],
            echoes: Default::default(),
        };
        let mut windows = Vec::from_iter(self.borders.iter().map(window));
        let window_at = |unix_ms| self.borders.iter().rposition(|&border| border <= unix_ms);

        for PhaseReport { phase, started_unix_ms, timeline, .. } in &self.record.phases {
            for (interval, stats) in (0..).zip(timeline) {
                let middle = started_unix_ms + interval * INTERVAL_MS + INTERVAL_MS / 2;
                // A sweep that began late may seem to reach into the next window.
                let moment = if *phase == BenchPhase::Run { middle } else { *started_unix_ms };
                let Some(at) = window_at(moment) else { continue };
                for (name, counts) in servers.iter().zip(&mut windows[at].servers) {
                    let Some(tally) = stats.hosts.get(name) else { continue };
                    counts.requests.add(tally);
                    if tally.ended() > 0 {
                        counts.last_unix_ms = middle.next_multiple_of(INTERVAL_MS);
                    }
                }
            }
        }
        for echo in echoes {
            let Some(at) = window_at(echo.sent_unix_ms) else { continue };
            windows[at].echoes.record(echo.took);
            windows[at].servers[echo.server].echoes.record(true, echo.took);
        }
        self.record.windows = windows;
    }
}

/// The flags that all phases share, but for those that `flags` give anew.
fn bench_args(plan: &DrillPlan, index: usize, flags: &str) -> anyhow::Result<BenchArgs> {
    let (servers, loaders) = (plan.servers.len(), plan.loaders.len());
    let seeds =
        (index..index + 3).map(|at| format!("{}:{CLIENT_PORT}", plan.servers[at % servers]));
    let mut words = format!(
        "bench --at {} --prefix i{index}: --keys {} --expiry 24h --threads {} --rate {} --zipf {} \
         --duration 24h --interval {INTERVAL_MS}ms {flags}",
        Vec::from_iter(seeds).join(","),
        keys_each(plan),
        plan.threads,
        plan.rate * servers / loaders,
        plan.zipf,
    );
    if !flags.contains("--connections") {
        words += &format!(" --connections {}", plan.connections);
    }
    words.extend(plan.steps.iter().map(|step| format!(" --steps {step}")));
    if plan.one_law {
        words += &format!(" --instance {}/{loaders}", index + 1);
    }
    parse_bench_args(&words)
}

pub fn parse_bench_args(words: &str) -> anyhow::Result<BenchArgs> {
    Ok(BenchCommand::try_parse_from(words.split_whitespace())?.args)
}
