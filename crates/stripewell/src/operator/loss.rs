//! `stripewell accept-loss`.

use std::process::ExitCode;

use anyhow::bail;
use cluster::{Order, Reply, SlotRange};

use super::switchboard::unexpected;
use super::{Target, say};
use crate::words;

#[derive(clap::Args)]
pub struct Args {
    /// Do it. Without this, it only tells what would be given up
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut switchboard = args.target.switchboard().await?;
    let status = switchboard.status().await?;
    if status.lost_slots.is_empty() {
        say(format!("No slot is lost, so nothing was changed. {}", status.summary));
        return Ok(ExitCode::SUCCESS);
    }
    if !args.yes {
        say(format!("This would give up, for good, every key in {}", describe(&status.lost_slots)));
        let away = status.nodes.iter().filter(|node| !node.living && node.lanes() > 0);
        let away: Vec<_> = away.map(|node| &*node.address).collect();
        if !away.is_empty() {
            say(format!(
                "\nIf these nodes are only paused or cut off, their keys return with them:\n  {}\n",
                away.join(", ")
            ));
        }
        bail!("nothing was changed: to accept the loss, run it again with --yes");
    }
    match switchboard.order(Order::AcceptLoss).await? {
        Reply::LossAccepted(slots) => say(format!("Reopened, empty, {}", describe(&slots))),
        other => return Err(unexpected(&other)),
    }
    Ok(ExitCode::SUCCESS)
}

fn describe(slots: &[SlotRange]) -> String {
    let total = slots.iter().map(SlotRange::count).sum();
    format!("{}:\n  {}", words::count(total, "slot"), words::slots(slots, usize::MAX))
}
