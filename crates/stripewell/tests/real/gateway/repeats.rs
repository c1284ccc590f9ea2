//! A gateway knows a library's repeat, though it has yet to read the end of the connection that timed out.

use std::net::Shutdown;
use std::thread::sleep;

use super::hangups::{CLIENT_TIMEOUT, tell_nodes};
use super::*;

fn redis_py(gateway: &TestGateway) -> Result<RawClient> {
    let mut client = gateway.client()?;
    assert_eq!(client.call(&["CLIENT", "SETINFO", "LIB-NAME", "redis-py"])?, "OK");
    Ok(client)
}

#[test]
fn a_gateway_knows_a_repeat_though_the_first_connection_s_close_never_arrives() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let mut first = redis_py(&gateway)?;
    lose_all_input(&first.stream)?;
    first.send(&["INCR", "count"], 1)?;
    await_value(&gateway, "count", "1")?;
    sleep(3 * CLIENT_TIMEOUT);
    let mut second = redis_py(&gateway)?;
    ensure!(second.call(&["INCR", "count"])?.starts_with("-UNCERTAIN"));
    assert_eq!(second.call(&["INCR", "count"])?, "2");
    Ok(())
}

#[test]
fn a_gateway_knows_a_repeat_of_a_write_whose_reply_has_crossed_its_timeout() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    for (key, reads_reply) in [("unread", false), ("read", true)] {
        let (mut first, mut second) = (redis_py(&gateway)?, redis_py(&gateway)?);
        tell_nodes(&cluster, &["CLIENT", "PAUSE", "60000", "WRITE"])?;
        first.send(&["INCR", key], 1)?;
        first.await_being_read()?;
        sleep(2 * CLIENT_TIMEOUT);
        tell_nodes(&cluster, &["CLIENT", "UNPAUSE"])?;
        first.stream.peek(&mut [0])?;
        if reads_reply {
            assert_eq!(first.reply()?, "1");
        }
        // redis-py ends a connection in this way.
        first.stream.shutdown(Shutdown::Both)?;
        if !reads_reply {
            // A close sends this reset too, but not while a process that another test is starting shares the socket.
            rustix::net::connect_unspec(&first.stream)?;
        }
        drop(first);
        let reply = second.call(&["INCR", key])?;
        ensure!(reply.starts_with(if reads_reply { "2" } else { "-UNCERTAIN" }), "{reply}");
    }
    Ok(())
}
