//! Clients that are slow, misbehaving or numerous. None may harm another, or the node.

use std::io::Write;
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use testkit::program::wait_to_print;
use testkit::raw_client::{RawClient, connect, read_until_closed};
use testkit::{ChildProcess, ClusterPlan, ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use crate::fixture::{await_repair, with_cluster};
use crate::program::small_plan;

const MIB: usize = 1 << 20;

fn node(cluster: &TestCluster) -> &ChildProcess {
    cluster.supervised(ProcessId::Node(0)).process()
}

pub fn open_files(process: &ChildProcess) -> Result<usize> {
    Ok(std::fs::read_dir(format!("/proc/{}/fd", process.id()))?.count())
}

fn wait_for_files(process: &ChildProcess, most: usize) -> Result<()> {
    wait_for("connections to be closed", TEST_TIMEOUT, || {
        let open = open_files(process)?;
        ensure!(open <= most, "{open} files are open, not {most}");
        Ok(())
    })
}

fn crowd(address: &str, size: usize) -> Result<Vec<TcpStream>> {
    (0..size).map(|_| connect(address)).collect()
}

#[test]
fn a_client_that_has_finished_sending_still_gets_every_reply() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    for requests in [1, 2, 3000] {
        let mut client = RawClient::connect(cluster.address(0))?;
        let key = client.own_key()?;
        client.send(&["INCR", &key], requests)?;
        client.stream.shutdown(Shutdown::Write)?;
        let replies: String = (1..=requests).map(|count| format!(":{count}\r\n")).collect();
        assert!(read_until_closed(client.stream)? == replies.as_bytes());
    }
    Ok(())
}

#[test]
fn a_client_that_is_still_sending_learns_that_its_request_is_too_large() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    client.stream.write_all(b"*3\r\n$3\r\nSET\r\n$1\r\na\r\n$9999999999\r\n")?;
    client.stream.write_all(&vec![b'x'; 16 * MIB])?;
    assert!(client.reply()?.starts_with("-ERR"));
    Ok(())
}

#[test]
fn a_client_that_does_not_read_is_held_back_and_loses_nothing() -> Result<()> {
    hold_back(vec!["--memory=256MiB".into()], 32 * MIB)
}

/// A node first buffers 64 MiB of requests, for clients that send a whole pipeline before they
/// read.
#[test]
fn a_node_with_no_bound_on_its_memory_holds_it_back_too() -> Result<()> {
    hold_back(Vec::new(), (64 + 32) * MIB)
}

fn hold_back(node_flags: Vec<String>, most_growth_bytes: usize) -> Result<()> {
    let cluster = TestCluster::start(ClusterPlan { node_flags, ..small_plan() })?;
    let [mut slow, mut brisk] = [(); 2].map(|()| RawClient::connect(cluster.address(0)).unwrap());
    let (key, value) = (brisk.own_key()?, "x".repeat(MIB / 2));
    assert_eq!(brisk.call(&["SET", &key, &value])?, "OK");
    let before = node(&cluster).peak_resident_bytes()?;

    slow.send(&["GET", &key], 600)?;
    slow.stream.set_write_timeout(Some(Duration::from_millis(200)))?;
    let pushed_back = slow.send(&["PING"], 20_000_000).is_err();
    assert!(pushed_back, "the node took 280 MB of requests that it could not answer");
    assert_eq!(brisk.call(&["STRLEN", &key])?, value.len().to_string());
    // The kernel's figure is an estimate, and can fall.
    let growth = node(&cluster).peak_resident_bytes()?.saturating_sub(before);
    assert!(growth < most_growth_bytes as u64, "300 MiB of replies took {growth} bytes");

    for _ in 0..600 {
        assert!(slow.reply()? == value);
    }
    assert_eq!(slow.reply()?, "PONG");
    Ok(())
}

#[test]
fn what_closed_clients_held_goes_back_to_the_system() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut observer = RawClient::connect(cluster.address(0))?;
    let tag = observer.own_key()?;
    let mut resident_bytes = || -> Result<usize> {
        let info = observer.call(&["INFO", "memory"])?;
        let figure = info.lines().find_map(|line| line.strip_prefix("used_memory_rss:"));
        Ok(figure.expect("INFO has it").parse()?)
    };
    let before = resident_bytes()?;
    let mut watchers = Vec::new();
    for watcher in 0..400 {
        let keys: Vec<_> = (0..1000).map(|key| format!("{{{tag}}}{watcher}:{key}")).collect();
        let watch: Vec<_> = ["WATCH"].into_iter().chain(keys.iter().map(String::as_str)).collect();
        watchers.push(RawClient::connect(cluster.address(0))?);
        assert_eq!(watchers[watcher].call(&watch)?, "OK");
    }
    assert!(resident_bytes()? > before + 40 * MIB);
    drop(watchers);
    wait_for("memory to go back", TEST_TIMEOUT, || {
        let growth = resident_bytes()?.saturating_sub(before);
        ensure!(growth < 16 * MIB, "{growth} more bytes are resident");
        Ok(())
    })
}

#[test]
fn clients_beyond_the_limit_are_told_so_and_all_are_forgotten() -> Result<()> {
    let node_flags = vec!["--max-clients=200".into()];
    let cluster = TestCluster::start(ClusterPlan { node_flags, ..small_plan() })?;
    let mut first = RawClient::connect(cluster.address(0))?;
    let key = first.own_key()?;
    assert_eq!(first.call(&["INCR", &key])?, "1");
    let files = open_files(node(&cluster))?;

    let mut flood = crowd(&cluster.address(0), 1500)?;
    let last = read_until_closed(flood.pop().expect("there are many"))?;
    assert!(last.starts_with(b"-ERR max number of clients"), "{last:?}");
    assert_eq!(first.call(&["INCR", &key])?, "2");

    drop(flood);
    // The node may have connected to its other peers meanwhile.
    wait_for_files(node(&cluster), files + 6)?;
    assert_eq!(RawClient::connect(cluster.address(0))?.call(&["INCR", &key])?, "3");
    Ok(())
}

#[test]
fn strangers_who_say_nothing_are_bounded_and_lock_nobody_out() -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    for part in [ProcessId::Node(0), ProcessId::Controller(0)] {
        let (port, process) = (&cluster.supervised(part).peer, cluster.supervised(part).process());
        let flood = crowd(&port.to_string(), 1500)?;
        let mut socket = connect(port.address())?;
        socket.write_all(b"not a hello")?;
        read_until_closed(socket)?;
        let open = open_files(process)?;
        assert!(open < 1200, "{part} has {open} files open");

        cluster.run(&["scrub"])?;
        drop(flood);
    }
    cluster.wait_until("protected")
}

#[test]
fn a_node_that_runs_out_of_files_serves_on_and_then_takes_those_who_waited() -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    let mut first = RawClient::connect(cluster.address(0))?;
    let key = first.own_key()?;
    assert_eq!(first.call(&["INCR", &key])?, "1");
    let limit = Some(open_files(node(&cluster))? as u64 + 20);
    let pid = Pid::from_raw(node(&cluster).id() as i32);
    prlimit(pid, Resource::Nofile, Rlimit { current: limit, maximum: limit })?;

    let flood = crowd(&cluster.address(0), 100)?;
    let mut last = RawClient::connect(cluster.address(0))?;
    wait_to_print(node(&cluster), "cannot accept")?;
    assert_eq!(first.call(&["INCR", &key])?, "2");

    drop(flood);
    assert_eq!(last.call(&["INCR", &key])?, "3");
    cluster.wait_until("protected")
}

#[test]
fn nodes_whose_clients_have_taken_every_file_still_link_to_an_heir() {
    let plan = ClusterPlan { nodes: 3, lanes_per_node: Some(4), ..small_plan() };
    with_cluster(plan, |cluster, oracle| {
        let mut floods = Vec::new();
        for survivor in [0, 1] {
            let process = cluster.supervised(ProcessId::Node(survivor)).process();
            let limit = Some(open_files(process)? as u64 + 20);
            let pid = Pid::from_raw(process.id() as i32);
            prlimit(pid, Resource::Nofile, Rlimit { current: limit, maximum: limit })?;
            floods.push(crowd(&cluster.address(survivor), 100)?);
            wait_to_print(process, "cannot accept")?;
        }
        cluster.kill(ProcessId::Node(2));
        cluster.add_node(&[])?;
        // `status` would ask a node, which can take no client.
        wait_to_print(cluster.supervised(ProcessId::Controller(0)).process(), "protected again")?;
        drop(floods);
        await_repair(cluster, 2)?;
        oracle.check()
    });
}
