//! Handshakes that would come all at once: those of clients after a restart, and of nodes in a failover.

use std::fs;
use std::io::Write;
use std::net::Shutdown;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use testkit::raw_client::{connect, read_until_closed};
use testkit::{ClusterPlan, ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use crate::program::small_plan;
use crate::tls::TestCertificates;

fn process_id(cluster: &TestCluster, node: usize) -> u32 {
    cluster.supervised(ProcessId::Node(node)).process().id()
}

/// The CPU time of a node's threads whose names begin with `prefix`.
pub fn thread_time(cluster: &TestCluster, node: usize, prefix: &str) -> Result<Duration> {
    let mut total = Duration::ZERO;
    for thread in fs::read_dir(format!("/proc/{}/task", process_id(cluster, node)))? {
        let read = |file| fs::read_to_string(thread.as_ref().ok()?.path().join(file)).ok();
        if read("comm").is_some_and(|name| name.starts_with(prefix)) {
            let times = read("schedstat").context("the thread has ended")?;
            total += Duration::from_nanos(times.split(' ').next().unwrap_or_default().parse()?);
        }
    }
    Ok(total)
}

#[test]
fn a_crowd_of_hellos_is_answered_off_the_event_loop_but_for_those_who_gave_up() -> Result<()> {
    let certificates = TestCertificates::naming("127.0.0.1")?;
    let mut cluster = certificates.cluster()?;
    let mut hello = Vec::new();
    certificates.session()?.write_tls(&mut hello)?;
    let earlier_time = thread_time(&cluster, 0, "handshake")?;

    cluster.pause(ProcessId::Node(0));
    let address = cluster.address(0);
    let say_hello = |_| {
        let mut socket = connect(&address)?;
        socket.write_all(&hello)?;
        Ok(socket)
    };
    // There are more of them than the threads take at once.
    let waiting: Vec<_> = (0..120).map(say_hello).collect::<Result<_>>()?;
    let gone = say_hello(0)?;
    gone.shutdown(Shutdown::Write)?;
    cluster.resume(ProcessId::Node(0));

    // The hello is left unread, which makes the close a reset.
    assert_eq!(read_until_closed(gone).unwrap_or_default(), b"");
    for socket in waiting {
        assert_eq!(socket.peek(&mut [0])?, 1);
    }
    assert!(thread_time(&cluster, 0, "handshake")? > earlier_time + Duration::from_millis(1));
    Ok(())
}

#[test]
fn a_failover_needs_no_new_connection() -> Result<()> {
    const NODES: usize = 12;
    let env = vec![("STRIPEWELL_SECRET".into(), "the secret of the cluster".into())];
    let mut cluster = TestCluster::start(ClusterPlan { nodes: NODES, env, ..small_plan() })?;
    let socket_count = |node| -> Result<usize> {
        let files = fs::read_dir(format!("/proc/{}/fd", process_id(&cluster, node)))?;
        let targets = files.filter_map(|file| fs::read_link(file.ok()?.path()).ok());
        Ok(targets.filter(|target| target.to_string_lossy().starts_with("socket:")).count())
    };
    // Besides its peers, a node has two ports, a controller, and a pair of sockets for signals.
    let mut polls_in_a_row = 0;
    wait_for("every two nodes to be connected", TEST_TIMEOUT, || {
        let counts: Vec<_> = cluster.nodes().map(socket_count).collect::<Result<_>>()?;
        let is_meshed = counts.iter().all(|&count| count >= NODES - 1 + 5);
        polls_in_a_row = if is_meshed { polls_in_a_row + 1 } else { 0 };
        ensure!(polls_in_a_row > 2, "the nodes have {counts:?} sockets");
        Ok(())
    })?;

    // From now on no node can dial or accept, but for the first, which `status` asks.
    for node in cluster.nodes().skip(1) {
        let pid = Pid::from_raw(process_id(&cluster, node) as i32);
        prlimit(pid, Resource::Nofile, Rlimit { current: Some(3), maximum: Some(3) })?;
    }
    cluster.kill(ProcessId::Node(1));
    cluster.wait_until("protected")
}
