//! Runs other programs, and shows the commands.

use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context, ensure};

/// Runs cargo with these words, which are split at spaces.
pub fn cargo(words: &str) -> anyhow::Result<()> {
    run(command("cargo").args(words.split(' ')))
}

/// Makes a command of a line, which is split at spaces.
pub fn command(line: &str) -> Command {
    let mut words = line.split(' ');
    let mut command = Command::new(words.next().unwrap_or_default());
    command.args(words);
    // Cargo has set these for this program. A build script that saw them change would be run again, and so `ring` and
    // all that uses it would be built anew after each plain `cargo build`.
    for (name, _) in std::env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
            command.env_remove(&name);
        }
    }
    command
}

/// Shows a command and runs it. It must succeed.
pub fn run(command: &mut Command) -> anyhow::Result<()> {
    let words = std::iter::once(command.get_program()).chain(command.get_args());
    let line = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
    eprintln!("\n$ {line}");
    let start = Instant::now();
    let status = command.status().with_context(|| format!("cannot run `{line}`"))?;
    ensure!(status.success(), "`{line}` failed ({status})");
    eprintln!("done in {:.0} s", start.elapsed().as_secs_f64());
    Ok(())
}

/// What a command prints, if it can be run and succeeds.
pub fn output(program: &str, words: &[&str]) -> Option<String> {
    let output = Command::new(program).args(words).stderr(Stdio::null()).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
