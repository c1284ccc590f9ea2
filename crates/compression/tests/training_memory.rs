//! The trainer's memory. This is a program of its own, so that no other test adds to the peak.
#![cfg(target_os = "linux")]

use records::RecordShape;
use stripewell_compression::{MAX_DICTIONARY_BYTES, Samples, train};

fn status_kib(name: &str) -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|it| it.strip_prefix(name)).unwrap();
    line.trim().trim_end_matches(" kB").parse().unwrap()
}

#[test]
fn training_takes_a_small_part_of_what_a_node_may_take_beside_its_lanes() {
    let mut samples = Samples::default();
    for (shape, seed) in RecordShape::ALL.iter().cycle().zip(0..) {
        if samples.bytes() >= 24 * MAX_DICTIONARY_BYTES {
            break;
        }
        samples.push(&shape.generate(0, seed));
    }
    let before_kib = status_kib("VmRSS:");
    assert!(train(&samples, MAX_DICTIONARY_BYTES).is_some());
    let taken_kib = status_kib("VmHWM:") - before_kib;
    assert!(taken_kib < 5 << 10, "training took {taken_kib} KiB");
}
