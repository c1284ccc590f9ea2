//! The command line of `torture`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use testkit::{ClusterPlan, ClusterTarget, StoreKind};

use crate::faults::{EPISODES, Episode};
use crate::{KeyKind, Workload};

const OWN_CLUSTER_HEADING: &str = "The cluster that it starts";
const EXTERNAL_CLUSTER_HEADING: &str = "A cluster that is already running";
const LOAD_HEADING: &str = "The load";

/// What to torture, and how.
#[derive(Clone, Debug, clap::Args)]
pub struct TortureArgs {
    /// How long to go on, such as 90s or 1h. Ctrl-C ends it early, with a verdict
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    pub(crate) duration: Duration,
    /// Picks the faults, the requests and how nodes read [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Where to put the picture, the list of faults, and any evidence [default: torture-SEED]
    #[arg(long, value_name = "DIR")]
    pub(crate) out: Option<PathBuf>,
    /// How long recovery may take, once a fault is healed
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    stall_limit: Duration,
    /// The `stripewell` program, for its servers and its commands [default: beside this program]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,

    /// How many nodes
    #[arg(long, default_value_t = 12, help_heading = OWN_CLUSTER_HEADING)]
    nodes: usize,
    /// Data and parity lanes in a stripe
    #[arg(long, default_value = "4+2", value_name = "K+M", value_parser = code, help_heading = OWN_CLUSTER_HEADING)]
    code: (usize, usize),
    /// How many racks the nodes are in, or 0 for no rack labels
    #[arg(long, default_value_t = 4, help_heading = OWN_CLUSTER_HEADING)]
    racks: usize,
    /// How many controllers. More than one share a real etcd, which must be installed
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..), help_heading = OWN_CLUSTER_HEADING)]
    controllers: u8,
    /// Give each node a state directory in /dev/shm, and add the faults that need one
    #[arg(long, help_heading = OWN_CLUSTER_HEADING)]
    state_dirs: bool,
    /// Only these faults [default: all]
    #[arg(long, value_delimiter = ',', value_parser = episode(), help_heading = OWN_CLUSTER_HEADING)]
    faults: Vec<Episode>,

    /// Load and check the cluster that has nodes at these addresses, and inject no faults
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT", help_heading = EXTERNAL_CLUSTER_HEADING)]
    #[arg(conflicts_with_all = ["nodes", "code", "racks", "controllers", "state_dirs", "faults"])]
    at: Vec<String>,
    /// How far its nodes' clocks may be from each other, for judging expiry
    #[arg(long, default_value = "250ms", value_parser = humantime::parse_duration, help_heading = EXTERNAL_CLUSTER_HEADING)]
    clock_error: Duration,
    /// The password for its clients
    #[arg(long, env = "STRIPEWELL_PASSWORD", hide_env_values = true, help_heading = EXTERNAL_CLUSTER_HEADING)]
    password: Option<String>,

    /// About how many requests to send a second
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..), help_heading = LOAD_HEADING)]
    rate: u32,
    /// How many keys are in use at once, each by four clients
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..), help_heading = LOAD_HEADING)]
    client_groups: u16,
    /// Only these kinds of key [default: all]
    #[arg(long, value_delimiter = ',', help_heading = LOAD_HEADING)]
    kinds: Vec<KeyKind>,
    /// How much cold data to store, so that rebuilds take time
    #[arg(long, default_value_t = 128, value_name = "MIB", help_heading = LOAD_HEADING)]
    cold_data: u64,
}

impl TortureArgs {
    pub(crate) fn workload(&self) -> Workload {
        let usual = Workload::default();
        Workload {
            seed: self.seed.unwrap_or_else(|| fastrand::u64(..1_000_000)),
            client_groups: self.client_groups.into(),
            rate: self.rate,
            kinds: or_all(&self.kinds, KeyKind::value_variants()),
            cold_data_bytes: self.cold_data << 20,
            clock_error: if self.at.is_empty() { usual.clock_error } else { self.clock_error },
            stall_limit: self.stall_limit,
        }
    }

    pub(crate) fn episodes(&self) -> Vec<Episode> {
        or_all(&self.faults, EPISODES)
    }

    /// The cluster to load, unless one is to be started.
    pub(crate) fn outside(&self) -> Option<ClusterTarget> {
        (!self.at.is_empty())
            .then(|| ClusterTarget { addresses: self.at.clone(), password: self.password.clone() })
    }

    pub(crate) fn binary(&self) -> Result<PathBuf> {
        let binary = match &self.binary {
            Some(binary) => binary.clone(),
            None => std::env::current_exe()?.with_file_name("stripewell"),
        };
        ensure!(binary.is_file(), "there is no {}: build it, or give --binary", binary.display());
        Ok(std::path::absolute(binary)?)
    }

    pub(crate) fn plan(&self, seed: u64) -> Result<ClusterPlan> {
        let (k, m) = self.code;
        if self.nodes <= k + m {
            bail!("at {k}+{m}, repair needs --nodes {} or more", k + m + 1);
        }
        let lends = seed.is_multiple_of(5);
        let flags = [
            (seed % 5 == 4, "--confirm-reads"),
            (lends, "--io-threads=2"),
            (lends, "--always-use-io-threads"),
        ];
        Ok(ClusterPlan {
            nodes: self.nodes,
            k,
            m,
            store: match self.controllers {
                1 => StoreKind::File,
                count => StoreKind::Etcd { controllers: count.into() },
            },
            racks: (self.racks > 0).then_some(self.racks),
            breakable_links: true,
            keeps_lanes: self.state_dirs,
            node_flags: flags
                .iter()
                .filter(|(on, _)| *on)
                .map(|(_, flag)| flag.to_string())
                .collect(),
            env: self
                .password
                .iter()
                .map(|it| ("STRIPEWELL_PASSWORD".into(), it.clone()))
                .collect(),
            ..ClusterPlan::with_default_stripes(self.binary()?)
        })
    }
}

fn or_all<T: Clone>(chosen: &[T], all: &[T]) -> Vec<T> {
    if chosen.is_empty() { all } else { chosen }.to_vec()
}

fn code(text: &str) -> Result<(usize, usize)> {
    let (k, m) = text.split_once('+').context("write it as K+M, such as 4+2")?;
    Ok((k.parse()?, m.parse()?))
}

fn episode() -> impl TypedValueParser<Value = Episode> {
    let named =
        |name: String| *EPISODES.iter().find(|it| it.name == name).expect("clap checked the name");
    PossibleValuesParser::new(EPISODES.iter().map(|it| it.name)).map(named)
}
