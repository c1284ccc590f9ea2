//! Users, passwords and the cluster secret, changed while the cluster serves.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use testkit::program::{expect_failure, wait_to_print};
use testkit::raw_client::{RawClient, read_until_closed};
use testkit::{ClusterPlan, ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use crate::loaded::{await_writes, under_load};
use crate::program::{BINARY, small_plan, stripewell};

const OLD_SECRET: &str = "the old secret of the cluster";
const NEW_SECRET: &str = "the new secret of the cluster";
const LOAD_PASSWORD: &str = "the password of the load";

/// Writes files, and waits until each of `processes` has taken them up.
pub fn rewrite(
    cluster: &TestCluster,
    processes: &[ProcessId],
    files: &[(&Path, String)],
) -> Result<()> {
    let reloads = |process: &ProcessId| {
        cluster.supervised(*process).process().log().matches("reloaded the credentials").count()
    };
    let before: Vec<_> = processes.iter().map(reloads).collect();
    for (file, text) in files {
        std::fs::write(file, text)?;
    }
    wait_for("every process to reload", TEST_TIMEOUT, || {
        ensure!(processes.iter().zip(&before).all(|(it, before)| reloads(it) > *before));
        Ok(())
    })
}

fn env(variables: &[(&str, &Path)]) -> Vec<(String, String)> {
    variables.iter().map(|(name, file)| ((*name).into(), file.display().to_string())).collect()
}

fn logs_in(cluster: &TestCluster, credentials: &[&str]) -> Result<bool> {
    Ok(RawClient::connect(cluster.address(0))?.call(&[&["AUTH"], credentials].concat())? == "OK")
}

#[test]
fn the_secret_and_a_password_are_changed_under_load() -> Result<()> {
    let dir = TempDir::new()?;
    let [secret, password, stolen] = ["secret", "password", "stolen"].map(|it| dir.path().join(it));
    std::fs::write(&secret, OLD_SECRET)?;
    std::fs::write(&stolen, OLD_SECRET)?;
    std::fs::write(&password, format!("{LOAD_PASSWORD}\nold\n"))?;
    let mut env =
        env(&[("STRIPEWELL_SECRET_FILE", &secret), ("STRIPEWELL_PASSWORD_FILE", &password)]);
    env.push(("STRIPEWELL_PASSWORD".into(), LOAD_PASSWORD.into()));
    under_load(ClusterPlan { env, ..ClusterPlan::new(BINARY) }, |cluster, load| {
        let processes = cluster.parts();
        let mut early_client = RawClient::connect(cluster.address(0))?;
        ensure!(early_client.call(&["AUTH", "old"])? == "OK");
        let straggler = cluster.add_node(&["--secret-file", &stolen.display().to_string()])?;
        let has_straggler = |cluster: &TestCluster| {
            anyhow::Ok(cluster.status()?["nodes"].as_array().is_some_and(|nodes| {
                nodes
                    .iter()
                    .any(|it| it["address"] == cluster.address(straggler) && it["state"] == "up")
            }))
        };
        wait_for("a node to join", TEST_TIMEOUT, || {
            has_straggler(cluster)?.then_some(()).context("not yet")
        })?;

        for secrets in [[OLD_SECRET, NEW_SECRET], [NEW_SECRET, OLD_SECRET], [NEW_SECRET, ""]] {
            rewrite(cluster, &processes, &[(&secret, secrets.join("\n"))])?;
            await_writes(load)?;
        }
        wait_for("the holder of the old secret to be put out", TEST_TIMEOUT, || {
            (!has_straggler(cluster)?).then_some(()).context("not yet")
        })?;
        cluster.kill(ProcessId::Node(straggler));

        rewrite(cluster, &processes, &[(&password, format!("{LOAD_PASSWORD}\nnew\n"))])?;
        wait_for("the new password", TEST_TIMEOUT, || {
            logs_in(cluster, &["new"])?.then_some(()).context("not yet")
        })?;
        ensure!(!logs_in(cluster, &["old"])? && early_client.call(&["PING"])? == "PONG");
        cluster.wait_until("protected")?;
        cluster.kill(ProcessId::Node(1));
        cluster.restart(ProcessId::Node(1))
    });
    Ok(())
}

#[test]
fn users_follow_their_file_unless_it_is_broken() -> Result<()> {
    const ADMIN: &str = "user admin on >root ~* +@all\n";
    let dir = TempDir::new()?;
    let file = dir.path().join("users.acl");
    std::fs::write(
        &file,
        format!("{ADMIN}user shop on >sesame ~own:* +@all -@dangerous -@scripting"),
    )?;
    let env = env(&[("STRIPEWELL_ACL_FILE", &file)]);
    let cluster = TestCluster::start(ClusterPlan { env, ..small_plan() })?;
    let connect_as = |user, password| {
        let mut client = RawClient::connect(cluster.address(0))?;
        ensure!(client.call(&["PING"])?.starts_with("-NOAUTH"));
        ensure!(client.call(&["AUTH", user, password])? == "OK");
        Ok(client)
    };
    let (mut admin, mut shop) = (connect_as("admin", "root")?, connect_as("shop", "sesame")?);
    let key = shop.own_key()?;
    assert_eq!(shop.call(&["SET", &key, "1"])?, "OK");
    for words in [&["FLUSHALL"][..], &["EVAL", "return 1", "0"], &["GET", "other"]] {
        assert!(shop.call(words)?.starts_with("-NOPERM"), "{words:?}");
    }
    assert_eq!(admin.call(&["CLIENT", "KILL", "USER", "shop"])?, "1");
    assert_eq!(read_until_closed(shop.stream)?, b"");

    std::fs::write(&file, format!("{ADMIN}user shop on hunter2"))?;
    let log = wait_to_print(cluster.supervised(ProcessId::Node(0)).process(), "line 2, word 4")?;
    assert!(log.contains("keeping the old credentials") && !log.contains("hunter2"));
    let shop = connect_as("shop", "sesame")?;

    std::fs::write(&file, ADMIN)?;
    assert_eq!(read_until_closed(shop.stream)?, b"");
    assert!(!logs_in(&cluster, &["shop", "sesame"])?);
    assert_eq!(admin.call(&["GET", &key])?, "1");
    Ok(())
}

#[test]
fn a_user_with_no_password_may_not_face_the_network() -> Result<()> {
    let dir = TempDir::new()?;
    let file = dir.path().join("users.acl");
    std::fs::write(&file, "user guest on nopass ~* +get")?;
    let words =
        format!("node --controller 127.0.0.1:1 --listen 0.0.0.0:0 --acl-file {}", file.display());
    expect_failure(stripewell(&words), "a user that has `nopass`").map(drop)
}

#[test]
fn a_password_file_that_gains_a_comment_is_refused_and_the_old_password_stays() -> Result<()> {
    let dir = TempDir::new()?;
    let file = dir.path().join("password");
    std::fs::write(&file, "sesame\n")?;
    let env = env(&[("STRIPEWELL_PASSWORD_FILE", &file)]);
    let cluster = TestCluster::start(ClusterPlan { env, ..small_plan() })?;

    std::fs::write(&file, "hunter2\n# swordfish\n")?;
    let node = cluster.supervised(ProcessId::Node(0)).process();
    let log = wait_to_print(node, "line 2 seems to have a comment")?;
    assert!(log.contains("keeping the old credentials") && !log.contains("swordfish"));
    assert!(logs_in(&cluster, &["sesame"])?);
    assert!(!logs_in(&cluster, &["# swordfish"])? && !logs_in(&cluster, &["hunter2"])?);
    for command in ["status --at", "bench --at", "node --controller"] {
        let words = format!("{command} {} --password-file {}", cluster.address(0), file.display());
        expect_failure(stripewell(&words), "line 2 seems to have a comment")?;
    }
    Ok(())
}
