//! Finds the lost lanes that the cluster's own backup has only as they were before an interrupted restore.

use backup::{Catalog, CheckpointRank};
use cluster::{ClusterMap, FirstCheckpoint, LaneId, LaneSet, RestoreJob, RestoreSource, SlotRange};
use controller::LossList;

use crate::backup_source::BackupSource;

/// The lanes of a `loss` that `source` brings back without the keys of the map's restore of every lane, if it has one.
pub async fn find_uncopied(
    map: &ClusterMap,
    loss: Option<&LossList>,
    source: &RestoreSource,
) -> anyhow::Result<LaneSet> {
    let mut jobs = map.settings.restores();
    let job = jobs.find(|job| job.replaces_everything() && source.is_latest_of(map.cluster));
    let (Some(job), Some(loss)) = (job.cloned(), loss) else { return Ok(LaneSet::default()) };
    let (lost, cluster) = ([&loss.slots[..], &loss.readable_slots].concat(), source.cluster);
    BackupSource::with(source.url.parse().map_err(anyhow::Error::msg)?, move |backup| {
        let chosen = Catalog::read(&backup.store, cluster)?.choose(None);
        let is_uncopied = |range: &&SlotRange| {
            let latest = chosen[chosen.partition_point(|it| it.slots.last < range.first.0)];
            !is_copied(&job, range.lane, latest.checkpoint.map(|(name, _)| name.rank))
        };
        Ok(lost.iter().filter(is_uncopied).map(|range| range.lane).collect())
    })
    .await
}

/// Whether the `latest` checkpoint of a lost lane has the keys of `job`.
///
/// A lane that is still closed was never copied. That must be said, since the controller may yet count it as restored,
/// on the last report of its dead owner.
fn is_copied(job: &RestoreJob, lane: LaneId, latest: Option<CheckpointRank>) -> bool {
    let latest = latest.map(|it| FirstCheckpoint { incarnation: it.version, number: it.number });
    job.restored.contains(lane) && (latest >= job.awaited_copies.get(&lane).copied())
}

#[cfg(test)]
mod tests {
    use cluster::{MapVersion, StripeId};

    use super::*;

    #[test]
    fn a_lost_lane_is_copied_only_if_it_was_opened_and_has_a_later_checkpoint() {
        let lane = LaneId { stripe: StripeId(0), place: 0 };
        let rank = |version, number| {
            Some(CheckpointRank { generation: version, version: MapVersion(version), number })
        };
        let mut job = RestoreJob::new(1, MapVersion(7), None, [lane].into_iter().collect());
        assert!(!is_copied(&job, lane, rank(5, 2)), "it is still closed");

        job.restored = std::mem::take(&mut job.closed);
        assert!(is_copied(&job, lane, rank(5, 3)), "its owner has reported the copy");
        job.awaited_copies.insert(lane, FirstCheckpoint { incarnation: MapVersion(5), number: 3 });
        let ranks = [None, rank(4, 9), rank(5, 2), rank(5, 3), rank(8, 0)];
        assert_eq!(ranks.map(|it| is_copied(&job, lane, it)), [false, false, false, true, true]);
    }
}
