//! Counts what a request costs, and fails if a count has moved from its pin.
//!
//! No clock is read, so the counts are the same on any machine under any load. They cannot see
//! cache misses or the kernel: `cargo xtask measure` does. Journal 120 has the reasons.

mod callgrind;
mod crowd;
mod inventories;
mod nodes;
mod table;
mod workload;

use std::fs;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use clap::{Parser, ValueEnum};

use crate::table::Table;
use crate::workload::Dataset;

const PINS: &str = "tools/counts/pinned.txt";

/// Counts the instructions, allocations and packets of a request, and compares them with their pins.
#[derive(Parser)]
#[command(bin_name = "cargo xtask counts")]
struct Args {
    /// Pin the counts as they are now. Say in the commit's message why any has grown
    #[arg(long)]
    pin: bool,
    /// Count only this dataset's requests, and compare nothing
    #[arg(long, value_name = "DATASET", conflicts_with = "pin")]
    only: Option<Dataset>,
    /// Time this dataset's requests instead, with their cache misses but no kernel, and print the medians
    #[arg(long, value_name = "DATASET")]
    time: Option<Dataset>,
    /// How many keys or fields --time loads
    #[arg(long, default_value_t = 250_000)]
    keys: usize,
    /// Run one dataset's cases in this process, as callgrind is told to
    #[arg(long, hide = true)]
    run: Option<Dataset>,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    if let Some(dataset) = args.run {
        return Ok(serde_json::to_writer(std::io::stdout(), &workload::run(dataset)?)?);
    }
    if let Some(dataset) = args.time {
        return workload::time(dataset, args.keys);
    }
    if let Some(dataset) = args.only {
        println!("{}", Table { platform: platform()?, rows: callgrind::count(dataset)? });
        return Ok(());
    }
    let counted = count()?;
    println!("{counted}");
    let pinned = read_table(PINS);
    if args.pin {
        let changes = pinned.iter().flat_map(|pinned| counted.changes_from(pinned));
        changes.for_each(|change| println!("{change}"));
        return Ok(fs::write(PINS, counted.to_string())?);
    }
    let changes = counted.changes_from(&on_platform(pinned?, &counted.platform)?);
    ensure!(
        changes.is_empty(),
        "counts have moved from their pins:\n  {}\n\
         To see where instructions go, run `callgrind_annotate --inclusive=yes` on a file in {}.\n\
         If a count has fallen, or must grow, run `cargo xtask counts --pin` and say why in the commit.",
        changes.join("\n  "),
        callgrind::PROFILES
    );
    Ok(())
}

fn count() -> anyhow::Result<Table> {
    let start = |&dataset| std::thread::spawn(move || callgrind::count(dataset));
    let mut rows = Vec::new();
    for run in Dataset::value_variants().iter().map(start).collect::<Vec<_>>() {
        rows.extend(run.join().expect("counting does not panic")?);
    }
    Ok(Table { platform: platform()?, rows })
}

/// All that a count of instructions depends on, apart from the source.
fn platform() -> anyhow::Result<String> {
    #[cfg(target_arch = "x86_64")]
    let vectors = if is_x86_feature_detected!("avx2") { " with AVX2" } else { "" };
    #[cfg(not(target_arch = "x86_64"))]
    let vectors = "";
    let rust = output("rustc --version")?;
    let libc = output("getconf GNU_LIBC_VERSION").unwrap_or_else(|_| "not glibc".to_owned());
    let c = output("cc -dumpversion")?;
    Ok(format!("{rust}, cc {c}, {libc}, {}{vectors}", std::env::consts::ARCH))
}

/// The pins as they would be on `platform`. If they were made on another, this builds the commit
/// that made them, and has it count again here.
fn on_platform(pinned: Table, platform: &str) -> anyhow::Result<Table> {
    if pinned.platform == platform {
        return Ok(pinned);
    }
    let commit = output(&format!("git log -1 --format=%H -- {PINS}")).unwrap_or_default();
    if commit.is_empty() {
        eprintln!(
            "warning: instructions are not compared, since the pins are for {} and there is no \
             history to count again from",
            pinned.platform
        );
        return Ok(pinned);
    }
    eprintln!("The pins are for {}. Counting {commit} here instead.", pinned.platform);
    let checkout = format!("{}/{commit}", callgrind::PROFILES);
    output(&format!(
        "mkdir -p {checkout} && git archive {commit} | tar -xC {checkout} && cd {checkout} && \
         cargo run --quiet --release --locked --package stripewell-counts -- --pin"
    ))?;
    read_table(&format!("{checkout}/{PINS}"))
}

fn read_table(path: &str) -> anyhow::Result<Table> {
    let text = fs::read_to_string(path).map_err(anyhow::Error::from);
    text.and_then(|text| text.parse()).with_context(|| format!("cannot read {path}"))
}

/// What a line of shell prints. It must succeed.
fn output(line: &str) -> anyhow::Result<String> {
    let output = Command::new("sh").args(["-c", line]).stderr(Stdio::inherit()).output()?;
    ensure!(output.status.success(), "`{line}` failed ({})", output.status);
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}
