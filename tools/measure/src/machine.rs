//! The machine's cores, and the kernel's statistics on the measured processes.

use std::path::Path;
use std::process::Command;

use procfs::process::{Process, Stat};
use procfs::{CpuInfo, Current, Meminfo};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Some of the machine's cores.
#[derive(Clone, Debug)]
pub struct CoreSet(Vec<usize>);

impl CoreSet {
    /// Every core that this process may use.
    pub fn allowed() -> anyhow::Result<Self> {
        let set = sched_getaffinity(None)?;
        Ok(Self((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()))
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The first `count`, and the rest.
    pub fn split(&self, count: usize) -> Option<(Self, Self)> {
        let (first, rest) = self.0.split_at_checked(count)?;
        (!first.is_empty() && !rest.is_empty()).then(|| (Self(first.into()), Self(rest.into())))
    }

    /// A command that is pinned to these cores, with its children.
    pub fn command(&self, program: impl AsRef<Path>) -> Command {
        let list: Vec<_> = self.0.iter().map(usize::to_string).collect();
        let mut command = Command::new("taskset");
        command.args(["--cpu-list", &list.join(",")]).arg(program.as_ref());
        command
    }
}

/// Every process of one cluster. Those that have exited count as zero.
#[derive(Default)]
pub struct ProcessGroup(Vec<Process>);

impl ProcessGroup {
    /// These processes and their children. A node's child is left out, since it shares the node's memory.
    pub fn of(heads: &[u32]) -> anyhow::Result<Self> {
        let is_head = |id: i32| heads.contains(&id.unsigned_abs());
        let is_node =
            |id| Process::new(id).and_then(|it| it.cmdline()).is_ok_and(|it| is_node(&it));
        let belongs = |stat: Stat| is_head(stat.pid) || is_head(stat.ppid) && !is_node(stat.ppid);
        let all = procfs::process::all_processes()?.flatten();
        Ok(Self(all.filter(|process| process.stat().is_ok_and(belongs)).collect()))
    }

    /// This process alone.
    pub fn myself() -> anyhow::Result<Self> {
        Ok(Self(vec![Process::myself()?]))
    }

    /// User and system time together.
    pub fn cpu_seconds(&self) -> f64 {
        cpu_seconds_of(self.0.iter().flat_map(Process::stat))
    }

    /// The part of that which the processes' first threads took.
    pub fn main_thread_cpu_seconds(&self) -> f64 {
        cpu_seconds_of(self.0.iter().flat_map(|it| it.task_main_thread()?.stat()))
    }

    /// The memory of the processes, and of the nodes' state directories.
    pub fn resident_bytes(&self) -> u64 {
        self.private_bytes() + self.program_bytes().sum::<u64>()
    }

    /// The same, with the pages of the program counted once, since the processes share them.
    pub fn proportional_bytes(&self) -> u64 {
        self.private_bytes() + self.program_bytes().max().unwrap_or(0)
    }

    /// The same, without those pages.
    pub fn private_bytes(&self) -> u64 {
        self.0.iter().filter_map(private_bytes_of).sum()
    }

    fn program_bytes(&self) -> impl Iterator<Item = u64> {
        self.0.iter().filter_map(|it| Some(it.status().ok()?.rssfile? << 10))
    }

    /// Pins the processes that serve requests to `cores`, round-robin.
    pub fn pin_to(&self, cores: &CoreSet) -> anyhow::Result<()> {
        let is_idler = |words: Vec<String>| words.iter().any(|it| it == "up" || it == "controller");
        let servers = self.0.iter().filter(|it| it.cmdline().is_ok_and(|words| !is_idler(words)));
        for (server, &core) in servers.zip(cores.0.iter().cycle()) {
            let mut set = CpuSet::new();
            set.set(core);
            sched_setaffinity(Pid::from_raw(server.pid), &set)?;
        }
        Ok(())
    }

    /// Lets the processes' first threads run on any of `cores`, and on no other.
    pub fn confine_to(&self, cores: &CoreSet) -> anyhow::Result<()> {
        let mut set = CpuSet::new();
        cores.0.iter().for_each(|&core| set.set(core));
        Ok(self.0.iter().try_for_each(|it| sched_setaffinity(Pid::from_raw(it.pid), &set))?)
    }

    /// The member that was started with this flag and value.
    pub fn started_with(&self, flag: &str, value: &str) -> Option<i32> {
        let has_it = |words: Vec<String>| words.windows(2).any(|pair| pair == [flag, value]);
        self.0.iter().find(|process| process.cmdline().is_ok_and(has_it)).map(Process::pid)
    }
}

fn cpu_seconds_of(stats: impl Iterator<Item = Stat>) -> f64 {
    stats.map(|it| it.utime + it.stime).sum::<u64>() as f64 / procfs::ticks_per_second() as f64
}

/// A state directory counts by its files, since the kernel's figure for the process has only the
/// pages that this process has touched.
fn private_bytes_of(process: &Process) -> Option<u64> {
    let (status, words) = (process.status().ok()?, process.cmdline().ok()?);
    let state_dir = words.windows(2).find(|pair| is_node(&words) && pair[0] == "--state-dir");
    Some(match state_dir {
        Some(pair) => (status.rssanon? << 10) + testkit::file_bytes(&pair[1]),
        None => (status.vmrss? - status.rssfile?) << 10,
    })
}

fn is_node(command_line: &[String]) -> bool {
    command_line.get(1).is_some_and(|verb| verb == "node")
}

pub fn describe(cores: &CoreSet) -> anyhow::Result<String> {
    let cpus = CpuInfo::current()?;
    let model = cpus.model_name(0).unwrap_or("an unknown processor");
    let gib = Meminfo::current()?.mem_total >> 30;
    let kernel = procfs::KernelVersion::current()?;
    let count = cores.count();
    Ok(format!("{count} cores of {model}, {gib} GiB, Linux {}.{}", kernel.major, kernel.minor))
}

pub fn available_bytes() -> anyhow::Result<u64> {
    Ok(Meminfo::current()?.mem_available.unwrap_or(0))
}

/// A thousand nodes take more descriptors than the usual soft limit allows.
pub fn allow_many_files() -> anyhow::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}
