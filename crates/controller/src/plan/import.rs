//! The steps of a live import in the map. The operator's command decides each, and the controller only
//! checks that it follows from the job that the command saw. It also records what nodes learn of the source.

use cluster::{ClusterMap, ImportJob, ImportPhase, RestoreJob, ShardRecord};

use super::{MapBuilder, Objection, PlanInput, begin_flush};
use crate::LossList;

const OVERTAKEN: &str = "another command has changed the import meanwhile: see `stripewell status`";

/// Begins `job`, or puts it in place of its previous revision.
pub(crate) fn set_import(builder: &mut MapBuilder, job: &ImportJob) -> Result<(), Objection> {
    let settings = &builder.map.settings;
    if !job.source.is_complete() {
        return refuse("the source's shards must have each slot once");
    }
    let first_phase =
        if job.switch.keeps_both_sides { ImportPhase::GoneBack } else { ImportPhase::Checking };
    let began = match &settings.import {
        None if job.revision != 0 || job.phase != first_phase => {
            return refuse(OVERTAKEN);
        }
        None if settings.restore.as_ref().is_some_and(is_unfinished) => {
            return refuse("a restore or a flush is under way: see `stripewell status`");
        }
        None => builder.version(),
        // A repeated request gets no exception. Two commands can ask for equal jobs, and each must know
        // whether it was the one that made the change.
        Some(former)
            if former.id != job.id || former.revision.checked_add(1) != Some(job.revision) =>
        {
            return refuse(OVERTAKEN);
        }
        Some(former) if !former.phase.may_become(job.phase) || !has_same_slots(former, job) => {
            return refuse("the import cannot take that step");
        }
        Some(former) => former.began,
    };
    let mut next = ImportJob { began, ..job.clone() };
    // The command may have read the job before a node's finding was recorded.
    if let Some(former) = settings.import.as_ref().filter(|former| former.retries == job.retries) {
        for (shard, former) in next.source.shards.iter_mut().zip(&former.source.shards) {
            let stray_writes = &mut shard.record.stray_writes;
            *stray_writes = former.record.stray_writes.clone().or(stray_writes.take());
        }
    }
    builder.map.settings.import = Some(next);
    Ok(())
}

/// Records what each shard's worker has learned. That keeps the revision, so it fails no operator's command.
pub(crate) fn record_import_findings(builder: &mut MapBuilder, input: &PlanInput<'_>) {
    let Some(job) = &builder.map.settings.import else { return };
    let finding_of = |index: usize| {
        let worker = job.source.shards[index].worker(&builder.map);
        let stats = input.reports.get(&worker)?.stats?.import.as_ref()?;
        let finding = stats.findings.iter().find(|finding| finding.shard == index)?;
        let is_current = (stats.began == job.began) && (finding.revision == job.revision);
        (is_current && !finding.servers.is_empty()).then_some(finding)
    };
    let findings = Vec::from_iter((0..job.source.shards.len()).filter_map(finding_of));
    let Some(job) = &mut builder.map.settings.import else { return };
    for finding in findings {
        let shard = &mut job.source.shards[finding.shard];
        let stray_writes = shard.record.stray_writes.take().or(finding.record.stray_writes.clone());
        shard.servers.clone_from(&finding.servers);
        shard.record = ShardRecord { stray_writes, ..finding.record.clone() };
    }
}

/// Takes the job out of the map. Lanes that hold an incomplete or outdated copy are handed to a flush
/// in the same version, so that no client sees those keys.
pub(crate) fn end_import(
    builder: &mut MapBuilder,
    id: u64,
    revision: u64,
    flush_id: u64,
) -> Result<(), Objection> {
    let job = builder.map.settings.import.take_if(|job| job.id == id && job.revision == revision);
    let Some(job) = job else { return refuse(OVERTAKEN) };
    match job.phase {
        ImportPhase::Checking | ImportPhase::WayBack => Ok(()),
        _ if job.switch.keeps_both_sides => Ok(()),
        phase if (phase == ImportPhase::GoingBack) || !job.switch.unopened.is_empty() => {
            refuse("`stripewell go-back` is unfinished: run it again")
        }
        _ => begin_flush(builder, flush_id),
    }
}

/// Objects to a restore or a flush during an import. Either would undo what the import has written, or on the
/// way back be copied to the source.
pub(crate) fn check_no_import(map: &ClusterMap) -> Result<(), Objection> {
    let job = map.settings.import.as_ref().filter(|job| !job.switch.keeps_both_sides);
    match job.map(|job| job.phase) {
        None => Ok(()),
        Some(phase) if phase.sends_back() => refuse(
            "the same keys would be deleted or replaced in the cluster that this one has moved in \
             from. Return to that one with `stripewell go-back`, or leave it alone from now on with \
             `stripewell import --finish`",
        ),
        Some(_) => refuse("an import is under way: end it with `stripewell import --cancel`"),
    }
}

/// Cuts the source off from lanes that are about to be given up, since it may have the only copy of their keys.
///
/// While a majority votes, that is left to the operator, who can still send the other lanes' writes back.
/// An import that is following copies such lanes again by itself.
pub(crate) fn detach_source(
    builder: &mut MapBuilder,
    input: &PlanInput<'_>,
    list: &LossList,
) -> Result<(), Objection> {
    let map = &mut builder.map;
    let Some(job) = &mut map.settings.import else { return Ok(()) };
    let changes_keys =
        [&list.slots, &list.readable_slots, &list.unverified_slots].iter().any(|it| !it.is_empty());
    match job.phase {
        ImportPhase::CuttingOver if !input.lacks_majority => {
            return refuse("`stripewell cut-over` is unfinished: run it again");
        }
        ImportPhase::CuttingOver => job.phase = ImportPhase::Following,
        phase if phase.sends_back() && !input.lacks_majority => return check_no_import(map),
        phase if phase.sends_back() || (changes_keys && !job.switch.unopened.is_empty()) => {
            job.phase = ImportPhase::GoneBack;
            job.switch.unopened.clear();
            job.switch.keeps_both_sides = true;
        }
        _ if changes_keys && !job.switch.released.is_empty() => job.switch.released.clear(),
        _ => return Ok(()),
    }
    job.revision += 1;
    Ok(())
}

/// The same for lanes that are to be restored, which no import may be following.
pub(crate) fn detach_source_for_restore(
    builder: &mut MapBuilder,
    input: &PlanInput<'_>,
    list: &LossList,
) -> Result<(), Objection> {
    detach_source(builder, input, list)?;
    check_no_import(&builder.map).or_else(|_| {
        refuse("an import is under way, whose source has the keys: run `stripewell accept-loss` instead")
    })
}

fn is_unfinished(job: &RestoreJob) -> bool {
    !job.closed.is_empty()
}

fn has_same_slots(one: &ImportJob, other: &ImportJob) -> bool {
    let [one, other] = [one, other].map(|job| job.source.shards.iter().map(|shard| &shard.slots));
    one.eq(other)
}

fn refuse(reason: &str) -> Result<(), Objection> {
    Err(Objection::Refused(reason.to_owned()))
}
