//! What a death costs at a real size: the first seconds, and the rebuild's CPU and time.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bench::{RequestStats, unix_ms, until};
use testkit::raw_client::RawClient;
use testkit::{ClusterPlan, LinkMode, ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use super::returning_run::LoadedCluster;
use crate::environment::Trial;
use crate::experiment::{Contender, CorePinning, Experiment, Goal, GoalBound, Suite};
use crate::figure::Figure;
use crate::rebuild_floor;
use crate::results::RunResult;

const GIB: f64 = (1 << 30) as f64;
const VICTIM: usize = 3;
/// What a relay adds to each hop between nodes, at the least.
const HOP_DELAY: Duration = Duration::from_millis(1);
const CALM_MS: u64 = 5000;
const FIRST_SECONDS_MS: u64 = 10_000;
/// What each of Kestrel's servers holds.
const KESTREL_HOST_GIB: f64 = 32.0;
const MGET_KEYS: usize = 5000;
/// The keys of the `MGET` are one in this many, so that they share no page.
const MGET_KEY_SPACING: usize = 8;

/// Kestrel's load, for each of a server's four nodes.
const REAL_NODE_RATE: usize = 5400;
/// When one of Kestrel's servers dies, its busiest source sends 8.75 GB. This is that in 15 s.
const WANTED_SOURCE_MB_PER_S: f64 = 580.0;
/// The failover would decide the tail of a short rebuild, and the longest wait shows it already.
const FAILOVER_MS: u64 = 1000;

const REAL: &str = "ten at 6+2 as deployed, 5,400 requests a second each";
const IDLE: &str = "ten at 6+2 as deployed, no other load";
const DELAYED: &str = "2 ms between nodes";
const POD: &str = "a pod of 24 at 6+2";
const MGET: &str = "MGET of 5,000 cold keys";

pub fn suite() -> Suite {
    let cpu = Experiment::new("cpu", Contender::OURS, cpu)
        .row(Figure::CpuSecondsPerGib, IDLE, &[])
        .row(Figure::EventLoopSecondsPerGib, IDLE, &[])
        .row(Figure::FloorSecondsPerGib, IDLE, &[])
        .row(Figure::CpuOverFloor, IDLE, &[Goal::under(1.5)])
        .row(Figure::ProtectionSeconds, IDLE, &[])
        .row(Figure::NodeGib, IDLE, &[]);
    let real = Experiment::new("real", Contender::OURS, real)
        .row(Figure::OutageSeconds, REAL, &[Goal::under(0.5)])
        .row(Figure::RebuildReadP50OverCalm, REAL, &[Goal::under(2.0)])
        .row(Figure::RebuildReadP99OverCalm, REAL, &[Goal::under(5.0)])
        .row(
            Figure::BusiestSourceMbPerS,
            REAL,
            &[Goal::AtLeast(GoalBound::Fixed(WANTED_SOURCE_MB_PER_S))],
        )
        .row(Figure::CpuSecondsPerGib, REAL, &[Goal::under(12.0)])
        .row(Figure::EventLoopShare, REAL, &[Goal::under(0.5)])
        .row(Figure::ProtectionSeconds, REAL, &[])
        .row(Figure::NodeGib, REAL, &[])
        .row(Figure::WrongAnswers, REAL, &[Goal::under(0.0)]);
    let loaded = |name, case, procedure: fn(&Trial) -> _| {
        Experiment::new(name, Contender::OURS, procedure)
            .row(Figure::ReadP99Us, case, &[])
            .row(Figure::FirstSecondsP99OverCalm, case, &[Goal::under(3.0)])
            .row(Figure::LaterP99OverCalm, case, &[Goal::under(2.0)])
            .row(Figure::ProtectionSeconds, case, &[])
            .row(Figure::NodeGib, case, &[])
            .row(Figure::WrongAnswers, case, &[Goal::under(0.0)])
    };
    let pod = loaded("pod", POD, pod).row(Figure::KestrelHostSeconds, POD, &[Goal::under(20.0)]);
    let mget = Experiment::new("mget", Contender::OURS, mget).row(Figure::MaxMs, MGET, &[]);
    Suite {
        name: "recovery",
        title: "A death at a real size",
        note: "One node is killed, of eight at 4+2 unless the case says otherwise. Under load, each \
               takes 21,667 requests a second in open loop, to keys of Zipf popularity, and every key \
               is read back afterwards. The pod's 24 nodes together hold what the eight do. Where \
               nodes are 2 ms apart, a relay delays each hop by 1 ms or more. Clients bypass it, so \
               2 ms is added to both sides of each ratio of latencies. The keys of the `MGET` have \
               1 KB each, nodes are 2 ms apart, and the background rebuild is stopped.",
        pinning: CorePinning::WholeMachine,
        experiments: vec![real, cpu, loaded("delayed", DELAYED, delayed), pod, mget],
    }
}

/// Ten nodes at 6+2. They have state directories, and the secret has their links encrypted.
fn deployed_plan(trial: &Trial) -> ClusterPlan {
    let env = vec![("STRIPEWELL_SECRET".to_owned(), "5e".repeat(32))];
    ClusterPlan {
        nodes: 10,
        k: 6,
        keeps_lanes: true,
        env,
        ..ClusterPlan::with_default_stripes(trial.stripewell)
    }
}

/// What the load itself takes of the CPU is measured in the calm before, and left out.
fn real(trial: &Trial) -> anyhow::Result<RunResult> {
    let mut cluster = LoadedCluster::fill(trial, deployed_plan(trial), trial.node_gib)?;
    let (gib, processes) =
        (cluster.lane_bytes(VICTIM)? as f64 / GIB, cluster.processes_but(VICTIM)?);
    let load = cluster.start_traffic_at(REAL_NODE_RATE)?;
    let sample = || (unix_ms(), [processes.cpu_seconds(), processes.main_thread_cpu_seconds()]);
    let (calm_from, at_first) = sample();
    thread::sleep(until(calm_from + CALM_MS));
    let (struck, at_death) = sample();
    let death = cluster.kill_for_good(VICTIM)?;
    let (ended, at_end) = sample();
    let report = load.stop()?;

    let calm_spells = (ended - struck) as f64 / (struck - calm_from) as f64;
    let [all_seconds, loop_seconds] =
        [0, 1].map(|it| at_end[it] - at_death[it] - calm_spells * (at_death[it] - at_first[it]));
    let reads = |from, to| report.phases[0].between(from, to).reads.percentiles();
    let protected = struck + death.until_protected.as_millis() as u64;
    let (calm, rebuild) = (
        reads(calm_from, struck),
        reads(struck + FAILOVER_MS, protected.max(struck + 2 * FAILOVER_MS)),
    );
    let seconds = death.until_protected.as_secs_f64();
    Ok(RunResult::default()
        .with(Figure::OutageSeconds, death.outage_ms(&report) / 1e3)
        .with(Figure::RebuildReadP50OverCalm, rebuild.p50_us / calm.p50_us)
        .with(Figure::RebuildReadP99OverCalm, rebuild.p99_us / calm.p99_us)
        .with(Figure::BusiestSourceMbPerS, death.busiest_repair_bytes as f64 / 1e6 / seconds)
        .with(Figure::CpuSecondsPerGib, all_seconds / gib)
        .with(Figure::EventLoopShare, loop_seconds / all_seconds)
        .with(Figure::ProtectionSeconds, seconds)
        .with(Figure::NodeGib, gib)
        .with(Figure::WrongAnswers, report.total().wrong as f64))
}

fn cpu(trial: &Trial) -> anyhow::Result<RunResult> {
    let plan = deployed_plan(trial);
    let floor = rebuild_floor::cpu_seconds_per_gib(plan.k)?;
    let mut cluster = LoadedCluster::fill(trial, plan, trial.node_gib)?;
    let (gib, processes) =
        (cluster.lane_bytes(VICTIM)? as f64 / GIB, cluster.processes_but(VICTIM)?);
    let before = (processes.cpu_seconds(), processes.main_thread_cpu_seconds());
    let death = cluster.kill_for_good(VICTIM)?;
    let seconds_per_gib = (processes.cpu_seconds() - before.0) / gib;
    Ok(RunResult::default()
        .with(Figure::CpuSecondsPerGib, seconds_per_gib)
        .with(Figure::FloorSecondsPerGib, floor)
        .with(Figure::CpuOverFloor, seconds_per_gib / floor)
        .with(
            Figure::EventLoopSecondsPerGib,
            (processes.main_thread_cpu_seconds() - before.1) / gib,
        )
        .with(Figure::ProtectionSeconds, death.until_protected.as_secs_f64())
        .with(Figure::NodeGib, gib))
}

fn delayed(trial: &Trial) -> anyhow::Result<RunResult> {
    let plan = ClusterPlan {
        breakable_links: true,
        ..ClusterPlan::with_default_stripes(trial.stripewell)
    };
    let cluster = LoadedCluster::fill(trial, plan, trial.node_gib)?;
    delay_links(cluster.test_cluster());
    kill_under_load(cluster, 2 * HOP_DELAY)
}

fn pod(trial: &Trial) -> anyhow::Result<RunResult> {
    let plan =
        ClusterPlan { nodes: 24, k: 6, ..ClusterPlan::with_default_stripes(trial.stripewell) };
    let cluster = LoadedCluster::fill(trial, plan, trial.node_gib / 3.0)?;
    let run = kill_under_load(cluster, Duration::ZERO)?;
    let seconds_per_gib = run.figures[&Figure::ProtectionSeconds] / run.figures[&Figure::NodeGib];
    Ok(run.with(Figure::KestrelHostSeconds, seconds_per_gib * KESTREL_HOST_GIB))
}

fn kill_under_load(mut cluster: LoadedCluster, client_trip: Duration) -> anyhow::Result<RunResult> {
    let gib = cluster.lane_bytes(VICTIM)? as f64 / GIB;
    let load = cluster.start_traffic()?;
    let calm_from = unix_ms();
    thread::sleep(until(calm_from + CALM_MS));
    let struck = unix_ms();
    let protection = cluster.kill_for_good(VICTIM)?.until_protected;
    thread::sleep(until(struck + FIRST_SECONDS_MS));
    let report = load.stop()?;

    let p99_us = |from, to| {
        let RequestStats { reads, .. } = report.phases[0].between(from, to);
        (reads.count() > 0).then(|| reads.percentiles().p99_us)
    };
    let calm_us = p99_us(calm_from, struck).context("no read was answered")?;
    let client_us = client_trip.as_micros() as f64;
    let (later, protected) = (struck + FIRST_SECONDS_MS, struck + protection.as_millis() as u64);
    let run = RunResult::default()
        .with(Figure::ReadP99Us, calm_us)
        .with(Figure::ProtectionSeconds, protection.as_secs_f64())
        .with(Figure::NodeGib, gib)
        .with(Figure::WrongAnswers, report.total().wrong as f64);
    let spells = [
        (Figure::FirstSecondsP99OverCalm, p99_us(struck, later)),
        (Figure::LaterP99OverCalm, p99_us(later, protected.max(later))),
    ];
    Ok(spells.into_iter().fold(run, |run, (figure, p99_us)| match p99_us {
        Some(p99_us) => run.with(figure, (p99_us + client_us) / (calm_us + client_us)),
        None => run,
    }))
}

/// The time counts from when the lane's new owner serves, and includes every `TRYAGAIN`.
fn mget(trial: &Trial) -> anyhow::Result<RunResult> {
    let plan = ClusterPlan {
        breakable_links: true,
        ..ClusterPlan::with_default_stripes(trial.stripewell)
    };
    let mut cluster = TestCluster::start(plan)?;
    // The values would shrink to almost nothing. An earlier build has no such setting.
    _ = cluster.run(&["set", "compress", "none"]);
    let mut client = RawClient::connect(cluster.address(VICTIM))?;
    let (tag, value) = (client.own_key()?, "v".repeat(1000));
    let keys = Vec::from_iter((0..MGET_KEYS * MGET_KEY_SPACING).map(|it| format!("{{{tag}}}{it}")));
    for batch in keys.chunks(100) {
        let pairs = batch.iter().flat_map(|key| [key.as_str(), &value]);
        ensure!(client.call(&Vec::from_iter(["MSET"].into_iter().chain(pairs)))? == "OK");
    }
    cluster.run(&["set", "repair-rate", "1KiB"])?;
    delay_links(&cluster);
    cluster.kill(ProcessId::Node(VICTIM));

    let mut successor = wait_for("a new owner", TEST_TIMEOUT, || {
        let mut clients = cluster.running_nodes().into_iter().map(|it| {
            let mut client = RawClient::connect(cluster.address(it)).ok()?;
            (client.call(&["EXISTS", &tag]).ok()? == "0").then_some(client)
        });
        clients.find_map(|client| client).context("no node serves the keys")
    })?;
    let wanted = keys.iter().step_by(MGET_KEY_SPACING).map(String::as_str);
    let (request, began) = (Vec::from_iter(["MGET"].into_iter().chain(wanted)), Instant::now());
    let mut encoded = Vec::new();
    resp::encode_request(&mut encoded, &request);
    let reply = loop {
        let reply = successor.exchange(&encoded)?;
        if !reply.starts_with(b"-TRYAGAIN") {
            break reply;
        }
    };
    let took_ms = began.elapsed().as_secs_f64() * 1e3;
    let expected = format!("*{MGET_KEYS}\r\n") + &format!("$1000\r\n{value}\r\n").repeat(MGET_KEYS);
    ensure!(reply == expected.as_bytes(), "the reply was wrong");
    Ok(RunResult::default().with(Figure::MaxMs, took_ms))
}

fn delay_links(cluster: &TestCluster) {
    for from in cluster.nodes().map(ProcessId::Node) {
        for to in cluster.nodes().map(ProcessId::Node) {
            cluster.network().set(from, to, LinkMode::Lagging(HOP_DELAY));
        }
    }
}
