//! A cancel that succeeds stops every command that is still preparing a restore, and no staged keys are left behind.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use testkit::program::CapturedRun;
use testkit::{ClusterPlan, TestCluster};

use super::losses::put_pipe_for_first_part;
use super::{
    await_finished_job, expect_all, interrupt, list_loss, lose_first_lane, run_patiently, set_all,
    spoil, spoilt_cluster,
};
use crate::backups::{backup_dir, expect_refusal, files_in, plan, start};
use crate::migration::succeed;
use crate::program::{BINARY, stripewell};

#[test]
fn a_cancel_stops_a_restore_that_its_command_is_trying() -> Result<()> {
    let Some(released) = crate::released::plan_of("0.2.0") else { return Ok(()) };
    let (dir, url) = backup_dir();
    let old = ClusterPlan { binary: released.binary, ..plan(5, (3, 1), &["--backup", &url]) };
    let (cluster, until) = spoil(start(old))?;
    let pipe = put_pipe_for_first_part(&url, &dir.path().join("part"))?;
    let restore = |flags: &str| stripewell(&format!("restore --at {} {flags}", cluster.address(0)));
    let undo = CapturedRun::start(restore(&format!("--until {until} --replace --skip-damaged")))?;
    undo.wait_for("Trying it here")?;
    succeed(restore("--cancel"))?;
    let _writer = fs::File::options().read(true).write(true).open(pipe)?;
    undo.wait_for("has begun or ended meanwhile")?;
    expect_all(&cluster, |_| Some("mistake"))
}

#[test]
fn a_cancel_stops_a_commands_trial_beside_the_record_of_a_finished_restore() -> Result<()> {
    let Some(released) = crate::released::plan_of("0.2.0") else { return Ok(()) };
    let (dir, url) = backup_dir();
    let until = spoilt_cluster(&url)?.1;
    let cluster = start(ClusterPlan { binary: released.binary, ..plan(5, (3, 1), &[]) });
    interrupt(&cluster, &url, &["restore", "--from", &url])?;
    let pipe = put_pipe_for_first_part(&url, &dir.path().join("part"))?;
    let flags = format!("--from {url} --until {until} --replace --skip-damaged");
    let undo = CapturedRun::start(restore(&cluster, &flags))?;
    undo.wait_for("Trying it here")?;
    succeed(restore(&cluster, "--cancel"))?;
    let _writer = fs::File::options().read(true).write(true).open(pipe)?;
    undo.wait_for("has begun or ended meanwhile")?;
    ensure!(succeed(restore(&cluster, &format!("--from {url}")))?.contains("not repeated"));
    expect_all(&cluster, |_| Some("mistake"))
}

/// This build's `restore`, whatever the cluster's program is.
fn restore(cluster: &TestCluster, flags: &str) -> Command {
    stripewell(&format!("restore --at {} {flags}", cluster.address(0)))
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
    let released = crate::released::plan_of("0.2.0").map(|it| it.binary);
    for binary in [BINARY.into()].into_iter().chain(released) {
        let ((dir, url), (_dumps_dir, dumps)) = (backup_dir(), backup_dir());
        let (cluster, _) =
            spoil(start(ClusterPlan { binary, ..plan(5, (3, 1), &["--backup", &url]) }))?;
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
        expect_all(&cluster, |_| Some("later"))?;
    }
    Ok(())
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
