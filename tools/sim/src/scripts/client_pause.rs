//! `CLIENT PAUSE`, on a node whose requests otherwise wait for no more than a second.

use super::cluster;
use crate::direct_client::DirectClient;
use crate::time::millis;

#[test]
fn a_pause_holds_writes_for_its_whole_time_and_then_runs_them() {
    let mut world = cluster("4+2", 6, |it| it.network.latency = millis(1));
    world.stop_clients().unwrap();
    let [operator, writer, script, reader] =
        [(); 4].map(|()| DirectClient::connect(&mut world, "key"));
    assert_eq!(operator.ask(&mut world, &["CLIENT", "PAUSE", "5000", "WRITE"]), "+OK\r\n");
    assert_eq!(operator.ask(&mut world, &["CLIENT", "PAUSE", "1", "WRITE"]), "+OK\r\n");
    assert_eq!(writer.ask(&mut world, &["INCR", "key"]), "");
    assert_eq!(script.ask(&mut world, &["EVAL", "return 7", "1", "key"]), "");
    // A node's clock may run fast or slow.
    world.wait(1500);
    assert_eq!(reader.ask(&mut world, &["GET", "key"]), "$-1\r\n");
    world.wait(2000);
    assert_eq!(writer.take_replies(&mut world), ":1\r\n");
    assert_eq!(script.take_replies(&mut world), ":7\r\n");
}

#[test]
fn a_pause_can_hold_reads_and_queued_transactions_and_can_be_ended() {
    let mut world = cluster("4+2", 6, |it| it.network.latency = millis(1));
    world.stop_clients().unwrap();
    let [operator, client] = [(); 2].map(|()| DirectClient::connect(&mut world, "key"));
    client.ask(&mut world, &["MULTI"]);
    client.ask(&mut world, &["INCR", "key"]);
    operator.ask(&mut world, &["CLIENT", "PAUSE", "60000", "WRITE"]);
    assert_eq!(client.ask(&mut world, &["EXEC"]), "");
    operator.ask(&mut world, &["CLIENT", "UNPAUSE"]);
    assert_eq!(client.take_replies(&mut world), "*1\r\n:1\r\n");

    operator.ask(&mut world, &["CLIENT", "PAUSE", "1200"]);
    assert_eq!(client.ask(&mut world, &["GET", "key"]), "");
    world.wait(600);
    assert_eq!(client.take_replies(&mut world), "$1\r\n1\r\n");
    assert!(
        operator
            .ask(&mut world, &["CLIENT", "PAUSE", "-1"])
            .starts_with("-ERR timeout is negative")
    );
}
