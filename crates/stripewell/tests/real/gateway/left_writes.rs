//! A client closes while its pipeline waits for a long request, and writes again on a new connection.

use std::net::Shutdown;
use std::thread::sleep;

use super::hangups::CLIENT_TIMEOUT;
use super::*;

/// A long script that keeps one slot locked until it is killed.
struct LockedSlot {
    script: RawClient,
    control: RawClient,
    /// A hash tag of that slot, with its braces.
    tag: String,
}

impl LockedSlot {
    fn new(cluster: &TestCluster) -> Result<Self> {
        let mut script = RawClient::connect(cluster.address(0))?;
        let tag = format!("{{{}}}", script.own_key()?);
        let body = "local start = redis.call('time')[1] \
                    repeat for i = 1, 1e5 do end until redis.call('time')[1] - start > 15";
        script.send(&["EVAL", body, "1", &tag], 1)?;
        script.await_being_read()?;
        sleep(CLIENT_TIMEOUT / 4);
        Ok(Self { script, control: RawClient::connect(cluster.address(0))?, tag })
    }

    fn unlock(mut self) -> Result<()> {
        assert_eq!(self.control.call(&["SCRIPT", "KILL"])?, "OK", "the lock has ended too soon");
        self.script.require_replies_or(1, &["ERR"])
    }
}

/// Each later write goes over a connection of its own, since it waits.
fn overwrite(address: impl std::net::ToSocketAddrs, key: &str) -> Result<RawClient> {
    let mut client = RawClient::connect(address)?;
    client.send(&["SET", key, "new", "GET"], 1)?;
    Ok(client)
}

#[test]
fn a_write_that_is_left_far_down_a_pipeline_at_a_gateway_runs_before_later_ones() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let [gateway, second] = [TestGateway::start(&cluster, "")?, TestGateway::start(&cluster, "")?];
    let (mut elsewhere, mut bystander) =
        (RawClient::connect(cluster.address(1))?, second.client()?);
    let far = format!("{{{}}}", elsewhere.own_key()?);
    for reads in [1, 2000] {
        let lock = LockedSlot::new(&cluster)?;
        let keys = [&lock.tag, &far, &far, &far]
            .iter()
            .zip(0..)
            .map(|(tag, n)| format!("{tag}{reads}:{n}"))
            .collect::<Vec<_>>();
        let [near, plain, queued, divided] = &keys[..] else { unreachable!() };
        let mut leaver = gateway.client()?;
        let pipeline = format!("GET {}\r\n", lock.tag).repeat(reads)
            + &format!("SET {near} old\r\nPING\r\nSET {plain} old\r\n")
            + &format!("MULTI\r\nSET {queued} old\r\nEXEC\r\nMSET {near} old {divided} old\r\n");
        leaver.stream.write_all(pipeline.as_bytes())?;
        sleep(CLIENT_TIMEOUT / 2);
        drop(leaver);
        // The gateway's threads take these in turn. Any other way needs the news to have reached the nodes.
        let mut later = vec![
            overwrite(gateway.port.address(), plain)?,
            overwrite(gateway.port.address(), near)?,
        ];
        sleep(CLIENT_TIMEOUT / 2);
        later.push(overwrite(second.port.address(), queued)?);
        later.push(overwrite(cluster.address(1), divided)?);
        assert_eq!(bystander.call(&["SET", &far, "unclaimed"])?, "OK");
        lock.unlock()?;
        for mut client in later {
            assert_eq!(client.reply()?, "old");
        }
        for key in &keys {
            assert_eq!(bystander.call(&["GET", key])?, "new");
        }
    }
    Ok(())
}

#[test]
fn a_half_closed_client_behind_a_long_request_gets_every_reply() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let (gateway, lock) = (TestGateway::start(&cluster, "")?, LockedSlot::new(&cluster)?);
    let mut client = gateway.client()?;
    // The writes of the other slot wait for its reads, and so go in one try with those of the locked one.
    let round = format!("INCR {}\r\nEXISTS other\r\nINCR other\r\n", lock.tag);
    client.stream.write_all(round.repeat(500).as_bytes())?;
    sleep(CLIENT_TIMEOUT / 2);
    client.stream.shutdown(Shutdown::Write)?;
    sleep(CLIENT_TIMEOUT / 2);
    lock.unlock()?;
    let expected = (1..=500).map(|it| format!(":{it}\r\n:{}\r\n:{it}\r\n", u8::from(it > 1)));
    assert_eq!(String::from_utf8(read_until_closed(client.stream)?)?, String::from_iter(expected));
    Ok(())
}

#[test]
fn the_last_of_a_hundred_thousand_writes_left_at_a_node_runs_before_a_later_one() -> Result<()> {
    const WRITES: usize = 100_000;
    let cluster = TestCluster::start(small_plan())?;
    let lock = LockedSlot::new(&cluster)?;
    let mut leaver = RawClient::connect(cluster.address(0))?;
    // These keys are in a slot of the same node that is not locked.
    let is_near = |tag: &String| {
        let mut node = RawClient::connect(cluster.address(0)).expect("the node is up");
        *tag != lock.tag && node.call(&["EXISTS", tag]).is_ok_and(|reply| reply == "0")
    };
    let tag = (0..).map(|it| format!("{{near{it}}}")).find(is_near).context("no tag")?;
    let deletions = String::from_iter((1..WRITES).map(|it| format!("DEL {tag}{it}\r\n")));
    let pipeline = format!("DEL {}\r\n{deletions}SET {tag} old\r\n", lock.tag);
    leaver.stream.write_all(pipeline.as_bytes())?;
    sleep(CLIENT_TIMEOUT / 2);
    drop(leaver);
    let mut later = overwrite(cluster.address(0), &tag)?;
    sleep(CLIENT_TIMEOUT / 2);
    lock.unlock()?;
    assert_eq!(later.reply()?, "old");
    Ok(())
}
