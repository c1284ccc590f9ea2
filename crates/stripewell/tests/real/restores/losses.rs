//! A loss that strikes during a restore, or just after it, undoes no write that the backup could have.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use redis::cmd;
use testkit::{ProcessId, TEST_TIMEOUT, wait_for};

use super::{
    expect_all, interrupt, list_loss, lose_first_lane, run_patiently, spoil, spoilt_cluster,
    spread_keys, while_truncated,
};
use crate::backup_load::{ask, client_of};
use crate::backups::{
    announced_moment, backup_dir, cut_power, expect_refusal, files_in, plan, start,
};
use crate::fixture::{await_status, lose};

#[test]
fn lost_slots_keep_their_later_writes_beside_an_unfinished_restore_to_a_moment() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (mut cluster, until) = spoilt_cluster(&url)?;
    let (_, key) = spread_keys().next().expect("slot 0 has one");
    let status = await_status(&cluster, "the lanes", |_| true)?;
    let lanes = status.stripes.iter().flat_map(|it| it.places.iter().flatten());
    let last_lane = lanes.flat_map(|it| &it.slots).map(|it| it.0.0).max().unwrap_or_default();
    while_truncated(&url, &format!("/pages/{last_lane}-"), || {
        let undo = ["restore", "--until", &until, "--replace", "--skip-trial"];
        expect_refusal(&cluster, &undo, "is truncated")?;
        ask::<()>(&mut client_of(&cluster), &key, cmd("SET").arg(&key).arg("later"))?;
        let written_at = SystemTime::now();
        wait_for("the write to be backed up", TEST_TIMEOUT, || {
            ensure!(reached_in_slot_0(&url)? > written_at);
            Ok(())
        })?;
        lose_first_lane(&mut cluster)?;
        list_loss(&cluster)?;
        expect_refusal(&cluster, &["restore", "--lost"], "is truncated")
    })?;
    run_patiently(&cluster, &["restore", "--lost"])?;
    ensure!(ask::<String>(&mut client_of(&cluster), &key, cmd("GET").arg(&key))? == "later");
    Ok(())
}

fn reached_in_slot_0(url: &str) -> Result<SystemTime> {
    let store =
        backup_store::BackupStore::open_for_operator(&url.parse().map_err(anyhow::Error::msg)?)?;
    let survey = backup::BackupSurvey::read(&store, backup::clusters(&store)?[0])?;
    let plan = survey.plan(&[backup::SlotSpan { first: 0, last: 0 }], None)?;
    let reached_us = plan.moment_range_us().map_or(0, |it| it.0);
    Ok(SystemTime::UNIX_EPOCH + std::time::Duration::from_micros(reached_us))
}

#[test]
fn a_restore_is_in_the_backup_when_its_command_ends() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (mut cluster, until) = spoilt_cluster(&url)?;
    let began_at = SystemTime::now();
    cluster.run(&["restore", "--until", &until, "--replace"])?;
    cut_power(&mut cluster);
    let successor = start(plan(3, (2, 1), &[]));
    ensure!(announced_moment(&successor.run(&["restore", "--from", &url])?)? > began_at);
    expect_all(&successor, |_| Some("good"))
}

#[test]
fn a_cancel_that_comes_too_late_says_so_and_a_partial_count_is_called_that() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (mut cluster, until) = spoilt_cluster(&url)?;
    let undo = ["restore", "--until", &until, "--replace"];
    ensure!(!cluster.run(&undo)?.contains("may leave out"));
    interrupt(&cluster, &url, &undo)?;
    ensure!(cluster.run(&["restore", "--cancel"])?.contains("has replaced every slot"));
    lose(&mut cluster, 0)?;
    ensure!(run_patiently(&cluster, &undo)?.contains("may leave out"));
    Ok(())
}

/// A pipe in the place of one part makes the trial last. With most votes lost, no controller can end it.
#[test]
fn a_trial_that_a_loss_has_cut_short_binds_no_later_restore() -> Result<()> {
    let (dir, url) = backup_dir();
    let (mut cluster, until) = spoil(start(plan(9, (2, 1), &["--backup", &url])))?;
    let is_first_part = |path: &PathBuf| path.to_string_lossy().contains("/pages/00000-");
    let part = files_in(Path::new(&url)).into_iter().find(is_first_part).context("no part")?;
    let hidden = dir.path().join("part");
    fs::rename(&part, &hidden)?;
    ensure!(Command::new("mkfifo").arg(&part).status()?.success());
    let undo =
        ["restore", "--until", &until, "--replace", "--skip-damaged", "--stall-timeout", "1"];
    expect_refusal(&cluster, &undo, "has not finished")?;
    cluster.kill_at_once(&Vec::from_iter((0..6).map(ProcessId::Node)));
    fs::rename(&hidden, &part)?;

    let printed = wait_for("the loss to be known", TEST_TIMEOUT, || {
        cluster.run(&["restore", "--lost", "--dry-run"])
    })?;
    ensure!(printed.contains("was being tried"), printed);
    Ok(())
}
