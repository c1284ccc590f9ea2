//! Requests that are tried out ahead of their turn.

use std::ops::ControlFlow;

use keyspace::{Keyspace, PlainMemory, Superblock};
use stripewell_commands::slot_of;

use crate::fixture::TestClients;

#[test]
fn a_write_is_run_and_a_read_or_a_script_only_looks_its_keys_up() {
    let input = b"SET a 1\r\nPING\r\nGET b\r\nEVAL \"redis.call('SET','c',1)\" 1 c\r\nSET d";
    let mut tried = Vec::new();
    TestClients::new().clients.dry_run(input, 0, &mut |slot, work| {
        let mut memory = PlainMemory::default();
        let mut keys = Keyspace::new(&mut memory, Superblock::new(0..=0, 0), 0);
        work(&mut keys).unwrap();
        tried.push((slot, keys.usage().unwrap().keys));
        ControlFlow::Continue(())
    });
    assert_eq!(tried, [(slot_of(b"a"), 1), (slot_of(b"b"), 0), (slot_of(b"c"), 0)]);
}

#[test]
fn a_dry_run_breaks_no_watch() {
    let mut clients = TestClients::new();
    clients.ask("WATCH a");
    clients.clients.dry_run(b"SET a 1\r\n", 0, &mut |_, work| {
        work(&mut Keyspace::new(&mut PlainMemory::default(), Superblock::new(0..=0, 0), 0))
            .unwrap();
        ControlFlow::Continue(())
    });
    assert_eq!(clients.ask("MULTI;SET a 2;EXEC"), "[OK]");
}
