//! Runs a dataset's cases under callgrind, which counts their instructions exactly.
//!
//! Valgrind shows a program the same processor on every x86-64 machine that has AVX2, so the same
//! kernels are chosen on all of them.

use std::fs;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use clap::ValueEnum;

use crate::nodes::PARITIES;
use crate::table::Row;
use crate::workload::{Case, Dataset, REQUESTS};

/// Where each case's profile is left, for `callgrind_annotate`.
pub const PROFILES: &str = "target/counts";

pub fn count(dataset: Dataset) -> anyhow::Result<Vec<Row>> {
    let name = dataset.to_possible_value().expect("no dataset is hidden").get_name().to_owned();
    let dumps = format!("{PROFILES}/{name}");
    fs::create_dir_all(PROFILES)?;
    let output = Command::new("valgrind")
        .args(["--quiet", "--tool=callgrind", "--compress-strings=no", "--collect-atstart=no"])
        .args(["--toggle-collect=*::at_owner", "--toggle-collect=*::at_parity"])
        .args(["--dump-after=*::end_of_case", &format!("--callgrind-out-file={dumps}")])
        .arg(std::env::current_exe()?)
        .args(["--run", &name])
        .stderr(Stdio::inherit())
        .output()
        .context("cannot run valgrind")?;
    ensure!(output.status.success(), "the {name} failed under valgrind ({})", output.status);
    fs::remove_file(&dumps)?;

    let cases: Vec<Case> = serde_json::from_slice(&output.stdout)?;
    let row = |(Case { name, tally }, number): (Case, u32)| {
        let path = format!("{PROFILES}/{}", name.replace(',', "").replace(' ', "-"));
        fs::rename(format!("{dumps}.{number}"), &path)?;
        let profile = fs::read_to_string(path)?;
        let at_owner = instructions_within(&profile, "::at_owner");
        ensure!(at_owner > 0, "callgrind counted nothing in {name}");
        let at_parity = instructions_within(&profile, "::at_parity") / PARITIES.len() as u64;
        let totals = [at_owner, at_parity, tally.allocations, tally.packets, tally.peer_bytes];
        Ok(Row { name, counts: totals.map(|total| total as f64 / REQUESTS as f64) })
    };
    cases.into_iter().zip(1..).map(row).collect()
}

/// The cost of a function and of all that it calls. In a profile, each line under `fn=NAME` that
/// has no `=` is a position and a cost, of either the function's own code or a whole call.
fn instructions_within(profile: &str, function: &str) -> u64 {
    let sections = profile.split("\nfn=").filter_map(|section| section.split_once('\n'));
    let lines = sections.filter(|(name, _)| name.ends_with(function)).flat_map(|it| it.1.lines());
    let costs = lines.filter(|line| !line.contains(['=', ':']));
    costs.filter_map(|line| line.split_once(' ')?.1.parse::<u64>().ok()).sum()
}
