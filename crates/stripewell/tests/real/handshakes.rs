//! Handshakes that would come all at once: those of clients after a restart, and of nodes in a failover.

use std::collections::{BTreeMap, BTreeSet};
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
fn a_crowd_of_clients_never_waits_for_the_table_of_files_to_grow() -> Result<()> {
    let node_flags = vec!["--max-clients=400".into()];
    let cluster = TestCluster::start(ClusterPlan { node_flags, ..small_plan() })?;
    let status = fs::read_to_string(format!("/proc/{}/status", process_id(&cluster, 0)))?;
    let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).context("no size")?;
    assert!(size.trim().parse::<usize>()? >= 800, "{size}");
    Ok(())
}

/// Two nodes, the lower first.
type Pair = (usize, usize);

/// Each connection between two running nodes, as those nodes and the inode of the first one's socket.
fn connections(cluster: &TestCluster) -> Result<BTreeSet<(Pair, String)>> {
    let mut owners = BTreeMap::new();
    for node in cluster.running_nodes() {
        let files = fs::read_dir(format!("/proc/{}/fd", process_id(cluster, node)))?;
        let targets = files.filter_map(|file| fs::read_link(file.ok()?.path()).ok());
        owners.extend(targets.map(|target| (target.display().to_string(), node)));
    }
    let table = fs::read_to_string("/proc/net/tcp")?;
    let ends = BTreeMap::from_iter(table.lines().filter_map(|line| {
        let words: Vec<_> = line.split_whitespace().collect();
        Some(((words[1], words[2]), (*owners.get(&format!("socket:[{}]", words[9]))?, words[9])))
    }));
    let connections = ends.iter().filter_map(|(&(local, remote), &(node, inode))| {
        let &(peer, _) = ends.get(&(remote, local))?;
        (node < peer).then(|| ((node, peer), inode.to_owned()))
    });
    Ok(connections.collect())
}

/// The nodes that share a stripe.
fn stripe_peers(cluster: &TestCluster) -> Result<BTreeSet<Pair>> {
    let mut pairs = BTreeSet::new();
    for stripe in cluster.statuses()?.stripes {
        let holders = stripe.places.iter().flatten();
        let nodes = Vec::from_iter(holders.filter_map(|holder| cluster.node_at(&holder.address)));
        let all = nodes.iter().flat_map(|&node| nodes.iter().map(move |&peer| (node, peer)));
        pairs.extend(all.filter(|(node, peer)| node < peer));
    }
    Ok(pairs)
}

/// A cluster in which every two nodes are connected, and those connections.
fn meshed_cluster() -> Result<(TestCluster, BTreeSet<(Pair, String)>)> {
    const NODES: usize = 12;
    let env = vec![("STRIPEWELL_SECRET".into(), "the secret of the cluster".into())];
    let cluster = TestCluster::start(ClusterPlan { nodes: NODES, env, ..small_plan() })?;
    let mesh = wait_for("every two nodes to be connected", TEST_TIMEOUT, || {
        let connections = connections(&cluster)?;
        let pairs = BTreeSet::from_iter(connections.iter().map(|(pair, _)| pair)).len();
        ensure!(pairs == NODES * (NODES - 1) / 2, "{pairs} pairs are");
        Ok(connections)
    })?;
    Ok((cluster, mesh))
}

#[test]
fn a_failover_needs_no_new_connection() -> Result<()> {
    let (mut cluster, _) = meshed_cluster()?;
    // From now on no node can dial or accept, but for the first, which `status` asks.
    for node in cluster.nodes().skip(1) {
        let pid = Pid::from_raw(process_id(&cluster, node) as i32);
        prlimit(pid, Resource::Nofile, Rlimit { current: Some(3), maximum: Some(3) })?;
    }
    cluster.kill(ProcessId::Node(1));
    cluster.wait_until("protected")
}

#[test]
fn a_failover_uses_the_connections_that_were_opened_ahead_of_it() -> Result<()> {
    let (mut cluster, earlier) = meshed_cluster()?;
    let earlier_peers = stripe_peers(&cluster)?;

    cluster.kill(ProcessId::Node(0));
    cluster.wait_until("protected")?;
    let new_peers = &stripe_peers(&cluster)? - &earlier_peers;
    let dialled =
        BTreeSet::from_iter((&connections(&cluster)? - &earlier).into_iter().map(|it| it.0));
    // The node with the higher id dials after all, if a busy machine holds the other up for 30 ms.
    let dialled = new_peers.intersection(&dialled).count();
    assert!(dialled < new_peers.len().div_ceil(2), "{dialled} of {} dialled", new_peers.len());
    Ok(())
}
