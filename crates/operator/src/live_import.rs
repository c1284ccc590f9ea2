//! `stripewell import`. The import is a job in the map, so the nodes go on with it whatever becomes of this command.

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use cluster::{ImportPhase, ImportSource, ShardState, SwitchRecord};
use controller::{AdminRequest, RestoreScope};
use mover::{
    Fence, ForeignFence, NAMED_SOURCE, Source, SourceArgs, SourceCheck, Switch,
    describe_stray_writes,
};
use runtime::settings::values;
use status::{ClusterStatus, format};
use tokio::time::sleep;

use crate::controller_client::ControllerClient;
use crate::import_job::{JobHandle, NO_IMPORT, WithoutArgs};
use crate::progress::{self, WaitArgs};
use crate::{TargetArgs, flush, import, print_line, switch};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The command ends once no shard is further behind than this.
const CAUGHT_UP_MS: u64 = 500;
/// Where there is no progress bar, a line says the same this often.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// Beyond this share of the room, little is left for the reserves that rebuilds need, or for growth.
const COMFORTABLE_FILL: f64 = 0.6;

#[derive(clap::Args)]
pub struct ImportArgs {
    /// The Redis or Valkey to follow, or any node of its cluster. Leave it out to go on with an import
    #[arg(long, value_name = "HOST:PORT", value_parser = values::address, group = NAMED_SOURCE)]
    from: Option<String>,
    /// Only check the source, and say what would not fit or cannot be held
    #[arg(long, requires = NAMED_SOURCE)]
    dry_run: bool,
    /// Start even if the keys fit only when they are compressed
    #[arg(long, requires = NAMED_SOURCE)]
    count_on_compression: bool,
    /// End an import before its cut-over, or after going back, and delete the keys that are here
    #[arg(long, conflicts_with_all = ["from", "finish"])]
    cancel: bool,
    /// After the cut-over, stop sending changes to the source, and so give up the way back
    #[arg(long, conflicts_with = "from")]
    finish: bool,
    /// After the cut-over, list the keys in which the source differs from this cluster
    #[arg(long, conflicts_with_all = ["from", "cancel", "finish"])]
    differences: bool,
    /// After the cut-over, send every key to the source again, and so give up what clients have written there
    #[arg(long, conflicts_with_all = ["from", "cancel", "finish", "differences"])]
    overwrite_source: bool,
    /// Copy a master anew though it has restarted, and so give up the writes that only this cluster still has. If
    /// several have restarted, name them all
    #[arg(long, value_name = "HOST:PORT", num_args = 0.., value_parser = values::address)]
    #[arg(conflicts_with_all = ["cancel", "finish", "differences", "overwrite_source"])]
    replace_copy: Option<Vec<String>>,
    #[command(flatten)]
    without: WithoutArgs,
    #[command(flatten)]
    wait: WaitArgs,
    #[command(flatten)]
    target: TargetArgs,
    #[command(flatten)]
    source: SourceArgs,
}

pub async fn run(args: ImportArgs) -> anyhow::Result<ExitCode> {
    let client = &mut args.target.controller_client().await?;
    match (JobHandle::read(client).await?, &args.from) {
        (Some(handle), _) if args.cancel => cancel(client, handle, &args).await?,
        (Some(handle), _) if args.finish => finish(client, handle, &args.without).await?,
        (Some(handle), _) if args.differences => {
            list_differences(client, handle, &args.without).await?
        }
        (Some(mut handle), _) if args.overwrite_source => {
            let mut switch = take_way_back_over(client, &mut handle, &args.without).await?;
            handle.overwrite_source(client, &mut switch).await?;
            print_line("Every key is being sent to the source again: see `stripewell status`.");
        }
        (None, _) if args.cancel || args.finish => {
            print_line("No import is under way, so nothing was changed.")
        }
        (Some(_), _) if args.dry_run => {
            bail!("an import is under way already: see `stripewell status`")
        }
        (Some(handle), _) => go_on(client, handle, &args).await?,
        (None, Some(from)) => start(client, from, &args).await?,
        (None, None) => bail!(NO_IMPORT),
    }
    Ok(ExitCode::SUCCESS)
}

async fn start(client: &mut ControllerClient, from: &str, args: &ImportArgs) -> anyhow::Result<()> {
    let login = args.source.load()?;
    let sealed_login = login.seal(client.credentials())?;
    let mut check = SourceCheck::run(&Source::new(login)?, from)?;
    // Closing a cluster that is in use would be an outage, so the statistics are asked first. They must be new,
    // since the cluster may have just been flushed.
    let mut status = client.status().await?;
    if status.traffic.keys > 0 {
        status = progress::refreshed(client, status).await;
    }
    if status.traffic.keys > 0 {
        check.obstacles.insert(not_empty(status.traffic.keys));
    }
    describe_source(&mut check, &status, args.count_on_compression);
    check.warnings.iter().for_each(|warning| print_line(format!("Warning: {warning}")));
    let obstacles = Vec::from_iter(check.obstacles.iter().map(String::as_str));
    ensure!(obstacles.is_empty(), "nothing was changed.\n{}", obstacles.join("\n"));
    client.request(AdminRequest::CheckRestore(RestoreScope::Everything)).await?;
    if args.dry_run {
        print_line("Nothing was found that would stop an import. Nothing was changed.");
        return Ok(());
    }

    let source = ImportSource { sealed_login, ..check.source };
    let handle =
        JobHandle::begin(client, ImportPhase::Checking, source, SwitchRecord::default()).await?;
    let shards = 0..handle.job.source.shards.len();
    begin_following(client, handle).await?;
    follow(client, args, shards.map(|shard| (shard, false)).collect()).await
}

/// Says how large the source is, and adds what follows from the cluster's room.
fn describe_source(check: &mut SourceCheck, status: &ClusterStatus, counts_on_compression: bool) {
    let lane_bytes = status.code.map_or(0, |code| check.lane_bytes(code));
    print_line(format!(
        "{} has {} on {}, about {} going by {} of them. They take up to {} here.",
        check.source.address,
        format::count(check.keys as usize, "key"),
        format::count(check.source.shards.len(), "master"),
        format::bytes(check.raw_bytes),
        format::amount(check.sampled_keys),
        format::bytes(lane_bytes),
    ));
    let rooms =
        status.nodes.iter().filter(|node| node.living).map(|node| node.stats.as_ref()?.memory.room);
    let Some(room) = rooms.sum::<Option<u64>>() else {
        check.warnings.insert(
            "Some nodes have no --memory, so nothing shows whether the keys fit.".to_owned(),
        );
        return;
    };
    let sizes = format!(
        "The nodes have room for {}, with their reserves for rebuilds.",
        format::bytes(room)
    );
    let advice = "`stripewell estimate` says how well the keys compress";
    if lane_bytes > room && !counts_on_compression {
        check.obstacles.insert(format!("{sizes} Add nodes, or --count-on-compression: {advice}."));
    } else if lane_bytes as f64 > room as f64 * COMFORTABLE_FILL {
        check
            .warnings
            .insert(format!("{sizes} The import may have to wait for more nodes: {advice}."));
    }
}

fn not_empty(keys: u64) -> String {
    let keys = format::count(keys as usize, "key");
    format!("This cluster has {keys}, and an import needs an empty one: see `stripewell flush`.")
}

/// A client may have written a key just before the lanes closed, and the import would delete it.
async fn begin_following(
    client: &mut ControllerClient,
    mut handle: JobHandle,
) -> anyhow::Result<()> {
    let refusal = match mover::count_keys(handle.map.clone(), &handle.job, client.credentials()) {
        Ok(0) => return handle.store(client, ImportPhase::Following).await,
        Ok(keys) => not_empty(keys),
        Err(error) => format!("{error:#}"),
    };
    handle
        .end(client)
        .await
        .context("the import could not start, and the cluster is still closed")?;
    bail!("nothing was changed. {refusal}")
}

/// Goes on with the import, with new credentials if there are any.
async fn go_on(
    client: &mut ControllerClient,
    mut handle: JobHandle,
    args: &ImportArgs,
) -> anyhow::Result<()> {
    let before = handle.job.clone();
    if let Some(from) = &args.from {
        let login = args.source.load()?;
        let sealed_login = login.seal(client.credentials())?;
        let found = SourceCheck::locate(&Source::new(login)?, from)?;
        let is_known =
            |server: &String| before.source.shards.iter().any(|it| it.servers.contains(server));
        ensure!(
            *from == before.source.address
                || found.shards.iter().flat_map(|it| &it.servers).any(is_known),
            "an import from {} is under way: end it first, with --cancel or --finish",
            before.source.address
        );
        // What the map remembers of the servers stays, since the one at `from` may be a master that was replaced.
        let source = &mut handle.job.source;
        (source.address, source.sealed_login) = (found.address, sealed_login);
        for shard in &mut source.shards {
            let same_slots = found.shards.iter().filter(|it| it.slots == shard.slots);
            let servers = same_slots.flat_map(|it| &it.servers);
            let new = Vec::from_iter(servers.filter(|it| !shard.servers.contains(it)).cloned());
            shard.servers.extend(new);
        }
    }
    for server in args.without.servers() {
        let shard = handle.job.source.shards.iter_mut().find(|it| it.servers.contains(server));
        let Some(shard) = shard else { continue };
        ensure!(shard.servers.len() > 1, "{server} is the only known server of its shard");
        shard.servers.retain(|it| it != server);
    }
    match before.phase {
        ImportPhase::Checking => begin_following(client, handle).await?,
        ImportPhase::GoneBack => {
            bail!("the clients have gone back. Run `stripewell import --cancel` first")
        }
        phase if handle.job != before => handle.store(client, phase).await?,
        _ => {}
    }
    follow(client, args, BTreeSet::new()).await
}

/// Shows the progress until every shard has caught up. A shard that stops is copied anew, unless it is among
/// those that this run has `copied` already, each with whether its copy had been kept. It may stop only later, if its worker has just been replaced.
async fn follow(
    client: &mut ControllerClient,
    args: &ImportArgs,
    mut copied: BTreeSet<(usize, bool)>,
) -> anyhow::Result<()> {
    let mut consent = args.replace_copy.clone();
    let bar = progress::bar_with_message()?;
    let (start, mut unhindered_at, mut reported_at) =
        (Instant::now(), Instant::now(), Instant::now());
    loop {
        sleep(POLL_INTERVAL).await;
        let problem = match client.status().await {
            Ok(status) => {
                let import = status.import.context("another command has ended the import")?;
                let problem = import.problem();
                if import.lag_ms().is_some_and(|lag_ms| lag_ms <= CAUGHT_UP_MS) && problem.is_none()
                {
                    drop(bar);
                    let next = match import.phase.sends_back() {
                        true => "",
                        false => " Clients are refused here until `stripewell cut-over`.",
                    };
                    print_line(format!(
                        "Caught up after {:.1} s: {}.{next}",
                        start.elapsed().as_secs_f64(),
                        import.describe()
                    ));
                    return Ok(());
                }
                check_may_replace(&import.shards, &mut consent)?;
                let stopped = import.shards.iter().filter(|it| it.state == ShardState::Stopped);
                let stopped = BTreeSet::from_iter(stopped.map(|it| (it.shard, it.keeps_copy)));
                if !stopped.is_subset(&copied) {
                    copied.extend(stopped);
                    let mut handle = JobHandle::read(client).await?.context(NO_IMPORT)?;
                    handle.job.retries += 1;
                    handle.store(client, handle.job.phase).await?;
                    continue;
                }
                ensure!(
                    stopped.is_empty(),
                    "the import has stopped at {}. Nothing was skipped. Remove the cause and run this again, \
                     which copies that master anew, or give --cancel",
                    problem.unwrap_or_default()
                );
                let (copied_keys, total) = import.copied_keys();
                bar.set_length(total);
                bar.set_position(copied_keys);
                bar.set_message(import.describe());
                if bar.is_hidden() && reported_at.elapsed() > REPORT_INTERVAL {
                    reported_at = Instant::now();
                    print_line(import.describe());
                }
                problem
            }
            Err(error) => Some(format!("{error:#}")),
        };
        match problem {
            Some(problem) if unhindered_at.elapsed() > args.wait.stall_timeout() => {
                bail!("the import is held up, though the nodes keep trying: {problem}")
            }
            Some(_) => {}
            None => unhindered_at = Instant::now(),
        }
    }
}

/// Fails if some shard keeps a copy that the operator has not given up. The `consent` holds only once, and so not for
/// a master that restarts while the others are copied.
fn check_may_replace(
    shards: &[cluster::ShardProgress],
    consent: &mut Option<Vec<String>>,
) -> anyhow::Result<()> {
    let kept = Vec::from_iter(shards.iter().filter(|shard| shard.keeps_copy));
    let Some(first) = kept.first() else { return Ok(()) };
    let masters = Vec::from_iter(kept.iter().map(|shard| shard.master.clone()));
    let covers_all = |named: Vec<String>| {
        (named.is_empty() && (masters.len() == 1)) || masters.iter().all(|it| named.contains(it))
    };
    if consent.take().is_some_and(covers_all) {
        return Ok(());
    }
    let others = match masters.len() {
        1 => String::new(),
        count => format!(
            "\nThat goes for {count} masters, so check each, and name them all: `stripewell import --replace-copy {}`",
            masters.join(" ")
        ),
    };
    let problem = first.problem.as_deref().unwrap_or_default();
    bail!("the import has stopped at {}: {problem}{others}", first.master)
}

async fn cancel(
    client: &mut ControllerClient,
    mut handle: JobHandle,
    args: &ImportArgs,
) -> anyhow::Result<()> {
    let (phase, source) = (handle.job.phase, handle.job.source.address.clone());
    ensure!(
        !phase.sends_back(),
        "the cut-over is done, so clients may have written here. Return them to {source} with `stripewell \
         go-back`, or keep them here with `stripewell import --finish`"
    );
    ensure!(
        handle.job.switch.unopened.is_empty(),
        "`stripewell go-back` is unfinished, so this cluster may have the only copy of some writes: run it again"
    );
    if handle.job.switch.keeps_both_sides {
        handle.end(client).await?;
        print_line(format!(
            "This cluster has kept its keys, and is open again. It has no tie to {source} any more: see that no \
             application uses both."
        ));
        return Ok(());
    }
    if phase != ImportPhase::Checking {
        open_source(client, &mut handle, &args.without).await?;
    }
    let flush_id = handle.end(client).await?;
    import::remove_replaced(client, &handle.map).await;
    if phase != ImportPhase::Checking {
        flush::complete(client, flush_id, args.wait).await?;
        crate::backup::await_change(client, "deletion", args.wait).await?;
    }
    print_line(format!("The import from {source} has ended, and none of its keys is left here."));
    Ok(())
}

/// Takes down any fence that an interrupted command has left. It fails while a server may keep one, since only the
/// job remembers that.
async fn open_source(
    client: &mut ControllerClient,
    handle: &mut JobHandle,
    without: &WithoutArgs,
) -> anyhow::Result<()> {
    let (phase, source) = (handle.job.phase, handle.job.source.address.clone());
    let phase = if phase == ImportPhase::CuttingOver { ImportPhase::Following } else { phase };
    // `go-back` has told of the servers that it missed.
    let may_be_fenced = handle.job.switch.has_begun && (phase == ImportPhase::Following);
    let servers = handle.job.source.shards.iter().flat_map(|shard| &shard.servers);
    let mut unopened =
        Vec::from_iter(servers.filter(|it| !without.servers().contains(it)).cloned());
    let lowered = handle.take_over(client, phase, without).await.and_then(|mut fence| {
        let (unsaved, found) = (fence.lower()?, fence.masters());
        unopened = fence.absent_servers().cloned().collect();
        fence.end_move();
        switch::check_reopened(&unsaved).and(found.map(drop).map_err(Into::into))
    });
    if lowered.as_ref().is_err_and(|error| error.is::<ForeignFence>()) {
        print_line(format!("{source} was closed by another move, and is left as it is."));
        return Ok(());
    }
    if may_be_fenced && !unopened.is_empty() {
        let cause = lowered.err().map(|error| format!(" ({error:#})")).unwrap_or_default();
        let servers = unopened.join(",");
        bail!(
            "the import has not ended, because {servers} cannot be reached{cause}, and may still have the fence of a \
             cut-over. Bring the source back and run this again, or add `--without {servers}` for what is gone for good"
        );
    }
    match lowered {
        Ok(()) => {}
        Err(error) if !handle.job.switch.has_begun => print_line(format!(
            "Warning: {error:#}. No cut-over had begun, so {source} has no fence."
        )),
        Err(error) => print_line(format!(
            "Warning: {error:#}. If {source} refuses its clients with NOPERM, run `stripewell go-back \
             --lose-unsent-writes --from {source}`. That closes this cluster, until `stripewell import --cancel`."
        )),
    }
    Ok(())
}

async fn take_way_back_over(
    client: &mut ControllerClient,
    handle: &mut JobHandle,
    without: &WithoutArgs,
) -> anyhow::Result<Switch> {
    ensure!(
        handle.job.phase == ImportPhase::WayBack,
        "the clients are not served here: see `stripewell status`"
    );
    let fence = handle.take_over(client, ImportPhase::WayBack, without).await?;
    handle.switch(client, fence)
}

async fn list_differences(
    client: &mut ControllerClient,
    mut handle: JobHandle,
    without: &WithoutArgs,
) -> anyhow::Result<()> {
    let mut switch = take_way_back_over(client, &mut handle, without).await?;
    switch.compare(u64::MAX, true, &|_| {})?;
    for key in switch.differences()? {
        print_line(key.escape_ascii().to_string());
    }
    Ok(())
}

async fn finish(
    client: &mut ControllerClient,
    mut handle: JobHandle,
    without: &WithoutArgs,
) -> anyhow::Result<()> {
    ensure!(
        handle.job.phase == ImportPhase::WayBack,
        "the clients are not served here, so there is no way back to give up: see `stripewell status`"
    );
    // The source may have been shut down already.
    let mut fence = handle.open_fence(client, without).ok();
    if let Some(found) = handle.stray_writes(fence.as_mut())? {
        bail!(describe_stray_writes(&found));
    }
    if let Some(server) = fence.as_mut().map(Fence::first_open_server).transpose()?.flatten() {
        bail!(
            "{server} lets clients in, and the nodes have yet to close it: see `stripewell status`"
        );
    }
    handle.end(client).await?;
    if let Some(fence) = fence {
        fence.end_move();
    }
    print_line(format!(
        "The move is finished. {} gets no more changes, and is no longer watched. Shut it down: it lets clients in \
         again if it restarts without its saved users, as in a container that makes its files anew.",
        handle.job.source.address
    ));
    Ok(())
}
