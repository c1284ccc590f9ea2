//! What a restore would reach, worked out beforehand from listings and headers alone.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use cluster::ClusterId;

use crate::catalog::{self, Catalog, ChosenCheckpoint};
use crate::reader::{BackupReader, flawed};
use crate::{
    BackupError, ChainEntry, CheckpointName, DateDoubt, LogName, Manifest, ObjectFlaw, ObjectStore,
    SegmentName, SlotSpan, SlotsError, format,
};

/// How many logs are listed, or manifests read, at once.
const REQUESTS_AT_ONCE: usize = 32;

/// The checkpoints and segments of one cluster's backup.
pub struct BackupSurvey<'a> {
    reader: BackupReader<'a>,
    /// The complete checkpoints.
    pub catalog: Catalog,
    /// The objects that a restore passes over, since Stripewell did not give them their names.
    pub unknown_names: Vec<String>,
    logs: BTreeMap<LogName, Vec<(SegmentName, u64)>>,
    /// The entries of the last segment of every log.
    last_entries: Vec<ChainEntry>,
}

/// What a restore of some slots would bring back.
#[derive(Debug, Default)]
pub struct RestorePlan {
    /// Slots, and the Unix time before which every write to them that was acknowledged is restored.
    pub moments: Vec<(SlotSpan, u64)>,
    /// About how many keys those slots' lanes had at the last segment that is needed.
    pub keys: u64,
    /// The slots that are known not to be restorable. Reading the objects may find more.
    pub errors: Vec<SlotsError>,
}

/// The entries of the segments that have been opened, by segment.
pub(crate) type EntryCache = BTreeMap<SegmentName, Result<Vec<ChainEntry>, BackupError>>;

impl<'a> BackupSurvey<'a> {
    /// Lists a cluster's backup. The logs are listed after the manifests, since a manifest is
    /// written after the segments that it needs.
    pub fn read(store: &'a dyn ObjectStore, cluster: ClusterId) -> Result<Self, BackupError> {
        let (reader, catalog) = (BackupReader { store, cluster }, Catalog::read(store, cluster)?);
        let (mut logs, mut last_entries) = (BTreeMap::new(), Vec::new());
        let mut unknown = Vec::new();
        for names in catalog::logs(store, cluster)?.chunks(REQUESTS_AT_ONCE) {
            let listed = reader.list_logs(&Vec::from_iter(names.iter().map(|&log| (log, 0))))?;
            let mut lists = Vec::new();
            for (log, objects) in names.iter().zip(listed) {
                lists.push(log.segments_among(&objects));
                unknown
                    .extend(objects.into_iter().filter(|it| log.parse_segment(&it.name).is_none()));
            }
            let last: Vec<_> = lists.iter().filter_map(|list| list.last().copied()).collect();
            let opened = reader.open_segments(&last)?.into_iter().flatten();
            last_entries.extend(opened.flat_map(|it| it.header.description));
            logs.extend(names.iter().copied().zip(lists));
        }
        let unknown_names = format::unknown_names(store, cluster, unknown)?;
        Ok(Self { reader, catalog, unknown_names, logs, last_entries })
    }

    /// The gravest reason to doubt that a restore to `until_us` would go to that moment, if there is any.
    pub fn doubt(&self, until_us: u64) -> Result<Option<DateDoubt>, BackupError> {
        let doubts = DateDoubt::read(self.reader.store, self.reader.cluster)?.into_iter();
        Ok(doubts
            .filter(|it| it.affects(until_us))
            .max_by_key(|it| (it.is_final, it.step_us.unsigned_abs())))
    }

    /// Whether the cluster was ever written to, as far as its backup can be read.
    pub fn has_writes(&self) -> bool {
        self.last_entries.is_empty() || self.last_entries.iter().any(|entry| entry.has_writes)
    }

    /// How many segments the logs have, and their size.
    pub fn log_size(&self) -> (usize, u64) {
        let segments = || self.logs.values().flatten();
        (segments().count(), segments().map(|&(_, size_bytes)| size_bytes).sum())
    }

    /// What a restore of `slots` to `until_us`, or else to the latest moment, would bring back.
    pub fn plan(
        &self,
        slots: &[SlotSpan],
        until_us: Option<u64>,
    ) -> Result<RestorePlan, BackupError> {
        let all = self.catalog.choose_for_restore(until_us)?;
        let chosen: Vec<_> = slots.iter().flat_map(|&it| catalog::overlapping(&all, it)).collect();
        let (mut plan, mut cache) = (RestorePlan::default(), EntryCache::new());
        let mut counted = BTreeSet::new();
        let mut errors = self.lost_manifests(&chosen, until_us)?;
        for batch in chosen.chunks(REQUESTS_AT_ONCE) {
            let names: Vec<_> = batch.iter().filter_map(|it| it.checkpoint).collect();
            let mut manifests = self.reader.manifests(&names)?.into_iter();
            for &ChosenCheckpoint { slots, checkpoint } in batch {
                let entry = checkpoint.ok_or(BackupError::NoCheckpoint).and_then(|checkpoint| {
                    let manifest = manifests.next().expect("each checkpoint has an answer")?;
                    let listed = self.logs.get(&checkpoint.0.log).map_or(&[][..], Vec::as_slice);
                    self.reader.last_entry(checkpoint, manifest, listed, until_us, &mut cache)
                });
                match entry {
                    Ok(entry) => {
                        let moment_us = entry.complete_at_us.min(until_us.unwrap_or(u64::MAX));
                        plan.moments.push((slots, moment_us));
                        // In the midst of a reshape, one checkpoint may be chosen for several runs of slots.
                        if counted.insert(checkpoint) {
                            plan.keys = plan.keys.saturating_add(entry.keys);
                        }
                    }
                    Err(error) if error.is_damage() => errors.push(error.in_slots(slots)),
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(RestorePlan { errors: SlotsError::merge(errors), ..plan })
    }

    /// The slots whose checkpoints lack some part. This takes a listing for each lane, so [`Self::plan`] leaves it out.
    pub fn missing_parts(
        &self,
        slots: &[SlotSpan],
        until_us: Option<u64>,
    ) -> Result<Vec<SlotsError>, BackupError> {
        let (all, cluster) = (self.catalog.choose_for_restore(until_us)?, self.reader.cluster);
        let chosen = slots.iter().flat_map(|&it| catalog::overlapping(&all, it));
        let chosen = Vec::from_iter(chosen.filter_map(|it| Some((it.slots, it.checkpoint?))));
        let mut errors = Vec::new();
        for batch in chosen.chunks(REQUESTS_AT_ONCE) {
            let checkpoints = Vec::from_iter(batch.iter().map(|&(_, checkpoint)| checkpoint));
            let folders =
                checkpoints.iter().map(|(name, _)| (name.parts_folder(cluster), String::new()));
            let listings = self.reader.store.list(&Vec::from_iter(folders))?;
            let found = self.reader.manifests(&checkpoints)?.into_iter().zip(listings);
            for (&(slots, (name, _)), (manifest, listed)) in batch.iter().zip(found) {
                // The plan reports a manifest that cannot be read.
                let Ok(manifest) = manifest else { continue };
                let listed = BTreeSet::from_iter(listed.into_iter().map(|it| it.name));
                let mut parts = (0..manifest.parts).map(|number| name.part(cluster, number));
                let missing = parts.find(|part| !listed.contains(part));
                errors
                    .extend(missing.map(|part| flawed(&part, ObjectFlaw::Missing).in_slots(slots)));
            }
        }
        Ok(errors)
    }

    /// Finds the manifests that a log says were stored, and that would be chosen, but are gone.
    /// Without this check their slots would quietly go back to an earlier owner's chain.
    fn lost_manifests(
        &self,
        chosen: &[ChosenCheckpoint],
        until_us: Option<u64>,
    ) -> Result<Vec<SlotsError>, BackupError> {
        let stored = self.last_entries.iter().filter_map(|entry| entry.stored);
        let mut errors = Vec::new();
        for (name, time) in stored.filter(|&(_, time)| until_us.is_none_or(|until| time <= until)) {
            let is_outranked =
                |it: &ChosenCheckpoint| it.checkpoint.is_none_or(|it| it.0.rank < name.rank);
            let outranked = catalog::overlapping(chosen, name.slots).filter(is_outranked);
            let slots: Vec<_> = outranked.map(|it| it.slots).collect();
            let manifest = name.manifest(self.reader.cluster, time);
            if !slots.is_empty() && !self.reader.store.contains(&manifest)? {
                errors.push(SlotsError { slots, error: flawed(&manifest, ObjectFlaw::Missing) });
            }
        }
        Ok(errors)
    }
}

impl BackupReader<'_> {
    /// A chain's entry in the last segment that a restore would read from. Most chains go on to the
    /// end of their logs. The end of any other is found by bisection.
    pub fn last_entry(
        self,
        checkpoint @ (name, _): (CheckpointName, u64),
        manifest: Manifest,
        listed: &[(SegmentName, u64)],
        until_us: Option<u64>,
        cache: &mut EntryCache,
    ) -> Result<ChainEntry, BackupError> {
        let run = self.segment_run(name, manifest, listed, until_us)?;
        let mut entry_at = |index: usize| {
            let segment = run.segments[index];
            if let Entry::Vacant(vacant) = cache.entry(segment.0) {
                let opened = self.open_segments(&[segment])?.remove(0);
                vacant.insert(opened.map(|it| it.header.description));
            }
            let entries = cache[&segment.0].as_ref().map_err(Clone::clone)?;
            Ok::<_, BackupError>(entries.iter().find(|it| it.chain == manifest.chain).cloned())
        };
        let (mut within, mut beyond) = (0, run.segments.len() - 1);
        if let Some(entry) = entry_at(beyond)? {
            return run.gap.map_or(Ok(entry), Err);
        }
        while within + 1 < beyond {
            let middle = within.midpoint(beyond);
            *(if entry_at(middle)?.is_some() { &mut within } else { &mut beyond }) = middle;
        }
        entry_at(within)?.ok_or_else(|| self.invalid_lane(checkpoint))
    }
}

impl RestorePlan {
    /// The earliest and the latest of the slots' moments, if any slot can be restored.
    pub fn moment_range_us(&self) -> Option<(u64, u64)> {
        let times = || self.moments.iter().map(|&(_, time)| time);
        times().min().zip(times().max())
    }
}
