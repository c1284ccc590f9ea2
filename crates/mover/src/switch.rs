//! The steps by which an operator's command moves the clients from the source to the lanes, or back.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use auth::Credentials;
use cluster::{ClusterMap, ImportJob, MasterIdentity};
use import::statistics::CountedSince;
use import::{Inspection, Mark, Part, PartTable, ServerInfo, fence};
use status::format;

use crate::compare::Comparison;
use crate::fence::Fence;
use crate::in_threads;
use crate::lanes::{
    ClusterView, FAILOVER_PATIENCE, LaneClient, RETRY_DELAY, SharedView, part_tables, sum_keys,
};
use crate::source::{self, BUSY_SERVER_TIMEOUT};

const MAX_THREADS: usize = 16;
/// Once `go-back` has decided, it cannot give up, and neither side serves. So it soon looks for a silent owner's heir.
const OWNER_TIMEOUT: Duration = Duration::from_millis(400);
/// A replica that names no port may be another program, which will never hang up.
const HANGUP_PATIENCE: Duration = Duration::from_secs(5);
const LANES_LACK_WRITES: &str = "has writes that the lanes still lack";

/// Both sides of a move.
pub struct Switch {
    /// The source's servers.
    pub fence: Fence,
    view: SharedView,
    tables: Vec<PartTable>,
    /// One for each thread that compares. The first also serves all else.
    lanes: Vec<LaneClient>,
    /// For each shard, the keys that have not yet been seen to be equal.
    suspects: Vec<BTreeSet<Vec<u8>>>,
}

impl Switch {
    /// A switch over the `fence` of `job`. It fails unless each shard has a master.
    pub fn new(
        fence: Fence,
        map: Arc<ClusterMap>,
        job: &ImportJob,
        credentials: &Credentials,
    ) -> anyhow::Result<Self> {
        fence.masters()?;
        let tables = part_tables(&map, job);
        let view = SharedView::new(ClusterView { map, credentials: credentials.clone() });
        Ok(Self {
            lanes: (0..MAX_THREADS).map(|_| LaneClient::new(&view, &fence.stop)).collect(),
            suspects: vec![BTreeSet::new(); tables.len()],
            fence,
            view,
            tables,
        })
    }

    /// From now on, only owners that know of this revision of the job answer.
    pub fn follow(&mut self, job: &ImportJob) {
        self.tables = part_tables(&self.view.get().map, job);
    }

    /// How many keys the source has.
    pub fn source_keys(&mut self) -> anyhow::Result<u64> {
        Ok(self.fence.survey()?.iter().map(ServerInfo::keys).sum())
    }

    /// Compares about `most` keys while clients write, and tells `count` of its progress. `is_going_back`, it
    /// also looks for keys that only the lanes have. On the way in, a count finds those.
    pub fn compare(
        &mut self,
        most: u64,
        is_going_back: bool,
        count: &(dyn Fn(u64) + Sync),
    ) -> anyhow::Result<()> {
        let most = most.div_ceil(self.tables.len() as u64);
        self.for_each_comparison(|_, comparison| {
            let timeout = std::mem::replace(&mut comparison.master.timeout, BUSY_SERVER_TIMEOUT);
            comparison.walk_master(most, count)?;
            if is_going_back {
                comparison.walk_lanes(most)?;
            }
            comparison.thin_out()?;
            comparison.master.timeout = timeout;
            Ok(())
        })
    }

    /// The keys that have differed at every look so far, and do so at one more.
    pub fn differences(&mut self) -> anyhow::Result<Vec<&Vec<u8>>> {
        self.for_each_comparison(|_, comparison| comparison.recheck())?;
        Ok(self.suspects.iter().flatten().collect())
    }

    /// Fails if any key that has differed so far still does. Neither side may be taking writes.
    pub fn compare_suspects(&mut self) -> anyhow::Result<()> {
        let different = self.differences()?;
        let Some(example) = different.first() else { return Ok(()) };
        bail!(
            "the two sides differ in {}, such as {}",
            format::count(different.len(), "key"),
            format::key(example)
        )
    }

    /// Has the owners list every key that changes from now on. The lanes must be closed, so that none has yet.
    pub fn track_changes(&mut self) -> anyhow::Result<()> {
        let masters = self.fence.survey()?;
        let mut requests = Vec::new();
        for (table, master) in self.tables.iter().zip(masters) {
            let basis = [master.basis()];
            requests
                .extend(table.parts().iter().map(|&part| (part, part.request("TRACK", &basis))));
        }
        self.lanes[0].ask_all(&requests, FAILOVER_PATIENCE, |_, _| Ok(()))
    }

    /// Has every key sent to the source again.
    pub fn void_logs(&mut self) -> anyhow::Result<()> {
        self.tables.iter().try_for_each(|table| self.lanes[0].void_logs(table.parts()))
    }

    /// Each master's identity now, and whether it lets clients write. It asks no replica.
    ///
    /// One whose counts have been reset since [`Fence::begin_counting`] may have evicted any number of keys.
    pub fn inspect_masters(&mut self) -> anyhow::Result<Vec<(MasterIdentity, bool)>> {
        self.fence.on_masters(|master| {
            let info = source::statistics(master)?;
            ensure!(info.is_master(), "{} is no longer a master", master.address);
            let mut identity = info.identity(&master.address);
            if !CountedSince::Comparison.holds_for(&info) {
                identity.evicted_keys = u64::MAX;
            }
            Ok((identity, fence::admits_writes(&source::users(master)?)))
        })
    }

    /// Makes the masters of these `shards` equal to their lanes. Both must be closed, and no node may be sending.
    pub fn overwrite_masters(
        &mut self,
        shards: &[usize],
        claim: &fence::FenceClaim,
    ) -> anyhow::Result<()> {
        self.for_each_comparison(|shard, comparison| {
            if !shards.contains(&shard) {
                return Ok(());
            }
            source::raise_fence(comparison.master, claim)?;
            comparison.overwrite_master()
        })
    }

    /// Waits until each part has had every write that the source has made so far. They need not all show that at
    /// one moment, since later writes may keep some of them on detours.
    pub fn await_catching_up(&mut self, deadline: Instant) -> anyhow::Result<()> {
        let (masters, mut arrived) = (self.fence.survey()?, BTreeSet::new());
        let has_arrived = |shard: usize, part: Part, inspection: &Inspection| {
            arrived.extend(has_writes_of(&masters[shard], inspection).then_some(part.slot));
            arrived.contains(&part.slot)
        };
        self.await_parts(deadline, LANES_LACK_WRITES, has_arrived).map(drop)
    }

    /// Waits until the lanes have saved every write of the source, which must take no more. Returns how many keys
    /// the source had, and how many the lanes have.
    pub fn await_source_writes(&mut self, deadline: Instant) -> anyhow::Result<(u64, u64)> {
        let masters = self.fence.survey()?;
        let lane_keys = self.await_parts(deadline, LANES_LACK_WRITES, |shard, _, inspection| {
            has_writes_of(&masters[shard], inspection)
        })?;
        Ok((masters.iter().map(ServerInfo::keys).sum(), lane_keys))
    }

    /// Waits until every part has a log against its present master, which lists at most `most_keys`. Returns those
    /// masters as they were before the wait.
    pub fn await_way_back(
        &mut self,
        most_keys: u64,
        deadline: Instant,
    ) -> anyhow::Result<Vec<MasterIdentity>> {
        let masters = self.fence.survey()?;
        let has_caught_up = |shard: usize, _, part: &Inspection| {
            part.basis == masters[shard].basis().as_bytes() && part.changed_keys <= most_keys
        };
        self.await_parts(deadline, "still lacks writes that the lanes have", has_caught_up)?;
        Ok(masters
            .iter()
            .zip(&self.fence.servers)
            .map(|(info, it)| info.identity(&it.address))
            .collect())
    }

    /// Waits until every owner knows of the job's revision. If the lanes are open, that also removes their marks.
    pub fn await_owners(&mut self) -> anyhow::Result<()> {
        let timeout = std::mem::replace(&mut self.lanes[0].timeout, OWNER_TIMEOUT);
        let outcome = self.await_parts(Instant::now() + FAILOVER_PATIENCE, "", |_, _, _| true);
        self.lanes[0].timeout = timeout;
        outcome.map(drop)
    }

    /// Waits until the workers have stopped following the masters.
    ///
    /// Valkey has each replica confirm `CLUSTER SETSLOT`, and fails a step whose replica hangs up meanwhile.
    pub fn await_hangups(&mut self) -> anyhow::Result<()> {
        let deadline = Instant::now() + HANGUP_PATIENCE;
        self.fence
            .on_masters(|master| {
                while source::replication_info(master)?.has_portless_replica()
                    && (Instant::now() < deadline)
                {
                    std::thread::sleep(RETRY_DELAY);
                }
                Ok(())
            })
            .map(drop)
    }

    /// Returns how many keys the lanes had once every part `is_ready`.
    fn await_parts(
        &mut self,
        deadline: Instant,
        shortfall: &str,
        mut is_ready: impl FnMut(usize, Part, &Inspection) -> bool,
    ) -> anyhow::Result<u64> {
        let all = self
            .tables
            .iter()
            .enumerate()
            .flat_map(|(shard, it)| it.parts().iter().map(move |&part| (shard, part)));
        let (shards, parts): (Vec<usize>, Vec<Part>) = all.unzip();
        loop {
            let inspections = self.lanes[0]
                .inspect(&parts, deadline.saturating_duration_since(Instant::now()))?;
            let late =
                (0..parts.len()).filter(|&it| !is_ready(shards[it], parts[it], &inspections[it]));
            let Some(shard) = late.map(|index| shards[index]).min() else {
                // A lane of several parts may have been counted before the last of them was ready.
                let is_shared = self.tables.len() > 1;
                let recount = is_shared.then(|| {
                    self.lanes[0]
                        .inspect(&parts, deadline.saturating_duration_since(Instant::now()))
                });
                return Ok(sum_keys(&parts, &recount.transpose()?.unwrap_or(inspections)));
            };
            ensure!(
                Instant::now() < deadline,
                "{} {shortfall}: see `stripewell status`",
                self.fence.servers[shard].address
            );
            std::thread::sleep(RETRY_DELAY);
        }
    }

    /// Gives `work` each shard's index and its two sides.
    fn for_each_comparison(
        &mut self,
        work: impl Fn(usize, &mut Comparison<'_>) -> anyhow::Result<()> + Sync,
    ) -> anyhow::Result<()> {
        let mut shards =
            Vec::from_iter(self.fence.servers.iter_mut().zip(&self.tables).zip(&mut self.suspects));
        let share = shards.len().div_ceil(MAX_THREADS);
        let outcomes =
            in_threads(shards.chunks_mut(share).zip(&mut self.lanes), |(some, lanes)| {
                some.iter_mut().try_for_each(|((server, table), suspects)| {
                    let shard = server.shard;
                    server.call(|master| {
                        work(shard, &mut Comparison { master, lanes, table, suspects })
                    })
                })
            });
        outcomes.into_iter().collect()
    }
}

fn has_writes_of(master: &ServerInfo, part: &Inspection) -> bool {
    let offset = Mark::parse(&part.mark).and_then(|mark| master.lineage().offset_of(&mark));
    offset >= Some(master.offset())
}
