//! A live event beside the players' traffic: *fans* all read and count on one key, perhaps through gateways.

use std::sync::mpsc::channel;
use std::thread;

use bench::{BenchPhase, Benchmark, PROMPT_WITHIN, RateStep};
use testkit::{ChildProcess, TEST_TIMEOUT, wait_for};

use super::counters::{Counter, Counts};
use super::cues::CueTaker;
use super::loader::parse_bench_args;
use super::outcome::{DrillOutcome, stats_of_act};
use super::plan::{CLIENT_PORT, DrillPlan, INTERVAL_MS, Role};
use super::record::{Act, LOG_NAME, MachineRecord};
use super::time_table::percentiles_ms;
use crate::figure::rounded;

const GATEWAY_PORT: u16 = 7199;
const VALUE_BYTES: usize = 200;
/// 50,000 writes to 2 million reads.
const READ_SHARE: f64 = 40.0 / 41.0;

pub fn play_gateway(plan: &DrillPlan, index: usize) -> anyhow::Result<()> {
    let mut cues = CueTaker::join(plan)?;
    cues.take_until_formed()?;
    let words = format!(
        "gateway --at {}:{CLIENT_PORT} --listen {}:{GATEWAY_PORT}",
        plan.servers[index % plan.servers.len()],
        plan.listen_ip(),
    );
    let _gateway = ChildProcess::spawn(plan.stripewell(&words), &plan.record_dir().join(LOG_NAME))?;
    cues.take_the_rest(plan)
}

pub fn play_fan(plan: &DrillPlan, index: usize, record: &mut MachineRecord) -> anyhow::Result<()> {
    let mut cues = CueTaker::join(plan)?;
    cues.take_until_formed()?;
    let args = parse_bench_args(&bench_words(plan, index))?;
    let benchmark = wait_for("a gateway or a node", TEST_TIMEOUT, || Benchmark::new(&args))?;
    let _load = cues.take()?;

    let (give_start, start) = channel();
    thread::scope(|scope| {
        let ask_start = move || start.recv().unwrap_or(0);
        let traffic = scope.spawn(|| benchmark.run_phase(BenchPhase::Run, &args, ask_start));
        let follow_cues = || {
            _ = give_start.send(cues.take()?.unix_ms);
            drop(give_start);
            plan.strikes().try_for_each(|_| cues.take().map(drop))?;
            cues.take()?.sleep_until_due();
            anyhow::Ok(())
        };
        let followed = follow_cues();
        benchmark.end_run();
        record.phases.push(traffic.join().expect("the benchmark does not panic")?);
        followed
    })?;
    cues.take_the_rest(plan)
}

fn bench_words(plan: &DrillPlan, index: usize) -> String {
    let at = match &plan.gateways[..] {
        [] => format!("{}:{CLIENT_PORT}", plan.servers[index % plan.servers.len()]),
        gateways => format!("{}:{GATEWAY_PORT}", gateways[index % gateways.len()]),
    };
    let mut words = format!(
        "bench --at {at} --prefix event: --keys 1 --counters --min-bytes {VALUE_BYTES} --read-share {READ_SHARE} \
         --rate {} --linger {}us --threads {} --connections {} --duration 24h --interval {INTERVAL_MS}ms \
         --timeout 2s --give-up-after 8s",
        plan.event_rate / plan.fans.len(),
        plan.fan_linger.as_micros(),
        plan.threads,
        plan.fan_connections,
    );
    let steps = plan.steps.iter().zip(&plan.event_steps);
    let steps = steps.map(|(step, &factor)| RateStep { factor, length: step.length, zipf: None });
    words.extend(steps.map(|step| format!(" --steps {step}")));
    words
}

/// What the fans saw in each act, or nothing if there were none.
pub fn table(outcome: &DrillOutcome) -> String {
    let Some(event) = &outcome.event else { return String::new() };
    let mut text = "|act|the event's reads, writes a second|within 20 ms (%)|read, write: p50 / p99 / p99.9 (ms)|failed\
                    |busy, stolen (%) and packets a second, of the median gateway|the same of a fan|\n\
                    |---|---|---|---|---|---|---|\n"
        .to_owned();
    for act in &outcome.conductor.acts {
        let stats = stats_of_act(event, act);
        let classes = [&stats.reads, &stats.writes];
        let prompt: u64 = classes.iter().map(|it| it.count_within(PROMPT_WITHIN)).sum();
        let failed = stats.unanswered + stats.dropped;
        text += &format!(
            "|{}|{}|{}|{}|{failed}|{}|{}|\n",
            act.name,
            classes.map(|it| rounded(it.count() as f64 / act.seconds())).join(", "),
            rounded(100.0 * prompt as f64 / (stats.answered() + failed).max(1) as f64),
            classes.map(percentiles_ms).join(", "),
            strain(outcome, act, |role| matches!(role, Role::Gateway(_))),
            strain(outcome, act, |role| matches!(role, Role::Fan(_))),
        );
    }
    let total = &event.total;
    text + &format!(
        "\nThe event: {} answers, {} WRONG. {} writes were answered, and the count reached {}. {:?} {}\n\n",
        total.answered(),
        total.wrong,
        total.writes.count(),
        total.highest_count,
        total.errors,
        total.wrong_examples.join("\n"),
    )
}

fn strain(outcome: &DrillOutcome, act: &Act, has_role: fn(Role) -> bool) -> String {
    let machines = outcome.machines.iter().filter(|it| has_role(it.role));
    let growths = Vec::from_iter(machines.map(|it| it.growth(act.from_unix_ms, act.to_unix_ms)));
    let median = |figure: fn(&Counts) -> f64| {
        rounded(super::phases::quantile(growths.iter().map(figure), 0.5))
    };
    let figures = [
        median(|it| 100.0 * it.ratio(Counter::Busy, Counter::Cores)),
        median(|it| 100.0 * it.ratio(Counter::Stolen, Counter::Cores)),
        median(|it| it.per_second(Counter::SentPackets)),
    ];
    if growths.is_empty() { "-".to_owned() } else { figures.join(", ") }
}
