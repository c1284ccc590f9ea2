//! Controllers and their store may fail in any way. That may cost time, and nothing else.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use etcd_client::{AlarmAction, AlarmOptions, AlarmType};
use status::{ClusterStatus, Health};
use testkit::{ClusterPlan, LinkMode, ProcessId, StoreKind, TEST_TIMEOUT, TestCluster, wait_for};

use crate::fixture::{await_repair, await_response, await_status, lose, with_cluster};
use crate::key_oracle::KeyOracle;
use crate::program::BINARY;

const ETCD: [ProcessId; 3] = [ProcessId::Etcd(0), ProcessId::Etcd(1), ProcessId::Etcd(2)];

/// Room to lose three nodes, one after another.
fn plan(store: StoreKind) -> ClusterPlan {
    ClusterPlan { nodes: 8, k: 3, m: 2, store, ..ClusterPlan::new(BINARY) }
}

fn on_etcd(controllers: usize) -> ClusterPlan {
    plan(StoreKind::Etcd { controllers })
}

/// Waits until every node hears this many controllers.
fn await_heard(cluster: &TestCluster, controllers: usize) -> Result<()> {
    let line = format!("\nstripewell_node_controllers_heard {controllers}");
    let mut nodes = cluster.running_nodes().into_iter().map(ProcessId::Node);
    nodes.try_for_each(|node| await_response(cluster, node, "/metrics", &line).map(drop))
}

/// Waits until the control plane is known to be out, for want of controllers or of their store.
fn await_outage(cluster: &TestCluster, parts: &[ProcessId]) -> Result<()> {
    if parts != ETCD {
        return await_heard(cluster, 0);
    }
    let mut controllers = (0..cluster.plan().controllers()).map(ProcessId::Controller);
    controllers.try_for_each(|it| {
        await_response(cluster, it, "/metrics", "\nstripewell_store_up 0").map(drop)
    })
}

#[test]
fn a_controller_that_reaches_most_voters_only_through_their_peers_repairs() {
    const CONTROLLER: ProcessId = ProcessId::Controller(0);
    with_cluster(
        ClusterPlan { breakable_links: true, ..plan(StoreKind::File) },
        |cluster, oracle| {
            for node in (3..8).map(ProcessId::Node) {
                cluster.network().set(node, CONTROLLER, LinkMode::Cut);
                cluster.network().set(CONTROLLER, node, LinkMode::Cut);
            }
            lose(cluster, 2)?;
            oracle.disconnect();
            oracle.check()
        },
    );
}

#[test]
fn any_one_of_three_controllers_repairs_alone() {
    with_cluster(on_etcd(3), |cluster, oracle| {
        oracle.during(|| {
            for survivor in 0..3 {
                let others = [1, 2].map(|step| ProcessId::Controller((survivor + step) % 3));
                cluster.kill(others[0]);
                cluster.kill(ProcessId::Node(survivor));
                cluster.kill(others[1]);
                await_repair(cluster, survivor)?;
                others.into_iter().try_for_each(|other| cluster.restart(other))?;
            }
            Ok(())
        })
    });
}

#[test]
fn repair_goes_on_when_the_leader_of_etcd_freezes_or_dies() {
    with_cluster(on_etcd(2), |cluster, oracle| {
        oracle.during(|| {
            let leader = cluster.etcd_leader().expect("a cluster has just formed on it");
            cluster.pause(leader);
            lose(cluster, 0)?;
            await_heard(cluster, 2)?;
            let next = cluster.etcd_leader().expect("the map has just changed");
            cluster.resume(leader);
            cluster.kill(next);
            lose(cluster, 1).map(drop)
        })
    });
}

/// While `parts` are down no request fails, and a death is repaired once they are back.
fn outage(cluster: &mut TestCluster, oracle: &mut KeyOracle, parts: &[ProcessId]) -> Result<()> {
    oracle.during(|| {
        parts.iter().for_each(|&part| cluster.kill(part));
        await_outage(cluster, parts)
    })?;
    ensure!(oracle.failures == 0, "{} requests failed", oracle.failures);
    cluster.kill(ProcessId::Node(0));
    oracle.during(|| {
        parts.iter().try_for_each(|&part| cluster.restart(part))?;
        await_repair(cluster, 0)?;
        await_heard(cluster, cluster.plan().controllers())
    })
}

#[test]
fn a_node_that_restarts_while_every_controller_is_down_takes_its_lanes_back() {
    const CONTROLLER: ProcessId = ProcessId::Controller(0);
    with_cluster(ClusterPlan { keeps_lanes: true, ..plan(StoreKind::File) }, |cluster, oracle| {
        cluster.kill(CONTROLLER);
        await_heard(cluster, 0)?;
        for node in [0, 1, 0] {
            cluster.restart(ProcessId::Node(node))?;
            oracle.disconnect();
            oracle.check()?;
            oracle.rewrite()?;
        }
        oracle.during(|| {
            cluster.restart(CONTROLLER)?;
            cluster.wait_until("protected")
        })
    });
}

#[test]
fn clients_are_served_while_every_controller_is_down() {
    with_cluster(on_etcd(2), |cluster, oracle| {
        outage(cluster, oracle, &[0, 1].map(ProcessId::Controller))
    });
}

#[test]
fn clients_are_served_while_all_of_etcd_is_down() {
    with_cluster(on_etcd(2), |cluster, oracle| outage(cluster, oracle, &ETCD));
}

#[test]
fn clients_are_served_while_the_only_controller_is_down() {
    with_cluster(plan(StoreKind::File), |cluster, oracle| {
        outage(cluster, oracle, &[ProcessId::Controller(0)])
    });
}

/// While the store is only `broken` for writes, and no failover has needed it, everything says so.
fn unwritable_store(plan: ClusterPlan, set_broken: fn(&TestCluster, bool) -> Result<()>) {
    const COMPLAINT: &str = "the store cannot be written";
    let controller = ProcessId::Controller(0);
    with_cluster(plan, |cluster, _| {
        await_response(cluster, controller, "/metrics", "\nstripewell_store_up 1")?;
        set_broken(cluster, true)?;
        await_response(cluster, controller, "/metrics", "\nstripewell_store_up 0")?;
        await_response(cluster, controller, "/view.json", COMPLAINT)?;
        await_status(cluster, "a complaint", |status| {
            status.suspended_reason.as_ref().is_some_and(|reason| reason.contains(COMPLAINT))
        })?;
        set_broken(cluster, false)?;
        await_response(cluster, controller, "/metrics", "\nstripewell_store_up 1")?;
        lose(cluster, 0).map(drop)
    });
}

#[test]
fn a_directory_that_is_gone_shows_as_down_before_a_failover_needs_it() {
    unwritable_store(plan(StoreKind::File), |cluster, is_broken| {
        let [here, away] = ["map", "elsewhere"].map(|name| cluster.dir().join(name));
        Ok(if is_broken { fs::rename(here, away) } else { fs::rename(away, here) }?)
    });
}

#[test]
fn an_etcd_that_is_out_of_space_shows_as_down_before_a_failover_needs_it() {
    unwritable_store(on_etcd(1), |cluster, is_broken| {
        let action = if is_broken { AlarmAction::Activate } else { AlarmAction::Deactivate };
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let address = cluster.supervised(ETCD[0]).client.to_string();
            let mut etcd = etcd_client::Client::connect([address], None).await?;
            let mut options = AlarmOptions::new();
            options.with_member(etcd.member_list().await?.members()[0].id());
            etcd.alarm(action, AlarmType::Nospace, Some(options)).await?;
            Ok(())
        })
    });
}

fn members(status: &ClusterStatus) -> Vec<&str> {
    status.nodes.iter().filter(|node| node.lanes() > 0).map(|node| &*node.id).collect()
}

#[test]
fn a_controller_that_wakes_from_a_pause_replaces_nobody() {
    with_cluster(on_etcd(2), |cluster, oracle| {
        oracle.during(|| {
            cluster.pause(ProcessId::Controller(0));
            let before = lose(cluster, 0)?;
            cluster.kill(ProcessId::Controller(1));
            await_heard(cluster, 0)?;
            cluster.resume(ProcessId::Controller(0));
            await_heard(cluster, 1)?;
            let after = await_repair(cluster, 0)?;
            ensure!(after.version >= before.version && members(&after) == members(&before));
            lose(cluster, 1).map(drop)
        })
    });
}

/// Stops the store, does something to each of its directories, and starts it again. With etcd, the
/// controllers run on throughout.
fn tamper(cluster: &mut TestCluster, act: impl Fn(&Path) -> Result<()>) -> Result<()> {
    let (parts, dirs): (&[ProcessId], &[&str]) = match cluster.plan().store {
        StoreKind::File => (&[ProcessId::Controller(0)], &["map"]),
        StoreKind::Etcd { .. } => (&ETCD, &["etcd0", "etcd1", "etcd2"]),
    };
    parts.iter().for_each(|&part| cluster.kill(part));
    dirs.iter().try_for_each(|dir| act(&cluster.dir().join(dir)))?;
    parts.iter().try_for_each(|&part| cluster.restart(part))
}

fn back_up(dir: &Path) -> Result<()> {
    ensure!(
        Command::new("cp").arg("-a").arg(dir).arg(dir.with_extension("old")).status()?.success()
    );
    Ok(())
}

fn empty(dir: &Path) -> Result<()> {
    Ok(fs::remove_dir_all(dir)?)
}

fn restore(dir: &Path) -> Result<()> {
    empty(dir)?;
    Ok(fs::rename(dir.with_extension("old"), dir)?)
}

fn forgetful_store(plan: ClusterPlan) {
    with_cluster(plan, |cluster, oracle| {
        oracle.during(|| {
            tamper(cluster, back_up)?;
            let mut before = lose(cluster, 0)?;
            for (node, forget) in [(1, restore as fn(&Path) -> _), (2, empty)] {
                tamper(cluster, forget)?;
                let after = await_status(cluster, "the nodes' map to be taken back", |status| {
                    status.version >= before.version && status.health == Health::Protected
                })?;
                ensure!(after.cluster == before.cluster && members(&after) == members(&before));
                before = lose(cluster, node)?;
            }
            Ok(())
        })
    });
}

#[test]
fn a_directory_that_is_restored_or_emptied_takes_no_node_backwards() {
    forgetful_store(plan(StoreKind::File));
}

#[test]
fn an_etcd_that_is_restored_or_emptied_takes_no_node_backwards() {
    forgetful_store(on_etcd(2));
}

/// Four of five nodes. Their old state directories are a majority of the old store's map, and know of no later one.
const LOST: [ProcessId; 4] =
    [ProcessId::Node(0), ProcessId::Node(1), ProcessId::Node(2), ProcessId::Node(3)];
const CONTROLLER: ProcessId = ProcessId::Controller(0);

fn start_lost_nodes(cluster: &mut TestCluster) -> Result<()> {
    LOST.iter().try_for_each(|&node| cluster.restart(node))
}

/// Hides the directories of the [`LOST`] nodes while `accept` runs, which finds those nodes and the controller
/// stopped. Then stops all nodes and the controller, and puts the directories and the store back as they were.
fn undo_a_loss(
    cluster: &mut TestCluster,
    accept: impl FnOnce(&mut TestCluster) -> Result<()>,
) -> Result<()> {
    let dirs = Vec::from_iter((0..LOST.len()).filter_map(|node| cluster.state_dir(node)));
    cluster.kill(CONTROLLER);
    cluster.kill_at_once(&LOST);
    tamper(cluster, back_up)?;
    dirs.iter().try_for_each(|dir| fs::rename(dir, dir.with_extension("old")))?;
    accept(cluster)?;

    cluster.kill(CONTROLLER);
    cluster.kill_at_once(&Vec::from_iter(cluster.nodes().map(ProcessId::Node)));
    tamper(cluster, restore)?;
    dirs.iter().try_for_each(|dir| restore(dir))
}

fn remove_records(cluster: &TestCluster, extensions: &[&str]) -> Result<()> {
    for entry in fs::read_dir(cluster.dir().join("stripewell"))? {
        let path = entry?.path();
        if extensions.iter().any(|it| path.extension() == Some(it.as_ref())) {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

fn is_suspended(status: &status::ClusterStatus) -> bool {
    status
        .suspended_reason
        .as_ref()
        .is_some_and(|it| it.contains("neither the store nor the nodes"))
}

/// Those nodes took no part in the vote that accepted the loss (`journal/1601`).
#[test]
fn a_host_remembers_a_loss_that_was_accepted_before_its_node_was_started() -> Result<()> {
    let mut cluster =
        TestCluster::start(ClusterPlan { nodes: 5, keeps_lanes: true, ..on_etcd(1) })?;
    undo_a_loss(&mut cluster, |cluster| {
        cluster.restart(CONTROLLER)?;
        let others = LOST.iter().map(|_| cluster.add_node(&[])).collect::<Result<Vec<_>>>()?;
        wait_for("the loss to be accepted", TEST_TIMEOUT, || {
            cluster.run(&["accept-loss"]).ok();
            let words = "accept-loss --yes --unverified-keys drop --silent-nodes-are-stopped";
            cluster.run(&Vec::from_iter(words.split(' ')))?;
            cluster.check_health("protected")
        })?;
        // The nodes that have voted stand for other machines, whose records the lost hosts never see.
        remove_records(cluster, &["loss"])?;
        start_lost_nodes(cluster)?;
        await_status(cluster, "the empty nodes to join", |status| {
            let with_lanes = status.nodes.iter().filter(|node| node.living && node.lanes() > 0);
            with_lanes.count() > others.len() + 1
        })
        .map(drop)
    })?;
    remove_records(&cluster, &["members"])?;
    start_lost_nodes(&mut cluster)?;
    cluster.restart(CONTROLLER)?;
    let status = await_status(&cluster, "the old directories to be turned down", is_suspended)?;
    ensure!(status.summary.contains("Start the nodes that ran last"), "{}", status.summary);
    let listing = format!("{:?}", cluster.run(&["accept-loss"]));
    ensure!(!listing.contains("restart these nodes"), "{listing}");
    Ok(())
}

#[test]
fn a_controller_on_etcd_remembers_an_accepted_loss_with_no_flag() -> Result<()> {
    /// It is down while the loss is accepted, so it can learn of that only from the other's record.
    const ABSENTEE: ProcessId = ProcessId::Controller(1);
    let mut cluster =
        TestCluster::start(ClusterPlan { nodes: 5, keeps_lanes: true, ..on_etcd(2) })?;
    cluster.kill(ABSENTEE);
    let start = |cluster: &mut TestCluster| {
        start_lost_nodes(cluster)?;
        cluster.restart(CONTROLLER)
    };
    undo_a_loss(&mut cluster, |cluster| {
        start(cluster)?;
        wait_for("the loss to be accepted", TEST_TIMEOUT, || {
            // The list grows as the controller hears the nodes. Listing exits with an error, since it changes nothing.
            cluster.run(&["accept-loss"]).ok();
            cluster.run(&["accept-loss", "--yes", "--unverified-keys", "drop"])?;
            // Until the controller has heard the empty nodes, it knows of no loss.
            cluster.check_health("protected").map(drop)
        })
    })?;
    start(&mut cluster)?;
    await_status(&cluster, "the old directories to be turned down", is_suspended)?;

    cluster.kill(CONTROLLER);
    cluster.restart(ABSENTEE)?;
    await_status(&cluster, "the other controller to turn them down", is_suspended)?;

    // With no controller's record, the nodes' hosts still have theirs. Without those, the cluster goes back.
    let restart_without = |cluster: &mut TestCluster, extensions: &[&str]| {
        cluster.kill_at_once(&[&LOST[..], &[CONTROLLER, ABSENTEE]].concat());
        remove_records(cluster, extensions)?;
        start(cluster)
    };
    restart_without(&mut cluster, &["members"])?;
    await_status(&cluster, "the hosts' records to turn them down", is_suspended)?;
    restart_without(&mut cluster, &["members", "loss"])?;
    let have_joined = |it: &status::ClusterStatus| it.nodes.iter().any(|node| node.living);
    await_status(&cluster, "the old directories to join", have_joined).map(drop)
}
