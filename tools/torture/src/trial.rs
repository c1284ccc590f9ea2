//! A whole run, from the first request to the verdict.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use redis::{Value, cmd};
use signal_hook::consts::{SIGINT, SIGTERM};
use testkit::{ClusterClient, ClusterTarget, OperatorCli, Slot, TestCluster, wait_for};

use crate::faults::Nemesis;
use crate::memory::OutsideBound;
use crate::{KeyKind, RunRecord, RunningLoad, TortureArgs, Workload, memory, report};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// A request may go unanswered for as long as its node is frozen, and a little more.
const HANG_MARGIN: Duration = Duration::from_secs(8);

/// Runs `torture`. The exit code is 0 if every promise held.
pub fn run(args: TortureArgs) -> Result<ExitCode> {
    let workload = args.workload();
    let out = args.out.clone().unwrap_or_else(|| format!("torture-{}", workload.seed).into());
    fs::create_dir_all(&out).with_context(|| format!("cannot make {}", out.display()))?;
    let trial = TortureRun {
        args,
        workload,
        out,
        record: RunRecord::default(),
        interrupted: Arc::default(),
    };
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, trial.interrupted.clone())?;
        signal_hook::flag::register(signal, trial.interrupted.clone())?;
    }
    let setting = match trial.args.outside() {
        Some(target) => trial.watch(target)?,
        None => trial.torture()?,
    };
    report::print_result(&trial.record, &setting, &trial.out)?;
    Ok(if trial.record.has_failed() { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

struct TortureRun {
    args: TortureArgs,
    workload: Workload,
    out: PathBuf,
    record: RunRecord,
    interrupted: Arc<AtomicBool>,
}

impl TortureRun {
    /// Starts a cluster and injects faults into it. Returns a description of the cluster.
    fn torture(&self) -> Result<String> {
        let (seed, plan) = (self.workload.seed, self.args.plan(self.workload.seed)?);
        let state_dir = plan.keeps_lanes.then_some("--state-dir");
        let flags = plan.node_flags.iter().map(String::as_str).chain(state_dir);
        let flags: String = flags.map(|flag| format!(" {flag}")).collect();
        let setting = format!("{} nodes at {}+{}{flags}, seed {seed}", plan.nodes, plan.k, plan.m);
        println!("Starting {setting}");
        let mut cluster = TestCluster::start(plan)?;
        if let Some(dir) = cluster.state_dir(0) {
            println!("The first node's state directory is {}", dir.display());
        }
        let bound = OutsideBound::new(&cluster, &self.workload, self.record.clone())?;
        let direct = || self.record.require(|| self.direct(&mut cluster, &bound));
        println!("{}", memory::watch_while(&self.record, &bound, direct));
        if self.record.has_failed() {
            if let Err(crash) = cluster.check_alive() {
                self.record.fail(format!("{crash:#}"));
            }
            let status =
                cluster.status().map_or_else(|error| format!("{error:#}"), |it| format!("{it:#}"));
            fs::write(self.out.join("status.json"), status)?;
            cluster.save_logs(&self.out)?;
        }
        Ok(setting)
    }

    fn direct(&self, cluster: &mut TestCluster, bound: &OutsideBound) -> Result<()> {
        let mut load =
            RunningLoad::start(cluster.target(), self.workload.clone(), self.record.clone())?;
        let mut nemesis = Nemesis::new(cluster, &load, &self.args.episodes())?;
        let end = self.record.now() + self.args.duration;
        while self.goes_on(end) {
            self.record.require(|| {
                bound.begin_episode(nemesis.healthy_status());
                let (name, recovery) = nemesis.run_next_episode()?;
                let news = format!("{name:<19} recovered in {:4.1} s", recovery.as_secs_f64());
                println!("{}", report::progress(&self.record, &news));
                Ok(())
            });
        }
        self.record.require(|| nemesis.audit_returns().map(|counts| println!("{counts}")));
        let excused = nemesis.into_excused_damage();
        println!("Reading everything back");
        load.finish();
        self.record.require(|| self.check_hangs());
        self.record.require(|| excused.scrub(cluster));
        Ok(())
    }

    /// Loads an existing cluster while someone else injects the faults. Returns a description of
    /// the cluster.
    fn watch(&self, target: ClusterTarget) -> Result<String> {
        let mut workload = self.workload.clone();
        let is_stripewell = self.is_stripewell(&target)?;
        if !is_stripewell {
            println!("This is not Stripewell, so there will be no compare-and-set and no scrub");
            workload.kinds.retain(|&kind| !matches!(kind, KeyKind::Guarded | KeyKind::Buff));
            ensure!(!workload.kinds.is_empty(), "no kind of key is left");
        }
        let binary = is_stripewell.then(|| self.args.binary()).transpose()?;
        let setting = format!("the cluster at {}, seed {}", target.addresses[0], workload.seed);
        println!("Loading {setting}");
        let mut load = RunningLoad::start(target, workload, self.record.clone())?;
        println!("The load is on: faults may begin");
        let (end, mut news_due) = (self.record.now() + self.args.duration, self.record.now());
        while self.goes_on(end) {
            thread::sleep(PROGRESS_INTERVAL / 50);
            if self.record.now() >= news_due + PROGRESS_INTERVAL {
                news_due += PROGRESS_INTERVAL;
                println!("{}", report::progress(&self.record, ""));
            }
        }
        println!("Reading everything back");
        load.finish();
        if let Some(binary) = binary {
            let operator = OperatorCli { binary, env: Vec::new() };
            self.record.require(|| self.scrub_outside(&operator, load.target()));
        }
        self.record.require(|| load.cold_data().remove());
        Ok(setting)
    }

    fn is_stripewell(&self, target: &ClusterTarget) -> Result<bool> {
        let mut client = ClusterClient::new(target, Duration::from_secs(2));
        let question = cmd("STRIPEWELL").arg("CONTROLLERS").clone();
        let reply = wait_for("any node to answer", self.workload.stall_limit, || {
            Ok(client.ask(Slot(0), &question)?)
        })?;
        match reply {
            Value::ServerError(error) => {
                ensure!(error.code() != "NOAUTH", "give the password in STRIPEWELL_PASSWORD");
                Ok(false)
            }
            _ => Ok(true),
        }
    }

    fn scrub_outside(&self, operator: &OperatorCli, target: &ClusterTarget) -> Result<()> {
        let mut addresses = target.addresses.iter().cycle();
        let at = wait_for("full protection", self.workload.stall_limit, || {
            let at = addresses.next().expect("a target has an address");
            let status = operator.status(at)?;
            ensure!(status["health"] == "protected", "{}", status["summary"]);
            Ok(at)
        });
        let at = at.context("stall")?;
        print!("{}", operator.run(&["scrub"], at)?);
        let found = &operator.status(at)?["scrub"];
        ensure!(
            found["damaged_data_pages"] == 0 && found["damaged_parity_pages"] == 0,
            "damage: {found}"
        );
        Ok(())
    }

    fn goes_on(&self, end: Duration) -> bool {
        self.record.now() < end
            && !self.record.has_failed()
            && !self.interrupted.load(Ordering::Relaxed)
    }

    /// A request that was never answered is a stall, unless one fault lasted nearly as long.
    fn check_hangs(&self) -> Result<()> {
        let marks = self.record.timeline().marks.clone();
        for hang in self.record.hangs() {
            let (start, end) = (hang.span.start + HANG_MARGIN, hang.span.end - HANG_MARGIN);
            let is_excused =
                marks.iter().any(|mark| mark.span.start <= start && end <= mark.span.end);
            ensure!(is_excused, "stall: a request was never answered\n{hang}");
        }
        Ok(())
    }
}
