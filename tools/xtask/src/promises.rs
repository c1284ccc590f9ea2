//! Builds and runs `tools/promises`, which is written in Go.

use std::path::PathBuf;
use std::process::Command;

use crate::{install, shell};

/// Plays episodes against the release build, unless `words` ask for something that needs no cluster.
pub fn run(words: &[String]) -> anyhow::Result<()> {
    let program = build()?;
    let is_offline = |word: &String| {
        ["list", "self-test", "judge", "h", "help"].contains(&word.trim_start_matches('-'))
    };
    if !words.iter().any(is_offline) {
        install::programs_named(&["etcd", "etcdctl", "ip", "nft"])?;
        shell::cargo("build --locked --release --package stripewell")?;
    }
    shell::run(Command::new(program).args(words))
}

/// Tests the judge. Episodes are left out, since they need root.
pub fn test() -> anyhow::Result<()> {
    let program = build()?;
    shell::run(Command::new(program).args(["-self-test", "-seed", "1"]))
}

fn build() -> anyhow::Result<PathBuf> {
    install::programs_named(&["go"])?;
    let program = std::path::absolute("target/promises")?;
    shell::run(go("build").arg("-o").arg(&program))?;
    Ok(program)
}

fn go(verb: &str) -> Command {
    let mut command = Command::new("go");
    command.args([verb, "-C", "tools/promises", "-buildvcs=false"]);
    command
}
