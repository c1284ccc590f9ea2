//! A live move that the last release has begun is ended by this build.

use anyhow::{Result, ensure};
use testkit::{ClusterPlan, SourceServers, TestCluster};

use super::{await_rest, released_plan, start_with, stop_all};
use crate::live_import::{switch, write_all};
use crate::program::BINARY;

#[test]
fn a_fence_that_the_last_release_has_raised_is_lowered_whole() -> Result<()> {
    let Some(plan) = released_plan() else { return Ok(()) };
    let mut source = SourceServers::single("redis-server", "")?;
    source.call(0, "SET old 1")?;
    let users = source.call(0, "ACL LIST")?;
    let mut cluster = TestCluster::start(ClusterPlan { nodes: 4, k: 2, m: 1, ..plan })?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    switch(&cluster, "cut-over")?;
    write_all(&cluster, "INCR old")?;

    let processes = stop_all(&mut cluster)?;
    start_with(BINARY, &mut cluster, &processes)?;
    await_rest(&mut cluster)?;
    write_all(&cluster, "INCR old")?;
    switch(&cluster, "go-back")?;
    ensure!(source.call(0, "GET old")? == "3");
    ensure!(source.call(0, "ACL LIST")? == users);
    source.restart(0)?;
    source.wait_to_hear(0, "SET key value", "OK", 1)
}
