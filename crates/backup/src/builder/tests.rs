use std::collections::BTreeMap;

use fastrand::Rng;
use keyspace::{PlainMemory, TxnMemory, Value};

use super::*;
use crate::SlotSpan;
use crate::load::visit_keys;

type Keys = Vec<(Vec<u8>, Value)>;

fn superblock() -> Superblock {
    Superblock::new(0..=16383, 7)
}

fn format() -> LaneFormat {
    LaneFormat { codec: Some(Codec::Fast), trained: Mutex::default() }
}

fn noise(random: &mut Rng, bytes: usize) -> Vec<u8> {
    std::iter::repeat_with(|| random.u8(..)).take(bytes).collect()
}

fn keys(prefix: &str, count: usize, mut value: impl FnMut(usize) -> Vec<u8>) -> Keys {
    (0..count).map(|it| (format!("{prefix}{it}").into(), Value::String(value(it)))).collect()
}

/// Values that are mostly `phrase`, so that they shrink only with a dictionary that has it.
fn quoting(phrase: &[u8], prefix: &str, count: usize) -> Keys {
    keys(prefix, count, |it| [phrase, it.to_string().as_bytes()].concat())
}

fn import(format: &LaneFormat, keys: &Keys, max_bytes: u32) -> Result<Vec<u8>, BackupError> {
    let mut builder = LaneBuilder::new(format, superblock(), 0, max_bytes);
    for (key, value) in keys {
        builder.add(KeyPiece {
            is_repaired: false,
            key,
            is_first: true,
            value,
            expires_at_ms: None,
            dictionary: None,
        })?;
    }
    Ok(builder.finish()?.0)
}

/// A lane in which each group of keys is compressed with its own dictionary.
fn lane_of(groups: &[(Vec<u8>, Keys)]) -> Vec<u8> {
    let mut memory = PlainMemory::default();
    for (dictionary, keys) in groups {
        let dictionary = Dictionary::new(dictionary);
        for (key, value) in keys {
            let mut keyspace = Keyspace::new(&mut memory, superblock(), 0);
            keyspace.use_dictionary(&dictionary).unwrap();
            keyspace.write_piece(&key[..], value, None, &Unmetered).unwrap();
            memory.commit();
        }
    }
    memory.bytes().to_vec()
}

fn restore(format: &LaneFormat, lane: &[u8], slots: SlotSpan) -> Vec<u8> {
    let mut builder = LaneBuilder::new(format, superblock(), 0, u32::MAX);
    visit_keys(lane, slots, &mut |piece| builder.add(piece), || panic!()).unwrap();
    builder.finish().unwrap().0
}

fn keys_in(lane: &[u8], slots: SlotSpan) -> Keys {
    let mut keys = Keys::new();
    let visit = &mut |piece: KeyPiece<'_>| {
        keys.push((piece.key.into(), piece.value.clone()));
        Ok(())
    };
    visit_keys(lane, slots, visit, || panic!()).unwrap();
    keys.sort_by(|one, other| one.0.cmp(&other.0));
    keys
}

/// No single dictionary that a lane of this size could train would hold all three phrases.
#[test]
fn a_restored_lane_takes_no_more_than_it_did_whichever_dictionaries_it_had() {
    let mut random = Rng::with_seed(1);
    let groups = ["a", "b", "c"].map(|prefix| {
        let phrase = noise(&mut random, 20_000);
        let keys = quoting(&phrase, prefix, 300);
        (phrase, keys)
    });
    let lane = lane_of(&groups);
    let restored = restore(&format(), &lane, SlotSpan::ALL);
    assert!(restored.len() < lane.len() / 100 * 101, "{} bytes of {}", restored.len(), lane.len());
    assert_eq!(keys_in(&restored, SlotSpan::ALL), keys_in(&lane, SlotSpan::ALL));

    let plain = restore(&LaneFormat { codec: None, ..format() }, &lane, SlotSpan::ALL);
    assert!(plain.len() > 900 * 20_000);
}

#[test]
fn a_dictionary_is_left_behind_if_the_slots_that_are_restored_have_little_use_for_it() {
    let dictionary = noise(&mut Rng::with_seed(1), 20_000);
    let lane = lane_of(&[(dictionary.clone(), quoting(&dictionary[..200], "a", 3000))]);
    let slots = SlotSpan { first: 0, last: 99 };
    let restored = restore(&format(), &lane, slots);
    assert!(restored.len() < 10_000, "{} bytes", restored.len());
    assert_eq!(keys_in(&restored, SlotSpan::ALL), keys_in(&lane, slots));
}

#[test]
fn values_that_compress_are_found_among_many_with_the_same_first_byte_that_do_not() {
    let mut random = Rng::with_seed(1);
    let keys = keys("k", 30_000, |it| match it % 6 {
        0 => [b"v", "item:sword,level:3,".repeat(200).as_bytes()].concat(),
        _ => [b"v".to_vec(), noise(&mut random, 100)].concat(),
    });
    let length = import(&format(), &keys, u32::MAX).unwrap().len();
    assert!(length < 30_000 * 150, "{length} bytes");
}

#[test]
fn noise_in_an_earlier_lane_or_at_the_start_of_this_one_does_not_stop_compression() {
    let (format, mut random) = (format(), Rng::with_seed(1));
    let phrase = noise(&mut random, 1000);
    let noisy = keys("n", 3000, |_| noise(&mut random, 1000));
    let mixed = [noisy.clone(), quoting(&phrase, "q", 30_000)].concat();
    assert!(import(&format, &noisy, u32::MAX).unwrap().len() > 3_000_000);
    let length = import(&format, &mixed, 8 << 20).unwrap().len();
    assert!(length < 7_500_000, "{length} bytes");
}

#[test]
fn a_lane_that_cannot_fit_fails_at_its_limit() {
    let mut random = Rng::with_seed(1);
    let keys = keys("n", 3000, |_| noise(&mut random, 1000));
    assert_eq!(import(&format(), &keys, 1 << 20), Err(BackupError::LaneFull(1 << 20)));
}

#[test]
fn the_later_of_two_keys_with_one_name_counts() {
    let set = |member: &str| Value::Set(vec![member.into()]);
    let values = [Value::String("v".into()), set("a"), set("b")];
    for (earlier, later) in values.iter().flat_map(|one| values.iter().map(move |it| (one, it))) {
        let keys = [earlier, later].map(|value| (b"k".to_vec(), value.clone()));
        let lane = import(&format(), &keys.to_vec(), u32::MAX).unwrap();
        assert_eq!(keys_in(&lane, SlotSpan::ALL), keys[1..]);
    }
}

/// The program of release 0.2.0 wrote this lane. There, `{t}damaged` should be the union of `{t}day` with twenty
/// times `{t}total`, but has some members twice.
#[test]
fn a_set_that_was_saved_with_repeats_is_reported_and_restored_right() {
    let lane = include_bytes!("../../../keyspace/tests/golden/damaged-union-0.2.0.lane");
    let damaged_keys = |lane: &[u8]| {
        visit_keys(lane, SlotSpan::ALL, &mut |_| Ok(()), || panic!()).unwrap().damaged_keys
    };
    assert_eq!(damaged_keys(lane), [b"{t}damaged"]);
    let format = LaneFormat { codec: None, trained: Mutex::default() };
    let restored = restore(&format, lane, SlotSpan::ALL);
    assert!(damaged_keys(&restored).is_empty());

    let keys = keys_in(&restored, SlotSpan::ALL);
    let scores = |wanted: &[u8]| -> BTreeMap<&[u8], f64> {
        let pieces = keys.iter().filter(|(key, _)| key == wanted);
        pieces.flat_map(|(_, piece)| piece.members()).map(|it| (it.name, it.score)).collect()
    };
    let (mut union, day) = (scores(b"{t}total"), scores(b"{t}day"));
    union.iter_mut().for_each(|(name, it)| *it = 20.0 * *it + day.get(name).unwrap_or(&0.0));
    // Clients have read and written the entry that a search finds.
    let mut memory = PlainMemory::default();
    memory.resize(lane.len() as u32).unwrap();
    memory.write(0, lane).unwrap();
    memory.set_suspect(false);
    let mut old_keys =
        keyspace::Keyspace::new(&mut memory, keyspace::Superblock::read(lane).unwrap(), 0);
    let old = old_keys
        .collection("{t}damaged", keyspace::ValueKind::SortedSet, &keyspace::Unmetered)
        .unwrap();
    union
        .iter_mut()
        .for_each(|(name, it)| *it = old.get(name).unwrap().map_or(*it, |found| found.score));
    assert!(union.len() >= 5000 && scores(b"{t}damaged") == union);
    assert_eq!(keys.iter().filter(|(key, _)| key.starts_with(b"{t}other")).count(), 100);
}

#[test]
fn a_packed_set_with_repeats_is_shown_as_repaired() {
    let lane = include_bytes!("../../../keyspace/tests/golden/packed-repeats-0.2.0.lane");
    let mut repaired = Vec::new();
    let visit = &mut |piece: KeyPiece<'_>| {
        assert!(!piece.value.has_repeats());
        repaired.extend(piece.is_repaired.then(|| piece.key.to_vec()));
        Ok(())
    };
    visit_keys(lane, SlotSpan::ALL, visit, || panic!()).unwrap();
    assert_eq!(repaired, [b"{b}total"]);
}
