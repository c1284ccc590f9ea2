//! `stripewell accept-loss`.

use std::collections::BTreeSet;
use std::process::ExitCode;

use anyhow::{bail, ensure};
use cluster::{MemberState, SlotRange};
use controller::{AdminReply, AdminRequest};
use status::{ClusterStatus, StripeStatus, format};

use crate::controller_client::unexpected;
use crate::{TargetArgs, print_line};

#[derive(clap::Args)]
pub struct AcceptLossArgs {
    /// Make the change. Without this flag, only list what would be given up
    #[arg(long)]
    yes: bool,
    /// Confirm that the silent nodes are switched off, and will not wake up
    #[arg(long, requires = "yes")]
    silent_nodes_are_stopped: bool,
    #[command(flatten)]
    target: TargetArgs,
}

pub async fn run(args: AcceptLossArgs) -> anyhow::Result<ExitCode> {
    let mut client = args.target.controller_client().await?;
    let status = client.status().await?;
    let at_stake = status.slots_at_stake();
    if at_stake.is_empty() {
        print_line(format!("No slot is lost, so nothing was changed. {}", status.summary));
        return Ok(ExitCode::SUCCESS);
    }
    if !args.yes {
        print_line(format!("This would give up, for good, every key in {}", describe(&at_stake)));
        if !status.doubtful_slots.is_empty() {
            print_line(
                "\nSome may still be served, by nodes that only this controller does not hear.",
            );
        }
        let away = status.nodes.iter().filter(|node| !node.living && node.needed_lanes() > 0);
        let away: Vec<_> = away.map(|node| &*node.address).collect();
        if !away.is_empty() {
            print_line(format!(
                "\nIf these nodes are only paused or cut off, their keys return with them:\n  {}\n",
                away.join(", ")
            ));
        }
        let restartable = status.restartable_nodes();
        if !restartable.is_empty() {
            print_line(format!(
                "First restart these nodes on their state directories, which may hold the keys:\n  {}\n",
                format::addresses(&restartable)
            ));
        }
        if status.backup.is_some() {
            print_line(
                "`stripewell restore --lost` would bring the keys back from the backup instead.\n",
            );
        }
        bail!("nothing was changed: to accept the loss, run it again with --yes");
    }
    check_silent_nodes(&status, args.silent_nodes_are_stopped)?;
    match client.request(AdminRequest::AcceptLoss).await? {
        AdminReply::LossAccepted(slots) => {
            print_line(format!("Reopened, empty, {}", describe(&slots)))
        }
        other => return Err(unexpected(&other)),
    }
    Ok(ExitCode::SUCCESS)
}

/// Fails if lost lanes might still be served by silent nodes, unless the operator says they are stopped.
pub fn check_silent_nodes(status: &ClusterStatus, are_stopped: bool) -> anyhow::Result<()> {
    let silent = nodes_that_may_still_serve(status);
    ensure!(
        silent.is_empty() || are_stopped,
        "nothing was changed: {} are silent, but not known to be dead. If they are only paused \
         or cut off, they are enough to go on answering with the old keys. Stop them, and run \
         this again. If they cannot be reached because they are switched off, add \
         --silent-nodes-are-stopped",
        Vec::from_iter(silent).join(", ")
    );
    Ok(())
}

/// The silent nodes, if there are enough of them to grant each other leases in a lost stripe. Nodes
/// that have been replaced count too, since the silent ones may not know of the replacement.
fn nodes_that_may_still_serve(status: &ClusterStatus) -> BTreeSet<&str> {
    let silent = status.nodes.iter().filter(|it| !it.living && it.state != MemberState::Dead);
    let silent: BTreeSet<&str> = silent.map(|node| &*node.address).collect();
    let may_serve = |stripe: &StripeStatus| {
        let holders = || stripe.places.iter().flatten().map(|lane| &*lane.address);
        let silent_lanes = holders().filter(|it| silent.contains(it)).count();
        let replaced = silent.iter().filter(|&&node| holders().all(|it| it != node)).count();
        let quorum = status.code.map_or(0, |code| code.lease_quorum(holders().count()));
        stripe.slack < 0 && silent_lanes > 0 && silent_lanes + replaced >= quorum
    };
    if status.stripes.iter().any(may_serve) { silent } else { BTreeSet::new() }
}

fn describe(slots: &[SlotRange]) -> String {
    let total = slots.iter().map(SlotRange::count).sum();
    format!("{}:\n  {}", format::count(total, "slot"), format::slots(slots, usize::MAX))
}
