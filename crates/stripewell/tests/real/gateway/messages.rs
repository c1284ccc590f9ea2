//! Messages through a gateway keep their order, and a subscriber that could miss some is closed.

use testkit::{LinkMode, ProcessId};

use super::*;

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

fn await_messages(node: &mut RawClient, count: usize) -> Result<()> {
    wait_for("the node to take the messages", TEST_TIMEOUT, || {
        ensure!(
            node.call(&["INFO", "commandstats"])?
                .contains(&format!("cmdstat_publish:calls={count},"))
        );
        Ok(())
    })
}

#[test]
fn pubsub_describes_the_subscribers_of_every_master() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut subscribers = Vec::new();
    for _ in 0..12 {
        let mut subscriber = gateway.client()?;
        ensure!(subscriber.exchange(b"SUBSCRIBE room\r\n")?.ends_with(b":1\r\n"));
        subscribers.push(subscriber);
    }
    ensure!(subscribers[0].exchange(b"PSUBSCRIBE a*\r\n")?.ends_with(b":2\r\n"));
    let mut client = gateway.client()?;
    let counts = client.exchange(b"PUBSUB NUMSUB room hall\r\n")?;
    assert_eq!(counts, b"*4\r\n$4\r\nroom\r\n:12\r\n$4\r\nhall\r\n:0\r\n");
    assert_eq!(client.exchange(b"PUBSUB CHANNELS\r\n")?, b"*1\r\n$4\r\nroom\r\n");
    assert_eq!(client.call(&["PUBSUB", "NUMPAT"])?, "1");
    Ok(())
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
    Ok(())
}

#[test]
fn a_gateway_s_publisher_moves_on_from_a_node_that_has_delivered_all_its_messages() -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut publisher = gateway.client()?;
    assert_eq!(publisher.call(&["PUBLISH", "news", "0"])?, "0");
    let first =
        find_node(&cluster, &["INFO", "commandstats"], |it| it.contains("cmdstat_publish"))?;
    cluster.terminate(ProcessId::Node(first))?;
    assert_eq!(publisher.call(&["PUBLISH", "news", "1"])?, "0");
    Ok(())
}

/// A node may owe its messages to a dead member, which counts as wanting every channel.
#[test]
fn a_gateway_s_publisher_moves_on_or_is_told_why_not_after_a_stop_beside_a_dead_member()
-> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    crate::fixture::lose(&mut cluster, 0)?;
    let mut publisher = gateway.client()?;
    assert_eq!(publisher.call(&["PUBLISH", "news", "0"])?, "0");
    let first =
        find_node(&cluster, &["INFO", "commandstats"], |it| it.contains("cmdstat_publish"))?;
    cluster.terminate(ProcessId::Node(first))?;
    let reply = publisher.call(&["PUBLISH", "news", "1"])?;
    if reply != "0" {
        ensure!(reply.starts_with("-CLUSTERDOWN this connection's last messages"), "{reply}");
        assert_eq!(read_until_closed(publisher.stream)?, b"");
        assert_eq!(gateway.client()?.call(&["PUBLISH", "news", "1"])?, "0");
    }
    Ok(())
}

/// A cluster in which a cut link stays broken, as it does where no third node reaches both its ends.
fn cluster_with_no_detours() -> Result<TestCluster> {
    let env = vec![("STRIPEWELL_PLANT".to_owned(), "take-detour".to_owned())];
    TestCluster::start(testkit::ClusterPlan { breakable_links: true, env, ..small_plan() })
}

/// Has a client publish while its node cannot reach the subscriber's, and again once `end` has ended that node.
fn assert_nothing_passes_a_gap(end: fn(&mut TestCluster, ProcessId) -> Result<()>) -> Result<()> {
    let mut cluster = cluster_with_no_detours()?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut publisher = gateway.client()?;
    publisher.call(&["PUBLISH", "news", "0"])?.parse::<u64>()?;
    let taker =
        find_node(&cluster, &["INFO", "commandstats"], |it| it.contains("cmdstat_publish"))?;
    let (home, receiver) = ((taker + 1) % 4, (taker + 2) % 4);
    let channel = RawClient::connect(cluster.address(home))?.own_key()?;
    let mut subscriber = RawClient::connect(cluster.address(receiver))?;
    subscriber.require(&["SUBSCRIBE", &channel])?;
    // The map must not tell of the node's end, which would close the subscriber.
    cluster.pause(ProcessId::Controller(0));
    cluster.network().set(ProcessId::Node(taker), ProcessId::Node(receiver), LinkMode::Cut);
    wait_for("a message to be answered", TEST_TIMEOUT, || {
        Ok(publisher.call(&["PUBLISH", &channel, "missed"])?.parse::<u64>()?)
    })?;
    end(&mut cluster, ProcessId::Node(taker))?;
    let reply = publisher.call(&["PUBLISH", &channel, "later"])?;
    // If the gateway knew whom the node owed, and not yet of its end, it has had the subscriber closed first.
    let closed = if reply.starts_with("-CLUSTERDOWN") { publisher } else { subscriber };
    assert_eq!(read_until_closed(closed.stream)?, b"", "{reply}");
    Ok(())
}

#[test]
fn a_gateway_publishes_nothing_past_messages_that_have_ended_with_their_node() -> Result<()> {
    assert_nothing_passes_a_gap(|cluster, node| {
        cluster.kill(node);
        Ok(())
    })?;
    assert_nothing_passes_a_gap(TestCluster::terminate)
}

#[test]
fn a_gateway_takes_no_new_process_for_the_one_that_owes_a_client_s_messages() -> Result<()> {
    static HAS_RESTARTED: std::sync::OnceLock<()> = std::sync::OnceLock::new();
    // The first process ends once it has answered a message, and owes that.
    let (gateway, _dir) = TestGateway::to_scripted_node(1, |socket| {
        let (slots, mut link) =
            (all_slots_at(socket.local_addr()?.port()), RawClient::over(socket));
        let (is_first, mut reply) = (HAS_RESTARTED.get().is_none(), "");
        loop {
            let request = String::from_utf8(link.exchange(reply.as_bytes())?)?;
            if is_first && (request.contains("OWED") || HAS_RESTARTED.get().is_some()) {
                HAS_RESTARTED.get_or_init(|| ());
                return Ok(());
            }
            let is_declaration = matches!(request.lines().nth(6), Some("SHARED" | "OWN"));
            reply = match request.lines().nth(2) {
                Some("CLUSTER") => &slots,
                _ if is_declaration && is_first => "+first\r\n",
                _ if is_declaration => "+second\r\n",
                _ => ":1\r\n",
            };
        }
    })?;
    let mut publisher = gateway.client()?;
    assert_eq!(publisher.call(&["PUBLISH", "news", "missed"])?, "1");
    HAS_RESTARTED.wait();
    let refusal = wait_for("the gateway to find its link broken", TEST_TIMEOUT, || {
        let reply = publisher.call(&["PUBLISH", "news", "later"])?;
        ensure!(!reply.starts_with("-UNCERTAIN"));
        Ok(reply)
    })?;
    ensure!(refusal.starts_with("-CLUSTERDOWN"), "{refusal}");
    assert_eq!(gateway.client()?.call(&["PUBLISH", "news", "another's"])?, "1");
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
fn a_client_that_has_no_subscription_left_outlasts_its_subscribers_link() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let requests = ["UNSUBSCRIBE", "PUNSUBSCRIBE a*", "SUBSCRIBE a", "UNSUBSCRIBE"];
    let (mut client, mut direct) = (gateway.client()?, RawClient::connect(cluster.address(0))?);
    for request in requests.map(|it| format!("{it}\r\n")) {
        assert_eq!(client.exchange(request.as_bytes())?, direct.exchange(request.as_bytes())?);
    }
    for address in cluster.addresses() {
        RawClient::connect(address)?.call(&["CLIENT", "KILL", "TYPE", "normal"])?.parse::<u64>()?;
    }
    std::thread::sleep(std::time::Duration::from_millis(500));
    assert_eq!(client.call(&["SET", "key", "value"])?, "OK");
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
    subscriber.require(&["PSUBSCRIBE", "room*"])?;
    let mut admin = RawClient::connect(cluster.address(taker))?;
    let earlier = String::from_iter((0..16).map(|room| format!("PUBLISH room{room} earlier\r\n")));

    // Some of the messages wait for a home that does not answer.
    cluster.pause(ProcessId::Controller(0));
    cluster.pause(ProcessId::Node((taker + 1) % 4));
    publisher.stream.write_all(earlier.as_bytes())?;
    await_messages(&mut admin, 17)?;
    admin.call(&["CLIENT", "KILL", "TYPE", "normal"])?.parse::<u64>()?;
    publisher.require_replies_or(16, &["UNCERTAIN"])?;
    for room in 0..16 {
        publisher.send(&["PUBLISH", &format!("room{room}"), "later"], 1)?;
        publisher.require_replies_or(1, &["UNCERTAIN"])?;
    }
    for _ in 0..16 {
        let message = subscriber.exchange(b"")?;
        ensure!(message.ends_with(b"earlier\r\n"), "{}", message.escape_ascii());
    }
    Ok(())
}

#[test]
fn no_message_overtakes_an_uncertain_one_that_waits_behind_an_unsaved_write() -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    let mut gateway = TestGateway::start(&cluster, "")?;
    let mut publisher = gateway.client()?;
    publisher.call(&["PUBLISH", "news", "0"])?.parse::<u64>()?;
    let taker =
        find_node(&cluster, &["INFO", "commandstats"], |it| it.contains("cmdstat_publish"))?;
    let address = cluster.address(taker);
    let (mut admin, mut subscriber) =
        (RawClient::connect(&address)?, RawClient::connect(&address)?);
    // The key names a channel too, whose home is then that node.
    let key = admin.own_key()?;
    subscriber.require(&["SUBSCRIBE", &key])?;
    cluster.pause(ProcessId::Controller(0));
    let mut others = (0..4).filter(|&node| node != taker).map(ProcessId::Node);
    let parity = loop {
        let node = others.next().context("no node has a parity of the key")?;
        cluster.pause(node);
        let is_parity = publisher.call(&["SET", &key, &format!("{node:?}")])? != "OK";
        cluster.resume(node);
        if is_parity {
            break node;
        }
    };
    // One of these is on the publisher's thread.
    let mut writers = [gateway.client()?, gateway.client()?];
    for writer in &mut writers {
        wait_for("a write to be saved", TEST_TIMEOUT, || {
            Ok(writer.call(&["APPEND", &key, "x"])?.parse::<u64>()?)
        })?;
    }
    // Requests that the gateway reads together share a link.
    gateway.process.pause();
    writers.iter_mut().try_for_each(|writer| writer.send(&["APPEND", &key, "x"], 1))?;
    publisher.send(&["PUBLISH", &key, "earlier"], 1)?;
    cluster.pause(parity);
    gateway.process.resume();
    await_messages(&mut admin, 2)?;
    admin.call(&["CLIENT", "KILL", "TYPE", "normal"])?.parse::<u64>()?;
    publisher.require_replies_or(1, &["UNCERTAIN"])?;
    publisher.send(&["PUBLISH", &key, "later"], 1)?;
    publisher.require_replies_or(1, &["UNCERTAIN"])?;
    cluster.resume(parity);
    let message = subscriber.exchange(b"")?;
    ensure!(message.ends_with(b"earlier\r\n"), "{}", message.escape_ascii());
    Ok(())
}

#[test]
fn the_messages_of_scripts_and_transactions_in_many_slots_keep_their_pipeline_s_order() -> Result<()>
{
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "--divide transactions")?;
    let (mut publisher, mut subscriber) = (gateway.stock_client()?, gateway.stock_client()?);
    let mut subscription = subscriber.as_pubsub();
    subscription.subscribe("news")?;
    let (mut scripts, mut transaction, mut interleaved) =
        (redis::pipe(), redis::pipe(), redis::pipe());
    for number in 0..200 {
        scripts.cmd("EVAL").arg("redis.call('PUBLISH', 'news', KEYS[1])").arg(1).arg(number);
        transaction.atomic().set(number, 1).publish("news", number);
        interleaved.atomic().set(number % 3, 1).publish("news", number);
    }
    for requests in [scripts, transaction, interleaved] {
        requests.exec(&mut publisher)?;
        for number in 0..200 {
            assert_eq!(subscription.get_message()?.get_payload::<usize>()?, number);
        }
    }
    Ok(())
}

#[test]
fn a_script_s_message_waits_for_its_pipeline_s_writes_in_other_slots() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let (mut slow, mut subscriber) =
        (RawClient::connect(cluster.address(0))?, RawClient::connect(cluster.address(1))?);
    let (written, other) = (slow.own_key()?, subscriber.own_key()?);
    subscriber.require(&["SUBSCRIBE", "news"])?;
    let mut publisher = gateway.client()?;
    pipeline(&mut publisher, &format!("SET {written} old, GET {other}"))?;
    assert_eq!(slow.call(&["CLIENT", "PAUSE", "500", "WRITE"])?, "OK");
    let script = format!("EVAL redis.call(unpack(ARGV)) 1 {other} PUBLISH news changed");
    publisher.stream.write_all(format!("SET {written} new\r\n{script}\r\n").as_bytes())?;
    ensure!(subscriber.exchange(b"")?.ends_with(b"changed\r\n"));
    assert_eq!(slow.call(&["GET", &written])?, "new");
    Ok(())
}

#[test]
fn no_transaction_s_message_arrives_behind_a_later_one_from_another_node() -> Result<()> {
    let delivered = publish_past_a_cut("PUBLISH")?;
    ensure!(delivered.is_empty(), "it has got {delivered}");
    Ok(())
}

#[test]
fn no_message_of_a_script_that_hides_its_call_passes_one_that_is_held_up() -> Result<()> {
    let delivered = publish_past_a_cut("EVAL_RO \"redis.call('pub'..'lish',unpack(ARGV))\" 0")?;
    ensure!(delivered.is_empty(), "it has got {delivered}");
    Ok(())
}

#[test]
fn a_script_that_hides_its_call_writes_once_and_publishes_once_and_in_order() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let (mut publisher, mut subscriber) = (gateway.client()?, gateway.client()?);
    subscriber.require(&["SUBSCRIBE", "news"])?;
    let script = "\"local count = redis.call('incr',KEYS[1]) redis.pcall('pub'..'lish','news',KEYS[1]) return count\"";
    let calls = Vec::from_iter((0..40).map(|key| format!("EVAL {script} 1 {key}")));
    let replies = pipeline(&mut publisher, &calls.join(", "))?;
    ensure!(replies.iter().all(|reply| reply.ends_with(r":1\r\n")), "{replies:?}");
    // The first try loses its watch.
    let watched = format!("WATCH 40, MULTI, EVAL {script} 1 40, EXEC");
    ensure!(pipeline(&mut publisher, &watched)?[3].ends_with(r"*-1\r\n"));
    ensure!(pipeline(&mut publisher, &watched)?[3].ends_with(r":1\r\n"));
    for key in 0..=40 {
        let message = subscriber.exchange(b"")?;
        ensure!(message.ends_with(format!("\n{key}\r\n").as_bytes()), "{}", message.escape_ascii());
    }
    Ok(())
}

/// The gateway knows that the second script publishes, and learns it of the first only once both have been sent.
#[test]
fn no_publisher_passes_a_script_that_hides_its_call() -> Result<()> {
    const SCRIPT: &str = "redis.call('incr',KEYS[1]) redis.call('pub'..'lish','news',ARGV[1])";
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let (mut publisher, mut subscriber) = (gateway.client()?, gateway.client()?);
    let second = format!("EVAL \"{SCRIPT} return 2\" 1 b second");
    pipeline(&mut publisher, &format!("MULTI, {second}, EXEC"))?;
    subscriber.require(&["SUBSCRIBE", "news"])?;
    pipeline(&mut publisher, &format!("EVAL \"{SCRIPT}\" 1 a first, {second}"))?;
    ensure!(subscriber.exchange(b"")?.ends_with(b"first\r\n"));
    ensure!(subscriber.exchange(b"")?.ends_with(b"second\r\n"));

    // The first is sent off the shared link before it has shown that it publishes.
    let long = format!("EVAL \"for i=1,3e7 do end {SCRIPT}\" 1 a first");
    pipeline(&mut publisher, &format!("{long}, EVAL \"{SCRIPT} return 3\" 1 b second"))?;
    ensure!(subscriber.exchange(b"")?.ends_with(b"first\r\n"));
    ensure!(subscriber.exchange(b"")?.ends_with(b"second\r\n"));
    Ok(())
}

#[test]
fn a_reading_script_that_hides_its_call_is_answered_before_a_read_of_its_key() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let (mut publisher, mut subscriber) = (gateway.client()?, gateway.client()?);
    subscriber.require(&["SUBSCRIBE", "news"])?;
    let script = "EVAL_RO \"redis.call('pub'..'lish','news','text') return 7\" 1 a";
    let replies = pipeline(&mut publisher, &format!("{script}, GET a"))?;
    ensure!(replies[0].ends_with(r":7\r\n") && replies[1].ends_with(r"$-1\r\n"), "{replies:?}");
    ensure!(subscriber.exchange(b"")?.ends_with(b"text\r\n"));
    Ok(())
}

/// Has one connection publish by this `command` in transactions at two nodes, of which the first cannot reach the
/// subscriber's. Returns all that the subscriber gets before it is closed.
fn publish_past_a_cut(command: &str) -> Result<String> {
    let mut cluster = cluster_with_no_detours()?;
    let gateway = TestGateway::start(&cluster, "")?;
    let (mut publisher, mut subscriber) =
        (gateway.client()?, RawClient::connect(cluster.address(0))?);
    let keys = [
        RawClient::connect(cluster.address(1))?.own_key()?,
        RawClient::connect(cluster.address(2))?.own_key()?,
    ];
    let channel = &keys[1];
    subscriber.require(&["SUBSCRIBE", channel])?;
    let mut publish = |key: &str, text: &str| -> Result<()> {
        let replies = pipeline(
            &mut publisher,
            &format!("MULTI, GET {key}, {command} {channel} {text}, EXEC"),
        )?;
        ensure!(replies[3].contains("-> *2"), "{replies:?}");
        Ok(())
    };
    cluster.pause(ProcessId::Controller(0));
    cluster.network().set(ProcessId::Node(1), ProcessId::Node(0), LinkMode::Cut);
    publish(&keys[0], "earlier")?;
    publish(&keys[1], "later")?;
    cluster.network().heal();
    Ok(String::from_utf8(read_until_closed(subscriber.stream)?)?)
}

#[test]
fn a_blocked_subscriber_of_a_gateway_gets_its_messages_or_is_closed() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let (mut subscriber, mut publisher) = (gateway.client()?, gateway.client()?);
    subscriber.require(&["HELLO", "3"])?;
    subscriber.exchange(b"SUBSCRIBE news\r\nBLPOP jobs 0\r\n")?;
    publisher.require(&["PUBLISH", "news", "text"])?;
    ensure!(subscriber.exchange(b"")?.ends_with(b"text\r\n"));

    for address in cluster.addresses() {
        RawClient::connect(address)?.call(&["CLIENT", "KILL", "TYPE", "pubsub"])?.parse::<u64>()?;
    }
    assert_eq!(read_until_closed(subscriber.stream)?, b"");
    Ok(())
}
