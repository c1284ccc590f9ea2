//! Sees to it that a restore which replaces every key is tried first: by the nodes, or else by the command.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::bail;
use backup::{LaneLoader, SlotsError};
use cluster::{ClusterMap, RestoreJob, RestoreSource, SlotRange};
use controller::RestoreScope;
use keyspace::Superblock;
use stripe::Geometry;

use crate::backup_source::{self, BackupSource, describe_errors};
use crate::controller_client::ControllerClient;
use crate::import_job::read_map;
use crate::{import, print_line};

pub const DAMAGE_ADVICE: &str = "If the backup is damaged, mend it and run this again, try an earlier --until, or add --skip-damaged";

/// Returns the scope to ask for. Fails if the command has had to try `source` itself, and has found an obstacle.
///
/// The nodes cannot try it beside an unfinished restore, since a trial that fails opens every lane, and some may be
/// half written.
pub async fn arrange(
    client: &mut ControllerClient,
    source: &RestoreSource,
) -> anyhow::Result<RestoreScope> {
    let map = read_map(client).await?;
    let unfinished = map.settings.restore.clone().filter(RestoreJob::is_loading);
    if unfinished.is_none() {
        return Ok(RestoreScope::EverythingAfterTrial);
    }
    print_line("Trying it here first, while the keys stay in service.");
    let obstacles = find_obstacles(map, source.clone()).await?;
    if obstacles.is_empty() {
        return Ok(RestoreScope::Everything);
    }
    let is_in_use =
        unfinished.and_then(|job| job.source).is_some_and(|it| it.cluster == source.cluster);
    import::remove_staged(Some(source).filter(|_| !is_in_use)).await;
    bail!(describe_refusal(&obstacles, source.is_import))
}

/// Builds each lane as its owner would, and keeps only its length.
async fn find_obstacles(
    map: Arc<ClusterMap>,
    source: RestoreSource,
) -> anyhow::Result<Vec<String>> {
    BackupSource::with(source.url.parse().map_err(anyhow::Error::msg)?, move |backup| {
        let codec = node::codec_of(map.settings.compression);
        let loader = LaneLoader::new(source, Geometry::REAL, codec);
        let now_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let build = |range: SlotRange| {
            let superblock = Superblock::new(range.first.0..=range.last.0, map.seed);
            let lane =
                loader.load(&backup.store, superblock, now_ms, Geometry::REAL.capacity_bytes)?;
            Ok((range.lane, lane.bytes.len() as u64))
        };
        let title_and_units = ("Trying", "{pos}/{len} lanes");
        let (built, errors) = backup_source::read_each(map.slots.clone(), title_and_units, build)?;
        let overflow =
            controller::restore_overflow(&map, &built, |it| node::untried_restore_room(&map, it));
        Ok(SlotsError::merge(errors).iter().map(ToString::to_string).chain(overflow).collect())
    })
    .await
}

/// What the operator is told of a trial that has met these `obstacles`.
pub fn describe_refusal(obstacles: &[String], is_import: bool) -> String {
    let says = |words: &str| obstacles.iter().any(|it| it.contains(words));
    let advice = if says(status::KEYS_DO_NOT_FIT) {
        "Add nodes, and run this again"
    } else if is_import {
        "If the nodes cannot reach the staged keys, run this again with --staging"
    } else if says(backup::STORE_FAILED) {
        "Nothing shows the backup to be damaged: run this again once the store answers"
    } else {
        DAMAGE_ADVICE
    };
    let obstacles = describe_errors(obstacles);
    format!("nothing was changed, because the restore could not finish:{obstacles}\n{advice}")
}
