//! `stripewell scrub`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, ensure};
use cluster::{ClusterMap, NodeStats};
use controller::{AdminReply, AdminRequest};
use serde::Serialize;
use status::{ClusterStatus, Health, format};

use crate::controller_client::{ControllerClient, unexpected};
use crate::import_job::read_map;
use crate::progress::{self, WaitArgs, WorkProgress};
use crate::{TargetArgs, print_line};

/// A round begins again if a node was away in it.
const MAX_ROUNDS: u32 = 3;
/// How old a controller's last report of a living node usually is, at most.
const REPORT_AGE_S: u64 = 2;

#[derive(clap::Args)]
pub struct ScrubArgs {
    /// Print the findings as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    wait: WaitArgs,
    #[command(flatten)]
    target: TargetArgs,
}

#[derive(Serialize)]
struct ScrubFindings {
    stripes: usize,
    seconds: f64,
    /// The damage that was found and repaired while this scrub ran.
    #[serde(flatten)]
    found: DamageCounts,
    /// The damage that reads or the background scrub had found earlier, since the nodes started.
    earlier: DamageCounts,
    /// The nodes that held the pages of `found`.
    nodes: Vec<String>,
    undecodable_lanes: Vec<String>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize)]
struct DamageCounts {
    damaged_data_pages: u64,
    damaged_parity_pages: u64,
}

/// Succeeds if all the data is sound at the end, whether or not any had to be repaired.
pub async fn run(args: ScrubArgs) -> anyhow::Result<ExitCode> {
    let start = Instant::now();
    let mut client = args.target.controller_client().await?;
    let before = client.status().await?;
    can_finish(&before)?;
    let mut tally = DamageTally::new(&before);
    let mut rounds = 1;
    let after = loop {
        let map = read_map(&mut client).await?;
        let after = run_round(&mut client, args.wait, &mut tally).await?;
        if !has_returned_pages(&map, &*read_map(&mut client).await?) {
            break after;
        }
        ensure!(
            rounds < MAX_ROUNDS,
            "some pages were not checked, because nodes were away for a moment in each of {MAX_ROUNDS} \
             tries: see `stripewell status`, and scrub again once the cluster is calm"
        );
        rounds += 1;
    };
    let findings = ScrubFindings::new(tally, &after, start);
    print_line(if args.json { serde_json::to_string(&findings)? } else { findings.to_string() });
    Ok(if findings.undecodable_lanes.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Has every node check the lanes that it holds now, and returns the status that shows the end of that.
async fn run_round(
    client: &mut ControllerClient,
    wait: WaitArgs,
    tally: &mut DamageTally,
) -> anyhow::Result<ClusterStatus> {
    let round = match client.request(AdminRequest::Scrub).await? {
        AdminReply::Scrubbing { round } => round,
        other => return Err(unexpected(&other)),
    };
    let measure_progress = |status: &ClusterStatus| {
        tally.note_all(status);
        can_finish(status).map(|()| progress(status, round))
    };
    let title_and_units = ("Scrubbing", "{binary_bytes}/{binary_total_bytes}");
    let after = progress::wait(client, wait, title_and_units, measure_progress).await;
    after.context("the scrub did not finish")
}

/// Whether a node has taken a lane back between two maps, after a pause or a restart. Those are its old pages, and
/// no node has checked them while they were out of service. A lane that was rebuilt has new ones.
fn has_returned_pages(before: &ClusterMap, after: &ClusterMap) -> bool {
    let mut holders = after.stripes.iter().flat_map(|stripe| stripe.placed());
    holders.any(|(_, it)| it.origin != it.incarnation && it.incarnation > before.version())
}

fn can_finish(status: &ClusterStatus) -> anyhow::Result<()> {
    let has_all = status.health != Health::Forming && status.slack >= 0;
    // A controller that has just been stalled hears nobody for a moment.
    let may_have_all = has_all || status.health == Health::Unknown;
    ensure!(
        may_have_all,
        "a cluster that is {} cannot be scrubbed. {}",
        status.health,
        status.summary
    );
    Ok(())
}

fn progress(status: &ClusterStatus, round: u64) -> WorkProgress {
    // A lane that is being rebuilt has not been checked.
    let is_checked = status.scrub.finished_round >= round && status.repair.lanes == 0;
    if is_checked && status.health != Health::Unknown {
        return WorkProgress::Finished;
    }
    let busy = status.nodes.iter().filter_map(|node| node.stats.as_ref());
    WorkProgress::Left(
        busy.filter(|it| it.scrub_round < round).map(|it| it.scrub_pending_bytes).sum(),
    )
}

impl ScrubFindings {
    fn new(mut tally: DamageTally, after: &ClusterStatus, start: Instant) -> Self {
        tally.note_all(after);
        let DamageTally { found, earlier, nodes, .. } = tally;
        Self {
            stripes: after.stripes.iter().filter(|stripe| stripe.is_in_use()).count(),
            seconds: start.elapsed().as_secs_f64(),
            found,
            earlier,
            nodes: nodes.into_iter().collect(),
            undecodable_lanes: after
                .scrub
                .undecodable_lanes
                .iter()
                .map(ToString::to_string)
                .collect(),
        }
    }
}

/// Adds up what the nodes' counters gain from each status to the next, since a restart resets them.
#[derive(Default)]
struct DamageTally {
    /// The last uptime and counts of the node at each address.
    seen: BTreeMap<String, (u64, DamageCounts)>,
    found: DamageCounts,
    earlier: DamageCounts,
    nodes: BTreeSet<String>,
}

impl DamageTally {
    fn new(before: &ClusterStatus) -> Self {
        let mut first = Self::default();
        first.note_all(before);
        Self { seen: first.seen, earlier: first.found, ..Self::default() }
    }

    fn note_all(&mut self, status: &ClusterStatus) {
        for node in status.nodes.iter().filter(|node| node.living) {
            node.stats.iter().for_each(|stats| self.note(&node.address, stats));
        }
    }

    fn note(&mut self, address: &str, stats: &NodeStats) {
        let counts = DamageCounts::of(stats);
        let last = self.seen.insert(address.to_owned(), (stats.uptime_s, counts));
        // Another controller may show a report that is a little older.
        let of_same_process =
            last.filter(|&(uptime_s, _)| stats.uptime_s + REPORT_AGE_S >= uptime_s);
        let gained = counts.merge(of_same_process.unwrap_or_default().1, u64::saturating_sub);
        self.found = self.found.merge(gained, u64::saturating_add);
        self.nodes.extend(gained.is_any().then(|| address.to_owned()));
    }
}

impl DamageCounts {
    fn of(stats: &NodeStats) -> Self {
        let &NodeStats { damaged_data_pages, damaged_parity_pages, .. } = stats;
        Self { damaged_data_pages, damaged_parity_pages }
    }

    fn merge(self, other: Self, by: fn(u64, u64) -> u64) -> Self {
        Self {
            damaged_data_pages: by(self.damaged_data_pages, other.damaged_data_pages),
            damaged_parity_pages: by(self.damaged_parity_pages, other.damaged_parity_pages),
        }
    }

    fn is_any(self) -> bool {
        self != Self::default()
    }
}

impl fmt::Display for DamageCounts {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let data = format::count(self.damaged_data_pages as usize, "data page");
        write!(
            out,
            "{data} and {}",
            format::count(self.damaged_parity_pages as usize, "parity page")
        )
    }
}

impl fmt::Display for ScrubFindings {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "Checked {} in {:.1} s", format::count(self.stripes, "stripe"), self.seconds)?;
        let (found, nodes) = (self.found, self.nodes.join(", "));
        match (found.is_any(), self.undecodable_lanes.is_empty()) {
            (false, true) => write!(out, ": every page is sound.")?,
            (true, true) => write!(out, ": found and repaired {found}, on {nodes}.")?,
            (_, false) => write!(
                out,
                ": these lanes have pages that cannot be repaired, whose keys are refused: {}.",
                self.undecodable_lanes.join(", ")
            )?,
        }
        if self.earlier.is_any() {
            write!(out, "\nBefore this scrub, the running nodes had found {}.", self.earlier)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_stays_counted_when_its_node_restarts() {
        let mut tally = DamageTally::default();
        for (uptime_s, damaged_data_pages) in [(50, 0), (51, 2), (52, 2), (0, 1), (1, 1)] {
            tally.note("a:1", &NodeStats { uptime_s, damaged_data_pages, ..NodeStats::default() });
        }
        assert_eq!(tally.found.damaged_data_pages, 3);
        assert_eq!(Vec::from_iter(tally.nodes), ["a:1"]);
    }
}
