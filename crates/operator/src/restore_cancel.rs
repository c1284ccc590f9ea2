//! `stripewell restore --cancel`. It ends the job in the map, and stops the commands that have yet to put one there.

use anyhow::ensure;
use cluster::{ClusterMap, LaneSet, RestoreJob, RestorePhase};
use controller::AdminRequest;
use status::{RestoreStatus, format};

use crate::controller_client::ControllerClient;
use crate::import_job::read_map;
use crate::print_line;
use crate::progress::WaitArgs;
use crate::restore::{end_spent, follow, name_slots, print_skipped};

pub async fn run(client: &mut ControllerClient, wait: WaitArgs) -> anyhow::Result<()> {
    client.request(AdminRequest::CancelPendingRestores(())).await?;
    let mut status = client.status().await?;
    if status.restore.as_ref().is_some_and(|job| job.phase == RestorePhase::Loading)
        && read_map(client).await?.settings.restore.as_ref().is_some_and(|job| job.source.is_some())
    {
        // A finished restore of lost slots may hide the one that it has set aside.
        status = end_spent(client, status).await?;
    }
    match &status.restore {
        None => print_line(NOTHING_UNDER_WAY),
        Some(job) if job.closed_slots.is_empty() => {
            tell_of_ended(client, job, status.reshape.is_some()).await?;
            let has_begun =
                client.status().await?.restore.is_some_and(|it| !it.closed_slots.is_empty());
            ensure!(!has_begun, "but a restore has just begun: run this again to cancel that");
        }
        Some(job) => {
            open_slots(client, job, wait).await?;
            // Lost slots would keep the backup from ever catching up.
            if status.lost_slots.is_empty() && job.phase == RestorePhase::Loading {
                crate::backup::await_change(client, "cancel", wait).await?;
            }
        }
    }
    Ok(())
}

const NOTHING_UNDER_WAY: &str = "No restore is under way, so nothing was changed. A command that is still preparing one will be refused.";

/// Says what has become of a job that keeps no slot closed. A finished one stays in the map, since it makes a second
/// run of its command harmless, unless it has left slots undone and so keeps a reshape waiting.
async fn tell_of_ended(
    client: &mut ControllerClient,
    seen: &RestoreStatus,
    is_reshaping: bool,
) -> anyhow::Result<()> {
    let map = read_map(client).await?;
    let job = job_in(&map, seen.id)?;
    let mut is_kept = false;
    match (job.phase, &job.source) {
        (RestorePhase::Loading, None) => {
            print_line(match job.restored.union(&job.cancelled).is_empty() {
                true => "The restore is cancelled, and keeps no slot closed.",
                false => "The restore was cancelled earlier, and its slots are all open again.",
            });
            print_skipped(seen);
            print_outcomes(&map, job, &job.cancelled);
        }
        (RestorePhase::Loading, Some(_)) => match name_slots(&map, &job.given_up) {
            Some(slots) => print_line(format!(
                "The last restore left slots {slots} undone, and its other slots stay restored. It is now forgotten, \
                 so running it again starts anew."
            )),
            None => {
                let slots = if job.is_of_all_lanes { "every slot" } else { "its slots" };
                print_line(format!(
                    "It is too late: the last restore has replaced {slots}, and that stays so."
                ));
                is_kept = job.is_complete() || !(is_reshaping || seen.is_finished_cancel());
            }
        },
        _ => print_line(NOTHING_UNDER_WAY),
    }
    if !is_kept {
        client.request(AdminRequest::EndRestore { id: job.id }).await?;
    }
    Ok(())
}

/// Cancels a `job` that keeps slots closed, and says what has become of each.
async fn open_slots(
    client: &mut ControllerClient,
    job: &RestoreStatus,
    wait: WaitArgs,
) -> anyhow::Result<()> {
    let id = runtime::process::seed();
    client.request(AdminRequest::CancelRestore { id }).await?;
    let advice = "the restore is cancelled, but some slots are still closed. It had begun to write those, or their \
         nodes are missing. They open by themselves once they can be written. Run this again then, \
         to learn which were emptied";
    let ended = follow(client, id, wait, advice).await?;
    ensure!(
        ended.closed_slots.is_empty(),
        "some slots are still closed:{}",
        crate::backup_source::describe_errors(&ended.errors)
    );
    let map = read_map(client).await?;
    let cancel = job_in(&map, id)?;
    client.request(AdminRequest::EndRestore { id }).await?;
    let slots = format::slots(&job.closed_slots, 24);
    print_line(format!("The restore has ended. These slots are open again: {slots}"));
    print_skipped(&ended);
    print_outcomes(&map, cancel, &job.closed_slots.iter().map(|it| it.lane).collect());
    let shelved = map.settings.shelved_restore.as_ref();
    if let Some(slots) = shelved.and_then(|job| name_slots(&map, &job.given_up)) {
        print_line(format!(
            "The restore that was set aside is undone in slots {slots}. Run it again with --replace, which replaces \
             only those, or cancel once more to end it too."
        ));
    }
    Ok(())
}

fn job_in(map: &ClusterMap, id: u64) -> anyhow::Result<&RestoreJob> {
    let job = map.settings.restore.as_ref().filter(|job| job.id == id);
    job.ok_or_else(|| {
        anyhow::anyhow!("another command has just replaced or ended the restore: run this again")
    })
}

/// Says which keys the slots have that a `cancel` has not left empty. It has `reopened` some lanes.
fn print_outcomes(map: &ClusterMap, cancel: &RestoreJob, reopened: &LaneSet) {
    let emptied = LaneSet::from_iter(cancel.skipped.iter().map(|it| it.lane));
    let replaced = cancel.restored.difference(&cancel.cancelled);
    let whole = reopened.difference(&replaced).difference(&emptied);
    let doubtful = whole.intersection(&cancel.doubtful);
    if !whole.is_empty() {
        print_line(
            "Those that it had not begun to write, and that had keys, still have their keys.",
        );
    }
    if let Some(slots) = name_slots(map, &replaced) {
        print_line(format!("These slots had been restored already, and stay so: {slots}"));
    }
    if let Some(slots) = name_slots(map, &doubtful) {
        print_line(format!(
            "Nodes have failed or lanes have moved meanwhile, so nothing shows whether these slots have their old keys \
             or the restored ones: {slots}"
        ));
    }
}
