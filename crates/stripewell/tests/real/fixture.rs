//! A cluster with keys in it, seen as its operator sees it.

use std::io::Write;
use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use status::{ClusterStatus, Health, NodeStatus};
use testkit::{ClusterPlan, ProcessId, TEST_TIMEOUT, TestCluster, raw_client, wait_for};

use crate::key_oracle::KeyOracle;

/// Runs a scenario on a new cluster. If it fails, the logs are shown.
pub fn with_cluster(
    plan: ClusterPlan,
    scene: impl FnOnce(&mut TestCluster, &mut KeyOracle) -> Result<()>,
) {
    let mut cluster = TestCluster::start(plan).unwrap();
    let mut oracle = KeyOracle::fill(&cluster).unwrap();
    let outcome = scene(&mut cluster, &mut oracle);
    cluster.check_alive().and(outcome).unwrap();
}

/// Waits until a controller, and not merely a node, gives a status that is as `wanted`.
pub fn await_status(
    cluster: &TestCluster,
    what: &str,
    wanted: impl Fn(&ClusterStatus) -> bool,
) -> Result<ClusterStatus> {
    wait_for(what, TEST_TIMEOUT, || {
        let json = cluster.status()?;
        ensure!(json["controller"].is_string(), "no controller answers");
        let status: ClusterStatus = serde_json::from_value(json)?;
        ensure!(
            wanted(&status),
            "it is {}: {} {:?}",
            status.health,
            status.summary,
            status.suspended_reason
        );
        Ok(status)
    })
}

/// A value that takes its whole length in memory, since it does not compress.
pub fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut value = vec![0; length];
    fastrand::Rng::with_seed(seed).fill(&mut value);
    value
}

pub fn member<'a>(status: &'a ClusterStatus, address: &str) -> Option<&'a NodeStatus> {
    status.nodes.iter().find(|node| node.address == address)
}

/// Waits until the cluster is protected without this node.
pub fn await_repair(cluster: &TestCluster, node: usize) -> Result<ClusterStatus> {
    await_status(cluster, &format!("the lanes of node{node} to be rebuilt"), |status| {
        let lanes = member(status, &cluster.address(node)).map_or(0, NodeStatus::lanes);
        status.health == Health::Protected && lanes == 0
    })
}

pub fn lose(cluster: &mut TestCluster, node: usize) -> Result<ClusterStatus> {
    cluster.kill(ProcessId::Node(node));
    await_repair(cluster, node)
}

/// The whole response to a GET of `path`.
pub fn fetch(cluster: &TestCluster, part: ProcessId, path: &str) -> Result<String> {
    fetch_from(cluster.supervised(part).http.address(), path)
}

pub fn fetch_from(address: SocketAddr, path: &str) -> Result<String> {
    let mut socket = raw_client::connect(address)?;
    socket.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes())?;
    Ok(String::from_utf8(raw_client::read_until_closed(socket)?)?)
}

pub fn await_response(
    cluster: &TestCluster,
    part: ProcessId,
    path: &str,
    text: &str,
) -> Result<String> {
    wait_for(&format!("{path} of {part} to have `{text}`"), TEST_TIMEOUT, || {
        let response = fetch(cluster, part, path)?;
        response.contains(text).then(|| response.clone()).context(response)
    })
}
