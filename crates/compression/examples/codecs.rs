//! The ratio and speed of each codec, on generated records and on files with one record a line.
//!
//! ```sh
//! cargo run --release -p stripewell-compression --example codecs -- [FILE]...
//! ```
#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::time::Instant;

use records::RecordShape;
use stripewell_compression::{Codec, Compressor, Dictionary, Samples, train};

const SAMPLE_BYTES: usize = 1 << 20;

fn main() -> std::io::Result<()> {
    println!(
        "records, mean bytes, dictionary KiB, ms to train; for each codec: ratio, µs to compress, to decompress"
    );
    let generate = |shapes: &[RecordShape]| -> Vec<_> {
        (0..20_000).map(|seed| shapes[seed % shapes.len()].generate(0, seed as u64)).collect()
    };
    for shape in RecordShape::ALL {
        report(&format!("{shape:?}"), &generate(&[shape]));
    }
    report("JSON", &generate(&RecordShape::JSON));
    report("all shapes", &generate(&RecordShape::ALL));
    for path in std::env::args().skip(1) {
        let text = std::fs::read_to_string(&path)?;
        report(&path, &text.lines().map(Vec::from).collect::<Vec<_>>());
    }
    Ok(())
}

/// Trains on at most half of the records, and measures on the others.
fn report(name: &str, records: &[Vec<u8>]) {
    let (seen, unseen) = records.split_at(records.len() / 2);
    let mut samples = Samples::default();
    for record in seen {
        if samples.bytes() < SAMPLE_BYTES {
            samples.push(record);
        }
    }
    let mean_bytes = unseen.iter().map(Vec::len).sum::<usize>() / unseen.len();
    for kib in [4, 16, 52] {
        let began = Instant::now();
        let Some(dictionary) = train(&samples, kib << 10) else { continue };
        print!("{name:<16} {mean_bytes:>5} {kib:>3} {:>4}", began.elapsed().as_millis());
        for codec in [Codec::Fast, Codec::Tight] {
            let [ratio, compress_us, decompress_us] = measure(codec, &dictionary, unseen);
            print!("   {codec:?} {ratio:>5.2} {compress_us:>5.2} {decompress_us:>5.2}");
        }
        println!();
    }
}

/// The ratio, and the time that a record takes each way.
fn measure(codec: Codec, dictionary: &Dictionary, records: &[Vec<u8>]) -> [f64; 3] {
    let mut compressor = Compressor::default();
    let compress = |record: &Vec<u8>| compressor.compress(codec, dictionary, record).map(Vec::from);
    let compressed: Vec<_> = records.iter().map(compress).collect();
    let pairs = || records.iter().zip(&compressed);
    let stored_bytes: usize =
        pairs().map(|(raw, stored)| stored.as_ref().unwrap_or(raw).len()).sum();
    let mut value = vec![0; records.iter().map(Vec::len).max().unwrap_or(0)];

    [
        records.iter().map(Vec::len).sum::<usize>() as f64 / stored_bytes as f64,
        time_us(pairs(), |(raw, _)| _ = compressor.compress(codec, dictionary, raw)),
        time_us(pairs(), |(raw, stored)| {
            if let Some(stored) = stored {
                compressor.decompress(codec, dictionary, stored, &mut value[..raw.len()]).unwrap();
            }
        }),
    ]
}

/// The time for each item, in the quickest of five passes.
fn time_us<T>(items: impl ExactSizeIterator<Item = T> + Clone, mut work: impl FnMut(T)) -> f64 {
    let times = (0..5).map(|_| {
        let began = Instant::now();
        items.clone().for_each(&mut work);
        began.elapsed().as_secs_f64() * 1e6 / items.len() as f64
    });
    times.fold(f64::MAX, f64::min)
}
