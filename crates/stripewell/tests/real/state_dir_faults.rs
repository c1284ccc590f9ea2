//! A state directory that cannot be trusted is found out, said so, and gives no wrong answer.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use redis::cmd;
use rustix::process::Signal;
use status::ClusterStatus;
use testkit::program::{CapturedRun, expect_failure, wait_to_print};
use testkit::raw_client::RawClient;
use testkit::spoil::{self, DirSnapshot};
use testkit::{
    ClusterClient, ClusterPlan, ProcessId, RequestError, Slot, TEST_TIMEOUT, TestCluster, wait_for,
};

use crate::fixture::{await_status, member, noise, with_cluster};
use crate::loaded::{await_writes, under_load, under_workload};
use crate::program::{small_plan, stripewell};
use crate::returns::{await_rest, kill_at_once, plan, small_writes, start};

const TOO_OLD: &str = "older than they should be";
const DAMAGED: &str = "whose files were damaged or replaced";
/// The nodes whose directories are spoilt while every node is down.
const RESTARTED_WITH_ALL: [usize; 2] = [2, 3];

fn dir_of(cluster: &TestCluster, node: usize) -> PathBuf {
    cluster.state_dir(node).expect("the plan keeps lanes")
}

fn log_of(cluster: &TestCluster, node: usize) -> String {
    cluster.supervised(ProcessId::Node(node)).process().log()
}

fn snapshot(cluster: &mut TestCluster, node: usize) -> Result<DirSnapshot> {
    cluster.pause(ProcessId::Node(node));
    let snapshot = DirSnapshot::take(&dir_of(cluster, node));
    cluster.resume(ProcessId::Node(node));
    snapshot
}

/// Spoils the directories of m nodes, given snapshots of them from before some writes. It does so
/// twice: while the others run, and then with every node restarted, so that no living one knows better.
fn spoil_under_load(
    spoil: impl Fn(&Path, &DirSnapshot) -> Result<()>,
    check: impl Fn(&TestCluster, &[usize]) -> Result<()>,
) {
    under_load(plan(), |cluster, load| {
        for (victims, killed) in [([0, 1], 0..2), (RESTARTED_WITH_ALL, cluster.nodes())] {
            let mut snapshots = Vec::new();
            for node in victims {
                snapshots.push(snapshot(cluster, node)?);
            }
            await_writes(load)?;
            await_rest(cluster)?;
            kill_at_once(cluster, killed.clone());
            for (node, snapshot) in victims.into_iter().zip(&snapshots) {
                spoil(&dir_of(cluster, node), snapshot)?;
            }
            start(cluster, killed)?;
            await_rest(cluster)?;
            load.cold_data().read_back()?;
            check(cluster, &victims)?;
        }
        Ok(())
    });
}

fn is_found_out(spoil: impl Fn(&Path, &DirSnapshot) -> Result<()>, warning: &str) {
    spoil_under_load(spoil, |cluster, victims| {
        victims.iter().try_for_each(|&node| {
            wait_to_print(cluster.supervised(ProcessId::Node(node)).process(), warning).map(drop)
        })
    });
}

fn for_each_file(
    dir: &Path,
    extension: &str,
    mut change: impl FnMut(&Path) -> Result<()>,
) -> Result<()> {
    let files = spoil::lane_files(dir, extension)?;
    ensure!(!files.is_empty(), "there is no such file to spoil");
    files.iter().try_for_each(|file| change(file))
}

fn overwrite(file: &Path, offset: u64, bytes: &[u8]) -> Result<()> {
    Ok(File::options().write(true).open(file)?.write_all_at(bytes, offset)?)
}

#[test]
fn a_copy_is_found_out() {
    is_found_out(|dir, _| spoil::replace_by_copy(dir), "because it is a copy");
}

#[test]
fn an_old_copy_that_is_put_back_over_the_directory_is_found_out() {
    is_found_out(|dir, old| old.copy_into(dir), "because an older copy has been put back over it");
}

#[test]
fn an_old_copy_that_rsync_puts_back_is_found_out() {
    // rsync passes over a file that has not changed.
    let rsync = |dir: &Path, old: &DirSnapshot| old.mirror_into(dir, |name| name != "identity");
    is_found_out(rsync, "because an older copy has been put back over it");
}

#[test]
fn a_directory_that_is_rolled_back_in_place_gives_no_wrong_answer() {
    spoil_under_load(
        |dir, old| old.roll_back(dir),
        |cluster, victims| {
            let says_so = |&node: &usize| log_of(cluster, node).contains(TOO_OLD);
            ensure!(victims != RESTARTED_WITH_ALL || victims.iter().all(says_so), "it went unsaid");
            Ok(())
        },
    );
}

#[test]
fn a_node_that_is_slow_to_start_is_waited_for_beside_m_directories_that_are_rolled_back() {
    under_load(plan(), |cluster, load| {
        let mut snapshots = Vec::new();
        for node in RESTARTED_WITH_ALL {
            snapshots.push(snapshot(cluster, node)?);
        }
        // A directory is known to be old only by a write that it lacks, so every lane gets one.
        let status = await_rest(cluster)?;
        let mut client = ClusterClient::new(load.target(), TEST_TIMEOUT);
        let lanes = status.stripes.iter().flat_map(|stripe| stripe.places.iter().flatten());
        for (first, _) in lanes.filter_map(|lane| lane.slots.first()) {
            let (slot, key) = (Slot(first.0), Slot(first.0).key("later"));
            wait_for("a write", TEST_TIMEOUT, || {
                client.refresh();
                Ok(client.send(slot, &[cmd("INCR").arg(&key).clone()])?)
            })?;
        }
        await_rest(cluster)?;
        kill_at_once(cluster, cluster.nodes());
        for (node, snapshot) in RESTARTED_WITH_ALL.into_iter().zip(&snapshots) {
            snapshot.roll_back(&dir_of(cluster, node))?;
        }
        // Stripes resume without the last nodes, which must not be replaced in favour of the
        // old directories.
        start(cluster, 0..6)?;
        for node in RESTARTED_WITH_ALL {
            wait_to_print(cluster.supervised(ProcessId::Node(node)).process(), TOO_OLD)?;
        }
        std::thread::sleep(Duration::from_secs(5));
        start(cluster, 6..8)?;
        await_rest(cluster)?;
        load.cold_data().read_back()
    });
}

#[test]
fn a_directory_of_another_boot_is_found_out() {
    let reboot = |dir: &Path, _: &DirSnapshot| overwrite(&dir.join("identity"), 5, b"another");
    is_found_out(reboot, "because it was written before the machine was last started");
}

#[test]
fn damaged_checksums_are_found_out() {
    is_found_out(|dir, _| for_each_file(dir, "sums", |it| overwrite(it, 0, b"junk")), DAMAGED);
}

#[test]
fn half_written_files_are_found_out() {
    is_found_out(|dir, _| for_each_file(dir, "pages", spoil::truncate_to_half), DAMAGED);
}

#[test]
fn a_damaged_format_number_is_not_taken_for_a_newer_release() {
    is_found_out(|dir, _| for_each_file(dir, "log", |it| overwrite(it, 8, &[243])), DAMAGED);
}

#[test]
fn damaged_pages_are_found_out_and_repaired() {
    with_cluster(plan(), |cluster, oracle| {
        kill_at_once(cluster, cluster.nodes());
        for node in 0..2 {
            // Every page of every lane is hit, so a read that trusted any would be wrong.
            for_each_file(&dir_of(cluster, node), "pages", |file| {
                let offsets = (100..file.metadata()?.len()).step_by(1024);
                offsets.into_iter().try_for_each(|offset| overwrite(file, offset, &[b'#'; 800]))
            })?;
        }
        start(cluster, cluster.nodes())?;
        oracle.disconnect();
        oracle.churn()?;
        await_rest(cluster)?;
        let first = cluster.supervised(ProcessId::Node(0)).process();
        wait_to_print(first, "scrubbing this node's parities")?;
        cluster.run(&["scrub"])?;
        let found = cluster.statuses()?.nodes.iter().map(|it| it.damaged_pages()).sum::<u64>();
        ensure!(found > 0, "no damage was reported");

        // The repaired lanes must be good enough to rebuild others from.
        (2..4).try_for_each(|node| cluster.kill_machine(node))?;
        oracle.check()
    });
}

#[test]
fn by_default_no_read_returns_a_bit_that_has_flipped() {
    with_cluster(small_plan_with_state_dirs(), |cluster, _| {
        let mut client = ClusterClient::new(&cluster.target(), TEST_TIMEOUT);
        let (slot, value) = (Slot(1), noise(1, 300));
        wait_for("a write", TEST_TIMEOUT, || {
            Ok(client.ask(slot, cmd("SET").arg(slot.key("flipped")).arg(&value))?)
        })?;
        // A parity may have the same bytes, where the other lanes have none.
        let status = await_rest(cluster)?;
        let lanes = status.stripes.iter().flat_map(|stripe| stripe.places.iter().flatten());
        let has_slot = |&(first, last): &(cluster::HashSlot, cluster::HashSlot)| {
            (first.0..=last.0).contains(&slot.0)
        };
        let owner =
            &{ lanes }.find(|lane| lane.slots.iter().any(has_slot)).context("no owner")?.address;
        let node =
            cluster.nodes().find(|&node| cluster.address(node) == *owner).context("no node")?;
        let mut flips = 0;
        for_each_file(&dir_of(cluster, node), "pages", |file| {
            let found = fs::read(file)?.windows(value.len()).position(|it| it == value);
            flips += found.iter().count();
            found.map_or(Ok(()), |at| overwrite(file, at as u64, &[value[0] ^ 1]))
        })?;
        ensure!(flips > 0, "the value was not found");

        let read = wait_for("a read", TEST_TIMEOUT, || {
            Ok(client.ask(slot, cmd("GET").arg(slot.key("flipped")))?)
        })?;
        ensure!(read == redis::Value::BulkString(value), "the flipped bit was served");
        Ok(())
    });
}

/// A command that starts one more node of `cluster` on `dir`.
fn node_on(cluster: &TestCluster, dir: &Path) -> Command {
    let controller = cluster.supervised(ProcessId::Controller(0)).advertised().to_string();
    let mut command =
        cluster.operator().command(&["node", "--listen", "0", "--controller", &controller]);
    command.args(["--host", "newcomer", "--state-dir"]).arg(dir);
    command
}

fn small_plan_with_state_dirs() -> ClusterPlan {
    ClusterPlan { keeps_lanes: true, ..small_plan() }
}

/// Restarts every node but `dead`, whose machine dies. The cluster then needs every other directory.
fn restart_all_and_lose(cluster: &mut TestCluster, dead: usize) -> Result<()> {
    kill_at_once(cluster, cluster.nodes());
    cluster.kill_machine(dead)?;
    start(cluster, cluster.nodes())
}

#[test]
fn a_directory_in_use_is_refused_and_left_alone() {
    with_cluster(small_plan_with_state_dirs(), |cluster, oracle| {
        let second = node_on(cluster, &dir_of(cluster, 0));
        oracle.during(|| expect_failure(second, "another node is using it").map(drop))?;
        restart_all_and_lose(cluster, 1)?;
        oracle.disconnect();
        oracle.churn()
    });
}

#[test]
fn a_directory_of_another_cluster_is_refused_and_left_alone() {
    with_cluster(small_plan_with_state_dirs(), |other, other_oracle| {
        with_cluster(small_plan_with_state_dirs(), |cluster, oracle| {
            kill_at_once(cluster, cluster.nodes());
            let stray = node_on(other, &dir_of(cluster, 0));
            other_oracle.during(|| expect_failure(stray, "holds lanes of cluster").map(drop))?;
            restart_all_and_lose(cluster, 1)?;
            oracle.disconnect();
            oracle.churn()
        });
        await_rest(other)?;
        other_oracle.churn()
    });
}

#[test]
fn a_directory_in_a_newer_format_is_refused_and_left_alone() {
    let set_format = |dir: &Path, format: u32| {
        let words = [format.to_le_bytes(), [!format as u8; 4]];
        for_each_file(dir, "log", |log| overwrite(log, 8, words.as_flattened()))
    };
    with_cluster(small_plan_with_state_dirs(), |cluster, oracle| {
        kill_at_once(cluster, cluster.nodes());
        let dir = dir_of(cluster, 0);
        set_format(&dir, 5)?;
        expect_failure(node_on(cluster, &dir), "start the build that wrote them")?;
        set_format(&dir, 4)?;
        restart_all_and_lose(cluster, 1)?;
        oracle.disconnect();
        oracle.churn()
    });
}

#[test]
fn the_files_are_private_and_lanes_that_were_opened_up_are_made_so_again() {
    let check = |paths: &[PathBuf], wanted: u32| {
        ensure!(!paths.is_empty(), "there is nothing to check");
        paths.iter().try_for_each(|path| {
            let mode = path.metadata()?.permissions().mode() & 0o777;
            ensure!(mode == wanted, "{} has mode {mode:o}", path.display());
            Ok(())
        })
    };
    with_cluster(small_plan_with_state_dirs(), |cluster, _| {
        let dir = dir_of(cluster, 0);
        kill_at_once(cluster, cluster.nodes());
        let files = fs::read_dir(&dir)?.map(|entry| Ok(entry?.path()));
        check(&files.collect::<Result<Vec<_>>>()?, 0o600)?;
        check(std::slice::from_ref(&dir), 0o700)?;

        let opened_up = fs::Permissions::from_mode(0o666);
        for_each_file(&dir, "pages", |file| Ok(fs::set_permissions(file, opened_up.clone())?))?;
        start(cluster, cluster.nodes())?;
        await_rest(cluster)?;
        kill_at_once(cluster, cluster.nodes());
        check(&spoil::lane_files(&dir, "pages")?, 0o600)
    });
}

/// Whether this process has a small `/dev/shm` of its own. If not, it runs the calling test again in a
/// process that has.
fn has_own_small_tmpfs() -> bool {
    const INSIDE_VAR: &str = "STRIPEWELL_TEST_HAS_OWN_TMPFS";
    if std::env::var_os(INSIDE_VAR).is_some() {
        return true;
    }
    let in_namespace = || {
        let mut command = Command::new("unshare");
        let script = r#"mount -t tmpfs -o size=192m tmpfs /dev/shm && exec "$@""#;
        command.args(["--map-root-user", "--mount", "sh", "-c", script, "sh"]);
        command
    };
    if !in_namespace().arg("true").status().is_ok_and(|it| it.success()) {
        // This goes past the test harness, which hides what a passing test prints.
        _ = writeln!(std::io::stderr(), "SKIPPED a full tmpfs: mount namespaces are not permitted");
        return false;
    }
    let test = std::thread::current().name().expect("a test's thread has its name").to_owned();
    let mut command = in_namespace();
    command.arg(std::env::current_exe().unwrap()).args(["--exact", &test]).env(INSIDE_VAR, "1");
    let output = command.output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && printed.contains("1 passed"), "{printed}");
    false
}

#[test]
fn a_full_tmpfs_refuses_growth_with_oom_and_all_is_kept_again_once_there_is_room() {
    if !has_own_small_tmpfs() {
        return;
    }
    under_workload(plan(), small_writes(), |cluster, load| {
        let mut client = ClusterClient::new(load.target(), TEST_TIMEOUT);
        let mut grow = |slot: Slot| {
            client
                .ask(slot, cmd("SET").arg(slot.key("big")).arg(noise(slot.0.into(), 256 << 10)))
                .map(drop)
        };
        let ballast = testkit::tmpfs_dir()?;
        let mut file = File::create(ballast.path().join("ballast"))?;
        while file.write_all(&[1; 4096]).is_ok() {}

        for slot in Slot::spread(32) {
            let outcome = grow(slot);
            let is_oom =
                matches!(&outcome, Err(RequestError::Refused(why)) if why.starts_with("OOM"));
            ensure!(is_oom, "a write that needs room gave {outcome:?}");
        }
        await_writes(load)?;
        load.cold_data().read_back()?;
        cluster.check_alive()?;

        drop((file, ballast));
        for slot in Slot::spread(32) {
            wait_for("room for a write", TEST_TIMEOUT, || Ok(grow(slot)?))?;
        }
        let unkept = |status: &ClusterStatus| {
            status
                .nodes
                .iter()
                .filter_map(|it| it.stats.as_ref())
                .map(|it| it.unkept_lanes)
                .sum::<u64>()
        };
        crate::returns::fresh_status(cluster)?;
        await_status(cluster, "every lane to be kept again", |status| unkept(status) == 0)?;
        kill_at_once(cluster, cluster.nodes());
        start(cluster, cluster.nodes())
    });
}

#[test]
fn a_node_with_no_directory_yet_waits_for_room_in_a_full_tmpfs_or_for_a_signal() -> Result<()> {
    const WAITS: &str = "is full, so this node waits";
    if !has_own_small_tmpfs() {
        return Ok(());
    }
    let dir = testkit::tmpfs_dir()?;
    let mut ballast = File::create(dir.path().join("ballast"))?;
    while ballast.write_all(&[1; 4096]).is_ok() {}
    let start_waiting = || -> Result<_> {
        let mut command = stripewell("node --listen 0 --controller 127.0.0.1:1 --state-dir");
        command.arg(dir.path().join("state"));
        let node = CapturedRun::start(command)?;
        node.wait_for(WAITS)?;
        Ok(node)
    };
    let mut stopped = start_waiting()?;
    stopped.process.signal(Signal::TERM);
    stopped.finish()?;

    let node = start_waiting()?;
    ballast.set_len(0)?;
    let log = node.wait_for("node started")?;
    ensure!(log.matches(WAITS).count() == 1, "{log}");
    Ok(())
}

#[test]
fn a_node_with_no_directory_yet_waits_for_an_inode() -> Result<()> {
    if !has_own_small_tmpfs() {
        return Ok(());
    }
    let dir = testkit::tmpfs_dir()?;
    mount_tmpfs(dir.path(), "mode=700,nr_inodes=1")?;
    let mut command = stripewell("node --listen 0 --controller 127.0.0.1:1 --state-dir");
    command.arg(dir.path().join("state"));
    let node = CapturedRun::start(command)?;
    node.wait_for("is full, so this node waits")?;
    mount_tmpfs(dir.path(), "remount,nr_inodes=100")?;
    node.wait_for("node started").map(drop)
}

fn mount_tmpfs(path: &Path, options: &str) -> Result<()> {
    let mut command = Command::new("mount");
    command.args(["-t", "tmpfs", "-o", options, "tmpfs"]).arg(path);
    ensure!(command.status()?.success(), "cannot mount with {options}");
    Ok(())
}

/// The inodes run out at each of a new directory's files in turn (journal/575).
#[test]
fn a_new_node_waits_whichever_of_its_files_finds_no_inode() -> Result<()> {
    if !has_own_small_tmpfs() {
        return Ok(());
    }
    for inodes in 1..100 {
        let dir = testkit::tmpfs_dir()?;
        mount_tmpfs(dir.path(), &format!("mode=700,nr_inodes={inodes}"))?;
        let mut command = stripewell("node --listen 0 --controller 127.0.0.1:1 --state-dir");
        command.arg(dir.path().join("state"));
        let node = CapturedRun::start(command)?;
        let has_started = wait_for("the node to start or to wait", TEST_TIMEOUT, || {
            let log = node.process.log();
            let has_started = log.contains("node started");
            ensure!(has_started || log.contains("so this node waits"), "{inodes} inodes:\n{log}");
            Ok(has_started)
        })?;
        if has_started {
            return Ok(());
        }
        mount_tmpfs(dir.path(), "remount,nr_inodes=100")?;
        node.wait_for("node started")?;
    }
    anyhow::bail!("the node always waits")
}

#[test]
fn a_process_with_no_inode_left_tells_the_next_that_a_scrub_is_due() -> Result<()> {
    if !has_own_small_tmpfs() {
        return Ok(());
    }
    let path = testkit::tmpfs_dir()?;
    mount_tmpfs(path.path(), "mode=700,nr_inodes=20")?;
    let open = || stripe::StateDir::open(path.path(), stripe::Geometry::MINIATURE, "boot");
    for is_due in [true, false, true] {
        let (dir, _) = open()?;
        // Another program takes each inode that is freed.
        _ = (0..).try_for_each(|n| File::create(path.path().join(format!("other{n}"))).map(drop));
        dir.set_scrub_due(is_due);
        drop(dir);
        ensure!(open()?.0.is_scrub_due() == is_due);
    }
    Ok(())
}

#[test]
fn a_new_lane_awaits_its_files_until_its_tmpfs_has_inodes_again() -> Result<()> {
    use stripe::{Contents, Epoch, HolderEntry, HolderId, Incarnation, LaneLabel, StripeConfig};
    if !has_own_small_tmpfs() {
        return Ok(());
    }
    let path = testkit::tmpfs_dir()?;
    mount_tmpfs(path.path(), "mode=700,nr_inodes=20")?;
    let open = || stripe::StateDir::open(path.path(), stripe::Geometry::MINIATURE, "boot");
    let (mut dir, _) = open()?;
    let ballast = take_inodes(path.path(), 2)?;
    ensure!(dir.free_bytes() == 0);

    let [owners, parities] = [0, 1].map(|place| {
        let id = HolderId { node: place.into(), place, incarnation: Incarnation(1) };
        vec![HolderEntry { id, contents: Contents::Whole }]
    });
    let config = StripeConfig {
        epoch: Epoch(1),
        owners,
        parities,
        incoming: None,
        provisional: Vec::new(),
        recorders: Vec::new(),
        closing: Vec::new(),
    };
    let label = LaneLabel { cluster: 1, stripe: 0, place: 0, origin: 1 };
    let mut lane = dir.create_lane(label)?.begin(0, true, &config);
    lane.tick();
    ensure!(lane.awaits_files());
    fs::remove_dir_all(ballast)?;
    lane.tick();
    ensure!(!lane.awaits_files());
    drop((lane, dir));
    ensure!(open()?.1.lanes.len() == 1);
    Ok(())
}

/// Takes all but `left` of the inodes of the tmpfs at `dir`, and returns the folder that has them.
fn take_inodes(dir: &Path, left: usize) -> Result<PathBuf> {
    let ballast = dir.join("ballast");
    fs::create_dir(&ballast)?;
    _ = (0..).try_for_each(|n| File::create(ballast.join(n.to_string())).map(drop));
    (0..left).try_for_each(|n| fs::remove_file(ballast.join(n.to_string())))?;
    Ok(ballast)
}

/// Runs `test` in a cluster whose first node has a tmpfs with few inodes, which is its state directory. Each stripe has
/// one spare host, so that node must inherit several lanes of any other.
fn with_few_inodes_at_first_node(test: impl Fn(&mut TestCluster, &Path) -> Result<()>) {
    let controller_flags = vec!["--stripes".into(), "35".into()];
    with_cluster(ClusterPlan { nodes: 7, controller_flags, ..plan() }, |cluster, oracle| {
        let (dir, address) = (dir_of(cluster, 0), cluster.address(0));
        kill_at_once(cluster, 0..1);
        mount_tmpfs(&dir, "mode=700,nr_inodes=300")?;
        start(cluster, [0])?;
        await_status(cluster, "the node to get lanes", |status| {
            member(status, &address).is_some_and(|node| node.living && node.lanes() > 0)
        })?;
        await_rest(cluster)?;
        wait_for("spare files", TEST_TIMEOUT, || Ok(dir.join("spare-104").exists()))?;

        test(cluster, &dir)?;
        kill_at_once(cluster, [0, 2, 3].into_iter());
        [2, 3].into_iter().try_for_each(|node| fs::remove_dir_all(dir_of(cluster, node)))?;
        start(cluster, 0..4)?;
        await_rest(cluster)?;
        oracle.disconnect();
        oracle.check()
    });
}

#[test]
fn a_node_inherits_lanes_after_other_programs_have_taken_every_inode() {
    if !has_own_small_tmpfs() {
        return;
    }
    with_few_inodes_at_first_node(|cluster, dir| {
        let (ballast, dead) = (take_inodes(dir, 0)?, cluster.address(1));
        cluster.kill_machine(1)?;
        await_status(cluster, "the rebuild to end", |status| {
            status.has_all_parity() && member(status, &dead).is_none_or(|node| node.lanes() == 0)
        })?;
        Ok(fs::remove_dir_all(ballast)?)
    });
}

/// If such lanes lived in the process's own memory, its restart would be a third failure (`journal/1602`).
#[test]
fn lanes_that_a_node_gets_while_its_tmpfs_has_no_inode_left_survive_its_restart() {
    if !has_own_small_tmpfs() {
        return;
    }
    with_few_inodes_at_first_node(|cluster, dir| {
        (0..105).try_for_each(|number| fs::remove_file(dir.join(format!("spare-{number}"))))?;
        // With inodes for one lane, the node does not look full.
        let ballast = take_inodes(dir, 4)?;
        cluster.kill_machine(1)?;
        // The controller may hear that the node is full before it has placed a second lane.
        await_status(cluster, "lanes with no files or no host", |status| {
            status.nodes.iter().any(|node| node.unkept_lanes() > 0)
                || status.summary.contains("No host with room")
        })?;
        fs::remove_dir_all(ballast)?;
        await_status(cluster, "the rebuild to end", ClusterStatus::has_all_parity).map(drop)
    });
}

#[test]
fn a_large_overwrite_that_a_full_tmpfs_has_no_room_to_log_stops_no_node() {
    if !has_own_small_tmpfs() {
        return;
    }
    under_load(plan(), |cluster, load| {
        let mut client = ClusterClient::new(load.target(), TEST_TIMEOUT);
        let mut overwrite = |fill: u8| {
            client
                .ask(
                    Slot(1),
                    cmd("SETRANGE").arg(Slot(1).key("big")).arg(0).arg(vec![fill; 900 << 10]),
                )
                .map(drop)
        };
        wait_for("a large value", TEST_TIMEOUT, || Ok(overwrite(1)?))?;
        let ballast = testkit::tmpfs_dir()?;
        let mut file = File::create(ballast.path().join("ballast"))?;
        // The log spills in the undo records or in the delta, depending on the room.
        for (fill, room_kib) in (2..).zip((0..4000).step_by(250)) {
            while file.write_all(&[1; 4096]).is_ok() {}
            file.set_len(file.metadata()?.len().saturating_sub(room_kib << 10))?;
            file.seek(SeekFrom::End(0))?;
            _ = overwrite(fill);
            cluster.check_alive()?;
        }
        drop((file, ballast));
        await_writes(load)
    });
}

#[cfg(debug_assertions)]
#[test]
fn a_lane_that_keeps_crashing_its_node_is_rebuilt_and_the_others_are_taken_back() {
    use crate::returns::{await_replacement, places_of, with_slow_repair};

    let env = vec![("STRIPEWELL_ENABLE_DEBUG_PANIC".into(), "1".into())];
    under_workload(ClusterPlan { env, ..plan() }, small_writes(), |cluster, load| {
        let (status, address) = (await_rest(cluster)?, cluster.address(1));
        let places = places_of(&status, &address);
        let &(stripe, place) = places.iter().find(|(_, place)| *place < 4).context("no data")?;
        let lane = status.stripes[stripe].places[place].as_ref().context("it is held")?;
        let poison = cmd("DEBUG").arg("PANIC").arg(Slot(lane.slots[0].0.0).key("poison")).clone();
        let crash = |cluster: &mut TestCluster| {
            let mut client = ClusterClient::new(load.target(), TEST_TIMEOUT);
            wait_for("the node to crash", TEST_TIMEOUT, || {
                _ = client.send_to(&address, std::slice::from_ref(&poison));
                cluster.check_alive().err().context("it runs")
            })?;
            cluster.kill(ProcessId::Node(1));
            await_replacement(cluster, 1, load)?;
            cluster.restart(ProcessId::Node(1))
        };
        with_slow_repair(cluster, |cluster| {
            crash(cluster)?;
            ensure!(places_of(&await_rest(cluster)?, &address) == places, "one crash cost a lane");

            crash(cluster)?;
            let others: Vec<_> =
                places.iter().copied().filter(|&it| it != (stripe, place)).collect();
            let status = await_status(cluster, "the other lanes to be taken back", |status| {
                places_of(status, &address) == others && status.stripes.iter().all(|it| !it.moving)
            })?;
            let heir = status.stripes[stripe].places[place].as_ref().context("it has no heir")?;
            ensure!(!heir.whole, "the lane is not being rebuilt");
            let log = log_of(cluster, 1);
            ensure!(log.matches("keeps crashing this node").count() == 1, "{log}");
            Ok(())
        })
    });
}

/// Only a read that verifies its pages can tell: they come without their checksums, or the checksum that
/// changed last is the same in the copy, since that write undid another (journal/332).
#[test]
fn old_pages_under_a_living_node_give_no_old_value() {
    put_old_files_under_reads(&["pages"]);
}

#[test]
fn old_pages_and_checksums_give_no_old_value() {
    put_old_files_under_reads(&["pages", "sums"]);
}

fn put_old_files_under_reads(extensions: &[&str]) {
    with_cluster(ClusterPlan { keeps_lanes: true, ..small_plan() }, |cluster, _| {
        let mut client = RawClient::connect(cluster.address(0))?;
        let key = client.own_key()?;
        let other = format!("{{{key}}}other");
        let mut set = |key: &str, value: &str| {
            let reply = client.call(&["SET", key, value])?;
            ensure!(reply == "OK", "{reply}");
            Ok(())
        };
        set(&key, "old")?;
        set(&other, &"a".repeat(3000))?;
        let mut copies = Vec::new();
        for extension in extensions {
            for path in spoil::lane_files(&dir_of(cluster, 0), extension)? {
                copies.push((fs::read(&path)?, path));
            }
        }
        ensure!(!copies.is_empty(), "the node has no lane");
        set(&key, "new")?;
        ["b", "a"].into_iter().try_for_each(|it| set(&other, &it.repeat(3000)))?;
        for (bytes, path) in copies {
            File::options().write(true).open(path)?.write_all_at(&bytes, 0)?;
        }
        for _ in 0..80 {
            let value = wait_for("an answer", TEST_TIMEOUT, || {
                let reply = RawClient::connect(cluster.address(0))?.call(&["GET", &key])?;
                ensure!(!reply.starts_with('-'), "{reply}");
                Ok(reply)
            })?;
            ensure!(value == "new", "a read gave {value}");
        }
        Ok(())
    });
}
