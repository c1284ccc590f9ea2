//! Works out the chance that failures take more than m lanes of some stripe. It prints the table of docs/sizing.md.

mod exposure;
mod fleet;

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::ensure;
use clap::Parser;
use cluster::ErasureCode;

use crate::exposure::Exposure;
use crate::fleet::Fleet;

/// The chance of losing keys, from the map that a controller would make for each cluster.
#[derive(Parser)]
#[command(bin_name = "cargo xtask odds")]
struct Args {
    /// The sizes of the clusters
    #[arg(long, value_name = "N,...", value_delimiter = ',', default_value = "24,96,240,1000")]
    servers: Vec<usize>,
    /// The codes
    #[arg(long, value_name = "K+M,...", value_delimiter = ',', default_value = "4+2,6+2,10+2,8+3")]
    code: Vec<ErasureCode>,
    /// The nodes on each server
    #[arg(long, value_name = "N", default_value = "4")]
    nodes: NonZeroUsize,
    /// The racks over which the servers are dealt [default: one for 20 servers, and at least 12]
    #[arg(long, value_name = "N")]
    racks: Option<NonZeroUsize>,
    /// How often a server loses its memory with no warning
    #[arg(long, value_name = "N", default_value_t = 1.0)]
    failures_per_year: f64,
    /// How long it takes until a failed server's lanes are rebuilt
    #[arg(long, value_name = "TIME", default_value = "10min", value_parser = humantime::parse_duration)]
    rebuild_time: Duration,
    /// The numbers of servers that fail at once, chosen at random
    #[arg(long, value_name = "N,...", value_delimiter = ',', default_value = "3,5,10,50")]
    bursts: Vec<usize>,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    ensure!(args.failures_per_year >= 0.0, "--failures-per-year must not be negative");
    let bursts = String::from_iter(args.bursts.iter().map(|count| format!("{count} at once|")));
    println!(
        "|servers|code|one by one, in a year|{bursts}two racks|three racks|stripes in one loss|"
    );
    println!("{}|", "|---".repeat(args.bursts.len() + 6));
    for &hosts in &args.servers {
        for &code in &args.code {
            let racks = args.racks.map_or((hosts / 20).max(12), NonZeroUsize::get).min(hosts);
            let fleet = Fleet { hosts, racks, nodes_per_host: args.nodes.get() };
            let exposure = Exposure::of(&fleet.first_map(code)?, fleet);
            println!("|{hosts}|{code}|{}|", row(&exposure, &args).join("|"));
        }
    }
    Ok(())
}

fn row(exposure: &Exposure, args: &Args) -> Vec<String> {
    let yearly = exposure.yearly_chance(args.failures_per_year, args.rebuild_time);
    let bursts = args.bursts.iter().map(|&count| exposure.chance_in_burst(count));
    let racks = [2, 3].map(|count| exposure.chance_with_racks(count));
    let chances = bursts.chain(racks).chain([Some(exposure.share_of_broken_stripes())]);
    let percentages = chances.map(|chance| chance.map(percentage).unwrap_or_default());
    [format!("{yearly:.0e}")].into_iter().chain(percentages).collect()
}

/// Two significant digits, or one for a small chance.
fn percentage(chance: f64) -> String {
    let percent = 100.0 * chance;
    let decimals = match percent {
        0.0 => return "0".to_owned(),
        9.95.. => 0,
        0.1.. => 1,
        _ => -percent.log10().floor() as usize,
    };
    format!("{percent:.decimals$}%")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_cannot_happen_is_shown_as_zero() {
        let shown = [0.0, 3.2e-7, 0.0004, 0.0234, 0.256, 1.0].map(percentage);
        assert_eq!(shown, ["0", "0.00003%", "0.04%", "2.3%", "26%", "100%"]);
    }
}
