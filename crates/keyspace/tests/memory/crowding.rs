//! Keys that share a bucket, as those do that a client has sifted with `SCAN`.

use siphasher::sip::SipHasher13;
use stripewell_keyspace::{
    FreeMap, HashField, KeyAccess, KeyEntry, Keyspace, MaintenanceBacklog, MaintenanceState,
    PlainMemory, Superblock, TxnAbort, TxnMemory, Unmetered, Value, ValueKind,
};

use crate::workload::{TestLane, key};

/// The seed of every [`TestLane`].
const SEED: u64 = 7;

fn hash_of(number: u32) -> u32 {
    SipHasher13::new_with_keys(SEED, !SEED).hash(&key(number)) as u32
}

/// The numbers of keys whose hashes end in so many zeros.
fn colliding(bits: u32) -> impl Iterator<Item = u32> {
    (0..).filter(move |&number| hash_of(number).trailing_zeros() >= bits)
}

/// A scan that asks for one key gives a whole bucket.
fn longest_chain(lane: &mut TestLane) -> usize {
    let (mut cursor, mut longest) = (0, 0);
    loop {
        let mut keys = 0;
        cursor = lane.request(|keyspace| keyspace.scan(cursor, 1, &mut |_, _| keys += 1));
        longest = longest.max(keys);
        if cursor == 0 {
            return longest;
        }
    }
}

#[test]
fn keys_that_share_a_bucket_are_all_taken_and_make_no_long_chain() {
    let mut lane = TestLane::loaded(0, 1..=1, None);
    for (written, number) in colliding(9).take(14_000).enumerate() {
        lane.put(number, &(1..=1), None);
        if written % 100 == 0 {
            lane.tick();
        }
    }
    assert!(longest_chain(&mut lane) <= 1024);
    assert!(lane.requests.largest_delta < 100 << 10, "{:?}", lane.requests);
    lane.request(|keyspace| keyspace.check());
}

#[test]
fn keys_are_taken_in_the_order_of_their_hashes_and_the_index_shrinks_as_they_go() {
    let mut numbers: Vec<_> = (0..1_000_000).collect();
    numbers.sort_by_cached_key(|&number| hash_of(number).reverse_bits());
    let mut lane = TestLane::loaded(0, 1..=1, None);
    for batch in numbers[..50_000].chunks(2000) {
        batch.iter().for_each(|&number| lane.put(number, &(1..=1), None));
        assert!(longest_chain(&mut lane) <= 1024);
    }

    numbers[..49_000].iter().for_each(|&number| lane.remove(number));
    lane.tick();
    assert!(longest_chain(&mut lane) <= 1024, "merges make no long chain");
    lane.request(|keyspace| keyspace.check());

    numbers[49_000..49_900].iter().for_each(|&number| lane.remove(number));
    lane.tick();
    assert!(lane.memory.length() < 10_000, "{:?}", lane.usage());
}

#[test]
fn a_full_bucket_refuses_a_key_until_maintenance_has_split_it() {
    let mut lane = TestLane::loaded(0, 1..=1, None);
    // The index may not grow, but the holes that these leave are enough for records and overflows.
    (0..8000).for_each(|number| lane.put(u32::MAX - number, &(100..=100), None));
    (0..8000).step_by(2).for_each(|number| lane.remove(u32::MAX - number));
    lane.memory.limit = Some(lane.memory.length());
    let entry = KeyEntry { kind: ValueKind::String, expires_at_ms: None, value: b"" };
    let refused = colliding(12).take(1100).find(|&number| {
        // Only the refusal may tell maintenance of the bucket, as after a failover.
        if longest_chain(&mut lane) == 1024 {
            *lane.memory.free_map() = FreeMap::default();
            lane.memory.limit = None;
        }
        let superblock = Superblock::new(0..=0, SEED);
        let outcome = Keyspace::new(&mut lane.memory, superblock, 0).put(&key(number), entry);
        if outcome.is_ok() {
            lane.memory.commit()
        } else {
            lane.memory.roll_back()
        }
        outcome.is_err()
    });
    assert_eq!(longest_chain(&mut lane), 1024);

    lane.tick();
    lane.put(refused.unwrap(), &(1..=1), None);
    lane.request(|keyspace| keyspace.check());
}

#[test]
fn fields_that_expire_together_in_one_bucket_are_reclaimed_in_short_steps() {
    let mut lane = TestLane::loaded(0, 1..=1, None);
    let field = |name: u8| HashField {
        name: vec![name],
        value: vec![name; 40],
        expires_at_ms: (name == 0).then_some(lane.now_ms + 50),
    };
    let hash = Value::Hash((0..100).map(field).collect());
    for number in colliding(9).take(250) {
        lane.request(|keyspace| {
            keyspace.write_piece(&key(number), &hash, None, &Unmetered).unwrap();
            Ok(())
        });
    }
    lane.tick();
    assert_eq!(lane.usage().expiring_keys, 0);
    assert!(lane.maintenance.largest_delta < 400 << 10, "{:?}", lane.maintenance);
    lane.request(|keyspace| keyspace.check());
}

/// A memory in which the removal of one key always fails.
struct FailingMemory {
    memory: PlainMemory,
    poisoned_hash: u32,
    has_failed: bool,
}

impl TxnMemory for FailingMemory {
    fn length(&self) -> u32 {
        self.memory.length()
    }

    fn read(&self, offset: u32, length: u32) -> Result<&[u8], TxnAbort> {
        if self.has_failed { Err(TxnAbort::Absent) } else { self.memory.read(offset, length) }
    }

    fn write(&mut self, offset: u32, bytes: &[u8]) -> Result<(), TxnAbort> {
        self.memory.write(offset, bytes)
    }

    fn resize(&mut self, length: u32) -> Result<(), TxnAbort> {
        self.memory.resize(length)
    }

    fn free_map(&mut self) -> &mut FreeMap {
        self.memory.free_map()
    }

    fn record_access(&mut self, access: KeyAccess) {
        self.has_failed |=
            matches!(access, KeyAccess::Expired(hash) if hash as u32 == self.poisoned_hash);
    }
}

#[test]
fn a_step_that_was_rolled_back_does_not_hold_up_the_work_behind_it() {
    let lane = TestLane::loaded(3000, 100..=100, Some(1));
    let poisoned = (0..3000).min_by_key(|&number| hash_of(number).reverse_bits()).unwrap();
    let mut failing =
        FailingMemory { memory: lane.memory, poisoned_hash: hash_of(poisoned), has_failed: false };
    let (mut state, superblock) = (MaintenanceState::default(), Superblock::new(0..=0, SEED));
    for tick in 1..=100 {
        let mut outcome = Ok(MaintenanceBacklog::Urgent);
        while outcome == Ok(MaintenanceBacklog::Urgent) {
            let now_ms = lane.now_ms + 100 * tick;
            outcome = Keyspace::new(&mut failing, superblock, now_ms).maintain(&mut state);
            if std::mem::take(&mut failing.has_failed) {
                failing.memory.roll_back();
            } else {
                failing.memory.commit();
            }
        }
    }
    let usage = Keyspace::new(&mut failing, superblock, 0).usage().unwrap();
    assert!((1..64).contains(&usage.keys), "{usage:?}");
}
