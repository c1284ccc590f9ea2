//! A contender's running cluster.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use testkit::raw_client::RawClient;
use testkit::{ChildProcess, OperatorCli, ReservedPort, StatusJson, up, wait_for};

use crate::environment::Trial;
use crate::experiment::{Contender, CorePinning};
use crate::machine::ProcessGroup;
use crate::{binaries, redis_cluster};

const PORTS: Range<u16> = 18_000..20_000;
const START_TIMEOUT: Duration = Duration::from_secs(180);

/// The shape of a cluster. Redis uses only the number of nodes, TLS and the threads.
#[derive(Clone, Copy)]
pub struct ClusterShape {
    pub nodes: usize,
    pub code: &'static str,
    pub stripes: Option<usize>,
    /// Whether the nodes have state directories, if the program has any.
    pub keeps_lanes: bool,
    /// The value of `--compress`, if not the default.
    pub compress: Option<&'static str>,
    /// Whether clients speak TLS to every contender.
    pub has_tls: bool,
    /// The threads that each node or master has besides its own, if the program has any.
    pub io_threads: usize,
}

impl ClusterShape {
    pub const USUAL: Self = Self {
        nodes: 8,
        code: "4+2",
        stripes: None,
        keeps_lanes: false,
        compress: None,
        has_tls: false,
        io_threads: 0,
    };
    /// The same with state directories, as the units in `deploy/` run it.
    pub const DEPLOYED: Self = Self { keeps_lanes: true, ..Self::USUAL };
    /// One pod of Kestrel's.
    pub const POD: Self = Self { nodes: 24, code: "6+2", ..Self::DEPLOYED };
}

/// A running cluster. Dropping it kills every process.
pub struct RunningCluster<'a> {
    pub trial: &'a Trial<'a>,
    pub process_group: ProcessGroup,
    pub took_to_start: Duration,
    /// What clients must trust, if they need TLS.
    pub certificate: Option<PathBuf>,
    pub shape: ClusterShape,
    operator: OperatorCli,
    processes: Vec<ChildProcess>,
    /// The first port always belongs to a living master, since that node is never a victim.
    ports: Vec<ReservedPort>,
    /// Where Redis or Valkey speaks TLS. It is set up through its plain ports.
    tls_ports: Vec<ReservedPort>,
    _dir: TempDir,
    _state_dir: Option<TempDir>,
}

impl<'a> RunningCluster<'a> {
    /// Returns when the cluster is ready.
    pub fn start(trial: &'a Trial, shape: ClusterShape) -> anyhow::Result<Self> {
        let dir = TempDir::with_prefix("stripewell-measure-")?;
        let secure = shape.has_tls || trial.contender == Contender::StripewellTls;
        let certificate = secure.then(|| certify(dir.path())).transpose()?;
        let trust =
            certificate.iter().map(|it| ("STRIPEWELL_TLS_CA".into(), it.display().to_string()));
        let operator = OperatorCli { binary: trial.stripewell.into(), env: trust.collect() };

        let redis_copies = trial.contender.copies();
        let keeps_lanes = shape.keeps_lanes
            && redis_copies.is_none()
            && binaries::has_state_dirs(trial.stripewell);
        let state_dir = keeps_lanes.then(testkit::tmpfs_dir).transpose()?;
        let port_count = shape.nodes * redis_copies.map_or(1, |copies| 2 * copies);
        let ports = ReservedPort::reserve_run_within(PORTS, port_count as u16)?;
        let tls_port_count = if secure && redis_copies.is_some() { port_count / 2 } else { 0 };
        let tls_ports = (0..tls_port_count).map(|_| ReservedPort::reserve_run_within(PORTS, 1));
        let tls_ports =
            Vec::from_iter(tls_ports.collect::<anyhow::Result<Vec<_>>>()?.into_iter().flatten());
        let start = Instant::now();
        let processes = match redis_copies {
            Some(_) => {
                let flags = |index: usize| {
                    let tls = certificate.as_deref().zip(tls_ports.get(index));
                    redis_cluster::network_flags(shape.io_threads, tls)
                };
                redis_cluster::start(trial, shape.nodes, &ports, dir.path(), flags)?
            }
            None => {
                let mut command = up_command(trial, shape, &ports[0], dir.path());
                if let Some(state_dir) = &state_dir {
                    command.arg("--state-dir").arg(state_dir.path());
                }
                if let Some(certificate) = &certificate {
                    command.arg("--tls-ca").arg(certificate).arg("--tls-cert").arg(certificate);
                    command.arg("--tls-key").arg(certificate.with_extension("key"));
                }
                let mut process = ChildProcess::spawn(command, &dir.path().join("up.log"))?;
                up::wait_until_protected(&mut process, START_TIMEOUT)?;
                vec![process]
            }
        };
        Ok(Self {
            took_to_start: start.elapsed(),
            process_group: ProcessGroup::of(
                &processes.iter().map(ChildProcess::id).collect::<Vec<_>>(),
            )?,
            processes,
            trial,
            certificate,
            shape,
            operator,
            ports,
            tls_ports,
            _dir: dir,
            _state_dir: state_dir,
        })
    }

    /// Gives each node or master a core of its own, if there are enough. A scheduler that packs
    /// light loads onto few cores adds milliseconds to the tail, whoever is being measured.
    pub fn spread_out(&self) -> anyhow::Result<()> {
        let cores = self.trial.server_cores;
        if self.trial.pinning == CorePinning::Pinned && self.shape.nodes <= cores.count() {
            self.process_group.pin_to(cores)?;
        }
        Ok(())
    }

    pub fn address(&self) -> String {
        self.ports[0].to_string()
    }

    /// Where the load goes, with TLS if there is a certificate.
    pub fn load_address(&self) -> String {
        self.tls_ports.first().map_or_else(|| self.address(), ToString::to_string)
    }

    /// How many nodes have slots. Replicas and parity nodes have none.
    pub fn serving_nodes(&self) -> anyhow::Result<usize> {
        let listing = RawClient::connect(self.address())?.call(&["CLUSTER", "NODES"])?;
        Ok(listing.lines().filter(|line| line.split_whitespace().count() > 8).count())
    }

    pub fn status(&self) -> anyhow::Result<StatusJson> {
        Ok(serde_json::from_value(self.operator.status(&self.address())?)?)
    }

    /// The addresses of two nodes that own data in one stripe, which is the worst pair to lose. For
    /// Redis or Valkey, two masters.
    pub fn victims(&self) -> anyhow::Result<[String; 2]> {
        if self.trial.contender.copies().is_some() {
            let master = |index| self.redis_ports().nth(index).expect("it has three masters");
            return Ok([1, 2].map(|index| master(index).to_string()));
        }
        let status = self.status()?;
        let places = status.stripes.iter().take(1).flat_map(|it| it.places.iter().flatten());
        let mut others = places.map(|it| it.address.clone()).filter(|it| *it != self.address());
        others.next().zip(others.next()).map(Into::into).context("the cluster has no stripe")
    }

    pub fn signal(&self, node: &str, signal: Signal) -> anyhow::Result<()> {
        let pid = match self.trial.contender.copies() {
            None => self.process_group.started_with("--listen", node),
            Some(_) => (self.redis_ports().position(|port| port.to_string() == node))
                .map(|index| self.processes[index].id().cast_signed()),
        };
        let pid = pid.and_then(Pid::from_raw);
        Ok(kill_process(pid.with_context(|| format!("no node listens at {node}"))?, signal)?)
    }

    /// Returns once every replica of Redis or Valkey has all its master's writes.
    pub fn wait_for_replicas(&self) -> anyhow::Result<()> {
        let Some(copies) = self.trial.contender.copies() else { return Ok(()) };
        let mut masters = self.redis_ports().take(self.shape.nodes);
        masters.try_for_each(|master| redis_cluster::wait_for_replicas(master, copies - 1))
    }

    /// The clients' port of each Redis or Valkey, in the order of `processes`.
    fn redis_ports(&self) -> impl Iterator<Item = &ReservedPort> {
        self.ports.iter().step_by(2)
    }
}

impl Drop for RunningCluster<'_> {
    /// Waits for the children, which die a moment after their parent, so that the next run has
    /// their memory.
    fn drop(&mut self) {
        self.processes.clear();
        let ended =
            || (self.process_group.resident_bytes() == 0).then_some(()).context("some still run");
        _ = wait_for("the servers to end", START_TIMEOUT, ended);
    }
}

fn up_command(trial: &Trial, shape: ClusterShape, first: &ReservedPort, dir: &Path) -> Command {
    let ClusterShape { nodes, code, stripes, compress, .. } = shape;
    let mut command = up::command(trial.server_cores.command(trial.stripewell), first, dir);
    command.args(["--nodes", &nodes.to_string(), "--code", code]);
    // `up` passes its environment on to its nodes, and a release with no I/O threads ignores this.
    command.env("STRIPEWELL_IO_THREADS", shape.io_threads.to_string());
    command.args(compress.iter().flat_map(|codec| ["--compress", codec]));
    command.args(stripes.iter().flat_map(|count| ["--stripes".to_owned(), count.to_string()]));
    command
}

/// Writes a self-signed certificate for loopback, with its key beside it.
fn certify(dir: &Path) -> anyhow::Result<PathBuf> {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
    let path = dir.join("loopback.pem");
    fs::write(&path, made.cert.pem())?;
    fs::write(path.with_extension("key"), made.signing_key.serialize_pem())?;
    Ok(path)
}
