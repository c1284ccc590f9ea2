//! A script runs once, and for any key, whatever it returns.

use super::*;

#[test]
fn a_script_that_fails_in_a_node_s_words_runs_once() -> Result<()> {
    const RETURNS: &str = "redis.call('incr', KEYS[1]) return redis.error_reply(ARGV[1])";
    const RAISES: &str = "redis.call('incr', KEYS[1]) error({err = ARGV[1]})";
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut client = gateway.client()?;
    let moved = format!("MOVED 1 {}", cluster.address(0));
    for error in
        ["NOREPLICAS no", "TRYAGAIN nothing was changed", "SKIPPED it", "SCRIPTERROR x", &moved]
    {
        for script in [RETURNS, RAISES] {
            let reply = client.call(&["EVAL", script, "1", "count", error])?;
            ensure!(reply.starts_with(&format!("-{error}")), "{reply}");
            assert_eq!(client.call(&["GETDEL", "count"])?, "1");
        }
    }
    assert_eq!(client.call(&["EVAL", "return {ok = 'QUEUED'}", "1", "count"])?, "QUEUED");
    Ok(())
}

#[test]
fn a_pipeline_keeps_its_order_around_a_script_that_its_node_lacks() -> Result<()> {
    const DIGEST: &str = "ad95c310b0dfb7adea2c984de4adc78ec8fbeef6";
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut client = gateway.client()?;
    assert_eq!(client.call(&["EVAL", "return redis.call('exists', KEYS[1])", "1", "first"])?, "0");
    let unknown = "0".repeat(40);
    for key in 0..20 {
        let commands = format!(
            "EVALSHA {DIGEST} 1 {key}, INCR {key}, EVALSHA {unknown} 1 {key}, INCR {key}, EVALSHA {DIGEST} 1 {key}"
        );
        let replies = pipeline(&mut client, &commands)?;
        let mut expected = replies.iter().zip([":0", ":1", "-NOSCRIPT", ":2", ":1"]);
        ensure!(expected.all(|(reply, it)| reply.contains(&format!("-> {it}"))), "{replies:?}");
    }
    Ok(())
}

#[test]
fn a_gateway_keeps_only_accepted_scripts_and_sends_each_body_once() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "--buffers 64MiB")?;
    let mut client = gateway.client()?;
    let body = format!("return 1 --{}", "x".repeat(60 << 10));
    let digest = RawClient::connect(cluster.address(0))?.call(&["SCRIPT", "LOAD", &body])?;
    ensure!(client.call(&["EVAL", &body, "2", "a", "b"])?.starts_with("-CROSSSLOT"));
    assert_eq!(client.exchange(format!("SCRIPT EXISTS {digest}\r\n").as_bytes())?, b"*1\r\n:0\r\n");

    assert_eq!(client.call(&["EVAL", &body, "1", "first"])?, "1");
    for address in cluster.addresses() {
        assert_eq!(RawClient::connect(address)?.call(&["SCRIPT", "FLUSH"])?, "OK");
    }
    // The reads make the waves grow to their full length.
    let reads = (0..3000).map(|key| format!("GET {key}"));
    let calls = (0..1000).map(|key| format!("EVALSHA {digest} 1 {key}"));
    let replies = pipeline(&mut client, &Vec::from_iter(reads.chain(calls)).join(", "))?;
    ensure!(replies[3000..].iter().all(|reply| reply.ends_with("-> :1\\r\\n")));
    let peak_bytes = gateway.process.peak_resident_bytes()?;
    ensure!(peak_bytes < 64 << 20, "the gateway has taken {peak_bytes} bytes");
    Ok(())
}

#[test]
fn a_gateway_keeps_a_script_whose_first_run_fails_inside_a_transaction() -> Result<()> {
    const BODY: &str = "return(redis.call(ARGV[1],KEYS[1]))";
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut client = gateway.client()?;
    let digest = RawClient::connect(cluster.address(0))?.call(&["SCRIPT", "LOAD", BODY])?;
    let replies = pipeline(&mut client, &format!("MULTI, EVAL {BODY} 1 first nonsense, EXEC"))?;
    ensure!(replies[2].contains(r"*1\r\n-ERR"), "{replies:?}");
    for key in 0..20 {
        let replies =
            pipeline(&mut client, &format!("MULTI, EVALSHA {digest} 1 {key} incr, EXEC"))?;
        assert_eq!(replies[2], r"EXEC -> *1\r\n:1\r\n");
    }
    Ok(())
}

#[test]
fn a_gateway_keeps_a_script_whose_first_run_is_uncertain() -> Result<()> {
    // This node fails at every script.
    let (gateway, _dir) = TestGateway::to_scripted_node(1, |socket| {
        let (slots, mut link) =
            (all_slots_at(socket.local_addr()?.port()), RawClient::over(socket));
        let mut reply = "";
        loop {
            let request = String::from_utf8(link.exchange(reply.as_bytes())?)?;
            ensure!(!request.contains("EVAL"));
            reply = if request.contains("CLUSTER") { &slots } else { "+OK\r\n" };
        }
    })?;
    for (requests, digest) in [
        ("EVAL 'return 1' 1 key", "e0e1f9fabfc9d4800c877a703b823ac0578ff8db"),
        ("MULTI, EVAL 'return 2' 1 key, EXEC", "7f923f79fe76194c868d7e1d0820de36700eb649"),
    ] {
        let replies =
            pipeline(&mut gateway.client()?, &format!("{requests}, SCRIPT EXISTS {digest}"))?;
        let [.., run, exists] = &replies[..] else { unreachable!("each request has a reply") };
        ensure!(run.contains("-UNCERTAIN") && exists.ends_with(r":1\r\n"), "{replies:?}");
    }
    Ok(())
}
