//! `stripewell server`: the nodes of one machine, as children that are restarted when they end.
//!
//! A node works in one thread, so a large machine runs several. They are separate processes, so that
//! one's crash costs only its own lanes, and each has its own share of the cores and the memory.

use std::ffi::OsString;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use runtime::process;
use runtime::settings::{ChildSettings, values};
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::process::{Child, Command};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::Cli;
use crate::up::{kept_node_count, node_state_dir};

const DEFAULT_LISTEN: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 7000);
/// The other cores are for the node's I/O threads and the kernel's networking. It also keeps 250
/// servers of 16 cores within the 1,000 nodes that have been tested (`journal/090`).
const CORES_PER_NODE: usize = 4;
/// A node's own thread cannot keep more than these busy.
const MAX_DEFAULT_IO_THREADS: usize = 7;
/// The sooner a node is back, the less it has to catch up, and the less is rebuilt in vain.
const RESTART_DELAY: Duration = Duration::from_millis(10);
/// The delay instead, if the node ended with an error or has only just been started.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Which nodes to run.
#[derive(clap::Args, Debug)]
pub struct ServerArgs {
    /// How many nodes to run [default: one for every four cores]
    #[arg(long, value_name = "N", value_parser = values::count)]
    nodes: Option<usize>,
    /// The memory of all the nodes together [default: seven eighths of the machine's]
    #[arg(long, value_name = "SIZE", value_parser = values::memory)]
    total_memory: Option<u64>,
    /// Each node's threads for its clients' sockets, which work only while it is saturated [default: one for each of its other cores]
    #[arg(long, value_name = "N")]
    io_threads: Option<usize>,
    /// Where the first node listens for clients; the others take the ports that follow [default: 127.0.0.1:7000]
    #[arg(long, value_name = "ADDR", value_parser = values::listen)]
    listen: Option<SocketAddr>,
    /// The same for other nodes [default: free ports at --listen's IP]
    #[arg(long, value_name = "ADDR", value_parser = values::listen)]
    peer_listen: Option<SocketAddr>,
    /// The same for /metrics, /healthz and /readyz
    #[arg(long, value_name = "ADDR", value_parser = values::listen)]
    http: Option<SocketAddr>,
    /// The name by which others reach this machine [default: --listen's IP, or else the machine's name]
    #[arg(long, value_name = "HOST", value_parser = values::label)]
    advertise_host: Option<String>,
    /// Keep each node's lanes in a directory under this one, on a tmpfs
    #[arg(long, value_name = "DIR")]
    state_dir: Option<PathBuf>,
    /// A TOML file of settings, named as the flags are. The nodes read it too
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// More flags for every node, such as --controller: see `stripewell node --help`
    #[arg(last = true, value_name = "NODE FLAGS")]
    node_flags: Vec<OsString>,
}

/// What the server chooses for every node. It leaves out whatever the nodes have been given themselves, since its
/// flags would override that.
struct NodeChoices {
    first_listen: SocketAddr,
    client_host: Option<String>,
    peer_host: Option<String>,
    memory_bytes: Option<u64>,
    io_threads: Option<usize>,
}

/// One node's process, and what is needed to start it again.
struct SupervisedNode {
    name: String,
    /// The path is looked up once, since an upgrade replaces the file.
    program: PathBuf,
    words: Vec<OsString>,
    cores: CpuSet,
}

/// Runs the nodes until it is told to stop, or until none of them will start.
pub fn run(args: ServerArgs) -> anyhow::Result<()> {
    // A container may see many cores, and have the time of only a few.
    let usable_cores = std::thread::available_parallelism().map_or(1, usize::from);
    let nodes = args.plan(&sched_getaffinity(None)?, usable_cores, machine_memory_bytes())?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let (stop, failing) = (watch::Sender::new(false), watch::Sender::new(0));
        let (count, mut failures) = (nodes.len(), failing.subscribe());
        let tasks = nodes.into_iter().map(|it| it.supervise(stop.subscribe(), failing.clone()));
        let tasks = JoinSet::from_iter(tasks);
        let have_all_failed = tokio::select! {
            _ = interrupt.recv() => false,
            _ = terminate.recv() => false,
            _ = failures.wait_for(|&failing| failing == count) => true,
        };
        stop.send_replace(true);
        tasks.join_all().await;
        ensure!(!have_all_failed, "no node can run: see their errors above");
        Ok(())
    })
}

impl ServerArgs {
    fn plan(
        &self,
        allowed: &CpuSet,
        usable_cores: usize,
        machine_bytes: u64,
    ) -> anyhow::Result<Vec<SupervisedNode>> {
        let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        let count = self.nodes.unwrap_or((cores.len() / CORES_PER_NODE).max(1));
        // Lanes that an earlier run has left may be the last copies.
        let count = count.max(self.state_dir.as_deref().map_or(0, kept_node_count));
        let choices = self.choose_for_nodes(count, usable_cores, machine_bytes)?;
        let node = |index: usize| {
            let mut own = CpuSet::new();
            let share = &cores[index * cores.len() / count..(index + 1) * cores.len() / count];
            share.iter().for_each(|&core| own.set(core));
            Ok(SupervisedNode {
                name: format!("node{index}"),
                program: std::env::current_exe()?,
                words: self.node_words(index, &choices)?,
                cores: if count <= cores.len() { own } else { *allowed },
            })
        };
        (0..count).map(node).collect()
    }

    fn choose_for_nodes(
        &self,
        count: usize,
        usable_cores: usize,
        machine_bytes: u64,
    ) -> anyhow::Result<NodeChoices> {
        let given = ChildSettings::read::<Cli>(&self.node_command([]))?;
        let own_memory_bytes = given.get::<u64>("memory");
        let share_bytes = self.total_memory.unwrap_or(machine_bytes / 8 * 7) / count as u64;
        ensure!(
            self.total_memory.is_none() || own_memory_bytes.is_none_or(|it| it <= share_bytes),
            "{count} nodes with the `memory` that each is given would pass `total-memory`: remove one of the two settings"
        );
        let has_own_address = given.get::<String>("advertise").is_some();
        let has_own_peer_address = given.get::<String>("peer_advertise").is_some();
        ensure!(
            count == 1
                || !(has_own_peer_address || (has_own_address && self.advertise_host.is_none())),
            "{count} nodes cannot share one `advertise` or `peer-advertise`: set the server's `advertise-host` instead"
        );

        let first_listen = self.listen.or(given.get("listen")).unwrap_or(DEFAULT_LISTEN);
        let needs_name = first_listen.ip().is_unspecified() && !has_own_address;
        let has_own_peer_host =
            has_own_peer_address || given.get::<String>("peer_advertise_host").is_some();
        let peer_ip = self.peer_listen.or(given.get("peer_listen")).unwrap_or(first_listen).ip();
        // A node refuses a flag that is given twice.
        let is_io_threads = |word: &OsString| word.as_encoded_bytes().starts_with(b"--io-threads");
        let io_threads = self.io_threads.filter(|_| !self.node_flags.iter().any(is_io_threads));
        let other_cores = (usable_cores / count).saturating_sub(1).min(MAX_DEFAULT_IO_THREADS);
        Ok(NodeChoices {
            first_listen,
            client_host: self
                .advertise_host
                .clone()
                .or_else(|| needs_name.then(process::host_name)),
            peer_host: self.host_for_peers_at(peer_ip).filter(|_| !has_own_peer_host),
            memory_bytes: own_memory_bytes.is_none().then_some(share_bytes),
            io_threads: io_threads
                .or(given.get::<usize>("io_threads").is_none().then_some(other_cores)),
        })
    }

    /// The name that nodes must give their peers, if they listen for those at `ip`. Nodes that listen at every address
    /// give their clients' name anyway.
    fn host_for_peers_at(&self, ip: IpAddr) -> Option<String> {
        let host = self.advertise_host.clone().filter(|_| !ip.is_unspecified())?;
        // The address is certain to work, and a name only if it stands for that address.
        let mut addresses = format!("{host}:0").to_socket_addrs().into_iter().flatten();
        if !addresses.any(|address| address.ip() == ip) {
            tracing::info!(
                "other nodes will dial {ip}, since {host} does not stand for it here: to have them dial a name \
                 anyway, give the nodes --peer-advertise-host"
            );
            return None;
        }
        Some(host)
    }

    fn node_words(&self, index: usize, choices: &NodeChoices) -> anyhow::Result<Vec<OsString>> {
        let nth = |first: SocketAddr| match u16::try_from(usize::from(first.port()) + index) {
            _ if first.port() == 0 => bail!("{first} is no first port for the nodes: choose one"),
            Ok(port) => Ok(SocketAddr::new(first.ip(), port)),
            Err(_) => bail!("the nodes' ports from {first} on would pass 65535"),
        };
        let text = |it: SocketAddr| OsString::from(it.to_string());
        let listen = nth(choices.first_listen)?;
        let at_client_port = |host| format!("{host}:{}", listen.port()).into();
        Ok(self.node_command([
            ("--listen", Some(text(listen))),
            ("--advertise", choices.client_host.as_ref().map(at_client_port)),
            ("--peer-listen", self.peer_listen.map(nth).transpose()?.map(text)),
            ("--peer-advertise-host", choices.peer_host.as_ref().map(OsString::from)),
            ("--http", self.http.map(nth).transpose()?.map(text)),
            ("--memory", choices.memory_bytes.map(|bytes| bytes.to_string().into())),
            ("--io-threads", choices.io_threads.map(|count| count.to_string().into())),
            ("--state-dir", self.state_dir.as_deref().map(|it| node_state_dir(it, index).into())),
        ]))
    }

    /// A node's command line, with those of `flags` that have a value.
    fn node_command<const N: usize>(&self, flags: [(&str, Option<OsString>); N]) -> Vec<OsString> {
        let flags =
            [("--config", self.config.clone().map(OsString::from))].into_iter().chain(flags);
        let given = flags.filter_map(|(flag, value)| Some([flag.into(), value?]));
        ["node".into()].into_iter().chain(given.flatten()).chain(self.node_flags.clone()).collect()
    }
}

impl SupervisedNode {
    /// Keeps the node running until `stop` is set. `failing` counts the nodes that wait to be tried
    /// again after an error, such as a bad setting.
    async fn supervise(self, mut stop: watch::Receiver<bool>, failing: watch::Sender<usize>) {
        while !*stop.borrow() {
            let started = tokio::time::Instant::now();
            let ending = self.run_once(&mut stop).await;
            if *stop.borrow() {
                return;
            }
            match &ending {
                Ok(status) => {
                    tracing::warn!("{} has ended ({status}), and is restarted", self.name)
                }
                Err(error) => tracing::error!("{}: {error:#}", self.name),
            }
            let has_failed = ending.map_or(true, |it| it.code().is_some_and(|code| code != 0));
            let is_looping = has_failed || started.elapsed() < RETRY_DELAY;
            let delay = if is_looping { RETRY_DELAY } else { RESTART_DELAY };
            failing.send_modify(|count| *count += usize::from(has_failed));
            _ = tokio::time::timeout(delay, stop.changed()).await;
            failing.send_modify(|count| *count -= usize::from(has_failed));
        }
    }

    async fn run_once(&self, stop: &mut watch::Receiver<bool>) -> anyhow::Result<ExitStatus> {
        let mut child = self.spawn().context("cannot start its process")?;
        let pid = child.id().and_then(|id| Pid::from_raw(id as i32)).context("it has no id")?;
        tracing::info!(%pid, "started {}", self.name);
        tokio::select! {
            status = child.wait() => return Ok(status?),
            _ = stop.changed() => kill_process(pid, Signal::TERM)?,
        }
        Ok(child.wait().await?)
    }

    /// The child inherits this thread's cores, and the kernel ends it if this thread ends.
    fn spawn(&self) -> anyhow::Result<Child> {
        sched_setaffinity(None, &self.cores)?;
        let mut command = Command::new(&self.program);
        command.args(&self.words).stdin(Stdio::null());
        Ok(command.env(process::PARENT_PID_VAR, std::process::id().to_string()).spawn()?)
    }
}

/// The machine's memory, or that of its container or unit if that is less.
fn machine_memory_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    let total = system.totalram as u64 * u64::from(system.mem_unit);
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    cgroup_limit_bytes(Path::new("/sys/fs/cgroup"), &groups).map_or(total, |limit| total.min(limit))
}

/// The lowest limit of the process's control groups, of either version, and of those above them.
fn cgroup_limit_bytes(mount: &Path, groups: &str) -> Option<u64> {
    let files = groups.lines().chain(["0::/"]).filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        match controllers {
            "" => Some((mount.to_owned(), group, "memory.max")),
            "memory" => Some((mount.join("memory"), group, "memory.limit_in_bytes")),
            _ => None,
        }
    });
    let paths = files.flat_map(|(root, group, name)| {
        Path::new(group).ancestors().map(move |group| root.join(group).join(name))
    });
    paths.filter_map(|path| std::fs::read_to_string(path).ok()?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;
    use crate::CliCommand;

    fn plan(flags: &str, core_count: usize) -> anyhow::Result<Vec<SupervisedNode>> {
        let words = ["stripewell", "server"].into_iter().chain(flags.split_whitespace());
        let CliCommand::Server(args) = Cli::try_parse_from(words)?.command else {
            unreachable!("the command is `server`");
        };
        let mut cores = CpuSet::new();
        (0..core_count).for_each(|core| cores.set(core));
        args.plan(&cores, core_count, 64 << 30)
    }

    #[test]
    fn a_server_of_16_cores_and_64_gib_runs_four_nodes_of_14_on_their_own_cores() {
        let flags = "--listen 0.0.0.0:7000 --advertise-host cache1 --peer-listen 0.0.0.0:7100 \
                     --state-dir /nowhere -- --rack r1";
        let nodes = plan(flags, 16).unwrap();
        assert_eq!(nodes.len(), 4);
        let last = format!(
            "node --listen 0.0.0.0:7003 --advertise cache1:7003 --peer-listen 0.0.0.0:7103 \
             --memory {} --io-threads 3 --state-dir /nowhere/node3 --rack r1",
            14u64 << 30
        );
        assert_eq!(nodes[3].words.join(" ".as_ref()), *last);
        assert!((0..16).all(|core| nodes[3].cores.is_set(core) == (core >= 12)));
    }

    #[test]
    fn a_node_gets_one_count_of_io_threads_however_it_is_given() {
        let count = |flags, cores| {
            let words = plan(flags, cores).unwrap().remove(0).words;
            let given = words.windows(2).filter(|pair| pair[0] == "--io-threads");
            Vec::from_iter(given.map(|pair| pair[1].clone()))
        };
        assert_eq!(count("", 1), ["0"]);
        assert_eq!(count("--nodes 8", 2), ["0"]);
        assert_eq!(count("--nodes 1", 32), ["7"]);
        assert_eq!(count("--io-threads 0", 16), ["0"]);
        assert_eq!(count("-- --io-threads 1", 16), ["1"]);
    }

    /// The first node's command line, if the file of settings has these lines for nodes.
    fn words_with(node_table: &str, flags: &str) -> anyhow::Result<String> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, format!("[node]\n{node_table}"))?;
        let nodes = plan(&format!("--config {} {flags}", file.path().display()), 16)?;
        Ok(nodes[0].words.join(" ".as_ref()).display().to_string())
    }

    #[test]
    fn no_default_of_a_server_overrides_a_setting_of_its_nodes() {
        for (setting, flags, overriding) in [
            ("memory = '1GiB'", "", "--memory"),
            ("memory = '1GiB'", "--total-memory 4GiB", "--memory"),
            ("io-threads = 1", "", "--io-threads"),
            ("listen = '127.0.0.1:8000'", "", "127.0.0.1:7000"),
            ("advertise = 'cache1:80'", "--nodes 1 --listen 0.0.0.0:7000", "--advertise"),
        ] {
            assert!(words_with("", flags).unwrap().contains(overriding));
            assert!(!words_with(setting, flags).unwrap().contains(overriding), "{setting}");
        }
        assert!(words_with("memory = '2GiB'", "--total-memory 4GiB").is_err());
        assert!(words_with("advertise = 'cache1:80'", "").is_err());
    }

    #[test]
    fn peers_dial_the_advertised_host_unless_they_have_a_network_of_their_own() {
        for (flags, is_named) in [
            ("--advertise-host localhost", true),
            ("--advertise-host localhost --peer-listen 127.0.0.1:7100", true),
            ("--advertise-host localhost --peer-listen 127.0.0.2:7100", false),
            // Debian maps a machine's own name to a loopback address, which says nothing of what others find.
            ("--advertise-host localhost --peer-listen 10.0.0.2:7100", false),
        ] {
            let words = words_with("", flags).unwrap();
            assert_eq!(words.contains("--peer-advertise-host localhost"), is_named, "{words}");
        }
    }

    #[test]
    fn the_memory_limit_of_a_unit_or_of_its_slice_counts() {
        let mount = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("system.slice/memory.max", "2000\n"),
            ("system.slice/free.service/memory.max", "max\n"),
            ("system.slice/tight.service/memory.max", "1000\n"),
            ("memory/memory.limit_in_bytes", "3000\n"),
        ] {
            let path = mount.path().join(file);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, limit).unwrap();
        }
        let limit = |groups| cgroup_limit_bytes(mount.path(), groups);
        assert_eq!(limit("0::/system.slice/tight.service\n"), Some(1000));
        assert_eq!(limit("0::/system.slice/free.service\n"), Some(2000));
        assert_eq!(limit("5:cpu,cpuacct:/docker/1\n4:memory:/docker/1\n"), Some(3000));
        assert_eq!(limit("0::/\n"), None);
    }

    #[test]
    fn a_small_machine_runs_one_node_and_no_kept_lanes_are_left_out() {
        assert_eq!(plan("", 2).unwrap().len(), 1);
        let dir = tempfile::tempdir().unwrap();
        (0..3).for_each(|node| std::fs::create_dir(node_state_dir(dir.path(), node)).unwrap());
        let nodes = plan(&format!("--state-dir {}", dir.path().display()), 2).unwrap();
        assert_eq!(Vec::from_iter(nodes.iter().map(|node| node.cores.count())), [2, 2, 2]);
    }
}
