//! An upgrade in place and its rollback, between two builds whose messages really differ.

use anyhow::{Result, ensure};
use testkit::{ClusterPlan, ProcessId, TestCluster};
use torture::RunningLoad;

use crate::loaded::{await_writes, under_workload};
use crate::program::{BINARY, installed};
use crate::returns::{await_rest, places_of, plan, small_writes, with_slow_repair};

const CONTROLLER: ProcessId = ProcessId::Controller(0);
const NODES: usize = 7;

#[test]
fn a_loaded_cluster_goes_to_the_next_release_and_back_on_the_same_directories() {
    let next = installed("debug/examples/next-release");
    under_workload(ClusterPlan { nodes: NODES, ..plan() }, small_writes(), |cluster, load| {
        let count = |cluster: &TestCluster, process, text| {
            cluster.supervised(process).process().log().matches(text).count()
        };
        with_slow_repair(cluster, |cluster| {
            cluster.set_binary(&next);
            replace(cluster, CONTROLLER)?;
            replace_nodes(cluster, load)?;
            let fields = count(cluster, CONTROLLER, "received the added field");
            ensure!(fields >= NODES, "only {fields} nodes sent the added field");
            let messages = count(cluster, ProcessId::Node(0), "received the added message");
            ensure!(messages > 0, "the added message was never sent");

            cluster.set_binary(BINARY);
            replace_nodes(cluster, load)?;
            replace(cluster, CONTROLLER)
        })
    });
}

fn replace(cluster: &mut TestCluster, process: ProcessId) -> Result<()> {
    if process != CONTROLLER {
        cluster.terminate(process)?;
    }
    cluster.restart(process)?;
    await_rest(cluster).map(drop)
}

/// Restarts each node in turn. Repair is too slow to rebuild one, so each must keep its lanes.
fn replace_nodes(cluster: &mut TestCluster, load: &RunningLoad) -> Result<()> {
    for node in cluster.nodes() {
        let address = cluster.address(node);
        let (places, taken_back) =
            (places_of(&await_rest(cluster)?, &address), cluster.lanes_taken_back());
        cluster.run(&["safe-to-stop", "--wait", "60", &address])?;
        replace(cluster, ProcessId::Node(node))?;
        ensure!(places_of(&await_rest(cluster)?, &address) == places, "node{node} has other lanes");
        let taken_back = cluster.lanes_taken_back() - taken_back;
        ensure!(taken_back >= places.len() as u64, "node{node} took only {taken_back} lanes back");
        await_writes(load)?;
    }
    Ok(())
}
