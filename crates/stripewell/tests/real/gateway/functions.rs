//! Libraries of functions and long searches, at the nodes and through a gateway.

use testkit::{ClusterPlan, ProcessId};

use super::*;

fn shop(price: u32) -> String {
    format!(
        "#!lua name=shop
        redis.register_function('buy', function(keys) return redis.call('incrby', keys[1], {price}) end)
        redis.register_function('price', function() return {price} end)
        redis.register_function('fail', function(keys) redis.call('incr', keys[1]) error({{err = 'TRYAGAIN later'}}) end)
        redis.register_function('fill', function(keys) for i = 1, 200000 do redis.call('sadd', keys[1], i) end return 1 end)"
    )
}

fn assert_price_everywhere(cluster: &TestCluster, price: &str) -> Result<()> {
    for node in cluster.running_nodes() {
        let mut client = wait_for("the node to listen", TEST_TIMEOUT, || {
            RawClient::connect(cluster.address(node))
        })?;
        assert_eq!(client.call(&["FCALL", "price", "0"])?, price);
    }
    Ok(())
}

#[test]
fn a_library_outlives_deaths_and_restarts_and_reaches_a_node_that_joins() -> Result<()> {
    let mut cluster = TestCluster::start(ClusterPlan { keeps_lanes: true, ..small_plan() })?;
    // A cluster client sends the same request to every master.
    for address in cluster.addresses() {
        assert_eq!(RawClient::connect(address)?.call(&["FUNCTION", "LOAD", &shop(3)])?, "shop");
    }
    cluster.kill_machine(0)?;
    cluster.wait_until("protected")?;
    cluster.add_node(&[])?;
    assert_price_everywhere(&cluster, "3")?;

    let nodes = Vec::from_iter(cluster.running_nodes().into_iter().map(ProcessId::Node));
    let everything = [&nodes[..], &[ProcessId::Controller(0)]].concat();
    cluster.kill_at_once(&everything);
    everything.into_iter().try_for_each(|process| cluster.restart(process))?;
    cluster.wait_until("protected")?;
    assert_price_everywhere(&cluster, "3")?;

    for node in cluster.running_nodes() {
        let mut client = RawClient::connect(cluster.address(node))?;
        assert_eq!(client.call(&["FUNCTION", "DELETE", "shop"])?, "OK");
    }
    assert_price_everywhere(&cluster, "-ERR Function not found")?;
    cluster.check_alive()
}

#[test]
fn a_function_that_a_gateway_has_loaded_runs_at_once_and_once_for_any_key() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut client = gateway.client()?;
    for price in 1..=10 {
        assert_eq!(client.call(&["FUNCTION", "LOAD", "REPLACE", &shop(price)])?, "shop");
        for key in 0..10 {
            assert_eq!(
                client.call(&["FCALL", "buy", "1", &format!("{price}:{key}")])?,
                price.to_string()
            );
        }
    }
    assert_eq!(client.call(&["FUNCTION", "LOAD", &shop(1)])?, "-ERR Library 'shop' already exists");
    ensure!(client.call(&["FCALL", "fail", "1", "count"])?.starts_with("-TRYAGAIN later"));
    assert_eq!(client.call(&["GET", "count"])?, "1");
    assert_eq!(client.call(&["FCALL", "fill", "1", "set"])?, "1");
    assert_eq!(client.call(&["SCARD", "set"])?, "200000");
    assert_eq!(client.exchange(b"MULTI\r\n")?, b"+OK\r\n");
    assert_eq!(client.call(&["FCALL", "buy", "1", "count"])?, "QUEUED");
    assert_eq!(client.exchange(b"EXEC\r\n")?, b"*1\r\n:11\r\n");
    ensure!(client.exchange(b"FUNCTION LIST\r\n")?.starts_with(b"*1\r\n"));
    assert_eq!(client.call(&["FUNCTION", "FLUSH"])?, "OK");
    assert_price_everywhere(&cluster, "-ERR Function not found")
}

#[test]
fn a_search_through_very_many_members_ends_and_replaces_no_node() -> Result<()> {
    const MEMBERS: usize = 300_000;
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut client = gateway.stock_client()?;
    for first in (0..MEMBERS).step_by(100) {
        let place = |number: usize| (number as f64 / 1e5, 0.0, number);
        redis::cmd("GEOADD")
            .arg("{a}")
            .arg(Vec::from_iter((first..first + 100).map(place)))
            .exec(&mut client)?;
    }
    let version = cluster.status()?["version"].take();
    let area = ["FROMLONLAT", "0", "0", "BYRADIUS", "1000", "km"];
    let found: Vec<usize> =
        redis::cmd("GEOSEARCH").arg("{a}").arg(&area).arg("DESC").query(&mut client)?;
    ensure!(found.into_iter().eq((0..MEMBERS).rev()));
    let stored: usize =
        redis::cmd("GEOSEARCHSTORE").arg(&["{a}near", "{a}"]).arg(&area).query(&mut client)?;
    assert_eq!((stored, client.zcard("{a}near")?), (MEMBERS, MEMBERS));
    ensure!(cluster.status()?["version"] == version, "the map has changed");
    Ok(())
}
