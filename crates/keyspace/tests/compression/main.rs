//! Compressed values, and the lives of their dictionaries.

mod edits;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use compression::{Codec, Samples, train};
use probes::{Rule, plant_bug};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use records::RecordShape;
use stripewell_keyspace::{
    FreeMap, KeyAccess, KeyEntry, Keyspace, KeyspaceUsage, MaintenanceBacklog, MaintenanceState,
    Member, MemberUpdate, PlainMemory, RepackState, Superblock, TrainedDictionary, TxnAbort,
    TxnMemory, Unmetered, ValueCompressor, ValueKind,
};

const KEYS: u64 = 600;
const TICK_MS: u64 = 100;

#[derive(Default)]
struct TestLane {
    memory: WatchedMemory,
    compressor: ValueCompressor,
    repack: RepackState,
    now_ms: u64,
}

fn session(schema: u8, number: u64) -> Vec<u8> {
    RecordShape::Session.generate(schema, number)
}

fn string(value: &[u8]) -> KeyEntry<'_> {
    KeyEntry { kind: ValueKind::String, expires_at_ms: None, value }
}

impl TestLane {
    /// A lane of sessions that were written before there was a dictionary, and repacked since.
    fn compressed() -> Self {
        let mut lane = Self::default();
        lane.write(0, 0..KEYS);
        lane.adopt(0);
        lane.repack_for(10);
        lane
    }

    fn keys(&mut self) -> Keyspace<'_> {
        self.memory.plain.commit();
        Keyspace::new(&mut self.memory, Superblock::new(0..=0, 7), self.now_ms)
            .with_compressor(&mut self.compressor)
    }

    fn write(&mut self, schema: u8, numbers: Range<u64>) {
        numbers
            .for_each(|it| self.keys().put(&it.to_string(), string(&session(schema, it))).unwrap());
    }

    fn verify(&mut self, schema: u8, numbers: Range<u64>) {
        for number in numbers {
            assert_eq!(
                self.keys().get(&number.to_string()),
                Ok(Some(string(&session(schema, number))))
            );
        }
        self.keys().check().unwrap();
    }

    /// Gives the compressor a dictionary for `schema`, and returns its content.
    fn adopt(&mut self, schema: u8) -> Vec<u8> {
        let mut samples = Samples::default();
        (0..100).for_each(|number| samples.push(&session(schema, !number)));
        let dictionary = train(&samples, 4096).unwrap();
        let content = dictionary.bytes().to_vec();
        self.compressor.newest = Some(TrainedDictionary { dictionary, trained_ms: self.now_ms });
        content
    }

    /// Repacks as a node would in this many ticks.
    fn repack_for(&mut self, ticks: usize) {
        let mut state = std::mem::take(&mut self.repack);
        for _ in 0..ticks {
            self.now_ms += TICK_MS;
            while self.keys().repack(&mut state).unwrap() == MaintenanceBacklog::Urgent {
                assert!(self.memory.plain.accesses().is_empty(), "repacking changes no key");
            }
        }
        self.repack = state;
    }

    fn usage(&mut self) -> KeyspaceUsage {
        self.keys().usage().unwrap()
    }

    fn stored_share(&mut self) -> f64 {
        let usage = self.usage();
        usage.record_bytes as f64 / usage.raw_bytes as f64
    }

    fn position_of(&self, bytes: &[u8]) -> Option<usize> {
        self.memory.plain.bytes().windows(bytes.len()).position(|window| window == bytes)
    }

    fn flip(&mut self, offset: usize) {
        let byte = self.memory.plain.bytes()[offset];
        self.memory.plain.write(offset as u32, &[byte ^ 1]).unwrap();
    }
}

/// A memory that lists its reads, and can lack a range.
#[derive(Default)]
struct WatchedMemory {
    plain: PlainMemory,
    reads: RefCell<Vec<Range<usize>>>,
    absent: Range<usize>,
    verifications: usize,
}

impl TxnMemory for WatchedMemory {
    fn length(&self) -> u32 {
        self.plain.length()
    }

    fn read(&self, offset: u32, length: u32) -> Result<&[u8], TxnAbort> {
        let range = offset as usize..(offset + length) as usize;
        let is_absent = range.start < self.absent.end && self.absent.start < range.end;
        self.reads.borrow_mut().push(range);
        if is_absent { Err(TxnAbort::Absent) } else { self.plain.read(offset, length) }
    }

    fn write(&mut self, offset: u32, bytes: &[u8]) -> Result<(), TxnAbort> {
        self.plain.write(offset, bytes)
    }

    fn resize(&mut self, length: u32) -> Result<(), TxnAbort> {
        self.plain.resize(length)
    }

    fn verify(&mut self) -> Result<(), TxnAbort> {
        self.verifications += 1;
        Ok(())
    }

    fn free_map(&mut self) -> &mut FreeMap {
        self.plain.free_map()
    }

    fn record_access(&mut self, access: KeyAccess) {
        self.plain.record_access(access);
    }
}

#[test]
fn earlier_records_are_packed_and_their_raw_size_stays() {
    let mut lane = TestLane::default();
    lane.write(0, 0..KEYS);
    let raw_bytes = lane.usage().raw_bytes;
    lane.adopt(0);
    lane.repack_for(1);
    assert!(lane.stored_share() < 0.34, "{}", lane.stored_share());
    assert_eq!(lane.usage().raw_bytes, raw_bytes);
    lane.verify(0, 0..KEYS);
}

#[test]
fn a_lane_is_read_with_nothing_but_its_own_bytes() {
    let mut lane = TestLane::compressed();
    lane.compressor.codec = Some(Codec::Tight);
    lane.write(0, 0..KEYS / 2);
    let image = lane.memory.plain.bytes();
    let mut copy = PlainMemory::default();
    copy.resize(image.len() as u32).unwrap();
    copy.write(0, image).unwrap();
    let mut keys = Keyspace::new(&mut copy, Superblock::read(image).unwrap(), 0);
    (0..KEYS)
        .for_each(|it| assert_eq!(keys.get(&it.to_string()), Ok(Some(string(&session(0, it))))));
}

#[test]
fn records_of_a_new_schema_move_to_its_dictionary_and_the_others_stay() {
    let mut lane = TestLane::compressed();
    let best = lane.stored_share();
    lane.write(1, 0..KEYS / 2);
    assert!(lane.stored_share() > 1.3 * best);
    lane.adopt(1);
    lane.repack_for(100);
    assert!(lane.stored_share() < 1.05 * best);
    lane.verify(1, 0..KEYS / 2);
    lane.verify(0, KEYS / 2..KEYS);
}

#[test]
fn any_number_of_dictionaries_pass_through_the_slots() {
    let mut lane = TestLane::compressed();
    for schema in 1..10 {
        let content = lane.adopt(schema);
        lane.repack_for(2);
        assert!(lane.position_of(&content).is_some());
        lane.write(schema, u64::from(schema) * 50..u64::from(schema + 1) * 50);
    }
    (0..10)
        .for_each(|schema| lane.verify(schema, u64::from(schema) * 50..u64::from(schema + 1) * 50));
}

#[test]
fn an_old_dictionary_is_erased_though_nothing_is_written() {
    for has_successor in [true, false] {
        let mut lane = TestLane::compressed();
        let old = lane.adopt(0);
        lane.compressor.max_dictionary_age = Duration::from_secs(60);
        lane.repack_for(500);
        if has_successor {
            lane.adopt(1);
        }
        lane.repack_for(50);
        assert!(lane.position_of(&old).is_some());
        lane.repack_for(100);
        assert!(lane.position_of(&old).is_none());
        assert_eq!(lane.usage().saved_bytes > 0, has_successor);
        lane.verify(0, 0..KEYS);
    }
}

#[test]
fn turning_compression_off_expands_what_there_is_room_for() {
    let mut lane = TestLane::compressed();
    let mut maintenance = MaintenanceState::default();
    while lane.keys().maintain(&mut maintenance).unwrap() == MaintenanceBacklog::Urgent {}
    lane.compressor.codec = None;
    lane.memory.plain.limit = Some(lane.memory.length() + 20_000);
    let mut state = RepackState::default();
    assert!((0..100).any(|_| lane.keys().repack(&mut state) == Err(TxnAbort::Full)));
    lane.memory.plain.roll_back();
    lane.verify(0, 0..KEYS);

    lane.memory.plain.limit = None;
    lane.repack_for(2);
    assert_eq!((lane.usage().saved_bytes, lane.usage().dictionary_bytes), (0, 0));
    lane.verify(0, 0..KEYS);
}

/// Each member repeats the one before it, so the others compress worse without it.
#[test]
fn members_are_removed_from_compressed_collections_with_no_room_to_spare() {
    remove_one_by_one(Vec::from_iter(
        (0..40).map(|it| session(0, it / 2)[..80 + it as usize].to_vec()),
    ));
}

/// A set that is not compressed would fill each gap with its last member.
#[test]
fn members_of_one_length_are_removed_from_compressed_collections_too() {
    remove_one_by_one(Vec::from_iter(
        (0..40).map(|it| [&session(0, it / 2)[..90], &[it as u8]].concat()),
    ));
}

fn remove_one_by_one(names: Vec<Vec<u8>>) {
    for kind in [ValueKind::Hash, ValueKind::Set, ValueKind::SortedSet] {
        for codec in [Some(Codec::Fast), Some(Codec::Tight), None] {
            let mut lane = TestLane::compressed();
            let update = |lane: &mut TestLane, names: &[Vec<u8>], update: MemberUpdate<'static>| {
                let items = names.iter().map(|name| (&name[..], update.clone()));
                lane.keys().update_members("c", kind, items, &Unmetered, |_, it| Ok(it)).unwrap();
                lane.keys().footprint("c").unwrap().unwrap_or(0)
            };
            let full_bytes = update(&mut lane, &names, MemberUpdate::ADD);
            assert!(full_bytes < 2000, "it is compressed");
            (lane.compressor.codec, lane.memory.plain.limit) = (codec, Some(0));

            let (mut left, mut bytes) = (names.clone(), full_bytes);
            while !left.is_empty() {
                let name = left.remove(left.len() * 7 % 11 % left.len());
                let before = bytes;
                bytes = update(&mut lane, &[name], MemberUpdate::Remove);
                assert!(bytes <= before && (left.len() > 4 || bytes < full_bytes / 2));
                let (mut keys, mut found) = (lane.keys(), Vec::new());
                let visit = |member: Member<'_>| {
                    found.push(member.name.to_vec());
                    Ok(())
                };
                keys.collection("c", kind, &Unmetered).unwrap().for_each(visit).unwrap();
                assert_eq!(BTreeSet::from_iter(&found), BTreeSet::from_iter(&left));
                keys.check().unwrap();
            }
        }
    }
}

#[test]
fn a_read_expands_a_value_even_if_its_node_has_yet_to_see_the_dictionary() {
    let (mut lane, compressor) = (TestLane::compressed(), &mut ValueCompressor::default());
    let keys = Keyspace::new(&mut lane.memory, Superblock::new(0..=0, 7), 0);
    let mut keys = keys.with_compressor(compressor);
    for number in 0..KEYS {
        assert_eq!(keys.get(&number.to_string()).unwrap().unwrap().value, session(0, number));
    }
}

#[test]
fn repacking_comes_to_rest() {
    let mut lane = TestLane::compressed();
    let noise: Vec<u8> = (0..500_u64)
        .flat_map(|it| (it.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 40).to_le_bytes()[..1].to_vec())
        .collect();
    lane.keys().put("noise", string(&noise)).unwrap();
    lane.repack_for(100);
    lane.memory.reads.take();
    lane.repack_for(1);
    assert!(lane.memory.reads.take().iter().all(|read| read.end <= 1024));
}

#[test]
fn a_damaged_dictionary_is_never_used() {
    let read_with_damage = |bug| {
        let mut lane = TestLane::compressed();
        let content = lane.adopt(0);
        let start = lane.position_of(&content).unwrap();
        (0..content.len()).step_by(16).for_each(|at| lane.flip(start + at));
        lane.compressor = ValueCompressor::default();
        plant_bug(bug);
        let read = lane.keys().get("1").map(|entry| entry.unwrap().value == session(0, 1));
        plant_bug(None);
        (read, lane.memory.verifications)
    };
    assert_eq!(read_with_damage(None), (Err(TxnAbort::DamagedValue), 1));
    assert_eq!(read_with_damage(Some(Rule::CheckDictionary)), (Ok(false), 0));
}

#[test]
fn no_flip_in_the_table_of_dictionaries_gives_a_wrong_answer() {
    let mut lane = TestLane::compressed();
    let id = lane.compressor.newest.as_ref().unwrap().dictionary.id();
    let end = lane.position_of(&id.0).unwrap() + id.0.len();
    for offset in end - 32..end {
        lane.flip(offset);
        lane.compressor = ValueCompressor::default();
        let read = lane.keys().get("1").map(|entry| entry.unwrap().value == session(0, 1));
        assert!(matches!(read, Ok(true) | Err(TxnAbort::DamagedValue)));
        lane.flip(offset);
    }
}

#[test]
fn a_cold_lane_waits_for_a_dictionary_only_to_read_and_only_if_its_node_lacks_it() {
    let mut lane = TestLane::compressed();
    let content = lane.adopt(0);
    let start = lane.position_of(&content).unwrap();
    lane.memory.absent = start + 16..start + content.len();
    assert_eq!(lane.keys().get("1"), Ok(Some(string(&session(0, 1)))));

    lane.compressor = ValueCompressor::default();
    lane.write(0, 2..3);
    assert_eq!(lane.keys().get("1"), Err(TxnAbort::Absent));
    let last_read = lane.memory.reads.take().pop();
    assert_eq!(last_read, Some(start..start + content.len()), "one request fetches all of it");
}

#[test]
fn a_long_value_that_is_written_in_parts_is_expanded_once_and_a_short_one_stays_compressed() {
    let mut lane = TestLane::compressed();
    let mut long: Vec<u8> = (0..100).flat_map(|number| session(0, number)).collect();
    let saved_bytes = lane.usage().saved_bytes;
    lane.keys().put("long", string(&long)).unwrap();
    assert!(lane.usage().saved_bytes > saved_bytes + 50_000);
    assert_eq!(
        lane.keys().read_part("long", 5000..5010).unwrap().unwrap().bytes,
        &long[5000..5010]
    );

    lane.keys().write_part("long", 7, b"first").unwrap();
    lane.repack_for(1000);
    lane.keys().write_part("long", 70_000, b"later").unwrap();
    assert!(lane.memory.plain.cost().changed_bytes <= 5);
    long[7..12].copy_from_slice(b"first");
    long[70_000..70_005].copy_from_slice(b"later");
    assert_eq!(lane.keys().get("long"), Ok(Some(string(&long))));

    lane.keys().write_part("1", 20, b"x").unwrap();
    assert!(lane.usage().saved_bytes > saved_bytes - 50);
    assert_eq!(
        lane.keys().get("1").unwrap().unwrap().value[19..22],
        [session(0, 1)[19], b'x', session(0, 1)[21]]
    );
    lane.keys().check().unwrap();
}

/// Counts take no, one or several bytes, so a hash may be under the limit on bytes as it is packed and
/// over it as it was written, or the other way round. The last expiry has the longest trailer.
#[test]
fn inventories_match_a_model_around_the_limits_of_packing() {
    const COUNTS: [&str; 10] = ["", "0", "7", "10", "99", "100", "265", "266", "007", "1000"];
    for seed in 0..40 {
        let (mut rng, mut lane) = (SmallRng::seed_from_u64(seed), TestLane::compressed());
        let (others_bytes, mut model) = (lane.usage().raw_bytes, BTreeMap::new());
        let (width, ids) = (4 + seed as usize % 5, rng.random_range(900..1300));
        let counts = if seed % 3 == 0 { &COUNTS[5..7] } else { &COUNTS };
        for _ in 0..150 {
            let (removes, most) = (rng.random_ratio(1, 5), [1, 1, 20, 200][rng.random_range(0..4)]);
            let change = |_| {
                let name = format!("{:0width$}", rng.random_range(0..ids));
                (name, Some(counts[rng.random_range(0..counts.len())]).filter(|_| !removes))
            };
            let changes =
                Vec::from_iter((0..if removes { most / 10 + 1 } else { most }).map(change));
            let update = |count: Option<&'static str>| {
                Ok(count
                    .map_or(MemberUpdate::Remove, |it| MemberUpdate::field(it.as_bytes(), None)))
            };
            lane.memory.plain.limit = removes.then_some(0);
            let mut keys = lane.keys();
            if let [(name, count)] = &changes[..] {
                keys.update_field("h", name.as_bytes(), &Unmetered, |_| update(*count)).unwrap();
            } else {
                let items = changes.iter().map(|(name, count)| (name.as_bytes(), *count));
                keys.update_members("h", ValueKind::Hash, items, &Unmetered, |_, it| update(it))
                    .unwrap();
            }
            for (name, count) in changes {
                match count {
                    Some(count) => model.insert(Vec::from(name), Vec::from(count)),
                    None => model.remove(name.as_bytes()),
                };
            }
            lane.memory.plain.limit = None;
            let expiries = [None, Some(1 << 40), Some(1 << 48)];
            let expires_at_ms = expiries[rng.random_range(0..2 + seed as usize % 2)];
            lane.keys().set_expiry("h", expires_at_ms).unwrap();

            let (mut keys, mut found) = (lane.keys(), BTreeMap::new());
            let visit = |member: Member<'_>| {
                assert!(found.insert(member.name.to_vec(), member.value.to_vec()).is_none());
                Ok(())
            };
            let hash = keys.collection("h", ValueKind::Hash, &Unmetered).unwrap();
            hash.for_each(visit).unwrap();
            assert!(found == model, "seed {seed}");
            if seed % 2 == 0 && hash.is_packed() && !model.is_empty() {
                let bytes: usize = model.iter().map(|(name, it)| name.len() + it.len()).sum();
                assert_eq!(lane.usage().raw_bytes, others_bytes + 1 + bytes as u64, "seed {seed}");
            }
        }
        lane.repack_for(3);
        lane.keys().check().unwrap();
        lane.keys().remove("h").unwrap();
        assert_eq!(lane.usage().raw_bytes, others_bytes, "seed {seed}");
    }
}
