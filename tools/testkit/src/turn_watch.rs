//! Measures a node's longest turn from outside, in CPU time, which no load on the machine can stretch.

use std::fs;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};

use crate::raw_client::RawClient;
use crate::{ProcessId, TestCluster};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

/// Keeps sending `PING` to a node, and samples how long the node has run while one was unanswered.
pub struct TurnWatch {
    stop: mpsc::Sender<()>,
    sampler: JoinHandle<Result<Duration>>,
}

impl TurnWatch {
    /// Starts to watch a node.
    pub fn start(cluster: &TestCluster, node: usize) -> Result<Self> {
        let pid = cluster.supervised(ProcessId::Node(node)).process().id();
        let mut client = RawClient::connect(cluster.address(node))?;
        let (stop, stopped) = mpsc::channel();
        let sampler = thread::spawn(move || {
            client.send(&["PING"], 1)?;
            let (mut when_sent, mut longest) = (cpu_time(pid)?, Duration::ZERO);
            while stopped.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                // The time is read before the socket, so a delay of this thread adds nothing.
                let spent = cpu_time(pid)? - when_sent;
                if rustix::io::ioctl_fionread(&client.stream)? == 0 {
                    longest = longest.max(spent);
                } else {
                    client.require_replies(1)?;
                    client.send(&["PING"], 1)?;
                    when_sent = cpu_time(pid)?;
                }
            }
            Ok(longest)
        });
        Ok(Self { stop, sampler })
    }

    /// The most CPU time for which the node has left a `PING` unanswered.
    pub fn finish(self) -> Result<Duration> {
        drop(self.stop);
        self.sampler.join().expect("the sampler does not panic")
    }
}

/// The CPU time of a process's first thread, on which a node runs.
fn cpu_time(pid: u32) -> Result<Duration> {
    let counts = fs::read_to_string(format!("/proc/{pid}/schedstat"))?;
    Ok(Duration::from_nanos(counts.split(' ').next().context("it is empty")?.parse()?))
}
