//! Makes the profile-guided build that a release ships.
//!
//! The program is built with counters, a cluster of it is put through `training`, and it is built
//! again with the counts. They change only how the compiler lays out and inlines the code.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};

use crate::{printed, training};

const BUILD_DIR: &str = "target/profile-guided";

/// Builds the checkout in the current directory, and returns the program's path.
pub fn build() -> anyhow::Result<PathBuf> {
    let build_dir = std::path::absolute(BUILD_DIR)?;
    let (counts_dir, profile) = (build_dir.join("counts"), build_dir.join("merged.profdata"));
    let host = printed(Command::new("rustc").args(["--print", "host-tuple"]))?;

    let generate = format!("-Cprofile-generate={}", counts_dir.display());
    let instrumented = compile(&host, &build_dir, &generate)?;
    if counts_dir.exists() {
        fs::remove_dir_all(&counts_dir)?;
    }
    training::train(&instrumented).context("the training failed")?;

    // Only the toolchain's own `llvm-profdata` is sure to read this compiler's counts.
    let libraries = printed(Command::new("rustc").args(["--print", "target-libdir"]))?;
    let mut merge = Command::new(Path::new(&libraries).with_file_name("bin/llvm-profdata"));
    printed(merge.args(["merge", "--output"]).args([&profile, &counts_dir]))?;

    compile(&host, &build_dir, &format!("-Cprofile-use={}", profile.display()))
}

/// Naming the target keeps `flag` from build scripts and macros, whose counts would be mixed in.
fn compile(host: &str, build_dir: &Path, flag: &str) -> anyhow::Result<PathBuf> {
    let mut cargo = Command::new("cargo");
    cargo.args(["build", "--release", "--locked", "--package", "stripewell", "--target", host]);
    let given = std::env::var("RUSTFLAGS").unwrap_or_default();
    let flags: Vec<_> = given.split_whitespace().chain([flag]).collect();
    cargo.env("CARGO_ENCODED_RUSTFLAGS", flags.join("\x1f")).env("PROFILE_GUIDED_BUILD", "1");
    ensure!(cargo.arg("--target-dir").arg(build_dir).status()?.success(), "{cargo:?} failed");
    Ok(build_dir.join(host).join("release/stripewell"))
}
