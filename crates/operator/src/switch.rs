//! `stripewell cut-over` and `stripewell go-back`, which move the clients between an import's source and the lanes.
//!
//! At no moment do both sides serve. One is closed before the map's change that decides the move, and the other
//! is opened after it. A command that fails before that change opens the first side again. One that is killed
//! leaves a phase in the map from which the next run can go on.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use cluster::ImportPhase::{self, Checking, CuttingOver, Following, GoingBack, GoneBack, WayBack};
use cluster::{ShardProgress, ShardState};
use mover::{Fence, Source, SourceArgs, SourceCheck, Switch};
use runtime::settings::values;
use status::format;
use tokio::signal::unix::{SignalKind, signal};

use crate::controller_client::ControllerClient;
use crate::import_job::{JobHandle, NO_IMPORT};
use crate::{TargetArgs, print_line, progress};

/// The source ends the pause by itself after this long, even if this command dies.
const MAX_PAUSE: Duration = Duration::from_millis(1900);
/// How much of the pause may go on waiting for the other side. The rest is for comparing, and for the map.
const CATCH_UP_TIME: Duration = Duration::from_millis(1000);
/// How long the other side may take to catch up before the pause. That outlasts a failover.
const PREPARATION_TIME: Duration = Duration::from_secs(15);
/// How often `go-back` waits for one shard's lanes to be sent back in full.
const MAX_RESENDS: u64 = 3;
/// A part's log that is no longer than this is emptied in one round.
const SHORT_LOG_KEYS: u64 = 1000;
/// How long a command tries to learn whether its change of the map has landed.
const SETTLING_TIME: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, clap::Args)]
struct CompareArgs {
    /// Compare only about this many keys [default: all]
    #[arg(long, value_name = "KEYS", value_parser = values::count)]
    compare: Option<usize>,
}

#[derive(clap::Args)]
pub struct CutOverArgs {
    #[command(flatten)]
    compare: CompareArgs,
    /// Cut over though some of the source's servers are down, or cannot save their users. Give this only if no
    /// client can reach such a server after it has restarted
    #[arg(long)]
    unsaved_fence: bool,
    #[command(flatten)]
    target: TargetArgs,
}

#[derive(clap::Args)]
pub struct GoBackArgs {
    #[command(flatten)]
    compare: CompareArgs,
    /// First send every key to the source again, in place of whatever it holds
    #[arg(long, conflicts_with = "lose_unsent_writes")]
    resend: bool,
    /// Go back at once, and lose the writes that the source has not been sent
    #[arg(long, conflicts_with = "compare")]
    lose_unsent_writes: bool,
    /// Only let clients into this source again, as it is. This is for when the Stripewell cluster is gone
    #[arg(long, value_name = "HOST:PORT", value_parser = values::address, requires = "lose_unsent_writes")]
    from: Option<String>,
    #[command(flatten)]
    target: TargetArgs,
    #[command(flatten)]
    source: SourceArgs,
}

pub async fn cut_over(args: CutOverArgs) -> anyhow::Result<ExitCode> {
    let client = &mut args.target.controller_client().await?;
    let mut handle = JobHandle::read(client).await?.context(NO_IMPORT)?;
    let source = handle.job.source.address.clone();
    match handle.job.phase {
        Following | CuttingOver => {}
        WayBack => {
            print_line(format!("The cut-over from {source} is done already."));
            return Ok(ExitCode::SUCCESS);
        }
        Checking | GoingBack | GoneBack => {
            bail!("the import is not following {source}: see `stripewell status`")
        }
    }
    let import = client.status().await?.import;
    let mut switch = handle.take_over(client, Following).await?;
    // An earlier run may have been killed with the fence up.
    switch.fence.lower()?;
    if let Some(import) = import.filter(|it| it.count(ShardState::Stopped) > 0) {
        bail!("{UNCHANGED}: the import has stopped at {}", import.problem().unwrap_or_default());
    }
    check_fence_lasts(&mut switch.fence, &args, handle.job.source.is_cluster).context(UNCHANGED)?;
    let prepared = switch.await_source_writes(Instant::now() + PREPARATION_TIME);
    let compared =
        prepared.and_then(|_| compare(&mut switch, args.compare, false)).context(UNCHANGED)?;

    let _signals = defer_signals()?;
    let (mut paused_at, mut is_fenced) = (None, false);
    let outcome = async {
        handle.store(client, CuttingOver).await?;
        switch.follow(&handle.job);
        switch.track_changes()?;
        switch.await_source_writes(Instant::now() + PREPARATION_TIME)?;

        let start = *paused_at.insert(Instant::now());
        switch.pause(MAX_PAUSE)?;
        let (theirs, ours) = switch.await_source_writes(start + CATCH_UP_TIME)?;
        ensure!(
            theirs == ours,
            "the source has {}, and this cluster {ours}",
            format::count(theirs as usize, "key")
        );
        switch.compare_suspects()?;
        is_fenced = true;
        switch.fence.raise()?;
        check_fence_lasts(&mut switch.fence, &args, handle.job.source.is_cluster)?;
        // The pause rests on a clock, and a failover ends it. Only the fence shows that no write can follow.
        switch.await_source_writes(Instant::now() + CATCH_UP_TIME / 2)?;
        handle.store(client, WayBack).await
    }
    .await;

    if let Err(error) = outcome {
        if !is_fenced {
            // The pause ends by itself if this fails.
            _ = switch.fence.unpause();
        }
        if !settle(client, &mut handle, Following, WayBack).await.context(format!("{error:#}"))? {
            if is_fenced {
                let lowered = switch.fence.lower().and(switch.fence.unpause());
                lowered.context(format!("{error:#}. Some of the source's servers may still refuse their clients: run this again"))?;
            }
            return Err(error.context(UNCHANGED));
        }
    }
    // The writes that have waited now get `NOPERM`.
    _ = switch.fence.unpause();
    let pause = paused_at.map_or(Duration::ZERO, |start| start.elapsed());
    switch.follow(&handle.job);
    // This only tidies the count of keys.
    _ = switch.await_owners();
    switch.fence.close(false);
    print_line(format!(
        "Cut over: {compared} matched, and writes paused for {:.2} s.\n\
         This cluster serves the clients now, and {source} refuses them with NOPERM.\n\
         It is sent every change, for `stripewell go-back`, until `stripewell import --finish`.",
        pause.as_secs_f64()
    ));
    Ok(ExitCode::SUCCESS)
}

const UNCHANGED: &str = "the clients stay where they are";

/// Has every server save its users, and fails if one would come back from a restart with other users than it has.
fn check_fence_lasts(
    fence: &mut Fence,
    args: &CutOverArgs,
    is_cluster: bool,
) -> anyhow::Result<()> {
    const DANGER: &str = "so after a restart it could take writes that never reach this cluster";
    const OVERRIDE: &str = "Or add --unsaved-fence, if no client can reach it after a restart";
    let unsaved = fence.save()?;
    if args.unsaved_fence {
        return Ok(());
    }
    if let Some((server, reason)) = unsaved.first() {
        bail!(
            "{server} cannot save its users ({reason}), {DANGER}. Give it an `aclfile` or a configuration file \
             that it can write. {OVERRIDE}. That goes for {} in all",
            format::count(unsaved.len(), "server")
        );
    }
    // Only a cluster can say that a server is gone for good.
    if let Some(server) = fence.absent_servers().first().filter(|_| is_cluster) {
        bail!(
            "{server} is down and cannot be fenced, {DANGER}. Bring it back, or remove it with `CLUSTER FORGET`. \
             {OVERRIDE}"
        );
    }
    Ok(())
}

pub async fn go_back(args: GoBackArgs) -> anyhow::Result<ExitCode> {
    if let Some(from) = &args.from {
        return reopen_source(from, &args).await;
    }
    let client = &mut args.target.controller_client().await?;
    let mut handle = JobHandle::read(client).await?.context(NO_IMPORT)?;
    let source = handle.job.source.address.clone();
    let (mut switch, report) = match handle.job.phase {
        Checking | Following | CuttingOver => {
            bail!(
                "the clients have not left {source}. To end the import, run `stripewell import --cancel`"
            )
        }
        WayBack | GoingBack if !args.lose_unsent_writes => {
            let mut switch = handle.take_over(client, WayBack).await?;
            if args.resend {
                switch.overwrite_source()?;
            }
            switch.check_unbreached().context(UNCHANGED)?;
            await_short_logs(client, &mut switch).await.context(UNCHANGED)?;
            let compared = compare(&mut switch, args.compare, true).context(UNCHANGED)?;
            await_short_logs(client, &mut switch).await.context(UNCHANGED)?;
            let start = Instant::now();
            close_lanes(client, &mut handle, &mut switch).await?;
            (switch, Some((compared, start)))
        }
        WayBack | GoingBack | GoneBack => (handle.take_over(client, GoneBack).await?, None),
    };
    // Once every owner has closed its lanes for good, no sender can read a key to overwrite a newer one with.
    switch.follow(&handle.job);
    if let Err(error) = switch.await_owners() {
        let doubt = format!("{error:#}. Its node may not know that the clients are going back");
        ensure!(
            args.lose_unsent_writes,
            "{doubt}, so both sides are still closed. Run this again, or stop that node and add --lose-unsent-writes"
        );
        print_line(format!("Warning: {doubt}. Stop it, or it may go on serving them."));
    }
    switch
        .fence
        .lower()
        .context("some of the source's servers still refuse their clients: run this again")?;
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
    switch.fence.close(true);
    print_line(format!(
        "{source} serves the clients now, and this cluster refuses them with LOADING.\n\
         `stripewell import --cancel` deletes the keys that are left here."
    ));
    Ok(ExitCode::SUCCESS)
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
            return Err(error);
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
    let outcome = async {
        handle.store(client, GoingBack).await?;
        switch.follow(&handle.job);
        switch.await_way_back(0, start + CATCH_UP_TIME)?;
        switch.compare_suspects()?;
        // The source may have failed over meanwhile, and lost what it had confirmed.
        switch.await_way_back(0, Instant::now() + CATCH_UP_TIME / 4)?;
        handle.store(client, GoneBack).await
    };
    let Err(error) = outcome.await else { return Ok(()) };
    let is_done = settle(client, handle, WayBack, GoneBack).await.context(format!("{error:#}"))?;
    if is_done { Ok(()) } else { Err(error.context(UNCHANGED)) }
}

async fn reopen_source(from: &str, args: &GoBackArgs) -> anyhow::Result<ExitCode> {
    let job = async { JobHandle::read(&mut args.target.controller_client().await?).await };
    ensure!(
        !job.await.is_ok_and(
            |it| it.is_some_and(|it| it.job.phase.sends_back() || it.job.phase == CuttingOver)
        ),
        "this cluster is running, and may be serving the clients. Leave out --from, so that it is closed first"
    );
    let servers = Source::new(args.source.load()?)?;
    let mut fence = Fence::open(&servers, &SourceCheck::locate(&servers, from)?)?;
    fence.lower()?;
    fence.close(true);
    print_line(format!(
        "{from} serves its clients again. If the Stripewell cluster still has its way back, do not start it \
         again: it would overwrite their writes."
    ));
    Ok(ExitCode::SUCCESS)
}

/// Compares the keys while the clients go on, and says how many that were.
fn compare(switch: &mut Switch, args: CompareArgs, is_going_back: bool) -> anyhow::Result<String> {
    let most = args.compare.map_or(u64::MAX, |keys| keys as u64);
    let bar = progress::bar("Comparing", "{human_pos}/{human_len} keys")?;
    bar.set_length(switch.source_keys()?.min(most));
    switch.compare(most, is_going_back, &|keys| bar.inc(keys))?;
    Ok(format::count(bar.position() as usize, "key"))
}

/// After a failure, takes the job back to `fallback`. A change to `goal` may have been proposed, and may yet win.
/// Both replace the same revision, so only one can. Returns whether it was `goal`.
async fn settle(
    client: &mut ControllerClient,
    handle: &mut JobHandle,
    fallback: ImportPhase,
    goal: ImportPhase,
) -> anyhow::Result<bool> {
    let start = Instant::now();
    while start.elapsed() < SETTLING_TIME {
        if handle.store(client, fallback).await.is_ok() {
            return Ok(false);
        }
        if let Ok(Some(latest)) = JobHandle::read(client).await
            && latest.job.revision > handle.job.revision
        {
            let is_next =
                latest.job.id == handle.job.id && latest.job.revision == handle.job.revision + 1;
            ensure!(is_next, "another command has taken the move over: see `stripewell status`");
            *handle = latest;
            if handle.job.phase == goal {
                return Ok(true);
            }
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    bail!("the map cannot be changed, so both sides may be refusing their clients: run this again")
}

/// Keeps Ctrl-C and its kin from ending the command in the moment in which neither side serves.
fn defer_signals() -> anyhow::Result<impl Sized> {
    let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
    Ok(kinds.into_iter().map(signal).collect::<Result<Vec<_>, _>>()?)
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
