//! One zone of three is lost under load, and comes back.

use anyhow::{Result, bail, ensure};
use redis::{Value, cmd};
use testkit::{
    ClusterClient, ClusterPlan, LinkMode, ProcessId, RequestError, Slot, TEST_TIMEOUT, TestCluster,
    wait_for,
};

use crate::fixture::{await_status, noise};
use crate::key_oracle::KeyOracle;
use crate::loaded::{await_writes, under_load};
use crate::program::BINARY;

/// Nine hosts at 4+2, with the settings that a new cluster has.
fn in_three_zones() -> ClusterPlan {
    ClusterPlan { nodes: 9, racks: Some(3), keeps_lanes: true, ..ClusterPlan::new(BINARY) }
}

fn zone(first_node: usize) -> [usize; 3] {
    [0, 3, 6].map(|it| it + first_node)
}

fn await_recording(cluster: &TestCluster) -> Result<()> {
    // A stripe has recorders as soon as one of its two absent places has.
    let is_recorded = |it: &status::ClusterStatus| {
        it.recording.stripes == it.stripes.len() && it.summary.contains("Writes go on")
    };
    await_status(cluster, "every absent place to have recorders", is_recorded).map(drop)
}

#[test]
fn every_key_is_written_while_a_zone_is_down_and_the_zone_then_catches_up() {
    under_load(in_three_zones(), |cluster, load| {
        let mut keys = KeyOracle::fill(cluster)?;
        let absent = zone(0).map(ProcessId::Node);
        for _ in 0..2 {
            cluster.kill_at_once(&absent);
            keys.disconnect();
            await_recording(cluster)?;
            keys.churn()?;
            await_writes(load)?;
            keys.during(|| {
                absent.into_iter().try_for_each(|node| cluster.restart(node))?;
                cluster.wait_until("protected")
            })?;
        }
        await_status(cluster, "the recordings to be freed", |it| it.recording.bytes == 0).map(drop)
    });
}

/// The first zone runs all the while, and so could go on answering reads if its leases let it.
#[test]
fn a_zone_that_was_cut_off_makes_up_for_a_second_that_is_destroyed() {
    under_load(ClusterPlan { breakable_links: true, ..in_three_zones() }, |cluster, load| {
        let mut keys = KeyOracle::fill(cluster)?;
        let inside = zone(2).map(ProcessId::Node);
        for outsider in cluster.parts().into_iter().filter(|it| !inside.contains(it)) {
            for node in inside {
                cluster.network().set(node, outsider, LinkMode::Cut);
                cluster.network().set(outsider, node, LinkMode::Cut);
            }
        }
        await_recording(cluster)?;
        keys.churn()?;
        await_writes(load)?;

        cluster.kill_at_once(&zone(1).map(ProcessId::Node));
        zone(1).into_iter().try_for_each(|node| cluster.kill_machine(node))?;
        cluster.network().heal();
        keys.disconnect();
        keys.churn()?;
        zone(1).into_iter().try_for_each(|node| cluster.restart(ProcessId::Node(node)))?;
        cluster.wait_until("protected")?;
        keys.disconnect();
        keys.check()
    });
}

#[test]
fn a_long_outage_refuses_writes_before_memory_passes_its_promise() -> Result<()> {
    const KEYS: u64 = 16_384;
    const VALUE_BYTES: usize = 16_000;
    /// What each living node may record however little data it has.
    const FIXED_BYTES: u64 = 16 << 20;

    let controller_flags = ["--stripes=12", "--compress=none"].map(String::from).into();
    let mut cluster = TestCluster::start(ClusterPlan { controller_flags, ..in_three_zones() })?;
    let living = [zone(1), zone(2)].concat();
    let living_bytes = |cluster: &TestCluster| -> Result<u64> {
        living.iter().map(|&node| cluster.resident_bytes(node)).sum()
    };
    let empty_bytes = living_bytes(&cluster)?;
    let mut client = ClusterClient::new(&cluster.target(), TEST_TIMEOUT);
    let slot = |key: u64| Slot((key * 10_125 % u64::from(Slot::COUNT)) as u16);
    let value = |key: u64, round: u64| noise(round * KEYS + key, VALUE_BYTES);
    let mut write = |key: u64, round: u64| {
        let request = cmd("SET").arg(slot(key).key("")).arg(value(key, round)).clone();
        wait_for("a write or OOM", TEST_TIMEOUT, || match client.ask(slot(key), &request) {
            Ok(Value::Okay) => Ok(true),
            Err(RequestError::Refused(why)) if why.starts_with("OOM") => Ok(false),
            other => bail!("SET gave {other:?}"),
        })
    };
    for key in 0..KEYS {
        ensure!(write(key, 0)?);
    }

    cluster.kill_at_once(&zone(0).map(ProcessId::Node));
    await_recording(&cluster)?;
    let is_rewritten = (0..KEYS).map(|key| write(key, 1)).collect::<Result<Vec<bool>>>()?;
    let rewritten_count = is_rewritten.iter().filter(|&&it| it).count() as u64;
    ensure!((KEYS / 10..KEYS * 9 / 10).contains(&rewritten_count), "{rewritten_count} were saved");
    await_status(&cluster, "a warning, and whole stand-ins", |status| {
        status.warnings.iter().any(|it| it.contains("lost-rack record-all"))
            && status.repair.pending_bytes == 0
    })?;
    let bound_bytes = KEYS * VALUE_BYTES as u64 * 17 / 10 + FIXED_BYTES * living.len() as u64;
    let taken_bytes = living_bytes(&cluster)? - empty_bytes;
    ensure!(taken_bytes < bound_bytes, "{taken_bytes} bytes are over {bound_bytes}");

    zone(1).into_iter().try_for_each(|node| cluster.kill_machine(node))?;
    zone(0).into_iter().try_for_each(|node| cluster.restart(ProcessId::Node(node)))?;
    for (key, is_rewritten) in (0..KEYS).zip(is_rewritten) {
        let request = cmd("GET").arg(slot(key).key("")).clone();
        let reply = wait_for("a read", TEST_TIMEOUT, || Ok(client.ask(slot(key), &request)?))?;
        ensure!(reply == Value::BulkString(value(key, is_rewritten.into())), "key {key} is wrong");
    }
    Ok(())
}
