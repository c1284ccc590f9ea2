//! Scripts and transactions that outgrow a turn, and run on a fork of their lane.

use keyspace::{Keyspace, MaintenanceState, Superblock};
use stripewell_commands::{CommandSettings, RequestLimits, StepResult, slot_of};

use crate::clocks;
use crate::fixture::{TestClients, assert_contains};
use crate::host::{HostFault, SETTINGS};

/// Takes more memory than a script may within a turn, under the simulator's limits.
const BALLAST: &str = "local ballast = ('-'):rep(300000)";
/// A key of another slot in the lane of `{k}`.
const NEIGHBOUR: &str = "{c}";

fn forking_node() -> TestClients {
    let limits = RequestLimits::MINIATURE.with_long_script_us(1_000_000);
    let clients =
        TestClients::with_both(CommandSettings { limits, ..SETTINGS }, clocks::stepping(0, 0));
    let map = clients.host.map.as_ref().unwrap();
    assert_eq!(map.lane_of(slot_of(b"k")), map.lane_of(slot_of(NEIGHBOUR.as_bytes())));
    clients
}

fn long(script: &str) -> String {
    format!("eval \"{BALLAST} {script}\" 1 k")
}

/// Has the first client send `request`, and calls `between` after each of its slices.
fn run_sliced(
    clients: &mut TestClients,
    request: &str,
    mut between: impl FnMut(&mut TestClients),
) -> String {
    let (request, mut reply) = (format!("{request}\r\n"), Vec::new());
    loop {
        clients.clients.wind_down_scripts();
        clocks::set_steps(20, 20);
        let step =
            clients.clients.step(clients.ids[0], request.as_bytes(), &mut clients.host, &mut reply);
        clocks::set_steps(0, 0);
        if let StepResult::Answered { .. } = step {
            return String::from_utf8_lossy(&reply).into_owned();
        }
        between(clients);
    }
}

fn is_forked(clients: &TestClients) -> bool {
    clients.clients.is_scanning(clients.ids[0])
}

/// Does a step of expiry and compaction in the lane of `{k}`, at the time that a node would give it.
fn maintain(clients: &mut TestClients, state: &mut MaintenanceState) {
    let map = clients.host.map.as_ref().unwrap();
    let memory = clients.host.lanes.get_mut(&map.lane_of(slot_of(b"k"))).unwrap();
    let latest_ms = keyspace::TxnMemory::snapshot_link(memory).unwrap().latest_background_ms();
    let now_ms = latest_ms.min(clients.host.unix_us / 1000);
    match Keyspace::new(memory, Superblock::new(0..=0, map.seed), now_ms).maintain(state) {
        Ok(_) => memory.commit(),
        Err(_) => memory.roll_back(),
    }
}

/// Applies the journal with maintenance between its steps, as a node does if the journal lacks room.
fn compact_beside_journal(clients: &mut TestClients, state: &mut MaintenanceState) {
    let superblock = Superblock::new(0..=0, clients.host.map.as_ref().unwrap().seed);
    let (now_ms, memory) = (clients.host.unix_us / 1000, lane_memory(clients));
    state.begin_purge();
    while Keyspace::new(memory, superblock, now_ms).advance_cramped_journal().unwrap() {
        memory.commit();
        let mut keys = Keyspace::new(memory, superblock, now_ms);
        keys.follow_journal().unwrap();
        keys.maintain(state).unwrap();
        memory.commit();
        assert!(!state.is_purged(), "nothing can expire beside a journal");
    }
    memory.commit();
}

const NAMES: [&str; 12] = ["z0", "z1", "h0", "h1", "s0", "s1", "l0", "l1", "x0", "x1", "t0", "t1"];

/// A command whose outcome does not depend on how its keys are stored.
fn random_command(random: &mut fastrand::Rng) -> String {
    let name = NAMES[random.usize(..NAMES.len())];
    let (key, twin) = (format!("{{k}}{name}"), format!("{{k}}{}{}", &name[..1], random.u8(..2)));
    let (first, count, number) = (random.usize(..3000), 1 << random.u8(..11), random.usize(..3000));
    let many =
        |words: &dyn Fn(usize) -> String| String::from_iter((first..first + count).map(words));
    match (&name[..1], random.u8(..24)) {
        (_, 0) if random.bool() => format!("del {key}"),
        (_, 0) => format!("rename {key} {twin}"),
        (_, 1) => format!("pexpire {key} {}", 1 + number),
        (_, 2 | 3) => format!("persist {key}"),
        (_, 4) if key != twin => format!("copy {key} {twin} replace"),
        ("z", ..=13) => {
            format!("zadd {key}{}", many(&|it| format!(" {} member{it}", it * 7 % (number + 1))))
        }
        ("z", ..=16) => format!("zrem {key}{}", many(&|it| format!(" member{it}"))),
        ("z", ..=19) => format!("zremrangebyrank {key} {} {}", first / 8, first / 8 + count),
        ("z", ..=21) => format!("zpopmin {key} {count}"),
        ("z", _) => format!("zunionstore {key} 2 {key} {twin}"),
        ("h", ..=13) => format!("hset {key}{}", many(&|it| format!(" field{it} {number}"))),
        ("h", ..=18) => format!("hdel {key}{}", many(&|it| format!(" field{it}"))),
        ("h", ..=21) => format!(
            "hpexpire {key} {} fields {count}{}",
            1 + number,
            many(&|it| format!(" field{it}"))
        ),
        ("h", _) => format!("hpersist {key} fields {count}{}", many(&|it| format!(" field{it}"))),
        ("s", ..=15) => format!("sadd {key}{}", many(&|it| format!(" member{it}"))),
        ("s", _) => format!("srem {key}{}", many(&|it| format!(" member{it}"))),
        ("l", ..=9) => format!("rpush {key}{}", many(&|it| format!(" element{}", it % 50))),
        ("l", ..=13) => format!("lpush {key}{}", many(&|it| format!(" element{}", it % 50))),
        ("l", ..=15) => format!("lpop {key} {count}"),
        ("l", ..=17) => format!("lrem {key} 0 element{}", number % 50),
        ("l", ..=19) => format!("linsert {key} after element{} inserted", number % 50),
        ("l", ..=21) => format!("lset {key} {} replaced", number / 8),
        ("l", _) => format!("ltrim {key} {} -{}", first / 50, 1 + number / 50),
        ("x", ..=12) => format!(
            "eval \"for i = 1, {count} do redis.call('xadd', KEYS[1], '*', 'field', i) end\" 1 {key}"
        ),
        ("x", ..=14) => format!("xtrim {key} maxlen {number}"),
        ("x", ..=16) => format!("xgroup create {key} group{} 0 mkstream", number % 2),
        ("x", ..=20) => format!(
            "xreadgroup group group{} reader{} count {count} streams {key} >",
            number % 2,
            first % 3
        ),
        ("x", ..=22) => {
            format!("xautoclaim {key} group{} thief 0 0 count {count} justid", number % 2)
        }
        ("x", _) => format!("xgroup delconsumer {key} group{} reader{}", number % 2, first % 3),
        (_, ..=9) => format!("set {key} {number}"),
        (_, ..=19) => format!("append {key} {number}"),
        _ => format!("setrange {key} {} {number}", first * 400),
    }
}

/// All that clients can see of the keys.
fn contents(clients: &mut TestClients) -> Vec<String> {
    let mut shown = Vec::new();
    for name in NAMES {
        let read = match &name[..1] {
            "z" => "return redis.call('zrange', KEYS[1], 0, -1, 'withscores')",
            "h" => {
                "local all = redis.call('hkeys', KEYS[1]) table.sort(all) for i, field in ipairs(all) do all[i] = \
                    {field, redis.call('hget', KEYS[1], field), redis.call('hpexpiretime', KEYS[1], 'fields', 1, field)} end return all"
            }
            "s" => "return redis.call('sort', KEYS[1], 'alpha')",
            "l" => "return redis.call('lrange', KEYS[1], 0, -1)",
            "x" => "return redis.pcall('xinfo', 'stream', KEYS[1], 'full', 'count', 0)",
            _ => "return redis.sha1hex(redis.call('get', KEYS[1]) or '')",
        };
        let value = clients.send(&["eval", read, "1", &format!("{{k}}{name}")]);
        // How many nodes a stream has depends on how it was written.
        let value = value.split_once("last-generated-id").map_or(&value[..], |(_, rest)| rest);
        shown.push(format!("{name} {} {value}", clients.ask(&format!("pexpiretime {{k}}{name}"))));
    }
    shown
}

#[test]
fn a_transaction_on_a_fork_does_what_it_would_in_one_turn_while_its_lane_changes() {
    for seed in 0..12 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut plain = TestClients::new();
        let (mut forking, mut upkeep) = (forking_node(), MaintenanceState::default());
        forking.ask(&format!("set {NEIGHBOUR} first"));
        for round in 0..12 {
            let commands =
                Vec::from_iter((0..random.usize(1..25)).map(|_| random_command(&mut random)));
            let queued = format!("multi;{};{}", long(""), commands.join(";"));
            plain.ask(&queued);
            forking.ask(&queued);
            // The other node runs at the time of the snapshot. That is taken in the second slice.
            let expected = String::from_utf8_lossy(&plain.exchange(0, b"exec\r\n")).into_owned();
            let mut slices = 0;
            let reply = run_sliced(&mut forking, "exec", |clients| {
                slices += usize::from(is_forked(clients));
                clients.host.unix_us += if slices > 1 { random.u64(..20_000) } else { 0 };
                let (number, value) = (random.u8(..), "v".repeat(random.usize(1..300)));
                clients.other_asks(&format!(
                    "set {NEIGHBOUR}{number} {value} px {}",
                    random.u32(1..256)
                ));
                maintain(clients, &mut upkeep);
                if slices > 1 && random.u8(..8) == 0 {
                    clients.host.faults = vec![HostFault::Wait];
                }
            });
            forking.host.faults.clear();
            assert!(slices > 1 && reply == expected, "seed {seed}, round {round}: {reply:.300}");
            if round % 2 == 1 {
                compact_beside_journal(&mut forking, &mut upkeep);
            }
            plain.host.unix_us = forking.host.unix_us;
            for (found, expected) in contents(&mut forking).iter().zip(contents(&mut plain)) {
                assert!(
                    *found == expected,
                    "seed {seed}, round {round}: {found:.300}, not {expected:.300}"
                );
            }
            forking.check_lanes();
        }
    }
}

const FILL: &str = "for i = 1, 300 do redis.call('set', '{k}' .. i, i) end";

#[test]
fn nobody_sees_a_long_script_half_done_and_other_slots_of_its_lane_are_served() {
    let mut clients = forking_node();
    let mut served = 0;
    let reply = run_sliced(&mut clients, &long(&format!("{FILL} return 1")), |clients| {
        for request in [&b"get {k}1\r\n"[..], b"set {k}other 1\r\n"] {
            assert_eq!(clients.offer(1, request), StepResult::Waiting);
        }
        clients.clients.close(clients.ids[1]);
        clients.ids[1] = clients.clients.open("10.1.1.2:2", 0);
        served += 1;
        assert_eq!(clients.other_asks(&format!("incr {NEIGHBOUR}; dbsize")), "1");
    });
    assert!(reply == ":1\r\n" && served > 3);
    // The journal is yet to be applied.
    assert_eq!(
        clients.offer(1, format!("incr {NEIGHBOUR}\r\n").as_bytes()),
        StepResult::Answered { consumed: 10 }
    );
    assert_eq!(clients.offer(1, b"get {k}99\r\n"), StepResult::Waiting);
    assert_eq!(clients.other_asks("get {k}99"), "99");
    assert_eq!(clients.other_asks("dbsize"), "301");
    assert_eq!(clients.clients.held_bytes(), 0);
}

#[test]
fn a_long_script_deletes_no_key_of_another_slot_that_had_expired_and_was_written_again() {
    let mut clients = forking_node();
    let leases = Vec::from_iter((0..200).map(|number| format!("{NEIGHBOUR}{number}")));
    leases.iter().for_each(|key| _ = clients.ask(&format!("set {key} old px 1")));
    clients.host.unix_us += 10_000;
    let mut slices = 0;
    let reply = run_sliced(&mut clients, &long(&format!("{FILL} return 1")), |clients| {
        slices += usize::from(is_forked(clients));
        // The snapshot is taken in the second slice.
        for key in leases.iter().filter(|_| slices == 2) {
            assert_eq!(clients.other_asks(&format!("set {key} new")), "OK");
        }
    });
    assert_eq!((&reply[..], &clients.ask("get {k}300")[..]), (":1\r\n", "300"));
    assert_eq!(clients.ask(&format!("exists {}", leases.join(" "))), "200");
}

#[test]
fn a_long_script_commits_though_the_only_tracking_client_has_left_meanwhile() {
    let script = long("for i = 1, 50000 do redis.call('get', '{k}' .. i) end return 1");
    let (limits, mut slices) = (RequestLimits::MAX.with_long_script_us(u64::MAX / 100), 0);
    let settings = CommandSettings { limits, ..SETTINGS };
    let mut clients = TestClients::with_both(settings, clocks::stepping(0, 0));
    clients.other_asks("hello 3; client tracking on bcast prefix page:");
    let reply = run_sliced(&mut clients, &script, |clients| {
        slices += usize::from(is_forked(clients));
        if slices == 3 {
            clients.clients.close(clients.ids[1]);
        }
    });
    assert!(slices > 3 && reply == ":1\r\n", "{reply}");
}

/// A node of 128 MiB, whose snapshots are full after a few megabytes.
fn small_node() -> TestClients {
    let limits = RequestLimits::for_memory(128 << 20);
    TestClients::with_both(CommandSettings { limits, ..SETTINGS }, clocks::stepping(0, 0))
}

/// Takes longer than a turn allows, by the clocks of [`run_sliced`].
const SPIN: &str = "for i = 1, 3e6 do end";

fn lane_memory(clients: &mut TestClients) -> &mut keyspace::PlainMemory {
    let lane = clients.host.map.as_ref().unwrap().lane_of(slot_of(b"k"));
    clients.host.lanes.get_mut(&lane).unwrap()
}

fn has_snapshot(clients: &mut TestClients) -> bool {
    let link = keyspace::TxnMemory::snapshot_link(lane_memory(clients)).unwrap();
    link.latest_background_ms() < u64::MAX
}

/// Overwrites 4 MB of another slot with values of this length. Returns whether no write had to wait.
fn rewrite_neighbours(clients: &mut TestClients, letter: char, length: usize) -> bool {
    (0..4_000_000 / length).all(|number| {
        let (key, mut request) = (format!("{NEIGHBOUR}{number}"), Vec::new());
        resp::encode_request(&mut request, &["set", &key, &letter.to_string().repeat(length)]);
        clients.offer(1, &request) == StepResult::Answered { consumed: request.len() }
    })
}

/// Runs a script, and rewrites its neighbours under each of its snapshots. Returns whether each rewrite got through.
fn run_beside_rewrites(length: usize) -> Vec<bool> {
    let mut clients = small_node();
    clients.ask("set k 1");
    assert!(rewrite_neighbours(&mut clients, 'a', length));
    let script = format!(
        "eval \"redis.call('incr', KEYS[1]) {SPIN} return redis.call('incr', KEYS[1])\" 1 k"
    );
    let (mut rewrites, mut slices_of_snapshot) = (Vec::new(), 0);
    let reply = run_sliced(&mut clients, &script, |clients| {
        slices_of_snapshot = if has_snapshot(clients) { slices_of_snapshot + 1 } else { 0 };
        if slices_of_snapshot == 3 {
            rewrites.push(rewrite_neighbours(
                clients,
                (b'b' + rewrites.len() as u8).into(),
                length,
            ));
        }
    });
    assert_eq!(reply, ":3\r\n");
    rewrites
}

#[test]
fn a_full_snapshot_starts_its_script_again_and_holds_up_writes_only_on_the_second_try() {
    assert_eq!(run_beside_rewrites(4_000), [true, false]);
}

#[test]
fn long_values_of_other_slots_neither_wait_for_a_script_nor_start_it_again() {
    assert_eq!(run_beside_rewrites(100_000), [true]);
}

#[test]
fn a_firm_snapshot_that_is_full_takes_a_bounded_amount_more_of_the_steps_that_make_room() {
    let mut clients = small_node();
    assert!(rewrite_neighbours(&mut clients, 'a', 4_000));
    let superblock = Superblock::new(0..=0, clients.host.map.as_ref().unwrap().seed);
    let snapshot =
        Keyspace::new(lane_memory(&mut clients), superblock, 0).take_snapshot(1 << 20).unwrap();
    snapshot.make_firm();
    assert!(!rewrite_neighbours(&mut clients, 'b', 4_000));
    let full_bytes = snapshot.held_bytes();

    keyspace::TxnMemory::snapshot_link(lane_memory(&mut clients)).unwrap().set_making_room(true);
    assert!(!rewrite_neighbours(&mut clients, 'c', 4_000));
    assert!(snapshot.held_bytes() > full_bytes + 900_000 && !snapshot.has_ended());
}

#[test]
fn a_write_that_waits_for_a_full_snapshot_keeps_eviction_from_no_key_of_its_slot() {
    let mut clients = small_node();
    assert!(rewrite_neighbours(&mut clients, 'a', 4_000));
    let superblock = Superblock::new(0..=0, clients.host.map.as_ref().unwrap().seed);
    let snapshot =
        Keyspace::new(lane_memory(&mut clients), superblock, 0).take_snapshot(1 << 20).unwrap();
    snapshot.make_firm();
    assert!(!rewrite_neighbours(&mut clients, 'b', 4_000));
    let mut memory = keyspace::PlainMemory::default();
    let keys = Keyspace::new(&mut memory, superblock, 0);
    assert!(!clients.clients.holds_key(&keys, format!("{NEIGHBOUR}0").as_bytes()));
}

#[test]
fn a_snapshot_ends_rather_than_show_bytes_that_it_has_given_up() {
    let mut clients = small_node();
    assert!(rewrite_neighbours(&mut clients, 'a', 100_000));
    let superblock = Superblock::new(0..=0, clients.host.map.as_ref().unwrap().seed);
    let snapshot =
        Keyspace::new(lane_memory(&mut clients), superblock, 0).take_snapshot(4 << 20).unwrap();
    let former = lane_memory(&mut clients).bytes().to_vec();
    assert!(rewrite_neighbours(&mut clients, 'b', 100_000) && !snapshot.has_ended());
    for start in (0..former.len() as u32 - 512).step_by(512) {
        snapshot.require(start..start + 512);
        if snapshot.has_ended() {
            break;
        }
        let mut keys = Keyspace::new(lane_memory(&mut clients), superblock, 0);
        assert_eq!(
            keys.read_snapshot(&snapshot, start..start + 512).unwrap(),
            former[start as usize..][..512]
        );
    }
    assert!(snapshot.has_ended());
}

#[test]
fn a_long_script_takes_no_snapshot_while_its_lane_has_a_journal() {
    let mut clients = forking_node();
    assert_eq!(clients.ask(&long(&format!("{FILL} return 1"))), "1");
    let script = format!("eval \"{BALLAST} return redis.call('incr', KEYS[1])\" 1 {NEIGHBOUR}");
    let mut snapshots = 0;
    let reply = run_sliced(&mut clients, &script, |clients| {
        if has_snapshot(clients) {
            snapshots += 1;
            assert_ne!(clients.offer(1, b"exists {k}300\r\n"), StepResult::Waiting);
        }
    });
    assert!(snapshots > 0 && reply == ":1\r\n", "{reply}");
}

#[test]
fn a_stalled_script_loses_its_snapshot_with_its_locks_and_starts_again() {
    let (mut clients, mut has_stalled) = (forking_node(), false);
    clients.ask("set k 1");
    let reply = run_sliced(&mut clients, &long("return redis.call('incr', KEYS[1])"), |clients| {
        if has_snapshot(clients) && !std::mem::replace(&mut has_stalled, true) {
            clients.host.unix_us += 4_000_000;
            clients.clients.release_stalled(stripewell_commands::NodeView::now(&clients.host));
            assert!(!has_snapshot(clients));
            assert_eq!(clients.other_asks("incr k"), "2");
        }
    });
    assert_eq!(reply, ":3\r\n");
}

#[test]
fn a_long_script_adds_short_items_beside_long_ones_in_short_steps() {
    let pivot = "redis.call('lindex', KEYS[1], 2 * i - 2)";
    let insert = format!("redis.call('linsert', KEYS[1], 'before', {pivot}, i)");
    let cases = [
        ("hset", "redis.call('hset', KEYS[1], 'short' .. i, i)", "hlen k"),
        ("rpush", &insert, "llen k"),
    ];
    for (add, add_short, count) in cases {
        let (mut clients, mut random) = (forking_node(), fastrand::Rng::with_seed(1));
        for name in (1..=40).map(|number| number.to_string()) {
            // To move bytes that are all alike would change few.
            let value = String::from_iter((0..300_000).map(|_| random.alphanumeric()));
            let words = [add, "k", &name, &value];
            clients.send(&if add == "hset" { words.to_vec() } else { vec![add, "k", &value] });
        }
        let script = format!("for i = 1, 40 do {add_short} end return 1");
        assert_eq!(clients.ask(&long(&script)), "1");
        let superblock = Superblock::new(0..=0, clients.host.map.as_ref().unwrap().seed);
        let (memory, mut has_more) = (lane_memory(&mut clients), true);
        while has_more {
            has_more = Keyspace::new(memory, superblock, 0).advance_journal().unwrap();
            let changed_bytes = memory.cost().changed_bytes;
            assert!(changed_bytes < 1 << 20, "{add}: a step has changed {changed_bytes} bytes");
            memory.commit();
        }
        assert_eq!(clients.ask(count), "80");
    }
}

#[test]
fn few_changes_that_are_too_much_for_the_commit_go_by_a_journal() {
    let mut clients = forking_node();
    clients.host.inflates_next_write = true;
    assert_eq!(clients.ask(&long("return redis.call('incr', KEYS[1])")), "1");
    assert_eq!(clients.offer(1, b"get k\r\n"), StepResult::Waiting);
    assert_eq!(clients.other_asks("get k"), "1");
}

#[test]
fn a_long_script_that_only_deletes_fields_needs_little_room() {
    let (mut clients, mut random) = (forking_node(), fastrand::Rng::with_seed(1));
    for number in 1..=300 {
        let save = String::from_iter((0..2000).map(|_| random.alphanumeric()));
        clients.send(&["hset", &format!("{{k}}{number}"), "save", &save, "token", "1"]);
    }
    let length = lane_memory(&mut clients).bytes().len();
    let script = "for i = 1, 300 do redis.call('hdel', '{k}' .. i, 'token') end return 1";
    assert_eq!(clients.ask(&long(script)), "1");
    assert!(lane_memory(&mut clients).bytes().len() < length + length / 10);
    assert_eq!(clients.ask("hkeys {k}300"), "[save]");
    clients.check_lanes();
}

#[test]
fn a_long_transaction_whose_watch_has_broken_counts_no_command() {
    let mut clients = forking_node();
    clients.ask(&format!("set k 1 px 100; watch k; multi; {}; incr k", long("")));
    let mut slices = 0;
    let reply = run_sliced(&mut clients, "exec", |clients| {
        slices += usize::from(is_forked(clients));
        clients.host.unix_us += if slices == 2 { 200_000 } else { 0 };
    });
    assert!(slices >= 2 && reply == "*-1\r\n", "{reply}");
    assert!(!clients.ask("info commandstats").contains("cmdstat_incr"));
}

#[test]
fn a_script_may_set_one_long_string_many_times() {
    let script = "for i = 1, 7 do redis.call('set', KEYS[1], tostring(i):rep(2e6)) end return 1";
    let mut clients = small_node();
    assert_eq!(clients.send(&["eval", script, "1", "k"]), "1");
    assert_eq!(clients.ask("getrange k 0 0"), "7");
}

#[test]
fn a_read_that_has_waited_for_one_long_script_goes_before_the_next() {
    let (mut clients, read) = (forking_node(), b"get k\r\n");
    let script = long("return redis.call('incr', KEYS[1])");
    run_sliced(&mut clients, &script, |clients| {
        assert_eq!(clients.offer(1, read), StepResult::Waiting)
    });
    assert_eq!(clients.offer(0, format!("{script}\r\n").as_bytes()), StepResult::Waiting);
    assert_eq!(clients.other_asks("get k"), "1");
    assert_eq!(clients.ask(&script), "2");
}

#[test]
fn a_long_script_that_fails_keeps_its_writes_as_in_redis() {
    let mut clients = forking_node();
    assert_contains(clients.ask(&long(&format!("{FILL} error('late')"))), "late");
    assert_eq!(clients.ask("dbsize"), "300");
}

#[test]
fn a_long_script_that_is_killed_or_loses_its_client_changes_nothing() {
    let endless = long(&format!("{FILL} while true do end"));
    let mut clients = forking_node();
    assert_contains(clients.other_asks("script kill"), "NOTBUSY");
    let mut slices = 0;
    let reply = run_sliced(&mut clients, &endless, |clients| {
        slices += 1;
        if slices == 30 {
            assert_eq!(clients.other_asks("script kill"), "OK");
        }
    });
    assert_contains(reply, "SCRIPT KILL");

    clocks::set_steps(20, 20);
    for _ in 0..30 {
        clients.clients.wind_down_scripts();
        clients.offer(0, format!("{endless}\r\n").as_bytes());
    }
    clients.clients.close(clients.ids[0]);
    assert!(clients.clients.has_abandoned_scripts());
    assert_eq!(clients.other_asks("exists {k}1; dbsize"), "0");
    (0..100).for_each(|_| clients.clients.wind_down_scripts());
    assert!(!clients.clients.has_abandoned_scripts() && clients.clients.held_bytes() == 0);
}

#[test]
fn a_runaway_that_is_sent_again_at_once_gets_only_one_turn() {
    let mut clients = TestClients::with_clocks(clocks::stepping(100, 100));
    let endless = "eval 'while true do end' 1 k";
    assert_contains(clients.ask(endless), "seconds of CPU time");
    clients.clients.wind_down_scripts();
    clients.host.unix_us -= 1;
    assert_contains(clients.ask(endless), "25 ms");
    assert_eq!(clients.ask("eval 'for i = 1, 1e5 do end' 1 k"), "nil");
    clients.host.unix_us += 60_000_000;
    assert_contains(clients.ask(endless), "seconds of CPU time");
}

#[test]
fn a_flush_or_a_new_generation_of_the_lane_has_a_long_script_start_again() {
    let disturbances: [fn(&mut TestClients); 2] = [
        |clients| _ = clients.other_asks("flushall"),
        |clients| {
            clients.host.lanes.clear();
            clients.host.generation += 1;
        },
    ];
    let script = long(&format!("{FILL} return redis.call('incr', KEYS[1])"));
    for disturb in disturbances {
        for moment in 2.. {
            let (mut clients, mut slices) = (forking_node(), 0);
            clients.ask("set k 10");
            let reply = run_sliced(&mut clients, &script, |clients| {
                slices += 1;
                if slices == moment {
                    disturb(clients);
                }
            });
            if slices < moment {
                break;
            }
            assert_eq!(
                (&reply[..], &clients.ask("dbsize")[..]),
                (":1\r\n", "301"),
                "at slice {moment}"
            );
        }
    }
}

#[test]
fn a_long_script_that_names_no_key_runs_in_the_slot_of_the_first_that_it_uses() {
    let mut clients = forking_node();
    let script = format!("eval \"{BALLAST} {FILL} return redis.call('incr', 'k')\" 0");
    assert_eq!(clients.ask(&script), "1");
    assert_eq!(
        clients.ask(&format!("multi; client setname me; {script}; client getname; exec")),
        "[OK 2 me]"
    );
}

#[test]
fn a_long_script_breaks_watches_invalidates_caches_and_publishes_only_if_it_commits() {
    let mut clients = forking_node();
    clients.ask("hello 3; client tracking on; get {k}7; subscribe channel; watch {k}8");
    clients.clients.pubsub_actions().clear();
    let script = format!("{FILL} local count = redis.call('publish', 'channel', 'news')");
    clocks::set_steps(500, 500);
    assert_contains(
        clients.other_asks(&long(&format!("{script} while true do end"))),
        "rolled back",
    );
    clocks::set_steps(0, 0);
    clients.clients.wind_down_scripts();
    assert!(clients.clients.pubsub_actions().is_empty() && clients.invalidated().is_empty());
    assert_eq!(clients.ask("multi; exec"), "[]");

    clients.ask("watch {k}8");
    assert_eq!(clients.other_asks(&long(&format!("{script} return count"))), "1");
    assert_eq!(clients.clients.pubsub_actions().len(), 1);
    assert_eq!(clients.invalidated(), ["[{k}7]"]);
    assert_eq!(clients.ask("multi; exec"), "nil");

    // A transaction does not break its own watch, and a read is tracked whether or not its key is declared.
    assert_eq!(clients.ask(&format!("watch {{k}}8; multi; {}; exec", long(FILL))), "[nil]");
    assert_eq!(clients.ask(&long("return redis.call('get', '{k}9')")), "9");
    clients.invalidated();
    clients.other_asks("del {k}9");
    assert_eq!(clients.invalidated(), ["[{k}9]"]);
}

#[test]
fn a_long_script_with_a_ticket_runs_once() {
    let mut clients = forking_node();
    for (number, reply) in
        [(1, "redis.call('incr', KEYS[1])"), (2, "('v'):rep(3e6 * redis.call('incr', '{k}n'))")]
    {
        let ticket = format!("once 1.{:x}.0.0", clients.host.unix_us + number);
        let request = format!("{ticket} {}", long(&format!("{FILL} return {reply}")));
        let (first, second) = (clients.ask(&request), clients.ask(&request));
        assert!(
            first == second || (first.len() == 3_000_000 && second.starts_with("DONE")),
            "{second:.80}"
        );
    }
    assert_eq!(clients.ask("mget k {k}n"), "[1 1]");
}

#[test]
fn a_script_may_make_far_more_garbage_than_it_may_hold() {
    let small = CommandSettings { limits: RequestLimits::for_memory(128 << 20), ..SETTINGS };
    let mut clients = TestClients::with(small);
    let churn = "local function churn(n) for i = 1, n do local t = {i, {k = i}} t.f = function() return t, i end end end";
    for (script, expected) in [
        ("churn(2e5) return 1", "1"),
        (
            "local kept = {} for i = 1, 100 do kept[{i}] = function() return i end pcall(churn, 2e3) end \
          local sum = 0 for key, get in pairs(kept) do sum = sum + key[1] + get() end return sum",
            "10100",
        ),
        // Only native functions hold these values.
        (
            "local t = {} for i = 1, 30 do t[i] = {(i * 7) % 31} end \
          table.sort(t, function(a, b) local less = a[1] < b[1] a, b = nil for i = 1, 30 do t[i] = nil end churn(300) return less end) return t[30][1]",
            "30",
        ),
        (
            "return (('abc'):gsub('.', setmetatable({}, {__index = function(_, c) churn(2e4) return c:upper() end})))",
            "ABC",
        ),
        (
            "local all = '' for word in ('a b'):gmatch('%a') do churn(2e4) all = all .. word end return all",
            "ab",
        ),
        (
            "return select(2, xpcall(function() error({7}) end, function(e) churn(2e4) return e[1] end))",
            "7",
        ),
    ] {
        assert_eq!(
            clients.send(&["eval", &format!("{churn} {script}"), "0"]),
            expected,
            "{script}"
        );
    }
}
