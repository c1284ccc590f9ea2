//! `stripewell go-back --from`, which opens a source with no help from the cluster that has closed it.
//!
//! That cluster must not be serving. An error shows only that it cannot be asked, so the command looks for its
//! nodes: at the source, whose fence names some, and to which one of them sends keys.

use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use cluster::{ClusterMap, ImportPhase};
use mover::{Fence, Source, SourceCheck};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::check_reopened;
use super::go_back::GoBackArgs;
use crate::import_job::read_map;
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
    let servers = Source::new(args.source.load()?)?;
    let source = SourceCheck::locate(&servers, from)?;
    let mut fence = Fence::open(&servers, &source, None, args.without.servers())?;
    check_cluster_is_gone(&mut fence, map.as_deref(), args).await.context("nothing was changed")?;
    let unsaved = fence.lower()?;
    fence.end_move();
    check_reopened(&unsaved)?;
    let caution = match (map, phase) {
        (Some(_), None) => {
            "This cluster is in no move, and serves its own clients too: point them all at one side."
        }
        _ => {
            "If the Stripewell cluster still has its way back, do not start it again: it would close the source."
        }
    };
    print_line(format!("{from} serves its clients again. {caution}"));
    Ok(())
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
