//! Clients whose sockets are read and written by I/O threads.

use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use testkit::raw_client::RawClient;
use testkit::{ClusterPlan, TEST_TIMEOUT, TestCluster, wait_for};

use crate::handshakes::thread_time;
use crate::program::small_plan;

/// The tests of what a node promises a client's connection, which [`every_connection_may_be_lent`] runs again.
const TESTS_OF_CONNECTIONS: [&str; 17] = [
    "hangups::a_write_that_arrives_after_its_client_has_timed_out",
    "hangups::a_client_that_only_shuts_down",
    "hangups::a_client_may_idle_write_and_close",
    "planned_stops::a_stopping_node_answers",
    "planned_stops::a_stopping_node_refuses",
    "planned_stops::a_stopping_node_gets_large_replies",
    "overload::a_crowd_that_outruns_a_node",
    "caching::a_reader_and_a_subscriber",
    "caching::an_owner_that_is_cut_off",
    "pubsub::subscribers_get_every_message",
    "pubsub::a_subscriber_that_never_reads",
    "many_clients::a_client_that_has_finished_sending",
    "many_clients::a_client_that_is_still_sending",
    "many_clients::a_client_that_does_not_read",
    "many_clients::clients_beyond_the_limit",
    "tls::large_values_and_the_last_reply",
    "tls::unread_replies_under_tls",
];

fn start(flags: &str) -> Result<TestCluster> {
    let node_flags = flags.split(' ').map(str::to_owned).collect();
    // The whole suite can be run with every connection lent, but these tests choose for themselves.
    let env = vec![("STRIPEWELL_ALWAYS_USE_IO_THREADS".into(), "false".into())];
    TestCluster::start(ClusterPlan { node_flags, env, ..small_plan() })
}

/// Has each client increment its own counter, and checks every answer.
fn increment_all(clients: &mut [RawClient], tag: &str, count: &mut u64) -> Result<()> {
    *count += 1;
    for (nth, client) in clients.iter_mut().enumerate() {
        client.send(&["INCR", &format!("{{{tag}}}{nth}")], 1)?;
    }
    for client in clients {
        ensure!(client.reply()? == count.to_string());
    }
    Ok(())
}

#[test]
fn every_connection_may_be_lent() -> Result<()> {
    let output = Command::new(std::env::current_exe()?)
        .args(TESTS_OF_CONNECTIONS)
        .args(["--test-threads", "3"])
        .env("STRIPEWELL_IO_THREADS", "2")
        .env("STRIPEWELL_ALWAYS_USE_IO_THREADS", "true")
        .output()?;
    let printed = String::from_utf8_lossy(&output.stdout);
    ensure!(output.status.success(), "{printed}");
    for name in TESTS_OF_CONNECTIONS {
        ensure!(printed.contains(name), "no test is named {name}");
    }
    Ok(())
}

#[test]
fn a_calm_node_lends_nothing_unless_it_is_told_to() -> Result<()> {
    for (flags, lends) in
        [("--io-threads 2", false), ("--io-threads 2 --always-use-io-threads", true)]
    {
        let cluster = start(flags)?;
        let mut clients = [RawClient::connect(cluster.address(0))?];
        let (tag, mut count) = (clients[0].own_key()?, 0);
        let earlier_time = thread_time(&cluster, 0, "io-")?;
        while count < 100 {
            increment_all(&mut clients, &tag, &mut count)?;
            std::thread::sleep(Duration::from_millis(1));
        }
        assert_eq!(thread_time(&cluster, 0, "io-")? > earlier_time, lends, "{flags}");
    }
    Ok(())
}

#[test]
fn a_saturated_node_lends_and_answers_each_client_rightly() -> Result<()> {
    let cluster = start("--io-threads 2")?;
    let connect = |_| RawClient::connect(cluster.address(0));
    let mut clients = (0..400).map(connect).collect::<Result<Vec<_>>>()?;
    let (tag, mut count) = (clients[0].own_key()?, 0);
    let earlier_time = thread_time(&cluster, 0, "io-")?;
    // One thread of a test cannot send as fast as a node answers, unless a pipeline keeps the node busy too.
    let mut pipeliner = connect(0)?;
    let mut outcome = Ok(());
    wait_for("the threads to work", TEST_TIMEOUT, || {
        for _ in 0..20 {
            pipeliner.send(&["EVAL", "for i = 1, 2000 do end", "0"], 200)?;
            outcome = std::mem::replace(&mut outcome, Ok(()))
                .and_then(|()| increment_all(&mut clients, &tag, &mut count));
            pipeliner.require_replies_or(200, &["OVERLOADED"])?;
        }
        ensure!(thread_time(&cluster, 0, "io-")? > earlier_time + Duration::from_millis(20));
        Ok(())
    })?;
    outcome
}

#[test]
fn a_node_that_polls_never_sleeps() -> Result<()> {
    let mut cluster = start("--io-threads 1")?;
    let node = testkit::ProcessId::Node(0);
    cluster.terminate(node)?;
    cluster.set_flags(node, &["--busy-poll", "--always-use-io-threads"]);
    cluster.restart(node)?;
    cluster.wait_until("protected")?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let sleeps = || -> Result<String> {
        let id = cluster.supervised(node).process().id();
        let status = std::fs::read_to_string(format!("/proc/{id}/status"))?;
        Ok(status.lines().filter(|line| line.starts_with("voluntary_ctxt")).collect())
    };
    wait_for("a hundred requests with no sleep between them", TEST_TIMEOUT, || {
        let earlier_sleeps = sleeps()?;
        for _ in 0..100 {
            ensure!(client.call(&["PING"])? == "PONG");
        }
        ensure!(sleeps()? == earlier_sleeps);
        Ok(())
    })
}
