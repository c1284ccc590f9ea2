//! `stripewell flush`. The flush is a job in the map, so it follows each lane to whichever node owns it.
//!
//! Each run is a new flush of every lane. So status 0 always means that every key is gone that was written
//! before that run began.

use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use cluster::{HashSlot, RestorePhase};
use controller::{AdminRequest, RestoreScope};
use status::{ClusterStatus, RestoreStatus, format};

use crate::controller_client::ControllerClient;
use crate::import_job::read_map;
use crate::progress::{self, WaitArgs, WorkProgress};
use crate::{TargetArgs, backup, import, print_line};

#[derive(clap::Args)]
pub struct FlushArgs {
    /// Delete the keys. Without this flag, only say how many there are
    #[arg(long)]
    yes: bool,
    /// End an unfinished flush, and open its slots as they are
    #[arg(long)]
    cancel: bool,
    #[command(flatten)]
    wait: WaitArgs,
    #[command(flatten)]
    target: TargetArgs,
}

pub async fn run(args: FlushArgs) -> anyhow::Result<ExitCode> {
    let mut client = args.target.controller_client().await?;
    let status = client.status().await?;
    let Some(cluster) = status.cluster.as_ref().filter(|_| status.version.is_some()) else {
        bail!("there is no cluster to flush yet. {}", status.summary);
    };
    if args.cancel {
        return cancel(&mut client, &status).await;
    }
    let lagging = status.backup.as_ref().filter(|it| it.is_in_trouble() || it.uncopied_lanes > 0);
    if let Some(backup) = lagging {
        print_line(format!(
            "The backup is {}. After a flush, no restore can bring back the writes that it lacks.",
            backup.describe_lag()
        ));
    }
    client.request(AdminRequest::CheckRestore(RestoreScope::Everything)).await?;
    if !args.yes {
        bail!(
            "nothing was changed. Cluster {cluster} has about {}: to delete them all, run this again with --yes",
            format::count(status.traffic.keys as usize, "key")
        );
    }
    // The status may not know yet that the store has been emptied or swapped. Only a round looks afresh.
    if status.backup.is_some() && lagging.is_none() {
        backup::finish_round(&mut client, args.wait).await.context(
            "nothing was deleted, because the backup may lack keys: see `stripewell status`, and run this again",
        )?;
    }

    client.announce("Flushing", &status);
    let (id, start) = (runtime::process::seed(), Instant::now());
    let before = read_map(&mut client).await?;
    client.request(AdminRequest::Flush { id }).await?;
    import::remove_replaced(&mut client, &before).await;
    complete(&mut client, id, args.wait).await?;
    let seconds = start.elapsed().as_secs_f64();
    print_line(format!("Deleted every key of cluster {cluster} ({seconds:.1} s)."));
    if status.backup.is_some() {
        let url = backup::finish_round(&mut client, args.wait).await.context(
            "the keys are deleted, but a restore could bring them back until `stripewell backup` succeeds",
        )?;
        let undoing =
            if lagging.is_none() { " `stripewell restore --until` can undo it." } else { "" };
        print_line(format!("The backup in {url} has the flush.{undoing}"));
    }
    Ok(ExitCode::SUCCESS)
}

/// Waits for the flush with this id, and fails unless it has emptied every lane.
pub async fn complete(
    client: &mut ControllerClient,
    id: u64,
    wait: WaitArgs,
) -> anyhow::Result<()> {
    let job = follow(client, id, wait).await?;
    // A finished job closes nothing, so it does no harm if it stays in the map.
    if let Err(error) = client.request(AdminRequest::EndRestore { id }).await {
        print_line(format!("The finished flush may stay in `stripewell status --json`: {error:#}"));
    }
    ensure!(
        job.unflushed_slots.is_empty(),
        "the flush is not complete: slots {} may still have their keys, because nodes went missing and \
         they could not be written. The other slots were emptied. Bring those nodes back or add hosts, \
         and flush again",
        format::slots(&job.unflushed_slots, 24)
    );
    Ok(())
}

/// Waits until the flush has opened every lane.
async fn follow(
    client: &mut ControllerClient,
    id: u64,
    wait: WaitArgs,
) -> anyhow::Result<RestoreStatus> {
    let mut last_seen: Option<RestoreStatus> = None;
    let measure_progress = |status: &ClusterStatus| {
        Ok(match status.restore.as_ref().filter(|job| job.id == id) {
            Some(job) => match last_seen.insert(job.clone()).closed_slot_count() {
                0 => WorkProgress::Finished,
                slots => WorkProgress::Left(slots as u64),
            },
            // The status may come from another controller, which has not yet read the change.
            None if last_seen.is_none() => WorkProgress::Left(HashSlot::COUNT.into()),
            None => WorkProgress::Finished,
        })
    };
    progress::follow(client, wait, ("Flushing", "{pos}/{len} slots"), measure_progress)
        .await
        .context(
            "the flush is not complete: run this again, or end it with `stripewell flush --cancel`",
        )?;
    last_seen.filter(|job| job.closed_slots.is_empty()).context(
        "the flush is not complete, as far as this command can tell: another command has replaced or ended it",
    )
}

async fn cancel(client: &mut ControllerClient, status: &ClusterStatus) -> anyhow::Result<ExitCode> {
    let flush = status.restore.as_ref().filter(|job| job.phase == RestorePhase::Flushing);
    let Some(job) = flush else {
        print_line("No flush is under way, so nothing was changed.");
        return Ok(ExitCode::SUCCESS);
    };
    client.request(AdminRequest::EndRestore { id: job.id }).await?;
    let mut unflushed = [&job.closed_slots[..], &job.unflushed_slots].concat();
    unflushed.sort_unstable_by_key(|range| range.first);
    print_line(match &unflushed[..] {
        [] => "No flush is under way. The last one had already emptied every slot.".to_owned(),
        slots => format!(
            "The flush has ended. These slots are open again, and may still have their keys: {}",
            format::slots(slots, 24)
        ),
    });
    Ok(ExitCode::SUCCESS)
}
