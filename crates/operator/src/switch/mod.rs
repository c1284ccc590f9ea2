//! `stripewell cut-over` and `stripewell go-back`, which move the clients between an import's source and the lanes.
//!
//! At no moment do both sides serve. One is closed before the map's change that decides the move, and the other
//! is opened after it. A command that fails before that change opens the first side again. One that is killed
//! leaves a phase in the map from which the next run can go on.
//!
//! Neither goes ahead unless all the servers of the source agree on their masters.

mod cut_over;
mod go_back;
mod reopen;

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use cluster::ImportPhase;
use mover::{Switch, Unsaved};
use runtime::settings::values;
use status::format;
use tokio::signal::unix::{SignalKind, signal};

pub use cut_over::{CutOverArgs, cut_over};
pub use go_back::{GoBackArgs, go_back};

use crate::controller_client::ControllerClient;
use crate::import_job::JobHandle;
use crate::progress;

/// Every step between closing one side and deciding the move shares this time. The rest of 2 s is for the map,
/// and for opening a side.
const CLOSED_TIME: Duration = Duration::from_millis(1600);
/// How much of that may go on waiting for the other side.
const CATCH_UP_TIME: Duration = Duration::from_millis(1000);
/// How long the other side may take to catch up before the pause. That outlasts a failover.
const PREPARATION_TIME: Duration = Duration::from_secs(15);
/// How long a command tries to learn whether its change of the map has landed.
const SETTLING_TIME: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, clap::Args)]
struct CompareArgs {
    /// Compare only about this many keys [default: all]
    #[arg(long, value_name = "KEYS", value_parser = values::count)]
    compare: Option<usize>,
}

const UNCHANGED: &str = "the clients stay where they are";

/// Fails if some servers were opened, but still have the fence in their files.
pub fn check_reopened(unsaved: &Unsaved) -> anyhow::Result<()> {
    let Some((server, obstacle)) = unsaved.first() else { return Ok(()) };
    bail!(
        "{server} serves its clients, but could not save its users, so it would be fenced again after a restart: \
         {obstacle}. Run this again, or save them yourself with ACL SAVE or CONFIG REWRITE. That goes for {} in all",
        format::count(unsaved.len(), "server")
    )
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
