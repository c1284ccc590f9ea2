//! A lane in which the program of release 0.2.0 has saved a malformed union (`journal/1202`).
//!
//! It has `{t}other0` to `{t}other99`, and the sorted sets `{t}total`, `{t}day` and `{t}damaged`. The last is the
//! union of the second with twenty times the first, and has some members twice.

use std::collections::BTreeMap;

use keyspace::{
    AuditState, Keyspace, MaintenanceBacklog, MaintenanceState, PlainMemory, Superblock, TxnAbort,
    TxnMemory, ValueKind,
};
use stripewell_commands::slot_of;

use crate::fixture::{TestClients, assert_contains};

const LANE: &[u8] = include_bytes!("../../../keyspace/tests/golden/damaged-union-0.2.0.lane");
/// Here that program has cut such a union, `{b}total`, to 311 entries, and has packed them with their repeats.
const PACKED_LANE: &[u8] =
    include_bytes!("../../../keyspace/tests/golden/packed-repeats-0.2.0.lane");
/// Where a superblock has its slots, which are all zero in the lanes of the tests' host.
const SLOT_BYTES: std::ops::Range<usize> = 12..16;
const REFUSAL: &str = "ERR the key '{t}damaged' is damaged";

fn clients_with_damage() -> TestClients {
    clients_with(LANE, b"{t}")
}

fn clients_with(lane: &[u8], tag: &[u8]) -> TestClients {
    let (mut clients, mut memory) = (TestClients::new(), PlainMemory::default());
    memory.resize(lane.len() as u32).unwrap();
    memory.write(0, lane).unwrap();
    memory.write(SLOT_BYTES.start as u32, &[0; SLOT_BYTES.end - SLOT_BYTES.start]).unwrap();
    memory.commit();
    let map = clients.host.map.as_mut().unwrap();
    map.seed = Superblock::read(lane).unwrap().hash_seed();
    clients.host.lanes.insert(map.lane_of(slot_of(tag)), memory);
    clients
}

impl TestClients {
    /// Runs steps of background work until none is urgent, and returns whether that came.
    fn work_off(
        &mut self,
        mut step: impl FnMut(&mut Keyspace<'_>) -> Result<MaintenanceBacklog, TxnAbort>,
    ) -> bool {
        let memory = self.host.lanes.values_mut().next().unwrap();
        let superblock = Superblock::read(memory.bytes()).unwrap();
        (0..3000).any(|_| {
            let backlog = step(&mut Keyspace::new(memory, superblock, self.host.unix_us / 1000));
            memory.commit();
            (backlog != Err(TxnAbort::Unchecked)) && (backlog.unwrap() == MaintenanceBacklog::Clear)
        })
    }

    fn audit(&mut self, state: &mut AuditState) -> Vec<String> {
        assert!(self.work_off(|keys| keys.audit(state)));
        state.damaged_keys().map(|key| key.escape_ascii().to_string()).collect()
    }

    fn maintain(&mut self) -> bool {
        let mut state = MaintenanceState::default();
        self.work_off(|keys| keys.maintain(&mut state))
    }

    fn memory(&mut self) -> &mut PlainMemory {
        self.host.lanes.values_mut().next().unwrap()
    }

    fn lane_bytes(&self) -> usize {
        self.host.lanes.values().next().unwrap().bytes().len()
    }

    /// The first score of each member that `ZSCAN` lists, and the number of all its entries.
    fn scan_scores(&mut self, key: &str) -> (BTreeMap<String, u32>, usize) {
        let (mut scores, mut entries, mut cursor) = (BTreeMap::new(), 0, "0".to_owned());
        loop {
            let reply = self.ask(&format!("zscan {key} {cursor}")).replace(['[', ']'], "");
            let words = Vec::from_iter(reply.split_whitespace());
            for [name, score] in words[1..].as_chunks().0 {
                scores.entry(name.to_string()).or_insert(score.parse().unwrap());
                entries += 1;
            }
            cursor = words[0].to_owned();
            if cursor == "0" {
                return (scores, entries);
            }
        }
    }

    fn assert_has_other_keys(&mut self) {
        (0..100)
            .for_each(|it| assert_eq!(self.ask(&format!("get {{t}}other{it}")), it.to_string()));
    }
}

#[test]
fn a_damaged_set_is_refused_by_name_and_can_be_scanned_and_deleted() {
    let (mut clients, audit) = (clients_with_damage(), &mut AuditState::default());
    clients.ask("zunionstore {t}week 2 {t}total {t}day weights 20 1");
    let (mut expected, _) = clients.scan_scores("{t}week");
    // Clients have read and written the entry that a search finds.
    let mut trusting = clients_with_damage();
    trusting.memory().set_suspect(false);
    for (name, score) in &mut expected {
        *score = trusting.ask(&format!("zscore {{t}}damaged {name}")).parse().unwrap_or(*score);
    }
    assert_eq!(clients.audit(audit), ["{t}damaged"]);
    for request in [
        "zcard {t}damaged",
        "zrange {t}damaged 0 -1",
        "zincrby {t}damaged 1 p7",
        "zunionstore {t}week 2 {t}damaged {t}day",
        "copy {t}damaged {t}copy",
        "dump {t}damaged",
    ] {
        assert_contains(clients.ask(request), REFUSAL);
    }
    let (scores, entries) = clients.scan_scores("{t}damaged");
    assert!(entries > scores.len() && scores == expected);

    clients.ask("rename {t}damaged {t}aside");
    assert_eq!(clients.audit(audit), ["{t}aside"]);
    assert_eq!(clients.ask("del {t}aside"), "1");
    assert_eq!(clients.audit(audit), [""; 0]);
    assert!(!audit.has_work() && clients.maintain());
    clients.check_lanes();
    clients.assert_has_other_keys();
}

/// Compaction is what used to end each owner of such a lane.
#[test]
fn a_lane_with_a_damaged_set_is_maintained_and_shrinks_once_the_set_is_replaced() {
    let replacements = [("set {t}damaged new", "OK"), ("zrangestore {t}damaged {t}none 0 -1", "0")];
    for (is_audited, (replacement, reply)) in
        replacements.into_iter().flat_map(|it| [(false, it), (true, it)])
    {
        let mut clients = clients_with_damage();
        if is_audited {
            clients.audit(&mut AuditState::default());
        }
        clients.ask("del {t}total {t}day");
        let has_finished = clients.maintain();
        assert!(has_finished || !is_audited);
        assert_eq!(clients.audit(&mut AuditState::default()), ["{t}damaged"]);
        assert!(clients.maintain());
        clients.assert_has_other_keys();

        assert_eq!(clients.ask(replacement), reply);
        assert!(clients.maintain() && clients.lane_bytes() < LANE.len() / 10);
        clients.check_lanes();
        clients.assert_has_other_keys();
    }
}

/// A sweep by release 0.2.0 could leave a reference to a freed leaf, whose bytes another key then took.
fn clients_with_stolen_leaf(value: &str) -> TestClients {
    let mut clients = TestClients::new();
    clients.fill("zadd {t}board", 2000, |it| format!("{it} player:{it}"));
    clients.send(&["set", "{t}other", value]);
    let memory = clients.host.lanes.values_mut().next().unwrap();
    let (lane, word) =
        (memory.bytes().to_vec(), |bytes: &[u8]| u32::from_le_bytes(*bytes.first_chunk().unwrap()));
    let find = |wanted: &[u8]| lane.windows(wanted.len()).rposition(|it| it == wanted).unwrap();
    // The anchor has no expiry and the number 1. Its root, whose first word leads to a leaf, is 24 bytes on.
    let anchor = find(&[&[0xff; 8][..], &[1, 0, 0, 0], &[0; 8]].concat());
    memory
        .write(word(&lane[anchor + 24..]), &(find(value.as_bytes()) as u32).to_le_bytes())
        .unwrap();
    memory.commit();
    clients
}

#[test]
fn a_set_with_a_leaf_that_another_key_has_taken_is_deleted_with_no_harm_to_that_key() {
    let value = "victim".repeat(1000);
    let mut clients = clients_with_stolen_leaf(&value);
    assert_eq!(clients.audit(&mut AuditState::default()), ["{t}board"]);
    let (scores, _) = clients.scan_scores("{t}board");
    assert!(scores.len() > 1800 && scores.iter().all(|(name, it)| *name == format!("player:{it}")));
    assert_eq!(clients.ask("del {t}board"), "1");
    assert!(clients.maintain());
    clients.fill("mset", 3000, |it| format!("{{t}}{it} filler"));
    assert!(clients.ask("get {t}other") == value);
    clients.check_lanes();
}

#[test]
fn a_damaged_set_that_goes_before_its_audit_harms_no_other_key() {
    let value = "victim".repeat(1000);
    for removal in ["del {t}board", "set {t}board new", "pexpire {t}board 1"] {
        let mut clients = clients_with_stolen_leaf(&value);
        clients.memory().set_suspect(true);
        clients.ask(removal);
        clients.host.unix_us += 10_000;
        clients.ask("exists {t}board");
        assert_eq!(clients.audit(&mut AuditState::default()), [""; 0]);
        assert!(clients.maintain());
        clients.fill("mset", 3000, |it| format!("{{t}}{it} filler"));
        assert!(clients.ask("get {t}other") == value, "{removal}");
        clients.check_lanes();
    }
}

#[test]
fn a_damaged_set_that_an_earlier_release_has_deleted_harms_no_other_key() {
    let value = "victim".repeat(1000);
    let mut clients = clients_with_stolen_leaf(&value);
    clients.ask("del {t}board");
    clients.memory().set_suspect(true);
    clients.audit(&mut AuditState::default());
    assert!(clients.maintain());
    clients.fill("mset", 3000, |it| format!("{{t}}{it} filler"));
    assert!(clients.ask("get {t}other") == value);
    clients.check_lanes();
}

#[test]
fn a_damaged_set_is_refused_before_its_audit_and_a_sound_one_is_served() {
    for request in
        ["zadd {t}damaged 1 p7", "zscore {t}damaged p7", "zremrangebyrank {t}damaged 0 -301"]
    {
        assert_contains(clients_with_damage().ask(request), REFUSAL);
    }
    let (scores, entries) = clients_with_damage().scan_scores("{t}damaged");
    assert!(entries > scores.len());
    assert_eq!(clients_with_damage().ask("zadd {t}total 1 newcomer"), "1");
}

#[test]
fn a_damaged_set_does_not_escape_the_audit_by_a_new_name() {
    for (steps, name) in (0..8).flat_map(|steps| (0..8).map(move |name| (steps, name))) {
        let (mut clients, audit) = (clients_with_damage(), &mut AuditState::default());
        for _ in 0..steps {
            clients.work_off(|keys| keys.audit(audit).map(|_| MaintenanceBacklog::Clear));
        }
        clients.ask(&format!("rename {{t}}damaged {{t}}{name}"));
        assert!(clients.audit(audit).contains(&format!("{{t}}{name}")));
    }
}

#[test]
fn the_check_of_a_large_set_is_spread_over_several_tries() {
    let mut clients = TestClients::new();
    clients.fill("sadd {t}large", 60_000, |it| format!("player:{it}"));
    let memory = clients.memory();
    memory.set_suspect(true);
    let superblock = Superblock::read(memory.bytes()).unwrap();
    let mut ask = || Keyspace::new(memory, superblock, 0).is_refused("{t}large", ValueKind::Set);
    assert_eq!(ask(), Err(TxnAbort::Unchecked));
    assert!((0..10).any(|_| ask() == Ok(false)));
}

#[test]
fn a_packed_set_loses_its_repeats_at_its_first_use_or_in_the_audit() {
    let mut trusting = clients_with(PACKED_LANE, b"{b}");
    trusting.memory().set_suspect(false);
    let (expected, entries) = trusting.scan_scores("{b}total");
    assert!(entries > expected.len());
    for first in ["ping", "zcard {b}total", "copy {b}total {b}copy", "rename {b}total {b}copy"] {
        let (mut clients, audit) = (clients_with(PACKED_LANE, b"{b}"), &mut AuditState::default());
        assert_ne!(clients.ask(first), entries.to_string());
        assert_eq!(clients.audit(audit), [""; 0]);
        assert_eq!(audit.take_repaired_keys(), [b"{b}total"]);
        let key = if first.ends_with("copy") { "{b}copy" } else { "{b}total" };
        assert_eq!(clients.scan_scores(key), (expected.clone(), expected.len()), "{first}");
        assert_eq!(clients.ask("get {b}other7"), "7");
    }
}

/// Release 0.2.0 begins a lane's header anew when it renames the only key.
#[test]
fn a_packed_set_loses_its_repeats_in_a_lane_that_shows_no_large_collection() {
    const LAST_COLLECTION_OFFSET: u32 = size_of::<Superblock>() as u32 + 8;
    for first in ["ping", "zcard {b}total"] {
        let (mut clients, audit) = (clients_with(PACKED_LANE, b"{b}"), &mut AuditState::default());
        clients.memory().set_suspect(false);
        let (expected, entries) = clients.scan_scores("{b}total");
        let names = clients.ask("keys *");
        let others = names.split(['[', ']', ' ', ',']).filter(|it| !["", "{b}total"].contains(it));
        others.for_each(|name| assert_eq!(clients.ask(&format!("del {name}")), "1"));
        clients.ask("rename {b}total {b}aside");
        clients.ask("rename {b}aside {b}total");
        assert_eq!(clients.scan_scores("{b}total").1, entries);
        clients.memory().write(LAST_COLLECTION_OFFSET, &[0; 4]).unwrap();
        clients.memory().commit();

        assert!(clients.maintain());
        assert_ne!(clients.ask(first), entries.to_string());
        clients.audit(audit);
        assert_eq!(audit.take_repaired_keys(), [b"{b}total"]);
        assert_eq!(clients.scan_scores("{b}total"), (expected.clone(), expected.len()), "{first}");
    }
}
