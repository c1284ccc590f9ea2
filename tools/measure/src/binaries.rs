//! Builds the programs to be measured.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};

/// This checkout's release build.
pub fn current() -> anyhow::Result<PathBuf> {
    build(Path::new("."), &target(), "stripewell")
}

/// This checkout's phantom nodes.
pub fn phantoms() -> anyhow::Result<PathBuf> {
    build(Path::new("."), &target(), "phantoms")
}

/// This checkout's profile-guided build.
pub fn profile_guided() -> anyhow::Result<PathBuf> {
    run(Command::new("cargo").args(["xtask", "release"]))?;
    Ok(fs::canonicalize("target/dist/stripewell")?)
}

/// The program at this path if it is a file. Otherwise builds that commit under `target/`.
pub fn earlier(commit_or_file: &str) -> anyhow::Result<PathBuf> {
    if Path::new(commit_or_file).is_file() {
        return Ok(fs::canonicalize(commit_or_file)?);
    }
    let commit = format!("{commit_or_file}^{{commit}}");
    let hash = printed("git", &["rev-parse", "--verify", "--short=12", &commit])
        .with_context(|| format!("--baseline {commit_or_file} is neither a file nor a commit"))?;
    let tree = target().join("baseline").join(&hash);
    let archive = tree.with_extension("tar");
    fs::create_dir_all(&tree)?;
    run(Command::new("git").args(["archive", &hash, "--output"]).arg(&archive))?;
    run(Command::new("tar").arg("-xf").arg(&archive).arg("-C").arg(&tree))?;
    build(&tree, &tree.join("target"), "stripewell")
}

/// Whether this `stripewell` has state directories, which earlier ones lack.
pub fn has_state_dirs(stripewell: &Path) -> bool {
    printed(stripewell, &["up", "--help"]).is_some_and(|help| help.contains("--state-dir"))
}

/// What a command prints, if it can be run and succeeds.
pub fn printed(program: impl AsRef<OsStr>, words: &[&str]) -> Option<String> {
    let output = Command::new(program).args(words).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

pub fn target() -> PathBuf {
    std::env::var_os("CARGO_TARGET_DIR").map_or("target".into(), PathBuf::from)
}

fn build(tree: &Path, target: &Path, program: &str) -> anyhow::Result<PathBuf> {
    let target = std::path::absolute(target)?;
    let package = if program == "stripewell" { program } else { &format!("stripewell-{program}") };
    let words = ["build", "--release", "--package", package, "--target-dir"];
    run(Command::new("cargo").args(words).arg(&target).current_dir(tree))?;
    Ok(target.join("release").join(program))
}

pub fn run(command: &mut Command) -> anyhow::Result<()> {
    let status = command.status().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(status.success(), "{command:?} failed");
    Ok(())
}
