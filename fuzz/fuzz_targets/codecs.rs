//! Any bytes as a dictionary, as a value, and as what is to be decompressed.
#![no_main]

#[path = "../../crates/compression/tests/codecs/properties.rs"]
mod properties;

extern crate compression as stripewell_compression;

use compression::{Dictionary, MAX_DICTIONARY_BYTES};

libfuzzer_sys::fuzz_target!(|input: (u16, &[u8], &[u8])| {
    let (length, content, bytes) = input;
    let dictionary = Dictionary::new(&content[..content.len().min(MAX_DICTIONARY_BYTES)]);
    properties::check_round_trip(&dictionary, bytes);
    properties::check_garbage(&dictionary, bytes, length.into());
});
