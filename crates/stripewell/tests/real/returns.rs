//! Nodes that come back from a pause or a restart take their lanes up again, under load from a stock
//! client whose every answer is checked.

use std::time::Duration;

use anyhow::{Result, ensure};
use redis::cmd;
use status::{ClusterStatus, Health, LaneStatus};
use testkit::{ClusterClient, ClusterPlan, ProcessId, Slot, TEST_TIMEOUT, TestCluster, wait_for};
use torture::{KeyKind, RunningLoad, Workload};

use crate::fixture::{await_status, noise, with_cluster};
use crate::loaded::{await_writes, under_load, under_workload, usual_workload};
use crate::program::BINARY;

/// At this rate a node's share of [`small_writes`] takes a minute to rebuild, as a real node's would.
const SLOW_REPAIR_BYTES_PER_S: u64 = 128 << 10;

/// Much data and small writes.
pub fn small_writes() -> Workload {
    Workload { kinds: vec![KeyKind::Counter], cold_data_bytes: 64 << 20, ..usual_workload() }
}

/// Eight nodes with state directories, and few enough lanes that each has some size.
pub fn plan() -> ClusterPlan {
    let controller_flags = vec!["--stripes".into(), "16".into()];
    ClusterPlan { keeps_lanes: true, controller_flags, ..ClusterPlan::new(BINARY) }
}

/// Waits until the cluster is protected by the processes that run now, and no lane is moving.
pub fn await_rest(cluster: &mut TestCluster) -> Result<ClusterStatus> {
    cluster.wait_until("protected")?;
    await_status(cluster, "the cluster to be at rest", |status| {
        status.health == Health::Protected && status.stripes.iter().all(|stripe| !stripe.moving)
    })
}

/// Kills nodes at one moment.
pub fn kill_at_once(cluster: &mut TestCluster, nodes: impl Iterator<Item = usize>) {
    cluster.kill_at_once(&Vec::from_iter(nodes.map(ProcessId::Node)));
}

pub fn start(cluster: &mut TestCluster, nodes: impl IntoIterator<Item = usize>) -> Result<()> {
    nodes.into_iter().try_for_each(|node| cluster.restart(ProcessId::Node(node)))
}

pub fn slow_repair_down(cluster: &mut TestCluster) -> Result<()> {
    cluster.run(&["set", "repair-rate", &SLOW_REPAIR_BYTES_PER_S.to_string()]).map(drop)
}

/// Runs `scene` with rebuilds slowed so far that only a return can restore protection soon.
pub fn with_slow_repair<T>(
    cluster: &mut TestCluster,
    scene: impl FnOnce(&mut TestCluster) -> Result<T>,
) -> Result<T> {
    let usual = cluster.statuses()?.repair_rate();
    slow_repair_down(cluster)?;
    let outcome = scene(cluster)?;
    cluster.run(&["set", "repair-rate", &usual.to_string()])?;
    Ok(outcome)
}

/// The bytes that the living nodes have rebuilt, by reports that are newer than this call.
pub fn rebuilt_bytes(cluster: &TestCluster) -> Result<u64> {
    let sum = |status: &ClusterStatus| {
        status.nodes.iter().filter_map(|it| it.stats.as_ref()).map(|it| it.repair_done_bytes).sum()
    };
    Ok(sum(&fresh_status(cluster)?))
}

/// A status in which every living node's statistics were sent after this call.
pub fn fresh_status(cluster: &TestCluster) -> Result<ClusterStatus> {
    let before = await_status(cluster, "a status", |_| true)?;
    await_status(cluster, "every node to report again", |status| {
        status.nodes.iter().filter(|node| node.living).all(|node| {
            let earlier = before.nodes.iter().find(|it| it.id == node.id);
            let earlier_s = earlier.and_then(|it| Some(it.stats.as_ref()?.uptime_s));
            node.stats.as_ref().is_some_and(|it| it.uptime_s > earlier_s.unwrap_or(0) + 1)
        })
    })
}

/// The stripes and places that a node holds whole.
pub fn places_of(status: &ClusterStatus, address: &str) -> Vec<(usize, usize)> {
    let is_held = |lane: &LaneStatus| lane.address == address && lane.whole;
    let mut places = Vec::new();
    for (stripe, it) in status.stripes.iter().enumerate() {
        let held = (0..it.places.len()).filter(|&at| it.places[at].as_ref().is_some_and(is_held));
        places.extend(held.map(|place| (stripe, place)));
    }
    places
}

/// Waits until all of a node's lanes have been given to others, and writes have gone on without it.
pub fn await_replacement(cluster: &TestCluster, node: usize, load: &RunningLoad) -> Result<()> {
    await_status(cluster, &format!("node{node} to be replaced"), |status| {
        places_of(status, &cluster.address(node)).is_empty()
    })?;
    await_writes(load)
}

/// Has node 1 go away until it is replaced. It must then take lanes back. That it takes all of them,
/// before much is rebuilt, is a race, which the simulator's tests of returns judge.
fn takes_its_lanes_back(
    plan: ClusterPlan,
    leave: fn(&mut TestCluster, ProcessId),
    come_back: fn(&mut TestCluster, ProcessId) -> Result<()>,
) {
    let has_spare_host = plan.nodes > plan.k + plan.m;
    under_workload(plan, small_writes(), |cluster, load| {
        with_slow_repair(cluster, |cluster| {
            leave(cluster, ProcessId::Node(1));
            await_status(cluster, "the node to be replaced", |status| {
                places_of(status, &cluster.address(1)).is_empty()
            })?;
            if has_spare_host {
                await_writes(load)?;
            }
            come_back(cluster, ProcessId::Node(1))?;
            cluster.watch("lanes to be taken back", TEST_TIMEOUT, |cluster| {
                ensure!(cluster.lanes_taken_back() > 0, "none has been");
                Ok(())
            })
        })?;
        await_rest(cluster).map(drop)
    });
}

pub fn resume(cluster: &mut TestCluster, node: ProcessId) -> Result<()> {
    cluster.resume(node);
    Ok(())
}

#[test]
fn a_paused_node_takes_its_lanes_back() {
    takes_its_lanes_back(ClusterPlan { keeps_lanes: false, ..plan() }, TestCluster::pause, resume);
}

#[test]
fn a_paused_node_takes_its_lanes_back_where_there_is_no_spare_host() {
    let plan = ClusterPlan { nodes: 6, keeps_lanes: false, ..plan() };
    takes_its_lanes_back(plan, TestCluster::pause, resume);
}

#[cfg(debug_assertions)]
#[test]
fn a_healthy_node_that_is_replaced_by_mistake_takes_its_lanes_back() {
    let suspect = |cluster: &mut TestCluster, node| cluster.suspect(&[node]).unwrap();
    takes_its_lanes_back(plan(), suspect, |cluster, _| cluster.suspect(&[]));
}

#[test]
fn a_node_that_is_killed_and_restarted_takes_its_lanes_back() {
    takes_its_lanes_back(plan(), TestCluster::kill, TestCluster::restart);
}

#[test]
fn a_node_that_is_killed_and_restarted_takes_its_lanes_back_where_there_is_no_spare_host() {
    takes_its_lanes_back(
        ClusterPlan { nodes: 6, ..plan() },
        TestCluster::kill,
        TestCluster::restart,
    );
}

#[test]
fn a_paused_node_takes_its_lanes_back_however_many_writes_it_has_missed() {
    const MEMORY_BYTES: usize = 64 << 20;
    const WRITTEN_BYTES_PER_LANE: usize = MEMORY_BYTES / 32;
    const VALUE_BYTES: usize = 32 << 10;

    let node_flags = vec!["--memory".into(), "64MiB".into()];
    let plan = ClusterPlan { keeps_lanes: false, node_flags, ..plan() };
    under_workload(plan, small_writes(), |cluster, load| {
        let held = places_of(&fresh_status(cluster)?, &cluster.address(1));
        let lanes = cluster.statuses()?.stripes.into_iter().flat_map(|it| it.places).flatten();
        let slots: Vec<Slot> = lanes.filter_map(|lane| Some(lane.slots.first()?.0)).collect();
        let mut client = ClusterClient::new(load.target(), Duration::from_secs(2));
        let mut overwrite_in_every_lane = |fill: u8| {
            slots.iter().try_for_each(|&slot| {
                let value = noise(u64::from(slot.0) << 8 | u64::from(fill), VALUE_BYTES);
                let write = cmd("SET").arg(slot.key("big")).arg(value).clone();
                wait_for("a write", TEST_TIMEOUT, || Ok(client.ask(slot, &write).map(drop)?))
            })
        };
        overwrite_in_every_lane(0)?;

        with_slow_repair(cluster, |cluster| {
            // No rebuild may end first, however long the writes take.
            cluster.run(&["set", "repair-rate", "1KiB"])?;
            cluster.pause(ProcessId::Node(1));
            await_replacement(cluster, 1, load)?;
            (1..=(WRITTEN_BYTES_PER_LANE / VALUE_BYTES) as u8)
                .try_for_each(&mut overwrite_in_every_lane)?;
            for stats in fresh_status(cluster)?.nodes.iter().filter_map(|it| it.stats.as_ref()) {
                let kept = stats.memory.buffers;
                ensure!(
                    kept < 4 * WRITTEN_BYTES_PER_LANE as u64,
                    "a node has {kept} bytes of buffers"
                );
            }
            cluster.resume(ProcessId::Node(1));
            await_rest(cluster)?;
            let taken_back = cluster.lanes_taken_back() as usize;
            ensure!(taken_back >= held.len(), "only {taken_back} were taken back");
            Ok(())
        })
    });
}

#[test]
fn nothing_is_lost_when_every_node_is_killed_and_restarted() {
    under_load(plan(), |cluster, load| {
        for round in 1..=2 {
            let mut processes: Vec<_> = cluster.nodes().map(ProcessId::Node).collect();
            processes.extend((round == 2).then_some(ProcessId::Controller(0)));
            cluster.kill_at_once(&processes);
            processes.iter().try_for_each(|&process| cluster.restart(process))?;
            await_rest(cluster)?;
            await_writes(load)?;

            let resumed = cluster.lanes_taken_back();
            ensure!(resumed >= round * 16 * 4, "only {resumed} lanes resumed");
        }
        Ok(())
    });
}

/// That is how the pods of Kubernetes return. Their old addresses refuse nothing, so no death is proven.
#[test]
fn nodes_that_all_return_at_new_addresses_resume_their_lanes() {
    with_cluster(plan(), |cluster, oracle| {
        kill_at_once(cluster, cluster.nodes());
        let mut silent_ports = Vec::new();
        for node in cluster.nodes() {
            for port in cluster.change_ports(ProcessId::Node(node))? {
                let bind = || Ok(std::net::TcpListener::bind(port.address())?);
                silent_ports.push((wait_for("a port to close", TEST_TIMEOUT, bind)?, port));
            }
        }
        cluster.kill_at_once(&[ProcessId::Controller(0)]);
        cluster.restart(ProcessId::Controller(0))?;
        start(cluster, cluster.nodes())?;
        await_status(cluster, "the old processes to be missed", |status| {
            status.nodes.iter().filter(|it| it.living).count() == plan().nodes
        })?;
        await_rest(cluster)?;
        ensure!(rebuilt_bytes(cluster)? == 0, "lanes were rebuilt or moved");
        oracle.move_to(cluster);
        oracle.churn()
    });
}

#[test]
fn nothing_is_lost_when_every_node_is_killed_and_m_machines_stay_dead() {
    under_load(plan(), |cluster, load| {
        kill_at_once(cluster, cluster.nodes());
        (0..2).try_for_each(|node| cluster.kill_machine(node))?;
        start(cluster, 2..8)?;
        await_rest(cluster)?;
        await_writes(load)?;
        ensure!(cluster.lanes_taken_back() >= 16 * 4, "too few lanes resumed");
        ensure!(rebuilt_bytes(cluster)? > 0, "the dead machines' lanes were not rebuilt");
        Ok(())
    });
}

#[test]
fn with_no_spare_host_the_last_writes_to_a_dead_machine_are_read_while_it_is_still_awaited() {
    with_cluster(ClusterPlan { nodes: 6, ..plan() }, |cluster, _| {
        let lanes = cluster.statuses()?.stripes.into_iter().flat_map(|it| it.places).flatten();
        let own = lanes.filter(|lane| lane.address == cluster.address(1));
        let slots = Vec::from_iter(own.filter_map(|lane| Some(lane.slots.first()?.0)));
        let mut client = ClusterClient::new(&cluster.target(), Duration::from_secs(2));
        for &slot in &slots {
            wait_for("a write", TEST_TIMEOUT, || {
                Ok(client.ask(slot, cmd("SET").arg(slot.key("last")).arg(1))?)
            })?;
        }
        cluster.kill_machine(1)?;
        for &slot in &slots {
            wait_for("a read", TEST_TIMEOUT, || {
                Ok(client.ask(slot, cmd("GET").arg(slot.key("last")))?)
            })?;
        }
        let status = await_status(cluster, "a status", |_| true)?;
        ensure!(status.nodes.iter().any(|node| node.layers > 0), "it has been given up");
        Ok(())
    });
}
