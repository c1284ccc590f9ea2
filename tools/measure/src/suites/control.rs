//! A real controller, and thousands of phantom nodes.

use std::io::{BufRead, BufReader, Lines, Write};
use std::process::{Child, ChildStdin, ChildStdout, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde_json::Value;
use tempfile::TempDir;
use testkit::{ChildProcess, ReservedPort, wait_for};

use crate::binaries;
use crate::environment::Trial;
use crate::experiment::{Contender, CorePinning, Experiment, Goal, Suite};
use crate::figure::Figure;
use crate::machine::ProcessGroup;
use crate::results::RunResult;

const NODES_PER_HOST: usize = 4;
const HOSTS_PER_RACK: usize = 20;
const SETTLE_TIMEOUT: Duration = Duration::from_secs(60);
/// A controller waits longer for this long after any late heartbeats, such as those of the last event.
const HICCUP_MEMORY_S: u64 = 21;
const CASES: [&str; 6] = [
    "calm",
    "every node has news",
    "a silent host",
    "a silent rack",
    "an idle host",
    "an idle rack",
];

pub fn suite() -> Suite {
    let of = |hosts: usize| {
        let nodes = hosts * NODES_PER_HOST;
        let [calm, news, host, rack, idle_host, idle_rack] = cases(nodes);
        Experiment::new(nodes.to_string(), &[Contender::Stripewell], move |it| haunt(it, hosts))
            .row(Figure::ControllerCores, &calm, &[Goal::under(0.5)])
            .row(Figure::ControllerCores, &news, &[])
            .row(Figure::HeirsAfterMs, &host, &[Goal::under(500.0)])
            .row(Figure::HeirsAfterMs, &rack, &[Goal::under(1000.0)])
            .row(Figure::HeirsAfterMs, &idle_host, &[])
            .row(Figure::HeirsAfterMs, &idle_rack, &[])
            .row(Figure::FalseReplacements, &format!("{nodes} nodes"), &[Goal::under(0.0)])
    };
    Suite {
        name: "control",
        title: "A controller and thousands of nodes",
        note: "One controller, with its map in a file and no TLS. The nodes are phantoms, which hold no \
               data and share one thread: four on each host, at 6+2, in racks of 20 hosts. A twentieth \
               of them report a late peer. Peers miss a silent host by themselves, unless it is idle.",
        pinning: CorePinning::Pinned,
        experiments: [240, 1000].map(of).into(),
    }
}

fn cases(nodes: usize) -> [String; 6] {
    CASES.map(|case| format!("{nodes} nodes, {case}"))
}

fn haunt(trial: &Trial, hosts: usize) -> anyhow::Result<RunResult> {
    let (port, dir, nodes) = (ReservedPort::reserve()?, TempDir::new()?, hosts * NODES_PER_HOST);
    let mut command = trial.server_cores.command(trial.stripewell);
    command.args(["controller", "--listen", &port.to_string(), "--nodes", &nodes.to_string()]);
    command.arg("--dir").arg(dir.path().join("map"));
    let controller = ChildProcess::spawn(command, &dir.path().join("log"))?;
    let racks = hosts / HOSTS_PER_RACK;
    let mut phantoms = Phantoms::start(trial, &port.to_string(), racks)?;
    for order in ["rebuild-ms 300", "noise 5", &format!("add {hosts}")] {
        phantoms.order(order)?;
    }
    phantoms.settle()?;

    let [calm, news, host, rack, idle_host, idle_rack] = cases(nodes);
    let (mut run, mut misjudged) = (RunResult::default(), 0.0);
    for (case, order) in [(news, "rests 0"), (calm, "rests 1")] {
        phantoms.order(order)?;
        sleep(Duration::from_secs(1));
        let cores = busy_cores(&ProcessGroup::of(&[controller.id()])?, trial.seconds(9));
        run = run.with_case(&case, RunResult::default().with(Figure::ControllerCores, cores));
    }
    let rack_of =
        |first: usize| String::from_iter((first..hosts).step_by(racks).map(|it| format!(" {it}")));
    let failures = [
        (host, 1, " 0".into()),
        (rack, 1, rack_of(1)),
        (idle_host, 0, " 2".into()),
        (idle_rack, 0, rack_of(3)),
    ];
    for (case, traffic, victims) in failures {
        phantoms.order(&format!("traffic {traffic}"))?;
        sleep(trial.seconds(HICCUP_MEMORY_S));
        phantoms.order(&format!("freeze{victims}"))?;
        phantoms.settle()?;
        let counts = phantoms.order("counts")?;
        let figure =
            |name: &str| counts[name].as_f64().with_context(|| format!("no {name} in {counts}"));
        run = run.with_case(
            &case,
            RunResult::default().with(Figure::HeirsAfterMs, figure("replaced_after_ms")?),
        );
        misjudged += figure("misjudged")?;
    }
    Ok(run.with(Figure::FalseReplacements, misjudged))
}

fn busy_cores(processes: &ProcessGroup, span: Duration) -> f64 {
    let (began, before_s) = (Instant::now(), processes.cpu_seconds());
    sleep(span);
    (processes.cpu_seconds() - before_s) / began.elapsed().as_secs_f64()
}

/// The program `phantoms`, which ends when this is dropped.
struct Phantoms {
    process: Child,
    orders: ChildStdin,
    answers: Lines<BufReader<ChildStdout>>,
}

impl Phantoms {
    fn start(trial: &Trial, controller: &str, racks: usize) -> anyhow::Result<Self> {
        let mut command = trial.load_cores.command(binaries::phantoms()?);
        command.args(["--controller", controller, "--racks", &racks.to_string()]);
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let orders = process.stdin.take().expect("it is piped");
        let answers = BufReader::new(process.stdout.take().expect("it is piped")).lines();
        Ok(Self { process, orders, answers })
    }

    fn order(&mut self, order: &str) -> anyhow::Result<Value> {
        writeln!(self.orders, "{order}")?;
        let answer: Value = self.answers.next().context("the phantoms have ended")??.parse()?;
        ensure!(answer["error"].is_null(), "the phantoms refuse `{order}`: {answer}");
        Ok(answer)
    }

    fn settle(&mut self) -> anyhow::Result<()> {
        wait_for("the map to come to rest", SETTLE_TIMEOUT, || {
            // The question takes the phantoms' only thread for a moment.
            sleep(Duration::from_millis(200));
            let state = self.order("state")?;
            let is_quiet = state["quiet_ms"].as_f64() > Some(3000.0);
            ensure!(
                is_quiet && state["repairing"] == 0 && state["awaits_heirs"] == false,
                "{state}"
            );
            Ok(())
        })
    }
}

impl Drop for Phantoms {
    fn drop(&mut self) {
        // It may have ended already.
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
