//! A loss that strikes during a restore, or just after it, undoes no write that the backup could have.

use std::time::SystemTime;

use anyhow::{Result, ensure};
use redis::cmd;

use super::{
    expect_all, interrupt, list_loss, lose_first_lane, run_patiently, spoilt_cluster, spread_keys,
    while_truncated,
};
use crate::backup_load::{ask, client_of};
use crate::backups::{announced_moment, backup_dir, expect_refusal};

#[test]
fn lost_slots_keep_their_later_writes_beside_an_unfinished_restore_to_a_moment() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (mut cluster, until) = spoilt_cluster(&url)?;
    let (_, key) = spread_keys().next().expect("slot 0 has one");
    while_truncated(&url, "-16383", || {
        let undo = ["restore", "--until", &until, "--replace", "--skip-trial"];
        expect_refusal(&cluster, &undo, "is truncated")?;
        ask::<()>(&mut client_of(&cluster), &key, cmd("SET").arg(&key).arg("later"))?;
        let written_at = SystemTime::now();
        testkit::wait_for("the write to be backed up", testkit::TEST_TIMEOUT, || {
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
    crate::backups::cut_power(&mut cluster);
    let successor = crate::backups::start(crate::backups::plan(3, (2, 1), &[]));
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
    ensure!(cluster.run(&["restore", "--cancel"])?.contains("had already replaced every slot"));
    crate::fixture::lose(&mut cluster, 0)?;
    ensure!(run_patiently(&cluster, &undo)?.contains("may leave out"));
    Ok(())
}
