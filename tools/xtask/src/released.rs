//! Builds the programs of earlier releases from the git history, for the tests of the upgrades from them.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::shell::{output, run};

/// Each release, and its commit.
const RELEASES: [(&str, &str); 2] = [
    ("0.1.0", "d1a272ec36245508235bbcac3ec1ec30bec68af3"),
    ("0.2.0", "7abd5243388307697f12bb1aca42187e9000c8d1"),
];
/// Where the tests look for the programs.
const HOME: &str = "target/released";

pub fn build() -> anyhow::Result<()> {
    RELEASES.into_iter().try_for_each(|(release, commit)| build_release(release, commit))
}

/// Builds one program, unless it is there already or this copy of the sources lacks the commit.
fn build_release(release: &str, commit: &str) -> anyhow::Result<()> {
    let home = std::path::absolute(HOME)?.join(release);
    let (program, excuse) = (home.join("stripewell"), home.join("not-in-history"));
    if program.is_file() {
        return Ok(());
    }
    // This removes what an interrupted build has left, and an excuse that no longer holds.
    if home.exists() {
        fs::remove_dir_all(&home)?;
    }
    fs::create_dir_all(&home)?;
    if output("git", &["cat-file", "-e", commit]).is_none() {
        eprintln!("Release {release} is not in the git history, so its program is not tested.");
        return Ok(fs::write(excuse, "")?);
    }
    let sources = home.join("sources");
    extract_sources(commit, &sources)?;
    let mut cargo = Command::new("cargo");
    cargo.args(["build", "--locked", "--release", "--package", "stripewell"]);
    run(cargo.args(["--target-dir", "target"]).current_dir(&sources))?;
    fs::rename(sources.join("target/release/stripewell"), program)?;
    Ok(fs::remove_dir_all(sources)?)
}

fn extract_sources(commit: &str, folder: &Path) -> anyhow::Result<()> {
    fs::create_dir(folder)?;
    let archive = folder.join("sources.tar");
    run(Command::new("git").args(["archive", "--output"]).arg(&archive).arg(commit))?;
    run(Command::new("tar").arg("-xf").arg(&archive).current_dir(folder))
}
