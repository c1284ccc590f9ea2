//! `CLIENT TRACKING` on real sockets, for the changes that no request at the node makes.

use anyhow::{Result, ensure};
use resp::RespReply;
use testkit::raw_client::RawClient;
use testkit::{ClusterPlan, LinkMode, ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use crate::program::small_plan;

pub fn tracking(cluster: &TestCluster, node: usize, options: &[&str]) -> Result<RawClient> {
    let mut client = RawClient::connect(cluster.address(node))?;
    client.require(&["HELLO", "3"])?;
    ensure!(client.call(&[&["CLIENT", "TRACKING", "ON"], options].concat())? == "OK");
    Ok(client)
}

/// Reads on to the next push, and returns its key, or `None` for the null invalidation.
pub fn next_invalidation(client: &mut RawClient) -> Result<Option<String>> {
    loop {
        let bytes = client.exchange(b"")?;
        if let Some((RespReply::Push(items), _)) = RespReply::parse(&bytes)? {
            let key = items[1].as_array().and_then(|keys| keys[0].as_bytes());
            return Ok(key.map(|key| String::from_utf8_lossy(key).into()));
        }
    }
}

#[test]
fn a_reader_and_a_subscriber_hear_that_a_key_or_a_field_has_expired() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let key = RawClient::connect(cluster.address(0))?.own_key()?;
    for expire in [&["PEXPIRE", &key, "1000"][..], &["HPEXPIRE", &key, "1000", "FIELDS", "1", "a"]]
    {
        // A node that is held up by a busy machine may send the null invalidation instead.
        wait_for("the key to be named", TEST_TIMEOUT, || {
            let mut reader = tracking(&cluster, 0, &[])?;
            let mut subscriber = tracking(&cluster, 0, &["BCAST", "PREFIX", "own:", "NOLOOP"])?;
            subscriber.require(&["HSET", &key, "a", "1", "b", "2"])?;
            subscriber.require(expire)?;
            ensure!(reader.call(&["HLEN", &key])? == "2");
            for client in [&mut reader, &mut subscriber] {
                ensure!(next_invalidation(client)?.as_ref() == Some(&key));
            }
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn an_owner_that_is_cut_off_has_its_clients_drop_their_caches() -> Result<()> {
    let cluster = TestCluster::start(ClusterPlan { breakable_links: true, ..small_plan() })?;
    // A node that is cut off before it has ever served has nothing to invalidate (journal/565).
    wait_for("the node to serve its lanes", TEST_TIMEOUT, || {
        let mut client = RawClient::connect(cluster.address(0))?;
        client.own_key()?;
        ensure!(client.call(&["DBSIZE"])? == "0");
        Ok(())
    })?;
    let mut reader = wait_for("a reader with no invalidation on its way", TEST_TIMEOUT, || {
        let mut reader = tracking(&cluster, 0, &[])?;
        for _ in 0..2 {
            ensure!(reader.call(&["PING"])? == "PONG");
        }
        Ok(reader)
    })?;
    for other in cluster.parts().into_iter().filter(|it| *it != ProcessId::Node(0)) {
        cluster.network().set(other, ProcessId::Node(0), LinkMode::Cut);
    }
    assert_eq!(next_invalidation(&mut reader)?, None);
    Ok(())
}

#[test]
fn the_heirs_of_a_frozen_owner_speak_for_it_and_it_speaks_first_when_it_resumes() -> Result<()> {
    let mut cluster = TestCluster::start(ClusterPlan { k: 3, m: 2, nodes: 6, ..small_plan() })?;
    let mut clients: Vec<_> =
        cluster.nodes().map(|node| tracking(&cluster, node, &[])).collect::<Result<_>>()?;
    cluster.pause(ProcessId::Node(0));
    // There are many stripes, and each has one node outside it. So every other node is an heir.
    for heir in &mut clients[1..] {
        assert_eq!(next_invalidation(heir)?, None);
    }
    cluster.wait_until("protected")?;
    clients[0].send(&["PING"], 1)?;
    cluster.resume(ProcessId::Node(0));
    assert_eq!(clients[0].exchange(b"")?, commands::NULL_INVALIDATION);
    Ok(())
}
