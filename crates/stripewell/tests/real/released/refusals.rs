//! Once the cluster version is raised, the last release's processes are turned away, say why, and change nothing.

use anyhow::ensure;
use testkit::program::expect_failure;
use testkit::{ClusterPlan, OperatorCli};

use super::{
    CONTROLLER, await_rest, contents_of, kill_all, raise_version, released_plan, start_with,
};
use crate::fixture::with_cluster;
use crate::program::BINARY;

const ADVICE: &str = "run a newer release";

#[test]
fn the_last_release_is_turned_away_once_the_version_is_raised() {
    let Some(plan) = released_plan() else { return };
    let released = OperatorCli { binary: plan.binary.clone(), env: Vec::new() };
    with_cluster(ClusterPlan { nodes: 3, k: 2, m: 1, ..plan }, |cluster, oracle| {
        let stopped = kill_all(cluster)?;
        start_with(BINARY, cluster, &stopped)?;
        await_rest(cluster)?;
        raise_version(cluster)?;
        oracle.disconnect();
        oracle.churn()?;

        let controller = cluster.supervised(CONTROLLER).advertised().to_string();
        let node = ["node", "--listen", "0", "--controller", &controller];
        expect_failure(released.command(&node), ADVICE)?;
        ensure!(cluster.statuses()?.nodes.len() == 3, "the release's node has joined");

        kill_all(cluster)?;
        let state_dir = cluster.state_dir(0).expect("the plan has state directories");
        let controller = ["controller", "--listen", "0", "--dir"];
        let node = [&node[..], &["--state-dir"]].concat();
        for (words, dir) in [(&node[..], state_dir), (&controller, cluster.dir().join("map"))] {
            let (before, mut command) = (contents_of(&dir), released.command(words));
            command.arg(&dir);
            expect_failure(command, "another build of Stripewell wrote")?;
            ensure!(contents_of(&dir) == before, "the release has changed {}", dir.display());
        }

        start_with(BINARY, cluster, &stopped)?;
        oracle.disconnect();
        oracle.check()
    });
}
