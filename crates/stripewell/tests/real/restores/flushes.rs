//! `stripewell flush`, and the rule that no command takes keys out of service unless it can finish.

use std::time::SystemTime;

use anyhow::{Result, ensure};
use redis::cmd;
use status::Health;
use testkit::raw_client::RawClient;
use testkit::{ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use crate::backup_load::{ask, client_of};
use crate::backups::{backup_dir, expect_refusal, findings, plan, start};
use crate::caching::{next_invalidation, tracking};
use crate::fixture::await_status;
use crate::key_oracle::{self, KeyOracle};
use crate::migration::succeed;
use crate::program::small_plan;

fn expect_no_key(cluster: &TestCluster) -> Result<()> {
    let mut client = client_of(cluster);
    for key in (0..key_oracle::KEYS).map(key_oracle::name) {
        ensure!(!ask::<bool>(&mut client, &key, cmd("EXISTS").arg(&key))?, "{key} is left");
    }
    Ok(())
}

/// These are the histories in which a round of `FLUSHALL` can leave keys: lanes have moved to a node that
/// the client does not know of, and a master dies before it is asked.
#[test]
fn a_flush_needs_consent_and_no_backup_and_leaves_no_key_after_a_move_and_a_death() -> Result<()> {
    let mut cluster = start(small_plan());
    let mut oracle = KeyOracle::fill(&cluster)?;
    expect_refusal(&cluster, &["flush"], "--yes")?;
    oracle.check()?;

    let newcomer = cluster.add_node(&[])?;
    await_status(&cluster, "lanes to move", |status| {
        status.nodes.iter().any(|it| it.address == cluster.address(newcomer) && it.data_lanes > 0)
    })?;
    cluster.kill(ProcessId::Node(3));
    cluster.run(&["flush", "--yes"])?;
    expect_no_key(&cluster)?;
    oracle.rewrite()?;
    cluster.wait_until("protected")?;
    oracle.check()
}

#[test]
fn a_flush_breaks_watches_and_drops_caches() -> Result<()> {
    let cluster = start(small_plan());
    let mut watcher = RawClient::connect(cluster.address(0))?;
    let key = watcher.own_key()?;
    ensure!(watcher.call(&["SET", &key, "old"])? == "OK");
    let mut reader = wait_for("a reader with no invalidation on its way", TEST_TIMEOUT, || {
        let mut reader = tracking(&cluster, 0, &[])?;
        ensure!(reader.call(&["GET", &key])? == "old");
        Ok(reader)
    })?;
    ensure!(watcher.call(&["WATCH", &key])? == "OK");

    cluster.run(&["flush", "--yes"])?;
    ensure!(next_invalidation(&mut reader)?.is_none());
    watcher.require(&["MULTI"])?;
    watcher.require(&["SET", &key, "new"])?;
    assert_eq!(watcher.call(&["EXEC"])?, "Null");
    Ok(())
}

#[test]
fn the_backup_has_a_flush_once_the_command_returns_and_can_undo_it() -> Result<()> {
    let (_dir, url) = backup_dir();
    let mut source = start(plan(4, (2, 1), &["--backup", &url]));
    source.run(&["backup"])?;
    let mut oracle = KeyOracle::fill(&source)?;
    let before = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
    source.run(&["flush", "--yes"])?;
    source.kill_at_once(&source.parts());

    let cluster = start(plan(3, (2, 1), &[]));
    cluster.run(&["restore", "--from", &url])?;
    expect_no_key(&cluster)?;
    cluster.run(&["restore", "--from", &url, "--until", &before])?;
    oracle.move_to(&cluster);
    oracle.check()
}

/// No client writes, so `status` takes seconds to notice.
#[test]
fn a_flush_can_be_undone_though_the_store_has_just_been_emptied() -> Result<()> {
    let (dir, url) = backup_dir();
    let cluster = start(plan(4, (2, 1), &["--backup", &url]));
    let mut oracle = KeyOracle::fill(&cluster)?;
    cluster.run(&["backup"])?;
    for folder in std::fs::read_dir(&url)? {
        std::fs::rename(folder?.path(), tempfile::tempdir_in(dir.path())?.path())?;
    }
    let printed = cluster.run(&["flush", "--yes"])?;
    // On a busy machine the nodes may notice first, and the command then warns.
    if printed.contains("no restore can bring back") {
        ensure!(!printed.contains("can undo it"), printed);
        return Ok(());
    }
    let earliest = findings(&cluster, "list", &url)?["earliest"].as_str().map(str::to_owned);
    cluster.run(&["restore", "--replace", "--until", &earliest.unwrap_or_default()])?;
    oracle.check()
}

/// Whether the flush begins depends on how soon the pause is noticed.
#[test]
fn a_flush_that_loses_a_host_fails_and_leaves_no_slot_closed() -> Result<()> {
    let mut cluster = start(plan(3, (2, 1), &[]));
    KeyOracle::fill(&cluster)?;
    cluster.pause(ProcessId::Node(2));
    let printed = expect_refusal(&cluster, &["flush", "--yes"], "Bring those nodes back")?;
    ensure!(
        printed.contains("is not complete") || printed.contains("nothing was changed"),
        printed
    );
    let (mut client, mut left) = (client_of(&cluster), 0);
    for key in (0..key_oracle::KEYS).map(key_oracle::name) {
        left += ask::<usize>(&mut client, &key, cmd("EXISTS").arg(&key))?;
    }
    ensure!(left > 0, "keys were deleted with no parity");
    Ok(())
}

#[test]
fn beside_a_dead_host_no_command_takes_a_key_out_of_service() -> Result<()> {
    let (dir, url) = backup_dir();
    let mut cluster = start(plan(3, (2, 1), &["--backup", &url]));
    let mut oracle = KeyOracle::fill(&cluster)?;
    cluster.run(&["backup"])?;
    cluster.kill(ProcessId::Node(2));
    await_status(&cluster, "the death to be known", |it| it.health == Health::Degraded)?;

    let dumps = dir.path().join("dumps").display().to_string();
    succeed(cluster.operator().command(&["export", "--from", &url, "--to", &dumps]))?;
    for words in [
        &["restore", "--replace", "--dry-run"][..],
        &["restore", "--replace"],
        &["restore", "--replace", "--from", &dumps, "--dry-run"],
        &["restore", "--replace", "--from", &dumps],
        &["flush"],
        &["flush", "--yes"],
    ] {
        expect_refusal(&cluster, words, "nothing was changed: it could not finish")?;
    }
    expect_refusal(&cluster, &["drain", &cluster.address(0)], "nothing was changed")?;
    cluster.run(&["set", "repair-rate", "1"])?;
    cluster.run(&["set", "compress", "none"])?;
    oracle.check()?;
    cluster.run(&["set", "repair-rate", "100MiB"])?;
    cluster.run(&["set", "compress", "fast"]).map(drop)
}
