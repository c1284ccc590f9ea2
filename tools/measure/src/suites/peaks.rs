//! The peaks of memory, as one cluster goes through load, overload, changes of size and failures.

use std::thread;
use std::time::Duration;

use anyhow::ensure;
use bench::unix_ms;
use tempfile::TempDir;
use testkit::raw_client::RawClient;
use testkit::{ChildProcess, ClusterPlan, ProcessId};

use super::peaks_run::SampledCluster;
use crate::environment::Trial;
use crate::experiment::{Contender, CorePinning, Experiment, Goal, Suite};
use crate::figure::Figure;
use crate::load::{KEYS_PER_GB, NODE_RATE};
use crate::results::RunResult;

/// A closed loop that keeps the nodes busy without filling their queues.
const PUSH: &str = "--threads 2 --connections 8 --pipeline 32";
const FLAT_OUT: &str = "--read-share 0 --threads 2 --connections 64 --pipeline 16";
/// In the overload, the nodes share this many cores with twice as many busy loops.
const CROWDED_CORES: usize = 4;
const UNREAD_CLIENTS_PER_NODE: usize = 64;

#[derive(Clone, Copy)]
struct Shape {
    name: &'static str,
    code: (usize, usize),
    nodes: usize,
    gigabytes: u64,
    peak_goal: f64,
}

const SHAPES: [Shape; 3] = [
    Shape { name: "4+2", code: (4, 2), nodes: 8, gigabytes: 2, peak_goal: 1.70 },
    Shape { name: "6+2", code: (6, 2), nodes: 10, gigabytes: 12, peak_goal: 1.50 },
    Shape { name: "10+2", code: (10, 2), nodes: 14, gigabytes: 4, peak_goal: 1.50 },
];

/// What an event is judged by.
#[derive(Clone, Copy, PartialEq)]
enum Judged {
    Peak,
    /// The peak without the absent node, which counts apart.
    PeakOfOthers,
    /// Data goes faster than memory can be given back, so what counts is how long that takes.
    Delay,
}

type Event = fn(&mut PeakRun) -> anyhow::Result<()>;

const EVENTS: [(&str, Judged, Event); 18] = [
    ("loaded", Judged::Peak, |_| Ok(())),
    ("rewrites flat out", Judged::Peak, |it| it.traffic(FLAT_OUT)),
    ("5,000 rewrites a second a node", Judged::Peak, |it| it.traffic(&it.ordinary_load())),
    ("replies left unread", Judged::Peak, |it| it.leave_replies_unread()),
    ("sizes double", Judged::Peak, |it| it.double()),
    ("sizes halve", Judged::Peak, |it| it.halve()),
    ("extra keys are deleted", Judged::Delay, |it| it.delete()),
    ("extra keys expire at once", Judged::Delay, |it| it.expire()),
    ("drain", Judged::Peak, |it| it.drain(&["drain"])),
    ("drain undone", Judged::Peak, |it| it.drain(&["drain", "--cancel"])),
    ("first backup", Judged::Peak, |it| it.begin_backup()),
    ("backup, with rewrites flat out", Judged::Peak, |it| it.end_backup()),
    ("pause of 5 s", Judged::PeakOfOthers, |it| it.pause()),
    ("restart", Judged::PeakOfOthers, |it| it.restart()),
    ("death and rebuild", Judged::Peak, |it| {
        it.under_load(|it| it.servers.cluster.kill_machine(2))
    }),
    ("growth", Judged::Peak, |it| it.under_load(|it| it.start(ProcessId::Node(2), None))),
    ("22,000 rewrites a second a node", Judged::Peak, |it| it.traffic(&it.heavy_load())),
    ("the same on crowded cores", Judged::Peak, |it| it.crowd()),
];

pub fn suite() -> Suite {
    Suite {
        name: "peaks",
        title: "Peaks of memory",
        note: "One cluster with state directories goes through every event in turn: 8 nodes with 2 GB raw \
               at 4+2, 10 with 12 GB at 6+2, and 14 with 4 GB at 10+2. Values are incompressible, of 100 B \
               to 4 KB, and expire. Memory is that of every process and state directory, with the \
               program's own pages counted once, and is sampled ten times a second. Drains and failures \
               happen under 10,000 requests a second a node, half of them writes. Every answer is checked.",
        pinning: CorePinning::WholeMachine,
        experiments: SHAPES.map(experiment).into(),
    }
}

fn experiment(shape: Shape) -> Experiment {
    let mut experiment = Experiment::new(shape.name, Contender::OURS, move |it| run(it, shape));
    for (event, judged, _) in EVENTS {
        let case = &format!("{}: {event}", shape.name);
        experiment = match judged {
            Judged::Delay => experiment.row(Figure::SecondsOverPromise, case, &[Goal::under(20.0)]),
            _ => experiment.row(Figure::PeakMemoryRatio, case, &[Goal::under(shape.peak_goal)]),
        };
        if judged == Judged::PeakOfOthers {
            experiment = experiment.row(Figure::PeakWithAbsentNode, case, &[]);
        }
    }
    let goals = Vec::from_iter((shape.name == "6+2").then_some(Goal::under(1.41)));
    experiment.row(
        Figure::SettledMemoryRatio,
        &format!("{}: after all the events", shape.name),
        &goals,
    )
}

fn run(trial: &Trial, shape: Shape) -> anyhow::Result<RunResult> {
    let Shape { code: (k, m), nodes, .. } = shape;
    let plan = ClusterPlan {
        nodes,
        k,
        m,
        keeps_lanes: true,
        ..ClusterPlan::with_default_stripes(trial.stripewell)
    };
    let mut run = PeakRun {
        servers: SampledCluster::start(trial, plan)?,
        keys: trial.keys(shape.gigabytes * KEYS_PER_GB),
        is_large: shape.gigabytes > 4,
        began_unix_ms: 0,
        scratch: TempDir::new()?,
    };
    run.rewrite(1.0)?;
    let (mut result, mut worst_peak, mut settled) = (RunResult::default(), 0.0_f64, 0.0);
    for (name, judged, event) in EVENTS {
        run.began_unix_ms = unix_ms();
        event(&mut run).map_err(|error| error.context(name))?;
        let ratios = run.servers.settle(run.began_unix_ms);
        eprintln!("  {name}: {ratios:.3?}");
        if judged != Judged::Delay {
            worst_peak = worst_peak.max(ratios.peak);
        }
        settled = ratios.settled;
        let figures = RunResult::default()
            .with(Figure::PeakMemoryRatio, ratios.peak)
            .with(Figure::PeakWithAbsentNode, ratios.peak_of_all)
            .with(Figure::SettledMemoryRatio, ratios.settled)
            .with(Figure::SecondsOverPromise, ratios.seconds_over);
        result = result.with_case(&format!("{}: {name}", shape.name), figures);
    }
    let counted = run.servers.run(&format!("--phases verify --loaded {} {PUSH}", run.data(1.0)))?;
    let error = counted.total.found_bytes as f64 / run.servers.raw_bytes() - 1.0;
    ensure!(counted.total.found == run.keys && error.abs() < 0.004, "the data is not as expected");
    Ok(result.with(Figure::PeakMemoryRatio, worst_peak).with(Figure::SettledMemoryRatio, settled))
}

struct PeakRun<'a> {
    servers: SampledCluster<'a>,
    keys: u64,
    /// A large cluster never holds much more than it was loaded with.
    is_large: bool,
    /// When the part of the present event that is measured began.
    began_unix_ms: u64,
    scratch: TempDir,
}

/// The mean size of a pair whose value is `scale` times the usual, which is log-uniform.
fn pair_bytes(scale: f64) -> f64 {
    24.0 + scale * (4096.0 - 100.0) / (4096.0_f64 / 100.0).ln()
}

impl PeakRun<'_> {
    fn data(&self, scale: f64) -> String {
        let (least, most) = (100.0 * scale, 4096.0 * scale);
        format!("--keys {} --min-bytes {least} --max-bytes {most} --expiry 1h", self.keys)
    }

    fn open_loop(&self, node_rate: usize, flags: &str) -> String {
        format!("--rate {} {flags}", node_rate * self.servers.cluster.nodes().len())
    }

    fn ordinary_load(&self) -> String {
        self.open_loop(10_000, "--read-share 0.5 --threads 1 --connections 8")
    }

    fn heavy_load(&self) -> String {
        self.open_loop(NODE_RATE, "--read-share 0 --threads 2 --connections 32")
    }

    fn rewrites(&self, flags: &str) -> String {
        format!("--phases run --loaded --zipf 0 {} {flags}", self.data(1.0))
    }

    fn traffic(&self, flags: &str) -> anyhow::Result<()> {
        let duration_ms = self.servers.trial.seconds(12).as_millis();
        self.servers.run(&format!("{} --duration {duration_ms}ms", self.rewrites(flags))).map(drop)
    }

    /// Does `act` under the ordinary load, which goes on until the cluster is quiet again.
    fn under_load(
        &mut self,
        act: impl FnOnce(&mut Self) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let flags = format!("{} --duration 1h", self.rewrites(&self.ordinary_load()));
        let load = self.servers.bench(&flags)?;
        thread::sleep(Duration::from_millis(1500));
        act(self)?;
        self.servers.await_quiet()?;
        self.servers.follow_processes(None)?;
        load.stop().map(drop)
    }

    /// Writes every key once, with values of `scale` times the usual size.
    fn rewrite(&mut self, scale: f64) -> anyhow::Result<()> {
        let phase = self.servers.run(&format!("--phases load {} {PUSH}", self.data(scale)))?;
        self.servers.follow_raw(&phase, self.keys as f64 * pair_bytes(scale));
        Ok(())
    }

    /// A large cluster first halves its values, unmeasured.
    fn double(&mut self) -> anyhow::Result<()> {
        if self.is_large {
            self.rewrite_unmeasured(0.5)?;
        }
        self.rewrite(if self.is_large { 1.0 } else { 2.0 })
    }

    fn halve(&mut self) -> anyhow::Result<()> {
        self.rewrite(if self.is_large { 0.5 } else { 1.0 })
    }

    fn rewrite_unmeasured(&mut self, scale: f64) -> anyhow::Result<()> {
        self.rewrite(scale)?;
        self.servers.settle(unix_ms());
        self.began_unix_ms = unix_ms();
        Ok(())
    }

    /// As many keys again, or a quarter as many in a large cluster.
    fn extra_keys(&self) -> u64 {
        if self.is_large { self.keys / 4 } else { self.keys }
    }

    /// Loads the extra keys while the others are rewritten, so that they lie among them. Returns their flags.
    fn load_extra(&mut self, flags: &str) -> anyhow::Result<String> {
        let extra = format!("--prefix extra: --keys {} {PUSH}", self.extra_keys());
        let beside = "--read-share 0 --duration 1h --threads 1 --connections 4 --pipeline 32";
        let beside = self.servers.bench(&self.rewrites(beside))?;
        let phase = self.servers.run(&format!("--phases load {extra} {flags}"))?;
        let raw_bytes = (self.keys + self.extra_keys()) as f64 * pair_bytes(1.0);
        self.servers.follow_raw(&phase, raw_bytes);
        beside.stop().map(|_| extra)
    }

    fn delete(&mut self) -> anyhow::Result<()> {
        if self.is_large {
            self.rewrite_unmeasured(1.0)?;
        }
        let extra = self.load_extra("")?;
        let phase = self.servers.run(&format!("--phases delete --delete-share 1 {extra}"))?;
        self.servers.follow_raw(&phase, self.keys as f64 * pair_bytes(1.0));
        self.began_unix_ms = unix_ms();
        Ok(())
    }

    fn expire(&mut self) -> anyhow::Result<()> {
        // Time enough to load them at 50,000 a second.
        let at_unix_ms = unix_ms() + 3000 + self.extra_keys() / 50;
        self.load_extra(&format!("--expire-at {at_unix_ms}"))?;
        thread::sleep(Duration::from_millis(at_unix_ms.saturating_sub(unix_ms())));
        self.began_unix_ms = unix_ms();
        self.servers.set_raw(self.began_unix_ms, self.keys as f64 * pair_bytes(1.0));
        Ok(())
    }

    /// Clients ask for 40 MB each, and read none of it.
    fn leave_replies_unread(&mut self) -> anyhow::Result<()> {
        let mut clients = Vec::new();
        for address in self.servers.cluster.addresses() {
            let mut writer = RawClient::connect(&address)?;
            let key = writer.own_key()?;
            writer.require(&["SET", &key, &"x".repeat(4000), "EX", "60"])?;
            for _ in 0..UNREAD_CLIENTS_PER_NODE {
                let mut client = RawClient::connect(&address)?;
                client.stream.set_write_timeout(Some(Duration::from_millis(20)))?;
                // A node that holds the client back may not take every request.
                _ = client.send(&["GET", &key], 10_000);
                clients.push(client);
            }
        }
        self.traffic(&self.ordinary_load())
    }

    fn drain(&mut self, words: &[&str]) -> anyhow::Result<()> {
        let address = self.servers.cluster.address(3);
        self.under_load(|it| it.servers.cluster.run(&[words, &[&address]].concat()).map(drop))
    }

    fn start(&mut self, process: ProcessId, absent: Option<usize>) -> anyhow::Result<()> {
        self.servers.cluster.restart(process)?;
        self.servers.follow_processes(absent)
    }

    fn set_backup(&mut self, target: &str) -> anyhow::Result<()> {
        self.servers.cluster.set_env("STRIPEWELL_BACKUP", target);
        self.start(ProcessId::Controller(0), None)?;
        self.servers.cluster.wait_until("protected")
    }

    fn begin_backup(&mut self) -> anyhow::Result<()> {
        let store = self.scratch.path().join("backup");
        std::fs::create_dir(&store)?;
        self.set_backup(&store.display().to_string())?;
        self.under_load(|it| {
            it.servers.cluster.run(&["backup", "--stall-timeout", "120"]).map(drop)
        })
    }

    fn end_backup(&mut self) -> anyhow::Result<()> {
        self.traffic(FLAT_OUT)?;
        self.set_backup("off")?;
        thread::sleep(Duration::from_secs(2));
        Ok(std::fs::remove_dir_all(self.scratch.path().join("backup"))?)
    }

    fn pause(&mut self) -> anyhow::Result<()> {
        self.under_load(|it| {
            it.servers.follow_processes(Some(7))?;
            it.servers.cluster.pause(ProcessId::Node(7));
            thread::sleep(Duration::from_secs(5));
            it.servers.cluster.resume(ProcessId::Node(7));
            Ok(())
        })
    }

    fn restart(&mut self) -> anyhow::Result<()> {
        self.under_load(|it| {
            it.servers.cluster.kill(ProcessId::Node(1));
            thread::sleep(Duration::from_secs(2));
            it.start(ProcessId::Node(1), Some(1))
        })
    }

    /// The nodes stay pinned afterwards, so this is the last event.
    fn crowd(&mut self) -> anyhow::Result<()> {
        let all = self.servers.trial.server_cores;
        let cores = all.split(CROWDED_CORES).map_or(all.clone(), |(first, _)| first);
        self.servers.group_of(self.servers.cluster.parts())?.pin_to(&cores)?;
        let spin = |_| {
            let mut command = cores.command("sh");
            command.args(["-c", "while :; do :; done"]);
            ChildProcess::spawn(command, &self.scratch.path().join("busy.log"))
        };
        let busy_loops: Vec<_> = (0..2 * cores.count()).map(spin).collect::<Result<_, _>>()?;
        let flags = format!("{} --duration 1h", self.rewrites(&self.heavy_load()));
        let load = self.servers.bench(&flags)?;
        thread::sleep(self.servers.trial.seconds(12));
        drop(busy_loops);
        load.stop().map(drop)
    }
}
