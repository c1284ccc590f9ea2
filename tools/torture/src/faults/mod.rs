//! The faults. They come in *episodes*: each starts from a protected cluster, strikes a few times,
//! heals, and waits for protection again. So a failure counts until its lane is rebuilt, and an
//! episode knows whether it stays within m.

mod beyond_parity;
mod control;
mod damage;
mod injector;
mod links;
mod nodes;
mod operations;
mod recovery;
mod storm;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use testkit::{ClusterClient, ClusterPlan, StoreKind, TEST_TIMEOUT, TestCluster};

use crate::RunningLoad;
pub use damage::ExcusedDamage;
use injector::{FaultInjector, PROBE_TIMEOUT};

/// One kind of episode.
#[derive(Clone, Copy, Debug)]
pub struct Episode {
    /// Its name on the command line.
    pub name: &'static str,
    /// How many times it comes up in one pass through the deck.
    cards: usize,
    suits: fn(&ClusterPlan) -> bool,
    play: fn(&mut FaultInjector<'_>) -> Result<()>,
}

const ANY: fn(&ClusterPlan) -> bool = |_| true;
const TWO_PARITIES: fn(&ClusterPlan) -> bool = |plan| plan.m >= 2;
const ETCD: fn(&ClusterPlan) -> bool = |plan| plan.store != StoreKind::File;
const RACKS: fn(&ClusterPlan) -> bool = |plan| plan.racks.is_some();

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
    episode("flapping",           2, ANY,          |it| it.flapping()),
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
];

const fn episode(
    name: &'static str,
    cards: usize,
    suits: fn(&ClusterPlan) -> bool,
    play: fn(&mut FaultInjector<'_>) -> Result<()>,
) -> Episode {
    Episode { name, cards, suits, play }
}

/// Deals episodes from a shuffled deck, so that even a short run sees every kind.
pub struct Nemesis<'a> {
    stage: FaultInjector<'a>,
    repertoire: Vec<Episode>,
    deck: Vec<Episode>,
    /// Deals the deck, and seeds each episode: so a seed gives the same episodes whatever the timing.
    rng: Rng,
}

impl<'a> Nemesis<'a> {
    /// Takes those of `episodes` that suit the cluster.
    pub fn new(
        cluster: &'a mut TestCluster,
        load: &'a RunningLoad,
        episodes: &[Episode],
    ) -> Result<Self> {
        let repertoire: Vec<_> =
            episodes.iter().filter(|it| (it.suits)(cluster.plan())).copied().collect();
        ensure!(!repertoire.is_empty(), "none of those faults suits this cluster");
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
            cluster,
            load,
        };
        Ok(Self { stage: injector, repertoire, deck: Vec::new(), rng })
    }

    /// Plays one episode. Returns its name, and how long the cluster took to recover once healed.
    pub fn run_next_episode(&mut self) -> Result<(&'static str, Duration)> {
        let Episode { name, play, .. } = self.deal();
        self.stage.rng = self.rng.fork();
        // Its connections may be to processes that have since been killed.
        self.stage.client = ClusterClient::new(self.stage.load.target(), PROBE_TIMEOUT);
        let recovery = play(&mut self.stage).and_then(|()| self.stage.recover());
        self.stage.end_marks();
        Ok((name, recovery.with_context(|| format!("in {name}"))?))
    }

    /// Ends the faults, and tells what damage they account for.
    pub fn into_excused_damage(self) -> ExcusedDamage {
        self.stage.excused_damage
    }

    /// Each pass starts with one card of every kind.
    fn deal(&mut self) -> Episode {
        if self.deck.is_empty() {
            let mut firsts = self.repertoire.clone();
            self.deck =
                firsts.iter().flat_map(|&it| std::iter::repeat_n(it, it.cards - 1)).collect();
            self.rng.shuffle(&mut self.deck);
            self.rng.shuffle(&mut firsts);
            self.deck.extend(firsts);
        }
        self.deck.pop().expect("the repertoire is not empty")
    }
}
