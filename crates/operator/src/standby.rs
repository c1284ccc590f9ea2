//! `stripewell restore --follow` and `--promote`. The nodes do the following, so neither command has to keep running.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use backup::{ChosenCheckpoint, SlotSpan};
use backup_store::StoreUrl;
use cluster::{ClusterMap, ClusterSettings, HashSlot, RestorePhase, RestoreSource};
use controller::{AdminRequest, RestoreFindings, RestoreScope};
use status::{ClusterStatus, format};

use crate::backup_source::{BackupSource, describe_errors, describe_moments, format_time};
use crate::controller_client::ControllerClient;
use crate::import_job::read_map;
use crate::print_line;
use crate::progress::{self, WaitArgs, WorkProgress};
use crate::restore::{self, RestoreArgs};

/// A running primary changes something in its store within this time, even with no writes.
const WATCH_TIME: Duration = Duration::from_secs(6);
const WATCH_INTERVAL: Duration = Duration::from_secs(1);
/// A lane that cannot be followed for this long ends the command's wait. The nodes go on trying.
const ERROR_PATIENCE: Duration = Duration::from_secs(10);

/// Makes the cluster a standby, and waits until all its lanes follow.
pub async fn follow(
    client: &mut ControllerClient,
    status: ClusterStatus,
    args: &RestoreArgs,
) -> anyhow::Result<ExitCode> {
    let url = args.from.clone().expect("--follow requires --from");
    let map = read_map(client).await?;
    if let Some((job, source)) = map.standby() {
        ensure!(
            (source.url == url.to_string()) && args.cluster.is_none_or(|it| it == source.cluster),
            "nothing was changed, because this cluster follows cluster {} in {}. End that with `stripewell restore \
             --cancel`, and run this again with --replace",
            source.cluster,
            source.url
        );
        print_line("This cluster is a standby of that backup already.");
        return await_lanes(client, job.id, args.wait).await;
    }
    ensure!(
        map.settings.cluster_version >= ClusterSettings::TICKET_VERSION,
        "nothing was changed, because a standby needs cluster version 4: finish the upgrade"
    );
    let began_at = status.version;
    let status = restore::end_spent(client, status).await?;
    let (source, primary_lane_ends) = check_primary(url, args, &map).await?;
    let scope =
        if args.replace { RestoreScope::Everything } else { RestoreScope::EverythingIfEmpty };
    client.announce("Making a standby of", &status);
    let (id, replaces) = (runtime::process::seed(), status.restore.as_ref().map(|job| job.id));
    let (loss, findings) =
        (Default::default(), RestoreFindings { began_at, primary_lane_ends, ..Default::default() });
    client.request(AdminRequest::Restore { id, replaces, source, scope, loss, findings }).await?;
    await_lanes(client, id, args.wait).await
}

/// Finds the primary's backup, and the last slot of each of its lanes.
async fn check_primary(
    url: StoreUrl,
    args: &RestoreArgs,
    map: &ClusterMap,
) -> anyhow::Result<(RestoreSource, Vec<HashSlot>)> {
    let wanted = args.cluster;
    let read = BackupSource::with(url.clone(), move |source| Ok(source.survey(wanted)?.catalog));
    let catalog = read.await?;
    ensure!(
        catalog.cluster != map.cluster,
        "nothing was changed, because that is this cluster's own backup: name the primary's with --cluster"
    );
    let chosen = catalog.choose(None);
    let is_whole =
        |it: &ChosenCheckpoint| it.checkpoint.is_some_and(|(name, _)| name.slots == it.slots);
    ensure!(
        chosen.iter().all(is_whole),
        "nothing was changed, because the backup does not have every lane yet: run `stripewell backup` at the primary, \
         once any reshape has ended"
    );
    ensure!(
        chosen.len() == map.slots.len(),
        "nothing was changed, because the primary has {}, and this cluster has {}. Give this cluster the primary's \
         code and number of stripes",
        format::count(chosen.len(), "data lane"),
        map.slots.len()
    );
    let source = RestoreSource::backup(url.to_string(), catalog.cluster, None);
    Ok((
        RestoreSource { follows: true, ..source },
        chosen.iter().map(|it| HashSlot(it.slots.last)).collect(),
    ))
}

async fn await_lanes(
    client: &mut ControllerClient,
    id: u64,
    wait: WaitArgs,
) -> anyhow::Result<ExitCode> {
    let mut calm_at = Instant::now();
    let measure_progress = |status: &ClusterStatus| {
        let job = status.restore.as_ref().filter(|job| job.id == id);
        let job = job.context("another command has ended the standby")?;
        calm_at = if job.errors.is_empty() { Instant::now() } else { calm_at };
        ensure!(
            calm_at.elapsed() < ERROR_PATIENCE,
            "the cluster is a standby, but some slots do not follow. The nodes keep trying:{}",
            describe_errors(&job.errors)
        );
        Ok(match job.standby.as_ref().map(|it| it.waiting_lanes) {
            None | Some(0) => WorkProgress::Finished,
            Some(lanes) => WorkProgress::Left(lanes as u64),
        })
    };
    let status =
        progress::follow(client, wait, ("Copying", "{pos}/{len} lanes"), measure_progress).await?;
    let job = status.restore.expect("it has just been seen");
    if job.phase.is_refusal() {
        return restore::finish(client, &job, None, wait).await;
    }
    let moment_us =
        job.standby.and_then(|it| it.moment_us).context("the standby has just been promoted")?;
    print_line(format!(
        "The standby has reached {}, and goes on following. It serves no key until `stripewell restore --promote`.",
        format_time(moment_us)
    ));
    Ok(ExitCode::SUCCESS)
}

/// Fails if `source` is the cluster's own backup as of a moment at which that has only what came before the standby.
/// To go back to there would quietly drop all that the primary had.
pub fn check_moment_is_own(map: &ClusterMap, source: &RestoreSource) -> anyhow::Result<()> {
    let Some((from_us, opened_us)) = map.settings.adopted.standby_us else { return Ok(()) };
    let is_in_stretch = source.until_us.is_none_or(|until_us| until_us >= from_us)
        && source.announced_us.is_some_and(|reached_us| reached_us < opened_us);
    ensure!(
        (source.cluster != map.cluster) || !is_in_stretch,
        "nothing was changed, because this cluster was a standby until {}, and its own backup begins just after that. \
         For an earlier moment, name the old primary's backup with --from and --cluster",
        format_time(opened_us)
    );
    Ok(())
}

/// Has the standby take the rest of the backup, and open its lanes.
pub async fn promote(
    client: &mut ControllerClient,
    args: &RestoreArgs,
) -> anyhow::Result<ExitCode> {
    let (map, start) = (read_map(client).await?, Instant::now());
    // After its promotion, a standby is an ordinary restore of another cluster's latest backup.
    let job = map.settings.restore.as_ref().filter(|job| job.is_of_all_lanes);
    let found = job.and_then(|job| Some((job, job.source.as_ref()?))).filter(|(job, source)| {
        let is_latest = source.until_us.is_none() && !source.is_import;
        (job.phase == RestorePhase::Loading) && is_latest && (source.cluster != map.cluster)
    });
    let (job, source) = found.context(
        "nothing was changed, because this cluster is no standby, or has been promoted already: see `stripewell status`",
    )?;
    if source.follows {
        check_primary_is_silent(source, args.force).await?;
        let source = RestoreSource { follows: false, ..source.clone() };
        let (id, scope, (loss, findings)) = (job.id, RestoreScope::Unfinished, Default::default());
        client
            .request(AdminRequest::Restore {
                id,
                replaces: Some(id),
                source,
                scope,
                loss,
                findings,
            })
            .await?;
    } else {
        print_line("The promotion was started earlier, and is not repeated.");
    }
    let advice = "the promotion has not finished: run it again to go on";
    let job = restore::follow(client, job.id, args.wait, advice).await?;
    ensure!(
        job.closed_slots.is_empty(),
        "the promotion has not finished, and the nodes keep trying:{}\nMend the store and run this again, or open \
         those slots with what they have: `stripewell restore --cancel`",
        describe_errors(&job.errors)
    );
    restore::finish(client, &job, Some(start), args.wait).await?;
    print_line(
        "This cluster is no longer a standby, and serves clients. Keep the old primary from serving them again.",
    );
    Ok(ExitCode::SUCCESS)
}

/// Fails if the primary still writes to its backup, unless that `is_forced`. Says which moment the standby will reach.
async fn check_primary_is_silent(source: &RestoreSource, is_forced: bool) -> anyhow::Result<()> {
    let (url, cluster) = (source.url.parse().map_err(anyhow::Error::msg)?, source.cluster);
    let looked = BackupSource::with(url, move |source| {
        let (first, began) = (backup::signs_of_life(&source.store, cluster)?, Instant::now());
        while !is_forced && (began.elapsed() < WATCH_TIME) {
            std::thread::sleep(WATCH_INTERVAL);
            if !backup::signs_of_life(&source.store, cluster)?.is_subset(&first) {
                return Ok(None);
            }
        }
        Ok(Some(source.survey(Some(cluster))?.plan(&[SlotSpan::ALL], None)?))
    });
    match looked.await {
        Ok(Some(plan)) => {
            let moments = describe_moments(&plan).map(|it| format!(", as of {it}"));
            print_line(format!(
                "Taking over from cluster {cluster}{}.",
                moments.unwrap_or_default()
            ));
        }
        Ok(None) => bail!(
            "nothing was changed, because the primary is still running, and writes to its backup. Both clusters would \
             then serve clients. Stop it and run this again, or add --force"
        ),
        Err(error) if is_forced => {
            print_line(format!("This machine cannot read the backup: {error:#}"))
        }
        Err(error) => {
            return Err(error.context(
                "nothing was changed, because the backup cannot be read. If only this machine lacks it, add --force. If \
                 it is gone, `stripewell restore --cancel` opens the standby with what it has",
            ));
        }
    }
    Ok(())
}
