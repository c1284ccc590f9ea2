//! An operator finds who does what, at a node or at a gateway, and ends it.

use anyhow::{Context, Result, ensure};
use testkit::raw_client::RawClient;
use testkit::{ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use crate::gateway::TestGateway;
use crate::program::small_plan;

/// A number in the line of the client that has this name.
fn field_of(operator: &mut RawClient, name: &str, field: &str) -> Result<u64> {
    let line = operator.call(&["CLIENT", "LIST", "NAME", name])?;
    let value = line.split_whitespace().find_map(|it| it.strip_prefix(field)?.strip_prefix('='));
    Ok(value.context(line.clone())?.parse()?)
}

fn await_absence(operator: &mut RawClient, name: &str) -> Result<()> {
    wait_for(&format!("{name} to be closed"), TEST_TIMEOUT, || {
        let list = operator.call(&["CLIENT", "LIST", "NAME", name])?;
        ensure!(list.is_empty(), "{list}");
        Ok(())
    })
}

fn find_and_end_clients(connect: impl Fn() -> Result<RawClient>, key: &str) -> Result<()> {
    let named = |name: &str| -> Result<RawClient> {
        let mut client = connect()?;
        assert_eq!(client.call(&["CLIENT", "SETNAME", name])?, "OK");
        Ok(client)
    };
    let (mut operator, mut busy) = (connect()?, named("busy")?);
    let (mut slow, mut blocked) = (named("slow")?, named("blocked")?);
    blocked.send(&["BLPOP", &format!("{{{key}}}jobs"), "0"], 1)?;
    for _ in 0..100 {
        busy.require(&["EXISTS", key])?;
    }
    busy.send(&["EXISTS", key], 100)?;
    busy.require_replies(100)?;
    assert_eq!(field_of(&mut operator, "busy", "tot-cmds")?, 201);
    assert_eq!(field_of(&mut operator, "busy", "tot-net-out")?, 5 + 200 * 4);

    assert_eq!(operator.call(&["SET", key, &"v".repeat(200_000)])?, "OK");
    slow.send(&["GET", key], 200)?;
    wait_for("the slow and the blocked client to stand out", TEST_TIMEOUT, || {
        ensure!(field_of(&mut operator, "slow", "omem")? > 100_000);
        ensure!(operator.call(&["CLIENT", "LIST", "FLAGS", "b"])?.contains("name=blocked"));
        Ok(())
    })?;
    assert_eq!(field_of(&mut operator, "busy", "omem")?, 0);

    for (name, mut client) in [("slow", slow), ("blocked", blocked), ("busy", busy)] {
        assert_eq!(operator.call(&["CLIENT", "KILL", "NAME", name])?, "1");
        let closed = std::iter::repeat_with(|| client.reply()).find_map(Result::err);
        let error = format!("{:#}", closed.expect("the search ends only there"));
        ensure!(error.contains("hung up") || error.contains("reset"), "{name}: {error}");
    }
    operator.require(&["DEL", key])
}

#[test]
fn slow_busy_and_blocked_clients_are_found_and_ended_at_a_node_and_at_a_gateway() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let key = RawClient::connect(cluster.address(0))?.own_key()?;
    find_and_end_clients(|| RawClient::connect(cluster.address(0)), &key)?;
    let gateway = TestGateway::start(&cluster, "")?;
    find_and_end_clients(|| gateway.client(), &key)
}

#[test]
fn a_monitor_that_reads_nothing_takes_little_memory_and_accounts_for_every_command() -> Result<()> {
    const CALLS: usize = 40_000;
    let cluster = TestCluster::start(small_plan())?;
    let connect = || RawClient::connect(cluster.address(0));
    let (mut monitor, mut client) = (connect()?, connect()?);
    let (key, word) = (client.own_key()?, "w".repeat(900));
    assert_eq!(monitor.call(&["CLIENT", "SETNAME", "monitor"])?, "OK");
    assert_eq!(monitor.call(&["MONITOR"])?, "OK");
    for _ in 0..CALLS / 100 {
        client.send(&["HGET", &key, &word], 100)?;
        client.require_replies(100)?;
    }
    ensure!(field_of(&mut client, "monitor", "omem")? < 1 << 20);
    let (mut shown, mut dropped) = (0, 0);
    while shown + dropped < CALLS {
        let line = monitor.reply()?;
        match line.split_once(r#""dropped" "#) {
            Some((_, count)) => dropped += count.trim_matches('"').parse::<usize>()?,
            None => shown += usize::from(line.contains(r#"] "HGET" "#)),
        }
    }
    ensure!(shown > 0 && dropped > 0 && (shown + dropped == CALLS), "{shown} and {dropped}");
    Ok(())
}

#[test]
fn a_timeout_holds_for_every_node_and_closes_only_clients_that_are_idle() -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    let mut first = RawClient::connect(cluster.address(0))?;
    assert_eq!(first.call(&["CONFIG", "SET", "timeout", "2", "slowlog-max-len", "7"])?, "OK");
    cluster.kill(ProcessId::Node(1));
    cluster.restart(ProcessId::Node(1))?;
    // A connection that is older than its node's lanes would get `ASK` for its first write.
    crate::returns::await_rest(&mut cluster)?;
    let connect = || RawClient::connect(cluster.address(1));
    ensure!(connect()?.exchange(b"CONFIG GET slowlog-max-len\r\n")?.ends_with(b"\r\n7\r\n"));
    let key = connect()?.own_key()?;

    // Each connection is used as soon as it is made, so that only `idle` can meet the timeout.
    let mut subscriber = connect()?;
    subscriber.require(&["SUBSCRIBE", "news"])?;
    let mut monitor = connect()?;
    assert_eq!(monitor.call(&["MONITOR"])?, "OK");
    let mut blocked = connect()?;
    blocked.send(&["BLPOP", &key, "0"], 1)?;
    let mut idle = connect()?;
    assert_eq!(idle.call(&["CLIENT", "SETNAME", "idle"])?, "OK");
    await_absence(&mut connect()?, "idle")?;
    for flag in ["P", "O", "b"] {
        let listed = connect()?.call(&["CLIENT", "LIST", "FLAGS", flag])?;
        ensure!(listed.starts_with("id="), "{flag} is closed: {listed}");
    }
    assert_eq!(connect()?.call(&["LPUSH", &key, "job"])?, "1");
    let popped = blocked.exchange(b"")?;
    ensure!(popped.ends_with(b"\r\njob\r\n"), "{}", popped.escape_ascii());

    cluster.run(&["set", "timeout", "0"])?;
    wait_for("the node to follow", TEST_TIMEOUT, || {
        ensure!(connect()?.exchange(b"CONFIG GET timeout\r\n")?.ends_with(b"\r\n0\r\n"));
        Ok(())
    })
}
