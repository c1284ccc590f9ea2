//! One client of a gateway does not hurt the others.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use super::*;

#[test]
fn subscribers_that_do_not_read_stay_within_a_gateway_s_buffers() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "--buffers 64MiB")?;
    let mut subscribers = (0..20).map(|_| gateway.client()).collect::<Result<Vec<_>>>()?;
    for subscriber in &mut subscribers {
        ensure!(subscriber.call(&["SUBSCRIBE", "news"])?.starts_with("Array"));
    }
    let (mut publisher, message) = (gateway.client()?, "m".repeat(1 << 20));
    for _ in 0..24 {
        publisher.call(&["PUBLISH", "news", &message])?.parse::<u64>()?;
    }
    let peak_bytes = gateway.process.peak_resident_bytes()?;
    ensure!(peak_bytes < (3 * 64) << 20, "the gateway has taken {peak_bytes} bytes");
    Ok(())
}

#[test]
fn a_command_that_runs_in_slices_leaves_a_gateway_s_shared_links() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut client = gateway.stock_client()?;
    for first in (0..200_000).step_by(500) {
        client.sadd::<_, _, ()>(
            "{tag}set",
            Vec::from_iter((first..first + 500).map(|it| format!("member:{it}"))),
        )?;
    }
    let mut commands = redis::pipe();
    commands.sunionstore("{tag}copy", "{tag}set").del("{tag}set").scard("{tag}copy");
    assert_eq!(commands.query::<[u64; 3]>(&mut client)?, [200_000, 1, 200_000]);
    let mut is_sent_away = false;
    for address in cluster.addresses() {
        is_sent_away |=
            RawClient::connect(address)?.call(&["INFO", "errorstats"])?.contains("LONGREQUEST");
    }
    ensure!(is_sent_away, "the copy has run on a shared link");
    Ok(())
}

#[test]
fn a_cheap_request_does_not_wait_behind_a_gateway_s_crowd_of_costly_ones() -> Result<()> {
    const CROWD: u64 = 400;
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut crowd = (0..CROWD).map(|_| gateway.client()).collect::<Result<Vec<_>>>()?;
    let mut bystander = gateway.client()?;
    for client in crowd.iter_mut().chain([&mut bystander]) {
        assert_eq!(client.call(&["SET", "count", "0"])?, "OK");
    }
    let script = "for i = 1, 500000 do end return redis.call('incr', KEYS[1])";
    crowd.iter_mut().try_for_each(|client| client.send(&["EVAL", script, "1", "count"], 1))?;
    let reply = bystander.call(&["GET", "count"])?;
    ensure!(
        reply.parse::<u64>().is_ok_and(|count| count < CROWD / 4),
        "it has waited for {reply} scripts"
    );
    Ok(())
}

/// Runs `test` while `count` clients each keep sending `depth` of a request at a time.
fn beside_crowd(
    address: &str,
    (count, depth): (usize, usize),
    request: &[&str],
    test: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let is_over = AtomicBool::new(false);
    let keep_asking = || -> Result<()> {
        let mut client = RawClient::connect(address)?;
        while !is_over.load(Relaxed) {
            client.send(request, depth)?;
            for _ in 0..depth {
                client.reply()?;
            }
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        (0..count).for_each(|_| _ = scope.spawn(keep_asking));
        let outcome = test();
        is_over.store(true, Relaxed);
        outcome
    })
}

/// A node takes half a second to refuse a password, so these logins would time out if they took turns.
#[test]
fn a_burst_of_logins_shares_one_question_to_the_cluster() -> Result<()> {
    let (cluster, _users) = super::rights::cluster_with_users()?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut clients = (0..200).map(|_| gateway.client()).collect::<Result<Vec<_>>>()?;
    clients.iter_mut().try_for_each(|client| client.send(&["AUTH", "root", "outdated"], 1))?;
    for client in &mut clients {
        ensure!(client.reply()?.starts_with("-WRONGPASS"));
    }
    Ok(())
}

#[test]
fn a_worker_that_waits_for_several_slots_gets_no_refusal_in_an_overload() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut node = RawClient::connect(cluster.address(0))?;
    let key = node.own_key()?;
    let mut worker = gateway.client()?;
    worker.send(&["BRPOP", &key, "other", "0"], 1)?;
    wait_for("the first poll", TEST_TIMEOUT, || {
        ensure!(node.call(&["INFO", "commandstats"])?.contains("cmdstat_brpop"));
        Ok(())
    })?;
    let script = ["EVAL", "for i = 1, 500000 do end return redis.call('llen', KEYS[1])", "1", &key];
    beside_crowd(&cluster.address(0), (100, 20), &script, || {
        wait_for("a poll to be refused", TEST_TIMEOUT, || {
            let stats = node.call(&["INFO", "commandstats"])?;
            ensure!(
                stats
                    .lines()
                    .any(|it| it.starts_with("cmdstat_brpop") && !it.contains("rejected_calls=0"))
            );
            Ok(())
        })
    })?;
    wait_for("a push", TEST_TIMEOUT, || Ok(node.call(&["LPUSH", &key, "job"])?.parse::<u64>()?))?;
    let reply = worker.exchange(b"")?;
    ensure!(reply.ends_with(b"job\r\n"), "{}", reply.escape_ascii());
    Ok(())
}
