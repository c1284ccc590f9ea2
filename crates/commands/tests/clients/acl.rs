//! Users and their rights. `differential` compares what is refused with Redis.

use std::ops::ControlFlow;

use keyspace::{Keyspace, PlainMemory, Superblock};
use stripewell_commands::{DryRunCursor, StepResult, UserTable};

use crate::fixture::{TestClients, assert_contains};
use crate::host::HostFault;

const USERS: &str = "
    # Comments and blank lines are skipped.

    user admin on >root ~* +@all
    user shop on >old >new ~{cart}* %R~{cart}price +@all -@dangerous -del
    user viewer on >look %R~* +@read +@scripting +@transaction -@dangerous
    user former off >gone ~* +@all";

fn users(file: &str) -> UserTable {
    UserTable::new(Some(file), &[]).unwrap()
}

fn with_users(file: &str) -> TestClients {
    TestClients::with_users(users(file))
}

#[test]
fn a_user_needs_one_of_its_passwords_and_default_is_off_unless_it_is_named() {
    let mut clients = with_users(USERS);
    assert_contains(clients.ask("get k"), "NOAUTH");
    for wrong in ["auth root", "auth default ''", "auth shop root", "auth former gone", "auth x y"]
    {
        assert_contains(clients.ask(wrong), "WRONGPASS");
    }
    assert_eq!(clients.ask("auth shop old; auth shop new; acl whoami"), "shop");
    assert_contains(clients.ask("client info"), " user=shop ");
}

#[test]
fn a_hash_of_a_password_and_the_listed_rules_can_be_loaded_again() {
    let mut clients = with_users(USERS);
    clients.ask("auth admin root");
    let listed = clients.ask("acl list");
    assert!(!listed.contains("root"));
    // The hash of `root`, from `sha256sum`.
    assert_contains(
        listed.clone(),
        "#4813494d137e1631bba301d5acab6e7bb7aa74ce1185d456565ef51d737677b2",
    );
    let mut copy = with_users(&listed.trim_matches(['[', ']']).replace(" user ", "\nuser "));
    assert_eq!(copy.ask("auth admin root; acl list"), listed);
}

#[test]
fn users_that_valkey_and_redis_have_saved_get_the_same_rights_and_list_them() {
    let saved = "
        user default on nopass sanitize-payload ~* &* alldbs +@all
        user here on nopass ~* resetchannels db=0,1 -@all +@read +select|0 +json.get +@array
        user elsewhere on nopass ~* resetchannels db=1 +@all -commandlog|reset -cluster|setslot
        user nowhere on nopass ~* resetdbs +@all
        user selective on nopass resetdbs -@all (~k alldbs -@all +get) (%W~* db=0 -@all +set)";
    let listed = with_users(saved).ask("acl list");
    for file in [saved, &listed.trim_matches(['[', ']']).replace(" user ", "\nuser ")] {
        let mut clients = with_users(file);
        for (user, allowed, refused) in [
            ("here", "get k,select 0,dbsize", "set k v"),
            ("elsewhere", "ping", "get k,flushall,keys *,scan 0,randomkey,dbsize,select 0,watch k"),
            ("nowhere", "ping", "get k,flushall"),
            ("selective", "get k,set j v", "get j,set k v get,del k"),
        ] {
            assert_eq!(clients.ask(&format!("auth {user} x")), "OK");
            for request in allowed.split(',') {
                assert!(!clients.ask(request).contains("NOPERM"), "{user}: {request}");
            }
            refused.split(',').for_each(|request| assert_contains(clients.ask(request), "NOPERM"));
        }
    }
}

#[test]
fn a_mistake_in_the_file_is_located_and_not_quoted() {
    for (file, advice) in [
        ("user a on\nuser b on sesame", "line 2, word 4: there is no such rule"),
        ("user a -flushal", "no such command"),
        ("user a -config|sett", "no such command"),
        ("user a -@dangerus", "no such category"),
        ("user a #abc", "64 hexadecimal digits"),
        ("user a %X~*", "keys may be read"),
        ("user a (+get ~a", "word 4: a selector lacks its closing bracket"),
        ("user a (>sesame)", "no such rule"),
        ("user a +get|sesame", "no such command"),
        ("user a db=", "listed by number"),
        ("user a on >\"sesame\"", "line 1, word 4: remove the quotes"),
        ("user 'a' on", "word 2: remove the quotes"),
        ("user a %R~\"a:*\"", "remove the quotes"),
        ("user a on > ~*", "the password is missing"),
        ("user a on >sesame\u{200b}", "invisible"),
        ("user a on # sesame", "a comment needs a line of its own"),
        ("# users\ruser a on >sesame\r", "not with CR alone"),
        ("user a\nuser a", "same user"),
        ("a on", "must start with `user`"),
    ] {
        let error = UserTable::new(Some(file), &[]).err().expect(file).to_string();
        assert!(!error.contains("sesame"));
        assert_contains(error, advice);
    }
    assert!(UserTable::new(Some("user default on nopass"), &["sesame".into()]).is_err());
    users(
        "user a on nopass sanitize-payload resetchannels &* +@pubsub -lpush -config|set +xinfo|stream",
    );
}

#[test]
fn a_script_has_its_callers_rights_even_to_keys_that_it_does_not_declare() {
    let mut clients = with_users("user a on nopass ~{k}mine +@all -del");
    clients.ask("auth a x");
    let mut run =
        |call: &str| clients.ask(&format!("eval \"return redis.call({call})\" 1 {{k}}mine"));
    assert_eq!(run("'set', KEYS[1], 1"), "OK");
    assert_contains(run("'get', '{k}theirs'"), "can't access at least one of the keys");
    assert_contains(run("'del', KEYS[1]"), "can't run this command");
    assert_contains(clients.ask("acl log 1"), "reason command context lua object del username a ");
}

#[test]
fn a_script_can_ask_what_its_caller_may_do() {
    let mut clients = with_users("user a on nopass ~{k}mine +@all -del");
    clients.ask("auth a x");
    let mut check =
        |call: &str| clients.ask(&format!("eval \"return redis.acl_check_cmd({call})\" 0"));
    assert_eq!(check("'set', '{k}mine', 1"), "1");
    assert_eq!([check("'get', '{k}theirs'"), check("'del', '{k}mine'")], ["nil", "nil"]);
    assert_contains(check("'nonsense'"), "ERR Unknown Redis command");
    assert_eq!(clients.ask("acl log"), "[]");
}

#[test]
fn a_command_that_stores_needs_to_write_its_destination_and_only_to_read_its_sources() {
    let mut clients = with_users("user default on nopass ~{k}mine %R~{k}shared +@all");
    for request in [
        "copy FROM TO",
        "bitop or TO FROM",
        "zrangestore TO FROM 0 -1",
        "sunionstore TO FROM",
        "sinterstore TO FROM",
        "sdiffstore TO FROM",
        "zunionstore TO 1 FROM",
        "zinterstore TO 1 FROM",
        "zdiffstore TO 1 FROM",
    ] {
        let mut ask = |from, to| clients.ask(&request.replace("FROM", from).replace("TO", to));
        assert_eq!(ask("{k}shared", "{k}mine"), "0");
        assert_contains(ask("{k}mine", "{k}shared"), "NOPERM");
        assert_contains(ask("{k}hidden", "{k}mine"), "NOPERM");
    }
    assert_contains(clients.ask("rename {k}shared {k}mine"), "NOPERM");
}

#[test]
fn new_rights_apply_to_open_connections_and_to_what_they_have_queued() {
    let mut clients = with_users(USERS);
    clients.ask("auth shop old; multi; set {cart}a 1; set {cart}b 1");
    clients.clients.set_users(users("user shop on >other ~{cart}a +@all"));
    assert_contains(clients.ask("exec"), "NOPERM");
    assert_eq!(clients.ask("get {cart}a"), "nil");
    assert_eq!(clients.clients.poll_killed(), None);

    clients.clients.set_users(users("user shop off >other ~* +@all"));
    assert_eq!(clients.clients.poll_killed(), Some(clients.ids[0]));
}

#[test]
fn a_client_that_is_logged_out_runs_nothing_more_though_it_is_in_mid_request() {
    let log_outs: [fn(&mut TestClients); 2] = [
        |clients| assert_eq!(clients.ask("auth admin root; client kill user shop"), "1"),
        |clients| clients.clients.set_users(users("user admin on >root ~* +@all")),
    ];
    let long_request = format!("set {{cart}}a {}", "v".repeat(20_000));
    let inputs = [("", "get {cart}a\r\n"), ("", "auth admin root\r\n"), (&long_request, "v")];
    for (log_out, (before, after)) in log_outs.iter().flat_map(|it| inputs.map(|input| (it, input)))
    {
        let (mut clients, mut out) = (with_users(USERS), Vec::new());
        let mut offer = |clients: &mut TestClients, input: &str| {
            clients.clients.step(clients.ids[1], input.as_bytes(), &mut clients.host, &mut out)
        };
        clients.other_asks("auth shop new");
        assert_eq!(offer(&mut clients, before), StepResult::Incomplete);
        log_out(&mut clients);
        assert_eq!(offer(&mut clients, &[before, after].concat()), StepResult::Close);
        assert_eq!(out, b"");
    }
}

#[test]
fn a_flush_that_has_begun_is_finished_though_its_right_is_withdrawn() {
    let mut clients = with_users("user default on nopass ~* +@all");
    clients.host.faults = vec![HostFault::Wait, HostFault::Nothing];
    let step =
        clients.clients.step(clients.ids[0], b"flushall\r\n", &mut clients.host, &mut Vec::new());
    assert_eq!(step, StepResult::Waiting);
    clients.clients.set_users(users("user default on nopass ~* +@all -flushall"));
    assert_eq!(clients.ask("flushall"), "OK");
    assert_contains(clients.ask("flushall"), "NOPERM");
}

#[test]
fn a_scan_that_has_failed_does_not_exempt_the_next_request() {
    let mut clients = with_users("user default on nopass ~* +@all -get");
    clients.host.faults = vec![HostFault::Wait];
    let step =
        clients.clients.step(clients.ids[0], b"keys *\r\n", &mut clients.host, &mut Vec::new());
    assert_eq!(step, StepResult::Waiting);
    // This fails before it takes up its progress, as one that runs out of time could.
    assert_contains(clients.ask(&format!("keys {}", "*".repeat(2000))), "ERR");
    assert_contains(clients.ask("get k"), "NOPERM");
}

#[test]
fn one_user_cannot_go_on_guessing_at_anothers_password() {
    let mut clients = with_users(USERS);
    clients.ask(&format!(
        "auth viewer look; multi; {} auth admin root",
        "auth admin guess;".repeat(10)
    ));
    let mut reply = Vec::new();
    let step = clients.clients.step(clients.ids[0], b"exec\r\n", &mut clients.host, &mut reply);
    assert_eq!(step, StepResult::Close);
    assert!(!String::from_utf8_lossy(&reply).contains("+OK"));
}

#[test]
fn denials_are_logged_and_counted() {
    let mut clients = with_users(USERS);
    clients.ask("auth shop guess; auth shop new; get other; get other; flushall; auth admin root");
    assert_contains(
        clients.ask("acl log"),
        "[count 2 reason key context toplevel object other username shop ",
    );
    assert_contains(
        clients.ask("info"),
        "auth:1\r\nacl_access_denied_cmd:1\r\nacl_access_denied_key:2",
    );
    assert_contains(
        clients.ask("acl dryrun viewer set k 1"),
        "no permissions to run the 'set' command",
    );
    assert_eq!(clients.ask("acl log reset; acl log"), "[]");
}

#[test]
fn client_kill_closes_only_the_connections_that_match() {
    for (filter, reply, kills_other) in [
        ("10.1.1.2:2", "OK", true),
        ("10.1.1.2:3", "ERR No such client", false),
        ("id 2", "1", true),
        ("id 1", "0", false),
        ("user shop", "1", true),
        ("user viewer", "0", false),
        ("user nobody", "ERR No such user 'nobody'", false),
        ("type normal", "1", true),
        ("type pubsub", "0", false),
        ("user shop addr 10.1.1.1:1", "0", false),
        ("maxage 5", "1", true),
        ("maxage 6", "0", false),
        ("id 2 skipme", "ERR syntax error", false),
    ] {
        let mut clients = with_users(USERS);
        clients.other_asks("auth shop new");
        clients.host.unix_us += 5_000_000;
        assert_eq!(clients.ask(&format!("auth admin root; client kill {filter}")), reply);
        assert_eq!(
            clients.clients.poll_killed(),
            kills_other.then_some(clients.ids[1]),
            "{filter}"
        );
    }
    let mut clients = TestClients::new();
    let request = b"client kill id 1 skipme no\r\n";
    let step = clients.clients.step(clients.ids[0], request, &mut clients.host, &mut Vec::new());
    assert_eq!(step, StepResult::Close);
}

/// It is rolled back, but its values could become part of a dictionary.
#[test]
fn a_write_that_its_user_may_not_make_gets_no_dry_run() {
    let mut clients = with_users(USERS);
    clients.ask("auth shop new");
    let (input, mut written) = (b"SET other 1\r\nSET {cart}1 1\r\n", Vec::new());
    let cursor = &mut DryRunCursor::default();
    _ = clients.clients.dry_run(clients.ids[0], input, cursor, 0, &mut |_, work| {
        let mut memory = PlainMemory::default();
        let mut keys = Keyspace::new(&mut memory, Superblock::new(0..=0, 0), 0);
        work(&mut keys).unwrap();
        written.push(keys.usage().unwrap().keys);
        ControlFlow::Continue(())
    });
    assert_eq!(written, [0, 1]);
}

#[test]
fn every_user_may_answer_an_ask() {
    let mut clients = with_users("user app on >word ~* +@read +@write");
    assert_contains(clients.ask("asking"), "NOAUTH");
    assert_eq!(clients.ask("auth app word; asking"), "OK");
    // Some libraries can answer only if the node knows them.
    assert_eq!(clients.ask("client setinfo lib-name go-redis"), "OK");
}

#[test]
fn a_user_that_may_not_scan_may_not_scan_the_cluster_either() {
    let mut clients = with_users("user default on nopass ~* +@all -scan");
    assert_contains(clients.ask("clusterscan 0"), "NOPERM");
}

#[test]
fn only_a_user_that_may_read_all_keys_sees_their_prefixes() {
    let rules = "user default on nopass %R~* +@all\nuser shop on >x ~cart:* +@all\n";
    let clients = &mut TestClients::with_users(UserTable::new(Some(rules), &[]).unwrap());
    let usage = cluster::PrefixUsage { prefix: "patient:ada".into(), ..Default::default() };
    clients.host.stats.key_survey.prefixes.push(usage);
    assert!(clients.ask("MEMORY STATS").contains("patient:ada"));
    assert!(!clients.ask("AUTH shop x;MEMORY STATS").contains("patient:ada"));
}
