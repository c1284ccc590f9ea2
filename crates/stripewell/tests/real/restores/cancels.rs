//! A cancel that succeeds stops every command that is still preparing a restore, and no staged keys are left behind.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use testkit::TestCluster;
use testkit::program::CapturedRun;

use super::losses::put_pipe_for_first_part;
use super::{
    await_finished_job, expect_all, list_loss, lose_first_lane, run_patiently, set_all,
    spoilt_cluster, while_truncated,
};
use crate::backups::{backup_dir, expect_refusal, files_in};
use crate::migration::succeed;
use crate::program::stripewell;

fn restore(cluster: &TestCluster, flags: &str) -> Command {
    stripewell(&format!("restore --at {} {flags}", cluster.address(0)))
}

/// The command makes the trial itself beside an unfinished restore, here one of lost slots.
#[test]
fn a_cancel_stops_a_restore_that_its_command_is_trying() -> Result<()> {
    let (dir, url) = backup_dir();
    let (mut cluster, until) = spoilt_cluster(&url)?;
    let lost = lose_first_lane(&mut cluster)?;
    while_truncated(&url, "/pages/00000-", || {
        list_loss(&cluster)?;
        expect_refusal(&cluster, &["restore", "--lost"], "is truncated")?;
        let hidden = dir.path().join("part");
        let pipe = put_pipe_for_first_part(&url, &hidden)?;
        let flags = format!("--until {until} --replace --skip-damaged");
        let undo = CapturedRun::start(restore(&cluster, &flags))?;
        undo.wait_for("Trying it here")?;
        succeed(restore(&cluster, "--cancel"))?;
        let _writer = fs::File::options().read(true).write(true).open(&pipe)?;
        fs::rename(hidden, pipe)?;
        undo.wait_for("has begun or ended meanwhile")
    })?;
    expect_all(&cluster, |slot| (slot > lost[0].last.0).then_some("mistake"))
}

/// Exports the backup at `url`, and has the nodes finish a restore of those files after its command has ended.
fn restore_files_unseen(cluster: &TestCluster, url: &str, dumps: &str) -> Result<()> {
    succeed(stripewell(&format!("export --from {url} --to {dumps}")))?;
    let words = ["restore", "--from", dumps, "--replace", "--stall-timeout", "0"];
    // On a busy machine, the command may see the end at its first look.
    testkit::wait_for("an interruption", testkit::TEST_TIMEOUT, || {
        expect_refusal(cluster, &words, "has not finished")
    })?;
    await_finished_job(cluster)
}

fn staged_files(url: &str) -> Vec<std::path::PathBuf> {
    let mut files = files_in(Path::new(url));
    files.retain(|path| path.to_string_lossy().contains("/import-"));
    files
}

#[test]
fn a_cancel_stops_a_command_that_is_staging_files() -> Result<()> {
    let ((dir, url), (_dumps_dir, dumps)) = (backup_dir(), backup_dir());
    let (cluster, _) = spoilt_cluster(&url)?;
    restore_files_unseen(&cluster, &url, &dumps)?;
    let manifest = staged_files(&url).pop().context("nothing is staged")?;
    let (folder, hidden) = (manifest.parent().context("no folder")?, dir.path().join("hidden"));
    fs::rename(folder, &hidden)?;
    run_patiently(&cluster, &["restore", "--from", &dumps])?;
    fs::rename(&hidden, folder)?;
    set_all(&cluster, "later")?;

    // Staging begins with a look at the manifest, which lasts until the pipe is opened.
    let pipe = dir.path().join("pipe");
    ensure!(Command::new("mkfifo").arg(&pipe).status()?.success());
    fs::rename(&manifest, &hidden)?;
    fs::hard_link(&pipe, &manifest)?;
    let staging = CapturedRun::start(restore(&cluster, &format!("--from {dumps} --replace")))?;
    staging.wait_for("Staging them")?;
    succeed(restore(&cluster, "--cancel"))?;
    fs::rename(&hidden, &manifest)?;
    let _writer = fs::File::options().read(true).write(true).open(pipe)?;
    staging.wait_for("error: nothing was changed: ")?;
    expect_all(&cluster, |_| Some("later"))
}

#[test]
fn staged_keys_are_removed_once_a_restore_of_lost_slots_has_ended_their_job() -> Result<()> {
    let ((_dir, url), (_dumps_dir, dumps)) = (backup_dir(), backup_dir());
    let (mut cluster, until) = spoilt_cluster(&url)?;
    restore_files_unseen(&cluster, &url, &dumps)?;
    ensure!(!staged_files(&url).is_empty());
    lose_first_lane(&mut cluster)?;
    list_loss(&cluster)?;
    run_patiently(&cluster, &["restore", "--lost", "--until", &until])?;
    ensure!(staged_files(&url).is_empty(), "{:?}", staged_files(&url));
    Ok(())
}

#[test]
fn staged_keys_are_removed_once_a_flush_has_ended_their_job() -> Result<()> {
    let ((_dir, url), (_dumps_dir, dumps)) = (backup_dir(), backup_dir());
    let (cluster, _) = spoilt_cluster(&url)?;
    restore_files_unseen(&cluster, &url, &dumps)?;
    ensure!(!staged_files(&url).is_empty());
    run_patiently(&cluster, &["flush", "--yes"])?;
    ensure!(staged_files(&url).is_empty(), "{:?}", staged_files(&url));
    Ok(())
}
