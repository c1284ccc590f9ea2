//! Builds the program of the last release from the git history, for the tests of the upgrade from it.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::shell::{command, output, run};

const RELEASE: &str = "0.4.0";
const COMMIT: &str = "b1045864118271e01788b24840f6f5ea4dec272d";
/// Where the tests look for the program.
const HOME: &str = "target/released";

/// Builds the program, unless it is there already or this copy of the sources lacks the commit.
pub fn build() -> anyhow::Result<()> {
    let home = std::path::absolute(HOME)?.join(RELEASE);
    let (program, excuse) = (home.join("stripewell"), home.join("not-in-history"));
    if program.is_file() {
        return Ok(());
    }
    // This removes what an interrupted build has left, and an excuse that no longer holds.
    if home.exists() {
        fs::remove_dir_all(&home)?;
    }
    fs::create_dir_all(&home)?;
    if output("git", &["cat-file", "-e", COMMIT]).is_none() {
        eprintln!("Release {RELEASE} is not in the git history, so its program is not tested.");
        return Ok(fs::write(excuse, "")?);
    }
    let sources = home.join("sources");
    extract_sources(&sources)?;
    let mut cargo = command("cargo");
    cargo.args(["build", "--locked", "--release", "--package", "stripewell"]);
    // The tests need only its behaviour, and these take half of the time of the build.
    cargo.env("CARGO_PROFILE_RELEASE_LTO", "off").env("CARGO_PROFILE_RELEASE_DEBUG", "false");
    run(cargo.args(["--target-dir", "target"]).current_dir(&sources))?;
    fs::rename(sources.join("target/release/stripewell"), program)?;
    Ok(fs::remove_dir_all(sources)?)
}

fn extract_sources(folder: &Path) -> anyhow::Result<()> {
    fs::create_dir(folder)?;
    let archive = folder.join("sources.tar");
    run(Command::new("git").args(["archive", "--output"]).arg(&archive).arg(COMMIT))?;
    run(Command::new("tar").arg("-xf").arg(&archive).current_dir(folder))
}
