//! Expiries of 2^48 ms and more, which give a record its longest trailer.

use crate::fixture::TestClients;

/// For each type: a request that adds the member `#`, one that removes a member, and one that reads all.
const TYPES: [[&str; 3]; 7] = [
    ["append {t}KEY #,", "setrange {t}KEY 0 x", "get {t}KEY"],
    ["rpush {t}KEY #", "lpop {t}KEY", "lrange {t}KEY 0 -1"],
    ["hset {t}KEY # v", "hdel {t}KEY 2", "hgetall {t}KEY"],
    ["hsetex {t}KEY ex 900 fields 1 # v", "hdel {t}KEY 2", "hgetall {t}KEY"],
    ["sadd {t}KEY #", "srem {t}KEY 2", "smembers {t}KEY"],
    ["zadd {t}KEY # #", "zpopmin {t}KEY", "zrange {t}KEY 0 -1 withscores"],
    ["xadd {t}KEY #-1 f v", "xdel {t}KEY 2-1", "xrange {t}KEY - +"],
];

#[test]
fn no_change_of_a_keys_expiry_changes_its_value() {
    let narrowings = [
        "persist {t}key",
        "expire {t}key 900",
        "rename {t}key {t}aside; persist {t}aside; rename {t}aside {t}key",
        "copy {t}key {t}aside; persist {t}aside; copy {t}aside {t}key replace",
    ];
    for [add, remove, read] in TYPES {
        for (narrowing, members) in narrowings.iter().flat_map(|it| [3, 200, 3000].map(|n| (it, n)))
        {
            let mut clients = TestClients::new();
            let assert_alike = |clients: &mut TestClients, request: &str, number: usize| {
                let request = request.replace('#', &number.to_string());
                let [reply, expected] =
                    ["key", "own"].map(|it| clients.ask(&request.replace("KEY", it)));
                assert_eq!(reply, expected, "{request}, with {narrowing}");
            };
            (1..=members).for_each(|number| assert_alike(&mut clients, add, number));
            for (round, change) in
                ["pexpireat {t}key 281474976710656", narrowing].iter().enumerate()
            {
                clients.ask(change);
                for request in [read, add, remove, read] {
                    assert_alike(&mut clients, request, members + 1 + round);
                }
                clients.check_lanes();
            }
        }
    }
}
