//! The commonest requests never reach the allocator. Alone here, since it replaces the allocator.

#[allow(dead_code, reason = "the other tests use more of it")]
#[path = "clients/host.rs"]
mod host;

use cluster::WorkClocks;
use stripewell_commands::{CommandEngine, CommandSettings, RequestLimits, StepResult};

#[test]
fn common_requests_allocate_nothing() {
    let (mut host, mut clients) =
        (host::TestHost::default(), CommandEngine::new(host::SETTINGS, WorkClocks::STOPPED));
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

/// Guards against an error handler that raises the abort again, two hundred calls deep and with a
/// traceback at each level. Allocations are counted in place of time.
#[test]
fn an_aborted_script_unwinds_cheaply() {
    let (mut host, mut clients) =
        (host::TestHost::default(), CommandEngine::new(host::SETTINGS, WorkClocks::STOPPED));
    let client = clients.open("", 0);
    let request = b"eval \"return redis.call('incr', KEYS[1])\" 1 k\r\n";
    clients.step(client, request, &mut host, &mut Vec::new());

    host.faults = vec![host::HostFault::AbsentAfter(0)];
    let aborted = allocation_counter::measure(|| {
        assert_eq!(clients.step(client, request, &mut host, &mut Vec::new()), StepResult::Waiting);
    });
    assert!(aborted.count_total < 200, "{} allocations", aborted.count_total);
}

#[test]
fn scripts_hold_a_small_share_of_a_small_node_between_requests() {
    let settings =
        CommandSettings { limits: RequestLimits::for_memory(128 << 20), ..host::SETTINGS };
    let (mut host, mut clients) =
        (host::TestHost::default(), CommandEngine::new(settings, WorkClocks::STOPPED));
    let client = clients.open("", 0);
    let mut held_by = |words: &dyn Fn(usize) -> String, requests| {
        let send = |number| {
            let (words, mut request) = (words(number), Vec::new());
            resp::encode_request(&mut request, &words.split('|').collect::<Vec<_>>());
            clients.step(client, &request, &mut host, &mut Vec::new());
        };
        allocation_counter::measure(|| (0..requests).for_each(send)).bytes_current
    };
    let greedy = |_| "eval|local t = {} while true do t = {t, 'a' .. #t} end|0".to_owned();
    let mut held = held_by(&greedy, 1);
    assert!(held < 64 << 10, "a run left {held} bytes");
    for piece in ["#,", "'#',", "x#,", "function() end,", "a.b.c(),"] {
        let items = |count| (0..count).map(|n: usize| piece.replace('#', &n.to_string())).collect();
        for (items, requests) in [(items(5), 1200), (items(4000), 40)] as [(String, _); 2] {
            held += held_by(&|number| format!("script|load|return {{{items}{number}}}"), requests);
            assert!((100 << 10..1600 << 10).contains(&held), "{piece} left {held} bytes");
        }
    }
    held += held_by(&|_| "script|flush".to_owned(), 1);
    assert!(held < 16 << 10, "{held} bytes are left");
}

/// A buffer that doubles is copied in one step, so a reply must not first outgrow its script.
#[test]
fn the_reply_to_a_script_stops_growing_once_the_script_could_not_hold_it() {
    let (mut host, mut clients) =
        (host::TestHost::default(), CommandEngine::new(host::SETTINGS, WorkClocks::STOPPED));
    let (client, mut reply) = (clients.open("", 0), Vec::new());
    let request = b"eval \"redis.call('hset', 'k', 'f', ('a'):rep(1e4)) \
                    redis.pcall('hrandfield', 'k', -2^31, 'withvalues')\" 1 k\r\n";
    while clients.step(client, request, &mut host, &mut reply) == StepResult::Waiting {}
    assert!(reply.capacity() <= 32 << 20);
    // Its fork has a buffer of its own, which may take half of what a long script may hold, and double.
    let run =
        || while clients.step(client, request, &mut host, &mut reply) == StepResult::Yielded {};
    assert!(allocation_counter::measure(run).bytes_max <= 2 * (432 << 20));
    assert!(
        reply.starts_with(b"-ERR the script or transaction needed"),
        "{}",
        reply.escape_ascii()
    );
    assert!(reply.capacity() <= 32 << 20);
}
