//! Links between nodes are cut under load, and their traffic goes through other nodes.

use std::ops::Range;

use anyhow::ensure;
use testkit::raw_client::RawClient;
use testkit::{ClusterPlan, LinkMode, ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use crate::fixture::{await_response, await_status};
use crate::loaded::{await_writes, under_load};
use crate::program::BINARY;

fn cut(cluster: &TestCluster, senders: Range<usize>, receivers: Range<usize>) {
    for from in senders.map(ProcessId::Node) {
        for to in receivers.clone().map(ProcessId::Node) {
            cluster.network().set(from, to, LinkMode::Cut);
        }
    }
}

/// Waits until each of these nodes has saved a value that is several times a detour's window.
fn await_large_writes(cluster: &TestCluster, nodes: Range<usize>) -> anyhow::Result<()> {
    let value = "v".repeat(2 << 20);
    nodes.into_iter().try_for_each(|node| {
        wait_for("a large write to be saved", TEST_TIMEOUT, || {
            let mut client = RawClient::connect(cluster.address(node))?;
            let key = client.own_key()?;
            let reply = client.call(&["SET", &key, &value])?;
            ensure!(reply == "OK", "node {node} answers {reply}");
            Ok(())
        })
    })
}

/// Three hosts are more than a stripe can spare, so no replacement could mend this cut.
#[test]
fn three_hosts_that_lose_three_others_keep_saving_writes_and_the_status_names_them() {
    let plan = ClusterPlan { nodes: 9, k: 6, breakable_links: true, ..ClusterPlan::new(BINARY) };
    under_load(plan, |cluster, load| {
        let controller = ProcessId::Controller(0);
        cut(cluster, 0..3, 3..6);
        cut(cluster, 3..6, 0..2);
        await_large_writes(cluster, 0..9)?;
        let status = await_status(cluster, "the broken links to be named", |status| {
            status.broken_links.iter().any(|link| link.hosts == ["host0", "host3"])
        })?;
        ensure!(status.warnings.iter().any(|it| it.starts_with("The network is broken between")));
        await_response(
            cluster,
            controller,
            "/metrics",
            r#"stripewell_broken_links{host="host0"}"#,
        )?;

        // This is one of only three relays, and its lanes are rebuilt through the other two.
        cluster.kill_machine(8)?;
        await_large_writes(cluster, 0..8)?;
        cluster.wait_until("protected")?;
        await_writes(load)?;

        cluster.network().heal();
        await_status(cluster, "the links to go back", |status| status.broken_links.is_empty())?;
        Ok(())
    });
}
