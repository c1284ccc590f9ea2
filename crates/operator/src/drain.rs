//! `stripewell drain`.

use std::process::ExitCode;

use anyhow::{anyhow, ensure};
use controller::{Order, Reply};
use runtime::settings::values;
use status::{Health, Status, words};

use crate::switchboard::unexpected;
use crate::vigil::{self, Patience, Progress};
use crate::{Target, print_line};

#[derive(clap::Args)]
pub struct Args {
    /// The client address of the node to empty, as `status` shows it
    #[arg(value_name = "HOST:PORT", value_parser = values::address)]
    node: String,
    /// Instead, let a draining or drained node hold lanes again
    #[arg(long)]
    cancel: bool,
    #[command(flatten)]
    wait: Patience,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { node: address, cancel, wait, target }: Args) -> anyhow::Result<ExitCode> {
    let mut client = target.controller_client().await?;
    if cancel {
        client.request(Order::CancelDrain { address: address.clone() }).await?;
        print_line(format!("{address} will take its share of lanes again."));
        return Ok(ExitCode::SUCCESS);
    }
    let (id, lanes) = match client.request(Order::Drain { address: address.clone() }).await? {
        Reply::Draining { node, lanes } => (node.to_string(), lanes),
        other => return Err(unexpected(&other)),
    };
    let ordered = client.status().await?.version;
    let judge = |status: &Status| {
        // Another controller may not have read of the order yet.
        if status.version < ordered {
            Ok(Progress::Left(lanes as u64))
        } else {
            progress_of(status, &id, &address)
        }
    };
    let work = (&*format!("Draining {address}"), "{pos}/{len} lanes");
    vigil::wait(&mut client, wait, work, judge).await.map_err(|error| {
        anyhow!(
            "{address} is not drained: {error:#}\nTo call it off, run this again with --cancel."
        )
    })?;
    print_line(format!("{address} gave away {}, and can be stopped.", words::count(lanes, "lane")));
    Ok(ExitCode::SUCCESS)
}

fn progress_of(status: &Status, id: &str, address: &str) -> anyhow::Result<Progress> {
    let mut there = status.nodes.iter().filter(|node| node.living && node.address == address);
    if let Some(node) = there.next() {
        ensure!(node.id == id, "it has joined afresh, so drain it again");
        ensure!(node.draining, "the drain was called off");
        let left = node.lanes() as u64;
        return Ok(if left == 0 { Progress::Finished } else { Progress::Left(left) });
    }
    // It failed on the way, so its lanes are rebuilt rather than moved.
    Ok(match status.health {
        Health::Protected => Progress::Finished,
        _ => Progress::Left(status.repair.lanes as u64),
    })
}
