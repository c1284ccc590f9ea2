//! Fault injection, in *episodes*. Each starts from a protected cluster, injects a few faults,
//! heals them, and waits for protection again. So a failure counts until its lane is rebuilt, and
//! an episode knows whether it stays within m failures.

mod audit;
mod beyond_parity;
mod control;
mod damage;
mod injector;
mod links;
mod nodes;
mod operations;
mod recovery;
mod replacements;
mod restarts;
mod storm;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use testkit::{ClusterClient, ClusterPlan, StatusJson, StoreKind, TEST_TIMEOUT, TestCluster};

use crate::RunningLoad;
pub use damage::ExcusedDamage;
use injector::{FaultInjector, PROBE_TIMEOUT};

/// One kind of episode.
#[derive(Clone, Copy, Debug)]
pub struct Episode {
    /// The episode's name on the command line.
    pub name: &'static str,
    /// How many times the episode comes up in each round.
    weight: usize,
    applies_to: fn(&ClusterPlan) -> bool,
    play: fn(&mut FaultInjector<'_>) -> Result<()>,
}

const ANY: fn(&ClusterPlan) -> bool = |_| true;
const TWO_PARITIES: fn(&ClusterPlan) -> bool = |plan| plan.m >= 2;
const ETCD: fn(&ClusterPlan) -> bool = |plan| plan.store != StoreKind::File;
const RACKS: fn(&ClusterPlan) -> bool = |plan| plan.racks.is_some();
const STATE_DIRS: fn(&ClusterPlan) -> bool = |plan| plan.keeps_lanes;

/// Every kind of episode.
#[rustfmt::skip]
pub const EPISODES: &[Episode] = &[
    episode("crash",              4, ANY,          |it| it.crash()),
    episode("restart",            3, ANY,          |it| it.restart()),
    episode("freeze",             6, ANY,          |it| it.freeze()),
    episode("long-freeze",        1, ANY,          |it| it.long_freeze()),
    episode("torn-stripe",        5, ANY,          |it| it.torn_stripe()),
    episode("lagging-parity",     4, TWO_PARITIES, |it| it.lagging_parity()),
    episode("second-in-takeover", 3, TWO_PARITIES, |it| it.second_in_takeover()),
    episode("second-in-rebuild",  3, TWO_PARITIES, |it| it.second_in_rebuild()),
    episode("new-owner-fails",    3, TWO_PARITIES, |it| it.new_owner_fails()),
    episode("partition",          3, ANY,          |it| it.partition()),
    episode("one-way",            3, ANY,          |it| it.one_way()),
    episode("partial-partition",  2, ANY,          |it| it.partial_partition()),
    episode("slow-links",         3, ANY,          |it| it.slow_links()),
    episode("slow-node",          2, ANY,          |it| it.slow_node()),
    episode("flapping",           2, ANY,          |it| it.flapping()),
    episode("false-alarm",        4, TWO_PARITIES, |it| it.false_alarm()),
    episode("storm",              4, ANY,          |it| it.storm()),
    episode("controller-loss",    2, ANY,          |it| it.controller_loss()),
    episode("control-plane-loss", 1, ANY,          |it| it.control_plane_loss()),
    episode("etcd-loss",          2, ETCD,         |it| it.etcd_loss()),
    episode("all-away",           1, ANY,          |it| it.all_away()),
    episode("rack-loss",          2, RACKS,        |it| it.rack_loss()),
    episode("too-many-away",      1, ANY,          |it| it.too_many_away()),
    episode("too-many-dead",      1, ANY,          |it| it.too_many_dead()),
    episode("replace-node",       2, ANY,          |it| it.replace_node()),
    episode("bit-flip",           2, ANY,          |it| it.bit_flip()),
    episode("recompress",         2, ANY,          |it| it.recompress()),
    episode("pause-and-return",   3, STATE_DIRS,   |it| it.pause_and_return()),
    episode("stop-and-start",     8, STATE_DIRS,   |it| it.stop_and_start()),
    episode("restart-few",        6, STATE_DIRS,   |it| it.restart_few()),
    episode("restart-many",       5, STATE_DIRS,   |it| it.restart_many()),
    episode("restart-all",        5, STATE_DIRS,   |it| it.restart_all()),
    episode("restart-and-deaths", 4, STATE_DIRS,   |it| it.restart_and_deaths()),
    episode("bad-state-dirs",    10, STATE_DIRS,   |it| it.bad_state_dirs()),
];

const fn episode(
    name: &'static str,
    weight: usize,
    applies_to: fn(&ClusterPlan) -> bool,
    play: fn(&mut FaultInjector<'_>) -> Result<()>,
) -> Episode {
    Episode { name, weight, applies_to, play }
}

/// Runs episodes in shuffled rounds, so that even a short run includes every kind.
pub struct Nemesis<'a> {
    injector: FaultInjector<'a>,
    episodes: Vec<Episode>,
    round: Vec<Episode>,
    /// Shuffles the rounds and seeds each episode, so that a seed gives the same episodes whatever
    /// the timing.
    rng: Rng,
}

impl<'a> Nemesis<'a> {
    /// Keeps those of `episodes` that apply to the cluster's plan.
    pub fn new(
        cluster: &'a mut TestCluster,
        load: &'a RunningLoad,
        episodes: &[Episode],
    ) -> Result<Self> {
        let episodes: Vec<_> =
            episodes.iter().filter(|it| (it.applies_to)(cluster.plan())).copied().collect();
        ensure!(!episodes.is_empty(), "none of those faults applies to this cluster");
        let mut rng = Rng::with_seed(!load.workload().seed);
        let injector = FaultInjector {
            healthy_status: cluster.watch(
                "full protection",
                TEST_TIMEOUT,
                recovery::fully_protected,
            )?,
            client: ClusterClient::new(load.target(), PROBE_TIMEOUT),
            rng: rng.fork(),
            spare: None,
            usual_repair_rate: None,
            excused_damage: Default::default(),
            audit: Default::default(),
            cluster,
            load,
        };
        Ok(Self { injector, episodes, round: Vec::new(), rng })
    }

    /// The status when the cluster had last recovered.
    pub fn healthy_status(&self) -> &StatusJson {
        &self.injector.healthy_status
    }

    /// Runs one episode. Returns its name, and how long the cluster took to recover once healed.
    pub fn run_next_episode(&mut self) -> Result<(&'static str, Duration)> {
        let Episode { name, play, .. } = self.next_episode();
        self.injector.rng = self.rng.fork();
        // The old client may have connections to processes that have since been killed.
        self.injector.client = ClusterClient::new(self.injector.load.target(), PROBE_TIMEOUT);
        let recovery = play(&mut self.injector).and_then(|()| self.injector.recover());
        self.injector.end_marks();
        Ok((name, recovery.with_context(|| format!("in {name}"))?))
    }

    /// Checks that lanes came back if they had the chance, and says how many did.
    pub fn audit_returns(&self) -> Result<String> {
        self.injector.audit.check_run(self.injector.cluster)
    }

    /// Stops injecting faults, and returns the page damage that they account for.
    pub fn into_excused_damage(self) -> ExcusedDamage {
        self.injector.excused_damage
    }

    /// The next episode. Each round starts with one of every kind.
    fn next_episode(&mut self) -> Episode {
        if self.round.is_empty() {
            let mut firsts = self.episodes.clone();
            self.round =
                firsts.iter().flat_map(|&it| std::iter::repeat_n(it, it.weight - 1)).collect();
            self.rng.shuffle(&mut self.round);
            self.rng.shuffle(&mut firsts);
            self.round.extend(firsts);
        }
        self.round.pop().expect("there is at least one episode")
    }
}
