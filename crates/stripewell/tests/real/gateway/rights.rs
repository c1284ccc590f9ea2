//! A gateway's client can do what its user may, and nothing else.

use super::*;

const USERS: &str = "user default off
user root on >secret ~* &* +@all
user plain on >secret ~* +@read +@write +@connection
user listener on >secret &* +@pubsub
user low on >secret ~low:* &low:* +@all -@dangerous
user watcher on >secret ~low:* &* +@pubsub
user runner on >secret ~* +@all -eval -script|load
user narrow on >secret ~a +@all
user local on nopass ~* +@all
";

pub fn cluster_with_users() -> Result<(TestCluster, tempfile::NamedTempFile)> {
    start_with_users(small_plan())
}

fn start_with_users(plan: testkit::ClusterPlan) -> Result<(TestCluster, tempfile::NamedTempFile)> {
    let users = tempfile::NamedTempFile::new()?;
    std::fs::write(&users, USERS)?;
    let node_flags = vec!["--acl-file".to_owned(), users.path().display().to_string()];
    Ok((TestCluster::start(testkit::ClusterPlan { node_flags, ..plan })?, users))
}

fn log_in(gateway: &TestGateway, user: &str) -> Result<RawClient> {
    let mut client = gateway.client()?;
    assert_eq!(client.call(&["AUTH", user, "secret"])?, "OK");
    Ok(client)
}

#[test]
fn a_user_needs_no_right_to_the_commands_that_a_gateway_adds() -> Result<()> {
    let (cluster, _users) = cluster_with_users()?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut plain = log_in(&gateway, "plain")?;
    for number in 0..20 {
        assert_eq!(plain.call(&["SET", &format!("key:{number}"), "saved"])?, "OK");
    }
    assert_eq!(plain.call(&["RPUSH", "jobs", "one"])?, "1");
    assert_eq!(plain.exchange(b"BLPOP urgent jobs 1\r\n")?, b"*2\r\n$4\r\njobs\r\n$3\r\none\r\n");

    // The user may not send MULTI, so its transaction must run nothing.
    let replies = pipeline(&mut plain, "MULTI, DEL key:0, EXEC, GET key:0")?;
    ensure!(replies[2].contains("-EXECABORT") && replies[3].contains("saved"), "{replies:?}");

    let mut listener = log_in(&gateway, "listener")?;
    for channel in ["a", "b", "c"] {
        ensure!(listener.call(&["SUBSCRIBE", channel])?.starts_with("Array"));
    }
    for client in [&mut listener, &mut log_in(&gateway, "listener")?] {
        for ping in [&["PING"][..], &["PING", "gateway:x"], &["PING", "gateway:0:"]] {
            ensure!(client.call(ping)?.starts_with("-NOPERM"), "{ping:?}");
        }
    }
    Ok(())
}

#[test]
fn a_gateway_s_client_keeps_no_right_of_its_former_user() -> Result<()> {
    let (cluster, _users) = cluster_with_users()?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut client = log_in(&gateway, "root")?;
    pipeline(&mut client, "SUBSCRIBE low:news, UNSUBSCRIBE, WATCH low:{tag}, AUTH low secret")?;
    ensure!(client.call(&["SUBSCRIBE", "hidden"])?.starts_with("-NOPERM"));
    pipeline(&mut client, "MULTI, SET hidden{tag} 1, EXEC")?;
    assert_eq!(log_in(&gateway, "root")?.call(&["EXISTS", "hidden{tag}"])?, "0");

    ensure!(client.call(&["KEYS", "*"])?.starts_with("-NOPERM"));
    assert_eq!(client.call(&["WATCH", "low:{tag}"])?, "OK");
    ensure!(client.call(&["WATCH", "hidden{tag}"])?.starts_with("-NOPERM"));
    ensure!(pipeline(&mut client, "MULTI, INCR low:{tag}, EXEC")?[2].contains(":1"));
    ensure!(client.call(&["STRIPEWELL", "GATEWAY", "BATCH", "9"])?.starts_with("-ERR"));
    Ok(())
}

#[test]
fn a_gateway_beyond_loopback_admits_no_user_that_takes_any_password() -> Result<()> {
    check_exposed_gateway(small_plan())
}

fn check_exposed_gateway(plan: testkit::ClusterPlan) -> Result<()> {
    let (cluster, _users) = start_with_users(plan)?;
    let (port, nodes) = (ReservedPort::reserve()?, cluster.addresses().join(","));
    let command = stripewell(&format!("gateway --at {nodes} --listen 0.0.0.0:{}", port.number()));
    let _gateway = ChildProcess::spawn(command, &cluster.dir().join("gateway.log"))?;
    let mut client = wait_for("the gateway", TEST_TIMEOUT, || RawClient::connect(port.address()))?;
    ensure!(client.call(&["AUTH", "local", "guess"])?.starts_with("-DENIED"));
    ensure!(client.call(&["GET", "key"])?.starts_with("-NOAUTH"));
    assert_eq!(client.call(&["AUTH", "root", "secret"])?, "OK");
    ensure!(client.call(&["KEYS", "*"])?.starts_with("Array"));
    assert_eq!(client.call(&["AUTH", "low", "secret"])?, "OK");
    ensure!(client.call(&["KEYS", "*"])?.starts_with("-NOPERM"));
    Ok(())
}

#[test]
fn a_subscriber_hears_only_what_its_present_user_may_know() -> Result<()> {
    let (cluster, _users) = cluster_with_users()?;
    cluster.run(&["set", "key-events", "cluster"])?;
    let gateway = TestGateway::start(&cluster, "")?;
    let (mut root, mut watcher) = (log_in(&gateway, "root")?, log_in(&gateway, "watcher")?);
    assert_eq!(root.call(&["CONFIG", "SET", "notify-keyspace-events", "E$"])?, "OK");
    ensure!(watcher.call(&["SUBSCRIBE", "__keyevent@0__:set"])?.starts_with("Array"));
    watcher.stream.set_read_timeout(Some(std::time::Duration::from_millis(200)))?;
    let event = wait_for("an event", TEST_TIMEOUT, || {
        pipeline(&mut root, "SET hidden{tag} 1, SET low:{tag} 1")?;
        watcher.exchange(b"")
    })?;
    ensure!(event.ends_with(b"low:{tag}\r\n"), "{}", event.escape_ascii());

    root.require(&["HELLO", "3"])?;
    root.require(&["SUBSCRIBE", "hidden"])?;
    root.send(&["AUTH", "low", "secret"], 1)?;
    read_until_closed(root.stream).map(drop)
}

#[test]
fn a_user_with_no_right_to_eval_runs_loaded_scripts_in_transactions() -> Result<()> {
    let (cluster, _users) = cluster_with_users()?;
    let gateway = TestGateway::start(&cluster, "")?;
    let digest = log_in(&gateway, "root")?.call(&["SCRIPT", "LOAD", "return 7"])?;
    let requests = format!("WATCH a, MULTI, EVALSHA {digest} 1 a, EXEC");
    let replies = pipeline(&mut log_in(&gateway, "runner")?, &requests)?;
    ensure!(replies[3].contains(":7"), "{replies:?}");
    Ok(())
}

#[test]
fn a_divided_transaction_publishes_nothing_of_a_write_that_is_forbidden() -> Result<()> {
    let (cluster, _users) = cluster_with_users()?;
    let gateway = TestGateway::start(&cluster, "--divide transactions")?;
    let (mut publisher, mut subscriber) = (log_in(&gateway, "low")?, log_in(&gateway, "root")?);
    subscriber.require(&["SUBSCRIBE", "low:news"])?;
    for message in
        ["PUBLISH low:news false", "EVAL redis.call(unpack(ARGV)) 1 low:a PUBLISH low:news false"]
    {
        let requests = format!("MULTI, SET low:a 1, SET b 1, EXPIRE low:a 99, {message}, EXEC");
        ensure!(pipeline(&mut publisher, &requests)?[5].contains("-> -"));
    }
    publisher.require(&["PUBLISH", "low:news", "true"])?;
    ensure!(subscriber.exchange(b"")?.ends_with(b"true\r\n"));
    Ok(())
}
