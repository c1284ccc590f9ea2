//! A loss that strikes during a restore, or just after it, undoes no write that the backup could have.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use redis::cmd;
use testkit::{ProcessId, Slot, TEST_TIMEOUT, TestCluster, wait_for};

use super::trials::refuse_unseen;
use super::{
    expect_all, holders_of_first_lane, interrupt, list_loss, lose_first_lane, run_patiently,
    set_all, spoil, spoilt_cluster, while_truncated,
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
    let (slot, pages) = surviving_lane(&cluster)?;
    while_truncated(&url, &pages, || {
        let undo = ["restore", "--until", &until, "--replace", "--skip-trial"];
        expect_refusal(&cluster, &undo, "is truncated")?;
        write_and_lose_slot_0(&mut cluster, &url)?;
        // That lane has survived, so it is not read from the backup, which may be behind it.
        run_patiently(&cluster, &["restore", "--lost"])
    })?;
    let key = Slot(slot.next_multiple_of(64)).key("spread");
    ensure!(ask::<String>(&mut client_of(&cluster), &key, cmd("GET").arg(&key))? == "mistake");
    expect_later_write(&cluster)
}

/// The first slot of a lane whose owner outlives the loss of slot 0, and a part of the paths of that lane's pages.
fn surviving_lane(cluster: &TestCluster) -> Result<(u16, String)> {
    let status = await_status(cluster, "the lanes", |_| true)?;
    let victims = holders_of_first_lane(&status)?;
    let lanes = status.stripes.iter().flat_map(|it| it.places.iter().flatten());
    let slots = lanes.filter(|it| !victims.contains(&it.address)).flat_map(|it| &it.slots);
    let first_slot = slots.map(|it| it.0.0).max().context("there is no such lane")?;
    Ok((first_slot, format!("/pages/{first_slot:05}-")))
}

/// Writes a key, and once the backup has that, loses its lane and lists the loss.
fn write_and_lose_slot_0(cluster: &mut TestCluster, url: &str) -> Result<()> {
    let key = Slot(0).key("spread");
    ask::<()>(&mut client_of(cluster), &key, cmd("SET").arg(&key).arg("later"))?;
    let written_at = SystemTime::now();
    wait_for("the write to be backed up", TEST_TIMEOUT, || {
        ensure!(reached_in_slot_0(url)? > written_at);
        Ok(())
    })?;
    lose_first_lane(cluster)?;
    list_loss(cluster)
}

fn expect_later_write(cluster: &TestCluster) -> Result<()> {
    let key = Slot(0).key("spread");
    let value: String = ask(&mut client_of(cluster), &key, cmd("GET").arg(&key))?;
    ensure!(value == "later", "the key has {value}");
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

/// Moves that part to `hidden`, and returns its former path. A trial then lasts until the pipe is opened.
pub fn put_pipe_for_first_part(url: &str, hidden: &Path) -> Result<PathBuf> {
    let is_first_part = |path: &PathBuf| path.to_string_lossy().contains("/pages/00000-");
    let part = files_in(Path::new(url)).into_iter().find(is_first_part).context("no part")?;
    fs::rename(&part, hidden)?;
    ensure!(Command::new("mkfifo").arg(&part).status()?.success());
    Ok(part)
}

/// With most votes lost, no controller can end the trial.
#[test]
fn a_trial_that_a_loss_has_cut_short_binds_no_later_restore() -> Result<()> {
    let (dir, url) = backup_dir();
    let (mut cluster, until) = spoil(start(plan(9, (2, 1), &["--backup", &url])))?;
    let hidden = dir.path().join("part");
    let part = put_pipe_for_first_part(&url, &hidden)?;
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

#[test]
fn a_refused_restore_needs_no_quorum_to_make_way_for_one_of_lost_slots() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (mut cluster, until) = spoil(start(plan(9, (2, 1), &["--backup", &url])))?;
    refuse_unseen(&cluster, &url, &until)?;
    cluster.kill_at_once(&Vec::from_iter((0..6).map(ProcessId::Node)));
    wait_for("the loss to be known", TEST_TIMEOUT, || list_loss(&cluster))?;
    let words = ["restore", "--lost", "--list", "another", "--unverified-keys", "keep"];
    expect_refusal(&cluster, &words, "no longer as it was listed").map(drop)
}

/// A cluster that has lost slot 0, in which "later" was written, while another's backup is restored but for one lane.
fn with_loss_beside_foreign_restore<T>(
    work: impl FnOnce(&TestCluster, &str) -> Result<T>,
) -> Result<T> {
    let ((_old_dir, old_url), (_dir, url)) = (backup_dir(), backup_dir());
    let (_, pages) = surviving_lane(&spoilt_cluster(&old_url)?.0)?;
    let mut cluster = start(plan(5, (3, 1), &["--backup", &url]));
    cluster.run(&["backup"])?;
    while_truncated(&old_url, &pages, || {
        expect_refusal(&cluster, &["restore", "--from", &old_url], "is truncated")?;
        write_and_lose_slot_0(&mut cluster, &url)?;
        let id = cluster.status()?["cluster"].as_str().context("it has no id")?.to_owned();
        expect_refusal(&cluster, &["restore", "--lost"], &format!("add --cluster {id}"))?;
        ensure!(
            run_patiently(&cluster, &["restore", "--lost", "--cluster", &id])?
                .contains("had not reached slots")
        );
        Ok(())
    })?;
    work(&cluster, &old_url)
}

#[test]
fn lost_slots_can_keep_their_later_writes_beside_a_restore_from_another_source() -> Result<()> {
    with_loss_beside_foreign_restore(|cluster, _| expect_later_write(cluster))
}

#[test]
fn a_restore_that_a_loss_has_interrupted_is_finished_without_replacing_later_writes() -> Result<()>
{
    with_loss_beside_foreign_restore(|cluster, old_url| {
        await_status(cluster, "protection", |it| it.health == status::Health::Protected)?;
        cluster.run(&["restore", "--from", old_url, "--replace"])?;
        expect_all(cluster, |slot| Some(if slot == 0 { "later" } else { "mistake" }))
    })
}

/// The cluster's own store fails throughout the restore, so it still has every lane as it was before.
#[test]
fn lost_slots_that_the_backup_had_not_copied_again_are_all_that_a_second_run_restores() -> Result<()>
{
    let ((_old_dir, old_url), (_dir, url)) = (backup_dir(), backup_dir());
    drop(spoilt_cluster(&old_url)?);
    let mut cluster = start(plan(5, (3, 1), &["--backup", &url]));
    set_all(&cluster, "former")?;
    cluster.run(&["backup"])?;
    let id = cluster.status()?["cluster"].as_str().context("it has no id")?.to_owned();
    let (pages, aside) = (Path::new(&url).join(id).join("pages"), tempfile::tempdir_in(&old_url)?);
    fs::rename(&pages, aside.path().join("pages"))?;
    fs::write(&pages, "")?;
    let restore = ["restore", "--from", &old_url, "--replace"];
    interrupt(&cluster, &old_url, &restore)?;
    set_all(&cluster, "later")?;
    let lost = lose_first_lane(&mut cluster)?;
    let nodes = Vec::from_iter(cluster.nodes().map(ProcessId::Node));
    nodes.iter().for_each(|&node| cluster.pause(node));
    fs::remove_file(&pages)?;
    fs::rename(aside.path().join("pages"), &pages)?;
    nodes.iter().for_each(|&node| cluster.resume(node));

    list_loss(&cluster)?;
    run_patiently(&cluster, &["restore", "--lost"])?;
    cluster.wait_until("protected")?;
    cluster.run(&restore)?;
    let is_lost = |slot| lost.iter().any(|it| (it.first.0..=it.last.0).contains(&slot));
    expect_all(&cluster, |slot| Some(if is_lost(slot) { "mistake" } else { "later" }))
}

/// One paused node holds the flush up, until most are paused and the map can no longer change.
#[test]
fn lost_slots_are_not_restored_unasked_beside_an_unfinished_flush() -> Result<()> {
    let (_dir, url) = backup_dir();
    let status = spoilt_cluster(&url)?.0.status()?;
    let id = status["cluster"].as_str().context("it has no id")?;
    // A backup of its own would hold the command up before the flush began.
    let mut cluster = start(plan(5, (3, 1), &[]));
    let victims = Vec::from_iter((0..3).map(ProcessId::Node));
    wait_for("a flush that is caught unfinished", TEST_TIMEOUT, || {
        victims.iter().for_each(|&node| cluster.resume(node));
        cluster.wait_until("protected")?;
        cluster.pause(victims[2]);
        cluster.run(&["flush", "--yes", "--stall-timeout", "0"]).ok();
        victims.iter().for_each(|&node| cluster.pause(node));
        let printed = cluster.operator().run(&["status", "--json"], &cluster.address(4))?;
        let status: status::ClusterStatus = serde_json::from_str(&printed)?;
        ensure!(status.restore.is_some_and(|job| !job.closed_slots.is_empty()));
        Ok(())
    })?;
    lose_every_node(&mut cluster)?;
    let words = |more: &[&'static str]| {
        [&["restore", "--lost", "--from", &url, "--cluster", id], more].concat()
    };
    wait_for("the loss to be known", TEST_TIMEOUT, || {
        cluster.run(&words(&["--dry-run", "--until", "0s ago"]))
    })?;
    expect_refusal(&cluster, &words(&["--dry-run"]), "were being deleted")?;
    expect_refusal(&cluster, &words(&[]), "were being deleted").map(drop)
}

#[test]
fn a_restore_is_not_repeated_after_a_reshape_and_a_loss() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (mut cluster, until) = spoilt_cluster(&url)?;
    let undo = ["restore", "--until", &until, "--replace"];
    interrupt(&cluster, &url, &undo)?;
    run_patiently(&cluster, &["set", "code", "2+1"])?;
    await_status(&cluster, "the end of the reshape", |it| it.reshape.is_none())?;
    set_all(&cluster, "later")?;
    run_patiently(&cluster, &["backup"])?;
    lose_every_node(&mut cluster)?;
    // A list that is made before every node has called is too short, and the restore then refuses.
    wait_for("the lost slots", TEST_TIMEOUT, || {
        list_loss(&cluster)?;
        cluster.run(&["restore", "--lost"])
    })?;
    wait_for("the second run", TEST_TIMEOUT, || cluster.run(&undo))?;
    expect_all(&cluster, |_| Some("later"))
}

fn lose_every_node(cluster: &mut TestCluster) -> Result<()> {
    let all = Vec::from_iter(cluster.nodes().map(ProcessId::Node));
    cluster.kill_at_once(&all);
    all.iter().try_for_each(|&node| cluster.restart(node))
}
