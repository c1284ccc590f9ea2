//! A request within the stated limits is answered, however long it takes and however small its node is.

use std::io::Write;
use std::net::Shutdown;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use testkit::known_bug::{Outcome, expect_failure};
use testkit::raw_client::RawClient;
use testkit::{ClusterPlan, ProcessId, ReplyText, TEST_TIMEOUT, TestCluster, wait_for};

use crate::fixture::noise;
use crate::program::small_plan;

/// A node's client, and a hash tag of that node. The node keeps its lanes, even if it gets no core.
fn start(node_flags: &[&str]) -> Result<(TestCluster, RawClient, String)> {
    let node_flags = node_flags.iter().map(|&it| it.into()).collect();
    let mut cluster = TestCluster::start(ClusterPlan { nodes: 3, node_flags, ..small_plan() })?;
    let mut client = RawClient::connect(cluster.address(0))?;
    let tag = format!("{{{}}}", client.own_key()?);
    cluster.pause(ProcessId::Controller(0));
    Ok((cluster, client, tag))
}

/// A busy machine can hold up a node's parities or leases for longer than a request waits.
fn is_due_to_stall(reply: &str) -> bool {
    ["-TRYAGAIN", "-UNCERTAIN", "-CLUSTERDOWN"].iter().any(|code| reply.starts_with(code))
}

/// Stores ever longer unions, until one has outlasted the 3 s for which a read would go on.
fn expect_long_write_answered(then: impl Fn(&mut RawClient) -> Result<()>) -> Result<()> {
    const MEMBERS: usize = 200_000;
    let (cluster, mut client, tag) = start(&[])?;
    for first in (0..MEMBERS).step_by(200) {
        let members = Vec::from_iter((first..first + 200).map(|it| it.to_string()));
        ask(&mut client, &[vec!["SADD".into(), tag.clone()], members].concat())?.accepted()?;
    }
    let (target, mut sources) = (format!("{tag}union"), 4);
    for _ in 0..20 {
        let (mut client, sent_at) = (RawClient::connect(cluster.address(0))?, Instant::now());
        let count = sources.to_string();
        client.send(&[vec!["ZUNIONSTORE", &target, &count], vec![&tag; sources]].concat(), 1)?;
        then(&mut client)?;
        let reply = client.reply()?;
        if !is_due_to_stall(&reply) {
            ensure!(reply == MEMBERS.to_string(), "the union gave {reply}");
            if sent_at.elapsed() > Duration::from_millis(3500) {
                return Ok(());
            }
            sources *= 2;
        }
    }
    bail!("no long union was stored")
}

#[test]
fn a_long_write_of_a_half_closed_client_is_answered() -> Result<()> {
    expect_long_write_answered(|client| Ok(client.stream.shutdown(Shutdown::Write)?))
}

#[test]
fn a_long_write_is_answered_though_a_long_pipeline_waits_behind_it() -> Result<()> {
    expect_long_write_answered(|client| client.send(&["ECHO", &"x".repeat(1000)], 280))
}

#[test]
fn a_long_read_of_a_half_closed_client_gets_an_error_and_the_write_behind_it_runs() -> Result<()> {
    let (cluster, mut client, tag) = start(&[])?;
    for number in 0..20_000 {
        client.send(&["SET", &format!("{tag}{}{number}", "a".repeat(1000)), ""], 1)?;
    }
    client.require_replies(20_000)?;

    let mut client = RawClient::connect(cluster.address(0))?;
    let requests = format!("KEYS *{}b\r\nINCR {tag}count\r\n", "a".repeat(500));
    client.stream.write_all(requests.as_bytes())?;
    client.stream.shutdown(Shutdown::Write)?;
    let (keys, count) = (client.reply()?, client.reply()?);
    ensure!(keys.starts_with("-ERR this read"), "KEYS gave {keys}");
    ensure!(count == "1" || is_due_to_stall(&count), "INCR gave {count}");
    Ok(())
}

/// Sends a request until no stall has held it up. A closed connection is an error at once.
fn ask(client: &mut RawClient, words: &[impl AsRef<[u8]>]) -> Result<ReplyText> {
    let mut request = redis::Cmd::new();
    words.iter().for_each(|word| _ = request.arg(word.as_ref()));
    wait_for("an answer", TEST_TIMEOUT, || {
        let sent = client.stream.write_all(&request.get_packed_command());
        match sent.map_err(anyhow::Error::from).and_then(|()| client.reply()) {
            Ok(reply) if is_due_to_stall(&reply) => bail!(reply),
            outcome => Ok(outcome),
        }
    })?
}

#[test]
fn a_node_of_160_mib_takes_the_longest_string() -> Result<()> {
    let (_cluster, mut client, key) = start(&["--memory", "160MiB"])?;
    assert_eq!(ask(&mut client, &[b"SET", key.as_bytes(), &noise(1, 8 << 20)])?, "OK");
    assert_eq!(ask(&mut client, &["STRLEN", &key])?, "8388608");

    assert_eq!(ask(&mut client, &["DEL", &key])?, "1");
    assert_eq!(ask(&mut client, &["MULTI"])?, "OK");
    assert_eq!(ask(&mut client, &[b"SET", key.as_bytes(), &noise(2, 8 << 20)])?, "QUEUED");
    ask(&mut client, &["EXEC"])?.accepted()?;
    assert_eq!(ask(&mut client, &["STRLEN", &key])?, "8388608");
    Ok(())
}

#[test]
fn a_small_node_restores_a_set_that_fits_and_names_the_limit_for_one_that_does_not() -> Result<()> {
    let (_cluster, mut client, key) = start(&["--memory", "128MiB"])?;
    let mut restore = |members: u64| {
        let set = rdb::Value::Set((0..members).map(|it| format!("{it:016}").into()).collect());
        ask(&mut client, &[b"RESTORE", key.as_bytes(), b"0", &rdb::dump(&set), b"REPLACE"])
    };
    assert_eq!(restore(80_000)?, "OK");
    assert_eq!(restore(300_000)?, "OK");
    let refusal = restore(900_000)?;
    ensure!(refusal.starts_with("-OOM") && refusal.contains("memory"), "RESTORE gave {refusal}");
    assert_eq!(ask(&mut client, &["SCARD", &key])?, "300000");
    Ok(())
}

#[test]
fn long_requests_that_do_not_fit_together_are_answered_and_keep_their_connections() -> Result<()> {
    let (cluster, _, key) = start(&["--memory", "160MiB"])?;
    // No part of a refused value may be taken for a request.
    let value = "PING\r\n".repeat((8 << 20) / 6);
    let request = redis::cmd("SET").arg(&key).arg(value).arg("EX").arg(999).get_packed_command();
    let (most, rest) = request.split_at(request.len() - 1000);
    let mut clients = Vec::new();
    for _ in 0..4 {
        clients.push_mut(RawClient::connect(cluster.address(0))?).stream.write_all(most)?;
    }
    let mut refusals = 0;
    for client in &mut clients {
        client.stream.write_all(&[rest, b"ECHO next\r\n"].concat())?;
        let reply = client.reply()?;
        ensure!(reply == "OK" || reply.starts_with("-OOM") || is_due_to_stall(&reply), "{reply}");
        refusals += usize::from(reply.contains("buffers"));
        assert_eq!(client.reply()?, "next");
    }
    ensure!((1..4).contains(&refusals), "{refusals} of four were refused");
    Ok(())
}

#[test]
fn a_request_that_outgrows_the_buffers_aborts_its_transaction() -> Result<()> {
    let (_cluster, mut client, key) = start(&["--memory", "96MiB"])?;
    assert_eq!(ask(&mut client, &["MULTI"])?, "OK");
    assert_eq!(ask(&mut client, &["INCR", &key])?, "QUEUED");
    let refusal = ask(&mut client, &[b"SET", key.as_bytes(), &noise(1, 8 << 20)])?;
    ensure!(refusal.starts_with("-OOM"), "SET gave {refusal}");
    ensure!(ask(&mut client, &["EXEC"])?.starts_with("-EXECABORT"));
    assert_eq!(ask(&mut client, &["EXISTS", &key])?, "0");
    Ok(())
}

#[test]
fn known_bug_a_long_string_cannot_be_overwritten_without_room_for_both() -> Result<()> {
    expect_failure(|| {
        let (_cluster, mut client, tag) = start(&["--memory", "160MiB"])?;
        let mut set = |number: u64, seed| {
            let key = format!("{tag}{number}");
            ask(&mut client, &[b"SET", key.as_bytes(), &noise(seed, 8 << 20)])
        };
        for number in 0..20 {
            if set(number, 1)? != "OK" {
                break;
            }
            let reply = set(number, 2)?;
            if reply.starts_with("-OOM") {
                return Ok(Outcome::Shown(format!("overwriting string {number} gave {reply}")));
            }
        }
        Ok(Outcome::Held)
    })
}

#[test]
fn a_small_node_restores_a_set_that_it_cannot_sort_at_once() -> Result<()> {
    let (cluster, mut client, key) = start(&["--memory", "128MiB"])?;
    for batch in 0..250 {
        let members = (0..1000).map(|it| format!("m{batch:03}{it:03}"));
        let words = Vec::from_iter(["SADD".into(), key.clone()].into_iter().chain(members));
        wait_for("an addition", TEST_TIMEOUT, || Ok(ask(&mut client, &words)?.parse::<u64>()?))?;
    }
    let mut reader = redis::Client::open(format!("redis://{}", cluster.address(0)))?;
    let payload: Vec<u8> = wait_for("the payload", TEST_TIMEOUT, || {
        Ok(redis::cmd("DUMP").arg(&key).query(&mut reader)?)
    })?;
    let reply = ask(&mut client, &[b"RESTORE", key.as_bytes(), b"0", &payload, b"REPLACE"])?;
    ensure!(reply == "OK", "RESTORE gave {reply}");
    assert_eq!(ask(&mut client, &["SCARD", &key])?, "250000");
    Ok(())
}

#[test]
fn a_small_node_refuses_a_request_that_is_longer_than_its_buffers() -> Result<()> {
    let (_cluster, mut client, key) = start(&["--memory", "128MiB"])?;
    let list = rdb::Value::List((0..15_000).map(|it| noise(it, 1000)).collect());
    let refusal = ask(&mut client, &[b"RESTORE", key.as_bytes(), b"0", &rdb::dump(&list)])?;
    ensure!(refusal.starts_with("-OOM"), "RESTORE gave {refusal}");
    assert_eq!(ask(&mut client, &["EXISTS", &key])?, "0");
    Ok(())
}
