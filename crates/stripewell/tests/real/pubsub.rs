//! Publish and subscribe, and events of keys, on real sockets.

use std::collections::BTreeMap;
use std::io::Write;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use resp::{RespReply, encode_request};
use testkit::raw_client::{RawClient, read_until_closed};
use testkit::{ClusterPlan, ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use crate::fixture::{await_repair, lose};
use crate::program::small_plan;

/// A connection that has been answered for one subscription.
fn subscribed(cluster: &TestCluster, node: usize, words: [&str; 2]) -> Result<RawClient> {
    let mut client = RawClient::connect(cluster.address(node))?;
    client.send(&words, 1)?;
    let answer = next_words(&mut client)?;
    ensure!(answer[0].eq_ignore_ascii_case(words[0]), "{answer:?}");
    Ok(client)
}

/// The strings of the next reply or message.
fn next_words(client: &mut RawClient) -> Result<Vec<String>> {
    let bytes = client.exchange(b"")?;
    let (reply, _) = RespReply::parse(&bytes)?.context("it is complete")?;
    let items = reply.as_array().with_context(|| format!("{reply:?}"))?;
    let words = items.iter().filter_map(RespReply::as_bytes);
    Ok(words.map(|word| String::from_utf8_lossy(word).into()).collect())
}

/// The channel and the payload of the next message.
fn next_message(client: &mut RawClient) -> Result<[String; 2]> {
    let words = next_words(client)?;
    words.last_chunk().cloned().filter(|_| words[0].ends_with("message")).context(words.join(" "))
}

/// Publishes these numbers in one pipeline, each to a channel of its own among 64.
fn publish(client: &mut RawClient, numbers: std::ops::Range<usize>) -> Result<()> {
    let mut requests = Vec::new();
    for number in numbers.clone() {
        encode_request(&mut requests, &["PUBLISH", &room_of(number), &number.to_string()]);
    }
    client.stream.write_all(&requests)?;
    numbers.into_iter().try_for_each(|_| {
        let reply = client.reply()?;
        ensure!(reply.parse::<u64>().is_ok(), "{reply}");
        Ok(())
    })
}

fn room_of(number: usize) -> String {
    format!("room:{}", number % 64)
}

fn expect_numbers(client: &mut RawClient, numbers: impl Iterator<Item = usize>) -> Result<()> {
    for number in numbers {
        assert_eq!(next_message(client)?, [room_of(number), number.to_string()]);
    }
    Ok(())
}

#[test]
fn subscribers_get_every_message_in_order_through_a_drain_and_two_kills() -> Result<()> {
    let mut cluster = TestCluster::start(ClusterPlan { nodes: 9, k: 3, m: 2, ..small_plan() })?;
    let mut of_all = subscribed(&cluster, 0, ["PSUBSCRIBE", "room:*"])?;
    let mut of_each = subscribed(&cluster, 1, ["SUBSCRIBE", &room_of(0)])?;
    for room in 1..64 {
        of_each.require(&["SUBSCRIBE", &room_of(room)])?;
    }
    let mut publisher = RawClient::connect(cluster.address(2))?;
    let has_ended = std::sync::atomic::AtomicBool::new(false);
    std::thread::scope(|scope| {
        let traffic = scope.spawn(|| -> Result<()> {
            let mut next = 0;
            while !has_ended.load(std::sync::atomic::Ordering::Relaxed) {
                publish(&mut publisher, next..next + 100)?;
                expect_numbers(&mut of_all, next..next + 100)?;
                expect_numbers(&mut of_each, next..next + 100)?;
                next += 100;
                std::thread::sleep(std::time::Duration::from_millis(1));
            }
            Ok(())
        });
        let faults = (|| {
            // The first subscriber's node gives all its lanes away.
            cluster.run(&["drain", &cluster.address(0)])?;
            await_repair(&cluster, 0)?;
            lose(&mut cluster, 3)?;
            lose(&mut cluster, 4).map(drop)
        })();
        has_ended.store(true, std::sync::atomic::Ordering::Relaxed);
        traffic.join().expect("the messages are as they were published").and(faults)
    })
}

#[test]
fn a_shard_subscription_follows_its_slot_and_hears_scripts_there() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let channel = RawClient::connect(cluster.address(0))?.own_key()?;
    let mut elsewhere = RawClient::connect(cluster.address(1))?;
    assert!(elsewhere.call(&["SSUBSCRIBE", &channel])?.starts_with("-MOVED"));
    let mut subscriber = subscribed(&cluster, 0, ["SSUBSCRIBE", &channel])?;
    cluster.run(&["drain", &cluster.address(0)])?;
    await_repair(&cluster, 0)?;
    let script = "return redis.call('spublish', KEYS[1], redis.call('incr', KEYS[1]))";
    at_owner(&cluster, &["EVAL", script, "1", &channel])?;
    assert_eq!(next_message(&mut subscriber)?, [&channel, "1"]);
    Ok(())
}

/// Sends a request to each running node, until one serves it.
fn at_owner(cluster: &TestCluster, words: &[&str]) -> Result<String> {
    wait_for("a node to serve the request", TEST_TIMEOUT, || {
        for node in cluster.running_nodes() {
            let reply = RawClient::connect(cluster.address(node))?.call(words)?;
            if !reply.starts_with('-') {
                return Ok(reply.into());
            }
        }
        anyhow::bail!("each has refused it")
    })
}

#[test]
fn a_subscriber_that_never_reads_is_closed_and_the_others_lose_nothing() -> Result<()> {
    const MESSAGES: usize = 1600;
    let cluster = TestCluster::start(small_plan())?;
    let stuck = subscribed(&cluster, 0, ["SUBSCRIBE", "news"])?;
    let mut reader = subscribed(&cluster, 0, ["SUBSCRIBE", "news"])?;
    let mut publisher = RawClient::connect(cluster.address(1))?;
    let (payload, before) = ("x".repeat(64 << 10), cluster.resident_bytes(0)?);
    let mut peak = before;
    for _ in 0..MESSAGES {
        publisher.require(&["PUBLISH", "news", &payload])?;
        assert_eq!(next_message(&mut reader)?[1], payload);
        peak = peak.max(cluster.resident_bytes(0)?);
    }
    assert!(read_until_closed(stuck.stream)?.len() < MESSAGES * payload.len() / 2);
    assert!(peak - before < 32 << 20, "it grew by {} bytes", peak - before);
    Ok(())
}

#[test]
fn each_master_announces_its_own_keys_until_the_cluster_is_told_to_share_them() -> Result<()> {
    const EXPIRED: [&str; 2] = ["SUBSCRIBE", "__keyevent@0__:expired"];
    let mut cluster = TestCluster::start(ClusterPlan { nodes: 5, ..small_plan() })?;
    let (mut listeners, mut keys) = (Vec::new(), BTreeMap::new());
    for node in cluster.nodes() {
        let mut client = RawClient::connect(cluster.address(node))?;
        assert_eq!(client.call(&["CONFIG", "SET", "notify-keyspace-events", "Ex"])?, "OK");
        listeners.push(subscribed(&cluster, node, EXPIRED)?);
        keys.extend(client.own_key().ok().map(|key| (node, key)));
    }
    // The second round would show an event of the first that had reached another node.
    for _ in 0..2 {
        for (&node, key) in &keys {
            at_owner(&cluster, &["SET", key, "1", "PX", "20"])?;
            assert_eq!(&next_message(&mut listeners[node])?[1], key);
        }
    }

    cluster.run(&["set", "key-events", "cluster"])?;
    // A node answers these only once it has a map that is later than that change.
    for flags in ["Exl", "Ex"] {
        for address in cluster.addresses() {
            assert_eq!(
                RawClient::connect(address)?.call(&[
                    "CONFIG",
                    "SET",
                    "notify-keyspace-events",
                    flags
                ])?,
                "OK"
            );
        }
    }
    for key in keys.values() {
        at_owner(&cluster, &["SET", key, "1", "PX", "20"])?;
        assert_eq!(&next_message(&mut listeners[0])?[1], key);
    }
    // The settings reach a node that no client has configured, as they reach the heirs of a dead one.
    let newcomer = cluster.add_node(&[])?;
    lose(&mut cluster, *keys.keys().last().expect("two nodes have keys"))?;
    // The events of that owner's last writes could have been lost.
    let former = listeners.remove(0);
    assert_eq!(testkit::raw_client::read_until_closed(former.stream)?, b"");
    listeners.insert(0, subscribed(&cluster, 0, EXPIRED)?);
    let mut listener = subscribed(&cluster, newcomer, EXPIRED)?;
    for key in keys.values() {
        at_owner(&cluster, &["SET", key, "1", "PX", "20"])?;
        assert_eq!(&next_message(&mut listener)?[1], key);
        assert_eq!(&next_message(&mut listeners[0])?[1], key);
    }
    cluster.kill(ProcessId::Controller(0));
    let mut client = RawClient::connect(cluster.address(0))?;
    assert_eq!(client.call(&["CONFIG", "SET", "notify-keyspace-events", "xE"])?, "OK");
    assert!(client.call(&["CONFIG", "SET", "notify-keyspace-events", ""])?.contains("controller"));
    Ok(())
}

#[test]
fn a_flood_of_events_closes_no_client_that_has_not_subscribed() -> Result<()> {
    const FILL: &str = "for number = 1, 200 do \
                        redis.call('set', KEYS[1] .. string.rep('k', 1000) .. number, 1, 'pxat', ARGV[1]) end";
    let node_flags = vec!["--memory=128MiB".into()];
    let cluster = TestCluster::start(ClusterPlan { nodes: 9, node_flags, ..small_plan() })?;
    cluster.run(&["set", "key-events", "cluster"])?;
    let mut bystander = RawClient::connect(cluster.address(0))?;
    assert_eq!(bystander.call(&["CONFIG", "SET", "notify-keyspace-events", "KEx"])?, "OK");
    // The queue is at its longest only for a moment, until its subscriber is closed.
    for _ in 0..3 {
        let _stuck = subscribed(&cluster, 0, ["PSUBSCRIBE", "__key*"])?;
        let expiry = UNIX_EPOCH.elapsed()? + Duration::from_secs(5);
        for tag in 0..160 {
            at_owner(
                &cluster,
                &["EVAL", FILL, "1", &format!("{{{tag}}}"), &expiry.as_millis().to_string()],
            )?;
        }
        while UNIX_EPOCH.elapsed()? < expiry + Duration::from_secs(3) {
            assert_eq!(bystander.call(&["PING"])?, "PONG");
            std::thread::sleep(Duration::from_millis(5));
        }
    }
    for node in cluster.nodes() {
        wait_for("the keys to expire", TEST_TIMEOUT, || {
            ensure!(RawClient::connect(cluster.address(node))?.call(&["DBSIZE"])? == "0");
            Ok(())
        })?;
    }
    assert_eq!(bystander.call(&["PING"])?, "PONG");
    Ok(())
}
