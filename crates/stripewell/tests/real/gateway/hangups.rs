//! What becomes of the requests of a client that hangs up, or of a gateway that stops.

use std::io::Read;
use std::net::Shutdown;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use rustix::process::Signal;

use super::*;

/// A client that hangs up after this long has timed out.
pub const CLIENT_TIMEOUT: Duration = Duration::from_millis(700);

pub fn tell_nodes(cluster: &TestCluster, words: &[&str]) -> Result<()> {
    for address in cluster.addresses() {
        assert_eq!(RawClient::connect(address)?.call(words)?, "OK");
    }
    Ok(())
}

fn await_only_client(client: &mut RawClient) -> Result<()> {
    wait_for("the gateway to let the other clients go", TEST_TIMEOUT, || {
        ensure!(client.call(&["INFO", "gateway"])?.contains("gateway_clients:1\r"));
        Ok(())
    })
}

/// Sends `requests` in as many segments, shuts the sending side down, and reads to the end, as `nc -N` does.
fn send_and_half_close(gateway: &TestGateway, requests: &[&str]) -> Result<String> {
    let mut socket = connect(gateway.port.address())?;
    socket.set_nodelay(true)?;
    for request in requests {
        socket.write_all(format!("{request}\r\n").as_bytes())?;
        sleep(Duration::from_micros(50));
    }
    socket.shutdown(Shutdown::Write)?;
    Ok(String::from_utf8(read_until_closed(socket)?)?.replace("\r\n", " "))
}

#[test]
fn a_gateway_runs_and_answers_all_that_a_half_closed_client_has_sent() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut other = gateway.client()?;
    for _ in 0..50 {
        assert_eq!(send_and_half_close(&gateway, &["SET a 1", "SET b 1"])?, "+OK +OK ");
    }
    for pop in ["BLPOP jobs 0", "BLPOP urgent jobs 0"] {
        assert_eq!(other.call(&["RPUSH", "jobs", "one"])?, "1");
        let replies = send_and_half_close(&gateway, &["SET a 1", pop, "SET b 1"])?;
        assert_eq!(replies, "+OK *2 $4 jobs $3 one +OK ");
        // A wait ends with the connection, and takes nothing later.
        assert_eq!(send_and_half_close(&gateway, &["SET a 1", pop])?, "+OK ");
        assert_eq!(other.call(&["RPUSH", "jobs", "two"])?, "1");
        assert_eq!(other.call(&["LPOP", "jobs"])?, "two");
    }

    // To wait long for its reply does not make a half-closed client one that has given up.
    tell_nodes(&cluster, &["CLIENT", "PAUSE", "60000", "WRITE"])?;
    let mut patient = gateway.client()?;
    assert_eq!(patient.call(&["PING"])?, "PONG");
    patient.send(&["INCR", "count"], 1)?;
    patient.stream.shutdown(Shutdown::Write)?;
    sleep(CLIENT_TIMEOUT);
    tell_nodes(&cluster, &["CLIENT", "UNPAUSE"])?;
    assert_eq!(patient.reply()?, "1");
    Ok(())
}

#[test]
fn a_gateway_runs_a_pipeline_whose_client_closes_without_reading() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let (mut writer, mut reader) = (gateway.client()?, gateway.client()?);
    assert_eq!(writer.call(&["PING"])?, "PONG");
    writer.send(&["INCR", "count"], 500)?;
    drop(writer);
    wait_for("every increment to run", TEST_TIMEOUT, || {
        ensure!(reader.call(&["GET", "count"])? == "500");
        Ok(())
    })
}

#[test]
fn a_gateway_runs_all_the_writes_of_a_client_that_leaves_behind_a_long_request() -> Result<()> {
    static HAS_LEFT: std::sync::OnceLock<()> = std::sync::OnceLock::new();
    static WRITES: AtomicUsize = AtomicUsize::new(0);
    // This node has a lock on every key until the client has left.
    let (gateway, _dir) = TestGateway::to_scripted_node(1, |socket| {
        let (slots, mut link) =
            (all_slots_at(socket.local_addr()?.port()), RawClient::over(socket));
        let mut request = String::from_utf8(link.exchange(b"")?)?;
        let is_shared = request.contains("SHARED");
        loop {
            let reply = match request.lines().nth(2) {
                Some("CLUSTER") => &slots,
                Some("INCR") if is_shared => "-LONGREQUEST\r\n",
                Some("INCR") => {
                    HAS_LEFT.wait();
                    WRITES.fetch_add(1, Relaxed);
                    ":1\r\n"
                }
                _ if request.contains("CLAIM") => ":1\r\n",
                _ => "+OK\r\n",
            };
            request = String::from_utf8(link.exchange(reply.as_bytes())?)?;
        }
    })?;
    let mut client = gateway.client()?;
    assert_eq!(client.call(&["CLIENT", "SETINFO", "LIB-NAME", "redis-py"])?, "OK");
    client.send(&["INCR", "count"], 100)?;
    sleep(CLIENT_TIMEOUT);
    drop(client);
    sleep(CLIENT_TIMEOUT);
    HAS_LEFT.get_or_init(|| ());
    wait_for("every write to run", TEST_TIMEOUT, || {
        ensure!(WRITES.load(Relaxed) == 100, "{WRITES:?} have run");
        Ok(())
    })?;
    let mut other = gateway.client()?;
    assert_eq!(other.call(&["CLIENT", "SETINFO", "LIB-NAME", "redis-py"])?, "OK");
    assert_eq!(other.call(&["INCR", "count"])?, "1");
    Ok(())
}

#[test]
fn a_write_whose_client_has_given_up_on_a_gateway_is_not_applied_later() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let (mut gateway, second) =
        (TestGateway::start(&cluster, "")?, TestGateway::start(&cluster, "")?);
    let mut reader = second.client()?;
    let give_up = |mut client: RawClient| -> Result<()> {
        client.send(&["SET", "key", "late"], 1)?;
        sleep(CLIENT_TIMEOUT);
        drop(client);
        sleep(CLIENT_TIMEOUT);
        Ok(())
    };
    let mut clients = [gateway.client()?, gateway.client()?];
    for client in &mut clients {
        assert_eq!(client.call(&["SET", "key", "saved"])?, "OK");
    }
    let [at_slow_node, at_paused_gateway] = clients;

    tell_nodes(&cluster, &["CLIENT", "PAUSE", "60000", "WRITE"])?;
    give_up(at_slow_node)?;
    tell_nodes(&cluster, &["CLIENT", "UNPAUSE"])?;
    sleep(CLIENT_TIMEOUT);
    assert_eq!(reader.call(&["GET", "key"])?, "saved");

    gateway.process.pause();
    give_up(at_paused_gateway)?;
    give_up(gateway.client()?)?;
    gateway.process.resume();
    sleep(CLIENT_TIMEOUT);
    assert_eq!(gateway.client()?.call(&["GET", "key"])?, "saved");
    Ok(())
}

#[test]
fn a_gateway_keeps_a_library_from_applying_a_pipeline_again() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let connect_as = |library| -> Result<RawClient> {
        let mut client = gateway.client()?;
        assert_eq!(client.call(&["CLIENT", "SETINFO", "LIB-NAME", library])?, "OK");
        Ok(client)
    };
    let refused_first = r#"EVAL "return {err = 'TRYAGAIN later'}" 1 a, INCR b"#;
    let replies = pipeline(&mut connect_as("go-redis(,go1.24)")?, refused_first)?;
    ensure!(replies[0].contains("-> -TRYAGAIN: later"), "{replies:?}");

    // The client times out in its wait, after its increment has been applied.
    let mut first = connect_as("redis-py")?;
    first.stream.write_all(b"*2\r\n$4\r\nINCR\r\n$5\r\ncount\r\nBLPOP nothing 0\r\n")?;
    assert_eq!(first.reply()?, "1");
    sleep(CLIENT_TIMEOUT);
    drop(first);
    sleep(CLIENT_TIMEOUT);
    let mut second = connect_as("redis-py")?;
    ensure!(second.call(&["INCR", "count"])?.starts_with("-UNCERTAIN"));
    assert_eq!(second.call(&["INCR", "count"])?, "2");
    Ok(())
}

#[test]
fn a_gateway_that_stops_answers_all_that_it_has_forwarded() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let (mut gateway, second) =
        (TestGateway::start(&cluster, "")?, TestGateway::start(&cluster, "")?);
    let (mut observer, mut waiter) = (second.client()?, gateway.client()?);
    assert_eq!(waiter.call(&["PING"])?, "PONG");
    waiter.send(&["BLPOP", "jobs", "0"], 1)?;
    let mut socket = connect(gateway.port.address())?;
    let mut sender = RawClient::over(socket.try_clone()?);
    thread::spawn(move || while sender.send(&["INCR", "count"], 1000).is_ok() {});
    let reader = thread::spawn(move || {
        let mut replies = Vec::new();
        _ = socket.read_to_end(&mut replies);
        replies.iter().filter(|&&byte| byte == b':').count()
    });
    wait_for("the load to run", TEST_TIMEOUT, || {
        Ok(observer.call(&["GET", "count"])?.parse::<u64>()?)
    })?;

    gateway.process.signal(Signal::TERM);
    let answered = reader.join().expect("the reader does not panic");
    assert_eq!(read_until_closed(waiter.stream)?, b"");
    wait_for("the gateway to exit", TEST_TIMEOUT, || gateway.process.ended().context("it runs"))?;
    assert_eq!(observer.call(&["GET", "count"])?, answered.to_string());
    Ok(())
}

#[test]
fn a_gateway_sees_a_waiter_s_hangup_behind_a_long_pipeline() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let behind = "PING\r\n".repeat(200_000);
    assert_eq!(send_and_half_close(&gateway, &["BLPOP jobs 0", &behind])?, "");
    Ok(())
}

#[test]
fn a_gateway_stops_held_writes_behind_a_balancer_a_long_pipeline_or_other_requests() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    for (write_count, ping_count) in [(1, 0), (20_000, 0), (1, 7)] {
        let mut client = gateway.client()?;
        assert_eq!(client.call(&["SET", "key", "saved"])?, "OK");
        tell_nodes(&cluster, &["CLIENT", "PAUSE", "600000", "WRITE"])?;
        client.send(&["SET", "key", "late"], write_count)?;
        sleep(CLIENT_TIMEOUT);
        client.send(&["PING"], ping_count)?;
        // A load balancer passes a close on in this way.
        client.stream.shutdown(Shutdown::Write)?;
        ensure!(client.reply()?.starts_with("-UNCERTAIN"));
        for _ in 1..write_count {
            ensure!(client.reply()?.starts_with('-'));
        }
        sleep(CLIENT_TIMEOUT);
        tell_nodes(&cluster, &["CLIENT", "UNPAUSE"])?;
        assert_eq!(gateway.client()?.call(&["GETSET", "key", "next"])?, "saved");
    }
    Ok(())
}

#[test]
fn a_gateway_knows_a_repeat_of_a_write_that_was_answered_during_its_pause() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut gateway = TestGateway::start(&cluster, "")?;
    let other_gateway = TestGateway::start(&cluster, "")?;
    let mut clients = [gateway.client()?, gateway.client()?];
    for client in &mut clients {
        assert_eq!(client.call(&["CLIENT", "SETINFO", "LIB-NAME", "redis-py"])?, "OK");
    }
    let [mut first, mut second] = clients;
    tell_nodes(&cluster, &["CLIENT", "PAUSE", "60000", "WRITE"])?;
    first.send(&["INCR", "count"], 1)?;
    first.await_being_read()?;
    sleep(CLIENT_TIMEOUT);
    gateway.process.pause();
    tell_nodes(&cluster, &["CLIENT", "UNPAUSE"])?;
    await_value(&other_gateway, "count", "1")?;
    sleep(CLIENT_TIMEOUT);
    drop(first);
    second.send(&["INCR", "count"], 1)?;
    gateway.process.resume();
    second.require_replies_or(1, &["UNCERTAIN"])?;
    assert_eq!(second.call(&["GET", "count"])?, "1");
    Ok(())
}

/// The pause is too short to count as a failure of the gateway. Half of the clients wait in its listen queue.
#[test]
fn a_gateway_that_wakes_from_a_pause_runs_no_write_that_was_given_up() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut gateway = TestGateway::start(&cluster, "")?;
    let mut observer = gateway.client()?;
    let mut clients = (0..10).map(|_| gateway.client()).collect::<Result<Vec<_>>>()?;
    for client in &mut clients {
        assert_eq!(client.call(&["SET", "warm", "1"])?, "OK");
    }
    gateway.process.pause();
    for _ in 0..10 {
        clients.push(gateway.client()?);
    }
    for client in &mut clients {
        client.send(&["INCR", "count"], 1)?;
    }
    sleep(Duration::from_millis(250));
    drop(clients);
    gateway.process.resume();
    // This connection is accepted behind all the others.
    assert_eq!(gateway.client()?.call(&["PING"])?, "PONG");
    await_only_client(&mut observer)?;
    assert_eq!(observer.call(&["EXISTS", "count"])?, "0");
    Ok(())
}

#[test]
fn a_worker_that_gives_up_on_several_slots_costs_no_other_client_its_write() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut clients = (0..9).map(|_| gateway.client()).collect::<Result<Vec<_>>>()?;
    for client in &mut clients {
        assert_eq!(client.call(&["LLEN", "jobs"])?, "0");
    }
    let mut worker = clients.pop().context("there are many")?;
    tell_nodes(&cluster, &["CLIENT", "PAUSE", "600000", "WRITE"])?;
    worker.send(&["BRPOP", "jobs", "other", "0"], 1)?;
    // These follow so closely that they would share the link of the worker's poll.
    for client in &mut clients {
        client.send(&["SET", "{jobs}:count", "1"], 1)?;
    }
    worker.await_being_read()?;
    sleep(CLIENT_TIMEOUT);
    worker.stream.shutdown(Shutdown::Write)?;
    assert_eq!(read_until_closed(worker.stream)?, b"");
    tell_nodes(&cluster, &["CLIENT", "UNPAUSE"])?;
    for client in &mut clients {
        assert_eq!(client.reply()?, "OK");
    }
    Ok(())
}

#[test]
fn a_gateway_knows_a_repeat_of_a_write_whose_reply_never_arrived() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut clients = [gateway.client()?, gateway.client()?];
    for client in &mut clients {
        assert_eq!(client.call(&["CLIENT", "SETINFO", "LIB-NAME", "redis-py"])?, "OK");
    }
    let [mut first, mut second] = clients;
    // The client does not read, so the end of this reply stays in the gateway's kernel.
    let write =
        ["EVAL", "redis.call('incr', KEYS[1]) return string.rep('x', 200000)", "1", "count"];
    first.send(&write, 1)?;
    first.stream.peek(&mut [0])?;
    sleep(CLIENT_TIMEOUT);
    first.stream.shutdown(Shutdown::Write)?;
    await_only_client(&mut second)?;
    ensure!(second.call(&write)?.starts_with("-UNCERTAIN"));
    assert_eq!(second.call(&["GET", "count"])?, "1");
    Ok(())
}

/// Has a worker send `requests` while the nodes hold writes, and `hang_up` at once. Its job must stay in the queue.
fn assert_job_stays(requests: &str, hang_up: fn(RawClient) -> Option<RawClient>) -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let (mut other, mut worker) = (gateway.client()?, gateway.client()?);
    assert_eq!(worker.call(&["RPUSH", "jobs", "job"])?, "1");
    tell_nodes(&cluster, &["CLIENT", "PAUSE", "600000", "WRITE"])?;
    worker.stream.write_all(requests.as_bytes())?;
    let _half_closed = hang_up(worker);
    tell_nodes(&cluster, &["CLIENT", "UNPAUSE"])?;
    await_only_client(&mut other)?;
    assert_eq!(other.call(&["LLEN", "jobs"])?, "1");
    Ok(())
}

/// A load balancer passes a close on in this way, and still acknowledges replies.
fn close_through_a_balancer(worker: RawClient) -> Option<RawClient> {
    worker.stream.shutdown(Shutdown::Write).expect("the socket is connected");
    sleep(CLIENT_TIMEOUT);
    Some(worker)
}

#[test]
fn a_gateway_pops_nothing_for_a_client_that_is_gone_by_the_reply_before() -> Result<()> {
    assert_job_stays("INCR count\r\nBLPOP jobs 0\r\n", |_| None)
}

#[test]
fn a_gateway_pops_nothing_behind_a_held_write_whose_client_has_hung_up() -> Result<()> {
    assert_job_stays("INCR count\r\nBLPOP jobs 0\r\n", close_through_a_balancer)
}

#[test]
fn a_held_poll_pops_nothing_for_a_client_that_has_hung_up() -> Result<()> {
    assert_job_stays("BLPOP jobs other 0\r\n", close_through_a_balancer)
}

/// redis-py writes a long pipeline in pieces of 6 KB, each of which ends with a whole request.
#[test]
fn a_gateway_that_stops_waits_for_the_next_piece_of_a_pipeline() -> Result<()> {
    const PIECE_REQUESTS: usize = 250;
    const LONGEST_PAUSE: Duration = Duration::from_millis(50);
    let cluster = TestCluster::start(small_plan())?;
    let (_gateway, client) =
        wait_for("two pieces to be sent soon after each other", TEST_TIMEOUT, || {
            let mut gateway = TestGateway::start(&cluster, "")?;
            // Each of the gateway's threads gets an idle client, whose close shows that the thread is stopping.
            let mut clients = [gateway.client()?, gateway.client()?, gateway.client()?];
            for client in &mut clients {
                ensure!(client.call(&["CLIENT", "SETINFO", "LIB-NAME", "redis-py"])? == "OK");
            }
            let ([mut client, idle @ ..], began) = (clients, Instant::now());
            client.send(&["INCR", "count"], PIECE_REQUESTS)?;
            client.stream.peek(&mut [0])?;
            sleep(LONGEST_PAUSE / 5);
            gateway.process.signal(Signal::TERM);
            idle.into_iter().try_for_each(|it| read_until_closed(it.stream).map(drop))?;
            client.send(&["INCR", "count"], PIECE_REQUESTS)?;
            ensure!(began.elapsed() < LONGEST_PAUSE, "the machine has held this test up");
            Ok((gateway, client))
        })?;
    let replies = String::from_utf8(read_until_closed(client.stream)?)?;
    assert_eq!(replies.lines().count(), 2 * PIECE_REQUESTS);
    Ok(())
}

/// A client with a short timeout would send its write again.
#[test]
fn a_gateway_that_stops_keeps_no_reply_to_a_lone_request_back() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    // The wait for a further piece would take 50 ms in every round.
    wait_for("a prompt close", TEST_TIMEOUT, || {
        let mut gateway = TestGateway::start(&cluster, "")?;
        let mut client = gateway.client()?;
        client.require(&["CLIENT", "SETINFO", "LIB-NAME", "redis-py"])?;
        ensure!(client.call(&["SET", "key", &"v".repeat(8000)])? == "OK");
        let began = Instant::now();
        gateway.process.signal(Signal::TERM);
        read_until_closed(client.stream)?;
        ensure!(began.elapsed() < Duration::from_millis(50), "the gateway has waited");
        Ok(())
    })
}
