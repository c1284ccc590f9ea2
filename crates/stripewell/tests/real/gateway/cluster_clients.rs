//! A cluster client takes a gateway for a cluster of one node.

use super::*;
use crate::stock_clients::{
    StockClient, go_redis, ioredis, jedis, lettuce, node_redis, redis_py, redis_rs,
};

#[test]
fn a_gateway_names_itself_or_its_balancer_as_the_owner_of_every_slot() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut client = gateway.client()?;
    let nodes = client.call(&["CLUSTER", "NODES"])?;
    let own = format!("{} {}@", client.call(&["CLUSTER", "MYID"])?, gateway.port.address());
    ensure!(nodes.starts_with(&own) && nodes.ends_with(" 0-16383\n"), "{nodes}");
    ensure!(client.call(&["CLUSTER", "INFO"])?.contains("cluster_state:ok"));
    let replies = pipeline(
        &mut client,
        "READONLY, ASKING, SET a 1, CLUSTER KEYSLOT a, CLUSTER COUNTKEYSINSLOT 15495, CLUSTER GETKEYSINSLOT 15495 9",
    )?;
    let expected = ["+OK", "+OK", "+OK", ":15495", ":1", r"*1\r\n$1\r\na"];
    ensure!(replies.iter().zip(expected).all(|(reply, it)| reply.contains(it)), "{replies:?}");

    let balanced = TestGateway::start(&cluster, "--announce cache.example:6000")?;
    for reply in pipeline(&mut balanced.client()?, "CLUSTER SLOTS, CLUSTER SHARDS, CLUSTER NODES")?
    {
        ensure!(reply.contains("cache.example") && reply.contains(":6000"), "{reply}");
    }

    // This library would leave single mode by itself, and then refuse commands on several slots.
    let replies = pipeline(&mut client, "CLIENT SETINFO LIB-NAME valkey, CLUSTER SLOTS")?;
    ensure!(replies[1].contains("cluster support disabled"), "{replies:?}");
    Ok(())
}

#[test]
fn stock_cluster_clients_send_everything_through_a_gateway() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let libraries = [redis_py, go_redis, ioredis, jedis, lettuce, redis_rs, node_redis];
    for (number, library) in libraries.into_iter().enumerate() {
        let mut client = StockClient::start(library()?.arg(gateway.port.address().to_string()))?;
        for key in 0..20 {
            assert_eq!(client.ask(&format!("key{key} value{number}"))?, "OK", "library {number}");
            assert_eq!(client.ask(&format!("key{key}"))?, format!("value{number}"));
        }
        for address in cluster.addresses() {
            let list = RawClient::connect(address)?.call(&["CLIENT", "LIST"])?;
            let is_direct =
                |line: &&str| !line.contains("name=gateway") && !line.contains("cmd=client");
            assert_eq!(list.lines().find(is_direct), None, "library {number}");
        }
    }
    Ok(())
}
