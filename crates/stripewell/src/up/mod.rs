//! `stripewell up`: a whole cluster on loopback, as the children of one foreground process.

mod children;
mod layout;
mod summary;
mod work_dir;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use auth::{self, Credentials};
use cluster::ErasureCode;
use runtime::process;
use runtime::settings::values;
use tokio::net::TcpStream;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

use self::children::ChildProcesses;
use self::layout::LocalLayout;
use self::summary::print_line;
use self::work_dir::WorkDir;
pub use self::work_dir::{kept_node_count, node_state_dir};

const DEFAULT_PORT: u16 = 7000;
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// How often to say that the cluster is slow to start.
const SLOW_START_NOTICE_INTERVAL: Duration = Duration::from_secs(20);

/// What cluster to run.
#[derive(clap::Args, Debug)]
pub struct UpArgs {
    /// How many nodes to start
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = values::count)]
    nodes: usize,
    /// Data lanes and parity lanes in each stripe
    #[arg(long, value_name = "K+M", default_value = "4+2")]
    code: ErasureCode,
    /// The first node's client port; the others follow
    #[arg(long, default_value_t = DEFAULT_PORT, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    /// Where to keep the logs [default: a temporary folder, which Ctrl-C removes]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Keep the data in this directory, on a tmpfs, so that the same command brings it back
    #[arg(long, value_name = "DIR")]
    state_dir: Option<PathBuf>,
    /// The cluster that --state-dir holds, if both its map and its record of members are lost
    #[arg(long, value_name = "ID", requires = "state_dir")]
    cluster: Option<cluster::ClusterId>,
    /// The bound on each node's memory, such as 512MiB [default: none]
    #[arg(long, value_name = "SIZE", value_parser = values::memory)]
    memory: Option<u64>,
    /// How many nodes in a row share a host label, and so count as failing together
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = values::count)]
    nodes_per_host: usize,
    /// How many racks to spread the hosts over, round-robin
    #[arg(long, value_name = "N", value_parser = values::count)]
    racks: Option<usize>,
    /// How many stripes to make [default: to suit the nodes]
    #[arg(long, value_name = "N", value_parser = values::count)]
    stripes: Option<usize>,
    /// The most that a node sends a second for rebuilds [default: as for `controller`]
    #[arg(long, value_name = "SIZE", value_parser = values::rate)]
    repair_rate: Option<u64>,
    /// How values are compressed: fast, tight or none [default: fast]
    #[arg(long, value_name = "CODEC")]
    compress: Option<cluster::CompressionMode>,
    /// Confirm every request with other nodes of its stripe, and so trust no clock
    #[arg(long)]
    confirm_reads: bool,
    /// Refuse EVAL, EVALSHA and SCRIPT LOAD
    #[arg(long)]
    no_scripts: bool,
    #[command(flatten)]
    backup: controller_server::BackupArgs,
    #[command(flatten)]
    auth: auth::AuthArgs,
}

/// Runs a cluster until it is told to stop.
pub fn run(mut args: UpArgs) -> anyhow::Result<()> {
    // Nodes that were added by hand to an earlier run hold some of its data too.
    args.nodes = args.nodes.max(args.state_dir.as_deref().map_or(0, kept_node_count));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            biased;
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            ended = supervise(&args) => return ended,
        }
        print_line(&summary::stopped(&args));
        Ok(())
    })
}

async fn supervise(args: &UpArgs) -> anyhow::Result<()> {
    let credentials = args.auth.load()?;
    let layout = LocalLayout::reserve(args)?;
    credentials.require_secret(layout.controller)?;
    let mut work_dir = WorkDir::lock(args.dir.as_deref(), args.state_dir.as_deref())?;
    let failure = run_children(layout, &work_dir, &credentials).await;
    // A signal drops this future instead, and a temporary folder with it.
    work_dir.keep_logs();
    failure
}

async fn run_children(
    mut layout: LocalLayout<'_>,
    work_dir: &WorkDir,
    credentials: &Credentials,
) -> anyhow::Result<()> {
    let start = Instant::now();
    let mut children = ChildProcesses::new(work_dir)?;

    // On a busy machine, a thousand nodes could starve the controller that they all wait for.
    process::raise_priority(children.start("controller", &layout.controller_args(work_dir))?);
    let controller = layout.controller.to_string();
    unless_one_fails(&mut children, wait_for_controller(&controller, credentials)).await?;
    let mut pids = Vec::new();
    for node in 0..layout.args.nodes {
        pids.push(children.start(&format!("node{node}"), &layout.node_args(node))?);
        // Starting a thousand takes seconds, and Ctrl-C should not wait for that.
        tokio::task::yield_now().await;
    }
    unless_one_fails(&mut children, wait_for_protection(&controller, credentials, work_dir))
        .await?;
    layout.release_client_ports();
    print_line(&summary::render(&layout, &pids, work_dir, credentials, start.elapsed()));

    while !children.is_empty() {
        let exit = children.next_exit().await;
        print_line(&exit.to_string());
        if layout.args.state_dir.is_some() {
            print_line(&summary::restart_hint(&exit.words));
        }
    }
    bail!("every process of the cluster has ended")
}

async fn unless_one_fails(
    children: &mut ChildProcesses<'_>,
    progress: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let mut progress = std::pin::pin!(progress);
    loop {
        tokio::select! {
            progress = &mut progress => return progress,
            death = children.next_exit() => {
                // A script may see that the cluster is ready, and kill a node, before this does.
                ensure!(!death.is_failure(), "the cluster did not start: {death}");
                print_line(&death.to_string());
            }
        }
    }
}

/// Tries the credentials too, so that a mistake in them is reported once, and not by every node.
async fn wait_for_controller(address: &str, credentials: &Credentials) -> anyhow::Result<()> {
    while TcpStream::connect(address).await.is_err() {
        sleep(POLL_INTERVAL).await;
    }
    auth::connect(address, credentials).await.map(drop)
}

async fn wait_for_protection(
    controller: &str,
    credentials: &Credentials,
    work_dir: &WorkDir,
) -> anyhow::Result<()> {
    let mut next_notice = Instant::now() + SLOW_START_NOTICE_INTERVAL;
    while !operator::is_protected(controller, credentials).await.unwrap_or(false) {
        if Instant::now() >= next_notice {
            print_line(&format!("Not protected yet: see {}", work_dir.log("controller").display()));
            next_notice += SLOW_START_NOTICE_INTERVAL;
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
