//! What must hold for any input. The fuzzer calls these too.

use stripewell_compression::{Codec, Compressor, Dictionary, Expansion, ValueChange};

pub const CODECS: [Codec; 2] = [Codec::Fast, Codec::Tight];

pub fn check_round_trip(dictionary: &Dictionary, value: &[u8]) {
    let mut compressor = Compressor::default();
    for codec in CODECS {
        let Some(compressed) = compressor.compress(codec, dictionary, value).map(Vec::from) else {
            continue;
        };
        assert!(compressed.len() < value.len());
        let mut restored = vec![0xAA; value.len() + 1];
        let mut decompress =
            |value: &mut [u8]| compressor.decompress(codec, dictionary, &compressed, value);
        assert!(decompress(&mut restored).is_err(), "a longer value is refused");
        assert!(decompress(&mut restored[2..]).is_err(), "a shorter value is refused");
        decompress(&mut restored[1..]).unwrap();
        assert!(restored[1..] == *value, "{codec:?} changed a value");
    }
}

/// Makes each edit of `value` in turn: at an offset, so many bytes give way to others. The first two are taken
/// modulo what there is. Every other edit is expected to recur. After each, all that is then replaceable is replaced.
pub fn check_edits(dictionary: &Dictionary, mut value: Vec<u8>, edits: &[(usize, usize, Vec<u8>)]) {
    let (mut compressor, mut compressed) = (Compressor::default(), None::<Vec<u8>>);
    for (offset, length, replacement) in edits {
        compressed = compressed
            .or_else(|| compressor.compress(Codec::Fast, dictionary, &value).map(Vec::from));
        let start = offset % (value.len() + 1);
        let range = start..value.len().min(start + length);
        let change = ValueChange::between(start, &value[range.clone()], replacement);
        let change = ValueChange { is_recurring: offset % 2 == 0, ..change };
        value.splice(range, replacement.iter().copied());
        compressed = compressed
            .and_then(|old| compressor.edit(dictionary, &old, change, &value).map(Vec::from));
        if let Some(compressed) = &mut compressed {
            let (mut expansion, mut restored) = (Expansion::default(), vec![0xAA; value.len()]);
            while expansion.length() < value.len() {
                let start = expansion.length();
                expansion.extend_to(start + 1, dictionary, compressed, &mut restored).unwrap();
                for place in start..expansion.length() {
                    assert_eq!(restored[place], value[place]);
                    if let Some(at) = expansion.replaceable_at(place..place + 1) {
                        value[place] ^= 3;
                        compressed[at] = value[place];
                    }
                }
            }
            let mut restored = vec![0xAA; value.len()];
            compressor.decompress(Codec::Fast, dictionary, compressed, &mut restored).unwrap();
            assert!(restored == value, "an edit changed a value");
        }
    }
}

/// Decompressing must not panic, nor leave anything of the buffer's last value in this one.
pub fn check_garbage(dictionary: &Dictionary, garbage: &[u8], length: usize) {
    let mut compressor = Compressor::default();
    for codec in CODECS {
        let [one, other] = [0, 0xFF].map(|stale| {
            let mut value = vec![stale; length];
            compressor.decompress(codec, dictionary, garbage, &mut value).map(|()| value)
        });
        assert!(one == other, "{codec:?} showed stale bytes");
    }
}
