//! A verb of transactions that is malformed or refused leaves a gateway's client as it leaves a node's.

use testkit::ProcessId;

use super::*;

/// Each has a place for one request, and then shows whether a queue or a watch is left.
const SCENES: [&str; 3] = [
    "SET a 0, MULTI, INCR a, ?, INCR a, EXEC, GET a",
    "SET a 0, WATCH a, INCR a, ?, MULTI, INCR a, EXEC, GET a",
    "SET a 0, WATCH a, INCR a, MULTI, ?, MULTI, INCR a, EXEC, GET a",
];

fn assert_same_replies(
    requests: &str,
    connect_to_gateway: impl Fn() -> Result<RawClient>,
    connect_to_model: impl Fn() -> Result<RawClient>,
) -> Result<()> {
    for request in requests.split(", ") {
        for scene in SCENES.map(|scene| scene.replace('?', request)) {
            let expected = pipeline(&mut connect_to_model()?, &scene)?;
            assert_eq!(pipeline(&mut connect_to_gateway()?, &scene)?, expected);
        }
    }
    Ok(())
}

/// A client of the node that has the key of the scenes, once it has sent `login`.
fn connect_to_owner(cluster: &TestCluster, login: &[&str]) -> Result<RawClient> {
    for address in cluster.addresses() {
        let mut client = RawClient::connect(address)?;
        client.require(login)?;
        if !client.call(&["GET", "a"])?.starts_with("-MOVED") {
            return Ok(client);
        }
    }
    anyhow::bail!("no node has the key")
}

#[test]
fn a_gateway_takes_malformed_verbs_of_transactions_as_redis_and_a_node_do() -> Result<()> {
    const REQUESTS: &str = "EXEC x, MULTI x, DISCARD x, WATCH, UNWATCH x, RESET x, \
        EXEC, MULTI, DISCARD, WATCH a, UNWATCH, RESET";
    let mut cluster = TestCluster::start(small_plan())?;
    // The key must stay at its node.
    cluster.pause(ProcessId::Controller(0));
    let gateway = TestGateway::start(&cluster, "")?;
    let redis = SourceServers::single("redis-server", "")?;
    assert_same_replies(REQUESTS, || gateway.client(), || RawClient::connect(redis.address(0)))?;
    let requests = format!("{REQUESTS}, WATCH a b");
    assert_same_replies(&requests, || gateway.client(), || connect_to_owner(&cluster, &["PING"]))
}

#[test]
fn a_forbidden_watch_inside_a_transaction_discards_it_at_a_gateway_too() -> Result<()> {
    let (mut cluster, _users) = super::rights::cluster_with_users()?;
    cluster.pause(ProcessId::Controller(0));
    let gateway = TestGateway::start(&cluster, "")?;
    let login = ["AUTH", "narrow", "secret"];
    let connect_to_gateway = || {
        let mut client = gateway.client()?;
        assert_eq!(client.call(&login)?, "OK");
        Ok(client)
    };
    assert_same_replies("WATCH {a}other", connect_to_gateway, || connect_to_owner(&cluster, &login))
}
