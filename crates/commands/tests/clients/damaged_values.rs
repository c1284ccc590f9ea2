//! A lane in which the program of release 0.2.0 has saved a malformed union (`journal/1202`).
//!
//! It has `{t}other0` to `{t}other99`, and the sorted sets `{t}total`, `{t}day` and `{t}damaged`. The last is the
//! union of the second with twenty times the first, and has some members twice.

use std::collections::BTreeMap;

use keyspace::{
    AuditState, Keyspace, MaintenanceBacklog, MaintenanceState, PlainMemory, Superblock, TxnAbort,
    TxnMemory,
};
use stripewell_commands::slot_of;

use crate::fixture::{TestClients, assert_contains};

const LANE: &[u8] = include_bytes!("../../../keyspace/tests/golden/damaged-union-0.2.0.lane");
/// Where a superblock has its slots, which are all zero in the lanes of the tests' host.
const SLOT_BYTES: std::ops::Range<usize> = 12..16;
const REFUSAL: &str = "ERR the key '{t}damaged' is damaged";

fn clients_with_damage() -> TestClients {
    let (mut clients, mut memory) = (TestClients::new(), PlainMemory::default());
    memory.resize(LANE.len() as u32).unwrap();
    memory.write(0, LANE).unwrap();
    memory.write(SLOT_BYTES.start as u32, &[0; SLOT_BYTES.end - SLOT_BYTES.start]).unwrap();
    memory.commit();
    let map = clients.host.map.as_mut().unwrap();
    map.seed = Superblock::read(LANE).unwrap().hash_seed();
    clients.host.lanes.insert(map.lane_of(slot_of(b"{t}")), memory);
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
            backlog.unwrap() == MaintenanceBacklog::Clear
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
    for (name, score) in &mut expected {
        *score = clients.ask(&format!("zscore {{t}}damaged {name}")).parse().unwrap_or(*score);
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
    for is_audited in [false, true] {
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

        assert_eq!(clients.ask("set {t}damaged new"), "OK");
        assert!(clients.maintain() && clients.lane_bytes() < LANE.len() / 10);
        clients.check_lanes();
        clients.assert_has_other_keys();
    }
}

/// A sweep by release 0.2.0 could leave a reference to a freed leaf, whose bytes another key then took.
#[test]
fn a_set_with_a_leaf_that_another_key_has_taken_is_deleted_with_no_harm_to_that_key() {
    let (mut clients, value) = (TestClients::new(), "victim".repeat(1000));
    clients.fill("zadd {t}board", 2000, |it| format!("{it} player:{it}"));
    clients.send(&["set", "{t}other", &value]);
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
#[should_panic(expected = "is damaged")]
fn known_bug_a_damaged_set_is_served_unless_the_audit_has_marked_it() {
    assert_contains(clients_with_damage().ask("zadd {t}damaged 1 p7"), REFUSAL);
}
