//! `stripewell init`.

use std::process::ExitCode;

use anyhow::bail;
use controller::AdminRequest;

use crate::{TargetArgs, print_line};

#[derive(clap::Args)]
pub struct InitArgs {
    /// Refuse unless this many nodes are calling. Their number decides how far the cluster can grow
    #[arg(long, value_name = "N")]
    nodes: usize,
    #[command(flatten)]
    target: TargetArgs,
}

pub async fn run(InitArgs { nodes, target }: InitArgs) -> anyhow::Result<ExitCode> {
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
