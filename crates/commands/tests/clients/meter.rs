//! Every request is timed. One that takes long either yields and goes on, or is rolled back.
//!
//! Each reading of the stopwatch here takes 100 microseconds. So a request that does much work
//! without reading it ends in no time, gives its usual reply, and fails its test.

use std::collections::BTreeSet;

use resp::{RespReply, encode_request};
use stripewell_commands::{CommandSettings, RequestLimits, StepResult};

use crate::clocks;
use crate::fixture::{TestClients, assert_contains};
use crate::host::{HostFault, SETTINGS};

const OUT_OF_TIME: &str = "ERR the request needed over 25 ms of CPU time, and was rolled back";
const ENDLESS: &str =
    "ERR the script or transaction ran for seconds of CPU time, and was rolled back";
const STEP_US: u64 = 100;

/// A node whose clocks stand still until `prepare` is done.
fn timed(prepare: impl FnOnce(&mut TestClients)) -> TestClients {
    let mut clients = TestClients::with_clocks(clocks::stepping(0, 0));
    prepare(&mut clients);
    clocks::set_steps(STEP_US, STEP_US);
    clients
}

fn request(start: &str, rest: impl IntoIterator<Item = String>) -> Vec<String> {
    start.split(' ').map(String::from).chain(rest).collect()
}

fn keys(count: usize) -> impl Iterator<Item = String> {
    (0..count).map(|number| format!("{{k}}{number}"))
}

fn pairs(count: usize) -> impl Iterator<Item = String> {
    keys(count).flat_map(|key| [key, "v".to_owned()])
}

/// It takes its length times the text's to find that a run of `a` does not match.
fn slow_pattern() -> String {
    format!("*{}b", "a".repeat(1000))
}

#[track_caller]
fn runs_out_of_time(clients: &mut TestClients, words: &[String]) {
    let began_us = clocks::cpu_time_us();
    let reply = clients.send(words);
    assert!(reply == OUT_OF_TIME, "{} {} gave {reply:.100}", words[0], words.len());
    assert!(clocks::cpu_time_us() - began_us < 26_000);
}

#[test]
fn any_command_that_takes_too_long_is_rolled_back() {
    let mut clients = timed(|clients| {
        clients.send(&request("hset {k}many", pairs(40_000)));
        clients.send(&["hset", "{k}long", &"a".repeat(20_000), "v"]);
        clients.ask("setrange {k}text 3000 v");
    });
    for words in [
        request("mset", pairs(40_000)),
        request("msetnx", pairs(40_000)),
        request("mget", keys(40_000)),
        request("exists", keys(40_000)),
        request("del {k}text", keys(40_000)),
        request("watch", keys(10_000)),
        request("hset {k}new", pairs(49_000)),
        request("hmget {k}many", keys(40_000)),
        request("hdel {k}many", keys(40_000)),
        request("hscan {k}long 0 match", [slow_pattern()]),
        request("hrandfield {k}many -100000", []),
        request("lcs {k}text {k}text", []),
        request("config get", vec![slow_pattern(); 16_000]),
        request("command info", vec!["cluster".to_owned(); 5_000]),
        request("command docs", vec!["cluster".to_owned(); 5_000]),
    ] {
        runs_out_of_time(&mut clients, &words);
    }
    assert_eq!(clients.ask("dbsize"), "3");
    assert_eq!(clients.ask("hlen {k}many"), "40000");
    assert_eq!(clients.clients.held_bytes(), 0);
}

#[test]
fn a_list_of_very_many_clients_is_bounded() {
    let mut clients =
        timed(|clients| (0..100_000).for_each(|_| _ = clients.clients.open("10.1.1.3:3", 0)));
    runs_out_of_time(&mut clients, &request("client list", []));
}

#[test]
fn a_transaction_shares_one_meter_and_is_rolled_back_whole() {
    // A node command cannot run on a fork, so those of a transaction share the time of one turn.
    for (queued, times, error) in [
        ("command list filterby pattern *x", 5_000, OUT_OF_TIME),
        ("info", 100_000, OUT_OF_TIME),
        ("incrbyfloat {k}n 1e-4900", 20_000, ENDLESS),
        ("eval \"return 1\" 0", 20_000, ENDLESS),
    ] {
        let mut clients = timed(|clients| {
            clients.ask("client setname before; multi; client setname after; set k v");
            (0..times).for_each(|_| assert_eq!(clients.ask(queued), "QUEUED"));
        });
        let (reply, longest_us) = offer(&mut clients, &["exec"], |_| {});
        let reply = String::from_utf8(reply).unwrap();
        assert!([error, ENDLESS].contains(&&reply.trim_end()[1..]), "{queued} gave {reply:.100}");
        assert!(longest_us < 26_000, "{queued}: {longest_us}");
        assert_eq!(clients.ask("dbsize"), "0");
        assert_eq!(clients.ask("client getname"), "before");
    }
}

#[test]
fn a_transaction_that_does_not_run_leaves_its_connection_as_it_was() {
    let mut clients = TestClients::new();
    clients.ask("watch k; multi; unwatch; client setname after");
    clients.other_asks("set k v");
    clients.host.faults = vec![HostFault::Wait];
    assert_eq!(clients.ask("exec"), "nil");
    assert_eq!(clients.ask("client getname"), "nil");
}

#[test]
fn a_command_with_too_many_words_is_refused_before_it_looks_at_them() {
    let mut clients = TestClients::new();
    assert_contains(
        clients.send(&request("mset", pairs(524_000 / 2))),
        "at most 100,000 arguments",
    );
    clients.ask("multi");
    assert_contains(clients.send(&request("info", keys(100_000))), "at most 100,000 arguments");
    assert_contains(clients.ask("exec"), "EXECABORT");
}

/// Queues writes of so many megabytes, and then commands that only take time.
fn queue_large_write(clients: &mut TestClients, megabytes: usize) {
    clients.ask("multi");
    keys(megabytes).for_each(|key| _ = clients.send(&["set", &key, &"v".repeat(1_000_000)]));
    (0..1_000).for_each(|_| _ = clients.ask("ping"));
}

#[test]
fn a_large_write_has_time_set_aside_for_its_commit_and_a_few_attempts() {
    let mut clients = timed(|clients| queue_large_write(clients, 3));
    let mut attempts = 1;
    let count = |clients: &mut TestClients| {
        attempts += usize::from(!clients.clients.is_scanning(clients.ids[0]))
    };
    let (reply, longest_us) = offer(&mut clients, &["exec"], count);
    assert!(reply.starts_with(b"*1003\r\n"), "it ends on a fork");
    assert_eq!(attempts, 4);
    assert!(longest_us < 22_000, "{longest_us}");
    assert_eq!(clients.ask("del {k}0 {k}1 {k}2"), "3");

    queue_large_write(&mut clients, 3);
    let (reply, _) = offer(&mut clients, &["exec"], |_| clocks::set_steps(1, 1));
    assert!(reply.starts_with(b"*1003\r\n"));
    assert_eq!(clients.ask("dbsize"), "3");
}

#[test]
fn a_write_too_large_for_a_followers_turn_is_refused_or_made_in_steps() {
    let mut clients = TestClients::new();
    let values = [1_000_000, 1_000_000, 1_000_000, 300_000].map(|length| "v".repeat(length));
    let words = keys(4).zip(values).flat_map(<[String; 2]>::from);
    assert_contains(clients.send(&request("mset", words)), "may change at most 3 MiB");
    assert_eq!(clients.ask("dbsize"), "0");

    queue_large_write(&mut clients, 3);
    clients.send(&[b"set".to_vec(), b"{k}last".to_vec(), vec![b'v'; 300_000]]);
    clients.host.measures_changes = true;
    let (reply, _) = offer(&mut clients, &["exec"], |it| assert!(it.host.changed_bytes < 3 << 20));
    assert!(reply.starts_with(b"*1004\r\n") && clients.host.changed_bytes < 3 << 20);
    assert_eq!(clients.ask("dbsize"), "4");
}

#[test]
fn pauses_of_the_process_fail_no_request() {
    let mut clients = TestClients::with_clocks(clocks::stepping(5_000_000, 1));
    assert_eq!(clients.send(&request("mset", pairs(5_000))), "OK");
    assert_eq!(clients.send(&request("exists", keys(5_000))), "5000");
}

#[test]
fn pauses_of_the_process_make_no_command_look_costly() {
    let mut clients = TestClients::with_clocks(clocks::stepping(50_000, 1));
    assert_eq!(clients.ask("stripewell gateway shared 1; eval return(1) 0; eval return(1) 0"), "1");
    assert!(clients.host.expected_us < 100, "{} µs", clients.host.expected_us);
    clients.other_asks("eval return(1) 0");
    assert!(clients.host.expected_us < 100, "{} µs", clients.host.expected_us);
}

#[test]
fn a_gateway_s_stamp_does_not_hide_that_a_link_s_scripts_are_cheap() {
    let mut clients =
        timed(|clients| _ = clients.ask("stripewell gateway own 1; eval return(1) 0"));
    assert_contains(clients.other_asks("eval \"while true do end\" 0"), "ERR");
    assert_eq!(clients.ask("stripewell gateway stamp 1 1 1; eval return(1) 0"), "1");
    assert_eq!(clients.host.expected_us, 0);
}

#[test]
fn one_failed_trial_spares_the_rest_of_a_crowd_theirs() {
    let mut clients = timed(|clients| _ = clients.ask("eval return(1) 0"));
    clients.host.is_ahead_of_queue = true;
    let mut predictions = Vec::new();
    for hog in clients.ids {
        let request = b"eval \"while true do end\" 0\r\n";
        let step = clients.clients.step(hog, request, &mut clients.host, &mut Vec::new());
        assert_eq!(step, StepResult::Yielded);
        predictions.push(clients.host.expected_us);
    }
    assert_eq!(predictions, [0, 2000]);
}

#[test]
fn a_stall_that_is_counted_as_cpu_time_costs_only_an_attempt() {
    let mut clients = timed(|clients| {
        _ = clients.ask("multi; incr n; eval \"return redis.call('incr', 'n')\" 1 n")
    });
    clocks::set_steps(15_000, 15_000);
    let (reply, _) = offer(&mut clients, &["exec"], |_| clocks::set_steps(1, 1));
    assert_eq!(reply, b"*2\r\n:1\r\n:2\r\n");
}

#[test]
fn a_wait_for_a_core_gives_an_endless_script_no_further_attempt() {
    let mut clients = TestClients::with_clocks(clocks::stepping(15_000, 2_000));
    let step = clients.offer(0, b"eval \"while true do end\" 0\r\n");
    assert!(clients.clients.is_scanning(clients.ids[0]), "it goes on to a fork at once: {step:?}");
}

#[test]
fn a_small_request_reads_no_clock_unless_it_is_a_sample() {
    const REQUESTS: &str = "set k v; incr {k}n; hset {k}h f v; mget k {k}n; get k; strlen k";
    for reruns in [false, true] {
        // A command's first calls are timed more often.
        let mut clients = timed(|clients| (0..3000).for_each(|_| _ = clients.ask(REQUESTS)));
        clients.host.reruns = reruns;
        let began_us = clocks::cpu_time_us();
        (0..251).for_each(|_| assert_eq!(clients.ask(REQUESTS), "1"));
        // Each of the six commands has had one sample, which takes two readings.
        assert_eq!(clocks::cpu_time_us() - began_us, 12 * STEP_US);
    }
}

#[test]
fn a_slow_read_is_not_run_again_to_look_back() {
    let mut clients = timed(|_| {});
    clients.send(&request("mget", keys(10)));
    assert!(clients.host.could_rerun);
    clients.send(&request("mget", keys(4_000)));
    assert!(!clients.host.could_rerun);
}

#[test]
fn no_reply_outgrows_the_limit_whichever_command_writes_it() {
    let mut clients = TestClients::with(CommandSettings {
        limits: RequestLimits::for_memory(128 << 20),
        ..SETTINGS
    });
    let words = request("command getkeys mget", vec!["k".repeat(100); 90_000]);
    let (mut input, mut reply) = (Vec::new(), Vec::new());
    encode_request(&mut input, &words);
    clients.clients.step(clients.ids[0], &input, &mut clients.host, &mut reply);
    assert_contains(String::from_utf8_lossy(&reply).into(), "less on a node with under 4 GiB");
    assert!(reply.capacity() <= 6 << 20);
}

/// Offers a request until it is answered. Gives its reply, and the longest that an offer took.
fn offer(
    clients: &mut TestClients,
    words: &[&str],
    mut between: impl FnMut(&mut TestClients),
) -> (Vec<u8>, u64) {
    let (mut input, mut reply, mut longest_us) = (Vec::new(), Vec::new(), 0);
    encode_request(&mut input, words);
    for yields in 0.. {
        let began_us = clocks::cpu_time_us();
        let step = clients.clients.step(clients.ids[0], &input, &mut clients.host, &mut reply);
        longest_us = longest_us.max(clocks::cpu_time_us() - began_us);
        if step != StepResult::Yielded {
            assert!(yields > 0, "{} never yielded", words[0]);
            break;
        }
        between(clients);
    }
    (reply, longest_us)
}

fn members(reply: &RespReply<'_>) -> Vec<String> {
    let text = |member: &RespReply<'_>| match member {
        RespReply::Bulk(bytes) => String::from_utf8_lossy(bytes).into_owned(),
        other => panic!("{other:?} is no key"),
    };
    reply.as_array().unwrap().iter().map(text).collect()
}

#[test]
fn keys_yields_and_lists_each_key_once_however_many_there_are() {
    let mut clients = timed(|clients| {
        let all: Vec<_> = pairs(510_000).collect();
        all.chunks(20_000).for_each(|some| _ = clients.send(&request("mset", some.to_vec())));
    });
    let mut most_held = 0;
    let (reply, longest_us) = offer(&mut clients, &["keys", "*"], |clients| {
        most_held = clients.clients.held_by(clients.ids[0])
    });
    let listed = members(&RespReply::parse(&reply).unwrap().unwrap().0);
    assert_eq!(listed.len(), 510_000);
    assert!(BTreeSet::from_iter(listed) == keys(510_000).collect());
    assert!(longest_us < 4_000 && most_held > reply.len() / 2, "{longest_us} {most_held}");
    assert_eq!(clients.clients.held_bytes(), 0);

    let (count, _) = offer(&mut clients, &["cluster", "countkeysinslot", "7629"], |_| {});
    assert_eq!(count, b":510000\r\n");
}

#[test]
fn a_scan_with_a_slow_pattern_yields_between_keys() {
    let name = |number: usize| format!("{number:04}{}{}", "a".repeat(1000), ["b", "c"][number % 2]);
    let mut clients =
        timed(|clients| (0..40).for_each(|n| _ = clients.send(&["set", &name(n), "v"])));
    // One key may read the clock some hundred times.
    clocks::set_steps(10, 10);
    let (reply, longest_us) =
        offer(&mut clients, &["scan", "0", "match", &slow_pattern(), "count", "1000"], |_| {});
    let (reply, _) = RespReply::parse(&reply).unwrap().unwrap();
    let found = BTreeSet::from_iter(members(&reply.as_array().unwrap()[1]));
    assert!(found == (0..40).step_by(2).map(name).collect() && longest_us < 5_000);
}

#[test]
fn scans_of_whole_lanes_yield_between_lanes() {
    let mut clients =
        timed(|clients| (0..100).for_each(|n| _ = clients.ask(&format!("set {n} v"))));
    clocks::set_steps(3_000, 3_000);
    assert_eq!(offer(&mut clients, &["dbsize"], |_| {}).0, b":100\r\n");
    assert_eq!(offer(&mut clients, &["flushall"], |_| {}).0, b"+OK\r\n");
    assert_eq!(offer(&mut clients, &["randomkey"], |_| {}).0, b"$-1\r\n");
}

#[test]
fn keys_does_not_return_part_of_a_lane_that_has_moved_away() {
    let mut clients = timed(|clients| _ = clients.send(&request("mset", pairs(2_000))));
    let (reply, _) = offer(&mut clients, &["keys", "*"], |clients| {
        let stripe = &mut clients.host.map.as_mut().unwrap().stripes[0];
        stripe.places[1].as_mut().unwrap().node = cluster::NodeId(3);
    });
    assert!(reply.starts_with(b"-TRYAGAIN"));
}

#[test]
fn the_queue_of_a_closed_client_is_dropped_at_once() {
    let mut clients = TestClients::new();
    assert_contains(clients.ask("multi"), "OK");
    assert_contains(clients.ask("set k v"), "QUEUED");
    clients.clients.close(clients.ids[0]);
    assert!(clients.clients.held_bytes() == 0 && !clients.clients.has_closed());
}

#[test]
fn a_script_is_stopped_early_enough_to_free_what_it_holds() {
    let mut clients = TestClients::with_clocks(clocks::stepping(1, 1));
    let script = "local t = {} for i = 1, 1e5 do t[i] = {i} end while true do end";
    let (reply, longest_us) =
        offer(&mut clients, &["eval", script, "0"], |_| clocks::set_steps(STEP_US, STEP_US));
    assert_eq!(reply, format!("-{ENDLESS}\r\n").as_bytes());
    assert!(longest_us < 16_000);
}

#[test]
fn the_watches_of_closed_clients_are_dropped_a_few_at_a_time() {
    let mut clients = TestClients::new();
    assert_contains(
        clients.send(&request("watch", keys(2_000).map(|key| key + &"k".repeat(1000)))),
        "at most",
    );
    for _ in 0..5 {
        clients.ids[0] = clients.clients.open("10.1.1.3:3", 0);
        assert_eq!(clients.send(&request("watch", keys(10_000))), "OK");
        clients.clients.close(clients.ids[0]);
    }
    assert_eq!(clients.clients.held_bytes(), 0);
    for _ in 0..5 {
        assert!(clients.clients.has_closed());
        clients.clients.release_closed();
    }
    assert!(!clients.clients.has_closed());
}

#[test]
fn looking_ahead_passes_over_few_requests_that_have_no_keys() {
    let input = b"x\n".repeat(30_000);
    let mut test = TestClients::new();
    let skimmed = test.clients.peek_keys(test.ids[0], &input, 0, |_| unreachable!());
    assert!(skimmed < input.len() / 10);
}

#[test]
fn arithmetic_on_long_floats_is_timed_even_as_a_first_command() {
    for request in ["incrbyfloat k 1e-4900", "hincrbyfloat h f 1e-4900", "incrbyfloat k 0x1p16000"]
    {
        let (mut clients, began_us) = (timed(|_| {}), clocks::cpu_time_us());
        clients.ask(request);
        assert!(clocks::cpu_time_us() > began_us, "{request} read no clock");
    }
}

/// Under these limits every attempt at a match reads the clock, which therefore counts them.
#[test]
fn many_stars_do_not_take_exponential_time() {
    let mut clients = TestClients::with_both(
        CommandSettings { limits: RequestLimits::MINIATURE, ..SETTINGS },
        clocks::stepping(1, 1),
    );
    let (pattern, text) = ("a*".repeat(200) + "b", "a".repeat(1000));
    for (field, expected) in
        [(text.clone(), "[0 []]".to_owned()), (format!("{text}b"), format!("[0 [{text}b v]]"))]
    {
        clients.ask("del h");
        clients.send(&["hset", "h", &field, "v"]);
        let began_us = clocks::cpu_time_us();
        assert_eq!(clients.send(&["hscan", "h", "0", "match", &pattern]), expected);
        let attempts = clocks::cpu_time_us() - began_us;
        assert!((800..=1000).contains(&attempts), "{attempts} attempts");
    }
}

#[test]
fn a_subscription_in_slices_counts_each_channel_once() {
    let mut clients = timed(|clients| {
        clients.ask("hello 3; subscribe c0");
        let (mut bytes, channels) = (Vec::new(), (0..12_000).chain([1]).map(|it| format!("c{it}")));
        encode_request(&mut bytes, &request("subscribe", channels));
        let replies = String::from_utf8(clients.exchange(0, &bytes)).unwrap();
        let counts = replies.lines().filter_map(|it| it.strip_prefix(':')?.parse::<usize>().ok());
        assert!(counts.eq((1..=12_000).chain([12_000])));
    });
    assert_contains(clients.ask("unsubscribe c7"), "11999");
}

#[test]
fn a_change_of_too_many_subscriptions_is_refused_and_leaves_them_all() {
    let mut clients = timed(|clients| {
        clients.ask("hello 3");
        for batch in 0..3 {
            let mut bytes = Vec::new();
            let channels = keys(20_000).map(|it| format!("{batch}{it}"));
            encode_request(&mut bytes, &request("subscribe", channels));
            clients.exchange(0, &bytes);
        }
    });
    runs_out_of_time(&mut clients, &request("unsubscribe", []));
    assert_contains(clients.ask("multi; unsubscribe 0{k}0; exec"), "10,000 channels or fewer");
    assert_contains(clients.ask("subscribe 0{k}0"), "60000");
}
