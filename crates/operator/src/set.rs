//! `stripewell set`.

use std::process::ExitCode;

use controller::AdminRequest;
use runtime::settings::values;
use status::format;

use crate::{TargetArgs, print_line};

#[derive(clap::Args)]
pub struct SetArgs {
    setting: SettingName,
    /// Such as 200MiB
    #[arg(value_parser = values::bytes)]
    value: u64,
    #[command(flatten)]
    target: TargetArgs,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum SettingName {
    /// The most that one node sends in a second for rebuilds, moves and scrubs
    RepairRate,
}

pub async fn run(
    SetArgs { setting: SettingName::RepairRate, value, target }: SetArgs,
) -> anyhow::Result<ExitCode> {
    target
        .controller_client()
        .await?
        .request(AdminRequest::SetRepairRate { bytes_per_s: value })
        .await?;
    print_line(format!(
        "Each node now sends up to {}/s for rebuilds, moves and scrubs.",
        format::bytes(value)
    ));
    Ok(ExitCode::SUCCESS)
}
