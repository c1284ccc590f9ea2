//! Rolling upgrades, of nodes that have no state directory. There is one release, which stands for
//! others by pretending to their protocol versions. Each of those has a layout of its own.

use anyhow::{Result, ensure};
use status::{ClusterStatus, Health, NodeStatus};
use testkit::program::{expect_failure, wait_to_print};
use testkit::{ClusterPlan, ProcessId, StoreKind, TestCluster};
use torture::RunningLoad;

use crate::fixture::{await_status, member};
use crate::loaded::{await_writes, under_load};
use crate::program::BINARY;

const VERSIONS: &str = "STRIPEWELL_PRETEND_VERSIONS";

#[test]
fn a_cluster_is_upgraded_twice_under_load_and_then_turns_its_first_release_away() {
    let env = vec![(VERSIONS.to_owned(), "4-4".to_owned())];
    let plan = ClusterPlan {
        nodes: 7,
        store: StoreKind::Etcd { controllers: 2 },
        env,
        ..ClusterPlan::new(BINARY)
    };
    under_load(plan, |cluster, load| {
        roll_out("4-5", cluster, load)?;
        cluster.run(&["set", "cluster-version", "5"])?;
        roll_out("5-6", cluster, load)?;
        for controller in [0, 1].map(ProcessId::Controller) {
            let log = cluster.supervised(controller).process().log();
            ensure!(!log.contains("rebuilding"), "protection dropped:\n{log}");
        }

        let controller = cluster.supervised(ProcessId::Controller(0));
        let mut old = cluster.operator().command(&["node", "--listen", "0", "--controller"]);
        old.arg(controller.advertised().to_string()).env(VERSIONS, "4-4");
        expect_failure(old, "protocol versions 5 to 6 and this end 4 to 4: upgrade the older")?;
        wait_to_print(controller.process(), "protocol versions 4 to 4").map(drop)
    });
}

fn roll_out(versions: &str, cluster: &mut TestCluster, load: &RunningLoad) -> Result<()> {
    cluster.set_env(VERSIONS, versions);
    for controller in 0..cluster.plan().controllers() {
        cluster.restart(ProcessId::Controller(controller))?;
        wait_to_print(
            cluster.supervised(ProcessId::Controller(controller)).process(),
            "loaded the map",
        )?;
        await_writes(load)?;
    }
    for node in cluster.nodes() {
        let address = cluster.address(node);
        cluster.run(&["drain", &address])?;
        cluster.kill(ProcessId::Node(node));
        cluster.run(&["drain", "--cancel", &address])?;
        cluster.restart(ProcessId::Node(node))?;
        await_status(cluster, &format!("node{node} to have its share"), |status| {
            member(status, &address).map_or(0, NodeStatus::lanes) > 0 && is_at_rest(status)
        })?;
        await_writes(load)?;
    }
    Ok(())
}

fn is_at_rest(status: &ClusterStatus) -> bool {
    status.health == Health::Protected && status.stripes.iter().all(|stripe| !stripe.moving)
}
