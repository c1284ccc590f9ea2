//! `stripewell set`.

use std::process::ExitCode;

use controller::Order;
use runtime::settings::values;
use status::words;

use crate::{Target, print_line};

#[derive(clap::Args)]
pub struct Args {
    setting: Setting,
    /// Such as 200MiB
    #[arg(value_parser = values::bytes)]
    value: u64,
    #[command(flatten)]
    target: Target,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Setting {
    /// The most that one node sends in a second for rebuilds, moves and scrubs
    RepairRate,
}

pub async fn run(
    Args { setting: Setting::RepairRate, value, target }: Args,
) -> anyhow::Result<ExitCode> {
    target.controller_client().await?.request(Order::SetRepairRate { bytes_per_s: value }).await?;
    print_line(format!(
        "Each node now sends up to {}/s for rebuilds, moves and scrubs.",
        words::bytes(value)
    ));
    Ok(ExitCode::SUCCESS)
}
