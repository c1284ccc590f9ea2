//! `stripewell restore --match`. It closes no lane, and puts no job into the map: this process reads the keys, and
//! writes them as a client would.

use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use backup::{BackupKeys, MatchingKeys};
use cluster::{ClusterSettings, RestoreSource};
use commands::KeyPattern;
use mover::MatchWriter;
use status::format;
use stripe::Geometry;

use crate::backup_source::{
    self, BackupSource, describe_errors, describe_moments, describe_repair,
};
use crate::controller_client::ControllerClient;
use crate::import_job::read_map;
use crate::print_line;
use crate::restore::RestoreArgs;

pub async fn run(
    client: &mut ControllerClient,
    pattern: KeyPattern,
    args: &RestoreArgs,
) -> anyhow::Result<()> {
    let (status, map) = (client.status().await?, read_map(client).await?);
    let settings = &map.settings;
    ensure!(
        settings.cluster_version >= ClusterSettings::TICKET_VERSION,
        "nothing was changed, because --match needs cluster version 4: finish the upgrade"
    );
    ensure!(
        settings.restore.as_ref().is_none_or(|job| job.closed.is_empty())
            && !map.import_phase().is_some_and(|phase| phase.refuses_clients()),
        "nothing was changed, because a restore, a flush or an import keeps keys closed: see `stripewell status`"
    );
    let url = args.from.clone().map_or_else(|| backup_source::url_of(&status), Ok)?;
    let cluster = args.cluster.or(args.from.is_none().then_some(map.cluster));
    let (until_us, trusts_dates, wanted) = (args.until, args.trust_dates, pattern.clone());
    let read = BackupSource::with(url.clone(), move |source| {
        let (survey, slots) = (source.survey(cluster)?, MatchingKeys::slots_of(&wanted));
        let plan = backup_source::plan(&survey, &[slots], until_us, trusts_dates)?;
        let moments = describe_moments(&plan).filter(|_| plan.errors.is_empty());
        let moments = moments.with_context(|| describe_errors(&plan.errors))?;
        let origin = RestoreSource {
            announced_us: plan.moment_range_us().map(|(earliest_us, _)| earliest_us),
            ..RestoreSource::backup(source.url.to_string(), survey.catalog.cluster, until_us)
        };
        let keys = BackupKeys::new(origin.clone(), Geometry::REAL);
        Ok((MatchingKeys::read(&keys, &source.store, &wanted)?, moments, origin))
    });
    let (keys, moments, origin) =
        read.await.context("nothing was changed, because the keys cannot be read")?;
    if let Some(key) = &keys.oversized_key {
        anyhow::bail!(
            "nothing was changed, because {} has over 100,000 members or 16 MiB, which no transaction can restore. Use \
             a pattern without it, or restore every key",
            format::key(key)
        );
    }
    crate::standby::check_moment_is_own(&map, &origin)?;

    let credentials = client.credentials().clone();
    let mut writer = MatchWriter::new(&map, &credentials, &pattern);
    let present =
        writer.find().context("nothing was changed, because the cluster cannot be searched")?;
    let slots = BTreeSet::from_iter(keys.slots().chain(present.keys().copied()));
    let present_in = |slot| present.get(&slot).map_or(&[][..], Vec::as_slice);
    let restored = format::count(slots.iter().map(|&it| keys.keys_in(it).count()).sum(), "key");
    let newer = present.values().flatten().filter(|key| !keys.contains(key)).count();
    print_line(format!(
        "The backup in {url} has {restored} that match, as of {moments}. The cluster has {} that it lacks.",
        format::count(newer, "matching key")
    ));
    if let Some(slot) = slots.iter().find(|&&it| keys.transaction(it, present_in(it)).is_none()) {
        anyhow::bail!(
            "nothing was changed, because the matching keys of slot {slot} are more than the 16 MiB of one \
             transaction: use narrower patterns"
        );
    }
    if slots.iter().any(|&slot| !writer.can_watch(&keys, slot, present_in(slot))) {
        print_line(
            "These keys are not watched, so a matching key that a client creates meanwhile may stay.",
        );
    }
    if args.dry_run {
        return Ok(());
    }
    let mut deleted = 0;
    for slot in slots {
        deleted += writer.set_back(&keys, slot, present_in(slot)).with_context(|| {
            format!(
                "slot {slot} may not have been set back. The slots below it have been, and those above it are \
                 unchanged. Run this again, with the same moment"
            )
        })?;
    }
    crate::backup::await_change(client, "restore", args.wait).await?;
    print_line(format!("Restored {restored}, and deleted {}.", format::count(deleted, "key")));
    keys.repaired_keys.iter().for_each(|key| print_line(describe_repair(key)));
    Ok(())
}
