//! `stripewell go-back --from`, which opens a source with no help from the cluster that has closed it.
//!
//! That cluster must not be serving. An error shows only that it cannot be asked, so the command looks for its
//! nodes: at the source, whose fence names some, and to which one of them sends keys. A cluster that can be
//! asked, and has finished its move, is closed first.

use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use cluster::{ClusterMap, ImportPhase, ImportSource, SwitchRecord};
use mover::{Fence, Source, SourceCheck, SourceLogin};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::go_back::{GoBackArgs, await_closing};
use super::{UNCHANGED, check_reopened};
use crate::import_job::{JobHandle, read_map};
use crate::print_line;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const ADVICE: &str = "Leave out --from and name a controller, so that the cluster is closed first, or stop its nodes";

pub async fn reopen_source(from: &str, args: &GoBackArgs) -> anyhow::Result<()> {
    let map = async { read_map(&mut args.target.controller_client().await?).await }.await.ok();
    let phase = map.as_ref().and_then(|map| map.import_phase());
    ensure!(
        !phase.is_some_and(|phase| phase.sends_back() || (phase == ImportPhase::CuttingOver)),
        "this cluster is running, and may be serving the clients. Leave out --from, so that it is closed first"
    );
    let login = args.source.load()?;
    let servers = Source::new(login.clone())?;
    let source = SourceCheck::locate(&servers, from)?;
    let mut fence = Fence::open(&servers, &source, None, args.without.servers())?;
    check_cluster_is_gone(&mut fence, map.as_deref(), args).await.context("nothing was changed")?;
    let closes_cluster = match &map {
        Some(map) => {
            map.settings.import.as_ref().is_none_or(|job| job.switch.keeps_both_sides)
                && fence.may_be_closed_by(map)?
        }
        None => false,
    };
    if closes_cluster {
        fence = close_cluster(fence, source, &login, args).await?;
    }
    let unsaved = fence.lower()?;
    let absent = fence.absent_servers().next().cloned();
    fence.end_move();
    check_reopened(&unsaved)?;
    let caution = match (map, phase) {
        _ if closes_cluster => {
            "This cluster refuses them with LOADING. It keeps its keys, and `stripewell import --cancel` opens it again."
        }
        (Some(_), None) => "This cluster had closed none of its masters, and is left as it is.",
        _ => {
            "If the Stripewell cluster still has its way back, do not start it again: it would close the source."
        }
    };
    print_line(format!("{from} serves its clients again. {caution}"));
    if let Some(server) = absent {
        bail!(
            "but {server} cannot be reached, and may still be fenced. Run this again once it is back, or add \
             `--without {server}` if it is gone for good"
        );
    }
    Ok(())
}

/// Has every lane refuse its clients, before the `fence` comes down. An earlier run may have begun that.
async fn close_cluster(
    fence: Fence,
    source: ImportSource,
    login: &SourceLogin,
    args: &GoBackArgs,
) -> anyhow::Result<Fence> {
    let client = &mut args.target.controller_client().await?;
    fence.check_no_dissent().context(UNCHANGED)?;
    let handle = match JobHandle::read(client).await?.filter(|it| it.job.switch.keeps_both_sides) {
        Some(handle) => handle,
        None => {
            let source = ImportSource { sealed_login: login.seal(client.credentials())?, ..source };
            let record = SwitchRecord { keeps_both_sides: true, ..SwitchRecord::default() };
            JobHandle::begin(client, ImportPhase::GoneBack, source, record).await?
        }
    };
    let mut switch = handle.switch(client, fence)?;
    await_closing(&mut switch, true)?;
    Ok(switch.fence)
}

/// The cluster of `map` has been asked, and has no way back. Any other that has fenced the source must be gone.
async fn check_cluster_is_gone(
    fence: &mut Fence,
    map: Option<&ClusterMap>,
    args: &GoBackArgs,
) -> anyhow::Result<()> {
    if let Some(server) = fence.servers_with_senders()?.first() {
        bail!(
            "a Stripewell cluster is running, since a node is connected to {server} to send it keys. {ADVICE}"
        );
    }
    if args.cluster_is_gone {
        return Ok(());
    }
    let mut nodes = fence.nodes_of_other_clusters(map)?;
    match map {
        Some(map) => {
            nodes.retain(|node| map.members.values().all(|it| it.profile.client_address != *node))
        }
        None => nodes.extend(args.target.at.clone()),
    }
    let probes = nodes.into_iter().map(|node| async {
        let outcome = timeout(PROBE_TIMEOUT, TcpStream::connect(&node)).await;
        (node, outcome.unwrap_or_else(|_| Err(ErrorKind::TimedOut.into())).map(drop))
    });
    let outcomes = JoinSet::from_iter(probes).join_all().await;
    if let Some((node, _)) = outcomes.iter().find(|(_, outcome)| outcome.is_ok()) {
        bail!("the cluster is running, since its node at {node} takes connections. {ADVICE}");
    }
    for (node, outcome) in outcomes {
        if let Some(error) = outcome.err().filter(|it| it.kind() != ErrorKind::ConnectionRefused) {
            bail!(
                "nothing shows whether the cluster's node at {node} still serves ({error}). Add --cluster-is-gone \
                 if you know that no node does"
            );
        }
    }
    Ok(())
}
