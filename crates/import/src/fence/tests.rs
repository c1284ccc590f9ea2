use super::*;

const MARK: &str = "user stripewell-move:job:7-1 off ~node:7000 -@all";

fn claim() -> FenceClaim {
    let name = "stripewell-move:job:7-1".to_owned();
    FenceClaim { name, nodes: vec!["node:7000".to_owned()], owns_unnamed: false }
}

fn users(lines: &[&str]) -> Vec<String> {
    lines.iter().map(|&line| line.to_owned()).collect()
}

fn lines(commands: Vec<Words>) -> Vec<String> {
    commands.iter().map(|words| words.join(" ")).collect()
}

#[test]
fn rules_are_kept_before_they_are_removed_and_a_second_fence_keeps_them() {
    let open = users(&["user shop on #ab ~cart:* %R~price:* &* +@all (~log resetchannels +get)"]);
    assert_eq!(
        lines(raise(&open, &claim())),
        [
            "ACL SETUSER stripewell-move:job:7-1 ~node:7000",
            "ACL SETUSER stripewell-move:commands-of:shop reset +@all",
            "ACL SETUSER stripewell-move:channels-of:shop reset resetchannels &*",
            "ACL SETUSER stripewell-move:keys-of:shop reset ~cart:* %R~price:* (~log resetchannels +get)",
            "ACL SETUSER shop -flushall -flushdb -swapdb -keys -scan -randomkey resetchannels \
             &__sentinel__:hello resetkeys clearselectors"
        ]
    );
    let fenced = users(&[
        "user shop on #ab resetchannels &__sentinel__:hello +@all -@keyspace",
        MARK,
        "user stripewell-move:keys-of:shop off ~cart:* -@all",
    ]);
    assert!(raise(&fenced, &claim()).is_empty());
    assert_eq!(lines(lower(&fenced)), ["ACL SETUSER shop ~cart:*"]);
    assert_eq!(
        lines(forget(&fenced)),
        ["ACL DELUSER stripewell-move:job:7-1", "ACL DELUSER stripewell-move:keys-of:shop"]
    );
}

#[test]
fn a_user_with_no_keys_is_open_for_as_long_as_it_may_flush() {
    let fence_of =
        |rules| lines(raise(&users(&[&format!("user ops on {rules}"), MARK]), &claim())).pop();
    assert_eq!(fence_of("-@all +flushdb").unwrap(), "ACL SETUSER ops -flushdb");
    assert_eq!(fence_of("-@all +@write -@slow").unwrap(), "ACL SETUSER ops -swapdb");
    assert_eq!(fence_of("+@all -@dangerous +info").unwrap(), "ACL SETUSER ops -scan -randomkey");
    assert_eq!(fence_of("+@all -@keyspace +info"), None);
}

#[test]
fn a_right_that_was_withdrawn_behind_the_fence_does_not_come_back() {
    let restored = |rules| {
        let keeper = "user stripewell-move:commands-of:ops off +@all -swapdb -scan -randomkey";
        lines(lower(&users(&[&format!("user ops on {rules}"), keeper]))).remove(0)
    };
    assert_eq!(
        restored("+@all -flushall -flushdb -swapdb -keys -scan -randomkey"),
        "ACL SETUSER ops +@all -swapdb -scan -randomkey"
    );
    assert_eq!(
        restored("+@all -@keyspace -debug"),
        "ACL SETUSER ops +@all -@keyspace -debug +flushall +flushdb +keys"
    );
}

#[test]
fn a_fence_of_the_last_release_is_completed_and_keeps_the_original_rules() {
    let fenced = users(&[
        "user default on nopass resetchannels +@all -flushall -flushdb -swapdb",
        "user stripewell-move:commands-of:default off +@all",
        "user stripewell-move:keys-of:default off ~* -@all",
    ]);
    assert!(claim().check("redis:1", &fenced).is_err());
    assert!(!admits_clients(&fenced));
    assert_eq!(
        lines(raise(&fenced, &FenceClaim { owns_unnamed: true, ..claim() })),
        [
            "ACL SETUSER stripewell-move:saved-with-secrets reset",
            "ACL SETUSER stripewell-move:job:7-1 ~node:7000",
            "ACL SETUSER stripewell-move:commands-of:default reset +@all",
            "ACL SETUSER default -keys -scan -randomkey"
        ]
    );
}

#[test]
fn a_fence_belongs_to_the_job_that_it_names() {
    assert_eq!(claim().check("redis:1", &users(&[MARK])), Ok(()));
    let other = users(&["user stripewell-move:job:8-1 off ~other:7000 -@all"]);
    assert!(claim().check("redis:1", &other).is_err());
    assert_eq!(nodes_of_other_clusters(&other, None), ["other:7000"]);
}

#[test]
fn only_writes_that_nothing_accounts_for_are_a_breach() {
    let master = ServerInfo::parse(b"role:master\ndb0:keys=5,expires=0");
    let found = |rules, expected| {
        find_breach(&master, &users(&[&format!("user shop on {rules}")]), 100, expected)
    };
    assert_eq!(found("~* +@all", Some(100)), None);
    assert_eq!(found("-@all", Some(97)), Some(Breach(Some(3))));
    assert_eq!(found("~* +@all", None), Some(Breach(None)));
    assert_eq!(found("~* -@all +set", None), Some(Breach(None)));
    for reader in ["~* -@all +@read", "~* +@all -@write", "%R~* +@all -@dangerous"] {
        assert_eq!(found(reader, None), None, "{reader}");
    }
}

#[test]
fn a_client_that_is_only_paused_keeps_its_connection() {
    let clients = "id=1 flags=b cmd=blpop user=shop\nid=2 flags=b cmd=set user=shop\n\
                   id=3 flags=t cmd=get user=shop\nid=4 flags=N cmd=blpop user=default";
    let ended = |default| lines(end_unfenced_connections(clients, &users(&[default])));
    assert_eq!(ended("user default on nopass +@all"), ["CLIENT KILL ID 1", "CLIENT KILL ID 3"]);
    assert_eq!(ended("user default off ~* +@all").len(), 3);
}
