//! `stripewell restore --follow` and `--promote`.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use redis::cmd;
use testkit::raw_client::RawClient;
use testkit::{ProcessId, TestCluster};

use crate::backup_load::{ask, client_of};
use crate::backups::{backup_dir, expect_refusal, plan, start};
use crate::fixture::await_status;
use crate::key_oracle::KeyOracle;

fn cut_power(cluster: &mut TestCluster) {
    cluster.kill_at_once(&Vec::from_iter(cluster.nodes().map(ProcessId::Node)));
}

fn set_all(cluster: &TestCluster, value: &str) -> Result<()> {
    let mut client = client_of(cluster);
    let mut keys = (0..500).map(|number| format!("player:{number}"));
    keys.try_for_each(|key| ask(&mut client, &key, cmd("SET").arg(&key).arg(value.repeat(100))))
}

fn expect_all(cluster: &TestCluster, value: &str) -> Result<()> {
    let mut client = client_of(cluster);
    for key in (0..500).map(|number| format!("player:{number}")) {
        ensure!(ask::<String>(&mut client, &key, cmd("GET").arg(&key))? == value.repeat(100), key);
    }
    Ok(())
}

/// Writes until the standby says that it has passed the present, and so has all that came before.
fn await_present(primary: &TestCluster, standby: &TestCluster) -> Result<()> {
    let now_us = std::time::UNIX_EPOCH.elapsed()?.as_micros() as u64;
    primary.run(&["backup"])?;
    await_status(standby, "the standby to catch up", |status| {
        status.restore.as_ref().and_then(|it| it.standby.as_ref()?.moment_us) >= Some(now_us)
    })?;
    Ok(())
}

#[test]
fn a_standby_outlasts_deaths_in_both_regions_and_takes_over_once() -> Result<()> {
    let (_dir, url) = backup_dir();
    let mut primary = start(plan(6, (3, 2), &["--backup", &url]));
    let mut standby = start(plan(7, (3, 2), &["--backup", &url]));
    set_all(&primary, "first")?;
    primary.run(&["backup"])?;
    standby.run(&["backup"])?;
    let follow = ["restore", "--from", &url, "--follow"];
    ensure!(standby.run(&follow)?.contains("has reached"));
    ensure!(standby.run(&follow)?.contains("already"));
    let mut client = RawClient::connect(standby.address(0))?;
    let refusals =
        (0..64).map(|number| format!("{:?}", client.call(&["SET", &number.to_string(), "x"])));
    ensure!(
        refusals.filter(|it| !it.contains("MOVED")).map(|it| it.contains("READONLY")).min()
            == Some(true)
    );
    expect_refusal(&standby, &["restore", "--from", &url, "--replace"], "is a standby")?;
    expect_refusal(&standby, &["restore", "--promote"], "still running")?;
    expect_refusal(&standby, &["set", "stripes", "12"], "is a standby")?;
    let while_following =
        humantime::format_rfc3339_millis(std::time::SystemTime::now()).to_string();

    primary.kill(ProcessId::Node(1));
    set_all(&primary, "second")?;
    standby.kill(ProcessId::Node(2));
    await_present(&primary, &standby)?;
    set_all(&primary, "third")?;
    let lapses_at = Instant::now() + Duration::from_secs(1);
    ask::<()>(
        &mut client_of(&primary),
        "brief",
        cmd("SET").arg("brief").arg(1).arg("PX").arg(1000),
    )?;
    primary.run(&["backup"])?;
    cut_power(&mut primary);
    ensure!(standby.run(&["restore", "--promote"])?.contains("no longer a standby"));
    expect_all(&standby, "third")?;
    ensure!(Instant::now() > lapses_at);
    ensure!(!ask::<bool>(&mut client_of(&standby), "brief", cmd("EXISTS").arg("brief"))?);

    set_all(&standby, "own")?;
    expect_refusal(&standby, &["restore", "--promote"], "promoted already")?;
    expect_refusal(&standby, &follow, "--cluster")?;
    let undo = ["restore", "--until", &while_following, "--replace"];
    expect_refusal(&standby, &undo, "was a standby until")?;
    expect_refusal(
        &standby,
        &[&undo[..], &["--match", "player:*"]].concat(),
        "was a standby until",
    )?;
    let mut oracle = KeyOracle::fill(&standby)?;
    standby.kill(ProcessId::Node(3));
    oracle.check()?;
    expect_all(&standby, "own")?;
    standby.run(&["backup"])?;
    standby.run(&["backup", "verify"]).map(drop)
}

#[test]
fn a_standby_whose_backup_is_gone_is_opened_with_what_it_has() -> Result<()> {
    let (dir, url) = backup_dir();
    let (mut primary, standby) =
        (start(plan(5, (3, 2), &["--backup", &url])), start(plan(5, (3, 2), &[])));
    primary.run(&["backup"])?;
    standby.run(&["restore", "--from", &url, "--follow"])?;
    set_all(&primary, "kept")?;
    await_present(&primary, &standby)?;
    cut_power(&mut primary);
    std::fs::rename(&url, dir.path().join("gone"))?;
    expect_refusal(&standby, &["restore", "--promote"], "--cancel")?;
    expect_refusal(&standby, &["restore", "--promote", "--force"], "--cancel")?;
    standby.run(&["restore", "--cancel"])?;
    expect_all(&standby, "kept")
}

#[test]
fn a_cluster_with_keys_or_with_other_lanes_does_not_become_a_standby() -> Result<()> {
    let (_dir, url) = backup_dir();
    let primary = start(plan(5, (3, 2), &["--backup", &url]));
    primary.run(&["backup"])?;
    let follow = ["restore", "--from", &url, "--follow"];
    expect_refusal(&start(plan(4, (2, 1), &[])), &follow, "18 data lanes")?;
    let used = start(plan(5, (3, 2), &[]));
    set_all(&used, "mine")?;
    expect_refusal(&used, &follow, "--replace")?;
    expect_all(&used, "mine")
}
