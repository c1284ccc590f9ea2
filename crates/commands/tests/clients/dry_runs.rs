//! Requests that are tried out ahead of their turn.

use std::ops::ControlFlow;

use cluster::HashSlot;
use keyspace::{Keyspace, PlainMemory, Superblock};
use stripewell_commands::{CommandHost, DryRunCursor, TxnBody, slot_of};

use crate::fixture::TestClients;

#[test]
fn a_write_is_run_and_a_read_or_a_script_only_looks_its_keys_up() {
    let input = b"SET a 1\r\nPING\r\nGET b\r\nEVAL \"redis.call('SET','c',1)\" 1 c\r\nSET d";
    let mut tried = Vec::new();
    let (mut clients, cursor) = (TestClients::new(), &mut DryRunCursor::default());
    _ = clients.clients.dry_run(clients.ids[0], input, cursor, 0, &mut |slot, work| {
        let mut memory = PlainMemory::default();
        let mut keys = Keyspace::new(&mut memory, Superblock::new(0..=0, 0), 0);
        work(&mut keys).unwrap();
        tried.push((slot, keys.usage().unwrap().keys));
        ControlFlow::Continue(())
    });
    assert_eq!(tried, [(slot_of(b"a"), 1), (slot_of(b"b"), 0), (slot_of(b"c"), 0)]);
}

#[test]
fn a_quick_read_is_run_so_that_it_asks_for_the_nodes_of_its_collection() {
    let mut clients = TestClients::new();
    let members: String = (0..1100).map(|number| format!(" {number}")).collect();
    clients.ask(&format!("sadd s{members}"));
    let mut bytes_read = |input: &[u8]| {
        let (engine, host) = (&mut clients.clients, &mut clients.host);
        _ = engine.dry_run(
            clients.ids[0],
            input,
            &mut DryRunCursor::default(),
            0,
            &mut |slot, work| {
                host.transact(host.map.as_ref().unwrap().lane_of(slot), work).unwrap();
                ControlFlow::Continue(())
            },
        );
        host.read_bytes
    };
    assert!(bytes_read(b"SISMEMBER s 7\r\n") > 2 * bytes_read(b"SMEMBERS s\r\n"));
}

#[test]
fn a_dry_run_breaks_no_watch() {
    let mut clients = TestClients::new();
    clients.ask("WATCH a");
    let cursor = &mut DryRunCursor::default();
    _ = clients.clients.dry_run(clients.ids[0], b"SET a 1\r\n", cursor, 0, &mut |_, work| {
        work(&mut Keyspace::new(&mut PlainMemory::default(), Superblock::new(0..=0, 0), 0))
            .unwrap();
        ControlFlow::Continue(())
    });
    assert_eq!(clients.ask("MULTI;SET a 2;EXEC"), "[OK]");
}

/// The slots that a dry run of the first client's `input` visits, one in each call.
fn slots_tried(clients: &mut TestClients, input: &[u8]) -> Vec<HashSlot> {
    let (mut tried, cursor) = (Vec::new(), &mut DryRunCursor::default());
    let mut visit = |slot, _: TxnBody<'_>| {
        tried.push(slot);
        ControlFlow::Break(())
    };
    while clients.clients.dry_run(clients.ids[0], input, cursor, 0, &mut visit).is_break() {}
    tried
}

#[test]
fn a_dry_run_goes_on_where_it_stopped_and_reaches_every_key() {
    let input = b"MGET a b c\r\nMSET {d}1 x {d}2 x\r\nGET e\r\n";
    let expected = [b"a", b"b", b"c", b"d", b"d", b"e"].map(|key| slot_of(key));
    assert_eq!(slots_tried(&mut TestClients::new(), input), expected);
}

#[test]
fn a_dry_run_of_exec_looks_the_queued_keys_up() {
    let mut clients = TestClients::new();
    clients.ask("MULTI;GET {a}1;SET {a}2 x");
    let expected = [b"a", b"a", b"b"].map(|key| slot_of(key));
    assert_eq!(slots_tried(&mut clients, b"EXEC\r\nGET b\r\n"), expected);
}
