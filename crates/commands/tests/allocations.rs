//! The commonest requests never reach the allocator. Alone here, since it replaces the allocator.

#[allow(dead_code, reason = "the other tests use more of it")]
#[path = "clients/host.rs"]
mod host;

use stripewell_commands::{Clients, Step};

#[test]
fn common_requests_allocate_nothing() {
    let (mut host, mut clients) = (host::TestHost::default(), Clients::new(host::SETTINGS));
    let (client, mut reply) = (clients.open("", 0), Vec::new());
    for line in [
        "SET k value",
        "SET k other EX 100",
        "GET k",
        "GET missing",
        "INCR n",
        "MGET k {k}2",
        "HGET h f",
    ] {
        let mut request = Vec::new();
        resp::encode_request(&mut request, &line.split(' ').collect::<Vec<_>>());
        let mut run = || {
            reply.clear();
            clients.step(client, &request, &mut host, &mut reply);
            assert_ne!(reply[0], b'-');
        };
        // The first runs size the buffers.
        (0..3).for_each(|_| run());
        assert_eq!(allocation_counter::measure(run).count_total, 0, "{line}");
    }
}

/// An error handler that raised the halt again was once called two hundred deep, with a traceback
/// at each level. Allocations stand in for the time that this took.
#[test]
fn a_halted_script_unwinds_cheaply() {
    let (mut host, mut clients) = (host::TestHost::default(), Clients::new(host::SETTINGS));
    let client = clients.open("", 0);
    let request = b"eval \"return redis.call('incr', KEYS[1])\" 1 k\r\n";
    clients.step(client, request, &mut host, &mut Vec::new());

    host.upsets = vec![host::Upset::AbsentAfter(0)];
    let halted = allocation_counter::measure(|| {
        assert_eq!(clients.step(client, request, &mut host, &mut Vec::new()), Step::Waiting);
    });
    assert!(halted.count_total < 200, "{} allocations", halted.count_total);
}
