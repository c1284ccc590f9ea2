//! Builds and runs `tools/promises`, which is written in Go.

use std::path::PathBuf;
use std::process::Command;

use crate::{clients, install, shell};

/// Plays episodes against the release build, unless `words` ask for something that needs no cluster.
pub fn run(words: &[String]) -> anyhow::Result<()> {
    let program = build_check()?;
    let is_offline = |word: &String| {
        ["list", "self-test", "judge", "h", "help"].contains(&word.trim_start_matches('-'))
    };
    if !words.iter().any(is_offline) {
        install::programs_named(&["etcd", "etcdctl", "ip", "nft", "pip", "npm"])?;
        clients::install_named(&["python", "node", "valkey"])?;
        build("tools/promises/stock/go-redis", "target/promises-go-redis")?;
        shell::cargo("build --locked --release --package stripewell")?;
    }
    shell::run(Command::new(program).args(words))
}

/// Tests the judge, and the settings for go-redis that it plays with. Episodes are left out, since they need root.
pub fn test() -> anyhow::Result<()> {
    let program = build_check()?;
    shell::run(Command::new("go").args(["test", "-C", "clients/go", "./connect"]))?;
    shell::run(Command::new(program).args(["-self-test", "-seed", "1"]))
}

fn build_check() -> anyhow::Result<PathBuf> {
    build("tools/promises", "target/promises")
}

fn build(module: &str, program: &str) -> anyhow::Result<PathBuf> {
    install::programs_named(&["go"])?;
    let program = std::path::absolute(program)?;
    let mut go = Command::new("go");
    shell::run(go.args(["build", "-C", module, "-buildvcs=false", "-o"]).arg(&program))?;
    Ok(program)
}
