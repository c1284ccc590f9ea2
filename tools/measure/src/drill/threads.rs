//! The time that threads have run, and have waited for a core.

use std::collections::HashMap;

use anyhow::{Context, ensure};
use procfs::process::{Process, Task};

use super::counters::{Counter, Counts};

/// A node is a child of the server, which is a child of the drill.
const DEPTH_OF_NODES: usize = 2;

/// One thread's times, in microseconds.
#[derive(Clone, Copy, Default)]
struct ThreadTimes {
    running: u64,
    queued: u64,
    /// The kernel only samples these two, so they serve to divide `running`.
    user_ticks: u64,
    system_ticks: u64,
}

impl ThreadTimes {
    fn read(task: &Task) -> Option<Self> {
        let (stat, scheduled) = (task.stat().ok()?, task.schedstat().ok()?);
        Some(Self {
            running: scheduled.sum_exec_runtime / 1000,
            queued: scheduled.run_delay / 1000,
            user_ticks: stat.utime,
            system_ticks: stat.stime,
        })
    }

    fn since(self, earlier: Self) -> Self {
        Self {
            running: self.running.saturating_sub(earlier.running),
            queued: self.queued.saturating_sub(earlier.queued),
            user_ticks: self.user_ticks.saturating_sub(earlier.user_ticks),
            system_ticks: self.system_ticks.saturating_sub(earlier.system_ticks),
        }
    }
}

/// Watches the drill, every process under it, and the machine's tunnel.
pub struct ThreadWatch {
    tunnels: Vec<Process>,
    latest: HashMap<i32, ThreadTimes>,
}

impl ThreadWatch {
    pub fn new(tunnel_programs: &[String]) -> anyhow::Result<Self> {
        let mut tunnels = Vec::new();
        for name in tunnel_programs {
            let before = tunnels.len();
            let all = procfs::process::all_processes().context("cannot list processes")?.flatten();
            tunnels.extend(all.filter(|it| it.stat().is_ok_and(|stat| stat.comm == *name)));
            ensure!(tunnels.len() > before, "--tunnel: no program named {name} is running");
        }
        let mut watch = Self { tunnels, latest: HashMap::new() };
        watch.count(&mut Counts::default());
        Ok(watch)
    }

    /// Adds the times since the last call to `growth`, which has the time that has elapsed.
    pub fn count(&mut self, growth: &mut Counts) {
        let earlier = std::mem::take(&mut self.latest);
        let mut times_of = |task: &Task| {
            let now = ThreadTimes::read(task)?;
            self.latest.insert(task.tid, now);
            Some(now.since(earlier.get(&task.tid).copied().unwrap_or_default()))
        };

        let tunnel_threads = self.tunnels.iter().flat_map(threads);
        let tunnel = Vec::from_iter(tunnel_threads.filter_map(|it| Some(times_of(&it)?.running)));
        growth.count(Counter::Tunnel, tunnel.iter().sum());
        growth.count(Counter::BusiestTunnelThread, tunnel.into_iter().max().unwrap_or(0));

        let elapsed = growth.get(Counter::Elapsed) as u64;
        let mut busiest_loop = 0;
        let mut unvisited = Vec::from_iter(Process::myself().map(|it| (it, 0)));
        while let Some((process, depth)) = unvisited.pop() {
            for task in threads(&process) {
                let children = task.children().unwrap_or_default().into_iter();
                let children = children.flat_map(|pid| Process::new(pid.cast_signed()));
                unvisited.extend(children.map(|child| (child, depth + 1)));
                let Some(times) = times_of(&task) else { continue };
                if depth == DEPTH_OF_NODES && task.tid == process.pid {
                    count_loop(times, elapsed, growth);
                    busiest_loop = busiest_loop.max(times.running);
                } else {
                    let counter = if depth == 0 { Counter::Drill } else { Counter::Helpers };
                    growth.count(counter, times.running);
                }
            }
        }
        growth.count(Counter::BusiestLoop, busiest_loop);
    }
}

fn threads(process: &Process) -> impl Iterator<Item = Task> + use<> {
    process.tasks().into_iter().flatten().flatten()
}

fn count_loop(times: ThreadTimes, elapsed: u64, growth: &mut Counts) {
    let ticks = (times.user_ticks + times.system_ticks).max(1);
    let in_kernel = times.running * times.system_ticks / ticks;
    growth.count(Counter::Loops, elapsed);
    growth.count(Counter::LoopsComputing, times.running - in_kernel);
    growth.count(Counter::LoopsInKernel, in_kernel);
    growth.count(Counter::LoopsQueued, times.queued);
}
