//! Holds a reader to what the operator was told of a backup.
//!
//! The operator's command surveys the store and announces a moment. Each node then lists the store for itself, and
//! may see something else: an empty mount point, leftovers under one, or an old copy. It must neither load that
//! as if it were the announced moment, nor take it for damage that may be skipped.

use cluster::RestoreSource;

use crate::catalog::ChosenCheckpoint;
use crate::plan::EntryCache;
use crate::reader::BackupReader;
use crate::{BackupError, CheckpointName, ObjectFlaw, SlotSpan};

/// Returns the `checkpoint` of `slots`, which is one of those `chosen`, if its log reaches the announced moment.
pub(crate) fn check_announced(
    source: &RestoreSource,
    reader: BackupReader<'_>,
    chosen: &[ChosenCheckpoint],
    slots: SlotSpan,
    checkpoint: Option<(CheckpointName, u64)>,
) -> Result<(CheckpointName, u64), BackupError> {
    let checkpoint = checkpoint.ok_or(BackupError::NoCheckpoint);
    let Some(announced_us) = source.announced_us else { return checkpoint };
    // These are the very reads that the command has made, so it knows of any damage that they can meet.
    let outcome = checkpoint.and_then(|checkpoint @ (name, _)| {
        let manifest = reader.manifest(checkpoint)?;
        let listed = reader.segments(&[(name.log, name.first_segment)])?.concat();
        let cache = &mut EntryCache::new();
        let entry = reader.last_entry(checkpoint, manifest, &listed, source.until_us, cache)?;
        (entry.complete_at_us >= announced_us).then_some(checkpoint).ok_or(BackupError::Behind)
    });
    outcome.map_err(|error| {
        if error.is_damage() && !is_known_damage(source, chosen, slots) {
            BackupError::OtherView(error.into())
        } else {
            error
        }
    })
}

/// What an `error` means that was met in a lane's pages or log. The command has listed all those objects, so it
/// knows which are missing. It has not read them, so it knows of no other damage.
pub(crate) fn judge_lane_error(
    source: &RestoreSource,
    chosen: &[ChosenCheckpoint],
    slots: SlotSpan,
    error: BackupError,
) -> BackupError {
    let is_missing = matches!(error, BackupError::Object(_, ObjectFlaw::Missing));
    if is_missing && source.damaged_slots.is_some() && !is_known_damage(source, chosen, slots) {
        BackupError::OtherView(error.into())
    } else {
        error
    }
}

fn is_known_damage(source: &RestoreSource, chosen: &[ChosenCheckpoint], slots: SlotSpan) -> bool {
    match &source.damaged_slots {
        Some(damaged) => {
            let is_damaged = |slot| damaged.iter().any(|it| (it.0.0..=it.1.0).contains(&slot));
            (slots.first..=slots.last).all(is_damaged)
        }
        // A job that was stored in version 2 has no list. A store with no checkpoint at all is still another store.
        None => source.skips_damage && chosen.iter().any(|it| it.checkpoint.is_some()),
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use cluster::{ClusterId, HashSlot, MapVersion, NodeId};
    use stripe::Geometry;

    use super::*;
    use crate::{
        BackupKeys, ChainEntry, CheckpointRank, KeySource, LogName, Manifest, MemoryStore,
        NewObject, ObjectStore, SegmentName,
    };

    pub const CLUSTER: ClusterId = ClusterId(1);
    const LOW: SlotSpan = SlotSpan { first: 0, last: 99 };
    pub const HIGH: SlotSpan = SlotSpan { first: 100, last: 199 };

    /// A backup of empty lanes, each of which is complete up to its own moment.
    fn store_with(lanes: &[(SlotSpan, u64)]) -> MemoryStore {
        store_of_version(1, lanes)
    }

    pub fn without_pages(store: MemoryStore) -> MemoryStore {
        store.objects.borrow_mut().retain(|name, _| !name.contains("/pages/"));
        store
    }

    /// The same as [`store_with`], by owners that began in this version of the map.
    pub fn store_of_version(version: u64, lanes: &[(SlotSpan, u64)]) -> MemoryStore {
        let store = MemoryStore::default();
        let put = |it: NewObject| store.put(it.name(), it.encode()).unwrap();
        for (node, &(slots, complete_at_us)) in (1..).zip(lanes) {
            let log = LogName { node: NodeId(node), began: MapVersion(version) };
            let rank = CheckpointRank { generation: 1, version: MapVersion(version), number: 0 };
            let name = CheckpointName { slots, rank, log, first_segment: 0 };
            let manifest = Manifest { chain: 0, place: 0, parts: 1, last_segment: 0 };
            put(NewObject::manifest(name.manifest(CLUSTER, 1), manifest));
            put(NewObject::part(CLUSTER, name, 0, vec![0; 20].into()));
            let (chain, keys, has_writes, stored, pending) = Default::default();
            let entry =
                ChainEntry { chain, slots, complete_at_us, keys, has_writes, stored, pending };
            let segment = SegmentName { log, number: 0, closed_at_us: complete_at_us };
            put(NewObject::segment(CLUSTER, segment, [(entry, Vec::new())]));
        }
        store
    }

    fn announced(moment_us: u64) -> RestoreSource {
        let source = RestoreSource::backup(String::new(), CLUSTER, None);
        RestoreSource { announced_us: Some(moment_us), ..source }
    }

    fn skipping(damaged: Option<&[SlotSpan]>) -> RestoreSource {
        let run = |span: &SlotSpan| (HashSlot(span.first), HashSlot(span.last));
        let damaged_slots = damaged.map(|spans| spans.iter().map(run).collect());
        RestoreSource { skips_damage: true, damaged_slots, ..announced(500) }
    }

    /// How many runs of the high slots are skipped.
    fn read(store: &MemoryStore, source: RestoreSource) -> Result<usize, BackupError> {
        let keys = BackupKeys::new(source, Geometry::REAL);
        keys.read(store, HIGH, &mut |_| Ok(())).map(|it| it.len()).map_err(|it| it.error)
    }

    fn other_view(cause: BackupError) -> Result<usize, BackupError> {
        Err(BackupError::OtherView(cause.into()))
    }

    #[test]
    fn a_lane_whose_log_ends_before_the_announced_moment_is_not_loaded() {
        let store = store_with(&[(HIGH, 499)]);
        assert_eq!(read(&store, announced(499)), Ok(0));
        assert_eq!(read(&store, announced(500)), other_view(BackupError::Behind));
        assert_eq!(read(&store, skipping(Some(&[]))), other_view(BackupError::Behind));
        assert_eq!(read(&store, skipping(Some(&[HIGH]))), Ok(1));
    }

    #[test]
    fn missing_pages_are_skipped_only_if_the_command_has_missed_them_too() {
        let (whole, partial) =
            (store_with(&[(HIGH, 500)]), without_pages(store_with(&[(HIGH, 500)])));
        let after_survey_of = |store: &MemoryStore| {
            let errors = crate::BackupSurvey::read(store, CLUSTER)
                .unwrap()
                .missing_parts(&[HIGH], None)
                .unwrap();
            skipping(Some(&Vec::from_iter(errors.into_iter().flat_map(|it| it.slots))))
        };
        assert_eq!(read(&partial, after_survey_of(&partial)), Ok(1));
        assert!(matches!(read(&partial, after_survey_of(&whole)), Err(BackupError::OtherView(_))));
    }

    #[test]
    fn a_missing_checkpoint_is_skipped_only_if_the_command_has_missed_it_too() {
        let (partial, empty) = (store_with(&[(LOW, 500)]), store_with(&[]));
        let unseen = other_view(BackupError::NoCheckpoint);
        assert_eq!(read(&partial, skipping(Some(&[HIGH]))), Ok(1));
        assert_eq!(read(&partial, skipping(Some(&[LOW]))), unseen);
        assert_eq!(read(&empty, skipping(Some(&[]))), unseen);
        assert_eq!(read(&empty, skipping(None)), unseen);
        assert_eq!(read(&partial, skipping(None)), Ok(1));
    }
}
