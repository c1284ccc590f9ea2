//! Messages through a gateway keep their order, and a subscriber that could miss some is closed.

use testkit::ProcessId;

use super::*;
use crate::fixture::await_repair;

/// The only node of which `is_it` holds.
fn find_node(
    cluster: &TestCluster,
    question: &[&str],
    is_it: impl Fn(&str) -> bool,
) -> Result<usize> {
    for node in cluster.running_nodes() {
        if is_it(&RawClient::connect(cluster.address(node))?.call(question)?) {
            return Ok(node);
        }
    }
    anyhow::bail!("no node has given the answer")
}

#[test]
fn a_client_s_messages_go_to_no_other_node_while_its_first_may_still_deliver_some() -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut publisher = gateway.client()?;
    publisher.call(&["PUBLISH", "news", "0"])?.parse::<u64>()?;
    let has_published = |stats: &str| stats.contains("cmdstat_publish");
    let first = find_node(&cluster, &["INFO", "commandstats"], has_published)?;
    cluster.pause(ProcessId::Node(first));
    ensure!(publisher.call(&["PUBLISH", "news", "1"])?.starts_with("-UNCERTAIN"));
    ensure!(publisher.call(&["PUBLISH", "news", "2"])?.starts_with("-CLUSTERDOWN"));
    assert_eq!(read_until_closed(publisher.stream)?, b"");

    // A node whose process has ended delivers nothing more, so its publishers simply move on.
    cluster.kill(ProcessId::Node(first));
    await_repair(&cluster, first)?;
    let mut publisher = gateway.client()?;
    publisher.call(&["PUBLISH", "news", "3"])?.parse::<u64>()?;
    let second = find_node(&cluster, &["INFO", "commandstats"], has_published)?;
    cluster.terminate(ProcessId::Node(second))?;
    publisher.call(&["PUBLISH", "news", "4"])?.parse::<u64>()?;
    Ok(())
}

#[test]
fn a_gateway_closes_a_subscriber_whose_node_hangs() -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut subscriber = gateway.client()?;
    ensure!(subscriber.call(&["PSUBSCRIBE", "news*"])?.starts_with("Array"));
    let node = find_node(&cluster, &["PUBSUB", "NUMPAT"], |count| count == "1")?;
    cluster.pause(ProcessId::Node(node));
    assert_eq!(read_until_closed(subscriber.stream)?, b"");
    Ok(())
}

#[test]
fn no_message_overtakes_one_whose_link_to_its_node_has_broken() -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut publisher = gateway.client()?;
    publisher.call(&["PUBLISH", "news", "0"])?.parse::<u64>()?;
    let taker =
        find_node(&cluster, &["INFO", "commandstats"], |stats| stats.contains("cmdstat_publish"))?;
    let mut subscriber = RawClient::connect(cluster.address(taker))?;
    subscriber.call(&["PSUBSCRIBE", "room*"])?;
    let mut admin = RawClient::connect(cluster.address(taker))?;
    let earlier = String::from_iter((0..16).map(|room| format!("PUBLISH room{room} earlier\r\n")));

    // Some of the messages wait for a home that does not answer.
    cluster.pause(ProcessId::Controller(0));
    cluster.pause(ProcessId::Node((taker + 1) % 4));
    publisher.stream.write_all(earlier.as_bytes())?;
    wait_for("the node to take the messages", TEST_TIMEOUT, || {
        ensure!(admin.call(&["INFO", "commandstats"])?.contains("cmdstat_publish:calls=17,"));
        Ok(())
    })?;
    admin.call(&["CLIENT", "KILL", "TYPE", "normal"])?.parse::<u64>()?;
    (0..16).try_for_each(|_| publisher.reply().map(drop))?;
    for room in 0..16 {
        publisher.call(&["PUBLISH", &format!("room{room}"), "later"])?;
    }
    for _ in 0..16 {
        let message = subscriber.exchange(b"")?;
        ensure!(message.ends_with(b"earlier\r\n"), "{}", message.escape_ascii());
    }
    Ok(())
}
