//! A loader's part in a drill: it writes its own keys, offers its traffic, and reads the keys back.

use std::process::Command;

use super::cues::CueTaker;
use super::messages::MessageCheck;
use super::plan::{CLIENT_PORT, DrillPlan, INTERVAL_MS};
use super::record::MachineRecord;
use crate::load::RunningBench;

pub fn play(plan: &DrillPlan, index: usize, record: &mut MachineRecord) -> anyhow::Result<()> {
    let mut cues = CueTaker::join(plan)?;
    let _link_test = cues.take()?;
    let _start_of_cluster = cues.take()?;

    // Loading ends at the first request that is given up, and each key left out would later seem lost.
    cues.take()?;
    start_bench(plan, index, "--phases load --timeout 30s --give-up-after 5m")?.finish()?;

    // One process sends all the traffic and reads the keys back, so it knows every saved write.
    // Like a stock client, it waits 2 s for an answer, and tries four times.
    let traffic = cues.take()?;
    let loaders = plan.loaders.len();
    let mut flags = format!(
        "--phases run,verify --loaded --rate {} --start-at {} --zipf {} --duration 24h \
         --interval {INTERVAL_MS}ms --timeout 2s --give-up-after 8s",
        plan.rate * plan.servers.len() / loaders,
        traffic.unix_ms,
        plan.zipf,
    );
    for step in &plan.steps {
        flags += &format!(" --steps {}x{}ms", step.factor, step.length.as_millis());
    }
    if plan.one_law {
        flags += &format!(" --instance {}/{loaders}", index + 1);
    }
    let bench = start_bench(plan, index, &flags)?;
    let messages = MessageCheck::start(plan, index)?;

    for _ in plan.strikes() {
        cues.take()?;
    }
    cues.take()?.sleep_until_due();
    // Wrong answers belong in the record, which is judged later.
    record.bench = Some(bench.stop_unchecked()?);
    record.messages = messages.finish();
    let _end_of_cluster = cues.take()?;
    Ok(())
}

/// How many keys each loader has.
pub fn keys_each(plan: &DrillPlan) -> usize {
    plan.keys * plan.servers.len() / plan.loaders.len()
}

fn start_bench(plan: &DrillPlan, index: usize, flags: &str) -> anyhow::Result<RunningBench> {
    let words = format!(
        "bench --json --at {}:{CLIENT_PORT} --prefix i{index}: --keys {} --expiry 24h \
         --threads {} --connections {} {flags}",
        plan.servers[index % plan.servers.len()],
        keys_each(plan),
        plan.threads,
        plan.connections,
    );
    let mut command = Command::new(plan.bench.as_ref().unwrap_or(&plan.binary));
    command.args(words.split_whitespace());
    RunningBench::spawn(command)
}
