//! The command line of a drill: its machines, its cluster, its load and its faults.

use std::net::{IpAddr, Ipv4Addr};
use std::path::PathBuf;
use std::process::Command;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use bench::RateStep;
use clap::ValueEnum;
use serde::{Deserialize, Serialize};

pub const CLIENT_PORT: u16 = 7000;
pub const CONTROLLER_PORT: u16 = 6999;
/// The step of the loaders' timelines, and of every machine's samples.
pub const INTERVAL_MS: u64 = 1000;
/// How long a pause lasts, and how long a crashed server stays down.
pub const ABSENCE: Duration = Duration::from_secs(5);
/// The calm before each fault.
pub const CALM: Duration = Duration::from_secs(3);
/// The first part of a sickness, which is reported apart.
pub const ONSET: Duration = Duration::from_secs(5);

/// STRIPEWELL_SECRET and STRIPEWELL_PASSWORD must be set, and `etcd` must be on the controllers' PATH.
#[derive(clap::Args)]
pub struct DrillPlan {
    /// This machine, as one of the lists names it. Machines named 127.0.0.N can share a host
    #[arg(long, value_name = "HOST")]
    pub me: String,
    /// Each runs a controller and a member of etcd. The first also conducts the drill
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST")]
    pub controllers: Vec<String>,
    /// Each runs `stripewell server`
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST")]
    pub servers: Vec<String>,
    /// Each makes load as `stripewell bench` does. Nobody dials these names, so one machine may play several
    #[arg(long, required = true, value_delimiter = ',', value_name = "NAME")]
    pub loaders: Vec<String>,
    /// Each takes part in a live event, whose fans all read and count on one key of 200 bytes
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    pub fans: Vec<String>,
    /// Each runs `stripewell gateway` for some of the fans [default: fans go to the nodes]
    #[arg(long, value_delimiter = ',', value_name = "HOST", requires = "fans")]
    pub gateways: Vec<String>,
    /// Where each machine makes a directory for its record and its logs
    #[arg(long, value_name = "DIR")]
    pub records: PathBuf,
    /// The `stripewell` to measure
    #[arg(long, default_value = "stripewell", value_name = "FILE")]
    pub binary: PathBuf,
    /// Measure this `valkey-server` instead, with --nodes masters on each server and two replicas of each elsewhere
    #[arg(long, value_name = "FILE")]
    pub valkey: Option<PathBuf>,
    /// The programs that carry this machine's packets, if they go through a tunnel. Their CPU time is reported apart
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    pub tunnel: Vec<String>,
    /// Once nine machines in ten have finished a step, go on without those that take this much longer [default: fail if any leaves]
    #[arg(long, value_parser = humantime::parse_duration, value_name = "TIME")]
    pub patience: Option<Duration>,

    /// Nodes on each server
    #[arg(long, default_value_t = 4)]
    pub nodes: u16,
    /// The memory of each server's nodes together
    #[arg(long, default_value = "4GiB", value_name = "SIZE")]
    pub memory: String,
    /// The servers are dealt out to this many racks
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u16).range(1..))]
    pub racks: u16,
    /// Keys for each server, of 1.1 KB on average
    #[arg(long, default_value_t = 100_000)]
    pub keys: usize,
    /// Go on with the keys that are loaded after this long. Each master then loads at its own pace
    #[arg(long, value_parser = humantime::parse_duration, value_name = "TIME")]
    pub load_for: Option<Duration>,
    /// Read back only a random sample of the keys, for this long
    #[arg(long, value_parser = humantime::parse_duration, value_name = "TIME")]
    pub read_back_for: Option<Duration>,
    /// Requests a second for each server
    #[arg(long, default_value_t = 21_667)]
    pub rate: usize,
    /// The threads of each loader
    #[arg(long, default_value_t = 1)]
    pub threads: usize,
    /// Connections from each loader to each node
    #[arg(long, default_value_t = 8)]
    pub connections: usize,
    /// The exponent of the keys' Zipf popularity
    #[arg(long, default_value_t = 0.99)]
    pub zipf: f64,
    /// Give all loaders one Zipf law, and not one each
    #[arg(long)]
    pub one_law: bool,
    /// Each loader publishes 50 messages a second to this many channels, and subscribes to them by a pattern. With 0 it does neither. Every node that has one of their slots links to all other nodes
    #[arg(long, default_value_t = 512)]
    pub channels: u64,
    /// Multiples of --rate to offer before the faults, such as 0.5x10s,2x15s. With @EXPONENT, a step has a --zipf of its own
    #[arg(long, value_delimiter = ',', value_name = "FACTORxTIME[@EXPONENT]")]
    pub steps: Vec<RateStep>,
    /// The event's requests a second, of which one in 41 is a write
    #[arg(long, default_value_t = 2_050_000)]
    pub event_rate: usize,
    /// The multiple of --event-rate in each of --steps [default: 1]
    #[arg(long, value_delimiter = ',', value_name = "FACTOR")]
    pub event_steps: Vec<f64>,
    /// How long a fan gathers requests, which it then sends together
    #[arg(long, default_value = "200us", value_parser = humantime::parse_duration, value_name = "TIME")]
    pub fan_linger: Duration,
    /// Connections from each fan to each node, or to its gateway
    #[arg(long, default_value_t = 16)]
    pub fan_connections: usize,
    /// Faults, each once the last has healed: kill, crash, pause, death, replace, restart, roll, stutter or lossy. Servers count from 0, or are each `any` of the healthiest pod, and roll takes a number of rounds. With @TIME the drill goes on then, healed or not. The last two kinds need a @TIME, and last that long
    #[arg(long, value_delimiter = ',', value_name = "KIND:SERVER[+SERVER][@TIME]")]
    pub faults: Vec<Fault>,
    /// Count a fault as healed once the cluster is protected, without waiting for the moves that even it out
    #[arg(long)]
    pub ignore_moves: bool,
    /// The mean length of the stops of a server that stutters
    #[arg(long, default_value = "50ms", value_parser = humantime::parse_duration, value_name = "TIME")]
    pub stop_length: Duration,
    /// The share of its incoming packets that a lossy server drops, with `nft`
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(1..100))]
    pub loss_percent: u8,
    /// Inflict the faults during this one of the steps, counting from 0, which must outlast them [default: after the steps]
    #[arg(long, value_name = "STEP")]
    pub faults_in: Option<usize>,
}

/// What a machine does, and its position among those that do the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    Controller(usize),
    Server(usize),
    Loader(usize),
    Gateway(usize),
    Fan(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    /// `kill -9` of every node, which their server then restarts.
    Kill,
    /// `kill -9` of the server too, which is started again after [`ABSENCE`].
    Crash,
    /// Every node is frozen for [`ABSENCE`].
    Pause,
    /// A pause with no end, so that no port closes.
    Death,
    /// An empty server takes the place of a dead one.
    Replace,
    /// A planned restart, once it is safe.
    Restart,
    /// Rounds of planned restarts. Each round takes the next server of every pod.
    Roll,
    /// The nodes are frozen again and again, as on a machine whose time is stolen.
    Stutter,
    /// Some of the packets for the nodes are dropped.
    Lossy,
    /// A sickness goes on. The cue only parts its onset from the rest.
    #[value(skip)]
    StillSick,
    #[value(skip)]
    Cure,
}

impl FaultKind {
    pub fn is_sickness(self) -> bool {
        matches!(self, Self::Stutter | Self::Lossy)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    /// The fault as it was written.
    pub name: String,
    pub kind: FaultKind,
    /// The victims, unless the conductor chooses them.
    pub servers: Vec<usize>,
    /// How many victims the conductor is to choose from one pod.
    pub any_servers: usize,
    pub rounds: usize,
    pub go_on_after: Option<Duration>,
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (fault, go_on_after) = match text.split_once('@') {
            Some((fault, limit)) => (fault, Some(humantime::parse_duration(limit)?)),
            None => (text, None),
        };
        let (kind, numbers) = fault.split_once(':').context("write a fault such as pause:3")?;
        let kind = FaultKind::from_str(kind, false).map_err(|error| anyhow!(error))?;
        let is_any = kind != FaultKind::Roll && numbers.split('+').all(|it| it == "any");
        let any_servers = if is_any { numbers.split('+').count() } else { 0 };
        let (servers, rounds) = match kind {
            FaultKind::Roll => (Vec::new(), numbers.parse()?),
            _ if is_any => (Vec::new(), 1),
            _ => (numbers.split('+').map(str::parse).collect::<Result<_, _>>()?, 1),
        };
        ensure!(rounds > 0, "a roll needs a round");
        let outlasts_onset = go_on_after.is_some_and(|length| length > ONSET);
        ensure!(outlasts_onset || !kind.is_sickness(), "a sickness needs a @TIME over {ONSET:?}");
        Ok(Self { name: text.to_owned(), kind, servers, any_servers, rounds, go_on_after })
    }
}

impl DrillPlan {
    /// Checks what no single flag's parser can, and returns this machine's role.
    pub fn check(&self) -> anyhow::Result<Role> {
        for fault in &self.faults {
            let exist = fault.servers.iter().all(|&server| server < self.servers.len());
            ensure!(exist, "{} names a server that --servers lacks", fault.name);
        }
        let suits_valkey = |fault: &Fault| {
            fault.kind.is_sickness() || matches!(fault.kind, FaultKind::Pause | FaultKind::Death)
        };
        let are_faults_known = self.valkey.is_none() || self.faults.iter().all(suits_valkey);
        ensure!(are_faults_known, "with --valkey, the faults are pause, death, stutter and lossy");
        let is_plain = |step: &RateStep| step.factor == 1.0 && step.zipf.is_none();
        let has_step = self.faults_in.is_none_or(|at| self.steps.get(at).is_some_and(is_plain));
        ensure!(has_step, "--faults-in must name a step of 1x, with no exponent of its own");
        let find = |names: &[String]| names.iter().position(|name| *name == self.me);
        (find(&self.controllers).map(Role::Controller))
            .or(find(&self.servers).map(Role::Server))
            .or(find(&self.loaders).map(Role::Loader))
            .or(find(&self.gateways).map(Role::Gateway))
            .or(find(&self.fans).map(Role::Fan))
            .context("--me must be in one of the lists of machines")
    }

    pub fn record_dir(&self) -> PathBuf {
        self.records.join(&self.me)
    }

    pub fn listen_ip(&self) -> &str {
        // Machines that share a host each keep to their own address.
        if self.me.parse::<IpAddr>().is_ok() { &self.me } else { "0.0.0.0" }
    }

    /// Where this machine's nodes serve their metrics, which only the machine itself reads.
    pub fn metrics_ip(&self) -> IpAddr {
        self.me.parse().unwrap_or(Ipv4Addr::LOCALHOST.into())
    }

    pub fn controller_flag(&self) -> String {
        let addresses = self.controllers.iter().map(|host| format!("{host}:{CONTROLLER_PORT}"));
        format!("--controller {}", Vec::from_iter(addresses).join(","))
    }

    /// A command that runs the measured program. `words` are split at spaces.
    pub fn stripewell(&self, words: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(words.split_whitespace());
        command
    }

    /// The kind of each round of each fault, in order.
    pub fn strikes(&self) -> impl Iterator<Item = FaultKind> {
        self.faults.iter().flat_map(|fault| match fault.kind {
            kind if kind.is_sickness() => vec![kind, FaultKind::StillSick, FaultKind::Cure],
            kind => vec![kind; fault.rounds],
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_has_victims_or_rounds_and_perhaps_a_limit() {
        let deaths: Fault = "death:3+7@10s".parse().unwrap();
        assert_eq!((deaths.servers, deaths.rounds), (vec![3, 7], 1));
        assert_eq!(deaths.go_on_after, Some(Duration::from_secs(10)));
        let roll: Fault = "roll:24".parse().unwrap();
        assert_eq!((roll.servers, roll.rounds), (vec![], 24));
        assert_eq!("death:any+any".parse::<Fault>().unwrap().any_servers, 2);
        for text in [
            "death:any+1",
            "roll:any",
            "death",
            "death:",
            "flood:1",
            "roll:0",
            "roll:1+2",
            "pause:1@",
            "stutter:1",
            "cure:1",
        ] {
            assert!(text.parse::<Fault>().is_err(), "{text}");
        }
    }
}
