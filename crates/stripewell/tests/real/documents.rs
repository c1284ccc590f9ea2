//! The documents that quote the program: the README's commands are typed, and the flags are current.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use testkit::documents::{self, shell_blocks};
use testkit::program::CapturedRun;
use testkit::{OperatorCli, ReservedPort, TEST_TIMEOUT, up, wait_for};

use crate::program::BINARY;

#[test]
fn the_reference_of_flags_is_current() -> Result<()> {
    let dir = TempDir::new()?;
    ensure!(Command::new(BINARY).arg("manual").arg(dir.path()).status()?.success());
    documents::expect_reference("flags.md", &fs::read_to_string(dir.path().join("flags.md"))?)
}

/// The commands are typed as they stand, but on other ports and with a fiftieth of the keys, so that
/// this can run beside other tests. The program is the one that the tests were built with.
#[test]
fn the_readmes_commands_work_when_typed_in_order() -> Result<()> {
    let [start, demo, test] = &shell_blocks(&documents::read("README.md")?)[..] else {
        anyhow::bail!("the README has gained or lost a block of commands: type it here");
    };
    assert_eq!(test, "cargo xtask test\n", "this is what .ci/run begins with");

    let (ports, dir) = (ReservedPort::reserve_run(8)?, TempDir::new()?);
    let terminal = |commands: &str| {
        let mut commands = commands
            .replace("--keys 2000000", "--keys 40000")
            .replace("cargo run --release --", &format!("exec {BINARY}"))
            .replace("target/release/stripewell", BINARY)
            .replace(" bench ", &format!(" bench --at {} ", ports[0]));
        for (usual, port) in (7000..).zip(&ports) {
            commands = commands.replace(&format!(" {usual}"), &format!(" {}", port.number()));
        }
        let mut shell = Command::new("sh");
        shell.args(["-ec", &commands]).env("STRIPEWELL_DIR", dir.path());
        shell.env("STRIPEWELL_PORT", ports[0].number().to_string());
        shell.env("STRIPEWELL_AT", ports[0].to_string());
        CapturedRun::start(shell)
    };

    let mut first = terminal(start)?;
    up::wait_until_protected(&mut first.process, TEST_TIMEOUT)?;
    let mut second = terminal(demo)?;
    let (status, printed) = (second.finish()?, second.process.log());
    // `redis-cli` exits with 0 even when it prints an error.
    let has_line = |wanted| printed.lines().any(|line| line == wanted);
    ensure!(status.success() && has_line("OK") && has_line("ada"), "{status}:\n{printed}");

    let operator = OperatorCli { binary: BINARY.into(), env: Vec::new() };
    wait_for("the survivors to be protected", TEST_TIMEOUT, || {
        let status: testkit::StatusJson =
            serde_json::from_value(operator.status(&ports[0].to_string())?)?;
        let mut lanes = status.stripes.iter().flat_map(|stripe| stripe.places.iter().flatten());
        let is_killed = |address: &str| ports[6..].iter().any(|it| it.to_string() == address);
        let is_repaired = status.health == "protected" && !lanes.any(|it| is_killed(&it.address));
        is_repaired.then_some(()).context(status.summary)
    })
}
