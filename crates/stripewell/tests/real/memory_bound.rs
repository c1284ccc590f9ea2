//! Nodes with no `--memory` keep to the promised bound, whatever fills their queues.

use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::net::sockopt::set_socket_recv_buffer_size;
use testkit::program::CapturedRun;
use testkit::raw_client::RawClient;
use testkit::{ClusterPlan, ProcessId, S3Server, TEST_TIMEOUT, TestCluster, wait_for};

use crate::fixture::await_status;
use crate::program::{BINARY, small_plan, stripewell};

const MIB: u64 = 1 << 20;

/// The bound of a node with little data, by docs/promises.md.
pub fn promised_bytes(lane_bytes: u64, clients: u64) -> u64 {
    lane_bytes + lane_bytes / 50 + 40 * MIB + clients * (32 << 10)
}

pub fn check_peak(cluster: &TestCluster, node: usize, bound_bytes: u64) -> Result<()> {
    let peak_bytes = cluster.supervised(ProcessId::Node(node)).process().peak_resident_bytes()?;
    println!("node{node} took {peak_bytes} of {bound_bytes} bytes");
    ensure!(peak_bytes <= bound_bytes, "node{node} took {peak_bytes} bytes, over {bound_bytes}");
    Ok(())
}

fn start_bench(cluster: &TestCluster, flags: &str) -> Result<CapturedRun> {
    let at = cluster.address(0);
    CapturedRun::start(stripewell(&format!("bench --at {at} --timeout 60s --threads 2 {flags}")))
}

fn bench(cluster: &TestCluster, flags: &str) -> Result<()> {
    let mut run = start_bench(cluster, flags)?;
    ensure!(run.finish()?.success(), "{}", run.process.log());
    Ok(())
}

/// Clients of node 0 that have each asked for a value many times, and have read nothing.
fn deaf_clients(
    cluster: &TestCluster,
    count: usize,
    value: &str,
    (command, keys): (&str, usize),
    requests: usize,
) -> Result<Vec<RawClient>> {
    let mut writer = RawClient::connect(cluster.address(0))?;
    let key = writer.own_key()?;
    ensure!(writer.call(&["SET", &key, value])? == "OK");
    deaf_clients_at(
        &cluster.address(0),
        count,
        &[vec![command], vec![&key; keys]].concat(),
        requests,
    )
}

/// Clients that have each sent the same request many times, and have read nothing.
pub fn deaf_clients_at(
    address: &str,
    count: usize,
    words: &[&str],
    requests: usize,
) -> Result<Vec<RawClient>> {
    let ask = |_| {
        let mut client = RawClient::connect(address)?;
        // Otherwise the kernel may take tens of megabytes off the node's hands.
        set_socket_recv_buffer_size(&client.stream, 256 << 10)?;
        client.send(words, requests)?;
        Ok(client)
    };
    (0..count).map(ask).collect()
}

#[test]
fn unread_replies_stay_within_the_bound_and_none_is_lost() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let value = "x".repeat(4000);
    let mut clients = deaf_clients(&cluster, 200, &value, ("GET", 1), 2000)?;
    let status = await_status(&cluster, "the clients to be counted", |it| {
        it.nodes.iter().flat_map(|it| &it.stats).any(|it| it.clients >= 200)
    })?;
    ensure!(status.memory.resident <= status.memory.bound, "{:?}", status.memory);
    ensure!(status.memory.bound <= 4 * promised_bytes(MIB, 51), "{:?}", status.memory);
    let read_all = |client: &mut RawClient| {
        (0..2000).try_for_each(|_| client.reply().map(|reply| assert!(reply == value)))
    };
    read_all(&mut clients[0])?;
    // The rest read together, since TCP's wait before it sends to a deaf client again keeps doubling.
    std::thread::scope(|scope| {
        let readers =
            Vec::from_iter(clients[1..].iter_mut().map(|it| scope.spawn(|| read_all(it))));
        readers.into_iter().try_for_each(|it| it.join().expect("every reply is right"))
    })?;
    check_peak(&cluster, 0, promised_bytes(MIB, 200))
}

#[test]
fn clients_that_stall_with_large_replies_are_closed_until_the_rest_fit() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    // A socket takes up to 4 MiB of each reply, and the rest must be too much for the node.
    let _clients = deaf_clients(&cluster, 12, &"x".repeat(MIB as usize), ("MGET", 10), 4)?;
    let node = cluster.supervised(ProcessId::Node(0)).process();
    testkit::program::wait_to_print(node, "closed a client that has stalled")?;
    wait_for("the node to be within its bound", TEST_TIMEOUT, || {
        let bytes = cluster.resident_bytes(0)?;
        ensure!(bytes <= promised_bytes(2 * MIB, 12), "it takes {bytes} bytes");
        Ok(())
    })
}

#[test]
fn a_pipeline_of_megabytes_that_is_sent_before_any_reply_is_read_is_answered() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let (mut client, word) = (RawClient::connect(cluster.address(0))?, "x".repeat(1000));
    client.stream.set_write_timeout(Some(TEST_TIMEOUT))?;
    client.send(&["ECHO", &word], 8000)?;
    (0..8000).try_for_each(|_| client.reply().map(|reply| assert!(reply == word)))
}

#[test]
fn tracked_keys_stay_within_the_bound() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let (tag, padding) = (client.own_key()?, "x".repeat(900));
    client.require(&["HELLO", "3"])?;
    ensure!(client.call(&["CLIENT", "TRACKING", "ON"])? == "OK");
    for batch in 0..600 {
        let keys = Vec::from_iter((0..100).map(|key| format!("{{{tag}}}{batch}:{key}{padding}")));
        let words = ["EXISTS"].into_iter().chain(keys.iter().map(String::as_str));
        client.send(&Vec::from_iter(words), 1)?;
        while client.exchange(b"")?.starts_with(b">") {}
    }
    check_peak(&cluster, 0, promised_bytes(0, 2))
}

#[test]
fn an_overload_of_writes_stays_within_the_bound() -> Result<()> {
    let cluster = TestCluster::start(ClusterPlan::new(BINARY))?;
    let values = "--keys 20000 --min-bytes 4000 --max-bytes 4000 --zipf 0";
    let flood = "--read-share 0 --duration 6s --connections 128 --pipeline 64";
    bench(&cluster, &format!("{values} {flood}"))?;
    // The lanes take 16 MiB a node on average.
    cluster.nodes().try_for_each(|node| check_peak(&cluster, node, promised_bytes(20 * MIB, 130)))
}

#[test]
fn the_log_of_a_frozen_backup_stays_within_the_bound() -> Result<()> {
    let mut s3 = S3Server::start()?;
    let controller_flags = vec!["--stripes=6".to_owned(), format!("--backup={}", s3.url())];
    let cluster =
        TestCluster::start(ClusterPlan { env: s3.env(), controller_flags, ..small_plan() })?;
    let load = "--keys 2000 --min-bytes 4000 --max-bytes 4000 --connections 4 --phases load";
    bench(&cluster, load)?;
    cluster.run(&["backup"])?;
    s3.process.pause();
    bench(&cluster, &format!("{load}{}", ",load".repeat(40)))?;
    cluster.nodes().try_for_each(|node| check_peak(&cluster, node, promised_bytes(6 * MIB, 10)))
}

#[test]
fn writes_that_shrink_every_value_pay_for_the_holes_that_they_make() -> Result<()> {
    let controller_flags = vec!["--stripes=6".to_owned()];
    let cluster = TestCluster::start(ClusterPlan { controller_flags, ..small_plan() })?;
    let load = "--phases load --keys 400000 --connections 16 --pipeline 32";
    bench(&cluster, &format!("{load} --min-bytes 1000 --max-bytes 3000"))?;
    let mut shrink = start_bench(&cluster, &format!("{load} --min-bytes 500 --max-bytes 1500"))?;
    while shrink.process.ended().is_none() {
        let memory = await_status(&cluster, "a status", |_| true)?.memory;
        println!("holes are {:.3} of the records", memory.holes as f64 / memory.records as f64);
        ensure!(memory.holes < memory.records / 12, "{memory:?}");
        std::thread::sleep(Duration::from_millis(200));
    }
    ensure!(shrink.finish()?.success(), "{}", shrink.process.log());
    Ok(())
}

/// With no spare host, each node has a lane of every stripe. Every lane is written to (journal/590).
#[test]
fn hundreds_of_lanes_in_a_state_directory_stay_within_the_bound() -> Result<()> {
    let controller_flags = vec!["--stripes=800".to_owned()];
    let plan = ClusterPlan { nodes: 3, keeps_lanes: true, controller_flags, ..small_plan() };
    let cluster = TestCluster::start(plan)?;
    let load = "--keys 20000 --min-bytes 200 --max-bytes 1000 --connections 4 --pipeline 32";
    bench(&cluster, &format!("{load} --phases load,load,load"))?;
    // The lanes take 7.5 MiB a node.
    cluster.nodes().try_for_each(|node| {
        let (bytes, bound_bytes) = (cluster.resident_bytes(node)?, promised_bytes(8 * MIB, 0));
        println!("node{node} takes {bytes} of {bound_bytes} bytes");
        ensure!(bytes <= bound_bytes, "node{node} takes {bytes} bytes, over {bound_bytes}");
        Ok(())
    })
}

/// The bound has no term for the number of lanes (journal/590). These lanes are empty, so no timing
/// decides what they take.
#[test]
#[should_panic(expected = "empty lanes pass the bound")]
fn known_bug_thousands_of_lanes_take_a_node_past_its_bound() {
    const STRIPES: usize = 8192;
    let controller_flags = vec![format!("--stripes={STRIPES}")];
    // With no spare host, each node has a lane of every stripe, and keeps it.
    let plan = ClusterPlan { nodes: 3, controller_flags, ..small_plan() };
    let cluster = TestCluster::launch(plan).unwrap();
    wait_for("node0 to have its lanes", TEST_TIMEOUT, || {
        let info = RawClient::connect(cluster.address(0))?.call(&["INFO"])?;
        ensure!(info.lines().any(|line| line == format!("lanes:{STRIPES}")), "{info}");
        Ok(())
    })
    .unwrap();
    let (bytes, bound_bytes) = (cluster.resident_bytes(0).unwrap(), promised_bytes(0, 1));
    // A cluster that is dropped in a panic leaves its logs behind.
    drop(cluster);
    assert!(bytes <= bound_bytes, "empty lanes pass the bound: {bytes} bytes of {bound_bytes}");
}
