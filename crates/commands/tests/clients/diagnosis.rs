//! What an operator sees of clients and their commands.

use cluster::ClusterConfig;
use stripewell_commands::{ClientId, ConnTraffic, MonitorOutput, StepResult, UserTable};

use crate::clocks;
use crate::fixture::{TestClients, assert_contains};

/// A monitor's output, of which it reads nothing by itself.
struct Screen {
    most_bytes: usize,
    text: String,
}

impl MonitorOutput for Screen {
    fn room_bytes(&self, _: ClientId) -> usize {
        self.most_bytes.saturating_sub(self.text.len())
    }

    fn send(&mut self, _: ClientId, lines: &[u8]) {
        self.text += str::from_utf8(lines).unwrap();
    }
}

impl Screen {
    fn with_room(most_bytes: usize) -> Self {
        Self { most_bytes, text: String::new() }
    }

    /// Takes the lines so far, without their times.
    fn read(&mut self, clients: &mut TestClients) -> Vec<String> {
        clients.clients.feed_monitors(self, 0);
        let text = std::mem::take(&mut self.text);
        text.lines().map(|line| line.split_once(" [0 ").unwrap().1.to_owned()).collect()
    }
}

/// The second client is the monitor.
fn monitored(mut clients: TestClients) -> (TestClients, Screen) {
    assert_eq!(clients.other_asks("monitor"), "OK");
    let mut screen = Screen::with_room(1 << 20);
    assert_eq!(screen.read(&mut clients), [""; 0]);
    (clients, screen)
}

#[test]
fn a_monitor_sees_what_has_run_in_valkey_s_order() {
    let (mut clients, mut screen) = monitored(TestClients::new());
    clients.send(&["SET", "k", "\"a'\\\r\n\x07\x08\t é"]);
    clients.ask("get k; incr k; mget a b; get; nothing; client list; multi; del k");
    clients.send(&["eval", "redis.call('set', KEYS[1], 1)", "1", "k"]);
    clients.ask("exec");
    assert_eq!(
        screen.read(&mut clients),
        [
            r#"10.1.1.1:1] "SET" "k" "\"a'\\\r\n\a\b\t \xc3\xa9""#,
            r#"10.1.1.1:1] "get" "k""#,
            r#"10.1.1.1:1] "incr" "k""#,
            r#"10.1.1.1:1] "multi""#,
            r#"10.1.1.1:1] "del" "k""#,
            r#"10.1.1.1:1] "eval" "redis.call('set', KEYS[1], 1)" "1" "k""#,
            r#"lua] "set" "k" "1""#,
            r#"10.1.1.1:1] "exec""#,
        ]
    );
    clients.other_asks("reset");
    clients.ask("get k");
    assert_eq!(screen.read(&mut clients), [""; 0]);
    assert!(!clients.clients.has_inspection());
}

#[test]
fn a_script_that_runs_again_in_slices_is_shown_once() {
    let (mut clients, mut screen) = monitored(TestClients::with_clocks(clocks::stepping(100, 100)));
    let script =
        "redis.call('incr', KEYS[1]) for i = 1, 2000000 do end return redis.call('get', KEYS[1])";
    let began_us = clocks::cpu_time_us();
    assert_eq!(clients.send(&["eval", script, "1", "k"]), "1");
    assert!(clocks::cpu_time_us() - began_us > 50_000, "the script must outlast a turn");
    assert_eq!(screen.read(&mut clients)[1..], [r#"lua] "incr" "k""#, r#"lua] "get" "k""#]);
}

#[test]
fn neither_a_monitor_nor_the_slow_log_shows_a_password() {
    let mut clients = TestClients::with_password("sesame");
    clients.other_asks("auth sesame");
    let (mut clients, mut screen) = monitored(clients);
    let config = ClusterConfig { slowlog_threshold_us: Some(0), ..ClusterConfig::default() };
    clients.clients.set_config(&config);
    clients.ask("auth sesame; auth default sesame; auth sesame 1 2; hello 2 auth default sesame");
    clients.ask("hello sesame 2; hello 2 sesame; multi; auth sesame; exec; get k; get k");
    let (lines, log) = (screen.read(&mut clients).join("\n"), clients.ask("slowlog get -1"));
    assert_eq!(lines.matches("(redacted)").count(), 12, "{lines}");
    assert_eq!(log.matches("[get k]").count(), 2);
    assert!(!lines.contains("sesame") && !log.contains("sesame"), "{lines}\n{log}");
}

#[test]
fn a_monitor_that_falls_behind_is_told_how_many_lines_it_has_missed() {
    let (mut clients, _) = monitored(TestClients::new());
    let mut screen = Screen::with_room(1000);
    for number in 0..500 {
        clients.ask(&format!("get {number}"));
        clients.clients.feed_monitors(&mut screen, 0);
    }
    assert!(screen.text.len() < 1100);
    let shown = screen.read(&mut clients).len();
    let notice = format!(r#"stripewell:0] "dropped" "{}""#, 500 - shown);
    assert_eq!(screen.read(&mut clients), [notice]);
    assert_contains(clients.ask("info stats"), &format!("monitor_dropped_lines:{}\r", 500 - shown));
}

#[test]
fn a_monitor_s_line_of_a_long_request_is_short() {
    let (mut clients, mut screen) = monitored(TestClients::new());
    clients.send(&["set", "k", &"v".repeat(5000)]);
    clients.send(&[&["rpush", "list"][..], &["element"; 5000]].concat());
    let lines = screen.read(&mut clients);
    assert!(
        lines[0].ends_with(r#"v... (3976 more bytes)""#)
            && lines[1].ends_with(r#" more arguments)""#)
    );
    assert!(lines[1].len() < 9000);
}

#[test]
fn a_monitor_that_loses_its_right_sees_nothing_more() {
    let users = |rules: &str| {
        UserTable::new(Some(&format!("user default on nopass ~* {rules}")), &[]).unwrap()
    };
    let (mut clients, mut screen) = monitored(TestClients::with_users(users("+@all")));
    clients.clients.set_users(users("+@all -@dangerous"));
    assert_contains(clients.ask("set k secret; monitor"), "NOPERM");
    assert_eq!(screen.read(&mut clients), [""; 0]);
    assert_eq!(clients.clients.poll_killed(), Some(clients.ids[1]));
}

#[test]
fn each_list_of_clients_waits_for_a_census_of_its_own() {
    let TestClients { mut clients, mut host, ids } = TestClients::new();
    clients.promise_census();
    for output_bytes in [7, 8] {
        let (request, mut reply) = (b"client list\r\n", Vec::new());
        assert_eq!(clients.step(ids[0], request, &mut host, &mut reply), StepResult::Yielded);
        clients.take_census(|_| ConnTraffic { output_bytes, ..ConnTraffic::default() });
        clients.step(ids[0], request, &mut host, &mut reply);
        let reply = String::from_utf8(reply).unwrap();
        assert_eq!(reply.matches(&format!(" omem={output_bytes} ")).count(), 2, "{reply}");
    }
}

#[test]
fn filters_choose_the_same_clients_to_list_and_to_kill() {
    for (filter, count) in [
        ("name shop", 1),
        ("not-name shop", 0),
        ("ip 10.1.1.2", 1),
        ("ip 10.1.1.", 0),
        ("idle 60", 1),
        ("idle 61", 0),
        ("maxage 60 lib-name jedis", 1),
        ("lib-name jedis lib-ver 6", 0),
        ("id 7 2 user default", 1),
        ("not-id 7 2", 0),
        ("flags x", 1),
        ("flags xP", 0),
        ("not-type pubsub", 1),
    ] {
        let mut clients = TestClients::new();
        clients.other_asks("client setname shop; client setinfo lib-name jedis; multi");
        clients.host.unix_us += 60_000_000;
        let list = clients.ask(&format!("client list skipme yes {filter}"));
        assert_eq!(list.matches("id=2 ").count(), count, "{filter}");
        assert_eq!(clients.ask(&format!("client kill {filter}")), count.to_string(), "{filter}");
    }
    for bad in ["idle 0", "flags Z", "not-idle 5", "id 2 name", "user nobody", "laddr a:1"] {
        assert_contains(TestClients::new().ask(&format!("client kill {bad}")), "ERR ");
    }
}

#[test]
fn every_command_that_has_run_has_a_latency_until_the_statistics_are_reset() {
    let mut clients = TestClients::with_clocks(clocks::stepping(100, 100));
    clients.ask("set k 1; incr k; hget k f; client id; mget a b");
    let info = clients.ask("info latencystats");
    for command in ["set", "incr", "hget", "client|id"] {
        assert_contains(info.clone(), &format!("latency_percentiles_usec_{command}:p50="));
    }
    assert!(!info.contains("mget"), "a request that is refused has no latency");
    assert_contains(
        clients.ask("hello 3; latency histogram CLIENT nothing"),
        "[client|id=[calls=1 histogram_usec=[",
    );
    let info = clients.ask("config resetstat; info everything");
    assert!(!info.contains("_incr") && !info.contains("errorstat_"), "{info}");
    assert_contains(info, "total_commands_processed:1\r");
}
