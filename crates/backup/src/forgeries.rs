//! Fuzzes the readers with objects whose checksums are right.

use std::cell::Cell;
use std::sync::Mutex;

use bytes::Bytes;
use cluster::{ClusterId, MapVersion, NodeId, RestoreSource};
use compression::Codec;
use fastrand::Rng;
use keyspace::{HashField, Superblock, Value};
use stripe::Geometry;

use crate::builder::{LaneBuilder, LaneFormat};
use crate::load::visit_keys;
use crate::*;

const CLUSTER: ClusterId = ClusterId(1);

fn any_number(random: &mut Rng) -> u64 {
    let limits = [u32::MAX.into(), u64::MAX / 2, u64::MAX];
    if random.u8(..5) > 0 { random.u64(..3) } else { limits[random.usize(..3)] - random.u64(..2) }
}

fn any_slots(random: &mut Rng) -> SlotSpan {
    let [first, last] = [(); 2].map(|()| any_number(random) as u16);
    if random.u8(..5) > 0 { SlotSpan::ALL } else { SlotSpan { first, last } }
}

/// A backup of an empty lane, in which any number may be out of place.
fn forged_store(random: &mut Rng) -> MemoryStore {
    let (store, log) = (MemoryStore::default(), LogName { node: NodeId(1), began: MapVersion(1) });
    let put = |it: NewObject| store.put(it.name(), it.encode()).unwrap();
    for _ in 0..random.usize(1..4) {
        let [generation, number, first_segment, time, chain, parts, last_segment, keys] =
            [(); 8].map(|()| any_number(random));
        let rank = CheckpointRank { generation, version: MapVersion(1), number };
        let name = CheckpointName { slots: any_slots(random), rank, log, first_segment };
        let manifest = Manifest { chain, place: random.u8(..), parts: parts as u32, last_segment };
        put(NewObject::manifest(name.manifest(CLUSTER, time), manifest));
        let spans = vec![Bytes::from(vec![0; 20]); random.usize(..3)];
        put(NewObject::new(name.part(CLUSTER, 0), &(), spans));
        for _ in 0..random.usize(..4) {
            let [number, closed_at_us, complete_at_us] = [(); 3].map(|()| any_number(random));
            let (slots, has_writes) = (any_slots(random), random.bool());
            let (stored, pending) = (Some((CheckpointName { slots, ..name }, time)), Some(name));
            let entry =
                ChainEntry { chain, slots, complete_at_us, keys, has_writes, stored, pending };
            let segment = SegmentName { log, number, closed_at_us }.object(CLUSTER);
            let logs = vec![Bytes::new(); random.usize(..3)];
            put(NewObject::new(segment, &vec![entry; random.usize(..3)], logs));
        }
    }
    let [from, point] = [(); 2].map(|()| any_number(random) / random.u64(1..1002));
    store.put(&format!("{CLUSTER}/moments/{from}-{point}"), Vec::new()).unwrap();
    store
}

#[test]
fn no_number_in_a_name_a_manifest_or_a_segment_is_trusted() {
    let (random, mut restored) = (&mut Rng::with_seed(1), 0);
    for _ in 0..3000 {
        let (store, until_us) = (forged_store(random), random.bool().then(|| any_number(random)));
        // A survey refuses a name whose numbers are out of range. It must then bear all the others.
        let in_range = store.clone();
        while let Err(BackupError::OtherBuild(reason)) = BackupSurvey::read(&in_range, CLUSTER) {
            let name = reason.rsplit(' ').next().unwrap();
            assert!(in_range.objects.borrow_mut().remove(name).is_some(), "{reason}");
        }
        let survey = BackupSurvey::read(&in_range, CLUSTER).unwrap();
        let _ = survey.plan(&[SlotSpan::ALL], until_us);
        for step in verify_steps(&survey.catalog) {
            let _ = step.run(&store, Geometry::MINIATURE);
        }
        let (url, skips_damage) = (String::new(), false);
        let source = RestoreSource {
            url,
            cluster: CLUSTER,
            is_import: false,
            announced_us: None,
            damaged_slots: None,
            until_us,
            skips_damage,
        };
        let keys = BackupKeys::new(source, Geometry::MINIATURE);
        restored += usize::from(keys.read(&store, SlotSpan::ALL, &mut |_| Ok(())).is_ok());
        let (now_us, retention) = (1_800_000_000_000_000, Retention::DEFAULT);
        let pruning = ClusterPruning { now_us, retention, members: Vec::new() };
        let _ = retention::prune_cluster(&store, CLUSTER, &pruning);
    }
    assert!(restored > 30, "only {restored} forgeries were good enough to be read through");
}

/// A store with the manifest of a checkpoint, which needs one part and one segment.
fn store_with_manifest() -> (MemoryStore, CheckpointName) {
    let (store, log) = (MemoryStore::default(), LogName { node: NodeId(1), began: MapVersion(1) });
    let rank = CheckpointRank { generation: 1, version: MapVersion(1), number: 0 };
    let name = CheckpointName { slots: SlotSpan::ALL, rank, log, first_segment: 0 };
    let manifest = Manifest { chain: 0, place: 0, parts: 1, last_segment: 0 };
    let object = NewObject::manifest(name.manifest(CLUSTER, 1), manifest);
    store.put(object.name(), object.encode()).unwrap();
    (store, name)
}

fn plain_entry() -> ChainEntry {
    let (chain, complete_at_us, keys, has_writes, stored, pending) = Default::default();
    ChainEntry { chain, slots: SlotSpan::ALL, complete_at_us, keys, has_writes, stored, pending }
}

/// Such a source skips only a lane that it has called damaged before putting it together.
fn read_skipping(store: &MemoryStore, spare_bytes: u32) -> Result<Vec<SlotsError>, SlotsError> {
    let source = RestoreSource::backup(String::new(), CLUSTER, None);
    let keys = BackupKeys::new(RestoreSource { skips_damage: true, ..source }, Geometry::REAL);
    keys.read_within(store, SlotSpan::ALL, spare_bytes, &mut |_| Ok(()))
}

/// A lane of 64 MiB of zeros takes no memory. It is read to its end, and only then found to be no lane.
#[test]
fn a_lane_is_not_called_damaged_for_being_longer_than_its_reader_can_spare() {
    let (store, name) = store_with_manifest();
    let put = |it: NewObject| store.put(it.name(), it.encode()).unwrap();
    let span = [0, 0, 64 << 20, 0, 0].map(u32::to_le_bytes).concat();
    put(NewObject::part(CLUSTER, name, 0, span.into()));
    put(NewObject::segment(CLUSTER, SegmentName { log: name.log, number: 0, closed_at_us: 1 }, []));
    let refusal = read_skipping(&store, 1 << 20).unwrap_err().error;
    assert!(matches!(refusal, BackupError::Object(_, ObjectFlaw::InvalidLane)));
}

/// The log writes one byte to each of 1,000 pages. With room for them it is read, and skipped for its wrong checksum.
#[test]
fn a_log_that_is_too_wide_for_its_reader_is_refused_and_not_skipped_as_damage() {
    const PAGES: u32 = 1000;
    let page_bytes = 1u32 << Geometry::REAL.page_shift;
    let extents = (0..PAGES).map(|page| u64::from(page * page_bytes) | 1 << 33);
    let delta = Vec::from_iter(extents.flat_map(|it| it.to_le_bytes().into_iter().chain([7])));
    let size = delta.len() as u32;
    let headers = [0, 0, 1, 0, size + 8, PAGES * page_bytes, size].map(u32::to_le_bytes).concat();
    let (store, name) = store_with_manifest();
    let put = |it: NewObject| store.put(it.name(), it.encode()).unwrap();
    put(NewObject::part(CLUSTER, name, 0, vec![0; 20].into()));
    let segment = SegmentName { log: name.log, number: 0, closed_at_us: 1 }.object(CLUSTER);
    put(NewObject::new(segment, &vec![plain_entry()], vec![[headers, delta].concat()]));

    let refusal = read_skipping(&store, PAGES * page_bytes / 2).unwrap_err().error;
    assert_eq!(refusal, BackupError::LogTooWide);
    assert_eq!(read_skipping(&store, PAGES * page_bytes).unwrap().len(), 1);
}

/// A store that notes its longest answer.
#[derive(Default)]
struct MeteredStore {
    store: MemoryStore,
    longest_bytes: Cell<usize>,
}

impl ObjectStore for MeteredStore {
    fn put(&self, name: &str, pieces: Vec<Bytes>) -> Result<(), StoreError> {
        self.store.put(name, pieces)
    }

    fn get(&self, reads: &[ObjectRead]) -> Result<Vec<Option<Bytes>>, StoreError> {
        let found = self.store.get(reads)?;
        found.iter().flatten().for_each(|it| self.longest_bytes.update(|most| most.max(it.len())));
        Ok(found)
    }

    fn contains(&self, name: &str) -> Result<bool, StoreError> {
        self.store.contains(name)
    }

    fn list(&self, folders: &[(String, String)]) -> Result<Vec<Vec<ObjectInfo>>, StoreError> {
        self.store.list(folders)
    }

    fn list_folders(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.store.list_folders(folder)
    }

    fn delete(&self, names: Vec<String>) -> Result<(), StoreError> {
        self.store.delete(names)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Swollen {
    Manifest,
    Part,
    Header,
    Log,
}

/// Has a node with room for 1 MiB read a lane's backup, one piece of which has 40 MiB.
fn assert_not_read_whole(swollen: Swollen) {
    let (store, log) = (MeteredStore::default(), LogName { node: NodeId(1), began: MapVersion(1) });
    let put = |it: NewObject| store.put(it.name(), it.encode()).unwrap();
    let filler = |piece| vec![0u8; if piece == swollen { 40 << 20 } else { 0 }];
    let (slots, rank) =
        (SlotSpan::ALL, CheckpointRank { generation: 1, version: MapVersion(1), number: 0 });
    let name = CheckpointName { slots, rank, log, first_segment: 0 };
    let manifest = Manifest { chain: 0, place: 0, parts: 1, last_segment: 0 };
    put(NewObject::new(name.manifest(CLUSTER, 1), &manifest, vec![filler(Swollen::Manifest)]));
    put(NewObject::part(CLUSTER, name, 0, [vec![0; 20], filler(Swollen::Part)].concat().into()));
    let segment = SegmentName { log, number: 0, closed_at_us: 1 }.object(CLUSTER);
    let header = (vec![plain_entry()], filler(Swollen::Header));
    put(match swollen {
        Swollen::Header => NewObject::new(segment, &header, Vec::<Bytes>::new()),
        _ => NewObject::new(segment, &header.0, vec![filler(Swollen::Log)]),
    });

    let source = RestoreSource::backup(String::new(), CLUSTER, None);
    let keys = BackupKeys::new(source, Geometry::REAL);
    let outcome = keys.read_within(&store, slots, 1 << 20, &mut |_| Ok(()));
    assert!(store.longest_bytes.get() < 40 << 20, "a huge {swollen:?} is read whole");
    assert!(outcome.unwrap_err().error.is_damage());
}

#[test]
fn a_huge_manifest_part_or_header_is_damage_and_is_not_read() {
    [Swollen::Manifest, Swollen::Part, Swollen::Header].into_iter().for_each(assert_not_read_whole);
}

#[test]
fn a_huge_forged_log_is_not_read_whole() {
    assert_not_read_whole(Swollen::Log);
}

#[test]
fn a_large_run_of_an_import_is_not_read_whole() {
    let (store, staged) = (MeteredStore::default(), StagedKeys { id: CLUSTER });
    let mut writer = staged.writer(&store, usize::MAX);
    writer.push(b"key", &Value::String(vec![7; 1 << 20]), None).unwrap();
    writer.finish().unwrap();
    staged.read(&store, SlotSpan::ALL, &mut |_| Ok(())).unwrap();
    assert!(store.longest_bytes.get() < 1 << 20);
}

/// A lane with every kind of value, large and small, some of them compressed.
fn varied_lane(format: &LaneFormat, superblock: Superblock) -> Vec<u8> {
    let mut builder = LaneBuilder::new(format, superblock, 0, u32::MAX);
    for number in 0..60 {
        let names = (0..[1, 4, 200][number % 3]).map(|it| format!("member {it:040}").into_bytes());
        let field = |name| HashField {
            name,
            value: vec![7; number],
            expires_at_ms: (number % 8 == 1).then_some(9),
        };
        let value = match number % 4 {
            0 => Value::String("a phrase that repeats ".repeat(number).into()),
            1 => Value::Hash(names.map(field).collect()),
            2 => Value::Set(names.collect()),
            _ => Value::SortedSet(names.map(|it| (it, number as f64)).collect()),
        };
        let (key, expires_at_ms) = (format!("key {number}"), (number % 5 == 0).then_some(9));
        let (key, value) = (key.as_bytes(), &value);
        builder
            .add(KeyPiece {
                key,
                is_first: true,
                value,
                expires_at_ms,
                dictionary: None,
                is_repaired: false,
            })
            .unwrap();
    }
    builder.finish().unwrap().0
}

/// The keyspace asserts what it assumes of a lane, so a forged one may panic, which the reader's thread
/// contains. Nothing could contain a walk that never ends.
#[test]
fn no_byte_of_a_lane_keeps_its_reader_busy_for_ever() {
    let (random, superblock) = (&mut Rng::with_seed(1), Superblock::new(0..=16383, 7));
    let format = LaneFormat { codec: Some(Codec::Fast), trained: Mutex::default() };
    let sound = varied_lane(&format, superblock);
    for _ in 0..3000 {
        let mut lane = sound.clone();
        for _ in 0..random.usize(1..8) {
            let end = if random.bool() { 1024 } else { lane.len() };
            lane[random.usize(..end)] = [0, 0xff, random.u8(..)][random.usize(..3)];
        }
        let mut builder = LaneBuilder::new(&format, superblock, 0, 1 << 20);
        let visit = &mut |piece: KeyPiece<'_>| builder.add(piece);
        let read = || visit_keys(&lane, SlotSpan::ALL, visit, || BackupError::UnstorableKey);
        let _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(read));
    }
}
