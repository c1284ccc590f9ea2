//! The command line of `stripewell bench`.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use humantime::parse_duration;
use serde::{Deserialize, Serialize};

use crate::popularity::Instance;
use crate::rate_steps::RateStep;

/// Loads any Redis Cluster, checks every answer, and reports throughput and latency.
///
/// Ends with 1 if an answer was wrong, and with 2 if a request was never answered.
#[derive(Clone, Debug, clap::Args)]
pub struct BenchArgs {
    /// Any node's client address, or several
    #[arg(long, default_value = "127.0.0.1:7000", value_delimiter = ',', value_name = "HOST:PORT")]
    pub(crate) at: Vec<String>,
    /// What to do, in order
    #[arg(long, default_value = "load,run", value_delimiter = ',')]
    pub(crate) phases: Vec<BenchPhase>,
    #[command(flatten)]
    pub(crate) data: DataArgs,
    #[command(flatten)]
    pub(crate) traffic: TrafficArgs,
    #[command(flatten)]
    pub(crate) client: ClientArgs,
    #[command(flatten)]
    pub(crate) output: OutputArgs,
}

/// One step of a benchmark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum BenchPhase {
    /// Write every key once
    Load,
    /// Read and write for --duration
    Run,
    /// Delete --delete-share of the keys
    Delete,
    /// Read every key once, and add up what is there
    Verify,
}

impl BenchPhase {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Load => "load",
            Self::Run => "run",
            Self::Delete => "delete",
            Self::Verify => "verify",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum ValueContent {
    /// Random bytes, which nothing compresses
    Noise,
    /// Inventories and sessions in JSON, of about 1 KB, with random ids and tokens
    Json,
    /// Those, MessagePack, protobuf and bare tokens, in equal numbers
    Mixed,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Data")]
pub(crate) struct DataArgs {
    /// How many keys there are
    #[arg(long, default_value = "200000")]
    pub keys: NonZeroU32,
    /// The start of every key; instances that share a cluster each need their own
    #[arg(long, default_value = "bench:")]
    pub prefix: String,
    /// The length of every key
    #[arg(long, default_value_t = 24)]
    pub key_bytes: usize,
    /// What the values are like
    #[arg(long, default_value = "noise")]
    pub values: ValueContent,
    /// Take the values from this file, which has one record a line
    #[arg(long, value_name = "FILE", conflicts_with = "values")]
    pub values_from: Option<PathBuf>,
    /// Each number gives every field of generated records another name, as a release might
    #[arg(long, default_value_t = 0)]
    pub schema: u8,
    /// The shortest value of noise; lengths are log-uniform
    #[arg(long, default_value_t = 100)]
    pub min_bytes: usize,
    /// The longest value of noise
    #[arg(long, default_value_t = 4096)]
    pub max_bytes: usize,
    /// Rewrite a key with noise of its old length instead of a new one
    #[arg(long)]
    pub keep_size: bool,
    /// Each value is --min-bytes long and begins with a count, to which a write adds 1. Instances may then share a --prefix
    #[arg(long, conflicts_with_all = ["values", "values_from", "expiry", "expire_at"])]
    pub counters: bool,
    /// Every write expires this long after it is made
    #[arg(long, value_parser = parse_duration)]
    pub expiry: Option<Duration>,
    /// Every write expires at this moment
    #[arg(long, value_name = "UNIX_MS", conflicts_with = "expiry")]
    pub expire_at: Option<u64>,
    /// An earlier benchmark loaded every key to outlast this one, so that a missing one is wrong
    #[arg(long)]
    pub loaded: bool,
    /// The share of the keys that the delete phase removes
    #[arg(long, default_value_t = 0.5, value_parser = parse_share)]
    pub delete_share: f64,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Traffic of the run phase")]
pub(crate) struct TrafficArgs {
    /// How long the run phase lasts, unless SIGUSR1 ends it sooner
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub duration: Duration,
    /// Requests a second, in open loop, where one that gets OVERLOADED is dropped [default: closed loop, as fast as answers come]
    #[arg(long)]
    pub rate: Option<NonZeroU32>,
    /// Begin with these multiples of --rate, each for its time, such as 0.5x10s,2x15s. With @EXPONENT, a step has a --zipf of its own
    #[arg(long, value_name = "FACTORxTIME[@EXPONENT]", value_delimiter = ',', requires = "rate")]
    pub steps: Vec<RateStep>,
    /// The most requests in flight on one connection [default: 1; 4096 in open loop]
    #[arg(long)]
    pub pipeline: Option<NonZeroUsize>,
    /// The share of requests that are reads
    #[arg(long, default_value_t = 0.77, value_parser = parse_share)]
    pub read_share: f64,
    /// The exponent of the keys' Zipf popularity; 0 is uniform
    #[arg(long, default_value_t = 0.99)]
    pub zipf: f64,
    /// Share one Zipf law with N instances, as the Ith. Each needs its own --prefix, and --rate is their mean
    #[arg(long, value_name = "I/N", requires = "rate")]
    pub instance: Option<Instance>,
    /// The share of requests that go to one hot key, which is reported apart
    #[arg(long, default_value_t = 0.0, value_parser = parse_share)]
    pub hot_share: f64,
    /// Report apart, as the hot key is, the keys that this node has at the start
    #[arg(long, value_name = "HOST:PORT")]
    pub apart: Option<String>,
    /// Start at this moment, so that instances on several machines run together
    #[arg(long, value_name = "UNIX_MS")]
    pub start_at: Option<u64>,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Client")]
pub(crate) struct ClientArgs {
    /// Threads; in open loop each keeps a core busy [default: a quarter of the cores]
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
    /// Never sleep in closed loop: over loopback, a server would pay for waking the client
    #[arg(long)]
    pub spin: bool,
    /// Connections to each node, shared out among the threads [default: 64, fewer above 32 nodes]
    #[arg(long)]
    pub connections: Option<NonZeroUsize>,
    /// In closed loop, keep only this many of each node's connections busy, and use them all in turn [default: all]
    #[arg(long, value_name = "CONNECTIONS", conflicts_with = "rate")]
    pub busy: Option<NonZeroUsize>,
    /// In open loop, send reads and writes on the same connections, as applications do
    #[arg(long)]
    pub share_connections: bool,
    /// In open loop, send what has come due only this often, as a client does that pipelines by itself
    #[arg(long, value_parser = parse_duration, requires = "rate")]
    pub linger: Option<Duration>,
    /// A write counts only once WAIT says that this many replicas hold it
    #[arg(long, value_name = "REPLICAS")]
    pub wait: Option<u32>,
    /// Reconnect and resend when a connection is silent for this long
    #[arg(long, default_value = "2s", value_parser = parse_duration)]
    pub timeout: Duration,
    /// Give up on a request after this long
    #[arg(long, default_value = "15s", value_parser = parse_duration)]
    pub give_up_after: Duration,
    /// End each phase but run after this long. Each node then takes its keys at its own pace, in batches of --pipeline
    #[arg(long, value_parser = parse_duration)]
    pub sweep_for: Option<Duration>,
    /// A file that holds the clients' password [default: $STRIPEWELL_PASSWORD]
    #[arg(long, value_name = "FILE")]
    pub password_file: Option<PathBuf>,
    /// Use TLS, and trust the certificates in this PEM file
    #[arg(long, value_name = "FILE")]
    pub tls_ca: Option<PathBuf>,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Output")]
pub(crate) struct OutputArgs {
    /// Print JSON, timeline and histograms included, instead of a table
    #[arg(long)]
    pub json: bool,
    /// Print a timeline below the table, in steps of this length [default: none; 1s in JSON]
    #[arg(long, value_parser = parse_interval)]
    pub interval: Option<Duration>,
    /// Send nothing, and add up the JSON reports of instances that ran together
    #[arg(long, value_name = "FILE", num_args = 1..)]
    pub merge: Vec<PathBuf>,
}

fn parse_share(text: &str) -> Result<f64, &'static str> {
    let share = text.parse().ok().filter(|share| (0.0..=1.0).contains(share));
    share.ok_or("give a number from 0 to 1")
}

fn parse_interval(text: &str) -> Result<Duration, &'static str> {
    let interval = parse_duration(text).ok().filter(|it| *it >= Duration::from_millis(10));
    interval.ok_or("give a duration of 10ms or more")
}
