//! Payloads that `RESTORE` must refuse. Those of real servers are in `differential`.

use keyspace::{HashField, MAX_VALUE_BYTES, Value};

use crate::fixture::{TestClients, assert_contains};

/// A payload with a valid checksum, as any client can make one.
fn sealed(body: &[u8], version: u8) -> Vec<u8> {
    let checked = [body, &[version, 0]].concat();
    let checksum = crc::Crc::<u64>::new(&crc::CRC_64_REDIS).checksum(&checked);
    [&checked[..], &checksum.to_le_bytes()].concat()
}

#[test]
fn a_hostile_payload_gets_an_error_and_changes_nothing() {
    let field = |name: usize| HashField {
        name: name.to_string().into(),
        value: Vec::new(),
        expires_at_ms: None,
    };
    let mut clients = TestClients::new();
    clients.ask("set k old");
    for (payload, error) in [
        (Vec::new(), "version or checksum"),
        (sealed(b"\0\x01v", 9)[2..].to_vec(), "version or checksum"),
        (sealed(b"\0\x01v", 13), "version or checksum"),
        (sealed(b"\0\x02v", 9), "Bad data format"),
        (sealed(b"\x04\0", 9), "Bad data format"),
        (sealed(b"\x04\x81\xff\xff\xff\xff\xff\xff\xff\xff\x01f\x01v", 9), "Bad data format"),
        (sealed(b"\x04\x02\x01f\x01v\x01f\x01w", 9), "Bad data format"),
        (sealed(b"\x05\x01\x01m\0\0\0\0\0\0\xf8\x7f", 9), "Bad data format"),
        (sealed(b"\x01\x01\x01v", 9), "holds a list"),
        (sealed(b"\0\xc3\x02\x80\x7f\xff\xff\xff\0v", 9), "at most 4 MiB"),
        (rdb::dump(&Value::Hash((0..100_001).map(field).collect())), "100,000 members"),
        (rdb::dump(&Value::String(vec![0; MAX_VALUE_BYTES + 1])), "at most 1048576 bytes"),
    ] {
        assert_contains(clients.send(&[b"restore", &b"k"[..], b"0", &payload, b"replace"]), error);
        assert_eq!(clients.ask("get k"), "old");
    }
}

#[test]
fn object_says_what_it_knows() {
    let mut clients = TestClients::new();
    clients.ask("set s v; hset h f v");
    assert_eq!(clients.ask("object encoding s"), "raw");
    assert_eq!(clients.ask("object encoding h"), "listpack");
    assert_eq!(clients.ask("object refcount h"), "1");
    assert_eq!(clients.ask("object idletime missing"), "nil");
    assert_contains(clients.ask("object idletime s"), "does not track");
}
