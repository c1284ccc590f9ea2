//! Builds for 64-bit ARM on another machine, and runs the result under emulation.
//!
//! Emulation shows that the kernels compute the same bytes, and that the formats are the same. It shows nothing of
//! speed, nor of ARM's weaker ordering of memory.

use std::process::Command;

use crate::{install, shell};

const TARGET: &str = "aarch64-unknown-linux-gnu";

/// The tests of coding and of formats, as arguments of `cargo test`.
const TESTS: [&str; 4] = [
    "-p stripewell-code -p stripewell-compression -p stripewell-rdb -p stripewell-wire -p stripewell-golden",
    "-p stripewell-stripe --lib",
    "-p stripewell-keyspace --test golden*",
    "-p stripewell-backup --lib golden_",
];

/// Cargo with these words, told how to link and run programs for ARM.
fn cargo(words: &str) -> Command {
    let mut cargo = shell::command(&format!("cargo {words}"));
    cargo.env("CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER", "aarch64-linux-gnu-gcc");
    cargo.env(
        "CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER",
        "qemu-aarch64 -L /usr/aarch64-linux-gnu",
    );
    cargo
}

/// Runs those tests, and then builds and packs the program.
pub fn release() -> anyhow::Result<()> {
    install::programs_named(&["aarch64-linux-gnu-g++", "qemu-aarch64"])?;
    shell::run(Command::new("rustup").args(["target", "add", TARGET]))?;
    for tests in TESTS {
        shell::run(&mut cargo(&format!("test --locked --target {TARGET} {tests}")))?;
    }
    shell::run(&mut cargo(&format!(
        "build --release --locked --target {TARGET} --package stripewell"
    )))?;
    shell::cargo(&format!(
        "run --quiet --package stripewell-release -- --arm64 target/{TARGET}/release/stripewell"
    ))
}
