//! What bits cost. Their replies are compared with Redis's in `differential`.

use keyspace::MAX_STRING_BYTES;

use crate::fixture::{TestClients, assert_contains};

#[test]
fn a_bit_costs_the_same_in_any_string() {
    let mut clients = TestClients::new();
    clients.host.measures_changes = true;
    clients.ask(&format!("setbit k {} 1", 8 * keyspace::MAX_VALUE_BYTES - 1));
    for (request, changed_bytes) in [
        ("setbit k 4000000 1", 1),
        ("setbit k 4000000 1", 0),
        ("bitfield k incrby u16 100 65535", 3),
        ("setrange k 70000 ab", 2),
        ("getbit k 4000000", 0),
        ("bitcount k 5 500", 0),
        ("getrange k 5 500", 0),
    ] {
        clients.ask(request);
        assert_eq!(clients.host.changed_bytes, changed_bytes, "{request}");
        assert!(clients.host.read_bytes < 4096, "{request} read {}", clients.host.read_bytes);
    }
}

#[test]
fn a_bit_beyond_the_longest_string_reads_as_zero_and_cannot_be_set() {
    let (mut clients, beyond) = (TestClients::new(), 8 * MAX_STRING_BYTES);
    clients.ask("set k a");
    assert_eq!(clients.ask(&format!("getbit k {beyond}")), "0");
    for request in
        [format!("setbit k {beyond} 1"), format!("bitfield k set u8 0 1 set u1 {beyond} 1")]
    {
        assert_contains(clients.ask(&request), "at most 8388608 bytes");
    }
    assert_eq!(clients.ask("get k"), "a");
}
