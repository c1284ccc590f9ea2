//! A node that is told to stop answers all that it has run, and cuts no pipeline that has written.

use std::fs::File;
use std::io::{Read, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cluster::timeouts::OPEN_WATCH_TIMEOUT;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use testkit::program::CapturedRun;
use testkit::raw_client::RawClient;
use testkit::{
    ClusterPlan, LinkMode, ProcessId, ReservedPort, TEST_TIMEOUT, TestCluster, up, wait_for,
};

use crate::program::{small_plan, stripewell};
use crate::tls::TestCertificates;

const NODE: ProcessId = ProcessId::Node(0);

fn send_sigterm(cluster: &TestCluster, node: ProcessId) -> Result<()> {
    let pid = Pid::from_raw(cluster.supervised(node).process().id() as i32);
    Ok(kill_process(pid.context("a pid is above 0")?, Signal::TERM)?)
}

/// How many `INCR` a node has run, whether or not they are saved.
fn increments_run(observer: &mut RawClient<impl Read + Write>) -> Result<usize> {
    let info = observer.call(&["INFO", "commandstats"])?;
    let (_, stats) = info.split_once("cmdstat_incr:calls=").context("no INCR has run")?;
    Ok(stats.split(',').next().unwrap_or_default().parse()?)
}

/// Reads a counter from its owner, starting at the node at `address`.
fn stored_count(address: &str, key: &str) -> Result<usize> {
    wait_for("the counter to be served", TEST_TIMEOUT, || {
        let mut reply = RawClient::connect(address)?.call(&["GET", key])?;
        if let Some((_, owner)) = reply.strip_prefix("-MOVED ").and_then(|it| it.split_once(' ')) {
            reply = RawClient::connect(owner)?.call(&["GET", key])?;
        }
        reply.parse().context(reply)
    })
}

/// A stopping node sends clients to another, unless all the others have stopped too.
fn is_refusal(reply: &str) -> bool {
    reply.starts_with("-MOVED") || reply.starts_with("-CLUSTERDOWN this node is stopping")
}

/// Reads the replies to a pipeline of `INCR`, and returns how many were applied. The rest must be refused.
fn read_increments(client: &mut RawClient<impl Read + Write>, count: usize) -> Result<usize> {
    let replies: Vec<_> = (0..count).map(|_| client.reply()).collect::<Result<_>>()?;
    let applied = replies.iter().take_while(|it| it.parse::<u64>().is_ok()).count();
    let other = replies[applied..].iter().find(|it| !is_refusal(it));
    ensure!(other.is_none(), "a request was answered with {other:?}");
    Ok(applied)
}

#[test]
fn a_stopping_node_answers_a_write_whose_parities_are_slow() -> Result<()> {
    let mut cluster = TestCluster::start(ClusterPlan { breakable_links: true, ..small_plan() })?;
    let mut observer = RawClient::connect(cluster.address(0))?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let key = client.own_key()?;
    // Nobody is replaced for being slow.
    cluster.pause(ProcessId::Controller(0));
    for parity in cluster.nodes().skip(1).map(ProcessId::Node) {
        cluster.network().set(parity, NODE, LinkMode::Lagging(Duration::from_millis(300)));
    }
    client.send(&["INCR", &key], 1)?;
    wait_for("the write to run", TEST_TIMEOUT, || increments_run(&mut observer))?;
    cluster.terminate(NODE)?;
    assert_eq!(client.reply()?, "1");
    Ok(())
}

#[test]
fn a_stopping_node_refuses_the_rest_of_a_pipeline_that_has_partly_arrived() -> Result<()> {
    const HALF: usize = 20_000;
    let mut cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let key = client.own_key()?;
    let pipeline = format!("INCR {key}\r\n").repeat(2 * HALF);
    let (sent, rest) = pipeline.as_bytes().split_at(pipeline.len() / 2 + 1);
    client.stream.write_all(sent)?;
    assert_eq!(read_increments(&mut client, HALF)?, HALF);

    send_sigterm(&cluster, NODE)?;
    wait_for("the node to leave the cluster", TEST_TIMEOUT, || {
        ensure!(cluster.statuses()?.living_at(&cluster.address(0)).is_none());
        Ok(())
    })?;
    // The node can reach no subscriber now, so it must not take a message either.
    client.stream.write_all(&[rest, b"PUBLISH news late\r\n"].concat())?;
    assert_eq!(read_increments(&mut client, HALF)?, 0);
    assert!(client.reply()?.starts_with("-CLUSTERDOWN"));
    cluster.terminate(NODE)?;
    assert_eq!(stored_count(&cluster.address(1), &key)?, HALF);
    Ok(())
}

/// ioredis would send the transaction to the next owner without its watch.
#[test]
fn a_stopping_node_lets_an_open_watch_end_and_begins_no_other() -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let key = client.own_key()?;
    assert_eq!(client.call(&["WATCH", &key])?, "OK");
    // The node finds the signal and the requests together, however slow this test is.
    cluster.pause(ProcessId::Controller(0));
    cluster.pause(NODE);
    send_sigterm(&cluster, NODE)?;
    let requests = format!("MULTI\r\nINCR {key}\r\nEXEC\r\nWATCH {key}\r\n");
    client.stream.write_all(requests.as_bytes())?;
    cluster.resume(NODE);
    for expected in ["OK", "QUEUED", "Array([Integer(1)])", "-MOVED"] {
        let reply = client.reply()?;
        ensure!(reply.starts_with(expected), "{reply} is not {expected}");
    }
    cluster.terminate(NODE)
}

/// The client has more replies coming than the sockets hold, and reads none until well after the signal.
fn gets_large_replies<Stream: Read + Write>(
    connect: impl Fn() -> Result<RawClient<Stream>>,
    stop: impl FnOnce() -> Result<()>,
) -> Result<()> {
    const PAIRS: usize = 40;
    let (mut client, mut observer) = (connect()?, connect()?);
    let key = client.own_key()?;
    let (large_key, value) = (format!("{{{key}}}:large"), "v".repeat(1 << 20));
    ensure!(client.call(&["SET", &large_key, &value])? == "OK");
    client
        .stream
        .write_all(format!("INCR {key}\r\nGET {large_key}\r\n").repeat(PAIRS).as_bytes())?;
    client.stream.flush()?;
    let run = wait_for("a write to run", TEST_TIMEOUT, || increments_run(&mut observer))?;
    stop()?;
    thread::sleep(Duration::from_secs(1));
    for pair in 0..PAIRS {
        let applied = read_increments(&mut client, 1)?;
        ensure!(applied == 1 || pair >= run, "write {pair} has run, and is refused");
        let reply = client.reply()?;
        ensure!(reply == value || is_refusal(&reply), "{reply:.100}");
    }
    Ok(())
}

#[test]
fn a_stopping_node_gets_large_replies_through_tls_to_a_slow_reader() -> Result<()> {
    let certificates = TestCertificates::naming("127.0.0.1")?;
    let mut cluster = certificates.cluster()?;
    gets_large_replies(
        || certificates.client(&cluster.address(0)),
        || send_sigterm(&cluster, NODE),
    )?;
    cluster.terminate(NODE)
}

#[test]
fn up_lets_its_nodes_answer_before_they_end() -> Result<()> {
    let (ports, dir) = (ReservedPort::reserve_run(3)?, TempDir::new()?);
    let mut command = up::command(stripewell(""), &ports[0], dir.path());
    command.args(["--nodes", "3", "--code", "2+1"]);
    let mut run = CapturedRun::start(command)?;
    up::wait_until_protected(&mut run.process, TEST_TIMEOUT)?;
    let stop = || {
        run.process.signal(Signal::TERM);
        Ok(())
    };
    gets_large_replies(|| RawClient::connect(ports[0].address()), stop)?;
    ensure!(run.finish()?.success());
    Ok(())
}

#[test]
fn a_stopping_node_says_so_when_it_gives_up_on_a_client_that_never_reads() -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let key = client.own_key()?;
    assert_eq!(client.call(&["SET", &key, &"v".repeat(1 << 20)])?, "OK");
    client.send(&["MGET", &key, &key, &key, &key], 10)?;
    client.stream.read_exact(&mut [0])?;
    // Half a request keeps the pipeline open, whatever the sockets hold.
    client.stream.write_all(b"PI")?;
    cluster.terminate(NODE)?;
    let log = cluster.supervised(NODE).process().log();
    ensure!(log.contains("may send writes again that were applied"), "{log}");
    Ok(())
}

/// Sends pipelines until `is_over`, checks each count, and returns the last.
/// Like redis-py and go-redis, it takes a pipeline for failed as a whole if its connection ends.
fn increment(seed: &str, key: &str, depth: usize, is_over: &AtomicBool) -> usize {
    let (mut acknowledged, mut address) = (0, seed.to_owned());
    while !is_over.load(Ordering::Relaxed) {
        let Ok(mut client) = RawClient::connect(std::mem::replace(&mut address, seed.into()))
        else {
            thread::sleep(Duration::from_millis(5));
            continue;
        };
        let mut exchange = || -> Result<Vec<_>> {
            client.send(&["INCR", key], depth)?;
            (0..depth).map(|_| client.reply()).collect()
        };
        while !is_over.load(Ordering::Relaxed)
            && let Ok(replies) = exchange()
        {
            for reply in &replies {
                if let Ok(count) = reply.parse::<usize>() {
                    acknowledged += 1;
                    assert_eq!(count, acknowledged, "{key}");
                }
                assert!(!reply.starts_with("-UNCERTAIN"), "{key}: {reply}");
            }
            if let Some(error) = replies.iter().find(|it| it.starts_with('-')) {
                let owner = error.strip_prefix("-MOVED ").and_then(|it| it.split(' ').nth(1));
                address = owner.unwrap_or(seed).into();
                break;
            }
        }
    }
    acknowledged
}

#[test]
fn thirty_restarts_double_no_increment() -> Result<()> {
    let plan = ClusterPlan { nodes: 8, nodes_per_host: 2, keeps_lanes: true, ..small_plan() };
    let mut cluster = TestCluster::start(plan)?;
    let depths = [3000, 10, 10, 10, 1, 1, 1, 1];
    let counter = |node: usize| (format!("counter:{node}"), cluster.address(node), depths[node]);
    let counters = Vec::from_iter(cluster.nodes().map(counter));
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let writers = Vec::from_iter(counters.iter().map(|(key, address, depth)| {
            scope.spawn(|| increment(address, key, *depth, &is_over))
        }));
        let restarts = (0..15).try_for_each(|round| restart_host(&mut cluster, round % 4));
        is_over.store(true, Ordering::Relaxed);
        restarts?;
        for (writer, (key, address, _)) in writers.into_iter().zip(&counters) {
            let acknowledged = writer.join().expect("a writer does not panic");
            let stored = stored_count(address, key)?;
            assert_eq!(stored, acknowledged, "{key}");
        }
        Ok(())
    })
}

/// Stops both nodes of a host at once, as `stripewell server` does.
fn restart_host(cluster: &mut TestCluster, host: usize) -> Result<()> {
    let nodes = [2 * host, 2 * host + 1].map(ProcessId::Node);
    nodes.iter().try_for_each(|&node| send_sigterm(cluster, node))?;
    nodes.iter().try_for_each(|&node| cluster.terminate(node))?;
    nodes.iter().try_for_each(|&node| cluster.restart(node))?;
    cluster.wait_until("protected")
}

/// A server is started again only once its last node has ended. One that left long before would be replaced.
#[test]
fn nodes_that_stop_together_leave_together() -> Result<()> {
    let plan = ClusterPlan { nodes: 8, nodes_per_host: 2, keeps_lanes: true, ..small_plan() };
    let mut cluster = TestCluster::start(plan)?;
    // A node may have been given only parity.
    let owner = cluster.statuses()?.nodes.into_iter().find(|node| node.data_lanes > 0);
    let busy = owner.and_then(|it| cluster.node_at(&it.address)).context("no node has keys")?;
    let mut watcher = RawClient::connect(cluster.address(busy))?;
    let key = watcher.own_key()?;
    assert_eq!(watcher.call(&["WATCH", &key])?, "OK");

    let signalled_at = Instant::now();
    send_sigterm(&cluster, ProcessId::Node(busy))?;
    // The first reply may come from the turn that the signal has interrupted. By the second, or a close, it is seen.
    (0..2).for_each(|_| _ = watcher.call(&["PING"]));
    cluster.terminate(ProcessId::Node(busy ^ 1))?;
    let waited = signalled_at.elapsed();
    ensure!(waited >= OPEN_WATCH_TIMEOUT, "the idle node ended after only {waited:?}");
    cluster.terminate(ProcessId::Node(busy))
}

/// If it read the pipeline only after it had left, it would then wait for a pause, and be back too late.
#[test]
fn a_stopping_node_reads_a_long_pipeline_before_it_leaves() -> Result<()> {
    // With a spare node it would hand its lanes over, and so redirect long before it left.
    let mut cluster =
        TestCluster::start(ClusterPlan { nodes: 3, keeps_lanes: true, ..small_plan() })?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let pipeline = format!("SET {} {}\r\n", client.own_key()?, "x".repeat(30_000)).repeat(100);
    rustix::net::sockopt::set_socket_send_buffer_size(&client.stream, 64 << 10)?;
    // The lock keeps the node in the cluster for over a second, as a busy node of its server would.
    let parent_dir = File::open(cluster.state_dir(0).context("it keeps lanes")?.join(".."))?;
    parent_dir.lock_shared()?;
    cluster.pause(NODE);
    send_sigterm(&cluster, NODE)?;
    cluster.resume(NODE);

    client.stream.write_all(pipeline.as_bytes())?;
    let mut replies = vec![0; rustix::io::ioctl_fionread(&client.stream)? as usize];
    client.stream.read_exact(&mut replies)?;
    ensure!(!String::from_utf8(replies)?.lines().any(is_refusal), "the node has left already");
    drop(client);
    cluster.terminate(NODE)
}
