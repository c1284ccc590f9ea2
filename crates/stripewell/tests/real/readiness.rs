//! A node's `/readyz`, as an orchestrator uses it: once it says yes, the next server is stopped.

use std::fs;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cluster::timeouts::STOP_CONFIRMATION_PERIOD;
use rustix::process::Signal;
use tempfile::TempDir;
use testkit::program::{CapturedRun, redis_cli};
use testkit::{
    ClusterPlan, ProcessId, ReservedPort, TEST_TIMEOUT, TestCluster, tmpfs_dir, wait_for,
};

use crate::fixture::{fetch_from, with_cluster};
use crate::program::{small_plan, stripewell};

const CONTROLLER: ProcessId = ProcessId::Controller(0);
const READY: &str = "200 OK";
const NOT_READY: &str = "503 Service Unavailable";
/// A wrong change of the answer would show within this long.
const WATCH_TIME: Duration = STOP_CONFIRMATION_PERIOD.saturating_mul(2);

/// Every node holds a lane of every stripe, so no stripe is protected without it.
fn plan_with_no_spare_host() -> ClusterPlan {
    ClusterPlan { nodes: 3, keeps_lanes: true, ..small_plan() }
}

fn http_port(cluster: &TestCluster, node: usize) -> SocketAddr {
    cluster.supervised(ProcessId::Node(node)).http.address()
}

fn check_answer(port: SocketAddr, text: &str) -> Result<()> {
    let response = fetch_from(port, "/readyz")?;
    ensure!(response.contains(text), "/readyz at {port} lacks `{text}`:\n{response}");
    Ok(())
}

fn await_answer(port: SocketAddr, text: &str) -> Result<()> {
    wait_for("an answer of /readyz", TEST_TIMEOUT, || check_answer(port, text))
}

fn check_answer_stays(ports: &[SocketAddr], text: &str) -> Result<()> {
    let start = Instant::now();
    while start.elapsed() < WATCH_TIME {
        ports.iter().try_for_each(|&port| check_answer(port, text))?;
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

/// Checks that a node which has just been started is never ready, and comes to give this reason.
fn check_is_held_back(port: SocketAddr, reason: &str) -> Result<()> {
    await_answer(port, "HTTP")?;
    check_answer_stays(&[port], NOT_READY)?;
    await_answer(port, reason)
}

fn await_all_ready(cluster: &TestCluster) -> Result<Vec<SocketAddr>> {
    let nodes = cluster.running_nodes();
    let ports = Vec::from_iter(nodes.into_iter().map(|node| http_port(cluster, node)));
    ports.iter().try_for_each(|&port| await_answer(port, READY))?;
    Ok(ports)
}

#[test]
fn a_rolling_update_that_waits_for_readiness_loses_no_key() {
    for keeps_lanes in [true, false] {
        with_cluster(
            ClusterPlan { keeps_lanes, ..plan_with_no_spare_host() },
            |cluster, oracle| {
                for node in cluster.nodes() {
                    cluster.terminate(ProcessId::Node(node))?;
                    // The first keeps its directory. The others lose theirs, and the last its address too.
                    if node > 0 {
                        cluster.kill_machine(node)?;
                    }
                    let successor = match node {
                        2 => cluster.add_node(&[])?,
                        _ => cluster.restart(ProcessId::Node(node)).map(|()| node)?,
                    };
                    await_answer(http_port(cluster, successor), READY)?;
                }
                cluster.kill_machine(0)?;
                oracle.move_to(cluster);
                oracle.check()
            },
        );
    }
}

#[test]
fn a_node_is_not_ready_until_the_lanes_of_its_predecessor_are_rebuilt() {
    with_cluster(ClusterPlan { keeps_lanes: true, ..small_plan() }, |cluster, _| {
        let ports = await_all_ready(cluster)?;
        cluster.run(&["set", "repair-rate", "1KiB"])?;
        cluster.kill_machine(3)?;
        cluster.restart(ProcessId::Node(3))?;
        check_is_held_back(ports[3], "the cluster is repairing")?;
        cluster.run(&["set", "repair-rate", "1GiB"])?;
        await_answer(ports[3], READY)
    });
}

/// A frozen node closes no connection, so its successor joins a map that still calls it well.
#[test]
fn a_node_that_joins_before_its_predecessor_is_missed_is_not_ready() {
    with_cluster(small_plan(), |cluster, _| {
        // The controller has now seen no obstacle for a whole period.
        let earlier = cluster.add_node(&[])?;
        await_answer(http_port(cluster, earlier), READY)?;
        cluster.run(&["set", "repair-rate", "1KiB"])?;
        cluster.pause(ProcessId::Node(3));
        let successor = cluster.add_node(&[])?;
        check_is_held_back(http_port(cluster, successor), "the cluster is repairing")
    });
}

#[test]
fn a_node_that_serves_stays_ready_when_another_node_and_the_controller_die() {
    with_cluster(plan_with_no_spare_host(), |cluster, _| {
        cluster.restart(ProcessId::Node(1))?;
        let ports = await_all_ready(cluster)?;
        cluster.kill_machine(2)?;
        cluster.wait_until("degraded")?;
        check_answer_stays(&ports[..2], READY)?;
        cluster.restart(ProcessId::Node(0))?;
        check_is_held_back(ports[0], "the cluster is degraded")?;
        cluster.kill(CONTROLLER);
        await_answer(ports[0], "no controller has answered")?;
        check_answer(ports[1], READY)
    });
}

/// The maps in the state directories say that all is well.
#[test]
fn a_restarted_cluster_is_ready_only_with_a_controller_and_its_keys() {
    with_cluster(plan_with_no_spare_host(), |cluster, oracle| {
        cluster.kill_at_once(&cluster.parts());
        cluster.nodes().try_for_each(|node| cluster.restart(ProcessId::Node(node)))?;
        check_is_held_back(http_port(cluster, 0), "no controller has answered")?;
        cluster.restart(CONTROLLER)?;
        await_all_ready(cluster)?;
        oracle.disconnect();
        oracle.check()?;

        cluster.kill_at_once(&cluster.parts());
        cluster.nodes().try_for_each(|node| cluster.kill_machine(node))?;
        cluster.parts().into_iter().try_for_each(|process| cluster.restart(process))?;
        check_is_held_back(http_port(cluster, 0), "the cluster is unavailable")
    });
}

/// The controller hears only an empty node, just as if the cluster were new.
#[test]
fn a_controller_that_has_lost_its_store_calls_no_node_ready() {
    with_cluster(ClusterPlan { keeps_lanes: true, ..small_plan() }, |cluster, oracle| {
        cluster.kill(CONTROLLER);
        fs::remove_dir_all(cluster.dir().join("map"))?;
        (0..3).for_each(|node| cluster.pause(ProcessId::Node(node)));
        cluster.kill_machine(3)?;
        cluster.restart(CONTROLLER)?;
        cluster.restart(ProcessId::Node(3))?;
        check_is_held_back(http_port(cluster, 3), "the --members-file names cluster")?;
        (0..3).for_each(|node| cluster.resume(ProcessId::Node(node)));
        await_all_ready(cluster)?;
        oracle.disconnect();
        oracle.check()
    });
}

/// As in a StatefulSet, each server is started only once the first node of the one before it is ready.
#[test]
fn servers_that_start_one_at_a_time_form_a_cluster_on_init_and_are_then_replaced() -> Result<()> {
    const HOSTS: usize = 3;
    const NODES_PER_HOST: usize = 2;
    const NODES: usize = HOSTS * NODES_PER_HOST;
    let (controller, dir) = (ReservedPort::reserve()?, TempDir::new()?);
    let ports = ReservedPort::reserve_run(2 * NODES as u16)?;
    let (client_ports, http_ports) = ports.split_at(NODES);
    let http_port = |host: usize| http_ports[host * NODES_PER_HOST].address();
    let start_server = |host: usize| {
        let volume = tmpfs_dir()?;
        let server = CapturedRun::start(stripewell(&format!(
            "server --nodes {NODES_PER_HOST} --total-memory 1GiB --listen {} --http {} \
             --state-dir {}/lanes -- --controller {controller} --host h{host}",
            client_ports[host * NODES_PER_HOST],
            http_port(host),
            volume.path().display(),
        )))?;
        anyhow::Ok((server, volume))
    };
    let for_each_key = |command: fn(usize) -> String, reply: &str| {
        wait_for("every key to be served", TEST_TIMEOUT, || {
            let commands = Vec::from_iter((0..100).map(command));
            let replies = redis_cli(client_ports[0].number(), &[], &commands)?;
            ensure!(replies == [reply; 100], "{replies:?}");
            Ok(())
        })
    };
    let _controller = CapturedRun::start(stripewell(&format!(
        "controller --listen {controller} --dir {}/map --code 2+1 --stripes 12",
        dir.path().display()
    )))?;

    let mut servers = vec![start_server(0)?];
    check_is_held_back(http_port(0), "stripewell init")?;
    let words = format!("init --nodes {NODES} --wait 600 --controller {controller}");
    let mut init = CapturedRun::start(stripewell(&words))?;
    for host in 1..HOSTS {
        await_answer(http_port(host - 1), READY)?;
        servers.push(start_server(host)?);
    }
    ensure!(init.finish()?.success(), "{}", init.process.log());
    for_each_key(|key| format!("set key{key} value"), "OK")?;
    http_ports.iter().try_for_each(|port| await_answer(port.address(), READY))?;

    for (host, server) in servers.iter_mut().enumerate() {
        server.0.process.signal(Signal::TERM);
        server.0.finish()?.success().then_some(()).context("the server failed")?;
        *server = start_server(host)?;
        await_answer(http_port(host), READY)?;
    }
    for_each_key(|key| format!("get key{key}"), "value")
}
