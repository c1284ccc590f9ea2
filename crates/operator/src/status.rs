//! `stripewell status`.

use std::process::ExitCode;

use serde::Serialize;
use status::{ClusterStatus, Health};

use crate::report::StatusReport;
use crate::{TargetArgs, node_client, print_line};

#[derive(clap::Args)]
pub struct StatusArgs {
    /// Print everything, as JSON
    #[arg(long)]
    json: bool,
    /// List every node and every refused slot, however many there are
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    target: TargetArgs,
}

#[derive(Serialize)]
struct StatusReply {
    #[serde(flatten)]
    status: ClusterStatus,
    /// The controller that answered. If there is none, the status comes from a node's map.
    controller: Option<String>,
}

/// Succeeds if the cluster answers, whatever its health.
pub async fn run(args: StatusArgs) -> anyhow::Result<ExitCode> {
    let answer = ask(&args.target).await?;
    if args.json {
        print_line(serde_json::to_string(&answer)?);
    } else {
        print_line(StatusReport { status: &answer.status, all: args.all });
    }
    Ok(ExitCode::SUCCESS)
}

async fn ask(target: &TargetArgs) -> anyhow::Result<StatusReply> {
    let mut client = target.controller_client().await?;
    let answer = (client.status().await)
        .map(|status| StatusReply { status, controller: client.controller().map(Into::into) });
    let trouble = match &answer {
        Ok(StatusReply { status, .. }) if status.version.is_some() => return answer,
        Ok(_) => "no controller has the map".to_owned(),
        Err(error) => format!("{error:#}"),
    };
    let Some(at) = target.node() else { return answer };
    match node_client::status(at, client.credentials()).await {
        Ok(mut status) if status.version.is_some() => {
            status.summary = format!(
                "Without a controller, reads and writes go on, but a failure is neither shown nor \
                 repaired, and {trouble}. The rest is from the map of the node at {at}: when a \
                 controller last looked, the cluster was {}.",
                status.health
            );
            // A controller with no map says what it needs in order to take one.
            status.warnings.extend(answer.ok().map(|it| it.status.summary));
            status.health = status.health.max(Health::Unknown);
            Ok(StatusReply { status, controller: None })
        }
        _ => answer,
    }
}
