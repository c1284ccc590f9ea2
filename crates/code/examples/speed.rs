//! How long `mul_add` takes on bytes that are in the cache.
//!
//! `cargo run --release -p stripewell-code --example speed`
#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::hint::black_box;
use std::time::Instant;

const ROUNDS: usize = 200_000;

fn main() {
    println!("{:>8}{:>10}{:>14}", "bytes", "XOR ns", "multiply ns");
    for length in [4, 16, 100, 1024, 65_536] {
        println!("{length:8}{:10.1}{:14.1}", nanoseconds(1, length), nanoseconds(0xb7, length));
    }
}

fn nanoseconds(factor: u8, length: usize) -> f64 {
    let (mut target, source) = (vec![1; 8192 + length], vec![2; length]);
    let start = Instant::now();
    for round in 0..ROUNDS {
        // Vary the offset, as real extents do. At one offset, each round would wait for the last.
        let target = &mut target[round * 197 % 8192..][..length];
        stripewell_code::mul_add(black_box(target), black_box(factor), black_box(&source));
    }
    start.elapsed().as_nanos() as f64 / ROUNDS as f64
}
