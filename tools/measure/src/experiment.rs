//! Experiments, their contenders and their goals.

use serde::{Deserialize, Serialize};

use crate::environment::Trial;
use crate::figure::Figure;
use crate::results::RunResult;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[derive(clap::ValueEnum)]
pub enum Contender {
    Stripewell,
    /// The build that `cargo xtask release` makes
    ProfileGuided,
    /// With TLS on every connection
    StripewellTls,
    /// The program that --baseline names
    Baseline,
    /// One unprotected copy
    Redis,
    /// One unprotected copy
    Valkey,
    /// Two replicas, and WAIT 2 after writes
    RedisWait,
    /// Two replicas, which take over after the default timeout
    ValkeyReplicated,
    /// The same, with a timeout of half a second
    ValkeyTuned,
}

impl Contender {
    pub const OURS: &[Self] = &[Self::Stripewell, Self::Baseline];
    pub const SINGLE_COPIES: &[Self] =
        &[Self::Stripewell, Self::ProfileGuided, Self::Baseline, Self::Redis, Self::Valkey];
    pub const ALL: &[Self] = &[
        Self::Stripewell,
        Self::ProfileGuided,
        Self::Baseline,
        Self::Redis,
        Self::Valkey,
        Self::RedisWait,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Stripewell => "Stripewell",
            Self::ProfileGuided => "profile-guided",
            Self::StripewellTls => "with TLS",
            Self::Baseline => "baseline",
            Self::Redis => "Redis",
            Self::Valkey => "Valkey",
            Self::RedisWait => "Redis x3, WAIT 2",
            Self::ValkeyReplicated => "Valkey x3",
            Self::ValkeyTuned => "Valkey x3, tuned",
        }
    }

    /// How many copies Redis or Valkey keeps, or `None` for a Stripewell.
    pub fn copies(self) -> Option<usize> {
        match self {
            Self::Stripewell | Self::ProfileGuided | Self::StripewellTls | Self::Baseline => None,
            Self::Redis | Self::Valkey => Some(1),
            Self::RedisWait | Self::ValkeyReplicated | Self::ValkeyTuned => Some(3),
        }
    }

    /// Whether replicas take over from a failed master, perhaps without its last writes.
    pub fn promotes_replicas(self) -> bool {
        matches!(self, Self::ValkeyReplicated | Self::ValkeyTuned)
    }
}

/// One table of the documents.
pub struct Suite {
    pub name: &'static str,
    pub title: &'static str,
    /// The conditions that all its experiments share.
    pub note: &'static str,
    pub pinning: CorePinning,
    pub experiments: Vec<Experiment>,
}

/// How the machine's cores are divided.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CorePinning {
    /// One cluster at a time on the servers' cores, and the load on the others.
    Pinned,
    /// One cluster at a time, sharing every core with the load.
    WholeMachine,
    /// Speed is not measured, so contenders run concurrently if each can have this much memory.
    SideBySide { bytes: u64 },
}

pub type Procedure = dyn Fn(&Trial) -> anyhow::Result<RunResult> + Sync;

pub struct Experiment {
    pub name: String,
    pub contenders: &'static [Contender],
    pub rows: Vec<ResultRow>,
    pub procedure: Box<Procedure>,
}

impl Experiment {
    pub fn new(
        name: impl Into<String>,
        contenders: &'static [Contender],
        procedure: impl Fn(&Trial) -> anyhow::Result<RunResult> + Sync + 'static,
    ) -> Self {
        Self { name: name.into(), contenders, rows: Vec::new(), procedure: Box::new(procedure) }
    }

    /// Adds a row to the table, for one of the experiment's figures.
    pub fn row(mut self, figure: Figure, case: &str, goals: &[Goal]) -> Self {
        self.rows.push(ResultRow { figure, case: case.to_owned(), goals: goals.to_vec() });
        self
    }
}

pub struct ResultRow {
    pub figure: Figure,
    pub case: String,
    pub goals: Vec<Goal>,
}

/// What Stripewell's median should be.
#[derive(Clone, Copy)]
pub enum Goal {
    AtMost(GoalBound),
    AtLeast(GoalBound),
}

#[derive(Clone, Copy)]
pub enum GoalBound {
    Fixed(f64),
    /// A multiple of another contender's median.
    Times(f64, Contender),
}

impl Goal {
    pub const fn under(limit: f64) -> Self {
        Self::AtMost(GoalBound::Fixed(limit))
    }

    pub fn bound(self) -> GoalBound {
        let (Self::AtMost(bound) | Self::AtLeast(bound)) = self;
        bound
    }
}
