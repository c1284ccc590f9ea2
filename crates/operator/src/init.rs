//! `stripewell init`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::bail;
use controller::AdminRequest;
use tokio::time::{sleep, timeout};

use crate::{TargetArgs, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct InitArgs {
    /// Refuse unless this many nodes are calling. Their number decides how far the cluster can grow
    #[arg(long, value_name = "N")]
    nodes: usize,
    /// Wait this long for them. Meanwhile their /readyz says yes, so that they can be started one at a time
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    wait: u64,
    #[command(flatten)]
    target: TargetArgs,
}

pub async fn run(InitArgs { nodes, wait, target }: InitArgs) -> anyhow::Result<ExitCode> {
    if wait > 0 {
        // If the time runs out, the requests that follow say what is missing.
        _ = timeout(Duration::from_secs(wait), await_nodes(&target, nodes)).await;
    }
    let mut client = target.controller_client().await?;
    if let Some(cluster) = client.status().await?.cluster {
        bail!("nothing was changed: cluster {cluster} has already formed");
    }
    client.request(AdminRequest::Form { nodes }).await?;
    print_line(match client.status().await.ok().and_then(|status| status.cluster) {
        Some(cluster) => {
            format!(
                "Formed cluster {cluster}. Add cluster = \"{cluster}\" to the controllers' settings."
            )
        }
        None => "Formed the cluster.".to_owned(),
    });
    Ok(ExitCode::SUCCESS)
}

/// Waits until so many nodes are calling, or a cluster turns out to have formed. The controllers may have
/// yet to start too.
async fn await_nodes(target: &TargetArgs, nodes: usize) {
    let is_over = async || {
        let mut client = target.controller_client().await?;
        client.tell_all(AdminRequest::ExpectNewCluster).await;
        let status = client.status().await?;
        anyhow::Ok(status.cluster.is_some() || status.waiting.len() >= nodes)
    };
    while !is_over().await.unwrap_or(false) {
        sleep(POLL_INTERVAL).await;
    }
}
