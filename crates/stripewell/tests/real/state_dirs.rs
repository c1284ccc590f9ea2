//! State directories as an operator sees them: where they may be, what they cost, and the advice.

use std::io::{Read, Write};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use status::Health;
use testkit::program::{CapturedRun, expect_failure};
use testkit::raw_client::{self, RawClient};
use testkit::{ClusterPlan, ProcessId, TEST_TIMEOUT, TestCluster, file_bytes, tmpfs_dir, wait_for};

use crate::fixture::{await_response, await_status, with_cluster};
use crate::program::{BINARY, small_plan, stripewell};

/// A cluster with no spare host, in which only a restart brings protection back.
fn narrow_plan() -> ClusterPlan {
    ClusterPlan { nodes: 3, keeps_lanes: true, ..small_plan() }
}

#[test]
fn the_deployed_unit_keeps_lanes_on_the_deployed_tmpfs_and_never_removes_them() -> Result<()> {
    let deploy = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");
    let setting = |unit: &str, name: &str| -> Result<String> {
        let text = std::fs::read_to_string(format!("{deploy}/{unit}"))?.replace("\\\n", " ");
        let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix('='));
        Ok(value.with_context(|| format!("{unit} has no {name}"))?.to_owned())
    };
    let node = |name| setting("stripewell-server.service", name);
    let (mount, directory) = (setting("run-stripewell.mount", "Where")?, node("RuntimeDirectory")?);
    assert_eq!(node("RequiresMountsFor")?, mount);
    assert_eq!(format!("/run/{directory}"), format!("{mount}/nodes"));
    assert_eq!(node("RuntimeDirectoryPreserve")?, "yes");
    assert_eq!(node("RuntimeDirectoryMode")?, "0700");

    // The secret is the first thing that is looked at once the settings have passed.
    let command = node("ExecStart")?;
    assert!(command.ends_with(&format!("--state-dir /run/{directory}")), "{command}");
    let (_program, words) = command.split_once(' ').context("it has arguments")?;
    let words = words.replace("/etc/stripewell", deploy);
    let words = format!("{words} --nodes 2 -- --secret-file /proc/none");
    expect_failure(stripewell(&words), "cannot read --secret-file /proc/none").map(drop)
}

#[test]
fn a_directory_off_a_tmpfs_is_refused_and_a_small_tmpfs_draws_a_warning() -> Result<()> {
    let node = "node --listen 0 --controller 127.0.0.1:1 --state-dir";
    expect_failure(stripewell(&format!("{node} /proc/stripewell")), "is not on a tmpfs")?;

    let dir = tmpfs_dir()?;
    for (memory, is_too_small) in [("64MiB", false), ("1000TiB", true)] {
        let words = format!("{node} {} --memory {memory}", dir.path().display());
        let log = CapturedRun::start(stripewell(&words))?.wait_for("node started")?;
        assert_eq!(log.contains("less than --memory"), is_too_small, "{log}");
    }
    Ok(())
}

#[test]
fn a_directory_that_anyone_may_write_to_is_refused_and_no_link_in_it_is_followed() -> Result<()> {
    use std::os::unix::fs::{PermissionsExt, symlink};

    let (dir, elsewhere) = (tmpfs_dir()?, tmpfs_dir()?);
    std::fs::set_permissions(&dir, PermissionsExt::from_mode(0o777))?;
    for name in ["crashes", "up.lock"] {
        symlink(elsewhere.path().join(name), dir.path().join(name))?;
    }
    for command in ["node --listen 0 --controller 127.0.0.1:1", "up"] {
        let words = format!("{command} --state-dir {}", dir.path().display());
        expect_failure(stripewell(&words), "another user owns")?;
    }
    ensure!(elsewhere.path().read_dir()?.next().is_none(), "a link was followed");
    Ok(())
}

#[test]
fn resident_memory_counts_the_files_once_whether_or_not_they_have_been_touched() {
    with_cluster(narrow_plan(), |cluster, oracle| {
        cluster.run(&["set", "compress", "none"])?;
        let value = "v".repeat(100_000);
        let keys = || (0..1000).map(|key| format!("large:{key}"));
        for key in keys() {
            wait_for("a write", TEST_TIMEOUT, || {
                ensure!(oracle.call(&["SET", &key, &value])? == "OK");
                Ok(())
            })?;
        }
        let full_bytes = await_true_count(cluster)?;
        ensure!(full_bytes > 45 << 20, "the files take only {full_bytes} bytes");

        // With no controller, the restarted node's lanes stay dormant.
        cluster.pause(ProcessId::Controller(0));
        cluster.restart(ProcessId::Node(0))?;
        await_true_count(cluster)?;
        ensure!(info_field(cluster, "mem_dormant")? > 45 << 20);

        cluster.resume(ProcessId::Controller(0));
        cluster.wait_until("protected")?;
        for key in keys() {
            wait_for("a delete", TEST_TIMEOUT, || {
                ensure!(!oracle.call(&["DEL", &key])?.starts_with('-'));
                Ok(())
            })?;
        }
        wait_for("the files to shrink", TEST_TIMEOUT, || {
            ensure!(await_true_count(cluster)? < full_bytes / 2);
            Ok(())
        })
    });
}

/// Small lanes' files are mostly logs and unused ends of chunks, which no lane has reserved.
#[test]
fn all_that_the_files_take_comes_out_of_the_room_for_lanes() {
    /// Seven eighths of `--memory`, less 16 MiB and the checksums' share.
    const LANE_BYTES: u64 = (96 << 20) / 256 * 255;
    let node_flags = vec!["--memory".into(), "128MiB".into()];
    with_cluster(ClusterPlan { node_flags, ..narrow_plan() }, |cluster, _| {
        wait_for("the room to be counted", TEST_TIMEOUT, || {
            let (files, room) = (await_true_count(cluster)?, info_field(cluster, "mem_room")?);
            ensure!((files + room).abs_diff(LANE_BYTES) < 256 << 10, "{files} and {room} left");
            Ok(())
        })
    });
}

/// Waits until node 0's figures agree with the kernel's, and returns the size of its files.
fn await_true_count(cluster: &TestCluster) -> Result<u64> {
    /// The directory's identity file is not counted.
    const UNCOUNTED_BYTES: u64 = 64 << 10;
    wait_for("the node's count to be right", TEST_TIMEOUT, || {
        let files = file_bytes(cluster.state_dir(0).context("the plan keeps lanes")?);
        let counted = info_field(cluster, "mem_state_files")?;
        ensure!(files.abs_diff(counted) <= UNCOUNTED_BYTES, "it counts {counted} of {files}");
        let all = cluster.resident_bytes(0)?;
        let reported = info_field(cluster, "used_memory_rss")?;
        ensure!(all.abs_diff(reported) < 1 << 20, "it reports {reported} of {all}");
        Ok(files)
    })
}

fn info_field(cluster: &TestCluster, name: &str) -> Result<u64> {
    let address = cluster.supervised(ProcessId::Node(0)).client.address();
    let info = RawClient::connect(address)?.call(&["INFO", "memory"])?;
    let value = info.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
    Ok(value.with_context(|| format!("INFO has no {name}"))?.parse()?)
}

#[test]
fn the_nodes_that_have_a_state_directory_are_counted() {
    with_cluster(ClusterPlan { nodes: 4, ..narrow_plan() }, |cluster, _| {
        cluster.kill(ProcessId::Node(3));
        await_response(cluster, ProcessId::Controller(0), "/metrics", "keeping_lanes 3.0")?;
        let report = cluster.run(&["status"])?;
        ensure!(report.contains("3 nodes with a state directory"), "{report}");
        Ok(())
    });
}

#[test]
fn a_halted_cluster_advises_a_restart_of_each_node_that_is_still_away() {
    with_cluster(narrow_plan(), |cluster, oracle| {
        let [second, third] = [1, 2].map(|node| cluster.address(node));
        cluster.kill(ProcessId::Node(1));
        cluster.kill(ProcessId::Node(2));
        let status = await_status(cluster, "both nodes to be missed", |status| {
            status.health == Health::Unavailable && status.summary.contains("accept-loss")
        })?;
        let (advice, _) = status.summary.split_once("accept-loss").context("it was just seen")?;
        ensure!(advice.contains("restart these nodes on their state directories"), "{advice}");
        ensure!(advice.contains(&third), "{advice}");
        let accept_loss = stripewell(&format!("accept-loss --at {}", cluster.address(0)));
        ensure!(expect_failure(accept_loss, "First restart these nodes")?.contains(&third));
        ensure!(status.nodes.iter().any(|node| node.address == second && node.keeps_lanes));

        cluster.restart(ProcessId::Node(1))?;
        cluster.restart(ProcessId::Node(2))?;
        cluster.wait_until("protected")?;
        oracle.churn()
    });
}

#[test]
fn a_restarted_node_acknowledges_no_flush_until_it_has_taken_up_its_lanes() {
    // Three nodes are a majority for the controller, and too few for any stripe.
    with_cluster(ClusterPlan { nodes: 5, k: 4, ..narrow_plan() }, |cluster, oracle| {
        let address = cluster.address(0);
        let is_refused = |with: &str| {
            testkit::wait_for(with, testkit::TEST_TIMEOUT, || {
                let mut node =
                    redis::Client::open(format!("redis://{address}"))?.get_connection()?;
                match redis::cmd("FLUSHALL").exec(&mut node) {
                    Ok(()) => Ok(false),
                    Err(error) => (error.code() == Some(with)).then_some(true).context(error),
                }
            })
        };
        cluster.parts().into_iter().rev().for_each(|process| cluster.kill(process));
        cluster.restart(ProcessId::Node(0))?;
        ensure!(is_refused("CLUSTERDOWN")?, "it answered from its old map");

        cluster.restart(ProcessId::Controller(0))?;
        (1..3).try_for_each(|node| cluster.restart(ProcessId::Node(node)))?;
        ensure!(is_refused("TRYAGAIN")?, "it answered for lanes that it had not taken up");

        (3..5).try_for_each(|node| cluster.restart(ProcessId::Node(node)))?;
        cluster.wait_until("protected")?;
        oracle.disconnect();
        oracle.check()
    });
}

#[test]
fn every_process_is_restarted_at_once_although_two_machines_have_died() {
    with_cluster(
        ClusterPlan { keeps_lanes: true, ..ClusterPlan::new(BINARY) },
        |cluster, oracle| {
            cluster.parts().into_iter().rev().for_each(|process| cluster.kill(process));
            cluster.restart(ProcessId::Controller(0))?;
            (0..6).try_for_each(|node| cluster.restart(ProcessId::Node(node)))?;
            cluster.wait_until("protected")?;
            oracle.disconnect();
            oracle.churn()
        },
    );
}

/// The others take over when the connections close, and unmapping large lanes takes seconds. This test
/// races the unmapping, and so may lose a few times. A node that closed them last would never let it win.
#[test]
fn on_sigterm_a_node_closes_its_connections_before_it_unmaps_its_lanes() {
    const NODE: ProcessId = ProcessId::Node(0);
    with_cluster(narrow_plan(), |cluster, oracle| {
        for _ in 0..50 {
            let supervised = cluster.supervised(NODE);
            let mut socket = raw_client::connect(supervised.client.address())?;
            socket.write_all(b"PING\r\n")?;
            socket.read_exact(&mut [0; 7])?;
            let pid =
                Pid::from_raw(supervised.process().id() as i32).context("a pid is above 0")?;
            kill_process(pid, Signal::TERM)?;
            let _ = socket.read(&mut [0]);
            kill_process(pid, Signal::STOP)?;
            let is_mapped =
                std::fs::read_to_string(format!("/proc/{pid}/maps"))?.contains(".pages");
            kill_process(pid, Signal::CONT)?;

            cluster.terminate(NODE)?;
            cluster.restart(NODE)?;
            cluster.wait_until("protected")?;
            if is_mapped {
                oracle.disconnect();
                return oracle.churn();
            }
        }
        bail!("the lanes were always unmapped first")
    });
}
