//! A restore that is to replace every key gives up none before it knows that it can finish.

use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use redis::cmd;
use testkit::{ClusterPlan, TestCluster};

use super::{
    expect_all, interrupt, lose_first_lane, run_patiently, set_all, spoilt_cluster, unix_seconds,
    while_truncated,
};
use crate::backup_load::{ask, client_of};
use crate::backups::{backup_dir, expect_refusal, plan, start};
use crate::fixture::{await_status, noise};

fn restore(cluster: &TestCluster, words: &[&str]) -> Result<String> {
    cluster.run(&[&["restore"], words].concat())
}

#[test]
fn a_backup_that_does_not_fit_replaces_no_key() -> Result<()> {
    let (_dir, url) = backup_dir();
    let source = start(plan(3, (2, 1), &["--backup", &url]));
    let mut client = client_of(&source);
    for number in 0..1900 {
        let key = number.to_string();
        ask::<()>(&mut client, &key, cmd("SET").arg(&key).arg(noise(number, 50_000)))?;
    }
    source.run(&["backup", "--stall-timeout", "120"])?;
    drop(source);

    let small = start(ClusterPlan {
        node_flags: vec!["--memory".into(), "64MiB".into()],
        controller_flags: vec!["--stripes".into(), "6".into()],
        ..plan(4, (2, 1), &[])
    });
    set_all(&small, "present")?;
    let error = restore(&small, &["--from", &url, "--replace"])
        .err()
        .context("it has succeeded")?
        .to_string();
    ensure!(error.contains("nothing was changed") && error.contains("the keys do not fit"), error);
    expect_all(&small, |_| Some("present"))?;
    set_all(&small, "later")
}

#[test]
fn a_backup_with_one_damaged_object_replaces_no_key() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (cluster, until) = spoilt_cluster(&url)?;
    let undo = ["--until", &until, "--replace"];
    let error = while_truncated(&url, "/pages/00000-", || Ok(restore(&cluster, &undo).err()))?;
    let error = error.context("it has succeeded")?.to_string();
    ensure!(error.contains("nothing was changed") && error.contains("is truncated"), error);
    expect_all(&cluster, |_| Some("mistake"))?;
    restore(&cluster, &undo)?;
    expect_all(&cluster, |_| Some("good"))
}

fn tells_of_refusal(status: &status::ClusterStatus) -> bool {
    status.warnings.iter().any(|it| it.contains("A restore was refused"))
}

/// Has a restore refused after its command has ended.
pub fn refuse_unseen(cluster: &TestCluster, url: &str, until: &str) -> Result<()> {
    let undo = ["restore", "--until", until, "--replace", "--stall-timeout", "0"];
    while_truncated(url, "/pages/00000-", || {
        // On a busy machine, the command may see the end of the trial at its first look.
        testkit::wait_for("an interruption", testkit::TEST_TIMEOUT, || {
            expect_refusal(cluster, &undo, "remains in effect")
        })?;
        await_status(cluster, "the warning", tells_of_refusal).map(drop)
    })
}

#[test]
fn status_tells_of_a_restore_that_was_refused_after_its_command_had_ended() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (cluster, until) = spoilt_cluster(&url)?;
    refuse_unseen(&cluster, &url, &until)?;
    cluster.run(&["restore", "--cancel"])?;
    await_status(&cluster, "the warning to end", |status| !tells_of_refusal(status))?;
    expect_all(&cluster, |_| Some("mistake"))
}

#[test]
fn a_refused_restore_leaves_the_record_of_a_finished_one() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (cluster, until) = spoilt_cluster(&url)?;
    let latest = ["restore", "--replace"];
    interrupt(&cluster, &url, &latest)?;
    set_all(&cluster, "newer")?;
    let undo = ["restore", "--until", &until, "--replace"];
    while_truncated(&url, "/pages/00000-", || expect_refusal(&cluster, &undo, "could not finish"))?;
    ensure!(run_patiently(&cluster, &latest)?.contains("not repeated"));
    expect_all(&cluster, |_| Some("newer"))
}

#[test]
fn a_finished_restore_is_not_repeated_after_a_refusal_that_nobody_has_seen() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (cluster, until) = spoilt_cluster(&url)?;
    let latest = ["restore", "--replace"];
    interrupt(&cluster, &url, &latest)?;
    set_all(&cluster, "newer")?;
    refuse_unseen(&cluster, &url, &until)?;
    ensure!(run_patiently(&cluster, &latest)?.contains("not repeated"));
    expect_all(&cluster, |_| Some("newer"))
}

/// The first restore is held up by one lane, and the second would replace what the others have got since.
#[test]
fn a_restore_that_starts_over_is_tried_too() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (cluster, until) = spoilt_cluster(&url)?;
    while_truncated(&url, "/pages/00000-", || {
        expect_refusal(&cluster, &["restore", "--replace", "--skip-trial"], "is truncated")?;
        expect_refusal(
            &cluster,
            &["restore", "--replace", "--until", &until],
            "nothing was changed",
        )
    })?;
    run_patiently(&cluster, &["restore"])?;
    expect_all(&cluster, |_| Some("mistake"))
}

#[test]
fn the_trial_is_not_skipped_beside_an_unfinished_restore_of_lost_slots() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (mut cluster, until) = spoilt_cluster(&url)?;
    let lost = lose_first_lane(&mut cluster)?;
    while_truncated(&url, "/pages/00000-", || {
        cluster.run(&["restore", "--lost", "--dry-run"])?;
        expect_refusal(&cluster, &["restore", "--lost"], "is truncated")?;
        expect_refusal(
            &cluster,
            &["restore", "--until", &until, "--replace"],
            "nothing was changed, because the restore could not finish",
        )?;
        cluster.run(&["restore", "--cancel"])
    })?;
    let is_in_first_lane = |slot| slot <= lost[0].last.0;
    expect_all(&cluster, |slot| (!is_in_first_lane(slot)).then_some("mistake"))
}

/// The search ends with the largest backup that the trial lets through, to within a hundredth.
#[test]
fn a_backup_that_only_just_passes_its_trial_is_restored() -> Result<()> {
    let (_dir, url) = backup_dir();
    let source = start(plan(3, (2, 1), &["--backup", &url]));
    let (mut client, mut moments) = (client_of(&source), Vec::new());
    source.run(&["backup"])?;
    for number in 0..18_000 {
        let key = number.to_string();
        ask::<()>(&mut client, &key, cmd("SET").arg(&key).arg(noise(number, 4000)))?;
        moments.extend((number % 100 == 0).then(|| unix_seconds(SystemTime::now())));
    }
    source.run(&["backup", "--stall-timeout", "120"])?;
    drop(source);

    let node_flags = vec!["--memory".into(), "64MiB".into()];
    let small =
        start(ClusterPlan { node_flags, controller_flags: Vec::new(), ..plan(4, (2, 1), &[]) });
    let restored = moments.partition_point(|until| {
        let outcome = small.run(&["restore", "--from", &url, "--until", until, "--replace"]);
        outcome
            .inspect_err(|error| {
                assert!(format!("{error:#}").contains("nothing was changed"), "{error:#}")
            })
            .is_ok()
    });
    ensure!((1..moments.len()).contains(&restored), "{restored} of the moments fit");
    Ok(())
}
