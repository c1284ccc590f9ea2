//! Waits for work in the cluster behind a progress bar, for as long as the work makes progress.

use std::time::{Duration, Instant};

use anyhow::bail;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use status::{ClusterStatus, NodeStatus};
use tokio::time::sleep;

use crate::controller_client::ControllerClient;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long to wait for fresh stats, which nodes send every second.
const FRESHNESS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, clap::Args)]
pub struct WaitArgs {
    /// Fail after this long without progress
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    stall_timeout: u64,
}

impl WaitArgs {
    pub fn stall_timeout(self) -> Duration {
        Duration::from_secs(self.stall_timeout)
    }
}

pub enum WorkProgress {
    Finished,
    /// This much is left, in the units of the bar.
    Left(u64),
}

/// A bar of no length yet. `units` is the part of its template that shows the count.
pub fn bar(work: &str, units: &str) -> anyhow::Result<ProgressBar> {
    bar_of(&format!("{work} {{wide_bar:.cyan/dim}} {units}, {{eta}} left"))
}

/// A bar of no length yet, whose message says all the rest.
pub fn bar_with_message() -> anyhow::Result<ProgressBar> {
    bar_of("{bar:16.cyan/dim} {wide_msg}")
}

fn bar_of(template: &str) -> anyhow::Result<ProgressBar> {
    let style = ProgressStyle::with_template(template)?.progress_chars("━╸─");
    Ok(ProgressBar::new(0).with_style(style).with_finish(ProgressFinish::AndClear))
}

/// Passes each new status to `measure_progress` until the work is finished, and returns a status
/// whose stats are all newer than that.
pub async fn wait(
    client: &mut ControllerClient,
    args: WaitArgs,
    title_and_units: (&str, &str),
    measure_progress: impl FnMut(&ClusterStatus) -> anyhow::Result<WorkProgress>,
) -> anyhow::Result<ClusterStatus> {
    let status = follow(client, args, title_and_units, measure_progress).await?;
    Ok(refreshed(client, status).await)
}

/// The same as [`wait`], but returns the status that shows the work to be finished.
pub async fn follow(
    client: &mut ControllerClient,
    WaitArgs { stall_timeout }: WaitArgs,
    (work, units): (&str, &str),
    mut measure_progress: impl FnMut(&ClusterStatus) -> anyhow::Result<WorkProgress>,
) -> anyhow::Result<ClusterStatus> {
    let bar = bar(work, units)?;
    let (mut last_seen, mut moved_at) = (None, Instant::now());
    loop {
        let obstacle = match client.status().await {
            Ok(status) => {
                let WorkProgress::Left(left) = measure_progress(&status)? else {
                    return Ok(status);
                };
                // The work may be waiting its turn behind a rebuild.
                // A batch of a reshape may take long, but one that stalls is soon an obstacle.
                // One lane of a restore may take minutes to read from a store that throttles.
                let reads = status
                    .restore
                    .as_ref()
                    .filter(|it| it.errors.is_empty())
                    .map(|it| it.store_reads);
                if last_seen.replace((left, reads)) != Some((left, reads))
                    || status.repair.bytes_per_s > 0
                    || status.reshape.as_ref().is_some_and(|it| it.obstacle.is_none())
                {
                    moved_at = Instant::now();
                }
                let total = bar.length().unwrap_or(0).max(left);
                bar.set_length(total);
                bar.set_position(total - left);
                describe(&status)
            }
            Err(error) => format!("{error:#}"),
        };
        if moved_at.elapsed() > Duration::from_secs(stall_timeout) {
            bail!(
                "no progress in {stall_timeout} s, though the request remains in effect: {obstacle}"
            );
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn describe(status: &ClusterStatus) -> String {
    let remarks =
        [&status.summary].into_iter().chain(&status.suspended_reason).chain(&status.warnings);
    let start = format!("the cluster is {}.", status.health);
    remarks.fold(start, |text, remark| format!("{text} {remark}"))
}

/// A status whose nodes' stats are all newer than those of `status`.
pub async fn refreshed(client: &mut ControllerClient, mut status: ClusterStatus) -> ClusterStatus {
    let stamp = |node: &NodeStatus| Some((node.id.clone(), node.stats.as_ref()?.uptime_s));
    let stale: std::collections::HashSet<_> = status.nodes.iter().filter_map(stamp).collect();
    let is_stale =
        |node: &NodeStatus| node.living && stamp(node).is_some_and(|it| stale.contains(&it));
    let start = Instant::now();
    while status.nodes.iter().any(is_stale) && start.elapsed() < FRESHNESS_TIMEOUT {
        sleep(POLL_INTERVAL).await;
        status = client.status().await.unwrap_or(status);
    }
    status
}
