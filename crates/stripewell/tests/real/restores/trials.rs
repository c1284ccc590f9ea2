//! A restore that is to replace every key gives up none before it knows that it can finish.

use anyhow::{Result, ensure};
use redis::cmd;
use testkit::ClusterPlan;

use super::{expect_all, set_all, spoilt_cluster, while_truncated};
use crate::backup_load::{ask, client_of};
use crate::backups::{backup_dir, expect_refusal, plan, start};
use crate::fixture::{await_status, noise};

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
    let printed =
        expect_refusal(&small, &["restore", "--from", &url, "--replace"], "nothing was changed")?;
    ensure!(printed.contains("the keys do not fit"), printed);
    expect_all(&small, |_| Some("present"))?;
    set_all(&small, "later")
}

#[test]
fn a_backup_with_one_damaged_object_replaces_no_key() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (cluster, until) = spoilt_cluster(&url)?;
    let undo = ["restore", "--until", &until, "--replace"];
    let printed =
        while_truncated(&url, "/pages/00000-", || expect_refusal(&cluster, &undo, "is truncated"))?;
    ensure!(printed.contains("nothing was changed"), printed);
    expect_all(&cluster, |_| Some("mistake"))?;
    cluster.run(&undo)?;
    expect_all(&cluster, |_| Some("good"))
}

#[test]
fn status_tells_of_a_restore_that_was_refused_after_its_command_had_ended() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (cluster, until) = spoilt_cluster(&url)?;
    let tells = |status: &status::ClusterStatus| {
        status.warnings.iter().any(|it| it.contains("A restore was refused"))
    };
    let undo = ["restore", "--until", &until, "--replace", "--stall-timeout", "0"];
    while_truncated(&url, "/pages/00000-", || {
        // On a busy machine, the command may see the end of the trial at its first look.
        testkit::wait_for("an interruption", testkit::TEST_TIMEOUT, || {
            expect_refusal(&cluster, &undo, "remains in effect")
        })?;
        await_status(&cluster, "the warning", tells)
    })?;
    cluster.run(&["restore", "--cancel"])?;
    await_status(&cluster, "the warning to end", |status| !tells(status))?;
    expect_all(&cluster, |_| Some("mistake"))
}
