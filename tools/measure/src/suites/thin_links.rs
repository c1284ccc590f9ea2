//! What failures and growth cost at a real size, shown on one machine.
//!
//! What hurts at a real size is not the size, but the traffic of cold keys and repairs against each
//! host's link. So the links and the load are both cut to a twentieth, and the waits stay as they were
//! on separate machines (`journal/102`).

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use bench::{unix_ms, until};
use rustix::process::{Signal, kill_process};
use status::Health;

use super::thin_links_run::{BriefNode, DATA_LANES, HOSTS, LINK_MBIT_PER_S, ThinCluster};
use crate::environment::Trial;
use crate::experiment::{Contender, CorePinning, Experiment, Goal, Suite};
use crate::figure::Figure;
use crate::results::RunResult;

const VICTIM: usize = 3;
const NEWCOMER: usize = HOSTS - 1;
const PAUSE: Duration = Duration::from_secs(5);
/// How long a new host has been filling when another pauses.
const FILL_HEAD_START: Duration = Duration::from_secs(3);
/// A fill is over once no lane has been on the move for this long.
const FILL_QUIET_MS: u64 = 5000;
const FIRST_SECONDS_MS: u64 = 10_000;
/// What a slow host does over and over.
const STUTTER: [(Signal, Duration); 2] =
    [(Signal::STOP, Duration::from_millis(80)), (Signal::CONT, Duration::from_millis(20))];
/// The cluster has this long to route around a slow host.
const ALLOWED_MS: u64 = 3000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Event {
    Crash,
    Pause,
    Death,
    Fill,
    PauseInFill,
}

pub fn suite() -> Suite {
    let experiment = |name, event, case, rows: &[(Figure, &[Goal])]| {
        let experiment = Experiment::new(name, Contender::OURS, move |trial| measure(trial, event));
        (rows.iter().fold(experiment, |it, (figure, goals)| it.row(*figure, case, goals)))
            .row(Figure::FalseVerdicts, case, &[Goal::under(0.0)])
            .row(Figure::WrongAnswers, case, &[Goal::under(0.0)])
    };
    let outage = (Figure::OutageSeconds, &[Goal::under(0.8)][..]);
    let first = (Figure::FirstSecondsP99OverCalm, &[Goal::under(6.0)][..]);
    let later = (Figure::LaterP99OverCalm, &[Goal::under(2.5)][..]);
    let healed = (Figure::ProtectionSeconds, &[][..]);
    let over_floor = (Figure::ProtectionOverFloor, &[Goal::under(2.0)][..]);
    let quick_outage = (Figure::OutageSeconds, &[Goal::under(0.3)][..]);
    let fill = [(Figure::FillSeconds, &[][..]), (Figure::OutageSeconds, &[]), first];
    let slow = "a host runs for 20 ms in every 100";
    Suite {
        name: "thin",
        title: "Failures behind thin links",
        note: "Ten servers at 6+2 hold two million keys. Each is in a network namespace with a link of \
               170 Mbit/s, and takes 1,083 requests a second in open loop. Both are a twentieth of the \
               real thing. A crashed node is restarted by its server, and a dead one stays frozen. \
               After a pause, protection is timed from the waking. The links' floor is k times the \
               lost bytes, over the survivors' links.",
        pinning: CorePinning::WholeMachine,
        experiments: vec![
            experiment("crash", Event::Crash, "kill -9", &[quick_outage, healed]),
            experiment("pause", Event::Pause, "a pause of 5 s", &[outage, first, healed]),
            experiment(
                "death",
                Event::Death,
                "a silent death",
                &[outage, (Figure::CalmReadP99Us, &[]), first, later, healed, over_floor],
            ),
            experiment("fill", Event::Fill, "a tenth host joins", &fill),
            experiment(
                "fill-pause",
                Event::PauseInFill,
                "a pause while it fills",
                &[outage, first, healed],
            ),
            Experiment::new("slow", Contender::OURS, measure_slow_host)
                .row(Figure::ProbationSeconds, slow, &[])
                .row(Figure::OthersWriteP99OverCalm, slow, &[Goal::under(2.0)])
                .row(Figure::EmptiedSeconds, slow, &[])
                .row(Figure::FalseVerdicts, slow, &[Goal::under(0.0)])
                .row(Figure::WrongAnswers, slow, &[Goal::under(0.0)]),
        ],
    }
}

fn measure(trial: &Trial, event: Event) -> anyhow::Result<RunResult> {
    let has_newcomer = matches!(event, Event::Fill | Event::PauseInFill);
    let mut cluster = ThinCluster::fill(trial, HOSTS - usize::from(has_newcomer))?;
    let load = cluster.start_traffic(None)?;
    thread::sleep(trial.seconds(5));
    let calm_from = unix_ms();
    thread::sleep(trial.seconds(6));
    let (before, calm_to) = (cluster.status()?, unix_ms());
    let victim = before.node_on(VICTIM).context("the victim is no member")?;
    if has_newcomer {
        cluster.add_server()?;
    }
    if event == Event::PauseInFill {
        thread::sleep(FILL_HEAD_START);
    }

    let struck = unix_ms();
    let run = match event {
        Event::Fill => RunResult::default().with(Figure::FillSeconds, await_fill(&cluster)?),
        _ => fail_and_heal(&cluster, event, victim)?,
    };
    let (later, healed) = (struck + FIRST_SECONDS_MS, unix_ms());
    thread::sleep(until(later));
    let report = load.stop()?;

    let phase = &report.phases[0];
    let read_p99 = |from, to| phase.between(from, to).reads.percentiles().p99_us;
    let (calm, all) = (read_p99(calm_from, calm_to), phase.between(struck, unix_ms()));
    let false_verdicts = cluster.false_verdicts((event != Event::Fill).then_some(VICTIM));
    let run = run
        .with(Figure::OutageSeconds, all.read_outage_ms.max(all.write_outage_ms) / 1e3)
        .with(Figure::FirstSecondsP99OverCalm, read_p99(struck, later) / calm)
        .with(Figure::CalmReadP99Us, calm)
        .with(Figure::FalseVerdicts, false_verdicts as f64)
        .with(Figure::WrongAnswers, report.total().wrong as f64);
    Ok(match event {
        Event::Death if healed > later => {
            run.with(Figure::LaterP99OverCalm, read_p99(later, healed) / calm)
        }
        _ => run,
    })
}

/// Times the other hosts' writes from [`ALLOWED_MS`] after a host turns slow until it holds no lane.
fn measure_slow_host(trial: &Trial) -> anyhow::Result<RunResult> {
    let cluster = ThinCluster::fill(trial, HOSTS)?;
    let load = cluster.start_traffic(Some(VICTIM))?;
    thread::sleep(trial.seconds(5));
    let calm_from = unix_ms();
    thread::sleep(trial.seconds(6));

    let (struck, mut named) = (unix_ms(), None);
    let (victim, is_over) = (cluster.node_pid(VICTIM)?, AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                for (signal, time) in STUTTER {
                    _ = kill_process(victim, signal);
                    thread::sleep(time);
                }
            }
        });
        let emptied = cluster.await_status("empty slow host", |status| {
            let victim = status.node_on(VICTIM).filter(|it| it.slowness.is_some());
            named = named.or(victim.map(|_| unix_ms()));
            status.health == Health::Protected
                && victim.is_some_and(|it| !it.has_lanes())
                && unix_ms() > struck + 2 * ALLOWED_MS
        });
        is_over.store(true, Ordering::Relaxed);
        emptied
    })?;
    let (ended, report) = (unix_ms(), load.stop()?);

    let p99 = |from, to| report.phases[0].between(from, to).writes.percentiles().p99_us;
    let seconds_until = |moment: u64| (moment - struck) as f64 / 1e3;
    Ok(RunResult::default()
        .with(Figure::ProbationSeconds, seconds_until(named.unwrap_or(ended)))
        .with(
            Figure::OthersWriteP99OverCalm,
            p99(struck + ALLOWED_MS, ended) / p99(calm_from, struck),
        )
        .with(Figure::EmptiedSeconds, seconds_until(ended))
        .with(Figure::FalseVerdicts, cluster.false_verdicts(Some(VICTIM)) as f64)
        .with(Figure::WrongAnswers, report.total().wrong as f64))
}

fn fail_and_heal(
    cluster: &ThinCluster,
    event: Event,
    victim: &BriefNode,
) -> anyhow::Result<RunResult> {
    let pid = cluster.node_pid(VICTIM)?;
    kill_process(pid, if event == Event::Crash { Signal::KILL } else { Signal::STOP })?;
    let wakes = matches!(event, Event::Pause | Event::PauseInFill);
    if wakes {
        thread::sleep(PAUSE);
        kill_process(pid, Signal::CONT)?;
    }
    let began = unix_ms();
    // A status that still counts on a process that has ended or is frozen is out of date.
    cluster.await_status("protection", |status| {
        let is_counted_on = status.nodes.iter().any(|it| it.id == victim.id && it.has_lanes());
        status.health == Health::Protected && (wakes || !is_counted_on)
    })?;
    let seconds = (unix_ms() - began) as f64 / 1e3;
    let run = RunResult::default().with(Figure::ProtectionSeconds, seconds);
    if event != Event::Death {
        return Ok(run);
    }
    let lost_bits = 8 * victim.lane_bytes().context("the victim has no statistics")? as usize;
    let floor = (DATA_LANES * lost_bits) as f64 / ((HOSTS - 1) * LINK_MBIT_PER_S) as f64 / 1e6;
    Ok(run.with(Figure::ProtectionOverFloor, seconds / floor))
}

/// Returns the seconds until the last lane has moved.
fn await_fill(cluster: &ThinCluster) -> anyhow::Result<f64> {
    let (began, mut moving_at) = (unix_ms(), unix_ms());
    cluster.await_status("end of the fill", |status| {
        let is_taking_lanes = |it: &BriefNode| it.has_lanes() && it.slowness.is_none();
        if !status.node_on(NEWCOMER).is_some_and(is_taking_lanes)
            || status.nodes.iter().any(|it| it.incoming_lanes > 0)
        {
            moving_at = unix_ms();
        }
        unix_ms() - moving_at > FILL_QUIET_MS
    })?;
    Ok((moving_at - began) as f64 / 1e3)
}
