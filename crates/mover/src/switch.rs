//! The steps by which an operator's command moves the clients from the source to the lanes, or back.
//!
//! A [`Switch`] ends the connections of any earlier one, and never connects again. A command opens it before it
//! changes the map. So one that has been overtaken can neither raise nor lower the fence behind another's back.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use auth::Credentials;
use cluster::{ClusterMap, ImportJob, ImportSource};
use import::{Inspection, Mark, Part, PartTable, ServerInfo, Topology, TopologyShard, fence};
use status::format;

use crate::compare::Comparison;
use crate::connection::{Connection, StopFlag, text};
use crate::guard::describe_breach;
use crate::lanes::{
    ClusterView, FAILOVER_PATIENCE, LaneClient, RETRY_DELAY, SharedView, part_tables, sum_keys,
};
use crate::sender::SENDER_ROLE;
use crate::source::{self, BUSY_SERVER_TIMEOUT, Source, shard_in};

const OPERATOR_ROLE: &str = "operator";
const MAX_THREADS: usize = 16;

/// Connections to every living server of a source.
pub struct Fence {
    topology: Topology,
    /// One for each shard of the topology.
    masters: Vec<Connection>,
    replicas: Vec<Connection>,
}

impl Fence {
    /// Connects to the servers that `source` has now, which must still have their slots.
    pub fn open(servers: &Source, source: &ImportSource) -> anyhow::Result<Self> {
        let seen = servers.topology(&mut Source::informants(source, 0))?;
        let shards = (0..source.shards.len()).map(|shard| shard_in(&seen, source, shard).cloned());
        let mut topology = Topology { shards: shards.collect::<Result<_, _>>()?, ..seen };
        if !source.is_cluster {
            // A single master forgets a replica that is down.
            let present = topology.shards[0].to_source_shard().servers;
            let known = source.shards[0].servers.iter();
            topology.absent.extend(known.filter(|it| !present.contains(it)).cloned());
        }
        let connect = |address: &String| {
            let (mut server, _) = servers.connect(address)?;
            source::take_over(&mut server, OPERATOR_ROLE)?;
            anyhow::Ok(server)
        };
        let masters = topology.shards.iter().map(|shard| connect(&shard.master));
        let replicas = topology.shards.iter().flat_map(|shard| &shard.replicas).map(connect);
        let (masters, replicas) =
            (masters.collect::<Result<_, _>>()?, replicas.collect::<Result<_, _>>()?);
        Ok(Self { topology, masters, replicas })
    }

    /// Takes every user's keys away. Replicas are included, since one may be promoted.
    pub fn raise(&mut self) -> anyhow::Result<()> {
        self.on_every_server(|server| source::change_users(server, fence::raise))
    }

    /// Has every server save its users as they are. Returns those that cannot, each with its reason.
    pub fn save(&mut self) -> anyhow::Result<Vec<(String, String)>> {
        self.ask_every_server(source::save_users)
    }

    /// The servers that cannot be reached, and may come back as they were.
    pub fn absent_servers(&self) -> &[String] {
        &self.topology.absent
    }

    /// The servers that have taken writes of clients since the cut-over, each with a bound on their number.
    pub fn breaches(&mut self) -> anyhow::Result<Vec<(String, u64)>> {
        self.ask_every_server(|server| Ok(fence::recorded_breach(&source::users(server)?)))
    }

    fn ask_every_server<T: Send>(
        &mut self,
        ask: impl Fn(&mut Connection) -> anyhow::Result<Option<T>> + Sync,
    ) -> anyhow::Result<Vec<(String, T)>> {
        let answers = Mutex::new(Vec::new());
        self.on_every_server(|server| {
            let answer = ask(server)?.map(|answer| (server.address.clone(), answer));
            answers.lock().expect("nothing panics under this lock").extend(answer);
            Ok(())
        })?;
        Ok(answers.into_inner().expect("nothing panics under this lock"))
    }

    /// Ends the connections that send keys back, and then gives every user its keys again. It does so on every
    /// server that it can, even if some fail.
    pub fn lower(&mut self) -> anyhow::Result<()> {
        self.on_every_server(|server| {
            server.run(&["ACL", "DELUSER", &source::user_for(SENDER_ROLE)])?;
            source::change_users(server, fence::lower)?;
            // A server that cannot save its users has not saved its fence either.
            source::save_users(server).map(drop)
        })
    }

    /// Lets the clients that are paused go on.
    pub fn unpause(&mut self) -> anyhow::Result<()> {
        self.on_every_server(|server| server.run(&["CLIENT", "UNPAUSE"]))
    }

    /// Deletes the users through which the move has reached the keys, as far as it can.
    pub fn close(mut self, has_ended: bool) {
        let roles = if has_ended { &[SENDER_ROLE, OPERATOR_ROLE][..] } else { &[OPERATOR_ROLE] };
        // Nobody can log in as a user that is left behind, so a failure does no harm.
        _ = self.on_every_server(|server| {
            roles
                .iter()
                .try_for_each(|role| server.run(&["ACL", "DELUSER", &source::user_for(role)]))
        });
    }

    fn on_every_server(
        &mut self,
        work: impl Fn(&mut Connection) -> anyhow::Result<()> + Sync,
    ) -> anyhow::Result<()> {
        let mut servers = Vec::from_iter(self.masters.iter_mut().chain(&mut self.replicas));
        in_parallel(&mut servers, |_, some| {
            some.iter_mut().map(|server| work(server)).fold(Ok(()), Result::and)
        })
    }

    /// What each master says of its stream and its keys. It fails if any server has changed its role.
    fn survey(&mut self) -> anyhow::Result<Vec<ServerInfo>> {
        let master_count = self.masters.len();
        let mut servers = Vec::from_iter(self.masters.iter_mut().chain(&mut self.replicas));
        servers
            .iter_mut()
            .try_for_each(|server| server.send_command(&["INFO", "replication", "keyspace"]))?;
        // Every reply is taken before any is judged, so that the connections can still undo a pause.
        let infos = Vec::from_iter(servers.iter_mut().map(|server| server.expect(text)));
        let mut masters = Vec::new();
        for (index, (server, info)) in servers.iter().zip(infos).enumerate() {
            let info = ServerInfo::parse(info?.as_bytes());
            ensure!(
                info.is_master() == (index < master_count),
                "{} has changed its role",
                server.address
            );
            masters.extend(info.is_master().then_some(info));
        }
        Ok(masters)
    }
}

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
    /// Connects to the source of `job`.
    pub fn open(
        map: Arc<ClusterMap>,
        job: &ImportJob,
        servers: &Source,
        credentials: &Credentials,
    ) -> anyhow::Result<Self> {
        let tables = part_tables(&map, job);
        let view = SharedView::new(ClusterView { map, credentials: credentials.clone() });
        Ok(Self {
            fence: Fence::open(servers, &job.source)?,
            lanes: (0..MAX_THREADS).map(|_| LaneClient::new(&view, &StopFlag::default())).collect(),
            suspects: vec![BTreeSet::new(); tables.len()],
            view,
            tables,
        })
    }

    /// From now on, only owners that know of this revision of the job answer.
    pub fn follow(&mut self, job: &ImportJob) {
        self.tables = part_tables(&self.view.get().map, job);
    }

    /// The source's shards, with the servers that they have now.
    pub fn shards(&self) -> Vec<cluster::SourceShard> {
        self.fence.topology.shards.iter().map(TopologyShard::to_source_shard).collect()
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
        self.for_each_comparison(|comparison| {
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
        self.for_each_comparison(|comparison| comparison.recheck())?;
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
            let basis = [master.lineage().id];
            requests
                .extend(table.parts().iter().map(|&part| (part, part.request("TRACK", &basis))));
        }
        self.lanes[0].ask_all(&requests, FAILOVER_PATIENCE, |_, _| Ok(()))
    }

    /// Has every key sent to the source again, by giving each log a basis that no sender knows. That gives up
    /// whatever clients have written there since the cut-over.
    pub fn overwrite_source(&mut self) -> anyhow::Result<()> {
        let parts = self.tables.iter().flat_map(PartTable::parts);
        let requests = Vec::from_iter(parts.map(|&part| (part, part.request("TRACK", &["void"]))));
        self.lanes[0].ask_all(&requests, FAILOVER_PATIENCE, |_, _| Ok(()))?;
        self.fence.on_every_server(|server| source::change_users(server, fence::forget_breaches))
    }

    /// Holds the source's writes for up to `time`. Its keys do not expire meanwhile.
    pub fn pause(&mut self, time: Duration) -> anyhow::Result<()> {
        let words = ["CLIENT", "PAUSE", &time.as_millis().to_string(), "WRITE"];
        self.fence.masters.iter_mut().try_for_each(|master| master.send_command(&words))?;
        self.fence
            .masters
            .iter_mut()
            .map(|master| master.expect(|_| Some(())))
            .fold(Ok(()), Result::and)
    }

    /// Waits until the lanes have saved every write that the source has made so far. Returns how many keys
    /// the source had, and how many the lanes have.
    pub fn await_source_writes(&mut self, deadline: Instant) -> anyhow::Result<(u64, u64)> {
        let masters = self.fence.survey()?;
        let targets =
            Vec::from_iter(masters.iter().map(|master| (master.lineage(), master.offset())));
        let lane_keys =
            self.await_parts(deadline, "has writes that the lanes still lack", |shard, part| {
                let (lineage, offset) = &targets[shard];
                Mark::parse(&part.mark).and_then(|mark| lineage.offset_of(&mark)) >= Some(*offset)
            })?;
        Ok((masters.iter().map(ServerInfo::keys).sum(), lane_keys))
    }

    /// Fails if the source has writes of clients that the lanes lack.
    pub fn check_unbreached(&mut self) -> anyhow::Result<()> {
        match self.fence.breaches()?.first() {
            Some((server, writes)) => bail!("{server}: {}", describe_breach(*writes)),
            None => Ok(()),
        }
    }

    /// Waits until every part has a log against its present master, which lists at most `most_keys`.
    pub fn await_way_back(&mut self, most_keys: u64, deadline: Instant) -> anyhow::Result<()> {
        let ids = Vec::from_iter(self.fence.survey()?.iter().map(|master| master.lineage().id));
        let has_caught_up = |shard: usize, part: &Inspection| {
            part.basis == ids[shard].as_bytes() && part.changed_keys <= most_keys
        };
        self.await_parts(deadline, "still lacks writes that the lanes have", has_caught_up)
            .map(drop)
    }

    /// Waits until every owner knows of the job's revision. If the lanes are open, that also removes their marks.
    pub fn await_owners(&mut self) -> anyhow::Result<()> {
        self.await_parts(Instant::now() + FAILOVER_PATIENCE, "", |_, _| true).map(drop)
    }

    /// Returns how many keys the lanes had once every part `is_ready`.
    fn await_parts(
        &mut self,
        deadline: Instant,
        shortfall: &str,
        is_ready: impl Fn(usize, &Inspection) -> bool,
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
            let Some((&shard, _)) =
                shards.iter().zip(&inspections).find(|(shard, it)| !is_ready(**shard, it))
            else {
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
                self.fence.masters[shard].address
            );
            std::thread::sleep(RETRY_DELAY);
        }
    }

    fn for_each_comparison(
        &mut self,
        work: impl Fn(&mut Comparison<'_>) -> anyhow::Result<()> + Sync,
    ) -> anyhow::Result<()> {
        let mut shards =
            Vec::from_iter(self.fence.masters.iter_mut().zip(&self.tables).zip(&mut self.suspects));
        let clients = Vec::from_iter(self.lanes.iter_mut().map(Mutex::new));
        in_parallel(&mut shards, |thread, some| {
            let mut lanes = clients[thread].lock().expect("each thread has its own");
            some.iter_mut().try_for_each(|((master, table), suspects)| {
                work(&mut Comparison { master, lanes: &mut lanes, table, suspects })
            })
        })
    }
}

/// Gives each of up to [`MAX_THREADS`] threads its number and a share of `items`.
fn in_parallel<T: Send>(
    items: &mut [T],
    work: impl Fn(usize, &mut [T]) -> anyhow::Result<()> + Sync,
) -> anyhow::Result<()> {
    let (share, work) = (items.len().div_ceil(MAX_THREADS).max(1), &work);
    std::thread::scope(|scope| {
        let threads = items
            .chunks_mut(share)
            .enumerate()
            .map(|(index, some)| scope.spawn(move || work(index, some)));
        Vec::from_iter(threads)
            .into_iter()
            .map(|it| it.join().ok().context("a thread has panicked")?)
            .fold(Ok(()), Result::and)
    })
}
