//! Compression, as clients and operators see it. `bench` writes the values, and checks every answer.

use anyhow::{Result, ensure};
use redis::{Value, cmd};
use status::ClusterStatus;
use testkit::program::{CapturedRun, expect_failure};
use testkit::{ClusterClient, ClusterPlan, ProcessId, Slot, TEST_TIMEOUT, TestCluster, wait_for};

use crate::fixture::{await_response, await_status, lose};
use crate::program::{BINARY, stripewell};

/// Few lanes, so that a few megabytes make each worth a dictionary.
fn plan(flags: &str) -> ClusterPlan {
    let controller_flags =
        format!("--stripes 2 {flags}").split_whitespace().map(String::from).collect();
    ClusterPlan { nodes: 7, k: 3, m: 2, controller_flags, ..ClusterPlan::new(BINARY) }
}

fn bench(cluster: &TestCluster, flags: &str) -> Result<()> {
    let at = cluster.address(cluster.running_nodes()[0]);
    let words = format!("bench --keys 12000 --threads 1 --connections 2 --at {at} {flags}");
    let mut run = CapturedRun::start(stripewell(&words))?;
    ensure!(run.finish()?.success(), "{}", run.process.log());
    Ok(())
}

/// Waits until all `keys` are counted, and their stored size over their raw size is as `wanted`.
fn await_share(
    cluster: &TestCluster,
    keys: u64,
    wanted: impl Fn(f64) -> bool,
) -> Result<ClusterStatus> {
    await_status(cluster, "the data to be repacked", |status| {
        status.traffic.keys == keys && status.compression.stored_share.is_some_and(&wanted)
    })
}

#[test]
fn records_are_compressed_follow_a_new_schema_and_survive_deaths_and_a_restart() -> Result<()> {
    let mut cluster = TestCluster::start(ClusterPlan { keeps_lanes: true, ..plan("") })?;
    bench(&cluster, "--phases load --values json")?;
    let first = await_share(&cluster, 12_000, |share| share < 0.37)?;
    ensure!((1000..1050).contains(&(first.memory.raw / 12_000)), "raw size is what was written");

    bench(&cluster, "--phases load --values json --schema 1")?;
    await_status(&cluster, "the new writes to be counted", |it| it.memory.raw != first.memory.raw)?;
    await_share(&cluster, 12_000, |share| share < 0.37)?;

    cluster.kill_machine(5)?;
    cluster.kill_machine(6)?;
    bench(&cluster, "--phases verify --values json --loaded")?;
    cluster.wait_until("protected")?;

    let survivors = [0, 1, 2, 3, 4].map(ProcessId::Node);
    cluster.kill_at_once(&survivors);
    survivors.into_iter().try_for_each(|node| cluster.restart(node))?;
    cluster.wait_until("protected")?;
    bench(&cluster, "--phases verify --values json --loaded")?;
    await_share(&cluster, 12_000, |share| share < 0.37)?;
    cluster.check_alive()
}

#[test]
fn the_codec_is_changed_while_the_cluster_runs() -> Result<()> {
    let mut cluster = TestCluster::start(plan("--compress none"))?;
    bench(&cluster, "--phases load --values mixed")?;
    let raw_bytes = await_share(&cluster, 12_000, |share| share == 1.0)?.memory.raw;

    for (mode, shares) in [("tight", 0.0..0.5), ("none", 1.0..1.01), ("fast", 0.0..0.5)] {
        cluster.run(&["set", "compress", mode])?;
        let status = await_share(&cluster, 12_000, |share| shares.contains(&share))?;
        ensure!(status.memory.raw == raw_bytes);
        ensure!(cluster.run(&["status"])?.contains(&format!("Compress {mode}, ")));
        bench(&cluster, "--phases verify --values mixed --loaded")?;
    }
    cluster.run(&["set", "compress", "none"])?;
    await_status(&cluster, "the dictionaries to go", |it| it.compression.dictionary_bytes == 0)?;
    expect_failure(stripewell(&format!("set compress lz5 --at {}", cluster.address(0))), "tight")?;
    cluster.check_alive()
}

#[test]
fn hashes_are_compressed_and_stay_so_as_their_fields_change() -> Result<()> {
    const HASHES: u64 = 6000;
    let mut cluster = TestCluster::start(plan(""))?;
    let target = cluster.target();
    let fields = |number| -> Vec<(String, String)> {
        let session = records::RecordShape::Session.generate(0, number);
        let session: serde_json::Map<_, _> = serde_json::from_slice(&session).unwrap();
        session.into_iter().map(|(name, value)| (name, value.to_string())).collect()
    };
    let for_each_hash = |command: &dyn Fn(String, u64) -> redis::Cmd,
                         reply: &dyn Fn(u64) -> Value| {
        let mut client = ClusterClient::new(&target, TEST_TIMEOUT);
        (0..HASHES).step_by(100).try_for_each(|first| {
            let (slot, numbers) = (Slot((first * 271 / 100) as u16), first..first + 100);
            let commands = numbers.clone().map(|it| command(slot.key(&it.to_string()), it));
            let block = [vec![cmd("MULTI")], commands.collect(), vec![cmd("EXEC")]].concat();
            let replies = wait_for("a transaction that is not refused", TEST_TIMEOUT, || {
                client.refresh();
                Ok(client.send(slot, &block)?)
            })?;
            ensure!(replies == Value::Array(numbers.map(reply).collect()));
            Ok(())
        })
    };
    for_each_hash(&|key, it| cmd("HSET").arg(key).arg(fields(it)).clone(), &|_| Value::Int(14))?;
    let before = await_share(&cluster, HASHES, |share| share < 0.4)?;

    for_each_hash(&|key, it| cmd("HINCRBY").arg(key).arg("gold").arg(it).clone(), &|it| {
        Value::Int(it as i64)
    })?;
    let added_bytes: usize = (0..HASHES).map(|it| format!("gold{it}").len()).sum();
    let after = await_status(&cluster, "the new fields", |it| {
        it.memory.raw == before.memory.raw + added_bytes as u64
    })?;
    ensure!(after.compression.stored_share < Some(0.42));

    lose(&mut cluster, 5)?;
    let token = |number| Value::BulkString(fields(number).swap_remove(0).1.into());
    for_each_hash(&|key, it| cmd("HGET").arg(key).arg(&fields(it)[0].0).clone(), &token)
}

#[test]
fn noise_gets_no_dictionary_and_a_change_to_noise_is_warned_of() -> Result<()> {
    let node_flags = vec!["--memory".into(), "64MiB".into()];
    let cluster = TestCluster::start(ClusterPlan { node_flags, ..plan("") })?;
    bench(&cluster, "--phases load,run --duration 3s --rate 2000 --prefix noise: --expiry 1h")?;
    let status = await_share(&cluster, 12_000, |share| share == 1.0)?;
    ensure!(
        status.compression.dictionary_bytes == 0 && status.compression.projected_fill.is_none()
    );
    bench(&cluster, "--phases delete --delete-share 1 --prefix noise:")?;

    // About 135 MB of records fit here only because they compress.
    for batch in 1..=11 {
        bench(&cluster, &format!("--phases load --values json --prefix {batch}:"))?;
        await_share(&cluster, batch * 12_000, |share| share < 0.4)?;
    }
    let at = cluster.address(0);
    let noise = format!(
        "bench --keys 100 --phases run --read-share 0 --duration 1h --threads 1 --connections 1 --at {at}"
    );
    let _writer = CapturedRun::start(stripewell(&noise))?;
    await_status(&cluster, "a warning", |it| {
        it.warnings.iter().any(|it| it.contains("compress worse"))
    })?;
    let metrics =
        await_response(&cluster, ProcessId::Controller(0), "/metrics", "_projected_fill")?;
    ensure!(!metrics.contains("_projected_fill 0.0\n"), "{metrics}");
    Ok(())
}

#[test]
fn a_reshape_compresses_the_values_that_it_copies() -> Result<()> {
    const KEYS: u64 = 12_000;
    let cluster = TestCluster::start(plan(""))?;
    bench(&cluster, "--phases load --values json")?;
    await_share(&cluster, KEYS, |share| share < 0.37)?;

    // These lanes are too small for a node to give them the dictionary that it trained for the old ones.
    cluster.run(&["set", "stripes", "24"])?;
    let status = await_share(&cluster, KEYS, |_| true)?;
    let share = status.compression.stored_share;
    ensure!(share < Some(0.45), "values take {share:?} of their size");
    Ok(())
}
