//! `stripewell cut-over`.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use cluster::ImportPhase::{Checking, CuttingOver, Following, GoingBack, GoneBack, WayBack};
use cluster::{FenceSaving, ShardState};
use mover::{Fence, Switch, Unsaved};
use status::format;

use super::{
    CATCH_UP_TIME, CLOSED_TIME, CompareArgs, PREPARATION_TIME, UNCHANGED, check_reopened, compare,
    defer_signals, settle,
};
use crate::controller_client::ControllerClient;
use crate::import_job::{JobHandle, NO_IMPORT, WithoutArgs};
use crate::{TargetArgs, print_line};

/// The source ends the pause by itself after this long, even if this command dies.
const MAX_PAUSE: Duration = Duration::from_millis(1900);
const DANGER: &str = "so after a restart it could take writes that never reach this cluster";

#[derive(clap::Args)]
pub struct CutOverArgs {
    #[command(flatten)]
    compare: CompareArgs,
    /// Do not save the source's users, and cut over though a server that was replaced is down. Give this only if no
    /// client can reach a server of the source after it has restarted
    #[arg(long)]
    unsaved_fence: bool,
    /// Let servers with no ACL file save their users with CONFIG REWRITE, though that puts their passwords into a
    /// file that everybody can read. No user may be defined on their command lines or in included files
    #[arg(long, conflicts_with = "unsaved_fence")]
    rewrite_config: bool,
    #[command(flatten)]
    without: WithoutArgs,
    #[command(flatten)]
    target: TargetArgs,
}

impl CutOverArgs {
    fn saving(&self) -> FenceSaving {
        match (self.unsaved_fence, self.rewrite_config) {
            (true, _) => FenceSaving::Never,
            (false, true) => FenceSaving::AnyRewrite,
            (false, false) => FenceSaving::Harmless,
        }
    }
}

/// How far a cut-over has got, and so what a failure must undo.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Preparing,
    Pausing,
    Fencing,
    /// The change of the map that opens the lanes may have been proposed.
    Deciding,
}

pub async fn cut_over(args: CutOverArgs) -> anyhow::Result<ExitCode> {
    let client = &mut args.target.controller_client().await?;
    let mut handle = JobHandle::read(client).await?.context(NO_IMPORT)?;
    let source = handle.job.source.address.clone();
    match handle.job.phase {
        Following | CuttingOver => {}
        WayBack => {
            print_line(format!("The cut-over from {source} is done already."));
            // That run may have died before its last step.
            if handle.job.switch.saving == FenceSaving::Never {
                let fence = handle.open_fence(client, &args.without);
                warn_of_old_files(fence.and_then(|mut it| it.renew_append_only_files()));
            }
            return Ok(ExitCode::SUCCESS);
        }
        Checking | GoingBack | GoneBack => {
            bail!("the import is not following {source}: see `stripewell status`")
        }
    }
    let import = client.status().await?.import;
    let mut fence = handle.take_over(client, Following, &args.without).await.context(UNCHANGED)?;
    // An earlier run may have been killed with the fence up.
    check_reopened(&fence.lower()?)?;
    fence.check_agreement().context(UNCHANGED)?;
    if let Some(import) = import.filter(|it| it.count(ShardState::Stopped) > 0) {
        bail!("{UNCHANGED}: the import has stopped at {}", import.problem().unwrap_or_default());
    }
    check_fence_lasts(&mut fence, args.saving()).context(UNCHANGED)?;
    fence.check_slots(&handle.job.source).context(UNCHANGED)?;
    fence.check_way_back().context(UNCHANGED)?;
    let mut switch = handle.switch(client, fence)?;
    let prepared = switch.await_catching_up(Instant::now() + PREPARATION_TIME);
    let compared =
        prepared.and_then(|()| compare(&mut switch, args.compare, false)).context(UNCHANGED)?;

    let _signals = defer_signals()?;
    handle.job.switch.saving = args.saving();
    handle.job.switch.has_begun = true;
    let (mut step, mut paused_at) = (Step::Preparing, Instant::now());
    let outcome = async {
        handle.store(client, CuttingOver).await?;
        switch.follow(&handle.job);
        switch.await_catching_up(Instant::now() + PREPARATION_TIME)?;
        paused_at = Instant::now();
        switch.fence.set_deadline(Some(paused_at + CLOSED_TIME));
        close_source(&mut switch, &handle, paused_at, &mut step)?;
        step = Step::Deciding;
        handle.store(client, WayBack).await
    }
    .await;
    switch.fence.set_deadline(None);
    if let Err(error) = outcome {
        let cause = || format!("{error:#}");
        let is_done = (step == Step::Deciding)
            && settle(client, &mut handle, Following, WayBack).await.with_context(cause)?;
        if !is_done {
            undo(client, &mut handle, switch.fence, step).await.with_context(cause)?;
            return Err(error.context(UNCHANGED));
        }
    }

    // The writes that have waited now get `NOPERM`.
    _ = switch.fence.unpause();
    let pause = paused_at.elapsed();
    switch.follow(&handle.job);
    // This only tidies the count of keys.
    _ = switch.await_owners();
    print_line(format!(
        "Cut over: {compared} matched, and writes paused for {:.2} s.\n\
         This cluster serves the clients now, and {source} refuses them with NOPERM.\n\
         It is sent every change, for `stripewell go-back`, until `stripewell import --finish`.",
        pause.as_secs_f64()
    ));
    // The cut-over is done, whatever becomes of the source now.
    _ = switch.await_hangups();
    if args.unsaved_fence {
        warn_of_old_files(switch.fence.renew_append_only_files());
    }
    Ok(ExitCode::SUCCESS)
}

/// Names the servers that have not begun a new append-only file.
fn warn_of_old_files(unrenewed: anyhow::Result<Vec<String>>) {
    let servers = match unrenewed {
        Ok(servers) if servers.is_empty() => return,
        Ok(servers) => servers.join(", "),
        Err(error) => format!("each server that has an append-only file ({error:#})"),
    };
    print_line(format!(
        "Warning: run BGREWRITEAOF on {servers}. If Sentinel or anybody else saves the users there, a restart would \
         otherwise drop the transactions of that file."
    ));
}

/// Pauses the source, and fences it once the lanes are equal to it.
fn close_source(
    switch: &mut Switch,
    handle: &JobHandle,
    start: Instant,
    step: &mut Step,
) -> anyhow::Result<()> {
    *step = Step::Pausing;
    switch.fence.pause(MAX_PAUSE)?;
    let (theirs, ours) = switch.await_source_writes(start + CATCH_UP_TIME)?;
    let keys = format::count(theirs as usize, "key");
    ensure!(theirs == ours, "the source has {keys}, and this cluster {ours}");
    switch.compare_suspects()?;
    switch.fence.check_slots(&handle.job.source)?;
    switch.track_changes()?;

    *step = Step::Fencing;
    switch.fence.raise(&handle.claim())?;
    let saving = handle.job.switch.saving;
    if saving != FenceSaving::Never {
        check_saved(&switch.fence.save(saving, start + CLOSED_TIME)?)?;
    }
    // The pause rests on a clock, and a failover ends it. Only the fence shows that no write can follow.
    switch.await_source_writes(start + CLOSED_TIME).map(drop)
}

/// Opens the source again after a failure at `step`. If that is [`Step::Deciding`], the job must be settled first.
async fn undo(
    client: &mut ControllerClient,
    handle: &mut JobHandle,
    mut fence: Fence,
    step: Step,
) -> anyhow::Result<()> {
    // The nodes hold the clients that the fence has sent them until the map changes. So that must not wait for a
    // silent server, nor the source for a silent controller.
    let opening = tokio::task::spawn_blocking(move || match step {
        Step::Preparing => Ok(Vec::new()),
        // The pause ends by itself if this fails.
        Step::Pausing => fence.unpause().map(|()| Vec::new()).or(Ok(Vec::new())),
        Step::Fencing | Step::Deciding => fence.lower_and_unpause(),
    });
    let settled = match step {
        Step::Deciding => Ok(false),
        _ => settle(client, handle, Following, WayBack).await,
    };
    let unsaved = opening.await?;
    settled?;
    check_reopened(
        &unsaved.context(
            "some of the source's servers may still refuse their clients: run this again",
        )?,
    )
}

/// Fails if some server could come back from a restart with no fence. It changes nothing.
fn check_fence_lasts(fence: &mut Fence, saving: FenceSaving) -> anyhow::Result<()> {
    if saving == FenceSaving::Never {
        return Ok(());
    }
    if let Some(server) = fence.absent_servers().next() {
        bail!(
            "{server} is down and cannot be fenced, {DANGER}. Bring it back, or add `--without {server}` if it is \
             gone for good"
        );
    }
    check_saved(&fence.foresee_obstacles(saving)?)
}

fn check_saved(unsaved: &Unsaved) -> anyhow::Result<()> {
    let Some((server, obstacle)) = unsaved.first() else { return Ok(()) };
    bail!(
        "{server} cannot save its users, {DANGER}: {obstacle}. Or add --unsaved-fence, if no client can reach it \
         after a restart. That goes for {} in all",
        format::count(unsaved.len(), "server")
    )
}
