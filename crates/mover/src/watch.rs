//! A worker's second thread, which looks at every server of its shard twice a second.
//!
//! It tells the worker which server is the master, and the controllers what the map must remember. On the way back
//! it also keeps every server fenced but that master, which the sender guards between its own writes. A server
//! that is silent holds up only this thread.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use cluster::{ImportJob, MasterIdentity, ShardFinding, SourceShard, StrayWrites};
use import::{Disagreement, PartTable, Survey, TopologyShard, fence, may_be_stranger};

use crate::census::{Census, Scope};
use crate::connection::{Connection, StopFlag};
use crate::guard::{FenceGuard, FenceRules};
use crate::lanes::{ClusterView, LaneClient, SharedView};
use crate::login::SourceLogin;
use crate::source::{self, Source, shard_in};
use crate::worker::WorkerState;

/// The role in which a watch logs in to a server that it must fence.
pub const GUARD_ROLE: &str = "guard";

const INTERVAL: Duration = Duration::from_millis(500);
/// The same, while the worker has no master.
const SEARCH_INTERVAL: Duration = Duration::from_millis(200);
/// How often a cluster is asked for its members, while those that are known agree.
const TOPOLOGY_INTERVAL: Duration = Duration::from_secs(2);

/// What a worker knows of its shard. It is ahead of the map until the controllers have recorded it.
#[derive(Default)]
pub struct ShardKnowledge {
    /// The revision and the retries of the job that it builds on.
    basis: Option<(u64, u64)>,
    shard: Option<SourceShard>,
    /// The way to the master, or why there is none. It is empty until the first survey.
    pub master: Option<Result<(Source, MasterIdentity), String>>,
    /// What the operator should know, though the work goes on.
    pub warning: Option<String>,
}

impl ShardKnowledge {
    /// The shard with this `index`, with what the operator has changed in `job`.
    pub fn shard(&mut self, job: &ImportJob, index: usize) -> &mut SourceShard {
        let stored = &job.source.shards[index];
        let shard = self.shard.get_or_insert_with(|| stored.clone());
        if let Some((_, retries)) = self.basis.filter(|&(revision, _)| revision < job.revision) {
            shard.servers.clone_from(&stored.servers);
            let is_kept = |master: &MasterIdentity| stored.servers.contains(&master.address);
            if !shard.record.master.as_ref().is_some_and(is_kept) {
                let stray_writes = shard.record.stray_writes.take();
                shard.record = cluster::ShardRecord { stray_writes, ..stored.record.clone() };
            }
            shard.record.stray_writes.take_if(|_| retries != job.retries);
        }
        self.basis = self.basis.max(Some((job.revision, job.retries)));
        if self.basis == Some((job.revision, job.retries)) && stored.record.stray_writes.is_some() {
            shard.record.stray_writes.clone_from(&stored.record.stray_writes);
        }
        shard
    }

    /// Notes stray writes that were found after `job` was read, unless the operator has given them up since.
    pub fn note_stray_writes(&mut self, job: &ImportJob, index: usize, found: StrayWrites) {
        self.shard(job, index);
        if let Some((shard, (_, retries))) = self.shard.as_mut().zip(self.basis)
            && retries == job.retries
        {
            shard.record.stray_writes.get_or_insert(found);
        }
    }

    /// What `job` still lacks.
    pub fn finding(&mut self, job: &ImportJob, index: usize) -> Option<ShardFinding> {
        let shard = self.shard(job, index);
        (*shard != job.source.shards[index]).then(|| ShardFinding {
            shard: index,
            revision: job.revision,
            servers: shard.servers.clone(),
            record: shard.record.clone(),
        })
    }
}

pub struct Watch {
    job: u64,
    shard: usize,
    view: SharedView,
    state: Arc<WorkerState>,
    /// It is kept with its sealed form, since the secret that sealed it may be retired.
    login: Option<(Vec<u8>, Source)>,
    /// The members of a cluster that are asked about the shard.
    informants: Vec<String>,
    /// The shard as the cluster last described it, and when.
    elected: Option<(TopologyShard, Instant)>,
    census: Census,
    /// One for each process of the source, by its run id.
    guards: BTreeMap<String, FenceGuard>,
    lanes: LaneClient,
}

impl Watch {
    pub fn new(job: &ImportJob, shard: usize, view: &SharedView, state: Arc<WorkerState>) -> Self {
        Self {
            job: job.id,
            shard,
            view: view.clone(),
            login: None,
            informants: Source::informants(&job.source, shard),
            elected: None,
            census: Census::default(),
            guards: BTreeMap::new(),
            lanes: LaneClient::new(view, &state.stop),
            state,
        }
    }

    /// Watches until the node stops the worker.
    pub fn run(mut self) {
        let stop: StopFlag = self.state.stop.clone();
        loop {
            if let Err(error) = self.look() {
                self.state.knowledge().master = Some(Err(format!("{error:#}")));
            }
            let has_master = matches!(self.state.knowledge().master, Some(Ok(_)));
            if stop.sleep(if has_master { INTERVAL } else { SEARCH_INTERVAL }).is_err() {
                return;
            }
        }
    }

    fn look(&mut self) -> anyhow::Result<()> {
        let view = self.view.get();
        let job = view.job(self.job)?;
        let source = self.log_in(&view, job)?;
        let mut known = self.state.knowledge().shard(job, self.shard).clone();
        let elected = job.source.is_cluster.then(|| self.ask_cluster(&source, job)).transpose()?;
        if let Some(elected) = &elected {
            known.servers = elected.to_source_shard().servers;
        }
        let scope =
            Scope { servers: &known.servers, is_cluster: job.source.is_cluster, without: &[] };
        let survey = self.census.take(&source, &scope);
        let verdict = survey.judge(&known, elected.as_ref().map(|it| &*it.master));
        if verdict.check_agreement().is_err() {
            self.elected = None;
        }
        {
            let mut knowledge = self.state.knowledge();
            // The operator may have removed a server meanwhile, and the next look starts from that.
            if knowledge.basis == Some((job.revision, job.retries)) {
                let shard = knowledge.shard(job, self.shard);
                let stray_writes = shard.record.stray_writes.take();
                *shard = verdict.shard.clone();
                shard.record.stray_writes = stray_writes;
                let master = verdict.master.clone().map(|master| (source, master));
                knowledge.master = Some(master.map_err(|objection| objection.to_string()));
            }
        }
        let unfenced =
            job.phase.sends_back().then(|| self.guard(&view, job, &survey, &verdict.shard));
        let dissent = verdict.dissent.as_ref().map(Disagreement::to_string);
        self.state.knowledge().warning = dissent.or(unfenced.flatten());
        Ok(())
    }

    fn log_in(&mut self, view: &ClusterView, job: &ImportJob) -> anyhow::Result<Source> {
        let sealed = &job.source.sealed_login;
        if let Some((_, source)) = self.login.as_ref().filter(|(known, _)| known == sealed) {
            return Ok(source.clone());
        }
        let login = SourceLogin::unseal(sealed, &view.credentials)?;
        let source = Source::new(login)?.stopped_by(&self.state.stop);
        self.login = Some((sealed.clone(), source.clone()));
        Ok(source)
    }

    fn ask_cluster(&mut self, source: &Source, job: &ImportJob) -> anyhow::Result<TopologyShard> {
        if let Some((shard, _)) =
            self.elected.as_ref().filter(|(_, at)| at.elapsed() < TOPOLOGY_INTERVAL)
        {
            return Ok(shard.clone());
        }
        for server in Source::informants(&job.source, self.shard) {
            if !self.informants.contains(&server) {
                self.informants.push(server);
            }
        }
        let topology = source.topology(&mut self.informants)?;
        let shard = shard_in(&topology, &job.source, self.shard)?;
        Ok(self.elected.insert((shard.clone(), Instant::now())).0.clone())
    }

    /// Fences the shard's servers but its master. Returns why one of them may not stay closed, if one may not.
    fn guard(
        &mut self,
        view: &ClusterView,
        job: &ImportJob,
        survey: &Survey,
        shard: &SourceShard,
    ) -> Option<String> {
        let rules = FenceRules::new(&view.map, job);
        let table = PartTable::new(&view.map, job, self.shard);
        let master = self.state.knowledge().master.clone().and_then(Result::ok);
        let is_guarded = |run_id: &str| master.as_ref().is_some_and(|(_, it)| it.run_id == run_id);
        let mut former = std::mem::take(&mut self.guards);
        let mut trouble = None;
        for (address, info) in survey.servers() {
            if !shard.servers.contains(address) || is_guarded(info.run_id()) {
                continue;
            }
            let Some(mut server) = self.census.connections.remove(address) else { continue };
            let mut guard = former.remove(info.run_id()).unwrap_or_default();
            let may_be_stranger = !job.source.is_cluster && may_be_stranger(shard, address, info);
            match self.patrol(&mut server, &mut guard, &rules, &table, may_be_stranger) {
                Ok(stray_writes) => {
                    if let Some(found) = stray_writes {
                        self.state.knowledge().note_stray_writes(job, self.shard, found);
                    }
                    self.census.connections.insert(address.clone(), server);
                }
                Err(error) => trouble = Some(format!("{address} cannot be fenced: {error:#}")),
            }
            trouble = trouble.or(describe_unsaved(address, &guard));
            self.guards.insert(info.run_id().to_owned(), guard);
        }
        trouble
    }

    fn patrol(
        &mut self,
        server: &mut Connection,
        guard: &mut FenceGuard,
        rules: &FenceRules,
        table: &PartTable,
        may_be_stranger: bool,
    ) -> anyhow::Result<Option<StrayWrites>> {
        let users = source::users(server)?;
        // Such a server is reported, and stops both switches, until the operator has looked at it.
        if may_be_stranger && !fence::is_marked(&users) {
            return Ok(None);
        }
        let has_work =
            rules.has_gap(&users) || guard.is_saving() || fence::recorded_breach(&users).is_some();
        if !has_work || !self.lanes.is_way_back_on(table)? {
            return Ok(None);
        }
        source::take_over(server, GUARD_ROLE)?;
        self.lanes.is_way_back_on(table)?.then_some(()).context("no lane can be read")?;
        // A replica runs its master's writes.
        guard.lose_count();
        Ok(guard.patrol(server, rules)?.1)
    }
}

/// What the operator is told of a server whose `guard` could not save its fence.
pub fn describe_unsaved(server: &str, guard: &FenceGuard) -> Option<String> {
    let obstacle = guard.unsaved.as_ref()?;
    Some(format!("{server} is fenced again, but may be open after a restart, since {obstacle}"))
}
