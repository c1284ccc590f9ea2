//! `stripewell go-back`.

use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, anyhow, bail, ensure};
use cluster::ImportPhase::{Checking, CuttingOver, Following, GoingBack, GoneBack, WayBack};
use cluster::{MasterIdentity, ShardProgress, SwitchRecord};
use mover::{NAMED_SOURCE, SourceArgs, Switch, Unsaved, describe_stray_writes};
use runtime::settings::values;
use status::format;

use super::reopen::reopen_source;
use super::{
    CATCH_UP_TIME, CLOSED_TIME, CompareArgs, PREPARATION_TIME, UNCHANGED, check_reopened, compare,
    defer_signals, settle,
};
use crate::controller_client::ControllerClient;
use crate::import_job::{JobHandle, NO_IMPORT, WithoutArgs};
use crate::{TargetArgs, print_line};

/// How often `go-back` waits for one shard's lanes to be sent back in full.
const MAX_RESENDS: u64 = 3;
/// A part's log that is no longer than this is emptied in one round.
const SHORT_LOG_KEYS: u64 = 1000;
const STILL_CLOSED: &str = "the source stays as it is, and this cluster keeps its keys";

#[derive(clap::Args)]
pub struct GoBackArgs {
    #[command(flatten)]
    compare: CompareArgs,
    /// First send every key to the source again, in place of whatever it holds
    #[arg(long, conflicts_with = "lose_unsent_writes")]
    resend: bool,
    /// With --resend, also overwrite this master, though an earlier run may have let clients write to it
    #[arg(long, value_name = "HOST:PORT", value_parser = values::address, requires = "resend")]
    #[arg(conflicts_with = "lose_unsent_writes")]
    overwrite: Vec<String>,
    /// Go back at once, and lose the writes that the source has not been sent
    #[arg(long, conflicts_with = "compare", group = "consent_to_loss")]
    lose_unsent_writes: bool,
    /// Let clients into this source again, as it is. This is for when the Stripewell cluster is gone, or has finished
    /// its move. A cluster that still runs is closed first
    #[arg(long, value_name = "HOST:PORT", value_parser = values::address, requires = "consent_to_loss", group = NAMED_SOURCE)]
    from: Option<String>,
    /// With --from, take it that no node serves any more, though some of their addresses cannot show that
    #[arg(long, requires = NAMED_SOURCE)]
    pub(super) cluster_is_gone: bool,
    #[command(flatten)]
    pub(super) without: WithoutArgs,
    #[command(flatten)]
    pub(super) target: TargetArgs,
    #[command(flatten)]
    pub(super) source: SourceArgs,
}

pub async fn go_back(args: GoBackArgs) -> anyhow::Result<ExitCode> {
    if let Some(from) = &args.from {
        return reopen_source(from, &args).await.map(|()| ExitCode::SUCCESS);
    }
    let client = &mut args.target.controller_client().await?;
    let mut handle = JobHandle::read(client).await?.context(NO_IMPORT)?;
    let source = handle.job.source.address.clone();
    let has_gone_back = handle.job.phase == GoneBack;
    let (mut switch, report) = match handle.job.phase {
        Checking | Following | CuttingOver => {
            bail!(
                "the clients have not left {source}. To end the import, run `stripewell import --cancel`"
            )
        }
        _ if handle.job.switch.keeps_both_sides => bail!(
            "the way back has ended, so no write is sent back. `stripewell go-back --lose-unsent-writes --from \
             {source}` opens the source, and `stripewell import --cancel` opens this cluster again, with its keys"
        ),
        _ if args.lose_unsent_writes => (give_writes_up(client, &mut handle, &args).await?, None),
        WayBack | GoingBack => {
            let (mut switch, compared) =
                prepare(client, &mut handle, &args).await.context(UNCHANGED)?;
            let start = Instant::now();
            close_lanes(client, &mut handle, &mut switch).await?;
            (switch, Some((compared, start)))
        }
        GoneBack => {
            let fence = handle.take_over(client, GoneBack, &args.without).await?;
            fence.check_agreement().context(STILL_CLOSED)?;
            (handle.switch(client, fence)?, None)
        }
    };
    let unsaved = open_source(client, &mut handle, &mut switch, &args, has_gone_back).await?;
    if let Some((compared, start)) = report {
        print_line(format!(
            "Gone back: {compared} matched, and writes paused for {:.2} s.",
            start.elapsed().as_secs_f64()
        ));
    }
    for server in switch.fence.absent_servers() {
        print_line(format!(
            "Warning: {server} cannot be reached, and may still be fenced when it comes back. Then run \
             `stripewell go-back --lose-unsent-writes --from {server}`."
        ));
    }
    switch.fence.end_move();
    if release_lanes(&mut handle) {
        let stored = handle.store(client, GoneBack).await;
        stored.context(
            "the source serves its clients, but this cluster does not know yet: run this again",
        )?;
    }
    check_reopened(&unsaved)?;
    print_line(format!(
        "{source} serves the clients now, and this cluster refuses them with LOADING.\n\
         `stripewell import --cancel` deletes the keys that are left here."
    ));
    Ok(ExitCode::SUCCESS)
}

/// Lets `import --cancel` delete the lanes' keys. Returns whether that changes the job.
fn release_lanes(handle: &mut JobHandle) -> bool {
    let record = &mut handle.job.switch;
    if record.unopened.is_empty() {
        return false;
    }
    record.released = std::mem::take(&mut record.unopened);
    true
}

/// Opens the source, once the map has closed the lanes for good. It `has_gone_back` if an earlier run did that.
///
/// The map lists the closed shards only between a failure and the next attempt to open them. So a command that is
/// killed leaves no claim that may be false.
async fn open_source(
    client: &mut ControllerClient,
    handle: &mut JobHandle,
    switch: &mut Switch,
    args: &GoBackArgs,
    has_gone_back: bool,
) -> anyhow::Result<Unsaved> {
    let mut closed_shards = match has_gone_back {
        true => handle.job.switch.closed_shards.clone(),
        false => Vec::from_iter(0..handle.job.source.shards.len()),
    };
    let outcome = async {
        // Once every owner has closed its lanes for good, no new sender can begin.
        switch.follow(&handle.job);
        await_closing(switch, args.lose_unsent_writes)?;
        if !args.lose_unsent_writes {
            check_masters(client, handle, switch, args, &mut closed_shards)
                .await
                .context(STILL_CLOSED)?;
        }
        if !std::mem::take(&mut handle.job.switch.closed_shards).is_empty() {
            handle.store(client, GoneBack).await.context(STILL_CLOSED)?;
        }
        let unsaved = switch.fence.lower_by_shard(&mut closed_shards);
        unsaved.context("some of the source's servers still refuse their clients: run this again")
    }
    .await;
    if outcome.is_err() && (closed_shards != handle.job.switch.closed_shards) {
        handle.job.switch.closed_shards = closed_shards;
        // Without this record, the next run only asks for more consent.
        _ = handle.store(client, GoneBack).await;
    }
    outcome
}

/// Waits until every owner has closed its lanes for good. If the operator `insists`, a silent one only gets a warning.
pub(super) fn await_closing(switch: &mut Switch, insists: bool) -> anyhow::Result<()> {
    if let Err(error) = switch.await_owners() {
        let doubt = format!("{error:#}. Its node may not know that the clients are going back");
        ensure!(
            insists,
            "{doubt}, so both sides are still closed. Run this again, or stop that node and add --lose-unsent-writes"
        );
        print_line(format!("Warning: {doubt}. Stop it, or it may go on serving them."));
    }
    Ok(())
}

/// Closes the lanes for good, whatever the source lacks.
async fn give_writes_up(
    client: &mut ControllerClient,
    handle: &mut JobHandle,
    args: &GoBackArgs,
) -> anyhow::Result<Switch> {
    // The import can then be cancelled even if the source is gone.
    if release_lanes(handle) {
        handle.store(client, GoneBack).await?;
        print_line(
            "The writes that only this cluster has are given up, so `stripewell import --cancel` would now delete them.",
        );
    }
    let fence = handle.open_fence(client, &args.without)?;
    fence.check_no_dissent().context(UNCHANGED)?;
    let switch = handle.switch(client, fence)?;
    handle.job.switch.released.clear();
    handle.store(client, GoneBack).await?;
    Ok(switch)
}

/// Has the source catch up while the lanes serve, and compares the two. Returns how many keys that were.
async fn prepare(
    client: &mut ControllerClient,
    handle: &mut JobHandle,
    args: &GoBackArgs,
) -> anyhow::Result<(Switch, String)> {
    // An earlier run has died before it decided, so the source is closed. The lanes must open even if it is gone.
    if handle.job.phase == GoingBack {
        handle.store(client, WayBack).await?;
    }
    let fence = handle.take_over(client, WayBack, &args.without).await?;
    fence.check_agreement()?;
    let mut switch = handle.switch(client, fence)?;
    switch.fence.check_slots(&handle.job.source)?;
    if args.resend {
        handle.overwrite_source(client, &mut switch).await?;
    }
    check_no_stray_writes(handle, &mut switch)?;
    let mut scope = args.compare;
    if let Some(master) = switch.fence.begin_counting()?
        && scope.compare.take().is_some()
    {
        print_line(format!(
            "{master} has restarted or reset its statistics, so it may have evicted keys unseen. Comparing all keys."
        ));
    }
    await_short_logs(client, &mut switch).await?;
    let compared = compare(&mut switch, scope, true)?;
    await_short_logs(client, &mut switch).await?;
    Ok((switch, compared))
}

fn check_no_stray_writes(handle: &JobHandle, switch: &mut Switch) -> anyhow::Result<()> {
    let found = handle.stray_writes(Some(&mut switch.fence))?;
    found.map_or(Ok(()), |found| bail!(describe_stray_writes(&found)))
}

/// Waits until the source lacks only a few writes. To send whole lanes again may take minutes, so this waits for
/// as long as that advances.
async fn await_short_logs(
    client: &mut ControllerClient,
    switch: &mut Switch,
) -> anyhow::Result<()> {
    let mut shards_now = async || {
        anyhow::Ok(client.status().await?.import.map(|import| import.shards).unwrap_or_default())
    };
    let first = shards_now().await?;
    let mut previous = first.clone();
    while let Err(error) = switch.await_way_back(SHORT_LOG_KEYS, Instant::now() + PREPARATION_TIME)
    {
        let latest = shards_now().await?;
        if !is_resend_advancing(&first, &previous, &latest) {
            let problem = latest.iter().find_map(|shard| shard.problem.as_ref());
            return Err(problem.map_or(anyhow!("{error:#}"), |it| anyhow!("{error:#}: {it}")));
        }
        let keys = latest.iter().map(|shard| shard.copied_keys).sum();
        print_line(format!(
            "Waiting for lanes that are being sent back in full: {} keys so far.",
            format::amount(keys)
        ));
        previous = latest;
    }
    Ok(())
}

/// Whether some shard has got further since the `previous` look. One that has begun again and again since the
/// `first` is outrun by the clients' writes, and would never end.
fn is_resend_advancing(
    first: &[ShardProgress],
    previous: &[ShardProgress],
    latest: &[ShardProgress],
) -> bool {
    first.iter().zip(previous).zip(latest).any(|((first, previous), latest)| {
        let has_advanced = latest.copied_keys != previous.copied_keys;
        has_advanced && (latest.copies <= first.copies + MAX_RESENDS)
    })
}

/// Closes the lanes for good, once the source has every write.
async fn close_lanes(
    client: &mut ControllerClient,
    handle: &mut JobHandle,
    switch: &mut Switch,
) -> anyhow::Result<()> {
    let (_signals, start) = (defer_signals()?, Instant::now());
    switch.fence.set_deadline(Some(start + CLOSED_TIME));
    let outcome = async {
        handle.store(client, GoingBack).await?;
        switch.follow(&handle.job);
        switch.await_way_back(0, start + CATCH_UP_TIME)?;
        switch.compare_suspects()?;
        check_no_stray_writes(handle, switch)?;
        switch.fence.check_slots(&handle.job.source)?;
        // The source may have failed over or evicted meanwhile, and lost what it had confirmed.
        handle.job.switch.unopened = switch.await_way_back(0, start + CLOSED_TIME)?;
        // The logs were seen to be empty after the masters were asked, and the last keys may have evicted others.
        let is_same = switch.await_way_back(0, start + CLOSED_TIME)? == handle.job.switch.unopened;
        let counted = switch.inspect_masters()?.into_iter().map(|(master, _)| master);
        ensure!(
            is_same && counted.eq(handle.job.switch.unopened.iter().cloned()),
            "the source has just failed over, or evicted keys, or reset its statistics"
        );
        handle.store(client, GoneBack).await
    }
    .await;
    switch.fence.set_deadline(None);
    let Err(error) = outcome else { return Ok(()) };
    handle.job.switch.unopened.clear();
    let is_done = settle(client, handle, WayBack, GoneBack).await.context(format!("{error:#}"))?;
    if is_done { Ok(()) } else { Err(error.context(UNCHANGED)) }
}

/// Fails unless each master is the one that had every write when the lanes closed, or `args` let it be overwritten.
async fn check_masters(
    client: &mut ControllerClient,
    handle: &mut JobHandle,
    switch: &mut Switch,
    args: &GoBackArgs,
    closed_shards: &mut Vec<usize>,
) -> anyhow::Result<()> {
    let masters = switch.inspect_masters()?;
    closed_shards.retain(|&shard| masters.get(shard).is_some_and(|(_, is_open)| !is_open));
    let SwitchRecord { unopened, released, .. } = &handle.job.switch;
    let compared = if unopened.is_empty() { released.clone() } else { unopened.clone() };
    if compared.is_empty() {
        ensure!(
            !args.resend,
            "no key can be sent any more, because this cluster's writes were given up, or it has lost keys since"
        );
        let Some((master, _)) = masters.iter().find(|(_, is_open)| !is_open) else { return Ok(()) };
        bail!(
            "{} is fenced, and nothing shows which writes it has. Add --lose-unsent-writes to open it as it is",
            master.address
        );
    }
    let is_master = |address: &&String| masters.iter().any(|(it, _)| it.address == **address);
    if let Some(address) = args.overwrite.iter().find(|it| !is_master(it)) {
        bail!("{address} is not a master of the source");
    }
    let is_doubtful = |&shard: &usize| {
        let (master, is_open) = &masters[shard];
        args.overwrite.contains(&master.address)
            || !has_every_write(&compared[shard], master, *is_open)
    };
    let doubtful = Vec::from_iter((0..masters.len()).filter(is_doubtful));
    if doubtful.is_empty() {
        return Ok(());
    }
    let address = |&shard: &usize| masters[shard].0.address.as_str();
    let opened = doubtful.iter().filter(|shard| !closed_shards.contains(shard)).map(address);
    check_consent(&Vec::from_iter(doubtful.iter().map(address)), &Vec::from_iter(opened), args)?;
    handle.job.switch.unopened = compared;
    // Counting afresh would clear a master for the next run, should this one fail. So the map keeps the doubt.
    doubtful.iter().for_each(|&shard| handle.job.switch.unopened[shard].run_id.clear());
    handle.store(client, GoneBack).await?;
    switch.fence.begin_counting()?;
    let masters = switch.inspect_masters()?;
    switch.overwrite_masters(&doubtful, &handle.claim())?;
    let filled = switch.inspect_masters()?;
    for shard in doubtful {
        let master = &filled[shard].0;
        ensure!(
            *master == masters[shard].0,
            "{} evicts keys. Raise its `maxmemory`",
            master.address
        );
        handle.job.switch.unopened[shard] = master.clone();
    }
    handle.store(client, GoneBack).await
}

/// Fails unless the operator has asked to overwrite the `doubtful` masters, and has named those that may have been
/// `opened` to clients.
fn check_consent(doubtful: &[&str], opened: &[&str], args: &GoBackArgs) -> anyhow::Result<()> {
    if args.resend && opened.iter().all(|&master| args.overwrite.iter().any(|it| it == master)) {
        return Ok(());
    }
    let flags = String::from_iter(opened.iter().map(|master| format!(" --overwrite {master}")));
    let cost = match opened {
        [] => String::new(),
        _ => format!(
            ". Clients may have written to {} since, and a resend deletes those writes",
            opened.join(", ")
        ),
    };
    bail!(
        "{}{} has restarted, failed over or evicted keys since it was compared, so it may lack writes that only this \
         cluster has{cost}. Run `stripewell go-back --resend{flags}` to send it every key again, or `stripewell \
         go-back --lose-unsent-writes` to take it as it is",
        if doubtful.len() > 1 { "each of " } else { "" },
        doubtful.join(", ")
    )
}

/// Whether the `present` master still has what the `compared` one had. Once an earlier run has opened it, its
/// evictions are its own business.
fn has_every_write(compared: &MasterIdentity, present: &MasterIdentity, is_open: bool) -> bool {
    let is_untouched = (compared.replication_id == present.replication_id)
        && (compared.evicted_keys == present.evicted_keys);
    (compared.run_id == present.run_id) && (is_open || is_untouched)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn go_back_waits_for_a_resend_until_it_stalls_or_keeps_starting_again() {
        let shard =
            |copies, copied_keys| [ShardProgress { copies, copied_keys, ..Default::default() }];
        let advances = |latest: [_; 1]| is_resend_advancing(&shard(1, 0), &shard(1, 500), &latest);
        assert!(advances(shard(1, 900)));
        assert!(advances(shard(2, 100)), "a second failure has it begin again");
        assert!(!advances(shard(1, 500)));
        assert!(!advances(shard(2 + MAX_RESENDS, 900)));
    }
}
