//! `stripewell backup`, `backup list` and `backup verify`.

use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use backup::{BackupError, BackupSurvey, KeptMoments, SlotSpan, SlotsError, VerifiedLanes};
use backup_store::StoreUrl;
use cluster::ClusterId;
use controller::{AdminReply, AdminRequest};
use serde::Serialize;
use status::{ClusterStatus, format};
use stripe::Geometry;

use crate::backup_source::{self, BackupSource, describe_errors, describe_moments, format_time};
use crate::controller_client::{ControllerClient, unexpected};
use crate::progress::{self, WaitArgs, WorkProgress};
use crate::{TargetArgs, print_line};

#[derive(clap::Args)]
pub struct BackupArgs {
    #[command(subcommand)]
    command: Option<BackupCommand>,
    #[command(flatten)]
    wait: WaitArgs,
    #[command(flatten)]
    target: TargetArgs,
}

#[derive(clap::Subcommand)]
enum BackupCommand {
    /// Show what can be restored
    List(ReadArgs),
    /// Read a backup through, and check every object, page and key
    Verify(ReadArgs),
}

#[derive(clap::Args)]
struct ReadArgs {
    /// The directory, or s3://BUCKET/PREFIX [default: that of the running cluster]
    #[arg(long, value_name = "URL")]
    from: Option<StoreUrl>,
    /// Only the backup of the cluster with this id
    #[arg(long, value_name = "ID", value_parser = backup_source::parse_cluster)]
    cluster: Option<ClusterId>,
    /// Print the findings as JSON
    #[arg(long)]
    json: bool,
}

/// What `list` and `verify` find of one cluster's backup.
#[derive(Serialize)]
struct BackupFindings {
    cluster: String,
    /// Every slot can be restored to any moment from this one on.
    earliest: Option<String>,
    /// The earlier moments that can be restored to, in order.
    points: Vec<String>,
    /// The moment that every restorable slot reaches by default.
    latest: Option<String>,
    keys: u64,
    checkpoints: usize,
    segments: usize,
    log_bytes: u64,
    /// The size of the lanes that `verify` has rebuilt and checked.
    verified_bytes: Option<u64>,
    /// What the latest moment takes once it is restored, without parity, and its largest lane.
    restored_bytes: Option<u64>,
    largest_lane_bytes: Option<u64>,
    errors: Vec<String>,
    /// The keys that have members twice or out of order, with all but printable ASCII escaped.
    damaged_keys: Vec<String>,
    /// The objects that are ignored, since Stripewell writes no such names.
    unknown_names: Vec<String>,
    #[serde(skip)]
    text: String,
}

pub async fn run(args: BackupArgs) -> anyhow::Result<ExitCode> {
    match args.command {
        None => store_everything(args.wait, &args.target).await,
        Some(BackupCommand::List(what)) => read(what, &args.target, false).await,
        Some(BackupCommand::Verify(what)) => read(what, &args.target, true).await,
    }
}

async fn store_everything(wait: WaitArgs, target: &TargetArgs) -> anyhow::Result<ExitCode> {
    let start = Instant::now();
    let url = finish_round(&mut target.controller_client().await?, wait).await?;
    let seconds = start.elapsed().as_secs_f64();
    print_line(format!(
        "Every write that was saved before this call is in {url} ({seconds:.1} s)."
    ));
    Ok(ExitCode::SUCCESS)
}

/// Returns the store's URL, once every write that was saved before the call is there.
pub async fn finish_round(client: &mut ControllerClient, wait: WaitArgs) -> anyhow::Result<String> {
    let round = match client.request(AdminRequest::Backup).await? {
        AdminReply::BackingUp { round } => round,
        other => return Err(unexpected(&other)),
    };
    let measure_progress = |status: &ClusterStatus| {
        let backup = status.backup.as_ref().context("backups have been switched off")?;
        if backup.round >= round && backup.pending_lanes == 0 {
            return Ok(WorkProgress::Finished);
        }
        // Each lane has at least a segment to go.
        Ok(WorkProgress::Left(backup.pending_bytes + backup.pending_lanes as u64))
    };
    let title_and_units = ("Backing up", "{binary_bytes}/{binary_total_bytes}");
    let status = progress::follow(client, wait, title_and_units, measure_progress).await;
    Ok(status.context("the backup did not finish")?.backup.unwrap_or_default().url)
}

/// Waits until the cluster's backup, if it has one, has a `change` that a power cut would otherwise undo. It only warns
/// if that fails, since the change is made, and must not be repeated.
pub async fn await_change(
    client: &mut ControllerClient,
    change: &str,
    wait: WaitArgs,
) -> anyhow::Result<()> {
    if client.status().await?.backup.is_some()
        && let Err(error) = finish_round(client, wait).await
    {
        print_line(format!(
            "Warning: {error:#}. A power cut could undo the {change} until `stripewell backup` succeeds."
        ));
    }
    Ok(())
}

async fn read(
    args: ReadArgs,
    target: &TargetArgs,
    reads_through: bool,
) -> anyhow::Result<ExitCode> {
    let url = match args.from {
        Some(url) => url,
        None => {
            let status = async { target.controller_client().await?.status().await };
            backup_source::url_of(
                &status.await.context("with no --from, a cluster must be asked")?,
            )?
        }
    };
    let findings = BackupSource::with(url, move |source| {
        let (mut findings, mut unreadable) = (Vec::new(), Vec::new());
        for cluster in source.clusters(args.cluster)? {
            match BackupSurvey::read(&source.store, cluster) {
                // Another build's backup must not hide those of the other clusters.
                Err(error @ BackupError::OtherBuild(_)) => unreadable.push(error.to_string()),
                survey => findings.push(examine(source, &survey?, reads_through)?),
            }
        }
        Ok((findings, unreadable))
    });
    let (findings, unreadable) = findings.await?;
    match args.json {
        true => print_line(serde_json::to_string(&findings)?),
        false => findings.iter().for_each(|it| print_line(&it.text)),
    }
    ensure!(unreadable.is_empty(), unreadable.join("\n"));
    let damaged = findings.iter().filter(|it| !it.errors.is_empty()).count();
    ensure!(damaged == 0 || !reads_through, "some slots cannot be restored");
    ensure!(findings.iter().all(|it| it.damaged_keys.is_empty()), "some keys are damaged");
    Ok(ExitCode::SUCCESS)
}

fn examine(
    source: &BackupSource,
    survey: &BackupSurvey<'_>,
    reads_through: bool,
) -> anyhow::Result<BackupFindings> {
    let cluster = survey.catalog.cluster;
    let mut plan = survey.plan(&[SlotSpan::ALL], None)?;
    let mut verified = None;
    if reads_through {
        let (lanes, errors) = verify(source, survey)?;
        plan.keys = lanes.keys;
        verified = Some(lanes);
        plan.errors = SlotsError::merge(plan.errors.into_iter().chain(errors));
    }
    let (checkpoints, (segments, log_bytes)) =
        (survey.catalog.checkpoints.len(), survey.log_size());
    let KeptMoments { from_us, points_us } = &survey.catalog.kept;
    let points: Vec<_> = points_us.iter().copied().map(format_time).collect();
    let earliest_us = survey.catalog.earliest_us().map(|it| it.next_multiple_of(1000));
    let earliest =
        earliest_us.map(|it| if points.is_empty() { it } else { *from_us }).map(format_time);

    let mut lines = vec![format!("Cluster {cluster}"), format!("  Store     {}", source.url)];
    lines.extend(describe_moments(&plan).map(|moments| format!("  Latest    {moments}")));
    lines.extend(earliest.iter().map(|time| format!("  Earliest  {time}, with --until")));
    let labels = ["Points"].into_iter().chain(std::iter::repeat(""));
    lines
        .extend(labels.zip(points.iter().rev()).map(|(label, time)| format!("  {label:10}{time}")));
    let keys = format::count(plan.keys as usize, "key");
    lines.push(format!(
        "  Holds     {}{keys}, in {} and {} of log",
        if reads_through { "" } else { "about " },
        format::count(checkpoints, "checkpoint"),
        format::bytes(log_bytes)
    ));
    let verified = verified.as_ref();
    let damaged_keys = verified.iter().flat_map(|it| &it.damaged_keys);
    let damaged_keys = Vec::from_iter(damaged_keys.map(|key| key.escape_ascii().to_string()));
    lines.extend(damaged_keys.iter().map(|key| {
        format!("  Damaged   \"{key}\" has members twice. A restore keeps one entry of each.")
    }));
    match (verified, plan.errors.is_empty()) {
        (_, false) => lines.push(format!("  Cannot be restored:{}", describe_errors(&plan.errors))),
        (Some(lanes), true) => {
            lines.push(format!("  Needs     {}", describe_needs(lanes)));
            let verdict = if damaged_keys.is_empty() { "all is sound" } else { "no other damage" };
            lines.push(format!("  Verified  {}: {verdict}", format::bytes(lanes.read_bytes)));
        }
        (None, true) => {}
    }
    lines.extend(backup_source::describe_unknown_names(survey).map(|names| format!("  {names}")));
    Ok(BackupFindings {
        cluster: cluster.to_string(),
        earliest,
        points,
        latest: plan.moment_range_us().map(|(earliest_us, _)| format_time(earliest_us)),
        keys: plan.keys,
        checkpoints,
        segments,
        log_bytes,
        verified_bytes: verified.map(|it| it.read_bytes),
        restored_bytes: verified.map(|it| it.restored_bytes),
        largest_lane_bytes: verified.map(|it| it.largest_lane_bytes),
        errors: plan.errors.iter().map(ToString::to_string).collect(),
        damaged_keys,
        unknown_names: survey.unknown_names.clone(),
        text: lines.join("\n"),
    })
}

fn describe_needs(lanes: &VerifiedLanes) -> String {
    let VerifiedLanes { restored_bytes, largest_lane_bytes, saved_bytes, .. } = *lanes;
    let [data, largest, uncompressed] =
        [restored_bytes, largest_lane_bytes, restored_bytes + saved_bytes].map(format::bytes);
    let unless = match saved_bytes {
        0 => String::new(),
        _ => format!(" ({uncompressed} with --compress none)"),
    };
    format!("{data} of memory{unless} and its parity. The largest lane is {largest}")
}

/// Reads every checkpoint with its log. Returns what is sound, and the damage.
fn verify(
    source: &BackupSource,
    survey: &BackupSurvey<'_>,
) -> anyhow::Result<(VerifiedLanes, Vec<SlotsError>)> {
    let steps = backup::verify_steps(&survey.catalog);
    let read = |step: backup::VerifyStep| step.run(&source.store, Geometry::REAL);
    let (sound, errors) =
        backup_source::read_each(steps, ("Verifying", "{pos}/{len} checkpoints"), read)?;
    if let Some(error) = errors.iter().find(|it| !it.error.is_damage()) {
        bail!("{error}");
    }
    let mut lanes = VerifiedLanes::default();
    sound.into_iter().for_each(|more| lanes.add(more));
    Ok((lanes, errors))
}
