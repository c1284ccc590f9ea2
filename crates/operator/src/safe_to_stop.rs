//! `stripewell safe-to-stop`.
//!
//! A controller believes in a node for a moment after its death, and a node's stats are up to a
//! second old. So the answer is yes only once one controller has seen no obstacle for longer than it
//! takes to miss a node, and the nodes to be stopped have sent new stats in that time.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::bail;
use cluster::timeouts::STOP_CONFIRMATION_PERIOD;
use runtime::settings::values;
use status::{ClusterStatus, NodeStatus};
use tokio::time::sleep;

use crate::controller_client::ControllerClient;
use crate::{TargetArgs, print_line};

/// How long to wait for new stats, which nodes send every second.
const STATS_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A controller makes the status in the thread that hears the nodes, and that of a large cluster takes tens of
/// milliseconds. So the interval is also at least this long for each node.
const POLL_INTERVAL_PER_NODE: Duration = Duration::from_micros(400);
/// An obstacle is reported once it has lasted this long, and as often again.
const NOTICE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct SafeToStopArgs {
    /// The client addresses of the nodes to stop together, as `status` shows them
    #[arg(value_name = "HOST:PORT,...", required = true)]
    #[arg(value_delimiter = ',', value_parser = values::address)]
    nodes: Vec<String>,
    /// Wait this long for it to become safe, rather than answering no at once
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    wait: u64,
    #[command(flatten)]
    target: TargetArgs,
}

/// Succeeds only if it is safe. A cluster that does not answer is an obstacle like any other.
pub async fn run(
    SafeToStopArgs { nodes, wait, mut target }: SafeToStopArgs,
) -> anyhow::Result<ExitCode> {
    target.at.get_or_insert_with(|| nodes[0].clone());
    let (start, mut next_notice) = (Instant::now(), NOTICE_INTERVAL);
    let mut client = None;
    let mut interval = POLL_INTERVAL;
    while let Err(obstacle) = confirm(&mut client, &target, &nodes, &mut interval).await {
        if start.elapsed() >= Duration::from_secs(wait) {
            bail!("it is not safe to stop {}: {obstacle:#}", nodes.join(", "));
        }
        if start.elapsed() >= next_notice {
            print_line(format!("Waiting: {obstacle:#}"));
            next_notice = start.elapsed() + NOTICE_INTERVAL;
        }
        sleep(interval).await;
    }
    print_line(format!("It is safe to stop {}.", nodes.join(", ")));
    Ok(ExitCode::SUCCESS)
}

/// Watches for one confirmation period, and fails at the first obstacle. Fits the `interval` of its polls to the
/// cluster's size.
async fn confirm(
    client: &mut Option<ControllerClient>,
    target: &TargetArgs,
    nodes: &[String],
    interval: &mut Duration,
) -> anyhow::Result<()> {
    let client = match client {
        Some(client) => client,
        None => client.insert(target.controller_client().await?),
    };
    let first = client.status().await?;
    *interval = POLL_INTERVAL.max(POLL_INTERVAL_PER_NODE * first.nodes.len() as u32);
    let first_stamps = stats_stamps(&first, nodes)?;
    let (start, controller) = (Instant::now(), client.controller().map(str::to_owned));
    loop {
        sleep(*interval).await;
        let asked_after = start.elapsed();
        let stamps = stats_stamps(&client.status().await?, nodes)?;
        if client.controller() != controller.as_deref() {
            bail!("a controller has stopped answering");
        }
        let stale = (0..nodes.len()).find(|&node| stamps[node] <= first_stamps[node]);
        match stale {
            None if asked_after >= STOP_CONFIRMATION_PERIOD => return Ok(()),
            Some(node) if asked_after >= STATS_TIMEOUT => bail!("{} sends no stats", nodes[node]),
            _ => {}
        }
    }
}

/// Each node's uptime when it last sent stats, or the obstacle to stopping the nodes.
fn stats_stamps(status: &ClusterStatus, nodes: &[String]) -> anyhow::Result<Vec<Option<u64>>> {
    let nodes = status.check_safe_to_stop(nodes).map_err(anyhow::Error::msg)?;
    let stamp = |node: &NodeStatus| node.stats.as_ref().map(|stats| stats.uptime_s);
    Ok(nodes.into_iter().map(stamp).collect())
}
