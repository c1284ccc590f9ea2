//! Measures how long nodes wait for a core, which tells a starved node from one that hogs its thread.

use std::fs;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::{ProcessId, TestCluster};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

/// Samples the kernel's count of the time for which each node was ready to run, but had no core.
pub struct CoreWaitWatch {
    stop: mpsc::Sender<()>,
    sampler: JoinHandle<Vec<CoreWaits>>,
}

/// One node's samples: when each was taken, and how long the node had waited by then.
#[derive(Clone, Default)]
pub struct CoreWaits(Vec<(Instant, Duration)>);

impl CoreWaitWatch {
    /// Starts to watch the nodes that the cluster has now.
    pub fn start(cluster: &TestCluster) -> Self {
        let pid = |node| cluster.supervised(ProcessId::Node(node)).process().id();
        let (pids, (stop, stopped)) = (Vec::from_iter(cluster.nodes().map(pid)), mpsc::channel());
        let sampler = thread::spawn(move || {
            let mut nodes = vec![CoreWaits::default(); pids.len()];
            let mut sample = || {
                for (CoreWaits(samples), &pid) in nodes.iter_mut().zip(&pids) {
                    samples.extend(waited(pid).map(|it| (Instant::now(), it)));
                }
            };
            sample();
            while stopped.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                sample();
            }
            sample();
            nodes
        });
        Self { stop, sampler }
    }

    /// The samples of each node.
    pub fn finish(self) -> Vec<CoreWaits> {
        drop(self.stop);
        self.sampler.join().expect("the sampler does not panic")
    }
}

impl CoreWaits {
    /// Whether the node waited for `wait` out of `span`, or for that share of a longer stretch.
    pub fn reached(&self, wait: Duration, span: Duration) -> bool {
        let share = wait.div_duration_f64(span);
        self.0.iter().enumerate().any(|(index, &(from, before))| {
            let is_reached = |&(to, after): &(Instant, Duration)| {
                after - before >= span.max(to - from).mul_f64(share)
            };
            self.0[index..].iter().any(is_reached)
        })
    }
}

/// The wait of a process's first thread, on which a node runs.
fn waited(pid: u32) -> Option<Duration> {
    let counts = fs::read_to_string(format!("/proc/{pid}/schedstat")).ok()?;
    Some(Duration::from_nanos(counts.split(' ').nth(1)?.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_wait_that_is_long_and_dense_counts() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let reached = |samples: &[(u64, u64)]| {
            let samples = samples.iter().map(|&(at, waited)| (start + ms(at), ms(waited)));
            CoreWaits(samples.collect()).reached(ms(350), ms(500))
        };
        assert!(reached(&[(0, 0), (1000, 10), (1020, 400)]));
        assert!(reached(&[(0, 0), (2000, 1900)]));
        assert!(!reached(&[(0, 0), (300, 300), (1000, 320)]));
        assert!(!reached(&[(0, 0), (500, 250), (1000, 500), (1500, 750)]));
    }
}
