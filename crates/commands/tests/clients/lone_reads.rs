//! The short way for a read gives the replies and the statistics of the general way.

use std::ops::ControlFlow;

use cluster::HashSlot;
use keyspace::{LoneRead, LookupKey, Superblock, VerifiedBytes, WholeValue};
use proptest::prelude::*;
use stripewell_commands::{LoneReadHost, UserTable};

use crate::fixture::TestClients;
use crate::host::TestHost;

struct BareLane<'a>(&'a [u8]);

impl VerifiedBytes for BareLane<'_> {
    fn word(&mut self, offset: u32) -> Option<u32> {
        Some(u32::from_le_bytes(*self.bytes(offset, 4)?.first_chunk()?))
    }

    fn bytes(&mut self, offset: u32, length: u32) -> Option<&[u8]> {
        Some(&self.0[offset as usize..][..length as usize])
    }
}

impl LoneReadHost for TestHost {
    fn read(
        &mut self,
        slot: HashSlot,
        key: LookupKey<'_>,
        answer: impl FnOnce(Option<WholeValue<'_>>) -> Option<()>,
    ) -> Option<()> {
        let map = self.map.as_ref()?;
        let bytes = self.lanes.get(&map.lane_of(slot))?.bytes();
        let (head, lane) = (bytes.get(..LoneRead::HEAD_BYTES as usize)?, &mut BareLane(bytes));
        let superblock = Superblock::new(0..=0, map.seed);
        answer(LoneRead::new(key, &superblock).run(
            head,
            lane,
            self.unix_us / 1000,
            &mut self.compressor,
        )?)
    }

    fn find_unusual(&self) -> stripewell_commands::Unusual {
        stripewell_commands::Unusual::empty()
    }

    fn unix_us(&self) -> u64 {
        self.unix_us
    }
}

fn encode(line: &str) -> Vec<u8> {
    let mut request = Vec::new();
    resp::encode_request(&mut request, &Vec::from_iter(line.split(' ')));
    request
}

/// The reply, if the short way gives one.
fn read_alone(test: &mut TestClients, request: &[u8]) -> Option<Vec<u8>> {
    let (id, seed) = (test.ids[0], test.host.map.as_ref().unwrap().seed);
    test.clients.peek_keys(id, request, seed, |_| ControlFlow::Continue(()));
    let mut reply = Vec::new();
    let consumed = test.clients.step_lone_read(id, request, &mut test.host, &mut reply);
    assert_eq!(consumed, (!reply.is_empty()).then_some(request.len()));
    consumed.map(|_| reply)
}

/// The general way times a node's first reads. After these, a dozen in a row are not timed.
fn pass_timed_reads(test: &mut TestClients) {
    (0..2500).for_each(|_| _ = test.other_asks("GET key"));
}

/// Two nodes that get the same requests. Only one of them tries the short way.
struct Twins([TestClients; 2]);

impl Twins {
    fn new() -> Self {
        Self([TestClients::new(), TestClients::new()])
    }

    /// Returns whether the short way answered.
    fn ask(&mut self, line: &str) -> bool {
        let ([short, general], request) = (&mut self.0, encode(line));
        let alone = read_alone(short, &request);
        let was_alone = alone.is_some();
        let reply = alone.unwrap_or_else(|| short.exchange(0, &request));
        let expected = general.exchange(0, &request);
        assert_eq!(reply.escape_ascii().to_string(), expected.escape_ascii().to_string(), "{line}");
        self.0.iter_mut().for_each(|it| it.host.unix_us += 1000);
        was_alone
    }
}

#[test]
fn every_key_of_a_large_lane_is_found_alone_and_no_other() {
    let mut twins = Twins::new();
    // So many keys need a directory, overflow their buckets, and share their tags.
    for number in 0..9000 {
        twins.ask(&format!("SET {{a}}{number} value{number}"));
    }
    let lone_reads = (0..12_000).filter(|number| twins.ask(&format!("GET {{a}}{number}"))).count();
    assert!(lone_reads > 11_900, "{lone_reads}");
}

#[test]
fn a_client_that_has_not_logged_in_or_has_rules_reads_nothing_alone() {
    let rules = "user default on >secret ~* &* +@all\nuser guest on >guest ~other* +@all";
    let mut test = TestClients::with_users(UserTable::new(Some(rules), &[]).unwrap());
    test.other_asks("AUTH secret");
    test.other_asks("SET key value");
    pass_timed_reads(&mut test);
    for login in ["PING", "AUTH guest guest"] {
        test.ask(login);
        assert_eq!(read_alone(&mut test, &encode("GET key")), None);
        assert!(test.exchange(0, &encode("GET key")).starts_with(b"-NO"));
    }
    test.ask("AUTH secret");
    assert_eq!(read_alone(&mut test, &encode("GET key")).unwrap(), b"$5\r\nvalue\r\n");
}

#[test]
fn a_tracking_client_closes_the_short_way_only_for_itself_and_for_its_prefixes() {
    let mut test = TestClients::new();
    test.ask("MSET {a}cached 1 {a}plain 2; HELLO 3");
    test.other_asks("HELLO 3");
    pass_timed_reads(&mut test);
    // The general way times a sample of the reads.
    let is_ever_read_alone = |test: &mut TestClients, key: &str| {
        let request = encode(&format!("GET {key}"));
        (0..3)
            .any(|_| read_alone(test, &request).is_some() || test.exchange(0, &request).is_empty())
    };
    test.other_asks("CLIENT TRACKING ON");
    assert!(is_ever_read_alone(&mut test, "{a}cached"));
    test.other_asks("CLIENT TRACKING OFF; CLIENT TRACKING ON BCAST PREFIX {a}c");
    assert!(is_ever_read_alone(&mut test, "{a}plain"));
    assert!(!is_ever_read_alone(&mut test, "{a}cached"));
    test.ask("CLIENT TRACKING ON");
    assert!(!is_ever_read_alone(&mut test, "{a}plain"));
}

const READS: &[&str] =
    &["GET @", "HGET @ f", "HGET @ g", "HEXISTS @ f", "SISMEMBER @ f", "ZSCORE @ f", "ZSCORE @ g"];
#[rustfmt::skip]
const OTHERS: &[&str] = &[
    "SET @ x", "SET @ ", "HSET @ f 17", "HSET @ g 7 f text", "HPEXPIRE @ 3 FIELDS 1 f", "SADD @ f", "SADD @ g",
    "ZADD @ 0.1 f", "ZADD @ 3 g", "DEL @", "DEL @", "PEXPIRE @ 2", "MULTI", "EXEC", "EXEC", "HELLO 3", "RESET",
    "RESET", "CLIENT REPLY SKIP", "CLIENT TRACKING ON", "SUBSCRIBE news", "CLIENT LIST", "INFO stats",
    "INFO commandstats", "CLUSTER SLOT-STATS SLOTSRANGE 15495 15495",
];

proptest! {
    #[test]
    fn replies_and_statistics_are_the_same_either_way(
        steps in prop::collection::vec((prop_oneof![prop::sample::select(READS), prop::sample::select(OTHERS)], 0..3), 80),
    ) {
        let mut twins = Twins::new();
        for (line, key) in steps {
            twins.ask(&line.replace('@', &format!("{{a}}{key}")));
        }
    }
}
