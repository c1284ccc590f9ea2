//! The codecs and the trainer, on generated records and on arbitrary bytes.

mod properties;

use std::sync::LazyLock;

use proptest::prelude::*;
use records::RecordShape;
use stripewell_compression::{Codec, Compressor, Dictionary, MAX_DICTIONARY_BYTES, Samples, train};

use crate::properties::{CODECS, check_edits, check_garbage, check_round_trip};

fn trained() -> Dictionary {
    static CONTENT: LazyLock<Vec<u8>> = LazyLock::new(|| {
        train(&samples(&RecordShape::ALL, 0), MAX_DICTIONARY_BYTES).unwrap().bytes().to_vec()
    });
    Dictionary::new(&CONTENT)
}

fn samples(shapes: &[RecordShape], schema: u8) -> Samples {
    let mut samples = Samples::default();
    (0..1000)
        .for_each(|seed| samples.push(&shapes[seed % shapes.len()].generate(schema, seed as u64)));
    samples
}

fn record() -> impl Strategy<Value = Vec<u8>> {
    (prop::sample::select(&RecordShape::ALL), any::<u64>())
        .prop_map(|(shape, seed)| shape.generate(0, seed))
}

/// Pieces of records, runs, ids and noise, in any order.
fn patchwork() -> impl Strategy<Value = Vec<u8>> {
    let piece = prop_oneof![
        (record(), any::<prop::sample::Index>()).prop_map(|(record, at)| record[at.index(record.len())..].to_vec()),
        (prop::collection::vec(any::<u8>(), 1..40), 0..600_usize).prop_map(|(bytes, times)| bytes.repeat(times)),
        prop::collection::vec(any::<u8>(), 0..600),
        "[0-9a-f]{0,10}(-[0-9a-f]{4}){3}-[0-9a-f]{0,14}|[0-9A-F-]{0,80}|[0-9.,:TZ-]{0,80}|[a-zA-Z0-9+/]{0,600}"
            .prop_map(|id| format!("\"playerId\":\"{id}\",\"updatedAt\":").into_bytes()),
    ];
    prop::collection::vec(piece, 0..12).prop_map(|pieces| pieces.concat())
}

fn edits() -> impl Strategy<Value = Vec<(usize, usize, Vec<u8>)>> {
    let replacement = prop_oneof![
        "[0-9]{0,3}|[0-9a-f]{0,60}|[ab]{0,40}".prop_map(String::into_bytes),
        prop::collection::vec(any::<u8>(), 0..12),
        (patchwork(), 0..400_usize)
            .prop_map(|(bytes, most)| bytes[..most.min(bytes.len())].to_vec()),
    ];
    let length = prop_oneof![0..4_usize, 0..40_usize, 0..600_usize];
    prop::collection::vec((any::<usize>(), length, replacement), 1..30)
}

proptest! {
    #[test]
    fn any_edited_value_comes_back(value in patchwork(), edits in edits()) {
        check_edits(&trained(), value, &edits);
    }

    #[test]
    fn edits_of_a_value_that_repeats_itself_come_back(value in "[ab]{32,300}", edits in edits()) {
        check_edits(&Dictionary::new(b"abbabaabbb"), value.into(), &edits);
    }

    #[test]
    fn any_value_comes_back(value in patchwork()) {
        check_round_trip(&trained(), &value);
    }

    #[test]
    fn any_bytes_make_a_dictionary(mut content in patchwork(), value in patchwork()) {
        content.truncate(MAX_DICTIONARY_BYTES);
        check_round_trip(&Dictionary::new(&content), &[&value[..], &content].concat());
    }

    #[test]
    fn damage_never_panics_or_shows_another_value(
        value in record(),
        flips in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
    ) {
        for codec in CODECS {
            let mut compressor = Compressor::default();
            let mut damaged = compressor.compress(codec, &trained(), &value).unwrap_or(&value).to_vec();
            flips.iter().for_each(|(at, bits)| *at.get_mut(&mut damaged) ^= bits);
            check_garbage(&trained(), &damaged, value.len());
        }
    }
}

#[test]
fn a_value_of_a_mebibyte_comes_back() {
    let records = (0..).flat_map(|seed| RecordShape::ALL[seed % 5].generate(0, seed as u64 % 150));
    check_round_trip(&trained(), &records.take(1 << 20).collect::<Vec<_>>());
    check_round_trip(&trained(), &vec![0; 1 << 20]);
}

#[test]
fn a_dictionary_suits_its_own_schema_and_training_repeats() {
    let (old, new) = (samples(&RecordShape::JSON, 0), samples(&RecordShape::JSON, 1));
    let dictionary = train(&old, 16 << 10).unwrap();
    assert_eq!(train(&old, 16 << 10).unwrap().id(), dictionary.id());

    let share = |samples: &Samples, codec| samples.score(codec, &dictionary).stored_share();
    assert!(share(&old, Codec::Fast) < 0.33);
    assert!(share(&old, Codec::Tight) < 0.33);
    assert!(share(&new, Codec::Fast) > 1.3 * share(&old, Codec::Fast));
}

#[test]
fn a_few_samples_make_no_dictionary() {
    let mut samples = Samples::default();
    assert!(train(&samples, 4096).is_none());
    (0..3).for_each(|seed| samples.push(&RecordShape::Session.generate(0, seed)));
    assert!(train(&samples, 4096).is_none());
}

#[test]
fn samples_and_limits_of_any_size_make_the_same_dictionary_each_time_or_none() {
    let text = Vec::from_iter((0..400).flat_map(|seed| RecordShape::Session.generate(0, seed)));
    let texts = [&text[..], &[0; 1 << 16]];
    let lengths: [&[usize]; 7] =
        [&[0], &[1], &[7], &[8], &[0, 0, 0, 0, 0, 0, 0, 0, 300], &[0, 1, 300], &[5000]];
    for (text, lengths) in texts.into_iter().flat_map(|text| lengths.map(|it| (text, it))) {
        for count in [1, 8, 9, 10, 100] {
            let mut samples = Samples::default();
            for (index, &length) in lengths.iter().cycle().take(count).enumerate() {
                samples.push(&text[37 * index..][..length]);
            }
            for max_bytes in [0, 7, 255, 256, 300, usize::MAX] {
                let (first, second) = (train(&samples, max_bytes), train(&samples, max_bytes));
                assert_eq!(first.as_ref().map(Dictionary::id), second.map(|it| it.id()));
                if let Some(dictionary) = first {
                    assert!(dictionary.bytes().len() <= max_bytes);
                    check_round_trip(&dictionary, &text[..1000]);
                }
            }
        }
    }
}
