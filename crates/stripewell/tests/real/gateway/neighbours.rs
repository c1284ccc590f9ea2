//! One client of a gateway does not hurt the others.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use testkit::ProcessId;
use testkit::known_bug::{Outcome, expect_failure};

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

    // A link that is opened only now must not hold its clients up behind its first script either.
    wait_for("a new shared link to send a script away", TEST_TIMEOUT, || {
        for _ in 0..20 {
            bystander.require(&["EVAL", script, "1", "count"])?;
        }
        for address in cluster.addresses() {
            let mut link = RawClient::connect(address)?;
            ensure!(!link.call(&["STRIPEWELL", "GATEWAY", "SHARED", "1"])?.starts_with('-'));
            if link.call(&["EVAL", script, "1", "count"])?.starts_with("-LONGREQUEST") {
                return Ok(());
            }
        }
        anyhow::bail!("the script has run")
    })?;
    Ok(())
}

#[test]
fn known_bug_clients_that_are_sent_off_a_shared_link_swap_their_own_links() -> Result<()> {
    expect_failure(find_swapped_link)
}

fn find_swapped_link() -> Result<Outcome> {
    // This node names the link on which it has run a script.
    let (gateway, _dir) = TestGateway::to_scripted_node(1, |socket| {
        let (port, name) = (socket.local_addr()?.port(), socket.peer_addr()?);
        let mut link = RawClient::over(socket);
        let mut request = String::from_utf8(link.exchange(b"")?)?;
        let is_shared = request.contains("SHARED");
        loop {
            let reply = match request.lines().nth(2) {
                Some("CLUSTER") => all_slots_at(port),
                Some("EVAL") if is_shared => "-LONGREQUEST\r\n".to_owned(),
                _ => format!("+{name}\r\n"),
            };
            request = String::from_utf8(link.exchange(reply.as_bytes())?)?;
        }
    })?;
    let mut clients = (0..6).map(|_| gateway.client()).collect::<Result<Vec<_>>>()?;
    let mut users_of_links = BTreeMap::new();
    for client in (0..6).cycle().take(18) {
        let link = clients[client].call(&["EVAL", "return", "1", "key"])?;
        let first_user = *users_of_links.entry(link).or_insert(client);
        if first_user != client {
            return Ok(Outcome::Shown(format!("client {client} has the link of {first_user}")));
        }
    }
    Ok(Outcome::Held)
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
fn clients_that_wait_for_a_slow_cluster_are_not_displaced_as_strangers() -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    // The gateway gives each of these a second.
    let gateway = TestGateway::at(&vec![cluster.address(0); 60].join(","), cluster.dir(), "")?;
    let paused = [ProcessId::Controller(0), ProcessId::Node(0)];
    paused.into_iter().for_each(|process| cluster.pause(process));
    (0..8400).try_for_each(|_| gateway.client()?.send(&["INCR", "count"], 1))?;
    cluster.resume(ProcessId::Node(0));
    // A thread would displace 2,048 at once. On a starved machine, a few clients close too late for their writes to run.
    wait_for("the writes to run", TEST_TIMEOUT, || {
        let count: u64 = gateway.client()?.call(&["GET", "count"])?.parse()?;
        ensure!(count > 8400 - 2048, "{count} have run");
        Ok(())
    })
}

#[test]
fn clients_whose_passwords_are_being_checked_are_not_displaced() -> Result<()> {
    static HAS_WOKEN: OnceLock<()> = OnceLock::new();
    static WRITES: AtomicU64 = AtomicU64::new(0);
    // The gateway gives each address a second.
    let (gateway, _dir) = TestGateway::to_scripted_node(60, |socket| {
        let (port, mut link) = (socket.local_addr()?.port(), RawClient::over(socket));
        let mut request = String::from_utf8(link.exchange(b"")?)?;
        let has_password = request.contains("secret");
        loop {
            let reply = match request.lines().nth(2) {
                _ if !has_password => "-NOAUTH\r\n".to_owned(),
                Some("CLUSTER") => all_slots_at(port),
                Some("INCR") => format!(":{}\r\n", WRITES.fetch_add(1, Relaxed)),
                _ if request.contains("CLAIM") => ":1\r\n".to_owned(),
                _ => {
                    HAS_WOKEN.wait();
                    "+OK\r\n".to_owned()
                }
            };
            request = String::from_utf8(link.exchange(reply.as_bytes())?)?;
        }
    })?;
    for _ in 0..8400 {
        let mut client = gateway.client()?;
        client.send(&["AUTH", "secret"], 1)?;
        client.send(&["INCR", "count"], 1)?;
    }
    HAS_WOKEN.get_or_init(|| ());
    wait_for("the writes to run", TEST_TIMEOUT, || {
        ensure!(WRITES.load(Relaxed) > 8400 - 2048, "{WRITES:?} have run");
        Ok(())
    })
}
