//! An operator's command acts on the cluster that it names, and what it says of its work is true.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;

use anyhow::{Result, ensure};
use testkit::program::{CapturedRun, expect_failure, wait_to_print};
use testkit::raw_client::RawClient;
use testkit::{
    ClusterPlan, LinkMode, ProcessId, ReservedPort, TEST_TIMEOUT, TestCluster, wait_for,
};

use crate::backups::{backup_dir, findings, plan};
use crate::fixture::{await_status, with_cluster};
use crate::key_oracle::{KEYS, KeyOracle, name};
use crate::migration::succeed;
use crate::program::{small_plan, stripewell};
use crate::returns::{self, await_rest};

const CONTROLLER: ProcessId = ProcessId::Controller(0);

fn controller_of(cluster: &TestCluster) -> String {
    cluster.supervised(CONTROLLER).advertised().to_string()
}

#[test]
fn a_flush_reaches_only_the_cluster_that_its_strongest_setting_names() {
    with_cluster(small_plan(), |live, live_keys| {
        let trial = TestCluster::start(small_plan())?;
        let file = tempfile::NamedTempFile::new()?;
        let at_trial = format!("--at {}", trial.address(0));
        let trial_id = trial.status()?["cluster"].as_str().unwrap_or("none").to_owned();
        for (flags, variable, setting) in [
            (at_trial.clone(), Some(("CONTROLLER", controller_of(live))), String::new()),
            (at_trial.clone(), None, format!("[flush]\ncontroller = '{}'", controller_of(live))),
            (
                String::new(),
                Some(("AT", trial.address(0))),
                format!("[flush]\ncontroller = '{}'", controller_of(live)),
            ),
            (
                format!("--controller {}", controller_of(&trial)),
                Some(("AT", live.address(0))),
                String::new(),
            ),
        ] {
            let mut trial_keys = KeyOracle::fill(&trial)?;
            fs::write(&file, setting)?;
            let config = file.path().display();
            let mut flush = stripewell(&format!("flush --yes --config {config} {flags}"));
            flush.envs(variable.map(|(name, value)| (format!("STRIPEWELL_{name}"), value)));
            ensure!(succeed(flush)?.contains(&format!("Flushing cluster {trial_id}")));
            ensure!(trial_keys.call(&["EXISTS", &name(0)])? == "0");
            live_keys.check()?;
        }

        let both = format!("flush --yes {at_trial} --controller {}", controller_of(live));
        expect_failure(stripewell(&both), "give only one of --at and --controller")?;
        live_keys.check()
    });
}

/// The node stands for one behind a tunnel, whose own controller has the same address on its machine.
#[test]
fn a_flush_does_not_follow_a_node_s_address_to_the_controller_of_another_cluster() {
    with_cluster(small_plan(), |live, live_keys| {
        let (far_node, controller) = (TcpListener::bind("127.0.0.1:0")?, controller_of(live));
        let flush = stripewell(&format!("flush --yes --at {}", far_node.local_addr()?));
        std::thread::spawn(move || {
            far_node.incoming().take(2).try_for_each(|stream| {
                let (mut stream, mut request) = (stream?, [0; 100]);
                let length = stream.read(&mut request)?;
                let reply = if request[..length].ends_with(b"CLUSTER\r\n") {
                    "00000000000000aa"
                } else {
                    &controller
                };
                stream.write_all(format!("+{reply}\r\n").as_bytes())
            })
        });
        expect_failure(flush, "is of cluster 00000000000000aa")?;
        live_keys.check()
    });
}

#[test]
fn a_flush_is_not_called_undoable_if_the_backup_was_behind() {
    let (dir, url) = backup_dir();
    with_cluster(plan(3, (2, 1), &["--backup", &url]), |cluster, _| {
        cluster.run(&["backup"])?;
        let away = dir.path().join("away");
        fs::rename(&url, &away)?;
        await_status(cluster, "the store to fail", |it| {
            it.backup.as_ref().is_some_and(|it| it.error.is_some())
        })?;
        expect_failure(
            stripewell(&format!("flush --at {}", cluster.address(0))),
            "no restore can",
        )?;
        let mut flush = CapturedRun::start(stripewell(&format!(
            "flush --yes --stall-timeout 120 --at {}",
            cluster.address(0)
        )))?;
        flush.wait_for("Deleted every key")?;
        fs::rename(&away, &url)?;
        let printed = flush.wait_for("has the flush")?;
        ensure!(flush.finish()?.success());
        ensure!(printed.contains("no restore can") && !printed.contains("can undo"), printed);
        Ok(())
    });
}

#[test]
fn accept_loss_fails_while_no_controller_has_the_map() -> Result<()> {
    let (port, dir) = (ReservedPort::reserve()?, tempfile::tempdir()?);
    let words = format!("controller --listen {port} --dir {}", dir.path().display());
    let controller = CapturedRun::start(stripewell(&words))?;
    controller.wait_for("listening")?;
    let words = format!("accept-loss --yes --controller {port}");
    expect_failure(stripewell(&words), "no controller has the map").map(drop)
}

#[test]
fn a_scrub_begins_again_if_a_node_takes_its_lanes_back_meanwhile() {
    with_cluster(returns::plan(), |cluster, _| {
        cluster.run(&["set", "compress", "none"])?;
        succeed(stripewell(&format!(
            "bench --phases load --keys 50000 --at {}",
            cluster.address(0)
        )))?;
        await_rest(cluster)?;
        // At this rate the round cannot end before the restart, and the node cannot be rebuilt.
        cluster.run(&["set", "repair-rate", "1"])?;
        let mut scrub =
            CapturedRun::start(stripewell(&format!("scrub --at {}", cluster.address(0))))?;
        await_status(cluster, "the round to begin", |status| {
            status.nodes.iter().flat_map(|it| &it.stats).any(|it| it.scrub_pending_bytes > 0)
        })?;
        cluster.restart(ProcessId::Node(1))?;
        await_status(cluster, "the new process to join", |status| {
            let mut there = status.nodes.iter().filter(|it| it.address == cluster.address(1));
            cluster.lanes_taken_back() > 0 && there.any(|it| it.living && it.lanes() > 0)
        })?;
        cluster.run(&["set", "repair-rate", "1GiB"])?;
        ensure!(scrub.finish()?.success(), "{}", scrub.process.log());
        let rounds = await_rest(cluster)?.scrub.finished_round;
        ensure!(rounds >= 2, "the returned lanes were in no round");
        Ok(())
    });
}

#[test]
fn a_verified_backup_counts_each_key_once_after_a_change_of_the_code() {
    let (_dir, url) = backup_dir();
    with_cluster(plan(5, (2, 1), &["--backup", &url]), |cluster, _| {
        cluster.run(&["backup"])?;
        cluster.run(&["set", "code", "3+1"])?;
        cluster.run(&["backup"])?;
        let keys = &findings(cluster, "verify", &url)?["keys"];
        ensure!(*keys == KEYS, "the backup is said to hold {keys} keys");
        Ok(())
    });
}

#[test]
fn a_new_server_whose_name_is_unknown_is_given_no_keys() {
    with_cluster(small_plan(), |cluster, keys| {
        let members = await_rest(cluster)?.nodes.len();
        let _server = CapturedRun::start(stripewell(&format!(
            "node --listen 0 --peer-advertise newcomer.invalid:7100 --host new --controller {}",
            controller_of(cluster)
        )))?;
        wait_to_print(
            cluster.supervised(CONTROLLER).process(),
            "until newcomer.invalid:7100 can be",
        )?;
        ensure!(await_rest(cluster)?.nodes.len() == members);
        keys.check()
    });
}

#[test]
fn a_moment_in_milliseconds_is_not_taken_for_the_latest() -> Result<()> {
    expect_failure(stripewell("restore --replace --until 1799402162040"), "Unix seconds").map(drop)
}

#[test]
fn the_lanes_of_a_node_that_runs_again_out_of_the_controllers_reach_are_not_given_up() {
    with_cluster(
        ClusterPlan { nodes: 3, keeps_lanes: true, breakable_links: true, ..small_plan() },
        |cluster, keys| {
            let restarted = ProcessId::Node(1);
            cluster.kill(restarted);
            cluster.kill_machine(2)?;
            await_status(cluster, "a loss", |status| !status.slots_at_stake().is_empty())?;
            for other in [CONTROLLER, ProcessId::Node(0)] {
                cluster.network().set(restarted, other, LinkMode::Cut);
            }
            cluster.restart(restarted)?;
            wait_for("the node to answer", TEST_TIMEOUT, || {
                RawClient::connect(cluster.address(1))?.require(&["PING"])
            })?;
            let words = format!(
                "accept-loss --yes --silent-nodes-are-stopped --unverified-keys keep --controller {}",
                controller_of(cluster)
            );
            let listing = format!("accept-loss --controller {}", controller_of(cluster));
            expect_failure(stripewell(&listing), &cluster.address(1))?;
            expect_failure(stripewell(&words), "these nodes have not stopped")?;

            cluster.network().heal();
            cluster.restart(ProcessId::Node(2))?;
            await_rest(cluster)?;
            keys.disconnect();
            keys.check()
        },
    );
}

#[test]
fn verify_reads_the_backup_that_the_environment_or_the_file_names() {
    let ((_dir, url), (other_dir, other_url)) = (backup_dir(), backup_dir());
    with_cluster(plan(3, (2, 1), &["--backup", &url]), |cluster, _| {
        cluster.run(&["backup"])?;
        ensure!(cluster.run(&["backup", "verify"])?.contains(&url));
        let file = other_dir.path().join("settings.toml");
        fs::write(&file, format!("from = '{other_url}'"))?;
        for (variable, value) in
            [("STRIPEWELL_FROM", other_url.as_ref()), ("STRIPEWELL_CONFIG", file.as_os_str())]
        {
            let mut verify = stripewell(&format!("backup verify --at {}", cluster.address(0)));
            verify.env(variable, value);
            expect_failure(verify, &other_url)?;
        }
        Ok(())
    });
}

#[test]
fn a_password_in_the_environment_overrides_a_password_file_in_the_settings() -> Result<()> {
    let (dir, port) = (tempfile::tempdir()?, ReservedPort::reserve()?);
    let (file, missing) = (dir.path().join("settings.toml"), dir.path().join("missing"));
    fs::write(&file, format!("password-file = '{}'", missing.display()))?;
    let status = || stripewell(&format!("status --controller {port} --config {}", file.display()));
    expect_failure(status(), "--password-file")?;
    let mut overridden = status();
    overridden.env("STRIPEWELL_PASSWORD", "the password of the environment");
    expect_failure(overridden, "no controller answers").map(drop)
}

#[test]
fn a_log_retention_beyond_the_retention_beside_it_is_refused() -> Result<()> {
    let (port, dir) = (ReservedPort::reserve()?, tempfile::tempdir()?);
    let flags = "--backup-retention 1h --backup-log-retention 2h";
    let words = format!("controller --listen {port} --dir {} {flags}", dir.path().display());
    expect_failure(stripewell(&words), "cannot be longer than").map(drop)
}
