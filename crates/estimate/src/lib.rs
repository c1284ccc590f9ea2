//! `stripewell estimate`: samples a running Redis, Valkey or Stripewell, and tells what its data would
//! take here. Journal 070 compares its answers with really loading the data.
//!
//! `survey` reads random keys of each master over a `connection`. `footprint` stores them in a real
//! keyspace, `sizing` scales that to a cluster, and `report` puts it into words.

mod connection;
mod footprint;
mod report;
mod sizing;
mod survey;

use std::io::{self, Write};

use runtime::settings::values;

/// What to sample, and what to size for.
#[derive(clap::Args)]
pub struct EstimateArgs {
    /// The server, or any node of its cluster
    #[arg(long, value_name = "HOST:PORT", value_parser = values::address)]
    at: String,
    /// How many keys to read, of all servers together
    #[arg(long, value_name = "KEYS", default_value_t = 10_000, value_parser = values::count)]
    samples: usize,
    /// How many keys to read in a second, at most. Each 10 KB of a value counts as one more
    #[arg(long, value_name = "KEYS", default_value_t = 2_000, value_parser = values::count)]
    rate: usize,
    /// The memory of one of the servers that Stripewell would run on
    #[arg(long, value_name = "SIZE", default_value = "64GiB", value_parser = values::memory)]
    server_memory: u64,
    /// Print the figures as JSON
    #[arg(long)]
    json: bool,
    /// The user whose password is given
    #[arg(long, value_name = "NAME", default_value = "default", help_heading = "Security")]
    user: String,
    #[command(flatten)]
    auth: auth::CallerArgs,
}

/// Samples the servers, and prints the estimate.
pub fn run(args: EstimateArgs) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let survey = runtime.block_on(survey::survey(&args));
    // A DNS look-up that timed out may still be running.
    runtime.shutdown_background();
    let estimate = report::Estimate::new(&survey?, args.server_memory);
    let text =
        if args.json { serde_json::to_string_pretty(&estimate)? } else { estimate.to_string() };
    // A closed pipe is no error, as when the output goes to `head`.
    let _ = writeln!(io::stdout(), "{text}");
    Ok(())
}
