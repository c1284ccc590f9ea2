//! Clusters that are starved of CPU on purpose, under the torture load.
//!
//! Only safety is judged. A starved cluster may refuse any request and replace any node, for however long. But each
//! answer must be right, and once the CPU is back, the cluster must recover with every saved write.

use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Result;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use testkit::{ClusterPlan, ProcessId, ProcessState, TestCluster};

use crate::loaded::under_load;
use crate::program::BINARY;

/// Each run is starved for this long before a machine dies, and again after that.
const PHASE_TIME: Duration = Duration::from_secs(7);
/// How often the throttle chooses anew which processes run. Most stops are then near the time of a roll call, and
/// some pass the time after which a node is replaced.
const THROTTLE_PERIOD: Duration = Duration::from_millis(40);

fn living(cluster: &TestCluster) -> Vec<ProcessId> {
    let all = cluster.nodes().map(ProcessId::Node).chain([ProcessId::Controller(0)]);
    all.filter(|&it| cluster.supervised(it).state() != ProcessState::Killed).collect()
}

/// Stops each process for half of the time, at random, as a container's quota or a crowded hypervisor does.
fn throttle(cluster: &mut TestCluster) -> Result<()> {
    let (processes, began) = (living(cluster), Instant::now());
    while began.elapsed() < PHASE_TIME {
        for &process in &processes {
            match fastrand::u8(..4) {
                0 => cluster.pause(process),
                1 => cluster.resume(process),
                _ => {}
            }
        }
        thread::sleep(THROTTLE_PERIOD);
    }
    processes.into_iter().for_each(|process| cluster.resume(process));
    Ok(())
}

/// Has the whole cluster share one core with a thread that never sleeps.
fn crowd_one_core(cluster: &mut TestCluster) -> Result<()> {
    let (all_cores, mut one_core) = (sched_getaffinity(None)?, CpuSet::new());
    one_core.set(sched_getcpu());
    confine(cluster, &one_core)?;
    let began = Instant::now();
    while began.elapsed() < PHASE_TIME {
        std::hint::spin_loop();
    }
    confine(cluster, &all_cores)
}

/// Keeps this thread and all of the cluster's threads to some cores.
fn confine(cluster: &TestCluster, cores: &CpuSet) -> Result<()> {
    for process in living(cluster) {
        let pid = cluster.supervised(process).process().id();
        for task in fs::read_dir(format!("/proc/{pid}/task"))? {
            let id = task?.file_name().to_string_lossy().parse()?;
            // The thread may have ended.
            _ = sched_setaffinity(Pid::from_raw(id), cores);
        }
    }
    Ok(sched_setaffinity(None, cores)?)
}

fn starve_through_a_death(keeps_lanes: bool, starve: fn(&mut TestCluster) -> Result<()>) {
    under_load(ClusterPlan { keeps_lanes, ..ClusterPlan::new(BINARY) }, |cluster, _| {
        starve(cluster)?;
        cluster.kill_machine(7)?;
        starve(cluster)
    });
}

#[test]
fn throttled_nodes_answer_rightly_and_lose_nothing() {
    starve_through_a_death(false, throttle);
}

#[test]
fn throttled_nodes_with_state_directories_answer_rightly_and_lose_nothing() {
    starve_through_a_death(true, throttle);
}

#[test]
fn nodes_that_share_one_busy_core_answer_rightly_and_lose_nothing() {
    starve_through_a_death(true, crowd_one_core);
}
