//! Names the commit that the program is built from, as in `0.1.0+75b45f2c0a1e`.
//!
//! Only this package, which nothing depends on, is told. So a new commit rebuilds no library.

use std::path::Path;
use std::process::Command;

/// `git archive` puts the commit here, so that a tarball knows it too.
const ARCHIVED_COMMIT: &str = "$Format:%H$";
/// What the program is built from, as seen from this package.
const SOURCES: [&str; 3] = ["..", "../../Cargo.toml", "../../Cargo.lock"];
const COMMIT_DIGITS: usize = 12;

fn main() {
    watch("build.rs");
    let commit = match ARCHIVED_COMMIT.starts_with('$') {
        true => checked_out_commit().unwrap_or("unknown".to_owned()),
        false => ARCHIVED_COMMIT[..COMMIT_DIGITS].to_owned(),
    };
    println!("cargo::rustc-env=BUILT_FROM={commit}");
}

fn checked_out_commit() -> Option<String> {
    // A copy of the sources may lie inside some other repository.
    git(&["ls-files", "--error-unmatch", "build.rs"])?;
    let branch = git(&["rev-parse", "--symbolic-full-name", "HEAD"])?;
    for name in ["HEAD", "logs/HEAD", &branch] {
        watch(&git(&["rev-parse", "--git-path", name])?);
    }
    SOURCES.into_iter().for_each(watch);
    let changes =
        git(&[&["status", "--porcelain", "--untracked-files=no"], &SOURCES[..]].concat())?;
    let mark = if changes.is_empty() { "" } else { ".modified" };
    Some(format!("{}{mark}", git(&["rev-parse", "HEAD"])?.get(..COMMIT_DIGITS)?))
}

/// Cargo would take a path that does not exist to have changed at every build.
fn watch(path: &str) {
    if Path::new(path).exists() {
        println!("cargo::rerun-if-changed={path}");
    }
}

fn git(words: &[&str]) -> Option<String> {
    let output = Command::new("git").arg("--no-optional-locks").args(words).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
