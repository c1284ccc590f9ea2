//! Installs what the checks need. No test is ever skipped for want of a program.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};

use crate::shell::{output, run};

/// Each program that a test runs, and the Debian package that has it.
const PROGRAMS: &[(&str, &str)] = &[
    ("redis-server", "redis-server"),
    ("setpriv", "util-linux"),
    ("ip", "iproute2"),
    ("redis-cli", "redis-tools"),
    ("etcd", "etcd-server"),
    ("etcdctl", "etcd-client"),
    ("promtool", "prometheus"),
    ("chromium", "chromium"),
    ("valgrind", "valgrind"),
    ("pip", "python3-pip"),
    ("go", "golang-go"),
    ("npm", "npm"),
    ("javac", "default-jdk-headless"),
    ("mvn", "maven"),
    ("fakeroot", "fakeroot"),
    ("openssl", "openssl"),
    ("systemd-analyze", "systemd"),
];

/// The same for the programs that only other tasks run.
const OPTIONAL_PROGRAMS: &[(&str, &str)] = &[("nft", "nftables")];

/// Each cargo command that the checks run, and the rustup component that has it.
const COMPONENTS: &[(&str, &str)] = &[("fmt", "rustfmt"), ("clippy", "clippy")];

/// Installs the programs that are missing.
pub fn programs() -> anyhow::Result<()> {
    programs_named(&PROGRAMS.iter().map(|&(program, _)| program).collect::<Vec<_>>())
}

/// Installs those of these programs that are missing.
pub fn programs_named(names: &[&str]) -> anyhow::Result<()> {
    let packages = missing_packages(names);
    if packages.is_empty() {
        return Ok(());
    }
    let advice = || format!("install these, then try again: {}", packages.join(" "));
    // One unreachable source fails the update, though the others may have all that is needed.
    if let Err(error) = run(apt_get().arg("update")) {
        eprintln!("warning: {error:#}");
    }
    run(apt_get().args(["install", "--no-install-recommends"]).args(&packages))
        .with_context(advice)?;
    ensure!(missing_packages(names).is_empty(), advice());
    Ok(())
}

/// Installs the parts of the toolchain that are missing.
pub fn components() -> anyhow::Result<()> {
    for (command, component) in COMPONENTS {
        if output("cargo", &[command, "--version"]).is_none() {
            run(Command::new("rustup").args(["component", "add", component]))?;
        }
    }
    Ok(())
}

/// Installs the toolchain's `llvm-profdata`, if it is missing.
pub fn llvm_tools() -> anyhow::Result<()> {
    let libraries = output("rustc", &["--print", "target-libdir"]).context("cannot run rustc")?;
    if Path::new(&libraries).with_file_name("bin/llvm-profdata").is_file() {
        return Ok(());
    }
    run(Command::new("rustup").args(["component", "add", "llvm-tools"]))
}

fn missing_packages(names: &[&str]) -> Vec<&'static str> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let has = |program| std::env::split_paths(&path).any(|folder| folder.join(program).is_file());
    let known = PROGRAMS.iter().chain(OPTIONAL_PROGRAMS);
    let missing = known.filter(|(program, _)| names.contains(program) && !has(program));
    missing.map(|&(_, package)| package).collect()
}

fn apt_get() -> Command {
    let is_root = output("id", &["-u"]).is_some_and(|user| user == "0");
    let mut command = Command::new(if is_root { "env" } else { "sudo" });
    command.args(["DEBIAN_FRONTEND=noninteractive", "apt-get", "--yes", "--quiet"]);
    command
}
