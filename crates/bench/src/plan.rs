//! How one phase is driven, with every default settled.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use crate::args::{BenchArgs, BenchPhase};
use crate::connection::WaitCommand;
use crate::dial::Dialer;

const SWEEP_WINDOW: usize = 2048;
/// Bounds a thread's memory when the cluster falls behind an open loop.
const OPEN_WINDOW: usize = 1 << 20;
/// Enough for one connection to carry 20,000 requests a second while each takes 0.2 s.
const OPEN_PIPELINE: usize = 4096;

/// When requests are made.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum LoadMode {
    /// One request for each key, as fast as possible.
    Sweep,
    /// A new request for each answer, in whole batches.
    ClosedLoop,
    /// On a schedule, whatever the answers do.
    OpenLoop { thread_rate: f64 },
}

pub(crate) struct PhasePlan {
    pub mode: LoadMode,
    pub threads: usize,
    /// Whether a thread whose window is full polls, rather than sleeps.
    pub spins: bool,
    /// How many connections each pool of each thread has.
    pub connections: usize,
    /// How many of those a closed loop keeps busy, if not all.
    pub busy_connections: Option<usize>,
    pub pipeline: usize,
    shares_connections: bool,
    /// The least time between a thread's turns of sending.
    pub linger: Duration,
    /// A sweep visits keys this far apart. With the same stride each time, rewrites would free
    /// memory in the order in which it was filled, which flatters any allocator.
    pub stride: u64,
    /// When a sweep ends, done or not. Such a sweep queues all its keys at once, so that a slow node
    /// holds up only its own, and times each request from when it is first sent.
    pub sweep_limit: Option<Duration>,
    pub timeout: Duration,
    pub give_up_after: Duration,
    pub interval: Duration,
    pub wait: Option<WaitCommand>,
    pub dialer: Arc<Dialer>,
}

impl PhasePlan {
    pub fn new(phase: BenchPhase, args: &BenchArgs, nodes: usize, dialer: Arc<Dialer>) -> Self {
        let BenchArgs { client, traffic, output, .. } = args;
        let given = |number: Option<NonZeroUsize>, default| number.map_or(default, usize::from);
        let cores = given(std::thread::available_parallelism().ok(), 1);
        let threads = given(client.threads, cores.div_ceil(4));
        let connections = given(client.connections, (2048 / nodes).clamp(1, 64)).div_ceil(threads);

        let (mode, connections, pipeline) = match (phase, traffic.rate) {
            (BenchPhase::Run, None) => {
                (LoadMode::ClosedLoop, connections, given(traffic.pipeline, 1))
            }
            (BenchPhase::Run, Some(rate)) => {
                let thread_rate = f64::from(rate.get()) / threads as f64;
                (
                    LoadMode::OpenLoop { thread_rate },
                    if client.share_connections { connections } else { connections.div_ceil(2) },
                    given(traffic.pipeline, OPEN_PIPELINE),
                )
            }
            _ => {
                let pipeline = traffic.pipeline.filter(|_| client.sweep_for.is_some());
                (LoadMode::Sweep, connections.min(2), given(pipeline, 64))
            }
        };
        Self {
            mode,
            threads,
            spins: client.spin,
            connections,
            busy_connections: client.busy.map(|busy| busy.get().div_ceil(threads).min(connections)),
            pipeline,
            shares_connections: client.share_connections,
            linger: client.linger.filter(|_| phase == BenchPhase::Run).unwrap_or_default(),
            stride: coprime_to(args.data.keys.get().into()),
            sweep_limit: client.sweep_for.filter(|_| mode == LoadMode::Sweep),
            timeout: client.timeout,
            give_up_after: client.give_up_after,
            interval: output.interval.unwrap_or(Duration::from_secs(1)),
            wait: client.wait.map(|replicas| WaitCommand::new(replicas, client.timeout / 2)),
            dialer,
        }
    }

    /// An open loop measures latency, so there a read must never queue behind a write that is held.
    pub fn pools_per_node(&self) -> usize {
        if self.is_open_loop() && !self.shares_connections { 2 } else { 1 }
    }

    pub fn is_open_loop(&self) -> bool {
        matches!(self.mode, LoadMode::OpenLoop { .. })
    }

    /// How many requests a thread may have open on this many pools.
    pub fn window(&self, pools: usize) -> usize {
        let full = pools * self.connections * self.pipeline;
        match self.mode {
            LoadMode::Sweep if self.sweep_limit.is_some() => usize::MAX,
            LoadMode::Sweep => full.min(SWEEP_WINDOW),
            LoadMode::ClosedLoop => {
                pools * self.busy_connections.unwrap_or(self.connections) * self.pipeline
            }
            LoadMode::OpenLoop { .. } => OPEN_WINDOW,
        }
    }
}

fn coprime_to(count: u64) -> u64 {
    fn gcd(a: u64, b: u64) -> u64 {
        if b == 0 { a } else { gcd(b, a % b) }
    }
    let mut draws = std::iter::repeat_with(|| rand::random_range(1..=count));
    draws.find(|&draw| gcd(draw, count) == 1).expect("the draws never end")
}
